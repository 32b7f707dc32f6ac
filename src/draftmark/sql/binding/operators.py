"""Construction of typed operators: implicit casts, constant folding, and the logical and conditional operators."""

import re
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np

from draftmark.sql.aggregation import TimeBucketKey
from draftmark.sql.binding.literals import (
    check_range,
    parse_boolean,
    parse_duration,
    parse_number,
    parse_timestamp,
)
from draftmark.sql.binding.parameters import UntypedParameter
from draftmark.sql.evaluation.kernels import apply_to_values, find_overflows
from draftmark.sql.evaluation.numbers import build_range_error, convert_number
from draftmark.sql.expressions import (
    FALSE,
    FLOAT_TYPES,
    INTEGER_LIMITS,
    INTEGER_TYPES,
    NUMBER_TYPES,
    TIME_TYPES,
    TRUE,
    Call,
    Constant,
    Expression,
    SqlType,
    build_invalid_error,
    build_unsupported_error,
    create_call,
    unwrap_grouping_key,
)
from draftmark.sql.time_zones import DAY_US

# By the type of the operand of IN, those of the constants whose values a cast to it would not change.
_UNCONVERTED_MEMBER_TYPES = {
    SqlType.TEXT: {SqlType.TEXT, SqlType.UNKNOWN},
    SqlType.INTEGER: {SqlType.INTEGER},
    SqlType.BIGINT: {SqlType.INTEGER, SqlType.BIGINT},
}


def build_call(name: str, arguments: tuple[Expression, ...], result_type: SqlType, parameter: Any = None) -> Expression:
    """Build a strict operator, folding it if its arguments are constant or one is NULL."""
    values = [argument.value for argument in arguments if type(argument) is Constant]
    if None in values:
        return Constant(None, result_type)
    call = create_call(name, arguments, result_type, parameter)
    if len(values) < len(arguments):
        return call
    value = apply_to_values(call, values)
    check_range(value, result_type)
    if name == "limit_digits" and find_overflows(call, np.array([value])).any():
        raise build_range_error(result_type)
    return Constant(value, result_type)


def build_zone_conversion(operand: Expression, time_zone: str, result_type: SqlType) -> Expression:
    """Convert a wall clock of `time_zone` to a TIMESTAMPTZ, or a TIMESTAMPTZ to that wall clock."""
    if time_zone == "UTC":
        return build_call("cast", (operand,), result_type)
    return build_call("convert_zone", (operand,), result_type, (time_zone, result_type is SqlType.TIMESTAMPTZ))


def parse_constant(text: str, sql_type: SqlType, time_zone: str) -> Any:
    if sql_type in TIME_TYPES:
        return parse_timestamp(text, sql_type, time_zone)
    if sql_type is SqlType.BOOLEAN:
        return parse_boolean(text)
    if sql_type is SqlType.INTERVAL:
        return parse_duration(text)
    if sql_type is SqlType.TEXT:
        return text
    number = parse_number(text)
    if sql_type in INTEGER_TYPES and not isinstance(number, int):
        raise build_invalid_error(f'invalid input syntax for type {sql_type}: "{text}"')
    check_range(value := convert_number(number, sql_type), sql_type)
    return value


def _cast_time(operand: Expression, sql_type: SqlType, time_zone: str) -> Expression:
    if operand.type is SqlType.TIMESTAMPTZ:
        operand = build_zone_conversion(operand, time_zone, SqlType.TIMESTAMP)
    if sql_type is SqlType.DATE:
        return build_call("bucket", (operand,), SqlType.DATE, TimeBucketKey("", "day"))
    if sql_type is SqlType.TIMESTAMPTZ:
        return build_zone_conversion(operand, time_zone, sql_type)
    return operand if operand.type is sql_type else build_call("cast", (operand,), sql_type)


def build_cast(operand: Expression, sql_type: SqlType, time_zone: str = "UTC") -> Expression:
    source_type = operand.type
    if source_type is sql_type:
        return operand
    if type(operand) is Constant:
        if operand.value is None:
            return Constant(None, sql_type)
        if isinstance(operand.value, str):
            text = operand.value.resolve_type(sql_type) if type(operand.value) is UntypedParameter else operand.value
            return Constant(parse_constant(text, sql_type, time_zone), sql_type)
        if source_type in NUMBER_TYPES and sql_type in NUMBER_TYPES:
            check_range(value := convert_number(operand.value, sql_type, source_type), sql_type)
            return Constant(value, sql_type)
    if source_type in TIME_TYPES and sql_type in TIME_TYPES:
        return _cast_time(operand, sql_type, time_zone)
    if source_type is SqlType.BOOLEAN and (sql_type in INTEGER_LIMITS or sql_type is SqlType.TEXT):
        true, false = (
            Constant(value, sql_type) for value in (("true", "false") if sql_type is SqlType.TEXT else (1, 0))
        )
        branches = [(operand, true), (build_not(operand), false)]
        return build_case(branches, Constant(None, sql_type))
    is_numeric = source_type in NUMBER_TYPES and sql_type in NUMBER_TYPES
    has_exact_text = source_type in (*INTEGER_TYPES, SqlType.DATE) or (
        type(value := unwrap_grouping_key(operand)) is Call and value.name == "unscale"
    )
    if is_numeric or (has_exact_text and sql_type is SqlType.TEXT):
        return build_call("cast", (operand,), sql_type)
    raise build_unsupported_error(f"a cast from {source_type} to {sql_type}")


def unify_types(operands: Sequence[Expression], construct: str, time_zone: str = "UTC") -> list[Expression]:
    """Cast `operands` to their common type."""
    types = {operand.type for operand in operands} - {SqlType.UNKNOWN} or {SqlType.TEXT}
    promotions = NUMBER_TYPES if types.issubset(NUMBER_TYPES) else TIME_TYPES
    if len(types) > 1 and not types.issubset(promotions):
        raise build_invalid_error(f"{construct} cannot combine the types {' and '.join(sorted(types))}")
    common_type = max(types, key=promotions.index) if len(types) > 1 else types.pop()
    return [build_cast(operand, common_type, time_zone) for operand in operands]


def unify_operands(name: str, left: Expression, right: Expression, time_zone: str = "UTC") -> list[Expression]:
    """Cast the operands of a binary operator. Unlike in CASE, a REAL and another number are both DOUBLE PRECISION."""
    types = (left.type, right.type)
    if SqlType.REAL in types and left.type is not right.type and set(types).issubset(NUMBER_TYPES):
        return [build_cast(left, SqlType.DOUBLE), build_cast(right, SqlType.DOUBLE)]
    return unify_types((left, right), f"operator {name}", time_zone)


def require_type(operand: Expression, sql_type: SqlType, construct: str) -> Expression:
    if operand.type is not sql_type and operand.type is not SqlType.UNKNOWN:
        raise build_invalid_error(f"the argument of {construct} must have type {sql_type}, not {operand.type}")
    return build_cast(operand, sql_type)


def require_constant(operand: Expression, sql_type: SqlType, description: str) -> Any:
    if type(operand) is not Constant:
        raise build_unsupported_error(f"a non-constant {description}")
    if operand.type not in NUMBER_TYPES or sql_type not in NUMBER_TYPES:
        require_type(operand, sql_type, description)
    constant = build_cast(operand, sql_type)
    assert isinstance(constant, Constant)
    return constant.value


def build_connector(name: str, operands: Iterable[Expression]) -> Expression:
    """Build AND or OR."""
    neutral, absorbing = (TRUE, FALSE) if name == "and" else (FALSE, TRUE)
    flattened: list[Expression] = []
    for operand in operands:
        if type(operand) is Call and operand.name == name:
            flattened.extend(operand.arguments)
        elif operand != neutral:
            flattened.append(require_type(operand, SqlType.BOOLEAN, name.upper()))
    if absorbing in flattened:
        return absorbing
    if all(type(operand) is Constant for operand in flattened):
        return next((operand for operand in flattened if operand != neutral), neutral)
    return flattened[0] if len(flattened) == 1 else create_call(name, tuple(flattened), SqlType.BOOLEAN)


def build_and(*operands: Expression) -> Expression:
    return build_connector("and", operands)


def build_or(*operands: Expression) -> Expression:
    return build_connector("or", operands)


def build_not(operand: Expression) -> Expression:
    return build_call("not", (require_type(operand, SqlType.BOOLEAN, "NOT"),), SqlType.BOOLEAN)


def build_is_null(operand: Expression) -> Expression:
    if type(operand) is Constant:
        return TRUE if operand.value is None else FALSE
    return create_call("is_null", (operand,), SqlType.BOOLEAN)


def build_is_not_null(operand: Expression) -> Expression:
    return build_not(build_is_null(operand))


def build_is_true(operand: Expression) -> Expression:
    operand = require_type(operand, SqlType.BOOLEAN, "IS TRUE")
    if type(operand) is Constant:
        return TRUE if operand.value else FALSE
    return create_call("is_true", (operand,), SqlType.BOOLEAN)


def build_case(
    branches: Iterable[tuple[Expression, Expression]], default: Expression, time_zone: str = "UTC"
) -> Expression:
    """Build CASE, whose arguments are condition, result, ..., default."""
    branches = list(branches)
    *results, default = unify_types([*(result for _, result in branches), default], "CASE", time_zone)
    arguments: list[Expression] = []
    for (condition, _), result in zip(branches, results, strict=True):
        condition = require_type(condition, SqlType.BOOLEAN, "CASE WHEN")
        if condition == TRUE:
            default = result
            break
        if type(condition) is not Constant:
            arguments += (condition, result)
    if arguments and default.type is SqlType.INTERVAL:
        raise build_unsupported_error("a choice between intervals that depends on a column")
    return create_call("case", (*arguments, default), default.type) if arguments else default


def build_coalesce(operands: Sequence[Expression], time_zone: str = "UTC") -> Expression:
    return build_case([(build_is_not_null(operand), operand) for operand in operands[:-1]], operands[-1], time_zone)


def count_microseconds(interval: Expression) -> Expression:
    """Return the length of a constant interval, with months of 30 days, or of a difference of timestamps."""
    if type(interval) is Constant:
        duration = interval.value
        return Constant(duration and duration.months * 30 * DAY_US + duration.fixed_us, SqlType.WIDE_INTEGER)
    if type(interval) is not Call or interval.name != "-":
        raise build_unsupported_error("an interval other than a constant or a difference of two timestamps")
    return create_call("-", interval.arguments, SqlType.WIDE_INTEGER)


def build_comparison(name: str, left: Expression, right: Expression, time_zone: str = "UTC") -> Expression:
    left, right = unify_operands(name, left, right, time_zone)
    if left.type is SqlType.INTERVAL:
        left, right = count_microseconds(left), count_microseconds(right)
    return build_call(name, (left, right), SqlType.BOOLEAN)


def build_is_not_distinct(left: Expression, right: Expression, time_zone: str = "UTC") -> Expression:
    is_equal = build_is_true(build_comparison("=", left, right, time_zone))
    return build_or(is_equal, build_and(build_is_null(left), build_is_null(right)))


def build_extreme(comparison: str, operands: Sequence[Expression], time_zone: str = "UTC") -> Expression:
    """Build GREATEST (">=") or LEAST ("<="), which ignore NULLs."""
    if len(operands) == 1:
        return operands[0]
    operands, middle = unify_types(operands, "GREATEST or LEAST", time_zone), len(operands) // 2
    left, right = build_extreme(comparison, operands[:middle]), build_extreme(comparison, operands[middle:])
    return build_case([(build_or(build_is_null(right), build_comparison(comparison, left, right)), left)], right)


def build_in(operand: Expression, members: Sequence[Expression], time_zone: str = "UTC") -> Expression:
    """As in PostgreSQL, only two or more constant members take one type with the operand."""
    constants = [member for member in members if type(member) is Constant]
    if len(constants) < 2:
        return build_or(*(build_comparison("=", operand, member, time_zone) for member in members))
    if variables := [member for member in members if type(member) is not Constant]:
        return build_or(build_in(operand, constants, time_zone), build_in(operand, variables, time_zone))
    if {member.type for member in constants} <= _UNCONVERTED_MEMBER_TYPES.get(operand.type, set()):
        values = frozenset([member.value for member in constants])
        if None not in values:
            return build_call("in", (operand,), SqlType.BOOLEAN, values)
    _, *members = unify_types((operand, *members), "IN", time_zone)
    operand = unify_operands("=", operand, members[0], time_zone)[0]
    members = [build_cast(member, operand.type) for member in members]
    values = frozenset(member.value for member in members if type(member) is Constant and member.value is not None)
    other_members = dict.fromkeys(member for member in members if type(member) is not Constant or member.value is None)
    comparisons = [build_comparison("=", operand, member) for member in other_members]
    if operand.type in (SqlType.BOOLEAN, SqlType.INTERVAL):
        return build_or(
            *comparisons, *(build_comparison("=", operand, Constant(item, operand.type)) for item in values)
        )
    return build_or(build_call("in", (operand,), SqlType.BOOLEAN, values) if values else FALSE, *comparisons)


def build_any(operand: Expression, members: Sequence[Expression], time_zone: str) -> Expression:
    """Build `operand` = ANY(array). Unlike in IN, the operand has no influence on the type of typed members."""
    if any(member.type in NUMBER_TYPES for member in members):
        members = unify_types(members, "ARRAY", time_zone)
        operand = unify_operands("=", operand, members[0], time_zone)[0]
    return build_in(operand, members, time_zone)


def build_null_if(left: Expression, right: Expression, time_zone: str) -> Expression:
    """The result has the type in which = takes `left`. That is its own, if = is defined across the two types."""
    keeps_type = left.type in FLOAT_TYPES + TIME_TYPES or {left.type, right.type}.issubset(INTEGER_LIMITS)
    value = left if keeps_type else unify_operands("=", left, right, time_zone)[0]
    return build_case([(build_comparison("=", left, right, time_zone), Constant(None, value.type))], value)


def escape_pattern(text: str) -> str:
    return re.sub(r"[\\%_]", r"\\\g<0>", text)


def build_like(name: str, operand: Expression, pattern: Expression, escape: Expression | None = None) -> Expression:
    """Build LIKE or ILIKE, with the pattern rewritten to use a backslash only before a special character."""
    operand = require_type(operand, SqlType.TEXT, name.upper())
    text = require_constant(pattern, SqlType.TEXT, f"{name.upper()} pattern")
    escape_character = "\\" if escape is None else require_constant(escape, SqlType.TEXT, "ESCAPE")
    if text is None or escape_character is None:
        return Constant(None, SqlType.BOOLEAN)
    if len(escape_character) > 1 or len(text) > 1000:
        raise build_invalid_error("a LIKE pattern has at most 1,000 characters, and its ESCAPE at most one")
    parts, characters = [], iter(text)
    for character in characters:
        if character != escape_character:
            parts.append("\\\\" if character == "\\" else character)
        elif (escaped := next(characters, None)) is not None:
            parts.append(escape_pattern(escaped))
        else:
            raise build_invalid_error("a LIKE pattern must not end with the escape character")
    return build_call(name, (operand,), SqlType.BOOLEAN, "".join(parts))


def build_arithmetic(name: str, left: Expression, right: Expression) -> Expression:
    """Build + - * / or % on numbers."""
    operands = unify_operands(name, left, right)
    result_type = operands[0].type
    if result_type not in NUMBER_TYPES:
        raise build_invalid_error(f"operator does not exist: {left.type} {name} {right.type}")
    if name == "/" and result_type is SqlType.WIDE_INTEGER:
        result_type, operands = SqlType.NUMERIC, [build_cast(operand, SqlType.NUMERIC) for operand in operands]
    if name in "/%" and type(operands[1]) is Constant and operands[1].value == 0:
        raise build_invalid_error("division by zero")
    return build_call(name, tuple(operands), result_type)
