"""Estimates continue on a real cluster under ingest while two of etcd's three members are down."""

import asyncio
import itertools
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import sqlalchemy

from tests.faults.local_cluster import LocalCluster
from tests.gateway.session import Session, assert_error
from tests.waiting import wait_until

OUTAGE_COUNT = 3
BATCH_ROW_COUNT = 100


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("quorum"), None)
    asyncio.run(cluster.run_command("up", "--coordinator=etcd", "--gateways=2"))
    yield cluster
    asyncio.run(cluster.run_command("down"))


def publish_views(session, table, has_answer, is_stopped):
    """Insert rows and demand their view without a pause, so that an outage interrupts a publication."""
    while not is_stopped.is_set():
        session.post_rows(table, "k\n" + "1\n" * BATCH_ROW_COUNT)
        if session.post_query(f"SELECT COUNT(*) FROM {table}", mode="exact", timeout_ms=2000).status_code == 200:
            has_answer.set()


def change_catalog(session, is_stopped):
    for index in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
        session.post_query(f"CREATE TABLE unused_{index} (k BIGINT)", timeout_ms=2000)
        is_stopped.wait(0.2)


def test_estimates_continue_while_writes_are_refused(cluster):
    cluster_file, has_answer, is_stopped = cluster.read_cluster_file(), threading.Event(), threading.Event()
    gateways, token = cluster_file["gateways"], cluster_file["token"]
    admin = Session(gateways[0]["http_url"], token)
    readers = [Session(gateway["http_url"], "ann:correct horse") for gateway in gateways]
    database_url = sqlalchemy.make_url(gateways[1]["postgres_url"]).set(drivername="postgresql+psycopg")
    with admin, readers[0], readers[1], ThreadPoolExecutor() as executor:
        table, empty_table = admin.create_table("k BIGINT"), admin.create_table("k BIGINT")
        idle_table = admin.create_table("k BIGINT")
        admin.run_query("SELECT 1", min_watermark=admin.insert_columns(idle_table, k=range(300)))
        admin.run_query("CREATE USER ann PASSWORD 'correct horse'")
        sql = f"SELECT COUNT(*) FROM {table}"
        writers = [
            executor.submit(publish_views, admin, table, has_answer, is_stopped),
            executor.submit(change_catalog, admin, is_stopped),
        ]
        try:
            for outage_index in range(OUTAGE_COUNT):
                for _ in range(2):
                    has_answer.clear()
                    assert has_answer.wait(60)
                members = [f"coordinator-{(outage_index + offset) % 3}" for offset in range(2)]
                answers = [reader.run_query(sql, mode="model", timeout_ms=10_000) for reader in readers]
                cluster.send_signal(members, signal.SIGSTOP)
                try:
                    answers += [reader.run_query(sql, mode="model", timeout_ms=10_000) for reader in readers * 5]
                    assert_error(admin.post_query(sql, mode="exact", timeout_ms=100), 503, "unavailable")
                    for reader in readers:
                        for name, row_count in ((empty_table, 0), (idle_table, 300)):
                            answer = reader.run_query(f"SELECT COUNT(*) FROM {name}", timeout_ms=10_000)
                            assert answer["rows"][0][0] == row_count
                        assert reader.get("/ready").status_code == 200
                    engine = sqlalchemy.create_engine(database_url, poolclass=sqlalchemy.NullPool)
                    with engine.connect() as connection:
                        connection.exec_driver_sql("SET draftmark.timeout_ms = 10000")
                        assert connection.exec_driver_sql(sql).scalar() == answers[-1]["rows"][0][0]
                    if outage_index == 0:
                        assert_error(admin.post_rows(table, "k\n1\n"), 503, "unavailable", "coordinator")
                        response = readers[0].post_query(sql, mode="exact", timeout_ms=100)
                        assert_error(response, 503, "unavailable", "coordinator")
                finally:
                    cluster.send_signal(members, signal.SIGCONT)
                answers += [reader.run_query(sql, mode="model", timeout_ms=10_000) for reader in readers]
                states = [(answer["watermark"], answer["rows"][0][0]) for answer in answers]
                assert states == sorted(states) and states[0][1] >= BATCH_ROW_COUNT
        finally:
            is_stopped.set()
        for writer in writers:
            writer.result()
        asyncio.run(wait_until(lambda: readers[0].post_query(sql, mode="exact").status_code == 200))
