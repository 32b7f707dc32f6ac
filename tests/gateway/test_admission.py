import asyncio
import time
from collections import deque
from contextlib import ExitStack, suppress

import numpy as np
import pyarrow as pa
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway import result_cache
from draftmark.gateway.admission import (
    IO_ITERATION_COUNT,
    LOOP_SLICE_S,
    MAX_WAIT_S,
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


class SimulatedGateway:
    """Answers the admitted queries in order, on a simulated clock. Other processes take half of its core."""

    def __init__(self, monkeypatch, cost_s):
        self.clock_s, self.cost_s = 0.0, cost_s
        monkeypatch.setattr(time, "monotonic", lambda: self.clock_s)
        for name in ("thread_time", "process_time"):
            monkeypatch.setattr(time, name, lambda: self.clock_s / 2)
        self.admission = QueryAdmission(SharedRead())
        self._random = np.random.default_rng(1)

    def run_arrivals(self, times_s, user_names=("a",)):
        """Return each query's latency, which is NaN if it was refused."""
        times_s = self.clock_s + np.append(times_s, np.inf)
        latencies_s, queue, end_time_s = np.full(len(times_s) - 1, np.nan), deque(), np.inf
        for index, time_s in enumerate(times_s):
            while queue and end_time_s <= time_s:
                self.clock_s, (head_index, entry) = end_time_s, queue.popleft()
                latencies_s[head_index] = end_time_s - times_s[head_index]
                entry.release()
                while queue:
                    with suppress(DraftmarkError):
                        queue[0][1].check_wait(self.clock_s - times_s[queue[0][0]])
                        break
                    queue.popleft()[1].release()
                end_time_s += self.cost_s
            if time_s < np.inf:
                self.clock_s, end_time_s = time_s, end_time_s if queue else time_s + self.cost_s
                with suppress(DraftmarkError):
                    queue.append((index, self.admission.admit_query(user_names[index % len(user_names)])))
        return latencies_s

    def run_open_loop(self, load, duration_s, user_names=("a",)):
        times_s = np.sort(self._random.uniform(0, duration_s, int(load * duration_s / self.cost_s)))
        return self.run_arrivals(times_s, user_names)


@pytest.mark.parametrize("load", [1.2, 2, 6])
@pytest.mark.parametrize("cost_s", [0.002, 0.015, 0.1])
def test_overload_keeps_goodput_with_a_short_queue_and_then_ends(monkeypatch, cost_s, load):
    gateway = SimulatedGateway(monkeypatch, cost_s)
    latencies_s = gateway.run_open_loop(load, 60)
    assert np.count_nonzero(latencies_s > 0) * cost_s > 0.9 * 60
    assert np.nanmax(latencies_s) < 2 * MAX_WAIT_S
    assert np.nanmedian(latencies_s) < max(0.15, 5 * cost_s)
    gateway.run_open_loop(0.6, 10)
    assert not np.isnan(gateway.run_open_loop(0.6, 20)).any()


def test_mild_overload_answers_most_queries_in_time(monkeypatch):
    latencies_s = SimulatedGateway(monkeypatch, 0.015).run_open_loop(1.05, 120)
    assert np.mean(latencies_s < 0.3) > 0.65


def test_bursts_of_slow_queries_are_not_refused(monkeypatch):
    gateway = SimulatedGateway(monkeypatch, 0.1)
    for _ in range(5):
        assert not np.isnan(gateway.run_arrivals(np.zeros(MIN_PENDING_QUERY_COUNT))).any()


def test_user_who_causes_overload_does_not_exclude_others(monkeypatch):
    is_refused = np.isnan(SimulatedGateway(monkeypatch, 0.015).run_open_loop(3, 30, ("light", *["heavy"] * 49)))
    assert is_refused.mean() > 0.6 and is_refused[::50].mean() < 0.1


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
    assert starts == [(index // 3 * (IO_ITERATION_COUNT + 1), index) for index in range(8)]


def test_sequential_queries_are_not_contention():
    admission = QueryAdmission(SharedRead())
    for _ in range(1000):
        with admission.admit_query():
            assert not admission.is_contended()


@pytest.mark.parametrize(("core_count", "client_count", "expected"), [(0.8, 3, True), (0.3, 3, False), (1, 1, False)])
def test_gateway_is_busy_while_concurrent_queries_take_most_of_a_core(monkeypatch, core_count, client_count, expected):
    times_s = [100.0]
    monkeypatch.setattr(time, "monotonic", lambda: times_s[-1])
    for clock_name in ("process_time", "thread_time"):
        monkeypatch.setattr(time, clock_name, lambda: core_count * times_s[-1])
    admission = QueryAdmission(SharedRead())
    for _ in range(60):
        times_s.append(times_s[-1] + 0.5)
        for entry in [admission.admit_query() for _ in range(client_count)]:
            entry.release()
    assert admission.is_busy() is expected
    times_s.append(times_s[-1] + 5)
    assert not admission.is_busy()


def test_queries_that_overlap_in_other_processes_are_contention(monkeypatch):
    monkeypatch.setattr(time, "monotonic", lambda: 100.0)
    view_read = SharedRead()
    admission = QueryAdmission(view_read)
    view_read.shared_at_s = 99.99
    for _ in range(4):
        admission.admit_query().release()
    assert admission.is_contended()


def test_exact_queries_are_not_contention_and_yield_to_another_users_estimates(monkeypatch):
    times_s = [100.0]
    monkeypatch.setattr(time, "monotonic", lambda: times_s[-1])
    admission = QueryAdmission(SharedRead())
    for _ in range(8):
        admission.admit_query("scanner", is_exact=True)
    assert not admission.serves_other_estimates("scanner")
    for _ in range(8):
        admission.admit_query("analyst").release()
    assert not admission.is_contended()
    assert admission.serves_other_estimates("scanner") and not admission.serves_other_estimates("analyst")
    times_s.append(105.0)
    assert not admission.serves_other_estimates("scanner")
    for _ in range(8):
        admission.admit_query("analyst")
    assert admission.is_contended() and admission.serves_other_estimates("analyst")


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
