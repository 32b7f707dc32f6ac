"""Queries beside ingest on one host, with a paused node and checked answers. The last line is a summary.

python benchmarks/throughput.py

With --server-python, the same clients measure the cluster of another checkout.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from draftmark.bench.datasets import create_generator

Report = dict[str, Any]

_INGEST_MARGIN_S = 12  # `bench load` starts later than `bench ingest`, because it first generates its queries.
DEFAULT_INGEST_BYTES_PER_S = 128_000_000
_LOAD_PROCESS_COUNT = 6
_STREAM_PROCESS_COUNT = 3


def run_command(*arguments: object, environment: Mapping[str, str] | None = None, python: str = sys.executable) -> str:
    command = [python, "-m", "draftmark", *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, env=environment).stdout


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    for name, default, help_text in (
        ("nodes", 32, "node processes"),
        ("query-gateways", 11, "gateways that receive queries"),
        ("ingest-gateways", 3, "gateways that receive rows; with 0, the query gateways do"),
        ("rows", 150_000_000, "rows loaded before the run; about 60 bytes of disk each"),
        ("dataset-rows", 0, "rows in 84 hours of event time; 0 is the value of --rows"),
        ("rate", 400, "queries per second"),
        ("ingest-rate", 0, "rows per second during the run; 0 is 128 MB/s of raw rows, or 2M rows/s of freight"),
        ("duration", 36, "seconds of timed queries"),
        ("warmup", 5, "seconds of untimed queries"),
        ("check", 40, "answers that are checked against exact mode"),
        ("seed", 11, "seed of the rows and the queries"),
    ):
        parser.add_argument(f"--{name}", type=lambda text: int(float(text)), default=default, help=help_text)
    parser.add_argument("--generator", default="freight", help="the data set")
    parser.add_argument("--mix", help="the query mix, if not the default of `bench load`")
    parser.add_argument("--feed", choices=("keyed", "unkeyed"), help="add 1.5%% duplicates and 3%% corrections")
    parser.add_argument("--server-python", default=sys.executable, help="runs the cluster, such as another commit's")
    parser.add_argument("--json", type=Path, help="write the full reports here")
    return parser


class Benchmark:
    def __init__(self, directory: Path, options: argparse.Namespace) -> None:
        self._directory, self._options = directory, options
        self._row_count = 0
        self._schema = create_generator(options.generator, options.seed, options.dataset_rows or options.rows).schema

    @contextlib.contextmanager
    def run_cluster(self, environment: Mapping[str, str] | None = None) -> Iterator[None]:
        """Start or restart the cluster, and write a cluster.json for each of the two sets of gateways."""
        options, directory = self._options, self._directory / "cluster"
        gateway_count = options.query_gateways + options.ingest_gateways
        arguments = ("--directory", directory, "--nodes", options.nodes, "--gateways", gateway_count)
        run_command("cluster", "up", *arguments, environment=environment, python=options.server_python)
        try:
            cluster = json.loads((directory / "cluster.json").read_text())
            for role, indices in (
                ("query", slice(options.query_gateways)),
                ("ingest", slice(-options.ingest_gateways, None)),
            ):
                (self._directory / role).mkdir(exist_ok=True)
                content = json.dumps(cluster | {"gateways": cluster["gateways"][indices]})
                (self._directory / role / "cluster.json").write_text(content)
            yield
        finally:
            run_command("cluster", "down", "--directory", directory, python=options.server_python)

    def load_table(self) -> Report:
        """Insert the initial rows as fast as possible, and wait until they are trained."""
        report = self._insert_rows(self._options.rows, "--processes", _LOAD_PROCESS_COUNT)
        run_command("sql", "--directory", self._directory / "query", f"OPTIMIZE TABLE {self._schema.name}")
        return report

    def run_traffic(self, fault: str) -> tuple[Report, Report]:
        """Return the reports of the queries and of the concurrent ingest. `fault` starts after a third of the run."""
        options = self._options
        rows_per_s = options.ingest_rate or DEFAULT_INGEST_BYTES_PER_S // self._schema.raw_row_bytes
        row_count = rows_per_s * (options.warmup + options.duration + _INGEST_MARGIN_S)
        arguments = [f"--{name}={getattr(options, name)}" for name in ("rate", "duration", "warmup", "check")]
        arguments += [f"--query-seed={options.seed + self._row_count}", f"--fault={fault}", "--fault-node=1"]
        arguments += [f"--mix={options.mix}"] if options.mix else []
        with ThreadPoolExecutor(1) as pool:
            ingest = pool.submit(
                self._insert_rows, row_count, "--rate", rows_per_s, "--processes", _STREAM_PROCESS_COUNT
            )
            return self._run_bench("load", "query", *arguments), ingest.result()

    def _insert_rows(self, row_count: int, *arguments: object) -> Report:
        first_row, self._row_count = self._row_count, self._row_count + row_count
        arguments += ("--feed", self._options.feed) if self._options.feed else ()
        return self._run_bench("ingest", "ingest", "--first-row", first_row, "--row-count", row_count, *arguments)

    def _run_bench(self, name: str, role: str, *arguments: object) -> Report:
        dataset = ("--rows", self._options.dataset_rows or self._options.rows, "--seed", self._options.seed)
        dataset += ("--generator", self._options.generator)
        return json.loads(
            run_command("bench", name, "--directory", self._directory / role, *dataset, *arguments, "--json", "-")
        )


def summarize_traffic(queries: Report, ingest: Report) -> Report:
    """A latency is None if that quantile is a failed query."""
    phases = {row["phase"].split()[-1]: row["p99_ms"] for row in queries["latency by fault phase"]}
    bands = [row for row in queries.get("checked answers by size band", []) if row["size_band"] != "empty"]
    summary = {name: queries[name] for name in ("query_count", "failure_count", "p50_ms", "p99_ms")}
    summary |= {f"p99_{phase}_ms": latency_ms for phase, latency_ms in phases.items()}
    summary |= {name: queries[name] for name in ("complete_queries_per_s", "gateway_cpu_ms_per_query")}
    summary |= {
        "ingest_rows_per_s": ingest["ingest_rows_per_s"],
        "visible_p99_ms": ingest["ingest latency"][1]["p99_ms"],
    }
    if bands:
        cell_count = sum(row["cells"] for row in bands)
        summary["cover_95"] = sum(row["cells"] * row["cover_95"] for row in bands) / cell_count
        summary["missing_group_count"] = sum(row["missing"] for row in bands)
        summary["within_2_100k"] = next((row["within_2"] for row in bands if row["size_band"] == "100k+"), None)
    return summary


def format_summary(summary: Report) -> str:
    def format_value(value: object) -> str:
        return "inf" if value is None else f"{value:.1f}" if isinstance(value, float) else str(value)

    return " ".join(f"{name}={format_value(value)}" for name, value in summary.items())


def main() -> None:
    parser = create_parser(__doc__.splitlines()[0])
    parser.add_argument("--fault", choices=("pause", "retrain"), default="pause", help="in the middle third")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        benchmark = Benchmark(Path(directory), options)
        with benchmark.run_cluster():
            load = benchmark.load_table()
            queries, ingest = benchmark.run_traffic(options.fault)
    if options.json:
        options.json.write_text(json.dumps({"load": load, "queries": queries, "ingest": ingest}, indent=1))
    for title in ("latency by interval", "latency by class", "outcomes", "CPU"):
        print(title, *(format_summary(row) for row in queries[title]), sep="\n  ")
    summary = {"cores": os.cpu_count(), "load_rows_per_s": load["ingest_rows_per_s"]}
    print(format_summary(summary | summarize_traffic(queries, ingest)))


if __name__ == "__main__":
    main()
