"""Decides when the models of a table with a primary key are fitted again without their replaced rows.

The models omit the rows that were replaced through `AppliedDeletions.tombstone_tick`. A *fold* is a row change that
raises this tick. Every deletion is one, so that no copy of a deleted row has to be subtracted afterwards.

A fold needs all copies through its tick, which may not fit on the disks. So the TRUNCATE of a table that has long been
without them is purged before it takes effect. The shards then skip those copies, and refuse every earlier read.
"""

import math
from collections.abc import Callable

from msgspec.structs import replace

from draftmark.catalog.replaced_rows import get_keyed_table_id, is_replaced_table
from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.tasks import gather_or_cancel
from draftmark.controller.deletions import deliver_tombstones
from draftmark.controller.recovery import count_rows
from draftmark.controller.retention import PURGE_HOLDS_PREFIX, PurgeHold
from draftmark.controller.row_changes import RowChange
from draftmark.controller.view import AppliedDeletions, RowRange, TableView
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import decode_record
from draftmark.ingest.messages import WRITE, WriteRequest
from draftmark.replication.client import ShardClient
from draftmark.storage.commands import PurgeRows, encode_entry

MAX_REPLACED_SHARE = 0.25  # Of the modeled rows. Folds then fit at most four rows again for each replaced one.
MIN_FOLD_INTERVAL_US = 60_000_000
MAX_UNCOUNTED_US = 5_000_000  # A TRUNCATE waits this long for the copies.
_PURGE_TIMEOUT_S = 10.0


def get_obsolete_tick(table: TableView) -> int:
    """Return the tick through which the replaced table has only copies of rows that the models of `table` omit."""
    return max(table.deletions.tombstone_tick, table.retained_tick)


class FoldPlanner:
    """Each tick records a keyed table's view and then that of its replaced table."""

    def __init__(self, context: ProcessContext, shard_client: ShardClient, expedite_tick: Callable[[], None]) -> None:
        self._context = context
        self._shard_client = shard_client
        self._expedite_tick = expedite_tick
        # All by the id of the keyed table.
        self._views: dict[str, TableView] = {}
        self._replaced_views: dict[str, TableView] = {}
        self._delivered: dict[str, AppliedDeletions] = {}
        self._requested_ticks: dict[str, int] = {}

    def record_view(self, schema: TableSchema, table: TableView) -> None:
        if schema.primary_key:
            self._views[schema.table_id] = table
        elif is_replaced_table(schema.table_id):
            self._replaced_views[get_keyed_table_id(schema.table_id)] = table

    def forget_table(self, table_id: str) -> None:
        for records in (self._views, self._replaced_views, self._delivered, self._requested_ticks):
            records.pop(table_id, None)

    def add_obsolete_tick(self, schema: TableSchema) -> TableSchema:
        """Give a replaced table the tick through which its rows expire, as `tombstone_tick`."""
        if not is_replaced_table(schema.table_id):
            return schema
        table = self._views.get(get_keyed_table_id(schema.table_id), TableView())
        return replace(schema, tombstone_tick=get_obsolete_tick(table))

    def request_fold(self, table_id: str, tick: int, covered_tick: int) -> bool:
        """Ask for models without the rows that were replaced through `tick`. Return whether the table has them."""
        if not any(each.table_id == table_id and each.primary_key for each in self._context.topology.tables.values()):
            return True
        if tick > self._requested_ticks.get(table_id, 0):
            self._requested_ticks[table_id] = tick
            self._expedite_tick()
        return tick <= covered_tick and not self._has_requested_rows(table_id)

    def _has_requested_rows(self, table_id: str) -> bool:
        if table_id not in self._views or table_id not in self._replaced_views:
            return False
        obsolete_tick, tick = get_obsolete_tick(self._views[table_id]), self._requested_ticks.get(table_id, 0)
        replaced = self._replaced_views[table_id]
        has_copies = any(
            obsolete_tick < each.rows.end.tick and each.rows.oldest_tick < tick for each in replaced.models
        )
        return obsolete_tick < tick and (has_copies or replaced.uncounted_start is not None)

    def is_fold_due(self, schema: TableSchema, table: TableView, tick: int) -> bool:
        if (replaced := self._replaced_views.get(schema.table_id)) is None:
            return False
        obsolete_tick = get_obsolete_tick(table)
        row_count = sum(model.rows.row_count for model in replaced.models if model.rows.start.tick >= obsolete_tick)
        is_old = tick - table.deletions.tombstone_tick >= MIN_FOLD_INTERVAL_US
        self._views[schema.table_id] = table
        return (
            (is_old and row_count > MAX_REPLACED_SHARE * table.row_count)
            or replaced.retained_tick > obsolete_tick  # Only after a manifest was rebuilt from incomplete records.
            or (self._has_requested_rows(schema.table_id) and self._requested_ticks[schema.table_id] <= tick)
        )

    async def prepare_fold(self, schema: TableSchema, table: TableView, tick: int) -> AppliedDeletions | None:
        """Return the deletions of a fold at `tick`, or None until a tick follows the delivery of new tombstones."""
        applied = table.deletions
        if schema.deletion_count <= applied.count:
            return replace(applied, tombstone_tick=tick)
        delivered = self._delivered.get(schema.table_id)
        is_stuck = schema.truncation_number > applied.count and await self._is_stuck(schema, tick)
        if delivered is None or delivered.count <= (schema.truncation_number - 1 if is_stuck else applied.count):
            coordinator, shard_ids = self._context.coordinator, list(self._context.topology.shards)
            tombstone_tick = await deliver_tombstones(coordinator, self._shard_client, schema, applied.count, shard_ids)
            delivered = self._delivered[schema.table_id] = AppliedDeletions(schema.deletion_count, tombstone_tick)
        if is_stuck:
            entry = memoryview(encode_entry([PurgeRows(schema.table_id, schema.truncation_number)]))
            await gather_or_cancel(
                self._shard_client.call_primary(key, WRITE, WriteRequest(key, entry), _PURGE_TIMEOUT_S)
                for key in self._context.topology.shards
            )
        if tick < delivered.tombstone_tick:
            self._expedite_tick()
            return None
        return AppliedDeletions(delivered.count, tick)

    async def _is_stuck(self, schema: TableSchema, tick: int) -> bool:
        """Return whether the replaced table has long been uncounted, and no backup from before that is running."""
        start = self._replaced_views.get(schema.table_id, TableView()).uncounted_start
        if start is None or tick - start.tick < MAX_UNCOUNTED_US:
            return False
        entries = await self._context.coordinator.read_prefix(PURGE_HOLDS_PREFIX)
        holds = (decode_record(entry.value, PurgeHold) for entry in entries.values())
        return not any(hold.tick <= start.tick and hold.expiry_tick > tick for hold in holds)


def list_divided_ranges(schema: TableSchema, table: TableView) -> list[RowRange]:
    """Return the rows of the models of a replaced table that have both obsolete and other rows."""
    if not is_replaced_table(schema.table_id) or (tick := schema.tombstone_tick) <= table.retained_tick:
        return []
    return [model.rows for model in table.models if model.rows.oldest_tick < tick < model.rows.end.tick]


async def plan_division(context: ProcessContext, schema: TableSchema, table: TableView) -> RowChange:
    """Return the change that drops the obsolete rows of those models. Until then, queries filter them out."""
    tick, divided = schema.tombstone_tick, list_divided_ranges(schema, table)
    ranges = [(schema.table_id, rows.split_ticks([tick])[-1].trim_start(tick)) for rows in divided]
    schemas = {schema.table_id: table.get_model_schema(schema)}
    row_counts = await count_rows(context, schemas, ranges, list(context.topology.shards))
    parts = [[replace(rows, row_count=count)] for (_, rows), count in zip(ranges, row_counts, strict=True)]
    return RowChange(table.deletions, None, list(zip(divided, parts, strict=True)), [], math.inf, tick)
