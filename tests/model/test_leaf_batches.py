"""A group's result does not depend on the other items in its vector, or on the chunks and scratch sizes of a query."""

from functools import cache

import pytest
from draftmark.model.leaves import workspace

from draftmark.model.model_set import ModelSet
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure, RangeCondition, TextCondition, TimeBucketKey
from tests.model.model_helpers import (
    HOUR_US,
    SCHEMA,
    START_US,
    assert_groups_close,
    generate_rows,
    list_groups,
    train_model,
)

MEASURES = (Measure("count"), Measure("sum", "margin"), Measure("avg", "pieces"))
FILTERS = (
    RangeCondition("ts", ((START_US + 5 * HOUR_US + 77, START_US + 41 * HOUR_US),)),
    RangeCondition("weight", ((20.5, 90.0), (130.0, None))),
    RangeCondition("pieces", ((2, None),)),
    RangeCondition("margin", ((-45.5, None),)),
    TextCondition("status", "in", ("open", "closed", "held")),
)
BUCKET_US = HOUR_US // 12  # More time ranges than one chunk holds.
TIME_KEY = TimeBucketKey("ts", "fixed", BUCKET_US)
SELECTORS = {
    ColumnKey("lane"): lambda lane: TextCondition("lane", "in", (lane,)),
    ColumnKey("status"): lambda status: TextCondition("status", "in", (status,)),
    ColumnKey("depot"): lambda depot: RangeCondition("depot", ((depot, depot + 1),)),
    TIME_KEY: lambda start_us: RangeCondition("ts", ((start_us, start_us + BUCKET_US),)),
}
GROUPINGS = {
    "lane": (ColumnKey("lane"),),
    "time": (TIME_KEY,),
    "lane_and_time": (ColumnKey("lane"), TIME_KEY),
    "lane_and_status": (ColumnKey("lane"), ColumnKey("status")),
    "combination_and_status": (ColumnKey("lane"), ColumnKey("depot"), ColumnKey("status")),
}


@cache
def build_model_set():
    return ModelSet(SCHEMA, [train_model(SCHEMA, generate_rows(1, 150_000))])


def estimate_groups(conditions, group_keys):
    return list_groups(build_model_set().estimate_groups(Aggregation(And(conditions), group_keys, MEASURES), 0.95))


@pytest.mark.parametrize("filter_count", range(1, len(FILTERS) + 1))
@pytest.mark.parametrize("grouping", GROUPINGS)
def test_group_equals_its_own_query(grouping, filter_count):
    group_keys, filters = GROUPINGS[grouping], FILTERS[:filter_count]
    groups = estimate_groups(filters, group_keys)
    labels = sorted(label for label in groups if None not in label)
    assert len(labels) > 100
    for label in labels[:: len(labels) // 25]:
        selectors = tuple(SELECTORS[key](value) for key, value in zip(group_keys, label, strict=True))
        assert_groups_close(estimate_groups(filters + selectors, group_keys), {label: groups[label]})


@pytest.mark.parametrize("grouping", ["lane", "combination_and_status"])
def test_smallest_workspace_gives_equal_estimates(grouping, monkeypatch):
    expected = estimate_groups(FILTERS, GROUPINGS[grouping])
    monkeypatch.setattr(workspace, "_USUAL_CAPACITY", workspace.Capacity(0, 0, 0, 0))
    assert_groups_close(estimate_groups(FILTERS, GROUPINGS[grouping]), expected)
