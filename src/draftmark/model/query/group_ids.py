"""Group ids, and the consecutive indices of those that a query needs.

An id has a digit for each grouped column other than the time column. A negative id rejects its row or key.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.query_budget import charge_bytes

REJECTED = -1

_MIN_DENSE_SLOT_COUNT = 1 << 16
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class IdTable(NamedTuple):
    """An open-addressing hash table. An absent id has the index len(ids)."""

    ids: np.ndarray  # By index.
    slots: np.ndarray  # An index plus one, or 0.
    is_dense: bool  # Whether each id is its own slot.

    def find_indices(self, ids: np.ndarray) -> np.ndarray:
        indices = np.zeros(len(ids), np.int32)
        _fill_indices(*self, ids, indices)
        return indices

    def select_listed(self, keys: np.ndarray, ids: np.ndarray, offset: int) -> tuple[np.ndarray, np.ndarray]:
        """Return the `keys` whose item of `ids` plus `offset` is in the table, and its index."""
        listed_keys, indices = np.empty(len(keys), np.int64), np.empty(len(keys), np.int32)
        count = _copy_listed(*self, keys, ids, offset, listed_keys, indices)
        return listed_keys[:count], indices[:count]


def build_id_table(id_arrays: Sequence[np.ndarray], id_count: int) -> IdTable:
    """Number the distinct ids, which are below `id_count`, in order of appearance."""
    capacity = min(sum(map(len, id_arrays)), id_count)
    slot_count = 2 << capacity.bit_length()
    is_dense = id_count <= max(slot_count, _MIN_DENSE_SLOT_COUNT)
    ids, slots, size = np.empty(capacity, np.int64), np.zeros(id_count if is_dense else slot_count, np.int32), 0
    charge_bytes(ids.nbytes + slots.nbytes, "the groups")
    for new_ids in id_arrays:
        size = _insert_ids(ids, slots, is_dense, size, new_ids)
    return IdTable(ids[:size], slots, is_dense)


@compile_helper
def _find_slot(ids: np.ndarray, slots: np.ndarray, is_dense: bool, group_id: int) -> np.uint64:
    if is_dense:
        return np.uint64(group_id)
    mask = np.uint64(len(slots) - 1)
    slot = (np.uint64(group_id) * _HASH_MULTIPLIER) >> np.uint64(32) & mask
    while slots[slot] and ids[slots[slot] - 1] != group_id:
        slot = (slot + np.uint64(1)) & mask
    return slot


@compile_helper
def find_index(ids: np.ndarray, slots: np.ndarray, is_dense: bool, group_id: int) -> int:
    entry = slots[_find_slot(ids, slots, is_dense, group_id)]
    return entry - 1 if entry else len(ids)


@compile_helper
def add_digit(group_id: int, digit: int) -> int:
    """Return the sum, or REJECTED if either term is."""
    return (group_id + digit) | ((group_id | digit) >> 63)


@compile_hot_kernel
def add_digits(
    ids: np.ndarray, digits: np.ndarray, shared_codes: np.ndarray, codes: np.ndarray, indices: np.ndarray
) -> None:
    """Add digits[shared_codes[codes[indices]]] to `ids`."""
    for position in range(len(ids)):
        shared_code = shared_codes[np.uint32(codes[np.uint64(indices[position])])]
        ids[position] = add_digit(ids[position], digits[np.uint32(shared_code)])


@compile_hot_kernel
def drop_rejected(keys: np.ndarray, ids: np.ndarray) -> int:
    """Move the `keys` whose item of `ids` is not negative to the front, with those items. Return their number."""
    count = np.uint64(0)
    for position in range(len(ids)):
        key, group_id = keys[position], ids[position]
        keys[count], ids[count] = key, group_id
        count += np.uint64(group_id >= 0)
    return int(count)


def map_digits(digits: np.ndarray, shared_codes: np.ndarray) -> np.ndarray:
    """Return `digits[shared_codes]`. NumPy would first copy the int32 codes to int64."""
    result = np.empty(len(shared_codes), np.int64)
    _fill_digits(digits, shared_codes, result)
    return result


@compile_hot_kernel
def _fill_digits(digits: np.ndarray, shared_codes: np.ndarray, result: np.ndarray) -> None:
    for position in range(len(result)):
        result[position] = digits[np.uint32(shared_codes[position])]


@compile_hot_kernel
def _insert_ids(ids: np.ndarray, slots: np.ndarray, is_dense: bool, size: int, new_ids: np.ndarray) -> int:
    for position in range(len(new_ids)):
        slot = _find_slot(ids, slots, is_dense, new_ids[position])
        if not slots[slot]:
            ids[size] = new_ids[position]
            slots[slot] = size = size + 1
    return size


@compile_hot_kernel
def _copy_listed(
    ids: np.ndarray,
    slots: np.ndarray,
    is_dense: bool,
    keys: np.ndarray,
    queries: np.ndarray,
    offset: int,
    listed_keys: np.ndarray,
    indices: np.ndarray,
) -> int:
    count = np.uint64(0)
    for position in range(len(queries)):
        index = find_index(ids, slots, is_dense, queries[position] + offset)
        listed_keys[count], indices[count] = keys[position], index
        count += np.uint64(index < len(ids))
    return int(count)


@compile_hot_kernel
def _fill_indices(ids: np.ndarray, slots: np.ndarray, is_dense: bool, queries: np.ndarray, indices: np.ndarray) -> None:
    for position in range(len(queries)):
        indices[position] = find_index(ids, slots, is_dense, queries[position])
