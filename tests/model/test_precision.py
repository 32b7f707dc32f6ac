"""The choices that affect only the precision of an answer: of sizes, strata, predictions and estimates."""

import numpy as np
import pytest

from draftmark.model.estimation.cell_models import TableGuesses
from draftmark.model.estimation.cell_state import RESIDUALS, ROWS, SUM, UNSUMMED, VALUES, Predictor, create_cells
from draftmark.model.estimation.intervals import CENTER, MEAN, VARIANCE
from draftmark.model.estimation.priors import fill_priors
from draftmark.model.estimation.shrinkage import choose_estimates
from draftmark.model.fitting.sampling import learn_size_function
from tests.model.model_helpers import draw_zipf, encode_text
from tests.model.test_misleading_inputs import ROW_COUNT, ModelledTable

QUANTILE = 2.24
NO_GUESSES = TableGuesses(0.0, 0.0, 1.0)


def create_filtered_cells(cell_count, row_count=100_000):
    """Return cells, their feature totals and an empty predictor. Half of the rows pass each of two filters."""
    cells, totals = create_cells(cell_count), np.zeros((cell_count, 6, UNSUMMED + 1))
    cells["range_rows"], cells["model"][:, ROWS], cells["feature_count"] = row_count, row_count / 4, 6
    totals[:, :, ROWS] = row_count * np.array([1, 1, 0.5, 0, 0.5, 0])
    return cells, totals, Predictor(np.zeros((cell_count, 6)), np.zeros((cell_count, 2)), np.zeros(cell_count, int))


def estimate_counts(cells, totals, predictor, intervals, guesses=NO_GUESSES):
    """`intervals` are each cell's (CENTER, LOWER, UPPER, VARIANCE)."""
    results = np.zeros((len(cells), MEAN + 1, VARIANCE + 1))
    results[:, ROWS] = intervals
    residuals = np.zeros(len(cells), RESIDUALS)
    choose_estimates(cells, residuals, totals, predictor, guesses, QUANTILE, 0.02, np.array([ROWS]), results)
    return results[:, ROWS, CENTER]


def describe_total(center, deviation):
    return center, center - QUANTILE * deviation, center + QUANTILE * deviation, deviation**2


@pytest.mark.parametrize("sentinel", [1e9, -3.4e38])
def test_outliers_do_not_set_the_sizes_of_other_rows(sentinel):
    values = np.random.default_rng(0).normal(50, 10, (1, 200_000))
    expected = learn_size_function(values, 2.0).factors
    values[0, :3] = sentinel
    assert learn_size_function(values, 2.0).factors == pytest.approx(expected, rel=0.01)


def test_rare_nonzero_values_keep_their_sizes():
    values = np.zeros((1, 200_000))
    values[0, :2] = 1000, 3000
    assert learn_size_function(values, 1.0).factors == pytest.approx([200_000 / 4000])


def test_few_groups_under_a_key_filter_read_only_the_rows_of_that_key():
    random = np.random.default_rng(1)
    columns = {"lane": random.integers(0, 100, ROW_COUNT), "kind": encode_text(draw_zipf(random, 3, ROW_COUNT))}
    table = ModelledTable.build("settled", columns | {"x": random.random(ROW_COUNT)}, "lane")
    sql = "SELECT kind, SUM(x) FROM events WHERE lane = 7 AND x > 0.3 GROUP BY kind"
    table.estimate_statement(sql)
    sampled_row_count = table.model_set.models[0].sample_rate * ROW_COUNT
    assert 0 < table.model_set.diagnostics["read_rows"] < 0.05 * sampled_row_count
    table.assert_each_cell_covers(sql)


@pytest.mark.parametrize("sign", [1, -1])
def test_prior_predicts_no_match_for_the_large_values_that_one_filter_excludes(sign):
    cells, totals, predictor = create_filtered_cells(1)
    # The rows that pass the first filter have the value 1, and the others 99.
    totals[:, :, VALUES], totals[:, :, SUM] = totals[:, :, ROWS], sign * totals[:, :, ROWS] * [50, 50, 1, 0, 50, 0]
    cells["model"][:, VALUES], cells["model"][:, SUM] = cells["model"][:, ROWS], sign * cells["model"][:, ROWS]
    fill_priors(cells, totals, sign * 50.0, 50.0, predictor, np.empty(1))
    for passes_second in (0, 1):
        assert abs(predictor.coefficients[0] @ [1, 1, 0, 0, passes_second, 0]) < 0.02
        assert predictor.coefficients[0] @ [1, 1, 1, 0, passes_second, 0] == pytest.approx(0.5, abs=0.02)


def test_unread_cell_gets_the_error_of_the_models_in_the_read_cells():
    intervals = [describe_total(27_500, 100)] * 20 + [(25_000, 0, 1e6, np.inf)]
    assert estimate_counts(*create_filtered_cells(21), intervals)[-1] == pytest.approx(27_500, rel=0.01)


@pytest.mark.parametrize("row_count", [5000, 50_000])
def test_unread_cell_gets_the_ratio_of_strongly_dependent_filters(row_count):
    intervals = [describe_total(row_count, 100)] * 20 + [(25_000, 0, 1e6, np.inf)]
    assert estimate_counts(*create_filtered_cells(21), intervals)[-1] == pytest.approx(row_count, rel=0.01)


def test_slices_without_bins_get_the_pass_rates_of_the_other_slices_of_their_cell():
    cells, totals, predictor = create_filtered_cells(21)
    rates = np.append(np.linspace(0.3, 0.7, 20), 0.65)  # Of the first filter. The table's is 0.5.
    totals[:, 1:, ROWS] /= 2
    totals[:, 2, ROWS], cells["model"][:, ROWS] = rates * totals[:, 1, ROWS], (rates + 0.5) * 25_000
    intervals = [describe_total(rate * 50_000, 100) for rate in rates[:-1]] + [describe_total(30_000, 5000)]
    assert estimate_counts(cells, totals, predictor, intervals)[-1] == pytest.approx(0.65 * 50_000, rel=0.01)


def test_unread_cell_alone_gets_the_pass_rates_of_its_bins_and_of_the_filters_without_bins():
    cells, totals, predictor = create_filtered_cells(1)
    totals[:, 1:, ROWS] /= 2
    totals[:, 2, ROWS] = 0.8 * totals[:, 1, ROWS]
    [estimate] = estimate_counts(cells, totals, predictor, [(3250, 0, 1e5, np.inf)], TableGuesses(0.0, 0.0, 0.1))
    assert estimate == pytest.approx(100_000 * 0.8 * 0.5 * 0.1, rel=0.001)


def test_cell_without_bins_gets_the_pass_rate_of_the_cells_with_its_mean():
    cells, totals, predictor = create_filtered_cells(41)
    means = np.append(np.geomspace(50, 200, 40), 180)
    cells["feature_count"], cells["model"][:, VALUES], cells["model"][:, SUM] = 1, 25_000, 25_000 * means
    expected = 25_000 * (means / 100) ** 0.7
    intervals = [describe_total(count, 100) for count in expected[:-1]] + [describe_total(30_000, 10_000)]
    estimates = estimate_counts(cells, totals, predictor, intervals, TableGuesses(100.0, 100.0, 1.0))
    assert estimates[-1] == pytest.approx(expected[-1], rel=0.01)


def test_cells_trust_their_models_more_if_their_filters_cut_few_rows():
    random, (cells, totals, predictor) = np.random.default_rng(2), create_filtered_cells(600)
    is_cut = np.arange(600) % 2 == 1
    totals[is_cut, 3, ROWS] = 50_000
    expected = 25_000 * random.lognormal(0, np.where(is_cut, 0.1, 0.002))
    intervals = [describe_total(center, 500) for center in random.normal(expected, 500)]
    errors = estimate_counts(cells, totals, predictor, intervals) - expected
    assert errors[~is_cut].std() < 200 and errors[is_cut].std() < 550


@pytest.mark.parametrize("center", [25_000, 26_000])
def test_estimate_is_within_max_error_of_both_bounds_whenever_that_is_possible(center):
    [estimate] = estimate_counts(*create_filtered_cells(1), [(center, 25_000, 26_000, 200.0**2)])
    assert max(estimate - 25_000, 26_000 - estimate) <= 0.02 * estimate
