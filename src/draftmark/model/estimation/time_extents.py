"""Extents: how a range of time relates to the buckets of a tier's grids."""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.estimation.packed_columns import MAX_ORDINAL, MIN_ORDINAL
from draftmark.model.estimation.stored_grids import BINS, TOTALS
from draftmark.model.jit import compile_helper

# A control obliges a query to read all sampled rows of its bucket, which does not pay for a small share of it.
_MIN_CONTROL_SHARE = 0.15

# The touched buckets of a grid are three parts: a cut first bucket, the inner ones, and a cut last bucket.
INNER = 1
MAX_SUBRANGE_COUNT = 3
_MAX_STATE_COUNT = 10
_PARTS = np.dtype(
    [
        ("buckets", np.int64, 4),  # The edges of the parts.
        ("times", np.int64, 4),
        ("shares", np.float64, 3),  # The table's share of each part's rows that is in the range.
        ("control_shares", np.float64, 3),  # The same, or 0 for a part that is not a control.
    ]
)
EXTENT = np.dtype(
    [
        ("start", np.int64),
        ("end", np.int64),
        ("scan_start", np.int64),  # Rows from here to `scan_end` can have a residual.
        ("scan_end", np.int64),
        ("bin_level", np.int64),  # Negative if the bins are not used.
        ("has_sums", np.int64),
        ("has_extremes", np.int64),
        ("extreme_offsets", np.int64, 2),  # With a stratum added, the indices of its extremes in the grids' values.
        ("parts", _PARTS, 2),
        ("state_count", np.int64),
        # The scan is a sequence of states, in each of which (is in the range, feature 0, feature 1) are constant.
        ("states", np.float64, (_MAX_STATE_COUNT, 3)),
        ("times", np.int64, _MAX_STATE_COUNT + 1),  # The edges of the states.
        ("ranks", np.uint32, _MAX_STATE_COUNT + 2),  # The number of sampled rows before each.
        ("start_rank", np.uint32),
        ("end_rank", np.uint32),
    ]
)


class TimeRanges(NamedTuple):
    """Disjoint, half-open ranges, sorted by group and then by time."""

    edges: np.ndarray  # int64 [range, (start, end)]
    groups: np.ndarray  # int64 [range]
    group_count: int


@compile_helper
def count_rows_before(profile: tuple[np.ndarray, np.ndarray], time: int) -> float:
    times, row_counts = profile
    index = int(np.searchsorted(times, time, "right"))
    if index == 0 or index == len(times):
        return row_counts[max(index - 1, 0)]
    share = (time - np.float64(times[index - 1])) / max(times[index] - np.float64(times[index - 1]), 1.0)
    return row_counts[index - 1] + share * (row_counts[index] - row_counts[index - 1])


@compile_helper
def _fill_parts(edges: np.ndarray, profile: Any, low_limit: int, high_limit: int, extent: Any, parts: Any) -> None:
    first = int(np.searchsorted(edges[:, 1], extent.start, "right"))
    stop = int(np.searchsorted(edges[:, 0], extent.end))
    inner_first = first + (first < stop and (edges[first, 0] < extent.start or edges[first, 1] > extent.end))
    inner_stop = stop - (inner_first < stop and edges[stop - 1, 1] > extent.end)
    for index, bucket in enumerate((first, inner_first, inner_stop, stop)):
        parts.buckets[index] = bucket
        parts.times[index] = (
            extent.start if first == stop else edges[bucket, 0] if bucket < stop else edges[stop - 1, 1]
        )
    for part in range(3):
        share = control_share = np.float64(part == INNER)
        if part != INNER and parts.buckets[part] < parts.buckets[part + 1]:
            start, end = edges[parts.buckets[part], 0], edges[parts.buckets[part], 1]
            inside = count_rows_before(profile, min(end, extent.end)) - count_rows_before(
                profile, max(start, extent.start)
            )
            share = inside / max(count_rows_before(profile, end) - count_rows_before(profile, start), 1e-9)
            if share >= _MIN_CONTROL_SHARE and low_limit <= start and end <= high_limit:
                control_share = share
                extent.scan_start, extent.scan_end = min(extent.scan_start, start), max(extent.scan_end, end)
        parts.shares[part], parts.control_shares[part] = share, control_share


@compile_helper
def _get_control_share(parts: Any, time: int) -> float:
    part = (time >= parts.times[1]) + (time >= parts.times[2])
    return parts.control_shares[part] if parts.times[0] <= time < parts.times[3] else 0.0


@compile_helper
def _list_states(extent: Any) -> None:
    totals, bins, has_bins = extent.parts[TOTALS], extent.parts[BINS], extent.bin_level >= 0
    time, count = extent.scan_start, 0
    while time < extent.scan_end:
        is_inside, state = extent.start <= time < extent.end, extent.states[count]
        state[0], state[1] = is_inside, _get_control_share(totals, time)
        state[2], extent.times[count] = _get_control_share(bins, time) if has_bins else 0.0, time
        # No row in the range lies beyond the touched buckets.
        count += totals.times[0] <= time < totals.times[3] or not is_inside
        next_time = extent.scan_end
        for index in range(10 if has_bins else 6):
            edge = (
                (extent.start, extent.end)[index]
                if index < 2
                else extent.parts[(index - 2) >> 2].times[(index - 2) & 3]
            )
            next_time = edge if time < edge < next_time else next_time
        time = next_time
    extent.state_count, extent.times[count] = count, extent.scan_end


@compile_helper
def divide_range(bucket_edges: np.ndarray, tier: Any, start: int, end: int) -> tuple[int, int, int, int]:
    """Return the edges of MAX_SUBRANGE_COUNT subranges, of which the second has the whole buckets of the totals."""
    grid = tier.grids[TOTALS]
    edges = bucket_edges[grid.first_bucket : grid.first_bucket + grid.bucket_count]
    first, stop = np.searchsorted(edges[:, 0], start), np.searchsorted(edges[:, 1], end, "right")
    return (start, edges[first, 0], edges[stop - 1, 1], end) if first < stop else (start, end, end, end)


@compile_helper
def fill_extent(
    bucket_edges: np.ndarray,
    profile: Any,
    tier: Any,
    ranges: TimeRanges,
    index: int,
    subrange: tuple[int, int],
    extent: Any,
) -> bool:
    """Return whether the `subrange` of the range `index` touches a bucket. The caller has set `extent.bin_level`.

    The extents of one group share no row, since the residuals of a row that was read twice would not be independent.
    """
    edges, groups = ranges.edges, ranges.groups
    extent.start = extent.scan_start = max(subrange[0], MIN_ORDINAL + 1)
    extent.end = extent.scan_end = subrange[1]
    low_limit, high_limit = MIN_ORDINAL, MAX_ORDINAL
    if index > 0 and groups[index - 1] == groups[index]:
        low_limit = (edges[index - 1, 1] >> 1) + (edges[index, 0] >> 1) + (edges[index, 0] & 1)
    if index + 1 < len(groups) and groups[index + 1] == groups[index]:
        high_limit = (edges[index, 1] >> 1) + (edges[index + 1, 0] >> 1) + (edges[index + 1, 0] & 1)
    for kind in range(BINS + 1 if extent.bin_level >= 0 else BINS):
        grid = tier.grids[kind]
        grid_edges = bucket_edges[grid.first_bucket : grid.first_bucket + grid.bucket_count]
        _fill_parts(grid_edges, profile, low_limit, high_limit, extent, extent.parts[kind])
    _list_states(extent)
    return extent.parts[TOTALS].buckets[0] < extent.parts[TOTALS].buckets[3]


@compile_helper
def rank_extents(times: np.ndarray, slices: np.ndarray, extents: np.ndarray) -> None:
    """Set the ranks of the extents that `slices` use. `times` are the sample's, in ascending order."""
    previous = -1
    for record in slices:
        if record.extent != previous:
            extent, previous = extents[record.extent], record.extent
            extent.start_rank, extent.end_rank = len(times), 0
            for index in range(extent.state_count + 1):
                extent.ranks[index] = rank = np.searchsorted(times, extent.times[index])
                if index < extent.state_count and extent.states[index, 0]:
                    extent.start_rank = min(extent.start_rank, rank)
                if index and extent.states[index - 1, 0]:
                    extent.end_rank = rank
