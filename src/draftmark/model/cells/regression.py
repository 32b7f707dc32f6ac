"""Adjusts one cell's table of patterns to its exact marginals. calibration.py defines tables and features.

The values of a cell may be vectors, with one cell in each lane.
"""

import math

import numpy as np

from draftmark.model.cells.groups import compute_mean_and_variance, set_moments
from draftmark.model.cells.request import Request
from draftmark.model.cells.time_slices import MIXTURE, TimeSlice
from draftmark.model.format.model import (
    ARRIVALS,
    COUNT,
    COUNTS,
    MOMENT_COUNT,
    SERIES,
    SQUARE,
    SUM,
    VALID,
)
from draftmark.model.simd.lanes import TINY, Record, compile_inline
from draftmark.model.simd.vectors import select_values

FIT = np.dtype(
    [
        ("rates", "f8", MOMENT_COUNT),  # The moments of the passing rows, divided by the cell's rows.
        ("disagreements", "f8", 3),  # [moment], in `rates`.
        ("residuals", "f8", 3),  # [aggregate]: the variance per row that the features leave.
        ("variances", "f8", 3),  # [aggregate]: from the errors of the features.
        ("shifts", "f8", 3),  # [aggregate]: the squared standardized error of the mixture in the marginals.
        ("corrections", "f8", 3),  # [aggregate]: the squared change of the rate that the filters' exact counts caused.
        ("interaction", "f8"),  # As `shifts`, in the dependence between the measure and the other columns' filters.
        ("misfit", "f8"),  # It and the next are those of Integral.
        ("key_misfit", "f8"),
        ("rounded_count", "f8"),  # The variance of the hosts' rounding in the cell's sum, divided by that of one row.
    ]
)

_PRODUCT_MOMENTS = np.array([[COUNT, VALID, SUM], [VALID, VALID, SUM], [SUM, SUM, SQUARE]])
FLOAT16_ERROR = 2e-4  # The relative standard deviation of a stored sum.
_RAKING_ITERATION_COUNT = 4
_MIN_VALID_RATIO = 1e-6  # Of a cell's values to the mixture's, so that a cell without any has a mean.
_RIDGE = 0.003  # Keeps the standardized shift of a nearly constant feature finite.


@compile_inline
def fit_cell(
    request: Request,
    time_slice: TimeSlice,
    features: np.ndarray,
    row_count: float,
    table: np.ndarray,
    scales: np.ndarray,
    factor: np.ndarray,
    fit: Record,
) -> None:
    """Write `fit` from the patterns in `table`, which become raked subsets. `scales` and `factor` are scratch space."""
    rake_patterns(table, time_slice.means, scales)
    _factor_products(table, features, time_slice.means, factor)
    _regress_answers(request, time_slice, features, row_count, table, factor, fit)


@compile_inline
def sum_supersets(table: np.ndarray, sign: int) -> None:
    """Convert patterns to subsets in place if `sign` is 1, or subsets to patterns if it is -1."""
    bit = 1
    while bit < len(table):
        for pattern in range(len(table)):
            for moment in range(0 if pattern & bit else MOMENT_COUNT):
                table[pattern, moment] += sign * table[pattern | bit, moment]
        bit *= 2


@compile_inline
def rake_patterns(table: np.ndarray, means: np.ndarray, scales: np.ndarray) -> None:
    """Write the marginals of the patterns to `means[MIXTURE]`. Then scale them to the exact counts, as subsets."""
    total = 0.0
    for pattern in range(len(table)):
        total += table[pattern, COUNT]
    for index in range(means.shape[1]):
        count = valid_count = value_sum = square = 0.0
        for pattern in range(len(table)):
            if 2 * pattern + 1 >> index & 1:
                count, valid_count = count + table[pattern, COUNT], valid_count + table[pattern, VALID]
                value_sum, square = value_sum + table[pattern, SUM], square + table[pattern, SQUARE]
        marginal, inverse = means[MIXTURE, index], 1 / total
        marginal[COUNT], marginal[VALID] = count * inverse, valid_count * inverse
        marginal[SUM], marginal[SQUARE] = value_sum * inverse, square * inverse
    for pattern in range(len(table)):
        scales[pattern] = 1 / total
    for _ in range(_RAKING_ITERATION_COUNT if len(table) > 2 else 1):
        for bit in range(means.shape[1] - 1):
            share, passing, failing = min(max(means[COUNTS, bit + 1, COUNT], 1e-7), 1 - 1e-7), TINY, TINY
            for pattern in range(len(table)):
                passing += scales[pattern] * table[pattern, COUNT] * (pattern >> bit & 1)
                failing += scales[pattern] * table[pattern, COUNT] * (~pattern >> bit & 1)
            pass_scale, fail_scale = share / passing, (1 - share) / failing
            for pattern in range(len(table)):
                scales[pattern] *= pass_scale if pattern >> bit & 1 else fail_scale
    for pattern in range(len(table)):
        for moment in range(MOMENT_COUNT):
            table[pattern, moment] *= scales[pattern]
    sum_supersets(table, 1)


@compile_inline
def _factor_products(table: np.ndarray, features: np.ndarray, means: np.ndarray, factor: np.ndarray) -> None:
    """Write the Cholesky factor of the products of the `features`. Its diagonal has reciprocals, or 0 if redundant.

    The further rows of `factor` express, in the orthonormal features, COUNT, VALID and SUM of the passing rows and then
    each source's `means`. Features of finer time levels come first, so a coarser grid adds only what is new in it.
    """
    count = len(features)
    for column in range(count):
        index, moment, _ = features[column]
        subset, products = 1 << index >> 1, _PRODUCT_MOMENTS[moment]
        for row in range(column, count + 3 + len(means)):
            if row < count:
                value = table[subset | 1 << features[row, 0] >> 1, products[features[row, 1]]]
            else:
                value = table[-1, products[row - count]] if row < count + 3 else means[row - count - 3, index, moment]
            for earlier in range(column):
                value -= factor[row, earlier] * factor[column, earlier]
            if row == column:
                is_new = value > 1e-5 * table[subset, products[moment]] + TINY
                factor[row, row] = select_values(is_new, 1 / math.sqrt(value), 0)
            else:
                factor[row, column] = value * factor[column, column]


@compile_inline
def _regress_answers(
    request: Request,
    time_slice: TimeSlice,
    features: np.ndarray,
    row_count: float,
    table: np.ndarray,
    factor: np.ndarray,
    fit: Record,
) -> None:
    (mean, variance), count = compute_mean_and_variance(table[-1]), len(features)
    rounding_rows = request.constants.rounding**2 * fit.rounded_count
    for aggregate, residual in enumerate((table[-1, COUNT], table[-1, SQUARE], table[-1, VALID] * variance)):
        rate, feature_variance, explained, weighted_shift, sum_shift, correction = 0.0, 0.0, TINY, 0.0, 0.0, 0.0
        interaction, interaction_count = 0.0, TINY
        for column in range(count):
            (index, moment, grid), answers, values = (
                features[column],
                factor[count:, column],
                factor[count + 3 :, column],
            )
            subset, inverse_variance = table[1 << index >> 1], factor[column, column] ** 2
            square = (answers[COUNT], answers[SUM], answers[SUM] - mean * answers[VALID])[aggregate] ** 2
            is_damped = grid == SERIES and moment == SUM > aggregate  # An outlying sum says little about a count.
            residual -= square
            # A sum that determines the count is not damped, since no residual would cover what the damping omits.
            damping = 9 * values[grid] ** 2 * abs(residual) / (abs(residual) + square + TINY) if is_damped else 0
            rate += answers[aggregate] * values[grid] / (1 + damping if is_damped else 1)
            cut_rows = time_slice.cut_rows[grid if column else ARRIVALS, index]
            if grid == SERIES:
                cut_rows = math.sqrt(cut_rows * time_slice.cut_rows[grid, 0])
            if moment == SUM:
                row_variance = subset[VALID] * compute_mean_and_variance(subset)[1]
                amplification = min(row_variance * inverse_variance, 100)
                cut_rows += rounding_rows * amplification * (index > 0)
            else:
                row_variance = abs(subset[moment] * (1.001 - subset[moment] / (subset[COUNT] if moment else 1)))
            feature_variance += square * (
                cut_rows + time_slice.cut_variances[grid, index, moment] / (row_variance + TINY)
            )
            if column and not (index or aggregate):  # Only the mixture says how the finer totals change the count.
                feature_variance += square * (row_count * (values[grid] - values[COUNTS])) ** 2
            if index and moment and not aggregate:  # The count may be a small difference of two float16 sums.
                error = request.constants.rounding * FLOAT16_ERROR * row_count * subset[moment]
                feature_variance += 2 * square * inverse_variance * error**2
            if index:
                ridge = _RIDGE * subset[_PRODUCT_MOMENTS[moment, moment]] * inverse_variance
                shift = min(((values[grid] - values[MIXTURE]) / (1 + ridge)) ** 2, 2)
                explained, weighted_shift = explained + square, weighted_shift + square * shift
                sum_shift += shift * (moment > COUNT)
                correction += square * shift * (moment == COUNT)
                if moment == SUM and request.filters.columns[index] != request.filters.columns[0]:
                    interaction, interaction_count = interaction + shift, interaction_count + 1
        fit.interaction = interaction / interaction_count
        fit.rates[aggregate], fit.residuals[aggregate], fit.corrections[aggregate] = rate, abs(residual), correction
        fit.variances[aggregate], fit.shifts[aggregate] = feature_variance, weighted_shift / explained + sum_shift
    min_rate = 0.1 * table[-1, VALID]
    for column in range(count):  # Raking fits only rows, and a key may have far fewer values than its mixture.
        index, moment, grid = features[column]
        if moment == VALID:
            ratio = max(time_slice.means[grid, index, VALID] / table[1 << index >> 1, VALID], _MIN_VALID_RATIO)
            min_rate = min(min_rate, 0.1 * ratio * table[-1, VALID])
    valid_rate = max(fit.rates[VALID], min_rate)
    mean = select_values(valid_rate == fit.rates[VALID], fit.rates[SUM] / valid_rate, mean)
    set_moments(fit.rates, max(fit.rates[COUNT], valid_rate), valid_rate, mean, variance)
