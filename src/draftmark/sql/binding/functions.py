"""The table of scalar functions and operators, by the name that the syntax tree gives them."""

import inspect
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

from draftmark.sql.binding import operators, time_functions
from draftmark.sql.binding.operators import (
    build_call,
    build_case,
    build_cast,
    build_comparison,
    require_constant,
)
from draftmark.sql.binding.parameters import UntypedParameter
from draftmark.sql.binding.text_functions import TEXT_FUNCTIONS
from draftmark.sql.evaluation.kernels import COMPARISONS
from draftmark.sql.expressions import (
    FLOAT_TYPES,
    INTEGER_TYPES,
    NUMBER_TYPES,
    TIME_TYPES,
    Constant,
    Expression,
    SqlType,
    build_invalid_error,
    build_unsupported_error,
    create_call,
)

# A builder takes the session's time zone, then the arguments.
_Builder = Callable[..., Expression]
_ZERO = Constant(0, SqlType.INTEGER)
_NUMERIC_TYPES = (SqlType.WIDE_INTEGER, SqlType.NUMERIC)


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
    factor = build_cast(
        Constant(-1, SqlType.INTEGER), operand.type if operand.type in NUMBER_TYPES else SqlType.INTEGER
    )
    return _build_arithmetic("*", time_zone, operand, factor)


def _build_abs(time_zone: str, operand: Expression) -> Expression:
    operand = _require_number(operand, "abs")
    return build_case([(build_comparison("<", operand, _ZERO), _build_negation(time_zone, operand))], operand)


def _choose_overload(name: str, *operands: Expression) -> SqlType:
    """Choose between the NUMERIC and the DOUBLE PRECISION version of a function. Integers take the latter."""
    types = {_require_number(operand, name).type for operand in operands if operand.type is not SqlType.UNKNOWN}
    return SqlType.NUMERIC if types.isdisjoint(FLOAT_TYPES) and not types.isdisjoint(_NUMERIC_TYPES) else SqlType.DOUBLE


def _build_integer_part(name: str, time_zone: str, operand: Expression) -> Expression:
    if operand.type is SqlType.WIDE_INTEGER:
        return operand
    if _choose_overload(name, operand) is SqlType.NUMERIC:
        return build_call(name, (operand,), SqlType.WIDE_INTEGER)
    number = build_cast(operand, SqlType.DOUBLE)
    return number if operand.type in INTEGER_TYPES else build_call(name, (number,), SqlType.DOUBLE)


def _build_round(time_zone: str, operand: Expression, digits: Expression = _ZERO) -> Expression:
    if _choose_overload("round", operand) is SqlType.DOUBLE and digits is _ZERO:
        return _build_integer_part("round", time_zone, operand)
    digit_count = require_constant(digits, SqlType.BIGINT, "digit count of round()")
    if digit_count is None or abs(digit_count) > 100:
        raise build_invalid_error("the digit count of round() must be between -100 and 100")
    return build_call("round", (build_cast(operand, SqlType.NUMERIC),), SqlType.NUMERIC, digit_count)


def _build_float_call(name: str, *operands: Expression) -> Expression:
    """Build a function that is computed in float64, even if its result is NUMERIC."""
    result_type = _choose_overload(name, *operands)
    return build_call(name, tuple(build_cast(operand, SqlType.DOUBLE) for operand in operands), result_type)


def _build_float_function(name: str, time_zone: str, operand: Expression) -> Expression:
    return _build_float_call(name, operand)


def _build_power(time_zone: str, base: Expression, exponent: Expression) -> Expression:
    return _build_float_call("power", base, exponent)


def _build_width_bucket(
    time_zone: str, operand: Expression, low: Expression, high: Expression, count: Expression
) -> Expression:
    sql_type, build_arithmetic = _choose_overload("width_bucket", operand, low, high), operators.build_arithmetic
    operand, low, high = (build_cast(argument, sql_type) for argument in (operand, low, high))
    bucket_count = require_constant(count, SqlType.BIGINT, "bucket count of width_bucket()")
    bounds = [require_constant(bound, sql_type, "bound of width_bucket()") for bound in (low, high)]
    if None in (bucket_count, *bounds) or not 0 < bucket_count < 2**31 - 1 or bounds[0] >= bounds[1]:
        raise build_invalid_error("width_bucket() needs a positive bucket count and a low bound below the high bound")
    scaled = build_arithmetic("*", build_arithmetic("-", operand, low), Constant(bucket_count, SqlType.INTEGER))
    quotient = build_arithmetic("/", scaled, build_arithmetic("-", high, low))
    index = _build_integer_part("floor", time_zone, build_arithmetic("+", quotient, Constant(1, SqlType.INTEGER)))
    branches = [
        (build_comparison("<", operand, low), _ZERO),
        (build_comparison(">=", operand, high), Constant(bucket_count + 1, SqlType.INTEGER)),
    ]
    return build_case(branches, build_cast(index, SqlType.INTEGER))


def _build_concatenation(time_zone: str, left: Expression, right: Expression) -> Expression:
    operands = build_cast(left, SqlType.TEXT), build_cast(right, SqlType.TEXT)
    result = build_call("||", operands, SqlType.TEXT)
    has_parameter = any(type(each) is Constant and type(each.value) is UntypedParameter for each in operands)
    if has_parameter and type(result) is Constant and result.value is not None:
        return Constant(UntypedParameter(result.value), SqlType.TEXT)  # A cast of it needs a valid sample value.
    return result


def _build_between(time_zone: str, operand: Expression, low: Expression, high: Expression) -> Expression:
    bounds = build_comparison(">=", operand, low, time_zone), build_comparison("<=", operand, high, time_zone)
    return operators.build_and(*bounds)


def _build_searched_case(time_zone: str, *arguments: Expression) -> Expression:
    return build_case(zip(arguments[:-1:2], arguments[1::2], strict=True), arguments[-1], time_zone)


def _build_simple_case(time_zone: str, operand: Expression, *arguments: Expression) -> Expression:
    conditions = [build_comparison("=", operand, value, time_zone) for value in arguments[:-1:2]]
    return build_case(zip(conditions, arguments[1::2], strict=True), arguments[-1], time_zone)


def _build_explicit_cast(time_zone: str, operand: Expression, type_name: Constant, *modifiers: Constant) -> Expression:
    """`modifiers` are the precision and scale of a NUMERIC, if it has them."""
    value = build_cast(operand, SqlType(type_name.value), time_zone)
    if not modifiers:
        return value
    precision, scale = modifiers
    return build_call(
        "limit_digits", (_build_round(time_zone, value, scale),), value.type, precision.value - scale.value
    )


def _build_comparison(name: str, time_zone: str, left: Expression, right: Expression) -> Expression:
    return build_comparison(name, left, right, time_zone)


def _refuse_series(time_zone: str, *arguments: Expression) -> Expression:
    raise build_unsupported_error("generate_series() here", "put it in FROM, or select it without FROM")


_OPERATORS: dict[str, _Builder] = {
    **{name: partial(_build_comparison, name) for name in COMPARISONS},
    **{name: partial(_build_arithmetic, name) for name in "+-*/%"},
    "^": _build_power,
    "negate": _build_negation,
    "plus": lambda zone, operand: _require_number(operand, "+"),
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
    "any": lambda zone, operand, *members: operators.build_any(operand, members, zone),
    "like": lambda zone, *arguments: operators.build_like("like", *arguments),
    "ilike": lambda zone, *arguments: operators.build_like("ilike", *arguments),
    "case": _build_searched_case,
    "simple case": _build_simple_case,
    "cast": _build_explicit_cast,
    "extract": time_functions.build_extract,
}
_FUNCTIONS: dict[str, _Builder] = {
    **{name: partial(_build_float_function, name) for name in ("sqrt", "ln", "log", "exp")},
    **TEXT_FUNCTIONS,
    "floor": partial(_build_integer_part, "floor"),
    "ceil": partial(_build_integer_part, "ceil"),
    "ceiling": partial(_build_integer_part, "ceil"),
    "round": _build_round,
    "abs": _build_abs,
    "mod": partial(_build_arithmetic, "%"),
    "pow": _build_power,
    "power": _build_power,
    "width_bucket": _build_width_bucket,
    "coalesce": lambda zone, first, *others: operators.build_coalesce((first, *others), zone),
    "nullif": lambda zone, left, right: operators.build_null_if(left, right, zone),
    "greatest": lambda zone, first, *others: operators.build_extreme(">=", (first, *others), zone),
    "least": lambda zone, first, *others: operators.build_extreme("<=", (first, *others), zone),
    "grouping": lambda zone, first, *others: create_call("grouping", (first, *others), SqlType.INTEGER),
    "date": lambda zone, operand: build_cast(operand, SqlType.DATE, zone),
    "date_part": lambda zone, field, time: build_cast(time_functions.build_extract(zone, field, time), SqlType.DOUBLE),
    "date_trunc": time_functions.build_date_trunc,
    "date_bin": time_functions.build_date_bin,
    "time_bucket": time_functions.build_time_bucket,
    "timezone": time_functions.build_at_time_zone,
    "to_date": time_functions.build_to_date,
    "to_timestamp": time_functions.build_to_timestamp,
    "generate_series": _refuse_series,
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
