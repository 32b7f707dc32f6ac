"""The training of one window, as two rounds of messages between the merger and the hosts. It does no I/O.

1. Each host answers `WindowMerger.request_summaries()` with a summary, which goes to `add_summary`.
2. Each host answers `request_reports()`, the plan, with a report, which goes to `add_report`. Decoding
   the reports is most of the merger's work, so hosts may instead apply `split_answer`, and other nodes
   `combine_answers` to each partition.

Both rounds must cover the same rows, but may divide them differently among the hosts. A merger that has the
checkpoint of the preceding window adds the rows to that window, if they fit its structure.
"""

import logging
import math
import threading
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np
import pyarrow as pa

from draftmark.model.training.checkpoint import Checkpoint, ContentWriter, WindowState, keep_in_memory
from draftmark.model.training.extension import StructureMismatchError, describe_origin, plan_extension
from draftmark.model.training.merger import ReportMerger
from draftmark.model.training.outliers import choose_outlier_limits, find_outliers
from draftmark.model.training.plan import Plan
from draftmark.model.training.planner import create_plan
from draftmark.model.training.projection import Projection
from draftmark.model.training.reports import Report, combine_reports, report_rows, split_report
from draftmark.model.training.sizing import WindowLimits, choose_limits, compute_budget_bytes
from draftmark.model.training.summaries import Summary, SummaryMerger, summarize_rows
from draftmark.model.wire.wire_format import compress_message, decompress_message
from draftmark.schema import TableSchema

logger = logging.getLogger(__name__)


class SummaryRequest(msgspec.Struct, tag=True):
    schema: TableSchema
    limits: WindowLimits


class ReportRequest(msgspec.Struct, tag=True):
    schema: TableSchema
    plan: Plan


def answer_request(message: bytes, chunks: Iterable[pa.Table], seed: int, available_bytes: float = math.inf) -> bytes:
    """Return a host's summary or report of `chunks`, which have at least one row. `seed` must differ between hosts."""
    request, _ = decompress_message(message, SummaryRequest | ReportRequest, is_writable=True)
    if isinstance(request, SummaryRequest):
        return compress_message(summarize_rows(request.schema, request.limits, chunks, seed))
    return compress_message(report_rows(request.schema, request.plan, chunks, seed, available_bytes))


def split_answer(message: bytes, answer: bytes) -> list[bytes]:
    """Return the partitions of a host's `answer` to `message`, which is the result of `request_reports()`."""
    request, _ = decompress_message(message, ReportRequest, is_writable=True)
    report, _ = decompress_message(answer, Report, is_writable=True)
    return [compress_message(part) for part in split_report(request.plan, report)]


def combine_answers(message: bytes, answers: Iterable[bytes], seed: int) -> bytes:
    """Return the sum of `answers`, which are the same partition of all hosts' answers to `message`."""
    request, _ = decompress_message(message, ReportRequest, is_writable=True)
    reports = [decompress_message(answer, Report, is_writable=True)[0] for answer in answers]
    return compress_message(combine_reports(request.schema, request.plan, reports, seed))


class WindowMerger:
    """`add_summary` and `add_report` are thread-safe, and accept the hosts in any order."""

    _reports: ReportMerger

    def __init__(self, schema: TableSchema, limits: WindowLimits) -> None:
        self._schema, self._limits = schema, limits
        self._summaries = SummaryMerger(schema, limits)
        self._lock = threading.Lock()
        self.is_drifting = False  # Later rows are not expected to fit the structure.
        self.is_extension = False  # The model also has the rows of the `base` of `request_reports`.

    def request_summaries(self) -> bytes:
        return compress_message(SummaryRequest(self._schema, self._limits))

    def add_summary(self, message: bytes) -> None:
        summary, _ = decompress_message(message, Summary, is_writable=True)
        with self._lock:
            self._summaries.add_summary(summary)

    def request_reports(self, base: Checkpoint | None = None, max_extended_bytes: float = 0) -> bytes:
        summary, plan = self._summaries.finish(is_final=True), None
        if base:
            try:
                plan = self._plan_extension(summary, base, max_extended_bytes)
            except StructureMismatchError as error:
                logger.info("table %s starts a new window: %s", self._schema.name, error)
        self.is_extension = plan is not None
        return compress_message(ReportRequest(self._schema, (plan or self._plan_window(summary)).strip_for_hosts()))

    def _plan_extension(self, summary: Summary, base: Checkpoint, max_bytes: float) -> Plan:
        earlier, totals = base.read_state(), base.read_totals()
        state, sample = plan_extension(
            self._schema, earlier, totals.statistics[-1], summary.shuffle_sample(), self._limits, max_bytes
        )
        self._reports = ReportMerger(self._schema, state, sample)
        self._reports.add_earlier_sums(Projection(base, totals, earlier.plan, state.plan))
        return state.plan

    def _plan_window(self, summary: Summary) -> Plan:
        outlier_limits = choose_outlier_limits(summary)
        # In random order, every prefix of the sample is a sample too.
        kept_rows = np.flatnonzero(~find_outliers(summary.sample, outlier_limits))
        summary = summary.select_sample(kept_rows).shuffle_sample()
        plan, sample, trends = create_plan(self._schema, summary, self._limits, outlier_limits)
        self.is_drifting = trends is None
        origin = describe_origin(self._schema, self._limits, summary.row_count, plan, sample, trends or {})
        self._reports = ReportMerger(self._schema, WindowState(origin, summary, plan), sample)
        return plan

    def add_report(self, message: bytes) -> None:
        self._reports.add_report(decompress_message(message, Report, is_writable=True)[0])

    def save_checkpoint(self, write_content: ContentWriter = keep_in_memory) -> Checkpoint:
        """Call this after the last report, and before `build_model`."""
        return self._reports.save_checkpoint(write_content)

    def build_model(self) -> bytes:
        """Return the model file."""
        return self._reports.build_file()


def train_window(schema: TableSchema, hosts: Sequence[Sequence[pa.Table]], max_bytes: int | None = None) -> bytes:
    """Return the model file of the chunks of all `hosts`, trained in this thread. By default, it is a settled one."""
    hosts = [chunks for chunks in hosts if any(map(len, chunks))]
    row_count = sum(len(chunk) for chunks in hosts for chunk in chunks)
    max_bytes = max_bytes or compute_budget_bytes(schema, row_count, is_settled=True)
    merger = WindowMerger(schema, choose_limits(schema, row_count, max_bytes, len(hosts)))
    for create_request, add_answer in (
        (merger.request_summaries, merger.add_summary),
        (merger.request_reports, merger.add_report),
    ):
        request = create_request()
        for seed, chunks in enumerate(hosts):
            add_answer(answer_request(request, chunks, seed))
    return merger.build_model()
