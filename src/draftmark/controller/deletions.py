"""The records of DELETE and TRUNCATE statements in the coordinator, and their delivery to the shards."""

import asyncio
import logging
from collections.abc import Collection, Mapping

import zstandard

from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.tasks import gather_or_cancel
from draftmark.coordinator.base import Coordinator, VersionedValue, delete_keys
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.table_records import DELETIONS_PREFIX, get_deletion_key
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.messages import WRITE, WriteRequest
from draftmark.replication.client import ShardClient
from draftmark.replication.survey import survey_nodes
from draftmark.storage.commands import AddTombstone, Applied, decode_entry, decode_results, encode_entry

logger = logging.getLogger(__name__)

MAX_DELETION_RECORD_COUNT = 100  # In progress, per table. So every earlier deletion has reached all shards.
PRUNE_INTERVAL_S = 60.0
MAX_DELETION_RECORD_BYTES = 256 << 10
MAX_ARCHIVE_BYTES = 8 << 20  # Per table, before compression. Afterwards it has at most MAX_DELETION_RECORD_BYTES.
_ARCHIVE_SUFFIX = "/archive"  # Of the key with a table's earlier records, as one compressed log entry.
_WRITE_TIMEOUT_S = 10.0


async def read_deletion_record(coordinator: Coordinator, table_id: str, number: int) -> VersionedValue | None:
    """`number` is among the last MAX_DELETION_RECORD_COUNT, for which format version 1 had a ring of keys."""
    entry = await coordinator.read_entry(get_deletion_key(table_id, number))
    return entry or await coordinator.read_entry(get_deletion_key(table_id, number % MAX_DELETION_RECORD_COUNT))


async def read_tombstones(coordinator: Coordinator) -> list[AddTombstone]:
    """Return the recorded and archived tombstones of all tables, by ascending number."""
    records = await asyncio.to_thread(_decode_records, await coordinator.read_prefix(DELETIONS_PREFIX))
    return sorted((each for tombstones in records.values() for each in tombstones), key=lambda each: each.number)


def _decode_records(entries: Mapping[str, VersionedValue]) -> dict[str, list[AddTombstone]]:
    return {
        key: [
            command
            for command in decode_entry(zstandard.decompress(value) if key.endswith(_ARCHIVE_SUFFIX) else value)
            if isinstance(command, AddTombstone)
        ]
        for key, (value, _) in entries.items()
    }


def _encode_archive(tombstones: list[AddTombstone]) -> bytes:
    """Omit the first of `tombstones` until the others fit."""
    while True:
        archive = zstandard.compress(entry := encode_entry([*tombstones]))
        if not tombstones or (len(entry) <= MAX_ARCHIVE_BYTES and len(archive) <= MAX_DELETION_RECORD_BYTES):
            return archive
        tombstones = tombstones[len(tombstones) // 8 + 1 :]


async def archive_records(coordinator: Coordinator, table_id: str, through_number: int) -> None:
    archive_key = DELETIONS_PREFIX + table_id + _ARCHIVE_SUFFIX
    entries = await coordinator.read_prefix(f"{DELETIONS_PREFIX}{table_id}/")
    records = await asyncio.to_thread(_decode_records, entries)
    by_number = {each.number: each for each in records.pop(archive_key, [])}
    archived = {key: each for key, (each,) in records.items() if each.number <= through_number}
    if archived:
        by_number |= {each.number: each for each in archived.values()}
        archive = await asyncio.to_thread(_encode_archive, [by_number[number] for number in sorted(by_number)])
        expected = {archive_key: entries[archive_key].revision if archive_key in entries else 0}
        if await coordinator.commit_transaction(expected, {archive_key: archive}) is None:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"key {archive_key!r} changed")
        await delete_keys(coordinator, list(archived))


async def prune_deletion_records(context: ProcessContext) -> None:
    """Archive the records that every replica has. `recover-shard` from a copy that lacks one must deliver it."""
    topology, pruned_numbers = context.topology, dict[str, int]()
    while True:
        numbers = {
            schema.table_id: number
            for schema in topology.tables.values()
            if (number := schema.deletion_count - MAX_DELETION_RECORD_COUNT) > pruned_numbers.get(schema.table_id, 0)
        }
        await asyncio.sleep(PRUNE_INTERVAL_S)
        shard_ids = set(topology.shards) if numbers else set()
        while shard_ids:
            shard_ids.intersection_update((await survey_nodes(context)).list_under_replicated_shards(topology))
            await asyncio.sleep(PRUNE_INTERVAL_S if shard_ids else 0)
        try:
            for table_id, number in numbers.items():
                await archive_records(context.coordinator, table_id, number)
                pruned_numbers[table_id] = number
        except DraftmarkError as error:
            logger.warning("pruning the deletion records will be retried: %s", error)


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
        entry = await read_deletion_record(coordinator, schema.table_id, number)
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
