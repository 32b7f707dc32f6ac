"""The cuts and keys of parts are part of the stored format."""

import pyarrow as pa
import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.client.batching import MAX_PART_BYTES, cut_parts
from draftmark.client.layouts import get_current_layout, list_retry_layouts
from draftmark.ingest.decoding.columns import convert_table
from draftmark.ingest.decoding.notation import Notation


def cut_values(values, column_count):
    schema = TableSchema("t", tuple(Column(f"c{index}", ColumnType.TEXT) for index in range(column_count)))
    return list(cut_parts(schema, [convert_table(schema, pa.table({"c0": values}), Notation())]))


def test_parts_of_long_texts_carry_only_their_own_values():
    values = [f"{index:060000}" for index in range(600)]
    parts = cut_values(values, 1)
    assert [part.num_rows for part in parts] == [280, 280, 40]
    assert max(part.nbytes for part in parts) < 1.01 * MAX_PART_BYTES
    assert pa.concat_tables(parts)["c0"].to_pylist() == values


def test_parts_of_a_wide_table_have_fewer_rows():
    assert [part.num_rows for part in cut_values(["a"] * 130_000, 64)] == [130_000]
    assert [part.num_rows for part in cut_values(["a"] * 130_000, 65)] == [125_000, 5_000]


def test_parts_are_small_enough_for_a_table_with_many_dropped_columns():
    columns = [Column(f"c{index}", ColumnType.BIGINT, is_dropped=index > 0) for index in range(68)]
    assert get_current_layout(TableSchema("events", tuple(columns))).is_wide
    assert not get_current_layout(TableSchema("events", tuple(columns[:67]))).is_wide


@pytest.mark.xfail(strict=True, reason="with the dropped columns, a part of 0.3.0 exceeds the limit of a batch")
def test_retry_can_repeat_the_cuts_of_version_0_3_beside_many_dropped_columns():
    columns = [Column(f"c{index}", ColumnType.BIGINT, is_dropped=0 < index < 76) for index in range(77)]
    layouts = list_retry_layouts(TableSchema("events", tuple(columns)))
    assert any(not layout.is_wide and layout.schema.columns[-1].name == "c76" for layout in layouts)


def test_part_of_a_wide_table_omits_its_columns_of_nulls():
    assert [part.column_names for part in cut_values(["a", None], 100)] == [["c0"]]
