"""Majority reads of the published view, each shared by the queries that arrived in the preceding milliseconds."""

import asyncio
import time
from collections.abc import Callable

from draftmark.controller.view import VIEW_KEY, ViewRecord, decode_view
from draftmark.coordinator.base import Coordinator, Entry
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.watermark import FloorTracker
from draftmark.tasks import cancel_tasks

READ_INTERVAL_S = 0.002
# A read costs up to 1.7 ms of CPU, so while queries are frequent enough to share reads, more of them share each.
SHARED_READ_INTERVAL_S = 0.015
_SHARING_WINDOW_S = 0.25
_MAX_PENDING_READ_COUNT = 256


class FloorReader:
    def __init__(self, coordinator: Coordinator, observe_entry: Callable[[Entry], None]) -> None:
        self.tracker = FloorTracker()
        self.read_count = 0
        self._coordinator = coordinator
        self._observe_entry = observe_entry
        self._next_read: asyncio.Task[int | DraftmarkError] | None = None  # It has not been sent yet.
        self._pending_reads: set[asyncio.Task[int | DraftmarkError]] = set()
        self._sent_at_s = 0.0
        self._shared_at_s = 0.0

    async def close(self) -> None:
        await cancel_tasks(self._pending_reads)

    async def read_floor(self) -> int:
        """Return a tick that is at least every watermark that any gateway served before this call."""
        if self._next_read is not None:
            self._shared_at_s = time.monotonic()
        else:
            if len(self._pending_reads) >= _MAX_PENDING_READ_COUNT:
                raise DraftmarkError(ErrorCode.UNAVAILABLE, "a majority of the coordinator does not answer")
            self._next_read = asyncio.create_task(self._send_shared_read())
            self._pending_reads.add(self._next_read)
            self._next_read.add_done_callback(self._pending_reads.discard)
        result = await asyncio.shield(self._next_read)
        if isinstance(result, DraftmarkError):
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"a majority of the coordinator does not answer: {result}")
        return result

    async def confirm_view(self, tick: int, revision: int) -> None:
        """Return once a majority of members show the view with `tick` and `revision`, or a later one."""
        if self.tracker.confirmed_tick < tick:
            await self._read_majority(revision)

    async def _send_shared_read(self) -> int | DraftmarkError:
        now_s = time.monotonic()
        interval_s = SHARED_READ_INTERVAL_S if now_s - self._shared_at_s < _SHARING_WINDOW_S else READ_INTERVAL_S
        await asyncio.sleep(self._sent_at_s + interval_s - now_s)
        self._next_read, self._sent_at_s = None, time.monotonic()
        try:
            return await self._read_majority(0)
        except DraftmarkError as error:
            return error

    async def _read_majority(self, min_revision: int) -> int:
        self.read_count += 1
        entries = await self._coordinator.read_majority(VIEW_KEY, min_revision)
        floor_tick = self.tracker.record_majority(
            [decode_view(entry.value, ViewRecord).tick if entry else 0 for entry in entries]
        )
        for entry in filter(None, entries):
            self._observe_entry(entry)
        return floor_tick
