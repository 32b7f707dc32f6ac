"""INSERT and CREATE TABLE AS. Neither stores a row twice when it fails and is sent again.

An INSERT is evaluated and validated whole, and is then one batch for each table, under the caller's idempotency key
or one from insert_attempts.py. CREATE TABLE AS fills a table that gets its name only once it is complete.
"""

import asyncio
import hashlib
import time
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial

import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from draftmark.catalog.schema import Column, TableSchema
from draftmark.catalog.ticks import parse_watermark
from draftmark.concurrency.query_budget import charge_bytes
from draftmark.coordinator.base import Coordinator
from draftmark.coordinator.records import encode_record, get_table_key
from draftmark.coordinator.table_records import plan_table_drop
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import PreparedInsert, QueryRequest, QueryResult, StreamedResult, User
from draftmark.gateway.catalog import Catalog
from draftmark.gateway.ddl import change_catalog
from draftmark.gateway.insert_attempts import AttemptRecord, InsertAttempt
from draftmark.gateway.sql_views import check_name_is_free
from draftmark.gateway.users import require_privilege
from draftmark.ingest.decoding.columns import convert_table
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.insert_result import InsertResult
from draftmark.ingest.keys import check_idempotency_key
from draftmark.sql.generated_columns import check_inserted_rows
from draftmark.sql.parsing.statements import CreateTable, CreateTableAs
from draftmark.sql.parsing.table_definitions import append_column, apply_create_options
from draftmark.sql.planning.plan import find_may_be_empty_index

MAX_INSERT_BYTES = 192 << 20
CREATING_NAME_PREFIX = "creating_"

_BATCH_BYTES = 16 << 20
_RETRY_DELAY_S = 0.2
_CLEANUP_TIMEOUT_S = 10.0

InsertRows = Callable[[TableSchema, pa.Table, str | None, User], Awaitable[InsertResult]]
FindUsedKeys = Callable[[TableSchema, list[str]], Awaitable[list[str]]]


def _build_conflict_error(cause: str) -> DraftmarkError:
    message = f"an earlier attempt of this INSERT failed and may have stored some rows, and {cause} since"
    advice = "this attempt stored none; delete any earlier rows, since the next attempt stores all of its own"
    return DraftmarkError(ErrorCode.IDEMPOTENCY_CONFLICT, f"{message}, so {advice}")


async def _generate_batches(result: QueryResult, max_bytes: int) -> AsyncIterator[pa.Table]:
    """Yield the query's own outputs, in tables that end once they exceed `max_bytes`. The last may be empty."""
    hidden_indices = {*result.bound_indices, find_may_be_empty_index(result.table.schema)}
    indices = [index for index in range(result.table.num_columns) if index not in hidden_indices]
    tables = [result.table.select(indices)]
    size_bytes = tables[0].nbytes
    while isinstance(result, StreamedResult) and (page := await anext(result.more_rows, None)) is not None:
        if size_bytes > max_bytes:
            yield pa.concat_tables(tables)
            tables, size_bytes = [], 0
        tables.append(page.select(indices))
        size_bytes += tables[-1].nbytes
    yield pa.concat_tables(tables)


def _convert_rows(schema: TableSchema, rows: pa.Table, is_sorted: bool = False) -> pa.Table:
    public = schema.to_public()
    # The sort is stable, so the last row of each primary key stays the last.
    names = [name for name in rows.column_names if not public.primary_key or name in public.primary_key.columns]
    if is_sorted and names:
        rows = rows.take(pc.sort_indices(rows, [(name, "ascending") for name in names]))
    return convert_table(public, rows, Notation())


async def collect_insert(schema: TableSchema, result: QueryResult, sql: str, is_values: bool) -> PreparedInsert:
    """`result` is that of the INSERT's query. Its rows are sorted, so that another attempt has the same batch."""
    rows = await anext(_generate_batches(result, MAX_INSERT_BYTES))
    if rows.nbytes > MAX_INSERT_BYTES:
        message = f"the rows of one INSERT exceed {MAX_INSERT_BYTES >> 20} MiB, so none was stored"
        raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, f"{message}; insert them in ranges, or use CREATE TABLE AS")
    charge_bytes(3 * rows.nbytes, "the inserted rows")
    rows = await asyncio.to_thread(_convert_rows, schema, rows, not is_values)
    if schema.generated_columns:
        await asyncio.to_thread(check_inserted_rows, schema, schema.convert_public_rows(rows))
    return PreparedInsert(schema, rows, hashlib.sha256(sql.encode()).digest())


class TableWriter:
    def __init__(
        self, coordinator: Coordinator, catalog: Catalog, insert_rows: InsertRows, find_used_keys: FindUsedKeys
    ) -> None:
        self._coordinator = coordinator
        self._catalog = catalog
        self._insert_rows = insert_rows
        self._find_used_keys = find_used_keys

    async def store_inserts(
        self,
        inserts: Sequence[PreparedInsert],
        request: QueryRequest,
        user: User,
        deadline: float,
        wait_for_rows: Callable[[int], Awaitable[None]],
        require_client: Callable[[], None] = lambda: None,
    ) -> int:
        """Return the last tick of the rows, or 0 if there are none.

        `wait_for_rows` gets that tick. A cancellation during it is recorded like any other failure.
        `require_client` raises ConnectionError once the client has disconnected.
        """
        batches: dict[TableSchema, list[pa.Table]] = {}
        for insert in inserts:
            if insert.rows.num_rows:
                batches.setdefault(insert.schema, []).append(insert.rows)
        if not batches:
            return 0
        if len(batches) > 1:
            await self._check_batches(batches, user, deadline)
        if (idempotency_key := request.idempotency_key) is not None:
            check_idempotency_key(idempotency_key)
            await wait_for_rows(last_tick := await self._store_batches(batches, idempotency_key, user, deadline))
            return last_tick
        digest = hashlib.sha256(b"".join([user.user_id, *(insert.statement_digest for insert in inserts)]))
        # A table with a primary key resumes no other request, whose rows may have been replaced since.
        request_id = request.attempt[0] if request.attempt else uuid.uuid4().hex
        own_key = hashlib.sha256(digest.digest() + request_id.encode()).hexdigest()[:32] + "/keyed"
        keyed_batches = {schema: batches.pop(schema) for schema in list(batches) if schema.primary_key}
        if not batches:
            require_client()
            await wait_for_rows(last_tick := await self._store_batches(keyed_batches, own_key, user, deadline))
            return last_tick
        deletion_counts = {schema.table_id: schema.deletion_count for schema in batches}
        attempt = InsertAttempt(self._coordinator, digest.digest(), deletion_counts, request.attempt)

        async def is_key_used(key: str) -> bool:
            return bool(await self._find_used_keys(next(iter(batches)), [key]))

        await attempt.begin_attempt(is_key_used, deadline)
        renewals, has_deletion = asyncio.create_task(attempt.run_renewals()), False
        try:
            try:
                require_client()  # It may have sent the statement to another gateway before the record existed.
                if attempt.is_resumed and (has_deletion := await self._has_later_deletion(attempt.record, deadline)):
                    raise _build_conflict_error("a DELETE has run")
                last_tick = await self._store_batches(batches, attempt.record.idempotency_key, user, deadline)
                last_tick = max(last_tick, await self._store_batches(keyed_batches, own_key, user, deadline))
                await wait_for_rows(last_tick)
            finally:
                renewals.cancel()
            require_client()
            await attempt.finish_attempt(deadline)
            require_client()
            return last_tick
        except BaseException as error:
            if isinstance(error, DraftmarkError) and error.code is ErrorCode.IDEMPOTENCY_CONFLICT:
                await attempt.finish_attempt(deadline)
                raise (error if has_deletion else _build_conflict_error("its rows have changed")) from None
            try:
                await asyncio.shield(attempt.record_failure())
            except DraftmarkError as cause:  # Only `finish_attempt` deletes the record, which otherwise expires.
                if attempt.may_be_finished:
                    message = "the INSERT has stored its rows, which another attempt may store again, because"
                    raise DraftmarkError(ErrorCode.INTERNAL, f"{message} {cause.message}") from None
            if isinstance(error, DraftmarkError) and error.retryable:
                message = error.message.removesuffix("; retry with the same Idempotency-Key")
                advice = "send the same INSERT again to store each row once"
                raise DraftmarkError(error.code, f"{message}; {advice}") from None
            raise

    async def _has_later_deletion(self, failure: AttemptRecord, deadline: float) -> bool:
        """The shards would skip the rows that a DELETE has removed. A TRUNCATE also expires their idempotency key."""
        await self._catalog.refresh(deadline - time.monotonic())
        return any(
            schema.deletion_count > max(failure.deletion_counts[schema.table_id], schema.truncation_number)
            for schema in self._catalog.tables.values()
            if schema.table_id in failure.deletion_counts
        )

    async def _check_batches(self, batches: dict[TableSchema, list[pa.Table]], user: User, deadline: float) -> None:
        """Raise the error of any batch that a later DROP, ADD COLUMN or REVOKE refuses, before one is stored."""
        await self._catalog.refresh(deadline - time.monotonic())
        for schema, tables in batches.items():
            current = self._catalog.get_current_schema(schema)
            require_privilege(user, "INSERT", current.name, current.table_id)
            if current.generated_columns != schema.generated_columns:
                rows = schema.convert_public_rows(pa.concat_tables(tables))
                await asyncio.to_thread(check_inserted_rows, current, rows)

    async def _store_batches(
        self, batches: dict[TableSchema, list[pa.Table]], idempotency_key: str, user: User, deadline: float
    ) -> int:
        last_tick = 0
        for index, (schema, tables) in enumerate(batches.items()):
            rows = tables[0] if len(tables) == 1 else await asyncio.to_thread(pa.concat_tables(tables).combine_chunks)
            key = f"{idempotency_key}/{index}" if index else idempotency_key
            last_tick = max(last_tick, await self._store_batch(schema, rows, key, user, deadline))
        return last_tick

    async def _store_batch(self, schema: TableSchema, rows: pa.Table, key: str, user: User, deadline: float) -> int:
        while True:
            try:
                return parse_watermark((await self._insert_rows(schema, rows, key, user)).watermark)
            except DraftmarkError as error:
                if not error.retryable or time.monotonic() + _RETRY_DELAY_S > deadline:
                    raise
            await asyncio.sleep(_RETRY_DELAY_S)

    async def create_table(
        self,
        statement: CreateTableAs,
        columns: Sequence[Column],
        result: QueryResult | None,
        user: User,
        timeout_s: float,
    ) -> tuple[int, int]:
        """Create a table with the rows of `result`. Return their count and their last tick."""
        schema = TableSchema(statement.table_name, ())
        for column in columns:
            schema = append_column(schema, column)
        name = CREATING_NAME_PREFIX + uuid.uuid4().hex[:16]
        schema = replace(apply_create_options(schema, statement.options), name=name)
        row_count = last_tick = 0
        try:
            await change_catalog(self._catalog, CreateTable(schema), timeout_s, user)
            schema = await self._catalog.get_table(name, timeout_s)
            if result is not None:
                async for batch in _generate_batches(result, _BATCH_BYTES):
                    if batch.num_rows:
                        rows, deadline = (
                            await asyncio.to_thread(_convert_rows, schema, batch),
                            time.monotonic() + timeout_s,
                        )
                        last_tick = max(
                            last_tick, await self._store_batch(schema, rows, uuid.uuid4().hex, user, deadline)
                        )
                        row_count += batch.num_rows
            # Like CREATE TABLE, it only adds a name.
            await self._catalog.commit_change(
                partial(self._plan_rename, schema, statement.table_name), timeout_s, False
            )
        except BaseException:
            with suppress(DraftmarkError):
                await asyncio.shield(self._catalog.commit_change(partial(self._plan_drop, name), _CLEANUP_TIMEOUT_S))
            raise
        await self._catalog.wait_for_old_leases()
        return row_count, last_tick

    def _plan_rename(self, schema: TableSchema, name: str) -> dict[str, bytes | None]:
        check_name_is_free(self._catalog.relations, name)
        schema = self._catalog.get_current_schema(schema)
        return {get_table_key(schema.name): None, get_table_key(name): encode_record(replace(schema, name=name))}

    def _plan_drop(self, name: str) -> dict[str, bytes | None]:
        return plan_table_drop(self._catalog.tables[name]) if name in self._catalog.tables else {}
