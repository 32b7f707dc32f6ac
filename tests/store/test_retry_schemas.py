from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema


def test_retry_schemas_include_the_columns_from_before_each_reused_name():
    dropped = [Column(name, ColumnType.BIGINT, is_dropped=True) for name in "abc"]
    added = [Column(f"{name}2", ColumnType.BIGINT, renamed_to=name) for name in "abc"]
    schemas = TableSchema("events", (*dropped, *added), "id").list_retry_schemas()
    names = [[column.name for column in each.columns if not column.is_dropped] for each in schemas]
    assert names == [["c", "a2", "b2"], ["b", "c", "a2"], ["a", "b", "c"]]
