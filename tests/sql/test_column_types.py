"""Decoded column types over HTTP, from scans and from models."""

import json
from datetime import date
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest

from tests.gateway.session import ARROW_CONTENT_TYPE

ROW_COUNT = 200_000


@pytest.fixture(scope="module")
def table(session):
    random = np.random.default_rng(3)
    name = session.create_table(
        "day DATE, flag BOOLEAN, price NUMERIC(12, 2), n SMALLINT, r REAL",
        "time_column = 'day', group_columns = 'flag'",
    )
    session.insert_columns(
        name,
        day=np.datetime64("2027-01-01") + np.arange(ROW_COUNT) * 10 // ROW_COUNT,
        flag=random.random(ROW_COUNT) < 0.3,
        price=[Decimal(cents).scaleb(-2) for cents in random.integers(0, 10**6, ROW_COUNT).tolist()],
        n=random.integers(0, 50, ROW_COUNT),
        r=random.choice([1.1, 2.5], ROW_COUNT),
    )
    session.run_query(f"OPTIMIZE TABLE {name}")
    return name


def query_arrow(session, sql, mode):
    request = {"sql": sql, "mode": mode, "timeout_ms": 120_000}
    response = session.post("/v1/query", json=request, headers={"Accept": ARROW_CONTENT_TYPE})
    assert response.status_code == 200, response.text
    return pa.ipc.open_stream(response.content).read_all()


@pytest.mark.parametrize("row_count", [3, 1000])
def test_preview_has_the_declared_types(session, table, row_count):
    sql = f"SELECT * FROM {table} WHERE day = '2027-01-02' AND flag AND r < 2 LIMIT {row_count}"
    expected_types = [pa.date32(), pa.bool_(), pa.decimal128(38, 2), pa.int16(), pa.float32()]
    assert query_arrow(session, sql, "auto").schema.types == expected_types
    rows = json.loads(session.post_query(sql, timeout_ms=120_000).text, parse_float=Decimal)["rows"]
    actual = [(day, flag, price.as_tuple().exponent, type(n), r) for day, flag, price, n, r in rows]
    assert actual == [(str(date(2027, 1, 2)), True, -2, int, Decimal("1.1"))] * row_count


@pytest.mark.parametrize("mode", ["model", "auto"])
@pytest.mark.parametrize(
    "key", ["flag", "day", "n % 3", "floor(price / 2500)", "round(price, -4)", "width_bucket(r, 0, 4, 2)"]
)
def test_estimates_are_decoded_as_exact_answers_are(session, table, key, mode):
    outputs = "sum(price) AS a, avg(price) AS b, round(coalesce(sum(price), 0) / sum(n), 2) AS c, sum(r) AS d"
    sql = f"SELECT {key} AS k, {outputs} FROM {table} WHERE price > 100.5 GROUP BY 1 ORDER BY a DESC LIMIT 20"
    actual, expected = (query_arrow(session, sql, item).sort_by("k") for item in (mode, "exact"))
    assert (actual.schema, actual["k"]) == (expected.schema, expected["k"])
    for row, expected_row in zip(actual.to_pylist(), expected.to_pylist(), strict=True):
        for name in "abcd":
            assert row[f"{name}_low"] <= row[name] <= row[f"{name}_high"]
            assert float(row[name]) == pytest.approx(float(expected_row[name]), rel=0.1)


@pytest.mark.parametrize("mode", ["auto", "exact"])
def test_outlying_times_do_not_prevent_minute_buckets_or_calendar_filters(session, mode):
    table = session.create_table("ts TIMESTAMP", "time_column = 'ts'")
    times = ["1970-01-01T09:00:00", "2027-01-07T09:30:00", "2027-01-07T10:00:00", "9999-12-31T09:59:00"]
    watermark = session.insert_columns(table, ts=np.array(times, "datetime64[us]"))
    condition = "extract(hour FROM ts) = 9 AND extract(dow FROM ts) IN (4, 5)"
    sql = f"SELECT date_trunc('minute', ts) FROM {table} WHERE {condition} GROUP BY 1 ORDER BY 1"
    rows = session.run_query(sql, mode=mode, min_watermark=watermark)["rows"]
    assert [row[0] for row in rows] == [*times[:2], times[3]]
