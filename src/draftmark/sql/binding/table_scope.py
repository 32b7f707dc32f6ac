"""The columns of a table as expressions over its stored values."""

from functools import lru_cache

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.sql.binding.binder import ScopeColumn
from draftmark.sql.expressions import Expression, SqlType, TableColumn, create_call


def get_stored_values(column: Column) -> TableColumn:
    return TableColumn(column.name, SqlType(column.storage_type.value))


def decode_column(column: Column) -> Expression:
    if column.type is ColumnType.BOOLEAN:
        return create_call("decode_boolean", (get_stored_values(column),), SqlType.BOOLEAN)
    if column.type is ColumnType.NUMERIC:
        return create_call("unscale", (get_stored_values(column),), SqlType.NUMERIC, column.scale)
    return TableColumn(column.name, SqlType.TIMESTAMPTZ if column.has_time_zone else SqlType(column.type.value))


@lru_cache(256)
def build_table_scope(schema: TableSchema | None, alias: str) -> tuple[ScopeColumn, ...]:
    return tuple(
        ScopeColumn(alias, column.public_name, decode_column(column))
        for column in (schema.columns if schema else ())
        if not column.is_dropped
    )
