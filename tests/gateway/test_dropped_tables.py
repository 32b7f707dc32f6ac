"""Statements that start before a DROP TABLE or a DELETE, and end after it."""

import asyncio

import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import QueryRequest
from draftmark.gateway.catalog import Catalog
from draftmark.gateway.view_cache import ViewCache


@pytest.mark.parametrize(
    ("sql", "mode"),
    [
        *(("SELECT COUNT(*) FROM {dropped}", mode) for mode in ("model", "auto", "exact")),
        ("SELECT COUNT(*) FROM {kept} WHERE x IN (SELECT x FROM {dropped})", "auto"),
        ("DELETE FROM {kept} WHERE x IN (SELECT x FROM {dropped})", "auto"),
    ],
)
def test_statement_that_overlaps_a_drop_is_refused(cluster, session, open_gateway, monkeypatch, sql, mode):
    dropped, kept = session.create_table("x BIGINT"), session.create_table("x BIGINT")
    session.insert_columns(dropped, x=range(10))
    session.insert_columns(kept, x=range(100))
    session.run_query(f"DELETE FROM {dropped} WHERE x < 6")
    acquire_view = ViewCache.acquire_view

    async def drop_and_acquire_view(cache, _, *arguments):
        await asyncio.to_thread(session.run_query, f"DROP TABLE IF EXISTS {dropped}")
        return await acquire_view(cache, await cache.read_acknowledged_tick(), *arguments)

    async def run():
        async with open_gateway() as gateway:
            user = await gateway.authenticate_token(cluster.token)
            monkeypatch.setattr(ViewCache, "acquire_view", drop_and_acquire_view)
            request = QueryRequest(sql.format(dropped=dropped, kept=kept), mode, timeout_ms=120_000)
            with pytest.raises(DraftmarkError) as error:
                await gateway.execute_statement(request, user)
            return error.value.code

    assert asyncio.run(run()) is ErrorCode.UNKNOWN_TABLE
    assert session.run_query(f"SELECT COUNT(*) FROM {kept}", mode="exact")["rows"][0][0] == 100


def test_overlapping_deletes_count_each_row_once(cluster, session, open_gateway, monkeypatch):
    table, commit_change = session.create_table("x BIGINT"), Catalog.commit_change
    session.insert_columns(table, x=range(100))

    async def delete_and_commit_change(*arguments):
        answer = await asyncio.to_thread(session.run_query, f"DELETE FROM {table} WHERE x < 60")
        assert answer["command"] == "DELETE 60"
        await commit_change(*arguments)

    async def run():
        async with open_gateway() as gateway:
            monkeypatch.setattr(Catalog, "commit_change", delete_and_commit_change)
            request = QueryRequest(f"DELETE FROM {table} WHERE x < 70")
            return await gateway.execute_statement(request, await gateway.authenticate_token(cluster.token))

    assert asyncio.run(run()).command == "DELETE 10"
