"""Only hard limits prove a row in the difference of the stored and the replaced rows."""

import numpy as np
import pyarrow as pa
import pytest

from draftmark.gateway.keyed_estimates import KeyedModelSet
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, GroupEstimates, Interval, Measure


class FixedModelSet:
    """Gives every measure of one group the same (estimate, low, high), and every count the same hard limits."""

    schema, models = None, ()  # Without sampled rows.

    def __init__(self, values, limits):
        self._interval = Interval(*(pa.array([value]) for value in values))
        self._limits = np.array(limits, np.float64)[:, None]

    def estimate_groups(self, aggregation, *_):
        keys, measures = tuple(pa.array(["a"]) for _ in aggregation.group_keys), aggregation.measures
        limits = {measure: self._limits for measure in measures if measure.function == "count"}
        return GroupEstimates(keys, (self._interval,) * len(measures), 1, limits=limits)


@pytest.mark.parametrize(("min_stored_count", "is_proven"), [(900, False), (5000, False), (5001, True)])
def test_a_precise_difference_does_not_prove_a_row(min_stored_count, is_proven):
    stored = FixedModelSet((100_000, 99_000, 101_000), (min_stored_count, 200_000))
    models = KeyedModelSet(stored, FixedModelSet((2000, 1900, 2100), (20, 5000)), ())
    measures = Measure("count"), Measure("count", tests_existence=True), Measure("sum", "cost")
    grouped = models.estimate_groups(Aggregation(And(), (ColumnKey("lane"),), measures), 0.95)
    assert grouped.may_be_empty.tolist() == [not is_proven]
    assert grouped.measures[0].low.to_pylist() == [96_900 * is_proven]
    count, existence, total = models.estimate_groups(Aggregation(And(), (), measures), 0.95).measures
    assert count.low.to_pylist() == [96_900]
    assert existence.low.to_pylist() == [96_900 * is_proven]
    assert total.may_be_null.tolist() == [not is_proven]


class ValueModelSet(FixedModelSet):
    """Its one group has `count` values from 5 to 100, and their sum and average have the relative errors `errors`."""

    def __init__(self, count, average, errors):
        super().__init__((count,) * 3, (count, count))
        self._count, self._averages = count, [average * (1 + error) for error in (0, *errors)]

    def estimate_groups(self, aggregation, *_):
        counts, factors = super().estimate_groups(aggregation), {"sum": self._count, "avg": 1}
        intervals = list(counts.measures)
        for index, measure in enumerate(aggregation.measures):
            if factor := factors.get(measure.function):
                intervals[index] = Interval(*(pa.array([factor * value]) for value in self._averages))
                counts.limits[measure] = factor * np.array([[5.0], [100.0]])
        return GroupEstimates(counts.keys, tuple(intervals), 1, limits=counts.limits)


@pytest.mark.parametrize("error", [0.2, 0.001])  # With the second, the whole difference is beyond the limits.
def test_difference_stays_within_the_limits_of_the_stored_values(error):
    models = KeyedModelSet(ValueModelSet(1000, 50.0, (-error, error)), ValueModelSet(990, 55.0, (-error, error)), ())
    aggregation = Aggregation(And(), (), (Measure("sum", "cost"), Measure("avg", "cost")))
    total, average = (
        [part[0].as_py() for part in (each.low, each.estimate, each.high)]
        for each in models.estimate_groups(aggregation, 0.95).measures
    )
    assert total[:2] == [0, 500] and total[2] > 500
    assert average == [5, 50, 100]
