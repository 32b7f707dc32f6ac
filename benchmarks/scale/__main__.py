"""The commands. Run one with the same options on several hosts, and give each host its own --host-index."""

import json
import os
import time
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import click
import psutil

from benchmarks.scale import samples, totals, workload
from benchmarks.scale.history import History, write_records
from benchmarks.scale.report import Phase, build_report
from draftmark.bench.accuracy import fetch_truth
from draftmark.bench.datasets import GENERATORS, DatasetSpec
from draftmark.bench.ingest import IngestPlan, create_table
from draftmark.bench.load import LoadPlan
from draftmark.bench.query_mix import QUERY_MIXES
from draftmark.bench.report import print_report
from draftmark.bench.target import Target

_PATH = click.Path(path_type=Path)
_urls_option = click.option("--urls", required=True, help="Gateway URLs, separated by spaces.")
_row_count_option = click.option("--row-count", type=float, required=True, help="The rows loaded so far.")
_start_option = click.option("--start-s", default=0.0, help="Prepare, and start at this Unix time, within 5 minutes.")
_directories_argument = click.argument("directories", nargs=-1, required=True, type=_PATH)
_phases_option = click.option("--phase", "phases", type=(str, float, float), multiple=True, help="NAME START_S END_S")


@dataclass(frozen=True)
class Settings:
    dataset: DatasetSpec
    output_directory: Path
    run: str
    host_index: int
    host_count: int
    ca_file: str | None

    @property
    def table_name(self) -> str:
        return self.dataset.create_generator().schema.name

    def create_target(self, urls: str) -> Target:
        return Target(tuple(urls.split()), os.environ["DRAFTMARK_TOKEN"], self.ca_file)

    def write_records(self, kind: str, records: Any) -> None:
        write_records(self.output_directory, kind, self.run, records)


@click.group()
@click.option("--generator", type=click.Choice(list(GENERATORS)), default="freight")
@click.option("--seed", default=1)
@click.option("--rows", default=1e9, help="The rows in the data set's nominal duration.")
@click.option("--placement", type=click.Choice(["key", "arrival"]), default="key")
@click.option("--output-directory", type=_PATH, default="history")
@click.option("--run", default="run", help="Labels the records. A repeated label replaces them.")
@click.option("--host-index", default=0)
@click.option("--host-count", default=1)
@click.option("--ca-file")
@click.pass_context
def main(context: click.Context, generator: str, seed: int, rows: float, placement: Any, **options: Any) -> None:
    context.obj = Settings(DatasetSpec(generator, seed, int(rows), placement), **options)


@main.command("ingest")
@_urls_option
@click.option("--probe-urls", required=True, help="The gateways for COUNT(*) probes.")
@click.option("--first-row", default=0.0)
@click.option("--end-row", type=float, required=True)
@click.option("--rate", type=float, required=True, help="Rows per second of all hosts together.")
@click.option("--processes", default=2)
@click.option("--connections", default=16, help="Of each process.")
@click.option("--batch-rows", default=65_536)
@_start_option
@click.pass_obj
def ingest_rows(
    settings: Settings,
    urls: str,
    probe_urls: str,
    first_row: float,
    end_row: float,
    rate: float,
    processes: int,
    connections: int,
    batch_rows: int,
    start_s: float,
) -> None:
    """Create the table and insert a range of rows."""
    target = settings.create_target(urls)
    create_table(target, settings.dataset)
    plan = IngestPlan(
        settings.dataset,
        range(int(first_row), int(end_row)),
        batch_row_count=batch_rows,
        rows_per_s=rate,
        process_count=processes * settings.host_count,
        connection_count=connections,
    )
    indices = range(settings.host_index, plan.process_count, settings.host_count)
    settings.write_records("plans", [{"row_count": len(plan.rows)}])
    batches, probes = workload.run_ingest(target, settings.create_target(probe_urls), plan, indices, start_s)
    settings.write_records("batches", batches)
    settings.write_records("probes", probes)


@main.command("query")
@_urls_option
@_row_count_option
@click.option("--rate", type=float, required=True, help="Queries per second of all hosts together.")
@click.option("--duration-s", type=float, required=True)
@click.option("--warmup-s", default=5.0)
@click.option("--ingest-rate", default=0.0, help="Rows per second by which --row-count grows.")
@click.option("--query-seed", default=1, help="Give each run its own, so that no query is repeated.")
@click.option("--connections", default=0, help="The minimum of all hosts together.")
@_start_option
@click.pass_obj
def send_queries(
    settings: Settings,
    urls: str,
    row_count: float,
    rate: float,
    ingest_rate: float,
    query_seed: int,
    connections: int,
    start_s: float,
    **options: Any,
) -> None:
    """Send the standard mix open-loop."""
    seed = query_seed * 1000 + settings.host_index
    rate /= settings.host_count
    plan = LoadPlan(settings.dataset, int(row_count), rate, query_seed=seed, checked_answer_count=0, **options)
    target, connection_count = settings.create_target(urls), connections / settings.host_count
    records = workload.run_queries(target, plan, ingest_rate, connection_count, start_s)
    settings.write_records("queries", records)


@main.command("score")
@_urls_option
@click.option("--exact-urls", required=True, help="The gateways for exact queries.")
@click.option("--duration-s", type=float, required=True)
@click.option("--threads", "thread_count", default=1)
@click.option("--mix", type=click.Choice(list(QUERY_MIXES)), default="standard")
@click.option("--mode", type=click.Choice(["auto", "model"]), default="auto")
@click.pass_obj
def score_answers(settings: Settings, urls: str, exact_urls: str, **options: Any) -> None:
    """Score answers against exact answers at their watermarks. Run it on one host."""
    targets = settings.create_target(urls), settings.create_target(exact_urls)
    cells = workload.score_answers(*targets, settings.dataset, **options)
    settings.write_records("cells", cells)


@main.command("optimize")
@_urls_option
@click.pass_obj
def optimize_table(settings: Settings, urls: str) -> None:
    """Time OPTIMIZE TABLE."""
    start_s = time.time()
    try:
        with settings.create_target(urls).connect_client() as client:
            client.query(f"OPTIMIZE TABLE {settings.table_name}", timeout_ms=1_800_000)
    finally:
        settings.write_records("statements", [{"start_s": start_s, "end_s": time.time()}])


@main.command("exact-totals")
@_urls_option
@click.pass_obj
def fetch_exact_totals(settings: Settings, urls: str) -> None:
    """Record exact totals of the table, after the last insert. Run it on one host."""
    with settings.create_target(urls).connect_client() as client:
        answer = client.query(f"SELECT COUNT(*) FROM {settings.table_name}", mode="exact", timeout_ms=600_000)
        click.echo(f"{answer.rows[0][0]:,} rows at {answer.watermark}")
        query = totals.build_totals_query(settings.dataset)
        settings.write_records("exact", fetch_truth(client, query, answer.watermark))


@main.command("generated-totals")
@_row_count_option
@click.pass_obj
def compute_generated_totals(settings: Settings, row_count: float) -> None:
    """Record the same totals from the generator."""
    share = totals.compute_totals(settings.dataset, int(row_count), settings.host_index, settings.host_count)
    settings.write_records("generated", share)


@main.command("monitor-host")
@click.option("--role", required=True, help="'node', 'gateway' for the gateways that get the queries, or any label.")
@click.option("--pid", type=int, required=True, help="The server process, whose descendants count too.")
@click.option("--interface", required=True)
@click.pass_obj
def monitor_host(settings: Settings, role: str, pid: int, interface: str) -> None:
    """Record CPU time, memory and network bytes until ended."""
    read_sample = partial(samples.read_host_sample, role, psutil.Process(pid), interface)
    workload.record_samples(read_sample, partial(settings.write_records, "hosts"), 2.0)


@main.command("monitor-status")
@_urls_option
@click.pass_obj
def monitor_status(settings: Settings, urls: str) -> None:
    """Record the status of one host's gateways until ended."""
    read_sample = partial(samples.read_status_sample, settings.create_target(urls), settings.table_name)
    workload.record_samples(read_sample, partial(settings.write_records, "status"), 10.0)


@main.command("measure-nodes")
@click.option("--pid", type=int, required=True, help="The process of `draftmark node`.")
@click.option("--data-directory", type=_PATH, required=True)
@click.pass_obj
def measure_nodes(settings: Settings, pid: int, data_directory: Path) -> None:
    """Record the disk bytes and memory of this host's nodes."""
    settings.write_records("nodes", samples.read_node_sample(psutil.Process(pid), data_directory))


@main.command("measure-hardware")
@click.option("--data-directory", type=_PATH, required=True)
@click.pass_obj
def measure_hardware(settings: Settings, data_directory: Path) -> None:
    """Record the speed of this idle host's core, memory and disk."""
    settings.write_records("hardware", samples.measure_hardware(data_directory))


@main.command("pack-spans")
@click.argument("span_directory", type=_PATH)
@click.pass_obj
def pack_spans(settings: Settings, span_directory: Path) -> None:
    """Record the spans that this host's traced servers have written so far."""
    settings.write_records("spans", samples.read_spans(span_directory))


@main.command("report")
@_directories_argument
@_phases_option
@click.option("--json", "json_file", type=_PATH)
def write_report(directories: Sequence[Path], phases: Sequence[Any], json_file: Path | None) -> None:
    """Summarize the histories of all hosts. Exit with status 1 on a broken promise or a stale or refused answer."""
    report = build_report(History(directories), [Phase(*phase) for phase in phases])
    print_report(report)
    if json_file:
        json_file.write_text(json.dumps(report, indent=1))
    if any(row["violation_count"] for row in report.get("promises", [])):
        raise SystemExit(1)


@main.command("plot-sizes")
@click.argument("json_files", nargs=-1, required=True, type=_PATH)
@click.option("--output", type=_PATH, required=True)
@click.pass_obj
def plot_sizes(settings: Settings, json_files: Sequence[Path], output: Path) -> None:
    """Plot the phase --run of reports, given in order of cluster size."""
    from benchmarks.scale import plots  # The hosts under test need no matplotlib.

    plots.plot_sizes([json.loads(path.read_text()) for path in json_files], settings.run, output)


@main.command("plot-timeline")
@_directories_argument
@_phases_option
@click.option("--output", type=_PATH, required=True)
@click.pass_obj
def plot_timeline(settings: Settings, directories: Sequence[Path], phases: Sequence[Any], output: Path) -> None:
    """Plot the query latency of --run against time."""
    from benchmarks.scale import plots

    plots.plot_timeline(History(directories), settings.run, [Phase(*phase) for phase in phases], output)


if __name__ == "__main__":
    main()
