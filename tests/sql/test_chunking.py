"""A row's result or error does not depend on the other rows of its chunk. Tombstones rely on that."""

import random
from contextlib import suppress
from itertools import pairwise

import numpy as np
import pyarrow as pa
import pytest

from draftmark.concurrency.query_budget import QueryBudget
from draftmark.errors import DraftmarkError
from draftmark.scan.predicates import match_rows
from draftmark.sql.evaluation.row_expressions import evaluate_rows
from draftmark.sql.generated_columns import bind_generated_columns
from draftmark.sql.parsing.parser import parse_statement
from tests.sql.harness import NOW_US, plan_query

COLUMNS = "a TEXT, b TEXT, i BIGINT, j INTEGER, x DOUBLE PRECISION, n NUMERIC(18, 2), ts TIMESTAMPTZ"
SCHEMA = parse_statement(f"CREATE TABLE t ({COLUMNS})").schema
TEXTS = (["", "a", "B", "1", "ß"], ["x" * 2500, "Y" * 4095, "z" * 5000])
VALUES = {  # The common and the rare ones.
    "a": TEXTS,
    "b": TEXTS,
    "i": ([1, 2, -7, 1000], [0, 2**53 + 1, 2**60 + 2**36 + 1, 2**63 - 1, -(2**63)]),
    "j": ([1, 3, -1], [0, 2**31 - 1, -(2**31)]),
    "x": ([0.5, 2.5, 3.0], [0.0, -1.5, 1e19, 1.7e308, 5e-324]),
    "n": ([1, 250, -1999], [0, 10**18 - 1, 2**53 + 1]),
    "ts": ([NOW_US, NOW_US - 10**13], [-62_135_596_800 * 10**6, 253_402_300_799 * 10**6]),
}
GRAMMAR = {  # For each type, its leaves and its operators.
    "text": (
        ["a", "b", "'a'"],
        ["{text} || {text}"] * 3
        + ["lower({text})", "upper({text})", "COALESCE({text}, {text})", "CAST({integer} AS TEXT)"]
        + ["CASE WHEN {condition} THEN {text} ELSE {text} END", "NULLIF({text}, {text})"],
    ),
    "integer": (
        ["i", "j", "2"],
        [f"{{integer}} {operator} {{integer}}" for operator in "+-*/%"]
        + ["CAST({number} AS BIGINT)", "abs({integer})", "COALESCE({integer}, {integer})"]
        + ["CASE WHEN {condition} THEN {integer} END", "CASE WHEN i BETWEEN 1 AND 2e18 THEN {integer} ELSE i END"],
    ),
    "number": (
        ["x", "n", "i", "0.1"],
        [f"{{number}} {operator} {{number}}" for operator in "+*/"]
        + ["{integer}", "CAST({integer} AS REAL)", "CAST({number} AS DOUBLE PRECISION)", "floor({number})"]
        + ["round(CAST({number} AS NUMERIC), 1)", "sqrt({number})", "ln({number})", "EXTRACT(hour FROM {time})"]
        + ["CASE WHEN {condition} THEN {number} ELSE {number} END"],
    ),
    "time": (["ts"], ["{time} + INTERVAL '1 month'", "date_trunc('day', {time})"]),
    "condition": (
        ["i > j", "a = b", "x < 3"],
        [
            "{text} = {text}",
            "{text} LIKE '%1'",
            "{text} IS NULL",
            "{number} < {number}",
            "{integer} = {integer}",
            "{condition} AND {condition}",
            "{condition} OR {condition}",
            "NOT {condition}",
        ],
    ),
}


def generate_sql(generator, type_name, depth):
    class Operand(str):
        def __format__(self, _):
            return f"({generate_sql(generator, str(self), depth - generator.choice([1, 1, 2]))})"

    return generator.choice(GRAMMAR[type_name][depth > 0]).format(**{name: Operand(name) for name in GRAMMAR})


def generate_row(generator):
    return {name: generator.choice(generator.choices([*each, [None]], [6, 2, 2])[0]) for name, each in VALUES.items()}


def plan_aggregation(sql):
    return plan_query(sql, "America/Chicago", SCHEMA).aggregations[0]


def evaluate_chunk(aggregation, rows):
    """Return each row's results, or the error message."""
    table = pa.Table.from_pylist(rows, SCHEMA.to_arrow())
    try:
        columns = [
            evaluate_rows(each.expression, table).to_pylist() for each in aggregation.measures if each.expression
        ]
        return list(zip(match_rows(aggregation.predicate, table).tolist(), *columns, strict=True))
    except DraftmarkError as error:
        return error.message


@pytest.mark.parametrize("seed", range(4))
def test_result_or_error_of_a_chunk_is_that_of_its_rows(seed):
    generator, planned_count = random.Random(seed), 0
    while planned_count < 200:
        type_name = generator.choice(["condition", "condition", "integer", "number"])
        template = "SELECT COUNT(*) FROM t WHERE {}" if type_name == "condition" else "SELECT MAX({}) FROM t"
        try:
            aggregation = plan_aggregation(sql := template.format(generate_sql(generator, type_name, 4)))
        except DraftmarkError:
            continue
        planned_count += 1
        rows = [generate_row(generator) for _ in range(24)]
        outcomes = [(row, evaluate_chunk(aggregation, [row])) for row in rows]
        bounds = sorted({0, len(rows), *generator.sample(range(len(rows)), 3)})
        defined = [each for each in outcomes if isinstance(each[1], list)]
        for chunk in filter(None, [defined, *(outcomes[start:stop] for start, stop in pairwise(bounds))]):
            actual = evaluate_chunk(aggregation, [row for row, _ in chunk])
            errors = [outcome for _, outcome in chunk if isinstance(outcome, str)]
            assert actual in (errors or [[outcome[0] for _, outcome in chunk]]), sql


@pytest.mark.parametrize("null_share", [0, 0.999])
def test_memory_of_a_condition_does_not_depend_on_the_chunk(null_share):
    row_count = 20_000
    is_null = np.arange(row_count) < null_share * row_count
    texts = pa.DictionaryArray.from_arrays(np.zeros(row_count, np.int32), ["x" * 60_000], mask=is_null)
    predicate = plan_aggregation("SELECT COUNT(*) FROM t WHERE a <> CAST(i AS TEXT)").predicate
    with QueryBudget("user"):
        assert (match_rows(predicate, pa.table({"a": texts, "i": np.arange(row_count)})) == ~is_null).all()


@pytest.mark.parametrize("seed", range(2))
def test_stored_row_has_a_generated_value_or_null(seed):
    """A row that was inserted during ADD COLUMN has passed no check, but must be readable."""
    generator, planned_count = random.Random(seed), 0
    types = {"text": ["TEXT"], "integer": ["SMALLINT", "BIGINT"], "number": ["NUMERIC(9, 2)", "REAL", "BIGINT"]}
    while planned_count < 150:
        kind = generator.choice(list(types))
        column = f"g {generator.choice(types[kind])} GENERATED ALWAYS AS ({generate_sql(generator, kind, 3)}) STORED"
        try:
            (generated,) = bind_generated_columns(
                parse_statement(f"CREATE TABLE t ({COLUMNS}, {column})").schema
            ).values()
        except DraftmarkError:
            continue
        planned_count += 1
        rows = pa.Table.from_pylist([generate_row(generator) for _ in range(24)], SCHEMA.to_arrow())
        for index, value in enumerate(generated.compute_values(rows, raises_errors=False).to_pylist()):
            with suppress(DraftmarkError):
                assert generated.compute_values(rows[index : index + 1], raises_errors=True).to_pylist() == [value], (
                    column
                )
