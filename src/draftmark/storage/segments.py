"""Segments: immutable Parquet files with rows of one table, sorted by placement key and then by arrival.

A table of column chunk checksums lies between the last row group and Parquet's footer, where other readers skip it.
"""

from collections.abc import Iterator, Sequence
from functools import lru_cache, partial
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from draftmark.scan.predicates import list_column_conjuncts, match_rows
from draftmark.schema import Column, TableSchema
from draftmark.sql.aggregation import And, Predicate
from draftmark.storage.column_buffers import combine_column
from draftmark.storage.commands import AddTombstone
from draftmark.storage.data_files import DataFile, FileInfo
from draftmark.storage.pruning import can_match
from draftmark.storage.tombstones import add_tombstone_columns, find_live_rows
from draftmark.storage_types import ARROW_TYPES, StorageType

# Parquet columns are named by position, because a table's column can have any name.
TICK_COLUMN = "tick"
SCALES_KEY = b"draftmark.scales"  # JSON: the factor that turned each of these DOUBLE columns into integers.

_MAX_CACHED_FOOTER_COUNT = 128  # Per process.


class _Footer(NamedTuple):
    metadata: pq.FileMetaData
    column_names: list[str]
    chunks: np.ndarray  # [row group, column, (offset, size_bytes, checksum)]
    bounds: list[dict[str, tuple[Any, Any]]]  # Per row group, by Parquet column name.
    scales: dict[str, int]


class SegmentInfo(msgspec.Struct, frozen=True, array_like=True):
    file: FileInfo
    column_count: int
    decoded_bytes: int
    tick_counts: bytes  # int64 pairs of a tick and its row count, by ascending tick.
    time_bounds: tuple[int, int] | None
    deletion_count: int = 0  # The tombstones up to this number match none of its rows.


class Segment:
    def __init__(self, file: DataFile, info: SegmentInfo) -> None:
        self.file = file
        self.info = info
        self._ticks, self._row_counts = np.frombuffer(info.tick_counts, "<i8").reshape(-1, 2).T
        self.first_tick, self.last_tick = int(self._ticks[0]), int(self._ticks[-1])
        self.row_count = int(self._row_counts.sum())

    def count_rows(self, after_tick: int, through_tick: int) -> int:
        if self.last_tick <= after_tick or self.first_tick > through_tick:
            return 0
        return int(self._row_counts[(self._ticks > after_tick) & (self._ticks <= through_tick)].sum())

    def count_live_rows(
        self, schema: TableSchema, after_tick: int, through_tick: int, tombstones: Sequence[AddTombstone]
    ) -> int:
        """Like `count_rows`, but without the rows of `tombstones`. It may read the file."""
        if not self.select_tombstones(tombstones):
            return self.count_rows(after_tick, through_tick)
        chunks = self.read_rows(schema, after_tick, through_tick, [schema.columns[0].name], None, tombstones)
        return sum(map(len, chunks))

    def read_rows(
        self,
        schema: TableSchema,
        after_tick: int,
        through_tick: int,
        column_names: Sequence[str],
        predicate: Predicate | None,
        tombstones: Sequence[AddTombstone],
    ) -> Iterator[pa.Table]:
        """Yield the undeleted rows in (after_tick, through_tick], omitting row groups that cannot match `predicate`."""
        if predicate is not None and not can_match(predicate, {schema.time_column: self.info.time_bounds}.get):
            return
        tombstones = self.select_tombstones(tombstones)
        if self.is_truncated(tombstones):
            return
        is_whole = after_tick < self.first_tick and self.last_tick <= through_tick and not tombstones
        read_names = add_tombstone_columns(column_names, tombstones)
        rows, ticks = self._read_file(schema, read_names, predicate, needs_ticks=not is_whole)
        if not is_whole and rows.num_rows:
            rows = rows.filter((ticks > after_tick) & (ticks <= through_tick) & find_live_rows(tombstones, rows, ticks))
        if rows.num_rows:
            yield rows

    def select_tombstones(self, tombstones: Sequence[AddTombstone]) -> list[AddTombstone]:
        """Return those that can match rows of this segment."""
        return [
            each
            for each in tombstones
            if each.number > self.info.deletion_count
            and each.through_tick >= self.first_tick
            and can_match(each.predicate, {each.schema.time_column: self.info.time_bounds}.get)
        ]

    def is_truncated(self, tombstones: Sequence[AddTombstone]) -> bool:
        return any(each.predicate == And() and each.through_tick >= self.last_tick for each in tombstones)

    def read_all(self, schema: TableSchema) -> tuple[pa.Table, np.ndarray]:
        """Return all rows and their ticks."""
        return self._read_file(schema, [column.name for column in schema.columns], None, needs_ticks=True)

    def _read_file(
        self, schema: TableSchema, column_names: Sequence[str], predicate: Predicate | None, needs_ticks: bool
    ) -> tuple[pa.Table, np.ndarray]:
        stored = {column.name: index for index, column in enumerate(schema.columns[: self.info.column_count])}
        parquet_names = [get_parquet_name(stored[name]) for name in column_names if name in stored]
        if needs_ticks or not parquet_names:
            parquet_names.append(TICK_COLUMN)
        text_names = [
            get_parquet_name(i) for i in stored.values() if schema.columns[i].storage_type is StorageType.TEXT
        ]
        # Queries return to the same segments, whereas training and merging read each once.
        read_footer = _read_footer if predicate is None else _read_cached_footer
        footer = read_footer(self.file.path.parent, self.file.info)
        parquet_name_of = {name: get_parquet_name(index) for name, index in stored.items()}
        row_groups = [
            index
            for index, bounds in enumerate(footer.bounds)
            if predicate is None or can_match(predicate, partial(_get_bounds, bounds, parquet_name_of))
        ]
        if not row_groups:
            return pa.table({}), np.empty(0, np.int64)
        column_indices = [footer.column_names.index(name) for name in parquet_names]
        for _ in self.file.read_ranges(footer.chunks[row_groups][:, column_indices].reshape(-1, 3).tolist()):
            pass
        with pa.OSFile(str(self.file.path)) as source:
            reader = pq.ParquetFile(source, metadata=footer.metadata, read_dictionary=text_names, pre_buffer=False)
            table = reader.read_row_groups(row_groups, parquet_names, use_threads=False)
        key_name = schema.placement_column
        if predicate is not None and key_name and parquet_name_of.get(key_name) in parquet_names:
            table = _trim_to_keys(table, predicate, schema.get_column(key_name), parquet_name_of[key_name])
        if not table.num_rows:
            return pa.table({}), np.empty(0, np.int64)
        scales = footer.scales
        arrays = []
        for name in column_names:
            arrow_type = ARROW_TYPES[schema.get_column(name).storage_type]
            if name not in stored:
                arrays.append(pa.nulls(table.num_rows, arrow_type))
                continue
            parquet_name = get_parquet_name(stored[name])
            array = combine_column(table[parquet_name]).cast(arrow_type, safe=False)
            arrays.append(pc.divide(array, float(scales[parquet_name])) if parquet_name in scales else array)
        ticks = table[TICK_COLUMN].to_numpy() if needs_ticks else np.empty(0, np.int64)
        return pa.Table.from_arrays(arrays, list(column_names)), ticks


def get_parquet_name(column_index: int) -> str:
    return f"column_{column_index}"


def _read_footer(directory: Path, info: FileInfo) -> _Footer:
    content = DataFile(directory, info).read_footer()
    metadata = pq.read_metadata(pa.BufferReader(content))
    chunks = np.frombuffer(content, "<u8", 3 * metadata.num_row_groups * metadata.num_columns)
    names = metadata.schema.names
    row_groups = list(map(metadata.row_group, range(metadata.num_row_groups)))
    indices = [index for index in range(len(names)) if row_groups[0].column(index).is_stats_set]
    bounds = [
        {
            names[index]: (statistics.min_raw, statistics.max_raw)
            for index in indices
            if (statistics := row_group.column(index).statistics) is not None and statistics.has_min_max
        }
        for row_group in row_groups
    ]
    scales = msgspec.json.decode(metadata.metadata[SCALES_KEY])
    return _Footer(metadata, names, chunks.reshape(len(row_groups), len(names), 3), bounds, scales)


# The key is not a DataFile, which would keep an obsolete file from being deleted.
_read_cached_footer = lru_cache(_MAX_CACHED_FOOTER_COUNT)(_read_footer)


def _get_bounds(bounds: dict[str, tuple[Any, Any]], parquet_names: dict[str, str], name: str) -> tuple[Any, Any] | None:
    return bounds.get(parquet_names.get(name, ""))


def _trim_to_keys(table: pa.Table, predicate: Predicate, key: Column, parquet_name: str) -> pa.Table:
    """Drop the rows before the first and after the last one that passes the conditions on the placement key."""
    conditions = list_column_conjuncts(predicate, key.name)
    if not conditions:
        return table
    keys = pa.table({key.name: table[parquet_name].cast(ARROW_TYPES[key.storage_type])})
    indices = match_rows(And(tuple(conditions)), keys).nonzero()[0]
    return table.slice(indices[0], indices[-1] + 1 - indices[0]) if len(indices) else table.slice(0, 0)
