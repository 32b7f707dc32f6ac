"""Arrow streams and Parquet files. Declared sizes are checked before anything is decompressed."""

import struct
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.parquet

from draftmark.ingest.decoding.limits import check_decoded_size, make_input_error

_PARQUET_BATCH_CELLS = 1 << 20


def read_arrow_stream(body: pa.Buffer) -> pa.Table:
    """Return a table that refers to `body` without copying it."""
    size_bytes = 0
    for message in pa.ipc.MessageReader.open_stream(body):
        if message.type in ("record batch", "dictionary"):
            size_bytes += _measure_decompressed_size(message)
            check_decoded_size(size_bytes)
    table = pa.ipc.open_stream(body, options=pa.ipc.IpcReadOptions(use_threads=False)).read_all()
    check_decoded_size(size_bytes, table.num_rows)
    for column in table.columns:
        for chunk in column.chunks:
            # Offsets and indices come from the client. UTF-8 is checked later, where the row can be named.
            _view_as_binary(chunk).validate(full=True)
    return table


def _view_as_binary(values: pa.Array) -> pa.Array:
    values.validate()
    if pa.types.is_dictionary(values.type):
        return pa.DictionaryArray.from_arrays(values.indices, _view_as_binary(values.dictionary), safe=False)
    binary_types = {pa.string(): pa.binary(), pa.large_string(): pa.large_binary()}
    return values.view(binary_types[values.type]) if values.type in binary_types else values


def _measure_decompressed_size(message: pa.ipc.Message) -> int:
    """Sum the length prefixes of a message's compressed buffers, which pyarrow does not expose.

    The field indices are those of Message.fbs in the Arrow format. Arrow has already verified the flatbuffer.
    """
    metadata = memoryview(message.metadata)

    def follow_offset(position: int) -> int:
        return position + struct.unpack_from("<I", metadata, position)[0]

    def find_field(table: int, field_index: int) -> int:
        vtable = table - struct.unpack_from("<i", metadata, table)[0]
        entry = 4 + 2 * field_index
        if table == 0 or entry >= struct.unpack_from("<H", metadata, vtable)[0]:
            return 0
        offset = struct.unpack_from("<H", metadata, vtable + entry)[0]
        return follow_offset(table + offset) if offset else 0

    record_batch = find_field(follow_offset(0), 2)
    if message.type == "dictionary":
        record_batch = find_field(record_batch, 1)
    buffers, is_compressed = find_field(record_batch, 2), find_field(record_batch, 3) != 0
    if not buffers:
        return 0
    size_bytes = 0
    for index in range(struct.unpack_from("<I", metadata, buffers)[0]):
        offset, length = struct.unpack_from("<QQ", metadata, buffers + 4 + 16 * index)
        size_bytes += max(length, struct.unpack_from("<q", message.body, offset)[0] if is_compressed and length else 0)
    return size_bytes


def _open_parquet(source: pa.NativeFile) -> pyarrow.parquet.ParquetFile:
    metadata = pyarrow.parquet.read_metadata(source)
    for column in metadata.schema:
        if column.max_repetition_level:
            raise make_input_error(f'column "{column.path}": lists and maps cannot be stored')
    # Reading text as dictionaries is faster, and keeps a long repeated value from expanding.
    text_paths = [column.path for column in metadata.schema if column.physical_type == "BYTE_ARRAY"]
    return pyarrow.parquet.ParquetFile(
        source, metadata=metadata, read_dictionary=text_paths, coerce_int96_timestamp_unit="us"
    )


def read_parquet_body(body: pa.Buffer) -> pa.Table:
    file = _open_parquet(pa.BufferReader(body))
    # Column chunk metadata is not read here: pyarrow aborts the process if it is damaged.
    groups = [file.metadata.row_group(index) for index in range(file.num_row_groups)]
    check_decoded_size(sum(group.total_byte_size for group in groups), file.metadata.num_rows)
    batches, size_bytes, row_count = [], 0, 0
    # The footer's sizes are only a claim, so the limit is applied again while reading.
    for batch in _read_batches(file):
        size_bytes, row_count = size_bytes + batch.nbytes, row_count + batch.num_rows
        check_decoded_size(size_bytes, row_count)
        batches.append(batch)
    return drop_pandas_index(pa.Table.from_batches(batches, file.schema_arrow))


def read_parquet_file(source: pa.NativeFile) -> Iterator[pa.Table]:
    file = _open_parquet(source)
    if file.metadata.num_rows == 0:
        yield drop_pandas_index(file.schema_arrow.empty_table())
    for batch in _read_batches(file):
        yield drop_pandas_index(pa.Table.from_batches([batch]))


def _read_batches(file: pyarrow.parquet.ParquetFile) -> Iterator[pa.RecordBatch]:
    return file.iter_batches(_PARQUET_BATCH_CELLS // max(file.metadata.num_columns, 1), use_threads=False)


def drop_pandas_index(table: pa.Table) -> pa.Table:
    """Drop the column in which pandas saves the unnamed row labels of a filtered DataFrame."""
    return table.drop_columns([name for name in table.column_names if name == "__index_level_0__"])
