"""Conversion of sqlglot's SELECT clauses to the syntax tree."""

from typing import Any

from sqlglot import exp

from draftmark.column_types import TYPE_DESCRIPTIONS
from draftmark.sql.ddl import check_schema_name
from draftmark.sql.expression_syntax import build_node_error, check_arguments, convert_expression, convert_identifier
from draftmark.sql.expressions import build_invalid_error, build_unsupported_error
from draftmark.sql.functions import FUNCTION_NAMES
from draftmark.sql.syntax import (
    AggregateCall,
    Join,
    Literal,
    Name,
    Node,
    Operation,
    OrderItem,
    Query,
    SelectItem,
    Source,
)

_UNNAMED = "?column?"
_NAMED_OPERATIONS = FUNCTION_NAMES | {"extract", "current_timestamp", "current_date", "localtimestamp"}
_TYPE_NAMES = {column_type.value: item.postgres_name for column_type, item in TYPE_DESCRIPTIONS.items()}
_SELECT_CLAUSES = (
    "expressions", "with_", "distinct", "from_", "joins", "where", "group", "having", "order", "limit", "offset"
)  # fmt: skip


def _find_source_name(node: Node) -> str | None:
    """Return the name of a column or function, looking through casts and ELSE."""
    if isinstance(node, Name | AggregateCall):
        return node.name
    if not isinstance(node, Operation):
        return None
    if node.name in ("cast", "case", "simple case"):
        return _find_source_name(node.arguments[0 if node.name == "cast" else -1])
    return node.name if node.name in _NAMED_OPERATIONS else None


def _get_default_name(node: Node) -> str:
    """Name an output column as PostgreSQL does."""
    if (name := _find_source_name(node)) or not isinstance(node, Operation):
        return name or _UNNAMED
    if node.name == "cast" and isinstance(type_name := node.arguments[1], Literal):
        return _TYPE_NAMES.get(str(type_name.value), str(type_name.value))
    return "case" if node.name in ("case", "simple case") else _UNNAMED


def _convert_item(node: exp.Expr) -> SelectItem:
    if type(node) is exp.Alias:
        check_arguments(node, "this", "alias")
        return SelectItem(convert_expression(node.this), convert_identifier(node.args["alias"]))
    converted = convert_expression(node)
    return SelectItem(converted, _get_default_name(converted))


def _convert_alias(node: exp.Expr, default: str) -> str:
    alias = node.args.get("alias")
    if alias is None:
        return default
    check_arguments(alias, "this")
    return convert_identifier(alias.this)


def _convert_condition(clause: exp.Expr | None) -> Node | None:
    if clause is None:
        return None
    check_arguments(clause, "this")
    return convert_expression(clause.this)


def _convert_group_by(clause: exp.Expr | None) -> tuple[Node, ...]:
    if clause is None:
        return ()
    check_arguments(clause, "expressions")
    if not clause.expressions:
        raise build_node_error(None)
    nodes = [key for node in clause.expressions for key in (node.expressions if type(node) is exp.Tuple else [node])]
    if not nodes:
        raise build_unsupported_error("GROUP BY ()")
    return tuple(map(convert_expression, nodes))


def _convert_order_by(clause: exp.Expr | None) -> tuple[OrderItem, ...]:
    if clause is None:
        return ()
    check_arguments(clause, "expressions")
    if not clause.expressions:
        raise build_node_error(None)
    for node in clause.expressions:
        check_arguments(node, "this", "desc", "nulls_first")
    return tuple(
        OrderItem(convert_expression(node.this), bool(node.args.get("desc")), bool(node.args.get("nulls_first")))
        for node in clause.expressions
    )


def _convert_row_count(clause: exp.Expr | None) -> Node | None:
    """Convert LIMIT, FETCH FIRST or OFFSET."""
    if clause is None:
        return None
    check_arguments(clause, "expression", "direction", "count", "limit_options")
    if clause.args.get("limit_options"):
        check_arguments(clause.args["limit_options"], "rows")
    if type(clause) is exp.Fetch:
        return convert_expression(clause.args["count"]) if clause.args.get("count") else Literal(1)
    is_all = type(clause.expression) is exp.Var and clause.expression.name == "ALL"
    return None if is_all else convert_expression(clause.expression)


class QueryConverter:
    """Converts the queries of one statement, and records the one table that they read."""

    def __init__(self) -> None:
        self.table_name: str | None = None

    def convert_query(self, node: Any, common_tables: dict[str, Query]) -> Query:
        if type(node) is exp.Subquery:
            check_arguments(node, "this")
            return self.convert_query(node.this, common_tables)
        if type(node) is not exp.Select:
            raise build_node_error(node)
        check_arguments(node, *_SELECT_CLAUSES)
        clauses = node.args
        if not node.expressions:
            raise build_node_error(None)
        if clauses.get("with_"):
            common_tables = self._convert_common_tables(clauses["with_"], common_tables)
        if clauses.get("distinct"):
            check_arguments(clauses["distinct"])
        return Query(
            items=tuple(map(_convert_item, node.expressions)),
            source=self._convert_source(clauses["from_"].this, common_tables) if clauses.get("from_") else None,
            joins=tuple(self._convert_join(join, common_tables) for join in clauses.get("joins") or ()),
            where=_convert_condition(clauses.get("where")),
            group_by=_convert_group_by(clauses.get("group")),
            having=_convert_condition(clauses.get("having")),
            order_by=_convert_order_by(clauses.get("order")),
            limit=_convert_row_count(clauses.get("limit")),
            offset=_convert_row_count(clauses.get("offset")),
            is_distinct=bool(clauses.get("distinct")),
        )

    def _convert_common_tables(self, clause: exp.Expr, outer_tables: dict[str, Query]) -> dict[str, Query]:
        check_arguments(clause, "expressions")
        common_tables: dict[str, Query] = {}
        for node in clause.expressions:
            check_arguments(node, "this", "alias", "materialized")
            name = _convert_alias(node, "")
            if name in common_tables:
                raise build_invalid_error(f'WITH query name "{name}" is specified more than once')
            common_tables[name] = self.convert_query(node.this, outer_tables | common_tables)
        return outer_tables | common_tables

    def _convert_source(self, node: Any, common_tables: dict[str, Query]) -> Source:
        if type(node) is exp.Subquery:
            check_arguments(node, "this", "alias")
            return Source(_convert_alias(node, ""), self.convert_query(node.this, common_tables))
        if type(node) is not exp.Table:
            raise build_node_error(node)
        check_arguments(node, "this", "db", "alias")
        name = convert_identifier(node.this)
        if node.args.get("db"):
            check_schema_name(convert_identifier(node.args["db"]))
        elif name in common_tables:
            return Source(_convert_alias(node, name), common_tables[name])
        if self.table_name not in (None, name):
            raise build_unsupported_error(f'a JOIN or subquery over two tables ("{self.table_name}" and "{name}")')
        self.table_name = name
        return Source(_convert_alias(node, name))

    def _convert_join(self, node: exp.Expr, common_tables: dict[str, Query]) -> Join:
        check_arguments(node, "this", "on", "side", "kind")
        side, kind = node.text("side").upper(), node.text("kind").upper()
        if (side, kind) not in (("", ""), ("", "INNER"), ("LEFT", ""), ("LEFT", "OUTER")):
            raise build_unsupported_error(f"{side or kind} JOIN")
        if node.args.get("on") is None:
            raise build_unsupported_error("a JOIN without ON")
        return Join(self._convert_source(node.this, common_tables), convert_expression(node.args["on"]), side == "LEFT")
