"""Tests the cells of assumed keys against the sample. docs/error-model.md derives the formulas.

A key is assumed if the model has no sums that answer the query for it, so that its estimate has the table's rates.
Any set of such keys may differ from the table together, so their errors are those that their sampled rows allow.
"""

import numpy as np

from draftmark.model.cells.groups import GROUP, add_errors, add_triple, set_moments
from draftmark.model.cells.residuals import compute_flaw_probability
from draftmark.model.format.model import COUNT, SQUARE, SUM, VALID
from draftmark.model.simd.lanes import TINY, Record, compile_inline, compile_kernel

_MEAN, _TEST_COUNT = SUM, 3  # The tests are those of the moments COUNT and VALID, and of the mean.
_SIZE_CLASS_COUNT, _SIZE_CLASS_RATIO = 5, 8  # By the most rows that a group can have.
_UNSEEN_ROW_COUNT = 2  # Sampled rows that each variance includes, so that it is not 0 without any.
# The standard errors that are added to the variance between groups, unless and if the sample refutes the rates.
_MIN_ERROR_COUNT, _MAX_ERROR_COUNT = 0.5, 2.5
_LIMIT_DEVIATION_COUNT = 1.9  # At the distance to the farther hard limit over this, an interval reaches both limits.
_MIN_SHARE = 1e-9  # Of the upper limit, so that a ratio can correct an estimate of 0.
_FIELD_COUNT = GROUP.itemsize // 8

_Pair = tuple[float, float]

# One test of one group, or their sum over a size class. The group's error is its relative error times `scale`.
_TEST = np.dtype(
    [
        ("residual", "f8"),  # The sample's estimate less the model's.
        ("scale", "f8"),
        ("expected_variance", "f8"),  # Of `residual`, if the model is right.
        ("observed_variance", "f8"),
        ("row_square", "f8"),  # The squared contribution of one more sampled row, times `row_count`.
        ("range_square", "f8"),  # The same for the most extreme possible row.
        ("row_count", "f8"),
        ("sample_size", "f8"),
    ]
)
# One test of one size class. Errors and their variances are relative.
_FIT = np.dtype(
    [
        ("flaw_probability", "f8"),
        ("correction", "f8"),
        ("unseen_square", "f8"),  # The squared contribution of a row that the sample may have missed.
        ("variance", "f8"),  # Of one group after the correction.
        ("excess", "f8"),  # The sum of the squared corrected residuals, less their sampling noise.
        ("information", "f8"),  # The expected `excess` at a variance of 1.
        ("excess_variance", "f8"),
        ("scale_square", "f8"),
    ]
)


@compile_kernel
def add_assumed_groups(
    assumed: np.ndarray, max_weight: float, biases: _Pair, limits: _Pair, groups: np.ndarray
) -> None:
    """Correct and widen the flat GROUP array `assumed` by its sampled rows, and add it to `groups`.

    A sampled row stands for at most `max_weight` rows. `biases` are those of the sample: relative to its
    counts, and of its mean. `limits` are those of the values, in the groups' unit.
    """
    indices, count = np.empty(len(assumed), np.int64), 0
    for index in range(len(assumed)):
        indices[count] = index
        count += assumed[index].highs[COUNT] > 0
    size_classes, shape = np.empty(count, np.int64), (_SIZE_CLASS_COUNT, _TEST_COUNT)
    tests, totals, fits = np.empty(_TEST_COUNT, _TEST), np.zeros(shape, _TEST), np.zeros(shape, _FIT)
    for position, index in enumerate(indices[:count]):
        size_class = size_classes[position] = _find_size_class(assumed[index].highs[COUNT])
        _compare_group(assumed[index], max_weight, limits, tests)
        for test in range(_TEST_COUNT):
            _add_test(tests[test], totals[size_class, test])
    for size_class, test in np.ndindex(shape):
        _fit_common_error(totals[size_class, test], fits[size_class, test])
    for position, index in enumerate(indices[:count]):
        _compare_group(assumed[index], max_weight, limits, tests)
        for test in range(_TEST_COUNT):
            _add_excess(tests[test], test == _MEAN, fits[size_classes[position], test])
    for size_class, test in np.ndindex(shape):
        _fit_dispersion(totals[size_class, test], test == _MEAN, fits[size_class, test])
    source, target = assumed.view(np.float64), groups.view(np.float64)
    for position, index in enumerate(indices[:count]):
        _compare_group(assumed[index], max_weight, limits, tests)
        _update_group(assumed[index], tests, fits[size_classes[position]], biases, limits, groups[index].sums[VALID])
        for field in range(np.uint64(index * _FIELD_COUNT), np.uint64((index + 1) * _FIELD_COUNT)):
            target[field] += source[field]


@compile_kernel
def add_sampling_errors(groups: np.ndarray, weight: float) -> None:
    """Widen each count and sum of the flat GROUP array `groups` to the values that its own sampled rows allow.

    A sampled row stands for at most `weight` rows.
    """
    for group in groups:
        sums, sampled = group.sums, group.sampled
        if group.sample_variance > 0:
            noise = (weight - 1) * (max(sampled[COUNT] - group.independent_count, 0) + weight)
            count_variance = (sampled[COUNT] - sums[COUNT]) ** 2 + noise
            count_limit = _limit_deviation(sums[COUNT], group.lows[COUNT], group.highs[COUNT])
            sum_variance = (sampled[SUM] - sums[SUM]) ** 2 + noise * abs(sums[SQUARE]) / sums[COUNT]
            sum_limit = _limit_deviation(sums[SUM], group.lows[SUM], group.highs[SUM])
            variances = min(count_variance, count_limit**2), min(sum_variance, sum_limit**2), 0.0
            add_errors(group, sums[SUM] / (sums[VALID] + TINY), variances, (0.0, 0.0, 0.0))
            add_triple(group.independent_variances, variances)


@compile_inline
def _find_size_class(row_count: float) -> int:
    size_class = 0
    while row_count >= _SIZE_CLASS_RATIO and size_class < _SIZE_CLASS_COUNT - 1:
        row_count, size_class = row_count / _SIZE_CLASS_RATIO, size_class + 1
    return size_class


@compile_inline
def _compute_moments(group: Record, limits: _Pair) -> _Pair:
    """Return the mean and the standard deviation of the values that the model expects in `group`."""
    inverse = 1 / (group.sums[VALID] + TINY)
    mean = group.sums[SUM] * inverse
    deviation = np.sqrt(abs(group.sums[SQUARE] * inverse - mean**2))
    return min(max(mean, limits[0]), limits[1]), deviation + _MIN_SHARE * (limits[1] - limits[0]) + TINY


@compile_inline
def _compare_group(group: Record, max_weight: float, limits: _Pair, tests: np.ndarray) -> None:
    sampled = group.sampled
    weight = min(group.sample_variance / group.sums[COUNT], max_weight) if group.sums[COUNT] > 0 else max_weight
    for moment in (COUNT, VALID):
        item, count = tests[moment], max(group.sums[moment], _MIN_SHARE * group.highs[moment])
        item.residual, item.scale, item.row_count = sampled[moment] - count, count, count
        # Windows have different weights, and a row in a cut bin has a part of its window's.
        item.sample_size = max(group.certain_counts[moment], sampled[moment] / max_weight, 1.0 * (sampled[moment] > 0))
        item.expected_variance, item.observed_variance = weight * count, sampled[moment] ** 2 / max(item.sample_size, 1)
        item.row_square, item.range_square = weight**2 * count, 0.0
    item, valid, (mean, deviation) = tests[_MEAN], tests[VALID], _compute_moments(group, limits)
    observed_weight, row_size = sampled[VALID] / max(valid.sample_size, 1), deviation
    item.residual, item.scale = sampled[SUM] - mean * sampled[VALID], sampled[VALID] * deviation
    item.expected_variance = observed_weight * item.scale * deviation
    item.observed_variance = observed_weight * abs(sampled[SQUARE] - mean * (sampled[SUM] + item.residual))
    item.row_count, item.sample_size = valid.row_count, valid.sample_size
    distance = max(limits[1] - mean, mean - limits[0])
    if limits[0] * limits[1] >= 0:  # If most values are near 0, the others are far larger than the deviation.
        row_size = max(deviation, min(deviation**2 / (abs(mean) + TINY), distance))
    item.row_square, item.range_square = valid.row_square * row_size**2, valid.row_square * distance**2


@compile_inline
def _add_test(item: Record, total: Record) -> None:
    total.residual += item.residual
    total.scale += item.scale
    total.expected_variance += item.expected_variance
    total.observed_variance += item.observed_variance
    total.row_square += item.row_square
    total.range_square += item.range_square
    total.row_count += item.row_count
    total.sample_size += item.sample_size


@compile_inline
def _measure_noise(item: Record, correction: float, is_mean: bool) -> float:
    """Return the observed variance of the residual that remains after the relative `correction`."""
    shift = correction * item.scale * is_mean
    return abs(item.observed_variance - shift * (2 * item.residual - shift) / max(item.sample_size, 1))


@compile_inline
def _fit_common_error(total: Record, fit: Record) -> None:
    """Write `unseen_square`, and the `correction` of all groups as far as the sample refutes their total."""
    square = total.row_square + total.range_square / (1 + total.sample_size) ** 2
    fit.unseen_square = square / (total.row_count + TINY) + TINY
    variance = (total.expected_variance + total.observed_variance) / 2 + TINY
    fit.flaw_probability = compute_flaw_probability(total.residual, variance)
    fit.correction = fit.flaw_probability * total.residual / (total.scale + TINY)


@compile_inline
def _add_excess(item: Record, is_mean: bool, fit: Record) -> None:
    """Only pairs of sampled rows in one group show how groups differ."""
    size, scale = max(item.sample_size, 1), item.scale
    fit.excess += (item.residual - fit.correction * scale) ** 2 - _measure_noise(item, fit.correction, is_mean)
    pair_share = 1 - is_mean / size
    fit.information += pair_share * scale**2
    fit.excess_variance += 2 * pair_share * (item.expected_variance * (1 if is_mean else 1 + fit.correction)) ** 2
    fit.scale_square += item.row_count**2


@compile_inline
def _fit_dispersion(total: Record, is_mean: bool, fit: Record) -> None:
    """Write the `variance` of a group: that of the common error, and an upper bound on that between the groups."""
    inverse, noise = 1 / (total.scale + TINY), _measure_noise(total, fit.correction, is_mean)
    noise = max(noise, (1 - fit.flaw_probability) * total.expected_variance) + _UNSEEN_ROW_COUNT * fit.unseen_square
    fit.variance = (total.residual * inverse - fit.correction) ** 2 + noise * inverse**2
    row_variance = noise / (total.expected_variance + TINY) if is_mean else 1.0  # Relative to the model's.
    excess, variance = max(fit.excess, 0), fit.excess_variance * row_variance**2 + fit.unseen_square**2 + TINY
    fit.flaw_probability = max(fit.flaw_probability, compute_flaw_probability(excess, variance))
    error_count = _MIN_ERROR_COUNT + (_MAX_ERROR_COUNT - _MIN_ERROR_COUNT) * fit.flaw_probability
    dispersion = (excess + error_count * np.sqrt(variance)) / (fit.information + TINY)
    if is_mean:  # Means vary no more than single values do.
        dispersion = min(dispersion, (1 + fit.flaw_probability) * row_variance)
    dispersion *= max(1 - fit.scale_square / (total.row_count**2 + TINY), 0)
    # If one group in 1 + `dispersion` has all the rows, its relative error is `dispersion`, not the root of that.
    fit.variance += dispersion if is_mean else dispersion * max(dispersion, 1)


@compile_inline
def _estimate_error(item: Record, is_mean: bool, fit: Record) -> _Pair:
    """Return a group's relative correction and variance. The variance is at most that of its own sampled rows."""
    inverse = 1 / (item.scale + TINY)
    noise = max(_measure_noise(item, item.residual * inverse, is_mean), item.expected_variance)
    noise, residual = (noise + _UNSEEN_ROW_COUNT * fit.unseen_square) * inverse**2, item.residual * inverse
    change = fit.flaw_probability * fit.variance / (fit.variance + noise) * (residual - fit.correction)
    if not np.isfinite(change):  # Squares of extreme values overflow, and then only the hard limits are known.
        return 0.0, 1 / TINY**2
    return fit.correction + change, min(fit.variance, (residual - fit.correction - change) ** 2 + noise)


@compile_inline
def _limit_deviation(value: float, low: float, high: float) -> float:
    return max(high - value, value - low) / _LIMIT_DEVIATION_COUNT


@compile_inline
def _update_count(group: Record, moment: int, item: Record, fit: Record, bias: float, maximum: float) -> _Pair:
    """Return the corrected COUNT or VALID, and its variance."""
    (correction, variance), low, high = _estimate_error(item, False, fit), group.lows[moment], group.highs[moment]
    count = min(max(item.scale * (1 + correction), low, _MIN_SHARE * high), high, maximum)
    return count, min(variance * item.scale**2 + (bias * count) ** 2, _limit_deviation(count, low, high) ** 2)


@compile_inline
def _update_group(
    group: Record, tests: np.ndarray, fits: np.ndarray, biases: _Pair, limits: _Pair, other_valid_count: float
) -> None:
    """`other_valid_count` are the values that the group has outside its assumed keys."""
    count, count_variance = _update_count(group, np.int64(COUNT), tests[COUNT], fits[COUNT], biases[0], np.inf)
    valid_count, valid_variance = _update_count(group, np.int64(VALID), tests[VALID], fits[VALID], biases[0], count)
    (mean, deviation), low, high = _compute_moments(group, limits), group.lows[SUM], group.highs[SUM]
    correction, variance = _estimate_error(tests[_MEAN], True, fits[_MEAN])
    mean = min(max(mean + correction * deviation, limits[0]), limits[1])
    mean_variance = min(variance * deviation**2 + biases[1] ** 2, _limit_deviation(mean, limits[0], limits[1]) ** 2)
    set_moments(group.sums, count, valid_count, mean, deviation**2)
    group.sample_variance = count * tests[COUNT].expected_variance / tests[COUNT].scale
    total = group.sums[SUM] = min(max(group.sums[SUM], low), high)
    sum_deviation = _limit_deviation(total, low, high)
    valid_deviation = _limit_deviation(valid_count, group.lows[VALID], group.highs[VALID])
    other_share = other_valid_count / (other_valid_count + valid_count + TINY)
    centered_variance = mean_variance * (valid_count**2 + other_share**2 * valid_variance)
    variances = (
        count_variance,
        min(mean_variance * (valid_count**2 + valid_variance) + mean**2 * valid_variance, sum_deviation**2),
        min(centered_variance, (sum_deviation + abs(mean) * valid_deviation) ** 2),
    )
    add_errors(group, mean, variances, (0.0, 0.0, 0.0))
    add_triple(group.independent_variances, variances)  # The same sampled rows must not reduce them again.
