"""Segments: immutable files with rows of one table, sorted by placement key and then by arrival."""

from collections.abc import Callable, Iterator, Sequence

import msgspec
import numpy as np
import pyarrow as pa

from draftmark.catalog.schema import TableSchema
from draftmark.packing.packed_rows import RowChunk, decode_chunk
from draftmark.sql.aggregation import And, Predicate
from draftmark.sql.arrays import filter_table
from draftmark.storage.column_filters import ColumnFilter
from draftmark.storage.commands import AddTombstone
from draftmark.storage.data_files import DataFile, FileInfo
from draftmark.storage.parquet_reader import ParquetReader
from draftmark.storage.pruning import can_match
from draftmark.storage.segment_format import SEGMENT_SUFFIX
from draftmark.storage.segment_reader import SegmentReader
from draftmark.storage.tombstones import add_tombstone_columns, find_live_rows

_CHUNK_ROW_COUNT = 250_000
_PACKED_CHUNK_ROW_COUNT = 1 << 20  # Each chunk costs a scan its own group states.
_MAX_CHUNK_VALUE_COUNT = 8 << 20


def limit_chunk_rows(row_count: int, column_count: int) -> int:
    """Return at most `row_count`. A decoded value takes up to 8 bytes, even a NULL that takes none in its file."""
    return min(row_count, _MAX_CHUNK_VALUE_COUNT // max(column_count, 1))


class SegmentInfo(msgspec.Struct, frozen=True, array_like=True):
    file: FileInfo
    column_count: int
    decoded_bytes: int
    tick_counts: bytes  # int64 pairs of a tick and its row count, by ascending tick.
    time_bounds: tuple[int, int] | None
    deletion_count: int = 0  # The tombstones up to this number match none of its rows.
    # If given, the file has the whole `tick_counts` at this offset, with this size and checksum. The manifest then has
    # only the newest pairs, after one with the first tick and all earlier rows.
    tick_counts_range: tuple[int, int, int] | None = None


def _decode_tick_counts(data: bytes) -> np.ndarray:
    """Return the ticks and their row counts, as two rows."""
    return np.frombuffer(data, "<i8").reshape(-1, 2).T


def _sum_row_counts(ticks: np.ndarray, row_counts: np.ndarray, bounds: tuple[int, int]) -> int:
    return int(row_counts[(ticks > bounds[0]) & (ticks <= bounds[1])].sum())


FilterSegment = Callable[["Segment", SegmentReader, Sequence[ColumnFilter]], None]


def apply_filters(segment: "Segment", reader: SegmentReader, filters: Sequence[ColumnFilter]) -> None:
    """The default `FilterSegment`. Another one may also deselect rows that its caller does not need."""
    for column_filter in filters:
        reader.apply_filter(column_filter)


class Segment:
    def __init__(self, file: DataFile, info: SegmentInfo) -> None:
        self.file = file
        self.info = info
        self._ticks, self._row_counts = _decode_tick_counts(info.tick_counts)
        self._last_read_count: tuple[tuple[int, int] | None, int] = None, 0  # Its bounds, and the row count.
        self.first_tick, self.last_tick = int(self._ticks[0]), int(self._ticks[-1])
        self.row_count = int(self._row_counts.sum())

    def count_rows(self, after_tick: int, through_tick: int) -> int:
        """It reads the file if `has_unlisted_bound`, unless the last such call had the same bounds."""
        if self.last_tick <= after_tick or self.first_tick > through_tick:
            return 0
        if after_tick < self.first_tick and self.last_tick <= through_tick:
            return self.row_count
        if not self.has_unlisted_bound(bounds := (after_tick, through_tick)):
            return _sum_row_counts(self._ticks, self._row_counts, bounds)
        if (last_count := self._last_read_count)[0] != bounds:
            ticks, row_counts = self.read_tick_counts()
            self._last_read_count = last_count = bounds, _sum_row_counts(ticks, row_counts, bounds)
        return last_count[1]

    def has_unlisted_bound(self, bounds: Sequence[int]) -> bool:
        """Return whether one of the ticks `bounds` lies among those that only the file lists."""
        is_abridged = self.info.tick_counts_range is not None
        return is_abridged and any(self.first_tick <= tick < self._ticks[1] for tick in bounds)

    def read_tick_counts(self) -> np.ndarray:
        """Return all ticks and their row counts, as two rows."""
        file_range = self.info.tick_counts_range
        return _decode_tick_counts(self.file.read_range(*file_range) if file_range else self.info.tick_counts)

    def count_live_rows(
        self, schema: TableSchema, after_tick: int, through_tick: int, tombstones: Sequence[AddTombstone]
    ) -> int:
        """Like `count_rows`, but without the rows of `tombstones`. It may read the file."""
        if not self.select_tombstones(tombstones):
            return self.count_rows(after_tick, through_tick)
        chunks = self.read_rows(schema, after_tick, through_tick, [], And(), tombstones)
        return sum(map(len, chunks))

    def read_rows(
        self,
        schema: TableSchema,
        after_tick: int,
        through_tick: int,
        column_names: Sequence[str],
        predicate: Predicate,
        tombstones: Sequence[AddTombstone],
        add_read_rows: Callable[[int], object] = lambda row_count: None,
    ) -> Iterator[pa.Table]:
        """Yield the undeleted rows in (after_tick, through_tick] that match `predicate`, which has no expression."""
        arguments = schema, after_tick, through_tick, column_names, predicate, tombstones, add_read_rows
        return map(decode_chunk, self.select_rows(*arguments, is_packed=False))

    def select_rows(
        self,
        schema: TableSchema,
        after_tick: int,
        through_tick: int,
        column_names: Sequence[str],
        predicate: Predicate,
        tombstones: Sequence[AddTombstone],
        add_read_rows: Callable[[int], object] = lambda row_count: None,
        is_packed: bool = True,
        column_filters: Sequence[ColumnFilter] = (),
        filter_segment: FilterSegment = apply_filters,
    ) -> Iterator[RowChunk | pa.Table]:
        """Like `read_rows`, but with `is_packed`, rows that need no decoding here come as larger, packed chunks."""
        if not can_match(predicate, {schema.time_column: self.info.time_bounds}.get):
            return
        tombstones = self.select_tombstones(tombstones)
        if self.is_truncated(tombstones):
            return
        is_whole = after_tick < self.first_tick and self.last_tick <= through_tick
        reader = self._open_reader(schema, needs_ticks=bool(tombstones) or not is_whole)
        candidate_count = reader.select_rows(predicate, after_tick, through_tick)
        add_read_rows(min(candidate_count, self.count_rows(after_tick, through_tick)))
        if isinstance(reader, SegmentReader):
            filter_segment(self, reader, column_filters)
        else:
            assert not column_filters  # No Parquet file has a primary key.
        if is_packed and not tombstones and isinstance(reader, SegmentReader):
            max_row_count = limit_chunk_rows(_PACKED_CHUNK_ROW_COUNT, len(column_names))
            yield from reader.read_packed_chunks(column_names, max_row_count)
            return
        read_names = add_tombstone_columns(column_names, tombstones)
        max_row_count = limit_chunk_rows(_CHUNK_ROW_COUNT, len(read_names))
        for rows, ticks in reader.read_chunks(read_names, bool(tombstones), max_row_count):
            if tombstones:
                rows = filter_table(rows.select(column_names), find_live_rows(tombstones, rows, ticks))
            if rows.num_rows:
                yield rows

    def select_tombstones(self, tombstones: Sequence[AddTombstone]) -> list[AddTombstone]:
        """Return those that can match rows of this segment."""
        return [
            each
            for each in tombstones
            if each.number > self.info.deletion_count
            and each.through_tick >= self.first_tick
            and can_match(each.predicate, {each.schema.time_column: self.info.time_bounds}.get)
        ]

    def is_truncated(self, tombstones: Sequence[AddTombstone]) -> bool:
        return any(each.predicate == And() and each.through_tick >= self.last_tick for each in tombstones)

    def read_chunks(self, schema: TableSchema, names: Sequence[str]) -> Iterator[tuple[pa.Table, np.ndarray]]:
        """Yield all rows and their ticks, in stored order."""
        reader = self._open_reader(schema, needs_ticks=True)
        return reader.read_chunks(names, True, limit_chunk_rows(self.row_count, len(names)))

    def read_column(self, schema: TableSchema, name: str) -> pa.Array:
        ((rows, _),) = self._open_reader(schema, needs_ticks=False).read_chunks([name], False, self.row_count)
        return rows[name].chunk(0)

    def read_ticks(self, schema: TableSchema) -> np.ndarray:
        ((_, ticks),) = self._open_reader(schema, needs_ticks=True).read_chunks([], True, self.row_count)
        return ticks

    def _open_reader(self, schema: TableSchema, needs_ticks: bool) -> SegmentReader | ParquetReader:
        """Without `needs_ticks`, the reader must neither filter by tick nor return ticks."""
        reader_class = SegmentReader if self.file.info.name.endswith(SEGMENT_SUFFIX) else ParquetReader
        return reader_class(self.file, schema, self.read_tick_counts()[0] if needs_ticks else self._ticks)
