"""Timestamps and dates. ISO 8601 text goes through Arrow, and other spellings one distinct value at a time."""

import re
from datetime import datetime, timedelta

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.catalog.column_types import MAX_NUMERIC_PRECISION, ColumnType
from draftmark.catalog.schema import Column
from draftmark.errors import DraftmarkError
from draftmark.ingest.decoding.decimals import convert_decimals
from draftmark.ingest.decoding.limits import check_slow_step, quote_value
from draftmark.ingest.decoding.notation import Notation, describe_option
from draftmark.ingest.decoding.values import (
    AmbiguousValueError,
    InvalidValueError,
    find_first,
    make_type_error,
    map_distinct_values,
    refuse_values,
    trim_values,
    try_cast,
)
from draftmark.sql.time_zones import convert_time_zone, load_time_zone, normalize_time_zone

UNIT_EXPONENTS = {"s": 6, "ms": 3, "us": 0}  # A unit has 10 ** exponent microseconds.
_DAY_US = 86_400_000_000
_MIN_TIMESTAMP_US = -62_135_596_800_000_000  # 0001-01-01 00:00:00
_MAX_TIMESTAMP_US = 253_402_300_799_999_999  # 9999-12-31 23:59:59.999999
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
    r"\s*(?P<zone>z|utc|gmt)?\s*(?:(?P<sign>[-+])(?P<offset_hour>[01]\d|2[0-3])"
    r"(?::?(?P<offset_minute>[0-5]\d)(?::(?P<offset_second>[0-5]\d))?)?)?"
    r"(?:\s*(?<=\s)(?P<zone_name>[a-z]+(?:/[\w+-]+)+|(?-i:[A-Z]{1,4}T|MSK)))?)?"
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
_EPOCH_PATTERN = r"^-?\d+(\.\d+)?([eE][-+]?\d+)?$"
_COMPACT_MONTH = r"((1[789]|2\d)\d\d|9999)(0[1-9]|1[0-2])"  # With the years of sentinels such as 17530101 and 99991231.
_COMPACT_DATE_PATTERN = rf"^{_COMPACT_MONTH}(0[1-9]|[12]\d|3[01])(\.0+)?$"
# A time of day counts with fewer years, because 12 digits are also the Unix milliseconds of 1973 to 2001.
_COMPACT_TIME_PATTERN = (
    rf"^({_COMPACT_MONTH}(0[1-9]|[12]\d|3[01])?"
    r"|((19|20)\d\d|1753|1899|2999|9999)(0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01])([01]\d|2[0-3])([0-5]\d){0,2})(\.0+)?$"
)
_SENTINEL_PATTERN = r"^(0+|9+)(\.0+)?$"  # These occur among both kinds of numbers.
_COMPACT_CAUSE = "may be a date without separators or, by --epoch-unit, a Unix time; write it as ISO 8601"
_MAX_MISREAD_US = 60 * _DAY_US
_MIN_RECENT_US = 7305 * _DAY_US  # 1990-01-01
# 1990 to 2099 in days since 1970 or since a spreadsheet's 1900, in seconds and in milliseconds.
_RECENT_RANGES = ((7305, 73051), (631_152_000, 4_102_444_800), (631_152_000_000, 4_102_444_800_000))
_EPOCH_ADVICE = f"for Unix time, {describe_option('epoch-unit', 's|ms|us')}"


def convert_timestamps(values: pa.Array, column: Column, notation: Notation) -> pa.Array:
    """Convert to UTC microseconds. A DATE `column` takes the date as written, without its time or offset."""
    is_date = column.type is ColumnType.DATE
    if values.type == pa.string():
        counts, unit_us = _parse_timestamps(values, notation, is_date), 1
    elif pa.types.is_date32(values.type):
        counts, unit_us = values.view(pa.int32()).cast(pa.int64()), _DAY_US
    elif pa.types.is_date64(values.type):
        counts, unit_us = values.view(pa.int64()), 1_000
    elif pa.types.is_timestamp(values.type):
        counts = values.view(pa.int64())
        if values.type.unit == "ns":
            counts, unit_us = _divide_downward(counts, 1_000), 1
        else:
            unit_us = 10 ** UNIT_EXPONENTS[values.type.unit]
    elif not (
        pa.types.is_integer(values.type) or pa.types.is_floating(values.type) or pa.types.is_decimal(values.type)
    ):
        raise make_type_error(values, column)
    elif notation.epoch_unit is None:
        raise make_type_error(values, column, f"; {_EPOCH_ADVICE}")
    elif _has_compact_length(values, notation.epoch_unit):
        counts, unit_us = _parse_timestamps(values.cast(pa.string()), notation, is_date), 1
    else:
        counts, unit_us = _convert_epochs(values, notation.epoch_unit, is_date, notation.is_uniform), 1
    if is_date and pa.types.is_timestamp(values.type) and values.type.tz:
        _check_range(counts, unit_us, column, margin_us=_DAY_US)
        counts, unit_us = _convert_to_local(pc.multiply(counts, unit_us), values.type.tz), 1
    _check_range(counts, unit_us, column)
    if is_date and unit_us != _DAY_US:
        counts, unit_us = _divide_downward(counts, _DAY_US // unit_us), _DAY_US
    return (counts if unit_us == 1 else pc.multiply(counts, unit_us)).view(pa.timestamp("us"))


def _has_compact_length(numbers: pa.Array, epoch_unit: str) -> bool:
    digit_counts = pc.add(pc.floor(pc.log10(numbers.cast(pa.float64(), safe=False))), 1)
    return pc.is_in(digit_counts, pa.array(_get_compact_digit_counts(epoch_unit), pa.float64())).true_count > 0


def _get_compact_digit_counts(epoch_unit: str) -> list[int]:
    """Return the lengths of 202701 to 20270113103000. Ten digits of seconds are a usual Unix time."""
    return [6, 8, 12, 14] if epoch_unit == "s" else [6, 8, 10, 12, 14]


def _refuse_compact_times(numbers: pa.Array, epoch_unit: str, is_uniform: bool) -> None:
    """Refuse the numbers that also spell a date. If `is_uniform`, more Unix times of the same length overrule that."""
    is_compact = pc.match_substring_regex(numbers, _COMPACT_TIME_PATTERN)
    if not is_compact.true_count:
        return
    is_sentinel = pc.match_substring_regex(numbers, _SENTINEL_PATTERN)
    for digit_count in _get_compact_digit_counts(epoch_unit):
        has_length = pc.match_substring_regex(numbers, rf"^\d{{{digit_count}}}(\.\d+)?$")
        is_ambiguous = pc.and_(has_length, is_compact)
        if not is_uniform or 2 * is_ambiguous.true_count >= pc.and_not(has_length, is_sentinel).true_count:
            refuse_values(numbers, is_ambiguous, _COMPACT_CAUSE)


def _check_range(counts: pa.Array, unit_us: int, column: Column, margin_us: int = 0) -> None:
    low, high = (_MIN_TIMESTAMP_US - margin_us) // unit_us, (_MAX_TIMESTAMP_US + margin_us) // unit_us
    if any(bound.is_valid and not low <= bound.as_py() <= high for bound in pc.min_max(counts).values()):
        index = find_first(pc.or_(pc.less(counts, low), pc.greater(counts, high))) or 0
        raise InvalidValueError(index, f"the {column.type} is outside the years 1 to 9999")


def _convert_to_local(counts_us: pa.Array, time_zone: str) -> pa.Array:
    """Arrow converts only fixed offsets, because it applies no daylight saving time after 2037."""
    if time_zone.startswith(("+", "-")):
        return pc.local_timestamp(counts_us.view(pa.timestamp("us", time_zone))).view(pa.int64())
    check_slow_step()
    local_us = convert_time_zone(counts_us.fill_null(0).to_numpy(), normalize_time_zone(time_zone))
    return pa.array(local_us, mask=counts_us.is_null().to_numpy(zero_copy_only=False))


def _divide_downward(counts: pa.Array, divisor: int) -> pa.Array:
    """Round toward the past, so that a row stays in its time bucket also before 1970."""
    return pa.array(counts.fill_null(0).to_numpy() // divisor, mask=counts.is_null().to_numpy(zero_copy_only=False))


def _convert_epochs(values: pa.Array, unit: str, is_date: bool, is_uniform: bool) -> pa.Array:
    column = Column("", ColumnType.NUMERIC, precision=MAX_NUMERIC_PRECISION, scale=UNIT_EXPONENTS[unit])
    try:
        times_us = convert_decimals(values, column, Notation(decimal="point"))
    except InvalidValueError as error:
        cause = f"{quote_value(values[error.index].as_py())} {unit} after 1970 is outside the years 1 to 9999"
        raise InvalidValueError(error.index, cause) from None
    _refuse_coarser_units(values, times_us, unit, is_date, is_uniform)
    return times_us


def _refuse_coarser_units(values: pa.Array, times_us: pa.Array, unit: str, is_date: bool, is_uniform: bool) -> None:
    """Refuse the times of early 1970 that are recent ones in a coarser unit, or that can be the days of any date.

    A midnight in UTC confirms `unit`. If `is_uniform`, so do more distinct other times before 1990, as of birth dates.
    Recent times confirm nothing, since a time of early 1970 among them is more probably in another unit.
    """
    counts_us = times_us.fill_null(0).to_numpy()
    if not (is_early := (np.abs(counts_us) < _MAX_MISREAD_US) & (counts_us != 0)).any():
        return
    numbers = counts_us / 10 ** UNIT_EXPONENTS[unit]
    is_misread = np.full(len(numbers), is_date)
    for low, high in _RECENT_RANGES:
        is_misread |= (low <= numbers) & (numbers < high)
    is_misread &= is_early & (counts_us % _DAY_US != 0)
    if not is_misread.any():
        return
    is_historical = (np.abs(counts_us) >= _MAX_MISREAD_US) & (counts_us < _MIN_RECENT_US)
    if is_uniform and len(np.unique(counts_us[is_historical])) > len(np.unique(counts_us[is_misread])):
        return
    cause = f"{unit} after 1970 is within 60 days of 1970-01-01, so it may count days or a larger unit"
    refuse_values(values, pa.array(is_misread), f"{cause}; correct --epoch-unit, or write it as ISO 8601")


def match_timestamp(text: str) -> re.Match[str] | None:
    if len(text) > _MAX_TIMESTAMP_LENGTH:
        return None
    text = text.replace("\u202f", " ").replace("\u00a0", " ")
    for pattern in _PATTERNS:
        if match := pattern.fullmatch(text):
            month = match.groupdict().get("month", "1")
            return match if month.isdigit() or month.lower() in _MONTHS else None
    return None


def _parse_timestamps(values: pa.Array, notation: Notation, is_date: bool) -> pa.Array:
    """Convert strings to int64 microseconds. Text without an offset is UTC; finer digits are truncated."""
    for time_zone in (None,) if is_date else (None, "UTC"):
        if (timestamps := try_cast(values, pa.timestamp("us", time_zone))) is not None:
            return timestamps.view(pa.int64())
    values, epochs = trim_values(values), None
    if notation.epoch_unit is not None:
        is_epoch = pc.match_substring_regex(values, _EPOCH_PATTERN)
        is_compact = pc.match_substring_regex(values, _COMPACT_DATE_PATTERN)
        are_all_compact = is_compact.true_count == is_epoch.true_count
        if is_date and are_all_compact:
            dates = pc.replace_substring_regex(values, r"^(\d{4})(\d\d)(\d\d).*", r"\1-\2-\3")
            values = pc.if_else(is_compact, dates, values)
            is_epoch = pc.and_not(is_epoch, is_compact)
        elif is_date:
            refuse_values(values, is_compact, _COMPACT_CAUSE)
        numbers = pc.if_else(is_epoch, values, None)
        _refuse_compact_times(numbers, notation.epoch_unit, notation.is_uniform)
        epochs = _convert_epochs(numbers, notation.epoch_unit, is_date, notation.is_uniform)
        values = pc.if_else(is_epoch, None, values)
    if notation.date_order is None and notation.is_uniform:
        _detect_date_order(pc.unique(values), notation)

    def parse_text(text: str) -> int:
        try:
            local_us, offset_us = parse_timestamp(text, notation)
        except ValueError as error:
            raise type(error)(f"is not a valid {'date' if is_date else 'timestamp'}: {error}") from None
        return local_us if is_date else local_us - offset_us

    counts = map_distinct_values(values, parse_text, pa.int64())
    return counts if epochs is None else pc.coalesce(counts, epochs)


def _detect_date_order(texts: pa.Array, notation: Notation) -> None:
    """Dates with different separators have different sources, so each separator has its own order."""
    over_twelve = r"(?:1[3-9]|2\d|3[01])"
    for order, first, second in (("dmy", over_twelve, r"\d{1,2}"), ("mdy", r"\d{1,2}", over_twelve)):
        matches = pc.extract_regex(texts, rf"^{first}(?P<separator>[-/.]) ?{second}[-/.] ?\d{{4}}").drop_null()
        for separator in pc.unique(matches.field(0)).to_pylist():
            notation.detected_date_orders.setdefault(separator, order)


def _parse_date(fields: dict[str, str], notation: Notation) -> tuple[int, int, int]:
    year = int(fields["year"])
    hint = describe_option("date-order", "dmy|mdy")
    if len(fields["year"]) == 2:
        detected = notation.detected_date_orders
        if notation.date_order is None and not (fields["separator"] in detected if "first" in fields else detected):
            raise AmbiguousValueError(f"a two-digit year makes the field order ambiguous; {hint}")
        year += 2000 if year < 69 else 1900  # The POSIX rule.
    if "first" not in fields:
        return year, _MONTHS.get(fields["month"].lower()) or int(fields["month"]), int(fields["day"])
    first, second = int(fields["first"]), int(fields["next"])
    order = notation.date_order or notation.detected_date_orders.get(fields["separator"])
    if order is None and max(first, second) > 12:
        order = "dmy" if first > 12 else "mdy"
    elif order is None and fields["separator"] == ".":
        order = "dmy"  # Every locale that separates dates with dots and writes the year last writes the day first.
        if notation.is_uniform:
            notation.detected_date_orders["."] = order
    if order is None and first != second:
        raise AmbiguousValueError(f"the order of day and month is ambiguous; {hint}")
    return (year, second, first) if order == "dmy" else (year, first, second)


def _find_offset_us(local_time: datetime, zone_name: str) -> int:
    advice = "write an offset such as -06:00"
    if "/" not in zone_name:
        raise ValueError(f"an abbreviation such as {zone_name} can name several time zones; {advice}")
    try:
        zone = load_time_zone(normalize_time_zone(zone_name))
    except DraftmarkError as error:
        raise ValueError(error.message) from None
    first, second = (local_time.replace(tzinfo=zone, fold=fold).utcoffset() for fold in (0, 1))
    if first is None or first != second:
        raise ValueError(f"the clocks of {zone_name} skip or repeat that time; {advice}")
    return first // _MICROSECOND


def parse_timestamp(text: str, notation: Notation) -> tuple[int, int]:
    """Return the local time and its offset from UTC, in microseconds."""
    match = match_timestamp(text)
    if match is None:
        advice = f"; {_EPOCH_ADVICE}" if re.match(_EPOCH_PATTERN, text) else ""
        raise ValueError(f"expected ISO 8601, such as 2027-01-08T10:00:00Z{advice}")
    fields = match.groupdict("")
    hour = int(fields["hour"] or 0)
    if fields["meridiem"]:
        if not 1 <= hour <= 12:
            raise ValueError("hour must be in 1..12 with AM or PM")
        hour = hour % 12 + (12 if fields["meridiem"].lower() == "pm" else 0)
    microsecond = int(fields["fraction"][:6].ljust(6, "0"))
    year, month, day = _parse_date(fields, notation)
    local_time = datetime(year, month, day, hour, int(fields["minute"] or 0), int(fields["second"] or 0), microsecond)
    if fields["zone_name"] and not (fields["zone"] or fields["sign"]):
        return (local_time - _EPOCH) // _MICROSECOND, _find_offset_us(local_time, fields["zone_name"])
    offset_us = (int(fields["offset_hour"] or 0) * 60 + int(fields["offset_minute"] or 0)) * 60_000_000
    offset_us += int(fields["offset_second"] or 0) * 1_000_000
    return (local_time - _EPOCH) // _MICROSECOND, -offset_us if fields["sign"] == "-" else offset_us
