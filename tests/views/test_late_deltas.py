"""A tick whose delta is late asks its shards again, and omits those that no longer answer."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from draftmark.controller.deltas import DeltaCollector
from draftmark.controller.view import Cut, ViewManifest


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

    topology = SimpleNamespace(refresh=mock.AsyncMock(), shards={1: SimpleNamespace(created_tick=0)})
    collector = DeltaCollector(SimpleNamespace(topology=topology), [SimpleNamespace(run_jobs=run_jobs)], None)
    collector._close_shard = close_shard
    collector._list_deltas = lambda manifest, index, start, end, *_: set(shard_ids) - end.lagging_ticks.keys()
    end = asyncio.run(collector.collect_deltas(ViewManifest(), Cut(1), 2, shard_ids))[0]
    assert end.lagging_ticks.keys() == expected_lagging_ids
