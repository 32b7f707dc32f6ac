"""The cheap estimate of a cell: its exact totals times its mixture's rates."""

from typing import NamedTuple

import numpy as np

from draftmark.model.cells.cell import Cell, add_cell
from draftmark.model.cells.grid_access import find_position
from draftmark.model.cells.groups import Triple, compute_mean_and_variance, compute_row_squares, prefetch_group
from draftmark.model.cells.integration import Integral, integrate_key, prefetch_entries
from draftmark.model.cells.marginals import (
    OVERALL,
    clear_overall,
    get_count_limits,
    prefetch_profile,
    prefetch_totals,
    sum_profile,
)
from draftmark.model.cells.request import Request
from draftmark.model.cells.small_keys import (
    KeyRates,
    PassRate,
    add_small_keys,
    compute_excess_variance,
)
from draftmark.model.cells.table_trends import MEAN_SERIES, follow_share
from draftmark.model.cells.time_groups import ROWS, WHOLE_SHARE
from draftmark.model.cells.time_slices import Arrivals, TimeSlice, Totals, allocate_time_slice, sum_arrivals, sum_totals
from draftmark.model.format.model import ARRIVALS, COUNT, MOMENT_COUNT, PROFILE, SUM, TOTALS, VALID, ComponentWeights
from draftmark.model.simd.lanes import LANE_COUNT, TINY, Record, compile_inline, compile_kernel

_ENTRY_COUNT = 32
_MIN_OWN_ENTRY_COUNT = 2
_MAX_ANOMALY_ROW_COUNT = 5000  # Larger buckets show an anomaly against their neighbors.
_MIN_RESIDUAL = 1e-3  # Of the variance per row, where the mixture expects nearly none or nearly all of them to pass.
_MIN_KEY_DEPENDENCE = 0.02
_RARE_SHARE = 0.03
_PREFETCH_DISTANCE = 3
_CERTAIN_CALIBRATION_RATIO = 16  # A key that is so far past the limit at the table's rate needs no rate of its own.


class _KeyMixtures(NamedTuple):
    weights: ComponentWeights
    split_values: np.ndarray  # As in Integral, with only the empty and the full subset of the filters.


class _Workspace(NamedTuple):
    values: np.ndarray
    sums: np.ndarray
    overall: np.ndarray
    time_slice: TimeSlice
    table_rates: np.ndarray  # [time group, (in the group, over all time)]: the table's share of passing rows.
    mean_changes: np.ndarray  # [time group]: the table's mean in the group, less that over all time.
    dependences: np.ndarray  # [time group]: the squared dependence on the key and on its time.
    indices: np.ndarray  # [lane]


@compile_kernel
def scale_keys(
    request: Request,
    keys: np.ndarray,
    integral: Integral,
    calibration_limits: tuple[int, int],
    key_groups: np.ndarray,
    groups: np.ndarray,
) -> np.ndarray:
    """Add the cells of `keys` to `groups[key_groups[key], time group]`, except for the keys that are worth calibrating.

    Those are the first `calibration_limits[0]` keys, and any with `calibration_limits[1]` passing rows in a cell.
    Return for them the expected passing rows of a cell, and -1 for the others before the last of them.
    """
    values = integral.split_values
    outer_values = np.empty((len(values), 2 * MOMENT_COUNT), np.float32)
    for split in range(len(values)):
        for moment in range(MOMENT_COUNT):
            outer_values[split, moment] = values[split, moment]
            outer_values[split, MOMENT_COUNT + moment] = values[split, moment - MOMENT_COUNT]
    mixtures = _KeyMixtures(request.component_weights[integral.tree], outer_values)
    time_slice = allocate_time_slice(request.grid.parents.shape[1], 1)
    arrays = np.empty(2 * MOMENT_COUNT), np.zeros((4, 3)), np.zeros(1, OVERALL)
    group_arrays = np.zeros((groups.shape[1], 2)), np.zeros(groups.shape[1]), np.empty(groups.shape[1])
    work = _Workspace(*arrays, time_slice, *group_arrays, np.empty(LANE_COUNT, np.int64))
    profiled_count = 0
    for tier in request.marginals.tiers:
        profiled_count = tier.first_key + tier.key_count if tier.bucket_counts[PROFILE] else profiled_count
    stop = find_position(keys, np.int64(0), len(keys), np.int64(profiled_count))
    pass_counts = np.full(stop, -1.0)
    _follow_table(request, mixtures, work)
    _scale_keys(request, keys, mixtures, calibration_limits, key_groups, groups, work, pass_counts)
    while stop and pass_counts[stop - 1] < 0:
        stop -= 1
    return pass_counts[:stop]


@compile_inline
def _follow_table(request: Request, mixtures: _KeyMixtures, work: _Workspace) -> None:
    """Write the last three fields of `work`. Each filter's change in time is taken as independent of the others'."""
    groups, overall_share = request.time_groups, min(abs(mixtures.split_values[0, MOMENT_COUNT]) + 1e-9, 1)
    for group in range(len(groups.sums)):
        share, dependence, entry = overall_share, request.dependence**2, groups.starts[0, group]
        if entry < groups.starts[0, group + 1] and groups.shares[entry] < WHOLE_SHARE:
            max_share, means = 1.0, request.trends.rates[entry, MEAN_SERIES]
            work.mean_changes[group] = means[0] - means[1] if request.filters.weights[SUM] else 0.0
            for index in range(1, len(request.filters.columns)):
                rates = request.trends.rates[entry, index]
                share, max_share = share * rates[0] / (rates[1] + TINY), min(max_share, rates[0])
                dependence += (1 - groups.shares[entry]) * request.trends.time_variances[0, index]
            share = min(share, max(max_share, overall_share))
            # In a short time, all the rows that pass a rare filter may belong to a few keys.
            rarity = 1 / (1 + (request.filters.min_share / _RARE_SHARE) ** 2)
            dependence += request.constants.rare_burst**2 * rarity * (1 - groups.shares[entry]) ** 4
        work.table_rates[group, 0], work.table_rates[group, 1] = share, overall_share
        work.dependences[group] = min(dependence + _MIN_KEY_DEPENDENCE**2, 1)


@compile_inline
def _scale_keys(
    request: Request,
    keys: np.ndarray,
    mixtures: _KeyMixtures,
    calibration_limits: tuple[int, int],
    key_groups: np.ndarray,
    groups: np.ndarray,
    work: _Workspace,
    pass_counts: np.ndarray,
) -> None:
    marginals, has_filters, stop = request.marginals, len(request.filters.columns) > 1, np.int64(0)
    table_squares = compute_row_squares(mixtures.split_values[0, MOMENT_COUNT:])
    table_variance = compute_mean_and_variance(mixtures.split_values[0])[1]
    table_share = abs(mixtures.split_values[0, MOMENT_COUNT])
    max_time_share = max(request.time_groups.sums[:, ROWS]) / request.grid.row_counts[0]
    for tier_index in range(len(marginals.tiers)):
        tier, start = marginals.tiers[tier_index], stop
        stop = find_position(keys, start, len(keys), tier.first_key + tier.key_count)
        has_profile = has_filters and tier.bucket_counts[PROFILE] > 0
        has_exact_totals = tier.first_key < request.exact_totals.shape[1]
        needs_buckets = tier.bucket_counts[ARRIVALS] > 1 and not (request.time_groups.is_whole and has_exact_totals)
        is_small = not (needs_buckets or has_profile)
        is_small &= tier.max_entry_count < _MIN_OWN_ENTRY_COUNT or not tier.bucket_counts[TOTALS]
        for position in range(start, min(start + 1, stop) if is_small else stop):
            table_count = marginals.row_counts[keys[position]] * max_time_share * table_share
            if has_profile and table_count >= _CERTAIN_CALIBRATION_RATIO * calibration_limits[1]:
                pass_counts[position] = table_count
                continue
            later = min(position + _PREFETCH_DISTANCE, stop - 1)
            prefetch_group(groups, key_groups[later] * groups.shape[1], 3)
            prefetch_totals(request, tier, keys[later])
            if has_profile:
                prefetch_entries(mixtures.weights, keys[later], _ENTRY_COUNT)
                prefetch_profile(request, tier, keys[later], np.int64(1))
            rates = _compute_key_rates(request, tier, -1 if is_small else keys[position], mixtures, has_profile, work)
            pass_count = marginals.row_counts[keys[position]] * max_time_share * rates.share
            if rates.max_passing_count == 0:
                continue
            if has_profile and (position < calibration_limits[0] or pass_count >= calibration_limits[1]):
                pass_counts[position] = pass_count
                continue
            for group in range(groups.shape[1]):
                pass_rate = _compute_pass_rate(request, rates, group, work)
                if is_small:
                    cells = tier_index, keys[start:stop], rates, pass_rate, work.mean_changes[group], group
                    add_small_keys(request, *cells, key_groups[start:stop], groups, work.indices)
                    continue
                arrivals = sum_arrivals(request, tier_index, keys[position], group, work.time_slice)
                if arrivals.max_count:
                    variances = rates.variance, table_variance
                    totals = sum_totals(request, tier, keys[position], group, arrivals, *variances, work.time_slice)
                    cell = _scale_cell(request, rates, pass_rate, arrivals, totals, table_squares, work.time_slice)
                    add_cell(request, totals, group, cell, groups[key_groups[position], group])


@compile_inline
def _compute_key_rates(
    request: Request, tier: Record, key: int, mixtures: _KeyMixtures, has_profile: bool, work: _Workspace
) -> KeyRates:
    """A `key` of -1 stands for the table."""
    values, overall, row_count = work.values, work.overall[0], request.marginals.row_counts[key] + TINY
    integrate_key(mixtures.weights, key, _ENTRY_COUNT, mixtures.split_values, values)
    passing, (mean, variance) = values[MOMENT_COUNT:], compute_mean_and_variance(values)
    valid_share = min(abs(values[VALID]) + TINY, 1)
    if len(request.filters.columns) == 1:
        return KeyRates(1.0, np.inf, 0.0, valid_share, 1.0, mean, variance, mean, variance)
    share, min_share, max_passing, max_failing = min(abs(passing[COUNT]), 1), 1.0, np.inf, 0.0
    for index in range(1, len(request.filters.columns) * has_profile):
        clear_overall(overall)
        sum_profile(request, tier, key, index, np.int64(0), np.int64(2**31), np.int64(1), work.sums, overall)
        limits, filter_share = get_count_limits(overall), min(overall.passing[COUNT] / row_count, 1)
        share, min_share = min(share, filter_share), min_share + filter_share - 1
        max_passing, max_failing = min(max_passing, limits[0]), max_failing + limits[1]
    share, max_failing = (max(share, min_share), max_failing) if has_profile else (share, np.inf)
    if min(passing[COUNT], passing[VALID]) < 1e-3 * mixtures.split_values[0, MOMENT_COUNT + VALID]:
        for moment in range(MOMENT_COUNT):  # The key's own moments are mostly rounding error.
            passing[moment] = mixtures.split_values[0, MOMENT_COUNT + moment]
    valid_ratio = abs(passing[VALID] / (passing[COUNT] + TINY)) / valid_share
    passing_mean, passing_variance = compute_mean_and_variance(passing)
    return KeyRates(
        share,
        max_passing,
        max_failing,
        valid_share,
        valid_ratio,
        mean,
        variance,
        passing_mean,
        passing_variance,
    )


@compile_inline
def _compute_pass_rate(request: Request, rates: KeyRates, group: int, work: _Workspace) -> PassRate:
    constants, columns, cluster_size = request.constants, request.filters.columns, 1.0
    if len(columns) == 1:
        return PassRate(1.0, 0.0, 0.0, 0.0)
    for index in range(1, len(columns)):
        cluster_size = max(cluster_size, request.cluster_sizes[columns[index]])
    share = follow_share(rates.share, work.table_rates[group])
    residual = share * (1 - share) + _MIN_RESIDUAL
    dependence = constants.key_dependence**2 * work.dependences[group] * residual
    squared_bias = (constants.table_trend * (share - rates.share)) ** 2
    squared_bias += request.persistence * dependence
    dependence *= 1 - request.persistence
    return PassRate(share, constants.noise**2 * cluster_size * residual, dependence, squared_bias)


@compile_inline
def _scale_cell(
    request: Request,
    rates: KeyRates,
    pass_rate: PassRate,
    arrivals: Arrivals,
    totals: Totals,
    table_squares: Triple,
    time_slice: TimeSlice,
) -> Cell:
    constants, count, share, variance = request.constants, arrivals.row_count, pass_rate.share, rates.passing_variance
    valid_share, cut_variances = time_slice.means[TOTALS, 0, VALID] + TINY, time_slice.cut_variances[TOTALS, 0]
    excess = time_slice.means[TOTALS, 0, SUM] / valid_share - rates.mean
    mean, total_variance = rates.passing_mean + min(variance / rates.variance, 1) * excess, cut_variances[SUM]
    if totals.length == 1 and totals.row_count < _MAX_ANOMALY_ROW_COUNT:
        total_variance += compute_excess_variance(request, rates, totals, count / totals.row_count)
    # Both are variances, divided by that of one row.
    measure_rows = time_slice.cut_rows[TOTALS, 0] + total_variance / (rates.variance * valid_share)
    measure_rows += cut_variances[VALID] / (abs(valid_share * (1 - valid_share)) + 1e-3)
    residual_rows, bias_rows = (
        count * (pass_rate.noise + count * pass_rate.dependence),
        count**2 * pass_rate.squared_bias,
    )
    passing_valid_share = min(valid_share * rates.valid_ratio, 1) if request.filters.passes_null else 1.0
    squares = 1.0, passing_valid_share * (variance + mean**2), passing_valid_share * variance
    min_count = max(arrivals.min_count - rates.max_failing_count, 0)
    max_count = min(arrivals.max_count, rates.max_passing_count)
    row_weight, row_mean = constants.noise**2 * (min_count < max_count), passing_valid_share * mean
    count_variance, measure_rows = arrivals.variance * share**2, measure_rows * share**2
    sum_variance = count_variance * row_mean**2 + measure_rows * (squares[1] - row_mean**2)
    variances = (
        count_variance + residual_rows + row_weight,
        sum_variance + residual_rows * squares[1] + row_weight * max(squares[1], table_squares[1]),
        (measure_rows + residual_rows) * squares[2] + row_weight * max(squares[2], table_squares[2]),
    )
    count_bias = arrivals.squared_bias * share**2
    biases = bias_rows + count_bias, bias_rows * squares[1] + count_bias * row_mean**2, bias_rows * squares[2]
    return Cell(count * share, min_count, max_count, passing_valid_share, mean, variance, variances, biases)
