"""Writing segments. journal/row-storage.md compares the encodings."""

from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash
import zstandard

from draftmark.arrays.sorting import sort_by_key
from draftmark.arrays.table_sizes import compact_dictionary
from draftmark.catalog.replaced_rows import get_lookup_column
from draftmark.catalog.schema import TableSchema
from draftmark.packing.block_kernels import encode_numbers
from draftmark.storage.column_buffers import view_column
from draftmark.storage.data_files import write_data_file
from draftmark.storage.segment_format import (
    FORMAT_VERSION,
    PAGE_BYTES,
    SEGMENT_SUFFIX,
    SLICE_ENTRY_COUNT,
    Footer,
    StoredColumn,
)
from draftmark.storage.segments import Segment, SegmentInfo

ROW_GROUP_ROW_COUNT = 4096  # A decoded column of a row group fits in the first-level cache.
# A larger dictionary is ordered by first use, so that a few row groups need only a few of its slices.
_MAX_UNORDERED_ENTRY_COUNT = 32_768
_MAX_LISTED_TICK_COUNT = 128  # Of a segment in the manifest. Closing a tick counts the rows of only the newest ones.


def write_segment(
    directory: Path, schema: TableSchema, read_column: Callable[[str], pa.Array], ticks: np.ndarray
) -> Segment:
    """Write rows that are in arrival order for each key. Reading one column at a time bounds the working memory."""
    key_name = (lookup_name := get_lookup_column(schema)) or schema.placement_column
    body, columns = bytearray(), {}
    row_order = np.arange(len(ticks), dtype=np.uint32)
    time_bounds, decoded_bytes = None, 0
    for name in sorted((column.name for column in schema.columns), key=lambda name: name != key_name):
        array = read_column(name)
        decoded_bytes += array.nbytes
        if name == lookup_name and not pa.types.is_dictionary(array.type):  # Mostly distinct, and nearly in order.
            row_order = np.argsort(view_column(array).values, kind="stable").astype(np.uint32)
        elif name == key_name:
            array, row_order = _order_rows_by_key(array)
        if name == schema.time_column:
            time_bounds = _find_bounds(array)
        columns[name] = _append_column(body, array, row_order, is_sorted=name == key_name)
    tick_indices, tick_counts = _index_ticks(ticks)
    stored = [*(columns[column.name] for column in schema.columns), _append_column(body, tick_indices, row_order)]
    tick_counts, tick_counts_range = _move_tick_counts(body, tick_counts)
    contents = memoryview(body)
    checksums = [xxhash.xxh3_64_intdigest(contents[at : at + PAGE_BYTES]) for at in range(0, len(body), PAGE_BYTES)]
    footer = Footer(FORMAT_VERSION, len(ticks), ROW_GROUP_ROW_COUNT, _view_bytes(np.array(checksums, "<u8")), stored)
    file = write_data_file(directory, SEGMENT_SUFFIX, contents, msgspec.msgpack.encode(footer))
    info = SegmentInfo(file.info, len(columns), decoded_bytes, tick_counts.tobytes(), time_bounds, 0, tick_counts_range)
    return Segment(file, info)


def _move_tick_counts(body: bytearray, tick_counts: np.ndarray) -> tuple[np.ndarray, tuple[int, int, int] | None]:
    """Append long `tick_counts` to `body`. Return `SegmentInfo.tick_counts` and `SegmentInfo.tick_counts_range`."""
    if len(tick_counts) <= _MAX_LISTED_TICK_COUNT:
        return tick_counts, None
    offset, data = len(body), tick_counts.tobytes()
    body += data
    listed = tick_counts[-_MAX_LISTED_TICK_COUNT:].copy()
    listed[0] = tick_counts[0, 0], tick_counts[: 1 - _MAX_LISTED_TICK_COUNT, 1].sum()
    return listed, (offset, len(data), xxhash.xxh3_64_intdigest(data))


def _view_bytes(array: np.ndarray) -> memoryview:
    return array.data.cast("B")


def _order_rows_by_key(keys: pa.Array) -> tuple[pa.Array, np.ndarray]:
    """Return `keys`, with a sorted dictionary if they are texts, and the stable order of rows, with NULLs last."""
    encoded = keys.dictionary_encode()
    order = pc.array_sort_indices(encoded.dictionary)
    ranks = pc.inverse_permutation(order.cast(pa.int32())).take(encoded.indices)
    labels = ranks.fill_null(len(order)).to_numpy(zero_copy_only=False, writable=True)
    if pa.types.is_dictionary(keys.type):
        keys = pa.DictionaryArray.from_arrays(ranks, encoded.dictionary.take(order), safe=False)
    return keys, sort_by_key(labels, len(order) + 1)[0].view(np.uint32)


def _find_bounds(array: pa.Array) -> tuple[int, int]:
    bounds = pc.min_max(array)
    return bounds["min"].value, bounds["max"].value


def _append_column(body: bytearray, array: pa.Array, row_order: np.ndarray, is_sorted: bool = False) -> StoredColumn:
    is_text = pa.types.is_dictionary(array.type)
    if is_text and not is_sorted and len(array.dictionary) > _MAX_UNORDERED_ENTRY_COUNT:
        array = compact_dictionary(array.take(row_order))
        row_order = np.arange(len(array), dtype=np.uint32)
    values, is_valid, _, _ = view_column(array)
    starts = np.append(np.arange(0, len(array), ROW_GROUP_ROW_COUNT), len(array))
    output, offsets, bounds = encode_numbers(values, is_valid, array.type == pa.float64(), row_order, starts)
    body += bytes(-len(body) % 8)
    column = StoredColumn(_view_bytes(offsets + len(body)), _view_bytes(bounds), array.null_count > 0)
    body += output.data[: offsets[-1]]
    return _append_dictionary(body, column, array, is_sorted) if is_text else column


def _append_dictionary(body: bytearray, column: StoredColumn, array: pa.Array, is_sorted: bool) -> StoredColumn:
    _, _, text_offsets, text_bytes = view_column(array)
    assert text_offsets is not None and text_bytes is not None
    compressor, slice_offsets, slice_bounds = zstandard.ZstdCompressor(level=1), [len(body)], []
    for start in range(0, len(array.dictionary), SLICE_ENTRY_COUNT):
        offsets = text_offsets[start : start + SLICE_ENTRY_COUNT + 1]
        lengths, texts = np.diff(offsets), text_bytes[offsets[0] : offsets[-1]].tobytes()
        body += compressor.compress(lengths.tobytes() + texts)
        slice_offsets.append(len(body))
        if is_sorted:
            slice_bounds.append((texts[: lengths[0]], texts[len(texts) - lengths[-1] :]))
    return msgspec.structs.replace(
        column, entry_count=len(array.dictionary), slice_offsets=slice_offsets, slice_bounds=slice_bounds
    )


def _index_ticks(ticks: np.ndarray) -> tuple[pa.Array, np.ndarray]:
    """Return the index of each row's tick among the distinct ticks, and the pairs of those and their row counts."""
    runs = pc.run_end_encode(ticks)
    distinct_ticks, indices = np.unique(runs.values, return_inverse=True)
    run_lengths = np.diff(runs.run_ends, prepend=0)
    tick_counts = np.column_stack([distinct_ticks, np.bincount(indices, run_lengths).astype(np.int64)])
    return pa.array(np.repeat(indices, run_lengths)), tick_counts.astype("<i8")
