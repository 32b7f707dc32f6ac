"""The loops of an exact aggregation that run once per row.

They work on batches that fit the first-level cache: the row groups of a packed column, or slices of an array. Row i
belongs to the group codes[i], or to group 0 if `codes` is empty. Totals have the shape (1 or 4, group count).
Consecutive rows use different copies, so that rows of one group do not wait for each other's stores.
"""

from typing import NamedTuple

import numpy as np
from numpy import int64, uint64

from draftmark.packing.segment_kernels import Buffers, RowGroups, allocate_buffers, encode_cells, read_selected_values
from draftmark.packing.vectors import (
    WORD_BIT_COUNT,
    allocate_values,
    compile_leaf_kernel,
    compress_items,
    find_unequal_items,
    intersect_mask,
)
from draftmark.process.kernel_cache import create_kernel_decorator

COUNT, SUM, MIN, MAX = range(4)
# An integer sum is high * 2^40 + low. With at most 2^22 addends at a time, low cannot overflow, and high holds any sum
# of 2^40 rows.
LOW_BIT_COUNT = 40
LOW_MASK = (1 << LOW_BIT_COUNT) - 1
NO_MASK = np.empty(0, np.bool_)

_BATCH_ROW_COUNT = 2048
_MIXED_SPAN_ROW_COUNT = 256  # After these, a kernel looks again for a run of one group.
_MAX_INTEGER = 2**63 - 1


class Totals(NamedTuple):
    """The int64 accumulators of one `operation`.

    `values` has the low parts of an integer sum, the bits of a float sum, or the minimum of the ordinals (see
    `flip_negative_bits`), which are inverted for MAX.
    """

    operation: int
    is_double: bool
    excluded_counts: np.ndarray  # Of the rows that are NULL or masked.
    values: np.ndarray
    high_parts: np.ndarray


def view_read_only(array: np.ndarray) -> np.ndarray:
    """Arrow's buffers are read-only, so every input is, and a kernel is compiled once for each element type."""
    view = np.ascontiguousarray(array).view()
    view.flags.writeable = False
    return view


@compile_leaf_kernel
def _find_span(codes: np.ndarray, start: int, row_count: int) -> tuple[int, int]:
    """Return the end of a span of rows from `start` on, and the group of all of them, or -1 if they may differ."""
    if not len(codes):
        return row_count, 0
    stop, group = start, codes[start]
    while stop + WORD_BIT_COUNT <= row_count and not find_unequal_items(codes, stop, group):
        stop += WORD_BIT_COUNT
    return (stop, group) if stop > start else (min(start + _MIXED_SPAN_ROW_COUNT, row_count), -1)


@create_kernel_decorator(_nrt=False, fastmath={"reassoc"})
def _sum_in_any_order(values: np.ndarray) -> float:
    total = values.dtype.type(0)
    for row in range(len(values)):
        total += values[row]
    return total


@compile_leaf_kernel
def _add_batch(codes: np.ndarray, values: np.ndarray, totals: np.ndarray) -> None:
    last, stop = len(totals) - 1, int64(0)
    first, second, third, fourth = totals[0], totals[1 & last], totals[2 & last], totals[last]
    while (start := stop) < len(values):
        stop, group = _find_span(codes, start, len(values))
        own_codes, own_values = codes[start:stop], values[start:stop]
        if group >= 0:
            first[group] += _sum_in_any_order(own_values)
            continue
        for block in range(len(own_codes) >> 2):
            row = 4 * block
            first[np.uint32(own_codes[row])] += own_values[row]
            second[np.uint32(own_codes[row + 1])] += own_values[row + 1]
            third[np.uint32(own_codes[row + 2])] += own_values[row + 2]
            fourth[np.uint32(own_codes[row + 3])] += own_values[row + 3]
        for row in range(len(own_codes) & ~3, len(own_codes)):
            first[own_codes[row]] += own_values[row]


@compile_leaf_kernel
def _count_batch(codes: np.ndarray, row_count: int, counts: np.ndarray) -> None:
    last, stop = len(counts) - 1, int64(0)
    first, second, third, fourth = counts[0], counts[1 & last], counts[2 & last], counts[last]
    while (start := stop) < row_count:
        stop, group = _find_span(codes, start, row_count)
        if group >= 0:
            first[group] += stop - start
            continue
        own_codes = codes[start:stop]
        for block in range(len(own_codes) >> 2):
            row = 4 * block
            first[np.uint32(own_codes[row])] += 1
            second[np.uint32(own_codes[row + 1])] += 1
            third[np.uint32(own_codes[row + 2])] += 1
            fourth[np.uint32(own_codes[row + 3])] += 1
        for row in range(len(own_codes) & ~3, len(own_codes)):
            first[own_codes[row]] += 1


@compile_leaf_kernel
def _minimize_batch(codes: np.ndarray, values: np.ndarray, minimums: np.ndarray) -> None:
    stop = int64(0)
    while (start := stop) < len(values):
        stop, group = _find_span(codes, start, len(values))
        own_codes, own_values = codes[start:stop], values[start:stop]
        if group >= 0:
            minimum = minimums[group]
            for row in range(len(own_values)):
                minimum = min(minimum, own_values[row])
            minimums[group] = minimum
            continue
        for row in range(len(own_values)):
            if own_values[row] < minimums[np.uint32(own_codes[row])]:
                minimums[np.uint32(own_codes[row])] = own_values[row]


@compile_leaf_kernel
def _accumulate_batch(
    codes: np.ndarray, values: np.ndarray, flags: np.ndarray, scratch: np.ndarray, words: np.ndarray, totals: Totals
) -> None:
    """Accumulate the `values` that non-empty `flags` do not exclude. It overwrites all arrays but `codes`."""
    operation, row_count = totals.operation, len(values)
    if operation >= MIN:
        sign_mask, inversion = _MAX_INTEGER * totals.is_double, -int64(operation == MAX)
        for row in range(row_count):
            values[row] ^= (values[row] >> 63 & sign_mask) ^ inversion
    for index in range(len(words)):
        words[index] = ~uint64(0)
    excluded_count = len(flags) - intersect_mask(words, flags)
    if excluded_count:
        neutral_value = _MAX_INTEGER * (operation >= MIN)
        for row in range(row_count if operation != COUNT else 0):
            values[row] = values[row] if flags[row] else neutral_value
        for index in range(len(words)):
            words[index] = ~words[index]
        excluded_codes = scratch.view(np.int32)
        code_count = compress_items(codes, words, excluded_codes)
        _count_batch(excluded_codes[:code_count], excluded_count, totals.excluded_counts)
    if operation >= MIN:
        _minimize_batch(codes, values, totals.values[0])
    elif operation == SUM and totals.is_double:
        _add_batch(codes, values.view(np.float64), totals.values.view(np.float64))
    elif operation == SUM:
        magnitudes = 0
        for row in range(row_count):
            magnitudes |= values[row] ^ values[row] >> 63
        if magnitudes > LOW_MASK:
            for row in range(row_count):
                scratch[row] = values[row] >> LOW_BIT_COUNT
                values[row] &= LOW_MASK
            _add_batch(codes, scratch[:row_count], totals.high_parts)
        _add_batch(codes, values, totals.values)


@create_kernel_decorator()
def accumulate_packed(groups: RowGroups, codes: np.ndarray, mask: np.ndarray, totals: Totals) -> None:
    """Unpack, select and accumulate a column, without its NULLs and the rows that a non-empty `mask` excludes."""
    buffers = allocate_buffers(groups)
    scratch, words = allocate_values(len(buffers.values)), np.empty(groups.masks.shape[1], np.uint64)
    _accumulate_groups(groups, codes, mask, totals, buffers, scratch, words)


@compile_leaf_kernel
def _accumulate_groups(
    groups: RowGroups,
    codes: np.ndarray,
    mask: np.ndarray,
    totals: Totals,
    buffers: Buffers,
    scratch: np.ndarray,
    words: np.ndarray,
) -> None:
    start = int64(0)
    for group in groups.indices:
        count = groups.counts[group]
        read_selected_values(groups, group, buffers)
        flags, own_mask = buffers.flags[: count if groups.has_nulls or len(mask) else 0], mask[start : start + count]
        for row in range(len(own_mask)):
            flags[row] &= own_mask[row]
        _accumulate_batch(codes[start : start + count], buffers.values[:count], flags, scratch, words, totals)
        start += count


@create_kernel_decorator()
def accumulate_array(array: np.ndarray, row_count: int, codes: np.ndarray, mask: np.ndarray, totals: Totals) -> None:
    """Like `accumulate_packed`, for an int64 `array`, which is empty for COUNT."""
    size = _BATCH_ROW_COUNT
    all_values, scratch, all_flags = allocate_values(size), allocate_values(size), np.empty(size, np.uint8)
    words = np.empty(size // WORD_BIT_COUNT, np.uint64)
    for start in range(0, row_count, _BATCH_ROW_COUNT):
        stop = min(start + _BATCH_ROW_COUNT, row_count)
        values, own_values, own_mask = all_values[: stop - start], array[start:stop], mask[start:stop]
        for row in range(len(own_values)):
            values[row] = own_values[row]
        for row in range(len(own_mask)):
            all_flags[row] = own_mask[row]
        _accumulate_batch(codes[start:stop], values, all_flags[: len(own_mask)], scratch, words, totals)


@create_kernel_decorator()
def add_by_group(codes: np.ndarray, values: np.ndarray, totals: np.ndarray) -> None:
    _add_batch(codes, values, totals)


@create_kernel_decorator()
def count_by_group(codes: np.ndarray, counts: np.ndarray) -> None:
    _count_batch(codes, len(codes), counts)


def compile_scan_kernels() -> None:
    flags, numbers, cells = np.empty(0, np.uint8), np.empty(0, np.int64), np.empty(0, np.int32)
    integers, mask, codes = map(view_read_only, (numbers, NO_MASK, cells))
    counts = np.zeros((1, 1), np.int64)
    totals = Totals(COUNT, False, counts, counts, counts)
    groups = RowGroups(flags, numbers, numbers, numbers, np.empty((0, 0), np.uint64), numbers, False)
    accumulate_packed(groups, codes, mask, totals)
    accumulate_array(integers, 0, codes, mask, totals)
    count_by_group(codes, counts)
    add_by_group(codes, integers, counts)
    add_by_group(codes, integers.view(np.float64), counts.view(np.float64))
    encode_cells(integers, 0, 1, cells, cells)
