"""The kernel that sums the points in a region, selecting them with a bit mask per 64 consecutive points."""

from typing import Any, NamedTuple

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.model.partials import Slots, find_slot
from draftmark.model.search import count_below, count_not_above
from draftmark.model.spans import convert_to_spans
from draftmark.model.weights import NEGATIVE, NOT_NULL, ONE, POSITIVE, ZERO_WEIGHT, evaluate_weight

# SAMPLED is the Horvitz-Thompson sum over points, and SQUARES the estimate of its variance.
SAMPLED, SQUARES = range(2)
_WORD_POINTS = 64
_BLOCK_POINTS = 512
_MAX_COMPARED_RANGES = 16  # Up to here, a vector comparison per range is faster than a binary search per point.
_POINT, _SLOT = range(2)


class Points(NamedTuple):
    values: np.ndarray
    keys: np.ndarray  # Each point's key in one family; empty for the whole table.
    multiplicities: np.ndarray
    weight_table: np.ndarray


def allocate_matches() -> np.ndarray:
    """Return scratch space [(_POINT, _SLOT), match] for the matching points of a block."""
    return np.empty((2, _BLOCK_POINTS), np.int64)


@compile_helper
def _match_range(values: np.ndarray, count: int, low: Any, high: Any) -> int:
    mask: Any = 0
    for index in range(count):
        mask |= np.int64((low <= values[index]) & (values[index] < high)) << index
    return mask


@compile_helper
def _find_range(region: Any, dimension: int, value: float) -> int:
    """Return the only range of `dimension` that can hold `value`."""
    first = region.starts[dimension]
    return first + count_not_above(region.lows[first + 1 : region.starts[dimension + 1]], value)


@compile_helper
def _match_word(points: Points, start: int, count: int, region: Any, key_map: Any) -> int:
    """Return the mask of the `count` points from `start` on that pass all features and lie in the map's key range."""
    mask = -1 if count == _WORD_POINTS else (1 << count) - 1
    if len(points.keys):
        mask = _match_range(points.keys[start:], count, key_map.first_key, key_map.first_key + len(key_map.groups))
    for dimension in range(1, len(region.columns)):
        if mask == 0:
            break
        values, passing = points.values[region.columns[dimension]][start:], 0
        if region.starts[dimension + 1] - region.starts[dimension] <= _MAX_COMPARED_RANGES:
            for position in range(region.starts[dimension], region.starts[dimension + 1]):
                passing |= _match_range(values, count, region.lows[position], region.highs[position])
        else:
            for index in range(count):
                position = _find_range(region, dimension, values[index])
                passing |= _match_range(values[index:], 1, region.lows[position], region.highs[position]) << index
        mask &= passing
    return mask


@compile_helper
def _sum_word(points: Points, start: int, count: int, mask: int, weight: int, sums: np.ndarray) -> None:
    """Add the points of `mask` under a stored `weight`, as one vectorized sum."""
    values, kind = points.values[points.weight_table[weight, 0]][start:], points.weight_table[weight, 1]
    multiplicities, sampled, squares = points.multiplicities[start:], 0.0, 0.0
    for index in range(count):
        value, multiplicity = evaluate_weight(kind, values[index]), np.float64(multiplicities[index])
        value = value if (mask >> index) & 1 else 0.0
        sampled += value * multiplicity
        squares += value * value * multiplicity * (multiplicity - 1)
    sums[SAMPLED] += sampled
    sums[SQUARES] += squares


@compile_helper
def _list_matches(points: Points, start: int, mask: int, key_map: Any, matches: np.ndarray, count: int) -> int:
    """Append the points of `mask` that have a selected key to `count` matches, each with its key group."""
    while mask:
        point = start + trailing_zeros(mask)  # type: ignore[call-arg]
        group = key_map.groups[points.keys[point] - key_map.first_key if len(points.keys) else 0]
        matches[_POINT, count], matches[_SLOT, count] = point, group
        count += group >= 0
        mask &= mask - 1
    return count


@compile_helper
def _assign_slots(points: Points, region: Any, time_cell: int, matches: np.ndarray, count: int, slots: Slots) -> None:
    for index in range(count):
        cell = time_cell
        for dimension in range(1, len(region.columns) if slots.cell_count > 1 else 0):
            value = points.values[region.columns[dimension], matches[_POINT, index]]
            cell += region.cells[_find_range(region, dimension, value)]
        matches[_SLOT, index] = find_slot(slots, matches[_SLOT, index], cell)


@compile_helper
def _scatter_kind(
    kind: int, values: np.ndarray, points: Points, matches: np.ndarray, count: int, weight: int, sums: np.ndarray
) -> None:
    for index in range(count):
        point, target = matches[_POINT, index], sums[matches[_SLOT, index], weight]
        value, multiplicity = evaluate_weight(kind, values[point]), np.float64(points.multiplicities[point])
        target[SAMPLED], target[SQUARES] = (
            target[SAMPLED] + value * multiplicity,
            target[SQUARES] + value * value * multiplicity * (multiplicity - 1),
        )


@compile_helper
def _scatter_matches(points: Points, weights: np.ndarray, matches: np.ndarray, count: int, sums: np.ndarray) -> None:
    for index in range(len(weights)):
        if weights[index] != ZERO_WEIGHT:
            values, kind = points.values[points.weight_table[weights[index], 0]], points.weight_table[weights[index], 1]
            # A constant kind leaves each loop without branches.
            if kind == ONE:
                _scatter_kind(np.int64(ONE), values, points, matches, count, index, sums)
            elif kind == NOT_NULL:
                _scatter_kind(np.int64(NOT_NULL), values, points, matches, count, index, sums)
            elif kind == POSITIVE:
                _scatter_kind(np.int64(POSITIVE), values, points, matches, count, index, sums)
            else:
                _scatter_kind(np.int64(NEGATIVE), values, points, matches, count, index, sums)


@compile_hot_kernel
def sum_matching_points(
    point_arrays: Points,
    region_arrays: Any,
    key_arrays: Any,
    weight_array: np.ndarray,
    match_array: np.ndarray,
    slot_arrays: Slots,
    output: np.ndarray,
) -> None:
    """Add the points in a Region whose key has a group in a KeyMap to output[slot, weight, (SAMPLED, SQUARES)]."""
    points, region, key_map, weights, matches, slots, sums = convert_to_spans(
        (point_arrays, region_arrays, key_arrays, weight_array, match_array, slot_arrays, output)
    )
    times = points.values[region.columns[0] if region.columns[0] >= 0 else len(points.values) - 1]
    has_one_slot = len(points.keys) == 0
    for position in range(region.starts[1], len(region.cells)):
        has_one_slot &= region.cells[position] == 0
    last = 0
    for time_range in range(region.starts[1]):
        if last == len(times) or region.highs[time_range] <= times[last]:
            continue
        cell, low = region.cells[time_range], region.lows[time_range]
        first = last if times[last] >= low else last + count_below(times[last:], low)
        last = first + count_below(times[first:], region.highs[time_range])
        for block_start in range(first, last, _BLOCK_POINTS):
            match_count = 0
            for start in range(block_start, min(block_start + _BLOCK_POINTS, last), _WORD_POINTS):
                count = min(_WORD_POINTS, last - start)
                mask = _match_word(points, start, count, region, key_map)
                if not has_one_slot:
                    match_count = _list_matches(points, start, mask, key_map, matches, match_count)
                elif mask:
                    target = sums[find_slot(slots, key_map.groups[0], cell)]
                    for index in range(len(weights)):
                        if weights[index] != ZERO_WEIGHT:
                            _sum_word(points, start, count, mask, weights[index], target[index])
            _assign_slots(points, region, cell, matches, match_count, slots)
            _scatter_matches(points, weights, matches, match_count, sums)
