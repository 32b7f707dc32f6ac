"""Work that keys or queries share gives the results that each gets alone."""

import numpy as np
import pyarrow.compute as pc
import pytest

from draftmark.model.cells.constants import DEFAULT_CONSTANTS
from draftmark.model.format.model import ARRIVALS, PROFILE
from draftmark.model.model_set import ModelSet
from draftmark.model.query import categories
from draftmark.model.query.evaluation import NO_FILTER, Evaluation, Settings
from draftmark.model.query.group_ids import build_id_table
from draftmark.model.query.window_samples import WindowSample
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure, RangeCondition, TimeBucketKey
from tests.model.model_helpers import HOUR_US, SCHEMA, START_US, generate_rows, list_groups, sample_model, train_model
from tests.model.test_coverage import draw_aggregations

TIME_RANGE = RangeCondition("ts", ((START_US + 7 * HOUR_US + 77, START_US + 41 * HOUR_US),))
SETTINGS = Settings(0.95, 1.0, DEFAULT_CONSTANTS)


@pytest.fixture(scope="module")
def window():
    """Each value of `pieces` is frequent, and so has a fine bin of its own."""
    rows = generate_rows(1, 400_000)
    return train_model(
        SCHEMA,
        rows.set_column(rows.column_names.index("pieces"), "pieces", pc.bit_wise_and(rows["pieces"], 7)).cast(
            rows.schema
        ),
    )


def assert_equal_groups(actual, expected):
    actual, expected = list_groups(actual), list_groups(expected)
    assert actual.keys() == expected.keys()
    for key, cells in expected.items():
        np.testing.assert_allclose(np.array(actual[key], float), np.array(cells, float), rtol=1e-6, atol=1e-6)


@pytest.mark.parametrize("column", ["margin", "weight"])
@pytest.mark.parametrize("condition", [And(), RangeCondition("pieces", ((6, None),))], ids=["time", "filter"])
def test_keys_in_vectors_equal_single_keys(window, condition, column):
    keys = ColumnKey("lane"), TimeBucketKey("ts", "fixed", 10 * HOUR_US)
    aggregation = Aggregation(And((TIME_RANGE, condition)), keys, (Measure("sum", column),))
    evaluation = Evaluation(ModelSet(SCHEMA, [window])._index, aggregation, SETTINGS)
    plan = evaluation.get_plan(NO_FILTER)
    (mixture,) = plan.mixtures

    def sum_groups(ids):
        table = build_id_table([ids], evaluation.grouping.id_count)
        constants = DEFAULT_CONSTANTS._replace(evidence=0.0)  # The sample tests all listed keys together.
        return plan.sum_groups(table, plan.get_operand(column), constants).view(np.float64)

    tiers = [
        tier
        for tier in mixture.family.marginals.tiers
        if tier["key_count"] > 4 and (condition == And() or not tier["bucket_counts"][PROFILE])
    ]
    assert any(tier["bucket_counts"][ARRIVALS] > 1 for tier in tiers)
    for tier in tiers:
        ids = mixture.key_ids[tier["first_key"] :][: tier["key_count"]]
        expected = np.concatenate([sum_groups(each) for each in ids.reshape(-1, 1)])
        np.testing.assert_allclose(sum_groups(ids), expected, rtol=1e-4, atol=1e-9)


def test_earlier_queries_by_a_category_change_no_answer(window, monkeypatch):
    models = [window, train_model(SCHEMA, generate_rows(2, 30_000, 15))]
    models += [sample_model(SCHEMA, generate_rows(seed, 3000, 30), 0.2) for seed in (3, 4)]
    shared, unshared = ModelSet(SCHEMA, models), ModelSet(SCHEMA, models)
    for drawn in draw_aggregations(5, 40):
        for name in ("lane", "depot", "status"):
            aggregation = Aggregation(drawn.predicate, (ColumnKey(name),), (Measure("count"), Measure("sum", "margin")))
            actual = shared.estimate_groups(aggregation, 0.95)
            with monkeypatch.context() as patch:
                patch.setattr(categories, "_MAX_CODE_COUNT", 0)
                assert_equal_groups(actual, unshared.estimate_groups(aggregation, 0.95))
    assert len(shared._index.categories) == 3 and not unshared._index.categories


def test_numeric_groups_by_bin_equal_those_by_row(window, monkeypatch):
    model_set = ModelSet(SCHEMA, [window])
    aggregation = Aggregation(TIME_RANGE, (ColumnKey("pieces"),), (Measure("count"), Measure("avg", "weight")))
    assert Evaluation(model_set._index, aggregation, SETTINGS).get_plan(NO_FILTER).mixtures[0].sample._ids is None
    actual = model_set.estimate_groups(aggregation, 0.95)
    monkeypatch.setattr(WindowSample, "_map_bins", lambda *_: np.empty(0, np.int64))
    assert_equal_groups(actual, model_set.estimate_groups(aggregation, 0.95))
