"""JSON objects, one on each line or in an array: Arrow parses uniform rows, and Python the rest and the errors."""

import codecs
import json
import re
from collections.abc import Iterator
from itertools import starmap
from typing import Any, Protocol

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.json

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.catalog.storage_types import ARROW_TYPES, StorageType
from draftmark.errors import DraftmarkError
from draftmark.ingest.decoding.blocks import NumberedRows, StreamOpener, TextKind, create_text_field
from draftmark.ingest.decoding.delimited import BLOCK_BYTES
from draftmark.ingest.decoding.limits import (
    MAX_INPUT_COLUMNS,
    check_decoded_size,
    check_slow_step,
    make_input_error,
    quote_value,
)
from draftmark.ingest.decoding.names import find_excluded_names, match_columns
from draftmark.ingest.decoding.notation import Notation


class Members(list[tuple[str, Any]]):
    """The members of a JSON object, duplicates included."""


class _Number(str):
    """A JSON number as written, so that no digit is lost."""

    __slots__ = ()


_DECODER = json.JSONDecoder(object_pairs_hook=Members, parse_int=_Number, parse_float=_Number, parse_constant=_Number)
_ARRAY_START_PATTERN = re.compile(rb"\s*\[")
_SEPARATOR_PATTERN = re.compile(r"\s*+([\[,])\s*")
MAX_ARRAY_BYTES = 128 << 20
_MAX_DEPTH = 100
_TINY_NUMBER_PATTERN = r":\s*-?([\d.]+[eE]-0*[1-9]\d\d|0\.0{200})"  # Every number that a double rounds to zero.


class MemberSelector(Protocol):
    def select_members(self, members: Members) -> Members:
        """Return what replaces the members of one object."""

    def parse_block(self, block: bytes) -> pa.Table | None:
        """Return the selected members of all lines, or None if they need `select_members`."""


def read_ndjson(
    open_stream: StreamOpener, schema: TableSchema | None, notation: Notation, selector: MemberSelector | None = None
) -> Iterator[NumberedRows]:
    row_count = 0
    for block in _split_blocks(open_stream):
        rows = None
        if schema is not None and not notation.excluded_names:
            rows = selector.parse_block(block) if selector else parse_uniform_block(block, schema)
        if rows is None:
            rows = _parse_lines(block, schema, notation, row_count, selector)
        yield rows, range(row_count + 1, row_count + rows.num_rows + 1)
        row_count += rows.num_rows


def _split_blocks(open_stream: StreamOpener) -> Iterator[bytes]:
    with open_stream() as stream:
        pending, data = b"", stream.read(BLOCK_BYTES).removeprefix(codecs.BOM_UTF8)
        if _ARRAY_START_PATTERN.match(data):
            stream = pa.BufferReader(_convert_array_to_lines(data, stream))
            data = stream.read(BLOCK_BYTES)
        while data:
            block, _, pending = (pending + data).rpartition(b"\n")
            if len(pending) > BLOCK_BYTES:
                raise make_input_error(f"an NDJSON line exceeds {BLOCK_BYTES >> 20} MiB")
            if block:
                yield block
            data = stream.read(BLOCK_BYTES)
        if pending:
            yield pending


def _convert_array_to_lines(first_block: bytes, stream: pa.NativeFile) -> bytearray:
    """Return one line for each item of the JSON array that starts in `first_block` and continues in `stream`."""
    check_slow_step()
    data = bytearray(first_block)
    while block := stream.read(BLOCK_BYTES):
        data += block
        if len(data) > MAX_ARRAY_BYTES:
            raise make_input_error(f"a JSON array exceeds {MAX_ARRAY_BYTES >> 20} MiB; write one object on each line")
    text, lines = data.decode("latin-1"), bytearray()  # Latin-1 keeps the offsets of the bytes.
    separator, window = _SEPARATOR_PATTERN.match(text), text[:BLOCK_BYTES]
    row_count = stop = window_start = 0
    while separator and separator[1] == ("," if lines else "[") and text.startswith("{", start := separator.end()):
        row_count += 1
        if start - window_start > BLOCK_BYTES // 2:  # The window bounds the memory that parsing one item takes.
            window_start, window = start, text[start : start + BLOCK_BYTES]
        try:
            stop = window_start + _DECODER.raw_decode(window, start - window_start)[1]
        except (ValueError, RecursionError):
            raise make_input_error(f"row {row_count} is not valid JSON, or exceeds {BLOCK_BYTES >> 21} MiB") from None
        lines += data[start:stop].translate(None, b"\r\n") + b"\n"
        separator = _SEPARATOR_PATTERN.match(text, stop)
    if "".join(text[stop:].split(maxsplit=2)) != ("]" if lines else "[]"):
        raise make_input_error(
            f"row {row_count + 1} is not a JSON object; expected one on each line, or one array of them"
        )
    return lines


def _get_json_type(column: Column, numeric_type: pa.DataType) -> pa.DataType:
    if column.type is ColumnType.NUMERIC:
        return numeric_type
    if column.storage_type in (StorageType.BIGINT, StorageType.DOUBLE):
        return ARROW_TYPES[column.storage_type]
    return pa.bool_() if column.type is ColumnType.BOOLEAN else pa.string()


def parse_uniform_block(block: bytes, schema: TableSchema, ignores_unknown: bool = False) -> pa.Table | None:
    line_count = block.count(b"\n") + 1
    # Arrow reads a top-level null as a row, or crashes on it, and allocates every column for every row.
    if not block.startswith(b"{") or block.count(b"\n{") + 1 != line_count:
        return None
    check_decoded_size(block.count(b"{") * schema.raw_row_bytes)
    # Arrow's parser of decimals reads out of bounds. A double identifies every number of up to 15 digits.
    keys = "|".join(re.escape(column.name) for column in schema.columns if column.type is ColumnType.NUMERIC)
    if keys and _has_match(block, rf'({keys}|\\[^"]*)"\s*:\s*-?[\d.]{{16}}'):
        return None
    rows = _read_json(block, schema, pa.float64(), ignores_unknown)
    if rows is None and keys:
        rows = _read_json(block, schema, pa.string(), ignores_unknown)
    if rows is None or rows.num_rows != line_count:
        return None
    has_zero = any(pc.any(pc.equal(values, 0.0)).as_py() for values in rows.columns if values.type == pa.float64())
    return None if has_zero and _has_match(block, _TINY_NUMBER_PATTERN) else rows


def _has_match(block: bytes, pattern: str) -> bool:
    return pc.match_substring_regex(pa.scalar(block), pattern).as_py()


def _read_json(block: bytes, schema: TableSchema, numeric_type: pa.DataType, ignores_unknown: bool) -> pa.Table | None:
    behavior = "ignore" if ignores_unknown else "error"
    json_schema = pa.schema([(column.name, _get_json_type(column, numeric_type)) for column in schema.columns])
    try:
        return pyarrow.json.read_json(
            pa.BufferReader(block),
            pyarrow.json.ReadOptions(use_threads=False, block_size=len(block) + 1),
            pyarrow.json.ParseOptions(explicit_schema=json_schema, unexpected_field_behavior=behavior),
        )
    except pa.ArrowException:
        return None


def _parse_lines(
    block: bytes,
    schema: TableSchema | None,
    notation: Notation,
    row_offset: int,
    selector: MemberSelector | None,
) -> pa.Table:
    """Return every value as text, to be converted as CSV values are."""
    check_slow_step()
    lines = [line for line in block.splitlines() if line.strip()]
    columns: dict[str, list[bytes | None]] = {}
    keys: list[str] | None = None
    names: list[str | None] = []
    string_names: set[str] = set()
    fraction_indices: dict[str, list[int]] = {}
    for index, line in enumerate(lines):
        row_name = f"row {row_offset + index + 1}"
        try:
            # Invalid UTF-8 passes through, so that the conversion names its column.
            members = _DECODER.decode(line.decode(errors="surrogateescape"))
        except (ValueError, RecursionError) as error:
            raise make_input_error(
                f"{row_name} is not valid JSON ({error}); expected one object on each line, got {quote_value(line)}"
            ) from None
        if not isinstance(members, Members):
            raise make_input_error(f"{row_name} is not a JSON object; expected one object on each line")
        if selector:
            members = selector.select_members(members)
        if keys != (keys := [key for key, _ in members]):
            try:
                names = _match_keys(keys, schema, notation)
            except DraftmarkError as error:
                raise DraftmarkError(error.code, f"{row_name}: {error}") from None
        for name, (_, value) in zip(names, members, strict=True):
            if name is None:
                continue
            if name not in columns:
                check_decoded_size(8 * len(lines) * (len(columns) + 1))
                if len(columns) == MAX_INPUT_COLUMNS:
                    raise make_input_error(f"{row_name}: the input has more than {MAX_INPUT_COLUMNS} columns")
                columns[name] = [None] * len(lines)
            if value is not None:
                if type(value) not in (_Number, bool) and value != notation.null:
                    string_names.add(name)
                elif type(value) is _Number and "." in value and value != notation.null:
                    fraction_indices.setdefault(name, []).append(index)
                text = value if isinstance(value, str) else _format_json(value)
                columns[name][index] = text.encode(errors="surrogatepass")
    if schema is not None and not columns:
        columns[schema.columns[0].name] = [None] * len(lines)
    for name, indices in fraction_indices.items():
        if schema is not None and schema.get_column(name).storage_type in (StorageType.BIGINT, StorageType.DOUBLE):
            for index in indices:
                number = columns[name][index] or b""
                if name in string_names or b"E+" in number:  # As text, 1.23E+11 is a number that Excel has rounded.
                    columns[name][index] = _remove_decimal_point(number)
    kinds = {name: TextKind.JSON_STRING if name in string_names else TextKind.JSON_LITERAL for name in columns}
    arrays = [pa.array(values, pa.binary()).view(pa.string()) for values in columns.values()]
    return pa.Table.from_arrays(arrays, schema=pa.schema(starmap(create_text_field, kinds.items())))


def _remove_decimal_point(number: bytes) -> bytes:
    """Return 1789e-3 for 1.789, which has one reading whatever the decimal mark of the strings in its column."""
    match = re.fullmatch(rb"(-?\d+)\.(\d+)(?:[eE]([-+]?\d{1,100}))?", number)
    return b"%b%be%d" % (match[1], match[2], int(match[3] or 0) - len(match[2])) if match else number


def _match_keys(keys: list[str], schema: TableSchema | None, notation: Notation) -> list[str | None]:
    """Return the column name for each key, or None if it is excluded."""
    excluded = find_excluded_names(keys, schema, notation)
    included = [key for key in keys if key not in excluded]
    names = (
        [key.encode(errors="replace").decode() for key in included]
        if schema is None
        else match_columns(schema, included)
    )
    return list(map(dict(zip(included, names, strict=True)).get, keys))


def _format_json(value: Any, depth: int = 0) -> str:
    """Return compact JSON text."""
    if depth > _MAX_DEPTH:
        raise make_input_error(f"a JSON value is nested more than {_MAX_DEPTH} levels deep")
    if isinstance(value, Members):
        return "{" + ",".join(f"{_format_json(key)}:{_format_json(item, depth + 1)}" for key, item in value) + "}"
    if isinstance(value, list):
        return "[" + ",".join(_format_json(item, depth + 1) for item in value) + "]"
    return value if isinstance(value, _Number) else json.dumps(value, ensure_ascii=False)
