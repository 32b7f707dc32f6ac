"""Pieces: the additive statistics of keys. tiers.py defines their layout."""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper

LOWER_HALF_ROWS, NEIGHBOR_PAIRS, TIED_PAIRS = range(3)
_MAX_SLICE_COUNT = 32
_MIN_SLICE_SIZE = 1 << 20


class Pieces(NamedTuple):
    key_tiers: np.ndarray
    grid_starts: np.ndarray
    grids: np.ndarray
    total_starts: np.ndarray
    totals: np.ndarray
    table_starts: np.ndarray
    tables: np.ndarray

    def slice_keys(self, first: int, last: int) -> "Pieces":
        return self._replace(
            key_tiers=self.key_tiers[first:last],
            grid_starts=self.grid_starts[first:],
            total_starts=self.total_starts[first:],
            table_starts=self.table_starts[first:],
        )


def split_keys(starts: np.ndarray) -> list[int]:
    """Return the bounds of slices of keys that have similar shares of the entries between `starts`."""
    slice_count = min(_MAX_SLICE_COUNT, starts[-1] // _MIN_SLICE_SIZE + 1)
    bounds = starts.searchsorted(np.arange(slice_count) * starts[-1] // slice_count)
    return np.unique([*bounds, len(starts) - 1]).tolist()


@compile_helper
def get_product_level(offsets: Any) -> int:
    """Return the time level at which products of probe cells test whether a pair's dependence drifts."""
    return min(offsets.bucket_level, offsets.window_level + 2)
