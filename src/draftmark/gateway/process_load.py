"""The load of each gateway process, in memory that the processes of a host share."""

import math
import mmap
import time
from collections.abc import Callable

from draftmark.process.config import MAX_GATEWAY_COUNT

QUERY_LOAD = 1.0  # Of a query in progress, which may be waiting for the coordinator or for a scan.
ESTIMATION_LOAD = 2.0  # Added to QUERY_LOAD while the query evaluates models.
OFFLOADED_QUERY_LOAD = 0.25
FULL_BACKLOG_LOAD = 1e6  # Added while the process takes no offloaded query.

_THREAD_CORE_LOAD = 8.0  # Inserts, model loading and large results run in threads, which contend for the GIL.
# Forwarding costs CPU, which a busy host lacks. So a process counts its busy event loop, but only toward the others.
_LOOP_CORE_LOAD = 6.0
_AVERAGING_WINDOW_S = 0.5


class LoadTable:
    """A row for each `process_index`, in memory that forks share. It has no lock, which a paused process could hold."""

    def __init__(self) -> None:
        cells = memoryview(mmap.mmap(-1, 4 * 8 * MAX_GATEWAY_COUNT)).cast("d")
        self.host_hashes, self.ports, self.sample_times_s, self.loads = (cells[index::4] for index in range(4))


class ProcessLoad:
    """Publishes the load of this process in row `index` of `table`. Only the event loop may call it."""

    def __init__(self, table: LoadTable, index: int, is_backlog_full: Callable[[], bool] = lambda: False) -> None:
        self.table = table
        self.index = index
        self._is_backlog_full = is_backlog_full
        self._query_load = 0.0
        self._sampled_load = 0.0
        self._thread_core_count = 0.0  # The CPU time per second outside the event loop, as a moving average.
        self.loop_load = 0.0  # The same for the event loop, times _LOOP_CORE_LOAD.
        self._sample_time_s = -math.inf
        self._sampled_cpu_s = self._sampled_loop_cpu_s = 0.0

    def add_load(self, load: float) -> "_AddedLoad":
        """Count `load` until the end of the `with` block of the result."""
        self.change_load(load)
        return _AddedLoad(self, load)

    def change_load(self, change: float) -> None:
        self._query_load += change
        self.publish_load()

    def exclude_thread_time(self, cpu_s: float) -> None:
        """Omit `cpu_s` from the moving average, because `add_load` has covered that work."""
        self._sampled_cpu_s += cpu_s

    def sample_threads(self, now_s: float) -> None:
        loop_cpu_s, elapsed_s = time.thread_time(), now_s - self._sample_time_s
        cpu_s, weight = time.process_time() - loop_cpu_s, min(elapsed_s / _AVERAGING_WINDOW_S, 1)
        self._thread_core_count += ((cpu_s - self._sampled_cpu_s) / elapsed_s - self._thread_core_count) * weight
        loop_load = _LOOP_CORE_LOAD * (loop_cpu_s - self._sampled_loop_cpu_s) / elapsed_s
        self.loop_load += (loop_load - self.loop_load) * weight
        self._sampled_cpu_s, self._sampled_loop_cpu_s = cpu_s, loop_cpu_s
        self._sampled_load = self.loop_load + _THREAD_CORE_LOAD * max(self._thread_core_count, 0.0)
        self.publish_load()
        self._sample_time_s = now_s

    def publish_load(self) -> None:
        load = self._query_load + self._sampled_load
        self.table.loads[self.index] = load + FULL_BACKLOG_LOAD * self._is_backlog_full()
        self.table.sample_times_s[self.index] = time.monotonic()


class _AddedLoad:
    def __init__(self, process_load: ProcessLoad, load: float) -> None:
        self._process_load = process_load
        self._load = load

    def __enter__(self) -> None:
        pass

    def __exit__(self, *exception_info: object) -> None:
        self._process_load.change_load(-self._load)
