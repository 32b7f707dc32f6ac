"""Writes the rows of a table as JSON arrays, losslessly, and for a large table mostly without the GIL.

Kernels format integers and floats of ordinary magnitude. The other cells are encoded beforehand, one per line,
and a kernel copies those lines into place.
"""

from datetime import UTC
from itertools import accumulate
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numba.cpython.unsafe import numbers as bit_counts

from draftmark.kernel_cache import create_kernel_decorator
from draftmark.sql.arrays import convert_to_numpy, get_null_mask

_MIN_KERNEL_CELL_COUNT = 2000
_CHUNK_CELL_COUNT = 65_536  # Bounds how long one call of msgspec holds the GIL.
_MAX_NUMBER_BYTES = 26
_MIN_EXPONENT, _MAX_EXPONENT = -5, 15
_DECADES = np.array([float(f"1e{exponent}") for exponent in range(_MIN_EXPONENT, _MAX_EXPONENT)])
_SCALES = np.array([float(10 ** (14 - exponent)) for exponent in range(_MIN_EXPONENT, _MAX_EXPONENT)])  # All exact.
_SLACK_BYTES = 32  # Whole words are written past the end of a number.
_WORD_BASE = np.uint64(10**8)  # A word holds eight digits.
_ZEROS_WORD, _ZERO_FRACTION_WORD, _NULL_WORD = np.frombuffer(b"000000000.000000null    ", "<u8")
_ENCODED, _NULL, _INTEGER, _FLOAT = 0, 1, 2, 16  # The kind of a float is _FLOAT plus its decimal exponent.
_COMMA, _MINUS, _POINT, _ZERO, _OPEN, _CLOSE, _NEWLINE = b",-.0[]\n"
_QUOTE, _QUOTE_AND_NEWLINE, _EMPTY = pa.array(['"', '"\n', ""])

_count_leading_zeros: Any = bit_counts.leading_zeros
_count_trailing_zeros: Any = bit_counts.trailing_zeros
_encoder = msgspec.json.Encoder(decimal_format="number")
_compile_kernel: Any = create_kernel_decorator(error_model="numpy", _nrt=False, forceinline=True)


def encode_rows(table: pa.Table) -> list[bytes | memoryview]:
    """Return the pieces of `[1,"a"],[2,"b"]`: the rows without the enclosing brackets."""
    for index, data_type in enumerate(table.schema.types):
        if data_type == pa.float32():  # Through text, so that 1.1 does not become 1.100000023841858.
            table = table.set_column(index, "", table.column(index).cast(pa.string()).cast(pa.float64()))
    if table.num_rows * table.num_columns < _MIN_KERNEL_CELL_COUNT:
        rows = list(zip(*map(_list_values, table.columns), strict=True))
        return [_encoder.encode(rows)[1:-1]]
    batches = table.to_batches(max(1, _CHUNK_CELL_COUNT // table.num_columns))
    pieces = [_encode_batch(batch) for batch in batches if batch.num_rows]
    return [*pieces[:-1], pieces[-1][:-1]]


def compile_json_kernel() -> None:
    encode_rows(pa.table({"x": np.zeros(_MIN_KERNEL_CELL_COUNT), "n": np.arange(_MIN_KERNEL_CELL_COUNT)}))


def _list_values(column: pa.Array | pa.ChunkedArray) -> list[Any]:
    if not (pa.types.is_timestamp(column.type) or pa.types.is_date(column.type)):
        return column.to_pylist()
    values = column.to_numpy(zero_copy_only=False).tolist()  # to_pylist is many times slower for these types.
    return [value and value.replace(tzinfo=UTC) for value in values] if getattr(column.type, "tz", None) else values


def _encode_lines(column: pa.Array) -> bytes | memoryview:
    """Return one JSON value per line. Times and plain text avoid a Python object per value, which needs the GIL."""
    if column.type == pa.string() and not column.null_count:
        codes = np.frombuffer(_get_value_bytes(column), np.uint8)
        if not ((codes < ord(" ")) | (codes == ord('"')) | (codes == ord("\\"))).any():
            return _get_value_bytes(pc.binary_join_element_wise(_QUOTE, column, _QUOTE_AND_NEWLINE, _EMPTY))
    if pa.types.is_decimal(column.type):
        return _get_value_bytes(pc.binary_join_element_wise(column.cast(pa.string()).fill_null("null"), "\n", _EMPTY))
    if pa.types.is_temporal(column.type):
        distinct = column.dictionary_encode(null_encoding="encode")
        lines = _encoder.encode_lines(_list_values(distinct.dictionary)).splitlines(keepends=True)
        return _get_value_bytes(pa.array(lines, pa.binary()).take(distinct.indices))
    return _encoder.encode_lines(_list_values(column))


def _get_value_bytes(values: pa.Array) -> memoryview:
    _, offsets, data = values.buffers()
    bounds = np.frombuffer(offsets, np.int32)
    return memoryview(data or b"")[bounds[values.offset] : bounds[values.offset + len(values)]]


def _encode_batch(batch: pa.RecordBatch) -> memoryview:
    """Return the rows, each followed by a comma."""
    values = np.empty((batch.num_columns, batch.num_rows), np.int64)
    kinds = np.full(values.shape, _ENCODED, np.uint8)
    lines: list[bytes | memoryview] = []
    for index, column in enumerate(batch.columns):
        if (convert_numbers := _CONVERTERS.get(column.type)) is not None:
            numbers = convert_to_numpy(column)
            numbers.flags.writeable = False  # So that one compiled signature serves every buffer.
            convert_numbers(numbers, values[index], kinds[index])
            if column.null_count:
                kinds[index, get_null_mask(column)] = _NULL
            column = None if kinds[index].min() > _ENCODED else column.filter(kinds[index] == _ENCODED)
        lines.append(b"" if column is None else _encode_lines(column))
    line_cursors = np.array([0, *accumulate(map(len, lines))])
    output = np.empty(line_cursors[-1] + values.size * _MAX_NUMBER_BYTES + 2 * batch.num_rows + _SLACK_BYTES, np.uint8)
    words = np.ndarray(len(output) - 7, np.uint64, output, strides=(1,))  # The 8 bytes at each offset.
    size_bytes = _write_rows(kinds, values, np.frombuffer(b"".join(lines), np.uint8), line_cursors, output, words)
    return output.data[:size_bytes]


@_compile_kernel
def _convert_integers(integers: np.ndarray, values: np.ndarray, kinds: np.ndarray) -> None:
    for row in range(len(integers)):
        values[row] = integers[row]
        kinds[row] = _ENCODED if integers[row] == -(2**63) else _INTEGER  # That one has no negation.


@_compile_kernel
def _convert_floats(floats: np.ndarray, values: np.ndarray, kinds: np.ndarray) -> None:
    """Store the sign bit and 17 digits of each float. The last two are zero if the other 15 parse back to it."""
    for row in range(len(floats)):
        magnitude = abs(floats[row])
        is_ordinary = (magnitude >= _DECADES[0]) & (magnitude < 10 * _DECADES[-1])
        value = magnitude if is_ordinary else 1.0
        exponent, scale = _MIN_EXPONENT, _SCALES[0]
        for index in range(1, len(_DECADES)):  # Unlike a lookup, this is vectorized.
            exponent += value >= _DECADES[index]
            scale = _SCALES[index] if value >= _DECADES[index] else scale
        rounded = np.rint(value * scale)
        product, error = _multiply_exactly(value, 100 * scale)
        short_digits, long_digits = 100 * np.int64(rounded), np.int64(product) + np.int64(np.rint(error))
        # Both operands are exact, so the quotient is correctly rounded, as a parser's result is.
        digits = short_digits if rounded / scale == value else long_digits
        values[row] = digits * is_ordinary | np.float64(floats[row]).view(np.int64) & -(2**63)
        kinds[row] = _FLOAT + exponent if is_ordinary | (magnitude == 0) else _ENCODED


_CONVERTERS = {pa.int64(): _convert_integers, pa.float64(): _convert_floats}


@_compile_kernel
def _write_rows(
    kinds: np.ndarray, values: np.ndarray, lines: np.ndarray, cursors: np.ndarray, output: Any, words: Any
) -> int:
    position = 0
    for row in range(kinds.shape[1]):
        output[position] = _OPEN
        position += 1
        for column in range(kinds.shape[0]):
            kind, bits = kinds[column, row], values[column, row]
            if kind == _ENCODED:
                cursor = cursors[column]
                while lines[cursor] != _NEWLINE:
                    output[position] = lines[cursor]
                    position += 1
                    cursor += 1
                cursors[column] = cursor + 1
            elif kind == _NULL:
                words[position] = _NULL_WORD
                position += 4
            else:
                output[position] = _MINUS
                position += bits < 0
                if kind == _INTEGER:
                    position = _write_integer(np.uint64(abs(bits)), words, position)
                else:
                    position = _write_float(np.uint64(bits & (2**63 - 1)), kind - _FLOAT, output, words, position)
            output[position] = _COMMA
            position += 1
        output[position - 1] = _CLOSE
        output[position] = _COMMA
        position += 1
    return position


@_compile_kernel
def _write_float(digits: Any, exponent: int, output: np.ndarray, words: np.ndarray, position: int) -> int:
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
    return max(position + 18 - zero_count, point + 2)


@_compile_kernel
def _multiply_exactly(a: float, b: float) -> tuple[float, float]:
    """Return the rounded product and its rounding error (Dekker's algorithm)."""
    splitter = 2.0**27 + 1
    a_high, b_high = a * splitter - (a * splitter - a), b * splitter - (b * splitter - b)
    a_low, b_low = a - a_high, b - b_high
    product = a * b
    return product, a_high * b_high - product + a_high * b_low + a_low * b_high + a_low * b_low


@_compile_kernel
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


@_compile_kernel
def _split_digits(value: Any) -> Any:
    """Return the eight decimal digits of `value`, one per byte, the most significant in the lowest byte.

    Each step halves every lane at once. The multiplications and shifts divide by 100 and by 10.
    """
    lanes = np.int64(value // np.uint64(10_000)) | np.int64(value % np.uint64(10_000)) << 32
    quotients = lanes * 10_486 >> 20 & 0x0000007F_0000007F
    lanes = quotients | (lanes - 100 * quotients) << 16
    quotients = lanes * 103 >> 10 & 0x000F_000F_000F_000F
    return np.uint64(quotients | (lanes - 10 * quotients) << 8)
