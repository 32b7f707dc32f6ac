"""Converts the sums and errors of groups to intervals. The formulas take vectors, with one group in each lane."""

import functools
import math
from statistics import NormalDist

import numpy as np

from draftmark.model.cells.constants import DEFAULT_CONSTANTS, ErrorConstants, pack_constants
from draftmark.model.cells.evidence import (
    Evidence,
    allocate_evidence,
    collect_evidence,
    combine_evidence,
    fit_count_scale,
)
from draftmark.model.cells.groups import AVG_AGGREGATE, COUNT_AGGREGATE, SUM_AGGREGATE, Triple, prefetch_group
from draftmark.model.format.model import COUNT, SQUARE, SUM, VALID
from draftmark.model.simd.lanes import LANE_COUNT, TINY, Record, compile_inline, compile_kernel
from draftmark.model.simd.vector_memory import load_records, load_vector, store_vector
from draftmark.model.simd.vectors import Vector, allocate_uninitialized_vectors, convert_like, select_values

POSSIBLE, CERTAIN = range(2)

_MIN_ROUNDING_COUNT = 128  # Roundings of float64 that any sum may have: in reading values and in merging totals.
_MAX_ROUNDING_COUNT = 1 << 22  # Longer chains of additions do not round in one direction.
_MIN_UNCANCELLED_SHARE = 1e-3  # A sum of doubles that keeps this share of its magnitudes is as precise as a scan's.
_MIN_DEVIATION_SHARE = 1e-9  # Of the range between the hard limits, so that only an exact answer has no width.
_SMALL_GROUP_COUNT = 2500
_FEW_ROWS_COUNT = 80  # Of effective rows: the squared sum, divided by the sum of squares.
_TAIL_EXPONENT = 0.6
_PREFETCH_DISTANCE = 3 * LANE_COUNT

# What a group's interval needs besides its estimate and the variance that the sample checks.
_TERMS = np.dtype(
    [(name, "f8") for name in ("other_variance", "is_dispersed", "low", "high", "rounding", "valid_count")]
)


@compile_inline
def _prefetch_groups(groups: np.ndarray, first: int) -> None:
    prefetch_group(groups, first + _PREFETCH_DISTANCE, 4 * LANE_COUNT)


@compile_kernel
def find_presence(groups: np.ndarray) -> np.ndarray:
    """Return the masks [POSSIBLE or CERTAIN, moment, group] of a row, for the moment COUNT, and of a value, for VALID.

    Only hard limits or a sampled row make it CERTAIN, since that claim must hold for every group, not at a rate.
    """
    masks = np.empty((2, 2, len(groups)), np.bool_)
    for first in range(0, len(groups), LANE_COUNT):
        _prefetch_groups(groups, first)
        group = load_records(groups, first)
        _write_presence(group, np.int64(COUNT), first, masks)
        _write_presence(group, np.int64(VALID), first, masks)
    return masks


@compile_inline
def _write_presence(group: Record, moment: int, first: int, masks: np.ndarray) -> None:
    is_proven = group.lows[moment] + group.certain_counts[moment] > 0
    store_vector(group.highs[moment] > 0.5, masks[POSSIBLE, moment], first)
    store_vector(is_proven, masks[CERTAIN, moment], first)


@functools.lru_cache(16)
def _compute_quantile(confidence: float) -> float:
    """The constants are calibrated at 0.95, and errors have heavier tails than a normal distribution."""
    quantile = NormalDist().inv_cdf((1 + confidence) / 2)
    return quantile * max(quantile / 1.96, 1) ** _TAIL_EXPONENT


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
    limits = float(value_range[0]), float(value_range[1]), float(integer_step)
    return _bound_groups(aggregate, groups, widening * _compute_quantile(confidence), pack_constants(constants), limits)


@compile_kernel
def _bound_groups(
    aggregate: int, groups: np.ndarray, quantile: float, constants: ErrorConstants, limits: Triple
) -> np.ndarray:
    vector_count, evidence = (len(groups) + LANE_COUNT - 1) // LANE_COUNT, allocate_evidence(len(groups))
    terms = allocate_uninitialized_vectors(np.empty(vector_count, _TERMS))
    moments, result = np.empty((2, vector_count * LANE_COUNT)), np.empty((3, len(groups)))
    arguments = groups, constants, limits, evidence, moments, terms
    if aggregate == COUNT_AGGREGATE:  # A constant aggregate keeps the groups in registers.
        _estimate_groups(np.int64(COUNT_AGGREGATE), *arguments)
    elif aggregate == SUM_AGGREGATE:
        _estimate_groups(np.int64(SUM_AGGREGATE), *arguments)
    else:
        _estimate_groups(np.int64(AVG_AGGREGATE), *arguments)
    min_square = fit_count_scale(groups) if constants.evidence and aggregate != COUNT_AGGREGATE else 1.0
    dispersion = combine_evidence(evidence, moments[0], moments[1], min_square)
    _write_intervals(aggregate, moments, terms, dispersion, quantile, constants, limits, result)
    return result


@compile_inline
def _estimate_groups(
    aggregate: int,
    groups: np.ndarray,
    constants: ErrorConstants,
    limits: Triple,
    evidence: Evidence,
    moments: np.ndarray,
    terms: np.ndarray,
) -> None:
    """Fill `evidence`, `moments[(estimate, variance that the sample checks), group]` and the vectors of _TERMS."""
    for index in range(len(terms)):
        first, own = index * LANE_COUNT, terms[index]
        _prefetch_groups(groups, first)
        group = load_records(groups, first)
        estimate, variance = _estimate_aggregate(aggregate, group)
        independent_variance = group.independent_variances[aggregate]
        if aggregate == AVG_AGGREGATE:
            independent_variance /= (group.sums[VALID] + 1e-60) ** 2
        independent_variance = min(independent_variance, variance)
        variance, own.is_dispersed = variance - independent_variance, 0.0
        if constants.evidence:
            variance, own.is_dispersed = collect_evidence(aggregate, group, first, estimate, variance, evidence)
        store_vector(estimate, moments[0], first)
        store_vector(variance, moments[1], first)
        own.other_variance, own.valid_count = independent_variance, group.sums[VALID]
        own.low, own.high, own.rounding = _limit_aggregate(aggregate, group, limits)
        if aggregate != COUNT_AGGREGATE:
            own.other_variance += (constants.large_row * _bound_large_row(aggregate, group, limits)) ** 2


@compile_inline
def _estimate_aggregate(aggregate: int, group: Record) -> tuple[Vector, Vector]:
    """Return the estimate and its variance, without the sample."""
    sums, variance = group.sums, group.variances[aggregate] + group.biases[aggregate] ** 2
    if aggregate != AVG_AGGREGATE:
        return sums[SUM if aggregate == SUM_AGGREGATE else COUNT], variance
    inverse, count_variance, count_bias = 1 / (sums[VALID] + 1e-60), group.variances[0], group.biases[0]
    mean = sums[SUM] * inverse
    variance += abs(group.weighted_variances[1] - mean * (2 * group.weighted_variances[0] - mean * count_variance))
    variance += count_bias * abs(group.weighted_biases[1] - mean * (2 * group.weighted_biases[0] - mean * count_bias))
    # The mean of a group that may have far fewer rows than estimated varies as that of those few.
    low_share = 1 - math.sqrt(count_variance + count_bias**2) / (sums[COUNT] + TINY)
    low_count = max(low_share * sums[VALID], group.lows[VALID], 1)
    row_variance = abs(sums[SQUARE] * inverse - mean**2)
    return mean, variance * inverse**2 + row_variance * max(1 / low_count - inverse, 0)


@compile_inline
def _bound_rounding(group: Record, integer_step: float) -> Vector:
    """Return the error of adding in float64, or 0 if the sum is exact or as precise as a scan's."""
    magnitude = math.sqrt(abs(group.sums[SQUARE]) * group.sums[VALID])
    if integer_step:
        is_exact = magnitude < 2.0**53 * integer_step
    else:
        is_exact = abs(group.sums[SUM]) >= _MIN_UNCANCELLED_SHARE * magnitude
    rounding_count = min(group.highs[VALID] + _MIN_ROUNDING_COUNT, _MAX_ROUNDING_COUNT)
    return select_values(is_exact, 0, magnitude * 2.0**-53 * rounding_count)


@compile_inline
def _limit_aggregate(aggregate: int, group: Record, limits: Triple) -> tuple[Vector, Vector, Vector]:
    """Return the hard limits and the rounding error in them. Those of an average hold if there is a value."""
    (minimum, maximum, integer_step), rounding = limits, convert_like(0.0, group.lows[COUNT])
    if aggregate == COUNT_AGGREGATE:
        return group.lows[COUNT], group.highs[COUNT], rounding
    if integer_step or minimum < 0 < maximum:
        rounding = _bound_rounding(group, integer_step)
    low, high = group.lows[SUM] - rounding, group.highs[SUM] + rounding
    if aggregate == SUM_AGGREGATE:
        return low, high, rounding
    min_count, max_count = max(group.lows[VALID], 1), max(group.highs[VALID], 1)
    low, high = low / select_values(low > 0, max_count, min_count), high / select_values(high > 0, min_count, max_count)
    return min(max(low, minimum), maximum), max(min(high, maximum), minimum), rounding / min_count


@compile_inline
def _bound_large_row(aggregate: int, group: Record, limits: Triple) -> Vector:
    """Return the largest contribution of one row to SUM or AVG, if the group's sum rests on few rows."""
    total, largest = group.sums[SUM], max(-limits[0], limits[1])
    ratio = total**2 / (_FEW_ROWS_COUNT * abs(group.sums[SQUARE]) + TINY)
    contribution = min(abs(total), largest) / (1 + ratio**2)
    return contribution / (group.sums[VALID] + TINY) if aggregate == AVG_AGGREGATE else contribution


@compile_inline
def _write_intervals(
    aggregate: int,
    moments: np.ndarray,
    terms: np.ndarray,
    dispersion: float,
    quantile: float,
    constants: ErrorConstants,
    limits: Triple,
    result: np.ndarray,
) -> None:
    minimum, maximum, _ = limits
    for index in range(len(terms)):
        first, own = index * LANE_COUNT, terms[index]
        low, high = own.low, own.high
        center = min(max(load_vector(moments[0], first), low), high)
        size = center if aggregate == COUNT_AGGREGATE else own.valid_count
        margin = 1 + constants.small_group * _SMALL_GROUP_COUNT**2 / (_SMALL_GROUP_COUNT**2 + size**2)
        variance = load_vector(moments[1], first) * select_values(own.is_dispersed, dispersion, 1) + own.other_variance
        radius = quantile * (margin * math.sqrt(variance) + _MIN_DEVIATION_SHARE * (high - low)) + own.rounding + 1e-300
        # An estimate near the smallest possible value errs further upward than downward, and the reverse.
        below, above = center, np.inf
        if aggregate == AVG_AGGREGATE:
            below, above = center - minimum, maximum - center
        elif aggregate == SUM_AGGREGATE:
            below = abs(center - min(minimum, 0) * size) if maximum > 0 else np.inf
            above = abs(max(maximum, 0) * size - center) if minimum < 0 else np.inf
        lower = center - radius * (1 + constants.skew * radius / (above + radius))
        upper = center + radius * (1 + constants.skew * radius / (below + radius))
        store_vector(center, result[0], first)
        # An infinite variance gives NaN, which these comparisons replace with the hard limits.
        store_vector(select_values(lower > low, lower, low), result[1], first)
        store_vector(select_values(upper < high, upper, high), result[2], first)
