"""Decoding of one HTTP request body."""

import dataclasses
import struct
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from email.message import Message
from functools import lru_cache

import msgspec
import pyarrow as pa

from draftmark.catalog.schema import TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.blocks import NumberedRows
from draftmark.ingest.decoding.columnar import drop_pandas_index, read_arrow_streams, read_parquet_body
from draftmark.ingest.decoding.columns import convert_table
from draftmark.ingest.decoding.delimited import read_delimited
from draftmark.ingest.decoding.limits import check_decoded_size, make_input_error, quote_value
from draftmark.ingest.decoding.ndjson import read_ndjson
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.sequence import convert_blocks

_FORMAT_NAMES = {
    "application/vnd.apache.arrow.stream": "Arrow",
    "application/vnd.apache.parquet": "Parquet",
    "text/csv": "CSV",
    "application/x-ndjson": "NDJSON",
}
_PARAMETER_NAMES = (
    "decimal date-order null epoch-unit delimiter quoting header-line empty-rows repeated-headers total-rows"
)


def decode_rows(
    schema: TableSchema,
    body: bytes,
    content_type: str,
    content_encoding: str | None = None,
    omissions: set[str] | None = None,
) -> pa.Table:
    """Return the rows of `body` with the type `schema.to_arrow()`, in one chunk, or refuse the whole batch.

    `content_type` is the whole header; its parameters set the notation. A description of each skipped line or column
    is added to `omissions`.
    """
    format_name, declared_notation = _parse_content_type(content_type)
    notation = dataclasses.replace(declared_notation)  # Decoding fills in the fields that are None.
    if schema.time_column is None:
        notation.empty_rows = notation.empty_rows or "keep"
    if omissions is not None:
        notation.omissions = omissions
    with translate_read_errors(format_name):
        buffer = _decompress_body(pa.py_buffer(body), (content_encoding or "identity").strip().lower())
        if format_name in ("Arrow", "Parquet"):
            rows = read_arrow_streams(buffer) if format_name == "Arrow" else read_parquet_body(buffer)
            return convert_table(schema, drop_pandas_index(rows, notation.omissions), notation)
        if format_name == "NDJSON" and buffer.size and buffer[-1] != ord("\n"):
            buffer = pa.py_buffer(b"".join((buffer, b"\n")))  # The last line would be converted as a block of its own.

        def read_blocks() -> Iterator[NumberedRows]:
            if format_name == "CSV":
                return read_delimited(lambda: pa.BufferReader(buffer), schema, notation)
            return read_ndjson(lambda: pa.BufferReader(buffer), schema, notation)

        return convert_blocks(
            schema,
            read_blocks,
            notation,
            lambda tables: _concatenate_tables(schema, tables),
            checks_generated_columns=False,
        )


@contextmanager
def translate_read_errors(format_name: str) -> Iterator[None]:
    try:
        yield
    except MemoryError:
        message = f"there is not enough memory to decode the {format_name} input; retry, or split it"
        raise DraftmarkError(ErrorCode.OVERLOADED, message) from None
    except (pa.ArrowException, OSError, UnicodeError, struct.error, OverflowError) as error:
        raise make_input_error(f"the input is not valid {format_name}: {str(error)[:300]}") from None


@lru_cache(maxsize=64)
def _parse_content_type(content_type: str) -> tuple[str, Notation]:
    header = Message()
    header["Content-Type"] = content_type
    format_name = _FORMAT_NAMES.get(header.get_content_type())
    if format_name is None:
        raise DraftmarkError(
            ErrorCode.INVALID_REQUEST,
            f"Content-Type {quote_value(content_type)} is not one of {', '.join(_FORMAT_NAMES)}",
        )
    return format_name, _parse_notation(header, format_name)


def _parse_notation(header: Message, format_name: str) -> Notation:
    if header.get_content_charset("utf-8") not in ("utf-8", "utf8", "us-ascii"):
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, "the charset of Content-Type must be utf-8")
    options = {name.replace("-", "_"): header.get_param(name) for name in _PARAMETER_NAMES.split()}
    try:
        return msgspec.convert(options, Notation, strict=False)
    except msgspec.ValidationError as error:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"invalid Content-Type parameter: {error}") from None


def _decompress_body(body: pa.Buffer, content_encoding: str) -> pa.Buffer:
    if content_encoding in ("gzip", "zstd"):
        decompressed = bytearray()
        with pa.CompressedInputStream(pa.BufferReader(body), content_encoding) as stream:
            while block := stream.read(1 << 20):
                decompressed += block
                check_decoded_size(len(decompressed))
        body = pa.py_buffer(decompressed)
    elif content_encoding != "identity":
        raise DraftmarkError(
            ErrorCode.INVALID_REQUEST, f"Content-Encoding {quote_value(content_encoding)} is not gzip or zstd"
        )
    check_decoded_size(body.size)
    return body


def _concatenate_tables(schema: TableSchema, tables: Iterable[pa.Table]) -> pa.Table:
    parts, row_count = [], 0
    for table in tables:
        row_count += table.num_rows
        check_decoded_size(row_count * schema.raw_row_bytes, row_count)
        parts.append(table)
    return pa.concat_tables(parts).combine_chunks() if parts else schema.to_arrow().empty_table()
