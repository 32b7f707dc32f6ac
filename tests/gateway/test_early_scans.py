"""An exact query may scan the served watermark while it waits for the next one."""

import pytest

from draftmark.gateway import queries
from draftmark.gateway.api import QueryRequest

pytestmark = pytest.mark.anyio


async def test_early_scan_is_discarded_after_any_change(cluster, session, open_gateway, monkeypatch):
    monkeypatch.setattr(queries, "MIN_IDLE_US", 0)
    table = session.create_table("x BIGINT")
    request = QueryRequest(f"SELECT COUNT(*) FROM {table}", mode="exact", timeout_ms=120_000)
    async with open_gateway() as gateway:
        user = await gateway.authenticate_token(cluster.token)

        async def assert_count(expected_count, min_watermark):
            result = await gateway.execute_statement(request, user)
            assert result.table[0].to_pylist() == [expected_count] and result.watermark >= min_watermark

        # `session` blocks the event loop, so the gateway still serves the view from before each change.
        await assert_count(2, session.insert_columns(table, x=[1, 2]))
        await assert_count(3, session.insert_columns(table, x=[3]))
        await assert_count(3, session.run_query("SELECT 1", mode="exact")["watermark"])
        await assert_count(2, session.run_query(f"DELETE FROM {table} WHERE x = 1")["watermark"])
        await assert_count(0, session.run_query(f"TRUNCATE TABLE {table}")["watermark"])
