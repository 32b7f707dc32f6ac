"""`draftmark bench`: the accuracy, ingest and load benchmarks."""

import secrets
from pathlib import Path
from typing import Any, get_args

import click

from draftmark.bench.accuracy import AccuracyResult, score_cluster, score_models
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.faults import Fault
from draftmark.bench.generator import RowGenerator
from draftmark.bench.ingest import FORMATS, IngestPlan, run_ingest
from draftmark.bench.load import LoadPlan, run_load
from draftmark.bench.offline_models import ModelState, StateName, build_models
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.query_mix import QUERY_MIXES, generate_queries
from draftmark.bench.target import Target, fetch_table_sizes
from draftmark.bench.truth import DEFAULT_CACHE_DIRECTORY, load_truths
from draftmark.bench.verify import verify_cluster
from draftmark.cli.bench_options import (
    POSITIVE_FLOAT,
    POSITIVE_INTEGER,
    Count,
    Report,
    add_query_options,
    output_report,
    pass_datasets,
    pass_target,
)
from draftmark.cli.bench_suite import measure_suite


@click.group(context_settings={"show_default": True})
def bench() -> None:
    """Measure accuracy, ingest rate and query latency."""


bench.add_command(measure_suite)


def _generate_mixes(generator: RowGenerator, mixes: tuple[str, ...], query_count: int) -> list[BenchmarkQuery]:
    return [query for mix in mixes for query in generate_queries(generator, mix, query_count, generator.seed)]


@bench.command("accuracy")
@click.option("--hosts", "host_count", type=click.IntRange(1, 2**16), default=32, help="Simulated, without a cluster.")
@click.option("--state", type=click.Choice(get_args(StateName)), default="settled")
@click.option("--mode", type=click.Choice(["model", "auto"]), default="model", help="With a cluster only.")
@click.option("--truth-cache", type=click.Path(path_type=Path), default=DEFAULT_CACHE_DIRECTORY)
@click.option("--cells", "cells_path", type=click.Path(path_type=Path), help="Write every scored cell as Parquet.")
@add_query_options
@output_report
@pass_datasets(allows_several_seeds=True)
@pass_target(is_required=False)
def measure_accuracy(
    target: Target | None,
    datasets: list[DatasetSpec],
    mixes: tuple[str, ...],
    query_count: int,
    thread_count: int,
    state: StateName,
    host_count: int,
    mode: str,
    truth_cache: Path,
    cells_path: Path | None,
) -> Report:
    """Report coverage, error and interval width.

    Without a cluster, generated rows stream through the model code, no rows are stored, and DuckDB gives the
    truth. With one, its answers are judged against `exact` at their own watermarks.
    """
    if target is None and mode != "model":
        raise click.UsageError("--mode auto needs a cluster (--directory or --url)")
    result = AccuracyResult()
    report: Report = {}
    for dataset in datasets:
        generator = dataset.create_generator()
        queries = _generate_mixes(generator, mixes, query_count)
        if target:
            with target.connect_client() as client:
                score_cluster(client, queries, mode, result)
                report = fetch_table_sizes(client, generator.schema.name)
        else:
            truths = load_truths(generator, queries, thread_count, truth_cache)
            models = build_models(generator, ModelState(state, host_count), thread_count)
            score_models(generator.schema, models.open_model_set(), queries, truths, result)
            report = models.summarize_sizes()
    if cells_path:
        result.write_cells(cells_path)
    return result.build_report("latency per query" if target else "CPU per query") | report


@bench.command("ingest")
@click.option("--first-row", type=Count(0), default=0, help="Hosts that share a load take disjoint row ranges.")
@click.option("--row-count", type=Count(1), help="[default: the rest of the data set]")
@click.option("--format", "format_name", type=click.Choice(list(FORMATS)), default="arrow")
@click.option("--batch-rows", "batch_row_count", type=Count(1), default=IngestPlan.batch_row_count)
@click.option("--rate", "rows_per_s", type=POSITIVE_FLOAT, help="Rows per second. [default: unlimited]")
@click.option("--processes", "process_count", type=POSITIVE_INTEGER, default=IngestPlan.process_count)
@click.option("--connections", "connection_count", type=POSITIVE_INTEGER, default=IngestPlan.connection_count)
@click.option("--feed", type=click.Choice(["keyed", "unkeyed"]), help="Add 1.5% duplicates and 3% corrections.")
@output_report
@pass_datasets(allows_several_seeds=False)
@pass_target(is_required=True)
def measure_ingest(
    target: Target, dataset: DatasetSpec, first_row: int, row_count: int | None, **options: Any
) -> Report:
    """Create the data set's table if needed, insert rows, and report rate, latency and CPU time."""
    rows = range(first_row, first_row + row_count if row_count else dataset.create_generator().total_row_count)
    if not rows:
        raise click.UsageError(f"--first-row {first_row} is past the data set; pass --row-count to continue it")
    return run_ingest(target, IngestPlan(dataset, rows, **options))


@bench.command("load")
@click.option("--rate", "queries_per_s", type=POSITIVE_FLOAT, default=400, help="Queries per second.")
@click.option("--duration", "duration_s", type=POSITIVE_FLOAT, default=30, help="Seconds, after the warm-up.")
@click.option("--warmup", "warmup_s", type=click.FloatRange(min=0), default=LoadPlan.warmup_s)
@click.option("--interval", "interval_s", type=POSITIVE_FLOAT, default=LoadPlan.interval_s)
@click.option("--mode", type=click.Choice(["auto", "model", "exact"]), default=LoadPlan.mode)
@click.option("--mix", type=click.Choice(list(QUERY_MIXES)), default=LoadPlan.mix)
@click.option("--query-seed", type=click.IntRange(min=0), help="[default: random, so that reruns are uncached]")
@click.option("--distinct-queries", "distinct_query_count", type=POSITIVE_INTEGER, help="Repeat this many queries.")
@click.option("--check", "checked_answer_count", type=click.IntRange(min=0), default=LoadPlan.checked_answer_count)
@click.option("--processes", "process_count", type=POSITIVE_INTEGER, help="[default: one per 400 queries/s]")
@click.option("--ingest-rate", type=POSITIVE_FLOAT, help="Rows per second, continuing after the table's rows.")
@click.option("--ingest-processes", type=POSITIVE_INTEGER, default=IngestPlan.process_count)
@click.option("--fault", "fault_kind", type=click.Choice(["pause", "kill", "retrain"]), help="In the middle third.")
@click.option("--fault-node", type=click.IntRange(min=0), default=0, help="The index of the node to pause or kill.")
@output_report
@pass_datasets(allows_several_seeds=False)
@pass_target(is_required=True)
def measure_load(
    target: Target,
    dataset: DatasetSpec,
    query_seed: int | None,
    ingest_rate: float | None,
    ingest_processes: int,
    fault_kind: Any,
    fault_node: int,
    **options: Any,
) -> Report:
    """Send the query mix open-loop to a table that `bench ingest` loaded with the same data set options."""
    duration_s = options["duration_s"]
    count_sql = f"SELECT COUNT(*) FROM {dataset.create_generator().schema.name}"
    with target.connect_client() as client:
        row_count = client.query(count_sql, mode="exact", timeout_ms=600_000).rows[0][0]
    ingest = None
    if ingest_rate:
        rows = range(row_count, row_count + max(1, int(ingest_rate * (options["warmup_s"] + duration_s))))
        ingest = IngestPlan(dataset, rows, rows_per_s=ingest_rate, process_count=ingest_processes)
    fault = Fault(fault_kind, duration_s / 3, duration_s / 3, fault_node) if fault_kind else None
    query_seed = secrets.randbits(31) if query_seed is None else query_seed
    # Queries favor the newest rows of the middle of the run, not the end of the nominal data set.
    queried_row_count = row_count + (len(ingest.rows) // 2 if ingest else 0)
    plan = LoadPlan(dataset, queried_row_count, query_seed=query_seed, ingest=ingest, fault=fault, **options)
    return run_load(target, plan) | {"initial_row_count": row_count, "query_seed": query_seed}


@bench.command("verify")
@click.option("--row-count", type=Count(1), help="The rows inserted so far. [default: the whole data set]")
@add_query_options
@output_report
@pass_datasets(allows_several_seeds=False)
@pass_target(is_required=True)
def verify_answers(
    target: Target,
    dataset: DatasetSpec,
    row_count: int | None,
    mixes: tuple[str, ...],
    query_count: int,
    thread_count: int,
) -> Report:
    """Check that `exact` equals DuckDB and that `model` covers it. Exits with status 1 otherwise."""
    generator = dataset.create_generator()
    queries = _generate_mixes(generator, mixes, query_count)
    with target.connect_client() as client:
        return verify_cluster(client, generator, queries, thread_count, row_count or generator.total_row_count)
