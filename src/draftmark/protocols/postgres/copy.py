"""COPY (query) TO STDOUT, in the text, CSV and binary formats."""

import re
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from datetime import tzinfo
from itertools import chain
from typing import Any, TypeAlias

import pyarrow as pa

from draftmark.protocols.postgres.backend import encode_command_complete, encode_message
from draftmark.protocols.postgres.data_rows import RowEncoder
from draftmark.protocols.postgres.errors import PostgresError, SqlState
from draftmark.protocols.postgres.executor import QUERY_KEYWORDS
from draftmark.protocols.postgres.results import Result
from draftmark.protocols.postgres.statements import Statement
from draftmark.protocols.postgres.values import encode_value

_COPY_DATA = b"d"
_BINARY_HEADER = b"PGCOPY\n\xff\r\n\0" + bytes(8)
_STATEMENT = re.compile(r"copy\s*\((?P<query>.*)\)\s*+to\s++stdout\b(?P<options>.{0,1000})", re.IGNORECASE | re.DOTALL)
_OPTION = re.compile(
    r"""(?:format\s+)?["']?(?P<format>binary|csv|text)\b["']?
      | (?P<header>header)\b(?:\s+(?:true|on|1|(?P<no_header>false|off|0))\b)?
      | delimiter\s+(?:as\s+)?'(?P<delimiter>[\t,;|])' | null\s+(?:as\s+)?'(?P<null>[^'"\t,;|\r\n]*)'
      | with\b | [\s(),]+ | (?P<other>\S+)""",
    re.IGNORECASE | re.VERBOSE,
)
_TEXT_ESCAPES = {b"\b": b"b", b"\f": b"f", b"\n": b"n", b"\r": b"r", b"\t": b"t", b"\v": b"v"}

_Rows: TypeAlias = pa.Table | Sequence[Sequence[Any]]


@dataclass(frozen=True)
class Copy:
    query: Statement
    format: str
    has_header: bool
    delimiter: bytes
    null: bytes


def parse_copy(sql: str) -> Copy:
    match = _STATEMENT.fullmatch(sql)
    if match is None or (query := Statement((match["query"],), ())).keyword not in QUERY_KEYWORDS:
        message = "COPY is supported only as COPY (SELECT ...) TO STDOUT; use `draftmark load` to store rows"
        raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, message)
    options = {item.lastgroup: item[item.lastgroup] for item in _OPTION.finditer(match["options"]) if item.lastgroup}
    if "other" in options:
        message = "the options of COPY are FORMAT, HEADER, NULL, and DELIMITER with a tab, comma, semicolon or |"
        raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, message)
    format_name = options.get("format", "text").lower()
    options = ({"delimiter": ",", "null": ""} if format_name == "csv" else {"delimiter": "\t", "null": "\\N"}) | options
    return Copy(query, format_name, "header" in options, options["delimiter"].encode(), options["null"].encode())


class _BinaryEncoder(RowEncoder):
    """A row of the binary format is the body of a DataRow."""

    message_type = _COPY_DATA


def _encode_binary(result: Result, chunks: Iterable[_Rows], time_zone: tzinfo) -> Iterator[bytes]:
    encoder = _BinaryEncoder(result.columns, [1] * len(result.columns), result.constants, time_zone)
    parts = chain(map(encoder.encode_chunk, chunks), [encode_message(_COPY_DATA, b"\xff\xff")])
    first = next(parts)  # Drivers expect the header in the same message as the first row.
    yield _COPY_DATA + (int.from_bytes(first[1:5]) + len(_BINARY_HEADER)).to_bytes(4) + _BINARY_HEADER + first[5:]
    yield from parts


def _encode_lines(copy: Copy, result: Result, chunks: Iterable[_Rows], time_zone: tzinfo) -> Iterator[bytes]:
    is_csv = copy.format == "csv"
    special = re.compile((rb'^\\\.$|["\r\n%b]' if is_csv else rb"[\\\b\f\n\r\t\v%b]") % copy.delimiter)

    def escape_value(value: bytes | None) -> bytes:
        if value is None:
            return copy.null
        if not is_csv:
            return special.sub(lambda match: b"\\" + _TEXT_ESCAPES.get(match[0], match[0]), value)
        return b'"' + value.replace(b'"', b'""') + b'"' if value == copy.null or special.search(value) else value

    def encode_line(values: Iterable[bytes | None]) -> bytes:
        return encode_message(_COPY_DATA, copy.delimiter.join(map(escape_value, values)) + b"\n")

    def encode_row(row: Sequence[Any]) -> bytes:
        pairs = zip((*row, *result.constants), result.columns, strict=True)
        return encode_line(
            None if value is None else encode_value(value, oid, False, time_zone) for value, (_, oid) in pairs
        )

    if copy.has_header:
        yield encode_line(column.name.encode() for column in result.columns)
    for rows in chunks:
        if isinstance(rows, pa.Table):
            rows = list(zip(*(column.to_pylist() for column in rows.columns), strict=True))
        yield b"".join(map(encode_row, rows))


def encode_copy(copy: Copy, result: Result, chunks: Iterable[_Rows], time_zone: tzinfo) -> Iterator[bytes]:
    """Yield every message of the response. `chunks` are the rows of `result`."""
    is_binary, column_count = copy.format == "binary", len(result.columns)
    yield b"".join(result.notices)
    yield encode_message(b"H", bytes([is_binary]) + column_count.to_bytes(2) + is_binary.to_bytes(2) * column_count)
    yield from (
        _encode_binary(result, chunks, time_zone) if is_binary else _encode_lines(copy, result, chunks, time_zone)
    )
    yield encode_message(b"c") + encode_command_complete(f"COPY {len(result.rows)}")
