"""Decomposition of a predicate into disjoint boxes, each a set of values per column."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.columns import LOWEST_NUMBER, NULL_VALUE
from draftmark.model.dictionaries import NULL_CODE
from draftmark.model.integer_values import round_up_to_float
from draftmark.query_budget import check_budget
from draftmark.scan.predicates import match_values
from draftmark.sql.aggregation import And, ExpressionCondition, Or, Predicate, RangeCondition

MAX_BOX_COUNT = 256


@dataclass(slots=True)
class RangeSet:
    """Sorted, disjoint, half-open ranges of matrix values. NULL is the range [NULL_VALUE, LOWEST_NUMBER)."""

    ranges: list[tuple[float, float]]

    def __and__(self, other: "RangeSet") -> "RangeSet":
        if len(self.ranges) == 1 == len(other.ranges):
            ((low, high),), ((other_low, other_high),) = self.ranges, other.ranges
            low, high = other_low if other_low > low else low, other_high if other_high < high else high
            return RangeSet([(low, high)] if low < high else [])
        ranges, index, other_index = [], 0, 0
        while index < len(self.ranges) and other_index < len(other.ranges):
            (low, high), (other_low, other_high) = self.ranges[index], other.ranges[other_index]
            if max(low, other_low) < min(high, other_high):
                ranges.append((max(low, other_low), min(high, other_high)))
            index, other_index = (index + 1, other_index) if high < other_high else (index, other_index + 1)
        return RangeSet(ranges)

    def __invert__(self) -> "RangeSet":
        edges = [NULL_VALUE, *(edge for pair in self.ranges for edge in pair), np.inf]
        return RangeSet([(low, high) for low, high in zip(edges[::2], edges[1::2], strict=True) if low < high])

    def any(self) -> bool:
        return bool(self.ranges)


ALL_VALUES = RangeSet([(NULL_VALUE, np.inf)])
ALL_NUMBERS = RangeSet([(LOWEST_NUMBER, np.inf)])
ONLY_NULL = ~ALL_NUMBERS

# A column with a dictionary (text, or a group column) has a boolean mask over it. Both kinds support &, ~ and any().
ValueSet = RangeSet | np.ndarray
Box = dict[str, ValueSet]


def intersect_boxes(first: Box, second: Box) -> Box | None:
    box = dict(first)
    for column, values in second.items():
        box[column] = box[column] & values if column in box else values  # type: ignore[operator]
        if not box[column].any():
            return None
    return box


def _subtract_box(box: Box, removed: Box) -> list[Box]:
    if intersect_boxes(box, removed) is None:
        return [box]
    pieces, remainder = [], box
    for column, values in removed.items():
        if (outside := intersect_boxes(remainder, {column: ~values})) is not None:
            pieces.append(outside)
        remainder = intersect_boxes(remainder, {column: values}) or {}
    return pieces


def _check_box_count(boxes: list[Box]) -> list[Box]:
    if len(boxes) > MAX_BOX_COUNT:
        raise DraftmarkError(
            ErrorCode.NEEDS_EXACT,
            f"the filter splits into more than {MAX_BOX_COUNT} disjoint regions; use mode 'exact' or fewer OR terms",
        )
    return boxes


def _unite_boxes(boxes: list[Box]) -> list[Box]:
    if not all(boxes):
        return [{}]
    by_column: Box = {}
    for box in boxes:
        if len(box) == 1:
            ((column, values),) = box.items()
            by_column[column] = ~(~by_column[column] & ~values) if column in by_column else values  # type: ignore[operator]
    united: list[Box] = []
    for box in [{column: values} for column, values in by_column.items()] + [box for box in boxes if len(box) != 1]:
        check_budget()
        pieces = [box]
        for earlier in united:
            pieces = _check_box_count([piece for part in pieces for piece in _subtract_box(part, earlier)])
        united = _check_box_count(united + pieces)
    return united


def _convert_ranges(condition: RangeCondition) -> RangeSet:
    ranges = [(NULL_VALUE, LOWEST_NUMBER)] * condition.matches_null
    for low, high in condition.ranges:
        start = LOWEST_NUMBER if low is None else round_up_to_float(low)
        stop = np.inf if high is None else round_up_to_float(high)
        if start < stop:
            ranges.append((start, stop))
    return RangeSet(ranges)


def split_predicate(predicate: Predicate, get_dictionary: Callable[[str], pa.Array | None]) -> list[Box]:
    """Return disjoint boxes whose union is `predicate`, with each ExpressionCondition taken as true.

    `get_dictionary` returns None for a column of numbers.
    """
    if isinstance(predicate, And):
        boxes: list[Box] = [{}]
        for operand in predicate.operands:
            factors = split_predicate(operand, get_dictionary)
            products = (intersect_boxes(box, factor) for box in boxes for factor in factors)
            boxes = _check_box_count([box for box in products if box is not None])
        return boxes
    if isinstance(predicate, Or):
        return _unite_boxes([box for operand in predicate.operands for box in split_predicate(operand, get_dictionary)])
    if isinstance(predicate, ExpressionCondition):
        return [{}]
    dictionary = get_dictionary(predicate.column)
    if dictionary is None:
        assert isinstance(predicate, RangeCondition)
        values: ValueSet = _convert_ranges(predicate)
    else:
        values = np.empty(len(dictionary), np.bool_)  # Arrow is much slower with a NULL, which has the first code.
        values[NULL_CODE], values[1:] = predicate.matches_null, match_values(predicate, dictionary.slice(1))
    return [{predicate.column: values}] if values.any() else []
