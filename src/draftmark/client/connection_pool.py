"""Blocking HTTP connections to one gateway."""

import socket
import ssl
import time
from collections import deque
from collections.abc import Mapping
from contextlib import suppress

from draftmark.client.http_messages import Endpoint, ResponseReader

_CONNECT_TIMEOUT_S = 3.0
_MAX_IDLE_COUNT = 32
_MAX_IDLE_S = 5.0  # A firewall may have dropped an older connection without notice.
_MAX_JOINED_BODY_BYTES = 64 << 10
_PIECE_BYTES = 1 << 20
_READ_BYTES = 64 << 10


class ConnectError(OSError):
    """Nothing was sent."""


class _Connection:
    def __init__(self, endpoint: Endpoint, ssl_context: ssl.SSLContext) -> None:
        self.reader = ResponseReader()
        self.idle_since_s = 0.0
        try:
            self.socket = socket.create_connection((endpoint.host, endpoint.port), _CONNECT_TIMEOUT_S)
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if endpoint.has_tls:
                self.socket = ssl_context.wrap_socket(self.socket, server_hostname=endpoint.host)
        except OSError as error:
            raise ConnectError(str(error) or type(error).__name__) from error

    def is_usable(self) -> bool:
        """An idle connection is readable only if the server has closed it, or is about to."""
        if time.monotonic() - self.idle_since_s > _MAX_IDLE_S:
            return False
        try:
            self.socket.settimeout(0)
            self.socket.recv(1)
        except OSError as error:
            return isinstance(error, (BlockingIOError, ssl.SSLWantReadError))
        return False

    def exchange_messages(self, head: bytes, body: bytes, timeout_s: float) -> bytes:
        self.socket.settimeout(timeout_s)
        with suppress(ConnectionError, ssl.SSLError):  # The server may have refused the request before it closed.
            if len(body) <= _MAX_JOINED_BODY_BYTES:
                self.socket.sendall(head + body)
            else:
                self.socket.sendall(head)
                for start in range(0, len(body), _PIECE_BYTES):  # The timeout applies to each call.
                    self.socket.sendall(memoryview(body)[start : start + _PIECE_BYTES])
        while (content := self.reader.feed_bytes(self.socket.recv(_READ_BYTES))) is None:
            pass
        return content


class ConnectionPool:
    """Thread-safe."""

    def __init__(self, endpoint: Endpoint, ssl_context: ssl.SSLContext) -> None:
        self._endpoint = endpoint
        self._ssl_context = ssl_context
        self._idle_connections: deque[_Connection] = deque()

    def close(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle_connections.pop().socket.close()

    def send_request(
        self, method: str, path: str, headers: Mapping[str, str], body: bytes, timeout_s: float
    ) -> tuple[int, bytes]:
        """Return the status and the body, or raise OSError. `timeout_s` limits each wait for the server."""
        head, connection = self._endpoint.encode_head(method, path, headers, len(body)), self._take_connection()
        try:
            content = connection.exchange_messages(head, body, timeout_s)
        except BaseException:
            connection.socket.close()
            raise
        status, connection.idle_since_s = connection.reader.status, time.monotonic()
        if connection.reader.is_reusable and len(self._idle_connections) < _MAX_IDLE_COUNT:
            self._idle_connections.append(connection)
        else:
            connection.socket.close()
        return status, content

    def _take_connection(self) -> _Connection:
        with suppress(IndexError):
            while not (connection := self._idle_connections.pop()).is_usable():
                connection.socket.close()
            return connection
        return _Connection(self._endpoint, self._ssl_context)
