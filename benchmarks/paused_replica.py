"""What a paused node adds to exact queries that need a new watermark, on a local cluster under ingest.

python -m benchmarks.paused_replica --directory NEW_DIRECTORY --seed 1

Each node is paused in turn. A control window of the same length precedes each pause, and the slowest queries that were
sent in the two windows are compared. The pause is the only difference between them.
"""

import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import psutil

from draftmark.bench.datasets import DatasetSpec
from draftmark.client.connection import Client, connect
from draftmark.cluster import start_cluster, stop_cluster

_BATCHES_PER_S = 10
_QUERY_INTERVAL_S = 0.2
_WINDOW_S = 6.0
_RECOVERY_S = 3.0
_NODE_COUNT = 5


def measure_slowest_query_s(client: Client, sql: str) -> float:
    def time_query() -> float:
        start_time = time.monotonic()
        assert client.query(sql, mode="exact", timeout_ms=60_000).status == "complete"
        return time.monotonic() - start_time

    query_count, futures = round(_WINDOW_S / _QUERY_INTERVAL_S), []
    with ThreadPoolExecutor(query_count) as executor:
        for _ in range(query_count):
            futures.append(executor.submit(time_query))
            time.sleep(_QUERY_INTERVAL_S)
    return max(future.result() for future in futures)


@click.command(context_settings={"show_default": True})
@click.option("--directory", type=click.Path(path_type=Path), required=True)
@click.option("--seed", default=1)
@click.option("--rows-per-s", default=150_000)
@click.option("--pauses", "pause_count", default=10)
def main(directory: Path, seed: int, rows_per_s: int, pause_count: int) -> None:
    generator, batch_row_count = DatasetSpec("freight", seed, 10**9).create_generator(), rows_per_s // _BATCHES_PER_S
    cluster = start_cluster(directory, node_count=_NODE_COUNT, gateway_count=1, coordinator="etcd")
    is_finished, name = threading.Event(), generator.schema.name

    def insert_batches(client: Client) -> None:
        with ThreadPoolExecutor(4 * _BATCHES_PER_S) as executor:
            for first_row in itertools.count(0, batch_row_count):
                executor.submit(client.insert, name, generator.generate_sql_batch(first_row, batch_row_count))
                if is_finished.wait(-time.monotonic() % (1 / _BATCHES_PER_S)):
                    return

    try:
        with connect(cluster.gateways[0].http_url, cluster.token) as client, ThreadPoolExecutor(1) as executor:
            client.query(generator.create_table_sql)
            executor.submit(insert_batches, client)
            try:
                for member in itertools.islice(itertools.cycle(cluster.nodes), pause_count):
                    time.sleep(_RECOVERY_S)
                    control_s = measure_slowest_query_s(client, f"SELECT COUNT(*) FROM {name}")
                    node = psutil.Process(member.pid)
                    node.suspend()
                    try:
                        paused_s = measure_slowest_query_s(client, f"SELECT COUNT(*) FROM {name}")
                    finally:
                        node.resume()
                    figures = {"control_s": control_s, "paused_s": paused_s, "added_s": paused_s - control_s}
                    click.echo(json.dumps({key: round(value, 2) for key, value in figures.items()}))
            finally:
                is_finished.set()
    finally:
        stop_cluster(directory)


if __name__ == "__main__":
    main()
