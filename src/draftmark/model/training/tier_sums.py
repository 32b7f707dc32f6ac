"""The additive parameters of one tier, and their summation over a host's rows."""

from typing import NamedTuple

import numpy as np

from draftmark.model.format.bins import TimeGrid
from draftmark.model.format.model import ARRIVALS, COUNTS, HISTOGRAM, PROFILE, SERIES, TOTALS
from draftmark.model.simd.lanes import LANE_COUNT, Record, add_lanes, allocate_aligned, compile_inline, compile_kernel
from draftmark.model.training.packed_rows import PackedRows, prefetch_record
from draftmark.model.training.row_encoding import pad_weight_count

_MAX_RUN_LENGTH = 4096  # A run is summed in float32.
_MIN_RUN_ROWS_PER_SLOT = 3
_TOTALS_BLOCK_SIZE = 128


class TierSums(NamedTuple):
    """The weight axis is padded by `pad_weight_count`."""

    arrivals: np.ndarray  # [key, bucket]
    totals: np.ndarray  # [key, bucket, weight]
    counts: np.ndarray  # [key, bucket, slot]
    series: np.ndarray  # [key, bucket, slot, weight]
    profile: np.ndarray  # [key, slot, weight]
    histogram: np.ndarray  # [key, slot]
    node_counts: np.ndarray  # [key, tree, node]


class Geometry(NamedTuple):
    time_grid: TimeGrid  # With the row counts of the host.
    bin_parents: np.ndarray
    slot_starts: np.ndarray
    split_nodes: np.ndarray  # [tree, split - 1], or -1 past the tree's last split.


class SlotMaps(NamedTuple):
    columns: np.ndarray  # Those with slots.
    coarse_slots: np.ndarray  # [column, top bin]
    profile_slots: np.ndarray  # [column, top bin]
    histogram_slots: np.ndarray  # [column, top bin]
    parents: np.ndarray  # [profile slot]: the coarse slot.


def create_slot_maps(tier: Record, geometry: Geometry) -> SlotMaps:
    coarse_slots, profile_slots, histogram_slots = (
        geometry.bin_parents[level] + geometry.slot_starts[level, :-1, None].astype(np.uint32)
        for level in tier["bin_levels"][SERIES:]
    )
    columns = np.flatnonzero(np.diff(geometry.slot_starts[0]) * tier["bucket_counts"][PROFILE]).astype(np.uint32)
    parents = np.zeros(tier["bucket_counts"][PROFILE] * tier["slot_counts"][PROFILE], np.uint32)
    parents[profile_slots[columns]] = coarse_slots[columns]
    return SlotMaps(columns, coarse_slots, profile_slots, histogram_slots, parents)


def allocate_tier_sums(tier: Record, tree_count: int) -> TierSums:
    key_count, buckets, slots = tier["key_count"], tier["bucket_counts"], tier["slot_counts"]
    total_width, width = map(pad_weight_count, tier["weight_counts"][[TOTALS, SERIES]])
    return TierSums(
        np.zeros((key_count, buckets[ARRIVALS])),
        allocate_aligned((key_count, buckets[TOTALS], total_width)),
        np.zeros((key_count, buckets[COUNTS], slots[COUNTS])),
        allocate_aligned((key_count, buckets[SERIES], slots[SERIES], width)),
        allocate_aligned((key_count, buckets[PROFILE] * slots[PROFILE], width)),
        np.zeros((key_count, buckets[HISTOGRAM] * slots[HISTOGRAM])),
        np.zeros((key_count, tree_count, 2 * tier["reported_split_count"] + 1)),
    )


@compile_kernel
def add_tier_rows(
    tier: Record,
    geometry: Geometry,
    maps: SlotMaps,
    rows: PackedRows,
    order: np.ndarray,
    starts: np.ndarray,
    sums: TierSums,
) -> None:
    """`order[starts[key] : starts[key + 1]]` are the rows of each key of the family, in time order.

    A run is a sequence of one key's rows within one time bucket of COUNTS.
    """
    buckets, levels = geometry.time_grid.parents, tier.time_levels
    ancestors = _find_ancestors(geometry.split_nodes, tier.reported_split_count)
    run_sums = np.zeros(sums.profile.shape[1:], np.float32)
    for key in range(tier.key_count):
        start, stop = starts[tier.first_key + key], starts[tier.first_key + key + 1]
        while start < stop:
            time_bin = rows.bins[order[start], rows.time_field]
            run_stop = _add_run_totals(tier, buckets, ancestors, rows, order, start, stop, key, sums)
            slot_count, run = sums.counts.shape[2], order[start:run_stop]
            first_cells = (
                (key * sums.counts.shape[1] + buckets[levels[COUNTS], time_bin]) * slot_count,
                (key * sums.series.shape[1] + buckets[levels[SERIES], time_bin]) * slot_count,
                key * sums.profile.shape[1],
            )
            if sums.profile.shape[2] > 1 and len(run) * len(maps.columns) > _MIN_RUN_ROWS_PER_SLOT * len(run_sums):
                _add_long_run(maps, rows, run, first_cells, run_sums, sums)
            else:
                _add_short_run(maps, rows, run, first_cells, sums)
            histogram = sums.histogram[key]
            for row in run[: len(run) if len(histogram) else 0]:
                for column in maps.columns:
                    histogram[maps.histogram_slots[column, rows.bins[row, column]]] += 1
            start = run_stop
        for tree in range(len(ancestors)):
            counts = sums.node_counts[key, tree]
            for split in range(tier.reported_split_count, 0, -1):
                if geometry.split_nodes[tree, split - 1] >= 0:
                    counts[geometry.split_nodes[tree, split - 1]] = counts[2 * split - 1] + counts[2 * split]


@compile_inline
def _add_weights(target: np.ndarray, cell: int, source: np.ndarray, source_index: int) -> None:
    """Add to one cell of `target`, whose last axis is the weight, from a flat index of `source`."""
    width = target.shape[-1]
    for lane in range(0, width - LANE_COUNT + 1, LANE_COUNT):
        add_lanes(target, cell * width + lane, source, source_index + lane, 1)
    remainder = width & (LANE_COUNT - 1)
    if remainder:
        target.flat[cell * width + width - 1] += source.flat[source_index + width - 1]
    if remainder == 2:
        target.flat[cell * width + width - 2] += source.flat[source_index + width - 2]


@compile_inline
def _locate_weights(rows: PackedRows, row: int) -> int:
    return row * rows.weights.shape[1] + rows.first_weight


@compile_inline
def _add_run_totals(
    tier: Record,
    buckets: np.ndarray,
    ancestors: np.ndarray,
    rows: PackedRows,
    order: np.ndarray,
    start: int,
    stop: int,
    key: int,
    sums: TierSums,
) -> int:
    """Add the run that begins at `order[start]` to the grids without slots, and return its end."""
    levels, time_field = tier.time_levels, np.uint64(rows.time_field)
    arrival_buckets, total_buckets, run_buckets = (
        buckets[levels[ARRIVALS]],
        buckets[levels[TOTALS]],
        buckets[levels[COUNTS]],
    )
    arrivals, node_counts = sums.arrivals[key], sums.node_counts[key]
    run_bucket, stop = run_buckets[rows.bins[order[start], time_field]], min(stop, start + _MAX_RUN_LENGTH)
    for index in range(start, stop):
        prefetch_record(rows, order, index, rows.bins.shape[1])
        row = order[np.uint64(index)]
        time_bin = rows.bins[row, time_field]
        if run_buckets[time_bin] != run_bucket:
            return index
        arrivals[arrival_buckets[time_bin]] += 1
        cell = key * sums.totals.shape[1] + total_buckets[time_bin]
        _add_weights(sums.totals, cell, rows.weights, _locate_weights(rows, row))
        for tree in range(len(ancestors) if tier.reported_split_count else 0):
            node_counts[tree, ancestors[tree, rows.bins[row, np.uint64(rows.time_field + 1 + tree)]]] += 1
    return stop


@compile_inline
def _add_short_run(
    maps: SlotMaps, rows: PackedRows, run: np.ndarray, first_cells: tuple[int, int, int], sums: TierSums
) -> None:
    """The row counts of SERIES may be omitted, since the coding derives them from COUNTS."""
    counts_cell, series_cell, profile_cell = first_cells
    for row in run:
        source_index = _locate_weights(rows, row)
        for column in maps.columns:
            top_bin = rows.bins[row, column]
            coarse_slot, profile_slot = maps.coarse_slots[column, top_bin], maps.profile_slots[column, top_bin]
            sums.counts.flat[counts_cell + coarse_slot] += 1
            if sums.profile.shape[2] == 1:
                sums.profile.flat[profile_cell + profile_slot] += 1
            else:
                _add_weights(sums.series, series_cell + coarse_slot, rows.weights, source_index)
                _add_weights(sums.profile, profile_cell + profile_slot, rows.weights, source_index)


@compile_inline
def _add_long_run(
    maps: SlotMaps,
    rows: PackedRows,
    run: np.ndarray,
    first_cells: tuple[int, int, int],
    run_sums: np.ndarray,
    sums: TierSums,
) -> None:
    """Sum the run by profile slot, and then add each slot to all three grids. `run_sums` is zero before and after."""
    counts_cell, series_cell, profile_cell = first_cells
    for row in run:
        for column in maps.columns:
            slot = maps.profile_slots[column, rows.bins[row, column]]
            _add_weights(run_sums, slot, rows.weights, _locate_weights(rows, row))
    for slot, parent in enumerate(maps.parents):
        if run_sums[slot, 0]:
            sums.counts.flat[counts_cell + parent] += run_sums[slot, 0]
            _add_weights(sums.series, series_cell + parent, run_sums, slot * run_sums.shape[1])
            _add_weights(sums.profile, profile_cell + slot, run_sums, slot * run_sums.shape[1])
            run_sums[slot] = 0


@compile_kernel
def _find_ancestors(split_nodes: np.ndarray, split_count: int) -> np.ndarray:
    """Return for [tree, node] the leaf that contains it when the tree has only its first `split_count` splits."""
    ancestors = np.zeros((len(split_nodes), 2 * split_nodes.shape[1] + 1), np.uint16)
    for tree in range(len(ancestors)):
        for node in range(1, ancestors.shape[1]):
            is_kept = node <= 2 * split_count
            ancestors[tree, node] = node if is_kept else ancestors[tree, split_nodes[tree, (node - 1) // 2]]
    return ancestors


@compile_kernel
def add_key_totals(keys: np.ndarray, family_starts: np.ndarray, weights: np.ndarray, totals: np.ndarray) -> None:
    """Add the float64 `weights` [weight, row] to `totals` [key of any family, weight], skipping later `keys`.

    `keys` is [family, row].
    """
    block = np.empty((_TOTALS_BLOCK_SIZE, len(weights)))
    for start in range(0, keys.shape[1], len(block)):
        size = min(len(block), keys.shape[1] - start)
        for weight in range(len(weights)):
            for index in range(size):
                block[index, weight] = weights[weight, np.uint64(start + index)]
        for index in range(size):
            for family in range(len(keys)):
                key = family_starts[family] + keys[family, np.uint64(start + index)]
                for weight in range(len(weights) if key < family_starts[family + 1] else 0):
                    totals[np.uint64(key), weight] += block[index, weight]
