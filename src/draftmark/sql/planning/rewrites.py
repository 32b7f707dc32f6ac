"""Normal forms of row expressions: mutually exclusive CASE branches, and linear combinations."""

from fractions import Fraction
from itertools import product
from math import prod
from typing import NamedTuple

from draftmark.sql.binding.operators import build_and, build_call, build_is_null, build_is_true, build_not
from draftmark.sql.expressions import (
    FALSE,
    FRACTIONAL_TYPES,
    INTEGER_LIMITS,
    INTEGER_TYPES,
    NUMBER_TYPES,
    TIME_TYPES,
    TRUE,
    Call,
    Constant,
    Expression,
    SqlType,
    get_scale,
)
from draftmark.sql.parsing.tokens import check_limit

MAX_BRANCH_COUNT = 64


class Branch(NamedTuple):
    """`value` holds no CASE. It applies to the rows for which `condition` is true."""

    condition: Expression
    value: Expression


class LinearForm(NamedTuple):
    coefficients: dict[Expression, Fraction]
    constant: Fraction


def _split_case(call: Call) -> list[Branch]:
    branches: list[Branch] = []
    remainder: Expression = TRUE
    conditions = (*call.arguments[:-1:2], TRUE)
    for condition, result in zip(conditions, (*call.arguments[1::2], call.arguments[-1]), strict=True):
        branches += [
            Branch(build_and(remainder, condition, branch.condition), branch.value) for branch in split_branches(result)
        ]
        check_limit("the number of CASE branches over rows", len(branches), MAX_BRANCH_COUNT)
        remainder = build_and(remainder, build_not(build_is_true(condition)))
    return branches


def split_arguments(call: Call) -> list[Branch]:
    """Distribute a strict operator over the branches of its arguments."""
    argument_branches = [split_branches(argument) for argument in call.arguments]
    branch_count = prod(map(len, argument_branches))
    if branch_count == 1:
        return [Branch(TRUE, call)]
    check_limit("the number of CASE branches over rows", branch_count, MAX_BRANCH_COUNT)
    return [
        Branch(
            build_and(*(branch.condition for branch in branches)),
            build_call(call.name, tuple(branch.value for branch in branches), call.type, call.parameter),
        )
        for branches in product(*argument_branches)
    ]


def split_branches(expression: Expression) -> list[Branch]:
    """Return branches of which exactly one applies to each row. A condition splits into its three values."""
    if type(expression) is not Call:
        return [Branch(TRUE, expression)]
    if expression.name == "case":
        return _split_case(expression)
    if expression.type is SqlType.BOOLEAN:
        null_branch = Branch(build_is_null(expression), Constant(None, SqlType.BOOLEAN))
        return [Branch(expression, TRUE), Branch(build_not(expression), FALSE), null_branch]
    return [Branch(TRUE, expression)] if expression.name == "lookup" else split_arguments(expression)


def is_rounding_cast(call: Call) -> bool:
    """Return whether `call` is a cast that loses more than the last digits of a float64."""
    source_type = call.arguments[0].type
    if call.name != "cast":
        return False
    if SqlType.REAL in (source_type, call.type):
        return call.type is not SqlType.DOUBLE and source_type is not SqlType.SMALLINT
    return source_type in FRACTIONAL_TYPES and call.type in INTEGER_TYPES + TIME_TYPES


def _keeps_value(call: Call) -> bool:
    if call.name == "round" and (scale := get_scale(call.arguments[0])) is not None:
        return scale <= call.parameter
    return call.name == "limit_digits" or (call.name == "cast" and not is_rounding_cast(call))


def _scale_form(form: LinearForm, factor: Fraction) -> LinearForm:
    return LinearForm({term: value * factor for term, value in form.coefficients.items()}, form.constant * factor)


def extract_linear_form(expression: Expression) -> LinearForm:
    """Write a number as a constant plus multiples of terms, which are the subexpressions that are not linear."""
    if type(expression) is Constant:
        return LinearForm({}, Fraction(expression.value))
    term = LinearForm({expression: Fraction(1)}, Fraction(0))
    if type(expression) is not Call or expression.type not in NUMBER_TYPES:
        return term
    if expression.name == "unscale":
        return _scale_form(extract_linear_form(expression.arguments[0]), Fraction(1, 10**expression.parameter))
    if _keeps_value(expression):
        return extract_linear_form(expression.arguments[0])
    if expression.name not in ("+", "-", "*", "/"):
        return term
    left, right = map(extract_linear_form, expression.arguments)
    if expression.type is SqlType.REAL and (expression.name != "*" or right != LinearForm({}, Fraction(-1))):
        return term  # Each row's result is rounded to float32.
    if expression.name in "+-":
        right = _scale_form(right, Fraction(-1)) if expression.name == "-" else right
        coefficients = dict(left.coefficients)
        for right_term, value in right.coefficients.items():
            coefficients[right_term] = coefficients.get(right_term, 0) + value
        return LinearForm(coefficients, left.constant + right.constant)
    if expression.name == "*" and not (left.coefficients and right.coefficients):
        return _scale_form(left, right.constant) if left.coefficients else _scale_form(right, left.constant)
    if expression.name == "/" and expression.type not in INTEGER_LIMITS and not right.coefficients and right.constant:
        return _scale_form(left, 1 / right.constant)
    return term
