"""PostgreSQL's behavior where DuckDB differs or cannot tell, and the shape of results."""

from datetime import datetime, timedelta
from decimal import Decimal

import pyarrow as pa
import pytest

from draftmark.sql.aggregation import And, RangeCondition, TextCondition
from draftmark.sql.parsing.parser import parse_statement
from tests.sql.harness import ExactSource, generate_rows, list_rows, plan_query, run_query


def query_values(sql, definition, columns, time_zone="UTC"):
    """Run `sql` on a table t, and return its rows without the bounds."""
    schema = parse_statement(f"CREATE TABLE t ({definition})").schema
    rows = pa.table(
        [pa.array(values, field.type) for values, field in zip(columns, schema.to_arrow(), strict=True)],
        schema=schema.to_arrow(),
    )
    table = run_query(sql, ExactSource(rows, schema), time_zone, schema).table
    plan = plan_query(sql, time_zone, schema)
    return list_rows(
        table.select([index for index in range(len(plan.output_schema)) if index not in plan.bound_indices])
    )


def test_aggregates_are_followed_by_bounds_under_default_and_duplicate_names():
    plan = plan_query('SELECT Lane, sum(cost), SUM(pieces)::float8, count(*) + 1, 1 AS "X" FROM Shipments GROUP BY 1')
    sums = ["sum", "sum_low", "sum_high"]
    assert plan.output_schema.names == ["lane", *sums, *sums, "?column?", "?column?_low", "?column?_high", "X"]
    assert plan.bound_indices == (2, 3, 5, 6, 8, 9)


def test_empty_input_gives_one_row_only_without_group_by():
    aggregates = (
        "count(*), count(x), sum(x), avg(x), min(x), stddev(x), median(x), sum(CASE WHEN x > 0 THEN 1 ELSE 0 END)"
    )
    for columns, condition in (([[]], "true"), ([[1]], "x > 1"), ([[1]], "x = 0.5")):
        assert query_values(f"SELECT {aggregates} FROM t WHERE {condition}", "x INT", columns) == [(0, 0, *[None] * 6)]
        assert query_values(f"SELECT {aggregates} FROM t WHERE {condition} GROUP BY x", "x INT", columns) == []
        assert query_values(f"SELECT count(*) FROM t WHERE {condition} GROUP BY x > 0", "x INT", columns) == []


def test_division_is_integral_for_counts_but_not_for_sums_of_bigint():
    sql = "SELECT count(*) / 2, sum(x) / 2, -7 / 2, 2.5::int, 2.5::float8::int, 0.1 + 0.2 = 0.3 FROM t"
    assert query_values(sql, "x BIGINT", [[1, 2, 4]]) == [(1, 3.5, -3, 3, 2, True)]


@pytest.mark.parametrize(
    ("condition", "expected"),
    [
        ("x = 9007199254740993", [2**53 + 1]),
        ("x > 9007199254740992.5 AND x < 9223372036854775807", [2**53 + 1]),
        ("x >= 9223372036854775807", [2**63 - 1]),
        ("x > 9223372036854775807", []),
        ("x <= -9223372036854775808", [-(2**63)]),
        ("x < -9223372036854775808.5 OR x > 1e400", []),
        ("x = '9007199254740992'", [2**53]),
    ],
)
def test_integer_filters_lose_no_digit(condition, expected):
    values = [-(2**63), 2**53, 2**53 + 1, 2**63 - 1]
    rows = query_values(f"SELECT x FROM t WHERE {condition} GROUP BY x", "x BIGINT", [values])
    assert [value for (value,) in rows] == expected


def test_integer_sum_widens_to_decimal_beyond_64_bits():
    values = [2**63 - 1] * 5
    rows = query_values("SELECT sum(x), sum(x) - 1, sum(2 * x + 1) FROM t HAVING sum(x) > 1", "x BIGINT", [values])
    assert rows == [(Decimal(sum(values)), Decimal(sum(values) - 1), Decimal(2 * sum(values) + 5))]


def test_group_by_prefers_the_column_and_order_by_the_alias():
    assert query_values("SELECT -x AS x, count(*) FROM t GROUP BY x ORDER BY x", "x INT", [[1, 2]]) == [
        (-2, 1),
        (-1, 1),
    ]
    assert query_values("SELECT x / 9 AS x FROM t GROUP BY x", "x INT", [[1, 2]]) == [(0,), (0,)]


def test_keywords_can_name_columns():
    names = [
        "time",
        "date",
        "key",
        "value",
        "status",
        "level",
        "format",
        "count",
        "timestamp",
        "year",
        "index",
        "comment",
    ]
    definition = ", ".join(f"{name} INT" for name in names)
    for name in names:
        sql = f"SELECT {name}, sum({name}) FROM t WHERE {name} > 0 AND {name} IN (1, 2) GROUP BY {name} ORDER BY {name}"
        assert query_values(sql, definition, [[1]] * len(names)) == [(1, 1)]


@pytest.mark.parametrize(
    ("column_type", "day", "time_zone", "expected_max"),
    [
        ("TIMESTAMP", "date_trunc('day', ts, 'America/Chicago')", "UTC", 25),
        ("TIMESTAMP", "(ts AT TIME ZONE 'UTC' AT TIME ZONE 'America/Chicago')::date", "UTC", 25),
        ("TIMESTAMP", "date_trunc('day', ts AT TIME ZONE 'UTC')", "America/Chicago", 25),
        ("TIMESTAMP", "date_trunc('day', ts)", "America/Chicago", 24),
        ("TIMESTAMPTZ", "date_trunc('day', ts)", "America/Chicago", 25),
        ("TIMESTAMPTZ", "date_trunc('day', ts AT TIME ZONE 'America/Chicago')", "UTC", 25),
    ],
)
def test_day_on_which_daylight_saving_ends_has_25_hours(column_type, day, time_zone, expected_max):
    hours = [datetime(2025, 11, 1) + timedelta(hours=hour) for hour in range(96)]
    rows = query_values(f"SELECT {day}, count(*) FROM t GROUP BY 1", f"ts {column_type}", [hours], time_zone)
    assert {day.day: count for day, count in rows}[2] == expected_max


@pytest.mark.parametrize(
    "literal",
    [
        "'2025-11-02 15:04'",
        "'2025-11-02T15:04:00.000Z'",
        "TIMESTAMPTZ '2025-11-02 17:04:00+02'",
        "'2025/11/2 3:04 PM'",
        "TIMESTAMPTZ '2025-11-02 09:04 America/Chicago'",
        "to_timestamp(1762095840)",
        "DATE '2025-11-03' - INTERVAL '8h 56 mins'",
        "now() - '2 days 21:30:56'::interval",
    ],
)
def test_timestamp_spellings_are_equal(literal):
    predicate = plan_query(f"SELECT count(*) FROM shipments WHERE ts >= {literal}").aggregations[0].predicate
    assert predicate == RangeCondition("ts", ((1_762_095_840_000_000, None),))


def test_conditions_on_one_column_are_merged():
    sql = "SELECT count(*) FROM shipments WHERE pieces > 1 AND (lane = 'b' OR lane = 'a') AND NOT pieces >= 5.5"
    expected = And((RangeCondition("pieces", ((2, 6),)), TextCondition("lane", "in", ("a", "b"))))
    assert plan_query(sql).aggregations[0].predicate == expected


@pytest.mark.parametrize(
    "sql", ["SELECT sum(cost) FROM shipments LIMIT 0", "SELECT lane FROM shipments WHERE 1 <> 1 GROUP BY 1"]
)
def test_probe_does_not_read_the_table(sql):
    source = ExactSource(generate_rows())
    assert run_query(sql, source).table.num_rows == 0
    assert source.aggregations == []
