"""PostgreSQL's text functions on single values that are not NULL. Positions count characters from 1."""

from collections.abc import Callable
from typing import Any

from draftmark.sql.expressions import build_invalid_error
from draftmark.sql.parsing.tokens import check_limit

MAX_CONCATENATION_LENGTH = 4096


def _extract_substring(text: str, start: int, length: int | None = None) -> str:
    if length is not None and length < 0:
        raise build_invalid_error(f"the length of substring() must not be negative, but is {length}")
    return text[max(start - 1, 0) : None if length is None else max(start - 1 + length, 0)]


def _replace_text(text: str, old: str, new: str) -> str:
    if not old:
        return text
    if (growth := text.count(old) * (len(new) - len(old))) > 0:
        check_limit("the length of the result of replace()", len(text) + growth, MAX_CONCATENATION_LENGTH)
    return text.replace(old, new)


def _extract_part(text: str, delimiter: str, position: int) -> str:
    parts = text.split(delimiter) if delimiter else [text]
    if position == 0:
        raise build_invalid_error("the field position of split_part() must not be 0")
    return parts[position - (position > 0)] if abs(position) <= len(parts) else ""


TEXT_KERNELS: dict[str, Callable[..., Any]] = {
    "substring": _extract_substring,
    "replace": _replace_text,
    "split_part": _extract_part,
    "left": lambda text, count: text[:count],
    "right": lambda text, count: text[-count:] if count else "",
    "btrim": lambda text, characters=" ": text.strip(characters),
    "ltrim": lambda text, characters=" ": text.lstrip(characters),
    "rtrim": lambda text, characters=" ": text.rstrip(characters),
    "length": len,
    "strpos": lambda text, part: text.find(part) + 1,
}
