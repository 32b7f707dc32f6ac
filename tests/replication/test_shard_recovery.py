"""Which sources `recover-shard` accepts, and how a wrong choice is corrected."""

import shutil

import pytest
from msgspec.structs import replace

from draftmark.cluster.rebuild import SKIPPED_EPOCH_COUNT
from draftmark.cluster.shard_recovery import recover_shard
from draftmark.coordinator.base import INCARNATION_KEY
from draftmark.errors import DraftmarkError
from draftmark.node.data_directory import DataDirectory
from tests.replication.local_cluster import wait_until, with_cluster
from tests.replication.test_replica_host import wait_for_problems, write_epoch_record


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
