"""Items: the pairs of a key and a time range that a query integrates, listed by tier so that they fill vectors.

A key without a shape borrows that of a *lender*, which is an item too. Items are listed in chunks of bounded size.
"""

from typing import NamedTuple

import numpy as np

from draftmark.model.axes import Region
from draftmark.model.jit import compile_helper
from draftmark.model.leaf_model import LeafArrays
from draftmark.model.leaves.time_positions import START, STOP, locate_time
from draftmark.model.tiers import FIRST_SHAPED_TIER, RESOLUTIONS
from draftmark.model.time_grid import MAX_LEVEL

NO_GROUP = -1  # The group of a lender.
STRIPE_COUNT = 32  # Runs of groups are assigned to the stripes in turn.
ALL_STRIPES = (1 << STRIPE_COUNT) - 1

_STRIPE_BITS = 5
_MAX_ITEMS_PER_TIER = 8192
_MAX_TIME_RANGE_COUNT = 256
_ITEM_DTYPE = np.dtype(
    [
        ("record_start", np.int64),
        ("time_share", np.float64),  # The share of the table's rows in the key's time span that the range holds.
        ("key", np.int32),
        ("group", np.int32),
        ("time_range", np.int32),  # Within the chunk.
        ("lender", np.int32),  # The index of a lender, or of a borrower's lender, within the chunk.
    ]
)


class LeafQuery(NamedTuple):
    region: Region
    weights: (
        np.ndarray
    )  # Stored weight indices. The first is the count, unless it is alone and the region has no feature.
    keys: np.ndarray
    groups: np.ndarray  # [position in `keys`]
    stripe_mask: int  # A bit for each stripe of groups to integrate.
    combination_count: int


class ItemLists(NamedTuple):
    items: np.ndarray  # _ITEM_DTYPE [tier, item]
    counts: np.ndarray  # [tier]
    positions: np.ndarray  # [time range, level, (START, STOP, START_ERROR, STOP_ERROR)]
    cells: np.ndarray  # [time range]


def allocate_item_lists() -> ItemLists:
    return ItemLists(
        # The odd size keeps the lists in different cache sets.
        np.empty((len(RESOLUTIONS), _MAX_ITEMS_PER_TIER + 7), _ITEM_DTYPE),
        np.empty(len(RESOLUTIONS), np.int64),
        np.empty((_MAX_TIME_RANGE_COUNT, MAX_LEVEL + 1, 4)),
        np.empty(_MAX_TIME_RANGE_COUNT, np.int64),
    )


@compile_helper
def _append_item(
    model: LeafArrays, key: int, time_share: float, group: int, time_range: int, lender: int, lists: ItemLists
) -> bool:
    """Return whether the item's list is now full."""
    tier = model.keys.tiers[key]
    count = lists.counts[tier] + 1
    item = lists.items[tier, count - 1]
    item.record_start, item.time_share, item.key = model.keys.record_starts[key], time_share, key
    item.group, item.time_range, item.lender = group, time_range, lender
    lists.counts[tier] = count
    return count >= _MAX_ITEMS_PER_TIER


@compile_helper
def list_items(
    model: LeafArrays, query: LeafQuery, time_range: int, position: int, max_lender_count: int, lists: ItemLists
) -> tuple[int, int]:
    """List the chunk that begins at `time_range` and query.keys[position]. Return where the next one begins."""
    region, keys, rows_before = query.region, model.keys, model.timeline.cumulative_rows
    for tier in range(len(lists.counts)):
        lists.counts[tier] = 0
    range_count = lender_count = 0
    is_full, is_filtered, step_us = False, len(region.columns) > 1, model.timeline.step_us
    while time_range < region.starts[1] and range_count < _MAX_TIME_RANGE_COUNT and not is_full:
        start = locate_time(model.timeline, model.levels, region.lows[time_range], START, lists.positions[range_count])
        stop = locate_time(model.timeline, model.levels, region.highs[time_range], STOP, lists.positions[range_count])
        if np.ceil(region.lows[time_range] / step_us) * step_us >= region.highs[time_range]:
            stop = start  # Every event time is a multiple of step_us.
        lists.cells[range_count], lender_key = region.cells[time_range], np.int64(-1)
        while position < len(query.keys) and stop > start and not is_full:
            key, group = np.int64(query.keys[position]), np.int64(query.groups[position])
            position += 1
            if not query.stripe_mask >> (group >> _STRIPE_BITS & STRIPE_COUNT - 1) & 1:
                continue
            first, last = np.float64(rows_before[keys.spans[0, key]]), np.float64(rows_before[keys.spans[1, key] + 1])
            queried_rows = min(last, stop) - max(first, start)
            if queried_rows <= 0:
                continue
            if is_filtered & (keys.tiers[key] < FIRST_SHAPED_TIER) & (keys.sources[key] != lender_key):
                if lender_count == max_lender_count:
                    return time_range, position - 1
                lender_key = np.int64(keys.sources[key])
                is_full = _append_item(model, lender_key, 1.0, np.int64(NO_GROUP), range_count, lender_count, lists)
                lender_count += 1
            time_share = queried_rows / (last - first)
            is_full |= _append_item(model, key, time_share, group, range_count, lender_count - 1, lists)
        range_count += stop > start
        if position == len(query.keys) or stop <= start:
            time_range, position = time_range + 1, 0
    return time_range, position
