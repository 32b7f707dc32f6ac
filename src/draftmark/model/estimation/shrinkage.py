"""The estimate: the models' integral, moved toward the unbiased total as far as that is precise, within the interval.

The integral takes filters as independent, and cut bins as shaped like the table's. The relative error of that is
regressed across the cells of a pass on their own pass rates, as in the Fay-Herriot model of small areas. What the
regression leaves has a spread, which weighs it against each cell's total. The intervals depend on none of this.
journal/synopsis-estimate.md has the measurements behind the constants.
"""

from typing import Any

import numpy as np

from draftmark.model.estimation.cell_state import FIRST_FILTER_FEATURE, ROWS, SUM, UNSUMMED, VALUES, Predictor
from draftmark.model.estimation.cholesky import solve_in_place, substitute_forward
from draftmark.model.estimation.intervals import CENTER, LOWER, MEAN, UPPER, VARIANCE
from draftmark.model.jit import compile_helper, compile_kernel
from draftmark.model.vectors import PREFETCH_ITEM_COUNT, prefetch_item

_PRIOR_SPREAD = 0.015  # It weighs as much as one precise cell.
_TYPICAL_SPREAD = 0.03
_UNBINNED_VARIANCE_FACTOR = 10.0  # The squared spread of a cell without any bins exceeds a binned one's by this factor.
_COEFFICIENT_SPREAD = 0.7
_OUTLIER_SCORE = 2.0  # A cell that is more standard deviations from the regression counts less, and trusts it less.
_MAX_LEVERAGE = 0.95
_MAX_FITTED_VARIANCE = 0.1**2
_UNREAD_VARIANCE = 1e6
_MAX_FITTED_CELL_COUNT = 320
_MAX_FILTER_COUNT = 4
_ODDS_RATIOS = (1 / 6, 6.0)
_ITERATION_COUNT = 3
_ERROR_MARGIN = 0.995  # Of `max_error`. It allows for the rounding of counts.
_ERROR, _VARIANCE, _SCALE = range(3)  # The model's error in a cell is relative to its scale.
_TRUST, _SPREAD_FACTOR, _SQUARE, _REGRESSORS = range(2, 6)
_IS_UNBINNED, _IS_BINNED, _RATE_ERROR, _FIRST_FILTER_REGRESSOR = range(4)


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
def _fill_regressors(
    cell: Any, totals: np.ndarray, target: int, rates: np.ndarray, regressors: np.ndarray
) -> tuple[int, float]:
    """`totals` are the cell's [feature, total]. Without bins, it has only an intercept of its own.

    Return the number of regressors that are set, and the share of the rows that lack bins. The others stand for 0.
    """
    if not (cell.feature_count > 1 and totals[1, ROWS] > 0):
        regressors[_IS_UNBINNED] = 1.0
        return _IS_UNBINNED + 1, 1.0
    moment, count, row_rate = SUM if target >= SUM and totals[1, SUM] > 0 else ROWS, _FIRST_FILTER_REGRESSOR, 1.0
    for index in range(len(rates)):
        feature = FIRST_FILTER_FEATURE + 2 * index
        row_rate *= max(totals[feature, ROWS] / totals[1, ROWS], 1e-4)
        rates[index] = rate = min(max(totals[feature, moment] / totals[1, moment], 0.01), 1.0)
        regressors[count] = min(max(totals[feature + 1, moment] / totals[1, moment], 0.0) / (2 * rate), 2.0)
        regressors[count + 1] = regressors[count] * (2 * rate - 1)
        count += 2
        for other in range(index):
            for odds_ratio in _ODDS_RATIOS:
                regressors[count] = _compute_joint_gain(rate, rates[other], odds_ratio)
                count += 1
    # The integral gives slices without bins the pass rates of the table, but those of the cell are more probable.
    regressors[_RATE_ERROR] = _compute_relative_difference(row_rate, cell.model[ROWS] / cell.range_rows)
    regressors[_IS_UNBINNED], regressors[_IS_BINNED] = 0.0, 1.0
    return count, 1 - min(totals[1, ROWS] / max(totals[0, ROWS], cell.range_rows), 1.0)


@compile_helper
def _compute_spread_factor(unbinned_share: float, has_binned_cells: bool) -> float:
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
    total = cell.resolved[target] + cell.model[target]
    return total + substitutes[target - VALUES] * cell.model[UNSUMMED] if target != ROWS else total


@compile_helper
def _prefetch_cell(cells: np.ndarray, results: np.ndarray, cell: int) -> None:
    prefetch_item(cells, cell)
    for target in (ROWS, SUM):
        prefetch_item(results, (cell * (MEAN + 1) + target) * (VARIANCE + 1))


@compile_helper
def _clip_estimate(estimate: float, low: float, high: float, max_error: float) -> float:
    """Where possible, keep both bounds within `max_error` of the estimate."""
    error, near, far = _ERROR_MARGIN * max_error, max(low, -high), max(high, -low)
    smallest, largest = max(far / (1 + error), near), min(near / max(1 - error, 0.0), far)
    if near > 0 and smallest <= largest:
        low, high = (smallest, largest) if low > 0 else (-largest, -smallest)
    return min(max(estimate, low), high)


@compile_helper
def _measure_errors(
    cells: np.ndarray,
    substitutes: np.ndarray,
    targets: np.ndarray,
    quantile: float,
    max_error: float,
    results: np.ndarray,
    indices: np.ndarray,
    errors: np.ndarray,
) -> int:
    """List the cells whose estimates can improve in `indices`, and return their number. Clip the others' estimates.

    Fill `errors[index in targets, (_ERROR, _VARIANCE, _SCALE), index in indices]`. An unknown variance is infinite.
    """
    count = 0
    for cell in range(len(cells)):
        _prefetch_cell(cells, results, cell + PREFETCH_ITEM_COUNT)
        is_read = results[cell, ROWS, VARIANCE] != np.inf
        if not is_read and cells[cell].feature_count <= 1:
            for target in targets:
                result = results[cell, target]
                result[CENTER] = _clip_estimate(result[CENTER], result[LOWER], result[UPPER], max_error)
            continue
        for index, target in enumerate(targets):
            result, model = results[cell, target], _compute_model(cells[cell], substitutes[cell], min(target, SUM))
            model = model / _compute_model(cells[cell], substitutes[cell], VALUES) if target == MEAN else model
            half_width = (result[UPPER] - result[LOWER]) / 2
            scale = max(abs(model) / 2 + abs(result[CENTER]) / 2, half_width / quantile if is_read else 0.0)
            variance = result[VARIANCE] / scale**2
            variance = variance if variance < _UNREAD_VARIANCE else _UNREAD_VARIANCE
            variance = max(variance, (half_width / scale / quantile / 2) ** 2)
            is_known = (0 < half_width < np.inf) & (0 < abs(model) < np.inf)
            errors[index, _ERROR, count], errors[index, _SCALE, count] = (result[CENTER] - model) / scale, scale
            errors[index, _VARIANCE, count] = variance if is_known else np.inf
        indices[count], count = cell, count + 1
    return count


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
    indices, all_errors = np.empty(len(cells), np.int64), np.empty((len(targets), _SCALE + 1, len(cells)))
    count = _measure_errors(cells, predictor.substitutes, targets, quantile, max_error, results, indices, all_errors)
    rates = np.empty(min(feature_totals.shape[1] // 2 - (feature_totals.shape[1] > 1), _MAX_FILTER_COUNT))
    size = _FIRST_FILTER_REGRESSOR + len(rates) * (len(rates) + 1)
    coefficients, regressors, matrix = np.empty(size), np.empty(size), np.empty((size + 1, size))
    for position, target in enumerate(targets):
        errors = all_errors[position]
        fitted = _choose_fitted_cells(errors[_VARIANCE][:count])
        rows, counts, has_bins = np.ones((len(fitted), _REGRESSORS + size)), np.empty_like(fitted), False
        for index, item in enumerate(fitted):
            row, cell = rows[index], indices[item]
            row[_ERROR], row[_VARIANCE] = errors[_ERROR, item], errors[_VARIANCE, item]
            counts[index], row[_SPREAD_FACTOR] = _fill_regressors(
                cells[cell], feature_totals[cell], target, rates, row[_REGRESSORS:]
            )
            has_bins |= row[_SPREAD_FACTOR] < 1
        for row in rows:
            row[_SPREAD_FACTOR] = _compute_spread_factor(row[_SPREAD_FACTOR], has_bins)
        spread = _fit_errors(rows, counts, matrix, coefficients)
        for index, cell in enumerate(indices[:count]):
            _prefetch_cell(cells, results, indices[min(index + PREFETCH_ITEM_COUNT, count - 1)])
            result, variance = results[cell, target], errors[_VARIANCE, index]
            if variance != np.inf:
                length, unbinned_share = _fill_regressors(cells[cell], feature_totals[cell], target, rates, regressors)
                residual = errors[_ERROR, index] - _sum_products(regressors[:length], coefficients)
                total = spread * _compute_spread_factor(unbinned_share, has_bins) + variance
                total = max(total, (residual / _OUTLIER_SCORE) ** 2)
                result[CENTER] -= errors[_SCALE, index] * residual * variance / total
            result[CENTER] = _clip_estimate(result[CENTER], result[LOWER], result[UPPER], max_error)
