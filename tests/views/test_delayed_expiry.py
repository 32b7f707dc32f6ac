"""The wait for a shard that does not close a tick postpones the expiry of no row on the other shards."""

import asyncio
import time
from types import SimpleNamespace

from draftmark.controller import deltas, publisher
from draftmark.controller.clock import CLOCK_KEY, ClockRecord
from draftmark.coordinator.records import decode_record
from tests.views.harness import TIMEOUT_S, run_scenario
from tests.views.test_wrong_clocks import advance_all_clocks

MINUTE_US = 60_000_000


def test_timeout_of_a_lagging_shard_postpones_no_expiry(tmp_path, monkeypatch):
    async def scenario(cluster):
        async def close_shard_or_time_out(collector, shard_id, *arguments):
            if shard_id:
                closing_tasks.append(asyncio.current_task())
                return await close_shard(collector, shard_id, *arguments)
            if not has_timed_out.is_set():
                await asyncio.sleep(0)  # The calls for the other shards start.
                await asyncio.wait(closing_tasks)
                advance_all_clocks(monkeypatch, 30 * MINUTE_US)
                for module in (deltas, publisher):  # The event loop keeps its own clock.
                    monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: time.monotonic_ns() / 1e9))
                has_timed_out.set()
            return None

        close_shard, closing_tasks, has_timed_out = deltas.DeltaCollector._close_shard, [], asyncio.Event()
        schema = await cluster.create_table(retention_us=60 * MINUTE_US)
        await cluster.acquire_view(await cluster.insert_rows(schema, 1000))
        monkeypatch.setattr(deltas.DeltaCollector, "_close_shard", close_shard_or_time_out)
        await asyncio.wait_for(has_timed_out.wait(), TIMEOUT_S)
        assert (await cluster.acquire_view(time.time_ns() // 1000)).count_rows(schema) == 1000
        record = decode_record((await cluster.coordinator.read_entry(CLOCK_KEY)).value, ClockRecord)
        advance_all_clocks(monkeypatch, 40 * MINUTE_US)
        view = await cluster.acquire_view(time.time_ns() // 1000)
        assert (view.status, view.count_rows(schema)) == ("partial", 0)
        assert all(delay.duration_us < 30 * MINUTE_US for delay in record.delays)

    run_scenario(tmp_path, scenario)
