"""The training tasks of large windows share the memory slots of their host."""

import asyncio
from contextlib import AsyncExitStack, asynccontextmanager

from draftmark.controller.host_memory import HostMemory
from draftmark.controller.model_messages import TrainingQueue
from draftmark.node import piece_collector, shard_trainer
from draftmark.node.shard_trainer import ShardTrainer
from tests.views.harness import TIMEOUT_S, run_scenario


def test_first_level_task_of_a_large_window_takes_a_memory_slot(tmp_path, monkeypatch):
    monkeypatch.setattr(piece_collector, "_MIN_LARGE_WINDOW_BYTES", 1)
    requests, train_piece = asyncio.Queue(), ShardTrainer.train_piece

    async def record_request(trainer, request):
        if request.queue is TrainingQueue.URGENT:
            requests.put_nowait(request)
        return await train_piece(trainer, request)

    monkeypatch.setattr(ShardTrainer, "train_piece", record_request)

    async def scenario(cluster):
        await cluster.insert_rows(await cluster.create_table(), 60_000)
        request = await asyncio.wait_for(requests.get(), TIMEOUT_S)
        assert request.is_large

    run_scenario(tmp_path, scenario)


def test_many_keys_need_a_memory_slot_that_no_long_job_holds(tmp_path, monkeypatch):
    monkeypatch.setattr(piece_collector, "_MIN_LARGE_WINDOW_BYTES", 500_000)  # About twice the window's budget.
    monkeypatch.setattr(shard_trainer, "read_host_memory", lambda: HostMemory(4 << 30, 4 << 30))
    has_memory_slot, hold_slot = asyncio.Event(), ShardTrainer._hold_slot

    @asynccontextmanager
    async def hold_slot_beside_long_job(trainer, name, slot_count):
        async with AsyncExitStack() as stack:
            if is_memory := name.startswith("memory"):
                await stack.enter_async_context(hold_slot(trainer, "memory", 1))
            await stack.enter_async_context(hold_slot(trainer, name, slot_count))
            if is_memory and slot_count == 1:
                has_memory_slot.set()
            yield

    monkeypatch.setattr(ShardTrainer, "_hold_slot", hold_slot_beside_long_job)

    async def scenario(cluster):
        await cluster.insert_rows(await cluster.create_table(), 60_000, lane_count=10**9)
        await asyncio.wait_for(has_memory_slot.wait(), TIMEOUT_S)

    run_scenario(tmp_path, scenario)
