"""The commands. Each prints lines of JSON, and exits with status 1 if a check fails."""

import json
import os
import statistics
import time
from contextlib import closing
from pathlib import Path
from typing import Any

import click

from benchmarks.growth import access, local_load
from benchmarks.growth.schema_changes import SchemaCycle
from benchmarks.growth.streaming import StreamRun
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.ingest import create_table
from draftmark.bench.target import Target

_PATH = click.Path(path_type=Path)
_stop_file_option = click.option("--stop-file", type=_PATH, required=True, help="Stop once this file exists.")


def print_record(record: Any) -> None:
    click.echo(json.dumps(record))


@click.group()
@click.option("--urls", default="", help="Gateway URLs, separated by spaces. Needs DRAFTMARK_TOKEN.")
@click.option("--ca-file")
@click.pass_context
def main(context: click.Context, urls: str, ca_file: str | None) -> None:
    context.obj = Target(tuple(urls.split()), os.environ.get("DRAFTMARK_TOKEN", ""), ca_file)


@main.command("write-files")
@click.option("--seed", default=1)
@click.option("--host-index", default=0)
@click.option("--host-count", default=1)
@click.option("--host-rows", "row_count", default=16_000_000)
@click.argument("directory", type=_PATH)
@click.pass_obj
def write_files(target: Target, seed: int, host_index: int, host_count: int, row_count: int, directory: Path) -> None:
    """Write this server's range of freight rows as Parquet, and create their table."""
    dataset = DatasetSpec("freight", seed, host_count * row_count, "arrival")
    local_load.write_files(dataset, range(host_index * row_count, (host_index + 1) * row_count), directory)
    create_table(target, dataset)


@main.command("load-files")
@click.option("--processes", "process_count", default=1)
@click.option("--interface", required=True, help="The network interface to the other servers.")
@click.argument("directory", type=_PATH)
@click.pass_obj
def load_files(target: Target, **options: Any) -> None:
    """Load this server's files through its own gateway."""
    print_record(local_load.load_files(target, **options))


@main.command("fetch-totals")
@click.pass_obj
def fetch_totals(target: Target) -> None:
    """Print the loaded table's exact totals."""
    print_record(local_load.fetch_totals(target.connect_client()))


@main.command("report-load")
@click.argument("totals_file", type=_PATH)
@click.argument("host_files", type=_PATH, nargs=-1, required=True)
def report_load(totals_file: Path, host_files: tuple[Path, ...]) -> None:
    """Summarize the output of fetch-totals and of every load-files."""
    totals, *hosts = (json.loads(path.read_text()) for path in (totals_file, *host_files))
    summary = local_load.summarize_load(hosts, totals)
    print_record(summary)
    raise SystemExit(not summary["are_totals_equal"])


@main.command("stream-records")
@_stop_file_option
@click.pass_obj
def stream_records(target: Target, stop_file: Path) -> None:
    """Measure one consumer, then kill and pause two in turn."""
    with closing(StreamRun(target)) as run:
        print_record({"records_per_cpu_s": [run.measure_rate() for _ in range(3)]})
        print_record(run.run_faults(stop_file.exists))


@main.command("change-schemas")
@_stop_file_option
@click.pass_obj
def change_schemas(target: Target, stop_file: Path) -> None:
    """Repeat every schema change. A change is not retried, so the first gateway must stay up."""
    while not stop_file.exists():
        start_s = int(time.time())
        print_record({"start_s": start_s} | SchemaCycle(target.connect_client(), f"changed_{start_s}").run_changes())


@main.command("check-access")
@click.option("--postgres-port", default=5433)
@click.pass_obj
def check_access(target: Target, postgres_port: int) -> None:
    """Check a restricted user over HTTP and PostgreSQL."""
    print_record(access.check_access(target, postgres_port))


@main.command("monitor-balance")
@_stop_file_option
@click.pass_obj
def monitor_balance(target: Target, stop_file: Path) -> None:
    """Print the nodes' bytes, and their largest deviation from the mean, every 5 s."""
    client = target.connect_client()
    while not stop_file.exists():
        status = client.get_status()
        sizes = [node["stored_bytes"] for _, node in sorted(status["storage"].items())]
        mean_bytes = statistics.mean(sizes)
        deviation = max(abs(size_bytes - mean_bytes) for size_bytes in sizes) / max(mean_bytes, 1)
        print_record(
            {
                "time_s": int(time.time()),
                "deviation_percent": round(100 * deviation, 1),
                "under_replicated_shard_count": status["under_replicated_shard_count"],
                "node_megabytes": [size_bytes // 10**6 for size_bytes in sizes],
            }
        )
        time.sleep(5)


if __name__ == "__main__":
    main()
