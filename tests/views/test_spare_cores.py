"""Training that can wait takes only the idle cores of its host."""

import asyncio
import threading
import time

import pytest

from draftmark.controller.model_messages import BuildModelRequest, TrainingQueue
from draftmark.controller.view import ModelKind
from draftmark.node import training_threads
from draftmark.node.shard_trainer import ShardTrainer
from draftmark.storage.host_slots import hold_slot
from tests.views.harness import TIMEOUT_S, run_scenario, wait_until


@pytest.mark.parametrize(("idle_core_count", "expected_task_count"), [(0.4, 2), (5.2, 5), (32, 10)])
def test_tasks_that_can_wait_take_only_idle_cores(tmp_path, monkeypatch, idle_core_count, expected_task_count):
    def read_host_times_s():
        now_s = time.monotonic()
        return idle_core_count * now_s, 32 * now_s

    async def run_task():
        def count_slots():
            slot_count = meter.count_slots()
            poll_times_s[meter] = time.monotonic()
            return slot_count

        meter = training_threads.SpareCoreMeter()
        async with hold_slot(tmp_path / "slot", count_slots, TIMEOUT_S):
            del poll_times_s[meter]
            running.append(meter)
            await may_finish.wait()

    async def is_settled(min_time_s):
        return len(running) >= expected_task_count and all(each > min_time_s for each in list(poll_times_s.values()))

    async def run_tasks():
        tasks = asyncio.gather(*(run_task() for _ in range(10)))
        min_time_s = time.monotonic() + 3 * training_threads._MIN_LOAD_INTERVAL_S
        await wait_until(lambda: is_settled(min_time_s))
        assert len(running) == expected_task_count
        may_finish.set()
        await asyncio.wait_for(tasks, TIMEOUT_S)

    running, poll_times_s, may_finish = [], {}, asyncio.Event()
    monkeypatch.setattr(training_threads, "read_host_times_s", read_host_times_s)
    monkeypatch.setattr(training_threads, "count_usable_cores", lambda: 32)
    asyncio.run(run_tasks())


def test_optimize_table_waits_for_idle_cores_and_a_window_of_new_rows_does_not(tmp_path, monkeypatch):
    def count_slots(meter):
        has_asked.set()
        return int(has_idle_core.is_set())

    async def has_window(cluster, schema):
        table = (await cluster.read_manifest()).tables[schema.table_id]
        return any(model.kind is ModelKind.WINDOW for model in table.models)

    async def scenario(cluster):
        schema = await cluster.create_table()
        has_idle_core.set()
        await cluster.acquire_view(await cluster.insert_rows(schema, 60_000))
        await wait_until(lambda: has_window(cluster, schema))
        assert queue_names == {TrainingQueue.MERGE}  # Of the plan.
        has_idle_core.clear()
        has_asked.clear()
        optimization = asyncio.create_task(cluster.views.optimize_table(schema, TIMEOUT_S))
        assert await asyncio.to_thread(has_asked.wait, TIMEOUT_S) and not optimization.done()
        has_idle_core.set()
        await optimization

    has_asked, has_idle_core = threading.Event(), threading.Event()
    queue_names, hold_spare_slot = set(), ShardTrainer._hold_spare_slot
    monkeypatch.setattr(
        ShardTrainer, "_hold_spare_slot", lambda self, name: queue_names.add(name) or hold_spare_slot(self, name)
    )
    monkeypatch.setattr(BuildModelRequest, "is_small_job", False)
    monkeypatch.setattr(training_threads.SpareCoreMeter, "count_slots", count_slots)
    run_scenario(tmp_path, scenario)
