"""Cases that Draftmark must answer, and answer as PostgreSQL does."""

from contextlib import suppress
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import psycopg
import pytest

from tests.differential.comparison import Query, RefusalError

COLUMNS = {
    "flag BOOLEAN": [True, True, False, None],
    "n INTEGER": [1, 2, 4, 2**24 + 1],
    "wide BIGINT": [2**62 + 1, 2**62 + 1, 2**62 + 1, 2**62 + 3],
    "r REAL": [1.1, 1.1, 2.5, None],
    "x DOUBLE PRECISION": [0.3, 0.1 + 0.2, 0.7 - 0.4, 3.0],
    "price NUMERIC(18, 2)": [Decimal("1.00"), Decimal("1.01"), *[Decimal("9999999999999999.99")] * 2],
    "s TEXT": ["straße", "\u00b5s", "\u03bcs", "\u212a"],
    "day DATE": [date(1, 1, 1), date(2026, 9, 6), date(2026, 9, 6), date(9999, 12, 31)],
    "ts TIMESTAMPTZ": [
        datetime(*parts, tzinfo=UTC) for parts in [(1970, 1, 1), (2026, 7, 1, 10, 30), (2026, 9, 6, 12), (9999, 12, 31)]
    ],
}


@pytest.fixture(scope="module", autouse=True)
def table(databases):
    options = "WITH (time_column = 'day', group_columns = 'flag')"
    with databases.create_table("cases", ", ".join(COLUMNS), list(COLUMNS.values()), options):
        yield


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM cases LIMIT 10",
        "SELECT count(DISTINCT s), percentile_disc(0.5) WITHIN GROUP (ORDER BY s) FROM cases WHERE n < 0 AND n > 0",
        "SELECT sum(price * price), max(price * -price), round(avg(price * n), 2) FROM cases WHERE n < 9",
        "SELECT sum(x + 1e16 - 9999999999999998) FROM cases",
        "SELECT percentile_cont(0.9) WITHIN GROUP (ORDER BY wide - 4611686018427387904) FROM cases",
        "SELECT count(*) FROM cases WHERE wide::numeric / (wide - 1) > 1 AND n / 3.0 <> 1 / 3.0",
        "SELECT count(*) FROM cases WHERE n / (price + 2) = (SELECT max(n / (price + 2)) FROM cases)",
        "SELECT count(*) FROM cases WHERE n / (price + 2) IN (SELECT max(n / (price + 2)) FROM cases GROUP BY flag)",
        r"SELECT count(*) FROM cases WHERE s || '\' LIKE '%%\\'",
        r"SELECT E'\v\\v\x4\v1\b', '\v', count(*) FROM cases",
        "SELECT CASE WHEN n > 0 THEN -117440512 ELSE 1 / 3.0 END * 10000000000000000000 FROM cases LIMIT 9",
        "SELECT floor(wide::numeric / 2), floor(price / 4), floor(n / 0.3), count(*) FROM cases GROUP BY 1, 2, 3",
        "SELECT flag, day, count(*) FROM cases WHERE flag = 't' GROUP BY 1, 2",
        "SELECT 100 * sum(CASE WHEN flag THEN 1 ELSE 0 END) / count(flag), sum(n) / 3 FROM cases",
        "SELECT count(*) FILTER (WHERE r = 1.1::real), count(*) FILTER (WHERE r = 1.1) FROM cases",
        "SELECT stddev(wide) FILTER (WHERE n < 9), stddev(wide), variance(wide) FROM cases",
        "SELECT sum(price), sum(price * 1000.5), round(avg(price), 2), max(price) - 0.01 FROM cases",
        "SELECT round(avg(price), 2) FROM cases WHERE flag HAVING sum(price) * 0.1 = 0.201",
        "SELECT s FROM cases WHERE upper(s) = upper('straße') GROUP BY 1",
        "SELECT s FROM cases WHERE lower(s) = '\u00b5s' OR upper(s) = 'K' GROUP BY 1",
        "SELECT count(*) FROM cases WHERE ts >= '2026-07-01 12:00 CET'",
        "SELECT date_trunc('day', ts) + INTERVAL '1 day' FROM cases WHERE n = 4 GROUP BY 1",
        "SELECT %(hundred)s / count(*) / 2 FROM cases",
        "SELECT floor(x::numeric * 10), count(*) FROM cases GROUP BY 1",
        "SELECT count(*) FROM cases WHERE x = ANY(ARRAY[2.6]::int[])",
        "SELECT min(day) + INTERVAL '1.5' DAY, min(day) + INTERVAL '1.5 day' FROM cases",
        "SELECT TIMESTAMP WITH TIME ZONE '2026-07-01 01:00Z'::date, DATE '2026-07-01' + INTERVAL '1 week ago'",
        "SELECT 1.1 IN (2, 1.1::real), r IN (1.1, 2), r IN (1.1), r IN (1.1, n) FROM cases LIMIT 10",
        "SELECT n > 2, round(avg(price), 2) FROM cases GROUP BY 1",
        "SELECT x + 1, count(*) FROM cases GROUP BY 1",
        "SELECT wide::float8, n::real, round(x::numeric, 1), count(*) FROM cases GROUP BY 1, 2, 3",
        "SELECT date_trunc('minute', ts), count(*) FROM cases GROUP BY 1",
        "SELECT n FROM cases WHERE extract(hour FROM ts) > 20 OR extract(minute FROM ts) = 30 GROUP BY 1",
        "SELECT n FROM cases WHERE extract(dow FROM day) IN (1, 5) GROUP BY 1",
        "SELECT to_date('202411', 'YYYYMMDD'), to_timestamp('2024-1-5 1', 'YYYY-MM-DD HH24:MI')",
        "SELECT to_timestamp('2024110112', 'YYYYMMDDHH24MI'), to_timestamp('5 mar 2024 1 pm', 'DD Mon YYYY HH12 AM')",
        "SELECT TIMESTAMPTZ '2026-08-06 00:30' + INTERVAL '1 month 1 day'",
        "SELECT price::text, count(*) FROM cases GROUP BY ROLLUP (price)",
        "SELECT -n AS n FROM cases GROUP BY n ORDER BY +n LIMIT 1",
        'WITH "Cases" AS (SELECT 1 AS n) SELECT count(*) FROM cases',
        "SELECT 3 / (sum(wide) * max(wide)) FROM cases UNION ALL SELECT 1",
        "SELECT -2 ^ 2, 2 * 3 ^ 2, 7 - 2 - 1, 2 * 7 %% 4, 1 + 7 %% 4, 'a' || 1 + 2, NOT 1 = 2, 1 = NULL IS NULL",
        "SELECT 1 / 3.0, floor(1 / 3.0 * 3), -2147483648, round(sqrt(6.25)), round(2.5::real), 5 %% -1.5",
    ],
)
def test_answer_agrees_with_postgres(databases, sql):
    for is_binary in (False, True):
        assert databases.compare_results(Query(sql, {"hundred": Decimal(100)}, "America/Santiago", is_binary))


@pytest.mark.parametrize("source", ["", "FROM cases LIMIT 1"])
@pytest.mark.parametrize(
    "expression",
    [
        "extract(year FROM DATE '2027-01-01 BC')",
        "DATE '2027-01-01' + INTERVAL '1:30.5'",
        "to_timestamp('12:30', 'HH24:MI') < '1800-01-01'",
        "DATE '2027-01-01' + INTERVAL '1 day 2 hours' DAY",
    ],
)
def test_literal_is_refused_rather_than_read_in_part(databases, expression, source):
    with pytest.raises(RefusalError):
        databases.compare_results(Query(f"SELECT {expression} {source}"))


@pytest.mark.parametrize("output", ["max(n) * 1000", "sum(price)::numeric(10, 2)", "max(n)::smallint", "max(day) + 1"])
def test_overflow_is_refused(databases, output):
    with pytest.raises(psycopg.DataError, match="out of range"):
        databases.actual.execute(f"SELECT {output} FROM cases")


@pytest.mark.parametrize(
    ("zone", "start"),
    [
        ("America/St_Johns", datetime(2006, 10, 29, 2, tzinfo=UTC)),
        ("America/Havana", datetime(2020, 11, 1, 3, tzinfo=UTC)),
    ],
)
def test_day_filter_where_the_clock_goes_back_at_midnight(databases, zone, start):
    times = [start + timedelta(minutes=15 * index) for index in range(16)]
    with databases.create_table("midnights", "ts TIMESTAMPTZ", [times]):
        for time in (start - timedelta(hours=12), *times[::2]):
            assert databases.compare_results(
                Query(f"SELECT count(*) FROM midnights WHERE date_trunc('day', ts, '{zone}') >= '{time}'")
            )


def test_constants_and_values_use_the_same_zone_data(databases):
    """Releases of the zone data disagree about this zone in 2027."""
    with databases.actual.transaction(force_rollback=True):
        databases.actual.execute("SET TIME ZONE 'America/Vancouver'")
        sql = "SELECT max(ts) + INTERVAL '4437 hours' FROM cases WHERE n = 2"
        text = databases.actual.execute(sql).pgresult.get_value(0, 0).decode()
        for source in ("", "FROM cases LIMIT 1"):
            cursor = databases.actual.execute(f"SELECT '2027-01-02 07:30Z'::timestamptz::timestamp {source}")
            assert str(cursor.fetchone()[0]) == text[:19]


def test_every_cased_letter_maps_as_in_postgres(databases):
    letters = "".join(letter for letter in map(chr, range(0x20000)) if letter.swapcase() != letter or letter.istitle())
    assert databases.compare_results(Query("SELECT lower(%s), upper(%s) FROM cases LIMIT 1", [letters] * 2))


@pytest.mark.parametrize(
    "statements",
    [
        ["BEGIN", "SET TIME ZONE 'Asia/Tokyo'", "ROLLBACK"],
        ["BEGIN", "SET TIME ZONE 'Asia/Tokyo'", "SET LOCAL TIME ZONE 'Asia/Dubai'", "COMMIT"],
        ["BEGIN", "SET TIME ZONE 'Asia/Tokyo'", "SAVEPOINT a", "SET TIME ZONE 'Asia/Dubai'", "ROLLBACK TO A", "COMMIT"],
        ["BEGIN", "SAVEPOINT a", "SET TIME ZONE 'Asia/Tokyo'", "RELEASE a", "ROLLBACK"],
        ["SET TIME ZONE 'Asia/Tokyo'", "BEGIN; RESET ALL; ROLLBACK"],
        ["SET TIME ZONE 'Asia/Tokyo'; SELECT 1 / 0"],
    ],
)
def test_settings_are_transactional(databases, statements):
    histories = [], []
    for connection, history in zip((databases.actual, databases.expected), histories, strict=True):
        for statement in [*statements, "SET TIME ZONE 'UTC'"]:
            with suppress(psycopg.DataError):
                connection.execute(statement)
            history.append(connection.execute("SHOW TIME ZONE").fetchone())
    assert histories[0] == histories[1]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT column_name, data_type, udt_name, numeric_precision, numeric_precision_radix, numeric_scale, "
        "datetime_precision FROM information_schema.columns WHERE table_name = 'cases' ORDER BY ordinal_position",
        "SELECT attname, attlen, atttypmod, format_type(atttypid, atttypmod) FROM pg_attribute "
        "WHERE attrelid = 'cases'::regclass AND attnum > 0 ORDER BY attnum",
    ],
)
def test_catalog_describes_column_types(databases, sql):
    assert databases.actual.execute(sql).fetchall() == databases.expected.execute(sql).fetchall()
