"""An HTTP request with its body, and the framing of its response."""

import asyncio
import time
from collections.abc import Sequence
from email.utils import formatdate
from functools import lru_cache
from http import HTTPStatus
from typing import NamedTuple
from urllib.parse import parse_qsl

import msgspec

from draftmark.errors import DraftmarkError
from draftmark.gateway.api import User
from draftmark.protocols.http.channel import Channel

JSON_HEADERS = b"Content-Type: application/json\r\n"

_MAX_BUFFERED_BYTES = 256 << 10  # A waiting upload buffers this, and one more read.
_CHUNK_OVERHEAD_BYTES = 64


class Response(NamedTuple):
    buffers: Sequence[bytes | memoryview]  # Of the body.
    headers: bytes = JSON_HEADERS  # Complete lines.
    status: int = 200


def create_json_response(value: object) -> Response:
    return Response([msgspec.json.encode(value)])


class Request:
    """Exists from the end of its headers. The keys of `headers` are in lowercase."""

    user: User  # Set once the request is authenticated.
    is_authenticated = False
    path_parameters: tuple[str, ...] = ()
    is_complete = False  # The whole body has arrived, or `error` is set.
    error: DraftmarkError | None = None  # The request is malformed or exceeds a limit.
    is_response_started = False
    _is_chunked = False
    _is_close_delimited = False
    _buffered_bytes = 0
    _body_waiter: asyncio.Future[None] | None = None

    def __init__(
        self, channel: Channel, method: bytes, target: bytes, version: str, headers: dict[bytes, bytes], is_last: bool
    ) -> None:
        self.channel = channel
        self.method = method
        self.target = target
        self.version = version
        self.headers = headers
        self.is_last = is_last  # The connection closes after the response.
        self.chunks: list[bytes] = []  # The unread part of the body.

    def get_header(self, name: bytes) -> str | None:
        value = self.headers.get(name)
        return None if value is None else value.strip(b" \t").decode(errors="surrogateescape")

    def get_query_parameter(self, name: str) -> str | None:
        pairs = parse_qsl(self.target.partition(b"?")[2].decode(errors="replace"), keep_blank_values=True)
        return next((value for key, value in pairs if key == name), None)

    def get_content_length(self) -> int:
        """Return 0 for a chunked body. The parser has validated the number, but accepts any count of leading zeros."""
        return int(self.headers.get(b"content-length", b"").lstrip(b"0").strip() or 0)

    def add_chunk(self, chunk: bytes) -> None:
        self.chunks.append(chunk)
        self._buffered_bytes += len(chunk) + _CHUNK_OVERHEAD_BYTES
        if self._buffered_bytes > _MAX_BUFFERED_BYTES:
            self.channel.pause_reading(self)
        if self._body_waiter:
            self._wake_reader()

    def end_body(self, error: DraftmarkError | None = None) -> None:
        self.is_complete = True
        if error:
            self.error, self.is_last = error, True
        if self._buffered_bytes > _MAX_BUFFERED_BYTES:
            self.channel.resume_reading(self)
        if self._body_waiter:
            self._wake_reader()

    def _wake_reader(self) -> None:
        waiter, self._body_waiter = self._body_waiter, None
        if waiter and not waiter.done():
            waiter.set_result(None)

    async def read_chunk(self) -> bytes:
        """Return the next bytes of the body, or b"" at its end."""
        while not self.chunks and not self.is_complete:
            self._body_waiter = asyncio.get_running_loop().create_future()
            await self._body_waiter
        if self.error:
            raise self.error
        chunks, self.chunks, self._buffered_bytes = self.chunks, [], 0
        self.channel.resume_reading(self)
        return b"".join(chunks)

    def send_response(self, response: Response) -> None:
        buffers, headers, status = response
        head = self._encode_head(status, headers, b"Content-Length: %d\r\n" % sum(map(len, buffers)))
        self.channel.write_buffers((head,) if self.method == b"HEAD" else (head, *buffers))

    def start_response(self, headers: bytes, content_length: int | None = None) -> None:
        """Send the head of a successful response. `write_body` and `end_response` send the rest."""
        if content_length is not None:
            framing = b"Content-Length: %d\r\n" % content_length
        elif self.version == "1.1":
            framing, self._is_chunked = b"Transfer-Encoding: chunked\r\n", True
        else:
            framing, self.is_last, self._is_close_delimited = b"", True, True
            self.channel.set_reset_on_close(True)  # An orderly close would pass for the end of the body.
        self.channel.write_buffers((self._encode_head(200, headers, framing),))

    async def write_body(self, data: bytes | memoryview) -> None:
        if data and self.method != b"HEAD":
            self.channel.write_buffers((b"%x\r\n" % len(data), data, b"\r\n") if self._is_chunked else (data,))
            await self.channel.drain_output()

    async def end_response(self) -> None:
        if self._is_chunked:
            self.channel.write_buffers((b"0\r\n\r\n",))
        elif self._is_close_delimited:
            await self.channel.flush_output()
            self.channel.set_reset_on_close(False)

    def _encode_head(self, status: int, headers: bytes, framing: bytes) -> bytes:
        self.is_response_started = True
        if self.is_last:
            framing += b"Connection: close\r\n"
        elif self.version != "1.1":
            framing += b"Connection: keep-alive\r\n"
        return b"%b%b%b\r\n" % (_encode_status_and_date(status, int(time.time())), headers, framing)


@lru_cache(8)
def _encode_status_and_date(status: int, time_s: int) -> bytes:
    return f"HTTP/1.1 {status} {HTTPStatus(status).phrase}\r\nDate: {formatdate(time_s, usegmt=True)}\r\n".encode()
