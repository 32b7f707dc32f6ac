"""On random tables, no group is missing or empty without a mark, and zero-width intervals and hard limits always hold.

Run more seeds with `python -m tests.model.test_random_schemas FIRST_SEED SEED_COUNT`.
"""

import sys

import numpy as np
import pyarrow as pa
import pytest

from draftmark.catalog.storage_types import StorageType
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import (
    Aggregation,
    And,
    ColumnKey,
    Measure,
    Or,
    RangeCondition,
    TextCondition,
    TimeBucketKey,
    TimeFieldKey,
)
from tests.model.model_helpers import (
    HOUR_US,
    LAST_DAY_US,
    START_US,
    compute_truth,
    draw_zipf,
    encode_text,
    infer_table,
    list_groups,
)
from tests.model.model_sets import build_model_set

DAY_US = 24 * HOUR_US
EXTREME_TIMES = [0, -62_135_596_800_000_000, LAST_DAY_US, LAST_DAY_US + DAY_US - 1]
EXTREME_INTEGERS = [2**31 - 1, 2**53 + 1, -(2**53) - 1, 2**63 - 1, -(2**63)]
EXTREME_DOUBLES = [1e9, -3.4e38, 1e99, 1e-300, -1e200, 1.7e308]
QUERY_COUNT = 25


def add_extremes(random, values, extremes):
    share = random.choice([0, 0, 2 / len(values), 0.01])
    return np.where(random.random(len(values)) < share, random.choice(extremes), values)


def draw_times(random, row_count):
    times = START_US + np.sort(random.integers(0, random.choice([HOUR_US, 100 * DAY_US]), row_count))
    times = random.permutation(times) if random.random() < 0.2 else times
    return add_extremes(random, times - times % random.choice([1, 10**6, HOUR_US, DAY_US]), EXTREME_TIMES)


def draw_codes(random, causes, cardinality):
    """Return codes that are independent of `causes`, or partly or wholly a function of them."""
    dependent = random.integers(0, cardinality, causes.max() + 1)[causes]
    is_dependent = random.random(len(causes)) < random.choice([0, 0.9, 1])
    return np.where(is_dependent, dependent, draw_zipf(random, cardinality, len(causes), 1.3))


def draw_column(random, kind, codes):
    row_count = len(codes)
    is_null = [None, None, random.random(row_count) < 0.1, codes % 3 == 1, codes != 2][random.integers(5)]
    if kind == "text":
        return encode_text(codes, is_null)
    if kind == "time":
        return pa.array(draw_times(random, row_count), pa.timestamp("us"), mask=is_null)
    if kind == "integer":
        values = [codes, 37 * codes % 100 - 50, codes * 10**12, 2**60 + codes][random.integers(4)]
        return pa.array(add_extremes(random, values, EXTREME_INTEGERS), mask=is_null)
    values = [codes / 10, random.lognormal(codes % 5, 2), random.normal(codes, 0.1), np.ones(row_count)][
        random.integers(4)
    ]
    return pa.array(add_extremes(random, values, EXTREME_DOUBLES), mask=is_null)


def draw_table(random):
    row_count = int(random.choice([600, 8000, 40_000]))
    columns = {"ts": pa.array(draw_times(random, row_count), pa.timestamp("us"))} if random.random() < 0.85 else {}
    kinds = {f"key_{index}": random.choice(["text", "integer"]) for index in range(random.integers(5))}
    group_columns, causes = list(kinds), [np.arange(row_count) * 50 // row_count]
    for index in range(random.integers(1, 6)):
        kinds[f"column_{index}"] = random.choice(["text", "time", "integer", "integer", "double", "double"])
    for name, kind in kinds.items():
        causes.append(draw_codes(random, causes[random.integers(len(causes))], random.choice([1, 3, 20, 200])))
        columns[name] = draw_column(random, kind, causes[-1])
    return infer_table(columns, *group_columns)


def draw_condition(random, schema, rows):
    column = schema.columns[random.integers(len(schema.columns)) * (random.random() < 0.8)]
    values = rows[column.name].drop_null()
    values = values.cast(pa.int64()) if column.storage_type is StorageType.TIMESTAMP else values
    matches_null = bool(random.random() < 0.2)
    if column.storage_type is StorageType.TEXT:
        texts = tuple(map(str, random.integers(0, random.choice([3, 200]), 2)))
        return TextCondition(column.name, "in", texts, bool(random.random() < 0.3), matches_null)
    if len(values) == 0:
        return RangeCondition(column.name, (), matches_null=True)
    values = values.to_numpy()
    low, high = sorted(random.choice([*random.choice(values, 4), values.min(), values.max()], 2).tolist())
    high = low if random.random() < 0.3 else high
    high = high + 1 if isinstance(high, int) else float(np.nextafter(high, np.inf))
    high = None if high == 2**63 else high
    return RangeCondition(column.name, ([(low, high), (None, high), (low, None)][random.integers(3)],), matches_null)


def draw_aggregation(random, schema, rows):
    conditions = [draw_condition(random, schema, rows) for _ in range(random.integers(5))]
    if len(conditions) > 1 and random.random() < 0.2:
        conditions[:2] = [Or(tuple(conditions[:2]))]
    keys, measures = [], [Measure("count", None, draw_condition(random, schema, rows))]
    for column in schema.columns:
        functions = ["count"]
        if column.storage_type is StorageType.TIMESTAMP:
            keys += [TimeBucketKey(column.name, "day"), TimeFieldKey(column.name, "dow")]
        elif column.storage_type is not StorageType.DOUBLE:
            keys.append(ColumnKey(column.name))
        if column.storage_type in (StorageType.BIGINT, StorageType.DOUBLE):
            functions += ["sum", "avg"]
        if column.storage_type is not StorageType.TEXT and random.random() < 0.1:
            functions += ["min", "max"]
        measures += [Measure(function, column.name) for function in functions]
    keys, measures = ([items[index] for index in random.permutation(len(items))] for items in (keys, measures))
    return Aggregation(And(tuple(conditions)), tuple(keys[: random.integers(3)]), (Measure("count"), *measures[:3]))


def check_estimates(aggregation, estimates, truth, has_only_hard_limits):
    groups = list_groups(estimates)
    assert truth.keys() <= groups.keys()
    for index, (key, cells) in enumerate(groups.items()):
        is_marked = bool(key) and estimates.may_be_empty[index]
        assert is_marked or key in truth, (key, cells)
        assert not key or (cells[0][2] > 0 and is_marked == (cells[0][1] == 0)), (key, cells)
        for measure, interval, cell, value in zip(
            aggregation.measures, estimates.measures, cells, truth.get(key, ()), strict=False
        ):
            (estimate, low, high), context = cell, (key, measure, cell, value)
            may_be_null = interval.may_be_null is not None and interval.may_be_null[index]
            if value is None:
                assert cell == (None, None, None) or may_be_null, context
            elif low is None:
                assert may_be_null and estimate is not None, context
            else:
                assert estimate is None or low <= estimate <= high, context
                tolerance = 1e-9 * abs(float(value)) if isinstance(low, float) else 0
                is_covered = low == value == high or low - tolerance <= value <= high + tolerance
                assert is_covered or not (has_only_hard_limits or low == high), context


@pytest.mark.parametrize("seed", range(24))
def test_claims_of_certainty_hold(seed):
    random = np.random.default_rng(seed)
    schema, rows = draw_table(random)
    model_sets = {state: build_model_set(schema, rows, state) for state in ("settled", "streaming")}
    answer_count = 0
    for aggregation in [draw_aggregation(random, schema, rows) for _ in range(QUERY_COUNT)]:
        truth = None
        for state, model_set in model_sets.items():
            try:
                # Widening without bound leaves only the hard limits, and the cells that claim to be exact.
                answers = [model_set.estimate_groups(aggregation, 0.95, widening) for widening in (1.0, 1e100)]
            except DraftmarkError as error:
                assert error.code in (ErrorCode.NEEDS_EXACT, ErrorCode.LIMIT_EXCEEDED)
                continue
            truth, answer_count = truth or compute_truth(schema, rows, aggregation), answer_count + 1
            for has_only_hard_limits, estimates in enumerate(answers):
                try:
                    check_estimates(aggregation, estimates, truth, has_only_hard_limits)
                except AssertionError as error:
                    error.add_note(f"seed {seed}, {state}: {aggregation}")
                    raise
    assert answer_count > 0


if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:])
    for seed in range(first_seed, first_seed + seed_count):
        test_claims_of_certainty_hold(seed)
