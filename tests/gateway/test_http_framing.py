"""HTTP/1.x framing in the server and in the client, without a cluster."""

import asyncio
import re
from contextlib import asynccontextmanager

import pyarrow as pa
import pytest
import uvloop
from prometheus_client import CollectorRegistry

from draftmark.client.http_messages import Endpoint, ResponseReader
from draftmark.errors import DraftmarkError
from draftmark.gateway.api import QueryResult, StreamedResult, User
from draftmark.protocols.http import connection
from draftmark.protocols.http.server import HttpServer

BODY = b'{"sql": "SELECT 1"}'
ROWS = pa.table({"n": [1]})


class FakeGateway:
    def __init__(self):
        self.is_blocked, self.was_cancelled = asyncio.Event(), asyncio.Event()
        self.requests = []

    async def authenticate_token(self, token, client_host):
        return User("ada", "admin")

    def check_readiness(self, lists_nodes):
        return {"ready": True}

    async def execute_statement(self, request, user):
        async def generate_rows():
            yield ROWS
            if request.sql == "failing stream":
                raise RuntimeError("planted")

        self.requests.append(request)
        if request.sql == "blocked":
            self.is_blocked.set()
            try:
                await asyncio.Future()
            finally:
                self.was_cancelled.set()
        if request.sql.endswith("stream"):
            return StreamedResult(ROWS, "watermark", 0.95, more_rows=generate_rows())
        return QueryResult(ROWS, "watermark", 0.95)


@asynccontextmanager
async def open_connection():
    gateway = FakeGateway()
    server = HttpServer(gateway, CollectorRegistry())
    reader, writer = await asyncio.open_connection("127.0.0.1", await server.start("127.0.0.1", 0, None))
    async with asyncio.timeout(60):
        yield gateway, reader, writer
    writer.close()
    await server.close()


def encode_query(body=BODY, headers=b"Connection: close\r\n", version=b"1.1"):
    start = b"POST /v1/query HTTP/%b\r\nHost: x\r\nauthorization: Bearer x \r\n" % version
    return start + headers + b"Content-Length: %d\r\n\r\n" % len(body) + body


def exchange_bytes(*pieces):
    """Return the requests that ran, and all that the server sent before it closed the connection."""

    async def run():
        async with open_connection() as (gateway, reader, writer):
            for piece in pieces:
                writer.write(piece)
                for _ in range(3):
                    await asyncio.sleep(0)
            return gateway.requests, await reader.read()

    return uvloop.run(run())


def list_statuses(response):
    return list(map(int, re.findall(rb"HTTP/1.1 (\d+)", response)))


def test_requests_may_arrive_one_byte_at_a_time():
    data = encode_query(headers=b"") + encode_query()
    requests, response = exchange_bytes(*(data[index : index + 1] for index in range(len(data))))
    assert list_statuses(response) == [200, 200]
    assert [request.sql for request in requests] == ["SELECT 1"] * 2


def test_trailer_is_no_header_of_this_or_the_next_request():
    head = b"POST /v1/query HTTP/1.1\r\nAuthorization: Bearer x\r\nTransfer-Encoding: chunked\r\n\r\n"
    requests, _ = exchange_bytes(
        head + b"%x\r\n%b\r\n0\r\nIdempotency-Key: k\r\n\r\n" % (len(BODY), BODY) + encode_query()
    )
    assert [request.idempotency_key for request in requests] == [None, None]


@pytest.mark.parametrize("header", [b"Transfer-Encoding: chunked", b"Content-Length: 3", b"Content-Length: -1"])
def test_ambiguous_length_is_refused_after_the_earlier_responses(header):
    requests, response = exchange_bytes(encode_query(headers=b"") + encode_query(headers=header + b"\r\n"))
    assert (list_statuses(response), len(requests)) == ([200, 400], 1)


def test_head_has_no_body():
    _, response = exchange_bytes(b"HEAD /ready HTTP/1.1\r\n\r\nHEAD / HTTP/1.1\r\nConnection: close\r\n\r\n")
    *heads, rest = response.split(b"\r\n\r\n")
    assert ([head[:12] for head in heads], rest) == ([b"HTTP/1.1 200"] * 2, b"")


def test_stream_for_http_1_0_ends_with_the_connection():
    keep_alive = b"Connection: keep-alive\r\n"
    _, response = exchange_bytes(
        encode_query(BODY, keep_alive, b"1.0"), encode_query(b'{"sql": "stream"}', keep_alive, b"1.0")
    )
    assert re.findall(rb"Connection: (\S+)", response) == [b"keep-alive", b"close"]
    assert response.split(b"\r\n\r\n")[-1].startswith(b'{"columns":["n"],"rows":[[1],[1]],')


def test_failed_stream_has_no_last_chunk():
    _, response = exchange_bytes(encode_query(b'{"sql": "failing stream"}', b""))
    reader = ResponseReader()
    assert reader.feed_bytes(response) is None
    with pytest.raises(ConnectionError):
        reader.feed_bytes(b"")


def test_expectation_is_answered_before_the_body():
    async def run():
        async with open_connection() as (_, reader, writer):
            writer.write(encode_query(headers=b"Expect: 100-continue\r\nConnection: close\r\n").removesuffix(BODY))
            assert list_statuses(await reader.readuntil(b"\r\n\r\n")) == [100]
            writer.write(BODY)
            assert list_statuses(await reader.read()) == [200]

    uvloop.run(run())


def test_disconnection_cancels_the_query():
    async def run():
        async with open_connection() as (gateway, _, writer):
            writer.write(encode_query(b'{"sql": "blocked"}'))
            await gateway.is_blocked.wait()
            writer.close()
            await gateway.was_cancelled.wait()

    uvloop.run(run())


def test_idle_connection_is_closed(monkeypatch):
    monkeypatch.setattr(connection, "IDLE_TIMEOUT_S", 0.05)
    assert exchange_bytes() == ([], b"")


@pytest.mark.parametrize(
    ("response", "is_reusable"),
    [
        (b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nab", True),
        (b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n1\r\nb\r\n0\r\n\r\n", True),
        (b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\nab", False),
        (b"HTTP/1.0 200 OK\r\n\r\nab", False),
    ],
)
def test_client_reads_each_framing(response, is_reusable):
    reader = ResponseReader()
    bodies = (reader.feed_bytes(response[index : index + 1]) for index in range(len(response) + 1))
    assert (next(filter(None, bodies)), reader.status, reader.is_reusable) == (b"ab", 200, is_reusable)


def test_client_refuses_a_truncated_body():
    reader = ResponseReader()
    assert reader.feed_bytes(b"HTTP/1.1 200 OK\r\nCONTENT-LENGTH: 3\r\n\r\nab") is None
    with pytest.raises(ConnectionError, match="before the end"):
        reader.feed_bytes(b"")


def test_client_keeps_the_prefix_of_a_url_and_refuses_a_line_break_in_a_header():
    endpoint = Endpoint("https://[::1]:8443/a b/", "token")
    assert (endpoint.host, endpoint.port, endpoint.has_tls) == ("::1", 8443, True)
    assert endpoint.encode_head("GET", "/ready", {}, 0).startswith(b"GET /a%20b/ready HTTP/1.1\r\nHost: [::1]:8443\r\n")
    with pytest.raises(DraftmarkError, match="control character"):
        endpoint.encode_head("GET", "/ready", {"Idempotency-Key": "a\r\nb: c"}, 0)
