"""The load benchmark: open-loop queries, optionally with concurrent ingest and a fault."""

import math
import os
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from itertools import islice
from typing import Any

import numpy as np

from draftmark.bench.accuracy import AccuracyResult, fetch_truth
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.faults import Fault, inject_fault, validate_fault
from draftmark.bench.ingest import IngestPlan, IngestRun
from draftmark.bench.load_client import Outcome, ScheduledQuery, send_queries
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.query_builder import QueryBuilder
from draftmark.bench.query_mix import draw_queries, iterate_queries
from draftmark.bench.report import summarize_latencies
from draftmark.bench.summary import summarize_cells
from draftmark.bench.target import CpuMeter, SubmitTask, Target, start_workers, wait_for_start
from draftmark.client.answer import decode_answer

_CPU_SAMPLE_INTERVAL_S = 1.0
_QUERIES_PER_S_PER_PROCESS = 400  # A query costs the client up to 1 ms of CPU, and a busy client adds latency.


@dataclass(frozen=True)
class LoadPlan:
    """Poisson arrivals for `warmup_s` + `duration_s`. With `distinct_query_count`, queries repeat, as on dashboards."""

    dataset: DatasetSpec
    queried_row_count: int  # The time ranges and literals of the queries follow this many rows of the data set.
    queries_per_s: float
    duration_s: float
    warmup_s: float = 5.0
    interval_s: float = 5.0
    mode: str = "auto"
    mix: str = "standard"
    query_seed: int = 1
    distinct_query_count: int | None = None
    checked_answer_count: int = 50
    process_count: int | None = None  # By default, enough for the rate.
    ingest: IngestPlan | None = None
    fault: Fault | None = None


def run_load(target: Target, plan: LoadPlan) -> dict[str, Any]:
    if plan.fault:
        validate_fault(target, plan.fault)
    queries, schedule = build_schedule(plan)
    process_count = plan.process_count or max(2, math.ceil(plan.queries_per_s / _QUERIES_PER_S_PER_PROCESS))
    worker_count = process_count + (plan.ingest.process_count if plan.ingest else 0)
    with start_workers(worker_count) as submit_task, ThreadPoolExecutor(1) as fault_pool:
        ingest_run = IngestRun(target, plan.ingest, submit_task) if plan.ingest else None
        futures = submit_schedule(submit_task, target, schedule, plan.mode, process_count)
        start_s = wait_for_start()
        time.sleep(plan.warmup_s)
        fault_future = fault_pool.submit(_run_fault, target, plan.fault, queries[0].table) if plan.fault else None
        cpu_meter = CpuMeter(target)
        cpu_s = cpu_meter.measure_cpu_s()
        while (remaining_s := start_s + plan.warmup_s + plan.duration_s - time.monotonic()) > 0:
            time.sleep(min(remaining_s, _CPU_SAMPLE_INTERVAL_S))
            cpu_s = cpu_meter.measure_cpu_s()
        outcomes = sorted(outcome for future in futures for outcome in future.result())
        ingest_report = ingest_run.wait_for_report(start_s) if ingest_run else {}
        fault_range_s = fault_future.result() if fault_future else None

    outcomes = [outcome for outcome in outcomes if schedule[outcome.query_index].offset_s >= plan.warmup_s]
    offsets_s = [schedule[outcome.query_index].offset_s - plan.warmup_s for outcome in outcomes]
    report = {
        "latency by interval": _summarize_groups(
            "start_s", [offset_s // plan.interval_s * plan.interval_s for offset_s in offsets_s], outcomes
        ),
        "latency by class": _summarize_groups(
            "query_class", [queries[outcome.query_index].query_class for outcome in outcomes], outcomes
        ),
    }
    if fault_range_s:
        phases = np.array(["1: before", "2: during", "3: after"])[np.searchsorted(fault_range_s, offsets_s)]
        report["latency by fault phase"] = _summarize_groups("phase", phases.tolist(), outcomes)
    status_counts = Counter(outcome.status for outcome in outcomes)
    report["outcomes"] = [
        {"status": status, "count": count}
        | summarize_latencies([outcome.latency_s for outcome in outcomes if outcome.status == status])
        for status, count in status_counts.most_common()
    ]
    report["CPU"] = [{"role": role, "cores": value / plan.duration_s} for role, value in cpu_s.items()]
    return {
        **report,
        **_check_answers(target, queries, outcomes),
        **ingest_report,
        **summarize_outcomes(outcomes),
        "complete_queries_per_s": status_counts["complete"] / plan.duration_s,
        # Includes the gateways' work for ingest and for loading models.
        "gateway_cpu_ms_per_query": 1000 * cpu_s["gateway"] / len(outcomes),
        "client_send_delay_p99_ms": summarize_latencies([outcome.send_delay_s for outcome in outcomes])["p99_ms"],
        "client_host_core_count": os.cpu_count(),
    }


def submit_schedule(
    submit_task: SubmitTask, target: Target, schedule: Sequence[ScheduledQuery], mode: str, process_count: int
) -> list[Future[list[Outcome]]]:
    """The processes start at evenly spaced gateways, or consecutive queries would all go to the same one."""
    targets = [target.rotate_urls(index * len(target.urls) // process_count) for index in range(process_count)]
    return [submit_task(send_queries, each, schedule[index::process_count], mode) for index, each in enumerate(targets)]


def build_schedule(plan: LoadPlan) -> tuple[list[BenchmarkQuery], list[ScheduledQuery]]:
    random = np.random.default_rng(plan.query_seed)
    warmup_count = int(plan.queries_per_s * plan.warmup_s)
    timed_count = max(1, int(plan.queries_per_s * plan.duration_s))
    # Given their count, the arrival times of a Poisson process are independent and uniform.
    offsets_s = np.sort(
        np.append(
            random.random(warmup_count) * plan.warmup_s, plan.warmup_s + random.random(timed_count) * plan.duration_s
        )
    ).tolist()
    generator = plan.dataset.create_generator()
    builder = QueryBuilder(generator, plan.query_seed, plan.queried_row_count)
    if plan.distinct_query_count:
        queries = draw_queries(builder, plan.mix, plan.distinct_query_count)
        queries = [queries[index] for index in random.integers(0, len(queries), len(offsets_s))]
    else:
        queries = _draw_timed_queries(builder, plan, offsets_s)
    checked = set((warmup_count + random.permutation(timed_count)[: plan.checked_answer_count]).tolist())
    return queries, [
        ScheduledQuery(index, offsets_s[index], query.sql, index in checked) for index, query in enumerate(queries)
    ]


def _draw_timed_queries(builder: QueryBuilder, plan: LoadPlan, offsets_s: Sequence[float]) -> list[BenchmarkQuery]:
    """With `plan.ingest`, each query's time range ends at the newest row that is sent before its second."""
    queries: list[BenchmarkQuery] = []
    mix = iterate_queries(builder, plan.mix)
    for second, query_count in Counter(map(int, offsets_s)).items():
        if plan.ingest and plan.ingest.rows_per_s:
            builder.follow_stream(plan.ingest.rows.start + max(1, int(second * plan.ingest.rows_per_s)))
        queries += islice(mix, query_count)
    return queries


def _run_fault(target: Target, fault: Fault, table_name: str) -> tuple[float, float]:
    """Return when the fault began and ended, in seconds since this call."""
    start_s = time.monotonic()
    time.sleep(fault.start_s)
    inject_fault(target, fault, table_name)
    return fault.start_s, time.monotonic() - start_s


def summarize_outcomes(outcomes: Sequence[Outcome]) -> dict[str, Any]:
    """A refused, partial or stale answer is a failure, and counts as an infinite latency."""
    latencies_s = [outcome.latency_s if outcome.status == "complete" else np.inf for outcome in outcomes]
    return {
        "query_count": len(outcomes),
        "failure_count": sum(outcome.status != "complete" for outcome in outcomes),
        "read_rows_percent": 100 * sum(outcome.rows_scanned > 0 for outcome in outcomes) / len(outcomes),
        **summarize_latencies(latencies_s),
    }


def _summarize_groups(label_name: str, labels: Sequence[Any], outcomes: Sequence[Outcome]) -> list[dict[str, Any]]:
    groups: dict[Any, list[Outcome]] = {}
    for label, outcome in zip(labels, outcomes, strict=True):
        groups.setdefault(label, []).append(outcome)
    return [{label_name: label} | summarize_outcomes(group) for label, group in sorted(groups.items())]


def _check_answers(target: Target, queries: Sequence[BenchmarkQuery], outcomes: Sequence[Outcome]) -> dict[str, Any]:
    result = AccuracyResult()
    with target.connect_client() as client:
        for outcome in outcomes:
            if outcome.answer is not None and outcome.status != "partial":
                query, answer = queries[outcome.query_index], decode_answer(outcome.answer)
                result.add_answer(query, answer.confidence, answer.table, fetch_truth(client, query, answer.watermark))
    if not result.cell_tables:
        return {}
    return {
        "checked answers by class": summarize_cells(result.cells, ["query_class"]),
        "checked answers by size band": summarize_cells(result.cells, ["size_band"], 0),
    }
