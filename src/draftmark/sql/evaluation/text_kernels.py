"""PostgreSQL's text functions on single values that are not NULL. Positions count characters from 1."""

from collections.abc import Callable
from itertools import takewhile
from typing import Any

import numpy as np

from draftmark.sql.expressions import build_invalid_error
from draftmark.sql.parsing.tokens import check_limit

MAX_CONCATENATION_LENGTH = 4096

_MAX_SCANNED_CHARACTER_COUNT = 64  # str.strip() scans its argument for each character that it removes.


def measure_texts(texts: np.ndarray) -> int:
    return sum(map(len, texts))


def list_lengths(texts: np.ndarray) -> np.ndarray:
    return np.fromiter(map(len, texts), np.int64, len(texts))


def _extract_substring(text: str, start: int, length: int | None = None) -> str:
    if length is not None and length < 0:
        raise build_invalid_error(f"the length of substring() must not be negative, but is {length}")
    return text[max(start - 1, 0) : None if length is None else max(start - 1 + length, 0)]


def _measure_replacement(text: str, old: str, new: str) -> int:
    """Return the length of the result of replace(), or 0 if it is no longer than `text`."""
    count = text.count(old) if 0 < len(old) < len(new) else 0
    return count and len(text) + count * (len(new) - len(old))


def _find_long_replacements(*arguments: np.ndarray) -> np.ndarray:
    return np.fromiter(map(_measure_replacement, *arguments), np.int64) > MAX_CONCATENATION_LENGTH


def _replace_text(text: str, old: str, new: str) -> str:
    check_limit("the length of the result of replace()", _measure_replacement(text, old, new), MAX_CONCATENATION_LENGTH)
    return text.replace(old, new) if old else text


def _trim_start(text: str, characters: str = " ") -> str:
    if len(characters) <= _MAX_SCANNED_CHARACTER_COUNT:
        return text.lstrip(characters)
    return text[len(list(takewhile(set(characters).__contains__, text))) :]


def _trim_end(text: str, characters: str = " ") -> str:
    if len(characters) <= _MAX_SCANNED_CHARACTER_COUNT:
        return text.rstrip(characters)
    return _trim_start(text[::-1], characters)[::-1]


def _trim_text(text: str, characters: str = " ") -> str:
    if len(characters) <= _MAX_SCANNED_CHARACTER_COUNT:
        return text.strip(characters)
    return _trim_end(_trim_start(text, characters), characters)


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
    "btrim": _trim_text,
    "ltrim": _trim_start,
    "rtrim": _trim_end,
    "length": len,
    "strpos": lambda text, part: text.find(part) + 1,
}

# For each function that ordinary arguments make fail, by name and argument count: the rows in which it raises an error.
ERROR_TESTS: dict[tuple[str, int], Callable[..., np.ndarray]] = {
    ("||", 2): lambda left, right: list_lengths(left) + list_lengths(right) > MAX_CONCATENATION_LENGTH,
    ("replace", 3): _find_long_replacements,
    ("substring", 3): lambda texts, starts, lengths: lengths < 0,
    ("split_part", 3): lambda texts, delimiters, positions: positions == 0,
}
