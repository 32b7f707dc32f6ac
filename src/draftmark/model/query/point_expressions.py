"""Evaluates row expressions on points. A value that is known only by its bin gives bounds, by interval arithmetic."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.model.columns import NULL_VALUE
from draftmark.model.query.points import Points, PointValues, spread_fractions
from draftmark.model.query.table_index import TableIndex
from draftmark.scan.predicates import match_values
from draftmark.sql.aggregation import And, ExpressionCondition, Interval, Or, Predicate, RangeCondition, RowExpression
from draftmark.sql.evaluation.evaluator import evaluate_condition, evaluate_vector
from draftmark.sql.evaluation.frames import Frame, build_exact_interval
from draftmark.sql.evaluation.row_expressions import collect_expression_columns, decode_expression
from draftmark.sql.expressions import Expression
from draftmark.storage_types import StorageType

LIKELY, CERTAIN, POSSIBLE = range(3)

_SMOOTH_OPERATORS = frozenset({"column", "constant", "+", "-", "*", "/", "cast", "unscale", "sqrt", "ln", "exp"})
_MIN_BIN_BIAS = 0.1  # Of the bounds' half-width, since a group's rows need not have their bins' means.


class RowValues(NamedTuple):
    values: np.ndarray  # 0 for NULL.
    biases: np.ndarray  # What the error of each value may contribute to the error of a sum.
    is_valid: np.ndarray  # [(LIKELY, CERTAIN, POSSIBLE), point]


def _convert_column(index: TableIndex, name: str, values: PointValues) -> Interval:
    is_null, storage_type = values.means == NULL_VALUE, index.summaries[name].type
    is_exact = values.lows is values.highs or np.array_equal(values.lows, values.highs)
    arrays = [np.where(is_null, 0, array) for array in values[: 1 if is_exact else 3]]
    if storage_type is not StorageType.DOUBLE:
        if not is_exact:  # This rounding keeps the mean.
            arrays[0] = np.minimum(np.floor(arrays[0] + spread_fractions(np.arange(len(is_null)))), arrays[2])
        arrays = [array.astype(np.int64) for array in arrays]
    columns = [pa.array(array, mask=is_null if is_null.any() else None) for array in arrays]
    if storage_type is StorageType.TEXT:
        columns = [pa.DictionaryArray.from_arrays(columns[0], index.dictionaries[name])]
    return build_exact_interval(columns[0]) if is_exact else Interval(*columns)


def _load_inputs(
    index: TableIndex, expression: RowExpression, points: Points, indices: np.ndarray
) -> tuple[Expression, Frame]:
    names = sorted(collect_expression_columns(expression))
    all_values = [points.columns[name] for name in names]
    all_values = all_values if len(indices) == len(points.groups) else [values.take(indices) for values in all_values]
    columns = [_convert_column(index, *pair) for pair in zip(names, all_values, strict=True)]
    return decode_expression(expression, names), Frame(columns, len(indices))


def match_points(index: TableIndex, predicate: Predicate, points: Points, indices: np.ndarray) -> np.ndarray:
    """Return [(LIKELY, CERTAIN, POSSIBLE), point in `indices`]."""
    if isinstance(predicate, And | Or):
        is_conjunction = isinstance(predicate, And)
        result, combine = (
            np.full((3, len(indices)), is_conjunction),
            np.logical_and if is_conjunction else np.logical_or,
        )
        for operand in predicate.operands:  # An operand may be undefined on the rows that earlier ones have decided.
            undecided = (result[POSSIBLE] if is_conjunction else ~result[CERTAIN]).nonzero()[0]
            result[:, undecided] = combine(
                result[:, undecided], match_points(index, operand, points, indices[undecided])
            )
        return result
    if isinstance(predicate, ExpressionCondition):
        result = np.array(evaluate_condition(*_load_inputs(index, predicate.expression, points, indices)))
        return ~result[[LIKELY, POSSIBLE, CERTAIN]] if predicate.is_negated else result
    values = points.columns[predicate.column].take(indices)
    is_match = match_values(predicate, _convert_column(index, predicate.column, values).estimate)
    ranges = predicate.ranges if isinstance(predicate, RangeCondition) else ()
    edges = np.array([edge for pair in ranges for edge in pair if edge is not None], np.float64)
    is_cut = edges.searchsorted(values.lows, "right") != edges.searchsorted(values.highs, "right")
    return np.array([is_match, is_match & ~is_cut, is_match | is_cut])


def evaluate_points(
    index: TableIndex, expression: RowExpression, points: Points, indices: np.ndarray, needs_values: bool
) -> RowValues:
    """Return the values of the points `indices`; without `needs_values`, each is 1."""
    vector = evaluate_vector(*_load_inputs(index, expression, points, indices))
    is_valid = ~np.array([vector.is_null, vector.can_be_null, vector.is_always_null])
    if not needs_values:
        return RowValues(np.ones(len(indices)), np.zeros(len(indices)), is_valid)
    values = np.where(vector.is_null, 0, vector.values).astype(np.float64)
    half_widths = np.where(vector.is_always_null, 0, vector.high - vector.low).astype(np.float64) / 2
    return RowValues(values, bound_bin_biases(values, half_widths) if _is_smooth(expression) else half_widths, is_valid)


def bound_bin_biases(values: np.ndarray, half_widths: np.ndarray) -> np.ndarray:
    """At the bins' means, the errors of a smooth function cancel to the first order."""
    return half_widths * np.clip(half_widths / (np.abs(values) + 1e-300), _MIN_BIN_BIAS, 1)


def _is_smooth(expression: RowExpression) -> bool:
    return expression.name in _SMOOTH_OPERATORS and all(map(_is_smooth, expression.arguments))
