"""Sums a key's grids over one time group, with the variance of dividing the buckets that it cuts.

The table's rows divide each cut bucket of the key's ARRIVALS, and those divide the buckets of the coarser grids.
In `sum_arrivals` and `sum_totals`, the values of a key may be vectors, with one key of a tier in each lane.
"""

import math
from typing import NamedTuple

import numpy as np

from draftmark.model.cells.grid_access import (
    bound_float16_error,
    bound_float32_error,
    find_children,
    find_position,
)
from draftmark.model.cells.key_grids import KeyGrids
from draftmark.model.cells.marginals import CERTAIN, CUT, EDGE, get_count_limits
from draftmark.model.cells.request import Request
from draftmark.model.cells.residuals import measure_excess
from draftmark.model.cells.table_trends import MEAN_SERIES, VALID_SERIES, follow_share
from draftmark.model.cells.time_groups import WHOLE_SHARE
from draftmark.model.format.bins import RANGE_CUT_COUNT
from draftmark.model.format.model import (
    ARRIVALS,
    COUNT,
    COUNTS,
    MOMENT_COUNT,
    SERIES,
    SQUARE,
    SUM,
    TOTALS,
    TOTALS_ROUNDING_SHARE,
    VALID,
)
from draftmark.model.simd.lanes import TINY, Record, compile_inline, compile_kernel
from draftmark.model.simd.vectors import convert_like, is_any_set, select_values, widen_value

MIXTURE = SERIES + 1  # Beside the grids, the source of the marginals that the mixture expects.

_MAX_TARGETED_BUCKET_COUNT = 4
SIGNIFICANT_CHI_SQUARE, _SPIKE_CHI_SQUARE = 4, 6  # The second is beyond the first.
_MIN_NEIGHBOR_SHARE = 0.25  # Of a bucket's rows.
_STEP_FACTOR = 1.3  # Times the constant `trend`, it is the deviation of a worst case: a step at the cut.
_FLOAT32_ERROR = 3e-7


class TimeSlice(NamedTuple):
    """The rows of one key in one time group."""

    buckets: np.ndarray  # The selected buckets of the current grid.
    row_counts: np.ndarray  # The key's selected rows in each.
    means: np.ndarray  # [source, 1 + filter, moment]
    cut_rows: np.ndarray  # [grid, 1 + filter]: the variance of the slice's sum, divided by that of one row.
    cut_variances: np.ndarray  # [grid, 1 + filter, moment]: a further variance of the slice's sum.


class Arrivals(NamedTuple):
    length: int  # The number of buckets that are selected in any lane.
    row_count: float
    min_count: float
    max_count: float
    variance: float  # Of `row_count`.
    squared_bias: float  # The further variance that the other keys of the group share.


class Totals(NamedTuple):
    """The sums of the entire TOTALS buckets that a slice touches."""

    length: float
    row_count: float
    valid_count: float
    total: float
    rounding_variance: float  # Of `total`.


@compile_kernel
def allocate_time_slice(bucket_count: int, size: int) -> TimeSlice:
    """`size` is 1 plus the number of filters."""
    means, cut_variances = np.zeros((MIXTURE + 1, size, MOMENT_COUNT)), np.zeros((MIXTURE, size, MOMENT_COUNT))
    buckets, row_counts = np.empty(bucket_count, np.int64), np.empty(bucket_count)
    return TimeSlice(buckets, row_counts, means, np.zeros((MIXTURE, size)), cut_variances)


@compile_inline
def compute_rounding_variance(request: Request, deviation: float) -> float:
    """Return the variance per row that the hosts' rounding adds to TOTALS, from one of `rounding_deviations`."""
    return request.rounding_ratio * TOTALS_ROUNDING_SHARE * deviation**2


@compile_inline
def _compute_variation(request: Request, level: int, share: float, time_variance: float, cut_variance: float) -> float:
    """Return the variance of the `share` of a bucket, divided by its squared rows and by the variance of one row."""
    variance, spans = min(share, 1 - share) ** 2 * time_variance, request.time_groups.spans
    if request.time_groups.is_periodic:  # Every bucket may err in the same direction.
        return variance * (spans[level, 1] - spans[level, 0])
    return min(variance, share * (1 - share) / 2 * cut_variance)


@compile_inline
def compute_shared_variation(request: Request, level: int, share: float) -> float:
    """Return the variance of the `share` of a bucket that the keys of a group have in common, per squared row."""
    variances = request.shared_arrivals
    return _compute_variation(request, level, share, variances[level, 0], variances[level, 1])


@compile_inline
def _count_cut_rows(request: Request, tier: Record, grid: int, index: int, count: float, share: float) -> float:
    """Return the variance, in rows of `filters.columns[index]`, of taking the `share` of a bucket of `count` rows."""
    level, column, constants = tier.time_levels[grid], request.filters.columns[index], request.constants
    scale = constants.time_variation
    variances = request.trends.time_variances[level, index], request.trends.cut_variances[level, index]
    if grid == SERIES:  # The finer grids explain most of the variation.
        scale = constants.series_variation
        variances = request.marginals.time_variances[level, column], request.marginals.cut_variances[level, column]
    noise = constants.noise**2 * request.cluster_sizes[column] * count * share * (1 - share)
    return noise + (scale * count) ** 2 * _compute_variation(request, level, share, *variances)


@compile_inline
def _compute_trend_variance(
    request: Request, sums: np.ndarray, counts: np.ndarray, bucket: int, share: float, length: int, row_variance: float
) -> float:
    """Return the variance of the `share` of `sums[bucket]`, from how far its mean is from those of its neighbors.

    `sums` ends with the last bucket. A negative `row_variance` stands for that of a proportion, times its magnitude.
    """
    count, total, square, min_noise = widen_value(counts[bucket]) + TINY, widen_value(sums[bucket]), 0.0, np.inf
    for neighbor in (bucket - 1, bucket + 1, bucket - 2, bucket + 2):
        if 0 <= neighbor < len(sums):
            other_count, other_total = widen_value(counts[neighbor]), widen_value(sums[neighbor])
            if abs(neighbor - bucket) == 2:  # The noise of a far smaller bucket in between would hide a change.
                is_hidden = widen_value(counts[(bucket + neighbor) // 2]) < _MIN_NEIGHBOR_SHARE * count
                other_count = select_values(is_hidden, other_count, 0)
            pooled = (total + other_total) / (count + other_count)
            variance = select_values(row_variance >= 0, row_variance, abs(row_variance * pooled * (1 - pooled)))
            noise, difference = variance * (1 / count + 1 / other_count), total / count - other_total / other_count
            square = max(square, select_values(other_count > 0, difference**2 - SIGNIFICANT_CHI_SQUARE * noise, 0))
            min_noise = min(min_noise, select_values(other_count > 0, noise, np.inf))
    if not is_any_set(square):
        return square
    limit = select_values(row_variance < 0, (min(total, count - total) / count) ** 2, np.inf)
    # A bound of periodic times is often the start of a shift: a step at the cut, which errs alike in every period.
    groups = request.time_groups
    edge = 2 * min(share, 1 - share) if groups.is_periodic else share * (1 - share)
    step = min(_measure_step(sums, counts, bucket) ** 2, 4 * square)  # It is at most the sum of both differences.
    step = max(_STEP_FACTOR**2 * step, square)
    trend = request.constants.trend**2 * groups.period_count * min(edge**2 * step, limit)
    square = min(square, 16 * limit)  # No part of a bucket has more rows than the whole.
    is_short, is_spike = length <= _MAX_TARGETED_BUCKET_COUNT, square > _SPIKE_CHI_SQUARE * min_noise
    if request.is_targeted and request.grouped_time_share * len(sums) <= _MAX_TARGETED_BUCKET_COUNT:
        trend = max(trend, request.constants.anomaly**2 * (1 - share) * square * is_short)
    if is_any_set(is_spike):
        spike = select_values(is_spike, _measure_spike(sums, counts, bucket, max(row_variance, 0)), 0)
        spike_share = request.constants.spike**2 * (1 - share) * select_values(is_short, 1, share)
        trend = max(trend, spike_share * min(spike, square))
    return count**2 * trend


@compile_inline
def _measure_step(sums: np.ndarray, counts: np.ndarray, bucket: int) -> float:
    """Return the difference between the means of a bucket's two neighbors, less what their own slopes explain."""
    difference = slopes = convert_like(0.0, widen_value(counts[bucket]))
    slope_count = 0
    for direction in range(-1, 2 if 0 < bucket < len(sums) - 1 else -1, 2):
        neighbor, outer = bucket + direction, bucket + 2 * direction
        mean = widen_value(sums[neighbor]) / (widen_value(counts[neighbor]) + TINY)
        difference += direction * mean
        if 0 <= outer < len(sums):
            slopes += abs(widen_value(sums[outer]) / (widen_value(counts[outer]) + TINY) - mean)
            slope_count += 1
    return max(abs(difference) - slopes * (2 / max(slope_count, 1)), 0)


@compile_inline
def _measure_spike(sums: np.ndarray, counts: np.ndarray, bucket: int, row_variance: float) -> float:
    """Return the square of how far a bucket's mean stands out on both sides, as far as that rivals their own means."""
    mean, (rise, fall) = sums[bucket] / (widen_value(counts[bucket]) + TINY), measure_excess(sums, counts, bucket)
    square, baseline = max(rise, fall, 0) ** 2, select_values(rise > fall, mean - rise, mean + fall)
    return square**2 / (square + baseline**2 + 0.05 * row_variance + TINY)


@compile_inline
def _coarsen_slice(request: Request, tier: Record, grid: int, length: int, time_slice: TimeSlice) -> int:
    """Convert the `length` selected buckets from the previous grid to `grid`, and return their new number."""
    if tier.time_levels[grid] == tier.time_levels[grid - 1]:
        return length
    buckets, row_counts, parents = (
        time_slice.buckets,
        time_slice.row_counts,
        request.grid.parents[tier.time_levels[grid]],
    )
    first_bins = request.grid.first_bins[request.grid.starts[tier.time_levels[grid - 1]] :]
    new_length, previous_bucket, total = 0, np.int64(-1), 0.0
    for index in range(length):
        bucket = np.int64(parents[np.uint64(first_bins[np.uint64(buckets[index])])])
        new_length += bucket != previous_bucket
        total, previous_bucket = total * (bucket == previous_bucket) + row_counts[index], bucket
        buckets[np.uint64(new_length - 1)], row_counts[np.uint64(new_length - 1)] = bucket, total
    return new_length


@compile_inline
def _find_cut_entry(request: Request, level: int, group: int, bucket: int) -> int:
    """Return the entry of `bucket` in the time groups, or -1 if they select nearly all the table's rows in it."""
    groups = request.time_groups
    entry = find_position(groups.buckets, groups.starts[level, group], groups.starts[level, group + 1] - 1, bucket)
    return entry if groups.shares[entry] < WHOLE_SHARE else -1


@compile_inline
def _select_whole_bucket(count: float) -> Arrivals:
    error, zero = bound_float32_error(count), convert_like(0.0, count)
    return Arrivals(int(is_any_set(count)), count, count - error, count + error, zero, zero)


@compile_inline
def sum_arrivals(request: Request, tier: Record, grids: KeyGrids, group: int, time_slice: TimeSlice) -> Arrivals:
    """Select the key's TOTALS buckets in the time group. Only cut or rounded ones need the finer ARRIVALS."""
    groups, level = request.time_groups, tier.time_levels[TOTALS]
    if groups.is_whole:
        return _select_whole_bucket(grids.row_count)
    buckets, shares, selected_buckets, row_counts = (
        groups.buckets,
        groups.shares,
        time_slice.buckets,
        time_slice.row_counts,
    )
    length = 0
    row_count = min_count = max_count = variance = squared_bias = convert_like(0.0, grids.row_count)
    for entry in range(np.uint64(groups.starts[level, group]), np.uint64(groups.starts[level, group + 1])):
        own = _select_whole_bucket(widen_value(grids.totals[COUNT][buckets[entry]]))
        if (shares[entry] < 1 and own.length) or is_any_set(own.min_count < own.max_count):
            own = _divide_bucket(request, tier, grids, group, np.int64(buckets[entry]))
        selected_buckets[np.uint64(length)], row_counts[np.uint64(length)] = buckets[entry], own.row_count
        length, row_count = length + own.length, row_count + own.row_count
        min_count, max_count = min_count + own.min_count, max_count + own.max_count
        variance, squared_bias = variance + own.variance, squared_bias + own.squared_bias
    return Arrivals(length, row_count, min_count, max_count, variance, squared_bias)


@compile_inline
def _divide_bucket(request: Request, tier: Record, grids: KeyGrids, group: int, parent: int) -> Arrivals:
    """Sum the key's ARRIVALS in the time group, within the bucket `parent` of TOTALS."""
    groups, constants, arrivals = request.time_groups, request.constants, grids.arrivals
    level, cluster_size = tier.time_levels[ARRIVALS], request.cluster_sizes[-1]
    table_counts = request.grid.row_counts[request.grid.starts[level] :]
    start, stop = groups.starts[level, group], groups.starts[level, group + 1]
    first_child, stop_child = find_children(request.grid, tier.time_levels[TOTALS], parent, level)
    entry_count = stop - start
    if groups.buckets[start] < first_child:
        start = find_position(groups.buckets, start, stop, np.int64(first_child))
    row_count = min_count = max_count = variance = squared_bias = convert_like(0.0, grids.row_count)
    for entry in range(np.uint64(start), np.uint64(stop)):
        bucket, share = groups.buckets[entry], groups.shares[entry]
        if bucket >= stop_child:
            break
        count = widen_value(arrivals[bucket])
        row_count += share * count
        min_count += (count - bound_float32_error(count)) * (share == 1)
        max_count += count + bound_float32_error(count)
        if share < WHOLE_SHARE and is_any_set(count):
            risk = share * (1 - share) * abs(1 - count / table_counts[bucket])
            variation = risk * grids.arrival_variance
            if groups.is_periodic:
                variation += _compute_variation(request, level, share, request.marginals.time_variances[level, -1], 0.0)
                # No bucket shows the key's own cycle, which moves its rows across the cut alike in every period.
                cut_count = min(entry_count, RANGE_CUT_COUNT * groups.period_count)
                square = cut_count * (constants.periodic_arrivals * count * risk) ** 2
                variance += (1 - request.persistence) * square
                squared_bias += request.persistence * square
            variance += constants.noise**2 * cluster_size * count * risk
            shared_variation = compute_shared_variation(request, level, share)
            variance += (constants.arrival_variation * count) ** 2 * max(variation - shared_variation, 0)
            squared_bias += (constants.shared_arrivals * count) ** 2 * shared_variation
            trend_variance = _compute_trend_variance(
                request, arrivals, table_counts, np.int64(bucket), share, np.float64(entry_count), -cluster_size
            )
            variance += select_values(count, trend_variance, 0)
    return Arrivals(int(is_any_set(max_count)), row_count, min_count, max_count, variance, squared_bias)


@compile_inline
def _count_edge_rows(request: Request, count_variance: float, index: int) -> float:
    """The rows by which the count errs are at the slice's ends, whose values differ from its mean."""
    time_variance = request.marginals.time_variances[0, request.filters.columns[index]]
    return request.constants.edge_values**2 * count_variance * time_variance


@compile_inline
def sum_totals(
    request: Request,
    tier: Record,
    grids: KeyGrids,
    group: int,
    arrivals: Arrivals,
    row_variance: float,
    table_variance: float,
    time_slice: TimeSlice,
) -> Totals:
    """Continue `sum_arrivals` with TOTALS. The two variances are the measure's, in the key and in the table."""
    if grids.is_exact:
        return _copy_exact_totals(grids, time_slice)
    length = tier.bucket_counts[TOTALS] if request.time_groups.is_whole else arrivals.length
    grid, variances = np.int64(TOTALS), (row_variance, table_variance)
    bucket_count, count, valid_count, total, rounded_count = _sum_measure(
        request, tier, grid, group, grids.totals, arrivals, length, variances, time_slice
    )
    rounding = compute_rounding_variance(request, grids.rounding_deviation)
    time_slice.cut_variances[TOTALS, 0, SUM] += request.constants.rounding**2 * rounding * rounded_count
    time_slice.cut_rows[ARRIVALS, 0] = arrivals.variance
    return Totals(bucket_count, count, valid_count, total, rounding * count)


@compile_inline
def _copy_exact_totals(grids: KeyGrids, time_slice: TimeSlice) -> Totals:
    """As `sum_totals`, over all time. The errors of cut buckets in `time_slice` stay 0."""
    count, valid_count, total = grids.exact_totals
    totals = Totals(convert_like(1.0, count), count, valid_count, total, convert_like(0.0, count))
    means, inverse = time_slice.means[TOTALS, 0], 1 / totals.row_count
    means[COUNT], means[VALID], means[SUM] = 1, totals.valid_count * inverse, totals.total * inverse
    time_slice.cut_variances[TOTALS, 0, SUM] = (_FLOAT32_ERROR * totals.total) ** 2
    return totals


@compile_inline
def _sum_measure(
    request: Request,
    tier: Record,
    grid: int,
    group: int,
    moments: tuple[np.ndarray, np.ndarray, np.ndarray],
    arrivals: Arrivals,
    length: int,
    row_variances: tuple[float, float],
    time_slice: TimeSlice,
) -> tuple[float, float, float, float, float]:
    """Sum the `moments[moment][bucket]` of all the key's rows at the time level of `grid`.

    Return the number and the sums of the entire touched buckets, and the rows whose rounding the slice's sum has.
    """
    (counts, valid_counts, sums), (row_variance, table_variance) = moments, row_variances
    is_whole, weights, constants = request.time_groups.is_whole, request.filters.weights, request.constants
    all_count = all_valid_count = all_total = rounded_count = convert_like(0.0, arrivals.row_count)
    valid_count = total = cut_rows = valid_variance = variance = valid_change = change = all_count
    bucket_count = all_count + length * is_whole
    for index in range(0 if is_whole else length):
        bucket_count += time_slice.row_counts[index] > 0
    for index in range(length):
        bucket = index if is_whole else time_slice.buckets[index]
        count, own_valid_count = widen_value(counts[bucket]), widen_value(valid_counts[bucket])
        share, own_total = convert_like(1.0, count), widen_value(sums[bucket])
        if not is_whole:
            share = select_values(time_slice.row_counts[index], time_slice.row_counts[index] / count, 0)
        all_count, all_valid_count = all_count + (share > 0) * count, all_valid_count + (share > 0) * own_valid_count
        all_total += (share > 0) * own_total
        rounded_count += share**2 * count * (abs(own_total) > 0)
        valid_count, total = valid_count + share * own_valid_count, total + share * own_total
        is_cut = (share > 0) * (share < WHOLE_SHARE)
        if not (weights[SUM] and is_any_set(is_cut)):
            continue
        cut_rows += is_cut * _count_cut_rows(request, tier, grid, np.int64(0), count, share)
        trend = _compute_trend_variance(request, sums, valid_counts, bucket, share, bucket_count, row_variance)
        variance += select_values(is_cut, trend, 0)
        entry, added_count = _find_cut_entry(request, tier.time_levels[grid], group, bucket), 0.0
        if entry >= 0:
            rates = request.trends.rates[entry]
            if weights[VALID]:
                minus_one = convert_like(-1.0, count)
                trend = _compute_trend_variance(request, valid_counts, counts, bucket, share, bucket_count, minus_one)
                valid_variance += select_values(is_cut, trend, 0)
                valid_share = follow_share(own_valid_count / count, rates[VALID_SERIES])
                added_count = select_values(is_cut, share * (count * valid_share - own_valid_count), 0)
                valid_change += added_count
                total += added_count * own_total / (own_valid_count + TINY)
            shift = (rates[MEAN_SERIES, 0] - rates[MEAN_SERIES, 1]) * math.sqrt(row_variance / table_variance)
            change += is_cut * (share * own_valid_count + added_count) * shift * (abs(own_total) > 0)
    means, variances, inverse = time_slice.means[grid, 0], time_slice.cut_variances[grid, 0], 1 / arrivals.row_count
    means[COUNT], means[VALID], means[SUM] = 1, (valid_count + valid_change) * inverse, (total + change) * inverse
    variances[VALID] = valid_variance + (constants.table_trend * valid_change) ** 2
    variances[SUM] = variance + (constants.table_trend * change) ** 2 + (_FLOAT32_ERROR * total) ** 2
    time_slice.cut_rows[grid, 0] = cut_rows + _count_edge_rows(request, arrivals.variance, np.int64(0))
    return bucket_count, all_count, all_valid_count, all_total, rounded_count


@compile_inline
def sum_marginals(
    request: Request,
    tier: Record,
    group: int,
    tables: np.ndarray,
    overall: np.ndarray,
    row_variances: np.ndarray,
    table_variance: float,
    arrivals: Arrivals,
    length: int,
    time_slice: TimeSlice,
) -> tuple[float, float]:
    """Continue `sum_totals` with COUNTS and SERIES, and return the hard limits of the rows that pass all filters.

    `tables` and `overall` are from `read_marginals`. `row_variances[1 + filter]` is the measure's, in passing rows.
    """
    min_count, max_count, means = arrivals.min_count, arrivals.max_count, time_slice.means
    is_whole, size = request.time_groups.is_whole, len(request.filters.columns)
    length = 0 if is_whole else _coarsen_slice(request, tier, np.int64(COUNTS), length, time_slice)
    if is_whole or tier.time_levels[COUNTS] == tier.time_levels[TOTALS]:
        for moment in range(SQUARE):
            means[COUNTS, 0, moment] = means[TOTALS, 0, moment]
    else:
        table, stop = tables[COUNTS, 0], tier.bucket_counts[COUNTS]
        moments, variances = (
            (table[COUNT][:stop], table[VALID][:stop], table[SUM][:stop]),
            (row_variances[0], table_variance),
        )
        _sum_measure(request, tier, np.int64(COUNTS), group, moments, arrivals, length, variances, time_slice)
    for index in range(1, size):
        passing, failing = get_count_limits(overall[index])
        if is_whole:
            means[COUNTS, index, COUNT] = overall[index].passing[COUNT] / arrivals.row_count
            means[COUNTS, index, EDGE] = overall[index].edges[0] / arrivals.row_count
        else:
            limits = _sum_counts(request, tier, group, index, tables[COUNTS], arrivals, length, time_slice)
            passing, failing = min(passing, limits[0]), min(failing, limits[1])
        min_count, max_count = min_count - failing, min(max_count, passing)
    length = 0 if is_whole else _coarsen_slice(request, tier, np.int64(SERIES), length, time_slice)
    for index in range(size if request.filters.weights[SUM] else 0):
        if is_whole:
            for moment in range(SQUARE):
                mean = overall[index].passing[moment] / arrivals.row_count
                means[SERIES, index, moment] = mean if index else means[TOTALS, 0, moment]
        else:
            _sum_series(
                request, tier, index, tables[SERIES], row_variances[index], arrivals.row_count, length, time_slice
            )
    return max(min_count, 0), max_count


@compile_inline
def _sum_counts(
    request: Request,
    tier: Record,
    group: int,
    index: int,
    tables: np.ndarray,
    arrivals: Arrivals,
    length: int,
    time_slice: TimeSlice,
) -> tuple[float, float]:
    """Sum COUNTS for one filter. Return the most rows that can pass it, and the most that can fail it."""
    table, counts, passing = tables[index], tables[0, COUNT], tables[index, COUNT][: tier.bucket_counts[COUNTS]]
    cluster_size = request.cluster_sizes[request.filters.columns[index]]
    total, edge, cut_rows, variance, change, all_count, certain_count, cut_count = (
        0.0,
        0.0,
        0.0,
        0.0,
        0.0,
        0.0,
        0.0,
        0.0,
    )
    for position in range(length):
        bucket = time_slice.buckets[position]
        count = np.float64(counts[bucket])
        share = time_slice.row_counts[position] / count
        total, edge, all_count = total + share * passing[bucket], edge + share * table[EDGE, bucket], all_count + count
        certain_count, cut_count = certain_count + table[CERTAIN, bucket], cut_count + table[CUT, bucket]
        if share < WHOLE_SHARE:
            cut_rows += _count_cut_rows(request, tier, np.int64(COUNTS), index, count, share)
            variance += _compute_trend_variance(request, passing, counts, bucket, share, length, -cluster_size)
            entry = _find_cut_entry(request, tier.time_levels[COUNTS], group, bucket)
            if entry >= 0:
                rate = follow_share(passing[bucket] / count, request.trends.rates[entry, index])
                change += share * (count * rate - passing[bucket])
    time_slice.means[COUNTS, index, COUNT] = (total + change) / arrivals.row_count
    time_slice.means[COUNTS, index, EDGE] = edge / arrivals.row_count
    time_slice.cut_rows[COUNTS, index] = cut_rows + _count_edge_rows(request, arrivals.variance, index)
    time_slice.cut_variances[COUNTS, index, COUNT] = variance + (request.constants.table_trend * change) ** 2
    error = bound_float16_error(certain_count + cut_count) + bound_float32_error(all_count)
    return certain_count + cut_count + error * (total > 0), all_count - certain_count + error


@compile_inline
def _sum_series(
    request: Request,
    tier: Record,
    index: int,
    tables: np.ndarray,
    row_variance: float,
    row_count: float,
    length: int,
    time_slice: TimeSlice,
) -> None:
    table, cluster_size = tables[index], request.cluster_sizes[request.filters.columns[index]]
    means, variances, cut_rows = time_slice.means[SERIES, index], time_slice.cut_variances[SERIES, index], 0.0
    for moment in range(SQUARE):
        means[moment] = variances[moment] = 0
    means[EDGE] = 0
    for position in range(length):
        bucket = time_slice.buckets[position]
        count = np.float64(tables[0, COUNT, bucket])
        share = time_slice.row_counts[position] / count
        for moment in range(MOMENT_COUNT if index else SQUARE):
            means[moment] += share / row_count * table[moment, bucket]
        if share >= WHOLE_SHARE:
            continue
        cut_rows += _count_cut_rows(request, tier, np.int64(SERIES), index, count, share)
        for moment in range(VALID if request.filters.weights[VALID] else SUM, SQUARE if index else 0):
            sums, variance = table[moment][: tier.bucket_counts[SERIES]], row_variance if moment == SUM else -1.0
            variances[moment] += _compute_trend_variance(
                request, sums, table[moment - 1], bucket, share, length, cluster_size * variance
            )
    time_slice.cut_rows[SERIES, index] = cut_rows
    if index:  # The regression gives the slice's mean to the rows that COUNTS adds, and to those by which it errs.
        share = time_slice.means[COUNTS, index, COUNT]
        square = (row_count * (share - means[COUNT])) ** 2
        # Whatever changes the passing share within a bucket may also change which kinds of rows pass.
        excess = max(square - SIGNIFICANT_CHI_SQUARE * cut_rows * abs(share * (1 - share)), 0)
        variances[SUM] += request.constants.series_mix**2 * row_variance * excess
        square += time_slice.cut_variances[COUNTS, index, COUNT]
        square += time_slice.cut_rows[COUNTS, index] * abs(share * (1 - share))
        variances[SUM] += row_variance * _count_edge_rows(request, square, np.int64(0))
