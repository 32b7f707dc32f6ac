"""Intervals cover if one key or value fills a cut bin unlike the others."""

import numpy as np
import pyarrow as pa
import pytest

from tests.model.model_helpers import HOUR_US, START_US, draw_zipf, encode_text, list_groups
from tests.model.test_concentrated_rows import ROW_COUNT, train_table


def assert_miss_count(columns, sql, cell_count, max_count):
    table = train_table(columns, 1)
    assert table.list_misses(sql)[1] == cell_count
    table.assert_miss_count(sql, max_count=max_count)


@pytest.mark.parametrize("carrier, share", [(2, 0.02), (25, 0.2)], ids=["finer_bins", "coarse_bins"])
def test_sentinel_of_one_carrier_is_not_spread_over_the_others(carrier, share):
    random = np.random.default_rng(1)
    lanes, carriers = draw_zipf(random, 2000, ROW_COUNT), draw_zipf(random, 60, ROW_COUNT)
    is_sentinel = random.random(ROW_COUNT) < 0.001 + share * (carriers == carrier)
    columns = {
        "lane": encode_text(lanes),
        "carrier": encode_text(carriers),
        "dwell": np.where(is_sentinel, -1, random.gamma(2, 60, ROW_COUNT)).astype(np.int64),
    }
    columns |= {f"other_{index}": random.lognormal(4, 1, ROW_COUNT) for index in range(10)}
    assert_miss_count(
        columns, "SELECT carrier, COUNT(*) FROM events WHERE dwell >= 3 GROUP BY 1", cell_count=60, max_count=3
    )


def test_excluded_text_with_large_and_skewed_values_is_covered_by_hour():
    random = np.random.default_rng(2)
    lanes, carriers, cities = (draw_zipf(random, count, ROW_COUNT, 0.8) for count in (30, 10, 900))
    columns = {
        "ts": pa.array(START_US + random.integers(0, 48 * HOUR_US, ROW_COUNT), pa.timestamp("us")),
        "lane": encode_text(lanes),
        "carrier": encode_text(carriers),
        "city": encode_text(cities),
        "cost": np.where(cities % 100 == 77, 30, 1) * random.lognormal(4, 1.3, ROW_COUNT),
    }
    columns |= {f"other_{index}": random.random(ROW_COUNT) for index in range(6)}
    sql = "SELECT date_trunc('hour', ts), SUM(cost) FROM events WHERE city <> '77' GROUP BY 1"
    assert_miss_count(columns, sql, cell_count=48, max_count=2)


def test_filters_on_independent_columns_stay_narrow_by_hour():
    random = np.random.default_rng(3)
    columns = {
        "ts": pa.array(START_US + random.integers(0, 24 * HOUR_US, ROW_COUNT), pa.timestamp("us")),
        "lane": encode_text(draw_zipf(random, 2000, ROW_COUNT)),
        "carrier": encode_text(draw_zipf(random, 40, ROW_COUNT)),
        "depot": random.integers(0, 400, ROW_COUNT),
        "weight": random.lognormal(4, 1, ROW_COUNT).round(),
    }
    table = train_table(columns, 1)
    for condition, max_width in (("weight BETWEEN 10 AND 70", 0.007), ("depot = 17", 0.75)):
        query = table.plan_query(f"SELECT date_trunc('hour', ts), COUNT(*) FROM events WHERE {condition} GROUP BY 1")
        groups = list_groups(table.model_set.estimate_groups(query.aggregations[0], 0.95))
        assert np.median([(high - low) / (2 * count) for ((count, low, high),) in groups.values()]) < max_width
