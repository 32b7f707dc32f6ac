"""Copies leave a reserve on each disk, rows stop before ticks do, and a failed write does not end a node."""

import asyncio
import errno
import shutil
from collections import Counter
from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest
from click.testing import CliRunner

from draftmark.cli.main import main
from draftmark.cluster import admin, local
from draftmark.controller import membership, retention
from draftmark.controller.replica_placement import ReplicaPlanner
from draftmark.controller.space_budget import SpaceBudget
from draftmark.coordinator.base import MemberHealth
from draftmark.coordinator.records import NodeRecord
from draftmark.errors import DraftmarkError
from draftmark.ingest import outbox, writer
from draftmark.ingest.messages import WRITE, WriteRequest
from draftmark.node import full_disk, hosted_replica, snapshots
from draftmark.replication.client import ShardClient
from draftmark.replication.survey import survey_nodes
from draftmark.storage import purging
from draftmark.storage.commands import ImportRecords, encode_entry
from draftmark.storage.model_files import ModelFileStore, compute_digest
from draftmark.storage.wal_segment import SegmentWriter
from tests import waiting
from tests.controller.test_replica_placement import converge_placement
from tests.replication.local_cluster import SCHEMA, with_cluster
from tests.views.harness import TIMEOUT_S, run_scenario, wait_for_row_count, wait_until
from tests.views.test_successors import count_exactly, open_sql_runner

MB = 1_000_000
TOTAL_BYTES = 100 * MB


@pytest.fixture
def free_bytes(monkeypatch):
    """Map a directory to the free bytes of a disk of TOTAL_BYTES."""
    disks, get_usage = {}, shutil.disk_usage

    def get_fake_usage(path):
        for directory, free in disks.items():
            if path.is_relative_to(directory):
                return SimpleNamespace(total=TOTAL_BYTES, free=int(free))
        return get_usage(path)

    monkeypatch.setattr(shutil, "disk_usage", get_fake_usage)
    monkeypatch.setattr(membership, "_MIN_SURVEY_INTERVAL_S", 0.2)
    monkeypatch.setattr(full_disk, "POLL_INTERVAL_S", 0.1)
    monkeypatch.setattr(hosted_replica, "NO_SPACE_RETRY_DELAY_S", 0.2)
    return disks


def measure_directory(directory):
    size_bytes = 0
    for path in directory.rglob("*.segment"):
        with suppress(FileNotFoundError):
            size_bytes += path.stat().st_size
    return size_bytes


async def wait_for_problems(context, *expected):
    async def has_problems():
        problems = (await survey_nodes(context)).list_problems(MemberHealth())
        return set(expected) <= {(problem.kind, problem.subject) for problem in problems}

    await wait_until(has_problems)


async def wait_for_replication(cluster):
    async def is_replicated():
        return await ShardClient(cluster.context).count_under_replicated_shards() == 0

    await wait_until(is_replicated)


def build_planner(nodes, replicas, available_ids, free_mb, shard_mb=12):
    def build_report(node_id):
        shard_ids = [key for key, members in replicas.items() if node_id in members]
        statuses = [SimpleNamespace(shard_id=key, stored_bytes=shard_mb * MB, is_intact=True) for key in shard_ids]
        free = free_mb[node_id] * MB
        return SimpleNamespace(replicas=statuses, disk_id=0, disk_free_bytes=free, disk_total_bytes=TOTAL_BYTES)

    reports = {node_id: build_report(node_id) for node_id in available_ids}
    evicted_ids = nodes.keys() - set(available_ids)
    return ReplicaPlanner(nodes, replicas, available_ids, evicted_ids, SpaceBudget(nodes, reports, replicas)), reports


@pytest.mark.parametrize(("nodes_per_host", "expected_move_count"), [(1, 4), (2, 2)])
def test_repair_after_a_zone_loss_plans_only_the_copies_that_fit(nodes_per_host, expected_move_count):
    nodes = {f"n{i}": NodeRecord(f"n{i}", f"h{i // nodes_per_host}", "", zone=f"z{i // 2}") for i in range(6)}
    replicas, _ = converge_placement(nodes, {}, shard_count=12)
    survivors = list(nodes)[:4]
    planner, reports = build_planner(nodes, replicas, survivors, dict.fromkeys(nodes, 28))
    assert len(list(planner.plan_repairs(list(replicas)))) == expected_move_count
    assert len(planner.unplaced_shard_ids) == 12 - expected_move_count
    # The next round has the same survey, and must not spend the same space again.
    space = SpaceBudget(nodes, reports, planner.replicas)
    assert not list(ReplicaPlanner(nodes, planner.replicas, survivors, ["n4", "n5"], space).plan_repairs(replicas))


def test_rebalancing_gives_a_new_node_only_the_replicas_that_fit():
    nodes = {f"n{i}": NodeRecord(f"n{i}", f"h{i}", "") for i in range(5)}
    replicas, _ = converge_placement(dict(list(nodes.items())[:3]), {}, shard_count=6)
    planner, _ = build_planner(nodes, replicas, nodes, dict.fromkeys(nodes, 30) | {"n4": 5})
    assert len(list(planner.plan_rebalancing(list(replicas)))) == 1
    counts = Counter(node_id for members in planner.replicas.values() for node_id in members)
    assert (counts["n3"], counts["n4"]) == (1, 0)


def test_model_file_that_would_use_the_reserve_is_not_written(tmp_path, free_bytes):
    store, content = ModelFileStore(tmp_path, is_durable=False), bytes(MB)
    free_bytes[tmp_path] = 3.5 * MB
    with pytest.raises(OSError, match="do not fit"):
        store.write_file(compute_digest(content), content)
    store.write_file(compute_digest(b"manifest"), b"manifest")
    assert [path.name for path in tmp_path.iterdir()] == [compute_digest(b"manifest")]


@pytest.mark.parametrize("fault", ["too_large", "filled_meanwhile", "failed_write"])
@with_cluster
async def test_snapshot_without_space_is_abandoned_and_copied_later(cluster, monkeypatch, free_bytes, fault):
    async def fetch_and_fail(*arguments):
        if fault == "failed_write":
            raise OSError(errno.ENOSPC, "injected")
        fetched.append(arguments)
        free_bytes[directory] = 8 * MB
        return await fetch_chunk(*arguments)

    async def lacks_space():
        status = (await survey_nodes(cluster.context)).get_replica_statuses().get((0, "d"))
        return status and status.lacks_space and not (directory / "shards/0/staging").exists()

    async def is_compacted():
        return all(host._replicas[0].state.log.base.log_index for host in cluster.hosts.values())

    monkeypatch.setattr(hosted_replica, "CHECKPOINT_BYTES", 50_000)
    await cluster.create_shard("abc")
    for _ in range(3):
        await cluster.write_rows(10_000)
    await wait_until(is_compacted)
    directory, fetch_chunk, fetched = cluster.directory / "d", snapshots._fetch_chunk, []
    free_bytes[directory] = 8 * MB + 50_000 if fault == "too_large" else 50 * MB
    with monkeypatch.context() as patch:
        patch.setattr(snapshots, "_fetch_chunk", fetch_and_fail)
        await cluster.set_target("abd")
        await cluster.start_nodes("d")
        await wait_until(lacks_space)
        await cluster.write_rows()
    assert len(fetched) == (fault == "filled_meanwhile") and not measure_directory(directory)
    free_bytes.clear()
    await cluster.verify_replicas()
    assert "d" in cluster.record.members


@with_cluster
async def test_merge_that_would_use_the_reserve_is_postponed(cluster, monkeypatch, free_bytes):
    monkeypatch.setattr(hosted_replica, "CHECKPOINT_BYTES", 1000)
    free_bytes[cluster.directory] = 5 * MB + 10_000
    await cluster.create_shard("a")
    store = cluster.hosts["a"].get_store(0)
    for _ in range(8):
        await cluster.write_rows()
        await waiting.wait_until(lambda: store.durable_index == store.applied_index)
    assert "do not fit" in store.list_failures()[0]
    await cluster.verify_replicas()


@with_cluster
async def test_rewrite_without_deleted_rows_that_would_use_the_reserve_is_refused(cluster, monkeypatch, free_bytes):
    monkeypatch.setattr(hosted_replica, "CHECKPOINT_BYTES", 1000)
    await cluster.create_shard("a")
    await cluster.write_rows(10_000)
    store = cluster.hosts["a"].get_store(0)
    await waiting.wait_until(lambda: store.durable_index == store.applied_index)
    (segment,), is_live = store._checkpoint.segments[SCHEMA.table_id], np.arange(10_000) % 2 == 0
    free_bytes[cluster.directory] = MB + 10_000
    with pytest.raises(OSError, match="do not fit"):
        purging._rewrite_segment(cluster.directory, SCHEMA, segment, is_live)
    free_bytes[cluster.directory] = MB + 60_000
    assert purging._rewrite_segment(cluster.directory, SCHEMA, segment, is_live).row_count == 5000


@with_cluster
async def test_log_is_kept_for_an_absent_peer_only_above_the_reserve(cluster, monkeypatch, free_bytes):
    monkeypatch.setattr(hosted_replica, "CHECKPOINT_BYTES", 1000)
    await cluster.create_shard("abc")
    await cluster.stop_nodes("c")
    await cluster.write_rows()
    hosted = cluster.hosts[cluster.record.primary]._replicas[0]
    log, last_index = hosted.state.log, hosted.state.log.last_index
    await waiting.wait_until(lambda: hosted.store.durable_index == hosted.store.applied_index)
    hosted.handle_timer()
    assert log.base.log_index < last_index
    free_bytes[cluster.directory] = 4.5 * MB
    hosted.handle_timer()
    assert log.base.log_index == last_index


@pytest.mark.parametrize("statement", ["DROP TABLE events", "TRUNCATE events"])
def test_rows_stop_at_the_second_full_disk_while_ticks_and_drops_continue(tmp_path, monkeypatch, free_bytes, statement):
    async def scenario(cluster):
        schema = await cluster.create_table()
        free_bytes[tmp_path / "node-0"] = 1.5 * MB
        await cluster.insert_rows(schema, 30_000)
        await wait_for_problems(cluster.context, ("disk_full", "node-0"), ("disk_almost_full", "node-0"))
        free_bytes[tmp_path / "node-1"] = 3.5 * MB

        async def is_refused():
            rows = pa.table([pa.array(["a"]).dictionary_encode(), [1.0]], schema=schema.to_arrow())
            try:
                await cluster._writer.write_batch(schema, rows, None)
            except DraftmarkError as error:
                return "is almost full; add disk space" in error.message

        await wait_until(is_refused)

        async def is_complete():
            view = await cluster.views.acquire_current_view(10)
            return view.status == "complete" and view.count_rows(schema) >= 30_000

        await wait_until(is_complete)
        assert measure_directory(tmp_path / "node-1")
        async with open_sql_runner(cluster) as run_sql:
            await wait_until(lambda: run_sql(statement))

        async def is_freed():
            return not measure_directory(tmp_path / "node-1")

        await wait_until(is_freed)
        free_bytes.clear()
        await cluster.insert_rows(await cluster.create_table("other"), 10)
        await wait_for_replication(cluster)

    monkeypatch.setattr(outbox, "COMMAND_TIMEOUT_S", 3.0)
    monkeypatch.setattr(writer, "COMMAND_TIMEOUT_S", 2.0)
    monkeypatch.setattr(retention, "GRACE_PERIOD_S", 0.2)
    monkeypatch.setattr(hosted_replica, "CHECKPOINT_INTERVAL_S", 0.2)
    run_scenario(tmp_path, scenario)


def test_node_outlives_a_failed_write_and_resumes_without_a_restart(tmp_path, monkeypatch, free_bytes):
    def write_or_fail(writer, buffers):
        if any(map(writer.segment.path.is_relative_to, free_bytes)):
            raise OSError(errno.ENOSPC, "No space left on device")
        write_buffers(writer, buffers)

    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 1000)
        free_bytes[tmp_path / "node-0"] = 0
        await cluster.insert_rows(schema, 1000)
        await wait_for_problems(cluster.context, ("disk_full", "node-0"))
        assert not cluster._nodes["node-0"].done()
        free_bytes.clear()
        await wait_for_replication(cluster)
        await cluster.stop_nodes("node-1")
        await cluster.insert_rows(schema, 1000)
        await wait_for_row_count(cluster.views, schema, 3000)

    write_buffers = SegmentWriter._write_buffers
    monkeypatch.setattr(SegmentWriter, "_write_buffers", write_or_fail)
    run_scenario(tmp_path, scenario)


def test_drain_without_space_is_refused_and_a_move_that_does_not_fit_is_cancelled(tmp_path, monkeypatch, free_bytes):
    async def scenario(cluster):
        topology, schema = cluster.context.topology, await cluster.create_table()
        await cluster.insert_rows(schema, 30_000)
        await wait_for_replication(cluster)
        targets = {key: set(shard.replicas) for key, shard in topology.shards.items()}
        free_bytes.update({tmp_path / node_id: 7 * MB for node_id in cluster.node_ids})

        async def has_targets(is_expected):
            return (targets == {key: set(shard.replicas) for key, shard in topology.shards.items()}) == is_expected

        with monkeypatch.context() as patch:  # As if the disks filled after the survey.
            patch.setattr(SpaceBudget, "measure_spare_bytes", lambda *_: TOTAL_BYTES)
            await admin.set_draining(cluster.context, "node-3", True)
            await wait_until(lambda: has_targets(False))
        await wait_until(lambda: has_targets(True))
        with pytest.raises(DraftmarkError, match="no node has the disk space for a new replica of 3 shard"):
            await asyncio.wait_for(admin.drain_node(cluster.context, "node-3", bool), 60)
        await wait_for_problems(cluster.context, ("no_space_for_replicas", "coordinator"))
        with monkeypatch.context() as patch:  # The controller's survey is older than the added space.
            patch.setattr(membership, "SpaceBudget", lambda *_: SpaceBudget(topology.nodes, reports, {}))
            reports, progress = (await survey_nodes(cluster.context)).reports, []
            free_bytes.clear()
            drain = asyncio.create_task(admin.drain_node(cluster.context, "node-3", progress.append))
            await waiting.wait_until(lambda: drain.done() or len(progress) > 1)
        await asyncio.wait_for(drain, TIMEOUT_S)
        assert not admin.count_replicas(topology)["node-3"]

    run_scenario(tmp_path, scenario, node_count=4)


def test_replicas_leave_a_node_that_stays_full(tmp_path, free_bytes):
    async def scenario(cluster):
        await admin.update_settings(cluster.context, {"replica_replacement_delay_s": 0.5})
        await wait_for_replication(cluster)
        free_bytes[tmp_path / "node-3"] = 1.5 * MB
        await cluster.insert_rows(await cluster.create_table(), 30_000)

        async def is_evicted():
            return not admin.count_replicas(cluster.context.topology)["node-3"]

        await wait_until(is_evicted)
        await wait_for_replication(cluster)

    run_scenario(tmp_path, scenario, node_count=4)


@with_cluster
async def test_node_with_little_space_flushes_its_rows_and_deletes_their_log_early(cluster, monkeypatch, free_bytes):
    def has_little_pending():
        try:
            log_bytes = sum(path.stat().st_size for path in (cluster.directory / "a/wal").iterdir())
        except FileNotFoundError:  # The node is deleting a segment.
            return False
        return max(cluster.hosts["a"].get_store(0).unflushed_bytes, log_bytes) < MB

    monkeypatch.setattr(hosted_replica, "CHECKPOINT_INTERVAL_S", 3600)
    free_bytes[cluster.directory] = 10 * MB
    await cluster.create_shard("a")
    await waiting.wait_until(lambda: cluster.hosts["a"]._replicas[0].state.now_s > 1)
    await cluster.write_rows(250_000)
    await waiting.wait_until(has_little_pending)
    await cluster.verify_replicas()


@with_cluster
async def test_restored_batch_records_are_refused_like_rows(cluster, free_bytes):
    await cluster.create_shard("a")
    free_bytes[cluster.directory] = 3.5 * MB
    with pytest.raises(DraftmarkError, match="almost full"):
        await cluster.client.call_primary(0, WRITE, WriteRequest(0, encode_entry([ImportRecords(b"", True)])), 2)


def test_large_deletion_stops_no_follower_at_its_reserve(tmp_path, free_bytes):
    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.acquire_view(await cluster.insert_rows(schema, 100))
        await wait_for_replication(cluster)
        free_bytes.update({tmp_path / node_id: 1.5 * MB for node_id in cluster.node_ids})
        async with open_sql_runner(cluster) as run_sql:
            await run_sql(f"DELETE FROM events WHERE lane <> '{'x' * 5000}'", 30_000)
            assert await count_exactly(run_sql) == 0
        assert not (await survey_nodes(cluster.context)).list_full_nodes()

    run_scenario(tmp_path, scenario)


def test_command_on_a_full_disk_names_the_cause(tmp_path, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(local, "create_secret_file", fail_write)
    result = CliRunner().invoke(main, ["cluster", "up", "--directory", str(tmp_path)])
    assert result.exit_code == 1 and "Error: No space left on device; free disk space" in result.output
