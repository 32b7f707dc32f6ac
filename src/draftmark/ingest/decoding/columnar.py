"""Arrow streams and Parquet files. Declared sizes are checked before anything is decompressed."""

from collections.abc import Iterator

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet

from draftmark.ingest.decoding.arrow_messages import charge_metadata, inspect_message
from draftmark.ingest.decoding.limits import (
    SchemaCharge,
    check_decoded_size,
    check_slow_step,
    make_input_error,
    quote_value,
)
from draftmark.ingest.decoding.parquet_pages import ParquetLayout

PANDAS_INDEX_NAME = "__index_level_0__"
VIEW_TYPES = (pa.string_view(), pa.binary_view())
_PARQUET_BATCH_CELLS = 1 << 20
_MAX_PARQUET_BATCH_BYTES = 128 << 20
_MAX_INLINE_MESSAGE_COUNT = 64
_MAX_INLINE_CELL_COUNT = 1 << 17
_DICTIONARY_READS_PER_BYTE = 16  # Each batch validates its dictionaries again. This many reads count as a decoded byte.
_MIN_DECIMAL_SCALE = -18


def read_arrow_streams(body: pa.Buffer) -> pa.Table:
    """Return the rows of one or more concatenated streams, as a table that refers to `body` without copying it."""
    source, data, charge = pa.BufferReader(body), memoryview(body).cast("B"), SchemaCharge()
    tables: list[pa.Table] = []
    size_bytes = read_bytes = message_count = row_count = 0
    while not tables or source.tell() < body.size:
        start = source.tell()
        dictionary_sizes: dict[int, int] = {}
        charge_metadata(data[start:], charge)
        for message in pa.ipc.MessageReader.open_stream(source):
            charge_metadata(data[source.tell() :], charge)  # Of the next message.
            message_count += 1
            if message_count > _MAX_INLINE_MESSAGE_COUNT:
                check_slow_step()
            if message.type in ("record batch", "dictionary"):
                message_bytes, dictionary_id, is_delta = inspect_message(message)
                if dictionary_id is None:
                    read_bytes += sum(dictionary_sizes.values())
                else:
                    # Arrow copies the whole dictionary to append a delta.
                    message_bytes += dictionary_sizes.get(dictionary_id, 0) if is_delta else 0
                    dictionary_sizes[dictionary_id] = message_bytes
                size_bytes += message_bytes
                check_decoded_size(max(size_bytes, read_bytes // _DICTIONARY_READS_PER_BYTE))
        tables.append(pa.ipc.open_stream(body[start:], options=pa.ipc.IpcReadOptions(use_threads=False)).read_all())
        row_count += tables[-1].num_rows
        check_decoded_size(size_bytes, row_count)
    table = pa.concat_tables(tables) if len(tables) > 1 else tables[0]
    _refuse_nested_columns(table.schema)
    validate_table(table)
    return table


def validate_table(table: pa.Table) -> None:
    """Check the scales, offsets and indices of outside data, with which Arrow's kernels index unchecked."""
    for field in table.schema:
        _check_scales(field.name, field.type)
    table.validate()
    # Views can overlap, and the full validation reads each of them.
    check_decoded_size(sum(measure_views(chunk) for column in table.columns for chunk in column.chunks))
    try:
        table.validate(full=True)
    except pa.ArrowException:
        # Invalid UTF-8 is refused later, where the row can be named.
        for column in table.columns:
            for chunk in column.chunks:
                _view_as_binary(chunk).validate(full=True)


def _check_scales(name: str, data_type: pa.DataType) -> None:
    if isinstance(data_type, pa.DictionaryType):
        _check_scales(name, data_type.value_type)
    elif isinstance(data_type, pa.BaseExtensionType):
        _check_scales(name, data_type.storage_type)
    elif pa.types.is_decimal(data_type):
        max_scale = 76 if data_type.bit_width == 256 else 38
        if not _MIN_DECIMAL_SCALE <= data_type.scale <= max_scale:
            raise make_input_error(
                f"column {quote_value(name)} has the scale {data_type.scale}; "
                f"expected {_MIN_DECIMAL_SCALE} to {max_scale}"
            )
    for index in range(data_type.num_fields):
        _check_scales(name, data_type.field(index).type)


def measure_views(values: pa.Array) -> int:
    """Return the total length of the views in `values`. They can overlap, so a small buffer expands to any size."""
    if isinstance(values, pa.DictionaryArray):
        return measure_views(values.dictionary)
    if isinstance(values, pa.ExtensionArray):
        return measure_views(values.storage)
    if values.type not in VIEW_TYPES or len(values) == 0:
        return 0
    return int(np.frombuffer(values.buffers()[1], np.uint32, 4 * len(values), 16 * values.offset)[::4].sum())


def is_nested_type(data_type: pa.DataType) -> bool:
    if isinstance(data_type, pa.DictionaryType):
        return is_nested_type(data_type.value_type)
    if isinstance(data_type, pa.BaseExtensionType):
        return is_nested_type(data_type.storage_type)
    return pa.types.is_nested(data_type) or data_type.num_fields > 0


def _refuse_nested_columns(schema: pa.Schema) -> None:
    """The size of a body does not bound the size of its nested values, so clients convert them."""
    for field in schema:
        if is_nested_type(field.type):
            advice = "send it as JSON text, as draftmark load and the Python client do"
            raise make_input_error(f"column {quote_value(field.name)} is nested; {advice}")


def _view_as_binary(values: pa.Array) -> pa.Array:
    values.validate()
    if pa.types.is_dictionary(values.type):
        return pa.DictionaryArray.from_arrays(values.indices, _view_as_binary(values.dictionary), safe=False)
    binary_types = {pa.string(): pa.binary(), pa.large_string(): pa.large_binary()}
    return values.view(binary_types[values.type]) if values.type in binary_types else values


def _open_parquet(source: pa.NativeFile, layout: ParquetLayout) -> pyarrow.parquet.ParquetFile:
    """pyarrow's own column chunk metadata is not used: it aborts the process if it is damaged."""
    metadata = pyarrow.parquet.read_metadata(source)
    layout.refuse_concatenation(source)
    # Reading text as dictionaries is faster and keeps a long repeated value from expanding. Delta encodings lack that.
    text_paths = [
        column.path
        for index, column in enumerate(metadata.schema)
        if column.physical_type == "BYTE_ARRAY"
        and column.path == column.name
        and index not in layout.delta_text_indices
    ]
    return pyarrow.parquet.ParquetFile(
        source,
        metadata=metadata,
        read_dictionary=text_paths,
        coerce_int96_timestamp_unit="us",
        pre_buffer=False,
        page_checksum_verification=True,
    )


def read_parquet_body(body: pa.Buffer) -> pa.Table:
    source = pa.BufferReader(body)
    layout = ParquetLayout(source, check_decoded_size)
    layout.charge_schema(SchemaCharge())
    file = _open_parquet(source, layout)
    _refuse_nested_columns(file.schema_arrow)
    check_decoded_size(0, file.metadata.num_rows)
    max_page_sizes = layout.check_pages(body)
    # Each delta-encoded value can repeat up to a page of text, and each fixed-length value has its declared length.
    max_row_bytes = sum(max_page_sizes[index] for index in layout.delta_text_indices)
    max_row_bytes += sum(column.length for column in file.schema if column.physical_type == "FIXED_LEN_BYTE_ARRAY")
    batch_row_count = max(1, min(_count_batch_rows(file), _MAX_PARQUET_BATCH_BYTES // max(1, max_row_bytes)))
    if max_row_bytes or file.metadata.num_rows * file.metadata.num_columns > _MAX_INLINE_CELL_COUNT:
        check_slow_step()
    batches, size_bytes, row_count = [], 0, 0
    # Encoded values expand beyond the size of their pages, so the limit is applied again while reading.
    for batch in _read_batches(file, batch_row_count):
        size_bytes, row_count = size_bytes + batch.nbytes, row_count + batch.num_rows
        check_decoded_size(size_bytes, row_count)
        batches.append(batch)
    return pa.Table.from_batches(batches, None if batches else file.schema_arrow)


def read_parquet_file(source: pa.NativeFile) -> Iterator[pa.Table]:
    file = _open_parquet(source, ParquetLayout(source, lambda _: None))
    if file.metadata.num_rows == 0:
        yield pa.Table.from_batches([], file.schema_arrow)
    for batch in _read_batches(file, _count_batch_rows(file)):
        yield pa.Table.from_batches([batch])


class _RangeIndex(msgspec.Struct):
    name: str | None
    start: int
    stop: int
    step: int


class _PandasMetadata(msgspec.Struct):
    index_columns: list[str | _RangeIndex]


def read_range_indices(schema: pa.Schema) -> dict[str, range]:
    """Return the named indices that pandas saves only in the metadata, such as consecutive years or ids."""
    if not (text := (schema.metadata or {}).get(b"pandas")):
        return {}
    try:
        return {
            index.name: range(index.start, index.stop, index.step)
            for index in msgspec.json.decode(text, type=_PandasMetadata).index_columns[:1]
            if isinstance(index, _RangeIndex) and index.name and index.name not in schema.names
        }
    except (ValueError, RecursionError):  # Not the metadata of pandas.
        return {}


def _read_batches(file: pyarrow.parquet.ParquetFile, batch_row_count: int) -> Iterator[pa.RecordBatch]:
    row_count, ranges = 0, read_range_indices(file.schema_arrow)
    range_indices = {name: values for name, values in ranges.items() if len(values) == file.metadata.num_rows}
    for batch in file.iter_batches(batch_row_count, use_threads=False):
        validate_table(pa.Table.from_batches([batch]))
        for name, values in range_indices.items():
            batch = batch.append_column(name, pa.array(values[row_count : row_count + batch.num_rows], pa.int64()))
        row_count += batch.num_rows
        yield batch
    if row_count < file.metadata.num_rows:
        raise make_input_error(
            f"the Parquet footer declares {file.metadata.num_rows:,} rows, but the pages have {row_count:,}"
        )


def _count_batch_rows(file: pyarrow.parquet.ParquetFile) -> int:
    return _PARQUET_BATCH_CELLS // max(file.metadata.num_columns, 1)


def drop_pandas_index(table: pa.Table, omissions: set[str]) -> pa.Table:
    """Drop the column in which pandas saves the unnamed row numbers of a filtered DataFrame. Other labels are data."""
    index = table.schema.get_field_index(PANDAS_INDEX_NAME)
    if index < 0 or not pa.types.is_integer(table.schema.types[index]):
        return table
    omissions.add(f"the row labels of pandas in {PANDAS_INDEX_NAME}")
    return table.remove_column(index)
