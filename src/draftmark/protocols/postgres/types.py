"""The PostgreSQL data types that the server knows."""

from enum import IntEnum
from typing import NamedTuple

from draftmark.catalog.column_types import TYPE_DESCRIPTIONS
from draftmark.catalog.schema import Column


class Oid(IntEnum):
    """The member names are those of pg_type.typname."""

    BOOL = 16
    BYTEA = 17
    CHAR = 18
    NAME = 19
    INT8 = 20
    INT2 = 21
    INT4 = 23
    TEXT = 25
    OID = 26
    JSON = 114
    FLOAT4 = 700
    FLOAT8 = 701
    BPCHAR = 1042
    VARCHAR = 1043
    DATE = 1082
    TIME = 1083
    TIMESTAMP = 1114
    TIMESTAMPTZ = 1184
    INTERVAL = 1186
    NUMERIC = 1700
    UUID = 2950


class TypeDefinition(NamedTuple):
    sql_name: str
    size_bytes: int
    category: str
    array_oid: int


class ResultColumn(NamedTuple):
    name: str
    oid: int


TYPES: dict[int, TypeDefinition] = {
    Oid.BOOL: TypeDefinition("boolean", 1, "B", 1000),
    Oid.BYTEA: TypeDefinition("bytea", -1, "U", 1001),
    Oid.CHAR: TypeDefinition('"char"', 1, "Z", 1002),
    Oid.NAME: TypeDefinition("name", 64, "S", 1003),
    Oid.INT8: TypeDefinition("bigint", 8, "N", 1016),
    Oid.INT2: TypeDefinition("smallint", 2, "N", 1005),
    Oid.INT4: TypeDefinition("integer", 4, "N", 1007),
    Oid.TEXT: TypeDefinition("text", -1, "S", 1009),
    Oid.OID: TypeDefinition("oid", 4, "N", 1028),
    Oid.JSON: TypeDefinition("json", -1, "U", 199),
    Oid.FLOAT4: TypeDefinition("real", 4, "N", 1021),
    Oid.FLOAT8: TypeDefinition("double precision", 8, "N", 1022),
    Oid.BPCHAR: TypeDefinition("character", -1, "S", 1014),
    Oid.VARCHAR: TypeDefinition("character varying", -1, "S", 1015),
    Oid.DATE: TypeDefinition("date", 4, "D", 1182),
    Oid.TIME: TypeDefinition("time without time zone", 8, "D", 1183),
    Oid.TIMESTAMP: TypeDefinition("timestamp without time zone", 8, "D", 1115),
    Oid.TIMESTAMPTZ: TypeDefinition("timestamp with time zone", 8, "D", 1185),
    Oid.INTERVAL: TypeDefinition("interval", 16, "T", 1187),
    Oid.NUMERIC: TypeDefinition("numeric", -1, "N", 1231),
    Oid.UUID: TypeDefinition("uuid", 16, "U", 2951),
}
ELEMENT_OIDS = {definition.array_oid: oid for oid, definition in TYPES.items()}

# The struct formats of the types whose binary form is one number.
NUMBER_FORMATS: dict[int, str] = {
    Oid.INT2: ">h",
    Oid.INT4: ">i",
    Oid.INT8: ">q",
    Oid.OID: ">I",
    Oid.FLOAT4: ">f",
    Oid.FLOAT8: ">d",
}


def get_type_size(oid: int) -> int:
    return TYPES[oid].size_bytes if oid in TYPES else -1


def get_column_oid(column: Column) -> Oid:
    return Oid.TIMESTAMPTZ if column.has_time_zone else Oid[TYPE_DESCRIPTIONS[column.type].postgres_name.upper()]
