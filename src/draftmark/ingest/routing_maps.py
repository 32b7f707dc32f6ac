"""A table's immutable, consecutively numbered routing maps in the coordinator, as one gateway caches them."""

import asyncio
import logging
import time
from functools import lru_cache

import numpy as np

from draftmark.coordinator.base import Coordinator
from draftmark.coordinator.records import decode_record, encode_record
from draftmark.coordinator.table_records import ROUTING_PREFIX
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.hashing import SLOT_COUNT
from draftmark.ingest.routing import Router, RoutingMap, add_slot_counts, balance_map

logger = logging.getLogger(__name__)

MIN_SAMPLE_ROWS_PER_SHARD = 200  # Sampling noise is then 7% of a shard's load.
MAX_ROWS_BETWEEN_BALANCING = 8_000_000
TRAFFIC_WINDOW_ROW_COUNT = 32_000_000
UPDATE_WAIT_S = 1.0  # A batch waits this long for a better map before it uses the current one.
UPDATE_RETRY_S = 2.0

ShardSets = tuple[tuple[int, ...], tuple[int, ...]]  # All shard ids, and the excluded ones.


async def delete_routing_maps(coordinator: Coordinator, table_id: str) -> None:
    for key in await coordinator.read_prefix(f"{ROUTING_PREFIX}{table_id}/"):
        await coordinator.commit_transaction({}, {key: None})


class RoutingMaps:
    def __init__(self, coordinator: Coordinator, table_id: str) -> None:
        self._coordinator = coordinator
        self._prefix = f"{ROUTING_PREFIX}{table_id}/"
        self._maps: list[RoutingMap] = []  # By version.
        self._load_lock = asyncio.Lock()
        self._loaded_through_tick = -1
        self._current_version: int | None = None
        self._update: asyncio.Task[None] | None = None
        self._next_update_s = 0.0
        self._slot_row_counts = np.zeros(SLOT_COUNT, np.int64)
        self._window_row_count = 0
        self._unbalanced_row_count = 0  # Rows observed since the last balancing.
        self._get_router = lru_cache(maxsize=4)(lambda version: Router(self._maps[version]))

    @property
    def home_shard_ids(self) -> tuple[int, ...]:
        """The fixed slot table for batch keys: the shards of version 0. Valid once `select_version` has returned."""
        return self._maps[0].shard_ids

    def observe_traffic(self, slots: np.ndarray) -> None:
        add_slot_counts(self._slot_row_counts, slots)
        self._window_row_count += len(slots)
        self._unbalanced_row_count += len(slots)
        if self._window_row_count > TRAFFIC_WINDOW_ROW_COUNT:
            self._slot_row_counts >>= 1
            self._window_row_count >>= 1

    async def select_version(self, shard_sets: ShardSets) -> int:
        """Return the version for a new batch. Only a table's first batch needs the coordinator to be available."""
        has_started = self._needs_update(shard_sets) and (self._update is None or self._update.done())
        if has_started:
            self._update = asyncio.create_task(self._update_map(shard_sets))
        if self._update is not None and (has_started or self._current_version is None):
            await asyncio.wait([self._update], timeout=None if self._current_version is None else UPDATE_WAIT_S)
        if self._current_version is None:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "the table's routing map cannot be read from the coordinator")
        return self._current_version

    async def load_router(self, version: int) -> Router:
        if version >= len(self._maps):
            await self._load_maps()
        if version >= len(self._maps):
            raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, f"routing map {version} is absent: the table was dropped")
        return self._get_router(version)

    async def find_shards(self, slots: np.ndarray, through_tick: int | None) -> set[int]:
        """Return the shards that can hold rows of `slots` stamped up to the closed tick `through_tick`, or now."""
        # A map is committed before any row is routed by it, so one read after a tick has closed covers that tick.
        if through_tick is None or through_tick > self._loaded_through_tick:
            await self._load_maps(through_tick)
        return set().union(*(routing_map.find_shards(slots) for routing_map in self._maps))

    def _needs_update(self, shard_sets: ShardSets) -> bool:
        if self._current_version is None:
            return True
        current = self._maps[self._current_version]
        is_outdated = (current.shard_ids, current.excluded_shard_ids) != shard_sets
        # Balance each time that the sample doubles, then at fixed intervals.
        required_count = min(self._window_row_count // 2, MAX_ROWS_BETWEEN_BALANCING)
        has_sample = self._unbalanced_row_count >= max(required_count, MIN_SAMPLE_ROWS_PER_SHARD * len(shard_sets[0]))
        return (is_outdated or has_sample) and time.monotonic() >= self._next_update_s

    async def _update_map(self, shard_sets: ShardSets) -> None:
        try:
            while not await self._try_update_map(shard_sets):
                pass
        except DraftmarkError as error:
            logger.warning("cannot update the routing map %s: %s", self._prefix, error)
            self._next_update_s = time.monotonic() + UPDATE_RETRY_S

    async def _try_update_map(self, shard_sets: ShardSets) -> bool:
        await self._load_maps()
        version = len(self._maps)
        routing_map = RoutingMap(*shard_sets, self._maps[-1].spread_slots if self._maps else {})
        if self._window_row_count >= MIN_SAMPLE_ROWS_PER_SHARD * len(routing_map.shard_ids):
            self._unbalanced_row_count = 0
            routing_map = await asyncio.to_thread(balance_map, routing_map, self._slot_row_counts.copy())
        # Reusing an equal map keeps an intermittent fault from adding versions.
        if routing_map not in self._maps:
            key = f"{self._prefix}{version}"
            if await self._coordinator.commit_transaction({key: 0}, {key: encode_record(routing_map)}) is None:
                return False
            if len(self._maps) == version:
                self._maps.append(routing_map)
        self._current_version = self._maps.index(routing_map)
        return True

    async def _load_maps(self, through_tick: int | None = None) -> None:
        async with self._load_lock:
            if through_tick is not None and through_tick <= self._loaded_through_tick:
                return
            while True:
                version = len(self._maps)
                entry = await self._coordinator.read_entry(f"{self._prefix}{version}")
                if entry is None:
                    break
                if len(self._maps) == version:
                    self._maps.append(decode_record(entry.value, RoutingMap))
            if through_tick is not None:
                self._loaded_through_tick = through_tick
