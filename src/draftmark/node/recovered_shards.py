"""What the source of an override does so that the cluster's other state agrees with its copy."""

import logging

from draftmark.controller.deletions import read_tombstones
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.incarnations import parse_incarnation
from draftmark.coordinator.records import EPOCHS_PREFIX, EpochRecord, decode_record
from draftmark.node.coordinator_copy import read_shard_records
from draftmark.node.data_directory import DataDirectory
from draftmark.node.hosted_replica import HostedReplica
from draftmark.replication.override import LostTicks, force_recovery, record_lost_ticks
from draftmark.storage.commands import CloseTick, encode_entry
from draftmark.storage.files import run_disk_io
from draftmark.storage.shard_store import ShardStore

logger = logging.getLogger(__name__)

_TOMBSTONES_PER_ENTRY = 32


async def catch_up_source(context: ProcessContext, hosted: HostedReplica, store: ShardStore) -> None:
    """Append the deletions and ticks that the copy has missed, before any other entry.

    Closing `recovered_tick` comes last, because it lets reads and purges proceed.
    """
    recovered_tick = hosted.state.record.recovered_tick
    await hosted.propose(encode_entry([CloseTick(0)]))  # Applies every earlier entry.
    if store.closed_tick >= recovered_tick:
        return
    await record_lost_ticks(context.topology, LostTicks(hosted.shard_id, store.closed_tick, recovered_tick))
    tombstones = list((await read_tombstones(context.coordinator)).values())
    for start in range(0, len(tombstones), _TOMBSTONES_PER_ENTRY):
        await hosted.propose(encode_entry([*tombstones[start : start + _TOMBSTONES_PER_ENTRY]]))
    await hosted.propose(encode_entry([CloseTick(recovered_tick)]))


async def repeat_lost_overrides(context: ProcessContext, directory: DataDirectory, rebuild_count: int) -> None:
    """Repeat each override that only this node, its source, knew of when the coordinator was rebuilt without it.

    After a rebuild a shard waits for every voter, so it has committed nothing unless this node id has registered since.
    """
    topology, node_id = context.topology, context.process_name
    stored, node = await run_disk_io(read_shard_records, directory.shard_records_path), topology.nodes.get(node_id)
    if not (stored and node and node.registration[0] <= parse_incarnation(stored.incarnation)[1] < rebuild_count):
        return
    for key, entry in stored.entries.items():
        if not key.startswith(EPOCHS_PREFIX):
            continue
        own = decode_record(entry.value, EpochRecord)
        current = topology.epochs.get(own.shard_id, own)
        if own.members == (node_id,) and node_id in current.members and own.epoch > own.generation > current.generation:
            logger.warning("shard %d: repeating the override that the rebuilt coordinator lacks", own.shard_id)
            await force_recovery(context.coordinator, own.shard_id, node_id, current)
