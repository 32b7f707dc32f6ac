"""Arithmetic on NUMERIC estimates, which are floats although some or all of them may have no width.

A value without width is the nearest float to its decimal. With a fixed scale it has at most 15 digits, so it compares
and rounds as the decimal does. A longer result needs Decimals or, next to other estimates, the width of its rounding.
"""

from collections.abc import Callable, Sequence
from functools import reduce

import numpy as np

from draftmark.sql.evaluation.kernels import convert_to_decimals
from draftmark.sql.evaluation.vectors import (
    Vector,
    add_rounding_width,
    approximate_vector,
    build_exact_vector,
    find_zero_widths,
)
from draftmark.sql.expressions import Call, Constant, Expression, SqlType, get_scale

_MAX_UNIT_COUNT = 1e15  # Below this many units of the last digit, one operation errs by less than half a unit.
MAX_SCALE = 22  # No larger power of ten is a float.
QUOTIENT_DIGIT_COUNT = 13
OPERATION_ERROR = 2.0**-51  # Relative to the largest of the operands and the result.


def _map_values(vector: Vector, function: Callable[[np.ndarray], np.ndarray]) -> Vector:
    return vector._replace(values=function(vector.values), low=function(vector.low), high=function(vector.high))


def has_decimals(vectors: Sequence[Vector], expressions: Sequence[Expression]) -> bool:
    """Return whether the value of any of `expressions` has Decimals, other than a constant that a float holds."""
    return any(
        vector.is_exact
        and expression.type is SqlType.NUMERIC
        and not (type(expression) is Constant and approximate_vector(vector, expression).is_exact)
        for vector, expression in zip(vectors, expressions, strict=True)
    )


def _drop_bounds(vector: Vector, expression: Expression) -> Vector:
    values = vector.values
    if expression.type is SqlType.NUMERIC and not vector.is_exact:
        values = convert_to_decimals(np.where(vector.is_null, 0.0, values))
    return build_exact_vector(values, vector.is_null)


def convert_to_exact(vectors: Sequence[Vector], expressions: Sequence[Expression]) -> list[Vector] | None:
    """Return the values of `expressions` as exact vectors, or None if any row is uncertain."""
    if all(
        each.is_exact or (each.is_always_null | (find_zero_widths(each) & ~each.can_be_null)).all() for each in vectors
    ):
        return list(map(_drop_bounds, vectors, expressions))
    return None


def restore_digits(call: Call, operands: list[Vector], result: Vector) -> tuple[Vector, bool]:
    """Remove the rounding error from the NUMERIC `result` of `call`. Also return whether a value was too long."""
    is_known, scale = find_zero_widths(result), get_scale(call)
    if scale is None and not is_known.any():
        return result, False
    terms = [result, *operands] if call.name in ("+", "-") else [result]
    magnitudes = reduce(np.maximum, [np.abs(term.low.astype(np.float64)) for term in terms])
    if scale is None:  # A quotient has a double's precision, but one that terminates can equal another value.
        factors = 10.0 ** np.clip(QUOTIENT_DIGIT_COUNT - np.ceil(np.log10(magnitudes)), 0, MAX_SCALE)
        rounded = np.rint(result.low * factors) / factors
        is_known &= np.abs(rounded - result.low) <= OPERATION_ERROR * magnitudes
        return _map_values(result, lambda values: np.where(is_known, rounded, values)), False
    factor = 10.0 ** min(scale, MAX_SCALE)
    limit = _MAX_UNIT_COUNT / factor if scale <= MAX_SCALE else 0.0
    result = _map_values(result, lambda each: np.where(np.abs(each) < limit, np.rint(each * factor) / factor, each))
    if not (is_long := is_known & (magnitudes >= limit)).any():
        return result, False
    return add_rounding_width(result, np.where(is_long, magnitudes, 0.0)), True


def sum_numbers(vector: Vector, operand: Expression, add_rows: Callable[[Vector], Vector]) -> Vector:
    """Return `add_rows(vector)`. A NUMERIC `operand` of fixed scale is added in units of its last digit."""
    if operand.type is not SqlType.NUMERIC or vector.is_exact or (scale := get_scale(operand)) is None:
        return add_rows(vector)
    magnitude = np.abs(vector.low[find_zero_widths(vector)]).sum()
    if scale <= MAX_SCALE and magnitude * (factor := 10.0**scale) < _MAX_UNIT_COUNT:
        totals = add_rows(_map_values(vector, lambda values: np.rint(values * factor)))
        return _map_values(totals, lambda values: values / factor)
    if exact := convert_to_exact([vector], [operand]):
        return add_rows(*exact)
    totals = add_rows(vector)
    return add_rounding_width(totals, find_zero_widths(totals) * magnitude * len(vector.values))
