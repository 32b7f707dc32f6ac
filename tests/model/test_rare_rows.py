"""Aggregates that are estimated from points, on tables in which a few rows or keys are unlike all sampled ones."""

from functools import cache
from itertools import product

import numpy as np
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from tests.model.event_tables import build_events
from tests.model.local_table import LocalTable, assert_cells_cover
from tests.model.model_helpers import HOUR_US, LAST_DAY_US, START_US, convert_times, encode_text, infer_table
from tests.model.test_misleading_inputs import in_every_state

ROW_COUNT = 500_000
SEEDS = range(1, 4)


def replace_rows(random, values, replacement, row_count):
    values[random.choice(len(values), row_count, replace=False)] = replacement
    return values


def assert_unbounded(table, *statements):
    """The columns' extremes allow a divisor next to 0."""
    for sql in statements:
        with pytest.raises(DraftmarkError, match="do not bound") as error:
            table.answer_from_models(sql)
        assert error.value.code is ErrorCode.NEEDS_EXACT


@in_every_state
def test_outlier_does_not_stand_for_the_other_rows_of_its_group(state):
    random = np.random.default_rng(1)
    factors = replace_rows(random, np.ones(ROW_COUNT, np.int64), 1000, 100)
    columns = {
        "lane": (lanes := random.integers(0, 30_000, ROW_COUNT)),
        "cost": random.uniform(100, 500, ROW_COUNT) * factors,
        "revenue": random.uniform(100, 500, ROW_COUNT),
        "quantity": random.integers(-1, 10, ROW_COUNT) * factors,
    }
    table, outlier_lanes = build_events(state, columns, ["lane"]), set(lanes[factors > 1])

    def assert_outlier_lanes_cover(sql):
        list_cells = cache(lambda draw: table.redraw(draw).list_cells(sql))
        assert_cells_cover(list_cells)
        assert_cells_cover(lambda draw: [cell for cell in list_cells(draw) if cell.key[0] in outlier_lanes])

    for aggregate, condition in (
        ("SUM(revenue * quantity)", "TRUE"),
        ("AVG(revenue * quantity)", "TRUE"),
        ("SUM(cost * quantity)", "revenue > 200"),
        ("AVG(cost * revenue)", "revenue > 200"),
        ("AVG(cost)", "cost > revenue"),
        ("SUM(cost)", "cost > revenue"),
        ("COUNT(*)", "cost > 10 * revenue"),
    ):
        assert_outlier_lanes_cover(f"SELECT {aggregate}, lane FROM events WHERE {condition} GROUP BY 2")


def build_payments(state, key_kind, seed):
    random = np.random.default_rng(seed)
    codes = replace_rows(random, random.choice([0, 1, 3], ROW_COUNT, p=[0.7, 0.2, 0.1]), 2, 5)
    encode = encode_text if key_kind == "text" else np.asarray
    columns = {
        "site": random.integers(0, 4, ROW_COUNT),
        "currency": encode(codes),
        "amount": random.uniform(1, 100, ROW_COUNT),
    }
    rates = {"currency": encode(np.arange(4)), "rate": [1.0, 1.08, 95_000.0, 1.27]}
    return build_events(state, columns, ["currency" if key_kind == "group column" else "site"], rates)


@in_every_state
@pytest.mark.parametrize("key_kind", ["text", "group column", "integer"])
def test_rare_join_key_with_a_large_value(state, key_kind):
    join = "events JOIN lookup USING (currency)"
    for seed in SEEDS:
        table = build_payments(state, key_kind, seed)
        table.assert_each_cell_covers(
            f"SELECT SUM(amount * rate) FROM {join}",
            f"SELECT AVG(amount * rate), site FROM {join} WHERE amount > 10 GROUP BY 2",
            f"SELECT SUM(amount * rate), currency FROM {join} GROUP BY 2",
        )
    (cell,) = table.list_cells(f"SELECT SUM(amount * rate) FROM {join} WHERE rate < 2")
    assert cell.relative_half_width < 0.02


@in_every_state
def test_rare_value_of_a_computed_join_key_or_of_a_case(state):
    for seed in SEEDS:
        random = np.random.default_rng(seed)
        codes = replace_rows(random, random.choice([0, 1, 3], ROW_COUNT), 2, 4)
        days = (20_000 + np.arange(4)) * 24 * HOUR_US
        times = days[codes] + random.integers(0, 24 * HOUR_US, ROW_COUNT)
        columns = {"ts": convert_times(times), "code": codes, "amount": random.uniform(1, 100, ROW_COUNT)}
        rates = {"next_code": np.arange(1, 5), "day": convert_times(days), "rate": [1.0, 1.08, -95_000.0, 1.27]}
        build_events(state, columns, (), rates).assert_each_cell_covers(
            "SELECT SUM(amount * rate) FROM events JOIN lookup ON code + 1 = next_code",
            "SELECT SUM(amount * rate) FROM events JOIN lookup ON date_trunc('day', ts) = day",
            "SELECT SUM(amount * rate) FROM events JOIN lookup ON ts::date = day::date",
            "SELECT SUM(amount * amount * CASE WHEN code = 2 THEN 95000 ELSE 1 END) FROM events",
            "SELECT AVG(amount * amount * CASE WHEN code IN (2, 7) THEN 95000 ELSE 1 END) FROM events",
        )


@in_every_state
def test_average_under_a_comparison_of_mostly_equal_columns(state):
    random = np.random.default_rng(1)
    totals, is_short = random.lognormal(6, 0.8, ROW_COUNT), random.random(ROW_COUNT) < 0.05
    columns = {
        "carrier": random.integers(0, 20, ROW_COUNT),
        "total": totals,
        "paid": np.where(is_short, totals * random.uniform(0.2, 0.9, ROW_COUNT), totals),
        "days": random.poisson(np.where(is_short, 40, 2)),
    }
    build_events(state, columns, ["carrier"]).assert_coverage(
        *(
            f"SELECT {aggregate}, carrier FROM events WHERE paid {operator} total GROUP BY 2"
            for aggregate in ("AVG(days)", "AVG(paid / total)", "SUM(days)")
            for operator in ("<", "<>", "=")
        )
    )


@in_every_state
def test_deviation_allows_for_unsampled_sentinels(state):
    for seed in SEEDS:
        random = np.random.default_rng(seed)
        columns = {
            "site": random.integers(0, 5, ROW_COUNT),
            "axles": replace_rows(random, random.integers(2, 7, ROW_COUNT), 9999, 4),
            "fee": replace_rows(random, np.ones(ROW_COUNT, np.int64), 0, 4),
            "pressure": random.uniform(1010, 1016, ROW_COUNT),
        }
        replace_rows(random, columns["pressure"][-1000:], 0, 4)
        table = build_events(state, columns, ["site", "axles"])
        for name in ("axles", "fee", "pressure"):
            table.assert_each_cell_covers(
                *(f"SELECT STDDEV({name}) FROM events {each}" for each in ("", "WHERE site <> 1"))
            )


def test_deviation_of_groups_that_lie_at_the_edge_of_two_bins():
    random = np.random.default_rng(1)
    codes = random.integers(0, 2000, 3 * ROW_COUNT)
    table = build_events("settled", {"code": codes, "length": 10 * codes + random.normal(0, 1, len(codes))})
    table.assert_coverage("SELECT STDDEV(length), code FROM events GROUP BY 2")


@in_every_state
def test_average_duration_allows_for_unsampled_placeholder_dates(state):
    for seed in SEEDS:
        random = np.random.default_rng(seed)
        times = START_US + np.sort(random.integers(0, 2000 * HOUR_US, ROW_COUNT))
        ends = times + random.gamma(8, 2 * HOUR_US, ROW_COUNT).astype(np.int64)
        columns = {
            "ts": times,
            "delivered": replace_rows(random, ends.copy(), 0, 4),
            "due": replace_rows(random, ends.copy(), LAST_DAY_US, 4),
            "paid": ends,
        }
        table = build_events(state, {name: convert_times(values) for name, values in columns.items()})
        sql = "SELECT AVG(extract(epoch from {} - ts)) FROM events"
        table.assert_each_cell_covers(sql.format("delivered"), sql.format("due"))
        assert table.list_cells(sql.format("paid"))[0].relative_half_width < 0.02


@pytest.mark.parametrize("state", ["settled", "streaming"])
def test_quotient_allows_for_unsampled_small_divisors(state):
    for seed in SEEDS:
        random = np.random.default_rng(seed)
        distances = replace_rows(random, random.uniform(100, 900, ROW_COUNT), 0, 5000)
        columns = {
            "cost": random.uniform(50, 100, ROW_COUNT),
            "distance": replace_rows(random, distances.copy(), 0.001, 4),
            "credit": replace_rows(random, -random.uniform(100, 900, ROW_COUNT), -0.001, 4),
            "weight": distances,
        }
        table = build_events(state, columns)
        table.assert_each_cell_covers(
            "SELECT AVG(cost / nullif(distance, 0)) FROM events",
            "SELECT SUM(cost / distance) FROM events WHERE distance > 0",
            "SELECT AVG(cost / (2 * credit)) FROM events",
        )
        assert table.list_cells("SELECT AVG(cost / nullif(weight, 0)) FROM events")[0].relative_half_width < 0.02


def test_average_allows_for_unsampled_extreme_differences():
    random = np.random.default_rng(1)
    times = START_US + np.sort(random.integers(0, 1400 * HOUR_US, ROW_COUNT))
    durations_s = replace_rows(random, random.integers(50, 70, ROW_COUNT), 20 * 86_400, 4)
    revenues = random.uniform(100, 200, ROW_COUNT)
    columns = {
        "ts": convert_times(times),
        "done": convert_times(times + durations_s * 10**6),
        "revenue": revenues,
        "rebate": revenues - replace_rows(random, 0.9 * revenues, 0.001, 4),
    }
    table = build_events("settled", columns)
    table.assert_each_cell_covers("SELECT AVG(extract(epoch from done - ts)) FROM events")
    assert_unbounded(table, "SELECT AVG(100 / (revenue - rebate)) FROM events")


@pytest.mark.parametrize("state", ["settled", "streaming"])
def test_quotient_allows_for_new_and_for_computed_small_divisors(state):
    random = np.random.default_rng(1)
    distances = replace_rows(random, random.uniform(100, 900, ROW_COUNT), 0, 5000)
    distances[-8000:-4000:1000] = 0.001
    revenues = random.uniform(100, 200, ROW_COUNT)
    rebates = replace_rows(random, 0.9 * revenues, 0.001, 4) - revenues
    columns = {"distance": distances, "revenue": revenues, "rebate": rebates}
    table = build_events(state, columns)
    table.assert_each_cell_covers("SELECT AVG(100 / nullif(distance, 0)) FROM events")
    assert_unbounded(table, "SELECT AVG(100 / (revenue + rebate)) FROM events")


@pytest.mark.parametrize("state", ["settled", "streaming"])
def test_quotient_allows_for_small_differences_only_if_ranges_overlap(state):
    random = np.random.default_rng(1)
    starts = random.integers(0, 10**7, ROW_COUNT)
    ends = starts + replace_rows(random, random.integers(10**6, 2 * 10**6, ROW_COUNT), 1, 4)
    times = START_US + np.sort(random.integers(0, 1400 * HOUR_US, ROW_COUNT))
    columns = {
        "ts": convert_times(times),
        "done": convert_times(times + (ends - starts) * 1000),
        "opened": starts,
        "closed": ends,
        "price": random.uniform(100, 200, ROW_COUNT),
        "fee": random.uniform(0, 20, ROW_COUNT),
    }
    table = build_events(state, columns)
    table.assert_each_cell_covers(
        "SELECT AVG(price / (closed - opened)) FROM events",
        "SELECT SUM(price / nullif(opened - closed, 0)) FROM events",
    )
    assert_unbounded(table, "SELECT AVG(price / extract(epoch from done - ts)) FROM events")
    assert table.list_cells("SELECT AVG(100 / (price - fee)) FROM events")[0].relative_half_width < 0.02


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("distribution", ["lognormal", "exponential"])
def test_point_mass_at_the_bound_of_a_filter(sign, distribution):
    conditions, tables = [f"amount {operator} {sign * 10_000}" for operator in (">", ">=", "<", "<=")], []
    for seed in SEEDS:
        random = np.random.default_rng(seed)
        size = 2 * ROW_COUNT
        amounts = random.lognormal(5, 1, size) if distribution == "lognormal" else random.exponential(800, size)
        tables.append(build_events("settled", {"amount": sign * replace_rows(random, amounts, 10_000, 300)}))
    statements = [
        "SELECT {} FROM events WHERE {}".format(*pair) for pair in product(("COUNT(*)", "SUM(amount)"), conditions)
    ]
    assert_cells_cover(lambda draw: [cell for table in tables for cell in table.redraw(draw).list_cells(*statements)])


def test_time_range_that_ends_among_stray_times():
    random, times = np.random.default_rng(20), START_US + np.arange(2 * ROW_COUNT) * 10**6
    bounds = convert_times(times[-1] + HOUR_US * np.array([-1, 1, 100, 5000, 9000, 20_000, 10**6])).to_pylist()
    replace_rows(random, times, times[-1] + random.integers(0, 9000 * HOUR_US, 800), 800)
    schema, rows = infer_table({"ts": convert_times(replace_rows(random, times, LAST_DAY_US, 1))})
    statements = [
        f"SELECT COUNT(*) FROM events WHERE ts {operator} '{bound}'" for operator, bound in product("<>", bounds)
    ]
    LocalTable.train(schema, rows, budget_bytes=30_000).assert_each_cell_covers(*statements)
