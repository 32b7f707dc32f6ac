"""The cheap estimate of a cell: its exact totals times its mixture's rates."""

from typing import NamedTuple

import numpy as np

from draftmark.model.cells.cell import Cell, add_cell
from draftmark.model.cells.groups import Triple, compute_mean_and_variance, compute_row_squares
from draftmark.model.cells.integration import integrate_key
from draftmark.model.cells.marginals import OVERALL, clear_overall, get_count_limits, sum_profile
from draftmark.model.cells.request import Request
from draftmark.model.cells.table_trends import follow_share
from draftmark.model.cells.time_groups import ROWS, WHOLE_SHARE
from draftmark.model.cells.time_slices import Arrivals, TimeSlice, Totals, allocate_time_slice, sum_arrivals, sum_totals
from draftmark.model.format.model import COUNT, MOMENT_COUNT, PROFILE, SUM, TOTALS, VALID, ComponentWeights
from draftmark.model.simd.lanes import TINY, Record, compile_inline, compile_kernel

_ENTRY_COUNT = 32
_MIN_RESIDUAL = 1e-3  # Of the variance per row, where the mixture expects nearly none or nearly all of them to pass.
_MIN_KEY_DEPENDENCE = 0.02


class KeyMixtures(NamedTuple):
    weights: ComponentWeights
    split_values: np.ndarray  # As in Integral, with only the empty and the full subset of the filters.
    dependence: float  # The root of the share of the query's columns' variance that the keys explain.


class _KeyRates(NamedTuple):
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


class _Workspace(NamedTuple):
    values: np.ndarray
    sums: np.ndarray
    overall: np.ndarray
    time_slice: TimeSlice
    table_rates: np.ndarray  # [time group, (in the group, over all time)]: the table's share of passing rows.
    dependences: np.ndarray  # [time group]: the squared dependence on the key and on its time.


@compile_kernel
def scale_keys(
    request: Request,
    keys: np.ndarray,
    mixtures: KeyMixtures,
    calibration_limits: tuple[int, int],
    key_groups: np.ndarray,
    groups: np.ndarray,
) -> np.ndarray:
    """Add the cells of `keys` to `groups[key_groups[key], time group]`, except for the keys that are worth calibrating.

    Those are the first `calibration_limits[0]` keys, and any with `calibration_limits[1]` passing rows in a cell.
    Return for them the expected passing rows of a cell, and -1 for the others.
    """
    time_slice = allocate_time_slice(request.grid.parents.shape[1], 1)
    arrays = np.empty(2 * MOMENT_COUNT), np.zeros((4, 3)), np.zeros(1, OVERALL)
    work = _Workspace(*arrays, time_slice, np.zeros((groups.shape[1], 2)), np.empty(groups.shape[1]))
    pass_counts = np.empty(len(keys))
    _follow_table(request, mixtures, work)
    _scale_keys(request, keys, mixtures, calibration_limits, key_groups, groups, work, pass_counts)
    return pass_counts


@compile_inline
def _follow_table(request: Request, mixtures: KeyMixtures, work: _Workspace) -> None:
    """Write the last two fields of `work`. Each filter's change in time is taken as independent of the others'."""
    groups, overall_share = request.time_groups, min(abs(mixtures.split_values[0, MOMENT_COUNT]) + 1e-9, 1)
    for group in range(len(groups.sums)):
        share, dependence, entry = overall_share, mixtures.dependence**2, groups.starts[0, group]
        if entry < groups.starts[0, group + 1] and groups.shares[entry] < WHOLE_SHARE:
            max_share = 1.0
            for index in range(1, len(request.filters.columns)):
                rates = request.trends.rates[entry, index]
                share, max_share = share * rates[0] / (rates[1] + TINY), min(max_share, rates[0])
                dependence += (1 - groups.shares[entry]) * request.trends.time_variances[0, index]
            share = min(share, max(max_share, overall_share))
        work.table_rates[group, 0], work.table_rates[group, 1] = share, overall_share
        work.dependences[group] = min(dependence + _MIN_KEY_DEPENDENCE**2, 1)


@compile_inline
def _scale_keys(
    request: Request,
    keys: np.ndarray,
    mixtures: KeyMixtures,
    calibration_limits: tuple[int, int],
    key_groups: np.ndarray,
    groups: np.ndarray,
    work: _Workspace,
    pass_counts: np.ndarray,
) -> None:
    tiers, tier_index, has_filters = request.marginals.tiers, np.int64(0), len(request.filters.columns) > 1
    table_values, time_slice = mixtures.split_values[0], work.time_slice
    table_squares = compute_row_squares(table_values[MOMENT_COUNT:])
    table_variance = compute_mean_and_variance(table_values)[1]
    max_time_share = max(request.time_groups.sums[:, ROWS]) / request.grid.row_counts[0]
    rates, is_shared = _KeyRates(0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0), False
    for position, key in enumerate(keys):
        while key >= tiers[tier_index].first_key + tiers[tier_index].key_count:
            tier_index += 1
        tier, pass_counts[position] = tiers[tier_index], -1
        has_profile = has_filters and tier.bucket_counts[PROFILE] > 0
        if not is_shared:  # The smallest keys all have the table's rates.
            rates = _compute_key_rates(request, tier, key, mixtures, has_profile, work)
            is_shared = key + 1 >= len(mixtures.weights.starts) and not has_profile
        pass_count = request.marginals.row_counts[key] * max_time_share * rates.share
        if rates.max_passing_count == 0:
            continue
        if has_profile and (position < calibration_limits[0] or pass_count >= calibration_limits[1]):
            pass_counts[position] = pass_count
            continue
        for group in range(groups.shape[1]):
            arrivals = sum_arrivals(request, tier_index, key, group, time_slice)
            if arrivals.max_count == 0:
                continue
            totals = Totals(0, arrivals.max_count, 0.0, 0.0, 0.0)
            if tier.bucket_counts[TOTALS] and request.filters.weights[SUM]:
                totals = sum_totals(request, tier, key, group, arrivals, rates.variance, table_variance, time_slice)
            cell = _scale_cell(request, rates, arrivals, totals.length > 0, group, table_squares, work)
            add_cell(request, totals, group, cell, groups[key_groups[position], group])


@compile_inline
def _compute_key_rates(
    request: Request, tier: Record, key: int, mixtures: KeyMixtures, has_profile: bool, work: _Workspace
) -> _KeyRates:
    values, overall, row_count = work.values, work.overall[0], request.marginals.row_counts[key] + TINY
    integrate_key(mixtures.weights, key, _ENTRY_COUNT, mixtures.split_values, values)
    passing, (mean, variance) = values[MOMENT_COUNT:], compute_mean_and_variance(values)
    valid_share = min(abs(values[VALID]) + TINY, 1)
    if len(request.filters.columns) == 1:
        return _KeyRates(1.0, np.inf, 0.0, valid_share, 1.0, mean, variance, mean, variance)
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
    moments = compute_mean_and_variance(passing)
    return _KeyRates(share, max_passing, max_failing, valid_share, valid_ratio, mean, variance, *moments)


@compile_inline
def _scale_cell(
    request: Request,
    rates: _KeyRates,
    arrivals: Arrivals,
    has_totals: bool,
    group: int,
    table_squares: Triple,
    work: _Workspace,
) -> Cell:
    constants, time_slice, count = request.constants, work.time_slice, arrivals.row_count
    valid_share, mean, variance = rates.valid_share, rates.passing_mean, rates.passing_variance
    measure_rows = 2 * (count + count**2)  # The variance of the cell's total, divided by that of one row.
    if has_totals:
        valid_share, cut_variances = time_slice.means[TOTALS, 0, VALID] + TINY, time_slice.cut_variances[TOTALS, 0]
        mean += min(variance / rates.variance, 1) * (time_slice.means[TOTALS, 0, SUM] / valid_share - rates.mean)
        measure_rows = time_slice.cut_rows[TOTALS, 0] + cut_variances[SUM] / (rates.variance * valid_share)
        measure_rows += cut_variances[VALID] / (abs(valid_share * (1 - valid_share)) + 1e-3)
    passing_valid_share = min(valid_share * rates.valid_ratio, 1) if request.filters.passes_null else 1.0
    squares = 1.0, passing_valid_share * (variance + mean**2), passing_valid_share * variance
    share, residual_rows, bias_rows = 1.0, 0.0, 0.0  # Variances, divided by the square of one passing row.
    if len(request.filters.columns) > 1:
        share = follow_share(rates.share, work.table_rates[group])
        residual = share * (1 - share) + _MIN_RESIDUAL
        dependent_rows = (constants.key_dependence * count) ** 2 * work.dependences[group] * residual
        bias_rows = constants.small_key_bias**2 * dependent_rows
        bias_rows += (constants.table_trend * count * (share - rates.share)) ** 2
        residual_rows = dependent_rows + constants.noise**2 * _get_cluster_size(request) * count * residual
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
    biases = bias_rows, bias_rows * squares[1], bias_rows * squares[2]
    return Cell(count * share, min_count, max_count, passing_valid_share, mean, variance, variances, biases)


@compile_inline
def _get_cluster_size(request: Request) -> float:
    cluster_size = 1.0
    for index in range(1, len(request.filters.columns)):
        cluster_size = max(cluster_size, request.cluster_sizes[request.filters.columns[index]])
    return cluster_size
