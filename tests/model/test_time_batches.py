"""Many groups of time are estimated in batches, which bounds a query's memory."""

import pytest

from draftmark.model.estimation import evaluation
from draftmark.sql.aggregation import Aggregation, ColumnKey, Measure, RangeCondition, TimeBucketKey, TimeFieldKey
from tests.model.model_helpers import SCHEMA, generate_rows, list_groups, list_misses
from tests.model.model_sets import build_model_set

HOUR_KEY = TimeBucketKey("ts", "fixed", 3_600_000_000)


@pytest.mark.parametrize("keys", [(HOUR_KEY,), (ColumnKey("status"), HOUR_KEY), (TimeFieldKey("ts", "hour"),)])
def test_batches_have_the_same_groups(monkeypatch, keys):
    rows = generate_rows(1, 100_000)
    model_set = build_model_set(SCHEMA, rows, "streaming")
    measures = Measure("sum", "weight"), Measure("count", None, RangeCondition("pieces", ((2, None),)))
    aggregation = Aggregation(RangeCondition("weight", ((5.0, None),)), keys, measures)
    expected = list_groups(model_set.estimate_groups(aggregation, 0.95))
    monkeypatch.setattr(evaluation, "_BATCH_RANGE_COUNT", 5)
    groups = model_set.estimate_groups(aggregation, 0.95)
    assert groups.group_count == len(expected) and list_groups(groups).keys() == expected.keys()
    assert list_misses(model_set, rows, aggregation, widening=3)[0] == []
