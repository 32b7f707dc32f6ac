"""Intervals cover if a few keys hold all the rows that pass a filter, or all the values of a measure."""

from functools import cache

import numpy as np
import pyarrow as pa
import pytest

from draftmark.sql.aggregation import Aggregation, ColumnKey, Measure, RangeCondition, TextCondition, TimeFieldKey
from tests.model.local_table import LocalTable
from tests.model.model_helpers import HOUR_US, START_US, draw_zipf, encode_text, infer_table

ROW_COUNT = 1_500_000


def train_table(columns, host_count):
    return LocalTable.train(*infer_table(columns, "lane", "carrier"), host_count)


@cache
def build_charter_table(host_count):
    """30 of 6,000 lanes, with 30 to 120 rows each, are charters."""
    random = np.random.default_rng(1)
    lanes = draw_zipf(random, 6000, ROW_COUNT)
    is_charter = (lanes >= 1500) & (lanes % 150 == 0)
    modes = np.where(is_charter & (random.random(ROW_COUNT) < 0.9), 3, random.integers(0, 3, ROW_COUNT))
    columns = {
        "lane": encode_text(lanes),
        "carrier": encode_text(draw_zipf(random, 40, ROW_COUNT)),
        "mode": encode_text(modes),
        "cost": np.where(is_charter, 60_000, 200) * random.lognormal(0, 0.3, ROW_COUNT),
        "weight": random.lognormal(4, 0.8, ROW_COUNT),
        "volume": pa.array(random.random(ROW_COUNT), mask=is_charter | (random.random(ROW_COUNT) < 0.05)),
    }
    return train_table(columns, host_count)


@pytest.mark.parametrize("host_count", [1, 36])
@pytest.mark.parametrize(
    "predicate", [TextCondition("mode", "in", ("3",)), RangeCondition("cost", ((1e4, None),))], ids=["text", "range"]
)
def test_rare_lanes_that_hold_all_passing_rows_are_covered(predicate, host_count):
    aggregation = Aggregation(predicate, (ColumnKey("lane"),), (Measure("count", None), Measure("sum", "weight")))
    assert build_charter_table(host_count).list_misses(aggregation)[1] == 60
    build_charter_table(host_count).assert_miss_share(aggregation)


@pytest.mark.parametrize("host_count", [1, 36])
def test_rare_lanes_with_only_nulls_are_covered_among_lanes_with_few(host_count):
    sql = "SELECT lane, COUNT(*) FROM events WHERE volume IS NULL GROUP BY 1"
    build_charter_table(host_count).assert_each_cell_covers(
        sql, is_selected=lambda key: int(key[0]) in range(1500, 6000, 150)
    )


def assert_temperature_covered(random, lanes, columns, predicate):
    others = {f"other_{index}": random.normal(size=3000)[lanes] + random.random(ROW_COUNT) for index in range(12)}
    table = train_table({"lane": encode_text(lanes)} | columns | others, 1)
    measures = tuple(Measure(function, "temperature") for function in ("avg", "sum", "count"))
    aggregation = Aggregation(predicate, (ColumnKey("carrier"),), measures)
    assert table.list_misses(aggregation)[1] > 150
    table.assert_miss_share(aggregation)


def test_values_that_are_clustered_within_a_cut_bin_are_covered():
    """Each lane has one depot and mostly one carrier. 5% of the lanes have nearly all temperatures."""
    random = np.random.default_rng(2)
    lanes = draw_zipf(random, 3000, ROW_COUNT)
    has_value = (random.random(3000) < 0.05)[lanes] | (random.random(ROW_COUNT) < 5e-4)
    columns = {
        "carrier": encode_text((random.integers(0, 60, 3000)[lanes] + random.geometric(0.6, ROW_COUNT)) % 60),
        "status": encode_text(random.integers(0, 2, ROW_COUNT)),
        "depot": random.integers(0, 100, 3000)[lanes],
        "temperature": pa.array(random.normal(np.where(lanes % 2, 4, -20)), mask=~has_value),
    }
    assert_temperature_covered(random, lanes, columns, RangeCondition("depot", ((None, 37),)))


def test_cells_with_far_fewer_values_than_their_marginals_are_covered():
    random = np.random.default_rng(3)
    lanes, carriers, statuses = (random.integers(0, count, ROW_COUNT) for count in (3000, 60, 2))
    has_value = random.random(ROW_COUNT) < np.where((carriers + statuses) % 2, 0.1, 0.002)
    columns = {
        "carrier": encode_text(carriers),
        "status": encode_text(statuses),
        "temperature": pa.array(random.normal(random.choice([4, -20], ROW_COUNT)), mask=~has_value),
    }
    assert_temperature_covered(random, lanes, columns, TextCondition("status", "in", ("0",)))


def test_rare_number_that_holds_the_excess_of_its_bin_is_covered():
    random = np.random.default_rng(4)
    depots, lanes, carriers = (draw_zipf(random, count, ROW_COUNT) for count in (400, 30, 10))
    costs = np.where(depots == 333, 100, 1) * random.lognormal(5, 0.5, ROW_COUNT)
    columns = {"lane": encode_text(lanes), "carrier": encode_text(carriers), "depot": depots, "cost": costs}
    times = pa.array(START_US + random.integers(0, 24 * HOUR_US, ROW_COUNT), pa.timestamp("us"))
    table = train_table(columns | {"ts": times}, 1)
    for ranges in (((None, 333), (334, None)), ((None, 333),), ((None, 334),), ((333, None),), ((334, None),)):
        keys, measures = (TimeFieldKey("ts", "hour"),), (Measure("sum", "cost"),)
        aggregation = Aggregation(RangeCondition("depot", ranges), keys, measures)
        assert table.list_misses(aggregation)[1] == 24
        table.assert_miss_count(aggregation, max_count=2)


@cache
def build_seasonal_table():
    """Each lane has one customer and mostly one carrier, and all its rows in a few hours."""
    random = np.random.default_rng(5)
    lanes = draw_zipf(random, 3000, ROW_COUNT)
    hours = np.where(lanes % 10 == 9, random.uniform(0, 22, 3000)[lanes], 0)
    hours += random.random(ROW_COUNT) * np.where(lanes % 10 == 9, 2, 24)
    times = START_US + (hours * HOUR_US).astype(np.int64)
    columns = {
        "ts": pa.array(times, pa.timestamp("us")),
        "delivered": pa.array(times + random.integers(0, HOUR_US // 4, ROW_COUNT), pa.timestamp("us")),
        "lane": encode_text(lanes),
        "carrier": encode_text((random.integers(0, 200, 3000)[lanes] + random.geometric(0.6, ROW_COUNT)) % 200),
        "customer_id": np.where(random.random(ROW_COUNT) < 0.5, lanes * 7 % 3000, random.integers(0, 3000, ROW_COUNT)),
    }
    return train_table(columns, 1)


@pytest.mark.parametrize("key", ["carrier", "date_trunc('hour', ts)", "date_trunc('hour', delivered)"])
def test_groups_that_hold_the_rows_of_one_identifier_are_covered(key):
    sql = "SELECT {}, COUNT(*) FROM events WHERE customer_id = {} GROUP BY 1"
    build_seasonal_table().assert_miss_count(
        *(sql.format(key, lane * 7 % 3000) for lane in range(59, 400, 10)), max_count=1
    )


@pytest.mark.parametrize("host_count", [1, 36])
def test_sums_of_a_mostly_null_measure_cover_the_rounding_of_reports(host_count):
    random = np.random.default_rng(6)
    columns = {
        "lane": encode_text(draw_zipf(random, 30, ROW_COUNT)),
        "carrier": encode_text(draw_zipf(random, 40, ROW_COUNT)),
        "pieces": random.geometric(0.3, ROW_COUNT),
        "fee": pa.array(random.choice([45.0, 50.0, 55.0], ROW_COUNT), mask=random.random(ROW_COUNT) > 0.02),
    }
    measures = Measure("sum", "fee"), Measure("avg", "fee")
    aggregation = Aggregation(RangeCondition("pieces", ((None, 5),)), (ColumnKey("carrier"),), measures)
    table = train_table(columns, host_count)
    assert table.list_misses(aggregation)[1] == 80
    table.assert_miss_share(aggregation)
