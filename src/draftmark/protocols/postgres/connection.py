"""Buffered frame I/O on one client socket."""

import asyncio
import ssl

from draftmark.gateway.admission import MAX_UNCOUNTED_REQUEST_BYTES, CapacityLimit
from draftmark.protocols.postgres.errors import PostgresError, SqlState
from draftmark.protocols.postgres.frontend import FrameDecoder

_READ_BYTES = 1 << 16
_MAX_BUFFERED_BYTES = 1 << 16


class Connection:
    """Output is held until the client has nothing more to process, so that a pipelined query costs one write."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, limit: CapacityLimit) -> None:
        self._reservation = limit.reserve(0)  # For a large frame, until the next one is read.
        self._reader = reader
        self._writer = writer
        self._decoder = FrameDecoder()
        self._output = bytearray()

    async def read_frame(self, max_bytes: int, has_type: bool = True) -> tuple[bytes, bytes]:
        self._reservation.release()
        await self.apply_backpressure()
        while (frame := self._decoder.take_frame(has_type, max_bytes)) is None:
            if self._decoder.size_bytes > MAX_UNCOUNTED_REQUEST_BYTES:
                self._reservation.grow_to(self._decoder.size_bytes)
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

    async def start_tls(self, ssl_context: ssl.SSLContext) -> None:
        if self._decoder.size_bytes:
            raise PostgresError(SqlState.PROTOCOL_VIOLATION, "received unencrypted data after the SSL request")
        self._writer.write(b"S")
        await self._writer.start_tls(ssl_context)

    def close(self) -> None:
        self._reservation.release()
        self._write_output()
        self._writer.close()

    def _write_output(self) -> None:
        output, self._output = self._output, bytearray()
        if not self._writer.is_closing():
            self._writer.write(output)
