"""The time buckets of an extended window. Each is a union of the earlier buckets, wherever those have rows."""

from dataclasses import replace

import numpy as np

from draftmark.model.format.bins import FineBins, create_levels
from draftmark.model.format.structure import Encoding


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
