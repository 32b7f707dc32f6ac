"""The controller's work for one table may fail or be slow, and neither stops it nor affects another table."""

import time

import pytest

from draftmark.catalog.schema import TableSchema
from draftmark.controller import table_updater, training
from draftmark.controller.training_policy import TrainingPolicy
from draftmark.replication.override import force_recovery
from draftmark.storage.shard_store import ShardStore
from tests.views.harness import TIMEOUT_S, run_scenario, wait_for_row_count, wait_for_state
from tests.views.test_successors import count_exactly, open_sql_runner

STEPS = {
    "view": (table_updater.TableUpdater, "_revise_group_columns"),
    "planning": (training.Trainer, "_plan_jobs"),
    "row change": (table_updater, "plan_row_change"),
    "recount": (ShardStore, "open_row_counter"),
}


@pytest.mark.parametrize("step_name", STEPS)
def test_failed_step_affects_only_its_table_and_is_reported(tmp_path, monkeypatch, step_name):
    function = getattr(*STEPS[step_name])

    def fail_for_one_table(*arguments):
        schemas = (each.schema if isinstance(each, TrainingPolicy) else each for each in arguments)
        if any(isinstance(each, TableSchema) and each.name == "failing" for each in schemas):
            raise ValueError("injected")
        return function(*arguments)

    async def scenario(cluster):
        failing, other = await cluster.create_table("failing"), await cluster.create_table("other")
        for schema in (failing, other):
            await cluster.acquire_view(await cluster.insert_rows(schema, 100))
        with monkeypatch.context() as patch:
            patch.setattr(*STEPS[step_name], fail_for_one_table)
            if step_name == "recount":
                await force_recovery(cluster.coordinator, 0, "node-0")
            elif step_name == "row change":
                async with open_sql_runner(cluster) as run_sql:
                    await run_sql("ALTER TABLE failing SET (retention = '1 day')")
            await cluster.insert_rows(failing, 100)
            await wait_for_state(cluster, failing, "stuck")
            await cluster.insert_rows(other, 100)
            await cluster.views.optimize_table(other, TIMEOUT_S)
            await wait_for_row_count(cluster.views, other, 200)
        await wait_for_state(cluster, failing, "ok")
        await wait_for_row_count(cluster.views, failing, 200)

    run_scenario(tmp_path, scenario, node_count=1)


def test_deletion_completes_however_long_a_shard_counts(tmp_path, monkeypatch):
    open_row_counter = ShardStore.open_row_counter

    def open_slow_counter(*arguments):
        count_rows = open_row_counter(*arguments)
        return lambda: time.sleep(11) or count_rows()

    async def scenario(cluster):
        await cluster.insert_rows(await cluster.create_table(), 100)
        async with open_sql_runner(cluster) as run_sql:
            await run_sql("DELETE FROM events WHERE cost > 0")
            assert await count_exactly(run_sql) == 0

    monkeypatch.setattr(ShardStore, "open_row_counter", open_slow_counter)
    run_scenario(tmp_path, scenario, node_count=1)
