"""Reads and filters one vector of sampled rows in registers. Each load prefetches the same column of a later vector.

Columns are passed by address, since their widths differ. journal/estimation-speed.md has the measurements.
"""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.estimation.cell_state import ValueColumn
from draftmark.model.estimation.filters import INSIDE, MAX_COMPARED_RANGE_COUNT, MAX_STEP_COUNT, Filters
from draftmark.model.estimation.packed_columns import MAX_ORDINAL
from draftmark.model.estimation.sample_layout import ScannedSample
from draftmark.model.estimation.spans import MIXED
from draftmark.model.jit import compile_helper
from draftmark.model.synopsis.priorities import CODE_SHIFT, ONE_BITS
from draftmark.model.vectors import (
    CACHE_LINE_BYTES,
    LANE_COUNT,
    Mask,
    Vector,
    broadcast,
    convert_lanes,
    gather_codes,
    gather_vector,
    load_vector,
    prefetch_far,
    select,
    unpack_mask,
    view_array,
    view_doubles,
)

# A staircase is a control's part of the prediction, as a function of its codes. Each pair has two steps, since the ends
# of ranges make steps in pairs. A code above a step's limit gets its rise. An unused pair follows the last.
_STEP_PAIR = np.dtype([("is_used", "i8"), ("limit", "u8"), ("other_limit", "u8"), ("rise", "f8"), ("other_rise", "f8")])
_STEP_PAIR_BYTES = _STEP_PAIR.itemsize
STAIRCASE_BYTES = _STEP_PAIR_BYTES * (MAX_STEP_COUNT // 2 + 1)

_PREFETCH_VECTOR_COUNT = 32
_MAX_ADDED_OFFSET = 2**52  # A narrow code plus a smaller offset is exact in float64.


class Location(NamedTuple):
    """The rows of a vector, and those of the vector to prefetch."""

    first_row: int
    indices_address: int  # Of the rows' uint32 indices, or 0 if they are consecutive.
    next_first_row: int
    next_indices_address: int


@compile_helper
def _get_following(vectors: np.ndarray, index: int) -> Any:
    return vectors[np.uint64(min(index + _PREFETCH_VECTOR_COUNT, len(vectors) - 1))]


@compile_helper
def locate_vector(sample: ScannedSample, vectors: np.ndarray, index: int) -> Location:
    following = _get_following(vectors, index)
    position, next_position = np.int64(vectors[np.uint64(index)].position), np.int64(following.position)
    origin = np.int64(sample.row_indices.ctypes.data) - 4 * len(sample.ranks)
    next_address = origin + 4 * next_position if next_position >= len(sample.ranks) else 0
    if next_address:
        later = vectors[np.uint64(min(index + 2 * _PREFETCH_VECTOR_COUNT, len(vectors) - 1))]
        prefetch_far(origin + 4 * np.int64(later.position))
    address = origin + 4 * position if position >= len(sample.ranks) else 0
    location = Location(position, address, next_position, next_address)  # type: ignore[arg-type]
    if following.state == MIXED:
        _prefetch_codes(np.int64(sample.ranks.ctypes.data), np.int64(4), location)
    return location


@compile_helper
def locate_copied_vector(sample: ScannedSample, vectors: np.ndarray, index: int) -> Location:
    """The vector's rows must be consecutive. This has no branch, and prefetches in vain for other rows."""
    following, no_address = _get_following(vectors, index), np.int64(0)
    prefetch_far(np.int64(sample.ranks.ctypes.data) + 4 * np.int64(following.position) * (following.state == MIXED))
    return Location(np.int64(vectors[np.uint64(index)].position), no_address, np.int64(following.position), no_address)  # type: ignore[arg-type]


@compile_helper
def _prefetch_codes(address: int, width: int, location: Location) -> None:
    if location.next_indices_address:
        indices = view_array(location.next_indices_address, np.uint32, (LANE_COUNT,))
        if np.uint32(indices[LANE_COUNT - 1] - indices[0]) * width > 3 * CACHE_LINE_BYTES:
            for lane in range(LANE_COUNT):
                prefetch_far(address + indices[lane] * width)
        else:
            for lane in (0, 5, 10, 15):
                prefetch_far(address + indices[lane] * width)
    else:
        prefetch_far(address + location.next_first_row * width)


@compile_helper
def _load_codes(address: int, width: int, location: Location) -> Vector:
    """Return uint32 lanes. `width` is at most 4."""
    if location.indices_address:
        return gather_codes(address, load_vector(location.indices_address, 0, np.uint32), width)
    if width == 4:
        return load_vector(address, location.first_row, np.uint32)
    if width == 2:
        return convert_lanes(load_vector(address, location.first_row, np.uint16), np.uint32)
    return convert_lanes(load_vector(address, location.first_row, np.uint8), np.uint32)


@compile_helper
def _load_wide_codes(address: int, location: Location, dtype: Any) -> Vector:
    if location.indices_address:
        return gather_vector(address, load_vector(location.indices_address, 0, np.uint32), dtype)
    prefetch_far(address + 8 * location.next_first_row + CACHE_LINE_BYTES)  # The second line of a vector.
    return load_vector(address, location.first_row, dtype)


@compile_helper
def _search_ranges(address: int, first: int, count: int, codes: Vector) -> Mask:
    """Return whether each of the uint64 `codes` is in one of `count` ranges, from `first` on, of those at `address`."""
    found = broadcast(2 * first)
    while count > 1:
        middle = found + (count & -2)
        found = select(gather_vector(address, middle, np.uint64) <= codes, middle, found)
        count -= count >> 1
    return (gather_vector(address, found, np.uint64) <= codes) & (codes <= gather_vector(address, found + 1, np.uint64))


@compile_helper
def _match_codes(filters: Filters, column: Any, codes: Vector) -> Mask:
    if column.range_count == 1:
        return (codes >= column.low) & (codes <= column.high)
    ranges, item = filters.code_ranges, np.uint64(column.first_range)
    if column.table_address:
        return gather_codes(column.table_address, codes, 1) > 0
    if column.range_count > MAX_COMPARED_RANGE_COUNT:
        wide_codes = convert_lanes(codes, np.uint64)
        return _search_ranges(ranges.ctypes.data, column.first_range, column.range_count, wide_codes)
    hits, last_low = broadcast(False), ranges[np.uint64(column.first_range + column.range_count - 1), 0]
    while True:  # Unlike a counted loop, LLVM does not unroll this one.
        hits |= (codes >= ranges[item, 0]) & (codes <= ranges[item, 1])
        if ranges[item, 0] == last_low:
            return hits
        item += np.uint64(1)


@compile_helper
def _get_step_pair(address: int) -> Any:
    return view_array(address, _STEP_PAIR, (1,))[0]


@compile_helper
def _add_rises(staircase: int, codes: Vector, heights: Vector) -> Vector:
    pair = _get_step_pair(staircase)
    while pair.is_used:  # Unlike a counted loop, LLVM does not unroll this one.
        heights = select(codes > pair.limit, heights + pair.rise, heights)
        heights = select(codes > pair.other_limit, heights + pair.other_rise, heights)
        staircase += _STEP_PAIR_BYTES
        pair = _get_step_pair(staircase)
    return heights


@compile_helper
def apply_filter(
    filters: Filters, column: Any, location: Location, staircase: int, heights: Vector
) -> tuple[Mask, Vector]:
    """Return the rows that pass `column`, and `heights` plus their rises in the `staircase`, if that is not 0."""
    _prefetch_codes(column.address, column.width, location)
    if column.width == 8:
        wide_codes = _load_wide_codes(column.address, location, np.uint64)
        heights = _add_rises(staircase, wide_codes, heights) if staircase else heights
        return _match_codes(filters, column, wide_codes), heights
    codes = _load_codes(column.address, column.width, location)
    return _match_codes(filters, column, codes), _add_rises(staircase, codes, heights) if staircase else heights


@compile_helper
def compute_height(steps: Any, step: int, coefficients: tuple[float, float]) -> float:
    """`coefficients` are those of the passing share of the step's bins, and of their being cut."""
    kind = np.uint64(steps.classes[np.uint64(step)])
    return coefficients[0] * steps.shares[kind] + coefficients[1] * (kind > INSIDE)


@compile_helper
def fill_staircase(steps: Any, coefficients: tuple[float, float], staircase: int) -> float:
    """Return the height of the first step."""
    first_height = height = compute_height(steps, 0, coefficients)
    for step in range(1, steps.count, 2):
        pair, other = _get_step_pair(staircase), min(step + 1, steps.count - 1)
        middle_height = compute_height(steps, step, coefficients)
        pair.limit, pair.other_limit, pair.rise = steps.codes[step], steps.codes[other], middle_height - height
        height = compute_height(steps, other, coefficients)
        pair.other_rise, pair.is_used = height - middle_height, True
        staircase += _STEP_PAIR_BYTES
    _get_step_pair(staircase).is_used = False
    return first_height


@compile_helper
def read_times(
    sample: ScannedSample, extent: Any, vector: Any, location: Location
) -> tuple[Mask, Mask, Vector, Vector]:
    """Return the rows in the extent's scan, those in its range, and the two time features."""
    states, is_read, address = extent.states, unpack_mask(vector.lanes), np.int64(sample.ranks.ctypes.data)
    if vector.state != MIXED:
        state = np.uint64(vector.state)
        is_inside = unpack_mask(vector.lanes if states[state, 0] > 0 else 0)
        return is_read, is_inside, broadcast(states[state, 1]), broadcast(states[state, 2])
    ranks, end_rank = _load_codes(address, np.int64(4), location), extent.ranks[np.uint64(extent.state_count)]
    is_read &= (ranks >= extent.ranks[0]) & (ranks < end_rank)
    fine_shares, coarse_shares, state = broadcast(states[0, 1]), broadcast(states[0, 2]), np.uint64(1)
    while extent.ranks[state] < end_rank:
        is_later = ranks >= extent.ranks[state]
        fine_shares = select(is_later, states[state, 1], fine_shares)
        coarse_shares, state = select(is_later, states[state, 2], coarse_shares), state + np.uint64(1)
    return is_read, is_read & (ranks >= extent.start_rank) & (ranks < extent.end_rank), fine_shares, coarse_shares


@compile_helper
def read_inverse_sizes(sample: ScannedSample, location: Location) -> Vector:
    address, width = np.int64(sample.size_codes.ctypes.data), np.int64(1)
    _prefetch_codes(address, width, location)
    if location.indices_address:
        codes = convert_lanes(_load_codes(address, width, location), np.int64)
    else:
        codes = convert_lanes(load_vector(address, location.first_row, np.uint8), np.int64)
    return view_doubles(ONE_BITS - (codes << CODE_SHIFT))


@compile_helper
def read_values(value: ValueColumn, location: Location, is_read: Mask) -> tuple[Mask, Vector]:
    """Return the rows of `is_read` that have a value, and the values or 0."""
    _prefetch_codes(value.address, value.width, location)
    if value.width == 8:
        codes = _load_wide_codes(value.address, location, np.int64)
    else:
        narrow_codes = _load_codes(value.address, value.width, location)
        if value.scale and -_MAX_ADDED_OFFSET < value.offset < _MAX_ADDED_OFFSET:  # AVX2 cannot convert an int64.
            has_value = is_read & (narrow_codes > 0)
            return has_value, select(
                has_value, (convert_lanes(narrow_codes, np.float64) + value.offset) * value.scale, 0
            )
        codes = convert_lanes(narrow_codes, np.int64)
    has_value, integers = is_read & (codes != 0), codes + value.offset
    if value.scale:
        return has_value, select(has_value, convert_lanes(integers, np.float64) * value.scale, 0)
    return has_value, select(has_value, view_doubles(select(integers < 0, integers ^ MAX_ORDINAL, integers)), 0)
