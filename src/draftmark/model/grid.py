"""The choice of each key's knots and cells from its quantiles."""

import numpy as np

from draftmark.model.columns import NULL_VALUE
from draftmark.model.jit import compile_kernel
from draftmark.model.tiers import BINS, CATEGORICAL, HAS_NULLS, INTEGER, KIND, PROBE, WINDOW, Tiers

# The weight of the arcsine scale, which gives tails finer bins, against equal masses.
_TAIL_EMPHASIS = 0.7


@compile_kernel
def _get_successor(value: float, is_integer: bool) -> float:
    return max(value + is_integer, np.nextafter(value, np.inf))


@compile_kernel
def _propose_split(
    values: np.ndarray, levels: np.ndarray, low: float, high: float, is_integer: bool
) -> tuple[float, float]:
    """Return the priority of splitting the bin [low, high), and the knot. A repeated value ends up alone in a bin."""
    first, last = np.searchsorted(values, low), np.searchsorted(values, high)
    if _get_successor(low, is_integer) >= high:
        return -1.0, high
    if last - first > 1:
        middle = min(max(np.searchsorted(levels, (levels[first] + levels[last]) / 2), first + 1), last - 1)
        median = values[middle]
        run_start, run_stop = np.searchsorted(values, median), np.searchsorted(values, median, "right")
        priority = levels[last] - levels[first]
        if run_stop - run_start == 1:
            return priority, median
        after = _get_successor(median, is_integer)
        prefers_start = run_start - first >= last - run_stop
        return priority, median if median > low and (prefers_start or after >= high) else after
    midpoint = np.ceil(low / 2 + high / 2) if is_integer else low / 2 + high / 2
    return (1e-9 * (1 + last - first), midpoint) if low < midpoint < high else (-1.0, high)


@compile_kernel
def _split_bins(values: np.ndarray, minimum: float, maximum: float, bin_count: int, is_integer: bool) -> np.ndarray:
    """Return the lower knots of `bin_count` bins in order of creation, then the upper knot. Unused bins are empty."""
    shares = np.linspace(0, 1, len(values) + 1)
    levels = _TAIL_EMPHASIS * np.arccos(1 - 2 * shares) / np.pi + (1 - _TAIL_EMPHASIS) * shares
    end = _get_successor(maximum, is_integer)
    lows, highs = np.full(bin_count + 1, end), np.full(bin_count, end)
    priorities, splits = np.full(bin_count, -1.0), np.empty(bin_count)
    lows[0] = minimum
    priorities[0], splits[0] = _propose_split(values, levels, minimum, end, is_integer)
    for count in range(1, bin_count):
        chosen = np.argmax(priorities)
        if priorities[chosen] < 0:
            break
        lows[count], highs[count], highs[chosen] = splits[chosen], highs[chosen], splits[chosen]
        for index in (np.int64(chosen), np.int64(count)):
            priorities[index], splits[index] = _propose_split(values, levels, lows[index], highs[index], is_integer)
    return lows


@compile_kernel
def fit_grids(
    tiers: Tiers,
    key_tiers: np.ndarray,
    sketch_columns: np.ndarray,
    extremes: np.ndarray,
    quantile_starts: np.ndarray,
    quantiles: np.ndarray,
    grid_starts: np.ndarray,
    grids: np.ndarray,
) -> None:
    """Write each key's grid into `grids`. `sketch_columns` maps features to the sketch's columns.

    A partition into k cells uses the first k knots created. Text bins are in order of frequency, so its last cell
    holds all the rare values. The NULL bin comes first and is a cell of its own.
    """
    for key, tier in enumerate(key_tiers):
        grid = grids[grid_starts[key] : grid_starts[key + 1]]
        if len(grid) == 0:
            continue
        knots, edges = grid[: tiers.offsets[tier].edges].view(np.float64), grid[tiers.offsets[tier].edges :]
        for feature in range(len(tiers.features)):
            null_count, kind = tiers.features[feature, HAS_NULLS], tiers.features[feature, KIND]
            cell_counts = tiers.cell_starts[tier, :, feature + 1] - tiers.cell_starts[tier, :, feature] - null_count
            ranks = np.arange(cell_counts[BINS] + 1)
            if kind != CATEGORICAL:
                column = sketch_columns[feature]
                values = quantiles[quantile_starts[key] : quantile_starts[key + 1], column]
                minimum, maximum = extremes[key, 0, column], -extremes[key, 1, column]
                if minimum > maximum:
                    minimum = maximum = 0.0
                lows = _split_bins(values[values > NULL_VALUE], minimum, maximum, cell_counts[BINS], kind == INTEGER)
                ranks = np.argsort(lows, kind="mergesort")
                start = tiers.knot_starts[tier, feature]
                knots[start] = NULL_VALUE
                knots[start + null_count : start + null_count + len(lows)] = lows[ranks]
            for partition in range(WINDOW, PROBE + 1):
                count = cell_counts[partition]
                if count > 0:
                    start = tiers.edge_starts[tier, partition, feature] + null_count
                    edges[start : start + count] = np.flatnonzero(ranks < count) + null_count
                    edges[start + count] = cell_counts[BINS] + null_count
