"""Compares the estimates of random aggregations with exact scans, on random tables that have learned from them."""

from collections import Counter
from functools import cache
from itertools import combinations

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.query_shapes import list_controls, substitute_measures
from draftmark.model.coding.lossless_tiers import choose_lossless_tiers
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.learned_controls import (
    LearnedMeasure,
    add_learned_columns,
    add_learned_values,
    list_measures,
)
from draftmark.model.fitting.planning import create_counting_plan, create_delta_plan
from draftmark.sql.aggregation import And, RangeCondition, RowExpression
from tests.model.model_helpers import infer_table
from tests.model.model_sets import STATE_NAMES, build_model_set
from tests.model.test_random_aggregations import SETTINGS, check_limits, draw_queries
from tests.model.test_random_schemas import check_estimates, draw_table

SEEDS = range(8)


@cache
def check_random_table(seed):
    random, counts = np.random.default_rng([seed, 3]), Counter()
    schema, rows = draw_table(random)
    queries, names = list(draw_queries(random, schema, rows)), sorted(rows.column_names)
    measures = list_measures(dict.fromkeys(each for query, _ in queries for each in list_controls(schema, query)))[:12]
    settings = replace(SETTINGS, learned_sets=(*combinations(names, 1), *combinations(names, 2)))
    fitted = add_learned_columns(schema, measures)
    rows = pa.concat_tables(add_learned_values(measures, [rows])).select([each.name for each in fitted.columns])
    model_set = build_model_set(fitted, rows, STATE_NAMES[seed % len(STATE_NAMES)], seed, settings)
    for aggregation, truth in queries:
        substituted = substitute_measures(schema, aggregation, model_set, measures)
        try:
            if (estimates := model_set.estimate_groups(substituted, 0.95)).group_count < 20_000:
                check_estimates(substituted, estimates, truth, False)
                check_limits(substituted, estimates, truth, counts)
                check_estimates(substituted, model_set.estimate_groups(substituted, 0.95, 1e50), truth, True)
                counts["substituted"] += substituted != aggregation
        except DraftmarkError as error:
            assert error.code in (ErrorCode.NEEDS_EXACT, ErrorCode.LIMIT_EXCEEDED), aggregation
    return counts


@pytest.mark.parametrize("seed", SEEDS)
def test_claims_of_certainty_hold(seed):
    assert check_random_table(seed)["substituted"] > 0


def test_each_function_has_the_stated_coverage():
    counts = sum(map(check_random_table, SEEDS), Counter())
    for function in ("count", "sum", "avg"):
        assert counts[function, "misses"] <= 0.05 * counts[function, "cells"] > 0, (function, counts)


def test_text_with_too_many_values_loses_its_learned_pair():
    ids = np.arange(1000)
    schema, rows = infer_table({"lane": pa.array((ids % 3).astype(str)), "note": pa.array(ids.astype(str))}, "lane")
    plan = create_counting_plan(schema, rows[:10], replace(SETTINGS, learned_sets=(("lane", "note"),)))
    for limit, expected in ((2000, [(), ("lane",), ("note",), ("lane", "note")]), (5, [(), ("lane",)])):
        synopsis = fit_synopsis(schema, replace(plan, max_category_value_count=limit), [rows], 0)
        assert [each.columns for each in synopsis.stratum_sets] == expected


@pytest.mark.parametrize(
    ("limit", "expected", "marker"), [(0, [None, None], 0), (4, [9, None], 0), (None, [None, None], 1)]
)
def test_only_an_overflow_in_a_passing_row_marks_the_rows_as_undefined(limit, expected, marker):
    column = RowExpression("column", "bigint", "x")
    for sql_type in ("bigint", "numeric(38, 0)"):
        condition = And((RangeCondition("x", ((None, limit),)),))
        measure = LearnedMeasure(condition, RowExpression("*", sql_type, None, (column, column)))
        (rows,) = add_learned_values([measure], [pa.table({"x": [3, 2**40]})])
        assert (rows[1].to_pylist(), rows[2].to_pylist()) == (expected, [marker] * 2)


def test_preferred_set_keeps_unrounded_totals_before_larger_strata():
    ids = np.arange(1000)
    columns = {"kind": pa.array((ids % 2).astype(str)), "lane": pa.array((ids % 50).astype(str)), "x": pa.array(ids)}
    schema, rows = infer_table(columns, "kind", "lane")
    plan = create_delta_plan(create_counting_plan(schema, rows, SETTINGS), 1, SETTINGS)
    synopsis = fit_synopsis(schema, plan, [rows], 0)
    lane_tiers = set(synopsis.stratum_sets[2].tiers)
    share = 4 * 151 / (200_000 * schema.raw_row_bytes)  # A sum and two extremes of each lane take 150 values.
    assert lane_tiers.isdisjoint(choose_lossless_tiers(synopsis, share))
    assert choose_lossless_tiers(synopsis, share, (("lane",),)) == lane_tiers
