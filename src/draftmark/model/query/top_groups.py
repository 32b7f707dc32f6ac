"""Hard upper limits on a count or a sum, with which a query for the largest groups skips most others."""

import numpy as np

from draftmark.model.query.filter_plans import FilterPlan
from draftmark.model.query.group_ids import IdTable
from draftmark.model.query.operands import Operand
from draftmark.model.query.window_plans import WindowPlan

_LIMIT_MARGIN = 1 + 1e-6  # Covers the rounding of totals.
_GUESS_MARGIN = 0.4  # A guess above the true threshold costs a second round.


def _limit_keys(plan: WindowPlan, operand: Operand) -> np.ndarray:
    keys, weights = plan.keys, plan.model.mixture.structure.encoding.measure_weights
    row_counts = plan.key_table.row_counts.take(keys).astype(np.float64)
    if operand.column not in weights:
        return row_counts * (operand.column is None)
    limits, totals = row_counts * max(operand.maximum, 0), plan.family.exact_totals[weights[operand.column][2]]
    exact_count = keys.searchsorted(len(totals))
    minimum = min(plan.model.value_ranges[operand.column][-1][0], 0)
    positive_sums = (
        totals.take(keys[:exact_count]) * plan.model.mixture.structure.encoding.measure_units[operand.column]
    )
    np.fmin(
        limits[:exact_count],
        positive_sums - minimum * np.maximum(row_counts[:exact_count], 1),
        out=limits[:exact_count],
    )
    return limits


def compute_limits(plan: FilterPlan, table: IdTable, operand: Operand) -> np.ndarray:
    """Return the limit of each id in `table` on the operand's sum, or on the count if it has no column."""
    limits, max_value = np.zeros(len(table.ids)), 1.0 if operand.column is None else max(operand.maximum, 0.0)

    def add_limits(ids: np.ndarray, addends: np.ndarray | float) -> None:
        np.add.at(limits, table.find_indices(ids), addends)

    for window in plan.mixtures:
        key_limits = _limit_keys(window, operand)
        for ids in window.list_ids():
            add_limits(ids, key_limits)
    for pool in plan.pools:
        stratum_limits = pool.limit_strata(operand)
        for ids in pool.ids:
            add_limits(ids, stratum_limits)
    for ids in plan.list_exact_ids():
        add_limits(ids, max_value)
    return limits * _LIMIT_MARGIN + 1


def guess_threshold(plan: FilterPlan, limits: np.ndarray, top_count: int) -> float:
    """Return a value that the `top_count` largest groups probably exceed, from the samples' share of matching rows."""
    key_row_count = sum(window.key_table.row_counts.take(window.keys).sum() for window in plan.mixtures)
    if all(window.matches_whole_keys for window in plan.mixtures):
        share = 1.0
    else:
        row_counts = (each.sample.selected.weights.sum() / each.model.mixture.sample.rate for each in plan.mixtures)
        share = min(float(sum(row_counts) / (key_row_count + 1)), 1.0)
    return _GUESS_MARGIN * share * float(np.partition(limits, -top_count)[-top_count])
