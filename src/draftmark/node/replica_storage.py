"""Opens a replica's store and log after a restart, and notices what they have lost."""

import logging
from typing import NamedTuple

from draftmark.coordinator.records import EpochRecord, ShardRecord
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.data_directory import ReplicaDirectory, ReplicaMarker
from draftmark.replication.log import ReplicaLog
from draftmark.replication.messages import Position
from draftmark.replication.override import is_override_source
from draftmark.storage.shard_store import ShardStore
from draftmark.storage.wal_segment import WalRecord

logger = logging.getLogger(__name__)


class ReplicaStorage(NamedTuple):
    directory: ReplicaDirectory
    store: ShardStore
    log: ReplicaLog
    is_intact: bool


def open_replica_storage(
    directory: ReplicaDirectory,
    wal_records: list[WalRecord],
    shard: ShardRecord,
    record: EpochRecord,
    node_id: str,
) -> ReplicaStorage:
    """Blocks. Any loss is recorded in the marker before the evidence of it is removed."""
    marker = directory.read_marker() or ReplicaMarker(generation=0, is_intact=False)
    is_overridden = marker.generation != record.generation
    is_source = is_overridden and is_override_source(record, node_id)
    if is_overridden and not is_source:
        wal_records = []
        directory.delete()
    if not directory.store_path.exists():
        directory.write_marker(ReplicaMarker(record.generation, is_intact=False))
    directory.delete_staging()
    try:
        store = ShardStore(directory.store_path, shard.shard_id, shard.created_tick)
    except DraftmarkError as error:
        is_only_copy = record.members == (node_id,) and not is_source
        if error.code != ErrorCode.CORRUPT_DATA or is_only_copy:
            raise
        logger.error("discarding the store of shard %d: %s", record.shard_id, error)
        directory.discard_store()
        store = ShardStore(directory.store_path, shard.shard_id, shard.created_tick)

    log = ReplicaLog()
    for wal_record in wal_records:
        log.replay_write(wal_record.previous, wal_record.epoch, wal_record)
    if not log.finish_replay(Position.unpack(store.durable_index)):
        logger.error("the log of shard %d does not reach back to its checkpoint", record.shard_id)
        directory.mark_damaged()
    if log.last.epoch > record.epoch:
        raise DraftmarkError(
            ErrorCode.CORRUPT_DATA,
            f"shard {record.shard_id} has entries of epoch {log.last.epoch}, but the coordinator is at epoch "
            f"{record.epoch}; its data was restored from an earlier state",
        )
    if not log.last_index:
        directory.mark_damaged()
    if is_source:
        directory.write_marker(ReplicaMarker(record.generation, is_intact=True))
    is_intact = directory.read_marker() == ReplicaMarker(record.generation, is_intact=True)
    return ReplicaStorage(directory, store, log, is_intact)
