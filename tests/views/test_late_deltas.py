"""A late delta: its tick omits the shards that no longer answer, and another merger takes over from a slow one."""

import asyncio
import math
from types import SimpleNamespace
from unittest import mock

import pytest

from draftmark.controller import delta_jobs
from draftmark.controller.deltas import DeltaCollector
from draftmark.controller.merger_history import MergerHistory
from draftmark.controller.view import Cut, ViewManifest
from draftmark.storage.model_transfer import SuspectNodes

SCHEMA = SimpleNamespace(table_id="table", name="table")


@pytest.mark.parametrize(("has_delta_finished", "expected_lagging_ids"), [(True, set()), (False, {1})])
def test_a_silent_shard_discards_only_an_unfinished_delta(has_delta_finished, expected_lagging_ids):
    model, shard_ids = SimpleNamespace(file=None), (0, 1)

    async def close_shard(shard_id, tick, after_tick, *_):
        if after_tick == tick and shard_id == 1:
            model.file = has_delta_finished or None
            return None
        return {"table": 5}

    async def run_jobs(requests, deadline_s):
        task = asyncio.create_task(asyncio.sleep(0))
        request = SimpleNamespace(shard_ids=requests)
        return {"table": SimpleNamespace(request=request, task=task, get_model=lambda: model)}

    topology = SimpleNamespace(refresh=mock.AsyncMock(), tables={}, shards={1: SimpleNamespace(created_tick=0)})
    collector = DeltaCollector(SimpleNamespace(topology=topology), [SimpleNamespace(run_jobs=run_jobs)], None)
    collector._close_shard = close_shard
    collector._list_deltas = lambda manifest, index, start, end, *_: set(shard_ids) - end.lagging_ticks.keys()
    end = asyncio.run(collector.collect_deltas(ViewManifest(), Cut(1), 2, shard_ids))[0]
    assert end.lagging_ticks.keys() == expected_lagging_ids


@pytest.mark.parametrize("is_large", [False, True])
def test_a_slow_merger_is_replaced(monkeypatch, is_large):
    """The first merger takes 1,000 iterations of the event loop, and a hedge starts within a few."""
    monkeypatch.setattr(delta_jobs, "_HEDGE_AFTER_S", 0.0)

    async def build_delta(request, node_id):
        for _ in range(1000 if node_id == "slow" else 0):
            await asyncio.sleep(0)
        return node_id

    context = SimpleNamespace(node_config=SimpleNamespace(node_id="fast"))
    scheduler = delta_jobs.DeltaScheduler(context, SuspectNodes(), mock.Mock(), 0)
    scheduler._build_delta = build_delta
    job = delta_jobs.DeltaJob(SimpleNamespace(schema=SCHEMA, is_large=is_large, row_count=10**6))
    assert asyncio.run(scheduler._run_job(job, ["slow"], math.inf)) == "fast"


@pytest.mark.parametrize("is_large", [False, True])
def test_later_deltas_go_to_the_merger_that_finished_first(monkeypatch, is_large):
    monkeypatch.setattr(delta_jobs, "_HEDGE_AFTER_S", 0.0)
    called_ids = []

    async def build_delta(request, node_id):
        called_ids.append(node_id)
        if node_id == called_ids[0]:
            await asyncio.Future()
        return node_id

    context = SimpleNamespace(node_config=SimpleNamespace(node_id="controller"))
    scheduler = delta_jobs.DeltaScheduler(context, SuspectNodes(), mock.Mock(), 0)
    scheduler._build_delta = build_delta

    async def run_job():
        job = delta_jobs.DeltaJob(SimpleNamespace(schema=SCHEMA, is_large=is_large, row_count=10**6))
        async with asyncio.timeout(60):
            return await scheduler._run_job(job, ["a", "b", "c"], math.inf)

    assert [asyncio.run(run_job()) for _ in range(4)] == [called_ids[1]] * 4
    assert called_ids.count(called_ids[0]) == 1


def test_hedge_delay_follows_earlier_deltas_and_grows_after_a_useless_hedge():
    history = MergerHistory()
    assert [history.compute_hedge_delay_s(row_count, 4.0) for row_count in (10**6, 40 * 10**6)] == [4.0, 40.0]
    for duration_s in (2.0, 2.0, 9.0, 2.0):
        history.record_delta(4_000_000, duration_s, False)
    assert [history.compute_hedge_delay_s(row_count, 4.0) for row_count in (10**6, 8 * 10**6)] == [5.0, 10.0]
    history.record_delta(4_000_000, 8.0, True)
    assert history.compute_hedge_delay_s(4_000_000, 4.0) == 20.0
