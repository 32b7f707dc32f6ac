"""The order in which files are loaded, which decides the row that a table with a primary key keeps."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import TypeVar

_PathType = TypeVar("_PathType", str, Path)
_TOKEN_PATTERN = re.compile(r"[^\W_]+|.", re.DOTALL)  # A run of letters and digits, or one separator.
_NUMBER_PATTERN = re.compile("([0-9]+)")
_HEXADECIMAL_PATTERN = re.compile(r"[^0-9]*+[0-9a-f]*+[^0-9]*+", re.IGNORECASE)  # With a prefix or suffix.


def sort_paths(paths: Iterable[_PathType]) -> list[_PathType]:
    """Sort decimal numbers by value (part-9, part-10), and fixed-width identifiers as text (0009, 000A, 0010).

    No sort key can do both, so each token is ordered among those of the paths that have the same preceding tokens.
    """
    sorted_paths = []
    stack = [[(path, iter(_TOKEN_PATTERN.findall(str(path)))) for path in paths]]
    while stack:
        group = stack.pop()
        if len(group) == 1:
            sorted_paths.append(group[0][0])
            continue
        subgroups = defaultdict(list)
        for path, tokens in group:
            if token := next(tokens, ""):
                subgroups[token].append((path, tokens))
            else:
                sorted_paths.append(path)
        stack += [subgroups[token] for token in reversed(_sort_tokens(subgroups))]
    return sorted_paths


def _sort_tokens(tokens: Collection[str]) -> list[str]:
    """Sort with numbers by value, then reorder the identifiers of each width among their own indices."""
    sorted_tokens = sorted(tokens, key=_compute_numeric_key)
    indices_by_width = defaultdict(list)
    for index, token in enumerate(sorted_tokens):
        indices_by_width[len(token)].append(index)
    for indices in indices_by_width.values():
        candidates = [sorted_tokens[index] for index in indices]
        if _are_identifiers(candidates):
            for index, token in zip(indices, sorted(candidates), strict=True):
                sorted_tokens[index] = token
    return sorted_tokens


def _compute_numeric_key(token: str) -> tuple[list[str | int], str]:
    parts = _NUMBER_PATTERN.split(token)
    return [int(part) if index % 2 else part for index, part in enumerate(parts)], token


def _are_identifiers(tokens: list[str]) -> bool:
    """Return False for `tokens` such as w9h10 and w10h9, which are numbers in one template that is not hexadecimal."""
    templates = {_NUMBER_PATTERN.sub("0", token) for token in tokens}
    return len(templates) > 1 or all(map(_HEXADECIMAL_PATTERN.fullmatch, tokens))
