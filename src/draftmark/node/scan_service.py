"""Scans of one replica's rows, for exact mode, previews, refinement and audits."""

import asyncio
import os
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pyarrow as pa

from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.replica_host import ReplicaHost
from draftmark.rpc import Empty, Method
from draftmark.scan.aggregate import scan_rows
from draftmark.scan.predicates import collect_columns, match_rows
from draftmark.schema import TableSchema
from draftmark.sql.aggregation import Aggregation, Predicate

# A replica that has not closed the tick by then is behind, and the gateway asks another.
_CATCH_UP_TIMEOUT_S = 0.5


class Preview(msgspec.Struct, frozen=True):
    columns: tuple[str, ...]
    predicate: Predicate
    limit: int


class ScanRequest(msgspec.Struct, frozen=True):
    """Evaluates `aggregation` or `preview` on the rows stamped in (after_tick, through_tick]."""

    scan_id: bytes
    shard_id: int
    schema: TableSchema
    after_tick: int
    through_tick: int
    timeout_s: float
    is_background: bool
    aggregation: Aggregation | None = None
    preview: Preview | None = None


class ScanResponse(msgspec.Struct, frozen=True):
    payload: bytes  # A partial result for an aggregation, an Arrow stream for a preview.
    row_count: int  # The rows that were read, matching or not.
    duration_s: float


SCAN_SHARD = Method("scan_shard", ScanRequest, ScanResponse, "scans")
CANCEL_SCAN = Method("cancel_scan", bytes, Empty, "scans")


class _ScanPool:
    """Threads of one priority behind a bounded queue."""

    def __init__(self, name: str, thread_count: int, max_scan_count: int, niceness: int) -> None:
        # On Linux, nice() applies to the calling thread alone.
        self.executor = ThreadPoolExecutor(thread_count, name, initializer=os.nice, initargs=(niceness,))
        self.max_scan_count = max_scan_count
        self.scan_count = 0


class _Scan:
    """One request in progress. Cancellation takes effect between chunks."""

    def __init__(self, request: ScanRequest) -> None:
        self.request = request
        self.cancellation = threading.Event()
        self._deadline = time.monotonic() + request.timeout_s
        self._row_count = 0

    def run(self, chunks: Iterator[pa.Table]) -> ScanResponse:
        request = self.request
        start_time = time.monotonic()
        if request.preview:
            payload = _collect_preview(request.schema, request.preview, self._count_chunks(chunks))
        else:
            assert request.aggregation
            payload = scan_rows(request.schema, request.aggregation, self._count_chunks(chunks))
        return ScanResponse(payload, self._row_count, time.monotonic() - start_time)

    def _count_chunks(self, chunks: Iterator[pa.Table]) -> Iterator[pa.Table]:
        self._check_cancellation()
        for chunk in chunks:
            self._row_count += chunk.num_rows
            yield chunk
            self._check_cancellation()

    def _check_cancellation(self) -> None:
        if self.cancellation.is_set() or time.monotonic() > self._deadline:
            raise DraftmarkError(ErrorCode.TIMEOUT, f"the scan of shard-{self.request.shard_id} exceeded timeout_ms")


class _ScanService:
    def __init__(self, host: ReplicaHost) -> None:
        self._host = host
        self._foreground_pool = _ScanPool("refine", thread_count=2, max_scan_count=16, niceness=0)
        self._background_pool = _ScanPool("scan", thread_count=2, max_scan_count=256, niceness=5)
        self._scans: set[_Scan] = set()

    async def scan_shard(self, request: ScanRequest) -> ScanResponse:
        pool = self._background_pool if request.is_background else self._foreground_pool
        if pool.scan_count >= pool.max_scan_count:
            raise DraftmarkError(ErrorCode.OVERLOADED, f"the node is at its limit of {pool.max_scan_count} scans")
        scan = _Scan(request)
        self._scans.add(scan)
        pool.scan_count += 1
        try:
            chunks = await self._open_rows(request)
            return await asyncio.get_running_loop().run_in_executor(pool.executor, scan.run, chunks)
        finally:
            scan.cancellation.set()
            pool.scan_count -= 1
            self._scans.discard(scan)

    async def cancel_scan(self, scan_id: bytes) -> Empty:
        for scan in self._scans:
            if scan.request.scan_id == scan_id:
                scan.cancellation.set()
        return Empty()

    async def _open_rows(self, request: ScanRequest) -> Iterator[pa.Table]:
        try:
            await self._host.get_store(request.shard_id).wait_closed(request.through_tick, _CATCH_UP_TIMEOUT_S)
        except DraftmarkError as error:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, error.message) from None
        predicate, columns = _plan_read(request)
        return self._host.get_store(request.shard_id).read_rows(
            request.schema, request.after_tick, request.through_tick, columns, predicate
        )


def register_scan_service(context: ProcessContext, host: ReplicaHost) -> None:
    service = _ScanService(host)
    context.rpc_server.register(SCAN_SHARD, service.scan_shard)
    context.rpc_server.register(CANCEL_SCAN, service.cancel_scan)


def _plan_read(request: ScanRequest) -> tuple[Predicate, list[str]]:
    """Return the predicate of `request` and the columns that it needs: at least one, to carry the row count."""
    if request.preview:
        predicate, names = request.preview.predicate, set(request.preview.columns)
    else:
        assert request.aggregation
        predicate, names = request.aggregation.predicate, {key.column for key in request.aggregation.group_keys}
        for measure in request.aggregation.measures:
            names |= collect_columns(measure.filter) | ({measure.column} if measure.column else set())
    return predicate, sorted(names | collect_columns(predicate)) or [request.schema.columns[0].name]


def create_preview_schema(schema: TableSchema, columns: tuple[str, ...]) -> pa.Schema:
    """Return the schema of a preview. Text is plain: a dictionary would carry the values of rows that were left out."""
    fields = [schema.to_arrow().field(name) for name in columns]
    return pa.schema(
        [field.with_type(pa.string()) if pa.types.is_dictionary(field.type) else field for field in fields]
    )


def _collect_preview(schema: TableSchema, preview: Preview, chunks: Iterator[pa.Table]) -> bytes:
    preview_schema = create_preview_schema(schema, preview.columns)
    remaining_count = preview.limit
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, preview_schema) as writer:
        for chunk in chunks:
            indices = match_rows(preview.predicate, chunk).nonzero()[0][:remaining_count]
            writer.write_table(chunk.select(preview.columns).take(indices).cast(preview_schema))
            remaining_count -= len(indices)
            if not remaining_count:
                break
    return sink.getvalue().to_pybytes()
