"""Kernels that write and read the columns of row blocks, which consist of the runs of `run_kernels`.

A column is its row count and its scale (8 bytes each), a run of validity flags, and a run of values: integers,
microseconds, dictionary indices, or doubles. Doubles are multiplied by the scale if that is lossless, as it is for
prices and measurements with few decimals; otherwise the scale is 0 and the run has their bits. A text column continues
with its dictionary: the entry count (8 bytes), a run of lengths, and the UTF-8 bytes, padded to a multiple of 8. A
column of only NULLs has the negated row count and nothing else, for any type.
"""

import numpy as np

from draftmark.packing.run_kernels import (
    align_size,
    compute_max_bytes,
    copy_with_offset,
    find_bounds,
    read_integer,
    read_run,
    skip_constant_run,
    write_constant_run,
    write_integer,
    write_run,
)
from draftmark.packing.vectors import compile_leaf_kernel, multiply_and_add
from draftmark.process.kernel_cache import create_kernel_decorator

DECIMAL_SCALES = (1, 10, 100, 1000, 10_000)
_SCALE_SAMPLE_COUNT = 16


@create_kernel_decorator(error_model="numpy")
def _is_scale_lossless(bits: np.ndarray, scale: int) -> bool:
    doubles = bits.view(np.float64)
    mismatch_count = 0
    for index in range(len(doubles)):
        scaled = np.rint(doubles[index] * scale)
        is_negative_zero = (bits[index] < 0) & (scaled == 0)
        mismatch_count += (scaled / scale != doubles[index]) | (abs(scaled) > 2.0**53) | is_negative_zero
    return mismatch_count == 0


@create_kernel_decorator()
def _scale_doubles(bits: np.ndarray) -> int:
    """Replace the bits of doubles by their products with the smallest lossless scale, and return it, or return 0."""
    for scale in DECIMAL_SCALES:
        if _is_scale_lossless(bits[:_SCALE_SAMPLE_COUNT], scale) and _is_scale_lossless(bits, scale):
            for index in range(len(bits)):
                bits[index] = np.int64(np.rint(np.int64(bits[index]).view(np.float64) * scale))
            return scale
    return 0


@compile_leaf_kernel
def unscale_doubles(values: np.ndarray, scale: int) -> None:
    """Replace `values` by the bits of their correctly rounded quotients by `scale`, one of DECIMAL_SCALES.

    A division takes several times as long. The corrected product is within 2**-50 ulp of the quotient before its last
    rounding, and a quotient of 53 bits by so small an integer is never that close to the midpoint of two doubles.
    """
    divisor, inverse = np.float64(scale), 1 / scale
    for index in range(len(values)):
        value = np.float64(values[index])
        remainder = multiply_and_add(-value * inverse, divisor, value)
        values[index] = np.float64(multiply_and_add(remainder, inverse, value * inverse)).view(np.int64)


@create_kernel_decorator()
def _write_values(
    output: np.ndarray, position: int, values: np.ndarray, flags: np.ndarray, is_double: bool
) -> tuple[int, int, int]:
    """Write a column up to its dictionary. Return the next position and the bounds of its integers, or (1, 0).

    Values under NULL are replaced, so that they do not widen the run.
    """
    if len(flags):
        first_valid = 0
        while first_valid < len(flags) and not flags[first_valid]:
            first_valid += 1
        if first_valid == len(flags):
            return write_integer(output, position, -len(flags)), 1, 0
        filler = values[first_valid]
        for index in range(len(values)):
            filler = values[index] if flags[index] else filler
            values[index] = filler
    low, high = (1, 0) if is_double else find_bounds(values)
    position = write_integer(output, position, len(values))
    position = write_integer(output, position, _scale_doubles(values) if is_double else 0)
    position = write_run(output, position, flags) if len(flags) else write_constant_run(output, position, np.int64(1))
    return write_run(output, position, values), low, high


@create_kernel_decorator()
def _gather_values(values: np.ndarray, rows: np.ndarray) -> np.ndarray:
    """Return values[rows] as int64, or nothing if `values` is empty."""
    gathered = np.empty(len(rows) if len(values) else 0, np.int64)
    for index in range(len(gathered)):
        gathered[index] = values[rows[index]]
    return gathered


@create_kernel_decorator()
def encode_numbers(
    values: np.ndarray, is_valid: np.ndarray, is_double: bool, row_order: np.ndarray, bounds: np.ndarray
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Encode one column for each block; block i has the rows row_order[bounds[i]:bounds[i + 1]].

    `is_valid` is empty if there are no NULLs. Return the bytes, and each block's offset in them and value bounds.
    """
    output = np.empty(compute_max_bytes(len(row_order) * 9 // 8, 2 * len(bounds)), np.uint8)
    offsets = np.zeros(len(bounds), np.int64)
    value_bounds = np.empty((len(bounds) - 1, 2), np.int64)
    for block in range(len(bounds) - 1):
        rows = row_order[bounds[block] : bounds[block + 1]]
        flags = _gather_values(is_valid, rows)
        result = _write_values(output, offsets[block], _gather_values(values, rows), flags, is_double)
        offsets[block + 1], value_bounds[block, 0], value_bounds[block, 1] = result
    return output, offsets, value_bounds


@create_kernel_decorator()
def encode_text(
    indices: np.ndarray,
    is_valid: np.ndarray,
    text_offsets: np.ndarray,
    text_bytes: np.ndarray,
    row_order: np.ndarray,
    bounds: np.ndarray,
) -> tuple[np.ndarray, np.ndarray]:
    """Like encode_numbers, for a dictionary column. Each block gets only the dictionary entries that it uses."""
    block_count = len(bounds) - 1
    local_indices = np.zeros(len(row_order), np.int64)
    flags = _gather_values(is_valid, row_order)
    # used_entries lists each block's dictionary. An entry is in the current one if its position is not before it.
    used_entries = np.empty(len(row_order), np.int32)
    entry_positions = np.full(len(text_offsets), -1, np.int32)
    entry_bounds = np.zeros(len(bounds), np.int64)
    used_count = text_size = 0
    for block in range(block_count):
        first_position = used_count
        for index in range(bounds[block], bounds[block + 1]):
            if not len(flags) or flags[index]:
                entry = indices[row_order[index]]
                if entry_positions[entry] < first_position:
                    entry_positions[entry] = used_count
                    used_entries[used_count] = entry
                    used_count += 1
                    text_size += text_offsets[entry + 1] - text_offsets[entry]
                local_indices[index] = entry_positions[entry] - first_position
        entry_bounds[block + 1] = used_count

    output = np.empty(compute_max_bytes(len(row_order) + used_count, 3 * block_count) + text_size, np.uint8)
    offsets = np.zeros(len(bounds), np.int64)
    lengths = np.empty(used_count, np.int64)
    for block in range(block_count):
        start, stop = bounds[block], bounds[block + 1]
        position = _write_values(output, offsets[block], local_indices[start:stop], flags[start:stop], np.bool_(False))[
            0
        ]
        entries = used_entries[entry_bounds[block] : entry_bounds[block + 1]]
        if len(entries):
            for index, entry in enumerate(entries):
                lengths[index] = text_offsets[entry + 1] - text_offsets[entry]
            position = write_run(output, write_integer(output, position, len(entries)), lengths[: len(entries)])
            for entry in entries:
                for source in range(text_offsets[entry], text_offsets[entry + 1]):
                    output[position] = text_bytes[source]
                    position += 1
            output[position : align_size(position)] = 0
        offsets[block + 1] = align_size(position)
    return output, offsets


@compile_leaf_kernel
def read_values(
    data: np.ndarray, position: int, values: np.ndarray, flags: np.ndarray, rows: np.ndarray
) -> tuple[int, int]:
    """Read a column up to its dictionary. Return the next position, and the scale that doubles still have.

    `rows` is as for `read_run`.
    """
    signed_count = read_integer(data, position)
    if abs(signed_count) != len(values) or not signed_count:
        raise ValueError("row block has an invalid row count")
    if signed_count < 0:
        for index in range(len(values)):
            values[index] = flags[index] = 0
        return position + 8, 0
    values_position = skip_constant_run(data, position + 16, 1)
    if values_position == position + 16:
        values_position = read_run(data, values_position, flags, rows)
        for index in range(len(values)):
            flags[index] = flags[index] != 0
    else:
        for index in range(len(values)):
            flags[index] = 1
    return read_run(data, values_position, values, rows), read_integer(data, position + 8)


@create_kernel_decorator()
def decode_column(
    data: np.ndarray, row_count: int, is_text: bool
) -> tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray]:
    """Decode the concatenation of one column of several blocks, with `row_count` rows in total.

    Return the values, the validity flags, and the offsets and bytes of the concatenated dictionaries, into which the
    values of a text column point. Raise ValueError if `data` is malformed.
    """
    values = np.empty(row_count, np.int64)
    flags = np.empty(row_count, np.uint8)
    text_offsets = np.empty(row_count + 1 if is_text else 1, np.int64)
    text_bytes = np.empty(len(data) if is_text else 0, np.uint8)
    all_rows = data[:0].view(np.uint16)
    text_offsets[0] = position = start = entry_count = 0
    while start < row_count:
        signed_count = read_integer(data, position)
        stop = start + abs(signed_count)
        block_values = values[start:stop]
        position, scale = read_values(data, np.int64(position), block_values, flags[start:stop], all_rows)
        if scale:
            unscale_doubles(block_values, scale)
        if is_text and signed_count > 0:
            added_count = read_integer(data, position)
            low, high = find_bounds(block_values)
            for index in range(len(block_values)):
                block_values[index] += entry_count
            if low < 0 or not high < added_count <= signed_count:
                raise ValueError("row block has an invalid dictionary index")
            position = read_run(
                data, position + 8, text_offsets[entry_count + 1 : entry_count + 1 + added_count], all_rows
            )
            for index in range(entry_count, entry_count + added_count):
                if not 0 <= text_offsets[index + 1] <= len(data):
                    raise ValueError("row block has an invalid text length")
                text_offsets[index + 1] += text_offsets[index]
            size = text_offsets[entry_count + added_count] - text_offsets[entry_count]
            if position + size > len(data):
                raise ValueError("row block is truncated")
            copy_with_offset(data[position:], text_bytes[text_offsets[entry_count] :][:size], 0)
            position += align_size(size)
            entry_count += added_count
        start = stop
    return values, flags, text_offsets[: entry_count + 1], text_bytes[: text_offsets[entry_count]]
