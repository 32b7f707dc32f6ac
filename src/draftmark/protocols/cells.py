"""The kernels that the JSON and PostgreSQL encoders share. See journal/request-cost.md.

A column is first converted to a kind and an int64 for each cell. A float of ordinary magnitude gets the shortest
digits that parse back to it, as in PostgreSQL. A protocol encodes the remaining cells itself.
"""

from typing import Any, NamedTuple

import numpy as np
from numba.cpython.unsafe import numbers as bit_counts

from draftmark.process.kernel_cache import create_kernel_decorator

# The kinds of cells. That of a float is _FLOAT plus its decimal exponent.
ENCODED, TEXT, NULL, BOOLEAN, _INTEGER, _FLOAT = 0, 1, 2, 3, 4, 16

_MAX_NUMBER_BYTES = 26
SLACK_BYTES = 32  # Whole words are read and written past the end of a cell.
_MIN_EXPONENT, _MAX_EXPONENT = -4, 15
_DECADES = np.array([float(f"1e{exponent}") for exponent in range(_MIN_EXPONENT, _MAX_EXPONENT)])
_SCALES = np.array([float(10 ** (14 - exponent)) for exponent in range(_MIN_EXPONENT, _MAX_EXPONENT)])  # All exact.
_TIE_TOLERANCE = 1e-9  # In units of the 17th digit.
_WORD_BASE = np.uint64(10**8)  # A word holds eight digits.
_ZEROS_WORD, _ZERO_FRACTION_WORD = np.frombuffer(b"000000000.000000", "<u8")
_MINUS, _POINT, _ZERO = b"-.0"

_count_leading_zeros: Any = bit_counts.leading_zeros
_count_trailing_zeros: Any = bit_counts.trailing_zeros
compile_kernel: Any = create_kernel_decorator(error_model="numpy", _nrt=False, forceinline=True)


def view_words(buffer: np.ndarray) -> np.ndarray:
    """Return a view of the 8 bytes at each offset of `buffer`."""
    return np.ndarray(len(buffer) - 7, np.uint64, buffer, strides=(1,))


def pad_to_words(data: bytearray) -> np.ndarray:
    data += bytes(SLACK_BYTES)
    return view_words(np.frombuffer(data, np.uint8))


class Cells(NamedTuple):
    """By column and row. The value of an ENCODED or TEXT cell is `start << 32 | length` in `data_words`."""

    kinds: np.ndarray
    values: np.ndarray
    data_words: np.ndarray

    def allocate_output(self, cell_overhead_bytes: int, row_overhead_bytes: int) -> np.ndarray:
        column_count, row_count = self.kinds.shape
        row_bytes = row_overhead_bytes + column_count * (cell_overhead_bytes + _MAX_NUMBER_BYTES)
        return np.empty(len(self.data_words) + row_count * row_bytes + SLACK_BYTES, np.uint8)


@compile_kernel
def convert_integers(integers: np.ndarray, values: np.ndarray, kinds: np.ndarray) -> None:
    for row in range(len(integers)):
        is_encoded = integers[row] == -(2**63)  # It has no negation.
        values[row], kinds[row] = integers[row], ENCODED if is_encoded else _INTEGER


@compile_kernel
def convert_floats(floats: np.ndarray, values: np.ndarray, kinds: np.ndarray) -> None:
    """Store the sign bit and 17 digits of each float, which end in zeros if 15 or 16 digits parse back to it."""
    for row in range(len(floats)):
        magnitude = abs(floats[row])
        is_ordinary = (magnitude >= _DECADES[0]) & (magnitude < 10 * _DECADES[-1])
        value = magnitude if is_ordinary else 1.0
        exponent, scale = _MIN_EXPONENT, _SCALES[0]
        for index in range(1, len(_DECADES)):  # Unlike a lookup, this is vectorized.
            exponent += value >= _DECADES[index]
            scale = _SCALES[index] if value >= _DECADES[index] else scale
        product, error = _multiply_exactly(value, 100 * scale)
        digits, fraction = np.int64(product) + np.int64(np.rint(error)), error - np.rint(error)
        base = 20 * np.int64(product / 20)  # An even number of tens, so that `rint` rounds a tie to an even digit.
        remainder = (digits - base) + fraction
        tens = 10 * np.rint(remainder / 10)
        half_ulp = np.int64(np.float64(value).view(np.int64) & -(2**52)).view(np.float64) * 2.0**-53 * (100 * scale)
        distance = abs(remainder - tens)
        digits = base + np.int64(tens) if distance < half_ulp else digits
        rounded = np.rint(value * scale)
        # Both operands are exact, so the quotient is correctly rounded, as a parser's result is.
        digits = 100 * np.int64(rounded) if rounded / scale == value else digits
        is_converted = is_ordinary & (abs(distance - half_ulp) > _TIE_TOLERANCE) | (magnitude == 0)
        values[row] = digits * is_ordinary | np.float64(floats[row]).view(np.int64) & -(2**63)
        kinds[row] = _FLOAT + exponent if is_converted else ENCODED


@compile_kernel
def copy_cell(data_words: np.ndarray, value: int, words: np.ndarray, position: int) -> int:
    """Write an ENCODED or TEXT cell at `position`, and return its end."""
    start, size_bytes = value >> 32, value & 0xFFFFFFFF
    for offset in range(0, size_bytes, 8):
        words[np.uint64(position + offset)] = data_words[np.uint64(start + offset)]
    return position + size_bytes


@compile_kernel
def write_number(kind: int, value: int, keeps_point: bool, output: np.ndarray, words: np.ndarray, position: int) -> int:
    """Write a converted cell at `position`, and return its end. With `keeps_point`, a whole float ends in ".0"."""
    output[position] = _MINUS
    position += value < 0
    if kind == _INTEGER:
        return _write_integer(np.uint64(abs(value)), words, position)
    return _write_float(np.uint64(value & (2**63 - 1)), kind - _FLOAT, keeps_point, output, words, position)


@compile_kernel
def _write_float(
    digits: Any, exponent: int, keeps_point: bool, output: np.ndarray, words: np.ndarray, position: int
) -> int:
    words[position] = _ZERO_FRACTION_WORD
    middle, low = _split_digits(digits // _WORD_BASE % _WORD_BASE), _split_digits(digits % _WORD_BASE)
    zero_count = int(np.int64(_count_leading_zeros(low) if low else 64 + _count_leading_zeros(middle))) >> 3
    start = position if exponent >= 0 else position + 1 - exponent
    output[start] = _ZERO + digits // (_WORD_BASE * _WORD_BASE)
    words[start + 1], words[start + 9] = middle + _ZEROS_WORD, low + _ZEROS_WORD
    if exponent < 0:
        return start + 17 - zero_count
    point = position + exponent + 1
    words[point + 1], words[point + 9] = words[point], words[point + 8]
    output[point] = _POINT
    end = position + 18 - zero_count
    return end if end > point + 1 else point + 2 * keeps_point


@compile_kernel
def _multiply_exactly(a: float, b: float) -> tuple[float, float]:
    """Return the rounded product and its rounding error (Dekker's algorithm)."""
    splitter = 2.0**27 + 1
    a_high, b_high = a * splitter - (a * splitter - a), b * splitter - (b * splitter - b)
    a_low, b_low = a - a_high, b - b_high
    product = a * b
    return product, a_high * b_high - product + a_high * b_low + a_low * b_high + a_low * b_low


@compile_kernel
def _write_integer(value: Any, words: np.ndarray, position: int) -> int:
    leading, word_count = value, 0
    while leading >= _WORD_BASE:
        leading, word_count = leading // _WORD_BASE, word_count + 1
    digits = _split_digits(leading)
    zero_bit_count = _count_trailing_zeros(digits | np.uint64(1 << 56)) & np.uint64(56)
    words[position] = (digits + _ZEROS_WORD) >> zero_bit_count
    position += 8 - int(np.int64(zero_bit_count) >> 3)
    for index in range(word_count - 1, -1, -1):
        words[position + 8 * index] = _split_digits(value % _WORD_BASE) + _ZEROS_WORD
        value //= _WORD_BASE
    return position + 8 * word_count


@compile_kernel
def _split_digits(value: Any) -> Any:
    """Return the eight decimal digits of `value`, one per byte, the most significant in the lowest byte.

    Each step halves every lane at once. The multiplications and shifts divide by 100 and by 10.
    """
    lanes = np.int64(value // np.uint64(10_000)) | np.int64(value % np.uint64(10_000)) << 32
    quotients = lanes * 10_486 >> 20 & 0x0000007F_0000007F
    lanes = quotients | (lanes - 100 * quotients) << 16
    quotients = lanes * 103 >> 10 & 0x000F_000F_000F_000F
    return np.uint64(quotients | (lanes - 10 * quotients) << 8)
