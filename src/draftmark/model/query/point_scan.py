"""The kernel that sums the points in a region, selecting them with a bit mask per 64 consecutive points."""

import math
from typing import Any, NamedTuple

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from draftmark.model.columns import NULL_VALUE
from draftmark.model.jit import compile_helper, compile_hot_kernel, compile_intrinsic
from draftmark.model.partials import Slots, find_slot
from draftmark.model.point_model import Points
from draftmark.model.query.group_slots import has_group_slots
from draftmark.model.search import count_below, count_not_above
from draftmark.model.spans import allocate_vectors, convert_to_spans, prefetch_item
from draftmark.model.vectors import LANE_COUNT, VECTOR_TYPE, Vector, broadcast_value, select_value
from draftmark.model.weights import NEGATIVE, ONE, POSITIVE, ZERO_WEIGHT, evaluate_weight

# SAMPLED is the Horvitz-Thompson sum over points, SQUARES the estimate of its variance, and PRODUCTS that of its
# covariance with the count.
SAMPLED, SQUARES, PRODUCTS = range(3)
_WORD_POINTS = 64
_BLOCK_POINTS = 256
_POINT, _SLOT = range(2)
_PREFETCH_POINTS = 256  # The hardware prefetcher stops at each page, which holds only 512 values.
_WEIGHT_LANES = 4
_PASS_WEIGHTS = 2 * LANE_COUNT // _WEIGHT_LANES  # One pass over the points fills two vectors.
_VECTOR_DTYPE = allocate_vectors(0).dtype
_MAX_COMPARED_RANGES = 16  # Up to here, a vector comparison per range is faster than a binary search per point.


class Sums(NamedTuple):
    """`vectors` and `values` view the same memory, in which the weights are padded to whole vectors."""

    vectors: np.ndarray  # [slot, vector]
    values: np.ndarray  # [slot, weight, (SAMPLED, SQUARES, PRODUCTS, unused)]
    matches: np.ndarray  # Scratch space [(_POINT, _SLOT), match of a block].


class _WeightLanes(NamedTuple):
    """Evaluates two weights at once, as value * sign clamped to [low, high], or `if_null`."""

    sign: Vector
    low: Vector
    high: Vector
    if_null: Vector


def allocate_sums(slot_count: int, weight_count: int) -> Sums:
    vector_count, vector_bytes = 2 * -(-weight_count // _PASS_WEIGHTS), _VECTOR_DTYPE.itemsize
    buffer = np.zeros((slot_count * vector_count + 1) * vector_bytes, np.uint8)
    offset = -buffer.__array_interface__["data"][0] % vector_bytes
    return Sums(
        np.ndarray((slot_count, vector_count), _VECTOR_DTYPE, buffer, offset),
        np.ndarray((slot_count, vector_count * LANE_COUNT // _WEIGHT_LANES, _WEIGHT_LANES), np.float64, buffer, offset),
        np.empty((2, _BLOCK_POINTS), np.int64),
    )


@compile_intrinsic
def _get_lane_indices(typing_context: Any) -> Any:
    return VECTOR_TYPE(), lambda *_: VECTOR_TYPE.llvm_type([float(lane) for lane in range(LANE_COUNT)])


@compile_helper
def _prefetch_word(values: np.ndarray, start: int, line_items: int) -> None:
    for offset in range(_PREFETCH_POINTS, _PREFETCH_POINTS + _WORD_POINTS, line_items):
        prefetch_item(values, start + offset)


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
        _prefetch_word(points.keys, start, 16)
        mask = _match_range(points.keys[start:], count, key_map.first_key, key_map.first_key + len(key_map.groups))
    for dimension in range(1, len(region.columns)):
        if mask == 0:
            break
        values, passing = points.values[region.columns[dimension]][start:], 0
        _prefetch_word(values, 0, 8)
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
    multiplicities, sampled, squares, products = points.multiplicities[start:], 0.0, 0.0, 0.0
    for index in range(count):
        value, multiplicity = evaluate_weight(kind, values[index]), np.float64(multiplicities[index])
        value = value if (mask >> index) & 1 else 0.0
        sampled += value * multiplicity
        squares += value * value * multiplicity * (multiplicity - 1)
        products += value * multiplicity * (multiplicity - 1)
    sums[SAMPLED] += sampled
    sums[SQUARES] += squares
    sums[PRODUCTS] += products


@compile_helper
def _build_weight_lanes(points: Points, weights: np.ndarray, first: int) -> _WeightLanes:
    """Build those of weights[first : first + 2]. A ZERO_WEIGHT, and one past the end of `weights`, evaluates to 0."""
    zero = broadcast_value(0.0)
    sign, low, high, if_null = zero + 1, zero, zero, zero
    for index in range(first, min(first + 2, len(weights))):
        if weights[index] != ZERO_WEIGHT:
            kind = points.weight_table[weights[index], 1]
            is_own = math.floor(_get_lane_indices() / _WEIGHT_LANES) == index - first
            sign = select_value(is_own, -1.0 if kind == NEGATIVE else 1.0, sign)
            low = select_value(is_own, 0.0 if kind >= POSITIVE else 1.0, low)
            high = select_value(is_own, np.inf if kind >= POSITIVE else 1.0, high)
            if_null = select_value(is_own, 1.0 if kind == ONE else 0.0, if_null)
    return _WeightLanes(sign, low, high, if_null)


@compile_helper
def _get_weight_values(points: Points, weights: np.ndarray, index: int, column: int) -> np.ndarray:
    """Return the values under weights[index]. For a weight that needs none, choose a column that is read anyway."""
    for other in range(len(weights)):
        if weights[other] > 0 and (other == index or index >= len(weights) or weights[index] <= 0):
            column = points.weight_table[weights[other], 0]
    return points.values[column]


@compile_helper
def _evaluate_point(first_value: float, second_value: float, multiplicity: float, lanes: _WeightLanes) -> Vector:
    """Return what a point adds to the sums of two weights, given its values in their columns."""
    indices = _get_lane_indices()
    values = select_value(indices < _WEIGHT_LANES, first_value, second_value)
    values = select_value(values == NULL_VALUE, lanes.if_null, min(max(values * lanes.sign, lanes.low), lanes.high))
    fields = select_value(indices < _WEIGHT_LANES, indices, indices - _WEIGHT_LANES)
    factors = select_value(fields == SAMPLED, multiplicity, multiplicity * (multiplicity - 1))
    return values * factors * select_value(fields == SQUARES, values, 1.0)


@compile_helper
def _list_matches(points: Points, start: int, mask: int, key_map: Any, sums: Sums, count: int) -> int:
    """Append the points of `mask` that have a selected key to `count` matches, each with its key group."""
    while mask:
        point = start + trailing_zeros(mask)  # type: ignore[call-arg]
        group = key_map.groups[points.keys[point] - key_map.first_key if len(points.keys) else 0]
        sums.matches[_POINT, count], sums.matches[_SLOT, count] = point, group
        prefetch_item(sums.vectors, group)
        count, mask = count + (group >= 0), mask & (mask - 1)
    return count


@compile_helper
def _assign_slots(points: Points, region: Any, time_cell: int, matches: np.ndarray, count: int, slots: Slots) -> None:
    for index in range(count):
        cell = time_cell
        for dimension in range(1, len(region.columns)):
            value = points.values[region.columns[dimension], matches[_POINT, index]]
            cell += region.cells[_find_range(region, dimension, value)]
        matches[_SLOT, index] = find_slot(slots, matches[_SLOT, index], cell)


@compile_helper
def _prefetch_weights(points: Points, start: int, weights: np.ndarray) -> None:
    _prefetch_word(points.multiplicities, start, 16)
    for index in range(len(weights)):
        if weights[index] > 0:
            _prefetch_word(points.values[points.weight_table[weights[index], 0]], start, 8)


@compile_helper
def _sum_points(
    points: Points, region: Any, key_map: Any, weights: np.ndarray, vector: int, slots: Slots, sums: Sums
) -> None:
    """Add the matching points under up to _PASS_WEIGHTS `weights` to sums.vectors[slot, vector : vector + 2]."""
    time_column = region.columns[0] if region.columns[0] >= 0 else len(points.values) - 1
    times = points.values[time_column]
    lanes = _build_weight_lanes(points, weights, np.int64(0)), _build_weight_lanes(points, weights, np.int64(2))
    column = region.columns[1] if len(region.columns) > 1 else time_column
    columns = (
        _get_weight_values(points, weights, np.int64(0), column),
        _get_weight_values(points, weights, np.int64(1), column),
        _get_weight_values(points, weights, np.int64(2), column),
        _get_weight_values(points, weights, np.int64(3), column),
    )
    has_one_slot, last = len(points.keys) == 0, 0
    for position in range(region.starts[1], region.starts[len(region.columns)]):
        has_one_slot &= region.cells[position] == 0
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
                if mask == 0:
                    continue
                _prefetch_weights(points, start, weights)
                if not has_one_slot:
                    match_count = _list_matches(points, start, mask, key_map, sums, match_count)
                    continue
                target = sums.values[find_slot(slots, key_map.groups[0], cell)][2 * vector :]
                for index in range(len(weights)):
                    if weights[index] != ZERO_WEIGHT:
                        _sum_word(points, start, count, mask, weights[index], target[index])
            if not has_group_slots(slots):
                _assign_slots(points, region, cell, sums.matches, match_count, slots)
            for index in range(match_count):
                row, point = sums.vectors[sums.matches[_SLOT, index]][vector:], sums.matches[_POINT, index]
                multiplicity = np.float64(points.multiplicities[point])
                row[0] = row[0] + _evaluate_point(columns[0][point], columns[1][point], multiplicity, lanes[0])
                if len(weights) > 2:
                    row[1] = row[1] + _evaluate_point(columns[2][point], columns[3][point], multiplicity, lanes[1])


@compile_hot_kernel
def sum_matching_points(
    point_arrays: Points,
    region_arrays: Any,
    key_arrays: Any,
    weight_array: np.ndarray,
    slot_arrays: Slots,
    output: Sums,
) -> None:
    """Add to `output` the points in a Region whose key has a group in a KeyMap."""
    points, region, key_map, weights, slots, sums = convert_to_spans(
        (point_arrays, region_arrays, key_arrays, weight_array, slot_arrays, output)
    )
    for first in range(0, len(weights), _PASS_WEIGHTS):
        own_weights = weights[first : first + _PASS_WEIGHTS]
        _sum_points(points, region, key_map, own_weights, first // 2, slots, sums)
