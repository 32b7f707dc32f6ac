"""One real gateway with the models of 60 TB: cold start, memory, query latency and interval widths.

python -m experiments.history models/streaming

The windows are those that the training policy has after ingesting the rows. Each is a copy of the nearest real model
in the directory, with its totals scaled and its event times mapped onto its own rows'. No row is stored, so the
answers cannot be checked, and only `model` mode works.
"""

import asyncio
import tempfile
import time
from collections import defaultdict, deque
from pathlib import Path

import click
import numpy as np
import psutil

from draftmark.bench.datasets import create_generator
from draftmark.bench.query_mix import generate_queries
from draftmark.client import connect
from draftmark.cluster import admin, restart_node, start_cluster, stop_cluster
from draftmark.cluster.directory import ClusterDirectory
from draftmark.cluster.processes import stop_processes
from draftmark.controller.view import VIEW_KEY, Manifest, ModelKind, ModelRecord, TableView, ViewRecord, encode_view
from draftmark.model.container import FORMAT_VERSION
from draftmark.model.model_set import open_model
from draftmark.storage.model_files import FileReference, ModelFileStore, compute_digest
from experiments.scaled_models import relabel_model
from experiments.training_schedule import CLUSTERS, TICK_ROW_COUNT, simulate_ingest

_SEED = 7
_NODE_ID, _GATEWAY_ID = "node-0", "gateway-0"


def _get_arrival_us(generator, row_index):
    rows = generator.generate_rows(np.arange(row_index, row_index + 101))
    return float(np.median(rows[generator.schema.time_column].cast("int64").to_numpy()))


def _load_sources(directory):
    """Return (content, row count, start time, end time) of each model. Late events precede the start."""
    sources = []
    for path in sorted(directory.glob("*.model")):
        content = memoryview(np.memmap(path, mode="r"))
        model = open_model(content)
        if timeline := getattr(getattr(model, "arrays", None), "timeline", None):
            start_us = timeline.starts[timeline.cumulative_rows.searchsorted(0.012 * model.row_count)]
        else:
            start_us = np.quantile(model.values[0], 0.012)
        sources.append((content, model.row_count, start_us, model.summaries[0].maximum))
    return sources


def _write_file(store, content):
    digest = compute_digest(content)
    store.write_file(digest, content)
    return FileReference(digest, len(content), (_NODE_ID,))


def _write_models(store, schema, generator, sources):
    [(view, _)] = deque(simulate_ingest(CLUSTERS["production"], generator.total_row_count // TICK_ROW_COUNT), 1)
    records, first_row = [], 0
    for index, record in enumerate(view.models):
        row_count = record.rows.row_count
        candidates = [source for source in sources if (source[1] == TICK_ROW_COUNT) == (record.kind is ModelKind.DELTA)]
        distances = np.abs(np.log([source[1] / row_count for source in candidates]))
        nearest = np.flatnonzero(distances == distances.min())
        content, source_row_count, start_us, end_us = candidates[nearest[index % len(nearest)]]
        first_us, last_us = (_get_arrival_us(generator, row) for row in (first_row, first_row + row_count))

        def map_times(times, scale=(last_us - first_us) / (end_us - start_us), start_us=start_us, first_us=first_us):
            return np.rint(first_us + (times - start_us) * scale)

        file = _write_file(store, relabel_model(content, schema, row_count / source_row_count, map_times))
        records.append(ModelRecord(record.rows, record.kind, file, format_version=FORMAT_VERSION))
        first_row += row_count
    print("millions of rows:", [record.rows.row_count // 1_000_000 for record in records])
    return tuple(records)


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
    generator = create_generator("freight", _SEED, row_count)
    with tempfile.TemporaryDirectory() as path:
        directory, cluster = ClusterDirectory(path), start_cluster(path, 1, settings={"audit_cores_per_shard": 0})
        try:
            client = connect(cluster.gateways[0].http_url, cluster.token)
            client.query(generator.create_table_sql)
            stop_processes(directory, [_GATEWAY_ID, _NODE_ID])
            asyncio.run(_publish_models(directory, generator, _load_sources(model_directory)))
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
