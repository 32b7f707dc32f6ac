"""Measures how far the two sides of the bins that a filter cuts differ: in their sums, and over time."""

import numpy as np

from draftmark.model.cells.filters import (
    PASS_SHARE,
    PROFILE_SLOPE,
    WORST_CASE_DEVIATION,
    Conditions,
    Filters,
    PreparedFilters,
    get_shares,
)
from draftmark.model.cells.grid_access import find_position
from draftmark.model.cells.residuals import estimate_squared_error, measure_excess
from draftmark.model.cells.row_masks import ROW_PADDING, count_rows, list_rows, mark_rows, read_bin
from draftmark.model.format.model import COUNT, COUNTS, MOMENT_COUNT, PROFILE, SQUARE, SUM, VALID
from draftmark.model.format.packed_mixture import PackedColumn, PackedMixture
from draftmark.model.simd.lanes import TINY, compile_kernel

EXCESS_DEVIATION_COUNT = 3  # Of the noise in the sum of a bin.

_MIN_REJECTING_SHARE = 0.8  # Of a category's bin that passes, if the filter rejects only a few of its keys.
_RESIDUAL_VARIANCE_RATIO = 2  # A query tests many time groups, so a residual needs about four standard errors.

# Sums over the sampled rows of a time group: the expected passing rows; the residual of their number, and its variance;
# the part of that from rejected keys; the residual of their centered sum, and its variances.
_SIZE, _COUNT_RESIDUAL, _EDGE, _REJECTED_EDGE, _SUM_RESIDUAL, _OBSERVED, _EXPECTED, _FIELD_COUNT = range(8)


@compile_kernel
def _get_table_bins(model: PackedMixture, filters: Filters, index: int, grid: int) -> np.ndarray:
    """Return the FILTER_BIN items of filter `index` in the table's `grid`, with one more for the last edge."""
    level, starts = max(model.families[0].marginals.tiers[0].bin_levels[grid], 0), filters.level_starts[index]
    return filters.bins[index][starts[level] : starts[level + 1]]


@compile_kernel
def add_misplaced_sums(model: PackedMixture, prepared: PreparedFilters, conditions: Conditions) -> float:
    """Add the errors of `_bound_misplaced_sum` to the PROFILE_SLOPE of each filter on a number. Return their total."""
    filters, cuts, total = prepared.filters, prepared.cuts, 0.0
    for index, column in enumerate(conditions.columns):
        if filters.weights[SUM] and not filters.is_category[index] and column != filters.columns[0]:
            own_total, unchecked_total = _bound_misplaced_sum(model, filters, index, get_shares(conditions, index))
            passing_count = cuts[index, PASS_SHARE] * model.time_grid.row_counts[0]
            cuts[index, PROFILE_SLOPE] += WORST_CASE_DEVIATION * unchecked_total / passing_count
            total += own_total
    return total


@compile_kernel
def _bound_misplaced_sum(model: PackedMixture, filters: Filters, index: int, shares: np.ndarray) -> tuple[float, float]:
    """Return how much of the sum of the table's cut bins may be on the other side of filter `index`.

    One value may hold a bin's whole excess over its neighbors, or the excess that the sample shows in a fine bin.
    The second result omits the part that `check_mixture` would find. `shares` are those of the filter's fine bins.
    """
    bins, variance = _get_table_bins(model, filters, index, PROFILE), model.columns[filters.columns[0]].variance
    counts, sums, passing_count = np.empty(len(bins) - 1), np.empty(len(bins) - 1), TINY
    for position in range(len(counts)):
        item = bins[position]
        counts[position] = item.row_count * (item.row_count > 0.5)
        sums[position] = item.row_count * item.means[SUM]
        passing_count += item.row_count * item.passing_means[COUNT]
    total = unchecked_total = 0.0
    for position, count in enumerate(counts):
        share = np.float64(bins[position].passing_means[COUNT])
        if 0 < share < 1 and count:
            excess = count * max(measure_excess(sums, counts, position))
            excess = max(excess - EXCESS_DEVIATION_COUNT * np.sqrt(count * variance), 0) if excess < np.inf else 0.0
            sampled = _sum_fine_excesses(model, filters, index, shares, bins, position)
            total += max(excess * max(share, 1 - share), sampled)
            unchecked_total += max(excess * max(share, (1 - share) * (1 - share * count / passing_count)), sampled)
    return total, unchecked_total


@compile_kernel
def _sum_fine_excesses(
    model: PackedMixture, filters: Filters, index: int, shares: np.ndarray, bins: np.ndarray, position: int
) -> float:
    """Return the sum that the bin `position` misplaces, from the sampled rows of its fine bins.

    A fine bin's excess is beyond the means of the bin and its neighbors, since `bin_slope` covers that range.
    """
    column, measure = model.columns[filters.columns[index + 1]], model.columns[filters.columns[0]]
    first, stop, is_selected = bins[position].edge, bins[position + 1].edge, np.zeros(len(shares), np.float32)
    is_selected[first:stop] = 1
    conditions = Conditions(filters.columns[index + 1 : index + 2], np.array([0, len(shares)]), is_selected)
    mask, sample_size = mark_rows(model, conditions), len(model.sample_times)
    capacity = count_rows(mask, 0, sample_size) + ROW_PADDING
    rows, weights = np.empty(capacity, np.uint32), np.empty(capacity, np.float32)
    row_count, moments = (
        list_rows(model, mask, conditions, 0, sample_size, rows, weights),
        np.zeros((MOMENT_COUNT, stop - first)),
    )
    mean = low = high = np.float64(bins[position].means[SUM])
    for row in rows[:row_count]:
        fine_bin = np.int64(read_bin(column.sampled_bins, column.item_size, row)) - first
        value = measure.row_moments[read_bin(measure.sampled_bins, measure.item_size, row), SUM] - mean
        moments[COUNT, fine_bin] += 1
        moments[SUM, fine_bin] += value
        moments[SQUARE, fine_bin] += value**2
    for other in range(max(position - 1, 0), min(position + 2, len(bins) - 1)):
        if bins[other].row_count > 0.5:
            low, high = min(low, bins[other].means[SUM]), max(high, bins[other].means[SUM])
    row_variance, share, total = moments[SQUARE].sum() / (row_count + TINY), bins[position].passing_means[COUNT], 0.0
    for fine_bin in range(stop - first):
        size, residual, square = moments[COUNT, fine_bin], moments[SUM, fine_bin], moments[SQUARE, fine_bin]
        if size > 1:  # Only pairs of rows count, so that one large value is no excess.
            error = np.sqrt(estimate_squared_error(np.sqrt(max(residual**2 - square, 0)), size * row_variance + TINY))
            excess = error / np.sqrt(size * (size - 1)) - (high - mean if residual > 0 else mean - low)
            own_share = shares[first + fine_bin]
            moved_share = max(share, 1 - share) if 0 < own_share < 1 else abs(own_share - share)
            total += max(excess, 0) * column.bins.counts[first + fine_bin] * moved_share
    return total


@compile_kernel
def _estimate_failing_variance(measure: PackedColumn, bins: np.ndarray) -> float:
    """Return the variance that the failing rows of the cut `bins` add to their sum by having larger values.

    Their squares are to their squared mean as the column's are to its squared mean magnitude.
    """
    fine_bins, variance = measure.bins, 0.0
    ratio = fine_bins.squares.sum() * fine_bins.counts.sum() / (np.abs(fine_bins.sums).sum() ** 2 + TINY)
    for position in range(len(bins) - 1):
        item, share = bins[position], np.float64(bins[position].passing_means[COUNT])
        if 0 < share < 1:
            failing_mean, passing_mean = (
                (item.means[SUM] - item.passing_means[SUM]) / (1 - share),
                item.passing_means[SUM] / share,
            )
            variance += (
                item.row_count * (1 - share) * share**2 * ratio * max(abs(failing_mean) - abs(passing_mean), 0) ** 2
            )
    return variance


@compile_kernel
def measure_time_errors(
    model: PackedMixture,
    filters: Filters,
    conditions: Conditions,
    index: int,
    segments: tuple[np.ndarray, np.ndarray],
    group_count: int,
) -> np.ndarray:
    """Return [(count, mean), time group]: the squared errors of giving the coarse bins their shares of all time.

    The first is relative to the rows that pass filter `index`. `segments` has the ranges and groups of TimeSegments.
    A count has the significant residual of the sample, and for a few rejected keys, which may be new, its noise too.
    """
    bins, shares = _get_table_bins(model, filters, index, COUNTS), get_shares(conditions, index)
    column, measure = model.columns[filters.columns[index + 1]], model.columns[max(filters.columns[0], 0)]
    positions, passing, is_any_cut = np.zeros(len(shares), np.int32), np.full(SQUARE, TINY), False
    for position in range(len(bins) - 1):
        item = bins[position]
        positions[item.edge : bins[position + 1].edge] = position
        is_any_cut |= 0 < item.passing_means[COUNT] < 1
        for moment in range(SQUARE):
            passing[moment] += item.row_count * item.passing_means[moment]
    errors, sums, times = np.zeros((2, group_count)), np.zeros((group_count, _FIELD_COUNT)), model.sample_times
    mean, has_measure = passing[SUM] / passing[VALID], filters.weights[SUM] > 0
    for segment, group in enumerate(segments[1][: len(segments[1]) * is_any_cut]):
        first = find_position(times, np.int64(0), len(times), segments[0][segment, 0])
        for row in range(first, find_position(times, first, len(times), segments[0][segment, 1])):
            fine_bin, own = read_bin(column.sampled_bins, column.item_size, row), sums[group]
            item = bins[positions[fine_bin]]
            share = np.float64(item.passing_means[COUNT])
            own[_SIZE] += share
            if 0 < share < 1:
                own[_COUNT_RESIDUAL] += shares[fine_bin] - share
                own[_EDGE] += share * (1 - share)
                own[_REJECTED_EDGE] += share * (1 - share) * (column.is_category and share > _MIN_REJECTING_SHARE)
                if has_measure:
                    moments = measure.row_moments[read_bin(measure.sampled_bins, measure.item_size, row)]
                    expected = item.passing_means[SUM] - share * item.means[SUM]
                    expected -= mean * (item.passing_means[VALID] - share * item.means[VALID])
                    value = moments[SUM] - mean * moments[VALID]
                    residual = (shares[fine_bin] - share) * value - expected
                    own[_SUM_RESIDUAL] += residual
                    own[_OBSERVED] += residual**2
                    own[_EXPECTED] += share * (1 - share) * value**2
    failing_variance = _estimate_failing_variance(measure, bins) if has_measure else 0.0
    for group, (size, count_residual, edge, rejected_edge, sum_residual, observed, expected) in enumerate(sums):
        if edge:
            noise = min(rejected_edge, (WORST_CASE_DEVIATION * rejected_edge) ** 2)
            noise += count_residual**2 * rejected_edge / edge
            error = estimate_squared_error(count_residual, _RESIDUAL_VARIANCE_RATIO * (edge + 1))
            errors[0, group] = max(noise, error) / size**2
            square = estimate_squared_error(np.sqrt(max(sum_residual**2 - observed, 0)), expected + TINY)
            time_share = size / (model.sample_rate * passing[COUNT])
            square += failing_variance * model.sample_rate**2 * time_share * max(1 - time_share, 0)
            errors[1, group] = square / (size * passing[VALID] / passing[COUNT]) ** 2
    return errors
