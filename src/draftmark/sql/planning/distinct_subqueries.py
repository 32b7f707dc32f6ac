"""Rewrites a count of the rows of SELECT DISTINCT as COUNT(DISTINCT), which sketches can answer."""

from msgspec.structs import replace

from draftmark.sql.parsing.syntax import AggregateCall, Literal, Name, Operation, Query, SelectItem

_COUNT_ROWS = AggregateCall("count", None)


def inline_distinct_subquery(query: Query) -> Query:
    """Return `query` unchanged unless it is SELECT COUNT(*) FROM (SELECT DISTINCT column FROM table WHERE ...)."""
    if not query.source or len(query.source.queries) != 1 or [item.node for item in query.items] != [_COUNT_ROWS]:
        return query
    (inner,) = query.source.queries
    is_plain = query == Query(query.items, query.source, table_names=query.table_names)
    is_plain &= inner == Query(
        inner.items[:1], inner.source, where=inner.where, is_distinct=True, table_names=inner.table_names
    )
    if (
        not (is_plain and inner.items and inner.source)
        or not inner.source.table_name
        or type(inner.items[0].node) is not Name
    ):
        return query
    column = inner.items[0].node
    null_count = replace(_COUNT_ROWS, filter=Operation("is null", (column,)))
    terms = AggregateCall("count", column, is_distinct=True), Operation("least", (null_count, Literal(1)))
    return Query((SelectItem(Operation("+", terms), query.items[0].name),), inner.source, where=inner.where)
