"""A node upgrades a cluster only while no earlier version runs, whose processes then cannot use it."""

import asyncio
import socket
from types import SimpleNamespace

import pytest

from draftmark.cluster import local
from draftmark.cluster.admin import apply_setting_changes
from draftmark.cluster.directory import ClusterDirectory
from draftmark.controller.view import VIEW_KEY, ViewRecord, encode_view
from draftmark.coordinator import records, versions
from draftmark.coordinator.base import INCARNATION_KEY
from draftmark.coordinator.context import PING_NODE, open_context
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.coordinator.records import CONTROLLER_KEY, SETTINGS_KEY, ClusterSettings, decode_record
from draftmark.errors import DraftmarkError
from draftmark.gateway.catalog import USERS_PREFIX, VERSION_KEY, Catalog
from draftmark.gateway.users import UserRecord
from draftmark.node.data_directory import DataDirectory, NodeIdentity
from draftmark.node.joining import join_cluster
from draftmark.node.server import run_node
from draftmark.process.config import NodeConfig
from draftmark.process.formats import FORMAT_VERSION, LATEST_FORMATS
from draftmark.protocols.server import join_own_cluster
from draftmark.rpc import RpcServer, frames
from draftmark.storage.model_files import FileReference
from tests.views.harness import COMMON_CONFIG

UPGRADED_INCARNATION = b"cluster/0/%d" % FORMAT_VERSION
NEXT_VERSION = FORMAT_VERSION + 1
OLD_SETTINGS = b'{"format_version": 1, "replica_replacement_delay_s": 86400, "audit_cores_per_shard": null}'


@pytest.fixture(autouse=True)
def shorten_probes(monkeypatch):
    monkeypatch.setattr(versions, "PROBE_TIMEOUT_S", 0.5)


def build_config(path):
    return NodeConfig(node_id="node-0", host_id="host", data_directory=path, **COMMON_CONFIG)


async def join_as_node(path, coordinator):
    return await join_cluster(build_config(path), DataDirectory(path), coordinator)


async def join_as_gateway(path, coordinator):
    return await join_own_cluster(SimpleNamespace(cache_directory=path, tls=None, **COMMON_CONFIG), coordinator)


async def create_old_cluster(path, port):
    (path / "identity.json").write_bytes(records.encode_record(NodeIdentity(1, "cluster", "node-0")))
    coordinator, node = MemoryCoordinator(), records.NodeRecord("node-1", "host", f"127.0.0.1:{port}")
    values = {INCARNATION_KEY: b"cluster/0/2", records.get_node_key("node-1"): records.encode_record(node)}
    await coordinator.commit_transaction({}, values | {records.HEARTBEAT_KEY: b"node-1"})
    return coordinator


@pytest.mark.parametrize("join", [join_as_node, join_as_gateway])
@pytest.mark.parametrize("evidence", ["ping", "earlier_protocol", "heartbeat"])
def test_process_writes_nothing_while_a_node_of_an_earlier_version_runs(tmp_path, monkeypatch, join, evidence):
    async def answer_ping(_):
        return "node-1"

    def send_old_handshake(_, writer):
        writer.write(frames.HEADER.pack(2, frames.FrameKind.HANDSHAKE, 0, 0, 32, 32) + bytes(32))

    async def run():
        server = RpcServer(COMMON_CONFIG["secret"] if evidence == "ping" else "another secret")
        server.register(PING_NODE, answer_ping)
        port = await server.start("127.0.0.1", 0)
        async with await asyncio.start_server(send_old_handshake, "127.0.0.1", 0) as old_server:
            port = old_server.sockets[0].getsockname()[1] if evidence == "earlier_protocol" else port
            coordinator = await create_old_cluster(tmp_path, port)
            read_prefix = coordinator.read_prefix

            async def send_heartbeat_and_read(*arguments):
                await coordinator.commit_transaction({}, {records.HEARTBEAT_KEY: b"node-1"})
                return await read_prefix(*arguments)

            if evidence == "heartbeat":
                coordinator.read_prefix = send_heartbeat_and_read
            before = await read_prefix("")
            with pytest.raises(DraftmarkError, match="earlier version of Draftmark are running, such as node-1"):
                await asyncio.wait_for(join(tmp_path, coordinator), 30)
            assert {key for key, _ in before.items() ^ (await read_prefix("")).items()} <= {records.HEARTBEAT_KEY}
        await server.close()

    asyncio.run(run())
    assert [path.name for path in tmp_path.iterdir()] == ["identity.json"]
    assert DataDirectory(tmp_path).read_identity().format_version == 1


@pytest.mark.parametrize("join", [join_as_node, join_as_gateway])
def test_process_writes_nothing_while_a_node_of_an_earlier_version_is_paused(tmp_path, join):
    async def run():
        with socket.create_server(("127.0.0.1", 0)) as listener:  # As in a paused process, nothing calls accept.
            coordinator = await create_old_cluster(tmp_path, listener.getsockname()[1])
            revision = coordinator.revision
            with pytest.raises(DraftmarkError, match=r"such as node-1 \(paused at 127.0.0.1:"):
                await asyncio.wait_for(join(tmp_path, coordinator), 30)
            assert coordinator.revision == revision
        assert await join_as_node(tmp_path, coordinator) == UPGRADED_INCARNATION

    asyncio.run(run())


def test_stopped_cluster_is_upgraded_although_a_server_that_waits_for_a_request_has_taken_a_port(tmp_path):
    async def run():
        async with await asyncio.get_running_loop().create_server(asyncio.Protocol, "127.0.0.1", 0) as server:
            coordinator = await create_old_cluster(tmp_path, server.sockets[0].getsockname()[1])
            assert await join_as_node(tmp_path, coordinator) == UPGRADED_INCARNATION

    asyncio.run(run())


@pytest.mark.parametrize("is_refused", [False, True])
def test_stopped_cluster_is_upgraded_although_another_has_taken_a_port(tmp_path, is_refused):
    async def run():
        server = RpcServer("another secret")
        coordinator = await create_old_cluster(tmp_path, await server.start("127.0.0.1", 0))
        if is_refused:
            await coordinator.commit_transaction({}, {records.VERSION_2_REFUSAL_KEY: b"outdated"})
        assert await join_as_node(tmp_path, coordinator) == UPGRADED_INCARNATION
        entries = await coordinator.read_prefix("")
        assert b"upgrade this process" in entries[records.VERSION_2_REFUSAL_KEY].value
        assert (records.REFUSAL_KEY in entries) == is_refused and records.UNCOPIED_KEYS_KEY not in entries
        await server.close()

    asyncio.run(run())


def test_local_command_changes_nothing_while_a_process_of_an_earlier_version_runs(tmp_path):
    cluster = ClusterDirectory(tmp_path)
    cluster.write_layout(local.create_layout(cluster, 1, 1, "embedded"))
    (path := cluster.get_data_directory("node-0")).mkdir()
    (path / "identity.json").write_bytes(records.encode_record(NodeIdentity(1, "cluster", "node-0")))
    cluster.get_pid_file("gateway-0").parent.mkdir(exist_ok=True)
    with open(cluster.lock_pid_file("gateway-0")):
        for command in (local.start_cluster, lambda directory: local.restart_node(directory, "node-0")):
            with pytest.raises(DraftmarkError, match="run `draftmark cluster down` first"):
                command(tmp_path)


def test_process_ends_once_the_cluster_has_a_later_version_and_refuses_its_directories(tmp_path):
    async def run():
        coordinator = MemoryCoordinator()
        async with open_context(build_config(tmp_path), coordinator) as context:
            settings = records.encode_record(ClusterSettings(format_version=NEXT_VERSION))
            incarnation = b"cluster/0/%d" % NEXT_VERSION
            await coordinator.commit_transaction({}, {SETTINGS_KEY: settings, INCARNATION_KEY: incarnation})
            with pytest.raises(DraftmarkError, match=f"format version {NEXT_VERSION}"):
                await asyncio.wait_for(context.topology.watch_refusal(), 30)
        with pytest.raises(DraftmarkError, match=f"format version {NEXT_VERSION}"):
            await join_as_gateway(tmp_path, coordinator)
        identity = NodeIdentity(LATEST_FORMATS.data_directory + 1, "cluster", "node-0")
        (tmp_path / "identity.json").write_bytes(records.encode_record(identity))
        with pytest.raises(DraftmarkError, match=f"format_version={identity.format_version}"):
            await run_node(build_config(tmp_path), MemoryCoordinator())

    asyncio.run(run())


@pytest.mark.parametrize("incarnation", [None, b"cluster", b"cluster/3"])
def test_each_check_of_a_version_1_process_fails_once_a_node_has_joined(tmp_path, incarnation):
    async def run():
        coordinator, view = MemoryCoordinator(), encode_view(ViewRecord(1, FileReference("digest", 1, ())))
        values = {INCARNATION_KEY: incarnation, SETTINGS_KEY: OLD_SETTINGS, VERSION_KEY: b"1", CONTROLLER_KEY: b"{}"}
        revision = await coordinator.commit_transaction({}, values | {VIEW_KEY: b"\x01" + view[1:]})
        assert await join_as_node(tmp_path, coordinator) != incarnation  # Every fenced write compares it.
        entries = await coordinator.read_prefix("")
        expected_settings = ClusterSettings(format_version=FORMAT_VERSION, replica_replacement_delay_s=86400)
        assert decode_record(entries[SETTINGS_KEY].value, ClusterSettings) == expected_settings
        assert CONTROLLER_KEY not in entries and entries[VERSION_KEY].revision > revision
        assert entries[VIEW_KEY].value == b"\x02" + view[1:]
        with pytest.raises(DraftmarkError, match="upgrade this gateway"):  # As such a gateway loads the catalog.
            for entry in (await coordinator.read_prefix(USERS_PREFIX)).values():
                decode_record(entry.value, UserRecord)
        await (catalog := Catalog(coordinator, "token")).refresh(30)
        assert list(catalog.users) == ["draftmark"]

    asyncio.run(run())


@pytest.mark.parametrize("value", ["inf", "-inf", "nan", "-1", str(2**63 + 2**20)])
@pytest.mark.parametrize("name", ["audit_cores_per_shard", "controller_timeout_s", "model_budget_bytes"])
def test_setting_that_cannot_be_stored_is_refused(name, value):
    with pytest.raises(DraftmarkError, match="invalid setting"):
        apply_setting_changes(ClusterSettings(), {name: value})
