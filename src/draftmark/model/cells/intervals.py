"""Converts the sums and errors of groups to intervals."""

from statistics import NormalDist

import numpy as np

from draftmark.model.cells.constants import DEFAULT_CONSTANTS, ErrorConstants
from draftmark.model.cells.evidence import combine_evidence
from draftmark.model.cells.groups import (
    AVG_AGGREGATE,
    COUNT_AGGREGATE,
    GROUP_PREFETCH_DISTANCE,
    SUM_AGGREGATE,
    Triple,
    prefetch_group,
)
from draftmark.model.format.model import COUNT, SQUARE, SUM, VALID
from draftmark.model.simd.lanes import TINY, Record, compile_inline, compile_kernel

POSSIBLE, CERTAIN = range(2)

_MIN_ROUNDING_COUNT = 128  # Roundings of float64 that any sum may have: in reading values and in merging totals.
_MAX_ROUNDING_COUNT = 1 << 22  # Longer chains of additions do not round in one direction.
_MIN_UNCANCELLED_SHARE = 1e-3  # A sum of doubles that keeps this share of its magnitudes is as precise as a scan's.
_MIN_DEVIATION_SHARE = 1e-9  # Of the range between the hard limits, so that only an exact answer has no width.
_SMALL_GROUP_COUNT = 2500
_FEW_ROWS_COUNT = 80  # Of effective rows: the squared sum, divided by the sum of squares.
_TAIL_EXPONENT = 0.6
# The claim that a group has rows must hold for every group, not at a rate.
_PRESENCE_DEVIATION_COUNT, _MIN_PRESENCE_COUNT, _MAX_MISSED_SAMPLE_SIZE = 6, 6000, 5


@compile_kernel
def find_presence(groups: np.ndarray) -> np.ndarray:
    """Return the masks [POSSIBLE or CERTAIN, moment, group] of a row, for the moment COUNT, and of a value, for VALID.

    Hard limits or a sampled row prove it. Where the sample is too sparse for that, a precise estimate suffices.
    """
    masks = np.empty((2, 2, len(groups)), np.bool_)
    for index in range(len(groups)):
        prefetch_group(groups, index + 2 * GROUP_PREFETCH_DISTANCE, 4)
        group = groups[index]
        count, variance = _estimate_aggregate(np.int64(COUNT_AGGREGATE), group)
        for moment in range(2):
            is_precise = group.sums[moment] ** 2 > max(_MIN_PRESENCE_COUNT**2, _PRESENCE_DEVIATION_COUNT**2 * variance)
            is_sparse = count * group.sums[moment] < _MAX_MISSED_SAMPLE_SIZE * group.sample_variance
            is_plausible = is_sparse | (2 * group.sampled[moment] > group.sums[moment])
            is_proven = group.lows[moment] + group.certain_counts[moment] > 0
            masks[POSSIBLE, moment, index] = group.highs[moment] > 0.5
            masks[CERTAIN, moment, index] = is_proven | (is_precise & is_plausible)
    return masks


def bound_aggregate(
    aggregate: int,
    groups: np.ndarray,
    confidence: float,
    widening: float,
    value_range: tuple[float, float],
    constants: ErrorConstants = DEFAULT_CONSTANTS,
    integer_step: float = 0.0,
) -> np.ndarray:
    """Return [(estimate, low, high), group] for the one-dimensional `groups`.

    `value_range` has the measure's limits in the groups' unit. `integer_step` is 1 in that unit, or 0 for doubles.
    """
    quantile = NormalDist().inv_cdf((1 + confidence) / 2)
    # The constants are calibrated at 0.95, and errors have heavier tails than a normal distribution.
    quantile *= widening * max(quantile / 1.96, 1) ** _TAIL_EXPONENT
    estimates, variances, independent_variances = _estimate_groups(aggregate, groups)
    if constants.evidence:
        combine_evidence(aggregate, groups, estimates, variances)
    variances += independent_variances
    limits = float(value_range[0]), float(value_range[1]), float(integer_step)
    return _bound_groups(aggregate, groups, estimates, variances, quantile, constants, limits)


@compile_kernel
def _estimate_groups(aggregate: int, groups: np.ndarray) -> np.ndarray:
    """Return [(estimate, variance that the sample checks, other variance), group]."""
    result = np.empty((3, len(groups)))
    for index in range(len(groups)):
        prefetch_group(groups, index + 2 * GROUP_PREFETCH_DISTANCE, 4)
        group = groups[index]
        result[0, index], variance = _estimate_aggregate(aggregate, group)
        divisor = (group.sums[VALID] + 1e-60) ** 2 if aggregate == AVG_AGGREGATE else 1.0
        result[2, index] = min(group.independent_variances[aggregate] / divisor, variance)
        result[1, index] = variance - result[2, index]
    return result


@compile_inline
def _estimate_aggregate(aggregate: int, group: Record) -> tuple[float, float]:
    """Return the estimate and its variance, without the sample."""
    sums, variance = group.sums, group.variances[aggregate] + group.biases[aggregate] ** 2
    if aggregate != AVG_AGGREGATE:
        return sums[SUM if aggregate == SUM_AGGREGATE else COUNT], variance
    inverse, count_variance, count_bias = 1 / (sums[VALID] + 1e-60), group.variances[0], group.biases[0]
    mean = sums[SUM] * inverse
    variance += abs(group.weighted_variances[1] - mean * (2 * group.weighted_variances[0] - mean * count_variance))
    variance += count_bias * abs(group.weighted_biases[1] - mean * (2 * group.weighted_biases[0] - mean * count_bias))
    # The mean of a group that may have far fewer rows than estimated varies as that of those few.
    low_share = 1 - np.sqrt(count_variance + count_bias**2) / (sums[COUNT] + TINY)
    low_count = max(low_share * sums[VALID], group.lows[VALID], 1)
    row_variance = abs(sums[SQUARE] * inverse - mean**2)
    return mean, variance * inverse**2 + row_variance * max(1 / low_count - inverse, 0)


@compile_inline
def _bound_rounding(group: Record, integer_step: float) -> float:
    """Return the error of adding in float64, or 0 if the sum is exact or as precise as a scan's."""
    magnitude = np.sqrt(abs(group.sums[SQUARE]) * group.sums[VALID])
    if integer_step:
        is_exact = magnitude < 2.0**53 * integer_step
    else:
        is_exact = abs(group.sums[SUM]) >= _MIN_UNCANCELLED_SHARE * magnitude
    return (
        0.0 if is_exact else magnitude * 2.0**-53 * min(group.highs[VALID] + _MIN_ROUNDING_COUNT, _MAX_ROUNDING_COUNT)
    )


@compile_inline
def _limit_aggregate(aggregate: int, group: Record, limits: tuple[float, float, float]) -> Triple:
    """Return the hard limits and the rounding error in them. Those of an average hold if there is a value."""
    if aggregate == COUNT_AGGREGATE:
        return group.lows[COUNT], group.highs[COUNT], 0.0
    minimum, maximum, integer_step = limits
    rounding = _bound_rounding(group, integer_step) if integer_step or minimum < 0 < maximum else 0.0
    low, high = group.lows[SUM] - rounding, group.highs[SUM] + rounding
    if aggregate == SUM_AGGREGATE:
        return low, high, rounding
    min_count, max_count = max(group.lows[VALID], 1), max(group.highs[VALID], 1)
    low, high = low / (max_count if low > 0 else min_count), high / (min_count if high > 0 else max_count)
    return min(max(low, minimum), maximum), max(min(high, maximum), minimum), rounding / min_count


@compile_inline
def _bound_large_row(aggregate: int, group: Record, limits: tuple[float, float, float]) -> float:
    """Return the largest contribution of one row, if the group's sum rests on few rows."""
    if aggregate == COUNT_AGGREGATE:
        return 0.0
    total, largest = group.sums[SUM], max(-limits[0], limits[1])
    ratio = total**2 / (_FEW_ROWS_COUNT * abs(group.sums[SQUARE]) + TINY)
    return min(abs(total), largest) / (1 + ratio**2) / (group.sums[VALID] + TINY if aggregate == AVG_AGGREGATE else 1)


@compile_kernel
def _bound_groups(
    aggregate: int,
    groups: np.ndarray,
    estimates: np.ndarray,
    variances: np.ndarray,
    quantile: float,
    constants: ErrorConstants,
    limits: tuple[float, float, float],
) -> np.ndarray:
    result, (minimum, maximum, _) = np.empty((3, len(groups))), limits
    for index in range(len(groups)):
        (low, high, rounding), valid_count = (
            _limit_aggregate(aggregate, groups[index], limits),
            groups[index].sums[VALID],
        )
        center = min(max(estimates[index], low), high)
        size = center if aggregate == COUNT_AGGREGATE else valid_count
        margin = 1 + constants.small_group * _SMALL_GROUP_COUNT**2 / (_SMALL_GROUP_COUNT**2 + size**2)
        variance = variances[index] + (constants.large_row * _bound_large_row(aggregate, groups[index], limits)) ** 2
        radius = quantile * (margin * np.sqrt(variance) + _MIN_DEVIATION_SHARE * (high - low)) + rounding + 1e-300
        # An estimate near the smallest possible value errs further upward than downward, and the reverse.
        below, above = center, np.inf
        if aggregate == AVG_AGGREGATE:
            below, above = center - minimum, maximum - center
        elif aggregate == SUM_AGGREGATE:
            below = abs(center - min(minimum, 0) * valid_count) if maximum > 0 else np.inf
            above = abs(max(maximum, 0) * valid_count - center) if minimum < 0 else np.inf
        lower = center - radius * (1 + constants.skew * radius / (above + radius))
        upper = center + radius * (1 + constants.skew * radius / (below + radius))
        # An infinite variance gives NaN, which these comparisons replace with the hard limits.
        result[0, index] = center
        result[1, index], result[2, index] = lower if lower > low else low, upper if upper < high else high
    return result
