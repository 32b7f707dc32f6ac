"""Decoding of the messages that a client sends. No I/O: bytes go in and messages come out."""

import struct
from dataclasses import dataclass

from draftmark.protocols.postgres.errors import PostgresError, SqlState

MAX_STARTUP_BYTES = 10_000
MAX_MESSAGE_BYTES = 2 << 20

_CANCEL_CODE, _SSL_CODE, _GSS_CODE = 80877102, 80877103, 80877104


@dataclass(slots=True)
class Startup:
    minor_version: int
    parameters: dict[str, str]


@dataclass(slots=True)
class EncryptionRequest:
    is_tls: bool


@dataclass(slots=True)
class CancelRequest:
    process_id: int
    secret_key: bytes


@dataclass(slots=True)
class SimpleQuery:
    sql: str


@dataclass(slots=True)
class Parse:
    statement_name: str
    sql: str
    parameter_oids: list[int]


@dataclass(slots=True)
class Bind:
    portal_name: str
    statement_name: str
    parameter_formats: list[int]
    parameters: list[bytes | None]
    result_formats: list[int]


@dataclass(slots=True)
class Describe:
    is_portal: bool
    name: str


@dataclass(slots=True)
class Execute:
    portal_name: str
    max_row_count: int


@dataclass(slots=True)
class Close:
    is_portal: bool
    name: str


SYNC, FLUSH, CLOSE, TERMINATE, QUERY, PASSWORD = b"S", b"H", b"C", b"X", b"Q", b"p"
COPY_TYPES = (b"d", b"c", b"f")  # CopyData, CopyDone and CopyFail.
REQUEST_TYPES = (b"Q", b"P", b"B", b"D", b"E", b"C")
Request = SimpleQuery | Parse | Bind | Describe | Execute | Close


def _make_violation(message: str) -> PostgresError:
    return PostgresError(SqlState.PROTOCOL_VIOLATION, message)


def decode_text(data: bytes) -> str:
    try:
        if b"\0" not in data:
            return data.decode()
    except UnicodeDecodeError:
        pass
    raise PostgresError(SqlState.CHARACTER_NOT_IN_REPERTOIRE, 'invalid byte sequence for encoding "UTF8"')


class FieldReader:
    def __init__(self, body: bytes) -> None:
        self._body = body
        self._offset = 0

    def read_bytes(self, size_bytes: int) -> bytes:
        if not 0 <= size_bytes <= len(self._body) - self._offset:
            raise _make_violation("insufficient data left in message")
        self._offset += size_bytes
        return self._body[self._offset - size_bytes : self._offset]

    def read_int32(self) -> int:
        return int.from_bytes(self.read_bytes(4), signed=True)

    def read_count(self) -> int:
        return int.from_bytes(self.read_bytes(2))

    def read_string(self) -> str:
        end = self._body.find(b"\0", self._offset)
        if end < 0:
            raise _make_violation("unterminated string in message")
        return decode_text(self.read_bytes(end + 1 - self._offset)[:-1])

    def read_value(self) -> bytes | None:
        size_bytes = self.read_int32()
        return None if size_bytes == -1 else self.read_bytes(size_bytes)

    def read_formats(self) -> list[int]:
        formats = [self.read_count() for _ in range(self.read_count())]
        if not {0, 1}.issuperset(formats):
            raise _make_violation(f"unsupported format code {max(formats)}")
        return formats

    def check_end(self) -> None:
        if self._offset != len(self._body):
            raise _make_violation("unexpected data at the end of message")


class FrontendDecoder:
    """Splits a byte stream into frames. After an error, the position in the stream is lost."""

    def __init__(self) -> None:
        self._buffer = bytearray()
        self._skipped_bytes = 0  # The rest of a frame that is not kept.

    @property
    def size_bytes(self) -> int:
        return len(self._buffer)

    def add_bytes(self, data: bytes) -> None:
        self._buffer += data[self._skipped_bytes :]
        self._skipped_bytes = max(self._skipped_bytes - len(data), 0)

    def skip_frame(self) -> bytes:
        """Discard the incomplete frame whose header has arrived, and return its type byte."""
        message_type, length = struct.unpack_from(">cI", self._buffer)
        self._buffer, self._skipped_bytes = bytearray(), 1 + length - len(self._buffer)
        return message_type

    def take_frame(self, has_type: bool, max_bytes: int) -> tuple[bytes, bytes] | None:
        """Return the type byte and the body of the next complete frame. Startup frames have no type byte."""
        start = int(has_type)
        if len(self._buffer) < start + 4:
            return None
        (length,) = struct.unpack_from(">I", self._buffer, start)
        if not 4 <= length <= max_bytes:
            raise _make_violation(f"message length {length} is not between 4 and {max_bytes} bytes")
        if len(self._buffer) < start + length:
            return None
        frame = bytes(self._buffer[: start + length])
        del self._buffer[: start + length]
        return frame[:start], frame[start + 4 :]


def decode_startup(body: bytes) -> Startup | EncryptionRequest | CancelRequest:
    reader = FieldReader(body)
    code = reader.read_int32()
    message: Startup | EncryptionRequest | CancelRequest
    if code in (_SSL_CODE, _GSS_CODE):
        message = EncryptionRequest(is_tls=code == _SSL_CODE)
    elif code == _CANCEL_CODE:
        message = CancelRequest(reader.read_int32(), reader.read_bytes(4))
    elif code >> 16 == 3:
        message = Startup(code & 0xFFFF, {})
        while name := reader.read_string():
            message.parameters[name] = reader.read_string()
    else:
        raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, f"unsupported protocol version {code >> 16}; expected 3")
    reader.check_end()
    return message


def decode_request(message_type: bytes, body: bytes) -> Request:
    reader = FieldReader(body)
    request: Request
    match message_type:
        case b"Q":
            request = SimpleQuery(reader.read_string())
        case b"P":
            name, sql = reader.read_string(), reader.read_string()
            request = Parse(name, sql, [reader.read_int32() & 0xFFFFFFFF for _ in range(reader.read_count())])
        case b"B":
            portal_name, statement_name, formats = reader.read_string(), reader.read_string(), reader.read_formats()
            parameters = [reader.read_value() for _ in range(reader.read_count())]
            request = Bind(portal_name, statement_name, formats, parameters, reader.read_formats())
        case b"D" | b"C":
            kind = reader.read_bytes(1)
            if kind not in (b"S", b"P"):
                raise _make_violation(f"invalid Describe or Close subtype {kind!r}")
            request = (Describe if message_type == b"D" else Close)(kind == b"P", reader.read_string())
        case b"E":
            request = Execute(reader.read_string(), reader.read_int32())
        case _:
            raise _make_violation(f"unsupported message type {message_type!r}")
    reader.check_end()
    return request


def expand_formats(formats: list[int], value_count: int) -> list[int]:
    """Return one format code per value: no code means text, and a single code applies to all."""
    if len(formats) <= 1:
        return (formats or [0]) * value_count
    if len(formats) != value_count:
        raise _make_violation(f"Bind message has {len(formats)} format codes for {value_count} values")
    return formats
