"""The commands in a shard's log entries, and their results. journal/exactly-once.md has the protocol."""

import threading

import msgspec
import zstandard

from draftmark.catalog.schema import TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.formats import LATEST_FORMATS, get_active_formats
from draftmark.sql.aggregation import Predicate

# Earlier formats are subsets. 3 lacks some trailing fields; 2 also tags from 10; 1 also bit-packing and compression.
BATCH_ID_BYTES = 12
BATCH_KEY_BYTES = 16
DIGEST_BYTES = 16


class RestoredPieces(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The pieces of an unfinished batch whose rows a backup holds, with their routing in its cluster."""

    batch_id: bytes
    routing_map: bytes  # The coordinator's record.
    shard_id: int | None
    pieces: tuple[tuple[int, int, int], ...]  # (chunk index, shard id, tick)


class Routing(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Together with the rows, this determines the pieces of a batch: their identifiers, contents and shards."""

    batch_id: bytes  # Random, so that a key that is reused after its expiry does not match older pieces.
    chunk_row_count: int
    map_version: int
    shard_id: int | None = None  # The shard of every row, for placement 'arrival'.
    extra_chunk_starts: tuple[int, ...] = ()  # Row indices that divide the chunks that would be too large.
    has_permanent_pieces: bool = False
    original_chunk_row_count: int = 0  # If positive, earlier attempts may have stored pieces of chunks of this size.
    restored: tuple[RestoredPieces, ...] = ()  # Oldest backup first. A piece omits the rows of earlier backups.
    reopened_tick: int = 0  # If positive, the batch was stored from this tick on; see ingest/lost_pieces.py.

    def has_restored_rows(self, truncated_tick: int) -> bool:
        return any(tick > truncated_tick for each in self.restored for *_, tick in each.pieces)

    def adopt_chunks(self, proposal: "Routing") -> "Routing":
        """For a routing of format 2 or earlier, whose chunks were not measured and may exceed a log entry."""
        if proposal.chunk_row_count == self.chunk_row_count and not proposal.extra_chunk_starts:
            return self
        return msgspec.structs.replace(
            self,
            chunk_row_count=proposal.chunk_row_count,
            extra_chunk_starts=proposal.extra_chunk_starts,
            original_chunk_row_count=self.chunk_row_count,
        )


class Piece(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The rows of one chunk of a batch that belong to one shard."""

    piece_id: bytes
    lease_tick: int  # A tick of the home shard at which the batch was unfinished.
    row_count: int
    is_permanent: bool = False  # Its record lasts until it is released or its table is dropped.
    batch_key: bytes = b""  # Empty if the batch has no idempotency key. See FindStoredKey.
    is_key_permanent: bool = False
    stream_key: bytes = b""  # Of a stream's batch. Its `batch_key` lasts until the stream's next piece on the shard.


class _TaggedStruct(msgspec.Struct, frozen=True, array_like=True, gc=False):
    pass


class OpenBatch(_TaggedStruct, frozen=True, tag=1):
    """On the home shard: create the batch's record, unless `batch_key` has one that `truncated_tick` leaves valid."""

    batch_key: bytes
    digest: bytes
    routing: Routing
    is_permanent: bool = False  # If the record expires unfinished, it is kept with ABANDONED_TICK.
    truncated_tick: int = 0
    table_id: str = ""
    creates_record: bool = True  # Otherwise the result for a key without a record is Applied.
    reopened_last_tick: int | None = None  # A finished record with this `last_tick` does not prevent the creation.


class AppendRows(_TaggedStruct, frozen=True, tag=2):
    """Store those of `pieces` that are new. `columns` is a row block with their rows, in the same order."""

    schema: TableSchema
    pieces: list[Piece]
    columns: list[memoryview]
    compressed_indices: list[int] = []  # The columns that are zstd frames. `decode_entry` decompresses them.

    def measure_columns(self) -> int:
        """Return their size in a node's memory, where they are not compressed."""
        frames = [self.columns[index] for index in self.compressed_indices]
        return sum(map(len, self.columns)) + sum(zstandard.frame_content_size(frame) - len(frame) for frame in frames)


class FinishBatch(_TaggedStruct, frozen=True, tag=3):
    """On the home shard: record that every piece is stored. Without `is_retained`, delete the record instead."""

    batch_key: bytes
    batch_id: bytes
    first_tick: int
    last_tick: int
    is_retained: bool = True
    is_permanent: bool = False  # The record never expires.


class ReleasePieces(_TaggedStruct, frozen=True, tag=4):
    """Allow a shard to delete its records of pieces whose batch has no lease later than `finish_tick`."""

    piece_ids: list[bytes]
    finish_tick: int


class CloseTick(_TaggedStruct, frozen=True, tag=5):
    tick: int
    is_recovery: bool = False  # It follows an override, which may have lost batch records.


class DropRows(_TaggedStruct, frozen=True, tag=6):
    table_id: str
    through_tick: int | None  # None drops the table.
    is_deferred: bool = False  # Counts and models omit the rows at once, but scans can read them until a later drop.
    published_tick: int | None = None  # No view has covered the dropped rows after it, so a retry stores them again.


class AddTombstone(_TaggedStruct, frozen=True, tag=7):
    """Hide the rows in (after_tick, through_tick] that match `predicate` from the reads that apply `number`."""

    schema: TableSchema
    after_tick: int
    through_tick: int  # Closed on every shard before the command was created.
    predicate: Predicate

    @property
    def number(self) -> int:
        return self.schema.deletion_count


class PurgeRows(_TaggedStruct, frozen=True, tag=8):
    """Let checkpoints remove the rows of the tombstones up to `deletion_count`, and refuse reads that apply fewer."""

    table_id: str
    deletion_count: int


class ImportRecords(_TaggedStruct, frozen=True, tag=9):
    """On the home shard: add finished batch records from a backup, in the layout of `batch_archive`.

    The expiry of a record that is not permanent counts from now.
    """

    records: bytes
    is_keys_only: bool = False  # Sent to other shards than the home, which keep the keys for FindStoredKey.


class ListMapVersions(_TaggedStruct, frozen=True, tag=10):
    """On a home shard: return the routing map versions that the table's unfinished batches may use."""

    table_id: str


class FindStoredKey(_TaggedStruct, frozen=True, tag=11):
    """Return the StoredKey of `batch_key`."""

    batch_key: bytes


class AppendReplacedRows(_TaggedStruct, frozen=True, tag=12):
    """Add copies of rows that were replaced at the closed `tick`, if the shard has added `earlier_row_count` so far."""

    schema: TableSchema  # Of the replaced table. See replaced_rows.py.
    tick: int
    earlier_row_count: int
    row_count: int
    columns: list[memoryview]
    is_last: bool  # Of the tick.


class BatchOpened(_TaggedStruct, frozen=True, tag=1):
    digest: bytes
    routing: Routing
    lease_tick: int
    may_have_lost_record: bool = False  # If so, send FindStoredKey to every shard before any piece.


class BatchFinished(_TaggedStruct, frozen=True, tag=2):
    digest: bytes
    first_tick: int
    last_tick: int


class TooManyBatches(_TaggedStruct, frozen=True, tag=3):
    """The home shard has the maximum number of unfinished batches."""


class RowsAppended(_TaggedStruct, frozen=True, tag=4):
    ticks: list[int | None]  # For each piece, the tick of its rows, or None if its lease has expired.
    dropped_ticks: dict[bytes, int] = {}  # By piece id, the tick of an earlier copy; see `DropRows.published_tick`.


class Applied(_TaggedStruct, frozen=True, tag=5):
    open_tick: int


class MapVersions(_TaggedStruct, frozen=True, tag=6):
    versions: set[int]


class StoredKey(_TaggedStruct, frozen=True, tag=7):
    """The last piece that a shard has stored under a key. Without one, only `closed_tick` is set."""

    closed_tick: int
    piece_id: bytes = b""
    first_tick: int = 0  # The earlier of its lease and its tick.
    last_tick: int = 0
    is_released: bool = False  # If so, its batch has finished.


Command = (
    OpenBatch
    | AppendRows
    | FinishBatch
    | ReleasePieces
    | CloseTick
    | DropRows
    | AddTombstone
    | PurgeRows
    | ImportRecords
    | ListMapVersions
    | FindStoredKey
    | AppendReplacedRows
)
Result = BatchOpened | BatchFinished | TooManyBatches | RowsAppended | Applied | MapVersions | StoredKey

_ENTRY_DECODER = msgspec.msgpack.Decoder(list[Command])
_RESULTS_DECODER = msgspec.msgpack.Decoder(list[Result])


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.decompressor = zstandard.ZstdDecompressor()


_THREAD_STATE = _ThreadState()


def encode_entry(commands: list[Command]) -> bytes:
    return bytes([get_active_formats().log_entry]) + msgspec.msgpack.encode(commands)


def decode_entry(payload: bytes | memoryview) -> list[Command]:
    if not payload or not 1 <= payload[0] <= LATEST_FORMATS.log_entry:
        message = f"log entry has no format version up to {LATEST_FORMATS.log_entry}"
        raise DraftmarkError(ErrorCode.CORRUPT_DATA, message)
    try:
        commands = _ENTRY_DECODER.decode(memoryview(payload)[1:])
        for command in commands:
            while isinstance(command, AppendRows) and command.compressed_indices:
                index = command.compressed_indices.pop()
                command.columns[index] = memoryview(_THREAD_STATE.decompressor.decompress(command.columns[index]))
        return commands
    except (msgspec.DecodeError, UnicodeDecodeError, IndexError, zstandard.ZstdError) as error:
        raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"log entry is malformed: {error}") from None


def encode_results(results: list[Result]) -> bytes:
    return msgspec.msgpack.encode(results)


def decode_results(payload: bytes) -> list[Result]:
    return _RESULTS_DECODER.decode(payload)
