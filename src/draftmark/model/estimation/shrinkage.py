"""The estimate: the models' integral, moved toward the unbiased total as far as that is precise, within the interval.

The integral takes filters as independent, and cut bins as shaped like the table's. The relative error of that is
regressed across the cells of a pass on their pass rates and means, as in the Fay-Herriot model of small areas. What the
regression leaves has a spread, which weighs it against each cell's total. The intervals depend on none of this.
journal/synopsis-estimate.md has the measurements behind the constants.
"""

from typing import Any

import numpy as np

from draftmark.model.estimation.cell_state import FIRST_FILTER_FEATURE, ROWS, SUM, UNSUMMED, VALUES, Predictor
from draftmark.model.estimation.cholesky import solve_in_place, substitute_forward
from draftmark.model.estimation.intervals import CENTER, LOWER, MEAN, UPPER, VARIANCE, clip_estimate
from draftmark.model.jit import compile_helper, compile_kernel
from draftmark.model.vectors import PREFETCH_ITEM_COUNT, prefetch_item

_PRIOR_SPREAD = 0.008  # It weighs as much as one precise cell.
_TYPICAL_SPREAD = 0.03
_UNBINNED_VARIANCE_FACTOR = 6.0  # The squared spread of a cell without any bins exceeds a binned one's by this factor.
_COEFFICIENT_SPREAD = 0.7
_OUTLIER_SCORE = 1.8  # A cell that is more standard deviations from the regression counts less, and trusts it less.
_MAX_LEVERAGE = 0.95
_MAX_FITTED_VARIANCE = 0.1**2
_UNREAD_VARIANCE = 1e6
_MAX_FITTED_CELL_COUNT = 200
_MAX_FILTER_COUNT = 4
_ODDS_RATIOS = (1 / 6, 6.0)
_ITERATION_COUNT = 2
_MAX_QUANTILE = 2.25  # Hard limits clip wider intervals, whose widths then say less about a deviation.
_MAX_CORRECTION = 1.9  # A relative difference of 2 is an infinite ratio.
_ERROR, _VARIANCE, _TRUST, _SPREAD_FACTOR, _SQUARE, _REGRESSORS = range(6)  # The fields of a fitted cell.
_IS_UNBINNED, _IS_BINNED, _UNBINNED_SHARE, _RATE_ERROR, _FIRST_FILTER_REGRESSOR = range(5)


@compile_helper
def _compute_relative_difference(first: float, second: float) -> float:
    return 2 * (first - second) / (first + second)


@compile_helper
def _compute_joint_gain(first: float, second: float, odds_ratio: float) -> float:
    """Return how much more often two filters with these pass rates and this odds ratio both pass than by chance."""
    total = 1 + (first + second) * (odds_ratio - 1)
    root = np.sqrt(max(total**2 - 4 * odds_ratio * (odds_ratio - 1) * first * second, 0.0))
    return _compute_relative_difference(2 * odds_ratio, total + root)


@compile_helper
def _count_regressors(filter_count: int) -> int:
    return _FIRST_FILTER_REGRESSOR + 4 * filter_count + (len(_ODDS_RATIOS) + 1) * filter_count * (filter_count - 1) // 2


@compile_helper
def _fill_regressors(cell: Any, totals: np.ndarray, filters: np.ndarray, regressors: np.ndarray) -> int:
    """`totals` are the cell's [feature, total], and `filters` is scratch space [filter, 2].

    Return the number of regressors that are set. The others stand for 0. Without bins, a cell has only an intercept.
    """
    if not (cell.feature_count > 1 and totals[1, ROWS] > 0):
        regressors[_IS_UNBINNED] = 1.0
        return _IS_UNBINNED + 1
    count, joint_rate, inverse_row_count = _FIRST_FILTER_REGRESSOR, 1.0, 1 / totals[1, ROWS]
    for index in range(len(filters)):
        feature = FIRST_FILTER_FEATURE + 2 * index
        rate = min(max(totals[feature, ROWS] * inverse_row_count, 1e-4), 1.0)
        joint_rate, rate = joint_rate * rate, max(rate, 0.003)
        # The share by which the filter changes the mean of the value.
        shift = min(max(totals[feature, SUM] / (rate * totals[1, SUM]) - 1, -2.0), 2.0) if totals[1, SUM] else 0.0
        cut_share = min(max(totals[feature + 1, ROWS] * inverse_row_count, 0.0) / (2 * rate), 2.0)
        regressors[count], regressors[count + 1] = cut_share, cut_share * (2 * rate - 1)
        regressors[count + 2], regressors[count + 3] = shift, np.log(rate)
        filters[index, 0], filters[index, 1], count = rate, shift, count + 4
        for other in range(index):
            regressors[count], count = shift * filters[other, 1], count + 1
            for odds_ratio in _ODDS_RATIOS:
                regressors[count], count = _compute_joint_gain(rate, filters[other, 0], odds_ratio), count + 1
    # The integral gives slices without bins the pass rates of the table, but those of the cell are more probable.
    regressors[_RATE_ERROR] = _compute_relative_difference(joint_rate, cell.model[ROWS] / cell.range_rows)
    regressors[_UNBINNED_SHARE] = 1 - min(totals[1, ROWS] / max(totals[0, ROWS], cell.range_rows), 1.0)
    regressors[_IS_UNBINNED], regressors[_IS_BINNED] = 0.0, 1.0
    return count


@compile_helper
def _compute_spread_factor(regressors: np.ndarray, has_binned_cells: bool) -> float:
    unbinned_share = 1.0 if regressors[_IS_UNBINNED] else regressors[_UNBINNED_SHARE]
    return 1 + _UNBINNED_VARIANCE_FACTOR * unbinned_share**2 * has_binned_cells


@compile_helper
def _sum_products(first: np.ndarray, second: np.ndarray) -> float:
    total = 0.0
    for index in range(len(first)):
        total += first[index] * second[index]
    return total


@compile_helper
def _solve_regression(
    rows: np.ndarray, counts: np.ndarray, spread: float, matrix: np.ndarray, coefficients: np.ndarray
) -> None:
    """Fill `coefficients` and each row's _SQUARE. `matrix` has one further row, as scratch space."""
    size = len(coefficients)
    coefficients[:], matrix[:], scratch = 0, 0, matrix[size]
    for index in range(size):
        matrix[index, index] = 1 / _COEFFICIENT_SPREAD**2
    for index, row in enumerate(rows):
        weight, regressors = row[_TRUST] / (spread * row[_SPREAD_FACTOR] + row[_VARIANCE]), row[_REGRESSORS:]
        for first in range(counts[index]):
            coefficients[first] += weight * regressors[first] * row[_ERROR]
            for second in range(first + 1):
                matrix[first, second] += weight * regressors[first] * regressors[second]
    solve_in_place(matrix, coefficients)
    for index, row in enumerate(rows):
        regressors = row[_REGRESSORS : _REGRESSORS + counts[index]]
        for item in range(size):
            scratch[item] = regressors[item] if item < len(regressors) else 0.0
        substitute_forward(matrix, scratch)
        # The fit removes the share `leverage` of a cell's squared residual.
        leverage = _sum_products(scratch, scratch) * row[_TRUST] / (spread * row[_SPREAD_FACTOR] + row[_VARIANCE])
        row[_SQUARE] = (row[_ERROR] - _sum_products(regressors, coefficients)) ** 2 / (1 - min(leverage, _MAX_LEVERAGE))


@compile_helper
def _fit_errors(rows: np.ndarray, counts: np.ndarray, matrix: np.ndarray, coefficients: np.ndarray) -> float:
    """Fill `coefficients`, and return the variance of the true errors around the regression, at a _SPREAD_FACTOR of 1.

    Each of `rows` describes a cell, and has as many regressors as its item of `counts`.
    """
    spread = _PRIOR_SPREAD**2
    for _ in range(_ITERATION_COUNT):
        _solve_regression(rows, counts, spread, matrix, coefficients)
        for _ in range(2):
            excess, total_weight = _PRIOR_SPREAD**2, 1.0
            for row in rows:
                total = spread * row[_SPREAD_FACTOR] + row[_VARIANCE]
                row[_TRUST] = min(1.0, _OUTLIER_SCORE**2 * total / max(row[_SQUARE], 1e-300))
                weight = (spread * row[_SPREAD_FACTOR] / total) ** 2
                excess += weight * (min(row[_SQUARE], 9 * total) - row[_VARIANCE]) / row[_SPREAD_FACTOR]
                total_weight += weight
            spread = max(excess, 1e-8) / total_weight
    return spread


@compile_helper
def _compute_model(cell: Any, substitutes: np.ndarray, target: int) -> float:
    if target == ROWS:
        return cell.resolved[ROWS] + cell.model[ROWS]
    count = cell.resolved[VALUES] + cell.model[VALUES] + substitutes[0] * cell.model[UNSUMMED]
    total = cell.resolved[SUM] + cell.model[SUM] + substitutes[1] * cell.model[UNSUMMED]
    return count if target == VALUES else total if target == SUM else total / count


@compile_helper
def _prefetch_cell(cells: np.ndarray, results: np.ndarray, cell: int) -> None:
    prefetch_item(cells, cell)
    for target in (ROWS, SUM):
        prefetch_item(results, (cell * (MEAN + 1) + target) * (VARIANCE + 1))


@compile_helper
def _list_open_cells(
    cells: np.ndarray, targets: np.ndarray, max_error: float, results: np.ndarray, indices: np.ndarray
) -> int:
    """List the cells whose estimates can improve in `indices`, and return their number. Clip the others' estimates."""
    count = 0
    for cell in range(len(cells)):
        _prefetch_cell(cells, results, cell + PREFETCH_ITEM_COUNT)
        if results[cell, ROWS, VARIANCE] != np.inf or cells[cell].feature_count > 1:
            indices[count], count = cell, count + 1
            continue
        for target in targets:
            result = results[cell, target]
            result[CENTER] = clip_estimate(result[CENTER], result[LOWER], result[UPPER], max_error)
    return count


@compile_helper
def _get_variance(result: np.ndarray, quantile: float) -> float:
    """A wide interval shows that a small sample has underestimated its variance."""
    return max(result[VARIANCE], ((result[UPPER] - result[LOWER]) / quantile / 4) ** 2)


@compile_helper
def _compute_scale(result: np.ndarray, model: float, quantile: float) -> float:
    half_width = (result[UPPER] - result[LOWER]) / 2 if result[VARIANCE] < np.inf else 0.0
    return max(abs(model) / 2 + abs(result[CENTER]) / 2, half_width / quantile)


@compile_helper
def _measure_error(result: np.ndarray, model: float, quantile: float) -> tuple[float, float]:
    """Return the relative error of `model` and its variance, which is infinite if the estimate cannot improve."""
    if not (0 < result[UPPER] - result[LOWER] < np.inf and 0 < abs(model) < np.inf):
        return 0.0, np.inf
    if model * result[CENTER] > 0:
        error, slope = _compute_relative_difference(result[CENTER], model), 4 * model / (result[CENTER] + model) ** 2
    else:
        slope = 1 / _compute_scale(result, model, quantile)
        error = (result[CENTER] - model) * slope
    variance = _get_variance(result, quantile) * slope * slope
    return error, variance if variance < _UNREAD_VARIANCE else _UNREAD_VARIANCE


@compile_helper
def _combine_estimates(result: np.ndarray, model: float, error: float, spread: float, quantile: float) -> float:
    """Correct `model` by its predicted relative `error` of variance `spread`, and weigh it against `result`."""
    if model * result[CENTER] > 0:
        error = min(max(error, -_MAX_CORRECTION), _MAX_CORRECTION)
        prediction = model * (2 + error) / (2 - error)
        scale = abs(prediction)
    else:
        scale = _compute_scale(result, model, quantile)
        prediction = model + (abs(model) / 2 + abs(result[CENTER]) / 2) * error
    variance, residual = _get_variance(result, quantile) / scale / scale, (result[CENTER] - prediction) / scale
    variance = variance if variance < _UNREAD_VARIANCE else _UNREAD_VARIANCE
    return result[CENTER] - scale * residual * variance / max(spread + variance, (residual / _OUTLIER_SCORE) ** 2)


@compile_kernel
def _choose_fitted_cells(variances: np.ndarray) -> np.ndarray:
    """Return a systematic sample of the precise cells. The most precise alone would all have fine bins."""
    indices = np.flatnonzero(variances < _MAX_FITTED_VARIANCE)
    if len(indices) <= _MAX_FITTED_CELL_COUNT:
        return indices
    positions = np.cumsum(1 / (variances[indices] + _TYPICAL_SPREAD**2))
    step, position, count = positions[-1] / _MAX_FITTED_CELL_COUNT, 0.0, 0
    for item, index in enumerate(indices):
        if positions[item] > position:
            indices[count], count, position = index, count + 1, position + step
    return indices[:count]


@compile_kernel
def choose_estimates(
    cells: np.ndarray,
    feature_totals: np.ndarray,
    predictor: Predictor,
    quantile: float,
    max_error: float,
    targets: np.ndarray,
    results: np.ndarray,
) -> None:
    """Replace the CENTER of `targets` in `results`."""
    indices, quantile = np.empty(len(cells), np.int64), min(quantile, _MAX_QUANTILE)
    indices = indices[: _list_open_cells(cells, targets, max_error, results, indices)]
    filters = np.empty((min(feature_totals.shape[1] // 2 - (feature_totals.shape[1] > 1), _MAX_FILTER_COUNT), 2))
    size = _count_regressors(len(filters))
    regressors, lengths = np.empty((len(indices), size)), np.empty(len(indices), np.int64)
    for index, cell in enumerate(indices):
        lengths[index] = _fill_regressors(cells[cell], feature_totals[cell], filters, regressors[index])
    coefficients, matrix = np.empty(size), np.empty((size + 1, size))
    models, errors, variances = np.empty(len(indices)), np.empty(len(indices)), np.empty(len(indices))
    for target in targets:
        for index, cell in enumerate(indices):
            _prefetch_cell(cells, results, indices[min(index + PREFETCH_ITEM_COUNT, len(indices) - 1)])
            models[index] = _compute_model(cells[cell], predictor.substitutes[cell], target)
            errors[index], variances[index] = _measure_error(results[cell, target], models[index], quantile)
        fitted = _choose_fitted_cells(variances)
        rows, counts, has_bins = np.ones((len(fitted), _REGRESSORS + size)), np.empty_like(fitted), False
        for index in fitted:
            has_bins |= lengths[index] > 1
        for position, index in enumerate(fitted):
            row, counts[position] = rows[position], lengths[index]
            row[_ERROR], row[_VARIANCE] = errors[index], variances[index]
            row[_SPREAD_FACTOR] = _compute_spread_factor(regressors[index], has_bins)
            for item in range(lengths[index]):
                row[_REGRESSORS + item] = regressors[index, item]
        spread = _fit_errors(rows, counts, matrix, coefficients)
        for index, cell in enumerate(indices):
            result = results[cell, target]
            if variances[index] != np.inf:
                error = _sum_products(regressors[index, : lengths[index]], coefficients)
                own_spread = spread * _compute_spread_factor(regressors[index], has_bins)
                if lengths[index] == 1 and variances[index] >= _MAX_FITTED_VARIANCE:
                    own_spread += 1 / matrix[_IS_UNBINNED, _IS_UNBINNED] ** 2  # The variance of its intercept.
                result[CENTER] = _combine_estimates(result, models[index], error, own_spread, quantile)
            result[CENTER] = clip_estimate(result[CENTER], result[LOWER], result[UPPER], max_error)
