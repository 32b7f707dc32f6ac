"""A threshold at which values cluster moves in time, and one fleet is slow for a day."""

import numpy as np

from tests.model.event_tables import build_events
from tests.model.model_helpers import HOUR_US, convert_times, draw_zipf, encode_text

ROW_COUNT = 2_000_000
START_US = 1_798_761_600_000_000  # 2027-01-01


def draw_deliveries(random):
    """Return the common columns, with eight unrelated measures, and each row's day and fleet."""
    days, stores = np.sort(random.uniform(0, 60, ROW_COUNT)), draw_zipf(random, 200, ROW_COUNT, 0.85)
    fleets = (stores + draw_zipf(random, 3, ROW_COUNT)) % 12
    times = START_US + (days * 24 * HOUR_US).astype(np.int64)
    columns = {"ts": convert_times(times), "store": encode_text(stores), "fleet": encode_text(fleets)}
    return columns | {f"other_{index}": random.lognormal(0, 1, ROW_COUNT) for index in range(8)}, days, fleets


def test_counts_at_a_moving_threshold_are_covered():
    """Half of the baskets within 8 of the threshold are raised past it. On day 30, it moves from 50 to 60."""
    columns, days, _ = draw_deliveries(random := np.random.default_rng(1))
    baskets, thresholds = random.lognormal(3.7, 0.8, ROW_COUNT), np.where(days < 30, 50, 60)
    is_raised = (baskets > thresholds - 8) & (baskets < thresholds) & (random.random(ROW_COUNT) < 0.5)
    columns["basket"] = np.where(is_raised, thresholds + random.exponential(2, ROW_COUNT), baskets).round(2)
    sources = [
        f"FROM events WHERE ts >= '2027-{month}-08' AND ts < '2027-{month}-22' AND basket >= {threshold}"
        for month, threshold in (("01", 50), ("02", 60))
    ]
    build_events("settled", columns, ["store", "fleet"]).assert_each_cell_covers(
        *(f"SELECT COUNT(*) {source}" for source in sources),
        *(f"SELECT fleet, COUNT(*) {source} GROUP BY 1" for source in sources),
    )


def test_averages_by_store_during_the_incident_of_one_fleet_are_covered():
    columns, days, fleets = draw_deliveries(random := np.random.default_rng(2))
    columns["minutes"] = random.lognormal(3.2, 0.4, ROW_COUNT) * np.where((fleets == 3) & (days // 1 == 33), 2.5, 1)
    build_events("settled", columns, ["store", "fleet"]).assert_coverage(
        "SELECT store, AVG(minutes) FROM events WHERE ts::date = '2027-02-03' AND fleet = '3' GROUP BY 1"
    )
