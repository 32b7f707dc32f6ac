"""psql, psycopg, pandas and the JDBC driver against a running cluster."""

import subprocess
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path
from urllib.parse import urlsplit

import pandas as pd
import psycopg
import pytest
import sqlalchemy

import draftmark

JDBC_DRIVER_PATH = "/usr/share/java/postgresql.jar"


@pytest.fixture(scope="module")
def url(cluster):
    with draftmark.connect(cluster.gateways[0].http_url, token=cluster.token) as client:
        client.query(
            "CREATE TABLE wire_shipments (event_time TIMESTAMP, lane TEXT, piece_count BIGINT, "
            "cost_usd DOUBLE PRECISION) WITH (time_column = 'event_time', group_columns = 'lane')"
        )
        rows = {
            "event_time": [datetime(2027, 1, 5, 6), datetime(2027, 1, 5, 7), datetime(2027, 1, 6, 8)],
            "lane": ["O'Hare", "O'Hare", "back\\slash"],
            "piece_count": [1, 2, 900],
            "cost_usd": [4.0, 9.0, None],
        }
        client.insert("wire_shipments", rows)
        client.query("SELECT COUNT(*) FROM wire_shipments")
    return cluster.gateways[0].postgres_url


def test_psql_runs_a_script(url):
    script = "SET draftmark.mode = 'exact';\nSELECT SUM(piece_count) FROM wire_shipments;\n\\dt wire_ship*\n"
    process = subprocess.run(["psql", "-XAt", url], input=script, capture_output=True, text=True, check=True)
    tag, answer, table = process.stdout.splitlines()
    assert (tag, table, process.stderr) == ("SET", "public|wire_shipments|table|draftmark", "")
    assert answer.startswith("903|903|903|0.95|") and answer.endswith("Z|complete|t")


@pytest.mark.parametrize("placeholder", ["%s", "%t", "%b"])
@pytest.mark.parametrize(
    ("condition", "value", "expected"),
    [
        ("lane = {}", "O'Hare", 2),
        ("lane = {}", "back\\slash", 1),
        ("lane = {}", "\\' OR 1=1 --", 0),
        ("lane = ANY({})", ["O'Hare", "unseen"], 2),
        ("piece_count = ANY({})", [1, 900], 2),
        ("lane = {}", None, 0),
        ("piece_count > {}", -1, 3),
        ("cost_usd <= {}", 4.5, 1),
        ("cost_usd > {}", Decimal("4.00001"), 1),
        ("event_time >= {}", datetime(2027, 1, 5, 7), 2),
        ("event_time >= {}", datetime(2027, 1, 5, 7, tzinfo=UTC), 2),
        ("event_time >= {}", date(2027, 1, 6), 1),
        ("event_time >= TIMESTAMP '2027-01-06 08:00' - {}", datetime(2027, 1, 6, 8) - datetime(2027, 1, 5, 7), 2),
        ("true LIMIT {}", 1, 3),
    ],
)
def test_psycopg_binds_parameters(url, placeholder, condition, value, expected):
    with psycopg.connect(url) as connection:
        sql = f"SELECT COUNT(*) FROM wire_shipments WHERE {condition.format(placeholder)}"
        assert connection.execute(sql, [value], binary=placeholder == "%b").fetchone()[:3] == (expected,) * 3


def test_psycopg_runs_ddl_and_explain(url):
    with psycopg.connect(url) as connection:
        assert connection.execute("CREATE TABLE wire_empty (x BIGINT)", prepare=True).statusmessage == "CREATE TABLE"
        assert connection.execute("SELECT COUNT(*), SUM(x) FROM wire_empty").fetchone()[:4] == (0, 0, 0, None)
        assert connection.execute("EXPLAIN SELECT COUNT(*) FROM wire_shipments", prepare=True).rowcount != 0
        connection.commit()
        connection.autocommit = True
        assert connection.execute("DROP TABLE wire_empty").statusmessage == "DROP TABLE"
        with pytest.raises(psycopg.errors.UndefinedTable):
            connection.execute("SELECT COUNT(*) FROM wire_empty")


def test_pandas_reads_through_sqlalchemy(url):
    engine = sqlalchemy.create_engine(url.replace("postgresql", "postgresql+psycopg", 1), pool_pre_ping=True)
    frame = pd.read_sql("SELECT lane, COUNT(*) AS n FROM wire_shipments GROUP BY lane ORDER BY n DESC", engine)
    answer_columns = ["may_be_empty", "confidence", "watermark", "status", "max_error_met"]
    assert list(frame.columns) == ["lane", "n", "n_low", "n_high", *answer_columns]
    assert frame["n"].tolist() == [2, 1]
    table = sqlalchemy.Table("wire_shipments", sqlalchemy.MetaData(), autoload_with=engine)
    query = sqlalchemy.select(sqlalchemy.func.avg(table.c.cost_usd).label("cost")).where(table.c.lane == "O'Hare")
    assert pd.read_sql(query, engine)["cost"].tolist() == [6.5]
    engine.dispose()


def test_jdbc_driver_works_with_its_defaults(url):
    parts = urlsplit(url)
    arguments = [f"jdbc:postgresql://{parts.hostname}:{parts.port}/draftmark", parts.username, parts.password]
    command = ["java", "-cp", JDBC_DRIVER_PATH, Path(__file__).with_name("JdbcClient.java"), *arguments]
    process = subprocess.run([*command, "wire_shipments"], capture_output=True, text=True, check=False)
    assert process.returncode == 0, process.stderr
    assert process.stdout.splitlines() == [
        "valid true public",
        "table wire_shipments",
        "column event_time timestamp",
        "column lane text",
        "column piece_count int8",
        "column cost_usd float8",
        "schema public",
        "catalog draftmark",
        *["count 2 3 6.5 complete"] * 8,
        "type timestamp",
        "day 2027-01-05 00:00:00.0 2",
        "day 2027-01-06 00:00:00.0 1",
    ]
