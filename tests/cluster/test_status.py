import asyncio
import os

from draftmark.cluster import status
from draftmark.cluster.directory import ClusterDirectory
from draftmark.cluster.local import create_layout


def test_status_lists_a_gateway_of_a_version_that_reports_no_problems(tmp_path, monkeypatch):
    cluster = ClusterDirectory(tmp_path)
    cluster.write_layout(layout := create_layout(cluster, 1, 1, "embedded"))
    monkeypatch.setattr(ClusterDirectory, "is_running", lambda _, name: name == "gateway-0")
    monkeypatch.setattr(ClusterDirectory, "read_last_pid", lambda *_: os.getpid())
    cluster.write_cluster_file(layout)
    monkeypatch.setattr(status, "fetch_gateway_status", lambda *_: asyncio.sleep(0, {"version": "0.2.0"}))
    report = asyncio.run(status.collect_local_status(cluster))
    assert [gateway.state for gateway in report.gateways] == ["up"] and not report.is_healthy
