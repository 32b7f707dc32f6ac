"""Integrates a tree's mixture under a query's filters."""

from typing import NamedTuple

import numpy as np

from draftmark.model.cells.filters import Factors
from draftmark.model.cells.time_groups import TimeGroups
from draftmark.model.format.bins import TimeGrid
from draftmark.model.format.model import CORRELATION_SCALE, HISTOGRAM_SCALE, ComponentWeights, Density
from draftmark.model.format.structure import HistogramLayout
from draftmark.model.simd.lanes import (
    CACHE_LINE_BYTES,
    LANE_COUNT,
    add_lanes,
    compile_inline,
    compile_kernel,
    decode_float16,
    prefetch_range,
)
from draftmark.model.simd.matrices import multiply_sparse
from draftmark.model.simd.reductions import sum_8_columns, sum_16_columns, sum_32_columns, sum_64_columns
from draftmark.model.simd.rows import merge_rows, transpose_matrix


class Integral(NamedTuple):
    """A value is the mean of "passes every filter of a subset" times a moment of the measure: [subset, moment]."""

    tree: int
    split_values: np.ndarray  # [split, value], from `integrate_splits`.
    time_values: np.ndarray  # [time group, value]: the table's. Without rows, those of all time apply.
    misfit: float
    key_misfit: float  # The sum of Family.key_misfits over the query's columns.


@compile_kernel
def integrate_splits(density: Density, layout: HistogramLayout, factors: Factors) -> np.ndarray:
    """Return [split, value]: the means of all products of one function per column, left child less right child.

    Row 0 has the means of the whole table. The last column's function varies fastest among the values. Within a
    component, a value is the product of the functions' means, plus one correlation term per pair of columns.
    """
    columns, functions, function_counts = factors
    size, start = density.centers.shape[1], 0
    values = products = np.ones((1, size), np.float32)
    covariances = np.zeros((len(columns), 1, size), np.float32)  # Of the values with the later columns' scores.
    for index, column in enumerate(columns):
        count, is_last = function_counts[index], index == len(columns) - 1
        all_means, all_slopes = _integrate_column(density, layout, column, functions[start : start + count])
        result = np.empty((len(covariances) + (not is_last), len(values) * count, size), np.float32)
        for new in range(result.shape[1]):
            old, means, slopes = new // count, all_means[new % count], all_slopes[new % count]
            for item in range(size):
                result[0, new, item] = values[old, item] * means[item] + covariances[0, old, item] * slopes[item]
            for later, other in enumerate(columns[index + 1 :], 1):
                pair = max(column, other) * (max(column, other) - 1) // 2 + min(column, other)
                for item in range(size):
                    correlation = np.float32(density.correlations[pair, item]) * (np.float32(1) / CORRELATION_SCALE)
                    addend = products[old, item] * slopes[item] * correlation
                    result[later, new, item] = covariances[later, old, item] * means[item] + addend
            for item in range(0 if is_last else size):
                result[-1, new, item] = products[old, item] * means[item]
        values, covariances, products, start = result[0], result[1:-1], result[-1], start + count
    return _merge_components(density, values)


@compile_kernel
def _allocate_rows(row_count: int, size: int) -> np.ndarray:
    """Return an uninitialized float32 matrix that starts at a cache line."""
    memory = np.empty(row_count * size + CACHE_LINE_BYTES, np.float32)
    start = -np.int64(memory.ctypes.data) % CACHE_LINE_BYTES // memory.itemsize
    return memory[start : start + row_count * size].reshape((row_count, size))


@compile_kernel
def _merge_components(density: Density, values: np.ndarray) -> np.ndarray:
    """Average siblings up the tree from `values[value, component]`, and return their differences."""
    size, component = len(values), np.uint64(0)
    means, differences = _allocate_rows(values.shape[1], size), _allocate_rows(values.shape[1], size)
    offsets = np.empty(len(density.children), np.int64)  # Of each node's row of `means`.
    for node, child in enumerate(density.children):
        offsets[node], component = component * np.uint64(size), component + np.uint64(child == 0)
    transpose_matrix(values, means)
    for split in range(len(means) - 1, 0, -1):
        left, right, share = offsets[2 * split - 1], offsets[2 * split], density.left_shares[split - 1]
        offsets[density.split_nodes[split - 1]] = right
        merge_rows(means, left, right, share, differences, split * size, size)
    for index in range(size):
        differences[0, index] = means.flat[offsets[0] + index]
    return differences


@compile_kernel
def _integrate_column(
    density: Density, layout: HistogramLayout, column: int, functions: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Return [function, component] twice: the means of `functions[function, bin]`, and their slopes on the score."""
    histograms, centers = density.histograms[layout.starts[column] : layout.starts[column + 1]], density.centers[column]
    means = np.zeros((len(functions), len(centers)), np.float32)
    slopes = np.zeros_like(means)
    for function in range(len(functions)):
        one_count, deviations = 0, density.deviations[column]
        for index in range(len(histograms)):
            one_count += functions[function, index] == 1
        offset = 1.0 * (2 * one_count > len(histograms))  # The bins at this value need no work.
        for component in range(len(centers)):
            means[function, component] = offset
        for index in range(len(histograms)):
            value, score = (
                np.float32(functions[function, index] - offset) / HISTOGRAM_SCALE,
                layout.scores[column, index],
            )
            for component in range(len(centers) if value else 0):
                term = value * decode_float16(histograms[index, component])
                means[function, component] += term
                slopes[function, component] += np.float32(0) if np.isnan(score) else term * (score - centers[component])
        for component in range(len(centers)):
            slopes[function, component] /= deviations[component]
    return means, slopes


@compile_kernel
def _multiply_lanes(excesses: np.ndarray, split_values: np.ndarray) -> np.ndarray:
    """Return `excesses @ split_values`, whose row length is a multiple of LANE_COUNT."""
    size = split_values.shape[1]
    product = np.zeros((len(excesses), size), np.float32)
    for split in range(len(split_values)):
        for row in range(len(excesses)):
            for lane in range(0, size, LANE_COUNT):
                add_lanes(product, row * size + lane, split_values, split * size + lane, excesses[row, split])
    return product


@compile_kernel
def integrate_time_groups(
    density: Density, grid: TimeGrid, level: int, groups: TimeGroups, split_values: np.ndarray
) -> np.ndarray:
    """Return Integral.time_values. `level` is that of the density's time buckets."""
    group_count, (first, stop) = len(groups.sums), groups.spans[level]
    overlaps, excesses = np.zeros((group_count, stop - first), np.float32), density.time_excesses[first:stop]
    for group in range(group_count):
        for entry in range(groups.starts[level, group], groups.starts[level, group + 1]):
            bucket = groups.buckets[entry]
            overlaps[group, bucket - first] += groups.shares[entry] * grid.row_counts[grid.starts[level] + bucket]
    if group_count < stop - first:
        sums = _multiply_lanes(multiply_sparse(overlaps, excesses), split_values)
    else:
        sums = multiply_sparse(overlaps, _multiply_lanes(excesses, split_values))
    values = np.zeros((group_count, split_values.shape[1]))
    for group, value in np.ndindex(values.shape):
        values[group, value] = sums[group, value] / sums[group, 0] if sums[group, 0] > 0 else split_values[0, value]
    return values


@compile_inline
def integrate_key(
    weights: ComponentWeights, key: int, max_entry_count: int, split_values: np.ndarray, values: np.ndarray
) -> None:
    """Write to `values` the mixture's means for the rows of `key`. Their number is a power of two, at least 8."""
    size, (first, stop) = split_values.shape[1], find_entries(weights, key, max_entry_count)
    splits, excesses = weights.splits[first:stop], weights.excesses[first:stop]
    if size == 8:
        sum_8_columns(values, split_values, 0, splits, excesses)
    elif size == 16:
        sum_16_columns(values, split_values, 0, splits, excesses)
    elif size == 32:
        sum_32_columns(values, split_values, 0, splits, excesses)
    for first in range(0, size - 63, 64):
        sum_64_columns(values, split_values, first, splits, excesses)


@compile_inline
def find_entries(weights: ComponentWeights, key: int, max_entry_count: int) -> tuple[np.int64, np.int64]:
    """Return the range of the first entries of `key`. A `key` of -1 has none."""
    if not 0 < key + 1 < len(weights.starts):
        return np.int64(0), np.int64(0)
    first = np.int64(weights.starts[key])
    return first, min(np.int64(weights.starts[key + 1]), first + max_entry_count)


@compile_inline
def prefetch_entries(weights: ComponentWeights, key: int, max_entry_count: int) -> None:
    first, stop = find_entries(weights, key, max_entry_count)
    prefetch_range(weights.splits, first, stop)
    prefetch_range(weights.excesses, first, stop)
