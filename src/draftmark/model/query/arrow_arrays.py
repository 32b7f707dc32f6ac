"""Arrow arrays of results. pa.array() and Array.take() each take longer than a small query's arithmetic."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

_MIN_SLICED_COUNT = 1000


def build_validity(is_valid: np.ndarray) -> pa.Buffer | None:
    if np.count_nonzero(is_valid) == len(is_valid):
        return None
    return pa.py_buffer(np.packbits(is_valid, bitorder="little"))


def wrap_values(values: np.ndarray, value_type: pa.DataType, validity: pa.Buffer | None = None) -> pa.Array:
    """Return contiguous `values` as an array of `value_type`, which has their width, without a copy."""
    return pa.Array.from_buffers(value_type, len(values), [validity, pa.py_buffer(values)])


def take_values(values: pa.Array, indices: np.ndarray) -> pa.Array:
    """`indices` is int64. Only the first of `values` is NULL; Arrow is much faster without it."""
    if len(indices) >= _MIN_SLICED_COUNT and indices.min() > 0:
        values, indices = values.slice(1), indices - 1
        values.null_count  # noqa: B018 - Arrow looks for NULLs as long as it has not counted them.
    return pc.call_function("array_take", [values, wrap_values(indices, pa.int64())])
