"""The cost of one query through each client interface. Usage: python -m benchmarks.interfaces CLUSTER_DIRECTORY"""

import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path

import httpx
import numpy as np
import psutil
import psycopg
import pyarrow as pa

import draftmark
from draftmark.cluster import read_cluster_file

ROUND_COUNT = 5
QUERIES = {
    "1 group": ("SELECT COUNT(*), AVG(cost) FROM interface_costs WHERE weight > {}", 400),
    "10,000 groups": ("SELECT lane, COUNT(*), AVG(cost) FROM interface_costs WHERE weight > {} GROUP BY lane", 30),
}


def create_table(client: draftmark.Client, row_count: int = 2_000_000) -> None:
    generator = np.random.default_rng(1)
    lanes = pa.array([f"lane-{index}" for index in range(10_000)]).take(generator.integers(0, 10_000, row_count))
    client.query(
        "CREATE TABLE interface_costs (lane TEXT, weight DOUBLE PRECISION, cost DOUBLE PRECISION) "
        "WITH (group_columns = 'lane')"
    )
    rows = {"lane": lanes, "weight": generator.random(row_count), "cost": generator.lognormal(5, 1, row_count)}
    client.insert("interface_costs", rows)
    client.query("OPTIMIZE TABLE interface_costs")


def measure_round(
    run_query: Callable[[str], object], sql: str, count: int, gateway: psutil.Process
) -> tuple[float, float]:
    """Return the gateway's CPU time and the client's latency per query, in milliseconds. No literal repeats."""
    literals = np.random.default_rng().uniform(0.1, 0.2, count)
    cpu_s, started_s = sum(gateway.cpu_times()[:2]), time.perf_counter()
    for literal in literals:
        run_query(sql.format(literal))
    return 1000 * (sum(gateway.cpu_times()[:2]) - cpu_s) / count, 1000 * (time.perf_counter() - started_s) / count


def main(directory: Path) -> None:
    cluster = read_cluster_file(directory)
    gateway = cluster.gateways[0]
    with (
        draftmark.connect(gateway.http_url, cluster.token) as client,
        httpx.Client(base_url=gateway.http_url, headers={"Authorization": f"Bearer {cluster.token}"}) as http,
        psycopg.connect(gateway.postgres_url, autocommit=True, options="-c draftmark.mode=model") as connection,
    ):
        create_table(client)
        interfaces: dict[str, Callable[[str], object]] = {
            "HTTP, JSON": lambda sql: http.post("/v1/query", json={"sql": sql, "mode": "model"}).json()["rows"],
            "Python client": lambda sql: client.query(sql, mode="model").to_arrow(),
            "PostgreSQL, simple, text": lambda sql: connection.execute(sql).fetchall(),
            "PostgreSQL, extended, binary": lambda sql: connection.execute(sql, binary=True).fetchall(),
        }
        for query_name, (sql, count) in QUERIES.items():
            rounds = [
                [measure_round(run_query, sql, count, psutil.Process(gateway.pid)) for run_query in interfaces.values()]
                for _ in range(ROUND_COUNT)
            ]
            for name, measurements in zip(interfaces, zip(*rounds, strict=True), strict=True):
                cpu, latency = (
                    f"{statistics.median(values):.2f} ({min(values):.2f} to {max(values):.2f})"
                    for values in zip(*measurements, strict=True)
                )
                print(f"{query_name:14} {name:29} gateway CPU {cpu} ms, latency {latency} ms")
        client.query("DROP TABLE interface_costs")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
