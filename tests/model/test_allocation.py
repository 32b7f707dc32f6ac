"""Which cells get the rows of a query's budget after the first round."""

import numpy as np
import pytest

from draftmark.model.estimation.allocation import Effort, plan_next_round
from draftmark.model.estimation.cell_state import RESIDUALS, ROWS, SKIPPED, create_cells
from draftmark.model.estimation.intervals import MEAN, VARIANCE
from draftmark.model.synopsis.priorities import FRACTIONS, LEVELS_PER_OCTAVE

QUANTILE, FIRST_LEVEL, FIRST_ROW_COUNT, MAX_GROWTH = 2.24, 60, 4096, 256


def plan_growths(needed_growths, effort, sizes=1e6, max_growth=MAX_GROWTH, is_ranked=False):
    """Return the multiple of FIRST_ROW_COUNT that each cell reads next, or 0."""
    cell_count, sizes = len(needed_growths), np.broadcast_to(sizes, len(needed_growths))
    cells, residuals = create_cells(cell_count), np.zeros(cell_count, RESIDUALS)
    cells["demand"], cells["supply"] = FIRST_ROW_COUNT / FRACTIONS[FIRST_LEVEL], FIRST_ROW_COUNT * max_growth
    residuals["row_count"], residuals["max_weighted"][:, 0, 0] = FIRST_ROW_COUNT, 1 / FRACTIONS[FIRST_LEVEL]
    half_widths, results = (
        effort.max_error * sizes * np.sqrt(needed_growths),
        np.zeros((cell_count, MEAN + 1, VARIANCE + 1)),
    )
    results[:, ROWS] = np.column_stack([sizes, sizes - half_widths, sizes + half_widths, (half_widths / QUANTILE) ** 2])
    state = cells, residuals, results, np.full(cell_count, FIRST_LEVEL), np.ones(cell_count * is_ranked, np.bool_)
    _, levels = plan_next_round(*state, np.array([ROWS]), QUANTILE, effort)
    growths = np.minimum(2.0 ** -((levels - FIRST_LEVEL) // LEVELS_PER_OCTAVE), max_growth)
    return np.where(levels == SKIPPED, 0, growths)


def test_tight_budget_serves_the_cells_that_can_meet_max_error():
    growths = plan_growths([11] * 10 + [2000] * 10, Effort(sampled_row_budget=175 * FIRST_ROW_COUNT))
    assert (growths[:10] == 16).all() and growths.sum() <= 175


def test_cell_that_needs_more_than_the_budget_reads_what_fits():
    assert plan_growths([100], Effort(sampled_row_budget=40 * FIRST_ROW_COUNT)).tolist() == [32]


def test_ample_budget_reads_until_max_error_is_met_or_no_row_is_left():
    growths = plan_growths([0.9, 11, 1e5, 1e5], Effort(), sizes=[1e6, 1e6, 1e6, 10])
    assert growths[0] == 0 and 11 <= growths[1] <= 32 and growths[2:].tolist() == [MAX_GROWTH] * 2


def test_reduced_budget_is_not_spent_on_a_small_cell_that_stays_wide():
    growths = plan_growths([3, 1e5], Effort().reduce_budget(2e6), sizes=[1e6, 10])
    assert growths[0] >= 3 and growths[1] == 0


def test_contenders_of_a_ranking_get_equal_parts():
    effort = Effort(sampled_row_budget=40 * FIRST_ROW_COUNT)
    assert plan_growths([1e4, 1e4], effort, sizes=[1e6, 10], is_ranked=True).tolist() == [16, 16]


@pytest.mark.parametrize("max_growth", [1, 1.2])
def test_cell_whose_runs_were_all_read_is_not_read_again(max_growth):
    assert plan_growths([100], Effort(), max_growth=max_growth).tolist() == [0]
