"""Compares the estimates of random aggregations on random tables with exact scans.

Run more seeds with `python -m tests.model.test_random_aggregations FIRST_SEED SEED_COUNT`.
"""

import sys
from collections import Counter
from functools import cache

import msgspec
import numpy as np
import pytest

from draftmark.catalog.storage_types import StorageType
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.estimation import model_set as model_set_module
from draftmark.model.fitting.settings import FittingSettings
from draftmark.sql.aggregation import (
    And,
    ComputedKey,
    ExpressionCondition,
    Measure,
    NumericBucketKey,
    Or,
    RowExpression,
)
from tests.model.model_helpers import assert_groups_close, compute_truth, list_groups
from tests.model.model_sets import STATE_NAMES, build_model_set
from tests.model.test_random_schemas import check_estimates, draw_aggregation, draw_condition, draw_table

SEEDS = range(24)
QUERY_COUNT = 20
# Small tables get the tiers and the sample rates of large ones.
SETTINGS = FittingSettings(exact_row_count=200, file_share=0.2, grid_share=0.17, report_share=0.2)
FUNCTIONS = ["sum", "avg", "sum", "avg", "min", "max", "stddev", "percentile", "percentile_disc_descending"]
DOUBLE = "double precision"


def draw_expression(random, numbers, depth=1):
    if depth == 0:
        column = numbers[random.integers(len(numbers))]
        return RowExpression("cast", DOUBLE, None, (RowExpression("column", column.storage_type.value, column.name),))
    left, right = (draw_expression(random, numbers, random.integers(depth)) for _ in range(2))
    name = str(random.choice(["+", "-", "*", "/", "case"]))
    if name != "case":
        return RowExpression(name, DOUBLE, None, (left, right))
    zero = RowExpression("constant", DOUBLE, "0")
    condition, quotient = (
        RowExpression(">", "boolean", None, (right, zero)),
        RowExpression("/", DOUBLE, None, (left, right)),
    )
    return RowExpression("case", DOUBLE, None, (condition, quotient, zero))


def extend_aggregation(random, schema, rows, aggregation):
    """Add expressions, nested disjunctions, buckets of numbers and the other aggregate functions."""
    numbers = [each for each in schema.columns if each.storage_type in (StorageType.BIGINT, StorageType.DOUBLE)]
    if not numbers:
        return aggregation
    (predicate, keys, measures), column = (
        msgspec.structs.astuple(aggregation)[:3],
        numbers[random.integers(len(numbers))],
    )
    if random.random() < 0.3:
        sides = draw_expression(random, numbers), draw_expression(random, numbers, 0)
        condition = ExpressionCondition(RowExpression("<", "boolean", None, sides), bool(random.random() < 0.5))
        operands = And((draw_condition(random, schema, rows), condition)), draw_condition(random, schema, rows)
        predicate = And((predicate, Or(operands) if random.random() < 0.5 else condition))
    if column.name not in schema.group_columns and random.random() < 0.3:
        key = NumericBucketKey(column.name, int(random.choice([1, 7, 1000])))
        if column.storage_type is StorageType.BIGINT and random.random() < 0.3:
            operands = RowExpression("column", "bigint", column.name), RowExpression("constant", "bigint", "3")
            key = ComputedKey(column.name, RowExpression("%", "bigint", None, operands), False)
        keys = (*keys, key)
    function, fraction = str(random.choice(FUNCTIONS)), float(random.choice([0, 0.1, 0.5, 0.99]))
    measure = Measure(function, column.name, fraction=fraction)
    if random.random() < 0.5:
        measure = Measure(function, None, fraction=fraction, expression=draw_expression(random, numbers, 2))
    return msgspec.structs.replace(aggregation, predicate=predicate, group_keys=keys, measures=(*measures[:3], measure))


def check_limits(aggregation, estimates, truth, counts):
    for index, (key, cells) in enumerate(list_groups(estimates).items()):
        for measure, (_, low, high), value in zip(aggregation.measures, cells, truth.get(key, ()), strict=False):
            if value is None or low is None:
                continue
            tolerance = 1e-9 * abs(value := float(value))
            if measure in estimates.limits:
                minimum, maximum = estimates.limits[measure][:, index]
                assert minimum - tolerance <= value <= maximum + tolerance, (key, measure, value, minimum, maximum)
            if low < high:
                counts[measure.function, "cells"] += 1
                counts[measure.function, "misses"] += not float(low) - tolerance <= value <= float(high) + tolerance


def draw_queries(random, schema, rows):
    """Yield aggregations and their true groups. Those whose exact answer is an error are left out."""
    for _ in range(QUERY_COUNT):
        aggregation = draw_aggregation(random, schema, rows)
        aggregation = extend_aggregation(random, schema, rows, aggregation) if random.random() < 0.7 else aggregation
        try:
            yield msgspec.structs.replace(aggregation, needs_limits=True), compute_truth(schema, rows, aggregation)
        except DraftmarkError as error:
            assert error.code in (ErrorCode.INVALID_REQUEST, ErrorCode.LIMIT_EXCEEDED)


@cache
def check_random_table(seed, settings=SETTINGS):
    """Return the numbers of answers, and of the cells with a width and their misses by function."""
    random, counts = np.random.default_rng([seed, 1]), Counter()
    schema, rows = draw_table(random)
    states = ["settled", STATE_NAMES[1 + seed % 3]]
    model_sets = {state: build_model_set(schema, rows, state, seed, settings) for state in states}
    for aggregation, truth in draw_queries(random, schema, rows):
        for state, model_set in model_sets.items():
            try:
                estimates = model_set.estimate_groups(aggregation, 0.95)
                if estimates.group_count < 20_000:
                    check_estimates(aggregation, estimates, truth, False)
                    check_limits(aggregation, estimates, truth, counts)
                    # Widening without bound leaves only the hard limits, and the cells that claim to be exact.
                    check_estimates(aggregation, model_set.estimate_groups(aggregation, 0.95, 1e50), truth, True)
                    counts["answers"] += 1
            except DraftmarkError as error:
                assert error.code in (ErrorCode.NEEDS_EXACT, ErrorCode.LIMIT_EXCEEDED), (seed, state, aggregation)
            except Exception as error:
                error.add_note(f"seed {seed}, {state}: {aggregation}")
                raise
    return counts


@pytest.mark.parametrize("seed", SEEDS)
def test_claims_of_certainty_hold(seed):
    assert check_random_table(seed)["answers"] > 0


@pytest.mark.parametrize("seed", range(4))
def test_claims_hold_if_complete_samples_are_too_large_to_scan(seed, monkeypatch):
    monkeypatch.setattr(model_set_module, "_MAX_SCANNED_ROW_COUNT", 0)
    assert check_random_table(seed, FittingSettings(exact_row_count=10**6))["answers"] > 0


def test_each_function_has_the_stated_coverage():
    counts = sum(map(check_random_table, SEEDS), Counter())
    for function in {"count", *FUNCTIONS}:
        assert counts[function, "misses"] <= 0.05 * counts[function, "cells"] > 0, (function, counts)


@pytest.mark.parametrize("seed", range(4))
def test_tables_of_up_to_8192_rows_are_exact(seed):
    random = np.random.default_rng([seed, 2])
    schema, rows = draw_table(random)
    model_set = build_model_set(schema, rows := rows[:8192], STATE_NAMES[seed])
    for aggregation, truth in draw_queries(random, schema, rows):
        expected = {key: [(value,) * 3 for value in values] for key, values in truth.items()}
        assert_groups_close(list_groups(model_set.estimate_groups(aggregation, 0.95)), expected)


if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:])
    print(sum(map(check_random_table, range(first_seed, first_seed + seed_count)), Counter()))
