"""Decides which runs of a table's models to replace with one model. No I/O and no state; time is in ticks."""

import itertools
import math
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple

from draftmark.controller.clock import ClockRecord
from draftmark.controller.view import Cut, ModelKind, ModelRecord, RowRange, join_ranges

FIRST_LEVEL_INTERVAL_US = 10_000_000
# Deltas limit the accuracy of a fast table, so it gets the short interval. It gets the long one if a job has large
# fixed costs: on many hosts, or if each job adds a window because the table drifts.
SHORT_FIRST_LEVEL_INTERVAL_US, LONG_FIRST_LEVEL_INTERVAL_US = 6_000_000, 14_000_000
MIN_FAST_ROW_COUNT = 5_000_000
# Every host's messages have a fixed size per window, so on many hosts the first level waits for rows, up to a limit.
FIRST_LEVEL_ROWS_PER_HOST = 250_000
MAX_FIRST_LEVEL_US_PER_HOST = 250_000
# Deltas wait for the running first-level job, and then extend its window. Most of a job's time is independent of its
# rows, so the next one catches up. A parallel job adds a window and competes for the same cores, so it needs a backlog
# of these sizes, and of this ratio to the rows of the running jobs.
MIN_BACKLOG_ROW_COUNT, MIN_BACKLOG_ROWS_PER_HOST, MIN_BACKLOG_RATIO = 60_000_000, 4_000_000, 2
MAX_FIRST_LEVEL_ROW_COUNT = 360_000_000
IDLE_INTERVAL_US = 30_000_000
# Settling joins models up to this size. A larger window is always trained as a settled one, so it is left as it is.
MAX_SETTLE_ROW_COUNT = 8_000_000_000
MAX_WINDOW_COUNT = 16  # Windows that can no longer merge because of the retention period are not counted.
# A merge's growth is its rows over those of its largest input. The required growth falls with that input's size: a
# large window costs a query more, and per row it costs the gateways less to replace (journal/training-schedule.md).
MAX_MERGE_GROWTH = 6.5
FEW_HOSTS_MERGE_GROWTH = 3.5  # The maximum up to GROWTH_REFERENCE_HOST_COUNT.
MIN_MERGE_GROWTH = 2.5
GROWTH_REFERENCE_ROW_COUNT = 20_000_000
GROWTH_REFERENCE_HOST_COUNT = 40  # With more hosts, a level costs more traffic, so the growth stays high for longer.
GROWTH_EXPONENT = 0.2
MAX_INPUT_RATIO = 16  # Of a merge's largest input to its newest, so that recent rows stay in small, precise windows.
COALESCE_GROWTH = 2.5
MAX_COALESCED_BYTES = 128 << 20  # Of a job's input files. Its node needs several times as much memory.
MAX_SMALL_DELTA_COUNT = 3
MAX_DELTA_COUNT = 12
MAX_SETTLE_AMPLIFICATION = 4  # Rows that an idle table retrains per unsettled row.
WINDOWS_PER_RETENTION = 8  # Rows outlive their retention by at most 1/8 of it.
MAX_SPLIT_PIECE_COUNT = 9
MIN_SPLIT_PIECE_ROW_COUNT = 2_500_000
# Extensions keep a window's bins and tiers, so it is retrained once it has this many times the rows of its origin.
MAX_EXTENSION_GROWTH = 6.5
MIN_EXTENSION_SHARE = 0.25  # Of the origin's rows. Fewer do not justify sending the window to the gateways again.
# A window with so large an origin is never retrained. It is extended to MAX_SETTLE_ROW_COUNT, or to the following
# share of the rows before it.
MIN_FINAL_ORIGIN_ROW_COUNT = 500_000_000
FINAL_WINDOW_SHARE = 0.5

Run = tuple[ModelRecord, ...]


class JobKind(IntEnum):
    """In order of priority."""

    REBUILD = 0  # Replace a model that has no file.
    COALESCE = 1  # Concatenate the files of deltas, without reading rows.
    FIRST_LEVEL = 2
    OPTIMIZE = 3
    MERGE = 4


@dataclass(frozen=True)
class TrainingJob:
    kind: JobKind
    inputs: Run
    output_kind: ModelKind
    base: ModelRecord | None = None  # The window before `inputs`, which the job extends if their rows fit it.

    @property
    def rows(self) -> RowRange:
        return join_ranges(self.inputs)

    @property
    def reserved_rows(self) -> RowRange:
        return join_ranges((self.base, *self.inputs) if self.base else self.inputs)

    @property
    def origin_row_count(self) -> int:
        """Of the result, if the rows fit `base`."""
        return (self.base.origin if self.base and self.base.origin else self.rows).row_count

    @property
    def priority(self) -> tuple[JobKind, int]:
        """The lowest starts first: within a kind, the oldest rows, except that the newest are rebuilt first."""
        return self.kind, self.inputs[0].rows.start.tick * (-1 if self.kind is JobKind.REBUILD else 1)

    def split_rows(self, shard_count: int) -> tuple[RowRange, ...]:
        """Split the rows into ranges that each shard trains in parallel, so that few shards can use many cores."""
        row_count = _count_rows(self.inputs)
        part_count = max(1, min(MAX_SPLIT_PIECE_COUNT, row_count // MIN_SPLIT_PIECE_ROW_COUNT) // shard_count)
        parts: list[list[ModelRecord]] = [[] for _ in range(part_count)]
        position = 0
        for model in self.inputs:
            parts[(position + model.rows.row_count // 2) * part_count // row_count].append(model)
            position += model.rows.row_count
        return tuple(join_ranges(part) for part in parts if part)


class _Merge(NamedTuple):
    inputs: Run
    row_count: int
    largest_row_count: int

    @property
    def growth(self) -> float:
        """It bounds how often a row is retrained, whatever the sizes of the windows."""
        return self.row_count / self.largest_row_count

    def compute_readiness(self, host_count: int) -> float:
        """Return the growth over the required growth."""
        host_ratio = max(host_count / GROWTH_REFERENCE_HOST_COUNT, 1)
        max_growth = min(FEW_HOSTS_MERGE_GROWTH * host_ratio, MAX_MERGE_GROWTH)
        size_ratio = min(GROWTH_REFERENCE_ROW_COUNT * host_ratio**2 / self.largest_row_count, 1)
        return self.growth / max(max_growth * size_ratio**GROWTH_EXPONENT, MIN_MERGE_GROWTH)

    @property
    def is_balanced(self) -> bool:
        return self.inputs[-1].rows.row_count * MAX_INPUT_RATIO >= self.largest_row_count


@dataclass(frozen=True)
class TrainingPolicy:
    models: Run
    cut: Cut  # The position through which `models` cover the table.
    retention_us: int | None
    max_exact_row_count: int  # A run of at most this many rows is kept whole, so training it gains nothing.
    oversize_bytes: float = math.inf  # A larger window is retrained, so that it fits the model budget.
    max_row_counts: Mapping[JobKind, float] = field(default_factory=dict)  # Of the kinds whose larger jobs failed.
    host_count: int = 1
    running_jobs: Sequence[TrainingJob] = ()
    restored_ticks: Sequence[int] = ()  # They divide restored rows of different ages.
    clock: ClockRecord = field(default_factory=ClockRecord)

    def plan_optimize(self, optimize_tick: int) -> list[TrainingJob]:
        """Return the jobs that remain until the published rows through `optimize_tick` are in settled windows."""
        # A new shard that lags is at tick 0, so such models need not be adjacent. A job's inputs must be.
        indices = [index for index, model in enumerate(self.models) if model.rows.start.min_tick < optimize_tick]
        return self._plan_settling(self.models[: max(indices, default=-1) + 1], JobKind.OPTIMIZE)

    def plan_background(self, busy_ranges: Collection[RowRange], kinds: Collection[JobKind]) -> list[TrainingJob]:
        """Return jobs of the given `kinds` that overlap neither each other, `running_jobs` nor `busy_ranges`."""
        jobs: list[TrainingJob] = []
        busy = [*busy_ranges, *(job.reserved_rows for job in self.running_jobs)]
        for plan in (
            self._plan_rebuilds,
            self._plan_idle,
            self._plan_outgrown,
            self._plan_first_level,
            self._plan_coalesce,
            self._plan_merge,
            self._plan_shrinking,
        ):
            for job in [job for job in plan(busy) if job.kind in kinds]:
                jobs.append(job)
                busy.append(job.reserved_rows)
        return jobs

    def is_readable(self, rows: RowRange) -> bool:
        return not any(rows.spans_shard(shard_id) for shard_id in self.cut.lagging_ticks)

    def _plan_rebuilds(self, busy: list[RowRange]) -> Iterator[TrainingJob]:
        for run in self._find_trainable_runs(busy, lambda model: model.needs_rebuild):
            for group in self._split_run(run, JobKind.REBUILD):
                yield _create_job(JobKind.REBUILD, group)

    def _plan_idle(self, busy: list[RowRange]) -> Iterator[TrainingJob]:
        if busy or not self.models or self.cut.tick - self.models[-1].rows.end.tick < IDLE_INTERVAL_US:
            return
        row_count = unsettled_row_count = 0
        first_index = len(self.models)
        for index, model in reversed(list(enumerate(self.models))):
            if not self.is_readable(model.rows):
                return
            row_count += model.rows.row_count
            unsettled_row_count += model.rows.row_count * (model.kind is not ModelKind.SETTLED)
            if row_count <= MAX_SETTLE_AMPLIFICATION * unsettled_row_count:
                first_index = index
        yield from self._plan_settling(self.models[first_index:], JobKind.MERGE)

    def _plan_first_level(self, busy: list[RowRange]) -> Iterator[TrainingJob]:
        awaited_jobs = [job for job in self.running_jobs if job.kind in (JobKind.COALESCE, JobKind.FIRST_LEVEL)]
        backlog_row_count = max(
            MIN_BACKLOG_ROW_COUNT,
            MIN_BACKLOG_ROWS_PER_HOST * self.host_count,
            MIN_BACKLOG_RATIO * sum(job.rows.row_count for job in awaited_jobs),
        )
        for run in self._find_trainable_runs(busy, lambda model: model.kind is ModelKind.DELTA):
            *full_groups, last_group = self._split_run(run, JobKind.FIRST_LEVEL)
            is_waiting = full_groups or (awaited_jobs and _count_rows(last_group) < backlog_row_count)
            groups = full_groups if is_waiting else [last_group]
            if groups and self.host_count > GROWTH_REFERENCE_HOST_COUNT:
                groups = groups[:1] if self._can_start_job(bool(full_groups)) else []
            for group in groups:
                delay_us = self._compute_first_level_interval(_count_rows(group))
                # The start of a coalesced delta, unlike its end, keeps the age of its oldest rows.
                age_us = self.cut.tick - group[0].rows.start.tick
                is_final = group[-1] is not self.models[-1]
                if age_us >= delay_us and (is_final or _count_rows(group) > self.max_exact_row_count):
                    base = self._find_base(group, busy)
                    yield TrainingJob(JobKind.FIRST_LEVEL, group, ModelKind.WINDOW, base)

    def _can_start_job(self, has_full_group: bool) -> bool:
        """On many hosts, parallel first-level jobs need a full group of deltas, and no merge that they would delay."""
        kinds = {job.kind for job in self.running_jobs}
        return JobKind.FIRST_LEVEL not in kinds or (has_full_group and max(kinds) is JobKind.FIRST_LEVEL)

    def _compute_first_level_interval(self, row_count: int) -> int:
        if row_count < FIRST_LEVEL_ROWS_PER_HOST * self.host_count:
            return max(FIRST_LEVEL_INTERVAL_US, MAX_FIRST_LEVEL_US_PER_HOST * self.host_count)
        if row_count < MIN_FAST_ROW_COUNT:
            return FIRST_LEVEL_INTERVAL_US
        windows = [model for model in self.models if model.kind is ModelKind.WINDOW]
        is_extending = any(model.origin and model.origin.row_count < model.rows.row_count for model in windows)
        is_starting = len(windows) <= 2 and all(model.origin for model in windows)
        is_cheap = self.host_count <= GROWTH_REFERENCE_HOST_COUNT and (is_extending or is_starting)
        return SHORT_FIRST_LEVEL_INTERVAL_US if is_cheap else LONG_FIRST_LEVEL_INTERVAL_US

    def _plan_outgrown(self, busy: list[RowRange]) -> Iterator[TrainingJob]:
        """Retrain the windows that have outgrown their origins: into the window before them, or with a new origin."""
        max_row_count = self.max_row_counts.get(JobKind.MERGE, math.inf)
        for run in self._find_trainable_runs(
            busy, lambda each: each.kind is not ModelKind.DELTA and not _is_final(each)
        ):
            candidates = [merge.inputs for merge in self._list_merges(run, JobKind.MERGE)]
            candidates += [(model,) for model in run if model.rows.row_count <= max_row_count]
            inputs = max(filter(_is_outgrown, candidates), key=_count_rows, default=None)
            if inputs and not self._awaits_base(inputs):
                if base := self._find_base(inputs, busy):
                    yield TrainingJob(JobKind.MERGE, inputs, ModelKind.WINDOW, base)
                else:  # Smaller windows before them are included.
                    limit = 2 * _count_rows(inputs)
                    longer = (each for each in candidates if each[-1] is inputs[-1] and _count_rows(each) <= limit)
                    yield _create_job(JobKind.MERGE, max(longer, key=len))

    def _awaits_base(self, run: Run) -> bool:
        """Return whether a running merge builds a window that `run` can extend. Meanwhile, `run` is extended itself."""
        return any(
            job.kind is JobKind.MERGE
            and job.output_kind is ModelKind.WINDOW
            and job.rows.end.tick == run[0].rows.start.tick
            and _is_comparable(run, job.origin_row_count)
            for job in self.running_jobs
        )

    def _find_base(self, run: Run, busy: list[RowRange]) -> ModelRecord | None:
        """Return the window before `run`, if it can be extended. Its shards need not be readable."""
        base = self.models[index - 1] if (index := self.models.index(run[0])) else None
        if not base or not base.origin or base.needs_rebuild or any(rows.overlaps_range(base.rows) for rows in busy):
            return None
        max_row_count = max(MAX_SETTLE_ROW_COUNT, FINAL_WINDOW_SHARE * _count_rows(self.models[: index - 1]))
        is_extendable = base.rows.row_count <= max_row_count and _is_comparable(run, base.origin.row_count)
        return base if is_extendable and self._fits_retention(base, run[-1]) else None

    def _plan_coalesce(self, busy: list[RowRange]) -> Iterator[TrainingJob]:
        for run in self._find_runs(busy, lambda model: model.kind is ModelKind.DELTA and not model.needs_rebuild):
            # Gateways fetch a coalesced delta again, so large deltas are coalesced only if training falls behind.
            is_small = _count_rows(run) <= len(run) * self.max_exact_row_count
            if len(run) > (MAX_SMALL_DELTA_COUNT if is_small else MAX_DELTA_COUNT):
                merges = self._list_merges(run, JobKind.COALESCE, MAX_COALESCED_BYTES)
                merge = max(merges, key=lambda merge: merge.growth, default=None)
                if merge and merge.growth >= COALESCE_GROWTH:
                    yield TrainingJob(JobKind.COALESCE, merge.inputs, ModelKind.DELTA)

    def _plan_merge(self, busy: list[RowRange]) -> Iterator[TrainingJob]:
        has_excess = sum(map(_is_complete, self.models)) > MAX_WINDOW_COUNT
        runs = self._find_trainable_runs(busy, lambda each: each.kind is not ModelKind.DELTA and not _is_complete(each))
        runs += self._find_trainable_runs(busy, _is_complete) if has_excess else []
        merges = [merge for run in runs for merge in self._list_merges(run, JobKind.MERGE)]
        balanced = [merge for merge in merges if merge.is_balanced]
        best = max(balanced, key=lambda merge: merge.compute_readiness(self.host_count), default=None)
        if best is None or best.compute_readiness(self.host_count) < 1:
            if len({model.rows.end.tick for merge in merges for model in merge.inputs}) <= MAX_WINDOW_COUNT:
                return
            if best is None or best.growth < 2:
                best = min(merges, key=lambda merge: merge.row_count)
        yield _create_job(JobKind.MERGE, best.inputs)

    def _plan_shrinking(self, busy: list[RowRange]) -> Iterator[TrainingJob]:
        def is_oversized(model: ModelRecord) -> bool:
            # Every key takes some bytes, so a window can exceed its `max_bytes`, and retraining would not change that.
            size_bytes = model.file.size_bytes if model.file and model.kind is not ModelKind.DELTA else 0
            return min(size_bytes, model.max_bytes or size_bytes) > self.oversize_bytes

        for run in self._find_trainable_runs(busy, is_oversized)[:1]:
            yield _create_job(JobKind.MERGE, run[:1])

    def _plan_settling(self, run: Run, kind: JobKind) -> list[TrainingJob]:
        return [
            TrainingJob(kind, group, ModelKind.SETTLED)
            for group in self._split_run(run, kind)
            if len(group) > 1
            or group[0].needs_rebuild
            or (group[0].kind is not ModelKind.SETTLED and not _is_complete(group[0]))
        ]

    def _find_runs(self, busy: list[RowRange], is_eligible: Callable[[ModelRecord], bool]) -> list[Run]:
        def is_selected(model: ModelRecord) -> bool:
            return is_eligible(model) and not any(rows.contains_range(model.rows) for rows in busy)

        return [tuple(run) for selected, run in itertools.groupby(self.models, is_selected) if selected]

    def _find_trainable_runs(self, busy: list[RowRange], is_eligible: Callable[[ModelRecord], bool]) -> list[Run]:
        return self._find_runs(busy, lambda model: is_eligible(model) and self.is_readable(model.rows))

    def _list_merges(self, run: Run, kind: JobKind, max_bytes: float = math.inf) -> Iterator[_Merge]:
        max_row_count = self.max_row_counts.get(kind, math.inf)
        for first, model in enumerate(run):
            row_count = largest_row_count = model.rows.row_count
            size_bytes = _get_size_bytes(model)
            for last in range(first + 1, min(len(run), first + 4 * MAX_WINDOW_COUNT)):
                row_count += run[last].rows.row_count
                largest_row_count = max(largest_row_count, run[last].rows.row_count)
                size_bytes += _get_size_bytes(run[last])
                if row_count > max_row_count or size_bytes > max_bytes or not self._fits_retention(model, run[last]):
                    break
                yield _Merge(run[first : last + 1], row_count, largest_row_count)

    def _split_run(self, run: Run, kind: JobKind) -> list[Run]:
        max_row_count = min(MAX_SETTLE_ROW_COUNT, self.max_row_counts.get(kind, math.inf))
        if kind is JobKind.FIRST_LEVEL:
            max_row_count = min(max_row_count, MAX_FIRST_LEVEL_ROW_COUNT)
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

    def _fits_retention(self, first: ModelRecord, last: ModelRecord) -> bool:
        if self.retention_us is None:
            return True
        if any(first.rows.end.tick <= tick < last.rows.end.tick for tick in self.restored_ticks):
            return False
        span_us = self.clock.measure_span_us(first.rows.start.tick, last.rows.end.tick)
        return span_us * WINDOWS_PER_RETENTION <= self.retention_us


def _create_job(kind: JobKind, inputs: Run) -> TrainingJob:
    is_settled = _count_rows(inputs) > MAX_SETTLE_ROW_COUNT or all(model.kind is ModelKind.SETTLED for model in inputs)
    return TrainingJob(kind, inputs, ModelKind.SETTLED if is_settled else ModelKind.WINDOW)


def _is_final(model: ModelRecord) -> bool:
    return model.origin is not None and model.origin.row_count >= MIN_FINAL_ORIGIN_ROW_COUNT


def _is_complete(model: ModelRecord) -> bool:
    return _is_final(model) and model.rows.row_count > MAX_SETTLE_ROW_COUNT


def _is_comparable(run: Run, origin_row_count: int) -> bool:
    return MIN_EXTENSION_SHARE <= _count_rows(run) / origin_row_count <= MAX_EXTENSION_GROWTH


def _is_outgrown(run: Run) -> bool:
    origin_row_counts = [(model.origin or model.rows).row_count for model in run]
    row_count = _count_rows(run)
    return row_count > sum(origin_row_counts) and row_count >= MAX_EXTENSION_GROWTH * max(origin_row_counts)


def _get_size_bytes(model: ModelRecord) -> int:
    return model.file.size_bytes if model.file else 0


def _count_rows(run: Sequence[ModelRecord]) -> int:
    return sum(model.rows.row_count for model in run)
