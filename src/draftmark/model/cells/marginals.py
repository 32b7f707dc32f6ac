"""Reads a key's exact sums under a query's filters."""

import numpy as np

from draftmark.model.cells.grid_access import add_buckets, bound_float16_error, locate_values, read_profile
from draftmark.model.cells.request import Request
from draftmark.model.format.model import COUNT, COUNTS, PROFILE, SERIES, SQUARE, TOTALS, find_parent
from draftmark.model.simd.lanes import TINY, Record, compile_inline

# The grid COUNTS has these in place of a filter's other moments: the rows of the coarse bins that pass entirely, the
# rows of those that it cuts, and the sum of n * s * (1 - s) over the bins that it cuts at the share s.
CERTAIN, CUT, EDGE = 1, 2, 3

# One filter's sums over a key's profile, which covers all time.
OVERALL = np.dtype(
    [
        ("passing", "f8", SQUARE),  # [moment]
        ("edge", "f8"),
        ("uncertain_count", "f8"),  # The standard deviation of dividing the profile's cut bins.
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
    for index in range(2 * SQUARE * has_buckets):
        grid, moment = COUNTS + index // SQUARE, index % SQUARE
        target, offset = tables[grid, 0, moment], locate_values(tier, TOTALS, key, filters.weights[moment], 0)
        for bucket in range(tier.bucket_counts[grid]):
            target[bucket] = 0
        for bucket in range(tier.bucket_counts[TOTALS]):
            target[find_parent(tier, request.grid, TOTALS, bucket, grid)] += marginals.totals[offset + bucket]
    level, moment_count = (
        tier.bin_levels[SERIES],
        3 if filters.columns[0] >= 0 and tier.weight_counts[SERIES] > 1 else 1,
    )
    for index in range(1, len(filters.columns)):
        item, bins = overall[index], filters.bins[index - 1, filters.level_starts[index - 1, level] :]
        clear_overall(item)
        for grid in range(COUNTS, (SERIES + 1) * has_buckets):
            first, stop = _find_span(request, tier, grid)
            for moment in range(tables.shape[2]):
                tables[grid, index, moment][first:stop] = 0
        first_slot, position = marginals.slot_starts[level, filters.columns[index]], np.int64(0)
        for slot in range(first_slot, marginals.slot_starts[level, filters.columns[index] + 1]):
            # The profile, which has finer bins but no time buckets, divides a cut coarse bin.
            failing_count, high = item.max_failing_count, np.int64(bins[slot - first_slot + 1].edge)
            position = sum_profile(request, tier, key, index, position, high, moment_count, sums, item)
            if has_buckets and sums[0, COUNT]:
                is_cut = item.max_failing_count > failing_count
                _add_slot(request, tier, key, index, slot, is_cut, moment_count, sums, tables)


@compile_inline
def clear_overall(overall: Record) -> None:
    overall.edge = overall.uncertain_count = overall.max_passing_count = overall.max_failing_count = 0
    for moment in range(SQUARE):
        overall.passing[moment] = 0


@compile_inline
def get_count_limits(overall: Record) -> tuple[float, float]:
    """Return the most rows that can pass the filter, and the most that can fail it."""
    passing, failing = overall.max_passing_count, overall.max_failing_count
    return passing + bound_float16_error(passing), failing + bound_float16_error(failing)


@compile_inline
def _find_span(request: Request, tier: Record, grid: int) -> tuple[int, int]:
    """Return the range of the buckets that the query touches, and of their two neighbors."""
    spans, level = request.time_groups.spans, tier.time_levels[grid]
    return max(spans[level, 0] - 1, 0), min(spans[level, 1] + 1, tier.bucket_counts[grid])


@compile_inline
def _add_slot(
    request: Request,
    tier: Record,
    key: int,
    index: int,
    slot: int,
    is_cut: bool,
    moment_count: int,
    sums: np.ndarray,
    tables: np.ndarray,
) -> None:
    """Add the passing part of one coarse bin to `tables`. `sums` are the bin's, from `sum_profile`."""
    values, scales = request.marginals.slot_sums, request.marginals.scales[key]
    share, scale = min(sums[0, COUNT] / sums[1, COUNT], 1), np.float64(scales[0])
    first, stop = _find_span(request, tier, np.int64(COUNTS))
    table, source = tables[COUNTS, index], values[locate_values(tier, COUNTS, key, 0, slot) + first :]
    add_buckets(table[COUNT][first:stop], share * scale, source)
    add_buckets(table[CUT if is_cut else CERTAIN][first:stop], scale, source)
    add_buckets(table[EDGE][first:stop], share * (1 - share) * scale, source)
    table, (first, stop) = tables[SERIES, index], _find_span(request, tier, np.int64(SERIES))
    for moment in range(moment_count):
        passing, total, weight, ratio = sums[0, moment], sums[1, moment], request.filters.weights[moment], share
        if is_cut and 0 <= passing / total <= 1.0001:
            ratio = passing / total
        elif is_cut:  # With values of both signs, the passing sum may exceed the total.
            source = values[locate_values(tier, SERIES, key, 0, slot) + first :]
            add_buckets(table[moment][first:stop], (passing - share * total) / sums[1, COUNT] * scale, source)
        source = values[locate_values(tier, SERIES, key, weight, slot) + first :]
        add_buckets(table[moment][first:stop], ratio * scales[weight], source)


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

    The sums replace `sums[(passing, all), moment]`, and are added to `overall`.
    """
    marginals, filters, level = request.marginals, request.filters, tier.bin_levels[PROFILE]
    starts, start = filters.level_starts[index - 1], marginals.slot_starts[level, filters.columns[index]]
    bins = filters.bins[index - 1, starts[level] : starts[level + 1] - 1]
    for moment in range(SQUARE):
        sums[0, moment], sums[1, moment] = 0, TINY
    while position < len(bins) and bins[position].edge < high:
        item, count, tilt = bins[position], read_profile(marginals, tier, key, 0, start + position), 0.0
        share = np.float64(item.shares[COUNT])
        overall.max_passing_count += count * (share > 0)
        overall.max_failing_count += count * (share < 1)
        if 0 < share < 1 and filters.is_category[index - 1]:  # Any of the key's rare values may be the accepted ones.
            overall.uncertain_count += min(count, share * item.count, (1 - share) * item.count) / 2
        elif 0 < share < 1:  # The key's share of the table's rows is taken as linear across the bin and its neighbors.
            before, after = max(position - 1, 0), min(position + 1, len(bins) - 1)
            lower = read_profile(marginals, tier, key, 0, start + before) * item.count / bins[before].count
            upper = read_profile(marginals, tier, key, 0, start + after) * item.count / bins[after].count
            scale = 1 / (lower + 2 * count + upper + TINY)
            tilt = (upper - lower) * scale * np.sign(bins[after].shares[COUNT] - bins[before].shares[COUNT])
            curvature = abs(lower - 2 * count + upper) * scale + ((upper - lower) * scale) ** 2
            overall.uncertain_count += np.sqrt(share * (1 - share)) * count * curvature
        for moment in range(moment_count):
            value = read_profile(marginals, tier, key, filters.weights[moment], start + position) if moment else count
            sums[0, moment] += item.shares[moment] * (1 + (1 - item.shares[moment]) * tilt) * value
            sums[1, moment] += value
        position += 1
    for moment in range(moment_count):
        overall.passing[moment] += sums[0, moment]
    overall.edge += sums[0, COUNT] * max(1 - sums[0, COUNT] / sums[1, COUNT], 0)
    return position
