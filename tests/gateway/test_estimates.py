import tracemalloc
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest

from draftmark.gateway.coverage import ClassCoverage
from draftmark.gateway.estimates import count_covered_cells, is_pruning_valid, replace_groups
from draftmark.sql.aggregation import GroupEstimates, Interval, TopGroups


def create_estimates(keys, estimate, low=None, high=None):
    interval = Interval(pa.array(estimate), pa.array(low or estimate), pa.array(high or estimate))
    return GroupEstimates((pa.array(keys, pa.string()),), (interval,), len(keys))


@pytest.mark.parametrize(("exact_value", "expected"), [(95, True), (70, False)])
def test_exact_value_below_its_lower_bound_invalidates_pruning(exact_value, expected):
    pruned = create_estimates(list("abc"), [200, 100, 85], [190, 90, 75], [210, 110, 95])
    refined = replace_groups(pruned, 0, pa.array(["b"]), create_estimates(["b"], [exact_value]))
    assert is_pruning_valid(TopGroups(0, 2), pruned, refined) == expected


def test_exact_groups_replace_their_keys_and_empty_ones_vanish():
    estimates = create_estimates(["a", "empty", None], [1, 2, 3], [0, 0, 0], [9, 9, 9])
    exact = create_estimates([None], [Decimal(2**70)])
    refined = replace_groups(estimates, 0, pa.array(["empty", None]), exact)
    assert refined.keys[0].to_pylist() == ["a", None]
    assert refined.measures[0].high.to_pylist() == [9, 2**70]


def test_absent_group_counts_as_zero_except_for_averages():
    served = create_estimates(list("abcd"), [5, 5, 5, 5], [4, 4, 0, 4], [6, 6, 6, 6])
    exact = create_estimates(["b", "a"], [7, 6])
    assert count_covered_cells(served, exact, ["count"]) == (4, 2)
    assert count_covered_cells(served, exact, ["avg"]) == (2, 1)


@pytest.mark.parametrize(
    ("function", "cell", "truth", "expected"),
    [
        ("avg", (0.0, None, None), 0.0, (1, 1)),
        ("avg", (2.0, None, None), 3.0, (1, 0)),
        ("avg", (None, None, None), 3.0, (1, 0)),
        ("max", (2.0, 1.0, None), 9.0, (1, 1)),
        ("sum", (2.0, None, 5.0), -9.0, (1, 1)),
        ("sum", (2.0, 2.0, 2.0), None, (0, 0)),
    ],
)
def test_cell_that_may_be_null_misses_only_if_its_claim_is_false(function, cell, truth, expected):
    interval = Interval(*(pa.array([value], pa.float64()) for value in cell), np.ones(1, np.bool_))
    exact = GroupEstimates((), (Interval(*[pa.array([truth], pa.float64())] * 3),), 1)
    assert count_covered_cells(GroupEstimates((), (interval,), 1), exact, [function]) == expected


@pytest.mark.parametrize(("miss_rate", "min_count", "max_count"), [(0.01, 200, 20_000), (0.2, 0, 0)])
def test_widening_ends_only_if_the_class_covers_without_it(miss_rate, min_count, max_count):
    misses, coverage = np.random.default_rng(0).random(20_000) < miss_rate, ClassCoverage()
    assert min_count <= sum(coverage.detect_recovery(float(miss), 0.95) for miss in misses) <= max_count


def test_audit_creates_no_objects_for_unsampled_groups():
    served = create_estimates(["7", None, "9"], [7, 5, 5], [6, 4, 4], [8, 6, 6])
    exact = create_estimates([None if key == 5 else str(key) for key in range(200_000)], range(200_000))
    tracemalloc.start()
    try:
        assert count_covered_cells(served, exact, ["count"]) == (3, 2)
        assert tracemalloc.get_traced_memory()[1] < 4 << 20
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize(("miss_rate", "min_alarm_count", "max_alarm_count"), [(0.05, 0, 2), (0.3, 200, 20_000)])
def test_alarms_need_significant_undercoverage(miss_rate, min_alarm_count, max_alarm_count):
    # All cells of an audit miss together, which is the worst correlation for false alarms.
    misses = np.random.default_rng(0).random(20_000) < miss_rate
    coverage = ClassCoverage()
    assert min_alarm_count <= sum(coverage.detect_undercoverage(float(m), 0.95) for m in misses) <= max_alarm_count


def test_exact_value_that_rounds_to_a_double_gets_a_width():
    keys = pa.array([1])
    estimates, exact = (
        GroupEstimates((keys,), (Interval(*[pa.array([value])] * 3),), 1) for value in (1e18, Decimal(f"{2**60 + 1}.0"))
    )
    [interval] = replace_groups(estimates, 0, keys, exact).measures
    assert interval.low[0].as_py() < 2**60 + 1 < interval.high[0].as_py()
