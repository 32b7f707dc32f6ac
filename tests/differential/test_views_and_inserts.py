"""Sequences of statements on views and rows, which must succeed, fail and leave rows as they do in PostgreSQL."""

import re
import uuid
from datetime import UTC, date, datetime
from decimal import Decimal

import psycopg
import pytest

from tests.differential.comparison import Query

COLUMNS = (
    "id INTEGER, s TEXT, price NUMERIC(8, 2), x DOUBLE PRECISION, flag BOOLEAN, day DATE, ts TIMESTAMP, tz TIMESTAMPTZ"
)
SETUP = [
    f"CREATE TABLE @t ({COLUMNS})",
    "INSERT INTO @t VALUES (1, 'it''s', 1.005, 2, true, '2026-01-02', '2026-01-02 03:04:05', '2026-07-01 12:00'), "
    "(2.5, '', '-7', '1e-3', 'no', DATE '2026-03-04', DATE '2026-01-01', '2026-07-01 12:00+02'), "
    "(-3, NULL, NULL, NULL, NULL, NULL, DEFAULT, NULL), (4, 'b', 1 / 3.0, 1, 1 > 2, NULL, NULL, NULL)",
]
# A statement that starts with "!" must fail. "@" makes a name unique.
SCRIPTS = {
    "insert": [
        "SELECT * FROM @t",
        "INSERT INTO @t (s, id) VALUES ('listed', 5), (7, 6)",
        "INSERT INTO public.@t VALUES (8)",
        "INSERT INTO @t (id, price, s, day) SELECT count(*), avg(id), s, '2026-05-06' FROM @t GROUP BY s",
        "INSERT INTO @t (id, ts, day) (SELECT x, tz, ts FROM @t WHERE id > 0)",
        "INSERT INTO @t (id, s) WITH g AS (SELECT generate_series(1, 3) AS n) SELECT n, concat('n', n) FROM g",
        "INSERT INTO @t (id) VALUES ((SELECT max(id) + 1 FROM @t))",
        "INSERT INTO @t SELECT * FROM @t WHERE id > 1000",
        "!INSERT INTO @t (id) VALUES (1), (3000000000)",
        "!INSERT INTO @t (price) VALUES (1), (1000000)",
        "!INSERT INTO @t (id) VALUES ('one')",
        "!INSERT INTO @t (id) SELECT 12 / (id - 4) FROM @t",
        "!INSERT INTO @t (id) SELECT s FROM @t",
        "!INSERT INTO @t (id, s) VALUES (1)",
        "!INSERT INTO @t (id) VALUES (1, 2)",
        "!INSERT INTO @t (id, id) VALUES (1, 2)",
        "!INSERT INTO @t (missing) VALUES (1)",
        "!INSERT INTO @t VALUES (1), (1, 'a')",
        "!INSERT INTO @t VALUES (1),",
        "!INSERT INTO @t VALUES (1) (2)",
        "!INSERT INTO @t VALUES ()",
        "!INSERT INTO @t",
        "!INSERT INTO @missing VALUES (1)",
        "ALTER TABLE @t RENAME s TO label",
        "ALTER TABLE @t DROP price",
        "ALTER TABLE @t ADD s SMALLINT",
        "INSERT INTO @t VALUES (9, 'after', 0.5, true, NULL, NULL, NULL, 3)",
        "DELETE FROM @t WHERE left(label, 1) = 'n'",
        "SELECT * FROM @t",
    ],
    "transactions": [
        *("BEGIN", "INSERT INTO @t VALUES (10)", "ROLLBACK"),
        *("BEGIN", "INSERT INTO @t VALUES (11)", "SAVEPOINT a", "INSERT INTO @t VALUES (12)"),
        *("!INSERT INTO @t VALUES ('x')", "ROLLBACK TO a", "INSERT INTO @t VALUES (11)", "COMMIT"),
        *("BEGIN", "INSERT INTO @t VALUES (13)", "!INSERT INTO @t VALUES ('x')", "COMMIT"),
        *("BEGIN READ ONLY", "!INSERT INTO @t VALUES (14)", "COMMIT"),
        "!INSERT INTO @t VALUES (15); INSERT INTO @t VALUES (1 / 0)",
        "INSERT INTO @t VALUES (16); INSERT INTO @t VALUES (16)",
        *("BEGIN", "CREATE TABLE @u (n BIGINT)", "INSERT INTO @u SELECT id FROM @t", "INSERT INTO @t VALUES (17)"),
        *("ALTER TABLE @u ADD m BIGINT", "INSERT INTO @u VALUES (1, 2)", "COMMIT"),
        "SELECT * FROM @t",
        "SELECT * FROM @u",
        "DROP TABLE @u",
    ],
    "create_table_as": [
        "CREATE TABLE @u AS SELECT * FROM @t",
        "SELECT * FROM @u",
        "!CREATE TABLE @u AS SELECT 1 AS one",
        "CREATE TABLE IF NOT EXISTS @u AS SELECT 1 AS one",
        "CREATE TABLE @v (label, n) AS (SELECT s, count(*), sum(price) AS total FROM @t GROUP BY s)",
        "SELECT * FROM @v",
        "!CREATE TABLE @w AS SELECT 1 / (id - 4) AS q FROM @t",
        "!CREATE TABLE @w AS SELECT id, id FROM @t",
        "CREATE TABLE @w AS SELECT id, tz FROM @t WITH NO DATA",
        "SELECT * FROM @w",
        *("DROP TABLE @u", "DROP TABLE @v", "DROP TABLE @w"),
    ],
    "columns_that_views_read": [
        "CREATE TABLE @u (a INTEGER, b INTEGER, c INTEGER, unread INTEGER)",
        "CREATE VIEW @v AS SELECT a AS b, count(*) AS n FROM @u GROUP BY a, b",
        "!ALTER TABLE @u DROP b",
        "CREATE VIEW @w AS SELECT s, sum(c * x) AS total, rank() OVER (ORDER BY s) AS r FROM @u JOIN @t ON a = id "
        "WHERE tz < now() AND b IN (SELECT n FROM @v) GROUP BY ROLLUP (s)",
        "ALTER TABLE @u DROP unread",
        *("DROP VIEW @w", "DROP VIEW @v"),
        "CREATE VIEW @v AS SELECT count(*) AS n FROM (SELECT DISTINCT * FROM @u) z",
        "!ALTER TABLE @u DROP c",
        "DROP VIEW @v",
        "CREATE VIEW @v AS SELECT first FROM (SELECT * FROM @u) z(first)",
        "!ALTER TABLE @u DROP a",
        "DROP TABLE @u CASCADE",
    ],
    "generated_columns": [
        "CREATE TABLE @u (a INTEGER, q INTEGER GENERATED ALWAYS AS (100 / a) STORED)",
        *("BEGIN", "INSERT INTO @t VALUES (20)", "SAVEPOINT a", "!INSERT INTO @u VALUES (0)", "ROLLBACK TO a"),
        *("!INSERT INTO @u VALUES (1, 1)", "ROLLBACK TO a", "INSERT INTO @u VALUES (1), (2), (3), (NULL)", "COMMIT"),
        "!ALTER TABLE @u ADD overflows BOOLEAN GENERATED ALWAYS AS (a + 2147483647 > 5) STORED",
        "!ALTER TABLE @u ADD overflows INTEGER GENERATED ALWAYS AS (least(a * 2000000000, 5)) STORED",
        "!ALTER TABLE @u ADD overflows SMALLINT GENERATED ALWAYS AS (a * 20000) STORED",
        "!ALTER TABLE @u ADD overflows NUMERIC(3, 1) GENERATED ALWAYS AS (a * 50) STORED",
        "ALTER TABLE @u ADD five INTEGER GENERATED ALWAYS AS (5) STORED",
        "ALTER TABLE @u ADD missing TEXT GENERATED ALWAYS AS (NULL) STORED",
        "ALTER TABLE @u ADD is_set BOOLEAN GENERATED ALWAYS AS (true) STORED",
        "DELETE FROM @u WHERE five = 5 AND a = 1",
        "DELETE FROM @u WHERE missing = 'a' OR NOT is_set OR five + 1 IN (1, 2) OR five - 3 = a",
        "SELECT * FROM @u",
        "SELECT * FROM @t",
        "DROP TABLE @u",
    ],
    "series_without_a_table": [
        "SELECT * FROM generate_series(DATE '2026-01-31', DATE '2026-06-30', INTERVAL '1 month')",
        "SELECT generate_series(TIMESTAMPTZ '2026-03-06 02:30', TIMESTAMPTZ '2026-03-10 03:00', '1 day'::interval)",
        "SELECT * FROM generate_series(1, 2, 0.25)",
    ],
    "views": [
        "CREATE VIEW @v AS SELECT * FROM @t WHERE id > 0;",
        "CREATE VIEW @w (label, n) AS SELECT s, count(*), sum(price) AS total FROM @v v GROUP BY s",
        "CREATE VIEW @c AS VALUES (1, 'a'), (4, 'b')",
        "SELECT * FROM @w",
        "SELECT a, column2 FROM @v AS renamed(a) JOIN @c ON a = column1 WHERE a IN (SELECT id FROM public.@v)",
        "WITH @t AS (SELECT 1 AS id) SELECT count(*) FROM @v",
        "!CREATE VIEW @v AS SELECT 1 AS one",
        "!CREATE VIEW @x AS SELECT missing FROM @t",
        "!CREATE VIEW @x AS SELECT * FROM @missing",
        "!CREATE VIEW @x (a, b) AS SELECT id FROM @t",
        "!CREATE TABLE @v (n BIGINT)",
        "!CREATE OR REPLACE VIEW @t AS SELECT 1 AS one",
        "!CREATE OR REPLACE VIEW @v AS SELECT id FROM @t",
        "!ALTER TABLE @t RENAME TO @v",
        "!DROP TABLE @t",
        "!DROP TABLE @v",
        "!DROP VIEW @v",
        "!DROP VIEW @t",
        "!TRUNCATE @v",
        "!ALTER TABLE @t DROP x",
        "ALTER TABLE @t ADD extra TEXT",
        "ALTER TABLE @t RENAME s TO old",
        "ALTER TABLE @t RENAME extra TO s",
        "ALTER TABLE @t RENAME TO @r",
        "CREATE TABLE @t (id INTEGER)",
        "SELECT * FROM @v",
        "ALTER TABLE @r DROP s",
        "CREATE OR REPLACE VIEW @v AS SELECT id, old AS s, price, x, flag, day, ts, tz, 1 AS one FROM @r WHERE id < 4",
        "ALTER VIEW @v RENAME TO @x",
        "ALTER TABLE @w RENAME TO @y",
        "INSERT INTO @r (id, old) SELECT n, label FROM @y",
        "DELETE FROM @r WHERE id IN (SELECT column1 FROM @c)",
        "SELECT * FROM @y",
        "SELECT table_name, table_type FROM information_schema.tables WHERE table_name LIKE '@%'",
        "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = '@y'",
        "DROP TABLE @r CASCADE",
        "!SELECT * FROM @y",
        "DROP VIEW IF EXISTS @y",
        "DROP VIEW @c",
    ],
}


@pytest.fixture
def connections(databases):
    databases.actual.execute("RESET draftmark.as_of")
    for connection in (databases.actual, databases.expected):
        connection.execute("SET TIME ZONE 'America/Chicago'")
    yield databases.actual, databases.expected
    for connection in (databases.actual, databases.expected):
        connection.rollback()
        connection.execute("SET TIME ZONE 'UTC'")


@pytest.mark.parametrize("name", SCRIPTS)
def test_script(databases, connections, name):
    prefix = f"s{uuid.uuid4().hex[:8]}_"
    for line in (*SETUP, *SCRIPTS[name], "DROP TABLE @t"):
        sql = line.removeprefix("!").replace("@", prefix)
        if "information_schema" in sql:
            actual, expected = (sorted(connection.execute(sql)) for connection in connections)
            assert actual == expected
        elif re.match("SELECT|WITH", line):
            databases.compare_results(Query(sql))
        elif line.startswith("!"):
            for connection in connections:
                with pytest.raises(psycopg.Error) as error:
                    connection.execute(sql)
                assert error.value.sqlstate != "XX000", sql
        else:
            actual, expected = (connection.execute(sql, prepare=False).statusmessage for connection in connections)
            assert actual == expected, sql


def test_prepared_inserts(databases, connections):
    time = datetime(2026, 1, 2, 3, 4, 5, 6)
    rows = [
        (
            index,
            f"\\'{index}",
            Decimal(index) / 8,
            index / 3,
            index % 2 == 0,
            date(2026, 1, 2),
            time,
            time.replace(tzinfo=UTC),
        )
        for index in range(40)
    ]
    sql = f"INSERT INTO prepared VALUES ({', '.join(['%s'] * 8)})"
    for connection in connections:
        connection.execute(f"CREATE TABLE prepared ({COLUMNS})")
        connection.cursor().executemany(sql, [*rows, (None,) * 8])
        with pytest.raises(psycopg.DataError):  # Its pipeline is one transaction.
            connection.cursor().executemany(sql, [*rows, (2**31, *rows[0][1:])])
        connection.execute("INSERT INTO prepared (id) VALUES " + ", ".join(f"(-{index}::int)" for index in range(6000)))
    assert len(databases.compare_results(Query("SELECT * FROM prepared"))) == 6041
    descriptions = []
    for connection in connections:
        connection.pgconn.prepare(b"row", b"INSERT INTO prepared (tz, s, price, id) VALUES ($1, $2, $3, $4 + 1)")
        description = connection.pgconn.describe_prepared(b"row")
        descriptions.append([description.param_type(index) for index in range(description.nparams)])
        connection.execute("DROP TABLE prepared")
    assert descriptions[0] == descriptions[1]


@pytest.mark.parametrize(
    "options", ["", "(FORMAT csv, HEADER)", "(DELIMITER '|', NULL 'none')", "CSV DELIMITER ';' NULL 'none'"]
)
def test_copy(databases, connections, options):
    texts = ["plain", "", None, "none", "a,b", "a;b", "a|b", 'q"q', "tab\t", "line\nfeed\r", "back\\slash", "é😀"] * 2
    databases.actual.execute("SET draftmark.answer_columns = off")
    bodies = []
    times = [datetime(1 + 400 * index, 1, 10, 20, 30, 0, index % 3 * 10 ** (index % 6)) for index in range(24)]
    columns = {
        "n INTEGER": range(24),
        "s TEXT": texts,
        "r REAL": [0.1, None, 1e20] * 8,
        "x DOUBLE PRECISION": [None, 0.0, *((-7.3) ** (3 * index - 30) for index in range(22))],
        "price NUMERIC(18, 6)": [None, 0, *(Decimal(-3) ** index / 10**6 for index in range(22))],
        "tiny NUMERIC(18, 9)": [Decimal(index) / 10**9 for index in range(24)],
        "day DATE": [time.date() for time in times],
        "ts TIMESTAMP": times,
        "tz TIMESTAMPTZ": [None, *(time.replace(tzinfo=UTC) for time in times[1:])],
    }
    with databases.create_table("copied", ", ".join(columns), list(columns.values())):
        for connection in connections:
            connection.execute(f"SET TIME ZONE '{'Etc/GMT+5' if 'HEADER' in options else 'UTC'}'")
            with connection.cursor().copy(f"COPY (SELECT * FROM copied ORDER BY n) TO STDOUT {options}") as copy:
                bodies.append(list(map(bytes, copy)))
            with connection.cursor().copy(f"COPY copied (s, n) TO STDOUT {options}") as copy:
                bodies[-1] += sorted(map(bytes, copy))
    databases.actual.execute("RESET draftmark.answer_columns")
    assert bodies[0] == bodies[1]
