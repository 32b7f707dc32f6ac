import asyncio
from concurrent.futures import Future

from draftmark.storage import host_slots


def test_cancellation_that_coincides_with_a_disk_access_is_raised(tmp_path, monkeypatch):
    class InlineExecutor:
        def submit(self, function):
            future = Future()
            future.set_result(function())
            return future

    monkeypatch.setattr(host_slots, "_EXECUTOR", InlineExecutor())

    async def hold_slot_until(event):
        async with host_slots.hold_slot(tmp_path / "slot", 1, 60, disk_timeout_s=60):
            await event.wait()

    async def is_cancelled_after(iteration_count):
        event = asyncio.Event()
        task = asyncio.create_task(hold_slot_until(event))
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        task.cancel()
        event.set()
        await asyncio.wait([task])
        return task.cancelled()

    assert [asyncio.run(is_cancelled_after(count)) for count in range(8)] == [True] * 8
