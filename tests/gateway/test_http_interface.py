"""The HTTP contract, on a real cluster."""

import gzip
import io
import json
import re
import socket
import uuid
from datetime import UTC, datetime

import httpx
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.gateway.session import ARROW_CONTENT_TYPE, Session, assert_error

WATERMARK_PATTERN = re.compile(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{6}Z")


@pytest.mark.parametrize("authorization", [None, "Bearer wrong", "Bearer draftmark:wrong", "Basic abc", "Bearer"])
def test_every_endpoint_requires_a_token(cluster, authorization):
    headers = {"Authorization": authorization} if authorization else {}
    with httpx.Client(base_url=cluster.gateways[0].http_url, headers=headers, trust_env=False) as client:
        for path in ("/metrics", "/v1/status", "/v1/tables", "/v1/tables/t", "/unknown"):
            assert_error(client.get(path), 401, "unauthenticated")
        for path in ("/v1/query", "/v1/tables/t/rows"):
            assert_error(client.post(path, json={"sql": "SELECT 1"}), 401, "unauthenticated")
        assert client.get("/ready").json() == {"ready": True}


@pytest.mark.parametrize(
    ("body", "message_part"),
    [
        (b"{", "invalid request body"),
        (b'{"sql": "\xff"}', "invalid request body"),
        (b"{}", "sql"),
        (b'{"sql": "SELECT 1", "mode": "fast"}', "mode"),
        (b'{"sql": "SELECT 1", "confidence": 0.9}', "confidence"),
        (b'{"sql": "SELECT 1", "timeout_ms": -1}', "timeout_ms"),
        (b'{"sql": "SELECT 1", "timeout": 1}', "timeout"),
        (b'{"sql": "SELECT 1", "min_watermark": "soon"}', "soon"),
        (b'{"sql": "SELECT 1", "as_of": "2020-01-01T00:00:00.000000Z"}', "exact"),
        (b'{"sql": "SELECT 1", "mode": "exact", "lagging_shards": {"shard-0": null}}', "as_of"),
    ],
)
def test_invalid_request_names_its_cause(session, body, message_part):
    assert_error(session.post("/v1/query", content=body), 400, "invalid_request", message_part)


def test_bad_statements_and_routes_are_client_errors(session):
    table = session.create_table("x BIGINT")
    assert_error(session.post_query("SELECT FROM WHERE"), 400, "syntax_error")
    assert_error(session.post_query("SELECT COUNT(*) FROM absent"), 404, "unknown_table", "absent")
    assert_error(session.post_query(f"SELECT SUM(y) FROM {table}"), 400, "unknown_column", "y")
    assert_error(session.post_query(f"CREATE TABLE {table} (x BIGINT)"), 409, "already_exists")
    assert_error(session.post_rows("absent", "x\n1\n"), 404, "unknown_table")
    assert_error(session.get("/v1/query"), 405, "invalid_request")
    assert_error(session.get("/v2"), 404, "invalid_request")


def test_oversized_bodies_are_refused(cluster, session):
    assert_error(session.post("/v1/query", content=iter([b" " * (1 << 20)] * 3)), 413, "limit_exceeded")
    table = session.create_table("x BIGINT")
    with socket.create_connection((session.base_url.host, session.base_url.port), timeout=30) as connection:
        head = f"POST /v1/tables/{table}/rows HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {cluster.token}\r\n"
        connection.sendall(f"{head}Content-Length: {1 << 40}\r\n\r\n".encode())
        assert connection.recv(12) == b"HTTP/1.1 413"


def test_all_batch_formats_are_stored(session):
    table = session.create_table("k TEXT, x BIGINT")
    parquet = io.BytesIO()
    pq.write_table(pa.table({"k": ["a"], "x": [1000]}), parquet)
    responses = [
        session.post_rows(table, "k,x\na,1\n,\n"),
        session.post_rows(table, gzip.compress(b"k,x\na,10\n"), Content_Encoding="gzip"),
        session.post_rows(table, '{"k": "a", "x": 100}\n', "application/x-ndjson"),
        session.post_rows(table, parquet.getvalue(), "application/vnd.apache.parquet"),
    ]
    assert [response.json()["row_count"] for response in responses] == [2, 1, 1, 1]
    for acknowledgement in (response.json() for response in responses):
        assert WATERMARK_PATTERN.fullmatch(acknowledgement["first_watermark"])
        assert acknowledgement["first_watermark"] <= acknowledgement["watermark"]
    answer = session.run_query(f"SELECT COUNT(*), COUNT(k) AS n, SUM(x) FROM {table}", mode="exact")
    assert answer["rows"] == [[5] * 3 + [4] * 3 + [1111] * 3]


def test_batch_with_a_bad_row_stores_nothing(session):
    table = session.create_table("x BIGINT")
    assert_error(session.post_rows(table, "x\n1\nabc\n"), 400, "invalid_row", "abc")
    assert session.run_query(f"SELECT COUNT(*) FROM {table}", mode="exact")["rows"] == [[0, 0, 0]]


def test_empty_batch_is_acknowledged(session):
    table = session.create_table("x BIGINT")
    acknowledgement = session.post_rows(table, "x\n").json()
    assert acknowledgement["row_count"] == 0
    session.run_query(f"SELECT COUNT(*) FROM {table}", min_watermark=acknowledgement["watermark"])


def test_idempotency_key_holds_across_gateways(session, other_session):
    table = session.create_table("x BIGINT")
    first = session.post_rows(table, "x\n1\n2\n", Idempotency_Key="k").json()
    assert other_session.post_rows(table, "x\n1\n2\n", Idempotency_Key="k").json() == first
    assert_error(other_session.post_rows(table, "x\n3\n", Idempotency_Key="k"), 409, "idempotency_conflict")
    assert session.run_query(f"SELECT SUM(x) FROM {table}", mode="exact")["rows"] == [[3, 3, 3]]


def test_json_and_arrow_answers_agree(session):
    table = session.create_table("t TIMESTAMP, k TEXT, x DOUBLE PRECISION", "time_column = 't', group_columns = 'k'")
    watermark = session.insert_columns(table, t=[datetime(2027, 1, 5, 6, 30)] * 2, k=['"é\n', None], x=[0.1, None])
    sql = f"SELECT date_trunc('hour', t) AS h, k, AVG(x) AS a FROM {table} GROUP BY 1, 2 ORDER BY k"
    answer = session.run_query(sql, min_watermark=watermark, confidence=0.99)
    assert answer["columns"] == ["h", "k", "a", "a_low", "a_high", "may_be_empty"]
    assert (answer["bound_indices"], answer["may_be_empty_index"]) == ([3, 4], 5)
    assert [row[1:] for row in answer["rows"]] == [['"é\n', 0.1, 0.1, 0.1, False], [*[None] * 4, False]]
    assert datetime.fromisoformat(answer["rows"][0][0]).replace(tzinfo=UTC) == datetime(2027, 1, 5, 6, tzinfo=UTC)
    assert (answer["status"], answer["lagging_shards"], answer["confidence"]) == ("complete", {}, 0.99)
    assert (answer["max_error_met"], answer["rows_scanned"]) == (True, 0)

    request = {"sql": sql, "timeout_ms": 60_000}
    response = session.post("/v1/query", json=request, headers={"Accept": ARROW_CONTENT_TYPE})
    assert response.headers["Content-Type"] == ARROW_CONTENT_TYPE
    result = pa.ipc.open_stream(response.content).read_all()
    metadata = {name.decode(): value.decode() for name, value in result.schema.metadata.items()}
    assert result.column_names == answer["columns"]
    assert result["a_high"].to_pylist() == [0.1, None]
    assert metadata["status"] == "complete" and metadata["watermark"] >= answer["watermark"] >= watermark
    assert [json.loads(metadata[name]) for name in ("confidence", "lagging_shards", "max_error_met")] == [
        0.95,
        {},
        True,
    ]


def test_exact_sum_keeps_every_digit(session):
    table = session.create_table("k TEXT, x BIGINT")
    session.insert_columns(table, k=["a", "a", "b", "b", "b"], x=[2**62 + 1, 2, *[2**63 - 1] * 3])
    answer = session.run_query(f"SELECT k, SUM(x) FROM {table} GROUP BY k ORDER BY k", mode="exact")
    assert answer["rows"] == [["a", *[2**62 + 3] * 3, False], ["b", *[3 * (2**63 - 1)] * 3, False]]


def test_as_of_reproduces_an_earlier_answer(session, other_session):
    table = session.create_table("x BIGINT")
    sql = f"SELECT SUM(x) FROM {table}"
    earlier = session.run_query(sql, min_watermark=session.insert_columns(table, x=[1, 2]))
    later_watermark = session.insert_columns(table, x=[100])
    assert other_session.run_query(sql, mode="exact")["watermark"] >= later_watermark
    answer = other_session.run_query(sql, mode="exact", as_of=earlier["watermark"], lagging_shards={})
    assert (answer["rows"], answer["watermark"]) == ([[3, 3, 3]], earlier["watermark"])
    ancient = session.run_query(sql, mode="exact", as_of="1970-01-01T00:00:00.000000Z")
    assert (ancient["rows"], ancient["status"]) == ([[None] * 3], "stale")


def test_as_of_honours_lagging_shards(session):
    table = session.create_table("k BIGINT", "group_columns = 'k'")
    sql = f"SELECT COUNT(*) FROM {table}"
    watermark = session.run_query(sql, min_watermark=session.insert_columns(table, k=range(300)))["watermark"]
    omitted_counts = []
    for shard_id in range(session.get("/v1/status").json()["shard_count"]):
        lagging_shards = {f"shard-{shard_id}": None}
        answer = session.run_query(sql, mode="exact", as_of=watermark, lagging_shards=lagging_shards)
        assert (answer["status"], answer["lagging_shards"]) == ("partial", lagging_shards)
        omitted_counts.append(300 - answer["rows"][0][0])
    assert sum(omitted_counts) == 300
    response = session.post_query(sql, mode="exact", as_of=watermark, lagging_shards={"shard-999": None})
    assert_error(response, 400, "invalid_request", "shard-999")


def test_unreachable_min_watermark_is_refused_retryably(session):
    response = session.post_query("SELECT 1", min_watermark="2999-01-01T00:00:00.000000Z", timeout_ms=50)
    assert response.json()["error"]["retryable"] and "Retry-After" in response.headers


def test_ddl_takes_effect_on_every_gateway_at_once(session, other_session):
    table = session.create_table("x BIGINT")
    assert other_session.run_query(f"SELECT COUNT(*), SUM(x) FROM {table}")["rows"] == [[0] * 3 + [None] * 3]
    other_session.insert_columns(table, x=[1])
    session.run_query(f"ALTER TABLE {table} ADD COLUMN y BIGINT")
    watermark = other_session.insert_columns(table, x=[2], y=[5])
    for mode in ("model", "exact"):
        answer = other_session.run_query(f"SELECT SUM(x), COUNT(y) FROM {table}", mode=mode, min_watermark=watermark)
        assert answer["rows"] == [[3] * 3 + [1] * 3]
    session.run_query(f"DROP TABLE {table}")
    assert_error(other_session.post_rows(table, "x\n1\n"), 404, "unknown_table")
    session.run_query(f"CREATE TABLE {table} (x BIGINT)")
    other_session.insert_columns(table, x=[7])
    assert session.run_query(f"SELECT SUM(x) FROM {table}", mode="exact")["rows"] == [[7, 7, 7]]


def test_roles_limit_statements_and_inserts(cluster, session):
    table, name = session.create_table("x BIGINT"), f"u_{uuid.uuid4().hex[:8]}"
    session.run_query(f"CREATE USER {name} PASSWORD 'first:password'")
    with Session(cluster.gateways[1].http_url, f"{name}:first:password") as user_session:
        user_session.run_query(f"SELECT COUNT(*) FROM {table}")
        assert_error(user_session.post_rows(table, "x\n1\n"), 403, "forbidden", "writer")
        for sql in (f"DROP TABLE {table}", f"OPTIMIZE TABLE {table}", f"ALTER USER {name} ROLE admin"):
            assert_error(user_session.post_query(sql), 403, "forbidden")
        session.run_query(f"ALTER USER {name} ROLE writer")
        user_session.insert_columns(table, x=[1])
        assert_error(user_session.post_query(f"DROP TABLE {table}"), 403, "forbidden", "admin")
        session.run_query(f"ALTER USER {name} PASSWORD 'second password'")
        assert_error(user_session.post_query("SELECT 1"), 401, "unauthenticated")


def test_preview_is_filtered_and_bounded(session):
    table = session.create_table("k TEXT, x BIGINT", "group_columns = 'k'")
    watermark = session.insert_columns(table, k=[f"k{x}" for x in range(100)], x=range(100))
    answer = session.run_query(f"SELECT * FROM {table} WHERE x >= 90 LIMIT 7", min_watermark=watermark)
    assert answer["columns"] == ["k", "x"] and len(answer["rows"]) == 7
    assert all(key == f"k{x}" and x >= 90 for key, x in answer["rows"])


def test_status_and_metrics_describe_tables(session):
    table = session.create_table("k TEXT, x BIGINT")
    session.insert_columns(table, k=["a", None, "b"], x=[1, 2, None])
    session.run_query(f"OPTIMIZE TABLE {table}")
    status = session.get("/v1/status").json()
    statistics = status["tables"][table]
    assert status["under_replicated_shard_count"] == 0
    assert (statistics["row_count"], statistics["raw_bytes"]) == (3, 36)
    assert 0 <= statistics["point_bytes"] <= statistics["model_bytes"]
    families = {family.name: family for family in text_string_to_metric_families(session.get("/metrics").text)}
    assert {sample.labels["table"]: sample.value for sample in families["draftmark_table_row_count"].samples}[
        table
    ] == 3
    assert families["draftmark_inserted_rows"].samples[0].value >= 3


def test_acknowledgement_lists_skipped_lines_and_columns(session):
    table = session.create_table("x BIGINT, y BIGINT")
    assert "skipped" not in session.post_rows(table, b"x,y\n1,2\n", "text/csv").json()
    labels, title = session.post_rows(table, b"Report\n,x,y\n7,1,2\n", "text/csv").json()["skipped"]
    assert "row labels" in labels and "'Report'" in title
