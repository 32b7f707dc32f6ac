"""lower() and upper() as in PostgreSQL's C.UTF-8 locale: each character maps to one character, without context."""

import re

import pyarrow as pa
import pyarrow.compute as pc

from draftmark.arrays.table_sizes import split_by_bytes
from draftmark.concurrency.query_budget import check_budget

_MAX_STEP_COUNT = 1 << 24  # Bytes of text times wildcards, between two checks of the deadline.


def convert_case(function: str, texts: pa.Array) -> pa.Array:
    """`function` is "lower" or "upper"."""
    if function == "lower":
        return pc.utf8_lower(texts)
    # Arrow maps U+00DF to U+1E9E, although Unicode gives it no uppercase character.
    parts = pc.split_pattern(texts, "ß")
    return pc.binary_join(
        pa.ListArray.from_arrays(parts.offsets, pc.utf8_upper(parts.values), mask=parts.is_null()), "ß"
    )


def match_pattern(operator: str, texts: pa.Array, pattern: str) -> pa.Array:
    """Apply "like", "ilike", which lowercases both sides, or "upper_like", which uppercases `texts`."""
    max_bytes = _MAX_STEP_COUNT // (1 + pattern.count("%") + pattern.count("_"))
    if texts.nbytes <= max_bytes:
        return _match_slice(operator, texts, pattern)
    ranges = split_by_bytes(pc.binary_length(texts).fill_null(0).to_numpy(), max_bytes)
    return pa.concat_arrays([_match_slice(operator, texts[start:stop], pattern) for start, stop in ranges])


def _match_slice(operator: str, texts: pa.Array, pattern: str) -> pa.Array:
    check_budget()
    if operator == "ilike":
        texts, pattern = convert_case("lower", texts), convert_case("lower", pa.array([pattern]))[0].as_py()
    texts = convert_case("upper", texts) if operator == "upper_like" else texts
    if "\\" not in pattern:  # Arrow's shortcuts for prefixes, suffixes and substrings ignore escapes.
        return pc.match_like(texts, pattern)
    tokens = re.findall(r"\\?.", pattern, re.DOTALL)
    parts = [{"%": ".*", "_": "."}.get(token, f"\\x{{{ord(token[-1]):x}}}") for token in tokens]
    return pc.match_substring_regex(texts, f"(?s)^{''.join(parts)}$")
