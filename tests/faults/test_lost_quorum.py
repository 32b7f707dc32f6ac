"""Estimates continue on a real cluster while two of etcd's three members are down."""

import asyncio
import signal

import pytest

from tests.faults.local_cluster import LocalCluster
from tests.gateway.session import Session, assert_error
from tests.waiting import wait_until

MEMBERS = ["coordinator-0", "coordinator-1"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("quorum"), None)
    asyncio.run(cluster.run_command("up", "--coordinator=etcd", "--gateways=1"))
    yield cluster
    asyncio.run(cluster.run_command("down"))


def test_estimates_continue_while_writes_are_refused(cluster):
    cluster_file = cluster.read_cluster_file()
    url = cluster_file["gateways"][0]["http_url"]
    with Session(url, cluster_file["token"]) as admin, Session(url, "ann:correct horse") as reader:
        table = admin.create_table("k BIGINT")
        admin.run_query("CREATE USER ann PASSWORD 'correct horse'")
        sql = f"SELECT COUNT(*) FROM {table}"
        reader.run_query(sql, min_watermark=admin.insert_columns(table, k=range(300)))
        # Right after a publication, so that the outage does not begin between the next view's copy and its write.
        watermark = reader.run_query(sql, mode="exact")["watermark"]
        cluster.send_signal(MEMBERS, signal.SIGSTOP)
        try:
            assert reader.post_query(sql, mode="exact", timeout_ms=1500).json()["error"]["retryable"]
            assert_error(admin.post_rows(table, "k\n1\n"), 503, "unavailable", "coordinator")
            asyncio.run(wait_until(lambda: reader.post_query(sql).status_code == 200))
            answer = reader.run_query(sql, mode="model")
            assert answer["watermark"] >= watermark and answer["rows"][0][0] == 300
            assert_error(reader.post_query(sql, mode="exact", timeout_ms=100), 503, "unavailable", "coordinator")
            assert reader.get("/ready").status_code == 200
        finally:
            cluster.send_signal(MEMBERS, signal.SIGCONT)
        asyncio.run(wait_until(lambda: reader.post_query(sql, mode="exact").status_code == 200))
