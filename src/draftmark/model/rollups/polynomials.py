"""Expands a row expression into a polynomial of stored columns, of at most the second degree."""

from fractions import Fraction

from draftmark.sql.aggregation import RowExpression
from draftmark.sql.expressions import FRACTIONAL_TYPES, NUMBER_TYPES, SqlType

Polynomial = dict[tuple[str, ...], Fraction]  # The coefficient of each sorted tuple of columns.


def _scale_polynomial(polynomial: Polynomial, factor: Fraction) -> Polynomial:
    return {names: coefficient * factor for names, coefficient in polynomial.items()}


def add_polynomials(first: Polynomial, second: Polynomial, sign: int) -> Polynomial:
    return {names: Fraction(first.get(names, 0) + sign * second.get(names, 0)) for names in first | second}


def _multiply_polynomials(first: Polynomial, second: Polynomial) -> Polynomial | None:
    product: Polynomial = {}
    for names, coefficient in first.items():
        terms = {tuple(sorted(names + others)): coefficient * factor for others, factor in second.items()}
        product = add_polynomials(product, terms, 1)
    return product if max(map(len, product)) <= 2 else None


def expand_polynomial(node: RowExpression) -> Polynomial | None:
    """Return None if `node` is no such polynomial, or rounds more coarsely than float64."""
    if node.type not in NUMBER_TYPES:
        return None
    if node.name == "column":
        return {(str(node.parameter),): Fraction(1)}
    if node.name == "constant":
        try:
            return {(): Fraction(str(node.parameter))}
        except ValueError:  # NULL, NaN or an infinity.
            return None
    operands = [operand for operand in map(expand_polynomial, node.arguments) if operand]
    if len(operands) < len(node.arguments) or node.type == SqlType.REAL:
        return None
    if node.name == "cast" and NUMBER_TYPES.index(node.type) >= NUMBER_TYPES.index(node.arguments[0].type):
        return operands[0]
    if node.name == "unscale":
        return _scale_polynomial(operands[0], Fraction(1, 10 ** int(str(node.parameter))))
    if len(operands) != 2:
        return None
    first, second = operands
    if node.name in ("+", "-"):
        return add_polynomials(first, second, 1 if node.name == "+" else -1)
    if node.name == "/" and node.type in FRACTIONAL_TYPES and second.keys() == {()} and second[()]:
        return _scale_polynomial(first, 1 / second[()])
    return _multiply_polynomials(first, second) if node.name == "*" else None
