"""An operator's tasks on a TLS cluster under load, which includes retention, DDL and PostgreSQL clients."""

import asyncio
import contextlib
from pathlib import Path

import psutil
import psycopg
import pytest

from tests.faults.catalog_workload import PASSWORD
from tests.faults.dataset import Dataset
from tests.faults.history import NO_RESPONSE, HistoryWriter, read_history
from tests.faults.report import build_report
from tests.faults.tls_cluster import NODES_PER_HOST, TlsCluster, open_tls_cluster
from tests.faults.transport import GatewayAddress, open_transport
from tests.faults.workload import LIGHT_LOAD, Workload

INITIAL_HOST_COUNT = 3


async def wait_for_shards(cluster: TlsCluster, host_count: int) -> None:
    while True:
        status = await cluster.read_status()
        if (status["shard_count"], status["moving_shard_count"]) == (host_count * NODES_PER_HOST, 0):
            await cluster.wait_until_healthy()
            return
        await asyncio.sleep(1)


async def change_cluster(cluster: TlsCluster, history: HistoryWriter) -> None:
    with history.record_fault("add a host", is_tolerated=True, is_planned=True):
        cluster.start_nodes(INITIAL_HOST_COUNT)
        await wait_for_shards(cluster, INITIAL_HOST_COUNT + 1)
    with history.record_fault("remove a host", is_tolerated=True, is_planned=True):
        node_ids = [f"host0-{index}" for index in range(NODES_PER_HOST)]
        outputs = await asyncio.gather(*(cluster.run_command("drain-node", node_id) for node_id in node_ids))
        for output in outputs:
            counts = [int(line.split()[1]) for line in output.decode().splitlines() if "left to move" in line]
            assert counts[0] > 0 and counts[-1] == 0, output
        await cluster.stop_server("host0")
        await asyncio.gather(*(cluster.run_command("remove-node", node_id) for node_id in node_ids))
        await wait_for_shards(cluster, INITIAL_HOST_COUNT + 1)
    for host_index in range(1, INITIAL_HOST_COUNT + 1):
        with history.record_fault(f"restart host{host_index}", is_tolerated=True, is_planned=True):
            await cluster.stop_server(f"host{host_index}")
            cluster.start_nodes(host_index)
            await cluster.wait_until_healthy()


async def check_plaintext_is_refused(gateway: GatewayAddress, token: str) -> None:
    async with open_transport(
        [gateway._replace(http_url=gateway.http_url.replace("https", "http"))], None
    ) as transport:
        assert (await transport.post_query(0, token, 30, "SELECT 1"))["http_status"] == NO_RESPONSE
    with pytest.raises(psycopg.OperationalError, match=r"TLS|SSL"):
        psycopg.connect(f"postgresql://draftmark:{token}@127.0.0.1:{gateway.postgres_port}/?sslmode=disable")


async def run_operations(cluster: TlsCluster, history: HistoryWriter) -> None:
    await cluster.run_command("settings", f"--set=initial_node_count={INITIAL_HOST_COUNT * NODES_PER_HOST}")
    await cluster.run_command("settings", "--set=min_rebalance_bytes=1000000000")  # Keeps one shard per node.
    cluster.start_gateways()
    for host_index in range(INITIAL_HOST_COUNT):
        cluster.start_nodes(host_index)
    await wait_for_shards(cluster, INITIAL_HOST_COUNT)
    token = cluster.token_file.read_text().strip()
    async with open_transport(cluster.gateways, cluster.tls_directory / "ca.pem") as transport:
        for index in range(transport.gateway_count):
            while (await transport.post_query(index, token, 30, "SELECT 1"))["http_status"] != 200:
                assert cluster.servers["gateways"].poll() is None
                await asyncio.sleep(0.2)
        await check_plaintext_is_refused(cluster.gateways[0], token)
        # Failed statements and logins are the likeliest to be logged.
        for sql in (f"CREATE USER ann PASSWORD '{PASSWORD}' ROLE nobody", f"ALTER USER nobody PASSWORD '{PASSWORD}'"):
            assert (await transport.post_query(0, token, 30, sql))["http_status"] == 400
        assert (await transport.post_query(0, f"{token}x", 30, "SELECT 1"))["http_status"] == 401
        assert (await transport.query_postgres(0, f"nobody:{PASSWORD}", 30, "SELECT 1", False))["http_status"] != 200
        workload = Workload(transport, token, Dataset(seed=1, mean_row_count=4000), history, LIGHT_LOAD)
        await workload.run_during(lambda: change_cluster(cluster, history))


def list_exposed_texts(directory: Path) -> list[str]:
    """Return every log, and the arguments of every process whose arguments name `directory`."""
    commands = [" ".join(process.info["cmdline"] or ()) for process in psutil.process_iter(["cmdline"])]
    commands = [command for command in commands if str(directory) in command]
    assert any("etcd" in command.split()[0] for command in commands) and any("gateway" in text for text in commands)
    return [*commands, *(path.read_text() for path in directory.rglob("*.log"))]


def test_changing_the_cluster_loses_no_answer_and_exposes_no_secret(tmp_path: Path) -> None:
    history_path = tmp_path / "history.jsonl"
    with open_tls_cluster(tmp_path) as cluster, contextlib.closing(HistoryWriter(history_path)) as writer:
        asyncio.run(run_operations(cluster, writer))
        texts = list_exposed_texts(tmp_path)
    history = read_history(history_path)
    report = build_report(history)
    print(report.text)
    assert not report.violations
    assert any(answer.body.get("retained_since", "") > "1971" for answer in history.answers)
    key_line = (cluster.tls_directory / "key.pem").read_text().splitlines()[2]
    for secret in (cluster.secret_file.read_text().strip(), cluster.token_file.read_text().strip(), PASSWORD, key_line):
        assert not [text for text in texts if secret in text]
