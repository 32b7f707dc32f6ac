"""Uploads wait in order for capacity, for a bounded time and in a bounded queue."""

import asyncio

import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest import upload_queue
from draftmark.ingest.upload_queue import UploadQueue


@pytest.fixture(autouse=True)
def lower_limits(monkeypatch):
    monkeypatch.setattr(upload_queue, "MAX_ACTIVE_BYTES", 100)
    monkeypatch.setattr(upload_queue, "MAX_WAITING_COUNT", 8)


def test_uploads_are_admitted_in_order_and_within_capacity():
    queue, admitted, active = UploadQueue(), [], set()

    async def run_upload(index):
        async with queue.admit_upload(10) as grow_charge:
            grow_charge(50)
            admitted.append(index)
            active.add(index)
            for _ in range(5):
                await asyncio.sleep(0)
            assert len(active) <= 2
            active.remove(index)

    async def run():
        tasks = [asyncio.create_task(run_upload(index)) for index in range(11)]
        await asyncio.sleep(0)
        tasks[2].cancel()
        return await asyncio.gather(*tasks, return_exceptions=True)

    results = asyncio.run(run())
    assert admitted == [0, 1, *range(3, 10)]
    assert [results[index] for index in admitted] == [None] * 9
    assert results[10].code is ErrorCode.OVERLOADED


def test_wait_times_out_and_capacity_returns_after_an_error(monkeypatch):
    monkeypatch.setattr(upload_queue, "MAX_WAIT_S", 0.01)

    async def run():
        queue = UploadQueue()
        with pytest.raises(DraftmarkError, match="waited"):
            async with queue.admit_upload(100), queue.admit_upload(1):
                pass
        async with queue.admit_upload(100):
            return True

    assert asyncio.run(run())
