"""Limits of an expression in all rows of a synopsis that may pass the conditions, by interval arithmetic.

The inputs are boxes: each combination of the signs of the columns, at each inverse size. A row of inverse size r has
no value beyond its column's `max_scaled_*` / r.
"""

from typing import NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.model.estimation.axes import convert_from_ordinals, count_nulls, get_passing_ranges, list_occupied_bins
from draftmark.model.estimation.conditions import Conditions, intersect_ranges
from draftmark.model.estimation.packed_columns import MAX_ORDINAL, MIN_ORDINAL
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.model.synopsis.priorities import FRACTIONS, MAX_LEVEL
from draftmark.sql.aggregation import Interval, RowExpression
from draftmark.sql.evaluation.evaluator import evaluate_vector
from draftmark.sql.evaluation.frames import Frame, build_exact_interval
from draftmark.sql.evaluation.row_expressions import decode_expression
from draftmark.sql.evaluation.vectors import Vector, load_interval
from draftmark.sql.expressions import (
    FRACTIONAL_TYPES,
    Call,
    Expression,
    Slot,
    SqlType,
    TableColumn,
    build_needs_exact_error,
    collect_column_names,
    create_call,
    replace_nodes,
    walk_expression,
)
from draftmark.sql.time_zones import DAY_US

_SIGNS = np.array([[MIN_ORDINAL, -1], [0, 0], [1, MAX_ORDINAL]])
_MAX_BOX_COUNT = 81
_MAX_FIELDS = {"minute": 59, "hour": 23, "day": 31, "dow": 6, "isodow": 7, "doy": 366, "week": 53, "month": 12}
_MAX_YEAR = 10_000


class ValueLimits(NamedTuple):
    """As in `ValueColumn`."""

    may_be_null: bool
    minimum: float
    maximum: float
    max_scaled_negative: float
    max_scaled_positive: float


class _Variable(NamedTuple):
    ranges: np.ndarray  # [range, (low, high)]; none if it is always NULL.
    may_be_null: bool = True
    max_scaled: tuple[float, float] = (np.inf, np.inf)


def _enclose_vector(vector: Vector, sql_type: SqlType, may_be_null: bool) -> _Variable:
    dtype = np.bool_ if sql_type is SqlType.BOOLEAN else np.float64 if sql_type in FRACTIONAL_TYPES else np.int64
    values = vector.values[~vector.is_null]
    try:
        ranges = np.array([[values.min(), values.max()]] if len(values) else [], dtype).reshape(-1, 2)
    except OverflowError:
        raise build_needs_exact_error("the models cannot bound this expression") from None
    return _Variable(ranges, may_be_null or bool(vector.is_null.any()))


class _Inputs:
    """Replaces columns, and the operators that interval arithmetic lacks, with slots for their ranges."""

    def __init__(self, view: SynopsisView, index: int, conditions: Conditions) -> None:
        self._view, self._index, self._stored, self._conditions = view, index, view.synopses[index], conditions
        self.variables: dict[Expression, _Variable] = {}

    def replace_node(self, node: Expression) -> Expression | None:
        if type(node) is Call and node.name == "power" and getattr(node.arguments[1], "value", None) == 2:
            return replace_nodes(create_call("*", node.arguments[:1] * 2, node.type), self.replace_node)
        if node not in self.variables:
            if (variable := self._describe_node(node)) is None:
                return None
            self.variables[node] = variable
        slot = Slot(list(self.variables).index(node), node.type)
        if type(node) is Call and node.name == "convert_zone" and not self._is_enumerable(node):
            return create_call("+", (replace_nodes(node.arguments[0], self.replace_node), slot), node.type)
        if type(node) is Call and node.name == "%" and not self._is_enumerable(node):
            return create_call("*", (replace_nodes(node.arguments[1], self.replace_node), slot), node.type)
        return slot

    def _is_enumerable(self, node: Expression) -> bool:
        names = collect_column_names(node)
        return len(names) == 1 and (names[0],) in self._stored.stratum_sets and self._view.is_category(names[0])

    def _describe_node(self, node: Expression) -> _Variable | None:
        if self._is_enumerable(node) and node.type is not SqlType.TEXT:
            return self._enumerate_values(node)
        if type(node) is TableColumn and node.type is not SqlType.TEXT:
            return self._describe_column(node)
        if type(node) is not Call:
            return None
        if node.type is SqlType.BOOLEAN and any(each.type is SqlType.TEXT for each in walk_expression(node)):
            return _Variable(np.array([[False, True]]))
        if node.name == "lookup" and node.type is not SqlType.TEXT:
            return self._describe_lookup(node)
        if node.name == "%":  # A factor of the divisor.
            return _Variable(np.array([[-1, 1]], np.float64 if node.type in FRACTIONAL_TYPES else np.int64))
        if node.name == "field":
            return _Variable(np.array([[0, _MAX_FIELDS.get(node.parameter, _MAX_YEAR)]]))
        return _Variable(np.array([[-DAY_US, DAY_US]]), False) if node.name == "convert_zone" else None

    def _enumerate_values(self, node: Expression) -> _Variable:
        (name,) = collect_column_names(node)
        dictionary, mask = self._view.get_dictionary(name), self._conditions.code_masks.get(name)
        codes = dictionary.code_maps[self._index][self._stored.count_rows_by_code(name) > 0]
        values = dictionary.take_values(codes if mask is None else codes[mask.take(codes)])
        values = values.view(pa.int64()) if pa.types.is_timestamp(values.type) else values
        node = replace_nodes(node, lambda each: Slot(0, each.type) if type(each) is TableColumn else None)
        frame = Frame([build_exact_interval(values)], len(values), is_certain=np.zeros(len(values), np.bool_))
        return _enclose_vector(evaluate_vector(node, frame), node.type, False)

    def _describe_lookup(self, lookup: Call) -> _Variable:
        table, key = lookup.parameter.table, next(iter(lookup.arguments), None)
        vector = load_interval(table.frame.columns[lookup.parameter.output_index], lookup.type)
        if type(key) is TableColumn and key.name in self._conditions.numbers and table.keys[0].type == pa.int64():
            ranges, keys = self._conditions.numbers[key.name].ranges, table.keys[0].to_numpy()
            is_rejected = ranges[:, 0].searchsorted(keys, "right") == ranges[:, 1].searchsorted(keys)
            vector = vector._replace(is_null=vector.is_null | (is_rejected & (key.type not in FRACTIONAL_TYPES)))
        return _enclose_vector(vector, lookup.type, True)

    def _describe_column(self, column: TableColumn) -> _Variable:
        name, stored = column.name, self._stored
        passing = get_passing_ranges(self._view, self._conditions, name, list_occupied_bins(stored, name)[0])
        ranges, signs = intersect_ranges(passing, _SIGNS)
        ranges = np.array([ranges[signs == sign][[0, -1], [0, 1]] for sign in np.unique(signs)], np.int64)
        summary = stored.synopsis.summaries.get(name) if name != stored.schema.time_column else None
        ranges = convert_from_ordinals(ranges.reshape(-1, 2), column.type in FRACTIONAL_TYPES)
        if summary and column.type in FRACTIONAL_TYPES:
            ranges = np.where(
                ranges.any(1, keepdims=True), np.copysign(np.abs(ranges).clip(summary.min_magnitude), ranges), 0
            )
        return _Variable(
            ranges,
            count_nulls(stored, name) > 0 and not self._conditions.excludes_null(name),
            (summary.max_scaled_negative, summary.max_scaled_positive) if summary else (np.inf, np.inf),
        )


def _build_boxes(variables: list[_Variable]) -> tuple[Frame, np.ndarray]:
    """Return the boxes, and the inverse size of each."""
    if np.prod([max(len(each.ranges), 1.0) for each in variables]) > _MAX_BOX_COUNT:
        variables = [v._replace(ranges=v.ranges[None, [0, -1], [0, 1]]) if len(v.ranges) else v for v in variables]
    # Below this inverse size, the ranges no longer grow.
    pairs = [(v.max_scaled, (-float(v.ranges[0, 0]), float(v.ranges[-1, 1]))) for v in variables if len(v.ranges)]
    min_size = min([1.0, *(scaled / end for pair in pairs for scaled, end in zip(*pair, strict=True) if end > 0)])
    shape = [min(int(np.sum(min_size < FRACTIONS)) + 1, len(FRACTIONS)), *(max(len(v.ranges), 1) for v in variables)]
    size_codes, *all_indices = np.indices(shape).reshape(len(shape), -1)
    sizes, columns = FRACTIONS.take(size_codes), []
    for (ranges, may_be_null, max_scaled), indices in zip(variables, all_indices, strict=True):
        if not len(ranges):
            columns.append(build_exact_interval(pa.nulls(len(sizes), pa.from_numpy_dtype(ranges.dtype))))
            continue
        low, high = ranges.take(indices, 0).T
        if max_scaled != (np.inf, np.inf):
            floor, ceiling = -max_scaled[0] / sizes, max_scaled[1] / sizes
            floor[size_codes == MAX_LEVEL], ceiling[size_codes == MAX_LEVEL] = -np.inf, np.inf
            is_floored, is_capped = (floor > low) & (floor < high), (ceiling < high) & (ceiling > low)
            low, high = (
                np.where(is_floored, floor.astype(low.dtype), low),
                np.where(is_capped, ceiling.astype(low.dtype), high),
            )
        columns.append(Interval(pa.array(low), pa.array(low), pa.array(high), np.full(len(sizes), may_be_null)))
    return Frame(columns, len(sizes), is_certain=np.zeros(len(sizes), np.bool_)), sizes


@np.errstate(all="ignore")
def bound_expression(view: SynopsisView, index: int, conditions: Conditions, expression: RowExpression) -> ValueLimits:
    inputs = _Inputs(view, index, conditions)
    node = replace_nodes(decode_expression(expression), inputs.replace_node)
    if any(each.type is SqlType.TEXT for each in walk_expression(node)):
        raise build_needs_exact_error("the models cannot bound a number that is computed from these texts")
    frame, sizes = _build_boxes(list(inputs.variables.values()))
    vector = evaluate_vector(node, frame)
    low, high, sizes = (each[~vector.is_always_null].astype(np.float64) for each in (vector.low, vector.high, sizes))
    if not (np.isfinite(low).all() and np.isfinite(high).all()):
        raise build_needs_exact_error("the columns' extremes do not bound this expression, as when a divisor can be 0")
    limits = (
        low.min(initial=np.inf),
        high.max(initial=-np.inf),
        (-low * sizes).max(initial=0),
        (high * sizes).max(initial=0),
    )
    return ValueLimits(bool(vector.can_be_null.any()), *map(float, limits))
