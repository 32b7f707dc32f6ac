"""Plain HTTP clients that insert and query through every gateway, and record each request and response."""

import asyncio
import contextlib
import itertools
import random
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from pathlib import Path
from typing import Any

import aiohttp

from tests.faults.dataset import BUCKET_COUNT, TABLES, Dataset, Statement, format_create_table
from tests.faults.history import NO_RESPONSE, Command, Header, HistoryWriter, Insert, Query, read_clock

WRITERS_PER_TABLE = 32  # Enough that the load continues while some wait for a paused gateway.
WRITE_INTERVAL_S = 2.0
OPTIMIZE_INTERVAL_S = 45.0
ESTIMATE_INTERVAL_S = 0.025
EXACT_INTERVAL_S = 1.0
REQUEST_TIMEOUT_S = 8.0
DRAIN_TIMEOUT_S = 90.0
_LONG_REQUEST_TIMEOUT_S = 30.0
_RETRY_DELAY_S = 0.2
_RECENT_BATCH_COUNT = 600
_MAX_FINAL_AUDIT_COUNT = 8
_MAX_BATCH_ID = 2**40
_ARROW_STREAM = "application/vnd.apache.arrow.stream"


class Workload:
    def __init__(self, session: aiohttp.ClientSession, urls: list[str], dataset: Dataset, history: HistoryWriter):
        self.urls = urls
        self._session = session
        self._dataset = dataset
        self._history = history
        self._random = random.Random(dataset.seed)
        self._batch_counts = dict.fromkeys(TABLES, 0)
        self._acknowledged: list[Insert] = []
        self._estimates: list[Query] = []
        self._partial_estimates: list[Query] = []
        self._is_stopping = False
        self._requests: set[asyncio.Task] = set()

    async def run_during(self, inject_faults: Callable[[], Awaitable[None]]) -> None:
        """Apply load until `inject_faults` returns, retry the open batches, then read everything back."""
        self._history.record_event(Header(self._dataset, len(self.urls)))
        self._dataset.encode_batch(TABLES[0], 0)  # The first conversion imports pandas, which would stall the load.
        for table in TABLES:
            result = await self._post(0, "/v1/query", _LONG_REQUEST_TIMEOUT_S, json={"sql": format_create_table(table)})
            assert result["http_status"] == 200, f"CREATE TABLE {table} failed: {result}"
        writers = [asyncio.create_task(self._write_batches(table)) for table in TABLES * WRITERS_PER_TABLE]
        timers = [
            asyncio.create_task(self._send_periodically(interval_s, send))
            for interval_s, send in (
                (ESTIMATE_INTERVAL_S, self._query_estimate),
                (EXACT_INTERVAL_S, self._query_batches),
                (EXACT_INTERVAL_S, self._audit_random_estimate),
                (EXACT_INTERVAL_S, self._resend_old_batch),
                (OPTIMIZE_INTERVAL_S, self._optimize_table),
            )
        ]
        try:
            await inject_faults()
            self._is_stopping = True
            await asyncio.wait(writers, timeout=DRAIN_TIMEOUT_S)
        finally:
            tasks = [*writers, *timers, *self._requests]
            for task in tasks:
                task.cancel()
            results = await asyncio.gather(*tasks, return_exceptions=True)
        if errors := [result for result in results if isinstance(result, Exception)]:
            raise errors[0]
        with contextlib.suppress(TimeoutError):  # The checker reports the answers that are missing.
            await asyncio.wait_for(self._read_final_state(), DRAIN_TIMEOUT_S)

    async def _send_periodically(self, interval_s: float, send: Callable[[], Coroutine]) -> None:
        """Open loop: REQUEST_TIMEOUT_S bounds the number of requests in flight."""
        while True:
            await asyncio.sleep(interval_s)
            self._requests = {task for task in self._requests if not task.done() or task.exception()}
            self._requests.add(asyncio.create_task(send()))

    async def _write_batches(self, table: str) -> None:
        while True:
            await asyncio.sleep(self._random.uniform(0, 2 * WRITE_INTERVAL_S))
            if self._is_stopping:
                return
            batch_id = self._batch_counts[table]
            self._batch_counts[table] += 1
            await self._write_batch(table, batch_id)

    async def _write_batch(self, table: str, batch_id: int) -> None:
        """Retry through the other gateways. One batch in ten is first abandoned early, and one is sent twice."""
        body = self._dataset.encode_batch(table, batch_id)
        first_index, variant = self._choose_gateway(), self._random.randrange(10)
        if variant == 0:
            await self._insert(first_index - 1, table, batch_id, body, self._random.uniform(0.002, 0.02))
        for index in itertools.count(first_index):
            indices = (index, index + 1) if variant == 1 else (index,)
            attempts = await asyncio.gather(*(self._insert(index, table, batch_id, body) for index in indices))
            if acknowledged := [attempt for attempt in attempts if attempt.http_status == 200]:
                self._acknowledged.append(acknowledged[0])
                return
            await asyncio.sleep(_RETRY_DELAY_S)

    async def _resend_old_batch(self) -> None:
        if self._acknowledged:
            original = self._random.choice(self._acknowledged)
            is_conflict = self._random.random() < 0.3
            body = self._dataset.encode_batch(original.table, original.batch_id + is_conflict)
            await self._insert(self._choose_gateway(), original.table, original.batch_id, body, is_conflict=is_conflict)

    async def _optimize_table(self) -> None:
        sql = f"OPTIMIZE TABLE {self._random.choice(TABLES)}"
        fields = await self._post(self._choose_gateway(), "/v1/query", _LONG_REQUEST_TIMEOUT_S, json={"sql": sql})
        self._history.record_event(Command(sql=sql, **fields))

    async def _query_estimate(self) -> None:
        table = self._random.choice(TABLES)
        low, high = sorted(self._random.sample(range(BUCKET_COUNT + 1), 2))
        statement = self._random.choice([Statement("totals", table), Statement("filtered", table, low, high)])
        options: dict[str, Any] = {"mode": self._random.choice(["model", "model", "auto"])}
        if self._acknowledged and self._random.random() < 0.01:
            options["min_watermark"] = self._acknowledged[-1].body["watermark"]
        query = await self._query(self._choose_gateway(), statement, options)
        if query.http_status == 200:
            (self._partial_estimates if query.body["status"] == "partial" else self._estimates).append(query)

    async def _query_batches(self) -> None:
        """Count the rows of each batch: now, or at a watermark that an answer or an acknowledgement has stated."""
        table, options = self._random.choice(TABLES), {"mode": "exact"}
        low = 0 if self._random.random() < 0.2 else max(0, self._batch_counts[table] - _RECENT_BATCH_COUNT)
        if self._estimates and self._acknowledged and self._random.random() < 0.5:
            first_watermark = self._random.choice(self._acknowledged[-_RECENT_BATCH_COUNT:]).body["first_watermark"]
            options["as_of"] = min(first_watermark, self._random.choice(self._estimates[-200:]).body["watermark"])
        await self._query(self._choose_gateway(), Statement("batches", table, low, _MAX_BATCH_ID), options)

    async def _audit_random_estimate(self) -> None:
        if candidates := self._random.choice([self._estimates[-2000:], self._partial_estimates or self._estimates]):
            estimate = self._random.choice(candidates)
            await self._query(self._choose_gateway(), estimate.statement, _get_audit_options(estimate))

    async def _read_final_state(self) -> None:
        for index, table in itertools.product(range(len(self.urls)), TABLES):
            await self._query_until_answered(index, Statement("batches", table, 0, _MAX_BATCH_ID), {"mode": "exact"})
            await self._query_until_answered(index, Statement("totals", table), {"mode": "model"})
        audit_count = min(_MAX_FINAL_AUDIT_COUNT, len(self._partial_estimates))
        for estimate in self._random.sample(self._partial_estimates, audit_count):
            for statement in (estimate.statement, Statement("batches", estimate.statement.table, 0, _MAX_BATCH_ID)):
                await self._query_until_answered(self._choose_gateway(), statement, _get_audit_options(estimate))

    async def _query_until_answered(self, index: int, statement: Statement, options: dict[str, Any]) -> None:
        while True:
            query = await self._query(index, statement, options, is_final=True)
            if query.http_status == 200 and (query.body["status"] == "complete" or "as_of" in options):
                return
            await asyncio.sleep(5 * _RETRY_DELAY_S)

    def _choose_gateway(self) -> int:
        return self._random.randrange(len(self.urls))

    async def _insert(
        self,
        index: int,
        table: str,
        batch_id: int,
        body: bytes,
        timeout_s: float = REQUEST_TIMEOUT_S,
        is_conflict: bool = False,
    ) -> Insert:
        headers = {"Content-Type": _ARROW_STREAM, "Idempotency-Key": f"batch-{batch_id}"}
        fields = await self._post(index, f"/v1/tables/{table}/rows", timeout_s, data=body, headers=headers)
        insert = Insert(table=table, batch_id=batch_id, is_conflict=is_conflict, **fields)
        self._history.record_event(insert)
        return insert

    async def _query(self, index: int, statement: Statement, options: dict[str, Any], is_final: bool = False) -> Query:
        timeout_s = _LONG_REQUEST_TIMEOUT_S if is_final else REQUEST_TIMEOUT_S
        fields = await self._post(index, "/v1/query", timeout_s, json={"sql": statement.format_sql(), **options})
        query = Query(statement=statement, options=options, is_final=is_final, **fields)
        self._history.record_event(query)
        return query

    async def _post(self, index: int, path: str, timeout_s: float, **arguments: Any) -> dict[str, Any]:
        """Return the fields of an Exchange."""
        index %= len(self.urls)
        sent_s = read_clock()
        try:
            async with asyncio.timeout(timeout_s), self._session.post(self.urls[index] + path, **arguments) as response:
                http_status, body = response.status, await response.json(content_type=None)
        except (aiohttp.ClientError, OSError) as error:
            http_status, body = NO_RESPONSE, {"exception": type(error).__name__}
        return dict(gateway_index=index, sent_s=sent_s, received_s=read_clock(), http_status=http_status, body=body)


def _get_audit_options(estimate: Query) -> dict[str, Any]:
    return {"mode": "exact", "as_of": estimate.body["watermark"], "lagging_shards": estimate.body["lagging_shards"]}


@contextlib.asynccontextmanager
async def open_workload(
    urls: list[str], token: str, dataset: Dataset, history: HistoryWriter, ca_file: Path | None = None
) -> AsyncIterator[Workload]:
    connector = aiohttp.TCPConnector(limit=0, ssl=ssl.create_default_context(cafile=ca_file))
    async with aiohttp.ClientSession(connector=connector, headers={"Authorization": f"Bearer {token}"}) as session:
        yield Workload(session, urls, dataset, history)
