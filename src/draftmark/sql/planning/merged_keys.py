"""GROUP BY a text of several columns, as in concat(lane, '/', carrier). It merges the groups of those columns."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial

from draftmark.sql.binding.operators import build_cast
from draftmark.sql.binding.select_clauses import BoundSelect
from draftmark.sql.evaluation.text_kernels import TEXT_KERNELS
from draftmark.sql.expressions import (
    TRUE,
    Call,
    Expression,
    Slot,
    SqlType,
    TableColumn,
    build_unsupported_error,
    collect_column_names,
    create_call,
    find_calls,
    get_scale,
    replace_nodes,
    walk_expression,
)
from draftmark.sql.planning.measures import AggregateFunction, build_average, get_aggregate_type
from draftmark.sql.planning.plan import Stage
from draftmark.sql.planning.stages import build_regroup_stage


def is_merged_key(key: Expression) -> bool:
    if type(key) is not Call or key.type is SqlType.BOOLEAN or find_calls(key, "lookup"):
        return False
    calls = (node for node in walk_expression(key) if type(node) is Call)
    return any(
        (call.name == "||" or call.name in TEXT_KERNELS) and len(collect_column_names(call)) > 1 for call in calls
    )


def _list_simple_keys(node: Expression) -> Iterator[Expression]:
    if type(node) is TableColumn or (type(node) is Call and node.name in ("bucket", "field")):
        yield node
    elif type(node) is Call:
        for argument in node.arguments:
            yield from _list_simple_keys(argument)


def _create_aggregate(name: str, operand: Expression, condition: Expression = TRUE) -> Expression:
    function = AggregateFunction(name, 0.5)
    return create_call("aggregate", (operand, condition), get_aggregate_type(name, operand.type), function)


def build_merged_stage(select: BoundSelect, build_inner_stage: Callable[[BoundSelect], Stage]) -> Stage:
    keys, slots = select.group_by or (), dict[Expression, Slot]()

    def add_slot(output: Expression) -> Slot:
        return slots.setdefault(output, Slot(len(slots), output.type, get_scale(output)))

    def get_replacement(node: Expression) -> Expression | None:
        if node in keys:
            return add_slot(node)
        if type(node) is not Call or node.name != "aggregate":
            return None
        if (name := node.parameter.name) == "avg":
            parts = (
                _create_aggregate("sum", add_slot(_create_aggregate(each, *node.arguments)))
                for each in ("sum", "count")
            )
            return build_average(*parts)
        if name not in ("count", "sum", "min", "max"):
            raise build_unsupported_error(f"{name}() by a text of several columns", "group by those columns")
        return build_cast(_create_aggregate("sum" if name == "count" else name, add_slot(node)), node.type)

    convert = partial(replace_nodes, get_replacement=get_replacement)
    outer = replace(
        select,
        where=TRUE,
        group_by=tuple(map(convert, keys)),
        outputs=tuple(map(convert, select.outputs)),
        having=convert(select.having),
        sort_keys=tuple(key._replace(expression=convert(key.expression)) for key in select.sort_keys),
    )
    simple_keys = (each for key in keys for each in (_list_simple_keys(key) if is_merged_key(key) else (key,)))
    inner = BoundSelect((), tuple(slots), select.where, tuple(dict.fromkeys(simple_keys)))
    return build_regroup_stage(outer, build_inner_stage(inner))
