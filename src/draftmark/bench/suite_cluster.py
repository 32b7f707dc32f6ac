"""Runs a job of the suite on a cluster: queries while the rows stream in, and again after OPTIMIZE TABLE."""

import math
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import pairwise
from typing import NamedTuple

from draftmark.bench.accuracy import CONFIDENCES, AccuracyResult
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.suite_job import MAX_STRATUM_SIZE, StateResult, SuiteJob
from draftmark.bench.target import Target, fetch_table_sizes
from draftmark.client import Client
from draftmark.client.answer import Answer
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.insert_result import InsertResult

STEP_COUNT = 10
_BATCH_RAW_BYTES = 8 << 20
_QUERY_TIMEOUT_MS = 120_000
_OPTIMIZE_TIMEOUT_MS = 1_800_000
_RETRY_TIMEOUT_S = 300
_RETRY_INTERVAL_S = 2.0


class _Response(NamedTuple):
    """The answers at CONFIDENCES, or the refusal, for the first `row_count` rows."""

    query: BenchmarkQuery
    answers: list[Answer] | DraftmarkError
    latency_ms: float
    row_count: int = 0


def count_visible_rows(batches: Sequence[InsertResult], watermark: str) -> int | None:
    """Return the length of the prefix of `batches` that `watermark` covers, or None if it covers more than a prefix."""
    batch_count = next((index for index, batch in enumerate(batches) if batch.watermark > watermark), len(batches))
    if any(batch.first_watermark <= watermark for batch in batches[batch_count:]):
        return None
    return sum(batch.row_count for batch in batches[:batch_count])


def score_on_cluster(job: SuiteJob, target: Target) -> Iterator[StateResult]:
    """Create the job's table, score its `model` answers against DuckDB at each answer's watermark, and drop it."""
    table_name = job.generator.schema.name
    state_names = [state.name for state in job.settings.states]
    with target.connect_client() as reader, target.connect_client() as writer, ExitStack() as cleanup:
        writer.query(job.generator.create_table_sql)
        cleanup.callback(writer.query, f"DROP TABLE {table_name}")
        for suffix, rows in job.generator.lookup_tables.items():
            writer.query(
                f"CREATE TABLE {table_name}{suffix} ({', '.join(f'{name} TEXT' for name in rows.column_names)})"
            )
            cleanup.callback(writer.query, f"DROP TABLE {table_name}{suffix}")
            writer.insert(table_name + suffix, rows)
        session = _SuiteClients(job, reader, writer)
        responses = session.stream_rows(is_queried="streaming" in state_names)
        model_bytes = fetch_table_sizes(reader, table_name)["model_bytes"]
        if responses:
            yield StateResult("streaming", session.score_responses(responses), model_bytes)
        if "settled" in state_names:
            writer.query(f"OPTIMIZE TABLE {table_name}", timeout_ms=_OPTIMIZE_TIMEOUT_MS)
            model_bytes = fetch_table_sizes(writer, table_name)["model_bytes"]
            if responses := session.query_idle_table(job.draw_queries([job.generator.total_row_count])[0]):
                yield StateResult("settled", session.score_responses(responses), model_bytes)


class _SuiteClients:
    """`reader` and `writer` are separate, since a client's queries wait for its own inserts."""

    def __init__(self, job: SuiteJob, reader: Client, writer: Client) -> None:
        self._job = job
        self._reader = reader
        self._writer = writer
        self._batches: list[InsertResult] = []

    def stream_rows(self, is_queried: bool) -> list[_Response]:
        """Insert the table in steps. The queries of each step run while the rows of the next one are inserted."""
        row_count = self._job.generator.total_row_count
        stops = [row_count * (index + 1) // STEP_COUNT for index in range(STEP_COUNT)]
        parts = self._job.draw_queries(stops) if is_queried else [[] for _ in stops]
        responses: list[_Response] = []
        pending: list[BenchmarkQuery] = []
        self._insert_rows(range(stops[0]))
        with ThreadPoolExecutor(1) as pool:
            for (start, stop), queries in zip(pairwise(stops), parts, strict=False):
                min_watermark = self._get_acknowledged_watermark()
                insertion = pool.submit(self._insert_rows, range(start, stop))
                step_responses = self._send_queries(pending + queries, min_watermark)
                insertion.result()
                pending = self._resolve_row_counts(step_responses, start, responses)
        return responses + self.query_idle_table(pending + parts[-1])

    def query_idle_table(self, queries: list[BenchmarkQuery]) -> list[_Response]:
        responses: list[_Response] = []
        deadline_s = math.inf
        while time.monotonic() < deadline_s:
            attempts = self._send_queries(queries, self._get_acknowledged_watermark())
            queries = self._resolve_row_counts(attempts, self._job.generator.total_row_count, responses)
            if not queries:
                return responses
            deadline_s = min(deadline_s, time.monotonic() + _RETRY_TIMEOUT_S)
            time.sleep(_RETRY_INTERVAL_S)
        errors = [item.answers for item in attempts if isinstance(item.answers, DraftmarkError)]
        reason = errors[0] if errors else "the answers are partial"
        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{len(queries)} queries fail for {_RETRY_TIMEOUT_S} s: {reason}")

    def score_responses(self, responses: list[_Response]) -> AccuracyResult:
        result = AccuracyResult(MAX_STRATUM_SIZE)
        truths = self._job.load_truths([item.query for item in responses], [item.row_count for item in responses])
        for (query, answers, latency_ms, _), truth in zip(responses, truths, strict=True):
            if isinstance(answers, DraftmarkError):
                result.add_answer(query, CONFIDENCES[0], answers, truth)
                continue
            for answer in answers:
                result.add_answer(query, answer.confidence, answer.table, truth)
            result.add_cost(query, latency_ms)
        return result

    def _get_acknowledged_watermark(self) -> str:
        return max(batch.watermark for batch in self._batches)

    def _insert_rows(self, rows: range) -> None:
        """Send one batch at a time, so that most watermarks cover a prefix of the rows."""
        generator = self._job.generator
        batch_row_count = _BATCH_RAW_BYTES // generator.schema.raw_row_bytes
        for first_row in rows[::batch_row_count]:
            batch = generator.generate_sql_batch(first_row, min(batch_row_count, rows.stop - first_row))
            self._batches.append(self._writer.insert(generator.schema.name, batch))

    def _send_queries(self, queries: list[BenchmarkQuery], min_watermark: str) -> list[_Response]:
        options = {"mode": "model", "min_watermark": min_watermark, "timeout_ms": _QUERY_TIMEOUT_MS}

        def send_query(query: BenchmarkQuery) -> _Response:
            start_s = time.perf_counter()
            try:
                answers = [self._reader.query(query.sql, confidence=level, **options) for level in CONFIDENCES]
            except DraftmarkError as error:
                return _Response(query, error, 0.0)
            return _Response(query, answers, 1000 * (time.perf_counter() - start_s) / len(answers))

        with ThreadPoolExecutor(self._job.settings.thread_count) as pool:
            return list(pool.map(send_query, queries))

    def _resolve_row_counts(
        self, responses: list[_Response], refusal_row_count: int, resolved: list[_Response]
    ) -> list[BenchmarkQuery]:
        """Append the responses whose rows are known to `resolved`; return the queries that must be sent again."""
        pending = []
        for response in responses:
            if isinstance(response.answers, DraftmarkError):
                row_counts = {None if response.answers.retryable else refusal_row_count}
            else:
                row_counts = {
                    None if answer.status == "partial" else count_visible_rows(self._batches, answer.watermark)
                    for answer in response.answers
                }
            if len(row_counts) == 1 and (row_count := row_counts.pop()) is not None:
                resolved.append(response._replace(row_count=row_count))
            else:
                pending.append(response.query)
        return pending
