"""Integrates the groups of an expensive query in several threads; journal/scale.md has the measurements."""

import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from draftmark.model.leaf_kernel import integrate_leaves
from draftmark.model.leaf_model import LeafModel
from draftmark.model.partials import GRAIN, Slots, allocate_partials, allocate_slots
from draftmark.model.tasks import Task
from draftmark.sql.aggregation import MAX_GROUP_COUNT

MAX_THREAD_COUNT = min(4, os.cpu_count() or 1)
MIN_KEYS_PER_THREAD = 10_000  # Several times the cost of allocating and adding a thread's partials.

_GROUPS_PER_STRIPE = 8
_ALL_GROUPS = np.zeros(0, np.bool_)
_executor = ThreadPoolExecutor(2 * MAX_THREAD_COUNT, "leaves")


def integrate_leaf_tasks(
    tasks: Sequence[Task[LeafModel]],
    slots: Slots,
    partials: np.ndarray,
    is_included: np.ndarray = _ALL_GROUPS,
    is_screening: bool = False,
) -> None:
    """Do the equivalent of `integrate_leaves` for each task."""

    def integrate_part(part_slots: Slots, part_partials: np.ndarray, mask: np.ndarray) -> tuple[Slots, np.ndarray]:
        for task in tasks:
            integrate_leaves(task, part_slots, part_partials, mask, is_screening)
        return part_slots, part_partials

    def integrate_separately(mask: np.ndarray) -> tuple[Slots, np.ndarray]:
        part_slots = allocate_slots(len(mask), 1)
        return integrate_part(part_slots, allocate_partials(part_slots, partials.shape[1]), mask)

    masks = [is_included]
    if (thread_count := _choose_thread_count(tasks, slots, is_included)) > 1:
        # Windows differ widely in cost, so the threads divide the groups.
        owners = np.arange(len(slots.slot_of_group)) // _GROUPS_PER_STRIPE % thread_count
        masks = [(owners == index) & (is_included if len(is_included) else True) for index in range(thread_count)]
    parts = _executor.map(integrate_separately, masks[1:])
    integrate_part(slots, partials, masks[0])
    for part in parts:
        _add_part(slots, partials, *part)


def _choose_thread_count(tasks: Sequence[Task[LeafModel]], slots: Slots, is_included: np.ndarray) -> int:
    if len(tasks) < 2 or slots.cell_count > 1 or len(slots.slot_of_group) > MAX_GROUP_COUNT:
        return 1
    key_count = sum(len(task.selection.keys) for task in tasks) * (is_included.mean() if len(is_included) else 1)
    return max(1, min(MAX_THREAD_COUNT, int(key_count // MIN_KEYS_PER_THREAD)))


def _add_part(slots: Slots, partials: np.ndarray, part_slots: Slots, part_partials: np.ndarray) -> None:
    groups = part_slots.group_of_slot[: part_slots.slot_count[0]]
    new_groups = groups[slots.slot_of_group[groups] == 0]
    start, stop = slots.slot_count[0], slots.slot_count[0] + len(new_groups)
    slots.group_of_slot[start:stop] = new_groups
    slots.slot_of_group[new_groups] = np.arange(start + 1, stop + 1)
    slots.slot_count[0] = stop
    indices = slots.slot_of_group[groups] - 1
    sums, addends = partials[indices], part_partials[: len(groups)]
    grains = np.maximum(sums[..., GRAIN], addends[..., GRAIN])
    sums += addends
    sums[..., GRAIN] = grains
    partials[indices] = sums
