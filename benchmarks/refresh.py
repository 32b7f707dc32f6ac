"""Measures visibility latency, model traffic and model counts under ingest, optionally across one fault.

python -m benchmarks.refresh --rows-per-s 500000 --duration-s 60 --fault pause-controller
"""

import os
import signal
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

import click
import httpx

from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.ingest import IngestPlan, run_ingest
from draftmark.bench.report import summarize_latencies
from draftmark.bench.target import Target
from draftmark.cluster import ClusterFile, start_cluster, stop_cluster
from draftmark.process.config import CoordinatorKind

FAULTS = ("none", "kill-controller", "pause-controller", "pause-node", "pause-gateway", "pause-coordinator")
_PAUSE_S = 12.0


def find_fault_pid(cluster: ClusterFile, fault: str, controller_id: str) -> int:
    if fault.endswith("gateway"):
        return cluster.gateways[1].pid
    if fault.endswith("coordinator"):
        return cluster.coordinators[0].pid
    return next(node.pid for node in cluster.nodes if (node.node_id == controller_id) == fault.endswith("controller"))


def measure_refresh(cluster: ClusterFile, plan: IngestPlan, fault: str) -> dict[str, Any]:
    """Query the first gateway 50 times a second during ingest. The fault starts after a third of the rows."""
    url, schema = cluster.gateways[0].http_url, plan.dataset.create_generator().schema
    client = httpx.Client(base_url=url, headers={"Authorization": f"Bearer {cluster.token}"}, timeout=600)
    pid = find_fault_pid(cluster, fault, client.get("/v1/status").json()["controller"])
    latencies_s, outcomes, fault_at_s, last_watermark = [], Counter[str](), None, ""
    query = {"sql": f"SELECT COUNT(*) FROM {schema.name}", "mode": "model"}
    with closing(client), ThreadPoolExecutor(1) as pool:
        ingest = pool.submit(run_ingest, Target((url,), cluster.token, directory=Path(cluster.directory)), plan)
        while not ingest.done():
            time.sleep(0.02)
            sent_s = time.monotonic()
            answer = client.post("/v1/query", json=query).json()
            if "error" in answer:
                outcomes[answer["error"]["code"]] += bool(last_watermark)
                continue
            latencies_s.append(time.monotonic() - sent_s)
            outcomes[answer["status"] if answer["watermark"] >= last_watermark else "regressed"] += 1
            last_watermark = answer["watermark"]
            if fault != "none" and fault_at_s is None and answer["rows"][0][0] > len(plan.rows) / 3:
                fault_at_s = sent_s
                os.kill(pid, signal.SIGKILL if fault.startswith("kill") else signal.SIGSTOP)
            if fault.startswith("pause") and fault_at_s and sent_s > fault_at_s + _PAUSE_S:
                os.kill(pid, signal.SIGCONT)
        if fault.startswith("pause"):
            os.kill(pid, signal.SIGCONT)
        report, status = ingest.result(), client.get("/v1/status").json()
        assert client.post("/v1/query", json=query).json()["rows"][0][0] == len(plan.rows)
    return {
        "rows/s": round(report["ingest_rows_per_s"]),
        "cores": {entry["role"]: round(entry["cores"], 2) for entry in report["CPU"]},
        "acknowledged to visible": report["ingest latency"][1],
        "query latency": summarize_latencies(latencies_s),
        "answers": dict(+outcomes),
        "view cache": status["view_cache"],
        "model wire bytes / raw bytes": status["view_cache"]["model_wire_bytes_fetched"]
        / (len(plan.rows) * schema.raw_row_bytes),
    }


@click.command()
@click.option("--rows-per-s", default=500_000)
@click.option("--duration-s", default=60)
@click.option("--batch-rows", default=65_536)
@click.option("--producers", default=2)
@click.option("--nodes", default=4)
@click.option("--coordinator", type=click.Choice(["embedded", "etcd"]), default="etcd")
@click.option("--fault", type=click.Choice(FAULTS), default="none")
@click.option("--seed", default=1)
def main(
    rows_per_s: int,
    duration_s: int,
    batch_rows: int,
    producers: int,
    nodes: int,
    coordinator: CoordinatorKind,
    fault: str,
    seed: int,
) -> None:
    # A long data set keeps the event time of this prefix as dense as in production.
    dataset = DatasetSpec("freight", seed, 1_000_000_000)
    plan = IngestPlan(
        dataset, range(rows_per_s * duration_s), batch_rows, rows_per_s=rows_per_s, process_count=producers
    )
    with tempfile.TemporaryDirectory() as directory:
        # Gateways of one host share downloads, so traffic is only attributable with a single gateway.
        cluster = start_cluster(directory, nodes, 2 if fault == "pause-gateway" else 1, coordinator)
        try:
            for name, value in measure_refresh(cluster, plan, fault).items():
                click.echo(f"{name}: {value}")
        finally:
            stop_cluster(directory)
            for log_file in sorted(Path(directory, "logs").glob("[ng]*")):
                click.echo(log_file.read_text(), err=True, nl=False)


if __name__ == "__main__":
    main()
