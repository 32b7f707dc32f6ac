"""The hidden columns and the hidden table of a table with a primary key. See journal/primary-keys.md.

Such a table stores every version of a key. When a version loses to another, the shard appends a copy of it to the
*replaced table*, stamped with the tick of that event. Scans omit the rows that have a copy, and estimates subtract the
replaced table's models.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema

SEQUENCE_COLUMN = "$sequence"  # The row's index among the table's rows in its shard's log.
TICK_COLUMN = "$tick"  # At which the row was stored.
REPLACED_TICK_COLUMN = "$replaced_tick"
DELETION_COLUMN = "$deletion"  # The number of the pending DELETE that matched the row when it was replaced, or NULL.

# The type TIMESTAMP keeps the models from summing a column. They omit a dropped one, as do clients and backups.
HIDDEN_COLUMNS = tuple(Column(name, ColumnType.TIMESTAMP, is_dropped=True) for name in (SEQUENCE_COLUMN, TICK_COLUMN))
_COPY_COLUMNS = tuple(Column(name, ColumnType.TIMESTAMP) for name in (REPLACED_TICK_COLUMN, DELETION_COLUMN))
_ID_SUFFIX = "-replaced"


def get_replaced_table_id(table_id: str) -> str:
    return table_id + _ID_SUFFIX


def get_keyed_table_id(table_id: str) -> str:
    """Return the id of the table whose replaced table this is. Any other id is returned unchanged."""
    return table_id.removesuffix(_ID_SUFFIX)


def is_replaced_table(table_id: str) -> bool:
    return table_id.endswith(_ID_SUFFIX)


def has_sequence_numbers(schema: TableSchema) -> bool:
    return schema.primary_key is not None or is_replaced_table(schema.table_id)


def derive_replaced_schema(schema: TableSchema) -> TableSchema:
    """Its own columns come first, so that ADD COLUMN only appends to it too."""
    columns = (replace(each, is_dropped=False) if each.name == TICK_COLUMN else each for each in schema.columns)
    return TableSchema(
        f"{schema.name} (replaced rows)",
        (*_COPY_COLUMNS, *columns),
        get_replaced_table_id(schema.table_id),
        schema.time_column,
        schema.group_columns,
        fixed_placement_column="",
    )


def list_stored_schemas(schemas: Iterable[TableSchema]) -> dict[str, TableSchema]:
    """Return `schemas` by table id, followed by the replaced tables of those with a primary key."""
    tables = {schema.table_id: schema for schema in schemas}
    replaced = [derive_replaced_schema(schema) for schema in tables.values() if schema.primary_key]
    return tables | {schema.table_id: schema for schema in replaced}


def get_lookup_column(schema: TableSchema) -> str | None:
    """Return the column by which a keyed or replaced table's segments are sorted. Other tables have none."""
    if is_replaced_table(schema.table_id):
        return SEQUENCE_COLUMN
    return (schema.time_column or schema.primary_key.columns[0]) if schema.primary_key else None


def omit_replaced_rows(schema: TableSchema, tick: int) -> TableSchema:
    """Return the schema for a read at the watermark `tick`."""
    return (
        replace(schema, primary_key=replace(schema.primary_key, replaced_tick=tick)) if schema.primary_key else schema
    )
