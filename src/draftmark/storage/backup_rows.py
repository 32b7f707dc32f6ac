"""The Parquet files in which a backup holds rows: with public column names and types, and a checksum on each page."""

from collections.abc import Iterable, Iterator

import pyarrow as pa
import pyarrow.parquet as pq

from draftmark.column_types import ColumnType
from draftmark.column_values import decode_values, encode_values
from draftmark.schema import TableSchema
from draftmark.table_sizes import combine_column, measure_row_texts, split_by_bytes

ROW_GROUP_BYTES = 16 << 20  # Of decoded values. A restore inserts each row group as one batch.


def encode_parquet(schema: TableSchema, chunks: Iterable[pa.Table]) -> tuple[pa.Buffer, int]:
    """Return the file and its row count."""
    columns = [column for column in schema.columns if not column.is_dropped]
    arrow_schema = pa.schema([(column.public_name, column.arrow_type) for column in columns])
    output, row_count = pa.BufferOutputStream(), 0
    text_names = [column.public_name for column in columns if column.type is ColumnType.TEXT]
    with pq.ParquetWriter(
        output, arrow_schema, compression="zstd", use_dictionary=text_names, write_page_checksum=True
    ) as writer:
        for chunk in chunks:
            row_count += chunk.num_rows
            for rows in _split_rows(chunk):
                arrays = [decode_values(column, rows[column.name].combine_chunks()) for column in columns]
                writer.write_table(pa.Table.from_arrays(arrays, schema=arrow_schema))
    return output.getvalue(), row_count


def _split_rows(rows: pa.Table) -> Iterator[pa.Table]:
    texts = [combine_column(column) for column in rows.columns if pa.types.is_dictionary(column.type)]
    for start, stop in split_by_bytes(8 * rows.num_columns + measure_row_texts(texts, rows.num_rows), ROW_GROUP_BYTES):
        yield rows.slice(start, stop - start)


def read_row_group(schema: TableSchema, file: pa.NativeFile, index: int) -> pa.Table:
    """Return rows of the type `schema.to_arrow()`. A column that was added after the file was written is NULL."""
    public = schema.to_public()
    metadata = pq.read_metadata(file)
    stored = public.columns[: metadata.num_columns]
    text_indices = [position for position, column in enumerate(stored) if column.type is ColumnType.TEXT]
    reader = pq.ParquetFile(
        file, metadata=metadata, read_dictionary=text_indices, pre_buffer=True, page_checksum_verification=True
    )
    rows = reader.read_row_group(index, use_threads=False)
    arrays = [encode_values(each, values.combine_chunks()) for each, values in zip(stored, rows.columns, strict=True)]
    arrays += [pa.nulls(rows.num_rows, arrow_type) for arrow_type in public.to_arrow().types[len(arrays) :]]
    return schema.convert_public_rows(pa.Table.from_arrays(arrays, schema=public.to_arrow()))
