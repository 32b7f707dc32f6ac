"""A table's immutable, consecutively numbered routing maps in the coordinator, as one gateway caches them.

A retry needs the exact map of its batch, but only for as long as the batch's record lasts. A scan needs only a superset
of the shards that a key was ever routed to. So old maps are retired into one summary of bounded size. A retired map's
own key is deleted only if no unfinished batch uses it: ticks follow a clock, and say nothing about those records.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence

import msgspec
import numpy as np

from draftmark.catalog.schema import TableSchema
from draftmark.coordinator.base import MAX_TRANSACTION_KEY_COUNT, Coordinator
from draftmark.coordinator.records import decode_record, encode_record
from draftmark.coordinator.table_records import ROUTING_PREFIX, get_retired_key
from draftmark.ingest.hashing import SLOT_COUNT
from draftmark.ingest.routing import RoutingMap
from draftmark.storage.shard_state import BATCH_RETENTION_US, HOUR_US

REUSABLE_VERSION_COUNT = 16  # A gateway selects one of the newest versions,
RESELECTION_INTERVAL_S = 3600.0  # and at least this often.
RETIREMENT_AGE_US = BATCH_RETENTION_US + 2 * HOUR_US
_MAX_SHARD_LIST_COUNT = 16
_SKIPPED_VERSION_COUNT = 1_000_000  # Far more than are ever unretired.
_ALL_SLOTS = np.arange(SLOT_COUNT, dtype=np.uint16)


LaggingShards = Mapping[int, int | None] | None
FetchUsedVersions = Callable[[], Awaitable[set[int]]]


class _StoredMap(RoutingMap, frozen=True):
    created_tick: int = 0  # 0 if it is unknown.


class RetiredMaps(msgspec.Struct, frozen=True):
    """Together with the later versions, it covers every shard to which a version before `version_count` routes."""

    version_count: int = 0
    home_shard_ids: tuple[int, ...] = ()  # The shards of version 0.
    plain_maps: tuple[RoutingMap, ...] = ()  # One per list of shards, without exclusions and spreads.
    scattered_slots: bytes = bytes(SLOT_COUNT // 8)  # A bitmap of the slots that can be on any shard.
    has_unknown_homes: bool = False  # Version 0 may be lost, so `home_shard_ids` may have later shards too.

    def add_maps(self, maps: Sequence[RoutingMap], later_map: RoutingMap) -> "RetiredMaps":
        plain_maps = list(map(RoutingMap, dict.fromkeys(each.shard_ids for each in (*self.plain_maps, *maps))))
        kept_maps = plain_maps[-_MAX_SHARD_LIST_COUNT:]
        kept_shards = np.stack([each.find_default_shards(_ALL_SLOTS) for each in kept_maps])
        is_scattered = self._unpack_scattered_slots()
        for routing_map in (*plain_maps[:-_MAX_SHARD_LIST_COUNT], *maps):
            is_scattered |= (routing_map.find_default_shards(_ALL_SLOTS) != kept_shards).all(axis=0)
            for slot in routing_map.spread_slots:
                if not set(routing_map.get_spread_shards(slot)) <= set(later_map.get_spread_shards(slot)):
                    is_scattered[slot] = True
        return RetiredMaps(
            self.version_count + len(maps),
            self.home_shard_ids or maps[0].shard_ids,
            tuple(kept_maps),
            np.packbits(is_scattered).tobytes(),
        )

    def has_scattered_slot(self, slots: np.ndarray) -> bool:
        return bool(self._unpack_scattered_slots()[slots].any())

    def _unpack_scattered_slots(self) -> np.ndarray:
        return np.unpackbits(np.frombuffer(self.scattered_slots, np.uint8)).view(bool)


async def has_unrecorded_files(coordinator: Coordinator, schema: TableSchema) -> bool:
    """Return whether the table may have rows of version 0.2.0, whose maps have no tick and whose file keys expired."""
    if schema.has_complete_keys or schema.truncated_tick:
        return False
    if schema.origin:
        return True  # A backup of 0.3.0 does not tell.
    key = f"{ROUTING_PREFIX}{schema.table_id}/0"
    if await coordinator.read_entry(key) is None:  # Version 0.3.0 retired that map too.
        return await coordinator.read_entry(get_retired_key(schema.table_id)) is not None
    return await _is_map_without_tick(coordinator, key)


async def _is_map_without_tick(coordinator: Coordinator, key: str) -> bool:
    entry = await coordinator.read_entry(key)
    return entry is not None and "created_tick" not in decode_record(entry.value, dict[str, object])


def retire_lost_maps(values: Mapping[str, bytes], table_id: str, shard_ids: tuple[int, ...]) -> RetiredMaps:
    """Return a summary that also covers any later versions than those in `values`, so that none is assigned again."""
    retired = decode_record(values.get(get_retired_key(table_id), b"{}"), RetiredMaps)
    first_map = values.get(f"{ROUTING_PREFIX}{table_id}/0")
    return RetiredMaps(
        retired.version_count + _SKIPPED_VERSION_COUNT,
        retired.home_shard_ids or (decode_record(first_map, RoutingMap).shard_ids if first_map else shard_ids),
        (RoutingMap(shard_ids),),
        b"\xff" * (SLOT_COUNT // 8),
        retired.has_unknown_homes or not (retired.home_shard_ids or first_map),
    )


async def plan_home_recovery(coordinator: Coordinator, table_id: str, keyed_shard_ids: list[int]) -> dict[str, bytes]:
    """Return the writes that end unknown `home_shard_ids` at the last shard that has primary keys of the table.

    Under a jump hash, omitting the last shards moves only their own slots. So every stored key keeps its shard.
    """
    entry = await coordinator.read_entry(key := get_retired_key(table_id))
    if entry is None or not (retired := decode_record(entry.value, RetiredMaps)).has_unknown_homes:
        return {}
    last_id = max(keyed_shard_ids or retired.home_shard_ids)
    shard_ids = tuple(each for each in retired.home_shard_ids if each <= last_id)
    return {key: encode_record(msgspec.structs.replace(retired, home_shard_ids=shard_ids, has_unknown_homes=False))}


class RoutingHistory:
    def __init__(self, coordinator: Coordinator, table_id: str) -> None:
        self.maps: dict[int, RoutingMap] = {}  # By ascending version, without the retired ones.
        self.version_count = 0
        self._coordinator = coordinator
        self._prefix = f"{ROUTING_PREFIX}{table_id}/"
        self._retired_key = get_retired_key(table_id)
        self._retired = RetiredMaps()
        self._retired_revision = 0
        self._created_ticks: dict[int, int] = {}
        self._loaded_at_s: dict[int, float] = {}
        self._lock = asyncio.Lock()
        self._loaded_through_tick = -1
        self._loaded_partial_view: tuple[int, LaggingShards] = (-1, None)

    @property
    def home_shard_ids(self) -> tuple[int, ...]:
        return self._retired.home_shard_ids or self.maps[0].shard_ids

    @property
    def newest_map(self) -> RoutingMap:
        return self.maps.get(self.version_count - 1) or RoutingMap(())

    @property
    def newest_tick(self) -> int:
        return self._created_ticks.get(self.version_count - 1, 0)

    def find_shards(self, slots: np.ndarray) -> set[int]:
        maps = (*self._retired.plain_maps, *self.maps.values())
        all_shard_ids = set[int]().union(*(routing_map.shard_ids for routing_map in maps))
        if self._retired.has_scattered_slot(slots):
            return all_shard_ids
        size = self.newest_map.max_group_size
        groups = {shard_id // size for routing_map in maps for shard_id in routing_map.find_shards(slots)}
        return {shard_id for shard_id in all_shard_ids if shard_id // size in groups}

    async def load_maps(self, through_tick: int | None = None, lagging_shards: LaggingShards = None) -> None:
        """Load the maps that can have routed rows stamped up to `through_tick`, or up to now.

        A map is committed before any row is routed by it, so one read after a tick has closed covers that tick. But
        `lagging_shards` have not closed it, so that read serves only queries that omit the same rows of them.
        """

        def is_loaded() -> bool:
            partial_tick, omitted_shards = self._loaded_partial_view
            loaded_tick = max(self._loaded_through_tick, partial_tick if lagging_shards == omitted_shards else -1)
            return through_tick is not None and through_tick <= loaded_tick

        if is_loaded():
            return
        async with self._lock:
            if not is_loaded():
                await self._read_new_records()
                if lagging_shards:
                    self._loaded_partial_view = (through_tick or 0, lagging_shards)
                else:
                    self._loaded_through_tick = max(self._loaded_through_tick, through_tick or 0)

    async def add_map(self, routing_map: RoutingMap, tick: int) -> int | None:
        """Return the version of `routing_map`, or None if another gateway has changed the history since the load."""
        async with self._lock:
            # Reusing an equal map keeps an intermittent fault from adding versions.
            for version in list(self.maps)[-REUSABLE_VERSION_COUNT:]:
                if self.maps[version] == routing_map:
                    return version
            key = f"{self._prefix}{self.version_count}"
            stored = _StoredMap(**msgspec.structs.asdict(routing_map), created_tick=tick)
            expected = {key: 0, self._retired_key: self._retired_revision}  # A retired version is absent too.
            if await self._coordinator.commit_transaction(expected, {key: encode_record(stored)}) is None:
                return None
            self._append_map(stored)
            return self.version_count - 1

    async def read_retired_map(self, version: int) -> RoutingMap | None:
        entry = await self._coordinator.read_entry(f"{self._prefix}{version}")
        return decode_record(entry.value, RoutingMap) if entry else None

    async def retire_maps(
        self, tick: int, min_loaded_s: float = 0.0, fetch_used_versions: FetchUsedVersions | None = None
    ) -> None:
        """Retire versions that no gateway could select for RETIREMENT_AGE_US, as many as fit in one transaction.

        This process must also have known that for `min_loaded_s` of its monotonic clock.
        """
        old_versions = [
            key
            for key, created in self._created_ticks.items()
            if 0 < created <= tick - RETIREMENT_AGE_US and self._loaded_at_s[key] <= time.monotonic() - min_loaded_s
        ]
        max_version = max(old_versions, default=0) - REUSABLE_VERSION_COUNT
        versions = [version for version in self.maps if version <= max_version][: MAX_TRANSACTION_KEY_COUNT - 1]
        if not versions:
            return
        expected = {self._retired_key: self._retired_revision}
        retired = await asyncio.to_thread(self._retired.add_maps, [self.maps[key] for key in versions], self.newest_map)
        used_versions = await fetch_used_versions() if fetch_used_versions else set()
        if 0 in versions and await _is_map_without_tick(self._coordinator, f"{self._prefix}0"):
            used_versions = used_versions | {0}  # `has_unrecorded_files` reads it.
        writes = dict.fromkeys(f"{self._prefix}{version}" for version in versions if version not in used_versions)
        await self._coordinator.commit_transaction(expected, {**writes, self._retired_key: encode_record(retired)})

    async def _read_new_records(self) -> None:
        """The summary is read last: it tells whether the first absent version is retired or does not exist yet."""
        while True:
            while entry := await self._coordinator.read_entry(f"{self._prefix}{self.version_count}"):
                self._append_map(decode_record(entry.value, _StoredMap))
            entry = await self._coordinator.read_entry(self._retired_key)
            if entry is None or entry.revision == self._retired_revision:
                break
            self._retired, self._retired_revision = decode_record(entry.value, RetiredMaps), entry.revision
            self.version_count = max(self.version_count, self._retired.version_count)
        # Only now are the later versions loaded on which the summary relies.
        for version in [version for version in self.maps if version < self._retired.version_count]:
            del self.maps[version], self._created_ticks[version], self._loaded_at_s[version]

    def _append_map(self, stored: _StoredMap) -> None:
        self.maps[self.version_count] = RoutingMap(*(getattr(stored, name) for name in RoutingMap.__struct_fields__))
        self._created_ticks[self.version_count] = stored.created_tick
        self._loaded_at_s[self.version_count] = time.monotonic()
        self.version_count += 1
