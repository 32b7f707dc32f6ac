"""Before a write to a table with a primary key, tells its shards which rows a client may know to be gone.

Otherwise a new row could lose to a greater version that has expired, or that a DELETE is about to remove.
"""

from msgspec.structs import replace

from draftmark.catalog.schema import PrimaryKey, TableSchema
from draftmark.controller.deletions import deliver_tombstones
from draftmark.coordinator.context import ProcessContext
from draftmark.gateway.view_cache import ViewCache
from draftmark.replication.client import ShardClient

_VIEW_TIMEOUT_S = 5.0


class KeyedWritePreparer:
    def __init__(self, context: ProcessContext, shard_client: ShardClient, view_cache: ViewCache) -> None:
        self._context = context
        self._shard_client = shard_client
        self._view_cache = view_cache
        self._delivered_counts: dict[str, int] = {}  # By table id, while deletions are pending.

    async def prepare_key(self, schema: TableSchema, key: PrimaryKey) -> PrimaryKey:
        """Return `key` as a write must carry it. `schema` is the current one."""
        view, table_id = self._view_cache.latest_view, schema.table_id
        if key.version_column and (schema.retention_us or view.get_retained_tick(schema)):
            view = await self._view_cache.acquire_view(0, _VIEW_TIMEOUT_S)
        applied_count = view.get_deletions(schema).count
        if schema.deletion_count <= applied_count:
            self._delivered_counts.pop(table_id, None)
        elif key.version_column and schema.deletion_count > self._delivered_counts.get(table_id, 0):
            shard_ids = list(self._context.topology.shards)
            await deliver_tombstones(self._context.coordinator, self._shard_client, schema, applied_count, shard_ids)
            self._delivered_counts[table_id] = schema.deletion_count
        return replace(key, applied_deletion_count=applied_count, retained_tick=view.get_retained_tick(schema))
