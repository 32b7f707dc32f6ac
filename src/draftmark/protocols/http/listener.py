"""A TCP listener that accepts connections in batches.

libuv accepts one connection per iteration of the event loop. The iterations of a busy gateway take tens of
milliseconds, so new clients would wait in the listen queue, where admission control cannot refuse them.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress

from draftmark.tasks import cancel_tasks

_BACKLOG_LENGTH = 4096
_MAX_BATCH_CONNECTION_COUNT = 64


class Listener:
    def __init__(self, create_protocol: Callable[[], asyncio.Protocol], ssl_context: ssl.SSLContext | None) -> None:
        self._create_protocol = create_protocol
        self._ssl_context = ssl_context
        self._sockets: list[socket.socket] = []
        self._attachments: set[asyncio.Task[None]] = set()

    async def start(self, host: str, port: int) -> int:
        """Listen on `host` and `port` (0 for any free port), and return the bound port."""
        self._server = await asyncio.get_running_loop().create_server(
            self._create_first_protocol, host, port, ssl=self._ssl_context, backlog=_BACKLOG_LENGTH
        )
        self._sockets = [socket.fromfd(item.fileno(), item.family, item.type) for item in self._server.sockets]
        for listening_socket in self._sockets:
            listening_socket.setblocking(False)
        return self._sockets[0].getsockname()[1]

    async def close(self) -> None:
        self._server.close()
        while self._sockets:
            self._sockets.pop().close()
        await cancel_tasks(self._attachments)

    def _create_first_protocol(self) -> asyncio.Protocol:
        """The event loop calls this for the connection that it accepts. More may be waiting."""
        asyncio.get_running_loop().call_soon(self._accept_connections)
        return self._create_protocol()

    def _accept_connections(self) -> None:
        for listening_socket in self._sockets:
            with suppress(OSError):  # Ends the batch: the queue is empty, or the event loop will get the same error.
                for _ in range(_MAX_BATCH_CONNECTION_COUNT):
                    task = asyncio.create_task(self._attach_connection(listening_socket.accept()[0]))
                    self._attachments.add(task)
                    task.add_done_callback(self._attachments.discard)

    async def _attach_connection(self, connection: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        try:
            await loop.connect_accepted_socket(self._create_protocol, connection, ssl=self._ssl_context)
        except OSError:  # The client disconnected, or failed the TLS handshake.
            connection.close()
