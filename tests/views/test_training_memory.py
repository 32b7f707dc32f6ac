"""The training tasks of large windows share the memory slots of their host."""

import asyncio

import pytest

from draftmark.controller.model_messages import TrainingQueue
from draftmark.node import piece_collector
from draftmark.node.shard_trainer import ShardTrainer
from tests.views.harness import TIMEOUT_S, run_scenario


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="first-level tasks skip the memory slot")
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
