"""The names of a backup's files.

The name of a row file determines its rows, so a listing shows what an interrupted or earlier backup has written.
"""

import re
from typing import NamedTuple

import msgspec
import xxhash

from draftmark.catalog.schema import TableSchema
from draftmark.storage.backup_location import TEMPORARY_SUFFIX

INDEX_SUFFIX = ".json"
PENDING_SUFFIX = ".pending"  # Of the copy of an index that announces its commit.

_INDEX_PATTERN = re.compile(rf"backup-(\d{{16}})(\{INDEX_SUFFIX}|\{PENDING_SUFFIX})", re.ASCII)
# Format 1 lacks the optional groups of these patterns.
_ROW_FILE_PATTERN = re.compile(
    r"tables/([\w-]*)-([^/-]+)/shard(\d+)\.(\d+)-(\d+)-(\d+)-(\d+)-([0-9a-f]{16})"
    r"(?:-(\d{16})-([0-9a-f]+)-\d+-(\d+)-[0-9a-f]{32})?\.parquet",
    re.ASCII,
)
_BATCH_FILE_PATTERN = re.compile(r"batches/shard\d+-(\d{16})(-[0-9a-f]{32})?\.zst", re.ASCII)
_TEMPORARY_PATTERN = re.compile(rf"(|batches/|tables/[^/]+/)\.(?:([^/]+)\.)?[0-9a-f]{{16}}\{TEMPORARY_SUFFIX}")


class RowSet(NamedTuple):
    """The `row_count` rows of one table and shard that were stamped in (after_tick, through_tick] and not deleted."""

    label: str  # The table's name at its first backup.
    table_id: str
    shard_id: int
    generation: int  # See `EpochRecord.generation`.
    after_tick: int
    through_tick: int
    row_count: int
    column_digest: str

    def get_name_prefix(self, backup_tick: int) -> str:
        return "tables/{}-{}/shard{}.{}-{}-{}-{}-{}-{:016}".format(*self, backup_tick)


class RowFile(NamedTuple):
    """A part of `row_set`. Replicas order rows differently, so only the parts of one export complement each other."""

    row_set: RowSet
    backup_tick: int  # The watermark for which it was written; 0 in format 1.
    export_id: str
    row_count: int

    @staticmethod
    def from_name(name: str) -> "RowFile | None":
        if (match := _ROW_FILE_PATTERN.fullmatch(name)) is None:
            return None
        label, table_id, *numbers, column_digest, backup_tick, export_id, row_count = match.groups("")
        row_set = RowSet._make([label, table_id, *map(int, numbers), column_digest])
        return RowFile(row_set, int(backup_tick or 0), export_id, int(row_count or row_set.row_count))


def list_column_digests(schema: TableSchema) -> list[str]:
    """Return a digest for each prefix of the public columns. A file stays valid when a column is added."""
    digest, digests = xxhash.xxh3_64(), []
    for column in schema.columns:
        if not column.is_dropped:
            digest.update(msgspec.json.encode([column.name, column.public_name]))
            digests.append(digest.hexdigest())
    return digests


def get_index_name(tick: int, suffix: str = INDEX_SUFFIX) -> str:
    return f"backup-{tick:016}{suffix}"


def get_batch_name_prefix(shard_id: int, tick: int) -> str:
    return f"batches/shard{shard_id}-{tick:016}"


def is_index_name(name: str) -> bool:
    """Return whether `name` is that of a committed or a pending index."""
    return _INDEX_PATTERN.fullmatch(name) is not None


def parse_backup_tick(name: str) -> int | None:
    """Return the watermark for which a file was written, 0 if `name` omits it, or None if no backup uses `name`."""
    if match := _TEMPORARY_PATTERN.fullmatch(name):
        return parse_backup_tick(match[1] + match[2]) if match[2] else 0
    if match := _INDEX_PATTERN.fullmatch(name) or _BATCH_FILE_PATTERN.fullmatch(name):
        return int(match[1])
    return file.backup_tick if (file := RowFile.from_name(name)) else None
