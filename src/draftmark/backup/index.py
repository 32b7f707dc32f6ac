"""The index of a backup, and the names of its files.

The name of a row file determines its rows, so a listing shows what an interrupted or earlier backup has written.
"""

import re
from typing import NamedTuple

import msgspec
import xxhash

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.users import UserRecord
from draftmark.ingest.streams import StreamPosition
from draftmark.schema import TableSchema
from draftmark.storage.backup_location import TEMPORARY_SUFFIX, BackupLocation

FORMAT_VERSION = 1

_INDEX_PATTERN = re.compile(r"backup-(\d+)\.json")
_ROW_FILE_PATTERN = re.compile(r"tables/([\w-]*)-([^/-]+)/shard(\d+)\.(\d+)-(\d+)-(\d+)-(\d+)-(\w+)\.parquet")
_OTHER_PATTERN = re.compile(rf"batches/shard\d+-\d+\.zst|((batches|tables/[^/]+)/)?\.[0-9a-f]{{16}}\{TEMPORARY_SUFFIX}")


class RowFile(NamedTuple):
    """The `row_count` rows of one table and shard that were stamped in (after_tick, through_tick] and not deleted."""

    label: str  # The table's name at its first backup.
    table_id: str
    shard_id: int
    generation: int  # See `EpochRecord.generation`.
    after_tick: int
    through_tick: int
    row_count: int
    column_digest: str

    @staticmethod
    def from_name(name: str) -> "RowFile | None":
        if (match := _ROW_FILE_PATTERN.fullmatch(name)) is None:
            return None
        return msgspec.convert(match.groups(), RowFile, strict=False)

    @property
    def name(self) -> str:
        return "tables/{}-{}/shard{}.{}-{}-{}-{}-{}.parquet".format(*self)


class TableBackup(msgspec.Struct, frozen=True):
    schema: TableSchema
    files: dict[str, int]  # The row count of each.
    streams: dict[str, StreamPosition]


class BackupIndex(msgspec.Struct, frozen=True):
    format_version: int
    watermark: str
    tables: list[TableBackup]
    users: list[UserRecord]
    batch_files: list[str]

    @property
    def row_count(self) -> int:
        return sum(sum(table.files.values()) for table in self.tables)

    def list_file_names(self) -> list[str]:
        return [name for table in self.tables for name in table.files] + self.batch_files


class _VersionField(msgspec.Struct):
    format_version: int


def list_column_digests(schema: TableSchema) -> list[str]:
    """Return a digest for each prefix of the public columns. A file stays valid when a column is added."""
    digest, digests = xxhash.xxh3_64(), []
    for column in schema.columns:
        if not column.is_dropped:
            digest.update(msgspec.json.encode([column.name, column.public_name]))
            digests.append(digest.hexdigest())
    return digests


def get_index_name(tick: int) -> str:
    return f"backup-{tick}.json"


def get_batch_file_name(shard_id: int, tick: int) -> str:
    return f"batches/shard{shard_id}-{tick}.zst"


def is_backup_file(name: str) -> bool:
    return any(pattern.fullmatch(name) for pattern in (_INDEX_PATTERN, _ROW_FILE_PATTERN, _OTHER_PATTERN))


def read_index(location: BackupLocation, file_sizes: dict[str, int]) -> BackupIndex | None:
    """Return the newest index, or None if no backup has finished."""
    ticks = [int(match[1]) for name in file_sizes if (match := _INDEX_PATTERN.fullmatch(name))]
    if not ticks:
        return None
    with location.open_file(name := get_index_name(max(ticks))) as file:
        content = file.read()
    try:
        if (version := msgspec.json.decode(content, type=_VersionField).format_version) != FORMAT_VERSION:
            message = f"{location}/{name} has format version {version}, expected {FORMAT_VERSION}"
            raise DraftmarkError(ErrorCode.UNSUPPORTED, message)
        return msgspec.json.decode(content, type=BackupIndex)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"{location}/{name} is damaged: {error}") from None


def check_files_exist(location: BackupLocation, index: BackupIndex, file_sizes: dict[str, int], advice: str) -> None:
    if missing_names := [name for name in index.list_file_names() if not file_sizes.get(name)]:
        message = f"{location} lacks {len(missing_names)} of the backup's files, such as {missing_names[0]}{advice}"
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
