"""Drives the training policy and the view's edits with simulated ingest, lagging shards and failing jobs."""

import dataclasses
import itertools
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.controller.job_retries import JobRetries
from draftmark.controller.training_policy import JobKind, TrainingPolicy
from draftmark.controller.view import Cut, ModelKind, ModelRecord, PlanFit, PlanRecord, RowRange, TableView
from draftmark.model.fitting.policy import choose_window_row_count
from draftmark.model.fitting.settings import FittingSettings
from draftmark.storage.model_files import FileReference

SCHEMA = TableSchema("events", (Column("cost", ColumnType.DOUBLE),), "events-id")
SHARD_IDS = range(3)
MAX_WINDOW_ROW_COUNT = 1_000_000_000
ROW_BYTES = 0.4
FITTING_KINDS = (JobKind.WINDOW, JobKind.REBUILD, JobKind.OPTIMIZE)


class SimulatedTable:
    def __init__(self, seed=0, retention_us=None, reporter_count=3):
        self.random, self.reporter_count = random.Random(seed), reporter_count
        self.schema = replace(SCHEMA, retention_us=retention_us)
        self.job_kinds, self.optimize_tick, self.max_bytes = set(JobKind), 0, None
        self.fitted_rows_per_s, self.fixed_job_s, self.has_scattered_times = 20_000_000, 0.0, False
        self.view = TableView()
        self.cut = Cut(1)
        self.cumulative_rows = {shard_id: {0: 0, 1: 0} for shard_id in SHARD_IDS}  # By closed tick.
        self.jobs = []  # (job, tick at which it ends)
        self.processed_rows, self.job_counts = Counter(), Counter()
        self.max_window_count = self.max_delta_count = self._file_count = 0

    @property
    def policy(self):
        return TrainingPolicy(self.schema, self.view, self.cut, self.max_bytes)

    @property
    def total_row_count(self):
        return self.count_rows(Cut(0), self.cut)

    def count_rows(self, start, end):
        return sum(
            rows[end.get_tick(shard_id)] - rows[start.get_tick(shard_id)]
            for shard_id, rows in self.cumulative_rows.items()
        )

    def create_file(self, size_bytes=1):
        self._file_count += 1
        return FileReference(f"{self._file_count:032}", int(size_bytes), ("node-0",))

    def create_model(self, rows, kind, plan):
        max_row_bytes = self.max_bytes and self.max_bytes / max(self.view.row_count, rows.row_count)
        file = self.create_file(1000 + rows.row_count * min(ROW_BYTES, max_row_bytes or ROW_BYTES))
        return ModelRecord(rows, kind, file, plan, max_row_bytes=max_row_bytes)

    def apply_result(self, job):
        if job.inputs:
            plan = job.inputs[-1].plan if job.kind is JobKind.ADD else job.plan
            self.view = self.view.replace_models(self.create_model(job.rows, job.output_kind, plan))
            if self.has_scattered_times and job.kind is JobKind.WINDOW and job.plan == self.view.plan.file:
                self.view = replace(self.view, plan=replace(self.view.plan, is_expired=True))
            return
        row_count = max(self.view.row_count, job.rows.row_count)
        sizes = choose_window_row_count(row_count, self.reporter_count, FittingSettings()), MAX_WINDOW_ROW_COUNT
        plan = PlanRecord(self.create_file(), job.rows.end.tick, row_count, len(self.schema.columns), *sizes)
        self.view = replace(self.view, **{"plan" if job.kind is JobKind.PLAN else "settled_plan": plan})

    def advance_tick(self, rows_per_shard, interval_s=2.0, lagging_ids=(), failure_rate=0.0):
        start, tick = self.cut, self.cut.tick + int(interval_s * 1e6)
        for rows in self.cumulative_rows.values():
            rows[tick] = rows[start.tick] + rows_per_shard
        self.cut = Cut(tick, {shard_id: start.get_tick(shard_id) for shard_id in lagging_ids})
        if row_count := self.count_rows(start, self.cut):
            delta = self.create_model(RowRange(start, self.cut, row_count), ModelKind.DELTA, self.view.get_plan_file())
            delta = ModelRecord(delta.rows, delta.kind, None) if self.random.random() < failure_rate else delta
            self.view = replace(self.view, models=(*self.view.models, delta))
        if self.schema.retention_us:
            self.view = self.view.drop_models(tick - self.schema.retention_us, self.cut)
        for job, end_tick in list(self.jobs):
            if end_tick <= tick:
                self.jobs.remove((job, end_tick))
                if self.random.random() >= failure_rate:
                    self.apply_result(job)
        for job in self.policy.plan_jobs([job for job, _ in self.jobs], self.job_kinds, self.optimize_tick):
            assert not any(job.inputs and each.inputs and job.rows.overlaps_range(each.rows) for each, _ in self.jobs)
            assert job.kind not in FITTING_KINDS or not any(map(job.rows.spans_shard, lagging_ids))
            assert self.count_rows(job.rows.start, job.rows.end) == job.rows.row_count
            rows_per_s = self.fitted_rows_per_s * (1 if job.kind in FITTING_KINDS else 10)
            duration_s = 0 if job.kind is JobKind.ADD else self.fixed_job_s + job.rows.row_count / rows_per_s
            self.jobs.append((job, tick + 1e6 * duration_s))
            self.processed_rows[job.kind] += job.rows.row_count
            self.job_counts[job.kind] += 1
        delta_count = sum(model.kind is ModelKind.DELTA for model in self.view.models)
        self.max_delta_count = max(self.max_delta_count, delta_count)
        self.max_window_count = max(self.max_window_count, len(self.view.models) - delta_count)

    def run_ticks(self, tick_count, rows_per_shard, **options):
        for _ in range(tick_count):
            self.advance_tick(rows_per_shard, **options)
        self.check_partition()

    def list_kinds(self):
        return {model.kind for model in self.view.models}

    def check_partition(self):
        position = Cut(self.view.retained_tick)
        for model in self.view.models:
            assert model.rows.start.tick >= position.tick and self.count_rows(position, model.rows.start) == 0
            assert model.rows.row_count == self.count_rows(model.rows.start, model.rows.end)
            position = model.rows.end
        assert self.count_rows(position, self.cut) == 0


@pytest.mark.parametrize("retention_us", [None, 120_000_000])
@pytest.mark.parametrize("has_scattered_times", [False, True])
def test_models_partition_the_rows_under_failures_and_converge(retention_us, has_scattered_times):
    for seed in range(40):
        table = SimulatedTable(seed, retention_us)
        table.has_scattered_times = has_scattered_times
        for _ in range(12):
            rows_per_shard = table.random.choice((0, 1, 3000, 1_500_000))
            interval_s = table.random.choice((0.1, 2.0))
            lagging_ids = table.random.sample(SHARD_IDS, table.random.choice((0, 0, 1, 2)))
            for _ in range(table.random.randrange(30)):
                table.run_ticks(1, rows_per_shard, interval_s=interval_s, lagging_ids=lagging_ids, failure_rate=0.1)
        table.run_ticks(80 if retention_us else 160, 0)
        assert not table.jobs and not any(model.needs_rebuild for model in table.view.models), f"seed {seed}"
        assert table.view.row_count <= 8192 or table.list_kinds() <= {ModelKind.WINDOW, ModelKind.SETTLED}
        assert len(table.view.models) <= (0 if retention_us else 64), f"seed {seed}"


@pytest.mark.parametrize(("reporter_count", "max_fixed_job_s"), [(3, 0), (12, 50), (180, 20), (180, 110)])
def test_steady_ingest_bins_each_row_once_and_copies_few_files(reporter_count, max_fixed_job_s):
    table = SimulatedTable(reporter_count=reporter_count)
    table.fitted_rows_per_s = 8_000_000
    for _ in range(1800):
        table.fixed_job_s = table.random.uniform(0.5, 1) * max_fixed_job_s
        table.advance_tick(1_333_333)
    table.check_partition()
    assert 0.95 < sum(table.processed_rows[kind] for kind in FITTING_KINDS) / table.total_row_count <= 1
    assert table.processed_rows[JobKind.ADD] < 0.1 * table.total_row_count
    assert table.processed_rows[JobKind.PLAN] < 4 / 3 * table.total_row_count
    assert table.max_delta_count <= 2 * 129 and table.max_window_count <= 80


def test_a_trillion_rows_stay_within_the_budget_in_a_bounded_number_of_files():
    table = SimulatedTable(reporter_count=180)
    table.fitted_rows_per_s, table.max_bytes = 1e9, 2_000_000_000
    table.run_ticks(2500, 133_333_334, interval_s=100)
    assert sum(table.processed_rows[kind] for kind in FITTING_KINDS) <= table.total_row_count
    assert table.total_row_count > 1e12 and table.max_window_count <= 200 + 8 * 8
    assert sum(model.size_bytes for model in table.view.models) <= 1.3 * table.max_bytes


def test_lower_budget_shrinks_files_once_without_reading_rows():
    table = SimulatedTable()
    table.run_ticks(200, 1_000_000)
    table.run_ticks(10, 0)
    table.processed_rows.clear()
    table.max_bytes = 20_000_000
    table.run_ticks(100, 0)
    assert table.processed_rows.keys() == {JobKind.ADD} and not table.jobs
    assert sum(model.size_bytes for model in table.view.models) <= 1.25 * table.max_bytes
    table.max_bytes = 1  # Less than the fixed size of a file.
    table.run_ticks(100, 0)
    assert not table.jobs


def test_new_rows_get_windows_while_a_shard_lags():
    table = SimulatedTable()
    table.run_ticks(3, 1_333_333)
    table.run_ticks(10, 1_333_333, lagging_ids=(0,))
    assert sum(model.kind is ModelKind.DELTA for model in table.view.models[3:]) <= 3


def test_deltas_are_added_in_limited_jobs_while_training_is_unavailable():
    table = SimulatedTable()
    table.job_kinds = {JobKind.ADD}
    for _ in range(1000):
        table.advance_tick(1_000_000)
        assert all(sum(model.size_bytes for model in job.inputs) <= 32 << 20 for job, _ in table.jobs)
    assert table.max_delta_count <= 130


def test_window_jobs_that_are_slower_than_ingest_overlap():
    table = SimulatedTable()
    table.fitted_rows_per_s = 1_500_000
    for _ in range(150):
        table.advance_tick(1_333_333)
        assert sum(job.kind is JobKind.WINDOW for job, _ in table.jobs) <= 3
    deltas = [model for model in table.view.models if model.kind is ModelKind.DELTA]
    assert sum(model.rows.row_count for model in deltas) < table.total_row_count / 3


def test_backlog_of_deltas_is_divided_into_parallel_jobs():
    table = SimulatedTable()
    table.job_kinds = {JobKind.PLAN}
    table.run_ticks(60, 6_000_000)
    jobs = table.policy.plan_jobs([], {JobKind.WINDOW})
    assert [job.rows.row_count for job in jobs] == [486_000_000, 486_000_000]


@pytest.mark.parametrize(("rows_per_shard", "interval_s"), [(1, 0.25), (10, 2), (100, 60), (5000, 10)])
def test_trickle_keeps_few_models(rows_per_shard, interval_s):
    table = SimulatedTable()
    table.run_ticks(5000, rows_per_shard, interval_s=interval_s)
    assert len(table.view.models) <= 70 and table.max_delta_count <= 20
    assert table.processed_rows[JobKind.WINDOW] <= table.total_row_count


def test_small_table_needs_no_plan():
    table = SimulatedTable()
    table.run_ticks(2000, 1, interval_s=0.25)
    assert table.job_counts.keys() == {JobKind.ADD} and len(table.view.models) <= 12


def test_idle_table_closes_its_window_and_is_never_trained_again():
    table = SimulatedTable()
    table.run_ticks(50, 1_000_000)
    table.run_ticks(5, 0)
    assert table.list_kinds() == {ModelKind.WINDOW}
    for _ in range(100):
        table.run_ticks(1, 10)
        table.run_ticks(20, 0)
    table.run_ticks(160, 0)
    assert table.list_kinds() == {ModelKind.WINDOW}
    assert sum(table.processed_rows[kind] for kind in FITTING_KINDS) == table.total_row_count


def test_scattered_event_times_expire_plans_at_a_bounded_cost():
    table = SimulatedTable()
    table.has_scattered_times = True
    table.run_ticks(100, 1_000_000)
    table.run_ticks(2000, 100)
    assert 4 / 3 * table.total_row_count < table.processed_rows[JobKind.PLAN] <= 9 * table.total_row_count


def test_new_column_gets_a_plan_before_the_next_window():
    table = SimulatedTable()
    table.run_ticks(20, 1_000_000)
    table.run_ticks(5, 0)
    table.schema = replace(SCHEMA, columns=(*SCHEMA.columns, Column("weight", ColumnType.DOUBLE)))
    table.run_ticks(1, 10_000)
    table.run_ticks(5, 0)
    assert table.view.plan.column_count == 2 and table.view.models[-1].plan == table.view.plan.file


def test_optimize_fits_all_rows_once_under_one_plan_while_rows_arrive():
    table = SimulatedTable()
    table.fitted_rows_per_s = 1e9
    table.run_ticks(100, 10_000_000)
    table.optimize_tick, table.jobs = table.cut.tick, []
    table.run_ticks(20, 5000)
    assert table.policy.plan_optimize(table.optimize_tick) == []
    assert table.job_counts[JobKind.SETTLED_PLAN] == 1 and table.processed_rows[JobKind.OPTIMIZE] == 3_000_000_000
    settled = table.policy.list_optimized_models(table.optimize_tick)
    assert len(settled) <= 4 and {model.plan for model in settled} == {table.view.settled_plan.file}
    assert all(model.rows.row_count <= MAX_WINDOW_ROW_COUNT for model in settled)
    assert [job.kind for job in table.policy.plan_optimize(table.cut.tick)] == [JobKind.SETTLED_PLAN]


def test_optimize_trains_adjacent_models_after_a_new_shard_lagged():
    cuts = [Cut(1), Cut(10), Cut(20), Cut(30, {3: 0}), Cut(40), Cut(50)]
    models = tuple(ModelRecord(RowRange(*ends, 100), ModelKind.DELTA, None) for ends in itertools.pairwise(cuts))
    (job,) = TrainingPolicy(SCHEMA, TableView(models), cuts[-1]).plan_optimize(5)
    assert job.rows == RowRange(Cut(1), Cut(40), 400)


def test_table_without_files_is_rebuilt_under_one_plan_from_its_newest_rows():
    table = SimulatedTable()
    table.run_ticks(200, 1_000_000)
    table.view, table.jobs = table.view.remove_plans(), []
    table.apply_result(*table.policy.plan_jobs([], set(JobKind) - {JobKind.PLAN}))
    jobs = sorted(table.policy.plan_jobs([], {JobKind.REBUILD}), key=lambda job: job.priority)
    assert jobs[0].inputs == table.view.models[-1:] and len(jobs) <= 12
    assert sum(job.rows.row_count for job in jobs) == table.total_row_count
    assert {job.plan for job in jobs} == {table.view.settled_plan.file}


def test_lost_plan_invalidates_only_its_models():
    table = SimulatedTable()
    table.run_ticks(50, 1_000_000)
    table.run_ticks(5, 0)
    plan = table.view.plan.file
    expected_row_count = sum(model.rows.row_count for model in table.view.models if model.plan == plan)
    table.view = table.view.replace_files({plan.digest: replace(plan, holders=())})
    assert 0 < table.view.rebuilding_row_count == expected_row_count < table.total_row_count
    table.run_ticks(10, 0)
    assert not table.view.rebuilding_row_count and table.processed_rows[JobKind.REBUILD] == expected_row_count


def test_job_that_kills_its_merger_is_split_and_its_parts_stay_apart():
    table, retries, attempts, now_s = SimulatedTable(), JobRetries(), [], 0.0
    table.run_ticks(88, 1_000_000)
    while True:
        policy = dataclasses.replace(table.policy, max_row_counts={JobKind.OPTIMIZE: retries.get_max_row_count(now_s)})
        if not (jobs := policy.plan_optimize(table.cut.tick)):
            break
        attempts.append((jobs[0].kind, jobs[0].rows.start.tick, jobs[0].rows.end.tick))
        if jobs[0].inputs and jobs[0].rows.row_count > 80_000_000:
            retries.record_failure(jobs[0], "connection lost", now_s)
            now_s = retries.retry_at_s
        else:
            retries.reset_failures()
            table.apply_result(jobs[0])
        assert len(attempts) - 1 <= len(set(attempts)) < 12
    table.check_partition()
    assert table.list_kinds() == {ModelKind.SETTLED}
    assert retries.get_max_row_count(now_s + 3600) > 264_000_000


@pytest.mark.parametrize(("tick_count", "has_window"), [(10, False), (20, True)])
def test_load_that_outgrows_a_plan_while_it_is_made_still_gets_windows(tick_count, has_window):
    table = SimulatedTable()
    table.job_kinds = set()
    table.run_ticks(2, 10**6)
    planned = table.view.models
    plan = PlanRecord(table.create_file(), table.cut.tick, table.view.row_count, 1, 10**6, MAX_WINDOW_ROW_COUNT)
    table.run_ticks(tick_count, 10**6)
    table.view = replace(table.view, plan=plan)
    jobs = table.policy.plan_jobs([], {JobKind.PLAN, JobKind.WINDOW})
    assert [(job.kind, job.inputs) for job in jobs] == [(JobKind.PLAN, ()), *[(JobKind.WINDOW, planned)] * has_window]


def test_deltas_before_atypical_ones_get_a_window_of_their_own():
    table = SimulatedTable()
    table.run_ticks(1, 10_000_000)
    table.run_ticks(10, 0)
    table.job_kinds = set()
    table.run_ticks(4, 10_000)
    *older, last = table.view.models
    table.view = replace(table.view, models=(*older, replace(last, plan_fit=PlanFit.ATYPICAL)))
    (job,) = table.policy.plan_jobs([], set(JobKind))
    assert (job.kind, job.inputs) == (JobKind.WINDOW, tuple(older[-3:]))
