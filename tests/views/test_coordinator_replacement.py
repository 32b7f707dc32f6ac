"""What a rebuilt or returned coordinator knows of the changes that reached the shards."""

import asyncio
import itertools
import sqlite3
from contextlib import closing
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.controller.view import Cut, ModelKind, ModelRecord, RowRange, TableView, ViewManifest
from draftmark.coordinator import copies
from draftmark.coordinator.base import VersionedValue
from draftmark.coordinator.context import open_context, ping_node, write_node_record
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.coordinator.records import LOST_TICKS_KEY, NO_REGISTRATION, REFUSAL_KEY, TICK_KEY, get_table_key
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.served_view import LoadedManifest, ServedView, TableModels
from draftmark.ingest.messages import WRITE, WriteRequest
from draftmark.node.data_directory import DataDirectory
from draftmark.node.joining import verify_coordinator
from draftmark.node.server import run_node
from draftmark.replication.client import ShardClient
from draftmark.replication.override import force_recovery
from draftmark.storage.commands import DropRows, PurgeRows, encode_entry
from draftmark.storage.model_files import FileReference
from draftmark.storage.shard_store import ShardStore
from tests import waiting
from tests.views.harness import TIMEOUT_S, count_modelled_rows, run_scenario, wait_until
from tests.views.test_lost_coordinator_data import ADMIN_CONFIG, clone_coordinator, get_node_config, rebuild_from_nodes
from tests.views.test_recovered_shards import write_keyed_batch
from tests.views.test_successors import count_exactly, open_sql_runner


def test_lost_ticks_survive_a_rebuild_just_after_the_recovery(tmp_path, monkeypatch):
    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.acquire_view(await cluster.insert_rows(schema, 1))
        await force_recovery(cluster.coordinator, 0, "node-0")
        await waiting.wait_until(lambda: cluster.context.topology.get_entry(LOST_TICKS_KEY), TIMEOUT_S)
        await cluster.insert_rows(schema, 1)
        await cluster.stop_nodes("node-0")
        await rebuild_from_nodes(cluster, ["node-0"])
        assert await cluster.coordinator.read_entry(LOST_TICKS_KEY)

    monkeypatch.setattr(copies, "REFRESH_INTERVAL_S", 3600)
    run_scenario(tmp_path, scenario, node_count=1)


async def lose_statements(cluster, statements, commands=(), shard_ids=None):
    """Rebuild from a node that has missed `statements`, and then `commands` on `shard_ids`. Return the new schema."""
    await cluster.context.copies.refresh_copies()
    address = cluster.context.topology.nodes["node-2"].address
    await cluster.context.rpc_client.call(address, copies.UPDATE_COPY, (b"", 0), TIMEOUT_S)
    await cluster.stop_nodes("node-2")
    async with open_sql_runner(cluster) as run_sql:
        for statement in statements:
            await wait_until(partial(run_sql, statement))
    for shard_id in list(shard_ids or cluster.context.topology.shards) if commands else ():
        request = WriteRequest(shard_id, memoryview(encode_entry(list(commands))))
        await ShardClient(cluster.context).call_primary(shard_id, WRITE, request, TIMEOUT_S)
    await cluster.stop_nodes("node-0", "node-1")
    await rebuild_from_nodes(cluster, ["node-2"], accepts_data_loss=True)
    for node_id in cluster.node_ids:
        cluster.start_node(node_id)
    async with open_context(ADMIN_CONFIG, cluster.coordinator) as context:
        await waiting.wait_until(lambda: not context.topology.tables["events"].may_be_outdated, TIMEOUT_S)
        return context.topology.tables["events"]


def test_lost_deletion_applies_although_its_condition_names_a_lost_column_without_rows(tmp_path):
    async def scenario(cluster):
        await write_keyed_batch(cluster, await cluster.create_table(), "key")
        statements = [
            "ALTER TABLE events ADD COLUMN code BIGINT",
            "DELETE FROM events WHERE code IS NULL AND lane = '7'",
        ]
        assert (await lose_statements(cluster, statements)).columns[-1].is_dropped
        async with open_sql_runner(cluster) as run_sql:
            await wait_until(lambda: run_sql("DELETE FROM events WHERE lane = '8'"))
            assert await count_exactly(run_sql) == 997

    run_scenario(tmp_path, scenario)


def test_lost_truncation_releases_its_keys_although_its_tombstone_is_purged(tmp_path, monkeypatch):
    def get_purged_state(store, schema):
        store._state.tombstones.clear()
        return get_table_state(store, schema)

    async def scenario(cluster):
        _, last_tick = await write_keyed_batch(cluster, schema := await cluster.create_table(), "key")
        schema = await lose_statements(cluster, ["TRUNCATE events"], [PurgeRows(schema.table_id, 1)])
        assert schema.truncated_tick >= last_tick and schema.truncation_number == 1

    get_table_state = ShardStore.get_table_state
    monkeypatch.setattr(ShardStore, "get_table_state", get_purged_state)
    run_scenario(tmp_path, scenario)


def test_models_omit_the_rows_that_a_lost_retention_has_deleted(tmp_path):
    async def scenario(cluster):
        schema = await cluster.create_table()
        tick = (await cluster.acquire_view(await cluster.insert_rows(schema, 100))).tick
        await lose_statements(cluster, [], [DropRows(schema.table_id, tick)])
        views = (await cluster.start_gateway("host-b"))[1]
        view = await wait_until(lambda: views.acquire_current_view(TIMEOUT_S))
        assert count_modelled_rows(await views.acquire_view(view.tick, TIMEOUT_S, schema.table_id), schema) == 0

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("changes", [{"may_be_outdated": True}, {"dropped_tick": 1}])
def test_models_are_refused_until_they_omit_what_a_lost_retention_has_deleted(changes):
    schema = TableSchema("events", (Column("cost", ColumnType.DOUBLE),), "id", **changes)
    manifest = LoadedManifest("digest", ViewManifest({"id": TableView()}), {"id": TableModels((), [])})
    view = ServedView(5, "partial", manifest)
    assert not view.has_models(schema)
    with pytest.raises(DraftmarkError, match="retry once every shard has returned, or run recover-shard"):
        view.get_model_set(schema)


def test_copy_without_a_checksum_is_used_only_once_its_records_are_confirmed(tmp_path):
    async def scenario(cluster):
        await cluster.create_table(retention_us=90_000_000)
        await cluster.context.copies.refresh_copies()
        await cluster.stop_nodes("node-0")
        with closing(sqlite3.connect(DataDirectory(tmp_path / "node-0").coordinator_copy_path)) as connection:
            connection.executescript("ALTER TABLE state DROP COLUMN checksum; PRAGMA user_version = 1")
        with pytest.raises(DraftmarkError, match=r"(?s)--accept-unverified-copy.*table events .*retention 90 s"):
            await rebuild_from_nodes(cluster, ["node-0"])
        await rebuild_from_nodes(cluster, ["node-0"], accepts_unverified_copy=True)
        assert await cluster.coordinator.read_entry(get_table_key("events"))

    run_scenario(tmp_path, scenario, node_count=1)


def test_coordinator_from_before_a_recovery_is_refused_and_no_replica_is_deleted(tmp_path):
    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.acquire_view(await cluster.insert_rows(schema, 100))
        old = await clone_coordinator(cluster)
        await force_recovery(cluster.coordinator, 0, "node-0")
        epochs = cluster.context.topology.epochs
        await waiting.wait_until(lambda: epochs[0].generation and len(epochs[0].members) == 3, TIMEOUT_S)
        await cluster.insert_rows(schema, 100)
        await cluster.stop_nodes(*cluster.node_ids)
        contents = read_replica_files()
        for node_id in cluster.node_ids:
            coordinator = MemoryCoordinator(dict(snapshot := await old.read_prefix("")), snapshot.revision)
            with pytest.raises(DraftmarkError, match="older than the nodes'"):
                await asyncio.wait_for(run_node(get_node_config(cluster, node_id), coordinator), TIMEOUT_S)
        assert read_replica_files() == contents

    def read_replica_files():
        paths = [*tmp_path.glob("node-*/shards/**/*"), *tmp_path.glob("node-*/wal/*")]
        return {path: path.read_bytes() for path in paths if path.is_file()}

    run_scenario(tmp_path, scenario)


def test_stale_read_of_a_starting_node_does_not_refuse_the_coordinator(tmp_path, monkeypatch):
    async def scenario(cluster):
        async def read_stale_entry(key):
            entry = await read_entry(key)
            is_stale = key in stale_keys and not stale_keys.remove(key)
            return VersionedValue(b"1", 1) if is_stale else entry

        await cluster.context.copies.refresh_copies()
        await cluster.stop_nodes("node-0")
        read_entry, stale_keys = cluster.coordinator.read_entry, {TICK_KEY, "copy_revisions/node-0"}
        async with open_context(
            config := get_node_config(cluster, "node-0"), await clone_coordinator(cluster)
        ) as context:
            monkeypatch.setattr(context.coordinator, "read_entry", read_stale_entry)
            await verify_coordinator(context, DataDirectory(config.data_directory))
            assert not stale_keys and not await context.coordinator.list_keys(REFUSAL_KEY)

    run_scenario(tmp_path, scenario, node_count=1)


def test_model_that_spans_one_shards_dropped_tick_keeps_its_later_rows(tmp_path):
    async def scenario(cluster):
        schema = await cluster.create_table()
        tick = (await cluster.acquire_view(await cluster.insert_rows(schema, 100))).tick
        await cluster.acquire_view(await cluster.insert_rows(schema, 30))
        async with open_sql_runner(cluster) as run_sql:
            await wait_until(lambda: run_sql("OPTIMIZE TABLE events"))
        await lose_statements(cluster, [], [DropRows(schema.table_id, tick)], shard_ids=[0])
        views = (await cluster.start_gateway("host-b"))[1]

        async def has_rebuilt_model():
            view = await views.acquire_current_view(TIMEOUT_S)
            view = await views.acquire_view(view.tick, TIMEOUT_S, schema.table_id)
            assert view.get_retained_tick(schema) == tick
            return count_modelled_rows(view, schema) == 30

        await wait_until(has_rebuilt_model)
        async with open_sql_runner(cluster) as run_sql:
            assert await count_exactly(run_sql) == 30

    run_scenario(tmp_path, scenario)


def test_drop_rows_invalidates_only_the_models_with_rows_through_the_tick():
    cuts = [Cut(0), Cut(10), Cut(30, {0: 15}), Cut(40), Cut(50)]
    file = FileReference("digest", 1, ("node-0",))
    models = tuple(ModelRecord(RowRange(*pair, 5), ModelKind.WINDOW, file) for pair in itertools.pairwise(cuts))
    table = TableView(models, successor=TableView(models)).drop_rows(20)
    ranges = [RowRange(Cut(20), Cut(30, {0: 20}), 5), RowRange(Cut(30, {0: 20}), Cut(40), 5)]
    expected = (*(ModelRecord(rows, ModelKind.WINDOW, None) for rows in ranges), models[-1])
    assert table == TableView(expected, retained_tick=20)


def test_node_that_has_met_an_outdated_coordinator_accepts_the_current_one(tmp_path):
    async def scenario(cluster):
        async def is_serving():
            await context.topology.refresh()
            return await ping_node(context.rpc_client, context.topology.nodes["node-2"], 1)

        await cluster.stop_nodes("node-2")
        old = await clone_coordinator(cluster)
        await cluster.context.coordinator.commit_transaction({}, {"streams/table/name": b"1"})
        await cluster.stop_nodes("node-0", "node-1")
        current, cluster.coordinator = cluster.coordinator, old
        cluster.start_node("node-2")
        async with open_context(ADMIN_CONFIG, old) as context:
            await wait_until(is_serving)
            await asyncio.sleep(1)
        await cluster.stop_nodes("node-2")
        async with open_context(config := get_node_config(cluster, "node-2"), current) as context:
            await verify_coordinator(context, DataDirectory(config.data_directory))

    run_scenario(tmp_path, scenario)


def test_node_with_another_zone_does_not_inherit_its_registration(tmp_path):
    async def run():
        async def refuse_once(*_):
            del coordinator.commit_transaction
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "database space exceeded")

        coordinator, config = MemoryCoordinator(), get_node_config(SimpleNamespace(directory=tmp_path), "node-0")
        async with open_context(config, coordinator) as context:
            await write_node_record(context)
            inherited, context.registration = context.registration, NO_REGISTRATION
            context.config, coordinator.commit_transaction = replace(config, zone="new"), refuse_once
            await write_node_record(context, 0, inherited)
            assert context.topology.nodes["node-0"].zone == "new"

    asyncio.run(run())


def test_data_directory_has_an_identity_that_version_0_3_refuses(tmp_path):
    (directory := DataDirectory(tmp_path)).check_identity("cluster", "node-0")
    assert directory.read_identity().format_version > 1
