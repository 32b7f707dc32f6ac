"""Query budgets, fair queues, the model executor and the result limit, without a cluster."""

import asyncio
import gc
import math
import threading
import time
from contextlib import nullcontext

import pyarrow as pa
import pytest

from draftmark.arrays.table_sizes import slice_table
from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.fair_share import FairExecutor, FairQueue
from draftmark.concurrency.query_budget import (
    MAX_QUERY_BYTES,
    ByteScope,
    ModelForecast,
    QueryBudget,
    charge_bytes,
    check_budget,
)
from draftmark.concurrency.tasks import cancel_tasks
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.admission import QueryAdmission
from draftmark.gateway.effort import FULL_EFFORT
from draftmark.gateway.model_executor import ModelExecutor
from draftmark.gateway.process_load import LoadTable, ProcessLoad
from draftmark.gateway.shared_read import SharedRead
from draftmark.protocols.result_limit import MIN_STALL_S, ResultHolder, ResultLimit
from draftmark.sql.aggregation import Aggregation, And, Measure
from tests.waiting import wait_until

pytestmark = pytest.mark.anyio

MIB = 1 << 20


def expect_error(code):
    return pytest.raises(DraftmarkError, check=lambda error: error.code is code)


def test_bytes_are_limited_per_query_user_and_process():
    with QueryBudget("a"):
        with ByteScope():
            charge_bytes(MAX_QUERY_BYTES, "the groups")
        charge_bytes(MAX_QUERY_BYTES, "the groups")
        with expect_error(ErrorCode.LIMIT_EXCEEDED):
            charge_bytes(1, "the groups")
        with QueryBudget("a"), expect_error(ErrorCode.OVERLOADED):
            charge_bytes(100 * MIB, "the groups")
        with QueryBudget("b"):
            charge_bytes(256 * MIB, "the groups")
            with QueryBudget("c"):
                charge_bytes(MIB, "the groups")
                with expect_error(ErrorCode.OVERLOADED):
                    charge_bytes(100 * MIB, "the groups")
    with QueryBudget("a"):
        charge_bytes(MAX_QUERY_BYTES, "the groups")


@pytest.mark.parametrize(
    ("setup_cpu_s", "step_costs_s", "is_refused"),
    [(0, [1, 1, 1], True), (0, [30, 0.01, 0.01], False), (3, [3], True), (1, [30, 1], False), (30, [0.01], False)],
)
def test_forecast_refuses_by_the_typical_step(monkeypatch, setup_cpu_s, step_costs_s, is_refused):
    spent_s = []
    monkeypatch.setattr(time, "thread_time", lambda: sum(spent_s))
    with QueryBudget("a", time.monotonic() + 60), expect_error(ErrorCode.NEEDS_EXACT) if is_refused else nullcontext():
        forecast = ModelForecast(100, "MIN", setup_cpu_s)
        for cost_s in step_costs_s:
            spent_s.append(cost_s)
            forecast.finish_step()


async def acquire_as(queue, user_name, timeout_s=math.inf, is_cheap=False):
    with QueryBudget(user_name):
        return await queue.acquire_slot(time.monotonic() + timeout_s, is_cheap)


async def test_queue_divides_slots_evenly():
    queue = FairQueue(4, 8, "scans")
    releases = [await acquire_as(queue, "a", 0) for _ in range(4)]
    (await acquire_as(queue, "a", 0, is_cheap=True))()
    await acquire_as(queue, "b", 0)
    earlier, later = (asyncio.create_task(acquire_as(queue, name)) for name in "ab")
    await asyncio.sleep(0)
    releases.pop()()
    releases.pop()()
    await later
    assert not earlier.done()
    releases.pop()()
    await earlier


async def test_queue_bounds_length_and_wait_and_loses_no_slot():
    queue = FairQueue(1, 1, "scans")
    release_slot = await acquire_as(queue, "a")
    errors = await asyncio.gather(acquire_as(queue, "a", 0.05), acquire_as(queue, "a", 0.05), return_exceptions=True)
    assert "timeout expired" in str(errors[0]) and "limit of 1" in str(errors[1])
    cancelled = asyncio.create_task(acquire_as(queue, "a"))
    await asyncio.sleep(0)
    release_slot()
    cancelled.cancel()
    await acquire_as(queue, "a", 60)


class FakeModelSet:
    """Returns the thread that finished the query, after `cost_s` of CPU time."""

    schema = TableSchema("events", ())

    def __init__(self, cost_s):
        self.cost_s = cost_s
        self.active_threads = set()

    def estimate_groups(self, *arguments):
        thread, end_cpu_s = threading.current_thread(), time.thread_time() + self.cost_s
        self.active_threads.add(thread)
        try:
            while time.thread_time() < end_cpu_s:
                check_budget()
            return thread
        finally:
            self.active_threads.remove(thread)


async def run_model_query(executor, model_set, table_id="1", timeout_s=math.inf):
    aggregation = Aggregation(And(), (), (Measure("count"),))
    with QueryBudget("a", time.monotonic() + timeout_s), QueryAdmission(SharedRead()).admit_query() as entry:
        return await executor.estimate_groups(table_id, model_set, aggregation, 0.95, 1, FULL_EFFORT, entry)


async def test_mispredicted_model_query_leaves_the_event_loop():
    executor = ModelExecutor(ProcessLoad(LoadTable(), 0))
    await run_model_query(executor, FakeModelSet(0))
    assert await run_model_query(executor, FakeModelSet(0)) is threading.current_thread()
    assert await run_model_query(executor, FakeModelSet(0.15)) is not threading.current_thread()


async def test_endless_model_queries_block_no_other_and_stop_when_cancelled():
    executor, endless = ModelExecutor(ProcessLoad(LoadTable(), 0)), FakeModelSet(math.inf)
    with expect_error(ErrorCode.TIMEOUT):
        await run_model_query(executor, endless, timeout_s=0.05)
    tasks = [asyncio.create_task(run_model_query(executor, endless, f"endless {index}")) for index in range(5)]
    await asyncio.sleep(0)
    await run_model_query(executor, FakeModelSet(0), "cheap")
    assert endless.active_threads
    await cancel_tasks(tasks)
    await wait_until(lambda: not endless.active_threads)


async def test_overloaded_gateway_refuses_a_second_waiting_expensive_query(monkeypatch):
    executor, endless = ModelExecutor(ProcessLoad(LoadTable(), 0)), FakeModelSet(math.inf)
    await run_model_query(executor, FakeModelSet(0.15))
    monkeypatch.setattr(QueryAdmission, "is_overloaded", lambda _: True)
    tasks = [asyncio.create_task(run_model_query(executor, endless)) for _ in range(2)]
    await asyncio.sleep(0)
    with expect_error(ErrorCode.OVERLOADED):
        await run_model_query(executor, endless)
    await cancel_tasks(tasks)


def test_cancelled_function_that_fails_in_the_last_iteration_of_the_loop_reports_no_error():
    loop, executor, contexts = asyncio.new_event_loop(), FairExecutor(1, 1, "tests"), []
    loop.set_exception_handler(lambda _, context: contexts.append(context))
    has_started, may_fail = threading.Event(), threading.Event()

    def raise_error():
        has_started.set()
        may_fail.wait()
        raise ValueError

    task = loop.create_task(executor.run_function(raise_error))
    loop.run_until_complete(wait_until(has_started.is_set))
    loop.run_until_complete(cancel_tasks([task]))
    may_fail.set()
    executor._executor.shutdown()
    loop.stop()
    loop.run_forever()  # One iteration.
    loop.close()
    del task
    gc.collect()
    assert contexts == []


def test_result_limit_closes_only_stalled_connections_and_only_when_full():
    limit, aborted = ResultLimit(), []

    def hold_result(label, user_name, size_mib):
        holder = ResultHolder(limit, user_name, lambda: aborted.append(label))
        holder.reserve_bytes(size_mib * MIB)
        return holder

    stalled = hold_result("stalled", "a", 330)
    hold_result("reading", "a", 340)
    with expect_error(ErrorCode.OVERLOADED):
        hold_result("refused", "a", 100)
    stalled.progress_time -= MIN_STALL_S
    hold_result("small", "a", 4)
    hold_result("other user", "b", 200)
    assert aborted == []
    hold_result("admitted", "a", 100)
    assert aborted == ["stalled"]


def test_slices_are_bounded_by_bytes_and_hold_every_row():
    table = pa.table({"note": ["x"] * 3000 + ["y" * 900] * 50 + ["z" * 20_000] + ["x"] * 3000})
    slices = list(slice_table(table, 10_000))
    assert pa.concat_tables(slices).equals(table) and len(slices) < 100
    assert all(rows.nbytes <= 10_000 or rows.num_rows == 1 for rows in slices)
