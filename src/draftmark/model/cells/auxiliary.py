"""Improves a count under several filters with an auxiliary measure: the column of one of those filters.

A key has the exact sum of that column in the bins of every other filter. So the regression on those sums measures the
key's own interaction of the filters, which otherwise only the mixture describes.
"""

import numpy as np

from draftmark.model.cells.constants import ErrorConstants
from draftmark.model.cells.filters import Conditions, get_shares
from draftmark.model.cells.groups import (
    AVG_AGGREGATE,
    COUNT_AGGREGATE,
    GROUP,
    SUM_AGGREGATE,
    ScaledMeasure,
    Triple,
    add_errors,
    add_moments,
    compute_row_squares,
)
from draftmark.model.cells.parts import Part, add_cells
from draftmark.model.format.model import COUNT, SQUARE, SUM, VALID
from draftmark.model.format.packed_mixture import PackedColumn, PackedMixture
from draftmark.model.simd.lanes import TINY, Record, compile_inline, compile_kernel

_MAX_KEY_COUNT, _MAX_CELL_COUNT = 128, 256  # That are estimated twice, if the query has a measure of its own.
_MAX_VARIANCE = 1e8  # In the column's unit. The sums of a column with such extreme values say nothing about its rows.
_AUXILIARY_ODDS = 3.3  # Of the auxiliary count at equal errors, unless the query's own measure is a filter too.


def add_part(
    model: PackedMixture, part: Part, measure: ScaledMeasure, constants: ErrorConstants, groups: np.ndarray
) -> None:
    """Add all cells of `part`, as `add_cells` does. Without a `measure`, only the counts in `groups` are meaningful."""
    conditions = part.conditions
    if len(conditions.columns) < 2 or (column := _choose_column(model, conditions, measure.column)) < 0:
        add_cells(model, part, measure, constants, groups)
        return
    if measure.column < 0:
        part = part._replace(conditions=move_to_front(conditions, column))
        add_cells(model, part, ScaledMeasure(column), constants, groups)
        return
    own_part = part._replace(max_deferred_key_count=min(_MAX_CELL_COUNT // groups.shape[1], _MAX_KEY_COUNT))
    positions, cells = add_cells(model, own_part, measure, constants, groups)
    if len(positions):
        indices, auxiliary_cells = np.arange(len(positions), dtype=np.int32), np.zeros(cells.shape, GROUP)
        large_part = part._replace(
            keys=part.keys.take(positions), key_groups=indices, conditions=move_to_front(conditions, column)
        )
        add_cells(model, large_part, ScaledMeasure(column), constants, auxiliary_cells)
        has_own_filter = conditions.columns.item(0) == measure.column
        add_blended_cells(cells, auxiliary_cells, has_own_filter, constants, part.key_groups.take(positions), groups)


@compile_kernel
def move_to_front(conditions: Conditions, column: int) -> Conditions:
    """Return `conditions` with that of `column` first."""
    result, position = Conditions(conditions.columns.copy(), conditions.starts.copy(), conditions.shares.copy()), 0
    for is_first in (True, False):
        for index, other in enumerate(conditions.columns):
            if (other == column) == is_first:
                shares, target = get_shares(conditions, index), result.shares[result.starts[position] :]
                for fine_bin in range(len(shares)):
                    target[fine_bin] = shares[fine_bin]
                result.columns[position], result.starts[position + 1] = other, result.starts[position] + len(shares)
                position += 1
    return result


@compile_kernel
def _choose_column(model: PackedMixture, conditions: Conditions, measure: int) -> int:
    """Return the column, other than `measure`, whose sums predict its own condition best, or -1 if none has sums."""
    best_column, max_share = -1, 0.0
    for index, column in enumerate(conditions.columns):
        item = model.columns[column]
        if column != measure and item.weights[SUM] and item.variance < _MAX_VARIANCE:
            share = _compute_explained_share(item, get_shares(conditions, index))
            if share > max_share:
                best_column, max_share = column, share
    return best_column


@compile_inline
def _compute_explained_share(column: PackedColumn, shares: np.ndarray) -> float:
    """Return the R squared of passing `shares[fine bin]` on the value of `column` and on its being NULL."""
    counts, sums = column.bins.counts, column.bins.sums
    valid_count, total, passing_count, passing_total = TINY, 0.0, 0.0, 0.0
    for index in range(np.uint64(1), np.uint64(len(shares))):
        valid_count, total = valid_count + counts[index], total + sums[index]
        passing_count += counts[index] * shares[index]
        passing_total += sums[index] * shares[index]
    row_count, valid_rate = valid_count + counts[0], passing_count / valid_count
    rate = (passing_count + counts[0] * shares[0]) / row_count
    explained = valid_count * counts[0] / row_count * (valid_rate - shares[0]) ** 2
    explained += (passing_total - valid_rate * total) ** 2 / (valid_count * column.variance + 1e-9)
    return explained / (row_count * rate * (1 - rate) + 1e-9)


@compile_kernel
def add_blended_cells(
    cells: np.ndarray,
    auxiliary_cells: np.ndarray,
    has_own_filter: bool,
    constants: ErrorConstants,
    key_groups: np.ndarray,
    groups: np.ndarray,
) -> None:
    """Add the GROUP array `cells[key, time group]` to `groups`, with counts moved toward `auxiliary_cells`."""
    for key, time_group in np.ndindex(cells.shape):
        if cells[key, time_group]["highs"][COUNT]:
            cell, group = cells[key, time_group], groups[key_groups[key], time_group]
            _add_blended_cell(cell, auxiliary_cells[key, time_group], has_own_filter, constants, group)


@compile_inline
def _compute_squared_error(cell: Record, aggregate: int) -> float:
    return cell.variances[aggregate] + cell.biases[aggregate] ** 2 + TINY


@compile_inline
def _add_blended_cell(
    cell: Record, auxiliary: Record, has_own_filter: bool, constants: ErrorConstants, group: Record
) -> None:
    sums, count_square = cell.sums, _compute_squared_error(cell, COUNT_AGGREGATE)
    # The gap is an error that `cell` did not foresee. If both measures are filters, it may be that of either.
    gap, odds = auxiliary.sums[COUNT] - sums[COUNT], 1.0 if has_own_filter else _AUXILIARY_ODDS
    ratio = (_compute_squared_error(auxiliary, COUNT_AGGREGATE) + has_own_filter * gap**2) / (count_square + gap**2)
    weight, inverse = odds / (odds + ratio**2), 1 / max(sums[COUNT], 1)
    change, row_mean = weight * gap * inverse, sums[SUM] * inverse
    # A sum that is more precise than its count does not share the count's error.
    square = min(_compute_squared_error(cell, SUM_AGGREGATE) / (row_mean**2 * count_square + TINY), 1)
    scale = 1 + np.sqrt(square) * change
    add_moments(group.sums, (1 + change) * sums[COUNT], scale * sums[VALID], scale * sums[SUM], scale * sums[SQUARE])
    group.sample_variance += (1 + change) * cell.sample_variance
    for moment in range(SQUARE):
        group.lows[moment] += cell.lows[moment]
        group.highs[moment] += cell.highs[moment]
    square, variances, biases = square * row_mean**2, cell.variances, cell.biases
    new_variances = _blend_squares((variances[0], variances[1], variances[2]), auxiliary.variances[0], weight, square)
    squares = _blend_squares((biases[0] ** 2, biases[1] ** 2, biases[2] ** 2), auxiliary.biases[0] ** 2, weight, square)
    gap_square = weight * (1 - weight) * gap**2
    # No error of `cell` allows for the values of the rows that an unforeseen gap moves.
    moved_square = max((weight * gap) ** 2 - count_square - _compute_squared_error(auxiliary, COUNT_AGGREGATE), 0)
    moved_square *= constants.moved_rows**2 * min(compute_row_squares(sums)[AVG_AGGREGATE], row_mean**2)
    sum_square, mean_square = squares[1] + square * gap_square + moved_square, squares[2] + moved_square
    new_biases = np.sqrt(squares[0] + gap_square), np.sqrt(sum_square), np.sqrt(mean_square)
    add_errors(group, sums[SUM] / (sums[VALID] + TINY), new_variances, new_biases)


@compile_inline
def _blend_squares(squares: Triple, auxiliary_square: float, weight: float, row_square: float) -> Triple:
    """Return the squared errors by aggregate after blending the count. One row adds `row_square` to that of SUM."""
    count_square = (1 - weight) * squares[COUNT_AGGREGATE] + weight * auxiliary_square
    sum_square = squares[SUM_AGGREGATE] + row_square * (count_square - squares[COUNT_AGGREGATE])
    min_square = min(squares[SUM_AGGREGATE], squares[AVG_AGGREGATE] + row_square * count_square)
    return count_square, max(sum_square, min_square), squares[AVG_AGGREGATE]
