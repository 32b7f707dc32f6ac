"""Reports on the rows of this host. Deltas run at once; other reports wait for a slot and run at low priority."""

import asyncio
import contextvars
import functools
import hmac
import itertools
import os
import secrets
import tempfile
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager, closing, nullcontext
from pathlib import Path
from typing import TypeVar

import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.query_budget import QueryBudget
from draftmark.concurrency.tasks import ExpiringLock, gather_bounded, gather_or_cancel
from draftmark.controller.host_memory import read_host_memory
from draftmark.controller.model_messages import CountRowsRequest, ShardRows, TimeLimits, TrainingQueue
from draftmark.controller.remote_tasks import OutputReceiver, run_remote_task, write_task_output, write_task_result
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.fitting.learned_controls import add_learned_columns, add_learned_values
from draftmark.model.fitting.pilots import draw_pilot_report
from draftmark.model.fitting.reports import fit_report
from draftmark.node.plan_cache import SETTINGS, PlanCache
from draftmark.node.replica_host import ReplicaHost
from draftmark.node.report_messages import (
    SEND_ROWS,
    DeltaRequest,
    FitTask,
    ReportRequest,
    ReportSource,
    ReportTask,
    SendRowsRequest,
)
from draftmark.node.row_pipe import RowPipe, encode_next_chunk
from draftmark.node.training_memory import MemoryBudget
from draftmark.node.training_threads import (
    SpareCoreMeter,
    count_training_slots,
    create_delta_executors,
    create_training_executor,
)
from draftmark.rpc import Empty
from draftmark.storage.hidden_columns import offset_sequence_numbers
from draftmark.storage.host_slots import hold_slot
from draftmark.storage.model_transfer import get_node_address
from draftmark.storage.shard_store import ShardStore

ResultT = TypeVar("ResultT")
RowFitter = Callable[[Iterator[pa.Table]], bytes]

_MEMORY_BYTES_PER_LARGE_SLOT = 4 << 30
_MIN_LARGE_TASK_BYTES = 600 << 20
_SLOT_TIMEOUT_S = 5.0
_CATCH_UP_TIMEOUT_S = 2.0
_MAX_DELTA_QUEUE_LENGTH = 256
_MAX_PARALLEL_SOURCE_COUNT = 3


def _model_rows(build: RowFitter, pipe: RowPipe) -> bytes:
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
        plans: PlanCache,
        small_job_lock: ExpiringLock,
        memory_budget: MemoryBudget,
    ) -> None:
        self._memory_budget = memory_budget
        self._context = context
        self._host = host
        self._receiver = receiver
        self._plans = plans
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

    async def count_rows(self, request: CountRowsRequest) -> list[int]:
        return await self._inspect_ranges(request, ShardStore.open_row_counter)

    async def find_time_limits(self, request: CountRowsRequest) -> list[TimeLimits | None]:
        return await self._inspect_ranges(request, ShardStore.open_time_limit_finder)

    async def _inspect_ranges(
        self,
        request: CountRowsRequest,
        open_function: Callable[[ShardStore, TableSchema, int, int], Callable[[], ResultT]],
    ) -> list[ResultT]:
        store = self._host.get_store(request.shard_id)
        ticks = [tick for *_, tick in request.ranges] + [schema.tombstone_tick for schema in request.schemas.values()]
        await store.wait_closed(max(ticks, default=0), _CATCH_UP_TIMEOUT_S)
        for table_id, after_tick, through_tick in request.ranges:
            await store.wait_resolved(request.schemas[table_id], after_tick, through_tick, _CATCH_UP_TIMEOUT_S)
        functions = [open_function(store, request.schemas[table_id], *ticks) for table_id, *ticks in request.ranges]
        with QueryBudget(""):  # Stops the thread if the call is abandoned.
            future = self._count_executor.submit(contextvars.copy_context().run, lambda: [each() for each in functions])
            return await asyncio.wrap_future(future)

    async def build_delta(self, request: DeltaRequest) -> bytes:
        if len(self._delta_task_ids) >= _MAX_DELTA_QUEUE_LENGTH:
            raise DraftmarkError(ErrorCode.OVERLOADED, f"{_MAX_DELTA_QUEUE_LENGTH} deltas are queued on this node")
        task = asyncio.current_task()
        assert task is not None
        self._delta_task_ids[task] = request.task_id
        try:
            build = await self._create_fitter(request.shard_rows[0], request.task)
            chunks = [await self._open_rows(rows, None) for rows in request.shard_rows]
            with closing(RowPipe(itertools.chain(*chunks), has_writer=False)) as pipe:
                executor = self._delta_executors[request.is_large]
                return await asyncio.get_running_loop().run_in_executor(executor, _model_rows, build, pipe)
        finally:
            del self._delta_task_ids[task]

    async def cancel_delta(self, task_id: str) -> Empty:
        for task, other_id in self._delta_task_ids.items():
            if other_id == task_id:
                task.cancel()
        return Empty()

    async def build_report(self, request: ReportRequest) -> Empty:
        node_id, task = request.sources[0].node_id, request.task
        deletion_count = task.deletion_count if isinstance(task, FitTask) else None
        build = await self._create_fitter(request.sources[0].rows, task)
        local_rows = [source.rows for source in request.sources if source.node_id == node_id]
        local_chunks = [await self._open_rows(rows, deletion_count) for rows in local_rows]
        other_sources = [source for source in request.sources if source.node_id != node_id]
        with closing(RowPipe(itertools.chain(*local_chunks), has_writer=True)) as pipe:

            async def read_sources() -> bytes:
                reads = (self._read_source(source, deletion_count, pipe) for source in other_sources)
                await gather_bounded(reads, _MAX_PARALLEL_SOURCE_COUNT)
                pipe.finish_writing()
                return b""

            async def fit_rows() -> bytes:
                executor = self._executors[request.queue]
                return await asyncio.get_running_loop().run_in_executor(executor, _model_rows, build, pipe)

            slot_name = request.queue + "-small" * request.is_small
            is_large = request.memory_bytes >= _MIN_LARGE_TASK_BYTES
            # Windows of new rows have memory slots of their own, since deltas would accumulate behind a long job.
            memory_slot_name = f"memory-{slot_name}" if request.queue is TrainingQueue.URGENT else "memory"
            can_wait = request.queue is not TrainingQueue.URGENT and not request.is_small
            async with (
                self._hold_slot(slot_name, self._slot_count),
                self._hold_spare_slot(slot_name) if can_wait else nullcontext(),
                self._hold_slot(memory_slot_name, self._large_slot_count) if is_large else nullcontext(),
                self._memory_budget.reserve_bytes(slot_name + "-rebuild" * request.is_rebuild, request.memory_bytes),
                self._small_job_lock.hold_lock() if request.is_small else nullcontext(),
            ):
                content, _ = await gather_or_cancel([fit_rows(), read_sources()])
        await write_task_result(self._context.rpc_client, request.output_address, request.task_id, content)
        return Empty()

    async def send_rows(self, request: SendRowsRequest) -> Empty:
        chunks = await self._open_rows(request.rows, request.deletion_count)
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

    def _hold_spare_slot(self, name: str) -> AbstractAsyncContextManager[None]:
        return hold_slot(Path(f"{self._slot_prefix}-spare-{name}"), SpareCoreMeter().count_slots, _SLOT_TIMEOUT_S)

    async def _create_fitter(self, rows: ShardRows, task: ReportTask) -> RowFitter:
        """Each attempt has a seed of its own, so no two samples or dithers that are ever added share their draws."""
        seed, measures = secrets.randbits(64), rows.learned_measures
        schema = add_learned_columns(rows.schema, measures)
        if isinstance(task, FitTask):
            shared = await self._plans.load_plan(schema, task.plan)
            fit = functools.partial(fit_report, schema, shared, task.report_format, seed=seed, settings=SETTINGS)
        else:
            settings = replace(SETTINGS, learned_sets=task.learned_sets)
            fit = functools.partial(draw_pilot_report, schema, task.row_count, seed=seed, settings=settings)
        return (lambda chunks: fit(add_learned_values(measures, chunks))) if measures else fit

    async def _read_source(self, source: ReportSource, deletion_count: int | None, pipe: RowPipe) -> None:
        address = get_node_address(self._context, source.node_id)
        with self._receiver.receive_output(pipe.write_chunk) as task_id:
            request = SendRowsRequest(task_id, self._context.address, source.rows, deletion_count)
            await run_remote_task(self._context.rpc_client, address, SEND_ROWS, request, task_id)

    async def _open_rows(self, rows: ShardRows, deletion_count: int | None) -> Iterator[pa.Table]:
        store = self._host.get_store(rows.shard_id)
        await store.wait_closed(max(rows.through_tick, rows.schema.tombstone_tick), _CATCH_UP_TIMEOUT_S)
        await store.wait_resolved(rows.schema, rows.after_tick, rows.through_tick, _CATCH_UP_TIMEOUT_S)
        # The merger verifies the row count, so rows that retention has dropped cannot go unnoticed.
        after_tick = max(rows.after_tick, store.get_dropped_tick(rows.schema.table_id))
        if deletion_count is not None:
            return store.read_deleted_rows(rows.schema, deletion_count, after_tick, rows.through_tick)
        chunks = store.read_rows(rows.schema, after_tick, rows.through_tick)
        return offset_sequence_numbers(rows.schema, rows.shard_id, chunks)
