"""Compilation of the ingest and storage kernels before a process serves."""

from functools import partial

import numpy as np
import pyarrow as pa

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.ingest.hashing import SLOT_COUNT, compute_digest, compute_slots
from draftmark.ingest.routing import Router, RoutingMap, add_slot_counts
from draftmark.ingest.splitting import Chunk, split_chunks
from draftmark.packing.block_kernels import encode_numbers
from draftmark.packing.segment_kernels import (
    RowGroups,
    compute_ordinal,
    decode_cells,
    decode_numbers,
    filter_rows,
    keep_listed_rows,
)
from draftmark.storage.column_buffers import view_column
from draftmark.storage.row_blocks import decode_blocks
from draftmark.storage.shard_state import TickBlock


def compile_ingest_kernels() -> None:
    """Compile every kernel, or load it from the cache. Starts no thread, so the caller may fork afterwards."""
    _compile_segment_kernels()
    schema = TableSchema("warmup", (Column("key", ColumnType.TEXT), Column("value", ColumnType.BIGINT)))
    rows = pa.table({"key": ["a", None], "value": [1, None]}, schema.to_arrow())
    compute_digest(rows)
    slots = compute_slots(rows["key"].chunk(0))
    add_slot_counts(np.zeros(SLOT_COUNT, np.int64), slots)
    route_rows = partial(Router(RoutingMap((0,))).route_rows, slots, b"")
    command, _ = split_chunks(schema, [Chunk(b"", 0, rows, 0, route_rows)])[0]
    decode_blocks(schema, [TickBlock(1, rows.num_rows, command.columns)], rows.column_names)
    indices, is_valid, _, _ = view_column(rows["key"].chunk(0))
    encode_numbers(indices, is_valid, False, np.zeros(1, np.uint32), np.arange(2))


def _compile_segment_kernels() -> None:
    flags, numbers, codes = np.empty(0, np.uint8), np.empty(0, np.int64), np.empty(0, np.int32)
    groups = RowGroups(flags, numbers, numbers, numbers, np.empty((0, 0), np.uint64), numbers, False)
    filter_rows(groups, False, 0, 0, flags, False)
    keep_listed_rows(groups, *np.array([[0], [0], [1]]))
    decode_numbers(groups, numbers, flags)
    decode_cells(groups, 0, 1, codes, codes, flags)
    compute_ordinal(0)
