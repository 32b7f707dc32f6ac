"""Chooses each key's component weights: exact down to the reported splits, and from the sample below them."""

import heapq

import numpy as np

from draftmark.model.format.model import ComponentWeights, Density
from draftmark.model.simd.lanes import Record, compile_kernel

_MIN_NODE_ROW_COUNT = 12
_MIN_CHI_SQUARE = 5  # A sampled split that differs less from the table's is taken for noise.


@compile_kernel
def write_component_weights(
    tier: Record,
    density: Density,
    node_counts: np.ndarray,
    sampled_leaves: np.ndarray,
    sample_starts: np.ndarray,
    weights: ComponentWeights,
) -> None:
    """Append the entries of the tier's keys. `sampled_leaves` is sorted by key; `node_counts` is [key, node]."""
    children, sample_counts = density.children, np.zeros(len(density.children))
    for index in range(tier.key_count):
        key = tier.first_key + index
        _count_paths(density, sampled_leaves[sample_starts[key] : sample_starts[key + 1]], 1, sample_counts)
        row_count, entry = node_counts[index, 0], weights.starts[key]
        heap = [(-row_count, 0)][: len(density.split_nodes)]
        while heap and entry < weights.starts[key] + tier.max_entry_count:
            negative_count, node = heapq.heappop(heap)
            count, left = -negative_count, int(np.int64(children[node]))
            share = np.float64(density.left_shares[left // 2])
            if left < node_counts.shape[1]:
                excess = node_counts[index, left] - count * share
            elif sample_counts[node] > 0:
                size = sample_counts[node]
                difference = sample_counts[left] / size - share
                # The arcsine keeps one or two sampled rows in a rare branch from being significant.
                angle = np.arcsin(np.sqrt(sample_counts[left] / size)) - np.arcsin(np.sqrt(share))
                chi_square = size * min(4 * angle**2, difference**2 / (share * (1 - share) + 1e-12))
                excess = count * difference * max(1 - (_MIN_CHI_SQUARE / (chi_square + 1e-12)) ** 2, 0)
            else:
                continue
            if abs(excess) >= max(0.5, 1e-6 * count):  # Less is rounding error.
                weights.splits[entry], weights.excesses[entry] = left // 2 + 1, excess / row_count
                entry += 1
            for child, child_count in ((left, count * share + excess), (left + 1, count * (1 - share) - excess)):
                if children[child] and child_count >= _MIN_NODE_ROW_COUNT:
                    heapq.heappush(heap, (-child_count, child))
        weights.starts[key + 1] = entry
        _count_paths(density, sampled_leaves[sample_starts[key] : sample_starts[key + 1]], -1, sample_counts)


@compile_kernel
def _count_paths(density: Density, leaves: np.ndarray, increment: int, counts: np.ndarray) -> None:
    if 4 * len(leaves) > len(density.split_nodes):  # Visiting every split once is then cheaper.
        for node in leaves:
            counts[node] += increment
        for split in range(len(density.split_nodes), 0, -1):
            counts[density.split_nodes[split - 1]] = counts[2 * split - 1] + counts[2 * split]
        return
    for node in leaves:
        counts[0] += increment
        while node:
            counts[node] += increment
            node = density.split_nodes[(node - 1) // 2]
