"""Collects the reports of a job from groups of shards, so that each shard's rows are in exactly one report."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack

from draftmark.concurrency.tasks import gather_bounded, gather_or_cancel
from draftmark.controller.model_messages import MAX_SPREAD_HOST_COUNT, BuildModelRequest, ShardRows
from draftmark.controller.remote_tasks import OutputReceiver, run_remote_task
from draftmark.coordinator.context import ProcessContext, ping_node
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.report_messages import BUILD_REPORT, ReportRequest, ReportSource, ReportTask
from draftmark.node.shard_groups import Group, group_sources, list_primary_nodes
from draftmark.node.training_memory import estimate_task_bytes, is_rebuild
from draftmark.node.training_threads import count_training_slots
from draftmark.storage.model_transfer import SuspectNodes, get_node_address

logger = logging.getLogger(__name__)

ReportHandler = Callable[[bytes], Awaitable[None]]

_MAX_PARALLEL_GROUP_COUNT = 256
_MAX_CONNECTING_COUNT, _CONNECT_TIMEOUT_S = 3, 3.0
_MAX_HELD_REPORT_COUNT = 4
_REPLICA_ROUND_COUNT = 3


class ReportCollector:
    """Serves one job."""

    def __init__(
        self, context: ProcessContext, receiver: OutputReceiver, suspects: SuspectNodes, request: BuildModelRequest
    ) -> None:
        self._context = context
        self._receiver = receiver
        self._suspects = suspects
        self._request = request
        self._connect_slots = asyncio.Semaphore(_MAX_CONNECTING_COUNT)
        self._report_slots = asyncio.Semaphore(_MAX_HELD_REPORT_COUNT)

    def plan_groups(self, row_count: int) -> list[Group]:
        """Return the groups that report on `row_count` rows of the job's shards."""
        topology = self._context.topology
        is_avoided = topology.count_hosts() > MAX_SPREAD_HOST_COUNT
        avoided_ids = {self._context.node_config.node_id, *self._request.avoided_node_ids} if is_avoided else set()
        candidates, primary_ids = [], list_primary_nodes(topology)
        for rows in self._request.list_shard_rows():
            node_ids = self._list_replicas(rows.shard_id)
            node_ids = [node_id for node_id in node_ids if node_id not in self._suspects] or node_ids or [""]
            node_ids = [node_id for node_id in node_ids if node_id in primary_ids] or node_ids
            node_ids = [node_id for node_id in node_ids if node_id not in avoided_ids] or node_ids
            candidates.append([ReportSource(node_id, rows) for node_id in node_ids])
        hosts = defaultdict(str, {node_id: node.host_id for node_id, node in topology.nodes.items()})
        controller_id = topology.controller.node_id if topology.controller else ""
        # This host's slot count stands for every host's. It sets only the number of reports.
        row_bytes = self._request.schema.raw_row_bytes
        return group_sources(candidates, hosts, row_count, row_bytes, count_training_slots(), controller_id)

    async def collect_reports(self, task: ReportTask, handle_report: ReportHandler) -> None:
        """Pass on each report that has rows, once its task has succeeded. A failed task's output is discarded."""
        request, groups = self._request, self.plan_groups(self._request.row_count)
        memory_bytes = estimate_task_bytes(request, max(len(groups), 1))

        async def fetch_report(group: Group) -> DraftmarkError | None:
            """Return the error of a task that another replica may not have. The handler's errors end the job."""
            chunks = list[bytes]()
            async with AsyncExitStack() as stack:

                async def add_chunk(chunk: bytes) -> None:
                    if not chunks:
                        await stack.enter_async_context(self._report_slots)
                    chunks.append(chunk)

                with self._receiver.receive_output(add_chunk) as task_id:
                    options = request.queue, request.is_small_job, memory_bytes, is_rebuild(request)
                    error = await self._run_task(ReportRequest(task_id, self._context.address, group, task, *options))
                if chunks and not error:
                    content = await asyncio.to_thread(b"".join, chunks) if len(chunks) > 1 else chunks[0]
                    chunks.clear()
                    await handle_report(content)
                return error

        async def collect_shard(rows: ShardRows) -> None:
            """Use the first replica that is alive and caught up."""
            cause = "it has no replicas"
            for round_index in range(_REPLICA_ROUND_COUNT):
                await asyncio.sleep(round_index)
                for node_id in self._list_replicas(rows.shard_id):
                    if not (error := await fetch_report((ReportSource(node_id, rows),))):
                        return
                    cause = error.message
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"no replica trained shard {rows.shard_id}: {cause}")

        async def collect_group(group: Group) -> None:
            """After a failure, collect one report for each of the group's shards instead."""
            has_suspect = any(source.node_id in self._suspects for source in group)
            if has_suspect or await fetch_report(group):
                await gather_or_cancel(collect_shard(source.rows) for source in group)

        await gather_bounded(map(collect_group, groups), _MAX_PARALLEL_GROUP_COUNT)

    async def _run_task(self, task: ReportRequest) -> DraftmarkError | None:
        context, node_id = self._context, task.sources[0].node_id
        try:
            await self._connect_node(node_id)
            address, row_count = get_node_address(context, node_id), self._request.row_count
            await run_remote_task(context.rpc_client, address, BUILD_REPORT, task, task.task_id, row_count)
        except DraftmarkError as error:
            if not error.retryable and error.code is not ErrorCode.CORRUPT_DATA:
                raise
            shard_ids = [source.rows.shard_id for source in task.sources]
            logger.warning("the report on shards %s failed on %s: %s", shard_ids, node_id, error)
            if len(shard_ids) == 1:
                self._suspects.add(node_id)
            return error
        return None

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
