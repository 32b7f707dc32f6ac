"""Deletes the rows that no view covers any more: expired and deleted rows, and the rows of dropped tables."""

import asyncio
import logging
from collections.abc import Callable, Iterable
from typing import NamedTuple

from draftmark.catalog.replaced_rows import get_keyed_table_id
from draftmark.concurrency.tasks import gather_or_cancel
from draftmark.controller.view import GRACE_PERIOD_S, ViewManifest
from draftmark.coordinator.base import delete_keys
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import decode_record
from draftmark.coordinator.table_records import DROPPED_TABLES_PREFIX, delete_table_records, read_drop_times
from draftmark.errors import DraftmarkError
from draftmark.ingest.messages import CLOSE_TICK, DROP_ROWS, WRITE, CloseTickRequest, DropRowsRequest, WriteRequest
from draftmark.replication.client import ShardClient
from draftmark.rpc import Method
from draftmark.rpc.method import RequestT, ResponseT
from draftmark.storage.commands import Command, PurgeRows, encode_entry

logger = logging.getLogger(__name__)

TOMBSTONE_LIFETIME_S = 7 * 86_400  # A paused gateway may still write rows or records of a dropped table.
PURGE_HOLDS_PREFIX = "purge_holds/"  # The PurgeHold of each running backup.
_CALL_TIMEOUT_S = 10.0


class PurgeHold(NamedTuple):
    """Until `expiry_tick`, keeps on disk the rows whose deletion is published after `tick`."""

    tick: int
    expiry_tick: int


class RowReclaimer:
    def __init__(self, context: ProcessContext, shard_client: ShardClient) -> None:
        self._context = context
        self._shard_client = shard_client
        self._deleted_ticks: dict[str, int] = {}
        self._purges: dict[str, tuple[int, dict[int, int]]] = {}  # By table id: the deletion count, shard generations.
        self._held_view: tuple[int, ViewManifest] | None = None  # The oldest one whose deletions await a PurgeHold.

    async def run(self, get_published: Callable[[], tuple[int, ViewManifest]]) -> None:
        """Act on each view only after a grace period, so that queries on the views before it can finish."""
        while True:
            tick, manifest = get_published()
            await asyncio.sleep(GRACE_PERIOD_S)
            try:
                await self._delete_expired_rows(manifest)
                if purgeable := await self._select_purgeable_view(tick, manifest):
                    await self._purge_deleted_rows(purgeable)
                await self._delete_dropped_tables(tick, manifest)
            except DraftmarkError as error:
                logger.warning("deleting rows will be retried: %s", error)

    async def _delete_expired_rows(self, manifest: ViewManifest) -> None:
        for table_id, table in manifest.tables.items():
            # Scans need the copies of replaced rows for as long as those rows, although the models may not.
            tick = min(table.retained_tick, manifest.tables.get(get_keyed_table_id(table_id), table).retained_tick)
            if tick > self._deleted_ticks.get(table_id, 0):
                shard_ids = [
                    shard.shard_id for shard in self._context.topology.shards.values() if shard.created_tick < tick
                ]
                if await self._drop_rows(shard_ids, table_id, tick):
                    self._deleted_ticks[table_id] = tick

    async def _select_purgeable_view(self, tick: int, manifest: ViewManifest) -> ViewManifest | None:
        """A held view waits only for earlier holds, so a series of overlapping backups cannot postpone it forever."""
        entries = await self._context.coordinator.read_prefix(PURGE_HOLDS_PREFIX)
        holds = {key: decode_record(entry.value, PurgeHold) for key, entry in entries.items()}
        await delete_keys(self._context.coordinator, [key for key, hold in holds.items() if hold.expiry_tick <= tick])
        max_tick = min((hold.tick for hold in holds.values() if hold.expiry_tick > tick), default=tick)
        view = self._held_view if self._held_view and tick > max_tick else (tick, manifest)
        self._held_view = view if view[0] > max_tick else None
        return None if self._held_view else view[1]

    async def _purge_deleted_rows(self, manifest: ViewManifest) -> None:
        purges = {
            table_id: (table.deletions.count, manifest.shard_generations)
            for table_id, table in manifest.tables.items()
            if table.deletions.count
        }
        commands: list[Command] = [
            PurgeRows(key, purge[0]) for key, purge in purges.items() if purge != self._purges.get(key)
        ]
        entry = memoryview(encode_entry(commands))
        responses = await gather_or_cancel(
            self._call_shard(shard_id, WRITE, WriteRequest(shard_id, entry))
            for shard_id in (list(self._context.topology.shards) if commands else ())
        )
        if None not in responses:
            self._purges = purges

    async def _delete_dropped_tables(self, tick: int, manifest: ViewManifest) -> None:
        """Ask the shards which tables they hold, so that a table dropped under another controller is found too."""
        coordinator = self._context.coordinator
        if not (drop_times_s := await read_drop_times(coordinator)):
            return
        responses = await gather_or_cancel(
            self._call_shard(shard_id, CLOSE_TICK, CloseTickRequest(shard_id, tick, 0))
            for shard_id in manifest.shard_ids
        )
        table_ids = set(self._deleted_ticks).union(*(response.row_counts for response in responses if response))
        expired_ids = {key for key, time_s in drop_times_s.items() if tick / 1e6 - time_s > TOMBSTONE_LIFETIME_S}
        for table_id in table_ids & drop_times_s.keys():
            await self._drop_rows(list(self._context.topology.shards), table_id, None)
            self._deleted_ticks.pop(table_id, None)
        await delete_table_records(coordinator, drop_times_s)
        if None not in responses:
            await delete_keys(coordinator, [DROPPED_TABLES_PREFIX + key for key in expired_ids - table_ids])

    async def _drop_rows(self, shard_ids: Iterable[int], table_id: str, through_tick: int | None) -> bool:
        responses = await gather_or_cancel(
            self._call_shard(shard_id, DROP_ROWS, DropRowsRequest(shard_id, table_id, through_tick))
            for shard_id in shard_ids
        )
        return None not in responses

    async def _call_shard(
        self, shard_id: int, method: Method[RequestT, ResponseT], request: RequestT
    ) -> ResponseT | None:
        try:
            return await self._shard_client.call_primary(shard_id, method, request, _CALL_TIMEOUT_S)
        except DraftmarkError as error:
            logger.warning("%s failed on shard %d: %s", method.name, shard_id, error)
            return None
