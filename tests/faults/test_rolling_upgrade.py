"""An upgrade, a rollback and a finalization under load, with a build that raises every format's version."""

import asyncio
import contextlib
import os
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from draftmark.node.data_directory import DataDirectory
from draftmark.process import formats
from draftmark.storage.wal_segment import recover_segments
from tests.faults.dataset import Dataset
from tests.faults.history import HistoryWriter, read_history
from tests.faults.local_cluster import ClusterCommands, RecoveryError, open_local_cluster
from tests.faults.report import build_report
from tests.faults.transport import GatewayAddress, open_transport
from tests.faults.workload import LIGHT_LOAD, Workload

NEXT_VERSION = formats.FORMAT_VERSION + 1
NEXT_FORMATS = formats.Formats(*(version + 1 for version in formats.LATEST_FORMATS))
LOAD_FORMATS = """
import importlib.util, sys
spec = importlib.util.spec_from_file_location("draftmark.process.formats", {path!r})
sys.modules[spec.name] = importlib.util.module_from_spec(spec)
spec.loader.exec_module(sys.modules[spec.name])
"""


def create_next_build(directory, cluster_directory):
    """Return the commands of a build that differs only by one more row in FORMATS."""
    directory.mkdir()
    source = Path(formats.__file__).read_text()
    assert source.count("\nFORMATS = {\n") == 1
    path = directory / "next_formats.py"
    path.write_text(source.replace("\nFORMATS = {\n", f"\nFORMATS = {{\n    {NEXT_VERSION}: {NEXT_FORMATS!r},\n"))
    (directory / "sitecustomize.py").write_text(LOAD_FORMATS.format(path=str(path)))
    search_path = os.pathsep.join(filter(None, [str(directory), os.environ.get("PYTHONPATH")]))
    return ClusterCommands([f"--directory={cluster_directory}"], os.environ | {"PYTHONPATH": search_path})


async def upgrade_cluster(old_build, new_build, new_version, history):
    async def restart_processes(build, *names):
        for name in names:
            await new_build.wait_until_healthy()
            indices = (int(name.removeprefix("gateway-")),) if name.startswith("gateway") else ()
            with history.record_fault(f"restart {name}", is_tolerated=True, gateway_indices=indices, is_planned=True):
                await build.run_command("restart-node", name)
        await new_build.wait_until_healthy()

    assert b"already has" in await old_build.run_command("finalize-upgrade")
    await restart_processes(new_build, "node-0", "node-1", "gateway-0")
    with pytest.raises(RecoveryError, match="node-2 last ran a format version before"):
        await new_build.run_command("finalize-upgrade")
    await restart_processes(new_build, "node-2")
    with pytest.raises(RecoveryError, match="gateway-1 last ran a format version before"):
        await new_build.run_command("finalize-upgrade")
    assert b"3 of 3 nodes run a later version" in await old_build.run_command("status")

    # Each node reads what the new build has written, as primary and as controller.
    await restart_processes(old_build, "node-0", "node-1", "node-2", "gateway-0")
    assert {node["format_version"] for node in (await old_build.read_status())["nodes"]} == {new_version - 1}

    await restart_processes(new_build, "gateway-0", "gateway-1", "node-0", "node-1", "node-2")
    with history.record_fault("finalize", is_tolerated=True, is_planned=True):
        assert b"now has" in await new_build.run_command("finalize-upgrade")
        await asyncio.sleep(3)
    assert (await new_build.read_status())["format_version"] == new_version
    with pytest.raises(RecoveryError, match=f"the cluster has format version {new_version}"):
        await old_build.run_command("settings", "--set=audit_cores_per_shard=0")
    await restart_processes(new_build, "node-0")


async def record_history(tmp_path, create_new_build, new_version, history):
    async with open_local_cluster(tmp_path, 3, 2, "etcd", None) as cluster:
        new_build = create_new_build(cluster.directory)
        cluster_file = cluster.read_cluster_file()
        addresses = [
            GatewayAddress(gateway["http_url"], urlsplit(gateway["postgres_url"]).port)
            for gateway in cluster_file["gateways"]
        ]
        async with open_transport(addresses, None) as transport:
            workload = Workload(transport, cluster_file["token"], Dataset(40, 1500), history, LIGHT_LOAD)
            await workload.run_during(lambda: upgrade_cluster(cluster, new_build, new_version, history))
        with pytest.raises(RecoveryError, match=f"format version {new_version}"):
            await cluster.start_process("node-1")


def check_upgrade(tmp_path, create_new_build, new_version):
    with contextlib.closing(HistoryWriter(tmp_path / "history.jsonl")) as history:
        asyncio.run(record_history(tmp_path, create_new_build, new_version, history))
    report = build_report(read_history(tmp_path / "history.jsonl"))
    assert not report.violations, report.text


def test_promises_hold_through_an_upgrade_and_a_rollback(tmp_path):
    check_upgrade(tmp_path, partial(create_next_build, tmp_path / "next_build"), NEXT_VERSION)
    directory = DataDirectory(tmp_path / "cluster" / "node-0")
    assert directory.read_identity().format_version == NEXT_FORMATS.data_directory
    entries = recover_segments(directory.wal_path, directory.mark_replicas_damaged)[1]
    versions = {entry.read()[0] for entry in entries if entry.size_bytes}
    assert versions == {formats.LATEST_FORMATS.log_entry, NEXT_FORMATS.log_entry}
