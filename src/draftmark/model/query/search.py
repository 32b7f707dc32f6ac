"""Binary search for kernels."""

import numpy as np

from draftmark.model.jit import compile_helper


@compile_helper
def count_not_above(edges: np.ndarray, value: float) -> int:
    """Return how many of the sorted `edges` are at most `value`, by a branch-free binary search."""
    base, length = 0, len(edges)
    while length > 1:
        half = length >> 1
        base += half * (edges[np.uint64(base + half - 1)] <= value)
        length -= half
    return base + (length > 0 and edges[np.uint64(base)] <= value)


@compile_helper
def count_below(edges: np.ndarray, value: float) -> int:
    return count_not_above(edges, np.nextafter(value, -np.inf))
