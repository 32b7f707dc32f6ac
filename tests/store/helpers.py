"""Rows, stores and an in-process cluster without replication, for the storage and ingest tests."""

import asyncio
import secrets
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.coordinator import records
from draftmark.coordinator.context import open_context
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.messages import WriteRequest, WriteResponse
from draftmark.ingest.splitting import Chunk, split_chunks
from draftmark.ingest.writer import BatchWriter
from draftmark.process.config import CoordinatorConfig, ProcessConfig
from draftmark.storage.commands import CloseTick, decode_results, encode_entry
from draftmark.storage.shard_store import ShardStore

START_TICK = 1_800_000_000_000_000
TICK_US = 2_000_000
SCHEMA = TableSchema(
    name="shipments",
    columns=(
        Column("event_time", ColumnType.TIMESTAMP),
        Column("lane", ColumnType.TEXT),
        Column("row_id", ColumnType.BIGINT),
        Column("cost", ColumnType.DOUBLE),
    ),
    table_id="table-1",
    time_column="event_time",
    group_columns=("lane",),
    placement="key",
)


def generate_rows(first_row: int, row_count: int, lane_count: int = 200) -> pa.Table:
    random = np.random.default_rng(first_row)
    row_ids = np.arange(first_row, first_row + row_count)
    weights = 1 / np.arange(1, lane_count + 1)
    lanes = random.choice(lane_count, row_count, p=weights / weights.sum()).astype(np.int32)
    lane_names = [f"lane-{index}" for index in range(lane_count)]
    arrays = [
        pa.array(row_ids * 1000, pa.timestamp("us")),
        pa.DictionaryArray.from_arrays(lanes, lane_names, mask=random.random(row_count) < 0.01),
        pa.array(row_ids),
        pa.array(random.lognormal(4, 1, row_count).round(2), mask=random.random(row_count) < 0.1),
    ]
    return pa.Table.from_arrays(arrays, schema=SCHEMA.to_arrow())


def apply_command(store: ShardStore, command):
    return decode_results(store.apply(store.applied_index + 1, encode_entry([command])))[0]


def append_rows(store: ShardStore, rows: pa.Table, schema: TableSchema = SCHEMA) -> None:
    chunk = Chunk(secrets.token_bytes(16), store.closed_tick, rows, 0, partial(np.zeros, rows.num_rows, np.int32))
    apply_command(store, split_chunks(schema, [chunk])[0][0])


def close_tick(store: ShardStore, step_us: int = TICK_US) -> int:
    apply_command(store, CloseTick(store.closed_tick + step_us))
    return store.closed_tick


def normalize_rows(tables, schema: TableSchema = SCHEMA) -> pa.Table:
    """Concatenate, decode text and sort, so that equal rows compare equal."""
    plain = pa.schema(
        field.with_type(pa.string()) if pa.types.is_dictionary(field.type) else field for field in schema.to_arrow()
    )
    return pa.concat_tables([plain.empty_table(), *(table.cast(plain) for table in tables)]).sort_by("row_id")


def read_all_rows(store: ShardStore, schema: TableSchema = SCHEMA) -> pa.Table:
    return normalize_rows(store.read_rows(schema, 0, store.closed_tick), schema)


class LocalCluster:
    """Takes the place of ShardClient. `intercept_call(request)` may drop, delay or repeat each write."""

    def __init__(self, directory: Path, context) -> None:
        self.directory = directory
        self.context = context
        self.tick = START_TICK
        self.stores: dict[int, ShardStore] = {}
        self.writers: list[BatchWriter] = []
        self.stopped_shard_ids: set[int] = set()
        self.message_counts: Counter[int] = Counter()
        self.intercept_call: Callable[..., Awaitable[WriteResponse]] | None = None

    async def call_primary(self, shard_id: int, method, request: WriteRequest, timeout_s: float) -> WriteResponse:
        self.message_counts[shard_id] += 1
        await asyncio.sleep(0)
        if shard_id in self.stopped_shard_ids:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "the shard is stopped")
        if self.intercept_call is None:
            return self.deliver_request(request)
        return await self.intercept_call(request)

    def deliver_request(self, request: WriteRequest) -> WriteResponse:
        store = self.stores[request.shard_id]
        return WriteResponse(store.apply(store.applied_index + 1, request.entry))

    async def write_shard(self, shard_id: int, is_accepting_rows: bool = True) -> None:
        """Create or update shard `shard_id`, whose only replica is on host-`shard_id`."""
        node_id = f"node-{shard_id}"
        if shard_id not in self.stores:
            self.stores[shard_id] = ShardStore(self.directory / node_id, shard_id, self.tick)
        writes = {
            records.get_node_key(node_id): records.NodeRecord(node_id, f"host-{shard_id}", ""),
            records.get_shard_key(shard_id): records.ShardRecord(shard_id, (node_id,), self.tick, is_accepting_rows),
        }
        await self.context.coordinator.commit_transaction(
            {}, {key: records.encode_record(record) for key, record in writes.items()}
        )
        await self.context.topology.refresh()

    async def start_writer(self) -> BatchWriter:
        writer = BatchWriter(self.context, self, lambda: self.tick)
        await writer.start()
        self.writers.append(writer)
        return writer

    async def restart_stores(self) -> None:
        for shard_id in self.stores:
            while (store := self.stores[shard_id]).durable_index < store.applied_index:
                await store.checkpoint()
            self.stores[shard_id] = ShardStore(self.directory / f"node-{shard_id}", shard_id, START_TICK)

    def close_tick(self, step_us: int = TICK_US) -> None:
        self.tick += step_us
        for store in self.stores.values():
            apply_command(store, CloseTick(self.tick))

    def read_rows(self, through_tick: int | None = None, schema: TableSchema = SCHEMA) -> pa.Table:
        self.close_tick()
        stores = self.stores.values()
        chunks = [chunk for store in stores for chunk in store.read_rows(schema, 0, through_tick or self.tick)]
        return normalize_rows(chunks, schema)

    def count_shard_rows(self) -> list[int]:
        return [sum(store.count_rows(0, self.tick + 1).values()) for store in self.stores.values()]


@asynccontextmanager
async def open_cluster(directory: Path, shard_count: int) -> AsyncIterator[LocalCluster]:
    config = ProcessConfig(host_id="host-1", coordinator=CoordinatorConfig("embedded", ()), secret="test")
    async with open_context(config, MemoryCoordinator()) as context:
        cluster = LocalCluster(directory, context)
        for shard_id in range(shard_count):
            await cluster.write_shard(shard_id)
        try:
            yield cluster
        finally:
            for writer in cluster.writers:
                await writer.close()


async def wait_until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)
