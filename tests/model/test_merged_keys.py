"""Groups that merge many keys whose time buckets are coarser than the table's."""

from functools import cache

import numpy as np
import pytest

from tests.model.awkward_tables import format_hours, format_query
from tests.model.error_scenarios import ROW_COUNT, ScenarioTable, add_distracting_columns
from tests.model.model_helpers import encode_text

HOUR = "date_trunc('hour', ts)"


@cache
def build_table():
    """City 270 has a large `fee`, so a filter on it uses the cities' keys. Every fourth hour has an incident."""
    table = ScenarioTable(np.random.default_rng(4))
    cities = np.where(table.noise < 0.001, 270, table.random.integers(0, 270, ROW_COUNT))
    table.other_columns = {"city": encode_text(cities), "fee": np.where(cities == 270, 20, 1) * table.y}
    table.values += 110 * (table.y < 0.002) * (table.hours // 1 % 4 == 3)
    table.x, table.budget_bytes = table.x.round(), 4_000_000
    return table.train()


def test_excluded_rare_key_keeps_the_hourly_means_of_the_table():
    table, sql = build_table(), format_query("value", "city <> '270'", key=HOUR) + " ORDER BY 1"
    expected = table.answer_from_rows(sql).table["mean"].to_pylist()
    assert table.answer_from_models(sql).table["mean"].to_pylist() == pytest.approx(expected, rel=0.01)


@pytest.mark.parametrize("condition", ["city <> '270'", "city <> '270' AND x = 1"])
def test_all_keys_but_one_are_covered_by_hour(condition):
    build_table().assert_miss_share(format_query("value", condition, key=HOUR))


def test_list_of_keys_is_covered_during_a_slight_incident():
    table = ScenarioTable(np.random.default_rng(1))
    table.other_columns["city"], table.budget_bytes = encode_text(table.random.integers(0, 270, ROW_COUNT)), 4_000_000
    table.values += 0.04 * (table.hours // 1 % 4 == 3)
    codes = ", ".join(f"'{code}'" for code in range(45))
    table.train().assert_miss_share(
        *(format_query("value", f"city IN ({codes})", format_hours(h, 1)) for h in range(3, 24, 4))
    )


def test_single_keys_are_covered_after_the_price_change_of_a_class():
    table = ScenarioTable(np.random.default_rng(1))
    table.accounts, table.budget_bytes = table.random.integers(0, 50, ROW_COUNT), 400_000
    table.values = (1 + 3 * table.x) * table.random.lognormal(0, 0.1, ROW_COUNT)
    table.values *= np.where((table.x <= 0.37) & (table.hours >= 16), 0.8, 1)
    add_distracting_columns(table)
    conditions = "x > 0.37", format_hours(16, 8)
    table.train().assert_miss_share(format_query("value", *conditions, key="account"))
    table.train().assert_miss_share(*(format_query("value", *conditions, f"account = {key}") for key in range(20)))
