"""Conjunction, disjunction and complement of two-valued predicates, merging conditions on the same column."""

from collections.abc import Iterable, Sequence
from typing import Any

from msgspec.structs import replace

from draftmark.sql.aggregation import And, ExpressionCondition, Or, Predicate, RangeCondition, TextCondition

ALL_ROWS, NO_ROWS = And(), Or()


def has_expressions(predicate: Predicate) -> bool:
    if isinstance(predicate, And | Or):
        return any(map(has_expressions, predicate.operands))
    return type(predicate) is ExpressionCondition


def build_range_condition(column: str, starts_inside: bool, edges: Iterable[Any], matches_null: bool) -> Predicate:
    """Build the condition whose truth toggles at each of the sorted `edges`. Two equal edges cancel."""
    bounds: list[Any] = [None] if starts_inside else []
    for edge in edges:
        if bounds and bounds[-1] == edge:
            bounds.pop()
        else:
            bounds.append(edge)
    if bounds == ([None] if matches_null else []):
        return ALL_ROWS if matches_null else NO_ROWS
    return RangeCondition(column, tuple(zip(bounds[::2], [*bounds[1::2], None], strict=False)), matches_null)


def _list_edges(condition: RangeCondition) -> tuple[bool, list[Any]]:
    starts_inside = bool(condition.ranges) and condition.ranges[0][0] is None
    return starts_inside, [edge for edges in condition.ranges for edge in edges if edge is not None]


def negate_predicate(predicate: Predicate) -> Predicate:
    if isinstance(predicate, TextCondition):
        return replace(predicate, is_negated=not predicate.is_negated, matches_null=not predicate.matches_null)
    if isinstance(predicate, ExpressionCondition):
        return replace(predicate, is_negated=not predicate.is_negated)
    if isinstance(predicate, RangeCondition):
        starts_inside, edges = _list_edges(predicate)
        return build_range_condition(predicate.column, not starts_inside, edges, not predicate.matches_null)
    return (Or if isinstance(predicate, And) else And)(tuple(map(negate_predicate, predicate.operands)))


def _merge_ranges(conditions: Sequence[Any], is_conjunction: bool) -> Predicate:
    required_count = len(conditions) if is_conjunction else 1
    inside_count, changes = 0, []
    for condition in conditions:
        inside_count += _list_edges(condition)[0]
        for low, high in condition.ranges:
            changes += [(edge, change) for edge, change in ((low, 1), (high, -1)) if edge is not None]
    starts_inside, edges = inside_count >= required_count, []
    for edge, change in sorted(changes):
        if (inside_count >= required_count) != (inside_count + change >= required_count):
            edges.append(edge)
        inside_count += change
    matches_null = sum(condition.matches_null for condition in conditions) >= required_count
    return build_range_condition(conditions[0].column, starts_inside, edges, matches_null)


def _merge_value_lists(conditions: Sequence[Any], is_conjunction: bool) -> Predicate:
    if not is_conjunction:
        return negate_predicate(_merge_value_lists([negate_predicate(condition) for condition in conditions], True))
    excluded = {value for condition in conditions if condition.is_negated for value in condition.operands}
    included = [set(condition.operands) for condition in conditions if not condition.is_negated]
    values = set.intersection(*included) - excluded if included else excluded
    matches_null = all(condition.matches_null for condition in conditions)
    if not values and matches_null != bool(included):
        return ALL_ROWS if matches_null else NO_ROWS
    return TextCondition(conditions[0].column, "in", tuple(sorted(values)), not included, matches_null)


def combine_predicates(predicates: Iterable[Predicate], is_conjunction: bool) -> Predicate:
    connector, neutral, absorbing = (And, ALL_ROWS, NO_ROWS) if is_conjunction else (Or, NO_ROWS, ALL_ROWS)
    mergeable: dict[str, list[Predicate]] = {}
    others: list[Predicate] = []
    for predicate in predicates:
        is_nested = isinstance(predicate, And | Or) and type(predicate) is connector
        for operand in predicate.operands if is_nested else (predicate,):  # type: ignore[union-attr]
            if type(operand) is RangeCondition or (type(operand) is TextCondition and operand.operator == "in"):
                mergeable.setdefault(operand.column, []).append(operand)
            else:
                others.append(operand)  # type: ignore[arg-type]
    merged = []
    for conditions in mergeable.values():
        merge = _merge_ranges if type(conditions[0]) is RangeCondition else _merge_value_lists
        merged.append(conditions[0] if len(conditions) == 1 else merge(conditions, is_conjunction))
    operands = tuple(operand for operand in dict.fromkeys((*merged, *others)) if operand != neutral)
    if absorbing in operands:
        return absorbing
    return operands[0] if len(operands) == 1 else connector(operands)
