"""Sends query results, which count against the gateway's limit until the client has read them."""

import asyncio
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Protocol

import pyarrow as pa

from draftmark.arrays.table_sizes import MAX_SLICE_BYTES
from draftmark.concurrency.request_priority import ThreadPacer
from draftmark.gateway.api import QueryResult, StreamedResult
from draftmark.protocols.http.messages import JSON_HEADERS, Request, Response
from draftmark.protocols.http.results import ArrowEncoder, JsonEncoder, encode_arrow, encode_json
from draftmark.protocols.result_limit import MAX_UNCOUNTED_RESULT_BYTES, RESULT_LIMIT, ResultHolder, add_buffer_bytes

_ARROW_CONTENT_TYPE = b"application/vnd.apache.arrow.stream"
_ARROW_HEADERS = b"Content-Type: %b\r\n" % _ARROW_CONTENT_TYPE
_MAX_INLINE_ARROW_BYTES = 2 << 20
_MAX_WHOLE_TABLE_BYTES = 8 << 20  # A larger table is encoded only as fast as the client reads it.
_WRITE_SIZE_BYTES = 256 << 10


class ResultEncoder(Protocol):
    def encode_start(self) -> bytes: ...

    def encode_table(self, table: pa.Table) -> Iterator[bytes | memoryview]: ...

    def encode_end(self) -> bytes: ...


class ResultSender:
    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(4, "encode")

    def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)

    async def send_result(self, request: Request, result: QueryResult) -> Response | None:
        """Return the response if it is too small to count against the limit, or else send it."""
        if is_arrow := _ARROW_CONTENT_TYPE in request.headers.get(b"accept", b""):
            encode_result, headers, max_inline_bytes = encode_arrow, _ARROW_HEADERS, _MAX_INLINE_ARROW_BYTES
        else:
            encode_result, headers, max_inline_bytes = encode_json, JSON_HEADERS, MAX_SLICE_BYTES
        bodies, table_bytes = {} if result.encoded_bodies is None else result.encoded_bodies, result.table_bytes
        if table_bytes > _MAX_WHOLE_TABLE_BYTES or isinstance(result, StreamedResult):
            await self.stream_result(
                request, result, ArrowEncoder(result) if is_arrow else JsonEncoder(result), headers
            )
        elif table_bytes <= max_inline_bytes:
            if headers not in bodies:
                bodies[headers] = encode_result(result)
            response = Response(bodies[headers], headers)
            if (body_bytes := sum(map(len, response.buffers))) <= MAX_UNCOUNTED_RESULT_BYTES:
                return response
            with _hold_result(request, add_buffer_bytes(table_bytes) + body_bytes):
                request.send_response(response)  # On a busy gateway, a second write would wait for other queries.
                await request.channel.drain_output()
        else:
            with _hold_result(request, add_buffer_bytes(table_bytes)) as holder:
                if headers not in bodies:
                    encoding = self._executor.submit(encode_result, result)
                    bodies[headers] = await asyncio.wrap_future(encoding)
                holder.reserve_bytes(body_bytes := sum(map(len, bodies[headers])))
                request.start_response(headers, body_bytes)
                for buffer in bodies[headers]:
                    await _write_buffer(request, buffer, holder)
        return None

    async def stream_result(
        self, request: Request, result: QueryResult, encoder: ResultEncoder, headers: bytes
    ) -> None:
        rows = result.table
        with _hold_result(request, add_buffer_bytes(result.table_bytes)) as holder:
            first_buffer = encoder.encode_start()
            request.start_response(headers)
            await _write_buffer(request, first_buffer, holder)
            while rows is not None:
                async for buffer in self._encode_in_thread(encoder.encode_table(rows)):
                    await _write_buffer(request, buffer, holder)
                rows = await anext(result.more_rows, None) if isinstance(result, StreamedResult) else None
            await _write_buffer(request, encoder.encode_end(), holder)
            await request.end_response()

    async def _encode_in_thread(self, buffers: Iterator[bytes | memoryview]) -> AsyncIterator[bytes | memoryview]:
        loop, pacer = asyncio.get_running_loop(), ThreadPacer()

        def encode_buffer() -> bytes | memoryview | None:
            pacer.yield_to_requests()
            return next(buffers, None)

        while (buffer := await loop.run_in_executor(self._executor, encode_buffer)) is not None:
            yield buffer


@contextmanager
def _hold_result(request: Request, size_bytes: int) -> Iterator[ResultHolder]:
    holder = ResultHolder(RESULT_LIMIT, request.user.name, request.channel.transport.abort)
    try:
        holder.reserve_bytes(size_bytes)
        yield holder
    finally:
        holder.release_bytes(holder.size_bytes)


async def _write_buffer(request: Request, buffer: bytes | memoryview, holder: ResultHolder) -> None:
    for start in range(0, len(buffer), _WRITE_SIZE_BYTES):
        await request.write_body(bytes(buffer[start : start + _WRITE_SIZE_BYTES]))  # A view would keep `buffer` alive.
        holder.record_progress()
        if len(buffer) > _WRITE_SIZE_BYTES:
            await asyncio.sleep(0)  # A write to a fast reader never yields to the event loop.
