"""Queries over two tables on a cluster."""

import numpy as np
import pytest

from tests.gateway.session import assert_error

ROW_COUNT = 100_000


@pytest.fixture(scope="module")
def events(session):
    name = session.create_table("lane TEXT, cost DOUBLE PRECISION", "group_columns = 'lane'")
    lanes = [f"L{index % 10}" for index in range(ROW_COUNT)]
    session.insert_columns(name, lane=lanes, cost=np.random.default_rng(1).random(ROW_COUNT))
    session.run_query(f"OPTIMIZE TABLE {name}")
    return name


@pytest.fixture
def regions(session):
    return session.create_table("lane TEXT, region TEXT")


def query_pairs(session, sql, **fields):
    return {row[0]: row[1] for row in session.run_query(sql, **fields)["rows"]}


def test_models_answer_a_join_without_reading_the_large_table(session, events, regions):
    watermark = session.insert_columns(regions, lane=["L0", "L1", "L2", "none"], region=["a", "a", "b", "c"])
    for sql, expected in [
        (f"SELECT region, count(*) FROM {regions} JOIN {events} USING (lane) GROUP BY 1", {"a": 20_000, "b": 10_000}),
        (
            f"SELECT region, count(DISTINCT lane) FROM {events} LEFT JOIN {regions} USING (lane) GROUP BY 1",
            {"a": 2, "b": 1, None: 7},
        ),
        (f"SELECT 0, count(*) FROM {events} WHERE lane NOT IN (SELECT lane FROM {regions})", {0: 70_000}),
    ]:
        answer = session.run_query(sql, mode="model", min_watermark=watermark)
        assert ({row[0]: row[1] for row in answer["rows"]}, answer["rows_scanned"]) == (expected, 0)
        assert session.run_query(f"EXPLAIN {sql}")["rows"]


def test_both_tables_are_read_at_the_watermark_of_the_answer(session, events, regions):
    sql = f"SELECT region, count(*) FROM {events} JOIN {regions} USING (lane) GROUP BY 1"
    first_watermark = session.insert_columns(regions, lane=["L0"], region=["a"])
    assert query_pairs(session, sql, min_watermark=first_watermark) == {"a": 10_000}
    watermark = session.insert_columns(regions, lane=["L0"], region=["b"])
    assert_error(session.post_query(sql, min_watermark=watermark), 400, "unsupported", "key L0 has duplicates")
    assert query_pairs(session, sql, mode="exact", as_of=first_watermark) == {"a": 10_000}


def test_the_table_with_unique_keys_may_be_the_larger_one(session, regions):
    orders = session.create_table("lane TEXT")
    session.insert_columns(orders, lane=["L0", "L0"])
    watermark = session.insert_columns(regions, lane=["L0", "L1", "L2"], region=["a", "a", "b"])
    session.run_query(f"SELECT count(*) FROM {regions}", min_watermark=watermark)
    sql = f"SELECT region, count(*) FROM {orders} JOIN {regions} USING (lane) GROUP BY 1"
    assert query_pairs(session, sql, mode="exact") == {"a": 2}
