"""Evaluates SUM and AVG of a NUMERIC or REAL column, which only rescale or round an estimate, in one kernel each."""

import numpy as np
import pyarrow as pa

from draftmark.sql.aggregation import Interval
from draftmark.sql.evaluation.evaluator import evaluate_expression
from draftmark.sql.evaluation.frames import Frame, is_exact_interval
from draftmark.sql.execution.cell_errors import is_native_interval, locate_interval
from draftmark.sql.execution.cell_kernels import locate_numbers, scale_cells, write_decimals
from draftmark.sql.expressions import INTEGER_TYPES, Call, Expression, Slot, SqlType

_FLOAT_TYPE = pa.float64()


def _wrap_buffers(data_type: pa.DataType, validity: np.ndarray, values: np.ndarray) -> pa.Array:
    return pa.Array.from_buffers(data_type, len(values), [pa.py_buffer(validity), pa.py_buffer(values)])


def find_native_column(expression: Expression, frame: Frame) -> Interval | None:
    """Return the int64 or float64 value of `expression` if it is a column of `frame` or a rescaled estimate."""
    slot = expression.arguments[0] if type(expression) is Call and len(expression.arguments) == 1 else expression
    if type(slot) is not Slot or not is_native_interval(column := frame.columns[slot.index]):
        return None
    if type(expression) is not Call:
        return column
    is_quotient = slot.type is SqlType.NUMERIC and slot.scale is None
    if (
        expression.name == "unscale"
        and expression.type is SqlType.NUMERIC
        and (is_quotient or slot.type in INTEGER_TYPES)
    ):
        divisor = 10.0**expression.parameter
    elif (expression.name, expression.type, slot.type) == ("cast", SqlType.REAL, SqlType.DOUBLE):
        divisor = 0.0
    else:
        return None
    if is_exact_interval(column):
        return None
    row_count = len(column.estimate)
    values, may_be_null = np.empty((3, row_count)), np.empty(row_count, np.bool_)
    validity = np.zeros((2, (row_count + 7) // 8), np.uint8)
    if not scale_cells(*locate_interval(column), divisor, is_quotient, values, validity, may_be_null):
        return None
    estimate, low, high = (_wrap_buffers(_FLOAT_TYPE, validity[min(part, 1)], values[part]) for part in range(3))
    return Interval(estimate, low, high, may_be_null)


def evaluate_column(expression: Expression, frame: Frame) -> Interval:
    if type(expression) is Slot:
        return frame.columns[expression.index]
    return find_native_column(expression, frame) or evaluate_expression(expression, frame)


def convert_scaled_floats(parts: list[pa.Array], result_type: pa.DataType) -> list[pa.Array] | None:
    """Convert float64 `parts` to a decimal128 `result_type`, unless a value is too long or needs rounding."""
    arrays = []
    for part in parts:
        if type(part) is not pa.DoubleArray:
            return None
        words, validity = np.empty((len(part), 2), np.int64), np.zeros((len(part) + 7) // 8, np.uint8)
        if not write_decimals(locate_numbers(part), 10.0**result_type.scale, words, validity):
            return None
        arrays.append(_wrap_buffers(result_type, validity, words))
    return arrays
