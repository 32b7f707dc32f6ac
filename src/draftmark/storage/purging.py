"""Rewriting of segments without their deleted rows, as part of a checkpoint."""

import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from weakref import WeakKeyDictionary

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.arrays.table_sizes import compact_dictionary
from draftmark.catalog.schema import TableSchema
from draftmark.sql.arrays import create_table
from draftmark.storage.commands import AddTombstone
from draftmark.storage.disk_space import DiskSpace, Reserve
from draftmark.storage.segment_writer import write_segment
from draftmark.storage.segments import Segment
from draftmark.storage.tombstones import add_tombstone_columns, find_live_rows, widen_schema

_MIN_CHUNK_ROW_COUNT = 64
_MAX_CHUNK_ROW_COUNT = 16_384
_MIN_CHUNK_DURATION_S = 0.1  # After a quicker chunk, the next one is twice as large.
# The number of the last tombstone, and which of the segment's first rows are live.
_UNFINISHED_MASKS: WeakKeyDictionary[Segment, tuple[int, np.ndarray]] = WeakKeyDictionary()


def purge_segments(
    directory: Path,
    schema: TableSchema,
    segments: Sequence[Segment],
    tombstones: Sequence[AddTombstone],
    deadline_s: float,
) -> Iterator[Segment]:
    """Yield the segments that keep rows. Those that are not evaluated by `deadline_s` stay as they are."""
    schema = widen_schema(schema, tombstones)
    for segment in segments:
        selected = segment.select_tombstones(tombstones)
        if segment.is_truncated(selected):
            continue
        if not selected or time.monotonic() > deadline_s:
            yield segment
            continue
        chunks = segment.read_chunks(schema, add_tombstone_columns([], selected))
        is_live = _extend_live_mask(segment, selected, chunks, deadline_s)
        if len(is_live) < segment.row_count:
            yield segment
        elif is_live.any():
            purged = segment if is_live.all() else _rewrite_segment(directory, schema, segment, is_live)
            yield Segment(purged.file, replace(purged.info, deletion_count=selected[-1].number))


def _extend_live_mask(
    segment: Segment,
    tombstones: Sequence[AddTombstone],
    chunks: Iterator[tuple[pa.Table, np.ndarray]],
    deadline_s: float,
) -> np.ndarray:
    """Continue the evaluation of earlier checkpoints until `deadline_s`, as a condition can take any time per row."""
    number, is_live = _UNFINISHED_MASKS.pop(segment, (0, np.ones(0, np.bool_)))
    masks = [is_live if number == tombstones[-1].number else is_live[:0]]
    start, row_count = len(masks[0]), _MIN_CHUNK_ROW_COUNT
    (rows, ticks), offset = next(chunks), start  # `offset` is that of `start` within `rows`.
    while offset >= len(ticks):
        offset -= len(ticks)
        rows, ticks = next(chunks)
    deadline_s = max(deadline_s, time.monotonic() + _MIN_CHUNK_DURATION_S)  # Reading `rows` may have taken that long.
    while start < segment.row_count and (start_s := time.monotonic()) <= deadline_s:
        if offset == len(ticks):
            (rows, ticks), offset = next(chunks), 0
        columns = [compact_dictionary(column.combine_chunks()) for column in rows.slice(offset, row_count).columns]
        chunk_ticks = ticks[offset : offset + row_count]
        masks.append(
            find_live_rows(tombstones, create_table(columns, rows.column_names, len(chunk_ticks)), chunk_ticks)
        )
        start, offset = start + len(chunk_ticks), offset + len(chunk_ticks)
        if time.monotonic() - start_s < _MIN_CHUNK_DURATION_S:
            row_count = min(2 * row_count, _MAX_CHUNK_ROW_COUNT)
    is_live = np.concatenate(masks)
    if start < segment.row_count:
        _UNFINISHED_MASKS[segment] = (tombstones[-1].number, is_live)
    return is_live


def _rewrite_segment(directory: Path, schema: TableSchema, segment: Segment, is_live: np.ndarray) -> Segment:
    def read_column(name: str) -> pa.Array:
        return compact_dictionary(segment.read_column(schema, name).filter(is_live))  # Without the deleted texts.

    DiskSpace(directory).require_space(int(segment.file.info.size_bytes * is_live.mean()), Reserve.SMALL_FILES)
    stored_schema = replace(schema, columns=schema.columns[: segment.info.column_count])
    return write_segment(directory, stored_schema, read_column, segment.read_ticks(schema)[is_live])
