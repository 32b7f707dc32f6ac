"""What deltas list of keys and text, in their full and compact forms."""

import msgspec
import numpy as np
import pytest

from draftmark.model.compact_delta import CompactDeltaBuilder, KeyReference
from draftmark.model.delta import build_delta, choose_sample_rate, merge_deltas
from draftmark.model.model_set import ModelSet, open_model
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure, RangeCondition, TextCondition
from tests.model.model_helpers import (
    SCHEMA,
    compute_truth,
    draw_zipf,
    encode_text,
    generate_rows,
    infer_table,
    list_groups,
    list_misses,
    sample_model,
    split_rows,
)

COUNT = Measure("count", None)


def merge_compact_deltas(schema, rows, builders, reference):
    """Return the model file, the next reference and the bytes of the deltas."""
    deltas = [
        (shard_id, builder.build_delta(schema, [shard], 0.05, shard_id, reference.get_offer(shard_id)))
        for shard_id, (builder, shard) in enumerate(zip(builders, split_rows(rows, len(builders)), strict=True))
    ]
    return *reference.merge_deltas(schema, deltas), sum(len(delta) for _, delta in deltas)


def assert_exact_counts(schema, model, rows, name):
    aggregation = Aggregation(And(), (ColumnKey(name),), (COUNT,))
    expected = {key: [(count,) * 3] for key, (count,) in compute_truth(schema, rows, aggregation).items()}
    assert list_groups(ModelSet(schema, [model]).estimate_groups(aggregation, 0.95)) == expected


@pytest.mark.parametrize("group_columns", [(), ("depot",), ("lane", "depot", "status")])
def test_compact_deltas_count_every_value_when_a_host_loses_the_reference(group_columns):
    schema = msgspec.structs.replace(SCHEMA, group_columns=group_columns)
    builders, reference = [CompactDeltaBuilder() for _ in range(3)], KeyReference()
    for tick, expected_holder_ids in enumerate([set(), {0, 1, 2}, {0, 2}, {0, 1, 2}]):
        rows = generate_rows(tick, 300 * 4**tick)
        builders[1] = CompactDeltaBuilder() if tick == 2 else builders[1]
        file, reference, _ = merge_compact_deltas(schema, rows, builders, reference)
        assert reference.holder_ids == expected_holder_ids and open_model(file).row_count == len(rows)
        for name in group_columns:
            assert_exact_counts(schema, open_model(file), rows, name)


def test_reference_replaces_the_names_of_values():
    random = np.random.default_rng(1)
    names = random.integers(10**12, size=2000).astype(str)
    schema, rows = infer_table({"a": random.choice(names, 8000), "x": random.random(8000)}, "a")
    builders = [CompactDeltaBuilder()]
    _, reference, first_bytes = merge_compact_deltas(schema, rows, builders, KeyReference())
    assert 2 * merge_compact_deltas(schema, rows, builders, reference)[2] < first_bytes
    assert 1.5 * first_bytes < len(build_delta(schema, [rows], 0.05, 0))


@pytest.mark.parametrize("names", [(), ("lane",), ("lane", "depot")])
@pytest.mark.parametrize("predicate", [And(), RangeCondition("weight", ((100.0, None),))])
def test_compact_delta_that_is_coalesced_with_a_full_one_is_honest(names, predicate):
    rows = generate_rows(1, 60_000)
    compact, _, _ = merge_compact_deltas(SCHEMA, rows[:30_000], [CompactDeltaBuilder()] * 3, KeyReference())
    model = open_model(merge_deltas(SCHEMA, [build_delta(SCHEMA, [rows[30_000:]], 0.05, 9), compact]))
    measures = (COUNT, Measure("sum", "weight"), Measure("avg", "margin"))
    aggregation = Aggregation(predicate, tuple(map(ColumnKey, names)), measures)
    misses, cell_count = list_misses(ModelSet(SCHEMA, [model]), rows, aggregation)
    assert len(misses) <= 0.05 * cell_count


@pytest.mark.parametrize(("value", "last_value"), [("ok", None), (1.5, -1.0)])
@pytest.mark.parametrize("is_coalesced", [True, False])
def test_weight_that_only_a_full_delta_has_does_not_pass_for_sums_by_key(value, last_value, is_coalesced):
    random = np.random.default_rng(1)
    columns = {"lane": encode_text(random.integers(0, 20, 40_000)), "cost": random.integers(1, 1000, 40_000)}
    schema, rows = infer_table(columns | {"last": [value] * 39_999 + [last_value]}, "lane")
    compact, _, _ = merge_compact_deltas(schema, rows[:30_000], [CompactDeltaBuilder()] * 3, KeyReference())
    files = [compact, merge_deltas(schema, [build_delta(schema, [rows[30_000:]], 0.05, 9)])]
    model_set = ModelSet(schema, list(map(open_model, [merge_deltas(schema, files)] if is_coalesced else files)))
    aggregation = Aggregation(And(), (ColumnKey("lane"),), (Measure("sum", "cost"), Measure("avg", "cost")))
    misses, cell_count = list_misses(model_set, rows, aggregation)
    assert cell_count == 40 and len(misses) <= 2


def test_sum_of_a_sparse_column_allows_for_unsampled_values_beside_certain_ones():
    random = np.random.default_rng(1)
    claims = (random.random(1_000_000) < 0.002) * random.pareto(1.3, 1_000_000)
    schema, rows = infer_table({"lane": random.integers(0, 200, len(claims)), "claim": claims}, "lane")
    shards, reference = list(enumerate(split_rows(rows, 100))), KeyReference()
    deltas = [(i, CompactDeltaBuilder().build_delta(schema, [each], 0.02, i, reference.offer)) for i, each in shards]
    model_set = ModelSet(schema, [open_model(reference.merge_deltas(schema, deltas)[0])])
    aggregation = Aggregation(And(), (ColumnKey("lane"),), (Measure("sum", "claim"),))
    assert list_misses(model_set, rows, aggregation) == ([], 200)


def test_deltas_list_thousands_of_texts_but_only_sampled_identifiers():
    labels = np.random.default_rng(1).integers(0, 6000, 8000)
    schema, rows = infer_table({"label": encode_text(labels), "id": encode_text(np.arange(8000))})
    model = sample_model(schema, rows, 0.05)
    assert model.summaries[0].text_counts.keys() == set(map(str, labels))
    assert len(model.summaries[1].text_counts) == len(model.multiplicities) + 1 and model.truncated_columns == {"id"}
    assert_exact_counts(schema, sample_model(schema, rows, 1.0), rows, "id")


def test_frequent_value_is_filtered_in_a_column_with_too_many_to_list():
    codes = draw_zipf(np.random.default_rng(1), 100_000, 200_000)
    schema, rows = infer_table({"sku": encode_text(codes, codes == 3)})
    model = sample_model(schema, rows, 0.05)
    aggregation = Aggregation(TextCondition("sku", "in", ("9",)), (), (COUNT,))
    ((_, low, high),) = list_groups(ModelSet(schema, [model]).estimate_groups(aggregation, 0.99))[()]
    assert model.truncated_columns == {"sku"} and high / 4 < low <= np.count_nonzero(codes == 9) <= high


@pytest.mark.parametrize(
    ("row_count", "duration_s", "host_count", "expected_rate"),
    [
        (8192, 2, 1, 1.0),
        (16_384, 1e9, 1, 0.5),
        (1_000_000, 2, 1, 0.06),
        (4_000_000, 2, 32, 0.03),
        (2_000_000, 1, 32, 0.03),
        (4_000_000, 2, 33, 0.02),
        (6_200_000, 2, 1, 0.02),
        (25_000_000, 1e9, 1, 0.005),
    ],
)
def test_sample_rate_bounds_the_points_per_second(row_count, duration_s, host_count, expected_rate):
    assert choose_sample_rate(row_count, duration_s, host_count) == pytest.approx(expected_rate)


def test_sample_rate_falls_to_the_base_rate_while_training_is_behind():
    rates = [choose_sample_rate(2_000_000, 2, 1, backlog_s) for backlog_s in (20, 40, 600)]
    assert rates == pytest.approx([0.06, 0.03, 0.02])
