"""The error model: an interval from an unbiased total, its variance, a bound on one residual, and hard limits.

If the true total is d above the estimate, the rows that the sample lacks have residuals that add to about d. They add
at most b * d to the variance V, where b bounds one weighted residual. So the interval accepts every d with
d^2 <= z^2 (V + b d). An average is a ratio, and accepts each mean m for which the total of (value - m) may be 0.
"""

import math
from statistics import NormalDist
from typing import Any

import numpy as np

from draftmark.model.estimation.cell_state import (
    FIRST_FILTER_FEATURE,
    HIGH,
    LOW,
    MATCH,
    MISMATCH,
    NOISE,
    ROWS,
    SKIPPED,
    SUM,
    UNIT_ROUNDOFF,
    UNSUMMED,
    VALUES,
    Predictor,
)
from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.model.vectors import PREFETCH_ITEM_COUNT, prefetch_item

# All queries share one sample, so their misses are correlated. The stated rate must hold within most single samples.
MISS_RATE_SAFETY_FACTOR = 2

MEAN = 3  # The target after those of `cell_state`.
CENTER, LOWER, UPPER, VARIANCE = range(4)
MIN_MAGNITUDE, MAX_MAGNITUDE = 1e-140, 1e140  # Beyond these, variances can underflow or overflow.
_ERROR_MARGIN = 0.995  # Of `max_error`. It allows for the rounding of counts.
_NEGLIGIBLE_ROUNDING = 1e-10  # Of the result. With a few roundoffs a row, any order of adding floats has it.


def compute_quantile(confidence: float) -> float:
    return NormalDist().inv_cdf(1 - (1 - confidence) / (2 * MISS_RATE_SAFETY_FACTOR))


def shrink_miss_rate(quantile: float, share: float) -> float:
    """Return the quantile that misses `share` times as often as `quantile`."""
    miss_rate = share * math.erfc(quantile / math.sqrt(2)) / 2
    return -NormalDist().inv_cdf(miss_rate) if miss_rate > 0 else quantile


@compile_helper
def solve_distance(square: float, variance: float, slope: float, curvature: float) -> float:
    """Return the largest d with d^2 <= `square` * (`variance` + `slope` * d + `curvature` * d^2)."""
    leading, half = 1 - square * curvature, square * slope / 2
    distance = (half + np.sqrt(half * half + leading * square * variance)) / leading
    return distance if leading > 0 and distance < np.inf else np.inf


@compile_hot_kernel
def add_distances(square: float, variances: np.ndarray, slope: float, totals: np.ndarray) -> None:
    """Raise each of `totals` to its upper bound."""
    for index in range(len(totals)):
        totals[index] += solve_distance(square, variances[index], slope, 0.0)


@compile_helper
def _sum_predictions(coefficients: np.ndarray, totals: np.ndarray, target: int) -> float:
    total = 0.0
    for feature, coefficient in enumerate(coefficients):
        total += coefficient * totals[feature, target]
    return total


@compile_helper
def _compute_total(cell: Any, sums: Any, coefficients: np.ndarray, totals: np.ndarray, target: int) -> float:
    return _sum_predictions(coefficients, totals, target) + (cell.resolved[target] + sums.totals[target])


@compile_helper
def _sum_noise(coefficients: np.ndarray, totals: np.ndarray) -> float:
    """Bound the variance that rounded entries give the total of the predictions."""
    variance = coefficients[0] ** 2 * totals[0, NOISE] if len(coefficients) else 0.0
    for feature in range(FIRST_FILTER_FEATURE, len(coefficients), 2):
        base = coefficients[1] if feature == FIRST_FILTER_FEATURE else 0.0
        passing, cut = base + coefficients[feature], coefficients[feature + 1]
        variance += passing**2 * totals[feature, NOISE] + base**2 * max(totals[1, NOISE] - totals[feature, NOISE], 0.0)
        variance += max((base + cut) ** 2, (passing + cut) ** 2) * totals[feature + 1, NOISE]
    return variance


@compile_helper
def _bound_count_residuals(sums: Any, substitute: float) -> tuple[float, float]:
    """Bound the negative and the positive weighted residual of an indicator, or of 1 if `substitute` is negative."""
    negative = positive = 0.0
    for kind in range(2):
        errors, weight = sums.max_errors[kind], sums.max_weighted[kind, 0]
        below, above = max(errors[MATCH, 0], errors[MISMATCH, 0]), max(errors[MATCH, 1], errors[MISMATCH, 1])
        if kind and substitute >= 0:  # A matching row may have no value.
            below, above = max(below, substitute * (1 + errors[MATCH, 0])), max(above, 1 - substitute * (1 - above))
        negative, positive = max(negative, weight * below), max(positive, weight * above)
    return negative, positive


@compile_helper
def _bound_weighted(maximums: np.ndarray, extremes: np.ndarray, center: float) -> tuple[float, float]:
    """Bound the negative and the positive part of weight * (value - `center`), for a value within `extremes`."""
    weight = maximums[0]
    return (
        min(maximums[1] + weight * max(center, 0.0), weight * max(center - extremes[LOW], 0.0)),
        min(maximums[2] + weight * max(-center, 0.0), weight * max(extremes[HIGH] - center, 0.0)),
    )


@compile_helper
def _bound_value_residuals(cell: Any, sums: Any, center: float, substitutes: np.ndarray) -> tuple[float, float]:
    """Bound the negative and the positive weighted residual of the value less `center`, with 0 for NULL."""
    negative = positive = 0.0
    for outcome in range(2 if sums.max_weighted[0, 0] else 0):
        extremes = cell.extremes if outcome == MATCH else cell.scanned_extremes
        (low, high), (below, above) = (
            _bound_weighted(sums.max_weighted[0], extremes, center),
            sums.max_errors[0, outcome],
        )
        negative, positive = max(negative, below * high, above * low), max(positive, above * high, below * low)
    if sums.max_weighted[1, 0]:
        errors, substitute = sums.max_errors[1], sums.max_weighted[1, 0] * (substitutes[1] - center * substitutes[0])
        lowest = min(1 - errors[MATCH, 1], -errors[MISMATCH, 1]) * substitute
        highest = max(1 + errors[MATCH, 0], errors[MISMATCH, 0]) * substitute
        low, high = _bound_weighted(sums.max_weighted[1], cell.extremes, center)
        negative, positive = max(negative, low + max(lowest, highest)), max(positive, high - min(lowest, highest))
    if 0 < max(negative, positive) < MIN_MAGNITUDE:  # The variance has underflowed, so only the hard limits remain.
        return np.inf, np.inf
    return negative, positive


@compile_helper
def _store_interval(
    center: float, down: float, up: float, low: float, high: float, variance: float, result: Any
) -> None:
    """Moving the center into the hard limits only brings it closer to the truth."""
    if not abs(center) < np.inf:  # np.isfinite tests x - x, which reassociation can fold to 0.
        center, down, up = low / 2 + high / 2, np.inf, np.inf
    center = min(max(center, low), high)
    result[CENTER], result[LOWER], result[UPPER] = center, max(center - down, low), min(center + up, high)
    result[VARIANCE] = variance


@compile_helper
def clip_estimate(estimate: float, low: float, high: float, max_error: float) -> float:
    """Where possible, keep both bounds within `max_error` of the estimate."""
    error, near, far = _ERROR_MARGIN * max_error, max(low, -high), max(high, -low)
    smallest, largest = max(far / (1 + error), near), min(near / max(1 - error, 0.0), far)
    if near > 0 and smallest <= largest:
        low, high = (smallest, largest) if low > 0 else (-largest, -smallest)
    return min(max(estimate, low), high)


@compile_helper
def compute_substitutes(cell: Any, mean: float) -> tuple[float, float]:
    """Return the prior of `Predictor.substitutes`. `mean` is the value's in the whole table."""
    summed_rows = cell.model[ROWS] - cell.model[UNSUMMED] + cell.resolved[ROWS]
    value_count, total = cell.model[VALUES] + cell.resolved[VALUES], cell.model[SUM] + cell.resolved[SUM]
    return min((value_count + 1) / (summed_rows + 1), 1.0), (total + mean) / (summed_rows + 1)


@compile_helper
def _has_negligible_rounding(cell: Any) -> bool:
    """Return whether the grids resolve a sum of floats as precisely as a scan would, whose order is arbitrary too."""
    total, share = cell.limits[SUM, LOW], _NEGLIGIBLE_ROUNDING + 4 * UNIT_ROUNDOFF * cell.limits[ROWS, HIGH]
    return total == cell.limits[SUM, HIGH] and cell.rounding <= share * abs(total)


@compile_helper
def _limit_sum(cell: Any) -> tuple[float, float]:
    """Return the hard limits, rounded outward, but not beyond 0 if all values have one sign."""
    low, high = cell.limits[SUM, LOW] - cell.rounding, cell.limits[SUM, HIGH] + cell.rounding
    if cell.extremes[LOW] >= 0:
        low, high = max(low, 0.0), max(high, 0.0)
    if cell.extremes[HIGH] <= 0:
        low, high = min(low, 0.0), min(high, 0.0)
    return low, high


@compile_helper
def _limit_mean(cell: Any, min_count: float, max_count: float) -> tuple[float, float]:
    min_sum, max_sum = _limit_sum(cell)
    minimum = max(cell.extremes[LOW], min_sum / (max_count if min_sum > 0 else min_count))
    return minimum, max(min(cell.extremes[HIGH], max_sum / (min_count if max_sum > 0 else max_count)), minimum)


@compile_helper
def bound_unread_cell(cell: Any, totals: Any, matches: Any, substitutes: Any, has_value: bool, results: Any) -> None:
    """Without its sample, a cell has only the models' integral, the hard limits and the sums of scattered rows."""
    for target in range(SUM + 1 if has_value else VALUES):
        model = cell.resolved[target] + cell.model[target] + totals[target]
        model += substitutes[target - VALUES] * cell.model[UNSUMMED] if target != ROWS else 0.0
        if target == SUM:
            low, high = _limit_sum(cell)
        else:
            low, high = max(cell.limits[target, LOW], matches[target]), cell.limits[target, HIGH]
        _store_interval(model, np.inf, np.inf, low, high, np.inf, results[target])
    if has_value:
        low, high = _limit_mean(cell, max(cell.limits[VALUES, LOW], 1.0), max(cell.limits[VALUES, HIGH], 1.0))
        mean = results[SUM, CENTER] / results[VALUES, CENTER]
        _store_interval(mean, np.inf, np.inf, low, high, np.inf, results[MEAN])


@compile_helper
def _bound_mean(cell: Any, sums: Any, square: float, substitutes: np.ndarray, totals: tuple, results: Any) -> None:
    count, count_variance, variance = totals[VALUES], results[VALUES, VARIANCE], results[SUM, VARIANCE]
    min_count = max(cell.limits[VALUES, LOW], sums.matches[VALUES], 1.0)
    max_count = max(cell.limits[VALUES, HIGH], 1.0)
    minimum, maximum = _limit_mean(cell, min_count, max_count)
    mean, rounding = totals[SUM] / count if count > 0 else np.nan, cell.rounding / min_count
    negative, positive = _bound_value_residuals(cell, sums, mean, substitutes)
    mean_variance = max(variance - 2 * mean * sums.covariance + mean * mean * count_variance, 0.0) / count**2
    # At a distance d from `mean`, the residuals change by d times those of the count.
    drift = 2 * (sums.covariance - mean * count_variance) / count**2
    count_negative, _ = _bound_count_residuals(sums, substitutes[0])
    down = solve_distance(
        square, mean_variance, negative / count + drift, (count_variance / count + count_negative) / count
    )
    up = solve_distance(
        square, mean_variance, positive / count - drift, (count_variance / count + count_negative) / count
    )
    down, up = down + rounding, up + rounding
    if min_count == max_count and not down + up < (results[SUM, UPPER] - results[SUM, LOWER]) / max_count:
        mean = results[SUM, CENTER] / min_count
        down, up = mean - results[SUM, LOWER] / min_count, results[SUM, UPPER] / min_count - mean
    _store_interval(mean, down, up, minimum, maximum, mean_variance, results[MEAN])


@compile_hot_kernel
def bound_cells(
    cells: np.ndarray,
    feature_totals: np.ndarray,
    predictor: Predictor,
    residuals: np.ndarray,
    indices: np.ndarray,
    levels: np.ndarray,
    quantile: float,
    has_value: bool,
    is_integer: bool,
    all_results: np.ndarray,
) -> float:
    """Fill `all_results[cell, target, (CENTER, LOWER, UPPER, VARIANCE)]` for the cells `indices`.

    They were read at their `levels`. Return the number of sampled rows in their `residuals`.
    """
    square, row_count = quantile * quantile, 0.0
    for position, index in enumerate(indices):
        following = indices[min(position + PREFETCH_ITEM_COUNT, len(indices) - 1)]
        prefetch_item(cells, following)
        if levels[following] != SKIPPED:
            prefetch_item(residuals, following)
            prefetch_item(feature_totals[following], 0)
        cell, sums, results = cells[index], residuals[index], all_results[index]
        coefficients, substitutes = predictor.coefficients[index, : cell.feature_count], predictor.substitutes[index]
        if levels[index] == SKIPPED and cell.demand:
            bound_unread_cell(cell, sums.totals, sums.matches, substitutes, has_value, results)
            continue
        row_count += sums.row_count
        unsummed_rows = _sum_predictions(coefficients, feature_totals[index], UNSUMMED)
        totals = (
            _compute_total(cell, sums, coefficients, feature_totals[index], ROWS),
            _compute_total(cell, sums, coefficients, feature_totals[index], VALUES) + substitutes[0] * unsummed_rows,
            _compute_total(cell, sums, coefficients, feature_totals[index], SUM) + substitutes[1] * unsummed_rows,
        )
        for target in range(SUM if has_value else VALUES):
            negative, positive = _bound_count_residuals(sums, substitutes[0] if target == VALUES else -1.0)
            variance = sums.variances[target]
            down, up = solve_distance(square, variance, negative, 0.0), solve_distance(square, variance, positive, 0.0)
            minimum, maximum = max(cell.limits[target, LOW], sums.matches[target]), cell.limits[target, HIGH]
            _store_interval(totals[target], down, up, minimum, maximum, variance, results[target])
        if not has_value:
            continue
        if not is_integer and _has_negligible_rounding(cell):
            cell.rounding = 0
        negative, positive = _bound_value_residuals(cell, sums, 0.0, substitutes)
        variance = sums.variances[SUM] + cell.resolved[NOISE] + _sum_noise(coefficients, feature_totals[index])
        down, up = solve_distance(square, variance, negative, 0.0), solve_distance(square, variance, positive, 0.0)
        minimum, maximum = _limit_sum(cell)
        _store_interval(totals[SUM], down + cell.rounding, up + cell.rounding, minimum, maximum, variance, results[SUM])
        _bound_mean(cell, sums, square, substitutes, totals, results)
    return row_count
