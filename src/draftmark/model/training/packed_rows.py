"""Encoded rows in time order, each in one record, so that summing them by key costs one cache miss a row."""

from typing import NamedTuple

import numpy as np

from draftmark.model.format.structure import Structure
from draftmark.model.simd.lanes import CACHE_LINE_BYTES, allocate_aligned, compile_inline, compile_kernel, prefetch
from draftmark.model.training.routing import route_rows
from draftmark.model.training.row_encoding import EncodedRows, sort_rows

_PREFETCH_DISTANCE = 12


class PackedRows(NamedTuple):
    """Two views of the same records."""

    bins: np.ndarray  # uint16 [row, field]: each column's top bin, the time bin, and each tree's leaf.
    weights: np.ndarray  # float32 [row, field]: from `first_weight` on.
    time_field: int
    first_weight: int


def find_leaves(structure: Structure, top_bins: np.ndarray) -> np.ndarray:
    """Return the leaf node of [tree, row]."""
    return route_rows(top_bins, structure.feature_columns, structure.feature_values, structure.trees)


def pack_rows(structure: Structure, parts: list[EncodedRows]) -> tuple[PackedRows, np.ndarray, np.ndarray]:
    """Consume `parts`. Return the records, each one's index among the parts' rows, and the leaves of [tree, index]."""
    time_bins = np.concatenate([part.time_bins for part in parts])
    order, _ = sort_rows(time_bins, len(structure.encoding.time_bounds) + 1)
    positions, leaves = np.empty_like(order), np.empty((len(structure.trees), len(order)), np.uint16)
    positions[order] = np.arange(len(order), dtype=np.uint32)
    column_count, width = len(structure.encoding.columns), parts[0].weights.shape[1]
    record_bytes = 2 * (column_count + 1 + len(leaves)) + 4 * width
    records = allocate_aligned((len(order), record_bytes + -record_bytes % CACHE_LINE_BYTES), np.uint8)
    rows = PackedRows(records.view(np.uint16), records.view(np.float32), column_count, records.shape[1] // 4 - width)
    stop = 0
    while parts:
        part = parts.pop(0)
        start, stop = stop, stop + len(part.time_bins)
        leaves[:, start:stop] = part_leaves = find_leaves(structure, part.top_bins)
        _write_records(part.top_bins, part.time_bins, part_leaves, part.weights, positions[start:stop], rows)
    return rows, order, leaves


@compile_inline
def prefetch_record(rows: PackedRows, order: np.ndarray, index: int, field_count: int) -> None:
    """Start loading the first `field_count` of `rows.bins` for a row that comes soon after `order[index]`."""
    start = np.int64(order[np.uint64(min(index + _PREFETCH_DISTANCE, len(order) - 1))]) * rows.bins.shape[1]
    for field in range(0, field_count, CACHE_LINE_BYTES // 2):
        prefetch(rows.bins, start + field)


@compile_kernel
def _write_records(
    top_bins: np.ndarray,
    time_bins: np.ndarray,
    leaves: np.ndarray,
    weights: np.ndarray,
    positions: np.ndarray,
    rows: PackedRows,
) -> None:
    for row in range(len(positions)):
        position = positions[row]
        for column in range(top_bins.shape[1]):
            rows.bins[position, column] = top_bins[row, column]
        rows.bins[position, np.uint64(rows.time_field)] = time_bins[row]
        for tree in range(len(leaves)):
            rows.bins[position, np.uint64(rows.time_field + 1 + tree)] = leaves[tree, row]
        for weight in range(weights.shape[1]):
            rows.weights[position, np.uint64(rows.first_weight + weight)] = weights[row, weight]
