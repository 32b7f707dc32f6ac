import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.model.coding.synopsis_format import Precision, decode_synopsis, encode_synopsis
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.fitting.coarsening import coarsen_grids
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.merging import attach_sample, merge_synopses, subtract_synopsis
from draftmark.model.fitting.planning import create_delta_plan
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure
from tests.model.fitting_tables import SETTINGS, TABLES, create_table, draw_columns, plan_rows, split_rows
from tests.model.model_helpers import compute_truth, list_groups
from tests.model.synopsis_checks import check_synopsis


def list_grids(synopsis):
    return [grid for each in synopsis.stratum_sets for tier in each.tiers for grid in (tier.totals, tier.bins) if grid]


def count_values(synopsis):
    return sum(grid.values.size for grid in list_grids(synopsis))


def add_noise(synopsis, seed):
    return decode_synopsis(encode_synopsis(synopsis, Precision(0.01, 0.1), seed))


@pytest.mark.parametrize("name", TABLES)
def test_parts_of_one_plan_add_to_the_whole(name):
    random = np.random.default_rng(1)
    schema, rows = TABLES[name](random)
    plan, parts = plan_rows(schema, rows[::4]), [rows[:0], *split_rows(random, rows, 4)]
    merged = merge_synopses(
        (fit_synopsis(schema, plan, [part], 6 + seed, seed) for seed, part in enumerate(parts)), plan.stratum_sets
    )
    check_synopsis(merged, rows)
    whole = fit_synopsis(schema, plan, [rows])
    assert merged.sample.level == 10
    assert [(grid.width, grid.values.shape[1:]) for grid in list_grids(merged)] == [
        (grid.width, grid.values.shape[1:]) for grid in list_grids(whole)
    ]


@pytest.mark.parametrize("is_structure_shared", [False, True])
@pytest.mark.parametrize("name", TABLES)
def test_parts_of_different_plans_add(name, is_structure_shared):
    random = np.random.default_rng(2)
    schema, rows = TABLES[name](random)
    first_plan, synopses = plan_rows(schema, rows[::2]), []
    for seed, part in enumerate(split_rows(random, rows, 4)):
        pilot = rows[seed % 2 :: 2] if is_structure_shared else part[::3]
        plan = plan_rows(
            schema, pilot, 10 ** random.uniform(3.5, 5.5), previous=first_plan if is_structure_shared else None
        )
        synopses.append(fit_synopsis(schema, plan, [part], 8, seed))
    merged = merge_synopses(synopses)
    check_synopsis(merged, rows)
    if name == "ordinary":
        assert (merged.stratum_sets[0].tiers[0].bins is not None) == is_structure_shared
    check_synopsis(coarsen_grids(merged, 5000, SETTINGS), rows)


def test_dithered_parts_keep_a_bound_on_their_noise():
    random = np.random.default_rng(3)
    schema, rows = TABLES["ordinary"](random)
    plan, parts = plan_rows(schema, rows[::4]), split_rows(random, rows, 4)
    merged = merge_synopses(
        add_noise(fit_synopsis(schema, plan, [part], 8, seed), seed) for seed, part in enumerate(parts)
    )
    assert merged.stratum_sets[0].tiers[0].bins.noise.all()
    check_synopsis(merged, rows)
    check_synopsis(coarsen_grids(merged, 20_000, SETTINGS), rows)


@pytest.mark.parametrize("is_old_first", [False, True])
def test_added_columns_are_null_in_older_rows(is_old_first):
    columns = draw_columns(np.random.default_rng(4))
    added = {"fee": pa.array(columns["delay"]), "tier": columns["status"], "paid": columns["due"]}
    is_new = np.arange(len(columns["ts"])) >= 5000
    masked = {name: values.take(pa.array(np.arange(len(is_new)), mask=~is_new)) for name, values in added.items()}
    (old_schema, old_rows), (schema, rows) = create_table(columns), create_table(columns | masked)
    old_plan = plan_rows(old_schema, old_rows[:5000])
    old = fit_synopsis(old_schema, old_plan, [old_rows[:5000]], 8, 1)
    for plan in (old_plan, plan_rows(schema, rows[5000:])):
        new = fit_synopsis(schema, plan, [rows[5000:]], 8, 2)
        merged = merge_synopses([old, new] if is_old_first else [new, old])
        check_synopsis(merged, rows)
        assert ("fee" in merged.measures) == (plan is not old_plan)
        assert len(merged.sample.columns) == len(schema.columns)


def test_synopses_with_different_group_columns_are_refused():
    schema, rows = TABLES["ordinary"](np.random.default_rng(5))
    schemas = [schema, replace(schema, group_columns=("lane",))]
    with pytest.raises(ValueError, match="group_columns differ"):
        merge_synopses(fit_synopsis(each, plan_rows(each, rows[:50]), [rows[:50]]) for each in schemas)


@pytest.mark.parametrize("name", TABLES)
def test_window_takes_the_sample_of_its_deltas(name):
    random = np.random.default_rng(6)
    schema, rows = TABLES[name](random)
    delta_plan, parts = create_delta_plan(plan_rows(schema, rows[:500]), 500, SETTINGS), split_rows(random, rows, 3)
    deltas = merge_synopses(fit_synopsis(schema, delta_plan, [part], 8, seed) for seed, part in enumerate(parts))
    report = fit_synopsis(schema, plan_rows(schema, rows[::4]), [rows])
    window = attach_sample(report, deltas)
    check_synopsis(window, rows)
    assert window.sample.columns["row_id"].equals(deltas.sample.columns["row_id"])
    with pytest.raises(ValueError, match="rows"):
        attach_sample(report, replace(deltas, row_count=1))


@pytest.mark.parametrize("has_noise", [False, True])
@pytest.mark.parametrize("name", ["ordinary", "null_columns", "without_measures", "stray_times", "only_time"])
def test_subtraction_inverts_addition(name, has_noise):
    random = np.random.default_rng(7)
    schema, rows = TABLES[name](random)
    plan = plan_rows(schema, rows[::4])
    synopsis = fit_synopsis(schema, plan, [rows], 8, 7)
    synopsis = add_noise(synopsis, 7) if has_noise else synopsis
    widths, removed_count = {grid.width for grid in list_grids(synopsis)}, 0
    for share in (0.001, 0.5, 1):
        is_deleted = random.random(len(rows)) < share
        deleted, rows = rows.filter(is_deleted), rows.filter(~is_deleted)
        is_sampled_row_deleted = np.isin(synopsis.sample.columns["row_id"], deleted["row_id"])
        synopsis = subtract_synopsis(synopsis, fit_synopsis(schema, plan, [deleted]), is_sampled_row_deleted)
        check_synopsis(synopsis, rows)
        removed_count += len(deleted)
        assert synopsis.sample.level == 8 and len(synopsis.sample.levels) == np.sum(~is_sampled_row_deleted)
        assert {grid.width for grid in list_grids(synopsis)} <= widths and not synopsis.has_attained_extremes
        for tier in synopsis.stratum_sets[0].tiers:
            assert tier.totals.values[..., -1].sum() == removed_count


def test_coarsening_meets_its_budget_with_few_tiers():
    schema, rows = TABLES["ordinary"](np.random.default_rng(8))
    synopsis = fit_synopsis(schema, plan_rows(schema, rows[::2], 2_000_000), [rows], 8)
    floor = count_values(coarsen_grids(synopsis, 0, SETTINGS))
    for value_count in (300_000, 30_000):
        synopsis = coarsen_grids(synopsis, value_count, SETTINGS)
        check_synopsis(synopsis, rows)
        assert 0.4 * value_count < count_values(synopsis) - floor < 1.2 * value_count
        assert all(len(each.tiers) <= 16 for each in synopsis.stratum_sets)


def test_counts_of_a_trillion_rows_are_exact():
    schema, rows = TABLES["ordinary"](np.random.default_rng(9))
    synopsis = single = fit_synopsis(schema, plan_rows(schema, rows[::2]), [rows])
    for _ in range(27):
        synopsis = merge_synopses([synopsis, synopsis])
    synopsis = decode_synopsis(encode_synopsis(merge_synopses([synopsis, single]), Precision(0.1, 0.1), 0))
    aggregation = Aggregation(And(), (ColumnKey("lane"),), (Measure("count"),))
    groups = list_groups(ModelSet(schema, [StoredSynopsis(synopsis)]).estimate_groups(aggregation, 0.95))
    counts = compute_truth(schema, rows, aggregation)
    assert groups == {key: [((2**27 + 1) * count,) * 3] for key, (count,) in counts.items()}
