"""One pass: estimates every cell's rows, and the count, sum and mean of one value, from all synopses."""

from typing import NamedTuple

import numpy as np

from draftmark.concurrency.query_budget import charge_bytes, check_budget
from draftmark.model.estimation.allocation import (
    NO_PILOT,
    NO_RANKING,
    Effort,
    Ranking,
    find_contenders,
    plan_first_round,
    plan_next_round,
)
from draftmark.model.estimation.cell_state import (
    FIRST_FILTER_FEATURE,
    MATCH,
    NOISE,
    OUTLINE_FIELD_COUNT,
    RESIDUALS,
    SLICE,
    SUM,
    UNSUMMED,
    Predictor,
    Slices,
    add_cells,
    create_cells,
)
from draftmark.model.estimation.compiled_sources import CompiledSources
from draftmark.model.estimation.integration import integrate_grids
from draftmark.model.estimation.intervals import MEAN, VARIANCE, bound_cells
from draftmark.model.estimation.pilot import create_products, scan_pilots
from draftmark.model.estimation.priors import fill_priors, fit_predictor
from draftmark.model.estimation.residuals import scan_residuals
from draftmark.model.estimation.shrinkage import choose_estimates
from draftmark.model.estimation.spans import list_read_rows, plan_reads
from draftmark.model.estimation.time_windows import MAX_PIECE_COUNT, WINDOW, TimeRanges
from draftmark.model.estimation.unread_cells import (
    CellResults,
    create_results,
    finish_unread_cells,
    keep_active_cells,
    store_active_cells,
)

_MAX_ROUND_COUNT = 3
_MIN_MAGNITUDE, _MAX_MAGNITUDE = 1e-140, 1e140  # Beyond these, variances can underflow or overflow.
_NO_OUTLINES = np.empty((0, OUTLINE_FIELD_COUNT))


class PassRequest(NamedTuple):
    compiled: CompiledSources
    ranges: TimeRanges
    cell_count: int
    control_count: int
    targets: np.ndarray  # Those of ROWS, VALUES, SUM and MEAN that need an estimate.
    has_value: bool
    mean: float = 0.0  # Guesses of the value's mean and mean magnitude.
    magnitude: float = 0.0
    max_magnitude: float = 0.0  # In the matching rows of the sources.
    unpredicted: tuple[np.ndarray, np.ndarray] | None = None  # CELL and RESIDUALS of rows whose prediction is 0.


class PassResult(NamedTuple):
    cells: CellResults
    read_row_count: float
    ranking: Ranking  # For the query's further passes.


class _Scan:
    """Integrates the grids of some sources, and then reads the samples of their unresolved slices."""

    def __init__(
        self,
        compiled: CompiledSources,
        ranges: TimeRanges,
        cells: np.ndarray,
        feature_totals: np.ndarray,
        outlines: np.ndarray = _NO_OUTLINES,
    ) -> None:
        sources, range_count = compiled.sources, len(ranges.groups)
        tier_count = sum([len(each.stored.stratum_sets[each.columns].grids.tiers) for each in sources])
        stratum_count = 0 if len(outlines) else sum([len(each.strata) for each in sources])
        range_bytes = tier_count * WINDOW.itemsize + stratum_count * SLICE.itemsize
        charge_bytes(range_count * range_bytes, "the strata of the groups")
        range_count *= MAX_PIECE_COUNT
        windows, slices = np.empty(tier_count * range_count, WINDOW), np.empty(stratum_count * range_count, SLICE)
        self.compiled, self._slices = compiled, Slices(windows, slices, np.zeros(len(sources) + 1, np.int64))
        integrate_grids(compiled.table, ranges, self._slices, cells, feature_totals, outlines)

    def keep_cells(
        self, indices: np.ndarray, cells: np.ndarray, feature_totals: np.ndarray, levels: np.ndarray
    ) -> None:
        keep_active_cells(indices, cells, feature_totals, levels, self.compiled.table, self._slices)

    def _prepare_reads(self, pilot_levels: np.ndarray, levels: np.ndarray) -> tuple:
        """Return the leading arguments of the kernels that read the sample."""
        check_budget()
        table, windows = self.compiled.table, self._slices.windows
        plan = plan_reads(table, self._slices, pilot_levels, levels)
        for index, source in enumerate(self.compiled.sources):
            if source.fill_buffers:
                source.fill_buffers(list_read_rows(table, windows, plan, index))
        return table, windows, plan

    def add_products(self, pilot_levels: np.ndarray, *arguments: np.ndarray) -> None:
        scan_pilots(*self._prepare_reads(pilot_levels, pilot_levels[:0]), *arguments)

    def add_residuals(self, predictor: Predictor, levels: np.ndarray, residuals: np.ndarray) -> None:
        scan_residuals(*self._prepare_reads(predictor.pilot_levels, levels), predictor, residuals)


def outline_cells(request: PassRequest) -> np.ndarray:
    """Return [cell, OUTLINE_FIELD_COUNT], at a fraction of the cost of a pass."""
    outlines = np.zeros((request.cell_count, OUTLINE_FIELD_COUNT))
    if request.cell_count:
        _Scan(request.compiled, request.ranges, create_cells(0), np.empty((0, 0, 0)), outlines)
    return outlines


def _select_sources(request: PassRequest, is_complete: bool) -> CompiledSources:
    sources = enumerate(request.compiled.sources)
    return request.compiled.select_sources(
        [index for index, each in sources if (each.stored.level == 0) == is_complete]
    )


def _create_predictor(cell_count: int, feature_count: int, pilot_levels: np.ndarray) -> Predictor:
    return Predictor(np.zeros((cell_count, feature_count)), np.zeros((cell_count, 2)), pilot_levels)


def _add_complete_sources(request: PassRequest, cells: np.ndarray, feature_totals: np.ndarray) -> None:
    """Resolve the slices of the synopses whose samples have all rows."""
    scan = _Scan(_select_sources(request, is_complete=True), request.ranges, cells, feature_totals)
    cell_count, feature_count, _ = feature_totals.shape
    scan.keep_cells(np.arange(cell_count), cells, feature_totals, np.zeros(cell_count, np.int64))
    residuals, levels = np.zeros(cell_count, RESIDUALS), np.zeros(cell_count, np.int64)
    predictor = _create_predictor(cell_count, feature_count, np.full(cell_count, NO_PILOT))
    scan.add_residuals(predictor, levels, residuals)
    cells["resolved"][:, :NOISE] += residuals["totals"]
    is_exact = cells["resolved"][:, NOISE] == 0
    cells["limits"][:, :SUM] = cells["resolved"][:, :SUM, None]
    cells["limits"][is_exact, SUM] = cells["resolved"][is_exact, SUM, None]
    for name in ("model", "range_rows", "demand", "supply", "first_totals", "feature_count"):
        cells[name] = 0


def _has_representable_variance(request: PassRequest) -> bool:
    magnitude = request.max_magnitude
    if request.unpredicted:
        magnitude = (request.unpredicted[0]["extremes"] * [-1, 1]).max(initial=magnitude)
    return magnitude == 0 or _MIN_MAGNITUDE < magnitude < _MAX_MAGNITUDE


def _fit_predictor(
    request: PassRequest, scan: _Scan, cells: np.ndarray, feature_totals: np.ndarray, pilot_levels: np.ndarray
) -> Predictor:
    predictor, inverse_scales = (
        _create_predictor(len(cells), feature_totals.shape[1], pilot_levels),
        np.empty(len(cells)),
    )
    fill_priors(cells, feature_totals, request.mean, request.magnitude, predictor, inverse_scales)
    piloted_cells, product_indices, products = create_products(scan.compiled.table, cells, request.has_value, predictor)
    if len(piloted_cells):
        scan.add_products(pilot_levels, inverse_scales, product_indices, products)
        fit_predictor(cells, products, piloted_cells, predictor)
    return predictor


def _read_rounds(
    request: PassRequest,
    scan: _Scan,
    state: tuple[np.ndarray, np.ndarray, Predictor, np.ndarray],
    levels: np.ndarray,
    quantile: float,
    effort: Effort,
    ranking: Ranking,
) -> tuple[np.ndarray, float]:
    """Return the intervals of the cells of `state`, and the number of rows read. `levels` are the first round's."""
    (cells, _, predictor, residuals), read_row_count = state, 0.0
    intervals, indices, current_levels = (
        np.zeros((len(cells), MEAN + 1, VARIANCE + 1)),
        np.arange(len(cells)),
        levels.copy(),
    )
    for remaining_count in range(_MAX_ROUND_COUNT - 1, -1, -1):
        if request.unpredicted:
            residuals[indices] = request.unpredicted[1][indices]
        scan.add_residuals(predictor, levels, residuals)
        read_row_count += bound_cells(*state, indices, levels, quantile, request.has_value, intervals)
        if not remaining_count or read_row_count >= effort.sampled_row_budget:
            break
        ranking = find_contenders(ranking, intervals)
        remaining = effort._replace(sampled_row_budget=effort.sampled_row_budget - read_row_count)
        inputs = cells, residuals, intervals, current_levels, ranking.is_contender
        indices, levels = plan_next_round(*inputs, request.targets, quantile, remaining)
        if not len(indices):
            break
    return intervals, read_row_count


def run_pass(request: PassRequest, quantile: float, effort: Effort, ranking: Ranking = NO_RANKING) -> PassResult:
    cell_count, has_variance = request.cell_count, _has_representable_variance(request)
    quantile = quantile if has_variance else np.inf  # Only the hard limits remain.
    feature_count = FIRST_FILTER_FEATURE + 2 * request.control_count if request.control_count else 1
    charge_bytes(cell_count * (768 + 64 * feature_count), "the cells")
    cells, feature_totals = create_cells(cell_count), np.empty((cell_count, feature_count, UNSUMMED + 1))
    sampled = _select_sources(request, is_complete=False)
    if len(sampled.sources) < len(request.compiled.sources):
        _add_complete_sources(request, cells, feature_totals)
    if request.unpredicted:
        add_cells(cells, request.unpredicted[0])
        request.unpredicted[1]["max_errors"][:, 1, MATCH, 1] = request.unpredicted[1]["max_weighted"][:, 1, 0] > 0
    scan, results = _Scan(sampled, request.ranges, cells, feature_totals), create_results(cell_count)
    all_levels, pilot_levels = plan_first_round(cells, effort.sampled_row_budget, ranking.is_contender)
    if request.unpredicted:
        active = np.arange(cell_count)
    else:
        active = finish_unread_cells(
            cells, all_levels, request.has_value, request.mean, request.targets, effort.max_error, results
        )
    levels, is_contender = all_levels[active], ranking.is_contender
    scan.keep_cells(active, cells, feature_totals, all_levels)
    cells, feature_totals, residuals = (
        cells[: len(active)],
        feature_totals[: len(active)],
        np.zeros(len(active), RESIDUALS),
    )
    predictor = _fit_predictor(request, scan, cells, feature_totals, pilot_levels[active])
    state, own_ranking = (cells, feature_totals, predictor, residuals), ranking
    if len(is_contender):
        own_ranking = ranking._replace(is_contender=is_contender[active])
    intervals, read_row_count = _read_rounds(request, scan, state, levels, quantile, effort, own_ranking)
    if has_variance:
        choose_estimates(cells, feature_totals, predictor, quantile, effort.max_error, request.targets, intervals)
    store_active_cells(active, cells, residuals, intervals, results)
    return PassResult(
        results, read_row_count, Ranking(is_contender=find_contenders(ranking, results.intervals).is_contender)
    )
