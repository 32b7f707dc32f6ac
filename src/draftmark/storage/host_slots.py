"""A counting semaphore shared by the processes of one host, built from lock files.

It limits resource use and guarantees no mutual exclusion: the slot of a paused process stops counting once its
heartbeat, the modification time of the lock file, is older than the timeout.
"""

import asyncio
import contextlib
import fcntl
import itertools
import os
import random
import time
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from draftmark.concurrency.tasks import wait_for_result

_MAX_POLL_INTERVAL_S = 0.1
# A slow disk must not block the event loop. One thread keeps the operations on a slot in order.
_EXECUTOR = ThreadPoolExecutor(1, "host-slots")


@contextlib.asynccontextmanager
async def hold_slot(
    path_prefix: Path,
    slot_count: int | Callable[[], int],
    heartbeat_timeout_s: float,
    disk_timeout_s: float | None = None,
    is_exempt: Callable[[], bool] = lambda: False,
) -> AsyncIterator[None]:
    """Raise TimeoutError if one access to the lock files exceeds `disk_timeout_s`. Waiting for a slot has no limit.

    Enter without a slot once `is_exempt` returns True. A thread polls it, and `slot_count` if that is a function.
    """
    slot: tuple[Path, int] | None = None

    def acquire_slot() -> bool:
        nonlocal slot
        if is_exempt():
            return True
        slot = _try_lock_slot(path_prefix, slot_count() if callable(slot_count) else slot_count, heartbeat_timeout_s)
        return slot is not None

    def release_slot() -> None:
        if slot is not None:
            with contextlib.suppress(OSError):
                slot[0].unlink()
            os.close(slot[1])

    with contextlib.ExitStack() as stack:
        stack.callback(_EXECUTOR.submit, release_slot)
        poll_interval_s = 0.005
        while not await wait_for_result(asyncio.wrap_future(_EXECUTOR.submit(acquire_slot)), disk_timeout_s):
            await asyncio.sleep(poll_interval_s * random.uniform(0.5, 1.0))
            poll_interval_s = min(1.5 * poll_interval_s, _MAX_POLL_INTERVAL_S)
        if slot is not None:
            stack.callback(asyncio.create_task(_send_heartbeats(slot[1], heartbeat_timeout_s / 5)).cancel)
        yield


def _try_lock_slot(path_prefix: Path, slot_count: int, heartbeat_timeout_s: float) -> tuple[Path, int] | None:
    live_count = 0
    for index in itertools.count():
        if live_count >= slot_count:
            break
        path = Path(f"{path_prefix}-{index}.lock")
        descriptor = os.open(path, os.O_CREAT | os.O_RDWR | os.O_NOFOLLOW, 0o600)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            live_count += abs(time.time() - os.fstat(descriptor).st_mtime) < heartbeat_timeout_s
        else:
            if os.fstat(descriptor).st_nlink:
                os.utime(descriptor)
                return path, descriptor
            live_count += 1  # The previous owner unlinked the file after it was opened here.
        os.close(descriptor)
    return None


async def _send_heartbeats(descriptor: int, interval_s: float) -> None:
    while True:
        await asyncio.sleep(interval_s)
        await asyncio.wrap_future(_EXECUTOR.submit(os.utime, descriptor))
