"""A measure that steps at a filter's bound, and a lane that runs at one hour of the day."""

import numpy as np
import pytest

from tests.model.event_tables import build_events
from tests.model.model_helpers import HOUR_US, START_US, convert_times, draw_zipf

ROW_COUNT = 1_000_000


@pytest.mark.parametrize("state", ["settled", "many_hosts"])
def test_average_of_a_weight_class_with_its_own_tariff(state):
    random = np.random.default_rng(1)
    carriers = draw_zipf(random, 50, ROW_COUNT)
    weights = np.where(carriers % 5 == 3, 24_000, random.lognormal(6, 1.2, ROW_COUNT))
    costs = random.uniform(40, 340, ROW_COUNT) * np.array([1, 2, 5, 9])[np.searchsorted([100, 1000, 5000], weights)]
    table = build_events(state, {"carrier": carriers, "weight": weights, "cost": costs}, ["carrier"])
    sql = "SELECT AVG(cost), carrier FROM events WHERE weight {} GROUP BY 2"
    table.assert_coverage(sql.format("<= 100"), sql.format("> 5000"))


def test_hourly_counts_of_a_lane_that_runs_once_a_day():
    random = np.random.default_rng(1)
    lanes = draw_zipf(random, 4000, ROW_COUNT)
    hours = random.integers(0, 56, ROW_COUNT) * 24 + np.where(
        lanes % 3, random.integers(0, 24, ROW_COUNT), lanes * 7 % 24
    )
    times = START_US + hours * HOUR_US + random.integers(0, HOUR_US, ROW_COUNT)
    table = build_events("settled", {"ts": convert_times(times), "lane": lanes}, ["lane"])
    sql = "SELECT COUNT(*), date_trunc('hour', ts) FROM events WHERE lane = {} GROUP BY 2"
    table.assert_coverage(*map(sql.format, range(9, 90, 3)))
