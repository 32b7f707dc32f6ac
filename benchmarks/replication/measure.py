"""Measures the replicated log on real processes: failover time, throughput and idle cost.

Entries carry rows whose lease has expired, so stores discard them and only replication is measured.
"""

import asyncio
import itertools
import os
import signal
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

import click
import psutil
import uvloop

from draftmark.catalog.schema import TableSchema
from draftmark.cluster import read_cluster_file, restart_node, start_cluster, stop_cluster
from draftmark.cluster.admin import open_admin_context
from draftmark.cluster.directory import ClusterDirectory
from draftmark.concurrency.tasks import cancel_tasks
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError
from draftmark.ingest.messages import WRITE, WriteRequest
from draftmark.replication.client import ShardClient
from draftmark.storage.commands import AppendRows, Piece, encode_entry


class Experiment:
    def __init__(self, directory: str, context: ProcessContext, entry_bytes: int, rate_mb_s: float) -> None:
        self.directory = directory
        self.topology = context.topology
        self.client = ShardClient(context)
        self.entry_bytes = entry_bytes
        self.rate_mb_s = rate_mb_s
        self.acknowledged_at_s: dict[int, list[float]] = {
            shard_id: [time.monotonic()] for shard_id in self.topology.shards
        }
        self.latencies_s: list[float] = []

    def start_writers(self, writer_count: int = 4) -> list[asyncio.Task[None]]:
        interval_s = writer_count * len(self.topology.shards) * self.entry_bytes / (self.rate_mb_s * 1e6)
        shard_ids = list(self.topology.shards) * writer_count
        return [asyncio.create_task(self._write_entries(shard_id, interval_s)) for shard_id in shard_ids]

    async def _write_entries(self, shard_id: int, interval_s: float) -> None:
        command = AppendRows(TableSchema("t", ()), [Piece(b"", -(2**62), 1)], [os.urandom(self.entry_bytes)])
        request = WriteRequest(shard_id, encode_entry([command]))
        while True:
            started_at_s = time.monotonic()
            with suppress(DraftmarkError):
                await self.client.call_primary(shard_id, WRITE, request, 30)
                self.acknowledged_at_s[shard_id].append(time.monotonic())
                self.latencies_s.append(time.monotonic() - started_at_s)
            await asyncio.sleep(max(started_at_s + interval_s - time.monotonic(), 0.001))

    def take_longest_gap_s(self) -> float:
        histories = self.acknowledged_at_s.values()
        gap_s = max(end - start for times in histories for start, end in itertools.pairwise([*times, time.monotonic()]))
        for times in histories:
            del times[:-1]
        return gap_s

    def list_processes(self) -> list[psutil.Process]:
        return [psutil.Process(node.pid) for node in read_cluster_file(self.directory).nodes]

    def count_epochs(self) -> int:
        return sum(record.epoch for record in self.topology.epochs.values())

    async def wait_for_balance(self) -> None:
        while await self.client.count_under_replicated_shards() or any(
            self.topology.epochs[shard_id].primary != shard.replicas[0]
            for shard_id, shard in self.topology.shards.items()
        ):
            await asyncio.sleep(0.2)

    async def measure_cores(self, duration_s: float) -> list[float]:
        processes = self.list_processes()
        before = [sum(process.cpu_times()[:2]) for process in processes]
        await asyncio.sleep(duration_s)
        return [(sum(p.cpu_times()[:2]) - start) / duration_s for p, start in zip(processes, before, strict=True)]


async def measure_failover(experiment: Experiment, repeat_count: int) -> None:
    """Print the longest time for which any shard acknowledged nothing."""
    writers = experiment.start_writers()
    gaps_s: dict[str, list[float]] = {}
    for index, fault in enumerate([signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM] * repeat_count):
        await asyncio.sleep(1 + index * 0.13 % 0.5)
        experiment.take_longest_gap_s()
        nodes = read_cluster_file(experiment.directory).nodes
        node = nodes[(index + index // 3) % len(nodes)]
        os.kill(node.pid, fault)
        await asyncio.sleep(5)
        gaps_s.setdefault(fault.name, []).append(experiment.take_longest_gap_s())
        if fault == signal.SIGSTOP:
            os.kill(node.pid, signal.SIGCONT)
        else:
            await asyncio.to_thread(restart_node, experiment.directory, node.node_id)
        await experiment.wait_for_balance()
        await asyncio.sleep(0.5)
        gaps_s.setdefault("return to the preferred replica", []).append(experiment.take_longest_gap_s())
    await cancel_tasks(writers)
    for name, values in gaps_s.items():
        click.echo(
            f"{name}: {min(values):.2f} / {statistics.median(values):.2f} / {max(values):.2f} s (min/median/max)"
        )


async def measure_throughput(experiment: Experiment, repeat_count: int) -> None:
    writers = experiment.start_writers()
    await asyncio.sleep(2)
    for _ in range(repeat_count):
        experiment.latencies_s.clear()
        epoch_count = experiment.count_epochs()
        core_count = sum(await experiment.measure_cores(10))
        percentiles_ms = [1000 * latency_s for latency_s in statistics.quantiles(experiment.latencies_s, n=100)]
        click.echo(
            f"{len(experiment.latencies_s) * experiment.entry_bytes / 1e7:.0f} MB/s, "
            f"{len(experiment.latencies_s) / 10:.0f} entries/s on {core_count:.2f} cores; "
            f"p50 {percentiles_ms[49]:.1f} ms, p99 {percentiles_ms[98]:.1f} ms; "
            f"{experiment.count_epochs() - epoch_count} elections"
        )
    await cancel_tasks(writers)


async def measure_idle_cost(experiment: Experiment, repeat_count: int) -> None:
    await asyncio.sleep(5)
    for _ in range(repeat_count):
        cores = await experiment.measure_cores(20)
        memory = [process.memory_full_info().uss / 2**20 for process in experiment.list_processes()]
        connection_counts = [len(process.net_connections()) for process in experiment.list_processes()]
        click.echo(
            f"median node: {statistics.median(cores):.2%} of a core, {statistics.median(memory):.1f} MiB private, "
            f"{statistics.median(connection_counts):.0f} sockets"
        )


MEASUREMENTS: dict[str, Callable[[Experiment, int], Awaitable[None]]] = {
    "failover": measure_failover,
    "throughput": measure_throughput,
    "idle": measure_idle_cost,
}


@click.command(help=__doc__)
@click.argument("measurement", type=click.Choice(list(MEASUREMENTS)))
@click.option("--nodes", "node_count", default=3)
@click.option("--coordinator", type=click.Choice(["embedded", "etcd"]), default="etcd")
@click.option("--entry-bytes", default=1 << 18)
@click.option("--rate-mb-s", default=30.0, help="The offered load, before replication.")
@click.option("--repeats", "repeat_count", default=3)
def main(
    measurement: str, node_count: int, coordinator: str, entry_bytes: int, rate_mb_s: float, repeat_count: int
) -> None:
    async def run(cluster: ClusterDirectory) -> None:
        async with open_admin_context(cluster.get_admin_config(cluster.read_layout())) as context:
            experiment = Experiment(str(cluster.path), context, entry_bytes, rate_mb_s)
            await experiment.wait_for_balance()
            await MEASUREMENTS[measurement](experiment, repeat_count)

    with tempfile.TemporaryDirectory() as directory:
        start_cluster(directory, node_count, 1, coordinator)
        try:
            uvloop.run(run(ClusterDirectory(directory)))
        finally:
            stop_cluster(directory)


if __name__ == "__main__":
    main()
