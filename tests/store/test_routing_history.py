import asyncio

import numpy as np
import pytest

from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.coordinator.records import TICK_KEY, encode_record, get_table_key
from draftmark.coordinator.table_records import ROUTING_PREFIX, WIDENINGS_PREFIX, delete_table_records
from draftmark.errors import DraftmarkError
from draftmark.ingest.hashing import SLOT_COUNT
from draftmark.ingest.routing import RoutingMap
from draftmark.ingest.routing_history import REUSABLE_VERSION_COUNT, RoutingHistory
from draftmark.ingest.routing_maps import MAX_UNPACED_VERSION_COUNT, RoutingMaps
from draftmark.storage.shard_state import HOUR_US
from tests.replication.local_cluster import SCHEMA, with_cluster


def create_hourly_maps(hour_count, hours_per_added_shard):
    random = np.random.default_rng(1)
    for hour in range(hour_count):
        shard_ids = tuple(range(50 + hour // hours_per_added_shard))
        spreads = {slot: tuple(sorted(random.choice(50, 3, replace=False).tolist())) for slot in (hour, hour + 1)}
        yield RoutingMap(shard_ids, (7,) if hour == 3 else (), {**spreads, 999: (1, 2)})


@pytest.mark.parametrize(("hours_per_added_shard", "min_pruned_share"), [(50, 0.7), (2, 0.3)])
def test_history_is_bounded_and_still_finds_every_shard_of_a_key(hours_per_added_shard, min_pruned_share):
    maps = list(create_hourly_maps(100, hours_per_added_shard))

    async def run():
        coordinator = MemoryCoordinator()
        writer, idle, late = (RoutingHistory(coordinator, "t") for _ in range(3))
        await coordinator.commit_transaction({}, {"routing/t/0": encode_record(maps[0])})  # Without a tick.
        await idle.load_maps()
        for hour, routing_map in enumerate(maps):
            await writer.load_maps()
            assert await writer.add_map(routing_map, hour * HOUR_US) == hour
            await writer.retire_maps(hour * HOUR_US)
            keys = await coordinator.list_keys(ROUTING_PREFIX)
            keys.remove("routing/t/0")  # It stays, as the sign that version 0.2.0 wrote to the table.
            assert len(keys) <= 28 + REUSABLE_VERSION_COUNT
        assert await idle.add_map(RoutingMap((0,)), 1) is None
        for history in (writer, idle, late):
            await history.load_maps()
            assert history.home_shard_ids == maps[0].shard_ids
            assert list(history.maps.items())[-26:] == list(enumerate(maps))[-26:]
        pruned = []
        for slot in np.arange(0, 1000, 3, dtype=np.uint16).reshape(-1, 1):
            found = late.find_shards(slot)
            assert found == idle.find_shards(slot) == writer.find_shards(slot)
            assert found >= set().union(*(routing_map.find_shards(slot) for routing_map in maps))
            pruned.append(len(found) < 10)
        assert np.mean(pruned) > min_pruned_share
        with pytest.raises(DraftmarkError, match="routing map 5, which has expired"):
            await RoutingMaps(coordinator, "t").load_router(5)

    asyncio.run(run())


def test_balancing_is_paced_once_there_are_many_versions():
    async def run():
        coordinator, shard_sets = MemoryCoordinator(), (tuple(range(8)), ())

        async def select_for_hot_slot(slot, tick):
            await coordinator.commit_transaction({}, {TICK_KEY: encode_record(tick)})
            maps = RoutingMaps(coordinator, "t")
            maps.observe_traffic(np.full(10_000, slot, np.uint16))
            return await maps.select_version(shard_sets)

        versions = [await select_for_hot_slot(slot, HOUR_US) for slot in range(100)]
        assert max(versions) == MAX_UNPACED_VERSION_COUNT - 1
        assert await select_for_hot_slot(SLOT_COUNT - 1, 2 * HOUR_US) == MAX_UNPACED_VERSION_COUNT

    asyncio.run(run())


@with_cluster
async def test_only_the_records_of_dropped_tables_are_deleted(cluster):
    kept = [f"{ROUTING_PREFIX}{SCHEMA.table_id}/0", f"{WIDENINGS_PREFIX}{SCHEMA.table_id}/count"]
    orphaned = [f"{WIDENINGS_PREFIX}dropped/count", *(f"{ROUTING_PREFIX}empty/{version}" for version in range(200))]
    await cluster.coordinator.commit_transaction({}, {get_table_key(SCHEMA.name): encode_record(SCHEMA)})
    for key in kept + orphaned:
        await cluster.coordinator.commit_transaction({}, {key: b"1"})
    await delete_table_records(cluster.coordinator, {"dropped", "empty"})
    assert await cluster.coordinator.list_keys("") == [get_table_key(SCHEMA.name), *kept]


def test_a_gateway_that_lacks_the_newest_shard_can_balance_a_map_that_uses_it():
    async def run_scenario():
        coordinator, versions = MemoryCoordinator(), []
        for shard_ids in ((0, 1, 2, 3), (0, 1, 2)):
            maps = RoutingMaps(coordinator, "t")
            maps.observe_traffic(np.zeros(10_000, np.uint16))
            versions.append(await maps.select_version((shard_ids, ())))
        assert versions == [0, 0]

    asyncio.run(run_scenario())
