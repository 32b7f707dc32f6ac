"""Segments: immutable Parquet files with rows of one table, sorted by placement key and then by arrival.

A table of column chunk checksums lies between the last row group and Parquet's footer, where other readers skip it.
"""

from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import xxhash

from draftmark.schema import ARROW_TYPES, ColumnType, TableSchema
from draftmark.sql.aggregation import Predicate
from draftmark.storage.block_kernels import sort_by_label
from draftmark.storage.column_buffers import combine_column, view_buffer
from draftmark.storage.data_files import DataFile, FileInfo, write_data_file
from draftmark.storage.pruning import can_match

ROW_GROUP_ROW_COUNT = 32_768
# Parquet repeats an Arrow dictionary in every row group, so larger ones are rebuilt per row group.
_MAX_SHARED_DICTIONARY_SIZE = 4096
# Parquet columns are named by position, because a table's column can have any name.
_TICK_COLUMN = "tick"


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
        types = [schema.get_column(name).type for name in column_names]
        parquet_names = [_get_parquet_name(stored[name]) for name in column_names if name in stored]
        if needs_ticks or not parquet_names:
            parquet_names.append(_TICK_COLUMN)
        text_names = [_get_parquet_name(i) for i in stored.values() if schema.columns[i].type is ColumnType.TEXT]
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
        arrays = [
            table[_get_parquet_name(stored[name])].combine_chunks()
            if name in stored
            else pa.nulls(table.num_rows, ARROW_TYPES[column_type])
            for name, column_type in zip(column_names, types, strict=True)
        ]
        ticks = table[_TICK_COLUMN].to_numpy() if needs_ticks else np.empty(0, np.int64)
        return pa.Table.from_arrays(arrays, list(column_names)), ticks


def write_segment(directory: Path, schema: TableSchema, rows: pa.Table, ticks: np.ndarray) -> Segment:
    """Write `rows`, which have all columns of `schema` and are in arrival order for each key."""
    contents = _encode_parquet(schema, rows, ticks)
    parquet_footer_bytes = int.from_bytes(contents[-8:-4], "little") + 8
    footer = _encode_chunk_checksums(contents) + contents[-parquet_footer_bytes:]
    file = write_data_file(directory, ".parquet", contents[:-parquet_footer_bytes], footer)
    info = SegmentInfo(file.info, rows.num_columns, rows.nbytes, _count_ticks(ticks), _find_time_bounds(schema, rows))
    return Segment(file, info)


def _encode_parquet(schema: TableSchema, rows: pa.Table, ticks: np.ndarray) -> memoryview:
    names = {column.name: _get_parquet_name(index) for index, column in enumerate(schema.columns)}
    text_names = [names[column.name] for column in schema.columns if column.type is ColumnType.TEXT]
    batch = pa.RecordBatch.from_arrays(
        [*map(combine_column, rows.columns), pa.array(ticks)], [*names.values(), _TICK_COLUMN]
    )
    if schema.group_columns:
        batch = batch.take(_sort_by_key(batch[names[schema.group_columns[0]]]))
    file_schema = pa.schema(
        field.with_type(pa.string())
        if field.name in text_names and len(batch[field.name].dictionary) > _MAX_SHARED_DICTIONARY_SIZE
        else field.with_nullable(batch[field.name].null_count > 0)
        for field in batch.schema
    )
    sink = pa.BufferOutputStream()
    with pq.ParquetWriter(
        sink,
        file_schema,
        compression="zstd",
        compression_level=1,
        use_dictionary=text_names,
        column_encoding={name: "BYTE_STREAM_SPLIT" for name in names.values() if name not in text_names}
        | {_TICK_COLUMN: "DELTA_BINARY_PACKED"},
        write_statistics=[names[name] for name in (schema.time_column, *schema.group_columns[:1]) if name],
        write_page_checksum=True,
        write_batch_size=ROW_GROUP_ROW_COUNT,
        store_schema=False,
    ) as writer:
        for start in range(0, len(batch), ROW_GROUP_ROW_COUNT):
            writer.write_batch(batch.slice(start, ROW_GROUP_ROW_COUNT).cast(file_schema))
    return memoryview(sink.getvalue())


def _encode_chunk_checksums(contents: memoryview) -> bytes:
    """Return the offset, size and checksum of every column chunk. Parquet's own checksums omit the page headers."""
    metadata = pq.read_metadata(pa.BufferReader(contents))
    entries = []
    for row_group in map(metadata.row_group, range(metadata.num_row_groups)):
        for chunk in map(row_group.column, range(metadata.num_columns)):
            offset, size_bytes = chunk.dictionary_page_offset or chunk.data_page_offset, chunk.total_compressed_size
            entries.append((offset, size_bytes, xxhash.xxh3_64_intdigest(contents[offset : offset + size_bytes])))
    return np.array(entries, "<u8").tobytes()


def _get_parquet_name(column_index: int) -> str:
    return f"column_{column_index}"


def _get_bounds(row_group: pq.RowGroupMetaData, column_indices: dict[str, int], name: str) -> tuple[Any, Any] | None:
    statistics = row_group.column(column_indices[name]).statistics if name in column_indices else None
    if statistics is None or not statistics.has_min_max:
        return None
    return statistics.min_raw, statistics.max_raw


def _sort_by_key(keys: pa.Array) -> np.ndarray:
    """Return the stable order of rows by key, with NULLs last."""
    encoded = keys.dictionary_encode()
    ranks = pc.rank(encoded.dictionary, tiebreaker="first").cast(pa.int32())
    labels = ranks.take(encoded.indices).fill_null(len(ranks) + 1)
    return sort_by_label(view_buffer(labels.buffers()[1], np.int32, 0, len(labels)).copy(), len(ranks) + 2)[0]


def _count_ticks(ticks: np.ndarray) -> bytes:
    counts = pc.value_counts(ticks).sort(by="values")
    return np.column_stack([counts.field("values"), counts.field("counts")]).astype("<i8").tobytes()


def _find_time_bounds(schema: TableSchema, rows: pa.Table) -> tuple[int, int] | None:
    if schema.time_column is None:
        return None
    bounds = pc.min_max(rows[schema.time_column])
    return bounds["min"].value, bounds["max"].value
