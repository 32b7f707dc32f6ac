"""A filter excludes the rare extreme values of the aggregated column, or one small cell holds such a value."""

import numpy as np
import pytest

from tests.model.awkward_tables import convert_hours
from tests.model.local_table import LocalTable
from tests.model.model_helpers import encode_text, infer_table
from tests.model.test_general_sql import assert_covered, measure_narrowest_cell

ROW_COUNT = 2_000_000


def build_lanes(random, costs):
    columns = {
        "ts": convert_hours(random.uniform(0, 28 * 24, ROW_COUNT)),
        "lane": np.minimum(random.zipf(1.4, ROW_COUNT), 60),
        "carrier": encode_text(random.integers(0, 8, ROW_COUNT)),
        "cost": costs,
    }
    columns |= {f"measure_{index}": random.gamma(9, 10, ROW_COUNT) for index in range(6)}
    return LocalTable.build_in_state("settled", *infer_table(columns, "lane", "carrier"))


def draw_placeholders_and_refunds(random):
    costs = np.where(random.random(ROW_COUNT) < 0.0006, 9999, random.lognormal(4, 0.3, ROW_COUNT))
    return np.where(random.random(ROW_COUNT) < 0.002, -20 * costs, costs), "cost BETWEEN 0 AND 1000"


def draw_heavy_tails(random):
    return 30 + 10 * random.standard_t(1.5, ROW_COUNT), "cost BETWEEN -500 AND 500"


def draw_dominant_rows(random):
    return np.where(random.random(ROW_COUNT) < 2e-5, 1e6, random.lognormal(4, 0.3, ROW_COUNT)), "measure_0 < 90"


@pytest.mark.parametrize("draw_costs", [draw_placeholders_and_refunds, draw_heavy_tails, draw_dominant_rows])
def test_totals_by_lane_cover(draw_costs):
    costs, condition = draw_costs(random := np.random.default_rng(2))
    table = build_lanes(random, costs)
    for function in ("SUM", "AVG"):
        source = f"FROM events WHERE {condition}"
        assert_covered(table, f"SELECT {function}(cost), lane {source} GROUP BY 2", 0.05)
        statements = [f"SELECT {function}(cost) {source} AND lane = {lane}" for lane in range(1, 61)]
        table.assert_coverage(*statements)
        assert measure_narrowest_cell(table.list_cells(*statements)) <= 0.05


def test_daily_averages_without_the_timeouts_cover():
    random = np.random.default_rng(3)
    is_timeout = random.random(ROW_COUNT) < 0.0009
    columns = {
        "ts": convert_hours(random.uniform(0, 28 * 24, ROW_COUNT)),
        "code": np.where(is_timeout, 504, random.choice([200, 301, 404], ROW_COUNT, p=[0.9, 0.05, 0.05])),
        "lane": encode_text(random.integers(0, 20, ROW_COUNT)),
        "status": encode_text(is_timeout.astype(int)),
        "latency": np.where(is_timeout, 5000, random.lognormal(3, 0.5, ROW_COUNT)),
    }
    sql = "SELECT AVG(latency), date_trunc('day', ts) FROM events WHERE code < 500 GROUP BY 2"
    assert_covered(LocalTable.build_in_state("settled", *infer_table(columns, "lane")), sql, 0.05)
