"""Backups beside a recovery, an expiry and the loss of the coordinator."""

import asyncio

import pytest

from draftmark.backup import cluster_state
from draftmark.backup.unfinished_batches import list_unfinished_batches
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest import writer
from draftmark.ingest.messages import WRITE, WriteRequest
from draftmark.node import hosted_replica
from draftmark.replication.client import ShardClient
from draftmark.storage import shard_state
from draftmark.storage.commands import DropRows, encode_entry
from draftmark.storage.manifest import MANIFEST_NAME, read_manifest
from tests.backup.harness import Operator, run_before, run_operator
from tests.backup.test_recovered_shards_in_backups import (
    assert_refusals,
    replace_table_from_backup,
    select_key_per_home,
)
from tests.backup.test_unfinished_batches import write_one_piece
from tests.views.harness import TIMEOUT_S, run_scenario, wait_until
from tests.views.test_recovered_shards import lose_changes, wait_for_complete_view, write_keyed_batch
from tests.views.test_successors import open_sql_runner


def test_backup_keeps_the_key_of_a_batch_that_is_opened_before_a_recovery_and_stored_after_it(tmp_path, monkeypatch):
    async def scenario(cluster):
        async def wait_for_recovery():
            is_opened.set()
            await is_recovered.wait()

        schema, is_opened, is_recovered = await cluster.create_table(), asyncio.Event(), asyncio.Event()
        await cluster.insert_rows(schema, 1)
        maps, keys = cluster._writer._get_routing_maps(schema), [f"permanent:{index}" for index in range(100)]
        key = next(key for key in keys if cluster._writer._locate_home(schema, key, maps)[1] == 0)
        with run_before(writer.BatchWriter, "_append_chunks", wait_for_recovery):
            async with lose_changes(cluster, [0]):
                insert = asyncio.create_task(write_keyed_batch(cluster, schema, key))
                await is_opened.wait()
        await cluster.acquire_view(await cluster.insert_rows(schema, 1))
        await wait_for_complete_view(cluster)
        is_recovered.set()
        await insert
        async with open_sql_runner(cluster) as run_sql:
            await assert_refusals(cluster, await replace_table_from_backup(Operator(cluster, run_sql)), [key])

    monkeypatch.setattr(shard_state, "LEASE_US", 600_000_000)
    monkeypatch.setattr(writer, "COMMAND_TIMEOUT_S", 600)
    run_scenario(tmp_path, scenario)


def test_backup_keeps_the_keys_of_a_damaged_archive_on_the_source_of_a_recovery(tmp_path, monkeypatch):
    async def scenario(cluster):
        async def is_record_archived():
            await cluster.insert_rows(schema, 1)
            manifest = read_manifest(manifest_path, 0)
            return manifest.state.closed_tick >= tick and bool(manifest.archives)

        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 1)
        keys = select_key_per_home(cluster._writer, schema)
        maps = cluster._writer._get_routing_maps(schema)
        key = next(key for key in keys if cluster._writer._locate_home(schema, key, maps)[1] == 0)
        await write_keyed_batch(cluster, schema, key)
        await cluster.acquire_view(tick := await cluster.insert_rows(schema, 1))
        (manifest_path,) = tmp_path.glob(f"node-2/shards/0/store/{MANIFEST_NAME}")
        await wait_until(is_record_archived)
        async with lose_changes(cluster, [0]):
            for archive in read_manifest(manifest_path, 0).archives:
                manifest_path.with_name(archive.file.name).write_bytes(bytes(archive.file.size_bytes))
        await cluster.acquire_view(await cluster.insert_rows(schema, 1))
        await wait_for_complete_view(cluster)
        await write_keyed_batch(cluster, schema, "permanent:later")
        async with open_sql_runner(cluster) as run_sql:
            restored = await replace_table_from_backup(Operator(cluster, run_sql))
            await assert_refusals(cluster, restored, [key])
            await write_keyed_batch(cluster, restored, "permanent:later")

    monkeypatch.setattr(hosted_replica, "CHECKPOINT_INTERVAL_S", 0.5)
    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("was_published", [False, True])
def test_backup_omits_a_piece_that_expired_before_it_was_published(tmp_path, was_published):
    async def scenario(operator):
        context, schema = operator.cluster.context, (await operator.read_tables())["events"]
        await write_one_piece(operator, "key")
        state = await cluster_state.capture_state(context, 0)
        drop = DropRows(schema.table_id, state.tick, True, state.tick if was_published else 0)
        client = ShardClient(context)
        await client.call_primary(0, WRITE, WriteRequest(0, memoryview(encode_entry([drop]))), TIMEOUT_S)
        (batch,), _ = await list_unfinished_batches(context, client, state)
        assert bool(batch.routing.restored) == was_published

    run_operator(tmp_path, scenario)


def test_unavailable_coordinator_does_not_replace_the_cancellation_of_a_backup(tmp_path):
    async def scenario(operator):
        async def refuse_transaction(*_):
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "the coordinator does not hold this cluster's data")

        async def cancel_backup():
            patch.setattr(operator.cluster.context.coordinator, "commit_transaction", refuse_transaction)
            raise asyncio.CancelledError

        with (
            pytest.MonkeyPatch.context() as patch,
            run_before(cluster_state, "_reserve_next_view", cancel_backup),
            pytest.raises(asyncio.CancelledError),
        ):
            await cluster_state.capture_state(operator.cluster.context, 0)

    run_operator(tmp_path, scenario)
