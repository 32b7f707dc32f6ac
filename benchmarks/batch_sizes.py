"""Ingest rate, CPU per row and peak memory through one gateway, by format and batch size.

python -m benchmarks.batch_sizes
python -m benchmarks.batch_sizes --format arrow --batch-rows 65536 --connections 900 --duration 40

Bodies are encoded beforehand and sent in a closed loop, each time with a new Idempotency-Key. A refused batch is
sent again after Retry-After. Each case has a new table, whose count is checked.
"""

import asyncio
import io
import itertools
import tempfile
import time
import uuid
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import aiohttp
import click
import psutil
import uvloop

from draftmark.bench.datasets import create_generator
from draftmark.bench.ingest import FORMATS
from draftmark.bench.report import summarize_latencies
from draftmark.bench.target import CpuMeter, Target
from draftmark.cli.bench_options import Report, output_report
from draftmark.cluster import read_cluster_file, start_cluster, stop_cluster

_DISTINCT_ROW_COUNT = 1_000_000
_MAX_BODY_COUNT = 200
_ROWS_IN_FLIGHT = 1_000_000
_MAX_DEFAULT_CONNECTION_COUNT = 256


async def send_batches(
    target: Target, bodies: Sequence[bytes], content_type: str, connection_count: int, duration_s: float
) -> tuple[Counter[int], list[float], Counter[str]]:
    """Return the count of each HTTP status, the acknowledgement latencies, and each role's peak anonymous memory."""
    statuses, latencies_s, peak_bytes = Counter[int](), [], Counter[str]()
    next_bodies, deadline_s = itertools.cycle(bodies), time.monotonic() + duration_s

    async def send_batch(session: aiohttp.ClientSession, body: bytes) -> None:
        headers, sent_s = {"Content-Type": content_type, "Idempotency-Key": uuid.uuid4().hex}, time.monotonic()
        url, may_be_stored = f"{target.urls[0]}/v1/tables/shipments/rows", False
        while may_be_stored or time.monotonic() < deadline_s:
            async with session.post(url, data=aiohttp.BytesPayload(body), headers=headers) as response:
                if response.status not in (200, 429, 503):
                    raise click.ClickException(await response.text())
                await response.read()
            statuses[response.status] += 1
            if response.status == 200:
                return latencies_s.append(time.monotonic() - sent_s)
            may_be_stored |= response.status == 503
            await asyncio.sleep(float(response.headers.get("Retry-After", 1)))

    async def run_connection(session: aiohttp.ClientSession) -> None:
        while time.monotonic() < deadline_s:
            await send_batch(session, next(next_bodies))

    async def sample_memory() -> None:
        cluster = read_cluster_file(target.directory)
        while time.monotonic() < deadline_s:
            await asyncio.sleep(0.25)
            for role, members in (("gateway", cluster.gateways), ("node", cluster.nodes)):
                for member in members:
                    memory = psutil.Process(member.pid).memory_info()
                    peak_bytes[role] = max(peak_bytes[role], memory.rss - memory.shared)

    connector, headers = aiohttp.TCPConnector(limit=0), {"Authorization": f"Bearer {target.token}"}
    async with aiohttp.ClientSession(connector=connector, headers=headers) as session:
        await asyncio.gather(sample_memory(), *(run_connection(session) for _ in range(connection_count)))
    return statuses, latencies_s, peak_bytes


def measure_case(
    target: Target, format_name: str, batch_row_count: int, connection_count: int, duration_s: float
) -> dict[str, object]:
    generator, (content_type, write_rows) = create_generator("freight", 11, 10**9), FORMATS[format_name]
    bodies = []
    for first_row in range(0, _DISTINCT_ROW_COUNT, batch_row_count)[:_MAX_BODY_COUNT]:
        write_rows(generator.generate_batch(first_row, batch_row_count), sink := io.BytesIO())
        bodies.append(sink.getvalue())
    with target.connect_client() as client:
        client.query(generator.create_table_sql)
        cpu_meter, start_s = CpuMeter(target), time.monotonic()
        statuses, latencies_s, peak_bytes = uvloop.run(
            send_batches(target, bodies, content_type, connection_count, duration_s)
        )
        elapsed_s, cpu_s = time.monotonic() - start_s, cpu_meter.measure_cpu_s()
        row_count = statuses[200] * batch_row_count
        stored_row_count = client.query("SELECT COUNT(*) FROM shipments", mode="exact").rows[0][0]
        if stored_row_count != row_count:
            raise click.ClickException(f"{stored_row_count} rows are stored, but {row_count} were acknowledged")
        client.query("DROP TABLE shipments")
    return {
        "format": format_name,
        "batch_rows": batch_row_count,
        "connections": connection_count,
        "rows_per_s": row_count / elapsed_s,
        "gateway_ns_per_row": 1e9 * cpu_s["gateway"] / row_count,
        "node_ns_per_row": 1e9 * cpu_s["node"] / row_count,
        "p50_ms": summarize_latencies(latencies_s)["p50_ms"],
        "status_429": statuses[429],
        "status_503": statuses[503],
        "gateway_peak_mib": peak_bytes["gateway"] >> 20,
        "node_peak_mib": peak_bytes["node"] >> 20,
    }


@click.command(context_settings={"show_default": True})
@click.option("--format", "format_names", type=click.Choice(list(FORMATS)), multiple=True, default=list(FORMATS))
@click.option("--batch-rows", "batch_row_counts", multiple=True, default=[100, 1000, 10_000, 100_000, 1_000_000])
@click.option("--connections", "connection_count", type=int, help="[default: 1M rows in flight, 4 to 256]")
@click.option("--duration", "duration_s", default=5.0, help="Seconds per case.")
@click.option("--nodes", "node_count", default=4)
@output_report
def main(
    format_names: Sequence[str],
    batch_row_counts: Sequence[int],
    connection_count: int | None,
    duration_s: float,
    node_count: int,
) -> Report:
    cases = []
    with tempfile.TemporaryDirectory() as directory:
        cluster = start_cluster(directory, node_count, 1, "embedded")
        target = Target((cluster.gateways[0].http_url,), cluster.token, directory=Path(directory))
        try:
            for batch_row_count, format_name in itertools.product(batch_row_counts, format_names):
                default_count = min(max(_ROWS_IN_FLIGHT // batch_row_count, 4), _MAX_DEFAULT_CONNECTION_COUNT)
                cases.append(
                    measure_case(target, format_name, batch_row_count, connection_count or default_count, duration_s)
                )
        finally:
            stop_cluster(directory)
    return {"ingest through one gateway": cases}


if __name__ == "__main__":
    main()
