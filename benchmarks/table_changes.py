"""Runs ALTER TABLE and DELETE under ingest, queries and node kills, and checks the row count of every answer."""

import os
import random
import signal
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import click
import numpy as np
import pyarrow as pa

from draftmark.client import Client, connect
from draftmark.client.answer import Answer
from draftmark.cluster import read_cluster_file, restart_node, start_cluster, stop_cluster
from draftmark.errors import DraftmarkError
from draftmark.ingest.insert_result import InsertResult

STATEMENTS = (
    "ALTER TABLE t SET (group_columns = 'carrier, lane')",
    "DELETE FROM t WHERE is_old AND carrier = 1",
    "ALTER TABLE t ADD COLUMN note TEXT",
    "DELETE FROM t WHERE is_old AND note IS NULL AND lane % 10 = 3",
    "ALTER TABLE t RENAME note TO remark",
    "ALTER TABLE t DROP remark",
    "ALTER TABLE t SET (retention = '30 minutes')",
    "ALTER TABLE t SET (group_columns = 'carrier')",
    "DELETE FROM t WHERE is_old",
)


def generate_rows(row_count: int, is_old: bool) -> pa.Table:
    generator = np.random.default_rng()
    lanes, carriers = generator.integers(0, [3000, 40], (row_count, 2)).T
    costs = generator.lognormal(size=row_count)
    return pa.table({"lane": lanes, "carrier": carriers, "cost": costs, "is_old": np.full(row_count, is_old)})


class Workload:
    def __init__(self, directory: str) -> None:
        self.directory = directory
        self.stopped = threading.Event()
        self.inserts: list[InsertResult] = []
        self.answers: list[Answer] = []
        self.deletions: list[Answer] = []
        self.outcomes: Counter[str] = Counter()

    def connect_client(self, gateway_index: int) -> Client:
        cluster = read_cluster_file(self.directory)
        return connect(cluster.gateways[gateway_index].http_url, cluster.token, query_retry_s=0)

    def insert_rows(self) -> None:
        with self.connect_client(0) as client:
            while not self.stopped.wait(0.1):
                self.inserts.append(client.insert("t", generate_rows(5000, False)))

    def send_queries(self, mode: str) -> None:
        with self.connect_client(1) as client:
            while not self.stopped.wait(0.02):
                try:
                    self.answers.append(answer := client.query("SELECT COUNT(*) FROM t", mode=mode))
                    self.outcomes[f"{mode} {answer.status}"] += 1
                except DraftmarkError as error:
                    self.outcomes[f"{mode} refused: {error}"] += 1

    def kill_nodes(self) -> None:
        with self.connect_client(0) as client:
            while not self.stopped.wait(random.uniform(5, 15)):
                pids = {node.node_id: node.pid for node in read_cluster_file(self.directory).nodes}
                node_id = random.choice([*pids, *[client.get_status()["controller"]] * 2])
                os.kill(pids[node_id], signal.SIGKILL)
                self.outcomes["kills"] += 1
                restart_node(self.directory, node_id)

    def run_statements(self, client: Client) -> None:
        for sql in STATEMENTS:
            start_s = time.monotonic()
            answer = client.query(sql)
            self.deletions += [answer] if sql.startswith("DELETE") else []
            while client.get_status()["tables"]["t"]["training_state"] != "ok":
                time.sleep(0.1)
            click.echo(f"{time.monotonic() - start_s:5.1f} s  {sql}: {answer.command}")

    def is_correct(self, answer: Answer) -> bool:
        deleted = (int(each.command.split()[1]) for each in self.deletions if each.watermark <= answer.watermark)
        low = sum(each.row_count for each in self.inserts if each.watermark <= answer.watermark)
        high = sum(each.row_count for each in self.inserts if each.first_watermark <= answer.watermark)
        return bool(low <= answer.rows[0][0] + sum(deleted) <= high)


@click.command(help=__doc__)
@click.option("--rows", "row_count", default=5_000_000)
@click.option("--kill", "kills_nodes", is_flag=True)
def main(row_count: int, kills_nodes: bool) -> None:
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor() as executor:
        start_cluster(directory, node_count=3, gateway_count=2)
        workload = Workload(directory)
        try:
            client = workload.connect_client(0)
            client.query(
                "CREATE TABLE t (lane INT, carrier INT, cost FLOAT, is_old BOOL) WITH (group_columns = 'lane')"
            )
            workload.inserts.append(client.insert("t", generate_rows(row_count, True)))
            client.query("OPTIMIZE TABLE t")
            futures = [executor.submit(workload.send_queries, mode) for mode in ("model", "exact")]
            futures += map(executor.submit, [workload.insert_rows, *[workload.kill_nodes] * kills_nodes])
            workload.run_statements(client)
            workload.stopped.set()
            for future in futures:
                future.result()
        finally:
            workload.stopped.set()
            stop_cluster(directory)
    click.echo({**workload.outcomes, "wrong answers": sum(not workload.is_correct(each) for each in workload.answers)})


if __name__ == "__main__":
    main()
