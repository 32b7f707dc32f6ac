"""Scans of one replica's rows, for exact mode, previews, refinement and audits."""

import asyncio
import sys
import time
from collections.abc import Iterator
from contextlib import suppress

import msgspec
import pyarrow as pa

from draftmark.arrays.arrow_streams import encode_stream
from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.cores import count_usable_cores
from draftmark.concurrency.fair_share import FairExecutor
from draftmark.concurrency.query_budget import MemoryPoolError, QueryBudget, check_budget
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.replica_host import ReplicaHost
from draftmark.packing.packed_rows import RowChunk, decode_chunk
from draftmark.rpc import Empty, Method
from draftmark.scan.aggregate import prefers_packed_rows, scan_rows
from draftmark.scan.predicates import collect_columns, collect_input_columns, split_off_expressions
from draftmark.scan.preview import Preview, collect_preview
from draftmark.sql.aggregation import Aggregation
from draftmark.storage.segment_statistics import SegmentStatistics
from draftmark.storage.shard_store import ShardStore

SCAN_THREAD_COUNT = 2  # In each of the two pools.
# A replica that has not closed the tick by then is behind, and the gateway asks another.
_CATCH_UP_TIMEOUT_S = 0.5
_MEMORY_RETRY_INTERVAL_S = 0.25
_MAX_RETENTION_S = 600.0  # Of a payload that the gateway has yet to fetch. After that, it is computed again.


class ScanRequest(msgspec.Struct, frozen=True):
    """Evaluates `aggregation` or `preview` on the rows stamped in (after_tick, through_tick].

    The scan ends at an earlier tick once it covers `max_row_count` rows. A payload over `max_payload_bytes` stays on
    the node, which returns it for a second request with the same `scan_id`, that tick and a higher limit.
    """

    scan_id: bytes
    shard_id: int
    schema: TableSchema
    after_tick: int
    through_tick: int
    timeout_s: float
    is_background: bool
    aggregation: Aggregation | None = None
    preview: Preview | None = None
    user_name: str = ""
    is_cheap: bool = False
    max_row_count: int = sys.maxsize
    max_payload_bytes: int = sys.maxsize


class ScanResponse(msgspec.Struct, frozen=True):
    payload: memoryview | None  # A partial result for an aggregation, an Arrow stream for a preview.
    payload_bytes: int
    through_tick: int
    row_count: int  # The rows that were read, matching or not.
    duration_s: float
    node_id: str


class DescribeRequest(msgspec.Struct, frozen=True):
    shard_id: int
    table_id: str


class DescribeResponse(msgspec.Struct, frozen=True):
    statistics: SegmentStatistics
    core_count: int


DESCRIBE_SEGMENTS = Method("describe_segments", DescribeRequest, DescribeResponse, "scans")
SCAN_SHARD = Method("scan_shard", ScanRequest, ScanResponse, "scans")
CANCEL_SCAN = Method("cancel_scan", bytes, Empty, "scans")


class _RunningScan:
    """One request in progress."""

    def __init__(self, request: ScanRequest, store: ShardStore, node_id: str) -> None:
        self._request = request
        self._node_id = node_id
        self._through_tick = store.find_split_tick(
            request.schema.table_id, request.after_tick, request.through_tick, request.max_row_count
        )
        self._row_counts: list[int] = []
        operation = request.preview or request.aggregation
        assert operation
        column_predicate, remainder = split_off_expressions(operation.predicate)
        self._operation = msgspec.structs.replace(operation, predicate=remainder)
        self._chunks = store.select_rows(
            request.schema,
            request.after_tick,
            self._through_tick,
            _list_columns(self._operation),
            column_predicate,
            self._row_counts.append,
            is_packed=isinstance(self._operation, Aggregation) and prefers_packed_rows(self._operation),
        )

    def run(self) -> ScanResponse:
        schema, operation = self._request.schema, self._operation
        start_time = time.monotonic()
        if isinstance(operation, Preview):
            rows = collect_preview(schema, operation, map(decode_chunk, self._read_chunks()))
            payload = memoryview(encode_stream(rows))
            if rows.num_rows == operation.limit and not operation.order:
                self._through_tick = self._request.through_tick
        else:
            payload = memoryview(scan_rows(schema, operation, self._read_chunks()))
        duration_s = time.monotonic() - start_time
        return ScanResponse(payload, len(payload), self._through_tick, sum(self._row_counts), duration_s, self._node_id)

    def _read_chunks(self) -> Iterator[RowChunk | pa.Table]:
        check_budget()
        for chunk in self._chunks:
            yield chunk
            check_budget()


class _ScanService:
    def __init__(self, host: ReplicaHost, node_id: str) -> None:
        self._host = host
        self._node_id = node_id
        self._foreground_executor = FairExecutor(SCAN_THREAD_COUNT, 16, "refinement scans")
        self._background_executor = FairExecutor(SCAN_THREAD_COUNT, 256, "scans", niceness=5)
        self._scan_ids: dict[asyncio.Timeout, bytes] = {}
        self._retained_responses: dict[bytes, tuple[ScanResponse, QueryBudget]] = {}

    async def scan_shard(self, request: ScanRequest) -> ScanResponse:
        response = self._take_response(request.scan_id)
        # Each replica ends a subscan at its own segment's end, so the loser of a hedge may retain other rows.
        if response is None or response.through_tick != request.through_tick:
            response = await self._run_scan(request)
        if response.payload_bytes <= request.max_payload_bytes:
            return response
        self._take_response(request.scan_id)  # Of a concurrent retry.
        budget = QueryBudget(request.user_name)
        budget.set_size(response.payload_bytes)
        self._retained_responses[request.scan_id] = (response, budget)
        retention_s = min(request.timeout_s, _MAX_RETENTION_S)
        asyncio.get_running_loop().call_later(retention_s, self._take_response, request.scan_id)
        return msgspec.structs.replace(response, payload=None)

    async def describe_segments(self, request: DescribeRequest) -> DescribeResponse:
        statistics = self._host.get_store(request.shard_id).describe_segments(request.table_id)
        return DescribeResponse(statistics, count_usable_cores())

    async def cancel_scan(self, scan_id: bytes) -> Empty:
        self._take_response(scan_id)
        for timeout, other_id in self._scan_ids.items():
            if other_id == scan_id and not timeout.expired():
                timeout.reschedule(0)
        return Empty()

    def _take_response(self, scan_id: bytes) -> ScanResponse | None:
        if scan_id not in self._retained_responses:
            return None
        response, budget = self._retained_responses.pop(scan_id)
        budget.set_size(0)
        return response

    async def _run_scan(self, request: ScanRequest) -> ScanResponse:
        executor = self._background_executor if request.is_background else self._foreground_executor
        timeout = asyncio.timeout(request.timeout_s)
        self._scan_ids[timeout] = request.scan_id
        try:
            async with timeout:
                while True:
                    with suppress(MemoryPoolError), QueryBudget(request.user_name, may_exceed_pool=True):
                        store = await self._wait_for_store(request)
                        return await executor.run_function(
                            _RunningScan(request, store, self._node_id).run, request.is_cheap
                        )
                    await asyncio.sleep(_MEMORY_RETRY_INTERVAL_S)
        except TimeoutError:
            message = f"the scan of shard-{request.shard_id} exceeded timeout_ms"
            raise DraftmarkError(ErrorCode.TIMEOUT, message) from None
        finally:
            del self._scan_ids[timeout]

    async def _wait_for_store(self, request: ScanRequest) -> ShardStore:
        try:
            store = self._host.get_store(request.shard_id)
            await store.wait_closed(request.through_tick, _CATCH_UP_TIMEOUT_S)
            await store.wait_resolved(request.schema, request.after_tick, request.through_tick, timeout_s=None)
        except DraftmarkError as error:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, error.message) from None
        return self._host.get_store(request.shard_id)


def register_scan_service(context: ProcessContext, host: ReplicaHost) -> None:
    service = _ScanService(host, context.node_config.node_id)
    context.rpc_server.register(SCAN_SHARD, service.scan_shard)
    context.rpc_server.register(DESCRIBE_SEGMENTS, service.describe_segments)
    context.rpc_server.register(CANCEL_SCAN, service.cancel_scan)


def _list_columns(operation: Aggregation | Preview) -> list[str]:
    names = set(operation.columns) if isinstance(operation, Preview) else collect_input_columns(operation)
    return sorted(names | collect_columns(operation.predicate))
