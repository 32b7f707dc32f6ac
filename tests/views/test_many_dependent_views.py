"""Statements whose dependent views exceed one transaction of the coordinator."""

import asyncio

import pytest
from msgspec.structs import replace

from draftmark.coordinator.records import CATALOG_VERSION_KEY, decode_record, encode_record
from draftmark.coordinator.table_records import SQL_VIEWS_PREFIX
from draftmark.errors import DraftmarkError
from draftmark.sql.views import ViewDefinition
from tests.views.harness import run_scenario
from tests.views.test_successors import open_sql_runner


async def copy_view(coordinator, name, copy_count):
    view = decode_record((await coordinator.read_entry(SQL_VIEWS_PREFIX + name)).value, ViewDefinition)
    for copy_name in (f"{name}_{index}" for index in range(copy_count)):
        record = encode_record(replace(view, name=copy_name, view_id=copy_name))
        await coordinator.commit_transaction({}, {SQL_VIEWS_PREFIX + copy_name: record, CATALOG_VERSION_KEY: bytes(32)})


@pytest.mark.parametrize("statement", ["DROP TABLE events", "DROP VIEW base", "ALTER TABLE events DROP COLUMN cost"])
def test_cascade_drops_hundreds_of_views(tmp_path, statement):
    async def scenario(cluster):
        async with open_sql_runner(cluster) as run_sql:
            await run_sql("CREATE TABLE events (lane TEXT, cost BIGINT)")
            await run_sql("CREATE VIEW base AS SELECT cost FROM events")
            await run_sql("CREATE VIEW report AS SELECT cost FROM base")
            await copy_view(cluster.coordinator, "report", 250)
            await run_sql(f"{statement} CASCADE")
        assert not await cluster.coordinator.read_prefix(SQL_VIEWS_PREFIX)

    run_scenario(tmp_path, scenario, node_count=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the views change in one transaction of at most 1 MiB")
def test_table_with_long_views_is_replaced(tmp_path):
    async def scenario(cluster):
        async with open_sql_runner(cluster) as run_sql:
            await run_sql("CREATE TABLE events (lane TEXT)")
            await run_sql("CREATE TABLE staged (LIKE events INCLUDING ALL)")
            await run_sql(f"CREATE VIEW report AS SELECT lane FROM events WHERE lane <> '{'x' * 40_000}'")
            await copy_view(cluster.coordinator, "report", 30)
            replacement = run_sql("ALTER TABLE events SET (replace_with = 'staged')")
            (outcome,) = await asyncio.gather(replacement, return_exceptions=True)
        assert not isinstance(outcome, DraftmarkError)

    run_scenario(tmp_path, scenario, node_count=1)
