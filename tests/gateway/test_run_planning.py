"""Which runs answer for a table's files, and which are built next. Builds are simulated."""

import itertools
from typing import NamedTuple

import numpy as np
import pytest

from draftmark.controller.view import Cut, ModelKind, ModelRecord, RowRange, join_ranges
from draftmark.gateway.runs import planning
from draftmark.gateway.runs.planning import Span, TableFiles, divide_budget
from draftmark.gateway.runs.run_files import RunInfo
from draftmark.storage.model_files import FileReference

DELTA, WINDOW, SETTLED = ModelKind
TICK_US, TICK_ROW_COUNT, TICK_BYTES = 2_000_000, 4_000_000, 1_500_000
BUDGET_BYTES = 16e9


def create_record(kind, start, stop, plan="plan", tick_bytes=TICK_BYTES):
    """`start` and `stop` count ticks."""
    rows = RowRange(Cut(start * TICK_US), Cut(stop * TICK_US), (stop - start) * TICK_ROW_COUNT)
    file = FileReference(f"{kind.name}-{start}-{stop}", int((stop - start) * tick_bytes), ("node",))
    return ModelRecord(rows, kind, file, FileReference(plan, 1, ("node",)))


def create_deltas(start, stop):
    return [create_record(DELTA, tick, tick + 1) for tick in range(start, stop)]


def list_files(records, row_version="", retention_us=None):
    return TableFiles(records, row_version, retention_us, BUDGET_BYTES, planning.MAX_RUN_SHARE * BUDGET_BYTES)


def create_run(records, max_bytes=10**12, revision=0):
    size_bytes, digests = 10 * sum(record.size_bytes for record in records), list_files(records).digests
    return RunInfo(
        digests, join_ranges(records), "", revision, max_bytes, size_bytes > max_bytes, min(size_bytes, max_bytes)
    )


def test_deltas_stand_in_for_a_window_that_ends_inside_their_run():
    runs = (create_run(create_deltas(0, 5)), create_run(create_deltas(5, 10)))
    files = list_files([create_record(WINDOW, 0, 8), *create_deltas(8, 11)])
    assert files.find_cover(runs, 0, True) == [Span(0, 3, runs), Span(3, 4)]
    assert not any(span.runs for span in files.find_cover(runs, 0, False))


def change_rows(record, **changes):
    rows = {"start": record.rows.start, "end": record.rows.end, "row_count": record.rows.row_count} | changes
    return ModelRecord(RowRange(**rows), record.kind, record.file, record.plan)


@pytest.mark.parametrize(
    ("record", "row_version"),
    [
        pytest.param(create_record(WINDOW, 0, 8), "after a DELETE", id="row_version"),
        pytest.param(create_record(SETTLED, 0, 8), "", id="settled"),
        pytest.param(change_rows(create_record(WINDOW, 0, 8), row_count=8 * TICK_ROW_COUNT - 1), "", id="row_count"),
        pytest.param(change_rows(create_record(WINDOW, 0, 8), end=Cut(8 * TICK_US, {1: 5})), "", id="end"),
        pytest.param(change_rows(create_record(WINDOW, 0, 8), start=Cut(0, {1: -5})), "", id="start"),
    ],
)
def test_run_stands_in_only_for_the_same_rows(record, row_version):
    assert list_files([record], row_version).find_cover([create_run(create_deltas(0, 8))], 0, True) == [Span(0, 1)]


def test_stand_ins_with_a_gap_or_an_overlap_are_not_used():
    files = list_files([create_record(WINDOW, 0, 8)])
    for ranges in ([(0, 3), (4, 8)], [(0, 5), (4, 8)], [(0, 3), (2, 4), (5, 8)]):
        assert files.find_cover([create_run(create_deltas(*each)) for each in ranges], 0, True) == [Span(0, 1)]


def test_only_the_smallest_old_plans_are_added():
    bounds = [0, 1000, 1010, 1020, 1100, 1101]
    records = [create_record(WINDOW, *each, f"plan-{each}", 100) for each in itertools.pairwise(bounds)]
    jobs = list_files([*records, *create_deltas(1101, 1102)]).plan_serving([], 0, 0)
    assert [job.span[:2] for job in jobs] == [(0, 1), (1, 4), (4, 5), (5, 6)]


@pytest.mark.parametrize(
    ("demands", "expected"), [([1, 3], [25, 75]), ([10, 200, 60], [10, 45, 45]), ([500], [100]), ([], [])]
)
def test_budget_limits_the_largest_demands(demands, expected):
    assert divide_budget(demands, 100) == expected


class Outcome(NamedTuple):
    run_counts: list[int]
    sizes_bytes: list[int]
    inline_costs_s: list[float]  # Of the longest build for which a tick waits.
    core_count: float
    last_runs: list[RunInfo]


def simulate_stream(tick_count, window_tick_count, history=(), retention_us=None, **options):
    """A window replaces its deltas three ticks after its end. A run that no cover has is deleted at once."""
    windows, deltas, runs, builds, cost_s = list(history), [], {}, [], 0.0
    first_tick = windows[-1].rows.end.tick // TICK_US if windows else 0
    run_counts, sizes_bytes, inline_costs_s = [], [], []
    for tick in range(first_tick + 1, first_tick + tick_count):
        deltas += create_deltas(tick - 1, tick)
        if len(deltas) >= window_tick_count + 3:
            start = tick - len(deltas)
            windows.append(create_record(WINDOW, start, start + window_tick_count))
            del deltas[:window_tick_count]
        windows = [each for each in windows if not retention_us or each.rows.end.tick > tick * TICK_US - retention_us]
        runs |= {run.name: run for end, run in builds if end <= tick}
        builds, files = (
            [(end, run) for end, run in builds if end > tick],
            list_files([*windows, *deltas], "", retention_us),
        )

        def build_run(job, files=files):
            return create_run(files.records[job.span.start : job.span.stop], job.max_bytes, job.revision)

        jobs = files.plan_serving(runs.values(), tick * TICK_US, planning.MAX_INLINE_COST_S)
        served = [run for job in jobs for run in job.span.runs or [build_run(job)]]
        inline_costs_s.append(max(files.predict_cost_s(job.span) for job in jobs if not job.span.runs))
        run_counts.append(len(served))
        sizes_bytes.append(sum(run.size_bytes for run in served))
        assert sum(run.rows.row_count for run in served) == sum(record.rows.row_count for record in files.records)
        busy_ranges = [(run.rows.start.tick, run.rows.end.tick) for _, run in builds]
        cover, jobs = files.plan_compaction([*runs.values(), *served], busy_ranges, tick * TICK_US, **options)
        runs = {run.name: run for run in (*served, *(run for span in cover for run in span.runs))}
        builds += [(tick + files.predict_cost_s(job.span) * 1e6 / TICK_US, build_run(job)) for job in jobs]
        cost_s += bool(len(run_counts) > 1) * inline_costs_s[-1] + sum(files.predict_cost_s(job.span) for job in jobs)
    return Outcome(run_counts, sizes_bytes, inline_costs_s, cost_s * 1e6 / (tick_count * TICK_US), served)


@pytest.mark.parametrize("window_tick_count", [3, 8, 60])
def test_stream_has_few_runs_at_a_bounded_cost(window_tick_count):
    outcome = simulate_stream(400, window_tick_count)
    assert np.mean(outcome.run_counts) < 6 and max(outcome.run_counts) < 12
    assert max(outcome.inline_costs_s) < 0.2 and outcome.core_count < 0.9


def test_busy_host_adds_each_delta_to_the_earlier_ones_before_its_publication():
    deltas = create_deltas(0, 10)
    files, runs = list_files(deltas), [create_run(deltas[:9]), create_run(deltas[9:])]
    assert not files.plan_compaction(runs, (), 9 * TICK_US)[1]
    (job,) = files.plan_compaction(runs, (), 9 * TICK_US, planning.BUSY_BOUNDARY_CORE_COUNT)[1]
    assert job.span == Span(0, 10)


@pytest.mark.parametrize(("tick_bytes", "expected"), [(TICK_BYTES, [(1, 4)]), (7_000_000, [(1, 2), (2, 3), (3, 4)])])
def test_large_new_deltas_are_built_in_parallel(tick_bytes, expected):
    deltas = [create_record(DELTA, tick, tick + 1, tick_bytes=tick_bytes) for tick in range(4)]
    jobs = list_files(deltas).plan_serving([create_run(deltas[:1])], TICK_US, planning.MAX_INLINE_COST_S)
    assert [job.span[:2] for job in jobs if not job.span.runs] == expected


def test_no_tick_waits_for_the_run_that_retention_shortens():
    outcome = simulate_stream(500, 8, retention_us=200 * TICK_US)
    assert max(outcome.inline_costs_s) < 0.2 and np.mean(outcome.run_counts[200:]) < 12


def test_budget_holds_by_thinning_older_rows_first():
    history = [create_record(WINDOW, 5000 * index, 5000 * (index + 1), tick_bytes=8000) for index in range(50)]
    outcome = simulate_stream(700, 60, history)
    assert outcome.sizes_bytes[-1] > 0.5 * BUDGET_BYTES and max(outcome.sizes_bytes) < BUDGET_BYTES
    assert outcome.last_runs[0].is_reduced and not outcome.last_runs[-1].is_reduced


def test_merges_of_a_cold_start_stay_within_the_documented_bytes():
    """Each build takes one step, and the runs that it replaces are deleted one step after that."""
    history = [create_record(WINDOW, 100 * index, 100 * (index + 1), tick_bytes=370_000) for index in range(35)]
    files, tick = list_files(history), 10**6 * TICK_US

    def build_run(job):
        return create_run(history[job.span.start : job.span.stop], job.max_bytes, job.revision)

    runs, peak_bytes = [build_run(job) for job in files.plan_serving([], tick, 0)], 0
    first_count = len(runs)
    for _ in range(20):
        cover, jobs = files.plan_compaction(runs, (), tick)
        built = list(map(build_run, jobs))
        peak_bytes = max(peak_bytes, sum(run.size_bytes for run in (*runs, *built)))
        runs = [*(run for span in cover for run in span.runs), *built]
    assert peak_bytes <= 1.25 * BUDGET_BYTES
    assert files.is_compact(runs, tick) and len(runs) <= 6 < first_count


def test_large_merge_waits_for_another_but_a_missing_run_does_not():
    windows = [create_record(WINDOW, 100 * index, 100 * (index + 1), f"plan-{index // 2}") for index in range(5)]
    files, runs = list_files(windows), [create_run([each]) for each in windows[:4]]

    def list_spans(busy_ranges):
        return [job.span[:2] for job in files.plan_compaction(runs, busy_ranges, 10**6 * TICK_US)[1]]

    assert list_spans([(0, 200 * TICK_US)]) == [(4, 5)]
    runs.append(create_run(windows[4:]))
    assert list_spans([(0, 200 * TICK_US)]) == [] and list_spans([]) == [(0, 2)]
