"""Decide from the minimum and maximum of columns whether a predicate can match any row."""

from collections.abc import Callable
from typing import Any

from draftmark.sql.aggregation import And, ExpressionCondition, Or, Predicate, RangeCondition

# Returns the inclusive bounds of a column's non-NULL values, or None if they are unknown.
GetBounds = Callable[[str], tuple[Any, Any] | None]


def can_match(predicate: Predicate, get_bounds: GetBounds) -> bool:
    if isinstance(predicate, And):
        return all(can_match(operand, get_bounds) for operand in predicate.operands)
    if isinstance(predicate, Or):
        return any(can_match(operand, get_bounds) for operand in predicate.operands)
    if isinstance(predicate, ExpressionCondition):
        return True
    if predicate.matches_null or (bounds := get_bounds(predicate.column)) is None:
        return True
    minimum, maximum = bounds
    if isinstance(predicate, RangeCondition):
        return any(
            (low is None or low <= maximum) and (high is None or high > minimum) for low, high in predicate.ranges
        )
    if predicate.operator == "in" and not predicate.is_negated:
        return any(minimum <= operand.encode() <= maximum for operand in predicate.operands)
    return True


def covers_bounds(condition: RangeCondition, minimum: int, maximum: int) -> bool:
    """Return whether every value in [minimum, maximum] matches."""
    return any((low is None or low <= minimum) and (high is None or high > maximum) for low, high in condition.ranges)
