"""Read-only NumPy views of canonical Arrow columns, so that each kernel is compiled for one signature."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa


class ColumnBuffers(NamedTuple):
    values: np.ndarray  # int64 bit patterns, or int32 dictionary indices. Arbitrary under NULL.
    is_valid: np.ndarray  # uint8; empty if there are no NULLs.
    text_offsets: np.ndarray | None = None
    text_bytes: np.ndarray | None = None


def view_buffer(buffer: pa.Buffer | bytes | np.ndarray | None, dtype: type, start: int, count: int) -> np.ndarray:
    array: np.ndarray = np.frombuffer(b"" if buffer is None else buffer, dtype, count, start * np.dtype(dtype).itemsize)
    array.flags.writeable = False
    return array


_NO_NULLS = view_buffer(None, np.uint8, 0, 0)


def combine_column(column: pa.ChunkedArray) -> pa.Array:
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()


def view_column(array: pa.Array) -> ColumnBuffers:
    """Return the buffers of a non-empty array of a canonical type."""
    is_text = isinstance(array, pa.DictionaryArray)
    if is_text and array.dictionary.null_count:
        array = array.dictionary_decode().dictionary_encode()
    validity, data = array.buffers()[:2]
    is_valid = _NO_NULLS
    if array.null_count:
        bits = np.unpackbits(
            np.frombuffer(validity, np.uint8)[array.offset // 8 :][: len(array) // 8 + 2], bitorder="little"
        )
        is_valid = view_buffer(bits, np.uint8, array.offset % 8, len(array))
    values = view_buffer(data, np.int32 if is_text else np.int64, array.offset, len(array))
    if not is_text:
        return ColumnBuffers(values, is_valid)
    dictionary = array.dictionary
    if len(dictionary) == 0:
        return ColumnBuffers(values, is_valid, view_buffer(bytes(4), np.int32, 0, 1), view_buffer(None, np.uint8, 0, 0))
    _, offsets, text = dictionary.buffers()
    text_offsets = view_buffer(offsets, np.int32, dictionary.offset, len(dictionary) + 1)
    return ColumnBuffers(values, is_valid, text_offsets, view_buffer(text, np.uint8, 0, int(text_offsets[-1])))
