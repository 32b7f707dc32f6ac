"""Query latency of a 3-node cluster whose 8 gateways take both queries and inserts, as on 32 cores by default.

python benchmarks/default_cluster.py SCENARIO... [-- OPTION of `bench load`...]

A scenario is URLS:QUERIES_PER_S:ROWS_PER_S[:FAULT]. URLS is `one` or `all`. FAULT is `node`, which pauses a node, or
`gateways`, which pauses the second gateway and kills the third. Only the command line is used, so any version can run.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

import httpx

DURATION_S = 12


def run_command(*arguments):
    command = [sys.executable, "-m", "draftmark", *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout


def fail_gateways(cluster, query_count, is_finished):
    """Inject the faults once the second gateway has answered `query_count` more queries."""
    paused, killed = cluster["gateways"][1:3]

    def count_queries():
        response = httpx.get(f"{paused['http_url']}/metrics", headers={"Authorization": f"Bearer {cluster['token']}"})
        lines = [line for line in response.text.splitlines() if line.startswith("draftmark_queries_total")]
        return sum(float(line.split()[-1]) for line in lines)

    query_count += count_queries()
    while count_queries() < query_count:
        if is_finished.wait(0.5):
            print("no fault was injected")
            return
    os.kill(paused["pid"], signal.SIGSTOP)
    is_finished.wait(2)
    os.kill(killed["pid"], signal.SIGKILL)
    is_finished.wait(2)
    os.kill(paused["pid"], signal.SIGCONT)


def run_scenario(directory, cluster, scenario, options):
    urls, query_rate, row_rate, *fault = scenario.split(":")
    options = [*options, "--rate", query_rate, "--duration", DURATION_S, "--warmup", 2, "--check", 8, "--json", "-"]
    options += ["--directory", directory] if urls == "all" else ["--url", cluster["gateways"][0]["http_url"]]
    options += ["--ingest-rate", row_rate] if float(row_rate) else []
    options += ["--fault", "pause"] if fault == ["node"] else []
    is_finished = threading.Event()
    if fault == ["gateways"]:
        threading.Thread(target=fail_gateways, args=(cluster, int(query_rate), is_finished)).start()
    report = json.loads(run_command("bench", "load", "--rows", "2e8", *options))
    is_finished.set()
    names = ("p50_ms", "p99_ms", "failure_count", "gateway_cpu_ms_per_query", "ingest_rows_per_s")
    figures = [f"{name} {float(report[name] or 0):.1f}" for name in names if report.get(name) is not None]
    figures += [f"{row['role']} cores {row['cores']:.1f}" for row in report["CPU"] if row["role"] == "node"]
    checked = report.get("checked answers by class", [{}])[-1]
    figures += [f"{name} {value:.1f}" for name, value in checked.items() if name.startswith("cover") and value][:1]
    print(scenario, ", ".join(figures), flush=True)


def main(arguments):
    split_index = [*arguments, "--"].index("--")
    with tempfile.TemporaryDirectory() as directory:
        try:
            run_command("cluster", "up", "--directory", directory, "--gateways", 8)
            cluster = json.loads(Path(directory, "cluster.json").read_text())
            os.environ["DRAFTMARK_TOKEN"] = cluster["token"]
            run_command("bench", "ingest", "--directory", directory, "--rows", "2e8", "--row-count", "2e7")
            for scenario in arguments[:split_index]:
                run_scenario(directory, cluster, scenario, arguments[split_index + 1 :])
        finally:
            run_command("cluster", "down", "--directory", directory)


if __name__ == "__main__":
    main(sys.argv[1:])
