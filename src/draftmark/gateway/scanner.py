"""Scatters a scan to shards and merges the results."""

import asyncio
import os
import random
import time
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pyarrow as pa

from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.served_view import ServedView
from draftmark.node.scan_service import (
    CANCEL_SCAN,
    SCAN_SHARD,
    Preview,
    ScanRequest,
    ScanResponse,
    create_preview_schema,
)
from draftmark.replication.client import ShardClient
from draftmark.scan.aggregate import merge_partials
from draftmark.schema import TableSchema
from draftmark.sql.aggregation import Aggregation, And, GroupEstimates

# By default a scan is hedged only when it is far slower than expected, since a hedge doubles its cost.
_MIN_HEDGE_AFTER_S = 0.25
_HEDGE_AFTER_S_PER_ROW = 500e-9
_MAX_INLINE_MERGE_BYTES = 64 << 10
_PREVIEW_FAN_OUT = 8


@dataclass(frozen=True)
class RowScope:
    """The rows of an answer: those stamped in (after_tick, tick], or up to its own tick on a lagging shard."""

    schema: TableSchema
    shard_ids: tuple[int, ...]
    after_tick: int
    tick: int
    lagging_shards: Mapping[int, int | None]
    row_count: int  # In the view from which the scope was derived; for cost estimates only.

    @staticmethod
    def from_view(view: ServedView, schema: TableSchema) -> "RowScope":
        row_count = view.count_rows(schema)
        return RowScope(
            schema, view.shard_ids, view.get_retained_tick(schema), view.tick, view.lagging_shards, row_count
        )

    def get_through_tick(self, shard_id: int) -> int:
        """Return the last covered tick of a shard, which is `after_tick` if none of its rows is covered."""
        return max(self.lagging_shards.get(shard_id, self.tick) or 0, self.after_tick)


@dataclass
class ScanJob:
    """The limits on the scans of one query, and their running totals."""

    deadline: float  # By time.monotonic().
    is_background: bool = True
    hedge_after_s: float | None = None
    max_concurrent_shards: int = 256
    shard_interval_s: float = 0.0  # The least mean time between the starts of two shards' scans.
    start_time: float = 0.0  # When the timeout began to count.
    row_count: int = 0
    duration_s: float = 0.0  # Summed over shards.


class ShardScanner:
    def __init__(self, context: ProcessContext, shard_client: ShardClient) -> None:
        self._context = context
        self._shard_client = shard_client
        self._merge_executor = ThreadPoolExecutor(2, "merge")

    def close(self) -> None:
        self._merge_executor.shutdown(wait=False, cancel_futures=True)

    async def aggregate_rows(
        self, scope: RowScope, aggregation: Aggregation, job: ScanJob, shard_ids: Iterable[int]
    ) -> GroupEstimates:
        """Evaluate `aggregation` exactly. `shard_ids` are the shards of `scope` that can hold matching rows."""
        partials = await self._scan_shards(scope, shard_ids, job, aggregation)
        if sum(map(len, partials)) <= _MAX_INLINE_MERGE_BYTES:
            return merge_partials(scope.schema, aggregation, partials)
        return await asyncio.get_running_loop().run_in_executor(
            self._merge_executor, merge_partials, scope.schema, aggregation, partials
        )

    async def preview_rows(self, scope: RowScope, preview: Preview, job: ScanJob) -> pa.Table:
        tables = [create_preview_schema(scope.schema, preview.columns).empty_table()]
        for start in range(0, len(scope.shard_ids), _PREVIEW_FAN_OUT):
            payloads = await self._scan_shards(scope, scope.shard_ids[start : start + _PREVIEW_FAN_OUT], job, preview)
            tables += [pa.ipc.open_stream(payload).read_all() for payload in payloads]
            if sum(table.num_rows for table in tables) >= preview.limit:
                break
        canonical_schema = pa.schema([scope.schema.to_arrow().field(name) for name in preview.columns])
        return pa.concat_tables(tables).slice(0, preview.limit).combine_chunks().cast(canonical_schema)

    async def find_unreachable_shards(self, scope: RowScope, timeout_s: float) -> list[int]:
        """Return the lagging shards that no replica can serve, even up to their own ticks."""

        async def is_reachable(shard_id: int) -> bool:
            tick = scope.get_through_tick(shard_id)
            probe = Preview((scope.schema.columns[0].name,), And(), 1)
            request = ScanRequest(b"", shard_id, scope.schema, tick, tick, timeout_s, False, preview=probe)
            try:
                await self._shard_client.call_replica(shard_id, SCAN_SHARD, request, timeout_s, timeout_s / 8)
            except DraftmarkError:
                return False
            return True

        shard_ids = [shard_id for shard_id, tick in scope.lagging_shards.items() if tick is not None]
        results = await asyncio.gather(*map(is_reachable, shard_ids))
        return [shard_id for shard_id, result in zip(shard_ids, results, strict=True) if not result]

    async def _scan_shards(
        self, scope: RowScope, shard_ids: Iterable[int], job: ScanJob, operation: Aggregation | Preview
    ) -> list[bytes]:
        """Return one payload per shard that has rows in `scope`. The first failure cancels the other scans."""
        slots = asyncio.Semaphore(job.max_concurrent_shards)

        async def scan_in_slot(shard_id: int, delay_s: float) -> bytes:
            if delay_s:
                await asyncio.sleep(delay_s)
            async with slots:
                response = await self._scan_shard(scope, shard_id, job, operation)
            job.row_count += response.row_count
            job.duration_s += response.duration_s
            return response.payload

        selected = [shard_id for shard_id in sorted(shard_ids) if scope.get_through_tick(shard_id) > scope.after_tick]
        if len(selected) > job.max_concurrent_shards:
            random.Random(0).shuffle(selected)  # Consecutive shards often share a host.
        try:
            async with asyncio.TaskGroup() as group:
                tasks = [
                    group.create_task(scan_in_slot(shard_id, index * job.shard_interval_s))
                    for index, shard_id in enumerate(selected)
                ]
        except* DraftmarkError as errors:
            raise errors.exceptions[0] from None
        return [task.result() for task in tasks]

    async def _scan_shard(
        self, scope: RowScope, shard_id: int, job: ScanJob, operation: Aggregation | Preview
    ) -> ScanResponse:
        start_time = time.monotonic()
        timeout_s = job.deadline - start_time
        if timeout_s <= 0:
            raise DraftmarkError(ErrorCode.TIMEOUT, f"timeout_ms expired before shard-{shard_id} was scanned")
        request = ScanRequest(
            os.urandom(16),
            shard_id,
            scope.schema,
            scope.after_tick,
            scope.get_through_tick(shard_id),
            timeout_s,
            job.is_background,
            aggregation=operation if isinstance(operation, Aggregation) else None,
            preview=operation if isinstance(operation, Preview) else None,
        )
        shard_row_count = scope.row_count / len(scope.shard_ids)
        hedge_after_s = job.hedge_after_s or _MIN_HEDGE_AFTER_S + _HEDGE_AFTER_S_PER_ROW * shard_row_count
        has_other_scans = True
        try:
            response = await self._shard_client.call_replica(shard_id, SCAN_SHARD, request, timeout_s, hedge_after_s)
            has_other_scans = time.monotonic() - start_time >= hedge_after_s
            return response
        finally:
            if has_other_scans:
                self._cancel_scan(request)

    def _cancel_scan(self, request: ScanRequest) -> None:
        """Stop the replicas that still work on `request`: the losers of a hedge, or all after a failure."""
        topology = self._context.topology
        shard = topology.shards.get(request.shard_id)
        for node_id in shard.replicas if shard else ():
            if node := topology.nodes.get(node_id):
                self._context.rpc_client.send(node.address, CANCEL_SCAN, request.scan_id)
