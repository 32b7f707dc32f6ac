"""Measures how much keys vary over time below the resolution of their grids."""

import math

import numpy as np

from draftmark.model.format.bins import FineBins, TimeGrid, create_levels, create_time_grid
from draftmark.model.format.model import ARRIVALS, DRIFT_BUCKET_COUNTS, DRIFT_SCALE
from draftmark.model.format.structure import Encoding, Structure
from draftmark.model.simd.lanes import TINY, compile_kernel
from draftmark.model.training.binning import measure_refinement, standardize_scores
from draftmark.model.training.row_encoding import EncodedRows

_MIN_OWN_PAIR_COUNT = 100  # Of sampled rows that share a bucket, for a key to have its own arrival variance.
_MAX_POOLED_PAIR_COUNT = 20_000  # The largest weight of one key in the variance of its tier.
_PAIR_DEVIATION = 6 / 90**0.5  # Of the statistic of one pair, if arrivals follow the table's.
_MAX_FINE_DEPENDENCE_PRODUCT_COUNT = 200_000_000
_MAX_DRIFT_SAMPLE_SIZE = 300_000
_DRIFT_PARENT_LEVEL = 2
_MAX_SUBDIVISION_DEPTH = 4
_MIN_SUBDIVISION_SIZE = 8  # The sampled rows of an average part of a fine time bin. With fewer, noise dominates.


def measure_subdivision_variances(
    grid: TimeGrid, scores: np.ndarray, sample: EncodedRows, order: np.ndarray
) -> np.ndarray:
    """Return [depth, column + 1]: the further share of the variance that each halving of the fine time bins explains.

    `order` sorts `sample` by time. A cycle that is shorter than the bins shows at none of the levels of `grid`.
    """
    time_bins, bin_count = sample.time_bins[order].astype(np.int64), grid.parents.shape[1]
    max_part_count = min(len(order) // _MIN_SUBDIVISION_SIZE, np.iinfo(sample.time_bins.dtype).max)
    depth = min((max(max_part_count // bin_count, 1)).bit_length() - 1, _MAX_SUBDIVISION_DEPTH)
    ranks, parts = np.arange(len(order)) - time_bins.searchsorted(time_bins), np.empty_like(sample.time_bins)
    parts[order] = (time_bins << depth) + (ranks << depth) // np.bincount(time_bins)[time_bins]
    edges = [np.arange(0, (bin_count << depth) + 1, 1 << depth - level) for level in range(depth + 1)]
    part_grid = create_time_grid(create_levels(edges), np.ones(bin_count << depth))
    scores, starts = np.nan_to_num(scores, nan=-0.5), np.array([0, len(order)])
    correlations = _correlate_pairs(part_grid, scores, sample.top_bins, parts, order, starts)
    correlations[:, -1] = 0  # The parts have equal sizes, so they say nothing about arrivals.
    return np.diff(np.maximum.accumulate(correlations.clip(0)), axis=0)


def measure_time_variances(
    grid: TimeGrid,
    scores: np.ndarray,
    top_bins: np.ndarray,
    time_bins: np.ndarray,
    order: np.ndarray,
    starts: np.ndarray,
    subdivision_variances: np.ndarray,
) -> tuple[np.ndarray, np.ndarray]:
    """Return the last two fields of Marginals, from the correlation of sampled rows that share a key and a bucket.

    `order[starts[key] : starts[key + 1]]` are each key's sampled rows in time order.
    """
    correlations = _correlate_pairs(grid, np.nan_to_num(scores, nan=-0.5), top_bins, time_bins, order, starts)
    parts = np.diff(np.maximum.accumulate(correlations.clip(0)), axis=0, append=np.nan)
    parts[-1] = parts[-2] if len(parts) > 1 else 0
    level_count, parts = len(parts), np.pad(parts, ((0, len(subdivision_variances)), (0, 0)))
    parts[level_count - 1 : -1] = np.maximum(parts[level_count - 1 : -1], subdivision_variances)
    depths = np.arange(len(parts)) - np.arange(level_count)[:, None]
    return (depths >= 0) @ parts, np.where(depths >= 0, 0.25**depths, 0) @ parts


@compile_kernel
def _correlate_pairs(
    grid: TimeGrid,
    scores: np.ndarray,
    top_bins: np.ndarray,
    time_bins: np.ndarray,
    order: np.ndarray,
    starts: np.ndarray,
) -> np.ndarray:
    """Return [level, column + 1]. A key's weight is its row count, or its number of pairs if that is smaller."""
    level_count, size = len(grid.parents), len(scores)
    products, norms = np.zeros((level_count, size + 1)), np.full((level_count, size + 1), TINY)
    for key in range(len(starts) - 1):
        rows = order[starts[key] : starts[key + 1]]
        if len(rows) < 20:
            continue
        sums, squares = np.zeros((len(rows) + 1, size)), np.zeros(size)
        for index, row in enumerate(rows):
            for column in range(size):
                sums[index + 1, column] = sums[index, column] + scores[column, top_bins[row, column]]
                squares[column] += np.float64(scores[column, top_bins[row, column]]) ** 2
        means, key_time_bins = sums[-1] / len(rows), time_bins[rows]
        variances = np.abs(squares - len(rows) * means**2) / (len(rows) - 1)
        for level in range(level_count):
            first, weight = 0, 1 / (1 + len(rows) / (grid.starts[level + 1] - grid.starts[level]) / 20)
            for stop in range(1, len(rows) + 1):
                bucket = grid.parents[level, key_time_bins[first]]
                if stop < len(rows) and grid.parents[level, key_time_bins[stop]] == bucket:
                    continue
                count, share = stop - first, grid.row_counts[grid.starts[level] + bucket] / grid.row_counts[0]
                for column in range(size):
                    total = sums[stop, column] - sums[first, column] - count * means[column]
                    products[level, column] += weight * (total**2 - count * (1 - count / len(rows)) * variances[column])
                    norms[level, column] += weight * count * (count - 1) * (variances[column] + 1e-9)
                products[level, size] += weight * count * (count - 1) / share
                first = stop
            products[level, size] -= weight * len(rows) * (len(rows) - 1)
            norms[level, size] += weight * len(rows) * (len(rows) - 1)
    return products / norms


def measure_arrival_variances(
    grid: TimeGrid, tiers: np.ndarray, time_bins: np.ndarray, ranks: np.ndarray, starts: np.ndarray
) -> np.ndarray:
    """Return Marginals.arrival_variances, from the Cramér-von Mises statistic of each key's rows within its buckets.

    `time_bins` are those of the sampled rows in time order, and `ranks[starts[key] : starts[key + 1]]` index them.
    """
    pair_counts, sums = _sum_arrival_pairs(grid, tiers, np.searchsorted(time_bins, grid.first_bins), ranks, starts)
    pair_counts += TINY
    estimates, errors = sums / pair_counts, _PAIR_DEVIATION / np.sqrt(pair_counts)
    weights = np.minimum(pair_counts, _MAX_POOLED_PAIR_COUNT)
    tier_sums = np.add.reduceat([weights, weights * estimates, (weights * errors) ** 2], tiers["first_key"], axis=1)
    smoothed_sums = np.array([np.convolve(values, np.ones(5))[2:-2] for values in tier_sums])
    unpooled, pooled = (
        np.minimum((totals.clip(0) + np.sqrt(noises) / 2) / total_weights, 1)
        for total_weights, totals, noises in (tier_sums, smoothed_sums)
    )
    # The neighboring tiers may have far larger keys, which would hide the burst of a rare value.
    pooled = np.where(tier_sums[1] > 3 * np.sqrt(tier_sums[2]), np.maximum(unpooled, pooled), pooled)
    own = estimates.clip(0) + errors / 2
    own = np.where(estimates > 3 * errors, own, np.minimum(own + errors, pooled.repeat(tiers["key_count"])))
    key_count = np.flatnonzero(pair_counts >= _MIN_OWN_PAIR_COUNT).max(initial=-1) + 1
    return np.concatenate([pooled, np.minimum(own[:key_count], 1)]).astype(np.float32)


@compile_kernel
def _sum_arrival_pairs(
    grid: TimeGrid, tiers: np.ndarray, first_ranks: np.ndarray, ranks: np.ndarray, starts: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Return for each key the number of pairs of sampled rows in one bucket, and the sum of their statistics."""
    pair_counts, sums = np.zeros(len(starts) - 1), np.zeros(len(starts) - 1)
    for tier in tiers:
        level = tier.time_levels[ARRIVALS] if tier.bucket_counts[ARRIVALS] else 0
        edges = first_ranks[grid.starts[level] : grid.starts[level + 1]]
        for key in range(tier.first_key, tier.first_key + tier.key_count):
            bucket, count, squares = 0, 0, 0.0
            for rank in ranks[starts[key] : starts[key + 1]]:
                while bucket + 1 < len(edges) and edges[bucket + 1] <= rank:
                    bucket, count, squares = bucket + 1, 0, 0.0
                stop = edges[bucket + 1] if bucket + 1 < len(edges) else len(ranks)
                position = (rank - edges[bucket] + 0.5) / (stop - edges[bucket])
                sums[key] += count * (2 - 6 * position + 3 * position**2) + 3 * squares
                pair_counts[key] += count
                count, squares = count + 1, squares + position**2
    return pair_counts, sums


def measure_fine_dependence(structure: Structure, sample: EncodedRows) -> np.ndarray:
    """Return Model.fine_dependence."""
    size = len(structure.scores)
    sample = sample.slice_rows(min(_MAX_FINE_DEPENDENCE_PRODUCT_COUNT // size**2, 200_000))
    scores, result = standardize_scores(structure.scores, sample.top_bins), np.zeros((size, 2, size), np.float32)
    for column, fine_bins in enumerate(sample.fine_bins):
        histogram_bins = structure.layout.parents[column, sample.top_bins[:, column]]
        result[column] = measure_refinement(histogram_bins, fine_bins, scores)
        result[column, 0, column] = 0
    return result


def measure_bin_drifts(encoding: Encoding, time_counts: np.ndarray, sample: EncodedRows) -> np.ndarray:
    """Return Model.bin_drifts. `time_counts` has the rows of each fine time bin."""
    sample, parents = sample.slice_rows(_MAX_DRIFT_SAMPLE_SIZE), encoding.bin_parents[_DRIFT_PARENT_LEVEL]
    drifts, bucket_count = (
        np.zeros((len(DRIFT_BUCKET_COUNTS), *parents.shape), np.uint8),
        math.lcm(*DRIFT_BUCKET_COUNTS),
    )
    buckets = ((time_counts.cumsum() - time_counts) * bucket_count // (time_counts.sum() + 1)).astype(np.int64)
    offsets = (buckets * parents.shape[1])[sample.time_bins]
    for column, item in enumerate(encoding.columns):
        size = item.levels.sizes[-1]
        fine_counts = np.bincount(offsets + sample.top_bins[:, column], minlength=bucket_count * parents.shape[1])
        neighborhoods = parents[column, :size]
        for index, count in enumerate(DRIFT_BUCKET_COUNTS):
            counts = fine_counts.reshape(count, -1, parents.shape[1]).sum(1)[:, :size]
            totals = np.add.reduceat(counts, np.unique(neighborhoods, return_index=True)[1], 1)[:, neighborhoods]
            shares, freedom = counts.sum(0) / (totals.sum(0) + TINY), np.count_nonzero(totals, 0)
            # Pairs of rows in one bucket have no variance from the chance of single rare rows.
            excess = (counts * (counts - 1) / np.maximum(totals - 1, 1)).sum(0) - shares**2 * (
                totals * (totals > 1)
            ).sum(0)
            chi_square = excess / (shares + TINY)
            is_significant = (chi_square > 6 * np.sqrt(2 * freedom) + 10) & (counts.sum(0) >= 30)
            variation = is_significant * np.sqrt(np.abs(chi_square) / (counts.sum(0) + 1))
            drifts[index, column, :size] = np.minimum(DRIFT_SCALE * variation, 255)
    return drifts


def measure_time_roughness(bins: FineBins, times: np.ndarray, bin_starts: np.ndarray) -> float:
    """Return the variance of interpolating a fine time bin at the share s, divided by s * (1 - s).

    `times[bin_starts[bin] : bin_starts[bin + 1]]` are the sorted times of each bin's sampled rows.
    """
    sizes = np.diff(bin_starts)
    indices = np.flatnonzero((sizes > 1) & (bins.minima < bins.maxima))[:, None]
    shares, minima = np.linspace(0.07, 0.93, 11), bins.minima[indices]
    ranks = np.searchsorted(times, minima + (shares * (bins.maxima[indices] - minima)).astype(np.int64), "right")
    squares = ((ranks - bin_starts[indices]) / sizes[indices] - shares) ** 2 / (shares * (1 - shares))
    excesses, weights = squares.mean(1) - 1 / sizes[indices[:, 0]], sizes[indices[:, 0]] / len(times)
    return float(max(weights @ excesses, 0) + np.sqrt(weights**2 @ excesses**2))
