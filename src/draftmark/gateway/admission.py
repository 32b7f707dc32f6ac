"""Admission control: refuse at once, and retryably, the work that the gateway cannot finish in time."""

import asyncio
import time
from collections import deque

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.shared_read import SharedRead

MIN_PENDING_QUERY_COUNT = 64
MAX_PENDING_QUERY_COUNT = 2048
MAX_BACKLOG_S = 0.2
MIN_OVERLOAD_PENDING_QUERY_COUNT = 6
MAX_OVERLOAD_BACKLOG_S = 0.08
LOOP_SLICE_S = 0.01
MAX_IN_FLIGHT_REQUEST_BYTES = 128 << 20
MAX_UNCOUNTED_REQUEST_BYTES = 16 << 10  # The limit on connections bounds the total of smaller requests.

_SAMPLE_INTERVAL_S = 0.25
_UTILIZATION_WINDOW_S = 1.0
# The gateway is overloaded after this many consecutive samples with a refusal. One stall does not cause that many.
_OVERLOAD_SAMPLE_COUNT = 3
# The gateway is contended if this many queries found another one pending within the window.
_CONTENTION_OVERLAP_COUNT = 4
_CONTENTION_WINDOW_S = 3.0
# A query also counts if it arrives this soon after two queries on the host shared a read, in whichever processes.
_HOST_OVERLAP_S = 0.02


class CapacityLimit:
    """Bounds a quantity in flight, and raises OVERLOADED past the bound. A sole holder may exceed it."""

    def __init__(self, capacity: int, description: str) -> None:
        self.capacity = capacity
        self.used = 0
        self._description = description

    def reserve(self, amount: int = 1) -> "Reservation":
        reservation = Reservation(self)
        reservation.grow_to(amount)
        return reservation


class Reservation:
    """A share of a CapacityLimit, released when its `with` block ends."""

    def __init__(self, limit: CapacityLimit) -> None:
        self._limit = limit
        self._amount = 0

    def grow_to(self, amount: int) -> None:
        if amount <= self._amount:
            return
        limit = self._limit
        used_by_others = limit.used - self._amount
        if used_by_others and used_by_others + amount > limit.capacity:
            message = f"the gateway is at its limit of {limit.capacity} {limit._description}; retry later"
            raise DraftmarkError(ErrorCode.OVERLOADED, message)
        limit.used, self._amount = used_by_others + amount, amount

    def release(self) -> None:
        self._limit.used -= self._amount
        self._amount = 0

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
    """

    def __init__(self) -> None:
        self._end_cpu_s: float | None = None

    async def wait_for_slice(self) -> None:
        while self._end_cpu_s is not None and time.thread_time() > self._end_cpu_s:
            await asyncio.sleep(0)
        if self._end_cpu_s is None:
            self._end_cpu_s = time.thread_time() + LOOP_SLICE_S
            asyncio.get_running_loop().call_soon(self._reset_slice)

    def _reset_slice(self) -> None:
        self._end_cpu_s = None


class QueryAdmission:
    """Bounds the queries that wait for the event loop to what it can answer in MAX_BACKLOG_S, at their measured cost.

    Every query awaits its view before it computes. The loop thus admits all requests that are in its sockets before it
    answers any of them, and the pending count is the length of the backlog.

    That bound leaves room for bursts. Under sustained overload the backlog never drains, so its length is pure delay:
    the bound then drops to what the gateway answers in MAX_OVERLOAD_BACKLOG_S, until a sample has no refusal.
    """

    def __init__(self, view_read: SharedRead) -> None:
        self._view_read = view_read
        self._pending = CapacityLimit(MIN_PENDING_QUERY_COUNT, "pending queries")
        self._overlap_times: deque[float] = deque(maxlen=_CONTENTION_OVERLAP_COUNT)
        self._sample_time = time.monotonic()
        self._sample_cpu_s = time.thread_time()
        self._sample_process_cpu_s = time.process_time()
        self._sample_query_count = 0
        self._has_sample_refusal = False
        self._refusing_sample_count = 0
        self.utilization = 0.0  # The event loop's CPU time per second, as a moving average.

    def admit_query(self) -> Reservation:
        """Return the query's entry in the backlog, to be released early if it starts to wait for something else."""
        now = time.monotonic()
        if now - self._sample_time >= _SAMPLE_INTERVAL_S:
            self._sample_load(now)
        if self._pending.used or now - self._view_read.shared_at_s < _HOST_OVERLAP_S:
            self._overlap_times.append(now)
        self._has_sample_refusal |= self._pending.used >= self._pending.capacity
        reservation = self._pending.reserve()
        self._sample_query_count += 1
        return reservation

    def is_contended(self) -> bool:
        """Return whether queries overlap often. A single client that sends them one by one causes no contention."""
        times = self._overlap_times
        return len(times) == times.maxlen and time.monotonic() - times[0] < _CONTENTION_WINDOW_S

    def _sample_load(self, now: float) -> None:
        cpu_s = time.thread_time()
        used_s = max(cpu_s - self._sample_cpu_s, 1e-6)
        elapsed_s = now - self._sample_time
        self.utilization += (used_s / elapsed_s - self.utilization) * min(elapsed_s / _UTILIZATION_WINDOW_S, 1)
        is_refusing = self._has_sample_refusal and elapsed_s < _CONTENTION_WINDOW_S
        self._refusing_sample_count = self._refusing_sample_count + 1 if is_refusing else 0
        if self._refusing_sample_count >= _OVERLOAD_SAMPLE_COUNT:
            capacity = max(
                MAX_OVERLOAD_BACKLOG_S * self._sample_query_count / elapsed_s, MIN_OVERLOAD_PENDING_QUERY_COUNT
            )
        else:
            cost_s = max(time.process_time() - self._sample_process_cpu_s, used_s)  # Includes the model threads.
            capacity = max(MAX_BACKLOG_S * self._sample_query_count / cost_s, MIN_PENDING_QUERY_COUNT)
        self._pending.capacity = min(int(capacity), MAX_PENDING_QUERY_COUNT)
        self._sample_time, self._sample_cpu_s, self._sample_query_count = now, cpu_s, 0
        self._sample_process_cpu_s, self._has_sample_refusal = time.process_time(), False
