"""Converts Arrow rows to bins and weights."""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.format.bins import FineBins
from draftmark.model.format.structure import ColumnEncoding, Encoding
from draftmark.model.simd.lanes import LANE_COUNT, compile_kernel
from draftmark.model.training.bin_search import add_bin_values, create_bin_search, search_bins
from draftmark.model.training.categories import encode_category

PLACEHOLDER_COLUMN = ""  # The all-NULL category of a table that has no other column to encode.

_BATCH_SIZE = 256
_SLICE_VALUE_COUNT = 4_000_000


@dataclass
class EncodedRows:
    fine_bins: list[np.ndarray]  # [column][row]
    top_bins: np.ndarray  # [row, column]
    time_bins: np.ndarray  # [row]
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
        self._top_bins = [column.levels.map_fine_bins(-1) for column in encoding.columns]
        bounds = enumerate(column.bounds for column in encoding.columns)
        self._searches = {index: create_bin_search(item) for index, item in bounds if item is not None}
        self._time_search = create_bin_search(encoding.time_bounds)
        self.statistics = [_allocate_statistics(column.levels.edges[-1], column.bounds) for column in encoding.columns]
        self.statistics.append(_allocate_statistics(len(encoding.time_bounds) + 1, encoding.time_bounds))

    def encode_batch(self, rows: pa.RecordBatch) -> tuple[EncodedRows, np.ndarray]:
        """Return the encoded `rows`, and their weights as float64 [weight, row]."""
        encoding, all_fine_bins = self._encoding, []
        weights = np.empty((encoding.weight_count, len(rows)))
        top_bins = np.empty((len(encoding.columns), len(rows)), np.uint16)
        for index, (column, statistics) in enumerate(zip(encoding.columns, self.statistics, strict=False)):
            if column.bounds is None:
                is_placeholder = column.name == PLACEHOLDER_COLUMN
                fine_bins = np.zeros(len(rows), np.int32) if is_placeholder else _read_codes(column, rows)
                statistics.counts[:] += np.bincount(fine_bins, minlength=len(statistics.counts))
            else:
                fine_bins = self._encode_numbers(index, rows[column.name], weights)
            all_fine_bins.append(fine_bins)
            self._top_bins[index].take(fine_bins, out=top_bins[index], mode="clip")
        weights[0] = 1
        times = read_times(rows, encoding.time_column)
        time_bins = np.zeros(len(rows), np.uint16)
        search_bins(self._time_search, times, time_bins)
        add_bin_values(time_bins, times, np.empty(0), self.statistics[-1])
        encoded = EncodedRows(
            all_fine_bins,
            np.zeros(top_bins.shape[::-1], np.uint16),
            time_bins,
            np.zeros((len(rows), pad_weight_count(len(weights))), np.float32),
        )
        _transpose_matrix(top_bins, encoded.top_bins)
        _transpose_matrix(weights, encoded.weights)
        return encoded, weights

    def _encode_numbers(self, index: int, array: pa.Array, weights: np.ndarray) -> np.ndarray:
        """Return the fine bins of the column `index`. If it is a measure, fill its `weights`."""
        encoding, name = self._encoding, self._encoding.columns[index].name
        values, is_valid = read_numbers(array)
        fine_bins, scaled_values = np.zeros(len(values), np.uint16), np.empty(0)
        search_bins(self._searches[index], values, fine_bins)
        fine_bins += 1
        fine_bins *= is_valid
        if name in encoding.measure_units:
            _, valid_weight, sum_weight = encoding.measure_weights[name]
            scaled_values = np.divide(values, encoding.measure_units[name], out=weights[sum_weight])
            if valid_weight:
                weights[valid_weight] = is_valid
        add_bin_values(fine_bins, values, scaled_values, self.statistics[index])
        return fine_bins


def encode_rows(encoding: Encoding, rows: pa.RecordBatch) -> EncodedRows:
    encoder, step = RowEncoder(encoding), _SLICE_VALUE_COUNT // rows.num_columns
    return _concatenate_rows([encoder.encode_batch(rows.slice(start, step))[0] for start in range(0, len(rows), step)])


def _concatenate_rows(parts: list[EncodedRows]) -> EncodedRows:
    if len(parts) == 1:
        return parts[0]
    return EncodedRows(
        [np.concatenate(bins) for bins in zip(*(part.fine_bins for part in parts), strict=True)],
        np.concatenate([part.top_bins for part in parts]),
        np.concatenate([part.time_bins for part in parts]),
        np.concatenate([part.weights for part in parts]),
    )


def sort_rows(labels: np.ndarray, label_count: int, indices: np.ndarray | None = None) -> tuple[np.ndarray, np.ndarray]:
    """Return the stable order of `labels`, or of `labels[indices]`, and each label's start within it."""
    starts, order = np.zeros(label_count + 2, np.int64), np.zeros(len(labels), np.uint32)
    indices = np.arange(len(labels), dtype=np.uint32) if indices is None else indices
    _sort_labels(labels.astype(np.int32, copy=False), indices, order, starts)
    return order, starts[:-1]


def _allocate_statistics(bin_count: int, bounds: np.ndarray | None) -> FineBins:
    if bounds is None:
        return FineBins(np.zeros(bin_count), *np.empty((4, 0)))
    limits = np.finfo(np.float64) if bounds.dtype.kind == "f" else np.iinfo(np.int64)
    counts, sums, squares = np.zeros((3, bin_count))
    return FineBins(counts, np.full(bin_count, limits.max), np.full(bin_count, limits.min), sums, squares)


@compile_kernel
def _sort_labels(labels: np.ndarray, indices: np.ndarray, order: np.ndarray, starts: np.ndarray) -> None:
    for label in labels:
        starts[np.uint32(label + 2)] += 1
    for index in range(1, len(starts)):
        starts[index] += starts[index - 1]
    for row, index in enumerate(indices):
        label = labels[index]
        order[np.uint64(starts[np.uint32(label + 1)])] = row
        starts[np.uint32(label + 1)] += 1


@compile_kernel
def _transpose_matrix(matrix: np.ndarray, result: np.ndarray) -> None:
    for start in range(0, len(result), _BATCH_SIZE):
        for column in range(len(matrix)):
            for row in range(np.uint64(start), np.uint64(min(start + _BATCH_SIZE, len(result)))):
                result[row, column] = matrix[column, row]
