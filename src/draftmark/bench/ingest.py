"""The ingest benchmark: parallel producers, with acknowledgement and visibility latency."""

import contextlib
import io
import threading
import time
import uuid
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import duckdb
import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.feeds import FeedKind, format_create_feed_table, generate_feed_batch
from draftmark.bench.report import summarize_latencies
from draftmark.bench.target import CpuMeter, SubmitTask, Target, start_workers, wait_for_start
from draftmark.errors import DraftmarkError
from draftmark.ingest.insert_result import InsertResult

_POLL_INTERVAL_S = 0.1
_VISIBILITY_TIMEOUT_S = 120.0
_RESPONSE_TIMEOUT_S = 45.0
_RETRY_TIMEOUT_S = 300.0


def _write_arrow(rows: pa.Table, sink: io.BytesIO) -> None:
    with pa.ipc.new_stream(sink, rows.schema) as writer:
        writer.write_table(rows)


def _write_ndjson(rows: pa.Table, sink: io.BytesIO) -> None:
    with duckdb.connect(config={"threads": 1}) as database:
        statement = "SELECT encode(string_agg(to_json(batch), chr(10))) FROM batch"
        sink.write(database.register("batch", rows).sql(statement).fetchall()[0][0])


FORMATS: dict[str, tuple[str, Callable[[pa.Table, io.BytesIO], None]]] = {
    "arrow": ("application/vnd.apache.arrow.stream", _write_arrow),
    "parquet": ("application/vnd.apache.parquet", pyarrow.parquet.write_table),
    "csv": ("text/csv", pyarrow.csv.write_csv),
    "ndjson": ("application/x-ndjson", _write_ndjson),
}


@dataclass(frozen=True)
class IngestPlan:
    """Send the row indices `rows`, at `rows_per_s` or, if that is None, as fast as they are acknowledged."""

    dataset: DatasetSpec
    rows: range
    batch_row_count: int = 65_536
    format_name: str = "arrow"
    rows_per_s: float | None = None
    process_count: int = 2
    connection_count: int = 8
    feed: FeedKind | None = None


class AcknowledgedBatch(NamedTuple):
    sent_s: float
    acknowledged_s: float
    first_watermark: str
    watermark: str
    row_count: int
    body_bytes: int


def produce_batches(target: Target, plan: IngestPlan, process_index: int) -> list[AcknowledgedBatch]:
    generator = plan.dataset.create_generator()
    content_type, write_rows = FORMATS[plan.format_name]
    generate_batch = partial(generate_feed_batch, generator) if plan.feed else generator.generate_sql_batch
    write_rows(generate_batch(0, 1), io.BytesIO())
    first_rows = iter(plan.rows[:: plan.batch_row_count][process_index :: plan.process_count])

    def send_batches(connection_index: int) -> list[AcknowledgedBatch]:
        acknowledgements = []
        with contextlib.closing(target.open_transport(process_index + connection_index)) as transport:
            for first_row in first_rows:
                sink = io.BytesIO()
                write_rows(generate_batch(first_row, min(plan.batch_row_count, plan.rows.stop - first_row)), sink)
                if plan.rows_per_s:
                    time.sleep(max(0.0, start_s + (first_row - plan.rows.start) / plan.rows_per_s - time.monotonic()))
                sent_s = time.monotonic()
                response = transport.send_request(
                    "POST",
                    f"/v1/tables/{generator.schema.name}/rows",
                    sink.getvalue(),
                    {"Content-Type": content_type, "Idempotency-Key": uuid.uuid4().hex},
                    response_timeout_s=_RESPONSE_TIMEOUT_S,
                    retry_timeout_s=_RETRY_TIMEOUT_S,
                )
                result = msgspec.json.decode(response, type=InsertResult)
                acknowledgements.append(
                    AcknowledgedBatch(
                        sent_s,
                        time.monotonic(),
                        result.first_watermark,
                        result.watermark,
                        result.row_count,
                        sink.tell(),
                    )
                )
        return acknowledgements

    start_s = wait_for_start()
    with ThreadPoolExecutor(plan.connection_count) as pool:
        return [item for items in pool.map(send_batches, range(plan.connection_count)) for item in items]


class IngestRun:
    """Starts the producers, and records when each watermark is first served."""

    def __init__(self, target: Target, plan: IngestPlan, submit_task: SubmitTask) -> None:
        self._target = target
        self._plan = plan
        self._schema = plan.dataset.create_generator().schema
        self._futures: Sequence[Future[list[AcknowledgedBatch]]] = [
            submit_task(produce_batches, target, plan, index) for index in range(plan.process_count)
        ]
        self.visibility_s = np.empty(
            (2, 0)
        )  # From `wait_for_report`: when batches were acknowledged, and their delays.
        self._served: list[tuple[str, float]] = [("", 0.0)]
        self._is_finished = threading.Event()
        threading.Thread(target=self._poll_watermark, daemon=True).start()

    def _poll_watermark(self) -> None:
        with self._target.connect_client() as client:
            while not self._is_finished.wait(_POLL_INTERVAL_S):
                with contextlib.suppress(DraftmarkError):
                    answer = client.query(f"SELECT COUNT(*) FROM {self._schema.name}", mode="model")
                    if answer.status != "partial" and answer.watermark > self._served[-1][0]:
                        self._served.append((answer.watermark, time.monotonic()))

    def wait_for_report(self, start_s: float) -> dict[str, Any]:
        """Wait until every batch is acknowledged and visible. A batch that stays invisible has infinite latency."""
        try:
            batches = [item for future in self._futures for item in future.result()]
            last_watermark = max(batch.watermark for batch in batches)
            deadline_s = time.monotonic() + _VISIBILITY_TIMEOUT_S
            while self._served[-1][0] < last_watermark and time.monotonic() < deadline_s:
                time.sleep(_POLL_INTERVAL_S)
        finally:
            self._is_finished.set()
        watermarks, served_s = zip(*self._served, strict=True)
        visible_s = np.append(served_s, np.inf)[np.searchsorted(watermarks, [batch.watermark for batch in batches])]
        acknowledged_s = np.array([batch.acknowledged_s for batch in batches])
        elapsed_s = float(acknowledged_s.max() - start_s)
        self.visibility_s = np.array([acknowledged_s, np.maximum(visible_s - acknowledged_s, 0)])
        latencies_s = {
            "sent to acknowledged": acknowledged_s - [batch.sent_s for batch in batches],
            "acknowledged to visible": self.visibility_s[1],
        }
        return {
            "ingest latency": [{"latency": name} | summarize_latencies(values) for name, values in latencies_s.items()],
            "ingest_row_count": len(self._plan.rows),
            "ingest_elapsed_s": elapsed_s,
            "ingest_rows_per_s": len(self._plan.rows) / elapsed_s,
            "ingest_body_bytes_per_row": sum(batch.body_bytes for batch in batches) / len(self._plan.rows),
        }


def create_table(target: Target, dataset: DatasetSpec, feed: FeedKind | None = None) -> None:
    generator = dataset.create_generator()
    sql = format_create_feed_table(generator, feed) if feed else generator.create_table_sql
    with target.connect_client() as client:
        client.query(sql.replace("CREATE TABLE", "CREATE TABLE IF NOT EXISTS"))


def run_ingest(target: Target, plan: IngestPlan) -> dict[str, Any]:
    """CPU time runs until the last row is visible; background training may continue after that."""
    create_table(target, plan.dataset, plan.feed)
    with start_workers(plan.process_count) as submit_task:
        run = IngestRun(target, plan, submit_task)
        start_s = wait_for_start()
        cpu_meter = CpuMeter(target)
        report = run.wait_for_report(start_s)
        cpu_s, measured_s = cpu_meter.measure_cpu_s(), time.monotonic() - start_s
    report["CPU"] = [
        {
            "role": role,
            "cpu_s": value,
            "cores": value / measured_s,
            "ns_per_row": 1e9 * value / len(plan.rows),
        }
        for role, value in [*cpu_s.items(), ("all", cpu_s.total())]
    ]
    return report
