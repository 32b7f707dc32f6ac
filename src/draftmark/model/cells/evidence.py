"""Tests the groups' estimates against the retained sample, and combines the two."""

import numpy as np

from draftmark.model.format.bins import FineBins
from draftmark.model.format.model import COUNT, MOMENT_COUNT, SQUARE, SUM, VALID
from draftmark.model.simd.lanes import TINY, compile_kernel

CERTAIN = MOMENT_COUNT  # After the sampled rows' moments: the number of them that certainly pass.

# The factors by which the error model may be too narrow for a whole query, and their prior probabilities.
_SCALES = np.array([1, 1.5, 2.2, 3.3, 5, 8, 13, 22, 40])
_PRIORS = _SCALES**-3 / (_SCALES**-3).sum()
_MAX_TESTED_GROUP_COUNT = 256
_MIN_TESTED_SAMPLE_SIZE = 20
_LARGE_SAMPLE_SIZE = 100
_OUTLIER_CHI_SQUARE = 7
_LIKELY_VARIANCE_SHARE = 0.35  # The error model bounds awkward cases, so a typical error is smaller.


@compile_kernel
def multiply_shares(weights: np.ndarray, bins: np.ndarray, shares: np.ndarray) -> None:
    for row in range(len(weights)):
        weights[row] *= shares[bins[row]]


@compile_kernel
def append_digits(ids: np.ndarray, base: int, codes: np.ndarray, rows: np.ndarray) -> None:
    for index, row in enumerate(rows):
        ids[index] = ids[index] * base + codes[row]


@compile_kernel
def select_rows(weights: np.ndarray, bounds: np.ndarray, segment_groups: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the rows with a positive weight within `bounds[segment, (first, stop)]`, and their time groups."""
    rows, time_groups, count = np.empty(len(weights) + 1, np.uint32), np.empty(len(weights), np.uint32), 0
    for segment, group in enumerate(segment_groups):
        first_count = count
        for row in range(np.uint64(bounds[segment, 0]), np.uint64(bounds[segment, 1])):
            rows[np.uint64(count)] = row
            count += weights[row] > 0
        time_groups[first_count:count] = group
    return rows[:count], time_groups[:count]


@compile_kernel
def add_sampled_rows(
    rows: np.ndarray,
    weights: np.ndarray,
    measure_bins: np.ndarray | None,
    statistics: FineBins | None,
    row_groups: np.ndarray,
    time_groups: np.ndarray,
    observed: np.ndarray,
) -> None:
    """Add to `observed[group, time group, moment or CERTAIN]`. A row's value is the mean of its fine bin."""
    if statistics is not None:
        means, squares = statistics.sums / (statistics.counts + TINY), statistics.squares / (statistics.counts + TINY)
    for index, row in enumerate(rows):
        group, time_group, weight = np.uint32(row_groups[index]), time_groups[index], weights[row]
        observed[group, time_group, COUNT] += weight
        observed[group, time_group, CERTAIN] += weight == 1
        if statistics is not None and measure_bins is not None:
            observed[group, time_group, VALID] += weight * (measure_bins[row] > 0)
            observed[group, time_group, SUM] += weight * means[measure_bins[row]]
            observed[group, time_group, SQUARE] += weight * squares[measure_bins[row]]


@compile_kernel
def combine_evidence(
    estimates: np.ndarray, variances: np.ndarray, residuals: np.ndarray, sample_variances: np.ndarray, sizes: np.ndarray
) -> None:
    """Replace `estimates` and `variances` with their posteriors, given the sample's estimates less them, `residuals`.

    `sizes` are the expected numbers of sampled rows. Small and large groups err for different reasons.
    """
    for is_large in (False, True):
        groups = np.flatnonzero(((sizes >= _LARGE_SAMPLE_SIZE) == is_large) & (variances > 0))
        _combine_groups(groups, estimates, variances, residuals, sample_variances, sizes)


@compile_kernel
def _combine_groups(
    groups: np.ndarray,
    estimates: np.ndarray,
    variances: np.ndarray,
    residuals: np.ndarray,
    sample_variances: np.ndarray,
    sizes: np.ndarray,
) -> None:
    """The errors of `groups` share an unknown scale. Half of their variance beyond scale 1 is common to all."""
    is_tested = (sizes[groups] >= _MIN_TESTED_SAMPLE_SIZE) & (variances[groups] > 1e-3 * sample_variances[groups])
    tested, log_weights = groups[is_tested][:_MAX_TESTED_GROUP_COUNT], np.log(_PRIORS)
    for index, scale in enumerate(_SCALES):
        log_weights[index] += _fit_common_error(tested, variances, residuals, sample_variances, scale**2)[0]
    weights = np.exp(log_weights - log_weights.max())
    square = max((weights * _SCALES**2).sum() / weights.sum() / (_PRIORS * _SCALES**2).sum(), 1)
    _, common_error, common_variance = _fit_common_error(tested, variances, residuals, sample_variances, square)
    for group in groups:
        loading, sample_variance = np.sqrt(variances[group] * (square - 1) / 2), sample_variances[group]
        variance, residual = variances[group] + loading**2, residuals[group] - loading * common_error
        # The more precise the model is, the likelier it is that an outlier is the sample's.
        threshold = (
            _OUTLIER_CHI_SQUARE + 2 * np.log1p(sample_variance / variance)
            if residual**2 > _OUTLIER_CHI_SQUARE * sample_variance
            else np.inf
        )
        is_outlier = residual**2 > threshold * (variance + sample_variance)
        variance += is_outlier * residual**2
        likely_variance = variance - (1 - _LIKELY_VARIANCE_SHARE) * variances[group]
        is_used = is_outlier or sizes[group] >= _MIN_TESTED_SAMPLE_SIZE
        gain = is_used * likely_variance / (likely_variance + sample_variance)
        estimates[group] += loading * common_error + gain * residual
        variances[group] = (1 - gain) ** 2 * (variance + loading**2 * common_variance)
        variances[group] += (gain**2 + 2 * is_outlier) * sample_variance


@compile_kernel
def _fit_common_error(
    groups: np.ndarray, variances: np.ndarray, residuals: np.ndarray, sample_variances: np.ndarray, square: float
) -> tuple[float, float, float]:
    """Return the log likelihood at the squared scale `square`, and the common error's posterior mean and variance."""
    deviance, projection, precision = 0.0, 0.0, 1.0
    for group in groups:
        excess = variances[group] * (square - 1) / 2
        variance = variances[group] + excess + sample_variances[group]
        deviance += np.log(variance) + residuals[group] ** 2 / variance
        projection += np.sqrt(excess) * residuals[group] / variance
        precision += excess / variance
    return -(deviance - projection**2 / precision + np.log(precision)) / 2, projection / precision, 1 / precision
