"""Top groups that only the sample can find: the grids do not show that a filter passes all rows of some small lanes."""

from functools import cache

import numpy as np
import pytest

from draftmark.model.estimation.allocation import Effort
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure, RangeCondition, TopGroups
from tests.model.model_helpers import compute_truth, encode_text, infer_table, list_groups
from tests.model.model_sets import DEFAULT_SETTINGS, build_model_set, choose_settings

LANE_COUNT, LANE_ROW_COUNT, TOP_COUNT, DRAW_COUNT = 400, 1500, 5, 40
MEASURES = (Measure("count"), Measure("sum", "margin"))


@cache
def create_table():
    random = np.random.default_rng(4)
    lanes = random.integers(0, LANE_COUNT, LANE_COUNT * LANE_ROW_COUNT)
    pass_rates = np.where(lanes % 50 == 7, 1 - lanes / (4 * LANE_COUNT), 0.02)
    is_passing = random.random(len(lanes)) < pass_rates
    # Each filter alone passes about half of the rows of every lane.
    first = random.random(len(lanes)) < 0.5
    columns = {
        "lane": encode_text(lanes),
        "first": np.where(is_passing | first, 1.0, -1.0) * random.random(len(lanes)),
        "second": np.where(is_passing | ~first, 1.0, -1.0) * random.random(len(lanes)),
        "margin": random.normal(20, 15, len(lanes)),
    }
    return infer_table(columns, "lane")


@cache
def draw_model_set(seed):
    schema, rows = create_table()
    settings = choose_settings(schema, len(rows), 2 * DEFAULT_SETTINGS.file_share * schema.raw_row_bytes * len(rows))
    return build_model_set(schema, rows, "many_hosts", seed, settings)


def create_aggregation(measure, predicate):
    return Aggregation(predicate, (ColumnKey("lane"),), (measure,), TopGroups(0, TOP_COUNT, are_nulls_first=False))


def check_draws(aggregation, effort):
    """Return the mean number of groups, and the shares of wrong intervals and of wrong selections."""
    truth = {key: cells[0] for key, cells in compute_truth(*create_table(), aggregation).items()}
    group_count = miss_count = wrong_count = 0
    for seed in range(DRAW_COUNT):
        result = draw_model_set(seed).estimate_groups(aggregation, 0.95, effort=effort)
        groups = {key: cells[0] for key, cells in list_groups(result).items() if cells[0][0] is not None}
        leaders = sorted(groups, key=lambda key: groups[key][0])[-TOP_COUNT:]
        miss_count += sum(not groups[key][1] <= truth[key] <= groups[key][2] for key in leaders)
        limit = min(groups[key][1] + result.selection_error * groups[key][0] for key in leaders)
        wrong_count += max(value for key, value in truth.items() if key not in groups) > limit
        group_count += len(groups)
    return group_count / DRAW_COUNT, miss_count / (DRAW_COUNT * TOP_COUNT), wrong_count / DRAW_COUNT


@pytest.mark.parametrize("measure", MEASURES, ids=["count", "sum"])
def test_screen_drops_most_groups_and_keeps_the_leaders(measure):
    predicate = And((RangeCondition("first", ((0.0, None),)), RangeCondition("second", ((0.0, None),))))
    group_count, miss_rate, wrong_rate = check_draws(create_aggregation(measure, predicate), Effort())
    assert group_count < LANE_COUNT / 4 and miss_rate <= 0.05 and wrong_rate <= 0.05


@pytest.mark.parametrize("measure", MEASURES, ids=["count", "sum"])
def test_omitting_similar_groups_is_reported_and_keeps_the_coverage(measure):
    predicate = RangeCondition("margin", ((20.0, None),))
    effort = Effort(max_contender_count=0)
    group_count, miss_rate, wrong_rate = check_draws(create_aggregation(measure, predicate), effort)
    assert group_count == 3 * TOP_COUNT and miss_rate <= 0.05 and wrong_rate <= 0.05
