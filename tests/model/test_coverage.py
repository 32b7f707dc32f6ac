"""Random aggregations over every kind of model: no group is missing, limits are hard and intervals cover."""

import functools

import numpy as np
import pyarrow as pa
import pytest

from draftmark.model.estimation.model_set import ModelSet
from draftmark.sql.aggregation import (
    Aggregation,
    And,
    ColumnKey,
    Measure,
    NumericBucketKey,
    Or,
    RangeCondition,
    TextCondition,
    TimeBucketKey,
    TimeFieldKey,
    TopGroups,
)
from tests.model.local_table import LocalTable
from tests.model.model_helpers import (
    HOUR_US,
    SCHEMA,
    START_US,
    compute_truth,
    generate_rows,
    infer_table,
    list_groups,
    list_misses,
)
from tests.model.model_sets import sample_model, train_model
from tests.model.redraws import MISS_RATE, assert_mean_at_most

GROUP_KEYS = [
    ColumnKey("lane"),
    ColumnKey("depot"),
    ColumnKey("status"),
    ColumnKey("pieces"),
    TimeBucketKey("ts", "fixed", 6 * HOUR_US),
    TimeFieldKey("ts", "hour"),
    NumericBucketKey("weight", 2000),
]
MEASURES = (Measure("count"), Measure("count", "margin"), Measure("sum", "margin"), Measure("avg", "weight"))


@functools.lru_cache(6)
def build_state(name, seed):
    if name == "points":
        rows = generate_rows(1, 3000)
        return ModelSet(SCHEMA, [sample_model(SCHEMA, rows, 1.0)]), rows
    if name == "samples":
        parts = [generate_rows(2 + index, 60_000, 24 * index, 24) for index in range(2)]
        models = [sample_model(SCHEMA, part, 0.05, seed) for part in parts]
    elif name == "mixed":
        parts = [generate_rows(4, 150_000, 0, 30), generate_rows(5, 40_000, 25, 20), generate_rows(6, 20_000, 40, 8)]
        parts.append(generate_rows(7, 50, 47, 1))
        models = [train_model(SCHEMA, part, seed=seed) for part in parts[:2]]
        models += [sample_model(SCHEMA, parts[2], 0.1, seed), sample_model(SCHEMA, parts[3], 1.0)]
    else:
        parts = [generate_rows(8, 400_000)]
        models = [train_model(SCHEMA, parts[0], 50 if name == "many_shards" else 2, seed=seed)]
    return ModelSet(SCHEMA, models), pa.concat_tables(parts)


def build_table(state):
    return LocalTable.fit(SCHEMA, build_state(state, 0)[1], lambda draw: build_state(state, draw)[0])


def draw_condition(random):
    matches_null = bool(random.random() < 0.2)
    column = random.choice(["ts", "ts", "lane", "depot", "status", "pieces", "weight", "margin"]).item()
    if column in ("lane", "status"):
        values = [f"lane-{index}" for index in range(12)] if column == "lane" else ["open", "closed", "lost", "absent"]
        return TextCondition(
            column, "in", tuple(random.choice(values, 2).tolist()), bool(random.random() < 0.3), matches_null
        )
    low, high = sorted(
        {
            "ts": (START_US + random.uniform(0, 48, 2) * HOUR_US).astype(np.int64),
            "depot": random.choice(20, 2, replace=False),
            "pieces": random.choice(12, 2, replace=False),
            "weight": np.array([random.choice([500.0, 300.0, 40.0]), random.lognormal(5, 2)]),
            "margin": random.normal(0, 60, 2),
        }[column].tolist()
    )
    ranges = [((low, high),), ((None, high),), ((low, None),), ((None, low), (high, None))][random.integers(4)]
    return RangeCondition(column, ranges, matches_null and column != "ts")


def draw_aggregations(seed, count):
    random = np.random.default_rng(seed)
    for _ in range(count):
        operands = [
            draw_condition(random) if random.random() < 0.85 else Or((draw_condition(random), draw_condition(random)))
            for _ in range(random.integers(5))
        ]
        keys = [GROUP_KEYS[index] for index in random.choice(len(GROUP_KEYS), random.integers(3), replace=False)]
        measures = (*MEASURES, Measure("sum", "pieces", draw_condition(random)))
        yield Aggregation(And(tuple(operands)), tuple(keys), measures)


STATES = ["window", "many_shards", "samples", "mixed"]


@pytest.mark.parametrize("state", STATES)
def test_hard_limits_always_hold(state):
    model_set, rows = build_state(state, 0)
    for aggregation in draw_aggregations(11, 80):
        # Widening without bound leaves only the hard limits, and the cells that claim to be exact.
        assert list_misses(model_set, rows, aggregation, widening=1e12)[0] == [], aggregation


@pytest.mark.parametrize("state", STATES)
def test_intervals_cover_at_the_stated_rate(state):
    def measure_draw(draw):
        results = [list_misses(*build_state(state, draw), aggregation) for aggregation in draw_aggregations(12, 120)]
        return np.mean([len(misses) / cell_count for misses, cell_count in results if cell_count])

    assert_mean_at_most(MISS_RATE, measure_draw)


def test_complete_points_answer_exactly():
    model_set, rows = build_state("points", 0)
    for aggregation in draw_aggregations(13, 80):
        groups, truth = (
            list_groups(model_set.estimate_groups(aggregation, 0.95)),
            compute_truth(SCHEMA, rows, aggregation),
        )
        assert groups.keys() == truth.keys()
        for key, values in truth.items():
            for value, interval in zip(values, groups[key], strict=True):
                assert interval == ((None,) * 3 if value is None else pytest.approx((float(value),) * 3, abs=1e-7))


def test_large_cells_are_tight():
    model_set, rows = build_state("window", 0)
    window = RangeCondition("ts", ((START_US + 7 * HOUR_US + 12345, START_US + 39 * HOUR_US - 999),))
    predicate = And((window, RangeCondition("weight", ((60.0, 2000.0),))))
    aggregation = Aggregation(predicate, (), (Measure("count"), Measure("sum", "weight"), Measure("avg", "pieces")))
    intervals = list_groups(model_set.estimate_groups(aggregation, 0.95))[()]
    for value, (estimate, low, high) in zip(compute_truth(SCHEMA, rows, aggregation)[()], intervals, strict=True):
        assert estimate == pytest.approx(value, rel=0.03)
        assert high - low < 0.04 * value


@pytest.mark.parametrize("state", ["window", "mixed"])
def test_pruning_keeps_the_top_groups(state):
    model_set, _ = build_state(state, 0)
    measures = (Measure("count"), Measure("sum", "weight"))
    for index, drawn in enumerate(draw_aggregations(14, 40)):
        complete, pruned = (
            list_groups(
                model_set.estimate_groups(
                    Aggregation(drawn.predicate, (ColumnKey("lane"),), measures, top_groups), 0.95
                )
            )
            for top_groups in (None, TopGroups(index % 2, 5))
        )
        estimates = {key: cells[index % 2][0] for key, cells in complete.items()}
        assert set(sorted(estimates, key=estimates.get)[-5:]) <= pruned.keys()


@pytest.mark.parametrize("state", ["window", "mixed", "points"])
def test_distribution_measures_cover(state):
    measures = (
        Measure("min", "weight"),
        Measure("max", "margin"),
        Measure("max", "ts"),
        Measure("stddev", "margin"),
        Measure("stddev", "pieces"),
        Measure("percentile", "weight", fraction=0.9),
        Measure("percentile", "pieces"),
    )
    aggregations = [Aggregation(drawn.predicate, drawn.group_keys[:1], measures) for drawn in draw_aggregations(15, 12)]
    build_table(state).assert_miss_share(*aggregations, max_share=0.03)


def test_a_sampled_percentile_never_has_zero_width_and_names_one_value_at_its_confidence():
    random = np.random.default_rng(3)
    depots = random.integers(0, 400, 800_000)
    shares = np.where(depots < 300, 0.5, 0.99)
    schema, rows = infer_table({"depot": depots, "pieces": 17 + (random.random(len(depots)) < shares)}, "depot")
    aggregation = Aggregation(And(), (ColumnKey("depot"),), (Measure("percentile", "pieces"),))
    groups = list_groups(ModelSet(schema, [sample_model(schema, rows, 0.2)]).estimate_groups(aggregation, 0.8))
    truth = compute_truth(schema, rows, aggregation)
    assert all(low < high for [(_, low, high)] in groups.values())
    single_values = {key: [estimate] for key, [(estimate, low, high)] in groups.items() if high - low < 1e-4}
    assert single_values.items() >= {key: truth[key] for key in truth if key[0] >= 300}.items()
    assert sum(values != truth[key] for key, values in single_values.items()) <= 0.05 * 300  # One tail of 0.1.


def test_percentile_of_one_group_is_tight():
    sql = "SELECT percentile_cont(0.9) WITHIN GROUP (ORDER BY weight), STDDEV(pieces) FROM shipments"
    build_table("window").assert_each_cell_covers(sql)
    assert all(cell.high < 1.1 * cell.low for cell in build_table("window").list_cells(sql))
