"""The records that gateways keep per table, under keys of the form PREFIX + "TABLE_ID/NAME"."""

import time
from collections.abc import Collection

from draftmark.catalog.schema import TableSchema
from draftmark.coordinator.base import Coordinator, delete_keys
from draftmark.coordinator.records import decode_record, encode_record, get_table_key

ROUTING_PREFIX = "routing/"
WIDENINGS_PREFIX = "audit_widenings/"  # The name is a query class; the value is a factor above 1.
_UNUSED_WIDENINGS_PREFIX = "widenings/"  # Of releases up to 0.5.0, whose auditor also counted covered cells as misses.
DELETIONS_PREFIX = "deletions/"  # See controller/deletions.py.
INSERT_ATTEMPTS_PREFIX = "insert_attempts/"  # See gateway/insert_attempts.py.
STREAMS_PREFIX = "streams/"  # See gateway/stream_positions.py.
SQL_VIEWS_PREFIX = "sql_views/"  # Unlike the others, it has a ViewDefinition by name.
# A tombstone: the time of the drop in seconds since the Unix epoch, by table id. Nothing is deleted without one.
DROPPED_TABLES_PREFIX = "dropped_tables/"


def get_deletion_key(table_id: str, number: int) -> str:
    """Its value is a log entry with one AddTombstone command."""
    return f"{DELETIONS_PREFIX}{table_id}/{number}"


def get_retired_key(table_id: str) -> str:
    return f"{ROUTING_PREFIX}{table_id}/retired"


def plan_table_drop(schema: TableSchema) -> dict[str, bytes | None]:
    return {get_table_key(schema.name): None, DROPPED_TABLES_PREFIX + schema.table_id: encode_record(int(time.time()))}


async def read_drop_times(coordinator: Coordinator) -> dict[str, int]:
    entries = await coordinator.read_prefix(DROPPED_TABLES_PREFIX)
    return {key.removeprefix(DROPPED_TABLES_PREFIX): decode_record(entry.value, int) for key, entry in entries.items()}


async def delete_table_records(coordinator: Coordinator, table_ids: Collection[str]) -> None:
    prefixes = (ROUTING_PREFIX, WIDENINGS_PREFIX, DELETIONS_PREFIX, STREAMS_PREFIX, INSERT_ATTEMPTS_PREFIX)
    keys = [key for prefix in (*prefixes, _UNUSED_WIDENINGS_PREFIX) for key in await coordinator.list_keys(prefix)]
    await delete_keys(coordinator, [key for key in keys if key.split("/")[1] in table_ids])
