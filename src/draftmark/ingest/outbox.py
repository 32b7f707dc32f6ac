"""The queue of commands from one gateway to one shard."""

import asyncio
import time
from collections import deque
from typing import NamedTuple

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.messages import WRITE, WriteRequest
from draftmark.replication.client import ShardClient
from draftmark.storage.commands import AppendRows, Command, Result, decode_results, encode_entry

COMMAND_TIMEOUT_S = 20.0
CALL_TIMEOUT_S = 10.0
UNWRITABLE_AFTER_S = 6.0  # Longer than a failover, which is no reason to move keys.
RETRY_DELAY_S = 0.05
MAX_ENTRY_BYTES = 8 << 20  # A larger command is sent alone.
_COMMAND_OVERHEAD_BYTES = 128


class _QueuedCommand(NamedTuple):
    command: Command
    future: asyncio.Future[Result] | None
    deadline_s: float


class ShardOutbox:
    """Sends its commands in order, one log entry at a time, and retries each until COMMAND_TIMEOUT_S.

    The queue is bounded by that timeout and by the writer's admission of batches.
    """

    def __init__(self, shard_id: int, shard_client: ShardClient) -> None:
        self.shard_id = shard_id
        self._shard_client = shard_client
        self._queue: deque[_QueuedCommand] = deque()
        self._sender: asyncio.Task[None] | None = None
        self._is_flush_requested = False
        self._unanswered_since_s: float | None = None

    @property
    def is_writable(self) -> bool:
        return self._unanswered_since_s is None or time.monotonic() - self._unanswered_since_s < UNWRITABLE_AFTER_S

    def submit_command(self, command: Command) -> asyncio.Future[Result]:
        """Queue `command` for the next flush and return its result."""
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        self._queue.append(_QueuedCommand(command, future, time.monotonic() + COMMAND_TIMEOUT_S))
        return future

    def post_command(self, command: Command) -> None:
        """Queue `command` for the next flush, best effort."""
        self._queue.append(_QueuedCommand(command, None, time.monotonic() + COMMAND_TIMEOUT_S))

    def flush_commands(self, min_age_s: float = 0.0) -> None:
        """Start sending if a command has been queued for `min_age_s`. An unanswered shard is probed regardless."""
        is_sending = self._sender is not None and not self._sender.done()
        has_due_command = self._queue and self._queue[0].deadline_s - COMMAND_TIMEOUT_S + min_age_s <= time.monotonic()
        if has_due_command or (self._unanswered_since_s is not None and not is_sending):
            self._is_flush_requested = True
            if not is_sending:
                self._sender = asyncio.create_task(self._send_entries())

    async def close(self) -> None:
        if self._sender is not None:
            self._sender.cancel()
            await asyncio.wait([self._sender])

    async def _send_entries(self) -> None:
        while self._is_flush_requested:
            items = self._take_commands()
            self._is_flush_requested = bool(self._queue)
            self._unanswered_since_s = self._unanswered_since_s or time.monotonic()
            request = WriteRequest(self.shard_id, memoryview(encode_entry([item.command for item in items])))
            try:
                response = await self._shard_client.call_primary(self.shard_id, WRITE, request, CALL_TIMEOUT_S)
            except DraftmarkError as error:
                self._queue.extendleft(reversed(items))
                self._fail_commands(error, 0 if error.retryable else len(items))
                self._is_flush_requested = bool(self._queue)
                await asyncio.sleep(RETRY_DELAY_S)
                continue
            self._unanswered_since_s = None
            for item, result in zip(items, decode_results(response.results), strict=True):
                if item.future is not None and not item.future.done():
                    item.future.set_result(result)

    def _take_commands(self) -> list[_QueuedCommand]:
        items: list[_QueuedCommand] = []
        size_bytes = 0
        while self._queue:
            command = self._queue[0].command
            size_bytes += _COMMAND_OVERHEAD_BYTES
            size_bytes += sum(map(len, command.columns)) if isinstance(command, AppendRows) else 0
            if items and size_bytes > MAX_ENTRY_BYTES:
                break
            items.append(self._queue.popleft())
        return items

    def _fail_commands(self, cause: DraftmarkError, min_count: int) -> None:
        """Fail the first `min_count` commands and those past their deadline."""
        # OVERLOADED tells a client that nothing was stored, which other shards may already contradict.
        code = ErrorCode.UNAVAILABLE if cause.retryable else cause.code
        while self._queue and (min_count > 0 or self._queue[0].deadline_s <= time.monotonic()):
            min_count -= 1
            future = self._queue.popleft().future
            if future is not None and not future.done():
                future.set_exception(DraftmarkError(code, f"cannot write to shard-{self.shard_id}: {cause.message}"))
