"""The listener for HTTP clients, which limits their unfinished TLS handshakes."""

import asyncio
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

from draftmark.protocols.connection_limit import UnauthenticatedConnections
from draftmark.protocols.http.connection import IDLE_TIMEOUT_S
from draftmark.rpc.listener import Listener

_MAX_HANDSHAKE_COUNT = 4096


class HttpListener(Listener):
    def __init__(self, create_protocol: Callable[[], asyncio.Protocol], ssl_context: ssl.SSLContext | None) -> None:
        super().__init__(create_protocol, ssl_context, IDLE_TIMEOUT_S)
        self._handshakes = UnauthenticatedConnections()

    async def _attach_connection(self, connection: socket.socket, peer_address: Any) -> None:
        evict = partial(_shut_down_socket, connection)
        self._handshakes.add_connection(evict, peer_address, _MAX_HANDSHAKE_COUNT)
        try:
            await super()._attach_connection(connection, peer_address)
        finally:
            self._handshakes.remove_connection(evict)


def _shut_down_socket(connection: socket.socket) -> None:
    with suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
