"""Streams the plain rows of a query, at one watermark and in bounded memory. See journal/everyday-sql.md.

Each subscan reads a shard's range of ticks. It is spooled whole before any of its rows is sent, so another
replica can repeat it after a failure, and a slow client holds nothing on the nodes.
"""

import asyncio
import dataclasses
import os
import time
import weakref
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator
from contextlib import suppress
from functools import partial

import pyarrow as pa
from msgspec.structs import replace

from draftmark.arrays.table_sizes import slice_table
from draftmark.catalog.ticks import parse_watermark
from draftmark.concurrency.fair_share import FairExecutor, ResultT
from draftmark.concurrency.query_budget import QueryBudget, get_user_name, set_deadline
from draftmark.concurrency.tasks import gather_or_cancel
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.admission import CapacityLimit
from draftmark.gateway.api import QueryResult, StreamedResult
from draftmark.gateway.queries import (
    DEFAULT_EXACT_TIMEOUT_S,
    PlannedQuery,
    QueryRunner,
    check_as_of,
    get_timeout_s,
    list_other_scopes,
    parse_lagging_shards,
)
from draftmark.gateway.quotas import SubscanCost, get_scan_quotas
from draftmark.gateway.scanner import RowScope, ScanJob
from draftmark.gateway.select_driver import run_steps
from draftmark.gateway.sources import Engines, ExactSource
from draftmark.gateway.spools import ExternalSorter, Spool
from draftmark.gateway.view_cache import ViewCache
from draftmark.node.export_service import PAGE_BYTES, READ_PAGE, PageRequest
from draftmark.replication.client import ShardClient
from draftmark.scan.preview import Preview
from draftmark.sql.execution.executor import ResolvedExport, resolve_export
from draftmark.sql.planning.plan import PreviewScan
from draftmark.sql.planning.predicate_algebra import NO_ROWS
from draftmark.sql.planning.stages import is_export
from draftmark.sql.query_log_table import QUERY_LOG_TABLE

MAX_EXPORT_COUNT = 32
IDLE_TIMEOUT_S = 600.0
SUBSCAN_ROW_COUNT = 500_000

_FAN_OUT = 8
_MAX_ADDED_PAGE_BYTES = 16 << 20  # If each row of a page is joined to the longest texts.
_PAGE_TIMEOUT_S = 5.0
_HEDGE_AFTER_S = 1.0
_RETRY_DELAY_S = 0.1
_MAX_ATTEMPT_COUNT = 20


def is_streamed(query: PlannedQuery) -> bool:
    return is_export(query.plan.stage) and _get_scanned_name(query) != QUERY_LOG_TABLE.name


def _get_scanned_name(query: PlannedQuery) -> str:
    """Return the table whose rows an export returns. `query.schema` can be that of a subquery or a join."""
    scan = query.plan.stage.source
    assert isinstance(scan, PreviewScan)
    return scan.rows.table_name or query.schema.name


class RowExporter:
    def __init__(
        self,
        context: ProcessContext,
        shard_client: ShardClient,
        view_cache: ViewCache,
        runner: QueryRunner,
        engines: Engines,
    ) -> None:
        self.context = context
        self.shard_client = shard_client
        self.executor = FairExecutor(2, 1024, "exports")
        self.limit = CapacityLimit(MAX_EXPORT_COUNT, "streamed queries in progress")
        self._view_cache = view_cache
        self._runner = runner
        self._engines = engines

    async def export_rows(self, query: PlannedQuery) -> QueryResult:
        """Return a StreamedResult unless the rows are few."""
        request, plan = query.request, query.plan
        # The query without rows chooses the watermark, and checks the request, as any other would.
        empty_plan = dataclasses.replace(plan, stage=dataclasses.replace(plan.stage, limit=0))
        header = await self._runner.run_query(dataclasses.replace(query, plan=empty_plan))
        query.backlog_entry.release()
        timeout_s = get_timeout_s(request, DEFAULT_EXACT_TIMEOUT_S)
        set_deadline(deadline := time.monotonic() + timeout_s)
        view = await self._view_cache.acquire_view(tick := parse_watermark(header.watermark), timeout_s)
        lagging_shards = parse_lagging_shards(header.lagging_shards, view, tick)
        scope = dataclasses.replace(RowScope.from_view(view, query.schema), tick=tick, lagging_shards=lagging_shards)
        try:
            scope, other_scopes = check_as_of(view, scope), list_other_scopes(query, view, scope)
        except DraftmarkError:
            if request.as_of is not None:
                raise
            return await self.export_rows(query)  # A deletion took effect just after that watermark.
        source = ExactSource(self._engines, scope, ScanJob(deadline), other_scopes)
        resolved = await run_steps(partial(resolve_export, plan), query.add_query_log(source))
        scanned_scope = {**other_scopes, query.schema.name: scope}[_get_scanned_name(query)]
        pages = _Export(self, scanned_scope, source.job, resolved, timeout_s).generate_pages()
        tables, size_bytes = [header.table], 0
        while size_bytes < PAGE_BYTES and (page := await anext(pages, None)) is not None:
            tables.append(page)
            size_bytes += page.nbytes
        fields = {field.name: getattr(header, field.name) for field in dataclasses.fields(header)}
        fields |= {"table": pa.concat_tables(tables), "rows_scanned": source.job.row_count, "encoded_bodies": None}
        return (
            QueryResult(**fields)
            if size_bytes < PAGE_BYTES
            else StreamedResult(**fields, more_rows=_ExpiringPages(pages))
        )


class _ExpiringPages(AsyncIterator[pa.Table]):
    """Frees the slot and the files of an export whose client reads nothing for IDLE_TIMEOUT_S."""

    def __init__(self, pages: AsyncGenerator[pa.Table, None]) -> None:
        self._pages: AsyncGenerator[pa.Table, None] | None = pages
        self._start_timer()

    def _start_timer(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(IDLE_TIMEOUT_S, self._drop_pages, weakref.ref(self))

    @staticmethod
    def _drop_pages(reference: "weakref.ref[_ExpiringPages]") -> None:
        if (pages := reference()) is not None:
            pages._pages = None

    async def __anext__(self) -> pa.Table:
        self._timer.cancel()
        if self._pages is None:
            raise DraftmarkError(ErrorCode.TIMEOUT, f"the client read no row of the result for {IDLE_TIMEOUT_S:g} s")
        page = await anext(self._pages)
        self._start_timer()
        return page


class _Export:
    """The timeout applies to each step, since the client's speed decides the duration of the whole."""

    def __init__(
        self, exporter: RowExporter, scope: RowScope, job: ScanJob, resolved: ResolvedExport, timeout_s: float
    ) -> None:
        self._exporter = exporter
        self._scope, self._job = scope, job
        self._resolved = resolved
        self._timeout_s = timeout_s
        self._user_name, self._quotas = get_user_name(), get_scan_quotas()
        self._directory = exporter.context.gateway_config.cache_directory

    async def generate_pages(self) -> AsyncGenerator[pa.Table, None]:
        stage = self._resolved.stage
        skipped_count, remaining_count = stage.offset, stage.limit
        added_bytes = await self._run_in_thread(self._resolved.measure_added_texts)
        max_row_count = _MAX_ADDED_PAGE_BYTES // (added_bytes + 1) + 1
        with self._exporter.limit.reserve(1, self._user_name):
            async for rows in self._generate_sorted_rows() if self._resolved.order else self._generate_rows():
                rows, skipped_count = rows[skipped_count:][:remaining_count], max(skipped_count - len(rows), 0)
                for part in slice_table(rows, PAGE_BYTES):
                    for start in range(0, len(part), max_row_count):
                        page = part.slice(start, max_row_count)
                        yield await self._run_in_thread(partial(self._resolved.project_rows, page))
                if remaining_count is not None and (remaining_count := remaining_count - len(rows)) == 0:
                    return

    async def _run_in_thread(self, function: Callable[[], ResultT]) -> ResultT:
        with QueryBudget(self._user_name, time.monotonic() + self._timeout_s):
            return await self._exporter.executor.run_function(function)

    async def _iterate_in_thread(self, tables: Iterator[pa.Table]) -> AsyncIterator[pa.Table]:
        while (rows := await self._run_in_thread(partial(next, tables, None))) is not None:
            yield rows

    async def _generate_sorted_rows(self) -> AsyncIterator[pa.Table]:
        resolved = self._resolved
        sorter = ExternalSorter(
            Preview(resolved.scan.columns, resolved.predicate, 2**62, resolved.order), self._directory
        )
        async for rows in self._generate_rows():
            await self._run_in_thread(partial(sorter.add_rows, rows))
        async for rows in self._iterate_in_thread(sorter.read_sorted_rows()):
            yield rows

    async def _generate_rows(self) -> AsyncIterator[pa.Table]:
        scope = self._scope
        shard_ids = [shard_id for shard_id in scope.shard_ids if scope.get_through_tick(shard_id) > scope.after_tick]
        pending = deque((shard_id, scope.after_tick) for shard_id in shard_ids if self._resolved.predicate != NO_ROWS)
        while pending:
            starts = [pending.popleft() for _ in range(min(_FAN_OUT, len(pending)))]
            subscans = await gather_or_cancel(self._read_subscan(*start) for start in starts)
            for (shard_id, _), (spool, through_tick) in zip(starts, subscans, strict=True):
                if through_tick < scope.get_through_tick(shard_id):
                    pending.append((shard_id, through_tick))
                async for rows in self._iterate_in_thread(spool.read_pages()):
                    if len(rows):
                        yield rows

    async def _read_subscan(self, shard_id: int, after_tick: int) -> tuple[Spool, int]:
        """Return the next rows of a shard, and their last tick."""
        scope, resolved = self._scope, self._resolved
        ticks = after_tick, scope.get_through_tick(shard_id)
        request = PageRequest(
            b"",
            0,
            shard_id,
            scope.get_shard_schema(shard_id),
            *ticks,
            SUBSCAN_ROW_COUNT,
            resolved.scan.columns,
            resolved.predicate,
            self._user_name,
        )
        with suppress(TimeoutError):
            async with (
                self._quotas.hold_subscan(time.monotonic() + self._timeout_s, True) as cost,
                asyncio.timeout(self._timeout_s),
            ):
                for _ in range(_MAX_ATTEMPT_COUNT):
                    try:
                        return await self._read_cursor(replace(request, cursor_id=os.urandom(16)), cost)
                    except DraftmarkError as error:
                        if not error.retryable:
                            raise
                        failure = error
                    await asyncio.sleep(_RETRY_DELAY_S)
                raise failure
        raise DraftmarkError(ErrorCode.TIMEOUT, f"timeout_ms expired while reading the rows of shard-{shard_id}")

    async def _read_cursor(self, request: PageRequest, cost: SubscanCost) -> tuple[Spool, int]:
        context, spool = self._exporter.context, Spool(self._directory)
        call_replica = self._exporter.shard_client.call_replica
        start_time, spooling_s = time.monotonic(), 0.0
        response = await call_replica(request.shard_id, READ_PAGE, request, self._timeout_s, _HEDGE_AFTER_S)
        while True:
            response_time = time.monotonic()
            await self._run_in_thread(partial(spool.write_page, response.payload))
            spooling_s += time.monotonic() - response_time
            if response.is_last:
                cost.cost_s = time.monotonic() - start_time - spooling_s
                self._job.row_count += response.row_count
                return spool, response.through_tick
            if (node := context.topology.nodes.get(response.node_id)) is None:
                raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{response.node_id} has left the cluster")
            # The cursor has the predicate, which can hold a joined table.
            request = replace(request, page_index=request.page_index + 1, predicate=NO_ROWS)
            response = await context.rpc_client.call(node.address, READ_PAGE, request, _PAGE_TIMEOUT_S)
