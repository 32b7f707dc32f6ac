"""A topology that follows its host's relay."""

import asyncio
import socket
from contextlib import asynccontextmanager
from functools import partial

from draftmark.concurrency.tasks import cancel_tasks
from draftmark.coordinator import records
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.coordinator.relay import serve_relay, watch_relay
from draftmark.coordinator.topology import Topology
from draftmark.rpc import format_address
from tests.waiting import wait_until

SECRET = "the-secret-of-this-test"


class CountingCoordinator(MemoryCoordinator):
    watch_count = 0

    def watch_prefix(self, prefix, previous=None):
        self.watch_count += 1
        return super().watch_prefix(prefix, previous)

    async def write_nodes(self, added, deleted=()):
        writes = {name: records.encode_record(records.NodeRecord(name, "host", "host:1")) for name in added}
        writes |= dict.fromkeys(deleted)
        await self.commit_transaction({}, {records.get_node_key(name): value for name, value in writes.items()})


@asynccontextmanager
async def open_topologies(coordinator, listener):
    watch = partial(watch_relay, format_address(*listener.getsockname()), SECRET)
    topologies = [Topology(coordinator, watch) for _ in range(3)]
    for topology in topologies:
        await topology.start()
    try:
        yield lambda node_ids: wait_until(lambda: all(topology.nodes.keys() == node_ids for topology in topologies))
    finally:
        for topology in topologies:
            await topology.close()


def test_topologies_share_one_watch_and_open_their_own_when_the_relay_stops():
    async def run_test():
        coordinator, listener = CountingCoordinator(), socket.create_server(("127.0.0.1", 0))
        relay = asyncio.create_task(serve_relay(coordinator, SECRET, listener))
        async with open_topologies(coordinator, listener) as wait_for_nodes:
            await coordinator.write_nodes("ab")
            await wait_for_nodes(set("ab"))
            await coordinator.write_nodes("c", deleted="a")
            await wait_for_nodes(set("bc"))
            assert coordinator.watch_count == 1
            await cancel_tasks([relay])
            await coordinator.write_nodes("d", deleted="b")
            await wait_for_nodes(set("cd"))
            assert coordinator.watch_count == 4

    asyncio.run(run_test())


def test_silent_relay_is_bypassed(monkeypatch):
    async def run_test():
        coordinator = CountingCoordinator()
        with socket.create_server(("127.0.0.1", 0)) as listener:
            async with open_topologies(coordinator, listener) as wait_for_nodes:
                await coordinator.write_nodes("a")
                await wait_for_nodes({"a"})

    monkeypatch.setattr("draftmark.coordinator.relay._LONG_POLL_S", 0.05)
    asyncio.run(run_test())


def test_relay_of_another_incarnation_is_bypassed():
    async def run_test():
        old, rebuilt, listener = (
            CountingCoordinator(revision=100),
            CountingCoordinator(),
            socket.create_server(("127.0.0.1", 0)),
        )
        old.incarnation = b"old"
        await old.write_nodes("a")
        relay = asyncio.create_task(serve_relay(old, SECRET, listener))
        async with open_topologies(rebuilt, listener) as wait_for_nodes:
            await rebuilt.write_nodes("b")
            await wait_for_nodes({"b"})
        await cancel_tasks([relay])

    asyncio.run(run_test())
