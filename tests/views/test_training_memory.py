"""The training tasks of large windows share the memory slots of their host."""

import asyncio
from contextlib import AsyncExitStack, asynccontextmanager

import pytest

from draftmark.controller.host_memory import HostMemory
from draftmark.controller.model_messages import TrainingQueue
from draftmark.model.training import reports
from draftmark.node import piece_collector, shard_trainer
from draftmark.node.model_builder import ModelBuilder
from draftmark.node.shard_trainer import ShardTrainer
from tests.views.harness import TIMEOUT_S, run_scenario, wait_until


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


def test_report_buffers_fewer_rows_on_a_host_without_free_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(shard_trainer, "read_host_memory", lambda: HostMemory(4 << 30, 0))
    sizes_bytes, create_buffer = [], reports.RowBuffer

    def record_size(structure, family_count, max_bytes, max_batch_size):
        sizes_bytes.append(max_bytes)
        return create_buffer(structure, family_count, max_bytes, max_batch_size)

    monkeypatch.setattr(reports, "RowBuffer", record_size)

    async def scenario(cluster):
        await cluster.insert_rows(await cluster.create_table(), 60_000)
        await wait_until(lambda: asyncio.sleep(0, sizes_bytes))

    run_scenario(tmp_path, scenario)
    assert set(sizes_bytes) == {reports._MIN_PASS_BYTES}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a merger reserves no memory for its keys")
def test_merger_reserves_memory_for_the_window_that_it_builds(tmp_path, monkeypatch):
    sizes_bytes, compute = [], ModelBuilder._compute

    async def record_sizes(builder, request, function, *arguments):
        result = await compute(builder, request, function, *arguments)
        if getattr(function, "__name__", "") == "build_model":
            sizes_bytes.append((builder._reserved_bytes, len(result)))
        return result

    monkeypatch.setattr(ModelBuilder, "_compute", record_sizes)

    async def scenario(cluster):
        await cluster.insert_rows(await cluster.create_table(), 60_000, lane_count=10**18)
        await wait_until(lambda: asyncio.sleep(0, sizes_bytes))

    run_scenario(tmp_path, scenario, node_count=1)
    reserved_bytes, model_bytes = sizes_bytes[0]
    assert reserved_bytes >= 8 * model_bytes
