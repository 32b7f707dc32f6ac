"""The scatter baseline: every query visits each shard's process over RPC. The product integrates one merged model."""

import asyncio
import multiprocessing
import secrets
import time
from multiprocessing.connection import Connection
from typing import Any

import click
import msgspec
import psutil
import pyarrow as pa
import uvloop

from benchmarks.comparison import CONFIDENCE, compare_methods, score_answers
from draftmark.bench.accuracy import AggregateSource, execute_query
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.offline_models import ModelState, build_models
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.query_mix import generate_queries
from draftmark.bench.report import summarize_latencies
from draftmark.bench.truth import DEFAULT_CACHE_DIRECTORY, load_truths
from draftmark.catalog.schema import TableSchema
from draftmark.cli.bench_options import Report, output_report, pass_datasets
from draftmark.rpc import Method, RpcClient, RpcServer, format_address
from draftmark.sql.aggregation import Aggregation, GroupEstimates
from experiments.shard_models import answer_on_shard, merge_shard_answers, open_shard_model, train_shard_models

_HOST = "127.0.0.1"
_CALL_TIMEOUT_S = 300.0
_PAUSE_S = 1.0


class ShardAnswer(msgspec.Struct):
    arrow_stream: bytes


_INTEGRATE = Method("experiment.integrate", Aggregation, ShardAnswer)


def serve_shard(schema: TableSchema, model_file: bytes, secret: str, port_pipe: Connection) -> None:
    model_set = open_shard_model(schema, model_file)

    async def integrate_model(aggregation: Aggregation) -> ShardAnswer:
        table, sink = answer_on_shard(model_set, aggregation), pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, table.schema) as writer:
            writer.write_table(table)
        return ShardAnswer(sink.getvalue().to_pybytes())

    async def run_server() -> None:
        server = RpcServer(secret)
        server.register(_INTEGRATE, integrate_model)
        port_pipe.send(await server.start(_HOST, 0))
        await asyncio.Event().wait()

    uvloop.run(run_server())


class ScatterSource:
    def __init__(self, secret: str, addresses: list[str]) -> None:
        self.client = RpcClient(secret)
        self._addresses = addresses
        self.received_bytes = 0

    async def aggregate(self, aggregation: Aggregation, select_groups: object) -> GroupEstimates:
        calls = [self.client.call(address, _INTEGRATE, aggregation, _CALL_TIMEOUT_S) for address in self._addresses]
        streams = [answer.arrow_stream for answer in await asyncio.gather(*calls)]
        self.received_bytes += sum(map(len, streams))
        return merge_shard_answers(aggregation, [pa.ipc.open_stream(stream).read_all() for stream in streams], 1)


async def measure_source(
    schema: TableSchema, queries: list[BenchmarkQuery], source: Any, shards: list[psutil.Process]
) -> tuple[dict[str, Any], list[pa.Table]]:
    """Time the queries one at a time after an untimed pass, then one more query while a shard is paused."""
    answers = [await execute_query(schema, query.sql, source) for query in queries]
    shard_cpu_s, caller_cpu_s = -sum(sum(shard.cpu_times()[:2]) for shard in shards), -time.process_time()
    latencies_s = []
    for query in queries:
        start_s = time.perf_counter()
        await execute_query(schema, query.sql, source)
        latencies_s.append(time.perf_counter() - start_s)
    caller_cpu_s += time.process_time()
    shard_cpu_s += sum(sum(shard.cpu_times()[:2]) for shard in shards)
    shards[0].suspend()
    resumption = asyncio.get_running_loop().call_later(_PAUSE_S, shards[0].resume)
    start_s = time.perf_counter()
    try:
        await execute_query(schema, f"SELECT COUNT(*) FROM {schema.name}", source)
    finally:
        resumption.cancel()
        shards[0].resume()
    return {
        "caller_cpu_ms": 1000 * caller_cpu_s / len(queries),
        "shard_cpu_ms": 1000 * shard_cpu_s / len(queries),
        **summarize_latencies(latencies_s),
        "with_1s_pause_ms": 1000 * (time.perf_counter() - start_s),
    }, answers


@click.command(context_settings={"show_default": True})
@click.option("--queries", "query_count", default=200)
@click.option("--shards", "shard_count", default=32, help="One process each, of about 200 MB.")
@click.option("--threads", "thread_count", default=8)
@output_report
@pass_datasets(allows_several_seeds=False)
def compare_scatter(dataset: DatasetSpec, query_count: int, shard_count: int, thread_count: int) -> Report:
    generator = dataset.create_generator()
    schema = generator.schema
    queries = generate_queries(generator, "basic", query_count, dataset.seed)
    truths = list(load_truths(generator, queries, thread_count, DEFAULT_CACHE_DIRECTORY))
    model_set = build_models(generator, ModelState(host_count=shard_count), thread_count).open_model_set()
    context, secret = multiprocessing.get_context("forkserver"), secrets.token_hex()
    context.set_forkserver_preload(["experiments.shard_models"])
    processes, addresses = [], []
    report: Report = {}

    async def measure_paths() -> None:
        scatter = ScatterSource(secret, addresses)
        cache = AggregateSource(lambda aggregation: model_set.estimate_groups(aggregation, CONFIDENCE))
        shards = [psutil.Process(process.pid) for process in processes]
        results, costs = {}, []
        for name, source in {"scatter": scatter, "merged cache": cache}.items():
            cost, answers = await measure_source(schema, queries, source, shards)
            costs.append({"method": name} | cost)
            results[name] = score_answers(queries, answers, truths)
        await scatter.client.close()
        report["cost per query"] = costs
        report["cells with 10,000+ rows"] = compare_methods(results, (), 10_000)
        report["scatter_bytes_per_query"] = scatter.received_bytes // (2 * len(queries))

    try:
        for model_file in train_shard_models(generator, shard_count, thread_count):
            receiver, sender = context.Pipe(duplex=False)
            processes.append(
                context.Process(target=serve_shard, args=(schema, model_file, secret, sender), daemon=True)
            )
            processes[-1].start()
            sender.close()
            addresses.append(format_address(_HOST, receiver.recv()))
        uvloop.run(measure_paths())
    finally:
        for process in processes:
            process.kill()
    return report


if __name__ == "__main__":
    compare_scatter()
