"""Typed construction of window functions, from the few that `windows` evaluates."""

from collections.abc import Sequence
from typing import NamedTuple

from draftmark.sql.binding.operators import build_case, build_cast, build_is_not_null, require_constant
from draftmark.sql.expressions import (
    TRUE,
    Call,
    Constant,
    Expression,
    SortKey,
    SqlType,
    build_unsupported_error,
    create_call,
)
from draftmark.sql.parsing.syntax import WindowFrame
from draftmark.sql.planning.measures import build_average, get_aggregate_type

RANKING_NAMES = frozenset({"row_number", "rank", "dense_rank"})
WINDOW_FUNCTION_NAMES = RANKING_NAMES | {"lag", "lead", "first_value", "last_value"}

_ONE = Constant(1, SqlType.BIGINT)


class WindowFunction(NamedTuple):
    """The parameter of a "window" call, whose arguments are its operand, its partition keys and its sort keys."""

    name: str
    frame: WindowFrame
    directions: tuple[tuple[bool, bool], ...]  # (is_descending, is_nulls_first) of each sort key.


class Window(NamedTuple):
    partition_keys: tuple[Expression, ...]
    sort_keys: tuple[SortKey, ...]
    frame: WindowFrame

    @staticmethod
    def from_call(call: Call) -> "Window":
        function = call.parameter
        start = len(call.arguments) - len(function.directions)
        pairs = zip(call.arguments[start:], function.directions, strict=True)
        return Window(call.arguments[1:start], tuple(SortKey(key, *order) for key, order in pairs), function.frame)

    def build_call(self, name: str, operand: Expression, frame: WindowFrame | None = None) -> Expression:
        if operand.type is SqlType.INTERVAL:
            raise build_unsupported_error(f"{name}() of an interval")
        operand = build_cast(operand, SqlType.TEXT) if operand.type is SqlType.UNKNOWN else operand
        function = WindowFunction(name, frame or self.frame, tuple(key[1:] for key in self.sort_keys))
        arguments = (operand, *self.partition_keys, *(key.expression for key in self.sort_keys))
        result_type = get_aggregate_type(name, operand.type) if name in ("sum", "min", "max") else operand.type
        return create_call("window", arguments, result_type, function)


def build_window_aggregate(name: str, operand: Expression, condition: Expression, window: Window) -> Expression:
    if name not in ("count", "sum", "avg", "min", "max"):
        raise build_unsupported_error(f"{name}() as a window function")
    operand = build_case([(condition, operand)], Constant(None, operand.type))
    if name in ("min", "max"):
        return window.build_call(name, operand)
    count = window.build_call("count", build_cast(build_is_not_null(operand), SqlType.BIGINT))
    if name == "count":
        return count
    total = window.build_call("sum", build_cast(operand, SqlType.DOUBLE) if operand.type is SqlType.REAL else operand)
    return build_average(total, count) if name == "avg" else build_cast(total, get_aggregate_type(name, operand.type))


def build_window_function(name: str, arguments: Sequence[Expression], window: Window, time_zone: str) -> Expression:
    if name in RANKING_NAMES and not arguments:
        return window.build_call(name, _ONE, WindowFrame(is_rows=True))
    if name in ("first_value", "last_value") and len(arguments) == 1:
        return window.build_call(name, arguments[0])
    if name not in ("lag", "lead") or not 1 <= len(arguments) <= 3:
        raise build_unsupported_error(f"{name}() with {len(arguments)} arguments as a window function")
    offset = require_constant(arguments[1], SqlType.INTEGER, f"offset of {name}()") if len(arguments) > 1 else 1
    if offset is None:
        raise build_unsupported_error(f"NULL as the offset of {name}()")
    offset = -offset if name == "lag" else offset
    frame = WindowFrame(offset, offset, is_rows=True)
    value = window.build_call("first_value", arguments[0], frame)
    if len(arguments) < 3:
        return value
    return build_case([(window.build_call("first_value", TRUE, frame), value)], arguments[2], time_zone)
