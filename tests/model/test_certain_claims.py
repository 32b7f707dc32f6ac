"""A value without width, a certain NULL and a selection that meets max_error must be right."""

from functools import cache, partial

import numpy as np
import pyarrow as pa
import pytest

from draftmark.bench.accuracy import SmallTable
from draftmark.errors import DraftmarkError, ErrorCode
from tests.model.local_table import LocalTable, create_rows
from tests.model.model_helpers import draw_zipf, encode_text, infer_table
from tests.sweep.states import iterate_states
from tests.sweep.tables import RandomTable

ROW_COUNT = 200_000
IS_LOSS = "status = '1' AND cost > 500"
TOP_LANES = "SELECT lane, AVG(cost) AS a FROM events WHERE weight > 300 GROUP BY 1 ORDER BY {} LIMIT 3"
BY_LANE = "FROM events WHERE weight > 100 GROUP BY 1"
AVERAGES = f"SELECT lane, AVG(cost) AS a {BY_LANE}"
LARGE_LANES = tuple(map(str, range(3, 60)))
STEP_FUNCTIONS = [
    "COUNT(*) > 12",
    "COUNT(*) / 10",
    "floor(AVG(cost) / 50)",
    "round(AVG(cost)::numeric, -2)",
    "(AVG(cost) / 50)::int",
    "greatest(AVG(cost), 450)",
    "CASE WHEN AVG(cost) > 450 THEN 'high' ELSE 'low' END",
    "CASE WHEN AVG(cost) > 450 THEN COUNT(*) END",
]
RATES = SmallTable(*create_rows("CREATE TABLE rates (status TEXT, rate BIGINT)", ["0", "1"], [2, 3]))


@cache
def build_table(state="settled"):
    random = np.random.default_rng(1)
    lanes = draw_zipf(random, 3000, ROW_COUNT, 1.3)
    columns = {
        "lane": encode_text(lanes),
        "status": encode_text((random.random(ROW_COUNT) < 0.001).astype(int)),
        "cost": random.lognormal(6, 0.5, ROW_COUNT) * np.where(lanes < 3, 3, 1),
        "weight": random.lognormal(5, 1, ROW_COUNT),
    }
    return LocalTable.build_in_state(state, *infer_table(columns, "lane"), RATES)


def estimate_narrowly(table, aggregation):
    """Many of these intervals miss, but their hard limits hold."""
    return table.model_set.estimate_groups(aggregation, confidence=0.95, widening=0.001)


def assert_needs_exact(table, sql):
    with pytest.raises(DraftmarkError) as error:
        table.answer_from_models(sql)
    assert error.value.code is ErrorCode.NEEDS_EXACT


@pytest.mark.parametrize("large_values", [[18 * 10**17 + 3, -(18 * 10**17) - 1], [2**63 - 1]])
def test_extremes_beyond_a_float_keep_every_digit(large_values):
    amounts = np.random.default_rng(1).integers(0, 1000, 50_000)
    amounts[: len(large_values)] = large_values
    table = LocalTable.build_in_state("settled", *infer_table({"kind": np.arange(50_000) % 5, "n": amounts}, "kind"))
    table.assert_exact_answer("SELECT MAX(n), MIN(n) FROM events")


@pytest.mark.parametrize(
    "output",
    [
        f"MAX(CASE WHEN {IS_LOSS} THEN 1 END)",
        f"MIN(CASE WHEN {IS_LOSS} THEN 'lost' END)",
        f"AVG(CASE WHEN {IS_LOSS} THEN 0 END)",
        f"BOOL_AND(weight > 0) FILTER (WHERE {IS_LOSS})",
        f"CASE WHEN COUNT(*) FILTER (WHERE {IS_LOSS}) = 0 THEN 2.5 END",
        f"lag(COUNT(*)) OVER (ORDER BY AVG(weight) FILTER (WHERE {IS_LOSS}))",
        f"lead(round(COUNT(*), 2)) OVER (ORDER BY AVG(weight) FILTER (WHERE {IS_LOSS}) NULLS FIRST)",
    ],
)
def test_value_that_may_be_null_does_not_look_certain(output):
    sql = f"SELECT lane, {output} AS v FROM events GROUP BY 1 ORDER BY 1"
    expected_values = build_table().answer_from_rows(sql).table["v"].to_pylist()
    for row, expected in zip(build_table().answer_from_models(sql).table.to_pylist(), expected_values, strict=True):
        assert row["v"] == expected or not row["v_low"] == row["v"] == row["v_high"]


@pytest.mark.parametrize("output", ["BOOL_OR({})", "BOOL_AND(NOT {})", "MAX(CASE WHEN {} THEN 1 ELSE 0 END)"])
def test_truth_value_without_width_needs_a_certain_row(output):
    """At this confidence, many intervals of the counts exclude their true value of 0."""
    table = build_table()
    sql = f"SELECT lane, {output.format('cost > 500')} AS v FROM events GROUP BY 1 ORDER BY 1"
    result = table.execute_plan(table.plan_query(sql), partial(table.estimate_groups, confidence=0.1))
    pairs = zip(result.table.to_pylist(), table.answer_from_rows(sql).table["v"].to_pylist(), strict=True)
    outcomes = [row["v"] == expected for row, expected in pairs if row["v_low"] == row["v"] == row["v_high"]]
    assert len(outcomes) > 100 and all(outcomes)


@pytest.mark.parametrize("state", ["settled", "streaming"])
@pytest.mark.parametrize(
    "sql",
    [
        *(f"SELECT lane AS k, {output} AS a0 {BY_LANE}" for output in STEP_FUNCTIONS),
        f"SELECT lane AS k, n > 12 AS a0 FROM (SELECT lane, COUNT(*) AS n {BY_LANE}) q ORDER BY n DESC",
        f"SELECT lane AS k, COUNT(*) FILTER (WHERE a > 450) AS a0 FROM ({AVERAGES}) q GROUP BY 1",
        f"SELECT lane AS k, COUNT(*) AS a0 FROM ({AVERAGES}) q WHERE a > 450 GROUP BY 1",
        f"SELECT lane AS k, a > 450 AS a0 FROM ({AVERAGES}) q UNION ALL SELECT 'all', true",
        f"SELECT lane AS k, rank() OVER (ORDER BY AVG(cost)) AS a0 {BY_LANE} HAVING lane IN {LARGE_LANES}",
    ],
)
def test_step_function_of_estimates_is_certain_only_with_proof(state, sql):
    table = build_table(state)
    result = table.execute_plan(table.plan_query(sql), partial(estimate_narrowly, table))
    expected_values = {row["k"]: row["a0"] for row in table.answer_from_rows(sql).table.to_pylist()}
    rows = result.table.to_pylist()
    assert all(row["may_be_empty"] for row in rows if row["k"] not in expected_values)
    wrong_rows = [row for row in rows if row["a0"] != expected_values.get(row["k"])]
    assert wrong_rows
    assert not [
        row for row in wrong_rows if row["k"] in expected_values and row["a0_low"] == row["a0"] == row["a0_high"]
    ]


def test_hard_limits_prove_a_comparison_and_a_rounded_estimate_meets_max_error():
    rows = "FROM events WHERE lane = '0' AND weight > 100"
    build_table().assert_exact_answer(f"SELECT COUNT(*) > 1000, SUM(cost) > 0, least(COUNT(*), 5) {rows}")
    result = build_table().answer_from_models(f"SELECT round(AVG(cost)::numeric, -3) {rows}")
    assert list(result.table.to_pylist()[0].values()) == [1000, 999, 1001] and result.max_relative_error == 0.001


def test_unproven_value_selects_no_rows_and_raises_no_error():
    average = "(SELECT floor(AVG(cost) / 2000) FROM events WHERE weight > 100)"
    assert_needs_exact(build_table(), f"SELECT COUNT(*) FROM events WHERE cost > {average}")
    assert_needs_exact(build_table(), f"SELECT COUNT(*) / {average} FROM events")
    lanes = f"SELECT lane {BY_LANE} HAVING lane IN {LARGE_LANES} AND AVG(cost) > 200"
    assert_needs_exact(build_table(), f"SELECT COUNT(*) FROM events WHERE lane IN ({lanes})")
    with pytest.raises(DraftmarkError, match=r"^division by zero"):
        build_table().answer_from_models("SELECT 1 / (COUNT(*) / 1000000) FROM events WHERE weight > 100")


@pytest.mark.parametrize("operation", ["= 7", "<> 0", "IN (7, 8)", "% 4", "/ 4.0"])
def test_bounds_of_a_value_without_an_estimate_hold_through_operators(operation):
    value = f"CASE WHEN COUNT(*) FILTER (WHERE {IS_LOSS}) > 0 THEN 7 END"
    sql = f"SELECT lane, {value} {operation} AS v FROM events GROUP BY 1 ORDER BY 1"
    expected_values = build_table().answer_from_rows(sql).table["v"].to_pylist()
    pairs = zip(build_table().answer_from_models(sql).table.to_pylist(), expected_values, strict=True)
    pairs = [(row, expected) for row, expected in pairs if row["v"] is None and expected is not None]
    assert pairs and all(row["v_low"] == expected == row["v_high"] for row, expected in pairs)


@pytest.mark.parametrize("key", ["CASE WHEN cost > 500 THEN 'high' ELSE 'low' END", "rate > 0"])
def test_group_of_a_case_or_a_join_needs_a_certain_row(key):
    table, empty_group_count = build_table(), 0
    for lane in range(1000, 1100):
        sql = f"SELECT {key} AS k, COUNT(*) AS n FROM events JOIN rates USING (status) WHERE lane = '{lane}'"
        sql += " AND weight > 200 GROUP BY 1"
        result = table.execute_plan(table.plan_query(sql), partial(table.estimate_groups, confidence=0.1))
        keys = table.answer_from_rows(sql).table["k"].to_pylist()
        rows = [row for row in result.table.to_pylist() if row["k"] not in keys]
        assert all(row["may_be_empty"] and row["n_low"] == 0 for row in rows)
        empty_group_count += len(rows)
    assert empty_group_count


def test_count_under_a_row_expression_is_not_clipped_to_zero_width():
    """With such narrow error terms, some intervals lie outside the hard limits."""
    table = build_table()
    sql = "SELECT lane, COUNT(*) AS n FROM events WHERE cost <> weight AND weight > 2000 GROUP BY 1"
    result = table.execute_plan(table.plan_query(sql), partial(estimate_narrowly, table))
    expected_counts = {row["lane"]: row["n"] for row in table.answer_from_rows(sql).table.to_pylist()}
    for row in result.table.to_pylist():
        assert row["n_low"] < row["n_high"] or row["n"] == expected_counts.get(row["lane"], 0)


@pytest.mark.parametrize("direction", ["ASC", "DESC"])
@pytest.mark.parametrize("fraction", [0, 0.1, 0.5, 0.99, 1])
def test_discrete_percentile_of_a_small_table_is_exact(direction, fraction):
    table = LocalTable.build_in_state("points", build_table().schema, build_table().rows[:6000])
    output = f"percentile_disc({fraction}) WITHIN GROUP (ORDER BY cost {direction})"
    table.assert_exact_answer(f"SELECT lane, {output} FROM events GROUP BY ROLLUP (lane) ORDER BY 1")


def test_deviation_of_large_values_is_not_rounded():
    values = 1.8e12 + 0.01 * np.random.default_rng(1).integers(0, 20, 8000)
    table = LocalTable.build_in_state("points", *infer_table({"x": values}))
    (row,) = table.answer_from_models("SELECT STDDEV(x) FROM events").table.to_pylist()
    assert list(row.values()) == pytest.approx([np.std(values - 1.8e12, ddof=1)] * 3, rel=1e-9)


def test_deviation_within_a_bin_of_large_values_does_not_cancel():
    view = next(view for state, view in iterate_states(RandomTable(7006), 1) if state == "windows")
    table = LocalTable.build_in_state("streaming", view.schema, view.rows)
    table.assert_each_cell_covers("SELECT STDDEV(integer_5) FROM events")


@pytest.mark.parametrize("suffix", ["", "+ 2"])
@pytest.mark.parametrize("addend", ["1800000000000000001", "1800000000000000001.25", "18000000000000000000001"])
def test_unbounded_cells_do_not_round_the_bounds_of_others(addend, suffix):
    window = f"lag(COUNT(*) + {addend}) OVER (ORDER BY COUNT(*) FILTER (WHERE cost > 500) DESC) {suffix}"
    sql = f"SELECT lane, {window} AS v FROM events GROUP BY 1 ORDER BY 1"
    row = build_table().answer_from_models(sql).table.to_pylist()[1]
    assert row["v_low"] <= build_table().answer_from_rows(sql).table["v"][1].as_py() <= row["v_high"]


@pytest.mark.parametrize(
    "subquery",
    [
        TOP_LANES.format("2 DESC NULLS LAST"),
        "SELECT lane, COUNT(*) AS a FROM events WHERE weight > 300 GROUP BY 1 HAVING AVG(cost) > 1000",
    ],
)
def test_window_lists_the_rows_that_its_subquery_lists(subquery):
    result = build_table().answer_from_models(f"SELECT lane, a, SUM(a) OVER () FROM ({subquery}) q")
    expected_lanes = build_table().answer_from_models(subquery).table["lane"].to_pylist()
    assert sorted(result.table["lane"].to_pylist()) == sorted(expected_lanes) and result.max_relative_error == np.inf


@pytest.mark.parametrize("state", ["settled", "streaming"])
@pytest.mark.parametrize("output", ["SUM(rate)", "AVG(rate)", "COUNT(DISTINCT lane) FILTER (WHERE cost > weight)"])
def test_points_of_a_whole_text_column(state, output):
    sql = f"SELECT {output} AS v FROM events LEFT JOIN rates USING (status)"
    build_table(state).assert_each_cell_covers(sql)


def test_top_groups_of_a_case_with_an_extreme_of_an_expression():
    sql = "SELECT cost > 500, COUNT(*), MAX(weight - cost) FROM events GROUP BY 1 ORDER BY 2 DESC LIMIT 9"
    build_table().assert_each_cell_covers(sql)


def test_key_that_an_estimated_scalar_subquery_decides_is_constant():
    key = "(SELECT COUNT(*) FROM events WHERE cost > 500 AND weight > 90)"
    build_table().assert_exact_answer(f"SELECT COUNT(*) FROM events GROUP BY {key} > 2")
    assert_needs_exact(build_table(), f"SELECT COUNT(*) FROM events GROUP BY {key}")


def build_invoices(seed, large_row_count):
    """One more customer has `large_row_count` invoices, which make it the second largest."""
    random = np.random.default_rng(seed)
    customers, amounts = 10 * draw_zipf(random, 20_000, 400_000), random.lognormal(5.5, 0.7, 400_000)
    customers = random.permutation(200_000)[customers]
    large_rows = random.choice(400_000, large_row_count)
    customers[large_rows], amounts[large_rows] = 100_001, 160_000
    return LocalTable.build_in_state("settled", *infer_table({"customer": customers, "amount": pa.array(amounts)}))


def test_top_identifiers_allow_for_a_leader_that_the_sample_missed():
    sql = "SELECT customer, SUM(amount) AS v FROM events GROUP BY 1 ORDER BY 2 DESC LIMIT 5"
    for seed in range(8):
        table = build_invoices(seed, 18)
        assert 100_001 in table.answer_from_rows(sql).table["customer"].to_pylist()
        try:
            result = table.answer_from_models(sql)
        except DraftmarkError as error:
            assert error.code is ErrorCode.NEEDS_EXACT
            continue
        if 100_001 not in result.table["customer"].to_pylist():
            assert result.max_relative_error > 0.2
            assert_needs_exact(table, f"SELECT SUM(v) FROM ({sql}) q")
    assert build_invoices(0, 0).answer_from_models(sql).max_relative_error < 0.05


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT power(SUM(cost) - 0.9 * SUM(cost) FILTER (WHERE weight > 110), 0.5) FROM events WHERE weight > 100",
        "SELECT SUM(cost) FROM events WHERE weight > 100 AND lane IN "
        f"(SELECT lane {BY_LANE} HAVING lane IN ('1', '2', '3') AND AVG(cost) > 800)",
    ],
)
def test_result_without_a_certain_claim_needs_no_proof(sql):
    build_table().assert_each_cell_covers(sql)


@cache
def build_span_table(state):
    random = np.random.default_rng(1)
    started = 1.8e12 + random.random(ROW_COUNT).round(2)
    billed = random.integers(1, 5000, ROW_COUNT) / 100 + random.integers(1, 5000, ROW_COUNT) / 100
    columns = {
        "lane": random.integers(0, 4, ROW_COUNT),
        "started": started,
        "ended": started + random.integers(0, 60, ROW_COUNT) / 100,
        "billed": billed,
        "paid": billed.round(2),
    }
    return LocalTable.build_in_state(state, *infer_table(columns, "lane"))


@pytest.mark.parametrize("state", ["settled", "points"])
@pytest.mark.parametrize(
    "aggregate",
    [
        "SUM(ended - started)",
        "AVG(ended - started)",
        "AVG(started - 1.8e12)",
        "SUM(abs(started - 1800000000000.4))",
        "AVG(ended::numeric - started::numeric)",
        "AVG(started::numeric - 1800000000000)",
        "SUM(billed - paid)",
    ],
)
def test_float_totals_that_cancel_have_the_width_of_their_rounding(state, aggregate):
    table, sql = build_span_table(state), f"SELECT lane, {aggregate} FROM events GROUP BY lane"
    assert all(cell.low < cell.high for cell in table.list_cells(sql))
    table.assert_each_cell_covers(sql)


def test_float_totals_that_do_not_cancel_stay_exact():
    answer = build_span_table("settled").answer_from_models("SELECT SUM(2 * billed - paid), AVG(paid - 9) FROM events")
    assert answer.max_relative_error == 0


def test_scan_subtracts_the_numeric_casts_of_floats_in_each_row():
    table, sql = build_span_table("points"), "SELECT AVG(ended::numeric - started::numeric) AS a FROM events"
    expected = (table.rows["ended"].to_numpy() - table.rows["started"].to_numpy()).mean()
    assert table.answer_from_rows(sql).table["a"][0].as_py() == pytest.approx(expected, rel=1e-4)


@pytest.mark.parametrize("condition", ["billed + 50 <> paid + 50", "billed + paid = paid + paid", "billed - paid > 0"])
def test_comparison_of_columns_includes_their_rounding(condition):
    table, sql = build_span_table("settled"), f"SELECT COUNT(*) AS a FROM events WHERE {condition}"
    table.assert_each_cell_covers(sql)
    assert not condition.endswith("> 0") or table.list_cells(sql)[0].relative_half_width < 0.04


def test_extreme_ignores_a_float_total_that_cancels_unless_it_may_be_the_extreme():
    random = np.random.default_rng(1)
    lanes, billed = random.integers(0, 4, ROW_COUNT), random.random(ROW_COUNT)
    columns = {"lane": lanes, "billed": billed, "paid": billed * (1 - lanes / 10)}
    table = LocalTable.build_in_state("settled", *infer_table(columns, "lane"))
    source = "(SELECT SUM(billed - paid) AS debt FROM events GROUP BY lane) AS debts"
    (row,) = table.answer_from_models(f"SELECT MAX(debt), MIN(-debt) FROM {source}").table.to_pylist()
    expected = 0.3 * billed[lanes == 3].sum()
    assert list(row.values()) == pytest.approx([expected] * 3 + [-expected] * 3)
    with pytest.raises(DraftmarkError, match="several estimates"):
        table.answer_from_models(f"SELECT MIN(debt) FROM {source}")
