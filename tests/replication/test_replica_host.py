"""Replica hosts on real disks: restarts, damaged directories, snapshots, disk errors and the operator override."""

import asyncio
import errno
import logging
import os
import shutil
import threading
from pathlib import Path

import pytest
from msgspec.structs import replace

from draftmark.coordinator.base import MemberHealth
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.coordinator.records import TICK_KEY, encode_record, get_epoch_key
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.messages import CLOSE_TICK, CloseTickRequest
from draftmark.node import hosted_replica, replica_host, snapshots
from draftmark.node.data_directory import ReplicaDirectory, ReplicaMarker
from draftmark.replication import settings
from draftmark.replication.messages import Commit
from draftmark.replication.override import force_recovery
from draftmark.replication.survey import survey_nodes
from draftmark.storage import checkpoints, wal
from draftmark.storage.data_files import DataFile
from draftmark.storage.shard_state import MAX_TICK
from draftmark.storage.shard_store import ShardStore
from draftmark.storage.wal_segment import SegmentWriter, WalRecord
from tests.replication.local_cluster import wait_until, with_cluster


@pytest.fixture(autouse=True)
def use_small_limits(monkeypatch, caplog):
    caplog.set_level(logging.INFO)
    monkeypatch.setattr(wal, "MAX_SEGMENT_BYTES", 20_000)
    monkeypatch.setattr(hosted_replica, "CHECKPOINT_BYTES", 50_000)
    monkeypatch.setattr(replica_host, "_CLEANUP_INTERVAL_S", 0.1)
    monkeypatch.setattr(snapshots, "CHUNK_BYTES", 10_000)
    monkeypatch.setattr(settings, "REMOVAL_DELAY_S", 0.2)


async def write_batches(cluster, batch_count: int) -> None:
    for _ in range(batch_count):
        await cluster.write_rows()


def list_segments(directory: Path) -> list[Path]:
    return sorted((directory / "wal").glob("*.wal"))


def list_store_files(directory: Path) -> list[Path]:
    return sorted((directory / "shards/0/store").glob("*.segment"))


def flip_byte(path: Path, offset: int) -> None:
    data = bytearray(path.read_bytes())
    data[offset] ^= 0xFF
    path.write_bytes(data)


async def fill_and_compact(cluster) -> None:
    await write_batches(cluster, 20)
    for node_id in cluster.hosts:
        await wait_until(lambda node_id=node_id: int(list_segments(cluster.directory / node_id)[0].stem) > 3)


DAMAGES = {
    "none": lambda directory, backup: None,
    "empty": lambda directory, backup: shutil.rmtree(directory),
    "old": lambda directory, backup: (shutil.rmtree(directory), shutil.copytree(backup, directory)),
    "corrupt log": lambda directory, backup: [flip_byte(path, 10) for path in list_segments(directory)],
    "missing log": lambda directory, backup: shutil.rmtree(directory / "wal"),
    "corrupt store": lambda directory, backup: flip_byte(list_store_files(directory)[0], 100),
    "missing store": lambda directory, backup: shutil.rmtree(directory / "shards/0/store"),
}


@pytest.mark.parametrize("damage_name", DAMAGES)
@with_cluster
async def test_restart_of_all_nodes_repairs_one_damaged_directory(cluster, damage_name):
    await cluster.create_shard("abc")
    await cluster.write_rows()
    backup = shutil.copytree(cluster.directory / "a", cluster.directory / "backup")
    await fill_and_compact(cluster)
    await cluster.stop_nodes(*"abc")
    DAMAGES[damage_name](cluster.directory / "a", backup)
    await cluster.start_nodes(*"abc")
    await cluster.write_rows()
    await cluster.verify_replicas()


@with_cluster
async def test_dead_follower_does_not_retain_the_log(cluster, monkeypatch, caplog):
    monkeypatch.setattr(replica_host, "MAX_WAL_BYTES", 200_000)
    await cluster.create_shard("abc")
    await cluster.stop_nodes("c")
    assert (await survey_nodes(cluster.context)).list_under_replicated_shards(cluster.context.topology) == [0]
    await write_batches(cluster, 60)
    await wait_until(lambda: len(list_segments(cluster.directory / "a")) <= 10)
    await cluster.start_nodes("c")
    await cluster.verify_replicas()
    assert "installed a snapshot" in caplog.text


@with_cluster
async def test_catch_up_reads_the_log_off_the_event_loop(cluster, monkeypatch, caplog):
    read, reading_threads = WalRecord.read, {}

    def record_thread(record: WalRecord) -> memoryview:
        if record.payload is None:
            reading_threads.setdefault(threading.current_thread(), []).append(record)
        return read(record)

    await cluster.create_shard("abc")
    await cluster.stop_nodes("c")
    await write_batches(cluster, 10)
    monkeypatch.setattr(settings, "MAX_APPEND_BYTES", 30_000)
    monkeypatch.setattr(WalRecord, "read", record_thread)
    await cluster.start_nodes("c")
    await cluster.verify_replicas()
    assert reading_threads and threading.current_thread() not in reading_threads
    assert "installed a snapshot" not in caplog.text
    await wait_until(lambda: all(record.payload is None for each in reading_threads.values() for record in each))


@with_cluster
async def test_log_is_retained_while_a_snapshot_is_installed(cluster, monkeypatch, caplog):
    monkeypatch.setattr(replica_host, "MAX_WAL_BYTES", 100_000)
    install_snapshot = ShardStore.install_snapshot

    async def install_under_load(store: ShardStore, staging_directory: Path) -> None:
        await write_batches(cluster, 40)
        await asyncio.sleep(2 * settings.TIMER_INTERVAL_S)
        await install_snapshot(store, staging_directory)

    await cluster.create_shard("a")
    await fill_and_compact(cluster)
    monkeypatch.setattr(ShardStore, "install_snapshot", install_under_load)
    await cluster.set_target("ab")
    await cluster.start_nodes("b")
    await cluster.verify_replicas()
    assert "installed a snapshot" in caplog.text


@with_cluster
async def test_replica_moves_under_load_and_the_old_copy_is_deleted(cluster):
    await cluster.create_shard("abc")
    await fill_and_compact(cluster)
    await cluster.start_nodes("d")
    await cluster.set_target("dbc")
    while (cluster.directory / "a/shards/0").exists():
        await cluster.write_rows(100)
        await asyncio.sleep(0.02)
    await cluster.verify_replicas()
    assert set(cluster.record.members) == set("bcd")
    assert not cluster.hosts["a"].stores


@with_cluster
async def test_damaged_file_on_the_primary_is_repaired_and_blocks_no_other_repair(cluster):
    await cluster.create_shard("abc")
    await fill_and_compact(cluster)
    primary = cluster.record.primary
    follower = next(node_id for node_id in "cb" if node_id != primary)
    await cluster.write_rows(1)
    await cluster.hosts[primary]._replicas[0].refresh_checkpoint()  # Its log now starts after the others' checkpoints.
    await asyncio.sleep(4 * settings.TIMER_INTERVAL_S)
    for path in list_store_files(cluster.directory / primary):
        flip_byte(path, 100)
    await cluster.stop_nodes(follower)
    shutil.rmtree(cluster.directory / follower)
    await cluster.start_nodes(follower)
    await cluster.wait_for_replication()
    with pytest.raises(DraftmarkError, match=r"\.segment"):
        cluster.read_values(primary, await cluster.close_tick())
    assert await cluster.client.count_under_replicated_shards() == 1
    await cluster.verify_replicas()


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EIO])
@with_cluster
async def test_disk_error_stops_the_node_and_loses_nothing(cluster, monkeypatch, error_number):
    await cluster.create_shard("abc")
    await write_batches(cluster, 3)
    primary = cluster.record.primary
    sync, failed_syncs = SegmentWriter.sync, []

    def fail_on_primary(writer: SegmentWriter) -> None:
        if writer.segment.path.is_relative_to(cluster.directory / primary):
            failed_syncs.append(writer)
            raise OSError(error_number, "injected")
        sync(writer)

    monkeypatch.setattr(SegmentWriter, "sync", fail_on_primary)
    await write_batches(cluster, 3)
    with pytest.raises(OSError, match="injected"):
        await cluster.tasks.pop(primary)
    assert len(failed_syncs) == 1
    monkeypatch.setattr(SegmentWriter, "sync", sync)
    await cluster.start_nodes(primary)
    await cluster.verify_replicas()


@pytest.mark.parametrize("is_source_running", [True, False])
@with_cluster
async def test_override_keeps_one_copy_and_discards_the_others(cluster, is_source_running):
    await cluster.create_shard("abc")
    await write_batches(cluster, 2)
    await cluster.verify_replicas()

    async def has_source_synced() -> bool:
        status = (await survey_nodes(cluster.context)).get_replica_statuses().get((0, "c"))
        return status is not None and status.durable_index >= status.commit_index

    await wait_until(has_source_synced)
    await cluster.stop_nodes("c")
    await write_batches(cluster, 10)
    del cluster.acknowledged_values[-10:]
    await cluster.stop_nodes("a", "b")
    if is_source_running:
        await cluster.start_nodes("c")
    await force_recovery(cluster.coordinator, 0, "c")
    if not is_source_running:
        await cluster.start_nodes("c")
    await cluster.write_rows()
    await cluster.start_nodes("a", "b")
    await cluster.verify_replicas()


@with_cluster
async def test_recovered_shard_adds_no_row_to_a_tick_that_it_missed(cluster):
    await cluster.create_shard("abc")
    await cluster.stop_nodes("c")
    published_tick = await cluster.close_tick()
    await cluster.coordinator.commit_transaction({}, {TICK_KEY: encode_record(published_tick)})
    await cluster.stop_nodes("a", "b")
    await force_recovery(cluster.coordinator, 0, "c")
    await cluster.start_nodes("c")
    await cluster.write_rows(10)
    store, tick = cluster.hosts["c"].get_store(0), await cluster.close_tick()
    assert not store.count_rows(0, published_tick)
    assert list(store.count_rows(published_tick, tick).values()) == [10]


@with_cluster
async def test_only_replica_with_a_corrupt_log_waits_for_the_override(cluster):
    await cluster.create_shard("a")
    await cluster.write_rows(10)
    offset = list_segments(cluster.directory / "a")[-1].stat().st_size
    await cluster.write_rows(10)
    cluster.acknowledged_values.pop()
    await cluster.stop_nodes("a")
    flip_byte(list_segments(cluster.directory / "a")[-1], offset + 50)
    for _ in range(2):  # The second start finds a repaired log, and must still know of the loss.
        await cluster.stop_nodes(*cluster.tasks)
        await cluster.start_nodes("a")
        with pytest.raises(DraftmarkError, match="did not answer"):
            await cluster.write_rows(timeout_s=0.8)
    with pytest.raises(DraftmarkError, match="not among"):
        await force_recovery(cluster.coordinator, 0, "b")
    await force_recovery(cluster.coordinator, 0, "a")
    await cluster.verify_replicas()


@with_cluster
async def test_coordinator_with_an_earlier_epoch_is_refused(cluster):
    await cluster.create_shard("a")
    await cluster.stop_nodes("a")
    await cluster.coordinator.commit_transaction({}, {get_epoch_key(0): None})
    with pytest.raises(DraftmarkError, match="coordinator is at epoch 0"):
        await cluster.run_node("a", cluster.directory / "a")


@with_cluster
async def test_directory_is_refused_to_a_second_process_another_node_and_another_cluster(cluster):
    await cluster.create_shard("a")
    with pytest.raises(DraftmarkError, match="in use by another process"):
        await cluster.run_node("a", cluster.directory / "a")
    with pytest.raises(DraftmarkError) as refusal:
        await cluster.hosts["a"].propose(0, b"")
    assert refusal.value.code == ErrorCode.LIMIT_EXCEEDED
    await cluster.stop_nodes("a")
    with pytest.raises(DraftmarkError, match=r"belongs to .*node_id='a'"):
        await cluster.run_node("b", cluster.directory / "a")
    cluster.coordinator = MemoryCoordinator()
    with pytest.raises(DraftmarkError, match="belongs to"):
        await cluster.run_node("a", cluster.directory / "a")


async def list_problems(cluster, kind: str) -> list[str]:
    problems = (await survey_nodes(cluster.context)).list_problems(MemberHealth())
    return [problem.message for problem in problems if problem.kind == kind]


async def wait_for_problems(cluster, kind: str, expected_count: int) -> None:
    async def has_problems() -> bool:
        return len(await list_problems(cluster, kind)) == expected_count

    await wait_until(has_problems)


async def write_epoch_record(cluster, record) -> None:
    await cluster.coordinator.commit_transaction({}, {get_epoch_key(0): encode_record(record)})


@with_cluster
async def test_failed_merge_stops_no_node_and_is_reported(cluster, monkeypatch):
    await cluster.create_shard("abc")
    with monkeypatch.context() as patch:
        patch.setattr(checkpoints, "merge_segments", lambda *_: 1 // 0)
        while len(problems := await list_problems(cluster, "failed_rewrite")) < 3:
            await cluster.write_rows(10_000, timeout_s=20)
        assert all('merge of table "numbers" failed: ZeroDivisionError' in problem for problem in problems)
        await cluster.verify_replicas()
    await cluster.write_rows(10_000)
    await wait_for_problems(cluster, "failed_rewrite", 0)


@pytest.mark.parametrize("has_checksum", [True, False])
@with_cluster
async def test_flipped_generation_in_the_marker_keeps_the_only_copy(cluster, has_checksum):
    await cluster.create_shard("a")
    await fill_and_compact(cluster)
    await cluster.stop_nodes("a")
    path = cluster.directory / "a/shards/0/replica.json"
    content = path.read_text() if has_checksum else '{"generation":0,"is_intact":true}'
    path.write_text(content.replace('"generation":0', '"generation":1'))
    await cluster.start_nodes("a")
    await force_recovery(cluster.coordinator, 0, "a")
    await cluster.verify_replicas()


@pytest.mark.parametrize("fault", ["before the override", "flipped generation", "generation above the epoch"])
@with_cluster
async def test_coordinator_with_another_generation_is_refused_and_deletes_nothing(cluster, fault):
    await cluster.create_shard("abc")
    wrong_record = cluster.record
    if fault == "before the override":
        await force_recovery(cluster.coordinator, 0, "a")
        await wait_until(lambda: cluster.record.generation and len(cluster.record.members) == 3)
    await fill_and_compact(cluster)
    await cluster.stop_nodes(*"abc")
    await cluster.context.topology.refresh()
    record = cluster.record
    if fault != "before the override":
        wrong_record = replace(record, generation=1 if fault == "flipped generation" else 64)
    await write_epoch_record(cluster, wrong_record)
    for node_id in "abc":
        with pytest.raises(DraftmarkError, match="from an earlier state"):
            await cluster.start_nodes(node_id)
    await write_epoch_record(cluster, record)
    await cluster.start_nodes(*"abc")
    await cluster.verify_replicas()


@with_cluster
async def test_copy_and_its_log_outlast_an_override_whose_source_never_takes_over(cluster):
    await cluster.create_shard("ab")
    await fill_and_compact(cluster)
    await cluster.stop_nodes("b")
    await force_recovery(cluster.coordinator, 0, "b")
    await wait_until(lambda: not cluster.hosts["a"].stores)
    await asyncio.sleep(3 * replica_host._CLEANUP_INTERVAL_S)
    await cluster.stop_nodes("a")
    await cluster.start_nodes("a")
    epoch, version = cluster.record.epoch + 1, cluster.record.version + 1
    await write_epoch_record(
        cluster, replace(cluster.record, epoch=epoch, generation=epoch, primary="a", members=("a",), version=version)
    )
    await cluster.start_nodes("b")
    await cluster.verify_replicas()
    assert list(cluster.directory.glob(f"b/shards/0/superseded-{epoch}/*.segment"))


@with_cluster
async def test_superseded_store_outlasts_the_removal_of_its_replica(cluster):
    await cluster.create_shard("ab")
    await fill_and_compact(cluster)
    await cluster.stop_nodes("b")
    await force_recovery(cluster.coordinator, 0, "a")
    await cluster.set_target("a")
    await wait_until(lambda: cluster.record.epoch > cluster.record.generation > 0)
    await cluster.start_nodes("b")
    await wait_until(lambda: not (cluster.directory / "b/shards/0").exists())
    assert list(cluster.directory.glob("b/shards/0.superseded-*/*.segment"))


@with_cluster
async def test_replica_that_the_coordinator_omits_stays_while_no_voter_has_its_rows(cluster):
    await cluster.create_shard("a")
    await fill_and_compact(cluster)
    await cluster.stop_nodes("a")
    await cluster.set_target("b")
    await write_epoch_record(cluster, replace(cluster.record, members=("b",)))
    await cluster.start_nodes("a", "b")
    await asyncio.sleep(10 * settings.REMOVAL_DELAY_S)
    assert list_store_files(cluster.directory / "a")


@pytest.mark.parametrize("is_restarted", [False, True])
@with_cluster
async def test_read_errors_on_every_replica_discard_no_store(cluster, monkeypatch, is_restarted):
    def fail_read(*_):
        raise OSError(errno.EIO, "injected")

    await cluster.create_shard("abc")
    await fill_and_compact(cluster)
    tick = await cluster.close_tick()
    await cluster.verify_replicas()
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", fail_read)
        for node_id in "abc":
            with pytest.raises(DraftmarkError, match="injected"):
                cluster.read_values(node_id, tick)
        if is_restarted:
            await cluster.stop_nodes(*"abc")
            await cluster.start_nodes(*"abc")
        await asyncio.sleep(20 * replica_host._CLEANUP_INTERVAL_S)
        assert not list(cluster.directory.rglob("corrupt"))
        await wait_for_problems(cluster, "damaged_replica", 3)
    await cluster.write_rows()
    await cluster.verify_replicas()


@pytest.mark.parametrize("is_persistent", [False, True])
@with_cluster
async def test_read_errors_on_two_replicas_discard_one_store_at_a_time(cluster, monkeypatch, is_persistent):
    async def fail_download(*_):
        raise DraftmarkError(ErrorCode.UNAVAILABLE, "injected")

    def read_ranges(file, ranges):
        if file.path in unreadable_paths:
            raise file._create_error("injected", is_read_error=True)
        return read_intact_ranges(file, ranges)

    await cluster.create_shard("abc")
    await fill_and_compact(cluster)
    tick = await cluster.close_tick()
    await cluster.verify_replicas()
    unreadable_paths = {path for node_id in "ab" for path in list_store_files(cluster.directory / node_id)}
    read_intact_ranges = DataFile.read_ranges
    monkeypatch.setattr(DataFile, "read_ranges", read_ranges)
    with monkeypatch.context() as patch:
        patch.setattr(hosted_replica, "download_snapshot", fail_download)
        for node_id in "ab":
            with pytest.raises(DraftmarkError, match="injected"):
                cluster.read_values(node_id, tick)
        await wait_until(lambda: list(cluster.directory.glob("*/shards/0/corrupt")))
        await asyncio.sleep(20 * replica_host._CLEANUP_INTERVAL_S)
        assert len(list(cluster.directory.glob("*/shards/0/corrupt"))) == 1
        if not is_persistent:
            await cluster.stop_nodes(*"abc")
    if is_persistent:
        await wait_until(lambda: len(list(cluster.directory.glob("*/shards/0/corrupt"))) == 2)
    else:
        unreadable_paths.clear()
        await cluster.start_nodes(*"abc")
    await cluster.write_rows()
    await cluster.verify_replicas()


def test_damage_is_recorded_although_the_marker_is_misread(tmp_path, monkeypatch):
    (directory := ReplicaDirectory(tmp_path)).write_marker(ReplicaMarker(0, is_intact=True))
    with monkeypatch.context() as patch:
        patch.setattr(ReplicaDirectory, "read_marker", lambda _: None)
        directory.mark_damaged()
    assert directory.read_marker() is None


@with_cluster
async def test_misread_markers_on_every_replica_leave_the_shard_intact(cluster, monkeypatch):
    await cluster.create_shard("abc")
    await fill_and_compact(cluster)
    await cluster.stop_nodes(*"abc")
    with monkeypatch.context() as patch:
        patch.setattr(ReplicaDirectory, "read_marker", lambda _: None)
        await cluster.start_nodes(*"abc")
    await cluster.stop_nodes(*"abc")
    assert all(ReplicaDirectory(cluster.directory / key / "shards/0").read_marker().is_intact for key in "abc")
    await cluster.start_nodes(*"abc")
    await cluster.verify_replicas()


@with_cluster
async def test_only_copy_with_a_damaged_file_exits_and_an_override_loses_only_that_file(cluster):
    await cluster.create_shard("a")
    for file_count in (1, 2):
        previous_paths = list_store_files(cluster.directory / "a")
        await cluster.write_rows(10_000)
        await wait_until(lambda: not cluster.hosts["a"].get_store(0).unflushed_bytes)
        assert len(list_store_files(cluster.directory / "a")) == file_count
    flip_byte(previous_paths[0], 100)
    del cluster.acknowledged_values[0]
    with pytest.raises(DraftmarkError, match="is damaged"):
        cluster.read_values("a", await cluster.close_tick())
    with pytest.raises(DraftmarkError):
        await cluster.client.call_primary(0, CLOSE_TICK, CloseTickRequest(0, 1, 1), 1.0)
    with pytest.raises(DraftmarkError, match="is damaged"):
        await asyncio.wait_for(cluster.tasks.pop("a"), 60)
    await force_recovery(cluster.coordinator, 0, "a")
    await cluster.start_nodes("a")
    await cluster.verify_replicas()
    assert [path.name for path in cluster.directory.glob("a/shards/0/corrupt/*")] == [previous_paths[0].name]


@with_cluster
async def test_followers_learn_of_committed_rows_without_a_message_of_their_own(cluster, monkeypatch):
    await cluster.create_shard("abc")
    await cluster.wait_for_replication()
    primary, commits = cluster.hosts[cluster.record.primary]._replicas[0], []
    send_message = primary.send_message

    def record_message(peer, message):
        if isinstance(message, Commit):
            commits.append(message.commit_index)
        send_message(peer, message)

    monkeypatch.setattr(primary, "send_message", record_message)
    await cluster.write_rows()
    await wait_until(lambda: all(host.get_store(0).count_rows(0, MAX_TICK) for host in cluster.hosts.values()))
    assert not commits
    await cluster.close_tick()
    assert set(commits) == {primary.state.log.last_index}


@pytest.mark.parametrize("is_applied", [True, False])
@with_cluster
async def test_damaged_log_entry_stops_no_node(cluster, monkeypatch, is_applied):
    await cluster.create_shard("abc")
    await cluster.stop_nodes("c")
    await cluster.write_rows()
    node_id = cluster.record.primary if is_applied else min({"a", "b"} - {cluster.record.primary})
    hosted = cluster.hosts[node_id]._replicas[0]
    with monkeypatch.context() as patch:
        if not is_applied:
            patch.setattr(hosted, "_prepare_next_entry", lambda: False)
        await cluster.write_rows()
        await wait_until(lambda: hosted.state.commit_index == hosted.state.log.last_index)
        record = hosted.state.log.get_payload(hosted.state.log.last_index)
        record.evict()
        with record.segment.path.open("r+b") as file:
            os.pwrite(file.fileno(), b"damage", record.offset + 100)
    await cluster.start_nodes("c")
    await cluster.verify_replicas()
    assert not any(task.done() for task in cluster.tasks.values())
