"""The errors that all cells of a request share: those of cut fine bins, of lags, and of the mixture as a whole."""

import math

import numpy as np

from draftmark.model.cells.constants import ErrorConstants
from draftmark.model.cells.filters import FINE_BIN_DEVIATION, HISTOGRAM_EDGE, PASS_SHARE, PreparedFilters
from draftmark.model.cells.groups import AVG_AGGREGATE, COUNT_AGGREGATE, ScaledMeasure
from draftmark.model.cells.residuals import estimate_squared_error
from draftmark.model.cells.sampled_rows import BLOCK_SIZE, get_sampled_bins, multiply_shares, read_sampled_measure
from draftmark.model.cells.time_groups import CUT_VARIANCE, LAG_RISK, LAG_VARIANCE, ROWS, TimeGroups
from draftmark.model.format.model import SUM, Model
from draftmark.model.simd.lanes import TINY, Record, compile_kernel

_MAX_CHECKED_ROW_COUNT = 160_000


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
    model: Model, prepared: PreparedFilters, share: float, selecting_columns: list[int], constants: ErrorConstants
) -> tuple[float, float]:
    """Return the relative variances of the count and of the mean that arise within the bins that the filters cut.

    `share` of the table's rows pass all filters. `selecting_columns` select the cells' keys and times.
    """
    count_variance, mean_variance, (measure, *columns) = 0.0, 0.0, prepared.filters.columns.tolist()
    for column, cuts in zip(columns, prepared.cuts.tolist(), strict=True):
        explained, within_bins = model.fine_dependence[column]
        dependence = (explained / (within_bins + cuts[PASS_SHARE] ** 2 * (1 - within_bins) + TINY)).tolist()
        odds = max(cuts[PASS_SHARE] / (share + TINY) - 1, 0)
        square = odds * min(sum(dependence[other] for other in columns), 1)
        square += constants.fine_selection**2 * min(sum(dependence[other] for other in selecting_columns), 1)
        scale = (constants.fine_dependence * cuts[HISTOGRAM_EDGE]) ** 2
        count_variance += (constants.fine_bin * cuts[FINE_BIN_DEVIATION]) ** 2 + scale * square
        mean_variance += scale * dependence[measure]
    return count_variance, mean_variance


def check_mixture(
    model: Model, pass_shares: dict[int, np.ndarray], measure: ScaledMeasure, table: Record
) -> tuple[float, float]:
    """Compare `table`, the GROUP of all passing rows of any key and time, with the sample.

    Return the relative variances of the count and of the mean that the differences suggest.
    """
    size, row_count = len(model.sample.times), model.time_grid.row_counts[0]
    stride = -(-size // _MAX_CHECKED_ROW_COUNT)
    block_count, remainder = divmod(size, stride * BLOCK_SIZE)
    weights = np.ones(block_count * BLOCK_SIZE + min(remainder, BLOCK_SIZE), np.float32)
    for column, shares in pass_shares.items():
        multiply_shares(weights, get_sampled_bins(model, column), shares, stride)
    count, valid_count, total, square = (table["sums"] + TINY).tolist()
    variances, rate, mean = table["variances"] + table["biases"] ** 2, len(weights) / row_count, total / valid_count
    bins, moments = read_sampled_measure(model, measure)
    sums, noises = _sum_blocks(weights, bins, moments, mean, stride)
    # The rows of a filter that follows time can all fall between two blocks.
    time_variance = model.families[0].marginals.time_variances[0, list(pass_shares)].max()
    noise = max(noises[0], (sums[0] + rate * count) / 2 * (1 - count / row_count))
    noise += 1 + (stride > 1) * BLOCK_SIZE**2 * time_variance
    count_error = estimate_squared_error(sums[0] / rate - count, variances[COUNT_AGGREGATE] + noise / rate**2)
    if measure.column is None or sums[1] < 1:
        return count_error / count**2, 0.0
    row_variance = abs(square / valid_count - mean**2) + TINY
    noise, variance = max(noises[2] / sums[1], row_variance) / sums[1], variances[AVG_AGGREGATE] / valid_count**2
    return count_error / count**2, estimate_squared_error(sums[2] / sums[1], variance + noise) / row_variance


@compile_kernel
def _sum_blocks(
    weights: np.ndarray, bins: np.ndarray, moments: np.ndarray, mean: float, stride: int
) -> tuple[np.ndarray, np.ndarray]:
    """Return the sums of the rows, the values and the values less `mean`, and their variances.

    Blocks are in time order, so the variances come from the differences between successive ones.
    """
    sums, noises, previous = np.zeros(3), np.zeros(3), np.zeros(3)
    for start in range(0, len(weights), BLOCK_SIZE):
        block, source = weights[start : start + BLOCK_SIZE], bins[start * stride :]
        count, valid_count, total = 0.0, 0.0, 0.0
        for row in range(len(block)):
            count += block[row]
            valid_count += block[row] * (source[row] > 0)
            total += block[row] * moments[source[row], SUM]
        for index, value in enumerate((count, valid_count, total - mean * valid_count)):
            sums[index] += value
            noises[index] += (start > 0) * (value - previous[index]) ** 2 / 2
            previous[index] = value
    return sums, noises
