"""Deletions and idempotency keys after `recover-shard` from a replica that was behind."""

import asyncio
import contextlib
import itertools
import shutil
from functools import partial

import pyarrow as pa
import pytest

from draftmark.controller import deletions
from draftmark.coordinator.base import INCARNATION_KEY, VersionedValue
from draftmark.coordinator.incarnations import commit_upgrade
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.coordinator.records import UNCOPIED_KEYS_KEY
from draftmark.coordinator.table_records import DELETIONS_PREFIX
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest import splitting, writer
from draftmark.ingest.lost_pieces import BatchIdentity
from draftmark.ingest.messages import WRITE, WriteRequest
from draftmark.node import recovered_shards
from draftmark.replication.client import ShardClient
from draftmark.replication.earlier_overrides import record_earlier_overrides
from draftmark.replication.lost_keys import accept_duplicates, list_lost_keys
from draftmark.replication.override import force_recovery
from draftmark.storage import shard_state
from draftmark.storage.commands import Piece, PurgeRows, encode_entry
from tests.views.harness import TIMEOUT_S, run_scenario, wait_for_row_count, wait_until
from tests.views.test_successors import count_exactly, open_sql_runner


async def wait_for_complete_view(cluster):
    async def is_complete():
        return not (await cluster.views.acquire_current_view(TIMEOUT_S)).lagging_shards

    await wait_until(is_complete)


@contextlib.asynccontextmanager
async def lose_changes(cluster, shard_ids):
    """Recover `shard_ids` from a node that is down during the body."""
    client = ShardClient(cluster.context)

    async def is_replicated():
        return not await client.count_under_replicated_shards()

    await wait_until(is_replicated)
    await wait_for_complete_view(cluster)
    await cluster.stop_nodes("node-2")
    await wait_for_complete_view(cluster)
    yield client
    for shard_id in shard_ids:
        await force_recovery(cluster.coordinator, shard_id, "node-2")
    cluster.start_node("node-2")


@pytest.mark.parametrize(("deletion_count", "is_purged_first"), [(1, True), (4, False)])
def test_missed_deletions_stay_in_effect(tmp_path, monkeypatch, deletion_count, is_purged_first):
    monkeypatch.setattr(deletions, "MAX_DELETION_RECORD_COUNT", 2)
    monkeypatch.setattr(deletions, "PRUNE_INTERVAL_S", 0.1, raising=False)

    async def scenario(cluster):
        async def are_records_pruned():
            return sum(key[-1].isdigit() for key in await cluster.coordinator.list_keys(DELETIONS_PREFIX)) <= 2

        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 1000)
        async with open_sql_runner(cluster) as run_sql:
            async with lose_changes(cluster, [0]) as client:
                for low, high in itertools.pairwise([*range(deletion_count), 1000]):
                    await wait_until(partial(run_sql, f"DELETE FROM events WHERE cost > {low} AND cost <= {high}"))
                if is_purged_first:
                    await cluster.stop_nodes("node-0", "node-1")
            if is_purged_first:
                purge = memoryview(encode_entry([PurgeRows(schema.table_id, deletion_count)]))
                await client.call_primary(0, WRITE, WriteRequest(0, purge), TIMEOUT_S)
                cluster.start_node("node-0")
                cluster.start_node("node-1")
            await cluster.insert_rows(schema, 5)
            await wait_for_complete_view(cluster)
            assert await count_exactly(run_sql) == 5
            await wait_for_row_count(cluster.views, schema, 5)
        await wait_until(are_records_pruned)

    run_scenario(tmp_path, scenario)


def test_deletions_stay_in_effect_on_a_restored_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(deletions, "MAX_DELETION_RECORD_COUNT", 2)
    monkeypatch.setattr(deletions, "PRUNE_INTERVAL_S", 0.1)

    async def scenario(cluster):
        async def is_first_record_pruned():
            return not await cluster.coordinator.read_entry(deletions.get_deletion_key(schema.table_id, 1))

        schema, path = await cluster.create_table(), cluster.directory / "node-2"
        await cluster.insert_rows(schema, 1000)
        await wait_for_row_count(cluster.views, schema, 1000)
        async with open_sql_runner(cluster) as run_sql:
            async with lose_changes(cluster, []):
                snapshot_path = shutil.copytree(path, cluster.directory / "snapshot")
                for low, high in itertools.pairwise([0, 1, 2, 1000]):
                    await wait_until(partial(run_sql, f"DELETE FROM events WHERE cost > {low} AND cost <= {high}"))
            await wait_until(is_first_record_pruned)
            async with lose_changes(cluster, [0]):
                shutil.rmtree(path)
                snapshot_path.rename(path)
            await cluster.insert_rows(schema, 5)
            await wait_for_complete_view(cluster)
            row_count = await count_exactly(run_sql)
        assert row_count == 5

    run_scenario(tmp_path, scenario)


def test_deletion_record_of_format_version_1_is_found():
    async def read_record():
        coordinator = MemoryCoordinator()
        await coordinator.commit_transaction({}, {DELETIONS_PREFIX + "table/7": b"entry"})
        return await deletions.read_deletion_record(coordinator, "table", 207)

    assert asyncio.run(read_record()).value == b"entry"


def build_rows(schema):
    return pa.table([pa.array(map(str, range(999))).dictionary_encode(), [1.0] * 999], schema=schema.to_arrow())


async def write_keyed_batch(cluster, schema, key):
    return await wait_until(lambda: cluster._writer.write_batch(schema, build_rows(schema), key))


async def create_table_with_home(cluster, monkeypatch, home_shard_id):
    schema, locate_home = await cluster.create_table(), cluster._writer._locate_home
    await cluster.insert_rows(schema, 1)
    monkeypatch.setattr(cluster._writer, "_locate_home", lambda *each: (locate_home(*each)[0], home_shard_id))
    return schema


@pytest.mark.parametrize("is_record_lost", [False, True])
def test_retry_of_a_partly_lost_batch_stores_its_lost_rows(tmp_path, monkeypatch, is_record_lost):
    async def scenario(cluster):
        async def write_batch(key):
            return await write_keyed_batch(cluster, schema, key)

        schema = await create_table_with_home(cluster, monkeypatch, 0 if is_record_lost else 1)
        async with lose_changes(cluster, [0]):
            for key in ("key", "permanent:key", "permanent:stream:key"):
                await write_batch(key)
        await wait_for_complete_view(cluster)
        async with open_sql_runner(cluster) as run_sql:
            row_count = await count_exactly(run_sql)
            assert 1 < row_count < 2998
            for key in ("key", "permanent:key") * 2:
                await write_batch(key)
            await write_batch("permanent:stream:key")
            assert await write_batch("new") == await write_batch("new")
            assert await count_exactly(run_sql) == 1 + 3 * 999 + (row_count - 1) // 3
            await wait_until(partial(run_sql, "TRUNCATE events"))
            schema = cluster.context.topology.tables["events"]
            await write_batch("permanent:key")
            assert await count_exactly(run_sql) == 999

    run_scenario(tmp_path, scenario)


def test_unfinished_stream_batch_whose_record_is_lost_is_completed(tmp_path, monkeypatch):
    def interrupt_batch(*_):
        raise InterruptedError

    async def scenario(cluster):
        schema = await create_table_with_home(cluster, monkeypatch, 0)
        async with lose_changes(cluster, [0]):
            with monkeypatch.context() as patch, pytest.raises(InterruptedError):
                patch.setattr(writer, "FinishBatch", interrupt_batch)
                await write_keyed_batch(cluster, schema, "permanent:stream:key")
        await write_keyed_batch(cluster, schema, "permanent:stream:key")
        await wait_for_complete_view(cluster)
        async with open_sql_runner(cluster) as run_sql:
            assert await count_exactly(run_sql) == 1000

    run_scenario(tmp_path, scenario)


def test_late_retry_of_a_stream_batch_whose_record_is_lost_stores_no_row_twice(tmp_path, monkeypatch):
    async def scenario(cluster):
        schema = await create_table_with_home(cluster, monkeypatch, 0)
        async with lose_changes(cluster, [0]):
            await write_keyed_batch(cluster, schema, "permanent:stream:key")
        await wait_for_complete_view(cluster)
        async with open_sql_runner(cluster) as run_sql:
            row_count = await count_exactly(run_sql)
            await write_keyed_batch(cluster, schema, "permanent:stream:key")
            final_row_count = await count_exactly(run_sql)
        assert final_row_count in (row_count, 1000)

    def find_key_after_retention(state, command, find_archived_key):
        age_us = state.age_us + shard_state.BATCH_RETENTION_US
        state.stored_keys = {key: each for key, each in state.stored_keys.items() if each.expiry_age_us > age_us}
        return find_key(state, command, lambda key, _: find_archived_key(key, age_us))

    find_key = shard_state.ShardState._find_stored_key
    monkeypatch.setattr(shard_state.ShardState, "_find_stored_key", find_key_after_retention)
    run_scenario(tmp_path, scenario)


async def write_batches_as_version_0_3(cluster, monkeypatch, schema, keys):
    """Its pieces have no keys, and random ids. The batches of keys that end with "open" stay unfinished."""

    def interrupt_batch(*_):
        raise InterruptedError

    for key in keys:
        with monkeypatch.context() as patch, contextlib.suppress(InterruptedError):
            patch.setattr(BatchIdentity, "assign_batch_id", lambda _, routing: routing)
            patch.setattr(splitting, "Piece", lambda *fields: Piece(*fields[:3]))
            if key.endswith("open"):
                patch.setattr(writer, "FinishBatch", interrupt_batch)
            await write_keyed_batch(cluster, schema, key)


async def begin_key_migration(cluster):
    incarnation = await cluster.coordinator.read_entry(INCARNATION_KEY)
    incarnation = VersionedValue(incarnation.value[:-2], incarnation.revision)
    await record_earlier_overrides(cluster.coordinator, incarnation)
    await commit_upgrade(cluster.coordinator, incarnation)


@pytest.mark.parametrize("is_record_lost", [False, True])
def test_retry_of_a_batch_of_version_0_3_stores_no_row_twice(tmp_path, monkeypatch, is_record_lost):
    async def scenario(cluster):
        async def has_copied_keys():
            return not await cluster.coordinator.read_entry(UNCOPIED_KEYS_KEY)

        schema, keys = await create_table_with_home(cluster, monkeypatch, 0), ["key", "permanent:key"]
        keys += ["open", "permanent:stream:open"]
        if not is_record_lost:
            await write_batches_as_version_0_3(cluster, monkeypatch, schema, keys[2:])
        async with lose_changes(cluster, [0]):
            await write_batches_as_version_0_3(cluster, monkeypatch, schema, keys if is_record_lost else keys[:2])
            await begin_key_migration(cluster)
            await wait_until(has_copied_keys)
        await wait_for_complete_view(cluster)
        async with open_sql_runner(cluster) as run_sql:
            row_count = await count_exactly(run_sql)
            refused_keys = []
            for key in [*keys, "new"]:
                try:
                    await write_keyed_batch(cluster, schema, key)
                except DraftmarkError as error:
                    assert error.code == ErrorCode.ALREADY_EXISTS and "recovery of shard-0" in error.message
                    refused_keys.append(key)
            final_row_count = await count_exactly(run_sql)
        assert (refused_keys, final_row_count) == (keys if is_record_lost else keys[:2], row_count + 999)

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("is_recovered_by_version_0_3", [False, True])
def test_unknown_key_is_refused_if_an_override_precedes_the_copying_of_keys(
    tmp_path, monkeypatch, is_recovered_by_version_0_3
):
    async def do_nothing(*_):
        pass

    async def scenario(cluster):
        schema = await create_table_with_home(cluster, monkeypatch, 0)
        new_schema = await cluster.create_table("new", has_complete_keys=True)
        keys = ["key", "permanent:key", "open", "permanent:stream:open"]
        async with lose_changes(cluster, [0]):
            await write_batches_as_version_0_3(cluster, monkeypatch, schema, keys)
            if not is_recovered_by_version_0_3:
                await cluster.coordinator.commit_transaction({}, {UNCOPIED_KEYS_KEY: b"0"})
        if is_recovered_by_version_0_3:
            await cluster.insert_rows(schema, 1)
            await begin_key_migration(cluster)
        await wait_until(partial(asyncio.to_thread, list_lost_keys, cluster.context.topology))
        await wait_for_complete_view(cluster)
        async with open_sql_runner(cluster) as run_sql:
            row_count = await count_exactly(run_sql)
            for key in (*keys, "new"):
                with pytest.raises(DraftmarkError, match=r"whether .* is new.*cluster accept-duplicates") as refusal:
                    await write_keyed_batch(cluster, schema, key)
                assert not refusal.value.retryable
            await write_keyed_batch(cluster, new_schema, "new")
            assert await accept_duplicates(cluster.context.topology) == ["events"]
            await write_keyed_batch(cluster, schema, "new")
            assert await count_exactly(run_sql) == row_count + 999

    if is_recovered_by_version_0_3:
        monkeypatch.setattr(recovered_shards, "record_lost_ticks", do_nothing)
    run_scenario(tmp_path, scenario)
