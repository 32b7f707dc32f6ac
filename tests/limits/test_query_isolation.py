"""Oversized, abandoned and competing queries, against a cluster whose processes are each capped at 3 GB.

`pytest -s` prints, for each test, the latency of a concurrent cheap query and the peak memory of the processes.
"""

import json
import os
import resource
import select
import socket
import threading
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from contextlib import ExitStack, closing
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import psutil
import psycopg
import pyarrow as pa
import pytest

from draftmark.cluster import start_cluster, stop_cluster
from draftmark.protocols.result_limit import MIN_STALL_S
from tests.gateway.session import ARROW_CONTENT_TYPE, Session, assert_error
from tests.limits.test_memory_cap import join_items

MEMORY_CAP_BYTES = 3 * 10**9
ROW_COUNT = 2_000_000
NOTE_COUNT = 100_000
NOTE_LENGTH = 30_000
BOXES = " OR ".join(f"(x > {index / 14} AND id < {2500 * index})" for index in range(1, 800))
MEDIANS = join_items("median(x) FILTER (WHERE id > {index}) AS m{index}", 250)
SLOW_MODEL_QUERY = f"SELECT k, date_trunc('day', t), {MEDIANS} FROM events WHERE {BOXES} GROUP BY 1, 2"
SLOW_SCAN = f"SELECT k, {join_items('stddev(x) FILTER (WHERE id > {index}) AS s{index}', 250)} FROM events GROUP BY 1"
LARGE_RESULT = "SELECT * FROM notes LIMIT 600"  # 18 MB


def create_tables(session):
    random, ids = np.random.default_rng(3), np.arange(ROW_COUNT)
    session.run_query(
        "CREATE TABLE events (t TIMESTAMP, k BIGINT, id BIGINT, x DOUBLE PRECISION) "
        "WITH (time_column = 't', group_columns = 'k')"
    )
    session.run_query("CREATE TABLE notes (id BIGINT, name TEXT, note TEXT)")
    session.run_query("CREATE USER analyst PASSWORD 'analyst-password'")
    times = np.datetime64("2027-01-01", "us") + ids * 1_000_000
    session.insert_columns("events", t=times, k=ids % 1000, id=ids, x=random.lognormal(3, 1, ROW_COUNT))
    notes = pa.array([letter * NOTE_LENGTH for letter in "a\x01"])
    session.insert_columns(
        "notes",
        id=ids[:NOTE_COUNT],
        name=[f"name-{index % 18_000}" for index in range(NOTE_COUNT)],
        note=pa.DictionaryArray.from_arrays(ids[:NOTE_COUNT] % 2, notes),
    )
    session.run_query("OPTIMIZE TABLE events", timeout_ms=600_000)
    session.run_query("SELECT MIN(x) FROM events WHERE k = 1", mode="model")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("isolation")
    cluster = start_cluster(directory, node_count=3, gateway_count=1)
    try:
        for process in list_processes(cluster):
            process.rlimit(resource.RLIMIT_DATA, (MEMORY_CAP_BYTES, MEMORY_CAP_BYTES))
        with Session(cluster.gateways[0].http_url, cluster.token) as session:
            create_tables(session)
        yield cluster
    finally:
        stop_cluster(directory)


def list_processes(cluster):
    return [psutil.Process(member.pid) for member in (*cluster.gateways, *cluster.nodes)]


@pytest.fixture
def analyst(cluster):
    with Session(cluster.gateways[0].http_url, "analyst:analyst-password") as session:
        yield session


@pytest.fixture(autouse=True)
def session(cluster, analyst, request):
    """Throughout each test, another user's cheap model queries are all answered, and no process ends."""
    processes, is_finished = list_processes(cluster), threading.Event()
    for process in processes:
        Path(f"/proc/{process.pid}/clear_refs").write_text("5")  # Resets VmHWM.

    def measure_latencies_ms():
        latencies_ms = []
        while not latencies_ms or not is_finished.wait(0.02):
            start_time = time.monotonic()
            analyst.run_query(f"SELECT SUM(x) FROM events WHERE k = 7 AND x > {start_time % 50}", mode="model")
            latencies_ms.append(1000 * (time.monotonic() - start_time))
        return latencies_ms

    with ThreadPoolExecutor(1) as executor, Session(cluster.gateways[0].http_url, cluster.token) as session:
        latencies_ms = executor.submit(measure_latencies_ms)
        yield session
        is_finished.set()
    statuses = [Path(f"/proc/{process.pid}/status").read_text() for process in processes]
    peaks_mib = [int(status.split("VmHWM:")[1].split()[0]) >> 10 for status in statuses]
    percentiles_ms = np.percentile(latencies_ms.result(), [50, 90, 100]).round(1)
    print(f"\n{request.node.name}: p50, p90, max {percentiles_ms} ms; gateway, nodes {peaks_mib} MiB")


def measure_cpu_s(processes):
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def send_http_query(cluster, **fields):
    """Return the socket, of which nothing is read."""
    url, body = urlsplit(cluster.gateways[0].http_url), json.dumps(fields)
    connection = socket.create_connection((url.hostname, url.port), 120)
    head = f"POST /v1/query HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {cluster.token}\r\n"
    connection.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
    return connection


def test_idle_cluster_answers(analyst):
    """Gives the latency to compare the others with."""
    for _ in range(20):
        assert analyst.run_query("SELECT COUNT(*) FROM events", mode="model")["rows"] == [[ROW_COUNT] * 3]
        time.sleep(0.05)


def test_model_queries_that_would_miss_the_deadline_are_refused(session):
    session.run_query("SELECT k, date_trunc('hour', t), SUM(x), AVG(x) FROM events GROUP BY 1, 2 LIMIT 1", mode="model")
    with ThreadPoolExecutor(3) as executor:
        for response in executor.map(lambda _: session.post_query(SLOW_MODEL_QUERY, mode="model"), range(3)):
            assert response.json()["error"]["code"] in ("needs_exact", "timeout", "overloaded")
    assert_error(session.post_query(SLOW_MODEL_QUERY, mode="model"), 400, "needs_exact", "timeout_ms")


def test_model_answer_is_returned_after_timeout_ms(session):
    assert len(session.run_query("SELECT k, median(x) FROM events GROUP BY 1", timeout_ms=1)["rows"]) == 1000


OVERSIZED_QUERIES = {
    "percentiles": f"SELECT {join_items('median(x) FILTER (WHERE id > {index}) AS m{index}', 250)} FROM events",
    "preview": "SELECT * FROM notes LIMIT 100000",
    "preview that each shard can send": "SELECT * FROM notes WHERE id < 21000 LIMIT 100000",
    "repeated column": f"SELECT {join_items('note AS n{index}', 400)} FROM notes LIMIT 500",
    "concatenations": f"WITH g AS (SELECT name || '{'x' * 4000}' AS s FROM notes GROUP BY name) SELECT "
    + join_items("s || '{index}' AS s{index}", 200)
    + " FROM g",
    "long constant": f"SELECT name, '{'x' * 500_000}' FROM notes GROUP BY name",
    "text keys": "SELECT id, note FROM notes GROUP BY 1, 2",
    "text extremes": "SELECT id, MIN(note), MAX(note) FROM notes GROUP BY 1",
}


@pytest.mark.parametrize("name", OVERSIZED_QUERIES)
def test_oversized_query_is_refused(session, name):
    assert_error(session.post_query(OVERSIZED_QUERIES[name], mode="exact"), 413, "limit_exceeded", "768 MiB")


def test_concurrent_oversized_queries_are_refused(session):
    statements = 2 * list(OVERSIZED_QUERIES.values())
    with ThreadPoolExecutor(len(statements)) as executor:
        responses = list(executor.map(lambda sql: session.post_query(sql, mode="exact"), statements))
    assert {response.json()["error"]["code"] for response in responses} <= {"limit_exceeded", "overloaded"}


def test_large_results_within_the_budget_are_returned(session):
    fields = {"sql": "SELECT * FROM notes LIMIT 5000"}
    response = session.post("/v1/query", json=fields, headers={"Accept": ARROW_CONTENT_TYPE})
    assert len(pa.ipc.open_stream(response.content).read_all()["id"].unique()) == 5000
    assert [len(row[2]) for row in session.run_query(LARGE_RESULT)["rows"]] == [NOTE_LENGTH] * 600
    assert session.run_query("SELECT median(id) FROM events", mode="exact")["rows"][0][0] == (ROW_COUNT - 1) / 2


def test_scans_of_one_user_do_not_hold_up_other_scans(session, analyst):
    sql = f"SELECT k, {join_items('stddev(x) FILTER (WHERE id > {index}) AS s{index}', 8)} FROM events GROUP BY 1"
    with ThreadPoolExecutor(40) as executor:
        scans = [executor.submit(session.run_query, sql, mode="exact") for _ in range(40)]
        first = wait(scans, return_when=FIRST_COMPLETED).done.pop()
        assert len(analyst.run_query("SELECT * FROM events LIMIT 5")["rows"]) == 5
        assert len(session.run_query("SELECT * FROM events LIMIT 6")["rows"]) == 6
        answer = analyst.run_query("SELECT MAX(id) FROM events", mode="exact", as_of=first.result()["watermark"])
        assert answer["rows"][0][0] == ROW_COUNT - 1
        assert sum(scan.done() for scan in scans) < 30  # In arrival order, at least 33 would be.
        assert all(len(scan.result()["rows"]) == 1000 for scan in scans)


@pytest.mark.parametrize(
    "cause", ["HTTP disconnect", "timeout_ms", "disconnect", "cancel request", "statement_timeout"]
)
def test_abandoned_scans_stop_on_the_nodes(cluster, cause):
    """Left to run, the scans would take over a minute of CPU time."""
    nodes, connections = list_processes(cluster)[1:], []
    start_cpu_s = measure_cpu_s(nodes)
    with ExitStack() as stack:
        for _ in range(16):
            if cause in ("HTTP disconnect", "timeout_ms"):
                timeout_ms = 1000 if cause == "timeout_ms" else 600_000
                connection = send_http_query(cluster, sql=SLOW_SCAN, mode="exact", timeout_ms=timeout_ms)
            else:
                options = f"-c draftmark.mode=exact -c statement_timeout={1000 * (cause == 'statement_timeout')}"
                connection = psycopg.connect(cluster.gateways[0].postgres_url, options=options)
                connection.pgconn.send_query(SLOW_SCAN.encode())
            connections.append(stack.enter_context(closing(connection)))
        while "timeout" not in cause and measure_cpu_s(nodes) < start_cpu_s + 1:
            time.sleep(0.05)
        for connection in connections:
            if "disconnect" in cause:
                connection.close()
                continue
            if cause == "cancel request":
                connection.cancel()
            assert select.select([connection], [], [], 120)[0]
        samples_s = [0, measure_cpu_s(nodes)]
        while samples_s[-1] - samples_s[-2] > 0.1:
            time.sleep(0.3)
            samples_s.append(measure_cpu_s(nodes))
            assert samples_s[-1] - samples_s[1] < 10


def test_exact_scan_does_not_wait_for_a_paused_replica(cluster, session):
    sql = "SELECT SUM(id) FROM events"
    expected = session.run_query(sql, mode="exact")
    node = psutil.Process(cluster.nodes[-1].pid)
    node.suspend()
    try:
        # The connection to the node fails only after 13 s.
        answer = session.run_query(sql, mode="exact", as_of=expected["watermark"], timeout_ms=10_000)
    finally:
        node.resume()
    assert answer["rows"] == expected["rows"]


@pytest.mark.parametrize("protocol", ["http", "postgres"])
def test_unread_results_stay_within_the_limit(cluster, session, analyst, protocol):
    """Together the results would take 2.2 GB, and more once encoded."""
    with ExitStack() as stack:
        for _ in range(120):
            if protocol == "http":
                connection = stack.enter_context(send_http_query(cluster, sql=LARGE_RESULT))
            else:
                connection = stack.enter_context(closing(psycopg.connect(cluster.gateways[0].postgres_url)))
                connection.pgconn.send_query(LARGE_RESULT.encode())
            assert select.select([connection], [], [], 120)[0]
        assert len(analyst.run_query(LARGE_RESULT)["rows"]) == 600
        time.sleep(MIN_STALL_S)
        assert len(session.run_query(LARGE_RESULT)["rows"]) == 600


def test_open_portals_count_against_the_limit_until_they_close(cluster):
    def fetch_first_row(portal_name):
        """Return the type of the message that ends the response."""
        bodies = {b"P": b"\0%s\0\0\0" % sql.encode(), b"B": portal_name + bytes(8), b"E": portal_name + b"\0\0\0\0\1"}
        for kind, body in (*bodies.items(), (b"S", b"")):
            stream.write(kind + (len(body) + 4).to_bytes(4) + body)
        stream.flush()
        kinds = []
        while kinds[-1:] != [b"Z"]:
            kinds.append(stream.read(1))
            stream.read(int.from_bytes(stream.read(4)) - 4)
        return kinds[-2]

    sql = f"SELECT {join_items('note AS n{index}', 100)} FROM notes LIMIT 100"  # 300 MB once encoded.
    with closing(psycopg.connect(cluster.gateways[0].postgres_url, autocommit=True)) as connection:
        client = socket.socket(fileno=os.dup(connection.fileno()))
        client.settimeout(120)
        with client, client.makefile("rwb") as stream:
            for _ in range(2):
                connection.execute("BEGIN")
                assert [fetch_first_row(name) for name in (b"a", b"b", b"c")] == [b"s", b"s", b"E"]
                connection.execute("ROLLBACK")
