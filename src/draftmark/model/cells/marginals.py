"""Reads a key's exact sums under a query's filters."""

from typing import Any

import numpy as np

from draftmark.model.cells.cut_bins import EXCESS_DEVIATION_COUNT
from draftmark.model.cells.grid_access import (
    bound_float16_error,
    find_position,
    locate_profile,
    locate_values,
    read_profile,
    sum_slots,
)
from draftmark.model.cells.groups import add_triple
from draftmark.model.cells.key_grids import find_span
from draftmark.model.cells.request import Request
from draftmark.model.format.model import ARRIVALS, COUNT, COUNTS, HISTOGRAM, PROFILE, SERIES, SQUARE, SUM, TOTALS, VALID
from draftmark.model.simd.lanes import TINY, Record, compile_inline, compile_kernel, prefetch, prefetch_range
from draftmark.model.simd.reductions import add_float16_rows

# The grid COUNTS has these in place of a filter's other moments: the rows of the coarse bins that pass entirely, the
# rows of those that it cuts, and the sum of n * s * (1 - s) over the bins that it cuts at the share s. In SERIES,
# EDGE has the sum of the cut bins, less that at their means of all time.
CERTAIN, CUT, EDGE = 1, 2, 3

_NEIGHBOR_WEIGHT = 0.2
_TABLE_CORRECTION_ERROR = 0.7  # A key has between none and twice the table's change of the mean within a bin.
_MAX_PREFETCHED_RUN_COUNT = 4
_SHARE_ERROR, _BINOMIAL_ERROR = 0.35, 0.55  # Times `key_bin`, the worst case at 0.95 and one standard deviation.

# One filter's sums over a key's profile, which covers all time.
OVERALL = np.dtype(
    [
        ("passing", "f8", SQUARE),  # [moment]
        # The next two are sums over cut bins, each times the powers 0, 1 and 2 of the bin's FILTER_BIN offset.
        ("edges", "f8", 3),  # Of n * s * (1 - s), over coarse bins.
        ("uncertain", "f8", 3),  # Of the standard deviation of the passing rows, over the key's finest bins.
        ("cut_count", "f8"),  # The rows of the cut coarse bins.
        ("cut_total", "f8"),  # Their sum. It and the next two need sums and time buckets.
        ("cut_excess", "f8"),  # The distances of their passing sums from those at each bin's mean.
        ("key_mean", "f8"),  # The key's sum per row.
        ("profile_edge", "f8"),  # As edges[0], over the bins of PROFILE.
        ("slope", "f8"),  # The same, with each bin times the change of the key's mean toward its neighbors.
        ("tilt", "f8"),  # The same, times the standardized distance of the key's share s from the table's.
        ("cut_share", "f8"),  # The key's largest share of the table's rows in one of its finest cut bins.
        ("excess", "f8"),  # Of the sums of the cut bins of PROFILE, from `_add_bin_excess`.
        ("excess_rows", "f8"),  # Its noise variance, divided by that of one row.
        ("valid_deviation", "f8"),  # Of the number of passing values, if the NULLs of cut bins are clustered.
        ("drift_count", "f8"),  # The standard deviation of the passing rows from drift within coarse bins.
        ("max_passing_count", "f8"),
        ("max_failing_count", "f8"),
    ]
)


@compile_inline
def read_marginals(
    request: Request, tier: Record, key: int, sums: np.ndarray, tables: np.ndarray, overall: np.ndarray
) -> None:
    """Write the key's `overall[1 + filter]`, and its `tables[grid, 1 + filter, moment, bucket]` of COUNTS and SERIES.

    Index 0 of `tables` has all the key's rows. A request for all time needs no tables. `sums` is scratch space.
    """
    marginals, filters, has_buckets = request.marginals, request.filters, not request.time_groups.is_whole
    for grid in range(COUNTS, (SERIES + 1) * has_buckets):
        _coarsen_totals(request, tier, key, grid, tables[grid, 0])
    level, moment_count = tier.bin_levels[SERIES], count_moments(request, tier)
    for index in range(1, len(filters.columns)):
        item, bins = overall[index], filters.bins[index - 1, filters.level_starts[index - 1, level] :]
        clear_overall(item)
        for grid in range(COUNTS, (SERIES + 1) * has_buckets):
            first, stop = find_span(request, tier, grid)
            for moment in range(tables.shape[2]):
                tables[grid, index, moment][first:stop] = 0
        first_slot, position = marginals.slot_starts[level, filters.columns[index]], np.int64(0)
        stop_slot = marginals.slot_starts[level, filters.columns[index] + 1]
        for slot in range(first_slot, stop_slot * has_buckets):
            if bins[slot - first_slot].passing_means[COUNT]:
                _prefetch_slot(request, tier, key, slot, moment_count)
        slot = first_slot
        while slot < stop_slot:
            # The profile, which has finer bins but no time buckets, divides a cut coarse bin.
            first_bin, failing_count = bins[slot - first_slot], item.max_failing_count
            next_slot = min(slot + first_bin.run_length, stop_slot)
            high, own_count = bins[next_slot - first_slot].edge, moment_count if first_bin.passing_means[COUNT] else 1
            position = sum_profile(request, tier, key, index, position, np.int64(high), own_count, sums, item)
            edge = sums[0, COUNT] * max(1 - sums[0, COUNT] / sums[1, COUNT], 0)
            _add_powers(item.edges, edge, first_bin.offset)
            item.cut_count += sums[1, COUNT] * (edge > 0)
            item.drift_count += edge * first_bin.drift
            item.cut_total += sums[1, SUM] * (edge > 0)
            item.cut_excess += abs(sums[0, SUM] - sums[0, COUNT] * sums[1, SUM] / sums[1, COUNT]) * (edge > 0)
            is_cut = item.max_failing_count > failing_count
            if has_buckets and sums[0, COUNT]:
                _add_slots(request, tier, key, index, (slot, next_slot - slot), is_cut, moment_count, sums, tables)
            slot = next_slot
        if has_buckets and moment_count > SUM and item.edges[0]:
            bins, start = _get_bins(request, tier, np.int64(PROFILE), index)
            total = sum_slots(marginals, tier, key, filters.weights[SUM], start, start + len(bins) - 1)
            item.key_mean = total / marginals.row_counts[key]


@compile_inline
def _coarsen_totals(request: Request, tier: Record, key: int, grid: int, table: np.ndarray) -> None:
    """Write the key's TOTALS to `table[moment, bucket]`, at the time level of `grid`."""
    values, weights, (first, stop) = request.marginals.totals, request.filters.weights, find_span(request, tier, grid)
    counts = values[locate_values(tier, TOTALS, key, weights[COUNT], 0) :]
    valid_counts = values[locate_values(tier, TOTALS, key, weights[VALID], 0) :]
    sums = values[locate_values(tier, TOTALS, key, weights[SUM], 0) :]
    children, last = request.grid.parents[tier.time_levels[TOTALS]], tier.bucket_counts[grid] - 1
    first_bins = request.grid.first_bins[request.grid.starts[tier.time_levels[grid]] :]
    child, child_count = np.uint64(children[first_bins[first]]), np.uint64(tier.bucket_counts[TOTALS])
    for bucket in range(first, stop):
        stop_child = np.uint64(children[np.uint64(first_bins[bucket + 1])]) if bucket < last else child_count
        count = valid_count = total = 0.0
        while child < stop_child:
            count, valid_count, total = count + counts[child], valid_count + valid_counts[child], total + sums[child]
            child += np.uint64(1)
        table[COUNT, bucket], table[VALID, bucket], table[SUM, bucket] = count, valid_count, total


@compile_inline
def count_moments(request: Request, tier: Record) -> int:
    """Return how many of the measure's moments the bins of `tier` have."""
    return SQUARE if request.filters.columns[0] >= 0 and tier.weight_counts[SERIES] > 1 else 1


@compile_inline
def prefetch_profile(request: Request, tier: Record, key: int, moment_count: int) -> None:
    """Start loading what `sum_profile` reads. Each filter and weight is in other cache lines."""
    values, grid = request.marginals.slot_sums, np.int64(HISTOGRAM)
    prefetch(request.marginals.scales, key * request.marginals.scales.shape[1])
    for index in range(1, len(request.filters.columns)):
        bins, start = _get_bins(request, tier, np.int64(PROFILE), index)
        for moment in range(moment_count):
            offset = locate_profile(tier, np.int64(PROFILE), key, request.filters.weights[moment]) + start
            prefetch_range(values, offset, offset + len(bins) - 1)
        if tier.bucket_counts[HISTOGRAM]:
            (bins, start), position = _get_bins(request, tier, grid, index), np.int64(0)
            for _ in range(_MAX_PREFETCHED_RUN_COUNT):
                if position < len(bins):
                    prefetch(values, locate_profile(tier, grid, key, 0) + start + position)
                    position += bins[position].run_length


@compile_inline
def prefetch_totals(request: Request, tier: Record, key: int) -> None:
    """Start loading the ends of the key's ARRIVALS and TOTALS in the query's time range."""
    for index in range(0 if request.time_groups.is_whole else 1 + SQUARE):
        grid = np.int64(TOTALS if index else ARRIVALS)
        offset = locate_values(tier, grid, key, request.filters.weights[max(index - 1, 0)], 0)
        for bucket in find_span(request, tier, grid):
            prefetch(request.marginals.totals, offset + bucket)


@compile_inline
def _prefetch_slot(request: Request, tier: Record, key: int, slot: int, moment_count: int) -> None:
    """The key's buckets of each slot and weight are in different cache lines."""
    for moment in range(-1, moment_count):
        grid = np.int64(COUNTS if moment < 0 else SERIES)
        offset = locate_values(tier, grid, key, request.filters.weights[max(moment, 0)], slot)
        first, stop = find_span(request, tier, grid)
        prefetch_range(request.marginals.slot_sums, offset + first, offset + stop)


@compile_inline
def clear_overall(overall: Record) -> None:
    overall.profile_edge = overall.slope = overall.tilt = overall.drift_count = overall.cut_count = 0
    overall.max_passing_count = overall.max_failing_count = overall.valid_deviation = overall.cut_share = 0
    overall.cut_total = overall.cut_excess = overall.key_mean = overall.excess = overall.excess_rows = 0
    for moment in range(SQUARE):
        overall.passing[moment] = overall.edges[moment] = overall.uncertain[moment] = 0


@compile_inline
def get_count_limits(overall: Record) -> tuple[float, float]:
    """Return the most rows that can pass the filter, and the most that can fail it."""
    passing, failing = overall.max_passing_count, overall.max_failing_count
    return passing + bound_float16_error(passing), failing + bound_float16_error(failing)


@compile_inline
def _has_one_sign(request: Request, index: int, moment: int) -> bool:
    """Return whether the passing part of a bin's sum can be taken as a ratio of that sum."""
    filters = request.filters
    return (
        moment != SUM
        or filters.columns[index] == filters.columns[0]
        or not filters.value_range[0] < 0 < filters.value_range[1]
    )


@compile_inline
def _add_slots(
    request: Request,
    tier: Record,
    key: int,
    index: int,
    slots: tuple[int, int],
    is_cut: bool,
    moment_count: int,
    sums: np.ndarray,
    tables: np.ndarray,
) -> None:
    """Add the passing part of a run of coarse bins to `tables`. `slots` has the first and their number.

    `sums` are the run's, from `sum_profile`.
    """
    values, scales, (slot, slot_count) = request.marginals.slot_sums, request.marginals.scales[key], slots
    share, scale = min(sums[0, COUNT] / sums[1, COUNT], 1), np.float64(scales[0])
    first, stop = find_span(request, tier, np.int64(COUNTS))
    table, source = tables[COUNTS, index], values[locate_values(tier, COUNTS, key, 0, slot) + first :]
    rows = slot_count, tier.key_count * tier.bucket_counts[COUNTS]
    add_float16_rows(table[COUNT][first:stop], share * scale, source, *rows)
    add_float16_rows(table[CUT if is_cut else CERTAIN][first:stop], scale, source, *rows)
    if share < 1:
        add_float16_rows(table[EDGE][first:stop], share * (1 - share) * scale, source, *rows)
    table, (first, stop) = tables[SERIES, index], find_span(request, tier, np.int64(SERIES))
    rows = slot_count, tier.key_count * tier.bucket_counts[SERIES]
    for moment in range(moment_count):
        passing, total, weight, ratio = sums[0, moment], sums[1, moment], request.filters.weights[moment], share
        if is_cut and _has_one_sign(request, index, moment) and 0 <= passing / total <= 1.0001:
            ratio = passing / total
        elif is_cut:  # With values of both signs, the passing sum may exceed the total.
            source, mean = (
                values[locate_values(tier, SERIES, key, 0, slot) + first :],
                (passing - share * total) / sums[1, COUNT],
            )
            add_float16_rows(table[moment][first:stop], mean * scale, source, *rows)
        source = values[locate_values(tier, SERIES, key, weight, slot) + first :]
        add_float16_rows(table[moment][first:stop], ratio * scales[weight], source, *rows)
        if moment == SUM and share < 1:
            counts = values[locate_values(tier, SERIES, key, 0, slot) + first :]
            add_float16_rows(table[EDGE][first:stop], np.float64(scales[weight]), source, *rows)
            add_float16_rows(table[EDGE][first:stop], -total / sums[1, COUNT] * scale, counts, *rows)


@compile_inline
def sum_profile(
    request: Request,
    tier: Record,
    key: int,
    index: int,
    position: int,
    high: int,
    moment_count: int,
    sums: np.ndarray,
    overall: Record,
) -> int:
    """Sum the profile's bins from `position` up to the fine bin `high`, and return the next position.

    The sums replace `sums[(passing, all), moment]`, and are added to `overall`. `sums[2:]` is scratch space.
    """
    marginals, filters, grid = request.marginals, request.filters, np.int64(PROFILE)
    bins, start = _get_bins(request, tier, grid, index)
    for moment in range(SQUARE):
        sums[0, moment], sums[1, moment] = 0, TINY
    while position < len(bins) - 1 and bins[position].edge < high:
        first, share = position, np.float64(bins[position].passing_means[COUNT])
        position = min(first + bins[first].run_length, len(bins) - 1)
        if bins[position - 1].edge >= high:
            position = find_position(bins.edge, first, position, high)
        count = sum_slots(marginals, tier, key, np.int64(0), start + first, start + position)
        is_cut = 0 < share < 1 and count > 0
        if is_cut:
            _divide_bin(request, tier, key, index, bins[position - 1].edge, bins[position].edge, sums[2:], overall)
            table_share, share = share, np.float64(min(sums[2, COUNT] / sums[3, COUNT], 1))
            overall.profile_edge += count * share * (1 - share)
            if moment_count > SUM:
                slope = _measure_slope(request, tier, key, bins, start, position - 1)
                overall.slope += count * share * (1 - share) * slope
                tilt = abs(share - table_share) / np.sqrt((share + table_share) * (2 - share - table_share))
                overall.tilt += count * share * (1 - share) * tilt
                if filters.columns[index] != filters.columns[0]:
                    _add_bin_excess(request, tier, key, bins, start, position - 1, overall)
        else:
            overall.max_passing_count += count * share
            overall.max_failing_count += count * (1 - share)
        for moment in range(moment_count):
            weight = filters.weights[moment]
            total = sum_slots(marginals, tier, key, weight, start + first, start + position) if weight else count
            passing = share * total
            if is_cut and _has_one_sign(request, index, moment) and 0 <= sums[2, moment] / sums[3, moment] <= 1:
                passing = sums[2, moment] / sums[3, moment] * total
            elif is_cut:  # The values have both signs.
                passing += sums[2, moment] - share * sums[3, moment]
            if is_cut and moment == SUM and filters.columns[index] != filters.columns[0]:
                overall.slope += _TABLE_CORRECTION_ERROR * abs(passing - share * total)
            if is_cut and moment == VALID:
                deviation = np.sqrt(filters.null_dispersions[index - 1] * share * (1 - share))
                overall.valid_deviation += deviation * total * abs(1 - total / count)
            sums[0, moment] += passing
            sums[1, moment] += total
    for moment in range(moment_count):
        overall.passing[moment] += sums[0, moment]
    return position


@compile_inline
def _get_bins(request: Request, tier: Record, grid: int, index: int) -> tuple[np.ndarray, int]:
    """Return a filter's bins in `grid`, with one more for the last edge, and their first slot."""
    filters, level = request.filters, tier.bin_levels[grid]
    starts, slot = filters.level_starts[index - 1], request.marginals.slot_starts[level, filters.columns[index]]
    return filters.bins[index - 1][starts[level] : starts[level + 1]], slot


@compile_inline
def _add_powers(sums: np.ndarray, weight: float, value: float) -> None:
    add_triple(sums, (weight, weight * value, weight * value * value))


@compile_inline
def _divide_bin(
    request: Request, tier: Record, key: int, index: int, low: int, high: int, sums: np.ndarray, overall: Record
) -> None:
    """Write `sums[(passing, all), moment]` for the fine bins from `low` to `high`, and add to `overall`.

    The sums have the key's finest counts and the table's means.
    """
    grid = _get_finest_grid(tier)
    bins, start = _get_bins(request, tier, grid, index)
    position = find_position(bins.edge, np.int64(0), len(bins), np.int64(low))
    for moment in range(SQUARE):
        sums[0, moment], sums[1, moment] = 0, TINY
    while bins[position].edge < high:
        item, count = bins[position], read_profile(request.marginals, tier, grid, key, 0, start + position)
        share, tilt = np.float64(item.passing_means[COUNT]), 0.0
        overall.max_passing_count += count * (share > 0)
        overall.max_failing_count += count * (share < 1)
        if 0 < share < 1 and count:
            # Any of the key's rare categories may be the accepted ones.
            deviation = min(count, share * item.row_count, (1 - share) * item.row_count) / 2
            if not request.filters.is_category[index - 1]:
                overall.cut_share = max(overall.cut_share, count / (item.row_count + 1))
                tilt, roughness = _fit_density(request, tier, grid, key, bins, start, position)
                uneven_count = count * np.sqrt(share * (1 - share) * roughness)
                noise = _BINOMIAL_ERROR * np.sqrt(count * share * (1 - share))
                uneven_count = max(uneven_count, _SHARE_ERROR * count * item.share_error, noise)
                if request.filters.is_discrete[index - 1]:  # One value may have all the key's excess rows.
                    uneven_count = max(
                        uneven_count, _count_excess_rows(request, tier, grid, key, bins, start, position) / 2
                    )
                deviation = min(deviation, uneven_count)
            _add_powers(overall.uncertain, deviation, item.offset)
        for moment in range(SQUARE):
            sums[0, moment] += count * item.passing_means[moment] * (1 + (1 - share) * tilt)
            sums[1, moment] += count * item.means[moment]
        position += 1


@compile_inline
def _measure_slope(request: Request, tier: Record, key: int, bins: np.ndarray, start: int, position: int) -> float:
    """Return how much the key's mean, less the table's, changes from the profile's bin `position` to its neighbors."""
    slope, previous_count, previous_excess, grid = 0.0, 0.0, 0.0, np.int64(PROFILE)
    own_count = read_profile(request.marginals, tier, grid, key, 0, start + position)
    for other in range(max(position - 1, 0), min(position + 2, len(bins) - 1)):
        count = read_profile(request.marginals, tier, grid, key, 0, start + other)
        total = read_profile(request.marginals, tier, grid, key, request.filters.weights[SUM], start + other)
        excess = total / (count + TINY) - bins[other].means[SUM]
        # The mean of a neighbor with far fewer rows is mostly noise.
        slope += (excess - previous_excess) ** 2 * min(2 * min(count, previous_count) / own_count, 1) / 2
        previous_count, previous_excess = count, excess
    return np.sqrt(slope)


@compile_inline
def _add_bin_excess(
    request: Request, tier: Record, key: int, bins: np.ndarray, start: int, position: int, overall: Record
) -> None:
    """Add how far the key's sum in the profile's bin `position`, less the table's, is from its four neighbors' mean."""
    own_count, own_excess, other_count, other_excess, grid = 0.0, 0.0, 0.0, 0.0, np.int64(PROFILE)
    for other in range(max(position - 2, 0), min(position + 3, len(bins) - 1)):
        count = read_profile(request.marginals, tier, grid, key, 0, start + other)
        total = read_profile(request.marginals, tier, grid, key, request.filters.weights[SUM], start + other)
        if other == position:
            own_count, own_excess = count, total - count * bins[other].means[SUM]
        else:
            other_count, other_excess = other_count + count, other_excess + total - count * bins[other].means[SUM]
    ratio = own_count / max(other_count, 1)
    overall.excess += abs(own_excess - ratio * other_excess)
    overall.excess_rows += own_count * (1 + ratio)


@compile_kernel
def measure_share_errors(request: Request) -> None:
    """Write the `share_error` of the filters' cut bins: how far some keys distort the table's share for the others.

    The keys with finer bins show that exactly. The excess rows of any key may all be on the smaller side.
    """
    filters = request.filters
    for index in range(1, len(filters.columns)):
        if not filters.is_category[index - 1]:
            excess_count, starts = _count_family_excess(request, index), filters.level_starts[index - 1]
            for level in range(len(starts) - 1):
                bins = filters.bins[index - 1][starts[level] : starts[level + 1]]
                for position in range(len(bins) - 1):
                    item, share = bins[position], bins[position].passing_means[COUNT]
                    if 0 < share < 1:
                        error = _measure_remainder(request, index, level, item, bins[position + 1].edge)
                        item.share_error = min(max(error, excess_count / item.row_count), share, 1 - share)


@compile_inline
def _get_finest_grid(tier: Record) -> Any:
    return np.int64(HISTOGRAM if tier.bucket_counts[HISTOGRAM] else PROFILE)


@compile_inline
def _measure_remainder(request: Request, index: int, level: int, item: Record, high: int) -> float:
    """Return how far the share of the keys without bins finer than `level` is from that of the FILTER_BIN `item`.

    `high` is the fine bin at which it ends.
    """
    remainder, residual, tiers = np.float64(item.row_count), 0.0, request.marginals.tiers
    for tier_index in range(len(tiers)):
        tier, grid = tiers[tier_index], _get_finest_grid(tiers[tier_index])
        if tier.bucket_counts[PROFILE] and tier.bin_levels[grid] > level:
            bins, start = _get_bins(request, tier, grid, index)
            position = find_position(bins.edge, np.int64(0), len(bins), np.int64(item.edge))
            while bins[position].edge < high:
                for key in range(tier.first_key, tier.first_key + tier.key_count):
                    count = read_profile(request.marginals, tier, grid, key, 0, start + position)
                    remainder -= count
                    residual += count * (bins[position].passing_means[COUNT] - item.passing_means[COUNT])
                position += 1
    return abs(residual) / max(remainder, 1)


@compile_inline
def _count_family_excess(request: Request, index: int) -> float:
    """Return the sum of `_count_excess_rows` over all keys and the bins that filter `index` - 1 cuts."""
    excess_count, tiers = 0.0, request.marginals.tiers
    for tier_index in range(len(tiers)):
        tier, grid = tiers[tier_index], _get_finest_grid(tiers[tier_index])
        if tier.bucket_counts[PROFILE]:
            bins, start = _get_bins(request, tier, grid, index)
            for position in range(len(bins) - 1):
                if 0 < bins[position].passing_means[COUNT] < 1:
                    for key in range(tier.first_key, tier.first_key + tier.key_count):
                        excess_count += max(_count_excess_rows(request, tier, grid, key, bins, start, position), 0)
    return excess_count


@compile_inline
def _count_excess_rows(
    request: Request, tier: Record, grid: int, key: int, bins: np.ndarray, start: int, position: int
) -> float:
    """Return the key's rows in the bin `position` beyond noise and its larger share of the table in a neighbor."""
    count, share = read_profile(request.marginals, tier, grid, key, 0, start + position), 0.0
    for other in (position - 1, position + 1):
        if 0 <= other < len(bins) - 1:
            share = max(
                share, read_profile(request.marginals, tier, grid, key, 0, start + other) / bins[other].row_count
            )
    return count - share * bins[position].row_count - EXCESS_DEVIATION_COUNT * np.sqrt(count)


@compile_inline
def _fit_density(
    request: Request, tier: Record, grid: int, key: int, bins: np.ndarray, start: int, position: int
) -> tuple[float, float]:
    """Return the slope toward the passing side, and the squared curvature, of the key's share of the table's rows.

    The curvature of one bin can be small by chance, so its neighbors' count too.
    """
    lower, middle, upper, tilt, roughness, last = 0.0, 0.0, 0.0, 0.0, 0.0, len(bins) - 2
    for distance in range(-2, 3):
        other = min(max(position + distance, 0), last)
        count = read_profile(request.marginals, tier, grid, key, 0, start + other)
        lower, middle, upper = middle, upper, count / bins[other].row_count
        scale = 1 / (lower + 2 * middle + upper + TINY)
        curvature = abs(lower - 2 * middle + upper) * scale + ((upper - lower) * scale) ** 2
        if distance == 1:
            tilt, roughness = (upper - lower) * scale, roughness + (1 - 2 * _NEIGHBOR_WEIGHT) * curvature**2
        elif distance >= 0:
            roughness += _NEIGHBOR_WEIGHT * curvature**2
    before, after = bins[max(position - 1, 0)], bins[min(position + 1, last)]
    return tilt * np.sign(after.passing_means[COUNT] - before.passing_means[COUNT]), roughness
