"""Integrates the groups of an expensive query in several threads; journal/scale.md has the measurements."""

import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextvars import copy_context

import numpy as np

from draftmark.model.leaf_model import LeafModel
from draftmark.model.leaves.leaf_items import STRIPE_COUNT
from draftmark.model.leaves.leaf_kernel import integrate_leaves
from draftmark.model.partials import Slots
from draftmark.model.tasks import Task

MAX_THREAD_COUNT = min(4, os.cpu_count() or 1)
MIN_KEYS_PER_THREAD = 20_000  # Several times the cost of waking a thread, which also passes over all keys.

_executor = ThreadPoolExecutor(2 * MAX_THREAD_COUNT, "leaves")


def integrate_leaf_tasks(tasks: Sequence[Task[LeafModel]], slots: Slots, partials: np.ndarray) -> None:
    """Do the equivalent of `integrate_leaves`."""
    thread_count = _choose_thread_count(tasks, slots)
    if thread_count == 1:
        integrate_leaves(tasks, slots, partials)
        return
    # Windows differ widely in cost, so the threads divide the groups. No two of them write the same slot.
    masks = [sum(1 << bit for bit in range(index, STRIPE_COUNT, thread_count)) for index in range(thread_count)]
    futures = [
        _executor.submit(copy_context().run, integrate_leaves, tasks, slots, partials, mask) for mask in masks[1:]
    ]
    integrate_leaves(tasks, slots, partials, masks[0])
    for future in futures:
        future.result()


def _choose_thread_count(tasks: Sequence[Task[LeafModel]], slots: Slots) -> int:
    if len(tasks) < 2 or slots.cell_count > 1 or slots.slot_count[0] < len(slots.slot_of_group):
        return 1  # Assigning a slot is not thread-safe.
    return max(1, min(MAX_THREAD_COUNT, sum(len(task.selection.keys) for task in tasks) // MIN_KEYS_PER_THREAD))
