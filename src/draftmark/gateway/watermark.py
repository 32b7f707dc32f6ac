"""The two rules that decide which watermark a gateway may serve, and with which status. No I/O."""

from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

# The promise is 30 s. The margin absorbs a clock that runs slow.
FRESHNESS_LIMIT_S = 29.0
_MAX_SAMPLE_COUNT = 1024


class FloorTracker:
    """Keeps watermarks monotonic across gateways, from unsynchronized reads of a majority of coordinator members.

    A watermark is served only once a majority shows it. Any later majority read overlaps that majority, so its
    maximum, the floor, is at least every watermark that was served before the read began.
    """

    def __init__(self) -> None:
        self.confirmed_tick = 0

    def record_majority(self, member_ticks: Sequence[int]) -> int:
        """Return the floor for the queries that arrived before this read began."""
        self.confirmed_tick = max(self.confirmed_tick, min(member_ticks))
        return max(member_ticks)

    def is_servable(self, tick: int, floor_tick: int) -> bool:
        return floor_tick <= tick <= self.confirmed_tick


class ClockReading(NamedTuple):
    monotonic_s: float
    wall_s: float

    def compute_elapsed_s(self, earlier: "ClockReading") -> float:
        """The monotonic clock of a suspended VM may stand still, and the wall clock may step back: take the larger."""
        return max(self.monotonic_s - earlier.monotonic_s, self.wall_s - earlier.wall_s)


class FreshnessTracker:
    """Bounds the age of the oldest acknowledged row that a watermark omits, without comparing clocks of two hosts.

    A row acknowledged before a linearizable read of the issued tick I was sent has a tick of at most I + 1. So a
    watermark W covers every such row if W > I.
    """

    def __init__(self) -> None:
        self._samples: deque[tuple[int, ClockReading]] = deque(maxlen=_MAX_SAMPLE_COUNT)

    def record_read(self, issued_tick: int, sent_at: ClockReading) -> None:
        if self._samples and self._samples[-1][0] == issued_tick:
            self._samples.pop()
        self._samples.append((issued_tick, sent_at))

    def compute_lag_s(self, tick: int, now: ClockReading) -> float:
        """Return a duration such that `tick` covers all rows acknowledged earlier than that; infinity if unknown."""
        for issued_tick, sent_at in reversed(self._samples):
            if tick > issued_tick:
                return now.compute_elapsed_s(sent_at)
        return float("inf")

    def is_fresh(self, tick: int, now: ClockReading) -> bool:
        return self.compute_lag_s(tick, now) <= FRESHNESS_LIMIT_S
