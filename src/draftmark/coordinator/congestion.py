"""Slows a starting client's reads while etcd is congested. See journal/thousand-hosts.md."""

import asyncio
import math
import random
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

_SLOW_READ_S = 0.5
# The clients and the cost of their reads both grow with the keys. A small cluster has almost no delay.
_KEYS_PER_DELAY_S, _MAX_DELAY_S = 150, 60.0
_MAX_SLOW_READ_COUNT = 7
_CALM_INTERVAL_S = 60.0


class ReadBackoff:
    """Exponential backoff from the second slow read on, so that an election in etcd causes none.

    It ends for good after _CALM_INTERVAL_S without a slow read. Later it would only delay failovers and heartbeats.
    """

    def __init__(self) -> None:
        self.key_count = 0  # Of the largest range that this client has read.
        self._slow_read_count = 0
        self._recorded_at_s, self._next_read_at_s = time.monotonic(), -math.inf
        self._has_ended = False

    @property
    def _max_delay_s(self) -> float:
        return 0.0 if self._has_ended else min(self.key_count / _KEYS_PER_DELAY_S, _MAX_DELAY_S)

    @property
    def interval_s(self) -> float:
        return min(2.0**self._slow_read_count, self._max_delay_s) if self._slow_read_count > 1 else 0.0

    @asynccontextmanager
    async def pace_read(self) -> AsyncIterator[None]:
        """Delay the block, and record its duration. Concurrent slow reads count as one."""
        if (delay_s := self._next_read_at_s - time.monotonic()) > 0:
            await asyncio.sleep(delay_s)
        started_at_s, has_succeeded = time.monotonic(), False
        try:
            yield
            has_succeeded = True
        finally:
            is_slow = (now_s := time.monotonic()) - started_at_s > _SLOW_READ_S
            if is_slow and started_at_s >= self._recorded_at_s:
                self._slow_read_count, self._recorded_at_s = min(self._slow_read_count + 1, _MAX_SLOW_READ_COUNT), now_s
                self._next_read_at_s = now_s + random.uniform(0, self.interval_s)
            elif has_succeeded and not is_slow:
                self._slow_read_count, self._next_read_at_s = self._slow_read_count // 2, -math.inf
                self._has_ended |= now_s - self._recorded_at_s > _CALM_INTERVAL_S

    async def spread_large_reads(self) -> None:
        """Wait for a random time if etcd has been slow, even once."""
        if self._slow_read_count:
            await asyncio.sleep(random.uniform(0, self._max_delay_s))
