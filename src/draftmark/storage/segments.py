"""Segments: immutable Parquet files with rows of one table, sorted by placement key and then by arrival.

A table of column chunk checksums lies between the last row group and Parquet's footer, where other readers skip it.
"""

from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from draftmark.schema import ARROW_TYPES, ColumnType, TableSchema
from draftmark.sql.aggregation import Predicate
from draftmark.storage.column_buffers import combine_column
from draftmark.storage.data_files import DataFile, FileInfo
from draftmark.storage.pruning import can_match

# Parquet columns are named by position, because a table's column can have any name.
TICK_COLUMN = "tick"
SCALES_KEY = b"draftmark.scales"  # JSON: the factor that turned each of these DOUBLE columns into integers.


class SegmentInfo(msgspec.Struct, frozen=True, array_like=True):
    file: FileInfo
    column_count: int
    decoded_bytes: int
    tick_counts: bytes  # int64 pairs of a tick and its row count, by ascending tick.
    time_bounds: tuple[int, int] | None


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

    def read_rows(
        self,
        schema: TableSchema,
        after_tick: int,
        through_tick: int,
        column_names: Sequence[str],
        predicate: Predicate | None,
    ) -> Iterator[pa.Table]:
        """Yield the rows in (after_tick, through_tick], omitting row groups that cannot match `predicate`."""
        if predicate is not None and not can_match(predicate, {schema.time_column: self.info.time_bounds}.get):
            return
        is_whole = after_tick < self.first_tick and self.last_tick <= through_tick
        rows, ticks = self._read_file(schema, column_names, predicate, needs_ticks=not is_whole)
        if not is_whole and rows.num_rows:
            rows = rows.filter((ticks > after_tick) & (ticks <= through_tick))
        if rows.num_rows:
            yield rows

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
        text_names = [get_parquet_name(i) for i in stored.values() if schema.columns[i].type is ColumnType.TEXT]
        footer = self.file.read_footer()
        metadata = pq.read_metadata(pa.BufferReader(footer))
        row_groups = [
            index
            for index in range(metadata.num_row_groups)
            if predicate is None or can_match(predicate, partial(_get_bounds, metadata.row_group(index), stored))
        ]
        if not row_groups:
            return pa.table({}), np.empty(0, np.int64)
        chunks = np.frombuffer(footer, "<u8", 3 * metadata.num_row_groups * metadata.num_columns)
        chunks = chunks.reshape(metadata.num_row_groups, metadata.num_columns, 3)
        column_indices = [metadata.schema.names.index(name) for name in parquet_names]
        for _ in self.file.read_ranges(chunks[np.ix_(row_groups, column_indices)].reshape(-1, 3).tolist()):
            pass
        with pa.OSFile(str(self.file.path)) as source:
            reader = pq.ParquetFile(source, metadata=metadata, read_dictionary=text_names, pre_buffer=False)
            table = reader.read_row_groups(row_groups, parquet_names, use_threads=False)
        scales = msgspec.json.decode(metadata.metadata[SCALES_KEY])
        arrays = []
        for name in column_names:
            arrow_type = ARROW_TYPES[schema.get_column(name).type]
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


def _get_bounds(row_group: pq.RowGroupMetaData, column_indices: dict[str, int], name: str) -> tuple[Any, Any] | None:
    statistics = row_group.column(column_indices[name]).statistics if name in column_indices else None
    if statistics is None or not statistics.has_min_max:
        return None
    return statistics.min_raw, statistics.max_raw
