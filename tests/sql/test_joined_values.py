"""A joined or generated value has the NULLs, errors and groups of the same expression anywhere else."""

from collections import Counter
from datetime import datetime, timedelta

import pyarrow as pa
import pytest

from draftmark.errors import DraftmarkError
from draftmark.sql.evaluation import table_lookups
from draftmark.sql.generated_columns import bind_generated_columns
from draftmark.sql.parsing.parser import parse_statement
from tests.sql.harness import Database


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("substring(s, strpos(s, '-') + 1)", ["b-c", "yy", "z"]),
        ("substring(s, 1, n)", ["a-", "x", None]),
        ("split_part(s, '-', n)", ["b", "x", "z"]),
        ("split_part(s, '-', n - 1)", ["a", None, ""]),
        ("replace(s, '-', n::text)", ["a2b2c", "x1yy", "z"]),
        (f"replace(replace(s, 'y', '{'y' * 100}'), 'y', '{'y' * 100}')", ["a-b-c", None, "z"]),
        ("to_char(DATE '9999-12-30' + n, 'DD')", [None, "31", "29"]),
    ],
)
def test_generated_value_is_null_only_where_it_is_undefined(expression, expected):
    schema = parse_statement(f"CREATE TABLE t (s TEXT, n INT, g TEXT GENERATED ALWAYS AS ({expression}) STORED)").schema
    rows = pa.table({"s": pa.array(["a-b-c", "x-yy", "z"]).dictionary_encode(), "n": [2, 1, -1]})
    assert bind_generated_columns(schema)["g"].compute_values(rows, raises_errors=False).to_pylist() == expected


@pytest.mark.parametrize(
    ("type_name", "expression", "number"),
    [
        ("NUMERIC(18, 0)", "i", -(2**63)),
        ("NUMERIC(18, 0)", "i * 1.0 * i * i", 2**62),
        ("DATE", "DATE '2001-01-01' + i::int", 10**7),
    ],
)
def test_generated_value_beyond_its_type_is_refused_or_null(type_name, expression, number):
    definition = f"g {type_name} GENERATED ALWAYS AS ({expression}) STORED"
    generated = bind_generated_columns(parse_statement(f"CREATE TABLE t (i BIGINT, {definition})").schema)["g"]
    rows = pa.table({"i": [1, number]})
    assert generated.compute_values(rows, raises_errors=False).is_valid().to_pylist() == [True, False]
    with pytest.raises(DraftmarkError, match="out of range"):
        generated.compute_values(rows, raises_errors=True)


def test_joined_key_uses_a_computed_argument():
    database = Database(t=("k INT", [1, 2, 2, 3]), u=("k INT, s TEXT", [1, 2, 3], ["ab:1", "c:2", "ab:3"]))
    sql = "SELECT substring(s, 1, strpos(s, ':') - 1), COUNT(*) FROM t JOIN u USING (k) GROUP BY 1 ORDER BY 1"
    assert database.query(sql) == [("ab", 2), ("c", 2)]


@pytest.mark.parametrize("number_type", ["INT", "FLOAT8"])
def test_key_of_two_joins_has_a_null_group(number_type):
    database = Database(
        t=("k INT", [1, 2, 2, 3, 3, 3, None]),
        u=(f"k INT, price {number_type}", [1, 2, 3], [10, 20, 30]),
        v=("k INT, cost INT", [1, 3], [1, 21]),
    )
    joins = "FROM t LEFT JOIN u ON u.k = t.k LEFT JOIN v ON v.k = t.k"
    for key, expected in [("(price - cost) / 3", [(3, 4)]), ("(cost + t.k) / 2", [(1, 1), (12, 3)])]:
        assert database.query(f"SELECT {key}, COUNT(*) {joins} GROUP BY 1 ORDER BY 1") == [*expected, (None, 3)]


@pytest.mark.parametrize("key_type", ["INT", "BIGINT", "FLOAT8"])
def test_chain_of_joins_keeps_the_names(key_type):
    database = Database(
        t=("k INT", [1, 2, 2, 3]),
        u=(f"k INT, r {key_type}", [1, 2, 3], [7, 8, None]),
        v=("r INT, name TEXT", [7, 8], ["a", "b"]),
    )
    sql = "SELECT name, COUNT(*) FROM t JOIN u USING (k) LEFT JOIN v ON v.r = u.r GROUP BY 1 ORDER BY 1"
    assert database.query(sql) == [("a", 1), ("b", 2), (None, 1)]


def test_buckets_with_one_join_key_are_not_listed_twice():
    times = [datetime(2026, 3, 27, 12) + timedelta(days=index) for index in range(5)]
    days = [datetime(2026, 3, 25) + timedelta(days=index) for index in range(9)]
    database = Database(t=("ts TIMESTAMPTZ", times), u=("day DATE, label TEXT", days, list(map(str, days))))
    sql = "SELECT label, COUNT(*) FROM t JOIN u ON date_trunc('day', ts, 'Europe/London')::date = day {} GROUP BY 1"
    assert len(database.query(sql.format("WHERE ts < '2026-03-29'"))) == 2
    with pytest.raises(DraftmarkError, match="rounds several buckets"):
        database.query(sql.format(""))


@pytest.mark.parametrize("times", [[datetime(2026, 1, 1), None, None], [None, None, None]])
def test_comparison_of_calendar_joins_includes_null_times(times):
    database = Database(
        t=("ts TIMESTAMP", times), u=("y INT, a INT", [0, 2026], [1, 1]), v=("y INT, b INT", [0, 2026], [2, 2])
    )
    key = "coalesce(extract(year from ts), 0)"
    sql = f"SELECT COUNT(*) FROM t JOIN u ON u.y = {key} JOIN v ON v.y = {key} WHERE "
    assert (database.query(sql + "b > a"), database.query(sql + "NOT b > a")) == ([(3,)], [(0,)])


@pytest.mark.parametrize("key", ["a / b", "coalesce(a / b, 0)", "a / b > 3"])
def test_undefined_joined_key_is_an_error_only_if_a_row_reads_it(key):
    database = Database(t=("k INT, x INT", [1, 1, 2], [1, 1, 2]), u=("k INT, a INT, b INT", [1, 2], [8, 9], [2, 0]))
    sql = f"SELECT {key}, COUNT(*) FROM t JOIN u USING (k) {{}} GROUP BY 1"
    with pytest.raises(DraftmarkError, match="division by zero"):
        database.query(sql.format(""))
    for condition in ("b <> 0", "x = 1", "x * k = 1"):
        assert database.query(sql.format(f"WHERE {condition}")) == [(True if ">" in key else 4, 2)]


def test_text_of_a_large_joined_table_encodes_its_keys_a_few_times(monkeypatch):
    keys, sizes, find_rows = list(range(0, 600_000, 3)), [], table_lookups.find_rows
    database = Database(t=("k INT", keys[::2] * 2), u=("k INT, name TEXT", keys, [f"n{key}" for key in keys]))
    monkeypatch.setattr(table_lookups, "find_rows", lambda *each: sizes.append(len(each[0][0])) or find_rows(*each))
    rows = database.query("SELECT name, COUNT(*) FROM t JOIN u USING (k) GROUP BY 1")
    assert Counter(dict(rows)) == Counter({f"n{key}": 2 for key in keys[::2]})
    assert sum(sizes) < 5 * len(keys)


@pytest.mark.parametrize("line_count", [1, 5000])
def test_join_on_two_columns_is_not_limited_by_the_size_of_filters(line_count):
    orders, lines = list(range(5000)), [index % line_count for index in range(5000)]
    database = Database(t=("k INT, n INT", [*orders, 1], [*lines, -1]), u=("k INT, n INT", orders, lines))
    assert database.query("SELECT COUNT(*) FROM t JOIN u ON t.k = u.k AND t.n = u.n") == [(5000,)]
    assert database.query("SELECT COUNT(*) FROM t LEFT JOIN u ON t.k = u.k AND t.n = u.n WHERE u.k IS NULL") == [(1,)]


def test_join_on_lowercase_texts_is_not_limited_by_the_number_of_patterns():
    database = Database(t=("s TEXT", [f"A{i}" for i in range(400)]), u=("s TEXT", [f"a{i}" for i in range(300)]))
    assert database.query("SELECT COUNT(*) FROM t JOIN u ON lower(t.s) = lower(u.s)") == [(300,)]
    assert database.query("SELECT COUNT(*) FROM t WHERE lower(s) NOT IN (SELECT s FROM u)") == [(100,)]


@pytest.mark.parametrize(
    "condition",
    [
        "k > CASE WHEN {n} = 0 THEN 0 ELSE 100 / {n} END",
        "k > CASE WHEN {n} > 0 THEN 100 / {n} WHEN k > 9 THEN 9 ELSE 0 END",
        "k > CASE WHEN k > 9 THEN 100 / {n} ELSE 0 END",
        "{n} = 0 OR k > 100 / {n}",
        "NOT ({n} > 0 AND k > 100 / {n})",
    ],
)
def test_guarded_division_by_a_scalar_subquery_is_not_evaluated(condition):
    database, count = Database(t=("k INT", [1, 2]), u=("k INT", [1])), "(SELECT COUNT(*) FROM u WHERE k > 1)"
    assert database.query(f"SELECT COUNT(*) FROM t WHERE {condition.format(n=count)}") == [(2,)]
    assert database.query(f"SELECT {condition.format(n=count)}, COUNT(*) FROM t GROUP BY 1") == [(True, 2)]


@pytest.mark.parametrize("guard", ["{n} > 0", "k > 9"])
def test_aggregate_divides_by_a_scalar_subquery_only_in_its_rows(guard):
    database, count = Database(t=("k INT", [1, 2]), u=("k INT", [1])), "(SELECT COUNT(*) FROM u WHERE k > 1)"
    value = f"CASE WHEN {guard.format(n=count)} THEN 100 / {count} ELSE 3 END"
    assert database.query(f"SELECT SUM({value}), MAX({value}), COUNT({value}), AVG({value}) FROM t") == [(6, 3, 2, 3)]
    assert database.query(f"SELECT {value}, COUNT(*) FROM t GROUP BY 1") == [(3, 2)]
    for sql in (
        "SELECT COUNT(*) FROM t WHERE k > {}",
        "SELECT SUM({}) FROM t",
        "SELECT {}, COUNT(*) FROM t GROUP BY 1",
    ):
        with pytest.raises(DraftmarkError, match="division by zero"):
            database.query(sql.format(f"100 / {count}"))
