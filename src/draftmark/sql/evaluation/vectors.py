"""The NumPy form of a frame's columns. An exact NUMERIC vector holds Decimals, and any other holds floats."""

from contextlib import suppress
from decimal import Decimal
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.arrays.table_sizes import compact_dictionary
from draftmark.sql.aggregation import Interval
from draftmark.sql.arrays import WIDE_INTEGER_TYPE, convert_to_numpy, get_null_mask
from draftmark.sql.evaluation.frame_types import FRAME_TYPES, convert_to_floats
from draftmark.sql.evaluation.frames import build_exact_interval, is_exact_interval
from draftmark.sql.evaluation.kernels import convert_to_decimals, convert_to_integers
from draftmark.sql.evaluation.numbers import build_range_error
from draftmark.sql.expressions import (
    Constant,
    Expression,
    SqlType,
    build_needs_exact_error,
    get_scale,
)

_ZEROS: dict[Any, Any] = {pa.int64(): 0, pa.float64(): 0.0, pa.string(): "", pa.bool_(): False}
# A Decimal operation takes microseconds, so more zero-width estimates than this are floats. See `numeric_floats`.
_MAX_DECIMAL_ESTIMATE_COUNT = 256
_ROUNDING_SHARE = 2.0**-49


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


def build_exact_vector(values: np.ndarray, is_null: np.ndarray) -> Vector:
    return Vector(values, is_null, values, values, is_null, is_null)


def find_zero_widths(vector: Vector) -> np.ndarray:
    return (vector.low == vector.high) & ~vector.is_always_null


def add_rounding_width(vector: Vector, magnitudes: np.ndarray) -> Vector:
    """Allow for the rounding of floats that have `magnitudes`."""
    errors = _ROUNDING_SHARE * magnitudes
    return vector._replace(low=vector.low - errors, high=vector.high + errors) if errors.any() else vector


def _widen_rounded_decimals(vector: Vector, decimals: np.ndarray) -> Vector:
    """`vector` has `decimals` as floats. A single one stands for all rows."""
    is_rounded = convert_to_decimals(vector.values[: len(decimals)]) != decimals
    return add_rounding_width(vector, np.where(is_rounded & find_zero_widths(vector), np.abs(vector.values), 0.0))


def widen_for_sum(values: np.ndarray) -> np.ndarray:
    """Convert int64 to Python integers if a sum of `values` could overflow."""
    is_wide = values.dtype.kind == "i" and np.abs(values.astype(np.float64)).sum() >= 2.0**62
    return values.astype(object) if is_wide else values


def _load_array(values: pa.Array, sql_type: SqlType) -> np.ndarray:
    if pa.types.is_dictionary(values.type):
        values = compact_dictionary(values) if len(values) < len(values.dictionary) else values
        texts = np.append(_load_array(values.dictionary, sql_type), "")
        # The index under a NULL is arbitrary, and would make the row's cost depend on another row's text.
        return texts.take(np.where(get_null_mask(values), -1, convert_to_numpy(values.indices)))
    if pa.types.is_decimal(values.type):
        convert = Decimal if sql_type is SqlType.NUMERIC else int
        return np.fromiter((convert(value or 0) for value in values.to_pylist()), object, len(values))
    if values.null_count:
        values = values.fill_null(_ZEROS[values.type])
    is_number = pa.types.is_integer(values.type) or pa.types.is_floating(values.type)
    return convert_to_numpy(values) if is_number else values.to_numpy(zero_copy_only=False)


def has_zero_width(interval: Interval) -> bool:
    if interval.may_be_null is not None and interval.may_be_null.any():
        return False
    return interval.low.equals(interval.high) and interval.low.equals(interval.estimate)


def require_exact(interval: Interval, description: str) -> pa.Array:
    if not (is_exact_interval(interval) or has_zero_width(interval)):
        raise build_needs_exact_error(f"{description} must not be an estimate")
    return interval.estimate


def load_interval(interval: Interval, sql_type: SqlType) -> Vector:
    is_null = get_null_mask(interval.estimate)
    has_decimals = sql_type is SqlType.NUMERIC and pa.types.is_decimal(interval.estimate.type)
    can_be_exact = has_decimals or len(is_null) <= _MAX_DECIMAL_ESTIMATE_COUNT
    if is_exact_interval(interval) or (can_be_exact and has_zero_width(interval)):
        values = _load_array(interval.estimate, sql_type)
        return build_exact_vector(convert_to_decimals(values) if sql_type is SqlType.NUMERIC else values, is_null)
    values, low, high = (
        _load_array(convert_to_floats(part) if sql_type is SqlType.NUMERIC else part, sql_type)
        for part in (interval.estimate, interval.low, interval.high)
    )
    lacks_low, lacks_high = get_null_mask(interval.low), get_null_mask(interval.high)
    is_always_null = is_null & lacks_low & lacks_high
    if interval.may_be_null is not None:  # An unbounded integer has no bounds either.
        is_always_null &= ~interval.may_be_null
    if ((lacks_low | lacks_high) & ~is_always_null).any() and sql_type not in (SqlType.TEXT, SqlType.BOOLEAN):
        if low.dtype.kind != "f":  # Floats round large integers.
            low, high = low.astype(np.float64), high.astype(np.float64)
            errors = _ROUNDING_SHARE * np.abs(low) * (np.abs(low) >= 2.0**53)
            low, high = low - errors, high + errors
        low, high = np.where(lacks_low, -np.inf, low), np.where(lacks_high, np.inf, high)
    can_be_null = is_null if interval.may_be_null is None else is_null | interval.may_be_null
    vector = Vector(values, is_null, low, high, can_be_null, is_always_null)
    return _widen_rounded_decimals(vector, _load_array(interval.estimate, sql_type)) if has_decimals else vector


def list_values(values: pa.Array, sql_type: SqlType) -> list[Any]:
    """Return each value as a Constant of `sql_type` holds it."""
    vector = load_interval(build_exact_interval(values), sql_type)
    return np.where(vector.is_null, None, vector.values).tolist()  # type: ignore[call-overload]


def load_constant(constant: Constant, row_count: int) -> Vector:
    value = _ZEROS[FRAME_TYPES[constant.type]] if constant.value is None else constant.value
    if constant.type is SqlType.NUMERIC:
        value = Decimal(value)
    is_object = isinstance(value, str) or (isinstance(value, int) and not -(2**63) <= value < 2**63)
    # np.full would copy a text for each row.
    values = np.array([value], dtype=object).repeat(row_count) if is_object else np.full(row_count, value)
    return build_exact_vector(values, np.full(row_count, constant.value is None))


def approximate_vector(vector: Vector, expression: Expression) -> Vector:
    """Convert the value of `expression` to floats if it has Decimals, so that it can be combined with estimates."""
    if expression.type is not SqlType.NUMERIC or not vector.is_exact:
        return vector
    if type(expression) is Constant:
        decimals, values = vector.values[:1], np.full(len(vector.values), float(expression.value or 0))
    else:
        decimals, values = vector.values, vector.values.astype(np.float64)
    vector = build_exact_vector(values, vector.is_null)
    return vector if get_scale(expression) is None else _widen_rounded_decimals(vector, decimals)


def _store_array(values: np.ndarray, is_null: np.ndarray, sql_type: SqlType) -> pa.Array:
    frame_type = FRAME_TYPES[sql_type]
    if sql_type is SqlType.NUMERIC and values.dtype.kind == "O":
        if not is_null.all():
            with suppress(pa.ArrowInvalid):  # The values span more digits than any decimal type has.
                return pa.array(np.where(is_null, None, values).tolist())  # type: ignore[call-overload]
        values = values.astype(np.float64)
        if np.isinf(values[~is_null]).any():
            raise build_range_error(sql_type)
    if frame_type == pa.int64() and values.dtype.kind == "f":
        is_null = is_null | ~np.isfinite(values)  # An integer column has no infinity for an unbounded end.
        values = convert_to_integers(np.where(is_null, 0.0, values))
    if frame_type == pa.int64() and values.dtype.kind == "O":
        values = np.where(is_null, 0, values)
        if not -(2**63) <= values.min(initial=0) <= values.max(initial=0) < 2**63:
            if sql_type is not SqlType.WIDE_INTEGER or np.abs(values).max() >= 10**38:
                raise build_range_error(sql_type)
            frame_type = WIDE_INTEGER_TYPE
    return pa.array(values, frame_type, mask=is_null if is_null.any() else None)


def store_vector(vector: Vector, sql_type: SqlType) -> Interval:
    estimate = _store_array(vector.values, vector.is_null, sql_type)
    if vector.is_exact:
        return build_exact_interval(estimate)
    bounds = [vector.low, vector.high]
    if sql_type is SqlType.BIGINT:  # A true value beyond the range would be an error, but a bound beyond it is none.
        bounds = [bound.clip(-(2**63), 2**63 - 1) if bound.dtype.kind == "O" else bound for bound in bounds]
    low, high = [_store_array(bound, vector.is_always_null, sql_type) for bound in bounds]
    interval = Interval(estimate, low, high, vector.can_be_null & ~vector.is_always_null)
    return build_exact_interval(estimate) if has_zero_width(interval) else interval
