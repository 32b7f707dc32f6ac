"""Adds the rows of a model's sample to their groups."""

from typing import NamedTuple

import numpy as np

from draftmark.model.cells.filters import Conditions
from draftmark.model.cells.groups import GROUP, ScaledMeasure
from draftmark.model.cells.row_masks import ROW_PADDING, count_rows, list_rows, read_bin
from draftmark.model.format.model import COUNT, MOMENT_COUNT, SQUARE, SUM, VALID
from draftmark.model.format.packed_mixture import PackedColumn, PackedMixture
from draftmark.model.query.group_ids import IdTable, add_digit, find_index
from draftmark.model.simd.lanes import compile_inline, compile_kernel, prefetch
from draftmark.model.simd.pointers import add_scaled_row, add_tuple

_BLOCK_SIZE, _SHORT_BLOCK_SIZE = 2048, 64
_MAX_READ_ROW_COUNT = 1000
_PREFETCH_DISTANCE = 16
_FIELD_COUNT = GROUP.itemsize // 8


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
    rows, weights, targets = np.empty(size, np.uint32), np.empty(size, np.float32), np.empty(size, np.int64)
    bin_indices = _index_bins(selection, row_digits, table)
    for segment, time_group in enumerate(time_groups):
        for first in range(bounds[segment, 0], bounds[segment, 1], _BLOCK_SIZE):
            stop = min(first + _BLOCK_SIZE, bounds[segment, 1])
            row_count = list_rows(model, mask, conditions, first, stop, rows, weights)
            own_targets = targets[: row_count if len(row_digits.columns) else 1]
            if len(bin_indices):
                column = model.columns[row_digits.columns[0]]
                row_count = _keep_listed_rows(column, bin_indices, len(table.ids), rows, weights, own_targets)
            else:
                _find_indices(model, rows, row_digits, table, own_targets)
            for position in range(len(own_targets)):
                own_targets[position] = own_targets[position] * groups.shape[1] + time_group
            add_sampled_rows(model, rows[:row_count], weights, own_targets, measure, groups)


@compile_kernel
def _index_bins(selection: RowSelection, row_digits: RowDigits, table: IdTable) -> np.ndarray:
    """Return the index in `table` of each fine bin, if one column decides it and there are more rows than bins."""
    row_count = 0
    for segment in range(len(selection.bounds) * (len(row_digits.columns) == 1)):
        row_count += count_rows(selection.mask, selection.bounds[segment, 0], selection.bounds[segment, 1])
    indices = np.empty(len(row_digits.digits) * (row_count > len(row_digits.digits)), np.int32)
    for index in range(len(indices)):
        group_id = add_digit(row_digits.base_id, row_digits.digits[index])
        indices[index] = find_index(table.ids, table.slots, table.is_dense, max(group_id, 0))
    return indices


@compile_inline
def _keep_listed_rows(
    column: PackedColumn,
    bin_indices: np.ndarray,
    listed_count: int,
    rows: np.ndarray,
    weights: np.ndarray,
    targets: np.ndarray,
) -> int:
    """Move the rows whose index is below `listed_count` to the front, with that in `targets`. Return their number."""
    bins, item_size, count = column.sampled_bins, column.item_size, np.uint64(0)
    for position in range(len(targets)):
        row, weight = rows[position], weights[position]
        index = bin_indices[read_bin(bins, item_size, np.int64(row))]
        rows[count], weights[count], targets[count] = row, weight, index
        count += np.uint64(index < listed_count)
    return int(count)


@compile_inline
def _find_indices(
    model: PackedMixture, rows: np.ndarray, row_digits: RowDigits, table: IdTable, targets: np.ndarray
) -> None:
    for position in range(len(targets)):
        targets[position] = row_digits.base_id
    for index, column in enumerate(row_digits.columns):
        bins, item_size = model.columns[column].sampled_bins, model.columns[column].item_size
        digits = row_digits.digits[row_digits.starts[index] :]
        for position in range(len(targets)):
            targets[position] += digits[read_bin(bins, item_size, np.int64(rows[position]))]
    ids, slots, is_dense = table.ids, table.slots, table.is_dense
    for position in range(len(targets)):
        targets[position] = find_index(ids, slots, is_dense, targets[position])


@compile_kernel
def add_sampled_rows(
    model: PackedMixture,
    rows: np.ndarray,
    weights: np.ndarray,
    targets: np.ndarray,
    measure: ScaledMeasure,
    groups: np.ndarray,
) -> None:
    """Add `rows` to the flat indices `targets` of `groups`. A single target is that of all rows."""
    column, has_measure = model.columns[max(measure.column, 0)], measure.column >= 0
    bins, item_size, moments = column.sampled_bins, column.item_size, column.row_moments
    fields, multiplicity = groups[0, 0].sampled[:], 1 / model.sample_rate
    scales = multiplicity, multiplicity, multiplicity * measure.scale, multiplicity * measure.scale**2
    if len(targets) > 1:
        for position in range(len(rows)):
            prefetch(fields, targets[np.uint64(min(position + _PREFETCH_DISTANCE, len(rows) - 1))] * _FIELD_COUNT)
            fine_bin = read_bin(bins, item_size, np.int64(rows[position])) if has_measure else np.uint64(0)
            target, weight = targets[position] * _FIELD_COUNT, weights[position]
            add_scaled_row(fields, target, moments, fine_bin, weight, scales)
            add_scaled_row(fields, target + MOMENT_COUNT, moments, 2 * np.int64(fine_bin), weight == 1, (1.0, 1.0))
    elif len(rows):
        count = valid_count = total = square = certain_count = certain_valid_count = 0.0
        for position in range(len(rows)):
            count, certain_count = count + weights[position], certain_count + (weights[position] == 1)
        for position in range(len(rows) * has_measure):
            fine_bin, weight = read_bin(bins, item_size, np.int64(rows[position])), weights[position]
            valid_count += weight * moments[fine_bin, VALID]
            certain_valid_count += moments[fine_bin, VALID] if weight == 1 else 0.0
            total, square = total + weight * moments[fine_bin, SUM], square + weight * moments[fine_bin, SQUARE]
        sums = count * scales[COUNT], valid_count * scales[VALID], total * scales[SUM], square * scales[SQUARE]
        add_tuple(fields, targets[0] * _FIELD_COUNT, (*sums, certain_count, certain_valid_count))
