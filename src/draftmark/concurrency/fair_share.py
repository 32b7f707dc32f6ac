"""Queues and thread pools that divide their capacity evenly among users."""

import asyncio
import contextvars
import math
import os
import time
from collections import Counter, deque
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, suppress
from typing import TypeVar

from draftmark.concurrency.query_budget import get_deadline, get_user_name
from draftmark.errors import DraftmarkError, ErrorCode

ResultT = TypeVar("ResultT")
_Share = tuple[str, bool]  # A user name, and whether the work is cheap.

_EXTRA_SLOT_COUNT = 6
_MAX_FULL_QUEUE_COUNT = 4


class FairQueue:
    """A semaphore that gives each free slot to the share that holds the fewest, and to such shares in turn.

    Each user has two shares: one for work that is known to be cheap, and one for the rest. A share that holds no slot
    gets one of _EXTRA_SLOT_COUNT more at once, so it need not wait until another share's long work ends.
    When the queue as a whole is full, new work displaces the newest of the share that has the most waiting.
    With `admits_every_share`, a share that has nothing waiting is never refused.
    """

    def __init__(self, slot_count: int, queue_length: int, description: str, admits_every_share: bool = False) -> None:
        self._slot_count = slot_count
        self._queue_length = queue_length  # Per share.
        self._description = description
        self._admits_every_share = admits_every_share
        self._held_counts: Counter[_Share] = Counter()
        self._waiters: dict[_Share, deque[asyncio.Future[bool]]] = {}  # A displaced waiter's result is False.

    def set_slot_count(self, slot_count: int) -> None:
        self._slot_count = slot_count
        self._grant_slots()

    @asynccontextmanager
    async def hold_slot(self, deadline: float, is_cheap: bool = False) -> AsyncIterator[None]:
        release_slot = await self.acquire_slot(deadline, is_cheap)
        try:
            yield
        finally:
            release_slot()

    async def acquire_slot(self, deadline: float, is_cheap: bool) -> Callable[[], None]:
        """Wait until `deadline`, a time.monotonic() value, as the current query's user. Return the release function."""
        share = (get_user_name(), is_cheap)
        if not self._can_grant_slot(share):
            self._ensure_queue_capacity(share)
        grant = asyncio.get_running_loop().create_future()
        self._waiters.setdefault(share, deque()).append(grant)
        self._grant_slots()
        try:
            if not grant.done():
                await asyncio.wait([grant], timeout=deadline - time.monotonic() if deadline < math.inf else None)
            if not grant.done():
                message = f"the timeout expired in the queue of {self._description}; retry later"
                raise DraftmarkError(ErrorCode.OVERLOADED, message)
            if not grant.result():
                raise self._create_full_error()
        except BaseException:
            if not grant.done():
                self._waiters[share].remove(grant)
                if not self._waiters[share]:
                    del self._waiters[share]
            elif grant.result():
                self._release_slot(share)
            raise
        return lambda: self._release_slot(share)

    def _ensure_queue_capacity(self, share: _Share) -> None:
        waiter_count = len(self._waiters.get(share, ()))
        if waiter_count >= self._queue_length:
            raise self._create_full_error()
        if sum(map(len, self._waiters.values())) >= _MAX_FULL_QUEUE_COUNT * self._queue_length:
            longest_queue = max(self._waiters.values(), key=len)
            if len(longest_queue) > waiter_count + 1:
                longest_queue.pop().set_result(False)
            elif waiter_count or not self._admits_every_share:
                raise self._create_full_error()

    def _create_full_error(self) -> DraftmarkError:
        message = f"the queue of {self._description} is at its limit of {self._queue_length} per user; retry later"
        return DraftmarkError(ErrorCode.OVERLOADED, message)

    def has_waiters(self) -> bool:
        """Return whether the current query's user has work in the queue that is not cheap."""
        return (get_user_name(), False) in self._waiters

    def _can_grant_slot(self, share: _Share) -> bool:
        return self._held_counts.total() < self._slot_count + (0 if self._held_counts[share] else _EXTRA_SLOT_COUNT)

    def _release_slot(self, share: _Share) -> None:
        self._held_counts -= Counter([share])
        self._grant_slots()

    def _grant_slots(self) -> None:
        while self._waiters and self._can_grant_slot(share := min(self._waiters, key=self._held_counts.__getitem__)):
            waiters = self._waiters.pop(share)
            waiters.popleft().set_result(True)
            self._held_counts[share] += 1
            if waiters:
                self._waiters[share] = waiters  # Now last among the shares that hold as many slots.


class FairExecutor:
    """Threads behind a FairQueue. A function runs under the caller's query budget."""

    def __init__(
        self,
        thread_count: int,
        queue_length: int,
        description: str,
        niceness: int = 0,
        admits_every_share: bool = False,
    ) -> None:
        self._queue = FairQueue(thread_count, queue_length, description, admits_every_share)
        # On Linux, nice() applies to the calling thread alone.
        self._executor = ThreadPoolExecutor(
            thread_count + _EXTRA_SLOT_COUNT, description, initializer=os.nice, initargs=(niceness,)
        )

    def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)

    def has_waiters(self) -> bool:
        return self._queue.has_waiters()

    async def run_function(self, function: Callable[[], ResultT], is_cheap: bool = False) -> ResultT:
        """If the caller is cancelled, the slot stays held until `function` ends."""
        release_slot = await self._queue.acquire_slot(get_deadline(), is_cheap)
        # No local variable holds the future: with its exception, that cycle would keep the function's arrays alive.
        return await self._submit_function(function, release_slot)

    def _submit_function(self, function: Callable[[], ResultT], on_done: Callable[[], None]) -> asyncio.Future[ResultT]:
        """The result is not shielded: a loop that closes may never run the callback that retrieves its exception."""
        loop = asyncio.get_running_loop()

        def schedule_callback(_: object) -> None:
            with suppress(RuntimeError):  # The loop has closed.
                loop.call_soon_threadsafe(on_done)

        future = self._executor.submit(contextvars.copy_context().run, function)
        future.add_done_callback(schedule_callback)
        return asyncio.wrap_future(future)
