"""Which files a checkpoint merges, and the merging of segments. journal/scans-at-scale.md has the measurements."""

import threading
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TypeVar

import numpy as np
import pyarrow as pa

from draftmark.catalog.schema import TableSchema
from draftmark.storage.disk_space import DiskSpace, Reserve
from draftmark.storage.segment_writer import write_segment
from draftmark.storage.segments import Segment

MERGE_FILE_COUNT = 4
FULL_SEGMENT_BYTES = 64 << 20  # A new segment of this size is not merged, so fast ingest writes each row once.
# A scan of one key pays a fixed cost per segment, so all but the newest segments of a large table are merged again.
MAX_COMPACTED_BYTES = 512 << 20
RECENT_SEGMENT_COUNT = 32
_MIN_ROW_BYTES = 64  # About the working memory of a merge, whatever the number of columns.
_TEXT_WEIGHT = 8  # A scan decodes rows in chunks, but may hold a segment's whole dictionaries.

# Held during a compaction, so that a process needs the memory and the core for only one.
COMPACTION_LOCK = threading.Lock()

FileT = TypeVar("FileT")


def measure_segment(segment: Segment) -> int:
    info = segment.info
    min_text_bytes = info.decoded_bytes - 8 * info.column_count * segment.row_count
    return max(info.decoded_bytes, _MIN_ROW_BYTES * segment.row_count, _TEXT_WEIGHT * min_text_bytes)


def select_merge(files: list[FileT], get_size: Callable[[FileT], int], full_size: int) -> list[FileT]:
    """Return the newest files to merge, if any: MERGE_FILE_COUNT or more, the oldest of them under half their total.

    Each merge at least doubles the size of the oldest file, so a row is rewritten a logarithmic number of times.
    """
    selected_count = total_size = 0
    for count, file in enumerate(reversed(files), 1):
        size = get_size(file)
        if size >= full_size or total_size >= 2 * full_size:
            break
        if count >= MERGE_FILE_COUNT and size <= total_size:
            selected_count = count
        total_size += size
    return files[len(files) - selected_count :]


def select_compaction(segments: Sequence[Segment], dropped_tick: int) -> slice | None:
    """Return a segment with dropped rows, or the oldest run that fills MAX_COMPACTED_BYTES, each less than half."""
    for index, segment in enumerate(segments):
        if segment.first_tick <= dropped_tick:
            return slice(index, index + 1)
    start = total_bytes = 0
    for stop, segment in enumerate(segments[: max(len(segments) - RECENT_SEGMENT_COUNT + 1, 0)]):
        size_bytes = measure_segment(segment)
        is_large = 2 * size_bytes >= MAX_COMPACTED_BYTES
        if is_large or total_bytes + size_bytes > MAX_COMPACTED_BYTES:
            if stop - start > 1:
                return slice(start, stop)
            start, total_bytes = stop + 1, 0
        else:
            total_bytes += size_bytes
    return None


def merge_segments(directory: Path, schema: TableSchema, segments: Sequence[Segment], dropped_tick: int) -> Segment:
    """Raise ENOSPC instead of using a reserve. A merge that drops rows, and so frees space, has a lower one."""
    reserve = Reserve.SMALL_FILES if segments[0].first_tick <= dropped_tick else Reserve.PEER_LOG
    DiskSpace(directory).require_space(sum(segment.file.info.size_bytes for segment in segments), reserve)
    ticks = np.concatenate([segment.read_ticks(schema) for segment in segments])
    is_retained = ticks > dropped_tick

    def read_column(name: str) -> pa.Array:
        array = pa.concat_arrays([segment.read_column(schema, name) for segment in segments])
        return array if is_retained.all() else array.filter(is_retained)

    return write_segment(directory, schema, read_column, ticks[is_retained])
