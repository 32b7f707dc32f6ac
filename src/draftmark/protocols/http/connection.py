"""One HTTP connection: bounds what a client can make it hold before its request is authenticated."""

import asyncio
from collections.abc import Coroutine
from typing import Any, NamedTuple, cast

from aiohttp import EMPTY_PAYLOAD, StreamReader, web
from aiohttp.http import HttpProcessingError, RawRequestMessage

from draftmark.errors import DraftmarkError
from draftmark.gateway.admission import MAX_UNCOUNTED_REQUEST_BYTES, CapacityLimit, Reservation
from draftmark.gateway.api import User
from draftmark.protocols.connection_limit import ConnectionLimit

MAX_HEAD_BYTES = 16 << 10

_SLICE_BYTES = 4 << 10
_UNAUTHENTICATED_USER_NAME = ":"  # No user has this name.


class ConnectionLimits(NamedTuple):
    """The limits that the connections of a server share, and the encoded response for each."""

    connections: ConnectionLimit
    pipelined_bytes: CapacityLimit
    connection_refusal: bytes
    pipeline_refusal: bytes
    head_refusal: bytes


class HttpConnection(web.RequestHandler):
    """aiohttp limits each header and their number, but not their total, which can then take 4 MB."""

    def __init__(self, server: web.Server, limits: ConnectionLimits) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,  # decode_rows decompresses in a thread, under a size limit.
            keepalive_timeout=600,
            read_bufsize=128 << 10,  # A waiting upload buffers twice this, and one more read.
        )
        self._limits = limits
        self._user_name = _UNAUTHENTICATED_USER_NAME
        self._authenticated_body: StreamReader = EMPTY_PAYLOAD
        self._body: StreamReader = EMPTY_PAYLOAD  # Of the last request that the parser has emitted.
        self._head_bytes = 0  # Of unfinished headers and trailers.
        self._response_count = 0
        self._pipelined_data = b""  # Not parsed until the earlier requests are answered.
        self._pipeline_reservation: Reservation | None = None  # While there is one, the transport does not read.
        self._refusal = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._open_transport = cast(asyncio.Transport, transport)  # aiohttp clears `transport` before it is flushed.
        self._limits.connections.add_connection(self._evict_connection, transport.get_extra_info("peername"))
        super().connection_made(transport)

    def connection_lost(self, exc: BaseException | None) -> None:
        super().connection_lost(exc)
        self._limits.connections.remove_connection(self._evict_connection)
        self._hold_pipelined_data(b"")

    def admit_request(self, user: User, body: StreamReader) -> None:
        """Accept an authenticated request, or raise OVERLOADED if its connection exceeds the limit."""
        if self.transport:
            self._limits.connections.assign_user(self._evict_connection, user)
        self._user_name, self._authenticated_body = user.name, body

    def _evict_connection(self) -> None:
        if self._request_count > self._response_count or self._refusal or self._open_transport.is_closing():
            self._open_transport.abort()
        else:
            self._refuse_next_request(self._limits.connection_refusal)

    def data_received(self, data: bytes) -> None:
        if self._close:  # The server is stopping, and aiohttp discards all input.
            return
        if not data and not self._refusal:
            self._parse_slice(b"")  # aiohttp resumes its parser this way.
        data, offset = self._pipelined_data + data, 0
        while offset < len(data) and not self._refusal and not self._has_complete_request():
            is_exempt = not self._body.is_eof() and (self._body is self._authenticated_body or self._reading_paused)
            end = len(data) if is_exempt else offset + _SLICE_BYTES
            self._parse_slice(data[offset:end])
            offset = end
        self._hold_pipelined_data(b"" if self._refusal else data[offset:])

    def _has_complete_request(self) -> bool:
        """Return whether a request has arrived in full and is not answered yet."""
        return self._request_count - (not self._body.is_eof()) > self._response_count

    def _parse_slice(self, data: bytes) -> None:
        body, body_bytes, was_complete = self._body, self._body.total_bytes, self._body.is_eof()
        request_count = self._request_count
        super().data_received(data)
        if self._messages:
            message, self._body = self._messages[-1]
            if isinstance(message, RawRequestMessage) and message.upgrade:  # The parser may discard what follows it.
                self._messages[-1] = message._replace(should_close=True), self._body
        if self._body is not body and not body.is_eof():  # aiohttp queues a parser error as the next request.
            body.set_exception(web.RequestPayloadError("its chunked encoding is malformed"))
        is_in_body = body.total_bytes > body_bytes or (not was_complete and (self._reading_paused or body.is_eof()))
        self._head_bytes = 0 if is_in_body or self._request_count > request_count else self._head_bytes + len(data)
        if self._head_bytes >= MAX_HEAD_BYTES:
            self._refuse_next_request(self._limits.head_refusal)

    def _hold_pipelined_data(self, data: bytes) -> None:
        if previous := self._pipeline_reservation:
            previous.release()
        self._pipelined_data, self._pipeline_reservation = data, None
        if len(data) > MAX_UNCOUNTED_REQUEST_BYTES:
            try:
                self._pipeline_reservation = self._limits.pipelined_bytes.reserve(len(data), self._user_name)
            except DraftmarkError:
                self._pipelined_data = b""
                self._refuse_next_request(self._limits.pipeline_refusal)
        if self._pipeline_reservation:
            self._pause_pipeline()
        elif previous and self.transport and not self._reading_paused:
            self.transport.resume_reading()

    def _pause_pipeline(self) -> None:
        if self._pipeline_reservation and not self._open_transport.is_closing():
            self._open_transport.pause_reading()

    def resume_reading(self, resume_parser: bool = True) -> None:
        super().resume_reading(resume_parser)
        self._pause_pipeline()

    def _handle_request(self, *arguments: Any, **options: Any) -> Coroutine[Any, Any, tuple[web.StreamResponse, bool]]:
        self._pause_pipeline()  # aiohttp has just resumed the transport if its queue of requests was full.
        return super()._handle_request(*arguments, **options)

    async def finish_response(self, *arguments: Any, **options: Any) -> tuple[web.StreamResponse, bool]:
        result = await super().finish_response(*arguments, **options)
        self._response_count += 1
        self._send_pending_refusal()
        self.data_received(b"")
        return result

    def _refuse_next_request(self, refusal: bytes) -> None:
        self._refusal = refusal
        if self._messages and not self._body.is_eof():
            self._messages.pop()
        self._send_pending_refusal()

    def _send_pending_refusal(self) -> None:
        """A client matches responses to requests by their order, so all complete requests are answered first."""
        if self._refusal and not self._has_complete_request() and self.transport:
            self.transport.write(self._refusal)
            # Closing with the request unread resets the connection, and the client may then lose the response.
            self._loop.call_later(0.1, self.transport.abort)

    def log_exception(self, *arguments: Any, **options: Any) -> None:
        """Skip the errors of malformed requests. They quote the offending line, which may hold a token."""
        if not isinstance(options.get("exc_info"), HttpProcessingError | web.RequestPayloadError):
            super().log_exception(*arguments, **options)
