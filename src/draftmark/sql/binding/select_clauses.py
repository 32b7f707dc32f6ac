"""Binding of the clauses of one SELECT, with PostgreSQL's rules for ordinals and aliases."""

from collections.abc import Hashable
from dataclasses import dataclass
from functools import partial

from draftmark.sql.binding.binder import Binder, finalize_type, wrap_grouping_key
from draftmark.sql.binding.operators import require_constant, require_type
from draftmark.sql.expressions import (
    MAX_EXPRESSION_SIZE,
    TRUE,
    Call,
    Constant,
    Expression,
    SortKey,
    SqlType,
    build_invalid_error,
    build_unsupported_error,
    find_calls,
    replace_nodes,
    unwrap_grouping_key,
    walk_expression,
)
from draftmark.sql.parsing.syntax import Literal, Name, Node, Query, Star
from draftmark.sql.parsing.tokens import check_limit

MAX_OUTPUT_COUNT = 512
MAX_KEY_COUNT = 16


@dataclass(frozen=True)
class BoundSelect:
    """`group_by` is None unless the query aggregates. A plain DISTINCT is bound as GROUP BY of every output."""

    names: tuple[str, ...]
    outputs: tuple[Expression, ...]
    where: Expression = TRUE
    group_by: tuple[Expression, ...] | None = None
    having: Expression = TRUE
    sort_keys: tuple[SortKey, ...] = ()
    limit: int | None = None
    offset: int = 0
    is_distinct: bool = False
    grouping_sets: tuple[tuple[Expression, ...], ...] = ()
    has_windows: bool = False


def _resolve_ordinal(node: Node, outputs: list[Expression], clause: str) -> Expression | None:
    if type(node) is not Literal or isinstance(node.value, bool):
        return None
    if not isinstance(node.value, int):
        raise build_invalid_error(f"non-integer constant in {clause}; put a column name in double quotes, not single")
    if not 1 <= node.value <= len(outputs):
        raise build_invalid_error(f"{clause} position {node.value} is not in the select list")
    return outputs[node.value - 1]


def _bind_group_key(node: Node, outputs: list[Expression], binder: Binder) -> Expression:
    """An input column takes precedence over an output of the same name."""
    key = _resolve_ordinal(node, outputs, "GROUP BY") or binder.bind_node(node, "GROUP BY")
    for item in walk_expression(key):
        if type(item) is Call and item.name in ("aggregate", "window", "grouping"):
            raise build_invalid_error(f"{item.name} functions are not allowed in GROUP BY")
    return finalize_type(key)


def _bind_sort_key(node: Node, outputs: list[Expression], binder: Binder) -> Expression:
    """An output takes precedence over an input column of the same name."""
    if type(node) is Name and not node.qualifier and node.name in binder.aliases:
        return binder.get_alias(node.name)
    return _resolve_ordinal(node, outputs, "ORDER BY") or finalize_type(binder.bind_node(node))


def _bind_row_count(node: Node | None, clause: str, binder: Binder) -> int | None:
    row_count = None if node is None else require_constant(binder.bind_scalar(node, clause), SqlType.BIGINT, clause)
    if row_count is not None and row_count < 0:
        raise build_invalid_error(f"{clause} must not be negative, but is {row_count}")
    return row_count


def _identify_keys(query: Query, binder: Binder) -> tuple[dict[str, Hashable], list[Hashable]]:
    """Return the id of each key of grouping sets, by the repr of its node, and the id of each output."""
    items = [(item.name, each) for item in query.items for each in binder.identify_outputs(item.node)]
    key_ids = {}
    for node in query.group_by:
        key_ids[repr(node)] = key_id = binder.identify_node(node)
        if type(node) is Literal and type(node.value) is int and 1 <= node.value <= len(items):
            key_ids[repr(node)] = items[node.value - 1][1]
        elif type(node) is Name and not binder.find_columns(node):
            key_ids[repr(node)] = dict(items).get(node.name, key_id)
    return key_ids, [output_id for _, output_id in items]


def _remove_wrappers(expression: Expression) -> Expression:
    return replace_nodes(expression, lambda node: None if (value := unwrap_grouping_key(node)) is node else value)


def _find_equal_key(keys: list[Expression], node: Expression) -> Expression | None:
    """Replace another spelling of a key, such as a qualified column of JOIN ... USING."""
    if type(node) is Constant or (type(node) is Call and node.name in ("aggregate", "grouping_key")):
        return node
    return next((key for key in keys if unwrap_grouping_key(key) == node), None)


def bind_select(query: Query, binder: Binder) -> BoundSelect:
    key_ids, output_ids = _identify_keys(query, binder) if query.grouping_sets else ({}, [])
    binder.grouping_key_ids = set(key_ids.values())
    names, outputs = [], []
    for item in query.items:
        columns = (
            binder.expand_star(item.node) if type(item.node) is Star else [(item.name, binder.bind_node(item.node))]
        )
        for name, expression in columns:
            names.append(name)
            outputs.append(finalize_type(expression))
        check_limit("the number of output columns", len(outputs), MAX_OUTPUT_COUNT)
    for index, output_id in enumerate(output_ids):
        if output_id in binder.grouping_key_ids:
            outputs[index] = wrap_grouping_key(_remove_wrappers(outputs[index]), output_id)
    where = binder.bind_condition(query.where, "WHERE")  # In PostgreSQL's order, which decides parameter types.
    for name, expression in zip(names, outputs, strict=True):
        binder.aliases.setdefault(name, []).append(expression)
    keys = [_bind_group_key(node, outputs, binder) for node in query.group_by]
    having = TRUE if query.having is None else require_type(binder.bind_node(query.having), SqlType.BOOLEAN, "HAVING")
    sort_keys = [
        SortKey(_bind_sort_key(item.node, outputs, binder), item.is_descending, item.is_nulls_first)
        for item in query.order_by
    ]
    if key_ids:
        keys = list(map(wrap_grouping_key, map(_remove_wrappers, keys), key_ids.values()))
        convert = partial(replace_nodes, get_replacement=partial(_find_equal_key, keys))
        outputs, having = list(map(convert, outputs)), convert(having)
        sort_keys = [key._replace(expression=convert(key.expression)) for key in sort_keys]
    expressions = (*outputs, *keys, having, *(key.expression for key in sort_keys))
    size = sum([expression.size for expression in expressions if type(expression) is Call])
    check_limit("the total size of the expressions", size, MAX_EXPRESSION_SIZE)
    if query.is_distinct and any(key.expression not in outputs for key in sort_keys):
        raise build_invalid_error("for SELECT DISTINCT, ORDER BY expressions must appear in the select list")
    is_aggregated = bool(keys or query.grouping_sets) or binder.has_aggregates or query.having is not None
    if binder.has_windows and find_calls(having, "window"):
        raise build_invalid_error("window functions are not allowed in HAVING")
    if binder.has_grouping_calls and not keys:
        raise build_invalid_error("grouping() needs GROUP BY")
    keys_by_node = dict(zip(key_ids, keys, strict=False))
    key_lists = [[keys_by_node[repr(node)] for node in nodes] for nodes in query.grouping_sets]
    if query.has_distinct_sets:
        key_lists = list({frozenset(each): each for each in key_lists}.values())
    grouping_sets = [tuple(dict.fromkeys(each)) for each in key_lists or [keys] * binder.has_grouping_calls]
    if query.is_distinct and (binder.has_windows or grouping_sets):
        raise build_unsupported_error("DISTINCT with a window function or grouping sets")
    if query.is_distinct and not set(keys).issubset(outputs):
        raise build_unsupported_error("DISTINCT with GROUP BY keys that are not in the select list")
    group_by = tuple(dict.fromkeys(keys if is_aggregated else outputs)) if is_aggregated or query.is_distinct else None
    check_limit("the number of group or sort keys", max(len(group_by or ()), len(sort_keys)), MAX_KEY_COUNT)
    return BoundSelect(
        names=tuple(names),
        outputs=tuple(outputs),
        where=where,
        group_by=group_by,
        having=having,
        sort_keys=tuple(key for key in sort_keys if type(key.expression) is not Constant),
        limit=_bind_row_count(query.limit, "LIMIT", binder),
        offset=_bind_row_count(query.offset, "OFFSET", binder) or 0,
        is_distinct=query.is_distinct,
        grouping_sets=tuple(grouping_sets),
        has_windows=binder.has_windows,
    )
