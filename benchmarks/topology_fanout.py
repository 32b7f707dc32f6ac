"""What a zone's failover costs etcd: `python -m benchmarks.topology_fanout [--nodes N] [--direct]`.

Each node has its own host id, etcd client and topology, but no replicas, and many share a process. One zone's process
is stopped, and another replica then claims the epoch of each shard whose primary was there, as an election does.
"""

import argparse
import asyncio
import multiprocessing
import os
import signal
import tempfile
import time
from contextlib import AsyncExitStack
from multiprocessing.connection import Connection
from pathlib import Path

import psutil
import uvloop

from draftmark.concurrency.tasks import gather_bounded
from draftmark.coordinator import relay
from draftmark.coordinator.context import ProcessContext, open_context
from draftmark.coordinator.records import (
    EpochRecord,
    NodeRecord,
    ShardRecord,
    encode_record,
    get_epoch_key,
    get_node_key,
    get_shard_key,
)
from draftmark.errors import DraftmarkError
from draftmark.process.config import NodeConfig, ProcessConfig
from tests.coordinator.servers import CoordinatorServers, run_coordinator_servers

ZONE_COUNT = 3
SHARDS_PER_NODE = 2


def list_lost_shards(node_count: int) -> list[int]:
    """Shard s has its primary on node s mod node_count, which is in zone s mod 3, and a follower on the next node."""
    return [key for key in range(SHARDS_PER_NODE * node_count) if key % node_count % ZONE_COUNT == 0]


async def fail_over(context: ProcessContext, index: int, node_count: int) -> None:
    topology, lost_ids = context.topology, list_lost_shards(node_count)

    async def claim_epoch(shard_id: int) -> None:
        key, record = get_epoch_key(shard_id), encode_record(EpochRecord(shard_id, 2, context.process_name))
        while topology.epochs[shard_id].epoch < 2:
            try:
                await topology.commit_transaction({key: topology.get_revision(key)}, {key: record})
            except DraftmarkError:
                await asyncio.sleep(0.5)

    await asyncio.gather(*(claim_epoch(key) for key in lost_ids if max(1, (key + 1) % node_count) == index))
    while any(topology.epochs[key].epoch < 2 for key in lost_ids):
        await asyncio.sleep(0.1)


async def run_nodes(config: ProcessConfig, indices: range, node_count: int, pipe: Connection) -> None:
    async with AsyncExitStack() as stack:
        contexts = {}
        for index in indices:
            node = NodeConfig(
                host_id=f"host-{index}",
                coordinator=config.coordinator,
                secret=config.secret,
                node_id=f"node-{index}",
                data_directory=Path(),
            )
            contexts[index] = await stack.enter_async_context(open_context(node))
        pipe.send({index: context.address for index, context in contexts.items()})
        await asyncio.to_thread(pipe.recv)
        while any(len(context.topology.epochs) < SHARDS_PER_NODE * node_count for context in contexts.values()):
            await asyncio.sleep(0.5)
        pipe.send(None)
        await asyncio.to_thread(pipe.recv)
        await asyncio.gather(*(fail_over(context, index, node_count) for index, context in contexts.items()))
        pipe.send(None)
        await asyncio.Future()


async def write_records(servers: CoordinatorServers, addresses: dict[int, str]) -> None:
    records: dict[str, object] = {}
    for index, address in addresses.items():
        node = NodeRecord(f"node-{index}", f"host-{index}", address, zone=f"zone-{index % ZONE_COUNT}")
        records[get_node_key(node.node_id)] = node
    for shard_id in range(SHARDS_PER_NODE * len(addresses)):
        replicas = tuple(f"node-{(shard_id + offset) % len(addresses)}" for offset in range(3))
        records[get_shard_key(shard_id)] = ShardRecord(shard_id, replicas)
        records[get_epoch_key(shard_id)] = EpochRecord(shard_id, 1, replicas[0], replicas)
    items = [(key, encode_record(record)) for key, record in records.items()]
    async with servers.connect() as coordinator:
        batches = (dict(items[start : start + 100]) for start in range(0, len(items), 100))
        await gather_bounded((coordinator.commit_transaction({}, batch) for batch in batches), 1)


def measure_failover(servers: CoordinatorServers, node_count: int, process_count: int) -> None:
    members = [psutil.Process(servers.directory.read_last_pid(name)) for name in servers.names]
    workers = []
    for first_index in range(process_count):
        pipe, child_pipe = multiprocessing.Pipe()
        arguments = servers.config, range(first_index, node_count, process_count), node_count, child_pipe
        process = multiprocessing.Process(target=lambda arguments=arguments: uvloop.run(run_nodes(*arguments)))
        process.start()
        workers.append((process, pipe))

    def run_step() -> None:
        for _, pipe in running:
            pipe.send(None)
        for _, pipe in running:
            pipe.recv()

    def measure_cpu_s() -> float:
        return sum(sum(member.cpu_times()[:2]) for member in members)

    try:
        running = workers
        uvloop.run(write_records(servers, {key: value for _, pipe in workers for key, value in pipe.recv().items()}))
        run_step()
        time.sleep(10)
        start_cpu_s = measure_cpu_s()
        time.sleep(10)
        print(f"idle: etcd uses {(measure_cpu_s() - start_cpu_s) / 10:.2f} cores")
        for process, _ in workers[::ZONE_COUNT]:
            os.kill(process.pid, signal.SIGSTOP)
        running = [worker for index, worker in enumerate(workers) if index % ZONE_COUNT]
        start_s, start_cpu_s = time.monotonic(), measure_cpu_s()
        run_step()
        print(
            f"{len(list_lost_shards(node_count))} elections: every node knows all after "
            f"{time.monotonic() - start_s:.1f} s, for {measure_cpu_s() - start_cpu_s:.1f} CPU s of etcd"
        )
    finally:
        for process, _ in workers:
            process.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--processes-per-zone", type=int, default=3)
    parser.add_argument("--direct", action="store_true", help="Let every host watch etcd.")
    options = parser.parse_args()
    if options.direct:
        relay.ROOT_HOST_COUNT = options.nodes
    with tempfile.TemporaryDirectory() as directory, run_coordinator_servers(directory, "etcd") as servers:
        measure_failover(servers, options.nodes, ZONE_COUNT * options.processes_per_zone)


if __name__ == "__main__":
    main()
