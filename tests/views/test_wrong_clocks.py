"""No single wall clock makes retention delete rows."""

import asyncio
import contextvars
import time

import pytest

from tests.views.harness import InProcessCluster, count_modelled_rows, wait_for_row_count, wait_until

DAY_US = 86_400_000_000
CURRENT_NODE_ID = contextvars.ContextVar("node_id", default="")


class ClusterWithClocks(InProcessCluster):
    """The tasks of each node read a wall clock that is ahead by its entry in `offsets_us`."""

    def __init__(self, directory, monkeypatch, node_count, nodes_per_host=1):
        super().__init__(directory, node_count, nodes_per_host)
        self.offsets_us, time_ns = {}, time.time_ns
        monkeypatch.setattr(time, "time_ns", lambda: time_ns() + 1000 * self.offsets_us.get(CURRENT_NODE_ID.get(), 0))

    def start_node(self, node_id):
        token = CURRENT_NODE_ID.set(node_id)
        super().start_node(node_id)
        CURRENT_NODE_ID.reset(token)

    async def create_expiring_rows(self, retention_us=365 * DAY_US):
        schema = await self.create_table(f"events_{retention_us}", retention_us=retention_us)
        await self.acquire_view(await self.insert_rows(schema, 100))
        return schema

    async def acquire_later_view(self):
        for _ in range(3):
            view = await wait_until(lambda: self.views.acquire_current_view(10))
        return await self.acquire_view(view.tick)


@pytest.mark.parametrize(("node_count", "nodes_per_host"), [(2, 1), (3, 1), (3, 3)])
def test_controller_clock_far_ahead_moves_neither_watermark_nor_retention(
    tmp_path, monkeypatch, node_count, nodes_per_host
):
    async def run():
        async with ClusterWithClocks(tmp_path, monkeypatch, node_count, nodes_per_host) as cluster:
            schema = await cluster.create_expiring_rows()
            cluster.offsets_us[cluster.context.topology.controller.node_id] = 400 * DAY_US
            view = await cluster.acquire_later_view()
            assert view.tick < time.time_ns() // 1000 + DAY_US and count_modelled_rows(view, schema) == 100

    asyncio.run(run())


@pytest.mark.parametrize("event", ["step", "restart", "reboot"])
def test_jump_of_the_only_clock_does_not_count_toward_retention(tmp_path, monkeypatch, event):
    async def run():
        async with ClusterWithClocks(tmp_path, monkeypatch, 1) as cluster:
            schema = await cluster.create_expiring_rows()
            if event != "step":
                await cluster.stop_nodes("node-0")
                cluster.start_node("node-0")
            if event == "reboot":
                monkeypatch.setattr("draftmark.controller.clock._BOOT_ID", "next")
            cluster.offsets_us["node-0"] = 400 * DAY_US
            view = await cluster.acquire_later_view()
            assert view.tick > time.time_ns() // 1000 + 399 * DAY_US and count_modelled_rows(view, schema) == 100
            await cluster.restart_nodes()
            await wait_for_row_count(cluster.views, await cluster.create_expiring_rows(1_000_000), 0)
            assert count_modelled_rows(await cluster.acquire_later_view(), schema) == 100

    asyncio.run(run())


def test_downtime_on_which_hosts_agree_counts_toward_retention(tmp_path, monkeypatch):
    async def run():
        async with ClusterWithClocks(tmp_path, monkeypatch, 3) as cluster:
            schema = await cluster.create_expiring_rows()
            await cluster.stop_nodes(*cluster.node_ids)
            monkeypatch.setattr("draftmark.controller.clock._BOOT_ID", "next")
            for node_id in cluster.node_ids:
                cluster.offsets_us[node_id] = 400 * DAY_US
                cluster.start_node(node_id)
            await wait_for_row_count(cluster.views, schema, 0)

    asyncio.run(run())
