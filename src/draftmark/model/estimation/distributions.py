"""MIN, MAX, percentiles and STDDEV from the matching sampled rows. Functions return [(estimate, low, high), cell]."""

import numpy as np

from draftmark.arrays.sorting import sort_by_key
from draftmark.model.estimation.allocation import Effort
from draftmark.model.estimation.cell_state import HIGH, LOW, VALUES
from draftmark.model.estimation.compiled_sources import NO_SOURCES
from draftmark.model.estimation.intervals import MEAN, VARIANCE, solve_distance
from draftmark.model.estimation.passes import PassRequest, run_pass
from draftmark.model.estimation.rounds import PassSettings
from draftmark.model.estimation.scattered_rows import MatchedRows, sum_rows
from draftmark.model.estimation.time_extents import TimeRanges
from draftmark.model.estimation.unread_cells import CellResults
from draftmark.model.jit import compile_kernel
from draftmark.sql.aggregation import Measure

_MIN_WIDTH_SHARE = 1e-6  # Of a sampled percentile or of its limits' distance. Zero width would claim a proof.
_NO_RANGES = TimeRanges(np.empty((0, 2), np.int64), np.empty(0, np.int64), 1)


def _bound_extremes(rows: MatchedRows, extremes: np.ndarray, is_complete: np.ndarray, side: int) -> np.ndarray:
    """Both bounds are certain: the value of a matching row, and the hard limit."""
    sampled = extremes[:, 1 - side].copy()
    (np.minimum, np.maximum)[side].at(sampled, rows.cells, rows.values)
    limits = np.where(is_complete, sampled, extremes[:, side])
    estimates = np.where(np.bincount(rows.cells, minlength=len(limits)), sampled, sampled / 2 + limits / 2)
    return np.array([estimates, np.minimum(sampled, limits), np.maximum(sampled, limits)])


@compile_kernel
def _bound_ranks(
    starts: np.ndarray, weights: np.ndarray, scales: np.ndarray, fraction: float, square: float
) -> np.ndarray:
    """Return [cell, (LOW, HIGH)]: the rows whose values bound the percentile, or -1. Rows ascend within each cell.

    A value is too low if the total of (whether a row is at most that value) - `fraction` is below -1, and too high if
    the same total for the rows below it exceeds 1. Both are tests of a total, as in `intervals`.
    """
    bounds = np.full((len(scales), 2), -1)
    for cell, scale in enumerate(scales):
        own = weights[starts[cell] : starts[cell + 1]]
        total, variance, has_low = -fraction * own.sum(), fraction**2 * (own * (own - 1)).sum(), False
        for count in range(len(own) + 1):
            if not has_low and total + solve_distance(square, max(variance, 0), (1 - fraction) * scale, 0.0) >= -1:
                bounds[cell, LOW], has_low = starts[cell] + count - 1 if count else -1, True
            if total - solve_distance(square, max(variance, 0), fraction * scale, 0.0) <= 1:
                bounds[cell, HIGH] = starts[cell] + count if count < len(own) else -1
            if count < len(own):
                total, variance = total + own[count], variance + (1 - 2 * fraction) * own[count] * (own[count] - 1)
    return bounds


def _bound_percentiles(
    rows: MatchedRows, extremes: np.ndarray, is_complete: np.ndarray, measure: Measure, quantile: float
) -> np.ndarray:
    by_value = rows.values.argsort()
    by_cell, starts = sort_by_key(rows.cells.take(by_value), len(extremes))
    order, fraction = by_value.take(by_cell), measure.fraction
    values, weights = np.append(rows.values.take(order), 0), rows.weights.take(order)
    end_ranks = np.append(0, weights.cumsum())
    last_ranks = np.maximum(np.rint(np.diff(end_ranks[starts])) - 1, 0)
    ranks = fraction * last_ranks
    if measure.function != "percentile":
        ranks = np.maximum(np.ceil(fraction * (last_ranks + 1)) - 1, 0)
    if measure.function == "percentile_disc_descending":
        fraction, ranks = 1 - fraction, last_ranks - ranks
    below, above = (
        values.take(np.minimum(end_ranks.searchsorted(end_ranks[starts[:-1]] + each + 0.5), starts[1:]) - 1)
        for each in (np.floor(ranks), np.ceil(ranks))
    )
    estimates = np.where(np.diff(starts), below + (above - below) * (ranks % 1), extremes @ [1 - fraction, fraction])
    indices = _bound_ranks(starts, weights, rows.max_weighted[:, 0].copy(), fraction, quantile**2)
    bounds = np.where(indices < 0, extremes, values.take(indices)).T
    margins = _MIN_WIDTH_SHARE * np.maximum(np.abs(bounds[LOW]), extremes[:, HIGH] / 2 - extremes[:, LOW] / 2)
    bounds = (bounds + np.outer([-1, 1], margins * (bounds[LOW] == bounds[HIGH]))).clip(*extremes.T)
    return np.where(is_complete, estimates, np.array([estimates.clip(*bounds), *bounds]))


def _bound_deviations(
    rows: MatchedRows, extremes: np.ndarray, is_complete: np.ndarray, result: CellResults, quantile: float
) -> np.ndarray:
    """The variance is the mean square of the distances from the sampled mean, less the square of that mean's error."""
    count_limits, cell_count = result.count_limits, len(extremes)
    origins = extremes.mean(1)  # The mean of large values would be rounded by more than they deviate.
    origins[rows.cells] = rows.values
    offsets, weight_sums = rows.values - origins.take(rows.cells), np.bincount(rows.cells, rows.weights, cell_count)
    shifts = np.bincount(rows.cells, rows.weights * offsets, cell_count) / np.maximum(weight_sums, 1)
    means, (scales, negative, positive) = origins + shifts, rows.max_weighted.T * ~is_complete
    distances = np.abs(extremes - means[:, None]).max(1)
    # A row that the sample can lack has a weight above 1, so `max_weighted` also bounds its magnitude.
    magnitudes = np.maximum(negative, positive) + np.abs(means) * scales
    max_weighted = np.minimum(distances, magnitudes) * np.minimum(distances * scales, magnitudes)
    squares = rows._replace(
        values=(offsets - shifts.take(rows.cells)) ** 2,
        max_weighted=np.column_stack([scales, 0 * scales, max_weighted]),
    )
    unpredicted = sum_rows(squares, count_limits, np.outer(distances**2, [0, 1]))
    settings = PassSettings(cell_count, 1, True, 0.0, 0.0)
    request = PassRequest(NO_SOURCES, _NO_RANGES, settings, np.empty(0, np.int64), {}, unpredicted)
    variances = run_pass(request, quantile, Effort()).cells.intervals[:, MEAN, :VARIANCE].T
    errors = np.abs(result.intervals[:, MEAN, 1:VARIANCE] - means[:, None]).max(1) ** 2 * ~is_complete
    counts = np.array([weight_sums, count_limits[:, VALUES, HIGH], count_limits[:, VALUES, LOW]])
    counts = np.maximum(counts, np.bincount(rows.cells, minlength=cell_count)).clip(2)
    deviations = np.sqrt((variances + np.outer([0, -1, 1], errors)).clip(0) * counts / (counts - 1))
    max_deviations = (extremes[:, HIGH] - extremes[:, LOW]) * 0.7072  # That of two rows at the extremes.
    low, high = np.fmax(deviations[1], 0), np.fmin(deviations[2], max_deviations)
    return np.array([np.fmax(deviations[0], 0).clip(low, high), np.minimum(low, high), high])


@np.errstate(all="ignore")  # The cells without values have infinite extremes.
def bound_distribution(
    measure: Measure, rows: MatchedRows, extremes: np.ndarray, result: CellResults, quantile: float
) -> np.ndarray:
    """`rows` have no NULL. `result` is of a pass with the same conditions and operand."""
    is_complete = np.bincount(rows.cells, minlength=len(extremes)) >= result.count_limits[:, VALUES, HIGH]
    if measure.function in ("min", "max"):
        return _bound_extremes(rows, extremes, is_complete, int(measure.function == "max"))
    rows = rows._replace(weights=np.where(is_complete.take(rows.cells), 1, rows.weights))
    if measure.function == "stddev":
        return _bound_deviations(rows, extremes, is_complete, result, quantile)
    return _bound_percentiles(rows, extremes, is_complete, measure, quantile)
