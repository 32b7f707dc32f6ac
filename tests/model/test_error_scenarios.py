"""Intervals cover under each cause of errors in a model."""

import numpy as np
import pytest

from tests.model.error_scenarios import SCENARIOS, ScenarioTable
from tests.model.redraws import MISS_RATE, assert_mean_at_most

MIN_REDRAW_COUNT = 3  # The queries on one sample share its errors.
MIN_CELL_COUNT = 300


@pytest.mark.parametrize("cause", SCENARIOS)
def test_each_aggregate_covers(cause):
    scenario = ScenarioTable(np.random.default_rng(1))
    statements = SCENARIOS[cause](scenario)
    table = scenario.train()
    first_cells = table.list_cells(*statements)
    output_indices = np.array([cell.output_index for cell in first_cells])

    def measure_draw(draw):
        cells = table.redraw(draw).list_cells(*statements) if draw else first_cells
        return np.bincount(output_indices, [cell.miss_distance > 0 for cell in cells]) / np.bincount(output_indices)

    group_count = np.count_nonzero(output_indices == 0)
    assert_mean_at_most(MISS_RATE, measure_draw, max(MIN_REDRAW_COUNT, MIN_CELL_COUNT // group_count))
