"""Applies a query's filter and group keys to the cells of a rollup, whose rows share the values of its dimensions."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.scan.predicates import collect_columns, match_rows
from draftmark.sql.aggregation import And, ColumnKey, GroupKey, Or, Predicate, RangeCondition
from draftmark.sql.arrays import convert_to_numpy, get_null_mask
from draftmark.sql.evaluation.buckets import compute_bucket_edges, compute_bucket_labels


class Cells(NamedTuple):
    columns: dict[str, pa.Array]
    time_ranges: np.ndarray  # [cell, (first, last)]: limits on the times of its rows.


def _list_time_edges(predicate: Predicate, time_column: str | None) -> list[int] | None:
    """Return the times at which the result of `predicate` can change, or None if an expression hides them."""
    if time_column not in collect_columns(predicate):
        return []
    if isinstance(predicate, RangeCondition):
        return [int(edge) for pair in predicate.ranges for edge in pair if edge is not None]
    if not isinstance(predicate, And | Or):
        return None
    parts = [_list_time_edges(operand, time_column) for operand in predicate.operands]
    return None if None in parts else [edge for part in parts for edge in part or ()]


def _cuts_range(edges: Sequence[int] | np.ndarray, time_ranges: np.ndarray) -> bool:
    return bool(np.diff(np.searchsorted(np.sort(np.array(edges, np.int64)), time_ranges, "right")).any())


def _compute_key(key: GroupKey, values: pa.Array) -> pa.Array:
    if isinstance(key, ColumnKey):
        return values
    is_null, labels = get_null_mask(values), np.zeros(len(values), np.int64)
    if not is_null.all():
        labels[~is_null] = compute_bucket_labels(key, convert_to_numpy(values)[~is_null])
    return pa.array(labels, mask=is_null)


def select_cells(
    cells: Cells, time_column: str | None, predicate: Predicate, group_keys: Sequence[GroupKey]
) -> tuple[np.ndarray, list[pa.Array]] | None:
    """Return the indices and group keys of the matching cells, or None if the query tells apart the rows of a cell."""
    names = collect_columns(predicate) | {key.column for key in group_keys}
    edges, time_ranges = _list_time_edges(predicate, time_column), cells.time_ranges
    if not names <= {*cells.columns, time_column} or edges is None or _cuts_range(edges, time_ranges):
        return None
    columns = cells.columns | {time_column or "": pa.array(time_ranges[:, 0], pa.timestamp("us"))}
    indices = np.flatnonzero(match_rows(predicate, pa.table(columns)) if len(time_ranges) else ())
    time_ranges = time_ranges[indices]
    for key in group_keys:
        if key.column == time_column and len(indices):
            limits = int(time_ranges.min()), int(time_ranges.max())
            if isinstance(key, ColumnKey) or np.diff(compute_bucket_labels(key, time_ranges.ravel()))[::2].any():
                return None
            if _cuts_range(compute_bucket_edges(key, *limits)[0][1:-1], time_ranges):  # A label can recur in a cell.
                return None
    return indices, [_compute_key(key, columns[key.column].take(indices)) for key in group_keys]
