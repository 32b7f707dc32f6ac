import asyncio
import itertools
import os
import random
import time

import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.concurrency.tasks import cancel_tasks
from draftmark.controller.view import VIEW_KEY, ViewRecord, encode_view
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.catalog import Catalog
from draftmark.gateway.ddl import change_catalog
from draftmark.gateway.floor_reader import FloorReader
from draftmark.gateway.shared_read import NO_RESULT, ReadResult, SharedRead
from draftmark.sql.parsing.statements import CreateTable, DropTable
from draftmark.storage.model_files import FileReference


class DelayedCoordinator(MemoryCoordinator):
    """Delays each response after its value was read, so that it can be outdated on arrival."""

    def __init__(self):
        super().__init__()
        self.random = random.Random(1)
        self.tick = 0

    async def read_majority(self, key, min_revision=0):
        entries = await super().read_majority(key, min_revision)
        await asyncio.sleep(self.random.uniform(0, 0.004))
        return entries

    async def publish_view(self):
        self.tick += 1
        record = ViewRecord(self.tick, FileReference("digest", 1, ()))
        await self.commit_transaction({}, {VIEW_KEY: encode_view(record)})


def create_readers(coordinators):
    shared_read = SharedRead()
    return [FloorReader(coordinator, lambda entry: None, shared_read) for coordinator in coordinators]


def test_fork_publishes_to_its_parent():
    shared_read = SharedRead()
    assert shared_read.get_result() == NO_RESULT
    if not (pid := os.fork()):
        shared_read.publish_result(ReadResult(2.0, 7))
        os._exit(0)
    os.waitpid(pid, 0)
    shared_read.publish_result(ReadResult(1.0, 6))
    assert shared_read.get_result() == (2.0, 7)


def test_result_of_another_incarnation_is_ignored():
    shared_read = SharedRead()
    shared_read.publish_result(ReadResult(1.0, 6))
    shared_read.incarnation = b"rebuilt"
    assert shared_read.get_result() == NO_RESULT


def test_partly_written_result_is_ignored():
    shared_read = SharedRead()
    shared_read.publish_result(ReadResult(1.0, 6))
    old_bytes = shared_read._memory[:]
    shared_read.publish_result(ReadResult(2.0, 7))
    shared_read._memory[24:] = old_bytes[24:]  # The new time with the old value.
    assert shared_read.get_result() == NO_RESULT


def test_shared_floor_covers_every_view_published_before_the_call():
    async def run():
        coordinator = DelayedCoordinator()
        readers = create_readers([coordinator] * 8)

        async def send_queries(reader):
            for _ in range(40):
                await asyncio.sleep(coordinator.random.uniform(0, 0.003))
                if coordinator.random.random() < 0.05:
                    await coordinator.publish_view()
                published_tick = coordinator.tick
                assert await reader.read_floor() >= published_tick

        await asyncio.gather(*map(send_queries, readers))
        assert coordinator.tick > 5

    asyncio.run(run())


def test_one_read_serves_the_queries_of_all_processes(monkeypatch):
    microseconds = itertools.count(10**9)
    monkeypatch.setattr(time, "monotonic", lambda: next(microseconds) / 1e6)

    async def run():
        readers = create_readers([MemoryCoordinator()] * 4)
        queries = asyncio.gather(*(reader.read_floor() for reader in readers * 3))
        while not queries.done():
            await asyncio.sleep(0)
        assert queries.result() == [0] * 12
        assert sum(reader.read_count for reader in readers) == 1

    asyncio.run(run())


@pytest.mark.parametrize("estimate_count", [0, 1, 2])
def test_only_estimates_that_share_a_read_signal_contention(estimate_count):
    async def run():
        shared_read = SharedRead()
        reader = FloorReader(MemoryCoordinator(), lambda entry: None, shared_read)
        await asyncio.gather(*(reader.read_floor(is_estimate=index < estimate_count) for index in range(4)))
        assert bool(shared_read.shared_at_s) == (estimate_count > 1)

    asyncio.run(run())


def test_read_that_shows_stopped_clocks_is_not_shared(monkeypatch):
    async def run():
        coordinator, shared_read = MemoryCoordinator(), SharedRead()
        monkeypatch.setattr(coordinator, "get_clock_gain_s", lambda: 60)
        reader = FloorReader(coordinator, lambda entry: None, shared_read)
        for _ in range(2):
            assert await reader.read_floor() == 0
            assert shared_read.get_result() == NO_RESULT

    asyncio.run(run())


def test_stalled_or_failing_process_does_not_affect_the_others(monkeypatch):
    async def stall_read(key, min_revision):
        await asyncio.Event().wait()

    async def fail_read(key, min_revision):
        raise DraftmarkError(ErrorCode.UNAVAILABLE, "no quorum")

    async def run():
        coordinators = [DelayedCoordinator() for _ in range(3)]
        monkeypatch.setattr(coordinators[0], "read_majority", stall_read)
        monkeypatch.setattr(coordinators[1], "read_majority", fail_read)
        stalled, failing, healthy = create_readers(coordinators)
        with pytest.raises(DraftmarkError, match="does not answer: no quorum"):
            await failing.read_floor()
        await coordinators[2].publish_view()
        stalled_query = asyncio.create_task(stalled.read_floor())
        assert await asyncio.create_task(healthy.read_floor()) == 1
        await cancel_tasks([stalled_query])
        await stalled.close()

    asyncio.run(run())


def test_catalog_does_not_renew_its_lease_from_a_read_of_a_newer_version():
    async def run():
        coordinator, shared_read = MemoryCoordinator(), SharedRead()
        first, second = (Catalog(coordinator, "token", shared_read) for _ in range(2))
        await change_catalog(first, CreateTable(TableSchema("t", (Column("x", ColumnType.BIGINT),))), 5)
        await second.get_table("t", 5)
        renewals = [asyncio.create_task(catalog.run_renewals()) for catalog in (first, second)]
        await change_catalog(first, DropTable("t"), 5)
        with pytest.raises(DraftmarkError, match="does not exist"):
            await second.get_table("t", 5)
        await cancel_tasks(renewals)

    asyncio.run(run())


def test_each_wait_for_a_stalled_read_has_its_own_timeout(monkeypatch):
    async def run():
        coordinator, may_answer = MemoryCoordinator(), asyncio.Event()

        async def stall_read(key, min_revision):
            await may_answer.wait()
            return [None]

        monkeypatch.setattr(coordinator, "read_majority", stall_read)
        (reader,) = create_readers([coordinator])
        *short_waits, long_wait = (asyncio.create_task(reader.read_floor(timeout_s)) for timeout_s in (0.05, 0.01, 600))
        for wait in short_waits:
            with pytest.raises(TimeoutError):
                await wait
        may_answer.set()
        assert await long_wait == 0
        await reader.close()

    asyncio.run(run())
