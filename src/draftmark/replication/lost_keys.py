"""The home shards of which overrides may have lost idempotency keys together with every copy.

Such a shard cannot tell a new batch from a retry, so it refuses both until the operator accepts duplicates. This
concerns only the keys that no piece carries: restored ones, and those of version 0.3.0; see ingest/key_copies.py.
"""

from collections.abc import Iterable

import msgspec

from draftmark.catalog.schema import TableSchema
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import TOPOLOGY_PREFIX, UNCOPIED_KEYS_KEY, decode_record, encode_record
from draftmark.coordinator.topology import Topology
from draftmark.replication.override import list_lost_ticks

MIN_KEY_COPY_COUNT = 5  # The home included.
LOST_KEYS_KEY = TOPOLOGY_PREFIX + "lost_keys"
KEY_MIGRATION_TICK_KEY = TOPOLOGY_PREFIX + "key_migration_tick"  # node/key_migration.py ended no later.


class LostKeys(msgspec.Struct, frozen=True):
    table_id: str
    shard_ids: tuple[int, ...]
    tick: int  # The batches of the keys were stored before it.


def list_lost_keys(topology: Topology) -> list[LostKeys]:
    entry = topology.get_entry(LOST_KEYS_KEY)
    return decode_record(entry.value, list[LostKeys]) if entry else []


def list_shards_with_lost_keys(topology: Topology, schema: TableSchema) -> set[int]:
    records = (each for each in list_lost_keys(topology) if each.table_id == schema.table_id)
    return {shard_id for each in records if each.tick > schema.truncated_tick for shard_id in each.shard_ids}


async def record_lost_keys(topology: Topology, records: Iterable[LostKeys]) -> None:
    records = list(records)
    while new_records := [each for each in records if each not in list_lost_keys(topology)]:
        value = encode_record([*list_lost_keys(topology), *new_records])
        await topology.commit_transaction({LOST_KEYS_KEY: topology.get_revision(LOST_KEYS_KEY)}, {LOST_KEYS_KEY: value})


async def accept_duplicates(topology: Topology) -> list[str]:
    """Return the names of the tables that refused batches until now."""
    while True:
        await topology.refresh()
        names = sorted(name for name, each in topology.tables.items() if list_shards_with_lost_keys(topology, each))
        expected = {LOST_KEYS_KEY: topology.get_revision(LOST_KEYS_KEY)}
        if await topology.commit_transaction(expected, {LOST_KEYS_KEY: encode_record([])}) is not None:
            return names


async def find_lost_keys(context: ProcessContext, shard_id: int, tick: int) -> list[LostKeys]:
    """Return what the override of `shard_id` at `tick` has lost. Call it once its `LostTicks` are recorded."""
    topology = context.topology
    migration = await context.coordinator.read_entry(UNCOPIED_KEYS_KEY)
    await topology.refresh()
    is_uncopied = migration and decode_record(migration.value, int) <= shard_id
    tables = topology.tables.values()
    records = [
        LostKeys(each.table_id, (shard_id,), tick) for each in tables if is_uncopied and not each.has_complete_keys
    ]
    end = topology.get_entry(KEY_MIGRATION_TICK_KEY)
    migration_tick = tick if migration else decode_record(end.value, int) if end else 0
    shard_count, lost_ticks = len(topology.shards), list_lost_ticks(topology)
    for schema in tables:
        # A restore stores its keys before its rows, so a shard that has missed the keys for it has no rows either.
        restore_tick = schema.origin.finished_tick if schema.origin and shard_count > MIN_KEY_COPY_COUNT else 0
        copy_tick = max(restore_tick, 0 if schema.has_complete_keys else migration_tick)
        losses = [each for each in lost_ticks if not each.table_id and each.after_tick < copy_tick]
        losses = [each for each in losses if migration or copy_tick <= each.through_tick]
        shard_ids = tuple(sorted({each.shard_id for each in losses}))
        if shard_id in shard_ids and len(shard_ids) >= min(MIN_KEY_COPY_COUNT, shard_count):
            records.append(LostKeys(schema.table_id, shard_ids, tick))
    return records
