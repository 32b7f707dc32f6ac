"""DELETE and TRUNCATE: commits a tombstone to the catalog, and waits until the published view applies it."""

import asyncio
import dataclasses
import time
from collections.abc import Awaitable, Callable

import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.query_budget import set_deadline
from draftmark.controller.deletions import MAX_DELETION_RECORD_BYTES, MAX_DELETION_RECORD_COUNT, get_deletion_key
from draftmark.coordinator.records import encode_record, get_table_key
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import QueryRequest, QueryResult
from draftmark.gateway.catalog import LEASE_S, Catalog
from draftmark.gateway.queries import label_result
from draftmark.gateway.scanner import RowScope, ScanJob
from draftmark.gateway.select_driver import run_select
from draftmark.gateway.served_view import ServedView
from draftmark.gateway.sources import Engines, ExactSource
from draftmark.gateway.view_cache import ViewCache
from draftmark.process.formats import get_active_formats
from draftmark.scan.predicates import has_expressions
from draftmark.sql.aggregation import Aggregation, And, GroupEstimates, Measure, Predicate
from draftmark.sql.execution.projection import GroupSelector
from draftmark.sql.expressions import build_unsupported_error
from draftmark.sql.parsing.tokens import check_limit
from draftmark.sql.planning.plan import SelectPlan
from draftmark.storage.commands import AddTombstone, encode_entry

_FENCE_TIMEOUT_S = 10.0


class RowDeleter:
    def __init__(
        self,
        catalog: Catalog,
        view_cache: ViewCache,
        engines: Engines,
        fence_abandoned_writes: Callable[[float], Awaitable[None]],
    ) -> None:
        self._fence_abandoned_writes = fence_abandoned_writes
        self._catalog = catalog
        self._view_cache = view_cache
        self._engines = engines

    async def delete_rows(
        self, schemas: list[TableSchema], count_plan: SelectPlan, request: QueryRequest, deadline: float
    ) -> QueryResult:
        """Delete from the first of `schemas`; subqueries read the others.

        Counting the rows first also proves that the predicate raises no error on any of them.
        """
        set_deadline(deadline)
        view = await self._acquire_complete_view(deadline)
        await self._catalog.confirm_tables(schemas, view, deadline - time.monotonic())
        scopes = {schema.name: RowScope.from_view(view, schema) for schema in schemas}
        source = _CountingSource(self._engines, scopes[schemas[0].name], ScanJob(deadline), scopes)
        row_count = (await run_select(count_plan, source)).table[0][0].as_py()
        if row_count:
            if row_count != source.row_count:
                raise build_unsupported_error("a DELETE condition that is not one filter on the table's rows")
            if schemas[0].primary_key and has_expressions(source.aggregation.predicate):
                hint = "the count has not evaluated it on replaced rows; compare columns with constants"
                raise build_unsupported_error("an expression in a DELETE from a table with a primary key", hint)
            view, number = await self._apply_tombstone(source.scope, source.aggregation.predicate, deadline)
            if number - 1 > source.scope.schema.deletion_count:
                row_count = await source.recount_rows(number - 1, view.get_deletions(schemas[0]).tombstone_tick)
        return label_result(pa.table({}), request, view, f"DELETE {row_count}")

    async def truncate_table(self, schema: TableSchema, request: QueryRequest, deadline: float) -> QueryResult:
        scope = RowScope.from_view(await self._acquire_complete_view(deadline), schema)
        view, _ = await self._apply_tombstone(scope, None, deadline)
        return label_result(pa.table({}), request, view, "TRUNCATE TABLE")

    async def _acquire_complete_view(self, deadline: float) -> ServedView:
        """Return a view with all the rows that any earlier write, even an abandoned one, will ever store."""
        if self._view_cache.latest_view.lagging_shards:
            await self._acquire_current_view(deadline)
        try:
            await self._fence_abandoned_writes(min(deadline - time.monotonic(), _FENCE_TIMEOUT_S))
        except DraftmarkError as error:
            raise DraftmarkError(error.code, f"no row was deleted, because {error}") from None
        return await self._acquire_current_view(deadline)

    async def _acquire_current_view(self, deadline: float) -> ServedView:
        view = await self._view_cache.acquire_current_view(deadline - time.monotonic())
        if view.lagging_shards:
            message = f"shard-{min(view.lagging_shards)} is lagging, so no row was deleted; retry when it has returned"
            raise DraftmarkError(ErrorCode.UNAVAILABLE, message)
        return view

    async def _apply_tombstone(
        self, scope: RowScope, predicate: Predicate | None, deadline: float
    ) -> tuple[ServedView, int]:
        """Delete the rows of `scope` that match `predicate`; None truncates.

        Return the first view without them, and the number of the deletion.
        """
        schema = scope.schema

        def create_writes() -> dict[str, bytes]:
            nonlocal schema
            current = self._catalog.get_current_schema(schema)
            current.require_reconciled()
            schema = replace(current, deletion_count=current.deletion_count + 1)
            if predicate is None:
                truncated_tick = max(current.truncated_tick, scope.tick)
                schema = replace(schema, truncated_tick=truncated_tick, truncation_number=schema.deletion_count)
            applied_count = self._view_cache.latest_view.get_deletions(schema).count
            if schema.deletion_count - applied_count > MAX_DELETION_RECORD_COUNT:
                message = f'table "{schema.name}" has {MAX_DELETION_RECORD_COUNT} deletions in progress'
                raise DraftmarkError(ErrorCode.OVERLOADED, message)
            entry = encode_entry([AddTombstone(schema, scope.after_tick, scope.tick, predicate or And())])
            check_limit("the size in bytes of the DELETE condition", len(entry), MAX_DELETION_RECORD_BYTES)
            return {
                get_table_key(schema.name): encode_record(schema),
                get_deletion_key(schema.table_id, schema.deletion_count): entry,
            }

        await self._catalog.commit_change(create_writes, deadline - time.monotonic())
        lease_expiry_time = time.monotonic() + LEASE_S
        try:
            await self._view_cache.wait_for_deletions(schema, deadline - time.monotonic())
        except DraftmarkError:
            if schema.primary_key and get_active_formats().messages < 2:  # A write of release 0.5.0 trusts its lease.
                await asyncio.sleep(lease_expiry_time - time.monotonic())
            raise
        view = self._view_cache.latest_view
        if predicate is None:  # Every gateway must know `truncated_tick`.
            await asyncio.sleep(lease_expiry_time - time.monotonic())
        tick = view.get_deletions(schema).effective_tick or view.tick
        return dataclasses.replace(view, tick=tick), schema.deletion_count


class _CountingSource(ExactSource):
    """Records the last plain count. Earlier aggregations belong to subqueries."""

    aggregation: Aggregation
    select_groups: GroupSelector
    row_count = 0

    async def aggregate(self, aggregation: Aggregation, select_groups: GroupSelector) -> GroupEstimates:
        estimates = await super().aggregate(aggregation, select_groups)
        is_count = not aggregation.group_keys and aggregation.measures == (Measure("count"),)
        self.aggregation, self.select_groups = aggregation, select_groups
        self.row_count = estimates.measures[0].estimate[0].as_py() if is_count else 0
        return estimates

    async def recount_rows(self, deletion_count: int, tombstone_tick: int) -> int:
        """Repeat that count without the rows of the deletions that were in progress during it."""
        schema = replace(self.scope.schema, deletion_count=deletion_count, tombstone_tick=tombstone_tick)
        self.scope = dataclasses.replace(self.scope, schema=schema)
        try:
            await self.aggregate(self.aggregation, self.select_groups)
        except DraftmarkError as error:
            raise DraftmarkError(error.code, f"the rows are deleted, but counting them failed: {error}") from None
        return self.row_count
