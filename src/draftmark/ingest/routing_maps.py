"""Selects the routing map for a table's new batches, and adapts it to the shards and the traffic."""

import asyncio
import logging
import secrets
import statistics
import time
from collections import deque
from functools import lru_cache

import numpy as np

from draftmark.coordinator.base import Coordinator
from draftmark.coordinator.records import TICK_KEY, decode_record
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.hashing import SLOT_COUNT
from draftmark.ingest.routing import Router, RoutingMap, add_slot_counts, balance_map, find_group_size
from draftmark.ingest.routing_history import RESELECTION_INTERVAL_S, FetchUsedVersions, LaggingShards, RoutingHistory
from draftmark.storage.commands import BATCH_ID_BYTES

logger = logging.getLogger(__name__)

MIN_SAMPLE_ROWS_PER_SHARD = 200  # Sampling noise is then 7% of a shard's load.
MAX_ROWS_BETWEEN_BALANCING = 8_000_000
TRAFFIC_WINDOW_ROW_COUNT = 32_000_000
UPDATE_WAIT_S = 1.0  # A batch waits this long for a better map before it uses the current one.
UPDATE_RETRY_S = 2.0
# Past this many unretired versions, balancing adds at most one per interval.
MAX_UNPACED_VERSION_COUNT = 64
PACED_BALANCING_INTERVAL_US = 900_000_000
# Larger groups widen every later read of one key, so most of this many recent batches must need them.
GROUPING_BATCH_COUNT = 32
GROUP_TURN_S = 2.0  # For this long, a gateway's batches use the same shard of each group, so that they share messages.

ShardSets = tuple[tuple[int, ...], tuple[int, ...]]  # All shard ids, and the excluded ones.


class RoutingMaps:
    def __init__(
        self,
        coordinator: Coordinator,
        table_id: str,
        fetch_used_versions: FetchUsedVersions | None = None,
        is_fixed: bool = False,
    ) -> None:
        """Without `fetch_used_versions`, it retires no map. With `is_fixed`, each slot keeps its first shard."""
        self._is_fixed = is_fixed
        self._fetch_used_versions = fetch_used_versions
        self._coordinator = coordinator
        self._table_id = table_id
        self._history = history = RoutingHistory(coordinator, table_id)
        self._selected_at_s = 0.0
        self._current_version: int | None = None
        self._update: asyncio.Task[None] | None = None
        self._next_update_s = 0.0
        self._slot_row_counts = np.zeros(SLOT_COUNT, np.int64)
        self._window_row_count = 0
        self._unbalanced_row_count = 0  # Rows observed since the last balancing.
        self._batch_row_counts = deque[int](maxlen=GROUPING_BATCH_COUNT)
        self._turn_byte, self._turn_end_s = b"", 0.0
        self._get_router = lru_cache(maxsize=4)(lambda version: Router(history.maps[version]))

    @property
    def home_shard_ids(self) -> tuple[int, ...]:
        """The fixed slot table for batch keys: the shards of version 0. Valid once `select_version` has returned."""
        return self._history.home_shard_ids

    def find_home_shard(self, batch_key: bytes) -> int:
        return self.home_shard_ids[int.from_bytes(batch_key[8:], "little") % len(self.home_shard_ids)]

    def create_batch_id(self) -> bytes:
        """Return random bytes, of which the first selects the shard of each group in `Router.route_rows`."""
        if time.monotonic() >= self._turn_end_s:
            self._turn_byte, self._turn_end_s = secrets.token_bytes(1), time.monotonic() + GROUP_TURN_S
        return self._turn_byte + secrets.token_bytes(BATCH_ID_BYTES - 1)

    def observe_traffic(self, slots: np.ndarray) -> None:
        self._batch_row_counts.append(len(slots))
        add_slot_counts(self._slot_row_counts, slots)
        self._window_row_count += len(slots)
        self._unbalanced_row_count += len(slots)
        if self._window_row_count > TRAFFIC_WINDOW_ROW_COUNT:
            self._slot_row_counts >>= 1
            self._window_row_count >>= 1

    async def select_version(self, shard_sets: ShardSets) -> int:
        """Return the version for a new batch. Only a table's first batch needs the coordinator to be available."""
        if self._current_version not in self._history.maps:
            self._current_version = None
        has_started = self._needs_update(shard_sets) and (self._update is None or self._update.done())
        if has_started:
            self._update = asyncio.create_task(self._update_map(shard_sets))
        if self._update is not None and (has_started or self._current_version is None):
            await asyncio.wait([self._update], timeout=None if self._current_version is None else UPDATE_WAIT_S)
        if self._current_version is None:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "the table's routing map cannot be read from the coordinator")
        return self._current_version

    async def list_versions(self) -> list[int]:
        """Return those that are not retired."""
        await self._history.load_maps()
        return list(self._history.maps)

    async def load_router(self, version: int) -> Router:
        if version >= self._history.version_count:
            await self._history.load_maps()
        if version >= self._history.version_count:
            raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, f"routing map {version} is absent: the table was dropped")
        if version not in self._history.maps:
            if retired_map := await self._history.read_retired_map(version):
                return Router(retired_map)
            message = f"the batch cannot be completed: its first attempt used routing map {version}, which has expired"
            raise DraftmarkError(ErrorCode.IDEMPOTENCY_CONFLICT, message)
        return self._get_router(version)

    async def find_shards(
        self, slots: np.ndarray, through_tick: int | None, lagging_shards: LaggingShards = None
    ) -> set[int]:
        """Return the shards that can hold rows of `slots` stamped up to `through_tick`, or now."""
        await self._history.load_maps(through_tick, lagging_shards)
        return self._history.find_shards(slots)

    def _find_needed_group_size(self, shard_count: int) -> int:
        if len(self._batch_row_counts) < GROUPING_BATCH_COUNT:
            return 1
        return statistics.median_low(find_group_size(row_count, shard_count) for row_count in self._batch_row_counts)

    def _needs_update(self, shard_sets: ShardSets) -> bool:
        if self._current_version is None:
            return True
        current = self._history.maps[self._current_version]
        is_outdated = not self._is_fixed and (current.shard_ids, current.excluded_shard_ids) != shard_sets
        is_outdated |= time.monotonic() - self._selected_at_s > RESELECTION_INTERVAL_S
        is_outdated |= self._find_needed_group_size(len(current.shard_ids)) > current.max_group_size
        # Balance each time that the sample doubles, then at fixed intervals.
        required_count = min(self._window_row_count // 2, MAX_ROWS_BETWEEN_BALANCING)
        has_sample = self._unbalanced_row_count >= max(required_count, MIN_SAMPLE_ROWS_PER_SHARD * len(shard_sets[0]))
        return (is_outdated or has_sample) and time.monotonic() >= self._next_update_s

    async def _update_map(self, shard_sets: ShardSets) -> None:
        try:
            while not await self._try_update_map(shard_sets):
                pass
        except DraftmarkError as error:
            logger.warning("cannot update the routing map of table %s: %s", self._table_id, error)
            self._next_update_s = time.monotonic() + UPDATE_RETRY_S

    async def _try_update_map(self, shard_sets: ShardSets) -> bool:
        history = self._history
        await history.load_maps()
        tick_entry = await self._coordinator.read_entry(TICK_KEY)
        tick = decode_record(tick_entry.value, int) if tick_entry else 0
        # The newest map can spread slots over a shard that is not in this process's topology yet.
        shard_ids = tuple(sorted({*shard_sets[0], *history.newest_map.shard_ids}))
        group_size = max(history.newest_map.max_group_size, self._find_needed_group_size(len(shard_ids)))
        routing_map = RoutingMap(shard_ids, shard_sets[1], history.newest_map.spread_slots, group_size)
        if self._is_fixed:
            routing_map = RoutingMap(history.home_shard_ids if history.version_count else shard_ids)
        elif self._window_row_count >= MIN_SAMPLE_ROWS_PER_SHARD * len(routing_map.shard_ids):
            self._unbalanced_row_count = 0
            is_due = tick - history.newest_tick >= PACED_BALANCING_INTERVAL_US
            if is_due or len(history.maps) < MAX_UNPACED_VERSION_COUNT:
                routing_map = await asyncio.to_thread(balance_map, routing_map, self._slot_row_counts.copy())
        if (version := await history.add_map(routing_map, tick)) is None:
            return False
        self._current_version, self._selected_at_s = version, time.monotonic()
        if self._fetch_used_versions is not None:
            await history.retire_maps(tick, 2 * RESELECTION_INTERVAL_S, self._fetch_used_versions)
        return True
