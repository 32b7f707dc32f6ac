"""Changes of a table take effect at one watermark, under ingest and through faults, while its models keep answering."""

import asyncio
import contextlib
import time

import pytest

from draftmark.cluster import admin
from draftmark.controller import deltas, retention
from draftmark.controller.training_policy import TrainingPolicy
from draftmark.errors import DraftmarkError
from draftmark.gateway.api import QueryRequest
from draftmark.gateway.service import GatewayService
from draftmark.gateway.shared_read import SharedReads
from draftmark.node import hosted_replica
from draftmark.replication.override import force_recovery
from draftmark.storage.shard_state import ShardState
from tests.views.harness import (
    TIMEOUT_S,
    count_modelled_rows,
    run_scenario,
    wait_for_row_count,
    wait_for_state,
    wait_until,
)


@contextlib.asynccontextmanager
async def open_sql_runner(cluster):
    gateway = GatewayService((await cluster.start_gateway("host-b"))[0], SharedReads())
    async with gateway.serve():
        user = await gateway.authenticate_token("")
        yield lambda sql, timeout_ms=120_000: gateway.execute_statement(
            QueryRequest(sql, mode="exact", timeout_ms=timeout_ms), user
        )


async def count_exactly(run_sql):
    return (await wait_until(lambda: run_sql("SELECT COUNT(*) FROM events"))).table[0][0].as_py()


@contextlib.contextmanager
def suspend_rebuilds(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(TrainingPolicy, "_plan_rebuilds", lambda *_: [])
        yield


@pytest.mark.parametrize("cause", ["statement", "key limit"])
def test_models_answer_during_a_change_of_group_columns_and_a_failover(tmp_path, monkeypatch, cause):
    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, row_count := 20_000, lane_count=5000)
        await cluster.views.optimize_table(schema, TIMEOUT_S)

        async def insert_and_get_group_columns():
            nonlocal row_count
            view = await cluster.acquire_view(await cluster.insert_rows(schema, 100))
            row_count += 100
            assert (view.status, count_modelled_rows(view, schema)) == ("complete", row_count)
            return view.get_model_set(schema).schema.group_columns

        with suspend_rebuilds(monkeypatch):
            if cause == "statement":
                async with open_sql_runner(cluster) as run_sql:
                    await run_sql("ALTER TABLE events RESET (group_columns)")
            else:
                await admin.update_settings(cluster.context, {"max_table_key_count": 3000})
            assert await insert_and_get_group_columns() == ("lane",)
            await cluster.stop_nodes(cluster.context.topology.controller.node_id)
            assert await insert_and_get_group_columns() == ("lane",)
            statistics = (await cluster.acquire_view()).get_table_statistics(schema)
            assert (statistics.training_state, statistics.rebuilding_row_count) == ("retraining", 0)
            assert 20_000 <= statistics.retraining_row_count < row_count
        async with asyncio.timeout(TIMEOUT_S):
            while await insert_and_get_group_columns():
                pass

    run_scenario(tmp_path, scenario)


def test_restoring_the_group_columns_cancels_the_retraining(tmp_path, monkeypatch):
    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.acquire_view(await cluster.insert_rows(schema, 100))
        async with open_sql_runner(cluster) as run_sql:
            for columns, state in (("", "retraining"), ("lane", "ok")):
                await run_sql(f"ALTER TABLE events SET (group_columns = '{columns}')")
                await wait_for_state(cluster, schema, state)

    with suspend_rebuilds(monkeypatch):
        run_scenario(tmp_path, scenario, node_count=1)


def test_a_deletion_survives_restarts_and_the_loss_of_all_models_and_frees_the_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(hosted_replica, "CHECKPOINT_INTERVAL_S", 0.2)
    monkeypatch.setattr(hosted_replica, "PURGE_INTERVAL_S", 0.2)

    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 30_000)
        async with open_sql_runner(cluster) as run_sql:
            await run_sql("OPTIMIZE TABLE events")
            with suspend_rebuilds(monkeypatch):
                deletion = asyncio.create_task(run_sql("DELETE FROM events WHERE cost > 1"))
                await wait_for_state(cluster, schema, "retraining")
                await cluster.restart_nodes()
                view = await cluster.acquire_view(await cluster.insert_rows(schema, 500))
                assert count_modelled_rows(view, schema) == await count_exactly(run_sql) == 30_500
            row_count = 30_500 - int((await deletion).command.removeprefix("DELETE "))
            assert count_modelled_rows(await cluster.acquire_view(), schema) == row_count < 20_000

            monkeypatch.setattr(retention, "GRACE_PERIOD_S", 0.3)
            await cluster.restart_nodes(deletes_models=True)
            assert await count_exactly(run_sql) == row_count
            await wait_for_row_count(cluster.views, schema, row_count)

            async def has_no_segments():
                assert await count_exactly(run_sql) == 0
                return not list(tmp_path.rglob("*.segment"))

            assert list(tmp_path.rglob("*.segment"))
            await run_sql("TRUNCATE events")
            await wait_until(has_no_segments)

    run_scenario(tmp_path, scenario)


def test_a_lagging_shard_delays_a_committed_deletion_and_prevents_a_new_one(tmp_path, monkeypatch):
    async def scenario(cluster):
        schema, topology = await cluster.create_table(), cluster.context.topology
        await cluster.insert_rows(schema, 1000)

        async def is_partial():
            return (await cluster.acquire_view()).status == "partial"

        async with open_sql_runner(cluster) as run_sql:
            with suspend_rebuilds(monkeypatch), monkeypatch.context() as patch:
                deletion = asyncio.create_task(run_sql("DELETE FROM events WHERE cost > 1"))
                await wait_for_state(cluster, schema, "retraining")
                patch.setattr(deltas, "LAG_TIMEOUT_S", 1.0)
                node_ids = sorted(set(topology.shards[0].replicas) - {topology.controller.node_id})[:2]
                await cluster.stop_nodes(*node_ids)
                await wait_until(is_partial)
            with pytest.raises(DraftmarkError, match="no row was deleted"):
                await run_sql("TRUNCATE events")
            assert count_modelled_rows(await cluster.acquire_view(), schema) == 1000 and not deletion.done()
            for node_id in node_ids:
                cluster.start_node(node_id)
            row_count = 1000 - int((await deletion).command.removeprefix("DELETE "))
            assert (
                count_modelled_rows(await cluster.acquire_view(), schema) == await count_exactly(run_sql) == row_count
            )

    run_scenario(tmp_path, scenario, node_count=4)


def test_a_recovered_shard_gets_its_lost_tombstones_again(tmp_path, monkeypatch):
    states, add_tombstone = [], ShardState._add_tombstone
    monkeypatch.setattr(
        ShardState, "_add_tombstone", lambda *arguments: states.append(arguments[0]) or add_tombstone(*arguments)
    )

    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 1000)
        async with open_sql_runner(cluster) as run_sql:
            await run_sql("DELETE FROM events")
            states[0].tombstones.clear()
            await force_recovery(cluster.coordinator, 0, "node-0")
            await cluster.insert_rows(schema, 5)
            assert await count_exactly(run_sql) == 5
            await wait_for_row_count(cluster.views, schema, 5)

    run_scenario(tmp_path, scenario, node_count=1)


def test_a_shorter_retention_expires_the_old_rows_of_a_long_window(tmp_path, monkeypatch):
    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.acquire_view(await cluster.insert_rows(schema, 20_000))
        read_time_ns, read_monotonic_ns = time.time_ns, time.monotonic_ns
        monkeypatch.setattr(time, "monotonic_ns", lambda: read_monotonic_ns() + 86_400 * 10**9)
        monkeypatch.setattr(time, "time_ns", lambda: read_time_ns() + 86_400 * 10**9)
        for _ in range(2):
            await cluster.views.acquire_current_view(TIMEOUT_S)
        await cluster.insert_rows(schema, 10_000)
        async with open_sql_runner(cluster) as run_sql:
            await run_sql("OPTIMIZE TABLE events")
            await run_sql("ALTER TABLE events SET (retention = '1 hour')")
            await wait_for_row_count(cluster.views, schema, 10_000)
            await run_sql("ALTER TABLE events RESET (retention)")
            assert await count_exactly(run_sql) == 10_000

    run_scenario(tmp_path, scenario, node_count=1)
