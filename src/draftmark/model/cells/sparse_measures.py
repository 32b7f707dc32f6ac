"""Corrects the mixture's moments of a sparse measure, whose sum is in a small share of the rows.

Within a component, the dependence of two columns is linear in their scores. Extrapolated to the rare large values, it
can give the passing rows almost none of the sum and of the squares, or a negative part. A key without sums in its bins
takes both its estimate and its errors from those moments.
"""

import numba
import numpy as np

from draftmark.model.cells.filters import Conditions, Filters, get_shares
from draftmark.model.cells.integration import Integral
from draftmark.model.cells.row_masks import read_bins
from draftmark.model.format.model import COUNT, MOMENT_COUNT, SQUARE, SUM
from draftmark.model.format.packed_mixture import PackedMixture
from draftmark.model.simd.lanes import TINY, WITHOUT_WRAPPERS, compile_inline

_MAX_SPARSE_SHARE = 0.05  # Of the rows: the squared sum of the magnitudes, divided by the sum of the squares.
_MIN_UNCANCELLED_SHARE = 0.5  # Of the magnitudes. Below it, a bin's sum does not show the size of its values.
_MIN_REFUTING_RATIO = 2  # Of the measured share of the passing rows to the mixture's.
_ROUNDING_DEVIATION_COUNT = 2


@numba.njit(error_model="numpy", **WITHOUT_WRAPPERS)
def correct_sparse_moments(
    model: PackedMixture, conditions: Conditions, filters: Filters, integrals: tuple[Integral, Integral]
) -> None:
    """Raise each filter's share of the measure in `integrals` in place, where the measured share refutes it."""
    if len(filters.columns) < 2 or filters.columns[0] < 0 or filters.columns[0] == filters.columns[1]:
        return  # Under a filter on the measure, its rare values are a count, which `check_mixture` tests.
    bins, row_count = model.columns[filters.columns[0]].bins, model.time_grid.row_counts[0]
    total = magnitude = square = 0.0
    for index in range(1, len(bins.sums)):
        total, magnitude = total + bins.sums[index], magnitude + abs(bins.sums[index])
        square += bins.squares[index]
    if not magnitude**2 < _MAX_SPARSE_SHARE * row_count * square:
        return
    moment = SUM if abs(total) >= _MIN_UNCANCELLED_SHARE * magnitude else SQUARE
    for index in range(len(conditions.columns)):
        if moment == SUM:
            share = _measure_sum_share(model, filters, index, total)
        else:
            share = _measure_square_share(model, filters.columns[0], conditions, index)
        for integral in integrals:
            values = integral.split_values[0]
            mixture_share = values[(MOMENT_COUNT << index) + moment] / (values[moment] + TINY)
            if _MIN_REFUTING_RATIO * mixture_share < share:
                moved_share = (share - mixture_share) / (1 - mixture_share)
                _move_failing_moments(integral.split_values, index, moment, moved_share)
                _move_failing_moments(integral.time_values, index, moment, moved_share)


@compile_inline
def _measure_sum_share(model: PackedMixture, filters: Filters, index: int, total: float) -> float:
    """Return the share of the measure's `total` that the table's profile has in filter `index`, less its rounding."""
    passing_count = passing_total = 0.0
    for item in filters.bins[index, : filters.level_starts[index, 1] - 1]:
        passing_count += item.row_count * item.passing_means[COUNT]
        passing_total += item.row_count * item.passing_means[SUM]
    deviation = np.sqrt(model.rounding_ratio * model.columns[filters.columns[0]].variance * passing_count)
    return min(max(passing_total / total - _ROUNDING_DEVIATION_COUNT * deviation / abs(total), 0), 1)


@numba.njit(error_model="numpy", **WITHOUT_WRAPPERS)
def _measure_square_share(model: PackedMixture, measure: int, conditions: Conditions, index: int) -> float:
    """Return the share of the sampled squares of `measure` in filter `index`, without the largest passing one."""
    rows, shares = np.arange(len(model.sample_times)).astype(np.uint32), get_shares(conditions, index)
    measure_bins, filter_bins, column = np.empty_like(rows), np.empty_like(rows), model.columns[measure]
    read_bins(column, rows, np.int64(0), measure_bins)
    read_bins(model.columns[conditions.columns[index]], rows, np.int64(0), filter_bins)
    total = passing_total = max_square = 0.0
    for row in rows:
        square = np.float64(column.row_moments[measure_bins[row], SQUARE])
        passing_square = square * shares[filter_bins[row]]
        total, passing_total = total + square, passing_total + passing_square
        max_square = max(max_square, passing_square)
    return min((passing_total - max_square) / (total - max_square + TINY), 1)


@compile_inline
def _move_failing_moments(values: np.ndarray, index: int, first_moment: int, share: float) -> None:
    """Let `share` of the moments from `first_moment` on that fail filter `index` pass it. `values` is [row, value]."""
    offset = MOMENT_COUNT << index
    for row in range(len(values)):
        for position in range(values.shape[1]):
            if position & offset and position % MOMENT_COUNT >= first_moment:
                values[row, position] += share * (values[row, position - offset] - values[row, position])
