"""The backups that released versions wrote to a directory and to S3; see snapshot.py."""

import json
import tarfile
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from draftmark.backup.batch_records import read_batch_records
from draftmark.backup.restore import open_backup
from draftmark.catalog.schema import RESTORING_NAME_PREFIX, TableOrigin
from draftmark.client import connect
from draftmark.errors import DraftmarkError
from draftmark.storage.backup_location import BackupLocation
from tests.backup.snapshot import PASSWORD, PERMANENT_KEY, generate_rows
from tests.backup.test_backup_and_restore import create_events, run_restore
from tests.backup.test_backup_files import flip_each_bit, read_batches
from tests.client.s3_server import serve_s3
from tests.client.test_consume import read_ids


@pytest.fixture
def backups(tmp_path, request):
    with tarfile.open(Path(__file__).with_name(f"{getattr(request, 'param', '0.3.0')}.tar.xz")) as archive:
        archive.extractall(tmp_path / "backups")
    return tmp_path / "backups"


def read_parcels(client, name):
    sql = f"SELECT id, lane, t, cost, COUNT(*) FROM {name} GROUP BY 1, 2, 3, 4 ORDER BY id"
    return client.query(sql, mode="exact", timeout_ms=60_000).rows


@pytest.mark.parametrize("backups", ["0.3.0", "0.4.0"], indirect=True)
@pytest.mark.parametrize("kind", ["directory", "s3"])
def test_rows_keys_and_users_are_restored(target_cluster, target, backups, tmp_path, monkeypatch, kind):
    target.query("DROP USER IF EXISTS released_user")
    if kind == "s3":
        with serve_s3(tmp_path, monkeypatch) as file_system:
            file_system.create_dir("bucket/daily")
            pyarrow.fs.copy_files(str(backups / kind), "bucket/daily", destination_filesystem=file_system)
            run_restore(target_cluster, "s3://bucket/daily")
    else:
        run_restore(target_cluster, backups / kind)
    target.query("CREATE TABLE expected (id BIGINT, lane TEXT, t TIMESTAMP, cost NUMERIC(12, 2))")
    for name in ("parcels", "expected"):
        target.insert(name, generate_rows(range(100)), PERMANENT_KEY)
    expected_rows = read_parcels(target, "expected")
    with connect(target_cluster.gateways[0].http_url, f"released_user:{PASSWORD}") as user:
        assert read_parcels(user, "parcels") == expected_rows


@pytest.mark.parametrize(
    ("backups", "source_origin", "stored_digest"),
    [
        ("0.3.0", None, "c9a613d2c47f8bcdb8ec35014de1e9ef"),
        ("0.4.0", None, "138ef4a675dbd1c503b131c8ed360b2b"),
        ("0.4.0", TableOrigin("a", 1, "b", 2), "9b4ea7cabfba5b2d994d0dadecab6aac"),
        ("0.4.0", TableOrigin("a", 1, "b", 2), "4015065320007569df445340b753bb32"),  # With has_unrecorded_files.
    ],
    indirect=["backups"],
)
def test_a_restore_that_version_0_4_0_began_can_resume(backups, source_origin, stored_digest):
    index = open_backup(BackupLocation.from_text(str(backups / "directory")), ())
    table = replace(index.tables[0], schema=replace(index.tables[0].schema, origin=source_origin))
    origin = TableOrigin(table.schema.table_id, index.tick, "", 0, "restore-id", stored_digest)
    copy = replace(table.schema, name=RESTORING_NAME_PREFIX + "copy", table_id="copy", origin=origin)
    assert table.can_finish_copy(copy, index.tick)
    assert not replace(table, files={}).can_finish_copy(copy, index.tick)


def test_a_damaged_page_header_leaves_the_cluster_running(target_cluster, target, backups):
    create_events(target, 100)
    (path,) = (backups / "directory").rglob("*.parquet")
    content = bytearray(path.read_bytes())
    header_offset = pq.read_metadata(path).row_group(0).column(1).dictionary_page_offset
    content[content.index(bytes([0x3C, 0x15, 2 * 50]), header_offset) + 2] ^= 0x20  # 34 dictionary entries, not 50.
    path.write_bytes(content)
    assert path.name in run_restore(target_cluster, backups / "directory", expected_status=1)
    assert read_ids(target, "events") == list(range(100))
    assert "unreachable" not in {node["state"] for node in target.get_status()["nodes"]}


def test_no_flipped_bit_in_a_row_file_changes_its_rows(backups):
    location = BackupLocation.from_text(str(backups / "directory"))
    (table,) = open_backup(location, ()).tables
    ((name, row_count),) = table.files.items()
    expected = read_batches(table.schema, location.read_file(name), row_count)
    for content in flip_each_bit(location.read_file(name)):
        with suppress(OSError, ValueError, pa.ArrowException):
            assert read_batches(table.schema, content, row_count) == expected


@pytest.mark.parametrize("kind", ["directory", "s3"])
def test_no_flipped_bit_in_a_batch_file_changes_its_records(backups, kind):
    location = BackupLocation.from_text(str(backups / kind))
    (name,) = open_backup(location, ()).batch_files
    expected = read_batch_records(location, name)
    for content in flip_each_bit(location.read_file(name)):
        (backups / kind / name).write_bytes(content)
        with suppress(DraftmarkError):
            assert read_batch_records(location, name) == expected


@pytest.mark.parametrize(
    ("text", "damaged_text"),
    [
        ('"time_column": "t"', '"time_column": "u"'),
        ('"name": "cost"', '"name": "cosu"'),
        ('"precision": 12', '"precision": 92'),
        ('"retention_us"', '"retention_ur"'),
        ('.parquet": 100', '.parquet": 101'),
    ],
)
def test_an_inconsistent_index_is_refused(backups, text, damaged_text):
    (path,) = (backups / "directory").glob("*.json")
    path.write_text(path.read_text().replace(text, damaged_text))
    with pytest.raises(DraftmarkError, match="is damaged"):
        open_backup(BackupLocation.from_text(str(path.parent)), ())


@pytest.mark.parametrize(
    ("fields", "schema_fields", "text"),
    [
        ({}, {"retention_us": 86_400_000_000}, "retention 1 day"),
        ({"streams": {"topic:a:0": {"start_offset": 7, "end_offset": 7}}}, {}, "topic:a:0 at offset 7"),
    ],
)
def test_settings_without_a_checksum_need_a_confirmation(target_cluster, target, backups, fields, schema_fields, text):
    (path,) = (backups / "directory").glob("*.json")
    index = json.loads(path.read_text())
    index["tables"][0] |= fields
    index["tables"][0]["schema"] |= schema_fields
    path.write_text(json.dumps(index))
    output = run_restore(target_cluster, "--table", "parcels", path.parent, expected_status=1)
    assert text in output and "--accept-unverified-index" in output
    if fields:
        run_restore(target_cluster, "--table", "parcels", "--accept-unverified-index", path.parent)
        assert len(read_parcels(target, "parcels")) == 100
