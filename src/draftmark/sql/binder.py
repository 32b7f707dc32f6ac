"""Name resolution: syntax nodes to typed expressions."""

from collections.abc import Sequence
from decimal import Decimal
from typing import Any, NamedTuple

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.expressions import (
    INTEGER_LIMITS,
    TRUE,
    Constant,
    Expression,
    SqlType,
    build_invalid_error,
    build_unsupported_error,
)
from draftmark.sql.functions import Clock, build_function
from draftmark.sql.measures import build_aggregate
from draftmark.sql.operators import require_type
from draftmark.sql.syntax import AggregateCall, Literal, Name, Node, Operation, Star

_LITERAL_TYPES: dict[Any, SqlType] = {bool: SqlType.BOOLEAN, Decimal: SqlType.NUMERIC}


def _bind_literal(value: Any) -> Constant:
    if type(value) is not int:
        return Constant(value, _LITERAL_TYPES.get(type(value), SqlType.UNKNOWN))
    for sql_type in (SqlType.INTEGER, SqlType.BIGINT):
        if -INTEGER_LIMITS[sql_type] <= value < INTEGER_LIMITS[sql_type]:
            return Constant(value, sql_type)
    return Constant(value, SqlType.WIDE_INTEGER)


class ScopeColumn(NamedTuple):
    """A column that a query can name. `expression` is None if it belongs to a joined subquery but is not a join key."""

    qualifier: str
    name: str
    expression: Expression | None

    def get_expression(self) -> Expression:
        if self.expression is None:
            raise build_unsupported_error(f'reading "{self.name}" from a joined subquery', "only join keys can be read")
        return self.expression


class Binder:
    def __init__(self, scope: Sequence[ScopeColumn], clock: Clock) -> None:
        self._scope = scope
        self._clock = clock
        self.aliases: dict[str, list[Expression]] = {}  # Names to try if no input column matches.
        self.has_aggregates = False

    def find_columns(self, name: Name) -> list[ScopeColumn]:
        return [item for item in self._scope if item.name == name.name and name.qualifier in ("", item.qualifier)]

    def expand_star(self, star: Star) -> list[tuple[str, Expression]]:
        columns = [column for column in self._scope if star.qualifier in ("", column.qualifier)]
        if not columns:
            raise build_invalid_error(f'"{star.qualifier or "*"}" does not refer to a table of the FROM clause')
        return [(column.name, column.get_expression()) for column in columns]

    def get_alias(self, name: str) -> Expression:
        if len(set(self.aliases[name])) > 1:
            raise build_invalid_error(f'the output name "{name}" is ambiguous')
        return self.aliases[name][0]

    def _bind_name(self, name: Name) -> Expression:
        columns = self.find_columns(name)
        if len(columns) == 1:
            return columns[0].get_expression()
        if columns:
            raise build_invalid_error(f'column reference "{name.name}" is ambiguous')
        if not name.qualifier and name.name in self.aliases:
            return self.get_alias(name.name)
        message = f'column "{name.qualifier}{"." if name.qualifier else ""}{name.name}" does not exist'
        similar_names = [item.name for item in self._scope if item.name != name.name == item.name.lower()]
        hint = f'; write "{similar_names[0]}" in double quotes to keep its case' if similar_names else ""
        raise DraftmarkError(ErrorCode.UNKNOWN_COLUMN, message + hint)

    def _bind_aggregate(self, call: AggregateCall) -> Expression:
        self.has_aggregates = True
        operand = TRUE if call.argument is None else self.bind_scalar(call.argument, "aggregate functions")
        condition = self.bind_condition(call.filter, "FILTER")
        fraction = None if call.fraction is None else self.bind_scalar(call.fraction, call.name)
        return build_aggregate(call.name, operand, condition, fraction)

    def bind_node(self, node: Node, clause_without_aggregates: str = "") -> Expression:
        if type(node) is Name:
            return self._bind_name(node)
        if type(node) is Literal:
            return _bind_literal(node.value)
        if type(node) is Operation:
            if node.name == "negate" and type(literal := node.arguments[0]) is Literal and type(literal.value) is int:
                return _bind_literal(-literal.value)
            arguments = [self.bind_node(argument, clause_without_aggregates) for argument in node.arguments]
            return build_function(node.name, arguments, self._clock)
        if type(node) is not AggregateCall:
            raise build_invalid_error("* is allowed only as an output column and in COUNT(*)")
        if clause_without_aggregates:
            raise build_invalid_error(f"aggregate functions are not allowed in {clause_without_aggregates}")
        return self._bind_aggregate(node)

    def bind_scalar(self, node: Node, clause: str) -> Expression:
        """Bind an expression of input columns only."""
        aliases, self.aliases = self.aliases, {}
        expression = self.bind_node(node, clause)
        self.aliases = aliases
        return expression

    def bind_condition(self, node: Node | None, clause: str) -> Expression:
        return TRUE if node is None else require_type(self.bind_scalar(node, clause), SqlType.BOOLEAN, clause)
