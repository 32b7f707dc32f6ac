"""Gives a difference of float sums or averages the width of their rounding, which each of them alone lacks."""

from dataclasses import replace

from draftmark.sql.binding.select_clauses import BoundSelect
from draftmark.sql.expressions import (
    FLOAT_TYPES,
    NUMBER_TYPES,
    Call,
    Expression,
    create_call,
    find_calls,
    replace_nodes,
)
from draftmark.sql.planning.plan import Regroup, Stage, WindowScan, collect_measures


def _reads_float_total(expression: Expression, source: Stage | None) -> bool:
    aggregates = [] if source else find_calls(expression, "aggregate")
    return any(call.parameter.name in ("sum", "avg") and call.type in FLOAT_TYPES for call in aggregates) or any(
        measure.is_float_total for measure in collect_measures(expression, source)
    )


def mark_sums_of_totals(stage: Stage) -> Stage:
    """Return `stage` itself unless its source adds rows of float totals, by SUM or by a window function."""
    source = stage.source
    if isinstance(source, Regroup):
        operands = list(zip(source.functions, source.source.outputs[source.key_count :], strict=True))
        measures = [collect_measures(each, source.source.source) if name == "sum" else () for name, each in operands]
    elif isinstance(source, WindowScan):
        operands = [(call.parameter.name, call.arguments[0]) for call in source.calls]
        measures = [collect_measures(each, source.source) if name == "sum" else () for name, each in operands]
    else:
        return stage
    indices = frozenset(index for index, items in enumerate(measures) if any(item.is_float_total for item in items))
    return replace(stage, source=replace(source, float_total_indices=indices)) if indices else stage


def allow_for_cancellation(select: BoundSelect, source: Stage | None) -> BoundSelect:
    """`source` is None if `select` reads a table. Return `select` itself unless it adds or subtracts such totals."""

    def get_replacement(node: Expression) -> Expression | None:
        if type(node) is not Call or (node.name == "aggregate" and not source) or node in (select.group_by or ()):
            return node
        if node.name not in ("+", "-") or not _reads_float_total(node, source):
            return None
        if any(term.type not in NUMBER_TYPES for term in node.arguments):
            return None
        return create_call("add_totals", tuple(map(convert, node.arguments)), node.type, node.name)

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
