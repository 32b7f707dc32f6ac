import math
from datetime import datetime

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.bench.query import Aggregate, BenchmarkQuery
from draftmark.bench.report import summarize_latencies
from draftmark.bench.scoring import score_answer
from draftmark.bench.summary import summarize_cells
from draftmark.bench.truth import format_group_keys
from draftmark.bench.verify import count_inexact_cells

COUNT, SUM, AVG = Aggregate("count"), Aggregate("sum", "x", True), Aggregate("avg", "x", True)
TRUTH = pa.table(
    {
        "key": ["a", "b", "c"],
        "row_count": [20_000.0, 50.0, 5.0],
        "value_0": [20_000.0, 50.0, 5.0],
        "nonzero_count_0": [9_000.0, 50.0, 0.0],
        "count_0": [10_000.0, 50.0, 0.0],
        "sum_0": [100.0, 500.0, 0.0],
        "negative_sum_0": [-450.0, 0.0, 0.0],
    }
)


def build_query(aggregate, limit=None):
    return BenchmarkQuery("lane", "t", (aggregate,), group_by=("lane",), limit=limit)


def build_answer(intervals, marked=""):
    values = {
        f"value_0{suffix}": pa.array([interval[index] for interval in intervals.values()], pa.float64())
        for index, suffix in enumerate(("", "_low", "_high"))
    }
    marks = pa.array([key in marked for key in intervals], pa.bool_())
    return pa.table({"key_0": pa.array(list(intervals), pa.string()), **values, "may_be_empty": marks})


def score_intervals(aggregate, intervals, limit=None, marked=""):
    cells = score_answer(0, build_query(aggregate, limit), 0.95, build_answer(intervals, marked), TRUTH)
    return {cell["key"]: cell for cell in cells.to_pylist()}


def test_coverage_error_and_width():
    cells = score_intervals(COUNT, {"a": (20_200, 19_900, 20_500), "b": (60, 51, 69), "c": (5, 5, 5)})
    assert [cell["is_covered"] for cell in cells.values()] == [True, False, True]
    assert [cell["size_band"] for cell in cells.values()] == ["10k-100k", "<100", "<100"]
    assert (cells["a"]["relative_error"], cells["a"]["half_width"]) == pytest.approx((0.01, 0.015))


@pytest.mark.parametrize(("value_type", "is_covered"), [(pa.float32(), True), (pa.float64(), False)])
def test_only_a_real_sum_may_differ_by_float32_rounding(value_type, is_covered):
    truth = pa.table(TRUTH[:1].to_pydict() | {"sum_0": [100.000003], "negative_sum_0": [0.0]})
    answer = pa.table({"key_0": ["a"], "value_0": pa.array([100], value_type)})
    assert score_answer(0, build_query(SUM), 0.95, answer, truth)["is_covered"].to_pylist() == [is_covered]


def test_a_missing_group_is_a_miss_even_if_its_sum_is_null():
    cells = score_intervals(SUM, {"a": (100, 90, 110)})
    for key in "bc":
        assert cells[key]["is_missing"] and not cells[key]["is_covered"] and cells[key]["relative_error"] == math.inf


def summarize_answers(*answers, aggregate=COUNT, min_row_count=None):
    cells = [score_answer(index, build_query(aggregate), 0.95, item, TRUTH) for index, item in enumerate(answers)]
    return summarize_cells(pa.concat_tables(cells), min_row_count=min_row_count)[0]


def test_an_empty_group_must_be_marked_and_its_count_must_include_zero():
    cells = score_intervals(COUNT, {"x": (1, 0, 3), "y": (1, 0, 3), "z": (2, 1, 3)}, marked="yz")
    assert [cells[key]["is_covered"] for key in "xyz"] == [False, True, False]
    cells = score_intervals(AVG, {"x": (5, 4, 6), "y": (5, 4, 6)}, marked="y")
    assert [(cells[key]["size_band"], cells[key]["is_covered"]) for key in "xy"] == [("empty", False), ("empty", True)]


def test_groups_are_counted_by_their_marking():
    intervals = {"a": (9, 0, 30_000), "b": (50, 40, 60), "x": (1, 0, 3), "y": (1, 0, 3), "z": (1, 0, 3)}
    summary = summarize_answers(build_answer(intervals, marked="abyz"), min_row_count=0)
    names = ("missing", "empty_marked", "empty_unmarked", "wrongly_marked", "marked_10k", "listed_groups")
    assert [summary[name] for name in names] == [1, 2, 1, 2, 100, 5]


@pytest.mark.parametrize(
    ("interval", "expected"),
    [
        ((20_100, 19_700, 20_500), (True, True, True, False)),
        ((20_100, 19_697, 20_503), (True, True, False, False)),
        ((20_100, 20_000, 20_600), (True, True, False, False)),
        ((20_300, 20_290, 20_310), (False, True, True, False)),
        ((21_000, 20_600, 21_400), (False, False, True, False)),
        ((21_000, 20_700, 21_300), (False, False, True, True)),
        ((21_000, None, None), (True, False, False, False)),
        ((None, None, None), (False, False, False, True)),
    ],
)
def test_covered_accurate_certified_and_gross(interval, expected):
    cell = score_intervals(COUNT, {"a": interval})["a"]
    assert (cell["is_covered"], cell["is_accurate"], cell["is_certified"], cell["is_gross_miss"]) == expected


def test_a_refusal_is_neither_accurate_nor_certified_nor_a_miss():
    summary = summarize_answers(build_answer({"a": (20_000,) * 3}), None, min_row_count=10_000)
    names = ("refused", "cover_95", "query_within_2", "certified", "gross", "missing")
    assert [summary[name] for name in names] == [1, 100, 50, 50, 0, 0]


def test_the_ad_hoc_cell_size_counts_nonzero_values():
    query = replace(build_query(SUM), counts_nonzero_values=True)
    assert score_answer(0, query, 0.95, None, TRUTH)["size_band"].to_pylist() == ["100-10k", "<100", "<100"]


def test_sampled_strata_keep_every_share_and_approximate_the_medians():
    random = np.random.default_rng(1)
    keys, counts = np.arange(5000).astype(str), np.ceil(random.lognormal(8, 3, 5000))
    estimates, half_widths = counts * random.normal(1, 0.02, 5000), counts * random.lognormal(-4, 1, 5000)
    answer = build_answer(
        dict(zip(keys, np.column_stack([estimates, estimates - half_widths, estimates + half_widths]), strict=True))
    )
    truth = pa.table({"key": keys, "row_count": counts, "value_0": counts})
    full, sampled = (score_answer(0, build_query(COUNT), 0.95, answer[10:], truth, size) for size in (None, 8))
    (expected,), (actual,) = summarize_cells(full), summarize_cells(sampled)
    assert len(sampled) < len(full) / 10
    for name in ("median_error", "median_half_width"):
        assert actual.pop(name) == pytest.approx(expected.pop(name), rel=0.1)
    assert actual == pytest.approx(expected)


def test_null_is_covered_only_where_there_is_nothing_to_sum():
    cells = score_intervals(SUM, dict.fromkeys("bc", (None, None, None)))
    assert (cells["b"]["is_covered"], cells["c"]["is_covered"]) == (False, True)


def test_an_exact_average_of_no_values_is_a_miss():
    cells = [score_intervals(AVG, {"c": interval})["c"] for interval in [(None,) * 3, (1, 0, 2), (1, 1, 1)]]
    assert [cell["is_zero_width_miss"] for cell in cells] == [False, False, True]


@pytest.mark.parametrize(("aggregate", "estimate"), [(SUM, 110), (AVG, 0.011)])
def test_cancelling_signs_also_get_an_error_relative_to_the_magnitudes(aggregate, estimate):
    cell = score_intervals(aggregate, {"a": (estimate, 0, 200)})["a"]
    assert (cell["relative_error"], cell["magnitude_error"]) == pytest.approx((0.1, 0.01))
    assert cell["is_accurate"] and not cell["is_accurate_to_truth"]


def test_top_groups_are_missing_only_if_the_answer_is_short():
    assert set(score_intervals(COUNT, {"a": (1, 1, 1), "c": (1, 1, 1)}, limit=2)) == {"a", "c"}
    assert score_intervals(COUNT, {"c": (1, 1, 1)}, limit=2)["a"]["is_missing"]


def test_exact_answers_are_checked_for_wrong_missing_and_extra_groups():
    exact = {"a": (20_000,) * 3, "b": (50,) * 3, "c": (5,) * 3}
    variants = [exact, exact | {"a": (20_001,) * 3}, {"a": exact["a"]}, exact | {"z": (0, 0, 0)}]
    assert [count_inexact_cells(build_query(COUNT), build_answer(item), TRUTH) for item in variants] == [0, 1, 2, 1]


def test_group_keys_do_not_depend_on_the_engine_types():
    hour = datetime(2027, 1, 4, 5)
    first = pa.table({"key_0": pa.array([hour], pa.timestamp("us", "UTC")), "key_1": [5.0]})
    second = pa.table({"key_0": pa.array([hour], pa.timestamp("s")), "key_1": pa.array([5], pa.uint8())})
    assert format_group_keys(first) == format_group_keys(second)


def test_summary_weights_by_cell_and_by_query():
    exact = build_answer({"a": (20_000,) * 3, "b": (50,) * 3, "c": (5,) * 3, "z": (0, 0, 1)}, marked="z")
    cells = [
        score_answer(0, build_query(COUNT), 0.95, exact, TRUTH),
        score_answer(1, build_query(COUNT, limit=1), 0.95, build_answer({"a": (1, 1, 1)}), TRUTH),
    ]
    (summary,) = summarize_cells(pa.concat_tables(cells))
    assert (summary["cells"], summary["cover_95"], summary["query_cover_95"]) == pytest.approx((4, 75, 50))


def test_failures_push_the_percentiles_to_infinity():
    summary = summarize_latencies([0.001] * 98 + [math.inf] * 2)
    assert (summary["p50_ms"], summary["p99_ms"]) == (1, math.inf)
