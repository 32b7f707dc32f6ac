"""INSERT and CREATE TABLE AS. Neither stores a row twice when it fails and is sent again.

An INSERT is evaluated and validated whole, and is then one batch for each table, under the caller's idempotency key
or one from insert_attempts.py. The keys depend only on the statements: a batch without rows uses its key too, so an
attempt that selects other rows than an earlier one gets a conflict. CREATE TABLE AS fills a table that gets its name
only once it is complete.
"""

import asyncio
import hashlib
import time
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import groupby

import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from draftmark.catalog.schema import CREATING_NAME_PREFIX, Column, TableSchema
from draftmark.catalog.ticks import parse_watermark
from draftmark.concurrency.query_budget import charge_bytes
from draftmark.coordinator.base import Coordinator
from draftmark.coordinator.copies import UncopiedChangeError
from draftmark.coordinator.records import decode_record, encode_record, get_table_key
from draftmark.coordinator.table_records import plan_table_drop
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import PreparedInsert, QueryRequest, QueryResult, StreamedResult, User
from draftmark.gateway.catalog import Catalog
from draftmark.gateway.ddl import change_catalog
from draftmark.gateway.insert_attempts import AttemptRecord, InsertAttempt, format_statement_prefix
from draftmark.gateway.sql_views import check_name_is_free
from draftmark.gateway.users import require_privilege
from draftmark.gateway.view_cache import ViewCache
from draftmark.ingest.decoding.columns import convert_table
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.insert_result import InsertResult
from draftmark.ingest.keys import check_idempotency_key
from draftmark.sql.generated_columns import check_inserted_rows
from draftmark.sql.parsing.statements import CreateTable, CreateTableAs, Insert
from draftmark.sql.parsing.table_definitions import append_column, apply_create_options
from draftmark.sql.planning.plan import find_may_be_empty_index

MAX_INSERT_BYTES = 192 << 20

_BATCH_BYTES = 16 << 20
_RETRY_DELAY_S = 0.2
_CLEANUP_TIMEOUT_S = 10.0

InsertRows = Callable[[TableSchema, pa.Table, str | None, User], Awaitable[InsertResult]]
FindUsedKeys = Callable[[TableSchema, list[str]], Awaitable[list[str]]]
_Tables = list[list[PreparedInsert]]  # The statements of each table, in the order in which the client sent them.


def _build_conflict_error(cause: str) -> DraftmarkError:
    message = f"an earlier attempt of this INSERT failed and may have stored some rows, and {cause} since"
    advice = "this attempt is refused; delete any earlier rows, since the next attempt stores all of its own"
    return DraftmarkError(ErrorCode.IDEMPOTENCY_CONFLICT, f"{message}, so {advice}")


def _combine_digests(user: User, statement_digests: list[bytes]) -> bytes:
    return hashlib.sha256(b"".join([user.user_id, *statement_digests])).digest()


def _derive_table_key(idempotency_key: str, table_index: int) -> str:
    return f"{idempotency_key}/{table_index}" if table_index else idempotency_key


def _describe_failure(error: DraftmarkError, outcome: str) -> DraftmarkError:
    """Replace what `error` says about one step of a statement with the `outcome` of all of it."""
    message = error.reason.message if isinstance(error, UncopiedChangeError) else error.message
    return DraftmarkError(error.code, f"{message.removesuffix('; retry with the same Idempotency-Key')}; {outcome}")


def _describe_interruption(error: DraftmarkError, has_sent_rows: bool) -> DraftmarkError:
    """Return the retryable error of an INSERT. OVERLOADED promises that no row was stored."""
    outcome = "any part of its rows may be stored" if has_sent_rows else "this attempt stored no row"
    error = _describe_failure(error, f"{outcome}; send the same INSERT again to store each row once")
    is_misleading = has_sent_rows and error.code is ErrorCode.OVERLOADED
    return DraftmarkError(ErrorCode.UNAVAILABLE, error.message) if is_misleading else error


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
    key = public.primary_key
    indices = [index for index, name in enumerate(rows.column_names) if not key or name in key.columns]
    if is_sorted and indices:  # A name that starts with a dot would be read as a path.
        rows = rows.take(pc.sort_indices(rows, [(index, "ascending") for index in indices]))
    return convert_table(public, rows, Notation())


async def collect_insert(schema: TableSchema, result: QueryResult, sql: str, statement: Insert) -> PreparedInsert:
    """`result` is that of the INSERT's query. Its rows are sorted, so that another attempt has the same batch."""
    rows = await anext(_generate_batches(result, MAX_INSERT_BYTES))
    if rows.nbytes > MAX_INSERT_BYTES:
        message = f"the rows of one INSERT exceed {MAX_INSERT_BYTES >> 20} MiB, so none was stored"
        raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, f"{message}; insert them in ranges, or use CREATE TABLE AS")
    charge_bytes(3 * rows.nbytes, "the inserted rows")
    rows = await asyncio.to_thread(_convert_rows, schema, rows, not statement.is_values)
    if schema.generated_columns:
        await asyncio.to_thread(check_inserted_rows, schema, schema.convert_public_rows(rows))
    return PreparedInsert(schema, rows, hashlib.sha256(sql.encode()).digest(), statement.select.query.table_names)


class _BatchSender:
    """Stores the batches of one request, and retries each until `deadline`."""

    def __init__(self, insert_rows: InsertRows, user: User, deadline: float) -> None:
        self._insert_rows = insert_rows
        self._user = user
        self.deadline = deadline
        self.has_sent_rows = False  # Whether a shard may have stored one.
        self.last_tick = 0  # Of the stored rows.

    async def store_tables(self, tables: _Tables, idempotency_key: str) -> None:
        """A table has several batches if its columns have changed between its statements."""
        for index, inserts in enumerate(tables):
            table_key = _derive_table_key(idempotency_key, index)
            parts = [list(group) for _, group in groupby(inserts, lambda insert: insert.schema.columns)]
            for part_index, part in enumerate(parts):
                rows = pa.concat_tables(insert.rows for insert in part)
                rows = rows if len(part) == 1 else await asyncio.to_thread(rows.combine_chunks)
                await self.store_batch(part[-1].schema, rows, f"{table_key}/+{part_index}" if part_index else table_key)

    async def store_batch(self, schema: TableSchema, rows: pa.Table, idempotency_key: str) -> None:
        while True:
            try:
                result = await self._insert_rows(schema, rows, idempotency_key, self._user)
                break
            except DraftmarkError as error:
                self.has_sent_rows |= error.code is not ErrorCode.OVERLOADED
                if not error.retryable or time.monotonic() + _RETRY_DELAY_S > self.deadline:
                    raise
            await asyncio.sleep(_RETRY_DELAY_S)
        if rows.num_rows:
            self.has_sent_rows, self.last_tick = True, max(self.last_tick, parse_watermark(result.watermark))


class TableWriter:
    def __init__(
        self,
        coordinator: Coordinator,
        catalog: Catalog,
        view_cache: ViewCache,
        insert_rows: InsertRows,
        find_used_keys: FindUsedKeys,
    ) -> None:
        self._coordinator = coordinator
        self._catalog = catalog
        self._view_cache = view_cache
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
    ) -> None:
        """`wait_for_rows` gets the last tick of the rows. A cancellation during it is recorded like any other failure.

        `require_client` raises ConnectionError once the client has disconnected.
        """
        by_table_id: dict[str, list[PreparedInsert]] = {}
        for insert in inserts:
            if request.table_id not in (None, insert.schema.table_id):
                message = f'another table has taken the name "{insert.schema.name}": its id differs from table_id'
                raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, message)
            by_table_id.setdefault(insert.schema.table_id, []).append(insert)
        tables, sender = list(by_table_id.values()), _BatchSender(self._insert_rows, user, deadline)
        try:
            digest, tables = await self._find_identity(inserts, tables, request.idempotency_key, user)
        except DraftmarkError as error:
            raise (_describe_interruption(error, False) if error.retryable else error) from None
        request_id = request.attempt[0] if request.attempt else uuid.uuid4().hex
        own_key = hashlib.sha256(digest + request_id.encode()).hexdigest()[:32] + "/keyed"
        # A table with a primary key resumes no other request, whose rows may have been replaced since. If the rows of
        # an earlier attempt can change what a statement selects, the table has that attempt's key too, for its check.
        keyed_tables = [each for each in tables if each[0].schema.primary_key]
        checked_tables = keyed_tables if keyed_tables and self._reads_own_tables(inserts) else []
        resumable_tables = [each for each in tables if not each[0].schema.primary_key] + checked_tables

        async def store_resumable_tables(attempt: InsertAttempt) -> None:
            await sender.store_tables(resumable_tables, attempt.record.idempotency_key)
            if attempt.is_resumed or not checked_tables:
                await sender.store_tables(keyed_tables, own_key)
            await wait_for_rows(sender.last_tick)

        try:
            if len({insert.schema for insert in inserts}) > 1:
                await self._check_inserts(inserts, user, deadline)
            if request.idempotency_key is not None:
                check_idempotency_key(request.idempotency_key)
                await sender.store_tables(tables, request.idempotency_key)
                await wait_for_rows(sender.last_tick)
            elif resumable_tables:
                schemas = [each[0].schema for each in resumable_tables]
                await self._run_attempt(digest, schemas, request, deadline, store_resumable_tables, require_client)
            else:
                require_client()
                await sender.store_tables(keyed_tables, own_key)
                await wait_for_rows(sender.last_tick)
        except DraftmarkError as error:
            if error.retryable:
                raise _describe_interruption(error, sender.has_sent_rows) from None
            if not sender.last_tick or error.code in (ErrorCode.IDEMPOTENCY_CONFLICT, ErrorCode.INTERNAL):
                raise
            if error.code is ErrorCode.UNKNOWN_TABLE:  # A repetition goes to the table that has taken the name.
                raise _describe_interruption(DraftmarkError(ErrorCode.UNAVAILABLE, error.message), True) from None
            raise _describe_failure(error, "the rows of the transaction's earlier tables are stored") from None

    async def _find_identity(
        self, inserts: Sequence[PreparedInsert], tables: _Tables, idempotency_key: str | None, user: User
    ) -> tuple[bytes, _Tables]:
        """Return the digest of a transaction and the tables that get a key, as its unfinished attempt had them.

        Until `finalize-upgrade`, parameters have another digest. Release 0.5.0 also ignored statements without rows.
        """
        digest = _combine_digests(user, [insert.statement_digest for insert in inserts])
        by_table_id = {each[0].schema.table_id: each for each in tables}
        filled_ids = dict.fromkeys(insert.schema.table_id for insert in inserts if insert.rows.num_rows)
        filled_tables = [by_table_id[table_id] for table_id in filled_ids]
        if idempotency_key is not None:
            for index, (table, filled) in enumerate(zip(tables, filled_tables, strict=False)):
                if table is not filled:
                    is_used = await self._find_used_keys(filled[0].schema, [_derive_table_key(idempotency_key, index)])
                    return digest, filled_tables if is_used else tables
            return digest, tables
        previous = _combine_digests(user, [insert.previous_digest or insert.statement_digest for insert in inserts])

        async def read_records(candidates: _Tables) -> list[AttemptRecord]:
            for schema in (each[0].schema for each in candidates if not each[0].schema.primary_key):
                entries = await self._coordinator.read_prefix(format_statement_prefix(schema.table_id, previous))
                return [decode_record(entry.value, AttemptRecord) for entry in entries.values()]
            return []

        has_other_keys = list(filled_ids) != list(by_table_id)
        if has_other_keys and any(not each.start_tick for each in await read_records(filled_tables)):
            return previous, filled_tables
        return previous if previous != digest and await read_records(tables) else digest, tables

    def _reads_own_tables(self, inserts: Sequence[PreparedInsert]) -> bool:
        relations, table_ids = self._catalog.relations, {insert.schema.table_id for insert in inserts}
        sources = relations.list_inputs(name for insert in inserts for name in insert.source_names if name in relations)
        return any(isinstance(each, TableSchema) and each.table_id in table_ids for each in sources)

    async def _run_attempt(
        self,
        digest: bytes,
        schemas: list[TableSchema],
        request: QueryRequest,
        deadline: float,
        store_rows: Callable[[InsertAttempt], Awaitable[None]],
        require_client: Callable[[], None],
    ) -> None:
        """Call `store_rows` while the attempt has a record, which stays unless the client gets a final answer."""
        deletion_counts = {schema.table_id: schema.deletion_count for schema in schemas}
        start_tick = self._view_cache.latest_rows.tick
        attempt = InsertAttempt(self._coordinator, digest, deletion_counts, request.attempt, start_tick)

        async def is_key_used(key: str) -> bool:
            return bool(await self._find_used_keys(schemas[0], [key]))

        await attempt.begin_attempt(is_key_used, deadline)
        renewals, removal = asyncio.create_task(attempt.run_renewals()), None
        try:
            try:
                require_client()  # It may have sent the statement to another gateway before the record existed.
                if attempt.is_resumed and (removal := await self._find_later_removal(attempt.record, deadline)):
                    raise _build_conflict_error(removal)
                await store_rows(attempt)
            finally:
                renewals.cancel()
            require_client()
            await attempt.finish_attempt(deadline)
            require_client()
        except BaseException as error:
            if isinstance(error, DraftmarkError) and error.code is ErrorCode.IDEMPOTENCY_CONFLICT:
                await attempt.finish_attempt(deadline)
                raise _build_conflict_error(removal or "its rows have changed") from None
            try:
                await asyncio.shield(attempt.record_failure())
            except DraftmarkError as cause:  # Only `finish_attempt` deletes the record, which otherwise expires.
                # A numbered retry has the same key without the record.
                if attempt.may_be_finished and not (request.attempt or isinstance(cause, UncopiedChangeError)):
                    message = "the INSERT has stored its rows, which another attempt may store again, because"
                    raise DraftmarkError(ErrorCode.INTERNAL, f"{message} {cause.message}") from None
            raise

    async def _find_later_removal(self, failure: AttemptRecord, deadline: float) -> str | None:
        """Return what may have removed rows that the shards would skip. A TRUNCATE also expires their key."""
        await self._catalog.refresh(deadline - time.monotonic())
        view = await self._view_cache.acquire_view(0, deadline - time.monotonic())
        for schema in self._catalog.tables.values():
            if schema.table_id in failure.deletion_counts:
                if schema.deletion_count > max(failure.deletion_counts[schema.table_id], schema.truncation_number):
                    return "a DELETE has run"
                if view.get_retained_tick(schema) > max(failure.start_tick, schema.truncated_tick):
                    return "they may have expired"
        return None

    async def _check_inserts(self, inserts: Sequence[PreparedInsert], user: User, deadline: float) -> None:
        """Raise the error of any batch that a later DROP, ADD COLUMN or REVOKE refuses, before one is stored."""
        await self._catalog.refresh(deadline - time.monotonic())
        batches: dict[TableSchema, list[pa.Table]] = {}
        for insert in inserts:
            batches.setdefault(insert.schema, []).append(insert.rows)
        for schema, tables in batches.items():
            current = self._catalog.get_current_schema(schema)
            require_privilege(user, "INSERT", current.name, current.table_id)
            if current.generated_columns != schema.generated_columns:
                rows = schema.convert_public_rows(pa.concat_tables(tables))
                await asyncio.to_thread(check_inserted_rows, current, rows)

    async def create_table(
        self,
        statement: CreateTableAs,
        columns: Sequence[Column],
        result: QueryResult | None,
        user: User,
        timeout_s: float,
        wait_for_rows: Callable[[int], Awaitable[None]],
    ) -> int:
        """Create a table with the rows of `result`, and return their count. No query or backup has a part of them."""
        schema = TableSchema(statement.table_name, ())
        for column in columns:
            schema = append_column(schema, column)
        name = CREATING_NAME_PREFIX + uuid.uuid4().hex[:16]
        schema = replace(apply_create_options(schema, statement.options), name=name)
        row_count, sender, is_renaming = 0, _BatchSender(self._insert_rows, user, 0.0), False
        try:
            await change_catalog(self._catalog, CreateTable(schema), timeout_s, user)
            schema = await self._catalog.get_table(name, timeout_s)
            if result is not None:
                async for batch in _generate_batches(result, _BATCH_BYTES):
                    if batch.num_rows:
                        rows = await asyncio.to_thread(_convert_rows, schema, batch)
                        sender.deadline = time.monotonic() + timeout_s
                        await sender.store_batch(schema, rows, uuid.uuid4().hex)
                        row_count += batch.num_rows
            await wait_for_rows(sender.last_tick)
            await self._catalog.wait_for_old_leases()  # A cancellation after the rename would leave the table.
            is_renaming, plan_rename = True, partial(self._plan_rename, schema, statement.table_name, sender.last_tick)
            await self._catalog.commit_change(plan_rename, timeout_s, False)  # Like CREATE TABLE, it only adds a name.
        except BaseException as error:
            with suppress(DraftmarkError):
                await asyncio.shield(self._catalog.commit_change(partial(self._plan_drop, name), _CLEANUP_TIMEOUT_S))
            if isinstance(error, DraftmarkError) and error.retryable and not is_renaming:
                raise _describe_failure(error, f'table "{statement.table_name}" was not created') from None
            raise
        await self._catalog.wait_for_old_leases()
        return row_count

    def _plan_rename(self, schema: TableSchema, name: str, first_tick: int) -> dict[str, bytes | None]:
        check_name_is_free(self._catalog.relations, name)
        schema = self._catalog.get_current_schema(schema)
        renamed = replace(schema, name=name, first_tick=first_tick)
        return {get_table_key(schema.name): None, get_table_key(name): encode_record(renamed)}

    def _plan_drop(self, name: str) -> dict[str, bytes | None]:
        return plan_table_drop(self._catalog.tables[name]) if name in self._catalog.tables else {}
