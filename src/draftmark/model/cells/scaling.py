"""The cheap estimate of a cell: its exact totals times its mixture's rates.

The formulas take the numbers of one key, or vectors of several keys of one tier.
"""

from typing import NamedTuple

import numba
import numpy as np

from draftmark.model.cells.cell import Cell, add_cell, compute_misplaced_error
from draftmark.model.cells.grid_access import find_position
from draftmark.model.cells.groups import compute_mean_and_variance, compute_row_squares, prefetch_group
from draftmark.model.cells.integration import Integral, integrate_key, prefetch_entries
from draftmark.model.cells.key_grids import (
    MAX_GATHERED_BUCKET_COUNT,
    SCRATCH_SHAPE,
    KeyGrids,
    gather_key_grids,
    read_key_grids,
)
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
    compute_attribution_error,
    compute_concentration_variance,
    compute_excess_variance,
    measure_key_distances,
)
from draftmark.model.cells.table_trends import MEAN_SERIES, follow_share
from draftmark.model.cells.time_groups import ROWS, WHOLE_SHARE
from draftmark.model.cells.time_slices import Arrivals, TimeSlice, Totals, allocate_time_slice, sum_arrivals, sum_totals
from draftmark.model.format.model import ARRIVALS, COUNT, MOMENT_COUNT, PROFILE, SUM, TOTALS, VALID, ComponentWeights
from draftmark.model.simd.lanes import (
    LANE_COUNT,
    TINY,
    WITHOUT_WRAPPERS,
    Record,
    compile_callee,
    compile_inline,
    compile_kernel,
)
from draftmark.model.simd.structs import borrow_struct, keep_alive
from draftmark.model.simd.vector_memory import add_lanes_to_records, create_zero_record, get_lane, pack_flags
from draftmark.model.simd.vectors import (
    allocate_uninitialized_vectors,
    allocate_vectors,
    convert_like,
    is_any_set,
    select_values,
    write_lane,
)

_ENTRY_COUNT = 32
_MIN_OWN_ENTRY_COUNT = 2
_MAX_ANOMALY_ROW_COUNT = 5000  # Larger buckets show an anomaly against their neighbors.
_MIN_RESIDUAL = 1e-3  # Of the variance per row, where the mixture expects nearly none or nearly all of them to pass.
_MIN_KEY_DEPENDENCE = 0.02
_RARE_SHARE = 0.03
_PREFETCH_DISTANCE = 3
_MIN_BATCHED_KEY_COUNT = 4
_RATE_COUNT = len(KeyRates._fields)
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
    correlations: np.ndarray  # [time group]: of the outcomes of the filters in two rows of one key.
    table_squares: np.ndarray  # From `compute_row_squares`, of the table's passing rows.
    table_variance: float


class _Batch(NamedTuple):
    """The keys of one tier that are scaled together, one in each lane."""

    keys: np.ndarray
    groups: np.ndarray
    indices: np.ndarray  # Scratch space.
    key_rates: np.ndarray  # The KeyRates of one key.
    rates: np.ndarray  # This and the next two have vectors.
    grids: np.ndarray
    time_slice: TimeSlice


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
    size = groups.shape[1]
    group_arrays = np.zeros((size, 2)), np.zeros(size), np.empty(size), np.empty(size)
    squares = np.array(compute_row_squares(outer_values[0, MOMENT_COUNT:]))
    owners = (
        _Workspace(*arrays, time_slice, *group_arrays, squares, compute_mean_and_variance(outer_values[0])[1]),
        _allocate_batch(time_slice),
    )
    work, batch = borrow_struct(owners[0]), borrow_struct(owners[1])
    profiled_count = 0
    for tier in request.marginals.tiers:
        profiled_count = tier.first_key + tier.key_count if tier.bucket_counts[PROFILE] else profiled_count
    stop = find_position(keys, np.int64(0), len(keys), np.int64(profiled_count))
    pass_counts = np.full(stop, -1.0)
    _follow_table(request, mixtures, work)
    _scale_keys(request, keys, mixtures, calibration_limits, key_groups, groups, work, batch, pass_counts)
    keep_alive(owners)
    while stop and pass_counts[stop - 1] < 0:
        stop -= 1
    return pass_counts[:stop]


@numba.njit(**WITHOUT_WRAPPERS)
def _allocate_batch(time_slice: TimeSlice) -> _Batch:
    (buckets, _, means, cut_rows, cut_variances), integers = time_slice, np.empty((3, LANE_COUNT), np.int64)
    row_counts, rates = allocate_uninitialized_vectors(np.empty(MAX_GATHERED_BUCKET_COUNT)), np.empty(_RATE_COUNT)
    vectors = allocate_vectors(means), allocate_vectors(cut_rows), allocate_vectors(cut_variances)
    grids, own_slice = allocate_uninitialized_vectors(np.empty(SCRATCH_SHAPE)), TimeSlice(buckets, row_counts, *vectors)
    return _Batch(integers[0], integers[1], integers[2], rates, allocate_vectors(rates), grids, own_slice)


@compile_inline
def _follow_table(request: Request, mixtures: _KeyMixtures, work: _Workspace) -> None:
    """Write the time groups' fields of `work`. The filters' changes in time are taken as independent."""
    groups, overall_share = request.time_groups, min(abs(mixtures.split_values[0, MOMENT_COUNT]) + 1e-9, 1)
    for group in range(len(groups.sums)):
        share, dependence, entry = overall_share, 0.0, groups.starts[0, group]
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
        work.dependences[group] = min(request.dependence**2 + dependence + _MIN_KEY_DEPENDENCE**2, 1)
        work.correlations[group] = min(request.filter_dependence**2 + dependence, 1)


@compile_inline
def _scale_keys(
    request: Request,
    keys: np.ndarray,
    mixtures: _KeyMixtures,
    calibration_limits: tuple[int, int],
    key_groups: np.ndarray,
    groups: np.ndarray,
    work: _Workspace,
    batch: _Batch,
    pass_counts: np.ndarray,
) -> None:
    marginals, has_filters, stop = request.marginals, len(request.filters.columns) > 1, np.int64(0)
    table_share = abs(mixtures.split_values[0, MOMENT_COUNT])
    max_time_share = max(request.time_groups.sums[:, ROWS]) / request.grid.row_counts[0]
    table_rates = _compute_key_rates(request, marginals.tiers[0], np.int64(-1), mixtures, np.bool_(False), work)
    for tier_index in range(len(marginals.tiers)):
        tier, start = marginals.tiers[tier_index], stop
        stop = find_position(keys, start, len(keys), tier.first_key + tier.key_count)
        has_profile = has_filters and tier.bucket_counts[PROFILE] > 0
        has_exact_totals = tier.first_key < request.exact_totals.shape[1]
        needs_buckets = tier.bucket_counts[ARRIVALS] > 1 and not (request.time_groups.is_whole and has_exact_totals)
        is_small = not (needs_buckets or has_profile)
        is_small &= tier.max_entry_count < _MIN_OWN_ENTRY_COUNT or not tier.bucket_counts[TOTALS]
        if is_small:
            for group in range(groups.shape[1] if start < stop else 0):
                pass_rate = _compute_pass_rate(request, table_rates, group, work)
                cells = tier_index, keys[start:stop], table_rates, pass_rate, work.mean_changes[group], group
                add_small_keys(request, *cells, key_groups[start:stop], groups, batch.indices)
            continue
        is_batched = (
            stop - start >= _MIN_BATCHED_KEY_COUNT and tier.bucket_counts[ARRIVALS] <= MAX_GATHERED_BUCKET_COUNT
        )
        lane = np.int64(0)
        for position in range(start, stop):
            key, later = keys[np.uint64(position)], np.uint64(min(position + _PREFETCH_DISTANCE, stop - 1))
            row_count, rates = marginals.row_counts[np.uint64(key)] * max_time_share, table_rates
            if has_profile and row_count * table_share >= _CERTAIN_CALIBRATION_RATIO * calibration_limits[1]:
                pass_counts[position] = row_count * table_share
                continue
            prefetch_group(groups, key_groups[later] * groups.shape[1], 4)
            if has_profile:
                prefetch_totals(request, tier, keys[later])
                prefetch_entries(mixtures.weights, keys[later], _ENTRY_COUNT)
                prefetch_profile(request, tier, keys[later], np.int64(1))
            if has_profile or tier.max_entry_count:
                rates = _compute_key_rates(request, tier, key, mixtures, has_profile, work)
            if rates.max_passing_count == 0:
                continue
            if has_profile and (position < calibration_limits[0] or row_count * rates.share >= calibration_limits[1]):
                pass_counts[position] = row_count * rates.share
                continue
            distance = get_lane(measure_key_distances(request, tier, keys[: position + 1], position), 0)
            rates = KeyRates(*rates[:-1], distance)  # type: ignore[call-arg]
            if is_batched:
                _append_key(key, key_groups[np.uint64(position)], rates, lane, batch)
                lane = (lane + 1) % LANE_COUNT
                if not lane:
                    _add_batch(request, tier_index, np.int64(LANE_COUNT), work, batch, groups)
            else:
                grids, own_groups = read_key_grids(request, tier_index, key), groups[key_groups[position]]
                for group in range(len(own_groups)):
                    _add_scaled_cell(request, tier, grids, rates, group, work, work.time_slice, own_groups[group])
        if lane:
            _add_batch(request, tier_index, lane, work, batch, groups)


@compile_inline
def _append_key(key: int, group: int, rates: KeyRates, lane: int, batch: _Batch) -> None:
    batch.keys[np.uint64(lane)], batch.groups[np.uint64(lane)], values = key, group, batch.key_rates
    for index, value in enumerate(rates):
        values[index] = value
    write_lane(values, lane, batch.rates)


@compile_callee
def _add_batch(
    request: Request, tier_index: int, key_count: int, work: _Workspace, batch: _Batch, groups: np.ndarray
) -> None:
    """Add the cells of the first `key_count` lanes of `batch`."""
    tier, indices, time_group_count = request.marginals.tiers[tier_index], batch.indices, groups.shape[1]
    batch.keys[key_count:] = batch.keys[0]
    grids, rates = gather_key_grids(request, tier_index, batch.keys, indices, batch.grids), _read_rates(batch.rates)
    for time_group in range(time_group_count):
        group = create_zero_record(groups)
        lanes = pack_flags(_add_scaled_cell(request, tier, grids, rates, time_group, work, batch.time_slice, group))
        for lane in range(LANE_COUNT):
            has_rows = lane < key_count and lanes >> lane & 1
            indices[lane] = batch.groups[lane] * time_group_count + time_group if has_rows else -1
        add_lanes_to_records(group, 0, 4, groups, indices)


@compile_inline
def _read_rates(values: np.ndarray) -> KeyRates:
    return KeyRates(
        values[0], values[1], values[2], values[3], values[4], values[5], values[6], values[7], values[8], values[9]
    )


@compile_inline
def _add_scaled_cell(
    request: Request,
    tier: Record,
    grids: KeyGrids,
    rates: KeyRates,
    time_group: int,
    work: _Workspace,
    time_slice: TimeSlice,
    group: Record,
) -> float:
    """Return the most rows that the key can have in `time_group`. A lane without any gets an invalid `group`."""
    arrivals = sum_arrivals(request, tier, grids, time_group, time_slice)
    if is_any_set(arrivals.max_count):
        totals = sum_totals(request, tier, grids, time_group, arrivals, rates.variance, work.table_variance, time_slice)
        pass_rate = _compute_pass_rate(request, rates, time_group, work)
        cell = _scale_cell(request, rates, pass_rate, arrivals, totals, work.table_squares, time_slice)
        add_cell(request, totals, time_group, cell, group)
    return arrivals.max_count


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
        return KeyRates(1.0, np.inf, 0.0, valid_share, 1.0, mean, variance, mean, variance, 0.0)
    share, min_share, max_passing, max_failing = min(abs(passing[COUNT]), 1), 1.0, np.inf, 0.0
    for index in range(1, len(request.filters.columns) * has_profile):
        clear_overall(overall)
        sum_profile(request, tier, key, index, np.int64(0), np.int64(2**31), np.int64(1), work.sums, overall)
        limits, filter_share = get_count_limits(overall), min(overall.passing[COUNT] / row_count, 1)
        share, min_share = min(share, filter_share), min_share + filter_share - 1
        max_passing, max_failing = min(max_passing, limits[0]), max_failing + limits[1]
    share, max_failing = (max(share, min_share), max_failing) if has_profile else (share, np.inf)
    # The rows that the profile passes beyond the mixture's share are among those that the mixture fails.
    added_share = min(max(share - abs(passing[COUNT]), 0) / max(1 - passing[COUNT], TINY), 1)
    for moment in range(MOMENT_COUNT):
        passing[moment] += added_share * (values[moment] - passing[moment])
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
        0.0,
    )


@compile_inline
def _compute_pass_rate(request: Request, rates: KeyRates, group: int, work: _Workspace) -> PassRate:
    constants, columns, cluster_size = request.constants, request.filters.columns, 1.0
    if len(columns) == 1:
        zero = convert_like(0.0, rates.share)
        return PassRate(zero + 1, zero, zero, zero)
    for index in range(1, len(columns)):
        cluster_size = max(cluster_size, request.cluster_sizes[columns[index]])
    share = follow_share(rates.share, work.table_rates[group])
    residual = share * (1 - share) + _MIN_RESIDUAL
    dependence = constants.key_dependence**2 * work.dependences[group] * residual
    dependence = max(dependence, compute_concentration_variance(request, work.correlations[group], share))
    dependence = max(dependence, compute_concentration_variance(request, rates.distance, 0.0))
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
    table_squares: np.ndarray,
    time_slice: TimeSlice,
) -> Cell:
    constants, count, share, variance = request.constants, arrivals.row_count, pass_rate.share, rates.passing_variance
    valid_share, cut_variances = time_slice.means[TOTALS, 0, VALID] + TINY, time_slice.cut_variances[TOTALS, 0]
    excess = time_slice.means[TOTALS, 0, SUM] / valid_share - rates.mean
    mean, total_variance = rates.passing_mean + min(variance / rates.variance, 1) * excess, cut_variances[SUM]
    is_small_bucket = (totals.length == 1) * (totals.row_count < _MAX_ANOMALY_ROW_COUNT)
    excess_variance = compute_excess_variance(request, rates, totals, count / totals.row_count)
    total_variance += select_values(is_small_bucket, excess_variance, 0)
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
    sum_variance = count_variance * row_mean**2 + measure_rows * (squares[2] + row_mean * (mean - row_mean))
    attribution = (count * share * passing_valid_share * compute_attribution_error(request, rates, excess)) ** 2
    own_attribution, attribution = (1 - request.persistence) * attribution, request.persistence * attribution
    own_attribution += compute_misplaced_error(request, count * valid_share * excess) ** 2
    variances = (
        count_variance + residual_rows + row_weight,
        sum_variance + residual_rows * squares[1] + row_weight * max(squares[1], table_squares[1]) + own_attribution,
        (measure_rows + residual_rows) * squares[2] + row_weight * max(squares[2], table_squares[2]) + own_attribution,
    )
    count_bias = arrivals.squared_bias * share**2
    sum_bias = bias_rows * squares[1] + count_bias * row_mean**2 + attribution
    biases = bias_rows + count_bias, sum_bias, bias_rows * squares[2] + attribution
    return Cell(count * share, count, min_count, max_count, passing_valid_share, mean, variance, variances, biases)
