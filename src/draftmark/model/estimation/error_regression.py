"""A robust ridge regression of noisy errors, as in the Fay-Herriot model of small areas.

What it leaves of a cell's true error has a variance, the *spread*, whose log is regressed too. Arrays have the cells
innermost, so that all loops are vectorized.
"""

from typing import NamedTuple

import numpy as np

from draftmark.model.estimation.cholesky import solve_in_place
from draftmark.model.jit import compile_helper, compile_kernel

OUTLIER_SCORE = 1.8  # A cell with a larger standardized residual is downweighted in the fit, and shrunk less.

_PRIOR_SPREAD = 0.008**2  # It has the weight of one precise cell.
_MIN_SPREAD = 1e-8
_COEFFICIENT_PRECISION = 1.0
_SPREAD_COEFFICIENT_PRECISION = 2.0
_MAX_LEVERAGE = 0.95
_MAX_SQUARED_SCORE = 9.0  # Of a residual, in the estimate of the spread.
_ITERATION_COUNT, _SPREAD_ITERATION_COUNT = 2, 3
_SPREAD, _SQUARE, _WEIGHT, _SCRATCH, _STATE_COUNT = range(5)


class Regression(NamedTuple):
    coefficients: np.ndarray
    spread_coefficients: np.ndarray  # The first is that of the constant feature.
    first_variance: float  # Of the first coefficient, given the others.


@compile_helper
def sum_products(first: np.ndarray, second: np.ndarray) -> float:
    total = 0.0
    for index in range(len(first)):
        total += first[index] * second[index]
    return total


@compile_helper
def _add_multiple(factor: float, addends: np.ndarray, sums: np.ndarray) -> None:
    for index in range(len(sums)):
        sums[index] += factor * addends[index]


@compile_helper
def _fill_normal_matrix(
    columns: np.ndarray, weights: np.ndarray, precision: float, scratch: np.ndarray, matrix: np.ndarray
) -> None:
    for first in range(len(columns)):
        for index in range(len(weights)):
            scratch[index] = weights[index] * columns[first, index]
        for second in range(first + 1):
            matrix[first, second] = sum_products(scratch, columns[second])
        matrix[first, first] += precision


@compile_helper
def _fit_coefficients(
    regressors: np.ndarray,
    errors: np.ndarray,
    state: np.ndarray,
    matrix: np.ndarray,
    solved: np.ndarray,
    coefficients: np.ndarray,
) -> None:
    """Fill `coefficients` and each cell's _SQUARE, given its _WEIGHT. `solved` is scratch space like `regressors`."""
    weights, scratch, squares = state[_WEIGHT], state[_SCRATCH], state[_SQUARE]
    _fill_normal_matrix(regressors, weights, _COEFFICIENT_PRECISION, scratch, matrix)
    for index in range(len(errors)):
        scratch[index], squares[index] = weights[index] * errors[index], errors[index]
    for row in range(len(regressors)):
        coefficients[row] = sum_products(scratch, regressors[row])
    solve_in_place(matrix, coefficients)
    scratch[:] = 0
    for row in range(len(regressors)):  # A forward substitution for all cells at once.
        _add_multiple(-coefficients[row], regressors[row], squares)
        items, scale = solved[row], 1 / matrix[row, row]
        for index in range(len(items)):
            items[index] = regressors[row, index] * scale
        for earlier in range(row):
            _add_multiple(-matrix[row, earlier] * scale, solved[earlier], items)
        for index in range(len(items)):
            scratch[index] += items[index] * items[index]
    for index in range(len(errors)):  # The fit removes the share `leverage` of a cell's squared residual.
        leverage = scratch[index] * weights[index]
        squares[index] = squares[index] ** 2 / (1 - min(leverage, _MAX_LEVERAGE))


@compile_helper
def _estimate_scale(variances: np.ndarray, state: np.ndarray, old_scale: float) -> float:
    """Return a new factor of all spreads, and apply it instead of `old_scale`."""
    spreads, squares, excess, total_weight = state[_SPREAD], state[_SQUARE], 0.0, 1.0
    for index in range(len(spreads)):
        total = spreads[index] + variances[index]
        weight = spreads[index] / (total * total)
        excess += weight * (min(squares[index], _MAX_SQUARED_SCORE * total) - variances[index])
        total_weight += weight * spreads[index]
    scale = max(_PRIOR_SPREAD + excess * old_scale, _MIN_SPREAD) / total_weight
    for index in range(len(spreads)):
        spreads[index] *= scale / old_scale
    return scale


@compile_helper
def _improve_spreads(
    features: np.ndarray, variances: np.ndarray, state: np.ndarray, matrix: np.ndarray, coefficients: np.ndarray
) -> None:
    """Take one step of Fisher scoring. `matrix` has one further row, as scratch space."""
    spreads, squares, weights, scratch = state[_SPREAD], state[_SQUARE], state[_WEIGHT], state[_SCRATCH]
    steps = matrix[len(features)]
    for index in range(len(spreads)):
        total = spreads[index] + variances[index]
        share = spreads[index] / total
        weights[index] = share * share / 2
        scratch[index] = (min(squares[index] / total, _MAX_SQUARED_SCORE) - 1) * share / 2
    for row in range(len(features)):
        steps[row] = sum_products(scratch, features[row]) - _SPREAD_COEFFICIENT_PRECISION * coefficients[row]
    _fill_normal_matrix(features, weights, _SPREAD_COEFFICIENT_PRECISION, scratch, matrix)
    solve_in_place(matrix, steps)
    scratch[:] = 0
    for row in range(len(features)):
        step = min(max(steps[row], -1.0), 1.0)
        coefficients[row] += step
        _add_multiple(step, features[row], scratch)
    for index in range(len(spreads)):
        spreads[index] *= np.exp(scratch[index])


@compile_helper
def _center_features(features: np.ndarray, means: np.ndarray) -> None:
    """The first feature stays 1."""
    means[0] = 0.0
    for row in range(1, len(features)):
        means[row] = sum_products(features[0], features[row]) / max(features.shape[1], 1)
        _add_multiple(-means[row], features[0], features[row])


@compile_helper
def _fill_weights(variances: np.ndarray, state: np.ndarray) -> None:
    for index in range(len(variances)):
        total = state[_SPREAD, index] + variances[index]
        state[_WEIGHT, index] = 1 / max(total, state[_SQUARE, index] / OUTLIER_SCORE**2)


@compile_kernel
def fit_errors(regressors: np.ndarray, features: np.ndarray, errors: np.ndarray, variances: np.ndarray) -> Regression:
    """`regressors` are [regressor, cell]. The `features` [feature, cell] of the spread are overwritten."""
    size, feature_count, scale = len(regressors), len(features), _PRIOR_SPREAD
    coefficients, matrix, solved = np.empty(size), np.empty((size, size)), np.empty(regressors.shape)
    spread_coefficients, feature_means = np.zeros(feature_count), np.empty(feature_count)
    spread_matrix, state = np.empty((feature_count + 1, feature_count)), np.zeros((_STATE_COUNT, len(errors)))
    _center_features(features, feature_means)
    state[_SPREAD] = scale
    for _ in range(_ITERATION_COUNT):
        _fill_weights(variances, state)
        _fit_coefficients(regressors, errors, state, matrix, solved, coefficients)
        for _ in range(_SPREAD_ITERATION_COUNT):
            scale = _estimate_scale(variances, state, _estimate_scale(variances, state, scale))
            _improve_spreads(features, variances, state, spread_matrix, spread_coefficients)
    spread_coefficients[0] += np.log(scale) - sum_products(feature_means, spread_coefficients)
    return Regression(coefficients, spread_coefficients, 1 / matrix[0, 0] ** 2)
