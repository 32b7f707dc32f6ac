"""`draftmark load --local` on three simulated servers: the CPU time and the traffic, training included.

python -m experiments.local_load
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil
import pyarrow.parquet

from draftmark.bench.freight import FreightGenerator
from draftmark.client import connect
from draftmark.cluster import start_cluster, stop_cluster

HOST_COUNT = 3
FILE_ROW_COUNT = 2_000_000


def measure_load(directory, cluster):
    generator = FreightGenerator(1, row_count := HOST_COUNT * FILE_ROW_COUNT)
    client = connect(cluster.gateways[0].http_url, cluster.token)
    columns = ", ".join(f"{column.name} {column.type_name}" for column in generator.schema.columns)
    options = "time_column = 'event_time', group_columns = 'lane,carrier', placement = 'arrival'"
    client.query(f"CREATE TABLE shipments ({columns}) WITH ({options})")
    commands = []
    for index, gateway in enumerate(cluster.gateways):
        path = directory / f"{index}.parquet"
        pyarrow.parquet.write_table(generator.generate_batch(index * FILE_ROW_COUNT, FILE_ROW_COUNT), path)
        commands.append(
            [sys.executable, "-m", "draftmark", "load", "--local", "--url", gateway.http_url, "shipments", path]
        )
    layout = json.loads((directory / "cluster.json").read_text())
    servers = [psutil.Process(server["pid"]) for server in layout["nodes"] + layout["gateways"]]

    def measure_cpu_s():
        return sum(sum(server.cpu_times()[:2]) for server in servers) + sum(os.times()[2:4])

    start_s, start_cpu_s = time.monotonic(), measure_cpu_s()
    loaders = [subprocess.Popen(command, env=os.environ | {"DRAFTMARK_TOKEN": cluster.token}) for command in commands]
    assert not any(loader.wait() for loader in loaders)
    for label, sql in (("visible", "SELECT 1"), ("trained", "OPTIMIZE TABLE shipments")):
        client.query(sql)
        rate, raw_bytes = row_count / (measure_cpu_s() - start_cpu_s), row_count * generator.schema.raw_row_bytes
        shares = {purpose: f"{size / raw_bytes:.0%}" for purpose, size in client.get_status()["sent_bytes"].items()}
        print(f"{label} after {time.monotonic() - start_s:.0f} s: {rate:,.0f} rows per CPU second; sent {shares}")
    assert client.query("SELECT COUNT(*) FROM shipments", mode="exact").rows[0][0] == row_count


def main():
    with tempfile.TemporaryDirectory() as directory:
        cluster = start_cluster(directory, HOST_COUNT, HOST_COUNT, host_count=HOST_COUNT)
        try:
            measure_load(Path(directory), cluster)
        finally:
            stop_cluster(directory)


if __name__ == "__main__":
    main()
