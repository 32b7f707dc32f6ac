"""Errors that single keys have: their interactions of filters, their clusters of rows and their rounding."""

import functools

import numba
import numpy as np
import pyarrow as pa
import pytest

from draftmark.model.cells.calibration import _blend_fits
from draftmark.model.cells.regression import FIT
from draftmark.model.format.model import COUNT
from draftmark.model.model_set import ModelSet, open_model
from draftmark.model.training.window_training import train_window
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.planning.planner import plan_select
from tests.model.awkward_tables import convert_hours, format_hours
from tests.model.error_scenarios import ROW_COUNT, ScenarioTable
from tests.model.model_helpers import compute_truth, encode_text, infer_table, list_groups


def train_table(table, window_count=1):
    schema, rows = infer_table(table.columns, "account")
    size = ROW_COUNT // window_count
    files = [train_window(schema, [[rows[start:][:size]]], table.budget_bytes) for start in range(0, ROW_COUNT, size)]
    return ModelSet(schema, list(map(open_model, files))), rows


def compare_cells(model_set, rows, aggregate, condition):
    """Return [(truth, estimate, low, high), account]."""
    sql = f"SELECT account, {aggregate} FROM {model_set.schema.name} WHERE {condition} GROUP BY account"
    (aggregation,) = plan_select(parse_statement(sql), model_set.schema, 0, "UTC").aggregations
    groups = list_groups(model_set.estimate_groups(aggregation, 0.95))
    truths = compute_truth(model_set.schema, rows, aggregation)
    return np.array([[*truths[key], *groups[key][0]] for key in sorted(truths)]).T


@functools.cache
def train_opposite_interactions():
    """`kind` depends on `x` and on its being NULL, with opposite signs in two accounts. The trees fit other columns."""
    table = ScenarioTable(np.random.default_rng(1))
    table.accounts, table.budget_bytes, is_null = table.accounts % 2, 300_000, table.noise < 0.2
    effects = (2 * table.accounts - 1) * np.where(is_null, 0.08, 0.15 * (table.x - 0.5) - 0.02)
    table.other_columns = {f"z{index}": np.sin(5 * index * table.values) for index in range(1, 7)}
    table.other_columns["kind"] = encode_text((table.y < 0.5 + effects).astype(np.int64))
    table.x, table.y = pa.array(np.floor(4 * table.x), mask=is_null), np.zeros(ROW_COUNT)
    return train_table(table)


@pytest.mark.parametrize("aggregate", ["COUNT(*)", "SUM(value)"])
@pytest.mark.parametrize("condition", ["x IS NULL", "x IS NOT NULL", "x >= 2"])
def test_the_sums_of_a_filtered_column_give_the_interaction_of_each_key(aggregate, condition):
    cells = compare_cells(*train_opposite_interactions(), aggregate, f"kind = '1' AND {condition}")
    truths, estimates, lows, highs = cells
    assert ((lows <= truths) & (truths <= highs)).all()
    assert estimates == pytest.approx(truths, rel=0.015)


def test_the_sums_of_binary_columns_determine_even_a_strong_interaction():
    table = ScenarioTable(np.random.default_rng(1))
    table.accounts, table.x, is_late = table.accounts % 2, table.x.round(), table.hours // 12
    table.y = np.where(table.noise < 0.3, (table.x + table.accounts + is_late) % 2, table.y.round())
    cells = compare_cells(*train_table(table), "COUNT(*)", f"x = 1 AND y = 1 AND {format_hours(0, 12)}")
    assert cells[1] == pytest.approx(cells[0], rel=0.03)
    assert ((cells[2] <= cells[0]) & (cells[0] <= cells[3])).all()


def test_trees_with_equal_misfits_disagree_even_if_only_one_fits_the_marginals_of_a_key():
    fits = np.zeros(2, FIT)
    fits["rates"][:, COUNT], fits["shifts"][1, COUNT] = (0.2, 0.21), 0.1
    numba.njit(lambda fits: _blend_fits(fits[0], fits[1]))(fits)
    assert fits["rates"][0, COUNT] == pytest.approx(0.2)
    assert fits["disagreements"][0, COUNT] > 0.005


def test_cluster_sizes_include_clusters_that_span_time_buckets():
    random = np.random.default_rng(1)
    starts, accounts, values = random.random((3, ROW_COUNT)).repeat(5, 1)
    hours = (24 * starts + 0.5 * random.random(len(starts))) % 24
    columns = {"ts": convert_hours(hours), "account": (30 * accounts**2).astype(np.int64), "x": values}
    schema, rows = infer_table(columns | {"y": random.random(len(starts))}, "account")
    model = open_model(train_window(schema, [[rows]], 8_000_000))
    indices, family = model.mixture.structure.encoding.column_indices, model.mixture.families[1]
    assert 3.8 < family.cluster_sizes[indices["x"]] < 6
    assert family.cluster_sizes[indices["y"]] < 1.3


def test_sums_cover_the_rounding_of_keys_that_vary_far_more_than_their_mixtures():
    table = ScenarioTable(np.random.default_rng(1))
    table.values += 60 * (table.accounts < 2) * (table.noise < 0.01)
    table.x, table.budget_bytes = np.floor(4 * table.x), 500_000
    model_set, rows = train_table(table)
    cells = [compare_cells(model_set, rows, "SUM(value)", f"x = {value}")[:, :2] for value in range(4)]
    truths, _, lows, highs = np.hstack(cells)
    assert ((lows <= truths) & (truths <= highs)).all()


def test_the_biases_of_many_windows_add_less_than_linearly():
    table = ScenarioTable(np.random.default_rng(1))
    table.accounts, table.budget_bytes = table.accounts % 2, 100_000
    table.x, table.y = 1.0 * (table.x < 0.99), 1.0 * (table.y < 0.99)
    model_set, rows = train_table(table, window_count=6)
    model_sets = [model_set, *(ModelSet(model_set.schema, [model]) for model in model_set.models)]
    (truths, _, lows, highs), *parts = (compare_cells(each, rows, "COUNT(*)", "x = 1 AND y = 1") for each in model_sets)
    assert ((lows <= truths) & (truths <= highs)).all()
    assert (highs - lows < 0.87 * sum(part[3] - part[2] for part in parts)).all()


def test_groups_of_a_second_timestamp_count_the_sampled_rows_of_each_window_once():
    table = ScenarioTable(np.random.default_rng(1))
    table.other_columns["done"] = convert_hours(table.hours + 0.1 * table.noise)
    model_set, rows = train_table(table, window_count=6)
    sql = f"SELECT date_trunc('hour', done), COUNT(*) FROM {model_set.schema.name} GROUP BY 1"
    (aggregation,) = plan_select(parse_statement(sql), model_set.schema, 0, "UTC").aggregations
    groups = list_groups(model_set.estimate_groups(aggregation, 0.95))
    for key, (truth,) in compute_truth(model_set.schema, rows, aggregation).items():
        assert groups[key][0] == pytest.approx((truth,) * 3, abs=1000)


def test_bound_between_two_codes_covers_while_one_of_them_bursts_elsewhere():
    """429 and 500 share a coarse bin, and 429 bursts in the first two hours."""
    table = ScenarioTable(np.random.default_rng(1))
    codes = table.random.choice([*range(200, 214), *range(614, 618)], ROW_COUNT)
    conditions = [table.noise < 0.02 + 0.15 * (table.hours < 2), table.noise > 0.996]
    table.other_columns["status"] = np.select(conditions, [429, 500], codes)
    table.accounts, table.budget_bytes = table.accounts % 2, 300_000
    model_set, rows = train_table(table)
    for first_hour in range(6, 24, 3):
        condition = f"status < 500 AND {format_hours(first_hour, 3)}"
        truths, _, lows, highs = compare_cells(model_set, rows, "COUNT(*)", condition)
        assert ((lows <= truths) & (truths <= highs)).all()


def test_counts_that_the_sample_refutes_widen_the_averages():
    """Each account has its own interaction of two texts. The values are too noisy for the sample to test their mean."""
    table = ScenarioTable(np.random.default_rng(1))
    networks = table.random.integers(0, 4, ROW_COUNT)
    table.x, table.y = table.noise < table.draw_effects(table.accounts, networks), networks
    table.values = (1 + networks) * table.random.lognormal(0, 1.2, ROW_COUNT)
    table.other_columns = {f"z{index}": np.sin(5 * index * table.hours) for index in range(1, 7)}
    table.encode_filters()
    truths, _, lows, highs = compare_cells(*train_table(table), "AVG(value)", "x = '1' AND y <> '0'")
    assert ((lows <= truths) & (truths <= highs)).mean() >= 0.95


def test_sample_does_not_confirm_the_share_of_a_cut_fine_bin():
    """All rows of one account have one value, and the bound lies just below it within its fine bin."""
    table = ScenarioTable(np.random.default_rng(1))
    is_fixed = table.noise < 0.004
    table.accounts, table.x = np.where(is_fixed, 20, table.accounts), np.where(is_fixed, 0.5 + 1e-7 * table.y, table.x)
    table.budget_bytes = 4_000_000
    model_set, rows = train_table(table)
    for condition in ("x > 0.4999999", "x < 0.5000002"):
        truth, _, low, high = compare_cells(model_set, rows, "COUNT(*)", condition)[:, 20]
        assert low <= truth <= high


def test_interaction_of_a_single_key_is_covered():
    table = ScenarioTable(np.random.default_rng(1))
    table.x = table.x < 0.5
    table.y = table.y < 0.5 + 0.05 * (table.accounts == 7) * (2 * table.x - 1)
    table.other_columns = {f"z{index}": np.sin(5 * index * table.values) for index in range(1, 7)}
    table.encode_filters()
    truth, _, low, high = compare_cells(*train_table(table), "COUNT(*)", "x = '1' AND y = '1'")[:, 7]
    assert low <= truth <= high


UNDETECTED = pytest.mark.xfail(strict=True, reason="no stored sum changes, and the key's sample is too small")


@pytest.mark.parametrize("effect", [pytest.param(0.05, marks=UNDETECTED), 0.08, 0.12])
def test_nonlinear_interaction_of_a_single_key_is_covered(effect):
    table = ScenarioTable(np.random.default_rng(1))
    signs = np.where(abs(table.x - 0.5) < 0.25, 1, -1)
    table.y = encode_text((table.y < 0.5 + effect * (table.accounts == 7) * signs).astype(np.int64))
    table.other_columns = {f"z{index}": np.sin(5 * index * table.values) for index in range(1, 7)}
    truth, _, low, high = compare_cells(*train_table(table), "COUNT(*)", "x > 0.25 AND x < 0.75 AND y = '1'")[:, 7]
    assert low <= truth <= high
