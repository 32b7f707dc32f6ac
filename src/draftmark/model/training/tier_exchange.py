"""Codes the additive parameters of one tier. The host and the merger run the same functions."""

import numpy as np

from draftmark.model.format.model import (
    ARRIVALS,
    COUNTS,
    HISTOGRAM,
    PROFILE,
    SERIES,
    TOTALS,
    TOTALS_ROUNDING_SHARE,
    find_parent,
)
from draftmark.model.simd.lanes import Record, compile_inline, compile_kernel
from draftmark.model.training.predictions import KeyMoments, SlotPredictions
from draftmark.model.training.range_coder import (
    Coder,
    exchange_bit,
    exchange_count,
    exchange_partition,
    exchange_real,
)
from draftmark.model.training.tier_sums import Geometry, SlotMaps, TierSums

# The coder's kinds: a grid's number for its counts, that plus _SUM_KINDS for its sums, and these.
_SUM_KINDS, _KEY_KIND, _NODE_KIND, _ZERO_KIND, _VALID_KIND = 4, 9, 10, 11, 12
_PRIOR_ROW_COUNT = 12


@compile_kernel
def exchange_tier_counts(
    coder: Coder,
    tier: Record,
    geometry: Geometry,
    maps: SlotMaps,
    predictions: SlotPredictions,
    expected_row_count: float,
    sums: TierSums,
) -> None:
    """Exchange all row counts in place, without loss. Each grid is predicted from, or implied by, the ones before."""
    grid, starts = geometry.time_grid, geometry.slot_starts
    coarse_level, columns = tier.bin_levels[SERIES], maps.columns
    time_priors = grid.row_counts[grid.starts[tier.time_levels[ARRIVALS]] :][: tier.bucket_counts[ARRIVALS]]
    coarse_shares, _ = _nest_slots(predictions, starts, coarse_level, columns, maps.coarse_slots, maps.coarse_slots)
    profile_shares, child_starts = _nest_slots(
        predictions, starts, tier.bin_levels[PROFILE], columns, maps.coarse_slots, maps.profile_slots
    )
    histogram_shares, histogram_starts = _nest_slots(
        predictions, starts, tier.bin_levels[HISTOGRAM], columns, maps.profile_slots, maps.histogram_slots
    )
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
        for slot in range(sums.profile.shape[1] * tier.bucket_counts[HISTOGRAM]):
            low, high, total = histogram_starts[slot], histogram_starts[slot + 1], sums.profile[key, slot, 0]
            exchange_partition(coder, PROFILE, sums.histogram[key, low:high], total, histogram_shares[low:high])
        _exchange_nodes(coder, geometry.split_nodes, row_count, sums.node_counts[key], node_priors)


@compile_kernel
def _nest_slots(
    predictions: SlotPredictions,
    slot_starts: np.ndarray,
    level: int,
    columns: np.ndarray,
    parent_slots: np.ndarray,
    slots: np.ndarray,
) -> tuple[np.ndarray, np.ndarray]:
    """Return the table's share of each of the `slots`, which have the bin `level`, and each parent's first slot."""
    shares, child_starts = np.zeros(slot_starts[level, -1]), np.full(slot_starts[level, -1] + 1, slot_starts[level, -1])
    for column in columns:
        offset = predictions.starts[level, column] - slot_starts[level, column]
        for top_bin in range(slots.shape[1]):
            parent, slot = parent_slots[column, top_bin], slots[column, top_bin]
            shares[slot], child_starts[parent] = predictions.shares[slot + offset], min(child_starts[parent], slot)
    return shares, child_starts


@compile_inline
def _exchange_nodes(
    coder: Coder, split_nodes: np.ndarray, row_count: float, counts: np.ndarray, priors: np.ndarray
) -> None:
    for tree in range(len(counts)):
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
    tier: Record,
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
                    position = predictions.starts[level, column] + index
                    for weight in range(1, len(means)):
                        slope = predictions.slopes[position, weight]
                        means[weight] = predictions.intercepts[position, weight] + slope * key_means[weight]
                    for weight in range(1, measure_stop):
                        scale = 1 if predictions.weight_columns[weight] == column else key_deviations[weight]
                        deviations[weight] = min(
                            scale * predictions.deviations[position, weight], key_deviations[weight]
                        )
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
