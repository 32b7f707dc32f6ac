"""Window functions over a frame in which the values, the order and the existence of rows may all be uncertain."""

from dataclasses import replace
from decimal import localcontext
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.concurrency.query_budget import check_budget
from draftmark.sql.aggregation import Interval
from draftmark.sql.arrays import encode_groups
from draftmark.sql.binding.window_functions import Window
from draftmark.sql.evaluation.evaluator import evaluate_expression
from draftmark.sql.evaluation.float_totals import widen_cancelled_rows
from draftmark.sql.evaluation.frames import Frame, fill_mask, take_interval
from draftmark.sql.evaluation.numbers import DECIMAL_CONTEXT
from draftmark.sql.evaluation.numeric_floats import sum_numbers
from draftmark.sql.evaluation.vectors import (
    Vector,
    build_exact_vector,
    has_zero_width,
    load_interval,
    require_exact,
    store_vector,
    widen_for_sum,
)
from draftmark.sql.execution.cell_limit import check_cell_count
from draftmark.sql.execution.contenders import count_undecided_steps
from draftmark.sql.execution.selection import sort_frame
from draftmark.sql.expressions import NUMBER_TYPES, Call, SortKey, SqlType, build_needs_exact_error
from draftmark.sql.planning.plan import WindowScan

# For each row, the start and the exclusive end of a range of the sorted rows.
_Ranges = tuple[np.ndarray, np.ndarray]


def _reduce_ranges(function: np.ufunc, values: np.ndarray, ranges: _Ranges, identity: int = 0) -> np.ndarray:
    """Combine blocks of 1, 2, 4, ... values. Differences of prefix sums would lose small values next to large ones."""
    starts, lengths = ranges[0].copy(), np.maximum(ranges[1] - ranges[0], 0)
    results = np.full(len(starts), identity, values.dtype)
    for bit in range(int(lengths.max(initial=0)).bit_length()):
        check_budget()
        indices, width = np.flatnonzero(lengths >> bit & 1), 1 << bit
        with localcontext(DECIMAL_CONTEXT), np.errstate(all="ignore"):
            results[indices] = function(results[indices], values[starts[indices]])
            values = function(values[:-width], values[width:])
        starts[indices] += width
    return results


def _count_rows(mask: np.ndarray, ranges: _Ranges) -> np.ndarray:
    counts = np.append(0, np.cumsum(mask))
    return np.maximum(counts[ranges[1]] - counts[ranges[0]], 0)


def _find_runs(keys: list[pa.Array], row_count: int) -> _Ranges:
    """Return the range of the adjacent rows that have each row's `keys`."""
    run_numbers = np.cumsum(np.diff(encode_groups(keys, row_count)[0], prepend=-1) != 0)
    return run_numbers.searchsorted(run_numbers, "left"), run_numbers.searchsorted(run_numbers, "right")


def _find_overlaps(key: SortKey, interval: Interval, run_starts: np.ndarray) -> _Ranges:
    """Return the range outside which each row of the same run is certainly before, or certainly after, a row."""
    if key.expression.type is SqlType.TEXT:
        raise build_needs_exact_error("a text in the ORDER BY of a window must not be an estimate")
    vector = load_interval(interval, key.expression.type)
    bounds = np.array([vector.low, vector.high], np.float64)
    bounds = -bounds[::-1] if key.is_descending else bounds
    null_value = -np.inf if key.is_nulls_first else np.inf
    bounds[0 if key.is_nulls_first else 1, vector.can_be_null] = bounds[:, vector.is_always_null] = null_value
    low, high = np.unique(bounds.ravel(), return_inverse=True)[1].reshape(bounds.shape) + run_starts * bounds.size
    starts = np.maximum.accumulate(high).searchsorted(low, "left")
    return starts, np.minimum.accumulate(low[::-1])[::-1].searchsorted(high, "right")


class _SortedRows:
    """The rows of a frame in the order of one window, by their estimates."""

    def __init__(self, window: Window, frame: Frame) -> None:
        row_count = frame.row_count
        self.order = sort_frame((*map(SortKey, window.partition_keys), *window.sort_keys), frame, row_count)
        self.frame = frame = frame.take_rows(self.order)
        self._positions = positions = np.arange(row_count)
        self._is_likely, self._is_certain = (fill_mask(mask, row_count) for mask in frame.masks[:2])
        keys = [
            require_exact(evaluate_expression(key, frame), "a key of PARTITION BY") for key in window.partition_keys
        ]
        self._partitions = _find_runs(keys, row_count)
        overlaps = None
        for key in window.sort_keys:
            interval = evaluate_expression(key.expression, frame)
            if overlaps is None and not has_zero_width(interval):
                overlaps = _find_overlaps(key, interval, _find_runs(keys, row_count)[0])
            keys.append(interval.estimate)
        self._overlaps = overlaps or (positions, positions + 1)
        overlap_counts = self._overlaps[1] - self._overlaps[0]
        self._has_known_position, self.max_overlap_count = overlap_counts == 1, int(overlap_counts.max(initial=1))
        self._peers = _find_runs(keys, row_count)
        self._offsets = window.frame.start, window.frame.end
        origins = (positions, positions + 1) if window.frame.is_rows else self._peers
        starts, ends = (
            limit if offset is None else np.clip(origin + offset, *self._partitions)
            for offset, origin, limit in zip(self._offsets, origins, self._partitions, strict=True)
        )
        self._ranges = starts, ends

    def _find_undecided_frames(self) -> np.ndarray:
        """Return the mask of the rows whose frame could move, because a row up to its far end is uncertain."""
        reach = np.minimum(self._ranges[0], self._positions), np.maximum(self._ranges[1], self._positions + 1)
        is_uncertain = ~(self._is_certain & self._has_known_position)
        return ~self._has_known_position | (_count_rows(is_uncertain, reach) > is_uncertain)

    def _bound_ranges(self, ranges: _Ranges, limits: _Ranges) -> _Ranges:
        """Move each end of `ranges` that is at a row without a known position to the same end of `limits`."""
        starts, ends = (
            np.where(self._has_known_position | (offset != 0), edge, limit)
            for offset, edge, limit in zip(self._offsets, ranges, limits, strict=True)
        )
        return starts, ends

    def find_unbounded_sums(self, name: str) -> np.ndarray:
        """Return the mask of the rows in which the bounds of `add_values` do not hold."""
        return self._find_undecided_frames() & (any(self._offsets) or name == "dense_rank")

    def add_values(self, name: str, vector: Vector) -> Vector:
        """Return a sum, count or rank. Bounds add linearly."""
        (start, end), positions = self._offsets, self._positions
        ranges = (self._ranges[0], self._peers[0]) if name in ("rank", "dense_rank") else self._ranges
        is_counted = positions == self._peers[0] if name == "dense_rank" else np.ones(len(positions), np.bool_)
        has_own_row = (start or 0) <= 0 <= (end or 0)

        def add_rows(values: np.ndarray, mask: np.ndarray, exists: np.ndarray, ranges: _Ranges) -> np.ndarray:
            """A cell matters only if its own row exists, so that row counts whatever `exists` and `ranges` say."""
            values, exists = widen_for_sum(np.where(mask, values, 0)), exists & is_counted
            lacks_own_row = has_own_row & ~(exists & (ranges[0] <= positions) & (positions < ranges[1]))
            with localcontext(DECIMAL_CONTEXT):
                return _reduce_ranges(np.add, np.where(exists, values, 0), ranges) + np.where(lacks_own_row, values, 0)

        def find_nulls(is_null: np.ndarray, exists: np.ndarray, ranges: _Ranges) -> np.ndarray:
            return (add_rows(np.ones_like(positions), ~is_null, exists, ranges) == 0) & (name == "sum")

        values = add_rows(vector.values, ~vector.is_null, self._is_likely, ranges)
        is_null = find_nulls(vector.is_null, self._is_likely, ranges)
        if vector.is_exact and self._is_certain.all() and self._has_known_position.all():
            return build_exact_vector(values, is_null)
        certain = self._is_certain, self._bound_ranges(ranges, (self._overlaps[1], self._overlaps[0]))
        possible = is_counted, self._bound_ranges(ranges, self._overlaps)
        low, high = (
            add_rows(bound, ~vector.is_always_null & widens, *possible)
            + add_rows(bound, ~vector.can_be_null & ~widens, *certain)
            for bound, widens in ((vector.low, vector.low < 0), (vector.high, vector.high > 0))
        )
        nulls = find_nulls(vector.can_be_null, *certain), find_nulls(vector.is_always_null, *possible)
        return Vector(values, is_null, np.minimum(low, values), np.maximum(high, values), *nulls)

    def select_rows(self, name: str, vector: Vector) -> tuple[pa.Array, np.ndarray]:
        """Return the row of each frame whose value is the result, and the mask of the rows in which that is open."""
        (starts, ends), is_unbounded = self._ranges, self._find_undecided_frames()
        if name in ("first_value", "last_value"):
            return pa.array(starts if name == "first_value" else ends - 1, mask=starts >= ends), is_unbounded
        is_estimate = ~vector.is_always_null & (vector.can_be_null | (vector.low != vector.high))
        if ((_count_rows(is_estimate, self._ranges) > 0) & (ends - starts > 1)).any():
            raise build_needs_exact_error(f"{name}() of several estimates has no interval at the stated confidence")
        order = np.argsort(vector.values)[:: 1 if name == "max" else -1]
        ranks = _reduce_ranges(np.maximum, np.where(vector.is_null, -1, np.argsort(order)), self._ranges, -1)
        return pa.array(np.where(ranks < 0, starts, order[ranks]), mask=starts >= ends), is_unbounded


def _remove_bounds(interval: Interval, is_unbounded: np.ndarray, sql_type: SqlType) -> Interval:
    if sql_type not in NUMBER_TYPES:
        raise build_needs_exact_error("the estimates do not decide which rows a window function reads")
    limits = (-np.inf, np.inf) if pa.types.is_floating(interval.low.type) else (None, None)
    low, high = (pc.if_else(is_unbounded, *pair) for pair in zip(limits, (interval.low, interval.high), strict=True))
    may_be_null = is_unbounded if interval.may_be_null is None else is_unbounded | interval.may_be_null
    return Interval(interval.estimate, low, high, may_be_null)


def _evaluate_window(call: Call, scan: WindowScan, frame: Frame) -> tuple[Interval, int]:
    name, operand, rows = call.parameter.name, call.arguments[0], _SortedRows(Window.from_call(call), frame)
    operands = evaluate_expression(operand, rows.frame)
    vector = load_interval(operands, operand.type)
    if name in ("first_value", "last_value", "min", "max"):
        indices, is_unbounded = rows.select_rows(name, vector)
        results = take_interval(operands, indices)
    else:
        totals = sum_numbers(vector, operand, add_rows := partial(rows.add_values, name))
        if scan.calls.index(call) in scan.float_total_indices:
            totals = widen_cancelled_rows(totals, vector, call, add_rows)
        results, is_unbounded = store_vector(totals, call.type), rows.find_unbounded_sums(name)
    if is_unbounded.any():
        results = _remove_bounds(results, is_unbounded, call.type)
    contender_count = max(rows.max_overlap_count, count_undecided_steps(operand, scan.source, operands, rows.frame))
    return take_interval(results, pa.array(np.argsort(rows.order))), contender_count


def append_windows(scan: WindowScan, frame: Frame) -> tuple[Frame, int]:
    """Also return the number of rows whose intervals must all hold for the bounds of one cell."""
    check_cell_count(frame.row_count, len(frame.columns) + len(scan.calls))
    columns, max_contender_count = list(frame.columns), 1
    for call in scan.calls:
        results, contender_count = _evaluate_window(call, scan, frame)
        max_contender_count = max(max_contender_count, contender_count)
        if not scan.get_column_measures(len(columns)):  # The result would have no columns for its bounds.
            require_exact(results, "a window function of group keys")
        columns.append(results)
    return replace(frame, columns=columns), max_contender_count
