import numpy as np
import pytest

from draftmark.model.model_set import ModelSet
from draftmark.model.query.point_ranks import select_ranks, thin_points
from draftmark.sorting import sort_by_key
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure
from tests.model.model_helpers import infer_table, list_misses, sample_model


@pytest.mark.parametrize("distinct_count", [1, 3, 10_000])
def test_selected_ranks_equal_those_of_sorted_points(distinct_count):
    random = np.random.default_rng(distinct_count)
    groups, values = random.integers(0, 300, 4000, np.int32), random.integers(0, distinct_count, 4000) - 1.0
    weights, ranks = random.choice([0.25, 1.0, 3.0], 4000), random.integers(-4, 100, 300) / 4
    group_order, starts = sort_by_key(groups, 300)
    result = select_ranks(starts, values[group_order], weights[group_order], ranks)
    for group in np.unique(groups):
        order = values[groups == group].argsort()
        positions = np.array([np.floor(ranks[group]), np.ceil(ranks[group])]) + 0.5
        indices = weights[groups == group][order].cumsum().searchsorted(positions)
        assert result[:, group].tolist() == values[groups == group][order].take(indices, mode="clip").tolist()


def test_thinning_keeps_small_groups_whole_and_the_weight_of_large_ones():
    groups = (np.arange(50_000) % 500 == 0).astype(np.int64)
    indices, weights = thin_points(groups, 2)
    assert len(indices) < 1500 and np.count_nonzero(groups[indices]) == 100
    assert np.bincount(groups[indices], weights) == pytest.approx([49_900, 100], rel=0.002)


@pytest.mark.parametrize("sign", [1, -1])
def test_percentiles_cover_where_the_sample_rate_depends_on_the_value(sign):
    """Only the first fifth of the rows is sampled, and it holds the percentile."""
    schema, rows = infer_table({"site": np.arange(200_000) % 20, "x": sign * (1e6 + np.arange(200_000))}, "site")
    aggregation = Aggregation(And(), (ColumnKey("site"),), (Measure("percentile", "x", fraction=0.5 - 0.4 * sign),))
    exact_model, miss_count = sample_model(schema, rows[40_000:], 1.0), 0
    for seed in range(20):
        model_set = ModelSet(schema, [sample_model(schema, rows[:40_000], 0.1, seed), exact_model])
        miss_count += len(list_misses(model_set, rows, aggregation)[0])
    assert miss_count <= 0.05 * 20 * 20
