"""The records that gateways keep per table, under keys of the form PREFIX + "TABLE_ID/NAME"."""

from draftmark.coordinator.base import MAX_TRANSACTION_KEY_COUNT
from draftmark.coordinator.context import ProcessContext

ROUTING_PREFIX = "routing/"
WIDENINGS_PREFIX = "widenings/"  # The name is a query class; the value is a factor above 1.
DELETIONS_PREFIX = "deletions/"  # See controller/deletions.py.
STREAMS_PREFIX = "streams/"  # See gateway/stream_positions.py.


async def delete_orphaned_records(context: ProcessContext) -> None:
    """Delete the records of dropped tables, including those that a gateway wrote after the drop."""
    prefixes = (ROUTING_PREFIX, WIDENINGS_PREFIX, DELETIONS_PREFIX, STREAMS_PREFIX)
    keys = [key for prefix in prefixes for key in await context.coordinator.list_keys(prefix)]
    await context.topology.refresh()  # A table is created before its records, so absent means dropped.
    table_ids = {schema.table_id for schema in context.topology.tables.values()}
    keys = [key for key in keys if key.split("/")[1] not in table_ids]
    for start in range(0, len(keys), MAX_TRANSACTION_KEY_COUNT):
        await context.coordinator.commit_transaction({}, dict.fromkeys(keys[start : start + MAX_TRANSACTION_KEY_COUNT]))
