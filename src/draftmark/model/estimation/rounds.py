"""The steps of a pass as one kernel: it integrates the grids, fits the predictions, and reads the sample in rounds."""

from typing import NamedTuple

import numpy as np

from draftmark.model.estimation.allocation import (
    NO_PILOT,
    Effort,
    Ranking,
    find_contenders,
    plan_first_round,
    plan_next_round,
)
from draftmark.model.estimation.cell_models import TableGuesses
from draftmark.model.estimation.cell_state import (
    MATCH,
    NOISE,
    RESIDUALS,
    SLICE,
    SUM,
    UNSUMMED,
    Predictor,
    Slices,
    add_cells,
    create_cells,
)
from draftmark.model.estimation.integration import integrate_grids
from draftmark.model.estimation.intervals import MEAN, VARIANCE, bound_cells
from draftmark.model.estimation.pilot import create_products, scan_pilots
from draftmark.model.estimation.priors import fill_priors, fit_predictor
from draftmark.model.estimation.residuals import scan_residuals
from draftmark.model.estimation.shrinkage import choose_estimates
from draftmark.model.estimation.source_table import SOURCE, SourceTable, get_set
from draftmark.model.estimation.spans import ReadPlan, fill_read_rows, plan_reads
from draftmark.model.estimation.time_extents import EXTENT, MAX_SUBRANGE_COUNT, TimeRanges
from draftmark.model.estimation.unread_cells import (
    CellResults,
    finish_unread_cells,
    keep_active_cells,
    store_active_cells,
)
from draftmark.model.jit import compile_hot_kernel, compile_kernel
from draftmark.model.python_calls import call_python
from draftmark.model.vectors import LANE_COUNT

INTERRUPTED = -1.0  # As the number of rows read, if the callback returned False.

_MAX_ROUND_COUNT = 3
_MAX_UNCHECKED_VECTOR_COUNT = 1 << 15  # A scan of so many takes about 1 ms.


class PassSettings(NamedTuple):
    cell_count: int
    feature_count: int
    has_value: bool
    mean: float  # Guesses of the value's mean and mean magnitude.
    magnitude: float
    is_integer: bool = False  # Whether the value is, so that only an exact sum may have zero width.


@compile_kernel
def create_slices(sources: np.ndarray, range_count: int) -> Slices:
    tier_count = stratum_count = 0
    for source in sources:
        tier_count, stratum_count = tier_count + get_set(source).tiers[1], stratum_count + source.stratum_count
    return Slices(
        np.empty(tier_count * range_count * MAX_SUBRANGE_COUNT, EXTENT),
        np.empty(stratum_count * range_count * MAX_SUBRANGE_COUNT, SLICE),
        np.zeros(len(sources) + 1, np.int64),
    )


@compile_kernel
def _select_sources(table: SourceTable, is_complete: bool) -> SourceTable:
    sources, count = np.empty(len(table.sources), SOURCE), 0
    for source in table.sources:
        sources[count] = source
        count += (get_set(source).sample_level == 0) == is_complete
    return SourceTable(sources[:count], table.columns, table.code_ranges, table.steps, table.pass_rates)


@compile_kernel
def _announce_reads(table: SourceTable, extents: np.ndarray, plan: ReadPlan, callback_id: int) -> bool:
    """Call back for each computed source and before a long scan. Return False as soon as the callback does."""
    for index, source in enumerate(table.sources):
        if source.is_computed:
            rows = np.empty(LANE_COUNT * (plan.starts[index + 1, 2] - plan.starts[index, 2]), np.int64)
            rows = rows[: fill_read_rows(table, extents, plan, index, rows)]
            if not call_python(callback_id, source.synopsis_index, rows):
                return False
    return len(plan.vectors) <= _MAX_UNCHECKED_VECTOR_COUNT or call_python(callback_id, 0, plan.starts[0, :0])


@compile_kernel
def _create_predictor(feature_count: int, pilot_levels: np.ndarray) -> Predictor:
    return Predictor(np.zeros((len(pilot_levels), feature_count)), np.zeros((len(pilot_levels), 2)), pilot_levels)


@compile_hot_kernel
def _resolve_cells(cells: np.ndarray, residuals: np.ndarray) -> None:
    """`residuals` are those of all rows of the unresolved slices, with the prediction 0."""
    for index, cell in enumerate(cells):
        for target in range(SUM + 1):
            cell.resolved[target] += residuals[index].totals[target]
            if target != SUM or cell.resolved[NOISE] == 0:
                cell.limits[target, 0] = cell.limits[target, 1] = cell.resolved[target]
        for total in range(UNSUMMED + 1):
            cell.model[total] = cell.first_totals[total] = 0
        cell.range_rows = cell.demand = cell.supply = cell.feature_count = 0


@compile_hot_kernel
def _copy_scattered_sums(scattered: np.ndarray, indices: np.ndarray, residuals: np.ndarray) -> None:
    for index in indices:
        residuals[index] = scattered[index]
        residuals[index].max_errors[1, MATCH, 1] = scattered[index].max_weighted[1, 0] > 0


@compile_kernel
def _take_items(values: np.ndarray, indices: np.ndarray) -> np.ndarray:
    """An empty `values` stays empty. `values[indices]` takes much longer to compile."""
    items = np.empty(len(indices) if len(values) else 0, values.dtype)
    for position in range(len(items)):
        items[position] = values[indices[position]]
    return items


@compile_hot_kernel
def _compute_uncontrolled_pass_rate(table: SourceTable) -> float:
    """Return the mean over the sources."""
    total = 0.0
    for source in table.sources:
        rate = 1.0
        for index in range(table.steps.shape[1], table.pass_rates.shape[1]):
            rate *= table.pass_rates[source.filter_index, index]
        total += rate
    return total / max(len(table.sources), 1)


@compile_kernel
def run_rounds(
    all_sources: SourceTable,
    ranges: TimeRanges,
    settings: PassSettings,
    targets: np.ndarray,
    unpredicted: tuple[np.ndarray, np.ndarray],
    quantile: float,
    effort: Effort,
    ranking: Ranking,
    callback_id: int,
    results: CellResults,
) -> float:
    """Fill `results`, and return the number of sampled rows read. An infinite `quantile` leaves the models' totals.

    numba compiles a kernel's callees again as part of it, so only this function calls the large ones.
    """
    (cell_count, feature_count, has_value, mean, magnitude, is_integer), range_count = settings, len(ranges.groups)
    cells, feature_totals = create_cells(cell_count), np.empty((cell_count, feature_count, UNSUMMED + 1))
    no_outlines, false = np.empty((0, 0)), cell_count < 0  # A literal would be another signature.

    # The samples that have all rows resolve their slices.
    table = _select_sources(all_sources, not false)
    if len(table.sources):
        unresolved, levels = create_slices(table.sources, range_count), np.zeros(cell_count, np.int64)
        integrate_grids(table, ranges, unresolved, cells, feature_totals, no_outlines)
        keep_active_cells(np.arange(cell_count), cells, feature_totals, levels.copy(), table, unresolved)
        predictor = _create_predictor(feature_count, np.full(cell_count, NO_PILOT))
        plan = plan_reads(table, unresolved, predictor.pilot_levels, levels)
        if not _announce_reads(table, unresolved.extents, plan, callback_id):
            return INTERRUPTED
        residuals = np.zeros(cell_count, RESIDUALS)
        scan_residuals(table, unresolved.extents, plan, predictor, residuals)
        _resolve_cells(cells, residuals)

    table = _select_sources(all_sources, false)
    unresolved = create_slices(table.sources, range_count)
    add_cells(cells, unpredicted[0])
    integrate_grids(table, ranges, unresolved, cells, feature_totals, no_outlines)
    all_levels, pilot_levels = plan_first_round(cells, effort.sampled_row_budget, ranking.is_contender)
    active = np.arange(cell_count)
    if not len(unpredicted[0]):
        count = finish_unread_cells(cells, all_levels, has_value, mean, targets, effort.max_error, results, active)
        active = active[:count]
    levels, is_contender = _take_items(all_levels, active), _take_items(ranking.is_contender, active)
    keep_active_cells(active, cells, feature_totals, all_levels, table, unresolved)
    cells, feature_totals = cells[: len(active)], feature_totals[: len(active)]

    predictor, inverse_scales = (
        _create_predictor(feature_count, _take_items(pilot_levels, active)),
        np.empty(len(cells)),
    )
    fill_priors(cells, feature_totals, mean, magnitude, predictor, inverse_scales)
    piloted_cells, product_indices, products = create_products(table, cells, has_value, predictor)
    if len(piloted_cells):
        plan = plan_reads(table, unresolved, predictor.pilot_levels, levels[:0])
        if not _announce_reads(table, unresolved.extents, plan, callback_id):
            return INTERRUPTED
        scan_pilots(table, unresolved.extents, plan, inverse_scales, product_indices, products)
        fit_predictor(cells, products, piloted_cells, predictor)

    residuals, intervals = np.zeros(len(cells), RESIDUALS), np.zeros((len(cells), MEAN + 1, VARIANCE + 1))
    indices, current_levels, read_row_count = np.arange(len(cells)), levels.copy(), 0.0
    for remaining_count in range(_MAX_ROUND_COUNT - 1, -1, -1):
        _copy_scattered_sums(unpredicted[1], indices[: len(unpredicted[1])], residuals)
        plan = plan_reads(table, unresolved, predictor.pilot_levels, levels)
        if not _announce_reads(table, unresolved.extents, plan, callback_id):
            return INTERRUPTED
        scan_residuals(table, unresolved.extents, plan, predictor, residuals)
        read_row_count += bound_cells(
            cells, feature_totals, predictor, residuals, indices, levels, quantile, has_value, is_integer, intervals
        )
        budget = effort.sampled_row_budget - read_row_count
        if not remaining_count or budget <= 0:
            break
        is_contender = find_contenders(Ranking(ranking.target, ranking.cell_count, is_contender), intervals)
        remaining = Effort(effort.max_error, budget, effort.max_contender_count, effort.row_price)
        indices, levels = plan_next_round(
            cells, residuals, intervals, current_levels, is_contender, targets, quantile, remaining
        )
        if not len(indices):
            break
    if quantile < np.inf:
        guesses = TableGuesses(mean, magnitude, _compute_uncontrolled_pass_rate(table))
        choose_estimates(
            cells, residuals, feature_totals, predictor, guesses, quantile, effort.max_error, targets, intervals
        )
    store_active_cells(active, cells, residuals, intervals, results)
    return read_row_count
