"""A filter that separates the rare values of one bin, whose sums differ."""

from functools import cache

import numpy as np
import pyarrow as pa
import pytest

from tests.model.local_table import LocalTable
from tests.model.model_helpers import HOUR_US, START_US, draw_zipf, encode_text, infer_table

ROW_COUNT = 1_500_000


@cache
def build_table():
    """Carrier 250 and customer 200 are rare, and cost 100 times as much as the others."""
    random = np.random.default_rng(1)
    carriers, customers, lanes = (draw_zipf(random, size, ROW_COUNT) for size in (300, 300, 30))
    columns = {
        "ts": pa.array(START_US + random.integers(0, 720 * HOUR_US, ROW_COUNT), pa.timestamp("us")),
        "lane": encode_text(lanes),
        "carrier": encode_text(carriers),
        "customer": encode_text(customers),
        "status": encode_text(random.integers(0, 3, ROW_COUNT)),
        "cost": np.where((carriers == 250) | (customers == 200), 100, 1) * random.lognormal(5, 0.6, ROW_COUNT),
    }
    return LocalTable.build_in_state("settled", *infer_table(columns, "lane", "carrier"))


def assert_sums_cover(table, condition, key):
    table.assert_miss_share(f"SELECT {key}, SUM(cost) FROM events WHERE {condition} GROUP BY 1", max_share=0.1)


@pytest.mark.parametrize("key", ["date_trunc('day', ts)", "lane", "status"])
@pytest.mark.parametrize(
    "condition",
    ["carrier <> '250'", "carrier NOT LIKE '25_'", "customer <> '200'", "carrier <> '250' AND customer <> '200'"],
)
def test_excluded_rare_value_takes_its_own_sum_along(condition, key):
    assert_sums_cover(build_table(), condition, key)


def test_excluded_key_among_thousands_takes_its_own_sum_along():
    random, row_count = np.random.default_rng(1), 600_000
    carriers, lanes = draw_zipf(random, 20_000, row_count, 0.4), draw_zipf(random, 30, row_count)
    columns = {
        "ts": pa.array(START_US + random.integers(0, 720 * HOUR_US, row_count), pa.timestamp("us")),
        "lane": encode_text(lanes),
        "carrier": encode_text(carriers),
        "cost": np.where(carriers == 19_000, 200, 1) * random.lognormal(5, 0.6, row_count),
    }
    schema, rows = infer_table(
        columns | {f"x{index}": random.random(row_count) for index in range(8)}, "lane", "carrier"
    )
    table = LocalTable.train(schema, rows, host_count=40)
    for key in ("date_trunc('day', ts)", "lane"):
        assert_sums_cover(table, "carrier <> '19000'", key)
