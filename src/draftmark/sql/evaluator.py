"""Vectorized evaluation of expressions over a frame, with interval arithmetic.

If the true value of every input is within its bounds, the true value of the result is within the result's bounds.
The bounds of a condition are "certainly true" and "possibly true".
"""

from functools import reduce
from itertools import product
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import Interval
from draftmark.sql.arrays import WIDE_INTEGER_TYPE, convert_to_numpy, get_null_mask
from draftmark.sql.expressions import (
    FLOAT_TYPES,
    INTEGER_TYPES,
    Call,
    Constant,
    Expression,
    Slot,
    SqlType,
    build_invalid_error,
)
from draftmark.sql.frames import FRAME_TYPES, Frame, build_exact_interval, is_exact_interval
from draftmark.sql.kernels import KERNELS, convert_to_integers
from draftmark.sql.literals import convert_number

# These are monotonic in each argument, so their extremes are at the corners of the arguments' bounds.
_MONOTONIC_OPERATORS = frozenset(
    {"+", "-", "*", "/", "<", "<=", ">", ">=", "not", "floor", "ceil", "round", "cast", "sqrt", "ln", "log", "exp"}
    | {"bucket"}
)
_ZEROS: dict[Any, Any] = {pa.int64(): 0, pa.float64(): 0.0, pa.string(): "", pa.bool_(): False}


class Vector(NamedTuple):
    """Estimates and bounds, with placeholders at NULLs. Whether the true value is NULL may be uncertain too."""

    values: np.ndarray
    is_null: np.ndarray
    low: np.ndarray
    high: np.ndarray
    can_be_null: np.ndarray
    is_always_null: np.ndarray

    @property
    def is_exact(self) -> bool:
        return self.low is self.values and self.high is self.values and self.can_be_null is self.is_always_null


def _build_exact_vector(values: np.ndarray, is_null: np.ndarray) -> Vector:
    return Vector(values, is_null, values, values, is_null, is_null)


def _load_array(values: pa.Array) -> np.ndarray:
    if values.type == WIDE_INTEGER_TYPE:
        return np.array([int(value or 0) for value in values.to_pylist()], dtype=object)
    if values.null_count:
        values = values.fill_null(_ZEROS[values.type])
    is_number = pa.types.is_integer(values.type) or pa.types.is_floating(values.type)
    return convert_to_numpy(values) if is_number else values.to_numpy(zero_copy_only=False)


def _load_interval(interval: Interval) -> Vector:
    values, is_null = _load_array(interval.estimate), get_null_mask(interval.estimate)
    if is_exact_interval(interval):
        return _build_exact_vector(values, is_null)
    low, high = _load_array(interval.low), _load_array(interval.high)
    lacks_low, lacks_high = get_null_mask(interval.low), get_null_mask(interval.high)
    is_always_null = is_null & lacks_low & lacks_high
    if ((lacks_low | lacks_high) & ~is_always_null).any() and low.dtype.kind in "if":
        low, high = np.where(lacks_low, -np.inf, low), np.where(lacks_high, np.inf, high)
    can_be_null = is_null if interval.may_be_null is None else is_null | interval.may_be_null
    return Vector(values, is_null, low, high, can_be_null, is_always_null)


def _load_constant(constant: Constant, row_count: int) -> Vector:
    value = _ZEROS[FRAME_TYPES[constant.type]] if constant.value is None else constant.value
    if constant.type in FLOAT_TYPES:
        value = convert_number(value, SqlType.DOUBLE)
    is_object = isinstance(value, str) or (isinstance(value, int) and not -(2**63) <= value < 2**63)
    values = np.full(row_count, value, dtype=object if is_object else None)
    return _build_exact_vector(values, np.full(row_count, constant.value is None))


def _store_array(values: np.ndarray, is_null: np.ndarray, sql_type: SqlType) -> pa.Array:
    frame_type = FRAME_TYPES[sql_type]
    if frame_type == pa.int64() and values.dtype.kind == "f":
        is_null = is_null | ~np.isfinite(values)  # An integer column has no infinity for an unbounded end.
        values = convert_to_integers(np.where(is_null, 0.0, values))
    if frame_type == pa.int64() and values.dtype.kind == "O":
        values = np.where(is_null, 0, values)
        if not -(2**63) <= values.min(initial=0) <= values.max(initial=0) < 2**63:
            if sql_type is not SqlType.WIDE_INTEGER or np.abs(values).max() >= 10**38:
                raise build_invalid_error(f"value out of range for type {sql_type}")
            frame_type = WIDE_INTEGER_TYPE
    return pa.array(values, frame_type, mask=is_null if is_null.any() else None)


def store_vector(vector: Vector, sql_type: SqlType) -> Interval:
    estimate = _store_array(vector.values, vector.is_null, sql_type)
    if vector.is_exact:
        return build_exact_interval(estimate)
    low, high = (_store_array(bound, vector.is_always_null, sql_type) for bound in (vector.low, vector.high))
    return Interval(estimate, low, high, vector.can_be_null & ~vector.is_always_null)


def _get_magnitude(values: np.ndarray) -> int:
    return max(-int(values.min(initial=0)), int(values.max(initial=0)))


def _apply_kernel(call: Call, operands: list[np.ndarray]) -> np.ndarray:
    if call.name in ("+", "-", "*", "/", "%") and all(operand.dtype.kind in "iO" for operand in operands):
        left, right = map(_get_magnitude, operands)
        if max(left, right) >= 10**76:
            raise build_invalid_error(f"value out of range for type {call.type}")
        if (left * right if call.name == "*" else left + right) >= 2**63:
            operands = [operand.astype(object) for operand in operands]
    if call.name in ("/", "%"):
        operands = [operands[0], np.where(operands[1] == 0, 1, operands[1])]
    values = KERNELS[call.name](call, *operands)
    if call.type in FLOAT_TYPES:
        return values.astype(np.float64, copy=False)
    if call.type in INTEGER_TYPES and values.dtype.kind == "f" and np.isfinite(values).all():
        return convert_to_integers(values)
    return values


def _is_integral(expression: Expression) -> bool:
    if type(expression) is Call and expression.name == "cast":
        return expression.type in INTEGER_TYPES or _is_integral(expression.arguments[0])
    return expression.type in INTEGER_TYPES


def _bound_corners(call: Call, ranges: list[tuple[np.ndarray, ...]]) -> tuple[np.ndarray, np.ndarray]:
    corners = [_apply_kernel(call, list(corner)) for corner in product(*ranges)]
    low, high = reduce(np.minimum, corners), reduce(np.maximum, corners)
    if low.dtype.kind == "f":
        return np.where(np.isnan(low), -np.inf, low), np.where(np.isnan(high), np.inf, high)
    return low, high


def _bound_quotient(call: Call, dividend: Vector, divisor: Vector) -> tuple[np.ndarray, np.ndarray]:
    divisor_low, divisor_high = divisor.low, divisor.high
    if _is_integral(call.arguments[1]):
        # Wherever the quotient is defined, an integer divisor has a magnitude of at least 1.
        divisor_low, divisor_high = (
            np.where(divisor_low == 0, 1, divisor_low),
            np.where(divisor_high == 0, -1, divisor_high),
        )
        spans_zero = (divisor_low < 0) & (divisor_high > 0)
        divisor_low, divisor_high = np.where(spans_zero, -1, divisor_low), np.where(spans_zero, 1, divisor_high)
        return _bound_corners(call, [(dividend.low, dividend.high), (divisor_low, divisor_high)])
    low, high = _bound_corners(call, [(dividend.low, dividend.high), (divisor_low, divisor_high)])
    spans_zero = (divisor_low <= 0) & (divisor_high >= 0)
    return np.where(spans_zero, -np.inf, low), np.where(spans_zero, np.inf, high)


def _bound_strict_call(call: Call, operands: list[Vector], values: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    first = operands[0]
    if call.name == "/":
        return _bound_quotient(call, first, operands[1])
    if call.name in ("sqrt", "ln", "log"):
        return _bound_corners(call, [(np.maximum(first.low, 0), np.maximum(first.high, 0))])
    is_monotonic = call.name in _MONOTONIC_OPERATORS or (call.name == "power" and (first.low >= 0).all())
    if is_monotonic and call.type is not SqlType.TEXT:
        return _bound_corners(call, [(item.values,) if item.is_exact else (item.low, item.high) for item in operands])
    is_wide = reduce(np.logical_or, [(item.low != item.high) & ~item.is_always_null for item in operands])
    if call.name in ("=", "<>"):
        is_wide &= (first.low <= operands[1].high) & (operands[1].low <= first.high)
    if call.type is SqlType.BOOLEAN:
        return values & ~is_wide, values | is_wide
    if is_wide.any():
        message = f"applying {call.name} to these estimates gives no interval; use mode 'exact'"
        raise DraftmarkError(ErrorCode.NEEDS_EXACT, message)
    return values, values


def _evaluate_strict_call(call: Call, operands: list[Vector], is_active: np.ndarray) -> Vector:
    values = _apply_kernel(call, [operand.values for operand in operands])
    is_null = reduce(np.logical_or, [operand.is_null for operand in operands])
    is_division_by_zero = operands[1].values == 0 if call.name in ("/", "%") else np.zeros_like(is_null)
    is_undefined = (
        is_division_by_zero | ~np.isfinite(values) if values.dtype.kind == "f" else is_division_by_zero
    ) & ~is_null
    if is_undefined.any():
        # An undefined estimate becomes NULL. It is an error only if the true value is undefined too.
        causes = operands[1:] if is_division_by_zero[is_undefined].all() else operands
        if (is_undefined & is_active & reduce(np.logical_and, [item.low == item.high for item in causes])).any():
            is_zero = (is_division_by_zero & is_undefined).any()
            raise build_invalid_error("division by zero" if is_zero else f"a value is out of range for {call.name}")
        is_null = is_null | is_undefined
    if all(operand.is_exact for operand in operands):
        return _build_exact_vector(values, is_null)
    can_be_null = reduce(np.logical_or, [operand.can_be_null for operand in operands], is_null)
    is_always_null = reduce(np.logical_or, [operand.is_always_null for operand in operands])
    low, high = _bound_strict_call(call, operands, values)
    return Vector(values, is_null, low, high, can_be_null, is_always_null)


def _test_truth(vector: Vector, truth_value: bool = True) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return where a condition has `truth_value`: by its estimate, certainly and possibly."""
    if truth_value:
        return vector.values & ~vector.is_null, vector.low & ~vector.can_be_null, vector.high & ~vector.is_always_null
    return ~vector.values & ~vector.is_null, ~vector.high & ~vector.can_be_null, ~vector.low & ~vector.is_always_null


def _evaluate_connector(call: Call, operands: list[Vector]) -> Vector:
    combine_true, combine_false = (np.all, np.any) if call.name == "and" else (np.any, np.all)
    is_true, is_always_true, can_be_true = combine_true([_test_truth(item, True) for item in operands], axis=0)
    is_false, is_always_false, can_be_false = combine_false([_test_truth(item, False) for item in operands], axis=0)
    if all(operand.is_exact for operand in operands):
        return _build_exact_vector(is_true, ~is_true & ~is_false)
    can_be_null = np.any([item.can_be_null for item in operands], axis=0) & ~is_always_true & ~is_always_false
    return Vector(is_true, ~is_true & ~is_false, ~can_be_false, can_be_true, can_be_null, ~can_be_true & ~can_be_false)


def _is_null_guard(condition: Expression, value: Expression) -> bool:
    """Return whether `condition` is `value IS NOT NULL`, as in COALESCE."""
    test = condition.arguments[0] if type(condition) is Call and condition.name == "not" else None
    return type(test) is Call and test.name == "is_null" and test.arguments[0] == value


def _evaluate_case(call: Call, frame: Frame, is_active: np.ndarray) -> Vector:
    """The bounds are the hull of every branch that may apply."""
    result = _load_constant(Constant(None, call.type), frame.row_count)
    result = result._replace(can_be_null=np.zeros(frame.row_count, dtype=np.bool_))
    is_open = is_always_open = can_be_open = np.ones(frame.row_count, dtype=np.bool_)
    is_exact = True
    conditions = (*call.arguments[:-1:2], Constant(True, SqlType.BOOLEAN))
    for condition, value in zip(conditions, (*call.arguments[1::2], call.arguments[-1]), strict=True):
        test = _evaluate_vector(condition, frame, is_active & is_always_open)
        is_true, is_always_true, can_be_true = _test_truth(test)
        branch = _evaluate_vector(value, frame, is_active & is_always_open & is_always_true)
        if _is_null_guard(condition, value):
            branch = branch._replace(can_be_null=branch.is_always_null)
        is_chosen, can_apply = is_open & is_true, can_be_open & can_be_true
        has_bounds = can_apply & ~branch.is_always_null
        result = Vector(
            np.where(is_chosen, branch.values, result.values),
            np.where(is_chosen, branch.is_null, result.is_null),
            np.where(has_bounds & (result.is_always_null | (branch.low < result.low)), branch.low, result.low),
            np.where(has_bounds & (result.is_always_null | (branch.high > result.high)), branch.high, result.high),
            result.can_be_null | (can_apply & branch.can_be_null),
            result.is_always_null & ~has_bounds,
        )
        is_open, is_always_open = is_open & ~is_true, is_always_open & ~can_be_true
        can_be_open, is_exact = can_be_open & ~is_always_true, is_exact and test.is_exact and branch.is_exact
    return _build_exact_vector(result.values, result.is_null) if is_exact else result


def _evaluate_vector(expression: Expression, frame: Frame, is_active: np.ndarray) -> Vector:
    """Evaluate every row, but raise errors such as division by zero only where `is_active`."""
    if type(expression) is Slot:
        return _load_interval(frame.columns[expression.index])
    if type(expression) is Constant:
        return _load_constant(expression, frame.row_count)
    assert type(expression) is Call
    if expression.name == "case":
        return _evaluate_case(expression, frame, is_active)
    if expression.name in ("and", "or"):
        operands = []
        for argument in expression.arguments:
            operands.append(_evaluate_vector(argument, frame, is_active))
            is_active = is_active & ~_test_truth(operands[-1], expression.name == "or")[2]
        return _evaluate_connector(expression, operands)
    operands = [_evaluate_vector(argument, frame, is_active) for argument in expression.arguments]
    first = operands[0]
    if expression.name in ("is_null", "is_true"):
        is_null_test = expression.name == "is_null"
        values, low, high = (
            (first.is_null, first.is_always_null, first.can_be_null) if is_null_test else _test_truth(first)
        )
        is_null = np.zeros(frame.row_count, dtype=np.bool_)
        return (
            _build_exact_vector(values, is_null)
            if first.is_exact
            else Vector(values, is_null, low, high, is_null, is_null)
        )
    if expression.name == "unless_empty":
        is_empty = operands[1].high == 0
        if first.is_exact and operands[1].is_exact:
            return _build_exact_vector(first.values, first.is_null | is_empty)
        can_be_null = first.can_be_null | (operands[1].low == 0)
        return Vector(
            first.values, first.is_null | is_empty, first.low, first.high, can_be_null, first.is_always_null | is_empty
        )
    return _evaluate_strict_call(expression, operands, is_active)


def evaluate_vector(expression: Expression, frame: Frame) -> Vector:
    is_active = np.ones(frame.row_count, dtype=np.bool_) if frame.is_certain is None else frame.is_certain
    with np.errstate(all="ignore"):
        return _evaluate_vector(expression, frame, is_active)


def evaluate_expression(expression: Expression, frame: Frame) -> Interval:
    if type(expression) is Slot:
        return frame.columns[expression.index]
    return store_vector(evaluate_vector(expression, frame), expression.type)


def evaluate_condition(condition: Expression, frame: Frame) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return where `condition` is true: by the estimates, certainly and possibly."""
    return _test_truth(evaluate_vector(condition, frame))
