"""Builds one model file for the controller, from the shards' statistics or from delta files."""

import asyncio
import ctypes
import gc
from collections.abc import Callable
from typing import Any, TypeVar

from draftmark.controller.deltas import fetch_delta, merge_verified_deltas, verify_row_count
from draftmark.controller.model_messages import BuildModelRequest, DeltaRequest, TrainingQueue
from draftmark.controller.remote_tasks import OutputReceiver
from draftmark.controller.view import ModelKind
from draftmark.coordinator.context import ProcessContext
from draftmark.model.delta import choose_sample_rate
from draftmark.model.training.merger import WindowMerger
from draftmark.node.piece_collector import PieceCollector
from draftmark.node.shard_groups import Group
from draftmark.node.shard_trainer import count_training_slots, create_training_executor
from draftmark.replication.client import ShardClient
from draftmark.storage.model_files import FileReference
from draftmark.storage.model_transfer import FileDistributor, FileDownload
from draftmark.tasks import gather_bounded, gather_or_cancel

ResultT = TypeVar("ResultT")

_MAX_PARALLEL_GROUP_COUNT = 256
_MAX_PARALLEL_FILE_COUNT = 4
_THREAD_COUNT = 4
_DELTA_TIMEOUT_S = 20.0
_DELTA_HEDGE_AFTER_S = 1.0
_MIN_TRIMMED_ROW_COUNT = 50_000_000
_TRIM_DELAY_S = 5.0  # By then, the threads of a cancelled job have usually released its merger.


def _trim_heap() -> None:
    """Return free pages to the system. glibc keeps those below the top of the heap: gigabytes after a large window."""
    gc.collect()
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


class ModelBuilder:
    def __init__(self, context: ProcessContext, distributor: FileDistributor, receiver: OutputReceiver) -> None:
        self._context = context
        self._distributor = distributor
        self._receiver = receiver
        self._shard_client = ShardClient(context)
        self._executors = {queue: create_training_executor(_THREAD_COUNT) for queue in TrainingQueue}

    async def build_model(self, request: BuildModelRequest) -> FileReference:
        if request.delta_files or choose_sample_rate(request.row_count) == 1:
            deltas = await (self._download_deltas(request) if request.delta_files else self._fetch_all_rows(request))
            model = await self._compute(request, merge_verified_deltas, request.schema, deltas, request.row_count)
        else:
            try:
                model = await self._train_window(request)
            finally:
                if request.row_count >= _MIN_TRIMMED_ROW_COUNT:
                    asyncio.get_running_loop().call_later(
                        _TRIM_DELAY_S, self._executors[request.queue].submit, _trim_heap
                    )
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
        merger = WindowMerger(request.schema, request.kind is ModelKind.SETTLED, request.max_bytes)
        collector = PieceCollector(self._context, self._receiver, self._distributor.suspects, request)
        sketched_groups: list[Group] = []

        async def add_sketch(group: Group, sketch: bytes) -> None:
            sketched_groups.append(group)
            await self._compute(request, merger.add_sketch, len(sketched_groups) - 1, sketch)

        async def add_pieces(index: int) -> None:
            layout = await self._compute(request, merger.get_layout, index)
            await collector.train_group(
                sketched_groups[index], layout, lambda _, piece: self._compute(request, merger.add_piece, index, piece)
            )

        # This host's slot count stands for every host's. It sets only the number of pieces.
        groups = collector.plan_groups(count_training_slots())
        await gather_bounded(
            (collector.train_group(group, None, add_sketch) for group in groups), _MAX_PARALLEL_GROUP_COUNT
        )
        await self._compute(request, merger.plan_layout)
        await gather_bounded(map(add_pieces, range(len(sketched_groups))), _MAX_PARALLEL_GROUP_COUNT)
        model = await self._compute(request, merger.build_model)
        await self._compute(request, verify_row_count, model, request.row_count)
        return model

    async def _compute(self, request: BuildModelRequest, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        return await asyncio.get_running_loop().run_in_executor(self._executors[request.queue], function, *arguments)
