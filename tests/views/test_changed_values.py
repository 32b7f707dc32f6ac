"""A window whose rows no longer have the values of its deltas gets a new sample."""

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.controller import training_policy
from draftmark.controller.training_policy import TrainingPolicy
from draftmark.controller.view import ModelKind
from draftmark.node.model_builder import ModelBuilder
from tests.views.harness import TIMEOUT_S, count_modelled_rows, run_scenario, wait_until
from tests.views.test_successors import open_sql_runner


@pytest.mark.parametrize("has_many_hosts", [False, True])
def test_generated_column_is_dropped_while_its_rows_are_in_deltas(tmp_path, monkeypatch, caplog, has_many_hosts):
    monkeypatch.setattr(training_policy, "IDLE_INTERVAL_US", 0)
    monkeypatch.setattr(ModelBuilder, "_has_many_hosts", lambda _: has_many_hosts)

    async def scenario(cluster):
        async def insert_rows(row_count):
            costs = np.arange(row_count, dtype=np.float64) % 10
            stored = replace(schema, columns=schema.columns[:1])
            return await cluster.write_rows(schema, pa.table([costs], schema=stored.to_arrow()))

        async def read_table():
            return (await cluster.read_manifest()).tables[schema.table_id]

        async def has_plan():
            return (await read_table()).plan

        async def has_only_windows():
            view = await cluster.acquire_view()
            is_done = all(each.kind is not ModelKind.DELTA for each in view.manifest.tables[schema.table_id].models)
            return is_done and view

        async with open_sql_runner(cluster) as run_sql:
            await run_sql("CREATE TABLE events (cost DOUBLE, is_high BOOLEAN GENERATED ALWAYS AS (cost > 5) STORED)")
            await cluster.context.topology.refresh()
            schema = cluster.context.topology.tables["events"]
            await insert_rows(100_000)
            await cluster.views.optimize_table(schema, TIMEOUT_S)
            with monkeypatch.context() as patch:
                patch.setattr(TrainingPolicy, "_plan_windows", lambda *_: ())
                await cluster.acquire_view(await insert_rows(10))
                await wait_until(has_plan)
                await cluster.acquire_view(await insert_rows(70_000))
                await run_sql("ALTER TABLE events DROP COLUMN is_high")
                await cluster.views.acquire_current_view(TIMEOUT_S)
            await cluster.context.topology.refresh()
            schema = cluster.context.topology.tables["events"]
            assert count_modelled_rows(await wait_until(has_only_windows), schema) == 170_010
        assert "has more sampled rows than rows" in caplog.text
        assert "building a run failed" not in caplog.text

    caplog.set_level("INFO", "draftmark.node.model_builder")
    run_scenario(tmp_path, scenario)
