"""Detects that this process gets too little CPU, as under a quota or beside a runaway neighbour."""

import asyncio
import random
import time
from collections import deque

from draftmark.replication.disk_monitor import RECOVERY_S

_MAX_PROBE_INTERVAL_S = 0.8  # Intervals are random, since a quota's period could hide behind a fixed one.
_PROBE_COUNT = 16
_MIN_DELAYED_PROBE_COUNT = 10
_MAX_HEALTHY_DELAY_S = 0.025
_MAX_STARVED_CPU_SHARE = 0.25  # A process that uses more is delayed by its own work.


class CpuMonitor:
    """The process is slow once most of its recent timers were late. A pause, however long, delays only one."""

    def __init__(self) -> None:
        self._delays_s = deque([0.0] * _PROBE_COUNT, maxlen=_PROBE_COUNT)
        self._remaining_slow_s = 0.0

    @property
    def is_slow(self) -> bool:
        return self._remaining_slow_s > 0

    @property
    def delay_s(self) -> float:
        """The upper quartile of the recent waits for a core."""
        return sorted(self._delays_s)[_PROBE_COUNT * 3 // 4]

    async def run_probes(self) -> None:
        while True:
            interval_s = random.uniform(0, _MAX_PROBE_INTERVAL_S)
            start_s, start_cpu_s = time.monotonic(), time.process_time()
            await asyncio.sleep(interval_s)
            self.record_probe(interval_s, time.monotonic() - start_s, time.process_time() - start_cpu_s)

    def record_probe(self, interval_s: float, elapsed_s: float, cpu_s: float) -> None:
        self._delays_s.append(max(elapsed_s - interval_s, 0.0) if cpu_s < _MAX_STARVED_CPU_SHARE * elapsed_s else 0.0)
        is_starved = sum(delay_s > _MAX_HEALTHY_DELAY_S for delay_s in self._delays_s) >= _MIN_DELAYED_PROBE_COUNT
        self._remaining_slow_s = RECOVERY_S if is_starved else self._remaining_slow_s - interval_s
