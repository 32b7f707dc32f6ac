"""Chooses the runs that cover a table's model files, and those to build next. Pure functions.

All processes of a host see the same files and runs, so they choose the same. journal/synopsis-store.md has the options.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from draftmark.controller.view import ModelKind, ModelRecord
from draftmark.gateway.runs.run_files import RunInfo
from draftmark.model.fitting.settings import FittingSettings

MAX_RUN_SHARE = 0.25  # Of the host's budget, since a run and its replacement are mapped together for a while.
MAX_INLINE_COST_S = 0.05  # Of a merge for which the watermark waits.
# The CPU that merging may spend to remove one boundary between runs, which costs each query about 1 ms.
BOUNDARY_CORE_COUNT, BUSY_BOUNDARY_CORE_COUNT = 0.2, 1.2

_RUN_BYTES_PER_FILE_BYTE, _MIN_RUN_BYTES = 12, 200_000
_TARGET_SHARE, _RESIZE_SHARE = 0.7, 0.75  # Of a table's budget.
_SMALL_RUN_SHARE = 0.05  # Of `max_run_bytes`. The build of a smaller run neither waits for others nor delays them.
_BUILD_BYTES_PER_S, _FILE_COST_S = 10_000_000, 0.003
_MIN_PARALLEL_COST_S, _PARALLEL_BUILD_COUNT = 3.0, 8
_MIN_TICK_PARALLEL_COST_S = 0.5  # Of the new files of a table that is being served.
_MAX_STAND_IN_DELAY_S = 2.0
_MAX_SPAN_COUNT = 6  # Above it, a table's runs are merged even if the sum must be thinned.
_MAX_FAMILY_COUNTS = {True: 2, False: FittingSettings().max_live_plan_count}  # Of deltas, and of windows.
_ATYPICAL_FAMILY_COUNT = 2  # So many more if a window is atypical, which divides one family into three.
# Multiples of a run's cost: it is split that long before its first file expires, and is built only twice as early.
_SPLIT_LEAD_FACTOR, _MERGE_LEAD_FACTOR = 3, 6
_MIN_EXPIRY_LEAD_S, _MIN_PREPARED_COST_S = 5.0, 0.3
# The costs by which covers are compared, in seconds of building.
_RUN_COST_S, _REVISION_GAIN_S, _STAND_IN_COST_S, _EXPIRING_COST_S = 0.002, 1e-9, 0.2, 0.1


class Span(NamedTuple):
    """The files [start, stop), and the runs that have exactly their rows. Without any, a run has yet to be built.

    Runs of other files, such as the deltas that a window has replaced, are *stand-ins*.
    """

    start: int
    stop: int
    runs: tuple[RunInfo, ...] = ()


class Job(NamedTuple):
    span: Span
    max_bytes: int
    revision: int = 0


def estimate_run_bytes(file_bytes: int) -> int:
    return _RUN_BYTES_PER_FILE_BYTE * file_bytes + _MIN_RUN_BYTES


def divide_budget(demands: Sequence[float], budget_bytes: float) -> list[float]:
    """Return shares that add to `budget_bytes`: proportional ones if `demands` fit, and else max-min fair ones."""
    if (total_bytes := sum(demands)) <= budget_bytes:
        return [demand * budget_bytes / total_bytes for demand in demands]
    pending = sorted(demands, reverse=True)
    while len(pending) > 1 and pending[-1] * len(pending) <= budget_bytes:
        budget_bytes -= pending.pop()
    return [min(demand, budget_bytes / len(pending)) for demand in demands]


def _label_families(records: Sequence[ModelRecord]) -> list[int]:
    """Label the files that may be added. Those of two plans lose resolution, so only the smallest get one label.

    An atypical window would widen the intervals of typical ones, so it counts as another plan.
    """
    keys = [
        (is_delta := each.kind is ModelKind.DELTA, each.plan and each.plan.digest, each.is_atypical and not is_delta)
        for each in records
    ]
    families = [list(indices) for _, indices in itertools.groupby(range(len(records)), keys.__getitem__)]
    for is_delta, max_count in _MAX_FAMILY_COUNTS.items():
        max_count += _ATYPICAL_FAMILY_COUNT * (not is_delta and any(key[2] for key in keys))
        while len(own := [i for i, family in enumerate(families) if keys[family[0]][0] == is_delta]) > max_count:
            if not (firsts := [first for first, second in itertools.pairwise(own[:-1]) if second == first + 1]):
                break
            first = min(firsts, key=lambda i: sum(records[j].rows.row_count for j in families[i] + families[i + 1]))
            families[first : first + 2] = [families[first] + families[first + 1]]
    return [label for label, family in enumerate(families) for _ in family]


@dataclass(eq=False)
class TableFiles:
    """The model files of one version of a table. A `tick` is the current watermark."""

    records: Sequence[ModelRecord]  # Each has a file and rows.
    row_version: str | None  # As in `RunInfo`.
    retention_us: int | None
    budget_bytes: float
    max_run_bytes: float

    def __post_init__(self) -> None:
        records = self.records
        self.digests = tuple(record.file.digest for record in records if record.file)
        self._byte_offsets = [0, *itertools.accumulate(record.size_bytes for record in records)]
        self._row_offsets = [0, *itertools.accumulate(record.rows.row_count for record in records)]
        self._families: list[int] = []

    def count_file_bytes(self, span: Span) -> int:
        return self._byte_offsets[span.stop] - self._byte_offsets[span.start]

    def predict_cost_s(self, span: Span) -> float:
        return self.count_file_bytes(span) / _BUILD_BYTES_PER_S + (span.stop - span.start) * _FILE_COST_S

    def _is_expiring(self, span: Span, tick: int, lead_factor: float) -> bool:
        """Return whether retention will soon drop a part of `span`, whose remainder would take long to rebuild."""
        if not self.retention_us or span.stop == span.start + 1:
            return False
        cost_s, remaining_us = (
            self.predict_cost_s(span),
            self.records[span.start].rows.end.tick + self.retention_us - tick,
        )
        return cost_s > _MIN_PREPARED_COST_S and remaining_us < 1e6 * (_MIN_EXPIRY_LEAD_S + lead_factor * cost_s)

    def find_cover(self, runs: Collection[RunInfo], tick: int, is_temporary: bool) -> list[Span]:
        """Return the spans that need the least building, and then the fewest runs.

        Only if `is_temporary`, stand-ins and expiring runs may save a build.
        """
        runs, runs_by_digest = sorted(runs, key=lambda run: (run.rows.start.tick, run.digests)), defaultdict(list)
        for run in runs:
            runs_by_digest[run.digests[0]].append(run)
        stand_ins = [run for run in runs if run.row_version == self.row_version is not None and is_temporary]
        stand_in_ticks = {run.rows.start.tick for run in stand_ins}
        best: dict[int, tuple[float, Span]] = {0: (0.0, Span(0, 0))}  # By stop.
        for start, digest in enumerate(self.digests):
            options = [(self.predict_cost_s(Span(start, start + 1)), Span(start, start + 1))]
            for run in runs_by_digest.get(digest, ()):
                span = Span(start, start + len(run.digests), (run,))
                if run.digests != self.digests[start : span.stop]:
                    continue
                if not (is_expiring := self._is_expiring(span, tick, _SPLIT_LEAD_FACTOR)) or is_temporary:
                    options.append(
                        (_RUN_COST_S + _EXPIRING_COST_S * is_expiring - _REVISION_GAIN_S * run.revision, span)
                    )
            if self.records[start].rows.start.tick in stand_in_ticks:
                spans = self._list_stand_ins(start, stand_ins)
                options += ((_STAND_IN_COST_S + _RUN_COST_S * len(span.runs), span) for span in spans)
            for cost_s, span in options:
                if span.stop not in best or best[start][0] + cost_s < best[span.stop][0]:
                    best[span.stop] = best[start][0] + cost_s, span
        cover, stop = [], len(self.digests)
        while stop:
            cover.append(best[stop][1])
            stop = cover[-1].start
        return cover[::-1]

    def _list_stand_ins(self, start: int, runs: list[RunInfo]) -> Iterator[Span]:
        """Disjoint runs within the range of some files have exactly their rows if they have as many."""
        chains: list[tuple[RunInfo, ...]] = [(run,) for run in runs if run.rows.start == self.records[start].rows.start]
        stops = {record.rows.end.tick: stop for stop, record in enumerate(self.records[start:], start + 1)}
        visited = set()
        for chain in chains:  # A breadth-first search.
            end, row_count = chain[-1].rows.end, sum(run.rows.row_count for run in chain)
            if end.tick in visited:
                continue
            visited.add(end.tick)
            if stop := stops.get(end.tick):
                records = self.records[start:stop]
                is_equal = (end, row_count) == (
                    records[-1].rows.end,
                    self._row_offsets[stop] - self._row_offsets[start],
                )
                if is_equal and all(record.kind is not ModelKind.SETTLED for record in records):
                    yield Span(start, stop, chain)
            elif later := [run for run in runs if run.rows.start.tick >= end.tick]:
                chains += ((*chain, run) for run in later if run.rows.start == later[0].rows.start)

    def _estimate_demand(self, span: Span) -> float:
        """Return the bytes of the span's runs without any budget."""
        if span.runs and not any(run.is_reduced for run in span.runs):
            return sum(run.size_bytes for run in span.runs)
        return max(estimate_run_bytes(self.count_file_bytes(span)), 2 * sum(run.size_bytes for run in span.runs))

    def _divide_budget(self, cover: Sequence[Span]) -> list[int]:
        """Older runs have more rows, so equal limits thin them first."""
        demands = [min(self._estimate_demand(span), self.max_run_bytes) for span in cover]
        return [
            int(min(each, self.max_run_bytes)) for each in divide_budget(demands, _TARGET_SHARE * self.budget_bytes)
        ]

    def _merge_spans(
        self,
        cover: Iterable[Span],
        tick: int,
        is_due: Callable[[Span, Span, float], bool],
        min_parallel_cost_s: float = _MIN_PARALLEL_COST_S,
    ) -> list[Span]:
        """Join neighbors, the newest first. `is_due` also gets the cost of rebuilding what they have built."""
        self._families = self._families or _label_families(self.records)
        pending, merged = list(cover), list[Span]()
        missing_cost_s = sum(self.predict_cost_s(span) for span in pending if not span.runs)
        max_piece_cost_s = max(min_parallel_cost_s, missing_cost_s / _PARALLEL_BUILD_COUNT)
        span_count = sum(bool(span.runs) for span in pending)
        while pending:
            older = pending.pop()
            if merged and self._families[older.stop - 1] == self._families[(newer := merged[-1]).start]:
                joined = Span(older.start, newer.stop)
                added_cost_s = sum(self.predict_cost_s(span) for span in (older, newer) if span.runs)
                is_small = self._estimate_demand(joined) <= self.max_run_bytes or span_count > _MAX_SPAN_COUNT
                is_allowed = is_small if added_cost_s else self.predict_cost_s(joined) <= max_piece_cost_s
                if (
                    is_allowed
                    and not self._is_expiring(joined, tick, _MERGE_LEAD_FACTOR)
                    and is_due(older, newer, added_cost_s)
                ):
                    merged[-1], span_count = joined, span_count - bool(older.runs)
                    continue
            merged.append(older)
        return merged[::-1]

    def plan_serving(self, runs: Collection[RunInfo], tick: int, max_inline_cost_s: float | None) -> list[Job]:
        """Return a cover that is ready soon, or a lasting one without `max_inline_cost_s`. Build spans without runs."""

        def is_due(older: Span, newer: Span, added_cost_s: float) -> bool:
            is_cheap = self.predict_cost_s(Span(older.start, newer.stop)) <= (max_inline_cost_s or 0)
            return not added_cost_s or (is_cheap and not newer.runs)

        cover = self.find_cover(runs, tick, max_inline_cost_s is not None)
        is_tick = max_inline_cost_s is not None and any(span.runs for span in cover)
        cover = self._merge_spans(cover, tick, is_due, _MIN_TICK_PARALLEL_COST_S if is_tick else _MIN_PARALLEL_COST_S)
        return list(map(Job, cover, self._divide_budget(cover)))

    def plan_compaction(
        self,
        runs: Collection[RunInfo],
        busy_ranges: Collection[tuple[int, int]],
        tick: int,
        core_count: float = BOUNDARY_CORE_COUNT,
    ) -> tuple[list[Span], list[Job]]:
        """Return the cover without stand-ins, and the jobs that are due at `tick`, outside `busy_ranges`.

        As in ski rental, a boundary between runs is removed once `core_count` times its age pays for the merge.
        """
        cover = self.find_cover(runs, tick, False)
        missing_costs_s = {0: 0.0}  # Of the spans without runs before each boundary.
        for span in cover:
            missing_costs_s[span.stop] = missing_costs_s[span.start] + self.predict_cost_s(span) * (not span.runs)

        def is_busy(span: Span) -> bool:
            start_tick, end_tick = self.records[span.start].rows.start.tick, self.records[span.stop - 1].rows.end.tick
            return any(start_tick < busy_end and busy_start < end_tick for busy_start, busy_end in busy_ranges)

        def is_due(older: Span, newer: Span, added_cost_s: float) -> bool:
            # A staged view's files end after `tick`, and their merge need not wait for its publication.
            age_s = (max(tick, self.records[-1].rows.end.tick) - self.records[newer.start].rows.start.tick) / 1e6
            joined = Span(older.start, newer.stop)
            # Stand-ins cannot be merged, so they accumulate while a long build has the files that replace them.
            new_cost_s = missing_costs_s[joined.stop] - missing_costs_s[joined.start]
            is_allowed = not new_cost_s or self.predict_cost_s(joined) <= new_cost_s + _MAX_STAND_IN_DELAY_S
            return is_allowed and not is_busy(joined) and added_cost_s <= core_count * max(age_s, 1e-6)

        merged = self._merge_spans(cover, tick, is_due)
        shares = list(map(Job, merged, self._divide_budget(merged)))
        jobs = [job for job in shares if not job.span.runs] + self._plan_resizing(shares)
        return cover, self._limit_jobs([job for job in jobs if not is_busy(job.span)], cover, busy_ranges)

    def _limit_jobs(
        self, jobs: list[Job], cover: Sequence[Span], busy_ranges: Collection[tuple[int, int]]
    ) -> list[Job]:
        """Postpone the jobs that only replace runs, if all large builds together would exceed `max_run_bytes`.

        The host holds the new runs beside those of `cover`.
        """
        allowed, building_bytes, small_bytes = [], 0.0, _SMALL_RUN_SHARE * self.max_run_bytes
        for start_tick, end_tick in set(busy_ranges) if jobs else ():
            file_bytes = sum(each.size_bytes for each in self.records if start_tick <= each.rows.start.tick < end_tick)
            building_bytes += size_bytes if (size_bytes := estimate_run_bytes(file_bytes)) > small_bytes else 0
        for job in sorted(jobs, key=lambda job: self.predict_cost_s(job.span)):
            size_bytes = min(estimate_run_bytes(self.count_file_bytes(job.span)), job.max_bytes)
            is_missing = any(not span.runs and job.span.start <= span.start < job.span.stop for span in cover)
            if size_bytes <= small_bytes:
                allowed.append(job)
            elif is_missing or building_bytes + size_bytes <= self.max_run_bytes:
                allowed.append(job)
                building_bytes += size_bytes
        return allowed

    def is_compact(self, runs: Collection[RunInfo], tick: int) -> bool:
        """Return whether no job is due, and none will be while the files stay the same."""
        cover, jobs = self.plan_compaction(runs, (), tick, math.inf)
        return not jobs and not any(self._is_expiring(span, tick, math.inf) for span in cover)

    def _plan_resizing(self, shares: list[Job]) -> list[Job]:
        """Return at most one job, for the run whose size is furthest from its share."""
        built = [(job, job.span.runs[0]) for job in shares if job.span.runs]
        used_bytes = sum(sum(run.size_bytes for run in job.span.runs) or job.max_bytes for job in shares)
        is_full = used_bytes > _RESIZE_SHARE * self.budget_bytes
        candidates = [
            (abs(run.size_bytes - job.max_bytes), job._replace(revision=run.revision + 1))
            for job, run in built
            if (min(run.size_bytes, run.max_bytes) > 1.05 * (job.max_bytes if is_full else self.max_run_bytes))
            or (run.is_reduced and job.max_bytes > 2 * run.max_bytes)
        ]
        return [max(candidates, key=lambda candidate: candidate[0])[1]] if candidates else []
