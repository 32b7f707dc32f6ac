"""What both ends of a connection share: framing, flow control and the authentication proof."""

import asyncio
import hmac
import secrets
import socket
from enum import IntEnum
from typing import cast

import msgspec

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.rpc.frames import (
    FRAGMENT_BYTES,
    MAX_MESSAGE_BYTES,
    FrameDecoder,
    FrameKind,
    Message,
    ProtocolError,
    SendQueue,
)

NONCE_BYTES = 32
MAX_QUEUED_BYTES = 512 << 20
_MAX_BYTES_PER_ITERATION = 4 * FRAGMENT_BYTES
_ENCODER = msgspec.msgpack.Encoder()


class CallerKind(IntEnum):
    """The last byte of a client's handshake. It only affects the server's count of bytes."""

    OTHER = 0
    NODE = 1
    SAME_PROCESS = 2


class ErrorBody(msgspec.Struct, frozen=True):
    code: ErrorCode
    message: str


def encode_body(value: object) -> memoryview:
    body = _ENCODER.encode(value)
    if len(body) > MAX_MESSAGE_BYTES:
        raise DraftmarkError(
            ErrorCode.LIMIT_EXCEEDED, f"RPC message of {len(body)} bytes exceeds the limit of {MAX_MESSAGE_BYTES}"
        )
    return memoryview(body)


class Connection(asyncio.BufferedProtocol):
    """One end of a connection.

    The handshake is three messages: the server's nonce; the client's nonce and proof; the server's proof. A proof is
    an HMAC of the sender's role and both nonces, so it can be neither replayed nor reflected. Other messages are
    queued until the peer's proof is verified.
    """

    def __init__(self, secret: str) -> None:
        self.is_authenticated = False
        self.is_closed = False
        self.has_answered = False
        self.silent_check_count = 0  # Liveness checks since the last received byte; a local pause adds only one.
        self.queue = SendQueue()
        self._secret = secret.encode()
        self._nonce = secrets.token_bytes(NONCE_BYTES)
        self._decoder = FrameDecoder(self._dispatch_message)
        self._transport: asyncio.Transport | None = None
        self._is_writing_paused = False
        self._is_flush_scheduled = False

    def handle_handshake(self, body: bytes) -> None:
        raise NotImplementedError

    def handle_message(self, message: Message) -> None:
        raise NotImplementedError

    def handle_close(self, reason: str) -> None:
        raise NotImplementedError

    def compute_proof(self, role: bytes, server_nonce: bytes, client_nonce: bytes) -> bytes:
        return hmac.digest(self._secret, b"draftmark-rpc " + role + server_nonce + client_nonce, "sha256")

    def complete_handshake(self) -> None:
        self.is_authenticated = True
        self._decoder.max_message_bytes = MAX_MESSAGE_BYTES
        self._flush_queue()

    def write_control(self, kind: FrameKind, body: bytes = b"") -> None:
        if self._transport is not None and not self._transport.is_closing():
            self._transport.write(b"".join(Message(kind, 0, 0, memoryview(body)).take_frame()))

    def write_message(self, message: Message) -> None:
        if not self.is_closed:
            self.queue.add_message(message)
            self._flush_queue()

    def close(self, reason: str) -> None:
        if not self.is_closed:
            self.is_closed = True
            self.queue = SendQueue()
            if self._transport is not None:
                self._transport.abort()
            self.handle_close(reason)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self.is_closed:
            self._transport.abort()
            return
        self._transport.set_write_buffer_limits(FRAGMENT_BYTES)
        if hasattr(socket, "TCP_NOTSENT_LOWAT"):
            # Otherwise a small message waits behind megabytes of fragments in the kernel's send buffer.
            transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, FRAGMENT_BYTES)

    def connection_lost(self, exception: Exception | None) -> None:
        self.close(f"connection lost: {exception}" if exception else "connection closed by the peer")

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._decoder.get_buffer()

    def buffer_updated(self, nbytes: int) -> None:
        if self.is_authenticated:
            self.silent_check_count = 0
        try:
            self._decoder.consume_bytes(nbytes)
        except ProtocolError as error:
            self.close(str(error))

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        self._schedule_flush()

    def _record_handshake_step(self) -> None:
        """An overloaded peer is slow in each of at most three steps, so each has its own timeout."""
        self.has_answered, self.silent_check_count = True, 0

    def _dispatch_message(self, message: Message) -> None:
        if self.is_closed:
            return
        if self.is_authenticated:
            self.handle_message(message)
        elif message.kind == FrameKind.HANDSHAKE:
            self._record_handshake_step()
            self.handle_handshake(bytes(message.body))
        else:
            raise ProtocolError(f"frame of kind {message.kind} arrived before authentication")

    def _flush_queue(self) -> None:
        transport = self._transport
        if transport is None or not self.is_authenticated:
            return
        written_bytes = 0
        while self.queue.size_bytes and not self._is_writing_paused and not transport.is_closing():
            if written_bytes >= _MAX_BYTES_PER_ITERATION:
                self._schedule_flush()
                return
            frame = self.queue.take_frame()
            written_bytes += len(frame[1])
            transport.writelines(frame)

    def _schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            asyncio.get_running_loop().call_soon(self._run_scheduled_flush)

    def _run_scheduled_flush(self) -> None:
        self._is_flush_scheduled = False
        self._flush_queue()
