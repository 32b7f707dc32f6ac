"""Archives a backup to a directory and one to S3, so that later versions can be tested on them.

PYTHONPATH=RELEASE/src python -m tests.backup.snapshot tests/backup/VERSION.tar.xz
"""

import tarfile
import tempfile
from pathlib import Path

import click
import pyarrow as pa
import pyarrow.fs
import pytest

from draftmark.client import connect
from draftmark.cluster import start_cluster, stop_cluster
from tests.client.s3_server import serve_s3
from tests.cluster.commands import run_command

PASSWORD = "backup-test-password"
PERMANENT_KEY = "permanent:first"


def generate_rows(ids: range) -> pa.Table:
    return pa.table(
        {
            "id": ids,
            "lane": [f"lane-{each % 50}" if each % 9 else None for each in ids],
            "t": [f"2027-01-05T12:{each % 60:02}:00" for each in ids],
            "cost": [f"{each}.25" for each in ids],
        }
    )


@click.command()
@click.argument("archive_path", type=click.Path(path_type=Path))
def write_snapshot(archive_path: Path) -> None:
    with tempfile.TemporaryDirectory() as name, pytest.MonkeyPatch.context() as monkeypatch:
        directory = Path(name)
        cluster = start_cluster(directory / "cluster", node_count=1)
        try:
            with connect(cluster.gateways[0].http_url, cluster.token) as client:
                client.query(
                    "CREATE TABLE parcels (id BIGINT, lane TEXT, t TIMESTAMP, cost NUMERIC(12, 2)) "
                    "WITH (time_column = 't', group_columns = 'lane')"
                )
                client.insert("parcels", generate_rows(range(100)), PERMANENT_KEY)
                client.query(f"CREATE USER released_user PASSWORD '{PASSWORD}' ROLE restricted")
                client.query("GRANT SELECT ON parcels TO released_user")
            run_command("backup", "--directory", cluster.directory, directory / "backups/directory")
            with serve_s3(directory, monkeypatch) as file_system:
                file_system.create_dir("bucket")
                run_command("backup", "--directory", cluster.directory, "s3://bucket/daily")
                (directory / "backups/s3").mkdir()
                pyarrow.fs.copy_files("bucket/daily", str(directory / "backups/s3"), source_filesystem=file_system)
        finally:
            stop_cluster(directory / "cluster")
        with tarfile.open(archive_path, "w:xz") as archive:
            archive.add(directory / "backups", ".")


if __name__ == "__main__":
    write_snapshot()
