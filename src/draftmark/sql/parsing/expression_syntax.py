"""Conversion of sqlglot expressions to the syntax tree. Every node and every argument must be on an allow-list."""

from collections.abc import Callable
from typing import Any

import msgspec
from sqlglot import exp

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.binding.literals import parse_number, split_array_literal
from draftmark.sql.expressions import (
    MAX_EXPRESSION_DEPTH,
    MAX_EXPRESSION_SIZE,
    SqlType,
    build_invalid_error,
    build_unsupported_error,
)
from draftmark.sql.parsing.syntax import (
    AggregateCall,
    Literal,
    Name,
    Node,
    Operation,
    OrderItem,
    Star,
    SubqueryNode,
    WindowCall,
    WindowFrame,
)
from draftmark.sql.parsing.token_rewrites import FUNCTION_MARKER, INTERVAL_MARKER, apply_interval_unit
from draftmark.sql.parsing.tokens import DIALECT, check_limit, check_schema_name, fold_identifier
from draftmark.sql.planning.measures import AGGREGATE_NAMES

QUERY_CONVERTER_KEY = "convert_query"  # In the metadata of a sqlglot query: the function that converts its subqueries.
PARAMETER_KEY = "parameter"  # In the metadata of a placeholder: its UntypedParameter.

_WINDOW_SIZE_KEY = "window_size"
_BINARY_OPERATORS = {
    exp.EQ: "=", exp.NEQ: "<>", exp.LT: "<", exp.LTE: "<=", exp.GT: ">", exp.GTE: ">=",
    exp.Add: "+", exp.Sub: "-", exp.Mul: "*", exp.Div: "/", exp.Mod: "%", exp.Pow: "^", exp.DPipe: "||",
    exp.NullSafeEQ: "is not distinct from", exp.NullSafeNEQ: "is distinct from",
}  # fmt: skip
_UNARY_OPERATORS = {exp.Not: "not", exp.Neg: "negate", exp.Pos: "plus"}
_CLOCK_FUNCTIONS = {
    exp.CurrentTimestamp: "current_timestamp",
    exp.CurrentDate: "current_date",
    exp.Localtimestamp: "localtimestamp",
}
_CAST_TYPES = {
    **{sql_type.name: sql_type for sql_type in (SqlType.SMALLINT, SqlType.BIGINT, SqlType.DOUBLE)},
    **dict.fromkeys(("TEXT", "VARCHAR"), SqlType.TEXT),
    **{sql_type.name: sql_type for sql_type in (SqlType.BOOLEAN, SqlType.DATE, SqlType.INTERVAL)},
    **{sql_type.name: sql_type for sql_type in (SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ)},
    "INT": SqlType.INTEGER,
    "FLOAT": SqlType.REAL,
    "DECIMAL": SqlType.NUMERIC,
}
_CONSTRUCT_NAMES = {
    "Exists": "EXISTS", "IgnoreNulls": "IGNORE NULLS", "Select": "a subquery here",
    "Placeholder": "an unbound parameter", "Parameter": "an unbound parameter", "Order": "ORDER BY in an aggregate",
    "Tuple": "a row constructor", "sample": "TABLESAMPLE", "locks": "FOR UPDATE",
    "laterals": "LATERAL",
    "symmetric": "BETWEEN SYMMETRIC", "with_ties": "WITH TIES", "recursive": "WITH RECURSIVE",
    "using": "JOIN ... USING", "all": "GROUP BY ALL", "on": "DISTINCT ON", "method": "NATURAL JOIN",
    "into": "SELECT INTO", "RegexpLike": "a regular expression match (~)", "SimilarTo": "SIMILAR TO",
}  # fmt: skip


def build_node_error(node: Any) -> DraftmarkError:
    """Return the refusal of a sqlglot node, naming its construct."""
    if not isinstance(node, exp.Expr):
        return DraftmarkError(ErrorCode.SYNTAX_ERROR, "syntax error: an expression is missing")
    class_name = type(node).__name__
    if class_name in _CONSTRUCT_NAMES:
        return build_unsupported_error(_CONSTRUCT_NAMES[class_name])
    if isinstance(node, exp.SetOperation):
        return build_unsupported_error(class_name.upper())
    text = node.sql(dialect=DIALECT, comments=False).replace(INTERVAL_MARKER, "").replace(FUNCTION_MARKER, "")
    return build_unsupported_error(f"the expression {text[:120]}")


def check_arguments(node: exp.Expr, *allowed_names: str) -> None:
    for name, value in node.args.items():
        if value is not None and name not in allowed_names and value is not False and value != []:
            raise build_unsupported_error(_CONSTRUCT_NAMES.get(name) or f"{name.rstrip('_')} in {node.key}".upper())


def convert_identifier(node: Any) -> str:
    if type(node) is not exp.Identifier:
        raise build_node_error(node)
    return fold_identifier(node.this, bool(node.args.get("quoted"))).removeprefix(FUNCTION_MARKER)


def _convert_column(node: exp.Expr, depth: int) -> Node:
    check_arguments(node, "this", "table", "db", "catalog")
    if node.args.get("db"):
        check_schema_name(convert_identifier(node.args["db"]))
    qualifier = convert_identifier(node.args["table"]) if node.args.get("table") else ""
    if type(node.this) is exp.Star:
        check_arguments(node.this)
        return Star(qualifier)
    return Name(convert_identifier(node.this), qualifier)


def _convert_star(node: exp.Expr, depth: int) -> Node:
    check_arguments(node)
    return Star()


def _convert_number_or_string(node: exp.Expr, depth: int) -> Node:
    return Literal(node.this if node.args["is_string"] else parse_number(node.this))


def _convert_value(node: exp.Expr, depth: int) -> Node:
    check_arguments(node, "this")
    return Literal(node.this)


def _convert_parameter(node: exp.Expr, depth: int, is_array: bool = False) -> Node:
    if PARAMETER_KEY not in node.meta:
        raise build_node_error(node)
    node.meta[PARAMETER_KEY].is_array = is_array
    return Literal(node.meta[PARAMETER_KEY])


def _convert_wrapper(node: exp.Expr, depth: int) -> Node:
    check_arguments(node, "this")
    return convert_expression(node.this, depth)


def _build_operation(name: str, depth: int, *arguments: Any) -> Operation:
    return Operation(name, tuple([convert_expression(argument, depth) for argument in arguments]))


def _negate_if(node: Node, is_negated: Any) -> Node:
    return Operation("not", (node,)) if is_negated else node


def _convert_unary(node: exp.Expr, depth: int) -> Node:
    check_arguments(node, "this")
    return _build_operation(_UNARY_OPERATORS[type(node)], depth, node.this)  # type: ignore[index]


def _convert_subquery(node: exp.Expr, depth: int, operand: Node | None = None) -> Node:
    outer_query = node.find_ancestor(exp.Select, exp.Union)
    if outer_query is None or QUERY_CONVERTER_KEY not in outer_query.meta:
        raise build_unsupported_error("a subquery here")
    return SubqueryNode(outer_query.meta[QUERY_CONVERTER_KEY](node), operand)


def _convert_array(array: Any, depth: int) -> list[Node]:
    check_limit("the expression's depth", depth, MAX_EXPRESSION_DEPTH)
    if type(array) is exp.Paren:
        return _convert_array(array.this, depth + 1)
    if type(array) is exp.Cast and array.to.is_type("array") and array.to.expressions:
        return [_build_cast(element, array.to.expressions[0]) for element in _convert_array(array.this, depth + 1)]
    if type(array) is exp.Array:
        return [convert_expression(element, depth) for element in array.expressions]
    if type(array) is exp.Parameter:
        return [_convert_parameter(array, depth, is_array=True)]
    if type(array) is exp.Null:
        return [Literal(None)]
    if type(array) is not exp.Literal:
        raise build_unsupported_error("ANY of something other than an array literal")
    return [Literal(element) for element in split_array_literal(array.this)]


def _convert_array_comparison(operand: Any, array: Any, depth: int) -> Node:
    """Convert `operand = ANY(array)`, which drivers send for a list parameter."""
    if type(array) is exp.Subquery:
        return _convert_subquery(array, depth, convert_expression(operand, depth))
    return Operation("any", (convert_expression(operand, depth), *_convert_array(array, depth)))


def _convert_binary(node: exp.Expr, depth: int) -> Node:
    check_arguments(node, "this", "expression", "typed", "safe")
    if type(node) is exp.EQ and type(node.expression) is exp.Any:
        return _convert_array_comparison(node.this, node.expression.this, depth)
    return _build_operation(_BINARY_OPERATORS[type(node)], depth, node.this, node.expression)  # type: ignore[index]


def _convert_connector(node: exp.Expr, depth: int) -> Node:
    """Flatten a left-deep chain of AND or OR, so that its length does not count as depth."""
    operands, connector_type, name = [], type(node), node.key
    while type(node) is connector_type:
        operands.append(node.expression)
        node = node.this
    return _build_operation(name, depth, node, *reversed(operands))


def _convert_between(node: exp.Expr, depth: int) -> Node:
    check_arguments(node, "this", "low", "high")
    return _build_operation("between", depth, node.this, node.args["low"], node.args["high"])


def _convert_in(node: exp.Expr, depth: int) -> Node:
    check_arguments(node, "this", "expressions", "query")
    if node.args.get("query"):
        return _convert_subquery(node.args["query"], depth, convert_expression(node.this, depth))
    if len(node.expressions) == 1 and type(node.expressions[0]) is exp.Values:
        return _convert_subquery(node.expressions[0], depth, convert_expression(node.this, depth))
    if not node.expressions:
        raise DraftmarkError(ErrorCode.SYNTAX_ERROR, "syntax error: the list of IN is empty")
    return _build_operation("in", depth, node.this, *node.expressions)


def _convert_is(node: exp.Expr, depth: int) -> Node:
    check_arguments(node, "this", "expression", "negate")
    if type(node.expression) not in (exp.Null, exp.Boolean):
        raise build_node_error(node)
    name = {None: "is null", True: "is true", False: "is false"}[node.expression.this]
    return _negate_if(_build_operation(name, depth, node.this), node.args.get("negate"))


def _convert_like(node: exp.Expr, depth: int) -> Node:
    escape = []
    if type(node) is exp.Escape:
        node, escape = node.this, [node.expression]
    if type(node) not in (exp.Like, exp.ILike):
        raise build_node_error(node)
    check_arguments(node, "this", "expression", "negate")
    return _negate_if(_build_operation(node.key, depth, node.this, node.expression, *escape), node.args.get("negate"))


def _convert_case(node: exp.Expr, depth: int) -> Node:
    check_arguments(node, "this", "ifs", "default")
    arguments = [part for branch in node.args["ifs"] for part in (branch.this, branch.args["true"])]
    arguments.append(node.args.get("default") or exp.Null())
    if node.this is None:
        return _build_operation("case", depth, *arguments)
    return _build_operation("simple case", depth, node.this, *arguments)


def _build_cast(operand: Node, data_type: exp.Expr) -> Node:
    sql_type = _CAST_TYPES.get(getattr(data_type.this, "name", ""))
    modifiers = [modifier.name for modifier in data_type.expressions]
    is_numeric = sql_type is SqlType.NUMERIC and len(modifiers) <= 2 and all(map(str.isdecimal, modifiers))
    if sql_type is None or (modifiers and not is_numeric):
        raise build_unsupported_error(f"a cast to {data_type.sql(dialect=DIALECT)[:80]}")
    numbers = [int(parse_number(modifier)) for modifier in [*modifiers, "0"][:2]] if modifiers else []
    if numbers and not 1 <= numbers[0] <= 1000:
        raise build_invalid_error(f"NUMERIC precision {numbers[0]} must be between 1 and 1000")
    return Operation("cast", (operand, Literal(sql_type.value), *map(Literal, numbers)))


def _convert_cast(node: exp.Expr, depth: int) -> Node:
    check_arguments(node, "this", "to")
    return _build_cast(convert_expression(node.this, depth), node.args["to"])


def _convert_interval(node: exp.Expr, depth: int) -> Node:
    check_arguments(node, "this", "unit")
    unit = node.args.get("unit")
    if type(node.this) is not exp.Literal or (unit is not None and type(unit) is not exp.Var):
        raise build_node_error(node)
    text = node.this.this.removesuffix(INTERVAL_MARKER)
    text = text if unit is None else apply_interval_unit(text, unit.name)
    return Operation("cast", (Literal(text), Literal(SqlType.INTERVAL.value)))


def _convert_extract(node: exp.Expr, depth: int) -> Node:
    if type(node.this) not in (exp.Var, exp.Literal):
        raise build_node_error(node)
    return Operation("extract", (Literal(node.this.name), convert_expression(node.expression, depth)))


def _convert_at_time_zone(node: exp.Expr, depth: int) -> Node:
    check_arguments(node, "this", "zone")
    return _build_operation("timezone", depth, node.args["zone"], node.this)


def _convert_clock_function(node: exp.Expr, depth: int) -> Node:
    check_arguments(node)
    return Operation(_CLOCK_FUNCTIONS[type(node)], ())  # type: ignore[index]


def _convert_qualified_call(node: exp.Expr, depth: int) -> Node:
    if node.this.name.lower() != "pg_catalog" or type(node.expression) is not exp.Anonymous:
        raise build_node_error(node)
    return _convert_call(node.expression, depth)


def _convert_call(node: exp.Expr, depth: int, sorted_argument: Node | None = None) -> Node:
    check_arguments(node, "this", "expressions")
    name = node.name.removeprefix(FUNCTION_MARKER)
    if name == node.name:
        raise build_unsupported_error(f"function {name.lower()[:80]}()")
    if node.expressions and type(node.expressions[0]) is exp.Distinct:
        if name != "count" or len(node.expressions[0].expressions) != 1 or sorted_argument is not None:
            raise build_unsupported_error(f"{name.upper()}(DISTINCT ...)", "only COUNT(DISTINCT x) is")
        check_arguments(node.expressions[0], "expressions")
        return AggregateCall(name, convert_expression(node.expressions[0].expressions[0], depth), is_distinct=True)
    call = _build_operation(name, depth, *node.expressions)
    if name.startswith("percentile_") != (sorted_argument is not None):
        raise build_invalid_error("WITHIN GROUP is required by percentile functions, and allowed nowhere else")
    if name not in AGGREGATE_NAMES:
        return call
    if len(call.arguments) != 1:
        raise build_invalid_error(f"{name}() takes 1 argument, not {len(call.arguments)}")
    if sorted_argument is not None:
        return AggregateCall(name, sorted_argument, fraction=call.arguments[0])
    return AggregateCall(name, None if name == "count" and call.arguments[0] == Star() else call.arguments[0])


def _convert_within_group(node: exp.Expr, depth: int) -> Node:
    check_arguments(node, "this", "expression")
    if type(node.this) is not exp.Anonymous or node.expression is None or len(node.expression.expressions) != 1:
        raise build_node_error(node)
    ordered = node.expression.expressions[0]
    check_arguments(ordered, "this", "desc", "nulls_first")
    call = _convert_call(node.this, depth, convert_expression(ordered.this, depth))
    assert isinstance(call, AggregateCall)
    return msgspec.structs.replace(call, is_descending=bool(ordered.args.get("desc")))


def _convert_filter(node: exp.Expr, depth: int) -> Node:
    check_arguments(node, "this", "expression")
    call = convert_expression(node.this, depth)
    if not isinstance(call, AggregateCall) or call.filter is not None or node.expression is None:
        raise build_invalid_error("FILTER (WHERE ...) is allowed only once, after an aggregate function")
    return msgspec.structs.replace(call, filter=convert_expression(node.expression.this, depth))


def convert_order_by(clause: exp.Expr | None, depth: int = 0) -> tuple[OrderItem, ...]:
    if clause is None:
        return ()
    check_arguments(clause, "expressions")
    if not clause.expressions:
        raise build_node_error(None)
    for node in clause.expressions:
        check_arguments(node, "this", "desc", "nulls_first")
    return tuple(
        OrderItem(convert_expression(node.this, depth), bool(node.args.get("desc")), bool(node.args.get("nulls_first")))
        for node in clause.expressions
    )


def _convert_frame_bound(clause: exp.Expr, name: str) -> int | None:
    """`name` is "start" or "end"."""
    bound, side = clause.args.get(name) or "CURRENT ROW", str(clause.args.get(f"{name}_side")).upper()
    if bound == "CURRENT ROW":
        return 0
    if bound == "UNBOUNDED" and side == ("PRECEDING" if name == "start" else "FOLLOWING"):
        return None
    offset = parse_number(bound.this) if type(bound) is exp.Literal else None
    if type(offset) is not int or offset < 0 or side not in ("PRECEDING", "FOLLOWING"):
        raise build_unsupported_error(f"this {name} of a window frame", "use UNBOUNDED, CURRENT ROW or a row count")
    return min(offset, 2**31) * (-1 if side == "PRECEDING" else 1)


def _convert_frame(clause: exp.Expr | None) -> WindowFrame:
    if clause is None:
        return WindowFrame()
    check_arguments(clause, "kind", "start", "start_side", "end", "end_side")
    start, end = (_convert_frame_bound(clause, name) for name in ("start", "end"))
    if (kind := str(clause.args["kind"]).upper()) != "ROWS" and (start or end):
        raise build_unsupported_error(f"a {kind} frame with an offset", "use ROWS")
    return WindowFrame(start, end, kind == "ROWS")


def _collect_window_clauses(node: exp.Expr, definitions: list[exp.Expr]) -> dict[str, Any]:
    """Include the clauses of the window that `node` names. A definition may name only an earlier one."""
    check_arguments(node, "this", "partition_by", "order", "spec", "alias", "over")
    clauses = {name: value for name, value in node.args.items() if value}
    if "alias" not in clauses:
        return clauses
    name, names = convert_identifier(clauses["alias"]), [convert_identifier(item.this) for item in definitions]
    if names.count(name) != 1:
        raise build_invalid_error(f'window "{name}" must be defined once')
    return _collect_window_clauses(definitions[names.index(name)], definitions[: names.index(name)]) | clauses


def _count_window_nodes(call: exp.Expr, clauses: list[exp.Expr]) -> None:
    """Each call converts its named window again, so the length of the statement does not bound that work."""
    counts = call.root().meta
    counts[_WINDOW_SIZE_KEY] = counts.get(_WINDOW_SIZE_KEY, 0) + sum(1 for clause in clauses for _ in clause.walk())
    check_limit("the total size of the windows", counts[_WINDOW_SIZE_KEY], MAX_EXPRESSION_SIZE)


def _convert_window(node: exp.Expr, depth: int) -> Node:
    function, select = convert_expression(node.this, depth), node.parent_select
    if not isinstance(function, Operation | AggregateCall):
        raise build_node_error(node)
    clauses = _collect_window_clauses(node, (select.args.get("windows") if select else None) or [])
    _count_window_nodes(node, [*clauses.get("partition_by", ()), clauses.get("order", exp.Null())])
    partition_by = tuple(convert_expression(key, depth) for key in clauses.get("partition_by", ()))
    order_by = convert_order_by(clauses.get("order"), depth)
    return WindowCall(function, partition_by, order_by, _convert_frame(clauses.get("spec")))


_CONVERTERS: dict[type, Callable[[exp.Expr, int], Node]] = {
    **dict.fromkeys(_BINARY_OPERATORS, _convert_binary),
    **dict.fromkeys(_UNARY_OPERATORS, _convert_unary),
    **dict.fromkeys(_CLOCK_FUNCTIONS, _convert_clock_function),
    **dict.fromkeys((exp.Null, exp.Boolean, exp.ByteString, exp.RawString), _convert_value),
    **dict.fromkeys((exp.And, exp.Or), _convert_connector),
    **dict.fromkeys((exp.Like, exp.ILike, exp.Escape), _convert_like),
    exp.Paren: _convert_wrapper,
    exp.Column: _convert_column,
    exp.Star: _convert_star,
    exp.Parameter: _convert_parameter,
    exp.Literal: _convert_number_or_string,
    exp.Between: _convert_between,
    exp.In: _convert_in,
    exp.Is: _convert_is,
    exp.Case: _convert_case,
    exp.Cast: _convert_cast,
    exp.Interval: _convert_interval,
    exp.Extract: _convert_extract,
    exp.AtTimeZone: _convert_at_time_zone,
    exp.Dot: _convert_qualified_call,
    exp.Anonymous: _convert_call,
    exp.WithinGroup: _convert_within_group,
    exp.Filter: _convert_filter,
    exp.Subquery: _convert_subquery,
    exp.Window: _convert_window,
}


def convert_expression(node: Any, depth: int = 0) -> Node:
    if depth > MAX_EXPRESSION_DEPTH:
        check_limit("the expression's depth", depth, MAX_EXPRESSION_DEPTH)
    converter = _CONVERTERS.get(type(node))
    if converter is None:
        raise build_node_error(node)
    return converter(node, depth + 1)
