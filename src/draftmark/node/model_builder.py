"""Builds one model file for the controller, from the shards' statistics or from delta files."""

import asyncio
import functools
import gc
import logging
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from typing import Any, NamedTuple, TypeVar

import msgspec

from draftmark.controller.host_memory import read_host_memory
from draftmark.controller.key_limit import sketch_keys
from draftmark.controller.model_messages import (
    BuildModelRequest,
    CombineReportsRequest,
    TrainingQueue,
)
from draftmark.controller.remote_tasks import OutputReceiver
from draftmark.controller.view import ModelKind, ModelRecord, RowRange, WindowOrigin
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.heap import trim_heap
from draftmark.model import container
from draftmark.model.compact_delta import MAX_CACHED_REFERENCE_COUNT, KeyReference, needs_compact_deltas
from draftmark.model.delta import merge_deltas
from draftmark.model.model_set import open_model
from draftmark.model.training.sizing import choose_limits, partition_for_one_core
from draftmark.model.training.window_training import WindowMerger
from draftmark.node.checkpoint_store import CheckpointStore
from draftmark.node.delta_fetcher import DeltaFetcher
from draftmark.node.piece_collector import PieceCollector
from draftmark.node.report_partitions import combine_partition
from draftmark.node.shard_trainer import count_training_slots, create_delta_executors, create_training_executor
from draftmark.node.training_memory import (
    MEMORY_BYTES_PER_KEY,
    MEMORY_BYTES_PER_MODEL_BYTE,
    MemoryBudget,
    estimate_task_bytes,
)
from draftmark.rpc import Empty
from draftmark.storage.model_files import FileReference
from draftmark.storage.model_transfer import FileDistributor, FileDownload
from draftmark.tasks import ExpiringLock, gather_or_cancel

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_MAX_PARALLEL_FILE_COUNT = 4
_THREAD_COUNT = 4
_MEMORY_SHARE = 0.6  # Of the available memory. The host also fits pieces, and serves its replicas.
_MIN_MEMORY_BYTES = 128 << 20
_MIN_TRIMMED_ROW_COUNT = 50_000_000
_MIN_LOGGED_PHASE_S = 15.0
_TRIM_DELAY_S = 5.0  # By then, the threads of a cancelled job have usually released its merger.


def _trim_heap() -> None:
    """Return free pages to the system. glibc keeps those below the top of the heap: gigabytes after a large window."""
    gc.collect()
    trim_heap()


def _inspect_model(content: bytes, expected_row_count: int) -> bytes:
    """Verify the model's row count, and return its key sketch."""
    model = open_model(content)
    if model.row_count != expected_row_count:
        message = f"the model covers {model.row_count} rows, but the shards hold {expected_row_count}"
        raise DraftmarkError(ErrorCode.INTERNAL, message)
    return sketch_keys(model.keys)


class _MemoryLimits(NamedTuple):
    total_bytes: int  # That the merger may use.
    max_window_bytes: int
    max_extended_bytes: int


class _Stopwatch:
    def __init__(self, request: BuildModelRequest) -> None:
        self._request = request
        self._started_at_s = time.monotonic()
        self._durations_s: dict[str, float] = {}

    def end_phase(self, name: str, is_last: bool = False) -> None:
        self._durations_s[name] = time.monotonic() - self._started_at_s - sum(self._durations_s.values())
        if self._durations_s[name] >= _MIN_LOGGED_PHASE_S or is_last:
            phases = ", ".join(f"{name} {duration_s:.1f} s" for name, duration_s in self._durations_s.items())
            table_name, row_count, suffix = (
                self._request.schema.name,
                self._request.row_count,
                " so far" * (not is_last),
            )
            logger.info("window of table %s, %d rows: %s%s", table_name, row_count, phases, suffix)


class ModelBuilder:
    def __init__(
        self,
        context: ProcessContext,
        distributor: FileDistributor,
        receiver: OutputReceiver,
        small_job_lock: ExpiringLock,
        memory_budget: MemoryBudget,
    ) -> None:
        self._memory_budget = memory_budget
        self._context = context
        self._distributor = distributor
        self._receiver = receiver
        self._small_job_lock = small_job_lock
        self._delta_fetcher = DeltaFetcher(context, distributor.suspects)
        self._executors = {queue: create_training_executor(_THREAD_COUNT, queue) for queue in TrainingQueue}
        self._delta_executors = create_delta_executors()
        self._key_references: dict[tuple[str, tuple[str, ...]], KeyReference] = {}  # By table id and group columns.
        self._checkpoints = CheckpointStore(context.node_config.data_directory)
        self._reserved_bytes = 0  # The expected peak memory of the windows in progress.

    async def build_model(self, request: BuildModelRequest) -> ModelRecord:
        if request.max_bytes is None:
            return await self._store_model(request, request.rows, await self._build_points(request))
        size_bytes = estimate_task_bytes(request, max(request.max_bytes, request.base.max_bytes if request.base else 0))
        queue_name = f"merger-{request.queue}" + "-small" * request.is_small_job + "-rebuild" * request.is_rebuild
        async with self._memory_budget.reserve_bytes(queue_name, size_bytes):
            return await self._build_window(request)

    async def _build_window(self, request: BuildModelRequest) -> ModelRecord:
        base, rows, max_bytes, checkpoint = request.base, request.rows, request.max_bytes, None
        stopwatch = _Stopwatch(request)
        with self._reserve_memory(request) as limits:
            merger = await self._train_window(request, limits, stopwatch)
            if request.kind is ModelKind.WINDOW and not merger.is_drifting:
                checkpoint = await self._compute(request, self._checkpoints.write_checkpoint, merger)
            content = await self._compute(request, merger.build_model)
        stopwatch.end_phase("assembly")
        base = base if merger.is_extension else None
        del merger
        if base:
            rows, max_bytes = RowRange(base.rows.start, rows.end, base.rows.row_count + rows.row_count), base.max_bytes
        model, origin = await self._store_model(request, rows, content), None
        stopwatch.end_phase("storing", is_last=True)
        if checkpoint and model.file:
            self._checkpoints.add_checkpoint(model.file.digest, checkpoint, request.rows, base.digest if base else None)
            origin = WindowOrigin(base.origin_row_count if base else rows.row_count, self._context.node_config.node_id)
        return msgspec.structs.replace(model, max_bytes=max_bytes, origin=origin)

    async def _store_model(self, request: BuildModelRequest, rows: RowRange, content: bytes) -> ModelRecord:
        key_sketch = await self._compute(request, _inspect_model, content, rows.row_count)
        file = await self._distributor.store_file(content)
        return ModelRecord(rows, request.kind, file, None, container.FORMAT_VERSION, key_sketch)

    async def combine_reports(self, request: CombineReportsRequest) -> Empty:
        return await combine_partition(self._context, self._executors[request.queue], request)

    @contextmanager
    def _reserve_memory(self, request: BuildModelRequest) -> Iterator[_MemoryLimits]:
        key_bytes = MEMORY_BYTES_PER_KEY * request.key_count
        free_bytes = _MEMORY_SHARE * read_host_memory().available_bytes - self._reserved_bytes - key_bytes
        memory_bytes = max(_MIN_MEMORY_BYTES, int(request.memory_share * free_bytes))
        requested_bytes = request.max_bytes or 0, request.base.max_bytes if request.base else 0
        sizes_bytes = [min(size_bytes, memory_bytes // MEMORY_BYTES_PER_MODEL_BYTE) for size_bytes in requested_bytes]
        self._reserved_bytes += (reserved_bytes := max(sizes_bytes) * MEMORY_BYTES_PER_MODEL_BYTE + key_bytes)
        try:
            yield _MemoryLimits(memory_bytes, *sizes_bytes)
        finally:
            self._reserved_bytes -= reserved_bytes
            if request.row_count >= _MIN_TRIMMED_ROW_COUNT:
                asyncio.get_running_loop().call_later(_TRIM_DELAY_S, self._executors[request.queue].submit, _trim_heap)

    async def _build_points(self, request: BuildModelRequest) -> bytes:
        schema = request.schema
        if request.delta_files:
            return await self._compute(request, merge_deltas, schema, await self._download_deltas(request))
        if not needs_compact_deltas(request.row_count, self._context.topology.count_hosts()):
            deltas = await self._delta_fetcher.fetch_deltas(request, None)
            return await self._compute(request, merge_deltas, schema, [delta for _, delta in deltas])
        reference = self._key_references.pop(key := (schema.table_id, schema.group_columns), KeyReference())
        deltas = await self._delta_fetcher.fetch_deltas(request, reference)
        content, self._key_references[key] = await self._compute(request, reference.merge_deltas, schema, deltas)
        if len(self._key_references) > MAX_CACHED_REFERENCE_COUNT:
            del self._key_references[next(iter(self._key_references))]
        return content

    async def _download_deltas(self, request: BuildModelRequest) -> list[bytes]:
        slots = asyncio.Semaphore(_MAX_PARALLEL_FILE_COUNT)

        async def download(file: FileReference) -> bytes:
            async with slots:
                return bytes(await FileDownload(self._context, file).fetch_content())

        return await gather_or_cancel(map(download, request.delta_files))

    async def _train_window(
        self, request: BuildModelRequest, memory: _MemoryLimits, stopwatch: _Stopwatch
    ) -> WindowMerger:
        """Return the merger once it has every report."""
        base = self._checkpoints.use_checkpoint(request.base.digest) if request.base else None
        suspects = self._distributor.suspects
        collector = PieceCollector(self._context, self._receiver, suspects, request, memory.total_bytes)
        # This host's slot count stands for every host's. It sets only the number of reports.
        groups = collector.plan_groups(count_training_slots())
        is_settled = request.kind is ModelKind.SETTLED
        limits = choose_limits(request.schema, request.row_count, memory.max_window_bytes, len(groups), is_settled)
        limits = partition_for_one_core(limits) if count_training_slots() == 1 else limits
        merger = WindowMerger(request.schema, limits)
        compute = functools.partial(self._compute, request)
        message = await compute(merger.request_summaries)
        await collector.train_groups(groups, message, functools.partial(compute, merger.add_summary), is_summary=True)
        stopwatch.end_phase("summaries")
        message = await compute(merger.request_reports, base, memory.max_extended_bytes)
        stopwatch.end_phase("plan")
        add_report = functools.partial(compute, merger.add_report)
        if limits.partition_count == 1:
            await collector.train_groups(groups, message, add_report)
            stopwatch.end_phase("reports")
        else:
            async with collector.retain_reports(groups, message) as reports:
                stopwatch.end_phase("reports")
                await collector.combine_reports(reports, limits.partition_count, message, add_report)
            stopwatch.end_phase("combination")
        return merger

    async def _compute(self, request: BuildModelRequest, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        delays_tick = request.kind is ModelKind.DELTA and not request.delta_files
        executor = self._delta_executors[request.is_large] if delays_tick else self._executors[request.queue]
        is_small_window = request.is_small_job and request.max_bytes is not None
        async with self._small_job_lock.hold_lock() if is_small_window else nullcontext():
            return await asyncio.get_running_loop().run_in_executor(executor, function, *arguments)
