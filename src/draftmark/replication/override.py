"""The operator's override for a shard that cannot form a recovery quorum."""

from collections.abc import Collection
from typing import Any

import msgspec
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.coordinator.base import Coordinator
from draftmark.coordinator.records import (
    LOST_TICKS_KEY,
    TICK_KEY,
    EpochRecord,
    decode_record,
    encode_record,
    get_epoch_key,
)
from draftmark.coordinator.topology import Topology
from draftmark.errors import DraftmarkError, ErrorCode


class LostTicks(msgspec.Struct, frozen=True):
    """An override may have lost the shard's rows in (after_tick, through_tick]."""

    shard_id: int
    after_tick: int
    through_tick: int
    table_id: str = ""  # Set if only this table's rows are lost, with damaged files.

    def affects_batches(self, first_tick: Any, last_tick: Any) -> Any:
        """Takes integers or arrays. A batch that finished after the override has sent its missed pieces again."""
        return (self.after_tick < last_tick) & ((first_tick if self.table_id else last_tick) <= self.through_tick)


def list_lost_ticks(topology: Topology) -> list[LostTicks]:
    entry = topology.get_entry(LOST_TICKS_KEY)
    return decode_record(entry.value, list[LostTicks]) if entry else []


def list_unrecorded_overrides(topology: Topology, tick: int) -> list[int]:
    """Return the shards that were overridden at or after `tick`, and have recorded no `LostTicks` for that.

    Such a shard has not yet taken over, or version 0.3.0 or earlier overrode it.
    """
    recorded = {(each.shard_id, each.through_tick) for each in list_lost_ticks(topology) if not each.table_id}
    overrides = ((key, each.recovered_tick) for key, each in topology.epochs.items() if each.recovered_tick >= tick > 0)
    return [override[0] for override in overrides if override not in recorded]


def list_affecting_losses(
    lost_ticks: list[LostTicks], schema: TableSchema, first_tick: int, last_tick: int
) -> list[LostTicks]:
    """Return those of `lost_ticks` that may include rows of the batch of `schema` with these ticks."""
    if (origin := schema.origin) and last_tick <= origin.tick - origin.tick_offset:  # A restore stored the rows again.
        first_tick, last_tick = 0, origin.finished_tick
    own_losses = [each for each in lost_ticks if each.table_id in ("", schema.table_id)]
    return [each for each in own_losses if each.affects_batches(first_tick, last_tick)]


async def record_lost_ticks(topology: Topology, lost: LostTicks) -> None:
    while lost not in (recorded := list_lost_ticks(topology)):
        expected = {LOST_TICKS_KEY: topology.get_revision(LOST_TICKS_KEY)}
        await topology.commit_transaction(expected, {LOST_TICKS_KEY: encode_record([*recorded, lost])})


def list_sources(record: EpochRecord) -> tuple[str, ...]:
    """Return the voters, and the displaced ones while the source of an override has not taken over."""
    return record.members + (record.former_members if record.epoch == record.generation else ())


async def force_recovery(
    coordinator: Coordinator,
    shard_id: int,
    node_id: str,
    expected_record: EpochRecord | None = None,
    empty_node_ids: Collection[str] = (),
) -> None:
    """Make `node_id`'s copy the shard's only one. Acknowledged rows that it lacks are lost.

    Every other replica sets its data aside once this one has taken over, and the shard grows back from this one.
    """
    key = get_epoch_key(shard_id)
    entry = await coordinator.read_entry(key)
    record = decode_record(entry.value, EpochRecord) if entry else EpochRecord(shard_id)
    sources = list(list_sources(record))
    if entry is None or node_id not in sources:
        raise DraftmarkError(
            ErrorCode.INVALID_REQUEST, f"node {node_id!r} is not among shard {shard_id}'s voters {sources}"
        )
    forced = replace(
        record,
        epoch=record.epoch + 1,
        primary=node_id,
        members=(node_id,),
        version=record.version + 1,
        generation=record.epoch + 1,
        former_members=tuple(each for each in sources if each != node_id and each not in empty_node_ids),
    )
    while expected_record in (None, record) and await coordinator.read_entry(key) == entry:
        # Comparing the tick ensures that no later one is closed on the copies that are being discarded.
        tick_entry = await coordinator.read_entry(TICK_KEY)
        forced = replace(forced, recovered_tick=decode_record(tick_entry.value, int) + 1 if tick_entry else 0)
        expected = {key: entry.revision, TICK_KEY: tick_entry.revision if tick_entry else 0}
        if await coordinator.commit_transaction(expected, {key: encode_record(forced)}) is not None:
            return
    raise DraftmarkError(ErrorCode.UNAVAILABLE, f"shard {shard_id} changed meanwhile; check whether it recovered")


def is_override_source(record: EpochRecord, node_id: str) -> bool:
    """Return whether `record` is an override that keeps `node_id`'s copy and has not yet led to an election."""
    return record.epoch == record.generation and record.members == (node_id,)
