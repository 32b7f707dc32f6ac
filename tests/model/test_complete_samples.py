"""A sample that has all rows, or almost all, agrees with a scan of the rows."""

import math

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
    RangeCondition,
    TextCondition,
    TimeBucketKey,
)
from tests.model.model_helpers import (
    HOUR_US,
    SCHEMA,
    START_US,
    assert_groups_close,
    compute_truth,
    generate_rows,
    list_groups,
    list_misses,
)
from tests.model.model_sets import sample_model

MEASURES = (Measure("count"), Measure("sum", "margin"), Measure("sum", "pieces"))
PREDICATES = [
    And(),
    RangeCondition("ts", tuple((START_US + hour * HOUR_US, START_US + (hour + 7) * HOUR_US) for hour in (3, 21))),
    RangeCondition("weight", tuple((20.0 * index, 20.0 * index + 9) for index in range(40))),
    And((RangeCondition("margin", ((None, -2.0), (5.0, None)), matches_null=True), RangeCondition("depot", ((2, 9),)))),
    TextCondition("lane", "in", ("lane-1", "lane-5")),
    TextCondition("lane", "in", tuple(f"lane-{index}" for index in range(1, 300, 3))),
]
GROUP_KEYS = [
    (),
    (ColumnKey("lane"),),
    (ColumnKey("status"),),
    (TimeBucketKey("ts", "fixed", HOUR_US),),
    (ColumnKey("status"), TimeBucketKey("ts", "fixed", 5 * HOUR_US)),
    (ColumnKey("depot"), NumericBucketKey("weight", 100)),
]


@pytest.mark.parametrize("row_count", [1, 63, 511, 512, 513, 1024, 1025, 2000])
def test_exact_points_give_the_exact_answer(row_count):
    rows = generate_rows(row_count, row_count)
    model_set = ModelSet(SCHEMA, [sample_model(SCHEMA, rows, 1.0)])
    for aggregation in (Aggregation(predicate, keys, MEASURES) for predicate in PREDICATES for keys in GROUP_KEYS):
        groups = list_groups(model_set.estimate_groups(aggregation, 0.95))
        estimates = {key: [estimate for estimate, _, _ in cells] for key, cells in groups.items()}
        assert_groups_close(estimates, compute_truth(SCHEMA, rows, aggregation))


def test_hard_limits_hold_with_a_sample_of_almost_all_rows():
    rows = generate_rows(5, 3000)
    model_set = ModelSet(SCHEMA, [sample_model(SCHEMA, part, 1 - 2e-7) for part in (rows[:1100], rows[1100:])])
    measures = (*MEASURES, Measure("count", "margin"), Measure("count", "status"), Measure("sum", "depot"))
    for aggregation in (Aggregation(predicate, keys, measures) for predicate in PREDICATES for keys in GROUP_KEYS):
        assert not list_misses(model_set, rows, aggregation, widening=1e12)[0]


def test_filters_distinguish_numbers_with_equal_words():
    centers = [-1e300, -3.0, -0.1, -0.0, 0.0, 0.1, 3.0, 1e300]
    numbers = [math.nextafter(center, direction) for center in centers for direction in (-math.inf, center, math.inf)]
    rows = generate_rows(1, 8 * len(numbers))
    rows = rows.set_column(rows.column_names.index("margin"), "margin", pa.array(np.tile(numbers, 8)))
    model_set = ModelSet(SCHEMA, [sample_model(SCHEMA, rows, 1.0)])
    for bound in numbers:
        for pair in ((bound, None), (None, bound), (bound, math.nextafter(bound, math.inf))):
            aggregation = Aggregation(RangeCondition("margin", (pair,)), (), MEASURES[:1])
            (expected,) = compute_truth(SCHEMA, rows, aggregation)[()]
            assert model_set.estimate_groups(aggregation, 0.95).measures[0].estimate.to_pylist() == [expected]


@pytest.mark.parametrize("sample_rate", [0.2, 1.0])
def test_a_model_counts_each_time_it_occurs_in_a_view(sample_rate):
    model = sample_model(SCHEMA, generate_rows(1, 100), sample_rate)
    for copy_count in (1, 2, 3):
        for keys in GROUP_KEYS[:2]:
            estimates = ModelSet(SCHEMA, [model] * copy_count).estimate_groups(Aggregation(And(), keys, MEASURES), 0.95)
            assert sum(estimates.measures[0].estimate.to_pylist()) == 100 * copy_count
