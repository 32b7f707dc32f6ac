"""Rewriting of segments without their deleted rows, as part of a checkpoint."""

import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.schema import TableSchema
from draftmark.sql.arrays import create_table
from draftmark.storage.commands import AddTombstone
from draftmark.storage.segment_writer import write_segment
from draftmark.storage.segments import Segment
from draftmark.storage.tombstones import add_tombstone_columns, find_live_rows, widen_schema
from draftmark.table_sizes import compact_dictionary


def purge_segments(
    directory: Path,
    schema: TableSchema,
    segments: Sequence[Segment],
    tombstones: Sequence[AddTombstone],
    deadline_s: float,
) -> Iterator[Segment]:
    """Yield the segments that keep rows. Those that are reached after `deadline_s` stay as they are."""
    schema = widen_schema(schema, tombstones)
    for segment in segments:
        selected = segment.select_tombstones(tombstones)
        if segment.is_truncated(selected):
            continue
        if not selected or time.monotonic() > deadline_s:
            yield segment
            continue
        ticks, names = segment.read_ticks(schema), add_tombstone_columns([], selected)
        rows = create_table([segment.read_column(schema, name) for name in names], names, len(ticks))
        if (is_live := find_live_rows(selected, rows, ticks)).any():
            purged = segment if is_live.all() else _rewrite_segment(directory, schema, segment, ticks, is_live)
            yield Segment(purged.file, replace(purged.info, deletion_count=selected[-1].number))


def _rewrite_segment(
    directory: Path, schema: TableSchema, segment: Segment, ticks: np.ndarray, is_live: np.ndarray
) -> Segment:
    def read_column(name: str) -> pa.Array:
        return compact_dictionary(segment.read_column(schema, name).filter(is_live))  # Without the deleted texts.

    stored_schema = replace(schema, columns=schema.columns[: segment.info.column_count])
    return write_segment(directory, stored_schema, read_column, ticks[is_live])
