"""The serving side: authenticates connections and runs one task per request."""

import asyncio
import hmac
import logging
import socket
from collections.abc import Awaitable, Callable
from typing import Any

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.config import TlsConfig
from draftmark.process.tls import create_server_context
from draftmark.rpc.connection import MAX_QUEUED_BYTES, NONCE_BYTES, CallerKind, Connection, ErrorBody, encode_body
from draftmark.rpc.frames import HEADER, FrameKind, Message, ProtocolError
from draftmark.rpc.listener import Listener
from draftmark.rpc.method import PURPOSES, Method, RequestT, ResponseT

logger = logging.getLogger(__name__)

MAX_CONNECTION_COUNT = 16_384
MAX_ACTIVE_REQUEST_COUNT = 16_384
_CHECK_INTERVAL_S = 5.0
_HANDSHAKE_CHECK_COUNT = 2
_SILENCE_CHECK_COUNT = 24  # A live client pings or closes its connection long before this.


class _ServerConnection(Connection):
    def __init__(
        self,
        secret: str,
        connections: set[Connection],
        start_request: Callable[["_ServerConnection", Message], None],
        is_listening: Callable[[], bool],
    ) -> None:
        super().__init__(secret)
        self.caller_kind: int = CallerKind.OTHER
        self._connections = connections
        self._start_request = start_request
        self._is_listening = is_listening

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._connections.add(self)
        if len(self._connections) > MAX_CONNECTION_COUNT:
            self.close(f"more than {MAX_CONNECTION_COUNT} connections are open")
        if not self._is_listening():  # The TLS handshake outlasted the server.
            self.close("the server was closed")
        self.write_control(FrameKind.HANDSHAKE, self._nonce)

    def handle_handshake(self, body: bytes) -> None:
        client_nonce, proof = body[:NONCE_BYTES], body[NONCE_BYTES:-1]
        if hmac.compare_digest(proof, self.compute_proof(b"client", self._nonce, client_nonce)):
            self.write_control(FrameKind.HANDSHAKE, self.compute_proof(b"server", self._nonce, client_nonce))
            self.caller_kind = body[-1]
            self.complete_handshake()
        elif self._transport is not None:
            # An empty proof lets the client report the cause; close() flushes it, unlike abort().
            self.write_control(FrameKind.HANDSHAKE)
            self._transport.close()
            self.is_closed = True
            self.handle_close("authentication failed")

    def handle_message(self, message: Message) -> None:
        if message.kind == FrameKind.PING:
            if not self._is_writing_paused:
                self.write_control(FrameKind.PONG)
        elif message.kind in (FrameKind.REQUEST, FrameKind.ONE_WAY):
            self._start_request(self, message)
        else:
            raise ProtocolError(f"a client sent a frame of kind {message.kind}")

    def handle_close(self, reason: str) -> None:
        self._connections.discard(self)


class RpcServer:
    """Handlers start in arrival order, and run to completion even if the caller disconnects or times out."""

    def __init__(self, secret: str, tls: TlsConfig | None = None) -> None:
        # The requests that other processes sent to this one, and its responses. So each message counts once.
        self.exchanged_bytes: dict[str, int] = dict.fromkeys(PURPOSES, 0)
        self._handlers: dict[int, tuple[Method[Any, Any], Callable[[Any], Awaitable[Any]]]] = {}
        self._connections: set[Connection] = set()
        self._tasks: set[asyncio.Task[None]] = set()
        self._listener = Listener(
            lambda: _ServerConnection(secret, self._connections, self._start_request, lambda: self._is_listening),
            create_server_context(tls, require_client_certificate=True),
        )
        self._is_listening = False

    def register(
        self, method: Method[RequestT, ResponseT], handler: Callable[[RequestT], Awaitable[ResponseT]]
    ) -> None:
        """Add or replace a handler, before or after `start`. Until then, calls of `method` get UNAVAILABLE."""
        registered_method, _ = self._handlers.get(method.method_id, (method, handler))
        if registered_method.name != method.name:
            raise ValueError(f"method {method.name!r} has the same id as {registered_method.name!r}")
        self._handlers[method.method_id] = (method, handler)

    def unregister(self, method: Method[Any, Any]) -> None:
        self._handlers.pop(method.method_id, None)

    async def start(self, host: str, port: int) -> int:
        """Listen, and return the port."""
        port = await self._listener.start(host, port)
        self._start_serving()
        return port

    async def accept_connections(self, listener: socket.socket) -> None:
        """Like `start`, on a socket that is already bound."""
        self._listener.add_socket(listener)
        self._start_serving()

    async def close(self) -> None:
        self._is_listening = False
        for connection in list(self._connections):
            connection.close("the server was closed")
        for task in self._tasks:
            task.cancel()
        await self._listener.close()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _start_serving(self) -> None:
        self._is_listening = True
        self._tasks.add(asyncio.create_task(self._close_silent_connections()))

    def _start_request(self, connection: _ServerConnection, request: Message) -> None:
        if len(self._tasks) > MAX_ACTIVE_REQUEST_COUNT:
            reason = f"more than {MAX_ACTIVE_REQUEST_COUNT} RPC requests are active"
            _write_error(connection, request, ErrorCode.OVERLOADED, reason)
            return
        task = asyncio.create_task(self._run_request(connection, request))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _run_request(self, connection: _ServerConnection, request: Message) -> None:
        if request.method_id not in self._handlers:
            reason = f"the peer has no handler for method id {request.method_id}; it may be starting"
            _write_error(connection, request, ErrorCode.UNAVAILABLE, reason)
            return
        method, handler = self._handlers[request.method_id]
        self._count_bytes(connection, method, request.body)
        try:
            response = await handler(_decode_request(method, request))
            if request.kind == FrameKind.REQUEST:
                if connection.queue.size_bytes > MAX_QUEUED_BYTES:
                    raise DraftmarkError(ErrorCode.UNAVAILABLE, f"over {MAX_QUEUED_BYTES} response bytes are queued")
                self._count_bytes(connection, method, body := encode_body(response))
                connection.write_message(Message(FrameKind.RESPONSE, 0, request.message_id, body))
        except DraftmarkError as error:
            _write_error(connection, request, error.code, error.message)
        except TimeoutError:
            _write_error(connection, request, ErrorCode.TIMEOUT, f"{method.name} timed out")
        except asyncio.CancelledError:
            _write_error(connection, request, ErrorCode.UNAVAILABLE, f"{method.name} was cancelled")
            raise
        except Exception as error:
            logger.exception("handler of %s failed", method.name)
            _write_error(connection, request, ErrorCode.INTERNAL, f"{method.name} failed: {error!r}")

    def _count_bytes(self, connection: _ServerConnection, method: Method[Any, Any], body: memoryview) -> None:
        if connection.caller_kind != CallerKind.SAME_PROCESS:
            is_model_copy = method.purpose == "models" and connection.caller_kind == CallerKind.NODE
            self.exchanged_bytes["training" if is_model_copy else method.purpose] += HEADER.size + len(body)

    async def _close_silent_connections(self) -> None:
        while True:
            await asyncio.sleep(_CHECK_INTERVAL_S)
            for connection in list(self._connections):
                connection.silent_check_count += 1
                limit = _SILENCE_CHECK_COUNT if connection.is_authenticated else _HANDSHAKE_CHECK_COUNT
                if connection.silent_check_count > limit:
                    connection.close("the client is silent")


def _decode_request(method: Method[RequestT, Any], request: Message) -> RequestT:
    try:
        return method.request_decoder.decode(request.body)
    except ValueError as error:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"malformed {method.name} request: {error}") from None
    finally:
        request.body = memoryview(b"")  # Frees the encoded copy while the handler runs.


def _write_error(connection: Connection, request: Message, code: ErrorCode, reason: str) -> None:
    if request.kind == FrameKind.REQUEST:
        connection.write_message(Message(FrameKind.ERROR, 0, request.message_id, encode_body(ErrorBody(code, reason))))
