"""The effect of a table with a primary key on other tables."""

import asyncio

import pytest

from draftmark.errors import DraftmarkError
from draftmark.gateway.api import QueryRequest
from draftmark.node import replacements
from tests.keys.feed import run_feed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a shard reports a tick only after its key lookups")
def test_slow_key_lookup_does_not_delay_another_table(tmp_path, monkeypatch):
    is_started, may_continue, outcomes = asyncio.Event(), asyncio.Event(), []
    build_entries = replacements._Resolution.build_entries

    async def wait_and_build_entries(resolution):
        is_started.set()
        await may_continue.wait()
        return await build_entries(resolution)

    monkeypatch.setattr(replacements._Resolution, "build_entries", wait_and_build_entries)

    async def scenario(feed):
        await feed.create_table("id", "")
        await feed.run_sql("CREATE TABLE other AS SELECT 1 AS n")
        await feed.insert_batch(10, 0)
        await is_started.wait()
        request = QueryRequest("SELECT COUNT(*) FROM other", mode="exact", timeout_ms=3000, allow_partial=False)
        try:
            outcomes.append((await feed.gateway.execute_statement(request, feed.user)).table[0].to_pylist())
        except DraftmarkError as error:
            outcomes.append(error.message)
        may_continue.set()

    run_feed(tmp_path, scenario)
    assert outcomes == [[1]]
