"""The kernels that estimate from points: a ratio estimator within each group's exact total."""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.model.partials import Slots, add_partial, find_slot
from draftmark.model.search import count_below, count_not_above
from draftmark.model.spans import convert_to_spans
from draftmark.model.weights import ZERO_WEIGHT, evaluate_weight

# SAMPLED is the Horvitz-Thompson sum over points, and SQUARES the estimate of its variance.
TOTAL, SAMPLED, SQUARES = range(3)
_BLOCK_POINTS = 1024
_MAX_COMPARED_RANGES = 12  # Up to here, a vector comparison per range is faster than a binary search per point.
_MATCH = 1 << 40  # Added to a point's cell for each dimension that it matches; larger than any cell.


class Points(NamedTuple):
    values: np.ndarray
    keys: np.ndarray  # Each point's key in one family; empty for the whole table.
    first_key: int
    multiplicities: np.ndarray
    weight_table: np.ndarray


class Block(NamedTuple):
    """Scratch arrays for up to _BLOCK_POINTS consecutive points."""

    codes: np.ndarray  # The point's cell, plus _MATCH per matching dimension.
    matches: np.ndarray  # The offsets of the matching points.
    slots: np.ndarray  # [position in `matches`]


def allocate_block() -> Block:
    return Block(*np.empty((3, _BLOCK_POINTS), np.int64))


@compile_helper
def _add_point(value: float, multiplicity: float, sums: np.ndarray) -> None:
    sums[SAMPLED] += value * multiplicity
    sums[SQUARES] += value * value * multiplicity * (multiplicity - 1.0)


@compile_hot_kernel
def sum_points_by_key(points: Points, weight: int, strata: np.ndarray) -> None:
    values, kind = points.values[points.weight_table[weight, 0]], points.weight_table[weight, 1]
    for point in range(len(values)):
        key = points.keys[point] - points.first_key if len(points.keys) else 0
        _add_point(evaluate_weight(kind, values[point]), points.multiplicities[point], strata[key])


@compile_hot_kernel
def add_strata(source: np.ndarray, keys: np.ndarray, groups: np.ndarray, target: np.ndarray) -> None:
    for index, key in enumerate(keys):
        for field in range(SQUARES + 1):
            target[np.uint32(groups[index]), field] += source[np.uint32(key), field]


@compile_helper
def _match_ranges(values: np.ndarray, region: Any, dimension: int, codes: np.ndarray) -> None:
    """Add _MATCH and the range's cell to the code of each of `values` that lies in a range of `dimension`."""
    first, last = region.starts[dimension], region.starts[dimension + 1]
    if last - first <= _MAX_COMPARED_RANGES:
        for position in range(first, last):
            low, high, code = region.lows[position], region.highs[position], region.cells[position] + _MATCH
            for index in range(len(codes)):
                codes[index] += code if (low <= values[index]) & (values[index] < high) else 0
    else:
        for index in range(len(codes)):
            position = first + count_not_above(region.lows[first + 1 : last], values[index])
            is_match = (region.lows[position] <= values[index]) & (values[index] < region.highs[position])
            codes[index] += (region.cells[position] + _MATCH) * is_match


@compile_helper
def _sum_block(points: Points, start: int, codes: np.ndarray, code: int, weight: int, sums: np.ndarray) -> None:
    """Add the points from `start` on whose code is `code`, as one vectorized sum."""
    values, kind = points.values[points.weight_table[weight, 0]][start:], points.weight_table[weight, 1]
    multiplicities, sampled, squares = points.multiplicities[start:], 0.0, 0.0
    for index in range(len(codes)):
        value, multiplicity = evaluate_weight(kind, values[index]), np.float64(multiplicities[index])
        value = value if codes[index] == code else 0.0
        sampled += value * multiplicity
        squares += value * value * multiplicity * (multiplicity - 1)
    sums[SAMPLED] += sampled
    sums[SQUARES] += squares


@compile_helper
def _scatter_block(
    points: Points, start: int, block: Block, count: int, weight: int, index: int, sums: np.ndarray
) -> None:
    """Add `count` matching points under a stored `weight` to sums[slot, index]."""
    values, kind = points.values[points.weight_table[weight, 0]][start:], points.weight_table[weight, 1]
    for position in range(count):
        offset = block.matches[position]
        value = evaluate_weight(kind, values[offset])
        _add_point(value, points.multiplicities[start + offset], sums[block.slots[position], index])


@compile_helper
def _assign_slots(
    points: Points, start: int, count: int, min_code: int, group_of_key: np.ndarray, block: Block, slots: Slots
) -> int:
    """List the block's points that have a selected key and a code from `min_code` on. Return their number."""
    match_count = 0
    for index in range(count):
        group = group_of_key[points.keys[start + index] - points.first_key if len(points.keys) else 0]
        block.matches[match_count], block.slots[match_count] = index, group
        match_count += (block.codes[index] >= min_code) & (group >= 0)
    for position in range(match_count):
        block.slots[position] = find_slot(slots, block.slots[position], block.codes[block.matches[position]] - min_code)
    return match_count


@compile_helper
def _count_codes(codes: np.ndarray, code: int) -> int:
    count = 0
    for index in range(len(codes)):
        count += codes[index] == code
    return count


@compile_hot_kernel
def sum_matching_points(
    point_arrays: Points,
    region_arrays: Any,
    key_groups: np.ndarray,
    weight_array: np.ndarray,
    block_arrays: Block,
    slot_arrays: Slots,
    output: np.ndarray,
) -> None:
    """Add the points that lie in the region to output[slot, weight, (SAMPLED, SQUARES)].

    `key_groups` holds the group of each key of the family, or -1 for a key to skip.
    """
    points, region, group_of_key, weights, block, slots, sums = convert_to_spans(
        (point_arrays, region_arrays, key_groups, weight_array, block_arrays, slot_arrays, output)
    )
    times = points.values[region.columns[0] if region.columns[0] >= 0 else len(points.values) - 1]
    min_code, feature_cells = (len(region.columns) - 1) * _MATCH, region.cells[region.starts[1] :]
    has_one_slot = (
        len(points.keys) == 0 and group_of_key[0] >= 0 and _count_codes(feature_cells, 0) == len(feature_cells)
    )
    for time_range in range(region.starts[1]):
        cell, last = region.cells[time_range], count_below(times, region.highs[time_range])
        for start in range(count_below(times, region.lows[time_range]), last, _BLOCK_POINTS):
            codes = block.codes[: min(_BLOCK_POINTS, last - start)]
            for index in range(len(codes)):
                codes[index] = cell
            for dimension in range(1, len(region.columns)):
                _match_ranges(points.values[region.columns[dimension]][start:], region, dimension, codes)
            if has_one_slot:
                match_count = _count_codes(codes, min_code + cell)
            else:
                match_count = _assign_slots(points, start, len(codes), min_code, group_of_key, block, slots)
            for index in range(len(weights) if match_count else 0):
                if weights[index] == ZERO_WEIGHT:
                    continue
                if has_one_slot:
                    target = sums[find_slot(slots, group_of_key[0], cell), index]
                    _sum_block(points, start, codes, min_code + cell, weights[index], target)
                else:
                    _scatter_block(points, start, block, match_count, weights[index], index, sums)


@compile_hot_kernel
def add_exact_sums(sums: np.ndarray, partials: np.ndarray) -> None:
    for slot in range(len(sums)):
        for weight in range(sums.shape[1]):
            total = sums[slot, weight, SAMPLED]
            add_partial(partials[slot, weight], total, 0.0, 0.0, 0.0, total, total, 0.0)


@compile_helper
def _measure_prior_shares(
    strata: np.ndarray, sums: np.ndarray, cells: np.ndarray, slots: Slots, shares: np.ndarray
) -> None:
    """Fill the zeroed shares[cell, weight] with the matching share of all groups' points."""
    for slot in range(slots.slot_count[0]):
        index = count_not_above(cells[1:], slots.group_of_slot[slot] % slots.cell_count) if len(cells) > 1 else 0
        for weight in range(len(strata)):
            shares[index, weight] += sums[slot, weight, SAMPLED]
    for weight in range(len(strata)):
        sampled = 0.0
        for group in range(len(strata[weight])):
            sampled += strata[weight, group, SAMPLED]
        for index in range(len(cells)):
            shares[index, weight] /= max(sampled, 1e-300)


@compile_hot_kernel
def add_sample_estimates(
    strata_array: np.ndarray,
    sum_array: np.ndarray,
    cells: np.ndarray,
    prior_shares: np.ndarray,
    grains: np.ndarray,
    value_limits: np.ndarray,
    matches_all: bool,
    slot_arrays: Slots,
    output: np.ndarray,
) -> None:
    """Estimate each of `cells` in each key group that has rows, sampled or not.

    `strata_array` is [weight, key group, field], with the count first. A weight whose totals are only estimates has its
    largest value in `value_limits`, else 0. A group with few points leans toward the share of all groups, for which
    `prior_shares` [cell, weight] is zeroed scratch space.
    """
    strata, sums, slots, partials = convert_to_spans((strata_array, sum_array, slot_arrays, output))
    _measure_prior_shares(strata, sums, cells, slots, prior_shares)
    for group in range(len(strata[0])):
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
                prior_share = 1.0 if matches_all else prior_shares[index, weight]
                share = (sums[slot, weight, SAMPLED] + grain * prior_share) / (sampled + grain)
                scale = max(1.0, total / (sampled + grain))
                unmatched_squares = max(strata[weight, group, SQUARES] - matched_squares, 0.0)
                variance = (1 - share) ** 2 * matched_squares + share**2 * unmatched_squares
                high = total
                if not is_total_exact:
                    variance, high = variance + matched_squares, row_count * value_limits[weight]
                add_partial(
                    partials[slot, weight], total * share, variance * scale**2, 0.0, 0.0, 0.0, high, grain * scale
                )
