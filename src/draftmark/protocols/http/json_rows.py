"""Writes the rows of a table as JSON arrays, losslessly, and for a large table mostly without the GIL.

The kernel formats integers and floats of ordinary magnitude. msgspec encodes the other cells beforehand, one per line,
and the kernel copies those lines into place.
"""

from datetime import UTC
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from draftmark.kernel_cache import create_kernel_decorator

_MIN_KERNEL_CELL_COUNT = 2000
_CHUNK_CELL_COUNT = 65_536  # Bounds how long one call of msgspec holds the GIL.
_MAX_NUMBER_BYTES = 26
_MIN_EXPONENT, _MAX_EXPONENT = -5, 15
_DECADES = np.array([float(f"1e{exponent}") for exponent in range(_MIN_EXPONENT, _MAX_EXPONENT + 1)])
_POWERS_OF_TEN = np.array([float(10**exponent) for exponent in range(23)])  # All are exact.
_INTEGER_POWERS_OF_TEN = 10 ** np.arange(19, dtype=np.int64)
_DIGIT_PAIRS = np.frombuffer(b"".join(b"%02d" % pair for pair in range(100)), np.uint8)
_ENCODED, _INTEGER, _FLOAT = 0, 1, 2
_COMMA, _MINUS, _POINT, _ZERO, _OPEN, _CLOSE, _NEWLINE = b",-.0[]\n"

_encoder = msgspec.json.Encoder(decimal_format="number")
_compile_kernel: Any = create_kernel_decorator(error_model="numpy", _nrt=False, forceinline=True)


def encode_rows(table: pa.Table) -> list[bytes | memoryview]:
    """Return the pieces of `[1,"a"],[2,"b"]`: the rows without the enclosing brackets."""
    if table.num_rows * table.num_columns < _MIN_KERNEL_CELL_COUNT:
        rows = list(zip(*map(_list_values, table.columns), strict=True))
        return [_encoder.encode(rows)[1:-1]]
    batches = table.to_batches(max(1, _CHUNK_CELL_COUNT // table.num_columns))
    pieces = [_encode_batch(batch) for batch in batches if batch.num_rows]
    return [*pieces[:-1], pieces[-1][:-1]]


def compile_json_kernel() -> None:
    encode_rows(pa.table({"x": np.zeros(_MIN_KERNEL_CELL_COUNT)}))


def _list_values(column: pa.Array | pa.ChunkedArray) -> list[Any]:
    if not (pa.types.is_timestamp(column.type) or pa.types.is_date(column.type)):
        return column.to_pylist()
    values = column.to_numpy(zero_copy_only=False).tolist()  # to_pylist is many times slower for these types.
    return [value and value.replace(tzinfo=UTC) for value in values] if getattr(column.type, "tz", None) else values


def _encode_batch(batch: pa.RecordBatch) -> memoryview:
    """Return the rows, each followed by a comma."""
    values = np.empty((batch.num_columns, batch.num_rows), np.int64)
    kinds = np.full(values.shape, _ENCODED, np.uint8)
    lines = []
    for index, column in enumerate(batch.columns):
        if column.type in (pa.float64(), pa.int64()):
            numbers = (column.fill_null(0) if column.null_count else column).to_numpy()
            values[index] = numbers.view(np.int64)
            magnitudes = np.abs(numbers)
            if column.type == pa.float64():
                kind, is_ordinary = _FLOAT, (magnitudes >= _DECADES[0]) & (magnitudes < _DECADES[-1])
            else:
                kind, is_ordinary = _INTEGER, magnitudes >= 0  # False for the one int64 without a negation.
            if column.null_count:
                is_ordinary &= column.is_valid().to_numpy(zero_copy_only=False)
            kinds[index] = is_ordinary * np.uint8(kind)
            column = column.take(np.flatnonzero(~is_ordinary))
        lines.append(_encoder.encode_lines(_list_values(column)))
    line_cursors = np.cumsum([0, *map(len, lines)])
    output = np.empty(line_cursors[-1] + values.size * _MAX_NUMBER_BYTES + 2 * batch.num_rows, np.uint8)
    size_bytes = _write_rows(
        kinds, values, values.view(np.float64), np.frombuffer(b"".join(lines), np.uint8), line_cursors, output
    )
    return output.data[:size_bytes]


@_compile_kernel
def _write_rows(
    kinds: np.ndarray, integers: np.ndarray, floats: np.ndarray, lines: np.ndarray, cursors: np.ndarray, output: Any
) -> int:
    position = 0
    for row in range(kinds.shape[1]):
        output[position] = _OPEN
        position += 1
        for column in range(kinds.shape[0]):
            if kinds[column, row] == _ENCODED:
                cursor = cursors[column]
                while lines[cursor] != _NEWLINE:
                    output[position] = lines[cursor]
                    position += 1
                    cursor += 1
                cursors[column] = cursor + 1
            else:
                # The sign bit is the same in both representations.
                output[position] = _MINUS
                position += integers[column, row] < 0
                if kinds[column, row] == _INTEGER:
                    position = _write_digits(abs(integers[column, row]), 1, output, position)
                else:
                    position = _write_float(abs(floats[column, row]), integers[column, row], output, position)
            output[position] = _COMMA
            position += 1
        output[position - 1] = _CLOSE
        output[position] = _COMMA
        position += 1
    return position


@_compile_kernel
def _write_float(value: float, bits: int, output: np.ndarray, position: int) -> int:
    """Write 15 significant digits if they parse back to `value`, else 17, which always do."""
    # 1233 / 4096 approximates log10(2), so this is the decimal exponent or one less.
    exponent = ((bits >> 52 & 0x7FF) - 1023) * 1233 >> 12
    exponent += value >= _DECADES[exponent + 1 - _MIN_EXPONENT]
    decimal_count = 14 - exponent
    rounded = np.rint(value * _POWERS_OF_TEN[decimal_count])
    # Both operands are exact, so the quotient is correctly rounded, as a parser's result is.
    if rounded / _POWERS_OF_TEN[decimal_count] == value:
        digits = np.int64(rounded)
    else:
        decimal_count += 2
        product, error = _multiply_exactly(value, _POWERS_OF_TEN[decimal_count])
        digits = np.int64(product) + np.int64(np.rint(error))
    # No integer lies between `value` and its digits, since an integer of this size is itself a float.
    whole = np.int64(value)
    position = _write_digits(whole, 1, output, position)
    output[position] = _POINT
    fraction = digits - whole * _INTEGER_POWERS_OF_TEN[decimal_count] if whole else digits
    end = _write_digits(fraction, max(decimal_count, 1) if fraction else 1, output, position + 1)
    while end > position + 2 and output[end - 1] == _ZERO:
        end -= 1
    return end


@_compile_kernel
def _multiply_exactly(a: float, b: float) -> tuple[float, float]:
    """Return the rounded product and its rounding error (Dekker's algorithm)."""
    splitter = 2.0**27 + 1
    a_high, b_high = a * splitter - (a * splitter - a), b * splitter - (b * splitter - b)
    a_low, b_low = a - a_high, b - b_high
    product = a * b
    return product, a_high * b_high - product + a_high * b_low + a_low * b_high + a_low * b_low


@_compile_kernel
def _write_digits(value: int, digit_count: int, output: np.ndarray, position: int) -> int:
    """Write a nonnegative `value`, padded with zeros to at least `digit_count` digits."""
    while digit_count < len(_INTEGER_POWERS_OF_TEN) and value >= _INTEGER_POWERS_OF_TEN[digit_count]:
        digit_count += 1
    # Unsigned arithmetic avoids the sign corrections of division and of indexing.
    one, two, hundred = np.uint64(1), np.uint64(2), np.uint64(100)
    remainder, cursor = np.uint64(value), np.uint64(position + digit_count)
    for _ in range(digit_count >> 1):
        pair_index = remainder % hundred * two
        remainder //= hundred
        cursor -= two
        output[cursor] = _DIGIT_PAIRS[pair_index]
        output[cursor + one] = _DIGIT_PAIRS[pair_index + one]
    if digit_count & 1:
        output[position] = _ZERO + remainder
    return position + digit_count
