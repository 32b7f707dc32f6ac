"""Carries unfinished batches through a backup, so that a retry stores only the rows that the backup lacks."""

import secrets
from collections import defaultdict
from contextlib import closing

from msgspec.structs import replace

from draftmark.backup.cluster_state import ClusterState
from draftmark.backup.index import TableBackup, UnfinishedBatch
from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.tasks import gather_bounded, gather_or_cancel
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.table_records import ROUTING_PREFIX
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.key_copies import distribute_records
from draftmark.ingest.messages import WRITE, WriteRequest
from draftmark.ingest.restored_pieces import FIRST_RESTORED_CHUNK_INDEX
from draftmark.ingest.routing_maps import RoutingMaps
from draftmark.node.backup_service import LIST_UNFINISHED, ListUnfinishedRequest
from draftmark.replication.client import ShardClient
from draftmark.replication.override import list_affecting_losses, list_lost_ticks
from draftmark.storage.batch_archive import pack_records
from draftmark.storage.commands import (
    BATCH_ID_BYTES,
    BATCH_KEY_BYTES,
    BatchOpened,
    OpenBatch,
    RestoredPieces,
    TooManyBatches,
    decode_results,
    encode_entry,
)
from draftmark.storage.shard_state import (
    ABANDONED_TICK,
    BATCH_RETENTION_US,
    FinishedRecord,
    OpenRecord,
    compute_owner_tag,
)

_CALL_TIMEOUT_S = 30.0


async def list_unfinished_batches(
    context: ProcessContext, shard_client: ShardClient, state: ClusterState
) -> tuple[list[UnfinishedBatch], dict[bytes, int]]:
    """Return those that a restored table can complete, and by batch id the tick of each other batch's last piece.

    Each batch is valid only if its record is still open afterwards.
    """
    schemas = {schema.table_id: schema for schema in state.schemas}
    responses = await gather_or_cancel(
        shard_client.call_replica(key, LIST_UNFINISHED, ListUnfinishedRequest(key, state.period), _CALL_TIMEOUT_S)
        for key in state.manifest.shard_ids
    )
    pieces: defaultdict[bytes, list[tuple[int, int, int]]] = defaultdict(list)
    for shard_id, response in zip(state.manifest.shard_ids, responses, strict=True):
        for piece_id, tick in response.piece_ticks.items():
            chunk_index = int.from_bytes(piece_id[BATCH_ID_BYTES:], "little")
            pieces[piece_id[:BATCH_ID_BYTES]].append((chunk_index, shard_id, tick))
    drops = {key: each.unpublished_drops for key, each in zip(state.manifest.shard_ids, responses, strict=True)}
    last_ticks = {batch_id: max(tick for *_, tick in each) for batch_id, each in pieces.items()}
    await context.topology.refresh()
    batches, routing_maps, lost_ticks = [], dict[str, bytes](), list_lost_ticks(context.topology)
    for batch_key, record in (item for response in responses for item in response.records.items()):
        schema, routing = schemas.get(record.table_id), record.routing
        if schema is None or not _is_completable(schema, record, pieces[routing.batch_id]):
            continue
        if routing.has_restored_rows(schema.truncated_tick) and list_affecting_losses(lost_ticks, schema, 0, 0):
            continue
        if (map_key := f"{ROUTING_PREFIX}{schema.table_id}/{routing.map_version}") not in routing_maps:
            routing_maps[map_key] = entry.value if (entry := await context.coordinator.read_entry(map_key)) else b""
        if routing_map := routing_maps[map_key]:
            stored_pieces = tuple(  # A retry stores again the pieces that expired before a view covered them.
                (index, shard_id, tick)
                for index, shard_id, tick in pieces[routing.batch_id]
                if not any(
                    key == schema.table_id and after < tick <= through for key, after, through in drops[shard_id]
                )
            )
            restored = RestoredPieces(routing.batch_id, routing_map, routing.shard_id, stored_pieces)
            routing = replace(routing, restored=routing.restored + (restored,) * bool(restored.pieces))
            batches.append(UnfinishedBatch(schema.table_id, batch_key, record.digest, routing, record.is_permanent))
            last_ticks.pop(routing.batch_id, None)
    return sorted(batches, key=lambda batch: batch.batch_key), last_ticks


def _is_completable(schema: TableSchema, record: OpenRecord, pieces: list[tuple[int, int, int]]) -> bool:
    """Return whether the record or a piece is newer than the last TRUNCATE, and the pieces are of its own chunks."""
    last_tick = max([record.opened_tick, *(tick for *_, tick in pieces)])
    has_own_chunks = all(chunk_index < FIRST_RESTORED_CHUNK_INDEX for chunk_index, *_ in pieces)
    return last_tick > schema.truncated_tick and has_own_chunks and not record.routing.original_chunk_row_count


async def reopen_batches(context: ProcessContext, table: TableBackup, target: TableSchema) -> None:
    """Create open records in `target` for the unfinished batches of `table`, and copy their keys."""
    shard_ids = tuple(sorted(context.topology.shards))
    maps = RoutingMaps(context.coordinator, target.table_id, is_fixed=target.primary_key is not None)
    map_version = await maps.select_version((shard_ids, ()))
    key_copies: dict[bytes, FinishedRecord] = {}

    def shift_ticks(restored: RestoredPieces) -> RestoredPieces:
        pieces = tuple((index, shard_id, tick - target.tick_offset) for index, shard_id, tick in restored.pieces)
        return replace(restored, pieces=pieces)

    async def reopen_batch(batch: UnfinishedBatch) -> None:
        key_hash = int.from_bytes(batch.batch_key, "little") ^ table.schema.key_mask ^ target.key_mask
        home_id = maps.find_home_shard(batch_key := key_hash.to_bytes(BATCH_KEY_BYTES, "little"))
        routing = replace(
            batch.routing,
            batch_id=secrets.token_bytes(BATCH_ID_BYTES),  # The shards may still have the source's pieces.
            map_version=map_version,
            shard_id=None if batch.routing.shard_id is None else home_id,
            restored=tuple(map(shift_ticks, batch.routing.restored)),
        )
        command = OpenBatch(
            batch_key, batch.digest, routing, batch.is_permanent, target.truncated_tick, target.table_id
        )
        request = WriteRequest(home_id, memoryview(encode_entry([command])))
        response = await shard_client.call_primary(home_id, WRITE, request, _CALL_TIMEOUT_S)
        if isinstance(result := decode_results(response.results)[0], TooManyBatches):
            raise DraftmarkError(ErrorCode.OVERLOADED, f"shard-{home_id} has too many unfinished batches")
        if isinstance(result, BatchOpened):
            expiry_age_us = compute_owner_tag(target.table_id) if batch.is_permanent else BATCH_RETENTION_US
            batch_id = result.routing.batch_id  # An earlier run may have opened the record.
            key_copies[batch_key] = FinishedRecord(batch_id, result.lease_tick, ABANDONED_TICK, expiry_age_us)

    with closing(ShardClient(context)) as shard_client:
        await gather_bounded(map(reopen_batch, table.unfinished_batches), 16)
        await distribute_records(shard_client, maps.home_shard_ids, pack_records(key_copies), is_keys_only=True)
