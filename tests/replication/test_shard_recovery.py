"""Which sources `recover-shard` accepts, and how a wrong choice is corrected."""

import dataclasses
import shutil

import pytest
from msgspec.structs import replace

from draftmark.cluster.rebuild import SKIPPED_EPOCH_COUNT
from draftmark.cluster.shard_recovery import recover_shard
from draftmark.controller import deletions
from draftmark.coordinator.base import INCARNATION_KEY
from draftmark.coordinator.context import open_context
from draftmark.coordinator.records import encode_record, get_table_key
from draftmark.errors import DraftmarkError
from draftmark.ingest.messages import WRITE, WriteRequest
from draftmark.node.data_directory import DataDirectory
from draftmark.sql.aggregation import And
from draftmark.storage.commands import AddTombstone, encode_entry
from tests.replication.local_cluster import SCHEMA, wait_until, with_cluster
from tests.replication.test_replica_host import flip_byte, list_store_files, wait_for_problems, write_epoch_record


async def stop_and_erase_nodes(cluster, erased_ids):
    await cluster.create_shard("abc")
    await cluster.write_rows()
    await cluster.verify_replicas()
    logs = [host._replicas[0].state.log for host in cluster.hosts.values()]
    await wait_until(lambda: all(log.durable_index == log.last_index for log in logs))
    await cluster.stop_nodes(*"abc")
    for node_id in erased_ids:
        shutil.rmtree(cluster.directory / node_id)


async def expect_refusal(cluster, node_id, reason):
    with pytest.raises(DraftmarkError, match=reason):
        await recover_shard(cluster.context, 0, node_id)


@with_cluster
async def test_shard_with_a_quorum_is_refused(cluster):
    await cluster.create_shard("abc")
    await cluster.stop_nodes("c")
    await cluster.write_rows()
    for node_id in "abc":
        await expect_refusal(cluster, node_id, "has a quorum")


@with_cluster
async def test_running_voters_that_do_not_answer_the_command_are_not_overridden(cluster):
    await cluster.create_shard("abc")
    await cluster.stop_nodes("c")
    async with open_context(
        dataclasses.replace(cluster.context.config, secret="other"), cluster.coordinator
    ) as context:
        with pytest.raises(DraftmarkError, match="running, but do not answer"):
            await recover_shard(context, 0, "c")


@with_cluster
async def test_dead_or_empty_source_is_refused(cluster):
    await stop_and_erase_nodes(cluster, "bc")
    await cluster.start_nodes("b")
    await expect_refusal(cluster, "b", "empty; first start a and c")
    await cluster.start_nodes("a")
    await expect_refusal(cluster, "b", "a has a more complete copy")
    await expect_refusal(cluster, "c", "does not answer; start it, or recover from a")
    await recover_shard(cluster.context, 0, "a")
    await cluster.start_nodes("c")
    await cluster.verify_replicas()


@with_cluster
async def test_source_that_is_behind_is_refused(cluster):
    await cluster.create_shard("abc")
    await cluster.stop_nodes("c")
    await cluster.write_rows()
    await cluster.stop_nodes("a", "b")
    await cluster.start_nodes("b", "c")
    await expect_refusal(cluster, "c", "b has a more complete copy")


@pytest.mark.parametrize("later_row_count", [0, 100, 2000])
@with_cluster
async def test_damaged_source_is_accepted_only_if_it_keeps_more_rows(cluster, later_row_count):
    await cluster.create_shard("abc")
    await cluster.write_rows(1000)
    await cluster.verify_replicas()
    await cluster.hosts["b"]._replicas[0].refresh_checkpoint()
    log = cluster.hosts["c"]._replicas[0].state.log
    await wait_until(lambda: log.durable_index == log.last_index)
    await cluster.stop_nodes("c")
    await (cluster.write_rows(later_row_count) if later_row_count else cluster.close_tick())
    await cluster.stop_nodes("a", "b")
    flip_byte(list_store_files(cluster.directory / "b")[0], 100)
    await cluster.start_nodes("b", "c")
    if later_row_count > 1000:
        await recover_shard(cluster.context, 0, "b")
        del cluster.acknowledged_values[0]
    else:
        await expect_refusal(cluster, "b", "no more rows than c")
        await recover_shard(cluster.context, 0, "c")
        del cluster.acknowledged_values[1:]
    await cluster.start_nodes("a")
    await cluster.verify_replicas()


@pytest.mark.parametrize("is_follower_restarted", [False, True])
@with_cluster
async def test_no_replica_replays_the_rows_of_a_file_that_the_source_has_lost(cluster, is_follower_restarted):
    await cluster.create_shard("abc")
    await cluster.write_rows()
    await cluster.verify_replicas()
    await cluster.hosts["a"]._replicas[0].refresh_checkpoint()
    await cluster.stop_nodes(*"abc")
    await stop_and_erase_nodes(cluster, "c")
    flip_byte(list_store_files(cluster.directory / "a")[0], 100)
    del cluster.acknowledged_values[0]
    await recover_shard(cluster.context, 0, "a")
    await cluster.start_nodes("a")
    await cluster.write_rows()
    await cluster.stop_nodes("a")
    if is_follower_restarted:
        await cluster.start_nodes("b")
        await cluster.stop_nodes("b")
    await cluster.start_nodes(*"abc")
    await cluster.verify_replicas()


@pytest.mark.parametrize(("has_deletion", "is_archived"), [(False, False), (True, False), (False, True)])
@with_cluster
async def test_source_is_refused_if_it_lacks_an_unrecorded_deletion(cluster, monkeypatch, has_deletion, is_archived):
    await cluster.create_shard("abc")
    await cluster.write_rows()
    tick = await cluster.close_tick()
    for number in (1, 2):
        schema = replace(SCHEMA, deletion_count=number)
        entry = encode_entry([AddTombstone(schema, 0, tick, And())])
        writes = {deletions.get_deletion_key(SCHEMA.table_id, number): entry}
        await cluster.coordinator.commit_transaction({}, writes | {get_table_key(SCHEMA.name): encode_record(schema)})
        if has_deletion and number == 1:
            await cluster.client.call_primary(0, WRITE, WriteRequest(0, entry), 60.0)
    if not is_archived:
        monkeypatch.setattr(deletions, "MAX_ARCHIVE_BYTES", 0)
    await deletions.archive_records(cluster.coordinator, SCHEMA.table_id, 1)
    await cluster.stop_nodes(*"abc")
    await stop_and_erase_nodes(cluster, "bc")
    if not is_archived:
        await expect_refusal(cluster, "a", "is stopped, and may lack deletions")
    await cluster.start_nodes("a")
    if is_refused := not (has_deletion or is_archived):
        await expect_refusal(cluster, "a", 'lacks deletions .* 1 of table "numbers"')
    await recover_shard(cluster.context, 0, "a", accepts_deleted_rows=is_refused)


@pytest.mark.parametrize("is_source_started", [False, True])
@with_cluster
async def test_override_from_a_stopped_empty_source_can_be_corrected(cluster, is_source_started):
    await stop_and_erase_nodes(cluster, "bc")
    await recover_shard(cluster.context, 0, "b")
    await cluster.start_nodes(*"abc" if is_source_started else "ac")
    await wait_for_problems(cluster, "damaged_replica", is_source_started)
    await expect_refusal(cluster, "c", "a has a more complete copy")
    await recover_shard(cluster.context, 0, "a")
    await cluster.start_nodes(*set("abc") - cluster.hosts.keys())
    await cluster.verify_replicas()


@with_cluster
async def test_shard_restarts_empty_if_every_copy_is_lost(cluster):
    await stop_and_erase_nodes(cluster, "abc")
    cluster.acknowledged_values.clear()
    await cluster.start_nodes(*"abc")
    await recover_shard(cluster.context, 0, "b")
    await cluster.write_rows()
    await cluster.verify_replicas()


async def rebuild_coordinator(cluster, record):
    incarnation = (await cluster.coordinator.read_entry(INCARNATION_KEY)).value
    await cluster.coordinator.commit_transaction({}, {INCARNATION_KEY: incarnation.replace(b"/0/", b"/1/")})
    await write_epoch_record(cluster, record)


@with_cluster
async def test_source_repeats_an_override_that_a_rebuild_without_it_has_lost(cluster):
    await stop_and_erase_nodes(cluster, "")
    await cluster.context.topology.refresh()
    record = cluster.record
    await cluster.start_nodes("c")
    await recover_shard(cluster.context, 0, "c")
    await cluster.write_rows()
    await cluster.stop_nodes("c")
    await rebuild_coordinator(cluster, replace(record, epoch=record.epoch + SKIPPED_EPOCH_COUNT))
    await cluster.start_nodes(*"abc")
    await cluster.verify_replicas()


@with_cluster
async def test_source_completes_an_override_that_a_rebuild_without_it_has_restored_as_pending(cluster):
    await stop_and_erase_nodes(cluster, "")
    await recover_shard(cluster.context, 0, "c")
    await cluster.context.topology.refresh()
    record = cluster.record
    await cluster.start_nodes("c")
    await cluster.write_rows()
    await cluster.stop_nodes("c")
    await rebuild_coordinator(cluster, record)
    await cluster.start_nodes(*"abc")
    await cluster.verify_replicas()


@with_cluster
async def test_voters_keep_their_records_if_a_rebuild_has_lost_an_override_that_none_can_repeat(cluster):
    await stop_and_erase_nodes(cluster, "")
    await cluster.context.topology.refresh()
    record = cluster.record
    await recover_shard(cluster.context, 0, "c")
    await cluster.create_shard("cde")
    await cluster.stop_nodes(*"cde")
    await rebuild_coordinator(cluster, replace(record, epoch=record.epoch + SKIPPED_EPOCH_COUNT))
    for node_id in "cde":
        directory = DataDirectory(cluster.directory / node_id)
        expected = directory.shard_records_path.read_bytes()
        with pytest.raises(DraftmarkError, match="rebuild the coordinator again"):
            await cluster.start_nodes(node_id)
        assert directory.shard_records_path.read_bytes() == expected
