"""COPY (query) TO STDOUT, in the text, CSV and binary formats."""

import re
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from datetime import tzinfo
from typing import Any, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.arrays.table_sizes import MAX_SLICE_BYTES, combine_column, slice_table
from draftmark.protocols.postgres.backend import encode_command_complete, encode_message
from draftmark.protocols.postgres.data_rows import RowEncoder, format_floats, wrap_as_binary
from draftmark.protocols.postgres.errors import PostgresError, SqlState
from draftmark.protocols.postgres.executor import QUERY_KEYWORDS
from draftmark.protocols.postgres.results import Result
from draftmark.protocols.postgres.statements import Statement
from draftmark.protocols.postgres.types import ResultColumn
from draftmark.protocols.postgres.values import encode_value
from draftmark.sql.parsing.tokens import tokenize_text

_COPY_DATA = b"d"
_BINARY_HEADER = b"PGCOPY\n\xff\r\n\0" + bytes(8)
_STATEMENT = re.compile(
    r"""copy\s*+(?:\((?P<query>.*)\)|(?P<table>(?:[\w.]++|"[^"]*+")++)\s*+(?:\((?P<columns>(?:[\w\s,]++|"[^"]*+")++)\))?)
      \s*+to\s++stdout\b(?P<options>.{0,1000})""",
    re.IGNORECASE | re.DOTALL | re.VERBOSE,
)
_OPTION = re.compile(
    r"""(?:format\s+)?["']?(?P<format>binary|csv|text)\b["']?
      | (?P<header>header)\b(?:\s+["']?(?:true|on|1|(?P<no_header>false|off|0))\b["']?)?
      | delimiter\s+(?:as\s+)?'(?P<delimiter>[\t,;|])' | null\s+(?:as\s+)?'(?P<null>[^'"\t,;|\r\n]*)'
      | with\b | [\s(),]+ | (?P<other>\S+)""",
    re.IGNORECASE | re.VERBOSE,
)
_STRING = re.compile(r"(?P<escaped>\be'(?:[^'\\]|\\.)*+')|'[^']*+'", re.IGNORECASE | re.DOTALL)
_MAYBE_SPECIAL = r'[\x00-\x1f"\\,;|]'
_TEXT_ESCAPES = {b"\b": b"b", b"\f": b"f", b"\n": b"n", b"\r": b"r", b"\t": b"t", b"\v": b"v"}

_Rows: TypeAlias = pa.Table | Sequence[Sequence[Any]]


@dataclass(frozen=True)
class Copy:
    query: Statement
    format: str
    has_header: bool
    delimiter: bytes
    null: bytes


def _expand_escapes(match: re.Match[str]) -> str:
    return f"'{tokenize_text(match[0])[0].text}'" if match["escaped"] else match[0]


def parse_copy(sql: str) -> Copy:
    match = _STATEMENT.fullmatch(sql)
    sql = (match and (match["query"] or f"SELECT {match['columns'] or '*'} FROM {match['table']}")) or ""
    if match is None or (query := Statement((sql,), ())).keyword not in QUERY_KEYWORDS:
        message = "COPY is supported only as COPY (SELECT ...) TO STDOUT; use `draftmark load` to store rows"
        raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, message)
    items = _OPTION.finditer(_STRING.sub(_expand_escapes, match["options"]))
    options = {item.lastgroup: item[item.lastgroup] for item in items if item.lastgroup}
    if "other" in options:
        message = "the options of COPY are FORMAT, HEADER, NULL, and DELIMITER with a tab, comma, semicolon or |"
        raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, message)
    format_name = options.get("format", "text").lower()
    options = ({"delimiter": ",", "null": ""} if format_name == "csv" else {"delimiter": "\t", "null": "\\N"}) | options
    return Copy(query, format_name, "header" in options, options["delimiter"].encode(), options["null"].encode())


class _BinaryEncoder(RowEncoder):
    """A row of the binary format is the body of a DataRow."""

    message_type = _COPY_DATA


class CopyEncoder:
    """Encodes the response to a COPY, whose rows are passed to it in chunks. Without `has_messages`, only its lines."""

    def __init__(self, copy: Copy, result: Result, time_zone: tzinfo, has_messages: bool = True) -> None:
        self._has_messages = has_messages
        self._copy, self._result, self._time_zone = copy, result, time_zone
        self._is_binary, self._row_count = copy.format == "binary", 0
        formats = [int(self._is_binary)] * len(result.columns)
        self._row_encoder = _BinaryEncoder(result.columns, formats, result.constants, time_zone)
        self._binary_header = _BINARY_HEADER
        pattern = rb'^\\\.$|["\r\n%b]' if copy.format == "csv" else rb"[\\\b\f\n\r\t\v%b]"
        self._special = re.compile(pattern % re.escape(copy.delimiter))

    def encode_start(self) -> bytes:
        is_binary, columns = self._is_binary, self._result.columns
        message = encode_message(
            b"H", bytes([is_binary]) + len(columns).to_bytes(2) + is_binary.to_bytes(2) * len(columns)
        )
        has_header = self._copy.has_header and not is_binary
        header = self._encode_line(column.name.encode() for column in columns) if has_header else b""
        return b"".join([*self._result.notices, message, header]) if self._has_messages else header

    def encode_chunk(self, rows: _Rows) -> bytes:
        self._row_count += len(rows)
        if self._is_binary:
            return self._prepend_header(self._row_encoder.encode_chunk(rows))
        return self._encode_table(rows) if isinstance(rows, pa.Table) else b"".join(map(self._encode_row, rows))

    def encode_table(self, table: pa.Table) -> Iterator[bytes]:
        return map(self.encode_chunk, slice_table(table, MAX_SLICE_BYTES))

    def encode_end(self) -> bytes:
        if not self._has_messages:
            return b""
        trailer = self._prepend_header(encode_message(_COPY_DATA, b"\xff\xff")) if self._is_binary else b""
        return trailer + encode_message(b"c") + encode_command_complete(f"COPY {self._row_count}")

    def _prepend_header(self, messages: bytes) -> bytes:
        """Drivers expect the header in the same message as the first row."""
        header, self._binary_header = self._binary_header, b""
        return _COPY_DATA + (int.from_bytes(messages[1:5]) + len(header)).to_bytes(4) + header + messages[5:]

    def _escape_value(self, value: bytes | None) -> bytes:
        if value is None:
            return self._copy.null
        if self._copy.format != "csv":
            return self._special.sub(lambda match: b"\\" + _TEXT_ESCAPES.get(match[0], match[0]), value)
        needs_quotes = value == self._copy.null or self._special.search(value)
        return b'"' + value.replace(b'"', b'""') + b'"' if needs_quotes else value

    def _encode_line(self, values: Iterable[bytes | None]) -> bytes:
        line = self._copy.delimiter.join(map(self._escape_value, values)) + b"\n"
        return encode_message(_COPY_DATA, line) if self._has_messages else line

    def _encode_values(self, values: Sequence[Any], columns: Sequence[ResultColumn]) -> Iterator[bytes | None]:
        for value, (_, oid) in zip(values, columns, strict=True):
            yield None if value is None else encode_value(value, oid, False, self._time_zone)

    def _encode_row(self, row: Sequence[Any]) -> bytes:
        return self._encode_line(self._encode_values((*row, *self._result.constants), self._result.columns))

    def _encode_column(self, values: pa.Array, oid: int) -> pa.Array:
        """Only the values that may need an escape cost a Python call."""
        is_float = values.type == pa.float64()
        texts = format_floats(values) if is_float else self._row_encoder.encode_column(values, oid, False)
        texts = texts.cast(pa.binary())
        is_special = pc.equal(texts, self._copy.null)
        if pa.types.is_string(values.type):
            is_special = pc.or_(is_special, pc.match_substring_regex(texts, _MAYBE_SPECIAL))
        if pc.any(is_special := is_special.fill_null(False)).as_py():
            escaped = pa.array(list(map(self._escape_value, texts.filter(is_special).to_pylist())), pa.binary())
            texts = pc.replace_with_mask(texts, is_special, escaped)
        return texts.fill_null(self._copy.null)

    def _encode_table(self, rows: pa.Table) -> bytes:
        columns = self._result.columns
        fields = [
            self._encode_column(combine_column(values), oid)
            for values, (_, oid) in zip(
                rows.columns, columns[: len(columns) - len(self._result.constants)], strict=True
            )
        ]
        fields += map(self._escape_value, self._encode_values(self._result.constants, columns[rows.num_columns :]))
        lines = pc.binary_join_element_wise(*fields, self._copy.delimiter)
        headers = np.empty(len(lines), [("type", "S1"), ("length", ">i4")])
        headers["type"], headers["length"] = _COPY_DATA, pc.binary_length(lines).to_numpy() + 5
        messages = pc.binary_join_element_wise(
            wrap_as_binary(headers) if self._has_messages else b"", lines, b"\n", b""
        )
        return messages.buffers()[2][: pc.sum(pc.binary_length(messages)).as_py()].to_pybytes()
