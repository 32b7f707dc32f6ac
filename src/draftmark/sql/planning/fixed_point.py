"""Rewrites of NUMERIC arithmetic on rows into integer and float arithmetic, which avoids a Decimal for each row."""

import math
from fractions import Fraction
from functools import reduce

from draftmark.sql.binding.operators import build_arithmetic, build_cast
from draftmark.sql.evaluation.kernels import COMPARISONS
from draftmark.sql.expressions import (
    FLOAT_TYPES,
    INTEGER_TYPES,
    TIME_TYPES,
    Call,
    Constant,
    Expression,
    SqlType,
    create_call,
    get_scale,
    replace_nodes,
)
from draftmark.sql.planning.rewrites import LinearForm, extract_linear_form

_MAX_DROPPED_DIGIT_COUNT = 18  # The divisor must fit in int64.


def _multiply_integer(operand: Expression, factor: int) -> Expression:
    return operand if factor == 1 else build_arithmetic("*", operand, Constant(factor, SqlType.WIDE_INTEGER))


def _scale_to_integer(number: Expression, scale: int) -> Expression:
    """Return the integer `number` * 10^`scale`. `number` must have a fixed scale of at most `scale`."""
    if type(number) is Constant:
        return Constant(None if number.value is None else int(Fraction(number.value) * 10**scale), SqlType.WIDE_INTEGER)
    if number.type in INTEGER_TYPES:
        return _multiply_integer(remove_decimals(number), 10**scale)
    assert type(number) is Call
    name, first, own_scale = number.name, number.arguments[0], get_scale(number) or 0
    if name in ("+", "-", "%", "*"):
        scales = [get_scale(item) or 0 if name == "*" else own_scale for item in number.arguments]
        left, right = map(_scale_to_integer, number.arguments, scales)
        integer: Expression = create_call(name, (left, right), SqlType.WIDE_INTEGER)
    elif name in ("cast", "unscale"):
        integer = _scale_to_integer(first, get_scale(first) or 0)
    elif (
        name == "round"
        and number.parameter >= 0
        and 0 < (digit_count := (get_scale(first) or 0) - own_scale) <= _MAX_DROPPED_DIGIT_COUNT
    ):
        operand = _scale_to_integer(first, own_scale + digit_count)
        integer = create_call("drop_digits", (operand,), SqlType.WIDE_INTEGER, digit_count)
    else:
        integer = build_cast(_multiply_integer(remove_decimals(number), 10**own_scale), SqlType.WIDE_INTEGER)
    return _multiply_integer(integer, 10 ** (scale - own_scale))


def _align_arguments(call: Call) -> tuple[tuple[Expression, ...], int] | None:
    """Return the NUMERIC arguments of `call` as integers of one scale, and that scale, if their scales are fixed."""
    scales = [scale for item in call.arguments if (scale := get_scale(item)) is not None]
    if len(scales) < len(call.arguments):
        return None
    return tuple(_scale_to_integer(argument, max(scales)) for argument in call.arguments), max(scales)


def _replace_decimal_operands(node: Expression) -> Expression | None:
    if type(node) is not Call or node.arguments[0].type is not SqlType.NUMERIC:
        return None
    if node.name in COMPARISONS and (aligned := _align_arguments(node)):
        return create_call(node.name, aligned[0], node.type)
    if (node.name, node.type) == ("cast", SqlType.DOUBLE) and (aligned := _align_arguments(node)):
        return create_call("unscale", aligned[0], node.type, aligned[1])
    return None


def remove_decimals(expression: Expression) -> Expression:
    """Return an expression with the same values, which compares and converts NUMERICs of fixed scale as integers."""
    return replace_nodes(expression, _replace_decimal_operands)


def approximate_number(number: Expression) -> Expression:
    """Return `number` as DOUBLE PRECISION, with its outermost NUMERIC quotients computed in that type too."""
    if type(number) is Call and number.type in (SqlType.NUMERIC, SqlType.DOUBLE) and get_scale(number) is None:
        if number.name in ("+", "-", "*", "/"):
            aligned = _align_arguments(number)
            operands = tuple(map(approximate_number, aligned[0] if aligned else number.arguments))
            return create_call(number.name, operands, SqlType.DOUBLE)
        if number.name == "cast" and number.arguments[0].type is SqlType.NUMERIC:
            return approximate_number(number.arguments[0])
    return remove_decimals(build_cast(number, SqlType.DOUBLE))


def merge_terms(number: Expression) -> LinearForm:
    """Write `number` as a * term + b. The term is an exact integer if possible, and otherwise a float."""
    form = extract_linear_form(number)
    factors: list[tuple[Expression, Fraction]] = []
    for term, coefficient in form.coefficients.items():
        if term.type in TIME_TYPES:
            factors.append((create_call("cast", (term,), SqlType.BIGINT), coefficient))
        elif (scale := get_scale(term)) is not None:
            factors.append((_scale_to_integer(term, scale), coefficient / 10**scale))
        else:
            return LinearForm({approximate_number(number): Fraction(1)}, Fraction(0))
    denominator = math.lcm(*(factor.denominator for _, factor in factors))
    unit = Fraction(math.gcd(*(factor.numerator for _, factor in factors)) or 1, denominator)
    if number.type in FLOAT_TYPES and len(factors) > 1:  # A float coefficient can have hundreds of digits.
        return LinearForm({approximate_number(number): Fraction(1)}, Fraction(0))
    terms = [_multiply_integer(term, int(factor / unit)) for term, factor in factors]
    total = reduce(lambda left, right: create_call("+", (left, right), SqlType.WIDE_INTEGER), terms)
    return LinearForm({total: unit}, form.constant)


def encode_sortable(value: Expression) -> Expression:
    """Return an expression that is not NUMERIC and sorts as `value` does. `decode_sortable` is the inverse."""
    if value.type is not SqlType.NUMERIC:
        return remove_decimals(value)
    scale = get_scale(value)
    return approximate_number(value) if scale is None else _scale_to_integer(value, scale)


def decode_sortable(encoded: Expression, value: Expression) -> Expression:
    if value.type is not SqlType.NUMERIC:
        return encoded
    scale = get_scale(value)
    return create_call("shortest_decimal" if scale is None else "unscale", (encoded,), SqlType.NUMERIC, scale)
