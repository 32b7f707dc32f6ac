"""A backup that exits with 0 can be restored: from S3, after damage, and beside other runs."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer

from draftmark.storage.backup_location import BackupLocation
from tests.backup.test_backup_and_restore import (
    create_events,
    insert_events,
    list_row_files,
    read_rows,
    run_backup,
    run_restore,
)
from tests.client.s3_server import serve_s3
from tests.client.test_consume import read_ids


def test_permanent_keys_are_restored_from_s3(source_cluster, target_cluster, source, target, tmp_path, monkeypatch):
    create_events(source)
    insert_events(source, range(100), "permanent:first")
    with serve_s3(tmp_path, monkeypatch) as file_system:
        file_system.create_dir("bucket")
        run_backup(source_cluster, "s3://bucket/daily")
        run_restore(target_cluster, "--table", "events", "s3://bucket/daily")
    insert_events(target, range(100), "permanent:first")
    assert read_ids(target, "events") == list(range(100))


def test_a_damaged_file_is_refused_and_the_next_backup_replaces_it(
    source_cluster, target_cluster, source, target, tmp_path
):
    create_events(source, 1000)
    run_backup(source_cluster, tmp_path)
    path = max(list_row_files(tmp_path))
    path.write_bytes(path.read_bytes().replace(b"parquet-cpp", b"parquet-cpq"))
    assert f"{path.name} is damaged" in run_restore(target_cluster, tmp_path, expected_status=1)
    assert f"{path.name} is damaged" in run_backup(source_cluster, tmp_path)
    assert not path.exists()
    run_restore(target_cluster, tmp_path)
    assert read_rows(target) == read_rows(source)


def test_simultaneous_backups_all_succeed(source_cluster, target_cluster, source, target, tmp_path):
    create_events(source, 1000)
    with ThreadPoolExecutor() as executor:
        outputs = list(executor.map(lambda _: run_backup(source_cluster, tmp_path), range(3)))
    assert len({re.search(r"at watermark (\S+)", output)[1] for output in outputs}) == 3
    run_restore(target_cluster, tmp_path)
    assert read_rows(target) == read_rows(source)


def test_transient_s3_errors_are_retried(monkeypatch):
    statuses = [503, 500, 503, 503]

    class Handler(BaseHTTPRequestHandler):
        def do_HEAD(self):
            self.send_response(statuses.pop() if statuses else 200)
            self.send_header("Content-Length", "0")
            self.end_headers()

    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        options = {"endpoint_override": f"http://127.0.0.1:{server.server_port}", "region": "us-east-1"}
        location = BackupLocation("bucket", (*options.items(), ("access_key", "a"), ("secret_key", "b")))
        assert location.read_file("empty") == b"" and not statuses
        server.shutdown()
