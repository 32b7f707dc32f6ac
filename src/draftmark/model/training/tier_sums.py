"""The additive parameters of one tier: summing them from a host's rows, and exchanging them with the merger."""

from typing import NamedTuple

import numpy as np

from draftmark.model.format.bins import TimeGrid
from draftmark.model.format.model import (
    ARRIVALS,
    COUNTS,
    PROFILE,
    SERIES,
    TOTALS,
    TOTALS_ROUNDING_SHARE,
    find_parent,
)
from draftmark.model.simd.lanes import LANE_COUNT, add_lanes, compile_inline, compile_kernel
from draftmark.model.training.predictions import KeyMoments, SlotPredictions
from draftmark.model.training.range_coder import (
    Coder,
    exchange_bit,
    exchange_count,
    exchange_partition,
    exchange_real,
)
from draftmark.model.training.trees import TREE_COUNT

# The coder's kinds: a grid's number for its counts, that plus _SUM_KINDS for its sums, and these.
_SUM_KINDS, _KEY_KIND, _NODE_KIND, _ZERO_KIND, _VALID_KIND = 4, 9, 10, 11, 12
_PRIOR_ROW_COUNT = 12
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


def allocate_tier_sums(tier: np.void) -> TierSums:
    key_count, buckets, slots = tier["key_count"], tier["bucket_counts"], tier["slot_counts"]
    total_width, width = (count + -count % LANE_COUNT for count in tier["weight_counts"][[TOTALS, SERIES]])
    width = width if tier["weight_counts"][SERIES] > 1 else 1
    return TierSums(
        np.zeros((key_count, buckets[ARRIVALS])),
        np.zeros((key_count, buckets[TOTALS], total_width)),
        np.zeros((key_count, buckets[COUNTS], slots[COUNTS])),
        np.zeros((key_count, buckets[SERIES], slots[SERIES], width)),
        np.zeros((key_count, buckets[PROFILE] * slots[PROFILE], width)),
        np.zeros((key_count, TREE_COUNT, 2 * tier["reported_split_count"] + 1)),
    )


@compile_kernel
def add_tier_rows(
    tier: np.void, geometry: Geometry, rows: RowArrays, order: np.ndarray, starts: np.ndarray, sums: TierSums
) -> None:
    """`order[starts[key] : starts[key + 1]]` are the rows of each key of the family."""
    buckets, levels = geometry.time_grid.parents, tier.time_levels
    columns = np.flatnonzero(np.diff(geometry.slot_starts[0]) * tier.bucket_counts[PROFILE]).astype(np.uint32)
    coarse_slots = _map_top_bins(geometry, tier.bin_levels[SERIES])
    profile_slots = _map_top_bins(geometry, tier.bin_levels[PROFILE])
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
                for tree in range(TREE_COUNT):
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
        for tree in range(TREE_COUNT):
            for split in range(tier.reported_split_count, 0, -1):
                node = geometry.split_nodes[tree, split - 1]
                if node >= 0:
                    node_counts[key, tree, node] = node_counts[key, tree, 2 * split - 1 : 2 * split + 1].sum()


@compile_kernel
def _map_top_bins(geometry: Geometry, level: int) -> np.ndarray:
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
def exchange_tier_counts(
    coder: Coder, tier: np.void, geometry: Geometry, shares: np.ndarray, expected_row_count: float, sums: TierSums
) -> None:
    """Exchange all row counts in place, without loss. Each grid is predicted from, or implied by, the ones before."""
    grid, starts = geometry.time_grid, geometry.slot_starts
    coarse_level, profile_level = tier.bin_levels[SERIES], tier.bin_levels[PROFILE]
    time_priors = grid.row_counts[grid.starts[tier.time_levels[ARRIVALS]] :][: tier.bucket_counts[ARRIVALS]]
    coarse_shares, profile_shares = np.zeros(sums.counts.shape[2]), np.zeros(starts[profile_level, -1])
    child_starts = np.full(len(coarse_shares) + 1, len(profile_shares))
    coarse_slots, profile_slots = _map_top_bins(geometry, coarse_level), _map_top_bins(geometry, profile_level)
    columns = np.flatnonzero(np.diff(starts[0]) * tier.bucket_counts[PROFILE])
    for column in columns:
        for top_bin in range(coarse_slots.shape[1]):
            coarse, fine = coarse_slots[column, top_bin], profile_slots[column, top_bin]
            coarse_shares[coarse] = shares[coarse_level, column, coarse - starts[coarse_level, column]]
            profile_shares[fine] = shares[profile_level, column, fine - starts[profile_level, column]]
            child_starts[coarse] = min(child_starts[coarse], fine)
    node_priors, priors = np.ones(sums.node_counts.shape[1:]), np.empty_like(coarse_shares)
    for key in range(tier.key_count):
        arrivals, totals, counts, series = sums.arrivals[key], sums.totals[key], sums.counts[key], sums.series[key]
        row_count = exchange_count(coder, _KEY_KIND, 0, arrivals.sum(), 2 * expected_row_count, 0.5)
        if row_count == 0:
            continue
        exchange_partition(coder, ARRIVALS, arrivals, row_count, time_priors)
        bucket_counts = np.zeros(max(len(counts), 1))
        totals[:, 0], series[:, :, 0] = 0, 0
        for bucket, count in enumerate(arrivals):
            totals[find_parent(tier, grid, ARRIVALS, bucket, TOTALS), 0] += count
            bucket_counts[find_parent(tier, grid, ARRIVALS, bucket, COUNTS) if len(counts) else 0] += count
        for slot in range(len(priors) if len(counts) else 0):
            priors[slot] = _PRIOR_ROW_COUNT * coarse_shares[slot]
        for bucket in range(len(counts)):
            if bucket_counts[bucket]:
                for column in columns:
                    low, high = starts[coarse_level, column], starts[coarse_level, column + 1]
                    exchange_partition(coder, COUNTS, counts[bucket, low:high], bucket_counts[bucket], priors[low:high])
                parent = find_parent(tier, grid, COUNTS, bucket, SERIES)
                for slot in range(len(priors)):
                    priors[slot] += counts[bucket, slot]
                    series[parent, slot, 0] += counts[bucket, slot]
        for slot in range(len(priors) if len(counts) else 0):
            low, high = child_starts[slot], child_starts[slot + 1]
            total = np.rint(priors[slot] - _PRIOR_ROW_COUNT * coarse_shares[slot])
            exchange_partition(coder, PROFILE, sums.profile[key, low:high, 0], total, profile_shares[low:high])
        _exchange_nodes(coder, geometry.split_nodes, row_count, sums.node_counts[key], node_priors)


@compile_inline
def _exchange_nodes(
    coder: Coder, split_nodes: np.ndarray, row_count: float, counts: np.ndarray, priors: np.ndarray
) -> None:
    for tree in range(TREE_COUNT):
        counts[tree, 0] = row_count
        for left in range(1, counts.shape[1], 2):
            node = split_nodes[tree, left // 2]
            total = counts[tree, node]
            if node >= 0 and total > 0:
                share = priors[tree, left] / (priors[tree, left] + priors[tree, left + 1])
                count = exchange_count(coder, _NODE_KIND, int(min(total - 1, 3)), counts[tree, left], total, share)
                counts[tree, left], counts[tree, left + 1] = count, total - count
                priors[tree, left] += count
                priors[tree, left + 1] += total - count


@compile_kernel
def exchange_tier_sums(
    coder: Coder,
    tier: np.void,
    slot_starts: np.ndarray,
    key_moments: KeyMoments,
    predictions: SlotPredictions,
    rounding_ratio: float,
    sums: TierSums,
) -> None:
    """Exchange all sums in place, after their row counts. The sender's are rounded to what the receiver gets."""
    step, measure_stop = np.sqrt(12 * rounding_ratio), len(predictions.weight_columns)
    means, deviations = np.empty(tier.weight_counts[TOTALS], np.float32), np.empty(measure_stop, np.float32)
    zero_histories = np.zeros((PROFILE + 1, max(sums.profile.shape[1], 1), len(means)), np.uint8)
    for key in range(tier.key_count):
        key_means = key_moments.means[tier.first_key + key, : len(means)]
        key_deviations = key_moments.deviations[tier.first_key + key, :measure_stop]
        totals_step, history = step * np.sqrt(TOTALS_ROUNDING_SHARE), zero_histories[TOTALS, 0]
        for bucket in range(sums.totals.shape[1]):
            if sums.totals[key, bucket, 0]:
                _exchange_cell(coder, TOTALS, sums.totals[key, bucket], key_means, key_deviations, totals_step, history)
        for grid in range(SERIES, PROFILE + 1 if tier.bucket_counts[SERIES] and sums.series.shape[3] > 1 else 0):
            level, cells = tier.bin_levels[grid], sums.series[key] if grid == SERIES else sums.profile[key : key + 1]
            for column in range(slot_starts.shape[1] - 1):
                start, stop = slot_starts[level, column], slot_starts[level, column + 1]
                coarse_start, coarse_stop = slot_starts[tier.bin_levels[SERIES], column : column + 2]
                if grid == PROFILE and stop - start == coarse_stop - coarse_start:
                    cells[0, start:stop] = 0
                    for bucket, index, weight in np.ndindex(sums.series.shape[1], stop - start, len(means)):
                        cells[0, start + index, weight] += sums.series[key, bucket, coarse_start + index, weight]
                    continue
                for index in range(stop - start):
                    for weight in range(1, len(means)):
                        slope = predictions.slopes[level, column, index, weight]
                        means[weight] = predictions.intercepts[level, column, index, weight] + slope * key_means[weight]
                    for weight in range(1, measure_stop):
                        scale = 1 if predictions.weight_columns[weight] == column else key_deviations[weight]
                        deviations[weight] = scale * predictions.deviations[level, column, index, weight]
                    history = zero_histories[grid, start + index]
                    for bucket in range(len(cells)):
                        if cells[bucket, start + index, 0]:
                            _exchange_cell(coder, grid, cells[bucket, start + index], means, deviations, step, history)


@compile_inline
def _exchange_cell(
    coder: Coder,
    grid: int,
    sums: np.ndarray,
    means: np.ndarray,
    deviations: np.ndarray,
    step: float,
    zero_history: np.ndarray,
) -> None:
    """Sums of zero and counts of valid values stay exact."""
    count = sums[0]
    size_class = 0 if count < 2 else 1 if count < 8 else 2 if count < 200 else 3
    step *= np.sqrt(count)
    for weight in range(1, len(deviations)):
        is_zero = exchange_bit(coder, _ZERO_KIND, zero_history[weight], size_class, sums[weight] == 0)
        zero_history[weight] = (2 * zero_history[weight] + is_zero) & 63
        if not is_zero:
            context, expected = 8 * size_class + (weight & 7), count * means[weight]
            sums[weight] = exchange_real(
                coder, _SUM_KINDS + grid, context, sums[weight], expected, step * deviations[weight]
            )
    for weight in range(len(deviations), len(means)):
        sums[weight] = exchange_count(coder, _VALID_KIND, 0, sums[weight], count, min(max(means[weight], 0.0), 1.0))
