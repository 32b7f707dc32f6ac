"""The queue of commands from one gateway to one shard."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable, Sequence
from itertools import takewhile
from typing import NamedTuple

from msgspec.structs import replace

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.messages import WRITE, WriteOrder, WriteRequest, WriteResponse
from draftmark.ingest.write_order import PrimaryClock, Sender, confirm_senders
from draftmark.replication.client import ShardClient
from draftmark.storage.commands import AppendRows, CloseTick, Command, Result, decode_results, encode_entry
from draftmark.storage.shard_state import MAX_TICK

COMMAND_TIMEOUT_S = 20.0
CALL_TIMEOUT_S = 10.0
UNWRITABLE_AFTER_S = 6.0  # Longer than a failover, which is no reason to move keys.
RETRY_DELAY_S = 0.05
MAX_ENTRY_BYTES = 8 << 20  # Of uncompressed rows. A larger command shares its entry with no other rows.
MAX_SHARED_COMMAND_BYTES = 32 << 20  # The shard might refuse a larger command, so it has an entry to itself.
MIN_LARGE_ENTRY_BYTES = 1 << 20
MAX_ENTRY_DURATION_S = 1.5
_MAX_CONFIRMATION_COUNT = 3
_MAX_SMALL_COMMAND_COUNT = 16_384  # Per entry.
_COMMAND_OVERHEAD_BYTES = 128
_COLUMN_OVERHEAD_BYTES = 48  # Each command has its schema, which takes up to four times this per column.


class _QueuedCommand(NamedTuple):
    command: Command
    future: asyncio.Future[Result] | None
    deadline_s: float
    size_bytes: int = 0  # Positive if it has rows.
    renew_leases: Callable[[], Command] | None = None
    senders: Sequence[Sender] = ()  # Of each piece.

    @property
    def is_keyed(self) -> bool:
        return bool(self.senders) and isinstance(self.command, AppendRows) and bool(self.command.schema.primary_key)

    @property
    def age_s(self) -> float:
        return time.monotonic() - self.deadline_s + COMMAND_TIMEOUT_S


class EntryWindow:
    """Limits a gateway's large entries in flight: a slow one halves the limit, and a quick one raises it.

    Shards share their nodes' logs. An entry for each at once can make a sync take so long that primaries hand over,
    and all of those entries are then written again.
    """

    def __init__(self) -> None:
        self._max_count = math.inf
        self._senders: set[ShardOutbox] = set()
        self._waiters: dict[ShardOutbox, None] = {}  # In order of arrival.

    def acquire_slot(self, outbox: "ShardOutbox") -> bool:
        """Return False, and keep the position of `outbox`, if it must wait. A shard that is down holds no slot."""
        self._waiters[outbox] = None
        earlier = takewhile(lambda each: each is not outbox, self._waiters)
        if sum(each.is_writable for each in (*self._senders, *earlier)) >= self._max_count:
            return False
        del self._waiters[outbox]
        self._senders.add(outbox)
        return True

    def cancel_wait(self, outbox: "ShardOutbox") -> None:
        self._waiters.pop(outbox, None)

    def release_slot(self, outbox: "ShardOutbox", duration_s: float | None) -> None:
        """`duration_s` is None for an entry that failed."""
        if outbox in self._senders and duration_s is not None:
            is_slow = duration_s > MAX_ENTRY_DURATION_S
            self._max_count = (
                max(min(self._max_count, len(self._senders)) / 2, 1) if is_slow else self._max_count + 0.25
            )
        self._senders.discard(outbox)


def _measure_keyed_age_s(items: list[_QueuedCommand]) -> float | None:
    start_times_s = [sender.start_time_s for item in items if item.is_keyed for sender in item.senders]
    return time.monotonic() - max(start_times_s) if start_times_s else None


class ShardOutbox:
    """Sends its commands one log entry at a time, and retries each until COMMAND_TIMEOUT_S.

    Commands without rows overtake those with rows, so that a backlog cannot delay the renewal of a lease.
    The queues are bounded by that timeout and by the writer's admission of batches.
    """

    def __init__(
        self,
        shard_id: int,
        shard_client: ShardClient,
        window: EntryWindow,
        get_issued_tick: Callable[[], int] = lambda: 0,
    ) -> None:
        self.shard_id = shard_id
        self.last_error = ""  # Since the last entry with rows that was stored.
        self._get_issued_tick = get_issued_tick
        self._shard_client = shard_client
        self._window = window
        self._small_queue: deque[_QueuedCommand] = deque()
        self._row_queue: deque[_QueuedCommand] = deque()
        self._queues = (self._small_queue, self._row_queue)
        self._sender: asyncio.Task[None] | None = None
        self._is_flush_requested = False
        self._unanswered_since_s: float | None = None
        self._clock = PrimaryClock()
        self._refusal_time_s = -math.inf
        self._is_resending = False  # Whether the last entry with rows was refused.

    @property
    def is_writable(self) -> bool:
        return self._unanswered_since_s is None or time.monotonic() - self._unanswered_since_s < UNWRITABLE_AFTER_S

    @property
    def backlog_s(self) -> float:
        """For how long the oldest unsent rows have waited."""
        return self._row_queue[0].age_s if self._row_queue else 0.0

    def submit_rows(
        self, command: AppendRows, renew_leases: Callable[[], Command], senders: Sequence[Sender] = ()
    ) -> asyncio.Future[Result]:
        """Like `submit_command`. `renew_leases` returns `command` with its newest leases when it is sent."""
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        deadline_s, size_bytes = (
            time.monotonic() + COMMAND_TIMEOUT_S,
            command.measure_columns() + _COMMAND_OVERHEAD_BYTES + _COLUMN_OVERHEAD_BYTES * len(command.schema.columns),
        )
        self._row_queue.append(_QueuedCommand(command, future, deadline_s, size_bytes, renew_leases, senders))
        return future

    def submit_command(self, command: Command) -> asyncio.Future[Result]:
        """Queue `command` for the next flush and return its result."""
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        self._small_queue.append(_QueuedCommand(command, future, time.monotonic() + COMMAND_TIMEOUT_S))
        return future

    def post_command(self, command: Command) -> None:
        """Queue `command` for the next flush, best effort."""
        self._small_queue.append(_QueuedCommand(command, None, time.monotonic() + COMMAND_TIMEOUT_S))

    def flush_commands(self, min_age_s: float = 0.0) -> None:
        """Start sending if a command has been queued for `min_age_s`. An unanswered shard is probed regardless."""
        is_sending = self._sender is not None and not self._sender.done()
        has_due_command = any(queue and queue[0].age_s >= min_age_s for queue in self._queues)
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
            self._fail_expired_commands(f"the command waited for {COMMAND_TIMEOUT_S:.0f} s")
            items = self._take_commands()
            self._is_flush_requested = any(self._queues)
            if not items and self._row_queue and self._unanswered_since_s is None:
                await asyncio.sleep(RETRY_DELAY_S)
                continue
            if items and items[-1].size_bytes and (tick := self._get_issued_tick()):
                # A shard that has missed ticks would give new rows an old stamp, which may already have expired.
                items.insert(0, _QueuedCommand(CloseTick(tick), None, 0.0))
            request, senders = await self._build_request(items)
            sent_at_s = time.monotonic()
            self._unanswered_since_s = self._unanswered_since_s or sent_at_s
            try:
                response = await self._write_entry(request, items, senders)
            except DraftmarkError as error:
                self._window.release_slot(self, None)
                self.last_error = error.message
                if error.retryable:
                    self._requeue_commands(items)
                for item in () if error.retryable else items:
                    self._fail_command(item, error.code, error.message)
                self._fail_expired_commands(error.message)
                self._is_flush_requested = any(self._queues)
                await asyncio.sleep(RETRY_DELAY_S)
                continue
            self._window.release_slot(self, None if response.is_refused else time.monotonic() - sent_at_s)
            self._unanswered_since_s = None
            if response.is_refused:
                self._requeue_commands(items)
                self._is_flush_requested = self._is_resending = True
                self._refusal_time_s = time.monotonic()
                continue
            if items and items[-1].size_bytes:
                self.last_error, self._is_resending = "", False
            for item, result in zip(items, decode_results(response.results), strict=True):
                if item.future is not None and not item.future.done():
                    item.future.set_result(result)

    async def _write_entry(
        self, request: WriteRequest, items: list[_QueuedCommand], senders: list[Sender]
    ) -> WriteResponse:
        """Confirm a refused entry that the primary has kept, unless one of `senders` is abandoned."""
        for attempt_index in range(_MAX_CONFIRMATION_COUNT + 1):
            response = await self._shard_client.call_primary(self.shard_id, WRITE, request, CALL_TIMEOUT_S)
            if response.time is None:  # A new primary of release 0.5.0 would apply only the empty entry.
                return WriteResponse(b"", is_refused=True) if attempt_index else response
            self._clock.add_sample(response.time, response.is_refused)
            if not response.kept_entry_id:
                break
            confirmed_time_s = await confirm_senders()
            if any(sender.is_abandoned for sender in senders):
                break
            confirmed_time = self._clock.convert_time(confirmed_time_s)
            order = WriteOrder(confirmed_time, _measure_keyed_age_s(items), True, kept_entry_id=response.kept_entry_id)
            request = WriteRequest(self.shard_id, memoryview(encode_entry([CloseTick(0)])), order)
        return response

    async def _build_request(self, items: list[_QueuedCommand]) -> tuple[WriteRequest, list[Sender]]:
        """Return the request, and the senders of the pieces that it can store.

        A piece of an abandoned write gets an expired lease, unless only a deletion can override it and none has.
        """
        confirmed_time_s = min((sender.start_time_s for item in items for sender in item.senders), default=math.inf)
        if is_confirmed := _measure_keyed_age_s(items) is not None or confirmed_time_s <= self._refusal_time_s:
            confirmed_time_s = await confirm_senders()
        commands = [item.renew_leases() if item.renew_leases else item.command for item in items]
        for index, (item, command) in enumerate(zip(items, commands, strict=True)):
            if is_confirmed and isinstance(command, AppendRows) and any(each.is_abandoned for each in item.senders):
                pairs = zip(command.pieces, item.senders, strict=True)
                pieces = [replace(piece, lease_tick=-MAX_TICK) if each.is_abandoned else piece for piece, each in pairs]
                commands[index] = replace(command, pieces=pieces)
        entry = memoryview(encode_entry(commands))
        order = WriteOrder(
            self._clock.convert_time(confirmed_time_s) if confirmed_time_s < math.inf else None,
            _measure_keyed_age_s(items),
            self._is_resending,
        )
        senders = [each for item in items for each in item.senders if not (is_confirmed and each.is_abandoned)]
        return WriteRequest(self.shard_id, entry, order), senders

    def _requeue_commands(self, items: list[_QueuedCommand]) -> None:
        for item in reversed(items):
            (self._row_queue if item.size_bytes else self._small_queue).appendleft(item)

    def _take_commands(self) -> list[_QueuedCommand]:
        items: list[_QueuedCommand] = []
        size_bytes = 0
        while self._row_queue and (not items or size_bytes + self._row_queue[0].size_bytes <= MAX_ENTRY_BYTES):
            items.append(self._row_queue.popleft())
            size_bytes += items[-1].size_bytes
        if size_bytes < MIN_LARGE_ENTRY_BYTES:
            self._window.cancel_wait(self)
        elif not self._window.acquire_slot(self):
            self._row_queue.extendleft(reversed(items))
            items, size_bytes = [], 0
        small_count = min(len(self._small_queue), _MAX_SMALL_COMMAND_COUNT) * (size_bytes <= MAX_SHARED_COMMAND_BYTES)
        return [self._small_queue.popleft() for _ in range(small_count)] + items

    def _fail_expired_commands(self, cause: str) -> None:
        # OVERLOADED would tell a client that nothing was stored, which other shards may already contradict.
        for queue in self._queues:
            while queue and queue[0].deadline_s <= time.monotonic():
                self._fail_command(queue.popleft(), ErrorCode.UNAVAILABLE, cause)

    def _fail_command(self, item: _QueuedCommand, code: ErrorCode, cause: str) -> None:
        if item.future is not None and not item.future.done():
            item.future.set_exception(DraftmarkError(code, f"cannot write to shard-{self.shard_id}: {cause}"))
