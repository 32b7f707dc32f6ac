"""Conversion of sqlglot's SELECT clauses to the syntax tree."""

from collections.abc import Iterator
from itertools import chain, repeat
from typing import Any

from msgspec.structs import replace
from sqlglot import exp

from draftmark.catalog.column_types import TYPE_DESCRIPTIONS
from draftmark.sql.binding.functions import FUNCTION_NAMES
from draftmark.sql.expressions import build_invalid_error, build_unsupported_error
from draftmark.sql.parsing.expression_syntax import (
    QUERY_CONVERTER_KEY,
    build_node_error,
    check_arguments,
    convert_expression,
    convert_identifier,
    convert_order_by,
)
from draftmark.sql.parsing.syntax import (
    AggregateCall,
    FromItem,
    Join,
    Literal,
    Name,
    Node,
    Operation,
    Query,
    SelectItem,
    Star,
    SubqueryNode,
    WindowCall,
)
from draftmark.sql.parsing.tokens import check_limit, check_schema_name

MAX_GROUPING_SET_COUNT = 32
MAX_QUERY_COUNT = 32

_MAX_WINDOW_COUNT = 100
_MAX_GROUPING_KEY_COUNT = 512  # Before binding, which finds the equal ones.
_UNNAMED = "?column?"
_NAMED_OPERATIONS = FUNCTION_NAMES | {"extract", "current_timestamp", "current_date", "localtimestamp"}
_TYPE_NAMES = {column_type.value: item.postgres_name for column_type, item in TYPE_DESCRIPTIONS.items()}
_RESULT_CLAUSES = ("with_", "distinct", "order", "limit", "offset")
_SELECT_CLAUSES = ("expressions", "from_", "joins", "where", "group", "having", "windows", *_RESULT_CLAUSES)

_GroupingSets = list[tuple[Node, ...]]


def _find_source_name(node: Node) -> str | None:
    """Return the name of a column or function, looking through casts and ELSE."""
    if isinstance(node, Name | AggregateCall):
        return node.name
    if isinstance(node, WindowCall):
        return node.function.name
    if isinstance(node, SubqueryNode) and node.operand is None:
        return node.query.items[0].name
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
    check_arguments(alias, "this", "columns")
    return convert_identifier(alias.this)


def _convert_column_aliases(node: exp.Expr) -> tuple[str, ...]:
    return tuple(map(convert_identifier, node.args["alias"].columns)) if node.args.get("alias") else ()


def _convert_rows(node: exp.Expr) -> tuple[tuple[Node, ...], ...]:
    """Convert a VALUES list."""
    check_arguments(node, "expressions", "alias")
    if not all(type(row) is exp.Tuple and row.expressions for row in node.expressions):
        raise build_node_error(None)
    return tuple(map(_convert_key_list, node.expressions))


def _move_series_to_source(query: Query) -> Query:
    """Rewrite SELECT generate_series(...), which has no FROM clause, as a query of that series."""
    calls: dict[str, Operation] = {}

    def replace_series(node: Node) -> Node:
        if type(node) is not Operation:
            return node
        if node.name != "generate_series" or calls.setdefault(node.name, node) != node:
            return Operation(node.name, tuple(map(replace_series, node.arguments)))
        return Name(node.name)

    items = tuple(replace(item, node=replace_series(item.node)) for item in query.items)
    return replace(query, items=items, source=FromItem("", series=calls["generate_series"])) if calls else query


def select_all_columns(source: FromItem) -> Query:
    return Query((SelectItem(Star(), _UNNAMED),), source)


def _convert_condition(clause: exp.Expr | None) -> Node | None:
    if clause is None:
        return None
    check_arguments(clause, "this")
    return convert_expression(clause.this)


def _convert_key_list(node: exp.Expr) -> tuple[Node, ...]:
    return tuple(map(convert_expression, node.expressions if type(node) is exp.Tuple else [node]))


def _check_set_count(set_count: int) -> None:
    check_limit("the number of grouping sets", set_count, MAX_GROUPING_SET_COUNT)


def _expand_grouping_sets(node: exp.Expr) -> _GroupingSets:
    if type(node) not in (exp.GroupingSets, exp.Rollup, exp.Cube):
        return [_convert_key_list(node)]
    if not node.expressions:
        raise build_node_error(None)
    if type(node) is exp.GroupingSets:
        return [keys for item in node.expressions for keys in _expand_grouping_sets(item)]
    items = list(map(_convert_key_list, node.expressions))
    _check_set_count(len(items) + 1)
    if type(node) is exp.Rollup:
        return [sum(items[:count], ()) for count in range(len(items), -1, -1)]
    return _multiply_grouping_sets([[item, ()] for item in items])


def _multiply_grouping_sets(factors: list[_GroupingSets]) -> _GroupingSets:
    sets: _GroupingSets = [()]
    for factor in factors:
        _check_set_count(len(sets) * len(factor))
        sets = [left + right for left in sets for right in factor]
        check_limit("the number of group keys", max(map(len, sets)), _MAX_GROUPING_KEY_COUNT)
    return sets


def _convert_group_by(clause: exp.Expr | None) -> tuple[tuple[Node, ...], _GroupingSets]:
    """Return the keys, and the grouping sets unless the clause is a plain list of keys."""
    if clause is None:
        return (), []
    check_arguments(clause, "expressions")
    if not clause.expressions:
        raise build_node_error(None)
    sets = _multiply_grouping_sets(list(map(_expand_grouping_sets, clause.expressions)))
    if len(sets) == 1 and sets[0]:
        return sets[0], []
    keys = {repr(node): node for node in sum(sets, ())}  # The literals 2 and 2.0 are equal.
    return tuple(keys.values()), sets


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


def _select_all(node: exp.Expr, queries: tuple[Query, ...]) -> Query:
    """Return the rows of `queries` under the DISTINCT, ORDER BY, LIMIT and OFFSET of `node`."""
    return Query(
        items=(SelectItem(Star(), _UNNAMED),),
        source=FromItem("", queries),
        order_by=convert_order_by(node.args.get("order")),
        limit=_convert_row_count(node.args.get("limit")),
        offset=_convert_row_count(node.args.get("offset")),
        is_distinct=bool(node.args.get("distinct")),
    )


class QueryConverter:
    """Converts the queries of one statement, and records the tables that they read."""

    def __init__(self) -> None:
        self._table_names: list[str] = []
        self._query_count = 0  # With each common table expression inlined, as hashing or comparing the tree visits it.
        self._common_query_counts: dict[int, Iterator[int]] = {}  # By id(): what each reference adds to that.

    @property
    def table_name(self) -> str | None:
        return next(iter(self._table_names), None)

    def _add_query_count(self, query_count: int) -> None:
        self._query_count += query_count
        check_limit("the number of subqueries", self._query_count, MAX_QUERY_COUNT)

    def convert_query(self, node: Any, common_tables: dict[str, Query]) -> Query:
        if type(node) is exp.Subquery:
            check_arguments(node, "this")
            return self.convert_query(node.this, common_tables)
        if type(node) is exp.Values:
            node = exp.Select(expressions=[exp.Star()], from_=exp.From(this=node))
        if type(node) not in (exp.Select, exp.Union):
            raise build_node_error(node)
        self._add_query_count(1)
        clauses = node.args
        check_limit("the number of named windows", len(clauses.get("windows") or ()), _MAX_WINDOW_COUNT)
        if clauses.get("with_"):
            common_tables = self._convert_common_tables(clauses["with_"], common_tables)
        node.meta[QUERY_CONVERTER_KEY] = lambda subquery: self.convert_query(subquery, common_tables)
        if type(node) is exp.Union:
            return replace(self._convert_union(node, common_tables), table_names=tuple(self._table_names))
        check_arguments(node, *_SELECT_CLAUSES)
        if not node.expressions:
            raise build_node_error(None)
        if clauses.get("distinct"):
            check_arguments(clauses["distinct"])
        group_by, grouping_sets = _convert_group_by(clauses.get("group"))
        query = Query(
            source=self._convert_source(clauses["from_"].this, common_tables) if clauses.get("from_") else None,
            joins=tuple(self._convert_join(join, common_tables) for join in clauses.get("joins") or ()),
            items=tuple(map(_convert_item, node.expressions)),
            where=_convert_condition(clauses.get("where")),
            group_by=group_by,
            grouping_sets=tuple(grouping_sets),
            has_distinct_sets=bool(grouping_sets) and clauses["group"].args.get("all") is False,
            having=_convert_condition(clauses.get("having")),
            order_by=convert_order_by(clauses.get("order")),
            limit=_convert_row_count(clauses.get("limit")),
            offset=_convert_row_count(clauses.get("offset")),
            is_distinct=bool(clauses.get("distinct")),
            table_names=tuple(self._table_names),
        )
        return query if query.source else _move_series_to_source(query)

    def _convert_union(self, node: exp.Expr, common_tables: dict[str, Query]) -> Query:
        """Flatten a left-deep chain, so that its length does not count as depth."""
        branches, left = [], node
        while left is node or (type(left) is exp.Union and not any(map(left.args.get, _RESULT_CLAUSES))):
            check_arguments(left, "this", "expression", *_RESULT_CLAUSES)
            branches.append(left.expression)
            left = left.this
        return _select_all(node, tuple(self.convert_query(item, common_tables) for item in (left, *reversed(branches))))

    def _convert_common_tables(self, clause: exp.Expr, outer_tables: dict[str, Query]) -> dict[str, Query]:
        check_arguments(clause, "expressions")
        common_tables: dict[str, Query] = {}
        for node in clause.expressions:
            check_arguments(node, "this", "alias", "materialized")
            name = _convert_alias(node, "")
            if name in common_tables:
                raise build_invalid_error(f'WITH query name "{name}" is specified more than once')
            initial_count = self._query_count
            query = self.convert_query(node.this, outer_tables | common_tables)
            if column_names := _convert_column_aliases(node):
                query = select_all_columns(FromItem(name, (query,), column_names=column_names))
            common_tables[name] = query
            self._common_query_counts[id(query)] = chain([0], repeat(self._query_count - initial_count))
        return outer_tables | common_tables

    def _convert_source(self, node: Any, common_tables: dict[str, Query]) -> FromItem:
        source = self._convert_relation(node, common_tables)
        if column_names := _convert_column_aliases(node):
            return replace(source, column_names=column_names)
        return replace(source, column_names=(source.alias,)) if source.series else source

    def _convert_relation(self, node: Any, common_tables: dict[str, Query]) -> FromItem:
        if type(node) is exp.Values:
            return FromItem(_convert_alias(node, ""), rows=_convert_rows(node))
        if type(node) is exp.Subquery:
            check_arguments(node, "this", "alias")
            return FromItem(_convert_alias(node, ""), (self.convert_query(node.this, common_tables),))
        if type(node) is not exp.Table:
            raise build_node_error(node)
        check_arguments(node, "this", "db", "catalog", "alias")
        if type(node.this) is exp.Anonymous:
            call = convert_expression(node.this)
            if type(call) is not Operation or call.name != "generate_series":
                raise build_unsupported_error("a function other than generate_series() in FROM")
            return FromItem(_convert_alias(node, call.name), series=call)
        name = convert_identifier(node.this)
        if node.args.get("db"):
            check_schema_name(convert_identifier(node.args["db"]))
        elif name in common_tables:
            self._add_query_count(next(self._common_query_counts[id(common_tables[name])]))
            return FromItem(_convert_alias(node, name), (common_tables[name],))
        if name not in self._table_names:
            self._table_names.append(name)
        return FromItem(_convert_alias(node, name), table_name=name)

    def _convert_join(self, node: exp.Expr, common_tables: dict[str, Query]) -> Join:
        check_arguments(node, "this", "on", "using", "side", "kind")
        side, kind = node.text("side").upper(), node.text("kind").upper()
        if (side, kind) not in (("", ""), ("", "INNER"), ("", "CROSS"), ("LEFT", ""), ("LEFT", "OUTER")):
            raise build_unsupported_error(f"{side or kind} JOIN")
        condition = None if node.args.get("on") is None else convert_expression(node.args["on"])
        using = tuple(map(convert_identifier, node.args.get("using") or ()))
        return Join(self._convert_source(node.this, common_tables), condition, using, side == "LEFT")
