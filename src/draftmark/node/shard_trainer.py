"""Models the rows of a local replica. Deltas run at once; training waits for a slot and runs at low priority."""

import asyncio
import functools
import hmac
import os
import secrets
import sys
import tempfile
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pyarrow as pa

from draftmark.config import NodeConfig
from draftmark.controller.model_messages import DeltaRequest, ShardResult, ShardRows, TrainShardRequest
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.delta import build_delta
from draftmark.model.shard_fit import fit_piece, sketch_rows
from draftmark.node.replica_host import ReplicaHost
from draftmark.storage.host_slots import hold_slot

# At the lowest priority, a preempted thread that holds the GIL would stall the node's event loop on a busy host.
TRAINING_NICENESS = 10
_CORES_PER_SLOT = 3
_SLOT_TIMEOUT_S = 5.0
_CATCH_UP_TIMEOUT_S = 2.0
_DELTA_THREAD_COUNT = 3
_MAX_DELTA_QUEUE_LENGTH = 256


def create_training_executor(thread_count: int) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(thread_count, "training", _lower_thread_priority)


def _lower_thread_priority() -> None:
    if sys.platform == "linux":  # Elsewhere the priority belongs to the whole process.
        thread_id = threading.get_native_id()
        os.setpriority(os.PRIO_PROCESS, thread_id, max(TRAINING_NICENESS, os.getpriority(os.PRIO_PROCESS, thread_id)))


def count_training_slots() -> int:
    """Return the number of concurrent urgent tasks on this host; as many other tasks may run beside them."""
    core_count = len(os.sched_getaffinity(0)) if sys.platform == "linux" else psutil.cpu_count()
    return max(1, core_count // _CORES_PER_SLOT)


class ShardTrainer:
    def __init__(self, config: NodeConfig, host: ReplicaHost) -> None:
        self._host = host
        self._slot_count = count_training_slots()
        # The secret makes the name in the shared temporary directory unpredictable to other users.
        name = hmac.digest(config.secret.encode(), f"slots {os.getuid()} {config.host_id}".encode(), "sha256")[:12]
        self._slot_prefix = f"{tempfile.gettempdir()}/draftmark-{name.hex()}"
        self._training_executor = create_training_executor(2 * self._slot_count + 2)
        self._delta_executor = ThreadPoolExecutor(_DELTA_THREAD_COUNT, "delta")
        self._delta_queue_length = 0

    async def build_delta(self, request: DeltaRequest) -> ShardResult:
        if self._delta_queue_length >= _MAX_DELTA_QUEUE_LENGTH:
            raise DraftmarkError(ErrorCode.OVERLOADED, f"{_MAX_DELTA_QUEUE_LENGTH} deltas are queued on this node")
        # Samples must be independent between shards and ticks, or their errors would not cancel.
        seed = secrets.randbits(63)
        self._delta_queue_length += 1
        try:
            return await self._model_rows(
                request.rows,
                lambda chunks: build_delta(request.rows.schema, chunks, request.sample_rate, seed),
                self._delta_executor,
            )
        finally:
            self._delta_queue_length -= 1

    async def train_shard(self, request: TrainShardRequest) -> ShardResult:
        if not await self._count_rows(request.rows):
            return ShardResult(0, b"")
        schema = request.rows.schema
        fit = (
            functools.partial(sketch_rows, schema)
            if request.layout is None
            else functools.partial(fit_piece, schema, request.layout)
        )
        slot_prefix = Path(self._slot_prefix + ("-urgent" if request.is_urgent else "-merge"))
        async with hold_slot(slot_prefix, self._slot_count, _SLOT_TIMEOUT_S):
            return await self._model_rows(request.rows, fit, self._training_executor)

    async def _count_rows(self, rows: ShardRows) -> int:
        store = self._host.get_store(rows.shard_id)
        await store.wait_closed(rows.through_tick, _CATCH_UP_TIMEOUT_S)
        return store.count_rows(rows.after_tick, rows.through_tick).get(rows.schema.table_id, 0)

    async def _model_rows(
        self, rows: ShardRows, fit: Callable[[Iterable[pa.Table]], bytes], executor: ThreadPoolExecutor
    ) -> ShardResult:
        row_count = await self._count_rows(rows)
        if not row_count:
            return ShardResult(0, b"")
        chunks = self._host.get_store(rows.shard_id).read_rows(rows.schema, rows.after_tick, rows.through_tick)
        cancellation = threading.Event()
        try:
            content = await asyncio.get_running_loop().run_in_executor(
                executor, fit, _iterate_until_cancelled(chunks, cancellation)
            )
        finally:
            cancellation.set()
        return ShardResult(row_count, content)


def _iterate_until_cancelled(chunks: Iterable[pa.Table], cancellation: threading.Event) -> Iterator[pa.Table]:
    for chunk in chunks:
        if cancellation.is_set():
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "training was cancelled")
        yield chunk
