"""Cursors over one replica's rows, from which a gateway streams a result of any size."""

import asyncio
from collections.abc import Iterator
from dataclasses import dataclass, field

import msgspec
import pyarrow as pa

from draftmark.arrays.arrow_streams import encode_stream
from draftmark.arrays.table_sizes import combine_column, measure_row_texts, split_by_bytes
from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.fair_share import FairExecutor
from draftmark.concurrency.query_budget import QueryBudget, check_budget
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.replica_host import ReplicaHost
from draftmark.rpc import Method
from draftmark.scan.predicates import collect_columns, match_rows, split_off_expressions
from draftmark.scan.preview import create_preview_schema
from draftmark.sql.aggregation import Predicate
from draftmark.storage.shard_store import ShardStore

PAGE_BYTES = 1 << 20

_MAX_CURSOR_COUNT = 128
_CURSOR_TIMEOUT_S = 10.0  # The gateway reads a cursor to its end at once, whatever the speed of its client.
_CATCH_UP_TIMEOUT_S = 0.5
_LOOKUP_TIMEOUT_S = 5.0
_MAX_PAGE_CHUNK_COUNT = 64  # A page of few matching rows ends early, so that each request is short.


class PageRequest(msgspec.Struct, frozen=True):
    """Page 0 opens a cursor on the rows in (after_tick, through_tick], or on about `max_row_count` of the first.

    The order of rows differs between replicas, so the other pages can come only from the same one.
    """

    cursor_id: bytes
    page_index: int
    shard_id: int
    schema: TableSchema
    after_tick: int
    through_tick: int
    max_row_count: int
    columns: tuple[str, ...]
    predicate: Predicate
    user_name: str


class PageResponse(msgspec.Struct, frozen=True):
    payload: memoryview  # An Arrow stream.
    is_last: bool
    through_tick: int  # Of the cursor's rows.
    row_count: int  # The rows that the cursor has read so far, matching or not.
    node_id: str


READ_PAGE = Method("read_page", PageRequest, PageResponse, "scans")


@dataclass
class _Cursor:
    slices: Iterator[pa.Table]
    through_tick: int
    row_counts: list[int]
    page_index: int = 0
    expiry: asyncio.TimerHandle | None = field(default=None, repr=False)


def _open_cursor(request: PageRequest, store: ShardStore) -> _Cursor:
    schema, row_counts = request.schema, list[int]()
    through_tick = store.find_split_tick(
        schema.table_id, request.after_tick, request.through_tick, request.max_row_count
    )
    column_predicate, remainder = split_off_expressions(request.predicate)
    columns = sorted({*request.columns, *collect_columns(remainder)})
    chunks = store.read_rows(schema, request.after_tick, through_tick, columns, column_predicate, row_counts.append)
    page_schema = create_preview_schema(schema, request.columns)

    def generate_slices() -> Iterator[pa.Table]:
        for chunk in chunks:
            rows = chunk.select(request.columns).filter(match_rows(remainder, chunk))
            row_bytes = measure_row_texts(list(map(combine_column, rows.columns)), rows.num_rows) + 8 * rows.num_columns
            for start, stop in split_by_bytes(row_bytes, PAGE_BYTES) or [(0, 0)]:
                yield rows[start:stop].cast(page_schema)

    return _Cursor(generate_slices(), through_tick, row_counts)


def _read_page(cursor: _Cursor, request: PageRequest) -> tuple[memoryview, bool]:
    tables, size_bytes, is_last = [create_preview_schema(request.schema, request.columns).empty_table()], 0, False
    while size_bytes < PAGE_BYTES and len(tables) <= _MAX_PAGE_CHUNK_COUNT and not is_last:
        check_budget()
        if not (is_last := (rows := next(cursor.slices, None)) is None):
            tables.append(rows)
            size_bytes += tables[-1].nbytes
    return memoryview(encode_stream(pa.concat_tables(tables).combine_chunks())), is_last


class _ExportService:
    def __init__(self, host: ReplicaHost, node_id: str) -> None:
        self._host = host
        self._node_id = node_id
        self._executor = FairExecutor(2, 256, "exports", niceness=5)
        self._cursors: dict[bytes, _Cursor] = {}

    async def read_page(self, request: PageRequest) -> PageResponse:
        cursor = self._cursors.pop(request.cursor_id, None)
        if cursor and cursor.expiry:
            cursor.expiry.cancel()
        if request.page_index == 0:
            cursor = await self._create_cursor(request)
        if cursor is None or cursor.page_index != request.page_index:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"the cursor on shard-{request.shard_id} has expired")
        with QueryBudget(request.user_name):
            payload, is_last = await self._executor.run_function(lambda: _read_page(cursor, request))
        if not is_last:
            loop = asyncio.get_running_loop()
            cursor.page_index += 1
            cursor.expiry = loop.call_later(_CURSOR_TIMEOUT_S, self._cursors.pop, request.cursor_id, None)
            self._cursors[request.cursor_id] = cursor
        return PageResponse(payload, is_last, cursor.through_tick, sum(cursor.row_counts), self._node_id)

    async def _create_cursor(self, request: PageRequest) -> _Cursor:
        if len(self._cursors) >= _MAX_CURSOR_COUNT:
            raise DraftmarkError(ErrorCode.OVERLOADED, f"{self._node_id} has {_MAX_CURSOR_COUNT} exports in progress")
        try:
            store = self._host.get_store(request.shard_id)
            await store.wait_closed(request.through_tick, _CATCH_UP_TIMEOUT_S)
            await store.wait_resolved(request.schema, request.after_tick, request.through_tick, _LOOKUP_TIMEOUT_S)
        except DraftmarkError as error:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, error.message) from None
        return _open_cursor(request, self._host.get_store(request.shard_id))


def register_export_service(context: ProcessContext, host: ReplicaHost) -> None:
    context.rpc_server.register(READ_PAGE, _ExportService(host, context.node_config.node_id).read_page)
