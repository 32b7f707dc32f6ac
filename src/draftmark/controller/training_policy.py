"""Decides which jobs a table needs. No I/O and no state; time is in ticks."""

import itertools
import math
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from enum import IntEnum

from draftmark.catalog.schema import TableSchema
from draftmark.controller.clock import ClockRecord
from draftmark.controller.view import Cut, ModelKind, ModelRecord, PlanFit, PlanRecord, RowRange, TableView, join_ranges
from draftmark.model.fitting.settings import FittingSettings
from draftmark.storage.model_files import FileReference

_SETTINGS = FittingSettings()
MAX_EXACT_ROW_COUNT = _SETTINGS.exact_row_count  # The sample of such a table has every row, so it needs no plan.
MAX_PLANNED_ROW_COUNT = 4_000_000_000  # A plan for new rows is made from about this many of the newest.
MIN_WINDOW_AGE_US = 4_000_000
MAX_WINDOW_AGE_US = 300_000_000
# A job's merger is serial, so a table whose deltas have waited this long, and fill two windows, starts another job.
MIN_OVERDUE_AGE_US, MAX_WINDOW_JOB_COUNT = 15_000_000, 3
IDLE_INTERVAL_US = 5_000_000
MAX_PLAN_WAIT_US = 30_000_000
WINDOWS_PER_RETENTION = 8  # Rows outlive their retention by at most 1/8 of it.
MIN_REBUILD_ROW_COUNT = 1_000_000  # Past this, a rebuild has no more rows than all newer models together.
# Adding files copies them again, so only small ones are added: (files in a run, the most bytes of one job's inputs).
DELTA_ADDITION_LIMITS = ((8, 1 << 20), (128, 32 << 20))
WINDOW_ADDITION_LIMITS = ((8, 32 << 20), (200, 256 << 20))
MIN_ADDITION_GROWTH = 2.5  # Of a sum's rows to those of its largest input. It bounds how often a row is copied.
MAX_ADDED_FILE_COUNT = 64
MAX_SEPARATE_PLAN_COUNT = 8  # The windows of older plans are added to each other, although they may lose their bins.
MAX_SEPARATE_ATYPICAL_COUNT = 16  # Of runs of atypical files. With more, they are added to their neighbors.
MAX_INSPECTION_COUNT = 4
OVERSIZE_RATIO = 1.25

Run = tuple[ModelRecord, ...]


class JobKind(IntEnum):
    """In order of priority."""

    PLAN = 0  # Make the plan for new rows.
    SETTLED_PLAN = 1  # Make a plan for the existing rows.
    SUBTRACT = 2  # Remove deleted rows from a file.
    REBUILD = 3  # Fit the rows of models that have no file.
    ADD = 4  # Add files, and reduce them to the model budget, without reading rows.
    WINDOW = 5  # Bin the rows of a run of deltas, whose samples the window takes.
    OPTIMIZE = 6


@dataclass(frozen=True)
class TrainingJob:
    kind: JobKind
    rows: RowRange
    inputs: Run = ()  # The models that the result replaces. A plan replaces none.
    output_kind: ModelKind = ModelKind.WINDOW
    plan: FileReference | None = None  # The plan to fit the rows with, or the one that a new plan succeeds.
    is_inspection: bool = False  # Of an ADD job, which then only determines its input's `plan_fit`.

    @property
    def priority(self) -> tuple[JobKind, int]:
        """The lowest starts first: within a kind, the oldest rows, except that the newest are rebuilt first."""
        return self.kind, self.rows.start.tick * (-1 if self.kind is JobKind.REBUILD else 1)

    def conflicts_with(self, other: "TrainingJob") -> bool:
        if self.inputs and other.inputs:
            return self.rows.overlaps_range(other.rows)
        return self.kind is other.kind


@dataclass(frozen=True)
class TrainingPolicy:
    schema: TableSchema
    table: TableView
    cut: Cut  # The position through which the table's models cover it.
    max_bytes: int | None = None  # Of all the table's files.
    max_row_counts: Mapping[JobKind, float] = field(default_factory=dict)  # Of the kinds whose larger jobs failed.
    can_subtract: bool = True
    clock: ClockRecord = field(default_factory=ClockRecord)
    message_version: int = 0  # The active `Formats.messages`. Below 2, a node may inspect no file and degrade new ones.

    def plan_jobs(
        self, running_jobs: Sequence[TrainingJob], kinds: Collection[JobKind], optimize_tick: int = 0
    ) -> list[TrainingJob]:
        """Return jobs of the given `kinds` that conflict neither with each other nor with `running_jobs`."""
        jobs = list(running_jobs)

        def add_jobs(candidates: Iterable[TrainingJob]) -> None:
            for job in candidates:
                is_readable = job.kind is JobKind.ADD or not job.inputs or self._is_readable(job.rows)
                if job.kind in kinds and is_readable and not any(map(job.conflicts_with, jobs)):
                    jobs.append(job)

        def list_free_runs() -> list[Run]:
            """Return the runs of complete models that no job and no OPTIMIZE TABLE will replace."""
            busy = [job.rows for job in jobs if job.inputs] + ([join_ranges(optimized)] if optimized else [])
            return self._find_runs(
                lambda model: not model.needs_rebuild and not any(rows.contains_range(model.rows) for rows in busy)
            )

        optimized = self.list_optimized_models(optimize_tick)
        add_jobs(self._plan_rebuilds(jobs))
        add_jobs(self.plan_optimize(optimize_tick))
        add_jobs(self._plan_next_plan())
        add_jobs(self._plan_windows(list_free_runs(), tuple(jobs)))
        add_jobs(self._plan_repairs(list_free_runs(), tuple(jobs)))
        add_jobs(self._plan_additions(list_free_runs()))
        add_jobs(self._plan_shrinking(list_free_runs(), tuple(jobs)))
        return jobs[len(running_jobs) :]

    def list_optimized_models(self, optimize_tick: int) -> Run:
        # A new shard that lags is at tick 0, so such models need not be adjacent. A job's inputs must be.
        models = self.table.models
        indices = [index for index, model in enumerate(models) if model.rows.start.min_tick < optimize_tick]
        return models[: max(indices, default=-1) + 1]

    def plan_optimize(self, optimize_tick: int) -> list[TrainingJob]:
        """Return the next jobs, or none once the rows through `optimize_tick` are in the windows of a settled plan."""
        if not (models := self.list_optimized_models(optimize_tick)):
            return []
        plan = self._get_settled_plan(min(optimize_tick, models[-1].rows.end.tick))
        # An earlier release may have fitted the same rows wrongly.
        if not plan or self._had_lower_budget(plan) or plan.message_version < self.message_version:
            return [self._create_plan_job(JobKind.SETTLED_PLAN, models)]
        return [
            _create_job(JobKind.OPTIMIZE, group, ModelKind.SETTLED, plan.file)
            for group in self._split_run(models, JobKind.OPTIMIZE, plan.max_window_row_count)
            if len(group) > 1
            or group[0].needs_rebuild
            or not _is_settled(group[0], plan)
            or self._had_lower_budget(group[0])
        ]

    def _had_lower_budget(self, record: PlanRecord | ModelRecord) -> bool:
        row_bytes = record.max_row_bytes or math.inf
        return OVERSIZE_RATIO * row_bytes * self.table.row_count < (self.max_bytes or math.inf)

    def count_settled_windows(self) -> int:
        """Return the number of files that OPTIMIZE TABLE is expected to build."""
        return len(self._split_run(self.table.models, JobKind.OPTIMIZE, self._max_window_row_count))

    @property
    def _max_window_row_count(self) -> int:
        plans = filter(None, (self.table.plan, self.table.settled_plan))
        return min((plan.max_window_row_count for plan in plans), default=_SETTINGS.max_window_row_count)

    def _split_run(self, run: Run, kind: JobKind, max_row_count: float) -> list[Run]:
        max_row_count = min(max_row_count, self.max_row_counts.get(kind, math.inf))
        groups: list[list[ModelRecord]] = []
        row_count = 0
        for model in run:
            row_count += model.rows.row_count
            if groups and row_count <= max_row_count and self._fits_retention(groups[-1][0], model):
                groups[-1].append(model)
            else:
                groups.append([model])
                row_count = model.rows.row_count
        return [tuple(group) for group in groups]

    def _plan_rebuilds(self, jobs: Sequence[TrainingJob]) -> Iterator[TrainingJob]:
        def is_pending(model: ModelRecord) -> bool:
            is_busy = any(job.inputs and job.rows.contains_range(model.rows) for job in jobs)
            return model.needs_rebuild and not is_busy and self._is_readable(model.rows)

        for run in self._find_runs(is_pending):
            for (kind, output_kind, plan), models in itertools.groupby(run, self._choose_rebuild):
                if kind is JobKind.SETTLED_PLAN:
                    yield self._create_plan_job(kind, self.table.models)
                elif kind is JobKind.SUBTRACT:
                    yield from (_create_job(kind, (model,), output_kind, plan) for model in models)
                else:
                    yield from (_create_job(kind, each, output_kind, plan) for each in self._split_rebuild(*models))

    def _choose_rebuild(self, model: ModelRecord) -> tuple[JobKind, ModelKind, FileReference | None]:
        """Return the kind of the next job for `model`, the kind of its result, and its plan."""
        plan, is_delta = model.plan if model.plan and model.plan.holders else None, model.kind is ModelKind.DELTA
        if self.can_subtract and model.base and all(file.holders for file in model.list_files()):
            return JobKind.SUBTRACT, ModelKind.DELTA if is_delta else ModelKind.WINDOW, plan
        settled_plan = self._get_settled_plan(model.rows.end.tick)
        if is_delta and not settled_plan:
            plan = self.table.get_plan_file()
            if model.rows.row_count <= MAX_EXACT_ROW_COUNT:
                return JobKind.REBUILD, ModelKind.DELTA, plan
        if settled_plan and (plan is None or plan.digest == settled_plan.file.digest):
            return JobKind.REBUILD, ModelKind.SETTLED, settled_plan.file
        return JobKind.REBUILD if plan else JobKind.SETTLED_PLAN, ModelKind.WINDOW, plan

    def _split_rebuild(self, *models: ModelRecord) -> Iterator[Run]:
        """The groups shrink toward the newest rows, so that queries of recent times are answered early."""
        newer_row_count = _count_rows(self.table.models[self.table.models.index(models[-1]) + 1 :])
        while models:
            row_counts = itertools.accumulate(model.rows.row_count for model in reversed(models))
            count = max(sum(each <= max(MIN_REBUILD_ROW_COUNT, newer_row_count) for each in row_counts), 1)
            models, newest = models[:-count], models[-count:]
            newer_row_count += _count_rows(newest)
            yield from self._split_run(newest, JobKind.REBUILD, self._max_window_row_count)

    def _plan_next_plan(self) -> Iterator[TrainingJob]:
        models, plan, row_count = self.table.models, self.table.plan, self.table.row_count
        is_awaited = self.table.learned_controls and not plan  # Deltas without a plan lack the learned sets.
        if row_count <= MAX_EXACT_ROW_COUNT or not (is_awaited or models[-1].kind is ModelKind.DELTA):
            return
        if plan and plan.file.holders and plan.column_count == len(self.schema.columns):
            is_resized = (
                not 1 / _SETTINGS.plan_growth_factor < row_count / plan.row_count < _SETTINGS.plan_growth_factor
            )
            # Scattered event times would expire every plan at once, so each one serves for a share of its own rows.
            new_row_count = _count_rows([model for model in models if model.rows.end.tick > plan.tick])
            is_amortized = new_row_count * _SETTINGS.window_divisor >= min(plan.row_count, MAX_PLANNED_ROW_COUNT)
            if not is_resized and not (plan.is_expired and is_amortized):
                return
        row_counts = itertools.accumulate(model.rows.row_count for model in reversed(models))
        count = sum(each < MAX_PLANNED_ROW_COUNT for each in row_counts) + 1
        yield self._create_plan_job(JobKind.PLAN, models[-count:])

    def _plan_windows(self, runs: list[Run], jobs: Sequence[TrainingJob]) -> Iterator[TrainingJob]:
        plan, kinds = self.table.plan, {job.kind for job in jobs}
        job_count = sum(job.kind is JobKind.WINDOW for job in jobs)
        if not plan or not plan.file.holders:
            return
        for run in _select_runs(runs, lambda model: model.kind is ModelKind.DELTA and self._is_readable(model.rows)):
            has_new_columns = plan.column_count != len(self.schema.columns)
            if JobKind.PLAN in kinds and (has_new_columns or _count_rows(run) > plan.row_count):
                # A fast load outgrows each plan while it is made, so the rows of the last one wait only so long.
                is_overdue = self.cut.tick - run[0].rows.start.tick >= MAX_PLAN_WAIT_US and not has_new_columns
                if not (run := tuple(each for each in run if is_overdue and each.rows.end.tick <= plan.tick)):
                    continue
            max_row_count = min(plan.max_window_row_count, _SETTINGS.max_window_row_count)
            if typical := self._list_deltas_before_drift(run):
                group = self._split_run(typical, JobKind.WINDOW, max_row_count)[0]
                yield _create_job(JobKind.WINDOW, group, ModelKind.WINDOW, plan.file)
                continue
            *full_groups, last_group = self._split_run(run, JobKind.WINDOW, max_row_count)
            # Much of a job's time is independent of its rows, so one job for all that have waited catches up.
            is_due = not full_groups and self._is_window_due(last_group, plan, job_count)
            for group in [last_group] if is_due else full_groups:
                yield _create_job(JobKind.WINDOW, group, ModelKind.WINDOW, plan.file)

    def _list_deltas_before_drift(self, deltas: Run) -> Run:
        """Return the first of `deltas` if they need a window of their own, which later, atypical rows cannot widen."""
        typical = tuple(itertools.takewhile(lambda model: not model.is_atypical, deltas))
        if len(typical) == len(deltas) or _count_rows(typical) <= MAX_EXACT_ROW_COUNT:
            return ()
        index = self.table.models.index(deltas[0])
        return () if index and self.table.models[index - 1].is_atypical else typical

    def _plan_repairs(self, runs: list[Run], jobs: Sequence[TrainingJob]) -> Iterator[TrainingJob]:
        """Inspect the windows of cluster version 3, and refit one degraded window at a time. Each stays in use."""
        windows = [
            model
            for model in itertools.chain(*runs)
            if model.plan_fit >= PlanFit.DEGRADED and model.kind is not ModelKind.DELTA and model.plan
            if self.message_version >= 2 and self.table.row_count > MAX_EXACT_ROW_COUNT and not self.table.successor
        ]
        unknown = [model for model in reversed(windows) if model.plan_fit is PlanFit.UNKNOWN]
        for model in unknown[: max(MAX_INSPECTION_COUNT - sum(job.is_inspection for job in jobs), 0)]:
            yield TrainingJob(JobKind.ADD, model.rows, (model,), model.kind, is_inspection=True)
        degraded = [model for model in windows if model.plan_fit is PlanFit.DEGRADED]
        if degraded and all(job.kind is not JobKind.OPTIMIZE for job in jobs):
            yield _create_job(JobKind.OPTIMIZE, (degraded[-1],), degraded[-1].kind, degraded[-1].plan)

    def _is_window_due(self, deltas: Run, plan: PlanRecord, job_count: int) -> bool:
        rows = join_ranges(deltas)
        age_us, idle_us = self.cut.tick - rows.start.tick, self.cut.tick - self.table.models[-1].rows.end.tick
        if job_count:
            is_overdue = rows.row_count >= 2 * plan.window_row_count and age_us >= MIN_OVERDUE_AGE_US
            return is_overdue and job_count < MAX_WINDOW_JOB_COUNT
        return (
            (rows.row_count >= plan.window_row_count and age_us >= MIN_WINDOW_AGE_US)
            or (rows.row_count > MAX_EXACT_ROW_COUNT and idle_us >= IDLE_INTERVAL_US)
            or (self.table.row_count > MAX_EXACT_ROW_COUNT and age_us >= MAX_WINDOW_AGE_US)
        )

    def _plan_additions(self, runs: list[Run]) -> Iterator[TrainingJob]:
        digests = dict.fromkeys(model.plan.digest for model in reversed(self.table.models) if model.plan)
        separate_digests = list(digests)[:MAX_SEPARATE_PLAN_COUNT]
        atypical_count = len(self._find_runs(lambda model: model.is_atypical))

        def get_group(model: ModelRecord) -> Hashable:
            digest = model.plan and model.plan.digest
            is_separate = model.is_atypical and atypical_count <= MAX_SEPARATE_ATYPICAL_COUNT
            return model.kind is ModelKind.DELTA, is_separate, digest if digest in separate_digests else digest is None

        for run in (tuple(models) for each in runs for _, models in itertools.groupby(each, get_group)):
            limits = DELTA_ADDITION_LIMITS if run[0].kind is ModelKind.DELTA else WINDOW_ADDITION_LIMITS
            if max_bytes := max((size_bytes for count, size_bytes in limits if len(run) > count), default=0):
                growth, first, stop = max(self._list_sums(run, max_bytes), default=(0.0, 0, 0))
                if growth >= MIN_ADDITION_GROWTH:
                    yield _create_job(JobKind.ADD, run[first:stop], min(model.kind for model in run[first:stop]))

    def _list_sums(self, run: Run, max_bytes: int) -> Iterator[tuple[float, int, int]]:
        """Yield the growth, the first index and the stop index of each part of `run` that one job can add."""
        for first in range(len(run)):
            row_count = largest_row_count = size_bytes = 0
            for stop, model in enumerate(run[first : first + MAX_ADDED_FILE_COUNT], first + 1):
                row_count += model.rows.row_count
                largest_row_count = max(largest_row_count, model.rows.row_count)
                size_bytes += model.size_bytes
                if size_bytes > max_bytes or not self._fits_retention(run[first], model):
                    break
                yield row_count / largest_row_count, first, stop

    def _plan_shrinking(self, runs: list[Run], jobs: Sequence[TrainingJob]) -> Iterator[TrainingJob]:
        max_bytes = OVERSIZE_RATIO * (self.max_bytes or math.inf)
        if sum(model.size_bytes for model in self.table.models) <= max_bytes:
            return

        def is_oversized(model: ModelRecord) -> bool:
            # Every key takes some bytes, so a file can exceed its `max_row_bytes`, and another job would not help.
            row_bytes = min(model.size_bytes / model.rows.row_count, model.max_row_bytes or math.inf)
            return model.kind is not ModelKind.DELTA and row_bytes * self.table.row_count > max_bytes

        oversized = sorted(filter(is_oversized, itertools.chain(*runs)), key=lambda model: model.size_bytes)
        if oversized and all(job.kind is not JobKind.ADD or job.output_kind is ModelKind.DELTA for job in jobs):
            yield _create_job(JobKind.ADD, (oversized[-1],), oversized[-1].kind)

    def _get_settled_plan(self, tick: int) -> PlanRecord | None:
        """Return the settled plan if it was made from the rows through `tick`."""
        plan = self.table.settled_plan
        return plan if plan and plan.file.holders and plan.tick >= tick else None

    def _create_plan_job(self, kind: JobKind, models: Run) -> TrainingJob:
        previous = self.table.get_plan_file() if kind is JobKind.PLAN else None
        return TrainingJob(kind, join_ranges(models), plan=previous)

    def _find_runs(self, is_selected: Callable[[ModelRecord], bool]) -> list[Run]:
        return _select_runs([self.table.models], is_selected)

    def _is_readable(self, rows: RowRange) -> bool:
        return not any(rows.spans_shard(shard_id) for shard_id in self.cut.lagging_ticks)

    def _fits_retention(self, first: ModelRecord, last: ModelRecord) -> bool:
        if self.schema.retention_us is None:
            return True
        # These ticks divide restored rows of different ages.
        if any(first.rows.end.tick <= tick < last.rows.end.tick for tick, _ in self.schema.ingest_ticks):
            return False
        span_us = self.clock.measure_span_us(first.rows.start.tick, last.rows.end.tick)
        return span_us * WINDOWS_PER_RETENTION <= self.schema.retention_us


def _create_job(kind: JobKind, inputs: Run, output_kind: ModelKind, plan: FileReference | None = None) -> TrainingJob:
    return TrainingJob(kind, join_ranges(inputs), inputs, output_kind, plan)


def _select_runs(runs: Iterable[Run], is_selected: Callable[[ModelRecord], bool]) -> list[Run]:
    return [tuple(models) for run in runs for selected, models in itertools.groupby(run, is_selected) if selected]


def _is_settled(model: ModelRecord, plan: PlanRecord) -> bool:
    return model.kind is ModelKind.SETTLED and model.plan is not None and model.plan.digest == plan.file.digest


def _count_rows(run: Sequence[ModelRecord]) -> int:
    return sum(model.rows.row_count for model in run)
