"""Measures how soon the rows of a small table are visible while other tables strain the cluster.

taskset -c 0-4 python -m benchmarks.table_isolation many-keys
"""

import itertools
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import numpy as np
import psutil
import pyarrow as pa

from draftmark.bench.datasets import create_generator
from draftmark.bench.report import summarize_latencies
from draftmark.client.connection import Client, connect
from draftmark.cluster import start_cluster, stop_cluster
from draftmark.errors import DraftmarkError

_BATCH_ROW_COUNT = 100_000
_DURATION_S = 60


def load_many_keys(client: Client) -> None:
    """16M rows with four group columns of 2M values each."""
    client.query("CREATE TABLE keys (a TEXT, b TEXT, c BIGINT, d BIGINT, x BIGINT) WITH (group_columns = 'a,b,c,d')")
    random = np.random.default_rng(1)
    for _ in range(16_000_000 // _BATCH_ROW_COUNT):
        arrays = [pa.array(values) for values in random.integers(0, 2_000_000, (5, _BATCH_ROW_COUNT))]
        client.insert("keys", pa.table([array.cast(pa.string()) for array in arrays[:2]] + arrays[2:], list("abcdx")))
    client.query("OPTIMIZE TABLE keys")


def load_shipments(client: Client) -> None:
    """20M rows whose fourth group column has 200,000 values."""
    generator = create_generator("shipments_4", 1, 20_000_000)
    client.query(generator.create_table_sql)
    for first_row in range(0, generator.total_row_count, _BATCH_ROW_COUNT):
        client.insert(generator.schema.name, generator.generate_sql_batch(first_row, _BATCH_ROW_COUNT))
    client.query(f"OPTIMIZE TABLE {generator.schema.name}")


def load_many_tables(client: Client) -> None:
    """600 tables share 200 inserts a second, of 5 rows each."""
    names = [f"table_{index}" for index in range(600)]
    for name in names:
        client.query(f"CREATE TABLE {name} (lane TEXT, x BIGINT) WITH (group_columns = 'lane')")
    rows, started_at_s = pa.table({"lane": list("abcde"), "x": range(5)}), time.monotonic()

    def insert_batch(index: int) -> None:
        time.sleep(max(0.0, started_at_s + index / 200 - time.monotonic()))
        client.insert(names[index % len(names)], rows)

    with ThreadPoolExecutor(48) as pool:
        list(pool.map(insert_batch, range(200 * _DURATION_S)))


def repeat_optimize(client: Client) -> None:
    """An OPTIMIZE TABLE after each batch, every 1.5 s."""
    generator = create_generator("freight", 1, 100_000_000)
    client.query(generator.create_table_sql)
    with ThreadPoolExecutor(42) as pool:
        statements = []
        for index in range(42):
            client.insert(
                generator.schema.name, generator.generate_sql_batch(index * _BATCH_ROW_COUNT, _BATCH_ROW_COUNT)
            )
            statements.append(pool.submit(measure_statement, client, f"OPTIMIZE TABLE {generator.schema.name}"))
            time.sleep(1.5)
    click.echo(f"OPTIMIZE TABLE: {summarize_latencies([statement.result() for statement in statements])}")


def measure_statement(client: Client, sql: str) -> float:
    started_at_s = time.monotonic()
    client.query(sql)
    return time.monotonic() - started_at_s


WORKLOADS = {
    "many-keys": load_many_keys,
    "shipments": load_shipments,
    "many-tables": load_many_tables,
    "repeated-optimize": repeat_optimize,
}


def observe_workload(url: str, token: str, workload: str, processes: dict[str, psutil.Process]) -> None:
    latencies_s, outcomes, peak_bytes, states = [], Counter[str](), Counter[str](), Counter[str]()
    with connect(url, token, query_retry_s=0) as probe, connect(url, token) as client, ThreadPoolExecutor(1) as pool:
        probe.query("CREATE TABLE probe (x BIGINT)")
        started_at_s, load = time.monotonic(), pool.submit(WORKLOADS[workload], client)
        for row_count in itertools.takewhile(lambda _: not load.done(), itertools.count(1)):
            probe.insert("probe", pa.table({"x": [1]}))
            acknowledged_at_s = time.monotonic()
            try:
                answer = probe.query("SELECT COUNT(*) FROM probe", mode="model")
                outcomes[answer.status if answer.rows[0][0] == row_count else "wrong count"] += 1
            except DraftmarkError as error:
                outcomes[error.message] += 1
            latencies_s.append(time.monotonic() - acknowledged_at_s)
            peak_bytes |= Counter({name: process.memory_info().rss for name, process in processes.items()})
            previous_states, tables = states, probe.get_status()["tables"].values()
            states = Counter(table["training_state"] for table in tables if table["training_state"] != "ok")
            if states != previous_states:
                click.echo(f"{time.monotonic() - started_at_s:.0f} s: {dict(states)}")
            time.sleep(0.5)
        load.result()
    click.echo(f"finished after {time.monotonic() - started_at_s:.0f} s; answers: {dict(outcomes)}")
    click.echo(f"acknowledged to visible: {summarize_latencies(latencies_s)}")
    for name, process in processes.items():
        click.echo(f"{name}: {peak_bytes[name] / 1e9:.2f} GB, {sum(process.cpu_times()[:2]):.0f} CPU s")


@click.command()
@click.argument("workload", type=click.Choice(list(WORKLOADS)))
@click.option("--nodes", "node_count", default=3)
def main(workload: str, node_count: int) -> None:
    with tempfile.TemporaryDirectory() as directory:
        cluster = start_cluster(directory, node_count)
        try:
            pids = {"gateway": cluster.gateways[0].pid} | {node.node_id: node.pid for node in cluster.nodes}
            processes = {name: psutil.Process(pid) for name, pid in pids.items()}
            observe_workload(cluster.gateways[0].http_url, cluster.token, workload, processes)
        finally:
            stop_cluster(directory)
            for log_file in sorted(Path(directory, "logs").glob("[ng]*")):
                click.echo(log_file.read_text(), err=True, nl=False)


if __name__ == "__main__":
    main()
