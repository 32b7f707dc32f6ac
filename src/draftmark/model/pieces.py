"""The wire form of a shard's pieces.

Window, pair and triple tables end up as 8-bit codes, so they travel as the upper 16 bits of their float32 values.
The other tables keep both halves, and the totals stay float64.
"""

import msgspec
import numpy as np

from draftmark.model.jit import compile_hot_kernel

_UPPER_HALF_ROUNDING = 0x8000


class PieceHeader(msgspec.Struct, tag="piece"):
    """The arrays are `totals`, `upper_halves` and `lower_halves`, in the layout's key order, and `time_profile`."""

    row_count: int
    time_step_us: int  # The greatest common divisor of the event times.


@compile_hot_kernel
def split_tables(
    bits: np.ndarray, sizes: np.ndarray, precise_sizes: np.ndarray, upper: np.ndarray, lower: np.ndarray
) -> None:
    """Split the concatenated tables of keys, as uint32, of which the first `precise_sizes` keep their lower half."""
    start = lower_start = 0
    for key, size in enumerate(sizes):
        source, own_upper, own_lower, precise_size = (
            bits[start:],
            upper[start:],
            lower[lower_start:],
            precise_sizes[key],
        )
        for index in range(precise_size):
            own_upper[index], own_lower[index] = source[index] >> 16, source[index] & 0xFFFF
        for index in range(np.uint64(precise_size), np.uint64(size)):
            own_upper[index] = (source[index] + _UPPER_HALF_ROUNDING) >> 16
        start, lower_start = start + size, lower_start + precise_size


@compile_hot_kernel
def add_tables(
    target: np.ndarray,
    starts: np.ndarray,
    keys: np.ndarray,
    precise_sizes: np.ndarray,
    upper: np.ndarray,
    lower: np.ndarray,
) -> None:
    """Add tables that split_tables encoded to the sections of `keys` in `target`."""
    start = lower_start = 0
    for position, key in enumerate(keys):
        section, precise_size = target[starts[key] : starts[key + 1]], precise_sizes[position]
        own_upper, own_lower = upper[start:], lower[lower_start:]
        for index in range(precise_size):
            section[index] += np.uint32((np.uint32(own_upper[index]) << 16) | own_lower[index]).view(np.float32)
        for index in range(np.uint64(precise_size), np.uint64(len(section))):
            section[index] += np.uint32(np.uint32(own_upper[index]) << 16).view(np.float32)
        start, lower_start = start + len(section), lower_start + precise_size
