"""Conversion of an Arrow table with any column types to a table's canonical, validated rows."""

import math
import re
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.column_types import ColumnType
from draftmark.errors import ErrorCode
from draftmark.ingest.decoding.decimals import convert_decimals
from draftmark.ingest.decoding.limits import AmbiguousInputError, InvalidCellError, check_decoded_size
from draftmark.ingest.decoding.names import match_columns
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.numbers import NON_FINITE_PATTERN, convert_numbers, detect_decimal_mark
from draftmark.ingest.decoding.texts import STRING_TYPES, convert_booleans, convert_texts, decode_utf8
from draftmark.ingest.decoding.timestamps import convert_timestamps
from draftmark.ingest.decoding.values import InvalidValueError, find_first
from draftmark.schema import Column, TableSchema
from draftmark.storage_types import ARROW_TYPES, StorageType

_VIEW_TYPES = (pa.string_view(), pa.binary_view())
_SIMPLE_TYPE_IDS = {item.id for item in (pa.string(), pa.int64(), pa.float64(), pa.timestamp("us"))}
_STRING_TYPE_IDS = {item.id for item in STRING_TYPES}  # Comparing ids is faster, which matters for small batches.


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
            arrays[column.name] = _flatten_column(inputs.get(column.name), column.type, table.num_rows, notation)
        if notation.decimal is None:
            number_types = (StorageType.DOUBLE, StorageType.BIGINT)
            names = (item.name for kind in number_types for item in schema.columns if item.storage_type is kind)
            detect_decimal_mark((arrays[name] for name in names if arrays[name].type == pa.string()), notation)
        for column in schema.columns:
            values = arrays[column.name] = _convert_column(arrays[column.name], column, notation)
            if column.name == schema.time_column and values.null_count:
                cause = "is NULL" if column.name in inputs else "is missing from the input"
                raise InvalidValueError(find_first(values.is_null()) or 0, f"the time column {cause}")
    except InvalidValueError as error:
        row_number = error.index + 1 if row_numbers is None else row_numbers[error.index]
        error_type = AmbiguousInputError if error.is_ambiguous else InvalidCellError
        raise error_type(ErrorCode.INVALID_ROW, f'row {row_number}, column "{column.name}": {error.cause}') from None
    return pa.Table.from_arrays(list(arrays.values()), schema=schema.to_arrow())


def _flatten_column(
    column: pa.ChunkedArray | None, column_type: ColumnType, row_count: int, notation: Notation
) -> pa.Array:
    """Return one array. Unless the target is TEXT, it is not a dictionary and its strings are valid `pa.string()`."""
    if column is None or column.null_count == row_count:
        return pa.nulls(row_count)
    values = combine_simple_chunks(column)
    if pa.types.is_dictionary(values.type):
        if values.type.value_type not in STRING_TYPES:
            check_decoded_size(values.dictionary.nbytes * row_count // len(values.dictionary))
        elif column_type is ColumnType.TEXT:
            return values
        else:
            check_decoded_size(pc.sum(pc.binary_length(values.dictionary).take(values.indices)).as_py() or 0)
        values = values.dictionary_decode()
    if column_type is ColumnType.TEXT:
        return values
    values = decode_utf8(values) if values.type.id in _STRING_TYPE_IDS else values
    return replace_null_marker(values, notation.null)


def combine_simple_chunks(column: pa.ChunkedArray) -> pa.Array:
    """Return one array, of a type for which Arrow has kernels."""
    data_type = column.type
    if (data_type.value_type if isinstance(data_type, pa.DictionaryType) else data_type).id not in _SIMPLE_TYPE_IDS:
        check_decoded_size(sum(map(_measure_views, column.chunks)))
        column = pa.chunked_array(map(_simplify_layout, column.chunks or [pa.nulls(0, data_type)]))
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()


def _measure_views(values: pa.Array) -> int:
    """Return the total length of the views in `values`. They can overlap, so a small buffer expands to any size."""
    if isinstance(values, pa.DictionaryArray):
        return _measure_views(values.dictionary)
    if isinstance(values, pa.ExtensionArray):
        return _measure_views(values.storage)
    if values.type not in _VIEW_TYPES or len(values) == 0:
        return 0
    return int(np.frombuffer(values.buffers()[1], np.uint32, 4 * len(values), 16 * values.offset)[::4].sum())


def _simplify_layout(values: pa.Array) -> pa.Array:
    """Replace the types that Arrow's kernels lack: views, narrow floats and decimals, and most extension types."""
    data_type = values.type
    if isinstance(data_type, pa.DictionaryType):
        return pa.DictionaryArray.from_arrays(values.indices, _simplify_layout(values.dictionary))
    if isinstance(data_type, pa.BaseExtensionType) and data_type != pa.uuid():
        return values.storage.cast(pa.bool_()) if data_type == pa.bool8() else _simplify_layout(values.storage)
    if pa.types.is_decimal(data_type) and data_type.bit_width < 128:
        return values.cast(pa.decimal128(data_type.precision, data_type.scale))
    if data_type in _VIEW_TYPES:
        return values.cast(pa.string() if data_type == pa.string_view() else pa.binary())
    return values.cast(pa.float32()) if pa.types.is_float16(data_type) else values


def replace_null_marker(values: pa.Array, marker: str | None) -> pa.Array:
    """Replace with NULL the strings that spell `marker` in any case, or the NaN or infinity that it names."""
    if marker is None:
        return values
    if values.type == pa.string():
        return pc.if_else(pc.equal(pc.utf8_lower(values), marker.lower()), None, values)
    if pa.types.is_floating(values.type) and re.match(NON_FINITE_PATTERN, marker):
        is_marker = pc.is_nan(values) if math.isnan(float(marker)) else pc.equal(values, float(marker))
        return pc.if_else(is_marker, None, values)
    return values


def _convert_column(values: pa.Array, column: Column, notation: Notation) -> pa.Array:
    if pa.types.is_null(values.type):
        return pa.nulls(len(values), ARROW_TYPES[column.storage_type])
    match column.type:
        case ColumnType.TEXT:
            return convert_texts(values, column)
        case ColumnType.BOOLEAN:
            return convert_booleans(values, column)
        case ColumnType.TIMESTAMP | ColumnType.DATE:
            return convert_timestamps(values, column, notation)
        case ColumnType.NUMERIC:
            return convert_decimals(values, column, notation)
    return convert_numbers(values, column, notation)
