"""Scatters a scan to shards and merges the results."""

import asyncio
import math
import os
import random
import sys
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Mapping, Sequence
from contextlib import asynccontextmanager, nullcontext
from dataclasses import dataclass, field
from functools import partial
from itertools import chain, pairwise, repeat

import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.replaced_rows import omit_replaced_rows
from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.fair_share import FairExecutor, FairQueue
from draftmark.concurrency.query_budget import ByteScope, charge_bytes, get_user_name
from draftmark.concurrency.tasks import cancel_tasks, gather_or_cancel
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.quotas import get_scan_quotas
from draftmark.gateway.scan_collectors import Collector, GroupCollector, RowCollector
from draftmark.gateway.served_view import ServedView
from draftmark.node.scan_service import (
    CANCEL_SCAN,
    SCAN_SHARD,
    ScanRequest,
    ScanResponse,
)
from draftmark.replication.client import ShardClient
from draftmark.scan.preview import Preview
from draftmark.sql.aggregation import Aggregation, And, GroupEstimates

MAX_CONCURRENT_SHARD_COUNT = 256

# A shard is scanned in subscans, so that little work is lost when its replica stalls; see journal/query-budgets.md.
_FIRST_SUBSCAN_ROW_COUNT = 8_000_000
_SUBSCAN_DURATION_S = 0.5
_SUBSCAN_DURATION_S_PER_BYTE = 1e-6  # Each subscan returns its own groups, so large payloads call for longer subscans.
_MAX_SUBSCAN_GROWTH = 4
# By default a subscan is hedged only when it is far slower than expected, since a hedge doubles its cost.
_MIN_HEDGE_AFTER_S = 0.25
_HEDGE_AFTER_S_PER_ROW = 500e-9
_MAX_HEDGE_DELAY_S = 0.75  # Past the planned duration of a subscan.
# If a primary fails just after it closes a tick, its followers can scan that tick only after their election.
_FAILOVER_TIMEOUT_S = 4.0
_RETRY_DELAY_S = 0.1
_MAX_UNANNOUNCED_BYTES = 32 << 20  # Shards share this; further payloads are charged first and then fetched.
# Fetched ahead of the merge. More could delay the fetches of concurrent queries until they are hedged.
_MAX_PREFETCH_BYTES = 8 << 20
# Beside estimates, exact queries leave cores idle. A low priority is not enough; see journal/scan-isolation.md.
_CONTENDED_THREAD_SHARE = 0.5
_MAX_CHEAP_ROW_COUNT = 100_000
_MAX_CHEAP_PREVIEW_ROW_COUNT = 1000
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
    published_lagging_shards: Mapping[int, int | None] = field(default_factory=dict)  # Those of that view.

    @staticmethod
    def from_view(view: ServedView, schema: TableSchema) -> "RowScope":
        schema, row_count = view.get_model_schema(schema), view.count_rows(schema)
        return RowScope(
            schema,
            view.shard_ids,
            view.get_retained_tick(schema),
            view.tick,
            view.lagging_shards,
            row_count,
            view.lagging_shards,
        )

    def get_through_tick(self, shard_id: int) -> int:
        """Return the last covered tick of a shard, which is `after_tick` if none of its rows is covered."""
        return max(self.lagging_shards.get(shard_id, self.tick) or 0, self.after_tick)

    def get_shard_schema(self, shard_id: int) -> TableSchema:
        """Return the schema with which to read any of the scope's ticks on a shard."""
        return omit_replaced_rows(self.schema, self.get_through_tick(shard_id))

    def list_unpublished_shards(self) -> set[int]:
        """Return the shards that may not have closed their last tick of the scope, and can still add any row to it."""
        ticks = self.published_lagging_shards.items()
        return {key for key, tick in ticks if self.get_through_tick(key) > max(tick or 0, self.after_tick)}


@dataclass
class ScanJob:
    """The limits on the scans of one query, and their running totals."""

    deadline: float  # By time.monotonic().
    is_background: bool = True
    hedge_after_s: float | None = None
    max_concurrent_shards: int = MAX_CONCURRENT_SHARD_COUNT
    shard_interval_s: float = 0.0  # The least mean time between the starts of two shards' scans.
    start_time: float = 0.0  # When the timeout began to count.
    thread_count: int = MAX_CONCURRENT_SHARD_COUNT  # That can scan at once in the whole cluster.
    row_count: int = 0
    duration_s: float = 0.0  # Summed over shards.


@dataclass(frozen=True)
class _DistributedScan:
    job: ScanJob
    operation: Aggregation | Preview
    is_cheap: bool
    relative_row_cost: float = 1.0  # 1 is one aggregate of every row.
    split_ticks: Sequence[int] = ()  # Between the parts of a shard, which different replicas scan at once.
    # The requests that a replica may still work on or retain a payload for, by scan id.
    open_requests: dict[bytes, ScanRequest] = field(default_factory=dict)


_Subscan = tuple[ScanRequest, ScanResponse]


class _FetchQueue:
    """Fetches retained payloads concurrently, up to _MAX_PREFETCH_BYTES, and passes them to `collector` in order.

    Only the caller's task changes the query's charge, since the collector's ByteScope would undo a concurrent change.
    """

    def __init__(
        self,
        fetch_payload: Callable[[ScanRequest, ScanResponse], Coroutine[None, None, memoryview]],
        collector: Collector,
    ) -> None:
        self._fetch_payload = fetch_payload
        self._collector = collector
        self._fetches: deque[tuple[asyncio.Task[memoryview], int]] = deque()
        self._charged_bytes = 0

    def is_empty(self) -> bool:
        return not self._fetches or self._collector.is_complete()

    def list_tasks(self) -> list[asyncio.Task[memoryview]]:
        return [task for task, _ in self._fetches]

    async def add_subscan(self, request: ScanRequest, response: ScanResponse) -> None:
        if response.payload is not None and not self._fetches:
            return await self._collector.add_payload(response.payload)
        size_bytes = response.payload_bytes if response.payload is None else 0
        while not self.is_empty() and self._charged_bytes + size_bytes > _MAX_PREFETCH_BYTES:
            await self.collect_oldest()
        if not self._collector.is_complete():
            charge_bytes(size_bytes, f"the rows or groups of shard-{request.shard_id}")
            self._charged_bytes += size_bytes
            self._fetches.append((asyncio.create_task(self._fetch_payload(request, response)), size_bytes))

    async def collect_oldest(self) -> None:
        task, size_bytes = self._fetches.popleft()
        payload = await task
        charge_bytes(-size_bytes, "the rows or groups of a shard")
        self._charged_bytes -= size_bytes
        await self._collector.add_payload(payload)


class ShardScanner:
    def __init__(
        self, context: ProcessContext, shard_client: ShardClient, serves_other_estimates: Callable[[str], bool]
    ) -> None:
        self._context = context
        self._shard_client = shard_client
        self._serves_other_estimates = serves_other_estimates
        self._scan_queue = FairQueue(8, 256, "exact queries")
        # Its length is bounded by the queries in `_scan_queue` and their concurrent shards.
        self._subscan_queue = FairQueue(1, sys.maxsize, "the subscans of exact queries")
        self._merge_executor = FairExecutor(2, 256, "merges of scans")

    def close(self) -> None:
        self._merge_executor.close()

    async def aggregate_rows(
        self,
        scope: RowScope,
        aggregation: Aggregation,
        job: ScanJob,
        shard_ids: Iterable[int],
        read_share: float,
        split_ticks: Sequence[int],
    ) -> GroupEstimates:
        """Evaluate `aggregation` exactly on `shard_ids`, of whose rows about `read_share` survive pruning."""
        is_cheap = scope.row_count * len(aggregation.measures) <= _MAX_CHEAP_ROW_COUNT
        self._subscan_queue.set_slot_count(max(int(_CONTENDED_THREAD_SHARE * job.thread_count), 1))
        collector = GroupCollector(scope.schema, aggregation, self._merge_executor)
        scan = _DistributedScan(
            job, aggregation, is_cheap, read_share * (1 + len(aggregation.measures)) / 2, split_ticks
        )
        async with self._hold_slot(job, is_cheap):
            with ByteScope():
                await self._scan_shards(scope, shard_ids, scan, collector)
                return await collector.finish_groups()

    async def preview_rows(self, scope: RowScope, preview: Preview, job: ScanJob) -> pa.Table:
        is_short = preview.predicate == And() and not preview.order and preview.limit <= _MAX_CHEAP_PREVIEW_ROW_COUNT
        is_cheap = is_short or scope.row_count <= _MAX_CHEAP_PREVIEW_ROW_COUNT
        collector = RowCollector(scope.schema, preview, self._merge_executor)
        scan = _DistributedScan(job, preview, is_cheap)
        async with self._hold_slot(job, is_cheap):
            with ByteScope():
                for start in range(0, len(scope.shard_ids), _PREVIEW_FAN_OUT):
                    if not collector.is_complete():
                        await self._scan_shards(
                            scope, scope.shard_ids[start : start + _PREVIEW_FAN_OUT], scan, collector
                        )
                return await collector.finish_rows()

    async def find_unreachable_shards(self, scope: RowScope, timeout_s: float) -> list[int]:
        """Return the lagging shards that no replica can serve, even up to their own ticks."""

        async def is_reachable(shard_id: int) -> bool:
            tick = scope.lagging_shards[shard_id] or 0  # It may not have closed `scope.after_tick`.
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

    @asynccontextmanager
    async def _hold_slot(self, job: ScanJob, is_cheap: bool) -> AsyncIterator[None]:
        async with (
            get_scan_quotas().hold_scan(job.deadline, job.is_background and not is_cheap),
            self._scan_queue.hold_slot(job.deadline, is_cheap) if job.is_background else nullcontext(),
        ):
            yield

    async def _scan_shards(
        self, scope: RowScope, shard_ids: Iterable[int], scan: _DistributedScan, collector: Collector
    ) -> None:
        """Pass the payloads to `collector` in a fixed order. The first failure cancels the other scans."""
        job = scan.job
        selected = [shard_id for shard_id in sorted(shard_ids) if scope.get_through_tick(shard_id) > scope.after_tick]
        if len(selected) > job.max_concurrent_shards:
            random.Random(0).shuffle(selected)  # Consecutive shards often share a host.
        slots = asyncio.Semaphore(job.max_concurrent_shards)

        async def scan_in_slot(shard_id: int, delay_s: float) -> list[_Subscan]:
            if delay_s:
                await asyncio.sleep(delay_s)
            async with slots:
                return await self._scan_shard(scope, shard_id, scan, _MAX_UNANNOUNCED_BYTES // len(selected))

        async def collect_payloads() -> None:
            for task in shard_tasks:
                while not (task.done() or fetches.is_empty()):
                    await fetches.collect_oldest()
                if collector.is_complete():
                    task.cancel()
                    continue
                subscans = await task
                while subscans and not collector.is_complete():
                    await fetches.add_subscan(*subscans.pop(0))
            while not fetches.is_empty():
                await fetches.collect_oldest()

        fetches = _FetchQueue(partial(self._fetch_payload, scan), collector)
        shard_tasks = [
            asyncio.create_task(scan_in_slot(shard_id, index * job.shard_interval_s))
            for index, shard_id in enumerate(selected)
        ]
        tasks: list[asyncio.Task[object]] = [*shard_tasks, asyncio.create_task(collect_payloads())]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_EXCEPTION)
            for task in tasks:
                if task.done() and not task.cancelled():
                    task.result()
        finally:
            await cancel_tasks([*tasks, *fetches.list_tasks()])
            for request in scan.open_requests.values():
                self._cancel_scan(request)
            scan.open_requests.clear()

    async def _scan_shard(
        self, scope: RowScope, shard_id: int, scan: _DistributedScan, max_payload_bytes: int
    ) -> list[_Subscan]:
        through_tick = scope.get_through_tick(shard_id)
        split_ticks = sorted({tick for tick in scan.split_ticks if scope.after_tick < tick < through_tick})
        parts = list(pairwise([scope.after_tick, *split_ticks, through_tick]))
        if not split_ticks:
            return await self._scan_part(scope, shard_id, scan, max_payload_bytes, parts[0], None)
        # The primary gets the newest part, whose ticks it closes first.
        node_ids = chain(self._shard_client.list_healthy_replicas(shard_id), repeat(None))
        results = await gather_or_cancel(
            self._scan_part(scope, shard_id, scan, max_payload_bytes // len(parts), part, next(node_ids))
            for part in reversed(parts)
        )
        return [subscan for subscans in reversed(results) for subscan in subscans]

    async def _scan_part(
        self,
        scope: RowScope,
        shard_id: int,
        scan: _DistributedScan,
        max_payload_bytes: int,
        tick_range: tuple[int, int],
        node_id: str | None,
    ) -> list[_Subscan]:
        job, (after_tick, through_tick) = scan.job, tick_range
        max_row_count, duration_s = int(_FIRST_SUBSCAN_ROW_COUNT / scan.relative_row_cost), _SUBSCAN_DURATION_S
        max_hedge_after_s = _MIN_HEDGE_AFTER_S + _HEDGE_AFTER_S_PER_ROW * scope.row_count / len(scope.shard_ids)
        subscans = []
        while after_tick < through_tick:
            request = ScanRequest(
                os.urandom(16),
                shard_id,
                scope.get_shard_schema(shard_id),
                after_tick,
                through_tick,
                0.0,
                job.is_background,
                aggregation=scan.operation if isinstance(scan.operation, Aggregation) else None,
                preview=scan.operation if isinstance(scan.operation, Preview) else None,
                user_name=get_user_name(),
                is_cheap=scan.is_cheap,
                max_row_count=max_row_count,
                max_payload_bytes=max_payload_bytes,
            )
            hedge_after_s = job.hedge_after_s or min(max_hedge_after_s, duration_s + _MAX_HEDGE_DELAY_S)
            is_paced = job.is_background and request.aggregation and not scan.is_cheap
            is_paced = is_paced and self._serves_other_estimates(request.user_name)
            async with (
                get_scan_quotas().hold_subscan(job.deadline, job.is_background and not scan.is_cheap) as subscan,
                self._subscan_queue.hold_slot(job.deadline) if is_paced else nullcontext(),
            ):
                response = await self._call_replicas(scan, request, hedge_after_s, node_id)
                subscan.cost_s = response.duration_s
            subscans.append((request, response))
            job.row_count += response.row_count
            job.duration_s += response.duration_s
            after_tick, node_id = response.through_tick, response.node_id
            max_payload_bytes -= len(response.payload or b"")
            duration_s = _SUBSCAN_DURATION_S + _SUBSCAN_DURATION_S_PER_BYTE * response.payload_bytes
            growth = duration_s / max(response.duration_s, duration_s / _MAX_SUBSCAN_GROWTH)
            max_row_count = min(math.ceil(growth * max_row_count), sys.maxsize)
        return subscans

    async def _fetch_payload(self, scan: _DistributedScan, request: ScanRequest, response: ScanResponse) -> memoryview:
        if response.payload is None:
            # If the node that retains the payload fails, another replica scans the same ticks.
            request = replace(
                request, through_tick=response.through_tick, max_row_count=sys.maxsize, max_payload_bytes=sys.maxsize
            )
            response = await self._call_replicas(scan, request, _MAX_HEDGE_DELAY_S, response.node_id)
        assert response.payload is not None
        return response.payload

    async def _call_replicas(
        self, scan: _DistributedScan, request: ScanRequest, hedge_after_s: float, node_id: str | None
    ) -> ScanResponse:
        start_time = time.monotonic()
        timeout_s = scan.job.deadline - start_time
        if timeout_s <= 0:
            raise DraftmarkError(ErrorCode.TIMEOUT, f"timeout_ms expired before shard-{request.shard_id} was scanned")
        scan.open_requests[request.scan_id] = request = replace(request, timeout_s=timeout_s)
        retry_deadline = min(scan.job.deadline, start_time + _FAILOVER_TIMEOUT_S * scan.job.is_background)
        while True:
            try:
                response = await self._shard_client.call_replica(
                    request.shard_id, SCAN_SHARD, request, scan.job.deadline - time.monotonic(), hedge_after_s, node_id
                )
                break
            except DraftmarkError as error:
                if error.code is not ErrorCode.UNAVAILABLE or time.monotonic() + 2 * _RETRY_DELAY_S > retry_deadline:
                    raise
            await asyncio.sleep(_RETRY_DELAY_S)
        if time.monotonic() - start_time >= min(hedge_after_s, _MIN_HEDGE_AFTER_S):
            self._cancel_scan(request, response.node_id)
        if response.payload is not None:
            del scan.open_requests[request.scan_id]
        return response

    def _cancel_scan(self, request: ScanRequest, winner_node_id: str | None = None) -> None:
        """Stop the replicas that still work on `request`: the losers of a hedge, or all after a failure."""
        topology = self._context.topology
        shard = topology.shards.get(request.shard_id)
        for node_id in shard.replicas if shard else ():
            if node_id != winner_node_id and (node := topology.nodes.get(node_id)):
                self._context.rpc_client.send(node.address, CANCEL_SCAN, request.scan_id)
