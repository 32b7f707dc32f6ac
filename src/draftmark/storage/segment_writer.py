"""Writing segments. journal/row-storage.md compares the encodings."""

from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import xxhash

from draftmark.schema import TableSchema
from draftmark.sorting import sort_by_key
from draftmark.storage.block_kernels import scale_doubles
from draftmark.storage.column_buffers import view_column
from draftmark.storage.data_files import write_data_file
from draftmark.storage.segments import SCALES_KEY, TICK_COLUMN, Segment, SegmentInfo, get_parquet_name

ROW_GROUP_ROW_COUNT = 32_768
# Parquet repeats an Arrow dictionary in every row group, so larger ones are rebuilt per row group.
_MAX_SHARED_DICTIONARY_SIZE = 4096


def write_segment(
    directory: Path, schema: TableSchema, read_column: Callable[[str], pa.Array], ticks: np.ndarray
) -> Segment:
    """Write rows that are in arrival order for each key. Reading one column at a time bounds the working memory."""
    names = {column.name: get_parquet_name(index) for index, column in enumerate(schema.columns)}
    key_name = schema.placement_column
    arrays, scales = {}, {}
    row_order = time_bounds = None
    decoded_bytes = 0
    for name in sorted(names, key=lambda name: name != key_name):
        array = read_column(name)
        decoded_bytes += array.nbytes
        if name == key_name:
            row_order = _order_rows_by_key(array)
        if name == schema.time_column:
            time_bounds = _find_bounds(array)
        array, scale = _narrow_array(array)
        if scale:
            scales[names[name]] = scale
        arrays[names[name]] = array if row_order is None else pc.take(array, row_order, boundscheck=False)
    columns = {name: arrays[name] for name in names.values()}
    columns[TICK_COLUMN] = pa.array(ticks if row_order is None else ticks.take(row_order))

    statistics_names = [names[name] for name in (schema.time_column, key_name) if name]
    contents = _encode_parquet(pa.record_batch(columns), statistics_names, scales)
    parquet_footer_bytes = int.from_bytes(contents[-8:-4], "little") + 8
    footer = _encode_chunk_checksums(contents) + contents[-parquet_footer_bytes:]
    file = write_data_file(directory, ".parquet", contents[:-parquet_footer_bytes], footer)
    return Segment(file, SegmentInfo(file.info, len(names), decoded_bytes, _count_ticks(ticks), time_bounds))


def _order_rows_by_key(keys: pa.Array) -> np.ndarray:
    """Return the stable order of rows by key, with NULLs last."""
    encoded = keys.dictionary_encode()
    ranks = pc.rank(encoded.dictionary, tiebreaker="first").cast(pa.int32())
    labels = ranks.take(encoded.indices).fill_null(len(ranks) + 1)
    return sort_by_key(labels.to_numpy(zero_copy_only=False, writable=True), len(ranks) + 2)[0].view(np.uint32)


def _find_bounds(array: pa.Array) -> tuple[int, int]:
    bounds = pc.min_max(array)
    return bounds["min"].value, bounds["max"].value


def _narrow_array(array: pa.Array) -> tuple[pa.Array, int]:
    """Return numbers as 32-bit or 64-bit integers where that is lossless, and the scale of doubles, or 0."""
    if array.type not in (pa.int64(), pa.float64()) or array.offset:
        return array, 0
    values, scale = view_column(array).values, 0
    if array.type == pa.float64():
        values = values.copy()
        if not (scale := scale_doubles(values)):
            return array, 0
    if values.min() >= -(2**31) and values.max() < 2**31:
        values = values.astype(np.int32)
    buffers = [array.buffers()[0], pa.py_buffer(values)]
    return pa.Array.from_buffers(pa.from_numpy_dtype(values.dtype), len(array), buffers, array.null_count), scale


def _encode_parquet(batch: pa.RecordBatch, statistics_names: list[str], scales: dict[str, int]) -> memoryview:
    fields, encodings, compressions = [], {}, {}
    for field, array in zip(batch.schema, batch.columns, strict=True):
        compressions[field.name] = "zstd"
        if pa.types.is_floating(field.type):
            encodings[field.name] = "BYTE_STREAM_SPLIT"
        elif field.name == TICK_COLUMN:
            encodings[field.name] = "DELTA_BINARY_PACKED"
        elif not pa.types.is_dictionary(field.type):
            encodings[field.name], compressions[field.name] = "DELTA_BINARY_PACKED", "none"
        elif len(array.dictionary) > _MAX_SHARED_DICTIONARY_SIZE:
            field = field.with_type(pa.string())
        fields.append(field.with_nullable(array.null_count > 0))
    file_schema = pa.schema(fields)
    sink = pa.BufferOutputStream()
    with pq.ParquetWriter(
        sink,
        file_schema,
        compression=compressions,
        use_dictionary=[name for name in file_schema.names if name not in encodings],
        column_encoding=encodings,
        write_statistics=statistics_names,
        write_page_checksum=True,
        write_batch_size=ROW_GROUP_ROW_COUNT,
        store_schema=False,
    ) as writer:
        writer.add_key_value_metadata({SCALES_KEY: msgspec.json.encode(scales)})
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


def _count_ticks(ticks: np.ndarray) -> bytes:
    runs = pc.run_end_encode(ticks)
    distinct_ticks, positions = np.unique(runs.values, return_inverse=True)
    row_counts = np.bincount(positions, np.diff(runs.run_ends, prepend=0))
    return np.column_stack([distinct_ticks, row_counts.astype(np.int64)]).astype("<i8").tobytes()
