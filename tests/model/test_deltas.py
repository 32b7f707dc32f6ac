"""Deltas of few hosts, which have sums by key, and of many, which have only counts."""

import msgspec
import numpy as np
import pytest

from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.fitting.merging import merge_synopses
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure, RangeCondition
from tests.model.local_table import LocalTable
from tests.model.model_helpers import (
    SCHEMA,
    compute_truth,
    draw_zipf,
    encode_text,
    generate_rows,
    infer_table,
    list_groups,
)
from tests.model.model_sets import fit_delta, sample_model

COUNT = Measure("count", None)
MANY_HOST_COUNT = 100


def build_mixed_deltas(schema, rows, is_merged=True):
    """The first 30,000 rows come from many hosts, and the others from one."""

    def fit_models(draw):
        synopses = [
            fit_delta(schema, rows[:30_000], 0.05, draw, MANY_HOST_COUNT),
            fit_delta(schema, rows[30_000:], 0.05, draw),
        ]
        return ModelSet(schema, list(map(StoredSynopsis, [merge_synopses(synopses)] if is_merged else synopses)))

    return LocalTable.fit(schema, rows, fit_models)


def assert_exact_counts(schema, model, rows, name):
    aggregation = Aggregation(And(), (ColumnKey(name),), (COUNT,))
    expected = {key: [(count,) * 3] for key, (count,) in compute_truth(schema, rows, aggregation).items()}
    assert list_groups(ModelSet(schema, [model]).estimate_groups(aggregation, 0.95)) == expected


@pytest.mark.parametrize("group_columns", [("depot",), ("lane", "depot", "status")])
def test_deltas_of_many_hosts_count_every_value(group_columns):
    schema = msgspec.structs.replace(SCHEMA, group_columns=group_columns)
    for tick in range(4):
        rows = generate_rows(tick, 300 * 4**tick)
        for name in group_columns:
            assert_exact_counts(schema, sample_model(schema, rows, 0.05, host_count=MANY_HOST_COUNT), rows, name)


@pytest.mark.parametrize("names", [(), ("lane",), ("lane", "depot")])
@pytest.mark.parametrize("predicate", [And(), RangeCondition("weight", ((100.0, None),))])
def test_delta_without_sums_that_is_merged_with_a_full_one_is_covered(names, predicate):
    measures = (COUNT, Measure("sum", "weight"), Measure("avg", "margin"))
    aggregation = Aggregation(predicate, tuple(map(ColumnKey, names)), measures)
    build_mixed_deltas(SCHEMA, generate_rows(1, 60_000)).assert_miss_share(aggregation)


@pytest.mark.parametrize(("value", "last_value"), [("ok", None), (1.5, -1.0)])
@pytest.mark.parametrize("is_merged", [True, False])
def test_weight_that_only_a_full_delta_has_does_not_pass_for_sums_by_key(value, last_value, is_merged):
    random = np.random.default_rng(1)
    columns = {"lane": encode_text(random.integers(0, 20, 40_000)), "cost": random.integers(1, 1000, 40_000)}
    schema, rows = infer_table(columns | {"last": [value] * 39_999 + [last_value]}, "lane")
    table = build_mixed_deltas(schema, rows, is_merged)
    aggregation = Aggregation(And(), (ColumnKey("lane"),), (Measure("sum", "cost"), Measure("avg", "cost")))
    assert table.list_misses(aggregation)[1] == 40
    table.assert_miss_count(aggregation, max_count=2)


def test_sum_of_a_sparse_column_allows_for_unsampled_values_beside_certain_ones():
    random = np.random.default_rng(1)
    claims = (random.random(1_000_000) < 0.002) * random.pareto(1.3, 1_000_000)
    schema, rows = infer_table({"lane": random.integers(0, 200, len(claims)), "claim": claims}, "lane")
    table = LocalTable.fit(
        schema, rows, lambda draw: ModelSet(schema, [sample_model(schema, rows, 0.02, draw, MANY_HOST_COUNT)])
    )
    table.assert_each_cell_covers("SELECT lane, SUM(claim) FROM events GROUP BY 1")


def test_deltas_count_thousands_of_texts():
    labels = np.random.default_rng(1).integers(0, 6000, 8000)
    schema, rows = infer_table({"label": encode_text(labels), "id": encode_text(np.arange(8000))})
    assert_exact_counts(schema, sample_model(schema, rows, 0.05), rows, "label")
    assert_exact_counts(schema, sample_model(schema, rows, 1.0), rows, "id")


def test_frequent_value_is_filtered_in_a_column_with_too_many_to_list():
    codes = draw_zipf(np.random.default_rng(1), 100_000, 200_000)
    schema, rows = infer_table({"sku": encode_text(codes, codes == 3)})
    table = LocalTable.fit(schema, rows, lambda draw: ModelSet(schema, [sample_model(schema, rows, 0.05, draw)]))
    table.assert_each_cell_covers(sql := "SELECT COUNT(*) FROM events WHERE sku = '9'")
    assert all(cell.high / 4 < cell.low for cell in table.list_cells(sql))
