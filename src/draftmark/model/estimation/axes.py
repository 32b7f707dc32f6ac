"""An axis numbers the groups of one column. Position 0 is NULL."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.catalog.storage_types import StorageType
from draftmark.model.estimation.answers import wrap_values
from draftmark.model.estimation.conditions import Conditions, intersect_ranges, merge_ranges
from draftmark.model.estimation.filters import ValueSet
from draftmark.model.estimation.packed_columns import MAX_ORDINAL, MIN_ORDINAL, convert_to_ordinals
from draftmark.model.estimation.sample_layout import SampleRows
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.model.jit import compile_kernel
from draftmark.sql.aggregation import ColumnKey, GroupKey, NumericBucketKey, TimeBucketKey, TimeFieldKey
from draftmark.sql.arrays import flip_negative_bits
from draftmark.sql.evaluation.buckets import compute_bucket_edges
from draftmark.sql.evaluation.time_buckets import check_bucket_count, compute_time_edges
from draftmark.sql.expressions import build_needs_exact_error

MAX_DENSE_VALUE_COUNT = 2048  # An integer column with more possible values is an identifier, unless they are a tail.
_MAX_TAIL_SHARE = 0.05
_MIN_TAIL_BIN_SPAN = 8
_ALL_ORDINALS = np.array([[MIN_ORDINAL, MAX_ORDINAL]])
_END_OFFSETS = np.array([0, 1])  # From a closed range to a half-open one.
_ARRAY_TAKE = pc.get_function("array_take")  # The wrappers of `Array.take` cost more than copying a few labels.


def convert_from_ordinals(ordinals: np.ndarray, is_double: bool) -> np.ndarray:
    return flip_negative_bits(ordinals).view(np.float64) if is_double else ordinals


def list_occupied_bins(stored: StoredSynopsis, name: str) -> tuple[np.ndarray, np.ndarray]:
    """Return sorted, disjoint, closed ranges of ordinals that hold all values of a number, and their row counts."""
    if name == stored.schema.time_column:
        times, earlier_counts = (each.reshape(-1, 2) for each in stored.time_profile)
        ranges, row_counts = times - [0, 1], np.diff(earlier_counts)[:, 0]
    elif bins := stored.bins.get(name):
        ranges, row_counts = np.column_stack([bins.minimums, bins.maximums])[1:], bins.row_counts[1:]
    else:
        ranges, row_counts = np.empty((0, 2), np.int64), np.empty(0)
    return ranges[row_counts > 0], row_counts[row_counts > 0]


def count_nulls(stored: StoredSynopsis, name: str) -> float:
    return float(stored.bins[name].row_counts[0] if name in stored.bins else stored.row_count)


def _unite_bins(view: SynopsisView, name: str) -> np.ndarray:
    return merge_ranges(np.concatenate([list_occupied_bins(stored, name)[0] for stored in view.synopses]))


def _get_condition_ranges(view: SynopsisView, conditions: Conditions, name: str) -> np.ndarray:
    if name == view.schema.time_column:
        return conditions.time_ranges - _END_OFFSETS
    return conditions.numbers[name].ranges if name in conditions.numbers else _ALL_ORDINALS


def get_passing_ranges(view: SynopsisView, conditions: Conditions, name: str, ranges: np.ndarray) -> np.ndarray:
    return intersect_ranges(_get_condition_ranges(view, conditions, name), ranges)[0]


@compile_kernel
def _cut_subranges(subranges: np.ndarray, starts: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the parts of `subranges` between the ascending `starts`, and [(subrange index, start index), part]."""
    parts, owners = (
        np.empty((len(subranges) + len(starts), 2), np.int64),
        np.empty((2, len(subranges) + len(starts)), np.int64),
    )
    count = index = 0
    for subrange in range(len(subranges)):
        low, high = subranges[subrange, 0], subranges[subrange, 1]
        while True:
            while index + 1 < len(starts) and starts[index + 1] <= low:
                index += 1
            is_last = index + 1 >= len(starts) or starts[index + 1] > high
            parts[count, 0], parts[count, 1] = low, high if is_last else starts[index + 1] - 1
            owners[0, count], owners[1, count], count = subrange, index, count + 1
            if is_last:
                break
            low = starts[index + 1]
    return parts[:count], owners[:, :count]


@compile_kernel
def _number_subranges(
    subranges: np.ndarray, labels: np.ndarray, sorted_labels: np.ndarray, passing: np.ndarray
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the subranges, their positions by the ranks of their `labels`, and the index of a label for each rank.

    It joins the subranges of a position within each range of `passing`: a bucket that two share is no control.
    """
    distinct_count = count = range_index = 0
    for label in sorted_labels:
        if distinct_count == 0 or label != sorted_labels[distinct_count - 1]:
            sorted_labels[distinct_count], distinct_count = label, distinct_count + 1
    joined, positions = np.empty_like(subranges), np.empty(len(subranges), np.int64)
    label_indices = np.empty(distinct_count, np.int64)
    for index, label in enumerate(labels):
        rank, previous_range = np.searchsorted(sorted_labels[:distinct_count], label), range_index
        while passing[range_index, 1] < subranges[index, 0]:
            range_index += 1
        if count == 0 or positions[count - 1] != rank + 1 or range_index != previous_range:
            joined[count, 0], positions[count], count = subranges[index, 0], rank + 1, count + 1
        joined[count - 1, 1], label_indices[rank] = subranges[index, 1], index
    return joined[:count], positions[:count], label_indices


class CategoryAxis:
    """Positions are the codes of the view's dictionary."""

    def __init__(self, view: SynopsisView, name: str, keys: Sequence[GroupKey]) -> None:
        if any(type(key) is not ColumnKey for key in keys):
            raise build_needs_exact_error(f'models do not divide group column "{name}" into buckets')
        self._view, self.name, self._dictionary = view, name, view.get_dictionary(name)
        self.size = self._dictionary.count_values()

    def count_rows(self, index: int, conditions: Conditions) -> np.ndarray:
        """Return at least the rows of the synopsis `index` that pass `conditions`, by position."""
        row_counts = self._view.synopses[index].count_rows_by_code(self.name)
        row_counts = np.bincount(self._dictionary.code_maps[index], row_counts, self.size)
        return row_counts * conditions.code_masks.get(self.name, True)

    def restrict_conditions(self, conditions: Conditions, position: int) -> Conditions:
        """`position` must pass `conditions`. Their `hull` does not change."""
        return conditions._replace(code_masks=conditions.code_masks | {self.name: np.arange(self.size) == position})

    def find_positions(self, index: int, rows: SampleRows, row_indices: np.ndarray) -> np.ndarray:
        return self._dictionary.code_maps[index].take(rows.columns[self.name].codes.take(row_indices))

    def build_labels(self, key: GroupKey, positions: np.ndarray) -> pa.Array:
        if len(parts := self._dictionary.parts) > 1:
            return self._dictionary.take_values(positions)
        return _ARRAY_TAKE.call([parts[0], wrap_values(np.ascontiguousarray(positions, np.int64))])


class NumberAxis:
    """`subranges` are sorted, disjoint, closed ranges of ordinals with all passing values. Each has one position."""

    def __init__(self, view: SynopsisView, name: str, keys: Sequence[GroupKey], conditions: Conditions) -> None:
        self._view, self.name, self._type = view, name, view.schema.get_column(name).storage_type
        passing = np.array(_get_condition_ranges(view, conditions, name), order="C")
        labels: list[np.ndarray] = []
        self.subranges, _ = intersect_ranges(passing, view.get_shared(_unite_bins, name))
        for key in keys:
            starts, own_labels = self._divide_subranges(key)
            self.subranges, (subrange_indices, start_indices) = _cut_subranges(self.subranges, np.array(starts))
            labels = [*(each[subrange_indices] for each in labels), own_labels[start_indices]]
        ranked = labels[0] if len(keys) == 1 else np.unique(labels, return_inverse=True, axis=1)[1].ravel()
        self.subranges, self.positions, indices = _number_subranges(self.subranges, ranked, np.sort(ranked), passing)
        self._labels = {key: each[indices] for key, each in zip(keys, labels, strict=True)}
        self.size = len(indices) + 1

    def _divide_subranges(self, key: GroupKey) -> tuple[np.ndarray, np.ndarray]:
        """Return ascending ordinals at which the label of `key` changes, and the labels."""
        if not len(subranges := self.subranges):
            return subranges[:, 0], subranges[:, 0]
        if isinstance(key, ColumnKey):
            key = self._convert_column_key()
        if isinstance(key, TimeBucketKey | TimeFieldKey):
            edges, labels = compute_time_edges(key, subranges[:, 0], subranges[:, 1] + 1)
        elif key == NumericBucketKey(self.name, 1) and not self._is_double:
            check_bucket_count(key, int((spans := _measure_spans(subranges)).sum()))
            counts = spans.astype(np.int64)  # The subranges may be far apart.
            values = (subranges[:, 0] - counts.cumsum() + counts).repeat(counts) + np.arange(counts.sum())
            return values, values
        else:
            bounds = convert_from_ordinals(subranges[[0, -1], [0, 1]], self._is_double)
            edges, labels = compute_bucket_edges(key, *bounds.tolist())
        return np.append(subranges[0, 0], convert_to_ordinals(edges[1:-1])), labels

    @property
    def _is_double(self) -> bool:
        return self._type is StorageType.DOUBLE

    def _convert_column_key(self) -> TimeBucketKey | NumericBucketKey:
        if self._is_double:
            raise build_needs_exact_error(f'models do not group by the values of DOUBLE PRECISION column "{self.name}"')
        if self._type is StorageType.TIMESTAMP:
            return TimeBucketKey(self.name, "fixed", 1)
        if _measure_spans(self.subranges).sum() > MAX_DENSE_VALUE_COUNT:
            all_bins = [list_occupied_bins(stored, self.name) for stored in self._view.synopses]
            tail_count = sum(counts @ (_measure_spans(bins) > _MIN_TAIL_BIN_SPAN) for bins, counts in all_bins)
            if tail_count > _MAX_TAIL_SHARE * self._view.row_count:
                raise build_needs_exact_error(
                    f'column "{self.name}" is not a group column, and has too many distinct values for models to '
                    "group by it"
                )
        return NumericBucketKey(self.name, 1)

    def count_rows(self, index: int, conditions: Conditions) -> np.ndarray:
        stored = self._view.synopses[index]
        bins, row_counts = list_occupied_bins(stored, self.name)
        subranges = get_passing_ranges(self._view, conditions, self.name, self.subranges)
        overlaps, bin_indices = intersect_ranges(subranges, bins)
        counts = np.bincount(self.locate_ordinals(overlaps[:, 0]), row_counts[bin_indices], self.size)
        return np.append(count_nulls(stored, self.name) * (not conditions.excludes_null(self.name)), counts[1:])

    def restrict_conditions(self, conditions: Conditions, position: int) -> Conditions:
        ranges = get_passing_ranges(self._view, conditions, self.name, self.subranges[self.positions == position])
        return conditions._replace(numbers=conditions.numbers | {self.name: ValueSet(ranges, position == 0)})

    def locate_ordinals(self, ordinals: np.ndarray) -> np.ndarray:
        """Return the positions of `ordinals`, which must be in `subranges`."""
        return np.append(self.positions, 0).take(self.subranges[:, 1].searchsorted(ordinals))

    def find_positions(self, index: int, rows: SampleRows, row_indices: np.ndarray) -> np.ndarray:
        """The rows must pass the conditions."""
        if self.name == self._view.schema.time_column:
            return self.locate_ordinals(rows.decode_times(row_indices))
        values, is_null = rows.columns[self.name].decode_values(row_indices)
        return self.locate_ordinals(convert_to_ordinals(values)) * ~is_null

    def find_limits(self) -> np.ndarray:
        """Return [(low, high), position] of the column's values."""
        limits = np.repeat([np.inf, -np.inf], self.size).reshape(2, -1)
        lows, highs = convert_from_ordinals(self.subranges, self._is_double).T
        np.minimum.at(limits[0], self.positions, lows)
        np.maximum.at(limits[1], self.positions, highs)
        return limits

    def build_labels(self, key: GroupKey, positions: np.ndarray) -> pa.Array:
        is_timestamp = type(key) is ColumnKey and self._type is StorageType.TIMESTAMP
        labels = np.append(0, self._labels[key]).take(positions)
        array = wrap_values(labels, None if self.name == self._view.schema.time_column else positions != 0)
        return array.view(pa.timestamp("us")) if is_timestamp else array


def _measure_spans(ranges: np.ndarray) -> np.ndarray:
    return (ranges[:, 1] - ranges[:, 0]).view(np.uint64) + 1.0


Axis = CategoryAxis | NumberAxis
