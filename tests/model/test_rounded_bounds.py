"""Bounds where float64 rounds, underflows or cannot hold a value."""

import numpy as np
import pyarrow as pa
import pytest

from draftmark.errors import DraftmarkError
from tests.model.local_table import LocalTable, create_rows

ROW_COUNT = 100_000


def build_table(state, type_name, *columns, lane_count=5, seed=0):
    """`columns` are the functions that give x and z, from a random generator and the lanes."""
    random = np.random.default_rng(1)
    lanes = random.integers(0, lane_count, ROW_COUNT)
    statement = (
        f"CREATE TABLE events (ts TIMESTAMP, lane INTEGER, y FLOAT8, x {type_name}, z {type_name}) "
        "WITH (time_column = 'ts', group_columns = 'lane')"
    )
    values = [create(random, lanes) for create in (columns * 2)[:2]]
    rows = create_rows(statement, np.arange(ROW_COUNT) * 10**8, lanes, random.random(ROW_COUNT), *values)
    return LocalTable.build_in_state(state, *rows, seed=seed)


def list_cells(table, sql):
    """Return (expected, estimate, low, high) for each group of `sql`, which selects a key and one aggregate."""
    expected = {row["k"]: row["v"] for row in table.answer_from_rows(sql).table.to_pylist()}
    rows = table.answer_from_models(sql).table.to_pylist()
    return [(expected[row["k"]], row["v"], row["v_low"], row["v_high"]) for row in rows if row["k"] in expected]


def assert_no_false_exact_value(table, sql):
    cells = list_cells(table, sql)
    assert cells and not [cell for cell in cells if cell[2] == cell[3] != pytest.approx(cell[0], rel=1e-15, abs=0)]
    assert np.mean([low <= expected <= high or low == high for expected, _, low, high in cells]) >= 0.95


@pytest.mark.parametrize("state", ["settled", "streaming"])
def test_difference_of_large_integer_sums_has_zero_width_only_if_exact(state):
    starts = 1_800_000_000_000 + np.arange(ROW_COUNT) * 100_003
    table = build_table(state, "BIGINT", lambda *_: starts, lambda random, _: starts + random.poisson(1.5, ROW_COUNT))
    for value in ("SUM(z - x)", "AVG(z - x)", "SUM(z) - SUM(x)", "AVG(z) - AVG(x)", "AVG(z - 1800000000000)"):
        assert_no_false_exact_value(table, f"SELECT date_trunc('day', ts) AS k, {value} AS v FROM events GROUP BY 1")


SIGNED_TOTALS = (
    "SELECT ts::date AS k, 1 AS s, SUM(z) AS n FROM events GROUP BY 1 "
    "UNION ALL SELECT ts::date, -1, -SUM(x) FROM events GROUP BY 1"
)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT date_trunc('day', ts) AS k, SUM(z) - SUM(x) AS v FROM events GROUP BY 1",
        "SELECT date_trunc('day', ts) AS k, AVG(z) + -AVG(x) AS v FROM events GROUP BY 1",
        "SELECT k, b - a AS v FROM (SELECT ts::date AS k, SUM(x) AS a, SUM(z) AS b FROM events GROUP BY 1) days",
        "SELECT ts::date AS k, SUM(z)::numeric - SUM(x)::numeric AS v FROM events GROUP BY 1",
        "SELECT ts::date AS k, round(SUM(z)::numeric, 3) - round(SUM(x)::numeric, 3) AS v FROM events GROUP BY 1",
        "SELECT ts::date AS k, (1e4 * SUM(z))::bigint - (1e4 * SUM(x))::bigint AS v FROM events GROUP BY 1",
        f"SELECT k, SUM(n) AS v FROM ({SIGNED_TOTALS}) totals GROUP BY 1",
        f"SELECT k, AVG(n::numeric) AS v FROM ({SIGNED_TOTALS}) totals GROUP BY 1",
        f"SELECT k, v FROM (SELECT k, s, SUM(n) OVER (PARTITION BY k) AS v FROM ({SIGNED_TOTALS}) t) w WHERE s = 1",
    ],
)
def test_difference_of_float_totals_has_the_width_of_their_rounding(sql):
    starts = 1.8e9 + np.arange(ROW_COUNT) * 100.003
    table = build_table(
        "settled", "FLOAT8", lambda *_: starts, lambda random, _: starts + random.random(ROW_COUNT) / 100
    )
    assert table.plan_query(sql).adds_float_totals and not table.plan_query(sql, is_exact=True).adds_float_totals
    assert all(low <= expected <= high and low < high for expected, _, low, high in list_cells(table, sql))
    for value in ("SUM(z) + SUM(x)", "SUM(z)::numeric + SUM(x)::numeric", "MAX(z) - MIN(x)"):
        assert all(
            low == high for *_, low, high in list_cells(table, f"SELECT lane AS k, {value} AS v FROM events GROUP BY 1")
        )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a total and its copy in a window count as two totals")
def test_gap_to_the_largest_float_total_is_exact():
    table = build_table("settled", "FLOAT8", lambda random, _: random.random(ROW_COUNT))
    sql = "SELECT lane AS k, SUM(x) - MAX(SUM(x)) OVER () AS v FROM events GROUP BY 1"
    assert all(low == high for *_, low, high in list_cells(table, sql))


@pytest.mark.xfail(strict=True, raises=DraftmarkError, reason="the width of rounding counts as that of an estimate")
def test_extreme_of_small_float_differences_needs_no_scan():
    costs = np.random.default_rng(2).uniform(1, 2, ROW_COUNT)
    table = build_table("settled", "FLOAT8", lambda *_: costs, lambda *_: costs * 1.0005)
    sql = "SELECT 1 AS k, MAX(n) AS v FROM (SELECT SUM(z) - SUM(x) AS n FROM events GROUP BY lane) margins"
    assert all(low <= expected <= high for expected, _, low, high in list_cells(table, sql))


def test_bound_beyond_the_range_of_bigint_is_no_error():
    table = build_table("settled", "BIGINT", lambda random, _: random.choice([-1, 1], ROW_COUNT) * (2**62 - 2000))
    cells = list_cells(table, "SELECT lane AS k, MAX(x) - MIN(x) AS v FROM events WHERE y < 0.5 GROUP BY 1")
    assert cells and all(low <= expected <= high for expected, _, low, high in cells)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the two columns are estimated separately")
def test_filtered_difference_of_similar_columns_has_a_useful_estimate():
    readings = np.random.default_rng(2).uniform(0, 1e5, ROW_COUNT)
    table = build_table(
        "settled", "FLOAT8", lambda *_: readings, lambda random, _: readings + random.exponential(9, ROW_COUNT)
    )
    cells = list_cells(table, "SELECT lane AS k, AVG(z - x) AS v FROM events WHERE y < 0.05 GROUP BY 1")
    assert all(estimate == pytest.approx(expected, rel=0.5) for expected, estimate, *_ in cells)


def test_integer_sum_of_exact_strata_that_cancel_has_zero_width_only_if_exact():
    def draw_values(random, lanes):
        return np.where(lanes < 10, 1, -1) * 10**12 + random.integers(0, 9, ROW_COUNT)

    table = build_table("settled", "BIGINT", draw_values, lane_count=20)
    ((expected, _, low, high),) = list_cells(table, "SELECT 1 AS k, SUM(x) AS v FROM events WHERE lane < 19")
    assert low <= expected <= high


def test_sums_below_the_limit_of_float64_stay_exact():
    for type_name, scale in (("BIGINT", 1), ("FLOAT8", 0.01)):
        table = build_table(
            "settled", type_name, lambda random, _, scale=scale: random.integers(-99, 10**6, ROW_COUNT) * scale
        )
        for expected, *cell in list_cells(table, "SELECT lane AS k, SUM(x) AS v FROM events GROUP BY 1"):
            assert cell == [cell[0]] * 3 and cell[0] == pytest.approx(expected, rel=1e-12)


@pytest.mark.parametrize(("function", "sentinel"), [("MAX", 2**63 - 1), ("MIN", -(2**63) + 1)])
def test_extreme_can_be_the_limit_of_bigint(function, sentinel):
    table = build_table("settled", "BIGINT", lambda random, _: np.where(random.random(ROW_COUNT) < 0.1, sentinel, 5))
    cells = list_cells(table, f"SELECT lane AS k, {function}(x) AS v FROM events WHERE y < 0.5 GROUP BY 1")
    assert cells and all(low <= expected <= high for expected, _, low, high in cells)


@pytest.mark.parametrize("function", ["SUM", "AVG"])
def test_groups_of_tiny_values_are_covered_beside_ordinary_ones(function):
    table = build_table(
        "deltas",
        "FLOAT8",
        lambda random, lanes: random.random(ROW_COUNT) * np.where(lanes < 5, 1, 1e-180),
        lane_count=10,
    )
    sql = f"SELECT lane AS k, {function}(x) AS v FROM events WHERE y < {{}} GROUP BY 1"
    cells = [cell for limit in (0.13, 0.37, 0.61, 0.83) for cell in list_cells(table, sql.format(limit))]
    assert np.mean([low <= expected <= high for expected, _, low, high in cells]) >= 0.95


def test_bounds_of_a_sparse_sum_are_ordered_and_not_negative():
    def draw_claims(random, _):
        return random.lognormal(8, 1, ROW_COUNT).round(2) * (random.random(ROW_COUNT) < 0.002)

    table = build_table("streaming", "FLOAT8", draw_claims, lane_count=20)
    for limit in (0.13, 0.37, 0.61, 0.83):
        sql = f"SELECT lane AS k, SUM(x) AS v FROM events WHERE y < {limit} AND ts > '1970-02-11 07:00' GROUP BY 1"
        assert all(0 <= low <= high and (expected or not low) for expected, _, low, high in list_cells(table, sql))


def test_average_of_a_group_without_sampled_matches_is_not_null():
    def draw_costs(random, _):
        return pa.array(random.lognormal(5, 0.7, ROW_COUNT), mask=random.random(ROW_COUNT) < 0.02)

    table = build_table("settled", "FLOAT8", draw_costs, lane_count=2000)
    for function in ("AVG", "MAX"):
        cells = list_cells(table, f"SELECT lane AS k, {function}(x) AS v FROM events WHERE y < 0.3 GROUP BY 1")
        assert len(cells) == 2000 and sum(estimate is None for _, estimate, *_ in cells) <= 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only measures have extremes by stratum")
def test_latest_time_of_a_large_group_is_exact():
    table = build_table("settled", "FLOAT8", lambda random, _: random.random(ROW_COUNT))
    assert all(
        low == high for *_, low, high in list_cells(table, "SELECT lane AS k, MAX(ts) AS v FROM events GROUP BY 1")
    )
