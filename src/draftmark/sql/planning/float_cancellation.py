"""Gives a difference of float sums or averages the width of their rounding, which each of them alone lacks."""

from dataclasses import replace

from draftmark.sql.binding.operators import build_arithmetic
from draftmark.sql.binding.select_clauses import BoundSelect
from draftmark.sql.expressions import (
    FLOAT_TYPES,
    Call,
    Constant,
    Expression,
    SqlType,
    create_call,
    find_calls,
    replace_nodes,
)
from draftmark.sql.planning.plan import Stage, collect_measures

_MINUS_ONE = Constant(-1.0, SqlType.DOUBLE)


def _reads_float_total(expression: Expression, source: Stage | None) -> bool:
    aggregates = [] if source else find_calls(expression, "aggregate")
    return any(call.parameter.name in ("sum", "avg") and call.type in FLOAT_TYPES for call in aggregates) or any(
        measure.is_float_total for measure in collect_measures(expression, source)
    )


def allow_for_cancellation(select: BoundSelect, source: Stage | None) -> BoundSelect:
    """`source` is None if `select` reads a table. Return `select` itself unless it adds or subtracts such totals."""

    def get_replacement(node: Expression) -> Expression | None:
        if type(node) is not Call or (node.name == "aggregate" and not source) or node in (select.group_by or ()):
            return node
        if node.name not in ("+", "-") or node.type is not SqlType.DOUBLE or not _reads_float_total(node, source):
            return None
        left, right = map(convert, node.arguments)
        terms = left, right if node.name == "+" else build_arithmetic("*", right, _MINUS_ONE)
        return create_call("add_totals", terms, SqlType.DOUBLE)

    def convert(expression: Expression) -> Expression:
        return replace_nodes(expression, get_replacement)

    if not source and select.group_by is None:
        return select
    converted = replace(
        select,
        outputs=tuple(map(convert, select.outputs)),
        where=convert(select.where) if source else select.where,
        having=convert(select.having),
        sort_keys=tuple(key._replace(expression=convert(key.expression)) for key in select.sort_keys),
    )
    return select if converted == select else converted
