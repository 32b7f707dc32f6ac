"""The draftmark.* settings of users and of PostgreSQL sessions. Most are fields of QueryRequest."""

import json
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import msgspec

from draftmark.catalog.ticks import parse_watermark
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import QueryRequest
from draftmark.sql.binding.literals import parse_boolean

PREFIX = "draftmark."
QUERY_RATE_SETTING = f"{PREFIX}max_queries_per_s"
QUOTA_NAMES = (QUERY_RATE_SETTING, f"{PREFIX}max_scan_cores")  # Only ALTER ROLE sets these.
MIN_QUOTA, MAX_QUOTA = 0.001, 1_000_000


class Quota(NamedTuple):
    """That of a role is shared by all its members."""

    owner_id: bytes
    owner_name: str
    setting: str
    limit: float


def _check_watermark(text: str) -> str:
    parse_watermark(text)
    return text


_FIELD_PARSERS: dict[str, Callable[[str], Any]] = {
    "mode": str.lower,
    "confidence": float,
    "max_error": float,
    "max_absolute_error": float,
    "timeout_ms": float,
    "min_watermark": _check_watermark,
    "as_of": _check_watermark,
    "lagging_shards": json.loads,
    "allow_partial": parse_boolean,
    "allow_wide": parse_boolean,
}
_SWITCH_NAMES = (f"{PREFIX}allow_partial", f"{PREFIX}allow_wide", f"{PREFIX}answer_columns")
SETTING_NAMES = (*(PREFIX + name for name in _FIELD_PARSERS), f"{PREFIX}answer_columns")


def parse_request_fields(settings: Mapping[str, str]) -> dict[str, Any]:
    """Return the request fields of normalized `settings`. An empty value sets no field."""
    return {name: parse(text) for name, parse in _FIELD_PARSERS.items() if (text := settings.get(PREFIX + name))}


def check_setting_name(name: str) -> None:
    if name not in (names := SETTING_NAMES + QUOTA_NAMES):
        message = f'unrecognized configuration parameter "{name[:80]}"; the settings are {", ".join(names)}'
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)


def normalize_setting(name: str, text: str) -> str:
    """Return the canonical value of one of SETTING_NAMES or QUOTA_NAMES, or raise INVALID_REQUEST."""
    try:
        if name in _SWITCH_NAMES:
            return "on" if parse_boolean(text) else "off"
        if name in QUOTA_NAMES:
            if not MIN_QUOTA <= float(text) <= MAX_QUOTA:
                raise ValueError(f"expected a number from {MIN_QUOTA} to {MAX_QUOTA}; RESET removes a quota")
            return f"{float(text):.15g}"
        msgspec.convert({"sql": "", **parse_request_fields({name: text})}, QueryRequest)
    except (ValueError, RecursionError, msgspec.ValidationError, DraftmarkError) as error:
        message = f'invalid value {text[:80]!r} for parameter "{name}": {error}'
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, message) from None
    return text.lower() if name == f"{PREFIX}mode" else text
