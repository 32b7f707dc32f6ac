"""Hard upper limits on a count or a sum, with which a query for the largest groups skips most others."""

import numpy as np

from draftmark.model.jit import compile_hot_kernel
from draftmark.model.query.filter_plans import FilterPlan
from draftmark.model.query.group_ids import IdTable, find_index
from draftmark.model.query.operands import Operand
from draftmark.model.query.window_plans import WindowPlan

_LIMIT_MARGIN = 1 + 1e-6  # Covers the rounding of totals.
_GUESS_MARGIN = 0.4  # A guess above the true threshold costs a second round.
_CONTENDER_MARGIN = 0.1


@compile_hot_kernel
def _add_limits(
    listed_ids: np.ndarray, slots: np.ndarray, is_dense: bool, ids: np.ndarray, addends: np.ndarray, limits: np.ndarray
) -> None:
    """Add addends[key] to the limit of each of ids[part, key]. The first three parameters are an IdTable."""
    for part in range(len(ids)):
        for key in range(len(addends)):
            limits[find_index(listed_ids, slots, is_dense, ids[part, key])] += addends[key]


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
    for window in plan.mixtures:
        _add_limits(*table, window.list_ids(), _limit_keys(window, operand), limits)
    for pool in plan.pools:
        _add_limits(*table, pool.ids, pool.limit_strata(operand), limits)
    for ids in plan.list_exact_ids():
        _add_limits(*table, ids.reshape(-1, 1), np.array([max_value]), limits)
    return limits * _LIMIT_MARGIN + 1


def guess_threshold(plan: FilterPlan, limits: np.ndarray, top_count: int, operand: Operand) -> float:
    """Return a value that the `top_count` largest groups probably exceed, from the samples' share of the `limits`."""
    total = sum(pool.estimate_total(operand) for pool in plan.pools)
    for window in plan.mixtures:
        if window.matches_whole_keys:
            total += _limit_keys(window, operand).sum()
        else:
            values = np.maximum(window.sample.read_values(operand.column).means, 0) if operand.column else 1
            total += (window.sample.selected.weights * values).sum() / window.model.mixture.sample.rate
    share = min(float(total / limits.sum()), 1.0) if plan.mixtures or plan.pools else 1.0
    return _GUESS_MARGIN * share * float(np.partition(limits, -top_count)[-top_count])


def find_contenders(
    result: np.ndarray, is_certain: np.ndarray, threshold: float, top_count: int, time_group_count: int
) -> np.ndarray:
    """Return the indices of the ids with a group whose high reaches `threshold` or the low of a top estimate."""
    estimates, lows, highs = result
    lows = np.where(is_certain, lows, np.minimum(lows, 0))
    threshold = min(threshold, lows[estimates >= np.partition(estimates, -top_count)[-top_count] - 1].min())
    is_contender = highs >= threshold - _CONTENDER_MARGIN * abs(threshold) - 2  # Integer bounds round outward.
    return is_contender.reshape(-1, time_group_count).any(1).nonzero()[0]
