"""Reads a block of vectors of sampled rows, one column at a time, into buffers in the first-level cache.

Columns and buffers are passed by address, since their widths differ. Each loop prefetches for the next block.
"""

from typing import Any

import numpy as np

from draftmark.model.estimation.cell_state import ValueColumn
from draftmark.model.estimation.filters import INSIDE, MAX_COMPARED_RANGE_COUNT, MAX_CONTROL_COUNT, Filters
from draftmark.model.estimation.packed_columns import MAX_ORDINAL
from draftmark.model.estimation.sample_layout import ScannedSample
from draftmark.model.estimation.spans import MIXED
from draftmark.model.jit import compile_callee, compile_helper
from draftmark.model.synopsis.priorities import CODE_SHIFT, ONE_BITS
from draftmark.model.vectors import (
    LANE_COUNT,
    Mask,
    Vector,
    broadcast,
    convert_lanes,
    gather_vector,
    load_mask,
    load_vector,
    prefetch,
    select,
    store_mask,
    store_vector,
    unpack_mask,
    view_doubles,
)

BLOCK_VECTOR_COUNT = 32
BUFFER_BYTES = 8 * LANE_COUNT * BLOCK_VECTOR_COUNT
# The offsets of the buffers in a block. PASSES has the masks of the rows that pass all filters, HEIGHTS has a buffer
# for each control, and _CODES is left with the values' codes.
_CODES, _SIZE_CODES, _RANKS, _HITS, PASSES, HEIGHTS = range(0, 6 * BUFFER_BYTES, BUFFER_BYTES)
BLOCK_BYTES = HEIGHTS + MAX_CONTROL_COUNT * BUFFER_BYTES

_MAX_ADDED_OFFSET = 2**52  # A narrow code plus a smaller offset is exact in float64.


@compile_helper
def _copy_typed(address: int, width: int, dtype: Any, lane_type: Any, source: tuple, count: int, target: int) -> None:
    vectors, row_count, row_index_array = source
    row_indices = np.int64(row_index_array.ctypes.data)
    for index in range(count):
        position = np.int64(vectors[np.uint64(index)].position)
        next_position = np.int64(vectors[np.uint64(min(index + BLOCK_VECTOR_COUNT, len(vectors) - 1))].position)
        if next_position < row_count:
            prefetch(address + next_position * width)
        else:  # Rows that are further apart than these lanes overlap their misses anyway.
            prefetch(row_indices + 4 * (next_position - row_count + LANE_COUNT * BLOCK_VECTOR_COUNT))
            for lane in range(0, LANE_COUNT, 16 // max(width, 2)):
                prefetch(address + row_index_array[np.uint64(next_position - row_count + lane)] * width)
        if position < row_count:
            codes = load_vector(address, position, dtype)
        else:
            codes = gather_vector(address, load_vector(row_indices, position - row_count, np.uint32), dtype)
        store_vector(target, index * LANE_COUNT, convert_lanes(codes, lane_type))


@compile_callee
def _copy_codes(address: int, width: int, source: tuple, count: int, target: int) -> None:
    """Widen codes of under 4 bytes to 4."""
    if width == 1:
        _copy_typed(address, 1, np.uint8, np.uint32, source, count, target)
    elif width == 2:
        _copy_typed(address, 2, np.uint16, np.uint32, source, count, target)
    elif width == 4:
        _copy_typed(address, 4, np.uint32, np.uint32, source, count, target)
    else:
        _copy_typed(address, 8, np.uint64, np.uint64, source, count, target)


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
def _apply_filter(filters: Filters, column: Any, lane_type: Any, count: int, block: int) -> None:
    """Clear the PASSES whose _CODES fail the filter `column`."""
    first, stop = column.first_range, column.first_range + column.range_count
    if column.range_count > MAX_COMPARED_RANGE_COUNT:
        for index in range(count):
            codes = load_vector(block + _CODES, index * LANE_COUNT, lane_type)
            if column.table_address:
                hits = gather_vector(column.table_address, codes, np.uint8) > 0
            else:
                address = filters.code_ranges.ctypes.data
                hits = _search_ranges(address, first, column.range_count, convert_lanes(codes, np.uint64))
            store_mask(block + PASSES, index, load_mask(block + PASSES, index) & hits)
        return
    for item in range(first, stop):
        low, high = filters.code_ranges[np.uint64(item), 0], filters.code_ranges[np.uint64(item), 1]
        for index in range(count):
            codes = load_vector(block + _CODES, index * LANE_COUNT, lane_type)
            hits = load_mask(block + PASSES, index) & (codes >= low) & (codes <= high)
            if item > first:
                hits |= load_mask(block + _HITS, index)
            store_mask(block + (PASSES if item == stop - 1 else _HITS), index, hits)


@compile_helper
def _add_steps(
    steps: Any, coefficients: tuple[float, float], lane_type: Any, count: int, block: int, target: int
) -> None:
    """Add to the buffer `target` the height of each of _CODES, less that of the first step."""
    for step in range(1, steps.count, 2):  # The ends of ranges make steps in pairs, which share a load and a store.
        other = min(step + 1, steps.count - 1)
        limit, other_limit, height = steps.codes[step], steps.codes[other], compute_height(steps, step, coefficients)
        rise = height - compute_height(steps, step - 1, coefficients)
        other_rise = compute_height(steps, other, coefficients) - height
        for row in range(0, count * LANE_COUNT, LANE_COUNT):
            heights, codes = load_vector(target, row, np.float64), load_vector(block + _CODES, row, lane_type)
            heights = select(codes > limit, heights + rise, heights)
            store_vector(target, row, select(codes > other_limit, heights + other_rise, heights))


@compile_helper
def compute_height(steps: Any, step: int, coefficients: tuple[float, float]) -> float:
    """`coefficients` are those of the passing share of the step's bins, and of their being cut."""
    kind = np.uint64(steps.classes[np.uint64(step)])
    return coefficients[0] * steps.shares[kind] + coefficients[1] * (kind > INSIDE)


@compile_helper
def fill_buffer(target: int, count: int, value: float) -> None:
    for index in range(count):
        store_vector(target, index * LANE_COUNT, broadcast(value))


@compile_callee
def read_block(
    sample: ScannedSample,
    filters: Filters,
    value: ValueColumn,
    vectors: np.ndarray,
    count: int,
    bin_level: int,
    coefficients: np.ndarray,
    height_stride: int,
    block: int,
) -> None:
    """Read the first `count` of `vectors`.

    Unless `bin_level` is negative, call `_add_steps` for each control, with its two `coefficients` and the buffer at
    HEIGHTS + `height_stride` * its index.
    """
    source, has_mixed = (vectors, len(sample.ranks), sample.row_indices), False
    for index in range(count):
        store_mask(block + PASSES, index, broadcast(True))
        has_mixed |= vectors[np.uint64(index)].state == MIXED
    for index, column in enumerate(filters.columns):
        if not column.range_count:
            continue
        _copy_codes(column.address, column.width, source, count, block + _CODES)
        if column.width == 8:
            _apply_filter(filters, column, np.uint64, count, block)
        else:
            _apply_filter(filters, column, np.uint32, count, block)
        if bin_level >= 0 and index < len(filters.steps):
            steps, pair = filters.steps[index, bin_level], (coefficients[2 * index], coefficients[2 * index + 1])
            if column.width == 8:
                _add_steps(steps, pair, np.uint64, count, block, block + HEIGHTS + index * height_stride)
            else:
                _add_steps(steps, pair, np.uint32, count, block, block + HEIGHTS + index * height_stride)
    _copy_codes(np.int64(sample.size_codes.ctypes.data), np.int64(1), source, count, block + _SIZE_CODES)
    if has_mixed:
        _copy_codes(np.int64(sample.ranks.ctypes.data), np.int64(4), source, count, block + _RANKS)
    if value.address:
        _copy_codes(value.address, value.width, source, count, block + _CODES)


@compile_helper
def decode_times(window: Any, vector: Any, block: int, index: int) -> tuple[Mask, Mask, Vector, Vector]:
    """Return the rows in the window's scan, the matching ones, and the two time features."""
    states, is_read, passes = window.states, unpack_mask(vector.lanes), load_mask(block + PASSES, index)
    if vector.state != MIXED:
        state = np.uint64(vector.state)
        matches = passes & unpack_mask(vector.lanes if states[state, 0] > 0 else 0)
        return is_read, matches, broadcast(states[state, 1]), broadcast(states[state, 2])
    ranks, end_rank = (
        load_vector(block + _RANKS, index * LANE_COUNT, np.uint32),
        window.ranks[np.uint64(window.state_count)],
    )
    is_read &= (ranks >= window.ranks[0]) & (ranks < end_rank)
    fine_shares, coarse_shares, state = broadcast(states[0, 1]), broadcast(states[0, 2]), np.uint64(1)
    while window.ranks[state] < end_rank:  # Unlike a counted loop, LLVM does not unroll this one.
        is_later = ranks >= window.ranks[state]
        fine_shares = select(is_later, states[state, 1], fine_shares)
        coarse_shares, state = select(is_later, states[state, 2], coarse_shares), state + np.uint64(1)
    matches = passes & is_read & (ranks >= window.start_rank) & (ranks < window.end_rank)
    return is_read, matches, fine_shares, coarse_shares


@compile_helper
def decode_inverse_sizes(block: int, index: int) -> Vector:
    codes = load_vector(block + _SIZE_CODES, index * LANE_COUNT, np.uint32)
    return view_doubles(ONE_BITS - (convert_lanes(codes, np.int64) << CODE_SHIFT))


@compile_helper
def decode_values(value: ValueColumn, block: int, index: int, is_read: Mask) -> tuple[Mask, Vector]:
    """Return the rows of `is_read` that have a value, and the values or 0."""
    if value.width == 8:
        codes = load_vector(block + _CODES, index * LANE_COUNT, np.int64)
    else:
        narrow_codes = load_vector(block + _CODES, index * LANE_COUNT, np.uint32)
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
