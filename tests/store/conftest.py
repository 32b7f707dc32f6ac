import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

from draftmark.storage import data_files, shard_store


async def run_in_joined_thread(function, *arguments):
    """A pool thread references its call and result for a moment after it has finished, which pins their files."""
    with ThreadPoolExecutor(1) as executor:
        return await asyncio.wrap_future(executor.submit(function, *arguments))


@pytest.fixture(autouse=True)
def delete_files_immediately(monkeypatch):
    """Tests count a store's files as soon as a checkpoint returns."""
    monkeypatch.setattr(shard_store, "run_disk_io", run_in_joined_thread)
    monkeypatch.setattr(data_files, "delete_file", lambda path: path.unlink(missing_ok=True))
