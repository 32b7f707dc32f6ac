"""Typed construction of date and time functions and operators."""

from fractions import Fraction
from typing import Any

from draftmark.sql.aggregation import TimeBucketKey
from draftmark.sql.binding.literals import (
    FIXED_UNITS_US,
    Duration,
    build_duration,
    normalize_unit,
    parse_formatted_timestamp,
)
from draftmark.sql.binding.operators import (
    build_arithmetic,
    build_call,
    build_cast,
    build_zone_conversion,
    count_microseconds,
    require_constant,
    unify_types,
)
from draftmark.sql.evaluation.numbers import convert_number
from draftmark.sql.evaluation.time_buckets import TIME_FIELDS
from draftmark.sql.expressions import (
    INTEGER_TYPES,
    NUMBER_TYPES,
    TIME_TYPES,
    Call,
    Constant,
    Expression,
    SqlType,
    build_invalid_error,
    build_unsupported_error,
    create_call,
)
from draftmark.sql.time_zones import DAY_US, HOUR_US, MINUTE_US, SECOND_US, resolve_time_zone

_POSTGRES_EPOCH_S = 946_684_800
_TIME_BUCKET_ORIGIN_US = 946_857_600 * SECOND_US  # 2000-01-03, a Monday, as in TimescaleDB.
_CALENDAR_UNITS: dict[int, Any] = {1: "month", 3: "quarter", 12: "year"}


def _require_argument(operand: Expression, sql_type: SqlType, description: str) -> Any:
    value = require_constant(operand, sql_type, description)
    if value is None:
        raise build_invalid_error(f"the {description} must not be NULL")
    return value


def _require_time(operand: Expression, function_name: str, time_zone: str) -> Expression:
    if operand.type is SqlType.UNKNOWN:
        return build_cast(operand, SqlType.TIMESTAMPTZ, time_zone)
    if operand.type not in TIME_TYPES:
        raise build_invalid_error(f"{function_name}() needs a date or timestamp, not type {operand.type}")
    return operand


def _require_time_zone(operand: Expression) -> str:
    return resolve_time_zone(_require_argument(operand, SqlType.TEXT, "time zone"))


def _build_fixed_bucket(operand: Expression, width_us: int, origin_us: int = 0, time_zone: str = "UTC") -> Expression:
    key = TimeBucketKey("", "fixed", width_us, origin_us % width_us, time_zone)
    return build_call("bucket", (operand,), operand.type, key)


def build_date_trunc(
    time_zone: str, unit: Expression, operand: Expression, zone: Expression | None = None
) -> Expression:
    unit_name: Any = normalize_unit(_require_argument(unit, SqlType.TEXT, "date_trunc unit"))
    operand = _require_time(operand, "date_trunc", time_zone)
    if zone is not None or operand.type is SqlType.DATE:
        operand = build_cast(operand, SqlType.TIMESTAMPTZ, time_zone)
    if zone is not None or operand.type is SqlType.TIMESTAMP:
        time_zone = "UTC" if zone is None else _require_time_zone(zone)
    if unit_name in FIXED_UNITS_US:
        return _build_fixed_bucket(operand, FIXED_UNITS_US[unit_name], time_zone=time_zone)
    if unit_name not in ("day", "week", "month", "quarter", "year"):
        raise build_unsupported_error(f'the date_trunc unit "{unit_name[:80]}"')
    return build_call("bucket", (operand,), operand.type, TimeBucketKey("", unit_name, time_zone=time_zone))


def build_date_bin(time_zone: str, width: Expression, operand: Expression, origin: Expression) -> Expression:
    duration = _require_argument(width, SqlType.INTERVAL, "bucket width")
    if duration.months or duration.fixed_us <= 0:
        raise build_invalid_error("the bucket width must be positive and must not contain months or years")
    operand, origin = unify_types((_require_time(operand, "date_bin", time_zone), origin), "date_bin", time_zone)
    if operand.type is SqlType.DATE:
        operand, origin = (build_cast(date, SqlType.TIMESTAMPTZ, time_zone) for date in (operand, origin))
    origin_us = _require_argument(origin, origin.type, "bucket origin")
    return _build_fixed_bucket(operand, duration.fixed_us, origin_us)


def build_time_bucket(
    time_zone: str, width: Expression, operand: Expression, origin: Expression | None = None
) -> Expression:
    duration = _require_argument(width, SqlType.INTERVAL, "bucket width")
    operand = _require_time(operand, "time_bucket", time_zone)
    if origin is None and duration.months in _CALENDAR_UNITS and not duration.fixed_us:
        return build_call("bucket", (operand,), operand.type, TimeBucketKey("", _CALENDAR_UNITS[duration.months]))
    if operand.type is SqlType.DATE:
        operand = build_cast(operand, SqlType.TIMESTAMP)
    return build_date_bin(time_zone, width, operand, origin or Constant(_TIME_BUCKET_ORIGIN_US, operand.type))


def build_at_time_zone(time_zone: str, zone: Expression, operand: Expression) -> Expression:
    operand = _require_time(operand, "timezone", time_zone)
    if operand.type is SqlType.TIMESTAMP:
        return build_zone_conversion(operand, _require_time_zone(zone), SqlType.TIMESTAMPTZ)
    instant = build_cast(operand, SqlType.TIMESTAMPTZ, time_zone)
    return build_zone_conversion(instant, _require_time_zone(zone), SqlType.TIMESTAMP)


def _convert_to_seconds(microseconds: Expression) -> Expression:
    number = build_call("cast", (microseconds,), SqlType.NUMERIC)
    return build_arithmetic("/", number, Constant(SECOND_US, SqlType.BIGINT))


def _extract_second(operand: Expression) -> Expression:
    return _convert_to_seconds(build_call("-", (operand, _build_fixed_bucket(operand, MINUTE_US)), SqlType.BIGINT))


def build_extract(time_zone: str, field: Expression, operand: Expression) -> Expression:
    field_name = normalize_unit(_require_argument(field, SqlType.TEXT, "extract field"))
    if field_name == "epoch" and operand.type is SqlType.INTERVAL:
        if type(operand) is not Constant:
            return _convert_to_seconds(count_microseconds(operand))
        duration = _require_argument(operand, SqlType.INTERVAL, "interval")
        years = int(duration.months / 12)
        months_us = years * 1461 * DAY_US // 4 + (duration.months - 12 * years) * 30 * DAY_US
        return _convert_to_seconds(Constant(months_us + duration.fixed_us, SqlType.BIGINT))
    operand = _require_time(operand, "extract", time_zone)
    if field_name == "epoch":
        return _convert_to_seconds(operand)
    if field_name == "second":
        return _extract_second(operand)
    if field_name not in TIME_FIELDS:
        raise build_unsupported_error(f'the extract field "{field_name[:80]}"')
    return build_call("field", (build_cast(operand, SqlType.TIMESTAMP, time_zone),), SqlType.WIDE_INTEGER, field_name)


def build_to_date(time_zone: str, text: Expression, template: Expression) -> Expression:
    return build_cast(build_to_timestamp("UTC", text, template), SqlType.DATE)


def build_to_timestamp(time_zone: str, operand: Expression, template: Expression | None = None) -> Expression:
    if template is None:
        origin_s = 0
        if operand.type not in INTEGER_TYPES:  # PostgreSQL rounds the distance from its own epoch.
            operand, origin_s = build_cast(operand, SqlType.DOUBLE), _POSTGRES_EPOCH_S
            operand = build_arithmetic("-", operand, Constant(origin_s, SqlType.BIGINT))
        microseconds = build_arithmetic("*", operand, Constant(SECOND_US, SqlType.WIDE_INTEGER))
        return _shift_time(build_call("cast", (microseconds,), SqlType.TIMESTAMPTZ), origin_s * SECOND_US)
    text = _require_argument(operand, SqlType.TEXT, "text of to_timestamp or to_date")
    local_us = parse_formatted_timestamp(text, _require_argument(template, SqlType.TEXT, "date format"))
    return build_cast(Constant(local_us, SqlType.TIMESTAMP), SqlType.TIMESTAMPTZ, time_zone)


def _shift_time(operand: Expression, microseconds: int) -> Expression:
    if microseconds == 0:
        return operand
    return build_call("+", (operand, Constant(microseconds, SqlType.BIGINT)), operand.type)


def _add_duration(operand: Expression, duration: Duration, time_zone: str) -> Expression:
    if operand.type is SqlType.TIMESTAMPTZ and (duration.months or duration.days) and time_zone != "UTC":
        if duration.months and duration.days:  # A skipped wall-clock time is resolved after each step.
            operand = _add_duration(operand, Duration(duration.months, 0, 0), time_zone)
            duration = duration._replace(months=0)
        wall_clock = build_zone_conversion(operand, time_zone, SqlType.TIMESTAMP)
        wall_clock = _add_duration(wall_clock, duration._replace(microseconds=0), time_zone)
        return _shift_time(build_zone_conversion(wall_clock, time_zone, SqlType.TIMESTAMPTZ), duration.microseconds)
    if operand.type is SqlType.DATE:
        operand = build_cast(operand, SqlType.TIMESTAMP)
    if duration.months:
        operand = build_call("add_months", (operand,), operand.type, duration.months)
    return _shift_time(operand, duration.fixed_us)


def _refine_bucket(bucket: Expression, offset: Call, time_zone: str) -> Expression:
    """Turn date_trunc('hour', t) + INTERVAL '5 minutes' * floor(extract(minute from t) / 5) into one bucket."""
    width_us = offset.parameter.fixed_us
    if type(bucket) is Call and bucket.name == "bucket" and not offset.parameter.months and width_us > 0:
        operand, key = bucket.arguments[0], bucket.parameter
        field, unit_us = ("minute", MINUTE_US) if key.width_us == HOUR_US else ("second", SECOND_US)
        if key.width_us == 60 * unit_us and key.width_us % width_us == width_us % unit_us == key.origin_us == 0:
            value = build_extract(time_zone, Constant(field, SqlType.TEXT), operand)
            for number_type in (value.type, SqlType.DOUBLE):
                divisor = Constant(width_us // unit_us, SqlType.BIGINT)
                quotient = build_arithmetic("/", build_cast(value, number_type), divisor)
                factor = offset.arguments[0]
                if type(factor) is Call and (factor.name, factor.arguments) == ("floor", (quotient,)):
                    return _build_fixed_bucket(operand, width_us, time_zone=key.time_zone)
    raise build_unsupported_error("adding an interval that depends on a column", "use date_bin() for time buckets")


def _scale_interval(name: str, interval: Expression, factor: Expression) -> Expression:
    duration = _require_argument(interval, SqlType.INTERVAL, "interval")
    if type(factor) is not Constant and name == "*":
        return create_call("scale_interval", (factor,), SqlType.INTERVAL, duration)
    number = Fraction(_require_argument(factor, SqlType.DOUBLE, "factor of an interval"))
    if name == "/" and number == 0:
        raise build_invalid_error("division by zero")
    # As in PostgreSQL, each product is rounded to a float64, and the fraction of a month to a millionth of a day.
    months, days, microseconds = (
        Fraction(convert_number(part * number if name == "*" else part / number, SqlType.DOUBLE)) for part in duration
    )
    month_days = round((months - int(months)) * 30, 6)
    carry_us = round((days - int(days) + month_days - int(month_days)) * DAY_US)
    carry_days = int(carry_us / DAY_US)
    microseconds += carry_us - carry_days * DAY_US
    return Constant(build_duration(int(months), int(days) + int(month_days) + carry_days, microseconds), interval.type)


def _subtract_times(left: Expression, right: Expression, time_zone: str) -> Expression:
    left, right = unify_types((left, right), "operator -", time_zone)
    if left.type is SqlType.DATE:
        difference = build_call("-", (left, right), SqlType.BIGINT)
        return build_call("count_days", (difference,), SqlType.INTEGER)
    if type(left) is not Constant or type(right) is not Constant:
        return build_call("-", (left, right), SqlType.INTERVAL)
    end_us, start_us = (_require_argument(side, side.type, "difference of timestamps") for side in (left, right))
    return Constant(build_duration(0, Fraction(end_us - start_us, DAY_US), 0), SqlType.INTERVAL)


def build_time_arithmetic(name: str, left: Expression, right: Expression, time_zone: str) -> Expression:
    """Build an arithmetic operator of which an operand is a date, timestamp or interval."""
    is_commuted = right.type in TIME_TYPES if name == "+" else (name == "*" and right.type is SqlType.INTERVAL)
    if is_commuted:
        left, right = right, left
    if name in "*/" and left.type is SqlType.INTERVAL and right.type in NUMBER_TYPES:
        return _scale_interval(name, left, right)
    if name == "-" and left.type in TIME_TYPES and right.type in (*TIME_TYPES, SqlType.UNKNOWN):
        return _subtract_times(left, right, time_zone)
    sign = -1 if name == "-" else 1
    if name in "+-" and left.type is SqlType.DATE and right.type in INTEGER_TYPES:
        return build_call("+", (left, build_arithmetic("*", right, Constant(sign * DAY_US, SqlType.BIGINT))), left.type)
    if name in "+-" and right.type in (SqlType.INTERVAL, SqlType.UNKNOWN):
        if left.type in TIME_TYPES and name == "+" and type(right) is Call and right.name == "scale_interval":
            return _refine_bucket(left, right, time_zone)
        duration = require_constant(right, SqlType.INTERVAL, "interval")
        if duration is None:
            return Constant(None, SqlType.TIMESTAMP if left.type is SqlType.DATE else left.type)
        duration = Duration(*(sign * part for part in duration))
        if left.type in TIME_TYPES:
            return _add_duration(left, duration, time_zone)
        if left.type is SqlType.INTERVAL:
            parts = zip(_require_argument(left, SqlType.INTERVAL, "interval"), duration, strict=True)
            return Constant(build_duration(*map(sum, parts)), SqlType.INTERVAL)
    raise build_invalid_error(f"operator does not exist: {left.type} {name} {right.type}")
