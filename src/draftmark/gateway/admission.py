"""Admission control: refuse at once, and retryably, the work that the gateway cannot finish in time."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.shared_read import SharedRead

MIN_PENDING_QUERY_COUNT = 64
MAX_PENDING_QUERY_COUNT = 2048
MAX_BACKLOG_S = 0.2
MIN_OVERLOAD_PENDING_QUERY_COUNT = 4
MAX_OVERLOAD_BACKLOG_S = 0.08
MAX_WAIT_S = 1.0
LOOP_SLICE_S = 0.01
IO_ITERATION_COUNT = 6
MAX_IN_FLIGHT_REQUEST_BYTES = 128 << 20
MAX_UNCOUNTED_REQUEST_BYTES = 16 << 10  # The limit on connections bounds the total of smaller requests.

_MAX_USER_SHARE = 7 / 8  # Of a CapacityLimit.
_SAMPLE_INTERVAL_S = 0.25
_UTILIZATION_WINDOW_S = 1.0
_BUSY_CORE_COUNT, _BUSY_WINDOW_S = 0.75, 8.0  # Above this CPU time per second, a query mostly waits for others.
# The gateway is overloaded after this many consecutive samples with a refusal or an overdue query. One stall does
# not cause that many.
_OVERLOAD_SAMPLE_COUNT = 3
_MAX_OVERLOAD_OFFLOADED_COUNT = 2
_DRAINED_SHARE = 0.25  # Of the capacity under overload.
# A mild overload drains now and then. Within this window, a standing backlog of this share of the capacity resumes it.
_RECURRENCE_WINDOW_S, _RECURRENCE_SHARE = 10.0, 1.5
_RECOVERY_FACTOR = 1.5  # Per sample interval.
_MAX_WAIT_PER_COST = 8  # An expensive query may wait for this many like it.
# The gateway is contended if this many estimates found another one pending within the window. Exact queries do not
# count, or one user's would stop the refinement of everyone's answers.
_CONTENTION_OVERLAP_COUNT = 4
_CONTENTION_WINDOW_S = 3.0
# A query also counts if it arrives this soon after two queries on the host shared a read, in whichever processes.
_HOST_OVERLAP_S = 0.02


class CapacityLimit:
    """Bounds a quantity in flight, and each user's share of it, by raising OVERLOADED. A sole holder is exempt."""

    def __init__(self, capacity: int, description: str) -> None:
        self.capacity = capacity
        self.used = 0
        self._user_amounts: dict[str, int] = {}
        self._description = description

    def reserve(self, amount: int = 1, user_name: str = "") -> "Reservation":
        reservation = Reservation(self, user_name)
        reservation.grow_to(amount)
        return reservation

    def reserve_unchecked(self, amount: int, user_name: str) -> "Reservation":
        reservation = Reservation(self, user_name)
        reservation._set_amount(amount)
        return reservation

    def get_user_amount(self, user_name: str) -> int:
        return self._user_amounts.get(user_name, 0)


class Reservation:
    """A share of a CapacityLimit, released when its `with` block ends."""

    def __init__(self, limit: CapacityLimit, user_name: str) -> None:
        self._limit = limit
        self._user_name = user_name
        self._amount = 0

    def grow_to(self, amount: int) -> None:
        if amount <= self._amount:
            return
        limit = self._limit
        used_by_others = limit.used - self._amount
        if used_by_others and used_by_others + amount > limit.capacity:
            message = f"the gateway is at its limit of {limit.capacity} {limit._description}; retry later"
            raise DraftmarkError(ErrorCode.OVERLOADED, message)
        used_by_user = limit._user_amounts.get(self._user_name, 0) - self._amount
        user_capacity = _MAX_USER_SHARE * limit.capacity
        if self._user_name and used_by_user and used_by_user + amount > user_capacity:
            message = f"the user is at its limit of {user_capacity:.0f} {limit._description}; retry later"
            raise DraftmarkError(ErrorCode.OVERLOADED, message)
        self._set_amount(amount)

    def release(self) -> None:
        self._set_amount(0)

    def _set_amount(self, amount: int) -> None:
        change, self._amount, user_amounts = amount - self._amount, amount, self._limit._user_amounts
        self._limit.used += change
        if user_amount := user_amounts.pop(self._user_name, 0) + change:
            user_amounts[self._user_name] = user_amount

    def __enter__(self) -> "Reservation":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.release()


def create_request_limit() -> CapacityLimit:
    """Return the limit on the large statements that one listener is receiving or executing."""
    return CapacityLimit(MAX_IN_FLIGHT_REQUEST_BYTES, "bytes of large statements in flight")


class LoopSlicer:
    """Lets queries start, in order, during the first LOOP_SLICE_S of CPU time that they use in each loop iteration.

    One coordinator read resumes many queries at once, and the loop accepts connections and refuses excess requests
    only between iterations. A limit by count instead would starve queries whenever ingest makes the iterations long.

    A refusal, a response or a step of loading a view takes several iterations. An exhausted slice is therefore followed
    by IO_ITERATION_COUNT iterations without a query, or fewer if they take LOOP_SLICE_S themselves.
    """

    def __init__(self) -> None:
        self._end_cpu_s: float | None = None
        self._slice_reset: asyncio.Event | None = None  # While queries wait.

    async def wait_for_slice(self) -> float:
        """Return the seconds waited."""
        start_time = time.monotonic()
        while self._end_cpu_s is not None and time.thread_time() > self._end_cpu_s:
            self._slice_reset = self._slice_reset or asyncio.Event()
            await self._slice_reset.wait()
        if self._end_cpu_s is None:
            self._end_cpu_s = time.thread_time() + LOOP_SLICE_S
            asyncio.get_running_loop().call_soon(self._end_slice, self._end_cpu_s)
        return time.monotonic() - start_time

    def _end_slice(self, end_cpu_s: float) -> None:
        cpu_s = time.thread_time()
        self._reset_slice(IO_ITERATION_COUNT - 1 if cpu_s > end_cpu_s else 0, cpu_s + LOOP_SLICE_S)

    def _reset_slice(self, iteration_count: int, max_cpu_s: float) -> None:
        """Reset after `iteration_count` iterations or at `max_cpu_s`. The waiters resume one iteration later."""
        if iteration_count and time.thread_time() < max_cpu_s:
            asyncio.get_running_loop().call_soon(self._reset_slice, iteration_count - 1, max_cpu_s)
            return
        if self._slice_reset:
            self._slice_reset.set()
        self._end_cpu_s = self._slice_reset = None


class BacklogEntry:
    """A query that needs the gateway's CPU. It is released when its `with` block ends, or earlier."""

    def __init__(self, admission: "QueryAdmission", user_name: str, timeout_s: float) -> None:
        self._admission = admission
        self._max_wait_s = max(MAX_WAIT_S, timeout_s)
        self.user_name = user_name
        self.overdue_time = time.monotonic() + self._max_wait_s

    def is_gateway_overloaded(self) -> bool:
        return self._admission.is_overloaded()

    def is_gateway_contended(self) -> bool:
        return self._admission.is_contended()

    def check_wait(self, wait_s: float, expected_cost_s: float = 0.0) -> None:
        """Under overload, raise OVERLOADED if the query has waited too long for the CPU. Any thread may call it."""
        if wait_s > self._max_wait_s and wait_s > _MAX_WAIT_PER_COST * expected_cost_s and self.is_gateway_overloaded():
            message = f"the query waited {wait_s:.1f} s for the CPU of an overloaded gateway; retry later"
            raise DraftmarkError(ErrorCode.OVERLOADED, message)

    def release(self) -> None:
        self._admission.remove_entry(self)

    @contextmanager
    def suspend(self) -> Iterator[None]:
        """Leave the backlog during the block. Unless that raises, enter it again, or raise OVERLOADED."""
        is_exact = self._admission.remove_entry(self)
        yield
        if is_exact is not None:
            self.overdue_time = time.monotonic() + self._max_wait_s
            self._admission.add_entry(self, is_exact)

    def __enter__(self) -> "BacklogEntry":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.release()


class QueryAdmission:
    """Bounds the queries that wait for the CPU to what it can answer in MAX_BACKLOG_S, at their measured cost.

    Every query awaits its view before it computes. The loop thus admits all requests that are in its sockets before it
    answers any of them, and the pending count is the length of the backlog.

    That bound leaves room for bursts. Under sustained overload the backlog never drains, so its length is pure delay:
    the bound then drops to what the gateway answers in MAX_OVERLOAD_BACKLOG_S, and grows back while the backlog drains.
    """

    def __init__(self, view_read: SharedRead) -> None:
        self.utilization = 0.0  # The event loop's CPU time per second, as a moving average.
        self._process_core_count = 0.0  # The same for all threads, over a longer time.
        self._view_read = view_read
        self._entries: dict[BacklogEntry, bool] = {}  # Whether the query's mode is exact.
        self._exact_count = 0
        self._last_estimate = "", -math.inf  # Its user and arrival time.
        self._user_counts: dict[str, int] = {}
        self._capacity: float = MIN_PENDING_QUERY_COUNT
        self._overload_capacity = math.inf
        self._overload_time = -math.inf
        self._overlap_times: deque[float] = deque(maxlen=_CONTENTION_OVERLAP_COUNT)
        self._sample_time = time.monotonic()
        self._sample_cpu_s = time.thread_time()
        self._sample_process_cpu_s = time.process_time()
        self._sample_query_count = 0
        self._sample_min_pending_count = 0
        self._has_sample_refusal = False
        self._excess_sample_count = 0

    def admit_query(self, user_name: str = "", timeout_s: float = 0.0, is_exact: bool = False) -> BacklogEntry:
        """Return the query's entry in the backlog, to be released early if it starts to wait for something else."""
        now, pending_count = time.monotonic(), len(self._entries)
        self._sample_min_pending_count = min(self._sample_min_pending_count, pending_count)
        if now - self._sample_time >= _SAMPLE_INTERVAL_S:
            self._sample_load(now)
        if not is_exact:
            self._last_estimate = user_name, now
            if pending_count > self._exact_count or now - self._view_read.shared_at_s < _HOST_OVERLAP_S:
                self._overlap_times.append(now)
        self.add_entry(entry := BacklogEntry(self, user_name, timeout_s), is_exact)
        return entry

    def add_entry(self, entry: BacklogEntry, is_exact: bool) -> None:
        user_name, pending_count = entry.user_name, len(self._entries)
        user_count, capacity = self._user_counts.get(user_name, 0), min(self._capacity, self._overload_capacity)
        # Under overload, the user with the most entries cannot exclude the others.
        if pending_count >= capacity and (
            pending_count >= self._capacity or pending_count - max(self._user_counts.values()) + user_count >= capacity
        ):
            self._has_sample_refusal = True
            message = f"the gateway is at its limit of {math.ceil(capacity)} pending queries; retry later"
            raise DraftmarkError(ErrorCode.OVERLOADED, message)
        self._user_counts[user_name] = user_count + 1
        self._sample_query_count += 1
        self._entries[entry] = is_exact
        self._exact_count += is_exact

    def remove_entry(self, entry: BacklogEntry) -> bool | None:
        """Return whether the query's mode is exact, or None if it was not in the backlog."""
        if (is_exact := self._entries.pop(entry, None)) is not None:
            self._exact_count -= is_exact
            if user_count := self._user_counts.pop(entry.user_name) - 1:
                self._user_counts[entry.user_name] = user_count
        return is_exact

    def is_full(self) -> bool:
        """Return whether siblings must keep their queries. Under overload, offloading only keeps a core from idling."""
        is_overloaded = self._overload_capacity < math.inf
        return len(self._entries) >= (_MAX_OVERLOAD_OFFLOADED_COUNT if is_overloaded else self._capacity)

    def is_overloaded(self) -> bool:
        return self._overload_capacity < math.inf

    def is_contended(self) -> bool:
        """Return whether estimates overlap often. A single client that sends them one by one causes no contention."""
        times = self._overlap_times
        return len(times) == times.maxlen and time.monotonic() - times[0] < _CONTENTION_WINDOW_S

    def serves_other_estimates(self, user_name: str) -> bool:
        """Return whether the exact queries of `user_name` compete with overlapping estimates, or another user's."""
        last_user_name, arrival_time = self._last_estimate
        is_recent = time.monotonic() - arrival_time < _CONTENTION_WINDOW_S
        return (is_recent and last_user_name != user_name) or self.is_contended()

    def is_busy(self) -> bool:
        """Return whether concurrent queries leave so little CPU that they must not become more expensive."""
        return self.is_contended() and (self.is_overloaded() or self._process_core_count > _BUSY_CORE_COUNT)

    def _sample_load(self, now: float) -> None:
        cpu_s, process_cpu_s = time.thread_time(), time.process_time()
        used_s, elapsed_s = max(cpu_s - self._sample_cpu_s, 1e-6), now - self._sample_time
        self.utilization += (used_s / elapsed_s - self.utilization) * min(elapsed_s / _UTILIZATION_WINDOW_S, 1)
        cost_s = max(process_cpu_s - self._sample_process_cpu_s, used_s)  # Includes the model threads.
        self._process_core_count += (cost_s / elapsed_s - self._process_core_count) * min(elapsed_s / _BUSY_WINDOW_S, 1)
        capacity = MAX_BACKLOG_S * self._sample_query_count / cost_s
        self._capacity = min(max(capacity, MIN_PENDING_QUERY_COUNT), MAX_PENDING_QUERY_COUNT)
        self._update_overload_capacity(now, elapsed_s)
        self._sample_time, self._sample_cpu_s, self._sample_process_cpu_s = now, cpu_s, process_cpu_s
        self._sample_query_count, self._sample_min_pending_count = 0, MAX_PENDING_QUERY_COUNT
        self._has_sample_refusal = False

    def _update_overload_capacity(self, now: float, elapsed_s: float) -> None:
        """It follows wall time, which includes the time that other processes or a hypervisor take."""
        capacity = max(MAX_OVERLOAD_BACKLOG_S * self._sample_query_count / elapsed_s, MIN_OVERLOAD_PENDING_QUERY_COUNT)
        is_drained = self._sample_min_pending_count <= _DRAINED_SHARE * capacity
        has_excess = self._has_sample_refusal or any(entry.overdue_time < now for entry in self._entries)
        self._excess_sample_count = self._excess_sample_count + 1 if has_excess and not is_drained else 0
        is_recurring = now < self._overload_time + _RECURRENCE_WINDOW_S and (
            self._sample_min_pending_count > _RECURRENCE_SHARE * capacity
        )
        is_continuing = self.is_overloaded() and not is_drained
        if self._excess_sample_count >= _OVERLOAD_SAMPLE_COUNT or is_continuing or is_recurring:
            self._overload_capacity, self._overload_time = capacity, now
        else:
            capacity = self._overload_capacity * _RECOVERY_FACTOR ** min(elapsed_s / _SAMPLE_INTERVAL_S, 100)
            self._overload_capacity = capacity if capacity < self._capacity else math.inf
