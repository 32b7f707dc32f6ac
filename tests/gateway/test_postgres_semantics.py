"""SQL whose result or refusal differed from PostgreSQL's."""

import numpy as np
import pytest

from tests.gateway.session import assert_error


@pytest.fixture
def calls(session):
    name = session.create_table("started TIMESTAMP, price NUMERIC(10, 2), seconds BIGINT, note TEXT")
    session.run_query(
        f"INSERT INTO {name} VALUES ('2027-05-07 09:30', 7.25, 3, 'a 404'), ('2027-05-07 11:45', 2.5, 4, 'b 200')"
    )
    return name


def query_values(session, sql, **fields):
    answer = session.run_query(sql, **fields)
    indices = [index for index, name in enumerate(answer["columns"]) if name.startswith("v") and "_" not in name]
    return [[row[index] for index in indices] for row in answer["rows"]]


def test_created_table_does_not_truncate_the_quotients_of_numerics(session, calls):
    outputs = "SUM(seconds) AS a, MAX(extract(minute from started)) AS b, MAX(floor(price)) AS c, COUNT(*) AS n"
    session.run_query(f"CREATE TABLE {calls}_totals AS SELECT {outputs} FROM {calls}")
    sql = f"SELECT a / n AS va, b / 60 AS vb, c / 2 AS vc, 7 / n AS vn FROM {calls}_totals"
    assert query_values(session, sql, mode="exact") == [[3.5, 0.75, 3.5, 3]]
    session.run_query(f"DROP TABLE {calls}_totals")


def test_pattern_of_substring_is_not_read_as_a_position(session, calls):
    for arguments in ("note FROM '404'", "note, '4'", "note, '1', '2'", "note FROM '[0-9]+'"):
        response = session.post_query(f"SELECT substring({arguments}) FROM {calls}")
        assert_error(response, 400, "unsupported", "regular expression")
    sql = f"SELECT substr(note, '3') AS va, substring(note, '1', 1) AS vb FROM {calls} ORDER BY 1"
    assert query_values(session, sql) == [["200", "b"], ["404", "a"]]


def test_view_with_an_aggregated_subquery_blocks_only_the_drop_of_its_columns(session):
    name = session.create_table("lane TEXT, cost FLOAT8, total FLOAT8, note TEXT")
    share = f"SUM(cost) / (SELECT SUM(total) FROM {name})"
    session.run_query(f"CREATE VIEW {name}_v AS SELECT lane, {share} AS share FROM {name} GROUP BY 1")
    session.run_query(f"ALTER TABLE {name} DROP COLUMN note")
    assert_error(session.post_query(f"ALTER TABLE {name} DROP COLUMN total"), 400, "invalid_request", "reads it")
    session.run_query(f"DROP VIEW {name}_v")


def test_union_compares_aggregates_exactly(session):
    name, numbers = session.create_table("x FLOAT8, y FLOAT8"), np.random.default_rng(1).random((2, 200_000))
    watermark = session.insert_columns(name, x=numbers[0], y=numbers[1])
    session.run_query(f"OPTIMIZE TABLE {name}")
    parts = [f"SELECT COUNT(*) AS v FROM {name} WHERE {each}" for each in ("x < y", "y > x", "x > 2")]
    sql = " UNION ".join(parts) + " ORDER BY 1"
    for mode in ("exact", "auto"):
        rows = query_values(session, sql, mode=mode, min_watermark=watermark)
        assert rows == [[0], [int((numbers[0] < numbers[1]).sum())]]
    assert_error(session.post_query(sql, mode="model"), 400, "needs_exact", "must not be an estimate")
