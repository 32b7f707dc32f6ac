"""The text and binary forms of single result values."""

import math
import struct
import uuid
from datetime import UTC, date, datetime, time, timedelta, tzinfo
from decimal import Decimal
from typing import Any

import numpy as np

from draftmark.protocols.postgres.types import ELEMENT_OIDS, NUMBER_FORMATS, Oid

POSTGRES_EPOCH = datetime(2000, 1, 1)
NULL_FIELD = b"\xff\xff\xff\xff"

_MICROSECOND = timedelta(microseconds=1)


def encode_field(value: Any, oid: int, is_binary: bool, time_zone: tzinfo) -> bytes:
    """Return the value with its length prefix."""
    if value is None:
        return NULL_FIELD
    data = encode_value(value, oid, is_binary, time_zone)
    return len(data).to_bytes(4) + data


def encode_value(value: Any, oid: int, is_binary: bool, time_zone: tzinfo) -> bytes:
    return _encode_binary(value, oid) if is_binary else format_text(value, oid, time_zone).encode()


def format_text(value: Any, oid: int, time_zone: tzinfo) -> str:
    if isinstance(value, str):
        return value
    if isinstance(value, bool):
        return "t" if value else "f"
    if isinstance(value, int):
        return str(value)
    if isinstance(value, float):
        return _format_float(value, oid)
    if isinstance(value, datetime):
        return _format_timestamp(value, time_zone)
    if isinstance(value, Decimal):
        return format(value, "f")
    if isinstance(value, bytes):
        return "\\x" + value.hex()
    if isinstance(value, timedelta):
        clock = format_text((datetime.min + value % timedelta(days=1)).time(), Oid.TIME, time_zone)
        return f"{value.days} days {'+' if value.days < 0 else ''}{clock}" if value.days else clock
    if isinstance(value, list):
        return "{" + ",".join(_format_element(element, ELEMENT_OIDS[oid], time_zone) for element in value) + "}"
    return str(value)


def _format_float(value: float, oid: int) -> str:
    if math.isfinite(value):
        number = np.float32(value) if oid == Oid.FLOAT4 else value
        if abs(value) >= (1e6 if oid == Oid.FLOAT4 else 1e15):
            return np.format_float_scientific(number, trim="-")
        return str(number).removesuffix(".0")
    return "NaN" if math.isnan(value) else "Infinity" if value > 0 else "-Infinity"


def _format_timestamp(value: datetime, time_zone: tzinfo) -> str:
    if value.tzinfo is not None and 1 < value.year < 9999:  # The conversion could overflow in the extreme years.
        value = value.astimezone(time_zone)
    text = value.isoformat(" ", "microseconds")
    return text[:26].rstrip("0").removesuffix(".") + text[26:].removesuffix(":00")


def _format_element(value: Any, oid: int, time_zone: tzinfo) -> str:
    if value is None:
        return "NULL"
    text = format_text(value, oid, time_zone)
    if text and text.upper() != "NULL" and not any(character in '{},"\\' or character.isspace() for character in text):
        return text
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'


def _encode_binary(value: Any, oid: int) -> bytes:
    if oid in NUMBER_FORMATS:
        return struct.pack(NUMBER_FORMATS[oid], value)
    if oid in ELEMENT_OIDS:
        dimensions = struct.pack(">ii", len(value), 1) if value else b""
        header = struct.pack(">iiI", bool(value), None in value, ELEMENT_OIDS[oid]) + dimensions
        return header + b"".join(encode_field(element, ELEMENT_OIDS[oid], True, UTC) for element in value)
    if oid == Oid.NUMERIC:
        return _encode_numeric(Decimal(repr(value) if isinstance(value, float) else value))
    if isinstance(value, bool):
        return bytes([value])
    if isinstance(value, datetime):
        return struct.pack(">q", (value - POSTGRES_EPOCH.replace(tzinfo=value.tzinfo and UTC)) // _MICROSECOND)
    if isinstance(value, date):
        return struct.pack(">i", (value - POSTGRES_EPOCH.date()).days)
    if isinstance(value, time):
        return _encode_binary(datetime.combine(POSTGRES_EPOCH, value), Oid.TIMESTAMP)
    if isinstance(value, timedelta):
        return struct.pack(">qii", value.seconds * 1_000_000 + value.microseconds, value.days, 0)
    if isinstance(value, uuid.UUID):
        return value.bytes
    return value if isinstance(value, bytes) else value.encode()


def _encode_numeric(value: Decimal) -> bytes:
    """The form is: digit count, weight of the first digit, sign, display scale, then digits in base 10,000."""
    if not value.is_finite():
        return struct.pack(">hhHh", 0, 0, 0xC000 if value.is_nan() else 0xD000 if value > 0 else 0xF000, 0)
    integer, _, fraction = format(value.copy_abs(), "f").partition(".")
    integer_count, fraction_count = -(-len(integer) // 4), -(-len(fraction) // 4)
    text = integer.zfill(4 * integer_count) + fraction.ljust(4 * fraction_count, "0")
    digits = [int(text[start : start + 4]) for start in range(0, len(text), 4)]
    weight = integer_count - 1
    while digits and digits[-1] == 0:
        digits.pop()
    while digits and digits[0] == 0:
        del digits[0]
        weight -= 1
    return struct.pack(f">HhHH{len(digits)}H", len(digits), weight, 0x4000 if value < 0 else 0, len(fraction), *digits)
