"""Doubles a local cluster while Kafka consumers feed it, then kills and pauses processes. Checks every record.

python -m experiments.growth
"""

import json
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
from confluent_kafka import Producer

from draftmark.client import connect
from draftmark.cluster import add_nodes, restart_node, start_cluster, stop_cluster

# The mock cluster retains 5 MB per partition.
PRODUCER_PROPERTIES = {"test.mock.num.brokers": 1, "compression.type": "zstd", "queue.buffering.max.messages": 10**7}
RECORD = b'{"id":%d,"at":"2027-01-08T10:00:00Z","lane":"lane-%d","carrier":"c","weight_kg":120.5,"cost_usd":80.25}'
COLUMNS = "id BIGINT, at TIMESTAMPTZ, lane TEXT, carrier TEXT, weight_kg DOUBLE PRECISION, cost_usd DOUBLE PRECISION"


class Run:
    def __init__(self, directory, stack):
        self.directory, self.stack = directory, stack
        cluster = start_cluster(directory, node_count=3, gateway_count=2, host_count=3)
        stack.callback(stop_cluster, directory)
        self.client = connect([gateway.http_url for gateway in reversed(cluster.gateways)], cluster.token)
        self.client.query("CREATE TABLE history (k BIGINT, x BIGINT, y BIGINT) WITH (group_columns = 'k')")
        self.client.query(f"CREATE TABLE events ({COLUMNS}) WITH (group_columns = 'lane')")
        self.producer = Producer(PRODUCER_PROPERTIES)
        (self.broker,) = self.producer.list_topics("events", 30).brokers.values()
        self.record_count = 0
        self.statuses = Counter()
        self.random = np.random.default_rng(1)

    def start_consumer(self):
        options = ["--directory", self.directory, "--brokers", f"{self.broker.host}:{self.broker.port}"]
        process = subprocess.Popen(
            [sys.executable, "-m", "draftmark", "consume", *options, "--topic", "events", "events"]
        )
        self.stack.callback(process.kill)
        return psutil.Process(process.pid)

    def produce_records(self, count):
        for index in range(self.record_count, self.record_count + count):
            self.producer.produce("events", RECORD % (index, index % 7), partition=index % 4)
        self.producer.flush()
        self.record_count += count

    def run_load(self, duration_s):
        for _ in range(2 * duration_s):
            self.produce_records(1000)
            self.statuses[self.client.query("SELECT COUNT(*) FROM history", timeout_ms=30_000).status] += 1
            time.sleep(0.5)

    def insert_history(self, batch_count):
        for _ in range(batch_count):
            x, y = self.random.integers(2**62, size=(2, 100_000))
            self.client.insert("history", pa.table({"k": x % 300, "x": x, "y": y}))

    def verify_records(self):
        while (row := self.client.query("SELECT COUNT(*), SUM(id) FROM events", mode="exact").rows[0])[
            0
        ] < self.record_count:
            time.sleep(0.2)
        assert (row[0], row[3]) == (self.record_count, sum(range(self.record_count))), row

    def print_bytes(self, label):
        storage = self.client.get_status()["storage"]
        print(
            f"{label}: MB per node", [round(storage[key]["stored_bytes"] / 1e6) for key in sorted(storage)], flush=True
        )

    def signal_server(self, kind, number):
        psutil.Process(json.loads(Path(self.directory, "cluster.json").read_text())[kind][0]["pid"]).send_signal(number)


def main():
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        run = Run(directory, stack)
        first = run.start_consumer()
        run.produce_records(1000)
        run.verify_records()
        for _ in range(3):
            start_cpu_s = sum(first.cpu_times()[:2])
            run.produce_records(500_000)
            run.verify_records()
            print(f"{500_000 / (sum(first.cpu_times()[:2]) - start_cpu_s):,.0f} records per CPU second", flush=True)
        second = run.start_consumer()
        run.insert_history(45)
        run.print_bytes("three nodes")
        add_nodes(directory, 3)
        for step in range(1, 5):
            run.run_load(5)
            run.print_bytes(f"doubled, after {5 * step} s")
        first.suspend()
        run.signal_server("gateways", signal.SIGKILL)
        run.run_load(8)
        run.signal_server("nodes", signal.SIGKILL)
        run.run_load(12)
        restart_node(directory, "node-0")
        first.resume()
        second.kill()
        run.run_load(5)
        run.verify_records()
        run.print_bytes("at the end")
        print(f"{run.record_count:,} records stored once; answers: {dict(run.statuses)}")


if __name__ == "__main__":
    main()
