import math
from datetime import datetime

import pyarrow as pa
import pytest

from draftmark.bench.query import Aggregate, Query
from draftmark.bench.report import summarize_cells, summarize_latencies
from draftmark.bench.scoring import score_answer
from draftmark.bench.truth import format_group_keys
from draftmark.bench.verify import count_inexact_cells

COUNT, SUM, AVG = Aggregate("count"), Aggregate("sum", "x", True), Aggregate("avg", "x", True)
TRUTH = pa.table(
    {
        "key": ["a", "b", "c"],
        "row_count": [20_000.0, 50.0, 5.0],
        "count_x": [10_000.0, 50.0, 0.0],
        "sum_x": [100.0, 500.0, 0.0],
        "negative_sum_x": [-450.0, 0.0, 0.0],
    }
)


def build_query(aggregate, limit=None):
    return Query("lane", "t", (aggregate,), group_by=("lane",), limit=limit)


def build_answer(intervals):
    values = {
        f"value_0{suffix}": pa.array([interval[index] for interval in intervals.values()], pa.float64())
        for index, suffix in enumerate(("", "_low", "_high"))
    }
    return pa.table({"key_0": pa.array(list(intervals), pa.string()), **values})


def score_intervals(aggregate, intervals, limit=None):
    cells = score_answer(0, build_query(aggregate, limit), 0.95, build_answer(intervals), TRUTH)
    return {cell["key"]: cell for cell in cells.to_pylist()}


def test_coverage_error_and_width():
    cells = score_intervals(COUNT, {"a": (20_200, 19_900, 20_500), "b": (60, 51, 69), "c": (5, 5, 5)})
    assert [cell["is_covered"] for cell in cells.values()] == [True, False, True]
    assert [cell["size_band"] for cell in cells.values()] == ["10k-100k", "<100", "<100"]
    assert (cells["a"]["relative_error"], cells["a"]["half_width"]) == pytest.approx((0.01, 0.015))


def test_a_missing_group_is_a_miss_even_if_its_sum_is_null():
    cells = score_intervals(SUM, {"a": (100, 90, 110)})
    for key in "bc":
        assert cells[key]["is_missing"] and not cells[key]["is_covered"] and cells[key]["relative_error"] == math.inf


def test_a_listed_empty_group_must_include_zero():
    cells = score_intervals(COUNT, {"y": (1, 0, 3), "z": (2, 1, 3)})
    assert (cells["y"]["size_band"], cells["y"]["is_covered"], cells["z"]["is_covered"]) == ("empty", True, False)


def test_null_is_covered_only_where_there_is_nothing_to_sum():
    cells = score_intervals(SUM, dict.fromkeys("bc", (None, None, None)))
    assert (cells["b"]["is_covered"], cells["c"]["is_covered"]) == (False, True)
    assert "c" not in score_intervals(AVG, {"c": (1, 0, 2)})


@pytest.mark.parametrize(("aggregate", "estimate"), [(SUM, 110), (AVG, 0.011)])
def test_cancelling_signs_also_get_an_error_relative_to_the_magnitudes(aggregate, estimate):
    cell = score_intervals(aggregate, {"a": (estimate, 0, 200)})["a"]
    assert (cell["relative_error"], cell["magnitude_error"]) == pytest.approx((0.1, 0.01))


def test_top_groups_are_missing_only_if_the_answer_is_short():
    assert set(score_intervals(COUNT, {"a": (1, 1, 1), "c": (1, 1, 1)}, limit=2)) == {"a", "c"}
    assert score_intervals(COUNT, {"c": (1, 1, 1)}, limit=2)["a"]["is_missing"]


def test_exact_answers_are_checked_for_wrong_missing_and_extra_groups():
    exact = {"a": (20_000,) * 3, "b": (50,) * 3, "c": (5,) * 3}
    variants = [exact, exact | {"a": (20_001,) * 3}, {"a": exact["a"]}, exact | {"z": (0, 0, 0)}]
    assert [count_inexact_cells(build_query(COUNT), build_answer(item), TRUTH) for item in variants] == [0, 1, 2, 1]


def test_group_keys_do_not_depend_on_the_engine_types():
    query, hour = Query("hour", "t", (COUNT,), group_by=("a", "b")), datetime(2027, 1, 4, 5)
    first = pa.table({"key_0": pa.array([hour], pa.timestamp("us", "UTC")), "key_1": [5.0]})
    second = pa.table({"key_0": pa.array([hour], pa.timestamp("s")), "key_1": pa.array([5], pa.uint8())})
    assert format_group_keys(query, first) == format_group_keys(query, second)


def test_summary_weights_by_cell_and_by_query():
    exact = build_answer({"a": (20_000,) * 3, "b": (50,) * 3, "c": (5,) * 3, "empty": (0, 0, 1)})
    cells = [
        score_answer(0, build_query(COUNT), 0.95, exact, TRUTH),
        score_answer(1, build_query(COUNT, limit=1), 0.95, build_answer({"a": (1, 1, 1)}), TRUTH),
    ]
    (summary,) = summarize_cells(pa.concat_tables(cells))
    assert (summary["cells"], summary["cover_95"], summary["query_cover_95"]) == pytest.approx((4, 75, 50))


def test_failures_push_the_percentiles_to_infinity():
    summary = summarize_latencies([0.001] * 98 + [math.inf] * 2)
    assert (summary["p50_ms"], summary["p99_ms"]) == (1, math.inf)
