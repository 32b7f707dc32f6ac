"""Large or unusual queries."""

from functools import cache

import numpy as np
import pyarrow as pa
import pytest

from draftmark.model.estimation.model_set import ModelSet
from draftmark.sql.aggregation import Aggregation, And, Measure, RangeCondition
from tests.model.local_table import LocalTable
from tests.model.model_helpers import (
    SCHEMA,
    compute_truth,
    convert_times,
    draw_zipf,
    encode_text,
    generate_rows,
)
from tests.model.model_sets import STATE_NAMES, sample_model
from tests.model.redraws import assert_each_cell_covers
from tests.model.test_misleading_inputs import NUMBERS, ROW_COUNT, TIMES, ModelledTable
from tests.model.test_random_schemas import check_estimates


@cache
def build_wide_table(state):
    random = np.random.default_rng(1)
    keys = {name: draw_zipf(random, count, ROW_COUNT) for name, count in (("lane", 400), ("carrier", 30), ("kind", 4))}
    numbers = {f"x{index}": random.gamma(3, 1 + keys["kind"] * (index % 2)) for index in range(18)}
    return ModelledTable.build(state, keys | numbers | {"city": encode_text(draw_zipf(random, 2000, ROW_COUNT))}, *keys)


@pytest.mark.parametrize("state", STATE_NAMES)
@pytest.mark.parametrize(
    "clauses",
    [
        "SUM(x17) FROM events WHERE x16 > 2 GROUP BY city",
        "AVG(x1) FROM events WHERE city LIKE '1%' GROUP BY lane, carrier, kind",
        f"SUM(x1) FROM events WHERE {' AND '.join(f'x{index} > 1' for index in range(12))} GROUP BY lane",
        "AVG(x3) FROM events WHERE carrier < 3 GROUP BY floor(x1 * 100)",
        "SUM(carrier), AVG(kind), MAX(carrier) FROM events WHERE x0 > 1 GROUP BY lane",
        "median(x1), STDDEV(x3), MIN(ts) FROM events WHERE x0 > 1 GROUP BY lane",
    ],
    ids=["many texts", "three group columns", "many filters", "many buckets", "summed group column", "distributions"],
)
def test_wide_table_is_answered(state, clauses):
    table = build_wide_table(state)
    aggregation = table.plan_aggregation(f"SELECT COUNT(*), {clauses}")
    truth = compute_truth(table.schema, table.rows, aggregation)
    check_estimates(aggregation, table.model_set.estimate_groups(aggregation, 0.95), truth, has_only_hard_limits=False)
    table.assert_miss_share(aggregation)


def test_a_few_late_rows_in_deltas_widen_most_groups_little():
    late_us = TIMES[0] - 10**9
    columns = {"ts": convert_times(np.where(NUMBERS % 20_000 == 7, late_us, TIMES)), "site": NUMBERS % 499}
    table = ModelledTable.build("deltas", columns, "site")
    aggregation = table.plan_aggregation(
        f"SELECT COUNT(*) FROM events WHERE ts < '{table.rows['ts'][0]}' GROUP BY site"
    )
    assert_each_cell_covers(lambda draw: [miss[0] for miss in table.redraw(draw).list_misses(aggregation)[0]])
    assert np.median(table.model_set.estimate_groups(aggregation, 0.95).measures[0].high) < 20


def sample_table(table, sample_rate):
    schema, rows = table.schema, table.rows
    return LocalTable.fit(schema, rows, lambda draw: ModelSet(schema, [sample_model(schema, rows, sample_rate, draw)]))


def test_signed_sums_of_combinations_cover():
    random = np.random.default_rng(1)
    keys = {"site": random.integers(0, 200, ROW_COUNT), "kind": random.integers(0, 2, ROW_COUNT)}
    table = ModelledTable.build(
        "deltas", keys | {"x": random.choice([-1, 1], ROW_COUNT) * random.uniform(9, 11, ROW_COUNT)}, *keys
    )
    sample_table(table, 0.5).assert_miss_share("SELECT SUM(x) FROM events GROUP BY site, kind")


def test_zero_sums_cover_beside_a_group_of_large_values():
    random = np.random.default_rng(1)
    keys = {"site": random.integers(0, 500, ROW_COUNT).clip(0, 3), "kind": random.integers(0, 2, ROW_COUNT)}
    table = ModelledTable.build(
        "deltas", keys | {"x": (keys["site"] == 0) * random.uniform(900, 1100, ROW_COUNT)}, *keys
    )
    sample_table(table, 0.05).assert_each_cell_covers("SELECT site, SUM(x) FROM events WHERE kind = 1 GROUP BY site")


def test_filters_on_a_text_with_very_many_values_are_covered():
    table = ModelledTable.build("deltas", {"sku": encode_text(draw_zipf(np.random.default_rng(1), 100_000, ROW_COUNT))})
    conditions = "sku LIKE '56%'", "sku IN ('31', '99999')", "sku >= '5'", "sku LIKE 'x%'"
    table.assert_each_cell_covers(*(f"SELECT COUNT(*) FROM events WHERE {condition}" for condition in conditions))


@pytest.mark.parametrize("has_late_null", [False, True])
def test_count_of_a_column_without_nulls_needs_no_pass_of_its_own(has_late_null):
    rows, late_rows = generate_rows(1, 12_000), generate_rows(2, 1000, first_hour=48)
    weights = pa.array(late_rows["weight"].to_numpy(), mask=np.arange(1000) < has_late_null)
    late_rows = late_rows.set_column(rows.column_names.index("weight"), "weight", weights)
    model_set = ModelSet(SCHEMA, [sample_model(SCHEMA, part, 0.2) for part in (rows, late_rows)])

    def estimate_counts(predicate, *measures):
        groups = model_set.estimate_groups(Aggregation(predicate, (), (Measure("sum", "margin"), *measures)), 0.95)
        return [(each.low[0].as_py(), each.high[0].as_py()) for each in groups.measures[1:]]

    assert estimate_counts(And(), Measure("count", "weight")) == [(13_000 - has_late_null,) * 2]
    estimate_counts(RangeCondition("pieces", ((5, None),)), Measure("count"))
    read_row_count = model_set.diagnostics["read_rows"]
    estimate_counts(RangeCondition("pieces", ((5, None),)), Measure("count", "weight"))
    assert (model_set.diagnostics["read_rows"] > read_row_count) == has_late_null
