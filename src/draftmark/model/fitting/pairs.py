"""A hash table that numbers pairs of codes in order of their first appearance."""

import numpy as np

from draftmark.model.jit import compile_hot_kernel
from draftmark.model.vectors import prefetch_item

_EMPTY = -1
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_PREFETCH_DISTANCE = 16


class PairIndex:
    def __init__(self) -> None:
        self._count = 0
        self._keys = np.zeros(0, np.int64)  # By id.
        self._slots = np.zeros((0, 2), np.int64)  # Each has a key and its id. At most half of them are used.

    def find_ids(self, first_codes: np.ndarray, second_codes: np.ndarray) -> np.ndarray:
        keys, ids, stop = first_codes.astype(np.int64) << 32 | second_codes, np.empty(len(first_codes), np.int32), 0
        while stop < len(keys):
            if self._count == len(self._keys):
                self._grow_table(max(2 * self._count, len(keys) - stop))
            stop, self._count = _insert_keys(self._slots, self._keys, self._count, keys, stop, ids)
        return ids

    def _grow_table(self, min_capacity: int) -> None:
        old_keys, self._keys = self._keys, np.empty(1 << min_capacity.bit_length(), np.int64)
        self._slots = np.full((2 * len(self._keys), 2), _EMPTY)
        _insert_keys(self._slots, self._keys, 0, old_keys, 0, np.empty(len(old_keys), np.int32))

    def list_codes(self, ids: np.ndarray) -> np.ndarray:
        keys = self._keys[ids]
        return np.array([keys >> 32, keys & 0xFFFFFFFF], np.int32)


@compile_hot_kernel
def _insert_keys(
    slots: np.ndarray, known_keys: np.ndarray, count: int, keys: np.ndarray, start: int, ids: np.ndarray
) -> tuple[int, int]:
    """Fill `ids` from `start` until `known_keys` is full. Return the next index, and the new `count`."""
    mask, shift = np.uint64(len(slots) - 1), np.uint64(64 - round(np.log2(len(slots))))
    for index in range(start, len(keys)):
        upcoming = keys[min(index + _PREFETCH_DISTANCE, len(keys) - 1)]
        prefetch_item(slots, 2 * np.int64(np.uint64(upcoming) * _MULTIPLIER >> shift))
        slot = np.uint64(keys[index]) * _MULTIPLIER >> shift
        while slots[slot, 0] != keys[index] and slots[slot, 0] != _EMPTY:
            slot = (slot + np.uint64(1)) & mask
        if slots[slot, 0] == _EMPTY:
            if count == len(known_keys):
                return index, count
            slots[slot, 0], slots[slot, 1], known_keys[count] = keys[index], count, keys[index]
            count += 1
        ids[index] = slots[slot, 1]
    return len(keys), count
