"""Simulated time."""

import heapq
import itertools
from collections.abc import Callable


class Scheduler:
    def __init__(self) -> None:
        self.now_s = 0.0
        self._events: list[tuple[float, int, Callable[..., object], tuple]] = []
        self._sequence = itertools.count()

    def call_later(self, delay_s: float, callback: Callable[..., object], *arguments: object) -> None:
        heapq.heappush(self._events, (self.now_s + delay_s, next(self._sequence), callback, arguments))

    def run_for(self, duration_s: float) -> None:
        end_s = self.now_s + duration_s
        while self._events and self._events[0][0] <= end_s:
            self.now_s, _, callback, arguments = heapq.heappop(self._events)
            callback(*arguments)
        self.now_s = end_s

    def run_until(self, condition: Callable[[], object], timeout_s: float, step_s: float = 0.05) -> bool:
        deadline_s = self.now_s + timeout_s
        while not condition():
            if self.now_s >= deadline_s:
                return False
            self.run_for(step_s)
        return True
