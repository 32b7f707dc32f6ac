"""The full estimate of a cell: rakes the mixture's table of pass/fail patterns, and regresses it on the marginals.

A table is [pattern or subset, moment]; bit f of the index stands for filter f. A feature is one marginal: the triple
(1 + filter or 0 for all rows, moment, the grid that has it at the finest time level).
"""

import math
from typing import NamedTuple

import numpy as np

from draftmark.model.cells.cell import Cell, add_cell, compute_moved_squares
from draftmark.model.cells.cell_errors import SQUARED_BIAS, VARIANCE, FittedCell, compute_errors
from draftmark.model.cells.groups import Triple, compute_mean_and_variance, compute_row_squares, set_moments
from draftmark.model.cells.integration import Integral, integrate_key, prefetch_entries
from draftmark.model.cells.key_grids import read_key_grids
from draftmark.model.cells.marginals import OVERALL, count_moments, prefetch_profile, prefetch_totals, read_marginals
from draftmark.model.cells.regression import FIT, fit_cell, rake_patterns, sum_supersets
from draftmark.model.cells.request import Request
from draftmark.model.cells.sampled_patterns import estimate_interaction_error
from draftmark.model.cells.time_slices import (
    MIXTURE,
    TimeSlice,
    Totals,
    allocate_time_slice,
    sum_arrivals,
    sum_marginals,
    sum_totals,
)
from draftmark.model.format.model import (
    COUNT,
    COUNTS,
    MOMENT_COUNT,
    SERIES,
    SQUARE,
    SUM,
    TOTALS,
    VALID,
)
from draftmark.model.simd.lanes import (
    LANE_COUNT,
    TINY,
    Record,
    compile_callee,
    compile_inline,
    compile_kernel,
    decode_float16,
)
from draftmark.model.simd.structs import borrow_struct, keep_alive
from draftmark.model.simd.vectors import allocate_vectors, read_lane, write_lane

_MIN_TWO_TREE_ROW_COUNT = 300
_MIN_VARIANCE_RATIO = 0.3
_MIN_VALID_SHARE = 1e-7
_MIN_ENTRY_COUNT = 64
_ROWS_PER_ENTRY = 12
_EQUAL_TREES_RISK = 0.2  # Added to the product of two trees' weights if their misfits are equal.

_PENDING_CELL = np.dtype(
    [
        ("group", "f8"),
        ("key", "f8"),
        ("time_group", "f8"),
        ("max_interaction_error", "f8"),  # From `estimate_interaction_error`, for the key's mixture over all time.
        ("row_count", "f8"),
        ("key_row_count", "f8"),
        ("squared_bias", "f8"),  # Of `row_count`.
        ("dependence_change", "f8"),
        ("rounded_count", "f8"),  # As in FIT.
        ("tree_count", "f8"),
        ("misfits", "f8", 2),  # [tree]
        ("key_misfits", "f8", 2),
        ("limits", "f8", 2),  # Of the passing rows.
        ("totals", "f8", len(Totals._fields)),
    ]
)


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
    rates: np.ndarray  # [moment]
    errors: np.ndarray
    dependence_changes: np.ndarray  # [time group]
    cells: np.ndarray  # _PENDING_CELL [lane]


class _Batch(NamedTuple):
    """The cells that are fitted together, one in each lane of these arrays of vectors."""

    cell: np.ndarray  # One _PENDING_CELL.
    time_slice: TimeSlice
    overall: np.ndarray
    tables: np.ndarray  # [tree, pattern, moment]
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
    key_groups: np.ndarray,
    groups: np.ndarray,
) -> None:
    """Add the cells of `keys` to `groups[key_groups[key], time group]`, unless their `pass_counts` are negative."""
    if not len(keys):
        return
    tree_count = 1 + (integrals[0].tree != integrals[1].tree)
    size, weights = len(request.filters.columns), request.filters.weights
    moments = [moment for moment in range(SQUARE) if moment == COUNT or weights[moment]]
    features = [(0, moment, TOTALS) for moment in moments]
    features += [(index, moment, SERIES if moment else COUNTS) for moment in moments for index in range(1, size)]
    shape, max_bucket_count = (1 << size - 1, MOMENT_COUNT), 0
    for tier in request.marginals.tiers:
        max_bucket_count = max(max_bucket_count, tier.bucket_counts[COUNTS])
    key_values, table_patterns = (
        np.empty((2, shape[0] * shape[1])),
        np.empty((2, len(integrals[0].time_values) + 1, *shape)),
    )
    for tree in range(tree_count):
        split_values, time_values = integrals[tree].split_values, integrals[tree].time_values
        for row in range(len(time_values) + 1):
            for index in range(split_values.shape[1]):
                value = time_values[row, index] if row < len(time_values) else split_values[0, index]
                table_patterns[tree, row, index // MOMENT_COUNT, index % MOMENT_COUNT] = value
    workspace = _Workspace(
        np.array(features),
        np.empty((SERIES + 1, size, MOMENT_COUNT, max_bucket_count | 7), np.float32),
        np.zeros(size, OVERALL),
        np.empty((4, SQUARE)),
        np.empty(size),
        key_values,
        key_values.reshape((2, *shape)),
        table_patterns,
        np.empty(shape),
        np.empty(shape[0]),
        np.empty(MOMENT_COUNT),
        np.empty((2, 3)),
        np.zeros(groups.shape[1]),
        np.empty(LANE_COUNT, _PENDING_CELL),
    )
    time_slice = allocate_time_slice(request.grid.parents.shape[1], size)
    buckets, row_counts, means, cut_rows, cut_variances = time_slice
    batch = _Batch(
        allocate_vectors(workspace.cells[:1]),
        TimeSlice(
            buckets, row_counts, allocate_vectors(means), allocate_vectors(cut_rows), allocate_vectors(cut_variances)
        ),
        allocate_vectors(workspace.overall),
        allocate_vectors(workspace.key_patterns),
        allocate_vectors(workspace.scales),
        allocate_vectors(np.empty((len(features) + 3 + MIXTURE + 1, len(features)))),
        allocate_vectors(np.empty(2, FIT)),
        allocate_vectors(workspace.errors),
    )
    arguments = request, keys, pass_counts, integrals, tree_count, key_groups, groups
    _calibrate_keys(*arguments, time_slice, workspace, borrow_struct(batch))
    keep_alive(batch)


@compile_inline
def _calibrate_keys(
    request: Request,
    keys: np.ndarray,
    pass_counts: np.ndarray,
    integrals: tuple[Integral, Integral],
    max_tree_count: int,
    key_groups: np.ndarray,
    groups: np.ndarray,
    time_slice: TimeSlice,
    work: _Workspace,
    batch: _Batch,
) -> None:
    tiers, tier_index, size = request.marginals.tiers, np.int64(0), len(request.filters.columns)
    min_variance = 1e-8 * integrals[0].split_values[0, SQUARE]  # Above the rounding of float32.
    table_squares = compute_row_squares(integrals[0].split_values[0, -MOMENT_COUNT:])
    lane, has_sums, outputs = 0, False, (work.features, work.table, work.rates, work.errors, groups)
    table_variance = compute_mean_and_variance(integrals[0].split_values[0])[1]
    for tree in range(max_tree_count):
        _convert_table_patterns(work.table_patterns[tree], table_variance, min_variance)
    _measure_dependence_changes(time_slice.means, work)
    for position, key in enumerate(keys):
        if pass_counts[position] < 0:
            continue
        tier_index, later = _find_tier(tiers, tier_index, key), position + 1
        while later < len(keys) - 1 and pass_counts[later] < 0:
            later += 1
        if later < len(keys):
            _prefetch_key(request, tiers[_find_tier(tiers, tier_index, keys[later])], keys[later], integrals)
        tier = tiers[tier_index]
        if has_sums != (tier.weight_counts[SERIES] > 1):  # The cells of a batch have the same features.
            _add_batch(request, batch, work.cells[:lane], has_sums, table_squares, *outputs)
            lane, has_sums = 0, not has_sums
        tree_count = max_tree_count if pass_counts[position] >= _MIN_TWO_TREE_ROW_COUNT else 1
        entry_count = _MIN_ENTRY_COUNT + int(pass_counts[position] / _ROWS_PER_ENTRY) * (size > 2 or not has_sums)
        read_marginals(request, tier, key, work.sums, work.tables, work.overall)
        max_error, valid_share = 0.0 if len(work.table_patterns[0]) > 1 else np.inf, 1.0
        for tree in range(tree_count):
            weights = request.component_weights[integrals[tree].tree]
            integrate_key(weights, key, entry_count, integrals[tree].split_values, work.key_values[tree])
            subsets = work.key_patterns[tree]
            valid_share = max(subsets[0, VALID], _MIN_VALID_SHARE)
            if key < len(request.sampled_subsets):
                error = estimate_interaction_error(request.sampled_subsets[key], subsets, subsets[-1, COUNT])
                max_error = max(max_error, error)
            for index in range(size):
                work.row_variances[index] = compute_mean_and_variance(subsets[1 << index >> 1])[1]
            min_ratio = _MIN_VARIANCE_RATIO * work.row_variances[0] / table_variance
            _convert_to_patterns(
                work.key_patterns[tree], work.table_patterns[tree, -1], np.bool_(False), min_variance, min_ratio
            )
        grids = read_key_grids(request, tier_index, key)
        # Hosts round in units of the key's sampled deviation, which one large value can raise far above the mixture's.
        # That deviation is per row, with NULL as 0, and `row_variances` are per value.
        deviation = np.float64(decode_float16(request.marginals.rounding_deviations[key, request.filters.weights[SUM]]))
        rounding_ratio = request.rounding_ratio * max(deviation**2 / (valid_share * work.row_variances[0]), 1)
        for time_group in range(groups.shape[1]):
            arrivals = sum_arrivals(request, tier, grids, time_group, time_slice)
            if arrivals.max_count == 0:
                continue
            count, variances = arrivals.row_count, work.row_variances
            totals = sum_totals(request, tier, grids, time_group, arrivals, variances[0], table_variance, time_slice)
            limits = sum_marginals(
                request,
                tier,
                time_group,
                work.tables,
                work.overall,
                variances,
                table_variance,
                arrivals,
                totals.length,
                time_slice,
            )
            if limits[1] == 0:
                continue
            cell = work.cells[lane]
            for tree in range(max_tree_count):
                own_tree = min(tree, tree_count - 1)
                table, patterns = work.key_patterns[own_tree], work.table_patterns[own_tree]
                if len(patterns) > 1:
                    _follow_table(table, patterns[-1], patterns[time_group], work.table)
                write_lane(work.table if len(patterns) > 1 else table, lane, batch.tables[tree])
                cell.misfits[tree], cell.key_misfits[tree] = integrals[own_tree].misfit, integrals[own_tree].key_misfit
            cell.group, cell.time_group, cell.tree_count = key_groups[position], time_group, tree_count
            cell.row_count, cell.key_row_count = count, request.marginals.row_counts[key]
            cell.squared_bias, cell.dependence_change = arrivals.squared_bias, work.dependence_changes[time_group]
            cell.key, cell.max_interaction_error = key, max_error
            cell.rounded_count = count * rounding_ratio
            cell.limits[0], cell.limits[1] = limits
            cell.totals[0], cell.totals[1], cell.totals[2], cell.totals[3], cell.totals[4] = totals
            write_lane(work.cells[lane : lane + 1], lane, batch.cell)
            write_lane(time_slice.means, lane, batch.time_slice.means)
            write_lane(time_slice.cut_rows, lane, batch.time_slice.cut_rows)
            write_lane(time_slice.cut_variances, lane, batch.time_slice.cut_variances)
            write_lane(work.overall, lane, batch.overall)
            if (lane := lane + 1) == LANE_COUNT:
                _add_batch(request, batch, work.cells, has_sums, table_squares, *outputs)
                lane = 0
    _add_batch(request, batch, work.cells[:lane], has_sums, table_squares, *outputs)


@compile_callee
def _add_batch(
    request: Request,
    batch: _Batch,
    cells: np.ndarray,
    has_sums: bool,
    table_squares: Triple,
    features: np.ndarray,
    subsets: np.ndarray,
    rates: np.ndarray,
    errors: np.ndarray,
    groups: np.ndarray,
) -> None:
    """Fit and add the `cells` in the first lanes of `batch`. `subsets`, `rates` and `errors` are scratch space."""
    size, cell, fits, tree_count = len(request.filters.columns), batch.cell[0], batch.fits, 0
    for lane in range(len(cells)):
        tree_count = max(tree_count, int(cells[lane].tree_count))
    if not tree_count:
        return
    features = features[: len(features) if has_sums else len(features) // size + size - 1]
    for tree in range(tree_count):
        table, fits[tree].rounded_count = batch.tables[tree], cell.rounded_count
        fit_cell(request, batch.time_slice, features, cell.row_count, table, batch.scales, batch.factor, fits[tree])
        fits[tree].misfit, fits[tree].key_misfit = cell.misfits[tree], cell.key_misfits[tree]
    _blend_fits(fits[0], fits[tree_count - 1])
    fitted = FittedCell(cell.row_count, cell.key_row_count, has_sums, cell.dependence_change, table_squares)
    compute_errors(
        request, fitted, fits[0], batch.tables[tree_count - 1], batch.overall, batch.time_slice, batch.errors
    )
    for aggregate, moment in enumerate((COUNT, SUM)):
        batch.errors[SQUARED_BIAS, aggregate] += cell.squared_bias * fits[0].rates[moment] ** 2
    for lane in range(len(cells)):
        own, time_group = cells[lane], int(cells[lane].time_group)
        read_lane(fits[0].rates[:], lane, rates)
        read_lane(batch.errors, lane, errors)
        if own.key < len(request.sampled_subsets):
            read_lane(batch.tables[tree_count - 1], lane, subsets)
            _add_interaction_errors(request, own, subsets, rates, errors)
        totals = Totals(own.totals[0], own.totals[1], own.totals[2], own.totals[3], own.totals[4])
        estimate = _create_cell(own.row_count, (own.limits[0], own.limits[1]), rates, errors)
        add_cell(request, totals, time_group, estimate, groups[int(own.group), time_group])


@compile_inline
def _add_interaction_errors(
    request: Request, cell: Record, subsets: np.ndarray, rates: np.ndarray, errors: np.ndarray
) -> None:
    """The sample covers all time, so a cell of a time group errs at most as the key's mixture does."""
    error = estimate_interaction_error(request.sampled_subsets[int(cell.key)], subsets, rates[COUNT])
    square = (request.constants.sampled_interaction * cell.row_count) ** 2 * min(error, cell.max_interaction_error)
    mean, variance = compute_mean_and_variance(rates)
    for aggregate, row_square in enumerate(compute_moved_squares(request, rates[VALID] / rates[COUNT], mean, variance)):
        errors[SQUARED_BIAS, aggregate] += square * row_square


@compile_inline
def _find_tier(tiers: np.ndarray, tier_index: int, key: int) -> int:
    """Return the index of the tier of `key`, which is at least `tier_index`."""
    while key >= tiers[tier_index].first_key + tiers[tier_index].key_count:
        tier_index += 1
    return tier_index


@compile_inline
def _prefetch_key(request: Request, tier: Record, key: int, integrals: tuple[Integral, Integral]) -> None:
    prefetch_profile(request, tier, key, count_moments(request, tier))
    prefetch_totals(request, tier, key)
    for integral in integrals:
        prefetch_entries(request.component_weights[integral.tree], key, _MIN_ENTRY_COUNT)


@compile_inline
def _create_cell(row_count: float, limits: tuple[float, float], rates: np.ndarray, errors: np.ndarray) -> Cell:
    (mean, variance), variances, biases = compute_mean_and_variance(rates), errors[VARIANCE], errors[SQUARED_BIAS]
    return Cell(
        row_count * rates[COUNT],
        row_count,
        *limits,
        rates[VALID] / rates[COUNT],
        mean,
        variance,
        (variances[0], variances[1], variances[2]),
        (biases[0], biases[1], biases[2]),
    )


@compile_inline
def _convert_to_patterns(
    table: np.ndarray, fallbacks: np.ndarray, is_root: bool, min_variance: float, min_ratio: float
) -> None:
    """Convert subsets to patterns in place. Each gets a positive share, so that raking can reach any marginals.

    A pattern whose values are mostly rounding error takes them from the patterns `fallbacks`, or if `is_root`, from
    all rows. Its variance is at least `min_ratio` times the fallback's, since component weights can be negative.
    """
    overall = compute_mean_and_variance(table[0])
    sum_supersets(table, -1)
    for pattern in range(len(table)):
        moments = table[pattern]
        mean, variance = compute_mean_and_variance(moments)
        if is_root and moments[VALID] < (1e-12 if pattern == len(table) - 1 else 1e-5):
            mean, variance = overall
        elif is_root and moments[SQUARE] < 0.9 * mean * moments[SUM]:
            # The linear correction for dependence within a component has canceled the squares.
            variance = max(variance, overall[1] * min(abs(mean) / (abs(overall[0]) + TINY), 1))
        elif not is_root and moments[VALID] < 1e-5:
            mean, variance = compute_mean_and_variance(fallbacks[pattern])
        variance = max(variance, min_ratio * compute_mean_and_variance(fallbacks[pattern])[1])
        valid_count = max(moments[VALID], _MIN_VALID_SHARE)
        set_moments(moments, max(moments[COUNT], valid_count), valid_count, mean, variance + min_variance)


@compile_inline
def _convert_table_patterns(patterns: np.ndarray, table_variance: float, min_variance: float) -> None:
    """Apply `_convert_to_patterns` to the table's `patterns[time group]`, whose last item covers all time."""
    for time_group in range(len(patterns) - 1, -1, -1):
        is_root, variance = time_group == len(patterns) - 1, compute_mean_and_variance(patterns[time_group, 0])[1]
        min_ratio = 0.0 if is_root else _MIN_VARIANCE_RATIO * min(variance / table_variance, 1)
        _convert_to_patterns(patterns[time_group], patterns[-1], is_root, min_variance, min_ratio)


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
def _blend_fits(fit: Record, other: Record) -> None:
    """Average `other` into `fit`, weighting each by its tree's squared error to the power -1.5."""
    ratio = (other.misfit + other.shifts[COUNT] / 4 + 1e-12) / (fit.misfit + fit.shifts[COUNT] / 4 + 1e-12)
    weight = 1 / (1 + ratio * math.sqrt(ratio))
    # One tree can fit a key's marginals by chance, so a tree that fits the family as well is never disregarded.
    spread = 2 * math.sqrt(weight * (1 - weight) + _EQUAL_TREES_RISK * (fit.misfit + 1e-9) / (other.misfit + 1e-9))
    fit.misfit += weight * (other.misfit - fit.misfit)
    fit.key_misfit += weight * (other.key_misfit - fit.key_misfit)
    fit.interaction += weight * (other.interaction - fit.interaction)
    for index in range(3):
        fit.disagreements[index] = spread * (other.rates[index] - fit.rates[index])
        fit.residuals[index] += weight * (other.residuals[index] - fit.residuals[index])
        fit.corrections[index] += weight * (other.corrections[index] - fit.corrections[index])
        fit.shifts[index] += weight * (other.shifts[index] - fit.shifts[index])
    for moment in range(MOMENT_COUNT):
        fit.rates[moment] += weight * (other.rates[moment] - fit.rates[moment])


@compile_inline
def _measure_dependence_changes(means: np.ndarray, work: _Workspace) -> None:
    """Write `work.dependence_changes`: how far the table's patterns of all time miss each time group once raked."""
    patterns = work.table_patterns[0]
    for time_group in range(len(patterns) - 1):
        for pattern in range(len(work.table)):
            for moment in range(MOMENT_COUNT):
                work.table[pattern, moment] = patterns[-1, pattern, moment]
            for index in range(1, means.shape[1]):
                share = patterns[time_group, pattern, COUNT] * (2 * pattern >> index & 1)
                means[COUNTS, index, COUNT] = share + (means[COUNTS, index, COUNT] if pattern else 0.0)
        rake_patterns(work.table, means, work.scales)
        actual, expected = patterns[time_group, -1, COUNT], work.table[-1, COUNT]
        middle = (actual + expected) / 2
        work.dependence_changes[time_group] = (actual - expected) / np.sqrt(middle * (abs(1 - middle) + 0.003))
