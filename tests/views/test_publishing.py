import asyncio

import pytest

from draftmark.controller import job_retries, retention, training, training_policy
from draftmark.controller.view import ModelKind
from draftmark.coordinator.records import TICK_KEY, encode_record, get_table_key
from draftmark.coordinator.table_records import DROPPED_TABLES_PREFIX
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.messages import CLOSE_TICK, CloseTickRequest
from draftmark.model.fitting import files
from draftmark.node.delta_fetcher import DeltaFetcher
from draftmark.replication.client import ShardClient
from tests.views.harness import (
    TIMEOUT_S,
    count_modelled_rows,
    run_scenario,
    wait_for_row_count,
    wait_until,
)


async def count_stored_rows(cluster, schema):
    client, tick = ShardClient(cluster.context), cluster.views.latest_view.tick
    responses = [
        await client.call_primary(shard_id, CLOSE_TICK, CloseTickRequest(shard_id, tick, 0), TIMEOUT_S)
        for shard_id in cluster.views.latest_view.shard_ids
    ]
    return sum(response.row_counts.get(schema.table_id, 0) for response in responses)


def test_every_row_is_counted_once_through_training_failover_and_restart(tmp_path, monkeypatch):
    monkeypatch.setattr(training_policy, "MAX_WINDOW_AGE_US", 300_000)
    monkeypatch.setattr(training, "_MAX_DIRECT_SWAP_BYTES", 0)

    async def scenario(cluster):
        schema = await cluster.create_table()
        assert count_modelled_rows(await cluster.acquire_view(), schema) == 0
        _, other_views = await cluster.start_gateway("host-b")
        for batch_count in range(1, 25):
            view = await cluster.acquire_view(await cluster.insert_rows(schema, 5000))
            assert count_modelled_rows(view, schema) == 5000 * batch_count
            assert (await wait_until(lambda: other_views.acquire_view(0, 1))).tick >= view.tick
            if batch_count in (8, 16):
                node_ids = [cluster.context.topology.controller.node_id] if batch_count == 8 else cluster.node_ids
                await cluster.stop_nodes(*node_ids)
                for node_id in node_ids:
                    cluster.start_node(node_id)

        async def has_window():
            return (await cluster.acquire_view()).get_table_statistics(schema).window_count

        await wait_until(has_window)
        assert count_modelled_rows(await cluster.acquire_view(), schema) == 120_000

    run_scenario(tmp_path, scenario)


def test_optimize_survives_controller_failover_and_is_visible_on_every_gateway(tmp_path):
    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.views.optimize_table(schema, TIMEOUT_S)
        _, other_views = await cluster.start_gateway("host-b")
        for _ in range(3):
            await cluster.acquire_view(await cluster.insert_rows(schema, 20_000))
        await cluster.insert_rows(schema, 1)
        optimize = asyncio.create_task(cluster.views.optimize_table(schema, TIMEOUT_S))
        await asyncio.sleep(0.05)
        await cluster.stop_nodes(cluster.context.topology.controller.node_id)
        await optimize
        view = await wait_until(lambda: other_views.acquire_view(0, 1))
        statistics = view.get_table_statistics(schema)
        assert (statistics.row_count, statistics.window_count, statistics.delta_count) == (60_001, 1, 0)
        assert count_modelled_rows(view, schema) == 60_001
        (model,) = (await cluster.read_manifest()).tables[schema.table_id].models
        assert model.kind is ModelKind.SETTLED

    run_scenario(tmp_path, scenario)


def test_optimize_reports_a_training_error(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "has_plan_expired", lambda *_: 1 / 0)
    monkeypatch.setattr(job_retries, "STUCK_FAILURE_COUNT", 1)

    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 50_000)
        with pytest.raises(DraftmarkError, match="ZeroDivisionError"):
            await cluster.views.optimize_table(schema, TIMEOUT_S)
        assert count_modelled_rows(await cluster.acquire_view(), schema) == 50_000

    run_scenario(tmp_path, scenario)


def test_unreachable_shard_is_labelled_and_its_rows_appear_when_it_returns(tmp_path, monkeypatch):
    unreachable_ids = set()
    call_primary = ShardClient.call_primary

    async def call_unless_unreachable(self, shard_id, method, request, timeout_s):
        if method is CLOSE_TICK and shard_id in unreachable_ids:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "injected partition")
        return await call_primary(self, shard_id, method, request, timeout_s)

    monkeypatch.setattr(ShardClient, "call_primary", call_unless_unreachable)

    async def scenario(cluster):
        schema = await cluster.create_table()
        before = await cluster.acquire_view(await cluster.insert_rows(schema, 10_000))
        unreachable_ids.add(1)
        for _ in range(6):
            await cluster.insert_rows(schema, 10_000)
            view = await cluster.acquire_view(await cluster.views.read_acknowledged_tick())
        assert view.status == "partial"
        assert view.lagging_shards.keys() == {1} and view.lagging_shards[1] >= before.tick
        client, expected_row_count = ShardClient(cluster.context), 0
        for shard_id in view.shard_ids:
            request = CloseTickRequest(shard_id, view.lagging_shards.get(shard_id, view.tick), 0)
            response = await call_primary(client, shard_id, CLOSE_TICK, request, TIMEOUT_S)
            expected_row_count += response.row_counts[schema.table_id]
        assert 10_000 < count_modelled_rows(view, schema) == expected_row_count < 70_000

        unreachable_ids.clear()
        await cluster.views.optimize_table(schema, TIMEOUT_S)
        view = await cluster.acquire_view()
        assert (view.status, count_modelled_rows(view, schema)) == ("complete", 70_000)

    run_scenario(tmp_path, scenario)


def test_delta_that_omits_rows_is_never_served_and_affects_only_its_table(tmp_path, monkeypatch):
    fetch_deltas, faulty_names = DeltaFetcher.fetch_deltas, {"faulty"}

    async def omit_report(fetcher, request, *arguments):
        return (await fetch_deltas(fetcher, request, *arguments))[request.schema.name in faulty_names :]

    monkeypatch.setattr(DeltaFetcher, "fetch_deltas", omit_report)

    async def scenario(cluster):
        faulty, healthy = await cluster.create_table("faulty"), await cluster.create_table("healthy")
        view = await cluster.acquire_view(max([await cluster.insert_rows(table, 900) for table in (faulty, healthy)]))
        assert count_modelled_rows(view, healthy) == 900
        with pytest.raises(DraftmarkError, match="being rebuilt") as refusal:
            view.get_model_set(faulty)
        assert refusal.value.retryable
        faulty_names.clear()
        await wait_for_row_count(cluster.views, faulty, 900)

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("field", ["file", "plan"])
def test_model_and_plan_files_are_repaired_from_a_copy_or_rebuilt_from_rows(tmp_path, field):
    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 30_000)
        await cluster.views.optimize_table(schema, TIMEOUT_S)
        digest = getattr((await cluster.read_manifest()).tables[schema.table_id].models[0], field).digest

        async def has_copies(copy_count):
            return len(cluster.find_copies(digest)) >= copy_count

        await wait_until(lambda: has_copies(3))
        for path in cluster.find_copies(digest)[1:]:
            path.unlink()
        await wait_until(lambda: has_copies(3))

        for path in cluster.find_copies(digest):
            path.write_bytes(b"corrupt")
        _, cold_views = await cluster.start_gateway("host-b")
        await wait_for_row_count(cold_views, schema, 30_000)

        await cluster.restart_nodes(deletes_models=True)
        await cluster.insert_rows(schema, 5)
        await wait_for_row_count(cluster.views, schema, 30_005)

    run_scenario(tmp_path, scenario)


def test_retention_and_drop_table_remove_models_and_then_rows(tmp_path, monkeypatch):
    monkeypatch.setattr(retention, "GRACE_PERIOD_S", 0.3)

    async def scenario(cluster):
        expiring = await cluster.create_table("expiring", retention_us=1_000_000)
        dropped, kept = await cluster.create_table("dropped"), await cluster.create_table("kept")
        ticks = [await cluster.insert_rows(schema, 100) for schema in (expiring, dropped, kept)]
        assert count_modelled_rows(await cluster.acquire_view(max(ticks)), dropped) == 100
        await cluster.drop_table(dropped)
        recreated = await cluster.create_table("dropped")
        assert count_modelled_rows(await cluster.acquire_view(), recreated) == 0

        async def are_rows_deleted():
            return [await count_stored_rows(cluster, schema) for schema in (expiring, dropped, kept)] == [0, 0, 100]

        await wait_until(are_rows_deleted)
        view = await cluster.acquire_view()
        assert [count_modelled_rows(view, schema) for schema in (expiring, recreated, kept)] == [0, 0, 100]
        assert view.get_retained_tick(expiring) >= ticks[0] and view.get_retained_tick(kept) == 0

    run_scenario(tmp_path, scenario)


def test_rows_of_a_table_without_a_record_or_a_tombstone_are_kept(tmp_path, monkeypatch):
    monkeypatch.setattr(retention, "GRACE_PERIOD_S", 0.3)
    monkeypatch.setattr(retention, "TOMBSTONE_LIFETIME_S", 1)

    async def scenario(cluster):
        unlisted, dropped = await cluster.create_table("unlisted"), await cluster.create_table("dropped")
        await cluster.acquire_view(max([await cluster.insert_rows(schema, 100) for schema in (unlisted, dropped)]))
        await cluster.coordinator.commit_transaction({}, {get_table_key(unlisted.name): None})
        await cluster.drop_table(dropped)

        async def is_drop_finished():
            has_tombstone = await cluster.coordinator.list_keys(DROPPED_TABLES_PREFIX)
            return not has_tombstone and await count_stored_rows(cluster, dropped) == 0

        await wait_until(is_drop_finished)
        assert await count_stored_rows(cluster, unlisted) == 100

    run_scenario(tmp_path, scenario)


def test_gateways_of_one_host_download_each_file_once(tmp_path):
    async def scenario(cluster):
        gateways = [cluster.views] + [(await cluster.start_gateway(host_id))[1] for host_id in ("host-a", "host-b")]
        schema = await cluster.create_table()
        tick = await cluster.insert_rows(schema, 8000)
        views = [await gateway.acquire_view(tick, TIMEOUT_S) for gateway in gateways]
        model_bytes = views[0].get_table_statistics(schema).model_bytes
        first, second, other_host = (gateway.get_status()["model_bytes_fetched"] for gateway in gateways)
        assert model_bytes <= first + second < 1.5 * model_bytes
        assert other_host >= model_bytes

    run_scenario(tmp_path, scenario)


def test_gateway_whose_clocks_stood_still_is_stale_without_a_controller(tmp_path, monkeypatch):
    async def scenario(cluster):
        await cluster.stop_nodes(*cluster.node_ids)
        monkeypatch.setattr("draftmark.gateway.watermark.FRESHNESS_LIMIT_S", 1000)
        await cluster.coordinator.commit_transaction({}, {TICK_KEY: encode_record(2**60)})  # No view can pass it.
        await cluster.views.read_acknowledged_tick()
        assert (await cluster.acquire_view()).status == "complete"
        monkeypatch.setattr(cluster.coordinator, "get_clock_gain_s", lambda: 1000)
        assert (await cluster.acquire_view()).status == "stale"

    run_scenario(tmp_path, scenario)


def test_gateway_refuses_without_a_quorum_or_witnesses_and_is_stale_without_a_controller(tmp_path, monkeypatch):
    async def fail_read(*_):
        raise DraftmarkError(ErrorCode.UNAVAILABLE, "no quorum")

    async def scenario(cluster):
        with monkeypatch.context() as patch:
            patch.setattr(cluster.coordinator, "read_majority", fail_read)
            patch.setattr(cluster.views.witnesses, "confirm_view", lambda: asyncio.sleep(0, False))
            with pytest.raises(DraftmarkError, match="majority of the coordinator") as refusal:
                await cluster.views.acquire_view(0, 1)
            assert refusal.value.retryable
        assert (await cluster.acquire_view()).status == "complete"

        await cluster.stop_nodes(*cluster.node_ids)
        monkeypatch.setattr("draftmark.gateway.watermark.FRESHNESS_LIMIT_S", 1.5)
        await asyncio.sleep(1.6)
        view = await cluster.acquire_view()
        assert view.status == "stale"
        with pytest.raises(DraftmarkError, match="before the required"):
            await cluster.views.acquire_view(view.tick + 10**9, 0.05)

    run_scenario(tmp_path, scenario)
