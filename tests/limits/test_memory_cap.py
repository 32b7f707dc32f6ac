"""Input past each stated limit, at its real value, against a gateway process whose memory is capped.

`pytest -s` prints the gateway's CPU time and peak resident memory for each test.
"""

import gzip
import http.client
import io
import json
import resource
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import psutil
import psycopg
import pyarrow as pa
import pyarrow.parquet
import pytest
import zstandard

from draftmark.cluster import start_cluster, stop_cluster
from tests.gateway.session import ARROW_CONTENT_TYPE, Session, assert_error

MIB = 1 << 20
MEMORY_CAP_BYTES = 2048 * MIB
GROUP_LIMIT = 1_000_000
PARQUET_CONTENT_TYPE = "application/vnd.apache.parquet"


def join_items(template, count, separator=", "):
    return separator.join(template.format(index=index, next_index=index + 1) for index in range(count))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("capped")
    cluster = start_cluster(directory, node_count=1, gateway_count=1)
    try:
        resource.prlimit(cluster.gateways[0].pid, resource.RLIMIT_DATA, (MEMORY_CAP_BYTES, MEMORY_CAP_BYTES))
        with Session(cluster.gateways[0].http_url, cluster.token) as session:
            session.run_query("CREATE TABLE events (t TIMESTAMP, id BIGINT, note TEXT) WITH (time_column = 't')")
            session.run_query("CREATE TABLE narrow (c0 BIGINT, note TEXT)")
            session.run_query(f"CREATE TABLE wide ({join_items('c{index} BIGINT', 256)})")
            ids = np.arange(GROUP_LIMIT + 1)
            watermark = session.insert_columns("events", t=np.datetime64("2027-01-05", "us") + ids * 10**6, id=ids)
            session.run_query("SELECT COUNT(*) FROM events", min_watermark=watermark)
        yield cluster
    finally:
        stop_cluster(directory)


@pytest.fixture(autouse=True)
def session(cluster, request):
    """After each test, the same gateway process answers, and has stored no row of a refused batch."""
    gateway = psutil.Process(cluster.gateways[0].pid)
    Path(f"/proc/{gateway.pid}/clear_refs").write_text("5")  # Resets VmHWM.
    start_cpu_s = sum(gateway.cpu_times()[:2])
    with Session(cluster.gateways[0].http_url, cluster.token) as session:
        yield session
    cpu_s = sum(gateway.cpu_times()[:2]) - start_cpu_s
    peak_kib = Path(f"/proc/{gateway.pid}/status").read_text().split("VmHWM:")[1].split()[0]
    print(f"\n{request.node.name}: {cpu_s:.2f} CPU s, {int(peak_kib) >> 10} MiB")
    with Session(cluster.gateways[0].http_url, cluster.token) as session:
        for table, row_count in (("events", GROUP_LIMIT + 1), ("narrow", 0), ("wide", 0)):
            assert session.run_query(f"SELECT COUNT(*) FROM {table}", mode="model")["rows"] == [[row_count] * 3]


@pytest.fixture
def exit_stack():
    """For tests that hold thousands of sockets."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with ExitStack() as stack:
        yield stack


COUNT_WHERE = "SELECT COUNT(*) FROM events WHERE "
STATEMENTS = {
    "characters": COUNT_WHERE + "note = '" + "x" * 1_000_000 + "'",
    "tokens": COUNT_WHERE + f"id IN ({join_items('{index}', 50_001)})",
    "operators": COUNT_WHERE + join_items("id = {index}", 5001, " OR "),
    "49 parentheses": COUNT_WHERE + "(" * 49 + "id = 1" + ")" * 49,
    "unclosed parentheses": COUNT_WHERE + "(" * 900_000,
    "nested CASE": COUNT_WHERE + "CASE WHEN id = 1 THEN " * 49 + "1" + " END" * 49 + " = 1",
    "expression depth": COUNT_WHERE + "id" + " + 1" * 4000 + " = 1",
    "repeated NOT": COUNT_WHERE + "NOT " * 9000 + "id = 1",
    "subqueries": "SELECT COUNT(*) FROM " + "(SELECT id FROM " * 33 + "events" + ") q" * 33,
    "nodes after inlining": "WITH q0 AS (SELECT id FROM events), "
    + join_items("q{next_index} AS (SELECT id + id AS id FROM q{index})", 30)
    + " SELECT SUM(id) FROM q30",
    "columns": f"CREATE TABLE refused ({join_items('c{index} BIGINT', 257)})",
    "added column": "ALTER TABLE wide ADD COLUMN c256 BIGINT",
    "name length": f"CREATE TABLE {'x' * 64} (c0 BIGINT)",
    "outputs": f"SELECT {join_items('COUNT(*) AS n{index}', 513)} FROM events",
    "aggregates": f"SELECT {join_items('SUM(c{index})', 256)}, COUNT(c0) FROM wide",
    "group keys": f"SELECT COUNT(*) FROM wide GROUP BY {join_items('c{index}', 17)}",
    "text patterns": COUNT_WHERE + join_items("note LIKE '%{index}%x'", 257, " OR "),
    "preview rows": "SELECT count(*) FROM (SELECT * FROM events LIMIT 100001) preview",
}


@pytest.mark.parametrize("name", STATEMENTS)
def test_statement_past_a_limit_is_refused(session, name):
    assert_error(session.post_query(STATEMENTS[name]), 413, "limit_exceeded")


@pytest.mark.parametrize(
    ("key", "mode"),
    [("id", "exact"), ("date_trunc('second', t)", "model")],
)
def test_result_past_the_group_limit_is_refused(session, key, mode):
    response = session.post_query(f"SELECT {key}, COUNT(*) FROM events GROUP BY 1", mode=mode, timeout_ms=120_000)
    assert_error(response, 413, "limit_exceeded", "000")


def test_model_query_with_too_many_buckets_is_refused(session):
    response = session.post_query("SELECT date_trunc('millisecond', t), COUNT(*) FROM events GROUP BY 1", mode="model")
    assert_error(response, 400, "needs_exact", "buckets")


@pytest.mark.parametrize(
    ("key", "output", "mode"),
    [
        ("id", "COUNT(*) + {index}", "exact"),
        ("date_trunc('second', t)", "COUNT(*) FILTER (WHERE id > {index})", "model"),
    ],
)
def test_result_with_too_many_cells_is_refused(session, key, output, mode):
    """The groups and the outputs are each within their limit, and the result would take over 4 GB."""
    sql = f"SELECT {key}, {join_items(output + ' AS n{index}', 200)} FROM events WHERE t < '2027-01-15' GROUP BY 1"
    assert_error(session.post_query(sql, mode=mode, timeout_ms=120_000), 413, "limit_exceeded")


def test_result_at_the_group_limit_is_returned(session):
    fields = {"sql": "SELECT id, COUNT(*) FROM events WHERE id > 0 GROUP BY 1", "mode": "exact"}
    response = session.post("/v1/query", json=fields, headers={"Accept": ARROW_CONTENT_TYPE})
    assert pa.ipc.open_stream(response.content).read_all().num_rows == GROUP_LIMIT


@pytest.mark.parametrize(("path", "limit_mib"), [("/v1/query", 2), ("/v1/tables/narrow/rows", 512)])
def test_body_past_the_limit_is_refused(cluster, session, path, limit_mib):
    """A declared length is refused before any of the body is sent."""
    with closing(http.client.HTTPConnection(urlsplit(cluster.gateways[0].http_url).netloc, timeout=60)) as connection:
        headers = {"Authorization": f"Bearer {cluster.token}", "Content-Length": str(limit_mib * MIB + 1)}
        connection.request("POST", path, headers=headers)
        assert json.load(connection.getresponse())["error"]["code"] == "limit_exceeded"
    response = session.post(path, content=iter([b" " * MIB] * (limit_mib + 1)), headers={"Content-Type": "text/csv"})
    assert_error(response, 413, "limit_exceeded", str(limit_mib * MIB))


def compress_rows(encoding, size_mib):
    """Both formats allow concatenated members."""
    compress = {"gzip": gzip.compress, "zstd": zstandard.compress}[encoding]
    return compress(b"c0\n") + compress(b"1\n" * (MIB // 2)) * size_mib


def encode_arrow(batch, batch_count=1):
    sink = io.BytesIO()
    with pa.ipc.new_stream(sink, batch.schema, options=pa.ipc.IpcWriteOptions(compression="zstd")) as writer:
        for _ in range(batch_count):
            writer.write(batch)
    return sink.getvalue()


def encode_parquet(batch, batch_count=1):
    sink = io.BytesIO()
    with pyarrow.parquet.ParquetWriter(sink, batch.schema, compression="zstd", store_schema=False) as writer:
        for _ in range(batch_count):
            writer.write(batch)
    return sink.getvalue()


def create_zeros(column_count):
    return pa.record_batch({f"c{index}": np.zeros(1_000_000, np.int8) for index in range(column_count)})


def create_long_texts():
    return pa.record_batch({"note": [letter * 65_535 for letter in "ab" * 64]})


# Each is small as sent, and over 512 MiB or 10,000,000 rows once decoded.
EXPANDING_BODIES = {
    "gzip": ("narrow", "text/csv", "gzip", lambda: compress_rows("gzip", 4096)),
    "zstd": ("narrow", "text/csv", "zstd", lambda: compress_rows("zstd", 65_536)),
    "CSV rows": ("narrow", "text/csv", "zstd", lambda: compress_rows("zstd", 20)),
    "CSV with absent columns": ("wide", "text/csv", "zstd", lambda: compress_rows("zstd", 18)),
    "NDJSON with absent columns": ("wide", "application/x-ndjson", "identity", lambda: b'{"c0":1}\n' * 2_000_000),
    "Arrow buffers": ("narrow", ARROW_CONTENT_TYPE, "identity", lambda: encode_arrow(create_long_texts(), 70)),
    "Arrow rows": ("narrow", ARROW_CONTENT_TYPE, "identity", lambda: encode_arrow(create_zeros(1), 11)),
    "Arrow with absent columns": ("wide", ARROW_CONTENT_TYPE, "identity", lambda: encode_arrow(create_zeros(1), 9)),
    "Arrow with narrow integers": ("wide", ARROW_CONTENT_TYPE, "identity", lambda: encode_arrow(create_zeros(256))),
    "Parquet rows": ("narrow", PARQUET_CONTENT_TYPE, "identity", lambda: encode_parquet(create_zeros(1), 11)),
    "Parquet with absent columns": ("wide", PARQUET_CONTENT_TYPE, "identity", lambda: encode_parquet(create_zeros(1))),
}


@pytest.mark.parametrize("name", EXPANDING_BODIES)
def test_body_that_expands_past_the_limit_is_refused(session, name):
    table, content_type, encoding, create_body = EXPANDING_BODIES[name]
    response = session.post_rows(table, create_body(), content_type, content_encoding=encoding)
    assert_error(response, 413, "limit_exceeded", "split it")


def test_concurrent_expanding_bodies_are_refused(session):
    body = compress_rows("zstd", 1024)
    with ThreadPoolExecutor(8) as executor:
        responses = executor.map(lambda _: session.post_rows("narrow", body, content_encoding="zstd"), range(8))
    assert {response.json()["error"]["code"] for response in responses} <= {"limit_exceeded", "overloaded"}


MALFORMED_BODIES = {
    "long text": ("text/csv", b"note\n" + b"x" * 65_536),
    "long line": ("text/csv", b"note\n" + b"x" * (17 * MIB)),
    "many fields": ("text/csv", b"c0" + b",x" * (2 * MIB) + b"\n1\n"),
    "nested JSON": ("application/x-ndjson", b'{"c0":' + b"[" * MIB + b"]" * MIB + b"}\n"),
}


@pytest.mark.parametrize("name", MALFORMED_BODIES)
def test_oversized_row_is_refused(session, name):
    content_type, body = MALFORMED_BODIES[name]
    response = session.post_rows("narrow", body, content_type)
    assert response.status_code in (400, 413) and 0 < len(response.json()["error"]["message"]) < 1000


def test_nested_request_body_is_refused(session):
    response = session.post("/v1/query", content=b'{"sql": "SELECT 1", "lagging_shards": ' + b"[" * MIB)
    assert_error(response, 400, "invalid_request")


def open_connections(stack, url, connection_count):
    address = (urlsplit(url).hostname, urlsplit(url).port)
    return [stack.enter_context(socket.create_connection(address, 60)) for _ in range(connection_count)]


def test_http_connection_past_the_limit_is_refused(cluster, session, exit_stack):
    session.run_query("CREATE USER http_pool PASSWORD 'secret'")
    connections = open_connections(exit_stack, cluster.gateways[0].http_url, 8191)
    for connection, token in zip(connections, ["http_pool:secret"] * 7168 + [cluster.token] * 1023, strict=True):
        connection.sendall(f"GET /absent HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
    assert {connection.recv(12) for connection in connections} == {b"HTTP/1.1 404"}
    with Session(cluster.gateways[0].http_url, cluster.token) as refused_session:
        assert_error(refused_session.post_query("SELECT 1"), 429, "overloaded", "8192")
    assert session.run_query("SELECT COUNT(*) FROM narrow")["rows"] == [[0, 0, 0]]


def test_postgres_connection_past_the_limit_is_refused(cluster, session, exit_stack):
    url = cluster.gateways[0].postgres_url
    connection = exit_stack.enter_context(psycopg.connect(url, autocommit=True))
    session.run_query("CREATE USER postgres_pool PASSWORD 'secret'")
    credentials = [{"user": "postgres_pool", "password": "secret"}] * 3584 + [{}] * 511
    with ThreadPoolExecutor(4) as executor:
        for pooled_connection in executor.map(lambda options: psycopg.connect(url, **options), credentials):
            exit_stack.callback(pooled_connection.close)
    with pytest.raises(psycopg.OperationalError, match="limit of 4096"):
        psycopg.connect(url)
    assert connection.execute("SELECT COUNT(*) FROM narrow").fetchone()[0] == 0


POSTGRES_MESSAGES = {
    "bytes": ("SELECT 1 --" + "x" * (2 * MIB), "2097152 bytes"),
    "statements": ("SELECT 1;" * 1001, "1,?000"),
    "catalog query": ("SELECT '" + "x" * 100_000 + "' FROM pg_class", "100,?000"),
    "nesting": (STATEMENTS["49 parentheses"], "48"),
}


@pytest.mark.parametrize("name", POSTGRES_MESSAGES)
def test_postgres_message_past_a_limit_is_refused(cluster, name):
    sql, expected_limit = POSTGRES_MESSAGES[name]
    with (
        closing(psycopg.connect(cluster.gateways[0].postgres_url, autocommit=True)) as connection,
        pytest.raises(psycopg.OperationalError, match=expected_limit),
    ):
        connection.execute(sql)


def test_unfinished_query_bodies_stay_within_the_cap(cluster, session, exit_stack):
    """Each is within the limit on one body, and together they exceed the cap."""
    head = f"POST /v1/query HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {cluster.token}\r\n"
    request = f"{head}Content-Length: {2 * MIB}\r\n\r\n".encode() + b'{"sql": "SELECT 1"'.ljust(2 * MIB - 1)
    connections = open_connections(exit_stack, cluster.gateways[0].http_url, 1200)
    for connection in connections:
        connection.sendall(request)
    for connection in connections:
        connection.sendall(b"}")
    assert {connection.recv(12)[-3:] for connection in connections} <= {b"200", b"429"}
