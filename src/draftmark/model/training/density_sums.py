"""The additive parameters of one tree's components: summing and exchanging them, and the density that they give."""

from typing import NamedTuple

import numpy as np

from draftmark.model.format.model import CORRELATION_SCALE, HISTOGRAM_SCALE, Density
from draftmark.model.format.structure import HistogramLayout, Structure, Tree
from draftmark.model.simd.lanes import TINY, compile_inline, compile_kernel, prefetch_range
from draftmark.model.training.packed_rows import PREFETCH_DISTANCE
from draftmark.model.training.range_coder import Coder, exchange_partition, exchange_real

_COUNT_KIND, _HISTOGRAM_KIND, _PRODUCT_KIND = 13, 14, 15
_BATCH_SIZE = 256


class DensitySums(NamedTuple):
    time_counts: np.ndarray  # [component, time bucket]
    histograms: np.ndarray  # [component, histogram bin of any column]
    # [component, pair of columns]: of the scores' distances from the host's means, which are 0 for NULL, plus the rows
    # times the product of the two means with NULL as 0. Those means are additive, unlike the means of the values.
    products: np.ndarray


def allocate_density_sums(structure: Structure, tree: Tree) -> DensitySums:
    count, column_count = len(tree.split_nodes) + 1, len(structure.scores)
    return DensitySums(
        np.zeros((count, structure.encoding.time_levels.sizes[structure.component_time_level])),
        np.zeros((count, structure.layout.starts[-1])),
        np.zeros((count, column_count * (column_count - 1) // 2)),
    )


@compile_inline
def _compute_score_moments(layout: HistogramLayout, histogram: np.ndarray, moments: np.ndarray) -> None:
    """Write to `moments` [(mean of the values, standard deviation, mean with NULL as 0), column]."""
    for column in range(len(layout.scores)):
        count, valid_count, total, square = TINY, TINY, 0.0, 0.0
        for index in range(layout.starts[column + 1] - layout.starts[column]):
            score, bin_count = np.float64(layout.scores[column, index]), histogram[layout.starts[column] + index]
            count += bin_count
            if not np.isnan(score):
                valid_count += bin_count
                total += bin_count * score
                square += bin_count * score**2
        moments[0, column], moments[2, column] = total / valid_count, total / count
        moments[1, column] = np.sqrt(abs(square - total**2 / valid_count) / count + 1e-7)


@compile_kernel
def coarsen_bins(layout: HistogramLayout, time_buckets: np.ndarray, bins: np.ndarray) -> None:
    """Replace each row's top bins and time bin by its histogram bins and time bucket."""
    size = np.uint64(len(layout.parents))
    for row in range(len(bins)):
        for column in range(size):
            bins[row, column] = layout.parents[column, bins[row, column]]
        bins[row, size] = time_buckets[bins[row, size]]


@compile_kernel
def add_density_rows(
    layout: HistogramLayout, bins: np.ndarray, order: np.ndarray, starts: np.ndarray, sums: DensitySums
) -> None:
    """Fill `sums`, which are zero. `order[starts[component] : starts[component + 1]]` are each component's rows.

    `bins` is the result of `coarsen_bins`.
    """
    size = len(layout.scores)
    moments, centered = np.empty((3, size)), np.empty((size, _BATCH_SIZE), np.float32)
    counts, scores = np.zeros(layout.scores.shape, np.uint32), np.empty_like(layout.scores)
    for component in np.flatnonzero(np.diff(starts)):
        first, stop = starts[component], starts[component + 1]
        _count_bins(bins, order, first, stop, counts, sums.time_counts[component])
        for column in range(size):
            for index in range(layout.starts[column + 1] - layout.starts[column]):
                sums.histograms[component, np.uint64(layout.starts[column] + index)] = counts[column, index]
                counts[column, index] = 0
        _compute_score_moments(layout, sums.histograms[component], moments)
        for column in range(size):
            for index in range(layout.starts[column + 1] - layout.starts[column]):
                score = layout.scores[column, index] - np.float32(moments[0, column])
                scores[column, index] = np.float32(0) if np.isnan(score) else score
        for start in range(first, stop, _BATCH_SIZE):
            rows = order[start : min(start + _BATCH_SIZE, stop)]
            _add_products(scores, bins, rows, moments[2], centered, sums.products[component])


@compile_inline
def _count_bins(
    bins: np.ndarray, order: np.ndarray, first: int, stop: int, counts: np.ndarray, time_counts: np.ndarray
) -> None:
    for index in range(first, stop):
        ahead = np.int64(order[np.uint64(min(index + PREFETCH_DISTANCE, len(order) - 1))]) * bins.shape[1]
        prefetch_range(bins, ahead, ahead + bins.shape[1])
        row = order[np.uint64(index)]
        time_counts[bins[row, np.uint64(len(counts))]] += 1
        for column in range(len(counts)):
            counts[column, bins[row, column]] += 1


@compile_inline
def _add_products(
    scores: np.ndarray,
    bins: np.ndarray,
    rows: np.ndarray,
    means: np.ndarray,
    centered: np.ndarray,
    products: np.ndarray,
) -> None:
    """Add the products of the centered `scores` of `rows`. `means` count NULL as 0. `centered` is scratch space."""
    pair, padded_count = 0, (len(rows) + 31) & -32  # Whole iterations of the vectorized loop.
    for first in range(len(means)):
        for index in range(len(rows)):
            centered[first, index] = scores[first, bins[rows[index], first]]
        for index in range(np.uint64(len(rows)), np.uint64(padded_count)):
            centered[first, index] = 0
        for second in range(first):
            total = np.float32(0)
            for index in range(padded_count):
                total += centered[first, index] * centered[second, index]
            products[pair] += total + len(rows) * means[first] * means[second]
            pair += 1


@compile_kernel
def exchange_density_sums(
    coder: Coder, layout: HistogramLayout, tree: Tree, time_counts: np.ndarray, rounding_ratio: float, sums: DensitySums
) -> None:
    """Exchange `sums` in place. Components go in depth-first order, so the previous ones predict each histogram."""
    counts, moments = sums.time_counts.sum(1), np.empty((3, len(layout.scores)))
    exchange_partition(coder, _COUNT_KIND, counts, time_counts.sum(), np.ones(len(counts)))
    components, recent, stack = np.cumsum(tree.children == 0) - 1, np.zeros(layout.starts[-1]), [np.int64(0)]
    while stack:
        node = stack.pop()
        if tree.children[node]:
            stack.extend((np.int64(tree.children[node]) + 1, np.int64(tree.children[node])))
        elif counts[components[node]]:
            count = counts[components[node]]
            histogram, products, pair = sums.histograms[components[node]], sums.products[components[node]], 0
            exchange_partition(coder, _COUNT_KIND, sums.time_counts[components[node]], count, time_counts)
            priors = recent + 1e-3
            for column in range(len(layout.scores)):
                low, high = layout.starts[column], layout.starts[column + 1]
                exchange_partition(coder, _HISTOGRAM_KIND, histogram[low:high], count, priors[low:high])
            recent[:] = recent + (histogram / count - recent) * min(0.5, count / 1000)
            _compute_score_moments(layout, histogram, moments)
            for first in range(len(layout.scores)):
                for second in range(first):
                    expected = count * moments[2, first] * moments[2, second]
                    step = np.sqrt(12 * rounding_ratio * count) * moments[1, first] * moments[1, second]
                    context = int(min(moments[1, first], moments[1, second]) < 1e-3)
                    products[pair] = exchange_real(coder, _PRODUCT_KIND, context, products[pair], expected, step)
                    pair += 1


@compile_kernel
def _compute_all_score_moments(layout: HistogramLayout, histograms: np.ndarray) -> np.ndarray:
    moments = np.empty((len(histograms), 3, len(layout.scores)))
    for component, histogram in enumerate(histograms):
        _compute_score_moments(layout, histogram, moments[component])
    return moments


def build_density(layout: HistogramLayout, tree: Tree, sums: DensitySums) -> Density:
    counts = sums.time_counts.sum(1) + TINY
    node_counts = np.zeros((len(tree.children), sums.time_counts.shape[1]))
    node_counts[tree.children == 0] = sums.time_counts + TINY
    for node in tree.split_nodes[::-1]:
        node_counts[node] = node_counts[tree.children[node]] + node_counts[tree.children[node] + 1]
    left_counts, parent_counts = node_counts[1::2], node_counts[tree.split_nodes]
    left_shares = (left_counts.sum(1) / parent_counts.sum(1)).astype(np.float32)
    excesses = np.vstack([node_counts[0], left_counts - left_shares[:, None] * parent_counts]) / node_counts[0]
    centers, deviations, means = _compute_all_score_moments(layout, sums.histograms).transpose(1, 2, 0)
    first, second = np.tril_indices(len(centers), -1)
    covariances = sums.products.T / counts - means[first] * means[second]
    correlations = (covariances / (deviations[first] * deviations[second])).clip(-1, 1)
    return Density(
        tree.children,
        tree.split_nodes,
        left_shares,
        np.ascontiguousarray(excesses.T, np.float32),
        np.ascontiguousarray(HISTOGRAM_SCALE * sums.histograms.T / counts, np.float16).view(np.uint16),
        np.ascontiguousarray(centers, np.float32),
        np.ascontiguousarray(deviations, np.float32),
        np.ascontiguousarray(np.rint(CORRELATION_SCALE * correlations), np.int8),
    )
