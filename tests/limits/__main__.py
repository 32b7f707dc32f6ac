"""Measures how much each oversized or abandoned request delays another user's cheap queries on a running cluster.

`python -m tests.limits --help`. With TLS, set SSL_CERT_FILE to the cluster's `ca.pem`.
"""

import http.client
import json
import multiprocessing
import queue
import socket
import ssl
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from urllib.parse import urlsplit

import click
import numpy as np
import psycopg

from tests.gateway.session import Session
from tests.limits.test_query_isolation import (
    LARGE_RESULT,
    OVERSIZED_QUERIES,
    SLOW_MODEL_QUERY,
    SLOW_SCAN,
    create_tables,
)

_PROBE_INTERVAL_S = 0.025
_PROBE_CONNECTION_COUNT = 16
_MIN_CASE_DURATION_S = 4.0


class Client:
    def __init__(self, url, postgres_port, token):
        self._url, self._postgres_port, self._token = urlsplit(url), postgres_port, token
        self._ssl_context = ssl.create_default_context() if self._url.scheme == "https" else None

    def connect_http(self):
        connection = socket.create_connection((self._url.hostname, self._url.port), 120)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self._ssl_context is None:
            return connection
        return self._ssl_context.wrap_socket(connection, server_hostname=self._url.hostname)

    def connect_postgres(self):
        return psycopg.connect(
            host=self._url.hostname, port=self._postgres_port, user="draftmark", password=self._token
        )

    def encode_request(self, body):
        head = f"POST /v1/query HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {self._token}\r\n"
        return f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode()

    def post_query(self, connection, **fields):
        connection.sendall(self.encode_request(json.dumps(fields)))
        response = http.client.HTTPResponse(connection)
        response.begin()
        response.read()
        return response.status


def probe_latency(url, pipe):
    """Send queries at a fixed rate, and time each from when it was due."""
    client, connections = Client(url, 0, "analyst:analyst-password"), queue.LifoQueue()

    def time_query(due_time):
        connection, sql = connections.get(), f"SELECT SUM(x) FROM events WHERE k = 7 AND x > {due_time % 50}"
        status = client.post_query(connection, sql=sql, mode="model")
        connections.put(connection)
        return 1000 * (time.monotonic() - due_time), status

    for _ in range(_PROBE_CONNECTION_COUNT):
        connections.put(client.connect_http())
        time_query(time.monotonic())
    pipe.send(None)
    futures, due_time = [], time.monotonic()
    with ThreadPoolExecutor(_PROBE_CONNECTION_COUNT) as executor:
        while not pipe.poll():
            time.sleep(max(due_time - time.monotonic(), 0))
            futures.append(executor.submit(time_query, due_time))
            due_time += _PROBE_INTERVAL_S
    pipe.send([future.result() for future in futures])


def send_queries(statements, mode, client, **fields):
    def send_query(sql):
        with client.connect_http() as connection:
            return client.post_query(connection, sql=sql, mode=mode, **fields)

    with ThreadPoolExecutor(len(statements)) as executor:
        return list(executor.map(send_query, statements))


def leave_http_results_unread(client):
    with ExitStack() as stack:
        for _ in range(120):
            connection = stack.enter_context(client.connect_http())
            connection.sendall(client.encode_request(json.dumps({"sql": LARGE_RESULT})))
            yield int(connection.recv(12)[-3:])


def leave_postgres_results_unread(client):
    with ExitStack() as stack:
        for _ in range(120):
            connection = stack.enter_context(closing(client.connect_postgres()))
            connection.pgconn.send_query(LARGE_RESULT.encode())
            connection.pgconn.flush()
            time.sleep(0.05)
            yield "sent"


def send_large_bodies(client):
    request = client.encode_request('{"sql": "SELECT 1"'.ljust((2 << 20) - 1) + "}")
    with ExitStack() as stack:
        connections = [stack.enter_context(client.connect_http()) for _ in range(1200)]
        for part in (request[:-1], request[-1:]):
            for connection in connections:
                connection.sendall(part)
        return [int(connection.recv(12)[-3:]) for connection in connections]


CASES = {
    "idle": lambda _: time.sleep(_MIN_CASE_DURATION_S) or [],
    **{name: partial(send_queries, [sql], "exact") for name, sql in OVERSIZED_QUERIES.items()},
    "long list": partial(send_queries, [f"SELECT COUNT(*) FROM events WHERE id IN {tuple(range(49_000))}"], "exact"),
    "all oversized": partial(send_queries, 2 * list(OVERSIZED_QUERIES.values()), "exact"),
    "slow model queries": partial(send_queries, 3 * [SLOW_MODEL_QUERY], "model"),
    "slow scans": partial(send_queries, 16 * [SLOW_SCAN], "exact", timeout_ms=2000),
    "large results": partial(send_queries, [LARGE_RESULT], "exact"),
    "unread HTTP results": leave_http_results_unread,
    "unread PostgreSQL results": leave_postgres_results_unread,
    "large bodies": send_large_bodies,
}


@click.command()
@click.argument("url")
@click.argument("postgres_port", type=int)
@click.option("--token-file", type=click.File(), required=True)
@click.option("--case", "names", type=click.Choice(list(CASES)), multiple=True, help="Default: all.")
def main(url, postgres_port, token_file, names):
    """Create the tables if they are absent. Repeat each case for at least 4 s, beside 40 cheap queries a second."""
    token = token_file.read().strip()
    with Session(url, token, verify=ssl.create_default_context()) as session:
        if session.get("/v1/tables/notes").status_code == 404:
            create_tables(session)
    client, context = Client(url, postgres_port, token), multiprocessing.get_context("fork")
    for name in names or CASES:
        pipe, probe_pipe = context.Pipe()
        context.Process(target=probe_latency, args=(url, probe_pipe), daemon=True).start()
        pipe.recv()
        start_time, statuses, run_count = time.monotonic(), Counter(), 0
        while (duration_s := time.monotonic() - start_time) < _MIN_CASE_DURATION_S:
            statuses.update(CASES[name](client))
            run_count += 1
        pipe.send(None)
        latencies_ms, probe_statuses = zip(*pipe.recv(), strict=True)
        percentiles = " / ".join(f"{value:.1f}" for value in np.percentile(latencies_ms, [50, 90, 99, 100]))
        click.echo(
            f"{name}: {duration_s / run_count:.2f} s {dict(statuses)}; "
            f"cheap p50 / p90 / p99 / max {percentiles} ms {dict(Counter(probe_statuses))}"
        )


main()
