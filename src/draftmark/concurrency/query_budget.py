"""The deadline, cancellation and byte budget of the query that the current task or thread works for.

The budget is a context variable, so it follows `await`, `asyncio.create_task` and `asyncio.to_thread`. Code that can
run long calls `check_budget` every few milliseconds, and code that can allocate much calls `charge_bytes` first.
Outside a query, every function here does nothing. journal/query-budgets.md has the design.
"""

import math
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from contextlib import ContextDecorator
from contextvars import ContextVar

from draftmark.concurrency.request_priority import ThreadPacer
from draftmark.errors import DraftmarkError, ErrorCode

MAX_QUERY_BYTES = 768 << 20  # Also the limit on all queries of one user in a process.
MAX_PROCESS_BYTES = 1 << 30
MIN_MODEL_TIMEOUT_S = 10.0  # A model answer may take this long even if timeout_ms is lower.

_MAX_UNPOOLED_BYTES = 8 << 20  # A query of this size is never refused because of other queries.
_MIN_ALLOCATION_S_PER_BYTE = 1e-10
_MIN_FORECAST_STEP_COUNT = 3
_EARLY_FORECAST_SHARE = 0.25  # Before that many steps, the others are taken to cost this share of the cheapest one.
_MAX_UNPACED_S = 0.05  # The threads of an older query yield to new requests.
_SIZE_ADVICE = "select fewer rows, groups, aggregates or long texts"


class CpuLimitError(Exception):
    """The block of `limit_cpu_time` needs more CPU time than its limit."""


class MemoryPoolError(DraftmarkError):
    """Other queries hold the memory that a query needs."""


class _MemoryPool:
    """The bytes that the large queries of this process hold, by user."""

    def __init__(self) -> None:
        self.lock = threading.RLock()
        self._user_bytes: Counter[str] = Counter()
        self._exempt_budget: QueryBudget | None = None

    def add_bytes(self, budget: "QueryBudget", size_bytes: int) -> None:
        user_bytes, total_bytes = self._user_bytes[budget.user_name], self._user_bytes.total()
        if size_bytes > max(min(MAX_QUERY_BYTES - user_bytes, MAX_PROCESS_BYTES - total_bytes), 0):
            if budget.may_exceed_pool and (self._exempt_budget is None or self._exempt_budget.is_cancelled):
                self._exempt_budget = budget
            if self._exempt_budget is not budget:
                raise MemoryPoolError(
                    ErrorCode.OVERLOADED,
                    f"the queries in progress are at the memory limit of {MAX_QUERY_BYTES >> 20} MiB per user or "
                    f"{MAX_PROCESS_BYTES >> 20} MiB per process; retry later, or {_SIZE_ADVICE}",
                )
        self._user_bytes += Counter({budget.user_name: size_bytes})  # Also removes the users that hold nothing.


_pool = _MemoryPool()


class QueryBudget:
    """The current budget inside its `with` block. The end of the block cancels the threads that still use it.

    One budget at a time with `may_exceed_pool` is bound only by MAX_QUERY_BYTES, so one of several large scans ends.
    """

    size_bytes = 0
    is_cancelled = False
    cpu_limit: "_CpuLimit | None" = None
    pacer: ThreadPacer | None = None  # Once a thread works for the query.
    _pooled_bytes = 0
    _was_large = False

    def __init__(self, user_name: str, deadline: float = math.inf, may_exceed_pool: bool = False) -> None:
        self.user_name = user_name
        self.deadline = deadline  # By time.monotonic().
        self.may_exceed_pool = may_exceed_pool
        self.loop_thread_id = threading.get_ident()
        self.start_time = time.monotonic()

    def __enter__(self) -> "QueryBudget":
        self._token = _current_budget.set(self)
        return self

    def __exit__(self, error_type: object, error: BaseException | None, error_traceback: object) -> None:
        # Tracebacks are often part of a cycle, which would keep the query's arrays until a full garbage collection.
        # UNAVAILABLE errors are shared between tasks, and clearing the frame of a suspended coroutine would close it.
        while self._was_large and isinstance(error, DraftmarkError) and error.code is not ErrorCode.UNAVAILABLE:
            traceback.clear_frames(error.__traceback__)
            error = error.__context__
        self.is_cancelled = True
        self.set_size(0)
        _current_budget.reset(self._token)
        if isinstance(error, MemoryError):
            message = f"the process has too little memory for the query; retry later, or {_SIZE_ADVICE}"
            raise DraftmarkError(ErrorCode.OVERLOADED, message) from error.with_traceback(None)

    def set_size(self, size_bytes: int) -> None:
        with _pool.lock:
            pooled_bytes = size_bytes if size_bytes > _MAX_UNPOOLED_BYTES and not self.is_cancelled else 0
            if pooled_bytes != self._pooled_bytes:
                self._was_large = True
                _pool.add_bytes(self, pooled_bytes - self._pooled_bytes)
            self.size_bytes, self._pooled_bytes = size_bytes, pooled_bytes


_current_budget: ContextVar[QueryBudget | None] = ContextVar("query_budget", default=None)


def get_user_name() -> str:
    """Return the user of the current query, or "" for the system's own work."""
    budget = _current_budget.get()
    return budget.user_name if budget else ""


def get_deadline() -> float:
    budget = _current_budget.get()
    return budget.deadline if budget else math.inf


def set_deadline(deadline: float) -> None:
    """`deadline` is a time.monotonic() value."""
    if budget := _current_budget.get():
        budget.deadline = deadline


def check_budget(next_cost_s: float = 0.0) -> None:
    """Raise TIMEOUT if the query is cancelled or past its deadline. `next_cost_s` counts against `limit_cpu_time`."""
    if budget := _current_budget.get():
        if budget.is_cancelled:
            raise DraftmarkError(ErrorCode.TIMEOUT, "the query was cancelled")
        if (now := time.monotonic()) > budget.deadline:
            raise DraftmarkError(ErrorCode.TIMEOUT, f"the query exceeded timeout_ms; raise it, or {_SIZE_ADVICE}")
        if cpu_limit := budget.cpu_limit:
            if now + next_cost_s > cpu_limit.end_time:  # Saves the system call for the CPU time.
                cpu_limit.check_cpu_time(next_cost_s)
        elif threading.get_ident() != budget.loop_thread_id:
            budget.pacer = budget.pacer or ThreadPacer(budget.start_time + _MAX_UNPACED_S - now)
            budget.pacer.yield_to_requests()


def charge_bytes(size_bytes: int, description: str) -> None:
    """Do `check_budget`, and count `size_bytes` until the enclosing ByteScope or the query ends.

    `description` names the data for the user, as in "the groups". A negative `size_bytes` returns an earlier charge.
    """
    if budget := _current_budget.get():
        if (total_bytes := budget.size_bytes + size_bytes) > MAX_QUERY_BYTES:
            raise DraftmarkError(
                ErrorCode.LIMIT_EXCEEDED,
                f"with {description}, the query needs at least {math.ceil(total_bytes / 2**20):,} MiB of memory, "
                f"which exceeds the limit of {MAX_QUERY_BYTES >> 20} MiB; {_SIZE_ADVICE}",
            )
        check_budget(size_bytes * _MIN_ALLOCATION_S_PER_BYTE)
        with _pool.lock:
            budget.set_size(budget.size_bytes + size_bytes)


class ByteScope:
    """Returns the bytes that were charged inside its `with` block."""

    def __enter__(self) -> None:
        self._budget = _current_budget.get()
        self._start_bytes = self._budget.size_bytes if self._budget else 0

    def __exit__(self, *exception_info: object) -> None:
        if self._budget and self._budget.size_bytes > self._start_bytes:
            self._budget.set_size(self._start_bytes)


class _CpuLimit(ContextDecorator):
    def __init__(self, limit_s: float, may_continue: Callable[[], bool] | None) -> None:
        self._limit_s = limit_s
        self._may_continue = may_continue

    def __enter__(self) -> None:
        self._budget = _current_budget.get() or QueryBudget("")
        self.end_time, self._end_cpu_s = time.monotonic() + self._limit_s, time.thread_time() + self._limit_s
        self._budget.cpu_limit = self

    def __exit__(self, *exception_info: object) -> None:
        self._budget.cpu_limit = None

    def check_cpu_time(self, next_cost_s: float) -> None:
        if time.thread_time() + next_cost_s > self._end_cpu_s:
            if not (self._may_continue and self._may_continue()):
                raise CpuLimitError
            self._budget.cpu_limit = None


def limit_cpu_time(limit_s: float, may_continue: Callable[[], bool] | None = None) -> _CpuLimit:
    """Make `check_budget` raise CpuLimitError past `limit_s` of this thread's CPU time, unless `may_continue()`."""
    return _CpuLimit(limit_s, may_continue)


class ModelForecast:
    """Refuses a model computation of `step_count` similar steps once its first steps predict a missed deadline."""

    def __init__(self, step_count: int, description: str, setup_cpu_s: float = 0.0) -> None:
        """`setup_cpu_s` is the CPU time of preceding work that resembles a step."""
        self._step_count = step_count
        self._description = description
        self._finished_count = 0
        self._start_cpu_s = self._last_cpu_s = time.thread_time()
        self._max_step_s, self._min_step_s = 0.0, setup_cpu_s

    def finish_step(self) -> None:
        cpu_s = time.thread_time()
        self._min_step_s = min(self._min_step_s, cpu_s - self._last_cpu_s)
        self._max_step_s, self._last_cpu_s = max(self._max_step_s, cpu_s - self._last_cpu_s), cpu_s
        self._finished_count += 1
        step_s = _EARLY_FORECAST_SHARE * self._min_step_s
        if self._finished_count >= _MIN_FORECAST_STEP_COUNT:
            # The slowest step is left out, since it may have compiled a kernel or filled a cache.
            step_s = (cpu_s - self._start_cpu_s - self._max_step_s) / (self._finished_count - 1)
        remaining_s = step_s * max(self._step_count - self._finished_count, 0)
        if remaining_s and time.monotonic() + remaining_s > get_deadline():
            raise DraftmarkError(
                ErrorCode.NEEDS_EXACT,
                f"the models would need about {remaining_s:,.1f} s more for {self._description}, which exceeds the "
                "timeout; use mode 'exact', coarser groups or narrower filters, or raise timeout_ms",
            )
        check_budget(remaining_s)
