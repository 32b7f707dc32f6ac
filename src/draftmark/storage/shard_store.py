"""The rows and deduplication state of one replica: the state machine that a shard's log is applied to."""

import asyncio
import struct
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import chain, product
from pathlib import Path
from types import MappingProxyType

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.catalog.replaced_rows import (
    SEQUENCE_COLUMN,
    derive_replaced_schema,
    get_keyed_table_id,
    get_replaced_table_id,
    is_replaced_table,
)
from draftmark.catalog.schema import Column, TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.packing.packed_rows import RowChunk, decode_chunk
from draftmark.sql.aggregation import And, Predicate
from draftmark.sql.arrays import filter_table
from draftmark.storage.batch_archive import BatchArchive, pack_records
from draftmark.storage.block_reader import read_blocks
from draftmark.storage.checkpoints import (
    SNAPSHOT_MANIFEST_SUFFIX,
    Checkpoint,
    install_checkpoint,
    open_checkpoint,
    write_checkpoint,
)
from draftmark.storage.column_filters import ColumnFilter, LiveRowFilter
from draftmark.storage.commands import (
    AddTombstone,
    AppendReplacedRows,
    AppendRows,
    CloseTick,
    Command,
    DropRows,
    FindStoredKey,
    OpenBatch,
    PurgeRows,
    decode_entry,
    encode_results,
)
from draftmark.storage.data_files import DamagedFileError, create_file_name
from draftmark.storage.files import delete_file, run_disk_io
from draftmark.storage.generated_values import read_generated_rows, reads_generated_columns
from draftmark.storage.hidden_columns import fill_hidden_columns
from draftmark.storage.keyed_tables import KeyedTable
from draftmark.storage.manifest import encode_manifest
from draftmark.storage.scrubber import Scrubber
from draftmark.storage.segment_statistics import SegmentStatistics, summarize_segments
from draftmark.storage.segments import FilterSegment, Segment, apply_filters
from draftmark.storage.shard_state import MAX_TICK, FinishedRecord, ShardState, TickBlock
from draftmark.storage.table_key_index import TableKeyIndex
from draftmark.storage.tombstones import (
    bound_deleted_rows,
    find_deleted_rows,
    widen_schema,
)

# Flushed blocks stay in memory this long, so that delta models never have to read a segment.
RECENT_ROWS_US = 4_000_000
MAX_RECENT_BYTES = 64 << 20
_COPY_SIZE_RATIO = 2  # A row with a primary key reserves this multiple of its size for the row that it may replace.
_ALL_ROWS = And()


@dataclass
class _TableBuffer:
    """The rows of a table that are in memory. They include every row with a tick after `complete_after_tick`."""

    schema: TableSchema
    complete_after_tick: int
    flushed: deque[TickBlock] = field(default_factory=deque)
    unflushed: list[TickBlock] = field(default_factory=list)

    def evict_blocks(self, through_tick: int) -> None:
        size_bytes = sum(block.size_bytes for block in self.flushed)
        while self.flushed and (self.flushed[0].tick <= through_tick or size_bytes > MAX_RECENT_BYTES):
            block = self.flushed.popleft()
            size_bytes -= block.size_bytes
            self.complete_after_tick = block.tick


class TableState(msgspec.Struct, frozen=True):
    columns: tuple[Column, ...]  # Of the widest schema that rows were written with.
    later_tombstones: list[AddTombstone]
    purged_count: int
    is_dropped: bool
    truncation: tuple[int, int]  # See `ShardState.truncations`.
    dropped_tick: int
    has_keys: bool = True  # Whether it has ever stored a row with a primary key. Release 0.5.0 sends neither this
    written_tick: int = 0  # nor `KeyedTable.written_tick`.


class ShardStore:
    """Implements replication.state_machine.StateMachine. Call every method on the event loop.

    `damage` is set once any read finds a damaged file. From then on reads and checkpoints raise it, until a snapshot
    is installed or `verify_damage` finds the file intact.
    """

    def __init__(self, directory: Path, shard_id: int, created_tick: int) -> None:
        self.shard_id = shard_id
        self._directory = directory
        self._exported: dict[Path, Checkpoint] = {}
        self._tick_closed = asyncio.Event()
        self._reset_state(open_checkpoint(directory, shard_id, created_tick))

    def _reset_state(self, checkpoint: Checkpoint) -> None:
        self.damage: DraftmarkError | None = None
        self.applied_index = checkpoint.index
        self.unflushed_bytes = 0
        self._checkpoint = checkpoint
        self._state = checkpoint.state.copy_state()
        self._buffers: dict[str, _TableBuffer] = {}
        self._key_indexes: dict[str, TableKeyIndex] = {}
        self._copy_reservations: dict[tuple[str, int], int] = {}  # Bytes, by table id and unresolved tick.
        self.reserved_bytes = 0  # Their sum.
        self._prepared_entry: tuple[memoryview, list[Command]] | None = None
        self._scrubber = Scrubber(checkpoint.state.age_us)
        for table_id, table in self.keyed_tables.items():
            for tick, segment in product(table.unresolved_ticks, checkpoint.segments.get(table_id, ())):
                if not segment.has_unlisted_bound((tick - 1, tick)):  # Opening a store reads no segment.
                    size_bytes = segment.info.decoded_bytes * segment.count_rows(tick - 1, tick) // segment.row_count
                    self._reserve_copies(table_id, tick, size_bytes)

    def _reserve_copies(self, table_id: str, tick: int, row_bytes: int) -> None:
        size_bytes = _COPY_SIZE_RATIO * row_bytes
        self._copy_reservations[table_id, tick] = self.get_copy_reservation(table_id, tick) + size_bytes
        self.reserved_bytes += size_bytes

    @property
    def durable_index(self) -> int:
        return self._checkpoint.index

    @property
    def closed_tick(self) -> int:
        return self._state.closed_tick

    @property
    def lost_segments(self) -> tuple[tuple[str, int, int], ...]:
        return self._state.lost_segments

    @property
    def keyed_tables(self) -> Mapping[str, KeyedTable]:
        return self._state.keyed_tables

    @property
    def stored_bytes(self) -> int:
        return self._checkpoint.size_bytes + self.unflushed_bytes

    @property
    def is_purging(self) -> bool:
        table_ids = self._state.tombstones.keys() - self._checkpoint.failures.keys()
        return any(map(self._state.list_purgeable_tombstones, table_ids))

    def list_failures(self) -> list[str]:
        """Describe the merges, purges and compactions that failed in the last checkpoint."""
        return list(self._checkpoint.failures.values())

    async def verify_damage(self) -> None:
        """Read the damaged file again, and clear `damage` if it is intact."""
        if isinstance(damage := self.damage, DamagedFileError):
            with suppress(DamagedFileError), self._detect_damage():
                await run_disk_io(damage.file.read_contents)
                if self.damage is damage:
                    self.damage = None

    def get_dropped_tick(self, table_id: str) -> int:
        """Return the tick through which the table's rows are dropped; 0 if none are, MAX_TICK if the table is."""
        return max(self._state.dropped_ticks.get(table_id, 0), self._state.deferred_drop_ticks.get(table_id, 0))

    def get_unreadable_tick(self, table_id: str) -> int:
        """Like `get_dropped_tick`, without the deferred drops."""
        return self._state.dropped_ticks.get(table_id, 0)

    def get_copy_reservation(self, table_id: str, tick: int) -> int:
        """Return the part of `reserved_bytes` that is for the copies of the rows which `tick` replaces."""
        return self._copy_reservations.get((table_id, tick), 0)

    def find_purged_tick(self, command: PurgeRows) -> int:
        """Return the last tick whose rows `command` may remove by a DELETE since the last TRUNCATE, or 0."""
        truncation_number, _ = self._state.truncations.get(command.table_id, (0, 0))
        tombstones = self._state.list_tombstones(command.table_id, command.deletion_count)
        return max((each.through_tick for each in tombstones if each.number > truncation_number), default=0)

    def list_unresolved_tables(self, through_tick: int) -> list[str]:
        """Return the ids of the tables that may lack copies of rows that were replaced through that closed tick."""
        tick, tables = min(through_tick, self.closed_tick), self._state.keyed_tables.items()
        return [key for key, table in tables if table.unresolved_ticks and table.unresolved_ticks[0] <= tick]

    def get_key_index(self, table_id: str) -> TableKeyIndex:
        return self._key_indexes.setdefault(table_id, TableKeyIndex(self._directory))

    def find_stored_schema(self, table_id: str) -> TableSchema | None:
        """Return the widest schema that rows were written with."""
        return buffer.schema if (buffer := self._buffers.get(table_id)) else self._checkpoint.schemas.get(table_id)

    def get_table_state(self, schema: TableSchema) -> TableState:
        """Return what this shard knows of the table's definition, which may be more than `schema`."""
        table_id = schema.table_id
        return TableState(
            (self.find_stored_schema(table_id) or schema).columns,
            [each for each in self._state.tombstones.get(table_id, ()) if each.number > schema.deletion_count],
            self._state.purged_counts.get(table_id, 0),
            self.get_dropped_tick(table_id) == MAX_TICK,
            self._state.truncations.get(table_id, (0, 0)),
            self.get_dropped_tick(table_id),
            table_id in self.keyed_tables,
            self.keyed_tables.get(table_id, KeyedTable()).written_tick,
        )

    def prepare_entry(self, payload: memoryview) -> Callable[[], object] | None:
        commands = decode_entry(payload)
        self._prepared_entry = (payload, commands)
        lookups = [
            (archive, batch_keys)
            for kind, archives in (
                (OpenBatch, self._checkpoint.archives),
                (FindStoredKey, self._checkpoint.key_archives),
            )
            if (batch_keys := [command.batch_key for command in commands if isinstance(command, kind)])
            for archive in archives
        ]

        def prefetch_buckets(may_block: bool = True) -> bool:
            with self._detect_damage():
                return all(archive.prefetch_buckets(batch_keys, may_block) for archive, batch_keys in lookups)

        return None if not lookups or prefetch_buckets(may_block=False) else prefetch_buckets

    def apply(self, index: int, payload: bytes | memoryview) -> bytes:
        """Apply one entry, keeping views of `payload`. Raise CORRUPT_DATA if its result depends on a damaged file."""
        results, block_bytes = [], 0
        prepared, self._prepared_entry = self._prepared_entry, None
        for command in prepared[1] if prepared and prepared[0] is payload else decode_entry(payload):
            find_record = self._find_archived_key if isinstance(command, FindStoredKey) else self._find_archived_record
            result, block = self._state.apply_command(command, find_record)
            results.append(result)
            if block is not None and isinstance(command, AppendRows):
                self._buffer_block(command.schema, block := self._number_rows(command.schema, block))
                block_bytes += block.size_bytes
                if command.schema.primary_key:
                    self._reserve_copies(command.schema.table_id, block.tick, block.size_bytes)
            elif isinstance(command, AppendReplacedRows):
                if block is not None:
                    self._buffer_block(command.schema, block)
                table_id = get_keyed_table_id(command.schema.table_id)
                if command.tick not in self.keyed_tables.get(table_id, KeyedTable()).unresolved_ticks:
                    self.reserved_bytes -= self._copy_reservations.pop((table_id, command.tick), 0)
                self._notify_tick_waiters()
            elif isinstance(command, CloseTick):
                for buffer in self._buffers.values():
                    buffer.evict_blocks(self.closed_tick - RECENT_ROWS_US)
                self._notify_tick_waiters()
            elif isinstance(command, DropRows) and command.through_tick is None:
                self._buffers.pop(command.table_id, None)
                self._key_indexes.pop(command.table_id, None)
                for key in [each for each in self._copy_reservations if each[0] == command.table_id]:
                    self.reserved_bytes -= self._copy_reservations.pop(key)
                self._buffers.pop(get_replaced_table_id(command.table_id), None)
        self.applied_index = index
        self.unflushed_bytes += max(len(payload), block_bytes)
        return encode_results(results)

    async def wait_closed(self, tick: int, timeout_s: float) -> None:
        """Return once `tick` is closed on this replica; raise UNAVAILABLE after `timeout_s`."""
        try:
            async with asyncio.timeout(timeout_s):
                while self.closed_tick < tick:
                    await self._tick_closed.wait()
        except TimeoutError:
            message = f"shard-{self.shard_id} has closed tick {self.closed_tick} on this replica, expected {tick}"
            raise DraftmarkError(ErrorCode.UNAVAILABLE, message) from None

    async def wait_resolved(
        self, schema: TableSchema, after_tick: int, through_tick: int, timeout_s: float | None
    ) -> None:
        """Return once this replica has the copies of replaced rows that a read of those closed ticks depends on."""
        tick = through_tick if is_replaced_table(schema.table_id) else _get_replaced_tick(schema)
        try:
            async with asyncio.timeout(timeout_s):
                while after_tick < tick and get_keyed_table_id(schema.table_id) in self.list_unresolved_tables(tick):
                    await self._tick_closed.wait()
        except TimeoutError:
            message = f'shard-{self.shard_id} is still looking up the primary keys of table "{schema.name}"'
            raise DraftmarkError(ErrorCode.UNAVAILABLE, message) from None

    async def prefetch_row_counts(self, after_tick: int, through_tick: int) -> None:
        """Do in a thread the reads that `count_rows` would do on the event loop."""
        for table_id in self._checkpoint.segments:
            bounds = max(after_tick, self.get_dropped_tick(table_id)), through_tick
            for segment in self._select_rows(table_id, *bounds)[0]:
                if segment.has_unlisted_bound(bounds):
                    with self._detect_damage():
                        await run_disk_io(segment.count_rows, *bounds)

    def count_rows(
        self, after_tick: int, through_tick: int, table_after_ticks: Mapping[str, int] = MappingProxyType({})
    ) -> dict[str, int]:
        """Count the retained rows in (after_tick, through_tick] of each table that has any, ignoring tombstones."""
        row_counts: Counter[str] = Counter()
        for table_id in self._checkpoint.segments.keys() | self._buffers.keys():
            retained_tick = max(table_after_ticks.get(table_id, after_tick), self.get_dropped_tick(table_id))
            segments, blocks = self._select_rows(table_id, retained_tick, through_tick)
            with self._detect_damage():
                row_counts[table_id] += sum(segment.count_rows(retained_tick, through_tick) for segment in segments)
            row_counts[table_id] += sum(block.row_count for block in blocks)
        return dict(+row_counts)

    def open_row_counter(self, schema: TableSchema, after_tick: int, through_tick: int) -> Callable[[], int]:
        """Return a function that counts, in any thread, the retained rows that `read_rows` would return."""
        after_tick = max(after_tick, self.get_dropped_tick(schema.table_id))
        segments, blocks = self._select_rows(schema.table_id, after_tick, through_tick)
        tombstones = self._select_tombstones(schema)
        if after_tick < _get_replaced_tick(schema):
            chunks = self.read_rows(schema, after_tick, through_tick, []) if after_tick < through_tick else ()
            return lambda: sum(map(len, chunks))

        def count_rows() -> int:
            with self._detect_damage():
                row_count = sum(each.count_live_rows(schema, after_tick, through_tick, tombstones) for each in segments)
                if not tombstones:
                    return row_count + sum(block.row_count for block in blocks)
                return row_count + sum(map(len, read_blocks(schema, blocks, [], _ALL_ROWS, tombstones)))

        return count_rows

    def open_time_limit_finder(
        self, schema: TableSchema, after_tick: int, through_tick: int
    ) -> Callable[[], tuple[int, int] | None]:
        """Return a function that gives, in any thread, inclusive limits of the times of the rows, or None."""
        segments, blocks = self._select_rows(schema.table_id, after_tick, through_tick)

        def find_time_limits() -> tuple[int, int] | None:
            if schema.time_column is None:
                return None
            times = [time for segment in segments for time in segment.info.time_bounds or ()]
            for rows in read_blocks(schema, blocks, [schema.time_column], _ALL_ROWS, []):
                times += pc.min_max(rows[0].cast(pa.int64())).as_py().values()
            return (min(times), max(times)) if times else None

        return find_time_limits

    def has_rows(self, table_id: str, after_tick: int, through_tick: int) -> bool:
        """Return whether a segment or a block overlaps (after_tick, through_tick]."""
        return after_tick < through_tick and any(self._select_rows(table_id, after_tick, through_tick))

    def has_open_permanent_batch(self, owner_ids: Collection[str], after_tick: int, through_tick: int) -> bool:
        records = (record for record in self._state.open_records.values() if record.table_id in owner_ids)
        return any(record.is_permanent and after_tick < record.opened_tick <= through_tick for record in records)

    def open_batch_records(self) -> tuple[ShardState, Iterator[np.ndarray]]:
        """Return a copy of the state, and the records of each archive, oldest first, which any thread may read."""
        return self._state.copy_state(), self._read_archives(self._checkpoint.archives)

    def open_stored_keys(self) -> Iterator[np.ndarray]:
        """Return the records of `ShardState.stored_keys`, which any thread may read."""
        return chain(self._read_archives(self._checkpoint.key_archives), [pack_records(self._state.stored_keys)])

    def _read_archives(self, archives: list[BatchArchive]) -> Iterator[np.ndarray]:
        with self._detect_damage():
            yield from (archive.read_records() for archive in archives)

    def describe_segments(self, table_id: str) -> SegmentStatistics:
        spans = summarize_segments(self._checkpoint.segments.get(table_id, []))
        return SegmentStatistics(spans, self.count_unflushed_rows(table_id))

    def count_unflushed_rows(self, table_id: str) -> int:
        return sum(block.row_count for block in self._buffers[table_id].unflushed) if table_id in self._buffers else 0

    def measure_row_bytes(self, table_id: str, after_tick: int, through_tick: int) -> int:
        """Return the mean decoded size of a row in the segments that overlap (after_tick, through_tick], or 0."""
        segments, _ = self._select_rows(table_id, after_tick, through_tick)
        return sum(each.info.decoded_bytes for each in segments) // max(sum(each.row_count for each in segments), 1)

    def list_tick_counts(self, table_id: str, after_tick: int, through_tick: int) -> list[tuple[int, int]]:
        """Return ascending ticks with row counts, without I/O. The first tick of a segment may stand for later ones."""
        segments, blocks = self._select_rows(table_id, after_tick, through_tick)
        row_counts: Counter[int] = Counter()
        for block in blocks:
            row_counts[block.tick] += block.row_count
        for segment in segments:
            for tick, row_count in struct.iter_unpack("<qq", segment.info.tick_counts):
                if after_tick < tick <= through_tick:
                    row_counts[tick] += row_count
        return sorted(row_counts.items())

    def may_have_rows(self, table_id: str, after_tick: int, through_tick: int) -> bool:
        return any(self._select_rows(table_id, after_tick, through_tick))

    def find_split_tick(self, table_id: str, after_tick: int, through_tick: int, row_count: int) -> int:
        """Return the first end of a segment or block `row_count` or more rows past `after_tick`, or `through_tick`."""
        segments, blocks = self._select_rows(table_id, after_tick, through_tick)
        parts = [(segment.last_tick, segment.row_count * (segment.first_tick > after_tick)) for segment in segments]
        for tick, part_row_count in sorted(parts + [(block.tick, block.row_count) for block in blocks]):
            if (row_count := row_count - part_row_count) <= 0:
                return min(tick, through_tick)
        return through_tick

    def read_rows(
        self,
        schema: TableSchema,
        after_tick: int,
        through_tick: int,
        columns: Sequence[str] | None = None,
        predicate: Predicate = _ALL_ROWS,
        add_read_rows: Callable[[int], object] = lambda row_count: None,
        column_filters: Sequence[ColumnFilter] = (),
        filter_segment: FilterSegment = apply_filters,
    ) -> Iterator[pa.Table]:
        """Return the rows in (after_tick, through_tick] as non-empty chunks of one Arrow array per column.

        The iterator pins its files and may be consumed in any thread. The order of rows differs between replicas.
        Only rows that match `predicate`, which has no expression, and none of the first `schema.deletion_count`
        tombstones are returned. `add_read_rows` receives the numbers of rows that pruning could not skip.
        """
        arguments = schema, after_tick, through_tick, columns, predicate, add_read_rows
        chunks = self.select_rows(*arguments, False, column_filters, filter_segment)
        return map(decode_chunk, chunks)

    def read_deleted_rows(
        self, schema: TableSchema, deletion_count: int, after_tick: int, through_tick: int
    ) -> Iterator[pa.Table]:
        """Like `read_rows`, but return the rows that the tombstones in (deletion_count, schema.deletion_count] remove.

        Only tombstones that apply through `through_tick` count. If they may have been purged, there are no rows.
        """
        tombstones = [
            each
            for each in self._select_tombstones(schema)
            if each.number > deletion_count and each.through_tick >= through_tick
        ]
        if not tombstones or deletion_count < self._state.purged_counts.get(schema.table_id, 0):
            return iter(())
        earlier = msgspec.structs.replace(schema, deletion_count=deletion_count)
        candidates = self.read_rows(earlier, after_tick, through_tick, None, bound_deleted_rows(tombstones))
        masked = ((rows, find_deleted_rows(tombstones, rows)) for rows in candidates)
        return (filter_table(rows, mask) for rows, mask in masked if mask is not None and mask.any())

    def select_rows(
        self,
        schema: TableSchema,
        after_tick: int,
        through_tick: int,
        columns: Sequence[str] | None,
        predicate: Predicate,
        add_read_rows: Callable[[int], object],
        is_packed: bool,
        column_filters: Sequence[ColumnFilter] = (),
        filter_segment: FilterSegment = apply_filters,
    ) -> Iterator[RowChunk | pa.Table]:
        """Like `read_rows`, but with `is_packed`, the rows of segments may come undecoded."""
        column_names = [column.name for column in schema.columns] if columns is None else list(columns)
        if reads_generated_columns(schema, column_names, predicate):
            read_stored_rows = partial(self.read_rows, schema, after_tick, through_tick, add_read_rows=add_read_rows)
            return read_generated_rows(schema, column_names, predicate, read_stored_rows)
        self._check_readable(schema, after_tick, through_tick)
        live_filters = self._open_live_filters(schema, after_tick)
        segments, blocks = self._select_rows(schema.table_id, after_tick, through_tick)
        tombstones = self._select_tombstones(schema)
        schema = widen_schema(schema, tombstones)
        filters = (*column_filters, *live_filters)

        def generate_chunks() -> Iterator[RowChunk | pa.Table]:
            with self._detect_damage():
                for segment in segments:
                    arguments = schema, after_tick, through_tick, column_names, predicate, tombstones, add_read_rows
                    yield from segment.select_rows(*arguments, is_packed, filters, filter_segment)
                add_read_rows(sum(block.row_count for block in blocks))
                yield from read_blocks(schema, blocks, column_names, predicate, tombstones, filters)

        return generate_chunks()

    async def checkpoint(self) -> None:
        if self.damage is not None:
            raise self.damage
        previous, index, state = self._checkpoint, self.applied_index, self._state.copy_state()
        flushed_bytes = self.unflushed_bytes
        new_rows = {
            table_id: (buffer.schema, list(buffer.unflushed))
            for table_id, buffer in self._buffers.items()
            if buffer.unflushed
        }
        scrubbed_files = self._scrubber.select_files(previous.list_files(), state.age_us)

        def verify_and_write() -> Checkpoint:
            for file in scrubbed_files:
                file.read_contents()
            return write_checkpoint(self._directory, previous, index, state, new_rows)

        with self._detect_damage():
            self._checkpoint = await run_disk_io(verify_and_write)
        self.unflushed_bytes -= flushed_bytes
        _forget_archived_records(self._state.finished_records, state.finished_records)
        _forget_archived_records(self._state.stored_keys, state.stored_keys)
        for table_id, (_, blocks) in new_rows.items():
            if buffer := self._buffers.get(table_id):
                del buffer.unflushed[: len(blocks)]
                buffer.flushed.extend(blocks)
                buffer.evict_blocks(self.closed_tick - RECENT_ROWS_US)
        self._forget_tombstones(_list_tombstone_ids(state) - _list_tombstone_ids(self._checkpoint.state))

    async def export_snapshot(self) -> tuple[int, list[Path]]:
        checkpoint, manifest_path = self._checkpoint, self._directory / create_file_name(SNAPSHOT_MANIFEST_SUFFIX)
        await run_disk_io(manifest_path.write_bytes, encode_manifest(checkpoint.to_manifest()))
        self._exported[manifest_path] = checkpoint
        self._scrubber.prioritize_files(checkpoint.list_files())
        return checkpoint.index, [manifest_path, *(file.path for file in checkpoint.list_files())]

    def release_snapshot(self, paths: list[Path]) -> None:
        self._exported.pop(paths[0], None)
        delete_file(paths[0])

    async def install_snapshot(self, staging_directory: Path) -> None:
        checkpoint = await run_disk_io(install_checkpoint, self._directory, staging_directory, self.shard_id)
        for file in self._checkpoint.list_files():
            file.mark_obsolete()
        self._reset_state(checkpoint)
        self._notify_tick_waiters()

    def _number_rows(self, schema: TableSchema, block: TickBlock) -> TickBlock:
        if schema.primary_key is None:
            return block
        stop = self._state.keyed_tables[schema.table_id].next_sequence
        columns = fill_hidden_columns(schema, block.columns, range(stop - block.encoded_row_count, stop), block.tick)
        return msgspec.structs.replace(block, columns=columns)

    def _open_live_filters(self, schema: TableSchema, after_tick: int) -> list[ColumnFilter]:
        """Return the filter that omits replaced rows, unless there is none."""
        if (tick := _get_replaced_tick(schema)) <= after_tick:
            return []
        self._check_readable(replaced := derive_replaced_schema(schema), after_tick, tick)
        if schema.table_id in self.list_unresolved_tables(tick):
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"shard-{self.shard_id} has not resolved tick {tick} yet")
        lost_tick = max((last for key, _, last in self.lost_segments if key == replaced.table_id), default=0)
        if lost_tick > max(after_tick, schema.truncated_tick):
            message = f'a damaged file of shard-{self.shard_id} recorded which rows of "{schema.name}" were replaced'
            raise DraftmarkError(ErrorCode.UNSUPPORTED, f"{message}; restore the table from a backup, or truncate it")
        segments, blocks = self._select_rows(replaced.table_id, after_tick, tick)

        def read_copies(predicate: Predicate) -> Iterator[pa.Table]:
            for segment in segments:
                yield from segment.read_rows(replaced, after_tick, tick, [SEQUENCE_COLUMN], predicate, [])
            yield from read_blocks(replaced, blocks, [SEQUENCE_COLUMN], predicate, [])

        return [LiveRowFilter(read_copies)] if segments or blocks else []

    def _buffer_block(self, schema: TableSchema, block: TickBlock) -> None:
        buffer = self._buffers.get(schema.table_id)
        if buffer is None:
            segments = self._checkpoint.segments.get(schema.table_id)
            stored_schema = self._checkpoint.schemas.get(schema.table_id, schema)
            buffer = _TableBuffer(stored_schema, segments[-1].last_tick if segments else 0)
            self._buffers[schema.table_id] = buffer
        if len(schema.columns) > len(buffer.schema.columns):
            buffer.schema = schema
        buffer.unflushed.append(block)

    def _select_rows(self, table_id: str, after_tick: int, through_tick: int) -> tuple[list[Segment], list[TickBlock]]:
        segments = self._checkpoint.segments.get(table_id, [])
        blocks: list[TickBlock] = []
        if buffer := self._buffers.get(table_id):
            blocks = buffer.unflushed
            if after_tick >= buffer.complete_after_tick:
                segments, blocks = [], [*buffer.flushed, *blocks]
        return (
            [segment for segment in segments if segment.last_tick > after_tick and segment.first_tick <= through_tick],
            [block for block in blocks if after_tick < block.tick <= through_tick],
        )

    def _select_tombstones(self, schema: TableSchema) -> list[AddTombstone]:
        if is_replaced_table(schema.table_id):  # Its tombstones only purge rows that no view needs.
            return []
        if self.closed_tick < schema.tombstone_tick:
            message = f'this replica of shard-{self.shard_id} may lack a deletion from table "{schema.name}"'
            raise DraftmarkError(ErrorCode.UNAVAILABLE, message)
        if schema.deletion_count < self._state.purged_counts.get(schema.table_id, 0):
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f'rows of table "{schema.name}" were deleted during the query')
        return self._state.list_tombstones(schema.table_id, schema.deletion_count)

    def _forget_tombstones(self, purged_ids: set[tuple[str, int]]) -> None:
        """Flushed blocks still have the rows that were purged from the segments, so they are evicted too."""
        for table_id, _ in purged_ids:
            row_count = sum(each.row_count for each in self._checkpoint.segments.get(table_id, ()))
            if (index := self._key_indexes.get(table_id)) and index.added_count > 2 * row_count:
                del self._key_indexes[
                    table_id
                ]  # Most of its keys are purged, so rebuilding it costs less than they did.
            if buffer := self._buffers.get(table_id):
                buffer.evict_blocks(MAX_TICK)
        self._state.retain_tombstones(lambda each: (each.schema.table_id, each.number) not in purged_ids)

    def _check_readable(self, schema: TableSchema, after_tick: int, through_tick: int) -> None:
        if self.damage is not None:
            raise self.damage
        if through_tick > self.closed_tick:
            message = f"through_tick {through_tick} is after closed tick {self.closed_tick} of shard-{self.shard_id}"
            raise DraftmarkError(ErrorCode.UNAVAILABLE, message)
        dropped_tick = self._state.dropped_ticks.get(schema.table_id, 0)
        if dropped_tick == MAX_TICK:
            raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, f'table "{schema.name}" has been dropped')
        if after_tick < min(dropped_tick, through_tick):
            message = f'retention has dropped the rows of table "{schema.name}" through tick {dropped_tick}'
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{message}, but after_tick is {after_tick}")

    def _find_archived_record(self, batch_key: bytes, age_us: int) -> FinishedRecord | None:
        return self._search_archives(self._checkpoint.archives, batch_key, age_us)

    def _find_archived_key(self, batch_key: bytes, age_us: int) -> FinishedRecord | None:
        return self._search_archives(self._checkpoint.key_archives, batch_key, age_us)

    def _search_archives(self, archives: list[BatchArchive], batch_key: bytes, age_us: int) -> FinishedRecord | None:
        with self._detect_damage():
            for archive in reversed(archives):
                if record := archive.find_record(batch_key, age_us):
                    return record
        return None

    @contextmanager
    def _detect_damage(self) -> Iterator[None]:
        try:
            yield
        except DamagedFileError as error:
            self.damage = DamagedFileError(error.message, error.file, error.is_read_error)
            raise
        except DraftmarkError as error:
            if error.code is ErrorCode.CORRUPT_DATA:
                self.damage = DraftmarkError(error.code, error.message)
            raise

    def _notify_tick_waiters(self) -> None:
        self._tick_closed.set()
        self._tick_closed.clear()


def _get_replaced_tick(schema: TableSchema) -> int:
    return (schema.primary_key.replaced_tick or schema.tombstone_tick) if schema.primary_key else 0


def _forget_archived_records(records: dict[bytes, FinishedRecord], archived: dict[bytes, FinishedRecord]) -> None:
    for key, record in archived.items():
        if records[key] is record:
            del records[key]


def _list_tombstone_ids(state: ShardState) -> set[tuple[str, int]]:
    return {(table_id, each.number) for table_id, tombstones in state.tombstones.items() for each in tombstones}
