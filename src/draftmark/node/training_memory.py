"""The memory budget that a node's mergers and reports share."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from draftmark.concurrency.tasks import Signal
from draftmark.controller.host_memory import read_host_memory
from draftmark.controller.key_limit import compute_default_key_limit
from draftmark.controller.model_messages import BuildModelRequest, BuildPlan, BuildWindow
from draftmark.coordinator.context import ProcessContext
from draftmark.model.fitting.grid_limits import MAX_GRID_VALUE_COUNT
from draftmark.model.fitting.limits import MAX_SAMPLE_VALUE_COUNT
from draftmark.process.heap import trim_heap

MEMORY_BYTES_PER_KEY = 512

_BUDGET_SHARE = 0.5  # Of the host's memory. The rest is for deltas, scans, replicas and gateways.
_BUFFER_BYTES_PER_RAW_BYTE, _MAX_BUFFER_BYTES = 4, 256 << 20  # Of a task's decoded rows, or of its pilot sample.
_BYTES_PER_VALUE = 24  # Three decoded copies.
_MAX_VALUES_PER_ROW_VALUE = 0.3  # Of a file's sample and grids together.
_PLAN_VALUES_PER_ROW_VALUE = 0.15  # Of the grids of a streaming plan, per value of the table.
_MIN_TRIMMED_BYTES = 384 << 20  # After such a task, the free pages of the heap return to the system.
_MAX_EXEMPT_BYTES = 64 << 20  # A task of this size never waits.


def is_rebuild(request: BuildModelRequest) -> bool:
    """Return whether the job's rows may have no file. It can take minutes, so jobs for new rows do not wait for it."""
    job = request.job
    return (isinstance(job, BuildWindow) and not job.deltas) or (isinstance(job, BuildPlan) and job.is_settled)


def estimate_task_bytes(request: BuildModelRequest, reporter_count: int = 1) -> int:
    """Return the expected peak memory of the merger, or of each of `reporter_count` reports."""
    schema, key_count, row_count = request.fitted_schema, request.key_count, request.row_count // reporter_count
    if is_rebuild(request) and not key_count:
        key_limit = compute_default_key_limit(read_host_memory().total_bytes)
        key_count = min(row_count * len(schema.group_columns), key_limit)
    buffer_bytes = min(_BUFFER_BYTES_PER_RAW_BYTE * row_count * schema.raw_row_bytes, _MAX_BUFFER_BYTES)
    max_value_count = 0 if isinstance(request.job, BuildPlan) else MAX_SAMPLE_VALUE_COUNT + MAX_GRID_VALUE_COUNT // 2
    value_count = min(_MAX_VALUES_PER_ROW_VALUE * row_count * len(schema.columns), max_value_count)
    if isinstance(request.job, BuildWindow):
        # A few rows at scattered times fill the grids of the whole plan, in any report.
        plan_value_count = _PLAN_VALUES_PER_ROW_VALUE * request.table_row_count * len(schema.columns)
        value_count = max(value_count, min(plan_value_count, MAX_GRID_VALUE_COUNT))
    return buffer_bytes + int(_BYTES_PER_VALUE * value_count) + MEMORY_BYTES_PER_KEY * key_count


def create_training_budget(context: ProcessContext) -> "MemoryBudget":
    """The nodes of a host get equal parts."""
    host_bytes, host_id = _BUDGET_SHARE * read_host_memory().total_bytes, context.node_config.host_id
    return MemoryBudget(
        lambda: host_bytes / max(sum(node.host_id == host_id for node in context.topology.nodes.values()), 1)
    )


class MemoryBudget:
    """A task starts once it fits the budget, or once no other task of its queue holds a reservation.

    A task thus waits only for its own queue. Mergers hold their reservations while they wait for reports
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
            if size_bytes >= _MIN_TRIMMED_BYTES:
                asyncio.get_running_loop().run_in_executor(None, trim_heap)

    def _has_capacity(self, size_bytes: int) -> bool:
        return self._reserved_bytes.total() + size_bytes <= self._get_capacity_bytes()
