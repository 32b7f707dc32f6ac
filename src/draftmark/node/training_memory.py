"""The memory budget that a node's mergers, summaries and reports share."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from draftmark.controller.host_memory import read_host_memory
from draftmark.controller.key_limit import compute_default_key_limit
from draftmark.controller.model_messages import BuildModelRequest
from draftmark.coordinator.context import ProcessContext
from draftmark.tasks import Signal

MEMORY_BYTES_PER_MODEL_BYTE = 8  # The merger takes 4.5, and its node may also report on another large window.
WINDOW_BYTES_PER_KEY = 64  # For a UUID as text. Keys are never dropped to fit `max_bytes`.
MEMORY_BYTES_PER_KEY = MEMORY_BYTES_PER_MODEL_BYTE * WINDOW_BYTES_PER_KEY

_BUDGET_SHARE = 0.5  # Of the host's memory. The rest is for deltas, scans, replicas and gateways.
_BUFFER_BYTES_PER_RAW_BYTE, _MAX_BUFFER_BYTES = 4, 320 << 20  # Of a task's sample and decoded rows.
_MAX_EXEMPT_BYTES = 64 << 20  # A task of this size never waits.


def estimate_task_bytes(request: BuildModelRequest, window_bytes: int) -> int:
    """Return the expected peak memory of the merger, a summary or a report of a window of `window_bytes`."""
    key_count = request.key_count
    if request.has_unknown_keys:
        max_key_count = request.row_count * len(request.schema.group_columns)
        key_count = max(key_count, min(max_key_count, compute_default_key_limit(read_host_memory().total_bytes)))
    buffer_bytes = min(_BUFFER_BYTES_PER_RAW_BYTE * request.row_count * request.schema.raw_row_bytes, _MAX_BUFFER_BYTES)
    return buffer_bytes + MEMORY_BYTES_PER_MODEL_BYTE * window_bytes + MEMORY_BYTES_PER_KEY * key_count


def create_training_budget(context: ProcessContext) -> "MemoryBudget":
    """The nodes of a host get equal parts."""
    host_bytes, host_id = _BUDGET_SHARE * read_host_memory().total_bytes, context.node_config.host_id
    return MemoryBudget(
        lambda: host_bytes / max(sum(node.host_id == host_id for node in context.topology.nodes.values()), 1)
    )


class MemoryBudget:
    """A task starts once it fits the budget, or once no other task of its queue holds a reservation.

    A task thus waits only for its own queue. Mergers hold their reservations while they wait for summaries and reports
    on any node, so they must have other queues than those, which wait for no reservation once they run.
    """

    def __init__(self, get_capacity_bytes: Callable[[], float]) -> None:
        self._get_capacity_bytes = get_capacity_bytes
        self._reserved_bytes: Counter[str] = Counter()  # By queue name.
        self._queue_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)  # Keep the order of arrival.
        self._released = Signal()

    @asynccontextmanager
    async def reserve_bytes(self, queue_name: str, size_bytes: int) -> AsyncIterator[None]:
        if size_bytes <= _MAX_EXEMPT_BYTES:
            queue_name = ""  # A series of exempt tasks must not keep a queue occupied.
        else:
            async with self._queue_locks[queue_name]:
                while self._reserved_bytes[queue_name] and not self._has_capacity(size_bytes):
                    await self._released.wait()
        self._reserved_bytes[queue_name] += size_bytes
        try:
            yield
        finally:
            self._reserved_bytes[queue_name] -= size_bytes
            self._released.notify()

    def _has_capacity(self, size_bytes: int) -> bool:
        return self._reserved_bytes.total() + size_bytes <= self._get_capacity_bytes()
