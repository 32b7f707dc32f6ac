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
    has_quotes, is_open, previous = False, False, b"\n"
    while chunk := stream.read(_CHUNK_BYTES):
        if previous == b'"' or b'"' in chunk:
            # The prefix restores the state: whether a field is open, and the character before the chunk.
            text = b'"' * (is_open != (previous == b'"')) + previous + chunk
            characters = np.frombuffer(text + b"\n" * (-len(text) % 64), np.uint8)
            is_boundary = characters == ord('"')
            quotes = _pack_bits(is_boundary)
            for character in f"\r\n{header.delimiter}{' ' * header.is_padded}":
                is_boundary |= characters == ord(character)
            enclosed = _accumulate_parity(quotes)
            beside_quotes = quotes << 1 | quotes >> 1
            beside_quotes[1:] |= quotes[:-1] >> 63
            beside_quotes[:-1] |= quotes[1:] << 63
            if (beside_quotes & ~(enclosed | _pack_bits(is_boundary))).any():
                return True, False
            has_quotes, is_open = True, bool(enclosed[-1] >> 63)
        previous = chunk[-1:]
    return has_quotes, not is_open


def _pack_bits(flags: np.ndarray) -> np.ndarray:
    return np.packbits(flags, bitorder="little").view("<u8")


def _accumulate_parity(words: np.ndarray) -> np.ndarray:
    """Return the bits at which an odd number of the bits so far are set."""
    for shift in (1, 2, 4, 8, 16, 32):
        words = words ^ words << shift
    words[1:] ^= -np.bitwise_xor.accumulate(words[:-1] >> 63)
    return words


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
