"""Routing maps: pure functions from a row's placement key to a shard, and their balancing.

A key hashes to one of SLOT_COUNT slots. A slot belongs to one shard by jump consistent hashing (Lamping and Veach,
2014), so a new shard takes only its share of the slots. A hot slot is instead spread over listed shards.

A small chunk sends the rows of each group of consecutive shard ids to one shard of that group, so that its messages do
not grow with the cluster. journal/node-cpu.md has the trade-off.
"""

import heapq
import itertools
from collections import defaultdict
from collections.abc import Iterable

import msgspec
import numpy as np

from draftmark.ingest.hashing import SLOT_COUNT, mix_bits
from draftmark.process.kernel_cache import create_kernel_decorator

# Ratios of the fullest shard's load to the mean: balancing starts above the first and stops at the second.
MAX_IMBALANCE = 1.5
TARGET_IMBALANCE = 1.3
MAX_SPREAD_SLOT_COUNT = 4096
_MAX_SPREAD_TARGET_COUNT = 100_000  # Of all slots. Each takes up to 5 bytes of a record, which has at most 1 MiB.
# With `find_group_size`, these are part of the format: a retry must cut the same pieces.
_MIN_FAN_OUT, _MIN_PIECE_ROW_COUNT = 16, 256
_MAX_GROUP_SIZE = 256  # One byte of a piece's id selects the shard of each group.


class RoutingMap(msgspec.Struct, frozen=True):
    shard_ids: tuple[int, ...]  # Ascending, including the excluded shards.
    excluded_shard_ids: tuple[int, ...] = ()  # Their slots are rehashed over the others.
    spread_slots: dict[int, tuple[int, ...]] = {}
    max_group_size: int = 1  # A power of 2, so that groups nest. It never falls from one version to the next.

    def find_shards(self, slots: np.ndarray) -> set[int]:
        """Return every shard to which this map can route a row in one of the uint16 `slots`, without groups."""
        return {
            shard_id
            for slot, default_shard in zip(slots.tolist(), self.find_default_shards(slots).tolist(), strict=True)
            for shard_id in self.get_spread_shards(slot) or [default_shard]
        }

    def get_spread_shards(self, slot: int) -> list[int]:
        return [shard_id for shard_id in self.spread_slots.get(slot, ()) if shard_id not in self.excluded_shard_ids]

    def find_default_shards(self, slots: np.ndarray) -> np.ndarray:
        shard_ids = np.array(self.shard_ids, np.int32)
        return shard_ids[_hash_slots(slots, np.isin(shard_ids, self.excluded_shard_ids))]


def find_group_size(row_count: int, shard_count: int) -> int:
    """Return the smallest size of groups with which a chunk of `row_count` rows has few pieces, or large ones."""
    fan_out = max(_MIN_FAN_OUT, row_count // _MIN_PIECE_ROW_COUNT)
    return 1 if row_count <= fan_out else min(1 << ((shard_count - 1) // fan_out).bit_length(), _MAX_GROUP_SIZE)


class Router:
    """A routing map expanded into arrays."""

    def __init__(self, routing_map: RoutingMap) -> None:
        self._map = routing_map
        self._included_shard_ids = np.setdiff1d(routing_map.shard_ids, routing_map.excluded_shard_ids).astype(np.int32)
        counts = np.ones(SLOT_COUNT, np.int32)
        spreads = {slot: ids for slot in routing_map.spread_slots if (ids := routing_map.get_spread_shards(slot))}
        counts[list(spreads)] = [len(shard_ids) for shard_ids in spreads.values()]
        self._offsets = np.concatenate([[0], np.cumsum(counts)]).astype(np.int32)
        self._targets = np.repeat(routing_map.find_default_shards(np.arange(SLOT_COUNT, dtype=np.uint16)), counts)
        for slot, shard_ids in spreads.items():
            self._targets[self._offsets[slot] : self._offsets[slot + 1]] = shard_ids

    def route_rows(self, slots: np.ndarray, piece_id: bytes) -> np.ndarray:
        """Return the int32 shard id of each row of a chunk. Rows of a spread slot are assigned pseudorandomly."""
        shard_ids = _route_rows(slots, self._offsets, self._targets, hash_piece_id(piece_id))
        group_size = min(find_group_size(len(slots), len(self._map.shard_ids)), self._map.max_group_size)
        if group_size == 1:
            return shard_ids
        counts = np.bincount(self._included_shard_ids // group_size)
        indices = counts.cumsum() - 1 - piece_id[0] % np.maximum(counts, 1)
        return self._included_shard_ids.take(indices).take(shard_ids // group_size)


def hash_piece_id(piece_id: bytes) -> int:
    return int.from_bytes(piece_id, "little") % (2**61 - 1)


def balance_map(routing_map: RoutingMap, slot_row_counts: np.ndarray) -> RoutingMap:
    """Spread hot slots over more shards if the traffic `slot_row_counts` overloads a shard.

    Spreads only grow, so gateways that see different traffic converge instead of undoing each other's maps.
    """
    spreads = routing_map.spread_slots
    if len(spreads) > MAX_SPREAD_SLOT_COUNT or sum(map(len, spreads.values())) > _MAX_SPREAD_TARGET_COUNT:
        routing_map = msgspec.structs.replace(routing_map, spread_slots={})
    shard_ids = np.setdiff1d(routing_map.shard_ids, routing_map.excluded_shard_ids)
    slots = np.flatnonzero(slot_row_counts).astype(np.uint16)
    loads = np.zeros(shard_ids[-1] + 1)
    slots_by_shard: defaultdict[int, list[int]] = defaultdict(list)
    targets = {}
    for slot, default_shard in zip(slots.tolist(), routing_map.find_default_shards(slots).tolist(), strict=True):
        targets[slot] = routing_map.get_spread_shards(slot) or [default_shard]
        for shard_id in targets[slot]:
            loads[shard_id] += slot_row_counts[slot] / len(targets[slot])
            slots_by_shard[shard_id].append(slot)
    mean_load = loads.sum() / len(shard_ids)
    if loads.max() <= MAX_IMBALANCE * mean_load:
        return routing_map

    def rank_slot(slot: int, index: int) -> tuple[float, int, int]:
        """The slot with the most rows on a shard comes first, and among equal ones that with the lowest `index`."""
        return -int(slot_row_counts[slot]) / len(targets[slot]), index, slot

    spread_slots = dict(routing_map.spread_slots)
    heaps = {key: sorted(map(rank_slot, slots_by_shard[key], itertools.count())) for key in shard_ids.tolist()}
    while loads.max() > TARGET_IMBALANCE * mean_load:
        # The fullest shard is above the mean, so one of its slots is not on every shard yet.
        heap = heaps[int(loads.argmax())]
        _, index, slot = heap[0]
        if len(targets[slot]) == len(shard_ids):
            heapq.heappop(heap)
            continue
        if heap[0] != (rank := rank_slot(slot, index)):  # The slot was spread since it was ranked.
            heapq.heapreplace(heap, rank)
            continue
        added_shard = _find_emptiest_shard(loads, shard_ids, targets[slot])
        loads[targets[slot]] -= slot_row_counts[slot] / len(targets[slot])
        targets[slot].append(added_shard)
        loads[targets[slot]] += slot_row_counts[slot] / len(targets[slot])
        heapq.heappush(heaps[added_shard], rank_slot(slot, len(slots_by_shard[added_shard])))
        slots_by_shard[added_shard].append(slot)
        spread_slots[slot] = tuple(sorted({*spread_slots.get(slot, ()), *targets[slot]}))
    return msgspec.structs.replace(routing_map, spread_slots=spread_slots)


def _find_emptiest_shard(loads: np.ndarray, shard_ids: np.ndarray, skipped_shard_ids: Iterable[int]) -> int:
    eligible_loads = loads.copy()
    eligible_loads[list(skipped_shard_ids)] = np.inf
    return int(shard_ids[eligible_loads[shard_ids].argmin()])


@create_kernel_decorator()
def add_slot_counts(slot_row_counts: np.ndarray, slots: np.ndarray) -> None:
    for slot in slots:
        slot_row_counts[slot] += 1


@create_kernel_decorator()
def _hash_slots(slots: np.ndarray, is_excluded: np.ndarray) -> np.ndarray:
    """Return each slot's shard index. At least one shard must not be excluded."""
    indices = np.empty(len(slots), np.int32)
    for position, slot in enumerate(slots):
        attempt = 0
        while True:
            state = mix_bits(attempt * SLOT_COUNT + np.int64(slot))
            index = next_index = 0
            while next_index < len(is_excluded):
                index = next_index
                state = mix_bits(state)
                next_index = ((index + 1) << 31) // (int(np.int64(state >> np.uint64(33))) + 1)
            if not is_excluded[index]:
                break
            attempt += 1
        indices[position] = index
    return indices


@create_kernel_decorator()
def _route_rows(slots: np.ndarray, offsets: np.ndarray, targets: np.ndarray, seed: int) -> np.ndarray:
    shard_ids = np.empty(len(slots), np.int32)
    for row in range(len(slots)):
        slot = np.int64(slots[row])
        fraction = np.int64(mix_bits(seed + row) >> np.uint64(33))
        shard_ids[row] = targets[offsets[slot] + ((fraction * (offsets[slot + 1] - offsets[slot])) >> 31)]
    return shard_ids
