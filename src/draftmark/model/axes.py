"""Cells: the part of a group's identity that comes from columns other than the group columns."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.arrow_arrays import build_validity, take_values, wrap_values
from draftmark.model.base_model import Model
from draftmark.model.columns import NULL_VALUE, ColumnSummary, get_time_index
from draftmark.model.integer_values import ROUNDING_STEP, is_rounding_safe
from draftmark.model.regions import ALL_VALUES, LOWEST_NUMBER, Box, RangeSet, ValueSet
from draftmark.schema import TableSchema
from draftmark.sql.aggregation import BucketKey, ColumnKey, GroupKey, NumericBucketKey, TimeBucketKey
from draftmark.sql.buckets import compute_bucket_edges
from draftmark.sql.time_buckets import MAX_BUCKET_COUNT
from draftmark.storage_types import StorageType


@dataclass(frozen=True)
class Axis:
    """The division of one column by its group keys. Text is divided by its dictionary, and has no `edges`."""

    size: int
    # The value of each group key at each position of the axis. Numbers lack the last position, which is NULL.
    labels: dict[GroupKey, pa.Array | np.ndarray]
    is_timestamp: bool = False
    edges: np.ndarray | None = None
    positions: np.ndarray | None = None  # The position of [edges[i], edges[i + 1]).


class Region(NamedTuple):
    """A box in the form that kernels take. Dimension 0 is time, and the others are in column order.

    Dimension d has the sorted ranges starts[d] to starts[d + 1]. A row's cell is the sum of its ranges' `cells`.
    """

    columns: np.ndarray
    starts: np.ndarray
    lows: np.ndarray
    highs: np.ndarray
    cells: np.ndarray


def build_unbounded_region(schema: TableSchema) -> Region:
    lows, highs = np.array([NULL_VALUE]), np.array([np.inf])
    return Region(np.array([get_time_index(schema)]), np.array([0, 1]), lows, highs, np.array([0]))


def _get_bucket_key(key: GroupKey, summary: ColumnSummary) -> BucketKey:
    if not isinstance(key, ColumnKey):
        return key
    if summary.type is StorageType.DOUBLE:
        raise DraftmarkError(
            ErrorCode.NEEDS_EXACT,
            f"grouping by the values of DOUBLE PRECISION column \"{key.column}\" needs mode 'exact'",
        )
    return (
        NumericBucketKey(key.column, 1) if summary.type is StorageType.BIGINT else TimeBucketKey(key.column, "fixed", 1)
    )


def _divide_column(key: BucketKey, summary: ColumnSummary, low: float, high: float) -> tuple[np.ndarray, np.ndarray]:
    """Return compute_bucket_edges, without the buckets between the extents of a timestamp column."""
    if summary.type is not StorageType.TIMESTAMP:
        return compute_bucket_edges(key, low, high)
    extents = [(max(first, low), min(last, high)) for first, last in summary.extents if first <= high and last >= low]
    starts, labels = [], []
    for first, last in extents or [(low, low)]:
        own_edges, own_labels = compute_bucket_edges(key, first, last)
        starts += [np.array([int(first) & -ROUNDING_STEP]), own_edges[1:-1]]
        labels.append(own_labels)
        is_too_fine = not all(map(is_rounding_safe, [*own_edges[1:-1][:2].tolist(), *own_edges[1:-1][-2:].tolist()]))
        if is_too_fine or sum(map(len, labels)) > MAX_BUCKET_COUNT:
            message = f"models cannot divide column \"{key.column}\" so finely; use wider buckets or mode 'exact'"
            raise DraftmarkError(ErrorCode.NEEDS_EXACT, message)
    return np.concatenate([*starts, own_edges[-1:]]), np.concatenate(labels)


def build_numeric_axis(keys: Sequence[GroupKey], summary: ColumnSummary, value_sets: Sequence[ValueSet]) -> Axis:
    """Divide the part of a column that `value_sets` can match. The last position is NULL."""
    numbers = RangeSet([(summary.minimum, math.nextafter(summary.maximum, math.inf))])
    ranges = [pair for values in value_sets if isinstance(values, RangeSet) for pair in (values & numbers).ranges]
    low, high = min((pair[0] for pair in ranges), default=0.0), max((pair[1] for pair in ranges), default=0.0)
    high = max(low, min(high, summary.maximum))
    if summary.type is not StorageType.DOUBLE:
        low, high = int(low), min(int(high) + (ROUNDING_STEP - 1) * summary.is_rounded, 2**63 - 2)
    divisions = [_divide_column(_get_bucket_key(key, summary), summary, low, high) for key in keys]
    if len(divisions) == 1:
        (edges, values), positions = divisions[0], np.arange(len(divisions[0][1]))
        if np.count_nonzero(values[1:] <= values[:-1]):
            values, positions = np.unique(values, return_inverse=True)
        distinct = values[None]
    else:
        edges = np.unique(np.concatenate([key_edges for key_edges, _ in divisions]))
        labels = [labels[np.searchsorted(key_edges[1:-1], edges[:-1], "right")] for key_edges, labels in divisions]
        distinct, positions = np.unique(np.array(labels), axis=1, return_inverse=True)
    size = distinct.shape[1] + 1
    all_edges, all_positions = np.empty(len(edges) + 1), np.empty(len(edges), np.int64)
    all_edges[0], all_edges[1], all_edges[2:-1], all_edges[-1] = NULL_VALUE, LOWEST_NUMBER, edges[1:-1], np.inf
    all_positions[0], all_positions[1:] = size - 1, positions
    is_timestamp = summary.type is StorageType.TIMESTAMP
    return Axis(size, dict(zip(keys, distinct, strict=True)), is_timestamp, all_edges, all_positions)


_Ranges = tuple[list[float], list[float], list[int]]


def _divide_ranges(values: RangeSet, axis: Axis | None, stride: int) -> _Ranges:
    if axis is None:
        return [low for low, _ in values.ranges], [high for _, high in values.ranges], [0] * len(values.ranges)
    assert axis.edges is not None and axis.positions is not None
    lows: list[float] = []
    highs: list[float] = []
    cells: list[int] = []
    edges: Any = axis.edges.data
    for low, high in values.ranges:
        first, last = bisect_right(edges, low) - 1, bisect_left(edges, high)
        if first < last:
            inner_edges = edges[first + 1 : last].tolist()
            lows += [low, *inner_edges]
            highs += [*inner_edges, high]
            cells += (axis.positions[first:last] * stride).tolist()
    return lows, highs, cells


def _list_text_ranges(positions: Sequence[int], mask: np.ndarray | None, stride: int) -> _Ranges:
    """`positions` holds the dictionary position of NULL, then of each of a model's codes."""
    lows: list[float] = []
    highs: list[float] = []
    cells: list[int] = []
    for code, position in enumerate(positions, -1):
        if mask is None or mask[position]:
            if code > 0 and highs and highs[-1] == code and cells[-1] == position * stride:
                highs[-1] += 1
            else:
                lows.append(code if code >= 0 else NULL_VALUE)
                highs.append(code + 1 if code >= 0 else LOWEST_NUMBER)
                cells.append(position * stride)
    return lows, highs, cells


class CellSpace:
    """The product of a query's axes. `text_positions` gives the dictionary position of each listed text value."""

    def __init__(
        self, axes: dict[str, Axis], column_names: list[str], time_column: str | None, text_positions: dict[str, dict]
    ) -> None:
        self._axes = axes
        self._column_names = column_names
        self._time_column = time_column or ""
        self._text_positions = text_positions
        self._strides = {}
        self.cell_count = 1
        for column, axis in axes.items():
            self._strides[column] = self.cell_count
            self.cell_count *= axis.size

    def get_labels(self, key: GroupKey, cells: np.ndarray) -> pa.Array:
        axis = self._axes[key.column]
        labels = axis.labels[key]
        positions = cells // self._strides[key.column] % axis.size if len(self._axes) > 1 else cells
        if not isinstance(labels, np.ndarray):
            return take_values(labels, positions)
        value_type = pa.timestamp("us") if axis.is_timestamp and isinstance(key, ColumnKey) else pa.int64()
        return wrap_values(labels.take(positions, mode="clip"), value_type, build_validity(positions < len(labels)))

    def build_regions(self, box: Box, models: Sequence[Model]) -> list[Region | None]:
        """Return `box`, which has no group column, in each model's terms; None where it matches no row."""
        names = (box.keys() | self._axes.keys()) - {self._time_column}
        columns = sorted(self._column_names.index(name) for name in names)
        regions: dict[tuple, Region | None] = {}
        signatures = [tuple(model.text_orders[index : index + 1] for index in columns) for model in models]
        for model, signature in zip(models, signatures, strict=True):
            if signature not in regions:
                regions[signature] = self._build_region(box, columns, model)
        return [regions[signature] for signature in signatures]

    def _list_ranges(self, box: Box, name: str, text_order: tuple[str, ...]) -> _Ranges:
        values, stride = box.get(name), self._strides.get(name, 0)
        if name in self._text_positions:
            assert not isinstance(values, RangeSet)
            positions = self._text_positions[name]
            return _list_text_ranges([positions[text] for text in (None, *text_order)], values, stride)
        assert not isinstance(values, np.ndarray)
        return _divide_ranges(values or ALL_VALUES, self._axes.get(name), stride)

    def _build_region(self, box: Box, columns: list[int], model: Model) -> Region | None:
        lows, highs, cells = self._list_ranges(box, self._time_column, ())
        kept_columns = [self._column_names.index(self._time_column) if self._time_column else -1]
        starts = [0, len(lows)]
        for index in columns:
            is_stored = index < len(model.summaries)
            ranges = self._list_ranges(box, self._column_names[index], model.text_orders[index] if is_stored else ())
            if not ranges[0] or (not is_stored and ranges[0][0] != NULL_VALUE):
                return None
            if is_stored:
                lows, highs, cells = lows + ranges[0], highs + ranges[1], cells + ranges[2]
                kept_columns.append(index)
                starts.append(len(lows))
            else:  # The column was added later, so every row is NULL in it.
                cells[: starts[1]] = [cell + ranges[2][0] for cell in cells[: starts[1]]]
        edges = np.array(lows, np.float64), np.array(highs, np.float64)
        return Region(np.array(kept_columns), np.array(starts), *edges, np.array(cells, np.int64))
