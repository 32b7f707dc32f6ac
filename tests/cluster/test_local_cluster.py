"""`draftmark cluster` on real processes."""

import json
import os
import signal
import socket
import stat
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psutil
import pyarrow as pa
import pytest

import draftmark
from draftmark.cluster import add_nodes, read_cluster_file, start_cluster, stop_cluster
from draftmark.cluster.directory import ClusterDirectory
from tests.cluster.commands import allocate_port_range, run_command


def read_status(directory):
    return json.loads(run_command("cluster", "status", "--directory", directory, "--json"))


def wait_for_status(directory, condition):
    deadline = time.monotonic() + 90
    while not condition(status := read_status(directory)):
        assert time.monotonic() < deadline, status
    return status


def list_pids(directory):
    cluster = read_cluster_file(directory)
    return [process.pid for process in (*cluster.nodes, *cluster.gateways, *cluster.coordinators)]


def list_processes(directory):
    processes = psutil.process_iter(["cmdline"])
    return [process for process in processes if str(directory) in " ".join(process.info["cmdline"] or ())]


def connect(directory):
    cluster = read_cluster_file(directory)
    return draftmark.connect(cluster.gateways[0].http_url, token=cluster.token)


def insert_rows(directory):
    with connect(directory) as client:
        client.query("CREATE TABLE events (lane TEXT, amount BIGINT) WITH (group_columns = 'lane')")
        client.insert("events", pa.table({"lane": [f"lane-{key % 50}" for key in range(1000)], "amount": range(1000)}))


def assert_rows_are_intact(directory):
    with connect(directory) as client:
        answer = client.query("SELECT SUM(amount) AS total FROM events", mode="exact")
    assert (answer.status, answer.to_arrow()["total"].to_pylist()) == ("complete", [sum(range(1000))])


@pytest.fixture
def directory(tmp_path):
    directory = tmp_path / "cluster"
    yield directory
    if (directory / "layout.json").exists():
        stop_cluster(directory)


@pytest.mark.parametrize(("coordinator", "member_count"), [("embedded", 1), ("etcd", 3)])
def test_life_cycle(directory, coordinator, member_count):
    output = run_command("cluster", "up", "--directory", directory, "--nodes", 3, "--coordinator", coordinator)
    cluster = read_cluster_file(directory)
    assert stat.S_IMODE((directory / "cluster.json").stat().st_mode) == 0o600
    gateway_count = min(max(3 * len(os.sched_getaffinity(0)) // 4, 1), 24)
    assert (len(cluster.nodes), len(cluster.gateways), len(cluster.coordinators)) == (3, gateway_count, member_count)
    assert read_status(directory)["is_healthy"]
    insert_rows(directory)

    first_pids = list_pids(directory)
    os.kill(first_pids[0], signal.SIGKILL)
    status = read_status(directory)
    assert (status["is_healthy"], status["nodes"][0]["state"]) == (False, "stopped")
    run_command("cluster", "up", "--directory", directory)
    assert list_pids(directory)[0] != first_pids[0] and list_pids(directory)[1:] == first_pids[1:]

    for pid in list_pids(directory):
        os.kill(pid, signal.SIGKILL)
    run_command("cluster", "up", "--directory", directory, "--nodes", 3)
    assert read_cluster_file(directory).gateways[0].postgres_url == cluster.gateways[0].postgres_url
    assert_rows_are_intact(directory)

    output += "".join(path.read_text() for path in (directory / "logs").iterdir())
    output += "".join(" ".join(process.cmdline()) for process in list_processes(directory))
    assert cluster.token not in output and (directory / "secret").read_text().strip() not in output

    os.kill(list_pids(directory)[0], signal.SIGSTOP)
    run_command("cluster", "down", "--directory", directory)
    assert list_processes(directory) == []
    assert "stopped" in run_command("cluster", "status", "--directory", directory)


def test_nodes_are_divided_among_simulated_hosts_across_restarts(directory):
    run_command("cluster", "up", "--directory", directory, "--nodes", 4, "--hosts", 3)
    insert_rows(directory)
    run_command("cluster", "down", "--directory", directory)
    run_command("cluster", "up", "--directory", directory)
    assert [node["host_id"] for node in read_status(directory)["nodes"]] == ["host-0", "host-1", "host-2", "host-0"]
    assert_rows_are_intact(directory)


def test_more_hosts_than_nodes_are_refused(directory):
    with pytest.raises(draftmark.DraftmarkError, match="the host count is 4, expected 1 to 3"):
        start_cluster(directory, node_count=3, host_count=4)


def test_membership_changes_under_load_lose_no_row_and_no_answer(directory):
    run_command("cluster", "up", "--directory", directory, "--nodes", 1)
    insert_rows(directory)
    is_finished = threading.Event()

    def insert_and_count():
        with connect(directory) as client:
            client.query("CREATE TABLE stream (lane TEXT) WITH (group_columns = 'lane')")
            row_count = 0
            while not is_finished.is_set():
                row_count += client.insert("stream", pa.table({"lane": [str(key) for key in range(100)]})).row_count
                for mode in ("model", "exact"):
                    answer = client.query("SELECT COUNT(*) AS row_count FROM stream", mode=mode)
                    assert (answer.status, answer.to_arrow()["row_count"].to_pylist()) == ("complete", [row_count])

    def is_settled(status):
        return status["under_replicated_shard_count"] == status["moving_shard_count"] == 0

    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(insert_and_count)
        try:
            add_nodes(directory, 4)
            wait_for_status(
                directory,
                lambda status: is_settled(status) and all(node["replica_count"] == 3 for node in status["nodes"]),
            )
            assert " 0 of 3 replicas" in run_command("cluster", "remove-node", "--directory", directory, "node-0")
            for node_id in ("node-1", "node-2"):
                run_command("cluster", "restart-node", "--directory", directory, node_id)
                wait_for_status(directory, is_settled)
            run_command("cluster", "settings", "--directory", directory, "--set", "replica_replacement_delay_s=2")
            os.kill(read_cluster_file(directory).nodes[-1].pid, signal.SIGKILL)
            wait_for_status(directory, lambda status: is_settled(status) and not status["nodes"][-1]["replica_count"])
        finally:
            is_finished.set()
        load.result()
    assert [node.node_id for node in read_cluster_file(directory).nodes] == ["node-1", "node-2", "node-3", "node-4"]
    assert_rows_are_intact(directory)


def test_failed_start_leaves_no_process(directory):
    directory.mkdir()
    (directory / "node-1").write_text("a file where the data directory belongs")
    assert "node-1 exited" in run_command("cluster", "up", "--directory", directory, "--nodes", 3, expected_status=1)
    assert list_processes(directory) == []


def test_node_moves_to_another_port_if_its_port_is_taken_during_startup(directory, monkeypatch):
    with ExitStack() as stack:

        def take_port(cluster, layout, write_layout=ClusterDirectory.write_layout):
            write_layout(cluster, layout)
            if cluster.is_running("coordinator-0") and not taken_ports:
                taken_ports.extend(layout.nodes["node-0"])
                stack.enter_context(socket.create_server(("127.0.0.1", taken_ports[0])))

        taken_ports = []
        monkeypatch.setattr(ClusterDirectory, "write_layout", take_port)
        assert start_cluster(directory, node_count=1).nodes[0].address != f"127.0.0.1:{taken_ports[0]}"


def test_terminated_start_leaves_no_process(directory):
    with subprocess.Popen([sys.executable, "-m", "draftmark", "cluster", "up", "--directory", directory]) as command:
        while not ClusterDirectory(directory).is_running("node-0") and command.poll() is None:
            time.sleep(0.01)
        command.terminate()
    assert command.returncode != 0
    assert list_processes(directory) == []


def test_foreground_nodes_join_are_restarted_and_die_with_their_supervisor(directory, tmp_path):
    run_command("cluster", "up", "--directory", directory, "--nodes", 1)
    insert_rows(directory)
    port = allocate_port_range(2)
    options = [
        "--coordinator",
        read_cluster_file(directory).coordinators[0].endpoint,
        "--secret-file",
        directory / "secret",
    ]
    arguments = [
        "node",
        *options,
        "--data-directory",
        tmp_path / "b",
        "--host-id",
        "b",
        "--zone",
        "rack-2",
        "--count",
        "2",
        "--port",
        str(port),
    ]
    with subprocess.Popen([sys.executable, "-m", "draftmark", *arguments]) as supervisor:
        try:
            wait_for_status(directory, lambda status: status["shard_count"] == 3 and status["is_healthy"])
            killed_child = psutil.Process(supervisor.pid).children()[0]
            killed_child.kill()
            killed_child.wait(30)
            wait_for_status(directory, lambda status: status["is_healthy"])
            remote_status = json.loads(run_command("cluster", "status", *options, "--json"))
            assert {node["node_id"] for node in remote_status["nodes"]} == {"node-0", "b-0", "b-1"}
            with connect(directory) as client:
                assert client.get_status()["storage"]["b-1"]["zone"] == "rack-2"
            assert_rows_are_intact(directory)
        finally:
            supervisor.kill()
    wait_for_status(directory, lambda _: not list_processes(tmp_path / "b"))


def test_existing_cluster_starts_with_a_raised_initial_node_count(directory):
    start_cluster(directory, node_count=1)
    start_cluster(directory, settings={"initial_node_count": 5})
    assert read_status(directory)["shard_count"] == 1
