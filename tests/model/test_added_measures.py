"""A column that is newer than the plan still has exact totals."""

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.model.fitting.merging import merge_synopses
from draftmark.model.synopsis.parts import Moment
from tests.model.test_job_steps import build_file, build_plan, subtract_where

OLD_SCHEMA = TableSchema("events", (Column("amount", ColumnType.BIGINT),))
NEW_SCHEMA = replace(OLD_SCHEMA, columns=(*OLD_SCHEMA.columns, Column("extra", ColumnType.BIGINT)))
AMOUNTS = np.arange(12_000)


def get_extra_sum(synopsis):
    assert Moment("sum", "extra") in synopsis.moments
    return synopsis.stratum_sets[0].tiers[0].totals.values[..., synopsis.moments.index(Moment("sum", "extra"))].sum()


@pytest.mark.parametrize("is_delta", [True, False])
def test_added_column_has_sums_under_the_earlier_plan(is_delta):
    old_rows, new_rows = pa.table({"amount": AMOUNTS}), pa.table({"amount": AMOUNTS, "extra": 3 * AMOUNTS})
    shared = build_plan(OLD_SCHEMA, [old_rows])
    old_file = build_file(OLD_SCHEMA, shared, is_delta, [old_rows])
    new_file = build_file(NEW_SCHEMA, shared, is_delta, [new_rows[:5000], new_rows[5000:]], seed=10)
    merged = merge_synopses([new_file.decode_synopsis(), old_file.decode_synopsis()])
    assert get_extra_sum(merged) == 3 * AMOUNTS.sum()
    remaining = subtract_where(new_file, NEW_SCHEMA, new_rows, is_delta, lambda rows: rows["amount"].to_numpy() < 100)
    assert get_extra_sum(remaining.decode_synopsis()) == 3 * AMOUNTS[100:].sum()
