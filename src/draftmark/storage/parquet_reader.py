"""One read of a Parquet segment, which releases up to 0.2.0 wrote.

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

from draftmark.catalog.schema import TableSchema
from draftmark.catalog.storage_types import ARROW_TYPES, StorageType
from draftmark.scan.predicates import collect_columns, match_rows
from draftmark.sql.aggregation import And, Predicate
from draftmark.sql.arrays import create_table, filter_table
from draftmark.storage.column_buffers import combine_column
from draftmark.storage.data_files import DataFile, FileInfo
from draftmark.storage.pruning import can_match

# Parquet columns are named by position, because a table's column can have any name.
_TICK_COLUMN = "tick"
_SCALES_KEY = b"draftmark.scales"  # JSON: the factor that turned each of these DOUBLE columns into integers.

_MAX_CACHED_FOOTER_COUNT = 128  # Per process.


class _Footer(NamedTuple):
    metadata: pq.FileMetaData
    column_names: list[str]
    chunks: np.ndarray  # [row group, column, (offset, size_bytes, checksum)]
    bounds: list[dict[str, tuple[Any, Any]]]  # Per row group, by Parquet column name.
    scales: dict[str, int]


class ParquetReader:
    """Has the interface of `SegmentReader`, but always yields one chunk."""

    def __init__(self, file: DataFile, schema: TableSchema, ticks: np.ndarray) -> None:
        self._file = file
        self._schema = schema
        self._ticks = ticks
        self._footer = _read_footer(file.path.parent, file.info)
        stored_columns = schema.columns[: len(self._footer.column_names) - 1]
        self._parquet_names = {column.name: f"column_{index}" for index, column in enumerate(stored_columns)}
        self._row_groups = list(range(len(self._footer.bounds)))
        self._predicate: Predicate = And()
        self._tick_range: tuple[int, int] | None = None

    def select_rows(self, predicate: Predicate, after_tick: int, through_tick: int) -> int:
        self._predicate = predicate
        if after_tick >= self._ticks[0] or through_tick < self._ticks[-1]:
            self._tick_range = (after_tick, through_tick)
        self._row_groups = [
            index
            for index, bounds in enumerate(self._footer.bounds)
            if can_match(predicate, partial(_get_bounds, bounds, self._parquet_names))
        ]
        return sum(self._footer.metadata.row_group(index).num_rows for index in self._row_groups)

    def read_chunks(
        self, column_names: Sequence[str], needs_ticks: bool, max_row_count: int
    ) -> Iterator[tuple[pa.Table, np.ndarray]]:
        if not self._row_groups:
            return
        read_names = sorted({*column_names, *collect_columns(self._predicate)})
        rows, ticks = self._read_row_groups(self._row_groups, read_names, needs_ticks or self._tick_range is not None)
        is_match = match_rows(self._predicate, rows)
        if self._tick_range:
            is_match &= (ticks > self._tick_range[0]) & (ticks <= self._tick_range[1])
        if is_match.any():
            yield filter_table(rows.select(column_names), is_match), ticks[is_match] if needs_ticks else ticks[:0]

    def _read_row_groups(
        self, row_groups: list[int], column_names: list[str], needs_ticks: bool
    ) -> tuple[pa.Table, np.ndarray]:
        footer, columns = self._footer, list(map(self._schema.get_column, column_names))
        stored = {self._parquet_names[column.name]: column for column in columns if column.name in self._parquet_names}
        parquet_names = [*stored, _TICK_COLUMN] if needs_ticks or not stored else list(stored)
        text_names = [name for name, column in stored.items() if column.storage_type is StorageType.TEXT]
        column_indices = [footer.column_names.index(name) for name in parquet_names]
        for _ in self._file.read_ranges(footer.chunks[row_groups][:, column_indices].reshape(-1, 3).tolist()):
            pass
        with pa.OSFile(str(self._file.path)) as source:
            reader = pq.ParquetFile(source, metadata=footer.metadata, read_dictionary=text_names, pre_buffer=False)
            table = reader.read_row_groups(row_groups, parquet_names, use_threads=False)
        arrays = []
        for column in columns:
            arrow_type, name = ARROW_TYPES[column.storage_type], self._parquet_names.get(column.name)
            if name is None:
                arrays.append(pa.nulls(table.num_rows, arrow_type))
                continue
            array = combine_column(table[name]).cast(arrow_type, safe=False)
            arrays.append(pc.divide(array, float(footer.scales[name])) if name in footer.scales else array)
        ticks = table[_TICK_COLUMN].to_numpy() if needs_ticks else np.empty(0, np.int64)
        return create_table(arrays, column_names, table.num_rows), ticks


# The key is not a DataFile, which would keep an obsolete file from being deleted.
@lru_cache(_MAX_CACHED_FOOTER_COUNT)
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
    scales = msgspec.json.decode(metadata.metadata[_SCALES_KEY])
    return _Footer(metadata, names, chunks.reshape(len(row_groups), len(names), 3), bounds, scales)


def _get_bounds(bounds: dict[str, tuple[Any, Any]], parquet_names: dict[str, str], name: str) -> tuple[Any, Any] | None:
    return bounds.get(parquet_names.get(name, ""))
