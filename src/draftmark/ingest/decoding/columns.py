"""Conversion of an Arrow table with any column types to a table's canonical, validated rows."""

from collections.abc import Collection, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.catalog.storage_types import ARROW_TYPES, StorageType
from draftmark.errors import ErrorCode
from draftmark.ingest.decoding.blocks import choose_notation, get_text_kind
from draftmark.ingest.decoding.columnar import VIEW_TYPES, measure_views, read_range_indices
from draftmark.ingest.decoding.decimals import convert_decimals
from draftmark.ingest.decoding.limits import AmbiguousInputError, InvalidCellError, check_decoded_size, make_input_error
from draftmark.ingest.decoding.names import are_names_alike, match_columns
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.null_markers import replace_epoch_marker, replace_null_marker, replace_number_marker
from draftmark.ingest.decoding.numbers import convert_numbers, detect_decimal_mark
from draftmark.ingest.decoding.texts import STRING_TYPES, convert_booleans, convert_texts, decode_utf8
from draftmark.ingest.decoding.timestamps import convert_timestamps
from draftmark.ingest.decoding.values import InvalidValueError, find_first

_NUMBER_TYPES = (StorageType.DOUBLE, StorageType.BIGINT)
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
    _check_absent_indices(schema, table, inputs, notation)
    arrays: dict[str, pa.Array] = {}
    fields = dict(zip(inputs, table.schema, strict=True))
    notations: dict[str, Notation] = {}  # Of the columns whose strings are parsed.
    try:
        for column in schema.columns:
            if column.name in fields:
                _refuse_opaque_type(fields[column.name])
            arrays[column.name] = _flatten_column(inputs.get(column.name), column.type, table.num_rows, notation)
            if column.type is not ColumnType.TEXT and arrays[column.name].type == pa.string():
                text_kind = get_text_kind(fields[column.name])
                notations[column.name] = choose_notation(text_kind, notation, arrays[column.name])
        if notation.decimal is None and notation.is_uniform and notations:
            names = (item.name for kind in _NUMBER_TYPES for item in schema.columns if item.storage_type is kind)
            detect_decimal_mark((arrays[name] for name in names if notations.get(name) is notation), notation)
        queue = list(schema.columns)
        for index, column in enumerate(queue):
            try:
                values = _convert_column(arrays[column.name], column, notations.get(column.name, notation))
            except InvalidValueError as error:
                if not error.is_ambiguous or index >= len(schema.columns):
                    raise
                queue.append(column)  # A later column may determine the notation.
                continue
            arrays[column.name] = values
            if values.null_count and column.name in schema.required_columns:
                cause = "is NULL" if column.name in inputs else "is missing from the input"
                role = "the time column" if column.name == schema.time_column else "a column of the primary key"
                raise InvalidValueError(find_first(values.is_null()) or 0, f"{role} {cause}")
    except InvalidValueError as error:
        row_number = error.index + 1 if row_numbers is None else row_numbers[error.index]
        error_type = AmbiguousInputError if error.is_ambiguous else InvalidCellError
        raise error_type(ErrorCode.INVALID_ROW, f'row {row_number}, column "{column.name}": {error.cause}') from None
    return pa.Table.from_arrays(list(arrays.values()), schema=schema.to_arrow())


def _check_absent_indices(
    schema: TableSchema, table: pa.Table, input_names: Collection[str], notation: Notation
) -> None:
    """The range of a pandas index says nothing about the rows of a table that was split, filtered or sorted since."""
    for name in read_range_indices(table.schema):
        if any(are_names_alike(name, each) for each in notation.excluded_names):
            continue
        if any(are_names_alike(name, each.name) for each in schema.columns if each.name not in input_names):
            raise make_input_error(
                f'column "{name}" is only a range in the metadata of pandas, which may not match these rows; '
                "call reset_index() on the DataFrame first"
            )
        notation.omissions.add(f'the pandas index "{name}", which is only a range in the metadata')


def _refuse_opaque_type(field: pa.Field) -> None:
    """The integers of a library's extension type are codes, such as 684 for the pandas period 2027-01."""
    data_type = field.type.value_type if isinstance(field.type, pa.DictionaryType) else field.type
    if isinstance(data_type, pa.BaseExtensionType):
        name, data_type = data_type.extension_name, data_type.storage_type
    else:
        name = (field.metadata or {}).get(b"ARROW:extension:name", b"").decode(errors="replace")
    if name and not name.startswith("arrow.") and pa.types.is_integer(data_type):
        raise InvalidValueError(0, f"the type {name[:80]!r} cannot be stored; convert it to text, a number or a time")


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
        check_decoded_size(sum(map(measure_views, column.chunks)))
        column = pa.chunked_array(map(_simplify_layout, column.chunks or [pa.nulls(0, data_type)]))
    if column.num_chunks == 1:
        return column.chunk(0)
    if isinstance(column.type, pa.DictionaryType) and column.type.bit_width < 32:
        column = column.cast(pa.dictionary(pa.int32(), column.type.value_type))  # The union has more entries.
    return column.combine_chunks()


def _simplify_layout(values: pa.Array) -> pa.Array:
    """Replace the types that Arrow's kernels lack: views, narrow floats and decimals, and most extension types."""
    data_type = values.type
    if isinstance(data_type, pa.DictionaryType):
        return pa.DictionaryArray.from_arrays(values.indices, _simplify_layout(values.dictionary))
    if isinstance(data_type, pa.RunEndEncodedType):
        return _simplify_layout(pc.run_end_decode(values))
    if isinstance(data_type, pa.BaseExtensionType) and data_type != pa.uuid():
        return values.storage.cast(pa.bool_()) if data_type == pa.bool8() else _simplify_layout(values.storage)
    if pa.types.is_decimal(data_type) and data_type.bit_width < 128:
        return values.cast(pa.decimal128(data_type.precision, data_type.scale))
    if data_type in VIEW_TYPES:
        return values.cast(pa.string() if data_type == pa.string_view() else pa.binary())
    return values.cast(pa.float32()) if pa.types.is_float16(data_type) else values


def _convert_column(values: pa.Array, column: Column, notation: Notation) -> pa.Array:
    if pa.types.is_null(values.type):
        return pa.nulls(len(values), ARROW_TYPES[column.storage_type])
    if notation.null and column.storage_type in _NUMBER_TYPES and values.type == pa.string():
        values = replace_number_marker(values, notation, pa.types.is_integer(column.arrow_type))
    match column.type:
        case ColumnType.TEXT:
            return convert_texts(values, column)
        case ColumnType.BOOLEAN:
            return convert_booleans(values, column)
        case ColumnType.TIMESTAMP | ColumnType.DATE:
            return convert_timestamps(replace_epoch_marker(values, notation), column, notation)
        case ColumnType.NUMERIC:
            return convert_decimals(values, column, notation)
    return convert_numbers(values, column, notation)
