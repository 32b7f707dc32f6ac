"""Restricts a query without a table to what drivers need: DuckDB evaluates much else unlike PostgreSQL."""

import re

from sqlglot import exp

from draftmark.protocols.postgres.errors import PostgresError, SqlState

_LITERALS = (exp.Literal, exp.HexString, exp.BitString, exp.Interval)
_OPERATIONS = (exp.Func, exp.Binary, exp.Unary, exp.AtTimeZone, exp.Bracket)
_PORTABLE_OPERATIONS = (
    *(exp.And, exp.Or, exp.Not, exp.Is, exp.EQ, exp.NEQ, exp.LT, exp.LTE, exp.GT, exp.GTE, exp.Exists),
    *(exp.Case, exp.If, exp.Coalesce, exp.Nullif, exp.Paren, exp.Dot, exp.Neg),
    *(exp.Array, exp.GenerateSeries, exp.Unnest, exp.Explode, exp.Count, exp.Sum, exp.Min, exp.Max),
    *(exp.Length, exp.Repeat, exp.Replace, exp.Trim, exp.CurrentTimestamp, exp.CurrentDate),
)
_ARITHMETIC = (exp.Add, exp.Sub, exp.Mul, exp.Div, exp.Mod)
_INTEGER_TYPES = ("smallint", "int", "bigint")
_IDENTIFIER_TYPES = ("oid", "regclass", "regtype", "regnamespace", "regproc")
_PORTABLE_TYPES = (*_INTEGER_TYPES, *_IDENTIFIER_TYPES, "text", "varchar", "name")
_DATE, _TIME = r"\d{4}-\d\d-\d\d", r"\d\d?:\d\d(:\d\d(\.\d{1,6})?)?"
# The literals of each type, which include the spellings of drivers' parameters.
_LITERAL_PATTERNS = {
    **dict.fromkeys(_INTEGER_TYPES, r"[-+]?\d+"),
    **dict.fromkeys(("boolean", "real", "double precision", "uuid", "json"), ".*"),
    "decimal": r"[-+]?\d+(\.\d{0,10})?",
    "date": _DATE,
    "time": _TIME,
    "timestamp": rf"{_DATE}([ T]{_TIME})?",
    "timestamptz": rf"{_DATE}[ T]{_TIME}(Z|[-+]\d\d(:\d\d)?)",
    "interval": r"(-?\d+ (year|month|day|hour|minute|second|microsecond)s?( |$))*(\d+:\d\d:\d\d(\.\d{1,6})?)?",
}
_TIME_FORMAT = re.compile(r"(%[YmdHMS]|[-/: ])+")  # As sqlglot rewrites the format of to_char.


def refuse_unportable_node(node: exp.Expr) -> None:
    if isinstance(node, _LITERALS + _OPERATIONS) and not _is_portable(node):
        text = node.sql(dialect="postgres", normalize_functions="lower")[:200]
        raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, f"{text} is not supported in this query without a table")


def get_type_name(data_type: exp.Expr) -> str:
    return data_type.sql(dialect="postgres").lower().replace('"', "").rpartition(".")[2]


def _is_portable(node: exp.Expr) -> bool:
    if isinstance(node, exp.Cast):
        return _is_portable_cast(node.this.unnest(), get_type_name(node.to))
    if isinstance(node, exp.Literal):
        return node.is_string or node.is_int or node.find_ancestor(exp.Cast) is not None
    if isinstance(node, exp.DPipe):
        return node.find(exp.Array) is None
    if isinstance(node, exp.TimeToStr):
        return _TIME_FORMAT.fullmatch(node.text("format")) is not None
    if isinstance(node, _ARITHMETIC):
        return all(map(_is_integer_operand, node.unnest_operands()))
    return isinstance(node, _PORTABLE_OPERATIONS)


def _is_integer_operand(node: exp.Expr) -> bool:
    is_integer_cast = isinstance(node, exp.Cast) and get_type_name(node.to) in _INTEGER_TYPES
    return is_integer_cast or node.is_int or isinstance(node, (*_ARITHMETIC, exp.Column, exp.Length, exp.Count))


def _is_portable_cast(operand: exp.Expr, type_name: str) -> bool:
    if isinstance(operand, exp.Null) or (isinstance(operand, exp.Cast) and get_type_name(operand.to) == type_name):
        return True
    if isinstance(operand, exp.Array):
        return type_name.endswith("[]") and all(_is_portable_cast(item, type_name[:-2]) for item in operand.expressions)
    if isinstance(operand, exp.Literal) and type_name in _LITERAL_PATTERNS:
        return re.fullmatch(_LITERAL_PATTERNS[type_name], operand.name, re.DOTALL) is not None
    if isinstance(operand, exp.Cast) and type_name not in _IDENTIFIER_TYPES:
        # Text, floats, decimals and intervals are parsed, rounded and printed differently.
        return get_type_name(operand.to) in _INTEGER_TYPES + _IDENTIFIER_TYPES and type_name in _PORTABLE_TYPES
    return type_name.removesuffix("[]") in _PORTABLE_TYPES
