"""`draftmark demo`: a temporary cluster, estimates beside exact answers, and the loss of a node."""

import os
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import click
import pyarrow as pa
from rich import box
from rich.console import Console
from rich.progress import track
from rich.table import Table

from draftmark.bench.freight import FreightGenerator
from draftmark.client import Answer, Client, connect
from draftmark.cluster import ClusterFile, start_cluster, stop_cluster

_NODE_COUNT = 3
_BATCH_ROW_COUNT = 100_000
_TOP_LANES_SQL = """SELECT lane, COUNT(*) AS shipments, AVG(cost_usd) AS mean_cost
FROM shipments WHERE weight_kg BETWEEN 100 AND 900
GROUP BY lane"""
_TOP_LANE_COUNT = 5
_SERVICE_SQL = """SELECT service, SUM(cost_usd) AS revenue
FROM shipments WHERE piece_count >= 2
GROUP BY service"""


@click.command()
@click.option("--rows", "row_count", type=click.IntRange(10_000), default=3_000_000, show_default=True)
def demo(row_count: int) -> None:
    """Start a temporary cluster, stream rows, compare estimates with exact answers, and kill a node."""
    console = Console(highlight=False)
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))  # Runs the cleanup below.
    with tempfile.TemporaryDirectory(prefix="draftmark-demo-") as directory:
        try:
            console.print(f"[bold]1. Starting {_NODE_COUNT} nodes and a gateway")
            with console.status("The first run compiles the numeric kernels"):
                cluster = start_cluster(Path(directory), _NODE_COUNT, 1)
            with connect(cluster.gateways[0].http_url, cluster.token) as client:
                _run_steps(console, cluster, client, row_count)
        finally:
            if any(Path(directory).iterdir()):
                stop_cluster(Path(directory))
    console.print("\nThe cluster is stopped and its files are deleted. For your own data:")
    console.print("  draftmark cluster up --directory ./cluster --nodes 3")
    console.print("  draftmark load --directory ./cluster --create shipments shipments.csv")


def _run_steps(console: Console, cluster: ClusterFile, client: Client, row_count: int) -> None:
    generator = FreightGenerator(1, row_count, lane_count=200, carrier_count=30)
    first_row_count = row_count * 9 // 10
    client.query(generator.create_table_sql)

    console.print(f"\n[bold]2. Streaming {first_row_count:,} synthetic shipments to three replicas")
    _stream_rows(console, client, generator, 0, first_row_count)
    with console.status("Training the models"):
        client.query("OPTIMIZE TABLE shipments")
    statistics = client.get_status()["tables"]["shipments"]
    console.print(
        f"{statistics['raw_bytes'] / 1e6:,.0f} MB of rows are modelled in {statistics['model_bytes'] / 1e6:,.1f} MB."
    )

    console.print("\n[bold]3. Answering from the models, and checking against a scan of the rows")
    _compare_answers(console, client, _TOP_LANES_SQL, f"ORDER BY shipments DESC LIMIT {_TOP_LANE_COUNT}")

    node = cluster.nodes[0]
    console.print(
        f"\n[bold]4. Killing {node.node_id} with SIGKILL, then streaming {row_count - first_row_count:,} more"
    )
    os.kill(node.pid, signal.SIGKILL)
    _stream_rows(console, client, generator, first_row_count, row_count)
    stored_count = client.query("SELECT COUNT(*) FROM shipments", mode="exact").rows[0][0]
    if stored_count != row_count:
        raise click.ClickException(f"{row_count:,} rows were acknowledged, but {stored_count:,} are stored")
    console.print(f"All {stored_count:,} acknowledged rows are stored, each once.\n")
    _compare_answers(console, client, _SERVICE_SQL, "ORDER BY revenue DESC")


def _stream_rows(console: Console, client: Client, generator: FreightGenerator, first_row: int, end_row: int) -> None:
    def generate_batches() -> Iterator[pa.Table]:
        starts = range(first_row, end_row, _BATCH_ROW_COUNT)
        for start in track(starts, "Streaming", console=console, transient=True, disable=not console.is_terminal):
            yield generator.generate_batch(start, min(_BATCH_ROW_COUNT, end_row - start))

    started_s = time.perf_counter()
    client.insert_batches("shipments", generate_batches(), idempotency_key=f"demo-{first_row}")
    console.print(f"Acknowledged in {time.perf_counter() - started_s:.1f} s.")


def _time_query(client: Client, sql: str, **options: Any) -> tuple[Answer, float]:
    """Return the answer and its latency in milliseconds. A first, untimed query waits for the inserted rows."""
    client.query("SELECT COUNT(*) FROM shipments", mode="model")
    started_s = time.perf_counter()
    answer = client.query(sql, **options)
    return answer, 1000 * (time.perf_counter() - started_s)


def _compare_answers(console: Console, client: Client, sql: str, order_clause: str) -> None:
    estimate, model_ms = _time_query(client, f"{sql} {order_clause}", mode="model")
    exact, exact_ms = _time_query(client, sql, mode="exact", as_of=estimate.watermark)
    key = estimate.columns[0]
    exact_rows = {row[key]: row for row in exact.to_arrow().to_pylist()}
    table = Table(key, "aggregate", box=box.SIMPLE_HEAD, pad_edge=False, collapse_padding=True)
    for heading in ("estimate", f"{estimate.confidence:.0%} interval", "exact", "error", "inside"):
        table.add_column(heading, justify="right")
    for name in (name for name in estimate.columns if f"{name}_low" in estimate.columns):
        for row in estimate.to_arrow().to_pylist():
            value, low, high, truth = row[name], row[f"{name}_low"], row[f"{name}_high"], exact_rows[row[key]][name]
            is_inside = low - 1e-9 * abs(truth) <= truth <= high + 1e-9 * abs(truth)  # Sums differ in rounding.
            table.add_row(
                *(row[key], name, _format_number(value)),
                *(f"±{(high - low) / 2 / abs(value):.2%}", _format_number(truth), f"{value / truth - 1:+.2%}"),
                "[green]yes" if is_inside else "[red]no",
            )
    console.print(f"[cyan]{sql} {order_clause}", table)
    console.print(
        f"Models: {model_ms:.0f} ms, {estimate.rows_scanned} rows read. "
        f"Exact: {exact_ms:.0f} ms, {exact.rows_scanned:,} rows read.\n"
        f"Status {estimate.status} at watermark {estimate.watermark}."
    )


def _format_number(value: float) -> str:
    return f"{value:,.0f}" if isinstance(value, int) or abs(value) >= 10_000 else f"{value:,.2f}"
