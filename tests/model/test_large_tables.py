"""The grids of a table with thousands of windows under a model budget, and the simulation of such a table."""

import numpy as np
import pytest

from benchmarks.large_table import fit_copies
from draftmark.model.fitting import files, limits, policy
from draftmark.model.fitting.coarsening import coarsen_grids
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.limits import choose_file_limits, count_reducible_values, scale_settings
from draftmark.model.fitting.merging import merge_synopses
from draftmark.model.fitting.plan import Resolution, SetPlan, TierPlan
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.fitting.time_buckets import MAX_WIDTH
from draftmark.model.synopsis.priorities import FRACTIONS
from tests.model.fitting_tables import TABLES
from tests.model.synopsis_checks import check_synopsis
from tests.model.test_job_steps import FINE_SETTINGS, NO_LIMITS, build_file, build_plan


@pytest.fixture(scope="module")
def table():
    schema, rows = TABLES["ordinary"](np.random.default_rng(0))
    return schema, rows, build_plan(schema, [rows], 1)


def test_windows_keep_their_grids_as_the_table_grows(table):
    (schema, _, shared), window_row_count, max_bytes, value_counts = table, 500_000_000, 2 * 10**9, []
    for row_count in (10**10, 10**11, 10**12):
        settings = scale_settings(schema, row_count, max_bytes, FittingSettings())
        budget = policy.choose_streaming_budget(schema, row_count, window_row_count, 500, 167, settings)
        file_limits = choose_file_limits(schema, shared, window_row_count, 4 * row_count, max_bytes, FittingSettings())
        assert 2 * budget.value_count < file_limits.value_count
        assert budget.value_count * budget.window_count <= settings.max_value_count * (1 + 1e-9)
        value_counts.append(budget.value_count)
    assert value_counts == pytest.approx([value_counts[0]] * 3)


@pytest.mark.parametrize("limit_factor", [1.0, 0.25])
def test_sum_of_files_that_share_buckets_is_reduced_only_above_the_limit(table, monkeypatch, limit_factor):
    schema, rows, shared = table
    parts = [build_file(schema, shared, False, [rows.take(np.arange(i, len(rows), 8))], 100 * i) for i in range(8)]
    value_count = count_reducible_values(files.add_files(parts, shared.plan, NO_LIMITS, FINE_SETTINGS))
    for module in (files, limits):
        monkeypatch.setattr(module, "MAX_GRID_VALUE_COUNT", limit_factor * value_count)
    check_synopsis(total := files.add_files(parts, shared.plan, NO_LIMITS, FINE_SETTINGS), rows)
    assert (
        count_reducible_values(total) == value_count
        if limit_factor == 1
        else count_reducible_values(total) < value_count / 2
    )


def test_coarsening_keeps_bins_whose_buckets_are_wider_than_it_would_choose(table):
    schema, rows, shared = table
    resolution = Resolution(bins_width=MAX_WIDTH, bin_level=4, has_sums=True, has_extremes=True)
    plans = tuple(
        SetPlan(each.columns, (TierPlan(each.list_codes(), resolution),), resolution)
        for each in shared.plan.stratum_sets
    )
    synopsis = merge_synopses([fit_synopsis(schema, shared.plan, [rows], 8)], plans)
    check_synopsis(coarsened := coarsen_grids(synopsis, 1e7, FINE_SETTINGS), rows)
    expected, actual = (
        {code for tier in each.stratum_sets[1].tiers if tier.bins for code in tier.codes[0]}
        for each in (synopsis, coarsened)
    )
    assert expected and actual == expected


@pytest.mark.parametrize(("multiplicity", "level"), [(1, 8), (7, 12), (235, 40)])
def test_copies_of_rows_are_sampled_independently_with_their_probabilities(table, multiplicity, level):
    schema, rows, shared = table
    size_codes = fit_synopsis(schema, shared.plan, [rows], 0).sample.size_codes
    synopsis = fit_copies(schema, shared.plan, [rows], multiplicity, level, 1)
    assert (
        synopsis.row_count == synopsis.stratum_sets[0].tiers[0].totals.values[..., 0].sum() == multiplicity * len(rows)
    )
    for thinned_level in (level, level + 6):
        probabilities = np.minimum(FRACTIONS[thinned_level] / FRACTIONS[size_codes], 1)
        deviation = np.sqrt(multiplicity * np.sum(probabilities * (1 - probabilities)))
        assert abs(np.sum(synopsis.sample.levels >= thinned_level) - multiplicity * probabilities.sum()) < 3 * deviation
    probabilities = np.minimum(FRACTIONS[level] / FRACTIONS[size_codes], 1)
    distinct_count = np.sum(1 - (1 - probabilities) ** multiplicity)
    assert abs(len(synopsis.sample.columns["row_id"].unique()) - distinct_count) < 3 * np.sqrt(distinct_count)
