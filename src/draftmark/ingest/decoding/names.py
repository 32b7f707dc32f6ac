"""Matches the column names of an input to those of a table."""

import re
import unicodedata
from collections.abc import Sequence

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.limits import make_input_error, quote_value
from draftmark.ingest.decoding.notation import Notation
from draftmark.schema import MAX_NAME_BYTES, TableSchema

_SYMBOL_PATTERN = re.compile("[#%$€£¥+<>=&]")


def normalize_name(name: str) -> str:
    """Return the form in which "Weight (kg)" and "weight_kg" are equal, truncated to the limit on column names."""
    normalized = re.sub(r"[\W_]+", "_", name.casefold()).strip("_")
    return normalized.encode()[:MAX_NAME_BYTES].decode(errors="ignore").rstrip("_")


def spell_name(name: str) -> str:
    """Return the normalized name with words for its symbols: "margin_percent" for "Margin %", "number" for "#"."""

    def spell_symbols(symbols: str) -> str:
        return "".join(f" {unicodedata.name(symbol, '').removesuffix(' SIGN')} " for symbol in symbols)

    spelled = normalize_name(_SYMBOL_PATTERN.sub(lambda match: spell_symbols(match[0]), name, MAX_NAME_BYTES))
    return spelled or normalize_name(spell_symbols(name[:MAX_NAME_BYTES])) or "unnamed"


def is_excluded(name: str, notation: Notation) -> bool:
    """Return whether `notation` excludes the column, and record it there if so."""
    if not notation.excluded_names or spell_name(name) not in notation.excluded_names:
        return False
    notation.found_excluded_names.add(spell_name(name))
    return True


def match_columns(schema: TableSchema, input_names: Sequence[str]) -> list[str]:
    """Return the table's column name for each input name: the same, or the only one spelled or normalized alike."""
    names = [column.name for column in schema.columns]
    if len(set(names).intersection(input_names)) == len(input_names):
        return list(input_names)
    forms = (str, spell_name, normalize_name)
    candidates: dict[tuple[object, str], list[str]] = {}
    for name in names:
        for form in forms:
            candidates.setdefault((form, form(name)), []).append(name)
    matches: dict[str, None] = {}
    for name in input_names:
        similar = next(filter(None, (candidates.get((form, form(name))) for form in forms)), [])
        if len(similar) != 1:
            message = f'column {quote_value(name)} does not exist in table "{schema.name}"'
            raise DraftmarkError(ErrorCode.UNKNOWN_COLUMN, f"{message}, whose columns are {', '.join(names)}")
        if similar[0] in matches:
            raise make_input_error(f'column "{similar[0]}" appears more than once in the input')
        matches[similar[0]] = None
    return list(matches)
