"""Kinds of fault that users of similar systems have reported, each in every mode and before and after training."""

from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta

import numpy as np
import pytest

from tests.gateway.session import assert_error


def iterate_answers(session, table, sql, watermark):
    for is_trained in (False, True):
        if is_trained:
            session.run_query(f"OPTIMIZE TABLE {table}")
        for mode in ("model", "auto", "exact"):
            answer = session.run_query(sql, mode=mode, min_watermark=watermark)
            assert answer["status"] == "complete"
            assert mode != "model" or answer["rows_scanned"] == 0
            yield answer


def assert_exact_answers(session, table, sql, watermark, expected_values):
    """Check a query without groups, whose intervals must all have zero width."""
    for answer in iterate_answers(session, table, sql, watermark):
        assert answer["rows"][0] == pytest.approx([value for value in expected_values for _ in range(3)], rel=1e-9)


@pytest.mark.parametrize(
    ("values", "aggregates", "expected_values"),
    [
        pytest.param([4] * 50_000, "SUM(x)", [200_000], id="totals_are_scaled_after_thinning"),
        pytest.param([1, 2, 900], "SUM(x), AVG(x)", [903, 301], id="tiny_table_is_exact"),
        pytest.param([1] * 50_000 + [9] * 50_000, "AVG(x)", [5], id="training_sees_all_rows"),
        pytest.param([4, None, 8], "COUNT(*), COUNT(x) AS n, AVG(x)", [3, 2, 6], id="count_skips_nulls"),
    ],
)
def test_single_column_totals(session, values, aggregates, expected_values):
    table = session.create_table("x DOUBLE PRECISION")
    watermark = session.insert_columns(table, x=values)
    assert_exact_answers(session, table, f"SELECT {aggregates} FROM {table}", watermark, expected_values)


def test_in_with_an_unseen_value_and_two_group_columns(session):
    table = session.create_table("lane TEXT, carrier TEXT, x BIGINT", "group_columns = 'lane,carrier'")
    watermark = session.insert_columns(table, lane=["A", "B"], carrier=["x", "y"], x=[5, 7])
    sql = f"SELECT lane, carrier, SUM(x) FROM {table} WHERE lane IN ('A', 'unseen') GROUP BY lane, carrier"
    for answer in iterate_answers(session, table, sql, watermark):
        assert answer["rows"] == [["A", "x", 5, 5, 5, False]]


def test_rare_group_is_listed(session):
    table = session.create_table("lane TEXT", "group_columns = 'lane'")
    lanes = np.random.default_rng(1).choice(["a", "b", "cccc"], 1_000_000)
    lanes[[10, 500_000, 999_999]] = "rare"
    watermark = session.insert_columns(table, lane=lanes)
    for answer in iterate_answers(session, table, f"SELECT lane, COUNT(*) FROM {table} GROUP BY lane", watermark):
        assert ["rare", 3, 3, 3, False] in answer["rows"]


def test_count_is_right_throughout_a_refresh(session, other_session):
    table = session.create_table("lane TEXT", "group_columns = 'lane'")
    session.insert_columns(table, lane=["a"] * 100)
    session.run_query(f"OPTIMIZE TABLE {table}")
    watermark = session.insert_columns(table, lane=["a"] * 20)
    sql = f"SELECT lane, COUNT(*) FROM {table} GROUP BY lane"
    with ThreadPoolExecutor(1) as executor:
        refresh = executor.submit(other_session.run_query, f"OPTIMIZE TABLE {table}")
        is_finished = False
        while not is_finished:
            is_finished = refresh.done()
            answer = session.run_query(sql, mode="model", min_watermark=watermark)
            assert answer["rows"] == [["a", 120, 120, 120, False]]
        refresh.result()


def test_average_is_weighted_across_shards(session):
    table = session.create_table("k BIGINT, x BIGINT", "group_columns = 'k'")
    watermark = session.insert_columns(table, k=range(10), x=[10] * 9 + [110])
    assert_exact_answers(session, table, f"SELECT AVG(x) FROM {table}", watermark, [20])


def test_no_group_is_cut(session):
    table = session.create_table("lane TEXT", "group_columns = 'lane'")
    lanes = [f"lane-{index:06}" for index in range(200_000)]
    watermark = session.insert_columns(table, lane=lanes)
    expected_rows = [[lane, 1, 1, 1, False] for lane in lanes]
    for answer in iterate_answers(session, table, f"SELECT lane, COUNT(*) FROM {table} GROUP BY lane", watermark):
        assert sorted(answer["rows"]) == expected_rows


@pytest.mark.parametrize("body", ["cost\n5\nNaN\n", "cost\nNaN\n5\n"])
def test_nan_is_refused_in_any_order(session, body):
    response = session.post_rows(session.create_table("cost DOUBLE PRECISION"), body)
    assert_error(response, 400, "invalid_row", "cost")
    assert "row" in response.json()["error"]["message"].lower()


def test_day_with_a_daylight_saving_change_has_25_hours(session):
    table = session.create_table("t TIMESTAMP", "time_column = 't'")
    watermark = session.insert_columns(table, t=[datetime(2025, 11, 1, 5) + timedelta(hours=h) for h in range(73)])
    sql = f"SELECT date_trunc('day', t, 'America/Chicago'), COUNT(*) FROM {table} GROUP BY 1 ORDER BY 1"
    for answer in iterate_answers(session, table, sql, watermark):
        assert [row[1:4] for row in answer["rows"]] == [[24] * 3, [25] * 3, [24] * 3]
