"""Sums a key's grids over one time group, with the variance of dividing the buckets that it cuts.

The table's rows divide each cut bucket of the key's ARRIVALS, and those divide the buckets of the coarser grids.
"""

from typing import NamedTuple

import numpy as np

from draftmark.model.cells.marginals import EDGE, Request, locate_values
from draftmark.model.format.model import (
    ARRIVALS,
    COUNT,
    COUNTS,
    MOMENT_COUNT,
    SERIES,
    SUM,
    TOTALS,
    VALID,
    find_parent,
)
from draftmark.model.simd.lanes import TINY, compile_inline, compile_kernel

MIXTURE = SERIES + 1  # Beside the grids, the source of the marginals that the mixture expects.

_MAX_TARGETED_BUCKET_COUNT = 4
_SIGNIFICANT_CHI_SQUARE = 4
_WHOLE_SHARE = 1 - 1e-6


class Window(NamedTuple):
    buckets: np.ndarray  # The selected buckets of the current grid.
    row_counts: np.ndarray  # The key's selected rows in each.
    means: np.ndarray  # [source, 1 + filter, moment]
    cut_rows: np.ndarray  # [grid, 1 + filter]: the variance of the window's sum, divided by that of one row.
    cut_variances: np.ndarray  # [grid, 1 + filter, moment]: a further variance of the window's sum.


@compile_kernel
def allocate_window(request: Request) -> Window:
    length, size = len(request.time_groups.buckets) // len(request.grid.parents) + 1, len(request.filters.columns)
    means, cut_variances = np.zeros((MIXTURE + 1, size, MOMENT_COUNT)), np.zeros((MIXTURE, size, MOMENT_COUNT))
    return Window(np.empty(length, np.int64), np.empty(length), means, np.zeros((MIXTURE, size)), cut_variances)


@compile_inline
def _count_cut_rows(
    request: Request, tier: np.void, grid: int, column: int, count: float, share: float, noise_share: float
) -> float:
    """Return the variance, in rows, of taking the `share` of a bucket of `count` rows."""
    marginals, level, risk = request.marginals, tier.time_levels[grid], share * (1 - share)
    variance = min(share, 1 - share) ** 2 * marginals.time_variances[level, column]
    if request.time_groups.is_periodic:  # Every bucket may err in the same direction.
        variance *= request.time_groups.spans[level, 1] - request.time_groups.spans[level, 0]
    else:
        variance = min(variance, risk / 2 * marginals.cut_variances[level, column])
    noise = request.constants.noise**2 * request.cluster_sizes[column] * count * risk * noise_share
    scale = request.constants.series_variation if grid == SERIES else request.constants.time_variation
    return noise + (scale * count) ** 2 * variance


@compile_inline
def _compute_trend_variance(
    request: Request, sums: np.ndarray, counts: np.ndarray, bucket: int, share: float, length: int, row_variance: float
) -> float:
    """Return the variance of the `share` of `sums[bucket]`, from how far its mean is from those of its neighbors.

    `sums` ends with the last bucket. A negative `row_variance` stands for that of a proportion, times its magnitude.
    """
    count, square = np.float64(counts[bucket]) + TINY, 0.0
    for neighbor in (bucket - 1, bucket + 1):
        if 0 <= neighbor < len(sums) and counts[neighbor] > 0:
            pooled = (sums[bucket] + sums[neighbor]) / (count + counts[neighbor])
            variance = row_variance if row_variance >= 0 else -row_variance * abs(pooled * (1 - pooled))
            noise = variance * (1 / count + 1 / counts[neighbor])
            difference = sums[bucket] / count - np.float64(sums[neighbor]) / counts[neighbor]
            square = max(square, difference**2 - _SIGNIFICANT_CHI_SQUARE * noise)
    if row_variance < 0:  # No part of a bucket has more rows than the whole.
        square = min(square, (4 * min(sums[bucket], count - sums[bucket]) / count) ** 2)
    scale = request.constants.trend * share * (1 - share)
    if request.is_targeted and length <= _MAX_TARGETED_BUCKET_COUNT:
        scale = max(scale, request.constants.anomaly * np.sqrt(1 - share))
    return (scale * count) ** 2 * square


@compile_inline
def _coarsen_window(request: Request, tier: np.void, grid: int, length: int, window: Window) -> int:
    """Convert the `length` selected buckets from the previous grid to `grid`, and return their new number."""
    new_length = 0
    for index in range(length):
        bucket = find_parent(tier, request.grid, grid - 1, window.buckets[index], grid)
        if new_length and window.buckets[new_length - 1] == bucket:
            window.row_counts[new_length - 1] += window.row_counts[index]
        else:
            window.buckets[new_length], window.row_counts[new_length] = bucket, window.row_counts[index]
            new_length += 1
    return new_length


@compile_inline
def sum_totals(
    request: Request, tier: np.void, key: int, group: int, row_variance: float, window: Window
) -> tuple[int, float, float, float]:
    """Fill the window for ARRIVALS and TOTALS. Return its length, its row count and the hard limits of that."""
    groups, level, values = request.time_groups, tier.time_levels[ARRIVALS], request.marginals.totals
    arrivals = values[locate_values(tier, ARRIVALS, key, 0, 0) :][: tier.bucket_counts[ARRIVALS]]
    table_counts, first, stop = (
        request.grid.row_counts[request.grid.starts[level] :],
        groups.starts[level, group],
        groups.starts[level, group + 1],
    )
    length, row_count, min_count, max_count, cut_rows = 0, 0.0, 0.0, 0.0, 0.0
    for entry in range(first, stop):
        bucket, share = np.int64(groups.buckets[entry]), groups.shares[entry]
        count = np.float64(arrivals[bucket])
        if count:
            window.buckets[length], window.row_counts[length] = bucket, share * count
            length, row_count, max_count = length + 1, row_count + share * count, max_count + count
            min_count += count * (share == 1)
            if share < _WHOLE_SHARE:
                cut_rows += _count_cut_rows(
                    request, tier, np.int64(ARRIVALS), -1, count, share, abs(1 - count / table_counts[bucket])
                )
                cluster_size = request.cluster_sizes[-1]
                cut_rows += _compute_trend_variance(
                    request, arrivals, table_counts, bucket, share, stop - first, -cluster_size
                )
    window.cut_rows[ARRIVALS, 0] = cut_rows
    length, size = _coarsen_window(request, tier, TOTALS, length, window), tier.bucket_counts[TOTALS]
    counts = values[locate_values(tier, TOTALS, key, 0, 0) :][:size]
    valid_counts = values[locate_values(tier, TOTALS, key, request.filters.weights[VALID], 0) :][:size]
    sums = values[locate_values(tier, TOTALS, key, request.filters.weights[SUM], 0) :][:size]
    column, valid_count, total, cut_rows, valid_variance, variance = request.filters.columns[0], 0.0, 0.0, 0.0, 0.0, 0.0
    for index in range(length):
        bucket = window.buckets[index]
        share = window.row_counts[index] / counts[bucket]
        valid_count, total = valid_count + share * valid_counts[bucket], total + share * sums[bucket]
        if share < _WHOLE_SHARE and column >= 0:
            cut_rows += _count_cut_rows(request, tier, np.int64(TOTALS), column, counts[bucket], share, 1.0)
            variance += _compute_trend_variance(request, sums, valid_counts, bucket, share, length, row_variance)
            if request.filters.weights[VALID]:
                valid_variance += _compute_trend_variance(request, valid_counts, counts, bucket, share, length, -1.0)
    means, variances = window.means[TOTALS, 0], window.cut_variances[TOTALS, 0]
    means[COUNT], means[VALID], means[SUM] = 1, valid_count / (row_count + TINY), total / (row_count + TINY)
    window.cut_rows[TOTALS, 0], variances[VALID], variances[SUM] = cut_rows, valid_variance, variance
    return length, row_count, min_count, max_count


@compile_inline
def sum_marginals(
    request: Request,
    tier: np.void,
    tables: np.ndarray,
    row_variances: np.ndarray,
    length: int,
    row_count: float,
    window: Window,
) -> None:
    """Continue `sum_totals` with COUNTS and SERIES. `row_variances[1 + filter]` is the measure's, in passing rows."""
    columns = request.filters.columns
    for grid in (COUNTS, SERIES):
        length, size = _coarsen_window(request, tier, grid, length, window), tier.bucket_counts[grid]
        means, cut_rows, variances = window.means[grid], window.cut_rows[grid], window.cut_variances[grid]
        means[:], cut_rows[:], variances[:] = 0, 0, 0
        for position in range(length):
            bucket = window.buckets[position]
            count = np.float64(tables[grid, 0, COUNT, bucket])
            share = window.row_counts[position] / count
            for index in range(len(columns)):
                table = tables[grid, index]
                for moment in range(MOMENT_COUNT):
                    if moment in (COUNT, EDGE) if grid == COUNTS and index else moment != EDGE:
                        means[index, moment] += share / row_count * table[moment, bucket]
                if share >= _WHOLE_SHARE:
                    continue
                cut_rows[index] += _count_cut_rows(request, tier, grid, columns[index], count, share, 1.0)
                cluster_size = request.cluster_sizes[columns[index]]
                for moment in range(
                    COUNT if grid == COUNTS else VALID, (VALID if grid == COUNTS else EDGE) if index else 0
                ):
                    counts = tables[grid, 0, COUNT] if grid == COUNTS else table[moment - 1]
                    variance = cluster_size * (row_variances[index] if moment == SUM else -1)
                    if moment != VALID or request.filters.weights[VALID]:
                        sums = table[moment][:size]
                        variances[index, moment] += _compute_trend_variance(
                            request, sums, counts, bucket, share, length, variance
                        )
