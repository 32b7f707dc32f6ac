"""Newline-delimited JSON: Arrow's parser for uniform rows, and a line-by-line parser for the rest and for errors."""

import codecs
import json
from collections.abc import Iterator
from typing import Any

import pyarrow as pa
import pyarrow.json

from draftmark.column_types import ColumnType
from draftmark.errors import DraftmarkError
from draftmark.ingest.decoding.columns import match_columns, normalize_name
from draftmark.ingest.decoding.delimited import BLOCK_BYTES, NumberedRows, StreamOpener
from draftmark.ingest.decoding.limits import (
    MAX_INPUT_COLUMNS,
    check_decoded_size,
    check_slow_step,
    make_input_error,
    quote_value,
)
from draftmark.schema import Column, TableSchema
from draftmark.storage_types import ARROW_TYPES, StorageType


class _Members(list[tuple[str, Any]]):
    """The members of a JSON object, duplicates included."""


# Numbers stay as written, so that no digit is lost.
_DECODER = json.JSONDecoder(object_pairs_hook=_Members, parse_int=str, parse_float=str, parse_constant=str)


def read_ndjson(open_stream: StreamOpener, schema: TableSchema | None) -> Iterator[NumberedRows]:
    row_count = 0
    for block in _split_blocks(open_stream):
        rows = _parse_uniform_block(block, schema) if schema is not None else None
        if rows is None:
            rows = _parse_lines(block, schema, row_count)
        yield rows, range(row_count + 1, row_count + rows.num_rows + 1)
        row_count += rows.num_rows


def _split_blocks(open_stream: StreamOpener) -> Iterator[bytes]:
    with open_stream() as stream:
        pending = stream.read(3).removeprefix(codecs.BOM_UTF8)
        while data := stream.read(BLOCK_BYTES):
            block, _, pending = (pending + data).rpartition(b"\n")
            if len(pending) > BLOCK_BYTES:
                raise make_input_error(f"an NDJSON line exceeds {BLOCK_BYTES >> 20} MiB")
            if block:
                yield block
        if pending:
            yield pending


def _get_json_type(column: Column) -> pa.DataType:
    if column.type is ColumnType.NUMERIC:
        return pa.decimal128(38, column.scale)
    if column.storage_type in (StorageType.BIGINT, StorageType.DOUBLE):
        return ARROW_TYPES[column.storage_type]
    return pa.bool_() if column.type is ColumnType.BOOLEAN else pa.string()


def _parse_uniform_block(block: bytes, schema: TableSchema) -> pa.Table | None:
    line_count = block.count(b"\n") + 1
    # Arrow reads a top-level null as a row, or crashes on it, and allocates every column for every row.
    if not block.startswith(b"{") or block.count(b"\n{") + 1 != line_count:
        return None
    check_decoded_size(block.count(b"{") * schema.raw_row_bytes)
    json_schema = pa.schema([(column.name, _get_json_type(column)) for column in schema.columns])
    try:
        rows = pyarrow.json.read_json(
            pa.BufferReader(block),
            pyarrow.json.ReadOptions(use_threads=False, block_size=len(block) + 1),
            pyarrow.json.ParseOptions(explicit_schema=json_schema, unexpected_field_behavior="error"),
        )
    except pa.ArrowException:
        return None
    return rows if rows.num_rows == line_count else None


def _parse_lines(block: bytes, schema: TableSchema | None, row_offset: int) -> pa.Table:
    """Return every value as text, to be converted as CSV values are."""
    check_slow_step()
    lines = [line for line in block.splitlines() if line.strip()]
    columns: dict[str, list[bytes | None]] = {}
    keys: list[str] | None = None
    names: list[str] = []
    for index, line in enumerate(lines):
        row_name = f"row {row_offset + index + 1}"
        try:
            # Invalid UTF-8 passes through, so that the conversion names its column.
            members = _DECODER.decode(line.decode(errors="surrogateescape"))
        except (ValueError, RecursionError) as error:
            raise make_input_error(
                f"{row_name} is not valid JSON ({error}); expected one object on each line, got {quote_value(line)}"
            ) from None
        if not isinstance(members, _Members):
            raise make_input_error(f"{row_name} is not a JSON object; expected one object on each line")
        if keys != (keys := [key for key, _ in members]):
            try:
                names = match_columns(schema, keys) if schema is not None else [normalize_name(key) for key in keys]
            except DraftmarkError as error:
                raise DraftmarkError(error.code, f"{row_name}: {error}") from None
        for name, (_, value) in zip(names, members, strict=True):
            if isinstance(value, list):
                raise make_input_error(f'{row_name}, column "{name}": arrays and objects cannot be stored')
            if name not in columns:
                check_decoded_size(8 * len(lines) * (len(columns) + 1))
                if len(columns) == MAX_INPUT_COLUMNS:
                    raise make_input_error(f"{row_name}: the input has more than {MAX_INPUT_COLUMNS} columns")
                columns[name] = [None] * len(lines)
            if value is not None:
                text = json.dumps(value) if isinstance(value, bool) else value
                columns[name][index] = text.encode(errors="surrogatepass")
    if schema is not None and not columns:
        columns[schema.columns[0].name] = [None] * len(lines)
    return pa.table({name: pa.array(values, pa.binary()).view(pa.string()) for name, values in columns.items()})
