"""Binds a server process to one incarnation of the coordinator's data, which ends when that data is lost.

Revisions start again in each incarnation, so nothing that a process has cached is valid in the next. It restarts.
"""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import AsyncExitStack, suppress

from draftmark.config import ProcessConfig
from draftmark.coordinator.base import INCARNATION_KEY, Coordinator, Fence
from draftmark.coordinator.context import connect_coordinator
from draftmark.errors import DraftmarkError
from draftmark.tasks import gather_or_cancel

logger = logging.getLogger(__name__)

_MAX_POLL_INTERVAL_S = 4.0


class IncarnationEndedError(Exception):
    """The process must restart."""


def parse_incarnation(incarnation: bytes) -> tuple[str, int]:
    """Return the cluster id, and how often its coordinator has been rebuilt."""
    cluster_id, _, rebuild_count = incarnation.decode().partition("/")
    return cluster_id, int(rebuild_count or 0)


def format_incarnation(cluster_id: str, rebuild_count: int) -> bytes:
    return f"{cluster_id}/{rebuild_count}".encode()


async def wait_for_incarnation(
    coordinator: Coordinator, handle_absence: Callable[[], Awaitable[object]] | None = None
) -> bytes:
    """Poll until the coordinator holds a cluster. `handle_absence` runs after each poll that finds none."""
    interval_s = 0.02
    while True:
        try:
            if (entry := await coordinator.read_entry(INCARNATION_KEY)) is not None:
                return entry.value
            if handle_absence is not None:
                await handle_absence()
            elif interval_s == _MAX_POLL_INTERVAL_S:
                logger.warning("waiting for the first node, or for `draftmark cluster rebuild-coordinator`")
        except DraftmarkError as error:
            if not error.retryable:
                raise
            logger.warning("waiting for the coordinator: %s", error)
        await asyncio.sleep(random.uniform(0.5, 1) * interval_s)
        interval_s = min(1.5 * interval_s, _MAX_POLL_INTERVAL_S)


async def serve_incarnation(
    config: ProcessConfig,
    serve: Callable[[Coordinator], Coroutine[None, None, None]],
    join_cluster: Callable[[Coordinator], Awaitable[bytes]] = wait_for_incarnation,
) -> None:
    """Run `serve` with a client of the incarnation that `join_cluster` returns, until IncarnationEndedError."""
    async with AsyncExitStack() as stack:
        unfenced = connect_coordinator(config.coordinator, config.secret)
        stack.push_async_callback(unfenced.close)
        fence = Fence(await join_cluster(unfenced))
        fenced = connect_coordinator(config.coordinator, config.secret, fence)
        stack.push_async_callback(fenced.close)
        await gather_or_cancel([serve(fenced), _confirm_mismatches(unfenced, fence)])


async def _confirm_mismatches(coordinator: Coordinator, fence: Fence) -> None:
    """A replaced etcd member also lacks the incarnation until it has caught up, so only a linearizable read decides."""
    while True:
        await fence.has_mismatch.wait()
        fence.has_mismatch.clear()
        with suppress(DraftmarkError):
            entry = await coordinator.read_entry(INCARNATION_KEY)
            if entry is None or entry.value != fence.incarnation:
                raise IncarnationEndedError("the coordinator has lost the data that this process was using")
