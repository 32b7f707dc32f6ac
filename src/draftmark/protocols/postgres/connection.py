"""Buffered frame I/O on one client socket."""

import asyncio
import ssl
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from draftmark.errors import DraftmarkError
from draftmark.gateway.admission import MAX_UNCOUNTED_REQUEST_BYTES, CapacityLimit
from draftmark.protocols.disconnection import require_open_connection
from draftmark.protocols.postgres.errors import PostgresError, SqlState
from draftmark.protocols.postgres.frontend import FrontendDecoder

_READ_BYTES = 1 << 16
_MAX_BUFFERED_BYTES = 1 << 16
_CLOSE_TIMEOUT_S = 5.0


class SkippedFrameError(PostgresError):
    """The gateway had no memory for a message. The next one can be read."""

    def __init__(self, message_type: bytes, message: str) -> None:
        super().__init__(SqlState.INSUFFICIENT_RESOURCES, message)
        self.message_type = message_type


class ClientReader(asyncio.StreamReader):
    """Reports the end of the connection even while nothing reads from it."""

    is_disconnected = False
    on_disconnect: Callable[[], None] | None = None

    def feed_eof(self) -> None:
        super().feed_eof()
        self._report_disconnect()

    def set_exception(self, exception: Exception) -> None:
        super().set_exception(exception)
        self._report_disconnect()

    def _report_disconnect(self) -> None:
        self.is_disconnected = True
        if self.on_disconnect:
            self.on_disconnect()


class PostgresConnection:
    """Output is held until the client has nothing more to process, so that a pipelined query costs one write."""

    def __init__(self, reader: ClientReader, writer: asyncio.StreamWriter, limit: CapacityLimit) -> None:
        self._reservation = limit.reserve(0)  # For a large frame, until the next one is read.
        self._limit = limit
        self._reader = reader
        self._writer = writer
        self._decoder = FrontendDecoder()
        self._output = bytearray()
        self.on_flush: Callable[[], None] = lambda: None

    @property
    def client_host(self) -> str:
        return (self._writer.get_extra_info("peername") or ("",))[0]

    def set_user(self, user_name: str) -> None:
        self._reservation.release()
        self._reservation = self._limit.reserve(0, user_name)

    async def read_frame(self, max_bytes: int, has_type: bool = True) -> tuple[bytes, bytes]:
        self._reservation.release()
        await self.apply_backpressure()
        while (frame := self._decoder.take_frame(has_type, max_bytes)) is None:
            if self._decoder.size_bytes > MAX_UNCOUNTED_REQUEST_BYTES:
                try:
                    self._reservation.grow_to(self._decoder.size_bytes)
                except DraftmarkError as error:
                    raise SkippedFrameError(self._decoder.skip_frame(), error.message) from None
            await self.flush()
            data = await self._reader.read(_READ_BYTES)
            if not data:
                raise ConnectionResetError("the client closed the connection")
            self._decoder.add_bytes(data)
        return frame

    def write(self, data: bytes) -> None:
        self._output += data

    async def apply_backpressure(self) -> None:
        if len(self._output) > _MAX_BUFFERED_BYTES:
            await self.flush()
            await asyncio.sleep(0)  # A fast client would otherwise keep the event loop from other sessions.

    async def flush(self) -> None:
        if self._output:
            self._write_output()
            await self._writer.drain()
            self.on_flush()

    async def start_tls(self, ssl_context: ssl.SSLContext) -> None:
        if self._decoder.size_bytes:
            raise PostgresError(SqlState.PROTOCOL_VIOLATION, "received unencrypted data after the SSL request")
        self._writer.write(b"S")
        await self._writer.start_tls(ssl_context)

    def close(self) -> None:
        self._reservation.release()
        self._write_output()
        is_flushed = self._writer.is_closing() or not self._writer.transport.get_write_buffer_size()
        self._writer.close()
        if not is_flushed:
            asyncio.get_running_loop().call_later(_CLOSE_TIMEOUT_S, self.abort)

    def abort(self) -> None:
        self._writer.transport.abort()

    def require_client(self) -> None:
        if self._reader.is_disconnected:
            raise ConnectionResetError("the client closed the connection")
        require_open_connection(self._writer.transport)

    @contextmanager
    def watch_disconnect(self, on_disconnect: Callable[[], None]) -> Iterator[None]:
        self.require_client()
        self._reader.on_disconnect = on_disconnect
        try:
            yield
        finally:
            self._reader.on_disconnect = None

    def _write_output(self) -> None:
        output, self._output = self._output, bytearray()
        if not self._writer.is_closing():
            self._writer.write(output)
