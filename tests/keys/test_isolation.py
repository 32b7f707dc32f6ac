"""The effect of a table with a primary key on other tables."""

import asyncio
import contextlib

import pytest

from draftmark.controller import deltas
from draftmark.controller.view import Cut, TableView, ViewManifest
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import QueryRequest
from draftmark.ingest.decoding.columns import convert_table
from draftmark.ingest.decoding.notation import Notation
from draftmark.node import replacements
from tests.keys.feed import list_misses, run_feed
from tests.views.harness import wait_until


@contextlib.contextmanager
def block_lookups(monkeypatch):
    """Yield an event that is set once a lookup of the table `events` is blocked."""
    is_started, may_continue = asyncio.Event(), asyncio.Event()
    append_copies = replacements._Resolution.append_copies

    async def wait_and_append_copies(resolution):
        if resolution._search.schema.name == "events":
            is_started.set()
            await may_continue.wait()
        await append_copies(resolution)

    with monkeypatch.context() as patch:
        patch.setattr(replacements._Resolution, "append_copies", wait_and_append_copies)
        yield is_started
        may_continue.set()


def test_slow_key_lookup_does_not_delay_another_table(tmp_path, monkeypatch):
    async def scenario(feed):
        await feed.create_table("id", "")
        await feed.run_sql("CREATE TABLE other AS SELECT 1 AS n")
        await feed.run_sql("CREATE TABLE pairs (k INT PRIMARY KEY, v INT)")
        with block_lookups(monkeypatch) as is_started:
            await feed.insert_batch(10, 0)
            await is_started.wait()
            request = QueryRequest("SELECT COUNT(*) FROM other", mode="exact", timeout_ms=3000, allow_partial=False)
            assert (await feed.gateway.execute_statement(request, feed.user)).table[0].to_pylist() == [1]
            for value in (5, 7):
                await feed.run_sql(f"INSERT INTO pairs VALUES (1, {value})")
            result = await feed.run_sql("SELECT SUM(v) FROM pairs", "model")
            assert (result.table[0].to_pylist(), result.status) == ([7], "complete")

    monkeypatch.setattr(deltas, "_LOOKUP_TIMEOUT_S", 0.2)
    run_feed(tmp_path, scenario)


@pytest.mark.parametrize("restarts_nodes", [False, True])
def test_table_with_unfinished_lookups_gives_no_answer(tmp_path, monkeypatch, restarts_nodes):
    async def scenario(feed):
        await feed.create_table()
        await feed.run_sql("CREATE TABLE other (n INT)")
        await feed.insert_batch(1000, 0)
        await feed.check_totals()
        with block_lookups(monkeypatch):
            await feed.insert_batch(100, 500)
            await feed.run_sql("SELECT COUNT(*) FROM other", min_watermark=feed.watermark)
            if restarts_nodes:
                await feed.cluster.restart_nodes()
            await feed.run_sql("INSERT INTO other VALUES (1)")
            for mode in ("model", "auto", "exact"):
                request = QueryRequest("SELECT COUNT(*) FROM events", mode=mode, timeout_ms=300)
                with pytest.raises(DraftmarkError) as refusal:
                    await feed.gateway.execute_statement(request, feed.user)
                assert refusal.value.code in (ErrorCode.UNAVAILABLE, ErrorCode.TIMEOUT)
            schema = await feed.gateway.get_table("events", feed.user)
            rows = convert_table(schema.to_public(), feed.generate_rows(0, 10), Notation())
            with pytest.raises(DraftmarkError, match="behind its inserts"):
                await feed.gateway.insert_rows(schema, rows, None, feed.user)
            assert feed.gateway._view_cache.latest_view.get_table_statistics(schema).training_state == "behind"
            scan = asyncio.create_task(feed.compare_answer("SELECT COUNT(*), SUM(weight) FROM events", "exact", 0))
            optimization = asyncio.create_task(feed.run_sql("OPTIMIZE TABLE events"))
            await feed.run_sql("INSERT INTO other VALUES (2)")
            assert not scan.done() and not optimization.done()
        assert not list_misses(await scan)
        await feed.check_totals()
        await optimization
        await wait_until(lambda: has_no_replaced_rows(feed))
        await feed.insert_batch(100, 500)
        await feed.check_totals()

    async def has_no_replaced_rows(feed):
        return not await feed.count_replaced_rows()

    monkeypatch.setattr(deltas, "_LOOKUP_TIMEOUT_S", 0.2)
    run_feed(tmp_path, scenario, node_count=3)


@pytest.mark.parametrize(("lagging_tick", "expected"), [(10, {}), (20, {"t-replaced": Cut(10)})])
def test_uncounted_rows_of_a_lagging_shard_stay_uncounted(lagging_tick, expected):
    manifest, lagging_ticks = ViewManifest({"t-replaced": TableView(uncounted_start=Cut(10))}), {1: lagging_tick}
    cuts = Cut(30, lagging_ticks), Cut(40, lagging_ticks)
    assert deltas._find_uncounted_starts(manifest, *cuts, {0: {"t-replaced": 5}}) == expected
