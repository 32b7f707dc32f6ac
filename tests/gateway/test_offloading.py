"""Offloaders that share a load table, with a fake query engine, and then the gateways of a real cluster."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path

import pyarrow as pa
import pytest
from prometheus_client import CollectorRegistry

from draftmark.concurrency.tasks import cancel_tasks
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway import offloading, process_load
from draftmark.gateway.api import QueryRequest, QueryResult, User
from draftmark.gateway.offloading import QueryOffloader
from draftmark.gateway.process_load import ESTIMATION_LOAD, LoadTable, ProcessLoad
from draftmark.process.config import GatewayConfig
from tests.views.harness import COMMON_CONFIG

USER = User("ada", "reader", (("draftmark.mode", "model"),), b"id", b"salt")
QUERY = QueryRequest("SELECT 1", confidence=0.99, time_zone="Asia/Tokyo")
BLOCKED_QUERY = QueryRequest("SELECT blocked")
RESULT = QueryResult(
    pa.table({"lane": ["a", None], "n": [1, 2], "n_low": [0, 2], "n_high": [3, 2]}),
    "2027-01-05T00:00:00.000000Z",
    0.99,
    status="partial",
    lagging_shards={"shard-1": None},
    max_error_met=False,
    bound_indices=(2, 3),
    now=datetime(2027, 1, 5, 1, 2, 3, 4, UTC),
    encoded_bodies={"application/json": [b"{}"]},
)


class FakeGateway:
    def __init__(self, table, index, host_id):
        config = GatewayConfig(
            gateway_id=str(index),
            host_id=host_id,
            cache_directory=Path(),
            http_port=0,
            postgres_port=0,
            admin_token="",
            process_index=index,
            **COMMON_CONFIG,
        )
        self.is_full = False
        self.load = ProcessLoad(table, index, lambda: self.is_full)
        self.offloader = QueryOffloader(config, self.load, self._execute_statement, CollectorRegistry())
        self.stack = AsyncExitStack()
        self.outcome = RESULT  # None blocks.
        self.calls = []
        self.was_called, self.was_cancelled = asyncio.Event(), asyncio.Event()

    async def _execute_statement(self, request, user):
        if request == BLOCKED_QUERY:
            await asyncio.Future()
        self.calls.append((request, user))
        self.was_called.set()
        if isinstance(self.outcome, Exception):
            raise self.outcome
        try:
            return self.outcome or await asyncio.Future()
        except asyncio.CancelledError:
            self.was_cancelled.set()
            raise


@pytest.fixture
def open_gateways(monkeypatch):
    monkeypatch.setattr(offloading, "MAX_SILENCE_S", 60.0)
    monkeypatch.setattr(process_load, "_THREAD_CORE_LOAD", 0.0)

    @asynccontextmanager
    async def open_gateways(running_count=2, other_host_id="host"):
        table = LoadTable()
        busy, idle = FakeGateway(table, 0, "host"), FakeGateway(table, 1, other_host_id)
        async with asyncio.timeout(30), busy.stack, idle.stack:
            for gateway in (idle, busy):
                await gateway.stack.enter_async_context(gateway.offloader.serve())
                await asyncio.sleep(0)
            calls = [busy.offloader.execute_statement(BLOCKED_QUERY, USER) for _ in range(running_count)]
            busy.stack.push_async_callback(cancel_tasks, list(map(asyncio.create_task, calls)))
            await asyncio.sleep(0)
            yield busy, idle

    return open_gateways


def test_busy_gateway_returns_the_result_or_error_of_an_idle_one(open_gateways):
    async def run():
        async with open_gateways() as (busy, idle):
            assert await busy.offloader.execute_statement(QUERY, USER) == RESULT
            idle.outcome = DraftmarkError(ErrorCode.NEEDS_EXACT, "use mode exact")
            with pytest.raises(DraftmarkError) as error:
                await busy.offloader.execute_statement(QUERY, USER)
            assert error.value.args == idle.outcome.args
            assert (busy.calls, idle.calls) == ([], [(QUERY, USER)] * 2)

    asyncio.run(run())


@pytest.mark.parametrize(
    ("query", "options"),
    [
        (QUERY, {"running_count": 1}),
        (QUERY, {"other_host_id": "other"}),
        (QueryRequest("DROP TABLE events"), {}),
        (QueryRequest("SELECT 1", mode="exact"), {}),
        (QueryRequest("SELECT 1", timeout_ms=60_000), {}),
    ],
)
def test_statement_stays_in_its_process(open_gateways, query, options):
    async def run():
        async with open_gateways(**options) as (busy, idle):
            await busy.offloader.execute_statement(query, USER)
            assert (busy.calls, idle.calls) == ([(query, USER)], [])

    asyncio.run(run())


@pytest.mark.parametrize("fault", ["exit", "silence", "large_result"])
def test_query_runs_again_in_its_own_process(open_gateways, monkeypatch, fault):
    async def run():
        async with open_gateways() as (busy, idle):
            large_table = pa.table({"text": ["x" * offloading.MAX_RESULT_BYTES]})
            idle.outcome = replace(RESULT, table=large_table) if fault == "large_result" else None
            query = asyncio.create_task(busy.offloader.execute_statement(QUERY, USER))
            await idle.was_called.wait()
            if fault == "exit":
                await idle.stack.aclose()
            elif fault == "silence":
                monkeypatch.setattr(offloading, "MAX_SILENCE_S", -1.0)
            assert await query is RESULT

    asyncio.run(run())


def test_queries_are_offloaded_only_while_a_single_query_evaluates_models(open_gateways):
    async def run():
        async with open_gateways(running_count=1) as (busy, idle):
            with busy.load.add_load(ESTIMATION_LOAD):
                await busy.offloader.execute_statement(QUERY, USER)
            assert (len(busy.calls), len(idle.calls)) == (0, 1)
            await busy.offloader.execute_statement(QUERY, USER)
            assert (len(busy.calls), len(idle.calls)) == (1, 1)

    asyncio.run(run())


def test_gateway_with_a_full_backlog_gets_no_queries(open_gateways):
    async def run():
        async with open_gateways() as (busy, idle):
            for busy.is_full, idle.is_full in ((False, True), (True, True), (True, False)):
                busy.load.publish_load()
                idle.load.publish_load()
                await busy.offloader.execute_statement(QUERY, USER)
                assert len(idle.calls) == (not idle.is_full)

    asyncio.run(run())


def test_failing_process_gets_no_further_queries(open_gateways):
    async def run():
        async with open_gateways() as (busy, idle):
            idle.outcome = DraftmarkError(ErrorCode.UNAVAILABLE, "no majority")
            assert [await busy.offloader.execute_statement(QUERY, USER) for _ in range(3)] == [RESULT] * 3
            assert (len(busy.calls), len(idle.calls)) == (3, 1)

    asyncio.run(run())


def test_cancellation_reaches_the_other_process(open_gateways):
    async def run():
        async with open_gateways() as (busy, idle):
            idle.outcome = None
            query = asyncio.create_task(busy.offloader.execute_statement(QUERY, USER))
            await idle.was_called.wait()
            await cancel_tasks([query])
            await idle.was_cancelled.wait()
            assert busy.calls == []

    asyncio.run(run())


def test_concurrent_clients_of_one_port_get_their_own_answers(session):
    table = session.create_table("n BIGINT")
    session.insert_columns(table, n=list(range(500)))
    session.run_query(f"SELECT COUNT(*) FROM {table}", mode="exact")

    def send_queries(first_limit):
        limits = range(first_limit, 400, 16)
        answers = [
            session.run_query(f"SELECT COUNT(*) FROM {table} WHERE n < {limit}", timeout_ms=None) for limit in limits
        ]
        assert [answer["rows"][0][0] for answer in answers] == list(limits)
        watermarks = [answer["watermark"] for answer in answers]
        assert watermarks == sorted(watermarks)

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(send_queries, range(16)))
    lines = session.get("/metrics").text.splitlines()
    assert float(next(line for line in lines if line.startswith("draftmark_offloaded_queries_total")).split()[1]) > 0
