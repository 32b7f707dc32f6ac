"""After a rebuild that may have lost changes to a table, takes from the shards what its definition must not reuse."""

import asyncio
import logging
import uuid
from contextlib import closing

from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.tasks import gather_or_cancel
from draftmark.controller.deletions import MAX_DELETION_RECORD_COUNT, get_deletion_key
from draftmark.controller.election import Term
from draftmark.controller.view import LOST_VIEW_KEY, TableView, ViewManifest, ViewRecord, decode_manifest, decode_view
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import CATALOG_VERSION_KEY, encode_record, get_table_key
from draftmark.coordinator.table_records import plan_table_drop
from draftmark.errors import DraftmarkError
from draftmark.ingest.messages import READ_TABLE_STATE, TableStateRequest
from draftmark.ingest.routing_history import plan_home_recovery
from draftmark.replication.client import ShardClient
from draftmark.sql.aggregation import And
from draftmark.storage.commands import AddTombstone, encode_entry
from draftmark.storage.model_transfer import FileDownload

logger = logging.getLogger(__name__)

_CALL_TIMEOUT_S = 10.0
_RETRY_DELAY_S = 0.25


async def reconcile_tables(context: ProcessContext, term: Term) -> None:
    """Return once no table has `may_be_outdated`. This needs every shard."""
    with closing(ShardClient(context)) as shard_client:
        while schema := next((each for each in context.topology.tables.values() if each.may_be_outdated), None):
            try:
                await _reconcile_table(context, term, shard_client, schema)
                await context.topology.refresh()
            except DraftmarkError as error:
                logger.warning("comparing table %s with the shards will be retried: %s", schema.name, error)
                await asyncio.sleep(_RETRY_DELAY_S)


async def _read_lost_manifest(context: ProcessContext) -> ViewManifest:
    """Call this once every shard has answered. Without that manifest, its rows are only labelled as overdue."""
    if entry := await context.coordinator.read_entry(LOST_VIEW_KEY):
        try:
            record = decode_view(entry.value, ViewRecord)
            return decode_manifest(await FileDownload(context, record.manifest).fetch_content())
        except DraftmarkError as error:
            logger.warning("the last manifest before the rebuild is unavailable: %s", error)
    return ViewManifest()


async def _reconcile_table(context: ProcessContext, term: Term, shard_client: ShardClient, schema: TableSchema) -> None:
    """A lost deletion, drop or expiry takes effect again. A lost column stays lost, but keeps its index."""
    key = get_table_key(schema.name)
    expected = {key: context.topology.get_revision(key)}
    shard_ids = list(context.topology.shards)
    states = await gather_or_cancel(
        shard_client.call_primary(shard_id, READ_TABLE_STATE, TableStateRequest(shard_id, schema), _CALL_TIMEOUT_S)
        for shard_id in shard_ids
    )
    tombstones = {each.number: each for state in states for each in state.later_tombstones}
    newest = tombstones[max(tombstones)].schema if tombstones else schema
    lost_columns = max([newest.columns, *(state.columns for state in states)], key=len)[len(schema.columns) :]
    truncation_number, truncated_tick = max(
        [(newest.truncation_number, newest.truncated_tick), *(state.truncation for state in states)]
    )
    retained_tick = (await _read_lost_manifest(context)).tables.get(schema.table_id, TableView()).retained_tick
    reconciled = replace(
        schema,
        columns=(*schema.columns, *(replace(column, is_dropped=True, expression=None) for column in lost_columns)),
        deletion_count=max([newest.deletion_count, *(state.purged_count for state in states)]),
        truncated_tick=truncated_tick,
        truncation_number=truncation_number,
        may_be_outdated=False,
        dropped_tick=max([schema.dropped_tick, retained_tick, *(state.dropped_tick for state in states)]),
    )
    for number in range(schema.deletion_count + 1, reconciled.deletion_count + 1)[-MAX_DELETION_RECORD_COUNT:]:
        # If no shard has the tombstone, all have purged its rows.
        tombstone = tombstones.get(number) or AddTombstone(replace(reconciled, deletion_count=number), 0, 0, And())
        await term.commit_transaction(expected, {get_deletion_key(schema.table_id, number): encode_entry([tombstone])})
    keyed_ids = [shard_id for shard_id, state in zip(shard_ids, states, strict=True) if state.has_keys]
    updates = await plan_home_recovery(term.coordinator, schema.table_id, keyed_ids) if schema.primary_key else {}
    updates[key] = encode_record(reconciled)
    writes = plan_table_drop(schema) if any(state.is_dropped for state in states) else updates
    await term.commit_transaction(expected, {**writes, CATALOG_VERSION_KEY: uuid.uuid4().bytes})
