"""The deterministic state of a shard, without I/O: ticks, home records of batches and piece deduplication.

A piece is stored once because its record exists for as long as a copy of it can be accepted. Every copy carries a
lease tick, at which the home shard reported the batch as unfinished, so no lease is later than the batch's finish
tick. A record is deleted only when its finish tick is over LEASE_US old, and a piece whose lease is that old is
refused. The argument uses only the order of ticks.

Records expire by `age_us`, which follows the ticks but advances by at most MAX_AGE_STEP_US per tick. A controller
whose clock jumps forward therefore cannot shorten the deduplication window. Shards age independently, so the
records of an unfinished permanent batch do not expire: its home shard could not know which pieces are forgotten.

An override can lose a batch's record on its home shard, so each shard also keeps the keys of the pieces that it stores.
"""

import copy
import struct
from collections.abc import Callable
from itertools import takewhile
from typing import NamedTuple

import msgspec
import xxhash

from draftmark.catalog.replaced_rows import get_keyed_table_id, get_replaced_table_id
from draftmark.storage.commands import (
    BATCH_ID_BYTES,
    DIGEST_BYTES,
    AddTombstone,
    AppendReplacedRows,
    AppendRows,
    Applied,
    BatchFinished,
    BatchOpened,
    CloseTick,
    Command,
    DropRows,
    FindStoredKey,
    FinishBatch,
    ImportRecords,
    ListMapVersions,
    MapVersions,
    OpenBatch,
    Piece,
    PurgeRows,
    ReleasePieces,
    Result,
    Routing,
    RowsAppended,
    StoredKey,
    TooManyBatches,
)
from draftmark.storage.keyed_tables import KeyedTable, derive_replaced_tombstone

HOUR_US = 3_600_000_000
BATCH_RETENTION_US = 25 * HOUR_US
PIECE_RETENTION_US = 26 * HOUR_US
LEASE_US = 10_000_000
MAX_AGE_STEP_US = 10_000_000
MAX_OPEN_BATCH_COUNT = 100_000
MAX_STREAM_COUNT = 65_536  # Past it, a shard forgets the last key of the stream that has been idle longest.
MAX_TICK = 2**63 - 1
MIN_OWNER_TAG = 2**62  # No shard reaches this age.
ABANDONED_TICK = 0  # The last tick of a permanent batch that expired unfinished. Any of its pieces may be stored.
LOST_TICK = -1  # In a backup, the last tick of a batch of which an override may have lost a part. It has no digest.
LOST_RECORDS_ID = "batch records"  # In `lost_segments`, the table_id of a damaged archive of finished records.
LOST_KEYS_ID = "stored keys"  # Likewise, of a damaged archive of `stored_keys`.
_UNFINISHED_SUFFIX = b"\xff" * 4  # Follows the batch id in the copied key of an unfinished batch. No piece id has it.
UNKNOWN_DIGEST = bytes(DIGEST_BYTES)  # In a backup, of an abandoned batch that is known only from a stored key.
RESTORE_TAG_BYTES = 4  # In an imported record that names no table, the first bytes of the digest identify its restore.
PACKED_RECORD = struct.Struct("<16s16sqqq")  # A batch key and its FinishedRecord.


def compute_owner_tag(owner_id: str) -> int:
    """Return the `expiry_age_us` of the permanent records of a table, by which a backup selects them.

    `owner_id` is the table's id. Up to format 2 it is empty, and a restore of such records gives them its own id.
    """
    return MIN_OWNER_TAG | xxhash.xxh3_64_intdigest(owner_id.encode()) >> 2 if owner_id else MAX_TICK


def is_same_digest(first: bytes, second: bytes) -> bool:
    return first[RESTORE_TAG_BYTES:] == second[RESTORE_TAG_BYTES:]


class OpenRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    digest: bytes
    routing: Routing
    expiry_age_us: int
    is_permanent: bool = False
    opened_tick: int = 1
    truncated_tick: int = 0  # A retry stores the pieces up to this tick again.
    table_id: str = ""  # Empty in format 2 and earlier.

    @property
    def has_key(self) -> bool:
        return any(self.digest)

    def may_be_truncated(self, command: OpenBatch) -> bool:
        """Shards close a tick at different times, so a piece can have an earlier tick than `opened_tick`."""
        is_retry = self.digest == command.digest and self.truncated_tick < command.truncated_tick
        return is_retry or self.opened_tick <= command.truncated_tick

    def to_abandoned(self) -> "FinishedRecord":
        expiry_age_us = compute_owner_tag(self.table_id) if self.is_permanent else self.expiry_age_us
        return FinishedRecord(self.digest, self.opened_tick, ABANDONED_TICK, expiry_age_us)


class FinishedRecord(NamedTuple):
    digest: bytes
    first_tick: int
    last_tick: int
    expiry_age_us: int


class TickBlock(msgspec.Struct, frozen=True, gc=False):
    """Encoded rows with one tick. `new_pieces` is None if all are new; otherwise it has (row_count, is_new) pairs."""

    tick: int
    row_count: int
    columns: list[memoryview]  # Views of the log entry.
    new_pieces: list[tuple[int, bool]] | None = None
    bounds: dict[int, tuple[int, int] | None] = {}  # By column index, a cache that `block_reader` fills in any thread.

    @property
    def encoded_row_count(self) -> int:
        return sum(row_count for row_count, _ in self.new_pieces) if self.new_pieces else self.row_count

    @property
    def size_bytes(self) -> int:
        return sum(map(len, self.columns))


# Returns the finished record of a batch key whose expiry is after the given age.
FindRecord = Callable[[bytes, int], FinishedRecord | None]


def _is_truncated(record: FinishedRecord, command: OpenBatch) -> bool:
    """Return whether `command` may use the key of `record` again, which must store no row twice."""
    is_retry = is_same_digest(record.digest, command.digest)
    tick = max(record.first_tick, record.last_tick) if is_retry else record.first_tick
    return 0 < tick <= command.truncated_tick


class ShardState(msgspec.Struct):
    closed_tick: int
    age_us: int = 0
    dropped_ticks: dict[str, int] = {}  # By table_id; MAX_TICK for a dropped table.
    open_records: dict[bytes, OpenRecord] = {}  # In order of expiry.
    finished_records: dict[bytes, FinishedRecord] = {}  # The store moves these to its batch archive.
    stored_pieces: dict[bytes, tuple[int, int]] = {}  # (tick, expiry_age_us), in order of expiry.
    released_pieces: dict[bytes, tuple[int, int]] = {}  # (tick, finish_tick).
    tombstones: dict[str, tuple[AddTombstone, ...]] = {}  # By table_id, by number. The store drops those it has purged.
    purged_counts: dict[str, int] = {}  # By table_id.
    permanent_pieces: dict[bytes, tuple[int, str]] = {}  # (tick, table_id).
    # By batch key, with the id of its last piece as the digest. The store moves these to its key archive.
    stored_keys: dict[bytes, FinishedRecord] = {}
    recovered_age_us: int = 0  # The age at the last override, if any.
    lost_segments: tuple[tuple[str, int, int], ...] = ()  # (table_id, first_tick, last_tick) of removed damaged files.
    deferred_drop_ticks: dict[str, int] = {}  # By table_id.
    unpublished_drops: tuple[tuple[str, int, int], ...] = ()  # (table_id, after_tick, through_tick); see DropRows.
    # By `Piece.stream_key`, oldest first: the table_id, and the stream's last entry of `stored_keys`, without expiry.
    stream_keys: dict[bytes, tuple[str, bytes, FinishedRecord]] = {}
    dropped_pieces: dict[bytes, int] = {}  # The first tick of each piece that a retry has found in `unpublished_drops`.
    truncations: dict[str, tuple[int, int]] = {}  # By table_id, (truncation_number, truncated_tick). Purges keep it.
    recovered_tick: int = 0  # Of the last override, if any.
    keyed_tables: dict[str, KeyedTable] = {}  # By table_id.

    @property
    def open_tick(self) -> int:
        return self.closed_tick + 1

    def copy_state(self) -> "ShardState":
        return ShardState(*map(copy.copy, msgspec.structs.astuple(self)))

    def apply_command(self, command: Command, find_archived_record: FindRecord) -> tuple[Result, TickBlock | None]:
        """Return the command's result and the rows that it adds. For FindStoredKey, pass the key archive's lookup."""
        match command:
            case AppendRows():
                return self._append_rows(command)
            case AppendReplacedRows():
                return Applied(self.open_tick), self._append_replaced_rows(command)
            case OpenBatch():
                return self._open_batch(command, find_archived_record), None
            case ReleasePieces():
                self._release_pieces(command)
            case FinishBatch():
                return self._finish_batch(command), None
            case FindStoredKey():
                return self._find_stored_key(command, find_archived_record), None
            case ListMapVersions(table_id):
                records = [each for each in self.open_records.values() if each.table_id in (table_id, "")]
                return MapVersions({each.routing.map_version for each in records}), None
            case CloseTick():
                self._close_tick(command.tick)
                if command.is_recovery:
                    self.recovered_age_us, self.recovered_tick = self.age_us, command.tick
            case DropRows():
                self._drop_rows(command)
            case AddTombstone():
                self._add_tombstone(command)
                if command.schema.table_id in self.keyed_tables:
                    self._add_tombstone(derive_replaced_tombstone(command, self.open_tick))
            case PurgeRows(table_id, deletion_count):
                for key in self._list_stored_ids(table_id):
                    self.purged_counts[key] = max(deletion_count, self.purged_counts.get(key, 0))
            case ImportRecords():
                self._import_records(command)
        return Applied(self.open_tick), None

    def _list_stored_ids(self, table_id: str) -> list[str]:
        return [table_id, get_replaced_table_id(table_id)] if table_id in self.keyed_tables else [table_id]

    def _append_replaced_rows(self, command: AppendReplacedRows) -> TickBlock | None:
        table_id = get_keyed_table_id(command.schema.table_id)
        if (table := self.keyed_tables.get(table_id, KeyedTable()).add_replaced_rows(command)) is None:
            return None
        self.keyed_tables[table_id] = table
        return TickBlock(command.tick, command.row_count, command.columns) if command.row_count else None

    def _drop_rows(self, command: DropRows) -> None:
        table_id = command.table_id
        tick = MAX_TICK if command.through_tick is None else min(command.through_tick, self.closed_tick)
        ticks = self.deferred_drop_ticks if command.is_deferred else self.dropped_ticks
        ticks[table_id] = max(tick, ticks.get(table_id, 0))
        if command.published_tick is not None:
            piece_ticks = {each[0] for each in (*self.stored_pieces.values(), *self.permanent_pieces.values())}
            drops = sorted({*self.unpublished_drops, (table_id, command.published_tick, tick)})
            self.unpublished_drops = tuple(
                drop for drop in drops if any(drop[1] < each <= drop[2] for each in piece_ticks)
            )
        if command.through_tick is None:
            self.dropped_ticks |= dict.fromkeys(self._list_stored_ids(table_id), MAX_TICK)
            self.keyed_tables.pop(table_id, None)
            self.truncations.pop(table_id, None)
            self.open_records = {key: each for key, each in self.open_records.items() if each.table_id != table_id}
            self.permanent_pieces = {key: each for key, each in self.permanent_pieces.items() if each[1] != table_id}
            self.stream_keys = {key: each for key, each in self.stream_keys.items() if each[0] != table_id}

    def _import_records(self, command: ImportRecords) -> None:
        """A key has several records if it was used again after TRUNCATE; the latest one counts."""
        records = self.stored_keys if command.is_keys_only else self.finished_records
        for key, *fields in PACKED_RECORD.iter_unpack(command.records):
            record = FinishedRecord(*fields)
            if record.expiry_age_us < MIN_OWNER_TAG:
                record = record._replace(expiry_age_us=self.age_us + record.expiry_age_us)
            if command.is_keys_only and record.last_tick == ABANDONED_TICK:
                record = record._replace(digest=record.digest[:BATCH_ID_BYTES] + _UNFINISHED_SUFFIX)
            if command.is_keys_only:  # ABANDONED_TICK and LOST_TICK would count as truncated.
                record = record._replace(last_tick=max(record.first_tick, record.last_tick))
            if record.first_tick >= records.get(key, record).first_tick:
                records[key] = record

    def _add_tombstone(self, command: AddTombstone) -> None:
        table_id = command.schema.table_id
        truncation = (command.schema.truncation_number, command.schema.truncated_tick)
        if truncation > self.truncations.get(table_id, (0, 0)):
            self.truncations[table_id] = truncation
        if command.number > self.purged_counts.get(table_id, 0):
            by_number = {each.number: each for each in (command, *self.tombstones.get(table_id, ()))}
            self.tombstones[table_id] = tuple(by_number[number] for number in sorted(by_number))

    def list_tombstones(self, table_id: str, deletion_count: int) -> list[AddTombstone]:
        return [each for each in self.tombstones.get(table_id, ()) if each.number <= deletion_count]

    def list_purgeable_tombstones(self, table_id: str) -> list[AddTombstone]:
        return self.list_tombstones(table_id, self.purged_counts.get(table_id, 0))

    def retain_tombstones(self, is_needed: Callable[[AddTombstone], bool]) -> None:
        retained = {table_id: tuple(filter(is_needed, each)) for table_id, each in self.tombstones.items()}
        self.tombstones = {table_id: each for table_id, each in retained.items() if each}

    def _open_batch(self, command: OpenBatch, find_archived_record: FindRecord) -> Result:
        record = self.open_records.get(command.batch_key)
        if record is not None and record.may_be_truncated(command):
            record = self._truncate_open_record(command, record)
        if record is None:
            finished = self.finished_records.get(command.batch_key)
            if finished is None or finished.expiry_age_us <= self.age_us:
                finished = find_archived_record(command.batch_key, self.age_us)
            if finished and finished.last_tick != command.reopened_last_tick and not _is_truncated(finished, command):
                return BatchFinished(finished.digest, finished.first_tick, finished.last_tick)
            if not command.creates_record:
                return Applied(self.open_tick)
            if len(self.open_records) >= MAX_OPEN_BATCH_COUNT:
                return TooManyBatches()
            expiry_age_us = self.age_us + BATCH_RETENTION_US
            record = OpenRecord(
                command.digest,
                command.routing,
                expiry_age_us,
                command.is_permanent,
                self.open_tick,
                command.truncated_tick,
                command.table_id,
            )
            self.open_records[command.batch_key] = record
        elif command.table_id and not record.table_id and record.digest == command.digest:
            routing = record.routing.adopt_chunks(command.routing)
            record = msgspec.structs.replace(record, routing=routing, table_id=command.table_id)
            self.open_records[command.batch_key] = record
        is_retained = command.is_permanent or self.age_us < self.recovered_age_us + BATCH_RETENTION_US
        return BatchOpened(record.digest, record.routing, self.open_tick, self.recovered_age_us > 0 and is_retained)

    def _find_stored_key(self, command: FindStoredKey, find_archived_key: FindRecord) -> StoredKey:
        record = self.stored_keys.get(command.batch_key) or find_archived_key(command.batch_key, self.age_us)
        record = record or next((each for _, key, each in self.stream_keys.values() if key == command.batch_key), None)
        if record is None:
            return StoredKey(self.closed_tick)
        is_released = not self.may_be_unfinished(record.digest)
        return StoredKey(self.closed_tick, record.digest, record.first_tick, record.last_tick, is_released)

    def may_be_unfinished(self, piece_id: bytes) -> bool:
        """`piece_id` is the digest of an entry of `stored_keys`."""
        is_unreleased = piece_id in self.stored_pieces or piece_id in self.permanent_pieces
        return is_unreleased or piece_id.endswith(_UNFINISHED_SUFFIX)

    def _truncate_open_record(self, command: OpenBatch, record: OpenRecord) -> OpenRecord | None:
        """The same rows keep their routing, since some of their pieces may have been stored after the truncation."""
        if record.digest != command.digest:
            del self.open_records[command.batch_key]
            return None
        record = msgspec.structs.replace(record, opened_tick=self.open_tick, truncated_tick=command.truncated_tick)
        self.open_records[command.batch_key] = record
        return record

    def _finish_batch(self, command: FinishBatch) -> Result:
        """Return BatchOpened if the batch stays open, because a retry after a TRUNCATE is storing it again."""
        record = self.open_records.get(command.batch_key)
        if record is None or record.routing.batch_id != command.batch_id:
            return Applied(self.open_tick)
        if 0 < command.first_tick <= record.truncated_tick:
            return BatchOpened(record.digest, record.routing, self.open_tick)
        del self.open_records[command.batch_key]
        if command.is_retained:
            expiry_age_us = (
                compute_owner_tag(record.table_id) if command.is_permanent else self.age_us + BATCH_RETENTION_US
            )
            self.finished_records[command.batch_key] = FinishedRecord(
                record.digest, command.first_tick, command.last_tick, expiry_age_us
            )
        return Applied(self.open_tick)

    def _append_rows(self, command: AppendRows) -> tuple[Result, TickBlock | None]:
        min_lease_tick = self.closed_tick - LEASE_US
        ticks: list[int | None] = []
        new_pieces, dropped_ticks = [], {}
        for piece in command.pieces:
            key = piece.piece_id
            record = self.stored_pieces.get(key) or self.permanent_pieces.get(key) or self.released_pieces.get(key)
            tick = record[0] if record is not None and record[0] > command.schema.truncated_tick else None
            if tick and key not in self.released_pieces and self._is_unpublished_drop(command.schema.table_id, tick):
                self.dropped_pieces.setdefault(key, tick)
                tick = None
            is_new = tick is None and piece.lease_tick >= min_lease_tick
            if is_new and piece.is_permanent:
                self.permanent_pieces[key] = (self.open_tick, command.schema.table_id)
            elif is_new:
                self.stored_pieces.pop(key, None)  # Keeps the order of expiry.
                self.stored_pieces[key] = (self.open_tick, self.age_us + PIECE_RETENTION_US)
            if is_new and piece.batch_key:
                expiry_age_us = self.age_us + BATCH_RETENTION_US
                if piece.is_key_permanent:
                    expiry_age_us = compute_owner_tag(command.schema.table_id)
                # The home shard may have closed later ticks.
                first_tick, last_tick = sorted((self.open_tick, piece.lease_tick))
                self.stored_keys[piece.batch_key] = FinishedRecord(key, first_tick, last_tick, expiry_age_us)
                if piece.stream_key:
                    self._keep_stream_key(command.schema.table_id, piece)
            if self.dropped_pieces.get(key, 0) > command.schema.truncated_tick:
                dropped_ticks[key] = self.dropped_pieces[key]
            ticks.append(self.open_tick if is_new else tick)
            new_pieces.append((piece.row_count, is_new))
        row_count = sum(row_count for row_count, is_new in new_pieces if is_new)
        if row_count == 0 or self.dropped_ticks.get(command.schema.table_id) == MAX_TICK:
            return RowsAppended(ticks, dropped_ticks), None
        is_all_new = all(is_new for _, is_new in new_pieces)
        block = TickBlock(self.open_tick, row_count, command.columns, None if is_all_new else new_pieces)
        if primary_key := command.schema.primary_key:
            table = self.keyed_tables.get(table_id := command.schema.table_id, KeyedTable())
            self.keyed_tables[table_id] = table.add_rows(block.tick, block.encoded_row_count, primary_key)
        return RowsAppended(ticks, dropped_ticks), block

    def _keep_stream_key(self, table_id: str, piece: Piece) -> None:
        self.stream_keys.pop(piece.stream_key, None)
        self.stream_keys[piece.stream_key] = (table_id, piece.batch_key, self.stored_keys[piece.batch_key])
        if len(self.stream_keys) > MAX_STREAM_COUNT:
            del self.stream_keys[next(iter(self.stream_keys))]

    def _is_unpublished_drop(self, table_id: str, tick: int) -> bool:
        return any(key == table_id and after < tick <= through for key, after, through in self.unpublished_drops)

    def _release_pieces(self, command: ReleasePieces) -> None:
        """The retry of a reopened batch has a lease of this shard; see ingest/lost_pieces.py."""
        if command.finish_tick < self.recovered_tick:  # The override may have lost some of the pieces.
            return
        for piece_id in command.piece_ids:
            if record := self.stored_pieces.pop(piece_id, None) or self.permanent_pieces.pop(piece_id, None):
                self.released_pieces[piece_id] = (record[0], max(command.finish_tick, self.closed_tick))

    def _close_tick(self, tick: int) -> None:
        if tick <= self.closed_tick:
            return
        self.age_us += min(tick - self.closed_tick, MAX_AGE_STEP_US)
        self.closed_tick = tick
        self.released_pieces = {
            piece_id: record for piece_id, record in self.released_pieces.items() if record[1] >= tick - LEASE_US
        }
        for key, _ in list(takewhile(lambda item: item[1].expiry_age_us <= self.age_us, self.open_records.items())):
            expired = self.open_records.pop(key)
            if expired.routing.has_permanent_pieces and len(self.open_records) < MAX_OPEN_BATCH_COUNT // 2:
                self.open_records[key] = msgspec.structs.replace(
                    expired, expiry_age_us=self.age_us + BATCH_RETENTION_US
                )
            elif expired.is_permanent:
                self.finished_records[key] = expired.to_abandoned()
        for key, _ in list(takewhile(lambda item: item[1][1] <= self.age_us, self.stored_pieces.items())):
            del self.stored_pieces[key]
        pieces = (self.stored_pieces, self.permanent_pieces, self.released_pieces)
        self.dropped_pieces = {
            key: old for key, old in self.dropped_pieces.items() if any(key in each for each in pieces)
        }
