"""Evaluation of predicates on Arrow values and rows."""

from itertools import filterfalse

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.concurrency.query_budget import check_budget
from draftmark.sql.aggregation import (
    Aggregation,
    And,
    ExpressionCondition,
    Or,
    Predicate,
    RangeCondition,
    TextCondition,
)
from draftmark.sql.arrays import convert_to_numpy, get_null_mask
from draftmark.sql.evaluation.letter_case import match_pattern
from draftmark.sql.evaluation.row_expressions import collect_expression_columns, match_expression
from draftmark.sql.planning.predicate_algebra import has_expressions

_MAX_COMPARED_RANGES = 6  # Beyond this, one binary search is faster than a pass per range.


def collect_columns(predicate: Predicate) -> set[str]:
    if isinstance(predicate, And | Or):
        return {column for operand in predicate.operands for column in collect_columns(operand)}
    return (
        collect_expression_columns(predicate.expression)
        if isinstance(predicate, ExpressionCondition)
        else {predicate.column}
    )


def collect_input_columns(aggregation: Aggregation) -> set[str]:
    """Return the columns of the group keys and measures."""
    columns = {key.column for key in aggregation.group_keys}
    for measure in aggregation.measures:
        columns |= collect_columns(measure.filter) | ({measure.column} if measure.column else set())
        columns |= collect_expression_columns(measure.expression) if measure.expression else set()
    return columns


def list_conjuncts(predicate: Predicate) -> list[Predicate]:
    if isinstance(predicate, And):
        return [conjunct for operand in predicate.operands for conjunct in list_conjuncts(operand)]
    return [predicate]


def order_conjuncts(predicate: Predicate) -> list[Predicate]:
    """Return the conjuncts with the ranges first, since those need no dictionary and often leave few rows."""
    return sorted(list_conjuncts(predicate), key=lambda conjunct: not isinstance(conjunct, RangeCondition))


def list_column_conjuncts(predicate: Predicate, *columns: str | None) -> list[Predicate]:
    """Return the conjuncts that each select ranges or texts of just one of `columns`."""
    column_sets = [{column} for column in columns]
    conjuncts = list_conjuncts(predicate)
    return [item for item in conjuncts if collect_columns(item) in column_sets and not has_expressions(item)]


def split_off_expressions(predicate: Predicate) -> tuple[And, And]:
    """Return the conjuncts without expressions, which storage can evaluate and which raise no error, and the others."""
    conjuncts = list_conjuncts(predicate)
    return And(tuple(filterfalse(has_expressions, conjuncts))), And(tuple(filter(has_expressions, conjuncts)))


def _match_ranges(condition: RangeCondition, numbers: np.ndarray) -> np.ndarray:
    if len(condition.ranges) > _MAX_COMPARED_RANGES:
        edges = np.array([edge for edges in condition.ranges for edge in edges if edge is not None], numbers.dtype)
        return (np.searchsorted(edges, numbers, side="right") & 1) == (condition.ranges[0][0] is not None)
    is_match = np.zeros(len(numbers), dtype=np.bool_)
    for low, high in condition.ranges:
        is_inside = np.ones(len(numbers), dtype=np.bool_) if low is None else numbers >= low
        if high is not None:
            is_inside &= numbers < high
        is_match |= is_inside
    return is_match


def _match_strings(condition: TextCondition, strings: pa.Array) -> np.ndarray:
    operator, operands = condition.operator, condition.operands
    if operator == "in" and len(operands) != 1:
        results = [pc.is_in(strings, pa.array(operands, strings.type))]
    elif operator in ("like", "ilike", "upper_like"):
        results = [match_pattern(operator, strings, pattern) for pattern in operands]
    else:
        function = {"in": "equal", "<": "less", "<=": "less_equal"}[operator]
        results = [pc.call_function(function, [strings, pa.scalar(operand, strings.type)]) for operand in operands]
    is_match = np.zeros(len(strings), dtype=np.bool_)
    for result in results:
        is_match |= (result.fill_null(False) if result.null_count else result).to_numpy(zero_copy_only=False)
    return ~is_match if condition.is_negated else is_match


def match_values(condition: RangeCondition | TextCondition, values: pa.Array) -> np.ndarray:
    """Return whether each value, NULL or not, satisfies `condition`."""
    if values.null_count == len(values):
        return np.full(len(values), condition.matches_null)
    if pa.types.is_dictionary(values.type):
        is_match = match_values(condition, values.dictionary).take(convert_to_numpy(values.indices), mode="clip")
    elif isinstance(condition, RangeCondition):
        is_match = _match_ranges(condition, convert_to_numpy(values))
    else:
        is_match = _match_strings(condition, values)
    if values.null_count:
        is_null = get_null_mask(values)
        return is_match | is_null if condition.matches_null else is_match & ~is_null
    return is_match


def match_rows(predicate: Predicate, rows: pa.Table, is_active: np.ndarray | None = None) -> np.ndarray:
    """Return whether each row satisfies `predicate`. The result is arbitrary outside the mask `is_active`."""
    if isinstance(predicate, And | Or):
        is_conjunction = isinstance(predicate, And)
        combine = np.logical_and if is_conjunction else np.logical_or
        is_match = np.full(rows.num_rows, is_conjunction)
        for operand in predicate.operands:
            check_budget()
            is_undecided = None
            if has_expressions(operand):
                is_undecided = (is_match == is_conjunction) & (True if is_active is None else is_active)
            combine(is_match, match_rows(operand, rows, is_undecided), out=is_match)
        return is_match
    if isinstance(predicate, ExpressionCondition):
        return match_expression(predicate.expression, rows, is_active) != predicate.is_negated
    matches = [match_values(predicate, chunk) for chunk in rows.column(predicate.column).chunks]
    return matches[0] if len(matches) == 1 else np.concatenate([np.empty(0, dtype=np.bool_), *matches])
