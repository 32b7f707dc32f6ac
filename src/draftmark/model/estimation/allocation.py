"""Divides a query's budget of sampled rows among its cells. It affects the widths, but no interval's validity."""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.estimation.cell_state import HIGH, ROWS, SKIPPED
from draftmark.model.estimation.intervals import CENTER, LOWER, UPPER, VARIANCE
from draftmark.model.jit import compile_helper, compile_kernel
from draftmark.model.synopsis.priorities import CODE_SHIFT, MAX_LEVEL, ONE_BITS
from draftmark.model.vectors import PREFETCH_ITEM_COUNT, prefetch_item

NO_PILOT = MAX_LEVEL + 1

_FIRST_ROUND_SHARE = 0.15
_MAX_FIRST_ROW_COUNT = 8192.0
_MAX_PILOT_ROW_COUNT = 512.0
_MIN_PILOT_ROW_COUNT = 8.0
_PILOT_SHARE = 1 / 6  # Runs round it down to an eighth.
_RUN_ROUNDING = 1.4  # A cell reads whole runs, which have on average this many times the rows that it asks for.
# A cell's part of a tight budget grows with its matching rows: with their square up to this many, and then slowly.
_UNIT_PRIORITY_ROW_COUNT = 5000.0
_PRIORITY_EXPONENT = 0.7
_MIN_PRIORITY = 0.002
_CELL_COST = 200.0  # In sampled rows. A cell whose part of the budget is smaller keeps its hard limits.
_MIN_GROWTH = 1.9  # Reading a cell again does not pay for fewer rows than this multiple.
_ERROR_MARGIN = 0.85


class Effort(NamedTuple):
    """A cell stops reading once its half-width is within `max_error` of its estimate."""

    max_error: float = 0.02
    sampled_row_budget: float = 2e7
    max_contender_count: float = np.inf  # If more groups may be among the top ones, most are omitted.


class Ranking(NamedTuple):
    """Only `cell_count` cells, with the largest `target`, are used. One that cannot be among them stops reading."""

    target: int = ROWS
    cell_count: int = 0  # 0 if the pass does not rank.
    is_contender: np.ndarray = np.empty(0, np.bool_)  # By cell. It is empty if all are.


NO_RANKING = Ranking()


@compile_helper
def _find_level(cell: Any, row_count: float) -> Any:
    """Return the highest level at which `cell` has about `row_count` rows to read."""
    if row_count >= cell.supply:
        return 0
    return min(max((ONE_BITS - np.float64(row_count / cell.demand).view(np.int64)) >> CODE_SHIFT, 0), MAX_LEVEL)


@compile_helper
def _find_cap(needs: np.ndarray, priorities: np.ndarray, budget: float) -> float:
    """Return the largest cap with which the sum of min(`needs`, cap * `priorities`) is within `budget`."""
    cap = budget / max(priorities.sum(), 1e-9)
    for _ in range(8):
        met_total = open_priority = 0.0
        for index in range(len(needs)):
            is_met = needs[index] <= cap * priorities[index]
            met_total += needs[index] if is_met else 0.0
            open_priority += 0.0 if is_met else priorities[index]
        if open_priority == 0:
            break
        cap = (budget - met_total) / open_priority
    return cap


@compile_helper
def _compute_priority(row_count: float) -> float:
    size = max(row_count, 0.0) / _UNIT_PRIORITY_ROW_COUNT
    return size**_PRIORITY_EXPONENT if size > 1 else max(size * size, _MIN_PRIORITY)


@compile_kernel
def plan_first_round(cells: np.ndarray, budget: float, is_contender: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return each cell's level and its pilot's. They depend only on the grids, and on `Ranking.is_contender`."""
    indices, count = np.empty(len(cells), np.int64), 0
    needs, sizes = np.empty(len(cells)), np.empty(len(cells))
    for index, cell in enumerate(cells):
        prefetch_item(cells, index + PREFETCH_ITEM_COUNT)
        if cell.demand and (len(is_contender) == 0 or is_contender[index]):
            # Dependent filters can match far more rows than the models expect.
            size = np.sqrt(max(cell.model[ROWS] + cell.resolved[ROWS], 1.0) * cell.limits[ROWS, HIGH])
            indices[count], needs[count], sizes[count] = (
                index,
                cell.supply + _CELL_COST,
                size / _UNIT_PRIORITY_ROW_COUNT,
            )
            count += 1
    priorities = np.minimum(sizes[:count] * sizes[:count], sizes[:count]) + _MIN_PRIORITY
    indices = indices[:count][_find_cap(needs[:count], priorities, budget) * priorities >= _CELL_COST]
    needs, priorities = needs[: len(indices)], priorities[: len(indices)]
    for position, index in enumerate(indices):
        cell = cells[index]
        needs[position] = cell.supply if cell.supply <= 2 * _MAX_FIRST_ROW_COUNT else _MAX_FIRST_ROW_COUNT
        priorities[position] = _compute_priority(cell.model[ROWS] + cell.resolved[ROWS])
    cap = _find_cap(needs, priorities, _FIRST_ROUND_SHARE * budget)
    levels, pilot_levels = np.full(len(cells), SKIPPED), np.full(len(cells), NO_PILOT)
    for position, index in enumerate(indices):
        cell, row_count = cells[index], min(needs[position], cap * priorities[position])
        row_count *= 1 if row_count >= cell.supply / 2 else 1 / _RUN_ROUNDING
        levels[index] = _find_level(cell, row_count)
        pilot_row_count = min(_PILOT_SHARE * row_count, _MAX_PILOT_ROW_COUNT)
        if pilot_row_count >= _MIN_PILOT_ROW_COUNT:
            pilot_levels[index] = _find_level(cell, pilot_row_count)
    return levels, pilot_levels


def find_contenders(ranking: Ranking, results: np.ndarray) -> Ranking:
    if not 0 < ranking.cell_count < len(results):
        return ranking
    threshold = np.partition(results[:, ranking.target, LOWER], -ranking.cell_count)[-ranking.cell_count]
    return ranking._replace(is_contender=~(results[:, ranking.target, UPPER] < threshold))


@compile_helper
def _compute_growth(results: np.ndarray, cell: int, targets: np.ndarray, quantile: float, max_error: float) -> float:
    """Return the multiple of its rows with which `cell` would meet `max_error`, or 0 if it does."""
    growth = 0.0
    for target in targets:
        result = results[cell, target]
        half_width, goal = (result[UPPER] - result[LOWER]) / 2, _ERROR_MARGIN * max_error * abs(result[CENTER])
        if not half_width <= goal:
            # Both terms of half_width^2 = z^2 V + z^2 b half_width fall in proportion to the rows.
            variance_term = min(quantile**2 * result[VARIANCE], half_width**2)
            factor = (variance_term + (half_width - variance_term / half_width) * goal) / goal**2
            growth = max(growth, factor if factor < np.inf else np.inf, _MIN_GROWTH)
    return growth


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
    indices, needs, priorities, count = np.empty(len(cells), np.int64), np.empty(len(cells)), np.empty(len(cells)), 0
    for index, level in enumerate(current_levels):
        if level <= 0 or (len(is_contender) and not is_contender[index]):
            continue
        growth = _compute_growth(results, index, targets, quantile, effort.max_error)
        if growth > 0:
            read_count = max(residuals[index].row_count, 1.0)
            needs[count] = min(growth * read_count * _RUN_ROUNDING, max(cells[index].supply, _MIN_GROWTH * read_count))
            indices[count], priorities[count] = index, _compute_priority(results[index, ROWS, CENTER])
            count += 1
    cap = _find_cap(needs[:count], priorities[:count], effort.sampled_row_budget)
    levels, sums = np.full(len(cells), SKIPPED), residuals.view(np.float64).reshape(len(cells), -1)
    for position, index in enumerate(indices[:count]):
        cell, row_count = cells[index], min(needs[position], cap * priorities[position])
        if row_count >= _MIN_GROWTH * residuals[index].row_count:
            level = _find_level(cell, row_count if row_count >= cell.supply else row_count / _RUN_ROUNDING)
            if level < current_levels[index]:
                levels[index] = current_levels[index] = level
                sums[index] = 0
    return np.flatnonzero(levels != SKIPPED), levels
