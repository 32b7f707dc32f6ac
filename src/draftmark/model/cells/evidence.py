"""Tests the groups' estimates against the retained sample, and combines the two."""

from typing import NamedTuple

import numba
import numpy as np

from draftmark.model.cells.groups import AVG_AGGREGATE, COUNT_AGGREGATE
from draftmark.model.format.model import COUNT, SQUARE, SUM, VALID
from draftmark.model.simd.bits import count_trailing_zeros
from draftmark.model.simd.lanes import LANE_COUNT, TINY, WITHOUT_WRAPPERS, Record, compile_inline
from draftmark.model.simd.vector_memory import enumerate_lanes, get_lane, pack_flags
from draftmark.model.simd.vectors import Vector, allocate_vectors, convert_like, select_values

# The factors by which the error model may be too narrow for a whole query, and their prior probabilities.
_SCALES = np.array([1, 1.5, 2.2, 3.3, 5, 8, 13, 22, 40])
_PRIORS = _SCALES**-3 / (_SCALES**-3).sum()
_PRIOR_SQUARE = float(_PRIORS @ _SCALES**2)
_MAX_TESTED_GROUP_COUNT = 256
_MIN_TESTED_VARIANCE_RATIO = 1e-3
_MIN_VARIANCE_SHARE = 1e-6  # Of the mean square. A smaller variance may be rounding error.
_CONTRADICTION_CHI_SQUARE = 14
_MIN_TESTED_SAMPLE_SIZE = 20
_LARGE_SAMPLE_SIZE = 100
_OUTLIER_CHI_SQUARE = 7
# Unexpected rows inflate the sample's variance, so a residual is also tested against the expected variance.
_REFUTATION_CHI_SQUARE = 36
_MIN_REFUTING_CHI_SQUARE = 4  # Against the sample's variance, so that one or two large rows refute nothing.
_MAX_CHANCE_VARIANCE_RATIO = 4  # Of the sampled values to the model's. By Markov's inequality, larger ones are rare.
_LIKELY_VARIANCE_SHARE = 0.35  # The error model bounds awkward cases, so a typical error is smaller.
_AVERAGED_VARIANCE_SHARE = 0.6  # For the weight of the sample: between the least error, and at 1 the least width.


_EVIDENCE = np.dtype(
    [(name, "f8") for name in ("residual", "sample_variance", "size", "independent_count", "is_refuted")]
)
_SIZE_CLASS_COUNT = 3
_EXCESS, _INFORMATION = range(2)


class Evidence(NamedTuple):
    """Groups of different sizes err for different reasons, so three size classes are tested separately."""

    items: np.ndarray  # _EVIDENCE [group], of the `members` only.
    members: np.ndarray  # [size class, index]. Of the smallest class, only the possible outliers.
    counts: np.ndarray  # [size class]: of `members`.
    dispersion: np.ndarray  # The vectors [_EXCESS or _INFORMATION], over the whole smallest class.


class _Comparison(NamedTuple):
    """What the sample says about the group in each lane."""

    residual: Vector
    sample_variance: Vector
    observed_variance: Vector
    expected_variance: Vector  # Of `residual`, if the model is right.
    size: Vector  # The expected number of sampled rows.
    extra_variance: Vector  # Where the sample contradicts the variance of the values, or the count of an average.


@numba.njit(**WITHOUT_WRAPPERS)
def allocate_evidence(group_count: int) -> Evidence:
    members, counts = np.empty((_SIZE_CLASS_COUNT, group_count), np.uint32), np.zeros(_SIZE_CLASS_COUNT, np.int64)
    return Evidence(np.empty(group_count, _EVIDENCE), members, counts, allocate_vectors(np.empty(2)))


@compile_inline
def collect_evidence(
    aggregate: int, group: Record, first: int, estimate: Vector, variance: Vector, evidence: Evidence
) -> tuple[Vector, Vector]:
    """Add the groups from the index `first` on, which are the lanes of `group`, to `evidence`.

    Return their variance, and whether the result of `combine_evidence` must multiply it.
    """
    has_sample = group.sample_variance > 0
    if not pack_flags(has_sample):
        return variance, has_sample
    is_sampled = max(group.sampled[COUNT] > group.independent_count, group.sums[COUNT] ** 2 > group.sample_variance / 4)
    is_tested, item = is_sampled * has_sample * (variance > 0), _compare_sample(aggregate, group, estimate)
    is_tested *= enumerate_lanes() < len(evidence.items) - first
    variance = select_values(is_tested, variance + item.extra_variance, variance)
    size_class = (item.size >= _MIN_TESTED_SAMPLE_SIZE) + (item.size >= _LARGE_SAMPLE_SIZE)
    is_small, weight = is_tested * (size_class == 0), variance / (variance + item.sample_variance) ** 2
    evidence.dispersion[_EXCESS] += select_values(is_small, weight * (item.residual**2 - item.observed_variance), 0)
    evidence.dispersion[_INFORMATION] += select_values(is_small, weight * variance, 0)
    is_refuted = item.residual**2 > max(
        _REFUTATION_CHI_SQUARE * (variance + item.expected_variance), _MIN_REFUTING_CHI_SQUARE * item.sample_variance
    )
    is_possible_outlier = max(is_refuted, item.residual**2 > _OUTLIER_CHI_SQUARE * item.sample_variance)
    is_member = select_values(is_small, is_possible_outlier, is_tested)
    lanes = pack_flags(is_member)
    while lanes:
        lane, lanes = count_trailing_zeros(lanes), lanes & lanes - 1
        own, own_class = evidence.items[first + lane], int(get_lane(size_class, lane))
        own.residual, own.sample_variance = get_lane(item.residual, lane), get_lane(item.sample_variance, lane)
        own.size, own.independent_count = get_lane(item.size, lane), get_lane(group.independent_count, lane)
        own.is_refuted = get_lane(is_refuted, lane)
        evidence.members[own_class, evidence.counts[own_class]] = first + lane
        evidence.counts[own_class] += 1
    return variance, has_sample - is_member


@compile_inline
def combine_evidence(evidence: Evidence, estimates: np.ndarray, variances: np.ndarray, min_square: float) -> float:
    """Replace the `estimates` and `variances` of the members with their posteriors, given the sampled rows.

    Return the squared scale of the errors of the smallest class. That of the others is at least `min_square`.
    """
    dispersion = _measure_dispersion(evidence.dispersion)
    for size_class, count in enumerate(evidence.counts):
        indices = evidence.members[size_class, :count]
        square, common_error, common_variance = dispersion, 0.0, 1.0
        if size_class and count:
            tested = indices[:_MAX_TESTED_GROUP_COUNT]
            square = max(_fit_scale(tested, variances, evidence.items), min_square)
            _, common_error, common_variance = _fit_common_error(tested, variances, evidence.items, square)
        for index in indices:
            loading = np.sqrt(variances[index] * (square - 1) / 2) if square > 1 else 0.0
            change, variances[index] = _update_group(
                evidence.items[index], variances[index], loading, common_error, common_variance
            )
            estimates[index] += change
    return dispersion


@numba.njit(error_model="numpy", **WITHOUT_WRAPPERS)
def fit_count_scale(groups: np.ndarray) -> float:
    """Return the squared scale of the errors in the counts of the large `groups`.

    Sampled rows show a wrong count long before a wrong sum, and a model that passes the wrong rows errs in both.
    """
    items, variances, count = np.empty(_MAX_TESTED_GROUP_COUNT, _EVIDENCE), np.empty(_MAX_TESTED_GROUP_COUNT), 0
    for index in range(len(groups)):
        group = groups[index]
        if group.sums[COUNT] ** 2 > _MIN_TESTED_SAMPLE_SIZE * group.sample_variance > 0 and count < len(items):
            item = _compare_sample(np.int64(COUNT_AGGREGATE), group, group.sums[COUNT])
            items[count].residual, items[count].sample_variance = item.residual, item.sample_variance
            variance = group.variances[COUNT_AGGREGATE] - group.independent_variances[COUNT_AGGREGATE]
            variances[count] = max(variance, 0) + group.biases[COUNT_AGGREGATE] ** 2
            count += item.size >= _MIN_TESTED_SAMPLE_SIZE
    return _fit_scale(np.arange(count), variances, items)


@compile_inline
def _compare_sample(aggregate: int, group: Record, estimate: Vector) -> _Comparison:
    sums, sampled, zero = group.sums, group.sampled, convert_like(0.0, estimate)
    count = max(sums[COUNT] - group.independent_count, 1e-9 * sums[COUNT]) + TINY
    weight, inverse = max(group.sample_variance / count, 1), 1 / (sums[COUNT] + TINY)
    sampled_count = max(sampled[COUNT] - group.independent_count, 0)
    count_variance = weight * (count + sampled_count + weight) / 2 + group.cut_count**2
    if aggregate == COUNT_AGGREGATE:
        residual = sampled_count - count
        return _Comparison(residual, count_variance, weight * sampled_count, weight * count, count / weight, zero)
    mixture_share, center = count * inverse, estimate if aggregate == AVG_AGGREGATE else zero
    mean = sums[SUM] / (sums[VALID] + TINY)
    # Independent estimates have no variation in SQUARE, and their rows are in no sample.
    offset = (1 - mixture_share) * sums[VALID] * (mean - center) ** 2
    square = abs(sums[SQUARE] - center * (2 * sums[SUM] - center * sums[VALID]) - offset)
    sampled_square = abs(sampled[SQUARE] - center * (2 * sampled[SUM] - center * sampled[VALID]) - offset)
    size, observed_variance = mixture_share * sums[VALID] / weight, weight * sampled_square
    extra_variance = select_values(
        size >= _MIN_TESTED_SAMPLE_SIZE, _compute_variance_shortfall(group, mixture_share), 0
    )
    if aggregate != AVG_AGGREGATE:
        residual = sampled[SUM] - sums[SUM]
        sample_variance = weight * (max(square, sampled_square) + square * weight / count) + TINY
        sample_variance += (group.cut_count * sums[SUM] * inverse) ** 2
        return _Comparison(residual, sample_variance, observed_variance, weight * square, size, extra_variance)
    inverse, row_square = 1 / max(sampled[VALID], weight), square / (sums[VALID] + TINY)
    excess = (sampled_count - count) ** 2 - _CONTRADICTION_CHI_SQUARE * count_variance
    extra_variance /= (sums[VALID] + 1e-60) ** 2
    return _Comparison(
        (sampled[SUM] - center * sampled[VALID]) * inverse,
        weight * max(row_square * (sampled[VALID] + weight), sampled_square) * inverse**2 + TINY,
        observed_variance * inverse**2,
        weight * row_square * inverse,
        min(size, sampled[VALID] / weight),
        extra_variance + select_values(excess > 0, row_square * excess / (sums[COUNT] + sampled[COUNT]) ** 2, 0),
    )


@compile_inline
def _compute_variance_shortfall(group: Record, mixture_share: Vector) -> Vector:
    """Return the variance that the errors of a sum lack, if its sampled values vary far more than the model's.

    Those errors are proportional to the values' deviation, which no exact sum measures.
    """
    sums, sampled = group.sums, group.sampled
    mean, other_count = sums[SUM] / (sums[VALID] + TINY), (1 - mixture_share) * sums[VALID]
    square, sampled_square = (
        sums[SQUARE] - mean * sums[SUM],
        sampled[SQUARE] - mean * (2 * sampled[SUM] - mean * sampled[VALID]),
    )
    count_ratio = min(mixture_share * sums[VALID] / max(sampled[VALID] - other_count, TINY), 1)
    ratio = count_ratio * sampled_square / max(square, _MIN_VARIANCE_SHARE * abs(sums[SQUARE]), TINY)
    variance = group.variances[AVG_AGGREGATE] - group.independent_variances[AVG_AGGREGATE]
    variance = max(variance, 0) + group.biases[AVG_AGGREGATE] ** 2
    return select_values(ratio > _MAX_CHANCE_VARIANCE_RATIO, variance * (ratio - _MAX_CHANCE_VARIANCE_RATIO), 0)


@compile_inline
def _update_group(
    evidence: Record, own_variance: float, loading: float, common_error: float, common_variance: float
) -> tuple[float, float]:
    """Return the change of a group's estimate, and its new variance. It has `loading` times the common error."""
    variance, sample_variance = own_variance + loading**2, evidence.sample_variance
    residual, is_outlier = evidence.residual - loading * common_error, False
    if residual**2 > _OUTLIER_CHI_SQUARE * sample_variance:
        # The more precise the model is, the likelier it is that an outlier is the sample's.
        threshold = _OUTLIER_CHI_SQUARE + 2 * np.log1p(sample_variance / variance)
        is_outlier = residual**2 > threshold * (variance + sample_variance)
    if evidence.is_refuted and not is_outlier:
        variance += residual**2
    # The sample says nothing about the errors of independent estimates, so it must not reduce their variance.
    if not is_outlier and (evidence.size < _MIN_TESTED_SAMPLE_SIZE or evidence.independent_count):
        return loading * common_error, variance + loading**2 * common_variance
    variance += is_outlier * residual**2
    likely_variance = variance - (1 - _AVERAGED_VARIANCE_SHARE) * own_variance
    gain = 1 / (1 + sample_variance / likely_variance)
    variance = (1 - gain) ** 2 * (variance + loading**2 * common_variance)
    return loading * common_error + gain * residual, variance + (gain**2 + 2 * is_outlier) * sample_variance


@compile_inline
def _measure_dispersion(sums: np.ndarray) -> float:
    """Return the squared scale of the errors of groups with few sampled rows, from the pairs of rows in one group."""
    excess, information = 0.0, TINY
    for lane in range(LANE_COUNT):
        excess, information = excess + get_lane(sums[_EXCESS], lane), information + get_lane(sums[_INFORMATION], lane)
    square = excess / information / _LIKELY_VARIANCE_SHARE
    is_significant = square > 1 and excess**2 / (2 * information) > 2 + 2 * np.log(square)
    return square if is_significant else 1.0


@compile_inline
def _fit_scale(indices: np.ndarray, variances: np.ndarray, evidence: np.ndarray) -> float:
    """Return the posterior mean of the squared scale that the errors of the groups share, over its prior mean."""
    best, total, weighted_total = -np.inf, 0.0, 0.0
    for index, scale in enumerate(_SCALES):
        likelihood = _fit_common_error(indices, variances, evidence, scale**2)[0]
        decay, best = np.exp(min(best - likelihood, 0)), max(best, likelihood)
        weight = _PRIORS[index] * np.exp(likelihood - best)
        total, weighted_total = decay * total + weight, decay * weighted_total + weight * scale**2
    square = weighted_total / total / _PRIOR_SQUARE
    return square if square > 1 else 1.0


@compile_inline
def _fit_common_error(
    indices: np.ndarray, variances: np.ndarray, evidence: np.ndarray, square: float
) -> tuple[float, float, float]:
    """Return the log likelihood at the squared scale `square`, and the common error's posterior mean and variance.

    Half of the groups' variance beyond scale 1 is common to all of them.
    """
    deviance, projection, precision = 0.0, 0.0, 1.0
    for index in indices:
        item, excess = evidence[index], variances[index] * (square - 1) / 2
        if variances[index] > _MIN_TESTED_VARIANCE_RATIO * item.sample_variance:
            variance = variances[index] + excess + item.sample_variance
            deviance += np.log(variance) + item.residual**2 / variance
            projection += np.sqrt(excess) * item.residual / variance
            precision += excess / variance
    return -(deviance - projection**2 / precision + np.log(precision)) / 2, projection / precision, 1 / precision
