"""Builds a table's models in one process, through the product's model code, without storing any rows."""

import math
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise
from typing import Any, Literal, Protocol, TypeVar

import numpy as np
import pyarrow as pa

from draftmark.bench.generator import RowGenerator
from draftmark.bench.placement import ShardedRows
from draftmark.bench.simulated_cluster import group_delta_shards, group_shards, schedule_jobs
from draftmark.controller.model_budget import compute_extended_bytes
from draftmark.controller.view import ModelKind
from draftmark.model.compact_delta import CompactDeltaBuilder, KeyReference, needs_compact_deltas
from draftmark.model.delta import build_delta, choose_sample_rate, merge_deltas
from draftmark.model.model_set import ModelSet, open_model
from draftmark.model.training.checkpoint import Checkpoint
from draftmark.model.training.sizing import choose_limits, compute_budget_bytes
from draftmark.model.training.window_training import WindowMerger, answer_request
from draftmark.model.wire.wire_format import CHUNK_BYTES, encode_chunk
from draftmark.node.delta_fetcher import needs_grouped_deltas
from draftmark.sql.aggregation import Aggregation, GroupEstimates

_Result = TypeVar("_Result")

_MAX_TICK_ROW_COUNT = 4_000_000  # Two seconds at 2M rows/s.
_MIN_TICKS_PER_TABLE = 250
_TICK_S = 2.0

# The one-host throughput run: 128 MB/s for five minutes, after a load of 75 s of such rows. Deltas cover 15 s.
_THROUGHPUT_BYTES_PER_S = 128_000_000
_THROUGHPUT_WINDOW_ENDS = (0.33, 0.71, 0.85, 0.92)  # Shares of the rows. The first window is settled.
_THROUGHPUT_REPORT_COUNT = 10  # The training slots of 32 cores.

StateName = Literal["settled", "streaming", "throughput", "deltas", "scheduled"]
InputKind = Literal["settled", "background", "delta"]

_INPUT_KINDS: dict[ModelKind, InputKind] = {
    ModelKind.SETTLED: "settled",
    ModelKind.WINDOW: "background",
    ModelKind.DELTA: "delta",
}
_SENDING_STAGES = ("build_delta", "summary", "plan", "report")


@dataclass(frozen=True)
class ModelState:
    """How a table's rows are divided among models. Each shard stands for one host.

    A settled table has fully trained windows. A streaming one has background windows, then `tick_count` deltas. In
    the state "deltas", training has not started, and `tick_count` deltas hold all rows. A "scheduled" table has the
    windows and deltas that the training policy leaves when each host takes 4,000 rows/s. "throughput" has the mean
    shares of rows and the sample rate of the one-host throughput run.
    """

    name: StateName = "settled"
    shard_count: int = 32
    window_count: int = 1
    tick_count: int = 10
    tick_row_count: int | None = None  # Sets another rate for a "scheduled" table. A tick takes 2 s.


@dataclass(frozen=True)
class ModelInput:
    """The rows of one model, by host."""

    kind: InputKind
    shards: ShardedRows
    max_extended_bytes: int = 0  # If positive, the rows are added to the preceding window, provided that they fit it.
    is_base: bool = False  # The next input is such an extension.
    duration_s: float = _TICK_S  # Of a delta's ingest.


class Estimator(Protocol):
    def estimate_groups(self, aggregation: Aggregation, confidence: float) -> GroupEstimates: ...


# Maps a table's model inputs, in row order, to an estimator and its size in bytes.
EstimatorBuilder = Callable[[RowGenerator, Iterable[ModelInput], ThreadPoolExecutor], tuple[Estimator, int]]


@dataclass
class OfflineModels:
    """The model files in row order, with the bytes sent and the CPU time spent in each stage of building them."""

    generator: RowGenerator
    files: list[bytes] = field(default_factory=list)
    message_bytes: Counter[str] = field(default_factory=Counter)
    cpu_ns: Counter[str] = field(default_factory=Counter)
    stage_row_counts: Counter[str] = field(default_factory=Counter)
    key_reference: KeyReference = field(default_factory=KeyReference)
    compact_builder: CompactDeltaBuilder = field(default_factory=CompactDeltaBuilder)
    checkpoint: Checkpoint | None = None  # Of the last file.
    # By the kind and row count of a model: their number, raw bytes, and bytes sent in each stage and to a gateway.
    levels: dict[tuple[str, int], Counter[str]] = field(default_factory=lambda: defaultdict(Counter))

    def open_model_set(self) -> ModelSet:
        return ModelSet(self.generator.schema, [open_model(file) for file in self.files])

    def summarize_costs(self) -> dict[str, Any]:
        models = [open_model(file) for file in self.files]
        row_bytes = self.generator.schema.raw_row_bytes
        raw_bytes = self.generator.total_row_count * row_bytes
        model_bytes = sum(model.size_bytes for model in models)
        stages = [
            {
                "stage": stage,
                "rows": row_count,
                "cpu_s": self.cpu_ns[stage] / 1e9,
                "cpu_ns_per_row": self.cpu_ns[stage] / row_count,
                "output_bytes": self.message_bytes[stage],
                "output_percent_of_raw": 100 * self.message_bytes[stage] / (row_count * row_bytes),
            }
            for stage, row_count in self.stage_row_counts.items()
        ]
        sent_bytes = sum(self.message_bytes[stage] for stage in _SENDING_STAGES)
        levels = [
            {"kind": kind, "rows": row_count, "models": sizes["models"]}
            | {name: 100 * sizes[name] / sizes["raw"] for name in (*_SENDING_STAGES, "sent", "file", "to_gateway")}
            for (kind, row_count), sizes in self.levels.items()
        ]
        return {
            "training stages": stages,
            "levels, in percent of their raw bytes": levels,
            "raw_bytes": raw_bytes,
            "model_bytes": model_bytes,
            "model_percent_of_raw": 100 * model_bytes / raw_bytes,
            "point_percent_of_model": 100 * sum(model.point_bytes for model in models) / model_bytes,
            "sent_by_shards_percent_of_raw": 100 * sent_bytes / raw_bytes,
            "training_cpu_ns_per_row": self.cpu_ns.total() / self.generator.total_row_count,
        }


def split_rows(generator: RowGenerator, state: ModelState, pool: ThreadPoolExecutor) -> Iterator[ModelInput]:
    row_count = generator.total_row_count
    if state.name == "scheduled":
        stop, jobs = 0, schedule_jobs(row_count, state.shard_count, state.tick_row_count)
        for job, next_job in zip(jobs, [*jobs[1:], None], strict=True):
            start, stop, max_bytes = stop, stop + job.rows.row_count, 0
            if job.base and (origin := job.base.origin):
                max_bytes = compute_extended_bytes(generator.schema, origin.row_count, job.reserved_rows.row_count)
            shards = ShardedRows(generator, range(start, stop), state.shard_count, pool)
            yield ModelInput(_INPUT_KINDS[job.output_kind], shards, max_bytes, bool(next_job and next_job.base))
        return
    if state.name == "throughput":
        yield from _split_throughput_run(generator, state, pool)
        return
    tick_row_count = max(1, min(_MAX_TICK_ROW_COUNT, row_count // max(_MIN_TICKS_PER_TABLE, 2 * state.tick_count)))
    window_row_count = row_count - (state.tick_count * tick_row_count if state.name == "streaming" else 0)
    if state.name == "deltas":
        window_row_count, tick_row_count = 0, math.ceil(row_count / max(1, state.tick_count))
    window_edges = {window_row_count * index // state.window_count for index in range(state.window_count + 1)}
    for start, stop in pairwise(
        sorted({*window_edges, *range(window_row_count, row_count, tick_row_count), row_count})
    ):
        shards = ShardedRows(generator, range(start, stop), state.shard_count, pool)
        if start >= window_row_count:
            yield ModelInput("delta", shards)
        else:
            yield ModelInput("settled" if state.name == "settled" else "background", shards)


def _split_throughput_run(generator: RowGenerator, state: ModelState, pool: ThreadPoolExecutor) -> Iterator[ModelInput]:
    row_count, shard_count = generator.total_row_count, min(state.shard_count, _THROUGHPUT_REPORT_COUNT)
    window_edges = [0, *(int(share * row_count) for share in _THROUGHPUT_WINDOW_ENDS)]
    for start, stop in pairwise(window_edges):
        shards = ShardedRows(generator, range(start, stop), shard_count, pool)
        yield ModelInput("background" if start else "settled", shards)
    for start, stop in pairwise(np.linspace(window_edges[-1], row_count, state.tick_count + 1, dtype=int).tolist()):
        duration_s = (stop - start) * generator.schema.raw_row_bytes / _THROUGHPUT_BYTES_PER_S
        yield ModelInput("delta", ShardedRows(generator, range(start, stop), shard_count, pool), duration_s=duration_s)


def build_models(generator: RowGenerator, state: ModelState, thread_count: int) -> OfflineModels:
    with ThreadPoolExecutor(thread_count) as pool:
        return _train_models(generator, split_rows(generator, state, pool), pool)


def build_estimator(
    generator: RowGenerator, inputs: Iterable[ModelInput], pool: ThreadPoolExecutor
) -> tuple[Estimator, int]:
    """The EstimatorBuilder of the product's models."""
    models = _train_models(generator, inputs, pool)
    return models.open_model_set(), sum(map(len, models.files))


def _train_models(generator: RowGenerator, inputs: Iterable[ModelInput], pool: ThreadPoolExecutor) -> OfflineModels:
    models = OfflineModels(generator)
    for item in inputs:
        builder = _ModelBuilder(models, item.shards, pool)
        is_delta = item.kind == "delta" or choose_sample_rate(len(item.shards.rows)) == 1
        earlier_bytes, row_count = models.message_bytes.copy(), len(item.shards.rows)
        file = builder.build_delta(item.duration_s) if is_delta else builder.train_window(item)
        models.files.append(file)
        sent_bytes = {stage: models.message_bytes[stage] - earlier_bytes[stage] for stage in _SENDING_STAGES}
        models.levels[item.kind, row_count].update(
            sent_bytes,
            models=1,
            raw=row_count * generator.schema.raw_row_bytes,
            sent=sum(sent_bytes.values()),
            file=len(file),
            to_gateway=sum(len(encode_chunk(memoryview(file), offset)) for offset in range(0, len(file), CHUNK_BYTES)),
        )
    return models


class _ModelBuilder:
    """Plays the shards and the merger for one range of rows."""

    def __init__(self, models: OfflineModels, shards: ShardedRows, pool: ThreadPoolExecutor) -> None:
        self._models = models
        self._schema = models.generator.schema
        self._rows = shards.rows
        self._shards = shards
        self._pool = pool
        self._lock = threading.Lock()
        self._stages: set[str] = set()

    def train_window(self, item: ModelInput) -> bytes:
        """Remove the last file if the result extends it."""
        row_count, is_settled = len(self._rows), item.kind == "settled"
        groups = group_shards(self._schema, self._shards.shard_ids, len(self._shards.row_counts), row_count)
        budget_bytes = compute_budget_bytes(self._schema, row_count, is_settled)
        merger = WindowMerger(
            self._schema, choose_limits(self._schema, row_count, budget_bytes, len(groups), is_settled)
        )

        def ask_host(stage: str, request: bytes, shard_ids: list[int]) -> bytes:
            chunks = (chunk for shard_id in shard_ids for chunk in self._read_shard(shard_id, stage))
            return self._run_stage(stage, answer_request, request, chunks, self._derive_seed(shard_ids[0]))

        def report_host(shard_ids: list[int]) -> None:
            self._run_stage("merge_reports", merger.add_report, ask_host("report", plan, shard_ids))

        for summary in self._pool.map(partial(ask_host, "summary", merger.request_summaries()), groups):
            self._run_stage("merge_summaries", merger.add_summary, summary)
        plan = self._run_stage("plan", merger.request_reports, self._models.checkpoint, item.max_extended_bytes)
        self._models.message_bytes["plan"] += len(plan) * (len(groups) - 1)
        list(self._pool.map(report_host, groups))
        self._models.checkpoint = self._run_stage("checkpoint", merger.save_checkpoint) if item.is_base else None
        if merger.is_extension:
            self._models.files.pop()
        return self._run_stage("build_model", merger.build_model)

    def build_delta(self, duration_s: float) -> bytes:
        models, shard_ids, row_count = self._models, self._shards.shard_ids, len(self._rows)
        host_count, reference = len(self._shards.row_counts), models.key_reference
        is_compact = needs_compact_deltas(row_count, host_count)
        sample_rate = choose_sample_rate(row_count, duration_s, host_count)

        groups = {shard_id: [shard_id] for shard_id in shard_ids}
        if needs_grouped_deltas(row_count, host_count, host_count):
            groups = {group[0]: group for group in group_delta_shards(shard_ids, host_count)}
        shard_ids = list(groups)

        def sample_group(shard_id: int) -> bytes:
            chunks = (chunk for member_id in groups[shard_id] for chunk in self._read_shard(member_id, "build_delta"))
            arguments = self._schema, chunks, sample_rate, self._derive_seed(shard_id)
            build_compact = partial(models.compact_builder.build_delta, offer=reference.get_offer(shard_id))
            return self._run_stage("build_delta", build_compact if is_compact else build_delta, *arguments)

        deltas = list(self._pool.map(sample_group, shard_ids))
        if not is_compact:
            return self._run_stage("merge_deltas", merge_deltas, self._schema, deltas)
        models.message_bytes["build_delta"] += sum(len(reference.get_offer(shard_id).content) for shard_id in shard_ids)
        pairs = zip(shard_ids, deltas, strict=True)
        file, models.key_reference = self._run_stage("merge_deltas", reference.merge_deltas, self._schema, pairs)
        return file

    def _derive_seed(self, shard_id: int) -> int:
        return int(np.random.default_rng([self._models.generator.seed, self._rows.start, shard_id]).integers(2**63))

    def _run_stage(self, stage: str, function: Callable[..., _Result], *arguments: Any) -> _Result:
        start_ns = time.thread_time_ns()
        result = function(*arguments)
        with self._lock:
            self._models.cpu_ns[stage] += time.thread_time_ns() - start_ns
            self._models.message_bytes[stage] += len(result) if isinstance(result, bytes) else 0
            if stage not in self._stages:
                self._stages.add(stage)
                self._models.stage_row_counts[stage] += len(self._rows)
        return result

    def _read_shard(self, shard_id: int, stage: str) -> Iterator[pa.Table]:
        """Yield the shard's rows, and deduct the CPU time of generating them from `stage`."""
        start_ns = time.thread_time_ns()
        for chunk in self._shards.read_shard(shard_id):
            with self._lock:
                self._models.cpu_ns[stage] -= time.thread_time_ns() - start_ns
            yield chunk
            start_ns = time.thread_time_ns()
