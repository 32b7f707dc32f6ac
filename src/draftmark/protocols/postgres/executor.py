"""Sends each statement to the gateway, or to the catalog engine if it reads no user table."""

import dataclasses
import hashlib
import re
import sys
import weakref
from collections.abc import Callable, Sequence
from contextlib import nullcontext, suppress
from functools import partial
from typing import Any

import msgspec
import pyarrow as pa

from draftmark.arrays.table_sizes import estimate_table_bytes
from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.fair_share import ResultT
from draftmark.concurrency.query_budget import QueryBudget
from draftmark.concurrency.request_priority import PriorityRequest
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import Gateway, PreparedInsert, QueryRequest
from draftmark.gateway.long_statements import run_sql_work
from draftmark.process.formats import get_active_formats
from draftmark.protocols.postgres.backends import Backend, BackendRegistry
from draftmark.protocols.postgres.catalog.constant_queries import SPECIAL_VALUE
from draftmark.protocols.postgres.catalog.engine import CatalogEngine
from draftmark.protocols.postgres.catalog.messages import CatalogRequest, CatalogResponse, describe_relations
from draftmark.protocols.postgres.catalog.routing import Route, choose_route, is_plain_table_query
from draftmark.protocols.postgres.connection import PostgresConnection
from draftmark.protocols.postgres.data_rows import describe_field
from draftmark.protocols.postgres.parameter_types import bind_placeholders, complete_oids, find_explicit_oids
from draftmark.protocols.postgres.results import Result, convert_answer, describe_answer
from draftmark.protocols.postgres.settings import IDEMPOTENCY_KEY_SETTING, Settings
from draftmark.protocols.postgres.statements import Statement
from draftmark.protocols.postgres.types import ELEMENT_OIDS, TYPES, ResultColumn
from draftmark.protocols.result_limit import RESULT_LIMIT, ResultHolder, add_buffer_bytes
from draftmark.sql.binding.parameters import Parameters
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.parsing.statements import Statement as ParsedStatement
from draftmark.sql.parsing.statements import list_read_names
from draftmark.sql.planning.plan import find_may_be_empty_index
from draftmark.sql.views import Relations

QUERY_KEYWORDS = ("select", "with", "values")

_PROBE_ALIASES = (") AS CXTMPTAB_COUNT", ") AS CXTMPTAB_RANGE")
_PROBED_QUERY = re.compile(r".*? FROM \((.*)\)", re.DOTALL)
_VIEW_DEFINITION_REFERENCE = re.compile("views|viewdef", re.IGNORECASE)
# With these, the planner refuses the functions, types and syntax that only the catalog engine has.
_UNPLANNED_CODES = (ErrorCode.UNSUPPORTED, ErrorCode.SYNTAX_ERROR, ErrorCode.UNKNOWN_COLUMN, ErrorCode.UNKNOWN_TABLE)
# By the index of a parameter. The sample 1 may be invalid, as in 1 / ($1 - 1) or for a NUMERIC(3, 3).
_OTHER_SAMPLES: tuple[Callable[[int], str], ...] = (lambda index: str(index + 2), lambda _: "0")


class _RowList(list[Sequence[Any]]):
    """Unlike a plain list, supports weak references."""


class Executor:
    def __init__(
        self,
        gateway: Gateway,
        engine: CatalogEngine,
        registry: BackendRegistry,
        backend: Backend,
        settings: Settings,
        connection: PostgresConnection,
    ) -> None:
        self._gateway = gateway
        self._engine = engine
        self._registry = registry
        self._backend = backend
        self._settings = settings
        self._connection = connection
        self._result_holder = ResultHolder(RESULT_LIMIT, backend.user.name, connection.abort)
        connection.on_flush = self._result_holder.record_progress

    async def refresh_user(self) -> None:
        self._backend.user = await self._gateway.refresh_user(self._backend.user)

    async def run_sql_work(self, function: Callable[[], ResultT], sql_length: int) -> ResultT:
        with QueryBudget(self._backend.user.name):
            return await run_sql_work(function, sql_length)

    async def parse_statement(self, statement: Statement, literals: Sequence[str]) -> ParsedStatement | None:
        """Return None for a catalog query."""
        sql = statement.bind_parameters(literals)
        if await self._choose_route(statement) is not Route.GATEWAY:
            return None
        return await self.run_sql_work(partial(parse_statement, sql), len(sql))

    async def execute_statement(
        self, statement: Statement, literals: Sequence[str], oids: Sequence[int], is_irreversible: bool = False
    ) -> Result:
        self._settings.has_query = True
        sql = statement.bind_parameters(literals)
        if (route := await self._choose_route(statement)) is not Route.GATEWAY:
            typed_sql = statement.bind_parameters(_add_casts(literals, oids))
            if route is Route.CATALOG or not await self._can_plan_query(sql):
                response = await self._query_catalog(typed_sql, False)
                self._apply_effects(response)
                return self._hold_result(Result("SELECT", response.columns, response.decode_rows()))
        request = self._create_request(sql)
        if await self._needs_exact_size(statement, sql):
            request = msgspec.structs.replace(request, mode="exact")
        # As in PostgreSQL, DDL outlives its client, unless it could discard what that client writes next.
        needs_client = is_irreversible or statement.keyword in (*QUERY_KEYWORDS, "explain")
        watch = self._connection.watch_disconnect(self._backend.cancel_statement) if needs_client else nullcontext()
        with watch, PriorityRequest():
            answer = await self._gateway.execute_statement(request, self._backend.user)
        if route is Route.GENERATED_ROWS:  # No watermark or interval applies.
            return self._hold_result(dataclasses.replace(convert_answer(answer, False), notices=[]))
        if statement.keyword in QUERY_KEYWORDS:
            return self._hold_result(convert_answer(answer, self._has_answer_columns(statement)))
        return Result(answer.command, [describe_field(field) for field in answer.table.schema], answer.table)

    async def prepare_insert(
        self, statement: Statement, literals: Sequence[str], values_digest: bytes
    ) -> PreparedInsert:
        self._settings.has_query = True
        request = self._create_request(statement.bind_parameters(literals))
        with self._connection.watch_disconnect(self._backend.cancel_statement):
            insert = await self._gateway.prepare_insert(request, self._backend.user)
        if not literals or get_active_formats().messages < 2:  # Release 0.5.0 hashes the text with its typed literals.
            return insert
        text = msgspec.msgpack.encode((statement.fragments, statement.parameter_indices))
        digest = hashlib.sha256(text + values_digest).digest()
        return dataclasses.replace(insert, statement_digest=digest, previous_digest=insert.statement_digest)

    async def commit_inserts(self, inserts: Sequence[PreparedInsert]) -> None:
        key = self._settings.values[IDEMPOTENCY_KEY_SETTING]
        request = msgspec.structs.replace(self._settings.request, idempotency_key=key or None)
        with self._connection.watch_disconnect(self._backend.cancel_statement):
            await self._gateway.commit_inserts(inserts, request, self._backend.user, self._connection.require_client)
        if key:
            self._settings.clear_idempotency_key()

    async def list_table_ids(self, statement: Statement, literals: Sequence[str]) -> set[str]:
        """Return the ids of the tables whose rows `statement` reads or deletes."""
        if not (names := list_read_names(await self.parse_statement(statement, literals))):
            return set()
        tables, views = (
            await self._gateway.list_tables(user := self._backend.user),
            await self._gateway.list_views(user),
        )
        relations = Relations({each.name: each for each in tables}, {each.name: each for each in views})
        inputs = relations.list_inputs(name for name in names if name in relations)
        return {each.table_id for each in inputs if isinstance(each, TableSchema)}

    async def describe_statement(self, statement: Statement, oids: list[int]) -> tuple[list[int], list[ResultColumn]]:
        """Return the parameter types and the result columns."""
        try:
            return await self._describe_with_samples(statement, oids, None)
        except DraftmarkError as error:
            for format_number in _OTHER_SAMPLES if oids and not error.retryable else ():
                with suppress(DraftmarkError):
                    return await self._describe_with_samples(statement, oids, format_number)
            raise

    async def _describe_with_samples(
        self, statement: Statement, oids: list[int], format_number: Callable[[int], str] | None
    ) -> tuple[list[int], list[ResultColumn]]:
        bind = partial(bind_placeholders, statement, oids, format_number)
        sql, parameters = await self.run_sql_work(bind, len(oids))
        describe = partial(
            self._gateway.describe_statement, sql, self._settings.request.time_zone, self._backend.user, parameters
        )
        route = await self._choose_route(statement)
        if route is Route.CATALOG or (
            route is Route.GENERATED_ROWS and not await self._can_plan_query(sql, parameters)
        ):
            explicit_oids = {}
            if parameters:
                with suppress(DraftmarkError):  # The binder reads only the queries without a catalog table or function.
                    await describe()
                explicit_oids = await self.run_sql_work(partial(find_explicit_oids, statement), len(sql))
            oids = complete_oids(oids, parameters, explicit_oids)
            sql = statement.bind_parameters(_add_casts(["NULL"] * len(oids), oids))
            return oids, (await self._query_catalog(sql, True)).columns
        schema, bound_indices = await describe()
        oids = complete_oids(oids, parameters, {})
        if statement.keyword in QUERY_KEYWORDS:
            return oids, describe_answer(
                schema, bound_indices, route is Route.GATEWAY and self._has_answer_columns(statement)
            )
        return oids, [describe_field(field) for field in schema]

    def _has_answer_columns(self, statement: Statement) -> bool:
        return self._settings.has_answer_columns and not _is_size_probe(statement)

    async def _needs_exact_size(self, statement: Statement, sql: str) -> bool:
        """Return whether `statement` measures a result of plain rows, which every mode returns in full."""
        if not _is_size_probe(statement) or not (match := _PROBED_QUERY.match(sql)):
            return False
        schema, bound_indices = await self._gateway.describe_statement(
            match[1], self._settings.request.time_zone, self._backend.user, None
        )
        has_plain_output = len(schema) - len(bound_indices) > len(bound_indices) // 2
        return has_plain_output and find_may_be_empty_index(schema) is None

    def _hold_result(self, result: Result) -> Result:
        """Count the rows against the gateway's limit until they are freed: once sent, or when their portal closes."""
        # A new object, since the result cache may keep the original.
        rows = result.rows = result.rows.slice(0) if isinstance(result.rows, pa.Table) else _RowList(result.rows)
        size_bytes = add_buffer_bytes(
            estimate_table_bytes(rows) if isinstance(rows, pa.Table) else _measure_value(rows)
        )
        self._result_holder.reserve_bytes(size_bytes)
        weakref.finalize(rows, self._result_holder.release_bytes, size_bytes)
        return result

    def _create_request(self, sql: str) -> QueryRequest:
        """A request has one clock, so a statement that calls statement_timestamp() does not get the transaction's."""
        request, now = self._settings.request, self._settings.transaction_time
        if now is None or request.now or "statement_timestamp" in sql.lower():
            return msgspec.structs.replace(request, sql=sql)
        return msgspec.structs.replace(request, sql=sql, now=now)

    async def _choose_route(self, statement: Statement) -> Route:
        if statement.keyword not in QUERY_KEYWORDS or is_plain_table_query(statement):
            return Route.GATEWAY
        return await self.run_sql_work(partial(choose_route, statement), sum(map(len, statement.fragments)))

    async def _can_plan_query(self, sql: str, parameters: Parameters = None) -> bool:
        try:
            await self._gateway.describe_statement(
                sql, self._settings.request.time_zone, self._backend.user, parameters
            )
        except DraftmarkError as error:
            if error.code in _UNPLANNED_CODES or SPECIAL_VALUE.search(sql):
                return False
            raise
        return True

    async def _query_catalog(self, sql: str, is_description: bool) -> CatalogResponse:
        backend = self._backend
        is_activity_needed = "pg_stat_activity" in sql.lower() or "_backend" in sql.lower()
        backends = self._registry.list_backends(backend.user) if is_activity_needed else []
        grants = backend.user.grants if backend.user.role == "restricted" else None
        tables = await self._gateway.list_tables(backend.user)
        relations, definitions = describe_relations(tables, await self._gateway.list_views(backend.user), grants)
        variables = {
            "relations": relations,
            "settings": [{"name": name, "setting": value} for name, value in self._settings.values.items()],
            "session": {
                "pid": backend.process_id,
                "usename": backend.user.name,
                "datname": backend.database,
                "role": backend.user.role,
            },
            "sessions": [
                {"pid": item.process_id, "usename": item.user.name, "datname": item.database, "active": item.is_active}
                for item in backends
            ],
        }
        encoded = {name: msgspec.json.encode(value).decode() for name, value in variables.items()}
        request, definitions = self._create_request(sql), definitions if _VIEW_DEFINITION_REFERENCE.search(sql) else {}
        return await self._engine.run_query(
            CatalogRequest(sql, encoded, request.time_zone, is_description, request.now, definitions), backend.user.name
        )

    def _apply_effects(self, response: CatalogResponse) -> None:
        for name, value, is_local in response.changed_settings:
            self._settings.set_value(name, value, is_local)
        for backend in self._registry.list_backends(self._backend.user) if response.signals else ():
            if response.signals.get(backend.process_id) == "terminate":
                backend.terminate_session()
            elif backend.process_id in response.signals:
                backend.cancel_statement()


def _is_size_probe(statement: Statement) -> bool:
    """ConnectorX reads the row count or the key range of a query by position, and takes it for exact."""
    return statement.fragments[-1].endswith(_PROBE_ALIASES)


def _measure_value(value: object) -> int:
    return sys.getsizeof(value) + (sum(map(_measure_value, value)) if isinstance(value, list) else 0)


def _add_casts(literals: Sequence[str], oids: Sequence[int]) -> list[str]:
    """In `SELECT $1`, the result type is the parameter's type and not that of its value."""
    type_names = {oid: definition.sql_name for oid, definition in TYPES.items() if definition.category != "S"}
    type_names |= {oid: f"{TYPES[element].sql_name}[]" for oid, element in ELEMENT_OIDS.items()}
    return [
        f"CAST({literal} AS {type_names.get(oid, 'text')})"
        if oid in type_names or (literal == "NULL" and oid in TYPES)
        else literal
        for literal, oid in zip(literals, oids, strict=True)
    ]
