"""Models the rows on this host. Deltas run at once; training waits for a slot and runs at low priority."""

import asyncio
import contextvars
import functools
import hmac
import itertools
import os
import secrets
import sys
import tempfile
import threading
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, closing, nullcontext
from pathlib import Path

import msgspec
import psutil
import pyarrow as pa

from draftmark.controller.host_memory import read_host_memory
from draftmark.controller.model_messages import (
    SEND_ROWS,
    CountRowsRequest,
    DeltaRequest,
    RetainedReport,
    RowSource,
    SendRowsRequest,
    ShardRows,
    TrainingQueue,
    TrainPieceRequest,
)
from draftmark.controller.remote_tasks import OutputReceiver, run_remote_task, write_task_output, write_task_result
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.heap import trim_heap
from draftmark.model.compact_delta import CompactDeltaBuilder
from draftmark.model.delta import build_delta
from draftmark.model.training.window_training import answer_request, split_answer
from draftmark.node.replica_host import ReplicaHost
from draftmark.node.report_partitions import ReportStore
from draftmark.node.row_pipe import RowPipe, encode_next_chunk
from draftmark.node.training_memory import MemoryBudget
from draftmark.query_budget import QueryBudget
from draftmark.rpc import Empty
from draftmark.storage.host_slots import hold_slot
from draftmark.storage.model_transfer import get_node_address
from draftmark.tasks import ExpiringLock, gather_bounded, gather_or_cancel

# At the lowest priority, a preempted thread that holds the GIL would stall the node's event loop on a busy host.
TRAINING_NICENESS = 10
# Background scans have niceness 5, and must not starve the jobs that keep the number of models low.
_SMALL_HOST_NICENESSES = {TrainingQueue.URGENT: 2, TrainingQueue.MERGE: 3, TrainingQueue.BULK: 4}
_CORES_PER_SLOT = 3
_MEMORY_BYTES_PER_LARGE_SLOT = 4 << 30  # For a first-level report and summary beside one other report.
_SLOT_TIMEOUT_S = 5.0
_CATCH_UP_TIMEOUT_S = 2.0
_DELTA_THREAD_COUNT = 3
_MAX_DELTA_QUEUE_LENGTH = 256
_MAX_PARALLEL_SOURCE_COUNT = 3


def create_training_executor(thread_count: int, queue: TrainingQueue | None = None) -> ThreadPoolExecutor:
    # A host with more slots has cores that the scan threads leave free, and may share them with gateways.
    is_small_host = count_training_slots() == 1
    niceness = _SMALL_HOST_NICENESSES.get(queue, TRAINING_NICENESS) if queue and is_small_host else TRAINING_NICENESS
    return ThreadPoolExecutor(thread_count, "training", _lower_thread_priority, (niceness,))


def create_delta_executors() -> dict[bool, ThreadPoolExecutor]:
    """Return threads of normal priority, by `BuildModelRequest.is_large`. Small deltas mostly hold the GIL."""
    return {False: ThreadPoolExecutor(1, "delta"), True: ThreadPoolExecutor(_DELTA_THREAD_COUNT, "delta")}


def _lower_thread_priority(niceness: int) -> None:
    if sys.platform == "linux":  # Elsewhere the priority belongs to the whole process.
        thread_id = threading.get_native_id()
        os.setpriority(os.PRIO_PROCESS, thread_id, max(niceness, os.getpriority(os.PRIO_PROCESS, thread_id)))


def count_training_slots() -> int:
    """Return the number of concurrent tasks of each TrainingQueue on this host."""
    core_count = len(os.sched_getaffinity(0)) if sys.platform == "linux" else psutil.cpu_count()
    return max(1, core_count // _CORES_PER_SLOT)


def _model_rows(build: Callable[[Iterator[pa.Table]], bytes], pipe: RowPipe) -> bytes:
    """Return the result of `build`, or nothing if there are no rows."""
    chunks = pipe.iterate_chunks()
    first_chunk = next(chunks, None)
    return b"" if first_chunk is None else build(itertools.chain([first_chunk], chunks))


class ShardTrainer:
    def __init__(
        self,
        context: ProcessContext,
        host: ReplicaHost,
        receiver: OutputReceiver,
        reports: ReportStore,
        small_job_lock: ExpiringLock,
        memory_budget: MemoryBudget,
    ) -> None:
        self._memory_budget = memory_budget
        self._context = context
        self._host = host
        self._receiver = receiver
        self._reports = reports
        self._small_job_lock = small_job_lock
        self._slot_count = count_training_slots()
        self._large_slot_count = max(1, read_host_memory().total_bytes // _MEMORY_BYTES_PER_LARGE_SLOT)
        # The secret makes the name in the shared temporary directory unpredictable to other users.
        config = context.node_config
        name = hmac.digest(config.secret.encode(), f"slots {os.getuid()} {config.host_id}".encode(), "sha256")[:12]
        self._slot_prefix = f"{tempfile.gettempdir()}/draftmark-{name.hex()}"
        self._slot_queues: dict[str, asyncio.Semaphore] = {}
        self._executors = {queue: create_training_executor(2 * self._slot_count + 2, queue) for queue in TrainingQueue}
        # Training threads wait for other nodes' reads, so a shared pool could deadlock.
        self._read_executor = create_training_executor(len(TrainingQueue))
        self._count_executor = create_training_executor(2)
        self._delta_executors = create_delta_executors()
        self._delta_task_ids: dict[asyncio.Task[bytes], str] = {}
        self._compact_builder = CompactDeltaBuilder()

    async def count_rows(self, request: CountRowsRequest) -> list[int]:
        store = self._host.get_store(request.shard_id)
        ticks = [tick for *_, tick in request.ranges] + [schema.tombstone_tick for schema in request.schemas.values()]
        await store.wait_closed(max(ticks, default=0), _CATCH_UP_TIMEOUT_S)
        counters = [store.open_row_counter(request.schemas[table_id], *ticks) for table_id, *ticks in request.ranges]
        with QueryBudget(""):  # Stops the thread if the call is abandoned.
            counting = self._count_executor.submit(
                contextvars.copy_context().run, lambda: [each() for each in counters]
            )
            return await asyncio.wrap_future(counting)

    async def build_delta(self, request: DeltaRequest) -> bytes:
        if len(self._delta_task_ids) >= _MAX_DELTA_QUEUE_LENGTH:
            raise DraftmarkError(ErrorCode.OVERLOADED, f"{_MAX_DELTA_QUEUE_LENGTH} deltas are queued on this node")
        task = asyncio.current_task()
        assert task is not None
        self._delta_task_ids[task] = request.task_id
        try:
            chunks = [await self._open_rows(rows) for rows in request.shard_rows]
            with closing(RowPipe(itertools.chain(*chunks), has_writer=False)) as pipe:
                build = functools.partial(self._sample_rows, request)
                executor = self._delta_executors[request.is_large]
                return await asyncio.get_running_loop().run_in_executor(executor, _model_rows, build, pipe)
        finally:
            del self._delta_task_ids[task]

    async def cancel_delta(self, task_id: str) -> Empty:
        for task, other_id in self._delta_task_ids.items():
            if other_id == task_id:
                task.cancel()
        return Empty()

    async def train_piece(self, request: TrainPieceRequest) -> Empty:
        node_id = request.sources[0].node_id
        local_chunks = [await self._open_rows(source.rows) for source in request.sources if source.node_id == node_id]
        other_sources = [source for source in request.sources if source.node_id != node_id]
        with closing(RowPipe(itertools.chain(*local_chunks), has_writer=True)) as pipe:

            async def read_sources() -> bytes:
                reads = (self._read_source(source, pipe) for source in other_sources)
                await gather_bounded(reads, _MAX_PARALLEL_SOURCE_COUNT)
                pipe.finish_writing()
                return b""

            async def train_rows() -> bytes:
                seed, available_bytes = secrets.randbits(63), read_host_memory().available_bytes
                train = functools.partial(answer_request, request.message, seed=seed, available_bytes=available_bytes)
                return await asyncio.get_running_loop().run_in_executor(
                    self._executors[request.queue], _model_rows, train, pipe
                )

            slot_name = request.queue + "-small" * request.is_small
            # First-level tasks have memory slots of their own, since deltas would accumulate behind a long job.
            memory_slot_name = f"memory-{slot_name}" if request.queue is TrainingQueue.URGENT else "memory"
            async with (
                self._hold_slot(slot_name, self._slot_count),
                self._hold_slot(memory_slot_name, self._large_slot_count) if request.is_large else nullcontext(),
                self._memory_budget.reserve_bytes(slot_name + "-rebuild" * request.is_rebuild, request.memory_bytes),
                self._small_job_lock.hold_lock() if request.is_small else nullcontext(),
            ):
                content, _ = await gather_or_cancel([train_rows(), read_sources()])
        if content and request.retains_report:
            future = self._executors[request.queue].submit(split_answer, request.message, content)
            self._reports.add_report(request.task_id, await asyncio.wrap_future(future))
            content = msgspec.msgpack.encode(RetainedReport(request.task_id, request.sources))
        if request.is_large:
            self._executors[request.queue].submit(trim_heap)
        await write_task_result(self._context.rpc_client, request.output_address, request.task_id, content)
        return Empty()

    async def send_rows(self, request: SendRowsRequest) -> Empty:
        chunks = await self._open_rows(request.rows)
        while content := await asyncio.get_running_loop().run_in_executor(
            self._read_executor, encode_next_chunk, chunks
        ):
            await write_task_output(self._context.rpc_client, request.output_address, request.task_id, content)
        return Empty()

    @asynccontextmanager
    async def _hold_slot(self, name: str, slot_count: int) -> AsyncIterator[None]:
        """A node's tasks start in their order of arrival. In random order, each job would be the last on some host."""
        queue = self._slot_queues.setdefault(name, asyncio.Semaphore(slot_count))
        async with queue, hold_slot(Path(f"{self._slot_prefix}-{name}"), slot_count, _SLOT_TIMEOUT_S):
            yield

    def _sample_rows(self, request: DeltaRequest, chunks: Iterator[pa.Table]) -> bytes:
        # Samples must be independent between shards and ticks, or their errors would not cancel.
        arguments = request.shard_rows[0].schema, chunks, request.sample_rate, secrets.randbits(63)
        return (
            self._compact_builder.build_delta(*arguments, request.offer) if request.offer else build_delta(*arguments)
        )

    async def _read_source(self, source: RowSource, pipe: RowPipe) -> None:
        address = get_node_address(self._context, source.node_id)
        with self._receiver.receive_output(pipe.write_chunk) as task_id:
            request = SendRowsRequest(task_id, self._context.address, source.rows)
            await run_remote_task(self._context.rpc_client, address, SEND_ROWS, request, task_id)

    async def _open_rows(self, rows: ShardRows) -> Iterator[pa.Table]:
        store = self._host.get_store(rows.shard_id)
        await store.wait_closed(rows.through_tick, _CATCH_UP_TIMEOUT_S)
        # The merger verifies the row count, so rows that retention has dropped cannot go unnoticed.
        after_tick = max(rows.after_tick, store.get_dropped_tick(rows.schema.table_id))
        return store.read_rows(rows.schema, after_tick, rows.through_tick)
