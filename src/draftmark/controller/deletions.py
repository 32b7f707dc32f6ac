"""The records of DELETE and TRUNCATE statements in the coordinator, and their delivery to the shards."""

from collections.abc import Collection

from draftmark.coordinator.base import Coordinator
from draftmark.coordinator.table_records import DELETIONS_PREFIX
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.messages import WRITE, WriteRequest
from draftmark.replication.client import ShardClient
from draftmark.schema import TableSchema
from draftmark.storage.commands import Applied, decode_results
from draftmark.tasks import gather_or_cancel

# A record outlives its statement, so that `recover-shard` cannot bring deleted rows back from an old replica.
MAX_DELETION_RECORD_COUNT = 100  # Per table.
MAX_DELETION_RECORD_BYTES = 256 << 10
_WRITE_TIMEOUT_S = 10.0


def get_deletion_key(table_id: str, number: int) -> str:
    """Its value is a log entry with one AddTombstone command."""
    return f"{DELETIONS_PREFIX}{table_id}/{number % MAX_DELETION_RECORD_COUNT}"


async def deliver_tombstones(
    coordinator: Coordinator,
    shard_client: ShardClient,
    schema: TableSchema,
    after_number: int,
    shard_ids: Collection[int],
) -> int:
    """Append the tombstones in (after_number, schema.deletion_count] to each log, and return their `tombstone_tick`."""
    tombstone_tick = 0
    for number in range(after_number + 1, schema.deletion_count + 1)[-MAX_DELETION_RECORD_COUNT:]:
        entry = await coordinator.read_entry(get_deletion_key(schema.table_id, number))
        if entry is None:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f'deletion {number} of table "{schema.name}" has no record')
        responses = await gather_or_cancel(
            shard_client.call_primary(
                shard_id, WRITE, WriteRequest(shard_id, memoryview(entry.value)), _WRITE_TIMEOUT_S
            )
            for shard_id in shard_ids
        )
        for response in responses:
            (result,) = decode_results(response.results)
            assert isinstance(result, Applied)
            tombstone_tick = max(tombstone_tick, result.open_tick)
    return tombstone_tick
