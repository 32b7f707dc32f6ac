"""Closes a tick on every shard and builds one delta model per table with new rows."""

import asyncio
import logging
import time
from collections.abc import Collection, Sequence

from draftmark.controller.model_messages import BUILD_DELTA, DeltaRequest, ShardResult, ShardRows
from draftmark.controller.view import Cut, ModelKind, ModelRecord, RowRange
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.messages import CLOSE_TICK, CloseTickRequest
from draftmark.model.delta import choose_sample_rate, merge_deltas
from draftmark.model.model_set import open_model
from draftmark.replication.client import ShardClient
from draftmark.schema import TableSchema
from draftmark.storage.model_transfer import FileDistributor
from draftmark.tasks import cancel_tasks, gather_or_cancel

logger = logging.getLogger(__name__)

LAG_TIMEOUT_S = 20.0
_RETURN_TIMEOUT_S = 3.0
_HEDGE_AFTER_S = 2.5  # The primary has just answered, so it is more likely overloaded than paused.
_RETRY_DELAY_S = 0.2
_MIN_ROWS_PER_S = 500_000
_MAX_PARALLEL_TABLE_COUNT = 8

RowCounts = dict[int, dict[str, int]]  # By shard id, then by table id.


def verify_row_count(model: bytes, expected_row_count: int) -> None:
    row_count = open_model(model).row_count
    if row_count != expected_row_count:
        raise DraftmarkError(
            ErrorCode.INTERNAL, f"the model covers {row_count} rows, but the shards hold {expected_row_count}"
        )


def count_table_rows(row_counts: RowCounts, table_id: str) -> int:
    return sum(counts.get(table_id, 0) for counts in row_counts.values())


class DeltaCollector:
    def __init__(self, context: ProcessContext, distributor: FileDistributor, shard_client: ShardClient) -> None:
        self._context = context
        self._distributor = distributor
        self._shard_client = shard_client
        self._probes: dict[int, asyncio.Task[dict[str, int] | None]] = {}
        self._table_slots = asyncio.Semaphore(_MAX_PARALLEL_TABLE_COUNT)

    async def close(self) -> None:
        await cancel_tasks(self._probes.values())

    async def collect_deltas(
        self, start: Cut, tick: int, shard_ids: Collection[int]
    ) -> tuple[Cut, dict[str, ModelRecord]]:
        """Return how far each shard is now covered, and by table id the model of the rows since `start`."""
        lag_deadline_s = time.monotonic() + LAG_TIMEOUT_S
        row_counts = await self.close_tick(start, tick, shard_ids)
        if any(row_counts.values()):
            await self._context.topology.refresh()  # The rows may have columns, or tables, that the cache lacks.
        table_ids = set().union(*row_counts.values())
        schemas = [schema for schema in self._context.topology.tables.values() if schema.table_id in table_ids]
        deltas = await gather_or_cancel(
            [self._fetch_deltas(schema, start, tick, row_counts, lag_deadline_s) for schema in schemas]
        )
        # A shard that became unreachable while serving one table lags for all tables.
        unreachable_ids = {
            shard_id
            for results in deltas
            for shard_id, result in results.items()
            if isinstance(result, DraftmarkError) and result.retryable
        }
        row_counts = {shard_id: counts for shard_id, counts in row_counts.items() if shard_id not in unreachable_ids}
        end = Cut(
            tick,
            {shard_id: self._get_lagging_tick(start, shard_id) for shard_id in shard_ids if shard_id not in row_counts},
        )
        builds = {}
        for schema, results in zip(schemas, deltas, strict=True):
            if row_count := count_table_rows(row_counts, schema.table_id):
                covered = [result for shard_id, result in results.items() if shard_id in row_counts]
                builds[schema.table_id] = self._build_model(schema, RowRange(start, end, row_count), covered)
        return end, dict(zip(builds, await gather_or_cancel(builds.values()), strict=True))

    async def close_tick(self, start: Cut, tick: int, shard_ids: Collection[int]) -> RowCounts:
        """Return the row counts since `start` of the shards that closed `tick` in time."""
        calls = {}
        for shard_id in shard_ids:
            if shard_id not in start.lagging_ticks:
                calls[shard_id] = self._close_shard(shard_id, tick, start.tick, LAG_TIMEOUT_S)
            elif self._probe_shard(shard_id, tick):
                calls[shard_id] = self._close_shard(shard_id, tick, start.get_tick(shard_id), _RETURN_TIMEOUT_S)
        results = await gather_or_cancel(calls.values())
        return {shard_id: counts for shard_id, counts in zip(calls, results, strict=True) if counts is not None}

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

    async def _close_shard(self, shard_id: int, tick: int, after_tick: int, timeout_s: float) -> dict[str, int] | None:
        request = CloseTickRequest(shard_id, tick, after_tick)
        try:
            return (await self._shard_client.call_primary(shard_id, CLOSE_TICK, request, timeout_s)).row_counts
        except DraftmarkError as error:
            logger.warning("shard %d did not close tick %d: %s", shard_id, tick, error)
            return None

    async def _fetch_deltas(
        self, schema: TableSchema, start: Cut, tick: int, row_counts: RowCounts, lag_deadline_s: float
    ) -> dict[int, ShardResult | DraftmarkError]:
        sample_rate = choose_sample_rate(count_table_rows(row_counts, schema.table_id))
        calls = {}
        async with self._table_slots:
            for shard_id, counts in row_counts.items():
                if row_count := counts.get(schema.table_id, 0):
                    request = DeltaRequest(ShardRows(shard_id, schema, start.get_tick(shard_id), tick), sample_rate)
                    remaining_s = 0 if shard_id in start.lagging_ticks else lag_deadline_s - time.monotonic()
                    timeout_s = max(remaining_s, _RETURN_TIMEOUT_S + row_count / _MIN_ROWS_PER_S)
                    calls[shard_id] = self._fetch_delta(request, row_count, timeout_s)
            return dict(zip(calls, await gather_or_cancel(calls.values()), strict=True))

    async def _fetch_delta(
        self, request: DeltaRequest, row_count: int, timeout_s: float
    ) -> ShardResult | DraftmarkError:
        try:
            return await fetch_delta(
                self._shard_client, request, timeout_s, _HEDGE_AFTER_S + row_count / _MIN_ROWS_PER_S
            )
        except DraftmarkError as error:
            logger.warning("shard %d built no delta of %s: %s", request.rows.shard_id, request.rows.schema.name, error)
            return error

    async def _build_model(
        self, schema: TableSchema, rows: RowRange, results: list[ShardResult | DraftmarkError]
    ) -> ModelRecord:
        """A failure yields a record without a file: gateways refuse this table until the trainer has rebuilt it."""
        try:
            async with self._table_slots:
                deltas = [result.content for result in results if isinstance(result, ShardResult)]
                model = await asyncio.to_thread(merge_verified_deltas, schema, deltas, rows.row_count)
        except Exception:
            logger.exception("building the delta model of table %s at tick %d failed", schema.name, rows.end.tick)
            return ModelRecord(rows, ModelKind.DELTA, None)
        return ModelRecord(rows, ModelKind.DELTA, await self._distributor.store_file(model))


async def fetch_delta(
    shard_client: ShardClient, request: DeltaRequest, timeout_s: float, hedge_after_s: float
) -> ShardResult:
    deadline_s = time.monotonic() + timeout_s
    while True:
        try:
            remaining_s = deadline_s - time.monotonic()
            return await shard_client.call_replica(
                request.rows.shard_id, BUILD_DELTA, request, remaining_s, hedge_after_s
            )
        except DraftmarkError as error:
            if not error.retryable or time.monotonic() + _RETRY_DELAY_S >= deadline_s:
                raise
        await asyncio.sleep(_RETRY_DELAY_S)


def merge_verified_deltas(schema: TableSchema, deltas: Sequence[bytes], row_count: int) -> bytes:
    model = merge_deltas(schema, deltas)
    verify_row_count(model, row_count)
    return model
