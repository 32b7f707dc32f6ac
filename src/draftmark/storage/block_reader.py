"""Reads of the row blocks in memory. Blocks are pruned by the bounds of their times, which the first read computes."""

from collections.abc import Iterator, Sequence
from typing import TypeGuard

import numpy as np
import pyarrow as pa

from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.query_budget import check_budget
from draftmark.scan.predicates import collect_columns, match_rows, order_conjuncts
from draftmark.sql.aggregation import Predicate, RangeCondition
from draftmark.sql.arrays import convert_to_numpy, filter_table, get_null_mask
from draftmark.storage.checkpoints import split_blocks
from draftmark.storage.column_filters import ColumnFilter, view_integers
from draftmark.storage.commands import AddTombstone
from draftmark.storage.pruning import can_match, covers_bounds
from draftmark.storage.row_blocks import decode_block_column, decode_blocks, expand_block_ticks
from draftmark.storage.segments import limit_chunk_rows
from draftmark.storage.shard_state import TickBlock
from draftmark.storage.tombstones import add_tombstone_columns, find_live_rows

MAX_CHUNK_ROW_COUNT = 1 << 19
MAX_CHUNK_BYTES = 16 << 20


def _list_bounds(schema: TableSchema, blocks: Sequence[TickBlock], column_name: str) -> list[tuple[int, int] | None]:
    """Return each block's inclusive bounds of an integer or timestamp column, or None if it has a NULL."""
    index = schema.columns.index(schema.get_column(column_name))
    unread_blocks = [block for block in blocks if index not in block.bounds]
    for run in split_blocks(unread_blocks, MAX_CHUNK_ROW_COUNT, MAX_CHUNK_BYTES):
        check_budget()
        values = decode_block_column(schema, run, column_name)
        starts = np.cumsum([0, *(block.row_count for block in run[:-1])])
        minimums, maximums = (each.reduceat(convert_to_numpy(values), starts) for each in (np.minimum, np.maximum))
        has_nulls = np.logical_or.reduceat(get_null_mask(values), starts)
        for block, minimum, maximum, has_null in zip(run, minimums.tolist(), maximums.tolist(), has_nulls, strict=True):
            block.bounds[index] = None if has_null else (minimum, maximum)
    return [block.bounds[index] for block in blocks]


def _prune_blocks(schema: TableSchema, blocks: Sequence[TickBlock], condition: RangeCondition) -> list[TickBlock]:
    pairs = zip(blocks, _list_bounds(schema, blocks, condition.column), strict=True)
    return [block for block, bounds in pairs if can_match(condition, {condition.column: bounds}.get)]


def _match_times(schema: TableSchema, blocks: Sequence[TickBlock], condition: RangeCondition) -> np.ndarray:
    """Return whether each row matches. Only the blocks from the first to the last undecided one are decoded."""
    is_match = np.ones(sum(block.row_count for block in blocks), np.bool_)
    all_bounds = _list_bounds(schema, blocks, condition.column)
    undecided = [index for index, bounds in enumerate(all_bounds) if not (bounds and covers_bounds(condition, *bounds))]
    if undecided:
        rows = decode_blocks(schema, blocks[undecided[0] : undecided[-1] + 1], [condition.column])
        start = sum(block.row_count for block in blocks[: undecided[0]])
        is_match[start : start + rows.num_rows] = match_rows(condition, rows)
    return is_match


def _is_time_range(predicate: Predicate, schema: TableSchema) -> TypeGuard[RangeCondition]:
    return isinstance(predicate, RangeCondition) and predicate.column == schema.time_column


def read_blocks(
    schema: TableSchema,
    blocks: Sequence[TickBlock],
    column_names: Sequence[str],
    predicate: Predicate,
    tombstones: Sequence[AddTombstone],
    column_filters: Sequence[ColumnFilter] = (),
) -> Iterator[pa.Table]:
    """Yield the undeleted rows that match `predicate`, which has no expression, and `column_filters`."""
    conjuncts = order_conjuncts(predicate)
    for conjunct in conjuncts:
        if _is_time_range(conjunct, schema):
            blocks = _prune_blocks(schema, blocks, conjunct)
    for run in split_blocks(blocks, limit_chunk_rows(MAX_CHUNK_ROW_COUNT, len(column_names)), MAX_CHUNK_BYTES):
        is_match = np.ones(sum(block.row_count for block in run), np.bool_)
        for conjunct in conjuncts:
            check_budget()
            if _is_time_range(conjunct, schema):
                is_match &= _match_times(schema, run, conjunct)
            elif is_match.any():
                is_match &= match_rows(conjunct, decode_blocks(schema, run, sorted(collect_columns(conjunct))))
        for each in column_filters:
            if is_match.any():
                is_match &= each.match_values(view_integers(decode_blocks(schema, run, [each.column]), each.column))
        if not is_match.any():
            continue
        selected = [each for each in tombstones if each.through_tick >= run[0].tick]
        indices = None if is_match.all() else np.flatnonzero(is_match)
        rows = decode_blocks(schema, run, add_tombstone_columns(column_names, selected), indices)
        if selected:
            is_live = find_live_rows(selected, rows, expand_block_ticks(run)[is_match])
            rows = filter_table(rows.select(column_names), is_live)
        if rows.num_rows:
            yield rows
