"""asyncpg, pg8000, ADBC, Polars and COPY against a running cluster."""

import asyncio
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from urllib.parse import urlsplit

import adbc_driver_postgresql.dbapi
import asyncpg
import pg8000.native
import polars as pl
import psycopg
import pytest

import draftmark

ROWS = {
    "ts": [datetime(2027, 1, 5, 6), datetime(2027, 1, 5, 7), datetime(2027, 1, 6, 8)],
    "lane": ['say "a,b"', "", "tab\tback\\slash\n"],
    "n": [1, 2, 900],
    "cost": [4.0, 9.5, None],
    "price": [Decimal("1.50"), None, Decimal("-2.25")],
    "day": [date(2027, 1, 5)] * 3,
    "flag": [True, False, None],
}
PREVIEW_SQL = "SELECT * FROM driver_rows ORDER BY n LIMIT 5"
COUNT_SQL = "SELECT count(*) FROM driver_rows WHERE"
# Each statement with its parameter, and the first value of its result.
PARAMETER_CASES = [
    (f"{COUNT_SQL} lane = ANY($1)", ["", "x"], 1),
    (f"{COUNT_SQL} n = ANY($1)", [1, 900], 2),
    (f"{COUNT_SQL} cost * $1 > 5", 0.75, 1),
    (f"{COUNT_SQL} n * 0.5 > $1", Decimal("0.75"), 2),
    (f"{COUNT_SQL} date_trunc('day', ts) = $1", datetime(2027, 1, 5), 2),
    (f"{COUNT_SQL} ts::date > $1", date(2027, 1, 5), 1),
    (f"{COUNT_SQL} ts - $1 > day", timedelta(hours=6), 2),
    (f"{COUNT_SQL} ts > day + $1::interval", timedelta(days=1), 1),
    (f"{COUNT_SQL} $1 OR flag", False, 1),
    ("SELECT n FROM driver_rows ORDER BY n DESC LIMIT $1", 1, 900),
    ("SELECT sum(cost * $1) FROM driver_rows", 2.5, 33.75),
    ("SELECT round(avg(price), $1) FROM driver_rows", 2, Decimal("-0.38")),
    ("SELECT percentile_cont($1) WITHIN GROUP (ORDER BY n) FROM driver_rows", 0.25, 1.5),
    ("SELECT date_trunc($1, ts), count(*) FROM driver_rows GROUP BY 1", "month", datetime(2027, 1, 1)),
    ("SELECT date_bin($1, max(ts), '2027-01-01') FROM driver_rows", timedelta(days=2), datetime(2027, 1, 5)),
    ("SELECT min(ts) AT TIME ZONE $1 FROM driver_rows", "Asia/Dubai", datetime(2027, 1, 5, 2, tzinfo=UTC)),
]


@pytest.fixture(scope="module")
def url(cluster):
    with draftmark.connect(cluster.gateways[0].http_url, token=cluster.token) as client:
        columns = "ts TIMESTAMP, lane TEXT, n BIGINT, cost FLOAT8, price NUMERIC(9, 2), day DATE, flag BOOLEAN"
        client.query(f"CREATE TABLE driver_rows ({columns})")
        client.insert("driver_rows", ROWS)
        client.query("SELECT COUNT(*) FROM driver_rows")
    return cluster.gateways[0].postgres_url


def test_asyncpg_pool_runs_statements_with_parameters(url):
    async def run_statements():
        async with asyncpg.create_pool(url, min_size=1, max_size=1) as pool:
            for sql, parameter, expected in PARAMETER_CASES:
                assert await pool.fetchval(sql, parameter) == expected, sql
            return await pool.fetch(PREVIEW_SQL)

    records = asyncio.run(run_statements())
    assert {name: [record[name] for record in records] for name in ROWS} == ROWS


def test_pg8000_runs_statements_with_parameters(url):
    parts = urlsplit(url)
    with pg8000.native.Connection(parts.username, parts.hostname, port=parts.port, password=parts.password) as client:
        for sql, parameter, expected in PARAMETER_CASES:
            assert client.run(sql.replace("$1", ":value"), value=parameter)[0][0] == expected, sql


def assert_has_rows(table):
    """ADBC returns NUMERIC as text."""
    columns = table.select(list(ROWS)).to_pydict()
    assert columns | {"price": [value and Decimal(value) for value in columns["price"]]} == ROWS


def test_adbc_returns_typed_arrow_columns(url):
    with adbc_driver_postgresql.dbapi.connect(url) as connection, connection.cursor() as cursor:
        cursor.execute(PREVIEW_SQL)
        assert_has_rows(cursor.fetch_arrow_table())
        cursor.execute(f"{COUNT_SQL} n > $1 AND lane <> $2", (1, ""))
        assert cursor.fetchone()[0] == 1
        assert connection.adbc_get_table_schema("driver_rows").names == list(ROWS)
        assert "driver_rows" in str(connection.adbc_get_objects().read_all().to_pylist())


@pytest.mark.parametrize(
    "value",
    [
        "2020-01-01 00:00+00",
        pytest.param(datetime(2020, 1, 1, tzinfo=UTC), marks=pytest.mark.xfail(strict=True, reason="ADBC sends BEGIN")),
    ],
)
def test_adbc_deletes_by_a_timestamp_with_autocommit(url, value):
    with adbc_driver_postgresql.dbapi.connect(url, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.executemany("DELETE FROM driver_rows WHERE ts < $1::timestamptz", [(value,)])
        assert cursor.rowcount == 0


@pytest.mark.parametrize("engine", ["connectorx", "adbc"])
def test_polars_reads_rows_and_aggregates(url, engine):
    frame = pl.read_database_uri(PREVIEW_SQL, url, engine=engine)
    assert_has_rows(frame.to_arrow())
    frame = pl.read_database_uri("SELECT day, sum(cost) AS total FROM driver_rows GROUP BY 1", url, engine=engine)
    assert frame.select("total", "total_low", "status").rows() == [(13.5, 13.5, "complete")]
    frame = pl.read_database_uri("SELECT max(n) AS status FROM driver_rows", url, engine=engine)
    assert frame.select("status", "answer_status").rows() == [(900, "complete")]
    assert pl.read_database_uri("SELECT n FROM driver_rows WHERE n < 0 LIMIT 1", url, engine=engine).is_empty()


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("", 'say "a,b"\t4\n\t9.5\ntab\\tback\\\\slash\\n\t\\N\n'),
        ("WITH CSV HEADER", 'lane,cost\n"say ""a,b""",4\n"",9.5\n"tab\tback\\slash\n",\n'),
        ("(FORMAT csv, HEADER false, DELIMITER ';', NULL '4')", '"say ""a,b""";"4"\n;9.5\n"tab\tback\\slash\n";4\n'),
    ],
)
def test_copy_escapes_values(url, options, expected):
    sql = f"COPY (SELECT lane, cost FROM driver_rows ORDER BY n LIMIT 5) TO STDOUT {options}"
    with psycopg.connect(url, options="-c draftmark.answer_columns=off") as connection, connection.cursor() as cursor:
        with cursor.copy(sql) as copy:
            assert b"".join(copy).decode() == expected
        assert cursor.rowcount == 3


@pytest.mark.parametrize(
    "sql",
    ["COPY driver_rows FROM STDIN", "COPY (DROP TABLE driver_rows) TO STDOUT", "COPY (SELECT 1) TO STDOUT (QUOTE 'x')"],
)
def test_other_forms_of_copy_are_refused(url, sql):
    with psycopg.connect(url) as connection, pytest.raises(psycopg.errors.FeatureNotSupported, match="COPY"):
        connection.execute(sql)


@pytest.mark.parametrize("type_name", ["DATE", "TIMESTAMP", "TIMESTAMPTZ"])
def test_infinity_matches_no_first_or_last_date(cluster, type_name):
    limits = [date.min, date.max] if type_name == "DATE" else [datetime.min, datetime.max]
    table_name = f"driver_{type_name.lower()}"

    async def delete_rows():
        async with asyncpg.create_pool(cluster.gateways[0].postgres_url, min_size=1, max_size=1) as pool:
            for limit in limits:  # asyncpg sends them as -infinity and infinity.
                with pytest.raises(asyncpg.FeatureNotSupportedError, match="infinity"):
                    await pool.execute(f"DELETE FROM {table_name} WHERE x = $1", limit)
            sql = f"SELECT COUNT(*) FROM {table_name} WHERE x IN ($1::text::{type_name}, $2::text::{type_name})"
            return await pool.fetchval(sql, *map(str, limits))

    with draftmark.connect(cluster.gateways[0].http_url, token=cluster.token) as client:
        client.query(f"CREATE TABLE {table_name} (x {type_name})")
        client.insert(table_name, {"x": [limits[0], limits[0].replace(year=2027), limits[1]]})
        client.query(f"SELECT COUNT(*) FROM {table_name}")
    assert asyncio.run(delete_rows()) == 2
