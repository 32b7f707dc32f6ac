"""A node's part in refreshing models: it models its replicas' rows, merges windows, and holds model files."""

import asyncio
import contextlib
import functools
import math
import time
from collections.abc import AsyncIterator, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from draftmark.concurrency.tasks import ExpiringLock
from draftmark.controller.model_messages import (
    BUILD_MODEL,
    CANCEL_JOB,
    COUNT_ROWS,
    FIND_TIME_LIMITS,
    RENEW_TASK,
    WRITE_TASK_OUTPUT,
    BuildModelRequest,
    BuildResult,
    CountRowsRequest,
)
from draftmark.controller.remote_tasks import OutputReceiver, TaskRegistry
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.model_builder import ModelBuilder
from draftmark.node.plan_cache import PlanCache
from draftmark.node.replica_host import ReplicaHost
from draftmark.node.report_messages import ASSEMBLE_FILE, BUILD_DELTA, BUILD_REPORT, CANCEL_DELTA, SEND_ROWS
from draftmark.node.resumable_jobs import ResumableJobs
from draftmark.node.shard_trainer import ShardTrainer
from draftmark.node.training_memory import create_training_budget
from draftmark.rpc import Empty
from draftmark.storage.disk_space import is_disk_full
from draftmark.storage.model_files import ModelFileStore
from draftmark.storage.model_transfer import (
    COPY_MODEL_FILE,
    DISK_FULL_MESSAGE,
    READ_MODEL_CHUNK,
    RETAIN_MODEL_FILES,
    ChunkRequest,
    CopyRequest,
    FileDistributor,
    FileDownload,
    RetainRequest,
    compute_copy_timeout_s,
    slice_chunk,
)

ResultT = TypeVar("ResultT")

FILE_GRACE_PERIOD_S = 60.0
SMALL_JOB_HOLD_S = 2.0  # After this long, a step of a small job no longer delays the next one.
_DISK_THREAD_COUNT = 8


def serve_model_reads(context: ProcessContext) -> None:
    """Serve the stored files until `open_model_service` takes over."""
    context.rpc_server.register(READ_MODEL_CHUNK, _FileService(context, FileDistributor(context)).read_chunk)


@contextlib.asynccontextmanager
async def open_model_service(context: ProcessContext, host: ReplicaHost) -> AsyncIterator[FileDistributor]:
    """Yield the distributor through which this node stores the files that it builds."""
    distributor = FileDistributor(context)
    files = _FileService(context, distributor)
    tasks, receiver, plans = TaskRegistry(), OutputReceiver(), PlanCache(context)
    # Each thread that competes for the GIL delays every callback of the event loop; see journal/bugs/slow-ticks.md.
    small_job_lock = ExpiringLock(SMALL_JOB_HOLD_S)
    memory_budget = create_training_budget(context)
    trainer = ShardTrainer(context, host, receiver, plans, small_job_lock, memory_budget)
    builder, jobs = ModelBuilder(context, distributor, receiver, plans, small_job_lock, memory_budget), ResumableJobs()

    async def build_model(request: BuildModelRequest) -> BuildResult:
        build = functools.partial(builder.build_model, request)
        return await tasks.run_task(request.task_id, jobs.run_job(request.job_id, build) if request.job_id else build())

    async def run_inspection(request: CountRowsRequest, inspection: Coroutine[Any, Any, ResultT]) -> ResultT:
        return await (tasks.run_task(request.task_id, inspection) if request.task_id else inspection)

    server = context.rpc_server
    server.register(READ_MODEL_CHUNK, files.read_chunk)
    server.register(COPY_MODEL_FILE, files.copy_file)
    server.register(RETAIN_MODEL_FILES, files.retain_files)
    server.register(COUNT_ROWS, lambda request: run_inspection(request, trainer.count_rows(request)))
    server.register(FIND_TIME_LIMITS, lambda request: run_inspection(request, trainer.find_time_limits(request)))
    server.register(BUILD_DELTA, trainer.build_delta)
    server.register(CANCEL_DELTA, trainer.cancel_delta)
    server.register(SEND_ROWS, lambda request: tasks.run_task(request.task_id, trainer.send_rows(request)))
    server.register(BUILD_REPORT, lambda request: tasks.run_task(request.task_id, trainer.build_report(request)))
    server.register(BUILD_MODEL, build_model)
    server.register(CANCEL_JOB, jobs.cancel_job)
    server.register(ASSEMBLE_FILE, lambda request: tasks.run_task(request.task_id, builder.assemble_file(request)))
    server.register(RENEW_TASK, tasks.renew_task)
    server.register(WRITE_TASK_OUTPUT, receiver.accept_output)
    try:
        yield distributor
    finally:
        await jobs.close()


class _FileService:
    """Reads and writes have their own threads, so a slow disk delays nothing else. Work for it does not accumulate."""

    def __init__(self, context: ProcessContext, distributor: FileDistributor) -> None:
        self._context = context
        self._distributor = distributor
        self._store = ModelFileStore(context.node_config.data_directory / "models", is_durable=True)
        self._read_executor = ThreadPoolExecutor(_DISK_THREAD_COUNT, "model-read")
        self._write_executor = ThreadPoolExecutor(_DISK_THREAD_COUNT, "model-write")
        self._write_deadlines_s: dict[asyncio.Future[None], float] = {}
        self._listing_lock = asyncio.Lock()

    async def read_chunk(self, request: ChunkRequest) -> bytes:
        content = self._distributor.get_offered_content(request.digest)
        if content is not None:
            return slice_chunk(content, request.offset)
        return await asyncio.wrap_future(self._read_executor.submit(self._read_stored_chunk, request))

    def _read_stored_chunk(self, request: ChunkRequest) -> bytes:
        if (content := self._store.map_file(request.digest, verify_checksum=request.offset == 0)) is None:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"this node has no valid copy of model file {request.digest}")
        return slice_chunk(content, request.offset)

    async def copy_file(self, source: CopyRequest) -> Empty:
        if min(self._write_deadlines_s.values(), default=math.inf) < time.monotonic():
            raise DraftmarkError(ErrorCode.OVERLOADED, "this node's disk is still writing a model file that timed out")
        try:
            check = self._read_executor.submit(self._store.require_space, source.size_bytes, source.is_manifest)
            await asyncio.wrap_future(check)
            await self._write_copy(source)
        except OSError as error:
            if not is_disk_full(error):
                raise
            raise DraftmarkError(ErrorCode.OVERLOADED, f"this node's {DISK_FULL_MESSAGE}: {error.strerror}") from None
        return Empty()

    async def _write_copy(self, source: CopyRequest) -> None:
        content = self._distributor.get_offered_content(source.digest)
        if content is None:
            content = await FileDownload(self._context, source).fetch_content()
        arguments = source.digest, content, source.is_manifest
        write = asyncio.wrap_future(self._write_executor.submit(self._store.write_file, *arguments))
        self._write_deadlines_s[write] = time.monotonic() + compute_copy_timeout_s(source.size_bytes)
        write.add_done_callback(self._write_deadlines_s.pop)
        await write

    async def retain_files(self, request: RetainRequest) -> frozenset[str]:
        grace_s = FILE_GRACE_PERIOD_S if request.is_exhaustive else math.inf
        if self._listing_lock.locked():
            raise DraftmarkError(ErrorCode.OVERLOADED, "this node is still listing its model files")
        async with self._listing_lock:
            listing = self._read_executor.submit(self._store.retain_files, request.digests, grace_s)
            return frozenset(await asyncio.wrap_future(listing))
