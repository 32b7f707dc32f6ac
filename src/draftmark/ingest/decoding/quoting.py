"""Decides whether the double quotes of delimited text enclose values, as in RFC 4180, or are part of them."""

import io
import re

import numpy as np
import pyarrow as pa

from draftmark.ingest.decoding.header import Header
from draftmark.ingest.decoding.limits import check_slow_step, make_input_error, quote_value
from draftmark.ingest.decoding.notation import describe_option

# Many programs write these delimiters without any quoting.
UNQUOTED_DELIMITERS = "\t|"
_CHUNK_BYTES = 256 << 10
_ENCLOSED_FIELD_PATTERN = re.compile(r'"[^"]*+(""[^"]*+)*+"')


def scan_quotes(stream: pa.NativeFile, header: Header) -> tuple[bool, bool]:
    """Return whether the rows have a quote, and whether every quote encloses a field or is doubled within one."""
    is_boundary = np.zeros(256, bool)
    is_boundary[list(f'"\r\n{header.delimiter}{" " * header.is_padded}'.encode())] = True
    quote_count, context = 0, b"\n"
    while True:
        chunk = stream.read(_CHUNK_BYTES)
        text = context + (chunk or b"\n")
        context = text[-2:]
        if b'"' in text:
            characters = np.frombuffer(text, np.uint8)
            positions = np.flatnonzero(characters[1:-1] == ord('"'))
            before_opening = characters.take(positions[quote_count % 2 :: 2])
            after_closing = characters[2:].take(positions[1 - quote_count % 2 :: 2])
            if not (is_boundary.take(before_opening).all() and is_boundary.take(after_closing).all()):
                return True, False
            quote_count += len(positions)
        if not chunk:
            return quote_count > 0, quote_count % 2 == 0


def refuse_ambiguous_quotes(stream: pa.NativeFile, header: Header) -> None:
    """Refuse rows in which a field starts with a quote, unless some row shows that its writer quotes values."""
    check_slow_step()
    opened_example = enclosed_example = None
    has_escapes = False
    for line in io.TextIOWrapper(stream, encoding="utf-8", errors="replace"):
        if '"' not in line:
            continue
        fields = line.rstrip("\n").split(header.delimiter)
        if len(fields) != len(header.names):
            return
        for field in fields:
            if _ENCLOSED_FIELD_PATTERN.fullmatch(field):
                has_escapes |= '"' in field[1:-1]
                enclosed_example = enclosed_example or (field if field != '""' else None)
            elif field.startswith('"'):
                opened_example = opened_example or field
    if example := opened_example or (None if has_escapes else enclosed_example):
        raise make_input_error(
            f"the quote in {quote_value(example)} may enclose a value or be part of it; "
            f"{describe_option('quoting', 'csv|none')}"
        )
