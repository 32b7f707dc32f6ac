"""The kernels that add points to groups: exactly, or as a ratio estimate within each stratum's exact totals.

A stratum is the rows of the keys that share a group's key columns. Arrays by kind follow the kinds of weights.py.
"""

from typing import NamedTuple

import numpy as np

from draftmark.model.cells.groups import Triple, add_errors, add_moments, add_triple
from draftmark.model.columns import NULL_VALUE
from draftmark.model.format.model import COUNT, SUM, VALID
from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.model.query.point_scan import OBSERVED, PRODUCTS, SAMPLED, SQUARES
from draftmark.model.simd.lanes import Record
from draftmark.model.weights import NEGATIVE, NOT_NULL, ONE, POSITIVE

_MAX_PRIOR_POINTS = 4.0  # The prior weighs at most this many of a group's own points, whatever other groups' values.
_PSEUDO_POINT_COUNT = (
    2.5  # Matching and other points that each variance includes, as Agresti and Coull's interval does.
)
_VARIANCE_MARGIN = 1.2  # Variances are themselves estimates, and the promise is a floor on coverage, not an average.
_LIMIT_DEVIATION_COUNT = 1.9  # No standard deviation need exceed the distance to the farther hard limit over this.
_TINY = 1e-300


class Pool(NamedTuple):
    totals: np.ndarray  # [stratum, kind]
    stratum_sums: np.ndarray  # [stratum, *SUMS_SHAPE]: of all points.
    group_indices: np.ndarray  # [stratum, combination of the other grouped columns]
    time_groups: np.ndarray  # Those that the rows can lie in.
    has_totals: np.ndarray  # [kind]. Without, the ratio is to the stratum's row count.
    max_contributions: np.ndarray  # [kind]: of one matching point.
    max_values: np.ndarray  # [kind]: of one matching row.
    is_whole: bool  # Whether every row of a stratum lies in its only group.


class _Ratio(NamedTuple):
    """The error of `estimate` is the sum over points of (multiplicity - 1) * scale * (matching - share * divisor)."""

    estimate: float
    low: float
    high: float
    share: float
    scale: float
    variance: float
    extra_variance: float  # That of the pseudo-points, or of the hard limits.


@compile_helper
def _add_estimate(group: Record, sums: Triple, magnitude: float, lows: Triple, highs: Triple) -> None:
    """`magnitude` is the sum of the absolute values."""
    square = magnitude * (magnitude / (sums[VALID] + 1e-30))
    add_moments(group.sums, sums[COUNT], sums[VALID], sums[SUM], square)
    add_moments(group.sampled, sums[COUNT], sums[VALID], sums[SUM], square)
    add_triple(group.lows, lows)
    add_triple(group.highs, highs)
    group.independent_count += sums[COUNT]


@compile_hot_kernel
def add_exact_points(indices: np.ndarray, time_groups: np.ndarray, values: np.ndarray, groups: np.ndarray) -> None:
    for point in range(len(values)):
        is_valid = values[point] != NULL_VALUE
        sums = 1.0, np.float64(is_valid), values[point] if is_valid else 0.0
        _add_estimate(groups[indices[point], time_groups[point]], sums, abs(sums[SUM]), sums, sums)


@compile_hot_kernel
def add_exact_count(row_count: float, index: int, groups: np.ndarray) -> None:
    sums = row_count, row_count, row_count
    _add_estimate(groups[index], sums, row_count, sums, sums)


@compile_hot_kernel
def add_totals(source: np.ndarray, keys: np.ndarray, strata: np.ndarray, kind: int, totals: np.ndarray) -> None:
    for index in range(len(keys)):
        totals[np.uint32(strata[index]), kind] += source[np.uint64(keys[index])]


@compile_helper
def _estimate_ratio(pool: Pool, stratum: int, sums: np.ndarray, prior_shares: np.ndarray, kind: int) -> _Ratio:
    has_total, row_count = pool.has_totals[kind], pool.totals[stratum, ONE]
    divisor_kind, multiplicity = kind if has_total else ONE, pool.max_contributions[ONE]
    total, divisors = pool.totals[stratum, divisor_kind], pool.stratum_sums[stratum]
    if (has_total and (pool.is_whole or total == 0)) or pool.max_values[kind] == 0:
        total *= pool.max_values[kind] > 0
        return _Ratio(total, total, total, 0.0, 0.0, 0.0, 0.0)
    high = min(total if has_total else np.inf, row_count * pool.max_values[kind])
    low, contribution = min(sums[OBSERVED, kind], high), pool.max_contributions[kind]
    mean_divisor = multiplicity * total / row_count
    prior_mass = min(max(contribution, mean_divisor), _MAX_PRIOR_POINTS * mean_divisor) if has_total else multiplicity
    inverse = 1 / (divisors[SAMPLED, divisor_kind] + prior_mass)
    share, scale = (sums[SAMPLED, kind] + prior_mass * prior_shares[kind]) * inverse, max(1.0, total * inverse)
    estimate = min(max(total * share, low), high)
    point_size = (sums[SQUARES, kind] + contribution**2) / (sums[SAMPLED, kind] + contribution + _TINY)
    if has_total:
        other_squares = max(divisors[SQUARES, kind] - sums[SQUARES, kind], 0.0)
        variance = (1 - share) ** 2 * sums[SQUARES, kind] + share * (share * other_squares)
        other_size = (other_squares + prior_mass**2) / (
            max(divisors[SAMPLED, kind] - sums[SAMPLED, kind], 0.0) + prior_mass
        )
        extra_variance = _PSEUDO_POINT_COUNT * (
            (1 - share) * point_size**2 + share * min(other_size, contribution) ** 2
        )
        extra_variance += (share * other_size) ** 2 * (other_size > contribution)
    else:
        variance = sums[SQUARES, kind] - share * (2 * sums[PRODUCTS, kind] - share * divisors[SQUARES, ONE])
        extra_variance = _PSEUDO_POINT_COUNT * (point_size**2 + (share * multiplicity) ** 2)
    variance, extra_variance = max(variance, 0.0) * scale**2, extra_variance * scale**2
    max_variance = (max(estimate - low, high - estimate) / _LIMIT_DEVIATION_COUNT) ** 2 / _VARIANCE_MARGIN
    if not variance + extra_variance < max_variance:
        return _Ratio(estimate, low, high, share, 0.0, 0.0, max_variance)
    return _Ratio(estimate, low, high, share, scale, variance, extra_variance)


@compile_helper
def _compute_covariance(pool: Pool, stratum: int, sums: np.ndarray, valid: _Ratio, part: _Ratio, kind: int) -> float:
    """Return the covariance of the count of values and the `part` of their sum that has the `kind`."""
    divisors, products = pool.stratum_sums[stratum], sums[PRODUCTS, kind]
    if pool.has_totals[kind]:
        other_products = max(divisors[PRODUCTS, kind] - products, 0.0)
        covariance = (1 - part.share) * (1 - valid.share) * products + part.share * valid.share * other_products
    else:
        squares = divisors[SQUARES, NOT_NULL if pool.has_totals[NOT_NULL] else ONE]
        covariance = (1 - valid.share) * products + part.share * (valid.share * squares - sums[SQUARES, NOT_NULL])
    return covariance * part.scale * valid.scale


@compile_helper
def _add_group(
    pool: Pool, stratum: int, sums: np.ndarray, prior_shares: np.ndarray, count_kind: int, group: Record
) -> None:
    count = _estimate_ratio(pool, stratum, sums, prior_shares, count_kind)
    valid = _estimate_ratio(pool, stratum, sums, prior_shares, np.int64(NOT_NULL))
    plus = _estimate_ratio(pool, stratum, sums, prior_shares, np.int64(POSITIVE))
    minus = _estimate_ratio(pool, stratum, sums, prior_shares, np.int64(NEGATIVE))
    estimates = count.estimate, valid.estimate, plus.estimate - minus.estimate
    lows, highs = (count.low, valid.low, plus.low - minus.high), (count.high, valid.high, plus.high - minus.low)
    _add_estimate(group, estimates, plus.estimate + minus.estimate, lows, highs)
    mean = min(max(estimates[SUM] / (valid.estimate + _TINY), -pool.max_values[NEGATIVE]), pool.max_values[POSITIVE])
    covariance = _compute_covariance(pool, stratum, sums, valid, plus, np.int64(POSITIVE))
    covariance -= _compute_covariance(pool, stratum, sums, valid, minus, np.int64(NEGATIVE))
    variance, extra, valid_extra = (
        plus.variance + minus.variance,
        plus.extra_variance + minus.extra_variance,
        mean**2 * valid.extra_variance,
    )
    residual_variance = max(variance - 2 * mean * covariance + mean**2 * valid.variance, 0.0)
    residual_variance += extra + valid_extra - np.sqrt(extra) * np.sqrt(valid_extra)
    variances = (
        _VARIANCE_MARGIN * (count.variance + count.extra_variance),
        _VARIANCE_MARGIN * (variance + extra),
        _VARIANCE_MARGIN * residual_variance,
    )
    add_errors(group, mean, variances, (0.0, 0.0, 0.0))


@compile_helper
def _measure_prior_shares(pool: Pool, sums: np.ndarray, shares: np.ndarray) -> None:
    """Fill the zeroed shares[combination, index in pool.time_groups, kind] with the ratios over all strata."""
    unlisted = len(sums) - 1
    for combination in range(shares.shape[0]):
        for index, time_group in enumerate(pool.time_groups):
            for kind in range(4):
                shares[combination, index, kind] = sums[unlisted, time_group, SAMPLED, kind] / shares.shape[0]
            for group in pool.group_indices[:, combination]:
                for kind in range(4 * (group != unlisted)):
                    shares[combination, index, kind] += sums[group, time_group, SAMPLED, kind]
    for kind in range(4):
        divisor_kind, divisor = kind if pool.has_totals[kind] else ONE, _TINY
        for stratum in range(len(pool.totals)):
            divisor += pool.stratum_sums[stratum, SAMPLED, divisor_kind]
        for combination in range(shares.shape[0]):
            for index in range(shares.shape[1]):
                shares[combination, index, kind] /= divisor


@compile_hot_kernel
def add_sample_estimates(
    pool: Pool, sums: np.ndarray, count_kind: int, prior_shares: np.ndarray, groups: np.ndarray
) -> None:
    """Estimate each group of each stratum, sampled or not, from `sums` [group, time group, *SUMS_SHAPE].

    A group with few points leans toward the ratio of all strata, for which `prior_shares` is zeroed scratch space.
    """
    _measure_prior_shares(pool, sums, prior_shares)
    for stratum in range(len(pool.totals)):
        for combination in range(pool.group_indices.shape[1]):
            group = pool.group_indices[stratum, combination]
            for index in range(len(pool.time_groups) * (group < len(groups) - 1)):
                time_group, shares = pool.time_groups[index], prior_shares[combination, index]
                _add_group(pool, stratum, sums[group, time_group], shares, count_kind, groups[group, time_group])
