"""The paths that only large or unusual queries take: samples in place of mixtures, indexes and prepared sums."""

from functools import cache

import numpy as np
import pyarrow as pa
import pytest

from draftmark.model.key_tables import KeyTable
from draftmark.model.model_set import ModelSet
from draftmark.model.query import delta_plans, delta_runs, filter_plans, key_sums
from draftmark.model.query.group_ids import build_id_table
from draftmark.model.query.point_words import encode_points
from draftmark.sql.aggregation import Aggregation, ColumnKey, Measure, RangeCondition
from tests.model.model_helpers import (
    SCHEMA,
    STATE_NAMES,
    assert_groups_close,
    compute_truth,
    draw_zipf,
    encode_text,
    generate_rows,
    list_groups,
    list_misses,
    sample_model,
)
from tests.model.test_coverage import build_state, draw_aggregations
from tests.model.test_misleading_inputs import NUMBERS, ROW_COUNT, TIMES, ModelledTable, convert_times
from tests.model.test_random_schemas import check_estimates


@cache
def build_wide_table(state):
    random = np.random.default_rng(1)
    keys = {name: draw_zipf(random, count, ROW_COUNT) for name, count in (("lane", 400), ("carrier", 30), ("kind", 4))}
    numbers = {f"x{index}": random.gamma(3, 1 + keys["kind"] * (index % 2)) for index in range(18)}
    return ModelledTable(state, keys | numbers | {"city": encode_text(draw_zipf(random, 2000, ROW_COUNT))}, *keys)


@pytest.mark.parametrize("state", STATE_NAMES)
@pytest.mark.parametrize(
    "clauses",
    [
        "SUM(x17) FROM events WHERE x16 > 2 GROUP BY city",
        "AVG(x1) FROM events WHERE city LIKE '1%' GROUP BY lane, carrier, kind",
        f"SUM(x1) FROM events WHERE {' AND '.join(f'x{index} > 1' for index in range(12))} GROUP BY lane",
        "AVG(x3) FROM events WHERE carrier < 3 GROUP BY floor(x1 * 100)",
        "SUM(carrier), AVG(kind), MAX(carrier) FROM events WHERE x0 > 1 GROUP BY lane",
        "median(x1), STDDEV(x3), MIN(ts) FROM events WHERE x0 > 1 GROUP BY lane",
    ],
    ids=["many texts", "three group columns", "many filters", "many buckets", "summed group column", "distributions"],
)
def test_wide_table_is_answered(state, clauses):
    table = build_wide_table(state)
    aggregation = table.plan_query(f"SELECT COUNT(*), {clauses}")
    truth = compute_truth(table.schema, table.rows, aggregation)
    check_estimates(aggregation, table.model_set.estimate_groups(aggregation, 0.95), truth, has_only_hard_limits=False)
    misses, cell_count = list_misses(table.model_set, table.rows, aggregation)
    assert len(misses) < 0.05 * cell_count


def test_samples_of_windows_cover_in_place_of_their_mixtures(monkeypatch):
    monkeypatch.setattr(filter_plans, "_MAX_FILTER_COUNT", 0)
    model_set, rows = build_state("mixed")
    miss_shares = []
    for aggregation in draw_aggregations(16, 40):
        assert list_misses(model_set, rows, aggregation, widening=1e12)[0] == []
        misses, cell_count = list_misses(model_set, rows, aggregation)
        miss_shares.append(len(misses) / max(cell_count, 1))
    assert np.mean(miss_shares) < 0.05


@pytest.mark.parametrize("limit", [(key_sums, "MAX_KEY_SUM_COUNT"), (delta_runs, "_MIN_SUMMED_KEY_COUNT")])
def test_sums_of_keys_are_equal_from_each_delta_from_a_scan_and_from_the_run(monkeypatch, limit):
    def build_model_set():
        models = [sample_model(SCHEMA, generate_rows(tick, 5000), 0.1, tick) for tick in range(4)]
        ModelSet(SCHEMA, models[:3])
        return ModelSet(SCHEMA, models)

    prepared = build_model_set()
    monkeypatch.setattr(*limit, 0)
    unprepared = build_model_set()
    for aggregation in draw_aggregations(17, 30):
        assert_groups_close(*(list_groups(each.estimate_groups(aggregation, 0.95)) for each in (prepared, unprepared)))


@pytest.mark.parametrize("group_keys", [(), (ColumnKey("lane"),)])
def test_subtracting_excluded_points_equals_summing_the_matches(monkeypatch, group_keys):
    parts = [generate_rows(tick, 5000) for tick in range(3)]
    rows = pa.concat_tables(parts)
    model_set = ModelSet(SCHEMA, [sample_model(SCHEMA, part, 0.1, tick) for tick, part in enumerate(parts)])
    time_range = tuple(map(int, np.quantile(rows["ts"].cast(pa.int64()), [0.1, 0.8])))
    measures = (Measure("count"), Measure("count", "margin"), Measure("sum", "margin"), Measure("sum", "pieces"))
    aggregation = Aggregation(RangeCondition("ts", (time_range,)), group_keys, measures)

    def list_estimates():
        """Estimates of small groups can lie at their lower hard limits, which differ."""
        groups = list_groups(model_set.estimate_groups(aggregation, 0.95))
        return {key: [estimate for estimate, _, _ in cells] for key, cells in groups.items() if cells[0][0] > 100}

    expected = list_estimates()
    assert len(expected) >= (10 if group_keys else 1)
    monkeypatch.setattr(delta_plans, "_MIN_SAVED_POINT_COUNT", 0)
    monkeypatch.delattr(delta_plans.DeltaPlan, "sum_matches")
    assert_groups_close(list_estimates(), expected)
    assert list_misses(model_set, rows, aggregation, widening=1e12)[0] == []


def test_next_view_sums_only_the_points_of_its_new_delta(monkeypatch):
    models = [sample_model(SCHEMA, generate_rows(tick, 5000), 0.1, tick) for tick in range(3)]
    ModelSet(SCHEMA, models[:2])
    encoded_models = []
    monkeypatch.setattr(
        delta_runs, "encode_points", lambda model, maps: encoded_models.append(model) or encode_points(model, maps)
    )
    ModelSet(SCHEMA, models)
    assert encoded_models == models[2:]


def test_a_few_late_rows_in_deltas_widen_most_groups_little():
    late_us = TIMES[0] - 10**9
    columns = {"ts": convert_times(np.where(NUMBERS % 20_000 == 7, late_us, TIMES)), "site": NUMBERS % 499}
    table = ModelledTable("deltas", columns, "site")
    aggregation = table.plan_query(f"SELECT COUNT(*) FROM events WHERE ts < '{table.rows['ts'][0]}' GROUP BY site")
    assert list_misses(table.model_set, table.rows, aggregation)[0] == []
    assert np.median(table.model_set.estimate_groups(aggregation, 0.95).measures[0].high) < 20  # The rows of one point.


def test_signed_sums_of_combinations_cover():
    """Both signs are estimated as ratios to one count, so their errors add. The widening removes the margins."""
    random = np.random.default_rng(1)
    keys = {"site": random.integers(0, 200, ROW_COUNT), "kind": random.integers(0, 2, ROW_COUNT)}
    table = ModelledTable(
        "deltas", keys | {"x": random.choice([-1, 1], ROW_COUNT) * random.uniform(9, 11, ROW_COUNT)}, *keys
    )
    model_set = ModelSet(table.schema, [sample_model(table.schema, table.rows, 0.5)])
    misses, cell_count = list_misses(
        model_set, table.rows, table.plan_query("SELECT SUM(x) FROM events GROUP BY site, kind"), widening=0.6
    )
    assert len(misses) < 0.05 * cell_count


def test_zero_sums_cover_beside_a_group_of_large_values():
    """Large values are sampled with certainty, so they raise the prior of other strata but no sampling variance."""
    random = np.random.default_rng(1)
    keys = {"site": random.integers(0, 500, ROW_COUNT).clip(0, 3), "kind": random.integers(0, 2, ROW_COUNT)}
    table = ModelledTable("deltas", keys | {"x": (keys["site"] == 0) * random.uniform(900, 1100, ROW_COUNT)}, *keys)
    model_set = ModelSet(table.schema, [sample_model(table.schema, table.rows, 0.05)])
    aggregation = table.plan_query("SELECT SUM(x) FROM events WHERE kind = 1 GROUP BY site")
    assert not list_misses(model_set, table.rows, aggregation)[0]


def test_points_answer_filters_on_text_that_deltas_list_in_part():
    table = ModelledTable("deltas", {"sku": encode_text(draw_zipf(np.random.default_rng(1), 100_000, ROW_COUNT))})
    assert all(model.truncated_columns for model in table.model_set.models)
    for condition in ("sku LIKE '56%'", "sku IN ('31', '99999')", "sku >= '5'"):
        aggregation = table.plan_query(f"SELECT COUNT(*) FROM events WHERE {condition}")
        assert list_misses(table.model_set, table.rows, aggregation, widening=1.5)[0] == []
    table.assert_refusal("SELECT COUNT(*) FROM events WHERE sku LIKE 'x%'", "too many distinct values")


@pytest.mark.parametrize("id_count", [1000, 2**60])
def test_id_table_numbers_ids_in_order_of_appearance(id_count):
    ids = np.random.default_rng(1).choice(np.random.default_rng(2).integers(1, id_count, 300), 900)
    table = build_id_table(np.split(ids, 3), id_count)
    assert table.ids.tolist() == list(dict.fromkeys(ids.tolist()))
    assert np.array_equal(table.ids[table.find_indices(ids)], ids)
    assert table.find_indices(np.zeros(1, np.int64)) == len(table.ids)


def test_key_table_lists_only_the_keys_of_the_most_selective_column():
    codes = {"lane": np.arange(10_000) // 100, "carrier": np.arange(10_000) % 100}
    accepted_codes = {"lane": np.arange(50, dtype=np.int32), "carrier": np.array([70, 3, 500], np.int32)}
    keys = KeyTable(codes, np.ones(10_000)).list_candidates(accepted_codes)
    assert np.array_equal(keys, np.flatnonzero(np.isin(codes["carrier"], [3, 70])))
