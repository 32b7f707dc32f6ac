"""A small batch with placement 'key' reaches a bounded number of shards, and reads and retries still find its rows."""

import asyncio

import numpy as np
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest import routing_maps
from draftmark.ingest.hashing import SLOT_COUNT
from draftmark.ingest.routing import Router, RoutingMap, find_group_size
from draftmark.storage.commands import AppendRows, decode_entry
from tests.store.helpers import SCHEMA, generate_rows, normalize_rows, open_cluster, wait_until

SHARD_COUNT, BATCH_ROW_COUNT = 70, 300


@pytest.mark.parametrize("shard_count", [16, 17, 130, 1000, 4096])
@pytest.mark.parametrize(("row_count", "max_piece_count"), [(10, 10), (1000, 16), (65_536, 256)])
def test_pieces_of_a_chunk_do_not_grow_with_the_shards(shard_count, row_count, max_piece_count):
    group_size = find_group_size(row_count, shard_count)
    routing_map = RoutingMap(tuple(range(shard_count)), (0, 1, 9), max_group_size=group_size)
    slots = np.random.default_rng(0).integers(SLOT_COUNT, size=row_count, dtype=np.uint16)
    router, own_shard_ids = Router(routing_map), routing_map.find_default_shards(slots)
    routes = np.array([router.route_rows(slots, bytes([turn]) * 16) for turn in range(group_size)])
    assert max(len(np.unique(route)) for route in routes) <= max_piece_count
    assert (routes // group_size == own_shard_ids // group_size).all()
    assert not np.isin(routes, routing_map.excluded_shard_ids).any()
    assert np.isin(own_shard_ids, routes).all()  # Over the turns, every shard gets rows.


def test_large_chunks_and_earlier_maps_keep_each_key_on_its_shard():
    slots = np.random.default_rng(1).integers(SLOT_COUNT, size=256 * 100, dtype=np.uint16)
    for max_group_size, own_slots in ((8, slots), (1, slots[:1000])):
        routing_map = RoutingMap(tuple(range(100)), max_group_size=max_group_size)
        route = Router(routing_map).route_rows(own_slots, bytes(16))
        assert np.array_equal(route, routing_map.find_default_shards(own_slots))


async def write_batches(writer, first_index, batch_count):
    for index in range(first_index, first_index + batch_count):
        await writer.write_batch(SCHEMA, generate_rows(index * BATCH_ROW_COUNT, BATCH_ROW_COUNT), f"batch-{index}")


def test_sustained_small_batches_use_few_shards_and_reads_of_a_key_find_them(tmp_path, monkeypatch):
    monkeypatch.setattr(routing_maps, "GROUP_TURN_S", 0)

    async def scenario():
        async with open_cluster(tmp_path, SHARD_COUNT) as cluster:
            writer, reader = await cluster.start_writer(), await cluster.start_writer()
            await write_batches(writer, 0, routing_maps.GROUPING_BATCH_COUNT - 1)
            assert len(await reader.find_shards(SCHEMA, ["lane-150"])) == 1
            await write_batches(writer, 100, 1)
            await wait_until(lambda: writer._routing_maps[SCHEMA.table_id]._update.done())
            for index in range(101, 110):
                row_counts = np.array(cluster.count_shard_rows())
                await write_batches(writer, index, 1)
                assert 1 < np.count_nonzero(cluster.count_shard_rows() - row_counts) <= 16
            await cluster.write_shard(SHARD_COUNT)
            await write_batches(await cluster.start_writer(), 110, 1)  # It adds a map, and has seen one batch.
            cluster.close_tick()
            assert len(await reader.find_shards(SCHEMA, ["lane-150"], cluster.tick)) <= 16
            for shard_id, store in cluster.stores.items():
                for lane in normalize_rows(store.read_rows(SCHEMA, 0, cluster.tick))["lane"].unique().to_pylist():
                    assert shard_id in await reader.find_shards(SCHEMA, [lane], cluster.tick)

    asyncio.run(scenario())


def test_another_gateway_completes_a_partly_stored_batch_on_the_same_shards(tmp_path, monkeypatch):
    monkeypatch.setattr(routing_maps, "GROUPING_BATCH_COUNT", 1)

    async def scenario():
        async def refuse_rows_of_low_shards(request):
            if request.shard_id < 32 and any(isinstance(each, AppendRows) for each in decode_entry(request.entry)):
                raise DraftmarkError(ErrorCode.INTERNAL, "injected")
            return cluster.deliver_request(request)

        async with open_cluster(tmp_path, SHARD_COUNT) as cluster:
            writers, rows = [await cluster.start_writer() for _ in range(2)], generate_rows(0, BATCH_ROW_COUNT)
            for turn, writer in enumerate(writers):
                maps = writer._get_routing_maps(SCHEMA)
                maps._turn_byte, maps._turn_end_s = bytes([turn]), float("inf")
            cluster.intercept_call = refuse_rows_of_low_shards
            with pytest.raises(DraftmarkError, match="injected"):
                await writers[0].write_batch(SCHEMA, rows, "key")
            await wait_until(lambda: any(cluster.count_shard_rows()))
            cluster.intercept_call = None
            await writers[1].write_batch(SCHEMA, rows, "key")
            assert cluster.read_rows() == normalize_rows([rows])
            assert np.count_nonzero(cluster.count_shard_rows()) <= 16

    asyncio.run(scenario())
