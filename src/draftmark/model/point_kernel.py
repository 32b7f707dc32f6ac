"""The kernels that estimate from points: a ratio estimator within each group's exact total."""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper, compile_hot_kernel, compile_kernel
from draftmark.model.partials import Slots, add_partial, find_slot
from draftmark.model.search import count_below, count_not_above
from draftmark.model.weights import ZERO_WEIGHT, evaluate_weight

# SAMPLED is the Horvitz-Thompson sum over points, and SQUARES the estimate of its variance.
TOTAL, SAMPLED, SQUARES = range(3)
_BLOCK_POINTS = 1024


class Points(NamedTuple):
    values: np.ndarray
    keys: np.ndarray  # Each point's key in one family; empty for the whole table.
    first_key: int
    multiplicities: np.ndarray
    weight_table: np.ndarray


@compile_helper
def _add_point(points: Points, point: int, weight: int, sums: np.ndarray) -> None:
    column, kind = points.weight_table[weight, 0], points.weight_table[weight, 1]
    value, multiplicity = evaluate_weight(kind, points.values[column, point]), np.float64(points.multiplicities[point])
    sums[SAMPLED] += value * multiplicity
    sums[SQUARES] += value * value * multiplicity * (multiplicity - 1)


@compile_hot_kernel
def sum_points_by_key(points: Points, weight: int, strata: np.ndarray) -> None:
    for point in range(len(points.multiplicities)):
        _add_point(points, point, weight, strata[points.keys[point] - points.first_key if len(points.keys) else 0])


@compile_hot_kernel
def add_strata(source: np.ndarray, keys: np.ndarray, groups: np.ndarray, target: np.ndarray) -> None:
    for index, key in enumerate(keys):
        for field in range(SQUARES + 1):
            target[np.uint32(groups[index]), field] += source[np.uint32(key), field]


@compile_helper
def _filter_points(values: np.ndarray, region: Any, dimension: int, selection: np.ndarray, count: int) -> int:
    """Keep the selected points (index, cell) that lie in a range of `dimension`. Return their number."""
    first, last = region.starts[dimension], region.starts[dimension + 1]
    lows, highs, cells = region.lows[first:last], region.highs[first:last], region.cells[first:last]
    kept_count = 0
    for index in range(count):
        point = selection[0, index]
        value = values[np.uint64(point)]
        position = np.uint64(count_not_above(lows[1:], value))
        selection[0, kept_count], selection[1, kept_count] = point, selection[1, index] + cells[position]
        kept_count += (lows[position] <= value) & (value < highs[position])
    return kept_count


@compile_kernel
def sum_matching_points(
    points: Points,
    region: Any,
    key_count: int,
    keys: np.ndarray,
    groups: np.ndarray,
    weights: np.ndarray,
    slots: Slots,
    sums: np.ndarray,
) -> None:
    """Add the points of `keys` that lie in `region` to sums[slot, weight, (SAMPLED, SQUARES)]."""
    group_of_key = np.full(key_count, -1, np.int32)
    for index, key in enumerate(keys):
        group_of_key[key] = groups[index]
    _scan_points(points, region, group_of_key, weights, slots, sums, np.empty((2, _BLOCK_POINTS), np.int64))


@compile_helper
def _scan_points(
    points: Points,
    region: Any,
    group_of_key: np.ndarray,
    weights: np.ndarray,
    slots: Slots,
    sums: np.ndarray,
    selection: np.ndarray,
) -> None:
    times, has_keys = points.values[region.columns[0]], len(points.keys) > 0
    for time_range in range(region.starts[1]):
        first = count_below(times, region.lows[time_range])
        last = count_below(times, region.highs[time_range])
        for start in range(first, last, _BLOCK_POINTS):
            count = 0
            for point in range(start, min(start + _BLOCK_POINTS, last)):
                selection[0, count], selection[1, count] = point, region.cells[time_range]
                count += not has_keys or group_of_key[np.uint32(points.keys[point] - points.first_key)] >= 0
            for dimension in range(1, len(region.columns)):
                count = _filter_points(points.values[region.columns[dimension]], region, dimension, selection, count)
            for index in range(count):
                point = selection[0, index]
                group = group_of_key[points.keys[point] - points.first_key if has_keys else 0]
                slot = find_slot(slots, group, selection[1, index])
                for position, weight in enumerate(weights):
                    if weight != ZERO_WEIGHT:
                        _add_point(points, point, weight, sums[slot, position])


@compile_hot_kernel
def add_exact_sums(sums: np.ndarray, partials: np.ndarray) -> None:
    for slot in range(len(sums)):
        for weight in range(sums.shape[1]):
            total = sums[slot, weight, SAMPLED]
            add_partial(partials[slot, weight], total, 0.0, 0.0, 0.0, total, total, 0.0)


@compile_hot_kernel
def add_sample_estimates(
    strata: np.ndarray,
    sums: np.ndarray,
    cells: np.ndarray,
    prior_shares: np.ndarray,
    grains: np.ndarray,
    value_limits: np.ndarray,
    matches_all: bool,
    slots: Slots,
    partials: np.ndarray,
) -> None:
    """Estimate each of `cells` in each key group that has rows, sampled or not.

    `strata` is [weight, key group, field], with the count first. A weight whose totals are only estimates has its
    largest value in `value_limits`, else 0. A group with few points leans toward prior_shares[cell, weight].
    """
    for group in range(strata.shape[1]):
        row_count = strata[0, group, TOTAL]
        for index in range(len(cells) * (row_count > 0)):
            slot = find_slot(slots, group, cells[index])
            for weight in range(len(strata)):
                total, sampled, grain = strata[weight, group, TOTAL], strata[weight, group, SAMPLED], grains[weight]
                is_total_exact = value_limits[weight] == 0
                if total == 0 or (matches_all and is_total_exact):
                    add_partial(partials[slot, weight], total, 0.0, 0.0, 0.0, total, total, 0.0)
                    continue
                matched_squares = sums[slot, weight, SQUARES]
                share = (sums[slot, weight, SAMPLED] + grain * prior_shares[index, weight]) / (sampled + grain)
                scale = max(1.0, total / (sampled + grain))
                unmatched_squares = max(strata[weight, group, SQUARES] - matched_squares, 0.0)
                variance = (1 - share) ** 2 * matched_squares + share**2 * unmatched_squares
                high = total
                if not is_total_exact:
                    variance, high = variance + matched_squares, row_count * value_limits[weight]
                add_partial(
                    partials[slot, weight], total * share, variance * scale**2, 0.0, 0.0, 0.0, high, grain * scale
                )
