"""Estimates the cells of one conjunction on the keys of one family: the entry point for one mixture model."""

from typing import NamedTuple

import numpy as np

from draftmark.model.cells.calibration import calibrate_keys
from draftmark.model.cells.constants import ErrorConstants
from draftmark.model.cells.cut_bins import add_misplaced_sums, measure_time_errors
from draftmark.model.cells.filters import FINE_BIN_DEVIATION, PROFILE_EDGE, Conditions, Factors, prepare_filters
from draftmark.model.cells.groups import GROUP, ScaledMeasure, add_estimate, add_triple, compute_mean_and_variance
from draftmark.model.cells.integration import Integral, integrate_splits, integrate_time_groups
from draftmark.model.cells.interaction_drift import measure_interaction_drift
from draftmark.model.cells.marginals import measure_share_errors
from draftmark.model.cells.request import Request, SharedErrors
from draftmark.model.cells.sampled_patterns import count_sampled_subsets
from draftmark.model.cells.scaling import scale_keys
from draftmark.model.cells.shared_errors import check_mixture, compute_bin_variances, compute_time_variance
from draftmark.model.cells.sparse_measures import correct_sparse_moments
from draftmark.model.cells.table_trends import compute_table_trends
from draftmark.model.cells.time_groups import ROWS, TimeGroups, select_all_time
from draftmark.model.format.model import COUNT, MOMENT_COUNT, SUM, VALID
from draftmark.model.format.packed_mixture import PackedMixture
from draftmark.model.simd.lanes import TINY, compile_inline, compile_kernel
from draftmark.model.simd.structs import borrow_struct, keep_alive

CALIBRATION_LIMITS = (48, 2500)  # See scale_keys.
_MAX_TARGETED_KEY_COUNTS = (8, 128)  # If they are most of the family, and if not.
_PERSISTENCE = 0.7  # See Request. It is divided among the keys of a group, as far as their errors are independent.
_MIN_CHECKED_EDGE = 0.03  # With one filter, the table's profile answers for all but this share of the passing rows.
_MEASURE_IMPORTANCE = 0.2  # In the choice of trees, relative to a filter.
_KEY_MISFIT_IMPORTANCE = 5e-5  # In the choice of trees, relative to their misfit in the whole table.
_WINDOW_INDEPENDENCE = 0.35  # See Request. Each window has its own bins, trees and sample.
_MIN_DEFERRED_ROW_COUNT = 5000  # Of the expected passing rows of a cell.


class Part(NamedTuple):
    family: int
    keys: np.ndarray  # Ascending.
    key_groups: np.ndarray  # int32 [position in `keys`]
    conditions: Conditions  # Those that the keys do not resolve, in the order that `prepare_filters` needs.
    mask: np.ndarray  # Of the sampled rows that pass `conditions`.
    time_groups: TimeGroups
    segments: tuple[np.ndarray, np.ndarray]  # The ranges and groups of their TimeSegments.
    sample_weight: float  # As in Request.
    shared_weights: np.ndarray  # From weigh_shared_families.
    sampled_keys: np.ndarray  # As in `count_sampled_subsets`.
    other_key_count: int = 0  # The keys that the query selects besides `keys`.
    max_deferred_key_count: int = 0  # See add_cells.


@compile_kernel
def add_exact_cells(model: PackedMixture, part: Part, measure: ScaledMeasure, groups: np.ndarray) -> None:
    """As `add_cells`, for keys that have exact totals, without conditions and over all time."""
    totals, weights, row_variance, scale = model.families[part.family].exact_totals, (0, 0, 0), 0.0, measure.scale
    if measure.column >= 0:
        weights, row_variance = model.columns[measure.column].weights, model.columns[measure.column].variance
    for position, key in enumerate(part.keys):
        sums = totals[weights[COUNT], key], totals[weights[VALID], key], scale * totals[weights[SUM], key]
        group = groups[part.key_groups[position], 0]
        square = sums[SUM] ** 2 / (sums[VALID] + TINY) + sums[VALID] * row_variance * scale**2
        add_estimate(group, (*sums, square), part.sample_weight)
        add_triple(group.lows, sums)
        add_triple(group.highs, sums)


@compile_kernel
def add_cells(
    model: PackedMixture, part: Part, measure: ScaledMeasure, constants: ErrorConstants, groups: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Add the cells of `part` to the GROUP array `groups[part.key_groups[position of key], time group]`.

    Up to `part.max_deferred_key_count` large keys are not added. Return their positions and GROUP [key, time group].
    """
    family, table, time_groups = model.families[part.family], model.families[0], borrow_struct(part.time_groups)
    time_share = 0.0
    for time_group in range(len(time_groups.sums)):
        time_share = max(time_share, time_groups.sums[time_group, ROWS] / model.time_grid.row_counts[0])
    if not time_share:
        return np.zeros(0, np.int64), np.zeros((0, 0), GROUP)
    prepared = prepare_filters(model, measure.column, part.conditions, time_share)
    filters, columns, cuts = borrow_struct(prepared.filters), prepared.filters.columns, prepared.cuts
    first = second = _integrate_best_tree(
        model, family.key_misfits, prepared.factors, columns, time_groups, np.int64(-1)
    )
    # With one filter, the marginals determine the answer, and the mixture only its variance.
    if len(cuts) > 1 and len(model.misfits) > 1:
        second = _integrate_best_tree(model, family.key_misfits, prepared.factors, columns, time_groups, first.tree)
    correct_sparse_moments(model, part.conditions, filters, (first, second))
    values, passing = first.split_values[0], first.split_values[0][-MOMENT_COUNT:]
    variance, passing_variance = compute_mean_and_variance(values)[1], compute_mean_and_variance(passing)[1]
    trends = compute_table_trends(table.marginals, family.marginals, model.time_grid, filters, time_groups, variance)
    all_time, variances = select_all_time(model), np.zeros((2, len(time_groups.sums)))
    count_variances, mean_variances = variances[0], variances[1]
    dependence, persistence, group_ratio, shared_arrivals = _measure_key_errors(
        model, part, columns, len(groups), constants
    )
    subsets = count_sampled_subsets(model, part.conditions, part.mask, part.sampled_keys, part.keys[-1] + 1)
    request = borrow_struct(  # Its first use is the check of the whole table.
        Request(
            table.marginals,
            table.component_weights,
            table.exact_totals,
            model.time_grid,
            filters,
            borrow_struct(all_time),
            trends,
            SharedErrors(count_variances, mean_variances, 0.0, 0.0, 0.0, 0.0),
            constants,
            family.cluster_sizes,
            family.drift_variances,
            model.rounding_ratio,
            part.sample_weight,
            measure.scale,
            dependence,
            min(np.sqrt(_sum_squares(family.dependence, columns[1:])), 1.0),
            group_ratio,
            persistence,
            _WINDOW_INDEPENDENCE * group_ratio**2,
            shared_arrivals,
            _is_targeted(len(part.keys) + part.other_key_count, len(family.marginals.row_counts)),
            (groups.shape[1] > 1) * time_groups.sums[:, ROWS].sum() / model.time_grid.row_counts[0],
            subsets[:0],
        )
    )
    misplaced_sum = add_misplaced_sums(model, prepared, part.conditions)
    count_variance, mean_variance = compute_bin_variances(
        model, columns, cuts, abs(passing[COUNT]), passing_variance, variance, constants
    )
    if len(cuts) > 1 or (
        len(cuts) > 0 and 0 <= columns[0] != columns[1] and cuts[0, PROFILE_EDGE] >= _MIN_CHECKED_EDGE
    ):
        whole, integrals = np.zeros((1, 1), GROUP), (_omit_time_values(first), _omit_time_values(second))
        calibrate_keys(request, np.zeros(1, np.int64), np.full(1, 1e6), integrals, np.zeros(1, np.int32), whole)
        errors = check_mixture(model, part.conditions, part.mask, measure, whole[0, 0], constants)
        count_variance, mean_variance = count_variance + errors[0], mean_variance + errors[1]
        request.shared_errors.unexpected_share, request.shared_errors.unexpected_mean = errors[2:]
    drift_variance = constants.interaction_drift**2 * measure_interaction_drift(model, part.conditions, time_share)
    count_variance += drift_variance / (passing[COUNT] ** 2 + drift_variance + TINY)
    fine_bin_variance = 0.0
    for time_group in range(len(count_variances)):
        time_variance = compute_time_variance(time_groups, time_group, constants)
        count_variances[time_group] = count_variance + time_variance
        mean_variances[time_group] = mean_variance
    for index in range(len(cuts)):
        if filters.is_discrete[index] and not time_groups.is_whole:
            squares = measure_time_errors(
                model, prepared.filters, part.conditions, index, part.segments, len(count_variances)
            )
            for time_group in range(len(count_variances)):
                count_variances[time_group] += constants.value_times**2 * squares[0, time_group]
                mean_variances[time_group] += constants.value_times**2 * squares[1, time_group] / passing_variance
        if not model.columns[columns[index + 1]].has_exact_values:
            fine_bin_variance += cuts[index, FINE_BIN_DEVIATION] ** 2
    request.marginals, request.component_weights = family.marginals, family.component_weights
    request.exact_totals, request.time_groups, request.sampled_subsets = family.exact_totals, time_groups, subsets
    request.shared_errors.misplaced_sum, request.shared_errors.fine_bin_variance = misplaced_sum, fine_bin_variance
    measure_share_errors(request)
    pass_counts = scale_keys(request, part.keys, first, CALIBRATION_LIMITS, part.key_groups, groups)
    positions, deferred_counts, indices = _defer_keys(pass_counts, part.max_deferred_key_count)
    keys, cells = part.keys[: len(pass_counts)], np.zeros((len(positions), groups.shape[1]), GROUP)
    calibrate_keys(request, keys[: len(deferred_counts)], deferred_counts, (first, second), indices, cells)
    if len(positions) < len(keys):
        calibrate_keys(request, keys, pass_counts, (first, second), part.key_groups, groups)
    keep_alive((prepared, trends, all_time, variances, shared_arrivals, subsets))
    return positions, cells


@compile_kernel
def _defer_keys(pass_counts: np.ndarray, max_key_count: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Move the first large `pass_counts` to a new array. Return their positions, that array, and each one's index."""
    positions, key_count, stop = np.empty(max_key_count, np.int64), 0, 0
    deferred_counts, indices = np.empty(len(pass_counts)), np.empty(len(pass_counts), np.int32)
    for position, pass_count in enumerate(pass_counts):
        if key_count == max_key_count:
            break
        deferred_counts[position], indices[position] = -1, key_count
        if pass_count >= _MIN_DEFERRED_ROW_COUNT:
            deferred_counts[position], pass_counts[position], positions[key_count] = pass_count, -1, position
            key_count, stop = key_count + 1, position + 1
    return positions[:key_count], deferred_counts[:stop], indices


@compile_kernel
def _measure_key_errors(
    model: PackedMixture, part: Part, columns: np.ndarray, group_count: int, constants: ErrorConstants
) -> tuple[float, float, float, np.ndarray]:
    """Return the `dependence`, `persistence`, `group_ratio` and `shared_arrivals` of Request."""
    shared_square, arrivals = 0.0, np.zeros((len(model.time_grid.parents), 2))
    for index, weight in enumerate(part.shared_weights):
        if weight:
            family = model.families[index]
            shared_square += constants.shared_dependence**2 * weight * _sum_squares(family.dependence, columns)
            for level in range(len(arrivals)):
                arrivals[level, 0] += weight * family.marginals.time_variances[level, -1]
                arrivals[level, 1] += weight * family.marginals.cut_variances[level, -1]
    square = _sum_squares(model.families[part.family].dependence, columns)
    shared_share = shared_square / (max(square, shared_square) + TINY)
    own_share = 1.0
    if len(part.shared_weights):
        own_share = _count_groups(part.key_groups, np.zeros(group_count, np.bool_)) / len(part.keys)
    persistence = _PERSISTENCE * (shared_share + (1 - shared_share) * own_share)
    return min(np.sqrt(max(square, shared_square)), 1.0), persistence, own_share, arrivals


@compile_kernel
def _omit_time_values(integral: Integral) -> Integral:
    return Integral(integral.tree, integral.split_values, integral.time_values[:0], integral.misfit, 0.0)


@compile_inline
def _is_targeted(key_count: int, family_key_count: int) -> bool:
    return key_count <= _MAX_TARGETED_KEY_COUNTS[int(2 * key_count < family_key_count)]


@compile_inline
def _sum_squares(values: np.ndarray, indices: np.ndarray) -> float:
    """Return the sum of the squares of `values[indices]`, without the indices that are out of bounds."""
    total = 0.0
    for index in indices:
        total += values[index] ** 2 if 0 <= index < len(values) else 0.0
    return total


@compile_inline
def _count_groups(key_groups: np.ndarray, is_seen: np.ndarray) -> int:
    group_count = 0
    for group in key_groups:
        group_count += not is_seen[group]
        is_seen[group] = True
    return group_count


@compile_inline
def _compute_misfit(misfits: np.ndarray, columns: np.ndarray) -> float:
    """Return the squared dependence among the `columns` of Filters that the components of a tree omit."""
    misfit, has_own_filter = 0.0, len(columns) > 1 and columns[0] == columns[1]
    for index in range(columns[0] < 0 or has_own_filter, len(columns)):
        for other in columns[index + 1 :]:
            misfit += 2 * (1 if index else _MEASURE_IMPORTANCE) * misfits[columns[index], other]
    return misfit


@compile_inline
def _sum_key_misfits(key_misfits: np.ndarray, columns: np.ndarray) -> float:
    """Return the sum of a tree's `key_misfits` over the `columns` of Filters."""
    has_other_measure = columns[0] >= 0 and not (len(columns) > 1 and columns[0] == columns[1])
    total = _MEASURE_IMPORTANCE * key_misfits[columns[0]] * has_other_measure
    for column in columns[1:]:
        total += key_misfits[column]
    return total


@compile_kernel
def _integrate_best_tree(
    model: PackedMixture,
    key_misfits: np.ndarray,
    factors: Factors,
    columns: np.ndarray,
    time_groups: TimeGroups,
    excluded_tree: int,
) -> Integral:
    tree, min_misfit = 0, np.inf
    for other in range(len(model.misfits)):
        misfit = _compute_misfit(model.misfits[other], columns)
        misfit += _KEY_MISFIT_IMPORTANCE * _sum_key_misfits(key_misfits[other], columns)
        if misfit < min_misfit and other != excluded_tree:
            tree, min_misfit = other, misfit
    density, level = model.densities[tree], model.component_time_level
    values = integrate_splits(density, model.layout, factors)
    time_values = np.empty((0, values.shape[1]))
    if len(columns) > 2 and not time_groups.is_whole:
        time_values = integrate_time_groups(density, model.time_grid, level, time_groups, values)
    return Integral(tree, values, time_values, min_misfit, _sum_key_misfits(key_misfits[tree], columns))
