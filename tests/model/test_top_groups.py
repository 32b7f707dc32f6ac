"""Pruning for ORDER BY ... DESC LIMIT keeps the groups that may be largest or NULL, with consistent intervals."""

from functools import cache

import pyarrow.compute as pc
import pytest

from draftmark.model.estimation.model_set import ModelSet
from draftmark.scan.aggregate import merge_partials, scan_rows
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure, Or, RangeCondition, TextCondition, TopGroups
from tests.model.model_helpers import HOUR_US, SCHEMA, START_US, generate_rows, list_groups
from tests.model.model_sets import sample_model, train_model

TOP_COUNT = 5
MEASURES = (Measure("count", "pieces"), Measure("sum", "pieces"), Measure("sum", "margin"), Measure("sum", "weight"))
TIME_RANGE = RangeCondition("ts", ((START_US + 11 * HOUR_US + 77, START_US + 19 * HOUR_US),))
HEAVY_ROWS = RangeCondition("weight", ((310.5, None),))
PREDICATES = {
    "all": And(),
    "time": TIME_RANGE,
    "three_filters": And(
        (TIME_RANGE, HEAVY_ROWS, TextCondition("status", "in", ("closed",)), RangeCondition("pieces", ((6, None),)))
    ),
    "two_boxes": And((TIME_RANGE, Or((HEAVY_ROWS, RangeCondition("pieces", ((8, None),)))))),
    "one_depot": And((TIME_RANGE, RangeCondition("depot", ((3, 12),)))),
    "one_filter": And((TIME_RANGE, HEAVY_ROWS)),
    "mostly_null": And((TIME_RANGE, RangeCondition("pieces", ((13, None),), matches_null=True))),
}


def generate_rows_with_null_groups(seed, row_count, first_hour=0):
    """Return rows whose `pieces` is NULL in lanes that end in 7, and for heavy rows in lanes that end in 3."""
    rows = generate_rows(seed, row_count, first_hour)
    lanes = rows["lane"].cast("string")
    is_heavy_null = pc.and_(pc.ends_with(lanes, "3"), pc.greater(rows["weight"], 100))
    is_null = pc.or_(pc.ends_with(lanes, "7"), is_heavy_null).fill_null(False)
    return rows.set_column(rows.column_names.index("pieces"), "pieces", pc.if_else(is_null, None, rows["pieces"]))


@cache
def build_model_set(is_streaming):
    models = [train_model(SCHEMA, generate_rows_with_null_groups(1, 150_000))]
    if is_streaming:
        models += [
            train_model(SCHEMA, generate_rows_with_null_groups(2, 30_000, 15)),
            sample_model(SCHEMA, generate_rows_with_null_groups(3, 500), 0.5),
        ]
    return ModelSet(SCHEMA, models)


@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize("measure_index", range(len(MEASURES)))
@pytest.mark.parametrize("predicate_name", PREDICATES)
def test_pruning_keeps_null_and_largest_groups(predicate_name, measure_index, is_streaming):
    complete, pruned = (
        list_groups(
            build_model_set(is_streaming).estimate_groups(
                Aggregation(PREDICATES[predicate_name], (ColumnKey("lane"),), MEASURES, top_groups), 0.95
            )
        )
        for top_groups in (None, TopGroups(measure_index, TOP_COUNT))
    )
    estimates = {key: cells[measure_index][0] for key, cells in complete.items()}
    threshold = sorted(value for value in estimates.values() if value is not None)[-TOP_COUNT]
    assert {key for key, value in estimates.items() if value is None or value >= threshold} <= pruned.keys()
    intervals = {key: cells[measure_index] for key, cells in complete.items() if estimates[key] is not None}
    threshold = sorted(low for _, low, _ in intervals.values())[-TOP_COUNT]
    assert {key for key, (_, _, high) in intervals.items() if high >= threshold} <= pruned.keys()
    leader_threshold = sorted(value for value in estimates.values() if value is not None)[-TOP_COUNT]
    assert all(pruned[key][0][1] == 0 for key in pruned.keys() - complete.keys())
    for key in pruned.keys() & complete.keys():  # The listed groups share the budget, so inexact cells may move.
        for (estimate, low, high), (expected, expected_low, expected_high) in zip(
            pruned[key], complete[key], strict=True
        ):
            if estimates[key] is None or estimates[key] < leader_threshold:  # It may have only its hard limits.
                assert None in (low, expected_low) or max(low, expected_low) <= min(high, expected_high) + 1e-6
            elif expected is None or expected_low == expected_high:
                assert (estimate, low, high) == pytest.approx((expected,) * 3)
            else:
                assert low <= expected <= high and expected_low <= estimate <= expected_high
    if predicate_name not in ("three_filters", "two_boxes", "one_depot") and measure_index == 1:
        assert None in estimates.values()
    if predicate_name == "all" and measure_index in (0, 3):
        assert len(pruned) < min(len(complete) / 2, 8 * TOP_COUNT)


@pytest.mark.parametrize("predicate_name", ["one_filter", "three_filters", "mostly_null"])
def test_filtered_estimate_does_not_exceed_the_interval_of_its_time_range(predicate_name):
    model_set = ModelSet(SCHEMA, build_model_set(is_streaming=True).models[:2])
    measures = (Measure("count"), Measure("sum", "pieces"), Measure("sum", "weight"))
    filtered, unfiltered = (
        list_groups(model_set.estimate_groups(Aggregation(predicate, (ColumnKey("lane"),), measures), 0.95))
        for predicate in (PREDICATES[predicate_name], TIME_RANGE)
    )
    assert len(filtered) > 100
    for key, cells in filtered.items():
        for (estimate, _, _), (_, _, limit) in zip(cells, unfiltered[key], strict=True):
            assert estimate is None or estimate <= limit * (1 + 1e-9)


@pytest.mark.parametrize("measure", [Measure("count"), Measure("sum", "pieces"), Measure("sum", "weight")])
@pytest.mark.parametrize("predicate_name", ["one_filter", "three_filters", "mostly_null"])
def test_filter_omits_no_group_and_raises_no_count_above_its_total(predicate_name, measure):
    model_set = ModelSet(SCHEMA, build_model_set(is_streaming=True).models[:2])
    aggregation = Aggregation(PREDICATES[predicate_name], (ColumnKey("lane"),), (measure,))
    filtered = list_groups(model_set.estimate_groups(aggregation, 0.95))
    unfiltered = list_groups(model_set.estimate_groups(Aggregation(And(), aggregation.group_keys, (measure,)), 0.95))
    rows = [generate_rows_with_null_groups(1, 150_000), generate_rows_with_null_groups(2, 30_000, 15)]
    assert len(filtered) > 100
    assert (
        list_groups(merge_partials(SCHEMA, aggregation, [scan_rows(SCHEMA, aggregation, rows)])).keys()
        <= filtered.keys()
    )
    assert measure.function != "count" or all(cells[0][0] <= unfiltered[key][0][0] for key, cells in filtered.items())
