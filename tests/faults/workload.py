"""Plain clients that insert and query through every gateway, and record each request and response."""

import asyncio
import contextlib
import itertools
import random
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, NamedTuple

from tests.faults.catalog_workload import PASSWORD, CatalogWorkload
from tests.faults.dataset import BUCKET_COUNT, EXPIRING_TABLE, TABLES, Dataset, Statement, format_create_table
from tests.faults.history import Command, Header, HistoryWriter, Insert, Query
from tests.faults.table_changes import ChangeWorkload
from tests.faults.transport import Transport

WRITERS_PER_TABLE = 32  # Enough that the load continues while some wait for a paused gateway.
OPTIMIZE_INTERVAL_S = 30.0
POSTGRES_SHARE = 0.25
REQUEST_TIMEOUT_S = 8.0
DRAIN_TIMEOUT_S = 90.0
_LONG_REQUEST_TIMEOUT_S = 30.0
_RETRY_DELAY_S = 0.2
_RECENT_BATCH_COUNT = 600
_MAX_FINAL_AUDIT_COUNT = 8
_MAX_BATCH_ID = 2**40
_TOKENS = {role: f"{role}_user:{PASSWORD}" for role in ("reader", "writer")}


class Load(NamedTuple):
    write_interval_s: float  # The mean, per writer.
    estimate_interval_s: float
    exact_interval_s: float
    estimate_options: tuple[dict[str, Any], ...]
    has_table_changes: bool = False


FULL_LOAD = Load(3.0, 0.025, 1.0, ({"mode": "model"}, {"mode": "model"}, {"mode": "auto"}))
CHANGING_LOAD = FULL_LOAD._replace(has_table_changes=True)
# For hundreds of nodes on one machine, and for runs that allow no failed query on cores that other tests may saturate.
LIGHT_LOAD = Load(12.0, 0.1, 3.0, ({"mode": "model", "timeout_ms": 5000},))


class Workload:
    def __init__(
        self, transport: Transport, admin_token: str, dataset: Dataset, history: HistoryWriter, load: Load = FULL_LOAD
    ) -> None:
        self._load = load
        self._transport = transport
        self._admin_token = admin_token
        self._dataset = dataset
        self._history = history
        self._random = random.Random(dataset.seed)
        self._batch_counts = dict.fromkeys(TABLES, 0)
        self._acknowledged: list[Insert] = []
        self._estimates: list[Query] = []
        self._partial_estimates: list[Query] = []
        self._stopping = asyncio.Event()
        self._requests: set[asyncio.Task] = set()

    async def run_during(self, inject_faults: Callable[[], Awaitable[None]]) -> None:
        """Apply load until `inject_faults` returns, retry the open batches, then read everything back."""
        self._history.record_event(Header(self._dataset, self._transport.gateway_count))
        self._dataset.encode_batch(TABLES[0], 0)  # The first conversion imports pandas, which would stall the load.
        statements = [f"CREATE USER {role}_user PASSWORD '{PASSWORD}' ROLE {role}" for role in _TOKENS]
        for sql in (*map(format_create_table, TABLES), *statements):
            result = await self._transport.post_query(0, self._admin_token, _LONG_REQUEST_TIMEOUT_S, sql)
            assert result["http_status"] == 200, f"{sql} failed: {result}"
        catalog = CatalogWorkload(self._transport, self._admin_token, self._history, self._dataset.seed)
        writers = [asyncio.create_task(self._write_batches(table)) for table in TABLES * WRITERS_PER_TABLE]
        for run_cycles in (catalog.run_table_cycles, catalog.run_user_cycles):
            writers.append(asyncio.create_task(run_cycles(self._stopping.is_set)))
        if self._load.has_table_changes:
            changes = ChangeWorkload(self._transport, self._admin_token, self._history, self._dataset.seed)
            writers.append(asyncio.create_task(changes.run_until(self._stopping.is_set)))
        timers = [
            asyncio.create_task(self._send_periodically(interval_s, send))
            for interval_s, send in (
                (self._load.estimate_interval_s, self._query_estimate),
                (self._load.exact_interval_s, self._query_batches),
                (self._load.exact_interval_s, self._audit_random_estimate),
                (self._load.exact_interval_s, self._resend_old_batch),
                (OPTIMIZE_INTERVAL_S, lambda: self.optimize_table(self._random.choice(TABLES))),
            )
        ]
        try:
            await inject_faults()
            self._stopping.set()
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

    async def optimize_table(self, table: str) -> bool:
        sql = f"OPTIMIZE TABLE {table}"
        fields = await self._transport.post_query(
            self._choose_gateway(), _TOKENS["writer"], _LONG_REQUEST_TIMEOUT_S, sql
        )
        self._history.record_event(Command(name=sql, **fields))
        return fields["http_status"] == 200

    async def optimize_continually(self) -> None:
        """Keep an OPTIMIZE TABLE of each table in progress until cancelled."""

        async def repeat_optimize(table: str) -> None:
            while True:
                await self.optimize_table(table)
                await asyncio.sleep(_RETRY_DELAY_S)

        await asyncio.gather(*map(repeat_optimize, TABLES))

    async def _send_periodically(self, interval_s: float, send: Callable[[], Coroutine]) -> None:
        """Open loop: REQUEST_TIMEOUT_S bounds the number of requests in flight."""
        while True:
            await asyncio.sleep(interval_s)
            self._requests = {task for task in self._requests if not task.done() or task.exception()}
            self._requests.add(asyncio.create_task(send()))

    async def _write_batches(self, table: str) -> None:
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._stopping.wait(), self._random.uniform(0, 2 * self._load.write_interval_s))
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

    async def _query_estimate(self) -> None:
        table = self._random.choice(TABLES)
        low, high = sorted(self._random.sample(range(BUCKET_COUNT + 1), 2))
        statement = self._random.choice([Statement("totals", table), Statement("filtered", table, low, high)])
        options = dict(self._random.choice(self._load.estimate_options))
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
        for table in TABLES:  # Every batch is compared even if OPTIMIZE TABLE never succeeds.
            await self._query_until_answered(0, Statement("batches", table, 0, _MAX_BATCH_ID), {"mode": "exact"})
        for table in TABLES:
            while not await self.optimize_table(table):
                await asyncio.sleep(_RETRY_DELAY_S)
        for index, table in itertools.product(range(self._transport.gateway_count), TABLES):
            await self._query_until_answered(index, Statement("batches", table, 0, _MAX_BATCH_ID), {"mode": "exact"})
            await self._query_until_answered(index, Statement("totals", table), {"mode": "model"})
        estimates = [estimate for estimate in self._partial_estimates if estimate.statement.table != EXPIRING_TABLE]
        for estimate in self._random.sample(estimates, min(_MAX_FINAL_AUDIT_COUNT, len(estimates))):
            for statement in (estimate.statement, Statement("batches", estimate.statement.table, 0, _MAX_BATCH_ID)):
                await self._query_until_answered(self._choose_gateway(), statement, _get_audit_options(estimate))

    async def _query_until_answered(self, index: int, statement: Statement, options: dict[str, Any]) -> None:
        while True:
            query = await self._query(index, statement, options, is_final=True)
            if query.http_status == 200 and (query.body["status"] == "complete" or "as_of" in options):
                return
            await asyncio.sleep(5 * _RETRY_DELAY_S)

    def _choose_gateway(self) -> int:
        return self._random.randrange(self._transport.gateway_count)

    async def _insert(
        self,
        index: int,
        table: str,
        batch_id: int,
        body: bytes,
        timeout_s: float = REQUEST_TIMEOUT_S,
        is_conflict: bool = False,
    ) -> Insert:
        fields = await self._transport.post_rows(index, _TOKENS["writer"], timeout_s, table, f"batch-{batch_id}", body)
        insert = Insert(table=table, batch_id=batch_id, is_conflict=is_conflict, **fields)
        self._history.record_event(insert)
        return insert

    async def _query(self, index: int, statement: Statement, options: dict[str, Any], is_final: bool = False) -> Query:
        timeout_s = _LONG_REQUEST_TIMEOUT_S if is_final else REQUEST_TIMEOUT_S
        arguments = (index, _TOKENS["reader"], timeout_s, statement.format_sql())
        if self._random.random() < POSTGRES_SHARE:
            fields = await self._transport.query_postgres(*arguments, self._random.random() < 0.5, **options)
            fields["protocol"] = "postgres"
        else:
            fields = await self._transport.post_query(*arguments, **options)
        query = Query(statement=statement, options=options, is_final=is_final, **fields)
        self._history.record_event(query)
        return query


def _get_audit_options(estimate: Query) -> dict[str, Any]:
    return {"mode": "exact", "as_of": estimate.body["watermark"], "lagging_shards": estimate.body["lagging_shards"]}
