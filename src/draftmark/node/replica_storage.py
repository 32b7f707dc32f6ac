"""Opens a replica's store and log after a restart, and notices what they have lost."""

import logging
from contextlib import suppress
from typing import NamedTuple

from draftmark.coordinator.records import EpochRecord, ShardRecord
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.data_directory import ReplicaDirectory, ReplicaMarker
from draftmark.replication.log import ReplicaLog
from draftmark.replication.messages import Position
from draftmark.replication.override import is_override_source
from draftmark.storage.checkpoints import remove_damaged_files
from draftmark.storage.data_files import DamagedFileError
from draftmark.storage.manifest import MANIFEST_NAME, read_manifest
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
        _salvage_store(directory, record.shard_id)
    elif is_superseded and not is_only_copy:
        if record.epoch == record.generation:
            return None
        wal_records = []
        directory.supersede_store(record.generation)
    marker = directory.read_marker()
    is_intact = bool(marker and marker.is_intact and marker.generation == record.generation)
    if not directory.store_path.exists():
        is_intact = False
        directory.write_marker(ReplicaMarker(record.generation, is_intact))
    directory.delete_staging()
    try:
        store = ShardStore(directory.store_path, shard.shard_id, shard.created_tick)
    except DraftmarkError as error:
        if error.code != ErrorCode.CORRUPT_DATA or is_only_copy:
            raise
        raise DamagedStoreError(error.code, error.message) from None

    log = _replay_log(wal_records)
    if not log.finish_replay(Position.unpack(store.durable_index)):
        logger.error("the log of shard %d does not reach back to its checkpoint", record.shard_id)
        is_intact = False
    is_intact = is_source or (is_intact and log.last_index > 0)
    directory.write_marker(ReplicaMarker(record.generation, is_intact))
    return ReplicaStorage(directory, store, log, is_intact)


def read_last_position(directory: ReplicaDirectory, wal_records: list[WalRecord], shard_id: int) -> Position:
    """Blocks. Return the last entry that a closed replica would keep as the source of an override."""
    log = _replay_log(wal_records)
    log.finish_replay(_read_checkpoint_position(directory, shard_id))
    return log.last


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


def _salvage_store(directory: ReplicaDirectory, shard_id: int) -> None:
    """The source of an override loses only its damaged files, unless the manifest is one of them."""
    try:
        if directory.store_path.exists():
            remove_damaged_files(directory.store_path, shard_id, directory.quarantine_path)
    except DraftmarkError as error:
        if error.code != ErrorCode.CORRUPT_DATA or isinstance(error, DamagedFileError):
            raise
        logger.error("discarding the store of shard %d: %s", shard_id, error)
        directory.discard_store()
