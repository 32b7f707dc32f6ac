"""The errors that all cells of a request share: those of cut fine bins, of lags, and of the mixture as a whole."""

import math

import numpy as np

from draftmark.model.cells.constants import ErrorConstants
from draftmark.model.cells.filters import FINE_BIN_DEVIATION, HISTOGRAM_EDGE, PASS_SHARE, PROFILE_SLOPE, PreparedFilters
from draftmark.model.cells.grid_access import find_position
from draftmark.model.cells.groups import AVG_AGGREGATE, COUNT_AGGREGATE, ScaledMeasure
from draftmark.model.cells.residuals import estimate_squared_error
from draftmark.model.cells.sampled_rows import list_passing_rows, read_sampled_measure, weigh_rows
from draftmark.model.cells.time_groups import CUT_VARIANCE, LAG_RISK, LAG_VARIANCE, ROWS, TimeGroups
from draftmark.model.format.model import COUNT, SUM, VALID, Model
from draftmark.model.simd.lanes import TINY, Record, compile_kernel

_VALUES_PER_FINE_BIN = 10  # The means of single values vary so many times more than those of fine bins.
_MANY_FILTERS_TRUST = 0.55
_BLOCK_SIZE = 256
_MAX_CHECKED_ROW_COUNT = 25_000  # Of passing rows.


def compute_time_variances(
    model: Model, time_groups: TimeGroups, columns: list[int], constants: ErrorConstants
) -> np.ndarray:
    """Return the relative variance of each time group's rows. `columns` are the others that the query uses."""
    sums, rate = time_groups.sums, model.sample.rate
    variances = constants.time_bin**2 * sums[:, CUT_VARIANCE]
    if len(time_groups.lag_dependence):
        dependence = min(math.hypot(*time_groups.lag_dependence[columns]), 1)
        variances += (constants.lag * dependence * sums[:, LAG_RISK]) ** 2
        variances += constants.noise**2 * (sums[:, LAG_VARIANCE] + 1 / rate) / rate
    return variances / (sums[:, ROWS] + 1e-9) ** 2


def compute_bin_variances(
    model: Model,
    prepared: PreparedFilters,
    share: float,
    row_variance: float,
    table_variance: float,
    constants: ErrorConstants,
) -> tuple[float, float]:
    """Return the relative variances of the count and of the mean that arise within the bins that the filters cut.

    `share` of the table's rows pass all filters. Their values have `row_variance`, and all values `table_variance`.
    """
    count_variance, mean_variance, (measure, *columns) = 0.0, 0.0, prepared.filters.columns.tolist()
    for column, cuts in zip(columns, prepared.cuts.tolist(), strict=True):
        explained, within_bins = model.fine_dependence[column]
        dependence = (explained / (within_bins + cuts[PASS_SHARE] ** 2 * (1 - within_bins) + TINY)).tolist()
        odds = max(cuts[PASS_SHARE] / (share + TINY) - 1, 0)
        square = odds * min(sum(dependence[other] for other in columns), 1)
        scale = (constants.fine_dependence * cuts[HISTOGRAM_EDGE]) ** 2
        count_variance += (constants.fine_bin * cuts[FINE_BIN_DEVIATION]) ** 2 + scale * square
        # The rows at the bound may be those of an identifier, whose values are unlike the other passing rows'.
        spread = explained.item(measure) * table_variance / row_variance
        mean_variance += scale * max(dependence[measure], spread)
        mean_variance += (constants.fine_bin * cuts[FINE_BIN_DEVIATION]) ** 2 * _VALUES_PER_FINE_BIN * spread
        mean_variance += (column != measure) * (constants.bin_slope * cuts[PROFILE_SLOPE]) ** 2 / row_variance
    return count_variance, mean_variance


def check_mixture(
    model: Model, pass_shares: dict[int, np.ndarray], measure: ScaledMeasure, table: Record, constants: ErrorConstants
) -> tuple[float, float]:
    """Compare `table`, the GROUP of all passing rows of any key and time, with the sample.

    Return the relative variances of the count and of the mean that the differences suggest.
    """
    size, row_count = len(model.sample.times), model.time_grid.row_counts[0]
    count, valid_count, total, square = (table["sums"] + TINY).tolist()
    stride = int(count * model.sample.rate / _MAX_CHECKED_ROW_COUNT) + 1
    bounds = np.minimum(np.add.outer(np.arange(0, size, stride * _BLOCK_SIZE), (0, _BLOCK_SIZE)), size)
    rows, blocks = list_passing_rows(model, pass_shares, bounds, np.arange(len(bounds)))
    variances, mean = table["variances"] + table["biases"] ** 2, total / valid_count
    rate = ((len(bounds) - 1) * _BLOCK_SIZE + bounds[-1, 1] - bounds[-1, 0]) / row_count
    (bins, moments), weights = read_sampled_measure(model, measure, 1.0), weigh_rows(model, pass_shares, rows)
    sums, noises = _sum_blocks(bins.take(rows).astype(np.uint16), weights, blocks, len(bounds), moments, mean)
    # The rows of a filter that follows time can all fall between two blocks.
    time_variance = model.families[0].marginals.time_variances[0, list(pass_shares)].max()
    noise = max(noises[COUNT], (sums[COUNT] + rate * count) / 2 * (1 - count / row_count))
    noise += 1 + (stride > 1) * _BLOCK_SIZE**2 * time_variance
    # Training measures the dependence of pairs only, so with more filters a residual is likelier to be real.
    trust = 1 if len(pass_shares) <= 2 else _MANY_FILTERS_TRUST
    error = estimate_squared_error(sums[COUNT] / rate - count, trust * (variances[COUNT_AGGREGATE] + noise / rate**2))
    # The trees were learned from a sample too, and know nothing of a region in which it has few rows.
    min_size = constants.untested / trust**2.5
    untested = (min_size / (min_size + rate * count)) ** 2
    count_variance = untested + constants.mixture_check**2 * error / count**2
    if sums[VALID] < 1:
        return count_variance, untested
    row_variance = abs(square / valid_count - mean**2) + TINY
    noise = max(noises[SUM] / sums[VALID], row_variance) / sums[VALID]
    error = estimate_squared_error(sums[SUM] / sums[VALID], variances[AVG_AGGREGATE] / valid_count**2 + noise)
    return count_variance, untested + constants.mixture_check**2 * error / row_variance


@compile_kernel
def _sum_blocks(
    bins: np.ndarray, weights: np.ndarray, blocks: np.ndarray, block_count: int, moments: np.ndarray, mean: float
) -> tuple[np.ndarray, np.ndarray]:
    """Return the sums of the rows, the values and the values less `mean`, and their variances.

    The rows' `blocks` are in time order, and the variances come from their successive differences.
    """
    stop, has_values = np.int64(0), len(moments) > 1
    sums, noises, previous = np.zeros(3), np.zeros(3), np.zeros(3)
    for block in range(block_count):
        start, stop = stop, find_position(blocks, stop, min(stop + _BLOCK_SIZE, len(blocks)), block + 1)
        count, valid_count, total = 0.0, 0.0, 0.0
        for index in range(np.uint64(start), np.uint64(stop)):
            fine_bin = np.uint64(bins[index] * has_values)
            count, valid_count = count + weights[index], valid_count + weights[index] * (fine_bin > 0)
            total += weights[index] * moments[fine_bin, 0, SUM]
        for moment, value in enumerate((count, valid_count, total - mean * valid_count)):
            sums[moment] += value
            noises[moment] += (block > 0) * (value - previous[moment]) ** 2 / 2
            previous[moment] = value
    return sums, noises
