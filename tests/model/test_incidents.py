"""Filters that select or exclude the rows of an incident, which only the table's totals locate in time."""

import numpy as np
import pytest

from tests.model.awkward_tables import format_hours, format_query
from tests.model.error_scenarios import ROW_COUNT, ScenarioTable
from tests.model.model_helpers import draw_zipf, encode_text


@pytest.fixture
def table():
    return ScenarioTable(np.random.default_rng(1))


def select_hours(table, first_hour, hour_count):
    return (table.hours >= first_hour) & (table.hours < first_hour + hour_count)


def test_keys_share_the_incident_of_an_excluded_value(table):
    depots = draw_zipf(table.random, 300, ROW_COUNT)
    table.other_columns["depot"], table.budget_bytes = encode_text(depots), 1_000_000
    table.values += 3 * (depots == 12) * select_hours(table, 6, 3)
    table.train().assert_miss_share(format_query("value", "depot <> '12'", format_hours(6, 3), key="account"))


@pytest.mark.parametrize("excess", [50, 20])
def test_one_key_holds_the_incident_of_an_excluded_value(table, excess):
    depots = np.where(table.accounts == 3, draw_zipf(table.random, 300, ROW_COUNT), 0)
    table.other_columns["depot"] = encode_text(np.where(depots, depots, draw_zipf(table.random, 50, ROW_COUNT)))
    table.values += excess * (depots == 70) * select_hours(table, 6, 1)
    table.train().assert_miss_share(format_query("value", "depot <> '70'", "account = 3", format_hours(6, 1)))


@pytest.mark.parametrize("operator", ["=", "<>"])
def test_text_without_keys_may_hold_an_incident(table, operator):
    customers, table.budget_bytes = (20_000 * table.x).astype(np.int64), 400_000
    row = table.hours.searchsorted(17.5)
    table.other_columns["customer"], table.values[row] = encode_text(customers), 150
    table.train().assert_miss_share(
        format_query("value", f"customer {operator} '{customers[row]}'", format_hours(17, 1))
    )


def test_daily_cycle_hides_no_incident(table):
    cities, table.hours = (900 * table.x).astype(np.int64), 10 * table.hours
    table.other_columns["city"], table.values = encode_text(cities), table.values + np.sin(table.hours * np.pi / 12) / 2
    table.values += 30 * (cities == 500) * select_hours(table, 108, 6)
    table.train().assert_miss_share(format_query("value", "city <> '500'", format_hours(108, 6)))


def test_sample_without_the_rows_of_an_incident_does_not_refute_the_totals():
    table = ScenarioTable(np.random.default_rng(2))
    table.budget_bytes, table.values[table.hours.searchsorted(7.1) :][:30] = 200_000, 100
    table.train().assert_miss_share(format_query("value", "x < 0.98", format_hours(7, 0.25)))


def test_incident_of_another_value_does_not_widen_the_answer(table):
    cities, is_selected = (900 * table.x).astype(np.int64), select_hours(table, 6, 3)
    table.other_columns["city"] = encode_text(cities)
    table.values += 30 * (cities == 500) * is_selected
    answer = table.train().answer_from_models(format_query("value", "city <> '3'", format_hours(6, 3))).table
    excess = table.values[is_selected].mean() - table.values[~is_selected].mean()
    assert answer["mean_high"][0].as_py() - answer["mean_low"][0].as_py() < excess
