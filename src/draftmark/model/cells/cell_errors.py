"""The error terms of a calibrated cell. docs/error-model.md derives them.

The values of a cell are vectors, with one cell in each lane.
"""

import math
from typing import NamedTuple

import numpy as np

from draftmark.model.cells.cell import compute_misplaced_error, compute_moved_squares
from draftmark.model.cells.cut_bins import EXCESS_DEVIATION_COUNT
from draftmark.model.cells.filters import PASS_SHARE, PROFILE_SLOPE, WORST_CASE_DEVIATION
from draftmark.model.cells.groups import (
    AGGREGATE_COUNT,
    AVG_AGGREGATE,
    Triple,
    add_triple,
    compute_mean_and_variance,
    compute_row_squares,
)
from draftmark.model.cells.marginals import EDGE
from draftmark.model.cells.regression import FLOAT16_ERROR
from draftmark.model.cells.request import Request
from draftmark.model.cells.time_slices import MIXTURE, SIGNIFICANT_CHI_SQUARE, TimeSlice
from draftmark.model.format.model import COUNT, COUNTS, SERIES, SQUARE, SUM, TOTALS, VALID
from draftmark.model.simd.lanes import TINY, Record, compile_inline
from draftmark.model.simd.vectors import select_values

VARIANCE, SQUARED_BIAS = range(2)

_MIN_DEPENDENCE = 0.15
_MIN_KEY_DEPENDENCE = 0.1
_EXTREME_ODDS_RATIO = 300
_MAX_CUT_SHARE = (
    0.9  # Of the cut bins' rows, so that the others show a key's common change even if it has no other bin.
)
_MIN_OTHER_BIN_SHARE = 0.4  # Rows that join a bin raise its share only in proportion to the other bins' share.


class FittedCell(NamedTuple):
    row_count: float  # Before the filters.
    key_row_count: float
    has_sums: bool  # Whether the key's marginals have the measure.
    dependence_change: float  # Of the table's filters, from all time to the time group.
    min_squares: Triple  # Of one row's contribution to each aggregate.


@compile_inline
def compute_errors(
    request: Request,
    cell: FittedCell,
    fit: Record,
    table: np.ndarray,
    overall: np.ndarray,
    time_slice: TimeSlice,
    errors: np.ndarray,
) -> None:
    """Write `errors[VARIANCE or SQUARED_BIAS, aggregate]`. `table` has the raked subsets of the filters."""
    constants, columns, squares = request.constants, request.filters.columns, compute_row_squares(fit.rates)
    largest, second_largest = _find_two_largest(request.cluster_sizes, columns[1:])
    cluster_size = second_largest if len(columns) > 2 else largest  # An interaction needs two clustered filters.
    measure_cluster_size = min(cluster_size, request.cluster_sizes[columns[0]])
    for aggregate in range(AGGREGATE_COUNT):
        magnitude = fit.rates[SQUARE] * fit.rates[VALID] if aggregate else fit.rates[COUNT] ** 2
        errors[SQUARED_BIAS, aggregate] = (constants.rounding * FLOAT16_ERROR) ** 2 * magnitude
    edges = _add_bin_errors(request, cell, fit, table, overall, time_slice, errors[SQUARED_BIAS])
    count_edge, measure_edge, offset_variance = edges
    _add_mixture_errors(request, cell, fit, table, largest, errors[SQUARED_BIAS])
    if not cell.has_sums:
        _add_unsummed_errors(request, fit, table, time_slice, errors[SQUARED_BIAS])
    elif request.filters.weights[SUM]:
        _add_attribution_errors(request, cell.row_count, table, time_slice.means, errors[SQUARED_BIAS])
    if request.shared_errors.misplaced_sum and not (cell.has_sums and request.time_groups.is_whole):
        excess = cell.row_count * (time_slice.means[TOTALS, 0, SUM] - time_slice.means[MIXTURE, 0, SUM])
        for aggregate in range(1, AGGREGATE_COUNT):  # No sum of a bin has the cell's resolution.
            errors[SQUARED_BIAS, aggregate] += (compute_misplaced_error(request, excess) / cell.row_count) ** 2
    for aggregate in range(AGGREGATE_COUNT):
        # The variation of the measure is clustered only if the measure is.
        residual, row_variance = fit.residuals[aggregate], (aggregate > 0) * squares[AVG_AGGREGATE]
        variation = (aggregate > 0) * min(residual, fit.residuals[AVG_AGGREGATE])
        noise = cluster_size * (residual - variation + count_edge * abs(squares[aggregate] - row_variance))
        noise += measure_cluster_size * (variation + measure_edge * row_variance + (aggregate > 0) * offset_variance)
        noise = cell.row_count * noise + max(squares[aggregate], cell.min_squares[aggregate])
        errors[VARIANCE, aggregate] = constants.noise**2 * noise + fit.variances[aggregate]
        errors[SQUARED_BIAS, aggregate] *= cell.row_count**2
    for second in range(2, len(columns)):
        for first in range(1, second):
            _add_odds_errors(request, cell, fit, table, first, second, errors)


@compile_inline
def _add_odds_errors(
    request: Request, cell: FittedCell, fit: Record, table: np.ndarray, first: int, second: int, errors: np.ndarray
) -> None:
    """Add the error in the log odds ratio of the filters `first` - 1 and `second` - 1, where no sum measures it."""
    constants, weights, bits = request.constants, request.filters.column_weights, (1 << first >> 1, 1 << second >> 1)
    both = table[bits[0] | bits[1], COUNT]
    only_first, only_second = abs(table[bits[0], COUNT] - both) + 1e-9, abs(table[bits[1], COUNT] - both) + 1e-9
    neither = abs(1 - both - only_first - only_second) + 1e-9
    # This is the derivative of the passing rows by the log odds ratio, at constant marginals.
    slope = cell.row_count * fit.rates[COUNT] / (1 + both * (1 / only_first + 1 / only_second + 1 / neither))
    odds_ratio = both * neither / (only_first * only_second)
    shared_square = (constants.extreme_odds * slope / (1 + _EXTREME_ODDS_RATIO * min(odds_ratio, 1 / odds_ratio))) ** 2
    is_measured = cell.has_sums and (weights[first - 1, SUM] > 0 or weights[second - 1, SUM] > 0)
    key_variance = constants.key_interaction**2 * (not is_measured)
    key_square = key_variance * slope**2 * max(1 - cell.key_row_count / request.grid.row_counts[0], 0)
    for aggregate, square in enumerate(compute_row_squares(fit.rates)):  # The patterns' means are unmeasured too.
        errors[VARIANCE, aggregate] += square * (1 - request.persistence) * key_square
        errors[SQUARED_BIAS, aggregate] += square * (request.persistence * key_square + shared_square)


@compile_inline
def _find_two_largest(values: np.ndarray, indices: np.ndarray) -> tuple[float, float]:
    largest, second_largest = 0.0, 0.0
    for index in indices:
        largest, second_largest = max(largest, values[index]), max(second_largest, min(largest, values[index]))
    return largest, second_largest


@compile_inline
def _compute_sensitivity(table: np.ndarray, index: int) -> float:
    """Return the share of the rows at the bound of filter `index` - 1 that pass the other filters."""
    bit = 1 << index >> 1
    joint, own, others = table[-1, COUNT], table[bit, COUNT], table[len(table) - 1 - bit, COUNT]
    # This is the derivative of `joint` by `own`, at a constant odds ratio.
    failing = 1 / (abs(own - joint) + 1e-9) + 1 / (abs(1 - own - others + joint) + 1e-9)
    return max(failing / (failing + 1 / joint + 1 / (abs(others - joint) + 1e-9)), joint / own)


@compile_inline
def _interpolate_drift(request: Request, column: int, time_share: float, is_discrete: bool) -> float:
    """Return the family's drift variance of `column` in a period that has `time_share` of the rows.

    Toward all time, it fades as that of a trend, or if `is_discrete`, as that of independent clusters.
    """
    variances, period_count = request.drift_variances, 1 / time_share
    weight = min(abs(period_count - 1), 1)
    variance = variances[0, column] * (weight if is_discrete else weight**2)
    for level in range(1, len(variances)):
        weight = min(max(period_count / (1 << level) - 1, 0), 1)
        variance += weight * (variances[level, column] - variances[level - 1, column])
    return variance


@compile_inline
def _add_bin_errors(
    request: Request,
    cell: FittedCell,
    fit: Record,
    table: np.ndarray,
    overall: np.ndarray,
    time_slice: TimeSlice,
    squared_biases: np.ndarray,
) -> Triple:
    """Add the biases of cut bins, per row.

    Return their noise per row: in the count, in units of the measure's, and from their values' offset from the mean.
    """
    constants, columns, time_share = request.constants, request.filters.columns, cell.row_count / cell.key_row_count
    (mean, variance), valid_share = compute_mean_and_variance(fit.rates), fit.rates[VALID] / fit.rates[COUNT]
    drift, count_edge, measure_edge, offset_variance = 0.0, 0.0, 0.0, 0.0
    for index in range(1, len(columns)):
        share, overall_share = table[1 << index >> 1, COUNT], overall[index].passing[COUNT] / cell.key_row_count
        middle = (share + overall_share) / 2
        drift += (share - overall_share) ** 2 / (middle * (1.003 - middle))
    moved_squares = compute_moved_squares(request, valid_share, mean, variance)
    for index in range(1, len(columns)):
        item, sensitivity = overall[index], _compute_sensitivity(table, index)
        edge, overall_edge = time_slice.means[COUNTS, index, EDGE], item.edges[0] + TINY
        profile_edge = edge * item.profile_edge / overall_edge
        count_edge += sensitivity**2 * edge * abs(1 - time_share)
        measure_edge += sensitivity**2 * (edge * abs(1 - time_share) + profile_edge * time_share)
        change = (edge - overall_edge / cell.key_row_count) ** 2
        drifted = constants.drift**2 * (edge**2 * drift + change)
        is_discrete = request.filters.is_discrete[index - 1] > 0
        risk = min(overall_edge / (item.cut_count + TINY), 0.25)  # The edge shows this share of the bin's change.
        typical = _interpolate_drift(request, columns[index], time_share, is_discrete)
        # The values of a bin drift independently, so that a few of them drift further than their total does.
        drifted += (constants.typical_drift * edge) ** 2 * (2 * typical / risk if is_discrete else typical)
        if is_discrete:  # The whole change of the bin may be that of one value.
            other_share = max(1 - item.cut_count / cell.key_row_count, _MIN_OTHER_BIN_SHARE)
            noise = request.cluster_sizes[columns[index]] * edge * risk / cell.row_count
            drifted += constants.value_drift**2 * max(change - noise, 0) / (4 * risk * other_share**2)
        drifted += (constants.bin_drift * edge * item.drift_count / overall_edge) ** 2 * abs(1 - time_share)
        uncertain = (constants.key_bin * edge * item.uncertain[0] / overall_edge) ** 2
        base = mean * (columns[index] == columns[0])  # The offsets of the measure's own bins are their values.
        offset_square = abs(item.edges[2] - base * (2 * item.edges[1] - base * overall_edge)) / overall_edge
        offset_variance += (
            (constants.edge_noise * sensitivity) ** 2 * edge * abs(1 - time_share) * valid_share * offset_square
        )
        for moved, sums in ((drifted, item.edges), (uncertain, item.uncertain)):
            weight, inverse = sensitivity**2 * moved, 1 / (sums[0] + TINY)
            offset = sums[1] * inverse - base
            square = abs(sums[2] * inverse - base * (2 * offset + base))
            squared_biases[0] += weight
            squared_biases[1] += weight * abs(moved_squares[1] + valid_share**2 * (2 * mean * offset + square))
            squared_biases[2] += weight * (moved_squares[2] + valid_share**2 * square)
        square = (constants.bin_mean * item.slope) ** 2
        if columns[index] != columns[0]:
            # The shared error is per passing row of the table, but more of a key's may be in the cut bins.
            cuts = request.filters.cuts[index - 1]
            row_count = item.cut_share * cuts[PASS_SHARE] * request.grid.row_counts[0] - item.passing[COUNT]
            square += (constants.bin_slope * cuts[PROFILE_SLOPE] * max(row_count, 0)) ** 2
            square += (constants.bin_tilt * item.tilt) ** 2 * moved_squares[AVG_AGGREGATE]
            excess = max(item.excess - EXCESS_DEVIATION_COUNT * math.sqrt(item.excess_rows * variance), 0)
            excess *= constants.bin_excess * WORST_CASE_DEVIATION * request.filters.is_discrete[index - 1]
            square += max(excess, compute_misplaced_error(request, item.excess)) ** 2
        square *= (edge / overall_edge) ** 2
        if cell.has_sums and columns[index] != columns[0] and not request.time_groups.is_whole:
            square += _compute_sum_drift(request, cell, table, item, time_slice.means, index, risk)
        for aggregate in range(1, AGGREGATE_COUNT):
            squared_biases[aggregate] += sensitivity**2 * square
        valid_deviation = constants.bin_nulls * edge * item.valid_deviation / overall_edge
        _add_null_errors(table[1 << index >> 1], table[-1], valid_deviation, mean, variance, squared_biases)
    return count_edge, measure_edge, offset_variance


@compile_inline
def _compute_sum_drift(
    request: Request, cell: FittedCell, table: np.ndarray, item: Record, means: np.ndarray, index: int, risk: float
) -> float:
    """Return the squared bias per row of dividing the cut bins' sum as over all time.

    `item` is the OVERALL of filter `index` - 1, and `risk` the mean s * (1 - s) of its cut bins. A change that the
    other bins share, as an offset or as a factor, is no error.
    """
    cut_share, change = means[COUNTS, index, EDGE] / risk, means[SERIES, index, EDGE]
    cut_mean = item.cut_total / (item.cut_count + TINY)
    other_change = means[SERIES, 0, SUM] - item.key_mean - _MAX_CUT_SHARE * change
    offset = cut_share * other_change / (1 - _MAX_CUT_SHARE * min(cut_share, 1))
    scaled = cut_mean * _divide_safely(offset, item.key_mean)
    excess = max(change - max(offset, scaled, 0), min(offset, scaled, 0) - change, 0)
    row_variance = abs(table[0, SQUARE] - table[0, SUM] ** 2)
    noise = request.cluster_sizes[request.filters.columns[0]] * row_variance * cut_share / cell.row_count
    # One value may hold the whole change. If one side of the cut has an excess over all time, that is likely its.
    square = max(excess**2 - SIGNIFICANT_CHI_SQUARE * noise, 0)
    is_discrete = request.filters.is_discrete[index - 1] > 0
    max_excess = item.cut_excess + is_discrete * item.profile_edge * abs(cut_mean)  # The profile may not resolve it.
    concentrated = min(square, (max_excess / cell.row_count) ** 2)
    if is_discrete:  # An excess at another time is missing from this one.
        concentrated = max(concentrated, min(change**2 - noise, (item.cut_excess / cell.key_row_count) ** 2))
    step = means[COUNTS, index, EDGE] * _compare_sides(cell, item, means, index, cut_mean)
    square = max(risk * square, WORST_CASE_DEVIATION**2 * max(concentrated, step**2))
    return select_values(item.edges[0] > 0, request.constants.sum_drift**2 * square, 0)


@compile_inline
def _divide_safely(dividend: float, divisor: float) -> float:
    return dividend * divisor / (divisor**2 + TINY)


@compile_inline
def _compare_sides(cell: FittedCell, item: Record, means: np.ndarray, index: int, cut_mean: float) -> float:
    """Return how differently the means of a filter's passing and failing rows have changed from all time.

    The difference may be a step at the bound, where the mean is `cut_mean`.
    """
    share, total, edge = means[SERIES, index, COUNT], means[SERIES, index, SUM], means[COUNTS, index, EDGE] + TINY
    passing_mean = item.passing[SUM] / (item.passing[COUNT] + TINY)
    failing_count = max(cell.key_row_count - item.passing[COUNT], item.edges[0], TINY)
    failing_mean = (item.key_mean * cell.key_row_count - item.passing[SUM]) / failing_count
    passing_change = (total - share * passing_mean) / max(share, edge)
    failing_change = (means[SERIES, 0, SUM] - total - (1 - share) * failing_mean) / max(1 - share, edge)
    factor = _divide_safely(passing_change, passing_mean) - _divide_safely(failing_change, failing_mean)
    return min(abs(passing_change - failing_change), abs(factor * cut_mean))


@compile_inline
def _add_null_errors(
    own: np.ndarray, joint: np.ndarray, deviation: float, mean: float, variance: float, squared_biases: np.ndarray
) -> None:
    """Add the biases if `deviation` values per row replace NULLs among the rows that pass one filter.

    `own` has the moments of those rows, and `joint` those of the rows that pass all filters.
    """
    valid_rate = min(joint[VALID] / own[VALID], 1)
    null_rate = min((abs(joint[COUNT] - joint[VALID]) + 1e-9 * valid_rate) / (abs(own[COUNT] - own[VALID]) + 1e-9), 1)
    square = (deviation * valid_rate) ** 2
    count_square = (deviation * (valid_rate - null_rate)) ** 2
    add_triple(squared_biases, (count_square, square * (variance + mean**2), square * variance))


@compile_inline
def _add_attribution_errors(
    request: Request, row_count: float, table: np.ndarray, means: np.ndarray, squared_biases: np.ndarray
) -> None:
    """Add the biases, per row, of dividing the change of the total from SERIES to the finer TOTALS."""
    mean, variance = compute_mean_and_variance(table[0])
    passing_mean, passing_variance = compute_mean_and_variance(table[-1])
    change = means[TOTALS, 0, SUM] - means[SERIES, 0, SUM] - mean * (means[TOTALS, 0, VALID] - means[SERIES, 0, VALID])
    for index in range(1, means.shape[1]):  # Remove what the filters' counts explain.
        subset = table[1 << index >> 1]
        slope = (subset[SUM] - mean * subset[VALID]) / (subset[COUNT] * (1.001 - subset[COUNT]))
        change -= slope * (means[COUNTS, index, COUNT] - means[SERIES, index, COUNT])
    share = table[-1, VALID] / table[0, VALID]
    variance = max(variance - share * (passing_mean - mean) ** 2 / (1.001 - share), share * passing_variance)
    # The regression divides the change by variance. All rows may as well change alike.
    ratio = passing_variance / variance
    gap = abs(share * (ratio - min(1.5 * math.sqrt(ratio), 1)))
    if (
        request.filters.value_range[0] >= 0
    ):  # Small values that hold little of the sum may hold as little of its change.
        sum_share = 1.0
        for index in range(1, means.shape[1]):
            sum_share *= min(abs(means[SERIES, index, SUM] / (means[SERIES, 0, SUM] + TINY)), 1)
        gap = max(gap, share * ratio - max(sum_share, sum_share**2 / share))
    square = max(change**2 - SIGNIFICANT_CHI_SQUARE * variance / row_count, 0)
    for aggregate in range(1, AGGREGATE_COUNT):
        squared_biases[aggregate] += (request.constants.attribution * gap) ** 2 * square


@compile_inline
def _add_unsummed_errors(
    request: Request, fit: Record, table: np.ndarray, time_slice: TimeSlice, squared_biases: np.ndarray
) -> None:
    """Add the biases, per row, of dividing the total of a key whose marginals have only counts."""
    share, total = table[-1, SUM] / (table[0, SUM] + TINY), time_slice.means[TOTALS, 0, SUM]
    # The regression divides the mixture's error in the total by variance. It may as well be proportional to the sums.
    gap = select_values((share >= 0) * (share <= 1), fit.rates[SUM] - share * total, 0)
    for aggregate in range(1, AGGREGATE_COUNT):
        square = (request.dependence + _MIN_KEY_DEPENDENCE) ** 2 * fit.residuals[aggregate] + (2 * gap) ** 2
        squared_biases[aggregate] += request.constants.unsummed**2 * square


@compile_inline
def _add_mixture_errors(
    request: Request, cell: FittedCell, fit: Record, table: np.ndarray, cluster_size: float, squared_biases: np.ndarray
) -> None:
    """Add the biases, per row, of the interactions that only the mixture describes."""
    constants, columns, product = request.constants, request.filters.columns, 1.0
    for index in range(1, len(columns)):
        product *= table[1 << index >> 1, COUNT]
    gap, mean = abs(fit.rates[COUNT] - product), fit.rates[SUM] / (fit.rates[VALID] + TINY)
    dependence = gap / (gap + math.sqrt(fit.residuals[COUNT] * fit.rates[COUNT]) + TINY) + _MIN_DEPENDENCE
    time_variances = _find_two_largest(request.marginals.time_variances[0], columns[1:])
    relative_bias = (constants.mixture_drift * cell.dependence_change) ** 2
    relative_bias += constants.interaction**2 * max(fit.interaction - 2 * cluster_size / cell.row_count, 0)
    relative_bias += constants.joint_drift**2 * time_variances[0] * time_variances[1]
    relative_bias += constants.tree_misfit**2 * fit.misfit + constants.key_misfit**2 * fit.key_misfit
    gaps = fit.disagreements
    for aggregate, disagreement in enumerate((gaps[COUNT], gaps[SUM], gaps[SUM] - mean * gaps[VALID])):
        if len(columns) > 2 or (aggregate and not cell.has_sums):
            residual = fit.residuals[aggregate]
            shift = residual * fit.shifts[aggregate] + fit.corrections[aggregate]
            squared_biases[aggregate] += (constants.shift * dependence) ** 2 * shift + relative_bias * residual
            squared_biases[aggregate] += (constants.disagreement * disagreement) ** 2
            squared_biases[aggregate] += (constants.min_bias * fit.rates[SUM if aggregate else COUNT]) ** 2
