"""Gives a gateway's newest request priority over the threads of long queries.

A short query releases the GIL dozens of times, and each time would wait for one operation of a busy thread. So such
threads sleep while it runs. journal/query-budgets.md has the measurements.
"""

import math
import time

MAX_PRIORITY_S = 0.03  # Of one request, which includes a round trip to the coordinator.

_POLL_INTERVAL_S = 0.001


class PriorityRequest:
    """Has priority from the start of its `with` block until the end, a newer request or MAX_PRIORITY_S."""

    newest: "PriorityRequest | None" = None

    def __enter__(self) -> None:
        self.end_time = time.monotonic() + MAX_PRIORITY_S
        PriorityRequest.newest = self

    def __exit__(self, *exception_info: object) -> None:
        self.end_time = -math.inf


class ThreadPacer:
    """Pauses the threads of one long job for at most half of the time, starting `delay_s` from now."""

    def __init__(self, delay_s: float = 0.0) -> None:
        self._next_pause_time = time.monotonic() + delay_s

    def yield_to_requests(self) -> None:
        """Must not be called on the event loop."""
        request = PriorityRequest.newest
        if request and self._next_pause_time <= (start_time := time.monotonic()) < request.end_time:
            while time.monotonic() < request.end_time:
                time.sleep(_POLL_INTERVAL_S)
            self._next_pause_time = 2 * time.monotonic() - start_time
