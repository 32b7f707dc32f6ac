"""Keys that are too small for sums of their own: rare lanes on many hosts, and pairs of a lane and a carrier."""

from functools import cache

import numpy as np
import pyarrow as pa
import pytest

from tests.model.awkward_tables import format_hours
from tests.model.local_table import LocalTable
from tests.model.model_helpers import HOUR_US, START_US, draw_zipf, encode_text, infer_table, list_misses
from tests.model.redraws import MISS_RATE, assert_each_cell_covers

ROW_COUNT, MANY_HOST_COUNT, EXPRESS_CARRIER = 400_000, 33, 59


def is_expensive(lane):
    return (lane > 500) & (lane % 100 == 0)


@cache
def generate_table(lane_count):
    """Expensive lanes cost 50 times the others, and the express carrier 20 times. Carrier 0 has no rare lane."""
    random = np.random.default_rng(lane_count)
    lanes = draw_zipf(random, lane_count, ROW_COUNT, 0.8)
    carriers = np.where(lanes < 10, 0, 1 + (lanes + random.geometric(0.25, ROW_COUNT)) % (EXPRESS_CARRIER - 1))
    carriers[(lanes % 50 == 1) & (random.random(ROW_COUNT) < 0.1)] = EXPRESS_CARRIER
    factors = np.where(is_expensive(lanes), 50, 1) * np.where(carriers == EXPRESS_CARRIER, 20, 1)
    costs = random.lognormal(4, 0.3, ROW_COUNT) * factors
    columns = {
        "ts": pa.array(START_US + np.sort(random.integers(0, 240 * HOUR_US, ROW_COUNT)), pa.timestamp("us")),
        "lane": encode_text(lanes),
        "carrier": encode_text(carriers),
        "cost": costs,
        "weight": random.lognormal(3, 1, ROW_COUNT),
        "margin": pa.array(costs * random.normal(lanes % 3 - 1, 0.3), mask=random.random(ROW_COUNT) < lanes % 5 / 4),
        "pieces": random.poisson(1 + lanes % 7),
    }
    return infer_table(columns, "lane", "carrier")


@cache
def train_table(lane_count, host_count):
    schema, rows = generate_table(lane_count)
    return LocalTable.train(schema, rows, host_count)


def assert_expensive_miss_count(table, sql, max_count):
    table.assert_miss_count(sql, max_count=max_count, is_selected=lambda key: is_expensive(int(key[0])))


def test_many_hosts_keep_the_sums_of_the_smallest_lanes():
    table = train_table(60_000, MANY_HOST_COUNT)
    sql = "SELECT lane FROM events WHERE lane > '5' GROUP BY 1 HAVING SUM(cost) > {}"
    listed_lanes = set(table.answer_from_models(sql.format(2000)).table["lane"].to_pylist())
    expected_lanes = table.answer_from_rows(sql.format(2200)).table["lane"].to_pylist()
    assert listed_lanes >= {lane for lane in expected_lanes if is_expensive(int(lane))}
    assert_expensive_miss_count(table, "SELECT lane, SUM(cost) FROM events GROUP BY 1", 10)


@pytest.mark.parametrize("clause", ["HAVING SUM(cost) > 2000", "ORDER BY AVG(cost) DESC LIMIT 5"])
def test_selection_among_very_many_lanes_is_covered(clause):
    """Only the largest lanes have intervals narrow enough for the rounding of their sums to miss."""
    table, sql = train_table(70_000, 1), f"SELECT lane FROM events GROUP BY 1 {clause}"
    table.assert_miss_share(sql, max_share=0.001)
    table.assert_miss_count(sql, max_count=MISS_RATE, is_selected=lambda key: int(key[0]) > 2000)
    assert_expensive_miss_count(table, sql, MISS_RATE)


@pytest.mark.parametrize("host_count", [1, MANY_HOST_COUNT])
@pytest.mark.parametrize(
    "condition",
    [
        "carrier <> '0'",
        "carrier <> '7'",
        "carrier < '3'",
        "carrier <> '0' AND weight > 20",
        "carrier <> '0' AND cost > 900",
    ],
)
def test_expensive_lanes_are_covered_under_a_filter_on_the_carrier(host_count, condition):
    sql = f"SELECT lane, SUM(cost), AVG(cost) FROM events WHERE {condition} GROUP BY 1"
    assert_expensive_miss_count(train_table(6000, host_count), sql, 5)  # Of up to 108 cells.


def test_lane_with_only_selected_pairs_is_covered():
    sql = "SELECT lane, SUM(pieces) FROM events WHERE carrier <> '0' AND lane IN ('5900', '5800') GROUP BY 1"
    train_table(6000, 1).assert_each_cell_covers(sql)


@pytest.mark.parametrize("operator", ["=", "<>"])
def test_excess_of_an_expensive_carrier_is_not_spread_over_its_lanes(operator):
    sql = f"SELECT lane, SUM(cost) FROM events WHERE carrier {operator} '{EXPRESS_CARRIER}' GROUP BY 1"
    train_table(6000, 1).assert_miss_count(
        sql, max_count=5, is_selected=lambda key: int(key[0]) % 50 == 1
    )  # Of 120 lanes.


@pytest.mark.parametrize("host_count", [1, MANY_HOST_COUNT])
def test_having_excludes_no_small_pair_on_an_imputed_total(host_count):
    sql = "SELECT lane, carrier FROM events WHERE lane > '5' GROUP BY 1, 2 HAVING SUM(cost) > 2000"

    def list_excluded_pairs(draw):
        misses, _ = train_table(6000, host_count).redraw(draw).list_misses(sql)
        return [key for key, _, value, (_, _, high) in misses if high < 2000 < value / 1.02]

    assert_each_cell_covers(list_excluded_pairs)


@pytest.mark.parametrize("state", ["settled", "streaming"])
def test_hard_limits_of_imputed_pairs_hold(state):
    schema, rows = generate_table(6000)
    is_settled = state == "settled"
    table = train_table(6000, MANY_HOST_COUNT) if is_settled else LocalTable.build_in_state(state, schema, rows)
    for keys, condition in [
        ("lane", "carrier <> '7'"),
        ("lane", f"carrier < '2' AND {format_hours(20, 100)}"),
        ("lane", "carrier < '2' AND margin < 0"),
        ("carrier", "lane > '5'"),
        ("lane, carrier", "lane LIKE '59%'"),
        ("lane, date_trunc('month', ts)", "carrier < '2'"),
        ("lane, pieces > 3", "carrier = '7'"),
    ]:
        measures = "SUM(cost), SUM(margin), AVG(margin), COUNT(margin), SUM(pieces)"
        sql = f"SELECT {keys}, {measures} FROM events WHERE {condition} GROUP BY {keys}"
        for aggregation in table.plan_query(sql).aggregations:
            assert not list_misses(table.model_set, rows, aggregation, 1e12)[0], sql


@cache
def train_expensive_pairs(host_count, lane_count=3000, row_count=ROW_COUNT):
    """Each 50th lane has one pair, with carrier 12 or 62, that costs 100 times its other pairs."""
    random = np.random.default_rng(1)
    lanes = draw_zipf(random, lane_count, row_count)
    carriers = (lanes + random.geometric(0.15, row_count)) % 100
    factors = np.where((lanes % 50 == 0) & (lanes > 0) & (carriers == (lanes + 12) % 100), 100, 1)
    costs = random.lognormal(4, 0.4, row_count) * factors
    columns = {"lane": encode_text(lanes), "carrier": encode_text(carriers), "cost": costs}
    schema, rows = infer_table(columns, "lane", "carrier")
    return LocalTable.train(schema, rows, host_count)


def test_one_small_pair_may_hold_the_whole_excess_of_its_lane():
    sql = "SELECT lane, SUM(cost) FROM events WHERE carrier IN ('12', '62') GROUP BY 1"
    train_expensive_pairs(1).assert_miss_count(
        sql, max_count=3, is_selected=lambda key: int(key[0]) % 50 == 0
    )  # Of 59 lanes.


@pytest.mark.parametrize("sizes", [(1,), (MANY_HOST_COUNT,), (1, 6000, 1_500_000)])
def test_rejected_pair_may_hold_the_whole_excess_of_its_lane(sizes):
    sql = "SELECT lane, SUM(cost), AVG(cost) FROM events WHERE carrier NOT IN ({}) GROUP BY 1"
    statements = map(sql.format, ("'12'", "'12', '62'", "'1', '2', '12', '51', '52', '62'"))
    train_expensive_pairs(*sizes).assert_miss_count(*statements, max_count=1)


@pytest.mark.parametrize("value_share", [0.03, 0.2])
def test_small_pairs_of_a_mostly_null_measure_are_covered(value_share):
    random = np.random.default_rng(2)
    lanes = draw_zipf(random, 6000, ROW_COUNT, 0.8)
    carriers = (lanes + random.geometric(0.5, ROW_COUNT)) % 60
    fees = pa.array(random.choice([45.0, 50.0], ROW_COUNT), mask=random.random(ROW_COUNT) > value_share)
    schema, rows = infer_table(
        {"lane": encode_text(lanes), "carrier": encode_text(carriers), "fee": fees}, "lane", "carrier"
    )
    table = LocalTable.train(schema, rows, 1)
    for measure, condition in [
        ("SUM(fee)", "TRUE"),
        ("AVG(fee)", "TRUE"),
        ("COUNT(fee)", "TRUE"),
        ("COUNT(*)", "fee > 0"),
    ]:
        sql = f"SELECT lane, carrier, {measure} FROM events WHERE lane > '5' AND {condition} GROUP BY 1, 2"
        table.assert_miss_share(sql, max_share=0.01)
