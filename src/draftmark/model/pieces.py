"""Pieces: the additive statistics of keys. tiers.py defines their layout."""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper

LOWER_HALF_ROWS, NEIGHBOR_PAIRS, TIED_PAIRS = range(3)


class Pieces(NamedTuple):
    key_tiers: np.ndarray
    grid_starts: np.ndarray
    grids: np.ndarray
    total_starts: np.ndarray
    totals: np.ndarray
    table_starts: np.ndarray
    tables: np.ndarray


@compile_helper
def get_product_level(offsets: Any) -> int:
    """Return the time level at which products of probe cells test whether a pair's dependence drifts."""
    return min(offsets.bucket_level, offsets.window_level + 2)
