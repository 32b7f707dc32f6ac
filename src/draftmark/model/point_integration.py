"""Integration of one box over point models: exact sums, or one pooled ratio estimate from all samples."""

from collections.abc import Sequence

import numpy as np

from draftmark.model.key_groups import KeyGroups
from draftmark.model.partials import Slots
from draftmark.model.point_kernel import (
    SQUARES,
    add_exact_sums,
    add_sample_estimates,
    add_strata,
    allocate_block,
    sum_matching_points,
)
from draftmark.model.point_model import PointModel
from draftmark.model.tasks import Task, list_possible_ranges
from draftmark.model.weights import ZERO_WEIGHT


def integrate_points(
    tasks: Sequence[Task[PointModel]], key_groups: KeyGroups, slots: Slots, partials: np.ndarray
) -> None:
    if exact_tasks := [task for task in tasks if task.model.is_exact]:
        add_exact_sums(_sum_points(exact_tasks, key_groups.family, slots)[: slots.slot_count[0]], partials)
    _estimate_from_samples([task for task in tasks if not task.model.is_exact], key_groups, slots, partials)


def _list_possible_cells(task: Task[PointModel]) -> tuple[np.ndarray | None, bool]:
    """Return the cells that the model's value ranges allow, or None, and whether the region holds all its rows."""
    cells, offset, matches_all = np.zeros(1, np.int64), 0, True
    for dimension in range(len(task.region.columns)):
        indices, holds_all = list_possible_ranges(task.model, task.region, dimension)
        matches_all &= holds_all
        if not indices:
            return None, False
        if len(indices) == 1:
            offset += task.region.cells[indices[0]]
        else:
            cells = np.add.outer(cells, list(set(task.region.cells[indices].tolist()))).ravel()
    return cells + offset, matches_all


def _sum_points(tasks: Sequence[Task[PointModel]], family: int, slots: Slots) -> np.ndarray:
    sums, block = np.zeros((len(slots.group_of_slot), len(tasks[0].weights), SQUARES + 1)), allocate_block()
    for task in tasks:
        points, group_of_key = task.model.get_points(family), task.selection.group_of_key
        sum_matching_points(points, task.region, group_of_key, task.weights, block, slots, sums)
    return sums


def _pool_strata(tasks: Sequence[Task[PointModel]], key_groups: KeyGroups, index: int) -> np.ndarray:
    """Return [key group, (TOTAL, SAMPLED, SQUARES)] over all `tasks`, under the query's weight `index`."""
    sources = tuple((task.model, task.selection, int(task.weights[index])) for task in tasks)

    def compute_strata() -> np.ndarray:
        strata = np.zeros((key_groups.group_count, SQUARES + 1))
        for model, selection, weight in sources:
            if weight != ZERO_WEIGHT:
                keys = selection.keys - np.int32(selection.family_keys.start)
                add_strata(model.get_strata(key_groups.family, weight), keys, selection.groups, strata)
        return strata

    return key_groups.get_cached_array(("strata", sources), compute_strata)


def _estimate_from_samples(
    tasks: Sequence[Task[PointModel]], key_groups: KeyGroups, slots: Slots, partials: np.ndarray
) -> None:
    """Pool the samples that can hold matching rows, and add one ratio estimate per group."""
    pooled_tasks, cell_lists, matches_all = [], [], True
    for task in tasks:
        task_cells, task_matches_all = _list_possible_cells(task)
        if task_cells is not None:
            pooled_tasks.append(task)
            cell_lists.append(task_cells)
            matches_all &= task_matches_all
    if not pooled_tasks:
        return
    cells = np.unique(np.concatenate(cell_lists)) if slots.cell_count > 1 else cell_lists[0]
    matches_all &= len(cells) == 1
    weight_count = partials.shape[1]
    grains, value_limits = np.zeros((2, weight_count))
    for task in pooled_tasks:
        for index, weight in enumerate(task.weights.tolist()):
            if weight != ZERO_WEIGHT:
                grains[index] = max(grains[index], task.model.grains[weight])
            if weight > 0 and key_groups.has_combinations:
                value_limits[index] = max(value_limits[index], task.model.weights.maxima[weight])
    strata = np.array([_pool_strata(pooled_tasks, key_groups, index) for index in range(weight_count)])
    if matches_all and not value_limits.any():  # The totals are the answer.
        sums = np.zeros((len(slots.group_of_slot), weight_count, SQUARES + 1))
    else:
        sums = _sum_points(pooled_tasks, key_groups.family, slots)
    prior_shares = np.zeros((len(cells), weight_count))
    add_sample_estimates(strata, sums, cells, prior_shares, grains, value_limits, matches_all, slots, partials)
