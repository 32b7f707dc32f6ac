"""The threads of a long query sleep while a new request runs, for a bounded share of their time."""

import asyncio

import pytest

from draftmark.concurrency import request_priority
from draftmark.concurrency.query_budget import QueryBudget, check_budget
from draftmark.concurrency.request_priority import MAX_PRIORITY_S, PriorityRequest, ThreadPacer


class SimulatedClock:
    now_s = 0.0

    def monotonic(self):
        return self.now_s

    def sleep(self, duration_s):
        self.now_s += duration_s


@pytest.fixture
def clock(monkeypatch):
    clock = SimulatedClock()
    monkeypatch.setattr(request_priority, "time", clock)
    monkeypatch.setattr(PriorityRequest, "newest", None)
    return clock


def test_finished_request_pauses_no_thread(clock):
    with PriorityRequest():
        pass
    ThreadPacer().yield_to_requests()
    assert clock.now_s == 0


def test_constant_requests_leave_a_thread_half_of_its_time(clock):
    pacer, step_count, step_s = ThreadPacer(), 1000, 0.001
    for _ in range(step_count):
        with PriorityRequest():
            pacer.yield_to_requests()
        clock.sleep(step_s)
    assert clock.now_s == pytest.approx(2 * step_count * step_s, rel=0.1)


def test_only_the_threads_of_an_old_query_pause(clock):
    async def measure_pauses_s():
        with QueryBudget("reader"):
            for age_s, is_threaded in ((0, True), (1, False), (2, True)):
                clock.now_s = age_s
                with PriorityRequest():
                    await asyncio.to_thread(check_budget) if is_threaded else check_budget()
                pauses_s.append(clock.now_s - age_s)

    pauses_s = []
    asyncio.run(measure_pauses_s())
    assert pauses_s == [0, 0, pytest.approx(MAX_PRIORITY_S, rel=0.15)]
