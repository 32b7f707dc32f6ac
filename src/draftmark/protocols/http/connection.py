"""One HTTP connection: parses requests, answers them in order, and bounds what a client can make it hold."""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NamedTuple, cast

import httptools

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.admission import MAX_UNCOUNTED_REQUEST_BYTES, CapacityLimit, Reservation
from draftmark.gateway.api import User
from draftmark.protocols.connection_limit import ConnectionLimit
from draftmark.protocols.disconnection import require_open_connection
from draftmark.protocols.http.channel import Channel
from draftmark.protocols.http.messages import Request

MAX_HEAD_BYTES = 16 << 10
IDLE_TIMEOUT_S = 600.0

_SLICE_BYTES = 4 << 10  # The parser cannot stop after a request, so this bounds the requests that it emits early.
_DISCARD_TIMEOUT_S = 30
_LINGER_S = 0.1
_UNAUTHENTICATED_USER_NAME = ":"  # No user has this name.
_FRAMING_HEADER_NAMES = (b"content-length", b"transfer-encoding")
_READ_ONLY_METHODS = (b"GET", b"HEAD")


class ConnectionLimits(NamedTuple):
    """The limits that the connections of a server share."""

    connections: ConnectionLimit
    pipelined_bytes: CapacityLimit
    discard_lock: asyncio.Lock


class HttpConnection(asyncio.Protocol):
    """The methods `on_*` are the parser's callbacks. `answer_request` must send one response, or close the channel."""

    def __init__(
        self,
        answer_request: Callable[["HttpConnection", Request], Awaitable[None]],
        limits: ConnectionLimits,
        open_connections: set["HttpConnection"],
    ) -> None:
        self.task: asyncio.Task[None] | None = None  # Answers the first of `_requests`.
        self._answer_request = answer_request
        self._limits = limits
        self._open_connections = open_connections
        self._loop = asyncio.get_running_loop()
        self._target_parts: list[bytes] = []
        self._headers: dict[bytes, bytes] = {}
        self.on_url, self.on_header = self._target_parts.append, self._headers.setdefault
        self._parser = httptools.HttpRequestParser(self)
        self._requests: deque[Request] = deque()  # Unanswered.
        self._receiving: Request | None = None  # The request whose body the parser is in.
        self._is_upgrade = False
        self._is_input_ignored = False
        self._head_bytes = 0  # Of unfinished headers and trailers.
        self._user_name = _UNAUTHENTICATED_USER_NAME
        self._pipelined_data = b""  # Not parsed until the earlier requests are answered.
        self._pipeline_reservation: Reservation | None = None
        self._idle_since_s = time.monotonic()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._channel = Channel(cast(asyncio.Transport, transport))
        self._open_connections.add(self)
        self._limits.connections.add_connection(self._evict_connection, self._channel.peer_address)
        self._idle_timer = self._loop.call_later(IDLE_TIMEOUT_S, self._check_idle_time)

    def connection_lost(self, exc: BaseException | None) -> None:
        self._open_connections.discard(self)
        self._limits.connections.remove_connection(self._evict_connection)
        self._idle_timer.cancel()
        self._ignore_input()
        while self._requests:  # The channel may refer to one, and a cycle would keep its body.
            self._requests.pop().chunks.clear()
        self._receiving = None
        if self.task:
            self.task.cancel()

    def pause_writing(self) -> None:
        self._channel.pause_writing()

    def resume_writing(self) -> None:
        self._channel.resume_writing()

    def admit_request(self, request: Request, user: User) -> None:
        """Accept an authenticated request, or raise OVERLOADED if its connection exceeds the limit."""
        if user.name != self._user_name:
            try:
                self._limits.connections.assign_user(self._evict_connection, user)
            except DraftmarkError:
                request.is_last = True
                raise
            self._user_name = user.name
        request.user, request.is_authenticated = user, True

    def close_after_response(self) -> None:
        if self._requests:
            self._requests[0].is_last = True
        else:
            self._channel.transport.close()

    def abort_connection(self) -> None:
        self._channel.transport.abort()

    def _evict_connection(self) -> None:
        if self._requests or self._is_input_ignored or self._channel.transport.is_closing():
            self.abort_connection()
        else:
            self._refuse_input(ErrorCode.OVERLOADED, "the gateway is at its limit of HTTP connections; retry later")
            self._loop.call_later(_LINGER_S, self.abort_connection)  # Also if the client does not read the response.

    def _check_idle_time(self) -> None:
        idle_s = 0.0 if self._requests else time.monotonic() - self._idle_since_s
        if idle_s >= IDLE_TIMEOUT_S:
            self.abort_connection()
        else:
            self._idle_timer = self._loop.call_later(IDLE_TIMEOUT_S - idle_s, self._check_idle_time)

    def data_received(self, data: bytes) -> None:
        data, offset, requests = self._pipelined_data + data, 0, self._requests
        while offset < len(data) and not self._is_input_ignored and not (requests and requests[0].is_complete):
            end = len(data) if self._receiving and self._receiving.is_authenticated else offset + _SLICE_BYTES
            self._parse_slice(data[offset:end])
            offset = end
        if (offset < len(data) or self._pipelined_data) and not self._is_input_ignored:
            self._hold_pipelined_data(data[offset:])

    def _parse_slice(self, data: bytes) -> None:
        self._head_bytes += len(data)
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserUpgrade as upgrade:
            self._decline_upgrade(data[upgrade.args[0] :])
        except httptools.HttpParserError as error:  # Its text is a constant, so it never has a token.
            self._refuse_input(ErrorCode.INVALID_REQUEST, f"the request is malformed: {error}")
        if self._head_bytes >= MAX_HEAD_BYTES:
            self._refuse_input(ErrorCode.LIMIT_EXCEEDED, f"the request line and headers exceed {MAX_HEAD_BYTES} bytes")

    def _decline_upgrade(self, remaining_data: bytes) -> None:
        """The parser takes the body of an upgrade offer for another protocol, so a new parser reads it."""
        assert self._receiving is not None
        headers = self._receiving.headers
        framing = b"".join(b"%b: %b\r\n" % (name, headers[name]) for name in _FRAMING_HEADER_NAMES if name in headers)
        self._parser, self._is_upgrade = httptools.HttpRequestParser(self), False
        self._parse_slice(b"POST / HTTP/1.1\r\n%b\r\n%b" % (framing, remaining_data))

    def on_headers_complete(self) -> None:
        if self._receiving is None:  # Otherwise these are the headers from `_decline_upgrade`.
            parser, headers = self._parser, {name.lower(): value for name, value in reversed(self._headers.items())}
            self._is_upgrade = parser.should_upgrade()
            is_last, target = self._is_upgrade or not parser.should_keep_alive(), b"".join(self._target_parts)
            self._add_request(
                Request(self._channel, parser.get_method(), target, parser.get_http_version(), headers, is_last)
            )
        self._head_bytes = 0

    def on_body(self, chunk: bytes) -> None:
        assert self._receiving is not None
        self._head_bytes = 0
        self._receiving.add_chunk(chunk)

    def on_message_complete(self) -> None:
        self._head_bytes = 0
        self._target_parts.clear()
        self._headers.clear()
        if self._receiving and not self._is_upgrade:
            self._receiving.end_body()
            self._receiving = None

    def _add_request(self, request: Request) -> None:
        self._receiving = request
        self._requests.append(request)
        if self.task is None:
            self.task = self._loop.create_task(self._serve_request(request))

    def _hold_pipelined_data(self, data: bytes) -> None:
        if self._pipeline_reservation:
            self._pipeline_reservation.release()
        self._pipelined_data, self._pipeline_reservation = data, None
        if len(data) <= MAX_UNCOUNTED_REQUEST_BYTES:
            self._channel.resume_reading(self)
            return
        try:
            self._pipeline_reservation = self._limits.pipelined_bytes.reserve(len(data), self._user_name)
            self._channel.pause_reading(self)
        except DraftmarkError as error:
            self._refuse_input(error.code, error.message)

    def _ignore_input(self) -> None:
        self._is_input_ignored = True
        self._hold_pipelined_data(b"")

    def _refuse_input(self, code: ErrorCode, message: str) -> None:
        """Fail the unfinished or next request. A client matches responses by order, so earlier ones are answered."""
        if not self._is_input_ignored:
            self._ignore_input()
            if self._receiving is None:
                self._add_request(Request(self._channel, b"GET", b"", "1.1", {}, is_last=True))
            assert self._receiving is not None
            self._receiving.end_body(DraftmarkError(code, message))

    async def _serve_request(self, request: Request) -> None:
        channel = self._channel
        try:
            if request.method not in _READ_ONLY_METHODS:  # A probe may half-close, and still expects its response.
                require_open_connection(channel.transport)  # An abandoned write must not pass for a current one.
            if b"expect" in request.headers and request.version == "1.1" and not request.is_complete:
                channel.write_buffers([b"HTTP/1.1 100 Continue\r\n\r\n"])
            await self._answer_request(self, request)
            if not request.is_complete:
                await self._discard_body(request)
            if channel.is_writing_paused:
                await channel.drain_output()
        except BaseException as error:
            self.abort_connection()
            # A cancelled task would keep its traceback, and so the result, in a cycle with this connection.
            if isinstance(error, ConnectionError | asyncio.CancelledError):
                return
            raise
        if channel.transport.is_closing():
            return
        self._requests.popleft()
        self._idle_since_s = time.monotonic()
        if request.is_last:
            self._close_connection(request)
            return
        self.task = self._loop.create_task(self._serve_request(self._requests[0])) if self._requests else None
        if self._pipelined_data:
            self.data_received(b"")

    def _close_connection(self, last_request: Request) -> None:
        self._ignore_input()
        self._requests.clear()
        if last_request.error:  # Closing with input unread resets the connection, and the client may lose the response.
            self._loop.call_later(_LINGER_S, self._channel.transport.close)
        else:
            self._channel.transport.close()

    async def _discard_body(self, request: Request) -> None:
        """Read refused bodies at one chunk per loop iteration in all. Unpaced, hundreds stall the loop for seconds."""
        discard_lock = self._limits.discard_lock
        with suppress(TimeoutError, DraftmarkError):
            async with asyncio.timeout(_DISCARD_TIMEOUT_S):
                while await request.read_chunk():
                    self._channel.pause_reading(discard_lock)  # A waiting connection then buffers nothing.
                    async with discard_lock:
                        await asyncio.sleep(0)
                    self._channel.resume_reading(discard_lock)
        self._channel.resume_reading(discard_lock)
        request.is_last |= not request.is_complete
