"""Retention deletes no row early, whatever a wall clock shows."""

import asyncio
import contextvars
import random
import time
from functools import partial

import pytest

from draftmark.controller import clock as clock_module
from draftmark.controller import election
from draftmark.controller.clock import CLOCK_KEY, ClockRecord, ClusterClock
from draftmark.coordinator.records import decode_record
from draftmark.errors import DraftmarkError
from tests import waiting
from tests.views.harness import TIMEOUT_S, InProcessCluster, count_modelled_rows, wait_for_row_count, wait_until
from tests.views.test_lost_coordinator_data import rebuild_from_nodes
from tests.views.test_successors import count_exactly, open_sql_runner, suspend_rebuilds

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

    async def wait_for_confirmed_tick(self):
        async def is_confirmed():
            entry = await self.coordinator.read_entry(CLOCK_KEY)
            return entry and decode_record(entry.value, ClockRecord).confirmed_tick is None

        await wait_until(is_confirmed)

    async def reboot_nodes(self, monkeypatch, offset_us):
        await self.stop_nodes(*self.node_ids)
        monkeypatch.setattr("draftmark.controller.clock.BOOT_ID", "next")
        for node_id in self.node_ids:
            self.offsets_us[node_id] = offset_us
            self.start_node(node_id)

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


def test_ticks_follow_a_step_of_all_clocks_before_the_next_round_of_samples(tmp_path, monkeypatch):
    monkeypatch.setattr("draftmark.controller.clock._SAMPLE_INTERVAL_S", 3600)
    monkeypatch.setattr("draftmark.controller.clock._FIRST_SAMPLE_TIMEOUT_S", TIMEOUT_S)

    async def run():
        async with ClusterWithClocks(tmp_path, monkeypatch, 3) as cluster:
            schema = await cluster.create_expiring_rows()
            await cluster.wait_for_confirmed_tick()
            cluster.offsets_us |= dict.fromkeys(cluster.node_ids, 400 * DAY_US)
            view = await cluster.acquire_later_view()
            assert view.tick > time.time_ns() // 1000 + 399 * DAY_US and count_modelled_rows(view, schema) == 100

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
                monkeypatch.setattr("draftmark.controller.clock.BOOT_ID", "next")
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
            await cluster.wait_for_confirmed_tick()
            await cluster.reboot_nodes(monkeypatch, 400 * DAY_US)
            await wait_for_row_count(cluster.views, schema, 0)

    asyncio.run(run())


def test_downtime_does_not_age_rows_that_arrive_before_a_second_clock_answers(tmp_path, monkeypatch):
    async def run():
        async with ClusterWithClocks(tmp_path, monkeypatch, 3) as cluster:
            old_schema = await cluster.create_expiring_rows()
            await cluster.wait_for_confirmed_tick()
            with monkeypatch.context() as patches:
                patches.setattr(ClusterClock, "_sample_node", lambda *_: asyncio.sleep(0))
                await cluster.reboot_nodes(monkeypatch, 400 * DAY_US)
                await cluster.acquire_later_view()
                new_schema = await cluster.create_expiring_rows(300 * DAY_US)
            await wait_for_row_count(cluster.views, old_schema, 0)
            assert count_modelled_rows(await cluster.acquire_later_view(), new_schema) == 100

    asyncio.run(run())


def test_reboot_that_corrects_a_slow_clock_expires_no_row(tmp_path, monkeypatch):
    async def run():
        cluster = ClusterWithClocks(tmp_path, monkeypatch, 1)
        cluster.offsets_us["node-0"] = -400 * DAY_US
        async with cluster:
            schema = await cluster.create_expiring_rows()
            cluster.node_ids.append("node-1")
            cluster.start_node("node-1")
            await waiting.wait_until(lambda: "node-1" in cluster.context.topology.nodes, TIMEOUT_S)
            await cluster.reboot_nodes(monkeypatch, 0)
            await cluster.acquire_view(time.time_ns() // 1000)
            assert count_modelled_rows(await cluster.acquire_later_view(), schema) == 100

    asyncio.run(run())


def test_ticks_keep_their_speed_when_one_of_two_clocks_steps_back(monkeypatch):
    clock, now_us = ClusterClock(None, None), time.time_ns() // 1000
    monkeypatch.setattr(clock, "_list_host_times", lambda _, wall_us: [wall_us, wall_us - DAY_US])
    assert clock.plan_tick(now_us - 6_000_000, 6_000_000)[0] >= now_us


def advance_all_clocks(monkeypatch, duration_us):
    for name in ("time_ns", "monotonic_ns"):
        monkeypatch.setattr(time, name, partial(lambda read_ns: read_ns() + 1000 * duration_us, getattr(time, name)))


def test_shorter_retention_keeps_rows_that_arrived_at_the_end_of_an_outage(tmp_path, monkeypatch):
    async def run():
        async with InProcessCluster(tmp_path, 1) as cluster:
            schema, may_elect, win_election = await cluster.create_table(), asyncio.Event(), election._win_election

            async def win_later(*arguments):
                await may_elect.wait()
                return await win_election(*arguments)

            await cluster.acquire_view(await cluster.insert_rows(schema, 200))
            monkeypatch.setattr(election, "_win_election", win_later)
            await cluster.restart_nodes()
            advance_all_clocks(monkeypatch, DAY_US)
            await cluster.insert_rows(schema, 100)
            may_elect.set()
            async with open_sql_runner(cluster) as run_sql:
                await run_sql("OPTIMIZE TABLE events")
                await run_sql("ALTER TABLE events SET (retention = '1 hour')")
                await waiting.wait_until(lambda: cluster.views.latest_view.get_retained_tick(schema), TIMEOUT_S)
                assert await count_exactly(run_sql) == 100

    asyncio.run(run())


def test_retention_that_is_corrected_before_it_applies_deletes_no_row(tmp_path, monkeypatch):
    async def run():
        async with InProcessCluster(tmp_path, 1) as cluster, open_sql_runner(cluster) as run_sql:

            async def has_successor(expected):
                successor = (await cluster.read_manifest()).tables[schema.table_id].successor
                return successor and successor.retained_tick if expected else not successor

            await run_sql("CREATE TABLE events (lane TEXT, cost DOUBLE PRECISION) WITH (group_columns = 'lane')")
            await cluster.context.topology.refresh()
            schema = cluster.context.topology.tables["events"]
            await cluster.acquire_view(await cluster.insert_rows(schema, 20_000))
            await cluster.views.acquire_current_view(TIMEOUT_S)
            advance_all_clocks(monkeypatch, DAY_US)
            await cluster.acquire_view(time.time_ns() // 1000)  # A tick from before the step may still be open.
            await cluster.insert_rows(schema, 10_000)
            await cluster.views.optimize_table(schema, TIMEOUT_S)
            advance_all_clocks(monkeypatch, round(TIMEOUT_S * 1e6))  # The new rows must outlast the slowest training.
            with suspend_rebuilds(monkeypatch):
                await run_sql("ALTER TABLE events SET (retention = '1 hour')")
                await wait_until(lambda: has_successor(True))
                await run_sql("ALTER TABLE events SET (retention = '40 days')")
            await wait_until(lambda: has_successor(False))
            assert await count_exactly(run_sql) == 30_000

    asyncio.run(run())


def test_rows_expire_on_time_after_the_only_clock_was_ahead(monkeypatch):
    clock, row_tick = ClusterClock(None, None), time.time_ns() // 1000 + 400 * DAY_US
    monkeypatch.setattr(clock, "_list_host_times", lambda _, wall_us: [wall_us])
    tick, clock.record = clock.plan_tick(row_tick, 0)
    advance_all_clocks(monkeypatch, 12 * DAY_US)
    tick, record = clock.plan_tick(tick, 12 * DAY_US)
    assert record.compute_expiry_tick(tick, 10 * DAY_US) >= row_tick


@pytest.mark.parametrize("seed", range(5))
def test_rows_age_by_the_monotonic_clock_through_steps_of_the_only_wall_clock(monkeypatch, seed):
    generator, clock, step_us = random.Random(seed), ClusterClock(None, None), 6 * 10**6
    monkeypatch.setattr(clock, "_list_host_times", lambda _, wall_us: [wall_us])
    ticks, wall_offset_us = [0], time.time_ns() // 1000
    monkeypatch.setattr(time, "monotonic_ns", lambda: 1000 * step_us * len(ticks))
    monkeypatch.setattr(time, "time_ns", lambda: time.monotonic_ns() + 1000 * wall_offset_us)
    for index in range(1, 3000):
        if index % 150 == 0:
            wall_offset_us += generator.randrange(-600, 600) * 10**6
        tick, clock.record = clock.plan_tick(ticks[-1], step_us)
        ticks.append(tick)
        if index > 100:
            step_count = generator.randrange(20, index - 20)
            expiry_tick = clock.record.compute_expiry_tick(tick, step_count * step_us)
            # Each step of the wall clock may leave the tolerance of 2 s and one interval unrecorded.
            assert ticks[-step_count - 3 - step_count // 150] <= expiry_tick <= ticks[-step_count]
    assert len(clock.record.jumps) < 40


def test_window_spans_an_eighth_of_the_retention_while_ticks_advance_at_half_speed(tmp_path, monkeypatch):
    async def run():
        cluster = ClusterWithClocks(tmp_path, monkeypatch, 1)
        cluster.offsets_us["node-0"] = 400 * DAY_US
        async with cluster:
            schema = await cluster.create_expiring_rows(8 * DAY_US)
            cluster.offsets_us["node-0"] = 0
            await cluster.acquire_later_view()
            advance_all_clocks(monkeypatch, 3 * DAY_US // 2)
            await cluster.acquire_later_view()
            await cluster.insert_rows(schema, 100)
            await cluster.views.optimize_table(schema, TIMEOUT_S)
            models = (await cluster.read_manifest()).tables[schema.table_id].models
            assert 0.7 < (models[-1].rows.end.tick - models[0].rows.start.tick) / DAY_US < 0.8
            assert [model.rows.row_count for model in models] == [100, 100]

    asyncio.run(run())


def test_time_without_a_controller_ages_rows_while_ticks_advance_at_half_speed(monkeypatch):
    clock, row_tick = ClusterClock(None, None), time.time_ns() // 1000 + 400 * DAY_US
    monkeypatch.setattr(clock, "_list_host_times", lambda _, wall_us: [wall_us])
    tick, clock.record = clock.plan_tick(row_tick, 0)
    for _ in range(12):
        advance_all_clocks(monkeypatch, DAY_US)
        tick, clock.record = clock.plan_tick(tick, 0)  # The first tick of a term.
    assert clock.record.compute_expiry_tick(tick, 13 * DAY_US) < row_tick
    assert clock.record.compute_expiry_tick(tick, 12 * DAY_US - 1_000_000) >= row_tick


@pytest.mark.parametrize("min_tick", ["now", "explicit"])
def test_rebuild_after_a_reboot_with_a_clock_that_is_ahead_expires_no_row(tmp_path, monkeypatch, min_tick):
    async def run():
        async with ClusterWithClocks(tmp_path, monkeypatch, 3, nodes_per_host=3) as cluster:
            schema = await cluster.create_expiring_rows(DAY_US)
            await cluster.context.copies.refresh_copies()
            await cluster.stop_nodes(*cluster.node_ids)
            monkeypatch.setattr(clock_module, "BOOT_ID", "after the reboot")
            cluster.offsets_us = dict.fromkeys(["", *cluster.node_ids], 2 * DAY_US)
            now_us = time.time_ns() // 1000
            await rebuild_from_nodes(cluster, cluster.node_ids[:2], min_tick="now" if min_tick == "now" else now_us)
            for node_id in cluster.node_ids:
                cluster.start_node(node_id)
            _, views = await cluster.start_gateway("host-b")
            for _ in range(3):
                view = await wait_until(lambda: views.acquire_current_view(TIMEOUT_S))
                assert view.tick >= now_us and view.count_rows(schema) == 100

    asyncio.run(run())


@pytest.mark.parametrize("downtime_us", [0, DAY_US * 3 // 2])
def test_rebuild_refuses_the_present_time_as_the_bound_of_ticks_at_half_speed(tmp_path, monkeypatch, downtime_us):
    async def run():
        cluster = ClusterWithClocks(tmp_path, monkeypatch, 3)
        cluster.offsets_us = dict.fromkeys(cluster.node_ids, DAY_US)
        async with cluster:
            await cluster.create_expiring_rows()
            cluster.offsets_us.clear()

            async def has_half_speed():
                tick = (await cluster.acquire_later_view()).tick
                record = decode_record((await cluster.coordinator.read_entry(CLOCK_KEY)).value, ClockRecord)
                return record.measure_span_us(0, tick) > tick

            await wait_until(has_half_speed)
            await cluster.context.copies.refresh_copies()
            await cluster.stop_nodes(*cluster.node_ids)
            cluster.offsets_us[""] = downtime_us  # The ticks of node-2 would still be ahead, had it continued.
            with pytest.raises(DraftmarkError, match="because the watermarks were ahead of the clocks"):
                await rebuild_from_nodes(cluster, cluster.node_ids[:2], min_tick="now")

    asyncio.run(run())
