"""Sums cover if a filter excludes a rare integer with large values, which shares its bins with other integers."""

from functools import cache

import numpy as np
import pyarrow as pa
import pytest

from draftmark.sql.aggregation import Aggregation, ColumnKey, Measure, RangeCondition, TimeFieldKey
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.planning.planner import plan_select
from tests.model.error_scenarios import SCENARIOS, ScenarioTable
from tests.model.model_helpers import HOUR_US, START_US, draw_zipf, encode_text, list_groups
from tests.model.redraws import MISS_RATE
from tests.model.test_concentrated_rows import ROW_COUNT, train_table

HOUR_KEY = TimeFieldKey("ts", "hour")
EXCLUSIONS = [((None, 333), (334, None)), ((None, 333),)]


@cache
def build_table(other_depots, factor, is_concentrated=False):
    """Depot 333 and `other_depots` cost `factor` times the rest. 333 may have only one carrier and one hour."""
    random = np.random.default_rng(4)
    depots, lanes, carriers = (draw_zipf(random, count, ROW_COUNT) for count in (400, 2000, 40))
    costs = np.where(np.isin(depots, [333, *other_depots]), factor, 1) * random.lognormal(5, 0.5, ROW_COUNT)
    hours, is_moved = random.uniform(0, 24, ROW_COUNT), (depots == 333) & is_concentrated
    times = START_US + (np.where(is_moved, 5 + hours / 24, hours) * HOUR_US).astype(np.int64)
    columns = {"lane": encode_text(lanes), "carrier": encode_text(np.where(is_moved, 7, carriers)), "depot": depots}
    return train_table(columns | {"cost": costs, "ts": pa.array(times, pa.timestamp("us"))}, 1)


def create_sum(ranges, key):
    return Aggregation(RangeCondition("depot", ranges), (key,), (Measure("sum", "cost"),))


@pytest.mark.parametrize("other_depots, factor", [((325,), 8), (range(5, 400, 16), 100)], ids=["neighbor", "all_bins"])
def test_excluded_number_is_covered_beside_other_expensive_numbers(other_depots, factor):
    for ranges in EXCLUSIONS:
        for key in (HOUR_KEY, ColumnKey("carrier"), ColumnKey("lane")):
            table, aggregation = build_table(other_depots, factor), create_sum(ranges, key)
            _, cell_count = table.list_misses(aggregation)
            assert cell_count >= 24
            table.assert_miss_count(aggregation, max_count=1 + 0.005 * cell_count)


@pytest.mark.parametrize("key, value", [(ColumnKey("carrier"), "7"), (HOUR_KEY, (START_US // HOUR_US + 5) % 24)])
def test_group_that_holds_all_rows_of_the_excluded_number_is_covered(key, value):
    for ranges in EXCLUSIONS:
        table, aggregation = build_table((), 8, is_concentrated=True), create_sum(ranges, key)
        assert table.list_misses(aggregation)[1] >= 24
        table.assert_miss_count(aggregation, max_count=MISS_RATE, is_selected=(value,).__eq__)


def test_key_that_holds_all_rows_of_an_excluded_double_is_covered():
    table = ScenarioTable(np.random.default_rng(1))
    SCENARIOS["bin_excess"](table)
    table.x = table.x.astype(np.float64)
    sql = "SELECT account, SUM(value) FROM events WHERE x <> 175 GROUP BY 1"
    table.train().assert_each_cell_covers(sql, is_selected=(3,).__eq__)


@pytest.mark.parametrize("aggregate", ["COUNT(*)", "SUM(cost)"])
def test_excluded_double_does_not_widen_a_total_of_many_small_keys(aggregate):
    random = np.random.default_rng(1)
    lanes, prices = draw_zipf(random, 20_000, ROW_COUNT), random.integers(1, 5000, ROW_COUNT) / 100
    times = pa.array(START_US + random.integers(0, 24 * HOUR_US, ROW_COUNT), pa.timestamp("us"))
    columns = {"lane": lanes, "carrier": lanes % 7, "price": prices, "cost": random.lognormal(5, 0.5, ROW_COUNT)}
    model_set = train_table(columns | {"ts": times}, 1).model_set
    widths = []
    for condition in ("price <> 12.5", "price NOT BETWEEN 12.495 AND 12.505"):
        sql = f"SELECT {aggregate} FROM events WHERE {condition} AND lane BETWEEN 300 AND 3000"
        (aggregation,) = plan_select(parse_statement(sql), model_set.schema, 0, "UTC").aggregations
        ((_, low, high),) = list_groups(model_set.estimate_groups(aggregation, 0.95))[()]
        widths.append(high - low)
    assert widths[0] < 2 * widths[1]
