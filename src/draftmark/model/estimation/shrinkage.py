"""The estimate: the models' integral, moved toward the unbiased total as far as that is precise, within the interval.

The integral takes filters as independent, and cut bins as shaped like the table's. The log of its error factor is
regressed across the cells of a pass on their pass rates and means. What the regression leaves has a spread, which
weighs it against each cell's total. The intervals depend on none of this. journal/error-regression.md has the
measurements behind the constants.
"""

from typing import NamedTuple

import numpy as np

from draftmark.model.estimation.cell_models import (
    BINNED_MEAN,
    IS_BINNED,
    MAX_FILTER_COUNT,
    SPREAD_FEATURE_COUNT,
    UNBINNED_MEAN,
    TableGuesses,
    count_regressors,
    describe_mean,
    fill_models,
    fill_regressors,
)
from draftmark.model.estimation.cell_state import ROWS, SUM, VALUES, Predictor
from draftmark.model.estimation.error_regression import OUTLIER_SCORE, Regression, fit_errors, sum_products
from draftmark.model.estimation.intervals import CENTER, LOWER, MEAN, UPPER, VARIANCE, clip_estimate
from draftmark.model.jit import compile_helper, compile_kernel
from draftmark.model.vectors import PREFETCH_ITEM_COUNT, prefetch_item, prefetch_range

_TYPICAL_SPREAD = 0.03
_MAX_FITTED_VARIANCE = 0.1**2
_UNREAD_VARIANCE = 1e6
_MAX_FITTED_CELL_COUNT = 320
_MAX_QUANTILE = 2.25  # Hard limits clip wider intervals, whose widths then say less about a deviation.
_MAX_CORRECTION = 5.0
_MIN_NULL_EVIDENCE_COUNT = 2  # Sampled matches without a value, from which the sample overrules the models.
_MEAN_SCORE_SCALE, _MAX_MEAN_SCORE = 0.5, 1.5


class _OpenCells(NamedTuple):
    """The cells whose estimates can improve."""

    indices: np.ndarray
    models: np.ndarray  # [cell, target]
    regressors: np.ndarray  # [cell, regressor]
    lengths: np.ndarray  # The number of regressors that each has.
    features: np.ndarray  # [cell, feature of the spread]
    variances: np.ndarray  # [target, cell], of the measured error.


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
def _measure_variance(result: np.ndarray, model: float, quantile: float) -> float:
    """Return the variance of the error of `model`, which is infinite if the estimate cannot improve."""
    if not (0 < result[UPPER] - result[LOWER] < np.inf and 0 < abs(model) < np.inf):
        return np.inf
    scale = result[CENTER] if model * result[CENTER] > 0 else _compute_scale(result, model, quantile)
    variance = _get_variance(result, quantile) / scale / scale
    return variance if variance < _UNREAD_VARIANCE else _UNREAD_VARIANCE


@compile_helper
def _measure_error(result: np.ndarray, model: float, quantile: float) -> float:
    if model * result[CENTER] > 0:
        return min(max(np.log(result[CENTER] / model), -_MAX_CORRECTION), _MAX_CORRECTION)
    return (result[CENTER] - model) / _compute_scale(result, model, quantile)


@compile_helper
def _combine_estimates(result: np.ndarray, model: float, error: float, spread: float, quantile: float) -> float:
    """Correct `model` by its predicted `error` of variance `spread`, and average it with `result` by precision."""
    if model * result[CENTER] > 0:
        prediction = model * np.exp(min(max(error, -_MAX_CORRECTION), _MAX_CORRECTION))
        scale = abs(prediction)
    else:
        scale = _compute_scale(result, model, quantile)
        prediction = model + (abs(model) / 2 + abs(result[CENTER]) / 2) * error
    variance, residual = _get_variance(result, quantile) / scale / scale, (result[CENTER] - prediction) / scale
    variance = variance if variance < _UNREAD_VARIANCE else _UNREAD_VARIANCE
    return result[CENTER] - scale * residual * variance / max(spread + variance, (residual / OUTLIER_SCORE) ** 2)


@compile_helper
def _describe_cells(
    cells: np.ndarray,
    feature_totals: np.ndarray,
    predictor: Predictor,
    guesses: TableGuesses,
    filters: np.ndarray,
    described: _OpenCells,
) -> None:
    """Fill all fields of `described` but the `indices` and the `variances`."""
    indices, models, regressors, lengths, features, _ = described
    total_score = total_weight = 0.0
    for index, cell in enumerate(indices):
        following = indices[min(index + PREFETCH_ITEM_COUNT, len(indices) - 1)]
        prefetch_range(feature_totals[following], 0, feature_totals[following].size)
        prefetch_item(cells, following)
        fill_models(cells[cell], feature_totals[cell], predictor.substitutes[cell], guesses, models[index])
        lengths[index] = fill_regressors(cells[cell], feature_totals[cell], filters, regressors[index], features[index])
        score, weight = describe_mean(models[index, MEAN], guesses), np.sqrt(max(models[index, ROWS], 1.0))
        regressors[index, BINNED_MEAN if lengths[index] > IS_BINNED else UNBINNED_MEAN] = score
        if abs(score) < np.inf:
            total_score, total_weight = total_score + weight * score, total_weight + weight
    for index in range(len(indices)):
        item = BINNED_MEAN if lengths[index] > IS_BINNED else UNBINNED_MEAN
        score = _MEAN_SCORE_SCALE * (regressors[index, item] - total_score / total_weight)
        regressors[index, item] = min(max(score, -_MAX_MEAN_SCORE), _MAX_MEAN_SCORE) if abs(score) < np.inf else 0.0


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
def _regress_errors(described: _OpenCells, target: int, quantile: float, results: np.ndarray) -> Regression:
    fitted = _choose_fitted_cells(described.variances[target])
    regressors = np.zeros((described.regressors.shape[1], len(fitted)))
    features, errors = np.empty((SPREAD_FEATURE_COUNT, len(fitted))), np.empty(len(fitted))
    variances = np.empty(len(fitted))
    for position, index in enumerate(fitted):
        result = results[described.indices[index], target]
        errors[position] = _measure_error(result, described.models[index, target], quantile)
        variances[position] = described.variances[target, index]
        for item in range(described.lengths[index]):
            regressors[item, position] = described.regressors[index, item]
        for item in range(SPREAD_FEATURE_COUNT):
            features[item, position] = described.features[index, item]
    return fit_errors(regressors, features, errors, variances)


@compile_helper
def _estimate_cell(
    described: _OpenCells, index: int, target: int, regression: Regression, quantile: float, result: np.ndarray
) -> float:
    variance, length, spread = described.variances[target, index], described.lengths[index], 0.0
    if variance == np.inf:
        return result[CENTER]
    if variance < _UNREAD_VARIANCE:
        spread = np.exp(sum_products(described.features[index], regression.spread_coefficients))
        spread += regression.first_variance if length == IS_BINNED and variance >= _MAX_FITTED_VARIANCE else 0.0
    error = sum_products(described.regressors[index, :length], regression.coefficients)
    return _combine_estimates(result, described.models[index, target], error, spread, quantile)


@compile_helper
def _measure_variances(described: _OpenCells, target: int, quantile: float, results: np.ndarray) -> None:
    for index, cell in enumerate(described.indices):
        model = described.models[index, target]
        described.variances[target, index] = _measure_variance(results[cell, target], model, quantile)


@compile_helper
def _replace_centers(
    described: _OpenCells, target: int, regression: Regression, quantile: float, max_error: float, results: np.ndarray
) -> None:
    for index, cell in enumerate(described.indices):
        result = results[cell, target]
        estimate = _estimate_cell(described, index, target, regression, quantile, result)
        result[CENTER] = clip_estimate(estimate, result[LOWER], result[UPPER], max_error)


@compile_helper
def _replace_unsampled_value_counts(described: _OpenCells, residuals: np.ndarray, results: np.ndarray) -> None:
    """The count of values decides whether an estimate is NULL, and its unbiased total is often 0 without a match."""
    for index, cell in enumerate(described.indices):
        result, model = results[cell, VALUES], described.models[index, VALUES]
        if result[CENTER] < min(model, 1.0) and residuals[cell].matches[ROWS] < _MIN_NULL_EVIDENCE_COUNT:
            result[CENTER] = min(model, result[UPPER])


@compile_kernel
def choose_estimates(
    cells: np.ndarray,
    residuals: np.ndarray,
    feature_totals: np.ndarray,
    predictor: Predictor,
    guesses: TableGuesses,
    quantile: float,
    max_error: float,
    targets: np.ndarray,
    results: np.ndarray,
) -> None:
    """Replace the CENTER of `targets` in `results`."""
    indices, quantile = np.empty(len(cells), np.int64), min(quantile, _MAX_QUANTILE)
    count = _list_open_cells(cells, targets, max_error, results, indices)
    filters = np.empty((min(feature_totals.shape[1] // 2 - (feature_totals.shape[1] > 1), MAX_FILTER_COUNT), 2))
    described = _OpenCells(
        indices[:count],
        np.empty((count, MEAN + 1)),
        np.empty((count, count_regressors(len(filters)))),
        np.empty(count, np.int64),
        np.empty((count, SPREAD_FEATURE_COUNT)),
        np.empty((MEAN + 1, count)),
    )
    _describe_cells(cells, feature_totals, predictor, guesses, filters, described)
    has_value_count = False
    for target in targets:
        has_value_count |= target == VALUES
    if not has_value_count:
        _replace_unsampled_value_counts(described, residuals, results)
    for target in targets:
        _measure_variances(described, target, quantile, results)
        regression = _regress_errors(described, target, quantile, results)
        _replace_centers(described, target, regression, quantile, max_error, results)
