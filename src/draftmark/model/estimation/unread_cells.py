"""Finishes the cells that neither the sample nor bins can improve, so that the rest of a pass handles only the others.

Of a query by a key with many values, those are most cells. The other cells are `active`.
"""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.estimation.cell_state import HIGH, LOW, ROWS, SKIPPED, SUM, UNSUMMED, Slices
from draftmark.model.estimation.intervals import (
    CENTER,
    LOWER,
    MEAN,
    UPPER,
    VARIANCE,
    bound_unread_cell,
    clip_estimate,
    compute_substitutes,
)
from draftmark.model.estimation.source_table import SourceTable, get_sample
from draftmark.model.estimation.time_extents import rank_extents
from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.model.vectors import PREFETCH_ITEM_COUNT, prefetch_item


class CellResults(NamedTuple):
    intervals: np.ndarray  # [cell, target, (CENTER, LOWER, UPPER, VARIANCE)]
    count_limits: np.ndarray  # [cell, ROWS or VALUES, (LOW, HIGH)]: hard limits, which include the sampled matches.
    extremes: np.ndarray  # [cell, (LOW, HIGH)]: limits of the value in the matching rows.


def create_results(cell_count: int) -> CellResults:
    shapes = (cell_count, MEAN + 1, VARIANCE + 1), (cell_count, SUM, 2), (cell_count, 2)
    return CellResults(*map(np.empty, shapes))


@compile_helper
def _store_limits(cell: Any, matches: Any, index: int, results: CellResults) -> None:
    for target in range(SUM):
        results.count_limits[index, target, LOW] = max(cell.limits[target, LOW], matches[target])
        results.count_limits[index, target, HIGH] = cell.limits[target, HIGH]
    results.extremes[index, LOW], results.extremes[index, HIGH] = cell.extremes[LOW], cell.extremes[HIGH]


@compile_helper
def finish_cell(
    cell: Any, has_value: bool, mean: float, targets: np.ndarray, max_error: float, index: int, results: CellResults
) -> None:
    """Fill the item `index` of `results` from the models' integral and the hard limits of `cell`."""
    intervals, substitutes = results.intervals[index], (0.0, 0.0)
    if cell.model[UNSUMMED]:
        substitutes = compute_substitutes(cell, mean)
    if not has_value:
        intervals[:] = 0
    bound_unread_cell(cell, (0.0, 0.0, 0.0), (0.0, 0.0), substitutes, has_value, intervals)
    _store_limits(cell, (0.0, 0.0), index, results)
    for target in targets:
        interval = intervals[np.uint64(target)]
        interval[CENTER] = clip_estimate(interval[CENTER], interval[LOWER], interval[UPPER], max_error)


@compile_hot_kernel
def finish_unread_cells(
    cells: np.ndarray,
    levels: np.ndarray,
    has_value: bool,
    mean: float,
    targets: np.ndarray,
    max_error: float,
    results: CellResults,
    active: np.ndarray,
) -> int:
    """List the `active` cells and return their number. Fill `results` for the others. `mean` is as in `fill_priors`."""
    count = 0
    for index, cell in enumerate(cells):
        prefetch_item(cells, index + PREFETCH_ITEM_COUNT)
        is_unread = cell.demand > 0 and levels[index] == SKIPPED and cell.feature_count <= 1
        if not is_unread and cell.limits[ROWS, HIGH] != 0:
            active[np.uint64(count)], count = index, count + 1
            continue
        finish_cell(cell, has_value, mean, targets, max_error, index, results)
    return count


@compile_hot_kernel
def keep_active_cells(
    indices: np.ndarray,
    cells: np.ndarray,
    feature_totals: np.ndarray,
    levels: np.ndarray,
    table: SourceTable,
    unresolved: Slices,
) -> None:
    """Move the cells `indices` to the front of `cells` and of their `feature_totals`, which it completes.

    Keep only the slices of the cells that `levels` do not skip, and rank their extents. It overwrites `levels`.
    """
    for position, index in enumerate(indices):
        prefetch_item(cells, indices[min(position + PREFETCH_ITEM_COUNT, len(indices) - 1)])
        cell, totals = cells[index], feature_totals[position]
        for total in range(UNSUMMED + 1):
            totals[0, total] = cell.first_totals[total]
        for feature in range(1, len(totals)):
            for total in range(UNSUMMED + 1):
                totals[feature, total] = feature_totals[index, feature, total] if cell.feature_count > 1 else 0.0
        cell.feature_count = max(cell.feature_count, cell.demand > 0)
        if position < index:
            cells[position] = cell
        levels[index] = position if levels[index] != SKIPPED else SKIPPED
    (extents, slices, starts), start, count = unresolved, 0, 0
    for source in range(1, len(starts)):
        for record in slices[start : starts[source]]:
            position, kept = levels[np.uint32(record.cell)], slices[np.uint64(count)]
            kept.cell, kept.stratum, kept.extent = position, record.stratum, record.extent
            count += position != SKIPPED
        start, starts[source] = starts[source], count
        rank_extents(get_sample(table.sources[source - 1]).times, slices[starts[source - 1] : count], extents)


@compile_hot_kernel
def store_active_cells(
    indices: np.ndarray, cells: np.ndarray, residuals: np.ndarray, intervals: np.ndarray, results: CellResults
) -> None:
    """Fill `results` for the cells `indices`. The other arrays have only those."""
    for position, index in enumerate(indices):
        _store_limits(cells[position], residuals[position].matches, index, results)
        for target in range(MEAN + 1):
            for field in range(VARIANCE + 1):
                results.intervals[index, target, field] = intervals[position, target, field]
