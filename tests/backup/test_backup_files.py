"""The files of a backup."""

import io
from datetime import UTC, date, datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from draftmark.backup.index import RowFile, get_batch_file_name, get_index_name, is_backup_file
from draftmark.backup.restore import open_backup
from draftmark.errors import DraftmarkError
from draftmark.ingest.decoding.columns import convert_table
from draftmark.ingest.decoding.notation import Notation
from draftmark.sql.parsing.parser import parse_statement
from draftmark.storage import backup_rows
from draftmark.storage.backup_location import BackupLocation
from draftmark.storage.backup_rows import encode_parquet, read_row_group

VALUES_BY_TYPE = {
    "TIMESTAMP": [datetime(1, 1, 1), datetime(9999, 12, 31, 23, 59, 59, 999999)],
    "TIMESTAMPTZ": [datetime(1969, 12, 31, 1, tzinfo=UTC), datetime(2027, 1, 5, tzinfo=UTC)],
    "DATE": [date(1, 1, 1), date(9999, 12, 31)],
    "TEXT": ["", " Zürich\n"],
    "BOOLEAN": [False, True],
    "BIGINT": [-(2**63), 2**63 - 1],
    "INTEGER": [-(2**31), 2**31 - 1],
    "SMALLINT": [-(2**15), 2**15 - 1],
    "DOUBLE PRECISION": [5e-324, -1.7976931348623157e308],
    "REAL": [0.5, -16777216.0],
    "NUMERIC(18, 4)": [Decimal("-99999999999999.9999"), Decimal("0.0001")],
}


@pytest.mark.parametrize(("type_name", "values"), VALUES_BY_TYPE.items())
def test_each_type_is_plain_parquet_and_is_read_back_unchanged(type_name, values):
    schema = parse_statement(f"CREATE TABLE t (c {type_name})").schema
    for expected in ([*values, None], [None]):
        rows = convert_table(schema, pa.table({"c": expected}), Notation())
        content, row_count = encode_parquet(schema, [rows])
        assert (pq.read_table(pa.BufferReader(content))["c"].to_pylist(), row_count) == (expected, len(expected))
        restored = read_row_group(schema, pa.BufferReader(content), 0)
        assert (restored.schema, restored.to_pylist()) == (rows.schema, rows.to_pylist())


def test_row_groups_are_limited_by_the_bytes_of_their_texts(monkeypatch):
    monkeypatch.setattr(backup_rows, "ROW_GROUP_BYTES", 10_000)
    schema = parse_statement("CREATE TABLE t (c TEXT, n NUMERIC(5, 1))").schema
    rows = convert_table(schema, pa.table({"c": ["x" * 1000] * 50, "n": range(50)}), Notation())
    file = pa.BufferReader(encode_parquet(schema, [rows])[0])
    groups = [read_row_group(schema, file, index) for index in range(pq.read_metadata(file).num_row_groups)]
    assert max(map(len, groups)) == 10
    assert pa.concat_tables(groups).to_pylist() == rows.to_pylist()


def test_a_damaged_page_is_detected(tmp_path):
    schema = parse_statement("CREATE TABLE t (c BIGINT)").schema
    content = bytearray(encode_parquet(schema, [pa.table({"c": [0x0123456789ABCDEF]})])[0])
    column = pq.read_metadata(io.BytesIO(content)).row_group(0).column(0)
    content[column.data_page_offset + column.total_compressed_size - 1] ^= 1
    location = BackupLocation.from_text(str(tmp_path))
    location.write_file("rows", bytes(content))
    with pytest.raises(DraftmarkError, match=r"rows: .*checksum"), location.open_file("rows") as file:
        read_row_group(schema, file, 0)


def test_only_the_names_that_a_backup_writes_count_as_its_files():
    file = RowFile("events", "0f" * 8, 3, 0, 10, 20, 500, "ab" * 8)
    assert RowFile.from_name(file.name) == file
    assert all(map(is_backup_file, [file.name, get_index_name(20), get_batch_file_name(3, 20)]))
    assert not any(map(is_backup_file, ["notes.json", "tables/a-b/rows.parquet", f"older/{file.name}", "a.partial"]))


@pytest.mark.parametrize(
    ("content", "message"),
    [(None, "holds no finished backup"), (b'{"format_version": 99}', "format version 99"), (b"{", "is damaged")],
)
def test_an_unusable_index_is_refused(tmp_path, content, message):
    if content:
        (tmp_path / get_index_name(1)).write_bytes(content)
    with pytest.raises(DraftmarkError, match=message):
        open_backup(BackupLocation.from_text(str(tmp_path)), ())


def test_a_location_does_not_show_its_credentials(monkeypatch):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "hidden")
    assert f"{BackupLocation.from_text('s3://bucket/path/')}" == "s3://bucket/path"
