"""One HTTP connection: bounds what a client can make it hold before its request is authenticated."""

import asyncio
from typing import Any

from aiohttp import EMPTY_PAYLOAD, StreamReader, web
from aiohttp.http import HttpProcessingError

MAX_HEAD_BYTES = 16 << 10

_SLICE_BYTES = 4 << 10


class HttpConnection(web.RequestHandler):
    """aiohttp limits each header and their number, but not their total, which can then take 4 MB."""

    def __init__(self, server: web.Server, head_refusal: bytes) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,  # decode_rows decompresses in a thread, under a size limit.
            keepalive_timeout=600,
            read_bufsize=128 << 10,  # A waiting upload buffers twice this, and one more read.
        )
        self.authenticated_body: StreamReader = EMPTY_PAYLOAD
        self._head_refusal = head_refusal
        self._body: StreamReader = EMPTY_PAYLOAD  # Of the last request that the parser has emitted.
        self._head_bytes = 0  # Of unfinished headers and trailers, and of pipelined requests.
        self._response_count = 0

    def data_received(self, data: bytes) -> None:
        offset = 0
        while self._head_bytes < MAX_HEAD_BYTES:
            is_exempt = not self._body.is_eof() and (self._body is self.authenticated_body or self._reading_paused)
            end = len(data) if is_exempt else offset + _SLICE_BYTES
            self._parse_slice(data[offset:end])
            if (offset := end) >= len(data):
                return

    def _parse_slice(self, data: bytes) -> None:
        body, body_bytes, had_requests = self._body, self._body.total_bytes, bool(self._messages)
        super().data_received(data)
        if self._messages:
            self._body = self._messages[-1][1]
        is_in_body = body.total_bytes > body_bytes or (self._reading_paused and not body.is_eof())
        has_progress = len(self._messages) <= 1 and (is_in_body or (self._messages and not had_requests))
        self._head_bytes = 0 if has_progress else self._head_bytes + len(data)
        if self._head_bytes >= MAX_HEAD_BYTES:
            if self._messages and not self._body.is_eof():
                self._messages.pop()
            self._send_pending_refusal()

    async def finish_response(self, *arguments: Any, **options: Any) -> tuple[web.StreamResponse, bool]:
        result = await super().finish_response(*arguments, **options)
        self._response_count += 1
        self._send_pending_refusal()
        return result

    def _send_pending_refusal(self) -> None:
        """A client matches responses to requests by their order, so all complete requests are answered first."""
        complete_count = self._request_count - (not self._body.is_eof())
        if self._head_bytes >= MAX_HEAD_BYTES and self._response_count >= complete_count and self.transport:
            refuse_connection(self.transport, self._head_refusal)

    def log_exception(self, *arguments: Any, **options: Any) -> None:
        """Skip the errors of malformed requests. They quote the offending line, which may hold a token."""
        if not isinstance(options.get("exc_info"), HttpProcessingError | web.RequestPayloadError):
            super().log_exception(*arguments, **options)


def refuse_connection(transport: asyncio.Transport, response: bytes) -> None:
    transport.write(response)
    # Closing with the request unread resets the connection, and the client may then lose the response.
    asyncio.get_running_loop().call_later(0.1, transport.abort)
