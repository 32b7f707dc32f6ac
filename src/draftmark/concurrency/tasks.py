"""Small asyncio helpers."""

import asyncio
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from contextlib import ExitStack, asynccontextmanager
from typing import Any, TypeVar

from draftmark.errors import DraftmarkError, ErrorCode

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_RESTART_DELAY_S = 1.0


async def restart_on_failure(run_loop: Callable[[], Awaitable[None]]) -> None:
    """Run a background loop that no caller awaits. Log each exception, and call `run_loop` again."""
    while True:
        try:
            return await run_loop()
        except Exception as error:
            is_unexpected = not isinstance(error, DraftmarkError)
            logger.error("restarting %s after a failure: %s", run_loop.__qualname__, error, exc_info=is_unexpected)
        await asyncio.sleep(_RESTART_DELAY_S)


async def cancel_tasks(tasks: Iterable[asyncio.Task[Any]]) -> None:
    """Cancel `tasks`, wait for them, and discard their results and errors."""
    tasks = list(tasks)
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


async def wait_for_result(awaitable: Awaitable[ResultT], timeout_s: float | None) -> ResultT:
    """Like `asyncio.wait_for`, which in Python 3.11 discards a cancellation that coincides with the result.

    Unlike `asyncio.timeout`, it prefers a result that has arrived while the event loop was blocked.
    """
    future = asyncio.ensure_future(awaitable)
    try:
        await asyncio.wait([future], timeout=timeout_s)
    finally:
        if is_pending := future.cancel():
            await asyncio.gather(future, return_exceptions=True)
    if is_pending:
        raise TimeoutError
    return future.result()


async def gather_or_cancel(coroutines: Iterable[Coroutine[Any, Any, ResultT]]) -> list[ResultT]:
    """Like `asyncio.gather`, but the first error also cancels the other coroutines.

    Each is cancelled only once, since a second cancellation would interrupt its cleanup.
    """
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    results = asyncio.gather(*tasks)
    results.add_done_callback(asyncio.Future.exception)  # Marks it as retrieved.
    try:
        return await asyncio.shield(results)
    finally:
        await cancel_tasks(tasks)


async def wait_for_first_success(coroutines: Iterable[Coroutine[Any, Any, ResultT]]) -> ResultT:
    """Return the first result and cancel the other coroutines. If each raises a DraftmarkError, raise the last."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    failure = DraftmarkError(ErrorCode.UNAVAILABLE, "there is no process to call")
    try:
        for task in asyncio.as_completed(tasks):
            try:
                return await task
            except DraftmarkError as error:
                failure = error
    finally:
        await cancel_tasks(tasks)
    raise failure


async def gather_bounded(coroutines: Iterable[Coroutine[Any, Any, ResultT]], max_running_count: int) -> list[ResultT]:
    """Like `gather_or_cancel`, but a coroutine, and so its timeout, starts only below `max_running_count`."""
    pending, results = enumerate(coroutines), {}

    async def run_pending() -> None:
        for index, coroutine in pending:
            results[index] = await coroutine

    await gather_or_cancel(run_pending() for _ in range(max_running_count))
    return [results[index] for index in range(len(results))]


class ExpiringLock:
    """Serializes short work in order of arrival. Long or blocked work continues without it after `max_hold_s`."""

    def __init__(self, max_hold_s: float) -> None:
        self._max_hold_s = max_hold_s
        self._lock = asyncio.Lock()

    @asynccontextmanager
    async def hold_lock(self) -> AsyncIterator[None]:
        await self._lock.acquire()
        with ExitStack() as stack:
            stack.callback(self._lock.release)
            stack.callback(asyncio.get_running_loop().call_later(self._max_hold_s, stack.close).cancel)
            yield


class Signal:
    """Wakes the coroutines that are waiting now. It has no state, so a waiter checks its condition first."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    async def wait(self, timeout_s: float | None = None) -> None:
        """Return at the next `notify`, or after `timeout_s`."""
        try:
            async with asyncio.timeout(timeout_s):
                await self._event.wait()
        except TimeoutError:
            pass
