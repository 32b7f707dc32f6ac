"""Measures, on the exact counts of a family's keys, how far they differ from each tree's mixture and over time.

One query observes only one such difference per filter, which can be small by chance.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from draftmark.model.format.bins import TimeGrid
from draftmark.model.format.model import COUNTS, DRIFT_LEVEL_COUNT, HISTOGRAM_SCALE, ComponentWeights, Density
from draftmark.model.format.structure import Structure
from draftmark.model.simd.lanes import TINY, compile_inline, compile_kernel, decode_float16

_MAX_TIER_KEY_COUNT = 6
_MAX_DRIFT_VARIANCE = 1000  # It fits float16.


class _TierCounts(NamedTuple):
    """The grid COUNTS of a tier's first keys."""

    first_key: int
    counts: np.ndarray  # [key, bucket, slot]
    slot_starts: np.ndarray  # [column + 1]


class KeyErrorMeter:
    def __init__(self, structure: Structure, grid: TimeGrid, densities: Sequence[Density]) -> None:
        self._grid, self._densities, parents = grid, densities, structure.encoding.bin_parents
        self._root_bins = np.zeros(parents.shape, np.int64)  # [level, column, bin]: its bin of level 0.
        for index, column in enumerate(structure.encoding.columns):
            bins = parents[:, index, : column.levels.sizes[-1]]
            np.put_along_axis(self._root_bins[:, index], bins.astype(np.int64), bins[:1], 1)
        root_bins = self._root_bins[structure.layout.levels, np.arange(parents.shape[1])]
        self._histograms = [
            _coarsen_histograms(density.histograms, structure.layout.starts.copy(), root_bins) for density in densities
        ]

    def measure_family(
        self,
        tiers: np.ndarray,
        slot_starts: np.ndarray,
        all_counts: Sequence[np.ndarray],
        all_weights: Sequence[ComponentWeights],
        cluster_sizes: np.ndarray,
    ) -> tuple[np.ndarray, np.ndarray]:
        """Return the `key_misfits` and `drift_variances` of Family. `all_counts[tier]` is its grid COUNTS."""
        column_count, row_count = slot_starts.shape[1] - 1, TINY
        distances, sums = np.zeros((len(all_weights), column_count)), np.zeros((3, DRIFT_LEVEL_COUNT, column_count))
        for tier, counts in zip(tiers[tiers["bucket_counts"][:, COUNTS] > 0], all_counts, strict=False):
            own_counts, starts = np.array(counts[:_MAX_TIER_KEY_COUNT], float), slot_starts[tier["bin_levels"][COUNTS]]
            item, multiplicity = _TierCounts(int(tier["first_key"]), own_counts, starts.copy()), len(counts)
            table_counts = self._grid.row_counts[self._grid.starts[tier["time_levels"][COUNTS]] :][: counts.shape[1]]
            _add_drift_sums(
                item, (table_counts.cumsum() - table_counts / 2) / (table_counts.sum() + TINY), cluster_sizes, sums
            )
            root_bins = self._root_bins[tier["bin_levels"][COUNTS]]
            tier_row_count = multiplicity * own_counts[0].sum() / max(np.count_nonzero(np.diff(starts)), 1)
            row_count += tier_row_count
            for tree, arguments in enumerate(zip(self._densities, self._histograms, all_weights, strict=True)):
                distances[tree] += tier_row_count * _measure_distances(item, root_bins, *arguments)
        variances = (sums[0] - np.sqrt(sums[2])) / (sums[1] + TINY)
        variances = np.maximum.accumulate(variances.clip(0, _MAX_DRIFT_VARIANCE))
        return ((distances / row_count) ** 2).astype(np.float16), variances.astype(np.float16)


@compile_kernel
def _coarsen_histograms(histograms: np.ndarray, starts: np.ndarray, root_bins: np.ndarray) -> np.ndarray:
    """Return [column, bin of level 0, component]: the shares of Density.histograms."""
    shares = np.zeros((len(root_bins), root_bins.max() + 1, histograms.shape[1]), np.float32)
    for column in range(len(root_bins)):
        for index in range(starts[column], starts[column + 1]):
            target = shares[column, root_bins[column, index - starts[column]]]
            for component in range(len(target)):
                target[component] += decode_float16(histograms[index, component]) / HISTOGRAM_SCALE
    return shares


@compile_kernel
def _compute_component_shares(density: Density, weights: ComponentWeights, key: int) -> np.ndarray:
    shares, excesses = np.ones(len(density.children), np.float32), np.zeros(len(density.split_nodes) + 1)
    if key + 1 < len(weights.starts):
        for entry in range(weights.starts[key], weights.starts[key + 1]):
            excesses[weights.splits[entry]] = weights.excesses[entry]
    for split, node in enumerate(density.split_nodes, 1):
        shares[2 * split - 1] = shares[node] * density.left_shares[split - 1] + excesses[split]
        shares[2 * split] = shares[node] - shares[2 * split - 1]
    return shares[density.children == 0]


@compile_kernel
def _measure_distances(
    tier: _TierCounts, root_bins: np.ndarray, density: Density, histograms: np.ndarray, weights: ComponentWeights
) -> np.ndarray:
    """Return [column]: the keys' mean Hellinger distance from their mixtures, beyond noise, in standard deviations."""
    (key_count, bucket_count, _), starts = tier.counts.shape, tier.slot_starts
    distances, counts = np.zeros(len(histograms)), np.empty(histograms.shape[1])
    for key in range(key_count):
        shares = _compute_component_shares(density, weights, tier.first_key + key)
        slot_counts = np.zeros(starts[-1])
        for bucket in range(bucket_count):
            for slot in range(len(slot_counts)):
                slot_counts[slot] += tier.counts[key, bucket, slot]
        for column in range(len(distances)):
            counts[:], row_count, bin_count, square = 0, TINY, 0, 0.0
            for slot in range(starts[column], starts[column + 1]):
                bin_count, row_count = root_bins[column, slot - starts[column]] + 1, row_count + slot_counts[slot]
                counts[bin_count - 1] += slot_counts[slot]
            for index in range(bin_count):
                expected = np.float32(0)
                for component in range(len(shares)):
                    expected += shares[component] * histograms[column, index, component]
                square += 4 * (np.sqrt(counts[index] / row_count) - np.sqrt(max(float(expected), 0.0))) ** 2
            distances[column] += np.sqrt(max(square - max(bin_count - 1, 0) / row_count, 0)) / key_count
    return distances


@compile_kernel
def _add_drift_sums(tier: _TierCounts, positions: np.ndarray, cluster_sizes: np.ndarray, sums: np.ndarray) -> None:
    """Add to `sums[(excess, divisor, variance of the excess), drift level, column]`, for all adjacent bins.

    `positions[bucket]` is the share of the table's rows before the bucket's middle.
    """
    for key in range(len(tier.counts)):
        for level in range(DRIFT_LEVEL_COUNT):
            period_count = 2 << level
            if len(positions) < period_count:
                break
            counts = np.zeros((period_count, tier.counts.shape[2]))
            for bucket, position in enumerate(positions):
                period = min(int(position * period_count), period_count - 1)
                for slot in range(counts.shape[1]):
                    counts[period, slot] += tier.counts[key, bucket, slot]
            for column in range(sums.shape[2]):
                for slot in range(tier.slot_starts[column], tier.slot_starts[column + 1] - 1):
                    for index, addend in enumerate(_compare_periods(counts, slot, cluster_sizes[column])):
                        sums[index, level, column] += addend


@compile_inline
def _compare_periods(counts: np.ndarray, slot: int, cluster_size: float) -> tuple[float, float, float]:
    """Return the addends of `_add_drift_sums` for the share of `slot` in it and the next, in `counts[period, slot]`."""
    own_count, row_count, square, freedom = 0.0, TINY, 0.0, -1
    for period in range(len(counts)):
        count = counts[period, slot] + counts[period, slot + 1]
        own_count, row_count, freedom = own_count + counts[period, slot], row_count + count, freedom + (count > 0)
        square += counts[period, slot] ** 2 / (count + TINY)
    risk = own_count / row_count * (1 - own_count / row_count)
    excess = square - own_count**2 / row_count - freedom * cluster_size * risk
    return excess * (risk > 0), row_count * risk**2, 2 * max(freedom, 0) * (cluster_size * risk) ** 2
