"""Real nodes and view caches on one event loop, so that tests can shorten timeouts and inject failures."""

import asyncio
import contextlib
import uuid
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.concurrency.tasks import cancel_tasks
from draftmark.controller.health import read_published_manifest
from draftmark.coordinator.context import open_context
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.coordinator.records import SETTINGS_KEY, ClusterSettings, encode_record, get_table_key
from draftmark.coordinator.table_records import plan_table_drop
from draftmark.errors import DraftmarkError
from draftmark.gateway.view_cache import ViewCache
from draftmark.ingest.writer import BatchWriter
from draftmark.node.server import run_node
from draftmark.process.config import CoordinatorConfig, GatewayConfig, NodeConfig
from draftmark.replication.client import ShardClient
from draftmark.sql.aggregation import Aggregation, And, Measure

TIMEOUT_S = 120.0
# Nodes with the same secret and host_id share their training slots, so each test process has its own secret.
COMMON_CONFIG = {"coordinator": CoordinatorConfig("embedded", ()), "secret": uuid.uuid4().hex}
COUNT_ALL = Aggregation(predicate=And(), group_keys=(), measures=(Measure("count", None),))


def count_modelled_rows(view, schema):
    return view.get_model_set(schema).estimate_groups(COUNT_ALL, 0.95).measures[0].estimate[0].as_py()


async def wait_until(condition):
    """Poll the coroutine function `condition`, ignoring retryable errors, and return its first true result."""
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            try:
                if result := await condition():
                    return result
            except DraftmarkError as error:
                if not error.retryable:
                    raise
            await asyncio.sleep(0.02)


async def wait_for_row_count(views, schema, expected_row_count):
    async def has_rows():
        return count_modelled_rows(await views.acquire_view(0, 1), schema) == expected_row_count

    await wait_until(has_rows)


async def wait_for_state(cluster, schema, state):
    async def has_state():
        return (await cluster.acquire_view()).get_table_statistics(schema).training_state == state

    await wait_until(has_state)


def run_scenario(directory, scenario, node_count=3):
    async def run():
        async with InProcessCluster(directory, node_count) as cluster:
            await scenario(cluster)

    asyncio.run(run())


class InProcessCluster:
    def __init__(self, directory: Path, node_count: int = 3, nodes_per_host: int = 1) -> None:
        self.directory = directory
        self.node_ids = [f"node-{index}" for index in range(node_count)]
        self._nodes_per_host = nodes_per_host
        self.coordinator = MemoryCoordinator()
        self._nodes = {}
        self._stack = contextlib.AsyncExitStack()
        self._random = np.random.default_rng(7)

    async def __aenter__(self):
        settings = ClusterSettings(initial_node_count=len(self.node_ids), controller_timeout_s=1.5)
        await self.coordinator.commit_transaction({}, {SETTINGS_KEY: encode_record(settings)})
        for node_id in self.node_ids:
            self.start_node(node_id)
        self.context, self.views = await self.start_gateway("host-a")
        self._writer = BatchWriter(self.context, ShardClient(self.context), lambda: self.views.latest_view.tick)
        await self._writer.start()
        self._stack.push_async_callback(self._writer.close)
        return self

    async def __aexit__(self, *_):
        await self._stack.aclose()
        await cancel_tasks(self._nodes.values())

    def start_node(self, node_id):
        host_id = f"server-{int(node_id.removeprefix('node-')) // self._nodes_per_host}"
        config = NodeConfig(node_id=node_id, host_id=host_id, data_directory=self.directory / node_id, **COMMON_CONFIG)
        self._nodes[node_id] = asyncio.create_task(run_node(config, self.coordinator))

    async def stop_nodes(self, *node_ids):
        await cancel_tasks([self._nodes.pop(node_id) for node_id in node_ids])

    async def start_gateway(self, host_id, **options):
        config = GatewayConfig(
            gateway_id=uuid.uuid4().hex,
            host_id=host_id,
            cache_directory=self.directory / host_id,
            http_port=0,
            postgres_port=0,
            admin_token="",
            **options,
            **COMMON_CONFIG,
        )
        context = await self._stack.enter_async_context(open_context(config, self.coordinator))
        views = ViewCache(context)
        self._stack.push_async_callback(views.close)
        await asyncio.wait_for(views.start(), TIMEOUT_S)
        return context, views

    async def create_table(self, name="events", **options):
        columns = (Column("lane", ColumnType.TEXT), Column("cost", ColumnType.DOUBLE))
        schema = TableSchema(name, columns, uuid.uuid4().hex, group_columns=("lane",), placement="key")
        schema = msgspec.structs.replace(schema, **options)
        await self.coordinator.commit_transaction({}, {get_table_key(name): encode_record(schema)})
        return schema

    async def drop_table(self, schema):
        await self.coordinator.commit_transaction({}, plan_table_drop(schema))

    async def insert_rows(self, schema, row_count, lane_count=200):
        """Return the tick that covers the rows."""
        lanes = pa.array(self._random.integers(0, lane_count, row_count)).cast(pa.string()).dictionary_encode()
        rows = pa.table([lanes, self._random.lognormal(size=row_count)], schema=schema.to_arrow())
        return await self.write_rows(schema, rows)

    async def write_rows(self, schema, rows):
        key = uuid.uuid4().hex
        return (await wait_until(lambda: self._writer.write_batch(schema, rows, key)))[1]

    async def acquire_view(self, min_tick=0):
        """Return a view none of whose tables is still loading."""

        async def acquire_loaded_view():
            view = await self.views.acquire_view(min_tick, TIMEOUT_S)
            return not any(view.is_loading(each.table_id) for each in self.context.topology.tables.values()) and view

        return await wait_until(acquire_loaded_view)

    async def restart_nodes(self, deletes_models=False):
        await self.stop_nodes(*self.node_ids)
        for path in self.directory.glob("node-*/models/*") if deletes_models else ():
            path.unlink(missing_ok=True)
        for node_id in self.node_ids:
            self.start_node(node_id)

    async def read_manifest(self):
        return await read_published_manifest(self.context)

    def find_copies(self, digest):
        return sorted(self.directory.glob(f"node-*/models/{digest}"))
