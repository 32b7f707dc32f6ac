"""Converts Arrow rows to bins and weights."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.format.bins import FineBins
from draftmark.model.format.structure import ColumnEncoding, Encoding
from draftmark.model.lookup import add_counts, gather_values
from draftmark.model.simd.lanes import LANE_COUNT, compile_kernel
from draftmark.model.training.bin_search import add_bin_values, create_bin_search, search_bins
from draftmark.model.training.categories import encode_category

PLACEHOLDER_COLUMN = ""  # The all-NULL category of a table that has no other column to encode.

_BATCH_SIZE = 256
_WEIGHT_SLICE_VALUE_COUNT = 400_000  # A slice stays in the cache while it is consumed.
_MIN_WEIGHT_SLICE_SIZE = 10_000


@dataclass
class BinnedRows:
    fine_bins: list[np.ndarray]  # [column][row]
    top_bins: np.ndarray  # [row, column]
    time_bins: np.ndarray  # [row]


@dataclass
class EncodedRows(BinnedRows):
    weights: np.ndarray  # float32 [row, weight], padded by `pad_weight_count`.

    def slice_rows(self, row_count: int) -> "EncodedRows":
        fine_bins = [bins[:row_count] for bins in self.fine_bins]
        return EncodedRows(fine_bins, self.top_bins[:row_count], self.time_bins[:row_count], self.weights[:row_count])


def pad_weight_count(count: int) -> int:
    """Round up to whole vectors, unless the remainder is so small that scalar additions are cheaper."""
    return count if count % LANE_COUNT <= 2 else count + -count % LANE_COUNT


def read_numbers(values: pa.Array) -> tuple[np.ndarray, np.ndarray]:
    """Return int64 or float64 values, with 0 for NULL, and whether each is valid."""
    numbers = values.cast(pa.int64()) if pa.types.is_timestamp(values.type) else values
    if not values.null_count:
        return numbers.to_numpy(), np.ones(len(values), np.bool_)
    return numbers.fill_null(0).to_numpy(), values.is_valid().to_numpy(zero_copy_only=False)


def read_times(rows: pa.RecordBatch, time_column: str | None) -> np.ndarray:
    return read_numbers(pa.repeat(0, len(rows)) if time_column is None else rows[time_column])[0]


def _read_codes(column: ColumnEncoding, rows: pa.RecordBatch) -> np.ndarray:
    codes = encode_category(rows[column.name], column.dictionary, column.unlisted_code)
    if codes.min(initial=0) < 0:
        raise DraftmarkError(ErrorCode.INTERNAL, f'column "{column.name}" has a value that the plan does not list')
    return codes


class RowEncoder:
    """`statistics` covers all the encoded rows. It has an item for each column, and last one for the time column."""

    def __init__(self, encoding: Encoding) -> None:
        self._encoding = encoding
        self._top_bins = [column.levels.map_fine_bins(-1).astype(np.uint16) for column in encoding.columns]
        bounds = enumerate(column.bounds for column in encoding.columns)
        self._searches = {index: create_bin_search(item) for index, item in bounds if item is not None}
        self._time_search = create_bin_search(encoding.time_bounds)
        self.statistics = [_allocate_statistics(column.levels.edges[-1], column.bounds) for column in encoding.columns]
        self.statistics.append(_allocate_statistics(len(encoding.time_bounds) + 1, encoding.time_bounds))

    def find_bins(self, rows: pa.RecordBatch) -> BinnedRows:
        encoding, all_fine_bins = self._encoding, []
        top_bins = np.empty((len(encoding.columns), len(rows)), np.uint16)
        for index, column in enumerate(encoding.columns):
            if column.bounds is None:
                is_placeholder = column.name == PLACEHOLDER_COLUMN
                fine_bins = np.zeros(len(rows), np.int32) if is_placeholder else _read_codes(column, rows)
                add_counts(fine_bins, self.statistics[index].counts)
            else:
                fine_bins = self._find_number_bins(index, rows[column.name])
            all_fine_bins.append(fine_bins)
            gather_values(self._top_bins[index], fine_bins, top_bins[index])
        times = read_times(rows, encoding.time_column)
        time_bins = np.empty(len(rows), np.uint16)
        search_bins(self._time_search, times, time_bins)
        add_bin_values(time_bins, times, 0.0, self.statistics[-1])
        binned = BinnedRows(all_fine_bins, np.empty(top_bins.shape[::-1], np.uint16), time_bins)
        _transpose_matrix(top_bins, binned.top_bins)
        return binned

    def _find_number_bins(self, index: int, array: pa.Array) -> np.ndarray:
        values, is_valid = read_numbers(array)
        fine_bins = np.empty(len(values), np.uint16)
        search_bins(self._searches[index], values, fine_bins)
        fine_bins += 1
        if array.null_count:
            fine_bins *= is_valid
        unit = self._encoding.measure_units.get(self._encoding.columns[index].name, 0)
        add_bin_values(fine_bins, values, float(unit), self.statistics[index])
        return fine_bins


def iterate_weights(encoding: Encoding, rows: pa.RecordBatch) -> Iterator[tuple[int, np.ndarray]]:
    """Yield the first row of each slice of `rows`, and its weights as float64 [weight, row]."""
    measures = {name: read_numbers(rows[name]) for name in encoding.measure_units}
    step = max(_WEIGHT_SLICE_VALUE_COUNT // encoding.weight_count, _MIN_WEIGHT_SLICE_SIZE)
    for start in range(0, len(rows), step):
        weights = np.empty((encoding.weight_count, min(step, len(rows) - start)))
        weights[0] = 1
        for name, (values, is_valid) in measures.items():
            _, valid_weight, sum_weight = encoding.measure_weights[name]
            np.divide(values[start : start + step], encoding.measure_units[name], out=weights[sum_weight])
            if valid_weight:
                weights[valid_weight] = is_valid[start : start + step]
        yield start, weights


def encode_rows(encoding: Encoding, rows: pa.RecordBatch) -> EncodedRows:
    binned = RowEncoder(encoding).find_bins(rows)
    all_weights = np.zeros((len(rows), pad_weight_count(encoding.weight_count)), np.float32)
    for start, weights in iterate_weights(encoding, rows):
        _transpose_matrix(weights, all_weights[start : start + weights.shape[1]])
    return EncodedRows(binned.fine_bins, binned.top_bins, binned.time_bins, all_weights)


def sort_rows(labels: np.ndarray, label_count: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the stable order of `labels`, and each label's start within it."""
    starts, order = np.zeros(label_count + 2, np.int64), np.empty(len(labels), np.uint32)
    _sort_labels(labels.astype(np.int32, copy=False), order, starts)
    return order, starts[:-1]


def _allocate_statistics(bin_count: int, bounds: np.ndarray | None) -> FineBins:
    if bounds is None:
        return FineBins(np.zeros(bin_count), *np.empty((4, 0)))
    limits = np.finfo(np.float64) if bounds.dtype.kind == "f" else np.iinfo(np.int64)
    counts, sums, squares = np.zeros((3, bin_count))
    return FineBins(counts, np.full(bin_count, limits.max), np.full(bin_count, limits.min), sums, squares)


@compile_kernel
def _sort_labels(labels: np.ndarray, order: np.ndarray, starts: np.ndarray) -> None:
    for label in labels:
        starts[np.uint32(label + 2)] += 1
    for index in range(1, len(starts)):
        starts[index] += starts[index - 1]
    for row, label in enumerate(labels):
        order[np.uint64(starts[np.uint32(label + 1)])] = row
        starts[np.uint32(label + 1)] += 1


@compile_kernel
def _transpose_matrix(matrix: np.ndarray, result: np.ndarray) -> None:
    for start in range(0, len(result), _BATCH_SIZE):
        for column in range(len(matrix)):
            for row in range(np.uint64(start), np.uint64(min(start + _BATCH_SIZE, len(result)))):
                result[row, column] = matrix[column, row]
