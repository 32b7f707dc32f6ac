"""The cache, the workers and the threads that the tables of one process share."""

import asyncio
import math
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from draftmark.gateway.host_cache import HostCache
from draftmark.gateway.runs.run_files import RunDirectory
from draftmark.gateway.runs.workers import WorkerPool

ResultT = TypeVar("ResultT")

_WORKER_COUNT = 4  # Of each size class, so that a tick never waits for a long build.


class RunStore:
    def __init__(self, cache: HostCache, directory: Path) -> None:
        self.cache, self.directory, self.workers = cache, RunDirectory(directory), WorkerPool()
        # By whether a build is long.
        self.executors = [ThreadPoolExecutor(2 * _WORKER_COUNT, "model-runs") for _ in range(2)]
        self.build_slots = [asyncio.Semaphore(_WORKER_COUNT) for _ in range(2)]
        self.built_at_s = self.yielded_at_s = -math.inf

    def close(self) -> None:
        self.workers.close()
        for executor in self.executors:
            executor.shutdown(wait=False)

    async def run_in_thread(self, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        return await asyncio.get_running_loop().run_in_executor(self.executors[False], function, *arguments)

    async def release_unused(self) -> None:
        self.workers.stop_workers()
        await self.cache.retain_files(self.directory)
