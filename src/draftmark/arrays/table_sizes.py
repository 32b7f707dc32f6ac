"""The size of Arrow tables in bytes, and slices of a bounded size."""

from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

MAX_SLICE_BYTES = 256 << 10  # A few milliseconds of encoding.


def combine_column(column: pa.ChunkedArray) -> pa.Array:
    """Unlike `combine_chunks`, does not copy a single chunk."""
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()


def measure_table(table: pa.Table) -> int:
    """Return the size of `table`'s buffers. One that several columns share counts for each, as it does once encoded."""
    return sum(map(pa.ChunkedArray.get_total_buffer_size, table.columns))


def estimate_table_bytes(table: pa.Table) -> int:
    """Like `measure_table`, but cheaper: below MAX_SLICE_BYTES, a buffer that columns share may count only once."""
    size_bytes = table.get_total_buffer_size()
    return size_bytes if size_bytes * table.num_columns <= MAX_SLICE_BYTES else measure_table(table)


def measure_decoded_array(values: pa.Array) -> int:
    """Return the size that `values` has with its texts copied out of their dictionary."""
    if not pa.types.is_dictionary(values.type):
        return values.get_total_buffer_size()
    return 4 * len(values) + (pc.sum(pc.binary_length(values.dictionary).take(values.indices)).as_py() or 0)


def measure_decoded_table(table: pa.Table) -> int:
    return sum(measure_decoded_array(values) for column in table.columns for values in column.chunks)


def measure_row_texts(arrays: Sequence[pa.Array], row_count: int) -> np.ndarray:
    """Return the bytes that each row has in the dictionary-encoded ones of `arrays`."""
    row_bytes = np.zeros(row_count, np.int64)
    for values in arrays:
        if pa.types.is_dictionary(values.type):
            row_bytes += pc.binary_length(values.dictionary).take(values.indices).fill_null(0).to_numpy()
    return row_bytes


def measure_taken_texts(texts: pa.Array, indices: pa.Array) -> int:
    """Return the bytes of `texts.take(indices)`, in a time that does not depend on the length of `texts`."""
    if not pa.types.is_string(texts.type) or not len(texts):
        return 0
    offsets = np.frombuffer(texts.buffers()[1], np.int32, len(texts) + 1, 4 * texts.offset)
    positions = (indices.drop_null() if indices.null_count else indices).to_numpy()
    return int((offsets[1:].take(positions) - offsets.take(positions)).sum())


def split_by_bytes(row_bytes: np.ndarray, max_bytes: int) -> list[tuple[int, int]]:
    """Return (start, stop) ranges of rows, each of at most `max_bytes` without its first row."""
    starts = np.flatnonzero(np.diff(np.cumsum(row_bytes) // max_bytes, prepend=-1))
    return list(pairwise([*starts.tolist(), len(row_bytes)]))


def compact_dictionary(values: pa.Array) -> pa.Array:
    """Drop the dictionary entries that no row uses, and order the others by first use."""
    if not pa.types.is_dictionary(values.type):
        return values
    codes = values.indices.dictionary_encode()
    return pa.DictionaryArray.from_arrays(codes.indices, values.dictionary.take(codes.dictionary), safe=False)


def count_slice_rows(table: pa.Table, start: int, max_size_bytes: int = MAX_SLICE_BYTES) -> int:
    """Return a number of rows from `start` that fit in `max_size_bytes`, or 1 if that row alone does not."""
    row_count = min(table.num_rows - start, max_size_bytes // (8 * max(table.num_columns, 1)))
    if row_count == table.num_rows and (
        table.get_total_buffer_size() * table.num_columns <= max_size_bytes or measure_table(table) <= max_size_bytes
    ):
        return row_count  # Spares a small result the cost of `nbytes`.
    while row_count > 1 and (size_bytes := table.slice(start, row_count).nbytes) > max_size_bytes:
        row_count = int(0.9 * row_count * max_size_bytes / size_bytes)
    return max(row_count, 1)


def slice_table(table: pa.Table, max_size_bytes: int) -> Iterator[pa.Table]:
    start = 0
    while start < table.num_rows:
        row_count = count_slice_rows(table, start, max_size_bytes)
        yield table if row_count == table.num_rows else table.slice(start, row_count)
        start += row_count
