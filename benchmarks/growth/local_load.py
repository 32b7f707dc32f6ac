"""`draftmark load --local` on every server: its rate, CPU time and traffic, and the totals of its rows."""

import math
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import duckdb
import psutil
import pyarrow.parquet

from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.target import Target
from draftmark.client import Client

FILE_ROW_COUNT = 2_000_000
_TOTALS = {"row_count": "COUNT(*)", "weight_sum": "SUM(weight_kg)", "cost_sum": "SUM(cost_usd)"}
_TOTALS_SQL = f"SELECT {', '.join(f'{sql} AS {name}' for name, sql in _TOTALS.items())} FROM shipments"

Record = dict[str, Any]


def start_command(target: Target, *arguments: str | Path) -> psutil.Popen:
    """Start a `draftmark` command that connects to `target`."""
    options = [f"--url={url}" for url in target.urls] + ([f"--ca-file={target.ca_file}"] if target.ca_file else [])
    return psutil.Popen([sys.executable, "-m", "draftmark", *arguments, *options], stdout=sys.stderr)


def write_files(dataset: DatasetSpec, rows: range, directory: Path) -> None:
    generator = dataset.create_generator()
    directory.mkdir(parents=True)
    for first_row in rows[::FILE_ROW_COUNT]:
        batch = generator.generate_batch(first_row, min(FILE_ROW_COUNT, rows.stop - first_row))
        pyarrow.parquet.write_table(batch, directory / f"{first_row:012}.parquet")


def load_files(target: Target, directory: Path, process_count: int, interface: str) -> Record:
    """Return the files' totals, and the whole host's counters until their rows are visible."""

    def read_counters() -> dict[str, float]:
        times = psutil.cpu_times()
        return {
            "duration_s": time.time(),
            "cpu_s": times.user + times.nice + times.system + times.softirq,
            "sent_bytes": psutil.net_io_counters(pernic=True)[interface].bytes_sent,
        }

    paths, first = sorted(directory.iterdir()), read_counters()
    shares = [paths[index::process_count] for index in range(process_count)]
    for loader in [start_command(target, "load", "--local", "shipments", *share) for share in shares]:
        if loader.wait():
            raise subprocess.CalledProcessError(loader.returncode, loader.args)
    counters = {name: value - first[name] for name, value in read_counters().items()}
    (totals,) = duckdb.read_parquet(list(map(str, paths))).query("shipments", _TOTALS_SQL).to_arrow_table().to_pylist()
    return counters | totals | {"start_s": first["duration_s"], "core_count": psutil.cpu_count()}


def fetch_totals(client: Client) -> Record:
    (totals,) = client.query(_TOTALS_SQL, mode="exact", timeout_ms=600_000).table.select(list(_TOTALS)).to_pylist()
    status = client.get_status()
    return status["tables"]["shipments"] | totals | {"sent_bytes": status["sent_bytes"]}


def summarize_load(hosts: list[Record], totals: Record) -> Record:
    sums = {name: sum(host[name] for host in hosts) for name in hosts[0]}
    duration_s = max(host["start_s"] + host["duration_s"] for host in hosts) - min(host["start_s"] for host in hosts)
    return {
        "are_totals_equal": sums["row_count"] == totals["row_count"]
        and all(math.isclose(sums[name], totals[name], rel_tol=1e-11) for name in _TOTALS),
        "row_count": sums["row_count"],
        "duration_s": duration_s,
        "rows_per_s": sums["row_count"] / duration_s,
        "rows_per_s_per_core": sums["row_count"] / duration_s / sums["core_count"],
        "rows_per_cpu_s": sums["row_count"] / sums["cpu_s"],
        "sent_percent_of_raw": 100 * sums["sent_bytes"] / totals["raw_bytes"],
    }
