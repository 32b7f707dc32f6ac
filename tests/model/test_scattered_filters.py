"""Filters whose rows are not like the rest of their bins: second timestamps, lists of keys and periodic times."""

from functools import lru_cache

import numpy as np
import pyarrow as pa
import pytest

from tests.model.error_scenarios import ScenarioTable, convert_hours, format_hours
from tests.model.event_tables import build_events
from tests.model.local_table import assert_cells_cover
from tests.model.model_helpers import HOUR_US, convert_times, draw_zipf, encode_text

ROW_COUNT = 600_000
DAY_US = 24 * HOUR_US
FIRST_DAY = 20_736  # 2026-10-10
AGGREGATES = ("COUNT(*)", "SUM(cost)", "AVG(cost)")
in_windows = pytest.mark.parametrize("state", ["settled", "streaming"])


@lru_cache(2)
def build_deliveries(state, seed=1):
    """Statuses 2 and 3 and carrier 30 have no delivery time. Status 1, with the claims, and carrier 20 are slow."""
    random = np.random.default_rng(seed)
    carriers = draw_zipf(random, 60, ROW_COUNT, 1.6)
    statuses = random.choice(4, ROW_COUNT, p=[0.99, 0.003, 0.005, 0.002])
    times = FIRST_DAY * DAY_US + np.sort(random.integers(0, 60 * DAY_US, ROW_COUNT))
    lags = random.gamma(6, 4 * HOUR_US, ROW_COUNT) * np.where((statuses == 1) | (carriers == 20), 15, 1)
    is_undelivered = (statuses > 1) | (carriers == 30)
    columns = {
        "ts": convert_times(times),
        "carrier": carriers,
        "status": encode_text(statuses),
        "delivered": pa.array(times + lags.astype(np.int64), pa.timestamp("us"), mask=is_undelivered),
        "claim": (statuses % 2) * random.lognormal(6.5, 0.7, ROW_COUNT),
        "cost": random.lognormal(6, 0.5, ROW_COUNT),
    }
    return build_events(state, columns, ["carrier"])


@in_windows
def test_nulls_of_a_second_timestamp_follow_rare_values(state):
    table = build_deliveries(state)
    table.assert_coverage("SELECT SUM(claim) FROM events WHERE delivered IS NOT NULL")
    for key in ("status", "carrier"):
        table.assert_coverage(
            f"SELECT COUNT(delivered), {key} FROM events GROUP BY 2",
            f"SELECT COUNT(delivered), {key} FROM events WHERE ts < '2026-11-03' GROUP BY 2",
            f"SELECT SUM(cost), {key} FROM events WHERE delivered IS NULL GROUP BY 2",
        )


@in_windows
@pytest.mark.parametrize(
    "condition",
    [
        "delivered < '2026-11-01'",
        "delivered >= '2026-11-01' AND delivered < '2026-12-01'",
        "delivered >= '2026-11-10 07:13' AND ts < '2026-11-12'",
        "ts < '2026-11-17' AND delivered > '2026-11-22'",
        "extract(dow from delivered) = 2",
    ],
)
def test_ranges_of_a_second_timestamp_follow_rare_values(state, condition):
    table = build_deliveries(state)
    table.assert_coverage(
        f"SELECT SUM(claim) FROM events WHERE {condition}",
        f"SELECT SUM(claim), date_trunc('week', delivered) FROM events WHERE {condition} GROUP BY 2",
        *(
            f"SELECT {aggregate}, {key} FROM events WHERE {condition} GROUP BY 2"
            for aggregate in AGGREGATES
            for key in ("status", "carrier")
        ),
    )


def test_lags_that_grow_with_the_key_are_covered():
    scenario = ScenarioTable(np.random.default_rng(1))
    scenario.other_columns["done"] = convert_hours(scenario.hours + 2 * scenario.noise + 0.8 * scenario.accounts / 100)
    table = scenario.train()
    ranges = [format_hours(0, count).replace("ts", "done") for count in (3, 4, 5, 6)]
    for aggregate in ("COUNT(*)", "SUM(value)", "AVG(value)"):
        table.assert_coverage(*(f"SELECT {aggregate}, account FROM events WHERE {each} GROUP BY 2" for each in ranges))


def test_second_timestamp_in_a_window_that_is_shorter_than_its_lags():
    random, row_count = np.random.default_rng(1), 75_000
    times = (FIRST_DAY + (np.arange(row_count) >= 60_000)) * DAY_US
    ends = times + random.integers(2 * HOUR_US, 23 * HOUR_US, row_count)
    table = build_events("settled", {"ts": convert_times(times), "delivered": convert_times(ends)})
    statements = (
        "SELECT COUNT(*) FILTER (WHERE ts < '2026-10-11'), delivered::date FROM events GROUP BY 2",
        "SELECT COUNT(*), extract(hour from delivered) FROM events GROUP BY 2",
    )
    table.assert_each_cell_covers(*statements)
    assert max(cell.high / cell.low for cell in table.list_cells(*statements) if cell.high) <= 1.4


def test_days_of_a_second_timestamp_are_narrow():
    table = build_deliveries("settled")
    condition = "delivered >= '2026-11-01' AND delivered < '2026-12-01'"
    cells = table.list_cells(f"SELECT COUNT(*), delivered::date FROM events WHERE {condition} GROUP BY 2")
    cells += table.list_cells(f"SELECT SUM(cost), carrier FROM events WHERE {condition} AND carrier < 3 GROUP BY 2")
    assert max(cell.relative_half_width for cell in cells) < 0.12


@lru_cache(2)
def build_customers(state, key_name, exponent, key_limit, seed=1):
    """Not every integer below `key_limit` is a key. Costs and carriers depend on the key's segment."""
    random = np.random.default_rng(seed)
    keys, segments = random.choice(key_limit, 16_000, replace=False), random.choice(3, 16_000, p=[0.75, 0.2, 0.05])
    customers = draw_zipf(random, len(keys), ROW_COUNT, exponent)
    columns = {
        "ts": convert_times(FIRST_DAY * DAY_US + np.arange(ROW_COUNT) * 10**6),
        "carrier": random.integers(0, 8, ROW_COUNT) + 4 * segments[customers],
        key_name: keys[customers],
        "cost": random.lognormal(6 - segments[customers] / 2, 0.5),
    }
    return build_events(state, columns, ["carrier"], {key_name: keys, "segment": encode_text(segments)})


def list_join_statements(key_name):
    join = f"events JOIN lookup USING ({key_name})"
    for aggregate in AGGREGATES:
        yield f"SELECT {aggregate} FROM {join}"
        yield f"SELECT {aggregate}, segment FROM {join} GROUP BY 2"
        yield f"SELECT {aggregate}, carrier FROM {join} WHERE segment = '1' AND ts < '2026-10-15' GROUP BY 2"
        yield f"SELECT {aggregate}, carrier FROM {join} WHERE segment <> '2' GROUP BY 2"


@in_windows
@pytest.mark.parametrize(
    ("key_name", "exponent", "key_limit"),
    [("customer", 0, 20_000), ("customer", 0.8, 16_000), ("customer_id", 0, 10**9)],
)
def test_join_on_integer_keys_with_gaps_or_skew(state, key_name, exponent, key_limit):
    table = build_customers(state, key_name, exponent, key_limit)
    table.assert_coverage(*list_join_statements(key_name))
    (cell,) = table.list_cells(f"SELECT SUM(cost) FROM events JOIN lookup USING ({key_name})")
    assert cell.relative_half_width < 0.02


def test_join_on_sparse_integer_keys():
    build_customers("settled", "customer", 0, 10**15).assert_each_cell_covers(
        *list_join_statements("customer"),
        "SELECT STDDEV(cost) FROM events JOIN lookup USING (customer) WHERE segment = '2'",
    )


def build_contracts(state, seed):
    random = np.random.default_rng(seed)
    weekdays = random.choice(7, ROW_COUNT, p=[0.001, 0.4, 0.2, 0.2, 0.1, 0.099, 0])
    days = 12_001 + 7 * random.integers(0, 900, ROW_COUNT) + weekdays
    return build_events(state, {"start": convert_times(days * DAY_US), "cost": random.gamma(4 + weekdays, 10)})


@in_windows
def test_weekdays_of_dates_that_span_years(state):
    templates = ["SELECT {}, extract(dow from start) FROM events GROUP BY 2"]
    templates += [f"SELECT {{}} FROM events WHERE extract(dow from start) {test}" for test in ("IN (0, 6)", "> 1")]
    statements = [template.format(aggregate) for template in templates for aggregate in AGGREGATES]
    tables = [build_contracts(state, seed) for seed in range(1, 17)]
    assert_cells_cover(lambda draw: [cell for table in tables for cell in table.redraw(draw).list_cells(*statements)])


def build_daily_cycle(state, day_count, seed):
    """Carriers from 50 on work at night, and costs rise through the day."""
    random = np.random.default_rng(seed)
    carriers = draw_zipf(random, 60, ROW_COUNT, 1.5)
    hours = random.normal(np.where(carriers < 50, 13, 1), 3) % 24
    days = FIRST_DAY - day_count + np.sort(random.integers(0, day_count, ROW_COUNT))
    times = days * DAY_US + (hours * HOUR_US).astype(np.int64)
    columns = {"ts": convert_times(times), "carrier": carriers, "cost": random.lognormal(6 + hours / 100, 0.5)}
    return build_events(state, columns, ["carrier"])


HOUR_CONDITIONS = [
    f"extract(hour from ts) {negation} BETWEEN {first} AND {last}"
    for first, last in ((5, 20), (6, 18), (6, 21), (7, 21), (8, 17), (9, 16), (10, 13), (13, 19))
    for negation in ("", "NOT")
]


@in_windows
def test_hours_of_a_daily_cycle_over_many_days(state):
    tables = [build_daily_cycle(state, day_count, seed=day_count) for day_count in (90, 180, 365, 730, 1800)]
    statements = [f"SELECT {each} FROM events WHERE {test}" for each in AGGREGATES for test in HOUR_CONDITIONS]
    for table in tables:
        table.assert_coverage(*(f"{sql.replace(' FROM', ', carrier FROM', 1)} GROUP BY 2" for sql in statements[::5]))
    statements.append("SELECT COUNT(*), extract(hour from ts) FROM events GROUP BY 2")
    assert_cells_cover(lambda draw: [cell for table in tables for cell in table.redraw(draw).list_cells(*statements)])


@lru_cache(1)
def build_shifts(day_count, seed=1):
    """From 22:00 to 06:00, every fourth carrier has three times its usual share, and costs are 20% higher."""
    random, row_count = np.random.default_rng(seed), 2 * ROW_COUNT
    times = np.sort(random.integers(0, day_count * DAY_US, row_count))
    is_night = (times // HOUR_US + 2) % 24 < 8
    day_carriers, night_carriers = (
        random.choice(12, row_count, p=weights / weights.sum())
        for weights in np.tile([[1, 1, 1, 1], [1, 1, 1, 3]], 3) / np.arange(1, 13)
    )
    columns = {
        "ts": convert_times(FIRST_DAY * DAY_US + times),
        "carrier": np.where(is_night, night_carriers, day_carriers),
        "cost": random.lognormal(3, 0.5, row_count) * (1 + 0.2 * is_night),
    }
    return build_events("settled", columns, ["carrier"])


@pytest.mark.parametrize(("day_count", "aggregate"), [*((30, each) for each in AGGREGATES), (45, "COUNT(*)")])
def test_hours_by_key_where_a_shift_starts_within_the_buckets(day_count, aggregate):
    build_shifts(day_count).assert_coverage(
        *(
            f"SELECT {aggregate}, carrier FROM events WHERE extract(hour from ts) {condition} GROUP BY 2"
            for condition in (">= 22", "= 23", "= 21", "BETWEEN 8 AND 21")
        )
    )


def test_average_of_keys_that_pass_a_filter_more_often_than_the_table():
    """A lane decides the distance, and twelve other columns change in time."""
    random, indices = np.random.default_rng(1), np.arange(ROW_COUNT)
    lanes = draw_zipf(random, 400, ROW_COUNT, 0.5)
    distances = 100 + lanes * 7 % 2000 + random.integers(0, 50, ROW_COUNT)
    columns = {
        "ts": convert_times(FIRST_DAY * DAY_US + indices * 3_000_000),
        "lane": lanes,
        "distance": distances,
        "cost": distances * random.lognormal(0, 0.3, ROW_COUNT),
    }
    for index in range(1, 13):
        columns[f"x{index}"] = np.sin(indices * index / 20_000) + random.normal(0, 0.01, ROW_COUNT)
    table = build_events("settled", columns, ["lane"])
    for aggregate in AGGREGATES[1:]:
        for condition in ("distance > 600", "distance < 1600"):
            table.assert_coverage(
                f"SELECT {aggregate}, lane FROM events WHERE ts > '2026-10-20' AND {condition} GROUP BY 2"
            )


def test_hours_of_a_wide_table_are_covered():
    """With many columns, the table's buckets of sums span several of the quiet hours."""
    random = np.random.default_rng(1)
    hours = random.normal(np.where(random.random(ROW_COUNT) < 0.2, 1, 13), 3) % 24
    days = FIRST_DAY + np.sort(random.integers(0, 21, ROW_COUNT))
    columns = {
        "ts": convert_times(days * DAY_US + (hours * HOUR_US).astype(np.int64)),
        "lane": draw_zipf(random, 400, ROW_COUNT, 1.0),
        "carrier": draw_zipf(random, 30, ROW_COUNT, 1.0),
        "cost": random.lognormal(3, 0.5, ROW_COUNT) * (1 + 0.5 * (hours >= 22)),
    }
    columns |= {f"x{index}": random.random(ROW_COUNT) for index in range(12)}
    table = build_events("settled", columns, ["lane", "carrier"])
    statements = [f"SELECT {aggregate}, extract(hour from ts) FROM events GROUP BY 2" for aggregate in AGGREGATES]
    assert max(cell.relative_half_width for cell in table.list_cells(statements[0])) < 0.15
    table.assert_coverage(*statements)
