"""Tables with a primary key after `recover-shard`, a restore, or a rebuild of the coordinator."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.backup.batch_records import import_batch_records
from draftmark.backup.unfinished_batches import reopen_batches
from draftmark.catalog.replaced_rows import is_replaced_table
from draftmark.cluster.rebuild import _mark_tables_outdated
from draftmark.controller import deltas
from draftmark.controller.table_updater import TableUpdater
from draftmark.controller.view import Cut, TableView
from draftmark.coordinator.records import get_table_key
from draftmark.coordinator.table_records import ROUTING_PREFIX
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.columns import convert_table
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.routing_history import RoutingHistory
from draftmark.node import hosted_replica
from draftmark.node.replacements import ReplacementResolver
from draftmark.replication.override import force_recovery
from draftmark.sql.aggregation import RangeCondition
from draftmark.sql.generated_columns import bind_generated_columns
from draftmark.sql.parsing.parser import parse_statement
from draftmark.storage.commands import AddTombstone, CloseTick, PurgeRows
from draftmark.storage.manifest import MANIFEST_NAME, read_manifest
from tests.keys.feed import open_feed, run_feed
from tests.keys.test_isolation import block_lookups
from tests.keys.test_storage import Shard
from tests.views.harness import run_scenario, wait_until
from tests.views.test_recovered_shards import lose_changes


async def wait_for_recount(cluster, shard_count):
    async def is_recounted():
        return len((await cluster.read_manifest()).shard_generations) == shard_count

    await wait_until(is_recounted)


async def write_weights(feed, weight, key):
    """Give the first 300 ids this weight."""
    feed.key_count, feed.random = 0, np.random.default_rng(weight)
    rows = feed.generate_rows(300, 0).set_column(5, "weight", pa.array([weight] * 300))

    async def insert_rows():
        schema = await feed.gateway.get_table("events", feed.user)
        return await feed.gateway.insert_rows(
            schema, convert_table(schema.to_public(), rows, Notation()), key, feed.user
        )

    await wait_until(insert_rows)


async def count_weights(feed):
    table = (await feed.run_sql("SELECT weight, COUNT(*) FROM events GROUP BY weight")).table
    return dict(zip(table[0].to_pylist(), table[1].to_pylist(), strict=True))


def test_recovery_folds_no_tick_that_a_lagging_shard_lacks():
    schema, table = parse_statement("CREATE TABLE t (k INT PRIMARY KEY)").schema, TableView()
    updater = SimpleNamespace(cancel_jobs=lambda table_id: None)
    for updater._cut, expected_tick in ((Cut(30, {1: 10}), 0), (Cut(40), 40)):
        assert TableUpdater.invalidate_models(updater, schema, table, bool).deletions.tombstone_tick == expected_tick


def test_returned_versions_get_a_model(tmp_path):
    async def scenario(feed):
        await feed.create_table("id", "")
        await feed.insert_batch(300, 0)
        await feed.check_totals()
        async with lose_changes(feed.cluster, [0, 1, 2]):
            await write_weights(feed, 2, "lost")
            await feed.run_sql("INSERT INTO events (id) VALUES (-1)")
            await feed.run_sql("DELETE FROM events WHERE id = -1")  # Its fold removes the first model.
        await wait_for_recount(feed.cluster, 3)
        feed.watermark = (await feed.run_sql("SELECT COUNT(*) FROM events")).watermark
        await feed.check_totals()

    run_feed(tmp_path, scenario, node_count=3)


def test_other_tables_answer_while_lost_copies_are_found_again(tmp_path, monkeypatch):
    async def scenario(feed):
        cluster, directory = feed.cluster, tmp_path / "node-0/shards/0/store"
        await feed.create_table()
        await feed.run_sql("CREATE TABLE other AS SELECT 1 AS n")
        for _ in range(3):
            await feed.insert_batch(500, 500)
            await feed.check_totals()
        await wait_until(lambda: asyncio.to_thread(list_copy_paths, directory))
        await cluster.stop_nodes(*cluster.node_ids)
        list_copy_paths(directory)[0].write_bytes(b"damaged")
        await force_recovery(cluster.coordinator, 0, "node-0")
        with block_lookups(monkeypatch) as is_started:
            for node_id in cluster.node_ids:
                cluster.start_node(node_id)
            await is_started.wait()
            await feed.run_sql("INSERT INTO other VALUES (2)")
            watermark = (await feed.run_sql("SELECT COUNT(*) FROM other")).watermark
            result = await feed.run_sql("SELECT SUM(n) FROM other", "model", min_watermark=watermark)
            assert (result.table[0].to_pylist(), result.status) == ([3], "complete")
            assert not (await cluster.read_manifest()).shard_generations
        await wait_for_recount(cluster, 1)
        await feed.insert_batch(100, 500)
        await feed.check_totals()
        await feed.check_rows()

    def list_copy_paths(directory):
        tables = read_manifest(directory / MANIFEST_NAME, 0).tables
        segments = [each for table in tables if is_replaced_table(table.schema.table_id) for each in table.segments]
        return [directory / each.file.name for each in segments]

    monkeypatch.setattr(hosted_replica, "CHECKPOINT_INTERVAL_S", 0.5)
    monkeypatch.setattr(deltas, "_LOOKUP_TIMEOUT_S", 0.2)
    run_feed(tmp_path, scenario)


@pytest.mark.parametrize("next_step", ["none", "write", "purge"])
def test_deletion_before_the_resolution_revives_no_version(tmp_path, next_step):
    """A recovered shard gets the tombstone before it closes the tick of the update."""

    async def run_history():
        shard = Shard(tmp_path, "BIGINT")
        await shard.append_rows([1], 1)
        await shard.close_tick()
        await shard.append_rows([1], 2)
        key = replace(shard.schema.primary_key, applied_deletion_count=1)
        shard.schema = replace(shard.schema, deletion_count=1, primary_key=key)
        tombstone = AddTombstone(shard.schema, 0, 20, RangeCondition("n", ((2, 3),)))
        await shard.apply_commands(tombstone, CloseTick(30, is_recovery=True))
        if next_step == "write":
            await shard.append_rows([5], 5)
        if next_step == "purge":
            await ReplacementResolver(shard).prepare_purge(0, purge := PurgeRows("t", 1))
            await shard.apply_commands(purge)
        assert shard.read_values(await shard.close_tick()) == [(5, 5)] * (next_step == "write")

    asyncio.run(run_history())


def test_resent_batches_replace_no_later_row(tmp_path):
    async def scenario(feed):
        await feed.create_table("id", "")
        async with lose_changes(feed.cluster, [0]):
            for weight in (1, 2, 3):
                await write_weights(feed, weight, f"batch-{weight}")
            await count_weights(feed)
        await wait_for_recount(feed.cluster, 1)
        for weight in (1, 2):
            await write_weights(feed, weight, f"batch-{weight}")
        assert set(await count_weights(feed)) == {2, 3}
        await write_weights(feed, 4, "batch-4")
        with pytest.raises(DraftmarkError, match="could replace later rows") as refusal:
            await write_weights(feed, 3, "batch-3")
        assert refusal.value.code is ErrorCode.ALREADY_EXISTS
        assert await count_weights(feed) == {4: 300}

    run_feed(tmp_path, scenario, node_count=3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no shard can tell a wholly lost batch from a new one")
def test_wholly_lost_batch_replaces_no_later_row(tmp_path):
    async def scenario(feed):
        await feed.create_table("id", "")
        async with lose_changes(feed.cluster, [0, 1, 2]):
            await write_weights(feed, 1, "batch-1")
        await wait_for_recount(feed.cluster, 3)
        for weight in (2, 1, 2):
            await write_weights(feed, weight, f"batch-{weight}")
        row_counts.update(await count_weights(feed))

    row_counts = {}
    run_feed(tmp_path, scenario, node_count=3)
    assert row_counts == {2: 300}


async def add_shards(cluster):
    async def has_more_shards():
        return len(cluster.context.topology.shards) > 3

    cluster.node_ids += ["node-3", "node-4", "node-5"]
    for node_id in cluster.node_ids[3:]:
        cluster.start_node(node_id)
    await wait_until(has_more_shards)


def test_restored_batch_keeps_the_shards_of_its_keys(tmp_path):
    async def scenario(feed):
        await feed.create_table("id", "")
        await feed.insert_batch(10, 0)
        await add_shards(feed.cluster)
        context, schema = feed.cluster.context, await feed.gateway.get_table("events", feed.user)
        await import_batch_records(context, None, [], [(schema, schema)])
        await reopen_batches(context, SimpleNamespace(schema=schema, unfinished_batches=[]), schema)
        await (history := RoutingHistory(context.coordinator, schema.table_id)).load_maps()
        assert [each.shard_ids for each in history.maps.values()] == [(0, 1, 2)]

    run_feed(tmp_path, scenario, node_count=3)


def test_rebuild_keeps_the_shards_of_keys_and_drops_a_generated_column(tmp_path):
    async def scenario(cluster):
        async with open_feed(cluster) as feed:
            await feed.create_table("id", "")
            old_entries = await cluster.coordinator.read_prefix("")
            await feed.run_sql("ALTER TABLE events ADD COLUMN ratio BIGINT GENERATED ALWAYS AS (6 / weight) STORED")
            await write_weights(feed, 1, "first")
            await add_shards(cluster)
            await count_weights(feed)
        await cluster.stop_nodes(*cluster.node_ids)
        table_key, entries = get_table_key("events"), await cluster.coordinator.read_prefix("")
        values = {key: entry.value for key, entry in entries.items() if not key.startswith(ROUTING_PREFIX)}
        _mark_tables_outdated(values := values | {table_key: old_entries[table_key].value})
        changes = {
            key: values.get(key) for key in {*values, *entries} if key == table_key or key.startswith(ROUTING_PREFIX)
        }
        await cluster.coordinator.commit_transaction({}, changes)
        for node_id in cluster.node_ids:
            cluster.start_node(node_id)
        async with open_feed(cluster) as feed:
            await write_weights(feed, 0, "second")
            assert await count_weights(feed) == {0: 300}

    run_scenario(tmp_path, scenario)


def test_dropped_column_with_an_expression_is_not_evaluated():
    """Release 0.5.0 stored such a column after a rebuild."""
    schema = parse_statement("CREATE TABLE t (k INT)").schema
    column = replace(schema.columns[0], name="lost", expression="missing + 1", is_dropped=True)
    schema = replace(schema, columns=(*schema.columns, column))
    assert not schema.generated_columns and not bind_generated_columns(schema)
