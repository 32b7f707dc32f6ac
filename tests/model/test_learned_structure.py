"""How a large window divides its trees, histogram bins and pair lists among the columns."""

from itertools import combinations

import numpy as np
import pytest

from draftmark.model.training import planner, sizing
from draftmark.model.training.window_training import train_window
from draftmark.model.window_model import open_window_model
from tests.model.model_helpers import infer_table

ROW_COUNT = 50_000
LARGE_BUDGET_BYTES = 60_000_000


def train_mixture(columns, *group_columns, max_bytes=None):
    schema, rows = infer_table(columns, *group_columns)
    return open_window_model(train_window(schema, [[rows]], max_bytes)).mixture


@pytest.fixture(scope="module")
def structure():
    weight, noise, *others = np.random.default_rng(1).random((8, ROW_COUNT))
    columns = {"weight": weight, "price": np.sin(200 * weight), "noise": noise}
    columns |= {f"x{index}": (values + others[0]) ** 2 for index, values in enumerate(others)}
    columns |= {"order_id": np.arange(ROW_COUNT), "batch_id": np.arange(ROW_COUNT) % 9000}
    with pytest.MonkeyPatch.context() as patch:  # A host's raw bytes otherwise limit the budget to 10 MB.
        patch.setattr(sizing, "_MIN_LIMITED_BYTES", LARGE_BUDGET_BYTES)
        return train_mixture(columns, max_bytes=LARGE_BUDGET_BYTES).structure


def test_column_on_which_another_depends_finely_gets_more_histogram_bins(structure):
    bin_counts, indices = np.diff(structure.layout.starts), structure.encoding.column_indices
    assert bin_counts[indices["weight"]] > 128 > 90 >= bin_counts[indices["noise"]]


def test_no_two_trees_are_equal(structure):
    assert len(structure.trees) == 8
    assert not any(np.array_equal(a.features, b.features) for a, b in combinations(structure.trees, 2))


def test_no_tree_mostly_splits_identifiers(structure):
    identifiers = [structure.encoding.column_indices[name] for name in ("order_id", "batch_id")]
    for tree in structure.trees:
        assert np.isin(structure.feature_columns[tree.features[tree.split_nodes[:200]]], identifiers).mean() < 0.2


def test_only_the_first_two_group_columns_may_have_a_long_pair_list(monkeypatch):
    monkeypatch.setattr(planner, "MIN_PAIR_LIMIT", 1000)
    random, sizes = np.random.default_rng(1), {"lane": 100, "carrier": 50, "kind": 3, "customer": 500}
    mixture = train_mixture({name: random.integers(0, size, ROW_COUNT) for name, size in sizes.items()}, *sizes)
    pairs = {tuple(family.key_codes) for family in mixture.families if len(family.key_codes) == 2}
    assert pairs == {("lane", "carrier"), ("lane", "kind"), ("carrier", "kind")}
