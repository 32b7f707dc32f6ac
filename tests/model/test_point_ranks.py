import numpy as np
import pytest

from draftmark.model.query.point_ranks import select_ranks, thin_points
from draftmark.sorting import sort_by_key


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
