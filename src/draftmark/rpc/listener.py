"""A TCP listener that accepts connections in batches.

libuv accepts one connection per iteration of the event loop. The iterations of a busy process take tens of
milliseconds, so new clients would wait in the listen queue, where admission control cannot refuse them.
"""

import asyncio
import select
import socket
import ssl
from collections.abc import Callable
from typing import Any

from draftmark.concurrency.tasks import cancel_tasks

_BACKLOG_LENGTH = 4096
_MAX_BATCH_CONNECTION_COUNT = 64
_ACCEPT_RETRY_DELAY_S = 0.1


def _has_peer_closed(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, getattr(select, "POLLRDHUP", select.POLLHUP))  # Only Linux has the first.
    return bool(poller.poll(0))


class Listener:
    def __init__(
        self,
        create_protocol: Callable[[], asyncio.BaseProtocol],
        ssl_context: ssl.SSLContext | None,
        ssl_shutdown_timeout_s: float | None = None,
    ) -> None:
        """A closed TLS connection discards its unsent output after `ssl_shutdown_timeout_s`, by default 30 s."""
        self._create_protocol = create_protocol
        self._ssl_context = ssl_context
        self._ssl_shutdown_timeout_s = ssl_shutdown_timeout_s if ssl_context else None
        self._sockets: list[socket.socket] = []
        self._attachments: set[asyncio.Task[None]] = set()

    async def start(self, host: str, port: int) -> int:
        """Listen on `host` and `port` (0 for any free port), and return the bound port."""
        server = await asyncio.get_running_loop().create_server(asyncio.Protocol, host, port, start_serving=False)
        try:
            for item in server.sockets:
                self.add_socket(socket.fromfd(item.fileno(), item.family, item.type))
        finally:
            server.close()
        return self._sockets[0].getsockname()[1]

    def add_socket(self, listening_socket: socket.socket) -> None:
        """Listen on a bound socket, until `close` closes it."""
        self._sockets.append(listening_socket)
        listening_socket.setblocking(False)
        listening_socket.listen(_BACKLOG_LENGTH)
        self._watch_socket(listening_socket)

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
            # Clients that time out connect again. Handshakes with their closed connections would keep the queue full.
            if self._ssl_context and _has_peer_closed(connection):
                connection.close()
                continue
            task = asyncio.create_task(self._attach_connection(connection, peer_address))
            self._attachments.add(task)
            task.add_done_callback(self._attachments.discard)

    async def _attach_connection(self, connection: socket.socket, peer_address: Any) -> None:
        try:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await asyncio.get_running_loop().connect_accepted_socket(
                self._create_protocol,
                connection,
                ssl=self._ssl_context,
                ssl_shutdown_timeout=self._ssl_shutdown_timeout_s,
            )
        except OSError:  # The client disconnected, or failed the TLS handshake.
            connection.close()
