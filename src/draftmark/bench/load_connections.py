"""The HTTP connections of the load benchmark, which shares its host. See journal/request-path.md."""

import asyncio
import ssl
from typing import cast
from urllib.parse import urlsplit

import httptools


class _Connection(asyncio.Protocol):
    """Sends one request at a time. The methods `on_*` are the parser's callbacks."""

    def __init__(self) -> None:
        self._chunks: list[bytes] = []
        self.on_body = self._chunks.append
        self._parser = httptools.HttpResponseParser(self)
        self._response: asyncio.Future[tuple[int, bytes]] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: BaseException | None) -> None:
        if self._response and not self._response.done():
            self._response.set_exception(ConnectionError("the connection closed before the end of the response"))

    def send_request(self, request: bytes) -> asyncio.Future[tuple[int, bytes]]:
        self._response = asyncio.get_running_loop().create_future()
        self.transport.write(request)
        return self._response

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserError:
            self.transport.abort()

    def on_message_complete(self) -> None:
        if self._response and not self._response.done():
            self._response.set_result((self._parser.get_status_code(), b"".join(self._chunks)))
        self._chunks.clear()
        if not self._parser.should_keep_alive():
            self.transport.abort()


class GatewayConnections:
    def __init__(self, url: str, token: str, ssl_context: ssl.SSLContext) -> None:
        parts = urlsplit(url)
        self._ssl_context = ssl_context if parts.scheme == "https" else None
        self._address = parts.hostname or "", parts.port or (443 if self._ssl_context else 80)
        self._head = (
            f"POST {parts.path.rstrip('/')}/v1/query HTTP/1.1\r\nHost: {parts.netloc}\r\n"
            f"Authorization: Bearer {token.strip()}\r\nAccept: application/vnd.apache.arrow.stream\r\n"
            "Content-Type: application/json\r\n"
        ).encode()
        self._idle_connections: list[_Connection] = []

    def close(self) -> None:
        for connection in self._idle_connections:
            connection.transport.abort()

    async def post_query(self, body: bytes) -> tuple[int, bytes]:
        """Return the status and the body of the response, or raise OSError."""
        idle_connections = self._idle_connections
        while idle_connections and idle_connections[-1].transport.is_closing():
            idle_connections.pop()
        if idle_connections:
            connection = idle_connections.pop()
        else:
            connect = asyncio.get_running_loop().create_connection
            _, connection = await connect(_Connection, *self._address, ssl=self._ssl_context)
        try:
            response = await connection.send_request(b"%bContent-Length: %d\r\n\r\n%b" % (self._head, len(body), body))
        except BaseException:
            connection.transport.abort()
            raise
        idle_connections.append(connection)
        return response
