"""The identity of an INSERT, the order of a transaction's statements, and the outcomes that a client is told."""

import asyncio
import dataclasses
import socket
import struct
import time
from contextlib import closing
from unittest.mock import AsyncMock, Mock

import psycopg
import pytest
from psycopg.pq import ExecStatus

from draftmark.catalog.ticks import format_watermark
from draftmark.coordinator.copies import UncopiedChangeError
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import QueryRequest
from draftmark.gateway.insert_attempts import InsertAttempt
from draftmark.gateway.insertion import TableWriter, _combine_digests
from draftmark.gateway.served_view import ServedView
from draftmark.ingest.writer import BatchWriter
from draftmark.protocols.postgres.server import start_postgres_server
from tests.gateway.session import assert_error, create_name

OUTAGE = DraftmarkError(ErrorCode.UNAVAILABLE, "no answer")


def read_rows(session, table):
    return session.run_query(f"SELECT * FROM {table} ORDER BY 1", mode="exact")["rows"]


@pytest.fixture
def connection(cluster):
    with psycopg.connect(cluster.gateways[0].postgres_url, autocommit=True, sslmode="disable") as connection:
        yield connection


@pytest.fixture
def run_in_gateway(cluster, open_gateway):
    def run_in_gateway(function):
        async def run_function():
            async with open_gateway() as gateway:
                task = asyncio.ensure_future(function(gateway, await gateway.authenticate_token(cluster.token)))
                await asyncio.wait([task])  # The gateway would wrap an error in an ExceptionGroup.
                return task

        return asyncio.run(run_function()).result()

    return run_in_gateway


@pytest.fixture
def interrupt_commit(run_in_gateway):
    """Cancel a transaction once it has stored its rows. `row_count` cuts the rows of its statements."""

    def interrupt_commit(*statements, row_count=None):
        async def run_commit(gateway, user):
            gateway._wait_for_rows = AsyncMock(side_effect=asyncio.CancelledError)
            inserts = [await gateway.prepare_insert(QueryRequest(sql), user) for sql in statements]
            inserts = [dataclasses.replace(each, rows=each.rows[:row_count]) for each in inserts]
            with pytest.raises(asyncio.CancelledError):
                await gateway.commit_inserts(inserts, QueryRequest(""), user, Mock())

        run_in_gateway(run_commit)

    return interrupt_commit


@pytest.mark.parametrize(
    "template", ["{0}; TRUNCATE {1}", "BEGIN; {0}; DELETE FROM {1}; COMMIT", "{0}; DROP TABLE {1}"]
)
def test_irreversible_statement_cannot_precede_the_storing_of_rows(session, connection, template):
    staging, archive = session.create_table("n BIGINT"), session.create_table("n BIGINT")
    session.insert_columns(staging, n=[1])
    move = f"INSERT INTO {archive} SELECT * FROM {staging}"
    with pytest.raises(psycopg.errors.ActiveSqlTransaction, match="after the COMMIT"):
        connection.execute(template.format(move, staging))
    connection.execute("ROLLBACK")
    assert (read_rows(session, staging), read_rows(session, archive)) == ([[1]], [])
    connection.execute(f"BEGIN; {move}; COMMIT; TRUNCATE {staging}")
    assert (read_rows(session, staging), read_rows(session, archive)) == ([], [[1]])


@pytest.mark.parametrize("columns", ["n BIGINT", "n BIGINT PRIMARY KEY"])
def test_retry_that_selects_no_rows_is_a_conflict(session, interrupt_commit, columns):
    table = session.create_table(columns)
    sql = f"INSERT INTO {table} SELECT n FROM generate_series(1, 3) n WHERE (SELECT count(*) FROM {table}) = 0"
    interrupt_commit(sql, row_count=1)
    assert_error(session.post_query(sql), 409, "idempotency_conflict", "its rows have changed")
    assert session.run_query(sql)["command"] == "INSERT 0 0"


def test_repeated_insert_that_reads_its_keyed_table_replaces_a_later_row(session, interrupt_commit):
    table = session.create_table("id BIGINT PRIMARY KEY, n BIGINT")
    session.insert_columns(table, id=[1], n=[0])
    interrupt_commit(sql := f"INSERT INTO {table} SELECT id, 1 FROM {table}")
    session.insert_columns(table, id=[1], n=[2])
    session.run_query(sql)
    assert read_rows(session, table) == [[1, 1]]


@pytest.mark.parametrize("has_key", [False, True])
def test_statement_without_rows_keeps_the_keys_of_the_others(session, connection, interrupt_commit, has_key):
    first, second = session.create_table("n BIGINT"), session.create_table("n BIGINT")
    statements = (
        f"INSERT INTO {first} SELECT n FROM generate_series(1, 1) n WHERE (SELECT count(*) FROM {first}) = 0",
        f"INSERT INTO {second} VALUES (1)",
    )
    sql = "; ".join(["SET draftmark.idempotency_key = 'k'"] * has_key + [*statements])
    if has_key:
        connection.execute(sql)
    else:
        interrupt_commit(*statements)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        connection.execute(sql)
    assert read_rows(session, second) == [[1]]


def test_described_statement_resumes_an_attempt_without_parameter_types(cluster, session, connection, run_in_gateway):
    table = session.create_table("n BIGINT, t TIMESTAMP")
    sql, values = f"INSERT INTO {table} VALUES ($1, $2)".encode(), [b"7", b"2027-01-05 09:00:00"]

    def send_first_attempt(port):
        with psycopg.connect(cluster.gateways[0].postgres_url, port=port, autocommit=True) as first:
            return first.pgconn.exec_params(sql, values).status

    async def interrupt_first_attempt(gateway, user):
        gateway._wait_for_rows = AsyncMock(side_effect=OUTAGE)
        server = await start_postgres_server(gateway, "127.0.0.1", 0, None)
        try:
            return await asyncio.to_thread(send_first_attempt, server.port)
        finally:
            await server.close()

    assert run_in_gateway(interrupt_first_attempt) == ExecStatus.FATAL_ERROR
    connection.pgconn.prepare(b"insert", sql)
    connection.pgconn.describe_prepared(b"insert")
    for expected_count in (1, 2):
        result = connection.pgconn.exec_prepared(b"insert", [struct.pack(">q", 7), values[1]], [1, 0])
        assert result.status == ExecStatus.COMMAND_OK and len(read_rows(session, table)) == expected_count


def test_repeat_of_an_insert_whose_rows_may_have_expired_is_refused(
    session, interrupt_commit, run_in_gateway, monkeypatch
):
    table = session.create_table("n BIGINT", "retention = '1 hour'")
    interrupt_commit(sql := f"INSERT INTO {table} VALUES (1)")
    session.run_query(f"SELECT count(*) FROM {table}", mode="exact")
    monkeypatch.setattr(ServedView, "get_retained_tick", lambda view, schema: view.tick)
    with pytest.raises(DraftmarkError, match="may have expired"):
        run_in_gateway(lambda gateway, user: gateway.execute_statement(QueryRequest(sql), user))


def test_last_insert_of_a_key_stays_although_the_table_changes_back(session, connection):
    table = session.create_table("id BIGINT PRIMARY KEY, n BIGINT")
    with connection.transaction():
        for index, change in enumerate(("SET (retention = '1 day')", "RESET (retention)", "ADD extra BIGINT")):
            connection.execute(f"INSERT INTO {table} VALUES (1, {index})")
            session.run_query(f"ALTER TABLE {table} {change}")
        connection.execute(f"INSERT INTO {table} VALUES (2, 3, 4)")
    assert read_rows(session, table) == [[1, 2, None], [2, 3, 4]]


def encode_message(message_type, body):
    return message_type + struct.pack(">i", len(body) + 4) + body


def exchange_messages(connection, data):
    """Return the types of the messages up to the first ReadyForQuery, and the bytes that arrived with them."""
    with socket.socket(fileno=socket.dup(connection.fileno())) as stream:
        stream.settimeout(60)
        stream.sendall(data)
        message_types, received = b"", b""
        while not message_types.endswith(b"Z"):
            while len(received) < 5 or len(received) <= int.from_bytes(received[1:5]):
                received += stream.recv(1 << 16)
            message_types, received = message_types + received[:1], received[1 + int.from_bytes(received[1:5]) :]
        return message_types, received


def test_success_is_sent_before_the_next_statement_of_a_pipeline_runs(cluster, session, run_in_gateway):
    table = session.create_table("n BIGINT")
    statements = [f"INSERT INTO {table} VALUES (1)", f"TRUNCATE {table}"]
    messages = b"".join(encode_message(b"Q", sql.encode() + b"\0") for sql in statements)

    def send_pipeline(port):
        url = cluster.gateways[0].postgres_url
        with closing(psycopg.connect(url, port=port, sslmode="disable")) as connection:
            return exchange_messages(connection, messages)

    async def block_truncation(gateway, user):
        async def execute_or_block(request, *arguments, **options):
            if request.sql.startswith("TRUNCATE"):
                await asyncio.Future()
            return await execute_statement(request, *arguments, **options)

        execute_statement, gateway.execute_statement = gateway.execute_statement, execute_or_block
        server = await start_postgres_server(gateway, "127.0.0.1", 0, None)
        try:
            return await asyncio.to_thread(send_pipeline, server.port)
        finally:
            await server.close()

    assert run_in_gateway(block_truncation) == (b"CZ", b"")


def test_insert_that_fails_while_it_is_stored_has_no_command_tag(session, connection):
    table = session.create_table("n BIGINT")
    session.run_query(f"INSERT INTO {table} VALUES (1)", idempotency_key="k")
    connection.execute("SET draftmark.idempotency_key = 'k'")
    message = encode_message(b"Q", f"INSERT INTO {table} VALUES (2)\0".encode())
    assert exchange_messages(connection, message)[0] == b"EZ"


def test_insert_sorts_a_column_whose_name_starts_with_a_dot(session):
    table = session.create_table('".fitted" BIGINT')
    session.run_query(f"INSERT INTO {table} SELECT n FROM generate_series(1, 2) n")
    assert read_rows(session, table) == [[1], [2]]


def test_creation_that_is_canceled_while_it_waits_for_its_rows_can_be_repeated(session, run_in_gateway):
    sql = f"CREATE TABLE {create_name()} AS SELECT n FROM generate_series(1, 3) n"

    async def cancel_creation(gateway, user):
        gateway._wait_for_rows = AsyncMock(side_effect=asyncio.CancelledError)
        with pytest.raises(asyncio.CancelledError):
            await gateway.execute_statement(QueryRequest(sql), user)

    run_in_gateway(cancel_creation)
    assert session.run_query(sql)["command"] == "SELECT 3"


@pytest.fixture
def shorten_retries(monkeypatch):
    """End the retries of an INSERT after 1 s. A short timeout_ms could instead end it before the planted failure."""
    store_inserts = TableWriter.store_inserts

    async def store_with_short_deadline(writer, inserts, request, user, deadline, *arguments):
        await store_inserts(writer, inserts, request, user, time.monotonic() + 1, *arguments)

    monkeypatch.setattr(TableWriter, "store_inserts", store_with_short_deadline)


def run_failing_insert(session, run_in_gateway):
    request = QueryRequest(f"INSERT INTO {session.create_table('n BIGINT')} VALUES (1)")
    with pytest.raises(DraftmarkError) as raised:
        run_in_gateway(lambda gateway, user: gateway.execute_statement(request, user))
    return raised.value


@pytest.mark.usefixtures("shorten_retries")
def test_uncopied_record_of_an_attempt_is_not_reported_as_its_effect(session, run_in_gateway, monkeypatch):
    monkeypatch.setattr(InsertAttempt, "_write_record", AsyncMock(side_effect=UncopiedChangeError(OUTAGE)))
    assert run_failing_insert(session, run_in_gateway).message.startswith("no answer; this attempt stored no row")


@pytest.mark.usefixtures("shorten_retries")
def test_overload_after_an_interrupted_batch_does_not_claim_that_nothing_is_stored(
    session, run_in_gateway, monkeypatch
):
    errors = [OUTAGE, *[DraftmarkError(ErrorCode.OVERLOADED, "too many batches")] * 100]
    monkeypatch.setattr(BatchWriter, "write_batch", AsyncMock(side_effect=errors))
    error = run_failing_insert(session, run_in_gateway)
    assert error.code is ErrorCode.UNAVAILABLE and "may be stored" in error.message


@pytest.mark.usefixtures("shorten_retries")
def test_outage_of_the_coordinator_after_the_rows_are_stored_is_retryable(session, run_in_gateway, monkeypatch):
    sql = f"INSERT INTO {(table := session.create_table('n BIGINT'))} VALUES (1)"

    async def run_insert(gateway, user):
        coordinator = gateway._table_writer._coordinator = Mock(wraps=gateway._table_writer._coordinator)
        gateway._wait_for_rows = AsyncMock(
            side_effect=lambda tick: coordinator.read_entry.configure_mock(side_effect=OUTAGE)
        )
        with pytest.raises(DraftmarkError, match="send the same INSERT again") as raised:
            await gateway.execute_statement(QueryRequest(sql), user)
        assert raised.value.retryable

    run_in_gateway(run_insert)
    session.run_query(sql)
    assert read_rows(session, table) == [[1]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="whether the attempt's record is deleted is unknown")
@pytest.mark.usefixtures("shorten_retries")
def test_outage_of_the_coordinator_during_the_last_step_is_retryable(session, run_in_gateway):
    request = QueryRequest(f"INSERT INTO {session.create_table('n BIGINT')} VALUES (1)")

    async def run_insert(gateway, user):
        coordinator = gateway._table_writer._coordinator = Mock(wraps=gateway._table_writer._coordinator)
        gateway._wait_for_rows = AsyncMock(
            side_effect=lambda tick: coordinator.commit_transaction.configure_mock(side_effect=OUTAGE)
        )
        return await gateway.execute_statement(request, user)

    with pytest.raises(DraftmarkError) as raised:
        run_in_gateway(run_insert)
    assert raised.value.retryable


def test_answer_of_an_insert_has_a_published_watermark(session, run_in_gateway, monkeypatch):
    request = QueryRequest(f"INSERT INTO {session.create_table('n BIGINT')} VALUES (1)")
    monkeypatch.setattr(BatchWriter, "write_batch", AsyncMock(return_value=(1 << 55, 1 << 55)))

    async def run_insert(gateway, user):
        gateway._wait_for_rows, gateway._view_cache.notify_write = AsyncMock(), Mock()
        return await gateway.execute_statement(request, user)

    result = run_in_gateway(run_insert)
    assert result.rows_watermark == format_watermark(1 << 55)
    assert result.watermark <= session.run_query("SELECT 1", mode="exact")["watermark"]


def test_insert_that_was_interrupted_before_the_finalization_is_resumed(session, interrupt_commit, run_in_gateway):
    table = session.create_table("n BIGINT")
    interrupt_commit(sql := f"INSERT INTO {table} VALUES (1)")

    async def repeat_insert(gateway, user):
        insert = await gateway.prepare_insert(QueryRequest(sql), user)
        insert = dataclasses.replace(insert, statement_digest=b"later", previous_digest=insert.statement_digest)
        await gateway.commit_inserts([insert], QueryRequest(""), user, Mock())

    run_in_gateway(repeat_insert)
    assert read_rows(session, table) == [[1]]


def test_transaction_that_loses_its_second_table_says_that_rows_are_stored(session, run_in_gateway):
    tables = [session.create_table("n BIGINT") for _ in range(2)]

    async def commit_inserts(gateway, user):
        inserts = [
            await gateway.prepare_insert(QueryRequest(f"INSERT INTO {each} VALUES (1)"), user) for each in tables
        ]
        insert_rows = gateway._table_writer._insert_rows

        async def drop_second_table(schema, *arguments):
            if schema.name == tables[1]:
                await asyncio.to_thread(session.run_query, f"DROP TABLE {tables[1]}")
            return await insert_rows(schema, *arguments)

        gateway._table_writer._insert_rows = drop_second_table
        await gateway.commit_inserts(inserts, QueryRequest(""), user, Mock())

    with pytest.raises(DraftmarkError, match="any part of its rows may be stored") as raised:
        run_in_gateway(commit_inserts)
    assert raised.value.retryable and read_rows(session, tables[0]) == [[1]]


@pytest.mark.parametrize("key", [None, "key"])
@pytest.mark.parametrize("later_count", [0, 1])
def test_attempt_of_the_previous_release_that_omitted_an_empty_table_is_resumed(
    session, run_in_gateway, key, later_count
):
    empty, filled = (session.create_table("n BIGINT") for _ in range(2))
    statements = f"INSERT INTO {empty} SELECT 1 WHERE false", f"INSERT INTO {filled} VALUES (1)"
    statements += (f"INSERT INTO {empty} VALUES (2)",) * later_count
    request = QueryRequest("", idempotency_key=key)

    async def commit_twice(gateway, user):
        inserts = [await gateway.prepare_insert(QueryRequest(sql), user) for sql in statements]
        writer, digest = gateway._table_writer, _combine_digests(user, [each.statement_digest for each in inserts])
        attempt = InsertAttempt(writer._coordinator, digest, {each.schema.table_id: 0 for each in inserts[1:]}, None)
        await attempt._fence_earlier_attempts()
        await attempt.record_failure()
        await gateway.insert_rows(inserts[1].schema, inserts[1].rows, key or attempt.record.idempotency_key, user)
        await gateway.commit_inserts(inserts, request, user, Mock())

    run_in_gateway(commit_twice)
    assert (read_rows(session, filled), read_rows(session, empty)) == ([[1]], [[2]] * later_count)
