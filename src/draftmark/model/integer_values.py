"""BIGINT and TIMESTAMP values in models, which read them as float64.

A value of MAX_EXACT_INTEGER or more in magnitude is first rounded down to a multiple of ROUNDING_STEP. A comparison
with such a multiple, as every whole second is, therefore keeps its result.
"""

import math
from collections.abc import Iterable

import numpy as np

MAX_EXACT_INTEGER = 2**53
ROUNDING_STEP = 64

_GAP_BITS = 41
MIN_GAP_US = 1 << _GAP_BITS  # About 25 days.
_MAX_EXTENT_COUNT = 64

Extent = tuple[int, int]  # The smallest and the largest of some values.


def is_rounding_safe(bound: int) -> bool:
    """Return whether rounding moves no value across `bound`."""
    return abs(bound) < MAX_EXACT_INTEGER * (1 if bound % ROUNDING_STEP else ROUNDING_STEP)


def round_up_to_float(bound: float) -> float:
    """Return the smallest float64 that is not below `bound`."""
    rounded = float(bound)
    return rounded if rounded >= bound else math.nextafter(rounded, math.inf)


def bound_rounding(value: float) -> float:
    """Return how far an integer can be from the `value` that it is read as."""
    return ROUNDING_STEP + math.ulp(value) if abs(value) >= MAX_EXACT_INTEGER else 0.0


def convert_to_floats(values: np.ndarray) -> np.ndarray:
    """Return a float64 copy of int64 or float64 `values`, rounded as models read them."""
    if values.dtype.kind == "i":
        is_large = (values >= MAX_EXACT_INTEGER) | (values <= -MAX_EXACT_INTEGER)
        values = np.where(is_large, values & -ROUNDING_STEP, values)
    return values.astype(np.float64)


def has_rounded_values(values: np.ndarray) -> bool:
    """Return whether reading changes any of the int64 `values`."""
    values = values[(values >= MAX_EXACT_INTEGER) | (values <= -MAX_EXACT_INTEGER)]
    steps = np.maximum(np.spacing(np.abs(values.astype(np.float64))), ROUNDING_STEP).astype(np.int64)
    return bool((values % steps).any())


def merge_extents(extents: Iterable[Extent]) -> tuple[Extent, ...]:
    """Return sorted extents that cover `extents`, and omit their largest gaps of over MIN_GAP_US."""
    merged: list[Extent] = []
    for low, high in sorted(extents):
        if merged and low - merged[-1][1] <= MIN_GAP_US:
            merged[-1] = merged[-1][0], max(merged[-1][1], high)
        else:
            merged.append((low, high))
    if len(merged) <= _MAX_EXTENT_COUNT:
        return tuple(merged)
    indices_by_gap = sorted(range(1, len(merged)), key=lambda index: merged[index - 1][1] - merged[index][0])
    starts = [0, *sorted(indices_by_gap[: _MAX_EXTENT_COUNT - 1])]
    stops = [*starts[1:], len(merged)]
    return tuple((merged[start][0], merged[stop - 1][1]) for start, stop in zip(starts, stops, strict=True))


def find_time_extents(values: np.ndarray) -> tuple[Extent, ...]:
    """Return the merged extents of one or more int64 `values`."""
    periods = values >> _GAP_BITS
    periods -= periods.min()
    lows, highs = (np.full(periods.max() + 1, limit) for limit in (np.iinfo(np.int64).max, np.iinfo(np.int64).min))
    np.minimum.at(lows, periods, values)
    np.maximum.at(highs, periods, values)
    return merge_extents(zip(lows[lows <= highs].tolist(), highs[lows <= highs].tolist(), strict=True))
