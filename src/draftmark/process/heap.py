"""Returns freed memory to the system. glibc by itself keeps every free page below the top of a heap."""

import asyncio
import ctypes

_TRIM_INTERVAL_S = 15.0


def trim_heap() -> None:
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


async def trim_heap_periodically() -> None:
    while True:
        await asyncio.sleep(_TRIM_INTERVAL_S)
        await asyncio.to_thread(trim_heap)
