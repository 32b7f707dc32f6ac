"""`draftmark load --local`."""

import os
import subprocess
import sys
import uuid
from contextlib import ExitStack
from itertools import pairwise
from types import SimpleNamespace

import pytest
from click.testing import CliRunner

from draftmark.cli import load
from draftmark.cli.main import main
from draftmark.client import connect
from draftmark.cluster import start_cluster, stop_cluster
from draftmark.cluster.processes import allocate_ports
from draftmark.controller.view import Cut, ModelKind, ModelRecord, RowRange, TableView, ViewManifest
from draftmark.coordinator.records import EpochRecord, NodeRecord, ShardRecord
from draftmark.coordinator.topology import Topology
from draftmark.errors import DraftmarkError
from draftmark.gateway.served_view import LoadedManifest, ServedView
from draftmark.gateway.service import GatewayService
from draftmark.ingest import admission
from draftmark.ingest.shard_directory import MAX_TURN_BYTES, ShardDirectory
from draftmark.protocols.http.handlers import _require_local_peer


def test_local_load_creates_an_arrival_table_and_stores_each_file_once(cluster, monkeypatch):
    monkeypatch.setattr(os, "nice", (increments := []).append)
    name, url = f"t_{uuid.uuid4().hex[:12]}", cluster.gateways[0].http_url

    def load_text(text, *arguments, token=cluster.token):
        arguments = ["load", "--url", url, *arguments, "-"]
        return CliRunner().invoke(main, arguments, text, {"DRAFTMARK_TOKEN": token}, catch_exceptions=False).output

    with connect(url, cluster.token) as client:
        assert "placement = 'arrival'" in load_text("lane,x\na,1\nb,2\n", "--local", "--create", name)
        assert increments == [19]
        client.query(f"CREATE USER {name} PASSWORD 'phrase' ROLE restricted")
        client.query(f"GRANT INSERT ON {name} TO {name}")
        assert "Loaded 0 rows" in load_text("lane,x\na,1\nb,2\n", name.upper(), token=f"{name}:phrase")
        client.query(f"CREATE TABLE {name}_keyed (lane TEXT) WITH (group_columns = 'lane')")
        assert "needs placement = 'arrival'" in load_text("lane\na\n", "--local", f"{name}_keyed")
        monkeypatch.setattr(load, "_find_table", lambda *_: None)  # Another server creates the table meanwhile.
        assert "Loaded 1 rows" in load_text("lane,x\nc,4\n", "--local", "--create", name)
        assert client.query(f"SELECT COUNT(*) FROM {name}", timeout_ms=60_000).rows[0][0] == 3


def test_local_load_through_a_gateway_of_another_host_creates_no_table(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "nice", lambda _: 0)
    directory = tmp_path / "cluster"
    with ExitStack() as stack:
        stack.callback(stop_cluster, directory)
        cluster = start_cluster(directory, node_count=1, gateway_count=1)
        http_port, postgres_port = allocate_ports(2)
        command = [sys.executable, "-m", "draftmark", "gateway", "--count=1", "--host-id=other"]
        command += [f"--coordinator={cluster.coordinators[0].endpoint}", f"--cache-directory={tmp_path / 'cache'}"]
        command += [f"--token-file={directory / 'token'}", f"--secret-file={directory / 'secret'}"]
        command += [f"--http-port={http_port}", f"--postgres-port={postgres_port}"]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        url = f"http://127.0.0.1:{http_port}"
        client = stack.enter_context(connect(url, cluster.token, query_retry_s=120))
        client._transport._has_reached_gateway = True  # Retry until the gateway listens.
        client.query("SELECT 1")
        arguments = ["load", "--url", url, "--local", "--create", "t", "-"]
        result = CliRunner().invoke(main, arguments, "x\n1\n", {"DRAFTMARK_TOKEN": cluster.token})
        assert result.exit_code == 1 and "--host-id, other," in result.output
        with pytest.raises(DraftmarkError, match="does not exist"):
            client.get_table("t")


def test_local_load_needs_the_gateway_and_a_shard_on_its_server():
    topology = Topology(None)
    topology.nodes |= {name: NodeRecord(name, name, "") for name in "abc"}
    for shard_id, replicas in enumerate(("abc", "bca")):
        topology.shards[shard_id] = ShardRecord(shard_id, tuple(replicas))
        topology.epochs[shard_id] = EpochRecord(shard_id, primary=replicas[0])
    directory = ShardDirectory(topology, "b", set)
    directory.require_local_shard()
    assert {directory.select_local_shard(MAX_TURN_BYTES) for _ in range(4)} == {1}
    with pytest.raises(DraftmarkError, match="--host-id, d,"):
        ShardDirectory(topology, "d", set).require_local_shard()
    transport = SimpleNamespace(get_extra_info=lambda *_: ("192.0.2.2", 8080))
    with pytest.raises(DraftmarkError, match="on its own server"):
        _require_local_peer(SimpleNamespace(channel=SimpleNamespace(peer_host="192.0.2.1", transport=transport)))


def test_local_load_waits_while_live_ingest_is_still_admitted():
    gate = admission.IngestAdmission()
    for second in range(12):
        gate.record_acknowledgement(second + 1, second)
    assert not gate.has_spare_capacity(published_tick=0, now_s=12)
    gate.admit_batch(admission.MAX_BULK_BUFFERED_BYTES, published_tick=0, now_s=12)
    assert gate.has_spare_capacity(published_tick=8, now_s=12)
    gate.admit_batch(1, published_tick=8, now_s=12)
    assert not gate.has_spare_capacity(published_tick=8, now_s=12)


def test_local_load_waits_until_a_slow_tick_is_published():
    gate = admission.IngestAdmission()
    gate.record_acknowledgement(tick=1, now_s=0)
    assert [gate.has_spare_capacity(0, now_s) for now_s in (4, 5, 60)] == [True, False, False]
    gate.admit_batch(1, published_tick=0, now_s=60)
    assert gate.has_spare_capacity(published_tick=1, now_s=60)


@pytest.mark.parametrize(
    ("kind", "size_bytes", "age_s", "is_busy", "expected"),
    [
        (ModelKind.DELTA, 300 << 20, 50, False, False),
        (ModelKind.DELTA, 300 << 20, 70, False, True),
        (ModelKind.DELTA, 200 << 20, 700, False, False),
        (ModelKind.WINDOW, 300 << 20, 70, False, False),
        (ModelKind.DELTA, 40 << 20, 40, True, True),
        (ModelKind.DELTA, 40 << 20, 20, True, False),
        (ModelKind.DELTA, 20 << 20, 700, True, False),
    ],
)
def test_local_load_waits_for_a_training_backlog(kind, size_bytes, age_s, is_busy, expected):
    ticks, file = (0, 10**6, age_s * 10**6), SimpleNamespace(size_bytes=size_bytes)
    table = TableView(tuple(ModelRecord(RowRange(Cut(a), Cut(b), 1), kind, file) for a, b in pairwise(ticks)))
    view = ServedView(ticks[-1], "complete", LoadedManifest("", ViewManifest(tables={"t": table})))
    service = SimpleNamespace(_view_cache=SimpleNamespace(latest_view=view, has_busy_gateway=is_busy))
    assert GatewayService._has_training_backlog(service, SimpleNamespace(table_id="t")) is expected
