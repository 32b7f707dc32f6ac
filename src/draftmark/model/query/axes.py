"""Divides a numeric or timestamp column into the buckets of its group keys."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.columns import LOWEST_NUMBER, NULL_VALUE, ColumnSummary
from draftmark.model.integer_values import ROUNDING_STEP, is_rounding_safe
from draftmark.model.query.arrow_arrays import build_validity, wrap_values
from draftmark.model.query.regions import RangeSet, ValueSet
from draftmark.sql.aggregation import BucketKey, ColumnKey, GroupKey, NumericBucketKey, TimeBucketKey
from draftmark.sql.evaluation.buckets import compute_bucket_edges
from draftmark.sql.evaluation.time_buckets import MAX_BUCKET_COUNT
from draftmark.storage_types import StorageType


@dataclass(frozen=True)
class Axis:
    """The division of a numeric or timestamp column by its group keys. The last position is NULL."""

    size: int
    labels: dict[GroupKey, np.ndarray]  # The value of each group key at each position but the last.
    is_timestamp: bool
    edges: np.ndarray
    positions: np.ndarray  # The position of [edges[i], edges[i + 1]).

    def get_labels(self, key: GroupKey, positions: np.ndarray) -> pa.Array:
        labels = self.labels[key]
        value_type = pa.timestamp("us") if self.is_timestamp and isinstance(key, ColumnKey) else pa.int64()
        return wrap_values(labels.take(positions, mode="clip"), value_type, build_validity(positions < len(labels)))

    def find_positions(self, values: np.ndarray) -> np.ndarray:
        return self.positions.take(self.edges.searchsorted(values, "right") - 1)

    def list_positions(self, values: RangeSet) -> np.ndarray:
        """Return the distinct positions that `values` overlap."""
        spans = [
            self.positions[self.edges.searchsorted(low, "right") - 1 : self.edges.searchsorted(high)]
            for low, high in values.ranges
        ]
        return np.unique(np.concatenate(spans))

    def get_values(self, position: int) -> RangeSet:
        indices = np.flatnonzero(self.positions == position)
        return RangeSet(list(zip(self.edges[indices].tolist(), self.edges[indices + 1].tolist(), strict=True)))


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
