"""One table, disk or statement does not stop the others."""

import asyncio
import threading

import pytest

from draftmark.controller import (
    cadence,
    delta_jobs,
    file_audit,
    job_retries,
    model_messages,
    publisher,
    training_policy,
)
from draftmark.controller.model_messages import BuildWindow
from draftmark.controller.view import ModelKind
from draftmark.errors import DraftmarkError
from draftmark.gateway import silence_monitor, view_cache
from draftmark.gateway.served_view import TableModels
from draftmark.node.model_builder import ModelBuilder
from draftmark.storage.model_files import ModelFileStore
from tests.views.harness import (
    TIMEOUT_S,
    count_modelled_rows,
    run_scenario,
    wait_for_row_count,
    wait_until,
)


def intercept_builds(monkeypatch, before_build):
    """Await `before_build(node_id, request)` on the merger before each job."""
    build_model = ModelBuilder.build_model

    async def run_job(builder, request):
        await before_build(builder._context.node_config.node_id, request)
        return await build_model(builder, request)

    monkeypatch.setattr(ModelBuilder, "build_model", run_job)


def block_method(monkeypatch, owner, name, is_blocked, release):
    method = getattr(owner, name)

    def call_after_release(*arguments, **options):
        if is_blocked(*arguments):
            release.wait(TIMEOUT_S)
        return method(*arguments, **options)

    monkeypatch.setattr(owner, name, call_after_release)


@pytest.fixture
def release():
    event = threading.Event()
    yield event
    event.set()


def test_late_delta_delays_and_throttles_only_its_table(tmp_path, monkeypatch):
    monkeypatch.setattr(delta_jobs, "LARGE_DELTA_TIMEOUT_S", 0.2)
    monkeypatch.setattr(model_messages, "MIN_LARGE_VALUE_COUNT", 2000)
    is_released, builds = asyncio.Event(), []

    async def delay_large_table(node_id, request):
        builds.append((node_id, request.schema.name))
        if request.schema.name == "large":
            await is_released.wait()

    intercept_builds(monkeypatch, delay_large_table)

    async def scenario(cluster):
        large, small = await cluster.create_table("large"), await cluster.create_table("small")
        await cluster.insert_rows(large, 5000)
        for batch_count in (1, 2, 3):
            view = await cluster.acquire_view(await cluster.insert_rows(small, 10))
            assert (view.status, count_modelled_rows(view, small)) == ("complete", 10 * batch_count)
        assert view.get_table_statistics(large).training_state == "behind"
        view.check_backlog(small)
        with pytest.raises(DraftmarkError, match="behind its inserts"):
            view.check_backlog(large)
        waiting_query = asyncio.create_task(cluster.views.acquire_view(0, TIMEOUT_S, large.table_id))
        is_released.set()
        view = await waiting_query
        assert count_modelled_rows(view, large) == 5000
        view.check_backlog(large)
        assert [name for _, name in builds].count("large") == 1
        assert builds[0][0] != cluster.context.topology.controller.node_id

    run_scenario(tmp_path, scenario)


def test_delta_is_built_elsewhere_when_its_merger_is_silent(tmp_path, monkeypatch):
    monkeypatch.setattr(delta_jobs, "_HEDGE_AFTER_S", 0.1)
    node_ids = []

    async def silence_first_merger(node_id, _):
        node_ids.append(node_id)
        if node_id == node_ids[0]:
            await asyncio.Future()

    intercept_builds(monkeypatch, silence_first_merger)

    async def scenario(cluster):
        schema = await cluster.create_table()
        view = await cluster.acquire_view(await cluster.insert_rows(schema, 100))
        assert (view.status, count_modelled_rows(view, schema)) == ("complete", 100)

    run_scenario(tmp_path, scenario)


def test_silent_merger_is_reported_once_rows_are_late_although_no_query_waits(tmp_path, monkeypatch):
    monkeypatch.setattr(delta_jobs, "_HEDGE_AFTER_S", 10 * TIMEOUT_S)
    monkeypatch.setattr(view_cache, "_MAX_VIEW_INTERVAL_S", 10 * TIMEOUT_S)
    merger_ids, reported_ids, ping_node = [], set(), silence_monitor.ping_node

    async def silence_first_merger(node_id, _):
        merger_ids.append(node_id)
        if node_id == merger_ids[0]:
            await asyncio.Future()

    async def ping_other_node(client, node, timeout_s):
        return node.node_id not in merger_ids[:1] and await ping_node(client, node, timeout_s)

    intercept_builds(monkeypatch, silence_first_merger)
    monkeypatch.setattr(silence_monitor, "ping_node", ping_other_node)

    async def scenario(cluster):
        async def has_merger():
            return merger_ids

        schema = await cluster.create_table()
        cluster.context.silent_nodes.add_listener(reported_ids.add)
        cluster.views.notify_write(await cluster.insert_rows(schema, 100))
        await wait_until(has_merger)
        assert cluster.views._get_outdated_tick() is None
        monkeypatch.setattr(view_cache, "_MAX_VIEW_INTERVAL_S", 0)
        await wait_for_row_count(cluster.views, schema, 100)
        assert merger_ids[0] in reported_ids and cluster.views._get_outdated_tick() is None

    run_scenario(tmp_path, scenario)


def test_gateway_serves_other_tables_while_one_is_loading(tmp_path, monkeypatch, release):
    monkeypatch.setattr(publisher, "PREFETCH_TIMEOUT_S", 0.1)
    monkeypatch.setattr(publisher, "MAX_PREFETCH_TIMEOUT_S", 0.5)
    block_method(monkeypatch, TableModels, "get_model_set", lambda _, schema: schema.name == "slow", release)

    async def scenario(cluster):
        slow, fast = await cluster.create_table("slow"), await cluster.create_table("fast")
        for batch_count in range(1, 7):
            tick = max([await cluster.insert_rows(schema, 10) for schema in (slow, fast)])
            view = await cluster.views.acquire_view(tick, TIMEOUT_S, fast.table_id)
            assert count_modelled_rows(view, fast) == 10 * batch_count and not view.has_models(slow)
        release.set()
        assert count_modelled_rows(await cluster.views.acquire_view(0, TIMEOUT_S, slow.table_id), slow) == 60

    run_scenario(tmp_path, scenario)


def test_queries_use_the_previous_view_during_a_slow_load(tmp_path, monkeypatch, release):
    monkeypatch.setattr(publisher, "PREFETCH_TIMEOUT_S", 0.0)
    monkeypatch.setattr(publisher, "MAX_PREFETCH_TIMEOUT_S", TIMEOUT_S)
    monkeypatch.setattr(cadence, "_MAX_REPORT_INTERVAL_S", TIMEOUT_S)
    monkeypatch.setattr(cadence, "_GATEWAY_TIMEOUT_S", TIMEOUT_S)
    is_loading = threading.Event()

    def is_second_load(models, _):
        if is_second := sum(run.info.rows.row_count for run in models.runs) > 100:
            is_loading.set()
        return is_second

    block_method(monkeypatch, TableModels, "get_model_set", is_second_load, release)

    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.acquire_view(await cluster.insert_rows(schema, 100))
        tick = await cluster.insert_rows(schema, 10)
        assert await asyncio.to_thread(is_loading.wait, TIMEOUT_S)
        for _ in range(3):  # Ticks are issued beside the publication.
            issued_tick = await cluster.views.read_acknowledged_tick()

            async def has_later_tick(issued_tick=issued_tick):
                cluster.views.notify_write(issued_tick)
                return await cluster.views.read_acknowledged_tick() > issued_tick

            await wait_until(has_later_tick)
            view = await cluster.views.acquire_view(0, 0, schema.table_id)
            assert view.has_models(schema) and count_modelled_rows(view, schema) == 100
        release.set()
        assert count_modelled_rows(await cluster.acquire_view(tick), schema) == 110

    run_scenario(tmp_path, scenario)


def test_views_are_published_while_any_one_model_directory_hangs(tmp_path, monkeypatch, release):
    hanging_names = set()
    for name in ("write_file", "map_file", "retain_files"):
        block_method(
            monkeypatch, ModelFileStore, name, lambda store, *_: store.directory.parent.name in hanging_names, release
        )

    async def scenario(cluster):
        schema, row_count = await cluster.create_table(), 0
        for directory_name in (*cluster.node_ids, "host-a"):
            release.clear()
            hanging_names.add(directory_name)
            for _ in range(3):
                row_count += 100
                view = await cluster.acquire_view(await cluster.insert_rows(schema, 100))
                assert (view.status, count_modelled_rows(view, schema)) == ("complete", row_count)
            await cluster.views.optimize_table(schema, TIMEOUT_S / 2)
            hanging_names.clear()
            release.set()

    run_scenario(tmp_path, scenario)


def test_files_are_not_declared_lost_when_their_listing_times_out(tmp_path, monkeypatch, release, caplog):
    monkeypatch.setattr(file_audit, "AUDIT_INTERVAL_S", 0.05)
    monkeypatch.setattr(file_audit, "ABSENCE_TIMEOUT_S", 0.1)

    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.acquire_view(await cluster.insert_rows(schema, 100))
        block_method(monkeypatch, ModelFileStore, "retain_files", lambda *_: True, release)
        await asyncio.sleep(1)
        assert count_modelled_rows(await cluster.acquire_view(await cluster.insert_rows(schema, 1)), schema) == 101

    run_scenario(tmp_path, scenario)
    assert "is lost" not in caplog.text


def test_optimize_returns_while_later_ones_keep_arriving_under_ingest(tmp_path, monkeypatch):
    has_later_request = asyncio.Event()

    async def outlast_next_request(_, request):
        if isinstance(request.job, BuildWindow) and not request.job.deltas:
            has_later_request.clear()
            await has_later_request.wait()

    intercept_builds(monkeypatch, outlast_next_request)

    async def scenario(cluster):
        schema, statements = await cluster.create_table(), []
        await cluster.insert_rows(schema, 10)
        async with asyncio.timeout(TIMEOUT_S):
            while sum(statement.done() for statement in statements) < 3:
                statements.append(asyncio.create_task(cluster.views.optimize_table(schema, 2 * TIMEOUT_S)))
                await cluster.acquire_view(await cluster.insert_rows(schema, 10))
                has_later_request.set()
        await asyncio.gather(*statements[:3])
        assert (await cluster.read_manifest()).tables[schema.table_id].models[0].kind is ModelKind.SETTLED

    run_scenario(tmp_path, scenario)


def test_failing_job_is_reported_until_it_succeeds(tmp_path, monkeypatch):
    monkeypatch.setattr(training_policy, "IDLE_INTERVAL_US", 0)
    monkeypatch.setattr(job_retries, "_MAX_SMALL_JOB_BACKOFF_S", 0)
    is_failing = [True]

    async def fail_windows(_, request):
        if is_failing and isinstance(request.job, BuildWindow):
            raise MemoryError

    intercept_builds(monkeypatch, fail_windows)

    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 20_000)

        async def read_statistics_in_state(state):
            view = await cluster.acquire_view(await cluster.views.read_acknowledged_tick())
            statistics = view.get_table_statistics(schema)
            return statistics.training_state == state and statistics

        problem = (await wait_until(lambda: read_statistics_in_state("stuck"))).training_problem
        assert "on node-" in problem and "MemoryError" in problem
        is_failing.clear()
        assert (await wait_until(lambda: read_statistics_in_state("ok"))).window_count == 1

    run_scenario(tmp_path, scenario)
