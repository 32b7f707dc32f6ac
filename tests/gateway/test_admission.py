import asyncio
import time
from contextlib import ExitStack

import pyarrow as pa
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway import result_cache
from draftmark.gateway.admission import (
    LOOP_SLICE_S,
    MIN_PENDING_QUERY_COUNT,
    CapacityLimit,
    LoopSlicer,
    QueryAdmission,
)
from draftmark.gateway.api import QueryResult
from draftmark.gateway.shared_read import SharedRead


def test_capacity_limit_refuses_retryably_and_recovers():
    limit = CapacityLimit(10, "bytes")
    with limit.reserve(6), limit.reserve(4) as reservation, pytest.raises(DraftmarkError) as error:
        reservation.grow_to(5)
    assert error.value.code is ErrorCode.OVERLOADED and error.value.retryable
    with limit.reserve(25):
        assert limit.used == 25
    assert limit.used == 0


def test_backlog_is_bounded_but_waiting_queries_leave_it():
    admission = QueryAdmission(SharedRead())
    with ExitStack() as stack:
        entries = [stack.enter_context(admission.admit_query()) for _ in range(MIN_PENDING_QUERY_COUNT)]
        with pytest.raises(DraftmarkError, match="pending queries"):
            stack.enter_context(admission.admit_query())
        entries[0].release()
        stack.enter_context(admission.admit_query())
        assert admission.is_contended()


def test_backlog_shrinks_only_under_sustained_overload(monkeypatch):
    clock_s = 0.0
    for name in ("monotonic", "thread_time", "process_time"):
        monkeypatch.setattr(time, name, lambda: clock_s)
    admission = QueryAdmission(SharedRead())

    def count_admitted_queries(offered_count):
        nonlocal clock_s
        clock_s += 0.5
        with ExitStack() as stack:
            for index in range(offered_count):
                try:
                    stack.enter_context(admission.admit_query())
                except DraftmarkError:
                    return index
        return offered_count

    counts = [count_admitted_queries(offered_count) for offered_count in (100, 1, 100, 100, 100, 100, 100, 1, 100)]
    assert counts == [64, 1, 64, 64, 64, 10, 6, 1, 64]


def test_loop_slicer_starts_queries_in_order_until_the_slice_ends(monkeypatch):
    cpu_s, iteration = 0.0, 0
    monkeypatch.setattr(time, "thread_time", lambda: cpu_s)
    slicer, starts = LoopSlicer(), []

    async def run_query(index):
        nonlocal cpu_s
        await slicer.wait_for_slice()
        starts.append((iteration, index))
        cpu_s += 0.4 * LOOP_SLICE_S

    async def run():
        nonlocal iteration
        queries = asyncio.gather(*map(run_query, range(8)))
        while not queries.done():
            await asyncio.sleep(0)
            iteration += 1

    asyncio.run(run())
    assert starts == [(index // 3, index) for index in range(8)]


def test_sequential_queries_are_not_contention():
    admission = QueryAdmission(SharedRead())
    for _ in range(1000):
        with admission.admit_query():
            assert not admission.is_contended()


def test_queries_that_overlap_in_other_processes_are_contention(monkeypatch):
    monkeypatch.setattr(time, "monotonic", lambda: 100.0)
    view_read = SharedRead()
    admission = QueryAdmission(view_read)
    view_read.shared_at_s = 99.99
    for _ in range(4):
        admission.admit_query().release()
    assert admission.is_contended()


def test_result_cache_evicts_by_size_watermark_and_age(monkeypatch):
    monkeypatch.setattr(result_cache, "MAX_SIZE_BYTES", 100_000)
    monkeypatch.setattr(result_cache, "MAX_CLOCK_AGE_S", 1000)
    cache, result = result_cache.ResultCache(), QueryResult(pa.table({"x": range(500)}), "", 0.95)
    for key in range(100):
        assert cache.get_result(1, key) is None
        cache.put_result(1, key, result, 0, reads_clock=key == 99)
    assert cache.get_result(1, 0) is None and cache.get_result(1, 99) == result
    now = time.monotonic()
    monkeypatch.setattr(time, "monotonic", lambda: now + 1001)
    assert cache.get_result(1, 99) is None and cache.get_result(1, 98) == result
    assert cache.get_result(0, 98) is None and cache.get_result(2, 98) is None
    cache.put_result(1, 98, result, 0, reads_clock=False)
    assert cache.get_result(2, 98) is None
