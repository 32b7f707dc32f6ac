"""Under load, queries read fewer sampled rows before any is refused. Their intervals widen, and still hold.

journal/query-effort.md has the measurements.
"""

import math
import time

from draftmark.concurrency.cores import read_host_times_s
from draftmark.model.estimation.allocation import Effort

FULL_EFFORT = Effort()
# Of a gateway whose queries overlap. A lower budget saves little CPU, and a higher one mostly lengthens the tail.
MIN_SAMPLED_ROW_BUDGET, MAX_CONTENDED_BUDGET = 2_000_000.0, 8_000_000.0

MAX_SCARCE_BUDGET = 4_000_000.0  # Up to it, each doubling of the budget certifies several percent more cells.
_INTERVAL_S = 0.25
_MIN_TARGET_UTILIZATION, _MAX_TARGET_UTILIZATION = 0.3, 0.7  # Of the process.
# Training has a low priority, so it keeps up only while the host has idle cores.
_HOST_TARGET_UTILIZATION, _HOST_GAIN = 0.85, 0.1
_MIN_FACTOR, _MAX_FACTOR = 0.5, 1.25  # Of the budget, for each interval.
_SAMPLED_ROWS_PER_CONTENDER = 3000


def is_cpu_scarce(effort: Effort) -> bool:
    """Return whether the load has reduced `effort` so far that the gateway has no CPU for refinement or threads."""
    return effort.sampled_row_budget <= MAX_SCARCE_BUDGET


class EffortController:
    """Adjusts the budget so that the process stays below a target utilization, which is lower on a busy host.

    Only the event loop may call it.
    """

    def __init__(self) -> None:
        self.sampled_row_budget = FULL_EFFORT.sampled_row_budget
        self._target_utilization, self._host_times_s = _MAX_TARGET_UTILIZATION, read_host_times_s()
        self._start_interval(time.monotonic())

    def _start_interval(self, now_s: float) -> None:
        self._start_time_s, self._start_cpu_s = now_s, time.thread_time()
        self._thread_cpu_s = self._inline_cpu_s = self._inline_duration_s = 0.0

    def record_inline_query(self, cpu_s: float, duration_s: float) -> None:
        """`duration_s` exceeds `cpu_s` by the wait for a core or for the GIL."""
        self._inline_cpu_s += cpu_s
        self._inline_duration_s += duration_s

    def record_thread_time(self, cpu_s: float) -> None:
        self._thread_cpu_s += cpu_s

    def _update_target(self) -> None:
        previous_s, self._host_times_s = self._host_times_s, read_host_times_s()
        idle_s, total_s = (now_s - then_s for now_s, then_s in zip(self._host_times_s, previous_s, strict=True))
        host_utilization = max(1 - idle_s / max(total_s, 1e-6), 1e-6)
        target = self._target_utilization * (_HOST_TARGET_UTILIZATION / host_utilization) ** _HOST_GAIN
        self._target_utilization = min(max(target, _MIN_TARGET_UTILIZATION), _MAX_TARGET_UTILIZATION)

    def _update_budget(self, is_contended: bool) -> None:
        now_s = time.monotonic()
        if (elapsed_s := now_s - self._start_time_s) < _INTERVAL_S:
            return
        self._update_target()
        slowdown = max(self._inline_duration_s / self._inline_cpu_s, 1) if self._inline_cpu_s else 1
        utilization = slowdown * (time.thread_time() - self._start_cpu_s + self._thread_cpu_s) / elapsed_s
        factor = min(max((self._target_utilization / max(utilization, 1e-6)) ** 2, _MIN_FACTOR), _MAX_FACTOR)
        budget = min(max(self.sampled_row_budget * factor, MIN_SAMPLED_ROW_BUDGET), MAX_CONTENDED_BUDGET)
        self.sampled_row_budget = budget if is_contended else FULL_EFFORT.sampled_row_budget
        self._start_interval(now_s)

    def limit_effort(self, effort: Effort, is_contended: bool, may_omit_contenders: bool) -> Effort:
        """Return `effort` itself unless the budget is reduced. A lone client causes no contention."""
        self._update_budget(is_contended)
        if (budget := self.sampled_row_budget) >= effort.sampled_row_budget:
            return effort
        contender_count = budget / _SAMPLED_ROWS_PER_CONTENDER if may_omit_contenders else math.inf
        return effort.reduce_budget(budget)._replace(max_contender_count=contender_count)
