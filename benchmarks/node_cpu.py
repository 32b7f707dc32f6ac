"""Node CPU time, memory and traffic while one host ingests freight rows, then the cost of exact queries on them.

python benchmarks/node_cpu.py --nodes 32 --rows 90000000 --rate 2000000

This file uses only the command line and the client, so a copy of it also measures other commits. Training runs at low
priority, which tells its threads from the others.
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from itertools import product
from pathlib import Path

import click
import psutil

from draftmark.client import connect

QUIET_S = 8  # Longer than the idle time after which the last deltas become a window.
QUIET_CORES_PER_NODE = 0.1
COMMAND = (sys.executable, "-m", "draftmark")
GROUPINGS = ("service", "lane", "carrier", "date_trunc('hour', event_time)")
FILTERS = ("TRUE", "weight_kg BETWEEN 100 AND 500", "event_time >= '2027-01-06 12:00' AND status = 'delivered'")


def measure_ingest(directory, nodes, client, row_count, rows_per_s):
    """The measurement ends once the nodes are quiet, so it includes the training that was still pending."""
    training_s, peak_bytes = {}, 0

    def sample_nodes():
        """Return the nodes' CPU time."""
        nonlocal peak_bytes
        time.sleep(0.25)
        peak_bytes = max(peak_bytes, *(node.memory_info().rss for node in nodes))
        for thread in (thread for node in nodes for thread in node.threads()):
            with suppress(ProcessLookupError):
                if os.getpriority(os.PRIO_PROCESS, thread.id) > os.nice(0):
                    training_s[thread.id] = thread.user_time + thread.system_time
        return sum(sum(node.cpu_times()[:2]) for node in nodes)

    options = ("--directory", directory, "--rows", row_count, "--seed", 31, "--processes", 3)
    options += ("--rate", rows_per_s) if rows_per_s else ()
    start_cpu_s, start_s = sample_nodes(), time.monotonic()
    with subprocess.Popen([*COMMAND, "bench", "ingest", *map(str, options)], stdout=subprocess.DEVNULL) as run:
        while run.poll() is None:
            cpu_s = sample_nodes()
    ingest_s = (busy_s := time.monotonic()) - start_s
    latest_cpu_s = cpu_s
    while time.monotonic() < busy_s + QUIET_S:
        previous_cpu_s, latest_cpu_s = latest_cpu_s, [sample_nodes() for _ in range(4)][-1]
        if latest_cpu_s - previous_cpu_s > min(QUIET_CORES_PER_NODE * len(nodes), 0.8):
            busy_s, cpu_s = time.monotonic(), latest_cpu_s
    status = client.get_status()
    raw_bytes = sum(table["raw_bytes"] for table in status["tables"].values())
    return {
        "node_us_per_row": 1e6 * (cpu_s - start_cpu_s) / row_count,
        "at_low_priority": 1e6 * sum(training_s.values()) / row_count,
        "ingest_s": ingest_s,
        "until_quiet_s": busy_s - start_s,
        "peak_node_gb": peak_bytes / 1e9,
        "training_traffic_percent": 100 * status["sent_bytes"]["training"] / raw_bytes,
    }


def measure_scans(client, row_count):
    durations_ms = []
    for grouping, condition in product(GROUPINGS, FILTERS):
        sql = f"SELECT {grouping}, COUNT(*) AS n, AVG(cost_usd) FROM shipments WHERE {condition} GROUP BY 1"
        start_s = time.perf_counter()
        answer = client.query(sql, mode="exact", timeout_ms=120_000)
        durations_ms.append(1000 * (time.perf_counter() - start_s))
        assert condition != "TRUE" or sum(answer.table["n"].to_pylist()) == row_count
    return {"exact_median_ms": statistics.median(durations_ms)}


@click.command(context_settings={"show_default": True})
@click.option("--nodes", "node_count", default=32)
@click.option("--hosts", "host_count", default=1)
@click.option("--gateways", "gateway_count", default=3)
@click.option("--rows", "row_count", default=90_000_000)
@click.option("--rate", "rows_per_s", default=2_000_000, help="0 is a backfill without a limit.")
def main(node_count, host_count, gateway_count, row_count, rows_per_s):
    with tempfile.TemporaryDirectory() as directory:
        options = (
            "--directory",
            directory,
            f"--nodes={node_count}",
            f"--hosts={host_count}",
            f"--gateways={gateway_count}",
        )
        subprocess.run([*COMMAND, "cluster", "up", *options], check=True, stdout=subprocess.DEVNULL)
        try:
            cluster = json.loads(Path(directory, "cluster.json").read_text())
            client = connect(cluster["gateways"][0]["http_url"], cluster["token"])
            nodes = [psutil.Process(node["pid"]) for node in cluster["nodes"]]
            results = measure_ingest(directory, nodes, client, row_count, rows_per_s) | measure_scans(client, row_count)
        finally:
            subprocess.run([*COMMAND, "cluster", "down", *options[:2]], check=True, stdout=subprocess.DEVNULL)
    print(*(f"{name}={value:.2f}" for name, value in results.items()))


if __name__ == "__main__":
    main()
