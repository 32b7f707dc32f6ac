"""Each fault appears in /ready, /v1/status, the metrics and `cluster status`, with the name of its node."""

import asyncio
import signal
import threading
import time
from contextlib import contextmanager

import httpx
import pytest

from draftmark.cluster.credentials import get_tls_config
from draftmark.process.tls import create_client_context
from tests.faults.local_cluster import LocalCluster
from tests.gateway.session import Session, assert_error
from tests.waiting import wait_until

NODES = ["node-0", "node-1", "node-2"]
ROW_COUNT = 300


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("health"), None, has_conditions=True)
    asyncio.run(cluster.run_command("up", "--coordinator=etcd", "--gateways=1"))
    yield cluster
    asyncio.run(cluster.run_command("down"))


@pytest.fixture
def session(cluster):
    cluster_file = cluster.read_cluster_file()
    with Session(cluster_file["gateways"][0]["http_url"], cluster_file["token"]) as session:
        yield session


@pytest.fixture
def write_and_count(session):
    """Return a function that writes to every shard, and asserts that the models and a scan count every row."""
    table, watermarks = session.create_table("k BIGINT", "group_columns = 'k'"), []

    def write_and_count():
        watermarks.append(session.insert_columns(table, k=range(ROW_COUNT)))
        for mode in ("model", "exact"):
            answer = session.run_query(f"SELECT COUNT(*) FROM {table}", mode=mode, min_watermark=watermarks[-1])
            assert (answer["status"], answer["rows"][0][0]) == ("complete", ROW_COUNT * len(watermarks))

    return write_and_count


def wait_for_problems(cluster, session, expected_problems, apply_load=lambda: None, is_fault=True):
    """Wait until every (kind, subject) is in the status, the metrics and the output of `cluster status`."""

    def has_problems(status):
        return expected_problems <= {(problem["kind"], problem["subject"]) for problem in status["problems"]}

    asyncio.run(wait_until(lambda: apply_load() or has_problems(session.get("/v1/status").json()), 90))
    metrics = session.get("/metrics").text
    for kind, subject in expected_problems:
        assert f'draftmark_problem{{kind="{kind}",subject="{subject}"}} 1' in metrics
    status = asyncio.run(cluster.read_status())
    assert has_problems(status) and not (is_fault and status["is_healthy"])


def wait_for_readiness(session, expected_body):
    asyncio.run(wait_until(lambda: session.get("/ready").json() == expected_body, 90))


def test_sent_bytes_are_counted_by_purpose_and_survive_a_restart(cluster, session, write_and_count):
    write_and_count()
    before = session.get("/v1/status").json()["sent_bytes"]
    assert list(before) == ["ingest", "replication", "training", "models", "scans", "control"]
    assert all(before.values()) and before["replication"] > 1.5 * before["ingest"]
    asyncio.run(cluster.start_process("node-1"))
    after = session.get("/v1/status").json()["sent_bytes"]
    assert all(after[purpose] >= before[purpose] for purpose in before) and after["ingest"] < 1.5 * before["ingest"]
    assert 'draftmark_sent_bytes_total{purpose="ingest"}' in session.get("/metrics").text


def test_cut_links_are_routed_around_and_named(cluster, session, write_and_count):
    with cluster.cut_links([("gateway-0", "node-0"), ("node-1", "node-0"), ("node-1", "coordinator-2")]):
        write_and_count()
        expected_problems = {("cut_link", name) for name in ("gateway-0", "node-0", "node-1")}
        wait_for_problems(cluster, session, {*expected_problems, ("coordinator_link", "node-1")})
        nodes = [{"node_id": node_id, "state": "degraded"} for node_id in NODES[:2]]
        wait_for_readiness(session, {"ready": True, "impaired_nodes": nodes})
        assert session.get("/ready", headers={"Authorization": ""}).json() == {"ready": True}
        assert session.get("/v1/status").json()["nodes"] == [*nodes, {"node_id": "node-2", "state": "up"}]
        assert 'draftmark_node_state{node_id="node-0",state="degraded"} 1' in session.get("/metrics").text


def test_gateway_that_reaches_no_node_is_not_ready(cluster, session):
    with cluster.cut_links(("gateway-0", node_id) for node_id in NODES):
        wait_for_problems(cluster, session, {("not_ready", "gateway-0")})
        assert_error(session.get("/ready"), 503, "unavailable", "cannot reach most nodes, including node-")
        response = session.get("/ready", headers={"Authorization": "Bearer wrong"})
        assert response.json()["error"]["message"] == "the gateway cannot reach most nodes"
        assert {node["state"] for node in session.get("/v1/status").json()["nodes"]} == {"unreachable"}
    wait_for_readiness(session, {"ready": True})


def test_full_coordinator_is_reported(cluster, session):
    tls = create_client_context(get_tls_config(cluster.directory / "etcd-tls"))
    endpoint = cluster.read_cluster_file()["coordinators"][0]["endpoint"]
    with httpx.Client(base_url=endpoint, verify=tls, trust_env=False, timeout=60) as etcd:
        member_id = etcd.post("/v3/maintenance/status", json={}).json()["header"]["member_id"]
        alarm = {"memberID": member_id, "alarm": "NOSPACE"}
        etcd.post("/v3/maintenance/alarm", json={"action": "ACTIVATE", **alarm}).raise_for_status()
        try:
            wait_for_problems(cluster, session, {("coordinator_alarm", "coordinator"), ("not_ready", "gateway-0")})
            assert_error(session.get("/ready"), 503, "unavailable", "NOSPACE")
            output = asyncio.run(cluster.run_command("status")).decode()
            assert "Unhealthy" in output and "NOSPACE" in output
        finally:
            etcd.post("/v3/maintenance/alarm", json={"action": "DEACTIVATE", **alarm}).raise_for_status()
    wait_for_readiness(session, {"ready": True})


def test_table_with_too_many_keys_is_named(cluster, session):
    asyncio.run(cluster.run_command("settings", "--set=max_table_key_count=3000"))
    table = session.create_table("k BIGINT, x BIGINT", "group_columns = 'k'")
    session.insert_columns(table, k=range(20_000), x=range(20_000))
    wait_for_problems(cluster, session, {("training_coarsened", table)}, is_fault=False)
    assert session.get("/v1/status").json()["tables"][table]["unmodeled_group_columns"] == ["k"]


def test_gateway_with_a_slow_disk_is_named(cluster, session, write_and_count):
    with cluster.slow_down_disk("gateway-0"):
        wait_for_problems(cluster, session, {("slow_disk", "gateway-0")})
        write_and_count()


@contextmanager
def throttle_process(cluster, name):
    """Let it run for a tenth of the time, as a CPU quota does."""
    is_finished = threading.Event()

    def alternate_signals():
        while not is_finished.wait(0.05):
            (process,) = cluster.send_signal([name], signal.SIGSTOP)
            time.sleep(0.45)
            process.send_signal(signal.SIGCONT)

    thread = threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def test_throttled_node_is_named_and_gives_up_its_roles_until_it_recovers(cluster, session, write_and_count):
    name = asyncio.run(cluster.read_status())["controller"]

    async def has_roles():
        status = await cluster.read_status()
        primary_count = status["nodes"][NODES.index(name)]["primary_count"]
        return primary_count != 0 or status["controller"] == name

    async def wait_for_roles(expected):
        async with asyncio.timeout(120):
            while await has_roles() != expected:
                await asyncio.sleep(0.5)

    with throttle_process(cluster, name):
        wait_for_problems(cluster, session, {("slow_process", name)}, write_and_count)
        asyncio.run(wait_for_roles(False))
        write_and_count()
    asyncio.run(wait_for_roles(True))


def test_node_with_a_slow_disk_is_named_and_gives_up_its_primaries(cluster, session, write_and_count):
    with cluster.slow_down_disk("node-2"):
        wait_for_problems(cluster, session, {("slow_disk", "node-2")}, write_and_count)
        node = asyncio.run(cluster.read_status())["nodes"][2]
        assert (node["state"], node["primary_count"]) == ("degraded", 0)
        write_and_count()
