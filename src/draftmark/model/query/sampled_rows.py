"""Adds the rows of a model's sample to their groups."""

from typing import NamedTuple

import numpy as np

from draftmark.model.cells.filters import Conditions
from draftmark.model.cells.groups import GROUP, ScaledMeasure
from draftmark.model.cells.row_masks import ROW_PADDING, count_rows, list_rows, read_bin, read_bins
from draftmark.model.format.model import COUNT, MOMENT_COUNT, SQUARE, SUM, VALID
from draftmark.model.format.packed_mixture import PackedMixture
from draftmark.model.query.group_ids import IdTable, find_index
from draftmark.model.simd.lanes import compile_inline, compile_kernel, prefetch
from draftmark.model.simd.pointers import add_scaled_row, add_tuple
from draftmark.model.simd.reductions import sum_weighted_rows

_BLOCK_SIZE, _SHORT_BLOCK_SIZE = 2048, 64
_MAX_READ_ROW_COUNT = 1000
_PREFETCH_DISTANCE = 16
_FIELD_COUNT = GROUP.itemsize // 8
_CUT_COUNT = 7  # The offset of a GROUP's `cut_count` from `sampled`.


class RowSelection(NamedTuple):
    mask: np.ndarray
    conditions: Conditions  # As in `list_rows`.
    bounds: np.ndarray  # [time segment, (first row, last row + 1)]
    time_groups: np.ndarray  # [time segment]


class SampledRows(NamedTuple):
    rows: np.ndarray  # Indices into the sample.
    weights: np.ndarray  # [row in `rows`]: the probability that it passes, which is below 1 in a cut fine bin.
    time_groups: np.ndarray


class RowDigits(NamedTuple):
    """A row's id is `base_id` plus `digits[starts[index] + its fine bin]` for each index of `columns`."""

    base_id: int
    columns: np.ndarray
    starts: np.ndarray
    digits: np.ndarray


@compile_kernel
def list_sampled_rows(model: PackedMixture, selection: RowSelection) -> SampledRows:
    (mask, conditions, bounds, groups), size, count = selection, ROW_PADDING, 0
    for segment in range(len(bounds)):
        size += count_rows(mask, bounds[segment, 0], bounds[segment, 1])
    rows, weights, time_groups = np.empty(size, np.uint32), np.empty(size, np.float32), np.empty(size, np.uint32)
    for segment in range(len(bounds)):
        first, stop, start = bounds[segment, 0], bounds[segment, 1], count
        count += list_rows(model, mask, conditions, first, stop, rows[start:], weights[start:])
        for position in range(np.uint64(start), np.uint64(count)):
            time_groups[position] = groups[segment]
    return SampledRows(rows[:count], weights[:count], time_groups[:count])


@compile_kernel
def sum_some_rows(model: PackedMixture, selection: RowSelection, measure: ScaledMeasure) -> float:
    """Estimate the matching rows, or the sum of their positive values, from evenly spaced blocks of the sample."""
    (mask, conditions, bounds, _), size, row_count = selection, _SHORT_BLOCK_SIZE + ROW_PADDING, 0
    for segment in range(len(bounds)):
        row_count += count_rows(mask, bounds[segment, 0], bounds[segment, 1])
    rows, weights, column = np.empty(size, np.uint32), np.empty(size, np.float32), model.columns[max(measure.column, 0)]
    step, read_count, total = _SHORT_BLOCK_SIZE * (1 + row_count // _MAX_READ_ROW_COUNT), 0, 0.0
    for segment in range(len(bounds)):
        for first in range(bounds[segment, 0], bounds[segment, 1], step):
            stop = min(first + _SHORT_BLOCK_SIZE, bounds[segment, 1])
            for position in range(list_rows(model, mask, conditions, first, stop, rows, weights)):
                value = 1.0
                if measure.column >= 0:
                    fine_bin = read_bin(column.sampled_bins, column.item_size, np.int64(rows[position]))
                    value = max(column.row_moments[fine_bin, SUM], 0) * measure.scale
                read_count, total = read_count + 1, total + weights[position] * value
    return total * row_count / max(read_count, 1) / model.sample_rate


@compile_kernel
def sum_bin_biases(model: PackedMixture, selection: RowSelection, measure: ScaledMeasure) -> tuple[float, ...]:
    """Return the estimated rows, their bias, the estimated values and the bias of their sum.

    The sample has only each row's fine bin, and the selected rows may all lie at one end of it.
    """
    (rows, weights, _), column = list_sampled_rows(model, selection), model.columns[max(measure.column, 0)]
    row_count = count_bias = valid_count = square = 0.0
    bin_counts = np.zeros(len(column.row_moments))
    _read_measure_bins(model, measure, rows, rows)
    for position, weight in enumerate(weights):
        bin_counts[rows[position]] += weight
        row_count, count_bias = row_count + weight, count_bias + (weight < 1) * min(weight, 0.5)
    for fine_bin in range(1, len(bin_counts)):
        moments, valid_count = column.row_moments[fine_bin], valid_count + bin_counts[fine_bin]
        if bin_counts[fine_bin]:
            square += bin_counts[fine_bin] ** 2 * abs(moments[SQUARE] - np.float64(moments[SUM]) ** 2)
    scales = _list_scales(model, measure)
    return row_count * scales[COUNT], count_bias * scales[COUNT], valid_count * scales[VALID], square**0.5 * scales[SUM]


@compile_kernel
def add_selected_rows(
    model: PackedMixture,
    selection: RowSelection,
    row_digits: RowDigits,
    table: IdTable,
    measure: ScaledMeasure,
    groups: np.ndarray,
) -> None:
    """Add each selected row to `groups[index of its id in table, time group]`, in blocks that stay in the L1 cache."""
    (mask, conditions, bounds, time_groups), size = selection, _BLOCK_SIZE + ROW_PADDING
    rows, weights, bins = np.empty(size, np.uint32), np.empty(size, np.float32), np.empty((2, size), np.uint32)
    bin_count = len(row_digits.digits) if len(row_digits.columns) == 1 else 0
    targets, occupied_bins = np.empty(max(size, bin_count), np.int64), np.empty(bin_count, np.uint32)
    sums = cut_sums = np.empty((0, 0))
    for segment, time_group in enumerate(time_groups):
        start, stop = bounds[segment, 0], bounds[segment, 1]
        # Sums by fine bin need no lookup per row, and occupy an eighth of the cache that their groups do.
        is_by_bin = 0 < 2 * bin_count < count_rows(mask, start, stop if bin_count else start)
        if is_by_bin:
            sums, cut_sums = np.zeros((bin_count, MOMENT_COUNT)), np.zeros((bin_count, 2))
        for first in range(start, stop, _BLOCK_SIZE):
            own_rows = rows[: list_rows(model, mask, conditions, first, min(first + _BLOCK_SIZE, stop), rows, weights)]
            if is_by_bin:
                _add_to_bins(model, own_rows, weights, row_digits.columns[0], measure, bins, sums, cut_sums)
                continue
            own_targets = targets[: len(own_rows) if len(row_digits.columns) else 1]
            _find_ids(model, own_rows, row_digits, bins[0], own_targets)
            _convert_to_targets(table, time_group, groups.shape[1], own_targets)
            _add_rows(model, own_rows, weights, own_targets, measure, bins[0], groups)
        if is_by_bin:
            count = np.uint64(0)
            for fine_bin in range(bin_count):
                occupied_bins[count], targets[count] = fine_bin, row_digits.base_id + row_digits.digits[fine_bin]
                count += np.uint64(sums[fine_bin, COUNT] > 0)
            _convert_to_targets(table, time_group, groups.shape[1], targets[:count])
            _add_bin_sums(occupied_bins[:count], sums, cut_sums, _list_scales(model, measure), targets, groups)


@compile_inline
def _list_scales(model: PackedMixture, measure: ScaledMeasure) -> tuple[float, float, float, float]:
    """Return the factor of each moment of a sampled row."""
    multiplicity = 1 / model.sample_rate
    return multiplicity, multiplicity, multiplicity * measure.scale, multiplicity * measure.scale**2


@compile_inline
def _read_measure_bins(model: PackedMixture, measure: ScaledMeasure, rows: np.ndarray, bins: np.ndarray) -> None:
    """Without a measure, all `bins` are that of NULL."""
    if measure.column >= 0:
        read_bins(model.columns[measure.column], rows, np.int64(_BLOCK_SIZE), bins)
    else:
        bins[: len(rows)] = 0


@compile_inline
def _add_to_bins(
    model: PackedMixture,
    rows: np.ndarray,
    weights: np.ndarray,
    column: int,
    measure: ScaledMeasure,
    bins: np.ndarray,
    sums: np.ndarray,
    cut_sums: np.ndarray,
) -> None:
    """Add `rows` to sums[fine bin of `column`, moment], and uncertain ones also to `cut_sums`. `bins` is scratch."""
    own_bins, measure_bins = bins[0], bins[1]
    read_bins(model.columns[column], rows, np.int64(_BLOCK_SIZE), own_bins)
    moments = model.columns[max(measure.column, 0)].row_moments
    _read_measure_bins(model, measure, rows, measure_bins)
    for position in range(len(rows)):
        index, fine_bin, weight = np.int64(own_bins[position]), np.int64(measure_bins[position]), weights[position]
        add_scaled_row(sums, MOMENT_COUNT * index, moments, fine_bin, weight, (1.0, 1.0, 1.0, 1.0))
        if weight < 1:
            add_scaled_row(cut_sums, 2 * index, moments, 2 * fine_bin, weight, (1.0, 1.0))


@compile_inline
def _add_bin_sums(
    bins: np.ndarray, sums: np.ndarray, cut_sums: np.ndarray, scales: tuple, targets: np.ndarray, groups: np.ndarray
) -> None:
    fields = groups[0, 0].sampled[:]
    for position in range(len(bins)):
        prefetch(fields, targets[np.uint64(min(position + _PREFETCH_DISTANCE, len(bins) - 1))] * _FIELD_COUNT)
        own, cut = sums[np.uint64(bins[position])], cut_sums[np.uint64(bins[position])]
        moments = own[COUNT], own[VALID], own[SUM], own[SQUARE]
        _add_sums(moments, cut[COUNT], cut[VALID], scales, targets[position], fields)


@compile_inline
def _add_sums(
    sums: tuple, cut_count: float, cut_valid_count: float, scales: tuple, target: int, fields: np.ndarray
) -> None:
    """Add the `sums` of some rows by moment. The two counts are their parts from rows with a weight below 1."""
    scaled = (
        sums[COUNT] * scales[COUNT],
        sums[VALID] * scales[VALID],
        sums[SUM] * scales[SUM],
        sums[SQUARE] * scales[SQUARE],
    )
    add_tuple(fields, target * _FIELD_COUNT, scaled)
    certain_counts = np.rint(sums[COUNT] - cut_count), np.rint(sums[VALID] - cut_valid_count)
    add_tuple(fields, target * _FIELD_COUNT + MOMENT_COUNT, certain_counts)
    add_tuple(fields, target * _FIELD_COUNT + _CUT_COUNT, (cut_count * scales[COUNT],))


@compile_inline
def _find_ids(model: PackedMixture, rows: np.ndarray, row_digits: RowDigits, bins: np.ndarray, ids: np.ndarray) -> None:
    for position in range(len(ids)):
        ids[position] = row_digits.base_id
    for index, column in enumerate(row_digits.columns):
        read_bins(model.columns[column], rows, np.int64(_BLOCK_SIZE), bins)
        digits = row_digits.digits[row_digits.starts[index] :]
        for position in range(len(ids)):
            ids[position] += digits[bins[position]]


@compile_inline
def _convert_to_targets(table: IdTable, time_group: int, time_group_count: int, values: np.ndarray) -> None:
    """Replace the ids in `values` with flat indices of groups."""
    ids, slots, is_dense = table
    for position in range(len(values)):
        values[position] = find_index(ids, slots, is_dense, values[position]) * time_group_count + time_group


@compile_kernel
def add_sampled_rows(
    model: PackedMixture,
    rows: np.ndarray,
    weights: np.ndarray,
    targets: np.ndarray,
    measure: ScaledMeasure,
    groups: np.ndarray,
) -> None:
    """Add `rows` to the flat indices `targets` of `groups`."""
    _add_rows(model, rows, weights, targets, measure, np.empty(len(rows), np.uint32), groups)


@compile_inline
def _add_rows(
    model: PackedMixture,
    rows: np.ndarray,
    weights: np.ndarray,
    targets: np.ndarray,
    measure: ScaledMeasure,
    bins: np.ndarray,
    groups: np.ndarray,
) -> None:
    """A single target is that of all rows. `bins` is scratch space."""
    moments = model.columns[max(measure.column, 0)].row_moments
    _read_measure_bins(model, measure, rows, bins)
    fields, scales = groups[0, 0].sampled[:], _list_scales(model, measure)
    if len(targets) > 1:
        for position in range(len(rows)):
            prefetch(fields, targets[np.uint64(min(position + _PREFETCH_DISTANCE, len(rows) - 1))] * _FIELD_COUNT)
            target, weight, fine_bin = targets[position] * _FIELD_COUNT, weights[position], np.int64(bins[position])
            add_scaled_row(fields, target, moments, fine_bin, weight, scales)
            add_scaled_row(fields, target + MOMENT_COUNT, moments, 2 * fine_bin, weight == 1, (1.0, 1.0))
            if weight < 1:
                add_tuple(fields, target + _CUT_COUNT, (weight * scales[COUNT],))
    elif len(rows):
        cut_count = cut_valid_count = 0.0
        for position in range(len(rows)):
            if weights[position] < 1:
                cut_count += weights[position]
                cut_valid_count += weights[position] * moments[bins[position], VALID]
        sums = sum_weighted_rows(moments, bins[: len(rows)], weights)
        _add_sums(sums, cut_count, cut_valid_count, scales, targets[0], fields)
