"""A TCP listener that accepts connections in batches.

libuv accepts one connection per iteration of the event loop. The iterations of a busy gateway take tens of
milliseconds, so new clients would wait in the listen queue, where admission control cannot refuse them.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from draftmark.concurrency.tasks import cancel_tasks
from draftmark.protocols.connection_limit import Evictor, UnauthenticatedConnections
from draftmark.protocols.http.connection import IDLE_TIMEOUT_S

_BACKLOG_LENGTH = 4096
_MAX_BATCH_CONNECTION_COUNT = 64
_MAX_HANDSHAKE_COUNT = 4096
_ACCEPT_RETRY_DELAY_S = 0.1


class Listener:
    def __init__(self, create_protocol: Callable[[], asyncio.Protocol], ssl_context: ssl.SSLContext | None) -> None:
        self._create_protocol = create_protocol
        self._ssl_context = ssl_context
        self._sockets: list[socket.socket] = []
        self._attachments: set[asyncio.Task[None]] = set()
        self._handshakes = UnauthenticatedConnections()

    async def start(self, host: str, port: int) -> int:
        """Listen on `host` and `port` (0 for any free port), and return the bound port."""
        server = await asyncio.get_running_loop().create_server(asyncio.Protocol, host, port, start_serving=False)
        self._sockets = [socket.fromfd(item.fileno(), item.family, item.type) for item in server.sockets]
        server.close()
        for listening_socket in self._sockets:
            listening_socket.setblocking(False)
            listening_socket.listen(_BACKLOG_LENGTH)
            self._watch_socket(listening_socket)
        return self._sockets[0].getsockname()[1]

    async def close(self) -> None:
        while self._sockets:
            asyncio.get_running_loop().remove_reader(self._sockets[-1])
            self._sockets.pop().close()
        await cancel_tasks(self._attachments)

    def _watch_socket(self, listening_socket: socket.socket) -> None:
        if listening_socket in self._sockets:
            asyncio.get_running_loop().add_reader(listening_socket, self._accept_connections, listening_socket)

    def _accept_connections(self, listening_socket: socket.socket) -> None:
        for _ in range(_MAX_BATCH_CONNECTION_COUNT):
            try:
                connection, peer_address = listening_socket.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError:  # Without a free file descriptor, the socket stays readable.
                loop = asyncio.get_running_loop()
                loop.remove_reader(listening_socket)
                loop.call_later(_ACCEPT_RETRY_DELAY_S, self._watch_socket, listening_socket)
                return
            evict = partial(_shut_down_socket, connection)
            self._handshakes.add_connection(evict, peer_address, _MAX_HANDSHAKE_COUNT)
            task = asyncio.create_task(self._attach_connection(connection, evict))
            self._attachments.add(task)
            task.add_done_callback(self._attachments.discard)

    async def _attach_connection(self, connection: socket.socket, evict: Evictor) -> None:
        loop = asyncio.get_running_loop()
        # A closed TLS connection discards its unsent output after this timeout, by default 30 s.
        timeout_s = IDLE_TIMEOUT_S if self._ssl_context else None
        try:
            await loop.connect_accepted_socket(
                self._create_protocol, connection, ssl=self._ssl_context, ssl_shutdown_timeout=timeout_s
            )
        except OSError:  # The client disconnected, or failed the TLS handshake.
            connection.close()
        finally:
            self._handshakes.remove_connection(evict)


def _shut_down_socket(connection: socket.socket) -> None:
    with suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
