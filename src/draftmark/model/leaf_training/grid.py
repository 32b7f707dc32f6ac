"""The choice of each key's knots and cells from its quantiles."""

import numpy as np

from draftmark.model.columns import NULL_VALUE
from draftmark.model.jit import compile_helper, compile_kernel
from draftmark.model.search import count_below, count_not_above
from draftmark.model.tiers import BINS, CATEGORICAL, HAS_NULLS, INTEGER, KIND, PROBE, WINDOW, Tiers
from draftmark.model.time_grid import find_largest

# The weight of the arcsine scale, which gives tails finer bins, against equal masses.
_TAIL_EMPHASIS = 0.7
_MAX_KNOT_COUNT = 256


@compile_helper
def _get_successor(value: float, is_integer: bool) -> float:
    return max(value + is_integer, np.nextafter(value, np.inf))


@compile_helper
def _propose_split(
    values: np.ndarray, levels: np.ndarray, low: float, high: float, is_integer: bool
) -> tuple[float, float]:
    """Return the priority of splitting the bin [low, high), and the knot. A repeated value ends up alone in a bin."""
    first, last = count_below(values, low), count_below(values, high)
    if _get_successor(low, is_integer) >= high:
        return -1.0, high
    if last - first > 1:
        middle = min(max(count_below(levels, (levels[first] + levels[last]) / 2), first + 1), last - 1)
        median = values[middle]
        run_start, run_stop = count_below(values, median), count_not_above(values, median)
        priority = levels[last] - levels[first]
        if run_stop - run_start == 1:
            return priority, median
        after = _get_successor(median, is_integer)
        prefers_start = run_start - first >= last - run_stop
        return priority, median if median > low and (prefers_start or after >= high) else after
    midpoint = np.ceil(low / 2 + high / 2) if is_integer else low / 2 + high / 2
    return (1e-9 * (1 + last - first), midpoint) if low < midpoint < high else (-1.0, high)


@compile_helper
def _fill_levels(levels: np.ndarray) -> None:
    for index in range(len(levels)):
        share = index / max(len(levels) - 1, 1)
        levels[index] = _TAIL_EMPHASIS * np.arccos(1 - 2 * share) / np.pi + (1 - _TAIL_EMPHASIS) * share


@compile_kernel
def _split_bins(
    values: np.ndarray, levels: np.ndarray, minimum: float, maximum: float, bin_count: int, is_integer: bool
) -> np.ndarray:
    """Return the lower knots of `bin_count` bins in order of creation, then the upper knot. Unused bins are empty."""
    end = _get_successor(maximum, is_integer)
    lows, highs = np.empty(bin_count + 1), np.empty(bin_count + 1)
    priorities, splits = np.empty(bin_count), np.empty(bin_count)
    for index in range(bin_count + 1):
        lows[index] = highs[index] = end
    lows[0] = minimum
    priorities[0], splits[0] = _propose_split(values, levels, minimum, end, is_integer)
    for count in range(1, bin_count):
        chosen = find_largest(priorities, count)
        if priorities[chosen] < 0:
            break
        lows[count], highs[count], highs[chosen] = splits[chosen], highs[chosen], splits[chosen]
        for index in (int(chosen), int(count)):
            priorities[index], splits[index] = _propose_split(values, levels, lows[index], highs[index], is_integer)
    return lows


@compile_helper
def _sort_knots(lows: np.ndarray, knots: np.ndarray, ranks: np.ndarray) -> None:
    """Sort `lows` stably into `knots`, with each one's original index in `ranks`."""
    for rank, low in enumerate(lows):
        index = rank
        while index > 0 and knots[index - 1] > low:
            knots[index], ranks[index] = knots[index - 1], ranks[index - 1]
            index -= 1
        knots[index], ranks[index] = low, rank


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
    levels, ranks = np.empty(0), np.empty(_MAX_KNOT_COUNT, np.int64)
    for key, tier in enumerate(key_tiers):
        grid = grids[grid_starts[key] : grid_starts[key + 1]]
        if len(grid) == 0:
            continue
        knots, edges = grid[: tiers.offsets[tier].edges].view(np.float64), grid[tiers.offsets[tier].edges :]
        for feature in range(len(tiers.features)):
            null_count, kind = tiers.features[feature, HAS_NULLS], tiers.features[feature, KIND]
            starts = tiers.cell_starts[tier]
            bin_count = starts[BINS, feature + 1] - starts[BINS, feature] - null_count
            for index in range(bin_count + 1):
                ranks[index] = index
            if kind != CATEGORICAL:
                column = sketch_columns[feature]
                values = quantiles[quantile_starts[key] : quantile_starts[key + 1], column]
                minimum, maximum = extremes[key, 0, column], -extremes[key, 1, column]
                if minimum > maximum:
                    minimum = maximum = 0.0
                values = values[count_not_above(values, NULL_VALUE) :]
                own_knots = knots[tiers.knot_starts[tier, feature] :]
                own_knots[0] = NULL_VALUE
                if len(levels) != len(values) + 1:
                    levels = np.empty(len(values) + 1)
                    _fill_levels(levels)
                lows = _split_bins(values, levels, minimum, maximum, bin_count, kind == INTEGER)
                _sort_knots(lows, own_knots[null_count:], ranks)
            for partition in range(WINDOW, PROBE + 1):
                cell_count = starts[partition, feature + 1] - starts[partition, feature] - null_count
                position = tiers.edge_starts[tier, partition, feature] + null_count
                for index in range((bin_count + 1) * (cell_count > 0)):
                    if ranks[index] < cell_count or index == bin_count:
                        edges[position] = index + null_count
                        position += 1
