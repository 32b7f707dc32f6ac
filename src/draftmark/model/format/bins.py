"""Nested levels of bins over the fine bins of one column, and the exact statistics of the fine bins."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

BIN_LEVEL_COUNT = 6
RANGE_CUT_COUNT = 2  # The fine bins that one range can cut. The errors in more cut bins may all have one sign.


class Levels(NamedTuple):
    """Each level refines the one before it. A bin of the last level is a "top bin"."""

    edges: np.ndarray  # Per level, the first fine bin of each bin, and then the number of fine bins.
    starts: np.ndarray  # [level + 1], into `edges`.
    sizes: np.ndarray  # [level]

    def get_edges(self, level: int) -> np.ndarray:
        level %= len(self.sizes)
        return self.edges[self.starts[level] : self.starts[level + 1]]

    def map_fine_bins(self, level: int) -> np.ndarray:
        """Return the bin of `level` that contains each fine bin."""
        return np.repeat(np.arange(self.sizes[level], dtype=np.uint16), np.diff(self.get_edges(level)))

    def map_top_bins(self, level: int) -> np.ndarray:
        """Return the bin of `level` that contains each top bin."""
        return self.map_fine_bins(level)[self.get_edges(-1)[:-1]]


def create_levels(level_edges: Sequence[np.ndarray]) -> Levels:
    lengths = np.array([len(edges) for edges in level_edges])
    return Levels(np.concatenate(level_edges).astype(np.int64), np.append(0, lengths.cumsum()), lengths - 1)


class FineBins(NamedTuple):
    """Statistics over all rows. Of a numeric column, fine bin 0 holds NULL. A category has only `counts`, by code."""

    counts: np.ndarray
    minima: np.ndarray  # In the column's own type; above `maxima` if the bin is empty.
    maxima: np.ndarray
    sums: np.ndarray
    squares: np.ndarray


class TimeGrid(NamedTuple):
    """The levels of time buckets, numbered consecutively: bucket b of a level has the index `starts[level] + b`."""

    starts: np.ndarray  # [level + 1]
    first_bins: np.ndarray  # [index]: the bucket's first fine bin.
    parents: np.ndarray  # [level, fine bin]: the bucket.
    row_counts: np.ndarray  # [index]: of the whole table.


def create_time_grid(levels: Levels, fine_counts: np.ndarray) -> TimeGrid:
    edges = [levels.get_edges(level)[:-1] for level in range(len(levels.sizes))]
    return TimeGrid(
        np.append(0, levels.sizes.cumsum()),
        np.concatenate(edges),
        np.array([levels.map_fine_bins(level) for level in range(len(edges))]),
        np.concatenate([np.add.reduceat(fine_counts, level_edges, dtype=np.float64) for level_edges in edges]),
    )
