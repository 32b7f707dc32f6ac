"""Reads a key's exact sums under a query's filters."""

from typing import NamedTuple

import numpy as np

from draftmark.model.cells.constants import ErrorConstants
from draftmark.model.cells.filters import Filters
from draftmark.model.cells.time_groups import TimeGroups
from draftmark.model.format.bins import TimeGrid
from draftmark.model.format.model import COUNT, COUNTS, PROFILE, SERIES, TOTALS, Marginals, find_parent
from draftmark.model.simd.lanes import TINY, compile_inline, decode_float16

EDGE = 3  # Replaces the moment SQUARE: the sum of n * s * (1 - s) over the coarse bins that a filter cuts at share s.


class Request(NamedTuple):
    """One conjunction of conditions, and one measure, on one family."""

    marginals: Marginals
    grid: TimeGrid
    filters: Filters
    time_groups: TimeGroups
    constants: ErrorConstants
    cluster_sizes: np.ndarray
    rounding_ratio: float
    is_targeted: bool  # Whether it has so few cells that it may be aimed at an anomaly.


@compile_inline
def locate_values(tier: np.void, grid: int, key: int, weight: int, slot: int) -> int:
    """Return the offset of the key's first bucket, in any grid but PROFILE."""
    row = (weight * tier.slot_counts[grid] + slot) * tier.key_count + key - tier.first_key
    return tier.offsets[grid] + row * tier.bucket_counts[grid]


@compile_inline
def _read_profile(marginals: Marginals, tier: np.void, key: int, weight: int, slot: int) -> float:
    offset = tier.offsets[PROFILE] + (weight * tier.key_count + key - tier.first_key) * tier.slot_counts[PROFILE]
    return np.float64(decode_float16(marginals.slot_sums[offset + slot])) * marginals.scales[key, weight]


@compile_inline
def _add_buckets(target: np.ndarray, scale: float, source: np.ndarray) -> None:
    for bucket in range(len(target) if scale else 0):
        target[bucket] += np.float32(scale) * decode_float16(source[bucket])


@compile_inline
def read_marginals(
    request: Request, tier: np.void, key: int, sums: np.ndarray, tables: np.ndarray, overall: np.ndarray
) -> None:
    """Write the key's `tables[grid, 1 + filter, moment, bucket]` for COUNTS and SERIES. Index 0 has all its rows.

    `overall[1 + filter]` gets the passing rows, EDGE and the uncertain rows over all time. `sums` is scratch space.
    """
    marginals, filters = request.marginals, request.filters
    for grid in (COUNTS, SERIES):
        for moment, weight in enumerate(filters.weights):
            target, totals = tables[grid, 0, moment], marginals.totals[locate_values(tier, TOTALS, key, weight, 0) :]
            target[: tier.bucket_counts[grid]] = 0
            for bucket in range(tier.bucket_counts[TOTALS]):
                target[find_parent(tier, request.grid, TOTALS, bucket, grid)] += totals[bucket]
    for index in range(1, len(filters.columns)):
        _read_filter(request, tier, key, index, sums, tables, overall[index])


@compile_inline
def _find_span(request: Request, tier: np.void, grid: int) -> tuple[int, int]:
    """Return the range of the buckets that the query touches, and of their two neighbors."""
    first, stop = request.time_groups.spans[tier.time_levels[grid]]
    return max(first - 1, 0), min(stop + 1, tier.bucket_counts[grid])


@compile_inline
def _read_filter(
    request: Request, tier: np.void, key: int, index: int, sums: np.ndarray, tables: np.ndarray, overall: np.ndarray
) -> None:
    marginals, filters, level = request.marginals, request.filters, tier.bin_levels[SERIES]
    values, scales, moment_count = marginals.slot_sums, marginals.scales[key], _count_moments(filters, tier)
    (counts_first, counts_stop), (first, stop) = _find_span(request, tier, COUNTS), _find_span(request, tier, SERIES)
    counts, edges = (
        tables[COUNTS, index, COUNT][counts_first:counts_stop],
        tables[COUNTS, index, EDGE][counts_first:counts_stop],
    )
    series, bins = tables[SERIES, index], filters.bins[index - 1, filters.level_starts[index - 1, level] :]
    counts[:], edges[:], series[:, first:stop], overall[:] = 0, 0, 0, 0
    first_slot, slot_stop = marginals.slot_starts[level, filters.columns[index] : filters.columns[index] + 2]
    for slot in range(first_slot, slot_stop):
        if bins[slot - first_slot].shares[COUNT] == 0:
            continue
        # The profile, which has finer bins but no time buckets, divides a cut coarse bin.
        is_cut, low, high = (
            bins[slot - first_slot].shares[COUNT] < 1,
            bins[slot - first_slot].edge,
            bins[slot - first_slot + 1].edge,
        )
        overall[2] += _sum_profile(request, tier, key, index, low, high, moment_count if is_cut else 1, sums)
        share = min(sums[0, COUNT] / sums[1, COUNT], 1)
        overall[0] += sums[0, COUNT]
        overall[1] += sums[0, COUNT] * (1 - share)
        source = values[locate_values(tier, COUNTS, key, 0, slot) + counts_first :]
        _add_buckets(counts, share * scales[0], source)
        _add_buckets(edges, share * (1 - share) * scales[0], source)
        for moment in range(moment_count if share else 0):
            passing, total, weight, ratio = sums[0, moment], sums[1, moment], filters.weights[moment], share
            if is_cut and 0 <= passing / total <= 1.0001:
                ratio = passing / total
            elif is_cut:  # With values of both signs, the passing sum may exceed the total.
                source = values[locate_values(tier, SERIES, key, 0, slot) + first :]
                _add_buckets(series[moment][first:stop], (passing - share * total) / sums[1, COUNT] * scales[0], source)
            source = values[locate_values(tier, SERIES, key, weight, slot) + first :]
            _add_buckets(series[moment][first:stop], ratio * scales[weight], source)


@compile_inline
def _count_moments(filters: Filters, tier: np.void) -> int:
    return 3 if filters.columns[0] >= 0 and tier.weight_counts[SERIES] > 1 else 1


@compile_inline
def _sum_profile(
    request: Request, tier: np.void, key: int, index: int, low: float, high: float, moment_count: int, sums: np.ndarray
) -> float:
    """Sum the profile's bins between two edges into `sums[(passing, all), moment]`. Return the uncertain rows."""
    marginals, filters, level = request.marginals, request.filters, tier.bin_levels[PROFILE]
    bins = filters.bins[
        index - 1, filters.level_starts[index - 1, level] : filters.level_starts[index - 1, level + 1] - 1
    ]
    start, uncertain_count = marginals.slot_starts[level, filters.columns[index]], 0.0
    sums[0], sums[1] = 0, TINY
    for position in range(np.searchsorted(bins.edge, low), len(bins)):
        item, tilt = bins[position], 0.0
        if item.edge >= high:
            break
        count, risk = (
            _read_profile(marginals, tier, key, 0, start + position),
            item.shares[COUNT] * (1 - item.shares[COUNT]),
        )
        if risk > 0 and filters.is_category[index - 1]:  # Any part of the key's rare values may be the accepted ones.
            uncertain_count += min(count, item.shares[COUNT] * item.count, (1 - item.shares[COUNT]) * item.count) / 2
        elif risk > 0:  # The key's share of the table's rows is taken as linear across the bin and its neighbors.
            before, after = max(position - 1, 0), min(position + 1, len(bins) - 1)
            lower = _read_profile(marginals, tier, key, 0, start + before) * item.count / bins[before].count
            upper = _read_profile(marginals, tier, key, 0, start + after) * item.count / bins[after].count
            scale = 1 / (lower + 2 * count + upper + TINY)
            tilt = (upper - lower) * scale * np.sign(bins[after].shares[COUNT] - bins[before].shares[COUNT])
            curvature = abs(lower - 2 * count + upper) * scale + ((upper - lower) * scale) ** 2
            uncertain_count += np.sqrt(risk) * count * curvature
        for moment in range(moment_count):
            value, share = (
                _read_profile(marginals, tier, key, filters.weights[moment], start + position),
                item.shares[moment],
            )
            sums[0, moment] += share * (1 + (1 - share) * tilt) * value
            sums[1, moment] += value
    return uncertain_count
