"""The statistical test of whether a query class and size band is covered below its stated rate."""

import math
from collections.abc import Sequence
from statistics import NormalDist

import pyarrow as pa

from draftmark.bench.report import Rows
from draftmark.bench.summary import query_cells

MIN_QUERY_COUNT = 100
SIGNIFICANCE_LEVEL = 0.05


def compute_p_value(query_count: int, coverage: float, deviation: float, confidence: float) -> float:
    """Return the one-sided p-value of the hypothesis that the expected coverage of a query is at least `confidence`.

    `coverage` and `deviation` are the mean and the sample standard deviation of the queries' covered shares. The
    binomial test has power against queries that miss as a whole, and the z-test against queries that each miss a few
    cells. The smaller p-value is doubled, which corrects for using both.
    """
    miss_count = math.floor(query_count * (1 - coverage) + 1e-9)
    binomial_p_value = sum(
        math.exp(
            math.lgamma(query_count + 1)
            - math.lgamma(count + 1)
            - math.lgamma(query_count - count + 1)
            + count * math.log(1 - confidence)
            + (query_count - count) * math.log(confidence)
        )
        for count in range(miss_count, query_count + 1)
    )
    normal_p_value = NormalDist(confidence, max(deviation, 1e-9) / math.sqrt(query_count)).cdf(coverage)
    return min(1.0, 2 * binomial_p_value, 2 * normal_p_value)


def run_coverage_tests(
    cells: pa.Table, group_columns: Sequence[str] = ("query_class",), min_query_count: int = MIN_QUERY_COUNT
) -> Rows:
    """Return one test per group of cells, size band and confidence that has `min_query_count` answered queries."""
    keys = ", ".join(f'"{name}"' for name in (*group_columns, "size_band", "confidence"))
    statement = f"""
        SELECT {keys}, count(*) AS queries, avg(coverage) AS coverage, stddev(coverage) AS deviation
        FROM (SELECT {keys}, query_index, sum(cell_count * is_covered::INT) / sum(cell_count) AS coverage
            FROM cells WHERE NOT is_refused GROUP BY ALL)
        GROUP BY ALL HAVING queries >= {min_query_count} ORDER BY ALL"""
    tests = query_cells(cells, statement).to_pylist()
    for test in tests:
        coverage, deviation = test.pop("coverage"), test.pop("deviation")
        test["query_cover"] = 100 * coverage
        test["p_value"] = compute_p_value(test["queries"], coverage, deviation, test["confidence"])
    return tests


def select_failed_tests(tests: Rows) -> Rows:
    """Return the tests that are significant after Bonferroni's correction for their number."""
    return [test for test in tests if test["p_value"] * len(tests) < SIGNIFICANCE_LEVEL]
