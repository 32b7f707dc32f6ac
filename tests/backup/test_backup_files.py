"""The files of a backup."""

import io
import random
from datetime import UTC, date, datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from draftmark.backup.file_names import RowFile, RowSet, get_batch_name_prefix, get_index_name, parse_backup_tick
from draftmark.backup.restore import open_backup
from draftmark.errors import DraftmarkError
from draftmark.ingest.decoding.columns import convert_table
from draftmark.ingest.decoding.notation import Notation
from draftmark.sql.parsing.parser import parse_statement
from draftmark.storage import backup_rows
from draftmark.storage.backup_location import BackupLocation
from draftmark.storage.backup_rows import encode_parquet_files, read_batch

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


def flip_each_bit(content):
    for bit_index in range(8 * len(content)):
        damaged = bytearray(content)
        damaged[bit_index // 8] ^= 1 << bit_index % 8
        yield bytes(damaged)


def read_batches(schema, content, row_count):
    batches = {}
    while (start_row := sum(map(len, batches.values()))) < row_count:
        batch_id, rows = read_batch(schema, pa.BufferReader(content), start_row)
        assert batch_id not in batches
        batches[batch_id] = rows
    return batches


@pytest.mark.parametrize(("type_name", "values"), VALUES_BY_TYPE.items())
def test_each_type_is_plain_parquet_and_is_read_back_unchanged(type_name, values):
    schema = parse_statement(f"CREATE TABLE t (c {type_name})").schema
    for expected in ([*values, None], [None]):
        rows = convert_table(schema, pa.table({"c": expected}), Notation())
        ((content, row_count),) = encode_parquet_files(schema, [rows])
        assert (pq.read_table(pa.BufferReader(content))["c"].to_pylist(), row_count) == (expected, len(expected))
        _, restored = read_batch(schema, pa.BufferReader(content), 0)
        assert (restored.schema, restored.to_pylist()) == (rows.schema, rows.to_pylist())


def test_row_groups_are_limited_by_the_bytes_of_their_texts(monkeypatch):
    monkeypatch.setattr(backup_rows, "ROW_GROUP_BYTES", 10_000)
    schema = parse_statement("CREATE TABLE t (c TEXT, n NUMERIC(5, 1))").schema
    rows = convert_table(schema, pa.table({"c": ["x" * 1000] * 50, "n": range(50)}), Notation())
    ((content, row_count),) = encode_parquet_files(schema, [rows])
    groups = list(read_batches(schema, content, row_count).values())
    assert max(map(len, groups)) == 10
    assert pa.concat_tables(groups).to_pylist() == rows.to_pylist()


def test_files_are_limited_by_their_bytes(monkeypatch):
    monkeypatch.setattr(backup_rows, "ROW_GROUP_BYTES", 10_000)
    monkeypatch.setattr(backup_rows, "MAX_FILE_BYTES", 20_000)
    schema = parse_statement("CREATE TABLE t (c TEXT)").schema
    texts = [random.Random(seed).randbytes(2500).hex() for seed in range(200)]
    files = list(encode_parquet_files(schema, [convert_table(schema, pa.table({"c": texts}), Notation())]))
    assert max(len(content) for content, _ in files) < 30_000
    batches = [rows for file in files for rows in read_batches(schema, *file).values()]
    assert pa.concat_tables(batches)["c"].to_pylist() == texts


def test_restored_batches_are_limited_by_the_columns_that_were_added_later(monkeypatch):
    monkeypatch.setattr(backup_rows, "ROW_GROUP_BYTES", 10_000)
    (file,) = encode_parquet_files(parse_statement("CREATE TABLE t (c BIGINT)").schema, [pa.table({"c": range(3000)})])
    added_columns = ", ".join(f"c{index} BIGINT" for index in range(30))
    batches = read_batches(parse_statement(f"CREATE TABLE t (c BIGINT, {added_columns})").schema, *file).values()
    assert max(8 * rows.num_columns * rows.num_rows for rows in batches) <= 20_000
    assert pa.concat_tables(batches)["c"].to_pylist() == list(range(3000))


def test_a_damaged_page_is_detected(tmp_path):
    schema = parse_statement("CREATE TABLE t (c BIGINT)").schema
    content = bytearray(next(encode_parquet_files(schema, [pa.table({"c": [0x0123456789ABCDEF]})]))[0])
    column = pq.read_metadata(io.BytesIO(content)).row_group(0).column(0)
    content[column.data_page_offset + column.total_compressed_size - 1] ^= 1
    location = BackupLocation.from_text(str(tmp_path))
    location.write_file("rows", bytes(content))
    with pytest.raises(DraftmarkError, match=r"rows: .*checksum"), location.open_file("rows") as file:
        read_batch(schema, file, 0)


def test_only_the_names_that_a_backup_writes_count_as_its_files():
    rows, checksum = RowSet("events", "0f" * 8, 3, 0, 10, 20, 500, "ab" * 8), "cd" * 16
    name = f"{rows.get_name_prefix(20)}-ef-0-200-{checksum}.parquet"
    assert RowFile.from_name(name) == RowFile(rows, 20, "ef", 200)
    own_names = [name, get_index_name(20), f"{get_batch_name_prefix(3, 20)}-{checksum}.zst"]
    assert set(map(parse_backup_tick, own_names)) == {20}
    other_names = ["notes.json", "tables/a-b/rows.parquet", f"older/{name}", "a.partial", "batches/shard1-2027.zst"]
    assert set(map(parse_backup_tick, other_names)) == {None}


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
