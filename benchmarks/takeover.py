"""The control plane with many hosts: the controller's CPU, and the gap between watermarks when it is killed.

python -m benchmarks.takeover [NODES]

The election, the publisher, the mergers, etcd and mutual TLS are real. Replicas are simulated: every shard closes each
tick at once, with one row. Each candidate has a process, and the other nodes share a few.
"""

import asyncio
import contextlib
import functools
import itertools
import multiprocessing
import resource
import sys
import tempfile
import time
from pathlib import Path

import psutil
import pyarrow as pa
import uvloop

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.cluster.certificates import issue_certificate
from draftmark.controller.election import CANDIDATE_COUNT, run_controller_election
from draftmark.controller.liveness import LivenessMonitor
from draftmark.controller.publisher import Publisher
from draftmark.controller.training import Trainer
from draftmark.controller.view import VIEW_KEY
from draftmark.coordinator import records
from draftmark.coordinator.context import PING_NODE, ProcessContext, open_context
from draftmark.ingest.messages import CLOSE_TICK
from draftmark.model.fitting.reports import create_initial_plan, fit_report
from draftmark.node.coordinator_copy import open_copy_service
from draftmark.node.joining import create_or_join_cluster
from draftmark.node.model_service import open_model_service
from draftmark.node.plan_cache import SETTINGS
from draftmark.node.report_messages import BUILD_DELTA
from draftmark.process.config import NodeConfig
from draftmark.rpc import RpcClient, RpcServer
from tests.coordinator.servers import run_coordinator_servers

SHARED_PROCESS_COUNT = 4
WARMUP_S = 35
SCHEMA = TableSchema("table", (Column("value", ColumnType.DOUBLE),), "table")


@functools.cache
def create_report(row_count, report_format):
    rows = pa.table({"value": [1.0] * row_count})
    return fit_report(SCHEMA, create_initial_plan(SCHEMA, SETTINGS), report_format, [rows], 0, SETTINGS)


async def build_delta(request):
    return create_report(len(request.shard_rows), request.task.report_format)


async def start_node(stack, shared, directory, tls, index):
    node_id = f"node-{index:04}"
    fields = vars(shared.config) | {"host_id": node_id, "tls": tls}
    config = NodeConfig(**fields, node_id=node_id, data_directory=directory / node_id)
    server = RpcServer(config.secret, tls)
    address = f"127.0.0.1:{await server.start('127.0.0.1', 0)}"
    client = RpcClient(config.secret, tls)
    context = ProcessContext(config, shared.coordinator, shared.topology, client, server, address)
    distributor = await stack.enter_async_context(open_model_service(context, None))
    await stack.enter_async_context(open_copy_service(context, config.data_directory / "copy.sqlite"))
    for method, response in ((PING_NODE, node_id), (CLOSE_TICK, {"row_counts": {"table": 1}})):
        server.register(method, lambda _, response=response: asyncio.sleep(0, response))
    server.register(BUILD_DELTA, build_delta)
    writes = {
        records.get_node_key(node_id): records.NodeRecord(node_id, node_id, address),
        records.get_shard_key(index): records.ShardRecord(index, (node_id,)),
        records.get_epoch_key(index): records.EpochRecord(index, 1, node_id, (node_id,)),
    }
    # Candidates have no shard, since nothing here would fail it over.
    writes = itertools.islice(writes.items(), 1 if index < CANDIDATE_COUNT else None)
    await shared.coordinator.commit_transaction({}, {key: records.encode_record(record) for key, record in writes})

    async def run_controller(term):
        liveness = LivenessMonitor(context, distributor.suspects)
        await asyncio.gather(liveness.run(), Publisher(context, term, distributor, liveness).run())

    return context, run_controller


async def run_nodes(config, directory, tls, indices, node_count):
    async with open_context(config) as shared, contextlib.AsyncExitStack() as stack:
        await create_or_join_cluster(shared.coordinator)
        for index in indices:
            context, run_controller = await start_node(stack, shared, directory, tls, index)
        while len(shared.topology.nodes) < node_count or indices[0] >= CANDIDATE_COUNT:
            await asyncio.sleep(0.5)
        await run_controller_election(context, run_controller, lambda: True)


async def measure_takeovers(config, processes):
    async with open_context(config) as context:
        writes = {records.get_table_key(SCHEMA.name): records.encode_record(SCHEMA)}
        await context.coordinator.commit_transaction({}, writes)
        views = context.coordinator.watch_prefix(VIEW_KEY)
        while not await anext(views):
            pass
        for duration_s in (WARMUP_S, 10, 10):
            controller = psutil.Process(processes[int(context.topology.controller.node_id[-4:])].pid)
            start_s, start_cpu_s = time.monotonic(), sum(controller.cpu_times()[:2])
            while time.monotonic() < start_s + duration_s:
                await anext(views)
            core_count = (sum(controller.cpu_times()[:2]) - start_cpu_s) / (time.monotonic() - start_s)
            controller.kill()
            start_s, previous = time.monotonic(), context.topology.controller
            while context.topology.controller == previous:
                await asyncio.sleep(0.05)
            election_s = time.monotonic() - start_s
            await anext(views)
            gap_s = time.monotonic() - start_s
            print(f"controller {core_count:.2f} cores, election {election_s:.1f} s, gap {gap_s:.1f} s", flush=True)


def main(node_count=1000):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    Trainer.schedule_jobs = lambda *_: None  # There are no rows to train on.
    with tempfile.TemporaryDirectory() as path, run_coordinator_servers(path, "etcd") as servers:
        directory = Path(path)
        tls = issue_certificate(directory / "ca", directory / "tls", ["127.0.0.1"])

        def run_process(indices):
            uvloop.run(run_nodes(servers.config, directory, tls, indices, node_count))

        other_indices = range(CANDIDATE_COUNT, node_count)
        groups = [[index] for index in range(CANDIDATE_COUNT)]
        groups += [other_indices[first::SHARED_PROCESS_COUNT] for first in range(SHARED_PROCESS_COUNT)]
        processes = [multiprocessing.Process(target=run_process, args=(group,), daemon=True) for group in groups]
        for process in processes:
            process.start()
        uvloop.run(measure_takeovers(servers.config, processes))
        for process in processes:
            process.kill()


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
