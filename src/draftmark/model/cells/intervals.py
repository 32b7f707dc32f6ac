"""Converts the sums and errors of groups to intervals."""

import numpy as np

from draftmark.model.cells.evidence import combine_evidence
from draftmark.model.cells.groups import AVG_AGGREGATE, COUNT_AGGREGATE, SUM_AGGREGATE, compute_row_squares
from draftmark.model.format.model import COUNT, SQUARE, SUM, VALID
from draftmark.model.simd.lanes import TINY, compile_inline, compile_kernel


@compile_kernel
def bound_aggregate(
    aggregate: int,
    groups: np.ndarray,
    relative_variances: np.ndarray,
    observed: np.ndarray,
    sample_rate: float,
    quantile: float,
    value_range: tuple[float, float],
) -> np.ndarray:
    """Return [(estimate, low, high), group]. `relative_variances` are those of each group's count, from cut fine bins.

    `observed` has the moments of each group's sampled rows. A `sample_rate` of 0 ignores them.
    """
    result, (variances, residuals, sample_variances, sizes) = np.empty((3, len(groups))), np.empty((4, len(groups)))
    estimates, inverse_rate = result[0], 1 / (sample_rate + 1e-12)
    for index in range(len(groups)):
        estimates[index], variances[index] = _compute_variance(aggregate, groups[index], relative_variances[index])
        total, square = _summarize_sample(aggregate, groups[index], observed[index], inverse_rate)
        residuals[index], sample_variances[index] = total - estimates[index], square * inverse_rate + TINY
        sizes[index] = groups[index].sums[COUNT if aggregate == COUNT_AGGREGATE else VALID] * sample_rate
    if sample_rate:
        combine_evidence(estimates, variances, residuals, sample_variances, sizes)
    for index in range(len(groups)):
        group, center, radius = groups[index], estimates[index], quantile * np.sqrt(variances[index])
        low, high = min(value_range[0], 0) * group.max_count, max(value_range[1], 0) * group.max_count
        if aggregate == COUNT_AGGREGATE:
            low, high = group.min_count, group.max_count
        elif aggregate == AVG_AGGREGATE:
            inverse, (low, high) = 1 / (group.sums[VALID] + TINY), value_range
            center, radius = (group.sums[SUM] + center) * inverse, (radius + TINY**0.5) * inverse
        center = min(max(center, low), high)
        result[0, index], result[1, index], result[2, index] = (
            center,
            max(center - radius, low),
            min(center + radius, high),
        )
    return result


@compile_inline
def _compute_variance(aggregate: int, group: np.void, relative_variance: float) -> tuple[float, float]:
    """Return the model's estimate and its variance."""
    sums, variance, bias = group.sums, group.variances[aggregate], group.biases[aggregate]
    variance += relative_variance * sums[COUNT] ** 2 * compute_row_squares(sums)[aggregate]
    if aggregate != AVG_AGGREGATE:
        return sums[SUM if aggregate == SUM_AGGREGATE else COUNT], variance + bias**2
    mean, count_variance, count_bias = sums[SUM] / (sums[VALID] + TINY), group.variances[0], group.biases[0]
    variance += abs(group.weighted_variances[1] - mean * (2 * group.weighted_variances[0] - mean * count_variance))
    variance += count_bias * abs(group.weighted_biases[1] - mean * (2 * group.weighted_biases[0] - mean * count_bias))
    return 0.0, variance + bias**2


@compile_inline
def _summarize_sample(aggregate: int, group: np.void, observed: np.ndarray, inverse_rate: float) -> tuple[float, float]:
    """Return the sample's estimate, and the sum of squares of the group's rows, by the model or the sample."""
    sums, row_square = group.sums, compute_row_squares(group.sums)[aggregate]
    if aggregate == COUNT_AGGREGATE:
        return observed[COUNT] * inverse_rate, (sums[COUNT] + (observed[COUNT] + 1) * inverse_rate) / 2
    mean = sums[SUM] / (sums[VALID] + TINY) if aggregate == AVG_AGGREGATE else 0.0
    total, square = (
        observed[SUM] - mean * observed[VALID],
        observed[SQUARE] - mean * (2 * observed[SUM] - mean * observed[VALID]),
    )
    return total * inverse_rate, max(row_square * sums[COUNT], square * inverse_rate) + row_square * inverse_rate
