"""One table, disk or statement does not stop the others."""

import asyncio
import threading
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest

from draftmark.cluster import admin
from draftmark.column_types import ColumnType
from draftmark.controller import (
    delta_jobs,
    file_audit,
    job_retries,
    key_limit,
    model_messages,
    publisher,
    training_policy,
)
from draftmark.controller.host_memory import HostMemory
from draftmark.controller.key_limit import choose_coarsening, estimate_key_counts, sketch_keys
from draftmark.controller.view import Coarsening, Cut, ModelKind, ModelRecord, RowRange, TableView
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.served_view import TableModels
from draftmark.model.batches import Batch
from draftmark.model.keys import extract_keys
from draftmark.model.training import categories
from draftmark.node import model_builder
from draftmark.node.model_builder import ModelBuilder
from draftmark.schema import Column, TableSchema
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure
from draftmark.storage.model_files import FileReference, ModelFileStore
from tests.views.harness import (
    TIMEOUT_S,
    count_modelled_rows,
    run_scenario,
    wait_for_row_count,
    wait_for_state,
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


def test_gateway_serves_other_tables_while_one_is_loading(tmp_path, monkeypatch, release):
    monkeypatch.setattr(publisher, "PREFETCH_TIMEOUT_S", 0.1)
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
        if request.kind is ModelKind.SETTLED:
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


def test_failing_job_gets_less_memory_each_time_and_is_reported_until_it_succeeds(tmp_path, monkeypatch):
    monkeypatch.setattr(training_policy, "FIRST_LEVEL_INTERVAL_US", 0)
    monkeypatch.setattr(job_retries, "_MAX_SMALL_JOB_BACKOFF_S", 0)
    monkeypatch.setattr(model_builder, "read_host_memory", lambda: HostMemory(4 * 10**9, 3 * 10**9))
    memory_limits, create_collector = [], model_builder.PieceCollector

    def fail_collector(context, receiver, suspects, request, memory_bytes):
        memory_limits.append(memory_bytes)
        raise MemoryError

    monkeypatch.setattr(model_builder, "PieceCollector", fail_collector)

    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 20_000)

        async def read_statistics_in_state(state):
            view = await cluster.acquire_view(await cluster.views.read_acknowledged_tick())
            statistics = view.get_table_statistics(schema)
            return statistics.training_state == state and statistics

        problem = (await wait_until(lambda: read_statistics_in_state("stuck"))).training_problem
        assert "on node-" in problem and "MemoryError" in problem
        assert memory_limits[:3] == [1_800_000_000, 900_000_000, 450_000_000]
        monkeypatch.setattr(model_builder, "PieceCollector", create_collector)
        assert (await wait_until(lambda: read_statistics_in_state("ok"))).window_count == 1

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("raised_limit", [30_000, 0])
def test_table_with_too_many_keys_is_coarsened_until_the_limit_is_raised(tmp_path, monkeypatch, raised_limit):
    monkeypatch.setattr(categories, "_MAX_COMPLETE_SIZE", 3000)
    by_lane = Aggregation(And(), (ColumnKey("lane"),), (Measure("count", None),))

    async def scenario(cluster):
        await admin.update_settings(cluster.context, {"max_table_key_count": 3000})
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 20_000, lane_count=5000)
        await wait_for_state(cluster, schema, "coarsened")
        await wait_for_row_count(cluster.views, schema, 20_000)
        await cluster.restart_nodes(deletes_models=True)
        view = await cluster.acquire_view(await cluster.insert_rows(schema, 1))
        assert view.get_table_statistics(schema).unmodeled_group_columns == ("lane",)
        await wait_for_row_count(cluster.views, schema, 20_001)
        view = await cluster.acquire_view()
        assert view.get_table_statistics(schema).training_state == "coarsened"
        with pytest.raises(DraftmarkError) as refusal:
            view.get_model_set(schema).estimate_groups(by_lane, 0.95)
        assert refusal.value.code is ErrorCode.NEEDS_EXACT

        await admin.update_settings(cluster.context, {"max_table_key_count": raised_limit})
        await cluster.insert_rows(schema, 1)
        await wait_for_row_count(cluster.views, schema, 20_002)
        await wait_for_state(cluster, schema, "ok")
        estimates = (await cluster.acquire_view()).get_model_set(schema).estimate_groups(by_lane, 0.95)
        assert sum(estimates.measures[0].estimate.to_pylist()) == 20_002

    run_scenario(tmp_path, scenario)


def test_table_with_the_most_keys_is_coarsened_while_all_tables_exceed_the_model_budget(tmp_path, monkeypatch):
    monkeypatch.setattr(key_limit, "_MIN_TOTAL_KEY_LIMIT", 0)
    monkeypatch.setattr(key_limit, "_DERIVED_BYTES_PER_KEY", 400)

    async def scenario(cluster):
        await admin.update_settings(cluster.context, {"model_budget_bytes": 4_000_000})  # For 10,000 keys.
        schemas = [await cluster.create_table(name) for name in ("largest", "second", "third")]
        for schema, row_count in zip(schemas, (6000, 3500, 3500), strict=True):
            await cluster.insert_rows(schema, row_count, lane_count=10**12)
        await wait_for_state(cluster, schemas[0], "coarsened")
        view = await cluster.acquire_view()
        assert "model_budget_bytes" in view.get_table_statistics(schemas[0]).training_problem
        assert [view.get_table_statistics(schema).training_state for schema in schemas[1:]] == ["ok", "ok"]
        await wait_for_row_count(cluster.views, schemas[0], 6000)
        for schema in schemas[1:]:
            await cluster.drop_table(schema)
        await wait_for_state(cluster, schemas[0], "ok")

    run_scenario(tmp_path, scenario, node_count=1)


def create_keyed_table(key_count, window_count=1, max_bytes=1_000_000):
    """Each window has 40 bytes for every key."""
    sketch = sketch_keys(SimpleNamespace(dictionaries=[pa.array(np.arange(key_count))], first_combination=key_count))
    rows, file = RowRange(Cut(0), Cut(1), key_count), FileReference("", 40 * key_count, ("node",))
    return TableView((ModelRecord(rows, ModelKind.WINDOW, file, max_bytes, key_sketch=sketch),) * window_count)


@pytest.mark.parametrize(
    ("window_count", "max_bytes", "expected_ids"), [(1, 1_000_000, []), (9, 1_000_000, ["0"]), (9, 50_000_000, [])]
)
def test_keys_are_omitted_only_if_shrunk_windows_would_exceed_the_budget(window_count, max_bytes, expected_ids):
    schema = TableSchema("events", (Column("a", ColumnType.BIGINT),), group_columns=("a",))
    tables = {
        str(index): create_keyed_table(key_count, window_count, max_bytes)
        for index, key_count in enumerate((700_000, 450_000, 450_000))
    }
    changes = key_limit.plan_budget_coarsenings(dict.fromkeys(tables, schema), tables, 500_000_000, 8_000_000)
    assert list(changes) == expected_ids


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="omitted keys are assumed to grow with the rows")
def test_table_whose_keys_have_stopped_growing_regains_its_columns_under_a_higher_budget():
    schema = TableSchema("events", (Column("a", ColumnType.BIGINT),), group_columns=("a",))
    schemas = {"0": schema}
    (coarsening,) = key_limit.plan_budget_coarsenings(schemas, {"0": create_keyed_table(2**21)}, 1, 8_000_000).values()
    model = ModelRecord(RowRange(Cut(0), Cut(1), 20_000_000), ModelKind.WINDOW, FileReference("", 1, ("node",)))
    tables = {"0": TableView((model,), coarsening=coarsening)}
    assert key_limit.plan_budget_coarsenings(schemas, tables, 32_000_000_000, 8_000_000) == {"0": None}


def test_tables_regain_their_columns_one_at_a_time_and_only_with_room_for_their_growth():
    schema = TableSchema("events", (Column("a", ColumnType.BIGINT),), group_columns=("a",))

    def plan_changes(row_counts, has_successor=False):
        tables = {
            str(index): TableView(
                (ModelRecord(RowRange(Cut(0), Cut(1), row_count), ModelKind.WINDOW, FileReference("", 1, ("node",))),),
                coarsening=Coarsening(("a",), 8_000_000, 1.0),
                successor=TableView() if has_successor and index else None,
            )
            for index, row_count in enumerate(row_counts)
        }
        return key_limit.plan_budget_coarsenings(dict.fromkeys(tables, schema), tables, 400_000_000, 8_000_000)

    assert plan_changes([700_000, 600_000]) == {"1": None}
    assert plan_changes([700_000, 600_000], has_successor=True) == plan_changes([950_000]) == {}


@pytest.mark.parametrize(
    ("value_counts", "expected_columns"),
    [((30, 10, 5, 20_000), None), ((30, 10, 5, 200_000), ("d",)), ((10_000, 20_000, 30_000, 40_000), ("b", "c", "d"))],
)
def test_keys_are_counted_once_across_models_and_the_largest_columns_are_omitted(value_counts, expected_columns):
    types = (ColumnType.TEXT, ColumnType.BIGINT) * 2
    schema = TableSchema("events", tuple(map(Column, "abcd", types)), group_columns=tuple("abcd"))
    codes = np.random.default_rng(1).integers(0, value_counts, (100_000, 4))
    arrays = [pa.array(values) for values in codes.T]
    arrays[::2] = [array.cast(pa.string()).dictionary_encode() for array in arrays[::2]]
    rows = pa.table(arrays, schema=schema.to_arrow())
    starts = range(0, 100_000, 10_000)
    sketches = [sketch_keys(extract_keys(Batch(schema, rows.slice(start, 10_000)))[0]) for start in starts]
    expected_counts = [len(np.unique(values)) for values in codes.T]
    assert estimate_key_counts(sketches) == pytest.approx(expected_counts, rel=0.2)
    models = tuple(
        ModelRecord(RowRange(Cut(0), Cut(1), 1), ModelKind.DELTA, None, key_sketch=each) for each in sketches
    )
    coarsening = choose_coarsening(schema, TableView(models), 50_000)
    assert (coarsening and coarsening.omitted_columns) == expected_columns


def test_long_group_values_count_toward_the_key_limit_by_their_bytes():
    schema = TableSchema("events", (Column("a", ColumnType.TEXT),), group_columns=("a",))
    rows = pa.table({"a": pa.array([None, "", *(f"{index:06400}" for index in range(2000))]).dictionary_encode()})
    sketches = [sketch_keys(extract_keys(Batch(schema, rows.slice(start, 500)))[0]) for start in range(0, 2000, 250)]
    assert estimate_key_counts(sketches) == pytest.approx([2000 * 6400 / 128], rel=0.2)
