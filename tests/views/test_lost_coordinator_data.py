"""Nodes on one event loop, whose coordinator returns to an earlier state or is rebuilt from their disks."""

import asyncio
import shutil
from contextlib import AsyncExitStack, closing, nullcontext
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest

from draftmark.cluster import admin
from draftmark.cluster.rebuild import rebuild_coordinator
from draftmark.concurrency.tasks import cancel_tasks
from draftmark.controller import deltas, file_audit
from draftmark.controller.clock import CLOCK_KEY, ClockRecord
from draftmark.controller.view import RECOVERY_VIEW_KEY, ViewRecord, decode_view
from draftmark.coordinator import copies
from draftmark.coordinator.base import INCARNATION_KEY
from draftmark.coordinator.context import open_context
from draftmark.coordinator.database import EntryDatabase
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.coordinator.records import (
    REFUSAL_KEY,
    TICK_KEY,
    VIEW_KEY,
    NodeRecord,
    decode_record,
    encode_record,
    get_node_key,
)
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.routing_history import RoutingHistory
from draftmark.ingest.routing_maps import RoutingMaps
from draftmark.node import model_service
from draftmark.node.backup_service import open_backup_service
from draftmark.node.data_directory import DataDirectory
from draftmark.node.joining import create_or_join_cluster, join_cluster, verify_coordinator
from draftmark.node.server import run_node
from draftmark.process.config import NodeConfig, ProcessConfig
from draftmark.protocols import server
from draftmark.replication.override import force_recovery
from tests import waiting
from tests.views.harness import COMMON_CONFIG, TIMEOUT_S, count_modelled_rows, run_scenario, wait_until
from tests.views.test_successors import count_exactly, open_sql_runner

ADMIN_CONFIG = ProcessConfig(host_id="admin", **COMMON_CONFIG)


def get_node_config(cluster, node_id):
    host_id = node_id.replace("node", "server")
    return NodeConfig(node_id=node_id, host_id=host_id, data_directory=cluster.directory / node_id, **COMMON_CONFIG)


async def clone_coordinator(cluster):
    snapshot = await cluster.coordinator.read_prefix("")
    return MemoryCoordinator(dict(snapshot), snapshot.revision)


async def rebuild_from_nodes(cluster, node_ids, accepts_data_loss=False, timeout_s=None, min_tick=0, **options):
    """Give the stopped cluster a new coordinator. Without `timeout_s`, only `node_ids` are awaited."""
    coordinator, node_count = MemoryCoordinator(), None if timeout_s else len(node_ids)
    async with AsyncExitStack() as stack:
        for config in (get_node_config(cluster, node_id) for node_id in node_ids):
            offer = join_cluster(config, DataDirectory(config.data_directory), coordinator)
            stack.push_async_callback(cancel_tasks, [asyncio.create_task(offer)])
        context = await stack.enter_async_context(open_context(ADMIN_CONFIG, coordinator))
        await waiting.wait_until(lambda: coordinator.revision > len(node_ids), TIMEOUT_S)
        await rebuild_coordinator(
            context, timeout_s or TIMEOUT_S, accepts_data_loss, bool, node_count, min_tick, **options
        )
    cluster.coordinator = coordinator


async def assert_refusal(cluster, node_id, coordinator):
    config = get_node_config(cluster, node_id)
    contents = {path: path.read_bytes() for path in config.data_directory.rglob("*") if path.is_file()}
    with pytest.raises(DraftmarkError, match=r"older than the nodes'.*rebuild-coordinator"):
        await asyncio.wait_for(run_node(config, coordinator), 30)
    assert contents == {path: path.read_bytes() for path in contents}


def test_coordinator_without_a_copied_write_is_refused_although_its_revision_has_caught_up(tmp_path):
    async def scenario(cluster):
        old = await clone_coordinator(cluster)
        await cluster.context.coordinator.commit_transaction({}, {"streams/table/name": b"1"})
        await cluster.stop_nodes("node-0")
        lost_prefixes = ("streams/", "copy_revisions/")
        entries = await cluster.coordinator.read_prefix("")
        writes = {key: entry.value for key, entry in entries.items() if not key.startswith(lost_prefixes)}
        while old.revision <= cluster.coordinator.revision:
            await old.commit_transaction({}, writes)
        await assert_refusal(cluster, "node-0", old)
        await assert_refusal(cluster, "node-9", old)  # An empty node has no evidence of its own.
        await rebuild_from_nodes(cluster, ["node-0"])
        assert await cluster.coordinator.read_entry("streams/table/name")
        cluster.start_node("node-0")
        await cluster.start_gateway("host-b")

    run_scenario(tmp_path, scenario, node_count=1)


@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_node_without_a_copy_refuses_an_old_coordinator(tmp_path, is_rebuilt):
    async def scenario(cluster):
        old, path = await clone_coordinator(cluster), tmp_path / "node-0" / "node-records.json"
        await cluster.views.acquire_current_view(TIMEOUT_S)
        await cluster.context.copies.refresh_copies()
        if is_rebuilt:
            await cluster.stop_nodes("node-0")
            old = cluster.coordinator
            await rebuild_from_nodes(cluster, ["node-0"])
            cluster.start_node("node-0")
        for _ in range(2):
            path.unlink(missing_ok=True)
            await waiting.wait_until(path.exists)
        await cluster.stop_nodes("node-0")
        DataDirectory(path.parent).coordinator_copy_path.unlink()
        await assert_refusal(cluster, "node-0", old)

    run_scenario(tmp_path, scenario, node_count=1)


def test_rebuild_waits_for_nodes_that_were_added_after_the_copy(tmp_path, monkeypatch):
    async def scenario(cluster):
        path = DataDirectory(tmp_path / "node-0").coordinator_copy_path
        await cluster.context.copies.refresh_copies()
        await cluster.stop_nodes("node-0")
        old_copy, node_ids = path.read_bytes(), ["node-0", "node-1", "node-2"]
        # Without moves, node-0 shares no shard with the added nodes.
        monkeypatch.setattr("draftmark.node.server.run_membership", lambda *_: asyncio.Event().wait())
        for node_id in node_ids:
            cluster.start_node(node_id)
        await waiting.wait_until(
            lambda: (
                b"nodes/node-2" in (content := path.with_name("node-records.json").read_bytes())
                and b"nodes/node-1" in content
            )
        )
        await cluster.stop_nodes(*node_ids)
        path.write_bytes(old_copy)
        with pytest.raises(DraftmarkError, match="without node-1, node-2, the last changes"):
            await rebuild_from_nodes(cluster, ["node-0"], timeout_s=1)

    run_scenario(tmp_path, scenario, node_count=1)


def test_rebuild_without_one_node_continues_from_the_last_view_and_its_models(tmp_path, monkeypatch):
    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.acquire_view(await cluster.insert_rows(schema, 100))
        await cluster.context.copies.refresh_copies()
        copied_digest = cluster.views._loaded.digest
        served = await cluster.acquire_view(await cluster.insert_rows(schema, 100))
        await waiting.wait_until(lambda: not cluster.find_copies(copied_digest), TIMEOUT_S)
        await cluster.stop_nodes(*cluster.node_ids)
        await rebuild_from_nodes(cluster, cluster.node_ids[:2])
        for node_id in cluster.node_ids[:2]:
            cluster.start_node(node_id)
        view = await (await cluster.start_gateway("host-b"))[1].acquire_view(0, TIMEOUT_S, schema.table_id)
        assert view.lagging_shards and min(view.lagging_shards.values()) >= served.tick
        assert count_modelled_rows(view, schema) == 200

    monkeypatch.setattr(copies, "REFRESH_INTERVAL_S", 3600)
    monkeypatch.setattr(model_service, "FILE_GRACE_PERIOD_S", 10)
    monkeypatch.setattr(file_audit, "_ROUNDS_PER_FULL_AUDIT", 1)
    monkeypatch.setattr(deltas, "LAG_TIMEOUT_S", 10)
    run_scenario(tmp_path, scenario)


def test_drained_nodes_that_are_off_need_no_copies(tmp_path):
    async def scenario(cluster):
        for node_id in cluster.node_ids[:2]:
            await admin.set_draining(cluster.context, node_id, True)
        await cluster.stop_nodes(*cluster.node_ids[:3])
        assert await cluster.context.coordinator.commit_transaction({}, {"streams/table/name": b"1"})

    run_scenario(tmp_path, scenario, node_count=5)


def test_rebuild_with_data_loss_reuses_no_deletion_number_or_column_and_prunes_no_shard(tmp_path):
    async def scenario(cluster):
        table_id = (await cluster.create_table()).table_id
        address = cluster.context.topology.nodes["node-2"].address
        await cluster.context.rpc_client.call(address, copies.UPDATE_COPY, (b"", 0), TIMEOUT_S)
        await cluster.stop_nodes("node-2")
        async with open_sql_runner(cluster) as run_sql:
            await run_sql("ALTER TABLE events ADD COLUMN code BIGINT")
            schema = cluster.context.topology.tables["events"]
            rows = pa.table(
                [pa.array(map(str, range(100))).dictionary_encode(), np.ones(100), np.arange(100)],
                schema=schema.to_arrow(),
            )
            await wait_until(lambda: cluster._writer.write_batch(schema, rows, "key"))
            await wait_until(lambda: run_sql("DELETE FROM events WHERE code < 30"))
        await cluster.stop_nodes("node-0", "node-1")
        await rebuild_from_nodes(cluster, ["node-2"], accepts_data_loss=True)
        for node_id in cluster.node_ids:
            cluster.start_node(node_id)
        async with open_sql_runner(cluster) as run_sql:
            await wait_until(lambda: run_sql("DELETE FROM events WHERE lane = '99'"))
            assert await count_exactly(run_sql) == 69
            await run_sql("ALTER TABLE events ADD COLUMN code TEXT")
            assert (await wait_until(lambda: run_sql("SELECT COUNT(code) FROM events"))).table[0][0].as_py() == 0
        await (history := RoutingHistory(cluster.coordinator, table_id)).load_maps()
        assert history.find_shards(np.array([7])) == {0, 1, 2}
        maps = RoutingMaps(cluster.coordinator, table_id)
        assert await maps.select_version(((0, 1, 2), ())) > 0 and maps.home_shard_ids == (0, 1, 2)
        with pytest.raises(DraftmarkError, match="cannot be completed"):
            await maps.load_router(0)

    run_scenario(tmp_path, scenario)


def test_restarted_gateway_waits_for_the_cluster_that_it_has_served(tmp_path, monkeypatch, caplog):
    async def run():
        config, coordinator = SimpleNamespace(cache_directory=tmp_path), MemoryCoordinator()
        await coordinator.commit_transaction({}, {INCARNATION_KEY: b"own/0/3"})
        await server.join_own_cluster(config, coordinator)
        await coordinator.commit_transaction({}, {INCARNATION_KEY: b"other/0/3"})
        joining = asyncio.create_task(server.join_own_cluster(config, coordinator))
        await waiting.wait_until(lambda: "holds another cluster" in caplog.text)
        await coordinator.commit_transaction({}, {INCARNATION_KEY: b"own/1/3"})
        assert await joining == b"own/1/3"

    monkeypatch.setattr(server, "_CLUSTER_POLL_INTERVAL_S", 0.05)
    asyncio.run(run())


def test_empty_node_names_the_waiting_nodes_that_keep_it_from_creating_a_cluster(caplog):
    async def run():
        coordinator = MemoryCoordinator()
        await coordinator.commit_transaction({}, {"waiting_nodes/node-7": b"{}"})
        joining = asyncio.create_task(create_or_join_cluster(coordinator))
        await waiting.wait_until(lambda: "node-7" in caplog.text and "erase the coordinator" in caplog.text, 10)
        assert await create_or_join_cluster(coordinator, "node-7") == await joining

    asyncio.run(run())


def test_write_of_a_restore_survives_a_rebuild(tmp_path, monkeypatch):
    def open_service(context, host):
        contexts.append(context)
        return open_backup_service(context, host)

    async def scenario(cluster):
        await cluster.context.copies.refresh_copies()
        await contexts[0].coordinator.commit_transaction({}, {"routing/table/0": b"{}"})
        await cluster.stop_nodes("node-0")
        await rebuild_from_nodes(cluster, ["node-0"])
        assert await cluster.coordinator.read_entry("routing/table/0")

    contexts = []
    monkeypatch.setattr("draftmark.node.server.open_backup_service", open_service)
    run_scenario(tmp_path, scenario, node_count=1)


def test_restarted_survivor_serves_once_its_shards_are_recovered(tmp_path):
    async def scenario(cluster):
        schema = await cluster.create_table()
        tick = (await cluster.acquire_view(await cluster.insert_rows(schema, 100))).tick
        async with open_sql_runner(cluster) as run_sql:
            await wait_until(lambda: run_sql("DELETE FROM events WHERE cost > 1"))
        await cluster.stop_nodes(*cluster.node_ids)
        cluster.start_node("node-0")
        for shard_id in list(cluster.context.topology.shards):
            await wait_until(partial(recover_shard, cluster.coordinator, shard_id))
        async with asyncio.timeout(TIMEOUT_S):
            await cluster.context.copies.wait_for_acceptance()
        assert (await wait_until(lambda: cluster.views.acquire_current_view(10))).tick > tick

    async def recover_shard(coordinator, shard_id):
        await force_recovery(coordinator, shard_id, "node-0")
        return True

    run_scenario(tmp_path, scenario)


NO_REMEDY = pytest.mark.xfail(strict=True, raises=TimeoutError, reason="the coordinator could be an old snapshot")


@pytest.mark.parametrize("remedy", ["start", "replace", "drain", pytest.param("none", marks=NO_REMEDY)])
def test_cluster_that_restarts_without_two_of_four_nodes_answers_after_a_remedy(tmp_path, remedy):
    async def scenario(cluster):
        async def lists_missing_nodes():
            return await context.copies._list_missing_holders() == absent_ids

        schema, absent_ids = await cluster.create_table(), ["node-2", "node-3"]
        tick = (await cluster.acquire_view(await cluster.insert_rows(schema, 100))).tick
        await waiting.wait_until(lambda: not any(tmp_path.glob("*/unverified")))
        await cluster.stop_nodes(*cluster.node_ids)
        cluster.start_node("node-0")
        cluster.start_node("node-1")
        async with open_context(ADMIN_CONFIG, cluster.coordinator) as context:
            await wait_until(lists_missing_nodes)
            if remedy == "drain":
                await admin.set_draining(context, "node-2", True)
            elif remedy != "none":
                if remedy == "replace":
                    shutil.rmtree(tmp_path / "node-2")
                    cluster.start_node("node-3")
                cluster.start_node("node-2")
            await asyncio.wait_for(context.copies.wait_for_acceptance(), 2 if remedy == "none" else TIMEOUT_S)
        if remedy == "replace":
            assert count_modelled_rows(await cluster.acquire_view(tick + 1), schema) == 100

    run_scenario(tmp_path, scenario, node_count=4)


@pytest.mark.parametrize("has_empty_node", [False, True])
def test_coordinator_without_its_last_write_is_not_accepted_while_the_holders_are_down(tmp_path, has_empty_node):
    async def scenario(cluster):
        async def fetch_evidence(node_id):
            address = context.topology.nodes[node_id].address
            return await context.rpc_client.call(address, copies.ACCEPT_COORDINATOR, b"", TIMEOUT_S) is not None

        await waiting.wait_until(lambda: not any(tmp_path.glob("*/unverified")))
        await cluster.stop_nodes("node-2", "node-3")
        old = await clone_coordinator(cluster)
        await cluster.context.coordinator.commit_transaction({}, {"streams/table/name": b"1"})
        await cluster.stop_nodes("node-0", "node-1")
        cluster.coordinator, node_ids = old, cluster.node_ids[2 - has_empty_node :]
        shutil.rmtree(tmp_path / "node-1")
        async with open_context(ADMIN_CONFIG, old) as context:
            for is_restart in (False, True):
                await cluster.stop_nodes(*node_ids if is_restart else ())
                for node_id in node_ids:
                    cluster.start_node(node_id)
                    await wait_until(partial(fetch_evidence, node_id))
            await context.topology.refresh()
            assert "node-0" in await context.copies._list_missing_holders()
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(context.copies.wait_for_acceptance(), 1)
            shutil.rmtree(tmp_path / "node-0")
            for node_id in set(cluster.node_ids) - set(node_ids):
                cluster.start_node(node_id)
            await asyncio.wait_for(context.copies.wait_for_acceptance(), TIMEOUT_S)

    run_scenario(tmp_path, scenario, node_count=4)


def test_restarted_cluster_answers_while_the_coordinator_refuses_writes(tmp_path, monkeypatch):
    async def refuse_write(*_):
        raise DraftmarkError(ErrorCode.UNAVAILABLE, "database space exceeded")

    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.acquire_view(await cluster.insert_rows(schema, 100))
        await cluster.stop_nodes(*cluster.node_ids)
        with monkeypatch.context() as patch:
            patch.setattr(cluster.coordinator, "commit_transaction", refuse_write)
            for node_id, node in cluster.context.topology.nodes.items():
                config = replace(get_node_config(cluster, node_id), port=int(node.address.rpartition(":")[2]))
                cluster._nodes[node_id] = asyncio.create_task(run_node(config, cluster.coordinator))
            await asyncio.wait_for(cluster.context.copies.wait_for_acceptance(), 30)
            view = await (await cluster.start_gateway("host-b"))[1].acquire_view(0, TIMEOUT_S, schema.table_id)
            assert count_modelled_rows(view, schema) == 100
        await cluster.insert_rows(schema, 1)

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("has_identity", [True, False])
def test_node_on_the_directory_of_another_does_not_refuse_the_coordinator(tmp_path, has_identity):
    async def scenario(cluster):
        await cluster.context.copies.refresh_copies()
        await cluster.stop_nodes("node-0")
        path = (tmp_path / "node-0").rename(tmp_path / "node-1")
        if has_identity:
            with pytest.raises(DraftmarkError, match="belongs to"):
                await run_node(get_node_config(cluster, "node-1"), cluster.coordinator)
        else:
            (path / "identity.json").unlink()
            async with open_context(get_node_config(cluster, "node-1"), cluster.coordinator) as context:
                await verify_coordinator(context, DataDirectory(path))
        assert await cluster.coordinator.read_entry(REFUSAL_KEY) is None

    run_scenario(tmp_path, scenario, node_count=1)


@pytest.mark.parametrize("checks_watermark", [False, True])
def test_rebuild_without_the_only_node_that_was_reachable_moves_no_shard_back(tmp_path, monkeypatch, checks_watermark):
    async def scenario(cluster):
        async def stop_nodes_and_copy_view(*arguments):
            monkeypatch.setattr(copies.CopyClient, "copy_view", copy_view)
            stopped_ids.extend(set(cluster.node_ids) - {cluster.context.topology.controller.node_id})
            await asyncio.shield(cluster.stop_nodes(*stopped_ids))
            return await copy_view(*arguments)

        await cluster.context.copies.refresh_copies()
        monkeypatch.setattr(copies.CopyClient, "copy_view", stop_nodes_and_copy_view)
        await waiting.wait_until(lambda: len(cluster.views.latest_view.lagging_shards) == 3, TIMEOUT_S)
        if checks_watermark:  # The first tick may have been issued before the nodes stopped.
            tick = cluster.views.latest_view.tick
            await waiting.wait_until(lambda: cluster.views.latest_view.tick > tick, TIMEOUT_S)
        await cluster.stop_nodes(*set(cluster.node_ids) - set(stopped_ids))
        for node_ids, accepts_data_loss in ((stopped_ids, False), (stopped_ids, True), (stopped_ids[:1], True)):
            with pytest.raises(DraftmarkError, match=r"may have published a later watermark.*--min-watermark"):
                await rebuild_from_nodes(cluster, node_ids, accepts_data_loss, min_tick=None)
        with pytest.raises(DraftmarkError, match="over a day"):
            await rebuild_from_nodes(cluster, stopped_ids, min_tick=2**62 >> 10)
        min_tick = cluster.views.latest_view.tick + 3_600_000_000 * checks_watermark
        await rebuild_from_nodes(cluster, stopped_ids, min_tick=min_tick)
        entry = await cluster.coordinator.read_entry(RECOVERY_VIEW_KEY)
        assert decode_view(entry.value, ViewRecord).tick >= max(cluster.views.latest_view.lagging_shards.values())
        if checks_watermark:  # A controller whose clock is behind continues from this tick.
            entry = await cluster.coordinator.read_entry(TICK_KEY)
            assert decode_record(entry.value, int) >= cluster.views.latest_view.tick
            for node_id in cluster.node_ids:
                cluster.start_node(node_id)
            _, views = await cluster.start_gateway("host-b")
            tick = (await views.acquire_view(min_tick, TIMEOUT_S)).tick
            clock = decode_record((await cluster.coordinator.read_entry(CLOCK_KEY)).value, ClockRecord)
            assert clock.compute_expiry_tick(tick, 1_800_000_000) < cluster.views.latest_view.tick

    copy_view, stopped_ids = copies.CopyClient.copy_view, []
    monkeypatch.setattr(deltas, "LAG_TIMEOUT_S", 10)
    run_scenario(tmp_path, scenario)


def test_rebuild_without_a_quorum_of_a_shard_publishes_no_view_until_it_returns(tmp_path, monkeypatch, caplog):
    async def scenario(cluster):
        async def has_decided():
            return "that the rebuild lacked" in caplog.text or await cluster.coordinator.read_entry(VIEW_KEY)

        await cluster.context.copies.refresh_copies()
        missing_ids = cluster.context.topology.epochs[0].members[:2]
        present_ids = set(cluster.node_ids).difference(missing_ids)
        await cluster.stop_nodes(*cluster.node_ids)
        await rebuild_from_nodes(cluster, present_ids)
        monkeypatch.setattr(deltas, "LAG_TIMEOUT_S", 1)
        for node_id in present_ids:
            cluster.start_node(node_id)
        await wait_until(has_decided)
        assert await cluster.coordinator.read_entry(VIEW_KEY) is None
        for node_id in missing_ids:
            cluster.start_node(node_id)
        await wait_until(partial(cluster.coordinator.read_entry, VIEW_KEY))

    run_scenario(tmp_path, scenario, node_count=5)


@pytest.mark.parametrize("state", ["current", "older", "diverged"])
def test_copy_that_version_0_3_wrote_after_the_upgrade_is_compared_by_its_entries(tmp_path, state):
    async def run():
        coordinator, directory = MemoryCoordinator(), DataDirectory(tmp_path)
        await create_or_join_cluster(coordinator)
        node = encode_record(NodeRecord("node-0", "host", "127.0.0.1:1"))
        await coordinator.commit_transaction({}, {get_node_key("node-0"): node, "streams/t/deleted": b"1"})
        before = await coordinator.read_prefix("")
        await coordinator.commit_transaction({}, {"streams/t/name": b"1"})
        copy = await coordinator.read_prefix("")
        with closing(EntryDatabase(directory.coordinator_copy_path)) as database:
            database.write_changes(copy, copy.revision)
            database._connection.executescript("ALTER TABLE state DROP COLUMN checksum; PRAGMA user_version = 1")
        if state != "current":
            coordinator = MemoryCoordinator(dict(before), before.revision)
        if state != "older":
            await coordinator.commit_transaction({}, {"streams/t/other": b"1", "streams/t/deleted": None})
            await coordinator.commit_transaction({}, {"streams/t/name": b"2"})
        await verify_coordinator(SimpleNamespace(coordinator=coordinator, process_name="node-0"), directory)

    with nullcontext() if state == "current" else pytest.raises(DraftmarkError, match="older than the nodes'"):
        asyncio.run(run())
