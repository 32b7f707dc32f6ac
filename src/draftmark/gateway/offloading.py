"""Sends the queries of a busy gateway process to a less busy one on its host. See journal/query-offloading.md.

Any gateway may answer any query, and checks the user and the watermark itself. Loads are therefore only hints.
"""

import asyncio
import dataclasses
import random
import time
import zlib
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import AsyncExitStack, asynccontextmanager
from typing import Any

import msgspec
import pyarrow as pa
from prometheus_client import CollectorRegistry, Counter

from draftmark.arrays.arrow_streams import encode_stream
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import QueryRequest, QueryResult, StreamedResult, User
from draftmark.gateway.process_load import FULL_BACKLOG_LOAD, OFFLOADED_QUERY_LOAD, QUERY_LOAD, ProcessLoad
from draftmark.process.config import GatewayConfig
from draftmark.rpc import Empty, Method, RpcClient, RpcServer
from draftmark.rpc.connection import ErrorBody

MIN_LOAD_DIFFERENCE = 2 * QUERY_LOAD
MAX_SILENCE_S = 0.15
MAX_RESULT_BYTES = 8 << 20  # A query with a larger result runs again in the process that has its client.

_SAMPLE_INTERVAL_S = 0.05
_MAX_OFFLOADED_COUNT = 512
_MAX_SQL_LENGTH = 16 << 10
_MAX_TIMEOUT_MS = 1000
_CALL_TIMEOUT_S = 90.0  # Above every timeout of an offloaded query.
_PROCESS_ERROR_CODES = (ErrorCode.UNAVAILABLE, ErrorCode.INTERNAL)  # The query may succeed in another process.
_SUSPICION_S = 10.0
_LOOPBACK_HOST = "127.0.0.1"


class _Query(msgspec.Struct, frozen=True, array_like=True):
    query_id: int
    request: QueryRequest
    user: User


class _Outcome(msgspec.Struct, frozen=True, array_like=True):
    """Has neither field if the result is streamed or exceeds MAX_RESULT_BYTES."""

    encoded_result: memoryview | None = None
    error: ErrorBody | None = None


_RUN_QUERY = Method("gateway.run_query", _Query, _Outcome)
_CANCEL_QUERY = Method("gateway.cancel_query", int, Empty)
_result_encoder = msgspec.msgpack.Encoder(enc_hook=lambda table: memoryview(encode_stream(table)))
_result_decoder = msgspec.msgpack.Decoder(QueryResult, dec_hook=lambda _, data: pa.ipc.open_stream(data).read_all())


class QueryOffloader:
    def __init__(
        self,
        config: GatewayConfig,
        load: ProcessLoad,
        execute_locally: Callable[[QueryRequest, User], Coroutine[Any, Any, QueryResult]],
        registry: CollectorRegistry,
    ) -> None:
        self._config = config
        self._index = load.index
        self._table = load.table
        self._load = load
        self._execute_locally = execute_locally
        self._counter = Counter("draftmark_offloaded_queries", "Queries sent to another gateway", registry=registry)
        self._client = RpcClient(config.secret)
        self._sibling_indices: list[int] | None = None  # Listed on demand, once for each sample.
        self._suspected_until_s: dict[int, float] = {}
        self._accepted_tasks: dict[int, asyncio.Task[object] | None] = {}
        self._offloaded_count = 0
        self._sample_timer: asyncio.TimerHandle

    @asynccontextmanager
    async def serve(self) -> AsyncIterator[None]:
        """Exchange queries with the other gateways of the host until exit."""
        async with AsyncExitStack() as stack:
            server = RpcServer(self._config.secret)
            server.register(_RUN_QUERY, self._accept_query)
            server.register(_CANCEL_QUERY, self._cancel_query)
            stack.push_async_callback(server.close)
            stack.push_async_callback(self._client.close)
            self._table.ports[self._index] = await server.start(_LOOPBACK_HOST, 0)
            self._table.host_hashes[self._index] = zlib.crc32(self._config.host_id.encode())
            self._sample_loads()
            stack.callback(lambda: self._sample_timer.cancel())
            yield

    def execute_statement(self, request: QueryRequest, user: User) -> Coroutine[Any, Any, QueryResult]:
        return self._route_query(request, user) if _may_offload(request) else self._execute_locally(request, user)

    async def _route_query(self, request: QueryRequest, user: User) -> QueryResult:
        if (index := self._choose_sibling()) is None:
            return await self._run_query(request, user)
        outcome = await self._offload_query(index, _Query(random.getrandbits(63), request, user))
        if outcome.encoded_result is not None:
            return _result_decoder.decode(outcome.encoded_result)
        if outcome.error is not None and outcome.error.code not in _PROCESS_ERROR_CODES:
            raise DraftmarkError(outcome.error.code, outcome.error.message)
        result = await self._run_query(request, user)
        if outcome.error is not None:  # A process that fails quickly has a low load, and would attract every query.
            self._suspected_until_s[index] = time.monotonic() + _SUSPICION_S
            self._remove_sibling(index)
        return result

    def _remove_sibling(self, index: int) -> None:
        self._sibling_indices = [other for other in self._sibling_indices or () if other != index]

    def _choose_sibling(self) -> int | None:
        loads = self._table.loads
        max_load = loads[self._index] % FULL_BACKLOG_LOAD - self._load.loop_load - MIN_LOAD_DIFFERENCE
        if max_load < 0 or self._offloaded_count >= _MAX_OFFLOADED_COUNT:
            return None
        if self._sibling_indices is None:
            self._sibling_indices = self._list_siblings()
        index = min(self._sibling_indices, key=loads.__getitem__, default=None)
        return index if index is not None and loads[index] <= max_load else None

    async def _offload_query(self, index: int, query: _Query) -> _Outcome:
        address = self._get_address(index)
        self._counter.inc()
        self._table.loads[index] += QUERY_LOAD  # Until that process has received the query and published its load.
        self._offloaded_count += 1
        try:
            with self._load.add_load(OFFLOADED_QUERY_LOAD):
                return await self._client.call(address, _RUN_QUERY, query, _CALL_TIMEOUT_S)
        except DraftmarkError:
            self._remove_sibling(index)
            return _Outcome()
        except asyncio.CancelledError:
            self._client.send(address, _CANCEL_QUERY, query.query_id)
            raise
        finally:
            self._offloaded_count -= 1

    async def _run_query(self, request: QueryRequest, user: User) -> QueryResult:
        self._load.change_load(QUERY_LOAD)
        try:
            return await self._execute_locally(request, user)
        finally:
            self._load.change_load(-QUERY_LOAD)

    async def _accept_query(self, query: _Query) -> _Outcome:
        self._accepted_tasks[query.query_id] = asyncio.current_task()
        try:
            result = await self._run_query(query.request, query.user)
        except DraftmarkError as error:
            return _Outcome(error=ErrorBody(error.code, error.message))
        finally:
            del self._accepted_tasks[query.query_id]
        if isinstance(result, StreamedResult) or result.table_bytes > MAX_RESULT_BYTES:
            return _Outcome()
        if result.encoded_bodies is not None:
            result = dataclasses.replace(result, encoded_bodies=None)
        return _Outcome(memoryview(_result_encoder.encode(result)))

    async def _cancel_query(self, query_id: int) -> Empty:
        if task := self._accepted_tasks.get(query_id):
            task.cancel()
        return Empty()

    def _get_address(self, index: int) -> str:
        return f"{_LOOPBACK_HOST}:{self._table.ports[index]:.0f}"

    def _sample_loads(self) -> None:
        self._sample_timer = asyncio.get_running_loop().call_later(_SAMPLE_INTERVAL_S, self._sample_loads)
        self._load.sample_threads(time.monotonic())
        self._sibling_indices = self._list_siblings() if self._offloaded_count else None

    def _list_siblings(self) -> list[int]:
        """Also close the connection to each silent process, which makes its queries run in this one."""
        table, now_s, indices = self._table, time.monotonic(), []
        host_hash = table.host_hashes[self._index]
        for index, other_hash in enumerate(table.host_hashes):
            if other_hash == host_hash and index != self._index:
                if now_s - table.sample_times_s[index] > MAX_SILENCE_S:
                    self._client.close_connection(self._get_address(index), "the gateway is silent")
                elif now_s > self._suspected_until_s.get(index, 0.0):
                    indices.append(index)
        return indices


def _may_offload(request: QueryRequest) -> bool:
    """Other statements have side effects, or mostly wait for nodes, or have requests of any size."""
    return (
        request.mode != "exact"
        and request.min_watermark is None
        and (request.timeout_ms or 0) <= _MAX_TIMEOUT_MS
        and not request.include_group_ids
        and not (request.now and request.now.utcoffset())  # MessagePack would convert it to UTC.
        and len(request.sql) <= _MAX_SQL_LENGTH
        and request.sql.lstrip()[:6].upper().startswith(("SELECT", "WITH"))
    )
