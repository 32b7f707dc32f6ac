"""The Parquet files in which a backup holds rows: with public column names and types, and a checksum on each page."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import chain

import pyarrow as pa
import pyarrow.parquet as pq

from draftmark.arrays.table_sizes import combine_column, measure_row_texts, split_by_bytes
from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.column_values import decode_values, encode_values
from draftmark.catalog.schema import Column, TableSchema

ROW_GROUP_BYTES = 16 << 20  # Of decoded values. A restore inserts each row group as one batch.
MAX_FILE_BYTES = 32 << 20  # A file ends with the row group that takes it past this size. Nodes hold whole files.


def encode_parquet_files(schema: TableSchema, chunks: Iterable[pa.Table]) -> Iterator[tuple[pa.Buffer, int]]:
    """Yield each file and its row count."""
    columns = [column for column in schema.columns if not column.is_dropped]
    arrow_schema = pa.schema([(column.public_name, column.arrow_type) for column in columns])
    text_names = [column.public_name for column in columns if column.type is ColumnType.TEXT]
    row_groups = chain.from_iterable(map(_split_rows, chunks))
    for first_rows in row_groups:
        output, row_count = pa.BufferOutputStream(), 0
        with pq.ParquetWriter(
            output, arrow_schema, compression="zstd", use_dictionary=text_names, write_page_checksum=True
        ) as writer:
            for rows in chain([first_rows], row_groups):
                row_count += rows.num_rows
                arrays = [decode_values(column, rows[column.name].combine_chunks()) for column in columns]
                writer.write_table(pa.Table.from_arrays(arrays, schema=arrow_schema))
                if output.tell() >= MAX_FILE_BYTES:
                    break
        yield output.getvalue(), row_count


def _split_rows(rows: pa.Table) -> Iterator[pa.Table]:
    texts = [combine_column(column) for column in rows.columns if pa.types.is_dictionary(column.type)]
    for start, stop in split_by_bytes(8 * rows.num_columns + measure_row_texts(texts, rows.num_rows), ROW_GROUP_BYTES):
        yield rows.slice(start, stop - start)


def read_batch(schema: TableSchema, file: pa.NativeFile, start_row: int) -> tuple[str, pa.Table]:
    """Return an identifier within the file, and rows of one row group from `start_row`, as `schema.to_arrow()`.

    A column that was added after the file was written is NULL.
    """
    public = schema.to_public()
    metadata, index = pq.read_metadata(file), 0
    while index < metadata.num_row_groups and start_row >= (row_count := metadata.row_group(index).num_rows):
        start_row -= row_count
        index += 1
    stored = public.columns[: metadata.num_columns]
    max_row_count = 2 * ROW_GROUP_BYTES // (8 * len(schema.columns))  # Added and dropped columns take memory too.
    rows = _read_row_group(stored, file, metadata, index)
    if schema.origin is None or schema.origin.restore_id:  # Version 0.3.0 stored each row group as one batch.
        rows = rows.slice(start_row, max_row_count)
    arrays = [encode_values(each, values.combine_chunks()) for each, values in zip(stored, rows.columns, strict=True)]
    arrays += [pa.nulls(rows.num_rows, arrow_type) for arrow_type in public.to_arrow().types[len(arrays) :]]
    batch_id = f"{index}/{start_row}" if start_row else str(index)
    return batch_id, schema.convert_public_rows(pa.Table.from_arrays(arrays, schema=public.to_arrow()))


def clear_generated_values(schema: TableSchema, rows: pa.Table) -> pa.Table:
    """Return the result of `read_batch` as an insert stores it: with NULL in each generated column."""
    for name in schema.generated_columns:
        rows = rows.set_column(rows.schema.get_field_index(name), name, pa.nulls(rows.num_rows, rows[name].type))
    return rows


def _read_row_group(columns: Sequence[Column], file: pa.NativeFile, metadata: pq.FileMetaData, index: int) -> pa.Table:
    """Raise ValueError for invalid rows. In format 1, no checksum covers the footer and the page headers."""
    if index >= metadata.num_row_groups:
        raise ValueError("the file has fewer rows than the index lists")
    expected_schema = pa.schema([(column.name, column.arrow_type) for column in columns])
    if not columns or metadata.schema.to_arrow_schema() != expected_schema:
        raise ValueError("the file's columns differ from those in the index, so one of the two is damaged")
    text_indices = [position for position, column in enumerate(columns) if column.type is ColumnType.TEXT]
    reader = pq.ParquetFile(
        file, metadata=metadata, read_dictionary=text_indices, pre_buffer=True, page_checksum_verification=True
    )
    rows = reader.read_row_group(index, use_threads=False)
    rows.validate(full=True)  # Kernels do not check dictionary indices.
    if rows.num_rows != (expected_count := metadata.row_group(index).num_rows):
        raise ValueError(f"row group {index} has {rows.num_rows} rows, expected {expected_count}")
    return rows
