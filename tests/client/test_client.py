"""The Python client against a running cluster, with a proxy that loses responses."""

import socket
import subprocess
import sys
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import draftmark
from draftmark.client import connection


@pytest.fixture
def client(cluster):
    with draftmark.connect([gateway.http_url for gateway in cluster.gateways], token=cluster.token) as client:
        yield client


@contextmanager
def serve_lossy_proxy(target_url):
    """Forward each POST, then close the connection without a response."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            response = httpx.post(
                target_url + self.path, content=body, headers=dict(self.headers), timeout=60, trust_env=False
            )
            statuses.append(response.status_code)

    statuses = []
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}", statuses
        server.shutdown()


def test_query_sees_own_insert_of_a_dataframe(client):
    client.query(
        "CREATE TABLE client_frames (ts TIMESTAMP, lane TEXT, cost DOUBLE PRECISION) WITH (time_column = 'ts')"
    )
    times = pd.date_range("2027-01-05", periods=3, freq="h", tz="America/Chicago", name="ts")
    frame = pd.DataFrame({"lane": pd.Categorical(["A", "A", "B"]), "cost": [4, np.nan, 8]}, index=times)
    acknowledgement = client.insert("client_frames", frame)
    answer = client.query(
        "SELECT COUNT(*) AS n, AVG(cost) AS cost FROM client_frames WHERE ts >= '2027-01-05 06:00'", confidence=0.99
    )
    assert answer.to_pandas().to_dict("records") == [
        {"n": 3, "n_low": 3, "n_high": 3, "cost": 6, "cost_low": 6, "cost_high": 6}
    ]
    assert (answer.status, answer.confidence, acknowledgement.row_count) == ("complete", 0.99, 3)
    assert answer.watermark >= acknowledgement.watermark
    earlier = client.query("SELECT COUNT(*) FROM client_frames", mode="exact", as_of=acknowledgement.watermark)
    assert (earlier.rows, earlier.watermark) == ([(3, 3, 3)], acknowledgement.watermark)


def test_insert_is_stored_once_when_the_acknowledgement_is_lost(cluster, client):
    client.query("CREATE TABLE client_retries (x BIGINT)")
    with serve_lossy_proxy(cluster.gateways[0].http_url) as (proxy_url, statuses), socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        urls = [f"http://127.0.0.1:{closed_port.getsockname()[1]}", proxy_url, cluster.gateways[1].http_url]
        with draftmark.connect(urls, token=cluster.token) as retrying_client:
            retrying_client.insert("client_retries", pa.table({"x": [1, 2, 900]}))
            assert statuses == [200]
            assert retrying_client.query("SELECT SUM(x) FROM client_retries").rows == [(903, 903, 903)]


def test_ddl_is_not_repeated_when_its_response_is_lost(cluster):
    with (
        serve_lossy_proxy(cluster.gateways[0].http_url) as (proxy_url, statuses),
        draftmark.connect(proxy_url, token=cluster.token) as client,
        pytest.raises(draftmark.DraftmarkError, match="may have been executed"),
    ):
        client.query("/* setup */ CREATE TABLE client_ddl (x BIGINT)")
    assert statuses == [200]


def test_large_insert_is_split_and_validated_whole(client, monkeypatch):
    monkeypatch.setattr(connection, "MAX_REQUEST_BYTES", 8_000)
    client.query("CREATE TABLE client_splits (x DOUBLE PRECISION)")
    with pytest.raises(draftmark.DraftmarkError, match='row 10000, column "x"'):
        client.insert("client_splits", pa.table({"x": [1.0] * 9_999 + [np.inf]}))
    for _ in range(2):
        assert client.insert("client_splits", pa.table({"x": [1.0] * 10_000}), "one key").row_count == 10_000
    assert client.query("SELECT COUNT(*) FROM client_splits", mode="exact").rows[0][0] == 10_000


def test_refusals_are_raised_with_their_codes(cluster, client):
    with pytest.raises(draftmark.DraftmarkError) as error:
        client.insert("client/absent", {"x": [1]})
    assert (error.value.code, error.value.retryable) == ("unknown_table", False)
    with (
        draftmark.connect(cluster.gateways[0].http_url, token="wrong") as stranger,
        pytest.raises(draftmark.DraftmarkError) as error,
    ):
        stranger.get_status()
    assert error.value.code == "unauthenticated"


def test_client_imports_no_server_library():
    script = (
        "import sys, draftmark; draftmark.connect; print({'numba', 'duckdb', 'sqlglot', 'aiohttp'} & set(sys.modules))"
    )
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "set()\n"
