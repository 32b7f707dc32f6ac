"""Learns the nested bins of a column, and finds the bins of values."""

import numpy as np

from draftmark.model.jit import compile_kernel
from draftmark.model.synopsis.structure import ColumnBins
from draftmark.model.vectors import LANE_COUNT, VECTOR_BYTES, allocate_stack, broadcast, count_lanes, view_array

LEVEL_BIN_COUNTS = (2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128, 256)  # The maximum at each bin level.
MAX_SMALL_DOMAIN = 250  # Up to this many values get one fine bin each.
_DEPTH_COUNT = 200
_TAIL_SHARES = 2.0 ** -np.arange(8, 15)
_NULL_WEIGHT = 8  # NULL gets its own bin as early as a value with this multiple of its rows.
_SEARCH_BYTES = (LANE_COUNT + 2) * VECTOR_BYTES


def learn_bins(name: str, values: np.ndarray, is_valid: np.ndarray, last_edge: int | None = None) -> ColumnBins:
    """Learn from pilot `values`. For a category, `last_edge` is the first code that is not yet in its dictionary."""
    edges = _choose_edges(values[is_valid])
    if last_edge is not None:
        edges = np.append(edges, last_edge)
    counts = np.bincount(find_bins(edges, values, is_valid), minlength=len(edges) + 2)
    return ColumnBins(name, edges, _nest_bins(counts))


def _choose_edges(values: np.ndarray) -> np.ndarray:
    """Return equal-depth edges with finer tails. A value with the rows of a whole bin gets its own."""
    distinct, counts = np.unique(values, return_counts=True)
    if len(distinct) <= MAX_SMALL_DOMAIN:
        return distinct[1:]
    shares = np.concatenate([_TAIL_SHARES, np.arange(1, _DEPTH_COUNT) / _DEPTH_COUNT, 1 - _TAIL_SHARES])
    frequent = np.flatnonzero(counts[:-1] * _DEPTH_COUNT > len(values))
    frequent = frequent[np.argsort(-counts[frequent], kind="stable")]
    candidates = np.append(np.searchsorted(counts.cumsum(), shares * len(values), "right"), frequent + 1)
    return distinct[np.unique(list(dict.fromkeys(candidates[candidates > 0]))[:MAX_SMALL_DOMAIN]).astype(np.int64)]


def _nest_bins(row_counts: np.ndarray) -> np.ndarray:
    """Return `ColumnBins.level_bins`, by repeatedly uniting the adjacent bins with the fewest rows."""
    sizes, bins = row_counts.astype(np.float64), np.arange(len(row_counts), dtype=np.int32)
    levels: list[np.ndarray] = []
    sizes[0] *= _NULL_WEIGHT
    for max_count in reversed(LEVEL_BIN_COUNTS):
        while len(sizes) > max_count or (levels and len(sizes) > 1 and not sizes.all()):
            index = ((sizes[:-1] + sizes[1:]) * (sizes[:-1] * sizes[1:] > 0)).argmin()
            sizes[index] += sizes[index + 1]
            sizes, bins = np.delete(sizes, index + 1), bins - (bins > index)
        levels.append(bins)
    return np.array(levels[::-1], np.int32)


@compile_kernel
def find_bins(edges: np.ndarray, values: np.ndarray, is_valid: np.ndarray) -> np.ndarray:
    """Return uint8 fine bins, for fewer than 255 `edges`. One vector comparison finds a run, and one the bin in it."""
    if not len(edges):
        return is_valid.view(np.uint8).copy()
    address, bins = allocate_stack(_SEARCH_BYTES), np.empty(len(values), np.uint8)
    padded = view_array(address, edges[0], (_SEARCH_BYTES // 8,))
    for index in range(len(padded)):
        padded[index] = edges[min(index, len(edges) - 1)]
    for run in range(LANE_COUNT):  # The last vector has the last edge of each run.
        padded[run - LANE_COUNT] = padded[LANE_COUNT * (run + 1) - 1]
    runs = view_array(address, broadcast(padded[0]), (LANE_COUNT + 2,))
    last_edges = runs[LANE_COUNT + 1]
    for row in range(len(values)):
        run = count_lanes(last_edges <= values[row])
        edge_count = LANE_COUNT * run + count_lanes(runs[np.uint64(run)] <= values[row])
        bins[row] = (min(edge_count, len(edges)) + 1) * is_valid[row]
    return bins
