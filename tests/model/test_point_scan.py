"""The scan of points agrees with a scan of rows, for every way in which it selects and adds them."""

import pytest

from draftmark.model.model_set import ModelSet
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
    sample_model,
)

MEASURES = (Measure("count"), Measure("sum", "margin"), Measure("sum", "pieces"))
PREDICATES = [
    And(),
    RangeCondition("ts", tuple((START_US + hour * HOUR_US, START_US + (hour + 7) * HOUR_US) for hour in (3, 21))),
    RangeCondition("weight", tuple((20.0 * index, 20.0 * index + 9) for index in range(40))),
    And((RangeCondition("margin", ((None, -2.0), (5.0, None)), matches_null=True), RangeCondition("depot", ((2, 9),)))),
    TextCondition("lane", "in", ("lane-1", "lane-5")),
]
GROUP_KEYS = [
    (),
    (ColumnKey("lane"),),
    (ColumnKey("status"),),
    (TimeBucketKey("ts", "fixed", HOUR_US),),
    (ColumnKey("depot"), NumericBucketKey("weight", 100)),
]


@pytest.mark.parametrize("row_count", [1, 63, 511, 512, 513, 2000])
def test_exact_points_give_the_exact_answer(row_count):
    rows = generate_rows(row_count, row_count)
    model_set = ModelSet(SCHEMA, [sample_model(SCHEMA, rows, 1.0)])
    for aggregation in (Aggregation(predicate, keys, MEASURES) for predicate in PREDICATES for keys in GROUP_KEYS):
        groups = list_groups(model_set.estimate_groups(aggregation, 0.95))
        estimates = {key: [estimate for estimate, _, _ in cells] for key, cells in groups.items()}
        assert_groups_close(estimates, compute_truth(SCHEMA, rows, aggregation))
