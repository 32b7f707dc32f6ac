"""Decides which runs of a table's models to replace with one model. No I/O and no state; time is in ticks."""

import itertools
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass
from enum import IntEnum

from draftmark.controller.view import Cut, ModelKind, ModelRecord, RowRange, join_ranges

FIRST_LEVEL_INTERVAL_US = 10_000_000
IDLE_INTERVAL_US = 30_000_000
MAX_WINDOW_ROW_COUNT = 4_000_000_000
MAX_WINDOW_COUNT = 12  # Windows that can no longer merge because of a size limit are not counted.
MERGE_GROWTH = 6.5  # Rows of a merged window over the rows of its largest input.
COALESCE_GROWTH = 2.5
MAX_SMALL_DELTA_COUNT = 3
MAX_DELTA_COUNT = 12
MAX_SETTLE_AMPLIFICATION = 4  # Rows that an idle table retrains per unsettled row.
WINDOWS_PER_RETENTION = 8  # Rows outlive their retention by at most 1/8 of it.
MAX_SPLIT_PIECE_COUNT = 9
MIN_SPLIT_PIECE_ROW_COUNT = 2_500_000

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

    @property
    def rows(self) -> RowRange:
        return join_ranges(self.inputs)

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


@dataclass(frozen=True)
class TrainingPolicy:
    models: Run
    cut: Cut  # The position through which `models` cover the table.
    retention_us: int | None
    max_exact_row_count: int  # A run of at most this many rows is kept whole, so training it gains nothing.

    def plan_optimize(self, optimize_tick: int) -> list[TrainingJob]:
        """Return the jobs that remain until the published rows through `optimize_tick` are in settled windows."""
        run = tuple(model for model in self.models if model.rows.start.min_tick < optimize_tick)
        return self._plan_settling(run, JobKind.OPTIMIZE)

    def plan_background(self, busy_ranges: Collection[RowRange], kinds: Collection[JobKind]) -> list[TrainingJob]:
        """Return jobs of the given `kinds` that overlap neither each other nor `busy_ranges`."""
        jobs: list[TrainingJob] = []
        busy = list(busy_ranges)
        for plan in (
            self._plan_rebuilds,
            self._plan_idle,
            self._plan_first_level,
            self._plan_coalesce,
            self._plan_merge,
        ):
            for job in [job for job in plan(busy) if job.kind in kinds]:
                jobs.append(job)
                busy.append(job.rows)
        return jobs

    def is_readable(self, rows: RowRange) -> bool:
        return not any(rows.spans_shard(shard_id) for shard_id in self.cut.lagging_ticks)

    def _plan_rebuilds(self, busy: list[RowRange]) -> Iterator[TrainingJob]:
        for run in self._find_trainable_runs(busy, lambda model: model.needs_rebuild):
            for group in self._split_run(run):
                yield TrainingJob(JobKind.REBUILD, group, max(ModelKind.WINDOW, min(model.kind for model in group)))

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
        for run in self._find_trainable_runs(busy, lambda model: model.kind is ModelKind.DELTA):
            for group in self._split_run(run):
                # The start of a coalesced delta, unlike its end, keeps the age of its oldest rows.
                is_due = self.cut.tick - group[0].rows.start.tick >= FIRST_LEVEL_INTERVAL_US
                is_final = group[-1] is not self.models[-1]
                if is_due and (is_final or _count_rows(group) > self.max_exact_row_count):
                    yield TrainingJob(JobKind.FIRST_LEVEL, group, ModelKind.WINDOW)

    def _plan_coalesce(self, busy: list[RowRange]) -> Iterator[TrainingJob]:
        for run in self._find_runs(busy, lambda model: model.kind is ModelKind.DELTA and not model.needs_rebuild):
            # Gateways fetch a coalesced delta again, so large deltas are coalesced only if training falls behind.
            is_small = _count_rows(run) <= len(run) * self.max_exact_row_count
            if len(run) > (MAX_SMALL_DELTA_COUNT if is_small else MAX_DELTA_COUNT):
                growth, inputs = max(self._rate_merges(run), key=lambda merge: merge[0], default=(0.0, run))
                if growth >= COALESCE_GROWTH:
                    yield TrainingJob(JobKind.COALESCE, inputs, ModelKind.DELTA)

    def _plan_merge(self, busy: list[RowRange]) -> Iterator[TrainingJob]:
        runs = self._find_trainable_runs(busy, lambda model: model.kind is not ModelKind.DELTA)
        merges = [merge for run in runs for merge in self._rate_merges(run)]
        if not merges:
            return
        growth, inputs = max(merges, key=lambda merge: merge[0])
        if growth < MERGE_GROWTH:
            if len({model.rows.end.tick for _, run in merges for model in run}) <= MAX_WINDOW_COUNT:
                return
            if growth < 2:
                inputs = min((run for _, run in merges), key=_count_rows)
        yield TrainingJob(JobKind.MERGE, inputs, min(model.kind for model in inputs))

    def _plan_settling(self, run: Run, kind: JobKind) -> list[TrainingJob]:
        return [
            TrainingJob(kind, group, ModelKind.SETTLED)
            for group in self._split_run(run)
            if len(group) > 1 or group[0].kind is not ModelKind.SETTLED or group[0].needs_rebuild
        ]

    def _find_runs(self, busy: list[RowRange], is_eligible: Callable[[ModelRecord], bool]) -> list[Run]:
        def is_selected(model: ModelRecord) -> bool:
            return is_eligible(model) and not any(rows.contains_range(model.rows) for rows in busy)

        return [tuple(run) for selected, run in itertools.groupby(self.models, is_selected) if selected]

    def _find_trainable_runs(self, busy: list[RowRange], is_eligible: Callable[[ModelRecord], bool]) -> list[Run]:
        return self._find_runs(busy, lambda model: is_eligible(model) and self.is_readable(model.rows))

    def _rate_merges(self, run: Run) -> Iterator[tuple[float, Run]]:
        """Yield each mergeable slice of `run` with its growth, which bounds how often a row is retrained."""
        for first, model in enumerate(run):
            row_count = largest_row_count = model.rows.row_count
            for last in range(first + 1, min(len(run), first + 4 * MAX_WINDOW_COUNT)):
                row_count += run[last].rows.row_count
                largest_row_count = max(largest_row_count, run[last].rows.row_count)
                if not self._fits_window(model, run[last], row_count):
                    break
                yield row_count / largest_row_count, run[first : last + 1]

    def _split_run(self, run: Run) -> list[Run]:
        groups: list[list[ModelRecord]] = []
        row_count = 0
        for model in run:
            row_count += model.rows.row_count
            if groups and self._fits_window(groups[-1][0], model, row_count):
                groups[-1].append(model)
            else:
                groups.append([model])
                row_count = model.rows.row_count
        return [tuple(group) for group in groups]

    def _fits_window(self, first: ModelRecord, last: ModelRecord, row_count: int) -> bool:
        span_us = last.rows.end.tick - first.rows.start.tick
        is_short = self.retention_us is None or span_us * WINDOWS_PER_RETENTION <= self.retention_us
        return is_short and row_count <= MAX_WINDOW_ROW_COUNT


def _count_rows(run: Sequence[ModelRecord]) -> int:
    return sum(model.rows.row_count for model in run)
