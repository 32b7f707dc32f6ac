import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.model.coding.synopsis_format import LOSSLESS, encode_synopsis
from draftmark.model.container import pack_arrays
from draftmark.model.fitting import folding
from draftmark.model.fitting.bins import LEVEL_BIN_COUNTS, find_bins, learn_bins
from draftmark.model.fitting.coarsening import thin_sample
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.planning import create_delta_plan, draw_pilot
from draftmark.model.fitting.table import fit_table
from draftmark.model.fitting.time_buckets import HOUR, MAX_WIDTH, WIDTHS
from draftmark.model.synopsis.priorities import FRACTIONS
from tests.model.fitting_tables import (
    ROW_COUNT,
    SETTINGS,
    START_US,
    TABLES,
    convert_times,
    create_table,
    draw_columns,
    encode_texts,
    plan_rows,
    split_rows,
)
from tests.model.synopsis_checks import check_synopsis, find_fine_bins


@pytest.mark.parametrize("name", TABLES)
def test_settled_synopsis_equals_reference(name):
    random = np.random.default_rng(1)
    schema, rows = TABLES[name](random)
    hosts = [lambda part=part: [part] for part in split_rows(random, rows, 3)]
    settings = replace(SETTINGS, grid_share=0.25, file_share=0.3, exact_row_count=500, pilot_row_count=3000)
    check_synopsis(fit_table(schema, hosts, len(rows), 1, settings), rows)


@pytest.mark.parametrize("pilot_row_count", [0, 1, 2000])
@pytest.mark.parametrize("name", TABLES)
def test_rows_that_the_plan_did_not_see_equal_reference(name, pilot_row_count, monkeypatch):
    monkeypatch.setattr(folding, "_BLOCK_VALUE_COUNT", 30_011)
    schema, rows = TABLES[name](np.random.default_rng(2))
    plan = plan_rows(schema, rows[:pilot_row_count])
    for each in (plan, create_delta_plan(plan, 3, SETTINGS), create_delta_plan(plan, 500, SETTINGS)):
        check_synopsis(fit_synopsis(schema, each, [rows[:5], rows[5:5], rows[5:]], 8, 2), rows)


@pytest.mark.parametrize("added_count", [0, 4, 8, 12, 16, 20, 28])
def test_every_number_of_moment_vectors_equals_reference(added_count):
    random = np.random.default_rng(added_count)
    added = {f"value_{index}": random.normal(index, 1, 3000) for index in range(added_count)}
    schema, rows = create_table(draw_columns(random, 3000) | added)
    plan = plan_rows(schema, rows)
    assert len(plan.moments) == 5 + added_count
    check_synopsis(fit_synopsis(schema, plan, [rows], 8, 2), rows)


@pytest.mark.parametrize("row_count", [0, 1, 8192])
def test_small_table_is_kept_whole(row_count):
    schema, rows = create_table(draw_columns(np.random.default_rng(3), row_count))
    synopsis = fit_table(schema, [lambda: [rows]], row_count, 3)
    check_synopsis(synopsis, rows)
    assert synopsis.sample.level == 0


def test_replica_with_other_chunks_draws_the_same_sample(monkeypatch):
    schema, rows = TABLES["ordinary"](np.random.default_rng(4))
    plan = plan_rows(schema, rows[::5])
    first = fit_synopsis(schema, plan, [rows], 12, 2**64 - 1)
    assert pack_arrays(first) == pack_arrays(fit_synopsis(schema, plan, [rows], 12, 2**64 - 1))
    monkeypatch.setattr(folding, "_BLOCK_VALUE_COUNT", 9000)
    second = fit_synopsis(schema, plan, [rows[:777], rows[777:]], 12, 2**64 - 1)
    assert first.sample.columns["row_id"].equals(second.sample.columns["row_id"])


@pytest.mark.parametrize("hidden_value", [np.nan, -1e300])
def test_synopsis_ignores_array_offsets_and_the_values_under_nulls(hidden_value):
    schema, rows = TABLES["ordinary"](np.random.default_rng(4))
    plan, padded = plan_rows(schema, rows[::5]), pa.concat_tables([rows[:3], rows]).combine_chunks()
    weights = padded["weight"].chunk(0)
    buffers = [weights.buffers()[0], weights.fill_null(hidden_value).buffers()[1]]
    hidden_weights = pa.Array.from_buffers(pa.float64(), len(weights), buffers)
    padded = padded.set_column(padded.column_names.index("weight"), "weight", hidden_weights)
    expected, actual = (encode_synopsis(fit_synopsis(schema, plan, [r], 12), LOSSLESS, 0) for r in (rows, padded[3:]))
    assert actual == expected


@pytest.mark.parametrize("drawn_level", [5, 14])
def test_inclusion_frequencies_match_the_stated_probabilities(drawn_level):
    schema, rows = TABLES["ordinary"](np.random.default_rng(5))
    plan, draw_count, level = create_delta_plan(plan_rows(schema, rows[::5]), 500, SETTINGS), 100, 14
    size_codes = fit_synopsis(schema, plan, [rows], 0).sample.size_codes
    probabilities, is_sampled = (
        np.minimum(1, FRACTIONS[level] / FRACTIONS[size_codes]),
        np.zeros((draw_count, len(rows))),
    )
    for seed in range(draw_count):
        sample = thin_sample(fit_synopsis(schema, plan, [rows], drawn_level, seed), level).sample
        assert sample.level == level
        is_sampled[seed, sample.columns["row_id"].to_numpy()] = 1
    deviations, variances = is_sampled - probabilities, probabilities * (1 - probabilities)
    by_code = np.bincount(size_codes, deviations.sum(axis=0))
    assert (np.abs(by_code) <= 4 * np.sqrt(draw_count * np.bincount(size_codes, variances))).all()
    # Draws are independent between rows and between seeds.
    assert np.mean(deviations.sum(axis=1) ** 2) / variances.sum() == pytest.approx(1, abs=0.45)
    assert np.sum(deviations.sum(axis=0) ** 2) / variances.sum() / draw_count == pytest.approx(1, abs=0.06)
    assert (probabilities == 1).any()


def test_pilot_is_independent_of_the_sample_with_the_same_seed():
    schema, rows = TABLES["without_measures"](np.random.default_rng(6))
    pilot = draw_pilot(schema, [rows], 0.25, 6)
    sample = fit_synopsis(schema, plan_rows(schema, pilot), [rows], 8, 6).sample
    assert len(np.intersect1d(pilot["row_id"], sample.columns["row_id"])) == pytest.approx(ROW_COUNT / 16, rel=0.15)


def test_grown_values_keep_the_level_and_a_bounded_sample():
    columns = draw_columns(np.random.default_rng(7), 60_000)
    schema, rows = create_table(columns)
    _, grown = create_table(columns | {"pieces": columns["pieces"] * 10**6})
    plan = plan_rows(schema, rows[::20], settings=replace(SETTINGS, size_weight=0.5))
    synopses = [fit_synopsis(schema, plan, [grown], 24, seed) for seed in range(3)]
    assert fit_synopsis(schema, plan, [rows], 24).sample.level == 24
    assert {synopsis.sample.level for synopsis in synopses} == {24}
    assert all(len(synopsis.sample.levels) < 15_000 for synopsis in synopses)
    check_synopsis(synopses[0], grown)


def test_stray_times_cost_no_resolution_and_few_buckets():
    schema, rows = TABLES["stray_times"](np.random.default_rng(8))
    table = fit_synopsis(schema, plan_rows(schema, rows[::3]), [rows]).stratum_sets[0].tiers[0].totals
    assert table.width <= HOUR
    assert np.sum(table.ends - table.starts != table.width) <= 3
    assert np.sum(table.values[table.ends - table.starts == table.width, 0, 0, 0]) > 0.94 * ROW_COUNT


def test_two_distant_periods_both_get_fine_buckets():
    columns = draw_columns(np.random.default_rng(9))
    times = columns["ts"].cast(pa.int64()).to_numpy() - (np.arange(ROW_COUNT) % 4 == 0) * START_US
    schema, rows = create_table(columns | {"ts": convert_times(times)})
    table = fit_synopsis(schema, plan_rows(schema, rows[::3]), [rows]).stratum_sets[0].tiers[0].totals
    assert (table.ends - table.starts <= HOUR).all()


def test_widths_are_nested():
    assert (WIDTHS[1:-1] % WIDTHS[:-2] == 0).all() and WIDTHS[-1] == MAX_WIDTH
    assert {10**6, 60 * 10**6, HOUR, 24 * HOUR} <= set(WIDTHS.tolist())


@pytest.mark.parametrize("seed", range(12))
def test_bins_are_nested_and_isolate_frequent_values(seed):
    random = np.random.default_rng(seed)
    values = random.zipf(random.uniform(1.02, 2), 20_000) % random.choice([2, 200, 300, 10**6])
    values, is_valid = values * random.choice([1, -1]), random.random(len(values)) > random.choice([0, 0.02, 0.5])
    bins = learn_bins("x", values, is_valid)
    assert (np.diff(bins.edges) > 0).all() and bins.level_bins.shape == (len(LEVEL_BIN_COUNTS), len(bins.edges) + 2)
    steps = np.diff(bins.level_bins, axis=1)
    assert np.isin(steps, [0, 1]).all() and (np.diff(steps, axis=0) >= 0).all() and steps[-1].all()
    assert (bins.level_bins[:, 0] == 0).all() and (bins.level_bins[:, -1] < LEVEL_BIN_COUNTS).all()
    assert is_valid.all() or steps[LEVEL_BIN_COUNTS.index(12), 0]
    fine_bins = find_bins(bins.edges, values, is_valid)
    assert np.array_equal(fine_bins, find_fine_bins(bins.edges, values, is_valid))
    mode_row = np.flatnonzero(is_valid & (values == np.sign(values.sum())))[0]
    assert (values[fine_bins == fine_bins[mode_row]] == values[mode_row]).all()


def test_only_long_distinct_texts_are_omitted_from_the_sample():
    schema, rows = TABLES["distinct_texts"](np.random.default_rng(10))
    synopsis = fit_synopsis(schema, plan_rows(schema, rows[::3]), [rows], 8)
    assert set(rows.column_names) - set(synopsis.sample.columns) == {"body"}
    assert len(synopsis.dictionaries["token"]) == 1 + len(synopsis.sample.levels)


def test_category_that_outgrows_its_limit_loses_its_strata(monkeypatch):
    monkeypatch.setattr(folding, "_BLOCK_VALUE_COUNT", 9000)
    columns = draw_columns(np.random.default_rng(11))
    schema, rows = create_table(columns | {"status": encode_texts(np.maximum(np.arange(ROW_COUNT), 2000))})
    plan = plan_rows(schema, rows[:2000], settings=replace(SETTINGS, max_category_value_count=500))
    synopsis = fit_synopsis(schema, plan, [rows], 12)
    check_synopsis(synopsis, rows)
    assert ("status",) in [each.columns for each in plan.stratum_sets]
    assert ("status",) not in [each.columns for each in synopsis.stratum_sets]


def test_million_group_values_are_counted_under_a_bounded_plan():
    row_count = 1_100_000
    schema, rows = create_table({"account": np.arange(row_count) * 7}, ("account",))
    plan = plan_rows(schema, rows[::200])
    synopsis = fit_synopsis(schema, plan, [rows], 40)
    check_synopsis(synopsis, rows)


def test_wide_table_has_bounded_grids():
    random = np.random.default_rng(12)
    columns = {f"x{index}": random.random(600) for index in range(300)}
    columns |= {f"c{index}": encode_texts(random.integers(0, 4, 600)) for index in range(200)}
    schema, rows = create_table(draw_columns(random, 600) | columns)
    synopsis = fit_synopsis(schema, plan_rows(schema, rows[::2], 300_000), [rows], 4)
    check_synopsis(synopsis, rows)
    grids = [grid for each in synopsis.stratum_sets for tier in each.tiers for grid in (tier.totals, tier.bins) if grid]
    assert sum(grid.values.size for grid in grids) < 400_000
    assert len(synopsis.sample.columns) == len(schema.columns)


def test_pairs_that_outgrow_their_limit_lose_their_strata():
    schema, rows = TABLES["ordinary"](np.random.default_rng(13))
    plan = replace(plan_rows(schema, rows[:50]), max_pair_count=500)
    for row_count, has_pairs in ((100, True), (ROW_COUNT, False)):
        synopsis = fit_synopsis(schema, plan, [rows[:row_count]], 12)
        check_synopsis(synopsis, rows[:row_count])
        assert (("lane", "carrier") in [each.columns for each in synopsis.stratum_sets]) == has_pairs
