"""Finds the pieces of a batch that an override has lost, so that a retry stores exactly those.

A finished record has no routing, and may be lost itself. But each shard keeps the id of the batch's last piece under
its key, and that id has a checksum of the batch's rows and routing. A retry searches for the routing that matches.

A recovered copy is a prefix of its shard's log, and one command releases all pieces of a batch on a shard, after they
are stored. So a shard either has released them, and lacks none, or still has a record of each piece that it has stored.
"""

import hashlib
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec
import numpy as np

from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.tasks import gather_or_cancel
from draftmark.coordinator.base import Coordinator
from draftmark.coordinator.table_records import get_deletion_key
from draftmark.ingest.chunk_sizes import list_chunks
from draftmark.ingest.messages import READ_TABLE_STATE, TableStateRequest
from draftmark.ingest.splitting import Chunk
from draftmark.replication.client import ShardClient
from draftmark.replication.override import LostTicks
from draftmark.storage.commands import BATCH_ID_BYTES, AddTombstone, Routing, StoredKey, decode_entry
from draftmark.storage.shard_state import BATCH_RETENTION_US, HOUR_US, LOST_KEYS_ID

_NONCE_BYTES = 6
_STATE_TIMEOUT_S = 10.0
_MAX_KEY_AGE_US = BATCH_RETENTION_US - HOUR_US  # No shard has forgotten a younger key.


class BatchIdentity(NamedTuple):
    table_id: str
    idempotency_key: str
    digest: bytes
    row_count: int

    def assign_batch_id(self, routing: Routing, nonce: bytes = b"") -> Routing:
        """Return `routing` with an id of `nonce`, by default the start of its random id, and a checksum."""
        nonce = nonce or routing.batch_id[:_NONCE_BYTES]
        starts = [chunk.start for chunk in list_chunks(routing, self.row_count)]
        target = routing.map_version if routing.shard_id is None else -1 - routing.shard_id
        key = self.idempotency_key.encode(errors="surrogatepass")
        content = msgspec.msgpack.encode([nonce, self.table_id, key, self.digest, starts, target])
        checksum = hashlib.blake2b(content, digest_size=BATCH_ID_BYTES - _NONCE_BYTES).digest()
        return msgspec.structs.replace(routing, batch_id=nonce + checksum)

    def find_routing(
        self, proposal: Routing, map_versions: Iterable[int], stored_keys: Mapping[int, StoredKey]
    ) -> Routing | None:
        """Return the routing of the pieces in `stored_keys`, if they have these rows in the chunks of `proposal`."""
        shard_id, piece_id = next((key, each.piece_id) for key, each in stored_keys.items())
        if proposal.shard_id is None:
            candidates = [msgspec.structs.replace(proposal, map_version=version) for version in map_versions]
        else:
            candidates = [msgspec.structs.replace(proposal, shard_id=shard_id)]
        routings = (self.assign_batch_id(each, piece_id[:_NONCE_BYTES]) for each in candidates)
        return next((each for each in routings if has_only_pieces_of(each, self.row_count, stored_keys)), None)


def has_only_pieces_of(routing: Routing, row_count: int, stored_keys: Mapping[int, StoredKey]) -> bool:
    """A key that a restore or an upgrade has copied has no such id."""
    indices = range(len(list_chunks(routing, row_count)))
    piece_ids = {routing.batch_id + index.to_bytes(4, "little") for index in indices}
    return all(each.piece_id in piece_ids for each in stored_keys.values())


def find_refusal_cause(
    schema: TableSchema, first_tick: int, issued_tick: int, is_key_permanent: bool, lost_ticks: Iterable[LostTicks]
) -> str | None:
    """Return why the shards' keys may not tell which rows of a batch from `first_tick` on are to be stored again."""
    if first_tick <= schema.truncated_tick:
        return None
    if schema.origin and first_tick <= schema.origin.finished_tick:
        return "it was restored from a backup"
    if schema.retention_us and first_tick <= issued_tick - schema.retention_us:
        return "its rows are past their retention"
    if not is_key_permanent and first_tick <= issued_tick - _MAX_KEY_AGE_US:
        return "it is over 24 hours old"
    if any(each.table_id in (schema.table_id, LOST_KEYS_ID) and first_tick <= each.through_tick for each in lost_ticks):
        return "a recovery has also lost a damaged file"
    return None


async def has_later_deletion(coordinator: Coordinator, schema: TableSchema, first_tick: int) -> bool:
    """Return whether a DELETE may have covered rows from `first_tick` on. A retry would bring those back."""
    if schema.deletion_count == schema.truncation_number:
        return False
    entry = await coordinator.read_entry(get_deletion_key(schema.table_id, schema.deletion_count))
    tombstones = decode_entry(entry.value) if entry else []
    return not any(isinstance(each, AddTombstone) and each.through_tick < first_tick for each in tombstones)


async def has_later_write(
    shard_client: ShardClient, schema: TableSchema, first_tick: int, lost_ticks: Iterable[LostTicks]
) -> bool:
    """Return whether a shard has got new rows since it lost those from `first_tick` on. A retry would replace them."""

    async def is_written(lost: LostTicks) -> bool:
        request = TableStateRequest(lost.shard_id, schema)
        state = await shard_client.call_primary(lost.shard_id, READ_TABLE_STATE, request, _STATE_TIMEOUT_S)
        return state.written_tick > lost.through_tick

    losses = [each for each in lost_ticks if not each.table_id and each.through_tick >= first_tick]
    return any(await gather_or_cancel(map(is_written, losses)))


def omit_shards(chunks: list[Chunk], shard_ids: list[int]) -> list[Chunk]:
    """Return `chunks` without their pieces for `shard_ids`."""
    remaining = []
    for chunk in chunks:
        route = chunk.route_rows()
        if (is_kept := ~np.isin(route, shard_ids)).any():
            remaining.append(chunk.select_rows(chunk.piece_id, route, is_kept))
    return remaining
