"""Guesses the role of a column from its name."""

import re

_IDENTIFIER_PATTERN = re.compile(r"(?i:key|(?<![a-z])(id|code|no|number|sk))$|[a-z](ID|Id|Code)$")
_KIND_PATTERN = re.compile(r"(type|kind)$", re.IGNORECASE)


def is_identifier_name(name: str) -> bool:
    """The values of an integer column do not show whether it is an identifier or a quantity."""
    return _IDENTIFIER_PATTERN.search(name.strip()) is not None


def is_kind_name(name: str) -> bool:
    """Return whether the column probably tells kinds of rows apart, as `event_type` does."""
    return _KIND_PATTERN.search(name) is not None
