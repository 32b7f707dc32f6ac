"""One real gateway with the models of 60 TB: cold start, memory, query latency and interval widths.

python -m benchmarks.query_cpu build models/freight --state throughput --rows 1e8
python -m benchmarks.history models/freight

The windows are those that the training policy has after ingesting the rows. Each is a copy of the nearest real model
in the directory, with its totals scaled and its event times mapped onto its own rows'. No row is stored, so the
answers cannot be checked, and only `model` mode works.
"""

import asyncio
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import click
import numpy as np
import psutil

from benchmarks.query_cpu import read_dataset
from benchmarks.scaled_models import list_model_files, scale_models
from draftmark.bench.datasets import create_generator
from draftmark.bench.query_mix import generate_queries
from draftmark.client import connect
from draftmark.cluster import admin, restart_node, start_cluster, stop_cluster
from draftmark.cluster.directory import ClusterDirectory
from draftmark.cluster.processes import stop_processes
from draftmark.controller.view import VIEW_KEY, Manifest, ModelRecord, TableView, ViewRecord, encode_view
from draftmark.model.container import FORMAT_VERSION
from draftmark.storage.model_files import FileReference, ModelFileStore, compute_digest

_SEED = 7
_NODE_ID, _GATEWAY_ID = "node-0", "gateway-0"


def _write_file(store, content):
    digest = compute_digest(content)
    store.write_file(digest, content)
    return FileReference(digest, len(content), (_NODE_ID,))


def _write_models(store, schema, generator, sources):
    return tuple(
        ModelRecord(record.rows, record.kind, _write_file(store, content), format_version=FORMAT_VERSION)
        for record, content in scale_models(schema, generator, sources)
    )


async def _publish_models(directory, generator, sources):
    config = directory.get_admin_config(directory.read_layout())
    store = ModelFileStore(directory.get_data_directory(_NODE_ID) / "models", is_durable=False)
    async with admin.open_admin_context(config) as context:
        schema = context.topology.tables[generator.schema.name]
        models = await asyncio.to_thread(_write_models, store, schema, generator, sources)
        manifest = Manifest({schema.table_id: TableView(models)}, tuple(context.topology.shards))
        record = ViewRecord(time.time_ns() // 1000, _write_file(store, encode_view(manifest)))
        await context.coordinator.commit_transaction({}, {VIEW_KEY: encode_view(record)})


def _start_gateway(path, label):
    started_s = time.monotonic()
    cluster = restart_node(path, _GATEWAY_ID)
    process = psutil.Process(cluster.gateways[0].pid)
    print(f"{label}: {time.monotonic() - started_s:.1f} s, {sum(process.cpu_times()[:2]):.1f} CPU s")
    return cluster, process


def _list_half_widths(answer):
    """Return the relative half-width of each cell of an answer."""
    columns = [
        column.cast("float64", safe=False).to_numpy()
        for column in answer.table.columns[answer.bound_indices[0] - 1 : answer.may_be_empty_index]
    ]
    estimates, lows, highs = (np.concatenate(columns[offset::3]) for offset in range(3))
    is_defined = np.abs(estimates) > 0
    return (highs - lows)[is_defined] / np.abs(2 * estimates[is_defined])


def _measure_queries(client, process, generator, query_count):
    for query in generate_queries(generator, "basic", query_count // 3, _SEED + 1):
        client.query(query.sql, mode="model", timeout_ms=60_000)
    results = defaultdict(list)
    for query in generate_queries(generator, "basic", query_count, _SEED):
        started_s, started_cpu_s = time.monotonic(), sum(process.cpu_times()[:2])
        answer = client.query(query.sql, mode="model", timeout_ms=60_000)
        costs = (time.monotonic() - started_s, sum(process.cpu_times()[:2]) - started_cpu_s)
        assert answer.status == "complete"
        for name in ("all", query.query_class):
            results[name].append((costs, _list_half_widths(answer)))
    print("class, queries, p50 ms, p99 ms, mean CPU ms, median half-width %, half-widths within 2% in %")
    for name, entries in sorted(results.items()):
        latencies_ms, cpu_ms = 1000 * np.array([costs for costs, _ in entries]).T
        widths = 100 * np.concatenate([half_widths for _, half_widths in entries])
        values = (*np.percentile(latencies_ms, [50, 99]), cpu_ms.mean(), np.median(widths), 100 * np.mean(widths <= 2))
        print(name, len(entries), *(f"{value:.2f}" for value in values), sep=", ")


@click.command()
@click.argument("model_directory", type=Path)
@click.option("--rows", "row_count", default=940_000_000_000)
@click.option("--queries", "query_count", default=1000)
def main(model_directory, row_count, query_count):
    source = read_dataset(model_directory)
    generator = create_generator(source.name, source.seed, row_count)
    with tempfile.TemporaryDirectory() as path:
        directory, cluster = ClusterDirectory(path), start_cluster(path, 1, settings={"audit_cores_per_shard": 0})
        try:
            client = connect(cluster.gateways[0].http_url, cluster.token)
            client.query(generator.create_table_sql)
            stop_processes(directory, [_GATEWAY_ID, _NODE_ID])
            asyncio.run(_publish_models(directory, generator, list_model_files(model_directory)))
            restart_node(path, _NODE_ID)
            _start_gateway(path, "start with an empty cache")
            wire_bytes = client.get_status()["view_cache"]["model_wire_bytes_fetched"]
            cluster, process = _start_gateway(path, "start with a full cache")
            _measure_queries(client, process, generator, query_count)
            status, memory = client.get_status(), process.memory_info()
            print("rows:", status["tables"][generator.schema.name]["row_count"], status["view_cache"])
            print(f"models: {status['model_bytes'] / 1e9:.2f} GB, downloaded: {wire_bytes / 1e9:.2f} GB")
            print(f"gateway: {memory.rss / 1e9:.2f} GB resident, {(memory.rss - memory.shared) / 1e9:.2f} GB private")
        finally:
            stop_cluster(path)


if __name__ == "__main__":
    main()
