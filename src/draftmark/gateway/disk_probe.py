"""Judges the disk of a gateway's cache. The cache syncs nothing itself, so a small file is synced instead."""

import asyncio
import os
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from draftmark.replication.disk_monitor import MAX_HEALTHY_SYNC_S, DiskMonitor
from draftmark.replication.settings import TIMER_INTERVAL_S

_HEALTHY_INTERVAL_S = 5.0


async def run_disk_probes(directory: Path, monitor: DiskMonitor) -> None:
    while True:
        probe = asyncio.get_running_loop().run_in_executor(None, _measure_sync_s, directory)
        while not probe.done():
            await asyncio.sleep(TIMER_INTERVAL_S)
            monitor.handle_timer(is_syncing=not probe.done())
        monitor.record_sync(probe.result(), 0)
        if probe.result() <= MAX_HEALTHY_SYNC_S and not monitor.is_slow:
            await asyncio.sleep(_HEALTHY_INTERVAL_S)


def _measure_sync_s(directory: Path) -> float:
    with suppress(OSError), tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        file.write(b"\0")
        start_s = time.monotonic()
        os.fsync(file.fileno())
        return time.monotonic() - start_s
    return 0.0  # The cache logs its own errors.
