"""Backpressure on uploads: past a bound, a request waits with its body unread, so TCP slows its producer down.

Refusing at once is worse under sustained overload, because a refused body must still be received and discarded.
journal/ingest-throughput.md has the measurements.
"""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from draftmark.errors import DraftmarkError, ErrorCode

MAX_ACTIVE_BYTES = 384 << 20
MAX_WAIT_S = 8.0
MAX_WAITING_COUNT = 1024
_MAX_CHARGE_BYTES = 64 << 20  # So that one large and slow upload does not block the others.


class UploadQueue:
    def __init__(self) -> None:
        self._active_bytes = 0
        self._active_counts: Counter[str] = Counter()  # By user. One who has no upload does not wait.
        self._waiting_count = 0
        self._head_lock = asyncio.Lock()  # Its waiters are served in order.
        self._released = asyncio.Event()

    @asynccontextmanager
    async def admit_upload(self, size_bytes: int, user_name: str = "") -> AsyncIterator[Callable[[int], None]]:
        """Wait in order of arrival or raise OVERLOADED. Yields a function that raises the upload's `size_bytes`."""
        charged_bytes = 0

        def grow_charge(new_size_bytes: int) -> None:
            nonlocal charged_bytes
            added_bytes = max(0, min(new_size_bytes, _MAX_CHARGE_BYTES) - charged_bytes)
            charged_bytes += added_bytes
            self._active_bytes += added_bytes

        if self._active_counts[user_name] and (self._waiting_count or self._active_bytes >= MAX_ACTIVE_BYTES):
            await self._wait_for_capacity()
        grow_charge(size_bytes)
        self._active_counts[user_name] += 1
        try:
            yield grow_charge
        finally:
            self._active_bytes -= charged_bytes
            self._active_counts -= Counter([user_name])
            self._released.set()

    async def _wait_for_capacity(self) -> None:
        if self._waiting_count >= MAX_WAITING_COUNT:
            raise DraftmarkError(ErrorCode.OVERLOADED, f"{MAX_WAITING_COUNT} batches are already waiting; retry later")
        self._waiting_count += 1
        try:
            async with asyncio.timeout(MAX_WAIT_S), self._head_lock:
                while self._active_bytes >= MAX_ACTIVE_BYTES:
                    self._released.clear()
                    await self._released.wait()
        except TimeoutError:
            message = f"the batch waited {MAX_WAIT_S:g} s behind {MAX_ACTIVE_BYTES} bytes in flight; retry later"
            raise DraftmarkError(ErrorCode.OVERLOADED, message) from None
        finally:
            self._waiting_count -= 1
