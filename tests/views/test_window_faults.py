"""Each row is binned once, and deletions and failures leave the grids and the samples with the same rows."""

import asyncio
from collections import Counter

import numpy as np
import pytest

from draftmark.controller import retention, training_policy
from draftmark.controller.model_messages import BuildWindow, SubtractRows
from draftmark.controller.view import ModelKind
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.coding.synopsis_format import decode_synopsis
from draftmark.model.fitting import reports
from draftmark.model.fitting.messages import decode_plan
from draftmark.model.fitting.sampling import compute_size_codes
from draftmark.model.synopsis.priorities import LEVELS_PER_OCTAVE
from draftmark.node import hosted_replica, resumable_jobs
from draftmark.node.model_builder import ModelBuilder
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure
from draftmark.storage.model_transfer import FileDownload
from tests.model.model_helpers import list_groups
from tests.views.harness import count_modelled_rows, run_scenario, wait_until
from tests.views.test_successors import count_exactly, open_sql_runner, suspend_rebuilds

BATCH_ROW_COUNT = 30_000
DELETE_LANES = "DELETE FROM events WHERE lane IN ('1', '2', '3', '4')"
TABLE_TOTAL = Aggregation(And(), (), (Measure("sum", "cost"),))
LANE_TOTALS = Aggregation(And(), (ColumnKey("lane"),), (Measure("count", None), Measure("sum", "cost")))


class ObservedTable:
    """Counts the rows that hosts bin and sample. A job waits before it stores its result unless `resumed` is set."""

    def __init__(self, monkeypatch, suspended_type=BuildWindow):
        self.merger_ids, self.row_counts = [], Counter()  # The first is of each job of `suspended_type`.
        self.resumed = asyncio.Event()
        self.resumed.set()
        build_model, fit_synopsis = ModelBuilder.build_model, reports.fit_synopsis

        async def build_and_wait(builder, request):
            result = await build_model(builder, request)
            if isinstance(request.job, suspended_type):
                self.merger_ids.append(builder._context.node_config.node_id)
                await self.resumed.wait()
            return result

        def fit_and_count(schema, plan, chunks, level, *arguments):
            synopsis = fit_synopsis(schema, plan, chunks, level, *arguments)
            self.row_counts["binned"] += synopsis.row_count * bool(plan.structure.structure_id)
            self.row_counts["sampled"] += synopsis.row_count * (level is not None)
            return synopsis

        monkeypatch.setattr(ModelBuilder, "build_model", build_and_wait)
        monkeypatch.setattr(reports, "fit_synopsis", fit_and_count)
        monkeypatch.setattr(training_policy, "IDLE_INTERVAL_US", 0)

    async def create(self, cluster):
        self._cluster, self.schema = cluster, await cluster.create_table()
        await self.train_batch()

    async def insert_batch(self):
        await self._cluster.acquire_view(await self._cluster.insert_rows(self.schema, BATCH_ROW_COUNT))

    async def train_batch(self):
        await self.insert_batch()
        return await self.list_window_rows()

    async def suspend_window(self):
        self.resumed.clear()
        self.merger_ids.clear()
        await self.insert_batch()
        await self.wait_for_table(lambda table: self.merger_ids and table.jobs)

    async def wait_for_table(self, condition):
        async def read_table():
            await self._cluster.views.acquire_current_view(1)
            table = (await self._cluster.read_manifest()).tables[self.schema.table_id]
            return condition(table) and table

        return await wait_until(read_table)

    async def list_window_rows(self):
        table = await self.wait_for_table(
            lambda table: (
                not table.successor and all(each.file and each.kind > ModelKind.DELTA for each in table.models)
            )
        )
        return [model.rows.row_count for model in table.models]

    async def _read_samples(self):
        """Return the sample and the plan of each file."""

        async def read_file(file):
            return bytes(await FileDownload(self._cluster.context, file).fetch_content())

        samples = []
        for model in (await self._cluster.read_manifest()).tables[self.schema.table_id].models:
            shared = model.plan and decode_plan(await read_file(model.plan))
            samples.append((decode_synopsis(await read_file(model.file), shared and shared.reference).sample, shared))
        return samples

    async def read_sampled_costs(self):
        return [cost for sample, _ in await self._read_samples() for cost in sample.columns["cost"].to_pylist()]

    async def check_rows(self, run_sql):
        """Compare the grids and the samples with the stored rows, each of which has a distinct cost."""
        sql = "SELECT lane, COUNT(*) AS n, SUM(cost) AS total FROM events GROUP BY lane"
        rows = (await wait_until(lambda: run_sql(sql))).table.to_pylist()
        expected = {row["lane"]: (row["n"], row["total"]) for row in rows}
        estimates = (await self._cluster.acquire_view()).get_model_set(self.schema).estimate_groups(LANE_TOTALS, 0.95)
        columns = estimates.keys[0], *(measure.estimate for measure in estimates.measures)
        actual = {
            lane: (count, total) for lane, count, total in zip(*(each.to_pylist() for each in columns), strict=True)
        }
        assert {lane: count for lane, (count, _) in actual.items()} == {key: each[0] for key, each in expected.items()}
        assert all(actual[lane] == pytest.approx(totals, rel=0.01) for lane, totals in expected.items())  # Dithered.
        model_set = (await self._cluster.acquire_view()).get_model_set(self.schema)
        ((_, low, high),) = list_groups(model_set.estimate_groups(TABLE_TOTAL, 1 - 1e-6))[()]
        assert low * (1 - 1e-9) <= sum(row["total"] for row in rows) <= high * (1 + 1e-9) < 1.002 * low
        sampled_costs = await self.read_sampled_costs()
        stored_costs = (await run_sql("SELECT cost FROM events GROUP BY cost")).table[0].to_pylist()
        assert len(set(sampled_costs)) == len(sampled_costs) > 4000 and set(sampled_costs) <= set(stored_costs)
        costs, is_certain = np.sort(stored_costs), True  # Whether the inclusion probability is 1 in every file.
        for sample, shared in await self._read_samples():
            size_codes = compute_size_codes(costs[None], shared.plan.size_function.factors)
            assert size_codes[-5] >= sample.level - LEVELS_PER_OCTAVE  # A probability of at least 1/2.
            is_certain &= size_codes >= sample.level
        assert set(costs[is_certain].tolist()) <= set(sampled_costs)


def test_rows_are_binned_once_and_a_deletion_bins_only_its_own(tmp_path, monkeypatch):
    monkeypatch.setattr(training_policy, "WINDOW_ADDITION_LIMITS", ((2, 32 << 20),))

    async def scenario(cluster):
        async def list_digests():
            return {file.digest for file in (await cluster.read_manifest()).iterate_files()}

        await (table := ObservedTable(monkeypatch)).create(cluster)
        for _ in range(7):
            await table.train_batch()
        await table.wait_for_table(lambda view: len(view.models) < 7 and not view.jobs)
        row_count = 8 * BATCH_ROW_COUNT
        # The first delta has no plan, so its window draws the sample again.
        assert table.row_counts == {"binned": row_count, "sampled": row_count + BATCH_ROW_COUNT}
        async with open_sql_runner(cluster) as run_sql:
            await table.check_rows(run_sql)
            table.row_counts.clear()
            sampled_costs = await table.read_sampled_costs()
            overlapping = [DELETE_LANES, DELETE_LANES, "DELETE FROM events WHERE lane IN ('4', '5') OR cost < 0.1"]
            await asyncio.gather(*map(run_sql, overlapping))
            await run_sql(DELETE_LANES)
            await run_sql("DELETE FROM events WHERE cost BETWEEN 20 AND 30")
            remaining_row_count = await count_exactly(run_sql)
            assert +table.row_counts == {"binned": row_count - remaining_row_count}
            assert set(await table.read_sampled_costs()) < set(sampled_costs)
            await table.check_rows(run_sql)
            table.row_counts.clear()
            earlier_digests = await list_digests()
            for _ in range(2):
                await run_sql("OPTIMIZE TABLE events")
                assert table.row_counts == {"binned": remaining_row_count, "sampled": remaining_row_count}
            await table.check_rows(run_sql)
            assert earlier_digests.isdisjoint(await list_digests())  # The earlier plans have the deleted lanes.
            await table.train_batch()
            await run_sql("TRUNCATE events")
            assert not await list_digests()

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("is_resumed_first", [False, True])
def test_deletion_during_a_window_job_removes_its_rows(tmp_path, monkeypatch, is_resumed_first):
    async def scenario(cluster):
        await (table := ObservedTable(monkeypatch)).create(cluster)
        await table.suspend_window()
        async with open_sql_runner(cluster) as run_sql:
            with monkeypatch.context() as patch:
                if is_resumed_first:
                    patch.setattr(training_policy.TrainingPolicy, "_plan_rebuilds", lambda *_: [])
                deletion = asyncio.create_task(run_sql(DELETE_LANES))
                if is_resumed_first:
                    await table.wait_for_table(lambda view: view.successor)
                    table.resumed.set()
                    await table.wait_for_table(lambda view: view.models[-1].kind is ModelKind.WINDOW)
                    assert count_modelled_rows(await cluster.acquire_view(), table.schema) == 2 * BATCH_ROW_COUNT
            await deletion
            await table.wait_for_table(lambda view: view.deletions.count)
            table.resumed.set()
            remaining_row_count = await count_exactly(run_sql)
            assert 0.97 < remaining_row_count / (2 * BATCH_ROW_COUNT) < 0.99
            await table.check_rows(run_sql)
            assert sum(await table.train_batch()) == remaining_row_count + BATCH_ROW_COUNT
            await table.check_rows(run_sql)

    run_scenario(tmp_path, scenario)


def test_deletion_keeps_the_later_rows_that_match_its_condition(tmp_path, monkeypatch):
    async def scenario(cluster):
        await (table := ObservedTable(monkeypatch)).create(cluster)
        async with open_sql_runner(cluster) as run_sql:
            with suspend_rebuilds(monkeypatch):
                deletion = asyncio.create_task(run_sql(DELETE_LANES))
                await table.wait_for_table(lambda view: view.successor)
                await table.insert_batch()
                await cluster.stop_nodes(cluster.context.topology.controller.node_id)
            deleted_row_count = int((await deletion).command.removeprefix("DELETE "))
            assert await table.list_window_rows() == [BATCH_ROW_COUNT - deleted_row_count, BATCH_ROW_COUNT]
            await table.check_rows(run_sql)

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("has_optimize", [False, True])
def test_consecutive_deletions_do_not_starve_other_jobs(tmp_path, monkeypatch, has_optimize):
    async def scenario(cluster):
        await (table := ObservedTable(monkeypatch)).create(cluster)
        await table.suspend_window()
        async with open_sql_runner(cluster) as run_sql:
            statements = [asyncio.create_task(run_sql("OPTIMIZE TABLE events"))] if has_optimize else []
            await table.wait_for_table(lambda view: view.settled_plan or not has_optimize)
            with suspend_rebuilds(monkeypatch):
                first = asyncio.create_task(run_sql("DELETE FROM events WHERE lane = '1'"))
                await table.wait_for_table(lambda view: view.successor)
                statements.append(asyncio.create_task(run_sql("DELETE FROM events WHERE lane = '2'")))
                await table.wait_for_table(lambda _: cluster.context.topology.tables["events"].deletion_count == 2)
                table.merger_ids.clear()
            await first
            view = await table.wait_for_table(lambda view: view.deletions.count == 2 or table.merger_ids)
            assert view.deletions.count == 1 and not view.successor
            table.resumed.set()
            await asyncio.gather(*statements)
            assert len(await table.list_window_rows()) == 2 - has_optimize and len(table.merger_ids) == 1
            await table.check_rows(run_sql)

    run_scenario(tmp_path, scenario, node_count=1)


def test_remaining_rows_are_fitted_again_if_the_subtraction_keeps_failing(tmp_path, monkeypatch):
    monkeypatch.setattr(retention, "GRACE_PERIOD_S", 0.3)
    monkeypatch.setattr(hosted_replica, "PURGE_INTERVAL_S", 0.2)

    async def fail_subtraction(*_):
        raise DraftmarkError(ErrorCode.INTERNAL, "injected")

    monkeypatch.setattr(ModelBuilder, "_subtract_rows", fail_subtraction)

    async def scenario(cluster):
        await (table := ObservedTable(monkeypatch, SubtractRows)).create(cluster)
        async with open_sql_runner(cluster) as run_sql:
            await run_sql(DELETE_LANES)
            await table.check_rows(run_sql)
            await table.wait_for_table(lambda view: view.training_error is None)

    run_scenario(tmp_path, scenario, node_count=1)


@pytest.mark.parametrize("is_job_expired", [False, True])
def test_next_controller_resumes_or_repeats_a_window_job(tmp_path, monkeypatch, is_job_expired):
    async def scenario(cluster):
        await (table := ObservedTable(monkeypatch)).create(cluster)
        await table.suspend_window()
        monkeypatch.setattr(resumable_jobs, "_GRACE_PERIOD_S", 0 if is_job_expired else 3600)
        await cluster.stop_nodes(cluster.context.topology.controller.node_id)
        await cluster.acquire_view(cluster.views.latest_view.tick + 2_000_000)
        table.resumed.set()
        assert await table.list_window_rows() == [BATCH_ROW_COUNT] * 2
        assert len(table.merger_ids) == 1 + is_job_expired
        async with open_sql_runner(cluster) as run_sql:
            await table.check_rows(run_sql)

    run_scenario(tmp_path, scenario, node_count=4)


def test_window_job_is_repeated_elsewhere_if_its_merger_fails(tmp_path, monkeypatch):
    async def scenario(cluster):
        await (table := ObservedTable(monkeypatch)).create(cluster)
        await table.suspend_window()
        await cluster.stop_nodes(table.merger_ids[0])
        table.resumed.set()
        assert await table.list_window_rows() == [BATCH_ROW_COUNT] * 2
        assert await table.train_batch() == [BATCH_ROW_COUNT] * 3
        async with open_sql_runner(cluster) as run_sql:
            await table.check_rows(run_sql)

    run_scenario(tmp_path, scenario, node_count=4)
