"""Records at an upgrade the keys that the overrides of earlier versions may have lost; see lost_keys.py.

Version 0.3.0 kept each key on one shard. Version 0.4.0 copied those keys, but did not record whether an override came
first. So every earlier override counts for the tables that had keys before 0.4.0.
"""

from collections.abc import Mapping
from itertools import chain

from draftmark.catalog.schema import TableSchema
from draftmark.coordinator.base import INCARNATION_KEY, Coordinator, VersionedValue
from draftmark.coordinator.incarnations import needs_upgrade, parse_format_version, parse_incarnation
from draftmark.coordinator.records import (
    EPOCHS_PREFIX,
    TABLES_PREFIX,
    TICK_KEY,
    TOPOLOGY_PREFIX,
    EpochRecord,
    decode_record,
    encode_record,
)
from draftmark.coordinator.table_records import ROUTING_PREFIX, get_retired_key
from draftmark.replication.lost_keys import KEY_MIGRATION_TICK_KEY, LOST_KEYS_KEY, MIN_KEY_COPY_COUNT, LostKeys


async def record_earlier_overrides(coordinator: Coordinator, incarnation: VersionedValue) -> None:
    """Call it before `commit_upgrade`. Do nothing if INCARNATION_KEY has another revision than `incarnation`."""
    entries = {**await coordinator.read_prefix(TOPOLOGY_PREFIX), INCARNATION_KEY: incarnation}
    for key in (TICK_KEY, *chain.from_iterable(map(_list_map_keys, _list_tables(entries)))):
        entries |= {key: entry} if (entry := await coordinator.read_entry(key)) else {}
    if writes := plan_earlier_overrides(entries):
        await coordinator.commit_transaction({INCARNATION_KEY: incarnation.revision}, writes)


def plan_earlier_overrides(entries: Mapping[str, VersionedValue]) -> dict[str, bytes]:
    """Return the writes for a coordinator with `entries`."""
    if not needs_upgrade(entries[INCARNATION_KEY].value):
        return {}
    tick = 1 + (decode_record(entries[TICK_KEY].value, int) if TICK_KEY in entries else 0)
    epochs = [decode_record(each.value, EpochRecord) for key, each in entries.items() if key.startswith(EPOCHS_PREFIX)]
    overrides = {each.shard_id: each.recovered_tick or tick for each in epochs if each.generation}
    writes, records = {}, []
    for schema in _list_tables(entries):
        if has_old_keys := _may_have_keys_of_format_1(entries, schema):
            writes[KEY_MIGRATION_TICK_KEY] = encode_record(tick)
        if overrides and (has_old_keys or (schema.origin and len(overrides) >= MIN_KEY_COPY_COUNT)):
            records.append(LostKeys(schema.table_id, tuple(sorted(overrides)), max(overrides.values())))
    return writes | ({LOST_KEYS_KEY: encode_record(records)} if records else {})


def _list_tables(entries: Mapping[str, VersionedValue]) -> list[TableSchema]:
    tables = (decode_record(each.value, TableSchema) for key, each in entries.items() if key.startswith(TABLES_PREFIX))
    return [each for each in tables if not each.has_complete_keys]


def _list_map_keys(schema: TableSchema) -> tuple[str, str]:
    return f"{ROUTING_PREFIX}{schema.table_id}/0", get_retired_key(schema.table_id)


def _may_have_keys_of_format_1(entries: Mapping[str, VersionedValue], schema: TableSchema) -> bool:
    """The first routing map precedes a table's keys. Only its retirement and a rebuild change its revision."""
    incarnation, (first_map, retired_maps) = entries[INCARNATION_KEY], map(entries.get, _list_map_keys(schema))
    if first_map is None:
        return retired_maps is not None
    if parse_format_version(incarnation.value) == 1 or parse_incarnation(incarnation.value)[1]:
        return True
    return first_map.revision <= incarnation.revision
