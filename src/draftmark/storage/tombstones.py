"""Evaluation of tombstones on rows."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.scan.predicates import collect_columns, has_expressions, match_rows
from draftmark.sql.aggregation import And, ExpressionCondition, Or, Predicate
from draftmark.storage.commands import AddTombstone


def widen_schema(schema: TableSchema, tombstones: Sequence[AddTombstone]) -> TableSchema:
    """A tombstone may refer to a column that was added after `schema`."""
    return max([schema, *(each.schema for each in tombstones)], key=lambda each: len(each.columns))


def add_tombstone_columns(column_names: Sequence[str], tombstones: Sequence[AddTombstone]) -> list[str]:
    added_names = (name for each in tombstones for name in collect_columns(each.predicate))
    return list(dict.fromkeys((*column_names, *added_names)))


def find_live_rows(tombstones: Sequence[AddTombstone], rows: pa.Table, ticks: np.ndarray) -> np.ndarray:
    """Return the mask of the rows that no tombstone matches.

    An expression is evaluated only on rows on which its DELETE statement has evaluated it, so it raises no error.
    """
    is_live = np.ones(rows.num_rows, np.bool_)
    for tombstone in tombstones:
        is_active = is_live & (ticks > tombstone.after_tick) & (ticks <= tombstone.through_tick)
        if has_expressions(tombstone.predicate):  # The statement may have pruned the other rows.
            is_active &= match_rows(_omit_expressions(tombstone.predicate), rows)
        is_live &= ~(is_active & match_rows(tombstone.predicate, rows, is_active))
    return is_live


def find_deleted_rows(tombstones: Sequence[AddTombstone], rows: pa.Table) -> np.ndarray | None:
    """Return the mask of the `rows` that a tombstone matches, or None if they lack a column of a predicate.

    Each of `tombstones` applies to the tick of every row, and no earlier tombstone matches a row.
    """
    if len(add_tombstone_columns(rows.column_names, tombstones)) > rows.num_columns:
        return None
    timeless = [replace(each, after_tick=-1, through_tick=0) for each in tombstones]
    return ~find_live_rows(timeless, rows, np.zeros(rows.num_rows, np.int64))


def bound_deleted_rows(tombstones: Sequence[AddTombstone]) -> Predicate:
    """Return a predicate without expressions that all rows of `tombstones` match."""
    return Or(tuple(_omit_expressions(each.predicate) for each in tombstones))


def _omit_expressions(predicate: Predicate) -> Predicate:
    if isinstance(predicate, And | Or):
        return type(predicate)(tuple(map(_omit_expressions, predicate.operands)))
    return And() if isinstance(predicate, ExpressionCondition) else predicate
