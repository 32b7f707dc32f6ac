"""Flow control of one connection's transport, in both directions."""

import asyncio
import socket
import struct
from collections.abc import Iterable


class Channel:
    def __init__(self, transport: asyncio.Transport) -> None:
        self.transport = transport
        self.peer_address: tuple[str, int] | None = transport.get_extra_info("peername")
        self.peer_host = self.peer_address[0] if self.peer_address else ""
        self.is_writing_paused = False
        self._drained = asyncio.Event()
        self._read_blockers: set[object] = set()

    def pause_reading(self, blocker: object) -> None:
        """Read nothing until `resume_reading` is called for each `blocker`."""
        if not self._read_blockers and not self.transport.is_closing():
            self.transport.pause_reading()
        self._read_blockers.add(blocker)

    def resume_reading(self, blocker: object) -> None:
        if blocker in self._read_blockers:
            self._read_blockers.remove(blocker)
            if not self._read_blockers and not self.transport.is_closing():
                self.transport.resume_reading()

    def pause_writing(self) -> None:
        self.is_writing_paused = True
        self._drained.clear()

    def resume_writing(self) -> None:
        self.is_writing_paused = False
        self._drained.set()

    def write_buffers(self, buffers: Iterable[bytes | memoryview]) -> None:
        if self.transport.is_closing():
            raise ConnectionResetError("the connection is closed")
        self.transport.writelines(buffers)

    def set_reset_on_close(self, is_enabled: bool) -> None:
        """While enabled, the peer gets a reset instead of the end of the stream, also if this process is killed."""
        if not self.transport.is_closing():
            option = struct.pack("ii", is_enabled, 0)
            self.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, option)

    async def drain_output(self) -> None:
        """Return once the write buffer is below its limit. The loss of the connection cancels the caller instead."""
        if self.is_writing_paused:
            await self._drained.wait()

    async def flush_output(self) -> None:
        """Return once the write buffer is empty. The lowered limit stays, so call this only before the close."""
        # A TCP transport pauses above `high`. A TLS transport pauses at `high`, so 0 would pause it while it is empty.
        self.transport.set_write_buffer_limits(high=1 if self.transport.get_extra_info("sslcontext") else 0, low=0)
        await self.drain_output()
