"""Builds one model file for the controller, from the shards' statistics or from delta files."""

import asyncio
import ctypes
import gc
import logging
import random
import uuid
from collections.abc import Callable
from typing import Any, TypeVar

from draftmark.controller.deltas import fetch_delta, merge_verified_deltas, verify_row_count
from draftmark.controller.model_messages import (
    TRAIN_SHARD,
    BuildModelRequest,
    DeltaRequest,
    ShardResult,
    ShardRows,
    TrainShardRequest,
)
from draftmark.controller.remote_tasks import run_remote_task
from draftmark.controller.view import ModelKind
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.delta import choose_sample_rate
from draftmark.model.merger import WindowMerger
from draftmark.node.shard_trainer import create_training_executor
from draftmark.replication.client import ShardClient
from draftmark.storage.model_files import FileReference
from draftmark.storage.model_transfer import FileDistributor, FileDownload, get_node_address
from draftmark.tasks import gather_or_cancel

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_MAX_PARALLEL_SHARD_COUNT = 128
_MIN_PARALLEL_SHARD_COUNT = 8
# Pieces arrive faster than they are added. A settled window's piece is up to about 6 times as large as its sketch.
_MAX_QUEUED_PIECE_BYTES = 2 << 30
_PIECE_BYTES_PER_SKETCH_BYTE = 6
_MAX_PARALLEL_FILE_COUNT = 4
_THREAD_COUNT = 4
_DELTA_TIMEOUT_S = 20.0
_DELTA_HEDGE_AFTER_S = 1.0
_REPLICA_ROUND_COUNT = 3
_MIN_TRIMMED_ROW_COUNT = 50_000_000
_TRIM_DELAY_S = 5.0  # By then, the threads of a cancelled job have usually released its merger.


def _trim_heap() -> None:
    """Return free pages to the system. glibc keeps those below the top of the heap: gigabytes after a large window."""
    gc.collect()
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


class ModelBuilder:
    def __init__(self, context: ProcessContext, distributor: FileDistributor) -> None:
        self._context = context
        self._distributor = distributor
        self._shard_client = ShardClient(context)
        self._executors = {is_urgent: create_training_executor(_THREAD_COUNT) for is_urgent in (False, True)}

    async def build_model(self, request: BuildModelRequest) -> FileReference:
        if request.delta_files or choose_sample_rate(request.row_count) == 1:
            deltas = await (self._download_deltas(request) if request.delta_files else self._fetch_all_rows(request))
            model = await self._compute(request, merge_verified_deltas, request.schema, deltas, request.row_count)
        else:
            try:
                model = await self._train_window(request)
            finally:
                if request.row_count >= _MIN_TRIMMED_ROW_COUNT:
                    asyncio.get_running_loop().call_later(_TRIM_DELAY_S, self._executors[False].submit, _trim_heap)
        return await self._distributor.store_file(model)

    async def _download_deltas(self, request: BuildModelRequest) -> list[bytes]:
        slots = asyncio.Semaphore(_MAX_PARALLEL_FILE_COUNT)

        async def download(file: FileReference) -> bytes:
            async with slots:
                return bytes(await FileDownload(self._context, file).fetch_content())

        return await gather_or_cancel(map(download, request.delta_files))

    async def _fetch_all_rows(self, request: BuildModelRequest) -> list[bytes]:
        results = await gather_or_cancel(
            fetch_delta(self._shard_client, DeltaRequest(rows, 1.0), _DELTA_TIMEOUT_S, _DELTA_HEDGE_AFTER_S)
            for rows in request.list_shard_rows()
        )
        return [result.content for result in results if result.row_count]

    async def _train_window(self, request: BuildModelRequest) -> bytes:
        merger = WindowMerger(request.schema, request.kind is ModelKind.SETTLED)
        sketch_slots = asyncio.Semaphore(_MAX_PARALLEL_SHARD_COUNT)
        shard_rows = request.list_shard_rows()
        # Consecutive shards often share a host, where their tasks would queue for its few slots.
        random.Random(0).shuffle(shard_rows)

        async def add_sketch(index: int) -> int:
            async with sketch_slots:
                sketch = await self._train_shard(shard_rows[index], request.is_urgent, None)
                if sketch.row_count:
                    await self._compute(request, merger.add_sketch, index, sketch.content)
                return len(sketch.content)

        async def add_piece(index: int) -> None:
            async with piece_slots:
                layout = await self._compute(request, merger.get_layout, index)
                piece = await self._train_shard(shard_rows[index], request.is_urgent, layout)
                await self._compute(request, merger.add_piece, index, piece.content)

        sketch_sizes = await gather_or_cancel(map(add_sketch, range(len(shard_rows))))
        await self._compute(request, merger.plan_layout)
        slot_count = _MAX_QUEUED_PIECE_BYTES // (_PIECE_BYTES_PER_SKETCH_BYTE * max([1, *sketch_sizes]))
        piece_slots = asyncio.Semaphore(min(max(slot_count, _MIN_PARALLEL_SHARD_COUNT), _MAX_PARALLEL_SHARD_COUNT))
        await gather_or_cancel(add_piece(index) for index, size_bytes in enumerate(sketch_sizes) if size_bytes)
        model = await self._compute(request, merger.build_model)
        await self._compute(request, verify_row_count, model, request.row_count)
        return model

    async def _train_shard(self, rows: ShardRows, is_urgent: bool, layout: bytes | None) -> ShardResult:
        """Run on the first replica that is alive and caught up."""
        shard_id, suspects = rows.shard_id, self._distributor.suspects
        cause = "it has no replicas"
        for round_index in range(_REPLICA_ROUND_COUNT):
            await asyncio.sleep(round_index)
            for node_id in sorted(self._list_replicas(shard_id), key=suspects.__contains__):
                task = TrainShardRequest(uuid.uuid4().hex, rows, is_urgent, layout)
                try:
                    address = get_node_address(self._context, node_id)
                    return await run_remote_task(self._context.rpc_client, address, TRAIN_SHARD, task, task.task_id)
                except DraftmarkError as error:
                    if not error.retryable and error.code is not ErrorCode.CORRUPT_DATA:
                        raise
                    logger.warning("training shard %d on %s failed: %s", shard_id, node_id, error)
                    suspects.add(node_id)
                    cause = error.message
        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"no replica trained shard {shard_id}: {cause}")

    def _list_replicas(self, shard_id: int) -> list[str]:
        """The primary comes first: primaries are spread evenly, and a failover has replaced an unreachable one."""
        shard, epoch = self._context.topology.shards.get(shard_id), self._context.topology.epochs.get(shard_id)
        node_ids = dict.fromkeys((shard.replicas if shard else ()) + (epoch.members if epoch else ()))
        return sorted(node_ids, key=lambda node_id: epoch is None or node_id != epoch.primary)

    async def _compute(self, request: BuildModelRequest, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        return await asyncio.get_running_loop().run_in_executor(
            self._executors[request.is_urgent], function, *arguments
        )
