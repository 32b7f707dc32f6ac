"""Passes the topology from process to process, so that a write costs etcd a bounded number of watch events.

Up to ROOT_HOST_COUNT hosts watch the coordinator. Each other host follows two of them, in different zones if it can.
The nodes that one command starts follow their host's relay process. See journal/topology-fanout.md.
"""

import asyncio
import itertools
import random
import socket
import zlib
from collections import defaultdict
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Collection
from contextlib import aclosing, suppress

import msgspec

from draftmark.concurrency.tasks import Signal, cancel_tasks
from draftmark.coordinator.base import Coordinator, Snapshot, VersionedValue, require_incarnation
from draftmark.coordinator.records import TOPOLOGY_PREFIX, NodeRecord
from draftmark.coordinator.topology import Topology
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.config import TlsConfig
from draftmark.rpc import Method, RpcClient, RpcServer

ROOT_HOST_COUNT = 32

_LONG_POLL_S = 5.0
_RESPONSE_TIMEOUT_S = 2.0
_ROOT_LIFETIME_S = 60.0  # Then another is drawn, since a root that is cut off from the coordinator still answers.
_RETRY_DELAY_S = 0.2
_MAX_FAILURE_COUNT = 8  # In a row, over both roots. The process then watches the coordinator for a while.


class _Update(msgspec.Struct, frozen=True):
    revision: int
    entries: dict[str, VersionedValue]  # Those written after the requested revision.
    revision_sum: int  # Of the whole snapshot. It reveals a deletion, and the repair of an event that was lost.


_POLL_TOPOLOGY = Method("relay.poll_topology.v2", tuple[bytes, int], _Update)  # Takes an incarnation and a revision.


def _sum_revisions(snapshot: Snapshot) -> int:
    return sum(entry.revision for entry in snapshot.values())


def serve_topology(server: RpcServer, topology: Topology, coordinator: Coordinator) -> None:
    changed = Signal()
    topology.add_listener(changed.notify)

    async def answer_poll(request: tuple[bytes, int]) -> _Update:
        incarnation, after_revision = request
        require_incarnation(coordinator, incarnation)
        if topology.revision <= after_revision:
            await changed.wait(_LONG_POLL_S)
        snapshot = topology.snapshot
        entries = {key: entry for key, entry in snapshot.items() if entry.revision > after_revision}
        return _Update(snapshot.revision, entries, _sum_revisions(snapshot))

    server.register(_POLL_TOPOLOGY, answer_poll)


async def serve_relay(
    coordinator: Coordinator, secret: str, listener: socket.socket, host_id: str = "", tls: TlsConfig | None = None
) -> None:
    """Serve on `listener`, a loopback socket, until cancelled."""
    server, topology = RpcServer(secret), create_host_topology(coordinator, host_id, secret, tls)
    serve_topology(server, topology, coordinator)
    try:
        await server.accept_connections(listener)
        await topology.start()
        await asyncio.Future()
    finally:
        await topology.close()
        await server.close()


async def _poll_relay(client: RpcClient, address: str, incarnation: bytes, snapshot: Snapshot) -> Snapshot:
    """Return the relay's snapshot, or `snapshot` itself if that has nothing newer within one long poll."""
    base = snapshot
    while True:
        request = (incarnation, base.revision)
        update = await client.call(address, _POLL_TOPOLOGY, request, _LONG_POLL_S + _RESPONSE_TIMEOUT_S)
        if update.revision < snapshot.revision:
            return snapshot
        updated = base.apply_changes(update.entries, update.revision)
        if _sum_revisions(updated) == update.revision_sum:
            is_unchanged = base is snapshot and update.revision == snapshot.revision
            return snapshot if is_unchanged else updated
        base = Snapshot()


async def watch_relay(
    address: str, secret: str, snapshot: Snapshot, incarnation: bytes = b""
) -> AsyncIterator[Snapshot]:
    """Yield the snapshots after `snapshot`. Raise a DraftmarkError once the relay has stopped or is silent."""
    client = RpcClient(secret, check_interval_s=_LONG_POLL_S)
    try:
        while True:
            if (updated := await _poll_relay(client, address, incarnation, snapshot)) is not snapshot:
                yield (snapshot := updated)
    finally:
        await client.close()


def select_roots(nodes: Collection[NodeRecord]) -> dict[str, NodeRecord]:
    """Return one node of each root host by host id, evenly over the zones. Empty if every host can be a root."""
    hosts = {node.host_id: node for node in sorted(nodes, key=lambda node: node.node_id)}
    if len(hosts) <= ROOT_HOST_COUNT:
        return {}
    counters: defaultdict[str, itertools.count[int]] = defaultdict(itertools.count)
    host_ids = sorted(hosts, key=lambda host_id: (zlib.crc32(host_id.encode()), host_id))
    host_ids.sort(key=lambda host_id: (hosts[host_id].is_draining, next(counters[hosts[host_id].zone])))
    return {host_id: hosts[host_id] for host_id in host_ids[:ROOT_HOST_COUNT]}


def create_host_topology(coordinator: Coordinator, host_id: str, secret: str, tls: TlsConfig | None) -> Topology:
    """Return a topology that follows two roots, or the coordinator if `host_id` is a root or the cluster is small."""
    cached: tuple[int, list[NodeRecord]] = (-1, [])

    def list_sources() -> list[NodeRecord]:
        nonlocal cached
        if cached[0] != topology.node_change_count:
            roots = select_roots(topology.nodes.values())
            cached = (topology.node_change_count, [] if host_id in roots else list(roots.values()))
        return cached[1]

    async def watch_sources(snapshot: Snapshot) -> AsyncIterator[Snapshot]:
        while True:
            if has_sources := bool(list_sources()):
                client = RpcClient(secret, tls, _LONG_POLL_S)
                snapshots = _watch_roots(client, coordinator.incarnation, list_sources, snapshot)
            else:
                snapshots = coordinator.watch_prefix(TOPOLOGY_PREFIX, snapshot)
            async with aclosing(snapshots):
                async for snapshot in snapshots:
                    yield snapshot
                    if bool(list_sources()) != has_sources:
                        break

    topology = Topology(coordinator, watch_sources)
    return topology


async def _watch_roots(
    client: RpcClient, incarnation: bytes, list_roots: Callable[[], list[NodeRecord]], snapshot: Snapshot
) -> AsyncGenerator[Snapshot, None]:
    """Yield whichever of two roots is ahead, so that one that fails silently delays nothing. Closes `client`."""
    followed: dict[int, NodeRecord] = {}
    has_changed, failure_count = asyncio.Event(), 0

    async def follow_roots(index: int) -> None:
        nonlocal snapshot, failure_count
        while roots := list_roots():
            other = followed.get(1 - index)
            ranks = [(not other or root.zone != other.zone, root != other, random.random()) for root in roots]
            root = followed[index] = roots[ranks.index(max(ranks))]
            try:
                with suppress(TimeoutError):
                    async with asyncio.timeout(_ROOT_LIFETIME_S * random.uniform(0.5, 1.5)):
                        while root in list_roots():
                            base = snapshot
                            updated, failure_count = await _poll_relay(client, root.address, incarnation, base), 0
                            if updated.revision > snapshot.revision or (base is snapshot and updated is not base):
                                snapshot = updated
                                has_changed.set()
            except DraftmarkError:
                if (failure_count := failure_count + 1) >= _MAX_FAILURE_COUNT:
                    break
                # In a restart of the whole cluster, the roots are still starting.
                await asyncio.sleep(_RETRY_DELAY_S * 2 ** (failure_count - 1))
        has_changed.set()

    tasks = [asyncio.create_task(follow_roots(index)) for index in range(2)]
    try:
        while not any(task.done() for task in tasks):
            await has_changed.wait()
            has_changed.clear()
            yield snapshot
        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{failure_count} calls in a row to root hosts have failed")
    finally:
        await cancel_tasks(tasks)
        await client.close()
