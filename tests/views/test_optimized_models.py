"""OPTIMIZE TABLE removes deleted texts and undoes thinning, and a deletion undoes what its rows did to a window."""

import pyarrow as pa

from draftmark.catalog.replaced_rows import get_replaced_table_id
from draftmark.cluster.admin import update_settings
from draftmark.controller import training, training_policy
from draftmark.controller.view import ModelKind, PlanFit
from draftmark.model.fitting.messages import decode_plan
from draftmark.process.formats import FORMATS
from draftmark.storage.model_transfer import FileDownload
from tests.keys.feed import run_feed
from tests.views.harness import TIMEOUT_S, run_scenario, wait_until
from tests.views.test_drifting_tables import DriftingTable
from tests.views.test_successors import open_sql_runner


async def wait_for_table(cluster, table_id, condition):
    async def read_table():
        await cluster.views.acquire_current_view(1)
        table = (await cluster.read_manifest()).tables.get(table_id)
        return table and condition(table) and table

    return await wait_until(read_table)


def has_only_windows(table):
    return table.plan and all(each.kind is not ModelKind.DELTA for each in table.models)


async def list_planned_lanes(cluster):
    lanes = set()
    for table in (await cluster.read_manifest()).tables.values():
        for plan in filter(None, (table.plan, table.settled_plan)):
            content = bytes(await FileDownload(cluster.context, plan.file).fetch_content())
            lanes.update(decode_plan(content).plan.dictionaries["lane"].to_pylist())
    return lanes


def test_plan_that_was_renewed_after_a_deletion_loses_the_deleted_text(tmp_path, monkeypatch):
    monkeypatch.setattr(training_policy, "IDLE_INTERVAL_US", 0)

    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 20_000, 31)
        first = await wait_for_table(cluster, schema.table_id, has_only_windows)
        async with open_sql_runner(cluster) as run_sql:
            await run_sql("DELETE FROM events WHERE lane = '30'")
            await cluster.insert_rows(schema, 80_000, 30)
            await wait_for_table(cluster, schema.table_id, lambda table: table.plan.tick > first.plan.tick)
            assert "30" in await list_planned_lanes(cluster)
            await run_sql("OPTIMIZE TABLE events")
        assert "30" not in await list_planned_lanes(cluster)

    run_scenario(tmp_path, scenario, node_count=1)


def test_plan_of_the_replaced_rows_loses_a_deleted_text(tmp_path, monkeypatch):
    monkeypatch.setattr(training_policy, "IDLE_INTERVAL_US", 0)

    async def scenario(feed):
        await feed.create_table(options="time_column = 't'")
        await feed.insert_rows(rows := feed.generate_rows(60_000, 0))
        await feed.insert_rows(rows[:12_000].set_column(5, "weight", pa.array([1] * 12_000)))
        replaced_id = get_replaced_table_id((await feed.gateway.get_table("events", feed.user)).table_id)
        await wait_for_table(feed.cluster, replaced_id, has_only_windows)
        await feed.run_sql("DELETE FROM events WHERE lane = '2'")
        await feed.run_sql("OPTIMIZE TABLE events")
        await wait_for_table(feed.cluster, replaced_id, lambda table: not table.models)
        assert "2" not in await list_planned_lanes(feed.cluster)

    run_feed(tmp_path, scenario)


def test_optimize_restores_a_table_that_a_low_budget_has_thinned(tmp_path):
    async def scenario(cluster):
        async def optimize_table(budget_bytes):
            await update_settings(cluster.context, {"model_budget_bytes": budget_bytes})
            is_limited = budget_bytes < 10**9
            await wait_for_table(
                cluster, schema.table_id, lambda table: not is_limited or table.models[0].max_row_bytes
            )
            await cluster.views.optimize_table(schema, TIMEOUT_S)
            return sum(each.size_bytes for each in (await cluster.read_manifest()).tables[schema.table_id].models)

        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 600_000)
        full_bytes = await optimize_table(16 * 10**9)
        assert await optimize_table(1_000_000) < 0.6 * full_bytes

        async def is_restored():  # The controller may not know the new setting yet.
            return await optimize_table(16 * 10**9) > 0.9 * full_bytes

        await wait_until(is_restored)

    run_scenario(tmp_path, scenario, node_count=1)


def test_optimize_fits_a_table_again_that_an_earlier_release_has_settled(tmp_path, monkeypatch):
    async def scenario(cluster):
        async def optimize_table():
            await cluster.views.optimize_table(schema, TIMEOUT_S)
            (model,) = (await cluster.read_manifest()).tables[schema.table_id].models
            assert model.kind is ModelKind.SETTLED
            return model.file.digest

        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 20_000)
        with monkeypatch.context() as patch:
            patch.setattr(training, "get_active_formats", lambda: FORMATS[3])
            old_digest = await optimize_table()
        assert old_digest != await optimize_table() == await optimize_table()

    run_scenario(tmp_path, scenario, node_count=1)


def test_window_is_typical_again_after_the_deletion_of_its_large_values(tmp_path, monkeypatch):
    async def scenario(cluster):
        await (table := DriftingTable(monkeypatch)).create(cluster)
        await table.wait_for_windows()
        ordinary = table.rows[:50_000]
        large = ordinary[:30_000].set_column(5, "surcharge", pa.array([41.0] * 30_000))
        await cluster.write_rows(table.schema, pa.concat_tables([ordinary, large]))
        await wait_for_table(
            cluster, table.schema.table_id, lambda view: has_only_windows(view) and view.models[-1].is_atypical
        )
        async with open_sql_runner(cluster) as run_sql:
            await run_sql("DELETE FROM events WHERE surcharge = 41")
        table.rows = pa.concat_tables([table.rows, ordinary])
        await table.wait_for_windows(lambda view: all(each.plan_fit is PlanFit.TYPICAL for each in view.models))

    run_scenario(tmp_path, scenario, node_count=1)
