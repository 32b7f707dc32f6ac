"""The additive parameters of one tier, and their summation over a host's rows."""

from typing import NamedTuple

import numpy as np

from draftmark.model.format.bins import TimeGrid
from draftmark.model.format.model import ARRIVALS, COUNTS, PROFILE, SERIES, TOTALS
from draftmark.model.simd.lanes import LANE_COUNT, add_lanes, compile_kernel

_BATCH_SIZE = 64


class TierSums(NamedTuple):
    """The weight axis is padded to whole vectors, unless the grid has only row counts."""

    arrivals: np.ndarray  # [key, bucket]
    totals: np.ndarray  # [key, bucket, weight]
    counts: np.ndarray  # [key, bucket, slot]
    series: np.ndarray  # [key, bucket, slot, weight]
    profile: np.ndarray  # [key, slot, weight]
    node_counts: np.ndarray  # [key, tree, node]


class RowArrays(NamedTuple):
    top_bins: np.ndarray  # [row, column]
    time_bins: np.ndarray
    weights: np.ndarray
    leaves: np.ndarray  # [row, tree]


class Geometry(NamedTuple):
    time_grid: TimeGrid  # With the row counts of the host.
    bin_parents: np.ndarray
    slot_starts: np.ndarray
    split_nodes: np.ndarray  # [tree, split - 1], or -1 past the tree's last split.


def allocate_tier_sums(tier: np.void, tree_count: int) -> TierSums:
    key_count, buckets, slots = tier["key_count"], tier["bucket_counts"], tier["slot_counts"]
    total_width, width = (count + -count % LANE_COUNT for count in tier["weight_counts"][[TOTALS, SERIES]])
    width = width if tier["weight_counts"][SERIES] > 1 else 1
    return TierSums(
        np.zeros((key_count, buckets[ARRIVALS])),
        np.zeros((key_count, buckets[TOTALS], total_width)),
        np.zeros((key_count, buckets[COUNTS], slots[COUNTS])),
        np.zeros((key_count, buckets[SERIES], slots[SERIES], width)),
        np.zeros((key_count, buckets[PROFILE] * slots[PROFILE], width)),
        np.zeros((key_count, tree_count, 2 * tier["reported_split_count"] + 1)),
    )


@compile_kernel
def add_tier_rows(
    tier: np.void, geometry: Geometry, rows: RowArrays, order: np.ndarray, starts: np.ndarray, sums: TierSums
) -> None:
    """`order[starts[key] : starts[key + 1]]` are the rows of each key of the family."""
    buckets, levels = geometry.time_grid.parents, tier.time_levels
    columns = np.flatnonzero(np.diff(geometry.slot_starts[0]) * tier.bucket_counts[PROFILE]).astype(np.uint32)
    coarse_slots = map_top_bins(geometry, tier.bin_levels[SERIES])
    profile_slots = map_top_bins(geometry, tier.bin_levels[PROFILE])
    ancestors = _find_ancestors(geometry.split_nodes, tier.reported_split_count)
    arrivals, totals, counts, series, profile, node_counts = sums
    total_width, width, slot_count = totals.shape[2], series.shape[3], series.shape[2]
    weights = np.empty((_BATCH_SIZE, total_width), np.float32)
    top_bins = np.empty((_BATCH_SIZE, rows.top_bins.shape[1]), np.uint16)
    time_bins, flat_counts = np.empty(_BATCH_SIZE, np.uint16), counts.ravel()
    flat_series, flat_profile = series.ravel(), profile.ravel()
    for key in range(tier.key_count):
        stop = starts[tier.first_key + key + 1]
        for start in range(starts[tier.first_key + key], stop, _BATCH_SIZE):
            batch_size = min(_BATCH_SIZE, stop - start)
            for index in range(batch_size):  # This loop has few dependent operations, so its cache misses overlap.
                row = order[start + index]
                time_bins[index], weights[index, 0] = rows.time_bins[row], rows.weights[row, total_width - 1]
                top_bins[index, 0] = rows.top_bins[row, 0] + rows.leaves[row, 0]
            for index in range(batch_size):
                row, time_bin = np.int64(order[start + index]), time_bins[index]
                arrivals[key, buckets[levels[ARRIVALS], time_bin]] += 1
                cell = key * totals.shape[1] + buckets[levels[TOTALS], time_bin]
                for lane in range(0, total_width, LANE_COUNT):
                    add_lanes(totals, cell * total_width + lane, rows.weights, row * total_width + lane, 1)
                for tree in range(len(ancestors)):
                    node_counts[key, tree, ancestors[tree, rows.leaves[row, tree]]] += 1
                counts_start = (key * counts.shape[1] + buckets[levels[COUNTS], time_bin]) * slot_count
                series_start = (key * series.shape[1] + buckets[levels[SERIES], time_bin]) * slot_count
                for column in columns:
                    top_bin = rows.top_bins[row, column]
                    flat_counts[np.uint64(counts_start + coarse_slots[column, top_bin])] += 1
                    series_index = (series_start + coarse_slots[column, top_bin]) * width
                    profile_index = (key * profile.shape[1] + profile_slots[column, top_bin]) * width
                    if width == 1:
                        flat_series[series_index] += 1
                        flat_profile[profile_index] += 1
                        continue
                    for lane in range(0, width, LANE_COUNT):
                        add_lanes(series, series_index + lane, rows.weights, row * width + lane, 1)
                        add_lanes(profile, profile_index + lane, rows.weights, row * width + lane, 1)
        for tree in range(len(ancestors)):
            for split in range(tier.reported_split_count, 0, -1):
                node = geometry.split_nodes[tree, split - 1]
                if node >= 0:
                    node_counts[key, tree, node] = node_counts[key, tree, 2 * split - 1 : 2 * split + 1].sum()


@compile_kernel
def map_top_bins(geometry: Geometry, level: int) -> np.ndarray:
    """Return the slot of `level` for [column, top bin]."""
    slots = geometry.bin_parents[level].astype(np.int32)
    for column in range(len(slots)):
        slots[column] += np.int32(geometry.slot_starts[level, column])
    return slots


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
def add_key_totals(keys: np.ndarray, weights: np.ndarray, totals: np.ndarray) -> None:
    """Add the float64 `weights` [weight, row] to `totals` [key, weight]."""
    for row, key in enumerate(keys):
        for weight in range(len(weights)):
            totals[np.uint32(key), weight] += weights[weight, row]
