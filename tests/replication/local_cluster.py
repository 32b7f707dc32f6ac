"""Replica hosts in one process, with real sockets, disks and stores and an in-memory coordinator."""

import asyncio
import functools
import inspect
import itertools
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow as pa

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.coordinator.context import open_context, register_node
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.coordinator.records import EpochRecord, ShardRecord, encode_record, get_shard_key
from draftmark.ingest.messages import CLOSE_TICK, WRITE, CloseTickRequest, WriteRequest
from draftmark.node.data_directory import DataDirectory
from draftmark.node.replica_host import ReplicaHost, open_replica_host
from draftmark.node.write_service import register_write_service
from draftmark.process.config import CoordinatorConfig, NodeConfig, ProcessConfig
from draftmark.replication.client import ShardClient
from draftmark.storage.commands import AppendRows, Piece, encode_entry
from draftmark.storage.row_blocks import encode_blocks
from draftmark.storage.shard_state import MAX_TICK

SCHEMA = TableSchema("numbers", (Column("value", ColumnType.BIGINT),), table_id="numbers-1")
_COMMON_CONFIG = {"host_id": "host", "coordinator": CoordinatorConfig("embedded", ()), "secret": "test-secret"}


async def wait_until(condition: Callable[[], object], timeout_s: float = 60.0) -> None:
    async with asyncio.timeout(timeout_s):
        while not (await outcome if inspect.isawaitable(outcome := condition()) else outcome):
            await asyncio.sleep(0.02)


class LocalCluster:
    """One shard, with id 0."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.coordinator = MemoryCoordinator()
        self.hosts: dict[str, ReplicaHost] = {}
        self.tasks: dict[str, asyncio.Task] = {}
        self.acknowledged_values: list[np.ndarray] = []
        self._numbers = itertools.count(1)

    @property
    def record(self) -> EpochRecord:
        return self.context.topology.epochs[0]

    async def run_test(self, test: Callable) -> None:
        async with open_context(ProcessConfig(**_COMMON_CONFIG), self.coordinator) as self.context:
            self.client = ShardClient(self.context)
            try:
                await test(self)
            finally:
                await self.stop_nodes(*self.tasks)

    async def create_shard(self, node_ids: str) -> None:
        await self.set_target(node_ids)
        await self.start_nodes(*node_ids)
        await self.wait_for_replication()

    async def set_target(self, node_ids: str) -> None:
        record = encode_record(ShardRecord(0, tuple(node_ids)))
        await self.coordinator.commit_transaction({}, {get_shard_key(0): record})

    async def start_nodes(self, *node_ids: str) -> None:
        for node_id in node_ids:
            task = self.tasks[node_id] = asyncio.create_task(self.run_node(node_id, self.directory / node_id))
            await wait_until(lambda node_id=node_id, task=task: node_id in self.hosts or task.done())
            if task.done():
                task.result()

    async def run_node(self, node_id: str, path: Path, port: int = 0) -> None:
        directory = DataDirectory(path)
        config = NodeConfig(node_id=node_id, data_directory=path, port=port, **_COMMON_CONFIG)
        with directory.hold_lock():
            async with open_context(config, self.coordinator) as context, open_replica_host(context, directory) as host:
                register_write_service(context, host)
                await register_node(context)
                self.hosts[node_id] = host
                try:
                    await host.wait_for_failure()
                finally:
                    if self.hosts.get(node_id) is host:
                        del self.hosts[node_id]

    async def stop_nodes(self, *node_ids: str) -> None:
        tasks = [self.tasks.pop(node_id) for node_id in node_ids]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def wait_for_replication(self) -> None:
        async def is_replicated() -> bool:
            return await self.client.count_under_replicated_shards() == 0

        await wait_until(is_replicated)

    async def write_rows(self, row_count: int = 1000, timeout_s: float = 60.0) -> None:
        number = next(self._numbers)
        values = np.random.default_rng(number).integers(0, 2**62, row_count)
        (columns,) = encode_blocks(pa.table({"value": values}), np.arange(row_count), np.array([0, row_count]))
        entry = encode_entry([AppendRows(SCHEMA, [Piece(b"%d" % number, MAX_TICK, row_count)], columns)])
        await self.client.call_primary(0, WRITE, WriteRequest(0, entry), timeout_s)
        self.acknowledged_values.append(values)

    async def close_tick(self) -> int:
        tick = next(self._numbers) * 10_000_000  # Far enough apart that stores evict their recent rows.
        await self.client.call_primary(0, CLOSE_TICK, CloseTickRequest(0, tick, tick), 60.0)
        return tick

    def read_values(self, node_id: str, tick: int) -> np.ndarray:
        chunks = self.hosts[node_id].get_store(0).read_rows(SCHEMA, 0, tick)
        return np.sort(np.concatenate([chunk["value"].to_numpy() for chunk in chunks]))

    async def verify_replicas(self) -> None:
        """Assert that every voter holds exactly the acknowledged rows."""
        await self.wait_for_replication()
        tick = await self.close_tick()
        for node_id in self.record.members:
            await self.hosts[node_id].get_store(0).wait_closed(tick, 60.0)
            assert np.array_equal(self.read_values(node_id, tick), np.sort(np.concatenate(self.acknowledged_values)))


def with_cluster(test: Callable) -> Callable:
    """Turn `async def test(cluster, ...)` into a pytest function."""

    @functools.wraps(test)
    def run(tmp_path: Path, **arguments: object) -> None:
        asyncio.run(LocalCluster(tmp_path).run_test(functools.partial(test, **arguments)))

    _, *parameters = inspect.signature(test).parameters.values()
    tmp_path = inspect.Parameter("tmp_path", inspect.Parameter.POSITIONAL_OR_KEYWORD)
    run.__signature__ = inspect.Signature([tmp_path, *parameters])
    return run
