"""A node is started on an empty directory while its earlier process still runs."""

import asyncio
import shutil
from functools import partial

import pytest

from draftmark.controller.election import run_controller_election
from draftmark.coordinator.records import CONTROLLER_KEY
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.messages import CLOSE_TICK, CloseTickRequest
from draftmark.replication.survey import survey_nodes
from draftmark.rpc import RpcClient
from tests.replication.local_cluster import wait_until, with_cluster


def get_context(host):
    return host._node.context


async def start_replacement(cluster, node_id):
    """Return the earlier host, whose task is then `cluster.tasks["old"]`."""
    old_host, cluster.tasks["old"] = cluster.hosts[node_id], cluster.tasks[node_id]
    cluster.tasks[node_id] = asyncio.create_task(cluster.run_node(node_id, cluster.directory / "replacement"))
    await wait_until(lambda: cluster.hosts.get(node_id, old_host) is not old_host)
    return old_host


@pytest.mark.parametrize("is_cut_off", [False, True])
@with_cluster
async def test_replaced_process_exits_although_both_advertise_one_address(cluster, monkeypatch, is_cut_off):
    await cluster.create_shard("abc")
    old_context = get_context(cluster.hosts["c"])
    if is_cut_off:
        await old_context.topology.close()
    monkeypatch.setattr("draftmark.coordinator.context.format_address", lambda *_: old_context.address)
    await start_replacement(cluster, "c")
    with pytest.raises(DraftmarkError, match="another process has registered as c"):
        await asyncio.wait_for(cluster.tasks["old"], 30)


@with_cluster
async def test_survey_stops_a_replaced_process_without_peers(cluster, monkeypatch):
    await cluster.create_shard("a")
    old_context = get_context(cluster.hosts["a"])
    await old_context.topology.close()
    monkeypatch.setattr("draftmark.coordinator.context.format_address", lambda *_: old_context.address)
    await start_replacement(cluster, "a")
    await cluster.context.topology.refresh()
    assert (await survey_nodes(cluster.context)).reports == {"a": None}
    with pytest.raises(DraftmarkError, match="another process has registered as a"):
        await asyncio.wait_for(cluster.tasks["old"], 30)


@with_cluster
async def test_replaced_primary_that_is_cut_off_commits_nothing_and_wins_no_election(cluster, monkeypatch):
    await cluster.create_shard("abc")
    await cluster.write_rows()
    node_id = cluster.record.primary
    old_context = get_context(cluster.hosts[node_id])
    await old_context.topology.close()
    send = RpcClient.send

    def send_to_old_process(client, address, *arguments):
        node = cluster.context.topology.find_node(address)
        send(client, old_context.address if node and node.node_id == node_id else address, *arguments)

    with monkeypatch.context() as patch:
        patch.setattr(RpcClient, "send", send_to_old_process)
        patch.setattr(cluster.hosts[node_id], "_check_registration", lambda *_: True, raising=False)
        await start_replacement(cluster, node_id)
        for host in cluster.hosts.values():
            await get_context(host).topology.refresh()
        with pytest.raises(DraftmarkError):
            await cluster.context.rpc_client.call(old_context.address, CLOSE_TICK, CloseTickRequest(0, 1, 1), 2.0)
        with pytest.raises(TimeoutError):
            election = run_controller_election(old_context, lambda _: pytest.fail("it is the controller"), lambda: True)
            await asyncio.wait_for(election, 1.0)
        assert await cluster.coordinator.read_entry(CONTROLLER_KEY) is None
    await cluster.write_rows()
    await cluster.verify_replicas()


@with_cluster
async def test_replaced_directory_is_refused_only_while_its_replacement_runs(cluster):
    await cluster.create_shard("abc")
    await cluster.write_rows()
    await start_replacement(cluster, "c")
    await cluster.stop_nodes("old")
    with pytest.raises(DraftmarkError, match="has been replaced"):
        await asyncio.wait_for(cluster.run_node("c", cluster.directory / "c"), 30)
    await cluster.verify_replicas()
    await cluster.stop_nodes("c")
    await cluster.start_nodes("c")
    await cluster.verify_replicas()


@pytest.mark.parametrize("is_replaced", [True, False])
@with_cluster
async def test_old_directory_and_a_lost_disk_elect_no_primary_without_acknowledged_rows(cluster, is_replaced):
    await cluster.create_shard("abc")
    await wait_until(lambda: cluster.record.primary == "a")
    await cluster.write_rows()
    await cluster.stop_nodes("c")
    path = cluster.directory / "c"
    old_path = (shutil.move if is_replaced else shutil.copytree)(path, cluster.directory / "old")
    await cluster.start_nodes("c")
    await cluster.wait_for_replication()
    await cluster.stop_nodes("b")
    await cluster.write_rows()
    await cluster.stop_nodes("a", "c")
    shutil.rmtree(cluster.directory / "a")
    cluster.tasks["c"] = asyncio.create_task(cluster.run_node("c", old_path))
    await wait_until(lambda: "c" in cluster.hosts)
    await cluster.start_nodes("a", "b")
    with pytest.raises(DraftmarkError):
        await cluster.client.call_primary(0, CLOSE_TICK, CloseTickRequest(0, 1, 1), 4.0)
    await cluster.stop_nodes("c")
    await cluster.start_nodes("c")
    await cluster.verify_replicas()


@with_cluster
async def test_start_of_all_nodes_without_their_disks_needs_no_override(cluster):
    await cluster.create_shard("abc")
    await cluster.write_rows()
    await cluster.stop_nodes(*"abc")
    for parent_path in (cluster.directory / "unmounted", cluster.directory):
        await cluster.stop_nodes(*cluster.tasks)
        cluster.tasks |= {key: asyncio.create_task(cluster.run_node(key, parent_path / key)) for key in "abc"}
        await wait_until(lambda: sum(0 in host.stores for host in cluster.hosts.values()) == 3)
    await cluster.verify_replicas()


@with_cluster
async def test_node_stops_if_it_can_no_longer_answer_probes(cluster, monkeypatch):
    async def fail(_):
        raise RuntimeError("probe failure")

    monkeypatch.setattr("draftmark.node.replica_host.answer_probes", fail)
    with pytest.raises(RuntimeError, match="probe failure"):
        await asyncio.wait_for(cluster.run_node("a", cluster.directory / "a"), 30)


async def restart_without_coordinator_space(cluster, monkeypatch, node_id, path):
    """The node keeps its port."""

    async def refuse_write(*_):
        raise DraftmarkError(ErrorCode.UNAVAILABLE, "etcdserver: mvcc: database space exceeded")

    port = int(cluster.context.topology.nodes[node_id].address.rpartition(":")[2])
    await cluster.stop_nodes(node_id)
    monkeypatch.setattr(cluster.coordinator, "commit_transaction", refuse_write)
    cluster.tasks[node_id] = asyncio.create_task(cluster.run_node(node_id, path, port))


REBOOT = pytest.mark.xfail(strict=True, raises=TimeoutError, reason="the disk could be a clone on another machine")


@pytest.mark.parametrize("is_rebooted", [False, pytest.param(True, marks=REBOOT)])
@with_cluster
async def test_node_opens_its_replicas_while_the_coordinator_refuses_writes(cluster, monkeypatch, is_rebooted):
    await cluster.create_shard("abc")
    await wait_until(lambda: cluster.record.primary == "a")
    if is_rebooted:
        monkeypatch.setattr("draftmark.node.data_directory.BOOT_ID", "next")
    await restart_without_coordinator_space(cluster, monkeypatch, "c", cluster.directory / "c")
    await wait_until(lambda: "c" in cluster.hosts, 3 if is_rebooted else 60)
    await cluster.stop_nodes("b")
    await cluster.write_rows()


@with_cluster
async def test_copied_directory_opens_no_replica_while_the_coordinator_refuses_writes(cluster, monkeypatch, caplog):
    await cluster.create_shard("abc")
    await restart_without_coordinator_space(cluster, monkeypatch, "c", path := cluster.directory / "copy")
    shutil.copytree(cluster.directory / "c", path)  # The node's task has not run yet.
    await wait_until(lambda: caplog.text.count("retrying the registration") > 1 or "c" in cluster.hosts)
    assert "c" not in cluster.hosts


@pytest.mark.parametrize("start_count", [1, 2])
@with_cluster
async def test_replica_stays_intact_if_a_start_without_its_disk_acknowledged_nothing_for_its_shard(
    cluster, start_count
):
    await cluster.create_shard("abc")
    await cluster.write_rows()
    await cluster.verify_replicas()
    await cluster.stop_nodes(*"abc")
    for _ in range(start_count):
        cluster.tasks["c"] = asyncio.create_task(cluster.run_node("c", cluster.directory / "unmounted"))
        await wait_until(lambda: "c" in cluster.hosts)
        await wait_until(lambda: cluster.hosts["c"]._activator.request_activation(1))  # As its primary would.
        await cluster.stop_nodes("c")
    await cluster.start_nodes("c")
    assert cluster.hosts["c"]._replicas[0].state.is_intact
    await cluster.start_nodes("a", "b")
    await cluster.verify_replicas()


@with_cluster
async def test_directory_is_old_for_a_shard_that_another_one_activated_after_a_restart(cluster):
    await cluster.create_shard("abc")
    await cluster.write_rows()
    await cluster.verify_replicas()
    await cluster.stop_nodes(*"abc")
    for shard_id in (1, 0):
        cluster.tasks["c"] = asyncio.create_task(cluster.run_node("c", cluster.directory / "unmounted"))
        await wait_until(lambda: "c" in cluster.hosts)
        await wait_until(partial(cluster.hosts["c"]._activator.request_activation, shard_id))
        await cluster.stop_nodes("c")
    for _ in range(2):
        await cluster.start_nodes("c")
        assert not cluster.hosts["c"]._replicas[0].state.is_intact
        await wait_until(lambda: cluster.hosts["c"]._activator.request_activation(1))
        await cluster.stop_nodes("c")


async def stop_shard_with_rows(cluster):
    await cluster.create_shard("abc")
    await cluster.write_rows()
    await cluster.verify_replicas()
    await cluster.stop_nodes("a", "b")


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("is_copy", [False, True])
@with_cluster
async def test_directory_that_did_not_register_is_old_once_the_next_one_is_activated(
    cluster, monkeypatch, caplog, is_copy, is_rebooted
):
    await stop_shard_with_rows(cluster)
    with monkeypatch.context() as patch:
        if is_rebooted:
            patch.setattr("draftmark.node.data_directory.BOOT_ID", "next")
        await restart_without_coordinator_space(cluster, patch, "c", cluster.directory / "c")
        if is_copy:
            shutil.copytree(cluster.directory / "c", cluster.directory / "next")  # The node's task has not run yet.
        await wait_until(lambda: "retrying the registration" in caplog.text or "c" in cluster.hosts)
        await cluster.stop_nodes("c")
    cluster.tasks["c"] = asyncio.create_task(cluster.run_node("c", cluster.directory / "next"))
    await wait_until(lambda: "c" in cluster.hosts and cluster.hosts["c"]._activator.request_activation(0))
    await cluster.stop_nodes("c")
    await cluster.start_nodes("c")
    assert not cluster.hosts["c"]._replicas[0].state.is_intact


@with_cluster
async def test_copy_from_before_an_inherited_registration_is_old_once_the_coordinator_has_space(cluster, monkeypatch):
    await stop_shard_with_rows(cluster)
    nodes = cluster.context.topology.nodes
    activation = nodes["c"].activation
    with monkeypatch.context() as patch:
        await restart_without_coordinator_space(cluster, patch, "c", cluster.directory / "c")
        shutil.copytree(cluster.directory / "c", cluster.directory / "copy")  # The node's task has not run yet.
        await wait_until(lambda: "c" in cluster.hosts)
    await wait_until(lambda: nodes["c"].activation > activation)
    for name in ("copy", "c"):
        await cluster.stop_nodes("c")
        cluster.tasks["c"] = asyncio.create_task(cluster.run_node("c", cluster.directory / name))
        await wait_until(lambda: "c" in cluster.hosts)
        assert cluster.hosts["c"]._replicas[0].state.is_intact == (name == "c")
