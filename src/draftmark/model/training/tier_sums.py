"""The additive parameters of one tier, and their summation over a host's rows."""

from typing import NamedTuple

import numpy as np

from draftmark.model.format.bins import TimeGrid
from draftmark.model.format.model import ARRIVALS, COUNTS, HISTOGRAM, PROFILE, SERIES, TOTALS
from draftmark.model.simd.lanes import LANE_COUNT, Record, allocate_aligned, compile_inline, compile_kernel
from draftmark.model.simd.lines import LINE_SIZE, add_line, add_to_doubles, load_line, take_line
from draftmark.model.training.packed_rows import PREFETCH_DISTANCE, PackedRows, prefetch_record
from draftmark.model.training.row_encoding import pad_weight_count

_MAX_RUN_LENGTH = 2048  # Up to twice as many rows are summed in float32.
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


class _Scratch(NamedTuple):
    """Partial sums of one key, as float32 [line of weights, slot, weight within the line]."""

    coarse: np.ndarray  # Of a run.
    profile: np.ndarray  # Of the runs since the last flush.
    run_profile: np.ndarray  # Of a long run, for one line at a time.


def add_tier_rows(
    tier: Record, geometry: Geometry, rows: PackedRows, order: np.ndarray, starts: np.ndarray, sums: TierSums
) -> None:
    """`order[starts[key] : starts[key + 1]]` are the rows of each key of the family. Time order makes it fast."""
    if starts[tier["first_key"]] < starts[tier["first_key"] + tier["key_count"]]:
        _, slot_count, width = sums.profile.shape
        line_count = -(-width // LINE_SIZE)
        shapes = (line_count, sums.counts.shape[2]), (line_count, slot_count), (1, slot_count)
        scratch = _Scratch(*(allocate_aligned((*shape, LINE_SIZE), np.float32) for shape in shapes))
        _add_keys(tier, geometry, create_slot_maps(tier, geometry), rows, order, starts, scratch, sums)


@compile_kernel
def _add_keys(
    tier: Record,
    geometry: Geometry,
    maps: SlotMaps,
    rows: PackedRows,
    order: np.ndarray,
    starts: np.ndarray,
    scratch: _Scratch,
    sums: TierSums,
) -> None:
    """A run is a sequence of one key's rows within one time bucket of COUNTS."""
    buckets, levels = geometry.time_grid.parents, tier.time_levels
    ancestors = _find_ancestors(geometry.split_nodes, tier.reported_split_count)
    for key in range(tier.key_count):
        start, stop = starts[tier.first_key + key], starts[tier.first_key + key + 1]
        flushed_stop = start
        while start < stop:
            time_bin = rows.bins[order[start], rows.time_field]
            run_stop = _add_run_totals(tier, buckets, ancestors, rows, order, start, stop, key, sums)
            if len(maps.columns):
                _add_run_slots(maps, rows, order, start, run_stop, scratch)
                _flush_run(
                    scratch.coarse, key, buckets[levels[COUNTS], time_bin], buckets[levels[SERIES], time_bin], sums
                )
                if run_stop == stop or run_stop - flushed_stop >= _MAX_RUN_LENGTH:
                    _flush_sums(scratch.profile, sums.profile, key * sums.profile.shape[1])
                    flushed_stop = run_stop
                if sums.histogram.shape[1]:
                    _add_run_histogram(maps, rows, order, start, run_stop, key, sums.histogram)
            start = run_stop
        for tree in range(len(ancestors)):
            counts = sums.node_counts[key, tree]
            for split in range(tier.reported_split_count, 0, -1):
                if geometry.split_nodes[tree, split - 1] >= 0:
                    counts[geometry.split_nodes[tree, split - 1]] = counts[2 * split - 1] + counts[2 * split]


@compile_inline
def _add_weights(target: np.ndarray, target_index: int, source: np.ndarray, source_index: int, width: int) -> None:
    """Add `width` values, a result of `pad_weight_count`. Indices are flat."""
    lane = 0
    while lane + LANE_COUNT <= width:
        add_to_doubles(target, target_index + lane, source, source_index + lane)
        lane += LANE_COUNT
    if lane < width:
        target.flat[target_index + lane] += source.flat[source_index + lane]
    if lane + 1 < width:
        target.flat[target_index + lane + 1] += source.flat[source_index + lane + 1]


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
    arrivals, node_counts, width = sums.arrivals[key], sums.node_counts[key], sums.totals.shape[2]
    run_bucket, stop = run_buckets[rows.bins[order[start], time_field]], min(stop, start + _MAX_RUN_LENGTH)
    for index in range(start, stop):
        prefetch_record(rows, order, index + PREFETCH_DISTANCE)
        row = order[np.uint64(index)]
        time_bin = rows.bins[row, time_field]
        if run_buckets[time_bin] != run_bucket:
            return index
        arrivals[arrival_buckets[time_bin]] += 1
        cell = key * sums.totals.shape[1] + total_buckets[time_bin]
        _add_weights(sums.totals, cell * width, rows.weights, row * rows.weights.shape[1], width)
        for tree in range(len(ancestors) if tier.reported_split_count else 0):
            node_counts[tree, ancestors[tree, rows.bins[row, np.uint64(rows.time_field + 1 + tree)]]] += 1
    return stop


@compile_inline
def _add_run_slots(
    maps: SlotMaps, rows: PackedRows, order: np.ndarray, start: int, stop: int, scratch: _Scratch
) -> None:
    """Add a run to `scratch`, and prefetch as many following rows. A long run is summed by profile slot first."""
    is_long = (stop - start) * len(maps.columns) > _MIN_RUN_ROWS_PER_SLOT * len(maps.parents)
    for line in range(len(scratch.profile)):
        coarse, profile = scratch.coarse[line], scratch.profile[line]
        weight_count = rows.weight_count - line * LINE_SIZE
        for index in range(start, stop):
            prefetch_record(rows, order, stop + PREFETCH_DISTANCE + index - start)
            row = order[np.uint64(index)]
            weights = load_line(rows.weights, row * rows.weights.shape[1] + line * LINE_SIZE, weight_count)
            if is_long:
                for column in maps.columns:
                    add_line(
                        scratch.run_profile, maps.profile_slots[column, rows.bins[row, column]] * LINE_SIZE, weights
                    )
            else:
                for column in maps.columns:
                    top_bin = rows.bins[row, column]
                    add_line(coarse, maps.coarse_slots[column, top_bin] * LINE_SIZE, weights)
                    add_line(profile, maps.profile_slots[column, top_bin] * LINE_SIZE, weights)
        for slot in range(len(maps.parents) if is_long else 0):
            weights = take_line(scratch.run_profile, slot * LINE_SIZE)
            add_line(coarse, maps.parents[slot] * LINE_SIZE, weights)
            add_line(profile, slot * LINE_SIZE, weights)


@compile_inline
def _add_run_histogram(
    maps: SlotMaps, rows: PackedRows, order: np.ndarray, start: int, stop: int, key: int, histograms: np.ndarray
) -> None:
    histogram = histograms[key]
    for row in order[start:stop]:
        for column in maps.columns:
            histogram[maps.histogram_slots[column, rows.bins[row, column]]] += 1


@compile_inline
def _flush_run(coarse: np.ndarray, key: int, counts_bucket: int, series_bucket: int, sums: TierSums) -> None:
    counts = sums.counts[key, counts_bucket]
    for slot in range(len(counts)):
        counts[slot] += coarse[0, slot, 0]
    _flush_sums(coarse, sums.series, (key * sums.series.shape[1] + series_bucket) * len(counts))


@compile_inline
def _flush_sums(partial_sums: np.ndarray, target: np.ndarray, first_cell: int) -> None:
    """Move an array of `_Scratch` to the cells of `target` from `first_cell` on. Its last axis is the weight."""
    width = target.shape[-1]
    for line in range(len(partial_sums)):
        source, first_index = partial_sums[line], first_cell * width + line * LINE_SIZE
        line_width = min(width - line * LINE_SIZE, LINE_SIZE)
        for slot in range(len(source)):
            _add_weights(target, first_index + slot * width, source, slot * LINE_SIZE, line_width)
            take_line(source, slot * LINE_SIZE)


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
def add_key_totals(
    keys: np.ndarray, first_row: int, family_starts: np.ndarray, weights: np.ndarray, totals: np.ndarray
) -> None:
    """Add the float64 `weights` [weight, row] to `totals` [key of any family, padded weight], skipping later `keys`.

    `keys` is [family, `first_row` + row].
    """
    width = totals.shape[1]
    block = np.zeros((_TOTALS_BLOCK_SIZE, width))
    for start in range(0, weights.shape[1], len(block)):
        size = min(len(block), weights.shape[1] - start)
        for weight in range(len(weights)):
            for index in range(size):
                block[index, weight] = weights[weight, np.uint64(start + index)]
        for index in range(size):
            for family in range(len(keys)):
                key = family_starts[family] + keys[family, np.uint64(first_row + start + index)]
                if key < family_starts[family + 1]:
                    _add_weights(totals, key * width, block, index * width, width)
