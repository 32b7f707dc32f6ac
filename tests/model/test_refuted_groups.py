"""One group among many is widened if it has several sampled rows that its model all but rules out."""

import numpy as np
import pytest

from draftmark.model.cells.groups import AVG_AGGREGATE, COUNT_AGGREGATE, GROUP, SUM_AGGREGATE
from draftmark.model.cells.intervals import bound_aggregate

SAMPLE_WEIGHT = 40


def bound_groups(aggregate, row_count, sampled_values):
    """Return [(estimate, low, high), group]. Group 0 has the arguments, and the samples of the others agree."""
    groups, row_counts = np.zeros(200, GROUP), np.c_[[row_count] + [400] * 199]
    groups["sums"] = groups["sampled"] = row_counts * [1, 1, 1, 2]
    groups["highs"], groups["variances"] = 1e6, 4 + row_counts + (0.2 * row_counts) ** 2
    groups["sample_variance"] = SAMPLE_WEIGHT * row_counts[:, 0]
    groups["sampled"][0] = SAMPLE_WEIGHT * (np.c_[sampled_values] ** [0, 0, 1, 2]).sum(0)
    return bound_aggregate(aggregate, groups, 0.95, 1.0, (0, 50))


@pytest.mark.parametrize(
    ("aggregate", "row_count", "sampled_values", "sample_estimate"),
    [
        (COUNT_AGGREGATE, 0.04, [1] * 9, 360),
        (SUM_AGGREGATE, 0.04, [1] * 9, 360),
        (SUM_AGGREGATE, 400, [15] * 10, 6000),
        (AVG_AGGREGATE, 400, [15] * 10, 15),
    ],
)
def test_interval_includes_the_estimate_of_refuting_rows(aggregate, row_count, sampled_values, sample_estimate):
    _, low, high = bound_groups(aggregate, row_count, sampled_values)[:, 0]
    assert low <= sample_estimate <= high


@pytest.mark.parametrize(
    ("aggregate", "row_count", "sampled_values"), [(COUNT_AGGREGATE, 0.04, [1]), (SUM_AGGREGATE, 400, [1] * 9 + [50])]
)
def test_one_unexpected_row_refutes_nothing(aggregate, row_count, sampled_values):
    expected = bound_groups(aggregate, row_count, sampled_values[:-1])
    assert bound_groups(aggregate, row_count, sampled_values) == pytest.approx(expected)
