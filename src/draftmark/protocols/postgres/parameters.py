"""Conversion of Bind parameters to SQL literals. A value is a keyword or a quoted string, never raw text."""

import hashlib
import re
import struct
import uuid
from collections.abc import Iterable, Sequence
from datetime import timedelta
from decimal import Decimal

from draftmark.errors import DraftmarkError
from draftmark.protocols.postgres.errors import PostgresError, SqlState
from draftmark.protocols.postgres.frontend import FieldReader, decode_text
from draftmark.protocols.postgres.statements import check_parameter_length
from draftmark.protocols.postgres.types import ELEMENT_OIDS, NUMBER_FORMATS, TYPES, Oid
from draftmark.protocols.postgres.values import POSTGRES_EPOCH
from draftmark.sql.binding.literals import split_array_literal
from draftmark.sql.binding.parameters import SAMPLE_TEXTS
from draftmark.sql.expressions import SqlType

_INTEGER = re.compile(r"[-+]?[0-9]+")
_NUMBER = re.compile(r"[-+]?([0-9]++\.?[0-9]*|\.[0-9]+)([eE][-+]?[0-9]{1,4})?")
_NON_FINITE = re.compile(r"nan|[-+]?inf(inity)?", re.IGNORECASE)
_NON_FINITE_NUMERICS = {0xC000: "NaN", 0xD000: "Infinity", 0xF000: "-Infinity"}
_BINARY_INFINITIES: dict[int, tuple[bytes, bytes]] = {
    oid: (struct.pack(code, 2 ** (bit_count - 1) - 1), struct.pack(code, -(2 ** (bit_count - 1))))
    for oid, code, bit_count in ((Oid.DATE, ">i", 32), (Oid.TIMESTAMP, ">q", 64), (Oid.TIMESTAMPTZ, ">q", 64))
}
_MAX_NUMERIC_WEIGHT = 100  # In base 10,000: beyond the range of DOUBLE PRECISION.
_NUMBER_OIDS = (Oid.INT2, Oid.INT4, Oid.INT8, Oid.NUMERIC, Oid.FLOAT4, Oid.FLOAT8)
_CAST_OIDS = (Oid.DATE, Oid.TIME, Oid.TIMESTAMP, Oid.TIMESTAMPTZ, Oid.INTERVAL)
OIDS_BY_SQL_TYPE = {
    SqlType.BOOLEAN: Oid.BOOL, SqlType.SMALLINT: Oid.INT2, SqlType.INTEGER: Oid.INT4, SqlType.BIGINT: Oid.INT8,
    SqlType.NUMERIC: Oid.NUMERIC, SqlType.REAL: Oid.FLOAT4, SqlType.DOUBLE: Oid.FLOAT8, SqlType.DATE: Oid.DATE,
    SqlType.TIMESTAMP: Oid.TIMESTAMP, SqlType.TIMESTAMPTZ: Oid.TIMESTAMPTZ, SqlType.INTERVAL: Oid.INTERVAL,
}  # fmt: skip
_SAMPLE_VALUES: dict[int, str] = {oid: SAMPLE_TEXTS[sql_type] for sql_type, oid in OIDS_BY_SQL_TYPE.items()}
UNSPECIFIED_OIDS = (0, 705)
BOOLEAN_SPELLINGS = dict.fromkeys(["t", "true", "on", "y", "yes", "1"], True) | dict.fromkeys(
    ["f", "false", "off", "n", "no", "0"], False
)


def format_parameters(parameters: Sequence[bytes | None], oids: Sequence[int], formats: Sequence[int]) -> list[str]:
    return _collect_literals(map(_format_parameter, parameters, oids, [code == 1 for code in formats]))


def compute_values_digest(parameters: Sequence[bytes | None], oids: Sequence[int], formats: Sequence[int]) -> bytes:
    """Hash the text of valid `parameters`, without their types and formats, which a driver changes between attempts."""
    digest = hashlib.sha256()
    for data, oid, code in zip(parameters, oids, formats, strict=True):
        is_converted = data is not None and code == 1 and oid not in ELEMENT_OIDS
        text = _convert_binary_to_text(data or b"", oid).encode() if is_converted else data
        digest.update(b"NULL" if text is None else b"%d:%b" % (len(text), text))
    return digest.digest()


def _collect_literals(literals: Iterable[str]) -> list[str]:
    """Stop as soon as no statement could hold `literals`. They can be many times as long as their values."""
    collected, length = [], 0
    for literal in literals:
        collected.append(literal)
        length += len(literal)
        check_parameter_length(length)
    return collected


def format_placeholder(oid: int, number_text: str | None = None) -> str:
    """Return a literal with which a statement has the same result columns as with a parameter of type `oid`."""
    if oid in ELEMENT_OIDS:
        return f"ARRAY[{format_placeholder(ELEMENT_OIDS[oid])}]"
    if number_text and oid in _NUMBER_OIDS:
        return _format_literal(number_text, oid)
    return _format_literal(_SAMPLE_VALUES[oid], oid) if oid in _SAMPLE_VALUES else "NULL"


def _format_parameter(data: bytes | None, oid: int, is_binary: bool) -> str:
    if data is None:
        return f"NULL::{Oid(oid).name}" if oid in _NUMBER_OIDS else "NULL"
    if oid in ELEMENT_OIDS:
        elements = _split_binary_array(data) if is_binary else split_text_array(decode_text(data))
        literals = _collect_literals(_format_parameter(item, ELEMENT_OIDS[oid], is_binary) for item in elements)
        return f"ARRAY[{', '.join(literals)}]"
    if oid not in TYPES and oid not in UNSPECIFIED_OIDS:
        raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, f"parameters of the type with OID {oid} are not supported")
    if is_binary and data in _BINARY_INFINITIES.get(oid, ()):
        message = (
            f"a {TYPES[oid].sql_name} parameter cannot be infinity or -infinity; asyncpg sends Python's max and min "
            f"values as those, so pass them as strings to $N::text::{Oid(oid).name.lower()}"
        )
        raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, message)
    try:
        text = _convert_binary_to_text(data, oid) if is_binary else decode_text(data)
    except (struct.error, ValueError, OverflowError):
        message = f"invalid or out-of-range binary parameter of type {TYPES[oid].sql_name}"
        raise PostgresError(SqlState.INVALID_BINARY_REPRESENTATION, message) from None
    return _format_literal(text, oid)


def _quote_string(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def _format_literal(text: str, oid: int) -> str:
    if oid in _CAST_OIDS:
        return f"CAST({_quote_string(text)} AS {Oid(oid).name})"
    if oid == Oid.BOOL:
        if text.strip().lower() in BOOLEAN_SPELLINGS:
            return str(BOOLEAN_SPELLINGS[text.strip().lower()]).upper()
    elif oid in (Oid.FLOAT4, Oid.FLOAT8, Oid.NUMERIC):
        if _NON_FINITE.fullmatch(text.strip()):
            return _format_number(text, Oid.FLOAT8)
        if _NUMBER.fullmatch(text.strip()):
            return _format_number(text, oid)
    elif oid not in NUMBER_FORMATS:
        return _quote_string(text)
    elif _INTEGER.fullmatch(text.strip()):
        return _format_number(text, Oid.INT8 if oid == Oid.OID else oid)
    message = f"invalid input syntax for type {TYPES[oid].sql_name}: {text[:80]!r}"
    raise PostgresError(SqlState.INVALID_TEXT_REPRESENTATION, message)


def _format_number(text: str, oid: int) -> str:
    return f"'{text.strip()}'::{Oid(oid).name}"


def _convert_binary_to_text(data: bytes, oid: int) -> str:
    if oid in NUMBER_FORMATS:
        return repr(struct.unpack(NUMBER_FORMATS[oid], data)[0])
    match oid:
        case Oid.BOOL:
            return str(struct.unpack("?", data)[0])
        case Oid.DATE:
            return str(POSTGRES_EPOCH.date() + timedelta(days=struct.unpack(">i", data)[0]))
        case Oid.TIME | Oid.TIMESTAMP | Oid.TIMESTAMPTZ:
            value = POSTGRES_EPOCH + timedelta(microseconds=struct.unpack(">q", data)[0])
            return str(value.time()) if oid == Oid.TIME else f"{value}{'+00' if oid == Oid.TIMESTAMPTZ else ''}"
        case Oid.INTERVAL:
            microseconds, days, months = struct.unpack(">qii", data)
            return f"{months} months {days} days {microseconds} microseconds"
        case Oid.NUMERIC:
            digit_count, weight, sign, scale = struct.unpack_from(">HhHH", data)
            if max(abs(weight), scale // 4) > _MAX_NUMERIC_WEIGHT:
                raise OverflowError
            digits = "".join(f"{digit:04}" for digit in struct.unpack(f">{digit_count}H", data[8:]))
            number = Decimal(f"{'-' if sign else ''}0{digits}e{4 * (weight + 1 - digit_count)}")
            return _NON_FINITE_NUMERICS.get(sign) or format(number, f".{scale}f")
        case Oid.UUID:
            return str(uuid.UUID(bytes=data))
        case Oid.BYTEA:
            return "\\x" + data.hex()
    return decode_text(data)


def _split_binary_array(data: bytes) -> list[bytes | None]:
    reader = FieldReader(data)
    dimension_count = reader.read_int32()
    reader.read_bytes(8)
    if dimension_count not in (0, 1):
        raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, "an array parameter must have one dimension")
    element_count = int.from_bytes(reader.read_bytes(8)[:4]) if dimension_count else 0
    elements = [reader.read_value() for _ in range(element_count)]
    reader.check_end()
    return elements


def split_text_array(text: str) -> list[bytes | None]:
    try:
        return [None if element is None else element.encode() for element in split_array_literal(text)]
    except DraftmarkError as error:
        raise PostgresError(SqlState.INVALID_TEXT_REPRESENTATION, error.message) from None
