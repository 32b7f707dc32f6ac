"""Integrating in several threads gives the same groups and intervals as one thread."""

from unittest import mock

import numpy as np
import pytest
from draftmark.model.leaves import leaf_threads

from draftmark.sql.aggregation import Aggregation, ColumnKey, TopGroups
from tests.model.model_helpers import list_groups
from tests.model.test_top_groups import MEASURES, PREDICATES, TOP_COUNT, build_model_set


@pytest.mark.parametrize("top_groups", [None, TopGroups(3, TOP_COUNT)])
@pytest.mark.parametrize("predicate_name", ["time", "three_filters", "mostly_null"])
def test_thread_count_does_not_change_estimates(predicate_name, top_groups, monkeypatch):
    model_set = build_model_set(is_streaming=True)
    aggregation = Aggregation(PREDICATES[predicate_name], (ColumnKey("lane"),), MEASURES, top_groups)
    monkeypatch.setattr(leaf_threads, "MAX_THREAD_COUNT", 1)
    expected = list_groups(model_set.estimate_groups(aggregation, 0.95))
    monkeypatch.setattr(leaf_threads, "MAX_THREAD_COUNT", 3)
    monkeypatch.setattr(leaf_threads, "MIN_KEYS_PER_THREAD", 1)
    with mock.patch.object(leaf_threads, "integrate_leaves", wraps=leaf_threads.integrate_leaves) as integrate:
        actual = list_groups(model_set.estimate_groups(aggregation, 0.95))
    assert len({call.args[3] for call in integrate.call_args_list if len(call.args) > 3}) == 3
    assert actual.keys() == expected.keys()
    for key, cells in expected.items():
        np.testing.assert_allclose(np.array(actual[key], float), np.array(cells, float), rtol=1e-9, atol=1e-6)
