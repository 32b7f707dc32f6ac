"""Parsing and conversion of constant values."""

import math
import re
from contextlib import suppress
from datetime import UTC, date, datetime
from decimal import Decimal
from fractions import Fraction
from typing import Any, NamedTuple

import numpy as np

from draftmark.catalog.ticks import convert_to_microseconds
from draftmark.errors import DraftmarkError
from draftmark.sql.evaluation.numbers import MAX_DIGIT_COUNT, build_range_error, parse_decimal
from draftmark.sql.expressions import (
    FLOAT_TYPES,
    INTEGER_LIMITS,
    TIME_TYPES,
    SqlType,
    build_invalid_error,
    build_unsupported_error,
)
from draftmark.sql.parsing.tokens import check_limit
from draftmark.sql.time_zones import (
    DAY_US,
    HOUR_US,
    MINUTE_US,
    SECOND_US,
    convert_time_zone,
    resolve_time_zone,
)

# The years 1 to 9999.
MIN_TIMESTAMP_US, MAX_TIMESTAMP_US = -62_135_596_800 * SECOND_US, 253_402_300_800 * SECOND_US - 1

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
_ARRAY_ELEMENT = re.compile(r'\s*+(?:"((?:[^"\\]++|\\.)*+)"\s*|([^,"{}\\]++))(?:,|$)', re.DOTALL)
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
_FORMAT_FIELDS = {
    "YYYY": "[0-9]{4}", "US": "[0-9]{1,6}+", "MS": "[0-9]{1,3}+", "AM": "[AP]M", "PM": "[AP]M", "MON": "[A-Z]{3}",
}  # fmt: skip
_MAX_FORMAT_LENGTH = 256
_BOOLEANS = {
    **dict.fromkeys(("true", "tru", "tr", "t", "on", "yes", "ye", "y", "1"), True),
    **dict.fromkeys(("false", "fals", "fal", "fa", "f", "off", "of", "no", "n", "0"), False),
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


def parse_number(text: str) -> int | Decimal:
    match = _NUMBER.fullmatch(text.strip())
    if match is None:
        raise _build_input_error("numeric", text)
    return parse_decimal(match[0]) if match[1] or match[2] else int(match[0])


def parse_boolean(text: str) -> bool:
    if text.strip().lower() not in _BOOLEANS:
        raise _build_input_error("boolean", text)
    return _BOOLEANS[text.strip().lower()]


def split_array_literal(text: str) -> list[str | None]:
    elements: list[str | None] = []
    offset, end = 1, len(text) - 1
    while match := _ARRAY_ELEMENT.match(text, offset, end):
        element = re.sub(r"(?s)\\(.)", r"\1", match[1]) if match[2] is None else match[2].rstrip()
        elements.append(None if match[2] is not None and element.upper() == "NULL" else element)
        offset = match.end()
    if offset != end or not text.startswith("{") or not text.endswith("}"):
        raise build_invalid_error(f"malformed array literal: {text[:80]!r}")
    return elements


def build_duration(months: Fraction | int, days: Fraction | int, microseconds: Fraction | int) -> Duration:
    """Carry the fractions of months and days downward, at 30 days a month and 24 hours a day."""
    days += (months - int(months)) * 30
    duration = Duration(int(months), int(days), round(microseconds + (days - int(days)) * DAY_US))
    if abs(duration.months) > 120_000 or (abs(duration.days) * DAY_US + abs(duration.microseconds)) > 2**59:
        raise build_invalid_error("interval out of range")
    return duration


def _parse_duration_part(match: re.Match[str], unit: str) -> Duration:
    if match[2]:
        return build_duration(0, 0, (int(match[2]) * 3600 + int(match[3]) * 60 + Fraction(match[4] or 0)) * SECOND_US)
    amount = Fraction(match[5])
    if unit in FIXED_UNITS_US:
        return build_duration(0, 0, amount * FIXED_UNITS_US[unit])
    months, days = (amount * count for count in _CALENDAR_UNITS[unit])
    return build_duration(round(months) if unit == "year" else months, days, 0)


def parse_duration(text: str) -> Duration:
    remainder = text.strip().lower().removeprefix("@")
    is_negated, remainder = remainder.endswith(" ago"), remainder.removesuffix(" ago").strip()
    if not 0 < len(remainder) <= 256:
        raise _build_input_error("interval", text)
    totals = [0, 0, 0]
    while remainder:
        match = _DURATION_PART.match(remainder)
        if match is None:
            raise _build_input_error("interval", text)
        sign, remainder = -1 if (match[1] == "-") != is_negated else 1, remainder[match.end() :]
        unit = normalize_unit(match[6] or ("" if remainder and not match[2] else "second"))
        if remainder.startswith(".") or (unit not in FIXED_UNITS_US and unit not in _CALENDAR_UNITS):
            raise _build_input_error("interval", text)
        totals = [total + sign * part for total, part in zip(totals, _parse_duration_part(match, unit), strict=True)]
    return build_duration(*totals)


def _count_microseconds(wall_clock: datetime) -> int:
    return convert_to_microseconds(wall_clock.replace(tzinfo=UTC))


def convert_wall_clock(local_us: int, time_zone: str) -> int:
    if time_zone == "UTC":
        return local_us
    return int(convert_time_zone(np.array([local_us]), time_zone, is_from_local=True)[0])


def _is_wall_clock(local_us: int, utc_us: int, time_zone: str) -> bool:
    """A repeated hour has two instants, and a skipped hour only that of `convert_wall_clock`."""
    is_shown = convert_time_zone(np.array([utc_us]), time_zone)[0] == local_us
    return bool(is_shown) or utc_us == convert_wall_clock(local_us, time_zone)


def parse_timestamp(text: str, sql_type: SqlType, session_zone: str) -> int:
    """Parse a date or timestamp with the year first. A TIMESTAMPTZ without a zone is read in `session_zone`."""
    time_zone = session_zone if sql_type is SqlType.TIMESTAMPTZ else "UTC"
    match = _TIMESTAMP.fullmatch(text.strip())
    if match is None:
        raise _build_input_error(sql_type, text)
    year, month, day, packed_month, packed_day, hours, minutes, seconds, fraction, meridiem, sign, *offset, zone = (
        match.groups("")
    )
    hour, minute, second = int(hours or 0), int(minutes or 0), int(seconds or 0)
    if (meridiem and hour > 12) or (hour == 24 and float(fraction or 0)) or (sign and int(offset[0]) > 15):
        raise build_invalid_error(f'date/time field value out of range: "{text}"')
    if zone:
        if zone.upper() == "BC":
            raise build_invalid_error(f'the date "{text}" is out of the range of the years 1 to 9999 AD')
        time_zone = time_zone if zone.upper() == "AD" else resolve_time_zone(zone)
    if meridiem:
        hour = hour % 12 + (12 if meridiem.upper() == "PM" else 0)
    try:
        if minute > 59 or second > 59 or (hour > 23 and (hour, minute, second) != (24, 0, 0)):
            raise ValueError
        ordinal = date(int(year), int(month or packed_month), int(day or packed_day)).toordinal()
    except ValueError:
        raise build_invalid_error(f'date/time field value out of range: "{text}"') from None
    local_us = MIN_TIMESTAMP_US + (ordinal - 1) * DAY_US
    if sql_type is SqlType.DATE:
        return local_us
    local_us += (hour * 3600 + minute * 60 + second) * SECOND_US
    if fraction:
        local_us += round(Decimal(fraction) * SECOND_US) if len(fraction) > 7 else int(fraction[1:].ljust(6, "0"))
    if sign:
        offset_s = int(offset[0]) * 3600 + int(offset[1] or 0) * 60 + int(offset[2] or 0)
        utc_us = local_us - (offset_s if sign == "+" else -offset_s) * SECOND_US
    else:
        utc_us = convert_wall_clock(local_us, time_zone)
    if sql_type is SqlType.TIMESTAMPTZ:
        return utc_us
    # PostgreSQL discards the zone of a TIMESTAMP, whereas ingest applies it. JDBC adds the session's to parameters.
    if utc_us != local_us and not _is_wall_clock(local_us, utc_us, session_zone):
        raise build_invalid_error(
            f'the TIMESTAMP "{text}" has a time zone; cast the text to TIMESTAMPTZ to apply the zone, or remove it'
        )
    return local_us


def parse_formatted_timestamp(text: str, template: str) -> int:
    """Return the wall-clock microseconds of to_timestamp(text, template).

    As in PostgreSQL, a number takes all the digits that it can hold, and the last fields may be missing. strptime alone
    would backtrack, and read "202411" as the first day of January.
    """
    codes: list[str] = []

    def convert_token(match: re.Match[str]) -> str:
        if code := _FORMAT_CODES.get(name := match[0].upper()):
            codes.append(code)
            return f"({_FORMAT_FIELDS.get(name, '[0-9]{1,2}+')}|$)"
        if match[0].isascii() and match[0].isalpha():
            raise build_unsupported_error(f'the pattern "{template[match.start() :][:20]}" in a date format')
        return r"(?:\s++|$)" if match[0].isspace() else f"(?>{re.escape(match[0] if match[1] is None else match[1])}|$)"

    check_limit("the length of a date format", len(template), _MAX_FORMAT_LENGTH)
    pattern = re.sub(rf'"([^"]*)"|{"|".join(_FORMAT_CODES)}|\s+|.', convert_token, template, flags=re.IGNORECASE)
    if "%p" in codes and "%I" not in codes:  # strptime would ignore AM or PM.
        raise build_invalid_error(f'AM or PM needs HH12 in the format "{template[:80]}"')
    with suppress(ValueError, re.error):
        if match := re.fullmatch(pattern, text.strip(), re.IGNORECASE):
            codes = [code for code, value in zip(codes, match.groups(), strict=True) if value]
            if "%Y" not in codes:
                raise build_invalid_error(f'the text "{text[:80]}" has no year; the default, 1 BC, is out of range')
            return _count_microseconds(datetime.strptime(" ".join(filter(None, match.groups())), " ".join(codes)))
    raise build_invalid_error(f'the text "{text[:80]}" does not match the format "{template[:80]}"')


def check_range(value: Any, sql_type: SqlType) -> None:
    if sql_type in INTEGER_LIMITS:
        is_in_range = -INTEGER_LIMITS[sql_type] <= value < INTEGER_LIMITS[sql_type]
    elif sql_type in TIME_TYPES:
        is_in_range = MIN_TIMESTAMP_US - DAY_US <= value <= MAX_TIMESTAMP_US + DAY_US
    elif sql_type in FLOAT_TYPES:
        is_in_range = math.isfinite(value)
    elif sql_type is SqlType.NUMERIC:
        is_in_range = value.is_finite() and max(value.adjusted(), 0) - value.as_tuple().exponent < MAX_DIGIT_COUNT
    else:
        is_in_range = sql_type is not SqlType.WIDE_INTEGER or value.bit_length() < 3 * MAX_DIGIT_COUNT
    if not is_in_range:
        raise build_range_error(sql_type)
