"""Fetches the segment statistics of the tables that a gateway plans scans of."""

import asyncio
import contextvars
import random
import time
from collections import Counter
from dataclasses import dataclass

from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError
from draftmark.gateway.scan_costs import ScanStatistics
from draftmark.gateway.scanner import MAX_CONCURRENT_SHARD_COUNT, RowScope
from draftmark.node.scan_service import DESCRIBE_SEGMENTS, SCAN_THREAD_COUNT, DescribeRequest, DescribeResponse
from draftmark.replication.client import ShardClient

_SAMPLED_SHARD_COUNT = 3
_MAX_AGE_S = 5.0
_TIMEOUT_S = 2.0
_MAX_WAIT_S = 0.02  # Of a query, which then plans with what is known.


@dataclass
class _CachedStatistics:
    statistics: ScanStatistics
    fetch: asyncio.Task[None]
    fetch_time: float


class StatisticsCache:
    def __init__(self, context: ProcessContext, shard_client: ShardClient) -> None:
        self._topology = context.topology
        self._seed = context.process_name
        self._shard_client = shard_client
        self._entries: dict[str, _CachedStatistics] = {}  # By table id.

    def get_statistics(self, scope: RowScope) -> ScanStatistics:
        """Return the last statistics, and replace old ones in the background."""
        return self._refresh_entry(scope).statistics

    async def wait_for_statistics(self, scope: RowScope) -> None:
        """Wait briefly if the last statistics describe under half of the rows."""
        entry = self._refresh_entry(scope)
        timeout_s = entry.fetch_time + _MAX_WAIT_S - time.monotonic()
        if timeout_s > 0 and 2 * entry.statistics.table_row_count < scope.row_count:
            await asyncio.wait([entry.fetch], timeout=timeout_s)

    def _refresh_entry(self, scope: RowScope) -> _CachedStatistics:
        entry = self._entries.get(scope.schema.table_id)
        if entry is None or (time.monotonic() > entry.fetch_time + _MAX_AGE_S and entry.fetch.done()):
            statistics = entry.statistics if entry else ScanStatistics([], 0, self._count_threads(1))
            table_ids = {schema.table_id for schema in self._topology.tables.values()}
            self._entries = {table_id: kept for table_id, kept in self._entries.items() if table_id in table_ids}
            fetch = asyncio.create_task(self._fetch_statistics(scope), context=contextvars.Context())
            entry = self._entries[scope.schema.table_id] = _CachedStatistics(statistics, fetch, time.monotonic())
        return entry

    async def _fetch_statistics(self, scope: RowScope) -> None:
        async def describe_shard(shard_id: int) -> DescribeResponse | None:
            request = DescribeRequest(shard_id, scope.schema.table_id)
            try:
                return await self._shard_client.call_replica(shard_id, DESCRIBE_SEGMENTS, request, _TIMEOUT_S)
            except DraftmarkError:
                return None

        # Always the same shards, so that a gateway does not connect to every node in turn.
        shard_ids = random.Random(self._seed).sample(scope.shard_ids, min(_SAMPLED_SHARD_COUNT, len(scope.shard_ids)))
        responses = [response for response in await asyncio.gather(*map(describe_shard, shard_ids)) if response]
        if responses and (entry := self._entries.get(scope.schema.table_id)):
            thread_count = self._count_threads(min(response.core_count for response in responses))
            entry.statistics = ScanStatistics([each.statistics for each in responses], scope.row_count, thread_count)

    def _count_threads(self, host_core_count: int) -> int:
        node_counts = Counter(node.host_id for node in self._topology.nodes.values()).values()
        thread_count = sum(min(SCAN_THREAD_COUNT * node_count, host_core_count) for node_count in node_counts)
        return min(max(thread_count, 1), MAX_CONCURRENT_SHARD_COUNT)
