"""The kernels that add points to groups: exactly, or as a ratio estimate within each stratum's exact totals.

A stratum is the rows of the keys that share a group's key columns.
"""

from typing import NamedTuple

import numpy as np

from draftmark.model.cells.groups import Triple, add_errors, add_moments, add_triple, prefetch_group
from draftmark.model.columns import NULL_VALUE
from draftmark.model.format.model import COUNT, SUM, VALID
from draftmark.model.jit import compile_helper, compile_hot_kernel, compile_kernel
from draftmark.model.query.point_scan import FIELD_COUNT, OBSERVED, PRODUCTS, SAMPLED, SQUARES, TOTAL
from draftmark.model.simd.lanes import LANE_COUNT, Record, prefetch
from draftmark.model.simd.vector_memory import add_lanes_to_records, create_zero_record, gather_rows
from draftmark.model.simd.vectors import Vector, convert_like, select_values
from draftmark.model.weights import NEGATIVE, NOT_NULL, ONE, POSITIVE

_MAX_PRIOR_POINTS = 4.0  # The prior weighs at most this many of a group's own points, whatever other groups' values.
_PSEUDO_POINT_COUNT = 3.0  # Matching and other points that each variance includes, as in Agresti and Coull's interval.
_VARIANCE_MARGIN = 1.5  # Variances are themselves estimates, and the promise is a floor on coverage, not an average.
_LIMIT_DEVIATION_COUNT = 1.9  # No standard deviation need exceed the distance to the farther hard limit over this.
# If strata expect x matching points each, under 5% of them hide over 20x. Pseudo-points of 6x cover that.
_CONCENTRATION_FACTOR = 6.0
_MIN_PSEUDO_POINT_ROW_COUNT = 1.5
_CANCELLATION_SHARE = 1e-11  # A smaller difference of two sums is their rounding error.
_TINY = 1e-300
_PREFETCH_DISTANCE = 16
_SUMMED_BLOCK_SIZE = 64

# One for each kind of weights.py. `slot` indexes the sums; it is -1 for a weight that is zero. Without totals, the
# ratio is to the stratum's row count. The maxima are those of one matching point and of one matching row.
KIND = np.dtype([("slot", "i8"), ("has_totals", "i8"), ("max_contribution", "f8"), ("max_value", "f8")])

# The fields of the priors, over all strata: the ratio, a bound on it, and the size of the typical matching point.
_SHARE, _POINT_SIZE, _MAX_SHARE = range(3)


class Pool(NamedTuple):
    strata: np.ndarray  # [stratum, slot, field]: of all points.
    group_indices: np.ndarray  # [combination of the other grouped columns, stratum]
    time_groups: np.ndarray  # Those that the rows can lie in.
    kinds: np.ndarray  # KIND
    is_whole: bool  # Whether every row of a stratum lies in its only group.


class _Cells(NamedTuple):
    """One group of one stratum in each lane. Each array ends with the axes [slot, field]."""

    sums: np.ndarray
    strata: np.ndarray
    priors: np.ndarray
    offsets: np.ndarray  # [(each of those arrays, the groups), lane]: flat. An unused lane has the group -1.


class _Ratio(NamedTuple):
    """The error of `estimate` is the sum over points of (multiplicity - 1) * scale * (matching - share * divisor)."""

    estimate: Vector
    low: Vector
    high: Vector
    share: Vector
    scale: Vector
    variance: Vector
    extra_variance: Vector  # That of the pseudo-points and the prior, or of the hard limits.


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


@compile_helper
def _get_total(stratum: np.ndarray, kind: Record) -> float:
    return stratum[kind.slot, TOTAL] if kind.slot >= 0 else 0.0


@compile_hot_kernel
def add_whole_strata(fields: tuple, counts_values: bool, groups: np.ndarray) -> None:
    """Add the totals of the Pool of `fields`, which `is_whole` and has totals of every kind."""
    pool = Pool(*fields)
    for index, group in enumerate(pool.group_indices[0]):
        if group < len(groups) - 1:
            stratum, kinds = pool.strata[index], pool.kinds
            plus, minus = _get_total(stratum, kinds[POSITIVE]), _get_total(stratum, kinds[NEGATIVE])
            valid_count = _get_total(stratum, kinds[NOT_NULL])
            sums = valid_count if counts_values else stratum[0, TOTAL], valid_count, plus - minus
            _add_estimate(groups[group, pool.time_groups[0]], sums, plus + minus, sums, sums)


@compile_hot_kernel
def subtract_from_strata(strata: np.ndarray, sums: np.ndarray) -> None:
    """Replace the sums[item, field] of some points with those of the other points of `strata`, which has that shape.

    Strata lack OBSERVED, so it becomes its lower bound by the Cauchy-Schwarz inequality.
    """
    for item in range(len(sums)):
        sampled = strata[item, SAMPLED] - sums[item, SAMPLED]
        rounding = _CANCELLATION_SHARE * (strata[item, SAMPLED] + strata[item, PRODUCTS])
        for field in range(OBSERVED):
            sums[item, field] = max(strata[item, field] - sums[item, field], 0.0) if sampled > rounding else 0.0
        low = max(sampled - rounding, 0.0)
        sums[item, OBSERVED] = low * (low / (abs(sampled) + sums[item, PRODUCTS] + rounding + _TINY))


@compile_helper
def _read_sums(cells: _Cells, slot: int) -> tuple[Vector, ...]:
    return gather_rows(cells.sums, cells.offsets[0], slot * FIELD_COUNT)


@compile_helper
def _read_strata(cells: _Cells, slot: int) -> tuple[Vector, ...]:
    return gather_rows(cells.strata, cells.offsets[1], slot * FIELD_COUNT)


@compile_helper
def _read_priors(cells: _Cells, slot: int) -> tuple[Vector, ...]:
    return gather_rows(cells.priors, cells.offsets[2], slot * FIELD_COUNT)


@compile_helper
def _estimate_ratio(pool: Pool, cells: _Cells, kind: Record, row_count: Vector, pseudo_point_count: Vector) -> _Ratio:
    zero = convert_like(0.0, row_count)
    if kind.slot < 0:
        return _Ratio(zero, zero, zero, zero, zero, zero, zero)
    divisors = _read_strata(cells, kind.slot * kind.has_totals)
    total, multiplicity = divisors[TOTAL], pool.kinds[ONE].max_contribution
    if kind.has_totals and pool.is_whole:
        return _Ratio(total, total, total, zero, zero, zero, zero)
    sums, prior = _read_sums(cells, kind.slot), _read_priors(cells, kind.slot)
    high, prior_mass = row_count * kind.max_value, multiplicity * total / row_count
    if kind.has_totals:
        high, prior_mass = min(total, high), min(max(kind.max_contribution, prior_mass), _MAX_PRIOR_POINTS * prior_mass)
    low, inverse = min(sums[OBSERVED], high), 1 / (divisors[SAMPLED] + prior_mass)
    share, scale = (sums[SAMPLED] + prior_mass * prior[_SHARE]) * inverse, max(1.0, total * inverse)
    share = select_values(total, share, 0)
    estimate = min(max(total * share, low), high)
    prior_size = max(prior[_POINT_SIZE], min(prior_mass, kind.max_contribution) * kind.has_totals)
    # A point that was certain to be sampled stands for no other row, and so says nothing about their size.
    point_size = (sums[SQUARES] + prior_size**2) / (abs(sums[SAMPLED] - sums[OBSERVED]) + prior_size + _TINY)
    if kind.has_totals:
        other_squares = abs(divisors[SQUARES] - sums[SQUARES])
        other_size = (other_squares + prior_mass**2) / (abs(divisors[SAMPLED] - sums[SAMPLED]) + prior_mass)
        variance = (1 - share) ** 2 * sums[SQUARES] + share * (share * other_squares)
        pseudo_square = ((1 - share) * point_size) ** 2 + (share * other_size) ** 2
    else:
        variance = abs(sums[SQUARES] - share * (2 * sums[PRODUCTS] - share * divisors[SQUARES]))
        pseudo_square = point_size**2 + (share * multiplicity) ** 2
    variance, extra_variance = variance * scale**2, pseudo_point_count * pseudo_square * scale**2
    extra_variance += (scale * prior_mass * (prior[_SHARE] - share)) ** 2  # The prior's shift of the estimate.
    max_variance = max(estimate - low, high - estimate) ** 2 * (1 / _LIMIT_DEVIATION_COUNT**2 / _VARIANCE_MARGIN)
    is_useful = variance + extra_variance < max_variance  # It is false for a total of 0.
    scale, variance = select_values(is_useful, scale, 0), select_values(is_useful, variance, 0)
    return _Ratio(estimate, low, high, share, scale, variance, select_values(is_useful, extra_variance, max_variance))


@compile_helper
def _compute_covariance(pool: Pool, cells: _Cells, valid: _Ratio, part: _Ratio, kind: Record) -> Vector:
    """Return the covariance of the count of values and the `part` of their sum that has the `kind`."""
    scale, valid_slot = part.scale * valid.scale, pool.kinds[NOT_NULL].slot
    if min(kind.slot, valid_slot) < 0:
        return convert_like(0.0, scale)
    products = _read_sums(cells, kind.slot)[PRODUCTS]
    if kind.has_totals:
        other_products = max(_read_strata(cells, kind.slot)[PRODUCTS] - products, 0.0)
        covariance = (1 - part.share) * (1 - valid.share) * products + part.share * valid.share * other_products
    else:
        squares = valid.share * _read_strata(cells, 0)[SQUARES] - _read_sums(cells, valid_slot)[SQUARES]
        covariance = (1 - valid.share) * products + part.share * squares
    return select_values(scale, covariance * scale, 0)


@compile_helper
def _compute_sign_covariance(pool: Pool, cells: _Cells, plus: _Ratio, minus: _Ratio) -> Vector:
    """Return the covariance of a sum's two parts. With totals of their own, they rest on different points."""
    scale, positive, negative = plus.scale * minus.scale, pool.kinds[POSITIVE], pool.kinds[NEGATIVE]
    if min(positive.slot, negative.slot) < 0 or positive.has_totals:
        return convert_like(0.0, scale)
    squares = minus.share * _read_strata(cells, 0)[SQUARES] - _read_sums(cells, negative.slot)[PRODUCTS]
    covariance = plus.share * squares - minus.share * _read_sums(cells, positive.slot)[PRODUCTS]
    return select_values(scale, covariance * scale, 0)


@compile_helper
def _add_cells(pool: Pool, cells: _Cells, counts_values: bool, groups: np.ndarray) -> None:
    kinds, row_count, group = pool.kinds, _read_strata(cells, 0)[TOTAL], create_zero_record(groups)
    hidden_count = _CONCENTRATION_FACTOR * _read_priors(cells, 0)[_MAX_SHARE] * row_count
    hidden_point_count = max(hidden_count, _MIN_PSEUDO_POINT_ROW_COUNT) * (1 / kinds[ONE].max_contribution)
    sizes = row_count, _PSEUDO_POINT_COUNT * min(hidden_point_count, 1.0) ** 2
    count = valid = _estimate_ratio(pool, cells, kinds[NOT_NULL if counts_values else ONE], *sizes)
    if kinds[NOT_NULL].slot and not counts_values:
        valid = _estimate_ratio(pool, cells, kinds[NOT_NULL], *sizes)
    plus = _estimate_ratio(pool, cells, kinds[POSITIVE], *sizes)
    minus = _estimate_ratio(pool, cells, kinds[NEGATIVE], *sizes)
    estimates = count.estimate, valid.estimate, plus.estimate - minus.estimate
    lows, highs = (count.low, valid.low, plus.low - minus.high), (count.high, valid.high, plus.high - minus.low)
    _add_estimate(group, estimates, plus.estimate + minus.estimate, lows, highs)
    mean = min(max(estimates[SUM] / (valid.estimate + _TINY), -kinds[NEGATIVE].max_value), kinds[POSITIVE].max_value)
    covariance = _compute_covariance(pool, cells, valid, plus, kinds[POSITIVE])
    covariance -= _compute_covariance(pool, cells, valid, minus, kinds[NEGATIVE])
    variance, extra = plus.variance + minus.variance, plus.extra_variance + minus.extra_variance
    variance = max(variance - 2 * _compute_sign_covariance(pool, cells, plus, minus), 0.0)
    residual_variance = max(variance - 2 * mean * covariance + mean**2 * valid.variance, 0.0)
    variances = (
        _VARIANCE_MARGIN * (count.variance + count.extra_variance),
        _VARIANCE_MARGIN * (variance + extra),
        _VARIANCE_MARGIN * (residual_variance + max(extra, mean**2 * valid.extra_variance)),
    )
    add_errors(group, mean, variances, (0.0, 0.0, 0.0))
    add_triple(group.independent_variances, variances)
    add_lanes_to_records(group, 0, 4, groups, cells.offsets[3])


@compile_helper
def _sum_fields(sums: np.ndarray, first: int, stride: int, count: int, totals: np.ndarray) -> None:
    """Set totals[slot, field] to the sum of `count` such arrays in `sums`, from the flat index `first` on."""
    totals[:] = 0
    for start in range(0, count, _SUMMED_BLOCK_SIZE):
        for slot in range(len(totals)):
            sampled = squares = observed = 0.0
            for item in range(start, min(start + _SUMMED_BLOCK_SIZE, count)):
                offset = first + item * stride + slot * FIELD_COUNT
                prefetch(sums, offset + _SUMMED_BLOCK_SIZE * stride)
                sampled, squares = sampled + sums.flat[offset + SAMPLED], squares + sums.flat[offset + SQUARES]
                observed += sums.flat[offset + OBSERVED]
            totals[slot, SAMPLED] += sampled
            totals[slot, OBSERVED] += observed
            totals[slot, SQUARES] += squares


@compile_helper
def _measure_priors(pool: Pool, sums: np.ndarray, divisors: np.ndarray, priors: np.ndarray) -> None:
    """Fill priors[combination, index in pool.time_groups, slot, field]. divisors[slot, field] is scratch space."""
    stratum_count, size = len(pool.strata), divisors.size
    _sum_fields(pool.strata, 0, size, stratum_count, divisors)
    for combination in range(len(priors)):
        for index, time_group in enumerate(pool.time_groups):
            first, totals = (
                (combination * stratum_count * sums.shape[1] + time_group) * size,
                priors[combination, index],
            )
            _sum_fields(sums, first, sums.shape[1] * size, stratum_count, totals)
            for kind_index, kind in enumerate(pool.kinds):
                if kind.slot >= (kind_index != ONE):
                    prior, contribution = totals[kind.slot], kind.max_contribution
                    sampled, squares, unobserved = prior[SAMPLED], prior[SQUARES], abs(prior[SAMPLED] - prior[OBSERVED])
                    divisor = divisors[kind.slot * kind.has_totals, SAMPLED] + _TINY
                    prior[_SHARE], prior[_MAX_SHARE] = sampled / divisor, (sampled + 3 * contribution) / (divisor + 1)
                    prior[_POINT_SIZE] = (squares + contribution**2) / (unobserved + contribution + _TINY)


@compile_kernel
def add_sample_estimates(fields: tuple, sums: np.ndarray, counts_values: bool, groups: np.ndarray) -> None:
    """Estimate each group of the Pool of `fields` from sums[flat index of `group_indices`, time group, slot, field].

    A group with few points leans toward the ratio of all strata.
    """
    pool = Pool(*fields)
    priors = np.zeros((len(pool.group_indices), len(pool.time_groups), sums.shape[2], FIELD_COUNT))
    _measure_priors(pool, sums, np.empty(sums.shape[2:]), priors)
    _add_all_cells(pool, _Cells(sums, pool.strata, priors, np.zeros((4, LANE_COUNT), np.int64)), counts_values, groups)


@compile_helper
def _add_all_cells(pool: Pool, cells: _Cells, counts_values: bool, groups: np.ndarray) -> None:
    (combination_count, stratum_count), time_group_count = pool.group_indices.shape, groups.shape[1]
    size, offsets = cells.sums.shape[2] * FIELD_COUNT, cells.offsets
    combination = stratum = index = 0
    while stratum_count and combination < combination_count:
        lane = 0
        while lane < LANE_COUNT and combination < combination_count:
            indices, time_group = pool.group_indices[np.uint64(combination)], pool.time_groups[np.uint64(index)]
            group, later = indices[np.uint64(stratum)], min(stratum + _PREFETCH_DISTANCE, stratum_count - 1)
            is_listed = group < len(groups) - 1 and pool.strata[np.uint64(stratum), 0, TOTAL] > 0
            if is_listed:
                prefetch_group(groups, indices[np.uint64(later)] * time_group_count + time_group, 4)
                offsets[0, lane] = ((combination * stratum_count + stratum) * time_group_count + time_group) * size
                offsets[1, lane] = stratum * size
                offsets[2, lane] = (combination * len(pool.time_groups) + index) * size
                offsets[3, lane] = group * time_group_count + time_group
                lane, index = lane + 1, index + 1
            if index == len(pool.time_groups) or not is_listed:
                stratum, index = stratum + 1, 0
            if stratum == stratum_count:
                combination, stratum = combination + 1, 0
        offsets[3, lane:] = -1
        _add_cells(pool, cells, counts_values, groups)
