"""A deletion or a failover while a window is being extended changes no count."""

import asyncio
import math

import pytest

from draftmark.controller import training_policy
from draftmark.node import resumable_jobs
from draftmark.node.model_builder import ModelBuilder
from draftmark.sql.aggregation import Aggregation, And, Measure
from tests.views.harness import count_modelled_rows, run_scenario, wait_until
from tests.views.test_successors import count_exactly, open_sql_runner

BATCH_ROW_COUNT = 30_000
SUM_COSTS = Aggregation(predicate=And(), group_keys=(), measures=(Measure("sum", "cost"),))


class SuspendedExtension:
    """A table with one window, and a job that has all reports of a second batch but waits for `resumed`."""

    def __init__(self, monkeypatch):
        self._monkeypatch = monkeypatch
        self.merger_ids = []  # Of each attempt to extend the window.
        self.resumed = asyncio.Event()
        train_window = ModelBuilder._train_window

        async def train_and_wait(builder, request, *arguments):
            merger = await train_window(builder, request, *arguments)
            if merger.is_extension:
                self.merger_ids.append(builder._context.node_config.node_id)
                await self.resumed.wait()
            return merger

        monkeypatch.setattr(ModelBuilder, "_train_window", train_and_wait)
        monkeypatch.setattr(training_policy, "FIRST_LEVEL_INTERVAL_US", 10**18)
        monkeypatch.setattr(training_policy, "IDLE_INTERVAL_US", 10**18)

    async def start(self, cluster):
        self._cluster, self.schema = cluster, await cluster.create_table()
        await self.train_batch(lambda table: table.models[0].origin)
        await self.train_batch(lambda table: self.merger_ids and table.jobs)
        self._monkeypatch.setattr(training_policy, "FIRST_LEVEL_INTERVAL_US", 0)

    async def train_batch(self, condition):
        self._monkeypatch.setattr(training_policy, "FIRST_LEVEL_INTERVAL_US", 10**18)
        await self._cluster.acquire_view(await self._cluster.insert_rows(self.schema, BATCH_ROW_COUNT))
        self._monkeypatch.setattr(training_policy, "FIRST_LEVEL_INTERVAL_US", 0)
        await self.wait_for_table(condition)

    async def wait_for_table(self, condition):
        async def read_table():
            table = (await self._cluster.read_manifest()).tables[self.schema.table_id]
            return condition(table) and table

        return await wait_until(read_table)

    async def list_window_rows(self):
        table = await self.wait_for_table(
            lambda table: not table.successor and all(each.origin for each in table.models)
        )
        return [model.rows.row_count for model in table.models]

    async def check_totals(self, run_sql):
        view = await self._cluster.acquire_view()
        total = view.get_model_set(self.schema).estimate_groups(SUM_COSTS, 0.95).measures[0].estimate[0].as_py()
        exact_total = (await wait_until(lambda: run_sql("SELECT SUM(cost) FROM events"))).table[0][0].as_py()
        assert count_modelled_rows(view, self.schema) == await count_exactly(run_sql)
        assert math.isclose(total, exact_total, rel_tol=1e-6)


@pytest.mark.parametrize("is_resumed_first", [False, True])
def test_deletion_during_an_extension_removes_its_rows(tmp_path, monkeypatch, is_resumed_first):
    async def scenario(cluster):
        await (extension := SuspendedExtension(monkeypatch)).start(cluster)
        async with open_sql_runner(cluster) as run_sql:
            with monkeypatch.context() as patch:
                if is_resumed_first:
                    patch.setattr(training_policy.TrainingPolicy, "_plan_rebuilds", lambda *_: [])
                deletion = asyncio.create_task(run_sql("DELETE FROM events WHERE lane IN ('1', '2', '3', '4')"))
                if is_resumed_first:
                    await extension.wait_for_table(lambda table: table.successor)
                    extension.resumed.set()
                    await extension.wait_for_table(lambda table: len(table.models) == 1)
                    assert count_modelled_rows(await cluster.acquire_view(), extension.schema) == 2 * BATCH_ROW_COUNT
            await deletion
            await extension.wait_for_table(lambda table: table.deletions.count)
            extension.resumed.set()
            remaining_row_count = await count_exactly(run_sql)
            assert 0.97 < remaining_row_count / (2 * BATCH_ROW_COUNT) < 0.99
            await extension.check_totals(run_sql)
            await extension.train_batch(lambda table: table.models[-1].origin)
            assert sum(await extension.list_window_rows()) == remaining_row_count + BATCH_ROW_COUNT
            await extension.check_totals(run_sql)

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("is_job_expired", [False, True])
def test_next_controller_resumes_or_repeats_an_extension(tmp_path, monkeypatch, is_job_expired):
    async def scenario(cluster):
        await (extension := SuspendedExtension(monkeypatch)).start(cluster)
        monkeypatch.setattr(resumable_jobs, "_GRACE_PERIOD_S", 0 if is_job_expired else 3600)
        await cluster.stop_nodes(cluster.context.topology.controller.node_id)
        await cluster.acquire_view(cluster.views.latest_view.tick + 2_000_000)
        extension.resumed.set()
        assert await extension.list_window_rows() == [2 * BATCH_ROW_COUNT]
        assert len(extension.merger_ids) == 1 + is_job_expired
        async with open_sql_runner(cluster) as run_sql:
            await extension.check_totals(run_sql)

    run_scenario(tmp_path, scenario, node_count=4)


def test_rows_get_their_own_window_if_the_merger_fails_during_an_extension(tmp_path, monkeypatch):
    async def scenario(cluster):
        await (extension := SuspendedExtension(monkeypatch)).start(cluster)
        await cluster.stop_nodes(extension.merger_ids[0])
        extension.resumed.set()
        assert await extension.list_window_rows() == [BATCH_ROW_COUNT, BATCH_ROW_COUNT]
        await extension.train_batch(lambda table: table.models[-1].origin)
        assert await extension.list_window_rows() == [BATCH_ROW_COUNT, 2 * BATCH_ROW_COUNT]
        async with open_sql_runner(cluster) as run_sql:
            await extension.check_totals(run_sql)

    run_scenario(tmp_path, scenario, node_count=4)
