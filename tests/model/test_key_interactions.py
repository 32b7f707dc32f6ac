"""Errors that single keys have: their interactions of filters and their rounding."""

import functools
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pytest

from draftmark.model.estimation.model_set import ModelSet
from tests.model.awkward_tables import convert_hours, format_hours
from tests.model.error_scenarios import ROW_COUNT, ScenarioTable
from tests.model.local_table import LocalTable
from tests.model.model_helpers import encode_text, infer_table
from tests.model.model_sets import train_model
from tests.model.redraws import assert_mean_at_most


def train_windows(table, window_count):
    (schema, rows), size = infer_table(table.columns, "account"), ROW_COUNT // window_count

    def fit_models(draw):
        parts = [rows[start:][:size] for start in range(0, ROW_COUNT, size)]
        return ModelSet(schema, [train_model(schema, part, 1, table.budget_bytes, draw) for part in parts])

    return LocalTable.fit(schema, rows, fit_models)


def format_statement(aggregate, condition):
    return f"SELECT account, {aggregate} FROM events WHERE {condition} GROUP BY account"


def measure_error(table, sql):
    return max(abs(cell.estimate / cell.expected - 1) for cell in table.list_cells(sql))


@functools.cache
def train_opposite_interactions():
    """`kind` depends on `x` and on its being NULL, with opposite signs in two accounts."""
    table = ScenarioTable(np.random.default_rng(1))
    table.accounts, table.budget_bytes, is_null = table.accounts % 2, 300_000, table.noise < 0.2
    effects = (2 * table.accounts - 1) * np.where(is_null, 0.08, 0.15 * (table.x - 0.5) - 0.02)
    table.other_columns = {f"z{index}": np.sin(5 * index * table.values) for index in range(1, 7)}
    table.other_columns["kind"] = encode_text((table.y < 0.5 + effects).astype(np.int64))
    table.x, table.y = pa.array(np.floor(4 * table.x), mask=is_null), np.zeros(ROW_COUNT)
    return table.train()


@pytest.mark.parametrize("aggregate", ["COUNT(*)", "SUM(value)"])
@pytest.mark.parametrize("condition", ["x IS NULL", "x IS NOT NULL", "x >= 2"])
def test_opposite_interactions_of_two_keys_are_covered(aggregate, condition):
    table, sql = train_opposite_interactions(), format_statement(aggregate, f"kind = '1' AND {condition}")
    table.assert_each_cell_covers(sql)
    assert_mean_at_most(0.07 if condition == "x IS NULL" else 0.04, lambda draw: measure_error(table.redraw(draw), sql))


def test_strong_interaction_of_binary_columns_is_covered():
    table = ScenarioTable(np.random.default_rng(1))
    table.accounts, table.x, is_late = table.accounts % 2, table.x.round(), table.hours // 12
    table.y = np.where(table.noise < 0.3, (table.x + table.accounts + is_late) % 2, table.y.round())
    trained, sql = table.train(), format_statement("COUNT(*)", f"x = 1 AND y = 1 AND {format_hours(0, 12)}")
    assert_mean_at_most(0.03, lambda draw: measure_error(trained.redraw(draw), sql))
    trained.assert_each_cell_covers(sql)


def test_sums_cover_the_rounding_of_keys_that_vary_far_more_than_the_others():
    table = ScenarioTable(np.random.default_rng(1))
    table.values += 60 * (table.accounts < 2) * (table.noise < 0.01)
    table.x, table.budget_bytes = np.floor(4 * table.x), 500_000
    statements = [format_statement("SUM(value)", f"x = {value}") for value in range(4)]
    table.train().assert_each_cell_covers(*statements, is_selected=lambda key: key[0] < 2)


def test_the_widths_of_many_windows_add_less_than_linearly():
    table = ScenarioTable(np.random.default_rng(1))
    table.accounts, table.budget_bytes = table.accounts % 2, 100_000
    table.x, table.y = 1.0 * (table.x < 0.99), 1.0 * (table.y < 0.99)
    trained, sql = train_windows(table, 6), format_statement("COUNT(*)", "x = 1 AND y = 1")
    trained.assert_each_cell_covers(sql)
    parts = [replace(trained, model_set=ModelSet(trained.schema, [model])) for model in trained.model_set.models]
    widths, *part_widths = ([cell.high - cell.low for cell in each.list_cells(sql)] for each in (trained, *parts))
    assert (widths < 0.87 * np.sum(part_widths, 0)).all()


def test_groups_of_a_second_timestamp_count_the_sampled_rows_of_each_window_once():
    table = ScenarioTable(np.random.default_rng(1))
    table.other_columns["done"] = convert_hours(table.hours + 0.1 * table.noise)
    for cell in train_windows(table, 6).list_cells("SELECT date_trunc('hour', done), COUNT(*) FROM events GROUP BY 1"):
        assert cell[-3:] == pytest.approx((cell.expected,) * 3, abs=1000)


def test_bound_between_two_codes_covers_while_one_of_them_bursts_elsewhere():
    """429 and 500 share a coarse bin, and 429 bursts in the first two hours."""
    table = ScenarioTable(np.random.default_rng(1))
    codes = table.random.choice([*range(200, 214), *range(614, 618)], ROW_COUNT)
    conditions = [table.noise < 0.02 + 0.15 * (table.hours < 2), table.noise > 0.996]
    table.other_columns["status"] = np.select(conditions, [429, 500], codes)
    table.accounts, table.budget_bytes = table.accounts % 2, 300_000
    conditions = [f"status < 500 AND {format_hours(first_hour, 3)}" for first_hour in range(6, 24, 3)]
    table.train().assert_each_cell_covers(*(format_statement("COUNT(*)", condition) for condition in conditions))


def test_averages_under_an_interaction_of_two_texts_are_covered():
    """Each account has its own interaction of two texts."""
    table = ScenarioTable(np.random.default_rng(1))
    networks = table.random.integers(0, 4, ROW_COUNT)
    table.x, table.y = table.noise < table.draw_effects(table.accounts, networks), networks
    table.values = (1 + networks) * table.random.lognormal(0, 1.2, ROW_COUNT)
    table.other_columns = {f"z{index}": np.sin(5 * index * table.hours) for index in range(1, 7)}
    table.encode_filters()
    table.train().assert_miss_share(format_statement("AVG(value)", "x = '1' AND y <> '0'"))


def test_sample_does_not_confirm_the_share_of_a_cut_fine_bin():
    """All rows of one account have one value, and the bound lies just below it within its fine bin."""
    table = ScenarioTable(np.random.default_rng(1))
    is_fixed = table.noise < 0.004
    table.accounts, table.x = np.where(is_fixed, 20, table.accounts), np.where(is_fixed, 0.5 + 1e-7 * table.y, table.x)
    table.budget_bytes = 4_000_000
    statements = [format_statement("COUNT(*)", condition) for condition in ("x > 0.4999999", "x < 0.5000002")]
    table.train().assert_each_cell_covers(*statements, is_selected=(20,).__eq__)


def test_interaction_of_a_single_key_is_covered():
    table = ScenarioTable(np.random.default_rng(1))
    table.x = table.x < 0.5
    table.y = table.y < 0.5 + 0.05 * (table.accounts == 7) * (2 * table.x - 1)
    table.other_columns = {f"z{index}": np.sin(5 * index * table.values) for index in range(1, 7)}
    table.encode_filters()
    table.train().assert_each_cell_covers(format_statement("COUNT(*)", "x = '1' AND y = '1'"), is_selected=(7,).__eq__)


@pytest.mark.parametrize("effect", [0.05, 0.08, 0.12])
def test_nonlinear_interaction_of_a_single_key_is_covered(effect):
    table = ScenarioTable(np.random.default_rng(1))
    signs = np.where(abs(table.x - 0.5) < 0.25, 1, -1)
    table.y = encode_text((table.y < 0.5 + effect * (table.accounts == 7) * signs).astype(np.int64))
    table.other_columns = {f"z{index}": np.sin(5 * index * table.values) for index in range(1, 7)}
    table.train().assert_each_cell_covers(
        format_statement("COUNT(*)", "x > 0.25 AND x < 0.75 AND y = '1'"), is_selected=(7,).__eq__
    )
