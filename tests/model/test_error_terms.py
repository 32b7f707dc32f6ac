"""Each term of the error model has a table and queries whose intervals cover with the term, and not without it."""

import functools

import numba
import numpy as np
import pytest

from draftmark.model.cells.calibration import _convert_table_patterns, _convert_to_patterns
from draftmark.model.cells.constants import ErrorConstants
from draftmark.model.cells.groups import compute_mean_and_variance
from draftmark.model.model_set import ModelSet, open_model
from draftmark.model.training.window_training import train_window
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.planning.planner import plan_select
from tests.model.error_scenarios import SCENARIOS, ScenarioTable
from tests.model.model_helpers import compute_truth, infer_table, list_groups


@functools.lru_cache(1)
def prepare_scenario(term):
    table = ScenarioTable(np.random.default_rng(1))
    statements = SCENARIOS[term](table)
    schema, rows = infer_table(table.columns, "account")
    aggregations = [plan_select(parse_statement(sql), schema, 0, "UTC").aggregations[0] for sql in statements]
    truths = [compute_truth(schema, rows, aggregation) for aggregation in aggregations]
    return table, open_model(train_window(schema, [[rows]], table.budget_bytes)), aggregations, truths


def measure_coverage(term, constants):
    """Return the covered percentage of the worst of COUNT, SUM and AVG."""
    table, model, aggregations, truths = prepare_scenario(term)
    model_set, outcomes = ModelSet(model.schema, [model], constants._replace(**dict.fromkeys(table.backups, 0.0))), []
    for aggregation, truth in zip(aggregations, truths, strict=True):
        groups = list_groups(model_set.estimate_groups(aggregation, 0.95))
        for key, values in truth.items():
            outcomes.append(list(map(is_covered, values, groups[key])))
    return 100 * np.mean(outcomes, 0).min()


def is_covered(value, interval):
    _, low, high = interval
    return value is None or low is None or low - 1e-9 * abs(low) <= value <= high + 1e-9 * abs(high)


def remove_term(term):
    return ErrorConstants(**{term: 0.0})


@pytest.mark.parametrize("term", ErrorConstants._fields)
def test_intervals_cover_only_with_the_term(term):
    assert measure_coverage(term, ErrorConstants()) >= 95 > measure_coverage(term, remove_term(term))


def test_pattern_with_impossible_squares_gets_a_variance_from_all_rows():
    table = np.array([[1, 0.8, 0.73, 2.09], [0.045, 0.036, 0.0033, -0.0031]])
    numba.njit(lambda table: _convert_to_patterns(table, table, np.bool_(True), 0.0, 0.0))(table)
    assert compute_mean_and_variance.py_func(table[1])[1] > 0.1


def test_pattern_with_impossible_squares_in_a_time_group_gets_a_variance_from_all_time():
    tables = np.array([[[1, 1, 1, 20], [0.5, 0.5, 0.1, square]] for square in (-0.1, 1.0)], float)
    numba.njit(lambda tables: _convert_table_patterns(tables, 19.0, 0.0))(tables)
    assert compute_mean_and_variance.py_func(tables[0, 1])[1] > 0.5
