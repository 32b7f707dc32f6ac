"""The cells of the smallest keys, which have no time buckets and share the table's mixture.

Most keys are such, so their errors are polynomials in their row count, with one set of coefficients for a whole tier.
"""

import math
from typing import NamedTuple

import numpy as np

from draftmark.model.cells.cell import compute_misplaced_error, compute_moved_squares, limit_moments
from draftmark.model.cells.grid_access import locate_values
from draftmark.model.cells.groups import (
    GROUP_PREFETCH_DISTANCE,
    add_errors,
    add_estimate,
    add_triple,
    prefetch_group,
)
from draftmark.model.cells.request import Request
from draftmark.model.cells.time_groups import ROWS
from draftmark.model.cells.time_slices import Totals, compute_rounding_variance, compute_shared_variation
from draftmark.model.format.model import COUNT, SUM, TOTALS, VALID
from draftmark.model.simd.lanes import LANE_COUNT, TINY, Record, compile_inline
from draftmark.model.simd.vector_memory import add_lanes_to_records, create_zero_record, enumerate_lanes, gather_vector
from draftmark.model.simd.vectors import Vector, convert_like

_EXCESS_CHI_SQUARE = 5


class KeyRates(NamedTuple):
    """What the mixture and the profile say about one key over all time."""

    share: float  # Of its rows that pass.
    max_passing_count: float
    max_failing_count: float
    valid_share: float  # Of all its rows.
    valid_ratio: float  # The valid share of its passing rows, divided by `valid_share`.
    mean: float
    variance: float
    passing_mean: float
    passing_variance: float
    distance: float  # From `measure_key_distances`.


class PassRate(NamedTuple):
    """The share of a key's n rows in one time group that pass the filters."""

    share: float
    noise: float  # The variance of the passing rows is noise * n + dependence * n^2.
    dependence: float
    squared_bias: float  # Divided by n^2.


@compile_inline
def compute_excess_variance(request: Request, rates: KeyRates, totals: Totals, share: float) -> float:
    """Return the variance of the `share` of one bucket's sum, if its excess over the mixture's is one incident."""
    square = (totals.total - totals.valid_count * rates.mean) ** 2
    if request.grouped_time_share or not request.is_targeted:
        square -= (
            _EXCESS_CHI_SQUARE * rates.variance * totals.valid_count * (1 + request.dependence**2 * totals.valid_count)
        )
    return (request.constants.key_excess * (1 - share)) ** 2 * max(square, 0)


@compile_inline
def compute_attribution_error(request: Request, rates: KeyRates, excess: float) -> float:
    """Return the standard deviation of the passing rows' mean, if the key's mean exceeds the mixture's by `excess`.

    The estimate divides the excess by variance. It may as well follow the standard deviations, or the means.
    """
    slope = min(rates.passing_variance / rates.variance, 1)
    other_slope = max(math.sqrt(slope), min(abs(rates.passing_mean) / (abs(rates.mean) + TINY), 1))
    return request.constants.excess_attribution * (other_slope - slope) * abs(excess)


@compile_inline
def _gather_totals(
    request: Request, tier: Record, keys: np.ndarray, first: int, has_totals: bool, is_exact: bool
) -> Totals:
    """Return the vectors of the `keys` from the position `first` on, over all time."""
    marginals, weights = request.marginals, request.filters.weights
    row_count = gather_vector(marginals.row_counts, 0, 1, keys, first)
    valid_count = total = rounding_variance = convert_like(0.0, row_count)
    if has_totals:
        valid_count = _gather_weight(request, tier, keys, first, weights[VALID])
        total = _gather_weight(request, tier, keys, first, weights[SUM])
    if has_totals and not is_exact:
        deviations = marginals.rounding_deviations
        deviation = gather_vector(deviations, weights[SUM], deviations.shape[1], keys, first)
        rounding_variance = compute_rounding_variance(request, deviation) * row_count
    return Totals(int(has_totals), row_count, valid_count, total, rounding_variance)


@compile_inline
def _gather_weight(request: Request, tier: Record, keys: np.ndarray, first: int, weight: int) -> Vector:
    """Return the sums of `weight` over all time for the `keys` from the position `first` on, or 0 without totals."""
    if tier.first_key < request.exact_totals.shape[1]:
        return gather_vector(request.exact_totals, weight * request.exact_totals.shape[1], 1, keys, first)
    total, bucket_count = 0.0 * enumerate_lanes(), tier.bucket_counts[TOTALS]
    for bucket in range(bucket_count):
        offset = locate_values(tier, TOTALS, 0, weight, bucket)
        total += gather_vector(request.marginals.totals, offset, bucket_count, keys, first)
    return total


@compile_inline
def measure_key_distances(request: Request, tier: Record, keys: np.ndarray, first: int) -> Vector:
    """Return how far the totals of the `keys` from `first` on show them to differ from the table in a filtered column.

    That is the squared standardized distance of their means, or the change of the pass rate that their NULLs cause,
    each beyond noise and up to 1.
    """
    distance = 0.0 * enumerate_lanes()
    for index, weights in enumerate(request.filters.column_weights):
        if weights[SUM]:
            (mean, variance, valid_share, null_effect), count = (
                request.filters.column_moments[index],
                _gather_weight(request, tier, keys, first, weights[VALID]),
            )
            square = (_gather_weight(request, tier, keys, first, weights[SUM]) - count * mean) ** 2 / (variance + TINY)
            distance = max(distance, (square - _EXCESS_CHI_SQUARE * count) / max(count, 1) ** 2)
            if weights[VALID]:
                row_count = _gather_weight(request, tier, keys, first, weights[COUNT])
                noise = _EXCESS_CHI_SQUARE * row_count * valid_share * (1 - valid_share)
                square = max((count - row_count * valid_share) ** 2 - noise, 0)
                distance = max(distance, abs(null_effect) * math.sqrt(square) / max(row_count, 1))
    return min(distance, 1)


@compile_inline
def compute_concentration_variance(request: Request, correlation: float, share: float) -> float:
    """Return the least variance of a key's passing `share`, if the outcomes of its rows have this `correlation`.

    An interval must hold if its group has rows. One passing row raises the expected share by `rise`.
    """
    rise = correlation * (1 - share)
    return request.group_ratio * (request.constants.concentration * rise) ** 2


@compile_inline
def add_small_keys(
    request: Request,
    tier_index: int,
    keys: np.ndarray,
    rates: KeyRates,
    pass_rate: PassRate,
    mean_change: float,
    time_group: int,
    key_groups: np.ndarray,
    groups: np.ndarray,
    scratch: np.ndarray,
) -> None:
    """Add the cells of one tier's `keys` in one time group, whose mean differs by `mean_change` from the table's.

    `scratch` has LANE_COUNT integers.
    """
    marginals, constants, weights, scale = request.marginals, request.constants, request.filters.weights, request.scale
    tier, (minimum, maximum) = marginals.tiers[tier_index], request.filters.passing_range
    time_share = min(request.time_groups.sums[time_group, ROWS] / request.grid.row_counts[0], 1)
    is_exact, share = tier.first_key < request.exact_totals.shape[1], time_share * pass_rate.share
    has_totals = (is_exact or tier.bucket_counts[TOTALS] > 0) and weights[SUM] > 0
    is_whole = request.time_groups.is_whole and len(request.filters.columns) == 1
    risk, row_weight = time_share * (1 - time_share) * pass_rate.share**2, constants.noise**2 * (not is_whole)
    noise = time_share * pass_rate.noise + risk * constants.noise**2 * request.cluster_sizes[-1]
    dependence = time_share**2 * pass_rate.dependence
    dependence += risk * constants.arrival_variation**2 * marginals.arrival_variances[tier_index]
    variation = constants.time_variation**2 * (1 - time_share) * request.trends.time_variances[0, 0]
    # A key without totals gets the table's mean, and so has the same error in every window.
    key_variance = 0.0 if has_totals else constants.key_dependence**2
    mean_dependence = dependence + share**2 * (variation * has_totals + (1 - request.persistence) * key_variance)
    squared_bias = time_share**2 * pass_rate.squared_bias + share**2 * request.shared_errors.count_variances[time_group]
    valid_share = min(rates.valid_share * rates.valid_ratio, 1) if request.filters.passes_null else 1.0
    mean_bias = request.shared_errors.mean_variances[time_group] + request.persistence * key_variance
    mean_bias *= rates.passing_variance
    mean_bias += (constants.table_trend * mean_change) ** 2
    moved_square = compute_moved_squares(request, valid_share, rates.passing_mean, rates.passing_variance)[2]
    shared_variation = compute_shared_variation(request, np.int64(0), time_share)
    count_bias = np.sqrt(squared_bias + (constants.shared_arrivals * pass_rate.share) ** 2 * shared_variation)
    mean_bias = scale * np.sqrt(mean_bias * (share * valid_share) ** 2 + squared_bias * moved_square)
    slope, variance = min(rates.passing_variance / rates.variance, 1), rates.passing_variance * scale**2
    for first in range(0, len(keys) if time_share else 0, LANE_COUNT):
        for lane in range(LANE_COUNT):
            later = np.uint64(min(first + lane + GROUP_PREFETCH_DISTANCE, len(keys) - 1))
            prefetch_group(groups, key_groups[later] * groups.shape[1] + time_group, 4)
            scratch[lane] = (
                key_groups[np.uint64(first + lane)] * groups.shape[1] + time_group if first + lane < len(keys) else -1
            )
        totals = _gather_totals(request, tier, keys, first, has_totals, is_exact)
        row_count, mean = totals.row_count, rates.passing_mean + slope * mean_change
        excess = convert_like(0.0, row_count)
        if has_totals:
            excess = totals.total / (totals.valid_count + TINY) - rates.mean
            mean += slope * excess
            if request.filters.passes_null:
                valid_share = min(totals.valid_count / (row_count + TINY) * rates.valid_ratio, 1)
        lows, highs = limit_moments(request, totals, row_count * is_whole, row_count)
        count, mean = row_count * share, min(max(mean, minimum), maximum)
        valid_count = count * valid_share
        total, mean = scale * min(max(valid_count * mean, lows[SUM]), highs[SUM]), scale * mean
        if is_whole and has_totals:  # The rounding errors of many keys cancel only if none is clipped.
            total = scale * totals.total
        row_mean, group = valid_share * mean, create_zero_record(groups)
        add_estimate(group, (count, valid_count, total, valid_count * variance + total * mean), request.sample_weight)
        add_triple(group.lows, (lows[0], lows[1], scale * lows[2]))
        add_triple(group.highs, (highs[0], highs[1], scale * highs[2]))
        own_variance = compute_concentration_variance(request, measure_key_distances(request, tier, keys, first), 0.0)
        own_bias = time_share * math.sqrt(max(own_variance - pass_rate.dependence - pass_rate.squared_bias, 0))
        count_variance = row_count * (noise + row_count * dependence) + row_weight
        rows = row_count * (noise + row_count * mean_dependence) + row_weight
        mean_variance = rows * valid_share * variance
        mean_variance += (constants.rounding * scale * share) ** 2 * totals.rounding_variance
        mean_variance += (pass_rate.share * scale) ** 2 * compute_excess_variance(request, rates, totals, time_share)
        attribution_square = (scale * valid_count * compute_attribution_error(request, rates, excess)) ** 2
        mean_variance += (1 - request.persistence) * attribution_square
        mean_variance += (scale * time_share * compute_misplaced_error(request, totals.valid_count * excess)) ** 2
        total_bias = math.sqrt((row_count * mean_bias) ** 2 + request.persistence * attribution_square)
        sum_variance = mean_variance + count_variance * row_mean**2 + rows * row_mean * (mean - row_mean)
        moved_count = row_count * math.sqrt(count_bias**2 + own_bias**2)
        total_bias += row_count * own_bias * math.sqrt(valid_share * variance)
        biases = moved_count, moved_count * abs(row_mean) + total_bias, total_bias
        variances = count_variance, sum_variance, mean_variance
        add_errors(group, mean, variances, biases)
        add_lanes_to_records(group, 0, 3, groups, scratch)
        if not request.sample_weight:
            add_lanes_to_records(group, 3, 4, groups, scratch)
