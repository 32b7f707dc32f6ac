"""The table of scalar functions and operators, by the name that the syntax tree gives them."""

import inspect
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from fractions import Fraction
from functools import partial

from draftmark.sql import operators, time_functions
from draftmark.sql.expressions import (
    NUMBER_TYPES,
    TIME_TYPES,
    Constant,
    Expression,
    SqlType,
    build_invalid_error,
    build_unsupported_error,
)
from draftmark.sql.kernels import COMPARISONS
from draftmark.sql.operators import build_call, build_case, build_cast, build_comparison, require_constant, require_type

# A builder takes the session's time zone, then the arguments.
_Builder = Callable[..., Expression]
_ZERO = Constant(0, SqlType.BIGINT)
_NULL = Constant(None, SqlType.UNKNOWN)


@dataclass
class Clock:
    now_us: int
    time_zone: str
    is_read: bool = False  # Whether an expression depends on `now_us`.


def _require_number(operand: Expression, function_name: str) -> Expression:
    if operand.type is SqlType.UNKNOWN:
        return build_cast(operand, SqlType.DOUBLE)
    if operand.type not in NUMBER_TYPES:
        raise build_invalid_error(f"function {function_name}({operand.type}) does not exist")
    return operand


def _build_arithmetic(name: str, time_zone: str, left: Expression, right: Expression) -> Expression:
    if any(operand.type in TIME_TYPES or operand.type is SqlType.INTERVAL for operand in (left, right)):
        return time_functions.build_time_arithmetic(name, left, right, time_zone)
    return operators.build_arithmetic(name, left, right)


def _build_negation(time_zone: str, operand: Expression) -> Expression:
    if type(operand) is Constant and operand.type in NUMBER_TYPES and operand.value is not None:
        is_bigint = operand.type is SqlType.WIDE_INTEGER and operand.value == 2**63
        if operand.value != -(2**63):
            return Constant(-operand.value, SqlType.BIGINT if is_bigint else operand.type)
    return _build_arithmetic("*", time_zone, operand, Constant(-1, SqlType.BIGINT))


def _build_abs(time_zone: str, operand: Expression) -> Expression:
    operand = _require_number(operand, "abs")
    return build_case([(build_comparison("<", operand, _ZERO), _build_negation(time_zone, operand))], operand)


def _build_integer_part(name: str, time_zone: str, operand: Expression) -> Expression:
    operand = _require_number(operand, name)
    if operand.type is SqlType.BIGINT:
        return build_cast(operand, SqlType.DOUBLE)
    if operand.type is SqlType.WIDE_INTEGER:
        return operand
    return build_call(name, (operand,), SqlType.DOUBLE if operand.type is SqlType.DOUBLE else SqlType.WIDE_INTEGER)


def _build_round(time_zone: str, operand: Expression, digits: Expression = _ZERO) -> Expression:
    operand = _require_number(operand, "round")
    digit_count = require_constant(digits, SqlType.BIGINT, "digit count of round()")
    if digit_count is None or abs(digit_count) > 100:
        raise build_invalid_error("the digit count of round() must be between -100 and 100")
    if operand.type is not SqlType.DOUBLE or digits is not _ZERO:
        operand = build_cast(operand, SqlType.NUMERIC)
    return build_call("round", (operand,), operand.type, digit_count)


def _build_float_function(name: str, time_zone: str, operand: Expression) -> Expression:
    return build_call(name, (build_cast(_require_number(operand, name), SqlType.DOUBLE),), SqlType.DOUBLE)


def _build_power(time_zone: str, base: Expression, exponent: Expression) -> Expression:
    operands = tuple(build_cast(_require_number(operand, "power"), SqlType.DOUBLE) for operand in (base, exponent))
    return build_call("power", operands, SqlType.DOUBLE)


def _build_width_bucket(
    time_zone: str, operand: Expression, low: Expression, high: Expression, count: Expression
) -> Expression:
    bucket_count = require_constant(count, SqlType.BIGINT, "bucket count of width_bucket()")
    bounds = [require_constant(bound, SqlType.NUMERIC, "bound of width_bucket()") for bound in (low, high)]
    if None in (bucket_count, *bounds) or not 0 < bucket_count < 2**31 or bounds[0] >= bounds[1]:
        raise build_invalid_error("width_bucket() needs a positive bucket count and a low bound below the high bound")
    operand, build_arithmetic = _require_number(operand, "width_bucket"), operators.build_arithmetic
    scaled = build_arithmetic("*", operand, Constant(Fraction(bucket_count), SqlType.NUMERIC))
    distance = build_arithmetic("-", scaled, Constant(bounds[0] * bucket_count, SqlType.NUMERIC))
    quotient = build_arithmetic("/", distance, Constant(bounds[1] - bounds[0], SqlType.NUMERIC))
    index = build_cast(_build_integer_part("floor", time_zone, quotient), SqlType.BIGINT)
    branches = [
        (build_comparison("<", operand, low), _ZERO),
        (build_comparison(">=", operand, high), Constant(bucket_count + 1, SqlType.BIGINT)),
    ]
    return build_case(branches, build_arithmetic("+", index, Constant(1, SqlType.BIGINT)))


def _build_text_function(name: str, time_zone: str, operand: Expression) -> Expression:
    return build_call(name, (require_type(operand, SqlType.TEXT, f"{name}()"),), SqlType.TEXT)


def _build_concatenation(time_zone: str, left: Expression, right: Expression) -> Expression:
    return build_call("||", (build_cast(left, SqlType.TEXT), build_cast(right, SqlType.TEXT)), SqlType.TEXT)


def _build_between(time_zone: str, operand: Expression, low: Expression, high: Expression) -> Expression:
    bounds = build_comparison(">=", operand, low, time_zone), build_comparison("<=", operand, high, time_zone)
    return operators.build_and(*bounds)


def _build_searched_case(time_zone: str, *arguments: Expression) -> Expression:
    return build_case(zip(arguments[:-1:2], arguments[1::2], strict=True), arguments[-1], time_zone)


def _build_simple_case(time_zone: str, operand: Expression, *arguments: Expression) -> Expression:
    conditions = [build_comparison("=", operand, value, time_zone) for value in arguments[:-1:2]]
    return build_case(zip(conditions, arguments[1::2], strict=True), arguments[-1], time_zone)


def _build_explicit_cast(time_zone: str, operand: Expression, type_name: Constant) -> Expression:
    return build_cast(operand, SqlType(type_name.value), time_zone)


def _build_comparison(name: str, time_zone: str, left: Expression, right: Expression) -> Expression:
    return build_comparison(name, left, right, time_zone)


_OPERATORS: dict[str, _Builder] = {
    **{name: partial(_build_comparison, name) for name in COMPARISONS},
    **{name: partial(_build_arithmetic, name) for name in "+-*/%"},
    "negate": _build_negation,
    "||": _build_concatenation,
    "and": lambda zone, *operands: operators.build_and(*operands),
    "or": lambda zone, *operands: operators.build_or(*operands),
    "not": lambda zone, operand: operators.build_not(operand),
    "is null": lambda zone, operand: operators.build_is_null(operand),
    "is true": lambda zone, operand: operators.build_is_true(operand),
    "is false": lambda zone, operand: operators.build_is_true(operators.build_not(operand)),
    "is not distinct from": lambda zone, left, right: operators.build_is_not_distinct(left, right, zone),
    "is distinct from": lambda zone, *sides: operators.build_not(_OPERATORS["is not distinct from"](zone, *sides)),
    "between": _build_between,
    "in": lambda zone, operand, *members: operators.build_in(operand, members, zone),
    "like": lambda zone, *arguments: operators.build_like("like", *arguments),
    "ilike": lambda zone, *arguments: operators.build_like("ilike", *arguments),
    "case": _build_searched_case,
    "simple case": _build_simple_case,
    "cast": _build_explicit_cast,
    "extract": time_functions.build_extract,
}
_FUNCTIONS: dict[str, _Builder] = {
    **{name: partial(_build_float_function, name) for name in ("sqrt", "ln", "log", "exp")},
    **{name: partial(_build_text_function, name) for name in ("lower", "upper")},
    "floor": partial(_build_integer_part, "floor"),
    "ceil": partial(_build_integer_part, "ceil"),
    "ceiling": partial(_build_integer_part, "ceil"),
    "round": _build_round,
    "abs": _build_abs,
    "mod": partial(_build_arithmetic, "%"),
    "power": _build_power,
    "width_bucket": _build_width_bucket,
    "coalesce": lambda zone, first, *others: operators.build_coalesce((first, *others), zone),
    "nullif": lambda zone, left, right: build_case([(build_comparison("=", left, right, zone), _NULL)], left),
    "greatest": lambda zone, first, *others: operators.build_extreme(">=", (first, *others), zone),
    "least": lambda zone, first, *others: operators.build_extreme("<=", (first, *others), zone),
    "date": lambda zone, operand: build_cast(operand, SqlType.DATE, zone),
    "date_part": lambda zone, field, time: build_cast(time_functions.build_extract(zone, field, time), SqlType.DOUBLE),
    "date_trunc": time_functions.build_date_trunc,
    "date_bin": time_functions.build_date_bin,
    "time_bucket": time_functions.build_time_bucket,
    "timezone": time_functions.build_at_time_zone,
    "to_date": time_functions.build_to_date,
    "to_timestamp": time_functions.build_to_timestamp,
}
_CLOCK_FUNCTIONS = dict.fromkeys(("now", "transaction_timestamp", "statement_timestamp"), SqlType.TIMESTAMPTZ)
_CLOCK_TYPES = _CLOCK_FUNCTIONS | {
    "current_timestamp": SqlType.TIMESTAMPTZ,
    "localtimestamp": SqlType.TIMESTAMP,
    "current_date": SqlType.DATE,
}
_SIGNATURES = {name: inspect.signature(builder) for name, builder in _FUNCTIONS.items()}

FUNCTION_NAMES = frozenset({*_FUNCTIONS, *_CLOCK_FUNCTIONS})


def build_function(name: str, arguments: Sequence[Expression], clock: Clock) -> Expression:
    if name in _OPERATORS:
        return _OPERATORS[name](clock.time_zone, *arguments)
    if name in _CLOCK_TYPES and not arguments:
        clock.is_read = True
        return build_cast(Constant(clock.now_us, SqlType.TIMESTAMPTZ), _CLOCK_TYPES[name], clock.time_zone)
    try:
        _SIGNATURES[name].bind(clock.time_zone, *arguments)
    except (KeyError, TypeError):
        raise build_unsupported_error(f"{name}() with {len(arguments)} arguments") from None
    return _FUNCTIONS[name](clock.time_zone, *arguments)
