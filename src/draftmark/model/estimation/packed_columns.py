"""The columns of a sample as unsigned codes of 1, 2, 4 or 8 bytes, without loss and in the order of the values.

The ordinal of a value is an int64 with the same order: an integer or timestamp itself, or the bits of a double.
"""

from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.model.jit import compile_helper
from draftmark.sql.arrays import convert_to_numpy, flip_negative_bits, get_null_mask

MIN_ORDINAL, MAX_ORDINAL = -(2**63), 2**63 - 1

_MAX_DECIMAL_DIGITS = 9
_PROBE_ROW_COUNT = 1000
_MAX_EXACT_INTEGER = 2.0**53


class Encoding(NamedTuple):
    """Code 0 is NULL. Another code stands for the integer `code + offset`, modulo 2^64.

    For a double, that integer is the value times `divisor`, or the ordinal if `divisor` is 0.
    """

    offset: int
    max_code: int  # The bits of an unsigned integer.
    is_double: bool
    divisor: float


@dataclass(frozen=True)
class PackedSampleColumn:
    codes: np.ndarray
    encoding: Encoding

    def take_rows(self, indices: np.ndarray) -> "PackedSampleColumn":
        return replace(self, codes=self.codes.take(indices))

    def decode_values(self, indices: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Return the int64 or float64 values of the rows `indices`, and their NULL mask."""
        codes, (offset, _, is_double, divisor) = self.codes.take(indices), self.encoding
        values: np.ndarray = codes.astype(np.int64) + offset
        if is_double:
            values = values / divisor if divisor else flip_negative_bits(values).view(np.float64)
        return values, codes == 0


def convert_to_ordinals(values: np.ndarray) -> np.ndarray:
    return flip_negative_bits((values + 0.0).view(np.int64)) if values.dtype.kind == "f" else values.astype(np.int64)


def _wrap_integer(value: int) -> int:
    return (value - MIN_ORDINAL) % 2**64 + MIN_ORDINAL


def _is_decimal(values: np.ndarray, divisor: float) -> bool:
    with np.errstate(over="ignore"):
        integers = np.rint(values * divisor)
    return bool(((integers / divisor == values) & (np.abs(integers) < _MAX_EXACT_INTEGER)).all())


def _find_divisor(values: np.ndarray) -> float:
    divisors = (10.0**digit_count for digit_count in range(_MAX_DECIMAL_DIGITS + 1))
    return next((d for d in divisors if _is_decimal(values[:_PROBE_ROW_COUNT], d) and _is_decimal(values, d)), 0.0)


def pack_column(array: pa.Array) -> PackedSampleColumn | None:
    """Return None if the column has both the lowest and the highest int64, which leaves no code for NULL."""
    values, is_null = convert_to_numpy(array), get_null_mask(array)
    if array.null_count:
        values = np.where(is_null, values[is_null.argmin()] if array.null_count < len(array) else 0, values)
    is_double = values.dtype.kind == "f"
    divisor = _find_divisor(values) if is_double else 1.0
    integers = np.rint(values * divisor).astype(np.int64) if is_double and divisor else convert_to_ordinals(values)
    low, high = (int(integers.min()), int(integers.max())) if len(integers) else (0, 0)
    if (max_code := high - low + 1) == 2**64:
        return None
    offset = _wrap_integer(low - 1)
    codes = (integers - offset).astype(np.min_scalar_type(max_code))
    codes[is_null] = 0
    return PackedSampleColumn(codes, Encoding(offset, _wrap_integer(max_code), is_double, divisor))


def pack_dictionary_codes(codes: np.ndarray, value_count: int) -> PackedSampleColumn:
    """The ordinal of a category's value is its code."""
    return PackedSampleColumn(codes.astype(np.min_scalar_type(value_count)), Encoding(0, value_count - 1, False, 1.0))


@compile_helper
def flip_bits(bits: int) -> int:
    """Convert between the bits of a double and its ordinal."""
    return bits ^ ((bits >> 63) & MAX_ORDINAL)


@compile_helper
def _compute_ordinal(encoding: Encoding, code: Any) -> int:
    integer = np.int64(code + np.uint64(encoding.offset))
    if encoding.is_double and encoding.divisor:
        return flip_bits(np.float64(integer / encoding.divisor).view(np.int64))  # type: ignore[arg-type]
    return integer  # type: ignore[return-value]


@compile_helper
def count_codes_below(encoding: Encoding, ordinal: int, is_inclusive: bool) -> Any:
    """Return the highest code whose value is below `ordinal` or, if `is_inclusive`, equal to it. That may be NULL's."""
    low, high, one = np.uint64(0), np.uint64(encoding.max_code), np.uint64(1)
    number = np.int64(flip_bits(ordinal)).view(np.float64) * encoding.divisor if encoding.is_double else 1.0 * ordinal
    guess = number - encoding.offset
    probe = np.uint64(guess - 1 if 2 < guess < _MAX_EXACT_INTEGER else 0)  # Two probes usually leave only a few codes.
    while low < high:
        middle = probe if low < probe <= high else high - ((high - low) >> one)
        probe = probe + np.uint64(3) if low == 0 else low
        value = _compute_ordinal(encoding, middle)
        if value < ordinal or (is_inclusive and value == ordinal):
            low = middle
        else:
            high = middle - one
    return low
