"""Runs SELECT and EXPLAIN: chooses the watermark and the source of rows for each mode, and labels the answer."""

import asyncio
import contextlib
import dataclasses
import time
import weakref
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from datetime import datetime
from functools import partial

import msgspec
import pyarrow as pa
import xxhash

from draftmark.catalog.schema import TableSchema
from draftmark.catalog.ticks import format_watermark, parse_watermark
from draftmark.concurrency.query_budget import MIN_MODEL_TIMEOUT_S, set_deadline
from draftmark.concurrency.tasks import cancel_tasks
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.admission import BacklogEntry, LoopSlicer
from draftmark.gateway.answer_checks import check_answer
from draftmark.gateway.api import AnswerStatus, QueryRequest, QueryResult, User
from draftmark.gateway.coverage import classify_query
from draftmark.gateway.explanation import explain_estimates
from draftmark.gateway.metrics import GatewayMetrics
from draftmark.gateway.query_log_source import QueryLogSource, convert_entries
from draftmark.gateway.quotas import get_scan_quotas
from draftmark.gateway.result_cache import ResultCache
from draftmark.gateway.scanner import RowScope, ScanJob
from draftmark.gateway.select_driver import run_array_work, run_select
from draftmark.gateway.served_view import ServedView
from draftmark.gateway.sources import Engines, ExactSource, FallbackSource, ModelSource
from draftmark.gateway.view_cache import ViewCache
from draftmark.model.fitting.settings import FittingSettings
from draftmark.sql.execution.group_ids import request_group_ids
from draftmark.sql.execution.precision import ErrorTarget
from draftmark.sql.execution.row_sources import RowSource
from draftmark.sql.execution.visible_errors import describe_visible_error
from draftmark.sql.planning.plan import SelectPlan
from draftmark.sql.query_log_table import QUERY_LOG_TABLE

DEFAULT_TIMEOUT_S = 0.3
DEFAULT_FALLBACK_TIMEOUT_S = 10.0  # For the scans of a query that would otherwise be refused.
DEFAULT_EXACT_TIMEOUT_S = 60.0
DEFAULT_WATERMARK_TIMEOUT_S = 30.0
MIN_IDLE_US = 3_000_000  # Without a new row, after which exact scans of a table start early.
EXPLAIN_SCHEMA = pa.schema([("QUERY PLAN", pa.string())])
NO_TABLE = TableSchema("", ())  # The schema of a query without FROM.

_SCAN_CODES = (ErrorCode.NEEDS_EXACT, ErrorCode.LIMIT_EXCEEDED)  # Refusals of the models that a scan may not share.
_EXACT_TARGET = ErrorTarget(0.0)
_MAX_EXACT_ROW_COUNT = FittingSettings().exact_row_count  # Mode auto answers such a small table exactly.
_SHARD_PREFIX = "shard-"
_PROBE_TIMEOUT_S = 2.0


@dataclass(frozen=True)
class PlannedQuery:
    request: QueryRequest
    schema: TableSchema
    plan: SelectPlan
    plan_scan: Callable[[], Awaitable[SelectPlan]]  # As in mode exact, which does not split a sum of floats into terms.
    arrival_time: float  # By time.monotonic().
    backlog_entry: BacklogEntry
    now: datetime | None = None  # The value of now(), if `plan` uses it.
    other_schemas: tuple[TableSchema, ...] = ()
    owner_id: str = ""  # Of the user, whose learned measures the query reads.
    log_entries: pa.Table | None = None  # Those that the user may see, if the query reads draftmark_queries.

    async def load_log_entries(self, list_queries: Callable[[User], Awaitable[pa.Table]], user: User) -> "PlannedQuery":
        """The wait for the gateways' newest entries does not count against timeout_ms."""
        if self.request.as_of is not None:
            message = f"{QUERY_LOG_TABLE.name} has no earlier states, so a query of it takes no as_of"
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
        self.backlog_entry.release()
        start_time = time.monotonic()
        entries = await asyncio.to_thread(convert_entries, await list_queries(user))
        arrival_time = self.arrival_time + time.monotonic() - start_time
        return dataclasses.replace(self, log_entries=entries, arrival_time=arrival_time)

    def add_query_log(self, source: RowSource) -> RowSource:
        return source if self.log_entries is None else QueryLogSource(self.log_entries, source, self.schema.name)


def get_timeout_s(request: QueryRequest, default_s: float) -> float:
    return default_s if request.timeout_ms is None else request.timeout_ms / 1000


def label_result(table: pa.Table, request: QueryRequest, view: ServedView, command: str) -> QueryResult:
    lagging_shards = _format_lagging_shards(view.lagging_shards)
    return QueryResult(table, format_watermark(view.tick), request.confidence, command, view.status, lagging_shards)


def _replace_plan(query: PlannedQuery, plan: SelectPlan) -> PlannedQuery:
    """Also apply the request's options for group ids to `plan`."""
    if query.request.include_group_ids or query.request.group_ids is not None:
        plan = dataclasses.replace(plan, stage=request_group_ids(plan.stage, query.request.group_ids))
    return query if plan is query.plan else dataclasses.replace(query, plan=plan)


class QueryRunner:
    def __init__(self, view_cache: ViewCache, engines: Engines, metrics: GatewayMetrics) -> None:
        self._view_cache = view_cache
        self._engines = engines
        self._metrics = metrics
        metrics.sampled_row_budget.set_function(lambda: engines.model_executor.effort_controller.sampled_row_budget)
        self._result_cache = ResultCache()
        self._loop_slicer = LoopSlicer()

    async def run_query(self, query: PlannedQuery) -> QueryResult:
        request = query.request
        if request.as_of is not None and request.mode != "exact":
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, 'as_of requires mode "exact"')
        if request.lagging_shards and request.as_of is None:
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, "lagging_shards requires as_of")
        if request.group_ids is not None and request.mode != "exact":
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, 'group_ids requires mode "exact"')
        query = _replace_plan(query, query.plan)
        result = await (self._run_exact(query) if request.mode == "exact" else self._run_on_models(query))
        check_answer(request, result)
        self._metrics.record_query(request.mode, result, time.monotonic() - query.arrival_time)
        return result

    async def explain_query(self, query: PlannedQuery) -> QueryResult:
        request, schema = query.request, query.schema
        view = await self._acquire_view(query)
        set_deadline(time.monotonic() + max(get_timeout_s(request, 0), MIN_MODEL_TIMEOUT_S))
        lines = [f"Mode {request.mode}, watermark {format_watermark(view.tick)}, {len(view.shard_ids)} shards"]
        if schema is QUERY_LOG_TABLE:
            lines.append("Read the query log from the nodes of the first shard")
            return label_result(pa.table([lines], EXPLAIN_SCHEMA), request, view, "EXPLAIN")
        for aggregation in query.plan.aggregations:
            if request.mode == "exact":
                lines.append(f"Scan the rows of {schema.name} on every shard")
                continue
            widening = self._engines.auditor.get_widening(schema, aggregation)
            lines.append(f"Query class {classify_query(schema, aggregation)}, widened by the auditor {widening:g}x")
            confidence = query.plan.adjust_confidence(request.confidence)
            explain = partial(
                explain_estimates, view, schema, aggregation, confidence, request.max_error, query.owner_id
            )
            lines += await run_array_work(explain, 0)
            if request.mode == "auto":
                lines.append(f"Refine from rows the groups that miss max_error {request.max_error:g}, if time allows")
        if not query.plan.aggregations and schema is not NO_TABLE:
            lines.append(f"Preview rows of {schema.name}, shard by shard, up to the limit")
        return label_result(pa.table([lines], EXPLAIN_SCHEMA), request, view, "EXPLAIN")

    async def _acquire_view(self, query: PlannedQuery) -> ServedView:
        request = query.request
        min_tick = 0 if request.min_watermark is None else parse_watermark(request.min_watermark)
        timeout_s = get_timeout_s(request, DEFAULT_WATERMARK_TIMEOUT_S if min_tick else DEFAULT_TIMEOUT_S)
        if min_tick and min_tick > self._view_cache.latest_rows.tick:
            query.backlog_entry.release()
        else:
            # A tiny timeout_ms rules out refinement, but not the one coordinator read that every answer needs.
            timeout_s = max(timeout_s, DEFAULT_TIMEOUT_S)
        return await self._view_cache.acquire_view(min_tick, timeout_s, query.schema.table_id)

    async def _run_on_models(self, query: PlannedQuery) -> QueryResult:
        request, schema = query.request, query.schema
        view = await self._acquire_view(query)
        query.backlog_entry.check_wait(await self._loop_slicer.wait_for_slice())
        model_set = view.get_model_set(schema) if schema is not NO_TABLE and view.has_models(schema) else None
        options = (request.mode, request.confidence, request.max_error, request.timeout_ms, request.time_zone)
        cache_key = (
            request.sql,
            options,
            (request.max_absolute_error, request.allow_partial, request.allow_wide),
            request.now and query.now,
            request.include_group_ids,
            view.status,
            model_set and weakref.ref(model_set),  # An idle gateway must not keep replaced models mapped.
            query.other_schemas,
            view.list_learned_measures(schema, query.owner_id),
        )
        if result := self._result_cache.get_result(view.tick, cache_key):
            self._metrics.cache_hits.inc()
            return result
        # Without timeout_ms, the wait for min_watermark has a timeout of its own.
        start_time = time.monotonic() if request.min_watermark and not request.timeout_ms else query.arrival_time
        timeout_s = get_timeout_s(request, DEFAULT_TIMEOUT_S if query.plan.aggregations else DEFAULT_EXACT_TIMEOUT_S)
        job = ScanJob(start_time + timeout_s, is_background=timeout_s > DEFAULT_TIMEOUT_S, start_time=start_time)
        set_deadline(max(job.deadline, time.monotonic() + MIN_MODEL_TIMEOUT_S))
        scope = RowScope.from_view(view, schema)
        confidence = query.plan.adjust_confidence(request.confidence)
        target = ErrorTarget(request.max_error, request.max_absolute_error) if request.mode == "auto" else None
        if target and scope.row_count <= _MAX_EXACT_ROW_COUNT:
            target = _EXACT_TARGET
        source = ModelSource(
            self._engines,
            scope,
            job,
            list_other_scopes(query, view, scope),
            view,
            confidence,
            target,
            query.backlog_entry,
            owner_id=query.owner_id,
            may_exceed_timeout=request.timeout_ms is None,
            max_error=request.max_error / (2 if confidence > request.confidence else 1),
        )
        if query.plan.aggregations or query.other_schemas or schema is NO_TABLE:
            result = await _answer_aggregates(query, source)
            if result.visible_error and source.is_effort_reduced:  # The answer would be refused.
                source = dataclasses.replace(source, needs_full_effort=True, is_fully_refined=True)
                result = await _answer_aggregates(query, source)
            if result.visible_error and (view.status == "complete" or request.allow_partial):
                result = await _refine_visible_errors(query, source, result)
            is_wide = not result.max_error_met or job.row_count > 0
            self._view_cache.workload.record_answer(source.aggregations, query.owner_id, is_wide)
        else:
            query.backlog_entry.release()
            result = await _execute_plan(query, ExactSource(self._engines, scope, job, {}), view.status)
        # Other users share the cache, and a quota may have prevented the refinement that they would get.
        is_shareable = query.log_entries is None and (result.max_error_met or not get_scan_quotas().accounts)
        if model_set is not None and is_shareable:
            self._result_cache.put_result(view.tick, cache_key, result, len(request.sql), query.plan.reads_clock)
        return result

    async def _run_exact(self, query: PlannedQuery) -> QueryResult:
        request = query.request
        query.backlog_entry.release()
        deadline = query.arrival_time + get_timeout_s(request, DEFAULT_EXACT_TIMEOUT_S)
        set_deadline(deadline)
        min_tick = 0 if request.min_watermark is None else parse_watermark(request.min_watermark)

        async def scan_scope(view: ServedView, scope: RowScope, status: AnswerStatus) -> QueryResult:
            source = ExactSource(self._engines, scope, ScanJob(deadline), list_other_scopes(query, view, scope))
            return await _execute_plan(query, source, status)

        if request.as_of is not None:
            return await scan_scope(*await self._choose_past_scope(query.schema, request, min_tick, deadline))
        served, schemas = self._view_cache.latest_view, (query.schema, *query.other_schemas)
        if served.lagging_shards or not all(_is_idle(served, schema) for schema in schemas):
            return await scan_scope(*await self._choose_current_scope(query.schema, min_tick, deadline))
        # The next watermark probably adds no row to these tables, so they are scanned during the wait for it.
        early_scan = asyncio.create_task(scan_scope(served, RowScope.from_view(served, query.schema), served.status))
        try:
            view, scope, status = await self._choose_current_scope(query.schema, min_tick, deadline)
            if all(view.has_equal_rows(served, schema) for schema in schemas) and not _has_failed(early_scan):
                return dataclasses.replace(await early_scan, watermark=format_watermark(view.tick), status=status)
        finally:
            await cancel_tasks([early_scan])
        return await scan_scope(view, scope, status)

    async def _choose_current_scope(
        self, schema: TableSchema, min_tick: int, deadline: float
    ) -> tuple[ServedView, RowScope, AnswerStatus]:
        """Scan at the tick of a served view, so that exact answers keep watermarks monotonic too."""
        try:
            async with asyncio.timeout(deadline - time.monotonic()):
                min_tick = max(min_tick, await self._view_cache.read_acknowledged_tick())
        except TimeoutError:
            raise DraftmarkError(ErrorCode.TIMEOUT, "timeout_ms expired while reading from the coordinator") from None
        view = await self._view_cache.acquire_view(min_tick, deadline - time.monotonic())
        scope = RowScope.from_view(view, schema)
        if view.lagging_shards and schema is not NO_TABLE:
            timeout_s = min(_PROBE_TIMEOUT_S, (deadline - time.monotonic()) / 2)
            # Omitting such a shard would take back rows that earlier answers covered.
            if shard_ids := await self._engines.scanner.find_unreachable_shards(scope, timeout_s):
                raise DraftmarkError(
                    ErrorCode.UNAVAILABLE,
                    f"no replica of shard-{shard_ids[0]} can be scanned; retry, use mode "
                    '"model", or omit the shard by passing as_of and null for it in lagging_shards',
                )
        return view, scope, view.label_table(schema.table_id).status

    async def _choose_past_scope(
        self, schema: TableSchema, request: QueryRequest, min_tick: int, deadline: float
    ) -> tuple[ServedView, RowScope, AnswerStatus]:
        assert request.as_of is not None
        tick = parse_watermark(request.as_of)
        if tick < max(min_tick, 0):
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, "as_of is earlier than min_watermark, or than 1970")
        view = await self._view_cache.acquire_view(tick, deadline - time.monotonic())
        lagging_shards = parse_lagging_shards(request.lagging_shards or {}, view, tick)
        scope = dataclasses.replace(RowScope.from_view(view, schema), tick=tick, lagging_shards=lagging_shards)
        return (
            view,
            check_as_of(view, scope),
            "partial" if lagging_shards else "complete" if self._view_cache.is_fresh(tick) else "stale",
        )


def _is_idle(view: ServedView, schema: TableSchema) -> bool:
    return 0 < view.get_last_write_tick(schema) <= view.tick - MIN_IDLE_US


def _has_failed(task: asyncio.Task[QueryResult]) -> bool:
    return task.done() and task.exception() is not None


def check_as_of(view: ServedView, scope: RowScope) -> RowScope:
    """Return `scope` with the rows that have expired since its tick, or refuse it if rows of that tick may be gone."""
    if scope.tick < (tick := view.get_deletions(scope.schema).effective_tick):
        message = f'as_of is before {format_watermark(tick)}, when rows were deleted from "{scope.schema.name}"'
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
    if scope.after_tick and scope.tick < scope.after_tick:
        message = f"retention has dropped the rows up to {format_watermark(scope.after_tick)}, which includes as_of"
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
    if (expiry := view.find_next_expiry(scope.schema, scope.tick)) is None:
        return scope
    if not expiry.is_in_grace_period(view.tick):
        watermark = format_watermark(expiry.effective_tick)
        message = f'as_of is before {watermark}, when retention dropped rows of "{scope.schema.name}"'
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
    return dataclasses.replace(scope, after_tick=expiry.previous_retained_tick)


def list_other_scopes(query: PlannedQuery, view: ServedView, scope: RowScope) -> dict[str, RowScope]:
    """Return the rows of the query's other tables at the watermark of `scope`."""
    return {
        schema.name: check_as_of(
            view,
            dataclasses.replace(RowScope.from_view(view, schema), tick=scope.tick, lagging_shards=scope.lagging_shards),
        )
        for schema in query.other_schemas
    }


async def _answer_aggregates(query: PlannedQuery, source: ModelSource) -> QueryResult:
    job, view = source.job, source.view
    try:
        result = await _execute_plan(query, source, view.status)
    except DraftmarkError as refusal:
        may_scan = refusal.code in _SCAN_CODES or not view.has_models(query.schema)
        if query.request.mode != "auto" or not may_scan:
            raise
        if refusal.code in _SCAN_CODES and (longer := _extend_timeout(query, source)):
            source = longer
        return await _scan_instead(query, source, refusal)
    if (target := source.target) is None or _meets_target(result, target):
        return result
    is_refined = job.row_count or source.is_fully_refined
    # Refining the terms of a sum cannot remove their rounding.
    if source.is_scan_preferred or (is_refined and await _splits_float_sums(query)):
        with contextlib.suppress(DraftmarkError):
            return await _scan_instead(query, source, DraftmarkError(ErrorCode.TIMEOUT, "max_error is not met"))
    if target != _EXACT_TARGET and source.is_fully_refined and time.monotonic() < job.deadline:
        # An outer query's arithmetic or selection can miss the target although each of its inputs meets it.
        retried = await _execute_plan(query, dataclasses.replace(source, target=_EXACT_TARGET), view.status)
        return retried if _meets_target(retried, target) else dataclasses.replace(result, rows_scanned=job.row_count)
    return result


def _meets_target(result: QueryResult, target: ErrorTarget) -> bool:
    return result.visible_error is None if target.is_visible_only else result.max_error_met


def _extend_timeout(query: PlannedQuery, source: ModelSource) -> ModelSource | None:
    """Return `source` with DEFAULT_FALLBACK_TIMEOUT_S at low priority, or None with timeout_ms or under saturation."""
    if query.request.timeout_ms is not None or source.engines.refiner.is_saturated():
        return None
    deadline = max(source.job.deadline, source.job.start_time + DEFAULT_FALLBACK_TIMEOUT_S)
    job = dataclasses.replace(source.job, deadline=deadline, is_background=True, hedge_after_s=None)
    return dataclasses.replace(source, job=job, is_fully_refined=True)


async def _refine_visible_errors(query: PlannedQuery, source: ModelSource, result: QueryResult) -> QueryResult:
    """Answer again with more time, since `result` would be refused. Only the groups with visible errors need a scan."""
    if source.target is None:
        return result
    # A raised timeout_ms may have been spent on narrowing the smallest groups.
    longer = _extend_timeout(query, source) or dataclasses.replace(source, is_fully_refined=True)
    if not longer.job.is_background or time.monotonic() > longer.job.deadline:
        return result
    longer.target = source.target._replace(is_visible_only=True)
    try:
        return await _answer_aggregates(query, longer)
    except DraftmarkError as error:
        if not error.retryable:
            raise
        return result


async def _splits_float_sums(query: PlannedQuery) -> bool:
    return query.plan.adds_float_totals or (await query.plan_scan()).aggregations != query.plan.aggregations


async def _scan_instead(query: PlannedQuery, source: ModelSource, refusal: DraftmarkError) -> QueryResult:
    """Raise `refusal` if the scan does not fit the timeout or the scan budget."""
    job, view, query = source.job, source.view, _replace_plan(query, await query.plan_scan())
    if job.is_background:
        query.backlog_entry.release()
    return await _execute_plan(
        query, FallbackSource(source.engines, source.scope, job, source.other_scopes, view, refusal), view.status
    )


async def _execute_plan(query: PlannedQuery, source: ExactSource, status: AnswerStatus) -> QueryResult:
    request, scope = query.request, source.scope
    selected = await run_select(query.plan, query.add_query_log(source), request.max_absolute_error)
    max_error_met, visible_error = bool(selected.max_relative_error <= request.max_error), None
    if not max_error_met and not request.allow_wide:
        target = ErrorTarget(request.max_error, request.max_absolute_error)
        arguments = (selected.table, query.plan.bound_indices, selected.decided_masks, selected.selection_error, target)
        visible_error = await run_array_work(lambda: describe_visible_error(*arguments), selected.table.num_rows)
    return QueryResult(
        selected.table,
        format_watermark(scope.tick),
        request.confidence,
        status=status,
        lagging_shards=_format_lagging_shards(scope.lagging_shards),
        max_error_met=max_error_met,
        rows_scanned=source.job.row_count,
        retained_since=_format_retained_since([scope, *source.other_scopes.values()]),
        bound_indices=tuple(query.plan.bound_indices),
        visible_error=visible_error,
        now=query.now,
        group_ids=selected.group_ids,
        schema_id=None if selected.group_ids is None else _compute_schema_id([query.schema, *query.other_schemas]),
        time_bucket_us=None if selected.group_ids is None else query.plan.stage.find_time_bucket_us(),
    )


def _format_retained_since(scopes: list[RowScope]) -> str | None:
    ticks = [scope.after_tick for scope in scopes if scope.schema.retention_us or scope.after_tick]
    return format_watermark(max(ticks)) if ticks else None


def _compute_schema_id(schemas: list[TableSchema]) -> str:
    """A dropped column keeps its index, so one that is added again under its name changes the result."""
    tables = {schema.name: (schema.table_id, schema.columns) for schema in schemas}
    return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(tables, order="sorted"))


def _format_lagging_shards(ticks: Mapping[int, int | None]) -> dict[str, str | None]:
    return {f"{_SHARD_PREFIX}{id_}": None if tick is None else format_watermark(tick) for id_, tick in ticks.items()}


def parse_lagging_shards(watermarks: Mapping[str, str | None], view: ServedView, tick: int) -> dict[int, int | None]:
    shard_ids = {f"{_SHARD_PREFIX}{shard_id}": shard_id for shard_id in view.shard_ids}
    ticks: dict[int, int | None] = {}
    for name, watermark in watermarks.items():
        if name not in shard_ids:
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"lagging_shards names {name!r}, which is not a shard")
        shard_tick = ticks[shard_ids[name]] = None if watermark is None else parse_watermark(watermark)
        if shard_tick is not None and not 0 <= shard_tick <= tick:
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"the watermark of {name} is not between 1970 and as_of")
    return ticks
