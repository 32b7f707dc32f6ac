"""Runs the summary and report tasks of a window on groups of shards, and collects their results."""

import asyncio
import itertools
import logging
import random
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable, Iterator
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager
from typing import Any, NamedTuple, TypeVar

import msgspec

from draftmark.controller.model_messages import (
    COMBINE_REPORTS,
    MAX_SPREAD_HOST_COUNT,
    RELEASE_REPORT,
    TRAIN_PIECE,
    BuildModelRequest,
    CombineReportsRequest,
    RetainedReport,
    RowSource,
    ShardRows,
    TrainingQueue,
    TrainPieceRequest,
)
from draftmark.controller.remote_tasks import OutputReceiver, run_remote_task
from draftmark.coordinator.context import ProcessContext, ping_node
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.report_partitions import fetch_partition
from draftmark.node.shard_groups import Group, group_sources, list_primary_nodes
from draftmark.node.training_memory import WINDOW_BYTES_PER_KEY, estimate_task_bytes
from draftmark.replication.placement_rules import REPLICA_COUNT
from draftmark.rpc import Empty, Method
from draftmark.storage.model_transfer import SuspectNodes, get_node_address
from draftmark.tasks import gather_bounded, gather_or_cancel

logger = logging.getLogger(__name__)

RequestT = TypeVar("RequestT")
ResultHandler = Callable[[bytes], Awaitable[None]]

_PARTITION_ATTEMPT_COUNT = 3
_MAX_PARALLEL_GROUP_COUNT = 256
_MAX_CONNECTING_COUNT, _CONNECT_TIMEOUT_S = 3, 3.0
_MAX_HELD_RESULT_COUNT = 6
_MEMORY_BYTES_PER_RESULT = 1 << 30  # A large window's summary or report takes hundreds of megabytes.
_REPLICA_ROUND_COUNT = 3
_MIN_LARGE_WINDOW_BYTES = 50_000_000


def _is_replica_failure(error: DraftmarkError) -> bool:
    return error.retryable or error.code is ErrorCode.CORRUPT_DATA


@contextmanager
def _log_replica_failure(activity: str) -> Iterator[None]:
    """Suppress the errors that another node may not have."""
    try:
        yield
    except DraftmarkError as error:
        if not _is_replica_failure(error):
            raise
        logger.warning("%s failed: %s", activity, error)


class _Round(NamedTuple):
    message: bytes
    handle_result: ResultHandler
    retains_report: bool
    is_summary: bool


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
        self._is_large = (request.max_bytes or 0) >= _MIN_LARGE_WINDOW_BYTES
        self._connect_slots = asyncio.Semaphore(_MAX_CONNECTING_COUNT)
        self._result_slots = asyncio.Semaphore(
            min(1 + memory_bytes // _MEMORY_BYTES_PER_RESULT, _MAX_HELD_RESULT_COUNT)
        )

    def plan_groups(self, slot_count: int) -> list[Group]:
        topology = self._context.topology
        # Merging a large window and reporting on it each take much memory, so no node does both if others can report.
        is_avoided = topology.count_hosts() > (REPLICA_COUNT if self._is_large else MAX_SPREAD_HOST_COUNT)
        avoided_ids = {self._context.node_config.node_id, *self._request.avoided_node_ids} if is_avoided else set()
        candidates, primary_ids = [], list_primary_nodes(topology)
        for rows in self._request.list_shard_rows():
            node_ids = self._list_replicas(rows.shard_id)
            node_ids = [node_id for node_id in node_ids if node_id not in self._suspects] or node_ids or [""]
            node_ids = [node_id for node_id in node_ids if node_id in primary_ids] or node_ids
            node_ids = [node_id for node_id in node_ids if node_id not in avoided_ids] or node_ids
            candidates.append([RowSource(node_id, rows) for node_id in node_ids])
        hosts = defaultdict(str, {node_id: node.host_id for node_id, node in topology.nodes.items()})
        controller_id = topology.controller.node_id if topology.controller else ""
        return group_sources(candidates, hosts, self._request.row_count, slot_count, controller_id)

    async def train_groups(
        self,
        groups: list[Group],
        message: bytes,
        handle_result: ResultHandler,
        retains_report: bool = False,
        is_summary: bool = False,
    ) -> None:
        training_round = _Round(message, handle_result, retains_report, is_summary)
        await self._gather_tasks((self._train_group(group, training_round) for group in groups), message)

    @asynccontextmanager
    async def retain_reports(self, groups: list[Group], message: bytes) -> AsyncIterator[list[RetainedReport]]:
        """Yield the reports of all `groups`, which stay on their nodes until the context ends."""
        reports: list[RetainedReport] = []
        try:
            await self._add_reports(reports, groups, message)
            yield reports
        finally:
            for report in reports:
                if node := self._context.topology.nodes.get(report.node_id):
                    self._context.rpc_client.send(node.address, RELEASE_REPORT, report.report_id)

    async def combine_reports(
        self, reports: list[RetainedReport], partition_count: int, message: bytes, handle_result: ResultHandler
    ) -> None:
        """Pass on one report for each partition, which another node has added up from all `reports`.

        Partitions are coded independently, so a lost report is replaced only for those that are still pending.
        """
        pending = set(range(partition_count))

        async def combine_partition(partition: int, node_id: str) -> None:
            def create_task(task_id: str) -> CombineReportsRequest:
                ids = random.sample([(report.node_id, report.report_id) for report in reports], len(reports))
                return CombineReportsRequest(
                    task_id, self._context.address, ids, partition, self._request.queue, message
                )

            with _log_replica_failure(f"combining partition {partition} on {node_id}"):
                await self._run_task(node_id, COMBINE_REPORTS, create_task, handle_result)
                pending.remove(partition)

        async def replace_if_lost(report: RetainedReport) -> None:
            with _log_replica_failure(f"checking a report on {report.node_id}"):
                await fetch_partition(self._context, report.node_id, report.report_id, None)
                return
            reports.remove(report)
            self._suspects.add(report.node_id)
            await self._add_reports(reports, [report.sources], message)

        for _ in range(_PARTITION_ATTEMPT_COUNT):
            node_ids = itertools.cycle(self._rank_nodes(reports))
            await self._gather_tasks(map(combine_partition, sorted(pending), node_ids), message)
            if not pending:
                return
            await gather_or_cancel(map(replace_if_lost, list(reports)))
        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"no node combined the report partitions {sorted(pending)}")

    async def _add_reports(self, reports: list[RetainedReport], groups: list[Group], message: bytes) -> None:
        async def add_report(content: bytes) -> None:
            reports.append(msgspec.msgpack.decode(content, type=RetainedReport))

        await self.train_groups(groups, message, add_report, retains_report=True)

    async def _gather_tasks(self, tasks: Iterable[Coroutine[Any, Any, None]], message: bytes) -> None:
        # Each running task holds a copy of the message.
        await gather_bounded(tasks, min(1 + self._memory_bytes // (8 * len(message)), _MAX_PARALLEL_GROUP_COUNT))

    def _rank_nodes(self, reports: list[RetainedReport]) -> list[str]:
        """Prefer the nodes that reported first: they have the fastest or the least loaded cores."""
        controller = self._context.topology.controller
        busy_ids = {self._context.node_config.node_id, controller.node_id if controller else ""}
        busy_ids |= self._request.avoided_node_ids
        node_ids = dict.fromkeys(report.node_id for report in reports)
        return sorted(node_ids, key=lambda node_id: (node_id in self._suspects, node_id in busy_ids))

    async def _train_group(self, group: Group, training_round: _Round) -> None:
        """Pass on the group's summary or report. After a failure, pass on one for each of its shards instead."""
        if len(group) > 1 and not any(source.node_id in self._suspects for source in group):
            with _log_replica_failure(f"training {len(group)} shards on {group[0].node_id}"):
                return await self._train_piece(group, training_round)
        await gather_or_cancel(self._train_shard(source.rows, training_round) for source in group)

    async def _train_shard(self, rows: ShardRows, training_round: _Round) -> None:
        """Run on the first replica that is alive and caught up."""
        cause = "it has no replicas"
        for round_index in range(_REPLICA_ROUND_COUNT):
            await asyncio.sleep(round_index)
            for node_id in self._list_replicas(rows.shard_id):
                try:
                    return await self._train_piece((RowSource(node_id, rows),), training_round)
                except DraftmarkError as error:
                    if not _is_replica_failure(error):
                        raise
                    logger.warning("training shard %d on %s failed: %s", rows.shard_id, node_id, error)
                    self._suspects.add(node_id)
                    cause = error.message
        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"no replica trained shard {rows.shard_id}: {cause}")

    async def _train_piece(self, group: Group, training_round: _Round) -> None:
        (message, handle_result, retains_report, is_summary), queue = training_round, self._request.queue

        base = None if is_summary else self._request.base  # An extension reports on the whole window.
        max_bytes = max(self._request.max_bytes or 0, base.max_bytes if base else 0)
        is_large = max_bytes + WINDOW_BYTES_PER_KEY * self._request.key_count >= _MIN_LARGE_WINDOW_BYTES
        # A first-level summary overtakes the previous job's report, so that its plan is ready when that report ends.
        is_small = self._request.is_small_job or (is_summary and queue is TrainingQueue.URGENT)
        memory_bytes, is_rebuild = estimate_task_bytes(self._request, max_bytes), self._request.is_rebuild

        def create_task(task_id: str) -> TrainPieceRequest:
            address = self._context.address
            return TrainPieceRequest(
                task_id, address, group, queue, message, retains_report, is_large, is_small, memory_bytes, is_rebuild
            )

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

            await self._connect_node(node_id)
            address = get_node_address(context, node_id)
            with self._receiver.receive_output(add_chunk) as task_id:
                task = create_task(task_id)
                await run_remote_task(context.rpc_client, address, method, task, task_id, self._request.row_count)
            if chunks:
                content = await asyncio.to_thread(b"".join, chunks) if len(chunks) > 1 else chunks[0]
                chunks.clear()
                await handle_result(content)

    async def _connect_node(self, node_id: str) -> None:
        """Start tasks only as fast as this node can open connections.

        Hundreds at once stall a small server for seconds. Its peers then look for detours, which opens yet more.
        """
        nodes = self._context.topology.nodes
        if len(nodes) > MAX_SPREAD_HOST_COUNT and (node := nodes.get(node_id)):
            async with self._connect_slots:
                await ping_node(self._context.rpc_client, node, _CONNECT_TIMEOUT_S)

    def _list_replicas(self, shard_id: int) -> list[str]:
        """The primary comes first: primaries are spread evenly, and a failover has replaced an unreachable one."""
        shard, epoch = self._context.topology.shards.get(shard_id), self._context.topology.epochs.get(shard_id)
        node_ids = dict.fromkeys((shard.replicas if shard else ()) + (epoch.members if epoch else ()))
        return sorted(node_ids, key=lambda node_id: (node_id in self._suspects, not epoch or node_id != epoch.primary))
