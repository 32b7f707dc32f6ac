"""Encoding of the messages that the server sends, apart from DataRow."""

import struct
from collections.abc import Sequence
from functools import lru_cache

from draftmark.protocols.postgres.errors import SqlState
from draftmark.protocols.postgres.types import ResultColumn, get_type_size

AUTHENTICATION_OK, AUTHENTICATION_SASL, AUTHENTICATION_SASL_CONTINUE, AUTHENTICATION_SASL_FINAL = 0, 10, 11, 12
AUTHENTICATION_CLEARTEXT = 3


def encode_message(message_type: bytes, body: bytes = b"") -> bytes:
    return message_type + (len(body) + 4).to_bytes(4) + body


def _encode_string(text: str) -> bytes:
    return text.replace("\0", "\\0").encode(errors="replace") + b"\0"


PARSE_COMPLETE = encode_message(b"1")
BIND_COMPLETE = encode_message(b"2")
CLOSE_COMPLETE = encode_message(b"3")
NO_DATA = encode_message(b"n")
PORTAL_SUSPENDED = encode_message(b"s")
EMPTY_QUERY_RESPONSE = encode_message(b"I")


def encode_authentication(code: int, data: bytes = b"") -> bytes:
    return encode_message(b"R", code.to_bytes(4) + data)


def encode_protocol_negotiation(unrecognized_options: Sequence[str]) -> bytes:
    header = struct.pack(">II", 3 << 16, len(unrecognized_options))
    return encode_message(b"v", header + b"".join(map(_encode_string, unrecognized_options)))


def encode_backend_key(process_id: int, secret_key: bytes) -> bytes:
    return encode_message(b"K", process_id.to_bytes(4) + secret_key)


def encode_parameter_status(name: str, value: str) -> bytes:
    return encode_message(b"S", _encode_string(name) + _encode_string(value))


def encode_ready_for_query(is_in_transaction: bool, is_failed: bool) -> bytes:
    return encode_message(b"Z", b"E" if is_failed else b"T" if is_in_transaction else b"I")


def encode_command_complete(tag: str) -> bytes:
    return encode_message(b"C", _encode_string(tag))


def encode_parameter_description(oids: Sequence[int]) -> bytes:
    return encode_message(b"t", struct.pack(f">H{len(oids)}I", len(oids), *oids))


def encode_row_description(columns: Sequence[ResultColumn], formats: Sequence[int]) -> bytes:
    return _encode_row_description(tuple(columns), tuple(formats))


@lru_cache(128)
def _encode_row_description(columns: tuple[ResultColumn, ...], formats: tuple[int, ...]) -> bytes:
    fields = (
        _encode_string(name) + struct.pack(">IhIhih", 0, 0, oid, get_type_size(oid), -1, format_code)
        for (name, oid), format_code in zip(columns, formats, strict=True)
    )
    return encode_message(b"T", len(columns).to_bytes(2) + b"".join(fields))


def encode_report(severity: str, state: SqlState, message: str, detail: str = "") -> bytes:
    """Return an ErrorResponse for the severities ERROR and FATAL, and otherwise a NoticeResponse."""
    fields = {b"S": severity, b"V": severity, b"C": state, b"M": message} | ({b"D": detail} if detail else {})
    body = b"".join(code + _encode_string(text) for code, text in fields.items()) + b"\0"
    return encode_message(b"E" if severity in ("ERROR", "FATAL") else b"N", body)
