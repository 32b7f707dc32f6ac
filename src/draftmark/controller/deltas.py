"""Closes a tick on every shard, and decides which shards the tick's delta models cover."""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Awaitable, Collection, Iterable, Sequence

from draftmark.catalog.replaced_rows import get_keyed_table_id, list_stored_schemas
from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.tasks import cancel_tasks, gather_or_cancel
from draftmark.controller.delta_jobs import DeltaJob, DeltaScheduler
from draftmark.controller.model_budget import compute_table_limits
from draftmark.controller.model_messages import BuildDelta, BuildModelRequest
from draftmark.controller.view import Cut, RowRange, TableView, ViewManifest
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError
from draftmark.ingest.messages import CLOSE_TICK, WRITE, CloseTickRequest, WriteRequest
from draftmark.process.stage_timer import StageTimer
from draftmark.replication.client import ShardClient
from draftmark.storage.commands import CloseTick, DropRows, encode_entry

logger = logging.getLogger(__name__)

LAG_TIMEOUT_S = 20.0
_RETURN_TIMEOUT_S = 3.0
_SHARDS_PER_TIMEOUT_S = 250  # A busy controller needs seconds to call thousands of shards.
_LOOKUP_TIMEOUT_S = 2.0  # How long other tables wait for the lookups of a table's primary keys.

TableCounts = dict[str, int | None]  # See CloseTickResponse.
RowCounts = dict[int, TableCounts]  # By shard id.


def _create_request(
    schema: TableSchema, table: TableView, rows: RowRange, shard_ids: tuple[int, ...], max_bytes: int | None
) -> BuildModelRequest:
    job, row_count = BuildDelta(table.get_plan_file()), table.row_count + rows.row_count
    return BuildModelRequest(
        table.get_model_schema(schema),
        rows,
        shard_ids,
        job,
        row_count,
        max_bytes=max_bytes,
        learned_controls=table.list_controls(),
    )


def _find_uncounted_starts(
    manifest: ViewManifest, start: Cut, end: Cut, row_counts: RowCounts, schemas: Iterable[TableSchema] = ()
) -> dict[str, Cut]:
    """Return `TableView.uncounted_start` of the replaced tables whose rows through `end` some shard has not counted.

    A table stays uncounted until its TRUNCATE takes effect, since the shards may skip its copies; see `folding`.
    """
    truncation_numbers = {schema.table_id: schema.truncation_number for schema in schemas}
    unresolved_ids = {key for counts in row_counts.values() for key, count in counts.items() if count is None}
    starts = dict.fromkeys(unresolved_ids, start)
    for table_id, table in manifest.tables.items():
        if (cut := table.uncounted_start) is None:
            continue
        deletions = manifest.tables.get(keyed_id := get_keyed_table_id(table_id), TableView()).deletions
        if min(deletions.tombstone_tick, deletions.effective_tick) > cut.tick:  # Its earlier copies may be purged.
            starts[table_id] = Cut(deletions.tombstone_tick)
        elif (
            table_id in unresolved_ids
            or deletions.count < truncation_numbers.get(keyed_id, 0)
            or any(cut.get_tick(key) < tick for key, tick in end.lagging_ticks.items())
        ):
            starts[table_id] = cut
    return starts


class DeltaCollector:
    def __init__(
        self, context: ProcessContext, schedulers: Sequence[DeltaScheduler], shard_client: ShardClient
    ) -> None:
        """`schedulers` has one for each index of `TableView.list_versions`."""
        self.closed_at_s = 0.0  # When the last of the shards that `close_tick` returned had answered (monotonic).
        self._context = context
        self._schedulers = schedulers
        self._shard_client = shard_client
        self._probes: dict[int, asyncio.Task[TableCounts | None]] = {}

    async def close(self) -> None:
        await cancel_tasks(self._probes.values())

    async def collect_deltas(
        self, manifest: ViewManifest, start: Cut, tick: int, shard_ids: Collection[int]
    ) -> tuple[Cut, list[dict[str, DeltaJob]], dict[str, Cut]]:
        """Return how far each shard is now covered, and by table id, each scheduler's jobs and `uncounted_start`."""
        lag_deadline_s, timer = time.monotonic() + LAG_TIMEOUT_S, StageTimer(logger, "tick")
        row_counts = await self.close_tick(start, tick, shard_ids, manifest.tables.items())
        timer.end_stage("close")
        if any(row_counts.values()) or any(table.uncounted_start for table in manifest.tables.values()):
            await self._context.topology.refresh()  # The rows may have columns, or tables, that the cache lacks.
        while True:
            end = Cut(tick, {key: self._get_lagging_tick(start, key) for key in shard_ids if key not in row_counts})
            min_timeout_s = max(_RETURN_TIMEOUT_S, len(shard_ids) / _SHARDS_PER_TIMEOUT_S)
            deadline_s = max(lag_deadline_s, time.monotonic() + min_timeout_s)
            uncounted = _find_uncounted_starts(manifest, start, end, row_counts, self._context.topology.tables.values())
            scheduled = await gather_or_cancel(
                scheduler.run_jobs(self._list_deltas(manifest, index, start, end, row_counts, uncounted), deadline_s)
                for index, scheduler in enumerate(self._schedulers)
            )
            jobs = [job for table_jobs in scheduled for job in table_jobs.values()]
            # A missing delta is a fault of its table alone, unless one of its shards has stopped answering too.
            suspect_ids = {key for job in jobs if not job.get_model().file for key in job.request.shard_ids}
            timeout_s = max(lag_deadline_s - time.monotonic(), min_timeout_s)
            results = await gather_or_cancel(self._close_shard(key, tick, tick, timeout_s) for key in suspect_ids)
            # Among thousands of shards one is often late. A delta that has finished meanwhile has its rows anyway.
            if None not in results or all(job.get_model().file for job in jobs):
                timer.log_stages("deltas")
                return end, scheduled, uncounted
            await cancel_tasks(job.task for job in jobs)
            for shard_id, result in zip(suspect_ids, results, strict=True):
                if result is None:
                    del row_counts[shard_id]

    async def close_tick(
        self, start: Cut, tick: int, shard_ids: Collection[int], tables: Collection[tuple[str, TableView]] = ()
    ) -> RowCounts:
        """Return the counts of the retained rows since `start` of the shards that closed `tick` in time."""

        async def record_time(call: Awaitable[TableCounts | None]) -> TableCounts | None:
            if (counts := await call) is not None:
                self.closed_at_s = time.monotonic()
            return counts

        calls = {}
        for shard_id in shard_ids:
            if shard_id not in start.lagging_ticks:
                calls[shard_id] = self._close_shard(shard_id, tick, start.tick, LAG_TIMEOUT_S, tables)
            elif self._probe_shard(shard_id, tick):
                calls[shard_id] = self._close_returning_shard(shard_id, tick, start.get_tick(shard_id), tables)
        results = await gather_or_cancel(map(record_time, calls.values()))
        return {shard_id: counts for shard_id, counts in zip(calls, results, strict=True) if counts is not None}

    def _list_deltas(
        self,
        manifest: ViewManifest,
        version_index: int,
        start: Cut,
        end: Cut,
        row_counts: RowCounts,
        uncounted_ids: Collection[str],
    ) -> list[BuildModelRequest]:
        counts_by_table: dict[str, dict[int, int]] = defaultdict(dict)
        for shard_id, table_counts in row_counts.items():
            for table_id, row_count in table_counts.items():
                if row_count and table_id not in uncounted_ids:
                    counts_by_table[table_id][shard_id] = row_count
        topology = self._context.topology
        schemas = list_stored_schemas(topology.tables.values())
        limits = compute_table_limits(topology.settings.model_budget_bytes, schemas, manifest)
        requests = []
        for key, schema in schemas.items():
            if counts := counts_by_table.get(key):
                table = manifest.tables.get(key, TableView())
                rows = RowRange(table.uncounted_start or start, end, sum(counts.values()))
                versions = table.list_versions()[version_index:][:1]
                requests += [_create_request(schema, each, rows, tuple(counts), limits.get(key)) for each in versions]
        return requests

    def _get_lagging_tick(self, start: Cut, shard_id: int) -> int:
        tick = start.get_tick(shard_id)
        return tick if tick > self._context.topology.shards[shard_id].created_tick else 0

    def _probe_shard(self, shard_id: int, tick: int) -> bool:
        """Return whether a lagging shard has answered again. No tick waits for it until then."""
        probe = self._probes.get(shard_id)
        if probe is not None and probe.done():
            del self._probes[shard_id]
            if probe.result() is not None:
                return True
        if shard_id not in self._probes:
            self._probes[shard_id] = asyncio.create_task(self._close_shard(shard_id, tick, tick, LAG_TIMEOUT_S))
        return False

    async def _close_returning_shard(
        self, shard_id: int, tick: int, after_tick: int, tables: Collection[tuple[str, TableView]]
    ) -> TableCounts | None:
        """First drop the rows that expired while the shard lagged, so that no delta counts them."""
        expired = [(key, table.retained_tick) for key, table in tables if table.retained_tick > after_tick]
        if drops := [DropRows(*each, is_deferred=True, published_tick=after_tick) for each in expired]:
            request = WriteRequest(shard_id, memoryview(encode_entry([CloseTick(tick), *drops])))
            try:
                await self._shard_client.call_primary(shard_id, WRITE, request, _RETURN_TIMEOUT_S)
            except DraftmarkError as error:
                logger.warning("shard %d did not drop its expired rows: %s", shard_id, error)
                return None
        return await self._close_shard(shard_id, tick, after_tick, _RETURN_TIMEOUT_S, tables)

    async def _close_shard(
        self,
        shard_id: int,
        tick: int,
        after_tick: int,
        timeout_s: float,
        tables: Collection[tuple[str, TableView]] = (),
    ) -> TableCounts | None:
        lookup_timeout_s = timeout_s / 2 if after_tick < tick else 0.0
        if len(self._context.topology.tables) > 1:
            lookup_timeout_s = min(lookup_timeout_s, _LOOKUP_TIMEOUT_S)
        ticks = {key: table.uncounted_start.get_tick(shard_id) for key, table in tables if table.uncounted_start}
        request = CloseTickRequest(shard_id, tick, after_tick, lookup_timeout_s, ticks)
        try:
            return (await self._shard_client.call_primary(shard_id, CLOSE_TICK, request, timeout_s)).row_counts
        except DraftmarkError as error:
            logger.warning("shard %d did not close tick %d: %s", shard_id, tick, error)
            return None
