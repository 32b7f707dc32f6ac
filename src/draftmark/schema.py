"""Table definitions and the canonical Arrow representation of rows."""

from typing import Literal

import msgspec
import pyarrow as pa

from draftmark.column_types import TYPE_DESCRIPTIONS, ColumnType
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.storage_types import ARROW_TYPES, StorageType

MAX_NAME_BYTES = 63


class Column(msgspec.Struct, frozen=True):
    name: str
    type: ColumnType
    has_time_zone: bool = False  # Declared TIMESTAMPTZ. Only SQL semantics differ: both kinds are stored as UTC.
    precision: int = 0  # Of NUMERIC(precision, scale).
    scale: int = 0

    @property
    def storage_type(self) -> StorageType:
        return TYPE_DESCRIPTIONS[self.type].storage_type

    @property
    def arrow_type(self) -> pa.DataType:
        """The type of the column's decoded values."""
        if self.type is ColumnType.NUMERIC:
            return pa.decimal128(self.precision, self.scale)
        return pa.timestamp("us", "UTC") if self.has_time_zone else TYPE_DESCRIPTIONS[self.type].arrow_type

    @property
    def type_name(self) -> str:
        """The type as CREATE TABLE spells it."""
        if self.type is ColumnType.NUMERIC:
            return f"NUMERIC({self.precision}, {self.scale})"
        return "TIMESTAMPTZ" if self.has_time_zone else self.type.upper()


class TableSchema(msgspec.Struct, frozen=True):
    """A table definition. Columns are only appended; rows stored before that read as NULL in the new column."""

    name: str
    columns: tuple[Column, ...]
    table_id: str = ""  # Assigned at creation and never reused. Storage and models refer to tables by it.
    time_column: str | None = None
    group_columns: tuple[str, ...] = ()
    placement: Literal["key", "arrival"] = "arrival"
    retention_us: int | None = None

    def get_column(self, name: str) -> Column:
        for column in self.columns:
            if column.name == name:
                return column
        raise DraftmarkError(ErrorCode.UNKNOWN_COLUMN, f'column "{name}" does not exist in table "{self.name}"')

    def to_arrow(self) -> pa.Schema:
        return pa.schema([(column.name, ARROW_TYPES[column.storage_type]) for column in self.columns])

    @property
    def raw_row_bytes(self) -> int:
        return sum(4 if column.storage_type is StorageType.TEXT else 8 for column in self.columns)
