"""One process of the open-loop query load."""

import asyncio
import gc
import ssl
import time
from collections.abc import Sequence
from typing import NamedTuple, cast

import msgspec
import pyarrow as pa
import uvloop

from draftmark.bench.target import Target, wait_for_start
from draftmark.client.http_messages import Endpoint, ResponseReader

_GC_THRESHOLD = 50_000
_MAX_IN_FLIGHT = 900
_RESPONSE_TIMEOUT_S = 10.0
_HEADERS = {"Accept": "application/vnd.apache.arrow.stream", "Content-Type": "application/json"}


class ScheduledQuery(NamedTuple):
    query_index: int
    offset_s: float
    sql: str
    keeps_answer: bool


class Outcome(NamedTuple):
    """`status` is the answer's status, or the kind of failure. Times count from the scheduled send time."""

    query_index: int
    status: str
    latency_s: float
    send_delay_s: float
    rows_scanned: int = 0
    answer: bytes | None = None
    watermark: str | None = None


def send_queries(target: Target, schedule: Sequence[ScheduledQuery], mode: str) -> list[Outcome]:
    # A full collection of the schedule and the outcomes would count as latency of the queries in flight.
    gc.freeze()
    gc.set_threshold(_GC_THRESHOLD)
    return uvloop.run(_send_schedule(target, schedule, mode))


class _Connection(asyncio.Protocol):
    """Sends one request at a time."""

    def __init__(self) -> None:
        self.reader = ResponseReader()
        self._response: asyncio.Future[bytes] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: BaseException | None) -> None:
        self.data_received(b"")

    def send_request(self, request: bytes) -> asyncio.Future[bytes]:
        self._response = asyncio.get_running_loop().create_future()
        self.transport.write(request)
        return self._response

    def data_received(self, data: bytes) -> None:
        if self._response is None or self._response.done():
            self.transport.abort()
            return
        try:
            if (body := self.reader.feed_bytes(data)) is not None:
                self._response.set_result(body)
        except ConnectionError as error:
            self._response.set_exception(error)


class _GatewayClient:
    def __init__(self, endpoint: Endpoint, ssl_context: ssl.SSLContext) -> None:
        self._endpoint = endpoint
        self._ssl_context = ssl_context if endpoint.has_tls else None
        self._idle_connections: list[_Connection] = []

    def close(self) -> None:
        for connection in self._idle_connections:
            connection.transport.abort()

    async def post_query(self, body: bytes) -> tuple[int, bytes]:
        """Return the status and the body of the response, or raise OSError."""
        endpoint, idle_connections = self._endpoint, self._idle_connections
        while idle_connections and idle_connections[-1].transport.is_closing():
            idle_connections.pop()
        if idle_connections:
            connection = idle_connections.pop()
        else:
            connect = asyncio.get_running_loop().create_connection
            _, connection = await connect(_Connection, endpoint.host, endpoint.port, ssl=self._ssl_context)
        try:
            content = await connection.send_request(
                endpoint.encode_head("POST", "/v1/query", _HEADERS, len(body)) + body
            )
        except BaseException:
            connection.transport.abort()
            raise
        if connection.reader.is_reusable:
            idle_connections.append(connection)
        else:
            connection.transport.abort()
        return connection.reader.status, content


async def _send_schedule(target: Target, schedule: Sequence[ScheduledQuery], mode: str) -> list[Outcome]:
    outcomes: list[Outcome] = []
    in_flight: set[asyncio.Task[None]] = set()

    async def send_query(query: ScheduledQuery, client: _GatewayClient) -> None:
        scheduled_s = start_s + query.offset_s
        send_delay_s = time.monotonic() - scheduled_s
        try:
            async with asyncio.timeout(_RESPONSE_TIMEOUT_S):
                http_status, body = await client.post_query(msgspec.json.encode({"sql": query.sql, "mode": mode}))
            failure = None if http_status == 200 else f"http_{http_status}"
        except OSError as error:
            failure = type(error).__name__
        latency_s = time.monotonic() - scheduled_s
        if failure:
            outcomes.append(Outcome(query.query_index, failure, latency_s, send_delay_s))
            return
        metadata = pa.ipc.read_schema(pa.py_buffer(body)).metadata
        status, rows_scanned = metadata[b"status"].decode(), int(metadata[b"rows_scanned"])
        answer = body if query.keeps_answer else None
        watermark = metadata[b"watermark"].decode()
        outcomes.append(Outcome(query.query_index, status, latency_s, send_delay_s, rows_scanned, answer, watermark))

    ssl_context = ssl.create_default_context(cafile=target.ca_file)
    clients = [_GatewayClient(Endpoint(url, target.token), ssl_context) for url in target.urls]
    start_s = wait_for_start()
    for position, query in enumerate(schedule):
        if (delay_s := start_s + query.offset_s - time.monotonic()) > 0:
            await asyncio.sleep(delay_s)
        if len(in_flight) >= _MAX_IN_FLIGHT:
            outcomes.append(Outcome(query.query_index, "not_sent", 0.0, 0.0))
            continue
        task = asyncio.create_task(send_query(query, clients[position % len(clients)]))
        in_flight.add(task)
        task.add_done_callback(in_flight.discard)
    await asyncio.gather(*in_flight)
    for client in clients:
        client.close()
    if len(outcomes) != len(schedule):
        raise RuntimeError(f"{len(schedule) - len(outcomes)} responses could not be decoded")
    return outcomes
