"""The index of a backup: JSON whose first field is the checksum of the bytes that follow it."""

from collections.abc import Iterable

import msgspec

from draftmark.backup.content_digest import list_content_digests
from draftmark.backup.file_names import INDEX_SUFFIX, RowFile, is_index_name, list_column_digests, parse_backup_tick
from draftmark.catalog.column_types import MAX_NUMERIC_PRECISION, ColumnType
from draftmark.catalog.schema import TableSchema
from draftmark.catalog.ticks import parse_watermark
from draftmark.controller.clock import TickJump
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.users import UserRecord
from draftmark.ingest.streams import StreamPosition
from draftmark.sql.views import ViewDefinition
from draftmark.storage.backup_location import BackupLocation, compute_checksum
from draftmark.storage.commands import Routing

# Format 2 lacks SQL views, roles, the owners of tables and the settings of users.
# Format 1 also has no checksum of the index or in file names.
FORMAT_VERSION = 3

_CHECKSUM_PREFIX = b'{"checksum": "'
_CHECKSUM_SUFFIX = b'",'


class UnfinishedBatch(msgspec.Struct, frozen=True):
    table_id: str
    batch_key: bytes
    digest: bytes
    routing: Routing
    is_permanent: bool


class TableBackup(msgspec.Struct, frozen=True):
    schema: TableSchema
    files: dict[str, int]  # The row count of each.
    streams: dict[str, StreamPosition]
    unfinished_batches: list[UnfinishedBatch] = []
    has_lost_keys: bool = False  # See replication/lost_keys.py.

    def compute_content_digest(self, tick: int) -> str:
        """The result for the `tick` of one backup is the same in a later one that has only added files."""
        return self._list_content_digests(tick)[0]

    def _list_content_digests(self, tick: int) -> list[str]:
        names = sorted(name for name in self.files if (parse_backup_tick(name) or 0) <= tick)
        return list_content_digests(self.schema, names, self.unfinished_batches)

    def can_finish_copy(self, copy: TableSchema, tick: int) -> bool:
        """Return whether `copy` is an unfinished restore that can resume from this backup, which is at `tick`."""
        origin = copy.origin
        if not (origin and copy.is_restoring and origin.table_id == self.schema.table_id):
            return False
        if not origin.content_digest:
            return origin.tick == tick
        return origin.tick <= tick and origin.content_digest in self._list_content_digests(origin.tick)


class BackupIndex(msgspec.Struct, frozen=True):
    format_version: int
    watermark: str
    tables: list[TableBackup]
    users: list[UserRecord]
    batch_files: list[str]
    tick_jumps: tuple[TickJump, ...] = ()
    sql_views: tuple[ViewDefinition, ...] = ()

    @property
    def tick(self) -> int:
        return parse_watermark(self.watermark)

    @property
    def table_ids(self) -> set[str]:
        return {key for table in self.tables for key in list_lineage_ids(table.schema)}

    @property
    def row_count(self) -> int:
        return sum(sum(table.files.values()) for table in self.tables)

    def list_file_names(self) -> list[str]:
        return [name for table in self.tables for name in table.files] + self.batch_files


def list_lineage_ids(schema: TableSchema) -> list[str]:
    """Return the ids by which a destination recognizes the table. A replacement shares one with its predecessors."""
    return [key for key in (schema.table_id, schema.lineage_id) if isinstance(key, str)]


class _VersionField(msgspec.Struct):
    format_version: int


def encode_index(index: BackupIndex) -> bytes:
    fields = msgspec.json.format(msgspec.json.encode(index)).removeprefix(b"{")
    return _CHECKSUM_PREFIX + compute_checksum(fields).encode() + _CHECKSUM_SUFFIX + fields


def find_newest_index(names: Iterable[str]) -> str | None:
    """Return its name, or None if no backup has finished."""
    return max((name for name in names if is_index_name(name) and name.endswith(INDEX_SUFFIX)), default=None)


def read_index(location: BackupLocation, name: str) -> BackupIndex:
    content = location.read_file(name)
    try:
        index = _decode_index(content)
        if index.tick != parse_backup_tick(name):
            raise ValueError(f"its watermark, {index.watermark}, differs from its name")
        return index
    except (ValueError, DraftmarkError) as error:
        if isinstance(error, DraftmarkError) and error.code is ErrorCode.UNSUPPORTED:
            raise DraftmarkError(error.code, f"{location}/{name} {error}") from None
        raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"{location}/{name} is damaged: {error}") from None


def _decode_index(content: bytes) -> BackupIndex:
    if has_checksum := content.startswith(_CHECKSUM_PREFIX):
        checksum, _, fields = content.removeprefix(_CHECKSUM_PREFIX).partition(_CHECKSUM_SUFFIX)
        if checksum != compute_checksum(fields).encode():
            raise ValueError("its content does not match its checksum")
    if (version := msgspec.json.decode(content, type=_VersionField).format_version) not in (1, 2, FORMAT_VERSION):
        raise DraftmarkError(ErrorCode.UNSUPPORTED, f"has format version {version}, expected 1 to {FORMAT_VERSION}")
    if version > 1 and not has_checksum:
        raise ValueError("it does not start with its checksum")
    index = msgspec.json.decode(content, type=BackupIndex)
    if not has_checksum:
        _check_field_names(msgspec.json.decode(content), msgspec.to_builtins(index))
        for table in index.tables:
            _check_consistency(table)
    return index


def _check_field_names(stored: object, decoded: object) -> None:
    """A field with a damaged name would silently get its default value."""
    if isinstance(stored, dict) and isinstance(decoded, dict):
        for name, value in stored.items():
            if name not in decoded:
                raise ValueError(f"unknown field {name!r}")
            _check_field_names(value, decoded[name])
    elif isinstance(stored, list) and isinstance(decoded, list | tuple):
        for pair in zip(stored, decoded, strict=False):
            _check_field_names(*pair)


def _check_consistency(table: TableBackup) -> None:
    schema = table.schema
    names, digests = {column.name for column in schema.columns}, list_column_digests(schema)
    used_names = {schema.time_column, schema.placement_column, *schema.group_columns} - {None}
    decimals = [column for column in schema.columns if column.type is ColumnType.NUMERIC]
    has_valid_types = all(max(each.scale, 1) <= each.precision <= MAX_NUMERIC_PRECISION for each in decimals)
    if len(names) < len(schema.columns) or not used_names <= names or not has_valid_types:
        raise ValueError(f'table "{schema.name}" has an invalid definition')
    for name, row_count in table.files.items():
        file = RowFile.from_name(name)
        has_columns = file is not None and file.row_set.column_digest in digests
        if not (file and has_columns and (file.row_set.table_id, file.row_count) == (schema.table_id, row_count)):
            raise ValueError(f'table "{schema.name}" does not match its file {name}')


def check_files_exist(location: BackupLocation, index: BackupIndex, file_sizes: dict[str, int], advice: str) -> None:
    if missing_names := [name for name in index.list_file_names() if not file_sizes.get(name)]:
        message = f"{location} lacks {len(missing_names)} of the backup's files, such as {missing_names[0]}{advice}"
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
