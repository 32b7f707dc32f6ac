"""Each job, called directly on a cluster. Its file's grids and sample must describe exactly the rows of its range."""

import asyncio
import contextlib
import uuid

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from msgspec.structs import replace

from draftmark.controller import model_messages, remote_tasks
from draftmark.controller.model_messages import (
    FIND_TIME_LIMITS,
    AddFiles,
    BuildDelta,
    BuildModelRequest,
    BuildPlan,
    BuildWindow,
    CountRowsRequest,
    ModelFile,
    SubtractRows,
    TrainingQueue,
)
from draftmark.controller.remote_tasks import build_remote_model
from draftmark.controller.training_policy import TrainingPolicy
from draftmark.controller.view import Cut, RowRange
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.coding.synopsis_format import decode_synopsis
from draftmark.model.fitting import files
from draftmark.model.fitting.messages import decode_plan
from draftmark.node import delta_fetcher, model_builder, shard_trainer
from draftmark.node.model_builder import ModelBuilder
from draftmark.node.shard_trainer import ShardTrainer
from draftmark.replication.client import ShardClient
from draftmark.storage.model_transfer import MIN_COPY_COUNT, FileDownload
from tests.model.fitting_tables import create_table, draw_columns
from tests.model.synopsis_checks import check_synopsis
from tests.views.harness import TIMEOUT_S, InProcessCluster, wait_until
from tests.views.test_successors import open_sql_runner

QUEUE = TrainingQueue.HISTORY  # Tells the tests' jobs from the controller's.
BATCH_ROW_COUNT, BATCH_COUNT = 6000, 3


class JobRunner:
    """A table of several batches, each in a tick of its own. The controller builds only its deltas."""

    def __init__(self, cluster, schema, rows):
        self.cluster, self.schema, self.rows, self.ticks = cluster, schema, rows, [0]

    async def insert_batches(self):
        for start in range(0, len(self.rows), BATCH_ROW_COUNT):
            batch, key = self.rows.slice(start, BATCH_ROW_COUNT), uuid.uuid4().hex
            _, tick = await wait_until(lambda: self.cluster._writer.write_batch(self.schema, batch, key))  # noqa: B023
            self.ticks.append((await self.cluster.acquire_view(tick)).tick)

    def select_rows(self, first, stop):
        return self.rows.slice(first * BATCH_ROW_COUNT, (stop - first) * BATCH_ROW_COUNT)

    async def run_job(self, job, first=0, stop=BATCH_COUNT, row_count=None, node_id="node-0"):
        """The job's rows are the batches in [first, stop)."""
        rows = RowRange(Cut(self.ticks[first]), Cut(self.ticks[stop]), row_count or (stop - first) * BATCH_ROW_COUNT)
        shard_ids = tuple(self.cluster.context.topology.shards)
        request = BuildModelRequest(self.schema, rows, shard_ids, job, 100_000, QUEUE)
        return await build_remote_model(self.cluster.context, node_id, request)

    async def build_file(self, *arguments, **options):
        result = await self.run_job(*arguments, **options)
        return ModelFile(result.file, result.plan)

    async def build_deltas(self):
        plan = (await self.run_job(BuildPlan(), 0, 1)).file
        return plan, tuple([await self.build_file(BuildDelta(plan), index, index + 1) for index in range(BATCH_COUNT)])

    async def read_synopsis(self, model):
        async def download_file(file):
            return bytes(await FileDownload(self.cluster.context, file).fetch_content())

        reference = model.plan and decode_plan(await download_file(model.plan)).reference
        return decode_synopsis(await download_file(model.file), reference)

    async def check_file(self, model, rows):
        """Return the ids of the sampled rows."""
        check_synopsis(synopsis := await self.read_synopsis(model), rows)
        return set(synopsis.sample.columns["row_id"].to_pylist())

    async def check_window(self, window, deltas):
        delta_ids = [
            await self.check_file(each, self.select_rows(index, index + 1)) for index, each in enumerate(deltas)
        ]
        assert await self.check_file(window, self.rows) == set().union(*delta_ids)

    async def delete_rows(self, run_sql, condition):
        """Return once the deletion is in the shards' logs. The controller runs no job, so it purges nothing."""
        statement = asyncio.create_task(run_sql(f"DELETE FROM events WHERE {condition}"))

        async def read_deletions():
            successor = (await self.cluster.read_manifest()).tables[self.schema.table_id].successor
            return successor and successor.deletions.count and successor.deletions

        deletions = await wait_until(read_deletions)
        statement.cancel()
        self.schema = replace(self.schema, deletion_count=deletions.count, tombstone_tick=deletions.tombstone_tick)


@pytest.fixture
def open_runner(tmp_path, monkeypatch):
    monkeypatch.setattr(TrainingPolicy, "plan_jobs", lambda *_: [])

    @contextlib.asynccontextmanager
    async def open_runner(node_count=3):
        columns = draw_columns(np.random.default_rng(1), BATCH_ROW_COUNT * BATCH_COUNT)
        schema, rows = create_table(columns)
        async with InProcessCluster(tmp_path, node_count) as cluster:
            options = {name: getattr(schema, name) for name in ("columns", "time_column", "group_columns")}
            runner = JobRunner(cluster, await cluster.create_table(**options), rows)
            await runner.insert_batches()
            yield runner

    return open_runner


def record_fits(monkeypatch):
    """Return the list that receives the format, the seed and the row count of each report."""
    fits, fit_report = [], shard_trainer.fit_report

    def record_fit(schema, shared, report_format, chunks, seed, settings):
        chunks = list(chunks)
        fits.append((report_format, seed, sum(map(len, chunks))))
        return fit_report(schema, shared, report_format, chunks, seed, settings)

    monkeypatch.setattr(shard_trainer, "fit_report", record_fit)
    return fits


def test_every_job_builds_the_file_of_its_rows(open_runner, monkeypatch):
    async def scenario():
        async with open_runner() as runner:
            fits = record_fits(monkeypatch)
            plan, deltas = await runner.build_deltas()
            result = await runner.run_job(BuildWindow(plan, deltas))
            await runner.check_window(ModelFile(result.file, plan), deltas)
            times = pc.min_max(runner.rows["ts"].cast(pa.int64())).as_py()
            assert result.time_limits[0] <= times["min"] and times["max"] <= result.time_limits[1]
            await runner.check_window(await runner.build_file(AddFiles(deltas, True)), deltas)

            first = await runner.build_file(BuildDelta(None), 0, 1)
            assert first.plan is None
            mixed = (first, *deltas[1:])
            await runner.check_file(await runner.build_file(AddFiles(mixed, True)), runner.rows)
            await runner.check_file(await runner.build_file(BuildWindow(plan, mixed)), runner.rows)

            settled = (await runner.run_job(BuildPlan(is_settled=True, previous_plan=plan))).file
            windows = [
                await runner.build_file(BuildWindow(plan), 0, 2),
                await runner.build_file(BuildWindow(settled), 2),
            ]
            total = await runner.build_file(AddFiles(tuple(windows), False))
            assert total.plan == settled
            await runner.check_file(total, runner.rows)
            assert len({seed for _, seed, _ in fits}) == len(fits)

            for job in (BuildDelta(plan), BuildWindow(plan), BuildWindow(plan, deltas), AddFiles(deltas, True)):
                with pytest.raises(DraftmarkError, match="covers 18000 rows, but the shards hold 17999"):
                    await runner.run_job(job, row_count=17_999)
            with pytest.raises(DraftmarkError, match="but deltas has 12000"):
                await runner.run_job(BuildWindow(plan, deltas[1:]))

            client, table_id = ShardClient(runner.cluster.context), runner.schema.table_id
            ranges = [(table_id, 0, runner.ticks[-1]), (table_id, runner.ticks[-1], runner.ticks[-1])]
            limits = [
                await client.call_replica(
                    key, FIND_TIME_LIMITS, CountRowsRequest(key, {table_id: runner.schema}, ranges), TIMEOUT_S
                )
                for key in runner.cluster.context.topology.shards
            ]
            assert all(empty is None for _, empty in limits)
            assert (min(each[0] for each, _ in limits), max(each[1] for each, _ in limits)) == tuple(times.values())

    asyncio.run(scenario())


def test_oversized_delta_has_less_detail(open_runner, monkeypatch):
    async def scenario():
        async with open_runner() as runner:
            plan, rows, pair_flags = (await runner.run_job(BuildPlan())).file, runner.select_rows(0, 1), []
            for excess_count in (1, 0):
                value_count = rows.num_rows * rows.num_columns - excess_count
                monkeypatch.setattr(model_builder, "_MAX_DETAILED_VALUE_COUNT", value_count)
                await runner.check_file(model := await runner.build_file(BuildDelta(plan), 0, 1), rows)
                stratum_sets = (await runner.read_synopsis(model)).stratum_sets
                pair_flags.append(any(len(each.columns) == 2 for each in stratum_sets))
            assert pair_flags == [False, True]

    asyncio.run(scenario())


def test_large_delta_decodes_reports_while_one_is_late(open_runner, monkeypatch):
    async def scenario():
        is_decoded, loop, shard_ids = asyncio.Event(), asyncio.get_running_loop(), []
        fetch_shard, decode_synopsis = delta_fetcher.DeltaFetcher._fetch_shard, files.EncodedFile.decode_synopsis

        async def delay_first_shard(fetcher, task, *arguments):
            shard_ids.append(task.shard_rows[0].shard_id)
            if len(shard_ids) == 1:
                await asyncio.wait_for(is_decoded.wait(), TIMEOUT_S)
            return await fetch_shard(fetcher, task, *arguments)

        def record_decoding(file):
            loop.call_soon_threadsafe(is_decoded.set)
            return decode_synopsis(file)

        async with open_runner() as runner:
            plan = (await runner.run_job(BuildPlan())).file
            monkeypatch.setattr(model_messages, "MIN_LARGE_VALUE_COUNT", 1)
            monkeypatch.setattr(delta_fetcher, "needs_grouped_deltas", lambda *_: False)
            monkeypatch.setattr(delta_fetcher.DeltaFetcher, "_fetch_shard", delay_first_shard)
            monkeypatch.setattr(files.EncodedFile, "decode_synopsis", record_decoding)
            await runner.check_file(await runner.build_file(BuildDelta(plan), 0, 1), runner.select_rows(0, 1))
            assert len(shard_ids) > 1

    asyncio.run(scenario())


def test_large_deltas_have_less_detail_for_a_while_after_a_slow_one(open_runner, monkeypatch):
    async def scenario():
        async with open_runner() as runner:

            async def build_delta(index):
                model = await runner.build_file(BuildDelta(plan), index, index + 1)
                await runner.check_file(model, runner.select_rows(index, index + 1))
                return model, any(len(each.columns) == 2 for each in (await runner.read_synopsis(model)).stratum_sets)

            plan = (await runner.run_job(BuildPlan())).file
            monkeypatch.setattr(delta_fetcher, "needs_grouped_deltas", lambda *_: False)
            monkeypatch.setattr(model_builder, "_SLOW_DELTA_S", 0)
            monkeypatch.setattr(model_builder, "_REDUCED_DELTAS_S", 10**6)
            assert [(await build_delta(0))[1] for _ in range(2)] == [True, True]
            monkeypatch.setattr(model_messages, "MIN_LARGE_VALUE_COUNT", 1)
            results = [await build_delta(0)]
            monkeypatch.setattr(model_builder, "_REDUCED_DELTAS_S", 0)
            results += [await build_delta(1), await build_delta(2)]
            deltas, has_pairs = zip(*results, strict=True)
            assert has_pairs == (True, False, True)
            for job in (AddFiles(deltas, True), BuildWindow(plan, deltas)):
                await runner.check_window(await runner.build_file(job), deltas)

    asyncio.run(scenario())


def test_samples_of_repeated_jobs_are_independent(open_runner):
    async def scenario():
        async with open_runner() as runner:
            plan = (await runner.run_job(BuildPlan())).file
            models = [await runner.build_file(job) for job in (BuildDelta(plan), BuildDelta(plan), BuildWindow(plan))]
            samples = [await runner.check_file(each, runner.rows) for each in models]
            for first, second in zip(samples, samples[1:] + samples[:1], strict=True):
                assert 500 < len(first) < 6000 and len(first & second) < 0.7 * len(first)

    asyncio.run(scenario())


@pytest.mark.parametrize("failure", ["error after output", "reporter stops", "merger stops"])
def test_grids_and_sample_cover_identical_rows_after_a_failure_within_a_job(open_runner, monkeypatch, failure):
    monkeypatch.setattr(remote_tasks, "_RESULT_CHUNK_BYTES", 500)
    monkeypatch.setattr(model_builder, "_MAX_PENDING_REPORT_BYTES", 0)
    write_result, build_report = shard_trainer.write_task_result, ShardTrainer.build_report
    reporter_ids, finished_count, is_interrupted = {}, [], asyncio.Event()

    async def record_reporter(trainer, request):
        reporter_ids[request.task_id] = request.sources[0].node_id
        return await build_report(trainer, request)

    async def interrupt_last_report(client, address, task_id, content):
        """The merger has added the other reports, and has all of this one."""
        if reporter_ids[task_id] != "node-1" or is_interrupted.is_set():
            return finished_count.append(await write_result(client, address, task_id, content))
        await wait_until(lambda: asyncio.sleep(0, len(finished_count) == len(reporter_ids) - 1))
        await write_result(client, address, task_id, content)
        is_interrupted.set()
        await asyncio.sleep(0 if failure == "error after output" else TIMEOUT_S)
        raise DraftmarkError(ErrorCode.UNAVAILABLE, "injected failure")

    async def scenario():
        async with open_runner() as runner:
            plan, deltas = await runner.build_deltas()
            monkeypatch.setattr(ShardTrainer, "build_report", record_reporter)
            monkeypatch.setattr(shard_trainer, "write_task_result", interrupt_last_report)
            job = asyncio.create_task(runner.build_file(BuildWindow(plan, deltas)))
            await asyncio.wait_for(is_interrupted.wait(), TIMEOUT_S)
            if failure != "error after output":
                await runner.cluster.stop_nodes("node-1" if failure == "reporter stops" else "node-0")
            if failure == "merger stops":
                with pytest.raises(DraftmarkError) as error:
                    await job
                assert error.value.retryable
                job = runner.build_file(BuildWindow(plan, deltas), node_id="node-2")
            await runner.check_window(await job, deltas)

    asyncio.run(scenario())


@pytest.mark.parametrize("is_grouped", [False, True])
def test_only_one_attempt_of_a_hedged_delta_counts(open_runner, monkeypatch, is_grouped):
    fits, build_delta, barriers = record_fits(monkeypatch), ShardTrainer.build_delta, {}

    async def finish_with_hedge(trainer, request):
        content = await build_delta(trainer, request)
        if not is_hedging.is_set():
            return content
        barrier = barriers.setdefault(min(rows.shard_id for rows in request.shard_rows), asyncio.Barrier(2))
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(barrier.wait(), 1)
        return content

    is_hedging = asyncio.Event()
    monkeypatch.setattr(ShardTrainer, "build_delta", finish_with_hedge)

    async def scenario():
        async with open_runner() as runner:
            monkeypatch.setattr(delta_fetcher, "needs_grouped_deltas", lambda *_: is_grouped)
            monkeypatch.setattr(delta_fetcher, "_HEDGE_AFTER_S", 0.01)
            is_hedging.set()
            fits.clear()
            await runner.check_file(await runner.build_file(BuildDelta(None)), runner.rows)
            assert sum(row_count for *_, row_count in fits) > len(runner.rows)

    asyncio.run(scenario())


def test_on_many_hosts_the_holders_of_the_deltas_build_the_copies_of_their_sum(open_runner, monkeypatch):
    monkeypatch.setattr(model_builder, "SETTINGS", replace(model_builder.SETTINGS, max_full_host_count=2))
    fetch_chunk, assemble_content, transfers = FileDownload._fetch_chunk, ModelBuilder._assemble_content, []

    async def record_transfer(download, holder, *arguments):
        if getattr(download._context.config, "node_id", holder) != holder:
            transfers.append(download._reference.digest)
        return await fetch_chunk(download, holder, *arguments)

    def inject_fault(node_ids, fault):
        async def assemble_with_fault(builder, task):
            if builder._context.node_config.node_id in node_ids:
                if fault == "error":
                    raise DraftmarkError(ErrorCode.UNAVAILABLE, "injected failure")
                task = replace(task, seed=0)
            return await assemble_content(builder, task)

        monkeypatch.setattr(ModelBuilder, "_assemble_content", assemble_with_fault)

    async def scenario():
        async with open_runner(node_count=5) as runner:

            async def check_copies(model):
                await runner.check_window(model, deltas)
                assert len(set(model.file.holders)) >= MIN_COPY_COUNT
                assert len(runner.cluster.find_copies(model.file.digest)) >= MIN_COPY_COUNT

            plan, deltas = await runner.build_deltas()
            for each in deltas:
                await wait_until(lambda: asyncio.sleep(0, len(runner.cluster.find_copies(each.file.digest)) == 3))  # noqa: B023
            holders = deltas[0].file.holders
            merger_id = min(set(runner.cluster.node_ids) - set(holders))
            monkeypatch.setattr(FileDownload, "_fetch_chunk", record_transfer)
            for job in (BuildWindow(plan, deltas), AddFiles(deltas, True)):
                await check_copies(model := await runner.build_file(job, node_id=merger_id))
                assert set(model.file.holders) == set(holders)
                assert not {each.file.digest for each in (model, *deltas)} & set(transfers)
            for node_ids, fault in ((holders[:1], "other seed"), (holders[:2], "error"), (holders, "error")):
                inject_fault(node_ids, fault)
                await check_copies(await runner.build_file(BuildWindow(plan, deltas), node_id=merger_id))

    asyncio.run(scenario())


@pytest.mark.parametrize(
    ("condition", "select_deleted"),
    [
        (
            "status = '1' OR weight IS NULL",
            lambda rows: pc.or_kleene(pc.equal(rows["status"], "1"), pc.is_null(rows["weight"])),
        ),
        (
            "pieces > 0 AND 12 / pieces > 3 + carrier",
            lambda rows: pc.greater(
                pc.divide(12, pc.if_else(pc.greater(rows["pieces"], 0), rows["pieces"], 99)), pc.add(rows["carrier"], 3)
            ),
        ),
    ],
)
def test_deletion_subtracts_its_rows_from_the_grids_and_the_sample(open_runner, monkeypatch, condition, select_deleted):
    async def scenario():
        async with open_runner() as runner, open_sql_runner(runner.cluster) as run_sql:
            plan, deltas = await runner.build_deltas()
            bases = [(await runner.build_file(BuildWindow(plan, deltas)), False)]
            bases += [(await runner.build_file(BuildDelta(each)), True) for each in (plan, None)]
            sampled_ids = [await runner.check_file(base, runner.rows) for base, _ in bases]
            await runner.delete_rows(run_sql, condition)
            remaining = runner.rows.filter(pc.invert(select_deleted(runner.rows).fill_null(False)))
            fits = record_fits(monkeypatch)
            for (base, is_delta), old_ids in zip(bases, sampled_ids, strict=True):
                fits.clear()
                model = await runner.build_file(SubtractRows(base, is_delta, 0), row_count=len(remaining))
                assert await runner.check_file(model, remaining) == old_ids & set(remaining["row_id"].to_pylist())
                assert sum(row_count for *_, row_count in fits) == len(runner.rows) - len(remaining) > 0

    asyncio.run(scenario())


@pytest.mark.parametrize("cause", ["later rows", "omitted column"])
def test_rows_are_fitted_again_if_the_sample_cannot_tell_which_are_deleted(open_runner, monkeypatch, cause):
    async def scenario():
        async with open_runner() as runner, open_sql_runner(runner.cluster) as run_sql:
            schema, stop = runner.schema, BATCH_COUNT + (cause == "later rows")
            await runner.delete_rows(run_sql, "status = '1'")
            remaining = runner.rows.filter(pc.not_equal(runner.rows["status"], "1").fill_null(True))
            if cause == "later rows":
                batch = runner.select_rows(0, 1)
                runner.rows = batch.set_column(0, "row_id", pc.add(batch["row_id"], len(runner.rows)))
                remaining = pa.concat_tables([remaining, runner.rows])
                await runner.insert_batches()
            else:
                read_rows = files._read_sampled_rows
                monkeypatch.setattr(files, "_read_sampled_rows", lambda each, _: read_rows(each, ("status",)))
            schema, runner.schema = runner.schema, schema
            base = await runner.build_file(BuildDelta(None), 0, stop)
            runner.schema = schema
            await runner.check_file(
                await runner.build_file(SubtractRows(base, True, 0), 0, stop, len(remaining)), remaining
            )

    asyncio.run(scenario())
