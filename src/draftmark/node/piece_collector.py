"""Runs the summary and report tasks of a window on groups of shards, and collects their results."""

import asyncio
import logging
import math
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack
from typing import TypeVar

from draftmark.controller.model_messages import (
    COMBINE_REPORTS,
    TRAIN_PIECE,
    BuildModelRequest,
    CombineReportsRequest,
    RowSource,
    ShardRows,
    TrainPieceRequest,
)
from draftmark.controller.remote_tasks import OutputReceiver, run_remote_task
from draftmark.controller.replica_placement import REPLICA_COUNT
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.shard_groups import Group, group_sources
from draftmark.rpc import Empty, Method
from draftmark.storage.model_transfer import SuspectNodes, get_node_address
from draftmark.tasks import gather_bounded, gather_or_cancel

logger = logging.getLogger(__name__)

RequestT = TypeVar("RequestT")
ResultHandler = Callable[[bytes], Awaitable[None]]

MAX_DIRECT_REPORT_COUNT = 16  # With more groups, other nodes combine their reports for the merger.
_MAX_PARALLEL_GROUP_COUNT = 256
_MAX_HELD_RESULT_COUNT = 6
_MEMORY_BYTES_PER_RESULT = 1 << 30  # A large window's summary or report takes hundreds of megabytes.
_REPLICA_ROUND_COUNT = 3
_MIN_LARGE_WINDOW_BYTES = 50_000_000


def _is_replica_failure(error: DraftmarkError) -> bool:
    return error.retryable or error.code is ErrorCode.CORRUPT_DATA


class PieceCollector:
    """Serves one job."""

    def __init__(
        self,
        context: ProcessContext,
        receiver: OutputReceiver,
        suspects: SuspectNodes,
        request: BuildModelRequest,
        memory_bytes: int,
    ) -> None:
        self._context = context
        self._receiver = receiver
        self._suspects = suspects
        self._request = request
        self._memory_bytes = memory_bytes
        self._result_slots = asyncio.Semaphore(
            min(1 + memory_bytes // _MEMORY_BYTES_PER_RESULT, _MAX_HELD_RESULT_COUNT)
        )

    def plan_groups(self, slot_count: int) -> list[Group]:
        topology = self._context.topology
        # Merging a large window and reporting on it each take much memory, so no node does both if others can report.
        is_large = (self._request.max_bytes or 0) >= _MIN_LARGE_WINDOW_BYTES and topology.count_hosts() > REPLICA_COUNT
        avoided_id = self._context.node_config.node_id if is_large else None
        candidates = []
        for rows in self._request.list_shard_rows():
            node_ids = self._list_replicas(rows.shard_id)
            node_ids = [node_id for node_id in node_ids if node_id not in self._suspects] or node_ids or [""]
            node_ids = [node_id for node_id in node_ids if node_id != avoided_id] or node_ids
            candidates.append([RowSource(node_id, rows) for node_id in node_ids])
        hosts = defaultdict(str, {node_id: node.host_id for node_id, node in topology.nodes.items()})
        controller_id = topology.controller.node_id if topology.controller else ""
        return group_sources(candidates, hosts, self._request.row_count, slot_count, controller_id)

    async def train_groups(self, groups: list[Group], message: bytes, handle_result: ResultHandler) -> None:
        tasks = (self._train_group(group, message, handle_result) for group in groups)
        # Each running task holds a copy of the message.
        await gather_bounded(tasks, min(1 + self._memory_bytes // (8 * len(message)), _MAX_PARALLEL_GROUP_COUNT))

    async def collect_reports(self, groups: list[Group], message: bytes, handle_result: ResultHandler) -> None:
        """Like `train_groups`, but the reports that any node decodes grow only with the square root of the groups."""
        if len(groups) <= MAX_DIRECT_REPORT_COUNT:
            return await self.train_groups(groups, message, handle_result)
        count = math.isqrt(len(groups) // 2)  # A combined report takes about twice as long to decode.
        await gather_or_cancel(
            self._combine_groups(groups[first::count], message, handle_result) for first in range(count)
        )

    async def _combine_groups(self, groups: list[Group], message: bytes, handle_result: ResultHandler) -> None:
        """Pass on one report for all `groups`. After a failure, pass on one for each of them instead."""
        controller = self._context.topology.controller
        controller_id = controller.node_id if controller else ""
        node_id = min(
            (group[0].node_id for group in groups),
            key=lambda node_id: (node_id in self._suspects, node_id == controller_id, random.random()),
        )

        def create_task(task_id: str) -> CombineReportsRequest:
            return CombineReportsRequest(task_id, self._context.address, self._request, groups, message)

        try:
            return await self._run_task(node_id, COMBINE_REPORTS, create_task, handle_result)
        except DraftmarkError as error:
            if not _is_replica_failure(error):
                raise
            logger.warning("combining %d reports on %s failed: %s", len(groups), node_id, error)
        await self.train_groups(groups, message, handle_result)

    async def _train_group(self, group: Group, message: bytes, handle_result: ResultHandler) -> None:
        """Pass on the group's summary or report. After a failure, pass on one for each of its shards instead."""
        if len(group) > 1 and not any(source.node_id in self._suspects for source in group):
            try:
                return await self._train_piece(group, message, handle_result)
            except DraftmarkError as error:
                if not _is_replica_failure(error):
                    raise
                logger.warning("training %d shards on %s failed: %s", len(group), group[0].node_id, error)
        await gather_or_cancel(self._train_shard(source.rows, message, handle_result) for source in group)

    async def _train_shard(self, rows: ShardRows, message: bytes, handle_result: ResultHandler) -> None:
        """Run on the first replica that is alive and caught up."""
        cause = "it has no replicas"
        for round_index in range(_REPLICA_ROUND_COUNT):
            await asyncio.sleep(round_index)
            for node_id in self._list_replicas(rows.shard_id):
                try:
                    return await self._train_piece((RowSource(node_id, rows),), message, handle_result)
                except DraftmarkError as error:
                    if not _is_replica_failure(error):
                        raise
                    logger.warning("training shard %d on %s failed: %s", rows.shard_id, node_id, error)
                    self._suspects.add(node_id)
                    cause = error.message
        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"no replica trained shard {rows.shard_id}: {cause}")

    async def _train_piece(self, group: Group, message: bytes, handle_result: ResultHandler) -> None:
        def create_task(task_id: str) -> TrainPieceRequest:
            return TrainPieceRequest(task_id, self._context.address, group, self._request.queue, message)

        await self._run_task(group[0].node_id, TRAIN_PIECE, create_task, handle_result)

    async def _run_task(
        self,
        node_id: str,
        method: Method[RequestT, Empty],
        create_task: Callable[[str], RequestT],
        handle_result: ResultHandler,
    ) -> None:
        context, chunks = self._context, list[bytes]()
        async with AsyncExitStack() as stack:

            async def add_chunk(chunk: bytes) -> None:
                if not chunks:
                    await stack.enter_async_context(self._result_slots)
                chunks.append(chunk)

            address = get_node_address(context, node_id)
            with self._receiver.receive_output(add_chunk) as task_id:
                task = create_task(task_id)
                await run_remote_task(context.rpc_client, address, method, task, task_id, self._request.row_count)
            if chunks:
                content = await asyncio.to_thread(b"".join, chunks) if len(chunks) > 1 else chunks[0]
                chunks.clear()
                await handle_result(content)

    def _list_replicas(self, shard_id: int) -> list[str]:
        """The primary comes first: primaries are spread evenly, and a failover has replaced an unreachable one."""
        shard, epoch = self._context.topology.shards.get(shard_id), self._context.topology.epochs.get(shard_id)
        node_ids = dict.fromkeys((shard.replicas if shard else ()) + (epoch.members if epoch else ()))
        return sorted(node_ids, key=lambda node_id: (node_id in self._suspects, not epoch or node_id != epoch.primary))
