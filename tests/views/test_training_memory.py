"""Training tasks share the memory budget of their node, and the memory slots of their host."""

import asyncio
from contextlib import AsyncExitStack, ExitStack, asynccontextmanager
from contextvars import ContextVar
from unittest import mock

import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.concurrency.tasks import gather_or_cancel
from draftmark.controller.host_memory import HostMemory
from draftmark.controller.model_messages import BuildModelRequest, BuildWindow, ModelFile, SubtractRows, TrainingQueue
from draftmark.controller.view import Cut, RowRange
from draftmark.node import shard_trainer, training_memory
from draftmark.node.model_builder import ModelBuilder
from draftmark.node.shard_trainer import ShardTrainer
from draftmark.node.training_memory import MemoryBudget
from draftmark.storage.model_files import FileReference
from tests.views.harness import TIMEOUT_S, run_scenario, wait_until
from tests.views.test_successors import open_sql_runner


def test_report_on_a_large_window_takes_a_memory_slot(tmp_path, monkeypatch):
    monkeypatch.setattr(shard_trainer, "_MIN_LARGE_TASK_BYTES", 1)
    slot_names, hold_slot = [], ShardTrainer._hold_slot
    monkeypatch.setattr(
        ShardTrainer, "_hold_slot", lambda self, name, count: slot_names.append(name) or hold_slot(self, name, count)
    )

    async def scenario(cluster):
        await cluster.insert_rows(await cluster.create_table(), 60_000)
        await wait_until(lambda: asyncio.sleep(0, f"memory-{TrainingQueue.URGENT}-small" in slot_names))

    run_scenario(tmp_path, scenario)


def test_many_keys_need_a_memory_slot_that_no_long_job_holds(tmp_path, monkeypatch):
    monkeypatch.setattr(shard_trainer, "_MIN_LARGE_TASK_BYTES", 8_000_000)  # Twice the bytes without keys.
    monkeypatch.setattr(shard_trainer, "read_host_memory", lambda: HostMemory(4 << 30, 4 << 30))
    has_memory_slot, hold_slot = asyncio.Event(), ShardTrainer._hold_slot

    @asynccontextmanager
    async def hold_slot_beside_long_job(trainer, name, slot_count):
        async with AsyncExitStack() as stack:
            if is_memory := name.startswith("memory-"):
                await stack.enter_async_context(hold_slot(trainer, "memory", 1))
            await stack.enter_async_context(hold_slot(trainer, name, slot_count))
            if is_memory and slot_count == 1:
                has_memory_slot.set()
            yield

    monkeypatch.setattr(ShardTrainer, "_hold_slot", hold_slot_beside_long_job)

    async def scenario(cluster):
        await cluster.insert_rows(await cluster.create_table(), 60_000, lane_count=10**9)
        await asyncio.wait_for(has_memory_slot.wait(), TIMEOUT_S)

    run_scenario(tmp_path, scenario)


def test_merger_reserves_memory_for_the_window_that_it_builds(tmp_path, monkeypatch):
    sizes_bytes, store_result = [], ModelBuilder._store_result

    async def record_sizes(builder, built):
        if built[1].plan:
            sizes_bytes.append((builder._memory_budget._reserved_bytes.total(), len(built[0])))
        return await store_result(builder, built)

    monkeypatch.setattr(ModelBuilder, "_store_result", record_sizes)

    async def scenario(cluster):
        await cluster.insert_rows(await cluster.create_table(), 60_000, lane_count=10**18)
        await wait_until(lambda: asyncio.sleep(0, sizes_bytes))

    run_scenario(tmp_path, scenario, node_count=1)
    reserved_bytes, model_bytes = sizes_bytes[0]
    assert reserved_bytes >= 8 * model_bytes


def test_jobs_of_many_tables_finish_one_at_a_time_on_nodes_without_a_budget(tmp_path, monkeypatch):
    monkeypatch.setattr(training_memory, "_BUDGET_SHARE", 0)
    monkeypatch.setattr(training_memory, "_MAX_EXEMPT_BYTES", 0)
    running_keys, overlaps, table_ids, run_job = [], [], set(), ModelBuilder._run_job

    async def record_job(builder, request):
        if not isinstance(request.job, BuildWindow):
            return await run_job(builder, request)
        overlaps.append((key := (builder, request.queue)) in running_keys)
        running_keys.append(key)
        try:
            result = await run_job(builder, request)
        finally:
            running_keys.remove(key)
        table_ids.add(request.schema.table_id)
        return result

    monkeypatch.setattr(ModelBuilder, "_run_job", record_job)

    async def scenario(cluster):
        schemas = [await cluster.create_table(f"events_{index}") for index in range(6)]
        await asyncio.gather(*(cluster.insert_rows(schema, 60_000) for schema in schemas))
        await wait_until(lambda: asyncio.sleep(0, len(table_ids) == len(schemas)))

    run_scenario(tmp_path, scenario, node_count=2)
    assert not any(overlaps)


@pytest.mark.parametrize("blocked_step", ["merger", "report"])
def test_window_of_deltas_does_not_wait_for_the_memory_of_a_rebuild(tmp_path, monkeypatch, blocked_step):
    monkeypatch.setattr(training_memory, "_BUDGET_SHARE", 0)
    monkeypatch.setattr(training_memory, "_MAX_EXEMPT_BYTES", 0)
    monkeypatch.setattr(shard_trainer, "count_training_slots", lambda: 16)
    is_blocked, has_window, run_job = asyncio.Event(), asyncio.Event(), ModelBuilder._run_job

    async def block_rebuild(step, schema):
        if step == blocked_step and schema and schema.group_columns == ("order_id",):
            is_blocked.set()
            await asyncio.Event().wait()

    async def build_unless_blocked(builder, request):
        if training_memory.is_rebuild(request):
            await block_rebuild("merger", request.schema)
        model = await run_job(builder, request)
        if request.schema.name == "other" and isinstance(request.job, BuildWindow):
            has_window.set()
        return model

    async def train_unless_blocked(trainer, request):
        current_schema.set(request.is_rebuild and request.sources[0].rows.schema)
        return await build_report(trainer, request)

    async def gather_unless_blocked(coroutines):
        with ExitStack() as stack:
            for coroutine in coroutines:
                stack.callback(coroutine.close)
            await block_rebuild("report", current_schema.get())
            return await gather_or_cancel(coroutines)

    current_schema, build_report = ContextVar("schema"), ShardTrainer.build_report
    monkeypatch.setattr(ModelBuilder, "_run_job", build_unless_blocked)
    monkeypatch.setattr(ShardTrainer, "build_report", train_unless_blocked)
    monkeypatch.setattr(shard_trainer, "gather_or_cancel", gather_unless_blocked)

    async def scenario(cluster):
        await cluster.acquire_view(await cluster.insert_rows(await cluster.create_table(), 60_000))
        async with open_sql_runner(cluster) as run_sql:
            await run_sql("ALTER TABLE events ADD COLUMN order_id BIGINT")
            await run_sql("ALTER TABLE events SET (group_columns = 'order_id')")
        await asyncio.wait_for(is_blocked.wait(), TIMEOUT_S)
        await cluster.insert_rows(await cluster.create_table("other"), 60_000)
        await asyncio.wait_for(has_window.wait(), TIMEOUT_S)

    run_scenario(tmp_path, scenario, node_count=1)


def test_task_waits_in_order_and_only_while_its_own_queue_is_occupied():
    async def run():
        budget, started_names, releases = MemoryBudget(lambda: 10 << 30), [], {}

        async def run_task(name, queue_name, size_bytes):
            async with budget.reserve_bytes(queue_name, size_bytes):
                started_names.append(name)
                await releases.setdefault(name, asyncio.Event()).wait()

        async def get_started_names():
            for _ in range(10):
                await asyncio.sleep(0)
            return "".join(started_names)

        plan = [("a", "x", 4 << 30), ("b", "x", 4 << 30), ("c", "x", 20 << 30), ("d", "x", 1 << 30)]
        plan += [("e", "y", 20 << 30), ("f", "x", 1 << 20), ("g", "y", 1 << 30)]
        tasks = {each[0]: asyncio.create_task(run_task(*each)) for each in plan}
        assert await get_started_names() == "abef"
        tasks["g"].cancel()
        for name, expected_names in (("a", "abef"), ("e", "abef"), ("b", "abefc"), ("c", "abefcd")):
            releases[name].set()
            assert await get_started_names() == expected_names

    asyncio.run(run())


def test_heap_is_trimmed_only_after_a_large_task(monkeypatch):
    sizes_bytes, trimmed_sizes_bytes = [], []
    monkeypatch.setattr(training_memory, "trim_heap", lambda: trimmed_sizes_bytes.append(sizes_bytes[-1]))

    async def run_task(size_bytes):
        async with MemoryBudget(lambda: 10 << 30).reserve_bytes("x", size_bytes):
            sizes_bytes.append(size_bytes)

    for size_bytes in (100 << 20, 1 << 30):
        asyncio.run(run_task(size_bytes))
    assert trimmed_sizes_bytes == [1 << 30]


def test_node_trims_its_heap_without_a_large_task(tmp_path, monkeypatch):
    trim_heap = mock.Mock()
    monkeypatch.setattr("draftmark.process.heap.trim_heap", trim_heap)
    monkeypatch.setattr("draftmark.process.heap._TRIM_INTERVAL_S", 0.1)
    run_scenario(tmp_path, lambda _: wait_until(lambda: asyncio.sleep(0, trim_heap.called)))
    assert trim_heap.called


def test_rebuild_reserves_memory_for_the_keys_that_its_rows_may_have(tmp_path, monkeypatch):
    requests, build_model = asyncio.Queue(), ModelBuilder.build_model

    async def record_request(builder, request):
        if isinstance(request.job, BuildWindow) and request.schema.group_columns == ("order_id",):
            requests.put_nowait(request)
        return await build_model(builder, request)

    monkeypatch.setattr(ModelBuilder, "build_model", record_request)

    async def scenario(cluster):
        await cluster.acquire_view(await cluster.insert_rows(await cluster.create_table(), 60_000))
        async with open_sql_runner(cluster) as run_sql:
            await run_sql("ALTER TABLE events ADD COLUMN order_id BIGINT")
            await run_sql("ALTER TABLE events SET (group_columns = 'order_id')")
        request = await asyncio.wait_for(requests.get(), TIMEOUT_S)
        assert training_memory.estimate_task_bytes(request) > request.row_count * training_memory.MEMORY_BYTES_PER_KEY

    run_scenario(tmp_path, scenario, node_count=1)


def test_subtraction_knows_its_keys_from_the_served_models(tmp_path, monkeypatch):
    requests, build_model = asyncio.Queue(), ModelBuilder.build_model

    async def record_request(builder, request):
        if isinstance(request.job, SubtractRows):
            requests.put_nowait(request)
        return await build_model(builder, request)

    monkeypatch.setattr(ModelBuilder, "build_model", record_request)

    async def scenario(cluster):
        await cluster.insert_rows(await cluster.create_table(), 60_000, lane_count=2000)
        async with open_sql_runner(cluster) as run_sql:
            await run_sql("OPTIMIZE TABLE events")
            await run_sql("DELETE FROM events WHERE cost > 5")
        request = await asyncio.wait_for(requests.get(), TIMEOUT_S)
        assert 1500 < request.key_count < 2500

    run_scenario(tmp_path, scenario, node_count=1)


def test_small_window_of_a_large_table_reserves_the_grids_that_late_rows_can_fill():
    schema = TableSchema("events", tuple(Column(name, ColumnType.DOUBLE) for name in "abcdefgh"))
    rows, file = RowRange(Cut(0), Cut(1), 100_000), FileReference("", 1, ())
    job = BuildWindow(file, (ModelFile(file, file),))
    small_bytes, large_bytes = (
        training_memory.estimate_task_bytes(BuildModelRequest(schema, rows, (), job, table_row_count))
        for table_row_count in (10**6, 10**9)
    )
    assert small_bytes < 64 << 20 < 500 << 20 < large_bytes
