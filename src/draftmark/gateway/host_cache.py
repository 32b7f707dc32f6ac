"""Files that one gateway process of a host downloads or builds, and that all of them map."""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Awaitable, Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from draftmark.concurrency.tasks import wait_for_result
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError
from draftmark.storage.host_slots import hold_slot
from draftmark.storage.model_files import FileReference, ModelFileStore
from draftmark.storage.model_transfer import FileDownload

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

FILE_GRACE_PERIOD_S = 30.0
_LOCK_TIMEOUT_S = 0.5  # For a file of no size.
_LOCK_BYTES_PER_S, _MAX_EXTRA_LOCK_S = 100_000_000, 4.5  # Taking over a large file wastes more work.
_MAX_PARALLEL_DOWNLOAD_COUNT = 16
_THREAD_COUNT = 4
_MIN_LARGE_BYTES = 32 << 20  # It never bypasses the disk, and its downloads are spread over its holders.
_CACHE_TIMEOUT_S = 0.7  # For one disk access to a file of no size. After it, the file stays in memory.
_LARGE_FILE_TIMEOUT_FACTOR = 7  # Each process that times out keeps a copy, so a large file waits longer.
_MIN_CACHE_BYTES_PER_S = 10_000_000
_CACHE_BYPASS_S = 10.0
_RELEASE_DELAY_S = 0.1  # By then, no other reference to a written buffer remains.


class HostCache:
    """Has threads of its own, so that neither a backlog of queries nor a large file can delay the next watermark."""

    def __init__(self, context: ProcessContext) -> None:
        self.fetched_bytes = 0
        self.fetched_wire_bytes = 0
        self._context = context
        self._model_files = ModelFileStore(context.gateway_config.cache_directory / "models", is_durable=False)
        # By whether a file is large.
        self._executors = [ThreadPoolExecutor(_THREAD_COUNT, "model-disk") for _ in range(2)]
        self._download_slots = [asyncio.Semaphore(_MAX_PARALLEL_DOWNLOAD_COUNT) for _ in range(2)]
        self._bypass_until_s = 0.0

    def close(self) -> None:
        for executor in self._executors:
            executor.shutdown(wait=False)

    async def access_disk(self, size_bytes: int, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        """Raise OSError if the disk fails, is slow or, unless `size_bytes` is large, has just been slow."""
        if self._is_bypassed(size_bytes):
            raise OSError("the cache directory is bypassed after a timeout")
        timeout_s = _get_latency_limit_s(size_bytes) + size_bytes / _MIN_CACHE_BYTES_PER_S
        access = self._executors[size_bytes >= _MIN_LARGE_BYTES].submit(function, *arguments)
        try:
            return await wait_for_result(asyncio.wrap_future(access), timeout_s)
        except TimeoutError:
            self._bypass_disk()
            raise

    async def retain_files(self, store: ModelFileStore, *arguments: Any) -> None:
        with contextlib.suppress(OSError):
            await asyncio.get_running_loop().run_in_executor(self._executors[True], store.retain_files, *arguments)

    async def retain_model_files(self, digests: Collection[str]) -> None:
        await self.retain_files(self._model_files, digests, FILE_GRACE_PERIOD_S)

    async def read_model_file(self, reference: FileReference) -> memoryview:
        async with self._download_slots[reference.size_bytes >= _MIN_LARGE_BYTES]:
            return await self.get_file(
                self._model_files, reference.digest, reference.size_bytes, lambda: self._download_file(reference)
            )

    async def get_file(
        self, store: ModelFileStore, key: str, size_bytes: int, produce: Callable[[], Awaitable[memoryview]]
    ) -> memoryview:
        """Map the file, after one process of the host has produced it. It stays in memory while the disk is slow.

        `size_bytes` may be a guess. Only disk accesses time out. If a slow `produce` did, every process of an
        overloaded host would repeat it.
        """
        content, path = None, store.get_path(key)
        timeout_s = _get_latency_limit_s(size_bytes) + min(size_bytes, _MIN_LARGE_BYTES) / _MIN_CACHE_BYTES_PER_S
        if self._is_bypassed(size_bytes):
            with contextlib.suppress(DraftmarkError):
                return await produce()
            self._bypass_until_s = 0.0  # The cache may have what no node serves.
        lock_timeout_s = _LOCK_TIMEOUT_S + min(size_bytes / _LOCK_BYTES_PER_S, _MAX_EXTRA_LOCK_S)
        try:
            async with hold_slot(path, 1, lock_timeout_s, timeout_s, partial(_prepare_path, path)):
                if (cached := await self.access_disk(size_bytes, store.map_file, key)) is not None:
                    return cached
                content = await produce()
                await self.access_disk(len(content), store.write_file, key, content)
                cached = await self.access_disk(len(content), store.map_file, key)
                if len(content) >= _MIN_LARGE_BYTES:  # Freeing it takes too long for the event loop.
                    asyncio.get_running_loop().call_later(_RELEASE_DELAY_S, self._release_buffers, [content])
                return cached or content
        except OSError as error:
            if isinstance(error, TimeoutError):
                self._bypass_disk()
            logger.warning("keeping the file %s in memory, because the cache failed: %r", key, error)
            return content or await produce()

    def _release_buffers(self, buffers: list[memoryview]) -> None:
        with contextlib.suppress(RuntimeError):  # After `close`.
            self._executors[True].submit(buffers.clear)

    def _is_bypassed(self, size_bytes: int) -> bool:
        return size_bytes < _MIN_LARGE_BYTES and time.monotonic() < self._bypass_until_s

    def _bypass_disk(self) -> None:
        self._bypass_until_s = time.monotonic() + _CACHE_BYPASS_S

    async def _download_file(self, reference: FileReference) -> memoryview:
        if reference.size_bytes >= _MIN_LARGE_BYTES:  # All gateway hosts fetch at once, so one holder would limit it.
            holders = tuple(random.sample(reference.holders, len(reference.holders)))
            reference = FileReference(reference.digest, reference.size_bytes, holders)
        download = FileDownload(self._context, reference)
        content = await download.fetch_content()
        self.fetched_bytes += len(content)
        self.fetched_wire_bytes += download.wire_bytes
        return content


def _prepare_path(path: Path) -> bool:
    """Return whether `path` exists. If not, create its directory, which may have been deleted."""
    if not (is_present := path.exists()):
        path.parent.mkdir(parents=True, exist_ok=True)
    return is_present


def _get_latency_limit_s(size_bytes: int) -> float:
    return _CACHE_TIMEOUT_S * (_LARGE_FILE_TIMEOUT_FACTOR if size_bytes >= _MIN_LARGE_BYTES else 1)
