"""Tests the groups' estimates against the retained sample, and combines the two."""

import numpy as np

from draftmark.model.cells.groups import AVG_AGGREGATE, COUNT_AGGREGATE
from draftmark.model.format.model import COUNT, SQUARE, SUM, VALID
from draftmark.model.simd.lanes import TINY, Record, compile_inline, compile_kernel

# The factors by which the error model may be too narrow for a whole query, and their prior probabilities.
_SCALES = np.array([1, 1.5, 2.2, 3.3, 5, 8, 13, 22, 40])
_PRIORS = _SCALES**-3 / (_SCALES**-3).sum()
_PRIOR_SQUARE = float(_PRIORS @ _SCALES**2)
_MAX_TESTED_GROUP_COUNT = 256
_MIN_TESTED_VARIANCE_RATIO = 1e-3
_CONTRADICTION_CHI_SQUARE = 14
_MIN_TESTED_SAMPLE_SIZE = 20
_LARGE_SAMPLE_SIZE = 100
_OUTLIER_CHI_SQUARE = 7
_LIKELY_VARIANCE_SHARE = 0.35  # The error model bounds awkward cases, so a typical error is smaller.
_AVERAGED_VARIANCE_SHARE = 0.6  # For the weight of the sample: between the least error, and at 1 the least width.


# What the sample says about one group. `size` is the expected number of sampled rows.
_EVIDENCE = np.dtype(
    [(name, "f8") for name in ("residual", "sample_variance", "observed_variance", "size", "independent_count")]
)


@compile_kernel
def combine_evidence(aggregate: int, groups: np.ndarray, estimates: np.ndarray, variances: np.ndarray) -> None:
    """Replace the `estimates` and `variances` of `groups` with their posteriors, given the sampled rows.

    Groups of different sizes err for different reasons, so three size classes are tested separately.
    """
    evidence, members, counts = (
        np.empty(len(groups), _EVIDENCE),
        np.empty((4, len(groups)), np.uint32),
        np.zeros(4, np.int64),
    )
    for index in range(len(groups)):
        group = groups[index]
        is_sampled = (
            group.sampled[COUNT] > group.independent_count or group.sums[COUNT] ** 2 > group.sample_variance / 4
        )
        if is_sampled and variances[index] > 0 and group.sample_variance > 0:
            variances[index] += _compare_sample(aggregate, groups[index], estimates[index], evidence[index])
            size = evidence[index].size
            size_class = (size >= _MIN_TESTED_SAMPLE_SIZE) + (size >= _LARGE_SAMPLE_SIZE)
            members[size_class, counts[size_class]] = index
            counts[size_class] += 1
        elif group.sample_variance > 0:  # No sampled row is expected or seen.
            members[3, counts[3]] = index
            counts[3] += 1
    for size_class, count in enumerate(counts[:3]):
        indices = members[size_class, :count]
        if size_class:
            tested = indices[:_MAX_TESTED_GROUP_COUNT]
            square = _fit_scale(tested, variances, evidence)
            _, common_error, common_variance = _fit_common_error(tested, variances, evidence, square)
        else:
            square, common_error, common_variance = _measure_dispersion(indices, variances, evidence), 0.0, 1.0
            for index in members[3, : counts[3] if square > 1 else 0]:
                variances[index] *= square
        for index in indices:
            loading = np.sqrt(variances[index] * (square - 1) / 2) if square > 1 else 0.0
            change, variances[index] = _update_group(
                evidence[index], variances[index], loading, common_error, common_variance
            )
            estimates[index] += change


@compile_inline
def _compare_sample(aggregate: int, group: Record, estimate: float, evidence: Record) -> float:
    """Write `evidence`. Return a further variance of an average whose count the sample contradicts."""
    sums, sampled, evidence.independent_count = group.sums, group.sampled, group.independent_count
    count = max(sums[COUNT] - group.independent_count, 1e-9 * sums[COUNT]) + TINY
    weight, inverse = max(group.sample_variance / count, 1), 1 / (sums[COUNT] + TINY)
    sampled_count = max(sampled[COUNT] - group.independent_count, 0)
    count_variance = weight * (count + sampled_count + weight) / 2
    if aggregate == COUNT_AGGREGATE:
        evidence.residual, evidence.size = sampled_count - count, count / weight
        evidence.sample_variance, evidence.observed_variance = count_variance, weight * sampled_count
        return 0.0
    mixture_share, center = count * inverse, estimate if aggregate == AVG_AGGREGATE else 0.0
    mean = sums[SUM] / (sums[VALID] + TINY)
    # Independent estimates have no variation in SQUARE, and their rows are in no sample.
    offset = (1 - mixture_share) * sums[VALID] * (mean - center) ** 2
    square = abs(sums[SQUARE] - center * (2 * sums[SUM] - center * sums[VALID]) - offset)
    sampled_square = abs(sampled[SQUARE] - center * (2 * sampled[SUM] - center * sampled[VALID]) - offset)
    evidence.size, evidence.observed_variance = mixture_share * sums[VALID] / weight, weight * sampled_square
    if aggregate != AVG_AGGREGATE:
        evidence.residual = sampled[SUM] - sums[SUM]
        evidence.sample_variance = weight * (max(square, sampled_square) + square * weight / count) + TINY
        return 0.0
    inverse = 1 / max(sampled[VALID], weight)
    evidence.residual = (sampled[SUM] - center * sampled[VALID]) * inverse
    evidence.size = min(evidence.size, sampled[VALID] / weight)
    expected_square = square * (sampled[VALID] + weight) / (sums[VALID] + TINY)
    evidence.sample_variance = weight * max(expected_square, sampled_square) * inverse**2 + TINY
    evidence.observed_variance *= inverse**2
    excess = (sampled_count - count) ** 2 - _CONTRADICTION_CHI_SQUARE * count_variance
    return square / (sums[VALID] + TINY) * excess / (sums[COUNT] + sampled[COUNT]) ** 2 if excess > 0 else 0.0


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
    # The sample says nothing about the errors of independent estimates, so it must not reduce their variance.
    if not is_outlier and (evidence.size < _MIN_TESTED_SAMPLE_SIZE or evidence.independent_count):
        return loading * common_error, variance + loading**2 * common_variance
    variance += is_outlier * residual**2
    likely_variance = variance - (1 - _AVERAGED_VARIANCE_SHARE) * own_variance
    gain = 1 / (1 + sample_variance / likely_variance)
    variance = (1 - gain) ** 2 * (variance + loading**2 * common_variance)
    return loading * common_error + gain * residual, variance + (gain**2 + 2 * is_outlier) * sample_variance


@compile_inline
def _measure_dispersion(indices: np.ndarray, variances: np.ndarray, evidence: np.ndarray) -> float:
    """Return the squared scale of the errors of groups with few sampled rows, from the pairs of rows in one group."""
    excess, information = 0.0, TINY
    for index in indices:
        item = evidence[index]
        weight = variances[index] / (variances[index] + item.sample_variance) ** 2
        excess += weight * (item.residual**2 - item.observed_variance)
        information += weight * variances[index]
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
