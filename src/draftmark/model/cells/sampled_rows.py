"""Adds the rows of a model's sample to their groups."""

from typing import NamedTuple

import numpy as np

from draftmark.model.cells.groups import GROUP, ScaledMeasure
from draftmark.model.cells.time_groups import TimeSegments
from draftmark.model.format.model import COUNT, MOMENT_COUNT, SQUARE, SUM, VALID, Model
from draftmark.model.simd.lanes import LANE_COUNT, TINY, add_lanes, compile_kernel

_MAX_RUN_COUNT = 3
_WORD_SIZE = 8
_BIT_GATHERER = np.uint64(0x0102040810204080)  # Multiplying by it moves the lowest bit of each byte to the top byte.
_BITS = np.arange(256)[:, None] >> np.arange(_WORD_SIZE) & 1
_BIT_COUNTS, _BIT_POSITIONS = _BITS.sum(1).astype(np.uint8), np.argsort(-_BITS, kind="stable").astype(np.uint32)
_SAMPLED_FIELD = GROUP.itemsize // 8 - LANE_COUNT


class SampledRows(NamedTuple):
    rows: np.ndarray  # Indices into the sample.
    weights: np.ndarray  # [row in `rows`]: the probability that it passes, which is below 1 in a cut fine bin.
    time_groups: np.ndarray


def select_sampled_rows(
    model: Model, pass_shares: dict[int, np.ndarray], segments: TimeSegments, lag_mask: np.ndarray | None
) -> SampledRows:
    """Return the sampled rows that may pass. `lag_mask` marks those that pass the conditions on lagged columns."""
    bounds = model.sample.times.searchsorted(segments.ranges)
    rows, time_groups = list_passing_rows(model, pass_shares, bounds, segments.groups, lag_mask)
    return SampledRows(rows, weigh_rows(model, pass_shares, rows), time_groups)


def list_passing_rows(
    model: Model,
    pass_shares: dict[int, np.ndarray],
    bounds: np.ndarray,
    labels: np.ndarray,
    lag_mask: np.ndarray | None = None,
) -> tuple[np.ndarray, np.ndarray]:
    """Return the sampled rows within `bounds[range, (first, stop)]` that may pass, and the `labels` of their ranges."""
    first, stop = (int(bounds.min()), int(bounds.max())) if len(bounds) else (0, 0)
    mask = np.empty((stop - first) // _WORD_SIZE + 1, np.uint64)
    flags = mask.view(np.uint8)
    flags[: stop - first], flags[stop - first :] = 1 if lag_mask is None else lag_mask[first:stop], 0
    for column, shares in pass_shares.items():
        _clear_failing_rows(flags, first, bounds, _get_sampled_bins(model, column), shares)
    return _list_marked_rows(mask, first, bounds, labels)


def weigh_rows(model: Model, pass_shares: dict[int, np.ndarray], rows: np.ndarray) -> np.ndarray:
    """Return SampledRows.weights. A category's shares are 0 or 1."""
    weights = np.ones(len(rows), np.float32)
    for column, shares in pass_shares.items():
        if model.structure.encoding.columns[column].dictionary is None:
            _multiply_shares(weights, rows, _get_sampled_bins(model, column), shares)
    return weights


def add_sampled_rows(
    model: Model, sampled: SampledRows, row_groups: np.ndarray, measure: ScaledMeasure, groups: np.ndarray
) -> None:
    """Add each of the `sampled` rows to `groups[row_groups[row], time group]`."""
    bins, moments = read_sampled_measure(model, measure, 1 / model.sample.rate)
    _add_rows(sampled, bins, moments, row_groups.astype(np.int32, copy=False), groups[..., None].view(np.float64))


def read_sampled_measure(model: Model, measure: ScaledMeasure, weight: float) -> tuple[np.ndarray, np.ndarray]:
    """Return each sampled row's fine bin, and its addends to a GROUP by [fine bin, whether it certainly passes]."""
    if measure.column is None:
        return _get_sampled_bins(model, 0), _tabulate_moments(np.empty(0), np.empty(0), np.empty(0), 1.0, weight)
    encoding = model.structure.encoding
    counts, _, _, sums, squares = model.fine_bins[encoding.column_indices[measure.column]]
    scale = encoding.measure_units[measure.column] / measure.unit
    return model.sample.columns[measure.column], _tabulate_moments(counts, sums, squares, scale, weight)


def compile_sample_kernels(bins: np.ndarray) -> None:
    """Compile the kernels that read a sampled column with the type of the empty, read-only `bins`."""
    rows, weights = np.zeros(0, np.uint32), np.zeros(0, np.float32)
    _clear_failing_rows(np.zeros(0, np.uint8), 0, np.zeros((0, 2), np.int64), bins, weights)
    _multiply_shares(weights, rows, bins, weights)
    moments, fields = np.zeros((1, 2, LANE_COUNT), np.float32), np.zeros((1, 1, 1))
    _add_rows(SampledRows(rows, weights, rows), bins, moments, np.zeros(0, np.int32), fields)


def _get_sampled_bins(model: Model, column: int) -> np.ndarray:
    return model.sample.columns[model.structure.encoding.columns[column].name]


@compile_kernel
def _tabulate_moments(
    counts: np.ndarray, sums: np.ndarray, squares: np.ndarray, scale: float, weight: float
) -> np.ndarray:
    """A row's value is the mean of its fine bin. Without fine bins, the table has only the bin of NULL."""
    moments = np.zeros((max(len(counts), 1), 2, LANE_COUNT), np.float32)
    for index in range(len(moments)):
        inverse = weight * scale / (counts[index] + TINY) if index else 0.0
        for is_certain in range(2):
            lanes = moments[index, is_certain]
            lanes[COUNT], lanes[MOMENT_COUNT + COUNT] = weight, is_certain
            if index:
                lanes[VALID], lanes[MOMENT_COUNT + VALID] = weight, is_certain
                lanes[SUM], lanes[SQUARE] = sums[index] * inverse, squares[index] * inverse * scale
    return moments


@compile_kernel
def _clear_failing_rows(
    flags: np.ndarray, first_row: int, bounds: np.ndarray, bins: np.ndarray, shares: np.ndarray
) -> None:
    """`flags` starts at `first_row`. If the passing bins form few runs, vector comparisons replace the lookups."""
    lows, lengths, run_count = np.zeros(_MAX_RUN_COUNT + 1, np.uint32), np.zeros(_MAX_RUN_COUNT + 1, np.uint32), 0
    for index, share in enumerate(shares):
        if share and not (index and shares[index - 1]):
            lows[run_count], run_count = index, run_count + 1
            if run_count > _MAX_RUN_COUNT:
                break
        if share:
            lengths[run_count - 1] = index + 1 - lows[run_count - 1]
    (low_0, low_1, low_2, _), (length_0, length_1, length_2, _) = lows, lengths
    for first, stop in bounds:
        target, source = flags[first - first_row : stop - first_row], bins[first:stop]
        if run_count > _MAX_RUN_COUNT:
            for row in range(len(target)):
                target[row] &= shares[source[row]] > 0
        else:
            for row in range(len(target)):
                is_passing = np.uint32(source[row] - low_0) < length_0
                is_passing |= np.uint32(source[row] - low_1) < length_1
                target[row] &= is_passing | (np.uint32(source[row] - low_2) < length_2)


@compile_kernel
def _list_marked_rows(
    mask: np.ndarray, first_row: int, bounds: np.ndarray, labels: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """`mask` has one byte for each row from `first_row` on."""
    capacity, count = (bounds[:, 1] - bounds[:, 0]).sum() + _WORD_SIZE, np.uint64(0)
    rows, row_labels = np.empty(capacity, np.uint32), np.empty(capacity, np.uint32)
    for index, label in enumerate(labels):
        first_count, first, stop = count, bounds[index, 0] - first_row, bounds[index, 1] - first_row
        for word in range(first // _WORD_SIZE, (stop + _WORD_SIZE - 1) // _WORD_SIZE):
            start = word * _WORD_SIZE
            bits = np.int64(mask[np.uint64(word)] * _BIT_GATHERER >> np.uint64(56))
            if start < first or start + _WORD_SIZE > stop:
                bits &= (1 << min(stop - start, _WORD_SIZE)) - (1 << max(first - start, 0))
            for lane in range(_WORD_SIZE):
                rows[count + np.uint64(lane)] = np.uint32(first_row + start) + _BIT_POSITIONS[np.uint64(bits), lane]
            count += np.uint64(_BIT_COUNTS[np.uint64(bits)])
        for position in range(first_count, count):
            row_labels[position] = label
    return rows[:count], row_labels[:count]


@compile_kernel
def _multiply_shares(weights: np.ndarray, rows: np.ndarray, bins: np.ndarray, shares: np.ndarray) -> None:
    for index, row in enumerate(rows):
        weights[index] *= shares[bins[row]]


@compile_kernel
def _add_rows(
    sampled: SampledRows, bins: np.ndarray, moments: np.ndarray, row_groups: np.ndarray, fields: np.ndarray
) -> None:
    """`fields` is the array of GROUP as float64 [key group, time group, field]."""
    (rows, weights, time_groups), (_, time_group_count, field_count) = sampled, fields.shape
    bin_stride = 2 * (len(moments) > 1)
    for index, row in enumerate(rows):
        target = (row_groups[index] * time_group_count + time_groups[index]) * field_count + _SAMPLED_FIELD
        add_lanes(
            fields, target, moments, (bins[row] * bin_stride + (weights[index] == 1)) * LANE_COUNT, weights[index]
        )
