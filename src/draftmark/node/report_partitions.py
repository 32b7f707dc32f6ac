"""Keeps the partitions of this node's reports, and adds one partition of all nodes' reports for a merger."""

import asyncio
import secrets
from concurrent.futures import Executor
from functools import partial

from draftmark.controller.model_messages import (
    READ_PARTITION,
    CombineReportsRequest,
    ReadPartitionRequest,
)
from draftmark.controller.remote_tasks import write_task_result
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.training.window_training import combine_answers
from draftmark.rpc import Empty
from draftmark.storage.hedging import run_hedged
from draftmark.storage.model_transfer import get_node_address
from draftmark.tasks import gather_bounded

_MAX_RETENTION_S = 3600.0  # Of a report whose merger has failed to release it.
_MAX_STORED_BYTES = 256 << 20  # About six reports on the largest window.
_READ_TIMEOUT_S, _CHECK_TIMEOUT_S = 30.0, 5.0
_MAX_PARALLEL_READ_COUNT = 4  # Most reads open a connection, which takes more CPU time than the transfer.
_READ_ATTEMPT_COUNT = 2


class ReportStore:
    """Past `_MAX_STORED_BYTES`, it drops the oldest reports, which their mergers then request again."""

    def __init__(self) -> None:
        self._reports: dict[str, tuple[list[bytes], asyncio.TimerHandle]] = {}

    def add_report(self, report_id: str, partitions: list[bytes]) -> None:
        timer = asyncio.get_running_loop().call_later(_MAX_RETENTION_S, self._reports.pop, report_id)
        self._reports[report_id] = partitions, timer
        while len(self._reports) > 1 and self._count_bytes() > _MAX_STORED_BYTES:
            self._reports.pop(next(iter(self._reports)))[1].cancel()

    def _count_bytes(self) -> int:
        return sum(len(content) for partitions, _ in self._reports.values() for content in partitions)

    async def read_partition(self, request: ReadPartitionRequest) -> bytes:
        if request.report_id not in self._reports:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"this node does not have report {request.report_id}")
        return b"" if request.partition is None else self._reports[request.report_id][0][request.partition]

    async def release_report(self, report_id: str) -> Empty:
        if report_id in self._reports:
            self._reports.pop(report_id)[1].cancel()
        return Empty()


async def fetch_partition(context: ProcessContext, node_id: str, report_id: str, partition: int | None) -> bytes:
    request = ReadPartitionRequest(report_id, partition)
    timeout_s = _CHECK_TIMEOUT_S if partition is None else _READ_TIMEOUT_S
    return await context.rpc_client.call(get_node_address(context, node_id), READ_PARTITION, request, timeout_s)


async def combine_partition(context: ProcessContext, executor: Executor, request: CombineReportsRequest) -> Empty:
    answers: list[bytes] = []

    async def fetch_answer(node_id: str, report_id: str) -> None:
        # All combining nodes connect to all reporting ones at once, so a connection attempt can time out.
        fetch = partial(fetch_partition, context, node_id, report_id, request.partition)
        answers.append(await run_hedged([fetch] * _READ_ATTEMPT_COUNT, _READ_TIMEOUT_S))

    await gather_bounded((fetch_answer(*report) for report in request.reports), _MAX_PARALLEL_READ_COUNT)
    future = executor.submit(combine_answers, request.message, answers, secrets.randbits(63))
    content = await asyncio.wrap_future(future)
    await write_task_result(context.rpc_client, request.output_address, request.task_id, content)
    return Empty()
