"""The column types of SQL, and how each maps to one of the four storage types.

Storage, scans and models see only storage types. Ingest encodes values into them, and SQL decodes them.
"""

from dataclasses import dataclass
from enum import StrEnum

from draftmark.storage_types import StorageType

MAX_NUMERIC_PRECISION = 18


class ColumnType(StrEnum):
    TIMESTAMP = "timestamp"
    TEXT = "text"
    BIGINT = "bigint"
    DOUBLE = "double precision"
    BOOLEAN = "boolean"
    DATE = "date"
    NUMERIC = "numeric"


@dataclass(frozen=True)
class TypeDescription:
    storage_type: StorageType


TYPE_DESCRIPTIONS = {
    ColumnType.TIMESTAMP: TypeDescription(StorageType.TIMESTAMP),
    ColumnType.TEXT: TypeDescription(StorageType.TEXT),
    ColumnType.BIGINT: TypeDescription(StorageType.BIGINT),
    ColumnType.DOUBLE: TypeDescription(StorageType.DOUBLE),
    # The texts "false" and "true", which sort as the booleans do.
    ColumnType.BOOLEAN: TypeDescription(StorageType.TEXT),
    # Midnight of the date in UTC.
    ColumnType.DATE: TypeDescription(StorageType.TIMESTAMP),
    # The value times 10 ** scale.
    ColumnType.NUMERIC: TypeDescription(StorageType.BIGINT),
}
