"""A gateway's CPU time per uncached request, inside and outside `estimate_groups`, through each interface.

draftmark cluster up --directory cluster && draftmark bench ingest --directory cluster --rows 3e6
python -m benchmarks.request_cost cluster [--clients 8] [--rate 25] [--trivial-estimation] [WORKLOAD...]

The gateway runs in this process, and each client is a child process that sends one query at a time.
"""

import argparse
import asyncio
import dataclasses
import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor
from functools import cache

import httpx
import numpy as np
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
IDLE_DURATION_S = 2
INTERFACES = ("Arrow", "JSON", "PostgreSQL")


@cache
def create_builder():
    return QueryBuilder(GENERATOR, 1)


@cache
def list_lanes():
    return GENERATOR.generate_batch(0, 1_000_000)["lane"].unique().to_pylist()


def list_queries(workload, seed):
    if workload in ("standard", "ad_hoc"):
        return [query.sql for query in draw_queries(create_builder(), workload, 600)]
    lanes = list_lanes()
    select = f"COUNT(*), AVG(cost_usd) FROM {GENERATOR.schema.name} WHERE weight_kg > ?"
    sql, query_count = {
        "constant": ("SELECT ?", 500),
        "one_group": (f"SELECT {select}", 500),
        "100_groups": (f"SELECT lane, {select} AND lane < '{sorted(lanes)[100]}' GROUP BY lane", 500),
        "all_lanes": (f"SELECT lane, {select} GROUP BY lane", 30),
        "in_100_texts": (f"SELECT {select} AND lane IN {tuple(lanes[:100])}", 100),
        "in_5000_texts": (f"SELECT {select} AND lane IN {tuple(lanes[:5000])}", 15),
        "in_5000_numbers": (f"SELECT {select} AND piece_count IN {tuple(range(0, 10_000, 2))}", 8),
    }[workload]
    return [sql.replace("?", str(seed + index / 1024)) for index in range(query_count)]


def send_queries(config, interface, queries, interval_s):
    """Return the mean latency and the client's CPU time per query, in seconds."""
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
        start_s, start_cpu_s, latency_s = time.perf_counter(), time.process_time(), 0.0
        for index, sql in enumerate(queries):
            time.sleep(max(start_s + index * interval_s - time.perf_counter(), 0))
            send_time_s = time.perf_counter()
            run_query(sql)
            latency_s += time.perf_counter() - send_time_s
        return latency_s / len(queries), (time.process_time() - start_cpu_s) / len(queries)


async def measure_workloads(config, options, pool):
    estimate_groups, estimate_times_s, first_estimates = ModelSet.estimate_groups, [], {}

    def time_estimate(model_set, aggregation, *arguments, **keywords):
        start_s = time.process_time()
        try:
            return estimate_groups(model_set, aggregation, *arguments, **keywords)
        finally:
            estimate_times_s.append(time.process_time() - start_s)

    def repeat_estimate(*arguments, **keywords):
        if workload not in first_estimates:
            first_estimates[workload] = estimate_groups(*arguments, **keywords)
        return first_estimates[workload]

    gateway = asyncio.create_task(run_gateway(config))
    while are_ports_free([config.http_port]) and not gateway.done():
        await asyncio.sleep(0.1)
    ModelSet.estimate_groups = repeat_estimate if options.trivial_estimation else time_estimate
    client_count = options.clients
    for workload in options.workloads:
        for seed, interface in enumerate((options.interfaces[0], *options.interfaces)):  # Seed 0 is a warm-up.
            queries, interval_s = list_queries(workload, seed), 0.0
            if options.rate and seed:
                queries, interval_s = queries[: int(options.rate * options.duration)], client_count / options.rate
            estimate_times_s.clear()
            start_s = time.process_time()
            parts = [queries[first::client_count] for first in range(client_count)]
            futures = [pool.submit(send_queries, config, interface, part, interval_s) for part in parts]
            latency_s, client_s = np.mean(await asyncio.gather(*map(asyncio.wrap_future, futures)), axis=0)
            inside_s = sum(estimate_times_s) / len(queries)
            outside_s = (time.process_time() - start_s) / len(queries) - inside_s
            if seed:
                print(
                    f"{workload:16} {interface:11} outside {outside_s * 1e3:6.2f} ms, inside {inside_s * 1e3:6.2f} ms, "
                    f"latency {latency_s * 1e3:6.2f} ms, client {client_s * 1e3:5.2f} ms",
                    flush=True,
                )
    start_s = time.process_time()
    await asyncio.sleep(IDLE_DURATION_S)
    print(f"without queries: {(time.process_time() - start_s) / IDLE_DURATION_S * 1e3:.1f} ms a second, included above")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory")
    parser.add_argument("workloads", nargs="*", default=["standard", "ad_hoc"])
    parser.add_argument("--clients", type=int, default=1)
    parser.add_argument("--rate", type=float, help="queries a second in all; by default, no client pauses")
    parser.add_argument("--duration", type=float, default=8, help="the most seconds of a measurement with --rate")
    parser.add_argument("--interfaces", type=lambda text: text.split(","), default=INTERFACES)
    parser.add_argument("--trivial-estimation", action="store_true", help="repeat each workload's first estimate")
    options = parser.parse_intermixed_args()
    directory, (http_port, postgres_port) = ClusterDirectory(options.directory), allocate_ports(2)
    config = directory.get_gateway_config(directory.read_layout(), "gateway-0")
    config = dataclasses.replace(config, gateway_id="measured", http_port=http_port, postgres_port=postgres_port)
    preload_modules([config])
    with ProcessPoolExecutor(options.clients, multiprocessing.get_context("spawn")) as pool:
        uvloop.run(measure_workloads(config, options, pool))


if __name__ == "__main__":
    main()
