"""Withdraws the certain claims of a result that hard limits do not prove.

A comparison, a rounding, a rank or a count of qualifying groups can have equal bounds although its inputs hold only at
the stated confidence. The executor therefore runs such a plan again, on the hard limits of the same inputs.
"""

from dataclasses import replace
from decimal import Decimal
from itertools import compress
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.sql.aggregation import Interval
from draftmark.sql.arrays import get_null_mask
from draftmark.sql.evaluation.frame_types import unify_array_types
from draftmark.sql.evaluation.frames import Frame
from draftmark.sql.evaluation.numbers import DECIMAL_CONTEXT
from draftmark.sql.execution.precision import is_number_type
from draftmark.sql.execution.result_cells import get_type_limits
from draftmark.sql.expressions import NUMBER_TYPES
from draftmark.sql.planning.plan import AggregateScan, Stage

_MIN_WIDTH_SHARE = 1e-6  # Of a float. It exceeds the spacing of float32.


def _find_equal_values(left: pa.Array, right: pa.Array) -> np.ndarray:
    """NULL equals NULL."""
    is_equal = pc.equal(left, right).fill_null(False).to_numpy(zero_copy_only=False)
    return is_equal | (get_null_mask(left) & get_null_mask(right))


def find_claimed_cells(cells: list[pa.Array]) -> np.ndarray:
    """Return where the columns `cells` (estimate, low, high) have equal bounds or a certain NULL."""
    estimate, low, high = cells
    return _find_equal_values(low, high) & (get_null_mask(estimate) | ~get_null_mask(low))


def can_answer_without_limits(stage: Stage) -> bool:
    """Return whether the result of `stage` holds at the stated confidence if only intervals decide its top groups.

    Both bounds of a MIN or MAX must be certain, and only a number can have a small width.
    """
    scan, outputs = stage.source, compress(stage.outputs, stage.output_measures)
    if not isinstance(scan, AggregateScan) or any(measure.function in ("min", "max") for measure in scan.measures):
        return False
    return all(output.type in NUMBER_TYPES for output in outputs)


def remove_limits(stage: Stage, frame: Frame) -> Frame:
    """Return the result `frame` of `stage` with unbounded estimates, which prove nothing."""
    columns, may_be_null = list(frame.columns), np.ones(frame.row_count, np.bool_)
    for index in compress(range(len(columns)), stage.output_measures):
        nulls = pa.nulls(frame.row_count, columns[index].estimate.type)
        columns[index] = Interval(columns[index].estimate, nulls, nulls, may_be_null)
    return replace(frame, columns=columns)


def move_numbers(numbers: pa.Array, direction: int) -> pa.Array:
    """Return the adjacent integers or decimals, or floats at a small distance, within the range of the type."""
    data_type = numbers.type
    minimum, maximum = get_type_limits(data_type)
    if pa.types.is_decimal(data_type):
        step = Decimal(direction).scaleb(-data_type.scale)
        moved: Any = [min(max(DECIMAL_CONTEXT.add(value, step), minimum), maximum) for value in numbers.to_pylist()]
    elif pa.types.is_integer(data_type):
        values = numbers.to_numpy()
        moved = np.where(values == (maximum if direction > 0 else minimum), values, values + direction)
    else:
        values = numbers.to_numpy()
        moved = values + direction * _MIN_WIDTH_SHARE * np.where(values == 0, 1, np.abs(values))
    return pa.array(moved, data_type)


def widen_unproven_cells(
    cells: list[pa.Array], hard_cells: list[pa.Array], limits: Interval, takes_limits: np.ndarray
) -> list[pa.Array] | None:
    """Return the result's columns `cells` (estimate, low, high) with true claims only, or None if they have no other.

    `limits` is the same output on hard limits, and `hard_cells` are its columns. A number gets the least width, since
    its value holds at the stated confidence. Other cells, and all in the mask `takes_limits`, get the hard limits.
    """
    estimate, low, high, limit_estimate, *hard_bounds = unify_array_types([*cells, *hard_cells])
    is_claimed = find_claimed_cells([estimate, low, high])
    is_proven = np.all([_find_equal_values(low, each) for each in hard_bounds], axis=0)
    is_proven &= ~get_null_mask(low) | get_null_mask(limit_estimate)
    if not (is_widened := (is_claimed & ~is_proven) | takes_limits).any():
        return None
    bounds = [pc.if_else(is_widened, *pair) for pair in zip(hard_bounds, (low, high), strict=True)]
    if not is_number_type(estimate.type):
        return [estimate, *bounds]
    is_moved = is_widened & ~takes_limits & ~get_null_mask(low)
    # A value that is exact unless it is NULL has no bounds.
    is_moved &= get_null_mask(limits.low) | ~_find_equal_values(*unify_array_types([limits.low, limits.high]))
    for index, (direction, clip) in enumerate(((-1, pc.max_element_wise), (1, pc.min_element_wise))):
        moved = clip(move_numbers(low.filter(is_moved), direction), hard_bounds[index].filter(is_moved))
        widen = pc.min_element_wise if direction < 0 else pc.max_element_wise
        bounds[index] = pc.replace_with_mask(bounds[index], pa.array(is_moved), widen(moved, low.filter(is_moved)))
    return [estimate, *bounds]
