"""Encoded rows, each in one record, so that summing them by key costs one cache miss a row."""

import mmap
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from draftmark.model.format.structure import Structure
from draftmark.model.simd.lanes import (
    CACHE_LINE_BYTES,
    compile_inline,
    compile_kernel,
    prefetch_range,
)
from draftmark.model.simd.lines import LINE_SIZE
from draftmark.model.training.routing import route_rows
from draftmark.model.training.row_encoding import BinnedRows, pad_weight_count, sort_rows

PREFETCH_DISTANCE = 24


class PackedRows(NamedTuple):
    """Two views of the same records. `bins` starts after the weights of the first."""

    bins: np.ndarray  # uint16 [row, field]: each column's top bin, the time bin, and each tree's leaf.
    weights: np.ndarray  # float32 [row, field]: the first `weight_count`.
    time_field: int
    weight_count: int


def find_leaves(structure: Structure, top_bins: np.ndarray) -> np.ndarray:
    """Return the leaf node of [tree, row]."""
    return route_rows(top_bins, structure.feature_columns, structure.feature_values, structure.trees)


def _allocate_huge_pages(size_bytes: int) -> np.ndarray:
    """Return zeroed bytes. Random reads of small pages would mostly wait for the translation of their addresses."""
    memory = mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE)
    with suppress(AttributeError, OSError):  # The system has no transparent huge pages.
        memory.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(memory, np.uint8)


class RowBuffer:
    """The rows of one pass over the blocks. All passes reuse its memory, since page faults cost as much as summing.

    `records` and `keys` have each batch in time order. `bins` and `leaves` have it in its original order.
    """

    def __init__(self, structure: Structure, family_count: int, max_bytes: int, max_batch_size: int) -> None:
        """The batch that exceeds `max_bytes` still fits."""
        self._structure, self.row_count = structure, 0
        column_count, tree_count = len(structure.encoding.columns), len(structure.trees)
        width, bin_bytes = pad_weight_count(structure.encoding.weight_count), 2 * (column_count + 1 + tree_count)
        record_bytes = max(bin_bytes + bin_bytes % 4 + 4 * width, 4 * (width + -width % LINE_SIZE))  # For `load_line`.
        if (padding_bytes := -record_bytes % CACHE_LINE_BYTES) <= record_bytes // 3:
            record_bytes += padding_bytes
        self._full_row_count = max_bytes // (record_bytes + bin_bytes + 4 * family_count)
        capacity = self._full_row_count + max_batch_size
        memory = _allocate_huge_pages(capacity * record_bytes + 4 * width)
        bins, weights = memory[4 * width :].view(np.uint16), memory[: -4 * width].view(np.float32)
        self.records = PackedRows(bins.reshape(capacity, -1), weights.reshape(capacity, -1), column_count, width)
        self.keys = np.empty((family_count, capacity), np.int32)
        # The top bins, and last the time bin.
        self.bins = _allocate_huge_pages(2 * capacity * (column_count + 1)).view(np.uint16).reshape(capacity, -1)
        self.leaves = np.empty((tree_count, capacity), np.uint16)
        self._positions = np.empty(capacity, np.uint32)  # The record of each row of `bins`.

    @property
    def is_full(self) -> bool:
        return self.row_count > self._full_row_count

    def append_rows(self, rows: BinnedRows, keys: np.ndarray) -> None:
        """`keys` is [family, row]. The records are incomplete until `write_records` has covered them."""
        start, self.row_count = self.row_count, self.row_count + len(rows.time_bins)
        order, _ = sort_rows(rows.time_bins, len(self._structure.encoding.time_bounds) + 1)
        self.leaves[:, start : self.row_count] = find_leaves(self._structure, rows.top_bins)
        _copy_batch(rows.top_bins, rows.time_bins, keys, order, start, self.bins, self.keys, self._positions)

    def write_records(self, start: int, weights: np.ndarray) -> None:
        """`weights` is [weight, row], for the appended rows from `start` on."""
        _write_records(self.bins, self.leaves, weights, self._positions[: self.row_count], start, self.records)


@compile_inline
def prefetch_record(rows: PackedRows, order: np.ndarray, index: int) -> None:
    """Start loading the record `order[index]`. `index` may be past the end."""
    start = np.int64(order[np.uint64(min(index, len(order) - 1))]) * rows.weights.shape[1]
    prefetch_range(rows.weights, start, start + rows.weights.shape[1])


@compile_kernel
def _copy_batch(
    top_bins: np.ndarray,
    time_bins: np.ndarray,
    keys: np.ndarray,
    order: np.ndarray,
    start: int,
    all_bins: np.ndarray,
    all_keys: np.ndarray,
    positions: np.ndarray,
) -> None:
    for index, row in enumerate(order):
        target = np.uint64(start + index)
        positions[np.uint64(start + row)] = target
        for column in range(top_bins.shape[1]):
            all_bins[target, column] = top_bins[index, column]
        all_bins[target, np.uint64(top_bins.shape[1])] = time_bins[index]
    for family in range(len(keys)):
        for index, row in enumerate(order):
            all_keys[family, np.uint64(start + index)] = keys[family, row]


@compile_kernel
def _write_records(
    bins: np.ndarray, leaves: np.ndarray, weights: np.ndarray, positions: np.ndarray, start: int, rows: PackedRows
) -> None:
    for index in range(weights.shape[1]):
        prefetch_record(rows, positions, start + index + PREFETCH_DISTANCE)
        row = np.uint64(start + index)
        position = positions[row]
        for field in range(bins.shape[1]):
            rows.bins[position, field] = bins[row, field]
        for tree in range(len(leaves)):
            rows.bins[position, np.uint64(bins.shape[1] + tree)] = leaves[tree, row]
        for weight in range(len(weights)):
            rows.weights[position, weight] = weights[weight, index]
