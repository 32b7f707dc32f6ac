"""The sweep accepts either result where the order of adding floats decides a cell, and nothing else."""

import dataclasses

import pyarrow as pa
import pytest

from tests.model.local_table import LocalTable, create_rows
from tests.sweep.claims import find_false_claims
from tests.sweep.float_ties import list_tied_rows
from tests.sweep.queries import Aggregate, Query


def find_claims_about(aggregate, key, value, other_rows=()):
    """Return the false claims of the exact answer, once the group `key` has the certain `value` instead."""
    rows = [*zip([0, 0, 0, 1, 2, 3, 3], [0.1, 0.1, 0.1, 0.1, 0.05, 0.25, 0.75], strict=True), *other_rows]
    keys, values = map(pa.array, zip(*rows, strict=True))
    table = LocalTable.build_in_state("points", *create_rows("CREATE TABLE events (g BIGINT, x FLOAT8)", keys, values))
    query = Query((Aggregate(aggregate),), ("g",))
    answer = table.answer_from_rows(query.sql)
    exact_table, rows = answer.table, answer.table.to_pylist()
    for row in rows:
        row |= dict.fromkeys(("a0", "a0_low", "a0_high"), value) if row["k0"] == key else {}
    answer = dataclasses.replace(answer, table=pa.Table.from_pylist(rows, exact_table.schema))
    return list(find_false_claims(query, answer, exact_table, list_tied_rows(table, query.sql, "UTC")))


@pytest.mark.parametrize(
    ("aggregate", "key", "values"),
    [
        ("rank() OVER (ORDER BY AVG(x))", 0, (2, 3)),
        ("dense_rank() OVER (ORDER BY AVG(x))", 3, (3, 4)),
        ("AVG(x) > 0.1", 0, (False, True)),
    ],
)
def test_either_order_of_tied_totals_is_accepted(aggregate, key, values):
    assert [find_claims_about(aggregate, key, value) for value in values] == [[], []]


@pytest.mark.parametrize(
    ("aggregate", "key", "value"),
    [
        ("rank() OVER (ORDER BY AVG(x))", 3, 3),
        ("rank() OVER (ORDER BY AVG(x))", 0, 99),
        ("AVG(x) > 0.5", 3, True),
        ("AVG(x) > 0.0999999", 0, False),
        ("AVG(x)", 0, 0.1001),
        ("MAX(x) > 0.1", 0, True),
    ],
)
def test_other_wrong_values_are_reported(aggregate, key, value):
    assert find_claims_about(aggregate, key, value) == ["zero-width miss"]


def test_certain_null_in_a_tied_cell_is_reported():
    assert find_claims_about("rank() OVER (ORDER BY AVG(x))", 0, None) == ["certain NULL has a value"]


@pytest.mark.parametrize(("aggregate", "value"), [("rank() OVER (ORDER BY AVG(x))", 6), ("floor(AVG(x) / 0.1)", 9001)])
def test_value_of_an_unrelated_tie_is_reported(aggregate, value):
    assert find_claims_about(aggregate, 0, value, [(4, 900.1), (5, 900.1)]) == ["zero-width miss"]


@pytest.mark.xfail(strict=True, reason="cells that have a rank in common count as peers, although they do not tie")
@pytest.mark.parametrize(
    ("aggregate", "other_rows"),
    [
        ("rank() OVER (PARTITION BY g / 10 ORDER BY AVG(x))", [(10, 0.01), (11, 0.02), (12, 0.3), (13, 0.3)]),
        ("dense_rank() OVER (ORDER BY AVG(x))", []),
    ],
)
def test_rank_of_a_cell_that_is_no_peer_is_reported(aggregate, other_rows):
    assert find_claims_about(aggregate, 0, 4, other_rows) == ["zero-width miss"]
