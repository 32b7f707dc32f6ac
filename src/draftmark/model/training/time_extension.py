"""The time buckets of an extended window. Each is a union of the earlier buckets, wherever those have rows."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from draftmark.model.format.bins import FineBins, create_levels
from draftmark.model.format.model import PROFILE
from draftmark.model.format.structure import Encoding
from draftmark.model.training.budget import assign_offsets, count_grid_bytes

_BUCKET_FACTORS = 2 ** np.arange(6, -6, -0.125)


def find_time_levels(encoding: Encoding, max_bucket_counts: np.ndarray) -> np.ndarray:
    """Return the first of the levels with the most buckets within each limit."""
    sizes = encoding.time_levels.sizes
    return np.searchsorted(sizes, sizes[np.searchsorted(sizes, max_bucket_counts.clip(1), "right") - 1])


def fit_time_levels(
    encoding: Encoding,
    all_tiers: Sequence[np.ndarray],
    max_levels: Sequence[np.ndarray],
    max_bytes: float,
    min_factor: float,
) -> bool:
    """Scale the bucket counts of `all_tiers` in place, by the largest factor for which their grids fit `max_bytes`.

    `max_levels` is [family][tier, grid]. Return False if they do not fit at `min_factor`.
    """
    sizes, all_counts = encoding.time_levels.sizes, [tiers["bucket_counts"][:, :PROFILE].copy() for tiers in all_tiers]
    for factor in _BUCKET_FACTORS[min_factor <= _BUCKET_FACTORS]:
        for tiers, bucket_counts, limits in zip(all_tiers, all_counts, max_levels, strict=True):
            levels = find_time_levels(encoding, np.minimum(factor * bucket_counts, sizes[limits[:, :PROFILE]]))
            tiers["time_levels"][:, :PROFILE] = levels
            tiers["bucket_counts"][:, :PROFILE] = sizes[levels] * (bucket_counts > 0)
            assign_offsets(tiers)
        if sum(map(count_grid_bytes, all_tiers)) <= max_bytes:
            return True
    return False


def get_level_bounds(encoding: Encoding, level: int) -> np.ndarray:
    """Return the lower bounds of the time buckets of `level`, from the second on."""
    return encoding.time_bounds[encoding.time_levels.get_edges(level)[1:-1] - 1]


class EarlierTimes:
    """The time buckets of a window before its extension. `bins` are the statistics of its fine time bins."""

    def __init__(self, encoding: Encoding, bins: FineBins) -> None:
        self._encoding, self._bins = encoding, bins

    def find_outside(self, times: np.ndarray) -> np.ndarray:
        """Return the mask of the `times` at which a bound would divide no earlier bucket's rows."""
        return (times <= self._bins.minima.min()) | (times > self._bins.maxima.max())

    def extend_levels(self, learned: Encoding, level_shift: int) -> Encoding:
        """Return the earlier encoding with its bounds `level_shift` levels later, and those of `learned` outside."""
        last_level, all_bounds = len(self._encoding.time_levels.sizes) - 1, []
        for level in range(len(learned.time_levels.sizes)):
            earlier_bounds = get_level_bounds(self._encoding, min(max(level - level_shift, 0), last_level))
            bounds = get_level_bounds(learned, level)
            all_bounds.append(np.union1d(earlier_bounds, bounds[self.find_outside(bounds)]))
        fine = all_bounds[-1]
        edges = [np.concatenate([[0], 1 + np.searchsorted(fine, bounds), [len(fine) + 1]]) for bounds in all_bounds]
        return replace(self._encoding, time_bounds=fine, time_levels=create_levels(edges))

    def map_buckets(self, level: int, target: Encoding, target_level: int) -> np.ndarray:
        """Return for each bucket of `level` the bucket of `target` that has its last row, or 0 if it has no row."""
        maxima = np.maximum.reduceat(self._bins.maxima, self._encoding.time_levels.get_edges(level)[:-1])
        return np.searchsorted(get_level_bounds(target, target_level), maxima, "right")

    def find_finest_levels(self, target: Encoding) -> np.ndarray:
        """Return for each earlier level the last level of `target` that divides the rows of none of its buckets."""
        levels, finest_levels, finest = self._encoding.time_levels, [], 0
        for level in range(len(levels.sizes)):
            minima = np.minimum.reduceat(self._bins.minima, levels.get_edges(level)[:-1])
            for candidate in range(finest + 1, len(target.time_levels.sizes)):
                first_buckets = np.searchsorted(get_level_bounds(target, candidate), minima, "right")
                if (first_buckets < self.map_buckets(level, target, candidate)).any():
                    break
                finest = candidate
            finest_levels.append(finest)
        return np.array(finest_levels)
