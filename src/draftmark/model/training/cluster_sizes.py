"""Measures how many rows repeat one value or arrive together, from the dispersion between adjacent time buckets."""

import math
from collections.abc import Iterator
from statistics import median

import numpy as np

from draftmark.model.format.bins import TimeGrid
from draftmark.model.format.model import ARRIVALS, COUNTS
from draftmark.model.simd.lanes import TINY
from draftmark.model.training.blocks import Block, BlockId
from draftmark.model.training.plan import Plan
from draftmark.model.training.tier_sums import TierSums

# Drift adds to the dispersion of large keys, so these quantiles of the tiers are low.
_POOLED_QUANTILE, _PERIOD_QUANTILE = 0.3, 0.4
_MIN_TIER_COUNT = 3  # For a family to have a value of its own.
_MIN_KEY_ROW_COUNT = 500
_MIN_BUCKET_PAIR_COUNT, _MIN_PERIOD_PAIR_COUNT = 100, 30
_MAX_PERIOD_COUNT = 20
_MAX_PERIOD_GAIN = 3  # Of the cluster size less 1, from buckets to periods. A larger gain is drift.
_MIN_CLUSTERED_SIZE = 1.1  # The periods of a column with a smaller one are not measured.


def measure_cluster_sizes(plan: Plan, grid: TimeGrid, blocks: dict[BlockId, Block]) -> np.ndarray:
    """Return each Family.cluster_sizes. Families differ, since the keys of some separate the rows of a cluster."""
    tiers: list[list[tuple[np.ndarray, np.ndarray]]] = [[] for _ in plan.families]
    arrival_dispersions = []
    for (family_index, tier_index), sums in blocks.items():
        if not isinstance(sums, TierSums):
            continue
        family = plan.families[family_index]
        tier, row_count = family.tiers[tier_index], family.sizes.mean_row_counts[tier_index]
        tiers[family_index].append((sums.counts, family.slot_starts[tier["bin_levels"][COUNTS]]))
        bucket_count = tier["bucket_counts"][ARRIVALS]
        has_pairs = tier["key_count"] * (bucket_count - 1) >= _MIN_BUCKET_PAIR_COUNT
        if family_index and has_pairs and row_count >= _MIN_KEY_ROW_COUNT:
            totals = grid.row_counts[grid.starts[tier["time_levels"][ARRIVALS]] :][:bucket_count]
            arrival_dispersions.append(_compute_dispersion(sums.arrivals, totals[None]))
    cluster_sizes = np.empty((len(plan.families), len(plan.structure.scores) + 1), np.float32)
    cluster_sizes[:, -1] = _pool_dispersions(arrival_dispersions)
    for column in range(len(plan.structure.scores)):
        dispersions = [list(_iterate_dispersions(each, column, has_periods=False)) for each in tiers]
        pooled_size = _pool_dispersions([value for values in dispersions for value in values])
        for index, values in enumerate(dispersions):
            size = max(median(values), 1) if len(values) >= _MIN_TIER_COUNT else pooled_size
            cluster_sizes[index, column] = _extend_to_periods(tiers[index], column, size)
    return cluster_sizes


def _pool_dispersions(dispersions: list[float]) -> float:
    return max(float(np.quantile(dispersions or [1], _POOLED_QUANTILE)), 1.0)


def _extend_to_periods(tiers: list[tuple[np.ndarray, np.ndarray]], column: int, size: float) -> float:
    """Return the cluster size in long periods. `size` is that in buckets, which hold only a part of a slow cluster."""
    values = list(_iterate_dispersions(tiers, column, has_periods=True)) if size >= _MIN_CLUSTERED_SIZE else []
    if len(values) < _MIN_TIER_COUNT:
        return size
    return float(np.clip(np.quantile(values, _PERIOD_QUANTILE), size, 1 + _MAX_PERIOD_GAIN * (size - 1)))


def _iterate_dispersions(tiers: list[tuple[np.ndarray, np.ndarray]], column: int, has_periods: bool) -> Iterator[float]:
    """Each of `tiers` is the grid COUNTS as [key, bucket, slot], and the first slot of each column."""
    for all_counts, starts in tiers:
        counts, bucket_count = all_counts[:, :, starts[column] : starts[column + 1]], all_counts.shape[1]
        step = math.ceil(bucket_count / _MAX_PERIOD_COUNT) if has_periods else 1
        first_buckets = range(0, bucket_count, step or 1)
        min_pair_count = _MIN_PERIOD_PAIR_COUNT if has_periods else _MIN_BUCKET_PAIR_COUNT
        if counts.shape[2] < 2 or len(counts) * (len(first_buckets) - 1) < min_pair_count:
            continue
        counts = np.add.reduceat(counts, first_buckets, 1) if step > 1 else counts
        # Drift moves rows between adjacent bins, which hardly changes the share of the odd bins, and into a bin
        # that holds most rows, such as that of 0.
        totals = counts.sum((0, 1))
        if len(totals) > 2 and 2 * totals.max() > totals.sum():
            counts = np.delete(counts, totals.argmax(), 2)
        yield _compute_dispersion(counts[..., 1::2].sum(2), counts.sum(2))


def _compute_dispersion(counts: np.ndarray, totals: np.ndarray) -> float:
    """Return the chi-square per degree of freedom between adjacent shares `counts` / `totals`, of [key, bucket]."""
    pooled = (counts[:, 1:] + counts[:, :-1]) / (totals[:, 1:] + totals[:, :-1] + TINY)
    precisions = totals[:, 1:] * totals[:, :-1] / (totals[:, 1:] + totals[:, :-1] + TINY)
    observed = precisions * np.diff(counts / (totals + TINY), axis=1) ** 2
    expected = (precisions > 0) * pooled * (1 - pooled) + TINY
    typical = np.median(observed / expected) + 1
    return float(np.minimum(observed, 8 * typical * expected).sum() / expected.sum())
