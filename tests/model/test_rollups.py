"""Cubes give exact products, comparisons and extremes; sketches give distinct counts; bins give the top identifiers."""

from functools import cache

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from draftmark.bench.accuracy import answer_from_models
from draftmark.column_types import ColumnType
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.batches import Batch
from draftmark.model.format.rollups import Rollups
from draftmark.model.model_set import ModelSet, open_model
from draftmark.model.training.sizing import choose_limits
from draftmark.model.training.sketches import SketchBuilder, SketchLayout, merge_sketches
from draftmark.model.training.window_training import WindowMerger, answer_request, combine_answers, split_answer
from draftmark.schema import Column
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.planning.planner import plan_select
from tests.model.model_helpers import (
    HOUR_US,
    assert_groups_close,
    compute_truth,
    draw_zipf,
    encode_text,
    infer_table,
    list_groups,
    list_misses,
    sample_model,
    split_rows,
    train_file,
    train_model,
)

ROW_COUNT = 200_000
FIRST_DAY_US = 20_454 * 24 * HOUR_US  # 2026-01-01
TWO_DAYS = "ts >= '2026-01-02' AND ts < '2026-01-04'"
EXACT_QUERIES = [
    "SELECT SUM(weight * cost), AVG(weight * cost), COUNT(weight * cost) FROM events",
    "SELECT site, SUM(weight * (1 - pieces) / 1000), AVG(pieces * pieces) FROM events WHERE kind = '1' GROUP BY 1",
    "SELECT kind, SUM(weight - cost) FROM events WHERE site <> 2 GROUP BY 1",
    "SELECT date_trunc('day', ts), COUNT(*), SUM(weight * cost) FROM events GROUP BY 1",
    "SELECT kind, COUNT(*) FROM events WHERE weight = cost GROUP BY 1",
    "SELECT kind, COUNT(*) FROM events WHERE cost - weight >= 0 GROUP BY 1",
    "SELECT COUNT(*) FILTER (WHERE weight > cost), COUNT(*) FILTER (WHERE pieces <> cost) FROM events",
    f"SELECT site, MAX(cost), MIN(cost), MAX(pieces), COUNT(*) FROM events WHERE {TWO_DAYS} GROUP BY 1",
    "SELECT kind, MIN(cost), AVG(cost * pieces) FROM events GROUP BY 1",
    "SELECT SUM(weight * cost), MAX(cost) FROM events WHERE kind = 'absent'",
]
ESTIMATED_QUERIES = [
    "SELECT site, MAX(cost) FROM events WHERE ts < '2026-01-02 07:00' GROUP BY 1",
    "SELECT extract(hour FROM ts), MAX(cost) FROM events GROUP BY 1",
    "SELECT site, SUM(pieces * pieces / 2), SUM(weight * weight * pieces), SUM(weight * cost) FROM events GROUP BY 1",
    "SELECT site, COUNT(*), SUM(weight) FROM events WHERE weight > cost GROUP BY 1",
    "SELECT site, COUNT(*) FROM events WHERE weight > 2 * cost GROUP BY 1",
    "SELECT site, SUM(weight::int * pieces) FROM events GROUP BY 1",
]


@cache
def generate_table():
    random = np.random.default_rng(1)
    kinds, weights = draw_zipf(random, 4, ROW_COUNT), random.lognormal(3, 1, ROW_COUNT)
    weights[[5, 150_000]] = 1e9  # Outliers.
    costs = np.where(random.random(ROW_COUNT) < 0.3, weights, random.lognormal(3, 1, ROW_COUNT))
    columns = {
        "ts": pa.array(FIRST_DAY_US + np.arange(ROW_COUNT) * (96 * HOUR_US // ROW_COUNT), pa.timestamp("us")),
        "site": random.integers(0, 3, ROW_COUNT),
        "kind": encode_text(kinds, random.random(ROW_COUNT) < 0.05),
        "weight": weights,
        "cost": pa.array(costs, mask=(kinds == 3) | (random.random(ROW_COUNT) < 0.1)),
        "pieces": random.geometric(0.1, ROW_COUNT),
        "user_id": pa.array(
            draw_zipf(random, 100_000, ROW_COUNT) * 2_654_435_761 % 2**40, mask=random.random(ROW_COUNT) < 0.03
        ),
    }
    return infer_table(columns, "site")


@cache
def build_models(state):
    schema, rows = generate_table()
    if state == "settled":
        return ModelSet(schema, [train_model(schema, rows)])
    background = open_model(train_file(schema, rows[130_000:199_500], 2, is_settled=False))
    deltas = sample_model(schema, rows[199_500:199_800], 0.2), sample_model(schema, rows[199_800:], 1.0)
    return ModelSet(schema, [train_model(schema, rows[:130_000]), background, *deltas])


def merge_reports(schema, rows, host_count, base=None, is_settled=True):
    """Train through every message, with partitioned reports if there are many hosts."""
    limits = choose_limits(schema, len(rows), 4_000_000, host_count, is_settled)
    merger, shards = WindowMerger(schema, limits), list(enumerate(split_rows(rows, host_count)))
    for seed, shard in shards:
        merger.add_summary(answer_request(merger.request_summaries(), [shard], seed))
    request = merger.request_reports(base, 8_000_000)
    reports = [answer_request(request, [shard], seed) for seed, shard in shards]
    if limits.partition_count > 1:
        partitions = zip(*(split_answer(request, report) for report in reports), strict=True)
        reports = [combine_answers(request, partition, 0) for partition in partitions]
    for report in reports:
        merger.add_report(report)
    assert merger.is_extension == (base is not None)
    return merger


def plan_query(sql, schema=None):
    return plan_select(parse_statement(sql), schema or generate_table()[0], 0, "UTC").aggregations[0]


def assert_exact_answer(model_set, rows, sql):
    aggregation = plan_query(sql, model_set.schema)
    truth, estimates = compute_truth(model_set.schema, rows, aggregation), model_set.estimate_groups(aggregation, 0.95)
    assert_groups_close(list_groups(estimates), {key: [(each,) * 3 for each in cells] for key, cells in truth.items()})
    assert estimates.may_be_empty is None or not estimates.may_be_empty.any()


def count_distinct_users(rows):
    return len(rows["user_id"].drop_null().unique())


def answer_query(model_set, sql):
    return answer_from_models(model_set.schema, model_set, sql, 0.95)[0].to_pylist()


@pytest.mark.parametrize("sql", EXACT_QUERIES)
def test_cubes_of_a_settled_window_are_exact(sql):
    assert_exact_answer(build_models("settled"), generate_table()[1], sql)


@pytest.mark.parametrize("is_extension", [False, True])
def test_rollups_of_partitioned_reports_and_of_extensions_have_every_row(is_extension):
    schema, rows = generate_table()
    if is_extension:
        checkpoint = merge_reports(schema, rows[:120_000], 2).save_checkpoint()
        merger = merge_reports(schema, rows[120_000:], 2, checkpoint, is_settled=False)
    else:
        merger = merge_reports(schema, rows, 20)
    model_set = ModelSet(schema, [open_model(merger.build_model())])
    for sql in EXACT_QUERIES:
        if is_extension and "ts" in sql:  # The cubes' last bucket takes all later rows, so the mixture answers.
            assert all(low < high for *_, (_, low, high) in list_misses(model_set, rows, plan_query(sql))[0])
        else:
            assert_exact_answer(model_set, rows, sql)
    (row,) = answer_query(model_set, "SELECT COUNT(DISTINCT user_id) AS n FROM events")
    assert row["n_low"] <= count_distinct_users(rows) <= row["n_high"] < 1.04 * row["n_low"]


@pytest.mark.parametrize("name", ["kind", "floor"])
def test_cubes_do_not_answer_for_a_value_that_their_layout_lacks(name):
    random, row_count = np.random.default_rng(2), 120_000
    codes = random.integers(0, 3, row_count)
    codes[-200:] = 3
    columns = {name: encode_text(codes) if name == "kind" else codes, "x": random.random(row_count)}
    schema, rows = infer_table(columns | {"y": random.random(row_count)})
    checkpoint = merge_reports(schema, rows[:60_000], 2).save_checkpoint()
    model_set = ModelSet(schema, [open_model(merge_reports(schema, rows[60_000:], 2, checkpoint).build_model())])
    assert_exact_answer(model_set, rows, "SELECT SUM(x * y) FROM events")
    answer = answer_query(model_set, f"SELECT {name}, SUM(x * y) AS total FROM events GROUP BY 1 ORDER BY 1")
    assert len(answer) == 4 and all(row["total_low"] < row["total_high"] for row in answer)


def test_rows_before_an_added_column_count_as_null():
    (schema, rows), random = generate_table(), np.random.default_rng(3)
    added = Column("tax", ColumnType.DOUBLE), Column("order_id", ColumnType.BIGINT)
    new_schema = msgspec.structs.replace(schema, columns=schema.columns + added)
    is_old = np.arange(ROW_COUNT) < 100_000
    new_rows = rows.append_column("tax", pa.array(random.random(ROW_COUNT), mask=is_old))
    new_rows = new_rows.append_column("order_id", pa.array(np.arange(ROW_COUNT) // 4, mask=is_old))
    model_set = ModelSet(new_schema, [train_model(schema, rows[:100_000]), train_model(new_schema, new_rows[100_000:])])
    aggregation = plan_query("SELECT site, SUM(tax * pieces), MAX(tax) FROM events GROUP BY 1", new_schema)
    assert list_misses(model_set, new_rows, aggregation) == ([], 6)
    (row,) = answer_query(model_set, "SELECT COUNT(DISTINCT order_id) AS n FROM events")
    assert row["n_low"] <= 25_000 <= row["n_high"] < 1.04 * row["n_low"]


@pytest.mark.parametrize("state", ["settled", "streaming"])
def test_cubes_combine_with_estimates(state):
    rows = generate_table()[1]
    results = [list_misses(build_models(state), rows, plan_query(sql)) for sql in EXACT_QUERIES + ESTIMATED_QUERIES]
    misses = [miss for own_misses, _ in results for miss in own_misses]
    assert len(misses) <= 0.05 * sum(cell_count for _, cell_count in results), misses
    assert all(low < high for *_, (_, low, high) in misses)


@pytest.mark.parametrize("state", ["settled", "streaming"])
@pytest.mark.parametrize("condition", ["TRUE", TWO_DAYS])
def test_sketches_certify_distinct_counts(state, condition):
    sql = f"SELECT COUNT(DISTINCT user_id) AS n FROM events WHERE {condition}"
    (expected,), (row,) = compute_truth(*generate_table(), plan_query(sql))[()], answer_query(build_models(state), sql)
    assert row["n_low"] <= expected <= row["n_high"] < row["n_low"] + (0.04 if state == "settled" else 0.05) * expected
    subquery = f"SELECT COUNT(*) AS n FROM (SELECT DISTINCT user_id FROM events WHERE {condition}) users"
    assert answer_query(build_models(state), subquery)[0]["n"] == row["n"] + 1  # NULL is a distinct row.


def test_cubes_count_each_occurrence_of_a_window():
    single, sql = build_models("settled"), "SELECT SUM(pieces * pieces) AS total FROM events"
    (row,) = answer_query(ModelSet(single.schema, 2 * single.models), sql)
    assert row["total_low"] == row["total_high"] == 2 * answer_query(single, sql)[0]["total"]


def assert_distinct_counts(model_set, rows, sql):
    aggregation = plan_query(sql, model_set.schema)
    truth, groups = compute_truth(model_set.schema, rows, aggregation), model_set.estimate_groups(aggregation, 0.99)
    assert list_groups(groups).keys() == truth.keys()
    for key, ((_, low, high),) in list_groups(groups).items():
        assert low <= truth[key][0] <= high < 1.06 * low


def test_sketches_count_by_day_after_an_extension():
    schema, rows = generate_table()
    checkpoint = merge_reports(schema, rows[:70_000], 2).save_checkpoint()
    model_set = ModelSet(schema, [open_model(merge_reports(schema, rows[70_000:], 2, checkpoint).build_model())])
    assert_distinct_counts(model_set, rows, "SELECT ts::date, COUNT(DISTINCT user_id) FROM events GROUP BY 1")


@pytest.mark.parametrize(
    "clauses",
    [
        "GROUP BY site",
        "WHERE ts >= '2026-02-01' AND ts < '2026-03-01' GROUP BY site",
        "WHERE site IS NULL OR site = 1 GROUP BY date_trunc('month', ts)",
    ],
)
def test_sketches_count_by_a_small_group_column_and_month(clauses):
    random = np.random.default_rng(4)
    columns = {
        "ts": pa.array(FIRST_DAY_US + random.integers(0, 85 * 24 * HOUR_US, ROW_COUNT), pa.timestamp("us")),
        "site": pa.array(random.integers(0, 3, ROW_COUNT), mask=random.random(ROW_COUNT) < 0.001),
        "user_id": random.integers(0, 50_000, ROW_COUNT),
    }
    schema, rows = infer_table(columns, "site")
    model = open_model(merge_reports(schema, rows, 5).build_model())
    assert len(model.rollups.sketches["user_id", "site"].time_ranges) == 3 * 4
    assert_distinct_counts(ModelSet(schema, [model]), rows, f"SELECT COUNT(DISTINCT user_id) FROM events {clauses}")


@pytest.mark.parametrize("condition", ["weight > 20", "ts < '2026-01-02 07:00'"])
def test_distinct_count_under_another_filter_needs_a_scan(condition):
    with pytest.raises(DraftmarkError, match="no sketches") as error:
        answer_query(build_models("settled"), f"SELECT COUNT(DISTINCT user_id) FROM events WHERE {condition}")
    assert error.value.code is ErrorCode.NEEDS_EXACT


@pytest.mark.parametrize("values", [("", "a", "b", "c"), (0, -1, 2**52, 7)])
@pytest.mark.parametrize("group_columns", [(), ("order_id",)])
def test_sketches_and_deltas_agree_on_values_and_skip_null(values, group_columns):
    schema, rows = infer_table({"order_id": [*values[:3], None] * 5000 + [None, *values]}, *group_columns)
    model_set = ModelSet(schema, [train_model(schema, rows[:-5]), sample_model(schema, rows[-5:], 1.0)])
    aggregation = plan_query("SELECT COUNT(DISTINCT order_id) FROM events", schema)
    assert list_groups(model_set.estimate_groups(aggregation, 0.95))[()] == [(4, 4, 5)]


def test_unsampled_rows_of_deltas_widen_a_distinct_count_or_need_a_scan():
    schema, rows = infer_table({"user_id": np.arange(120_000)})
    window, sql = train_model(schema, rows[:100_000]), "SELECT COUNT(DISTINCT user_id) AS n FROM events"
    (row,) = answer_query(ModelSet(schema, [window, sample_model(schema, rows[100_000:103_800], 0.02)]), sql)
    assert row["n_low"] <= 103_800 <= row["n_high"]
    with pytest.raises(DraftmarkError, match="no sketches"):
        answer_query(ModelSet(schema, [window, sample_model(schema, rows[100_000:], 0.02)]), sql)


@pytest.mark.parametrize("confidence", [0.95, 0.99])
@pytest.mark.parametrize("value_count", [300, 3000, 30_000])
def test_sketches_cover_at_the_stated_rate(value_count, confidence):
    """Each of 200 days has its own values, and two hosts' sketches of them."""
    day_count = 200
    layout = SketchLayout(pa.array(FIRST_DAY_US + np.arange(day_count) * 24 * HOUR_US, pa.timestamp("us")), {})
    user_ids = np.arange(day_count * value_count)
    times = pa.array(FIRST_DAY_US + user_ids // value_count * 24 * HOUR_US, pa.timestamp("us"))
    schema, rows = infer_table({"ts": times, "user_id": user_ids})
    parts = []
    for shard in split_rows(rows, 2):
        builder = SketchBuilder("user_id", layout)
        builder.add_batch(Batch(schema, shard))
        parts.append(builder.build_sketches())
    model = train_model(schema, rows.take(user_ids[:: value_count // 100]))
    model.rollups = Rollups(None, {("user_id", ""): merge_sketches(*parts, layout, None)})
    aggregation = plan_query("SELECT ts::date, COUNT(DISTINCT user_id) FROM events GROUP BY 1", schema)
    groups = list_groups(ModelSet(schema, [model]).estimate_groups(aggregation, confidence))
    _, lows, highs = np.array(list(groups.values()))[:, 0].T
    assert len(groups) == day_count and np.mean((lows <= value_count) & (value_count <= highs)) >= confidence
    assert confidence > 0.95 or (highs - lows).max() <= 0.04 * value_count


@pytest.mark.parametrize("state", ["settled", "streaming"])
@pytest.mark.parametrize("aggregate", ["COUNT(*)", "SUM(pieces)"])
def test_top_groups_of_an_identifier(state, aggregate):
    sql = f"SELECT user_id, {aggregate} AS n FROM events WHERE kind = '0' GROUP BY 1 ORDER BY 2 DESC LIMIT 3"
    truth, answer = compute_truth(*generate_table(), plan_query(sql)), answer_query(build_models(state), sql)
    assert [(row["user_id"],) for row in answer] == sorted(truth, key=truth.get, reverse=True)[:3]
    assert all(row["n_low"] <= truth[row["user_id"],][0] <= row["n_high"] for row in answer)
    with pytest.raises(DraftmarkError):
        answer_query(build_models(state), sql + "000")
