"""Adds the rows of a model's sample to their groups."""

from typing import NamedTuple

import numpy as np

from draftmark.model.cells.groups import ScaledMeasure, add_moments
from draftmark.model.cells.time_groups import TimeSegments
from draftmark.model.format.model import COUNT, MOMENT_COUNT, SQUARE, SUM, VALID, Model
from draftmark.model.simd.lanes import TINY, compile_kernel

BLOCK_SIZE = 64


class SampledRows(NamedTuple):
    rows: np.ndarray  # Indices into the sample.
    weights: np.ndarray  # [row in `rows`]: the probability that it passes, which is below 1 in a cut fine bin.
    time_groups: np.ndarray


def select_sampled_rows(
    model: Model, pass_shares: dict[int, np.ndarray], segments: TimeSegments, lag_mask: np.ndarray | None
) -> SampledRows:
    """Return the sampled rows that may pass. `lag_mask` marks those that pass the conditions on lagged columns."""
    bounds = model.sample.times.searchsorted(segments.ranges)
    span = slice(bounds.min(), bounds.max()) if len(bounds) else slice(0, 0)
    weights = np.ones(span.stop - span.start, np.float32) if lag_mask is None else lag_mask[span].astype(np.float32)
    for column, shares in pass_shares.items():
        multiply_shares(weights, get_sampled_bins(model, column)[span], shares, 1)
    return SampledRows(*_select_rows(weights, span.start, bounds, segments.groups))


def add_sampled_rows(
    model: Model, sampled: SampledRows, row_groups: np.ndarray, measure: ScaledMeasure, groups: np.ndarray
) -> None:
    """Add each of the `sampled` rows to `groups[row_groups[row], time group]`."""
    bins, moments = read_sampled_measure(model, measure)
    bins = bins.take(sampled.rows).astype(np.uint16, copy=False)
    _add_rows(sampled.weights, bins, moments / model.sample.rate, row_groups, sampled.time_groups, groups)


def get_sampled_bins(model: Model, column: int) -> np.ndarray:
    return model.sample.columns[model.structure.encoding.columns[column].name]


def read_sampled_measure(model: Model, measure: ScaledMeasure) -> tuple[np.ndarray, np.ndarray]:
    """Return each sampled row's fine bin, and the table's mean [fine bin, moment]."""
    if measure.column is None:
        return np.zeros(len(model.sample.times), np.uint8), np.ones((1, MOMENT_COUNT))
    encoding = model.structure.encoding
    statistics = model.fine_bins[encoding.column_indices[measure.column]]
    scale = encoding.measure_units[measure.column] / measure.unit
    moments = _average_moments(statistics.counts, statistics.sums, statistics.squares, scale)
    return model.sample.columns[measure.column], moments


@compile_kernel
def _average_moments(counts: np.ndarray, sums: np.ndarray, squares: np.ndarray, scale: float) -> np.ndarray:
    moments = np.empty((len(counts), MOMENT_COUNT))
    for index, count in enumerate(counts):
        inverse = scale / (count + TINY)
        moments[index, COUNT], moments[index, VALID] = 1, index > 0
        moments[index, SUM], moments[index, SQUARE] = sums[index] * inverse, squares[index] * inverse * scale
    return moments


@compile_kernel
def multiply_shares(weights: np.ndarray, bins: np.ndarray, shares: np.ndarray, stride: int) -> None:
    """Multiply `weights` by the `shares` of the rows in every `stride`-th block of `bins`."""
    size = max(len(weights), 1) if stride == 1 else BLOCK_SIZE
    for start in range(0, len(weights), size):
        target, source = weights[start : start + size], bins[start * stride :]
        for row in range(len(target)):
            target[row] *= shares[source[row]]


@compile_kernel
def _select_rows(
    weights: np.ndarray, first_row: int, bounds: np.ndarray, segment_groups: np.ndarray
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the SampledRows within `bounds[segment, (first, stop)]`. `weights` starts at the row `first_row`."""
    rows, time_groups, count = np.empty(len(weights) + 1, np.uint32), np.empty(len(weights), np.uint32), 0
    selected_weights = np.empty(len(rows), np.float32)
    for segment, group in enumerate(segment_groups):
        first_count = count
        for row in range(bounds[segment, 0], bounds[segment, 1]):
            weight = weights[np.uint64(row - first_row)]
            rows[np.uint64(count)], selected_weights[np.uint64(count)] = row, weight
            count += weight > 0
        time_groups[first_count:count] = group
    return rows[:count], selected_weights[:count], time_groups[:count]


@compile_kernel
def _add_rows(
    weights: np.ndarray,
    bins: np.ndarray,
    moments: np.ndarray,
    row_groups: np.ndarray,
    time_groups: np.ndarray,
    groups: np.ndarray,
) -> None:
    for row, weight in enumerate(weights):
        group, values = groups[np.uint64(row_groups[row]), time_groups[row]], moments[bins[row]]
        count, valid_count, total, square = values[COUNT], values[VALID], values[SUM], values[SQUARE]
        add_moments(group.sampled, weight * count, weight * valid_count, weight * total, weight * square)
        group.certain_counts[COUNT] += weight == 1
        group.certain_counts[VALID] += (weight == 1) & (valid_count > 0)
