"""The simple and extended query protocols, for one authenticated connection."""

import asyncio
import logging
import sys
import weakref
from collections import deque
from collections.abc import Awaitable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from functools import partial
from itertools import zip_longest
from typing import Any

import pyarrow as pa

from draftmark.arrays.table_sizes import count_slice_rows
from draftmark.errors import DraftmarkError
from draftmark.gateway.admission import MAX_UNCOUNTED_REQUEST_BYTES, CapacityLimit
from draftmark.gateway.users import SessionExpiredError
from draftmark.protocols.postgres import backend as messages
from draftmark.protocols.postgres import commands, frontend
from draftmark.protocols.postgres.backends import Backend
from draftmark.protocols.postgres.connection import PostgresConnection, SkippedFrameError
from draftmark.protocols.postgres.copy import Copy, CopyEncoder, parse_copy
from draftmark.protocols.postgres.data_rows import RowEncoder
from draftmark.protocols.postgres.errors import PostgresError, SqlState, convert_error
from draftmark.protocols.postgres.executor import QUERY_KEYWORDS, Executor
from draftmark.protocols.postgres.parameters import compute_values_digest, format_parameters
from draftmark.protocols.postgres.results import Result
from draftmark.protocols.postgres.settings import Settings
from draftmark.protocols.postgres.statement_checks import MAX_PENDING_COUNT, PendingStatements, check_syntax
from draftmark.protocols.postgres.statements import Statement, split_statements
from draftmark.protocols.postgres.transactions import Transaction
from draftmark.protocols.postgres.types import Oid, ResultColumn
from draftmark.sql.parsing.postgres_grammar import list_database_names
from draftmark.sql.parsing.statements import DropUser, is_irreversible
from draftmark.sql.time_zones import load_time_zone

MAX_PREPARED_STATEMENT_COUNT = 2_000
MAX_PREPARED_BYTES = 16 << 20
MAX_PORTAL_COUNT = 16
SESSION_LIMIT = CapacityLimit(
    512 << 20, "bytes of prepared statements and parameters, and of uncommitted rows"
)  # Of this process.

_CHUNK_CELL_COUNT = 32_768  # A few milliseconds of encoding, after which other sessions get a turn.
_DDL_KEYWORDS = ("create", "drop", "alter", "delete", "truncate", "grant", "revoke")
_ROW_KEYWORDS = (*QUERY_KEYWORDS, "show", "explain")
_MAX_LOOKAHEAD_FRAME_COUNT = 4
_SYNC_TIMEOUT_S = 1.0  # After a Flush, the client may be waiting for the result.

logger = logging.getLogger(__name__)


@dataclass
class _PreparedStatement:
    statement: Statement | None  # None is the empty query.
    parameter_oids: list[int]
    size_bytes: int = 0
    described_columns: Sequence[ResultColumn] | None = None


@dataclass
class _Portal:
    prepared: _PreparedStatement
    literals: list[str]
    result_formats: list[int]
    result: Result | None = None
    row_offset: int = 0
    is_last: bool | None = None  # Whether a commit follows the statement. None until a later message tells.
    is_in_implicit_block: bool = False  # Whether its Query message has other statements.
    is_message_end: bool = False  # Whether it is the last statement of a Query message.
    values_digest: bytes = b""  # Of the parameters of an INSERT.


def _split_rows(result: Result, start: int, end: int) -> Iterator[pa.Table | Sequence[Sequence[Any]]]:
    while start < end:
        row_count = _CHUNK_CELL_COUNT // len(result.columns) + 1
        if isinstance(result.rows, pa.Table):
            row_count = count_slice_rows(result.rows, start)
        yield (
            result.rows
            if row_count == end == len(result.rows) and not start
            else result.rows[start : min(end, start + row_count)]
        )
        start += row_count


def _has_query(statement: Statement) -> bool:
    """False spares a long VALUES list a second parse."""
    return any(word in text for text in map(str.lower, statement.fragments) for word in ("select", "table"))


class Session:
    def __init__(
        self, connection: PostgresConnection, executor: Executor, backend: Backend, settings: Settings
    ) -> None:
        self._connection = connection
        self._executor = executor
        self._backend = backend
        self._settings = settings
        self._prepared_statements: dict[str, _PreparedStatement] = {}
        self._portals: dict[str, _Portal] = {}
        self._transaction = Transaction(settings)
        self._pending_statements = PendingStatements(executor, settings)
        self._lookahead_frames: deque[tuple[bytes, bytes | SkippedFrameError]] = deque()
        self._has_unreported_change = False

    async def run(self) -> None:
        self._connection.write(messages.encode_backend_key(self._backend.process_id, self._backend.secret_key))
        await self._send_ready()
        is_skipping = False  # After an error, the extended protocol discards messages up to the next Sync.
        while True:
            message_type, body = await self._peek_frame(0)
            self._lookahead_frames.popleft()
            if message_type == frontend.TERMINATE:
                return
            if message_type == frontend.SYNC:
                is_skipping = False
                await self._send_ready()
            elif message_type == frontend.FLUSH:
                await self._connection.flush()
            elif message_type in frontend.COPY_TYPES:
                continue  # A client may send them before it sees that its COPY FROM was refused.
            elif message_type not in frontend.REQUEST_TYPES:
                raise PostgresError(SqlState.PROTOCOL_VIOLATION, f"unsupported message type {message_type!r}")
            elif message_type == frontend.QUERY and not is_skipping:
                await self._try_request(message_type, body)
                await self._send_ready()
            elif not is_skipping:
                is_skipping = not await self._try_request(message_type, body)

    async def _peek_frame(self, index: int) -> tuple[bytes, bytes | SkippedFrameError]:
        if index == len(self._lookahead_frames):
            try:
                self._lookahead_frames.append(await self._connection.read_frame(frontend.MAX_MESSAGE_BYTES))
            except SkippedFrameError as error:
                self._lookahead_frames.append((error.message_type, error))
        return self._lookahead_frames[index]

    async def _is_sync_next(self) -> bool:
        """Return whether a Sync follows the current message before any other that could fail."""
        with suppress(TimeoutError):
            for index in range(_MAX_LOOKAHEAD_FRAME_COUNT):
                async with asyncio.timeout(_SYNC_TIMEOUT_S if index else None):
                    message_type, _ = await self._peek_frame(index)
                if message_type not in (frontend.FLUSH, frontend.CLOSE):
                    return message_type == frontend.SYNC
        return False

    async def _try_request(self, message_type: bytes, body: bytes | SkippedFrameError) -> bool:
        """Handle one message, and return whether it succeeded."""
        return await self._report_errors(self._handle_request(message_type, body))

    async def _report_errors(self, work: Awaitable[None]) -> bool:
        try:
            await work
            return True
        except PostgresError as error:
            failure = error
        except (ConnectionError, SessionExpiredError):
            raise
        except DraftmarkError as error:
            failure = convert_error(error)
        except Exception:
            logger.exception("PostgreSQL request failed")
            failure = PostgresError(SqlState.INTERNAL_ERROR, "internal error; see the gateway log")
        self._transaction.record_error()
        self._connection.write(messages.encode_report("ERROR", failure.state, failure.message))
        return False

    async def _handle_request(self, message_type: bytes, body: bytes | SkippedFrameError) -> None:
        if isinstance(body, SkippedFrameError):
            raise body
        request = frontend.decode_request(message_type, body)
        if self._pending_statements.is_full():
            async with self._backend.run_cancelable(self._settings.statement_timeout_s):
                await self._pending_statements.analyze_statements(kept_count=MAX_PENDING_COUNT - 1)
        match request:
            case frontend.SimpleQuery(sql):
                self._prepared_statements.pop("", None)
                await self._run_query_message(await self._split_statements(sql))
            case frontend.Parse():
                await self._prepare_statement(request)
            case frontend.Bind():
                await self._bind_portal(request)
            case frontend.Describe(is_portal, name):
                async with self._backend.run_cancelable(self._settings.statement_timeout_s):
                    await self._executor.refresh_user()
                    await (self._describe_portal(name) if is_portal else self._describe_statement(name))
            case frontend.Execute(name, max_row_count):
                await self._execute_portal(self._get_portal(name), max_row_count, is_simple=False)
            case frontend.Close(is_portal, name):
                (self._portals if is_portal else self._prepared_statements).pop(name, None)
                self._connection.write(messages.CLOSE_COMPLETE)

    async def _run_query_message(self, statements: list[Statement]) -> None:
        """As in PostgreSQL, no statement runs unless all of them parse."""
        if not statements:
            await self._run_empty_statement()
        has_change = any(statement.keyword in _DDL_KEYWORDS for statement in statements)
        for statement in statements if has_change and len(statements) > 1 else statements[1:]:
            await check_syntax(self._executor, statement, [], is_strict=has_change)
            await asyncio.sleep(0)
        for current, following in zip_longest(statements, statements[1:]):
            is_last = following.keyword in ("commit", "end") if following else not self._transaction.is_in_block
            portal = _Portal(
                _PreparedStatement(current, []), [], [], is_last=is_last, is_in_implicit_block=len(statements) > 1
            )
            portal.is_message_end = following is None
            await self._execute_portal(portal, max_row_count=0, is_simple=True)

    async def _store_inserts(self) -> None:
        """As in PostgreSQL, a failure ends the transaction block too."""
        self._transaction.is_in_block = False
        await self._executor.commit_inserts(self._transaction.inserts)
        self._has_unreported_change = True

    async def _report_change(self) -> None:
        """A client repeats a change whose success it lacks, so that must not wait for its later statements."""
        if self._has_unreported_change:
            self._has_unreported_change = False
            await self._connection.flush()

    async def _store_implicit_inserts(self) -> None:
        async with self._backend.run_cancelable(self._settings.statement_timeout_s):
            await self._store_inserts()

    async def _send_ready(self) -> None:
        if not self._transaction.is_in_block:
            if self._transaction.inserts:
                await self._report_errors(self._store_implicit_inserts())
            self._end_transaction()
            self._pending_statements.clear()
        for name, value in self._settings.take_changes().items():
            self._connection.write(messages.encode_parameter_status(name, value))
        self._connection.write(
            messages.encode_ready_for_query(self._transaction.is_in_block, self._transaction.is_failed)
        )
        await self._report_change()

    def _end_transaction(self) -> None:
        self._portals.clear()
        self._transaction.commit()

    def _get_prepared_statement(self, name: str) -> _PreparedStatement:
        if name not in self._prepared_statements:
            raise PostgresError(SqlState.INVALID_STATEMENT_NAME, f'prepared statement "{name}" does not exist')
        return self._prepared_statements[name]

    def _get_portal(self, name: str) -> _Portal:
        if name not in self._portals:
            raise PostgresError(SqlState.INVALID_CURSOR_NAME, f'portal "{name}" does not exist')
        return self._portals[name]

    async def _split_statements(self, sql: str) -> list[Statement]:
        return await self._executor.run_sql_work(partial(split_statements, sql), len(sql))

    def _reserve_memory(self, holder: _PreparedStatement | _Portal, name: str, parts: Sequence[object]) -> None:
        """Count `parts` until `holder` is freed. A session has only one unnamed holder of each kind."""
        size_bytes = sum(map(sys.getsizeof, (name, *parts)))
        if name or size_bytes > MAX_UNCOUNTED_REQUEST_BYTES:
            weakref.finalize(holder, SESSION_LIMIT.reserve(size_bytes, self._backend.user.name).release)

    async def _prepare_statement(self, request: frontend.Parse) -> None:
        name = request.statement_name
        if name and name in self._prepared_statements:
            raise PostgresError(SqlState.DUPLICATE_PREPARED_STATEMENT, f'prepared statement "{name}" already exists')
        self._prepared_statements.pop(name, None)
        statement, *others = await self._split_statements(request.sql) or (None,)
        if others:
            raise PostgresError(SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement")
        missing_count = statement.parameter_count - len(request.parameter_oids) if statement else 0
        oids = request.parameter_oids + [0] * missing_count
        size_bytes = len(name) + len(request.sql) + 8 * len(oids)
        if name and (
            len(self._prepared_statements) >= MAX_PREPARED_STATEMENT_COUNT
            or size_bytes + sum(item.size_bytes for item in self._prepared_statements.values()) > MAX_PREPARED_BYTES
        ):
            raise PostgresError(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                f"a session may prepare {MAX_PREPARED_STATEMENT_COUNT} statements of {MAX_PREPARED_BYTES} bytes in all",
            )
        prepared = _PreparedStatement(statement, oids, size_bytes)
        self._reserve_memory(prepared, name, [*oids, *(statement.fragments if statement else ())])
        self._prepared_statements[name] = prepared
        self._pending_statements.add_statement(statement, oids)
        self._connection.write(messages.PARSE_COMPLETE)

    async def _bind_portal(self, request: frontend.Bind) -> None:
        name, prepared = request.portal_name, self._get_prepared_statement(request.statement_name)
        if name and name in self._portals:
            raise PostgresError(SqlState.DUPLICATE_CURSOR, f'portal "{name}" already exists')
        if name and len(self._portals) >= MAX_PORTAL_COUNT:
            raise PostgresError(SqlState.PROGRAM_LIMIT_EXCEEDED, f"a session may keep {MAX_PORTAL_COUNT} portals open")
        if len(request.parameters) != len(prepared.parameter_oids):
            raise PostgresError(
                SqlState.PROTOCOL_VIOLATION,
                f"Bind message supplies {len(request.parameters)} parameters, "
                f"but the statement requires {len(prepared.parameter_oids)}",
            )
        formats = frontend.expand_formats(request.parameter_formats, len(request.parameters))
        values = request.parameters, prepared.parameter_oids, formats
        size_bytes = sum(len(data or b"") + 1 for data in request.parameters)
        literals = await self._executor.run_sql_work(partial(format_parameters, *values), size_bytes)
        portal = _Portal(prepared, literals, request.result_formats)
        if prepared.statement and prepared.statement.keyword == "insert":
            digest = partial(compute_values_digest, *values)
            portal.values_digest = await self._executor.run_sql_work(digest, size_bytes)
        self._reserve_memory(portal, name, [*literals, request.result_formats])
        self._portals[name] = portal
        self._pending_statements.add_statement(prepared.statement, prepared.parameter_oids, literals)
        self._connection.write(messages.BIND_COMPLETE)

    async def _describe_statement(self, name: str) -> None:
        prepared = self._get_prepared_statement(name)
        statement = prepared.statement
        self._transaction.check_statement(statement)
        columns: Sequence[ResultColumn] = ()
        if statement is not None and statement.keyword == "show" and commands.is_session_command(statement):
            columns = self._run_command(statement.bind_parameters([])).columns
        elif statement is not None and statement.keyword != "copy" and not commands.is_session_command(statement):
            prepared.parameter_oids, columns = await self._executor.describe_statement(
                statement, prepared.parameter_oids
            )
        prepared.described_columns = columns
        self._connection.write(messages.encode_parameter_description(prepared.parameter_oids))
        self._send_description(columns, [])

    async def _describe_portal(self, name: str) -> None:
        """A statement that returns rows has no effects, so it is executed now instead of being planned twice."""
        portal = self._get_portal(name)
        statement = portal.prepared.statement
        self._transaction.check_statement(statement)
        if portal.result is None and statement is not None and statement.keyword in _ROW_KEYWORDS:
            portal.result = await self._run_statement(statement, portal)
        portal.prepared.described_columns = portal.result.columns if portal.result else ()
        self._send_description(portal.prepared.described_columns, portal.result_formats)

    def _send_description(self, columns: Sequence[ResultColumn], formats: list[int]) -> None:
        if columns:
            self._connection.write(
                messages.encode_row_description(columns, frontend.expand_formats(formats, len(columns)))
            )
        else:
            self._connection.write(messages.NO_DATA)

    async def _run_empty_statement(self) -> None:
        """Pools check a connection this way, so it fails if any other statement of the user would."""
        await self._executor.refresh_user()
        self._connection.write(messages.EMPTY_QUERY_RESPONSE)

    async def _execute_portal(self, portal: _Portal, max_row_count: int, is_simple: bool) -> None:
        if portal.prepared.statement is None:
            await self._run_empty_statement()
            return
        self._transaction.check_statement(portal.prepared.statement)
        self._pending_statements.remove_statement(portal.prepared.statement, portal.literals)
        async with self._backend.run_cancelable(self._settings.statement_timeout_s):
            await self._executor.refresh_user()
            if portal.prepared.statement.keyword == "copy":
                await self._run_copy(parse_copy(portal.prepared.statement.bind_parameters(portal.literals)))
                return
            if portal.result is None:
                portal.result = await self._run_statement(portal.prepared.statement, portal)
                described = portal.prepared.described_columns
                if described is not None and not portal.result.adopt_columns(described):
                    # The client would decode the rows by the description that it has cached.
                    raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
            result = portal.result
            self._connection.write(b"".join(result.notices))
            result.notices = []
            if result.columns:
                if is_simple:
                    self._send_description(result.columns, [])
                await self._send_rows(portal, result, max_row_count)
                return
            if portal.is_message_end and self._transaction.inserts and not self._transaction.is_in_block:
                await self._store_inserts()  # As in PostgreSQL, its error replaces the last command tag.
                self._end_transaction()
        self._connection.write(messages.encode_command_complete(result.tag))
        if not portal.is_message_end:
            await self._report_change()

    async def _send_rows(self, portal: _Portal, result: Result, max_row_count: int) -> None:
        formats = frontend.expand_formats(portal.result_formats, len(result.columns))
        encoder = RowEncoder(
            result.columns, formats, result.constants, load_time_zone(self._settings.request.time_zone)
        )
        row_count, has_rows = 0, True
        while has_rows:
            end = len(result.rows)
            end = min(end, portal.row_offset + max_row_count - row_count) if max_row_count > 0 else end
            for rows in _split_rows(result, portal.row_offset, end):
                portal.row_offset += len(rows)
                row_count += len(rows)
                self._connection.write(encoder.encode_chunk(rows))
                await self._connection.apply_backpressure()
            if end < len(result.rows):
                self._connection.write(messages.PORTAL_SUSPENDED)
                return
            has_rows, portal.row_offset = await result.load_more_rows(), 0
        tag = f"SELECT {row_count}" if result.tag == "SELECT" else result.tag
        self._connection.write(messages.encode_command_complete(tag))

    async def _run_copy(self, copy: Copy) -> None:
        await self._check_reads(copy.query, [])
        result, has_rows = await self._executor.execute_statement(copy.query, [], []), True
        encoder = CopyEncoder(copy, result, load_time_zone(self._settings.request.time_zone))
        self._connection.write(encoder.encode_start())
        while has_rows:
            for rows in _split_rows(result, 0, len(result.rows)):
                self._connection.write(encoder.encode_chunk(rows))
                await self._connection.apply_backpressure()
            has_rows = await result.load_more_rows()
        self._connection.write(encoder.encode_end())

    async def _check_reads(self, statement: Statement, literals: list[str]) -> None:
        """Refuse a statement that would miss the rows which the transaction has yet to store."""
        if self._transaction.inserts and (statement.keyword != "insert" or _has_query(statement)):
            self._transaction.check_reads(await self._executor.list_table_ids(statement, literals))

    async def _run_insert(self, statement: Statement, portal: _Portal) -> Result:
        self._transaction.check_change("INSERT", is_irreversible=False, is_last=False)
        insert = await self._executor.prepare_insert(statement, portal.literals, portal.values_digest)
        weakref.finalize(insert, SESSION_LIMIT.reserve(insert.size_bytes, self._backend.user.name).release)
        self._transaction.add_insert(insert)
        return Result(insert.command)

    async def _run_statement(self, statement: Statement, portal: _Portal) -> Result:
        keyword = statement.keyword
        if self._transaction.is_in_block or portal.is_in_implicit_block or keyword in ("begin", "start"):
            self._settings.transaction_time = self._settings.transaction_time or datetime.now(UTC)
        if commands.is_session_command(statement):
            sql = statement.bind_parameters(portal.literals)
            if keyword in ("commit", "end") and self._transaction.inserts and not self._transaction.is_failed:
                commands.parse_command(sql)  # Raises its syntax error.
                await self._store_inserts()
            return self._run_command(sql, portal.is_in_implicit_block)
        await self._check_reads(statement, portal.literals)
        if keyword == "insert":
            return await self._run_insert(statement, portal)
        needs_commit = keyword in _DDL_KEYWORDS and await self._check_change(statement, portal)
        oids = portal.prepared.parameter_oids
        result = await self._executor.execute_statement(statement, portal.literals, oids, needs_commit)
        self._transaction.has_ddl |= self._transaction.is_in_block and keyword in _DDL_KEYWORDS
        self._has_unreported_change |= keyword in _DDL_KEYWORDS
        return result

    async def _check_change(self, statement: Statement, portal: _Portal) -> bool:
        """Return whether the statement is irreversible."""
        parsed = await self._executor.parse_statement(statement, portal.literals)
        needs_commit = parsed is not None and is_irreversible(parsed)
        if needs_commit and portal.is_last is None:
            portal.is_last = not self._transaction.is_in_block and await self._is_sync_next()
        self._transaction.check_change(statement.keyword.upper(), needs_commit, bool(portal.is_last))
        if needs_commit and not isinstance(parsed, DropUser):
            self._settings.require_public_schema(statement.keyword.upper())
            sql = statement.bind_parameters(portal.literals)
            names = await self._executor.run_sql_work(partial(list_database_names, sql), len(sql))
            if others := names - {self._backend.database}:
                message = f'cross-database references are not implemented: "{min(others)}"'
                raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, message)
        await self._pending_statements.analyze_statements()  # A later analysis would find other tables and columns.
        if needs_commit:
            self._pending_statements.require_no_error(statement.keyword.upper())
        return needs_commit

    def _run_command(self, sql: str, is_in_implicit_block: bool = False) -> Result:
        match commands.parse_command(sql):
            case commands.SetValues(tag, values, is_local):
                for name, value in values.items():
                    self._settings.set_value(name, value, is_local)
                return Result(tag)
            case commands.ShowSetting("all"):
                columns = [ResultColumn(name, Oid.TEXT) for name in ("name", "setting", "description")]
                return Result("SHOW", columns, sorted(self._settings.values.items()), constants=[""])
            case commands.ShowSetting(name):
                name, value = self._settings.get_value(name)
                return Result("SHOW", [ResultColumn(name, Oid.TEXT)], [(value,)])
            case commands.ControlTransaction(tag, is_open, modes):
                tag = "ROLLBACK" if self._transaction.is_failed else tag
                notices = self._transaction.roll_back() if tag == "ROLLBACK" else []
                if not is_open:
                    self._end_transaction()
                self._transaction.is_in_block = is_open
                for name, value in modes.items():
                    self._settings.set_value(name, value, is_local=True)
                return Result(tag, notices=notices)
            case commands.ControlSavepoint(tag) as command:
                return Result(tag, notices=self._transaction.control_savepoint(command))
            case commands.Deallocate(None):
                self._prepared_statements.clear()
                return Result("DEALLOCATE ALL")
            case commands.Deallocate(str(name)):
                self._get_prepared_statement(name)
                del self._prepared_statements[name]
                return Result("DEALLOCATE")
            case commands.ResetAll("DISCARD ALL") if self._transaction.is_in_block or is_in_implicit_block:
                raise PostgresError(SqlState.ACTIVE_TRANSACTION, "DISCARD ALL cannot run inside a transaction block")
            case commands.ResetAll(tag):
                self._settings.reset_all()
                if tag == "DISCARD ALL":
                    self._prepared_statements.clear()
                return Result(tag)
        raise AssertionError(f"unhandled command {sql!r}")
