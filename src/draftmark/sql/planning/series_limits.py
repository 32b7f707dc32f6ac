"""Recognizes a subquery that decides which groups of a query are listed, but none of their values."""

from collections.abc import Sequence

from draftmark.sql.binding.select_clauses import BoundSelect
from draftmark.sql.expressions import TRUE, Call, Expression, Slot, SubqueryOutput, TableColumn, walk_expression
from draftmark.sql.planning.relations import LookupSource, Relation
from draftmark.sql.planning.rewrites import split_branches


def _list_conjuncts(condition: Expression) -> tuple[Expression, ...]:
    return condition.arguments if type(condition) is Call and condition.name == "and" else (condition,)


def _is_subquery_call(node: Expression, source: LookupSource) -> bool:
    return (
        type(node) is Call and type(node.parameter) is SubqueryOutput and node.parameter.subquery_index == source.index
    )


def _reads_subquery(expression: Expression, source: LookupSource) -> bool:
    return any(_is_subquery_call(node, source) for node in walk_expression(expression))


def _requires_membership(condition: Expression, source: LookupSource) -> bool:
    """Return whether `condition` is the test of IN, or that of an inner join."""
    test = condition.arguments[0] if type(condition) is Call and condition.name == "is_true" else condition
    if type(test) is not Call or not _is_subquery_call(test, source):
        return False
    return test.name == "in_subquery" or source.outputs[test.parameter.output_index] == TRUE


def _is_function_of_keys(expression: Expression, keys: tuple[Expression, ...]) -> bool:
    if expression in keys:
        return True
    if type(expression) is Call:
        return all(_is_function_of_keys(argument, keys) for argument in expression.arguments)
    return type(expression) not in (TableColumn, Slot)


def find_unique_keys(
    select: BoundSelect, relation: Relation, slots: Sequence[Expression]
) -> tuple[Expression, ...] | None:
    """Return the `slots` of the outputs that identify a row of `select` over `relation`, or None if unknown."""
    keys = relation.unique_keys if select.group_by is None else select.group_by
    if keys is None or select.grouping_sets or not set(select.outputs).issuperset(keys):
        return None
    return tuple(slots[select.outputs.index(key)] for key in keys)


def _has_one_candidate_per_key(source: LookupSource) -> bool:
    """Otherwise, LIMIT also decides which row a key is joined to, and whether it is joined to several."""
    unique_keys = source.relation.unique_keys
    return unique_keys is not None and set(source.outputs[: len(source.outer_keys)]).issuperset(unique_keys)


def are_groups_named_by_keys(source: LookupSource, reader: BoundSelect) -> bool:
    """Return whether each key of `source` is a group key of `reader`, or a result of a CASE that is one."""
    keys = reader.group_by or ()
    values = {*keys, *(value for key in keys for _, value in split_branches(key))}
    return not reader.grouping_sets and values.issuperset(source.outer_keys)


def selects_only_groups(source: LookupSource, reader: BoundSelect) -> bool:
    """Return whether each group that `reader` lists has the same values, whichever other keys `source` has."""
    keys = reader.group_by or ()
    if not set(keys).issuperset(source.outer_keys):
        return False
    if source.kind == "join" and not _has_one_candidate_per_key(source):
        return False
    conditions = [each for each in _list_conjuncts(reader.where) if _reads_subquery(each, source)]
    if any(_requires_membership(condition, source) for condition in conditions):
        return True
    values = (*reader.outputs, *keys, *(key.expression for key in reader.sort_keys))
    if any(_reads_subquery(value, source) for value in values):
        return False
    return all(_is_function_of_keys(condition, keys) for condition in conditions)
