"""Reads the grids of a family."""

import numpy as np

from draftmark.model.format.bins import TimeGrid
from draftmark.model.format.model import PROFILE, Marginals
from draftmark.model.simd.lanes import Record, compile_inline, decode_float16
from draftmark.model.simd.reductions import sum_float16

_MAX_FLOAT16_COUNT, _MAX_FLOAT32_COUNT = 2**11, 2**24


@compile_inline
def locate_values(tier: Record, grid: int, key: int, weight: int, slot: int) -> int:
    """Return the offset of the key's first bucket, in a grid that has time buckets."""
    row = (weight * tier.slot_counts[grid] + slot) * tier.key_count + key - tier.first_key
    return tier.offsets[grid] + row * tier.bucket_counts[grid]


@compile_inline
def locate_profile(tier: Record, grid: int, key: int, weight: int) -> int:
    """Return the offset of the key's first slot in PROFILE or HISTOGRAM."""
    return tier.offsets[grid] + (weight * tier.key_count + key - tier.first_key) * tier.slot_counts[grid]


@compile_inline
def read_profile(marginals: Marginals, tier: Record, grid: int, key: int, weight: int, slot: int) -> float:
    """Return a value of PROFILE or HISTOGRAM."""
    bits = marginals.slot_sums[np.uint64(locate_profile(tier, grid, key, weight) + slot)]
    return np.float64(decode_float16(bits)) * marginals.scales[np.uint64(key), np.uint64(weight)]


@compile_inline
def sum_slots(marginals: Marginals, tier: Record, key: int, weight: int, first: int, stop: int) -> float:
    """Return the sum of PROFILE from the slot `first` to below `stop`."""
    offset = locate_profile(tier, np.int64(PROFILE), key, weight)
    total = sum_float16(marginals.slot_sums, offset + first, offset + stop)
    return np.float64(total) * marginals.scales[np.uint64(key), np.uint64(weight)]


@compile_inline
def find_children(grid: TimeGrid, level: int, bucket: int, finer_level: int) -> tuple[np.uint64, np.uint64]:
    """Return the range of the buckets of `finer_level` that lie in `bucket` of `level`."""
    index, parents = grid.starts[level] + bucket, grid.parents[finer_level]
    stop = len(parents) if index + 1 == grid.starts[level + 1] else grid.first_bins[index + 1]
    return np.uint64(parents[grid.first_bins[index]]), np.uint64(parents[stop - 1] + 1)


@compile_inline
def bound_float16_error(count: float) -> float:
    """Return the largest error of `count`, a sum of row counts that are stored as float16."""
    return 1e-3 * count if count >= _MAX_FLOAT16_COUNT else 0.0


@compile_inline
def bound_float32_error(count: float) -> float:
    return 1e-5 * count * (count >= _MAX_FLOAT32_COUNT)


@compile_inline
def find_position(values: np.ndarray, start: int, stop: int, value: int) -> int:
    """Return the first index in the sorted `values[start:stop]` whose item is at least `value`, or `stop`."""
    while start < stop:
        middle = (start + stop) // 2
        start, stop = (middle + 1, stop) if values[middle] < value else (start, middle)
    return start
