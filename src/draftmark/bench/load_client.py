"""One process of the open-loop query load."""

import asyncio
import gc
import ssl
import time
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import pyarrow as pa
import uvloop

from draftmark.bench.load_connections import GatewayConnections
from draftmark.bench.target import Target, wait_for_start

_GC_THRESHOLD = 50_000
_MAX_IN_FLIGHT = 900
_RESPONSE_TIMEOUT_S = 10.0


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


async def _send_schedule(target: Target, schedule: Sequence[ScheduledQuery], mode: str) -> list[Outcome]:
    outcomes: list[Outcome] = []
    in_flight: set[asyncio.Task[None]] = set()

    async def send_query(query: ScheduledQuery, client: GatewayConnections) -> None:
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
    clients = [GatewayConnections(url, target.token, ssl_context) for url in target.urls]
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
