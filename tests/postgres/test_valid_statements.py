"""Statements that PostgreSQL accepts, through drivers against a running cluster."""

import asyncio
from datetime import datetime
from decimal import Decimal

import asyncpg
import pandas as pd
import psycopg
import pytest
import sqlalchemy

import draftmark
from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column
from draftmark.protocols.postgres.copy import parse_copy
from draftmark.sql.views import ViewDefinition
from tests.gateway.session import create_name

TIMEOUT_MS = "120000"  # The default of 300 ms is too short for a saturated host.
OPTIONS = f"-c draftmark.answer_columns=off -c draftmark.timeout_ms={TIMEOUT_MS}"


@pytest.fixture
def postgres_url(cluster):
    return cluster.gateways[0].postgres_url


@pytest.fixture
def session(postgres_url):
    with psycopg.connect(postgres_url, autocommit=True, options=OPTIONS) as connection:
        yield connection


@pytest.fixture
def engine(postgres_url):
    url = postgres_url.replace("postgresql://", "postgresql+psycopg://")
    return sqlalchemy.create_engine(url, connect_args={"options": OPTIONS}, poolclass=sqlalchemy.NullPool)


def run_with_asyncpg(postgres_url, sql, *parameters):
    async def fetch_rows():
        connection = await asyncpg.connect(postgres_url, server_settings={"draftmark.timeout_ms": TIMEOUT_MS})
        try:
            return [tuple(row) for row in await connection.fetch(sql, *parameters)]
        finally:
            await connection.close()

    return asyncio.run(fetch_rows())


@pytest.mark.parametrize(
    ("sql", "expected_values"),
    [
        ("SELECT s / n FROM (SELECT SUM(g) s, COUNT(*) n FROM generate_series(1::bigint, 4::bigint) g) x", [2.5]),
        ('SELECT "a" FROM (VALUES (1, 2)) v("A", "a")', [2]),
        ("SELECT column1 FROM (VALUES (1.5), (2.5)) v", [Decimal("1.5"), Decimal("2.5")]),
        ("SELECT DATE '2026-01-01' + g - DATE '2026-01-01' FROM generate_series(0, 2) g", [0, 1, 2]),
        ("SELECT AVG(g) FROM generate_series(1, 4) g", [2.5]),
        ("SELECT g FROM generate_series(1, 110000) g", range(1, 110_001)),
        ("SELECT 1 UNION ALL SELECT 2 ORDER BY 1", [1, 2]),
        ("SELECT x FROM unnest(ARRAY[1, 2]) x", [1, 2]),  # Only the catalog engine has these two.
        ("SELECT current_schema() FROM generate_series(1, 1)", ["public"]),
    ],
)
def test_query_without_a_table_has_the_values_of_postgres_and_no_answer_columns(postgres_url, sql, expected_values):
    expected_rows = [(value,) for value in expected_values]
    with psycopg.connect(postgres_url, options=f"-c draftmark.timeout_ms={TIMEOUT_MS}") as connection:
        assert connection.execute(sql).fetchall() == expected_rows
    assert run_with_asyncpg(postgres_url, sql) == expected_rows


def test_numeric_without_a_table_keeps_its_scale(session):
    assert str(session.execute("SELECT '2.5'::numeric FROM (VALUES (1)) v").fetchone()[0]) == "2.5"


def test_series_takes_parameters(postgres_url):
    assert run_with_asyncpg(postgres_url, "SELECT AVG(g) FROM generate_series(1, $1::int) g", 4) == [(2.5,)]


def test_now_is_constant_within_a_transaction(session):
    session.execute(f"CREATE TABLE {(table := create_name())} AS SELECT 1 AS k")
    queries = ["SELECT now()", f"SELECT transaction_timestamp(), COUNT(*) FROM {table}", "VALUES (current_timestamp)"]
    times = []
    for _ in range(2):
        with session.transaction():
            times.append({session.execute(sql).fetchone()[0] for sql in queries * 2})
            assert len(times[-1]) == 1
            assert session.execute("SELECT statement_timestamp()").fetchone()[0] > min(times[-1])
    assert min(times[0]) < min(times[1]) < session.execute(queries[0]).fetchone()[0]


def test_inserted_parameters_have_the_types_of_their_columns(postgres_url, session):
    session.execute(f"CREATE TABLE {(table := create_name())} (id INTEGER, discount NUMERIC(3, 3))")
    run_with_asyncpg(postgres_url, f"INSERT INTO {table} VALUES (1, $1)", Decimal("0.125"))
    run_with_asyncpg(postgres_url, f"INSERT INTO {table} SELECT n, $1 FROM generate_series(2, 3) n", Decimal("0.5"))
    run_with_asyncpg(postgres_url, f"INSERT INTO {table} (id) SELECT $1", 4)
    rows = session.execute(f"SELECT * FROM {table} ORDER BY id").fetchall()
    assert rows == [(1, Decimal("0.125")), (2, Decimal("0.5")), (3, Decimal("0.5")), (4, None)]


@pytest.mark.parametrize("expression", ["SUM(price * $1)", "SUM(price) * $1", "coalesce(SUM(price), $1) * 1.19"])
def test_float_is_a_parameter_beside_a_numeric_column(postgres_url, session, expression):
    session.execute(f"CREATE TABLE {(table := create_name())} (price NUMERIC(9, 2))")
    session.execute(f"INSERT INTO {table} VALUES (100), (200)")
    ((value, *_),) = run_with_asyncpg(postgres_url, f"SELECT {expression} FROM {table}", 1.19)
    assert float(value) == pytest.approx(357, rel=1e-14)


@pytest.mark.parametrize("offset", ["-05", "-06"])
def test_timestamp_in_a_repeated_hour_may_have_either_offset_of_the_session(session, offset):
    session.execute("SET TimeZone = 'America/Chicago'")
    assert session.execute(f"SELECT TIMESTAMP '2027-11-07 01:30:00{offset}'").fetchall() == [
        (datetime(2027, 11, 7, 1, 30),)
    ]
    with pytest.raises(psycopg.DataError, match="has a time zone"):
        session.execute(f"SELECT TIMESTAMP '2027-11-07 {'02' if offset == '-05' else '00'}:30:00{offset}'")


def test_options_of_copy_may_be_escape_strings():
    copy = parse_copy(r"COPY t TO STDOUT (FORMAT csv, DELIMITER E'\t', NULL E'\\N', HEADER 'true')")
    assert (copy.delimiter, copy.null, copy.has_header) == (b"\t", b"\\N", True)
    copy = parse_copy(r"COPY t TO STDOUT (NULL 'none', DELIMITER '|', HEADER 'off')")
    assert (copy.delimiter, copy.null, copy.has_header) == (b"|", b"none", False)


def test_copy_messages_after_a_refused_copy_are_discarded(connection):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("COPY shipments FROM STDIN")
    with open(connection.fileno(), "wb", buffering=0, closefd=False) as stream:
        stream.write(b"d\0\0\0\x061\n" + b"c\0\0\0\x04" + b"f\0\0\0\x05\0")
    assert connection.execute("SELECT 1").fetchall() == [(1,)]


def test_python_client_refuses_copy(cluster):
    with draftmark.connect(cluster.gateways[0].http_url, token=cluster.token) as client:
        client.query(f"CREATE TABLE {(table := create_name())} AS SELECT 1 AS k")
        with pytest.raises(draftmark.DraftmarkError, match="lines of COPY"):
            client.query(f"COPY {table} TO STDOUT")


def test_pandas_writes_a_float32_column(engine):
    frame = pd.DataFrame({"weight": pd.Series([0.1, 2.5], dtype="float32")})
    frame.to_sql(table := create_name(), engine, index=False)
    assert sorted(pd.read_sql_table(table, engine)["weight"]) == pytest.approx([0.1, 2.5])


@pytest.mark.xfail(strict=True, raises=sqlalchemy.exc.NotSupportedError, reason="CREATE INDEX is refused")
def test_pandas_writes_a_frame_with_its_index(engine):
    pd.DataFrame({"k": [1, 2]}).to_sql(table := create_name(), engine)
    assert len(pd.read_sql_table(table, engine)) == 2


def test_long_views_do_not_exhaust_the_catalog_engine(fake_gateway, connection, monkeypatch):
    columns, sql = (Column("k", ColumnType.TEXT),), f"SELECT '{'x' * 50_000}' AS k"

    async def list_views(_):
        return [
            ViewDefinition(name=f"v{index}", view_id=f"v{index}", sql=sql, columns=columns, bindings=(), owner_id=b"")
            for index in range(1000)
        ]

    monkeypatch.setattr(fake_gateway, "list_views", list_views)
    query = "SELECT COUNT(*) FROM information_schema.tables WHERE table_type = 'VIEW'"
    assert connection.execute(query).fetchall() == [(1000,)]
    assert connection.execute("SELECT pg_get_viewdef('v7'::regclass)").fetchall() == [(sql,)]
    assert connection.execute("SELECT definition FROM pg_views WHERE viewname = 'v7'").fetchall() == [(sql,)]
