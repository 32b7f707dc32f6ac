"""Matches the column names of an input to those of a table."""

import re
import unicodedata
from collections.abc import Collection, Sequence
from functools import lru_cache

from draftmark.catalog.schema import MAX_NAME_BYTES, TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.limits import make_input_error, quote_value
from draftmark.ingest.decoding.notation import Notation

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


def find_excluded_names(names: Collection[str], schema: TableSchema | None, notation: Notation) -> set[str]:
    """Return those of an input's column `names` that `notation` excludes, and record there which options applied."""
    excluded: set[str] = set()
    for option in notation.excluded_names:
        matches = [option] if option in names else [name for name in names if _is_respelling(name, option, schema)]
        if len(set(matches)) > 1:
            raise make_input_error(
                f"--exclude-column {option} may mean any of {quote_value(matches)}; spell it exactly"
            )
        if matches:
            notation.found_excluded_names.add(option)
            if matches[0] != option:
                notation.omissions.add(f"the column {quote_value(matches[0])}, for --exclude-column {option}")
        excluded.update(matches)
    for option in notation.excluded_names - notation.found_excluded_names:
        for name in names:
            if name not in excluded and split_prefix(name) == split_prefix(option):
                notation.similar_kept_names[option] = name
    for name in names if excluded and schema is not None and notation.is_uniform else ():
        if notation.exclusion_outcomes.setdefault(name, name in excluded) != (name in excluded):
            raise make_input_error(
                f"--exclude-column would exclude {quote_value(name)} only in the rows without the column of exactly "
                "the given name; exclude both, or rename one"
            )
    return excluded


@lru_cache(maxsize=4096)
def split_prefix(name: str) -> tuple[str, str]:
    """Return the leading punctuation, which tells `_id` from `id`, and the spelled name."""
    return re.split(r"[^\W_]", name, maxsplit=1)[0].strip(), spell_name(name)


def _is_respelling(name: str, option: str, schema: TableSchema | None) -> bool:
    """An input column that the table takes is excluded only by its own name, or by the name that the table has."""
    if split_prefix(name) != split_prefix(option):
        return False
    targets = [column.name for column in (schema.columns if schema else ()) if are_names_alike(column.name, name)]
    return targets in ([], [option])


def are_names_alike(first: str, second: str) -> bool:
    return any(form(first) == form(second) for form in (spell_name, normalize_name))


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
