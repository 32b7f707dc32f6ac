"""INSERT and CREATE TABLE AS when they fail, and when they are sent again."""

import asyncio
from unittest.mock import AsyncMock, Mock

import psycopg
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway import insertion
from draftmark.gateway.api import QueryRequest
from draftmark.gateway.insert_attempts import InsertAttempt
from draftmark.ingest.writer import BatchWriter
from tests.gateway.session import assert_error


def count_rows(session, table):
    return session.run_query(f"SELECT count(*) FROM {table}")["rows"][0][0]


@pytest.fixture
def run_statement(cluster, open_gateway):
    def run_statement(sql):
        async def run():
            async with open_gateway() as gateway:
                user = await gateway.authenticate_token(cluster.token)
                return await asyncio.gather(gateway.execute_statement(QueryRequest(sql), user), return_exceptions=True)

        (outcome,) = asyncio.run(run())
        if isinstance(outcome, BaseException):
            raise outcome
        return outcome

    return run_statement


def lose_acknowledgements(monkeypatch, error):
    write_batch = BatchWriter.write_batch

    async def write_and_fail(*arguments):
        await write_batch(*arguments)
        raise error

    monkeypatch.setattr(BatchWriter, "write_batch", write_and_fail)
    monkeypatch.setattr("draftmark.gateway.service._INSERT_TIMEOUT_S", 1.0)


def test_idempotency_key(session, other_session):
    table = session.create_table("n BIGINT")
    sql = f"INSERT INTO {table} VALUES (1), (2)"
    for each in (session, other_session):
        assert (
            each.post("/v1/query", json={"sql": sql}, headers={"Idempotency-Key": "k"}).json()["command"]
            == "INSERT 0 2"
        )
    assert count_rows(session, table) == 2
    assert_error(session.post_query(f"{sql}, (3)", idempotency_key="k"), 409, "idempotency_conflict")
    session.run_query(sql)
    assert count_rows(other_session, table) == 4


@pytest.mark.parametrize("error", [DraftmarkError(ErrorCode.UNAVAILABLE, "no answer"), asyncio.CancelledError()])
def test_failed_insert_is_stored_once_through_another_gateway(session, run_statement, monkeypatch, error):
    source, table = session.create_table("s TEXT", "group_columns = 's'"), session.create_table("s TEXT")
    session.run_query(f"INSERT INTO {source} SELECT n::text FROM generate_series(1, 500) n")
    lose_acknowledgements(monkeypatch, error)
    with pytest.raises(type(error)):
        run_statement(sql := f"INSERT INTO {table} SELECT * FROM {source}")
    for expected_count in (500, 1000):
        session.run_query(sql)
        assert count_rows(session, table) == expected_count


@pytest.mark.parametrize("is_transaction", [False, True])
def test_insert_that_is_canceled_after_storing_is_stored_once(
    cluster, session, open_gateway, monkeypatch, is_transaction
):
    table = session.create_table("n BIGINT")
    request = QueryRequest(f"INSERT INTO {table} VALUES (1)")

    async def run_insert():
        async with open_gateway() as gateway:
            monkeypatch.setattr(gateway, "_wait_for_rows", AsyncMock(side_effect=asyncio.CancelledError))
            user = await gateway.authenticate_token(cluster.token)
            with pytest.raises(asyncio.CancelledError):
                if is_transaction:
                    await gateway.commit_inserts([await gateway.prepare_insert(request, user)], request, user, Mock())
                else:
                    await gateway.execute_statement(request, user)

    asyncio.run(run_insert())
    session.run_query(request.sql)
    assert count_rows(session, table) == 1


@pytest.mark.parametrize("idempotency_key", [None, "key"])
def test_insert_waits_for_its_rows_once(cluster, session, open_gateway, monkeypatch, idempotency_key):
    """A cancellation during a second wait would not be recorded, so a repetition would store the rows again."""
    request = QueryRequest(
        f"INSERT INTO {session.create_table('n BIGINT')} VALUES (1)", idempotency_key=idempotency_key
    )

    async def run_insert():
        async with open_gateway() as gateway:
            monkeypatch.setattr(gateway, "_wait_for_rows", wait_for_rows := AsyncMock())
            await gateway.execute_statement(request, await gateway.authenticate_token(cluster.token))
            return wait_for_rows.await_count

    assert asyncio.run(run_insert()) == 1


def test_equal_inserts_that_fail_concurrently_are_each_stored_once(cluster, session, open_gateway, monkeypatch):
    table = session.create_table("n BIGINT")
    request = QueryRequest(f"INSERT INTO {table} VALUES (1)")
    lose_acknowledgements(monkeypatch, DraftmarkError(ErrorCode.UNAVAILABLE, "no answer"))
    write_record, barrier = InsertAttempt._write_record, asyncio.Barrier(2)

    async def write_concurrently(attempt, record):
        """An attempt that finds the record of the other would wait for it."""
        if attempt._record_key not in await attempt._coordinator.list_keys(attempt._record_key):
            await barrier.wait()
        await write_record(attempt, record)

    async def run_inserts():
        async with open_gateway() as gateway:
            user = await gateway.authenticate_token(cluster.token)
            statements = [gateway.execute_statement(request, user) for _ in range(2)]
            return await asyncio.gather(*statements, return_exceptions=True)

    monkeypatch.setattr(InsertAttempt, "_write_record", write_concurrently)
    monkeypatch.setattr("draftmark.gateway.service._INSERT_TIMEOUT_S", 0.1)  # Less than the delay of a retry.
    assert [error.code for error in asyncio.run(run_inserts())] == [ErrorCode.UNAVAILABLE] * 2
    for _ in range(2):
        session.run_query(request.sql)
    assert count_rows(session, table) == 2


def test_retry_that_is_canceled_while_it_takes_the_failure_record(session, run_statement, monkeypatch):
    table = session.create_table("n BIGINT")
    lose_acknowledgements(monkeypatch, asyncio.CancelledError())
    with pytest.raises(asyncio.CancelledError):
        run_statement(sql := f"INSERT INTO {table} VALUES (1)")
    initialize_writer = insertion.TableWriter.__init__

    def initialize_with_fault(writer, coordinator, *arguments):
        async def commit_and_cancel(revisions, writes):
            is_committed = await coordinator.commit_transaction(revisions, writes)
            if None in writes.values():
                raise asyncio.CancelledError
            return is_committed

        initialize_writer(writer, Mock(wraps=coordinator, commit_transaction=commit_and_cancel), *arguments)

    monkeypatch.setattr(insertion.TableWriter, "__init__", initialize_with_fault)
    with pytest.raises(asyncio.CancelledError):
        run_statement(sql)
    session.run_query(sql)
    assert count_rows(session, table) == 1


def test_failed_insert_whose_rows_change_is_refused(session, run_statement, monkeypatch):
    table = session.create_table("t TIMESTAMPTZ")
    lose_acknowledgements(monkeypatch, DraftmarkError(ErrorCode.UNAVAILABLE, "no answer"))
    with pytest.raises(DraftmarkError, match="send the same INSERT again"):
        run_statement(sql := f"INSERT INTO {table} VALUES (now())")
    assert_error(session.post_query(sql), 409, "idempotency_conflict", "earlier attempt")
    assert session.run_query(f"SELECT count(*) FROM {table}", mode="exact")["rows"][0][0] == 1


def test_failed_insert_whose_rows_are_deleted_is_refused_once(cluster, session, run_statement, monkeypatch):
    table = session.create_table("n BIGINT")
    lose_acknowledgements(monkeypatch, DraftmarkError(ErrorCode.UNAVAILABLE, "no answer"))
    with pytest.raises(DraftmarkError, match="send the same INSERT again"):
        run_statement(sql := f"INSERT INTO {table} VALUES (1)")
    assert session.run_query(f"DELETE FROM {table}")["command"] == "DELETE 1"
    with (
        psycopg.connect(cluster.gateways[0].postgres_url, autocommit=True) as connection,
        pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="a DELETE has run since"),
    ):
        connection.execute(sql)
    session.run_query(sql)
    assert count_rows(session, table) == 1


@pytest.mark.parametrize(
    "change",
    [
        "DROP TABLE {0}",
        "ALTER TABLE {0} ADD q BIGINT GENERATED ALWAYS AS (1 / n) STORED",
        "REVOKE INSERT ON {0} FROM {0}",
    ],
)
def test_commit_that_one_table_refuses_stores_no_rows_in_another(cluster, session, change):
    first_table, table = session.create_table("n BIGINT"), session.create_table("n BIGINT")
    session.run_query(f"CREATE USER {table} PASSWORD 'p' ROLE restricted")
    session.run_query(f"GRANT INSERT ON {first_table}, {table} TO {table}")
    with psycopg.connect(cluster.gateways[0].postgres_url, user=table, password="p") as connection:
        connection.execute(f"INSERT INTO {first_table} VALUES (1); INSERT INTO {table} VALUES (0)")
        session.run_query(change.format(table))
        with pytest.raises(psycopg.Error, match=r"was dropped|division by zero|permission denied"):
            connection.commit()
    session.run_query(f"DROP USER {table}")
    session.run_query(f"INSERT INTO {first_table} VALUES (2)")
    assert count_rows(session, first_table) == 1


def test_default_values_is_refused_by_name(session):
    response = session.post_query(f"INSERT INTO {session.create_table('n BIGINT')} DEFAULT VALUES")
    assert_error(response, 400, "unsupported", "DEFAULT VALUES")


def test_large_sources(session, shipments_table, run_statement, monkeypatch):
    monkeypatch.setattr(insertion, "MAX_INSERT_BYTES", 2 << 20)
    monkeypatch.setattr(insertion, "_BATCH_BYTES", 2 << 20)
    table = f"{shipments_table}_copy"
    sql = f"CREATE TABLE {table} WITH (group_columns = 'lane') AS SELECT lane, t FROM {shipments_table}"
    assert run_statement(sql).command == "SELECT 600000"
    with pytest.raises(DraftmarkError, match="so none was stored"):
        run_statement(f"INSERT INTO {table} SELECT * FROM {table}")
    assert count_rows(session, table) == 600_000
    session.run_query(f"DROP TABLE {table}")
    with pytest.raises(DraftmarkError, match="division by zero"):
        run_statement(
            f"CREATE TABLE {table} AS SELECT *, 1 / (t < '2027-01-07')::int AS q FROM {shipments_table} ORDER BY t"
        )
    names = [each["name"] for each in session.get("/v1/tables").json()["tables"]]
    assert not [name for name in names if name == table or name.startswith(insertion.CREATING_NAME_PREFIX)]


def test_transaction_cannot_miss_its_own_rows(cluster, session):
    table = session.create_table("t TIMESTAMP, n BIGINT", "time_column = 't'")
    session.run_query(f"CREATE VIEW {table}_view AS SELECT * FROM {table}")
    assert_error(session.post_query(f"INSERT INTO {table} (n) VALUES (1)"), 400, "invalid_row", "time column")
    insert = f"INSERT INTO {table} VALUES (now(), 1)"
    with psycopg.connect(cluster.gateways[0].postgres_url, autocommit=True) as connection:
        for sql in (
            "SELECT count(*) FROM {}_view",
            "INSERT INTO {0} SELECT * FROM {0}",
            "INSERT INTO {0} WITH s AS (TABLE {0}) TABLE s",
            "DELETE FROM {}",
            "COPY {} TO STDOUT",
        ):
            with pytest.raises(psycopg.errors.ActiveSqlTransaction, match="must follow its COMMIT"):
                connection.execute(f"{insert}; {sql.format(table)}")
        connection.execute(f"BEGIN; {insert}")
        connection.close()
    assert session.run_query(f"SELECT count(*) FROM {table}", mode="exact")["rows"][0][0] == 0
