"""Selections at a tie, and subqueries whose LIMIT selects by estimates."""

import math

import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from tests.sql.harness import ExactSource, generate_rows, list_rows, run_query
from tests.sql.test_max_error import LaneSource, compute_error
from tests.sql.test_visible_errors import describe_error

BY_LANE = "SELECT lane FROM shipments GROUP BY lane"
TOP = f"({BY_LANE} ORDER BY avg(cost) DESC LIMIT 1)"
DISTANT_AVERAGES = {"L0": (9.0, 8.0, 10.0), "L1": (5.0, 4.0, 6.0)}
CLOSE_AVERAGES = {"L0": (9.0, 8.99, 9.01), "L1": (8.99, 8.98, 9.0001)}
OTHERS = f"SELECT CASE WHEN lane IN {TOP} THEN lane ELSE 'Others' END, {{}} FROM shipments GROUP BY 1 ORDER BY 1"


class RankingSource(LaneSource):
    """Estimates the aggregation that has an average, and scans for any other."""

    async def aggregate(self, aggregation, select_groups):
        is_estimated = any(measure.function == "avg" for measure in aggregation.measures)
        return await (super() if is_estimated else ExactSource(generate_rows())).aggregate(aggregation, select_groups)


def assert_needs_exact(sql, source):
    with pytest.raises(DraftmarkError) as error:
        run_query(sql, source)
    assert error.value.code is ErrorCode.NEEDS_EXACT


@pytest.mark.parametrize(("test", "expected"), [("> 5", math.inf), ("<= 5", math.inf), (">= 5", 0), ("< 5", 0)])
def test_bound_at_a_threshold_is_undecided_and_refined(test, expected):
    source = LaneSource(min={"a": (6.0, 5.0, 6.0)})
    assert run_query(f"{BY_LANE} HAVING min(cost) {test}", source).max_relative_error == expected
    assert source.imprecise_lanes == "a" * bool(expected)


@pytest.mark.parametrize(("keys", "expected"), [(", lane", math.inf), (", lane DESC", 0), ("", 0)])
def test_possible_tie_is_decided_by_the_next_sort_key(keys, expected):
    minimums = {"a": (6.0, 5.0, 6.0), "b": (5.0, 5.0, 5.0)}
    assert compute_error(f"{BY_LANE} ORDER BY min(cost){keys} LIMIT 1", min=minimums) == expected


def test_others_group_has_a_width_if_only_intervals_decide_the_top_groups():
    sql = OTHERS.format("count(*), sum(weight)")
    result = run_query(sql, RankingSource(avg=DISTANT_AVERAGES))
    expected = list_rows(run_query(sql.replace(TOP, "('L0')")).table)
    assert result.max_relative_error < 0.02
    for row, (name, count, _, _, total, *_) in zip(list_rows(result.table), expected, strict=True):
        assert row[:5] == (name, count, count - 1, count + 1, total) and row[5] < total < row[6] and not row[7]


@pytest.mark.parametrize(("aggregate", "averages"), [("count(*)", CLOSE_AVERAGES), ("max(cost)", DISTANT_AVERAGES)])
def test_others_group_without_valid_bounds_needs_a_scan(aggregate, averages):
    assert_needs_exact(OTHERS.format(aggregate), RankingSource(avg=averages))


@pytest.mark.parametrize(
    "source",
    [
        f"WHERE lane IN {TOP} AND cost > 0",
        f"WHERE lane NOT IN {TOP} OR lane = 'L5'",
        f"JOIN {TOP} top USING (lane)",
        f"LEFT JOIN {TOP} top(name) ON name = lane WHERE name IS NOT NULL",
    ],
)
def test_series_limit_selects_close_groups_as_limit_does(source):
    result = run_query(f"SELECT lane, count(*) FROM shipments {source} GROUP BY 1", RankingSource(avg=CLOSE_AVERAGES))
    assert result.table.num_rows and 0 < result.max_relative_error < 0.02


def test_series_limit_with_a_group_that_may_be_empty_lists_only_possible_groups():
    sql = f"SELECT lane, count(*) FROM shipments WHERE lane IN {TOP.replace('LIMIT 1', 'LIMIT 9')} GROUP BY 1"
    result = run_query(sql, RankingSource(avg=DISTANT_AVERAGES, may_be_empty=["L1"]))
    assert result.table["may_be_empty"].to_pylist() == [True, True]
    assert result.max_relative_error == result.selection_error == math.inf
    assert_needs_exact(f"SELECT count(*) FROM ({sql}) lanes", RankingSource(avg=DISTANT_AVERAGES, may_be_empty=["L1"]))


@pytest.mark.parametrize(
    "template",
    [
        "SELECT * FROM ({}) chart LIMIT 1000",
        "WITH chart AS ({}) SELECT * FROM chart ORDER BY 2 DESC",
        "SELECT k, n * 1.5 FROM ({}) chart(k, n) WHERE k <> 'L1'",
    ],
)
@pytest.mark.parametrize("aggregate", ["count(*)", "sum(cost)", "1.0 * count(*) / (SELECT count(*) FROM shipments)"])
def test_others_group_has_a_width_in_a_subquery(template, aggregate):
    sql = template.format(OTHERS.format(aggregate))
    result = run_query(sql, RankingSource(avg=DISTANT_AVERAGES))
    expected = list_rows(run_query(sql.replace(TOP, "('L0')")).table)
    assert result.max_relative_error < 0.02
    for (name, _, low, high, _), row in zip(list_rows(result.table), expected, strict=True):
        assert name == row[0] and low < row[1] < high
    assert_needs_exact(sql, RankingSource(avg=CLOSE_AVERAGES))


@pytest.mark.xfail(strict=True, raises=DraftmarkError, reason="only hard limits may decide the rows of a window")
def test_others_group_has_a_share_of_a_window_total():
    sql = OTHERS.format("1.0 * count(*) / sum(count(*)) OVER ()")
    assert run_query(sql, RankingSource(avg=DISTANT_AVERAGES)).max_relative_error < 0.02


@pytest.mark.parametrize(("may_be_empty", "code"), [("b", ErrorCode.NEEDS_EXACT), ("", ErrorCode.UNSUPPORTED)])
def test_duplicate_key_is_an_error_only_if_both_rows_exist(may_be_empty, code):
    groups = "SELECT length(lane) AS k, count(*) AS n FROM shipments GROUP BY lane"
    with pytest.raises(DraftmarkError) as error:
        source = LaneSource(count={"a": (5, 4, 6), "b": (5, 4, 6)}, may_be_empty=may_be_empty)
        run_query(f"SELECT i, n FROM generate_series(1, 2) s(i) LEFT JOIN ({groups}) g ON k = i", source)
    assert error.value.code is code


def measure_miss_rate_share(sql, source):
    shares = []
    estimate_groups = source.aggregate

    async def record_share(aggregation, select_groups):
        shares.append(aggregation.miss_rate_share)
        return await estimate_groups(aggregation, select_groups)

    source.aggregate = record_share
    run_query(sql, source)
    return shares[-1]


def test_count_of_groups_allows_for_the_undecided_ones_although_as_many_certainly_pass():
    counts = {str(lane): (200, 190, 210) if lane % 2 else (900, 890, 910) for lane in range(600)}
    sql = f"SELECT count(*) FROM ({BY_LANE} HAVING count(*) > 200) lanes"
    assert measure_miss_rate_share(sql, LaneSource(count=counts)) <= 0.01


@pytest.mark.parametrize(
    ("value", "is_undecided"),
    [
        ("round(avg(cost)::numeric, 2)", False),
        ("1 / nullif(avg(cost), 0)", False),
        ("CASE WHEN avg(cost) > 1 THEN avg(cost) END", False),
        ("round(avg(cost))", True),
        ("round(avg(cost)::numeric, -1)", True),
        ("1 / nullif(avg(cost), 5)", True),
        ("CASE WHEN round(avg(cost)::numeric, 2) > 5 THEN avg(cost) ELSE 0 END", True),
    ],
)
def test_only_undecided_steps_lower_the_miss_rate(value, is_undecided):
    source = LaneSource(avg={str(lane): (5.1, 4.0, 6.0) for lane in range(600)})
    share = measure_miss_rate_share(f"SELECT sum(n) FROM (SELECT {value} AS n FROM shipments GROUP BY lane) g", source)
    assert share <= 0.01 if is_undecided else share == 1


def test_null_estimate_of_a_large_value_is_visible():
    assert 'column "x"' in describe_error([(2000.0, 2000.0, 2000.0), (None, 2152.0, 2152.0)])
    assert describe_error([(2000.0, 2000.0, 2000.0), (None, 1.0, 2.0)]) is None
