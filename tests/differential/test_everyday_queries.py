"""Text functions, VALUES lists and generate_series(), which Draftmark must answer as PostgreSQL does."""

import random
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import psycopg
import pytest

from tests.differential.comparison import Query

ROW_COUNT = 400
TEXTS = ["CHI-DAL", "CHI-NYC", "chi-dal", "  pad ded ", "xxaxx", "", "Zürich-Köln", "a,b,,c", "😀-é", None]
TIME_TEMPLATES = [
    "YYYY-MM", "YYYY-MM-DD", "YYYY", 'YYYY-"Q"Q', "IYYY-IW", "YYYY-IW", "YYYY-WW", "Mon YYYY", "FMMonth FMDD, YYYY",
    "Dy", "Day", "DAY dy MON month", "HH24", "HH12:MI AM", "hh pm", "MM/DD", "YYYY-MM-DD HH24:00", "FMMMFMDD",
    "D ID DDD W YY",
    'YYYY-MM-DD"T"HH24:MI:SS.MS', "yyyymmdd hh24miss us", "FMYY FMHH24 FMMS", r'\"YYYY\" "a\"b"', "--",
]  # fmt: skip
NUMBER_TEMPLATES = [
    "999", "000", "9990", "FM999", "FM000", "9,999", "FM9,999,999.00", "999.99", "FM999.99", "990.0", "FM990.90",
    "FM$9G999D00", "$99.9", "FM990.0%", "9", "0,000.9", "909",
]  # fmt: skip


@pytest.fixture(scope="module", autouse=True)
def table(databases):
    generator = random.Random(5)

    def draw_values(values):
        return [generator.choice(values) for _ in range(ROW_COUNT)]

    start = datetime(2025, 12, 20, tzinfo=UTC)
    times = [start + timedelta(microseconds=generator.randrange(400 * 86_400 * 10**6)) for _ in range(ROW_COUNT)]
    prices = [Decimal(text) for text in ("0", "0.5", "-0.04", "-0.5", "12.35", "999.99", "-1234.5", "1234567.89")]
    columns = {
        "id INTEGER": list(range(ROW_COUNT)),
        "s TEXT": draw_values(TEXTS),
        "kind TEXT": draw_values(["a", "b", "ab", "", None]),
        "n INTEGER": draw_values([*range(-4, 9), None]),
        "flag BOOLEAN": draw_values([True, False, None]),
        "price NUMERIC(12, 2)": draw_values([*prices, None]),
        "x DOUBLE PRECISION": draw_values([0.0, 0.25, -0.004, 2.5, 123.456, -98765.4321, None]),
        "ts TIMESTAMP": [time.replace(tzinfo=None) for time in times],
        "tz TIMESTAMPTZ": draw_values([*times, None]),
        "day DATE": draw_values([*(time.date() for time in times), None]),
    }
    options = "WITH (time_column = 'ts', group_columns = 's')"
    with databases.create_table("texts", ", ".join(columns), list(columns.values()), options):
        yield


@pytest.mark.parametrize(
    "expression",
    [
        *("substring(s, 2, 3)", "substring(s FROM 2 FOR 3)", "substring(s FOR 2)", "substring(s FROM -1 FOR 4)"),
        *("substr(s, 5)", "substring(s FOR 2 FROM 3)", "substring(s, length(s) - 1)", "left(s, 3)", "left(s, -2)"),
        *("right(s, 2)", "right(s, -2)", "right(s, 0)", "trim(s)", "trim(BOTH 'x' FROM s)", "trim(LEADING FROM s)"),
        *("trim(TRAILING 'x ' FROM s)", "trim(s, 'xC')", "ltrim(s, '')", "rtrim(s)", "length(s)", "char_length(s) / 4"),
        *("replace(s, '-', ' to ')", "replace(s, '', 'x')", "split_part(s, '-', 1)", "split_part(s, ',', -2)"),
        *("split_part(s, '', 1)", "split_part(s, ',', 9)", "strpos(s, '-')", "lower(s)", "concat(s, '!')"),
        *("concat('#', n)", "concat(flag)", "left(s, 1) || right(s, 1)", "upper(trim(substring(trim(s) FROM 2)))"),
        *("left(n::text, 1)", "left(day::text, 7)", "coalesce(left(s, 1), 'C')", "left(s, NULL)"),
        *("concat(s, '-', kind)", "s || kind", "concat(kind, n, flag)", "left(s, n)", "replace(s, 'a', kind)"),
    ],
)
def test_text_function(databases, expression):
    for sql in (
        f"SELECT id, {expression} FROM texts LIMIT 1000",
        f"SELECT {expression}, count(*), sum(n), min(price), avg(n)::float8 AS mean FROM texts WHERE id > 9 GROUP BY 1",
        f"SELECT count(DISTINCT {expression}), count({expression}) FROM texts",
        f"SELECT count(*) FROM texts WHERE ({expression})::text >= 'C' OR {expression} IS NULL",
    ):
        databases.compare_results(Query(sql, rounded_indices=(4,)))


@pytest.mark.parametrize("template", TIME_TEMPLATES)
def test_to_char_of_time(databases, template):
    for column, time_zone in (("ts", "UTC"), ("tz", "America/Chicago"), ("day", "Asia/Kolkata")):
        call = f"to_char({column}, '{template}')"
        databases.compare_results(Query(f"SELECT id, {call} FROM texts LIMIT 1000", time_zone=time_zone))
        databases.compare_results(Query(f"SELECT {call}, count(*) FROM texts GROUP BY 1", time_zone=time_zone))


@pytest.mark.parametrize("template", NUMBER_TEMPLATES)
def test_to_char_of_number(databases, template):
    calls = ", ".join(f"to_char({column}, '{template}')" for column in ("n", "price", "x", "x::real"))
    databases.compare_results(Query(f"SELECT id, {calls} FROM texts LIMIT 1000"))
    databases.compare_results(Query(f"SELECT kind, to_char(sum(price), '{template}') FROM texts GROUP BY 1"))


def test_to_char_of_a_float_without_fractional_digits(databases):
    calls = "to_char(x * 1e20, '999.9'), to_char(x * 1e20, 'FM990.00')"
    databases.compare_results(Query(f"SELECT id, {calls} FROM texts LIMIT 1000"))


DAYS = "(SELECT ts::date AS day, count(*) AS n, sum(price) AS total FROM texts GROUP BY 1) days"


@pytest.mark.parametrize("time_zone", ["UTC", "America/Chicago"])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(length(s)), max(length(s)), count(*) FILTER (WHERE length(s) = 7) FROM texts WHERE length(s) > 0",
        "SELECT id, CASE WHEN n > 0 THEN substring(s, 1, n) || split_part(s, '-', n) END FROM texts LIMIT 1000",
        "SELECT left(s, 1), right(kind, 1), count(*) FROM texts GROUP BY ROLLUP (1, 2)",
        "SELECT DISTINCT left(s, 2) FROM texts WHERE kind IN (SELECT kind FROM texts WHERE id < 3)",
        "SELECT s || kind, count(DISTINCT n) FROM texts GROUP BY s, kind, s || kind",
        "SELECT s || kind = 'a', count(DISTINCT n), (s || kind = 'b')::int FROM texts GROUP BY 1, 3",
        "SELECT concat(kind, n), rank() OVER (ORDER BY count(*)) FROM texts GROUP BY 1 HAVING sum(id) > 900",
        "SELECT count(*) + (SELECT max(n) FROM texts) FROM (SELECT DISTINCT a FROM (VALUES (1), (1)) v(a)) d",
        "SELECT (SELECT count(*) FROM (SELECT DISTINCT a FROM (VALUES (1), (1)) v(a)) d) FROM texts LIMIT 1",
        "SELECT left(s, 2), count(*) FROM texts WHERE id < 0 GROUP BY 1",
        "SELECT to_char(date_trunc('month', ts), 'Mon'), count(*) FROM texts GROUP BY date_trunc('month', ts)",
        "SELECT label, sum(n) FROM texts JOIN (VALUES ('a', 'A'), ('b', NULL)) v(kind, label) USING (kind) GROUP BY 1",
        "SELECT count(*) FROM texts WHERE n IN (VALUES (1), (2), (NULL))",
        "WITH v(a, b) AS (VALUES (1, 2.50), (3000000000, NULL), (2, 1)) SELECT *, (SELECT max(n) FROM texts) FROM v",
        "SELECT * FROM (VALUES (DATE '2026-01-02', true), ('2026-03-04', NULL), "
        "(NULL, (SELECT max(n) > 0 FROM texts))) v",
        "SELECT b, count(*) FROM texts t(a, b) WHERE a > 7 GROUP BY 1",
        "SELECT g, coalesce(c, 0) FROM generate_series(-9, 9, 2) g "
        "LEFT JOIN (SELECT n, count(*) AS c FROM texts GROUP BY 1) t ON n = g",
        "SELECT g, (SELECT max(n) FROM texts) FROM generate_series(1, -0.6, -0.25) g",
        "SELECT *, (SELECT max(n) FROM texts) FROM generate_series(1, 0)",
        "SELECT *, (SELECT max(n) FROM texts) FROM generate_series(1, NULL)",
        "SELECT *, (SELECT max(n) FROM texts) FROM generate_series(TIMESTAMP '2026-01-31', '2027-01-31', '1 month')",
        "SELECT d, coalesce(n, 0), total FROM generate_series(DATE '2026-03-01', DATE '2026-03-20', INTERVAL '1 day') "
        f"AS s(d) LEFT JOIN {DAYS} ON day = d::date",
        "WITH calendar AS (SELECT generate_series((SELECT min(ts)::date FROM texts), (SELECT max(ts) FROM texts), "
        f"'1 week')::date AS day) SELECT day, sum(n) OVER (ORDER BY day) FROM calendar LEFT JOIN {DAYS} USING (day)",
        f"SELECT count(*) FROM generate_series(TIMESTAMP '2026-02-01', '2026-01-01', '-1 day') d LEFT JOIN {DAYS} "
        "ON day = d WHERE day IS NULL",
    ],
)
def test_query(databases, sql, time_zone):
    databases.compare_results(Query(sql, time_zone=time_zone))


def test_parameters(databases):
    sql = "SELECT to_char(ts, %s), left(s, %s), concat(%s::text) FROM texts WHERE split_part(s, %s, 1) = %s LIMIT 999"
    assert databases.compare_results(Query(sql, ["YYYY", 2, "x", "-", "CHI"]))


@pytest.mark.parametrize(
    ("expression", "message"),
    [
        ("substring(s, 1, -1)", "must not be negative"),
        ("split_part(s, '-', 0)", "must not be 0"),
        ("substring(s FROM)", "syntax error"),
        ("substring(s FROM kind)", "regular expression"),
        ("length(n)", "must have type text"),
        ("left(s)", "with 1 arguments"),
        ("to_char(tz, 'HH24 TZ')", 'pattern "TZ"'),
        ("to_char(n, 'RN')", 'template "RN"'),
        ("to_char(s, 'YYYY')", "not type text"),
        ("replace(s, 'x', '" + "y" * 2000 + "')", "over the limit"),
        ("generate_series(1, n)", "put it in FROM"),
        ("(SELECT count(*) FROM generate_series(1, 2, 0))", "must not be 0"),
        ("(SELECT count(*) FROM generate_series(1, 1000000000000))", "over the limit"),
        ("(SELECT count(*) FROM generate_series(now(), now()))", "does not exist"),
        ("(SELECT count(*) FROM (VALUES (1), (2, 3)) v)", "same length"),
        ("(SELECT count(*) FROM (VALUES (1)) v(a, b))", "2 column names"),
    ],
    ids=lambda value: value[:40],
)
def test_error(databases, expression, message):
    with pytest.raises(psycopg.Error, match=message):
        databases.actual.execute(f"SELECT {expression} FROM texts LIMIT 1000")
