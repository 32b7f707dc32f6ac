"""Conversion of an Arrow table with any column types to a table's canonical, validated rows."""

import re
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.column_types import TYPE_DESCRIPTIONS, ColumnType
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.limits import (
    MAX_TEXT_BYTES,
    AmbiguousInputError,
    InvalidValueError,
    check_decoded_size,
    make_input_error,
    quote_value,
)
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.numbers import detect_decimal_mark, find_first, find_first_failure, parse_numbers
from draftmark.ingest.decoding.timestamps import parse_timestamps
from draftmark.schema import MAX_NAME_BYTES, TableSchema
from draftmark.storage_types import ARROW_TYPES

_MIN_TIMESTAMP_US = -62_135_596_800_000_000  # 0001-01-01 00:00:00
_MAX_TIMESTAMP_US = 253_402_300_799_999_999  # 9999-12-31 23:59:59.999999
_UNIT_US = {"s": 1_000_000, "ms": 1_000, "us": 1}
_STRING_TYPES = (pa.string(), pa.large_string(), pa.string_view(), pa.binary(), pa.large_binary(), pa.binary_view())


def normalize_name(name: str) -> str:
    """Return the form in which "Weight (kg)" and "weight_kg" are equal, truncated to the limit on column names."""
    normalized = re.sub(r"[\W_]+", "_", name.casefold()).strip("_")
    return normalized.encode()[:MAX_NAME_BYTES].decode(errors="ignore").rstrip("_")


def match_columns(schema: TableSchema, input_names: Sequence[str]) -> list[str]:
    """Return the table's column name for each input name: an exact match, or else the only normalized match."""
    names = {column.name for column in schema.columns}
    if len(names.intersection(input_names)) == len(input_names):
        return list(input_names)
    candidates: dict[str, list[str]] = {}
    for column in schema.columns:
        candidates.setdefault(normalize_name(column.name), []).append(column.name)
    matches: dict[str, None] = {}
    for name in input_names:
        similar = candidates.get(normalize_name(name), [])
        if name not in similar and len(similar) != 1:
            expected = ", ".join(column.name for column in schema.columns)
            raise DraftmarkError(
                ErrorCode.UNKNOWN_COLUMN,
                f'column {quote_value(name)} does not exist in table "{schema.name}", whose columns are {expected}',
            )
        match = name if name in similar else similar[0]
        if match in matches:
            raise make_input_error(f'column "{match}" appears more than once in the input')
        matches[match] = None
    return list(matches)


def convert_table(
    schema: TableSchema, table: pa.Table, notation: Notation, row_numbers: Sequence[int] | np.ndarray | None = None
) -> pa.Table:
    """Return `table` with the type `schema.to_arrow()`, in one chunk. A column that is absent is NULL.

    Errors count rows from 1, or take the number from `row_numbers`.
    """
    check_decoded_size(table.num_rows * schema.raw_row_bytes, table.num_rows)
    inputs = dict(zip(match_columns(schema, table.column_names), table.columns, strict=True))
    if table.num_rows == 0:
        return schema.to_arrow().empty_table()
    arrays: dict[str, pa.Array] = {}
    try:
        for column in schema.columns:
            arrays[column.name] = _flatten_column(inputs.get(column.name), column.type, table.num_rows)
        number_types = (ColumnType.DOUBLE, ColumnType.BIGINT)
        number_names = [
            item.name for number_type in number_types for item in schema.columns if item.type is number_type
        ]
        detect_decimal_mark((arrays[name] for name in number_names if arrays[name].type == pa.string()), notation)
        for column in schema.columns:
            values = arrays[column.name] = _convert_column(arrays[column.name], column.type, notation)
            if column.name == schema.time_column and values.null_count:
                cause = "is NULL" if column.name in inputs else "is missing from the input"
                raise InvalidValueError(find_first(values.is_null()) or 0, f"the time column {cause}")
    except InvalidValueError as error:
        row_number = error.index + 1 if row_numbers is None else row_numbers[error.index]
        error_type = AmbiguousInputError if error.is_ambiguous else DraftmarkError
        raise error_type(ErrorCode.INVALID_ROW, f'row {row_number}, column "{column.name}": {error.cause}') from None
    return pa.Table.from_arrays(list(arrays.values()), schema=schema.to_arrow())


def is_string_type(data_type: pa.DataType) -> bool:
    return data_type in _STRING_TYPES


def _flatten_column(column: pa.ChunkedArray | None, column_type: ColumnType, row_count: int) -> pa.Array:
    """Return one array. Unless the target is TEXT, it is not a dictionary and its strings are valid `pa.string()`."""
    if column is None or column.null_count == row_count:
        return pa.nulls(row_count)
    if column.type in (pa.string_view(), pa.binary_view()):
        # Views can overlap, so that a small buffer expands to any size.
        chunks = filter(len, column.chunks)
        lengths = (np.frombuffer(item.buffers()[1], np.uint32, 4 * len(item), 16 * item.offset)[::4] for item in chunks)
        check_decoded_size(sum(int(length.sum()) for length in lengths))
        column = column.cast(pa.binary())
    values = column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
    if column_type is ColumnType.TEXT:
        return values
    if pa.types.is_dictionary(values.type):
        if is_string_type(values.type.value_type):
            check_decoded_size(pc.sum(pc.binary_length(values.dictionary).take(values.indices)).as_py() or 0)
        elif pa.types.is_nested(values.type.value_type):
            raise _make_type_error(values, column_type)
        values = values.dictionary_decode()
    return decode_utf8(values) if is_string_type(values.type) else values


def decode_utf8(values: pa.Array) -> pa.Array:
    binary = values if values.type == pa.binary() else values.cast(pa.binary())
    try:
        return binary.cast(pa.string())
    except pa.ArrowInvalid:
        index = find_first_failure(binary, lambda part: part.cast(pa.string()))
        raise InvalidValueError(
            index, f"{quote_value(binary[index].as_py())} is not valid UTF-8; save the file as UTF-8"
        ) from None


def _make_type_error(values: pa.Array, column_type: ColumnType) -> InvalidValueError:
    cause = f"a value of type {values.type} cannot be stored as {column_type.upper()}"
    return InvalidValueError(find_first(values.is_valid()) or 0, cause)


def _refuse_values(values: pa.Array, is_invalid: pa.Array, cause: str) -> None:
    index = find_first(is_invalid)
    if index is not None:
        raise InvalidValueError(index, f"{quote_value(values[index].as_py())} {cause}")


def _convert_column(values: pa.Array, column_type: ColumnType, notation: Notation) -> pa.Array:
    if pa.types.is_null(values.type):
        return pa.nulls(len(values), ARROW_TYPES[TYPE_DESCRIPTIONS[column_type].storage_type])
    if column_type is ColumnType.TEXT:
        return _convert_text(values)
    if column_type is ColumnType.TIMESTAMP:
        return _convert_timestamps(values, notation)
    target_type = ARROW_TYPES[TYPE_DESCRIPTIONS[column_type].storage_type]
    if pa.types.is_decimal(values.type):
        # Arrow's direct cast to float64 is not correctly rounded; its cast from text is.
        values = values.cast(pa.string()).cast(target_type) if column_type is ColumnType.DOUBLE else values
    elif values.type == pa.string():
        values = parse_numbers(values, target_type, notation)
    elif not (pa.types.is_integer(values.type) or pa.types.is_floating(values.type)):
        raise _make_type_error(values, column_type)
    if pa.types.is_floating(values.type):
        values = values if values.type == pa.float64() else values.cast(pa.float64())
        if (is_finite := pc.is_finite(values)).false_count:
            _refuse_values(values, pc.invert(is_finite), "is not finite; NaN and infinities cannot be stored")
        if column_type is ColumnType.BIGINT:
            _refuse_values(values, pc.greater_equal(values, 2.0**63), "is out of range for BIGINT")
    try:
        return values if values.type == target_type else values.cast(target_type)
    except pa.ArrowInvalid:
        index = find_first_failure(values, lambda part: part.cast(target_type))
        cause = f"{values[index].as_py()} is out of range for {column_type.upper()} or would lose digits"
        raise InvalidValueError(index, cause) from None


def _convert_timestamps(values: pa.Array, notation: Notation) -> pa.Array:
    if values.type == pa.string():
        counts, unit_us = parse_timestamps(values, notation), 1
    elif pa.types.is_date32(values.type):
        counts, unit_us = values.view(pa.int32()).cast(pa.int64()), 86_400_000_000
    elif pa.types.is_date64(values.type):
        counts, unit_us = values.view(pa.int64()), 1_000
    elif not pa.types.is_timestamp(values.type):
        raise _make_type_error(values, ColumnType.TIMESTAMP)
    elif values.type.unit == "ns":
        # Round toward the past, so that a row stays in its time bucket also before 1970.
        nanoseconds = values.view(pa.int64()).fill_null(0).to_numpy()
        counts, unit_us = pa.array(nanoseconds // 1_000, mask=values.is_null().to_numpy(zero_copy_only=False)), 1
    else:
        counts, unit_us = values.view(pa.int64()), _UNIT_US[values.type.unit]
    low, high = _MIN_TIMESTAMP_US // unit_us, _MAX_TIMESTAMP_US // unit_us
    if any(bound.is_valid and not low <= bound.as_py() <= high for bound in pc.min_max(counts).values()):
        index = find_first(pc.or_(pc.less(counts, low), pc.greater(counts, high))) or 0
        raise InvalidValueError(index, "the timestamp is outside the years 1 to 9999")
    return (counts if unit_us == 1 else pc.multiply(counts, unit_us)).view(pa.timestamp("us"))


def _is_short_ascii(entries: pa.Array) -> bool:
    """Return whether the buffers alone show that every value is valid TEXT, which saves five Arrow calls."""
    if entries.type not in (pa.string(), pa.binary()) or len(entries) == 0:
        return False
    _, offsets, text = (buffer or b"" for buffer in entries.buffers())
    if len(text) > MAX_TEXT_BYTES and np.diff(np.frombuffer(offsets, np.int32)).max() > MAX_TEXT_BYTES:
        return False
    return bool(np.frombuffer(text, np.int8).min(initial=1) > 0)


def _convert_text(values: pa.Array) -> pa.Array:
    """Return a dictionary array whose entries are distinct, used, not NULL and in order of first occurrence."""
    is_dictionary = pa.types.is_dictionary(values.type)
    value_type = values.type.value_type if is_dictionary else values.type
    if not (is_string_type(value_type) or pa.types.is_integer(value_type) or pa.types.is_boolean(value_type)):
        raise _make_type_error(values, ColumnType.TEXT)
    encoded = pc.dictionary_encode(values.indices if is_dictionary else values)
    indices, entries = encoded.indices, encoded.dictionary
    if is_dictionary:
        distinct = pc.dictionary_encode(values.dictionary.take(entries))
        if len(distinct.dictionary) != len(entries):
            indices = distinct.indices.take(indices)
        entries = distinct.dictionary
    if _is_short_ascii(entries):
        return pa.DictionaryArray.from_arrays(indices, entries.view(pa.string()), safe=False)
    try:
        entries = decode_utf8(entries) if is_string_type(value_type) else entries.cast(pa.string())
        _refuse_values(
            entries, pc.greater(pc.binary_length(entries), MAX_TEXT_BYTES), f"exceeds {MAX_TEXT_BYTES} bytes"
        )
        _refuse_values(entries, pc.match_substring(entries, "\0"), "contains a NUL character")
    except InvalidValueError as error:
        raise InvalidValueError(find_first(pc.equal(indices, error.index)) or 0, error.cause) from None
    return pa.DictionaryArray.from_arrays(indices, entries, safe=False)
