"""`rebuild-coordinator` after the loss of all of the coordinator's data, under ingest and queries."""

import asyncio
import itertools
import json
import shutil
import signal
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import httpx
import pytest

from draftmark.catalog.ticks import format_watermark
from draftmark.cluster.certificates import issue_certificate
from draftmark.cluster.credentials import get_tls_config
from draftmark.cluster.directory import ClusterDirectory
from draftmark.coordinator.context import connect_coordinator
from draftmark.coordinator.records import TICK_KEY, encode_record
from draftmark.process.tls import create_client_context
from tests.faults.local_cluster import LocalCluster, RecoveryError
from tests.faults.tls_cluster import NODES_PER_HOST, open_tls_cluster
from tests.gateway.session import Session
from tests.waiting import wait_until

ROW_COUNT = 500
PASSWORD = "a long random phrase"


def send_until_answered(send_request):
    """Return the first response that is neither a retryable error nor a partial answer."""
    deadline_s, response = time.monotonic() + 240, None
    while time.monotonic() < deadline_s:
        with suppress(httpx.TransportError):
            body = (response := send_request()).json()
            if body.get("status") != "partial" and not body.get("error", {}).get("retryable"):
                return response
        time.sleep(0.1)
    raise TimeoutError(response and response.text)


def run_query(session, sql, **fields):
    response = send_until_answered(lambda: session.post_query(sql, timeout_ms=60_000, **fields))
    assert response.status_code == 200, response.text
    return response.json()


def insert_batch(session, table, batch_id):
    body = "k,batch_id\n" + "".join(f"{key},{batch_id}\n" for key in range(ROW_COUNT))
    return send_until_answered(lambda: session.post_rows(table, body, Idempotency_Key=str(batch_id))).json()[
        "watermark"
    ]


@contextmanager
def run_workload(session):
    """Insert and query throughout. Then require every batch exactly once, and watermarks that never went back."""
    run_query(session, "CREATE TABLE IF NOT EXISTS events (k BIGINT, batch_id BIGINT) WITH (group_columns = 'k')")
    acknowledged, is_finished = [insert_batch(session, "events", 0)], threading.Event()

    def insert_batches():
        while not is_finished.wait(0.1):
            acknowledged.append(insert_batch(session, "events", len(acknowledged)))

    def collect_answers():
        answers = []
        while not is_finished.wait(0.05):
            answers.append(run_query(session, "SELECT COUNT(*) FROM events"))
        return answers

    with ThreadPoolExecutor() as executor:
        inserts, queries = executor.submit(insert_batches), executor.submit(collect_answers)
        try:
            yield
        except BaseException:
            session.close()  # Ends the retries.
            raise
        finally:
            is_finished.set()
    inserts.result()
    for earlier, later in itertools.pairwise(queries.result()):
        assert earlier["watermark"] <= later["watermark"] and earlier["rows"] <= later["rows"]
        assert later["rows"][0][0] >= ROW_COUNT * sum(watermark <= later["watermark"] for watermark in acknowledged)
    for batch_id in (0, len(acknowledged) - 1):
        insert_batch(session, "events", batch_id)
    for mode, condition in itertools.product(("exact", "model"), ("", "WHERE k = 7")):
        answer = run_query(
            session, f"SELECT COUNT(*) FROM events {condition}", mode=mode, min_watermark=max(acknowledged)
        )
        assert answer["rows"][0][0] == len(acknowledged) * (1 if condition else ROW_COUNT)


def exchange_position(session, change=None):
    return send_until_answered(
        lambda: session.post("/v1/tables/events/streams/topic:0", content=json.dumps(change))
    ).json()


def change_catalog(session):
    for table in ("old_name", "dropped"):
        session.run_query(f"CREATE TABLE {table} (k BIGINT, batch_id BIGINT)")
        insert_batch(session, table, 0)
    for sql in (
        f"CREATE USER ann PASSWORD '{PASSWORD}' ROLE restricted",
        f"CREATE USER bob PASSWORD '{PASSWORD}' ROLE admin",
        "GRANT SELECT ON events, old_name TO ann",
        "ALTER TABLE old_name RENAME TO changed",
        "DROP TABLE dropped",
        "REVOKE ALL ON changed FROM ann",
        "DROP USER bob",
        "ALTER ROLE ann SET draftmark.confidence = 0.99",
        "CREATE ROLE analysts",
        "GRANT SELECT ON changed TO analysts",
        "GRANT analysts TO ann",
        "ALTER ROLE analysts SET draftmark.max_scan_cores = 2",
    ):
        session.run_query(sql)
    run_query(session, "DELETE FROM changed WHERE k >= 100")
    exchange_position(session, {"expected": {}, "position": {"end_offset": 42}})


def verify_catalog(session):
    for mode in ("auto", "exact", "model"):
        assert run_query(session, "SELECT COUNT(*) FROM changed", mode=mode)["rows"][0][0] == 100
    assert "unknown_table" in send_until_answered(lambda: session.post_query("SELECT COUNT(*) FROM dropped")).text
    expected_users = [["ann", "restricted", "SELECT ON events"], ["draftmark", "admin", ""]]
    assert run_query(session, "SHOW USERS")["rows"] == expected_users
    expected_role = ["analysts", "restricted", "SELECT ON changed", "draftmark.max_scan_cores = 2", "ann"]
    assert run_query(session, "SHOW ROLES")["rows"] == [expected_role]
    assert all(table["owner_id"] for table in send_until_answered(lambda: session.get("/v1/tables")).json()["tables"])
    assert exchange_position(session)["end_offset"] == 42
    request = {"json": {"sql": "SHOW USERS"}, "headers": {"Authorization": f"Bearer ann:{PASSWORD}"}}
    assert send_until_answered(lambda: session.post("/v1/query", **request)).json()["confidence"] == 0.99


def renew_certificates(cluster):
    tls = issue_certificate(cluster.secret_file.parent / "ca", cluster.tls_directory, ["127.0.0.1"])
    for server in cluster.servers.values():
        server.send_signal(signal.SIGHUP)
    address = ("127.0.0.1", httpx.URL(cluster.gateways[0].http_url).port)
    asyncio.run(wait_until(lambda: ssl.get_server_certificate(address) == tls.certificate_file.read_text()))
    log_file = cluster.log_directory / "host0.log"
    asyncio.run(wait_until(lambda: log_file.read_text().count(f"reloaded {tls.certificate_file}") == NODES_PER_HOST))


def test_running_servers_resume_on_a_rebuilt_etcd_at_the_same_addresses(tmp_path):
    with open_tls_cluster(tmp_path) as cluster:
        asyncio.run(cluster.run_command("settings", "--set=initial_node_count=4"))
        for host_index in range(2):
            cluster.start_nodes(host_index)
        cluster.start_gateways(gateway_count=1)
        asyncio.run(cluster.wait_until_healthy())
        tls, etcd = create_client_context(get_tls_config(cluster.tls_directory)), cluster.etcd
        with (
            Session(cluster.gateways[0].http_url, cluster.token_file.read_text().strip(), verify=tls) as session,
            run_workload(session),
        ):
            with pytest.raises(RecoveryError, match="only an empty one can be rebuilt"):
                asyncio.run(cluster.run_command("rebuild-coordinator"))
            renew_certificates(cluster)
            change_catalog(session)
            for name in etcd.names:
                etcd.send_signal(name, signal.SIGKILL)
            while any(map(etcd.directory.is_running, etcd.names)):
                time.sleep(0.05)
            for name in etcd.names:
                shutil.rmtree(etcd.directory.get_data_directory(name))
            etcd.start_stopped()
            asyncio.run(cluster.run_command("rebuild-coordinator", "--timeout=200"))
            verify_catalog(session)
        assert b'"initial_node_count": 4' in asyncio.run(cluster.run_command("settings"))
        assert all("rebuilding all models" not in path.read_text() for path in cluster.log_directory.iterdir())


def test_local_cluster_is_rebuilt_after_power_losses_that_destroy_the_coordinator_and_a_node(tmp_path):
    cluster = LocalCluster(tmp_path, None)

    async def lose_power(*destroyed_names):
        await cluster.wait_until_healthy()
        await cluster.kill_processes(["coordinator-0", "gateway-0", *cluster.list_names("node")], is_power_loss=True)
        for name in destroyed_names:
            shutil.rmtree(cluster.directory / name)

    async def commit_writes(writes):
        """Return the keys that no version of Draftmark writes."""
        directory = ClusterDirectory(cluster.directory)
        config = directory.get_admin_config(directory.read_layout())
        coordinator = connect_coordinator(config.coordinator, config.secret)
        await coordinator.commit_transaction({}, writes)
        keys = await coordinator.list_keys("unknown/")
        await coordinator.close()
        return keys

    asyncio.run(cluster.run_command("up", "--gateways=1"))
    cluster_file = cluster.read_cluster_file()
    try:
        with Session(cluster_file["gateways"][0]["http_url"], cluster_file["token"]) as session, run_workload(session):
            for group in range(3):  # More keys and bytes than one transaction holds.
                asyncio.run(commit_writes({f"unknown/{group}/{index}": bytes(5000 * group) for index in range(100)}))
            change_catalog(session)
            future_tick = time.time_ns() // 1000 + 3_600_000_000  # As from a controller whose clock is ahead.
            asyncio.run(commit_writes({TICK_KEY: encode_record(future_tick)}))
            while run_query(session, "SELECT COUNT(*) FROM events")["watermark"] < format_watermark(future_tick):
                time.sleep(0.1)
            asyncio.run(lose_power("coordinator-0"))
            with pytest.raises(RecoveryError, match="run `draftmark cluster rebuild-coordinator`"):
                asyncio.run(cluster.run_command("up"))
            for destroyed_names in ((), ("coordinator-0", "node-1")):
                options = []
                if destroyed_names:
                    asyncio.run(lose_power(*destroyed_names))
                    with pytest.raises(RecoveryError, match="because the watermarks were ahead of the clocks"):
                        asyncio.run(cluster.run_command("rebuild-coordinator"))
                    options = [f"--min-watermark={format_watermark(time.time_ns() // 1000 + 3_600_000_000)}"]
                asyncio.run(cluster.run_command("rebuild-coordinator", *options))
                session.base_url = cluster.read_cluster_file()["gateways"][0]["http_url"]
                verify_catalog(session)
                assert len(asyncio.run(commit_writes({}))) == 300
    finally:
        asyncio.run(cluster.run_command("down"))
