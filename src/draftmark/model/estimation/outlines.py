"""Outlines all cells from the grids alone, so that a pass has only the cells that it can improve.

Of a query by a key with many values, the budget reads few. journal/outlines.md has the measurements.
"""

from typing import NamedTuple

import numpy as np

from draftmark.concurrency.query_budget import charge_bytes
from draftmark.model.estimation.allocation import (
    CELL_COST,
    Effort,
    Ranking,
    compute_priority,
    find_cap,
    find_contenders,
    guess_row_count,
)
from draftmark.model.estimation.cell_state import CELL, HIGH, LOW, SLICE, SUM, UNSUMMED, Slices
from draftmark.model.estimation.grouping import fill_listed_strata
from draftmark.model.estimation.integration import integrate_grids
from draftmark.model.estimation.intervals import MEAN, VARIANCE
from draftmark.model.estimation.outline_state import (
    DEMAND,
    DETAIL,
    EXTREMES,
    HAS_ALL_ROWS,
    HAS_BINS,
    LIMITS,
    MODEL,
    RANKING_FIELD_COUNT,
    SUM_ROUNDING,
    SUPPLY,
    UNSUMMED_ROWS,
)
from draftmark.model.estimation.passes import PassRequest, PassResult, run_pass
from draftmark.model.estimation.rounds import PassSettings
from draftmark.model.estimation.source_table import get_selection
from draftmark.model.estimation.time_extents import EXTENT
from draftmark.model.estimation.unread_cells import CellResults, finish_cell
from draftmark.model.jit import compile_hot_kernel, compile_kernel
from draftmark.model.vectors import LANE_COUNT, VECTOR_BYTES, allocate_stack, load_vector, store_vector, view_array

# An unread cell with bins gains from the regression of `shrinkage` only if it has about this many rows.
_MIN_REGRESSED_ROW_COUNT = 8000.0
_OUTLINED_CELL_BYTES = 224  # Of its outline, its results and its _Needs.
_CELL_BYTES = CELL.itemsize
_EMPTY_OUTLINE = np.where(np.arange(LANE_COUNT) >= EXTREMES, -np.inf, 0.0)
_NO_CELLS = np.empty(0, CELL), np.empty((0, 0, 0))


class _Needs(NamedTuple):
    """By cell. A cell without an unresolved slice has no cost and no priority."""

    costs: np.ndarray  # In sampled rows, of reading all of its sample.
    priorities: np.ndarray
    is_selected: np.ndarray  # Whether it needs a pass even if it is not read.


def _add_outlines(request: PassRequest, outlines: np.ndarray) -> None:
    table = request.compiled.table
    slices = Slices(np.empty(1, EXTENT), np.empty(0, SLICE), np.empty(len(table.sources) + 1, np.int64))
    integrate_grids(table, request.ranges, slices, *_NO_CELLS, outlines)


def outline_ranking(request: PassRequest) -> np.ndarray:
    """Return the ranking outline of each cell."""
    outlines = np.zeros((request.settings.cell_count, RANKING_FIELD_COUNT))
    if len(outlines):
        _add_outlines(request, outlines)
    return outlines


@compile_kernel
def _create_outlines(cell_count: int) -> np.ndarray:
    """Return full outlines that start at a cache line."""
    memory = np.empty((cell_count + 1) * LANE_COUNT)
    start = -np.int64(memory.ctypes.data) % VECTOR_BYTES // memory.itemsize
    empty = load_vector(_EMPTY_OUTLINE.ctypes.data, 0, np.float64)
    for index in range(cell_count):
        store_vector(memory.ctypes.data, start + index * LANE_COUNT, empty)
    return memory[start : start + cell_count * LANE_COUNT].reshape(cell_count, LANE_COUNT)


@compile_hot_kernel
def _finish_outlines(
    outlines: np.ndarray,
    settings: PassSettings,
    targets: np.ndarray,
    max_error: float,
    results: CellResults,
    needs: _Needs,
) -> None:
    """Fill `needs`, and `results` as if no cell were read."""
    cell, needs_sum = view_array(allocate_stack(_CELL_BYTES), CELL, (1,))[0], len(targets) > 0 and targets[-1] >= SUM
    for index, outline in enumerate(outlines):
        for target in range(SUM + 1):
            cell.resolved[target], cell.model[target] = 0.0, outline[MODEL + target]
            for side in (LOW, HIGH):
                cell.limits[target, side] = outline[LIMITS + 2 * target + side]
        cell.model[UNSUMMED], cell.rounding = outline[UNSUMMED_ROWS], outline[SUM_ROUNDING]
        cell.extremes[LOW], cell.extremes[HIGH] = -outline[EXTREMES + LOW], outline[EXTREMES + HIGH]
        row_count, is_open = guess_row_count(cell), outline[DEMAND] > 0
        needs.costs[index] = outline[SUPPLY] + CELL_COST if is_open else 0.0
        needs.priorities[index] = compute_priority(row_count) if is_open else 0.0
        # A pass bounds the rounding of a resolved sum more tightly than its hard limits do.
        is_exact = cell.rounding == 0 and cell.limits[SUM, LOW] == cell.limits[SUM, HIGH]
        is_rounded = needs_sum and not (is_open or is_exact)
        is_regressed = outline[DETAIL] == HAS_BINS and row_count >= _MIN_REGRESSED_ROW_COUNT
        needs.is_selected[index] = is_rounded or is_regressed or outline[DETAIL] == HAS_ALL_ROWS
        finish_cell(cell, settings.has_value, settings.mean, targets, max_error, index, results)


@compile_hot_kernel
def _select_cells(
    needs: _Needs, budget: float, is_contender: np.ndarray, cells: np.ndarray, positions: np.ndarray
) -> int:
    """List the `cells` that need a pass, and return their number. `positions` get each cell's index there, or -1."""
    costs, priorities, is_selected = needs
    for index, may_lead in enumerate(is_contender):
        costs[index], priorities[index] = costs[index] * may_lead, priorities[index] * may_lead
    cap, count = find_cap(costs, priorities, budget), 0
    for index in range(len(costs)):
        is_kept = is_selected[index] | (cap * priorities[index] >= CELL_COST)
        cells[np.uint64(count)], positions[index] = index, count if is_kept else -1
        count += is_kept
    return count


@compile_hot_kernel
def _select_strata(sources: np.ndarray, positions: np.ndarray, strata: np.ndarray, groups: np.ndarray) -> int:
    """Make `sources` refer to parts of `strata` and `groups`, with only the groups that have `positions`."""
    count = 0
    for source in sources:
        selection, own_strata, own_groups = get_selection(source), strata[count:], groups[count:]
        source.stratum_count = fill_listed_strata(selection.strata, selection.groups, positions, own_strata, own_groups)
        source.strata_address, source.groups_address = own_strata.ctypes.data, own_groups.ctypes.data
        count += source.stratum_count
    return count


def _restrict_request(request: PassRequest, cells: np.ndarray, positions: np.ndarray) -> PassRequest:
    compiled = request.compiled
    sources, capacity = compiled.table.sources.copy(), compiled.stratum_count
    strata, groups = np.empty(capacity, np.int32), np.empty(capacity, np.int64)
    count, table = _select_strata(sources, positions, strata, groups), compiled.table._replace(sources=sources)
    compiled = compiled._replace(table=table, stratum_count=count, owners=(compiled, strata, groups))
    return request._replace(compiled=compiled, settings=request.settings._replace(cell_count=len(cells)))


@compile_hot_kernel
def _store_results(cells: np.ndarray, own_results: CellResults, results: CellResults) -> None:
    for position, cell in enumerate(cells):
        for target in range(MEAN + 1):
            for field in range(VARIANCE + 1):
                results.intervals[cell, target, field] = own_results.intervals[position, target, field]
        for side in (LOW, HIGH):
            results.extremes[cell, side] = own_results.extremes[position, side]
            for target in range(SUM):
                results.count_limits[cell, target, side] = own_results.count_limits[position, target, side]


def run_outlined_pass(request: PassRequest, quantile: float, effort: Effort, ranking: Ranking) -> PassResult:
    """The same as `run_pass`, but cheaper if the budget cannot read every cell. `request` has no scattered rows."""
    count = request.settings.cell_count
    if count * CELL_COST <= effort.sampled_row_budget or request.ranges.group_count > 1:
        return run_pass(request, quantile, effort, ranking)
    charge_bytes(count * _OUTLINED_CELL_BYTES + request.compiled.stratum_count * SLICE.itemsize, "the groups")
    _add_outlines(request, outlines := _create_outlines(count))
    # The intervals overwrite the outlines, which are still in the CPU's cache.
    results = CellResults(outlines.reshape(count, MEAN + 1, -1), np.empty((count, SUM, 2)), np.empty((count, 2)))
    needs = _Needs(np.empty(count), np.empty(count), np.empty(count, np.bool_))
    _finish_outlines(outlines, request.settings, request.targets, effort.max_error, results, needs)
    cells, positions = np.empty(count, np.int64), np.empty(count, np.int32)
    cells = cells[: _select_cells(needs, effort.sampled_row_budget, ranking.is_contender, cells, positions)]
    own_ranking = ranking._replace(is_contender=ranking.is_contender[cells]) if len(ranking.is_contender) else ranking
    own = run_pass(_restrict_request(request, cells, positions), quantile, effort, own_ranking)
    _store_results(cells, own.cells, results)
    if ranking.cell_count:
        ranking = Ranking(is_contender=find_contenders(ranking, results.intervals))
    return PassResult(results, own.read_row_count, ranking)
