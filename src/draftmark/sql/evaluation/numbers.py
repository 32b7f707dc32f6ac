"""PostgreSQL's rounding rules for single numbers. A NUMERIC is a Decimal whose exponent is minus its scale."""

from decimal import ROUND_HALF_UP, Context, Decimal
from fractions import Fraction
from typing import Any

import numpy as np

from draftmark.errors import DraftmarkError
from draftmark.sql.expressions import SqlType, build_invalid_error

MAX_DIGIT_COUNT = 1500
DECIMAL_CONTEXT = Context(prec=2 * MAX_DIGIT_COUNT, rounding=ROUND_HALF_UP, Emax=2 * MAX_DIGIT_COUNT)

_MIN_QUOTIENT_DIGIT_COUNT = 16
_MAX_QUOTIENT_SCALE = 1000


def build_range_error(sql_type: SqlType) -> DraftmarkError:
    return build_invalid_error(f"value out of range for type {sql_type}")


def parse_decimal(text: str) -> Decimal:
    value = Decimal(text)
    return Decimal(format(value, "f")) if "e" in text or "E" in text else value


def round_decimal(value: Decimal, scale: int) -> Decimal:
    """Round half away from zero."""
    rounded = value.quantize(Decimal((0, (1,), -scale)), context=DECIMAL_CONTEXT)
    return rounded if scale >= 0 else Decimal(int(rounded))


def _get_leading_digit(value: Decimal) -> tuple[int, int]:
    """Return the exponent and the value of the first digit in base 10,000."""
    weight = value.adjusted() // 4 if value else 0
    return weight, abs(int(value.scaleb(-4 * weight, DECIMAL_CONTEXT)))


def divide_decimals(dividend: Decimal, divisor: Decimal) -> Decimal:
    """Round the quotient to the scale that PostgreSQL chooses: 16 significant digits or more, and no operand's less."""
    (dividend_weight, dividend_digit), (divisor_weight, divisor_digit) = map(_get_leading_digit, (dividend, divisor))
    weight = dividend_weight - divisor_weight - (dividend_digit <= divisor_digit)
    operand_scale = -min(int(dividend.as_tuple().exponent), int(divisor.as_tuple().exponent))
    scale = min(max(_MIN_QUOTIENT_DIGIT_COUNT - 4 * weight, operand_scale), _MAX_QUOTIENT_SCALE)
    truncated = DECIMAL_CONTEXT.divide_int(dividend.scaleb(scale + 1, DECIMAL_CONTEXT), divisor)
    return round_decimal(truncated.scaleb(-scale - 1, DECIMAL_CONTEXT), scale)


def convert_number(value: Any, sql_type: SqlType, source_type: SqlType = SqlType.DOUBLE) -> Any:
    """Convert a number to the representation of `sql_type`. `source_type` matters only if `value` is a float."""
    try:
        if sql_type is SqlType.DOUBLE:
            return float(value)
        if sql_type is SqlType.REAL:
            with np.errstate(over="ignore"):
                return float(np.float32(float(value)))
        if sql_type is not SqlType.NUMERIC:
            return int(round_decimal(value, 0)) if isinstance(value, Decimal) else round(value)
        if isinstance(value, float):
            return parse_decimal(format(value, ".6g" if source_type is SqlType.REAL else ".15g"))
        if isinstance(value, Fraction):
            divide = DECIMAL_CONTEXT.divide if is_terminating(value) else divide_decimals
            return divide(Decimal(value.numerator), Decimal(value.denominator))
        return Decimal(value)
    except (ArithmeticError, ValueError):
        raise build_range_error(sql_type) from None


def is_terminating(value: Fraction) -> bool:
    """Return whether `value` has finitely many decimal digits."""
    return pow(10, value.denominator.bit_length(), value.denominator) == 0
