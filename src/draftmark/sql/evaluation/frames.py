"""Intermediate results."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.arrays.table_sizes import measure_taken_texts
from draftmark.concurrency.query_budget import charge_bytes
from draftmark.sql.aggregation import Interval
from draftmark.sql.arrays import convert_to_numpy
from draftmark.sql.evaluation.frame_types import FRAME_TYPES, conform_array, unify_array_types
from draftmark.sql.expressions import SqlType


@dataclass(slots=True)
class Frame:
    """Rows of estimates. In a column without uncertainty, the estimate and its bounds may be one object.

    A model lists every group that may hold a row. `is_likely` marks the rows that exist according to the estimates,
    and `is_certain` those that exist according to the lower bounds. None stands for all rows. Both account for
    conditions such as HAVING. `has_rows` does not: it marks the groups that certainly hold a matching row.
    `is_selected` accounts only for them: it marks the rows that a result would list, whether or not they may be empty.
    """

    columns: list[Interval]
    row_count: int
    is_likely: np.ndarray | None = None
    is_certain: np.ndarray | None = None
    has_rows: np.ndarray | None = None
    is_selected: np.ndarray | None = None
    group_ids: np.ndarray | None = None  # Only if the request asks for them.

    @property
    def masks(self) -> tuple[np.ndarray | None, np.ndarray | None, np.ndarray | None, np.ndarray | None]:
        return self.is_likely, self.is_certain, self.has_rows, self.is_selected

    @property
    def is_exact(self) -> bool:
        return all(map(is_exact_interval, self.columns)) and (self.has_rows is None or bool(self.has_rows.all()))

    def take_rows(
        self, indices: np.ndarray, column_indices: frozenset[int] | None = None, are_distinct: bool = False
    ) -> "Frame":
        """Select rows. With `column_indices`, only those columns are valid in the result."""
        arrow_indices = pa.array(indices)
        columns = [
            take_interval(column, arrow_indices, are_distinct)
            if column_indices is None or index in column_indices
            else column
            for index, column in enumerate(self.columns)
        ]
        arrays = [None if array is None else array[indices] for array in (*self.masks, self.group_ids)]
        return Frame(columns, len(indices), *arrays)

    def slice_rows(self, start: int, stop: int, column_indices: Iterable[int]) -> "Frame":
        """Select a range of rows without copying. Only the columns with `column_indices` are valid in the result."""
        columns = self.columns.copy()
        for index in column_indices:
            columns[index] = _slice_interval(columns[index], slice(start, stop))
        arrays = [None if array is None else array[start:stop] for array in (*self.masks, self.group_ids)]
        return Frame(columns, stop - start, *arrays)


@dataclass(frozen=True, eq=False)
class LookupTable:
    """The result of a subquery. Its first `key_count` columns are exact, unique together, and never NULL."""

    frame: Frame
    key_count: int
    has_null_key: bool = False  # Whether the subquery had rows with a NULL key, which `frame` omits.
    # The row of each key, once `table_lookups` has indexed it, by the SQL types of the keys.
    row_indices: dict[tuple[SqlType, ...], dict[Any, int] | None] = field(default_factory=dict)

    @property
    def keys(self) -> list[pa.Array]:
        return [column.estimate for column in self.frame.columns[: self.key_count]]


def build_exact_interval(values: pa.Array) -> Interval:
    return Interval(values, values, values)


def is_exact_interval(interval: Interval) -> bool:
    return interval.low is interval.estimate and interval.high is interval.estimate and interval.may_be_null is None


def _slice_interval(interval: Interval, rows: slice) -> Interval:
    if is_exact_interval(interval):
        return build_exact_interval(interval.estimate[rows])
    may_be_null = None if interval.may_be_null is None else interval.may_be_null[rows]
    return Interval(interval.estimate[rows], interval.low[rows], interval.high[rows], may_be_null)


def take_interval(interval: Interval, indices: pa.Array, are_distinct: bool = False) -> Interval:
    parts = [interval.estimate] if is_exact_interval(interval) else [interval.estimate, interval.low, interval.high]
    may_copy_texts = not are_distinct and pa.types.is_string(parts[0].type)
    for part in parts if may_copy_texts else ():  # Repeated indices make copies of a text.
        charge_bytes(max(measure_taken_texts(part, indices) - part.nbytes, 0), "the texts")
    parts = [pc.call_function("array_take", [part, indices]) for part in parts]
    may_be_null = interval.may_be_null
    if may_be_null is not None:
        may_be_null = np.append(may_be_null, False)[
            convert_to_numpy(indices.fill_null(-1) if indices.null_count else indices)
        ]
    return build_exact_interval(parts[0]) if len(parts) == 1 else Interval(parts[0], parts[1], parts[2], may_be_null)


def conform_interval(interval: Interval, sql_type: SqlType) -> Interval:
    if interval.estimate.type == interval.low.type == interval.high.type == FRAME_TYPES[sql_type]:
        return interval
    estimate = conform_array(interval.estimate, sql_type)
    if is_exact_interval(interval):
        return build_exact_interval(estimate)
    return Interval(
        estimate,
        conform_array(interval.low, sql_type, "floor"),
        conform_array(interval.high, sql_type, "ceil"),
        interval.may_be_null,
    )


def concatenate_intervals(
    intervals: Sequence[Interval], unify_types: Callable[[list[pa.Array]], list[pa.Array]] = unify_array_types
) -> Interval:
    parts = zip(*((interval.estimate, interval.low, interval.high) for interval in intervals), strict=True)
    arrays = (pa.concat_arrays(unify_types(list(part))) for part in parts)
    if all(map(is_exact_interval, intervals)):
        return build_exact_interval(next(arrays))
    estimate, low, high = arrays
    masks, row_counts = [item.may_be_null for item in intervals], [len(item.estimate) for item in intervals]
    return Interval(estimate, low, high, concatenate_masks(masks, row_counts, False))


def concatenate_frames(frames: list[Frame]) -> Frame:
    if len(frames) == 1:
        return frames[0]
    columns = list(map(concatenate_intervals, zip(*(frame.columns for frame in frames), strict=True)))
    row_counts = [frame.row_count for frame in frames]
    masks = zip(*(frame.masks for frame in frames), strict=True)
    is_likely, is_certain, has_rows, is_selected = (concatenate_masks(parts, row_counts, True) for parts in masks)
    id_arrays = [frame.group_ids for frame in frames if frame.group_ids is not None]
    group_ids = np.concatenate(id_arrays) if len(id_arrays) == len(frames) else None
    return Frame(columns, sum(row_counts), is_likely, is_certain, has_rows, is_selected, group_ids)


def concatenate_masks(masks: Sequence[np.ndarray | None], row_counts: list[int], default: bool) -> np.ndarray | None:
    """A mask that is None has `default` in every row."""
    if all(mask is None for mask in masks):
        return None
    parts = zip(masks, row_counts, strict=True)
    return np.concatenate([np.full(row_count, default) if mask is None else mask for mask, row_count in parts])


def fill_mask(mask: np.ndarray | None, row_count: int) -> np.ndarray:
    return np.ones(row_count, dtype=np.bool_) if mask is None else mask
