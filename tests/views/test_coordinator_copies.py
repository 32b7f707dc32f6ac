import asyncio
from contextlib import closing

import pytest
from msgspec.structs import replace

from draftmark.coordinator.base import VersionedValue
from draftmark.coordinator.database import EntryDatabase
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.coordinator.records import EpochRecord, encode_record, get_epoch_key
from draftmark.coordinator.topology import Topology
from draftmark.errors import DraftmarkError
from draftmark.node.coordinator_copy import ShardRecordFile, read_shard_records, read_versioned_copy
from draftmark.node.data_directory import DataDirectory
from tests.views.harness import run_scenario, wait_until


def test_gateway_neither_acknowledges_nor_uses_a_write_until_two_of_three_nodes_have_it(tmp_path):
    async def scenario(cluster):
        coordinator = cluster.context.coordinator
        paths = [DataDirectory(cluster.directory / node_id).coordinator_copy_path for node_id in cluster.node_ids]
        await cluster.stop_nodes(*cluster.node_ids[1:])
        with pytest.raises(DraftmarkError, match=r"took effect, but only \d of 2 required nodes"):
            await coordinator.commit_transaction({}, {"future_feature/key": b"1"})
        with pytest.raises(DraftmarkError, match="of 2 required nodes"):
            await coordinator.read_entry("future_feature/key")
        paths[1].write_bytes(b"corrupt" * 1000)
        cluster.start_node(cluster.node_ids[1])
        entry = await wait_until(lambda: coordinator.read_entry("future_feature/key"))
        await cluster.stop_nodes(*cluster.node_ids[:2])
        for path in paths[:2]:
            with closing(EntryDatabase(path)) as database:
                assert database.read_snapshot()["future_feature/key"] == entry

    run_scenario(tmp_path, scenario)


def test_damaged_log_of_a_killed_node_does_not_turn_its_copy_into_an_earlier_one(tmp_path, monkeypatch):
    async def scenario(cluster):
        for value in (b"first value", b"second value"):
            await cluster.context.coordinator.commit_transaction({}, {"future_feature/key": value})
        copy_path = DataDirectory(cluster.directory / "node-0").coordinator_copy_path
        for path in copy_path.parent.glob(f"{copy_path.name}*"):
            (tmp_path / path.name).write_bytes(path.read_bytes().replace(b"second value", b"second valud"))
        assert not read_versioned_copy(tmp_path / copy_path.name)[0]

    monkeypatch.setattr("draftmark.coordinator.copies.CopyClient.run_refreshes", lambda _: asyncio.Event().wait())
    run_scenario(tmp_path, scenario, node_count=1)


def test_replica_observes_an_election_at_once_and_new_voters_once_they_are_on_disk(tmp_path):
    async def run():
        coordinator, previous = MemoryCoordinator(), EpochRecord(0, 1, "a", ("a", "b", "c"))
        topology, moved = Topology(coordinator), replace(previous, members=("a", "b", "d"))
        await coordinator.commit_transaction({}, {get_epoch_key(0): encode_record(moved)})
        await topology.refresh()
        file = ShardRecordFile(tmp_path / "records", topology, b"cluster")
        assert file.can_observe(previous, replace(previous, epoch=2)) and not file.can_observe(previous, moved)
        await file.store_records([0])
        assert ShardRecordFile(tmp_path / "records", topology, b"cluster").can_observe(previous, moved)

    asyncio.run(run())


def test_shard_records_with_a_flipped_bit_are_not_read(tmp_path):
    async def store_records():
        topology = Topology(MemoryCoordinator({get_epoch_key(0): VersionedValue(encode_record(EpochRecord(0)), 1)}))
        await topology.refresh()
        await ShardRecordFile(path, topology, b"cluster").store_records([0])

    path = tmp_path / "records"
    asyncio.run(store_records())
    content, expected = path.read_bytes(), read_shard_records(path)
    for bit_index in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content) ^ 1 << bit_index).to_bytes(len(content)))
        assert expected and read_shard_records(path) in (None, expected)
