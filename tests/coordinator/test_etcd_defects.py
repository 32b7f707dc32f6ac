"""Lost watch events and stale reads, which some etcd releases have, injected into the responses of a real one."""

import asyncio
import socket
import uuid
from functools import partial

import msgspec
import pytest

from draftmark.concurrency.tasks import cancel_tasks
from draftmark.coordinator import etcd as etcd_client
from draftmark.coordinator import records
from draftmark.coordinator.base import INCARNATION_KEY, MAX_TRANSACTION_KEY_COUNT, CoordinatorFence
from draftmark.coordinator.relay import serve_relay, watch_relay
from draftmark.coordinator.topology import Topology
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.rpc import format_address
from tests.waiting import wait_until


@pytest.fixture(autouse=True)
def lose_events(monkeypatch):
    """Watches lose every event of a key that ends in "-lost"."""
    decode_response = etcd_client._decode_response

    def decode_and_drop(content, response_type):
        response = decode_response(content, response_type)
        if result := getattr(response, "result", None):
            result.events = [event for event in result.events if not event.kv.key.endswith(b"-lost")]
        return response

    monkeypatch.setattr(etcd_client, "_decode_response", decode_and_drop)


async def write_node(coordinator, topology, node_id, exists=True):
    """Return once the watch of `topology` has passed the write."""
    for name in (node_id, marker_id := uuid.uuid4().hex):
        record = records.encode_record(records.NodeRecord(name, "host", "127.0.0.1:1"))
        value = record if exists or name == marker_id else None
        await coordinator.commit_transaction({}, {records.get_node_key(name): value})
    await wait_until(lambda: marker_id in topology.nodes)


def test_refresh_repairs_a_lost_event_and_the_watch_does_not_undo_that(etcd):
    async def run():
        async with etcd.connect() as coordinator:
            await (topology := Topology(coordinator)).start()
            for exists in (True, False):
                await write_node(coordinator, topology, "first-lost", exists)
                assert ("first-lost" in topology.nodes) != exists
                await topology.refresh()
                await write_node(coordinator, topology, "other")
                assert ("first-lost" in topology.nodes) == exists
            await topology.close()

    asyncio.run(run())


@pytest.mark.parametrize("uses_relay", [False, True])
def test_watch_repairs_a_lost_event_by_itself(etcd, monkeypatch, uses_relay):
    async def run():
        async with etcd.connect() as coordinator:
            listener = socket.create_server(("127.0.0.1", 0))
            relay = asyncio.create_task(serve_relay(coordinator, "secret", listener))
            watch = partial(watch_relay, format_address(*listener.getsockname()), "secret")
            await (topology := Topology(coordinator, watch if uses_relay else None)).start()
            for exists in (True, False):
                await write_node(coordinator, topology, "other")
                await write_node(coordinator, topology, "second-lost", exists)
                await wait_until(lambda exists=exists: ("second-lost" in topology.nodes) == exists)
            await topology.close()
            await cancel_tasks([relay])

    monkeypatch.setattr(etcd_client, "_MIN_VERIFICATION_INTERVAL_S", 0.5)
    asyncio.run(run())


async def create_fence(etcd):
    async with etcd.connect() as coordinator:
        await coordinator.commit_transaction({}, {INCARNATION_KEY: b"cluster", "key": b"old"})
    return CoordinatorFence(b"cluster")


@pytest.mark.parametrize(("stale_member_count", "stale_read_count"), [(3, 1), (1, 1000)])
def test_stale_read_is_repeated_and_ends_no_process(etcd, monkeypatch, stale_member_count, stale_read_count):
    async def run():
        async with etcd.connect(fence := await create_fence(etcd)) as coordinator:
            pool, send_request = coordinator._pool, coordinator._pool.send_request
            body = msgspec.json.encode({"key": etcd_client._encode_key("key")})
            stale_response = await send_request(pool.members[0], etcd_client._RANGE_PATH, body, True)
            await coordinator.commit_transaction({}, {"key": b"new"})
            remaining_counts = dict.fromkeys(pool.rank_members()[:stale_member_count], stale_read_count)

            async def send_stale_request(member, path, request_body, needs_leader):
                if request_body == body and remaining_counts.get(member):
                    remaining_counts[member] -= 1
                    return stale_response
                return await send_request(member, path, request_body, needs_leader)

            monkeypatch.setattr(pool, "send_request", send_stale_request)
            assert (await coordinator.read_entry("key")).value == b"new"
            assert min(remaining_counts.values()) < stale_read_count and not fence.has_mismatch.is_set()

    asyncio.run(run())


def test_largest_transaction_fits_beside_the_fence_and_a_larger_one_is_not_retried(etcd, monkeypatch):
    async def run():
        async with etcd.connect(await create_fence(etcd)) as coordinator:
            keys = [f"absent/{index}" for index in range(MAX_TRANSACTION_KEY_COUNT)]
            assert await coordinator.commit_transaction(dict.fromkeys(keys, 0), dict.fromkeys(keys))
            monkeypatch.setattr(etcd_client, "validate_transaction", lambda *_: None)
            for writes in ({f"absent/{index}": None for index in range(129)}, {"key": bytes(1_600_000)}):
                with pytest.raises(DraftmarkError, match="--max-txn-ops") as failure:
                    await coordinator.commit_transaction({}, writes)
                assert failure.value.code is ErrorCode.LIMIT_EXCEEDED

    asyncio.run(run())


def test_versions_with_these_defects_are_reported(etcd, monkeypatch):
    async def run():
        async with etcd.connect() as coordinator:
            assert len((await coordinator.check_members()).defective_versions) == 1

    versions = ["3.3.99", "3.4.23", "3.4.42", "3.5.27", "3.5.28", "3.6.8", "3.6.9", "3.7.0-rc.1"]
    assert list(filter(etcd_client.is_defective_version, versions)) == ["3.3.99", "3.4.23", "3.5.27", "3.6.8"]
    monkeypatch.setattr(etcd_client, "_FIRST_SOUND_PATCHES", {(99, 0): 0})
    asyncio.run(run())
