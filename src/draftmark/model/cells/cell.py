"""Limits a cell, which is one key in one time group, and adds it to its group. Its values may be vectors."""

import math
from typing import NamedTuple

from draftmark.model.cells.filters import WORST_CASE_DEVIATION
from draftmark.model.cells.grid_access import bound_float32_error
from draftmark.model.cells.groups import Triple, add_errors, add_estimate, add_triple
from draftmark.model.cells.request import Request
from draftmark.model.cells.time_slices import Totals
from draftmark.model.format.model import VALID
from draftmark.model.simd.lanes import TINY, Record, compile_inline
from draftmark.model.simd.vectors import is_any_set, select_values

_MAX_ROUNDING_DEVIATION_COUNT = 7
_SHARED_SAMPLE_ERROR_FACTOR = 10


class Cell(NamedTuple):
    """The rows that pass all filters, with values in the model's unit."""

    row_count: float
    unfiltered_count: float
    min_count: float
    max_count: float
    valid_share: float  # Of `row_count`.
    mean: float
    row_variance: float
    variances: Triple  # [aggregate]
    squared_biases: Triple


@compile_inline
def compute_moved_squares(request: Request, valid_share: float, mean: float, variance: float) -> Triple:
    """Return the square of each aggregate's change per row, when a bias moves many rows into or out of a cell.

    The mean of those rows differs from the cell's by a part of the values' deviation, but rarely by more than itself.
    """
    square, minimum = request.constants.moved_rows**2, request.filters.passing_range[0]
    mean_square = min(square * valid_share * variance, (valid_share * (mean - min(minimum, 0))) ** 2)
    valid_square = valid_share * min(square * (1 - valid_share), valid_share)
    return 1.0, (valid_share**2 + valid_square) * mean**2 + mean_square, mean_square


@compile_inline
def compute_misplaced_error(request: Request, excess: float) -> float:
    """Return the standard deviation of a cell's sum, if cut bins misplace its `excess` over the expected sum."""
    return request.constants.bin_excess * WORST_CASE_DEVIATION * min(abs(excess), request.shared_errors.misplaced_sum)


@compile_inline
def limit_moments(request: Request, totals: Totals, min_count: float, max_count: float) -> tuple[Triple, Triple]:
    """Return the hard limits of COUNT, VALID and SUM. Without TOTALS, `totals` has the length 0 and no valid rows."""
    filters, (minimum, maximum) = request.filters, request.filters.passing_range
    min_valid, max_valid, error = min_count, max_count, bound_float32_error(totals.row_count)
    if filters.weights[VALID]:
        min_valid = max(min_valid - filters.passes_null * (totals.row_count - totals.valid_count + error), 0)
        max_valid = min(max_valid, totals.valid_count + error) if is_any_set(totals.length) else max_valid
        min_valid, max_valid = (min_valid, max_valid) if minimum <= maximum else (0.0, 0.0)
    low, high = min(minimum * min_valid, minimum * max_valid), max(maximum * min_valid, maximum * max_valid)
    if is_any_set(totals.length):  # The sum is that of the touched buckets, less that of their other values.
        other_count, (minimum, maximum) = totals.valid_count + error - min_valid, filters.value_range
        slack = _MAX_ROUNDING_DEVIATION_COUNT * math.sqrt(totals.rounding_variance) + 1e-5 * abs(totals.total)
        is_open = low < high
        low = select_values(is_open, max(low, totals.total - slack - max(maximum, 0) * other_count), low)
        high = select_values(is_open, min(high, totals.total + slack - min(minimum, 0) * other_count), high)
    return (min_count, min_valid, low), (max_count, max_valid, high)


@compile_inline
def add_cell(request: Request, totals: Totals, time_group: int, cell: Cell, group: Record) -> None:
    (lows, highs), scale = limit_moments(request, totals, cell.min_count, cell.max_count), request.scale
    count = min(max(cell.row_count, lows[0]), highs[0])
    valid_count = min(max(cell.valid_share * count, lows[1], TINY), highs[1])
    mean = min(max(cell.mean, request.filters.passing_range[0]), request.filters.passing_range[1])
    total, mean = min(max(valid_count * mean, lows[2]), highs[2]) * scale, mean * scale
    variation = valid_count * cell.row_variance * scale**2
    sample_weight = request.sample_weight
    if sample_weight:  # The sample must not seem to confirm an error that it shares.
        sample_weight += _SHARED_SAMPLE_ERROR_FACTOR * request.shared_errors.fine_bin_variance * count
    add_estimate(group, (count, valid_count, total, variation + total * mean), sample_weight)
    add_triple(group.lows, (lows[0], lows[1], lows[2] * scale))
    add_triple(group.highs, (highs[0], highs[1], highs[2] * scale))
    count_scale, sum_scale = 1.0 * (lows[0] < highs[0]), scale**2 * (lows[2] < highs[2])
    relative_variance = count_scale * request.shared_errors.count_variances[time_group]
    moved = relative_variance * (count * scale) ** 2 * (highs[VALID] > 0)
    moved_squares = compute_moved_squares(request, cell.valid_share, cell.mean, cell.row_variance)
    mean_bias = request.shared_errors.mean_variances[time_group] * variation * valid_count
    mean_bias += (valid_count * (scale * cell.mean - mean)) ** 2  # An impossible mean errs by its clipped distance.
    sum_bias = mean_bias + select_values(moved, moved * moved_squares[1], 0)
    mean_bias += select_values(moved, moved * moved_squares[2], 0)
    unexpected_count = min(request.shared_errors.unexpected_share * cell.unfiltered_count, highs[0] - count)
    unexpected_mean = request.shared_errors.unexpected_mean
    squares = (
        count_scale * (cell.squared_biases[0] + unexpected_count**2) + relative_variance * count**2,
        sum_scale * (cell.squared_biases[1] + (unexpected_count * unexpected_mean) ** 2) + sum_bias,
        sum_scale * (cell.squared_biases[2] + (unexpected_count * (unexpected_mean - cell.mean)) ** 2) + mean_bias,
    )
    variances = (
        count_scale * cell.variances[0] + request.independence * squares[0],
        sum_scale * cell.variances[1] + request.independence * squares[1],
        sum_scale * cell.variances[2] + request.independence * squares[2],
    )
    shared = 1 - request.independence
    biases = math.sqrt(shared * squares[0]), math.sqrt(shared * squares[1]), math.sqrt(shared * squares[2])
    add_errors(group, mean, variances, biases)
