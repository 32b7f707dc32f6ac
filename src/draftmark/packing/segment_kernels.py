"""Kernels that filter and decode the selected rows of one column of a segment, one row group at a time."""

from typing import NamedTuple

import numpy as np
from numpy import int64, uint64

from draftmark.packing.block_kernels import read_values, unscale_doubles
from draftmark.packing.vectors import (
    WORD_BIT_COUNT,
    allocate_values,
    compile_leaf_kernel,
    compress_items,
    count_set_bits,
    find_unequal_items,
    match_bit_set,
    match_range,
)
from draftmark.process.kernel_cache import create_kernel_decorator

MAX_CELL_SPAN = 2**50

_MAX_CODE = 2**31 - 1
_MAX_SCALED_VALUE = 2**53  # In absolute value; see block_kernels._is_scale_lossless.
_MAX_SPARSE_SHARE = 1 / 32  # Of a row group. Up to this, unpacking single rows is faster than unpacking all.


class RowGroups(NamedTuple):
    """The row groups `indices` of one column. Group g starts at data[positions[g]] and has sizes[g] rows.

    Of those, the counts[g] whose bit in the uint64 words masks[g] is set are selected.
    """

    data: np.ndarray
    positions: np.ndarray
    sizes: np.ndarray
    counts: np.ndarray
    masks: np.ndarray
    indices: np.ndarray
    has_nulls: bool


class Buffers(NamedTuple):
    """Working memory for one row group."""

    values: np.ndarray
    flags: np.ndarray  # Whether each value is not NULL.
    rows: np.ndarray
    all_rows: np.ndarray  # 0, 1, 2 and so on.


@create_kernel_decorator()
def allocate_buffers(groups: RowGroups) -> Buffers:
    size = groups.masks.shape[1] * WORD_BIT_COUNT
    all_rows = np.empty(size, np.uint16)
    for row in range(size):
        all_rows[row] = row
    return Buffers(allocate_values(size), np.empty(size, np.uint8), np.empty(size, np.uint16), all_rows)


@create_kernel_decorator()
def compute_ordinal(bits: int) -> int:
    """Map the bits of a double to an integer that compares as the double does. Both zeros map to 0."""
    return np.iinfo(np.int64).min - bits if bits < 0 else bits


@create_kernel_decorator(error_model="numpy")
def _find_last_scaled_value(max_ordinal: int, scale: int) -> int:
    """Return the largest integer whose quotient by `scale` has at most `max_ordinal`, or one below all stored ones."""
    below, above = -_MAX_SCALED_VALUE - 1, _MAX_SCALED_VALUE + 1
    while below + 1 < above:
        middle = (below + above) >> 1
        if compute_ordinal(np.float64(middle / scale).view(np.int64)) <= max_ordinal:
            below = middle
        else:
            above = middle
    return below


@compile_leaf_kernel
def _unpack_group(groups: RowGroups, group: int, buffers: Buffers) -> tuple[int, int]:
    """Unpack at least the selected rows. Return the scale of doubles, and the length of `buffers.rows`, or 0."""
    size, listed_count = groups.sizes[group], 0
    if groups.counts[group] <= _MAX_SPARSE_SHARE * size:
        listed_count = compress_items(buffers.all_rows[:size], groups.masks[group], buffers.rows)
    values, flags, rows = buffers.values[:size], buffers.flags[:size], buffers.rows[:listed_count]
    return read_values(groups.data, groups.positions[group], values, flags, rows)[1], listed_count


@compile_leaf_kernel
def read_selected_values(groups: RowGroups, group: int, buffers: Buffers) -> None:
    """Write the selected values of a row group, and their flags, to the start of `buffers`."""
    scale, listed_count = _unpack_group(groups, group, buffers)
    size, count, values, flags = groups.sizes[group], groups.counts[group], buffers.values, buffers.flags
    for index in range(listed_count):
        row = buffers.rows[index]
        values[index], flags[index] = values[row], flags[row]
    if count < size and not listed_count:
        compress_items(values[:size], groups.masks[group], values)
        if groups.has_nulls:
            compress_items(flags[:size], groups.masks[group], flags)
    if scale:
        unscale_doubles(values[:count], scale)


@compile_leaf_kernel
def _scale_bounds(low: int, high: int, scale: int) -> tuple[int, int]:
    """Return the bounds of the integers whose quotients by `scale` have ordinals in [low, high]."""
    first = _find_last_scaled_value(max(low, np.iinfo(np.int64).min + 1) - 1, scale) + 1
    return first, _find_last_scaled_value(high, scale)


@compile_leaf_kernel
def _convert_to_bits(low: int, high: int) -> tuple[int, int, int, int]:
    """Return the bounds of the bits of the positive, and of the negative doubles with ordinals in [low, high]."""
    if low > 0:
        return low, high, 0, -1
    sign_bit = np.iinfo(np.int64).min
    return 0, high, sign_bit - min(high, 0), sign_bit - max(low, sign_bit + 1)


@create_kernel_decorator(inline="always")
def _match_between(values: np.ndarray, start: int, first: int, last: int) -> uint64:
    return match_range(values, start, first, uint64(last) - uint64(first)) if first <= last else uint64(0)


@compile_leaf_kernel
def _filter_groups(
    groups: RowGroups, is_double: bool, low: int, high: int, lookup: np.ndarray, matches_null: bool, buffers: Buffers
) -> None:
    values, bit_set, end = buffers.values, uint64(0), uint64(len(lookup) - 1)
    for offset in range(len(lookup) if len(lookup) <= WORD_BIT_COUNT else 0):
        bit_set |= uint64(lookup[offset]) << uint64(offset)
    null_matches, bounds_scale = ~uint64(0) if matches_null else uint64(0), 0
    bounds = unscaled_bounds = _convert_to_bits(low, high) if is_double else (low, high, 0, -1)
    for group in groups.indices:
        (scale, listed_count), size = _unpack_group(groups, group, buffers), groups.sizes[group]
        if scale != bounds_scale:  # Scaling the bounds saves a division for each row.
            bounds, bounds_scale = (*_scale_bounds(low, high, scale), 0, -1) if scale else unscaled_bounds, scale
        if len(lookup) and not bit_set:
            rows = buffers.rows if listed_count else buffers.all_rows
            for index in range(listed_count or size):
                values[rows[index]] = low - 1 + lookup[min(uint64(values[rows[index]] - low), end)]
        mask, count = groups.masks[group], 0
        if size % WORD_BIT_COUNT:
            mask[size // WORD_BIT_COUNT] &= ~(~uint64(0) << uint64(size % WORD_BIT_COUNT))
        for index in range((size + WORD_BIT_COUNT - 1) // WORD_BIT_COUNT):
            start = index * WORD_BIT_COUNT
            if bit_set:
                matches = match_bit_set(values, start, low, bit_set)
            else:
                matches = _match_between(values, start, bounds[0], bounds[1])
                matches |= _match_between(values, start, bounds[2], bounds[3])
            if groups.has_nulls:
                is_valid = find_unequal_items(buffers.flags, start, 0)
                matches = matches & is_valid | null_matches & ~is_valid
            mask[index] &= matches
            count += count_set_bits(mask[index])
        groups.counts[group] = count


@create_kernel_decorator()
def filter_rows(
    groups: RowGroups, is_double: bool, low: int, high: int, lookup: np.ndarray, matches_null: bool
) -> None:
    """Keep the rows whose value or ordinal is in [low, high] and, if given, has lookup[value - low].

    `lookup` ends with one more entry, of 0.
    """
    _filter_groups(groups, is_double, low, high, lookup, matches_null, allocate_buffers(groups))


@create_kernel_decorator(inline="always")
def _find_lower_bound(values: np.ndarray, start: int, stop: int, value: int) -> int:
    """Return the first index of the non-empty, ascending values[start:stop] with at least `value`, or else the last."""
    count = stop - start
    while count > 1:
        half = count >> 1
        start += half * (values[uint64(start + half - 1)] < value)
        count -= half
    return start


@create_kernel_decorator()
def keep_listed_rows(groups: RowGroups, listed: np.ndarray, starts: np.ndarray, stops: np.ndarray) -> None:
    """Keep the rows with one of the ascending integers `listed`. The column has no NULLs.

    Those within the bounds of row group g are listed[starts[g]:stops[g]], which is not empty.
    """
    buffers, kept = allocate_buffers(groups), np.empty(groups.masks.shape[1], np.uint64)
    values = buffers.values
    for group in groups.indices:
        size, start, stop, mask = groups.sizes[group], starts[group], stops[group], groups.masks[group]
        row_count, descent_count = _unpack_group(groups, group, buffers)[1], 0
        for row in range(0 if row_count else size - 1):
            descent_count += values[uint64(row + 1)] < values[uint64(row)]
        kept[:] = 0
        if row_count or descent_count or stop - start > size:
            for row in buffers.rows[:row_count] if row_count else buffers.all_rows[:size]:
                is_listed = listed[_find_lower_bound(listed, start, stop, values[row])] == values[row]
                kept[row // WORD_BIT_COUNT] |= uint64(is_listed) << uint64(row % WORD_BIT_COUNT)
        else:
            for value in listed[start:stop]:
                position = _find_lower_bound(values, 0, size, value)
                while position < size and values[position] == value:
                    kept[position // WORD_BIT_COUNT] |= uint64(1) << uint64(position % WORD_BIT_COUNT)
                    position += 1
        count = 0
        for index in range(len(mask)):
            mask[index] &= kept[index]
            count += count_set_bits(mask[index])
        groups.counts[group] = count


@compile_leaf_kernel
def encode_cells(values: np.ndarray, origin: int, step: int, cell_codes: np.ndarray, codes: np.ndarray) -> None:
    """Write the index of the cell (value - origin) // step or, if given, its entry in `cell_codes`.

    The result is exact for 0 <= value - origin < MAX_CELL_SPAN. Any other value gets an arbitrary code.
    """
    if step == 1:
        for row in range(len(codes)):
            codes[row] = max(values[row] - origin, 0)
    else:
        inverse = 1 / step  # The added half exceeds the rounding errors.
        for row in range(len(codes)):
            codes[row] = int64((min(uint64(values[row] - origin), uint64(MAX_CELL_SPAN)) + 0.5) * inverse) & _MAX_CODE
    for row in range(len(codes) if len(cell_codes) else 0):
        codes[row] = cell_codes[min(uint64(codes[row]), uint64(len(cell_codes) - 1))]


@create_kernel_decorator()
def decode_numbers(groups: RowGroups, numbers: np.ndarray, is_valid: np.ndarray) -> None:
    """Fill `numbers` and, if the column has NULLs, `is_valid`."""
    _decode_numbers(groups, numbers, is_valid, allocate_buffers(groups))


@compile_leaf_kernel
def _decode_numbers(groups: RowGroups, numbers: np.ndarray, is_valid: np.ndarray, buffers: Buffers) -> None:
    start = int64(0)
    for group in groups.indices:
        stop = start + groups.counts[group]
        output, output_flags, flags = numbers[start:stop], is_valid[start:stop], buffers.flags
        is_whole = len(output) == groups.sizes[group]
        values = output if is_whole else buffers.values
        read_selected_values(groups, group, Buffers(values, flags, buffers.rows, buffers.all_rows))
        for row in range(0 if is_whole else len(output)):
            output[row] = values[row]
        for row in range(len(output_flags)):
            output_flags[row] = flags[row]
        start = stop


@create_kernel_decorator()
def decode_cells(
    groups: RowGroups, origin: int, step: int, cell_codes: np.ndarray, codes: np.ndarray, is_valid: np.ndarray
) -> None:
    """Like `decode_numbers`, followed by `encode_cells`."""
    _decode_cells(groups, origin, step, cell_codes, codes, is_valid, allocate_buffers(groups))


@compile_leaf_kernel
def _decode_cells(
    groups: RowGroups,
    origin: int,
    step: int,
    cell_codes: np.ndarray,
    codes: np.ndarray,
    is_valid: np.ndarray,
    buffers: Buffers,
) -> None:
    start = int64(0)
    for group in groups.indices:
        stop = start + groups.counts[group]
        output, output_flags, flags = codes[start:stop], is_valid[start:stop], buffers.flags
        read_selected_values(groups, group, buffers)
        encode_cells(buffers.values, origin, step, cell_codes, output)
        for row in range(len(output_flags)):
            output_flags[row] = flags[row]
            output[row] *= flags[row]
        start = stop
