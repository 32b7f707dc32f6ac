"""Typed construction of the text functions."""

from collections.abc import Callable
from functools import partial, reduce

from draftmark.sql.binding.operators import (
    build_arithmetic,
    build_call,
    build_case,
    build_cast,
    build_coalesce,
    build_not,
    require_constant,
    require_type,
)
from draftmark.sql.binding.time_functions import build_date_trunc, build_extract
from draftmark.sql.evaluation.templates import parse_number_template, parse_time_template
from draftmark.sql.expressions import (
    NUMBER_TYPES,
    TIME_TYPES,
    Constant,
    Expression,
    SqlType,
    build_invalid_error,
    build_unsupported_error,
)
from draftmark.sql.parsing.tokens import check_limit
from draftmark.sql.time_zones import HOUR_US

_MAX_TEMPLATE_LENGTH = 256
_TEXT, _INTEGER = SqlType.TEXT, SqlType.INTEGER
_EMPTY_TEXT = Constant("", _TEXT)


def _build_strict_call(
    name: str, types: tuple[SqlType, ...], optional_count: int, time_zone: str, *arguments: Expression
) -> Expression:
    """The last `optional_count` of the argument `types` may be omitted."""
    if not len(types) - optional_count <= len(arguments) <= len(types):
        raise build_unsupported_error(f"{name}() with {len(arguments)} arguments")
    operands = tuple(
        build_cast(argument, sql_type)
        if (argument.type, sql_type) == (SqlType.SMALLINT, _INTEGER)
        else require_type(argument, sql_type, f"{name}()")
        for argument, sql_type in zip(arguments, types, strict=False)
    )
    return build_call(name, operands, _INTEGER if name in ("length", "strpos") else _TEXT)


_build_substr = partial(_build_strict_call, "substring", (_TEXT, _INTEGER, _INTEGER), 1)


def _build_substring(time_zone: str, text: Expression, start: Expression, *others: Expression) -> Expression:
    """Unlike substr(), it takes a string literal for a pattern, unless another argument is a number."""
    types = {argument.type for argument in (start, *others) if argument != Constant(None, SqlType.UNKNOWN)}
    if start.type is _TEXT or types == {SqlType.UNKNOWN}:
        raise build_unsupported_error("substring() with a regular expression", "give a position as an integer")
    return _build_substr(time_zone, text, start, *others)


def _convert_to_text(operand: Expression) -> Expression:
    """Unlike a cast, concat() writes a boolean as one letter. NULL becomes the empty text."""
    if operand.type is SqlType.BOOLEAN:
        return build_case([(operand, Constant("t", _TEXT)), (build_not(operand), Constant("f", _TEXT))], _EMPTY_TEXT)
    return build_coalesce((build_cast(operand, _TEXT), _EMPTY_TEXT))


def _build_concat(time_zone: str, first: Expression, *others: Expression) -> Expression:
    return reduce(lambda left, right: build_call("||", (left, right), _TEXT), map(_convert_to_text, (first, *others)))


def _build_to_char(time_zone: str, operand: Expression, template: Expression) -> Expression:
    if operand.type not in TIME_TYPES + NUMBER_TYPES:
        raise build_invalid_error(f"to_char() needs a date, a timestamp or a number, not type {operand.type}")
    if not (text := require_constant(template, _TEXT, "template of to_char()")):
        return Constant(None if text is None or operand.type in TIME_TYPES else "", _TEXT)
    check_limit("the length of the template of to_char()", len(text), _MAX_TEMPLATE_LENGTH)
    if operand.type in NUMBER_TYPES:
        parse_number_template(text)
        return build_call("format_number", (operand,), _TEXT, str(text))
    wall_clock = build_cast(operand, SqlType.TIMESTAMP, time_zone)
    parts, unit, _ = parse_time_template(text)
    if {part[0].unit for part in parts if not isinstance(part, str)} == {"hour"}:  # 24 labels, for any number of days.
        hour = build_cast(build_extract(time_zone, Constant(unit, _TEXT), wall_clock), SqlType.BIGINT)
        wall_clock = build_arithmetic("*", hour, Constant(HOUR_US, SqlType.BIGINT))
    elif unit != "microsecond":  # The bucket can be a group key of the models.
        wall_clock = build_date_trunc(time_zone, Constant(unit, _TEXT), wall_clock)
    return build_call("format_time", (wall_clock,), _TEXT, str(text))


TEXT_FUNCTIONS: dict[str, Callable[..., Expression]] = {
    **{name: partial(_build_strict_call, name, (_TEXT,), 0) for name in ("lower", "upper")},
    **{name: partial(_build_strict_call, name, (_TEXT, _TEXT), 1) for name in ("btrim", "ltrim", "rtrim")},
    **{name: partial(_build_strict_call, name, (_TEXT, _INTEGER), 0) for name in ("left", "right")},
    "substring": _build_substring,
    "substr": _build_substr,
    **dict.fromkeys(("length", "char_length"), partial(_build_strict_call, "length", (_TEXT,), 0)),
    "strpos": partial(_build_strict_call, "strpos", (_TEXT, _TEXT), 0),
    "replace": partial(_build_strict_call, "replace", (_TEXT, _TEXT, _TEXT), 0),
    "split_part": partial(_build_strict_call, "split_part", (_TEXT, _TEXT, _INTEGER), 0),
    "concat": _build_concat,
    "to_char": _build_to_char,
}
