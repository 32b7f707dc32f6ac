"""Divides a query's budget of sampled rows among its cells. It affects the widths, but no interval's validity.

A first round measures each cell's variance. Later rounds solve a knapsack problem: which cells gain the most for each
row. journal/budget-allocation.md has the measurements behind the constants.
"""

import heapq
from typing import Any, NamedTuple

import numpy as np

from draftmark.model.estimation.cell_state import HIGH, ROWS, SKIPPED
from draftmark.model.estimation.intervals import CENTER, LOWER, UPPER, VARIANCE
from draftmark.model.jit import compile_helper, compile_kernel
from draftmark.model.synopsis.priorities import CODE_SHIFT, FRACTIONS, MAX_LEVEL, ONE_BITS
from draftmark.model.vectors import PREFETCH_ITEM_COUNT, prefetch_item

NO_PILOT = MAX_LEVEL + 1

_FIRST_ROUND_SHARE = 0.1
_MAX_FIRST_ROW_COUNT = 8192.0
_MAX_PILOT_ROW_COUNT = 512.0
_MIN_PILOT_ROW_COUNT = 8.0
_PILOT_SHARE = 1 / 4  # Runs round it down to an eighth.
_RUN_ROUNDING = 1.4  # A cell reads whole runs, which have on average this many times the rows that it asks for.
# A cell's priority grows with the square of its matching rows up to this many, and then with their root.
_UNIT_PRIORITY_ROW_COUNT = 20_000.0
_MIN_PRIORITY = 0.002
CELL_COST = 400.0  # In sampled rows. A cell whose part of the budget is smaller keeps its hard limits.
_ERROR_MARGIN = 0.99
_OPTION_COUNT = 16  # A cell can read 2 ** option times its rows again. The first option reads nothing.
_MAX_SHORTFALL = 256.0  # No estimate counts as needing more than this multiple of its cell's sampled rows.
_BUDGET_PRICE = 0.4  # The mean utility that reading the whole of a much reduced budget must add.
_BISECTION_COUNT = 12
_MIN_PRICE, _MAX_PRICE = 1e-16, 1e-2

# The utility of an estimate, by the level of the fraction that it has of twice the rows that `max_error` needs. The
# terms approximate twice the probability that the error is within `max_error`, and the probability that the bounds are.
_SHORTFALLS = 0.5 / FRACTIONS
_ESTIMATE_UTILITIES = 2 * (1 + (_SHORTFALLS / 3.3) ** 1.3) ** -0.385
_UTILITIES = _ESTIMATE_UTILITIES + 1 / (1 + _SHORTFALLS**5)


class Effort(NamedTuple):
    """A cell stops reading once its half-width is within `max_error` of its estimate."""

    max_error: float = 0.02
    sampled_row_budget: float = 2e7
    max_contender_count: float = np.inf  # If more groups may be among the top ones, most are omitted.
    row_price: float = 0.0  # The least that a sampled row after the first round must add to the cells' mean utility.

    def reduce_budget(self, budget: float) -> "Effort":
        """Return the effort of a busy process, which also leaves rows unread where they gain little."""
        price = _BUDGET_PRICE * max(1 / budget - 1 / self.sampled_row_budget, 0.0)
        return self._replace(sampled_row_budget=budget, row_price=price)


class Ranking(NamedTuple):
    """Only `cell_count` cells, with the largest `target`, are used. One that cannot be among them stops reading."""

    target: int = ROWS
    cell_count: int = 0  # 0 if the pass does not rank.
    is_contender: np.ndarray = np.empty(0, np.bool_)  # By cell. It is empty if all are.


NO_RANKING = Ranking()


@compile_helper
def _convert_to_level(fraction: float) -> Any:
    return min(max((ONE_BITS - np.float64(fraction).view(np.int64)) >> CODE_SHIFT, 0), MAX_LEVEL)


@compile_helper
def _find_level(cell: Any, row_count: float) -> Any:
    """Return the highest level at which `cell` has about `row_count` rows to read."""
    return 0 if row_count >= cell.supply else _convert_to_level(row_count / cell.demand)


@compile_helper
def find_cap(needs: np.ndarray, priorities: np.ndarray, budget: float) -> float:
    """Return the largest cap with which the sum of min(`needs`, cap * `priorities`) is within `budget`."""
    cap = budget / max(priorities.sum(), 1e-9)
    for _ in range(8):
        met_total = open_priority = 0.0
        for index in range(len(needs)):
            need, priority = needs[index], priorities[index]
            is_met = need <= cap * priority
            met_total, open_priority = met_total + need * is_met, open_priority + priority * (not is_met)
        if open_priority == 0:
            break
        cap = (budget - met_total) / open_priority
    return cap


@compile_helper
def compute_priority(row_count: float) -> float:
    size = max(row_count, 0.0) / _UNIT_PRIORITY_ROW_COUNT
    return np.sqrt(size) if size > 1 else max(size * size, _MIN_PRIORITY)


@compile_helper
def guess_row_count(cell: Any) -> float:
    """Dependent filters can match far more rows than the models expect."""
    return np.sqrt(max(cell.model[ROWS] + cell.resolved[ROWS], 1.0) * cell.limits[ROWS, HIGH])


@compile_kernel
def plan_first_round(cells: np.ndarray, budget: float, is_contender: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return each cell's level and its pilot's. They depend only on the grids, and on `Ranking.is_contender`."""
    indices, count = np.empty(len(cells), np.int64), 0
    needs, priorities = np.empty(len(cells)), np.empty(len(cells))
    for index, cell in enumerate(cells):
        prefetch_item(cells, index + PREFETCH_ITEM_COUNT)
        if cell.demand and (len(is_contender) == 0 or is_contender[index]):
            size = guess_row_count(cell)
            indices[count], needs[count], priorities[count] = index, cell.supply + CELL_COST, compute_priority(size)
            count += 1
    indices = indices[:count][find_cap(needs[:count], priorities[:count], budget) * priorities[:count] >= CELL_COST]
    needs, priorities = needs[: len(indices)], priorities[: len(indices)]
    for position, index in enumerate(indices):
        cell = cells[index]
        needs[position] = cell.supply if cell.supply <= 2 * _MAX_FIRST_ROW_COUNT else _MAX_FIRST_ROW_COUNT
        priorities[position] = compute_priority(cell.model[ROWS] + cell.resolved[ROWS])
    cap = find_cap(needs, priorities, _FIRST_ROUND_SHARE * budget)
    levels, pilot_levels = np.full(len(cells), SKIPPED), np.full(len(cells), NO_PILOT)
    for position, index in enumerate(indices):
        cell, row_count = cells[index], min(needs[position], cap * priorities[position])
        row_count *= 1 if row_count >= cell.supply / 2 else 1 / _RUN_ROUNDING
        levels[index] = _find_level(cell, row_count)
        pilot_row_count = min(_PILOT_SHARE * row_count, _MAX_PILOT_ROW_COUNT)
        if pilot_row_count >= _MIN_PILOT_ROW_COUNT:
            pilot_levels[index] = _find_level(cell, pilot_row_count)
    return levels, pilot_levels


@compile_kernel
def find_rank_value(values: np.ndarray, rank: int) -> float:
    """NaN counts as infinity. `np.partition` is slow on the many ties of groups without rows."""
    heap = [-np.inf] * rank
    for value in values:
        if not value <= heap[0]:
            heapq.heapreplace(heap, np.inf if np.isnan(value) else value)
    return heap[0]


@compile_kernel
def find_contenders(ranking: Ranking, results: np.ndarray) -> np.ndarray:
    """Return the new `is_contender`."""
    if not 0 < ranking.cell_count < len(results):
        return ranking.is_contender
    lows, is_contender = np.empty(len(results)), np.empty(len(results), np.bool_)
    for index, result in enumerate(results):
        lows[index] = result[ranking.target, LOWER]
    threshold = find_rank_value(lows, ranking.cell_count)
    for index, result in enumerate(results):
        is_contender[index] = not result[ranking.target, UPPER] < threshold
    return is_contender


@compile_helper
def _compute_growth(result: np.ndarray, quantile: float, max_error: float) -> float:
    """Return the multiple of its rows with which `result` would meet `max_error`, or 0 if it does."""
    half_width = (result[UPPER] - result[LOWER]) / 2
    goal = _ERROR_MARGIN * max_error * abs(result[UPPER] / 2 + result[LOWER] / 2)
    if half_width <= goal < np.inf:
        return 0.0
    # Both terms of half_width^2 = z^2 V + z^2 b half_width fall in proportion to the rows.
    goal, variance_term = (
        _ERROR_MARGIN * max_error * abs(result[CENTER]),
        min(quantile**2 * result[VARIANCE], half_width**2),
    )
    growth = (variance_term + (half_width - variance_term / half_width) * goal) / goal**2
    return max(growth, 1.0) if growth < np.inf else np.inf


@compile_helper
def _get_threshold(sums: Any) -> float:
    """Return about the lowest threshold at which a slice was read, or 1 if all were read at level 0."""
    return 1 / max(sums.max_weighted[0, 0], sums.max_weighted[1, 0], 1.0)


@compile_helper
def _list_options(
    cell: Any, sums: Any, growths: np.ndarray, budget: float, costs: np.ndarray, gains: np.ndarray
) -> int:
    """Fill the rows that each option reads and the mean utility that it adds, and return the number of options."""
    row_count = cell.demand * _get_threshold(sums)
    max_factor, useful_factor, count = cell.supply / row_count, 0.0, 1
    for growth in growths:
        useful_factor = max(useful_factor, min(2 * growth, max_factor / _RUN_ROUNDING))
    costs[0] = gains[0] = 0.0
    while count < _OPTION_COUNT and 1 << (count - 1) < useful_factor:
        factor, gain = 1 << count if _RUN_ROUNDING * (1 << count) < max_factor else max_factor, 0.0
        for growth in growths:
            share = 0.5 / min(growth, _MAX_SHORTFALL * max_factor)
            utility = _ESTIMATE_UTILITIES[_convert_to_level(share)]
            gain += _UTILITIES[_convert_to_level(share * factor)] - utility if growth else 0.0
        costs[count] = CELL_COST + max(factor * row_count, min(sums.row_count, cell.supply))
        if costs[count] > budget:
            break
        gains[count], count = gain / len(growths), count + 1
    return count


@compile_helper
def _choose_options(
    costs: np.ndarray, gains: np.ndarray, counts: np.ndarray, price: float, options: np.ndarray
) -> float:
    """Fill `options` with each cell's best at `price` for a row, and return the sum of their costs."""
    total_cost = 0.0
    for index, count in enumerate(counts):
        best_option, best_profit = 0, 0.0
        for option in range(1, count):
            profit = gains[index, option] - price * costs[index, option]
            if profit > best_profit:
                best_option, best_profit = option, profit
        options[index] = best_option
        total_cost += costs[index, best_option]
    return total_cost


@compile_helper
def _fit_budget(costs: np.ndarray, gains: np.ndarray, counts: np.ndarray, effort: Effort, options: np.ndarray) -> None:
    """Fill `options` at the lowest price whose costs are within the budget. `gains` are of the mean utility."""
    low, high, budget = max(effort.row_price, _MIN_PRICE), _MAX_PRICE, effort.sampled_row_budget
    if _choose_options(costs, gains, counts, low, options) <= budget:
        return
    for _ in range(_BISECTION_COUNT):
        price = np.sqrt(low * high)
        low, high = (price, high) if _choose_options(costs, gains, counts, price, options) > budget else (low, price)
    _choose_options(costs, gains, counts, high, options)


@compile_kernel
def plan_next_round(
    cells: np.ndarray,
    residuals: np.ndarray,
    results: np.ndarray,
    current_levels: np.ndarray,
    is_contender: np.ndarray,
    targets: np.ndarray,
    quantile: float,
    effort: Effort,
) -> tuple[np.ndarray, np.ndarray]:
    """Return the cells to read again, and the levels of all. Lower their `current_levels`, and clear their sums."""
    max_count, growths, count, total_priority = np.count_nonzero(current_levels > 0), np.empty(len(targets)), 0, 0.0
    indices, counts = np.empty(max_count, np.int64), np.empty(max_count, np.int64)
    costs, gains = np.empty((max_count, _OPTION_COUNT)), np.empty((max_count, _OPTION_COUNT))
    budget = effort.sampled_row_budget
    for index, level in enumerate(current_levels):
        if level == SKIPPED or (len(is_contender) and not is_contender[index]):
            continue
        # A ranking is undecided until all contenders are narrow.
        priority = 1.0 if len(is_contender) else compute_priority(results[index, ROWS, CENTER])
        total_priority += priority
        if level:
            for position, target in enumerate(targets):
                growths[position] = _compute_growth(results[index, target], quantile, effort.max_error)
            counts[count] = _list_options(cells[index], residuals[index], growths, budget, costs[count], gains[count])
            for option in range(counts[count]):
                gains[count, option] *= priority
            indices[count], count = index, count + (counts[count] > 1)
    for position in range(count):
        for option in range(counts[position]):
            gains[position, option] /= total_priority
    options = np.empty(count, np.int64)
    _fit_budget(costs, gains, counts[:count], effort, options)
    levels, sums = np.full(len(cells), SKIPPED), residuals.view(np.float64).reshape(len(cells), -1)
    for position, index in enumerate(indices[:count]):
        if options[position]:
            threshold = _get_threshold(residuals[index]) * (1 << options[position])
            # One level higher reads the same runs, and no further octave of a synopsis whose levels are one higher.
            is_whole = _RUN_ROUNDING * threshold * cells[index].demand >= cells[index].supply
            levels[index] = current_levels[index] = 0 if is_whole else _convert_to_level(threshold) + 1
            sums[index] = 0
    return np.flatnonzero(levels != SKIPPED), levels
