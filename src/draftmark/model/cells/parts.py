"""Estimates the cells of one conjunction on the keys of one family: the entry point for one mixture model."""

import math
from itertools import combinations

import numpy as np

from draftmark.model.cells.calibration import calibrate_keys
from draftmark.model.cells.constants import DEFAULT_CONSTANTS, ErrorConstants
from draftmark.model.cells.filters import FINE_BIN_DEVIATION, PROFILE_EDGE, PreparedFilters, prepare_filters
from draftmark.model.cells.groups import GROUP, ScaledMeasure, add_estimate, add_triple, compute_mean_and_variance
from draftmark.model.cells.integration import Integral, integrate_splits, integrate_time_groups
from draftmark.model.cells.request import Request, SharedErrors
from draftmark.model.cells.scaling import KeyMixtures, scale_keys
from draftmark.model.cells.shared_errors import check_mixture, compute_bin_variances, compute_time_variances
from draftmark.model.cells.table_trends import compute_table_trends
from draftmark.model.cells.time_groups import ROWS, TimeGroups, select_all_time
from draftmark.model.format.model import COUNT, MOMENT_COUNT, SUM, VALID, Family, Model
from draftmark.model.simd.lanes import TINY, compile_kernel

_CALIBRATION_LIMITS = (48, 2500)  # See scale_keys.
_MAX_TARGETED_KEY_COUNTS = (8, 128)  # If they are most of the family, and if not.
_PERSISTENCE = 0.7  # See Request. It is divided among the keys of a group, whose errors are independent.
_MIN_UNSAMPLED_TIME_SHARE = 0.1
_MIN_CHECKED_EDGE = 0.03  # With one filter, the table's profile answers for all but this share of the passing rows.
_MEASURE_IMPORTANCE = 0.2  # In the choice of trees, relative to a filter.
_OUTER_VALUES = np.array([*range(MOMENT_COUNT), *range(-MOMENT_COUNT, 0)])  # The empty and the full subset.


def add_cells(
    model: Model,
    family: Family,
    keys: np.ndarray,
    pass_shares: dict[int, np.ndarray],
    time_groups: TimeGroups,
    measure: ScaledMeasure,
    key_groups: np.ndarray,
    groups: np.ndarray,
    constants: ErrorConstants = DEFAULT_CONSTANTS,
) -> bool:
    """Add the cells of the ascending `keys` to the GROUP array `groups[key_groups[position of key], time group]`.

    `pass_shares` has the float32 passing share of each fine bin, by column index, for the conditions that the keys do
    not resolve. A share is 0 or 1 only if that is certain. Return whether the caller must add the sampled rows too.
    """
    pass_counts = {column: model.fine_bins[column].counts @ shares for column, shares in pass_shares.items()}
    if not (len(keys) and all(pass_counts.values()) and time_groups.sums[:, ROWS].any()):
        return True
    row_count, key_groups = model.time_grid.row_counts[0], key_groups.astype(np.int32, copy=False)
    pass_shares = {column: shares for column, shares in pass_shares.items() if pass_counts[column] < row_count}
    # Without a filter, only the buckets at the ends of a time group are uncertain.
    is_long = time_groups.is_whole or time_groups.sums[:, ROWS].max() > _MIN_UNSAMPLED_TIME_SHARE * row_count
    dimension_count = len(family.key_codes) + (len(time_groups.sums) > 1)
    uses_sample = bool(pass_counts or dimension_count > 1 or time_groups.is_periodic or not is_long)
    sample_weight = uses_sample / model.sample.rate
    if time_groups.is_whole and not pass_shares:
        exact_count = keys.searchsorted(family.exact_totals.shape[1])
        _add_exact_cells(model, family, keys[:exact_count], measure, sample_weight, key_groups, groups)
        keys, key_groups = keys[exact_count:], key_groups[exact_count:]
    if len(keys):
        part = _Part(model, family, pass_shares, time_groups, measure, constants)
        part.add_cells(keys, sample_weight, key_groups, groups)
    return uses_sample


def _compute_variance(moments: list[float]) -> float:
    return compute_mean_and_variance.py_func(moments)[1]


def _get_scale(model: Model, measure: ScaledMeasure) -> float:
    return 1.0 if measure.column is None else model.structure.encoding.measure_units[measure.column] / measure.unit


def _add_exact_cells(
    model: Model,
    family: Family,
    keys: np.ndarray,
    measure: ScaledMeasure,
    sample_weight: float,
    key_groups: np.ndarray,
    groups: np.ndarray,
) -> None:
    encoding, weights, variance = model.structure.encoding, (0, 0, 0), 0.0
    if measure.column is not None:
        bins = model.fine_bins[encoding.column_indices[measure.column]]
        weights, count = encoding.measure_weights[measure.column], bins.counts[1:].sum() + TINY
        variance = abs(bins.squares.sum() / count - (bins.sums.sum() / count) ** 2)
    scale = _get_scale(model, measure)
    _add_exact_totals(family.exact_totals, keys, weights, scale, variance, sample_weight, key_groups, groups)


@compile_kernel
def _add_exact_totals(
    totals: np.ndarray,
    keys: np.ndarray,
    weights: tuple[int, int, int],
    scale: float,
    row_variance: float,
    sample_weight: float,
    key_groups: np.ndarray,
    groups: np.ndarray,
) -> None:
    for position, key in enumerate(keys):
        sums = totals[weights[COUNT], key], totals[weights[VALID], key], scale * totals[weights[SUM], key]
        group = groups[key_groups[position], 0]
        square = sums[SUM] ** 2 / (sums[VALID] + TINY) + sums[VALID] * row_variance * scale**2
        add_estimate(group, (*sums, square), sample_weight)
        add_triple(group.lows, sums)
        add_triple(group.highs, sums)


class _Part:
    def __init__(
        self,
        model: Model,
        family: Family,
        pass_shares: dict[int, np.ndarray],
        time_groups: TimeGroups,
        measure: ScaledMeasure,
        constants: ErrorConstants,
    ) -> None:
        self._model, self._family, self._pass_shares = model, family, pass_shares
        self._time_groups, self._measure, self._constants = time_groups, measure, constants
        time_share = time_groups.sums[:, ROWS].max() / model.time_grid.row_counts[0]
        self._prepared = prepare_filters(model, measure.column, pass_shares, time_share)
        self._columns = self._prepared.filters.columns[measure.column is None :].tolist()
        # With one filter, the marginals determine the answer, and the mixture only its variance.
        self._trees = _rank_trees(model, self._prepared)[: 2 if len(pass_shares) > 1 else 1]
        layout, factors = model.structure.layout, self._prepared.factors
        self._split_values = [integrate_splits(model.densities[tree], layout, factors) for tree in self._trees]

    def add_cells(self, keys: np.ndarray, sample_weight: float, key_groups: np.ndarray, groups: np.ndarray) -> None:
        family = self._family
        is_selection = 2 * len(keys) < len(family.marginals.row_counts)
        is_targeted = groups.shape[1] == 1 and len(keys) <= _MAX_TARGETED_KEY_COUNTS[is_selection]
        persistence = _PERSISTENCE * np.count_nonzero(np.bincount(key_groups)) / len(keys)
        request = self._create_request(sample_weight, float(persistence), is_targeted)
        outer_values = self._split_values[0].take(_OUTER_VALUES, 1)
        mixtures = KeyMixtures(family.component_weights[self._trees[0]], outer_values)
        pass_counts = scale_keys(request, keys, mixtures, _CALIBRATION_LIMITS, key_groups, groups)
        if len(large := (pass_counts >= 0).nonzero()[0]):
            self._calibrate_keys(request, family, keys[large], pass_counts[large], key_groups[large], groups)

    def _create_request(self, sample_weight: float, persistence: float, is_targeted: bool) -> Request:
        model, time_groups, constants, filters = self._model, self._time_groups, self._constants, self._prepared.filters
        table, marginals = model.families[0].marginals, self._family.marginals
        key_columns = [model.structure.encoding.column_indices[name] for name in self._family.key_codes]
        values = self._split_values[0][0].tolist()
        request = Request(
            marginals,
            self._family.exact_totals,
            model.time_grid,
            filters,
            time_groups,
            compute_table_trends(table, marginals, model.time_grid, filters, time_groups, _compute_variance(values)),
            SharedErrors(np.zeros(1), 0.0, 0.0),
            constants,
            model.cluster_sizes,
            model.rounding_ratio,
            sample_weight,
            _get_scale(model, self._measure),
            min(math.hypot(*self._family.dependence[self._columns]), 1.0),
            persistence,
            is_targeted,
        )
        passing = abs(values[-MOMENT_COUNT]), _compute_variance(values[-MOMENT_COUNT:])
        bin_variances = compute_bin_variances(model, self._prepared, *passing, _compute_variance(values), constants)
        count_variance, mean_variance = np.add(bin_variances, self._check_mixture(request))
        variances = compute_time_variances(model, time_groups, self._columns + key_columns, constants)
        fine_bin_variance = math.hypot(*self._prepared.cuts[:, FINE_BIN_DEVIATION]) ** 2
        errors = SharedErrors(variances + count_variance, float(mean_variance), fine_bin_variance)
        return request._replace(shared_errors=errors)

    def _check_mixture(self, request: Request) -> tuple[float, float]:
        model, cuts = self._model, self._prepared.cuts
        if len(cuts) < 2 and (len(set(self._columns)) < 2 or cuts[0, PROFILE_EDGE] < _MIN_CHECKED_EDGE):
            return 0.0, 0.0
        table, groups = model.families[0], np.zeros((1, 1), GROUP)
        request = request._replace(marginals=table.marginals, time_groups=select_all_time(model))
        self._calibrate_keys(request, table, np.zeros(1, np.int64), np.full(1, 1e6), np.zeros(1, np.int32), groups)
        return check_mixture(model, self._pass_shares, self._measure, groups[0, 0], self._constants)

    def _calibrate_keys(
        self,
        request: Request,
        family: Family,
        keys: np.ndarray,
        pass_counts: np.ndarray,
        key_groups: np.ndarray,
        groups: np.ndarray,
    ) -> None:
        model, time_groups, integrals = self._model, request.time_groups, []
        for tree, values in zip(self._trees, self._split_values, strict=True):
            if len(self._pass_shares) > 1 and not time_groups.is_whole:
                level = model.structure.component_time_level
                time_values = integrate_time_groups(model.densities[tree], model.time_grid, level, time_groups, values)
            else:
                time_values = values[:1].astype(np.float64)
            misfit = _compute_misfit(model, self._prepared, tree)
            integrals.append(Integral(family.component_weights[tree], values, time_values, misfit))
        calibrate_keys(request, keys, pass_counts, (integrals[0], integrals[-1]), len(integrals), key_groups, groups)


def _compute_misfit(model: Model, prepared: PreparedFilters, tree: int) -> float:
    """Return the squared dependence among the query's columns that the components of `tree` omit."""
    measure, *columns = prepared.filters.columns.tolist()
    importances = ({measure: _MEASURE_IMPORTANCE} if measure >= 0 else {}) | dict.fromkeys(columns, 1.0)
    misfits = model.structure.trees[tree].misfits
    return 2.0 * sum(importances[a] * importances[b] * misfits.item(a, b) for a, b in combinations(importances, 2))


def _rank_trees(model: Model, prepared: PreparedFilters) -> list[int]:
    return sorted(range(len(model.densities)), key=lambda tree: _compute_misfit(model, prepared, tree))
