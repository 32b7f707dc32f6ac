"""The rounding of float sums and averages, which matters where several of them cancel."""

from collections.abc import Callable
from decimal import Decimal, localcontext

import numpy as np

from draftmark.sql.evaluation.kernels import convert_to_integers
from draftmark.sql.evaluation.numbers import DECIMAL_CONTEXT
from draftmark.sql.evaluation.vectors import Vector, approximate_vector, build_exact_vector
from draftmark.sql.expressions import INTEGER_TYPES, Expression, get_scale

_MAX_CANCELLATION_RATIO = 1000  # A sum that is no smaller than its terms by this ratio is as precise as a scan's.
_TOTAL_ROUNDING_SHARE = 2.0**-31  # Of a float total: 2^22 additions that all round in one direction.


def compute_magnitudes(vector: Vector) -> np.ndarray:
    return np.where(vector.is_null, 0.0, np.abs(vector.values.astype(np.float64)))


def widen_cancelled_sums(sums: Vector, magnitudes: np.ndarray, expression: Expression) -> Vector:
    """`sums` are of the type of `expression`. `magnitudes` are the sums of the absolute values of their terms."""
    is_cancelled = (magnitudes > _MAX_CANCELLATION_RATIO * compute_magnitudes(sums)) & ~sums.is_always_null
    errors = np.where(is_cancelled, magnitudes * _TOTAL_ROUNDING_SHARE, 0)
    if (scale := get_scale(expression)) is not None:  # An error below the last digit is that of any rounded total.
        errors = errors - np.fmod(errors, 10.0**-scale)
    if not errors.any():
        return sums
    sums = approximate_vector(sums, expression)
    if expression.type in INTEGER_TYPES:
        errors = convert_to_integers(errors)
    elif sums.low.dtype.kind == "O":
        errors = np.array([Decimal(f"{error:.3g}") for error in errors])
    with localcontext(DECIMAL_CONTEXT):
        return sums._replace(low=sums.low - errors, high=sums.high + errors)


def widen_cancelled_rows(
    sums: Vector, terms: Vector, expression: Expression, add_rows: Callable[[Vector], Vector]
) -> Vector:
    """`sums` is the result of `add_rows(terms)`, where `terms` are computed from float totals."""
    if not (terms.values < 0).any():
        return sums
    magnitudes = add_rows(build_exact_vector(compute_magnitudes(terms), terms.is_null)).values
    return widen_cancelled_sums(sums, magnitudes, expression)
