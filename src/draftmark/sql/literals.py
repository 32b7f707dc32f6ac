"""Parsing and conversion of constant values."""

import math
import re
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from fractions import Fraction
from typing import Any, NamedTuple

import numpy as np

from draftmark.errors import DraftmarkError
from draftmark.sql.expressions import SqlType, build_invalid_error, build_unsupported_error
from draftmark.sql.time_zones import DAY_US, HOUR_US, MINUTE_US, SECOND_US, convert_time_zone, normalize_time_zone

# The years 1 to 9999.
MIN_TIMESTAMP_US, MAX_TIMESTAMP_US = -62_135_596_800 * SECOND_US, 253_402_300_800 * SECOND_US - 1

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_NUMBER = re.compile(r"[+-]?(?=\.?\d)\d{0,400}(\.\d{0,400})?([eE][+-]?\d{1,3})?", re.ASCII)
_TIMESTAMP = re.compile(
    r"(\d{4})(?:[-/](\d\d?)[-/](\d\d?)|(\d\d)(\d\d))"
    r"(?:(?:T| +)(\d\d?):(\d\d?)(?::(\d\d?)(\.\d{1,20})?)?(?: ?([AP]M)\b)?)?"
    r" *(?:([+-])(\d\d?)(?::?([0-5]\d)(?::([0-5]\d))?)?|([a-z][\w/+-]*))?",
    re.IGNORECASE | re.ASCII,
)
_DURATION_PART = re.compile(
    r"\s*([+-]?) ?(?:(\d{1,9}):(\d\d?)(?::(\d\d?(?:\.\d{1,20})?))?|(\d{1,20}\.?\d{0,20}|\.\d{1,20})\s*([a-z]*))",
    re.ASCII,
)
_UNIT_SPELLINGS = {
    "microsecond": "us usec usecs", "millisecond": "ms msec msecs", "second": "s sec secs", "minute": "m min mins",
    "hour": "h hr hrs", "day": "d", "week": "w", "month": "mon mons", "quarter": "qtr", "year": "y yr yrs",
}  # fmt: skip
_UNITS = {
    spelling: unit for unit, spellings in _UNIT_SPELLINGS.items() for spelling in (unit, f"{unit}s", *spellings.split())
}
FIXED_UNITS_US = {"microsecond": 1, "millisecond": 1000, "second": SECOND_US, "minute": MINUTE_US, "hour": HOUR_US}
_CALENDAR_UNITS = {"day": (0, 1), "week": (0, 7), "month": (1, 0), "quarter": (3, 0), "year": (12, 0)}
_FORMAT_CODES = {
    "YYYY": "%Y", "MM": "%m", "DD": "%d", "HH24": "%H", "HH12": "%I", "HH": "%I", "MI": "%M", "SS": "%S", "US": "%f",
    "MS": "%f", "AM": "%p", "PM": "%p", "MON": "%b",
}  # fmt: skip
_BOOLEANS = {
    **dict.fromkeys(("true", "t", "on", "yes", "y", "1"), True),
    **dict.fromkeys(("false", "f", "off", "no", "n", "0"), False),
}


class Duration(NamedTuple):
    """An interval. Months and days are kept apart because their length depends on the calendar and time zone."""

    months: int
    days: int
    microseconds: int

    @property
    def fixed_us(self) -> int:
        return self.days * DAY_US + self.microseconds


def _build_input_error(type_name: str, text: str) -> DraftmarkError:
    return build_invalid_error(f'invalid input syntax for type {type_name}: "{text[:80]}"')


def normalize_unit(name: str) -> str:
    return _UNITS.get(name.lower(), name.lower())


def parse_number(text: str) -> int | Fraction:
    match = _NUMBER.fullmatch(text.strip())
    if match is None:
        raise _build_input_error("numeric", text)
    return Fraction(Decimal(match[0])) if match[1] or match[2] else int(match[0])


def parse_boolean(text: str) -> bool:
    if text.strip().lower() not in _BOOLEANS:
        raise _build_input_error("boolean", text)
    return _BOOLEANS[text.strip().lower()]


def build_duration(months: Fraction | int, days: Fraction | int, microseconds: Fraction | int) -> Duration:
    """Carry the fractions of months and days downward, at 30 days a month and 24 hours a day."""
    days += (months - int(months)) * 30
    duration = Duration(int(months), int(days), round(microseconds + (days - int(days)) * DAY_US))
    if abs(duration.months) > 120_000 or (abs(duration.days) * DAY_US + abs(duration.microseconds)) > 2**59:
        raise build_invalid_error("interval out of range")
    return duration


def parse_duration(text: str) -> Duration:
    remainder = text.strip().lower().removeprefix("@")
    is_negated, remainder = remainder.endswith(" ago"), remainder.removesuffix(" ago").strip()
    if not 0 < len(remainder) <= 256:
        raise _build_input_error("interval", text)
    months = days = microseconds = Fraction(0)
    while remainder:
        match = _DURATION_PART.match(remainder)
        if match is None:
            raise _build_input_error("interval", text)
        sign, remainder = -1 if (match[1] == "-") != is_negated else 1, remainder[match.end() :]
        if match[2]:
            microseconds += sign * (int(match[2]) * 3600 + int(match[3]) * 60 + Fraction(match[4] or 0)) * SECOND_US
            continue
        amount, unit = sign * Fraction(match[5]), normalize_unit(match[6] or ("" if remainder else "second"))
        if unit in FIXED_UNITS_US:
            microseconds += amount * FIXED_UNITS_US[unit]
        elif unit in _CALENDAR_UNITS:
            months, days = months + amount * _CALENDAR_UNITS[unit][0], days + amount * _CALENDAR_UNITS[unit][1]
        else:
            raise _build_input_error("interval", text)
    return build_duration(months, days, microseconds)


def _count_microseconds(wall_clock: datetime) -> int:
    return (wall_clock.replace(tzinfo=UTC) - _EPOCH) // timedelta(microseconds=1)


def convert_wall_clock(local_us: int, time_zone: str) -> int:
    if time_zone == "UTC":
        return local_us
    return int(convert_time_zone(np.array([local_us]), time_zone, is_from_local=True)[0])


def parse_timestamp(text: str, sql_type: SqlType, time_zone: str) -> int:
    """Parse a date or timestamp with the year first. A text without a zone is read in `time_zone`."""
    match = _TIMESTAMP.fullmatch(text.strip())
    if match is None:
        raise _build_input_error(sql_type, text)
    hour, minute, second = (int(part or 0) for part in match.group(6, 7, 8))
    if match[10] and hour <= 12:
        hour = hour % 12 + (12 if match[10].upper() == "PM" else 0)
    is_end_of_day = (hour, minute, second) == (24, 0, 0)
    date_parts = int(match[1]), int(match[2] or match[4]), int(match[3] or match[5])
    try:
        local_us = _count_microseconds(datetime(*date_parts, 0 if is_end_of_day else hour, minute, second))
    except ValueError:
        raise build_invalid_error(f'date/time field value out of range: "{text}"') from None
    if sql_type is SqlType.DATE:
        return local_us // DAY_US * DAY_US
    local_us += is_end_of_day * DAY_US + (round(Decimal(match[9]) * SECOND_US) if match[9] else 0)
    if match[11]:
        offset_s = int(match[12]) * 3600 + int(match[13] or 0) * 60 + int(match[14] or 0)
        return local_us - (offset_s if match[11] == "+" else -offset_s) * SECOND_US
    return convert_wall_clock(local_us, normalize_time_zone(match[15]) if match[15] else time_zone)


def parse_formatted_timestamp(text: str, template: str) -> int:
    """Return the wall-clock microseconds of to_timestamp(text, template)."""

    def convert_code(match: re.Match[str]) -> str:
        if match[1] is not None:
            return match[1].replace("%", "%%")
        if match[0].upper() not in _FORMAT_CODES:
            raise build_unsupported_error(f'the pattern "{template[match.start() :][:20]}" in a date format')
        return _FORMAT_CODES[match[0].upper()]

    pattern = re.sub(rf'"([^"]*)"|{"|".join(_FORMAT_CODES)}|[a-z%]', convert_code, template, flags=re.IGNORECASE)
    try:
        return _count_microseconds(datetime.strptime(text.strip(), pattern))
    except (ValueError, re.error):
        raise build_invalid_error(f'the text "{text[:80]}" does not match the format "{template[:80]}"') from None


def round_half_away(value: Fraction | int) -> int:
    magnitude = (2 * abs(value.numerator) + value.denominator) // (2 * value.denominator)
    return magnitude if value >= 0 else -magnitude


def convert_number(value: Any, sql_type: SqlType) -> Any:
    """Convert a number to the representation of `sql_type`, rounding as PostgreSQL does."""
    try:
        if sql_type is SqlType.DOUBLE:
            return float(value)
        if sql_type is SqlType.NUMERIC:
            return Fraction(Decimal(f"{value:.15g}")) if isinstance(value, float) else Fraction(value)
        return round_half_away(value) if isinstance(value, Fraction) else round(value)
    except (OverflowError, ValueError):
        raise build_invalid_error(f"value out of range for type {sql_type}") from None


def check_range(value: Any, sql_type: SqlType) -> None:
    if sql_type is SqlType.BIGINT:
        is_in_range = -(2**63) <= value < 2**63
    elif sql_type in (SqlType.DATE, SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ):
        is_in_range = MIN_TIMESTAMP_US - DAY_US <= value <= MAX_TIMESTAMP_US + DAY_US
    elif sql_type is SqlType.DOUBLE:
        is_in_range = math.isfinite(value)
    else:
        is_in_range = not isinstance(value, int | Fraction) or max(abs(value.numerator), value.denominator) < 1 << 5000
    if not is_in_range:
        raise build_invalid_error(f"value out of range for type {sql_type}")
