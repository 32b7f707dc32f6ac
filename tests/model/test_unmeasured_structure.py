"""Structure that no stored sum measures, and that intervals must therefore allow for."""

import numpy as np
import pytest

from tests.model.awkward_tables import format_hours, format_query
from tests.model.error_scenarios import ROW_COUNT, ScenarioTable, add_distracting_columns
from tests.model.model_helpers import draw_zipf, encode_text


@pytest.fixture
def table():
    return ScenarioTable(np.random.default_rng(1))


def assert_equal_shares(table, values):
    """Each of `values` has about 100 rows."""
    statements = [f"SELECT COUNT(*) FROM events WHERE x = {value}" for value in values]
    trained = table.train()
    trained.assert_coverage(*statements)
    assert np.mean([abs(cell.estimate / (ROW_COUNT / 3000) - 1) for cell in trained.list_cells(*statements)]) < 0.35


def test_integers_that_share_a_fine_bin_get_equal_shares(table):
    table.x = (3000 * table.x).astype(np.int64)
    assert_equal_shares(table, range(900, 950))


def test_sample_with_exact_values_refutes_the_share_of_a_cut_fine_bin(table):
    table.x = (1500 * table.x).astype(np.int64)
    values = range(100, 1500, 100)
    table.y, table.budget_bytes = 1.0 * ((table.y < 0.02) | np.isin(table.x, values)), 2_000_000
    add_distracting_columns(table)
    table.train().assert_miss_share(*[f"SELECT COUNT(*) FROM events WHERE x = {value} AND y = 1" for value in values])


def test_sample_refutes_the_variance_of_the_marginals(table):
    table.x, table.y, table.accounts = table.x.round(), table.y.round(), table.accounts // 2
    is_varied = (table.accounts < 3) & (table.x == table.y) & (table.hours // 3 % 2 == 0)
    table.values = np.where(is_varied, table.random.normal(0, 5, ROW_COUNT), table.random.normal(0, 0.01, ROW_COUNT))
    add_distracting_columns(table)
    condition, ranges = "account < 3 AND x = 1 AND y = 1", [format_hours(h, 1) for h in range(24) if h // 3 % 2 == 0]
    table.train().assert_miss_share(
        *[format_query("value", condition, time_range, key="account") for time_range in ranges]
    )


def test_single_value_drifts_further_than_its_bin(table):
    codes = draw_zipf(table.random, 400, ROW_COUNT // 30, 0.3)
    table.other_columns["customer_id"], table.budget_bytes = codes.repeat(30), 2_000_000
    table.hours = (24 * table.random.random(len(codes)).repeat(30) + 4 * table.noise) % 24
    template = f"SELECT COUNT(*) FROM events WHERE customer_id = {{}} AND {format_hours(0, 15)}"
    table.train().assert_miss_share(*map(template.format, range(60)))


def test_small_neighboring_bucket_hides_no_trend(table):
    is_moved = (table.hours >= 12) & (table.hours < 23) & (table.noise > 0.0002)
    table.hours = np.where(is_moved, 12 * table.y, table.hours)
    table.values = table.random.normal((table.hours - 22).clip(0), 5)
    table.budget_bytes = 60_000
    table.train().assert_miss_share(*(format_query("value", format_hours(first, 0.5)) for first in (23, 23.5)))


def test_interaction_of_keys_whose_bins_have_no_sums_is_covered(table):
    table.accounts, table.budget_bytes = table.accounts // 2, 120_000
    table.x, signs = table.x.round(), np.isin(table.accounts, (3, 7)) * (table.accounts - 5) / 2
    table.y = 1.0 * (table.y < 0.5 + 0.04 * signs * (2 * table.x - 1))
    add_distracting_columns(table)
    template = "SELECT account, COUNT(*) FROM events WHERE x = {} AND y = {} GROUP BY 1"
    table.train().assert_miss_share(*[template.format(*pattern) for pattern in np.ndindex(2, 2)])


def test_groups_from_the_sample_allow_for_rare_large_values(table):
    table.values *= np.where(table.noise < 0.0005, 90, 1)
    table.other_columns["customer_id"] = (20_000 * table.x).astype(np.int64)
    table.accounts, codes = (20 * table.y).astype(np.int64), ", ".join(map(str, range(0, 20_000, 3)))
    table.train().assert_miss_share(format_query("value", f"customer_id IN ({codes})", key="account"))


def test_price_change_of_a_class_is_covered_at_its_limit(table):
    table.values, table.budget_bytes = table.values / 4 + 1 + 0.3 * (table.hours >= 12) * (table.x > 0.37), 150_000
    table.train().assert_miss_share(*table.format_periods("x <= 0.37", 3, None))


def test_price_rise_within_a_bucket_is_covered(table):
    table.x, table.budget_bytes, factors = table.x.round(), 200_000, 1 + 0.1 * (table.hours >= 13.5)
    table.values = np.exp(table.x * 4 * table.y) * table.random.lognormal(0, 0.1, ROW_COUNT) * factors
    table.train().assert_miss_share(format_query("value", "x = 0", format_hours(13.5, 10.5), key="account"))


@pytest.mark.parametrize(("hour_count", "excess"), [(3, 4), (0.25, 12)])
def test_excluded_value_takes_its_incident_along(table, hour_count, excess):
    depots, table.budget_bytes = draw_zipf(table.random, 300, ROW_COUNT), 300_000
    table.other_columns["depot"] = encode_text(depots)
    table.values += excess * (depots == 60) * (table.hours >= 7) * (table.hours < 7 + hour_count)
    table.train().assert_miss_share(format_query("value", "depot <> '60'", format_hours(7, hour_count)))


def test_table_has_totals_in_time_with_any_budget(table):
    table.values, table.budget_bytes = table.random.normal(0.3 * (table.hours // 4 == 1), 4), 30_000
    add_distracting_columns(table)
    trained, sql = table.train(), f"SELECT AVG(value) FROM events WHERE {format_hours(4, 4)}"
    assert trained.answer_from_models(sql).table[0][0].as_py() == pytest.approx(0.3, abs=0.06)


def test_small_cell_whose_rows_mostly_fail_a_rarely_failing_filter_is_covered(table):
    table.accounts, table.budget_bytes = table.accounts % 10, 150_000
    table.y = encode_text(table.y < np.where(table.x > 0.98, 0.4, 0.05 * (table.accounts > 0) + 0.002))
    add_distracting_columns(table)
    table.train().assert_miss_share("SELECT COUNT(*) FROM events WHERE account = 0 AND y = '1' AND x < 0.98")


def test_excluded_text_among_equally_rare_ones_takes_its_incident_along(table):
    cities, table.budget_bytes = (3000 * table.x).astype(np.int64), 400_000
    table.other_columns["city"] = encode_text(cities)
    table.values += 30 * (cities == 500) * (table.hours // 1 == 17)
    table.train().assert_miss_share(format_query("value", "city <> '500'", format_hours(17, 1)))


def test_numbers_of_one_bin_that_replace_each_other_are_covered(table):
    table.x = np.where(table.noise < 0.01, 30 + (table.hours < 12), np.floor(100 * table.x))
    table.budget_bytes = 300_000
    table.train().assert_miss_share(
        *[sql for value in (30, 31) for sql in table.format_periods(f"x = {value}", 6, None)]
    )


def test_excluded_number_that_its_neighbor_replaces_is_covered(table):
    table.x = np.where(table.noise < 0.004, 300 + (table.hours < 12), 1000 * table.x).astype(np.int64)
    table.train().assert_miss_share(
        *[sql for value in (300, 301) for sql in table.format_periods(f"x <> {value}", 3, None)]
    )


def test_repeated_doubles_that_share_a_fine_bin_get_equal_shares(table):
    table.x = np.floor(3000 * table.x) / 4
    assert_equal_shares(table, np.arange(900, 950) / 4)
