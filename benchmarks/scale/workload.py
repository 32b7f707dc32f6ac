"""One client host's share of the ingest and the queries, and the probes beside them."""

import contextlib
import itertools
import math
import random
import threading
import time
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Any

import pyarrow as pa

from draftmark.bench.accuracy import fetch_truth
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.ingest import IngestPlan, produce_batches
from draftmark.bench.load import LoadPlan, build_schedule
from draftmark.bench.load_client import ScheduledQuery, send_queries
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.query_builder import QueryBuilder
from draftmark.bench.query_mix import draw_queries
from draftmark.bench.scoring import score_answer
from draftmark.bench.suite_job import MAX_STRATUM_SIZE
from draftmark.bench.target import Target, fetch_table_sizes, start_workers, wait_for_start
from draftmark.client.answer import decode_answer
from draftmark.errors import DraftmarkError

Records = list[dict[str, Any]]

_PROBE_INTERVAL_S = 0.2
_VISIBILITY_TIMEOUT_S = 120.0
_QUERIES_PER_S_PER_PROCESS = 200
_SEGMENT_S = 60


def _start_workers_at(start_s: float) -> None:
    time.sleep(max(0.0, start_s - time.time()))
    wait_for_start()


def run_ingest(
    target: Target, probe_target: Target, plan: IngestPlan, process_indices: range, start_s: float
) -> tuple[Records, Records]:
    """Run some of the plan's producers. Return their acknowledgements, and COUNT(*) probes until those are visible."""
    clock_offset_s = time.time() - time.monotonic()
    with _run_probes(probe_target, plan.dataset.create_generator().schema.name) as probes:
        with start_workers(len(process_indices)) as submit_task:
            futures = [submit_task(produce_batches, target, plan, index) for index in process_indices]
            _start_workers_at(start_s)
            batches = [batch for future in futures for batch in future.result()]
        last_watermark = max(batch.watermark for batch in batches)
        deadline_s = time.monotonic() + _VISIBILITY_TIMEOUT_S
        while time.monotonic() < deadline_s and not (probes and probes[-1].get("watermark", "") >= last_watermark):
            time.sleep(_PROBE_INTERVAL_S)
    return [
        batch._asdict()
        | {"sent_s": batch.sent_s + clock_offset_s, "acknowledged_s": batch.acknowledged_s + clock_offset_s}
        for batch in batches
    ], probes


@contextlib.contextmanager
def _run_probes(target: Target, table_name: str) -> Iterator[Records]:
    """Use no client, because a client sends `min_watermark`, which would hide a watermark that goes back."""
    probes: Records = []
    is_finished = threading.Event()
    body = f'{{"sql": "SELECT COUNT(*) FROM {table_name}", "mode": "model"}}'.encode()
    headers = {"Content-Type": "application/json", "Accept": "application/vnd.apache.arrow.stream"}

    def send_probes() -> None:
        with contextlib.closing(target.open_transport(0)) as transport:
            while not is_finished.wait(_PROBE_INTERVAL_S):
                probe: dict[str, Any] = {"sent_s": time.time()}
                try:
                    answer = decode_answer(
                        transport.send_request(
                            "POST",
                            "/v1/query",
                            body,
                            headers,
                            response_timeout_s=5,
                            retry_timeout_s=0,
                            retried_codes=(),
                        )
                    )
                    _, low, high = map(float, answer.rows[0])
                    probe |= {"status": answer.status, "watermark": answer.watermark, "low": low, "high": high}
                except DraftmarkError as error:
                    probe["status"] = str(error.code)
                    print(f"the probe at {probe['sent_s']:.0f} failed: {error}", flush=True)
                probes.append(probe | {"answered_s": time.time()})

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(send_probes)
        try:
            yield probes
        finally:
            is_finished.set()
            future.result()


def _build_moving_schedule(plan: LoadPlan, rows_per_s: float) -> tuple[list[BenchmarkQuery], list[ScheduledQuery]]:
    """Draw each segment's queries for the rows ingested by its start, so that "recent" ranges follow the ingest."""
    queries: list[BenchmarkQuery] = []
    schedule: list[ScheduledQuery] = []
    end_s = plan.warmup_s + plan.duration_s
    for start_s in range(0, math.ceil(end_s), _SEGMENT_S):
        segment = replace(
            plan,
            queried_row_count=plan.queried_row_count + int(rows_per_s * start_s),
            query_seed=plan.query_seed * 10_000 + start_s,
            warmup_s=0,
            duration_s=min(_SEGMENT_S, end_s - start_s),
        )
        for query, scheduled in zip(*build_schedule(segment), strict=True):
            schedule.append(scheduled._replace(query_index=len(queries), offset_s=start_s + scheduled.offset_s))
            queries.append(query)
    return queries, schedule


def _shuffle_urls(target: Target, seed: int) -> Target:
    """Processes advance through their URLs in step, so with one order they would all load the same gateway at once."""
    return replace(target, urls=tuple(random.Random(seed).sample(target.urls, len(target.urls))))


def run_queries(target: Target, plan: LoadPlan, rows_per_s: float, connection_count: float, start_s: float) -> Records:
    """Send the plan's queries open-loop, and return one record for each, the warm-up included."""
    queries, schedule = _build_moving_schedule(plan, rows_per_s)
    # Each process keeps at least one connection to every URL.
    process_count = math.ceil(max(plan.queries_per_s / _QUERIES_PER_S_PER_PROCESS, connection_count / len(target.urls)))
    with start_workers(process_count) as submit_task:
        futures = [
            submit_task(
                send_queries,
                _shuffle_urls(target, plan.query_seed * process_count + index),
                schedule[index::process_count],
                plan.mode,
            )
            for index in range(process_count)
        ]
        _start_workers_at(start_s)
        start_s = time.time()
        outcomes = sorted(outcome for future in futures for outcome in future.result())
    return [
        {
            "query_class": query.query_class,
            "key": zlib.crc32(query.sql.encode()),  # As in the gateway's spans.
            "is_warmup": scheduled.offset_s < plan.warmup_s,
            "sent_s": start_s + scheduled.offset_s,
            # Rounding lets the file compress.
            "latency_s": round(outcome.latency_s, 4),
            "send_delay_s": round(outcome.send_delay_s, 4),
            "status": outcome.status,
            "watermark": outcome.watermark,
            "has_scanned": outcome.rows_scanned > 0,
        }
        for query, scheduled, outcome in zip(queries, schedule, outcomes, strict=True)
    ]


def score_answers(
    target: Target,
    exact_target: Target,
    dataset: DatasetSpec,
    duration_s: float,
    thread_count: int,
    mix: str,
    mode: str,
) -> pa.Table:
    """Score answers against `exact` at their watermarks, for `duration_s`. Failures are printed."""
    deadline_s = time.monotonic() + duration_s

    def score_query(index: int, query: BenchmarkQuery) -> pa.Table | None:
        if time.monotonic() > deadline_s:
            return None
        try:
            with target.rotate_urls(index).connect_client() as client:
                answer = client.query(query.sql, mode=mode)
            if answer.status == "partial":
                print(f"query {index} has a partial answer")
                return None
            with exact_target.rotate_urls(index).connect_client() as client:
                truth = fetch_truth(client, query, answer.watermark)
        except DraftmarkError as error:
            print(f"query {index} failed: {error}")
            return None
        cells = score_answer(index, query, answer.confidence, answer.table, truth, MAX_STRATUM_SIZE)
        return cells.append_column("scored_s", pa.repeat(time.time(), len(cells)))

    generator, results = dataset.create_generator(), list[pa.Table | None]()
    with ThreadPoolExecutor(thread_count) as pool, exact_target.connect_client() as status_client:
        while time.monotonic() < deadline_s:
            row_count = fetch_table_sizes(status_client, generator.schema.name)["row_count"]
            queries = draw_queries(QueryBuilder(generator, dataset.seed + len(results), row_count), mix, 100)
            results += pool.map(score_query, itertools.count(len(results)), queries)
    return pa.concat_tables(cells for cells in results if cells)


def record_samples(read_sample: Callable[[], Records], write: Callable[[Records], None], interval_s: float) -> None:
    """Append the records of `read_sample` and rewrite the file every `interval_s`, until the process is ended."""
    records: Records = []
    while True:
        records += [record | {"time_s": time.time()} for record in read_sample()]
        if records:
            write(records)
        time.sleep(interval_s)
