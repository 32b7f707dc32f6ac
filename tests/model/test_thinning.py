"""Queries that match many sampled rows read a thinned sample, and their intervals still cover."""

import numpy as np
import pytest

from draftmark.model import window_model
from draftmark.model.cells.constants import DEFAULT_CONSTANTS
from draftmark.model.model_set import ModelSet
from draftmark.model.query import thinning
from draftmark.model.query.evaluation import NO_FILTER, Evaluation, Settings
from draftmark.sql.aggregation import Aggregation, And, Measure, RangeCondition
from tests.model.model_helpers import SCHEMA, generate_rows, list_groups, list_misses, train_model
from tests.model.test_coverage import draw_aggregations


@pytest.fixture(scope="module")
def table():
    """Return the model set and the rows of a window with one thinned sample."""
    rows = generate_rows(5, 300_000)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(window_model, "_MIN_THINNED_ROW_COUNT", 2000)
        return ModelSet(SCHEMA, [train_model(SCHEMA, rows)]), rows


def set_minimums(monkeypatch, match_count):
    for name in ("_MATCHES_PER_KEY", "_MATCHES_PER_TIME_GROUP", "_MIN_CHECKED_ROW_COUNT"):
        monkeypatch.setattr(thinning, name, 0)
    monkeypatch.setattr(thinning, "_MIN_MATCH_COUNT", match_count)


def get_sample_rate(model_set, predicate):
    aggregation = Aggregation(predicate, (), (Measure("count"),))
    evaluation = Evaluation(model_set._index, aggregation, Settings(0.95, 1.0, DEFAULT_CONSTANTS))
    (plan,) = evaluation.get_plan(NO_FILTER).mixtures
    return plan.model.mixture.sample.rate


def test_thinned_sample_keeps_the_rows_of_each_time_bin(table):
    (window,) = table[0].models
    sample, thinned = window.mixture.sample, window.thinned_models[0].mixture.sample
    assert thinned.rate == pytest.approx(sample.rate / 8, rel=1e-3)
    bins = np.repeat(np.arange(len(sample.bin_starts) - 1), np.diff(sample.bin_starts))
    assert np.array_equal(np.repeat(np.arange(len(sample.bin_starts) - 1), np.diff(thinned.bin_starts)), bins[::8])


def test_only_a_query_with_many_matches_is_thinned(table, monkeypatch):
    set_minimums(monkeypatch, 1000)
    model_set, common = table[0], RangeCondition("weight", ((1.5, None),))
    full_rate = model_set.models[0].mixture.sample.rate
    assert get_sample_rate(model_set, common) < full_rate
    assert get_sample_rate(model_set, And((common, RangeCondition("depot", ((11, 12),))))) == full_rate


def test_intervals_cover_with_thinned_samples(table, monkeypatch):
    set_minimums(monkeypatch, 0)
    miss_shares = []
    for aggregation in draw_aggregations(21, 60):
        assert list_misses(*table, aggregation, widening=1e12)[0] == []
        misses, cell_count = list_misses(*table, aggregation)
        miss_shares.append(len(misses) / max(cell_count, 1))
    assert np.mean(miss_shares) < 0.05


def test_extremes_come_from_the_whole_sample(table, monkeypatch):
    aggregation = Aggregation(RangeCondition("weight", ((1.5, None),)), (), (Measure("max", "margin"),))
    ((expected,),) = list_groups(table[0].estimate_groups(aggregation, 0.95)).values()
    set_minimums(monkeypatch, 0)
    ((actual,),) = list_groups(table[0].estimate_groups(aggregation, 0.95)).values()
    assert actual[1:] == expected[1:]
