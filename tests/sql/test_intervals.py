"""The executor on estimates that have width."""

import math
from statistics import NormalDist

import numpy as np
import pyarrow as pa
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import GroupEstimates, Interval, TopGroups
from tests.sql.harness import list_rows, plan_query, run_query


class FixedSource:
    """Groups by lane, with a list of (estimate, low, high) for each "function column"."""

    def __init__(self, lanes, measures):
        self.lanes, self.measures, self.selected_lanes = lanes, measures, None

    async def aggregate(self, aggregation, select_groups):
        rows = [self.measures[f"{item.function} {item.column or '*'}"] for item in aggregation.measures]
        measures = tuple(Interval(*(pa.array(part) for part in np.array(triples).T)) for triples in rows)
        estimates = GroupEstimates((pa.array(self.lanes),), measures, len(self.lanes))
        self.selected_lanes = [self.lanes[index] for index in select_groups(estimates)]
        return estimates


def create_source():
    """Lane "empty" probably has no matching row, and lane "rare" may have none."""
    measures = {
        "count *": [(0, 0, 2), (100, 98, 102), (1, 0, 3), (50, 45, 55)],
        "avg cost": [(900.0, 1.0, 999.0), (10.0, 9.9, 10.1), (5.0, 1.0, 9.0), (20.0, 19.0, 21.0)],
        "sum cost": [(0.0, 0.0, 1998.0), (1000.0, 990.0, 1010.0), (5.0, 0.0, 27.0), (1000.0, 900.0, 1100.0)],
        "sum pieces": [(0.0, 0.0, 0.0), (2e19, 1e19, 3e19), (0.0, 0.0, 0.0), (0.0, 0.0, 0.0)],
    }
    return FixedSource(["empty", "large", "rare", "small"], measures)


def query_rows(sql, source=None):
    """Return the outputs and their bounds."""
    table = run_query(sql, source or create_source()).table
    return list_rows(table.select(range(len(plan_query(sql).output_schema))))


@pytest.mark.parametrize(
    ("clauses", "expected"),
    [
        ("ORDER BY 2 DESC LIMIT 2", ["small", "large"]),
        ("ORDER BY 2 DESC LIMIT 3", ["small", "large", "rare"]),
        ("ORDER BY 2 DESC LIMIT 4", ["empty", "small", "large", "rare"]),
        ("ORDER BY count(*) LIMIT 1", ["rare"]),
        ("HAVING count(*) >= 50 ORDER BY 1 DESC", ["small", "large"]),
    ],
)
def test_selection_uses_estimates_and_empty_groups_displace_no_others(clauses, expected):
    source = create_source()
    table = run_query(f"SELECT lane, avg(cost) FROM shipments GROUP BY lane {clauses}", source).table
    assert table["lane"].to_pylist() == source.selected_lanes == expected


@pytest.mark.parametrize(
    ("clauses", "expected"),
    [
        ("ORDER BY sum(cost) DESC, lane LIMIT 10 OFFSET 5", TopGroups(1, 15)),
        ("ORDER BY count(*) DESC LIMIT 10", TopGroups(2, 10)),
        ("ORDER BY sum(cost) DESC NULLS LAST LIMIT 10", TopGroups(1, 10, are_nulls_first=False)),
        ("ORDER BY sum(cost) LIMIT 10", None),
        ("ORDER BY avg(cost) DESC LIMIT 10", None),
        ("ORDER BY sum(-cost) DESC LIMIT 10", None),
        ("ORDER BY lane DESC, sum(cost) DESC LIMIT 10", None),
        ("HAVING avg(cost) > 1 ORDER BY sum(cost) DESC LIMIT 10", None),
    ],
)
def test_top_groups_hint_is_given_only_when_valid(clauses, expected):
    plan = plan_query(f"SELECT lane, avg(cost), sum(cost) FROM shipments GROUP BY lane {clauses}")
    assert plan.aggregations[0].top_groups == expected


def test_relative_error_omits_the_cells_of_groups_that_certainly_lose():
    def get_error(sql):
        return run_query(sql, create_source()).max_relative_error

    assert get_error("SELECT avg(cost) FROM shipments GROUP BY lane ORDER BY count(*) DESC LIMIT 1") == pytest.approx(
        0.01
    )
    assert get_error("SELECT avg(cost) FROM shipments GROUP BY lane ORDER BY count(*) DESC LIMIT 2") == pytest.approx(
        0.05
    )
    assert get_error("SELECT count(*) FROM shipments GROUP BY lane") == math.inf
    assert get_error("SELECT DISTINCT lane FROM shipments") == math.inf
    assert run_query("SELECT lane, sum(cost) / count(*) FROM shipments GROUP BY 1").max_relative_error == 0


def test_ratio_with_a_count_that_may_be_zero_has_finite_bounds():
    for divisor in ("count(*)", "nullif(count(*), 0)"):
        rows = query_rows(f"SELECT sum(cost) / {divisor} FROM shipments GROUP BY lane")
        assert rows[:3] == [(None, 0, 1998), (10, 990 / 102, 1010 / 98), (5, 0, 27)]


def test_ratio_with_a_sum_that_may_be_zero_is_unbounded():
    assert query_rows("SELECT 1 / sum(cost) FROM shipments GROUP BY lane")[2] == (0.2, -math.inf, math.inf)


def test_undecided_case_spans_its_branches():
    rows = query_rows("SELECT CASE WHEN count(*) > 52 THEN 7 ELSE 3 END FROM shipments GROUP BY lane")
    assert rows[1:] == [(7, 6, 7), (3, 3, 4), (3, 3, 7)]  # This source has no hard limits to prove a branch.


def test_estimated_integer_sum_beyond_64_bits_is_decimal():
    assert query_rows("SELECT sum(pieces) FROM shipments GROUP BY lane")[1] == (2 * 10**19, 10**19, 3 * 10**19)


def test_count_of_a_subquery_bounds_its_uncertain_rows():
    assert query_rows("SELECT count(*) FROM (SELECT lane FROM shipments GROUP BY lane) t") == [(3, 2, 4)]
    subquery = "SELECT sum(cost) AS total FROM shipments GROUP BY lane HAVING count(*) > 52"
    assert query_rows(f"SELECT count(*), sum(total) FROM ({subquery}) t") == [(1, 1, 2, 1000, 990, 2110)]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT max(n) FROM (SELECT count(*) AS n FROM shipments GROUP BY lane) t",
        "SELECT count(*) % 2 FROM shipments GROUP BY lane",
        "SELECT count(*) FROM shipments JOIN (SELECT DISTINCT lane AS l FROM shipments) t ON lane = l",
    ],
)
def test_result_without_an_honest_interval_needs_exact(sql):
    with pytest.raises(DraftmarkError) as error:
        query_rows(sql)
    assert error.value.code is ErrorCode.NEEDS_EXACT


@pytest.mark.parametrize("correlation", [-0.99, 0, 0.99])
@pytest.mark.parametrize("expression", ["{} / {}", "{} - {}", "round(sqrt(abs({} * 2 - {})), 2)", "greatest({}, {})"])
def test_combined_measures_keep_the_stated_confidence(expression, correlation):
    sql = f"SELECT {expression.format('sum(cost)', 'sum(weight)')} FROM shipments GROUP BY lane"
    confidence = plan_query(sql).adjust_confidence(0.95)
    assert confidence == pytest.approx(0.975)
    random = np.random.default_rng(1)
    true_values = random.uniform(-20, 100, (2, 5000))
    estimates = true_values + random.multivariate_normal([0, 0], [[1, correlation], [correlation, 1]], 5000).T

    def run_with_half_width(values, half_width):
        triples = values[:, :, None] + np.array([0, -half_width, half_width])
        source = FixedSource(list(map(str, range(5000))), {"sum cost": triples[0], "sum weight": triples[1]})
        return np.array(query_rows(sql, source), dtype=float).T

    expected = run_with_half_width(true_values, 0)[0]
    _, low, high = run_with_half_width(estimates, NormalDist().inv_cdf((1 + confidence) / 2))
    assert np.mean((low <= expected) & (expected <= high)) >= 0.95
