"""The node's RPC handlers that append to a shard's log."""

from weakref import WeakKeyDictionary

from draftmark.catalog.replaced_rows import get_keyed_table_id, get_replaced_table_id
from draftmark.coordinator.context import ProcessContext
from draftmark.ingest.messages import (
    CLOSE_TICK,
    DROP_ROWS,
    READ_TABLE_STATE,
    WRITE,
    CloseTickRequest,
    CloseTickResponse,
    DropRowsRequest,
    DropRowsResponse,
    TableStateRequest,
    WriteRequest,
    WriteResponse,
)
from draftmark.ingest.write_order import WriteFence
from draftmark.node.replacements import ReplacementResolver
from draftmark.node.replica_host import ReplicaHost
from draftmark.replication.primary import Primary
from draftmark.storage.commands import CloseTick, DropRows, PurgeRows, decode_entry, encode_entry
from draftmark.storage.disk_space import has_bulk_data
from draftmark.storage.shard_store import TableState


def register_write_service(context: ProcessContext, host: ReplicaHost) -> None:
    resolver = ReplacementResolver(host)
    fences: WeakKeyDictionary[Primary, WriteFence] = WeakKeyDictionary()

    async def get_fence(shard_id: int) -> tuple[Primary, WriteFence]:
        while (primary := host.get_primary(shard_id)) is None or primary not in fences:
            await host.propose(shard_id, encode_entry([CloseTick(0)]))
            if primary is not None:
                fences.setdefault(primary, WriteFence())
        return primary, fences[primary]

    async def write_entry(request: WriteRequest) -> WriteResponse:
        # A malformed entry would stop every replica once it is committed.
        if has_rows := has_bulk_data(request.entry):
            host.require_row_space(request.shard_id)
        for command in () if has_rows else decode_entry(request.entry):
            if isinstance(command, PurgeRows):
                await resolver.prepare_purge(request.shard_id, command)
        fence, entry = None, request.entry
        if request.order:
            primary, fence = await get_fence(request.shard_id)
            if request.order.kept_entry_id:
                if (kept_entry := fence.take_entry(request.order.kept_entry_id)) is None:
                    return WriteResponse(b"", fence.read_time(), is_refused=True)
                entry, has_rows = kept_entry, has_bulk_data(kept_entry)
            if not await fence.admit_entry(request.order) or primary is not host.get_primary(request.shard_id):
                return WriteResponse(b"", fence.read_time(), True, fence.keep_entry(entry))
        # A reader of a follower's rows waits for a later tick, which applies them too.
        results = await host.propose(request.shard_id, entry, is_awaited=not has_rows)
        return WriteResponse(results, fence.read_time() if fence else None)

    async def close_tick(request: CloseTickRequest) -> CloseTickResponse:
        await host.propose(request.shard_id, encode_entry([CloseTick(request.tick)]))
        late_ids = set(map(get_keyed_table_id, request.uncounted_ticks))
        late_ids.update(host.get_store(request.shard_id).list_unresolved_tables(request.after_tick))  # Or dropped.
        await resolver.resolve_ticks(request.shard_id, request.tick, request.lookup_timeout_s, late_ids)
        await host.get_store(request.shard_id).prefetch_row_counts(request.after_tick, request.tick)
        store = host.get_store(request.shard_id)
        # The replica may have been rebuilt since the proposal returned.
        await store.wait_closed(request.tick, timeout_s=0)
        row_counts = store.count_rows(request.after_tick, request.tick, request.uncounted_ticks)
        unresolved_ids = map(get_replaced_table_id, store.list_unresolved_tables(request.tick))
        return CloseTickResponse({**row_counts, **dict.fromkeys(unresolved_ids)})

    async def drop_rows(request: DropRowsRequest) -> DropRowsResponse:
        await host.propose(request.shard_id, encode_entry([DropRows(request.table_id, request.through_tick)]))
        return DropRowsResponse()

    async def read_table_state(request: TableStateRequest) -> TableState:
        await host.propose(request.shard_id, encode_entry([CloseTick(0)]))  # Applies every earlier entry.
        return host.get_store(request.shard_id).get_table_state(request.schema)

    context.rpc_server.register(READ_TABLE_STATE, read_table_state)
    context.rpc_server.register(WRITE, write_entry)
    context.rpc_server.register(CLOSE_TICK, close_tick)
    context.rpc_server.register(DROP_ROWS, drop_rows)
