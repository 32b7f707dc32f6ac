"""The operator's override for a shard that cannot form a recovery quorum."""

from msgspec.structs import replace

from draftmark.coordinator.base import Coordinator
from draftmark.coordinator.records import TICK_KEY, EpochRecord, decode_record, encode_record, get_epoch_key
from draftmark.errors import DraftmarkError, ErrorCode


async def force_recovery(coordinator: Coordinator, shard_id: int, node_id: str) -> None:
    """Make `node_id`'s copy the shard's only one. Acknowledged rows that it lacks are lost.

    Every other replica discards its data when it sees the new generation, and the shard grows back from this one.
    """
    key = get_epoch_key(shard_id)
    entry = await coordinator.read_entry(key)
    record = decode_record(entry.value, EpochRecord) if entry else EpochRecord(shard_id)
    if entry is None or node_id not in record.members:
        raise DraftmarkError(
            ErrorCode.INVALID_REQUEST, f"node {node_id!r} is not among shard {shard_id}'s voters {list(record.members)}"
        )
    forced = replace(
        record,
        epoch=record.epoch + 1,
        primary=node_id,
        members=(node_id,),
        version=record.version + 1,
        generation=record.epoch + 1,
    )
    while await coordinator.read_entry(key) == entry:
        # Comparing the tick ensures that no later one is closed on the copies that are being discarded.
        tick_entry = await coordinator.read_entry(TICK_KEY)
        forced = replace(forced, recovered_tick=decode_record(tick_entry.value, int) if tick_entry else 0)
        expected = {key: entry.revision, TICK_KEY: tick_entry.revision if tick_entry else 0}
        if await coordinator.commit_transaction(expected, {key: encode_record(forced)}) is not None:
            return
    raise DraftmarkError(ErrorCode.UNAVAILABLE, f"shard {shard_id} changed meanwhile; check whether it recovered")


def is_override_source(record: EpochRecord, node_id: str) -> bool:
    """Return whether `record` is an override that keeps `node_id`'s copy and has not yet led to an election."""
    return record.epoch == record.generation and record.members == (node_id,)
