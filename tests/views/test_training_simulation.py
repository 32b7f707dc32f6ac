"""Drives the training policy and the view's edits with simulated ingest, lagging shards and failing jobs."""

import dataclasses
import itertools
import random
from collections import Counter

import msgspec
import pytest

from draftmark.bench.simulated_cluster import create_result
from draftmark.controller.job_retries import JobRetries
from draftmark.controller.training_policy import (
    MAX_COALESCED_BYTES,
    MAX_SETTLE_ROW_COUNT,
    JobKind,
    TrainingJob,
    TrainingPolicy,
)
from draftmark.controller.view import Cut, ModelKind, ModelRecord, RowRange, TableView
from draftmark.storage.model_files import FileReference

FILE = FileReference("0" * 32, 1, ("node-0",))
SHARD_IDS = range(3)


class SimulatedTable:
    def __init__(self, seed=0, retention_us=None, extension_rate=0.0, host_count=1):
        self.extension_rate, self.host_count = extension_rate, host_count
        self.extension_random = random.Random(seed)
        self.random = random.Random(seed)
        self.retention_us = retention_us
        self.job_kinds = set(JobKind)
        self.trained_rows_per_s, self.fixed_job_s = 20_000_000, 0.0
        self.view = TableView()
        self.cut = Cut(1)
        self.cumulative_rows = {shard_id: {0: 0, 1: 0} for shard_id in SHARD_IDS}  # By closed tick.
        self.jobs = []  # (job, tick at which it ends)
        self.processed_rows = Counter()
        self.max_window_count = self.max_delta_count = self.new_window_count = 0

    @property
    def policy(self):
        options = {"host_count": self.host_count, "running_jobs": [job for job, _ in self.jobs]}
        return TrainingPolicy(self.view.models, self.cut, self.retention_us, 8192, **options)

    def count_rows(self, start, end):
        return sum(
            rows[end.get_tick(shard_id)] - rows[start.get_tick(shard_id)]
            for shard_id, rows in self.cumulative_rows.items()
        )

    def advance_tick(self, rows_per_shard, interval_s=2.0, lagging_ids=(), failure_rate=0.0):
        start, tick = self.cut, self.cut.tick + int(interval_s * 1e6)
        for rows in self.cumulative_rows.values():
            rows[tick] = rows[start.tick] + rows_per_shard
        self.cut = Cut(tick, {shard_id: start.get_tick(shard_id) for shard_id in lagging_ids})
        if row_count := self.count_rows(start, self.cut):
            file = None if self.random.random() < failure_rate else FILE
            delta = ModelRecord(RowRange(start, self.cut, row_count), ModelKind.DELTA, file)
            self.view = msgspec.structs.replace(self.view, models=(*self.view.models, delta))
        if self.retention_us:
            self.view = self.view.drop_models(tick - self.retention_us, self.cut)
        for job, end_tick in list(self.jobs):
            if end_tick <= tick:
                self.jobs.remove((job, end_tick))
                if self.random.random() >= failure_rate:
                    is_extended = self.extension_random.random() < self.extension_rate
                    result = create_result(job if is_extended else dataclasses.replace(job, base=None), FILE)
                    self.view = self.view.replace_models(result)
        for job in self.policy.plan_background([], self.job_kinds):
            assert not any(job.reserved_rows.overlaps_range(other.reserved_rows) for other, _ in self.jobs)
            assert job.kind is JobKind.COALESCE or not any(map(job.rows.spans_shard, lagging_ids))
            parts = job.split_rows(len(SHARD_IDS))
            assert sum(self.count_rows(part.start, part.end) for part in parts) == job.rows.row_count
            read_row_count = 0 if job.kind is JobKind.COALESCE else job.rows.row_count
            duration_s = read_row_count and self.fixed_job_s + read_row_count / self.trained_rows_per_s
            self.jobs.append((job, tick + 1e6 * duration_s))
            self.new_window_count += job.kind is JobKind.FIRST_LEVEL and not job.base
            self.processed_rows[job.kind] += job.rows.row_count
        delta_count = sum(model.kind is ModelKind.DELTA for model in self.view.models)
        self.max_delta_count = max(self.max_delta_count, delta_count)
        self.max_window_count = max(self.max_window_count, len(self.view.models) - delta_count)

    def check_partition(self):
        position = Cut(self.view.retained_tick)
        for model in self.view.models:
            assert model.rows.start.tick >= position.tick and self.count_rows(position, model.rows.start) == 0
            assert model.rows.row_count == self.count_rows(model.rows.start, model.rows.end)
            position = model.rows.end
        assert self.count_rows(position, self.cut) == 0


@pytest.mark.parametrize("retention_us", [None, 120_000_000])
@pytest.mark.parametrize("extension_rate", [0, 0.8])
def test_models_partition_the_rows_under_failures_and_converge(retention_us, extension_rate):
    for seed in range(40):
        table = SimulatedTable(seed, retention_us, extension_rate)
        for _ in range(12):
            rows_per_shard = table.random.choice((0, 1, 3000, 1_500_000))
            interval_s = table.random.choice((0.1, 2.0))
            lagging_ids = table.random.sample(SHARD_IDS, table.random.choice((0, 0, 1, 2)))
            for _ in range(table.random.randrange(30)):
                table.advance_tick(rows_per_shard, interval_s, lagging_ids, failure_rate=0.1)
                table.check_partition()
        for _ in range(80):
            table.advance_tick(0)
        table.check_partition()
        assert not table.jobs and not any(model.needs_rebuild for model in table.view.models), f"seed {seed}"
        assert len(table.view.models) <= (0 if retention_us else 12), f"seed {seed}"


def test_steady_ingest_keeps_few_models_and_retrains_each_row_a_few_times():
    table = SimulatedTable()
    for _ in range(900):
        table.advance_tick(1_333_333)
    total_row_count = table.count_rows(Cut(0), table.cut)
    assert table.processed_rows[JobKind.COALESCE] == 0
    assert 0.99 < table.processed_rows[JobKind.FIRST_LEVEL] / total_row_count <= 1
    assert table.processed_rows[JobKind.MERGE] / total_row_count < 3.5
    assert table.max_delta_count <= 8 and table.max_window_count <= 9


@pytest.mark.parametrize(("host_count", "max_window_count", "max_merge_count"), [(1, 4, 2), (500, 3, 1)])
def test_extensions_keep_one_window_per_level(host_count, max_window_count, max_merge_count):
    table = SimulatedTable(extension_rate=1, host_count=host_count)
    for _ in range(1800):
        table.advance_tick(1_333_333)
    table.check_partition()
    assert table.max_window_count <= max_window_count
    assert table.processed_rows[JobKind.MERGE] <= max_merge_count * table.count_rows(Cut(0), table.cut)


@pytest.mark.parametrize(("host_count", "max_fixed_job_s"), [(12, 50), (50, 20), (50, 70), (50, 110), (500, 100)])
def test_slow_jobs_still_extend_their_windows(host_count, max_fixed_job_s):
    table = SimulatedTable(extension_rate=1, host_count=host_count)
    table.trained_rows_per_s = 8_000_000
    for _ in range(1800):
        table.fixed_job_s = table.random.uniform(0.5, 1) * max_fixed_job_s
        table.advance_tick(1_333_333)
    table.check_partition()
    assert table.max_window_count <= 5 and table.max_delta_count <= 30
    assert table.new_window_count <= table.processed_rows[JobKind.FIRST_LEVEL] / 2e6 / max_fixed_job_s / 5


def test_extensions_retrain_each_of_a_trillion_rows_once():
    table = SimulatedTable(extension_rate=1, host_count=500)
    table.trained_rows_per_s = 1e9
    for _ in range(5000):
        table.advance_tick(66_666_667, interval_s=100)
    table.check_partition()
    assert table.max_window_count <= 16 and table.processed_rows[JobKind.MERGE] <= 1e12
    assert sum(job.rows.row_count for job in table.policy.plan_optimize(table.cut.tick)) <= 3 * MAX_SETTLE_ROW_COUNT


def test_window_is_extended_while_one_of_its_shards_lags():
    table = SimulatedTable(extension_rate=1)
    for lagging_ids in [()] * 3 + [(0,)] * 10:
        table.advance_tick(1_333_333, lagging_ids=lagging_ids)
    table.check_partition()
    assert [model.kind for model in table.view.models] == [ModelKind.WINDOW, ModelKind.DELTA]


def test_deltas_are_coalesced_while_training_is_unavailable():
    table = SimulatedTable()
    table.job_kinds = {JobKind.COALESCE}
    for _ in range(300):
        table.advance_tick(1_000_000)
    assert table.max_delta_count <= 16


def test_coalescing_limits_the_bytes_of_its_inputs():
    generator, view, job_count = random.Random(7), TableView(), 0
    for tick in range(1, 301):
        file = msgspec.structs.replace(FILE, size_bytes=generator.randrange(5_000_000, 15_000_000))
        delta = ModelRecord(RowRange(Cut(tick), Cut(tick + 1), 4_000_000), ModelKind.DELTA, file)
        view = msgspec.structs.replace(view, models=(*view.models, delta))
        for job in TrainingPolicy(view.models, Cut(tick + 1), None, 8192).plan_background([], {JobKind.COALESCE}):
            size_bytes = sum(model.file.size_bytes for model in job.inputs)
            assert size_bytes <= MAX_COALESCED_BYTES
            view = view.replace_models(create_result(job, msgspec.structs.replace(FILE, size_bytes=size_bytes)))
            job_count += 1
    assert job_count >= 20 and len(view.models) <= 50


@pytest.mark.parametrize(("has_merge", "expected_job_count"), [(False, 2), (True, 1)])
def test_first_level_jobs_on_many_hosts_are_parallel_only_without_a_merge(has_merge, expected_job_count):
    table = SimulatedTable(host_count=50)
    table.job_kinds = set()
    for _ in range(300):
        table.advance_tick(1_000_000)
    jobs = [TrainingJob(JobKind.MERGE, table.view.models[:1], ModelKind.WINDOW)] * has_merge
    for _ in range(2):
        jobs += dataclasses.replace(table.policy, running_jobs=jobs).plan_background([], {JobKind.FIRST_LEVEL})
    assert sum(job.kind is JobKind.FIRST_LEVEL for job in jobs) == expected_job_count


def test_backlog_of_deltas_is_divided_into_parallel_jobs():
    table = SimulatedTable()
    table.job_kinds = set()
    for _ in range(50):
        table.advance_tick(6_000_000)
    jobs = table.policy.plan_background([], {JobKind.FIRST_LEVEL})
    assert [job.rows.row_count for job in jobs] == [360_000_000, 360_000_000]


def test_single_row_inserts_keep_few_models():
    table = SimulatedTable()
    for _ in range(2000):
        table.advance_tick(1, interval_s=0.25)
    assert len(table.view.models) <= 12 and table.max_delta_count <= 14


def test_idle_table_settles_but_a_few_new_rows_do_not_retrain_it():
    table = SimulatedTable()
    for rows_per_shard in [1_000_000] * 50 + [0] * 40:
        table.advance_tick(rows_per_shard)
    assert [model.kind for model in table.view.models] == [ModelKind.SETTLED]
    table.processed_rows.clear()
    for rows_per_shard in ([10] + [0] * 20) * 100:
        table.advance_tick(rows_per_shard)
    assert table.processed_rows.total() < 20 * 3000
    assert len(table.view.models) <= 13


def test_optimize_plans_one_settled_window_per_size_limit():
    table = SimulatedTable()
    for _ in range(100):
        table.advance_tick(30_000_000)
    optimize_tick = table.cut.tick
    table.advance_tick(5)
    jobs = table.policy.plan_optimize(optimize_tick)
    assert len(jobs) == 2 and all(job.rows.row_count <= MAX_SETTLE_ROW_COUNT for job in jobs)
    assert sum(job.rows.row_count for job in jobs) == 9_000_000_000
    for job in jobs:
        table.view = table.view.replace_models(ModelRecord(job.rows, job.output_kind, FILE))
    table.check_partition()
    assert table.policy.plan_optimize(optimize_tick) == []


def test_optimize_trains_adjacent_models_after_a_new_shard_lagged():
    cuts = [Cut(1), Cut(10), Cut(20), Cut(30, {3: 0}), Cut(40), Cut(50)]
    models = tuple(ModelRecord(RowRange(*ends, 100), ModelKind.DELTA, FILE) for ends in itertools.pairwise(cuts))
    (job,) = TrainingPolicy(models, cuts[-1], None, 8192).plan_optimize(5)
    assert job.rows == RowRange(Cut(1), Cut(40), 400)


def test_job_that_kills_its_merger_is_never_retried_unchanged_and_its_parts_stay_apart():
    table, retries, attempts, now_s = SimulatedTable(), JobRetries(), [], 0.0
    table.job_kinds = {JobKind.FIRST_LEVEL}
    for rows_per_shard in [1_000_000] * 88 + [0] * 20:
        table.advance_tick(rows_per_shard)
    while True:
        policy = dataclasses.replace(table.policy, max_row_counts={JobKind.MERGE: retries.get_max_row_count(now_s)})
        if not (jobs := policy.plan_background([], set(JobKind))):
            break
        attempts.append((jobs[0].rows.start.tick, jobs[0].rows.end.tick, retries.memory_share))
        if jobs[0].rows.row_count > 80_000_000:
            retries.record_failure(jobs[0], "connection lost", now_s)
            now_s = retries.retry_at_s
        else:
            retries.reset_failures()
            table.view = table.view.replace_models(ModelRecord(jobs[0].rows, jobs[0].output_kind, FILE))
        assert len(set(attempts)) == len(attempts) < 10
    table.check_partition()
    assert {model.kind for model in table.view.models} == {ModelKind.SETTLED}
    assert retries.get_max_row_count(now_s + 3600) > 264_000_000


def test_a_trillion_rows_take_few_windows_and_optimize_retrains_only_the_newest():
    table = SimulatedTable()
    table.trained_rows_per_s = 1e9
    for _ in range(5000):
        table.advance_tick(66_666_667, interval_s=100)
    table.check_partition()
    assert table.count_rows(Cut(0), table.cut) > 1e12 and table.max_window_count <= 20
    assert table.processed_rows[JobKind.MERGE] < 8e12
    jobs = table.policy.plan_optimize(table.cut.tick)
    assert 0 < sum(job.rows.row_count for job in jobs) <= 3 * MAX_SETTLE_ROW_COUNT


def test_many_equal_windows_merge_into_few():
    table = SimulatedTable()
    table.trained_rows_per_s, table.job_kinds = 1e9, {JobKind.FIRST_LEVEL}
    for _ in range(235):
        table.advance_tick(1_400_000_000, interval_s=100)
    assert len(table.view.models) >= 117
    table.job_kinds = set(JobKind)
    for _ in range(100):
        table.advance_tick(0, interval_s=100)
    table.check_partition()
    assert not table.jobs and len(table.view.models) <= 6
