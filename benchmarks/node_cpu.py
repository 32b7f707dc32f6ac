"""Node cores and loopback traffic at 2M freight rows/s on one host, then the cost of exact queries on those rows.

python benchmarks/node_cpu.py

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

import psutil

from draftmark.client import connect

ROW_COUNT = 90_000_000
ROWS_PER_S = 2_000_000
COMMAND = (sys.executable, "-m", "draftmark")
GROUPINGS = ("service", "lane", "carrier", "date_trunc('hour', event_time)")
FILTERS = ("TRUE", "weight_kg BETWEEN 100 AND 500", "event_time >= '2027-01-06 12:00' AND status = 'delivered'")


def measure_ingest(directory, nodes):
    def measure_cpu_s():
        return sum(sum(node.cpu_times()[:2]) for node in nodes)

    options = ("--directory", directory, "--rows", ROW_COUNT, "--rate", ROWS_PER_S, "--seed", 31, "--processes", 3)
    start_cpu_s, start_bytes = measure_cpu_s(), psutil.net_io_counters(pernic=True)["lo"].bytes_sent
    training_s = {}
    with subprocess.Popen(
        [*COMMAND, "bench", "ingest", *map(str, options), "--json", "-"], stdout=subprocess.PIPE
    ) as run:
        while run.poll() is None:
            time.sleep(0.25)
            for thread in (thread for node in nodes for thread in node.threads()):
                with suppress(ProcessLookupError):
                    if os.getpriority(os.PRIO_PROCESS, thread.id) > os.nice(0):
                        training_s[thread.id] = thread.user_time + thread.system_time
        cpu_s = {row["role"]: row["cpu_s"] for row in json.load(run.stdout)["CPU"]}
    node_s, duration_s = measure_cpu_s() - start_cpu_s, ROW_COUNT / ROWS_PER_S
    return {
        "node_cores": node_s / duration_s,
        "without_training": (node_s - sum(training_s.values())) / duration_s,
        "gateway_cores": cpu_s["gateway"] / duration_s,
        "loopback_bytes_per_row": (psutil.net_io_counters(pernic=True)["lo"].bytes_sent - start_bytes) / ROW_COUNT,
    }


def measure_scans(client):
    durations_ms = []
    for grouping, condition in product(GROUPINGS, FILTERS):
        sql = f"SELECT {grouping}, COUNT(*) AS n, AVG(cost_usd) FROM shipments WHERE {condition} GROUP BY 1"
        start_s = time.perf_counter()
        answer = client.query(sql, mode="exact", timeout_ms=120_000)
        durations_ms.append(1000 * (time.perf_counter() - start_s))
        assert condition != "TRUE" or sum(answer.table["n"].to_pylist()) == ROW_COUNT
    return {"exact_median_ms": statistics.median(durations_ms)}


def main():
    with tempfile.TemporaryDirectory() as directory:
        options = ("--directory", directory, "--nodes", "32", "--gateways", "3")
        subprocess.run([*COMMAND, "cluster", "up", *options], check=True, stdout=subprocess.DEVNULL)
        try:
            cluster = json.loads(Path(directory, "cluster.json").read_text())
            results = measure_ingest(directory, [psutil.Process(node["pid"]) for node in cluster["nodes"]])
            results |= measure_scans(connect(cluster["gateways"][0]["http_url"], cluster["token"]))
        finally:
            subprocess.run([*COMMAND, "cluster", "down", *options[:2]], check=True, stdout=subprocess.DEVNULL)
    print(*(f"{name}={value:.2f}" for name, value in results.items()))


if __name__ == "__main__":
    main()
