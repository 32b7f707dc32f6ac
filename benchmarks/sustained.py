"""The five-minute one-host run: queries beside ingest, a paused node, the training backlog and scored answers.

python -m benchmarks.sustained --generator freight --seed 11

Beside the timed queries, --check queries of each --scored-mix run in `model` mode. After the run, they are scored
against `exact` at their watermarks. The run is shortened if its rows would fill the disk. With --server-python, the
same clients measure the cluster of another checkout. The last lines are the summary.
"""

import contextlib
import json
import math
import os
import re
import shutil
import statistics
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import datetime
from itertools import pairwise
from pathlib import Path

import psutil
import pyarrow as pa
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.throughput import DEFAULT_INGEST_BYTES_PER_S, Benchmark, Report, create_parser, format_summary
from draftmark.bench.accuracy import fetch_truth
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.faults import Fault, inject_fault
from draftmark.bench.ingest import IngestPlan, IngestRun
from draftmark.bench.load import LoadPlan, build_schedule, submit_schedule, summarize_outcomes
from draftmark.bench.load_client import Outcome, send_queries
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.scoring import score_answer
from draftmark.bench.suite_job import MAX_STRATUM_SIZE
from draftmark.bench.summary import summarize_cells
from draftmark.bench.target import CpuMeter, Target, start_workers, wait_for_start
from draftmark.client.answer import decode_answer
from draftmark.cluster import read_cluster_file
from draftmark.errors import DraftmarkError

_SCORED_MIXES = ("standard", "ad_hoc")
_SCORING_THREAD_COUNT = 8
_INTERVAL_COUNT = 10
_FAULT_INTERVAL_INDEX = 5
_QUERIES_PER_S_PER_PROCESS = 200
_METRIC_PREFIXES = tuple(
    f"draftmark_{name}"
    for name in (
        "sampled_row_budget",
        *(
            f"{counter}_total"
            for counter in ("offloaded_queries", "refinements", "audits", "errors", "scanning_queries")
        ),
    )
)
_MAX_DISK_SHARE = 0.9  # Of the free bytes. Three replicas and their logs take less than the raw size.


def open_target(directory: Path) -> Target:
    cluster = read_cluster_file(directory)
    return Target(tuple(gateway.http_url for gateway in cluster.gateways), cluster.token, None, directory)


def fetch_metrics(target: Target) -> Counter[str]:
    """Sum the metrics of the gateways. A key is the name without its prefix, and the values of its labels."""
    totals: Counter[str] = Counter()
    for index in range(len(target.urls)):
        with contextlib.closing(target.open_transport(index)) as transport:
            text = transport.send_request("GET", "/metrics", response_timeout_s=10, retry_timeout_s=10).decode()
        lines = "\n".join(line for line in text.splitlines() if line.startswith(_METRIC_PREFIXES))
        for sample in (sample for family in text_string_to_metric_families(lines) for sample in family.samples):
            name = sample.name.removeprefix("draftmark_").removesuffix("_total")
            totals[".".join([name, *sample.labels.values()])] += sample.value
    return totals


def measure_process_cpu_s(target: Target) -> Counter[str]:
    """Split the gateways' CPU time into event loops and worker processes, and add that of the clients."""
    totals: Counter[str] = Counter()
    for gateway in read_cluster_file(target.directory).gateways:
        process = psutil.Process(gateway.pid)
        totals["loop"] += sum(sum(thread[1:]) for thread in process.threads() if thread.id == gateway.pid)
        totals["builder"] += sum(sum(child.cpu_times()[:4]) for child in process.children(recursive=True))
    totals["client"] = sum(sum(child.cpu_times()[:2]) for child in psutil.Process().children())
    return totals


class Sampler:
    """Reads the table's status, and CPU seconds by role since its creation."""

    def __init__(self, target: Target, ingest_target: Target, table_name: str) -> None:
        self._target, self._ingest_target, self._table_name = target, ingest_target, table_name
        self._meter, self._ingest_meter = CpuMeter(target), CpuMeter(ingest_target)

    def read_sample(self) -> Report:
        host_times = psutil.cpu_times()
        sample = {"time_s": time.monotonic(), "idle": host_times.idle + host_times.iowait, "steal": host_times.steal}
        sample |= {**self._meter.measure_cpu_s(), **measure_process_cpu_s(self._target)}
        sample["ingest"] = self._ingest_meter.measure_cpu_s()["gateway"]
        sample["budget"] = statistics.median(
            fetch_metrics(replace(self._target, urls=(url,)))["sampled_row_budget"] for url in self._target.urls[:5]
        )
        with self._ingest_target.connect_client() as client:
            return sample | client.get_status()["tables"][self._table_name]


def summarize_stages(log_directory: Path, start_time_s: float, end_time_s: float) -> dict[str, Report]:
    """Return the count of each activity that `StageTimer` logged in the range, and each field's mean and maximum."""
    values: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for line in (line for path in log_directory.glob("*.log") for line in path.read_text().splitlines()):
        if match := re.search(r'"time":"(.*?)".*"stages of (.*?): (.*?)"', line):
            is_in_range = start_time_s <= datetime.fromisoformat(match[1]).timestamp() <= end_time_s
            for name, value in re.findall(r"(\w+)=(\S+)", match[3]) if is_in_range else ():
                scale = 1e6 if name in ("rows", "bytes") else 1
                values[match[2]][name].append(float(value) / scale)
    return {
        activity: {"n": len(fields["total"])}
        | {name: f"{statistics.mean(each):.1f}/{max(each):.1f}" for name, each in fields.items()}
        for activity, fields in sorted(values.items())
    }


def summarize_interval(first: Report, last: Report, outcomes: Sequence[Outcome], ingest_run: IngestRun) -> Report:
    acknowledged_s, visible_s = ingest_run.visibility_s
    latencies, elapsed_s = summarize_outcomes(outcomes), last["time_s"] - first["time_s"]
    cpu_s = {role: last[role] - first[role] for role in ("gateway", "node", "idle")}
    return {
        **{name: latencies[name] for name in ("failure_count", "p50_ms", "p99_ms")},
        "gateway_cpu_ms": 1000 * cpu_s.pop("gateway") / len(outcomes),
        **{f"{role}_cores": value / elapsed_s for role, value in cpu_s.items()},
        **{name: last[name] for name in ("window_count", "delta_count")},
        "model_mb": last["model_bytes"] // 10**6,
        "budget_m": last["budget"] / 1e6,
        "visible_s": visible_s[(first["time_s"] <= acknowledged_s) & (acknowledged_s < last["time_s"])].max(initial=0),
    }


def summarize_costs(samples: Sequence[Report], outcomes: Sequence[Outcome]) -> Report:
    """`loop` and `builder` are parts of `gateway`, which excludes the gateways that receive rows."""
    first, last = samples[0], samples[-1]
    roles = ("gateway", "loop", "builder", "ingest", "coordinator", "client", "steal")
    summary = {f"{role}_cores": (last[role] - first[role]) / (last["time_s"] - first["time_s"]) for role in roles}
    summary["send_delay_p99_ms"] = 1000 * statistics.quantiles((item.send_delay_s for item in outcomes), n=100)[-1]
    return summary


def summarize_classes(queries: Sequence[BenchmarkQuery], outcomes: Sequence[Outcome]) -> Report:
    """Each value is the median and the p99 in milliseconds."""
    groups: dict[str, list[Outcome]] = {}
    for outcome in outcomes:
        groups.setdefault(queries[outcome.query_index].query_class, []).append(outcome)
    rows = {name: summarize_outcomes(group) for name, group in sorted(groups.items())}
    return {name: f"{row['p50_ms']:.0f}/{row['p99_ms']:.0f}" for name, row in rows.items()}


def score_outcomes(target: Target, queries: Sequence[BenchmarkQuery], outcomes: Sequence[Outcome]) -> Report:
    """A pair is the mean percentage per query of the cells with 10,000+ and with 100,000+ rows.

    A query without a complete answer counts as refused.
    """

    def score_outcome(outcome: Outcome) -> pa.Table | None:
        query = queries[outcome.query_index]
        answer = decode_answer(outcome.answer).table if outcome.status == "complete" else None
        try:
            with target.rotate_urls(outcome.query_index).connect_client() as client:
                truth = fetch_truth(client, query, outcome.watermark)
        except DraftmarkError as error:
            print(f"the exact answer of {query.sql} failed: {error}")
            return None
        return score_answer(outcome.query_index, query, 0.95, answer, truth, MAX_STRATUM_SIZE)

    with ThreadPoolExecutor(_SCORING_THREAD_COUNT) as pool:
        tables = [table for table in pool.map(score_outcome, outcomes) if table is not None]
    cells = pa.concat_tables(tables)
    (overall,) = summarize_cells(cells)
    bands = [row for size in (10_000, 100_000) for row in summarize_cells(cells, (), size) if row["cells"]]
    summary = {"scored": len(tables), "unscored": len(outcomes) - len(tables)}
    summary |= {
        name: overall[name] for name in ("refused", "cover_95", "missing", "empty_unmarked", "zero_width_misses")
    }
    for name in ("query_cover_95", "query_certified", "query_within_2"):
        summary[name] = "/".join(f"{band[name] or 0:.1f}" for band in bands)
    return summary | {"query_gross": f"{overall['query_gross'] or 0:.3f}"}


def run_traffic(directory: Path, plan: LoadPlan, scored_mixes: Sequence[str]) -> Report:
    """`directory` is that of a `Benchmark`."""
    target, ingest_target = open_target(directory / "query"), open_target(directory / "ingest")
    log_directory = directory / "cluster" / "logs"
    table_name, interval_s = plan.dataset.create_generator().schema.name, plan.duration_s / _INTERVAL_COUNT
    timed_queries, schedule = build_schedule(replace(plan, checked_answer_count=0))
    scored_plan = replace(plan, queries_per_s=plan.checked_answer_count / plan.duration_s)
    scored = {
        mix: build_schedule(replace(scored_plan, mix=mix, query_seed=plan.query_seed + 1)) for mix in scored_mixes
    }
    process_count = math.ceil(plan.queries_per_s / _QUERIES_PER_S_PER_PROCESS)
    worker_count = process_count + len(scored) + plan.ingest.process_count
    with start_workers(worker_count) as submit_task, ThreadPoolExecutor(1) as fault_pool:
        ingest_run = IngestRun(ingest_target, plan.ingest, submit_task)
        futures = submit_schedule(submit_task, target, schedule, plan.mode, process_count)
        scored_futures = {mix: submit_task(send_queries, target, items, "model") for mix, (_, items) in scored.items()}
        start_s, timed_start_time_s = wait_for_start(), time.time() + plan.warmup_s
        sampler, samples = Sampler(target, ingest_target, table_name), []
        for index in range(_INTERVAL_COUNT + 1):
            time.sleep(max(0, start_s + plan.warmup_s + index * interval_s - time.monotonic()))
            samples.append(sampler.read_sample())
            if index == _FAULT_INTERVAL_INDEX:
                fault = fault_pool.submit(inject_fault, target, plan.fault, table_name)
        fault.result()
        intervals: list[list[Outcome]] = [[] for _ in range(_INTERVAL_COUNT)]
        for outcome in (outcome for future in futures for outcome in future.result()):
            if (offset_s := schedule[outcome.query_index].offset_s - plan.warmup_s) >= 0:
                intervals[int(offset_s / interval_s)].append(outcome)
        ingest = ingest_run.wait_for_report(start_s)
    outcomes = [outcome for interval in intervals for outcome in interval]
    report = {
        "classes": summarize_classes(timed_queries, outcomes),
        "counters": {
            name: round(count) for name, count in fetch_metrics(target).items() if count and "budget" not in name
        },
        **summarize_stages(log_directory, timed_start_time_s, timed_start_time_s + plan.duration_s),
        "intervals": [
            summarize_interval(*pair, items, ingest_run)
            for pair, items in zip(pairwise(samples), intervals, strict=True)
        ],
        "total": {
            "queries_per_s": plan.queries_per_s,
            "duration_s": plan.duration_s,
            **Counter(outcome.status for outcome in outcomes),
            "incomplete": sum(outcome.status != "complete" for outcome in outcomes),
        }
        | summarize_interval(samples[0], samples[-1], outcomes, ingest_run)
        | {"rows_per_s": round(ingest["ingest_rows_per_s"]), "memory_gb": psutil.virtual_memory().used / 1e9},
        "costs": summarize_costs(samples, outcomes),
    }
    for mix, (queries, items) in scored.items():
        kept = [outcome for outcome in scored_futures[mix].result() if items[outcome.query_index].keeps_answer]
        report[mix] = score_outcomes(target, queries, kept)
    return report


def list_failures(report: Report, scored_mixes: Sequence[str]) -> list[str]:
    failures = [f"{count} queries were not answered completely"] if (count := report["total"]["incomplete"]) else []
    for mix in scored_mixes:
        scores = report[mix]
        if not scores["scored"] or scores["cover_95"] < 95:
            failures.append(f"{mix} covers {scores['cover_95']}% in {scores['scored']} scored answers")
        names = ("refused", "missing", "empty_unmarked", "zero_width_misses")
        failures += [f"{mix} has {name}={scores[name]}" for name in names if scores[name]]
    return failures


def main() -> None:
    parser = create_parser(__doc__.splitlines()[0])
    parser.set_defaults(query_gateways=21, rows=60_000_000, duration=300, check=300, mix="standard")
    parser.add_argument("--scored-mix", nargs="+", default=_SCORED_MIXES, help="the mixes of the --check queries")
    parser.add_argument("--fault", choices=("pause", "retrain"), default="pause", help="after half of the run")
    options = parser.parse_args()
    row_bytes = DatasetSpec(options.generator, options.seed, 100_000).create_generator().schema.raw_row_bytes
    rows_per_s = options.ingest_rate or DEFAULT_INGEST_BYTES_PER_S // row_bytes
    with tempfile.TemporaryDirectory() as name:
        max_row_count = int(_MAX_DISK_SHARE * shutil.disk_usage(name).free / row_bytes)
        duration_s = min(options.duration, (max_row_count - options.rows) // rows_per_s - options.warmup)
        if duration_s <= 0:
            parser.error(f"{name} has free space for {max_row_count} rows, but --rows is {options.rows}")
        rows = range(options.rows, options.rows + rows_per_s * (options.warmup + duration_s))
        options.dataset_rows = options.dataset_rows or rows.stop
        dataset = DatasetSpec(options.generator, options.seed, options.dataset_rows)
        plan = LoadPlan(
            dataset,
            rows[len(rows) // 2],
            options.rate,
            duration_s,
            options.warmup,
            mix=options.mix,
            query_seed=options.seed,
            checked_answer_count=options.check,
            ingest=IngestPlan(dataset, rows, rows_per_s=rows_per_s, process_count=3, feed=options.feed),
            fault=Fault(options.fault, 0, duration_s / _INTERVAL_COUNT, 1),
        )
        benchmark = Benchmark(Path(name), options)
        with benchmark.run_cluster():
            benchmark.load_table()
            report = run_traffic(Path(name), plan, options.scored_mix)
    if options.json:
        options.json.write_text(json.dumps(report, indent=1))
    print(f"cores={os.cpu_count()}")
    for title, summary in report.items():
        if title == "intervals":
            rows = (",".join(f"{round(value, 1):g}" for value in interval.values()) for interval in summary)
            print(",".join(summary[0]), *rows, sep="\n")
        else:
            print(title, format_summary(summary))
    if failures := list_failures(report, options.scored_mix):
        raise SystemExit(f"FAILED: {'; '.join(failures)}")


if __name__ == "__main__":
    main()
