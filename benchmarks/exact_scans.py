"""Latency and CPU time of `exact` queries on a local cluster, and of ClickHouse on the same rows and cores.

taskset -c 0-4 draftmark cluster up --directory DIRECTORY
taskset -c 0-4 python -m benchmarks.exact_scans --directory DIRECTORY --generator shipments_2 --rows 3e7

The queries are the table's own statements, or else the standard mix. Those that either engine refuses are left out.
Without `as_of`, a query first waits for a watermark that covers every acknowledged row.
"""

import os
import statistics
import tempfile
import time
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import click

from benchmarks.clickhouse_peer import ClickHousePeer
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.own_queries import read_own_statements
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.query_mix import generate_queries
from draftmark.bench.target import CpuMeter, Target
from draftmark.cli.bench_options import Report, output_report, pass_datasets, pass_target
from draftmark.errors import DraftmarkError

_BATCH_ROW_COUNT = 500_000
_RUN_COUNT = 3
_TIMEOUT_MS = 600_000


def time_queries(
    queries: list[BenchmarkQuery], run_query: Callable[[BenchmarkQuery, int], int], measure_cpu_s: Callable[[], float]
) -> dict[BenchmarkQuery, tuple[float, float, int]]:
    """Return each answered query's median latency and mean CPU time in milliseconds, and its number of rows."""
    results = {}
    for query in queries:
        with suppress(DraftmarkError, RuntimeError):
            durations_ms, start_cpu_s = [], measure_cpu_s()
            for run_index in range(_RUN_COUNT):
                start_s = time.perf_counter()
                row_count = run_query(query, run_index)
                durations_ms.append(1000 * (time.perf_counter() - start_s))
            cpu_ms = 1000 * (measure_cpu_s() - start_cpu_s) / _RUN_COUNT
            results[query] = (statistics.median(durations_ms), cpu_ms, row_count)
    return results


@click.command(context_settings={"show_default": True})
@output_report
@pass_datasets(allows_several_seeds=False)
@pass_target(is_required=True)
def main(target: Target, dataset: DatasetSpec) -> Report:
    generator = dataset.create_generator()
    name, row_count = generator.schema.name, generator.total_row_count
    queries = read_own_statements(dataset.name, name) or generate_queries(generator, "standard", 60, dataset.seed)
    with (
        target.connect_client() as client,
        tempfile.TemporaryDirectory() as directory,
        closing(ClickHousePeer(generator, Path(directory), len(os.sched_getaffinity(0)))) as clickhouse,
    ):
        client.query(generator.create_table_sql)
        clickhouse.create_exact_table()
        for first_row in range(0, row_count, _BATCH_ROW_COUNT):
            batch = generator.generate_sql_batch(first_row, min(_BATCH_ROW_COUNT, row_count - first_row))
            client.insert(name, batch)
            clickhouse.insert_rows(batch)
        clickhouse.merge_parts()
        # OPTIMIZE TABLE keeps training from running beside the scans.
        watermark = client.query(f"OPTIMIZE TABLE {name}", timeout_ms=_TIMEOUT_MS).watermark

        def run_exact(as_of: str | None, query: BenchmarkQuery, run_index: int) -> int:
            uncached_sql = query.sql + " " * run_index
            return client.query(uncached_sql, mode="exact", timeout_ms=_TIMEOUT_MS, as_of=as_of).table.num_rows

        meter = CpuMeter(target)
        pinned, ours = (
            time_queries(queries, partial(run_exact, as_of), lambda: meter.measure_cpu_s().total())
            for as_of in (watermark, None)
        )
        theirs = time_queries(list(ours), lambda query, _: len(clickhouse.query_exact(query)), time.process_time)
        client.query(f"DROP TABLE {name}")
    rows = [
        {
            "engine": engine,
            "queries": len(theirs),
            "median_ms": statistics.median(results[query][0] for query in theirs),
            "mean_ms": statistics.fmean(results[query][0] for query in theirs),
            "median_cpu_ms": statistics.median(results[query][1] for query in theirs),
            "mean_cpu_ms": statistics.fmean(results[query][1] for query in theirs),
        }
        for engine, results in (("draftmark", ours), ("draftmark, as_of", pinned), ("clickhouse", theirs))
    ]
    return {"exact queries": rows, "other_row_counts": sum(ours[query][2] != theirs[query][2] for query in theirs)}


if __name__ == "__main__":
    main()
