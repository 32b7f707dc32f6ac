"""Hard upper limits on a count or a sum, with which a query for the largest groups skips most others."""

import heapq

import numpy as np

from draftmark.model.format.model import SUM
from draftmark.model.format.packed_mixture import PackedMixture
from draftmark.model.jit import compile_hot_kernel, compile_kernel
from draftmark.model.query.filter_plans import FilterPlan
from draftmark.model.query.group_ids import IdTable
from draftmark.model.query.operands import Operand
from draftmark.model.query.window_plans import WindowPlan

_LIMIT_MARGIN = 1 + 1e-6  # Covers the rounding of totals.
_GUESS_MARGIN = 0.4  # A guess above the true threshold costs a second round.
_CONTENDER_MARGIN = 0.1


@compile_hot_kernel
def _add_limits(indices: np.ndarray, addends: np.ndarray, limits: np.ndarray) -> None:
    """Add addends[key] to the limit at each of indices[part, key]."""
    assert indices.shape[1] == len(addends), "indices and addends have different key counts"
    for part in range(len(indices)):
        for key in range(len(addends)):
            assert indices[part, key] < len(limits), "the id table lacks a group"
            limits[np.uint32(indices[part, key])] += addends[key] * _LIMIT_MARGIN


@compile_hot_kernel
def _limit_keys(
    model: PackedMixture,
    family_index: int,
    keys: np.ndarray,
    weight: int,
    unit: float,
    value_range: tuple[float, float],
    limits: np.ndarray,
) -> None:
    """Write the limits on the sums of `keys`. `weight` is the index of their exact totals, which have `unit`, or 0."""
    family, (minimum, maximum) = model.families[family_index], value_range
    totals, row_counts = family.exact_totals[weight], family.marginals.row_counts
    for position, key in enumerate(keys):
        row_count = np.float64(row_counts[np.uint64(key)])
        limits[position] = row_count * maximum
        if weight and key < len(totals):
            limit = totals[np.uint64(key)] * unit - minimum * max(row_count, 1)
            limits[position] = limit if limit < limits[position] else limits[position]


def _limit_window(plan: WindowPlan, operand: Operand) -> np.ndarray:
    encoding, limits, name = plan.model.mixture.structure.encoding, np.empty(len(plan.keys)), operand.column
    weight, unit, value_range = 0, 1.0, (0.0, float(name is None))
    if name in encoding.measure_weights:
        weight, unit = encoding.measure_weights[name][SUM], float(encoding.measure_units[name])
        value_range = min(float(plan.model.value_ranges[name][-1][0]), 0.0), max(float(operand.maximum), 0.0)
    _limit_keys(plan.model.packed_mixture, plan.family_index, plan.keys, int(weight), unit, value_range, limits)
    return limits


def compute_limits(plan: FilterPlan, table: IdTable, operand: Operand) -> tuple[np.ndarray, float]:
    """Return the limit of each id in `table` on the operand's sum, or on the count if it has no column.

    Also return the rough share of the limits' total that the matching rows have.
    """
    limits, max_value = np.ones(len(table.ids)), 1.0 if operand.column is None else max(operand.maximum, 0.0)
    total = 0.0
    for window in plan.mixtures:
        _add_limits(window.find_indices(table), own_limits := _limit_window(window, operand), limits)
        if window.matches_whole_keys:
            total += own_limits.sum()
        else:
            total += operand.unit * window.sample.estimate_total(window.scale_measure(operand))
    for pool in plan.pools:
        _add_limits(pool.find_indices(table), pool.limit_strata(operand), limits)
        total += pool.estimate_total(operand)
    for ids in plan.list_exact_ids():
        _add_limits(table.find_indices(ids).reshape(-1, 1), np.array([max_value]), limits)
    return limits, min(float(total / limits.sum()), 1.0) if plan.mixtures or plan.pools else 1.0


@compile_kernel
def select_largest(values: np.ndarray, is_included: np.ndarray, rank: int) -> float:
    """Return the `rank`-th largest of the `values` that are included, or minus infinity if there are fewer."""
    heap = [-np.inf] * min(rank, len(values) + 1)
    smallest = heap[0]
    for index in range(len(values)):
        if values[index] > smallest and is_included[index]:
            heapq.heapreplace(heap, values[index])
            smallest = heap[0]
    return smallest


def guess_threshold(limits: np.ndarray, share: float, top_count: int) -> float:
    """Return a value that the `top_count` largest groups probably exceed, if they reach `share` of their `limits`."""
    return _GUESS_MARGIN * share * select_largest(limits, np.ones(len(limits), np.bool_), top_count)


def find_contenders(
    result: np.ndarray, is_certain: np.ndarray, threshold: float, top_count: int, time_group_count: int
) -> np.ndarray:
    """Return the indices of the ids with a group whose high reaches `threshold` or the low of a top estimate."""
    estimates, lows, highs = result
    leaders = (estimates >= select_largest(estimates, np.ones(len(lows), np.bool_), top_count) - 1).nonzero()[0]
    lows = lows.take(leaders)
    threshold = min(threshold, np.minimum(lows, lows * is_certain.take(leaders)).min())
    is_contender = highs >= threshold - _CONTENDER_MARGIN * abs(threshold) - 2  # Integer bounds round outward.
    return (is_contender.reshape(-1, time_group_count).any(1) if time_group_count > 1 else is_contender).nonzero()[0]
