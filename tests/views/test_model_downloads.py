"""The processes of a gateway host share a download, unless the cache's disk is slow."""

import asyncio
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from draftmark.gateway import host_cache
from draftmark.storage.model_files import FileReference, ModelFileStore, compute_digest
from draftmark.storage.model_transfer import FileDownload

CONTENT = b"model" * 100
REFERENCE = FileReference(compute_digest(CONTENT), len(CONTENT), ("node-0",))


def count_downloads(cache_directory, process_count, download_s):
    async def fetch_content(_):
        await asyncio.sleep(download_s)
        return memoryview(CONTENT)

    async def read_file_in_each_process():
        context = SimpleNamespace(gateway_config=SimpleNamespace(cache_directory=cache_directory))
        caches = [host_cache.HostCache(context) for _ in range(process_count)]
        contents = await asyncio.wait_for(asyncio.gather(*(cache.read_model_file(REFERENCE) for cache in caches)), 60)
        assert contents == [CONTENT] * process_count
        for cache in caches:
            cache.close()
        timeout_count = sum(cache._bypass_until_s > 0 for cache in caches)
        return sum(cache.fetched_bytes for cache in caches) // len(CONTENT), timeout_count

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(FileDownload, "fetch_content", fetch_content)
        patch.setattr(host_cache, "_LOCK_TIMEOUT_S", 600)
        return asyncio.run(read_file_in_each_process())


def test_slow_download_is_shared(tmp_path, monkeypatch):
    def run_inline(_, function, *arguments):
        future = Future()
        future.set_result(function(*arguments))
        return future

    monkeypatch.setattr(ThreadPoolExecutor, "submit", run_inline)  # No disk access waits for a thread.
    assert count_downloads(tmp_path, 4, download_s=2 * host_cache._CACHE_TIMEOUT_S) == (1, 0)


def test_blocked_disk_write_delays_no_process(tmp_path, monkeypatch):
    is_released = threading.Event()
    monkeypatch.setattr(host_cache, "_CACHE_TIMEOUT_S", 0.05)
    monkeypatch.setattr(ModelFileStore, "write_file", lambda *_: is_released.wait())
    try:
        assert count_downloads(tmp_path, 3, download_s=0) == (3, 3)
    finally:
        is_released.set()
