"""Retries of the steps of a backup or a restore, which outlast failovers."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from draftmark.errors import DraftmarkError

ResultT = TypeVar("ResultT")
ReportProgress = Callable[[int, int], object]  # Receives the finished and the total number of rows.

STALL_TIMEOUT_S = 180.0

logger = logging.getLogger(__name__)


async def retry_step(
    run_step: Callable[[], Awaitable[ResultT]], get_progress: Callable[[], int] = lambda: 0
) -> ResultT:
    """Repeat `run_step` after a retryable error, until `get_progress()` has been constant for STALL_TIMEOUT_S."""
    progress, deadline_s = None, 0.0
    while True:
        try:
            return await run_step()
        except DraftmarkError as error:
            if not error.retryable:
                raise
            if progress != get_progress():
                progress, deadline_s = get_progress(), time.monotonic() + STALL_TIMEOUT_S
            if time.monotonic() > deadline_s:
                raise DraftmarkError(error.code, f"{error.message}; run the command again to resume") from None
            logger.info("retrying: %s", error)
            await asyncio.sleep(0.5)
