"""A hash table that numbers strata, which have up to two int32 codes, in order of their first insertion."""

from collections.abc import Sequence

import numpy as np

from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.model.vectors import prefetch_item

_EMPTY = -1
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_PREFETCH_DISTANCE = 16
_MIN_CAPACITY, _GROWTH_FACTOR = 1024, 4

Codes = np.ndarray | Sequence[np.ndarray]  # [column, stratum]


def _compute_keys(codes: Codes) -> np.ndarray:
    if not len(codes):
        return np.zeros(np.shape(codes)[1], np.int64)
    keys = codes[0].astype(np.int64)
    for column in codes[1:]:
        keys <<= 32
        keys |= column
    return keys


class StratumNumbering:
    """The distinct strata `codes` get the first ids."""

    def __init__(self, codes: np.ndarray) -> None:
        self.stratum_count = 0
        self._rebuild_table(_compute_keys(codes), codes.shape[1])

    def insert_strata(self, codes: Codes) -> np.ndarray:
        """Return the int32 id of each stratum."""
        keys = _compute_keys(codes)
        ids, stop = np.empty(len(keys), np.int32), 0
        while stop < len(keys):
            if self.stratum_count == len(self._keys):
                self._rebuild_table(self._keys, max(_GROWTH_FACTOR * self.stratum_count, _MIN_CAPACITY))
            stop, self.stratum_count = _insert_keys(self._slots, self._keys, self.stratum_count, keys, stop, ids)
        return ids

    def find_strata(self, codes: Codes) -> np.ndarray:
        """Return the int64 id of each stratum, or `stratum_count` if it is unknown. Threads may call this at once."""
        keys = _compute_keys(codes)
        _replace_keys(self._slots, self._keys, keys, self.stratum_count)
        return keys

    def list_pair_codes(self, ids: np.ndarray) -> np.ndarray:
        keys = self._keys[ids]
        return np.array([keys >> 32, keys & 0xFFFFFFFF], np.int32)

    def _rebuild_table(self, keys: np.ndarray, min_capacity: int) -> None:
        self._keys = np.empty(1 << max(min_capacity - 1, 0).bit_length(), np.int64)  # By id.
        self._slots = np.full(2 * len(self._keys), _EMPTY, np.int32)  # Each has an id.
        _, self.stratum_count = _insert_keys(self._slots, self._keys, 0, keys, 0, np.empty(len(keys), np.int32))


@compile_helper
def _compute_shift(slots: np.ndarray) -> np.uint64:
    return np.uint64(64 - round(np.log2(len(slots))))


@compile_helper
def _find_slot(slots: np.ndarray, known_keys: np.ndarray, shift: np.uint64, keys: np.ndarray, index: int) -> np.uint64:
    """Return the slot that has keys[index], or else the empty one that would get it."""
    upcoming = keys[min(index + _PREFETCH_DISTANCE, len(keys) - 1)]
    prefetch_item(slots, np.int64(np.uint64(upcoming) * _MULTIPLIER >> shift))
    slot = np.uint64(keys[index]) * _MULTIPLIER >> shift
    while slots[slot] != _EMPTY and known_keys[np.uint32(slots[slot])] != keys[index]:
        slot = (slot + np.uint64(1)) & np.uint64(len(slots) - 1)
    return slot


@compile_hot_kernel
def _insert_keys(
    slots: np.ndarray, known_keys: np.ndarray, count: int, keys: np.ndarray, start: int, ids: np.ndarray
) -> tuple[int, int]:
    """Fill `ids` from `start` until `known_keys` is full. Return the next index, and the new `count`."""
    shift = _compute_shift(slots)
    for index in range(start, len(keys)):
        slot = _find_slot(slots, known_keys, shift, keys, index)
        if slots[slot] == _EMPTY:
            if count == len(known_keys):
                return index, count
            slots[slot], known_keys[count] = count, keys[index]
            count += 1
        ids[index] = slots[slot]
    return len(keys), count


@compile_hot_kernel
def _replace_keys(slots: np.ndarray, known_keys: np.ndarray, keys: np.ndarray, unknown_id: int) -> None:
    """Replace each of `keys` by its id."""
    shift = _compute_shift(slots)
    for index in range(len(keys)):
        stratum_id = slots[_find_slot(slots, known_keys, shift, keys, index)]
        keys[index] = unknown_id if stratum_id == _EMPTY else stratum_id
