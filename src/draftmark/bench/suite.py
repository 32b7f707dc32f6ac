"""The accuracy suite: runs one job per table and seed in a pool of processes."""

import multiprocessing
import resource
import sys
import time
import traceback
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from statistics import fmean
from typing import Any

import pyarrow as pa

from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.suite_cluster import score_on_cluster
from draftmark.bench.suite_job import SuiteJob, SuiteSettings, score_offline
from draftmark.bench.suite_report import SuiteRun, build_report, summarize_runs
from draftmark.bench.target import Target


def run_suite(
    datasets: Sequence[DatasetSpec],
    settings: SuiteSettings,
    target: Target | None,
    output_directory: Path,
    process_count: int,
) -> dict[str, Any]:
    """Write each run's cells to `output_directory`, and return the report. A failed job does not stop the others."""
    runs: dict[tuple[str, str], list[SuiteRun]] = {
        (item.name, state.name): [] for item in datasets for state in settings.states
    }
    failed_jobs = []
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(process_count, context, max_tasks_per_child=1) as pool:
        futures = {
            pool.submit(_run_job, item, settings, target and target.rotate_urls(index), output_directory): item
            for index, item in enumerate(datasets)
        }
        for future in as_completed(futures):
            if error := future.exception():
                traceback.print_exception(error)
                failed_jobs.append({"table": futures[future].name, "seed": futures[future].seed, "error": repr(error)})
                continue
            for run in future.result():
                runs[run.dataset.name, run.state].append(run)
    with ProcessPoolExecutor(process_count, context) as pool:
        return build_report(list(pool.map(summarize_runs, filter(None, runs.values()))), failed_jobs)


def _run_job(
    dataset: DatasetSpec, settings: SuiteSettings, target: Target | None, output_directory: Path
) -> list[SuiteRun]:
    pa.set_cpu_count(settings.thread_count)
    start_s = time.monotonic()
    job, runs = SuiteJob(dataset, settings), []
    row_count = job.generator.total_row_count
    for state, result, model_bytes in score_on_cluster(job, target) if target else score_offline(job):
        path = output_directory / f"{dataset.name}-{state}-{dataset.seed}.parquet"
        result.write_cells(path)
        model_percent = 100 * model_bytes / (row_count * job.generator.schema.raw_row_bytes)
        query_ms = fmean([cost_ms for values in result.costs_ms.values() for cost_ms in values] or [0])
        runs.append(SuiteRun(dataset, state, path, row_count, model_percent, query_ms, result.refusals))
    peak_gb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e6
    costs = f"{time.monotonic() - start_s:.0f} s, {time.process_time():.0f} s of CPU, {peak_gb:.1f} GB"
    print(f"{dataset.name}, seed {dataset.seed}: {costs}", file=sys.stderr)
    return runs
