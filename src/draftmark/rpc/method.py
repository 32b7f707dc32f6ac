"""Typed method descriptors and peer addresses."""

import zlib
from typing import Generic, Literal, TypeVar, get_args

import msgspec

from draftmark.errors import DraftmarkError, ErrorCode

RequestT = TypeVar("RequestT")
ResponseT = TypeVar("ResponseT")

# What the bytes of a call count toward in `sent_bytes`. Between two nodes, "models" counts as "training".
Purpose = Literal["ingest", "replication", "training", "models", "scans", "control"]
PURPOSES: tuple[Purpose, ...] = get_args(Purpose)


class Empty(msgspec.Struct, frozen=True):
    """A request or response without fields."""


class Method(Generic[RequestT, ResponseT]):
    """A named call whose request and response are MessagePack. A `memoryview` field is decoded without a copy."""

    def __init__(
        self, name: str, request_type: type[RequestT], response_type: type[ResponseT], purpose: Purpose = "control"
    ) -> None:
        self.name = name
        self.purpose: Purpose = purpose
        self.method_id = zlib.crc32(name.encode())
        self.request_decoder = msgspec.msgpack.Decoder(request_type)
        self.response_decoder = msgspec.msgpack.Decoder(response_type)


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"address {address!r} is not of the form HOST:PORT")
    return host.strip("[]"), int(port)
