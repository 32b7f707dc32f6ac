"""Selection of a frame's rows by HAVING, ORDER BY, LIMIT and OFFSET. All of them act on the estimates."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.sql.arrays import convert_to_numpy, get_null_mask
from draftmark.sql.evaluation.evaluator import evaluate_condition
from draftmark.sql.evaluation.frames import Frame, fill_mask
from draftmark.sql.execution.precision import NATIVE_NUMBER_TYPES
from draftmark.sql.execution.scaled_cells import evaluate_column
from draftmark.sql.expressions import TRUE, SortKey
from draftmark.sql.planning.plan import Stage, collect_slot_indices

# Each sort column, with whether it is descending.
_SortColumns = list[tuple[pa.Array, bool]]


class FilteredFrame(NamedTuple):
    source: Frame
    frame: Frame  # `source` with the condition applied to its existence masks.
    indices: np.ndarray | None  # The selected rows in order, or None for all rows.
    skipped_indices: np.ndarray = np.arange(0)  # The rows that OFFSET skips, in order.
    # The masks of the rows that may pass the condition, if there is one, and of those that certainly do.
    can_pass: np.ndarray | None = None
    must_pass: np.ndarray = np.zeros(0, np.bool_)


def _evaluate_sort_columns(sort_keys: tuple[SortKey, ...], frame: Frame) -> _SortColumns:
    columns: _SortColumns = []
    for expression, is_descending, is_nulls_first in sort_keys:
        values = evaluate_column(expression, frame).estimate
        if values.null_count and is_nulls_first:
            columns.append((values.is_null(), True))
        columns.append((values, is_descending))
    return columns


def _presort_rows(columns: _SortColumns, indices: np.ndarray, row_count: int) -> tuple[np.ndarray, bool]:
    """Sort by a numeric first column, keeping a superset of the first `row_count` rows. Also say if that is final."""
    values, is_descending = columns[0]
    if values.type not in NATIVE_NUMBER_TYPES:
        return indices, False
    if values.null_count:  # NULLs are last in the first column, so they matter only if the numbers are too few.
        if len(valid_indices := indices[~get_null_mask(values)[indices]]) < row_count:
            return indices, False
        indices = valid_indices
    numbers = convert_to_numpy(values)
    numbers = numbers if len(indices) == len(numbers) else numbers[indices]
    if 0 < 4 * row_count < len(indices):
        rank = len(numbers) - row_count if is_descending else row_count - 1
        threshold = np.partition(numbers, rank)[rank]
        kept = (numbers >= threshold if is_descending else numbers <= threshold).nonzero()[0]
        indices, numbers = indices[kept], numbers[kept]
    order = numbers.argsort()[:: -1 if is_descending else 1]
    if len(columns) > 1 or values.null_count:
        numbers = numbers[order]
        if (numbers[1:] == numbers[:-1]).any():
            return indices, False
    return indices[order], True


def _sort_rows(columns: _SortColumns, indices: np.ndarray, row_count: int) -> np.ndarray:
    """Return the first `row_count` of the increasing `indices`, in sorted order."""
    if not columns or len(indices) < 2:
        return indices[:row_count]
    indices, is_sorted = _presort_rows(columns, indices, row_count)
    if is_sorted:
        return indices[:row_count]
    arrays = [values if len(values) == len(indices) else values.take(pa.array(indices)) for values, _ in columns]
    orders = ["descending" if is_descending else "ascending" for _, is_descending in columns]
    if len(arrays) == 1:
        order = pc.array_sort_indices(arrays[0], order=orders[0])
    else:
        names = [str(index) for index in range(len(arrays))]
        order = pc.sort_indices(pa.record_batch(arrays, names=names), sort_keys=list(zip(names, orders, strict=True)))
    return indices[convert_to_numpy(order)[:row_count]]


def sort_frame(sort_keys: tuple[SortKey, ...], frame: Frame, row_count: int) -> np.ndarray:
    """Return the indices of the first `row_count` rows, by their estimates."""
    return _sort_rows(_evaluate_sort_columns(sort_keys, frame), np.arange(frame.row_count), row_count)


def _choose_rows(stage: Stage, frame: Frame) -> np.ndarray:
    """Return the rows that OFFSET skips, then those that LIMIT keeps."""
    end = frame.row_count if stage.limit is None else stage.offset + stage.limit
    columns = _evaluate_sort_columns(stage.sort_keys, frame)
    if end >= frame.row_count or frame.is_likely is None:
        indices = np.arange(frame.row_count)
    else:  # A group that is probably empty is selected only if the others do not fill the limit.
        indices = frame.is_likely.nonzero()[0]
        if len(indices) < end:
            indices = np.union1d(indices, _sort_rows(columns, np.flatnonzero(~frame.is_likely), end - len(indices)))
    return _sort_rows(columns, indices, end)


def select_rows(stage: Stage, frame: Frame, keeps_possible_rows: bool) -> FilteredFrame:
    """With `keeps_possible_rows`, a row stays unless the condition is certainly false, so that a count has bounds."""
    source = frame
    if stage.offset and frame.is_certain is not None and not frame.is_certain.all():
        frame = replace(frame, is_certain=np.zeros(frame.row_count, dtype=np.bool_))
    is_ordered = bool(stage.sort_keys) or stage.limit is not None or stage.offset > 0
    if stage.condition == TRUE:
        if not is_ordered:
            return FilteredFrame(source, frame, None)
        indices, outcomes = _choose_rows(stage, frame), []
    else:
        is_true, is_always_true, can_pass = evaluate_condition(stage.condition, frame)
        is_likely, is_certain, _, is_selected = (fill_mask(mask, frame.row_count) for mask in frame.masks)
        frame = replace(
            frame,
            is_likely=is_likely & is_true,
            is_certain=is_certain & is_always_true,
            is_selected=is_selected & is_true,
        )
        indices, outcomes = np.flatnonzero(can_pass if keeps_possible_rows else is_true), [can_pass, is_always_true]
        if is_ordered:
            slot_indices = collect_slot_indices(key.expression for key in stage.sort_keys)
            indices = indices[_choose_rows(stage, frame.take_rows(indices, slot_indices))]
    return FilteredFrame(source, frame, indices[stage.offset :], indices[: stage.offset], *outcomes)
