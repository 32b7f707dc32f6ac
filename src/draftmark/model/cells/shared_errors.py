"""The errors that all cells of a request share: those of cut fine bins and of the mixture as a whole."""

import numpy as np

from draftmark.model.cells.constants import ErrorConstants
from draftmark.model.cells.filters import (
    FINE_BIN_DEVIATION,
    FINE_BIN_SHIFT,
    HISTOGRAM_EDGE,
    PASS_SHARE,
    PROFILE_SLOPE,
    Conditions,
)
from draftmark.model.cells.groups import AVG_AGGREGATE, COUNT_AGGREGATE, ScaledMeasure, Triple
from draftmark.model.cells.residuals import estimate_squared_error
from draftmark.model.cells.row_masks import ROW_PADDING, list_rows, read_bins
from draftmark.model.cells.time_groups import CUT_VARIANCE, ROWS, TimeGroups
from draftmark.model.format.model import COUNT, SQUARE, SUM, VALID
from draftmark.model.format.packed_mixture import PackedColumn, PackedMixture
from draftmark.model.simd.lanes import TINY, Record, compile_inline, compile_kernel
from draftmark.model.simd.reductions import sum_weighted_rows

_VALUES_PER_FINE_BIN = 10  # The means of single values vary so many times more than those of fine bins.
_MIN_IDENTIFIER_DEPENDENCE = 0.05  # The share of the measure's variance that the fine bins of an identifier explain.
_MANY_FILTERS_TRUST = 0.55
_BLOCK_SIZE = 256
_MAX_CHECKED_ROW_COUNT = 25_000  # Of passing rows.


@compile_inline
def compute_time_variance(time_groups: TimeGroups, group: int, constants: ErrorConstants) -> float:
    """Return the relative variance of a time group's rows."""
    sums = time_groups.sums[group]
    return constants.time_bin**2 * sums[CUT_VARIANCE] / (sums[ROWS] + 1e-9) ** 2


@compile_inline
def compute_bin_variances(
    model: PackedMixture,
    columns: np.ndarray,
    all_cuts: np.ndarray,
    share: float,
    row_variance: float,
    table_variance: float,
    constants: ErrorConstants,
) -> tuple[float, float]:
    """Return the relative variances of the count and of the mean that arise within the bins that the filters cut.

    `columns` are those of Filters, and `all_cuts` those of PreparedFilters.
    `share` of the table's rows pass all filters. Their values have `row_variance`, and all values `table_variance`.
    """
    count_variance, mean_variance, measure = 0.0, 0.0, columns[0]
    for index, column in enumerate(columns[1:]):
        cuts, explained, within_bins = (
            all_cuts[index],
            model.fine_dependence[column, 0],
            model.fine_dependence[column, 1],
        )
        measure_dependence = filter_dependence = 0.0
        for position, other in enumerate(columns):
            dependence = explained[other] / (
                within_bins[other] + cuts[PASS_SHARE] ** 2 * (1 - within_bins[other]) + TINY
            )
            if position:
                filter_dependence += dependence
            else:
                measure_dependence = dependence
        square = max(cuts[PASS_SHARE] / (share + TINY) - 1, 0) * min(filter_dependence, 1)
        scale = (constants.fine_dependence * cuts[HISTOGRAM_EDGE]) ** 2
        count_variance += (constants.fine_bin * cuts[FINE_BIN_DEVIATION]) ** 2 + scale * square
        # The rows at the bound may be those of an identifier, whose values are unlike the other passing rows'.
        ratio = table_variance / row_variance
        spread = explained[measure] * min(ratio, 1 + ratio * explained[measure] / _MIN_IDENTIFIER_DEPENDENCE)
        mean_variance += scale * max(measure_dependence, spread)
        mean_variance += (constants.fine_bin * cuts[FINE_BIN_DEVIATION]) ** 2 * _VALUES_PER_FINE_BIN * spread
        mean_variance += (constants.fine_bin * cuts[FINE_BIN_SHIFT]) ** 2 / row_variance
        mean_variance += (column != measure) * (constants.bin_slope * cuts[PROFILE_SLOPE]) ** 2 / row_variance
    return count_variance, mean_variance


@compile_kernel
def check_mixture(
    model: PackedMixture,
    conditions: Conditions,
    mask: np.ndarray,
    measure: ScaledMeasure,
    table: Record,
    constants: ErrorConstants,
) -> tuple[float, float, float, float]:
    """Compare `table`, the GROUP of all passing rows of any key and time, with the sampled rows in `mask`.

    Return the relative variances of the count and of the mean that the differences suggest, and then the
    `unexpected_share` and `unexpected_mean` of SharedErrors.
    """
    count, valid_count, row_count = table.sums[COUNT] + TINY, table.sums[VALID] + TINY, model.time_grid.row_counts[0]
    mean, square = (table.sums[SUM] + TINY) / valid_count, table.sums[SQUARE] + TINY
    stride, time_variance = int(count * model.sample_rate / _MAX_CHECKED_ROW_COUNT) + 1, 0.0
    size, sums, noises = _sum_blocks(model, conditions, mask, measure, stride, mean)
    rate = size / row_count
    for column in conditions.columns:  # The rows of a filter that follows time can all fall between two blocks.
        time_variance = max(time_variance, model.families[0].marginals.time_variances[0, column])
    noise = max(noises[COUNT], (sums[COUNT] + rate * count) / 2 * (1 - count / row_count))
    noise += 1 + (stride > 1) * _BLOCK_SIZE**2 * time_variance
    # Training measures the dependence of pairs only, so with more filters a residual is likelier to be real.
    trust = 1 if len(conditions.columns) <= 2 else _MANY_FILTERS_TRUST
    variance = table.variances[COUNT_AGGREGATE] + table.biases[COUNT_AGGREGATE] ** 2
    error = estimate_squared_error(sums[COUNT] / rate - count, trust * (variance + noise / rate**2))
    # The trees were learned from a sample too, and know nothing of a region in which it has few rows.
    min_size = constants.untested / trust**2.5
    untested = (min_size / (min_size + rate * count)) ** 2
    count_variance = untested + constants.mixture_check**2 * error / count**2
    # The more of the passing rows the mixture lacks, the less its own counts say about which cells have them.
    unexpected_share = max(1 - rate * count / (sums[COUNT] + TINY), 0) * np.sqrt(error) / row_count
    unexpected_share *= constants.unexpected_rows
    if sums[VALID] < 1:
        return count_variance, untested, unexpected_share, 0.0
    row_variance = abs(square / valid_count - mean**2) + TINY
    noise = max(noises[SUM] / sums[VALID], row_variance) / sums[VALID]
    variance = table.variances[AVG_AGGREGATE] + table.biases[AVG_AGGREGATE] ** 2
    error = estimate_squared_error(sums[SUM] / sums[VALID], variance / valid_count**2 + noise)
    mean_variance = untested + constants.mixture_check**2 * error / row_variance
    return count_variance, mean_variance, unexpected_share, (mean + sums[SUM] / sums[VALID]) / measure.scale


@compile_kernel
def _sum_blocks(
    model: PackedMixture, conditions: Conditions, mask: np.ndarray, measure: ScaledMeasure, stride: int, mean: float
) -> tuple[int, np.ndarray, np.ndarray]:
    """Return the size of every `stride`-th block; the sums of rows, values and values less `mean`; and their variances.

    The blocks are in time order, and the variances come from their successive differences.
    """
    rows, weights = np.empty(_BLOCK_SIZE + ROW_PADDING, np.uint32), np.empty(_BLOCK_SIZE + ROW_PADDING, np.float32)
    size, sums, noises, previous = 0, np.zeros(3), np.zeros(3), np.zeros(3)
    column = model.columns[max(measure.column, 0)]
    for first in range(0, len(model.sample_times), stride * _BLOCK_SIZE):
        stop = min(first + _BLOCK_SIZE, len(model.sample_times))
        row_count = list_rows(model, mask, conditions, first, stop, rows, weights)
        count, valid_count, total = _sum_rows(column, measure, rows, weights, row_count, stride * _BLOCK_SIZE)
        for moment, value in enumerate((count, valid_count, total * measure.scale - mean * valid_count)):
            sums[moment] += value
            noises[moment] += (first > 0) * (value - previous[moment]) ** 2 / 2
            previous[moment] = value
        size += stop - first
    return size, sums, noises


@compile_inline
def _sum_rows(
    column: PackedColumn, measure: ScaledMeasure, rows: np.ndarray, weights: np.ndarray, row_count: int, distance: int
) -> Triple:
    """Return the moments of the first `row_count` of `rows`, and overwrite those. `distance` is as in `read_bins`."""
    if measure.column < 0:
        return np.float64(weights[:row_count].sum()), 0.0, 0.0
    read_bins(column, rows[:row_count], distance, rows)
    return sum_weighted_rows(column.row_moments, rows[:row_count], weights)[:SQUARE]
