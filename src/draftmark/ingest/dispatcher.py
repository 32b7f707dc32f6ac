"""Coalescing of concurrent batches into rounds of one message per shard."""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.tasks import restart_on_failure, wait_for_result
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.outbox import MAX_SHARED_COMMAND_BYTES, EntryWindow, ShardOutbox
from draftmark.ingest.pacing import MAX_DELAY_S, RoundPacer
from draftmark.ingest.splitting import Chunk, split_chunks
from draftmark.replication.client import ShardClient
from draftmark.storage.commands import AppendRows, Command, Result, RowsAppended

logger = logging.getLogger(__name__)

# With concurrent batches, n messages that open batches are followed by a delay of n times this.
OPEN_DELAY_PER_MESSAGE_S = 0.001
BACKGROUND_FLUSH_S = 1.0
MAX_INLINE_ROUND_BYTES = 2 << 20  # Splitting less on another thread would cost more in GIL handoffs than it saves.


class PieceTicks(dict[int, int | None]):
    """By shard id; None where the chunk's lease has expired."""

    dropped_ticks: tuple[int, ...] = ()  # Of earlier copies, which a scan with an earlier `as_of` may have read.

    def record_result(self, shard_id: int, piece_id: bytes, tick: int | None, result: RowsAppended) -> None:
        self[shard_id] = tick
        if piece_id in result.dropped_ticks:
            self.dropped_ticks += (result.dropped_ticks[piece_id],)


@dataclass(slots=True)
class _PendingChunk:
    schema: TableSchema
    chunk: Chunk
    get_lease_tick: Callable[[], int]
    future: asyncio.Future[PieceTicks]
    piece_count: int = 0
    ticks: PieceTicks = field(default_factory=PieceTicks)

    def set_error(self, error: BaseException) -> None:
        if not self.future.done():
            self.future.set_exception(error)


class Dispatcher:
    def __init__(
        self, shard_client: ShardClient, count_batches: Callable[[], int], get_issued_tick: Callable[[], int]
    ) -> None:
        self._get_issued_tick = get_issued_tick
        self._shard_client = shard_client
        self._count_batches = count_batches
        self._outboxes: dict[int, ShardOutbox] = {}
        self._due_outboxes: set[ShardOutbox] = set()
        self._pending: deque[_PendingChunk] = deque()
        self._pending_bytes = 0
        self._has_chunks = asyncio.Event()
        self._has_commands = asyncio.Event()
        self._window = EntryWindow()
        self._pacer = RoundPacer()
        self._is_round_full = asyncio.Event()
        self._executor = ThreadPoolExecutor(1, "ingest-split")
        self._tasks: list[asyncio.Task[None]] = []

    def start(self) -> None:
        loops = (self._run_rounds, self._flush_commands, self._flush_in_background)
        self._tasks = [asyncio.create_task(restart_on_failure(run_loop)) for run_loop in loops]

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(
            *self._tasks, *(outbox.close() for outbox in self._outboxes.values()), return_exceptions=True
        )
        self._executor.shutdown(wait=False)

    def describe_last_error(self) -> str:
        """Return why a shard takes no rows, in parentheses after a space, or nothing if none has said so."""
        return next((f" ({each.last_error})" for each in self._outboxes.values() if each.last_error), "")

    def get_outbox(self, shard_id: int) -> ShardOutbox:
        """Commands queued directly in an outbox go with the shard's next message, or in a background flush."""
        if shard_id not in self._outboxes:
            self._outboxes[shard_id] = ShardOutbox(shard_id, self._shard_client, self._window, self._get_issued_tick)
        return self._outboxes[shard_id]

    def list_unwritable_shards(self) -> set[int]:
        return {shard_id for shard_id, outbox in self._outboxes.items() if not outbox.is_writable}

    def measure_backlog_s(self) -> float:
        """Return the longest wait of rows for a shard that answers. New batches avoid the other shards."""
        return max(
            (age_s for each in self._outboxes.values() if (age_s := each.backlog_s) and each.is_writable), default=0.0
        )

    def submit_command(self, shard_id: int, command: Command) -> asyncio.Future[Result]:
        """Send a small `command` without waiting for a round."""
        outbox = self.get_outbox(shard_id)
        self._due_outboxes.add(outbox)
        self._has_commands.set()
        return outbox.submit_command(command)

    def submit_chunk(
        self, schema: TableSchema, chunk: Chunk, get_lease_tick: Callable[[], int]
    ) -> asyncio.Future[PieceTicks]:
        """Send the pieces of `chunk` in the next round."""
        pending = _PendingChunk(schema, chunk, get_lease_tick, asyncio.get_running_loop().create_future())
        self._pending.append(pending)
        self._pending_bytes += chunk.size_bytes
        self._has_chunks.set()
        self._pacer.observe_concurrency(self._count_batches())
        if self._pacer.is_round_full(len(self._pending), self._pending_bytes):
            self._is_round_full.set()
        return pending.future

    async def _run_rounds(self) -> None:
        while True:
            await self._has_chunks.wait()
            if not self._pacer.is_round_full(len(self._pending), self._pending_bytes):
                self._is_round_full.clear()
                with suppress(TimeoutError):
                    await wait_for_result(self._is_round_full.wait(), self._pacer.deadline_s - time.monotonic())
            start_s, chunk_count, size_bytes = time.monotonic(), len(self._pending), self._pending_bytes
            shard_ids: set[int] = set()
            for schema, group in self._take_round().items():
                shard_ids.update(await self._queue_pieces(schema, group))
            for shard_id in shard_ids:
                self._outboxes[shard_id].flush_commands()
            self._pacer.record_round(start_s, chunk_count, size_bytes, len(shard_ids))
            if not self._pending:
                self._has_chunks.clear()

    async def _flush_commands(self) -> None:
        while True:
            await self._has_commands.wait()
            self._has_commands.clear()
            due_outboxes, self._due_outboxes = self._due_outboxes, set()
            for outbox in due_outboxes:
                outbox.flush_commands()
            if self._count_batches() > 1:
                await asyncio.sleep(min(len(due_outboxes) * OPEN_DELAY_PER_MESSAGE_S, MAX_DELAY_S))

    def _take_round(self) -> dict[TableSchema, list[_PendingChunk]]:
        groups: dict[TableSchema, list[_PendingChunk]] = {}
        size_bytes = 0
        while self._pending and size_bytes < self._pacer.max_round_bytes:
            pending = self._pending.popleft()
            size_bytes += pending.chunk.size_bytes
            if not pending.future.done():
                groups.setdefault(pending.schema, []).append(pending)
        self._pending_bytes -= size_bytes
        return groups

    async def _queue_pieces(self, schema: TableSchema, group: list[_PendingChunk]) -> list[int]:
        """Queue the pieces of `group` and return their shards. A group that fails or is too large is halved."""
        chunks = [pending.chunk for pending in group]
        try:
            if sum(chunk.size_bytes for chunk in chunks) <= MAX_INLINE_ROUND_BYTES:
                commands = split_chunks(schema, chunks)
            else:
                loop = asyncio.get_running_loop()
                commands = await loop.run_in_executor(self._executor, split_chunks, schema, chunks)
        except Exception as error:
            if len(group) > 1:
                return await self._queue_halves(schema, group)
            logger.exception("cannot encode rows of table %s", schema.name)
            group[0].set_error(DraftmarkError(ErrorCode.INTERNAL, f"cannot encode the batch: {error}"))
            return []
        if len(group) > 1 and any(each.measure_columns() > MAX_SHARED_COMMAND_BYTES for each, _ in commands.values()):
            return await self._queue_halves(schema, group)
        for shard_id, (command, chunk_indices) in commands.items():
            members = [group[index] for index in chunk_indices]
            for pending in members:
                pending.piece_count += 1
            senders = [pending.chunk.sender for pending in members]
            future = self.get_outbox(shard_id).submit_rows(command, partial(_renew_leases, command, members), senders)
            future.add_done_callback(partial(_record_ticks, shard_id, members))
        return list(commands)

    async def _queue_halves(self, schema: TableSchema, group: list[_PendingChunk]) -> list[int]:
        middle = len(group) // 2
        return await self._queue_pieces(schema, group[:middle]) + await self._queue_pieces(schema, group[middle:])

    async def _flush_in_background(self) -> None:
        while True:
            await asyncio.sleep(BACKGROUND_FLUSH_S / 2)
            for outbox in self._outboxes.values():
                outbox.flush_commands(min_age_s=BACKGROUND_FLUSH_S / 2 + self._pacer.delay_s)


def _renew_leases(command: AppendRows, members: list[_PendingChunk]) -> AppendRows:
    for index, (piece, pending) in enumerate(zip(command.pieces, members, strict=True)):
        if (lease_tick := pending.get_lease_tick()) > piece.lease_tick:
            command.pieces[index] = replace(piece, lease_tick=lease_tick)
    return command


def _record_ticks(shard_id: int, members: list[_PendingChunk], future: asyncio.Future[Result]) -> None:
    if (error := future.exception()) is not None:
        for pending in members:
            pending.set_error(error)
        return
    result = future.result()
    assert isinstance(result, RowsAppended)
    for pending, tick in zip(members, result.ticks, strict=True):
        pending.ticks.record_result(shard_id, pending.chunk.piece_id, tick, result)
        if len(pending.ticks) == pending.piece_count and not pending.future.done():
            pending.future.set_result(pending.ticks)
