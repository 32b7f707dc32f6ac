"""Kernels that write and read runs: the compressed int64 sequences of row blocks and segments.

A run starts with a base and a layout word. All numbers are little-endian, and every part is a multiple of 8 bytes.

| Bits of the layout | Meaning |
|---|---|
| 0 to 7 | 255. Log entries of format 1 have 0, 1, 2, 4 or 8 instead: `value - base` follows in that many bytes. |
| 8 to 15 | The number of bits of each `value - base` |
| 16 | The run ends with an origin and a step, and stands for `origin + step * value` |
| 17 | With bit 16: each result is the origin of the next |
| 32 to 63 | The number of exceptions. Two more runs follow: the distances between their indices, and their values. |

The bits of n values are interleaved over ceil(n / 64) lanes of 64-bit words. Value i is in lane i % lane_count, so
consecutive values have the same shift, and the loops compile to SIMD instructions.
"""

import numpy as np
from numba.cpython.unsafe.numbers import leading_zeros
from numpy import int64, uint64

from draftmark.packing.vectors import (
    LANE_COUNT,
    VECTOR_LENGTH,
    compile_leaf_kernel,
    sum_deltas,
    unpack_first_lanes,
    unpack_lanes,
)
from draftmark.process.kernel_cache import create_kernel_decorator

_HEADER_BYTES = 16
_PACKED = 255
_HAS_STEP = 1 << 16
_HAS_DELTAS = 1 << 17
_SAMPLE_COUNT = 32
_MIN_SAMPLED_VALUE_COUNT = 96
_MAX_DELTA_SHARE = 0.85  # Deltas take longer to read, so they must save more than a little.
_DISTANCE_BIT_COUNT = 9  # An estimate, for choosing the layout.


@create_kernel_decorator(inline="always")
def align_size(size: int) -> int:
    return (size + 7) & ~7


@create_kernel_decorator()
def write_integer(output: np.ndarray, position: int, value: int) -> int:
    output[position : position + 8].view(np.int64)[0] = value
    return position + 8


@compile_leaf_kernel
def read_integer(data: np.ndarray, position: int) -> int:
    if position + 8 > len(data):
        raise ValueError("row block is truncated")
    return data[position : position + 8].view(np.int64)[0]


@create_kernel_decorator()
def copy_with_offset(source: np.ndarray, destination: np.ndarray, offset: int) -> None:
    for index in range(len(destination)):
        destination[index] = int64(source[index]) + offset


@create_kernel_decorator()
def find_bounds(values: np.ndarray) -> tuple[int, int]:
    low = high = values[0]
    for index in range(len(values)):
        low, high = min(low, values[index]), max(high, values[index])
    return low, high


@create_kernel_decorator()
def _count_bits(low: int, high: int) -> int:
    return 64 - int(int64(leading_zeros(uint64(high) - uint64(low))))  # type: ignore[call-arg]


@create_kernel_decorator()
def _compute_shape(value_count: int, bit_count: int) -> tuple[int, int]:
    """Return the number of lanes and of words."""
    lane_count = (value_count + 63) >> 6
    return lane_count, lane_count * (((value_count + lane_count - 1) // lane_count * bit_count + 63) >> 6)


@create_kernel_decorator()
def _pack_values(output: np.ndarray, position: int, values: np.ndarray, base: int, bit_count: int, flags: int) -> int:
    position = write_integer(output, write_integer(output, position, base), _PACKED | bit_count << 8 | flags)
    lane_count, word_count = _compute_shape(len(values), bit_count)
    words = output[position : position + 8 * word_count].view(np.uint64)
    for index in range(word_count):
        words[index] = 0
    bit_index = 0
    for start in range(0, len(values) if bit_count else 0, lane_count):
        first_word, shift = uint64((bit_index >> 6) * lane_count), uint64(bit_index & 63)
        lanes = range(uint64(min(lane_count, len(values) - start)))
        for lane in lanes:
            words[first_word + lane] |= (uint64(values[uint64(start) + lane]) - uint64(base)) << shift
        if (bit_index & 63) + bit_count > 64:
            first_word, shift = first_word + uint64(lane_count), uint64(64) - shift
            for lane in lanes:
                words[first_word + lane] = (uint64(values[uint64(start) + lane]) - uint64(base)) >> shift
        bit_index += bit_count
    return position + 8 * word_count


@compile_leaf_kernel
def _read_bytes(data: np.ndarray, position: int, values: np.ndarray, base: int, width: int) -> int:
    size = width * len(values)
    if width not in (0, 1, 2, 4, 8) or position + size > len(data):
        raise ValueError("row block has an invalid run")
    for index in range(len(values)):
        offset = uint64(0)
        for byte_index in range(width):
            offset |= uint64(data[position + index * width + byte_index]) << uint64(8 * byte_index)
        values[index] = offset + uint64(base)
    return position + align_size(size)


@compile_leaf_kernel
def _unpack_many_lanes(words: np.ndarray, lane_count: int, bit_count: int, base: int, values: np.ndarray) -> None:
    """Write `values` in order, since a pass for each vector of lanes would miss the cache."""
    mask, bit_index = ~uint64(0) >> uint64(64 - bit_count), 0
    for start in range(0, len(values), lane_count):
        first_word, shift = uint64((bit_index >> 6) * lane_count), uint64(bit_index & 63)
        lanes = range(uint64(min(lane_count, len(values) - start)))
        if (bit_index & 63) + bit_count > 64:
            next_word = first_word + uint64(lane_count)
            for lane in lanes:
                bits = words[first_word + lane] >> shift | words[next_word + lane] << (uint64(64) - shift)
                values[uint64(start) + lane] = (bits & mask) + uint64(base)
        else:
            for lane in lanes:
                values[uint64(start) + lane] = (words[first_word + lane] >> shift & mask) + uint64(base)
        bit_index += bit_count


@compile_leaf_kernel
def _unpack_values(data: np.ndarray, position: int, values: np.ndarray, rows: np.ndarray) -> int:
    base, layout = read_integer(data, position), read_integer(data, position + 8)
    position += _HEADER_BYTES
    if layout & 255 != _PACKED:
        return _read_bytes(data, position, values, base, layout)
    bit_count = (layout >> 8) & 255
    lane_count, word_count = _compute_shape(len(values), bit_count)
    if bit_count > 64 or position + 8 * word_count > len(data):
        raise ValueError("row block has an invalid run")
    if bit_count == 0:
        for index in range(len(values)):
            values[index] = base
        return position
    words = data[position : position + 8 * word_count].view(np.uint64)
    mask, bit_index = ~uint64(0) >> uint64(64 - bit_count), 0
    if len(rows) and lane_count == LANE_COUNT and not layout & _HAS_DELTAS:
        for index in range(len(rows)):
            row = uint64(rows[index])
            first_bit, row_lane = (row >> uint64(6)) * uint64(bit_count), row & uint64(63)
            last_bit, shift = first_bit + uint64(bit_count - 1), first_bit & uint64(63)
            low, high = words[first_bit & ~uint64(63) | row_lane], words[last_bit & ~uint64(63) | row_lane]
            values[row] = ((low >> shift | high << uint64(1) << (uint64(63) - shift)) & mask) + uint64(base)
        return position + 8 * word_count
    if lane_count > LANE_COUNT:
        _unpack_many_lanes(words, lane_count, bit_count, base, values)
        return position + 8 * word_count
    full_count = len(values) // LANE_COUNT if lane_count == LANE_COUNT else 0
    for index in range(full_count):
        low_word, high_word = bit_index & ~63, (bit_index + bit_count - 1) & ~63
        unpack_lanes(words, low_word, high_word, bit_index & 63, mask, base, values, index * LANE_COUNT)
        bit_index += bit_count
    for lane in range(0, lane_count, VECTOR_LENGTH):
        start, first_word = full_count * LANE_COUNT + lane, (bit_index >> 6) * lane_count + lane
        offset, count = bit_index & 63, min(lane_count - lane, VECTOR_LENGTH)
        while start + count <= len(values):
            next_word = first_word + lane_count
            high_word = next_word if offset + bit_count > 64 else first_word
            unpack_first_lanes(words, first_word, high_word, offset, mask, base, values, start, count)
            first_word = next_word if offset + bit_count >= 64 else first_word
            start, offset = start + lane_count, (offset + bit_count) & 63
        if start < len(values):
            high_word = first_word + lane_count * (offset + bit_count > 64)
            unpack_first_lanes(words, first_word, high_word, offset, mask, base, values, start, len(values) - start)
    return position + 8 * word_count


@create_kernel_decorator(error_model="numpy")
def _divide_by_step(values: np.ndarray, low: int, high: int) -> int:
    """Replace `values` by (value - low) / step and return the step, if a sample suggests one that divides them all."""
    step = uint64(high) - uint64(low)
    for index in range(0, len(values), len(values) // _SAMPLE_COUNT | 1):
        other = uint64(values[index]) - uint64(low)
        while other:
            step, other = other, step % other
        if step <= uint64(1):
            return 1
    inverse, mismatch_count = 1.0 / step, 0
    for index in range(len(values)):
        distance = uint64(values[index]) - uint64(low)
        mismatch_count += int(uint64(np.rint(distance * inverse)) * step != distance)
    if mismatch_count:
        return 1
    for index in range(len(values)):
        values[index] = uint64(np.rint((uint64(values[index]) - uint64(low)) * inverse))
    return int(int64(step))


@create_kernel_decorator()
def _sample_range(values: np.ndarray, lag: int, exception_bit_count: int) -> tuple[int, int, int]:
    """Return the bits that a sample of `values`, or with `lag` 1 of their deltas, needs, and its best range."""
    samples = np.empty((2, _SAMPLE_COUNT), np.int64)
    for count in range(_SAMPLE_COUNT):
        index = (2 * count + 1) * len(values) // (2 * _SAMPLE_COUNT)
        samples[0, count] = uint64(values[index]) - uint64(lag * values[index - 1])
        samples[1, count] = np.iinfo(np.int64).min
    for count in range(_SAMPLE_COUNT):  # Sorting by rank has no branches to mispredict.
        rank = 0
        for other in range(_SAMPLE_COUNT):
            rank += samples[0, other] < samples[0, count]
        samples[1, rank] = samples[0, count]
    for rank in range(1, _SAMPLE_COUNT):
        samples[1, rank] = max(samples[1, rank], samples[1, rank - 1])
    best = (1 << 30, 0, 0)
    for omitted_count in (0, 1, 2, 4, 8, 16):
        for start in range(0, omitted_count + 1, max(omitted_count // 4, 1)):
            first, last = samples[1, start], samples[1, start + _SAMPLE_COUNT - 1 - omitted_count]
            size = _SAMPLE_COUNT * _count_bits(first, last) + omitted_count * exception_bit_count
            if size < best[0]:
                best = (size, first, last)
    return best


@create_kernel_decorator()
def _choose_range(values: np.ndarray, low: int, high: int, first: int, last: int) -> tuple[int, int]:
    """Return the base and bit count of [low, high], or of a range around [first, last] if that saves space."""
    full_bit_count, min_bit_count = _count_bits(low, high), _count_bits(first, last)
    best = (low, full_bit_count, full_bit_count * len(values))
    for bit_count in range(min_bit_count, min(min_bit_count + 2, full_bit_count)):
        span = (uint64(1) << uint64(bit_count)) - uint64(1)
        margin = min((span - (uint64(last) - uint64(first))) >> uint64(1), uint64(first) - uint64(low))
        base, exception_count = uint64(first) - margin, 0
        for index in range(len(values)):
            exception_count += int(uint64(values[index]) - base > span)
        size = bit_count * len(values) + exception_count * (full_bit_count + _DISTANCE_BIT_COUNT) + 16 * _HEADER_BYTES
        if size < best[2]:
            best = (int(int64(base)), bit_count, size)
    return best[0], best[1]


@create_kernel_decorator()
def _pack_with_exceptions(
    output: np.ndarray, position: int, values: np.ndarray, base: int, bit_count: int, flags: int
) -> int:
    scratch, count = np.empty((2, len(values) + 1), np.int64), uint64(0)
    span = (uint64(1) << uint64(bit_count)) - uint64(1)
    for index in range(len(values)):
        scratch[0, count] = index
        count += uint64(uint64(values[index]) - uint64(base) > span)
    previous_index = 0
    for exception in range(int64(count)):
        index = scratch[0, exception]
        scratch[0, exception], scratch[1, exception] = index - previous_index, values[index]
        values[index], previous_index = base, index
    position = _pack_values(output, position, values, base, bit_count, flags | int64(count) << 32)
    for part_index in range(2 if count else 0):  # A range that wraps past 2**63 can hold every value.
        part = scratch[part_index][: int64(count)]
        low, high = find_bounds(part)
        position = _pack_values(output, position, part, low, _count_bits(low, high), int64(0))
    return position


@create_kernel_decorator(inline="always")
def compute_max_bytes(value_count: int, run_count: int) -> int:
    """Return an upper bound on the size of runs: 64 bits for each value, and 32 for its distance as an exception."""
    return 12 * value_count + 2048 * run_count


@create_kernel_decorator()
def write_run(output: np.ndarray, position: int, values: np.ndarray) -> int:
    """Write the non-empty `values`, which are overwritten, and return the next position."""
    origin, high = find_bounds(values)
    low, step = origin, _divide_by_step(values, origin, high)
    flags = int64(0)
    if step != 1:
        flags, (low, high) = flags | _HAS_STEP, find_bounds(values)
    base, bit_count = low, _count_bits(low, high)
    if bit_count and len(values) >= _MIN_SAMPLED_VALUE_COUNT:
        size, first, last = _sample_range(values, int64(0), bit_count + _DISTANCE_BIT_COUNT)
        delta_size, first_delta, last_delta = _sample_range(values, int64(1), bit_count + _DISTANCE_BIT_COUNT)
        if delta_size < _MAX_DELTA_SHARE * size:
            previous = uint64(values[0])
            origin = int64(uint64(origin) + uint64(step) * previous) if flags else values[0]
            for index in range(len(values)):
                values[index], previous = uint64(values[index]) - previous, uint64(values[index])
            flags |= _HAS_STEP | _HAS_DELTAS
            (low, high), first, last = find_bounds(values), first_delta, last_delta
        base, bit_count = _choose_range(values, low, high, first, last)
    if bit_count < _count_bits(low, high):
        position = _pack_with_exceptions(output, position, values, base, bit_count, flags)
    else:
        position = _pack_values(output, position, values, base, bit_count, flags)
    return write_integer(output, write_integer(output, position, origin), step) if flags else position


@create_kernel_decorator(_nrt=True)
def _allocate_and_apply_exceptions(data: np.ndarray, position: int, values: np.ndarray, count: int) -> int:
    return _apply_exceptions(data, position, values, np.empty((2, count), np.int64))


@compile_leaf_kernel
def _apply_exceptions(data: np.ndarray, position: int, values: np.ndarray, scratch: np.ndarray) -> int:
    indices, exceptions = scratch[0], scratch[1]
    all_rows = data[:0].view(np.uint16)
    position = _unpack_values(data, _unpack_values(data, position, indices, all_rows), exceptions, all_rows)
    index = 0
    for exception in range(len(indices)):
        if uint64(indices[exception]) >= uint64(len(values) - index):
            raise ValueError("row block has an invalid exception index")
        index += indices[exception]
        values[uint64(index)] = exceptions[exception]
    return position


@compile_leaf_kernel
def skip_constant_run(data: np.ndarray, position: int, value: int) -> int:
    """Return the position after the run if all of its values are `value`, and otherwise `position`."""
    is_constant = read_integer(data, position) == value and read_integer(data, position + 8) in (0, _PACKED)
    return position + _HEADER_BYTES * is_constant


@create_kernel_decorator()
def write_constant_run(output: np.ndarray, position: int, value: int) -> int:
    return write_integer(output, write_integer(output, position, value), int64(_PACKED))


@compile_leaf_kernel
def read_run(data: np.ndarray, position: int, values: np.ndarray, rows: np.ndarray) -> int:
    """Fill the non-empty `values` and return the next position. Raise ValueError if `data` is malformed.

    If the uint16 `rows` are not empty, the values at other indices may be arbitrary. A narrow type wraps around.
    """
    layout = read_integer(data, position + 8)
    position = _unpack_values(data, position, values, rows)
    if layout >> 32:
        if not 0 < layout >> 32 <= len(values):
            raise ValueError("row block has an invalid exception count")
        position = _allocate_and_apply_exceptions(data, position, values, layout >> 32)
    if not layout & _HAS_STEP:
        return position
    origin, step = uint64(read_integer(data, position)), uint64(read_integer(data, position + 8))
    if layout & _HAS_DELTAS:
        for index in range(len(values) // VECTOR_LENGTH):
            origin = sum_deltas(values, index * VECTOR_LENGTH, origin, step)
        for index in range(len(values) & -VECTOR_LENGTH, len(values)):
            origin += step * uint64(values[index])
            values[index] = origin
    else:
        for index in range(len(values)):
            values[index] = origin + step * uint64(values[index])
    return position + 16
