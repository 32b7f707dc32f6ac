"""Translates conditions and a grouping on time into the selected share of each time bucket."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from draftmark.model.cells.grid_access import find_position
from draftmark.model.cells.residuals import estimate_squared_error
from draftmark.model.format.bins import RANGE_CUT_COUNT, FineBins
from draftmark.model.format.model import COUNTS, SERIES, TOTALS
from draftmark.model.format.packed_mixture import PackedMixture
from draftmark.model.simd.lanes import TINY, compile_inline, compile_kernel

# The columns of TimeGroups.sums.
ROWS, CUT_VARIANCE = range(2)

WHOLE_SHARE = 1 - 1e-6  # A bucket with a smaller selected share is cut.

_MAX_DISTINCT_SHARE = 0.8
_MAX_RATE_RATIO = 4  # A fine bin whose neighbor has a larger multiple of its rate may be stretched by stray times.


class TimeGroups(NamedTuple):
    """The entries `starts[level, group] : starts[level, group + 1]` list the group's buckets in ascending order."""

    starts: np.ndarray
    buckets: np.ndarray
    shares: np.ndarray  # Of the table's rows in the bucket.
    spans: np.ndarray  # [level, (first, last + 1)]: of all groups.
    sums: np.ndarray  # [group, (ROWS, CUT_VARIANCE)]
    is_periodic: bool  # Whether a group has many separate segments, as the hour of the day has.
    period_count: float  # The segments of an average group if `is_periodic`, and otherwise 1.
    is_whole: bool  # Whether one group has all the model's rows. It then has no entries.


@dataclass
class TimeSegments:
    """Disjoint half-open ranges of time, ordered by their group and then by time."""

    ranges: np.ndarray  # int64 [segment, (low, high)]
    groups: np.ndarray
    group_count: int


def cut_segments(ranges: np.ndarray, edges: np.ndarray, bucket_groups: np.ndarray, group_count: int) -> TimeSegments:
    """Intersect the sorted `ranges` with the buckets between `edges`, which belong to `bucket_groups`."""
    points = np.union1d(ranges.clip(edges[0], edges[-1]), edges)
    indices = np.flatnonzero(np.searchsorted(ranges.ravel(), points[:-1], "right") & 1)
    groups = bucket_groups[np.searchsorted(edges, points[indices], "right") - 1]
    order = np.argsort(groups, kind="stable")
    return TimeSegments(points[indices[order, None] + (0, 1)], groups[order], group_count)


@compile_kernel
def select_all_time(model: PackedMixture) -> TimeGroups:
    starts, sums = np.zeros((1, 2), np.int64), np.zeros((1, 2))
    sums[0, ROWS] = model.time_grid.row_counts[0]
    return TimeGroups(starts, np.empty(0, np.uint16), np.empty(0), starts, sums, False, 1.0, True)


@compile_inline
def _find_used_levels(model: PackedMixture, family: int) -> int:
    """Return a bit for each time level of the family's grids, of the table's trends and of the components."""
    table_levels, tiers = model.families[0].marginals.tiers[0].time_levels, model.families[family].marginals.tiers
    levels = 1 | 1 << model.component_time_level | 1 << table_levels[TOTALS] | 1 << table_levels[COUNTS]
    for index in range(len(tiers)):
        for grid in range(SERIES + 1):
            levels |= 1 << max(tiers[index].time_levels[grid], 0)
    return levels


@compile_inline
def _compute_share(minimum: int, maximum: int, low: int, high: int) -> float:
    """Return the share of a fine bin in the range from `low` to below `high`. It is 0 or 1 only if that is certain."""
    if maximum < low or minimum >= high:
        return 0.0
    if low <= minimum and maximum < high:
        return 1.0
    share = (min(high, maximum) - max(low, minimum)) / (maximum - minimum)
    return 0.001 * (low <= minimum or maximum < high) + 0.998 * share + 1e-12


@compile_kernel
def _correct_share(
    bins: FineBins, index: int, share: float, roughness: float, times: np.ndarray, time_range: np.ndarray
) -> tuple[float, float]:
    """Return the share of a cut fine bin in `time_range`, and its variance. `times` are the bin's sampled rows'."""
    rate = bins.counts[index] / (bins.maxima[index] - bins.minima[index])
    excess_share = 1.0 * (len(bins.counts) > 1)  # Of the rows beyond both neighbors' rates, which may be one burst.
    hidden_share = 0.0  # Of the rows that the shorter side of the cut can hold beyond its `share` of the length.
    for neighbor in (index - 1, index + 1):
        if 0 <= neighbor < len(bins.counts):
            other = bins.counts[neighbor] / (bins.maxima[neighbor] - bins.minima[neighbor] + 1)
            roughness = max(roughness, ((rate - other) / (rate + other)) ** 2 / 2)
            excess_share = min(excess_share, max(1 - other / rate, 0))
            short_share = min(share, 1 - share)
            if other > _MAX_RATE_RATIO * rate:
                hidden_share = max(hidden_share, min(short_share * other / rate, 1) - short_share)
    size, distinct_count = len(times) + TINY, 1
    for row in range(1, len(times)):
        distinct_count += times[row] != times[row - 1]
    if distinct_count < _MAX_DISTINCT_SHARE * size:  # Times are rounded, so the first and the last have many rows.
        share = (share * (distinct_count - 1) + 0.5) / distinct_count
        roughness = max(roughness, 1 / distinct_count)
    risk = share * (1 - share)
    variance = risk * (roughness + 1 / bins.counts[index]) + 1 / bins.counts[index] ** 2
    variance += (excess_share * (1 - share)) ** 2 / 8 + hidden_share**2 / 4
    first = find_position(times, np.int64(0), len(times), time_range[0])
    sampled_share = (find_position(times, first, len(times), time_range[1]) - first + share) / (size + 1)
    sample_variance = (sampled_share * (1 - sampled_share) + 1 / (size + 1)) / size
    variance += 2 * estimate_squared_error(sampled_share - share, variance + risk / size + 1 / size**2)
    gain = variance / (variance + sample_variance)
    return share + gain * (sampled_share - share), (1 - gain) * variance


@compile_kernel
def locate_time_groups(
    model: PackedMixture, family: int, ranges: np.ndarray, groups: np.ndarray, group_count: int
) -> TimeGroups:
    """Translate the fields of TimeSegments.

    Only the levels that the cells of `family` read get entries.
    """
    grid, bins, bounds, roughness = model.time_grid, model.time_bins, model.time_bounds, model.time_roughness
    sample_times, sample_starts = model.sample_times, model.sample_starts
    first_bins, last_bins = np.empty(len(ranges), np.int64), np.empty(len(ranges), np.int64)
    level_count, entry_count, capacity, min_bin, max_bin = len(grid.parents), 0, 0, len(bounds), 0
    for segment in range(len(ranges)):
        first_bins[segment] = first = find_position(bounds, np.int64(0), len(bounds), ranges[segment, 0] + 1)
        last_bins[segment] = last = find_position(bounds, np.int64(0), len(bounds), ranges[segment, 1])
        capacity, min_bin, max_bin = (
            capacity + level_count * (last - first + 1),
            min(min_bin, first),
            max(max_bin, last),
        )
    starts, spans = np.zeros((level_count, group_count + 1), np.int64), np.zeros((level_count, 2), np.int64)
    buckets, rows, sums = np.empty(capacity, np.uint16), np.empty(capacity), np.zeros((group_count, 2))
    cut_counts, deviations = np.zeros(group_count, np.int64), np.zeros(group_count)
    for segment, group in enumerate(groups):
        for index in range(first_bins[segment], last_bins[segment] + 1):
            count = bins.counts[index]
            share = _compute_share(bins.minima[index], bins.maxima[index], ranges[segment, 0], ranges[segment, 1])
            if 0 < share < 1:
                times = sample_times[sample_starts[index] : sample_starts[index + 1]]
                share, variance = _correct_share(bins, index, share, roughness, times, ranges[segment])
                cut_counts[group] += 1
                deviations[group] += np.sqrt(variance) * count
                sums[group, CUT_VARIANCE] += variance * count**2
            if share * count > 0:
                if sums[group, ROWS] and buckets[entry_count - 1] == index:
                    rows[entry_count - 1] = min(rows[entry_count - 1] + share * count, 0.999 * count)
                else:
                    buckets[entry_count], rows[entry_count] = index, share * count
                    entry_count += 1
                sums[group, ROWS] += share * count
        starts[-1, group + 1] = entry_count
    for group in range(group_count):
        starts[-1, group + 1] = max(starts[-1, group + 1], starts[-1, group])
        if cut_counts[group] > RANGE_CUT_COUNT:  # The interpolation errs alike in every period of a cycle.
            sums[group, CUT_VARIANCE] = deviations[group] ** 2
    source, used_levels = level_count - 1, _find_used_levels(model, family)
    for level in range(level_count - 2, -1, -1):
        if not used_levels >> level & 1:
            continue
        starts[level, 0], parents, source_bins = (
            entry_count,
            grid.parents[level],
            grid.first_bins[grid.starts[source] :],
        )
        for group in range(group_count):
            previous_bucket, total = -1, 0.0
            for entry in range(np.uint64(starts[source, group]), np.uint64(starts[source, group + 1])):
                bucket = parents[np.uint64(source_bins[buckets[entry]])]
                entry_count += bucket != previous_bucket
                total, previous_bucket = total * (bucket == previous_bucket) + rows[entry], bucket
                buckets[np.uint64(entry_count - 1)], rows[np.uint64(entry_count - 1)] = bucket, total
            starts[level, group + 1] = entry_count
        source = level
    for group in range(0 if used_levels >> level_count - 1 else group_count):
        starts[-1, group + 1] = 0
    for level in range(level_count if entry_count else 0):
        spans[level, 0], spans[level, 1] = grid.parents[level, min_bin], grid.parents[level, max_bin] + 1
        row_counts = grid.row_counts[grid.starts[level] :]
        for entry in range(np.uint64(starts[level, 0]), np.uint64(starts[level, -1])):
            rows[entry] = 1 if rows[entry] >= row_counts[buckets[entry]] else rows[entry] / row_counts[buckets[entry]]
    is_periodic = len(groups) > 2 * group_count
    period_count = len(groups) / group_count if is_periodic else 1.0
    return TimeGroups(starts, buckets[:entry_count], rows[:entry_count], spans, sums, is_periodic, period_count, False)
