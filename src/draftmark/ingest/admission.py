"""Admission of batches: bounds on buffered rows and on how far published models may lag behind ingest."""

from collections import deque
from typing import NamedTuple

from draftmark.errors import DraftmarkError, ErrorCode

MAX_BUFFERED_BYTES = 512 << 20
MAX_BATCH_COUNT = 8192
# Above the 20 s for which the controller waits for an unavailable shard, and below the 30 s freshness promise.
MAX_VISIBILITY_LAG_S = 25.0
# Without new ticks the controller is down, and refusing writes would not help it.
MAX_TICK_AGE_S = 10.0
# Local loads wait at these lower limits, which leaves the rest to live ingest.
MAX_BULK_BUFFERED_BYTES = MAX_BUFFERED_BYTES // 4
# A slow delta makes the next one larger, and a late one fails queries. This bounds a delta at 4 s of a load's rows.
MAX_BULK_VISIBILITY_LAG_S = 4.0
_MAX_TRACKED_TICK_COUNT = 1024


class BacklogLimit(NamedTuple):
    """Local loads wait while the table's deltas exceed `max_bytes`, because each query reads their points.

    The size counts only once a delta has `min_age_us`, so that a stream whose training keeps up blocks no load.
    """

    max_bytes: int
    min_age_us: int


BACKLOG_LIMIT = BacklogLimit(512 << 20, 60_000_000)
BUSY_BACKLOG_LIMIT = BacklogLimit(64 << 20, 30_000_000)  # While queries keep some gateway busy.


class IngestAdmission:
    def __init__(self) -> None:
        self.batch_count = 0
        self._buffered_bytes = 0
        # Each acknowledged tick that may be unpublished, with the monotonic time of its first acknowledgement.
        self._acknowledged: deque[tuple[int, float]] = deque(maxlen=_MAX_TRACKED_TICK_COUNT)

    def admit_batch(self, size_bytes: int, published_tick: int, now_s: float) -> None:
        """Reserve `size_bytes` or raise OVERLOADED. A batch of any size is admitted when no other is in progress."""
        if self.batch_count >= MAX_BATCH_COUNT or (
            self.batch_count and self._buffered_bytes + size_bytes > MAX_BUFFERED_BYTES
        ):
            message = f"the gateway is already writing {self.batch_count} batches of {self._buffered_bytes} bytes"
            raise DraftmarkError(ErrorCode.OVERLOADED, message)
        lag_s = self._measure_lag_s(published_tick, now_s)
        if lag_s > MAX_VISIBILITY_LAG_S and self._are_ticks_advancing(now_s):
            message = f"models are {lag_s:.0f} s behind ingest; the limit is {MAX_VISIBILITY_LAG_S:.0f} s"
            raise DraftmarkError(ErrorCode.OVERLOADED, message)
        self.batch_count += 1
        self._buffered_bytes += size_bytes

    def has_spare_capacity(self, published_tick: int, now_s: float) -> bool:
        return (
            self._buffered_bytes <= MAX_BULK_BUFFERED_BYTES
            and self._measure_lag_s(published_tick, now_s) <= MAX_BULK_VISIBILITY_LAG_S
        )

    def _measure_lag_s(self, published_tick: int, now_s: float) -> float:
        while self._acknowledged and self._acknowledged[0][0] <= published_tick:
            self._acknowledged.popleft()
        return now_s - self._acknowledged[0][1] if self._acknowledged else 0.0

    def _are_ticks_advancing(self, now_s: float) -> bool:
        """While they are, one batch is admitted every MAX_TICK_AGE_S, which detects when they stop."""
        return len(self._acknowledged) > 1 and now_s - self._acknowledged[-1][1] < MAX_TICK_AGE_S

    def release_batch(self, size_bytes: int) -> None:
        self.batch_count -= 1
        self._buffered_bytes -= size_bytes

    def record_acknowledgement(self, tick: int, now_s: float) -> None:
        if not self._acknowledged or tick > self._acknowledged[-1][0]:
            self._acknowledged.append((tick, now_s))
