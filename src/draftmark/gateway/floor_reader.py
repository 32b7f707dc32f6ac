"""Majority reads of the published view, each shared by the queries that reached the host before it was sent."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable, Iterable
from functools import lru_cache
from itertools import chain

from draftmark.concurrency.tasks import cancel_tasks
from draftmark.controller.view import VIEW_KEY, ViewRecord, decode_view
from draftmark.coordinator.base import Coordinator, VersionedValue
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.shared_read import ReadResult, SharedRead
from draftmark.gateway.watermark import FloorTracker

READ_INTERVAL_S = 0.002
# A read costs etcd 6 ms of CPU, so while queries are frequent enough to share reads, more of them share each.
SHARED_READ_INTERVAL_S = 0.01
MAX_SHARED_WAIT_S = 0.025  # After this, a process stops relying on the reads of the others.

_SHARING_WINDOW_S = 0.25
# Only a read of its own shows a process that its clocks were stopped. Each one reads the issued tick every second.
_UNSHARED_AFTER_CLOCK_GAIN_S = 10.0
_POLL_INTERVAL_S = 0.002
_MIN_TIMER_S = 0.001  # The event loop rounds a shorter delay to zero.
_MAX_PENDING_READ_COUNT = 256
_NO_MAJORITY_MESSAGE = "a majority of the coordinator does not answer"


# The arrival time and the deadline, in seconds, the floor, and whether the query is an estimate.
_Waiter = tuple[float, float, asyncio.Future[int], bool]


class FloorReader:
    """Whichever process of the host is first to find a read due sends it. The others poll `shared_read` for it."""

    def __init__(
        self, coordinator: Coordinator, observe_entry: Callable[[VersionedValue], None], shared_read: SharedRead
    ) -> None:
        self.tracker = FloorTracker()
        self.read_count = 0
        self._coordinator = coordinator
        self._observe_entry = observe_entry
        self._shared_read = shared_read
        self._waiters: deque[_Waiter] = deque()  # In arrival order. No read of this process is in flight for them.
        self._next_poll: asyncio.Handle | None = None
        self._pending_reads: dict[asyncio.Task[None], Iterable[_Waiter]] = {}
        # One timer serves all deadlines, since a timer for each query would cost as much as the rest of its wait.
        self._expiry_timer: asyncio.Handle | None = None
        self._expiry_time_s = math.inf
        self._clock_gain_s = 0.0
        self._unshared_until_s = 0.0

    async def close(self) -> None:
        for handle in filter(None, (self._next_poll, self._expiry_timer)):
            handle.cancel()
        await cancel_tasks(self._pending_reads)

    async def read_floor(self, timeout_s: float = math.inf, is_estimate: bool = True) -> int:
        """Return a tick that is at least every watermark that any gateway served before this call.

        Raise TimeoutError after `timeout_s`. Only estimates set `shared_at_s`, which admission takes for contention.
        """
        loop, now_s = asyncio.get_running_loop(), time.monotonic()
        self._waiters.append((now_s, now_s + timeout_s, floor := loop.create_future(), is_estimate))
        if now_s + timeout_s < self._expiry_time_s:
            self._schedule_expiry(now_s + timeout_s)
        if self._next_poll is None:
            self._next_poll = loop.call_soon(self._poll_shared_read)
        return await floor

    def _schedule_expiry(self, time_s: float) -> None:
        if self._expiry_timer is not None:
            self._expiry_timer.cancel()
        delay_s, self._expiry_time_s = max(time_s - time.monotonic(), _MIN_TIMER_S), time_s
        self._expiry_timer = asyncio.get_running_loop().call_later(delay_s, self._expire_waiters)

    def _expire_waiters(self) -> None:
        now_s, self._expiry_time_s = time.monotonic(), math.inf
        waiters = list(chain(self._waiters, *self._pending_reads.values()))
        _resolve_waiters((waiter for waiter in waiters if waiter[1] <= now_s), TimeoutError())
        if (time_s := min((each for _, each, floor, _ in waiters if not floor.done()), default=math.inf)) < math.inf:
            self._schedule_expiry(time_s)

    async def confirm_view(self, revision: int) -> None:
        """Return once a majority of members show the view with `revision`, or a later one."""
        await self._read_majority(revision)

    def _poll_shared_read(self) -> None:
        self._next_poll = None
        shared, waiters, now_s = self._shared_read, self._waiters, time.monotonic()
        sent_at_s, floor_tick = shared.get_result()
        # A floor that this process has not confirmed takes a read of its own, which also yields the view's record.
        while waiters and waiters[0][0] < sent_at_s and floor_tick <= self.tracker.confirmed_tick:
            if waiters[0][3]:
                shared.shared_at_s = now_s
            _resolve_waiters([waiters.popleft()], floor_tick)
        if not waiters:
            return
        arrival_time_s, claimed_at_s = waiters[0][0], shared.claimed_at_s
        interval_s = SHARED_READ_INTERVAL_S if now_s - shared.shared_at_s < _SHARING_WINDOW_S else READ_INTERVAL_S
        delay_s = min(claimed_at_s + interval_s, arrival_time_s + MAX_SHARED_WAIT_S) - now_s
        if delay_s < _MIN_TIMER_S / 2 or arrival_time_s < sent_at_s:
            self._start_read(now_s)
            return
        if arrival_time_s < claimed_at_s:
            delay_s = min(delay_s, _POLL_INTERVAL_S)
        self._next_poll = asyncio.get_running_loop().call_later(max(delay_s, _MIN_TIMER_S), self._poll_shared_read)

    def _start_read(self, now_s: float) -> None:
        waiters, self._waiters = self._waiters, deque()
        if len(self._pending_reads) >= _MAX_PENDING_READ_COUNT:
            _resolve_waiters(waiters, DraftmarkError(ErrorCode.UNAVAILABLE, _NO_MAJORITY_MESSAGE))
            return
        self._shared_read.claimed_at_s = now_s
        if len(waiters) > 1 and sum(is_estimate for *_, is_estimate in waiters) > 1:
            self._shared_read.shared_at_s = now_s
        task = asyncio.get_running_loop().create_task(self._read_for_waiters(waiters))
        self._pending_reads[task] = waiters
        task.add_done_callback(self._pending_reads.pop)

    async def _read_for_waiters(self, waiters: Iterable[_Waiter]) -> None:
        try:
            _resolve_waiters(waiters, await self._read_majority(0))
        except DraftmarkError as error:
            _resolve_waiters(waiters, DraftmarkError(ErrorCode.UNAVAILABLE, f"{_NO_MAJORITY_MESSAGE}: {error}"))

    async def _read_majority(self, min_revision: int) -> int:
        self.read_count += 1
        sent_at_s = time.monotonic()
        entries = await self._coordinator.read_majority(VIEW_KEY, min_revision)
        floor_tick = self.tracker.record_majority([_decode_tick(entry.value) if entry else 0 for entry in entries])
        if (clock_gain_s := self._coordinator.get_clock_gain_s()) > self._clock_gain_s + 1:
            self._unshared_until_s = time.monotonic() + _UNSHARED_AFTER_CLOCK_GAIN_S
        self._clock_gain_s = clock_gain_s
        if time.monotonic() >= self._unshared_until_s:
            self._shared_read.publish_result(ReadResult(sent_at_s, floor_tick))
        for entry in filter(None, entries):
            self._observe_entry(entry)
        return floor_tick


@lru_cache(4)
def _decode_tick(encoded_view: bytes) -> int:
    return decode_view(encoded_view, ViewRecord).tick


def _resolve_waiters(waiters: Iterable[_Waiter], outcome: int | Exception) -> None:
    for _, _, floor, _ in waiters:
        if floor.done():
            continue
        if isinstance(outcome, Exception):
            floor.set_exception(outcome)
        else:
            floor.set_result(outcome)
