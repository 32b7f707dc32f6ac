"""How the table's rates change within the time buckets that a query cuts. Keys with coarser grids follow them."""

from typing import NamedTuple

import numpy as np

from draftmark.model.cells.filters import Filters
from draftmark.model.cells.grid_access import find_children, find_position, locate_values
from draftmark.model.cells.time_groups import WHOLE_SHARE, TimeGroups
from draftmark.model.format.bins import TimeGrid
from draftmark.model.format.model import COUNT, COUNTS, SUM, TOTALS, VALID, Marginals
from draftmark.model.simd.lanes import TINY, compile_inline, compile_kernel
from draftmark.model.simd.reductions import add_float16_rows

# A series is the measure's mean, the passing share of each filter, or last the share of the rows that have a value.
MEAN_SERIES, VALID_SERIES = 0, -1

_MAX_EXPLAINED_SHARE = 0.75  # Of a family's variation in time.
_MIN_CHI_SQUARE = 3  # A smaller change is the noise of other keys' rows.
_MIN_FAILING_SHARE = 2e-3  # Above the rounding of float16.


class TableTrends(NamedTuple):
    rates: np.ndarray  # [cut entry of TimeGroups, series, (the selected part, the whole bucket)]
    time_variances: np.ndarray  # [time level, series]: as in Marginals, less what following `rates` explains.
    cut_variances: np.ndarray


@compile_inline
def follow_share(share: float, rates: np.ndarray) -> float:
    """Return `share` after its odds change as the table's do from the whole bucket to its selected part."""
    passing = share * (rates[0] + 1e-9) / (rates[1] + 1e-9)
    failing = max(1 - share, 0) * (1 - rates[0] + _MIN_FAILING_SHARE) / (1 - rates[1] + _MIN_FAILING_SHARE)
    return passing / (passing + failing)


@compile_kernel
def compute_table_trends(
    table: Marginals, family: Marginals, grid: TimeGrid, filters: Filters, groups: TimeGroups, variance: float
) -> TableTrends:
    """`variance` is that of the measure."""
    tier, series_count, level_count = table.tiers[0], len(filters.columns) + 1, len(grid.parents)
    rates = np.empty((len(groups.buckets), series_count, 2))
    trends = TableTrends(rates, np.zeros((level_count, series_count)), np.zeros((level_count, series_count)))
    elasticities = np.empty(level_count)
    for series in range(filters.columns[0] < 0, 0 if groups.is_whole else series_count - (filters.weights[VALID] == 0)):
        is_filter = 0 < series < series_count - 1
        column, source = filters.columns[series * is_filter], tier.time_levels[COUNTS if is_filter else TOTALS]
        for level in range(level_count):
            elasticities[level] = _explain_variances(table, family, column, level, source, series, trends)
        sums = _read_series(table, grid, filters, series, source)
        _compare_parts(grid, groups, source, sums, elasticities, series, variance, rates)
    return trends


@compile_inline
def _explain_variances(
    table: Marginals, family: Marginals, column: int, level: int, source: int, series: int, trends: TableTrends
) -> float:
    """Write the variances of `level`. Return the share of the table's change, known to level `source`, that keys have.

    The share is below 1 if the table varies more than its keys do, since its change is then one of their proportions.
    """
    cut_variance, time_variance = family.cut_variances[level, column], family.time_variances[level, column]
    square, finest = min(cut_variance / (table.cut_variances[level, column] + TINY), 1), max(level, source)
    known = table.cut_variances[level, column] - table.cut_variances[finest, column] / (1 << 2 * (finest - level))
    trends.cut_variances[level, series] = cut_variance - _MAX_EXPLAINED_SHARE * min(square * known, cut_variance)
    known = table.time_variances[level, column] - table.time_variances[finest, column]
    trends.time_variances[level, series] = time_variance - _MAX_EXPLAINED_SHARE * min(square * known, time_variance)
    return np.sqrt(square)


@compile_kernel
def _read_series(table: Marginals, grid: TimeGrid, filters: Filters, series: int, level: int) -> np.ndarray:
    """Return the table's [(numerator, denominator), bucket of `level`]."""
    tier, sums = table.tiers[0], np.zeros((2, grid.starts[level + 1] - grid.starts[level]), np.float32)
    if 0 < series < len(filters.columns):
        bin_level, column = tier.bin_levels[COUNTS], filters.columns[series]
        first_slot, stop_slot = table.slot_starts[bin_level, column], table.slot_starts[bin_level, column + 1]
        slot = first_slot
        while slot < stop_slot:
            item = filters.bins[series - 1, filters.level_starts[series - 1, bin_level] + slot - first_slot]
            scale, slot_count = item.passing_means[COUNT] * table.scales[0, 0], min(item.run_length, stop_slot - slot)
            if scale:
                source = table.slot_sums[locate_values(tier, COUNTS, 0, 0, slot) :]
                add_float16_rows(sums[0], scale, source, slot_count, tier.bucket_counts[COUNTS])
            slot += slot_count
        for bucket in range(sums.shape[1]):
            sums[1, bucket] = grid.row_counts[grid.starts[level] + bucket]
            sums[0, bucket] = min(sums[0, bucket], sums[1, bucket])
        return sums
    for side in range(2):
        offset = locate_values(tier, TOTALS, 0, filters.weights[(VALID if series else SUM) - side], 0)
        for bucket in range(sums.shape[1]):
            sums[side, bucket] = table.totals[offset + bucket]
    return sums


@compile_kernel
def _compare_parts(
    grid: TimeGrid,
    groups: TimeGroups,
    source: int,
    sums: np.ndarray,
    elasticities: np.ndarray,
    series: int,
    variance: float,
    rates: np.ndarray,
) -> None:
    """Write the `rates` of `series` for every cut entry, from its `sums` at the time level `source`."""
    shares = groups.shares
    for level in range(len(elasticities)):
        summed_bucket, total, count = np.int64(-1), 0.0, 0.0
        for group in range(len(groups.sums)):
            start, stop = groups.starts[source, group], groups.starts[source, group + 1]
            for entry in range(np.uint64(groups.starts[level, group]), np.uint64(groups.starts[level, group + 1])):
                if shares[entry] >= WHOLE_SHARE:
                    continue
                rates[entry, series, 0] = rates[entry, series, 1] = 0.5
                if level >= source:
                    continue
                first, end = find_children(grid, level, np.int64(groups.buckets[entry]), source)
                if summed_bucket != groups.buckets[entry]:  # Consecutive groups mostly cut the same bucket.
                    summed_bucket, total, count = np.int64(groups.buckets[entry]), 0.0, TINY
                    for bucket in range(first, end):
                        total, count = total + sums[0, bucket], count + sums[1, bucket]
                part_total, part_count = 0.0, TINY
                low = find_position(groups.buckets, start, stop, np.int64(first))
                for part in range(np.uint64(low), np.uint64(find_position(groups.buckets, low, stop, np.int64(end)))):
                    part_total += groups.shares[part] * sums[0, groups.buckets[part]]
                    part_count += groups.shares[part] * sums[1, groups.buckets[part]]
                rate = total / count
                change = (part_total - rate * part_count) / (part_count + 1)
                noise = (rate * (1 - rate) if series else variance) * abs(1 / part_count - 1 / count)
                change *= elasticities[level] * max(1 - _MIN_CHI_SQUARE * noise / (change**2 + TINY), 0)
                rates[entry, series, 0] = rate + change
                rates[entry, series, 1] = rate
