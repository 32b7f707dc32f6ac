"""Catalog and table-less queries, as real clients send them."""

import subprocess
import uuid
from contextlib import ExitStack, closing
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal

import psycopg
import pytest
import sqlalchemy
from psycopg import errors


def run_psql(url, command):
    process = subprocess.run(["psql", "-XAt", url, "-c", command], capture_output=True, text=True, check=False)
    assert (process.returncode, process.stderr) == (0, "")
    return process.stdout.splitlines()


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        (r"\dt", ["public|Mixed Case|table|draftmark", "public|shipments|table|draftmark"]),
        (r"\dt ship*", ["public|shipments|table|draftmark"]),
        (r"\dt+ ship*", ["public|shipments|table|draftmark|permanent|draftmark||"]),
        (r"\d", ["public|Mixed Case|table|draftmark", "public|shipments|table|draftmark"]),
        (
            r"\d shipments",
            [
                "event_time|timestamp without time zone||not null|",
                "lane|text|||",
                "piece_count|bigint|||",
                "cost_usd|double precision|||",
            ],
        ),
        (r'\d+ "Mixed Case"', ["seen at|timestamp with time zone||||plain|||"]),
        (r"\dn", ["public|draftmark"]),
        (r"\l", ["draftmark|draftmark|UTF8|C|C||libc|"]),
        (r"\dx", []),
    ],
)
def test_psql_describes_tables(fake_gateway, command, expected):
    assert run_psql(fake_gateway.get_url(), command) == expected
    assert fake_gateway.requests == []


def test_sqlalchemy_reflects_tables(fake_gateway):
    engine = sqlalchemy.create_engine(fake_gateway.get_url().replace("postgresql", "postgresql+psycopg"))
    inspector = sqlalchemy.inspect(engine)
    assert sorted(inspector.get_table_names()) == ["Mixed Case", "shipments"]
    assert inspector.get_schema_names() == ["information_schema", "public"]
    assert inspector.get_view_names() == []
    assert inspector.has_table("shipments") and not inspector.has_table("SELECT 1")
    metadata = sqlalchemy.MetaData()
    metadata.reflect(engine)
    assert [(column.name, str(column.type), column.nullable) for column in metadata.tables["shipments"].columns] == [
        ("event_time", "TIMESTAMP", False),
        ("lane", "TEXT", True),
        ("piece_count", "BIGINT", True),
        ("cost_usd", "DOUBLE PRECISION", True),
    ]
    engine.dispose()


@pytest.mark.parametrize(
    ("sql", "names", "expected"),
    [
        ("SELECT 1, 7 / 2, 'a' AS b", ["?column?", "?column?", "b"], [(1, 3, "a")]),
        ("select pg_catalog.version()", ["version"], [("PostgreSQL 15.0 (Draftmark)",)]),
        ("select current_schema(), current_user", ["current_schema", "current_user"], [("public", "draftmark")]),
        ("SELECT current_setting('server_version_num')::int/100 AS v", ["v"], [(1500,)]),
        ("SELECT extract(year FROM DATE '2027-01-08') AS y", ["y"], [(2027,)]),
        ("SELECT i FROM generate_series(1, 2) AS i", ["i"], [(1,), (2,)]),
        ("WITH shipments AS (SELECT 5 AS n) SELECT n FROM shipments", ["n"], [(5,)]),
        ("VALUES (1), (2)", None, [(1,), (2,)]),
        ("SELECT 'public.shipments'::regclass::text AS t", ["t"], [("shipments",)]),
        ("SELECT count(*) FROM pg_attribute WHERE attrelid = 'shipments'::regclass", ["count"], [(4,)]),
        ("SELECT relname FROM pg_class WHERE relname !~ 'ix' AND relname ~* 'HIP'", ["relname"], [("shipments",)]),
        ("SELECT relname FROM pg_class WHERE relname = ANY('{x,shipments}')", ["relname"], [("shipments",)]),
        (
            "SELECT quote_ident(table_name) FROM information_schema.tables ORDER BY 1",
            ["quote_ident"],
            [('"Mixed Case"',), ("shipments",)],
        ),
        (
            """SELECT columns.column_name, data_type FROM information_schema.columns
               WHERE table_name = (parse_ident('public."Mixed Case"'))[2] AND table_schema IN (
                 SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
                 FROM generate_series(array_lower(string_to_array(current_setting('search_path'), ','), 1),
                                      array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS i,
                      string_to_array(current_setting('search_path'), ',') s)""",
            ["column_name", "data_type"],
            [("seen at", "timestamp with time zone")],
        ),
    ],
)
def test_query_is_evaluated(connection, sql, names, expected):
    cursor = connection.execute(sql)
    assert cursor.fetchall() == expected
    assert names is None or [column.name for column in cursor.description] == names


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
@pytest.mark.parametrize("is_binary", [False, True])
def test_values_round_trip(connection, placeholder, is_binary):
    values = [
        *(None, True, -5, 2**63 - 1, 0.1, -1e300, float("inf"), Decimal("-12345.0067"), Decimal("10000")),
        *("it's \\ $1 -- é", date(1999, 12, 31), time(1, 2, 3, 4), datetime(2027, 1, 8, 1, 2, 3, 450)),
        *(datetime(1960, 1, 8, 1, tzinfo=UTC), timedelta(days=-2, seconds=5), [1, None, -3]),
        uuid.UUID(int=5),
    ]
    for value in values:
        assert connection.execute(f"SELECT {placeholder}", [value], binary=is_binary).fetchone() == (value,)


@pytest.mark.parametrize(
    ("sql", "error_type", "message"),
    [
        ("SELECT * FROM pg_locks", errors.UndefinedTable, "pg_locks"),
        ("SELECT * FROM pg_catalog.pg_operator", errors.UndefinedTable, "pg_operator"),
        ("SELECT * FROM information_schema.character_sets", errors.UndefinedTable, "character_sets"),
        ("SELECT 'absent'::regclass", errors.DataException, "absent"),
        ("SELECT pg_sleep(1)", errors.FeatureNotSupported, "pg_sleep"),
        ("SELECT * FROM duckdb_tables()", errors.FeatureNotSupported, "duckdb_tables"),
        ("SELECT 1 / 0", errors.DataException, "zero"),
        ("SELECT 1 INTO pg_copy", errors.FeatureNotSupported, "read-only"),
        ("SELECT * FROM generate_series(1, 200000)", errors.ProgramLimitExceeded, "100000 rows"),
        ("SELECT length(repeat('x', 3000000000))", errors.ProgramLimitExceeded, None),
        ("SELECT sum(i) FROM generate_series(1, 1000000000000000) AS i", errors.ProgramLimitExceeded, "timeout"),
    ],
)
def test_query_is_refused_and_session_continues(connection, sql, error_type, message):
    with pytest.raises(error_type, match=message):
        connection.execute(sql)
    assert connection.execute("SELECT 1").fetchone() == (1,)


def test_clock_functions_are_evaluated(connection):
    cursor = connection.execute("SELECT now(), current_date, current_timestamp AS t, to_char(now(), 'YYYY') AS y")
    now, today, timestamp, year = cursor.fetchone()
    assert [column.name for column in cursor.description[:2]] == ["now", "current_date"]
    assert (today, timestamp, year) == (now.date(), now, str(now.year))


def test_files_are_not_readable(connection, tmp_path):
    path = tmp_path / "private.csv"
    path.write_text("a\n1\n")
    with pytest.raises(psycopg.Error, match="read_csv"):
        connection.execute(f"SELECT * FROM read_csv('{path}')")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM shipments WHERE lane = 'pg_class'",
        "WITH shipments AS (SELECT * FROM shipments) SELECT count(*) FROM shipments",
        "SELECT count(*) FROM public.pg_loads",
        "SELECT count(*) FROM (SELECT * FROM shipments) AS source",
    ],
)
def test_user_tables_reach_the_gateway(fake_gateway, connection, sql):
    connection.execute(sql)
    assert [request.sql for request in fake_gateway.requests] == [sql]


def test_time_zone_applies_to_timestamps_with_a_zone(connection):
    for zone, expected in [("'America/Chicago'", "04:00:00-06"), ("'UTC+3'", "07:00:00-03"), ("2", "12:00:00+02")]:
        connection.execute(f"SET TIME ZONE {zone}")
        result = connection.execute("SELECT t, t::text FROM (SELECT TIMESTAMPTZ '2027-01-08 10:00Z' AS t) s").pgresult
        assert [result.get_value(0, index).decode() for index in (0, 1)] == [f"2027-01-08 {expected}"] * 2


def test_time_zone_is_reported_as_postgres_spells_it(connection):
    for zone in ("GMT-02:00", "America/Chicago"):
        connection.execute(f"SET TIME ZONE '{zone.lower()}'")
        assert connection.info.parameter_status("TimeZone") == zone


def test_slow_queries_of_one_user_do_not_delay_another(fake_gateway, connection):
    slow_sql = "SELECT count(*) FROM pg_database, generate_series(1, 1000000000000) AS i WHERE i % 7 = oid"
    connection.execute("SELECT 1 FROM pg_database")
    with ExitStack() as stack:
        for _ in range(20):
            slow = stack.enter_context(closing(psycopg.connect(fake_gateway.get_url("analyst"))))
            slow.pgconn.send_query(slow_sql.encode())
            stack.callback(slow.cancel_safe)
        connection.execute("SET statement_timeout = '60s'")
        assert connection.execute("SELECT 1 FROM pg_database").fetchall() == [(1,)]


@pytest.mark.parametrize(
    "call",
    [
        "has_table_privilege({}, 'select')",
        "has_table_privilege(current_user, {}, 'select')",
        "has_any_column_privilege({}, 'select')",
        "has_column_privilege({}, 'lane', 'select')",
    ],
)
def test_privilege_functions_follow_the_grants(fake_gateway, connection, call):
    sql = f"SELECT {call.format('oid')} FROM pg_class WHERE relkind = 'r' ORDER BY relname"
    assert connection.execute(sql).fetchall() == [(True,), (True,)]
    names = ("'\"Mixed Case\"'", "'public.shipments'", "'hidden'", "'pg_settings'", "'information_schema.tables'")
    with psycopg.connect(fake_gateway.get_url("producer")) as producer:
        assert producer.execute(sql).fetchall() == [(True,), (False,)]
        row = producer.execute(f"SELECT {', '.join(map(call.format, names))}").fetchone()
        assert row == (True, False, False, True, True)


def test_privileges_of_another_user_are_not_guessed(connection):
    with pytest.raises(errors.DataException, match="another user"):
        connection.execute("SELECT has_table_privilege('producer', 'shipments', 'select')")


def test_lateral_allows_only_the_supported_table_functions(connection):
    with pytest.raises(errors.FeatureNotSupported, match="table function query"):
        connection.execute("SELECT * FROM pg_database, LATERAL query('SELECT 42')")
    for source in ("generate_series(1, 2)", "unnest(ARRAY[1, 2])", "(SELECT 1 UNION SELECT oid)"):
        assert connection.execute(f"SELECT count(*) FROM pg_database, LATERAL {source} s").fetchone() == (2,)


def test_deeply_nested_query_may_cast_to_an_oid_array(connection):
    condition = "(" * 9 + "oid = ANY('{1}'::oid[])" + ")" * 9
    assert connection.execute(f"SELECT 1 FROM pg_class WHERE {condition}").fetchall() == []
