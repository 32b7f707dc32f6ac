"""The templates of to_char(), for timestamps and for numbers."""

import re
from collections.abc import Callable
from datetime import datetime, timedelta
from decimal import Decimal
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from draftmark.sql.evaluation.numbers import round_decimal
from draftmark.sql.expressions import SqlType, build_invalid_error, build_unsupported_error

_EPOCH = datetime(1970, 1, 1)
_MONTH_NAMES = (
    "January", "February", "March", "April", "May", "June", "July", "August", "September", "October", "November",
    "December",
)  # fmt: skip
_DAY_NAMES = ("Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday")
# From the coarsest to the finest. A week can span two years, so a template that mixes the two needs days.
_UNITS = ("year", "quarter", "month", "week", "day", "hour", "minute", "second", "microsecond")


class _Field(NamedTuple):
    unit: str  # The field is constant within each bucket of this date_trunc unit.
    width: int
    get_value: Callable[[datetime], int | str]


def _list_name_fields(pattern: str, unit: str, width: int, get_name: Callable[[datetime], str]) -> dict[str, _Field]:
    """A name takes the letter case of its pattern."""

    def create_field(convert: Callable[[str], str]) -> _Field:
        return _Field(unit, width, lambda time: convert(get_name(time)))

    return {convert(pattern): create_field(convert) for convert in (str.upper, str.capitalize, str.lower)}


_NUMBER_FIELDS = {
    "YYYY": _Field("year", 4, lambda time: time.year),
    "YYY": _Field("year", 3, lambda time: time.year % 1000),
    "YY": _Field("year", 2, lambda time: time.year % 100),
    "Y": _Field("year", 1, lambda time: time.year % 10),
    "Q": _Field("quarter", 1, lambda time: (time.month + 2) // 3),
    "MM": _Field("month", 2, lambda time: time.month),
    "IYYY": _Field("week", 4, lambda time: time.isocalendar().year),
    "IW": _Field("week", 2, lambda time: time.isocalendar().week),
    "WW": _Field("day", 2, lambda time: (time.timetuple().tm_yday + 6) // 7),
    "W": _Field("day", 1, lambda time: (time.day + 6) // 7),
    "DDD": _Field("day", 3, lambda time: time.timetuple().tm_yday),
    "DD": _Field("day", 2, lambda time: time.day),
    "D": _Field("day", 1, lambda time: time.isoweekday() % 7 + 1),
    "ID": _Field("day", 1, lambda time: time.isoweekday()),
    "HH24": _Field("hour", 2, lambda time: time.hour),
    **dict.fromkeys(("HH12", "HH"), _Field("hour", 2, lambda time: (time.hour + 11) % 12 + 1)),
    "MI": _Field("minute", 2, lambda time: time.minute),
    "SS": _Field("second", 2, lambda time: time.second),
    "MS": _Field("microsecond", 3, lambda time: f"{time.microsecond // 1000:03}"),
    "US": _Field("microsecond", 6, lambda time: f"{time.microsecond:06}"),
}
_FIELDS = {
    **_NUMBER_FIELDS,
    **{pattern.lower(): field for pattern, field in _NUMBER_FIELDS.items()},
    **_list_name_fields("month", "month", 9, lambda time: _MONTH_NAMES[time.month - 1]),
    **_list_name_fields("mon", "month", 3, lambda time: _MONTH_NAMES[time.month - 1][:3]),
    **_list_name_fields("day", "day", 9, lambda time: _DAY_NAMES[time.weekday()]),
    **_list_name_fields("dy", "day", 3, lambda time: _DAY_NAMES[time.weekday()][:3]),
    **dict.fromkeys(("AM", "PM"), _Field("hour", 2, lambda time: "AM" if time.hour < 12 else "PM")),
    **dict.fromkeys(("am", "pm"), _Field("hour", 2, lambda time: "am" if time.hour < 12 else "pm")),
}
# PostgreSQL's other patterns, which must not be taken for literal text.
_OTHER_PATTERNS = (
    "A.D.", "A.M.", "AD", "B.C.", "BC", "CC", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6", "FX", "IDDD", "IYY", "IY", "I",
    "J", "OF", "P.M.", "RM", "SSSS", "TM", "TZ", "Y,YYY",
)  # fmt: skip
_PATTERNS = sorted([*_FIELDS, *_OTHER_PATTERNS, *map(str.lower, _OTHER_PATTERNS)], key=len, reverse=True)
_TIME_TOKEN = re.compile(
    rf'"(?P<quoted>(?:\\.|[^"])*)"?|(?P<fill>FM|fm)?(?P<pattern>{"|".join(map(re.escape, _PATTERNS))})'
    r'(?P<suffix>TH|th|SP)?|(?:FM|fm)?(?:\\(?="))?(?P<literal>.?)',
    re.DOTALL,
)
# The fields that tell a bucket of each unit from all others. One of each tuple is needed.
_DATE_FIELDS: list[tuple[str, ...]] = [("YYYY",), ("MM", "MON", "MONTH"), ("DD",)]
_IDENTIFYING_FIELDS: dict[str, list[tuple[str, ...]]] = {
    "year": _DATE_FIELDS[:1],
    "quarter": [("YYYY",), ("Q",)],
    "month": _DATE_FIELDS[:2],
    "week": [("IYYY",), ("IW",)],
    "day": _DATE_FIELDS,
    "hour": [*_DATE_FIELDS, ("HH24",)],
    "minute": [*_DATE_FIELDS, ("HH24",), ("MI",)],
    "second": [*_DATE_FIELDS, ("HH24",), ("MI",), ("SS",)],
}
_NUMBER_TEMPLATE = re.compile(
    r"(?P<fill>FM)?(?P<prefix>[$#]?)(?P<integer>(?:[09]+[,G])*[09]+)(?:[.D](?P<fraction>[09]+))?(?P<suffix> ?%?)",
    re.IGNORECASE,
)


class TimeTemplate(NamedTuple):
    parts: tuple[str | tuple[_Field, bool], ...]  # Literal texts, and fields with whether they are padded.
    unit: str  # The coarsest date_trunc unit on whose buckets the text is constant.
    is_injective: bool  # Whether each of those buckets has a text of its own.


@lru_cache(256)
def parse_time_template(template: str) -> TimeTemplate:
    parts: list[str | tuple[_Field, bool]] = []
    units, padded_patterns = set(), set()
    for match in _TIME_TOKEN.finditer(template):
        if (pattern := match["pattern"]) is None:
            parts.append(match["literal"] if match["quoted"] is None else re.sub(r"\\(.)", r"\1", match["quoted"]))
            continue
        if pattern not in _FIELDS or match["suffix"]:
            raise build_unsupported_error(f'the pattern "{match[0]}" of to_char()', "put literal text in double quotes")
        parts.append((_FIELDS[pattern], not match["fill"]))
        units.add(_FIELDS[pattern].unit)
        padded_patterns.add(pattern.upper() if not match["fill"] else "")
    unit = max(units, key=_UNITS.index, default="year")
    unit = "day" if unit == "week" and len(units) > 1 else unit
    has_fields = not any(map(padded_patterns.isdisjoint, _IDENTIFYING_FIELDS.get(unit, [()])))
    return TimeTemplate(tuple(parts), unit, has_fields and "" not in padded_patterns)


def _format_part(part: str | tuple[_Field, bool], time: datetime) -> str:
    if isinstance(part, str):
        return part
    field, is_padded = part
    value, width = field.get_value(time), field.width * is_padded
    return value.ljust(width) if isinstance(value, str) else str(value).zfill(width)


def format_times(template: str, times_us: np.ndarray) -> np.ndarray:
    parts = parse_time_template(template).parts
    distinct_us, indices = np.unique(times_us.astype(np.int64), return_inverse=True)
    try:
        times = [_EPOCH + timedelta(microseconds=value) for value in distinct_us.tolist()]
    except OverflowError:
        raise build_invalid_error("the timestamp of to_char() is out of range") from None
    texts = ["".join([_format_part(part, time) for part in parts]) for time in times]
    return np.array(texts, dtype=object)[indices]


def parse_number_template(template: str) -> re.Match[str]:
    if (match := _NUMBER_TEMPLATE.fullmatch(template)) is None:
        hint = "a number's template has FM, $, the digits 9 and 0, group separators, a decimal point and %"
        raise build_unsupported_error(f'the template "{template[:80]}" of to_char()', hint)
    return match


def _format_integer_part(pattern: str, digits: str, sign: str) -> str:
    """The sign precedes the first digit. A position before that digit is a space."""
    characters, remaining = [], list(digits)
    for index in reversed(range(len(pattern))):
        if not remaining and "0" not in pattern[: index + 1]:
            break
        characters.append("," if pattern[index] not in "09" else remaining.pop() if remaining else "0")
    return (sign + "".join(reversed(characters))).rjust(len(pattern) + 1)


def format_number(template: str, sql_type: SqlType, value: Decimal | float | int) -> str:
    match = parse_number_template(template)
    integer_pattern, fraction_pattern = match["integer"], match["fraction"] or ""
    scale = len(fraction_pattern)
    if isinstance(value, float):  # PostgreSQL prints only the digits that the type guarantees.
        scale = min(scale, max((6 if sql_type is SqlType.REAL else 15) - len(f"{abs(value):.0f}"), 0))
        text = f"{value:.{scale}f}"
    else:
        text = f"{round_decimal(Decimal(value), scale) + 0:.{scale}f}"
    digits, _, fraction = text.removeprefix("-").partition(".")
    digits = "" if digits == "0" and scale else digits
    if is_overflow := len(digits) > (digit_count := sum(map(str.isdecimal, integer_pattern))):
        digits, fraction = "#" * digit_count, "#" * scale
    integer = _format_integer_part(integer_pattern, digits, "-" if text.startswith("-") else "")
    if match["fill"]:
        kept_count = fraction_pattern[:scale].rfind("0") + 1
        integer, fraction = integer.lstrip(), fraction[:kept_count] + fraction[kept_count:].rstrip("0")
        integer += "0" if not digits and not fraction and "0" not in integer_pattern else ""
    has_point = scale or (is_overflow and fraction_pattern)
    return match["prefix"] + integer + ("." + fraction if has_point else "") + match["suffix"]
