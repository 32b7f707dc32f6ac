"""Converts all columns of a record batch to cells in one kernel, which reads them through Arrow's C data interface."""

import ctypes
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.model.vectors import view_array
from draftmark.protocols.cells import (
    BOOLEAN,
    ENCODED,
    NULL,
    SLACK_BYTES,
    TEXT,
    Cells,
    compile_kernel,
    convert_floats,
    convert_integers,
    view_words,
)

# The indices of fields in the structs ArrowSchema and ArrowArray, whose fields all have 8 bytes.
_FORMAT, _SCHEMA_CHILDREN, _DICTIONARY = 0, 5, 6
_NULL_COUNT, _OFFSET, _BUFFERS, _ARRAY_CHILDREN = 1, 2, 5, 6
# The first five bytes of a type's format string.
_INT64, _FLOAT64, _BOOLEAN, _STRING, _DATE, _TIMESTAMP, _UTC_TIMESTAMP = (
    int.from_bytes(name, "little") for name in (b"l", b"g", b"b", b"u", b"tdD", b"tsu:", b"tsu:U")
)
_MAX_TIME_BYTES = 24
_SECONDS_PER_DAY = 86_400
_MIN_DAY, _MAX_DAY = -719_162, 2_932_896  # Since 1970, of the years 1 and 9999.
_SPACE, _QUOTE, _BACKSLASH, _MINUS, _COLON, _ZERO = b' "\\-:0'

_get_capsule_pointer = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.py_object, ctypes.c_char_p)(
    ("PyCapsule_GetPointer", ctypes.pythonapi)
)


class TextStyle(NamedTuple):
    """How a protocol spells the texts, dates and timestamps of whole seconds, which become TEXT cells."""

    has_escapes: bool  # A text with a quote, a backslash or a control character is then left to the protocol.
    time_separator: int
    utc_suffix: int  # Up to 4 bytes, little-endian. With 0, timestamps with a time zone are left to the protocol.


def convert_batch(batch: pa.RecordBatch, style: TextStyle, encode_cells: Callable[[int, pa.Array], pa.Array]) -> Cells:
    """`encode_cells` gets a column's index and remaining cells. They are TEXT if it returns strings, else ENCODED."""
    schema, array = batch.__arrow_c_array__()  # These keep the structs alive.
    addresses = _get_capsule_pointer(schema, b"arrow_schema"), _get_capsule_pointer(array, b"arrow_array")
    shape = batch.num_columns, batch.num_rows
    kinds, values = np.empty(shape, np.uint8), np.empty(shape, np.int64)
    data = np.empty(_bound_text_bytes(*addresses, kinds) + SLACK_BYTES, np.uint8)
    if _convert_columns(*addresses, *style, kinds, values, data):
        parts, size_bytes, is_remaining = [data], len(data), kinds == ENCODED
        for index in np.flatnonzero(is_remaining.any(axis=1)).tolist():
            column, mask = batch.column(index), is_remaining[index]
            encoded = encode_cells(index, column if mask.all() else column.filter(mask))
            _, offset_buffer, content = encoded.buffers()
            offsets = np.frombuffer(offset_buffer, np.int32, len(encoded) + 1, 4 * encoded.offset).astype(np.int64)
            kinds[index, mask] = TEXT if pa.types.is_string(encoded.type) else ENCODED
            values[index, mask] = (offsets[:-1] + (size_bytes - offsets[0])) << 32 | np.diff(offsets)
            parts.append(np.frombuffer(content or b"", np.uint8)[offsets[0] : offsets[-1]])
            size_bytes += len(parts[-1])
        data = np.concatenate([*parts, np.zeros(SLACK_BYTES, np.uint8)])
    return Cells(kinds, values, view_words(data))


@compile_kernel
def _load_word(address: int, index: int) -> int:
    return view_array(address + 8 * index, np.int64, (1,))[0]


@compile_kernel
def _load_bit(address: int, index: int) -> Any:
    return np.int64(view_array(address + (index >> 3), np.uint8, (1,))[0]) >> (index & 7) & 1


@compile_kernel
def _locate_column(schema_address: int, array_address: int, index: int) -> tuple[int, int]:
    """Return the column's format, which is 0 for a dictionary, and the address of its ArrowArray."""
    schema, type_format = _load_word(_load_word(schema_address, _SCHEMA_CHILDREN), index), 0
    characters = view_array(_load_word(schema, _FORMAT), np.uint8, (5,))
    for position in range(0 if _load_word(schema, _DICTIONARY) else 5):
        if not characters[position]:
            break
        type_format |= int(np.int64(characters[position])) << 8 * position
    return type_format, _load_word(_load_word(array_address, _ARRAY_CHILDREN), index)


@compile_kernel
def _locate_values(array: int, item_bytes: int) -> int:
    return _load_word(_load_word(array, _BUFFERS), 1) + item_bytes * _load_word(array, _OFFSET)


@compile_kernel
def _bound_text_bytes(schema_address: int, array_address: int, kinds: np.ndarray) -> int:
    size_bytes, row_count = 0, kinds.shape[1]
    for index in range(len(kinds) if row_count else 0):
        type_format, array = _locate_column(schema_address, array_address, index)
        if type_format == _STRING:
            offsets = view_array(_locate_values(array, 4), np.int32, (row_count + 1,))
            size_bytes += offsets[row_count] - offsets[0]
        elif type_format in (_DATE, _TIMESTAMP, _UTC_TIMESTAMP):
            size_bytes += _MAX_TIME_BYTES * row_count
    return size_bytes


@compile_kernel
def _convert_columns(
    schema_address: int,
    array_address: int,
    has_escapes: bool,
    time_separator: int,
    utc_suffix: int,
    all_kinds: np.ndarray,
    all_values: np.ndarray,
    data: np.ndarray,
) -> int:
    """Return the number of cells that remain, whose kind is ENCODED."""
    position, remaining_count, row_count = 0, 0, all_kinds.shape[1]
    for index in range(len(all_kinds) if row_count else 0):
        type_format, array = _locate_column(schema_address, array_address, index)
        kinds, values = all_kinds[index], all_values[index]
        buffers, offset = _load_word(array, _BUFFERS), _load_word(array, _OFFSET)
        kinds[:] = ENCODED
        if type_format == _INT64:
            convert_integers(view_array(_locate_values(array, 8), np.int64, (row_count,)), values, kinds)
        elif type_format == _FLOAT64:
            convert_floats(view_array(_locate_values(array, 8), np.float64, (row_count,)), values, kinds)
        elif type_format == _BOOLEAN:
            for row in range(row_count):
                kinds[row], values[row] = BOOLEAN, _load_bit(_load_word(buffers, 1), offset + row)
        elif type_format == _STRING:
            position = _convert_texts(array, has_escapes, kinds, values, data, position)
        elif type_format in (_DATE, _TIMESTAMP) or (type_format == _UTC_TIMESTAMP and utc_suffix):
            suffix = utc_suffix if type_format == _UTC_TIMESTAMP else 0
            position = _convert_times(
                array, type_format == _DATE, time_separator, suffix, kinds, values, data, position
            )
        if _load_word(array, _NULL_COUNT):
            validity = _load_word(buffers, 0) if _load_word(array, _NULL_COUNT) != row_count else 0
            for row in range(row_count):
                if not (validity and _load_bit(validity, offset + row)):
                    kinds[row] = NULL
        for row in range(row_count):
            remaining_count += kinds[row] == ENCODED
    return remaining_count


@compile_kernel
def _convert_texts(array: int, has_escapes: bool, kinds: Any, values: Any, data: np.ndarray, position: int) -> int:
    offsets = view_array(_locate_values(array, 4), np.int32, (len(kinds) + 1,))
    size_bytes = offsets[len(kinds)] - offsets[0]
    codes = view_array(_load_word(_load_word(array, _BUFFERS), 2) + offsets[0], np.uint8, (size_bytes,))
    copy, escape_count = data[position:], 0
    for index in range(size_bytes):
        copy[index] = codes[index]
        escape_count += _needs_escape(codes[index])
    for row in range(len(kinds)):
        start, stop = np.int64(offsets[row] - offsets[0]), np.int64(offsets[row + 1] - offsets[0])
        kinds[row], values[row] = TEXT, (position + start) << 32 | (stop - start)
        for index in range(start, stop if has_escapes and escape_count else start):
            if _needs_escape(codes[index]):
                kinds[row] = ENCODED
    return position + size_bytes


@compile_kernel
def _needs_escape(code: int) -> bool:
    return (code < _SPACE) | (code == _QUOTE) | (code == _BACKSLASH)


@compile_kernel
def _convert_times(
    array: int, is_date: bool, separator: int, suffix: int, kinds: Any, values: Any, data: np.ndarray, position: int
) -> int:
    days = view_array(_locate_values(array, 4), np.int32, (len(kinds),))
    times_us = view_array(_locate_values(array, 8), np.int64, (len(kinds),))
    for row in range(len(kinds)):
        time_s, fraction_us = (days[row] * _SECONDS_PER_DAY, 0) if is_date else divmod(times_us[row], 1_000_000)
        day, second = divmod(time_s, _SECONDS_PER_DAY)
        if fraction_us or not _MIN_DAY <= day <= _MAX_DAY:
            continue
        year, month, day_of_month = _split_date(day)
        end = _write_pair(year % 100, _MINUS, data, _write_pair(year // 100, 0, data, position) - 1)
        end = _write_pair(day_of_month, separator, data, _write_pair(month, _MINUS, data, end))
        if not is_date:
            end = _write_pair(second // 60 % 60, _COLON, data, _write_pair(second // 3600, _COLON, data, end))
            end = _write_pair(second % 60, 0, data, end)
        end, remaining_suffix = end - 1, suffix
        while remaining_suffix:
            data[end], end, remaining_suffix = remaining_suffix & 0xFF, end + 1, remaining_suffix >> 8
        kinds[row], values[row], position = TEXT, position << 32 | (end - position), end
    return position


@compile_kernel
def _write_pair(number: int, separator: int, data: np.ndarray, position: int) -> int:
    """Write two digits and `separator`."""
    data[position], data[position + 1], data[position + 2] = _ZERO + number // 10, _ZERO + number % 10, separator
    return position + 3


@compile_kernel
def _split_date(day: int) -> tuple[int, int, int]:
    """Return the year, month and day of a day since 1970. Its years start in March, so that leap days end them."""
    century, quarter_days = divmod(4 * (day + 719_468) + 3, 146_097)
    year, quarter_days = divmod(quarter_days | 3, 1461)
    month, fifth_days = divmod(5 * (quarter_days // 4) + 2, 153)
    return 100 * century + year + (month >= 10), (month + 2) % 12 + 1, fifth_days // 5 + 1
