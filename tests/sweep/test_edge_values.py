"""Checks model answers to the differential test's queries, whose values are at the edges of their types."""

import os
import traceback
from collections import Counter
from random import Random

import pyarrow as pa
import pytest

from draftmark.bench.accuracy import SmallTable
from draftmark.catalog.column_values import encode_values
from draftmark.errors import DraftmarkError
from draftmark.sql.parsing.parser import parse_statement
from tests.differential.grammar import QueryGenerator
from tests.differential.tables import generate_joined_table, generate_table
from tests.model.local_table import LocalTable, create_rows
from tests.sql.harness import list_rows
from tests.sweep.claims import find_false_claim

QUERY_COUNT = 400


def encode_rows(statement, value_lists):
    pairs = zip(parse_statement(statement).schema.columns, value_lists, strict=True)
    return create_rows(
        statement, *(encode_values(column, pa.array(values, column.arrow_type)) for column, values in pairs)
    )


def index_cells(plan, table):
    """Return the (estimate, low, high) cells of each row whose other values are unique."""
    starts = [index - 1 for index in plan.bound_indices[::2]]
    key_indices = [index for index in range(len(plan.output_schema)) if index not in (*starts, *plan.bound_indices)]
    rows = [(tuple(row[index] for index in key_indices), row) for row in list_rows(table)]
    key_counts = Counter(key for key, _ in rows)
    return {key: [row[start : start + 3] for start in starts] for key, row in rows if key_counts[key] == 1}


def list_false_claims(table, sql, time_zone):
    plan, answers = table.plan_query(sql, time_zone), (table.answer_from_rows, table.answer_from_models)
    expected, actual = (index_cells(plan, answer(sql, time_zone).table) for answer in answers)
    return [
        (kind, sql, time_zone, cell, truth)
        for key in expected.keys() & actual.keys()
        for cell, (truth, _, _) in zip(actual[key], expected[key], strict=True)
        if (kind := find_false_claim(cell, truth, "hard", is_certified=False, tolerance=1e-5))
    ][:1]


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("DIFFERENTIAL_SEEDS", "0:6").split(":"))))
def test_bounds_of_a_small_table_always_hold(seed):
    random = Random(seed)
    columns, options = generate_table(random)
    definitions, joined = (
        ", ".join(f"{each.name} {each.type_name}" for each in columns),
        generate_joined_table(random, columns),
    )
    table = LocalTable.build_in_state(
        "points",
        *encode_rows(f"CREATE TABLE events ({definitions}) {options}", [column.values for column in columns]),
        SmallTable(*encode_rows(f"CREATE TABLE events_joined ({', '.join(joined)})", joined.values())),
    )
    generator, failures, checked_count = QueryGenerator(random, "events", columns), [], 0
    for query in (generator.generate_query() for _ in range(QUERY_COUNT)):
        if not query.parameters:
            try:
                failures += list_false_claims(table, query.sql % (), query.time_zone)
                checked_count += 1
            except DraftmarkError:
                pass
            except Exception as error:
                failures.append(
                    ("internal error", query.sql, query.time_zone, traceback.format_exception(error, limit=-2))
                )
    assert not failures, "\n".join(map(str, failures))
    assert checked_count > QUERY_COUNT / 6
