"""Translation of a range of an expression's values into ranges of the one column that it depends on."""

import math
from collections.abc import Callable
from fractions import Fraction
from typing import Any, NamedTuple

import numpy as np

from draftmark.errors import DraftmarkError
from draftmark.sql.aggregation import Predicate, TimeBucketKey
from draftmark.sql.arrays import flip_negative_bits
from draftmark.sql.binding.literals import MAX_TIMESTAMP_US, MIN_TIMESTAMP_US
from draftmark.sql.evaluation.kernels import apply_to_values
from draftmark.sql.evaluation.time_buckets import compute_time_edges
from draftmark.sql.expressions import (
    FLOAT_TYPES,
    INTEGER_LIMITS,
    TIME_TYPES,
    Call,
    Constant,
    Expression,
    SqlType,
    TableColumn,
)
from draftmark.sql.planning.predicate_algebra import build_range_condition
from draftmark.sql.time_zones import DAY_US, find_offset_periods

_INT64_MIN, _INT64_MAX = -(2**63), 2**63 - 1
_MAX_FLOAT_ORDINAL = int(np.array(np.finfo(np.float64).max).view(np.int64))
_INCREASING_FUNCTIONS = frozenset({"+", "cast", "floor", "ceil", "round", "unscale", "limit_digits", "count_days"})
MAX_DAY_COUNTS = {"day": 1, "week": 7, "month": 31, "quarter": 92, "year": 366}


class Boundary(NamedTuple):
    """The point just before `value`, or just after it."""

    value: Any
    is_after: bool = False


class Preimage(NamedTuple):
    """A set of values, whose membership toggles at each of the sorted cuts."""

    starts_inside: bool
    cuts: list[Boundary]


def _get_first_integer(cut: Boundary) -> int:
    return math.floor(cut.value) + 1 if cut.is_after else math.ceil(cut.value)


def _build_column_condition(column: TableColumn, values: Preimage) -> Predicate:
    if column.type in FLOAT_TYPES:
        edges = [math.nextafter(value, math.inf) if is_after else value for value, is_after in values.cuts]
        return build_range_condition(column.name, values.starts_inside, filter(math.isfinite, edges), False)
    integers = list(map(_get_first_integer, values.cuts))
    starts_inside = values.starts_inside != bool(sum(edge <= _INT64_MIN for edge in integers) % 2)
    return build_range_condition(
        column.name, starts_inside, [edge for edge in integers if _INT64_MIN < edge <= _INT64_MAX], False
    )


def _invert_zone_conversion(call: Call, values: Preimage) -> Preimage:
    """A wall clock runs backward when daylight saving ends, so one cut can have three preimages."""
    edges = []
    for target in map(_get_first_integer, values.cuts):
        starts, offsets = find_offset_periods(call.parameter[0], np.array([target]), call.parameter[1])
        is_past = False
        for start, end, offset in zip(starts.tolist(), [*starts[1:].tolist(), math.inf], offsets.tolist(), strict=True):
            if (start + offset >= target) != is_past:
                edges.append(start)
            is_past = start + offset >= target
            if start < target - offset < end:
                edges.append(target - offset)
                is_past = True
    return Preimage(values.starts_inside, [Boundary(edge) for edge in sorted(edges)])


def _invert_bucket(key: TimeBucketKey, values: Preimage) -> Preimage:
    """The labels cross a cut within one bucket of it, and several times if the wall clock goes back across an edge."""
    max_width_us = key.width_us or (MAX_DAY_COUNTS[key.unit] + 2) * DAY_US
    cuts: list[Boundary] = []
    for cut in values.cuts:
        target = min(max(_get_first_integer(cut), MIN_TIMESTAMP_US - DAY_US), MAX_TIMESTAMP_US + DAY_US)
        edges, labels = compute_time_edges(
            key, np.array([target - max_width_us]), np.array([target + max_width_us + 1])
        )
        cuts += map(Boundary, edges[:-1][np.diff(labels >= target, prepend=False)].tolist())
    return Preimage(values.starts_inside, sorted(cuts))


def _get_monotonic_operand(call: Call) -> tuple[Expression, bool] | None:
    """Return the one variable argument of a monotonic operator, and whether the operator decreases."""
    operands = [argument for argument in call.arguments if type(argument) is not Constant]
    constants = [argument.value for argument in call.arguments if type(argument) is Constant]
    if len(operands) == 1 and call.type is not SqlType.TEXT:
        is_first = call.arguments[0] is operands[0]
        if call.name in _INCREASING_FUNCTIONS or call.name == "-":
            return operands[0], call.name == "-" and not is_first
        if constants and constants[0] != 0 and (call.name == "*" or (call.name == "/" and is_first)):
            return operands[0], constants[0] < 0
    return None


def find_monotonic_column(expression: Expression) -> tuple[TableColumn, bool] | None:
    """Return the column of which `expression` is a monotonic function, and whether that function decreases."""
    is_decreasing = False
    while type(expression) is Call and (step := _get_monotonic_operand(expression)):
        expression, is_decreasing = step[0], is_decreasing != step[1]
    return (expression, is_decreasing) if type(expression) is TableColumn else None


def _search_cut(function: Callable[[Any], Any], is_decreasing: bool, sql_type: SqlType, cut: Boundary) -> Boundary:
    """Find by bisection where a monotonic function passes `cut`, so that the filter rounds as the expression does."""
    low, high = (MIN_TIMESTAMP_US, MAX_TIMESTAMP_US) if sql_type in TIME_TYPES else (_INT64_MIN, _INT64_MAX)
    if sql_type in FLOAT_TYPES:
        low, high = -_MAX_FLOAT_ORDINAL - 1, _MAX_FLOAT_ORDINAL

    def decode_ordinal(ordinal: int) -> Any:
        return flip_negative_bits(np.array(ordinal)).view(np.float64).item() if sql_type in FLOAT_TYPES else ordinal

    high += 1
    while low < high:
        middle = (low + high) // 2
        try:
            value = function(decode_ordinal(middle))
            is_past = (value > cut.value if cut.is_after else value >= cut.value) != is_decreasing
        except DraftmarkError:  # The function overflows, so `middle` is beyond every cut on its side of zero.
            is_past = middle > 0
        low, high = (low, middle) if is_past else (middle + 1, high)
    return Boundary(decode_ordinal(low))


def _invert_monotonic_calls(call: Call, values: Preimage) -> tuple[Expression, Preimage] | None:
    """Invert the operators down to the next subexpression whose values can be enumerated in order."""
    calls: list[Call] = []
    operand: Expression = call
    is_decreasing = False
    while type(operand) is Call and not (calls and operand.type in TIME_TYPES):
        calls.insert(0, operand)
        if (monotonic := _get_monotonic_operand(operand)) is None:
            return None
        operand, is_reversed = monotonic
        is_decreasing ^= is_reversed

    def apply_calls(value: Any) -> Any:
        for step in calls:
            value = apply_to_values(step, [item.value if type(item) is Constant else value for item in step.arguments])
        return value

    cuts = sorted(_search_cut(apply_calls, is_decreasing, operand.type, cut) for cut in values.cuts)
    return operand, Preimage(values.starts_inside != (is_decreasing and len(cuts) % 2 == 1), cuts)


def is_exact_cast(call: Call) -> bool:
    source_type = call.arguments[0].type
    if source_type in INTEGER_LIMITS or source_type in TIME_TYPES:
        return call.name == "cast" and call.type not in (*FLOAT_TYPES, SqlType.TEXT)
    return call.name == "cast" and (source_type, call.type) == (SqlType.REAL, SqlType.DOUBLE)


def compute_preimage(expression: Expression, values: Preimage) -> Predicate | None:
    """Return the predicate on the rows for which `expression` is in `values`, or None if it cannot be inverted."""
    while type(expression) is Call:
        operand = expression.arguments[0]
        if is_exact_cast(expression):
            expression = operand
        elif expression.name == "unscale":
            cuts = [Boundary(Fraction(value) * 10**expression.parameter, is_after) for value, is_after in values.cuts]
            values, expression = Preimage(values.starts_inside, cuts), operand
        elif expression.name == "convert_zone":
            values, expression = _invert_zone_conversion(expression, values), operand
        elif expression.name == "bucket":
            values, expression = _invert_bucket(expression.parameter, values), operand
        elif inverted := _invert_monotonic_calls(expression, values):
            expression, values = inverted
        else:
            return None
    assert type(expression) is TableColumn
    return _build_column_condition(expression, values)
