"""Topologies of many hosts, of which only the roots watch the coordinator."""

import asyncio
from collections import Counter
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

import pytest

from draftmark.coordinator import records, relay
from draftmark.coordinator.context import open_context, write_node_record
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.process.config import CoordinatorConfig, NodeConfig
from tests.waiting import wait_until

HOST_COUNT = 9


class CountingCoordinator(MemoryCoordinator):
    open_watch_count = 0

    async def watch_prefix(self, prefix, previous=None):
        self.open_watch_count += 1
        try:
            async for snapshot in super().watch_prefix(prefix, previous):
                yield snapshot
        finally:
            self.open_watch_count -= 1


@pytest.fixture(autouse=True)
def use_three_roots(monkeypatch):
    monkeypatch.setattr(relay, "ROOT_HOST_COUNT", 3)


@asynccontextmanager
async def open_hosts():
    """Yield the coordinator, and the contexts of the roots and of the other hosts."""
    coordinator, contexts = CountingCoordinator(), []
    async with AsyncExitStack() as stack:
        for index in range(HOST_COUNT):
            config = NodeConfig(
                host_id=f"host-{index}",
                coordinator=CoordinatorConfig("embedded", ()),
                secret="secret",
                node_id=f"node-{index}",
                data_directory=Path(),
                zone=f"zone-{index % 3}",
            )
            contexts.append(await stack.enter_async_context(open_context(config, coordinator)))
            await write_node_record(contexts[-1])
        await wait_until(lambda: all(len(each.topology.nodes) == HOST_COUNT for each in contexts))
        await wait_until(lambda: coordinator.open_watch_count == 3)
        root_ids = relay.select_roots(contexts[0].topology.nodes.values())
        roots = [each for each in contexts if each.config.host_id in root_ids]
        yield coordinator, roots, [each for each in contexts if each not in roots]


async def check_changes_arrive(coordinator, contexts):
    """A creation, a rewrite and a deletion."""
    for record in (records.ControllerRecord("a", "a:1"), records.ControllerRecord("b", "b:1"), None):
        await coordinator.commit_transaction({}, {records.CONTROLLER_KEY: record and records.encode_record(record)})
        await wait_until(lambda record=record: all(each.topology.controller == record for each in contexts))


def test_roots_are_spread_over_the_zones_and_stay_when_hosts_leave():
    nodes = [records.NodeRecord(f"n{i}", f"h{i // 2}", "", zone=f"z{min(i // 2, 2)}") for i in range(40)]
    roots = relay.select_roots(nodes)
    assert Counter(node.zone for node in roots.values()) == {"z0": 1, "z1": 1, "z2": 1}
    assert relay.select_roots([node for node in nodes[::-1] if node.host_id in {*roots, "h5", "h6"}]) == roots
    assert relay.select_roots(nodes[:6]) == {}


@pytest.mark.parametrize("root_index", range(3))
def test_silent_root_delays_no_change(monkeypatch, root_index):
    async def run_test():
        async with open_hosts() as (coordinator, roots, others):
            await roots.pop(root_index).topology.close()
            await check_changes_arrive(coordinator, roots + others)
            assert coordinator.open_watch_count <= 3

    for name in ("_LONG_POLL_S", "_ROOT_LIFETIME_S"):  # No timeout can help.
        monkeypatch.setattr(relay, name, 3600)
    asyncio.run(run_test())


def test_hosts_leave_roots_that_are_cut_off_from_the_coordinator(monkeypatch):
    async def run_test():
        async with open_hosts() as (coordinator, roots, others):
            for root in roots[1:]:
                await root.topology.close()
            await check_changes_arrive(coordinator, others)

    monkeypatch.setattr(relay, "_ROOT_LIFETIME_S", 0.2)
    asyncio.run(run_test())


def test_hosts_watch_the_coordinator_when_every_root_is_down():
    async def run_test():
        async with open_hosts() as (coordinator, roots, others):
            for root in roots:
                await root.rpc_server.close()
            await check_changes_arrive(coordinator, others)
            assert coordinator.open_watch_count == HOST_COUNT

    asyncio.run(run_test())
