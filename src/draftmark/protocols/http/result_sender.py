"""Sends query results, which count against the gateway's limit until the client has read them."""

import asyncio
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from typing import Protocol

import pyarrow as pa
from aiohttp import web

from draftmark.gateway.api import QueryResult, StreamedResult
from draftmark.protocols.http.results import ArrowEncoder, JsonEncoder, encode_arrow, encode_json
from draftmark.protocols.result_limit import MAX_UNCOUNTED_RESULT_BYTES, RESULT_LIMIT, ResultHolder, add_buffer_bytes
from draftmark.request_priority import ThreadPacer
from draftmark.table_sizes import MAX_SLICE_BYTES

ARROW_CONTENT_TYPE = "application/vnd.apache.arrow.stream"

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

    async def send_result(self, request: web.Request, result: QueryResult, user_name: str) -> web.StreamResponse:
        if ARROW_CONTENT_TYPE in request.headers.get("Accept", ""):
            encode_result, content_type, max_inline_bytes = encode_arrow, ARROW_CONTENT_TYPE, _MAX_INLINE_ARROW_BYTES
        else:
            encode_result, content_type, max_inline_bytes = encode_json, "application/json", MAX_SLICE_BYTES
        bodies = {} if result.encoded_bodies is None else result.encoded_bodies
        table_bytes, headers = result.table_bytes, {"Content-Type": content_type}
        if table_bytes > _MAX_WHOLE_TABLE_BYTES or isinstance(result, StreamedResult):
            encoder = ArrowEncoder(result) if content_type == ARROW_CONTENT_TYPE else JsonEncoder(result)
            return await self.stream_result(request, result, user_name, encoder, headers)
        if table_bytes <= max_inline_bytes:
            if content_type not in bodies:
                bodies[content_type] = [b"".join(encode_result(result))]
            return await _send_body(request, bodies[content_type][0], content_type, user_name, table_bytes)
        response = web.StreamResponse(headers=headers)
        with _hold_result(request, response, user_name, table_bytes) as holder:
            if content_type not in bodies:
                encoding = self._executor.submit(lambda: list(encode_result(result)))
                bodies[content_type] = await asyncio.wrap_future(encoding)
            response.content_length = body_bytes = sum(map(len, bodies[content_type]))
            holder.reserve_bytes(body_bytes)
            for piece in bodies[content_type]:
                await _write_piece(request, response, piece, holder)
        return response

    async def stream_result(
        self, request: web.Request, result: QueryResult, user_name: str, encoder: ResultEncoder, headers: dict[str, str]
    ) -> web.StreamResponse:
        response, rows = web.StreamResponse(headers=headers), result.table
        with _hold_result(request, response, user_name, result.table_bytes) as holder:
            await _write_piece(request, response, encoder.encode_start(), holder)
            while rows is not None:
                async for piece in self._encode_in_thread(encoder.encode_table(rows)):
                    await _write_piece(request, response, piece, holder)
                rows = await anext(result.more_rows, None) if isinstance(result, StreamedResult) else None
            await _write_piece(request, response, encoder.encode_end(), holder)
        return response

    async def _encode_in_thread(self, pieces: Iterator[bytes | memoryview]) -> AsyncIterator[bytes | memoryview]:
        loop, pacer = asyncio.get_running_loop(), ThreadPacer()

        def encode_piece() -> bytes | memoryview | None:
            pacer.yield_to_requests()
            return next(pieces, None)

        while (piece := await loop.run_in_executor(self._executor, encode_piece)) is not None:
            yield piece


@contextmanager
def _hold_result(
    request: web.Request, response: web.StreamResponse, user_name: str, table_bytes: int
) -> Iterator[ResultHolder]:
    holder = ResultHolder(RESULT_LIMIT, user_name, partial(_abort_connection, request))
    try:
        holder.reserve_bytes(add_buffer_bytes(table_bytes))
        yield holder
    except ConnectionError:
        _abort_connection(request)
    except BaseException:
        if response.prepared:  # The client must not take a part of the body for all of it.
            _abort_connection(request)
        raise
    finally:
        holder.release_bytes(holder.size_bytes)


async def _send_body(
    request: web.Request, body: bytes, content_type: str, user_name: str, table_bytes: int
) -> web.Response:
    """Write the headers and `body` at once. On a busy gateway, each further write would wait for other queries."""
    response = web.Response(body=body, content_type=content_type)
    if len(body) > MAX_UNCOUNTED_RESULT_BYTES:
        with _hold_result(request, response, user_name, table_bytes) as holder:
            holder.reserve_bytes(len(body))
            await response.prepare(request)
            await response.write_eof()
    return response


async def _write_piece(
    request: web.Request, response: web.StreamResponse, piece: bytes | memoryview, holder: ResultHolder
) -> None:
    await response.prepare(request)
    for start in range(0, len(piece), _WRITE_SIZE_BYTES):
        await response.write(bytes(piece[start : start + _WRITE_SIZE_BYTES]))  # A view would keep all of `piece` alive.
        holder.record_progress()
        if len(piece) > _WRITE_SIZE_BYTES:
            await asyncio.sleep(0)  # A write to a fast reader never yields to the event loop.


def _abort_connection(request: web.Request) -> None:
    if request.transport:
        request.transport.abort()
