"""How ShardClient chooses among replicas that fail or hang."""

import asyncio
from collections.abc import Awaitable, Callable

import pytest
from msgspec.structs import replace

from draftmark.coordinator.records import EpochRecord, NodeRecord, encode_record, get_epoch_key, get_node_key
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.rpc import Empty, Method
from tests.replication.local_cluster import wait_until, with_cluster

GET_NAME = Method("test.get_name", Empty, str)


async def hang() -> None:
    await asyncio.Event().wait()


def fail_with(code: ErrorCode) -> Callable[[], Awaitable[None]]:
    async def fail() -> None:
        raise DraftmarkError(code, "injected")

    return fail


async def mock_replicas(cluster, monkeypatch, **behaviours: Callable[[], Awaitable[None]]) -> list[str]:
    """Make a the primary of a, b and c, which answer with their names. Return the list of called nodes."""
    called = []

    async def call(address: str, method: Method, request: Empty, timeout_s: float) -> str:
        called.append(address)
        try:
            await asyncio.wait_for(behaviours.get(address, lambda: asyncio.sleep(0))(), timeout_s)
        except TimeoutError:
            raise DraftmarkError(ErrorCode.TIMEOUT, "injected") from None
        return address

    monkeypatch.setattr(cluster.context.rpc_client, "call", call)
    writes = {get_node_key(node_id): encode_record(NodeRecord(node_id, "host", node_id)) for node_id in "abc"}
    writes[get_epoch_key(0)] = encode_record(EpochRecord(0, 1, "a", ("b", "a", "c")))
    await cluster.coordinator.commit_transaction({}, writes)
    await cluster.context.topology.refresh()
    return called


@pytest.mark.parametrize("behaviour", [hang, fail_with(ErrorCode.NOT_PRIMARY), fail_with(ErrorCode.UNAVAILABLE)])
@with_cluster
async def test_call_primary_follows_a_failover(cluster, monkeypatch, behaviour):
    called = await mock_replicas(cluster, monkeypatch, a=behaviour)
    call = asyncio.create_task(cluster.client.call_primary(0, GET_NAME, Empty(), 3600))
    await wait_until(lambda: called)
    record = replace(cluster.record, epoch=2, primary="c")
    await cluster.coordinator.commit_transaction({}, {get_epoch_key(0): encode_record(record)})
    assert await asyncio.wait_for(call, 60) == "c"


@with_cluster
async def test_call_primary_does_not_retry_overload(cluster, monkeypatch):
    called = await mock_replicas(cluster, monkeypatch, a=fail_with(ErrorCode.OVERLOADED))
    with pytest.raises(DraftmarkError) as failure:
        await cluster.client.call_primary(0, GET_NAME, Empty(), 60)
    assert (failure.value.code, called) == (ErrorCode.OVERLOADED, ["a"])


@with_cluster
async def test_call_replica_hedges_and_then_avoids_the_slow_replica(cluster, monkeypatch):
    called = await mock_replicas(cluster, monkeypatch, a=hang, b=fail_with(ErrorCode.CORRUPT_DATA))
    assert await cluster.client.call_replica(0, GET_NAME, Empty(), 60, hedge_after_s=0.01) == "c"
    assert await cluster.client.call_replica(0, GET_NAME, Empty(), 60) == "c"
    assert called == ["a", "b", "c", "c"]


@with_cluster
async def test_call_replica_is_retryable_unless_every_replica_is_damaged(cluster, monkeypatch):
    damaged = fail_with(ErrorCode.CORRUPT_DATA)
    await mock_replicas(cluster, monkeypatch, a=fail_with(ErrorCode.UNAVAILABLE), b=damaged, c=damaged)
    with pytest.raises(DraftmarkError) as failure:
        await cluster.client.call_replica(0, GET_NAME, Empty(), 60)
    assert failure.value.code == ErrorCode.UNAVAILABLE


@with_cluster
async def test_call_replica_reports_a_timeout_or_a_bad_request(cluster, monkeypatch):
    await mock_replicas(cluster, monkeypatch, a=hang, b=fail_with(ErrorCode.INVALID_REQUEST))
    for expected_code in (ErrorCode.TIMEOUT, ErrorCode.INVALID_REQUEST):
        with pytest.raises(DraftmarkError) as failure:
            await cluster.client.call_replica(0, GET_NAME, Empty(), 0.2)
        assert failure.value.code == expected_code


@with_cluster
async def test_call_replica_retries_unavailable_replicas_only_while_another_is_pending(cluster, monkeypatch):
    async def fail_at_first() -> None:
        if called.count("c") < 3:
            await fail_with(ErrorCode.UNAVAILABLE)()

    called = await mock_replicas(cluster, monkeypatch, a=hang, b=fail_with(ErrorCode.UNAVAILABLE), c=fail_at_first)
    assert await cluster.client.call_replica(0, GET_NAME, Empty(), 60, hedge_after_s=0.01) == "c"
    called = await mock_replicas(cluster, monkeypatch, **dict.fromkeys("abc", fail_with(ErrorCode.UNAVAILABLE)))
    with pytest.raises(DraftmarkError, match="injected"):
        await cluster.client.call_replica(0, GET_NAME, Empty(), 60, preferred_node_id="c")
    assert called == ["c", "a", "b"]


@with_cluster
async def test_call_replica_hedges_a_silent_replica_but_not_a_busy_one(cluster):
    await cluster.create_shard("abc")
    servers = {node_id: host._node.context.rpc_server for node_id, host in cluster.hosts.items()}
    for node_id, server in servers.items():
        server.register(GET_NAME, lambda _, node_id=node_id: asyncio.sleep(1.5 * (node_id == "a"), node_id))
    assert await cluster.client.call_replica(0, GET_NAME, Empty(), 60, preferred_node_id="a") == "a"
    for connection in servers["a"]._connections:
        connection._transport.pause_reading()
    assert await cluster.client.call_replica(0, GET_NAME, Empty(), 60, preferred_node_id="a") != "a"
    assert not cluster.context.rpc_client.detours.relays  # The hedge did not wait for the detour.
