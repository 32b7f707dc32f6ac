"""Name resolution: syntax nodes to typed expressions."""

from collections.abc import Callable, Hashable, Sequence
from decimal import Decimal
from typing import Any, NamedTuple

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.binding.functions import Clock, build_function
from draftmark.sql.binding.operators import build_cast, require_type
from draftmark.sql.binding.parameters import DEPENDENT_ARGUMENT_TEXTS, UntypedParameter, find_argument_hint
from draftmark.sql.binding.window_functions import Window, build_window_aggregate, build_window_function
from draftmark.sql.expressions import (
    INTEGER_LIMITS,
    TRUE,
    Constant,
    Expression,
    SortKey,
    SqlType,
    build_invalid_error,
    build_unsupported_error,
    create_call,
    find_calls,
)
from draftmark.sql.parsing.syntax import (
    AggregateCall,
    Literal,
    Name,
    Node,
    Operation,
    Query,
    Star,
    SubqueryNode,
    WindowCall,
)
from draftmark.sql.planning.measures import build_aggregate

_CORRELATION_HINT = "; a subquery cannot read the columns of an outer query"
_LITERAL_TYPES: dict[Any, SqlType] = {bool: SqlType.BOOLEAN, Decimal: SqlType.NUMERIC}


def _bind_literal(value: Any) -> Expression:
    if type(value) is UntypedParameter:
        return build_cast(Constant(value, SqlType.UNKNOWN), value.type)
    if type(value) is not int:
        return Constant(value, _LITERAL_TYPES.get(type(value), SqlType.UNKNOWN))
    for sql_type in (SqlType.INTEGER, SqlType.BIGINT):
        if -INTEGER_LIMITS[sql_type] <= value < INTEGER_LIMITS[sql_type]:
            return Constant(value, sql_type)
    return Constant(value, SqlType.WIDE_INTEGER)


def _replace_dependent_arguments(texts: tuple[str | None, ...], arguments: list[Expression]) -> None:
    constants = {index: each for index, each in enumerate(arguments) if texts[index] and type(each) is Constant}
    if any(type(constant.value) is UntypedParameter for constant in constants.values()):
        for index, constant in constants.items():
            if type(constant.value) is UntypedParameter and constant.type is SqlType.UNKNOWN:
                constant.value.sample_text = texts[index]
            else:
                arguments[index] = build_cast(Constant(texts[index], SqlType.UNKNOWN), constant.type)


def _apply_parameter_hints(name: str, arguments: list[Expression]) -> None:
    if len(texts := DEPENDENT_ARGUMENT_TEXTS.get(name, ())) == len(arguments):
        _replace_dependent_arguments(texts, arguments)
    for index, argument in enumerate(arguments[:4]):
        if type(argument) is Constant and type(argument.value) is UntypedParameter:
            hint = find_argument_hint(name, arguments, index)
            if isinstance(hint, Constant):
                arguments[index] = hint
            elif hint and argument.type is SqlType.UNKNOWN:
                arguments[index] = build_cast(argument, hint)


class ScopeColumn(NamedTuple):
    """A column that a query can name. A joined column is built on its first use, so that no other is read."""

    qualifier: str
    name: str
    expression: Expression | Callable[[], Expression]
    needs_qualifier: bool = False  # JOIN ... USING has replaced it with a merged column.
    row_marker: Expression | Callable[[], Expression] = TRUE  # NULL where a LEFT JOIN has no row of its relation.

    def get_expression(self) -> Expression:
        return self.expression() if callable(self.expression) else self.expression

    def get_row_marker(self) -> Expression:
        return self.row_marker() if callable(self.row_marker) else self.row_marker

    def is_visible(self, qualifier: str) -> bool:
        return qualifier == self.qualifier if qualifier else not self.needs_qualifier


def _has_name(node: Node) -> bool:
    return any(map(_has_name, node.arguments)) if type(node) is Operation else type(node) is Name


def finalize_type(expression: Expression) -> Expression:
    if expression.type is SqlType.INTERVAL:
        raise build_unsupported_error("an interval as an output column, group key or sort key")
    return build_cast(expression, SqlType.TEXT) if expression.type is SqlType.UNKNOWN else expression


def wrap_grouping_key(key: Expression, key_id: Hashable) -> Expression:
    key = finalize_type(key)
    return create_call("grouping_key", (key,), key.type, key_id)


class Binder:
    def __init__(
        self,
        scope: Sequence[ScopeColumn],
        clock: Clock,
        plan_subquery: Callable[[Query, Expression | None], Expression] | None = None,
    ) -> None:
        self._scope = scope
        self._clock = clock
        self._plan_subquery = plan_subquery
        self.aliases: dict[str, list[Expression]] = {}  # Names to try if no input column matches.
        self.has_aggregates = self.has_windows = self.has_grouping_calls = False
        self.grouping_key_ids: set[Hashable] = set()  # The keys of grouping sets, as `identify_node` gives them.

    def identify_node(self, node: Node) -> Hashable:
        """Return an id that is equal for nodes that differ only in how they name their columns."""
        if type(node) is Name and (columns := self.find_columns(node)):
            return id(columns[0])
        return (node.name, *map(self.identify_node, node.arguments)) if type(node) is Operation else repr(node)

    def identify_outputs(self, node: Node) -> list[Hashable]:
        return list(map(id, self._find_star_columns(node))) if type(node) is Star else [self.identify_node(node)]

    def find_columns(self, name: Name) -> list[ScopeColumn]:
        return [item for item in self._scope if item.name == name.name and item.is_visible(name.qualifier)]

    def _find_star_columns(self, star: Star) -> list[ScopeColumn]:
        columns = [column for column in self._scope if column.is_visible(star.qualifier)]
        if not columns:
            raise build_invalid_error(f'"{star.qualifier or "*"}" does not refer to a table of the FROM clause')
        return columns

    def expand_star(self, star: Star) -> list[tuple[str, Expression]]:
        return [(column.name, column.get_expression()) for column in self._find_star_columns(star)]

    def _bind_argument(self, call: AggregateCall, bind: Callable[[Node], Expression]) -> Expression:
        if type(call.argument) is Star and call.name == "count" and not call.is_distinct:
            return self._find_star_columns(call.argument)[0].get_row_marker()
        return TRUE if call.argument is None else bind(call.argument)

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
        operand = self._bind_argument(call, lambda node: self.bind_scalar(node, "aggregate functions"))
        condition = self.bind_condition(call.filter, "FILTER")
        fraction = None if call.fraction is None else self.bind_scalar(call.fraction, call.name)
        name = "count_distinct" if call.is_distinct else call.name
        return build_aggregate(name, operand, condition, fraction, call.is_descending)

    def _bind_window(self, call: WindowCall) -> Expression:
        partition_keys = tuple(finalize_type(self.bind_node(node)) for node in call.partition_by)
        sort_keys = tuple(
            SortKey(finalize_type(self.bind_node(item.node)), item.is_descending, item.is_nulls_first)
            for item in call.order_by
        )
        function, window = call.function, Window(partition_keys, sort_keys, call.frame)
        if isinstance(function, Operation):
            arguments = [self.bind_node(argument) for argument in function.arguments]
            result = build_window_function(function.name, arguments, window, self._clock.time_zone)
        elif function.is_distinct:
            raise build_unsupported_error("DISTINCT in a window function")
        else:
            operand = self._bind_argument(function, self.bind_node)
            condition = self.bind_node(function.filter or Literal(True))
            result = build_window_aggregate(function.name, operand, condition, window)
        if any(len(find_calls(item, "window")) > 1 for item in find_calls(result, "window")):
            raise build_invalid_error("window functions cannot be nested")
        self.has_windows = True
        return result

    def _bind_subquery(self, node: SubqueryNode, clause: str) -> Expression:
        if self._plan_subquery is None:
            raise build_unsupported_error(f"a subquery in {clause}")
        operand = None if node.operand is None else self.bind_node(node.operand, clause)
        try:
            return self._plan_subquery(node.query, operand)
        except DraftmarkError as error:
            if error.code is not ErrorCode.UNKNOWN_COLUMN or error.message.endswith(_CORRELATION_HINT):
                raise
            raise DraftmarkError(error.code, error.message + _CORRELATION_HINT) from None

    def bind_node(self, node: Node, clause_without_aggregates: str = "") -> Expression:
        can_be_key = self.grouping_key_ids and not clause_without_aggregates
        if can_be_key and _has_name(node) and (key_id := self.identify_node(node)) in self.grouping_key_ids:
            return wrap_grouping_key(self.bind_node(node, "GROUP BY"), key_id)
        if type(node) is Name:
            return self._bind_name(node)
        if type(node) is Literal:
            return _bind_literal(node.value)
        if type(node) is Operation:
            if node.name == "negate" and type(literal := node.arguments[0]) is Literal and type(literal.value) is int:
                return _bind_literal(-literal.value)
            if node.name == "grouping":
                if clause_without_aggregates:
                    raise build_invalid_error(f"grouping() is not allowed in {clause_without_aggregates}")
                self.has_grouping_calls = True
            arguments = [self.bind_node(argument, clause_without_aggregates) for argument in node.arguments]
            _apply_parameter_hints(node.name, arguments)
            return build_function(node.name, arguments, self._clock)
        if type(node) is SubqueryNode:
            return self._bind_subquery(node, clause_without_aggregates)
        if not isinstance(node, AggregateCall | WindowCall):
            raise build_invalid_error("* is allowed only as an output column and in COUNT(*)")
        if clause_without_aggregates:
            kind = "window" if type(node) is WindowCall else "aggregate"
            raise build_invalid_error(f"{kind} functions are not allowed in {clause_without_aggregates}")
        return self._bind_window(node) if isinstance(node, WindowCall) else self._bind_aggregate(node)

    def bind_scalar(self, node: Node, clause: str) -> Expression:
        """Bind an expression of input columns only."""
        aliases, self.aliases = self.aliases, {}
        expression = self.bind_node(node, clause)
        self.aliases = aliases
        return expression

    def bind_condition(self, node: Node | None, clause: str) -> Expression:
        return TRUE if node is None else require_type(self.bind_scalar(node, clause), SqlType.BOOLEAN, clause)
