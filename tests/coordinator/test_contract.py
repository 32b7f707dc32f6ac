"""The behaviour that every Coordinator implementation must have."""

import asyncio
from contextlib import aclosing, nullcontext

import pytest

from draftmark.coordinator import records
from draftmark.coordinator.base import MAX_TRANSACTION_BYTES, MAX_TRANSACTION_KEY_COUNT, VersionedValue
from draftmark.coordinator.etcd import EtcdCoordinator
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.coordinator.topology import Topology
from draftmark.errors import DraftmarkError, ErrorCode
from tests.coordinator.servers import run_coordinator_servers
from tests.waiting import wait_until


@pytest.fixture(scope="module", params=["memory", "embedded", "etcd"])
def connect(request, tmp_path_factory):
    if request.param == "memory":
        yield lambda: nullcontext(MemoryCoordinator())
    else:
        with run_coordinator_servers(tmp_path_factory.mktemp(request.param), request.param) as servers:
            yield servers.connect


def run_with_coordinator(test):
    def run_test(connect):
        async def connect_and_run():
            async with connect() as coordinator, asyncio.timeout(120):
                await test(coordinator)

        asyncio.run(connect_and_run())

    return run_test


@run_with_coordinator
async def test_key_listing_and_member_health(coordinator):
    await coordinator.commit_transaction({}, {"listed/a": b"1", "listed/b": b"", "listed": b"2"})
    assert sorted(await coordinator.list_keys("listed/")) == ["listed/a", "listed/b"]
    health = await coordinator.check_members()
    assert not health.unreachable_members and not health.alarms
    assert isinstance(coordinator, EtcdCoordinator) or not health.defective_versions  # The installed etcd may be one.


@run_with_coordinator
async def test_compare_and_swap(coordinator):
    assert await coordinator.read_entry("cas") is None
    first = await coordinator.commit_transaction({"cas": 0}, {"cas": b"\x00\xff"})
    assert await coordinator.read_entry("cas") == VersionedValue(b"\x00\xff", first)
    assert await coordinator.commit_transaction({"cas": 0}, {"cas": b"lost"}) is None
    second = await coordinator.commit_transaction({"cas": first}, {"cas": b""})
    assert second > first
    assert await coordinator.read_entry("cas") == VersionedValue(b"", second)
    assert await coordinator.commit_transaction({"cas": first}, {"cas": None}) is None
    assert await coordinator.commit_transaction({"cas": second}, {"cas": None}) > second
    assert await coordinator.read_entry("cas") is None
    assert await coordinator.commit_transaction({"cas": 0}, {}) is not None


@run_with_coordinator
async def test_transaction_is_atomic(coordinator):
    revision = await coordinator.commit_transaction({}, {"atomic/a": b"1", "atomic/é": b"2", "atomic0": b"outside"})
    assert await coordinator.commit_transaction({"atomic/a": revision, "atomic/é": 0}, {"atomic/a": None}) is None
    expected = {"atomic/a": VersionedValue(b"1", revision), "atomic/é": VersionedValue(b"2", revision)}
    assert await coordinator.read_prefix("atomic/") == expected


@run_with_coordinator
async def test_concurrent_increments_are_not_lost(coordinator):
    async def increment_counter():
        while True:
            value, revision = await coordinator.read_entry("counter") or (b"0", 0)
            if await coordinator.commit_transaction({"counter": revision}, {"counter": b"%d" % (int(value) + 1)}):
                return

    await asyncio.gather(*(increment_counter() for _ in range(12)))
    assert (await coordinator.read_entry("counter")).value == b"12"


@run_with_coordinator
async def test_transaction_limits(coordinator):
    keys = [f"limit/{index}" for index in range(MAX_TRANSACTION_KEY_COUNT)]
    assert await coordinator.commit_transaction(dict.fromkeys(keys, 0), dict.fromkeys(keys, b"x"))
    assert await coordinator.commit_transaction({}, {"big": bytes(MAX_TRANSACTION_BYTES - 3)})
    for writes in (dict.fromkeys([*keys, "extra"], b"x"), {"big": bytes(MAX_TRANSACTION_BYTES)}):
        with pytest.raises(DraftmarkError) as caught:
            await coordinator.commit_transaction({}, writes)
        assert caught.value.code == ErrorCode.LIMIT_EXCEEDED


@run_with_coordinator
async def test_incremental_read_equals_a_full_read(coordinator):
    snapshot = await coordinator.read_prefix("delta/")
    for writes in (
        {"delta/a": b"1", "delta/b": b"1"},
        {"elsewhere": b"1"},
        {"delta/a": b"2"},
        {"delta/b": None, "delta/c": b"3"},
        {"delta/a": None, "delta/c": None},
    ):
        revision = await coordinator.commit_transaction({}, writes)
        snapshot = await coordinator.read_prefix("delta/", snapshot)
        assert snapshot == await coordinator.read_prefix("delta/")
        assert snapshot.revision == revision


@run_with_coordinator
async def test_majority_read_waits_for_a_revision(coordinator):
    assert set(await coordinator.read_majority("floor")) == {None}
    for index in range(10):
        revision = await coordinator.commit_transaction({}, {"floor": b"%d" % index})
        assert set(await coordinator.read_majority("floor", revision)) == {VersionedValue(b"%d" % index, revision)}
    with pytest.raises(DraftmarkError) as caught:
        await coordinator.read_majority("floor", revision + 1)
    assert caught.value.code == ErrorCode.UNAVAILABLE


@run_with_coordinator
async def test_watch_yields_consistent_snapshots_in_order(coordinator):
    async def write_pairs():
        for index in range(30):
            await coordinator.commit_transaction({}, {"watch/a": b"%d" % index, "watch/b": b"%d" % index})
            await asyncio.sleep(0)
        await coordinator.commit_transaction({}, {"watch/a": None, "watch/b": None, "watch/end": bytes(200_000)})

    async with aclosing(coordinator.watch_prefix("watch/")) as snapshots:
        previous = await anext(snapshots)
        assert previous == {}
        writer = asyncio.create_task(write_pairs())
        while "watch/end" not in previous:
            snapshot = await anext(snapshots)
            assert snapshot.get("watch/a") == snapshot.get("watch/b")
            assert snapshot.revision >= previous.revision
            previous = snapshot
        assert list(previous) == ["watch/end"]
        await writer


@run_with_coordinator
async def test_topology_follows_changes_and_refresh_is_linearizable(coordinator):
    topology, notifications = Topology(coordinator), []
    topology.add_listener(lambda: notifications.append(dict(topology.shards)))
    await topology.start()
    shard = records.ShardRecord(7, ("a", "b", "c"))
    await coordinator.commit_transaction({}, {records.get_shard_key(7): records.encode_record(shard)})
    await wait_until(lambda: notifications == [{7: shard}])

    async def write_and_refresh(node):
        await coordinator.commit_transaction({}, {records.get_node_key(node.node_id): records.encode_record(node)})
        await topology.refresh()
        assert topology.nodes[node.node_id] == node

    await asyncio.gather(*(write_and_refresh(records.NodeRecord(f"n{index}", "h", "h:1")) for index in range(20)))
    key = records.get_shard_key(7)
    assert await topology.commit_transaction({key: 0}, {key: None}) is None
    assert await topology.commit_transaction({key: topology.get_revision(key)}, {key: None})
    assert topology.shards == {}
    await topology.close()
