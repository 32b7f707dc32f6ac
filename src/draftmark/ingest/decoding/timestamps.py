"""Timestamps written as text: ISO 8601 through Arrow, and other spellings one distinct value at a time."""

import re
from datetime import datetime, timedelta

import pyarrow as pa
import pyarrow.compute as pc

from draftmark.ingest.decoding.limits import InvalidValueError, check_slow_step, quote_value
from draftmark.ingest.decoding.notation import Notation, describe_option
from draftmark.ingest.decoding.numbers import find_first, trim_values

_EPOCH = datetime(1970, 1, 1)
_MICROSECOND = timedelta(microseconds=1)
_MONTH_NAMES = "january february march april may june july august september october november december"
_MONTHS = {
    spelling: number for number, name in enumerate(_MONTH_NAMES.split(), 1) for spelling in (name, name[:3], name[:4])
}

_WEEKDAY = r"(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*\.?,?\s+)?"
_TIME = (
    r"(?:(?:t|,?\s+(?:at\s+)?)(?P<hour>\d{1,2})(?P<colon>:?)(?P<minute>\d\d)"
    r"(?:(?P=colon)(?P<second>\d\d)(?:[.,](?P<fraction>\d+))?)?\s*(?P<meridiem>[ap]m)?"
    r"\s*(?:z|utc|gmt)?\s*(?:(?P<sign>[-+])(?P<offset_hour>[01]\d|2[0-3])(?::?(?P<offset_minute>[0-5]\d))?)?)?"
)
_UNORDERED_DATE = r"(?P<first>\d{1,2})(?P<separator>[-/.]) ?(?P<next>\d{1,2})(?P=separator) ?(?P<year>\d{4}|\d\d)"
_PATTERNS = [
    re.compile(date + _TIME, re.IGNORECASE | re.ASCII)
    for date in (
        r"(?P<year>\d{4})(?P<separator>[-/.])(?P<month>\d{1,2}|[a-z]{3})(?P=separator)(?P<day>\d{1,2})",
        _UNORDERED_DATE,
        _WEEKDAY + r"(?P<day>\d{1,2})(?:st|nd|rd|th|\.)?[-/ ]?(?P<month>[a-z]{3,9})\.?,?[-/ ]?(?P<year>\d{4}|\d\d)",
        _WEEKDAY + r"(?P<month>[a-z]{3,9})\.? (?P<day>\d{1,2})(?:st|nd|rd|th)?,? (?P<year>\d{4})",
        r"(?P<year>(?:19|20)\d\d)(?P<month>\d\d)(?P<day>\d\d)",
    )
]
_MAX_TIMESTAMP_LENGTH = 80


class _AmbiguousDateError(ValueError):
    pass


def match_timestamp(text: str) -> re.Match[str] | None:
    if len(text) > _MAX_TIMESTAMP_LENGTH:
        return None
    text = text.replace("\u202f", " ").replace("\u00a0", " ")
    for pattern in _PATTERNS:
        if match := pattern.fullmatch(text):
            month = match.groupdict().get("month", "1")
            return match if month.isdigit() or month.lower() in _MONTHS else None
    return None


def parse_timestamps(values: pa.Array, notation: Notation) -> pa.Array:
    """Convert strings to int64 UTC microseconds. Text without an offset is UTC; finer digits are truncated."""
    for iso_type in (pa.timestamp("us"), pa.timestamp("us", "UTC")):
        try:
            values.slice(0, 16).cast(iso_type)  # A failing cast is slow, so reject the wrong type on a prefix.
            return values.cast(iso_type).view(pa.int64())
        except pa.ArrowInvalid:
            pass
    check_slow_step()
    encoded = pc.dictionary_encode(trim_values(values))
    texts = encoded.dictionary.to_pylist()
    _detect_date_order(encoded.dictionary, notation)
    timestamps = []
    for code, text in enumerate(texts):
        try:
            timestamps.append(_parse_timestamp(text, notation))
        except ValueError as error:
            index = find_first(pc.equal(encoded.indices, code)) or 0
            raise InvalidValueError(
                index, f"{quote_value(text)} is not a valid timestamp: {error}", isinstance(error, _AmbiguousDateError)
            ) from None
    return pa.array(timestamps, pa.int64()).take(encoded.indices)


def _detect_date_order(texts: pa.Array, notation: Notation) -> None:
    if notation.date_order is not None:
        return
    over_twelve = r"(1[3-9]|2\d|3[01])"
    if pc.match_substring_regex(texts, rf"^{over_twelve}[-/.] ?\d{{1,2}}[-/.] ?\d{{4}}").true_count:
        notation.date_order = "dmy"
    elif pc.match_substring_regex(texts, rf"^\d{{1,2}}[-/.] ?{over_twelve}[-/.] ?\d{{4}}").true_count:
        notation.date_order = "mdy"


def _parse_date(fields: dict[str, str], notation: Notation) -> tuple[int, int, int]:
    year = int(fields["year"])
    hint = describe_option("date-order", "dmy|mdy")
    if len(fields["year"]) == 2:
        if notation.date_order is None:
            raise _AmbiguousDateError(f"a two-digit year makes the field order ambiguous; {hint}")
        year += 2000 if year < 69 else 1900  # The POSIX rule.
    if "first" not in fields:
        return year, _MONTHS.get(fields["month"].lower()) or int(fields["month"]), int(fields["day"])
    first, second = int(fields["first"]), int(fields["next"])
    # Every locale that separates dates with dots and writes the year last writes the day first.
    if notation.date_order is None and fields["separator"] == ".":
        notation.date_order = "dmy"
    if notation.date_order is None and first != second:
        raise _AmbiguousDateError(f"the order of day and month is ambiguous; {hint}")
    return (year, second, first) if notation.date_order == "dmy" else (year, first, second)


def _parse_timestamp(text: str, notation: Notation) -> int:
    match = match_timestamp(text)
    if match is None:
        raise ValueError("expected ISO 8601, such as 2027-01-08T10:00:00Z")
    fields = match.groupdict("")
    hour = int(fields["hour"] or 0)
    if fields["meridiem"]:
        if not 1 <= hour <= 12:
            raise ValueError("hour must be in 1..12 with AM or PM")
        hour = hour % 12 + (12 if fields["meridiem"].lower() == "pm" else 0)
    microsecond = int(fields["fraction"][:6].ljust(6, "0"))
    year, month, day = _parse_date(fields, notation)
    local_time = datetime(year, month, day, hour, int(fields["minute"] or 0), int(fields["second"] or 0), microsecond)
    offset_us = (int(fields["offset_hour"] or 0) * 60 + int(fields["offset_minute"] or 0)) * 60_000_000
    return (local_time - _EPOCH) // _MICROSECOND + (offset_us if fields["sign"] == "-" else -offset_us)
