"""Copies idempotency keys to other shards than their homes, so that a retry is refused if an override loses a record.

A piece carries its own key. Restored rows do not, nor do those that version 0.3.0 or earlier stored.
"""

import numpy as np

from draftmark.concurrency.tasks import gather_bounded
from draftmark.ingest.messages import WRITE, WriteRequest
from draftmark.replication.client import ShardClient
from draftmark.replication.lost_keys import MIN_KEY_COPY_COUNT
from draftmark.storage.commands import ImportRecords, encode_entry

_WRITE_TIMEOUT_S = 30.0
_RECORDS_PER_ENTRY = 50_000
_MAX_COPIED_BYTES = 320 << 20


def list_copy_offsets(size_bytes: int, shard_count: int) -> list[int]:
    """Return the distances from the home, 0 first, of the shards that get records of `size_bytes`: all if they fit."""
    copy_count = min(shard_count, max(MIN_KEY_COPY_COUNT, _MAX_COPIED_BYTES // max(size_bytes, 1)))
    # Shards with adjacent ids tend to share nodes.
    return [index * shard_count // copy_count for index in range(copy_count)]


async def distribute_records(
    shard_client: ShardClient, home_shard_ids: tuple[int, ...], records: np.ndarray, is_keys_only: bool = False
) -> None:
    """Send each of `records` to its home shard, and its key to others."""
    shard_count = len(home_shard_ids)
    offsets = list_copy_offsets(records.nbytes, shard_count)

    async def send_share(index: int) -> None:
        distances = ((records["key"][:, 1] % shard_count).astype(np.int64) - index) % shard_count
        await send_records(shard_client, home_shard_ids[index], records[distances == 0], is_keys_only)
        await send_records(shard_client, home_shard_ids[index], records[np.isin(distances, offsets[1:])], True)

    await gather_bounded(map(send_share, range(shard_count)), 16)


async def send_records(
    shard_client: ShardClient,
    shard_id: int,
    records: np.ndarray,
    is_keys_only: bool,
    timeout_s: float = _WRITE_TIMEOUT_S,
) -> None:
    for start in range(0, len(records), _RECORDS_PER_ENTRY):
        entry = encode_entry([ImportRecords(records[start : start + _RECORDS_PER_ENTRY].tobytes(), is_keys_only)])
        await shard_client.call_primary(shard_id, WRITE, WriteRequest(shard_id, memoryview(entry)), timeout_s)
