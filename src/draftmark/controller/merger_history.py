"""When a table's delta is overdue, judged by its earlier ones. See journal/bugs/slow-merger.md."""

import time
from collections import deque
from statistics import median_low

_SAMPLE_COUNT = 8
_OVERDUE_FACTOR = 2.5
_MAX_ROW_RATIO = 4
_INITIAL_ROW_COUNT = 4_000_000  # Without a sample, the minimum delay applies to a delta of this size.
_EXPIRY_S = 600.0


class MergerHistory:
    def __init__(self) -> None:
        self.preferred_node_id = ""  # The last merger that finished before the one that had started first.
        self._samples: deque[tuple[int, float]] = deque(maxlen=_SAMPLE_COUNT)  # Row counts and durations.
        self._updated_at_s = time.monotonic()

    @property
    def is_expired(self) -> bool:
        return time.monotonic() - self._updated_at_s > _EXPIRY_S

    def compute_hedge_delay_s(self, row_count: int, min_delay_s: float) -> float:
        """Samples of much smaller deltas show only the fixed cost, so they are ignored."""
        durations_s = [
            duration_s * max(1.0, row_count / count)
            for count, duration_s in self._samples
            if row_count <= _MAX_ROW_RATIO * count
        ]
        if not durations_s:
            return min_delay_s * max(1.0, row_count / _INITIAL_ROW_COUNT)
        return max(min_delay_s, _OVERDUE_FACTOR * median_low(durations_s))

    def record_delta(self, row_count: int, duration_s: float, has_useless_hedge: bool) -> None:
        """A hedge that lost shows that the shards are slow, and further ones would only add to their load."""
        if has_useless_hedge:
            self._samples.clear()
        self._samples.append((max(row_count, 1), duration_s))
        self._updated_at_s = time.monotonic()
