"""The loops of an exact aggregation that run once per row.

Row i belongs to the group codes[i], unless a non-empty `mask` excludes it. It adds to totals[codes[i] + 1], and an
excluded row to totals[0]. Consecutive rows use different columns of `totals`, whose count is a power of two, so that
rows of one group do not wait for each other's stores.
"""

import numpy as np
from numpy import int64, uint64

from draftmark.kernel_cache import create_kernel_decorator

NO_MASK = np.empty(0, np.bool_)


def view_read_only(array: np.ndarray) -> np.ndarray:
    """Arrow's buffers are read-only, so every input is, and a kernel is compiled once for each element type."""
    view = np.ascontiguousarray(array).view()
    view.flags.writeable = False
    return view


@create_kernel_decorator()
def add_by_group(codes: np.ndarray, mask: np.ndarray, values: np.ndarray, totals: np.ndarray) -> None:
    last_column = uint64(totals.shape[1] - 1)
    for row in range(len(codes)):
        index = (codes[row] + 1) * mask[row] if len(mask) else codes[row] + 1
        totals[uint64(index), uint64(row) & last_column] += values[row]


@create_kernel_decorator()
def count_by_group(codes: np.ndarray, mask: np.ndarray, totals: np.ndarray) -> None:
    last_column = uint64(totals.shape[1] - 1)
    for row in range(len(codes)):
        index = (codes[row] + 1) * mask[row] if len(mask) else codes[row] + 1
        totals[uint64(index), uint64(row) & last_column] += 1


@create_kernel_decorator()
def count_and_locate_groups(codes: np.ndarray, totals: np.ndarray, row_indices: np.ndarray) -> None:
    """Count every row, without the offset of 1, and write the index of each group's last row."""
    last_column = uint64(totals.shape[1] - 1)
    for row in range(len(codes)):
        totals[uint64(codes[row]), uint64(row) & last_column] += 1
        row_indices[uint64(codes[row])] = row


@create_kernel_decorator(error_model="numpy")
def encode_buckets(values: np.ndarray, edges: np.ndarray, bucket_codes: np.ndarray, codes: np.ndarray) -> None:
    """Write the code of each value's bucket. `edges` cover `values`, and are about evenly spaced."""
    last_bucket = len(edges) - 2
    origin, rate = edges[1], (last_bucket - 1) / max(edges[last_bucket] - edges[1], 1) if last_bucket else 0.0
    for row in range(len(values)):
        codes[row] = min(max(int64((values[row] - origin) * rate + 1.0), 0), last_bucket)
    for row in range(len(values)):
        bucket = uint64(codes[row])
        while values[row] < edges[bucket]:
            bucket -= uint64(1)
        while values[row] >= edges[bucket + uint64(1)]:
            bucket += uint64(1)
        codes[row] = bucket_codes[bucket]


def compile_scan_kernels() -> None:
    integers, mask, codes = view_read_only(np.empty(0, np.int64)), view_read_only(NO_MASK), np.empty(0, np.int32)
    count_by_group(integers, mask, np.zeros((1, 1), np.int64))
    count_and_locate_groups(integers, np.zeros((1, 1), np.int64), np.zeros(1, np.int64))
    add_by_group(integers, mask, integers, np.zeros((1, 1), np.int64))
    add_by_group(integers, mask, integers.view(np.float64), np.zeros((1, 1)))
    encode_buckets(integers, np.arange(2), codes, codes)
