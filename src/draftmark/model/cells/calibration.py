"""The full estimate of a cell: rakes the mixture's table of pass/fail patterns, and regresses it on the marginals.

A table is [pattern or subset, moment]; bit f of the index stands for filter f. A feature is one marginal: the triple
(1 + filter or 0 for all rows, moment, the grid that has it at the finest time level).
"""

from typing import NamedTuple

import numpy as np

from draftmark.model.cells.groups import add_cell, compute_mean_and_variance, compute_row_squares, set_moments
from draftmark.model.cells.integration import Integral, integrate_key
from draftmark.model.cells.marginals import EDGE, Request, read_marginals
from draftmark.model.cells.regression import FIT, fit_cell, sum_supersets
from draftmark.model.cells.scaling import MIN_CALIBRATED_ROW_COUNT
from draftmark.model.cells.windows import MIXTURE, Window, allocate_window, sum_marginals, sum_totals
from draftmark.model.format.model import COUNT, COUNTS, MOMENT_COUNT, SERIES, SQUARE, SUM, TOTALS, VALID
from draftmark.model.simd.lanes import TINY, compile_inline, compile_kernel

_MIN_ENTRY_COUNT = 64
_ROWS_PER_ENTRY = 12
_FLOAT16_ERROR = 2e-4


class _Workspace(NamedTuple):
    features: np.ndarray
    tables: np.ndarray
    overall: np.ndarray
    sums: np.ndarray
    row_variances: np.ndarray
    key_values: np.ndarray  # [tree, value]
    key_patterns: np.ndarray  # [tree, pattern, moment]: a view of `key_values`.
    table_patterns: np.ndarray  # [tree, time group + 1, pattern, moment]
    table: np.ndarray
    scales: np.ndarray
    factor: np.ndarray
    fits: np.ndarray  # [tree]
    errors: np.ndarray


@compile_kernel
def calibrate_keys(
    request: Request,
    keys: np.ndarray,
    pass_counts: np.ndarray,
    integrals: tuple[Integral, Integral],
    tree_count: int,
    key_groups: np.ndarray,
    groups: np.ndarray,
) -> None:
    """Add the cells of `keys` to `groups[key_groups[key], time group]`, from the first `tree_count` of `integrals`."""
    size, weights = len(request.filters.columns), request.filters.weights
    moments = [moment for moment in range(SQUARE) if moment == COUNT or weights[moment]]
    features = [(0, moment, TOTALS) for moment in moments]
    features += [(index, moment, SERIES if moment else COUNTS) for moment in moments for index in range(1, size)]
    shape, max_bucket_count = (1 << size - 1, MOMENT_COUNT), 0
    for tier in request.marginals.tiers:
        max_bucket_count = max(max_bucket_count, tier.bucket_counts[COUNTS])
    key_values, table_patterns = np.empty((2, shape[0] * shape[1])), np.empty((2, groups.shape[1] + 1, *shape))
    for tree in range(tree_count):
        for index, value in enumerate(integrals[tree].time_values.ravel()):
            table_patterns[tree].ravel()[index] = value
    workspace = _Workspace(
        np.array(features),
        np.empty((SERIES + 1, size, MOMENT_COUNT, max_bucket_count | 7), np.float32),
        np.zeros((size, 3)),
        np.empty((2, 3)),
        np.empty(size),
        key_values,
        key_values.reshape((2, *shape)),
        table_patterns,
        np.empty(shape),
        np.empty(shape[0]),
        np.empty((len(features) + 3 + MIXTURE + 1, len(features))),
        np.zeros(2, FIT),
        np.empty((2, 3)),
    )
    arguments = request, keys, pass_counts, integrals, tree_count, key_groups, groups
    _calibrate_keys(*arguments, allocate_window(request), workspace)


@compile_inline
def _calibrate_keys(
    request: Request,
    keys: np.ndarray,
    pass_counts: np.ndarray,
    integrals: tuple[Integral, Integral],
    max_tree_count: int,
    key_groups: np.ndarray,
    groups: np.ndarray,
    window: Window,
    work: _Workspace,
) -> None:
    tiers, tier_index, size = request.marginals.tiers, 0, len(request.filters.columns)
    min_variance = 1e-8 * integrals[0].split_values[0, SQUARE]  # Above the rounding of float32.
    table_squares = compute_row_squares(integrals[0].split_values[0, -MOMENT_COUNT:])
    for tree in range(max_tree_count):
        for time_group in range(groups.shape[1] + 1):
            _convert_to_patterns(work.table_patterns[tree, time_group], min_variance)
    for position, key in enumerate(keys):
        while key >= tiers[tier_index].first_key + tiers[tier_index].key_count:
            tier_index += 1
        tier = tiers[tier_index]
        has_sums = tier.weight_counts[SERIES] > 1
        features = work.features[: len(work.features) if has_sums else len(work.features) // size + size - 1]
        tree_count = max_tree_count if pass_counts[position] >= MIN_CALIBRATED_ROW_COUNT / 4 else 1
        entry_count = _MIN_ENTRY_COUNT + int(pass_counts[position] / _ROWS_PER_ENTRY) * (size > 2 or not has_sums)
        read_marginals(request, tier, key, work.sums, work.tables, work.overall)
        for tree in range(tree_count):
            integrate_key(
                integrals[tree].weights, key, entry_count, integrals[tree].split_values, work.key_values[tree]
            )
            for index in range(size):
                work.row_variances[index] = compute_mean_and_variance(work.key_patterns[tree, 1 << index >> 1])[1]
            _convert_to_patterns(work.key_patterns[tree], min_variance)
        for time_group in range(groups.shape[1]):
            length, count, _, max_count = sum_totals(request, tier, key, time_group, work.row_variances[0], window)
            if max_count == 0:
                continue
            sum_marginals(request, tier, work.tables, work.row_variances, length, count, window)
            if min(window.means[COUNTS, :, COUNT]) == 0:
                continue
            for tree in range(tree_count):
                patterns = work.table_patterns[tree]
                _follow_table(work.key_patterns[tree], patterns[-1], patterns[time_group], work.table)
                fit_cell(request, window, features, count, work.table, work.scales, work.factor, work.fits[tree])
                work.fits[tree].misfit = integrals[tree].misfit
            _blend_fits(work.fits[0], work.fits[tree_count - 1])
            _compute_errors(request, window, work, key, count, has_sums, table_squares)
            group = groups[key_groups[position], time_group]
            add_cell(group, count, work.fits[0].rates, work.errors)
            group.max_count += max_count


@compile_inline
def _convert_to_patterns(table: np.ndarray, min_variance: float) -> None:
    """Convert subsets to patterns in place. Each gets a positive share, so that raking can reach any marginals."""
    fallback = compute_mean_and_variance(table[0]) if table[0, VALID] > 1e-6 else (0.0, 1.0)
    sum_supersets(table, -1)
    for moments in table:
        mean, variance = compute_mean_and_variance(moments) if moments[VALID] > 1e-5 else fallback
        valid_count = max(moments[VALID], 1e-7)
        set_moments(moments, max(moments[COUNT], valid_count), valid_count, mean, variance + min_variance)


@compile_inline
def _follow_table(key_patterns: np.ndarray, before: np.ndarray, after: np.ndarray, cell_patterns: np.ndarray) -> None:
    """Change a key's patterns as the whole table's change from all time, `before`, to the time group, `after`."""
    for pattern in range(len(key_patterns)):
        own, old, new = key_patterns[pattern], before[pattern], after[pattern]
        (mean, variance), (old_mean, old_variance) = compute_mean_and_variance(own), compute_mean_and_variance(old)
        new_mean, new_variance = compute_mean_and_variance(new if min(old[VALID], new[VALID]) > 1e-5 else old)
        count, ratio = own[COUNT] * new[COUNT] / old[COUNT], variance / old_variance
        valid_count = min(own[VALID] * new[VALID] / old[VALID], count)
        set_moments(
            cell_patterns[pattern],
            count,
            valid_count,
            mean + (new_mean - old_mean) * np.sqrt(ratio),
            new_variance * ratio,
        )


@compile_inline
def _blend_fits(fit: np.void, other: np.void) -> None:
    """Average `other` into `fit`, weighting each by the inverse of its tree's squared error."""
    error = fit.misfit + fit.shifts[COUNT] / 4 + 1e-12
    weight = error / (error + other.misfit + other.shifts[COUNT] / 4 + 1e-12)
    fit.misfit += weight * (other.misfit - fit.misfit)
    for index in range(3):
        fit.disagreements[index] = 2 * np.sqrt(weight * (1 - weight)) * (other.rates[index] - fit.rates[index])
        fit.residuals[index] += weight * (other.residuals[index] - fit.residuals[index])
        fit.corrections[index] += weight * (other.corrections[index] - fit.corrections[index])
        fit.shifts[index] += weight * (other.shifts[index] - fit.shifts[index])
    for moment in range(MOMENT_COUNT):
        fit.rates[moment] += weight * (other.rates[moment] - fit.rates[moment])


@compile_inline
def _compute_errors(
    request: Request,
    window: Window,
    work: _Workspace,
    key: int,
    count: float,
    has_sums: bool,
    table_squares: tuple[float, float, float],
) -> None:
    """Write to `work.errors` the variances and squared biases of the cell `work.fits[0]`, by ErrorConstants."""
    constants, fit, table, columns = request.constants, work.fits[0], work.table, request.filters.columns
    key_row_count, rates = request.marginals.row_counts[key], fit.rates
    product, drift, edge_share, edge_change, bin_error, edge_variance = 1.0, 0.0, 0.0, 0.0, 0.0, 0.0
    largest, second_largest = 1.0, 1.0
    for index in range(1, len(columns)):
        passing_count, overall_edge, uncertain_count = work.overall[index]
        share, overall_share = table[1 << index >> 1, COUNT], passing_count / key_row_count
        product, middle, sensitivity = product * share, (share + overall_share) / 2, table[-1, COUNT] / share
        drift += (share - overall_share) ** 2 / (middle * (1.003 - middle))
        edge = sensitivity * window.means[COUNTS, index, EDGE]
        edge_share += edge
        edge_change += abs(edge - sensitivity * overall_edge / key_row_count)
        bin_error += edge * uncertain_count / (overall_edge + TINY)
        edge_variance += sensitivity * edge * count * abs(1 - count / key_row_count)
        cluster_size = request.cluster_sizes[columns[index]]
        largest, second_largest = max(largest, cluster_size), max(second_largest, min(largest, cluster_size))
    cluster_size = second_largest if len(columns) > 2 else largest  # An interaction needs two clustered filters.
    gap = abs(rates[COUNT] - product)
    dependence = gap / (gap + np.sqrt(fit.residuals[COUNT] * rates[COUNT]) + TINY)
    count_bias = (constants.profile_bin * bin_error) ** 2 + constants.drift**2 * (
        edge_share**2 * drift + edge_change**2
    )
    mean, squares, (count_gap, valid_gap, sum_gap) = (
        rates[SUM] / (rates[VALID] + TINY),
        compute_row_squares(rates),
        fit.disagreements,
    )
    for aggregate, gap in enumerate((count_gap, sum_gap, sum_gap - mean * valid_gap)):
        square, residual = squares[aggregate], fit.residuals[aggregate]
        noise = cluster_size * (count * residual + edge_variance * square)
        if aggregate:  # The variation of the measure is clustered only if the measure is.
            variation = count * min(residual, fit.residuals[2]) + edge_variance * squares[2]
            noise -= max(cluster_size - request.cluster_sizes[columns[0]], 0) * variation
        work.errors[0, aggregate] = (
            constants.noise**2 * (noise + max(square, table_squares[aggregate])) + fit.variances[aggregate]
        )
        magnitude = rates[SQUARE] * rates[VALID] if aggregate else rates[COUNT] ** 2
        bias = count_bias * square + (constants.rounding * _FLOAT16_ERROR) ** 2 * magnitude
        if len(columns) > 2 or (aggregate and not has_sums):
            shift = residual * (fit.shifts[aggregate] + constants.min_shift**2) + fit.corrections[aggregate]
            bias += (constants.shift * (dependence + constants.min_dependence)) ** 2 * shift
            bias += constants.misfit**2 * residual * fit.misfit + (constants.disagreement * gap) ** 2
        work.errors[1, aggregate] = abs(bias) * count**2
