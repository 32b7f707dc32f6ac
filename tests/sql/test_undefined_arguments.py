"""A test for NULL evaluates an operator that can be undefined, as PostgreSQL does."""

import pytest

from draftmark.errors import DraftmarkError
from draftmark.sql.planning.predicate_algebra import has_expressions
from tests.sql.harness import ExactSource, assert_matches_duckdb, generate_rows, run_query

UNDEFINED_EXPRESSIONS = [
    ("100 / pieces", "division by zero"),
    ("100 % pieces", "division by zero"),
    ("1 + cost / weight", "division by zero"),
    ("cost / (pieces - 3)", "division by zero"),
    ("cost / (pieces * weight)", "division by zero"),
    ("pieces::numeric / (pieces + 1.0)", "division by zero"),
    ("CASE WHEN carrier = 'a' THEN cost / pieces END", "division by zero"),
    ("ln(weight)", "out of range"),
    ("log(cost)", "out of range"),
    ("sqrt(cost)", "out of range"),
    ("power(cost, 0.5)", "out of range"),
    ("substring(lane, 1, pieces::int)", "must not be negative"),
    ("split_part(lane, '-', pieces::int)", "must not be 0"),
]


@pytest.mark.parametrize(("expression", "message"), UNDEFINED_EXPRESSIONS)
@pytest.mark.parametrize(
    "template",
    [
        "SELECT count({}) FROM shipments",
        "SELECT count(*) FROM shipments WHERE ({}) IS NULL",
        "SELECT count(*) FROM shipments WHERE ({}) IS NOT NULL",
    ],
)
def test_undefined_row_is_an_error(template, expression, message):
    with pytest.raises(DraftmarkError, match=message):
        run_query(template.format(expression))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(100 / pieces) FROM shipments WHERE pieces <> 0",
        "SELECT count(100 / pieces) FILTER (WHERE pieces > 0) FROM shipments",
        "SELECT carrier, count(ln(cost)), count(sqrt(weight)) FROM shipments WHERE cost > 0 GROUP BY 1",
        "SELECT count(power(cost, 2)), count(cost / (weight + pieces * pieces + 1)) FROM shipments",
        "SELECT count(*) FROM shipments WHERE weight > 0 AND cost / weight IS NULL",
    ],
)
def test_excluded_rows_raise_no_error(sql):
    assert assert_matches_duckdb(sql)


@pytest.mark.parametrize(
    "expression",
    [
        "cost / 100",
        "cost / NULLIF(weight, 0)",
        "100.0 / NULLIF(pieces, 0)",
        "CASE WHEN weight > 0 THEN cost / weight END",
        "CASE WHEN cost <= 0 THEN NULL ELSE ln(cost) END",
    ],
)
def test_guarded_operator_needs_no_row_expression(expression):
    sql, source = f"SELECT count({expression}) FROM shipments", ExactSource(generate_rows())
    assert assert_matches_duckdb(sql)
    run_query(sql, source)
    ((measure,),) = [aggregation.measures for aggregation in source.aggregations]
    assert not has_expressions(measure.filter)
