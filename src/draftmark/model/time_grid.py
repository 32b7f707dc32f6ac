"""The nested event-time buckets that all keys of a window share.

The grid is a sequence of splits; level L consists of the first 2**L buckets. Each split divides the heaviest bucket
at its roundest timestamp, so buckets align with days, hours and minutes, and late events cost few buckets.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper, compile_kernel
from draftmark.model.search import count_below

MAX_LEVEL = 12
_ROWS_PER_BUCKET = 32
_UNITS_US = np.array([86_400e6, 3_600e6, 1_800e6, 900e6, 300e6, 60e6, 30e6, 10e6, 5e6, 1e6, 1e5, 1e4, 1e3, 1.0])

# Of each finest bucket: its row count, its extreme times, and the most rows by which interpolate_share can err.
PROFILE_ROWS, PROFILE_FIRST, PROFILE_LAST, PROFILE_ERROR = range(4)


class TimeLevels(NamedTuple):
    bucket_of_fine: np.ndarray  # [level, finest bucket]: the bucket that contains it
    first_fine: np.ndarray  # [level, bucket + 1]: the first finest bucket of a bucket


@compile_helper
def find_largest(values: np.ndarray, count: int) -> int:
    """Return np.argmax(values[:count]), which compiles several times slower."""
    largest = 0
    for index in range(count):
        if values[index] > values[largest]:
            largest = index
    return largest


@compile_helper
def _find_split(low: float, high: float, median: float) -> float:
    """Return the multiple of the largest unit that lies inside (low, high) and is nearest to `median`, else `low`."""
    for unit in _UNITS_US:
        first, last = (np.floor(low / unit) + 1) * unit, (np.ceil(high / unit) - 1) * unit
        if low < first <= last < high:
            return min(max(np.rint(median / unit) * unit, first), last)
    return low


@compile_kernel
def _split_buckets(times: np.ndarray, lows: np.ndarray, highs: np.ndarray, masses: np.ndarray) -> None:
    """Split the first bucket into up to len(lows). `times` are sorted quantiles, the extremes included."""
    count = 1
    while count < len(lows):
        bucket = find_largest(masses, count)
        if masses[bucket] <= 0:
            break
        low, high = lows[bucket], highs[bucket]
        first, last = count_below(times, low), count_below(times, high)
        median = times[(first + last) // 2] if last - first > 3 else (low + high) / 2
        split = _find_split(low, high, median)
        if split == low or (last - first > 3 and times[first] == times[last - 1]):
            masses[bucket] = 0
            continue
        # With few quantiles in the bucket, the prior of a uniform density decides.
        left_share = (count_below(times, split) - first + 2 * (split - low) / (high - low)) / (last - first + 2)
        lows[count], highs[count], masses[count] = split, high, masses[bucket] * (1 - left_share)
        highs[bucket], masses[bucket] = split, masses[bucket] * left_share
        count += 1


def fit_time_grid(times: np.ndarray, row_count: int, gap_ends: Sequence[int]) -> np.ndarray:
    """Return a power-of-two number of bucket starts in order of creation; infinite starts pad with empty buckets.

    The last splits are at `gap_ends`, so that a stray timestamp does not stretch the bucket of other rows.
    """
    level = int(np.clip(np.log2(max(row_count, 1) / _ROWS_PER_BUCKET), 3, MAX_LEVEL))
    lows, highs, masses = np.full((3, 1 << level), np.inf)
    lows[0], highs[0], masses[0] = times[0], times[-1] + 1, len(times)
    gap_ends = gap_ends[: len(lows) // 4]
    capacity = len(lows) - len(gap_ends)
    _split_buckets(times, lows[:capacity], highs[:capacity], masses[:capacity])
    gap_splits = np.setdiff1d(np.array(gap_ends, np.float64), lows)
    lows[np.isfinite(lows).sum() :][: len(gap_splits)] = gap_splits
    return lows[: 1 << (int(np.isfinite(lows).sum()) - 1).bit_length()]


@compile_helper
def interpolate_share(time: Any, first: Any, last: Any, step_us: float) -> Any:
    """Return the share of the multiples of `step_us` from `first` to `last` that precede `time`, if it lies there."""
    return np.ceil((time - first) / step_us) * step_us / (last - first + step_us)


def build_time_levels(splits: np.ndarray) -> TimeLevels:
    ranks = np.argsort(splits, kind="stable")
    level_count = len(splits).bit_length()
    bucket_of_fine = np.empty((level_count, len(splits) + 1), np.int16)
    first_fine = np.full((level_count, len(splits) + 1), len(splits), np.int16)
    for level in range(level_count):
        is_start = ranks < (1 << level)
        bucket_of_fine[level] = np.append(np.cumsum(is_start) - 1, 1 << level)
        first_fine[level, : 1 << level] = np.flatnonzero(is_start)
    return TimeLevels(bucket_of_fine, first_fine)
