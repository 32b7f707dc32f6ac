"""Opens a replica's store and log after a restart, and notices what they have lost."""

import logging
import struct
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

from draftmark.coordinator.records import EpochRecord, ShardRecord
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.data_directory import ReplicaDirectory, ReplicaMarker
from draftmark.replication.log import ReplicaLog
from draftmark.replication.messages import Position
from draftmark.replication.methods import CopyContents
from draftmark.replication.override import is_override_source
from draftmark.storage.checkpoints import remove_damaged_files
from draftmark.storage.commands import AppendRows, Command, decode_entry
from draftmark.storage.data_files import DamagedFileError, DataFile
from draftmark.storage.manifest import MANIFEST_NAME, Manifest, read_manifest
from draftmark.storage.shard_state import ShardState
from draftmark.storage.shard_store import ShardStore
from draftmark.storage.wal_segment import WalRecord

logger = logging.getLogger(__name__)


class ReplicaStorage(NamedTuple):
    directory: ReplicaDirectory
    store: ShardStore
    log: ReplicaLog
    is_intact: bool


class DamagedStoreError(DraftmarkError):
    """A store that cannot be opened, and that other voters may be able to replace."""


def open_replica_storage(
    directory: ReplicaDirectory,
    wal_records: list[WalRecord],
    shard: ShardRecord,
    record: EpochRecord,
    node_id: str,
) -> ReplicaStorage | None:
    """Blocks. Any loss is recorded in the marker before the evidence of it is removed.

    Return None, and change nothing, while the source of an override has not taken over: it may never do so.
    """
    is_superseded = _is_superseded(directory, wal_records, record)
    is_source = is_superseded and is_override_source(record, node_id)
    is_only_copy = record.members == (node_id,)
    if is_source:
        if record.former_members and not read_last_position(directory, wal_records, record.shard_id).log_index:
            message = f"the copy is empty; run recover-shard from {' or '.join(record.former_members)} instead"
            raise DamagedStoreError(ErrorCode.CORRUPT_DATA, message)
        _salvage_store(directory, wal_records, record.shard_id)
    elif is_superseded and not is_only_copy:
        if record.epoch == record.generation:
            return None
        wal_records = []
        directory.supersede_store(record.generation)
    marker = directory.read_marker()
    is_intact = bool(marker and marker.is_intact and marker.generation == record.generation)
    keeps_marker = marker is None and not is_superseded  # It may have been misread, and be intact at the next start.
    if not directory.store_path.exists():
        is_intact = keeps_marker = False
        directory.write_marker(ReplicaMarker(record.generation, is_intact))
    directory.delete_staging()
    try:
        store = ShardStore(directory.store_path, shard.shard_id, shard.created_tick)
    except DraftmarkError as error:
        if error.code != ErrorCode.CORRUPT_DATA or is_only_copy:
            raise
        raise DamagedStoreError(error.code, error.message) from error

    log, checkpoint = _replay_log(wal_records), Position.unpack(store.durable_index)
    if not log.finish_replay(checkpoint):
        logger.error("the log of shard %d does not reach back to its checkpoint", record.shard_id)
        is_intact = keeps_marker = False
    # The source of an override may have lost files, which earlier entries would restore on other replicas only.
    log.compact(log.find_agreement_bound(Position(record.generation - 1, checkpoint.log_index)))
    if log.last.epoch < record.generation and not (store.durable_index or is_intact or is_only_copy):
        log = ReplicaLog()
    is_intact = is_source or (is_intact and log.last_index > 0)
    if not (keeps_marker and log.last_index):
        directory.write_marker(ReplicaMarker(record.generation, is_intact))
    return ReplicaStorage(directory, store, log, is_intact)


def read_last_position(directory: ReplicaDirectory, wal_records: list[WalRecord], shard_id: int) -> Position:
    """Blocks. Return the last entry that a closed replica would keep as the source of an override."""
    log = _replay_log(wal_records)
    log.finish_replay(_read_checkpoint_position(directory, shard_id))
    return log.last


def read_contents(
    directory: ReplicaDirectory, wal_records: list[WalRecord], shard: ShardRecord, damaged_name: str
) -> CopyContents:
    """Blocks. Apply the whole log to the manifest's state, as the source of an override would."""
    manifest = Manifest(shard.shard_id, 0, ShardState(shard.created_tick))
    with suppress(DraftmarkError):
        manifest = read_manifest(directory.store_path / MANIFEST_NAME, shard.shard_id)
    state, row_counts, damaged_row_counts, first_ticks = (
        manifest.state,
        Counter[int](),
        Counter[int](),
        dict[str, int](),
    )
    for table in manifest.tables:
        for segment in table.segments:
            tick_counts = segment.tick_counts  # If these are abridged, the earlier rows count for the first tick.
            if segment.tick_counts_range:
                with suppress(DamagedFileError):
                    tick_counts = DataFile(directory.store_path, segment.file).read_range(*segment.tick_counts_range)
            for tick, row_count in struct.iter_unpack("<qq", tick_counts):
                (damaged_row_counts if segment.file.name == damaged_name else row_counts)[tick] += row_count
                first_ticks.setdefault(table.schema.table_id, tick)
    for command in _read_later_commands(wal_records, Position.unpack(manifest.index)):
        _, block = state.apply_command(command, lambda *_: None)
        if block is not None and isinstance(command, AppendRows):
            row_counts[block.tick] += block.row_count
            first_ticks.setdefault(command.schema.table_id, block.tick)
    deletion_counts = {
        key: max([state.purged_counts.get(key, 0), *(each.number for each in state.tombstones.get(key, ()))])
        for key in first_ticks
    }
    return CopyContents(state.closed_tick, row_counts, damaged_row_counts, first_ticks, deletion_counts)


def _read_later_commands(wal_records: list[WalRecord], checkpoint: Position) -> Iterator[Command]:
    log = _replay_log(wal_records)
    log.finish_replay(checkpoint)
    with suppress(DraftmarkError):  # The copy ends at a damaged entry.
        for index in range(checkpoint.log_index + 1, log.last_index + 1):
            yield from decode_entry(payload) if (payload := log.get_payload(index).read()) else ()


def _replay_log(wal_records: list[WalRecord]) -> ReplicaLog:
    log = ReplicaLog()
    for wal_record in wal_records:
        log.replay_write(wal_record.previous, wal_record.epoch, wal_record)
    return log


def _read_checkpoint_position(directory: ReplicaDirectory, shard_id: int) -> Position:
    with suppress(DraftmarkError):  # Opening the store reports it.
        return Position.unpack(read_manifest(directory.store_path / MANIFEST_NAME, shard_id).index)
    return Position(0, 0)


def _is_superseded(directory: ReplicaDirectory, wal_records: list[WalRecord], record: EpochRecord) -> bool:
    """Return whether the replica predates the last override. Raise CORRUPT_DATA if it contradicts `record`.

    A generation is the epoch of its override, so the epochs of the entries are evidence independent of the marker.
    """
    checkpoint = _read_checkpoint_position(directory, record.shard_id)
    last_epoch = max([checkpoint.epoch, *(each.epoch for each in wal_records)])
    if last_epoch > record.epoch:
        raise DraftmarkError(
            ErrorCode.CORRUPT_DATA,
            f"shard {record.shard_id} has entries of epoch {last_epoch}, but the coordinator is at epoch "
            f"{record.epoch}; its data was restored from an earlier state",
        )
    marker, has_older_entries = directory.read_marker(), last_epoch < record.generation
    if marker is None:
        return has_older_entries
    if marker.generation == record.generation:
        return False
    is_consistent = marker.checksum is None or (has_older_entries and marker.generation < record.generation)
    if not is_consistent or record.generation > record.epoch:
        raise DraftmarkError(
            ErrorCode.CORRUPT_DATA,
            f"shard {record.shard_id} has generation {marker.generation} and entries of epoch {last_epoch}, but the "
            f"coordinator has generation {record.generation}; its data is damaged or from an earlier state",
        )
    return has_older_entries


def _salvage_store(directory: ReplicaDirectory, wal_records: list[WalRecord], shard_id: int) -> None:
    """The source of an override loses only its damaged files, unless the manifest is one of them."""
    try:
        if directory.store_path.exists():
            commands = _read_later_commands(wal_records, _read_checkpoint_position(directory, shard_id))
            remove_damaged_files(directory.store_path, shard_id, directory.quarantine_path, commands)
    except DraftmarkError as error:
        if error.code != ErrorCode.CORRUPT_DATA or isinstance(error, DamagedFileError):
            raise
        logger.error("discarding the store of shard %d: %s", shard_id, error)
        directory.discard_store()
