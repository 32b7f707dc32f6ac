"""Divides a window's shards into groups that each train one piece, and collects the groups' results.

A piece's size follows its resolution more than its rows, so fewer pieces afford a finer model. The shards of a group
share a host, so no row crosses the network.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack

from draftmark.controller.model_messages import TRAIN_PIECE, BuildModelRequest, RowSource, ShardRows, TrainPieceRequest
from draftmark.controller.remote_tasks import OutputReceiver, run_remote_task
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.storage.model_transfer import SuspectNodes, get_node_address
from draftmark.tasks import gather_or_cancel

logger = logging.getLogger(__name__)

Group = tuple[RowSource, ...]  # The first source's node trains.
ResultHandler = Callable[[Group, bytes], Awaitable[None]]

_MIN_GROUP_ROW_COUNT = 2_500_000
_MAX_HELD_RESULT_COUNT = 6  # A large window's piece takes hundreds of megabytes.
_REPLICA_ROUND_COUNT = 3


def group_sources(sources_by_host: dict[str, list[RowSource]], row_count: int, slot_count: int) -> list[Group]:
    """Return at most `slot_count` groups for each host; fewer if that gives each more of the `row_count` rows."""
    rows_per_source = row_count / max(sum(map(len, sources_by_host.values())), 1)
    groups: list[Group] = []
    for sources in sources_by_host.values():
        group_count = max(1, min(slot_count, len(sources), int(len(sources) * rows_per_source / _MIN_GROUP_ROW_COUNT)))
        groups += [tuple(sources[first::group_count]) for first in range(group_count)]
    return groups


def _is_replica_failure(error: DraftmarkError) -> bool:
    return error.retryable or error.code is ErrorCode.CORRUPT_DATA


class PieceCollector:
    """Serves one job."""

    def __init__(
        self, context: ProcessContext, receiver: OutputReceiver, suspects: SuspectNodes, request: BuildModelRequest
    ) -> None:
        self._context = context
        self._receiver = receiver
        self._suspects = suspects
        self._request = request
        self._result_slots = asyncio.Semaphore(_MAX_HELD_RESULT_COUNT)

    def plan_groups(self, slot_count: int) -> list[Group]:
        sources_by_host = defaultdict(list)
        for rows in self._request.list_shard_rows():
            node_id = next(iter(self._list_replicas(rows.shard_id)), "")
            node = self._context.topology.nodes.get(node_id)
            sources_by_host[node.host_id if node else ""].append(RowSource(node_id, rows))
        if controller := self._context.topology.controller:  # Its event loop sets the pace of the watermark.
            for sources in sources_by_host.values():
                sources.sort(key=lambda source: source.node_id == controller.node_id)
        return group_sources(sources_by_host, self._request.row_count, slot_count)

    async def train_group(self, group: Group, layout: bytes | None, handle_result: ResultHandler) -> None:
        """Pass on the group's sketch or piece. After a failure, pass on one for each of its shards instead."""
        if len(group) > 1 and not any(source.node_id in self._suspects for source in group):
            try:
                return await self._run_task(group, layout, handle_result)
            except DraftmarkError as error:
                if not _is_replica_failure(error):
                    raise
                logger.warning("training %d shards on %s failed: %s", len(group), group[0].node_id, error)
        await gather_or_cancel(self._train_shard(source.rows, layout, handle_result) for source in group)

    async def _train_shard(self, rows: ShardRows, layout: bytes | None, handle_result: ResultHandler) -> None:
        """Run on the first replica that is alive and caught up."""
        cause = "it has no replicas"
        for round_index in range(_REPLICA_ROUND_COUNT):
            await asyncio.sleep(round_index)
            for node_id in self._list_replicas(rows.shard_id):
                try:
                    return await self._run_task((RowSource(node_id, rows),), layout, handle_result)
                except DraftmarkError as error:
                    if not _is_replica_failure(error):
                        raise
                    logger.warning("training shard %d on %s failed: %s", rows.shard_id, node_id, error)
                    self._suspects.add(node_id)
                    cause = error.message
        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"no replica trained shard {rows.shard_id}: {cause}")

    async def _run_task(self, group: Group, layout: bytes | None, handle_result: ResultHandler) -> None:
        context, chunks = self._context, list[bytes]()
        async with AsyncExitStack() as stack:

            async def add_chunk(chunk: bytes) -> None:
                if not chunks:
                    await stack.enter_async_context(self._result_slots)
                chunks.append(chunk)

            address = get_node_address(context, group[0].node_id)
            with self._receiver.receive_output(add_chunk) as task_id:
                task = TrainPieceRequest(task_id, context.address, group, self._request.queue, layout)
                await run_remote_task(context.rpc_client, address, TRAIN_PIECE, task, task_id, self._request.row_count)
            if chunks:
                content = await asyncio.to_thread(b"".join, chunks) if len(chunks) > 1 else chunks[0]
                chunks.clear()
                await handle_result(group, content)

    def _list_replicas(self, shard_id: int) -> list[str]:
        """The primary comes first: primaries are spread evenly, and a failover has replaced an unreachable one."""
        shard, epoch = self._context.topology.shards.get(shard_id), self._context.topology.epochs.get(shard_id)
        node_ids = dict.fromkeys((shard.replicas if shard else ()) + (epoch.members if epoch else ()))
        return sorted(node_ids, key=lambda node_id: (node_id in self._suspects, not epoch or node_id != epoch.primary))
