"""Typed expressions, as the planner builds them from the syntax tree.

Dates and timestamps are microseconds since the epoch. The operands of an operator have one common type.
"""

from collections.abc import Callable, Hashable, Iterator
from enum import StrEnum
from typing import Any, NamedTuple

import msgspec

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.parsing.tokens import check_limit

MAX_EXPRESSION_DEPTH = 100
MAX_EXPRESSION_SIZE = 20_000

_FUNCTION_NAMES = {
    "bucket": "date_trunc", "field": "extract", "limit_digits": "numeric", "format_time": "to_char",
    "format_number": "to_char",
}  # fmt: skip


class SqlType(StrEnum):
    BOOLEAN = "boolean"
    SMALLINT = "smallint"
    INTEGER = "integer"
    BIGINT = "bigint"
    WIDE_INTEGER = "numeric(38, 0)"  # A numeric without a fraction, such as SUM(bigint). Its division is not integral.
    NUMERIC = "numeric"  # Exact values are Decimals, and estimates are float64.
    REAL = "real"  # A float64 that float32 can hold.
    DOUBLE = "double precision"
    TEXT = "text"
    DATE = "date"
    TIMESTAMP = "timestamp"
    TIMESTAMPTZ = "timestamptz"
    INTERVAL = "interval"
    UNKNOWN = "unknown"  # A string literal or NULL, which takes the type that its context needs.


# In the order of implicit promotion.
INTEGER_TYPES = (SqlType.SMALLINT, SqlType.INTEGER, SqlType.BIGINT, SqlType.WIDE_INTEGER)
FLOAT_TYPES = (SqlType.REAL, SqlType.DOUBLE)
FRACTIONAL_TYPES = (SqlType.NUMERIC, *FLOAT_TYPES)
NUMBER_TYPES = INTEGER_TYPES + FRACTIONAL_TYPES
TIME_TYPES = (SqlType.DATE, SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ)
# The types with integer division. Each holds the values in [-limit, limit).
INTEGER_LIMITS = {SqlType.SMALLINT: 2**15, SqlType.INTEGER: 2**31, SqlType.BIGINT: 2**63}


class Constant(msgspec.Struct, frozen=True, gc=False):
    value: Any
    type: SqlType


class TableColumn(msgspec.Struct, frozen=True, gc=False):
    """The stored values of a column. A "decode_boolean" or "unscale" call decodes those of a BOOLEAN or NUMERIC."""

    name: str
    type: SqlType


class Slot(msgspec.Struct, frozen=True, gc=False):
    """A column of an intermediate result, by index."""

    index: int
    type: SqlType
    scale: int | None = None  # Of a NUMERIC column, if it is fixed.


class Call(msgspec.Struct, frozen=True, gc=False, cache_hash=True):
    """An operator with a constant `parameter`, such as the values of IN. Build it with `create_call`."""

    name: str
    arguments: "tuple[Expression, ...]"
    type: SqlType
    parameter: Any
    size: int
    depth: int


class MeasureId(NamedTuple):
    """One of the estimates on which the bounds of an expression depend."""

    operator_id: int
    column: Hashable
    is_discrete: bool = False  # A percentage of it has no meaning, as for a rank or the MAX of an id.
    is_float_total: bool = False  # A SUM or AVG of floats, whose last digits are arbitrary even with equal bounds.


class SubqueryOutput(msgspec.Struct, frozen=True, gc=False, eq=False):
    """The parameter of a "lookup" call, which reads the subquery's row whose leading outputs equal its arguments.

    An "in_subquery" call has it too. `table` is the subquery's LookupTable, once it has run.
    """

    subquery_index: int
    output_index: int
    scale: int | None = None
    measures: frozenset[MeasureId] = frozenset()
    table: Any = None

    def _get_identity(self) -> tuple[Any, ...]:
        """`measures` follow from the subquery, and have other ids in each plan of the same query."""
        return self.subquery_index, self.output_index, self.scale, self.table

    def __eq__(self, other: object) -> bool:
        return type(other) is SubqueryOutput and self._get_identity() == other._get_identity()

    def __hash__(self) -> int:
        return hash(self._get_identity())


Expression = Constant | TableColumn | Slot | Call


class SortKey(NamedTuple):
    expression: Expression
    is_descending: bool = False
    is_nulls_first: bool = False


TRUE = Constant(True, SqlType.BOOLEAN)
FALSE = Constant(False, SqlType.BOOLEAN)


def build_unsupported_error(construct: str, hint: str = "") -> DraftmarkError:
    return DraftmarkError(ErrorCode.UNSUPPORTED, f"{construct} is not supported{'; ' if hint else ''}{hint}")


def build_invalid_error(message: str) -> DraftmarkError:
    return DraftmarkError(ErrorCode.INVALID_REQUEST, message)


def build_needs_exact_error(reason: str) -> DraftmarkError:
    return DraftmarkError(ErrorCode.NEEDS_EXACT, f"{reason}; use mode 'exact'")


def create_call(name: str, arguments: tuple[Expression, ...], result_type: SqlType, parameter: Any = None) -> Call:
    """Build a call without folding it. Inlining shares subtrees, so the limits apply to the expanded tree."""
    size, depth = 1 + len(arguments), 0
    for argument in arguments:
        if type(argument) is Call:
            size, depth = size + argument.size - 1, max(depth, argument.depth)
    if size > MAX_EXPRESSION_SIZE or depth >= MAX_EXPRESSION_DEPTH:
        check_limit("the expression's size", size, MAX_EXPRESSION_SIZE)
        check_limit("the expression's depth", depth + 1, MAX_EXPRESSION_DEPTH)
    return Call(name, arguments, result_type, parameter, size, depth + 1)


def walk_expression(expression: Expression) -> Iterator[Expression]:
    pending = [expression]
    while pending:
        node = pending.pop()
        yield node
        if type(node) is Call:
            pending.extend(node.arguments)


def find_calls(expression: Expression, name: str) -> list[Call]:
    return [node for node in walk_expression(expression) if type(node) is Call and node.name == name]


def collect_column_names(expression: Expression) -> list[str]:
    return sorted({node.name for node in walk_expression(expression) if type(node) is TableColumn})


def replace_nodes(expression: Expression, get_replacement: Callable[[Expression], Expression | None]) -> Expression:
    """Rebuild `expression` from the top down, not descending into nodes for which there is a replacement."""
    replacement = get_replacement(expression)
    if replacement is not None:
        return replacement
    if type(expression) is not Call:
        return expression
    arguments = tuple([replace_nodes(argument, get_replacement) for argument in expression.arguments])
    return create_call(expression.name, arguments, expression.type, expression.parameter)


def unwrap_grouping_key(expression: Expression) -> Expression:
    """A "grouping_key" call keeps a key of grouping sets apart from other expressions that have the same values."""
    return expression.arguments[0] if type(expression) is Call and expression.name == "grouping_key" else expression


def get_scale(expression: Expression) -> int | None:
    """Return the number of fractional digits of an integer or NUMERIC, or None if it depends on the values."""
    if expression.type is not SqlType.NUMERIC:
        return 0 if expression.type in INTEGER_TYPES else None
    if type(expression) is Constant:
        return 0 if expression.value is None else -expression.value.as_tuple().exponent
    if type(expression) is Slot:
        return expression.scale
    assert type(expression) is Call
    name = expression.name
    if name == "grouping_key":
        return get_scale(expression.arguments[0])
    if name == "lookup":
        return expression.parameter.scale
    if name in ("aggregate", "window"):
        keeps_scale = name == "window" or expression.parameter.name.startswith(("sum", "min", "max", "percentile_disc"))
        return get_scale(expression.arguments[0]) if keeps_scale else None
    if name == "round":
        return max(expression.parameter, 0)
    scales: list[Any] = [get_scale(item) for item in expression.arguments if item.type is not SqlType.BOOLEAN]
    if None in scales:
        return None
    if name in ("*", "unscale"):
        return sum(scales) + (expression.parameter or 0)
    keeps_scale = name in ("+", "add_totals", "-", "%", "case", "cast", "limit_digits", "unless_empty")
    return max(scales) if keeps_scale else None


def describe_expression(expression: Expression) -> str:
    """Name the outermost operator of an expression and its columns, for a refusal."""
    names = ", ".join(f'"{name}"' for name in collect_column_names(expression))
    if type(expression) is not Call or expression.name in ("unscale", "decode_boolean"):
        return f"column {names}"
    if expression.name == "cast":
        return f"a cast to {expression.type} of {describe_expression(expression.arguments[0])}"
    if expression.name == "convert_zone":
        return f"a time zone conversion of {names}, as by AT TIME ZONE, a cast or adding days,"
    name = _FUNCTION_NAMES.get(expression.name, expression.name)
    return f"{name}() of {names}" if name.isidentifier() else f"operator {name} on {names}"
