"""The Gateway that the HTTP and PostgreSQL servers call."""

from __future__ import annotations  # Each query defines closures, which would evaluate theirs.

import asyncio
import dataclasses
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager, suppress
from datetime import UTC, datetime
from functools import partial
from typing import Any

import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.access import Privilege, Role
from draftmark.catalog.schema import TableSchema
from draftmark.catalog.ticks import convert_to_microseconds, format_watermark
from draftmark.concurrency.fair_share import ResultT
from draftmark.concurrency.query_budget import QueryBudget, get_deadline, set_deadline
from draftmark.controller.health import list_under_replicated_shards
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.admission import BacklogEntry, CapacityLimit, QueryAdmission
from draftmark.gateway.api import PreparedInsert, QueryRequest, QueryResult, ScramCredentials, User
from draftmark.gateway.auditor import Auditor
from draftmark.gateway.authentication import Authenticator
from draftmark.gateway.catalog import Catalog
from draftmark.gateway.ddl import change_catalog, describe_command
from draftmark.gateway.deletion import RowDeleter
from draftmark.gateway.exports import RowExporter, is_streamed
from draftmark.gateway.health import HealthMonitor
from draftmark.gateway.insertion import TableWriter, collect_insert
from draftmark.gateway.keyed_writes import KeyedWritePreparer
from draftmark.gateway.long_statements import run_sql_work
from draftmark.gateway.metrics import GatewayMetrics
from draftmark.gateway.model_executor import ModelExecutor
from draftmark.gateway.offloading import QueryOffloader
from draftmark.gateway.process_load import LoadTable, ProcessLoad
from draftmark.gateway.queries import (
    DEFAULT_EXACT_TIMEOUT_S,
    EXPLAIN_SCHEMA,
    NO_TABLE,
    PlannedQuery,
    QueryRunner,
    get_timeout_s,
    label_result,
)
from draftmark.gateway.query_log import QUERIES_SCHEMA, QueryLog
from draftmark.gateway.quotas import QuotaEnforcer
from draftmark.gateway.refinement import Refiner
from draftmark.gateway.roles import ROLES_SCHEMA, describe_roles
from draftmark.gateway.scan_planner import ScanPlanner
from draftmark.gateway.scanner import RowScope, ScanJob, ShardScanner
from draftmark.gateway.select_driver import run_select
from draftmark.gateway.served_view import ServedView
from draftmark.gateway.shared_read import SharedReads
from draftmark.gateway.sources import Engines, ExactSource
from draftmark.gateway.sql_views import (
    ResolvedSelect,
    check_name_is_free,
    list_readable_views,
    measure_view_texts,
    resolve_select,
)
from draftmark.gateway.statistics_cache import StatisticsCache
from draftmark.gateway.stream_positions import StreamPositions
from draftmark.gateway.table_replacement import TableReplacer
from draftmark.gateway.users import (
    USERS_SCHEMA,
    can_see_table,
    derive_owner_id,
    describe_users,
    require_owner,
    require_privilege,
    require_role,
)
from draftmark.gateway.view_cache import MIN_COORDINATOR_TIMEOUT_S, ViewCache
from draftmark.gateway.warmup import warm_up_models
from draftmark.ingest.admission import BACKLOG_LIMIT, BUSY_BACKLOG_LIMIT
from draftmark.ingest.insert_result import InsertResult
from draftmark.ingest.routing_history import has_unrecorded_files
from draftmark.ingest.streams import PositionChange, StreamPosition
from draftmark.ingest.writer import BatchWriter
from draftmark.process.heap import trim_heap_periodically
from draftmark.replication.client import ShardClient
from draftmark.replication.survey import Problem, describe_training
from draftmark.sql.binding.parameters import Parameters
from draftmark.sql.generated_columns import build_check_query, check_inserted_rows
from draftmark.sql.parsing.parser import parse_statement, parse_uncached_statement
from draftmark.sql.parsing.statements import (
    AddColumn,
    CatalogStatement,
    CreateTableAs,
    DeleteRows,
    DropColumn,
    Explain,
    Insert,
    OptimizeTable,
    ReplaceTable,
    Select,
    SetTableOptions,
    Show,
    TruncateTable,
)
from draftmark.sql.parsing.table_definitions import alter_table
from draftmark.sql.planning.assignments import bind_insert, describe_outputs
from draftmark.sql.planning.planner import SelectPlan, plan_select
from draftmark.sql.query_log_table import QUERY_LOG_TABLE
from draftmark.sql.views import ViewDefinition

DEFAULT_DDL_TIMEOUT_S = 600.0
MAX_STATEMENT_COUNT = 4096  # In progress, including those that wait for a watermark or a scan.

_INSERT_TIMEOUT_S = 60.0
_TRUNCATION_TIMEOUT_S = 25.0
_CATALOG_TIMEOUT_S = 5.0
_METRICS_AGE_S_PER_NODE = 0.01  # Metrics ask at most 100 nodes a second for their reports.


class GatewayService:
    """Implements gateway.api.Gateway."""

    def __init__(self, context: ProcessContext, shared_reads: SharedReads, load_table: LoadTable | None = None) -> None:
        self.metrics = GatewayMetrics()
        self._context = context
        self._shard_client = ShardClient(context)
        self._admission = QueryAdmission(shared_reads.view)
        self._view_cache = ViewCache(context, shared_reads.view, self._admission.is_busy)
        admin_token, witnesses = context.gateway_config.admin_token, self._view_cache.witnesses
        self._catalog = Catalog(context.coordinator, admin_token, shared_reads.catalog_version, witnesses)
        self._authenticator = Authenticator(self._catalog, context.gateway_config)
        self._writer = BatchWriter(
            context,
            self._shard_client,
            lambda: self._view_cache.latest_view.tick,
            lambda: self._view_cache.issued_tick,
            lambda: self._view_cache.latest_view.lagging_shards,
        )
        self._statement_limit = CapacityLimit(MAX_STATEMENT_COUNT, "statements in progress")
        self._health = HealthMonitor(context)
        self._query_log = QueryLog(context)
        self._quotas = QuotaEnforcer(context)
        self._streams = StreamPositions(context)
        self.metrics.registry.register(self._streams)
        scanner = ShardScanner(context, self._shard_client, self._admission.serves_other_estimates)
        planner = ScanPlanner(scanner, self._writer, StatisticsCache(context, self._shard_client))
        refiner = Refiner(planner, self._admission, self.metrics)
        process_index = context.gateway_config.process_index
        self._load = load = ProcessLoad(load_table or LoadTable(), process_index, self._admission.is_full)
        auditor = Auditor(context, planner, self.metrics, shared_reads.audit_lease)
        self._engines = Engines(scanner, planner, ModelExecutor(load), refiner, auditor)
        self._query_runner = QueryRunner(self._view_cache, self._engines, self.metrics)
        self._exporter = RowExporter(context, self._shard_client, self._view_cache, self._query_runner, self._engines)
        self._table_writer = TableWriter(
            context.coordinator, self._catalog, self._view_cache, self.insert_rows, self.find_used_keys
        )
        self._replacer = TableReplacer(context.coordinator, self._catalog, self._view_cache)
        self._keyed_writes = KeyedWritePreparer(context, self._shard_client, self._view_cache)
        self._deleter = RowDeleter(self._catalog, self._view_cache, self._engines, self._writer.fence_abandoned_writes)
        execute_locally = partial(self._admit_statement, self._execute_locally)
        self._offloader = QueryOffloader(context.gateway_config, load, execute_locally, self.metrics.registry)

    @asynccontextmanager
    async def serve(self) -> AsyncIterator[None]:
        """Enter once a view and the catalog are loaded, and run the background tasks until exit."""
        async with AsyncExitStack() as stack:
            stack.callback(self._authenticator.close)
            stack.callback(self._engines.scanner.close)
            stack.callback(self._exporter.executor.close)
            stack.callback(self._engines.model_executor.close)
            stack.push_async_callback(self._view_cache.close)
            await self._view_cache.start()
            stack.push_async_callback(self._writer.close)
            await self._writer.start()
            group = await stack.enter_async_context(asyncio.TaskGroup())
            auditor = self._engines.auditor
            for run in (
                self._catalog.run_renewals,
                auditor.follow_widenings,
                auditor.run_audits,
                self._health.run_samples,
                self._health.members.run_checks,
                self._query_log.run_flushes,
                trim_heap_periodically,
            ):
                stack.callback(group.create_task(run()).cancel)
            await self._catalog.refresh(DEFAULT_DDL_TIMEOUT_S)
            await asyncio.to_thread(warm_up_models, self._view_cache.latest_view, list(self._catalog.tables.values()))
            await stack.enter_async_context(self._offloader.serve())
            yield

    def authenticate_token(self, token: str, client_host: str = "") -> Coroutine[Any, Any, User]:
        return self._authenticator.authenticate_token(token, client_host)

    async def get_scram_credentials(self, user_name: str) -> tuple[User | None, ScramCredentials | None]:
        return await self._authenticator.get_scram_credentials(user_name)

    async def authenticate_password(self, user_name: str, password: str, client_host: str) -> User:
        return await self._authenticator.authenticate_password(user_name, password, client_host)

    async def refresh_user(self, user: User) -> User:
        return await self._authenticator.refresh_user(user)

    async def list_tables(self, user: User) -> list[TableSchema]:
        await self._catalog.refresh(_CATALOG_TIMEOUT_S, is_read=True)
        user = await self._authorize_user(user, "restricted", _CATALOG_TIMEOUT_S, is_read=True)
        return [schema.to_public() for schema in self._catalog.tables.values() if can_see_table(user, schema.table_id)]

    async def list_views(self, user: User) -> list[ViewDefinition]:
        user = await self._authorize_user(user, "restricted", _CATALOG_TIMEOUT_S, is_read=True)
        return list_readable_views(self._catalog.relations, user)

    async def get_table(self, name: str, user: User, privilege: Privilege | None = None) -> TableSchema:
        user = await self._authorize_user(user, "restricted", _CATALOG_TIMEOUT_S)
        schema = self._catalog.tables.get(name)
        require_privilege(user, privilege, name, schema.table_id if schema else "")
        return schema or await self._catalog.get_table(name, _CATALOG_TIMEOUT_S)

    async def describe_statement(
        self, sql: str, time_zone: str, user: User, parameters: Parameters = None
    ) -> tuple[pa.Schema, tuple[int, ...]]:
        parse = partial(parse_uncached_statement, sql, parameters) if parameters else partial(parse_statement, sql)
        statement, request = await run_sql_work(parse, len(sql)), QueryRequest(sql, time_zone=time_zone)
        if isinstance(statement, Select):
            plan = await self._plan_query(statement, request, user)
            return plan.result_schema, tuple(plan.bound_indices)
        if isinstance(statement, Explain | CreateTableAs):
            await self._plan_query(statement.select, request, user)
        if isinstance(statement, Insert):
            schema = await self.get_table(statement.table_name, user, "INSERT")
            await self._plan_query(bind_insert(statement, schema), request, user)
        if isinstance(statement, DeleteRows):
            await self._plan_query(statement.count_query, replace(request, mode="exact"), user)
        if isinstance(statement, Show):
            return {"users": USERS_SCHEMA, "roles": ROLES_SCHEMA, "queries": QUERIES_SCHEMA}[statement.subject], ()
        return EXPLAIN_SCHEMA if isinstance(statement, Explain) else pa.schema([]), ()

    async def _plan_query(self, select: Select, request: QueryRequest, user: User) -> SelectPlan:
        async def get_plan(schemas: list[TableSchema], plan: SelectPlan) -> SelectPlan:
            return plan

        resolved = await self._resolve_select(select, user, _CATALOG_TIMEOUT_S, is_read=True)
        return await self._choose_main_table(resolved, request, datetime.now(UTC), get_plan)

    def execute_statement(self, request: QueryRequest, user: User) -> Coroutine[Any, Any, QueryResult]:
        return self._offloader.execute_statement(request, user)

    async def _admit_statement(
        self, run: Callable[[QueryRequest, User, BacklogEntry], Awaitable[ResultT]], request: QueryRequest, user: User
    ) -> ResultT:
        """Every query takes this path, where a context manager for each step would cost 20 more calls."""
        backlog_entry = reservation = None
        try:
            timeout_s = (request.timeout_ms or 0) / 1000
            backlog_entry = self._admission.admit_query(user.name, timeout_s, request.mode == "exact")
            reservation = self._statement_limit.reserve(1, user.name)
            if self._admission.is_full():
                self._load.publish_load()
            with QueryBudget(user.name):
                return await run(request, user, backlog_entry)
        except DraftmarkError as error:
            self.metrics.errors.labels(error.code).inc()
            raise
        finally:
            if backlog_entry:
                backlog_entry.release()
            if reservation:
                reservation.release()

    async def _execute_locally(self, request: QueryRequest, user: User, backlog_entry: BacklogEntry) -> QueryResult:
        arrival_time = time.monotonic()
        statement = await run_sql_work(partial(parse_statement, request.sql), len(request.sql))
        if not isinstance(statement, (Select, Explain)):
            backlog_entry.release()
            if isinstance(statement, Insert | CreateTableAs):
                return await self._write_rows(statement, request, user, backlog_entry)
            if isinstance(statement, AddColumn) and statement.column.expression:
                return await self._add_generated_column(statement, request, user, backlog_entry)
            return await self._execute_command(statement, request, user)
        outcome: QueryResult | str = "canceled"
        try:
            outcome = result = await self._answer_query(statement, request, user, arrival_time, backlog_entry)
            return result
        except Exception as error:
            outcome = error.code if isinstance(error, DraftmarkError) else ErrorCode.INTERNAL
            raise
        finally:
            self._query_log.record_query(user, request, time.monotonic() - arrival_time, outcome)

    async def _answer_query(
        self,
        statement: Select | Explain,
        request: QueryRequest,
        user: User,
        arrival_time: float,
        backlog_entry: BacklogEntry,
    ) -> QueryResult:
        is_slow_allowed = request.mode == "exact" or request.min_watermark is not None
        timeout_s = get_timeout_s(request, _CATALOG_TIMEOUT_S if is_slow_allowed else 0)
        timeout_s = max(timeout_s, MIN_COORDINATOR_TIMEOUT_S)
        is_read = request.mode != "exact"
        if not (self._catalog.has_read_lease() if is_read else self._catalog.has_lease()):
            with backlog_entry.suspend():  # A wait for the coordinator is no overload.
                await self._catalog.ensure_lease(timeout_s, is_read)
        resolved = await self._resolve_select(
            statement.select if isinstance(statement, Explain) else statement, user, timeout_s, is_read
        )
        user, reads_log = self._authenticator.update_rights(user), False
        quotas = self._authenticator.get_role_graph().list_quotas(user)
        for each in resolved.schemas:
            reads_log |= each is QUERY_LOG_TABLE
            if each.first_tick:
                arrival_time += await self._replacer.wait_for_first_tick(each, request, backlog_entry)
        select, now, first_request = resolved.select, request.now or datetime.now(UTC), request
        if resolved.view_digest:  # Results are cached by their SQL, in which no NUL can occur.
            request = replace(request, sql=f"{request.sql}\0{resolved.view_digest}")

        async def run_query(schemas: list[TableSchema], plan: SelectPlan) -> QueryResult:
            schema, *others = schemas or [NO_TABLE]
            clock_value, owner_id = now if plan.reads_clock else None, derive_owner_id(user)
            plan_scan = partial(_plan_select, select, replace(request, mode="exact"), now, schemas)
            query = PlannedQuery(
                request, schema, plan, plan_scan, arrival_time, backlog_entry, clock_value, tuple(others), owner_id
            )
            run = self._exporter.export_rows if is_streamed(query) else self._query_runner.run_query
            if reads_log:
                query = await query.load_log_entries(self._query_log.list_queries, user)
                schemas = [each for each in schemas if each is not QUERY_LOG_TABLE]
            try:
                result = await (self._query_runner.explain_query if isinstance(statement, Explain) else run)(query)
            except DraftmarkError as error:
                raise schema.translate_error(error) from None
            await self._catalog.confirm_tables(schemas, self._view_cache.latest_rows, timeout_s)
            return result

        try:
            if quotas:
                return await self._quotas.run_query(quotas, self._choose_main_table, resolved, request, now, run_query)
            return await self._choose_main_table(resolved, request, now, run_query)
        except DraftmarkError:
            if not await self._replacer.has_replaced_table(resolved.schemas):
                raise
        return await self._answer_query(statement, first_request, user, time.monotonic(), backlog_entry)

    async def prepare_insert(self, request: QueryRequest, user: User) -> PreparedInsert:
        async def parse_and_evaluate(request: QueryRequest, user: User, backlog_entry: BacklogEntry) -> PreparedInsert:
            statement = await run_sql_work(partial(parse_statement, request.sql), len(request.sql))
            assert isinstance(statement, Insert)
            return await self._evaluate_insert(statement, request, user, backlog_entry)

        return await self._admit_statement(parse_and_evaluate, request, user)

    async def commit_inserts(
        self, inserts: Sequence[PreparedInsert], request: QueryRequest, user: User, require_client: Callable[[], None]
    ) -> None:
        deadline = time.monotonic() + get_timeout_s(request, _INSERT_TIMEOUT_S)
        await self._table_writer.store_inserts(inserts, request, user, deadline, self._wait_for_rows, require_client)

    async def _wait_for_rows(self, tick: int) -> None:
        with suppress(DraftmarkError):  # The rows are stored, so the statement must not fail.
            await self._view_cache.acquire_view(tick, _CATALOG_TIMEOUT_S)

    async def _run_exact_query(
        self, select: Select, request: QueryRequest, user: User, backlog_entry: BacklogEntry
    ) -> QueryResult:
        """Run the query of a statement that stores its rows."""
        request = replace(request, mode="exact", allow_partial=False, include_group_ids=False, group_ids=None)
        if select.query.table_names:
            return await self._answer_query(select, request, user, time.monotonic(), backlog_entry)
        set_deadline(deadline := time.monotonic() + get_timeout_s(request, DEFAULT_EXACT_TIMEOUT_S))
        plan, view = (
            await _plan_select(select, request, request.now or datetime.now(UTC), []),
            self._view_cache.latest_view,
        )
        source = ExactSource(self._engines, RowScope.from_view(view, NO_TABLE), ScanJob(deadline), {})
        result = label_result((await run_select(plan, source)).table, request, view, "SELECT")
        return dataclasses.replace(result, bound_indices=plan.bound_indices)

    async def _evaluate_insert(
        self, statement: Insert, request: QueryRequest, user: User, backlog_entry: BacklogEntry
    ) -> PreparedInsert:
        schema = await self.get_table(statement.table_name, user, "INSERT")
        result = await self._run_exact_query(bind_insert(statement, schema), request, user, backlog_entry)
        return await collect_insert(schema, result, request.sql, statement)

    async def _write_rows(
        self, statement: Insert | CreateTableAs, request: QueryRequest, user: User, backlog_entry: BacklogEntry
    ) -> QueryResult:
        timeout_s, rows_tick = get_timeout_s(request, _INSERT_TIMEOUT_S), 0

        async def wait_for_rows(tick: int) -> None:
            nonlocal rows_tick
            await self._wait_for_rows(rows_tick := tick)

        if isinstance(statement, Insert):
            insert = await self._evaluate_insert(statement, request, user, backlog_entry)
            command, deadline = insert.command, time.monotonic() + timeout_s
            await self._table_writer.store_inserts([insert], request, user, deadline, wait_for_rows)
        else:
            await self._catalog.refresh(timeout_s)
            user = await self._authorize_user(user, "writer", timeout_s)
            command = "CREATE TABLE AS"
            if not (statement.if_not_exists and statement.table_name in self._catalog.relations):
                check_name_is_free(self._catalog.relations, statement.table_name)
                columns, result = (
                    describe_outputs(await self._plan_query(statement.select, replace(request, mode="exact"), user)),
                    None,
                )
                if statement.has_data:
                    result = await self._run_exact_query(statement.select, request, user, backlog_entry)
                create_table = self._table_writer.create_table
                row_count = await create_table(statement, columns, result, user, timeout_s, wait_for_rows)
                command = f"SELECT {row_count}" if statement.has_data else command
            else:
                await wait_for_rows(0)
        result = label_result(pa.table({}), request, view := self._view_cache.latest_view, command)
        return (
            dataclasses.replace(result, rows_watermark=format_watermark(rows_tick)) if rows_tick > view.tick else result
        )

    async def insert_rows(
        self,
        schema: TableSchema,
        rows: pa.Table,
        idempotency_key: str | None,
        user: User,
        is_local: bool = False,
        is_retry_only: bool = False,
    ) -> InsertResult:
        if is_local:
            await self._writer.admit_local_batch(schema, lambda: self._has_training_backlog(schema))
        with self._count_errors(), self.metrics.insert_seconds.time():
            if schema.primary_key and schema.primary_key.version_column:
                # The lease may hide a DELETE whose client has left. See keyed_writes.py.
                await self._catalog.refresh(_CATALOG_TIMEOUT_S)
            user = await self._authorize_user(user, "restricted", _CATALOG_TIMEOUT_S)
            require_privilege(user, "INSERT", schema.name, schema.table_id)
            current = self._catalog.get_current_schema(schema)
            schema = replace(schema, truncated_tick=current.truncated_tick)
            truncated = replace(current, deletion_count=min(current.truncation_number, current.deletion_count))
            if key := schema.primary_key:
                schema = replace(schema, primary_key=await self._keyed_writes.prepare_key(current, key))
            is_truncating = self._view_cache.latest_view.get_deletions(schema).count < truncated.deletion_count
            wait_for_truncation = partial(self._wait_for_truncation, truncated) if is_truncating else None
            self._view_cache.latest_view.check_backlog(schema)
            rows = schema.convert_public_rows(rows)
            if current.generated_columns and not is_retry_only:
                with QueryBudget(user.name, get_deadline()):  # Stops the thread if the client leaves.
                    await asyncio.to_thread(check_inserted_rows, current, rows)
            await self._context.copies.wait_for_copies(self._catalog.tables_revision)
            first_tick, last_tick = await self._writer.write_batch(
                schema,
                rows,
                idempotency_key,
                is_retry_only,
                wait_for_truncation,
                partial(self._confirm_truncation, schema),
            )
            await self._catalog.confirm_write(schema, last_tick, _CATALOG_TIMEOUT_S)
        self._view_cache.notify_write(last_tick)
        self.metrics.inserted_rows.inc(rows.num_rows)
        return InsertResult(rows.num_rows, format_watermark(first_tick), format_watermark(last_tick))

    async def _confirm_truncation(self, schema: TableSchema) -> None:
        """The lease may hide a TRUNCATE whose client has left, after which a used key must store its rows again."""
        await self._catalog.refresh(_CATALOG_TIMEOUT_S)
        if self._catalog.get_current_schema(schema).truncated_tick > schema.truncated_tick:
            message = f'table "{schema.name}" has just been truncated; retry with the same Idempotency-Key'
            raise DraftmarkError(ErrorCode.OVERLOADED, message)

    async def _wait_for_truncation(self, schema: TableSchema) -> None:
        try:
            await self._view_cache.wait_for_deletions(schema, _TRUNCATION_TIMEOUT_S)
        except DraftmarkError:
            message = f'a TRUNCATE of table "{schema.name}" must take effect before this Idempotency-Key is used again'
            raise DraftmarkError(ErrorCode.OVERLOADED, message) from None

    def _has_training_backlog(self, schema: TableSchema) -> bool:
        limit = BUSY_BACKLOG_LIMIT if self._view_cache.has_busy_gateway else BACKLOG_LIMIT
        return self._view_cache.latest_view.measure_backlog(schema, limit.min_age_us) > limit.max_bytes

    def require_local_shard(self) -> None:
        self._writer.require_local_shard()

    async def find_used_keys(self, schema: TableSchema, idempotency_keys: list[str]) -> list[str]:
        return await self._writer.find_used_keys(schema, idempotency_keys)

    async def has_unrecorded_files(self, schema: TableSchema) -> bool:
        return await has_unrecorded_files(self._context.coordinator, schema)

    async def exchange_position(self, schema: TableSchema, name: str, change: PositionChange | None) -> StreamPosition:
        return await self._streams.exchange_position(schema.table_id, name, change)

    async def get_status(self) -> dict[str, Any]:
        """Report the newest servable view. Without a coordinator quorum, report the last one, as not ready."""
        return await self._build_status(0.0)

    async def _build_status(self, max_survey_age_s: float) -> dict[str, Any]:
        under_replicated_count = len(self._context.topology.shards)  # Unless observed otherwise.
        survey = await self._health.update_survey(max_survey_age_s)
        try:
            await self._catalog.refresh(1.0)
            if not max_survey_age_s:
                await self._context.topology.refresh()
            manifest = self._view_cache.latest_view.manifest
            under_replicated_count = len(list_under_replicated_shards(survey, self._context.topology, manifest))
            view = await self._view_cache.acquire_view(0, 1.0)
        except DraftmarkError:
            view = self._view_cache.latest_view
        topology, lag_s = self._context.topology, self._view_cache.get_lag_s()
        tables = {name: self._describe_table(view, schema) for name, schema in self._catalog.tables.items()}
        problems = [
            describe_training(name, table["training_state"], table["training_problem"])
            for name, table in tables.items()
            if table["training_problem"]
        ]
        if unready_reason := self._find_unready_reason():
            problems.append(Problem("not_ready", survey.observer, f"{survey.observer} is not ready: {unready_reason}"))
        return {
            "gateway_id": self._context.gateway_config.gateway_id,
            "ready": unready_reason is None,
            "watermark": format_watermark(view.tick),
            "status": view.status,
            "watermark_lag_seconds": lag_s if math.isfinite(lag_s) else None,
            "lagging_shard_count": len(view.lagging_shards),
            "node_count": len(topology.nodes),
            "shard_count": len(topology.shards),
            "under_replicated_shard_count": under_replicated_count,
            "controller": topology.controller.node_id if topology.controller else None,
            **self._health.describe_cluster(problems),
            "view_cache": self._view_cache.get_status(),
            "model_bytes": sum(table["model_bytes"] for table in tables.values()),
            "model_budget_bytes": topology.settings.model_budget_bytes,
            "tables": tables,
        }

    async def update_metrics(self) -> None:
        self.metrics.status = await self._build_status(_METRICS_AGE_S_PER_NODE * len(self._context.topology.nodes))
        if self._catalog.has_lease():
            await self._streams.update_metrics()

    def measure_model_bytes(self) -> int:
        return self._view_cache.latest_view.measure_loaded_bytes()

    def check_readiness(self, lists_nodes: bool) -> dict[str, Any]:
        if reason := self._find_unready_reason(lists_nodes):
            raise DraftmarkError(ErrorCode.UNAVAILABLE, reason)
        nodes = self._health.list_impaired_nodes() if lists_nodes else []
        # Other tables and inserts are still served, and other gateways usually lack the same models.
        table_count = len(self._view_cache.list_unavailable_tables())
        details = {"impaired_nodes": nodes, "unavailable_table_count": table_count}
        return {"ready": True} | {name: value for name, value in details.items() if value}

    def _find_unready_reason(self, lists_nodes: bool = True) -> str | None:
        if not self._catalog.has_read_lease():
            return "the gateway cannot reach a majority of the coordinator"
        return self._health.find_unready_reason(lists_nodes)

    def _describe_table(self, view: ServedView, schema: TableSchema) -> dict[str, Any]:
        statistics = view.get_table_statistics(schema)
        return {
            **statistics._asdict(),
            "raw_bytes": statistics.row_count * schema.raw_row_bytes,
            "coverage": self._engines.auditor.get_coverage(schema),
        }

    async def _authorize_user(self, user: User, role: Role, timeout_s: float, is_read: bool = False) -> User:
        """Check `role` and return the user's current rights, since a connection can outlive a change to them."""
        await self._catalog.ensure_lease(timeout_s, is_read)
        user = self._authenticator.update_rights(user)
        require_role(user, role)
        return user

    async def _resolve_select(
        self, select: Select, user: User, timeout_s: float, is_read: bool = False
    ) -> ResolvedSelect:
        user, names = await self._authorize_user(user, "restricted", timeout_s, is_read), select.query.table_names
        if not all(map(self._catalog.relations.__contains__, names)):  # Creating one invalidates no copy.
            await self._catalog.refresh(timeout_s, is_read)
        relations = self._catalog.relations
        if text_length := measure_view_texts(relations, names):
            return await run_sql_work(partial(resolve_select, relations, select, user), text_length)
        return resolve_select(relations, select, user)

    def _mark_unmodeled_columns(self, schemas: list[TableSchema], request: QueryRequest) -> list[TableSchema]:
        """A plan for the models uses the expressions of the generated columns that are still being fitted."""
        marked = list(schemas)
        for index, schema in enumerate(schemas if request.mode != "exact" else ()):
            if names := self._view_cache.latest_rows.get_model_schema(schema).unmodeled_columns:
                marked[index] = replace(schema, unmodeled_columns=names)
        return marked

    async def _add_generated_column(
        self, statement: AddColumn, request: QueryRequest, user: User, backlog_entry: BacklogEntry
    ) -> QueryResult:
        """Raise the error of a row for which the column is undefined.

        Inserts are checked only once the column exists, so a second scan covers those that arrived during the first.
        """

        async def check_rows(table_name: str) -> None:
            select = parse_statement(sql := build_check_query(table_name, statement.column))
            assert isinstance(select, Select)
            await self._run_exact_query(select, replace(request, sql=sql, as_of=None), user, backlog_entry)

        user = await self._authorize_user(user, describe_command(statement)[1], _CATALOG_TIMEOUT_S)
        await self._catalog.refresh(_CATALOG_TIMEOUT_S)
        schema = self._catalog.tables.get(statement.table_name)
        if schema is None or (altered := alter_table(schema, statement)) == schema:
            return await self._execute_command(statement, request, user)
        require_owner(user, schema)
        await check_rows(schema.name)
        result = await self._execute_command(statement, request, user)
        try:
            await check_rows(schema.name)
        except DraftmarkError as error:
            try:
                await self._catalog.refresh(_CATALOG_TIMEOUT_S)
                current = self._catalog.tables.get(schema.name)
                if not current or current.table_id != schema.table_id or altered.columns[-1] not in current.columns:
                    return result  # Another statement has renamed or dropped what the scan names.
                await self._execute_command(DropColumn(schema.name, statement.column.name), request, user)
            except DraftmarkError:
                message = f'column "{statement.column.name}" may remain, but its check failed: {error.message}'
                raise DraftmarkError(error.code, message) from None
            raise
        return result

    async def _choose_main_table(
        self,
        resolved: ResolvedSelect,
        request: QueryRequest,
        now: datetime,
        run: Callable[[list[TableSchema], SelectPlan], Awaitable[ResultT]],
    ) -> ResultT:
        """Call `run` with the query's tables, the largest first. If it refuses, try each other table as the first."""
        select, schemas, _ = resolved

        def plan_query(tables: list[TableSchema]) -> Awaitable[SelectPlan]:
            return _plan_select(select, request, now, self._mark_unmodeled_columns(tables, request))

        if len(schemas) <= 1:
            return await run(schemas, await plan_query(schemas))
        schemas.sort(key=self._view_cache.latest_view.count_live_rows, reverse=True)
        refusals: list[DraftmarkError] = []
        row_refusal = None  # The first that the rows caused, such as a duplicate key.
        for index in range(len(schemas)):
            rotated, plan = schemas[index:] + schemas[:index], None
            try:
                plan = await plan_query(rotated)
                return await run(rotated, plan)
            except DraftmarkError as error:
                if row_refusal and error.code is ErrorCode.TIMEOUT:  # A retry would only repeat both.
                    note = f'joining the other tables to "{rotated[0].name}" instead did not end within timeout_ms'
                    raise DraftmarkError(row_refusal.code, f"{row_refusal.message}; {note}") from None
                if error.code is not ErrorCode.UNSUPPORTED and not (
                    refusals and error.code is ErrorCode.LIMIT_EXCEEDED
                ):
                    raise
                refusals.append(error)
                row_refusal = row_refusal or (error if plan else None)
        raise refusals[0]

    async def _execute_command(
        self,
        statement: CatalogStatement | DeleteRows | TruncateTable | ReplaceTable | OptimizeTable | Show,
        request: QueryRequest,
        user: User,
    ) -> QueryResult:
        timeout_s = get_timeout_s(request, DEFAULT_DDL_TIMEOUT_S)
        deadline = time.monotonic() + timeout_s
        if isinstance(statement, DeleteRows | TruncateTable):
            await self._catalog.refresh(timeout_s)
            await self._authorize_user(user, "admin", timeout_s)
            if isinstance(statement, TruncateTable):
                schema = await self._catalog.get_table(statement.table_name, timeout_s)
                return await self._deleter.truncate_table(schema, request, deadline)
            await self._catalog.get_table(statement.table_name, timeout_s)
            select, schemas, _ = await self._resolve_select(statement.count_query, user, timeout_s)
            if QUERY_LOG_TABLE in schemas:
                raise DraftmarkError(ErrorCode.UNSUPPORTED, f"DELETE cannot read {QUERY_LOG_TABLE.name}")
            schemas.sort(key=lambda schema: schema.name != statement.table_name)
            # The shards apply a tombstone to stored values, so its predicate has no generated column.
            inlined = [replace(schema, unmodeled_columns=schema.generated_columns) for schema in schemas]
            plan = await _plan_select(select, replace(request, mode="exact"), request.now or datetime.now(UTC), inlined)
            return await self._deleter.delete_rows(schemas, plan, request, deadline)
        rows = pa.table({})
        if isinstance(statement, Show):
            command = "SHOW"
            rows = await self._list_subject(statement, await self._authorize_user(user, "restricted", timeout_s))
        elif isinstance(statement, ReplaceTable):
            command = "ALTER TABLE"
            await self._replacer.replace_table(
                statement, await self._authorize_user(user, "writer", timeout_s), deadline
            )
        elif isinstance(statement, OptimizeTable):
            command = "OPTIMIZE"
            await self._authorize_user(user, "writer", timeout_s)
            schema = await self._catalog.get_table(statement.table_name, timeout_s)
            await self._view_cache.optimize_table(schema, timeout_s)
        else:
            command, role = describe_command(statement)
            await change_catalog(self._catalog, statement, timeout_s, await self._authorize_user(user, role, timeout_s))
            if isinstance(statement, SetTableOptions):
                with suppress(DraftmarkError):  # The statement is committed; this only lets the status show its effect.
                    await self._view_cache.acquire_current_view(_CATALOG_TIMEOUT_S)
        view = await self._view_cache.acquire_view(0, max(timeout_s, _CATALOG_TIMEOUT_S))
        return label_result(rows, request, view, command)

    async def _list_subject(self, statement: Show, user: User) -> pa.Table:
        if statement.subject == "queries":
            return await self._query_log.list_queries(user)
        graph, tables = self._authenticator.get_role_graph(), self._catalog.tables.values()
        if statement.subject == "roles":
            return await asyncio.to_thread(describe_roles, graph, user, tables)
        return await asyncio.to_thread(describe_users, graph.records.values(), user, tables)

    @contextmanager
    def _count_errors(self) -> Iterator[None]:
        try:
            yield
        except DraftmarkError as error:
            self.metrics.errors.labels(error.code).inc()
            raise


def _plan_select(
    select: Select, request: QueryRequest, now: datetime, schemas: list[TableSchema]
) -> Awaitable[SelectPlan]:
    schema, now_us = next(iter(schemas), None), convert_to_microseconds(now)
    plan = partial(plan_select, select, schema, now_us, request.time_zone, schemas[1:], request.mode == "exact")
    return run_sql_work(plan, len(request.sql) + select.view_text_length)
