"""Calls that may run for hours. Heartbeats let each side notice within seconds that the other is paused or gone."""

import asyncio
import uuid
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from contextlib import contextmanager
from typing import Any, TypeVar

import msgspec

from draftmark.concurrency.tasks import cancel_tasks
from draftmark.controller.model_messages import (
    BUILD_MODEL,
    RENEW_TASK,
    WRITE_TASK_OUTPUT,
    BuildModelRequest,
    BuildResult,
    TaskHeartbeat,
    TaskOutput,
)
from draftmark.controller.view import MODEL_FORMAT_VERSION, ModelKind, ModelRecord
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.rpc import Empty, Method, RpcClient
from draftmark.storage.model_transfer import get_node_address

RequestT = TypeVar("RequestT")
ResponseT = TypeVar("ResponseT")

_HEARTBEAT_INTERVAL_S = 1.0
_HEARTBEAT_TIMEOUT_S = 4.0
_MAX_HEARTBEAT_TIMEOUT_S = 60.0
_ROWS_PER_HEARTBEAT_TIMEOUT_S = 100_000_000
_MAX_MISSED_HEARTBEAT_COUNT = 30
_MAX_DURATION_S = 30 * 86_400.0
_RESULT_CHUNK_BYTES = 8 << 20


async def run_remote_task(
    client: RpcClient,
    address: str,
    method: Method[RequestT, ResponseT],
    request: RequestT,
    task_id: str,
    row_count: int = 0,
) -> ResponseT:
    """A task of a larger `row_count` gets a longer heartbeat timeout: its node lags more, and a retry costs more."""
    timeout_s = min(_HEARTBEAT_TIMEOUT_S + row_count / _ROWS_PER_HEARTBEAT_TIMEOUT_S, _MAX_HEARTBEAT_TIMEOUT_S)
    call = asyncio.create_task(client.call(address, method, request, _MAX_DURATION_S))
    try:
        while not (await asyncio.wait([call], timeout=_HEARTBEAT_INTERVAL_S))[0]:
            await client.call(address, RENEW_TASK, TaskHeartbeat(task_id), timeout_s, is_liveness_probe=True)
        return call.result()
    finally:
        if not call.done():
            client.send(address, RENEW_TASK, TaskHeartbeat(task_id, is_cancelled=True))
        await cancel_tasks([call])


async def build_remote_model(context: ProcessContext, node_id: str, request: BuildModelRequest) -> BuildResult:
    address, request = get_node_address(context, node_id), msgspec.structs.replace(request, task_id=uuid.uuid4().hex)
    return await run_remote_task(context.rpc_client, address, BUILD_MODEL, request, request.task_id, request.row_count)


def create_model_record(request: BuildModelRequest, result: BuildResult, kind: ModelKind) -> ModelRecord:
    return ModelRecord(
        request.rows,
        kind,
        result.file,
        result.plan,
        MODEL_FORMAT_VERSION,
        key_sketch=result.key_sketch,
        time_limits=result.time_limits,
        max_row_bytes=request.max_bytes and request.max_bytes / request.table_row_count,
        plan_fit=result.plan_fit,
    )


class TaskRegistry:
    """The serving side of `run_remote_task`."""

    def __init__(self) -> None:
        self._tasks: dict[str, asyncio.Task[Any]] = {}
        self._missed_counts: dict[str, int] = {}

    async def run_task(self, task_id: str, coroutine: Coroutine[Any, Any, ResponseT]) -> ResponseT:
        task = self._tasks[task_id] = asyncio.create_task(coroutine)
        self._missed_counts[task_id] = 0
        try:
            while not task.done() and self._missed_counts[task_id] < _MAX_MISSED_HEARTBEAT_COUNT:
                await asyncio.wait([task], timeout=_HEARTBEAT_INTERVAL_S)
                self._missed_counts[task_id] += 1
            if not task.done() or task.cancelled():
                raise DraftmarkError(ErrorCode.UNAVAILABLE, f"task {task_id} was abandoned by its caller")
            return task.result()
        finally:
            del self._tasks[task_id], self._missed_counts[task_id]
            await cancel_tasks([task])

    async def renew_task(self, heartbeat: TaskHeartbeat) -> Empty:
        if (task := self._tasks.get(heartbeat.task_id)) is not None:
            self._missed_counts[heartbeat.task_id] = 0
            if heartbeat.is_cancelled:
                task.cancel()
        return Empty()


async def write_task_output(client: RpcClient, address: str, task_id: str, content: bytes) -> None:
    """Return once the task's caller, at `address`, has accepted `content`. The heartbeats bound the wait."""
    await client.call(address, WRITE_TASK_OUTPUT, TaskOutput(task_id, content), _MAX_DURATION_S)


async def write_task_result(client: RpcClient, address: str, task_id: str, content: bytes) -> None:
    """Write `content` in chunks, which the task's caller joins."""
    for start in range(0, len(content), _RESULT_CHUNK_BYTES):
        await write_task_output(client, address, task_id, content[start : start + _RESULT_CHUNK_BYTES])


class OutputReceiver:
    """The calling side of `write_task_output`. A handler that waits slows its task, which bounds memory."""

    def __init__(self) -> None:
        self._handlers: dict[str, Callable[[bytes], Awaitable[None]]] = {}
        self._waiting_calls: dict[str, asyncio.Future[None]] = {}

    @contextmanager
    def receive_output(self, handler: Callable[[bytes], Awaitable[None]]) -> Iterator[str]:
        """Yield the id of a new task, whose output goes to `handler`, in order."""
        task_id = uuid.uuid4().hex
        self._handlers[task_id] = handler
        try:
            yield task_id
        finally:
            del self._handlers[task_id]
            if call := self._waiting_calls.pop(task_id, None):
                call.cancel()

    async def accept_output(self, output: TaskOutput) -> Empty:
        if output.task_id not in self._handlers:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"task {output.task_id} was abandoned by its caller")
        call = self._waiting_calls[output.task_id] = asyncio.ensure_future(
            self._handlers[output.task_id](output.content)
        )
        await call
        return Empty()
