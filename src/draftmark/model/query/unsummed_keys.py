"""The hard limits and errors of keys without totals. docs/error-model.md derives the formulas."""

import copy
from collections.abc import Callable, Iterable
from functools import partial

import numpy as np

from draftmark.model.cells.constants import ErrorConstants
from draftmark.model.cells.groups import AVG_AGGREGATE, SUM_AGGREGATE
from draftmark.model.format.model import COUNT, SQUARE, SUM, VALID
from draftmark.model.pair_totals import PairTotals, Remainder, count_summed_keys
from draftmark.model.query.group_ids import IdTable, build_id_table
from draftmark.model.query.key_excesses import ATTRIBUTION_SHARE
from draftmark.model.query.operands import Operand
from draftmark.model.query.window_plans import WindowPlan
from draftmark.model.simd.lanes import TINY
from draftmark.query_budget import ByteScope, charge_bytes

_MIN_SAMPLE_SIZE = 20  # With fewer sampled rows, a group's own sample does not test its mean.
_LIMIT_DEVIATION_COUNT = 1.9  # At the distance to the farther hard limit over this, an interval reaches both limits.
_CELL_BYTES = 220  # Of the copies of one GROUP's sums and limits, with the temporary arrays.


class _Margin:
    """The selected pairs, summed by their group and by their value of one key column. Those sums are its cells."""

    def __init__(self, totals: PairTotals, column: int, pairs: np.ndarray, pair_groups: np.ndarray, size: int) -> None:
        code_count, self._group_count = len(totals.value_row_counts[column]), size
        ids = pair_groups.astype(np.int64) * code_count + totals.codes[column].take(pairs)
        cells, row_counts = build_id_table([ids], size * code_count), totals.row_counts.take(pairs)
        self._groups, self._codes = np.divmod(cells.ids, code_count)
        indices = cells.find_indices(ids)
        self._counts, self._squares = np.bincount(indices, row_counts), np.bincount(indices, row_counts**2)
        self._other_counts = totals.value_row_counts[column].take(self._codes) - self._counts

    def limit_sums(self, remainder: Remainder, limits: tuple[float, float], is_whole: bool) -> np.ndarray:
        """Return [(low, high), group] for addends within `limits`. Unless `is_whole`, any row may fail a filter."""
        minimum, maximum = limits if is_whole else (min(limits[0], 0), max(limits[1], 0))
        other_counts = self._other_counts if is_whole else self._other_counts + self._counts
        lows = np.maximum(remainder.lows.take(self._codes) - maximum * other_counts, minimum * self._counts)
        highs = np.minimum(remainder.highs.take(self._codes) - minimum * other_counts, maximum * self._counts)
        return np.array([self._sum_cells(lows), self._sum_cells(highs)])

    def measure_errors(self, remainder: Remainder) -> np.ndarray:
        """Return [(rows explained, variance of the fit, variance of attribution, squared rows unexplained), group]."""
        shares = self._counts / (self._counts + self._other_counts + TINY) * remainder.is_fitted.take(self._codes)
        excesses = ATTRIBUTION_SHARE * remainder.excesses.take(self._codes) * (self._other_counts > 0)
        excesses *= np.maximum(shares, 1 - shares)
        fit_variances = shares**2 * remainder.variances.take(self._codes)
        terms = shares * self._counts, fit_variances, excesses**2, (1 - shares) * self._squares
        return np.array([self._sum_cells(each) for each in terms])

    def _sum_cells(self, addends: np.ndarray) -> np.ndarray:
        return np.bincount(self._groups, addends, self._group_count)


def _find_unsummed_indices(plan: WindowPlan, table: IdTable) -> np.ndarray:
    """Return [part, key]: the indices in `table` of the selected keys without totals, which are the last ones."""
    ids = plan.list_ids()[:, plan.keys.searchsorted(count_summed_keys(plan.family)) :]
    return table.find_indices(ids.ravel()).reshape(ids.shape)


def add_assumed_keys(
    plan: WindowPlan, first_key: int, table: IdTable, operand: Operand, groups: np.ndarray, constants: ErrorConstants
) -> None:
    """Add the selected keys from `first_key` on, and their sampled rows. Pairs without totals get imputed ones."""
    has_measure, key_count = plan.scale_measure(operand).column >= 0, len(plan.key_table.row_counts)
    names = plan.filtered_columns | {operand.column if has_measure else None}
    measures = [name for name in plan.model.mixture.structure.encoding.measure_units if name in names]
    first_pair = max(count_summed_keys(plan.family), first_key)
    if len(plan.family.key_codes) < 2 or not measures or plan.keys[-1] < first_pair:
        plan.add_estimates(table, operand, groups, constants, (first_key, key_count), uses_sample=True)
        return
    if plan.keys.searchsorted(first_key) < plan.keys.searchsorted(first_pair):
        plan.add_estimates(table, operand, groups, constants, (first_key, first_pair), uses_sample=True)
    model = copy.copy(plan.model)
    model.packed_mixture = model.get_pair_totals(plan.family_index).get_packed_mixture(model.mixture, measures)
    arguments = table, operand, groups, constants, (first_pair, key_count)
    add_pairs = partial(plan.replace_model(model).add_estimates, *arguments, uses_sample=True)
    if has_measure:
        _bound_imputed_pairs(plan, table, operand, groups, constants, add_pairs)
    else:  # The limits of a count do not depend on totals.
        add_pairs()


def _bound_imputed_pairs(
    plan: WindowPlan,
    table: IdTable,
    operand: Operand,
    groups: np.ndarray,
    constants: ErrorConstants,
    add_pairs: Callable[[], None],
) -> None:
    """Call `add_pairs`, replace the limits that it adds to `groups` from imputed totals, and add their errors."""
    indices = _find_unsummed_indices(plan, table)
    name, totals, key_count = operand.column or "", plan.model.get_pair_totals(plan.family_index), indices.shape[1]
    ids, pairs = plan.key_ids[-key_count:], plan.keys[-key_count:] - totals.first_key
    own_table = build_id_table([ids], plan.restriction.conjunction.grouping.id_count)
    pair_groups, size, scale = own_table.find_indices(ids), len(own_table.ids), plan.scale_measure(operand).scale
    rows = np.empty((len(indices), size), np.intp)  # [part, group of the keys]
    rows[:, pair_groups] = indices
    with ByteScope():
        charge_bytes(_CELL_BYTES * rows.size * groups.shape[1], "the groups")
        earlier = {field: groups[field][rows] for field in ("sums", "lows", "highs")}
        add_pairs()
        sums, lows, highs = (groups[field][rows] - each for field, each in earlier.items())
        margins = [_Margin(totals, column, pairs, pair_groups, size) for column in range(2)]
        _replace_limits(plan, operand, margins, lows, highs)
        groups["lows"][rows], groups["highs"][rows] = earlier["lows"] + lows, earlier["highs"] + highs
        first, second = map(_Margin.measure_errors, margins, totals.get_remainders(name, SUM))
        _, fit_variances, attribution_variances, squares = np.where(first[0] >= second[0], first, second)[..., None]
        row_counts = np.bincount(pair_groups, totals.row_counts.take(pairs), size)[:, None]
        is_untested = row_counts * plan.model.mixture.sample.rate < _MIN_SAMPLE_SIZE
        row_variances = np.abs(sums[..., SQUARE] - sums[..., SUM] ** 2 / (sums[..., VALID] + TINY))
        row_variances /= sums[..., COUNT] + TINY
        variances = scale**2 * (fit_variances + is_untested * attribution_variances)
        variances = variances + constants.key_dependence**2 * squares * row_variances
        biases = np.sqrt(variances) * np.abs(sums[..., COUNT]) / (row_counts + TINY)
        groups["biases"][rows, :, SUM_AGGREGATE:] += biases[..., None]
        if plan.model.mixture.structure.encoding.measure_weights[name][VALID]:
            # An imputed number of values is a fraction, and a small group's true one is far from normal around it.
            distances = np.maximum(highs[..., SUM] - sums[..., SUM], sums[..., SUM] - lows[..., SUM])
            has_few_values = sums[..., VALID] < _MIN_SAMPLE_SIZE
            groups["biases"][rows, :, SUM_AGGREGATE] += has_few_values * distances / _LIMIT_DEVIATION_COUNT


def _replace_limits(
    plan: WindowPlan, operand: Operand, margins: list[_Margin], lows: np.ndarray, highs: np.ndarray
) -> None:
    """Write VALID and SUM of `lows` and `highs` [part, group, time group, moment], from their COUNT."""
    name, totals = operand.column or "", plan.model.get_pair_totals(plan.family_index)
    scale, is_whole, limits = plan.scale_measure(operand).scale, plan.matches_whole_keys, totals.get_value_range(name)
    has_rows = highs[..., COUNT] > 0

    def intersect_limits(moment: int, row_limits: tuple[float, float], factor: float) -> None:
        for margin, remainder in zip(margins, totals.get_remainders(name, moment), strict=True):
            low, high = factor * margin.limit_sums(remainder, row_limits, is_whole)[:, None, :, None] * has_rows
            highs[..., moment] = np.minimum(highs[..., moment], high)
            lows[..., moment] = np.minimum(np.maximum(lows[..., moment], low), highs[..., moment])

    minimum = max(scale * limits[0], operand.minimum / operand.unit)
    maximum = max(min(scale * limits[1], operand.maximum / operand.unit), minimum)
    if plan.model.mixture.structure.encoding.measure_weights[name][VALID]:
        lows[..., VALID], highs[..., VALID] = 0, highs[..., COUNT] * (highs[..., VALID] > 0)
        intersect_limits(VALID, (0.0, 1.0), 1.0)
        limits = min(limits[0], 0), max(limits[1], 0)
    lows[..., SUM] = np.minimum(minimum * lows[..., VALID], minimum * highs[..., VALID])
    highs[..., SUM] = np.maximum(maximum * lows[..., VALID], maximum * highs[..., VALID])
    intersect_limits(SUM, limits, scale)


def widen_to_limits(
    plans: Iterable[WindowPlan], table: IdTable, assumed: np.ndarray, max_weight: float, groups: np.ndarray
) -> None:
    """Make the SUM and AVG of small `groups` with unsummed keys reach the hard limits of their `assumed` part.

    A sampled row stands for at most `max_weight` rows.
    """
    has_unsummed_keys = np.zeros(len(groups), np.bool_)
    for plan in plans:
        has_unsummed_keys[_find_unsummed_indices(plan, table)] = True
    rows = has_unsummed_keys[:-1].nonzero()[0]
    sums, lows, highs = (assumed[field][rows, :, :SQUARE] for field in ("sums", "lows", "highs"))
    totals, distances = groups["sums"][rows], np.maximum(highs - sums, sums - lows)
    distances *= (totals[..., COUNT, None] < _MIN_SAMPLE_SIZE * max_weight) / _LIMIT_DEVIATION_COUNT
    means = np.abs(totals[..., SUM]) / (totals[..., VALID] + TINY)
    deviations = {
        SUM_AGGREGATE: distances[..., SUM],
        AVG_AGGREGATE: distances[..., SUM] + means * distances[..., VALID],
    }
    for aggregate, deviation in deviations.items():
        for field in ("variances", "independent_variances"):
            groups[field][rows, :, aggregate] += deviation**2
