"""Group slots: where each key group is one cell, all slots are assigned in advance, and a group is its own slot."""

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.partials import Slots, allocate_slots
from draftmark.sql.aggregation import MAX_GROUP_COUNT


def allocate_group_slots(group_count: int) -> Slots:
    slot_of_group, group_of_slot = np.arange(1, group_count + 1, dtype=np.int32), np.arange(group_count + 1)
    return Slots(slot_of_group, group_of_slot, np.array([group_count]), 1)


def allocate_query_slots(key_group_count: int, cell_count: int) -> Slots:
    if cell_count == 1 and key_group_count <= MAX_GROUP_COUNT:
        return allocate_group_slots(key_group_count)
    return allocate_slots(key_group_count, cell_count)


@compile_helper
def has_group_slots(slots: Slots) -> bool:
    """`slots` must come from this module."""
    return slots.cell_count == 1 and len(slots.group_of_slot) > len(slots.slot_of_group)
