"""A gateway's CPU time per uncached request, inside and outside `estimate_groups`, through each interface.

draftmark cluster up --directory cluster && draftmark bench ingest --directory cluster --rows 3e6
python -m benchmarks.request_cost cluster CLIENT_COUNT [WORKLOAD...]

The gateway runs in this process, and each client is a child process that sends one query at a time.
"""

import asyncio
import dataclasses
import multiprocessing
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import cache

import httpx
import psycopg
import uvloop

import draftmark
from draftmark.bench.datasets import create_generator
from draftmark.bench.query_builder import QueryBuilder
from draftmark.bench.query_mix import draw_queries
from draftmark.cluster.directory import ClusterDirectory
from draftmark.cluster.processes import allocate_ports, are_ports_free
from draftmark.cluster.runtime import preload_modules
from draftmark.model.estimation.model_set import ModelSet
from draftmark.protocols.server import run_gateway

GENERATOR = create_generator("freight", 1, 3_000_000)
INTERFACES = ("Arrow", "JSON", "PostgreSQL")


@cache
def create_builder():
    return QueryBuilder(GENERATOR, 1)


def list_queries(workload, seed):
    if workload in ("standard", "ad_hoc"):
        return [query.sql for query in draw_queries(create_builder(), workload, 600)]
    lanes = GENERATOR.generate_batch(0, 1_000_000)["lane"].unique().to_pylist()[:5000]
    select = f"COUNT(*), AVG(cost_usd) FROM {GENERATOR.schema.name} WHERE weight_kg > ?"
    sql, query_count = {
        "constant": ("SELECT ?", 500),
        "one_group": (f"SELECT {select}", 500),
        "all_lanes": (f"SELECT lane, {select} GROUP BY lane", 30),
        "in_100_texts": (f"SELECT {select} AND lane IN {tuple(lanes[:100])}", 100),
        "in_5000_texts": (f"SELECT {select} AND lane IN {tuple(lanes)}", 15),
        "in_5000_numbers": (f"SELECT {select} AND piece_count IN {tuple(range(0, 10_000, 2))}", 8),
    }[workload]
    return [sql.replace("?", str(seed + index / 1024)) for index in range(query_count)]


def send_queries(config, interface, queries):
    """Return the mean latency in seconds."""
    url, token = f"http://127.0.0.1:{config.http_port}", config.admin_token
    postgres_url = f"postgresql://draftmark:{token}@127.0.0.1:{config.postgres_port}/draftmark"
    with (
        draftmark.connect(url, token) as client,
        httpx.Client(base_url=url, headers={"Authorization": f"Bearer {token}"}) as http,
        psycopg.connect(postgres_url, autocommit=True, options="-c draftmark.mode=model") as connection,
    ):
        run_query = {
            "Arrow": lambda sql: client.query(sql, mode="model").to_arrow(),
            "JSON": lambda sql: http.post("/v1/query", json={"sql": sql, "mode": "model"}).json()["rows"],
            "PostgreSQL": lambda sql: connection.execute(sql).fetchall(),
        }[interface]
        start_s = time.perf_counter()
        for sql in queries:
            run_query(sql)
        return (time.perf_counter() - start_s) / len(queries)


async def measure_workloads(config, workloads, pool, client_count):
    estimate_groups, estimate_times_s = ModelSet.estimate_groups, []

    def time_estimate(*arguments, **options):
        start_s = time.process_time()
        try:
            return estimate_groups(*arguments, **options)
        finally:
            estimate_times_s.append(time.process_time() - start_s)

    ModelSet.estimate_groups = time_estimate
    gateway = asyncio.create_task(run_gateway(config))
    while are_ports_free([config.http_port]) and not gateway.done():
        await asyncio.sleep(0.1)
    for workload in workloads:
        for seed, interface in enumerate((INTERFACES[0], *INTERFACES)):  # Seed 0 is a warm-up.
            queries = list_queries(workload, seed)
            estimate_times_s.clear()
            start_s = time.process_time()
            parts = [queries[first::client_count] for first in range(client_count)]
            futures = [asyncio.wrap_future(pool.submit(send_queries, config, interface, part)) for part in parts]
            latency_s = sum(await asyncio.gather(*futures)) / client_count
            inside_s = sum(estimate_times_s) / len(queries)
            outside_s = (time.process_time() - start_s) / len(queries) - inside_s
            if seed:
                print(
                    f"{workload:16} {interface:11} outside {outside_s * 1e3:6.2f} ms, inside {inside_s * 1e3:6.2f} ms, "
                    f"latency {latency_s * 1e3:6.2f} ms",
                    flush=True,
                )


def main(path, client_count, *workloads):
    directory, (http_port, postgres_port) = ClusterDirectory(path), allocate_ports(2)
    config = directory.get_gateway_config(directory.read_layout(), "gateway-0")
    config = dataclasses.replace(config, gateway_id="measured", http_port=http_port, postgres_port=postgres_port)
    preload_modules([config])
    with ProcessPoolExecutor(int(client_count), multiprocessing.get_context("spawn")) as pool:
        uvloop.run(measure_workloads(config, workloads or ("standard", "ad_hoc"), pool, int(client_count)))


if __name__ == "__main__":
    main(*sys.argv[1:])
