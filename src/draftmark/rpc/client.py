"""The calling side: one lazily opened connection per peer."""

import asyncio
import hmac
import itertools
import logging
import math
import ssl
import time
from collections.abc import Callable
from functools import lru_cache

import msgspec

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.config import TlsConfig
from draftmark.process.tls import create_client_context
from draftmark.rpc.connection import MAX_QUEUED_BYTES, CallerKind, Connection, ErrorBody, encode_body
from draftmark.rpc.detours import FORWARD_METHODS, Detours, EncodedCall
from draftmark.rpc.frames import FrameKind, Message, ProtocolError
from draftmark.rpc.method import Method, RequestT, ResponseT, parse_address

logger = logging.getLogger(__name__)

MAX_ONE_WAY_QUEUED_BYTES = 128 << 20
# A TLS handshake takes milliseconds of the event loop, so 1,000 at once would stall it for seconds.
MAX_CONNECTING_COUNT = 8
_CONNECT_SLOT_TIMEOUT_S = 0.05  # An attempt to reach a silent peer releases its slot after this long.
# Liveness thresholds, in check intervals.
_CONNECT_CHECK_COUNT = 4
_PING_CHECK_COUNT = 2
_FAILURE_CHECK_COUNT = 12
_IDLE_CHECK_COUNT = 60
PROBE_INTERVAL_S = 0.25
_SILENT_PROBE_COUNT = 4
_ERROR_DECODER = msgspec.msgpack.Decoder(ErrorBody)


class _ClientConnection(Connection):
    def __init__(
        self,
        secret: str,
        address: str,
        ssl_context: ssl.SSLContext | None,
        connect_slots: asyncio.Semaphore,
        caller_kind: CallerKind,
    ) -> None:
        super().__init__(secret)
        self.pending_calls: dict[int, asyncio.Future[Message]] = {}
        self.liveness_probe_ids: set[int] = set()  # The pending calls whose own timeout judges a silent peer.
        self.idle_check_count = 0
        self.unconfirmed_since_s: float | None = None  # The first write after the last byte from the peer.
        self._address = address
        self._caller_kind = caller_kind
        self._probe_count = 0  # Since the last byte from the peer; a local pause adds only one.
        self._probed_at_s = 0.0
        self._server_nonce: bytes | None = None
        self._has_started = False
        self._connect_task = asyncio.create_task(
            self._connect_in_slot(*parse_address(address), ssl_context, connect_slots)
        )

    async def _connect_in_slot(
        self, host: str, port: int, ssl_context: ssl.SSLContext | None, slots: asyncio.Semaphore
    ) -> None:
        async with asyncio.TaskGroup() as tasks, slots:
            self._has_started = True
            attempt = tasks.create_task(self._connect(host, port, ssl_context))
            await asyncio.wait([attempt], timeout=_CONNECT_SLOT_TIMEOUT_S)

    async def _connect(self, host: str, port: int, ssl_context: ssl.SSLContext | None) -> None:
        try:
            await asyncio.get_running_loop().create_connection(lambda: self, host, port, ssl=ssl_context)
        except OSError as error:
            if isinstance(error, ssl.SSLCertVerificationError):
                _log_certificate_error(host, error.verify_message, minute=int(time.monotonic() // 60))
            self.close(f"connection failed: {error}")

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        if transport.get_extra_info("sslcontext") is not None:  # The kernel alone completes a TCP handshake.
            self._record_handshake_step()
        super().connection_made(transport)

    def handle_handshake(self, body: bytes) -> None:
        if self._server_nonce is None:
            self._server_nonce = body
            proof = self.compute_proof(b"client", body, self._nonce)
            self.write_control(FrameKind.HANDSHAKE, self._nonce + proof + bytes([self._caller_kind]))
        elif hmac.compare_digest(body, self.compute_proof(b"server", self._server_nonce, self._nonce)):
            self.complete_handshake()
        else:
            raise ProtocolError("authentication failed: the peer has a different cluster secret")

    def handle_message(self, message: Message) -> None:
        future = self.pending_calls.get(message.message_id)
        if future is not None and not future.done():
            future.set_result(message)

    def write_message(self, message: Message) -> None:
        if self.unconfirmed_since_s is None:
            self.unconfirmed_since_s = time.monotonic()
        super().write_message(message)

    def buffer_updated(self, nbytes: int) -> None:
        self.unconfirmed_since_s = None
        self._probe_count = 0
        super().buffer_updated(nbytes)

    def handle_close(self, reason: str) -> None:
        self._connect_task.cancel()
        for future in self.pending_calls.values():
            if not future.done():
                future.set_exception(DraftmarkError(ErrorCode.UNAVAILABLE, f"peer {self._address}: {reason}"))

    def probe_silence(self) -> bool:
        if time.monotonic() - self._probed_at_s >= 0.9 * PROBE_INTERVAL_S:
            self._probed_at_s = time.monotonic()
            self._probe_count += self._has_started
            if self._probe_count == 1 and self.is_authenticated:
                self.write_control(FrameKind.PING)
        return self._probe_count >= _SILENT_PROBE_COUNT

    def check_liveness(self) -> None:
        is_busy = bool(self.pending_calls or self.queue.size_bytes)
        # An unused connection is not pinged: a gateway has one to every node, and uses most of them rarely.
        if is_busy or self.unconfirmed_since_s is not None or not self.is_authenticated:
            self.silent_check_count += self._has_started
        self.idle_check_count = 0 if is_busy else self.idle_check_count + 1
        if not self.is_authenticated:
            if self.silent_check_count > _CONNECT_CHECK_COUNT:
                self.close("connection attempt timed out")
        elif self.silent_check_count > _FAILURE_CHECK_COUNT and not self.liveness_probe_ids:
            self.close("no response to a ping")
        elif self.idle_check_count > _IDLE_CHECK_COUNT:
            self.close("connection is idle")
        elif self.silent_check_count == _PING_CHECK_COUNT:
            self.write_control(FrameKind.PING)


class RpcClient:
    """Calls peers by address. A paused peer or a half-open connection is detected in 13 check intervals.

    A cut link is detected in 3. Its pending calls then fail with UNAVAILABLE, and later ones take a detour.
    """

    def __init__(self, secret: str, tls: TlsConfig | None = None, check_interval_s: float = 1.0) -> None:
        self.own_address = ""  # Where this process serves calls, if it is a node.
        self.detours = Detours(self, check_interval_s)
        self._called_addresses: set[str] = set()  # Excludes peers that were only probed or forwarded to.
        self._secret = secret
        self._ssl_context = create_client_context(tls)
        self._check_interval_s = check_interval_s
        self._connections: dict[str, _ClientConnection] = {}
        self._connect_slots = asyncio.Semaphore(MAX_CONNECTING_COUNT)
        self._message_ids = itertools.count(1)
        self._check_timer: asyncio.TimerHandle | None = None

    async def call(
        self,
        address: str,
        method: Method[RequestT, ResponseT],
        request: RequestT,
        timeout_s: float,
        is_liveness_probe: bool = False,
    ) -> ResponseT:
        """Return the response or raise the handler's error. After UNAVAILABLE or TIMEOUT the handler may have run.

        While a call with `is_liveness_probe` is pending, the connection stays open however long the peer is silent.
        """
        relay = self._select_relay(address)
        return await self.call_through(relay, address, method, request, timeout_s, is_liveness_probe)

    async def call_through(
        self,
        relay: str | None,
        address: str,
        method: Method[RequestT, ResponseT],
        request: RequestT,
        timeout_s: float,
        is_liveness_probe: bool = False,
    ) -> ResponseT:
        """Like `call`, but through the node at the address `relay`, or directly if that is None."""
        body = await self.call_encoded(_encode_call(relay, address, method, request, timeout_s, is_liveness_probe))
        if relay is not None:
            body = _decode_response(FORWARD_METHODS[method.purpose].response_decoder, body, method.name)
        return _decode_response(method.response_decoder, body, method.name)

    async def call_encoded(self, call: EncodedCall) -> memoryview:
        """Call `call.address` directly, and return the encoded response."""
        address, method_name, timeout_s = call.address, call.method_name, call.timeout_s
        assert timeout_s is not None
        connection = self._get_connection(address)
        if connection.queue.size_bytes > MAX_QUEUED_BYTES:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"peer {address}: over {MAX_QUEUED_BYTES} bytes are queued")
        message_id = next(self._message_ids)
        connection.write_message(Message(FrameKind.REQUEST, call.method_id, message_id, call.body))
        loop = asyncio.get_running_loop()
        future = connection.pending_calls[message_id] = loop.create_future()
        timer = loop.call_later(timeout_s, _expire_call, future, address, method_name, timeout_s)
        if call.is_liveness_probe:
            connection.liveness_probe_ids.add(message_id)
        del call  # Frees the encoded request once it is sent.
        try:
            response = await future
        except BaseException:
            connection.queue.discard_request(message_id)
            raise
        finally:
            timer.cancel()
            del connection.pending_calls[message_id]
            connection.liveness_probe_ids.discard(message_id)
        if response.kind == FrameKind.RESPONSE:
            return response.body
        error = _decode_response(_ERROR_DECODER, response.body, method_name)
        raise DraftmarkError(error.code, error.message)

    def send(self, address: str, method: Method[RequestT, ResponseT], request: RequestT) -> None:
        """Send without a response. A full queue drops it. Messages of one method and route arrive in order."""
        self.send_encoded(_encode_call(self._select_relay(address), address, method, request, None, False))

    def send_encoded(self, call: EncodedCall) -> None:
        connection = self._get_connection(call.address)
        if connection.queue.size_bytes <= MAX_ONE_WAY_QUEUED_BYTES:
            connection.write_message(Message(FrameKind.ONE_WAY, call.method_id, next(self._message_ids), call.body))

    def probe_silence(self, address: str) -> bool:
        """Ping the peer, and return whether it has ignored that for 0.75 s. Call it every PROBE_INTERVAL_S."""
        connection = self._connections.get(self.detours.relays.get(address, address))
        return connection is not None and connection.probe_silence()

    def has_direct_contact(self, address: str) -> bool:
        """Return whether `address` has answered on the direct connection, and has not fallen silent since."""
        connection = self._connections.get(address)
        if connection is None or connection.is_closed:
            return False
        return connection.has_answered and connection.silent_check_count < _PING_CHECK_COUNT

    def list_awaited_peers(self) -> list[str]:
        """Return the addresses that have a pending call, the longest silent first."""
        silent_since_s = {
            address: connection.unconfirmed_since_s or math.inf
            for address, connection in self._connections.items()
            if connection.pending_calls
        }
        return sorted(silent_since_s, key=silent_since_s.__getitem__)

    def close_connection(self, address: str, reason: str) -> None:
        if (connection := self._connections.get(address)) is not None:
            connection.close(reason)

    async def close(self) -> None:
        if self._check_timer is not None:
            self._check_timer.cancel()
            self._check_timer = None
        await self.detours.close()
        for connection in self._connections.values():
            connection.close("the client was closed")
        self._connections.clear()
        await asyncio.sleep(0)  # Transports release their sockets in the next loop iteration.

    def _select_relay(self, address: str) -> str | None:
        self._called_addresses.add(address)
        return self.detours.relays.get(address)

    def _get_connection(self, address: str) -> _ClientConnection:
        connection = self._connections.get(address)
        if connection is None or connection.is_closed:
            kind = {"": CallerKind.OTHER, address: CallerKind.SAME_PROCESS}.get(self.own_address, CallerKind.NODE)
            connection = _ClientConnection(self._secret, address, self._ssl_context, self._connect_slots, kind)
            self._connections[address] = connection
            if self._check_timer is None:
                self._schedule_check(self._report_silent_peers)
        connection.idle_check_count = 0
        return connection

    def _schedule_check(self, run_check: Callable[[], None]) -> None:
        self._check_timer = asyncio.get_running_loop().call_later(self._check_interval_s / 2, run_check)

    def _check_connections(self) -> None:
        for connection in self._connections.values():
            connection.check_liveness()
        self._schedule_check(self._report_silent_peers)

    def _report_silent_peers(self) -> None:
        """Runs between two liveness checks, when a healthy peer has answered the ping of the first."""
        for address, connection in list(self._connections.items()):
            was_refused = connection.is_closed and not connection.is_authenticated
            if was_refused or connection.silent_check_count >= _PING_CHECK_COUNT:
                if address in self._called_addresses:
                    self.detours.record_silence(address)
            elif connection.is_authenticated:
                self.detours.record_contact(address)
            if connection.is_closed:
                del self._connections[address]
                self._called_addresses.discard(address)
        self._schedule_check(self._check_connections)


@lru_cache(4096)
def _log_certificate_error(host: str, reason: str, minute: int) -> None:
    """The cache limits this to one line per `host` and `minute`."""
    logger.error("the certificate of %s was rejected: %s", host, reason)


def _encode_call(
    relay: str | None,
    address: str,
    method: Method[RequestT, ResponseT],
    request: RequestT,
    timeout_s: float | None,
    is_liveness_probe: bool,
) -> EncodedCall:
    call = EncodedCall(address, method.method_id, method.name, encode_body(request), timeout_s, is_liveness_probe)
    if relay is None:
        return call
    return _encode_call(None, relay, FORWARD_METHODS[method.purpose], call, timeout_s, is_liveness_probe)


def _decode_response(decoder: msgspec.msgpack.Decoder[ResponseT], body: memoryview, method_name: str) -> ResponseT:
    try:
        return decoder.decode(body)
    except ValueError as cause:
        raise DraftmarkError(ErrorCode.INTERNAL, f"malformed {method_name} response: {cause}") from None


def _expire_call(future: asyncio.Future[Message], address: str, method_name: str, timeout_s: float) -> None:
    if not future.done():
        message = f"peer {address} did not answer {method_name} within {timeout_s:.3g} s"
        future.set_exception(DraftmarkError(ErrorCode.TIMEOUT, message))
