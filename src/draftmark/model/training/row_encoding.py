"""Converts Arrow rows to bins and weights."""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from draftmark.model.format.bins import FineBins
from draftmark.model.format.structure import Encoding
from draftmark.model.simd.lanes import LANE_COUNT, compile_kernel
from draftmark.model.training.summaries import encode_category

_BATCH_SIZE = 256


@dataclass
class EncodedRows:
    fine_bins: list[np.ndarray]  # [column][row]
    top_bins: np.ndarray  # [row, column]
    time_bins: np.ndarray  # [row]
    weights: np.ndarray  # float32 [row, weight], padded to whole vectors.
    statistics: list[FineBins]  # [column], and last the time column.


def read_numbers(values: pa.ChunkedArray) -> tuple[np.ndarray, np.ndarray]:
    """Return int64 or float64 values, with 0 for NULL, and whether each is valid."""
    numbers = values.cast(pa.int64()) if pa.types.is_timestamp(values.type) else values
    return numbers.fill_null(0).to_numpy(), values.is_valid().to_numpy()


def read_times(rows: pa.Table, time_column: str | None) -> np.ndarray:
    return np.zeros(len(rows), np.int64) if time_column is None else read_numbers(rows[time_column])[0]


def encode_rows(encoding: Encoding, rows: pa.Table) -> EncodedRows:
    weights = np.zeros((encoding.weight_count + -encoding.weight_count % LANE_COUNT, len(rows)), np.float32)
    top_bins = np.empty((len(encoding.columns), len(rows)), np.uint16)
    all_fine_bins, statistics, empty = [], [], np.empty(0)
    for index, column in enumerate(encoding.columns):
        if column.dictionary is not None:
            fine_bins = encode_category(rows[column.name], column.dictionary)
            counts = np.bincount(fine_bins, minlength=len(column.dictionary)).astype(np.float64)
            statistics.append(FineBins(counts, empty, empty, empty, empty))
        else:
            values, is_valid = read_numbers(rows[column.name])
            fine_bins = (_search_bounds(column.bounds, values) + np.uint16(1)) * is_valid
            unit = encoding.measure_units.get(column.name, 1.0)
            statistics.append(_summarize_bins(fine_bins, values, len(column.bounds) + 2, unit))
            if column.name in encoding.measure_units:
                _, valid_weight, sum_weight = encoding.measure_weights[column.name]
                weights[valid_weight], weights[sum_weight] = is_valid, values / unit
        all_fine_bins.append(fine_bins)
        top_bins[index] = column.levels.map_fine_bins(-1)[fine_bins]
    weights[0] = 1
    times = read_times(rows, encoding.time_column)
    time_bins = _search_bounds(encoding.time_bounds, times)
    time_statistics = _summarize_bins(time_bins, times, len(encoding.time_bounds) + 1, 1.0)
    statistics.append(time_statistics._replace(sums=empty, squares=empty))
    return EncodedRows(all_fine_bins, _transpose_matrix(top_bins), time_bins, _transpose_matrix(weights), statistics)


@compile_kernel
def sort_rows(labels: np.ndarray, label_count: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the row indices in the stable order of `labels`, and each label's start among them."""
    starts, order = np.zeros(label_count + 2, np.int64), np.empty(len(labels), np.uint32)
    for label in labels:
        starts[label + 2] += 1
    starts = np.cumsum(starts)
    for row, label in enumerate(labels):
        order[starts[label + 1]] = row
        starts[label + 1] += 1
    return order, starts[:-1]


def _summarize_bins(bins: np.ndarray, values: np.ndarray, bin_count: int, unit: float) -> FineBins:
    limits = np.finfo(np.float64) if values.dtype.kind == "f" else np.iinfo(np.int64)
    counts, sums, squares = np.zeros((3, bin_count))
    statistics = FineBins(counts, np.full(bin_count, limits.max), np.full(bin_count, limits.min), sums, squares)
    _add_values(bins, values, 1 / unit, statistics)
    return statistics


@compile_kernel
def _add_values(bins: np.ndarray, values: np.ndarray, scale: float, statistics: FineBins) -> None:
    counts, minima, maxima, sums, squares = statistics
    for row, index in enumerate(bins):
        value = values[row]
        counts[index] += 1
        sums[index] += value * scale
        squares[index] += (value * scale) ** 2
        minima[index], maxima[index] = min(minima[index], value), max(maxima[index], value)


@compile_kernel
def _search_bounds(bounds: np.ndarray, values: np.ndarray) -> np.ndarray:
    """Return the number of `bounds` at or below each value. A batch's searches advance together, so loads overlap."""
    bins, indices = np.zeros(len(values), np.uint16), np.empty(_BATCH_SIZE, np.uint32)
    for start in range(0, len(values) if len(bounds) else 0, _BATCH_SIZE):
        batch, length = values[start : start + _BATCH_SIZE], len(bounds)
        indices[:] = 0
        while length > 1:
            half, length = np.uint32(length // 2), length - length // 2
            for row in range(len(batch)):
                indices[row] += half * np.uint32(bounds[indices[row] + half] <= batch[row])
        for row in range(len(batch)):
            bins[start + row] = indices[row] + (bounds[indices[row]] <= batch[row])
    return bins


@compile_kernel
def _transpose_matrix(matrix: np.ndarray) -> np.ndarray:
    result = np.empty(matrix.shape[::-1], matrix.dtype)
    for start in range(0, len(result), _BATCH_SIZE):
        for column in range(len(matrix)):
            for row in range(start, min(start + _BATCH_SIZE, len(result))):
                result[row, column] = matrix[column, row]
    return result
