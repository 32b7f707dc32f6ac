"""What delayed the ticks for which exact queries wait: threads that compete for the GIL, and a vacant controller."""

import asyncio
import threading
import time

import pytest

from draftmark.concurrency.tasks import ExpiringLock, cancel_tasks, gather_or_cancel
from draftmark.controller import delta_jobs
from draftmark.coordinator.records import HEARTBEAT_KEY
from draftmark.model.fitting import pilots
from draftmark.node import hosted_replica, model_service, shard_trainer
from draftmark.storage import shard_store
from tests.views.harness import TIMEOUT_S, run_scenario
from tests.views.test_isolation import intercept_builds
from tests.waiting import wait_until


class ConcurrencyRecorder:
    """Makes functions slow, and records at each call how many calls with an equal key are running."""

    def __init__(self, monkeypatch):
        self.counts = []
        self._monkeypatch = monkeypatch
        self._running_keys = []
        self._lock = threading.Lock()

    def wrap_function(self, owner, name, get_key=lambda *_: None):
        function = getattr(owner, name)

        def record_call(*arguments, **options):
            with self._lock:
                self._running_keys.append(key := get_key(*arguments))
                self.counts.append(self._running_keys.count(key))
            try:
                time.sleep(0.1)
                return function(*arguments, **options)
            finally:
                self._running_keys.remove(key)

        self._monkeypatch.setattr(owner, name, record_call)


def test_node_runs_one_step_of_small_jobs_at_a_time(tmp_path, monkeypatch):
    monkeypatch.setattr(model_service, "SMALL_JOB_HOLD_S", TIMEOUT_S)
    recorder = ConcurrencyRecorder(monkeypatch)
    recorder.wrap_function(shard_trainer, "draw_pilot_report")
    recorder.wrap_function(shard_trainer, "fit_report", lambda *arguments: object() if arguments[2].is_delta else None)
    recorder.wrap_function(pilots, "create_plan_file")

    async def scenario(cluster):
        schemas = [await cluster.create_table(f"events_{index}") for index in range(3)]
        for schema in schemas:
            await cluster.insert_rows(schema, 12_000)
        await gather_or_cancel(cluster.views.optimize_table(schema, TIMEOUT_S) for schema in schemas)

    run_scenario(tmp_path, scenario, node_count=1)
    assert len(recorder.counts) >= 9 and max(recorder.counts) == 1


def test_node_writes_one_small_checkpoint_at_a_time(tmp_path, monkeypatch):
    monkeypatch.setattr(hosted_replica, "SMALL_CHECKPOINT_HOLD_S", TIMEOUT_S)
    recorder = ConcurrencyRecorder(monkeypatch)
    recorder.wrap_function(shard_store, "write_checkpoint", lambda path, *_: path.relative_to(tmp_path).parts[0])

    async def scenario(cluster):
        await cluster.acquire_view(await cluster.insert_rows(await cluster.create_table(), 1000))
        topology = cluster.context.topology
        monkeypatch.setattr(hosted_replica, "CHECKPOINT_INTERVAL_S", 0)
        await wait_until(lambda: len(recorder.counts) >= 3 * len(topology.shards))

    run_scenario(tmp_path, scenario)
    assert max(recorder.counts) == 1


def test_blocked_holder_loses_an_expiring_lock():
    async def run():
        lock, barrier = ExpiringLock(0.01), asyncio.Barrier(3)

        async def wait_for_other_holders():
            async with lock.hold_lock():
                return await barrier.wait()

        return await asyncio.wait_for(gather_or_cancel(wait_for_other_holders() for _ in range(3)), TIMEOUT_S)

    assert sorted(asyncio.run(run())) == [0, 1, 2]


def test_controller_resigns_when_its_node_stops(tmp_path):
    async def scenario(cluster):
        assert await cluster.coordinator.read_entry(HEARTBEAT_KEY) is not None
        await cluster.stop_nodes("node-0")
        assert await cluster.coordinator.read_entry(HEARTBEAT_KEY) is None

    run_scenario(tmp_path, scenario, node_count=1)


def test_cancelled_gather_lets_each_coroutine_finish_its_cleanup():
    started, finished = [], []

    async def run_with_cleanup(cleanup_s):
        try:
            started.append(cleanup_s)
            await asyncio.Future()
        finally:
            await asyncio.sleep(cleanup_s)
            finished.append(cleanup_s)

    async def run():
        task = asyncio.create_task(gather_or_cancel(map(run_with_cleanup, [0, 0.05])))
        await wait_until(lambda: len(started) == 2)
        await cancel_tasks([task])

    asyncio.run(run())
    assert finished == [0, 0.05]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a tick is published only with all of its small deltas")
def test_exact_query_does_not_wait_for_a_slow_delta(tmp_path, monkeypatch):
    """The deltas are most of a tick's duration on a host that is short of CPU, and a scan uses none of them."""
    monkeypatch.setattr(delta_jobs, "_HEDGE_AFTER_S", 0.2)
    is_hedged, merger_ids = asyncio.Event(), []

    async def block_delta(node_id, _):
        merger_ids.append(node_id)
        if len(merger_ids) > 1:
            is_hedged.set()
        await asyncio.Future()

    intercept_builds(monkeypatch, block_delta)

    async def scenario(cluster):
        tick = await cluster.insert_rows(await cluster.create_table(), 100)
        query = asyncio.create_task(cluster.views.acquire_view(tick, TIMEOUT_S))
        await asyncio.wait_for(is_hedged.wait(), TIMEOUT_S)
        finished, _ = await asyncio.wait([query], timeout=1)
        await cancel_tasks([query])
        assert finished

    run_scenario(tmp_path, scenario)
