"""A pass over only the cells that outlines select has the bounds of a pass over all cells."""

import math

import numpy as np
import pytest

from draftmark.model.estimation import outlines, parts
from draftmark.model.estimation.allocation import Effort
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.passes import run_pass
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure, RangeCondition, TopGroups
from tests.model.model_helpers import HOUR_US, SCHEMA, START_US, compute_truth, list_groups
from tests.model.model_sets import sample_model
from tests.model.test_top_groups import HEAVY_ROWS, PREDICATES, build_model_set, generate_rows_with_null_groups

LANE = (ColumnKey("lane"),)
MEASURES = (Measure("count"), Measure("count", "pieces"), Measure("sum", "margin"), Measure("avg", "weight"))
EFFORT = Effort(sampled_row_budget=30_000.0)


def list_bounds(groups):
    return np.array([[cell[1:] for cell in cells] for cells in list_groups(groups).values()], np.float64)


def estimate_both_ways(monkeypatch, model_set, aggregation):
    """Return the groups with outlines, those without, and the cell count of each pass after an outline."""
    cell_counts = []

    def record_pass(request, *arguments):
        cell_counts.append(request.settings.cell_count)
        return run_pass(request, *arguments)

    monkeypatch.setattr(outlines, "run_pass", record_pass)
    monkeypatch.setattr(outlines, "_MIN_REGRESSED_ROW_COUNT", math.inf)
    outlined = model_set.estimate_groups(aggregation, 0.95, effort=EFFORT)
    monkeypatch.setattr(parts, "run_outlined_pass", run_pass)
    return outlined, model_set.estimate_groups(aggregation, 0.95, effort=EFFORT), cell_counts


@pytest.mark.parametrize("top_groups", [None, TopGroups(0, 40)], ids=["all", "top"])
@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize("predicate_name", PREDICATES)
def test_outlines_keep_the_groups_and_their_bounds(monkeypatch, predicate_name, is_streaming, top_groups):
    aggregation = Aggregation(PREDICATES[predicate_name], LANE, MEASURES, top_groups)
    actual, expected, cell_counts = estimate_both_ways(monkeypatch, build_model_set(is_streaming), aggregation)
    assert actual.keys[0].equals(expected.keys[0])
    np.testing.assert_array_equal(actual.may_be_empty, expected.may_be_empty)
    np.testing.assert_allclose(list_bounds(actual), list_bounds(expected), rtol=1e-9, atol=1e-6)
    assert min(cell_counts) < expected.group_count / 2


def test_a_group_that_only_a_complete_sample_has_stays_exact(monkeypatch):
    rows, new_rows = generate_rows_with_null_groups(1, 50_000), generate_rows_with_null_groups(2, 30_000, 100)
    model_set = ModelSet(SCHEMA, [sample_model(SCHEMA, rows, 0.1), sample_model(SCHEMA, new_rows, 1.0)])
    aggregation = Aggregation(
        And((RangeCondition("ts", ((START_US + 100 * HOUR_US, None),)), HEAVY_ROWS)), LANE, MEASURES[:2]
    )
    groups, _, _ = estimate_both_ways(monkeypatch, model_set, aggregation)
    expected = {
        key: [(n, n, n) for n in counts] for key, counts in compute_truth(SCHEMA, new_rows, aggregation).items()
    }
    assert {key: [tuple(cell) for cell in cells] for key, cells in list_groups(groups).items()} == expected
