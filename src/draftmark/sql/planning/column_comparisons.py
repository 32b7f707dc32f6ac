"""Binds the literals of the commonest filter, comparisons of columns joined by AND, directly into a predicate.

The result equals that of the binder and FilterCompiler, which get every filter that is declined here.
"""

import math
from decimal import Decimal
from functools import lru_cache
from typing import Any

from draftmark.catalog.schema import TableSchema
from draftmark.errors import DraftmarkError
from draftmark.sql.aggregation import And, Predicate, RangeCondition, TextCondition
from draftmark.sql.binding.literals import convert_wall_clock, parse_boolean, parse_timestamp
from draftmark.sql.binding.operators import parse_constant
from draftmark.sql.binding.table_scope import decode_column
from draftmark.sql.evaluation.numbers import DECIMAL_CONTEXT
from draftmark.sql.expressions import FLOAT_TYPES, INTEGER_LIMITS, TIME_TYPES, SqlType
from draftmark.sql.parsing.syntax import Literal, Name, Node, Operation
from draftmark.sql.planning.predicate_algebra import ALL_ROWS, build_range_condition

_MAX_MAGNITUDE = 2**63 - 2
_TIME_TYPES = {item.value: item for item in TIME_TYPES}
_PARAMETER_TYPES = {item.value: item for item in (*INTEGER_LIMITS, SqlType.NUMERIC, SqlType.DOUBLE)}
# For the low and the high end of a range: the index of its argument, and whether that value is below the end.
_RANGE_ENDS = {
    ">=": ((1, False), None),
    ">": ((1, True), None),
    "<": (None, (1, False)),
    "<=": (None, (1, True)),
    "between": ((1, False), (2, True)),
}
_LIST_OPERATORS = frozenset({"=", "<>", "in", "any"})


class _DeclinedError(Exception):
    pass


def _read_number(node: Any) -> Any:
    if type(node) is Literal:
        if type(node.value) is int or type(node.value) is Decimal:
            return node.value
    elif type(node) is Operation and type(operand := node.arguments[0] if node.arguments else None) is Literal:
        if node.name == "negate":
            return DECIMAL_CONTEXT.minus(value) if type(value := _read_number(operand)) is Decimal else -value
        is_cast = node.name == "cast" and len(node.arguments) == 2 and type(operand.value) is str
        if is_cast and (sql_type := _PARAMETER_TYPES.get(node.arguments[1].value)):  # type: ignore[union-attr, arg-type]
            return parse_constant(operand.value, sql_type, "UTC")  # type: ignore[arg-type]
    raise _DeclinedError


def _read_text(node: Any) -> str:
    if type(node) is not Literal or type(node.value) is not str:
        raise _DeclinedError
    return node.value


def _read_boolean(node: Any) -> bool:
    return node.value if type(node) is Literal and type(node.value) is bool else parse_boolean(_read_text(node))


class ComparedColumn:
    """Converts literals to the stored values of a column."""

    __slots__ = ("_declined_types", "_is_float", "_is_time", "_scale", "_time_zone", "name", "type")

    def __init__(self, name: str, sql_type: SqlType, scale: int, time_zone: str) -> None:
        self.name, self.type, self._scale, self._time_zone = name, sql_type, scale, time_zone
        self._is_float, self._is_time = sql_type in FLOAT_TYPES, sql_type in TIME_TYPES
        # A comparison with an instant converts the column's wall clock, which is not monotonic.
        self._declined_types = () if time_zone == "UTC" or sql_type is SqlType.TIMESTAMPTZ else (SqlType.TIMESTAMPTZ,)

    def _read_time(self, node: Any) -> int:
        sql_type: SqlType | None = self.type
        if type(node) is Operation and node.name == "cast" and len(node.arguments) == 2:
            node, type_name = node.arguments
            sql_type = _TIME_TYPES.get(type_name.value)  # type: ignore[union-attr, arg-type]
        if sql_type is None or sql_type in self._declined_types:
            raise _DeclinedError
        time_us = parse_timestamp(_read_text(node), sql_type, self._time_zone)
        is_converted = sql_type is not self.type and self.type is SqlType.TIMESTAMPTZ
        return convert_wall_clock(time_us, self._time_zone) if is_converted else time_us

    def find_edge(self, node: Node, is_after: bool) -> int | float:
        """Return the smallest stored value that is at least the literal `node` or, with `is_after`, above it."""
        if self._is_time:
            return self._read_time(node) + is_after
        value = _read_number(node)
        if self._scale and type(value) is not float:
            value = DECIMAL_CONTEXT.scaleb(value, self._scale)
        if not -_MAX_MAGNITUDE <= value <= _MAX_MAGNITUDE or (type(value) is float and not self._is_float):
            raise _DeclinedError
        if self._is_float:
            return math.nextafter(float(value), math.inf) if is_after else float(value)
        return math.floor(value) + 1 if is_after else math.ceil(value)

    def compile_list(self, members: tuple[Node, ...], is_negated: bool) -> Predicate:
        if self.type is SqlType.TEXT:
            return TextCondition(self.name, "in", tuple(sorted(set(map(_read_text, members)))), is_negated)
        if self.type is SqlType.BOOLEAN:
            truth_values = {_read_boolean(member) != is_negated for member in members}
            return TextCondition(self.name, "in", tuple([str(value).lower() for value in sorted(truth_values)]))
        if len(members) > 1 and (self._is_time or self.type is SqlType.REAL):  # The members take a common type.
            raise _DeclinedError
        ranges = sorted({(self.find_edge(member, False), self.find_edge(member, True)) for member in members})
        condition = build_range_condition(self.name, is_negated, [edge for pair in ranges for edge in pair], False)
        if type(condition) is not RangeCondition:
            raise _DeclinedError
        return condition


@lru_cache(256)
def list_compared_columns(schema: TableSchema, alias: str, time_zone: str) -> dict[Node, ComparedColumn]:
    """Return the columns by each of their names. A generated column without models stands for its expression."""
    columns: dict[Node, ComparedColumn] = {}
    for column in schema.columns:
        sql_type = decode_column(column).type
        if not (column.is_dropped or column.name in schema.unmodeled_columns):
            compared = ComparedColumn(column.name, sql_type, column.scale, time_zone)
            columns[Name(column.public_name)] = columns[Name(column.public_name, alias)] = compared
    return columns


def _narrow_range(column: ComparedColumn, comparison: Operation, previous: Predicate | None) -> Predicate:
    low = high = None
    if previous is not None:
        if type(previous) is not RangeCondition or len(previous.ranges) != 1:
            raise _DeclinedError
        low, high = previous.ranges[0]
    low_end, high_end = _RANGE_ENDS[comparison.name]
    if low_end:
        edge = column.find_edge(comparison.arguments[low_end[0]], low_end[1])
        low = edge if low is None or edge > low else low
    if high_end:
        edge = column.find_edge(comparison.arguments[high_end[0]], high_end[1])
        high = edge if high is None or edge < high else high
    if low is not None and high is not None and low >= high:
        raise _DeclinedError
    return RangeCondition(column.name, ((low, high),))


def compile_comparisons(condition: Node | None, columns: dict[Node, ComparedColumn]) -> Predicate | None:
    """Return None for any other kind of `condition`, and for one that is invalid or matches no value."""
    if condition is None:
        return ALL_ROWS
    predicates: dict[str, Predicate] = {}
    try:
        for item in condition.arguments if type(condition) is Operation and condition.name == "and" else (condition,):
            if type(item) is not Operation or len(item.arguments) < 2:
                return None
            if (column := columns.get(item.arguments[0])) is None:
                return None
            previous = predicates.get(column.name)
            if item.name in _RANGE_ENDS and column.type not in (SqlType.TEXT, SqlType.BOOLEAN):
                predicates[column.name] = _narrow_range(column, item, previous)
            elif item.name in _LIST_OPERATORS and previous is None:
                predicates[column.name] = column.compile_list(item.arguments[1:], item.name == "<>")
            else:
                return None
    except (_DeclinedError, DraftmarkError):
        return None
    operands = tuple(predicates.values())
    return operands[0] if len(operands) == 1 else And(operands)
