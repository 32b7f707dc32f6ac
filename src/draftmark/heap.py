"""Returns freed memory to the system. glibc by itself keeps every free page below the top of a heap."""

import asyncio
import ctypes

import psutil

_CHECK_INTERVAL_S = 10.0
_MIN_GROWTH_BYTES = 16 << 20


def trim_heap() -> None:
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


async def trim_heap_after_growth() -> None:
    """Run until cancelled. A process that does not grow is not trimmed, so it faults in no pages again."""
    process, trimmed_bytes = psutil.Process(), 0
    while True:
        await asyncio.sleep(_CHECK_INTERVAL_S)
        resident_bytes = process.memory_info().rss
        trimmed_bytes = min(trimmed_bytes, resident_bytes)
        if resident_bytes > trimmed_bytes + _MIN_GROWTH_BYTES:
            await asyncio.to_thread(trim_heap)
            trimmed_bytes = process.memory_info().rss
